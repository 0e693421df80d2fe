//! What the default policy does when a bank does not submit.

use quorate_client::{Client, Policy};

use crate::cluster::{Cluster, build_parameters};

/// A known issue: two reports that differ in one bank disclose that bank's amounts, so the default
/// requires every bank.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "TooFewBanks")]
async fn a_job_finishes_without_one_bank_under_the_default_policy() {
    let cluster = Cluster::start_default().await;
    let desk = Client::new(
        cluster.build_environment(4),
        cluster.roster.clone(),
        cluster.identities[4].clone(),
        Policy::default(),
    );
    let (desk, parameters) = (desk.unwrap(), build_parameters("report"));
    let job = desk.create_job(&parameters, cluster.get_deadline());
    let job = job.await.unwrap();
    cluster.submit_inputs(&job, 0..3, 1).await;
    cluster.wait_for_result(&job).await.unwrap();
}
