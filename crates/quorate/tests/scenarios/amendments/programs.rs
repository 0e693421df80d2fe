//! Amendments that replace a user's program, which only an altered client proposes.

use std::sync::Arc;
use std::time::Duration;

use quorate_api::request::{AmendmentProposal, AmendmentRequest, InputProposal, RequestBody};
use quorate_circuit::custom::{Input, ProgramBuilder};
use quorate_client::{Job, JobOptions, format_time};
use quorate_types::ids::MemberId;
use quorate_types::signed::Signed;

use super::{choose_parameters, parse_id};
use crate::cluster::{Cluster, get_refusal, sleep_seconds};
use crate::world::Packet;

/// Creates a series that outputs the total of inputs of at most `maximum`, or its square.
async fn create_series(cluster: &Cluster, name: &str, maximum: i64, is_squared: bool) -> Job {
    let mut builder = ProgramBuilder::new(cluster.desk.get_bank_names());
    let input = Input::new("x", [3], -maximum..=maximum).with_default(0);
    let input = builder.declare_input(input).unwrap();
    let mut array = builder.sum_axes(input, &[0]).unwrap();
    if is_squared {
        array = builder.multiply_arrays(array, array).unwrap();
    }
    builder.declare_output("y", array, ["risk-desk"]).unwrap();
    let options = JobOptions {
        every: Some(Duration::from_secs(20)),
        deadline: Some(Duration::from_secs(5)),
        start_at: Some(format_time(cluster.desk.compute_deadline(Duration::ZERO))),
        min_banks: Some(3),
        ..JobOptions::default()
    };
    let parameters = options.build_program(parse_id(name), builder.build_program().unwrap());
    let job = cluster.create_job(&parameters.unwrap()).await.unwrap();
    let digest = job.instance.get_specification().program.digest;
    job.with_approval(digest)
}

/// Gives `series` the program of `other` from its second occurrence on.
async fn replace_program(cluster: &Cluster, series: &Job, other: &Job) {
    let mut amended = series.instance.definition.value.clone();
    amended.specification.origin = amended.specification.build_next_origin(2);
    amended.specification.program = other.instance.get_specification().program;
    let amendment = Some(AmendmentProposal {
        definition: Signed::new(
            &cluster.roster,
            &cluster.identities[4],
            MemberId(4),
            amended,
        ),
        tables: Vec::new(),
    });
    let request = RequestBody::AmendSeries {
        job: parse_id("hourly@2"),
        position: 0,
        request: Box::new(AmendmentRequest {
            nonce: 0,
            amendment,
        }),
    };
    cluster.send_request(4, request).await;
}

#[tokio::test(start_paused = true)]
async fn an_input_is_not_carried_into_a_program_whose_ranges_it_has_not_proven() {
    for is_dealt in [false, true] {
        let parameters = choose_parameters(is_dealt);
        let cluster = &Cluster::start_with_parameters(parameters, Default::default()).await;
        let series = create_series(cluster, "hourly", 1 << 40, false).await;
        let narrow = create_series(cluster, "narrow", 100, true).await;
        let narrow_digest = narrow.instance.get_specification().program.digest;
        let first = series.with_occurrence(1).unwrap();
        cluster.submit_inputs(&first, 1..4, 0).await;
        let approve_both_programs = |mut packet| {
            if let Packet::Request(_, _, request) = &mut packet
                && let RequestBody::CommitInput { proposal, .. } = &mut request.body
                && let InputProposal::Input(record) = &mut **proposal
            {
                let mut terms = record.get_terms().unwrap().clone();
                terms.policy.programs.truncate(1);
                terms.policy.programs.push(narrow_digest.to_string());
                let terms =
                    Signed::new(&cluster.roster, &cluster.identities[0], MemberId(0), terms);
                record.terms = Some(Arc::new(terms));
                cluster.sign_commit(0, &mut request.body);
            }
            vec![packet]
        };
        let submission = cluster.submit_input(&first, 0, 1 << 31);
        let outcome = (cluster.run_with_edits(approve_both_programs, submission)).await;
        replace_program(cluster, &series, &narrow).await;
        sleep_seconds(19).await;
        let (id, deadline) = (parse_id("hourly@2"), cluster.get_deadline());
        let second = cluster.desk.get_job(&id, deadline).await.unwrap();
        assert_eq!(
            second.instance.get_specification().program.digest,
            narrow_digest
        );
        let second = second.with_approval(narrow_digest);
        cluster.submit_inputs(&second, 1..4, 0).await;
        // The square of the carried 2^31 would be 2 in the field.
        let result = cluster.wait_for_result(&second).await.unwrap();
        assert_eq!(result.to_outputs().unwrap()[0].values, [0, 0, 0]);
        let refusal = get_refusal(outcome).to_string();
        assert!(refusal.contains("the terms are not"), "{refusal}");
    }
}
