//! A bank whose client does not check the range of its amounts.

use std::sync::Arc;

use quorate_api::plan::JobFailure;
use quorate_circuit::custom::{Input, MAX_MAGNITUDE, ProgramBuilder};
use quorate_circuit::report::{ReportParameters, TopKAlgorithm};
use quorate_circuit::{Program, ProgramError};
use quorate_client::{ClientError, Job};
use quorate_math::SharingParameters;

use crate::cluster::{Cluster, build_parameters};

/// Returns `job` with a program that has the same input layout, and encodes any field element.
fn remove_range_check(job: &Job) -> Job {
    let mut builder = ProgramBuilder::new(["bank-01"]);
    let input = Input::new("amounts", [3], -MAX_MAGNITUDE..=MAX_MAGNITUDE).with_bank("bank-01");
    let amounts = builder.declare_input(input).unwrap();
    (builder.declare_output("amounts", amounts, ["bank-01"])).unwrap();
    let digest = job.instance.get_specification().program.digest;
    let mut job = job.clone().with_approval(digest);
    job.program = Arc::new(Program::Custom(builder.build_program().unwrap()));
    job
}

#[tokio::test(start_paused = true)]
async fn an_overflowed_total_fails_the_job_for_its_recipient() {
    let prss = SharingParameters::new(4, 1).unwrap();
    let dealt = prss.with_dealt_randomness().unwrap();
    for (sharing, algorithm) in [
        (prss, TopKAlgorithm::Shuffle),
        (prss, TopKAlgorithm::RadixSelect),
        (dealt, TopKAlgorithm::FilterFirst),
        (dealt, TopKAlgorithm::RadixSelect),
    ] {
        let cluster = Cluster::start_with_parameters(sharing, Default::default()).await;
        let mut parameters = build_parameters("daily");
        parameters.program = Program::Report(ReportParameters {
            algorithm,
            ..ReportParameters::new(3, 1)
        });
        let job = cluster.create_job(&parameters).await.unwrap();
        let (altered_job, deadline) = (remove_range_check(&job), cluster.get_deadline());
        let submission =
            cluster.banks[0].submit_input(&altered_job, vec![0, 1 << 59, 0], false, deadline);
        submission.await.unwrap();
        cluster.submit_inputs(&job, 1..4, 1).await;
        let outcome = cluster.wait_for_result(&job).await;
        let expected = JobFailure::Execution(ProgramError::Overflow.to_string());
        assert!(
            matches!(&outcome, Err(ClientError::JobFailed(_, failure)) if *failure == expected),
            "{algorithm:?}: {outcome:?}"
        );
    }
}
