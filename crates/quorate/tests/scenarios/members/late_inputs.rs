//! A late input fixes the definition of an occurrence that has not opened, but not its banks.

use quorate_client::{AmendmentOptions, Job, Series, SubmitOptions, ValueReader};

use super::*;
use crate::cluster::{build_parameters, build_values, get_total, sleep_seconds};
use crate::series::{PERIOD, wait_for_occurrence};

/// Returns a series whose second occurrence has only a late input of `bank-05`, with the amount 200.
async fn save_late_input(cluster: &Cluster) -> Job {
    let mut parameters = build_parameters("hourly");
    parameters.deadline = PERIOD / 2;
    parameters.series = Some(Series::new(3 * PERIOD, 30 * PERIOD).with_start_at_creation());
    let series = cluster.create_job(&parameters).await.unwrap();
    sleep_seconds(6).await;
    let options = SubmitOptions {
        late_reader: Some(ValueReader::new(|_| Ok(build_values(200).into()))),
        ..SubmitOptions::default()
    };
    let (bank, deadline) = (&cluster.banks[4], cluster.get_deadline());
    let submission = bank.submit_input(&series, build_values(200), options, deadline);
    assert_eq!(submission.await.unwrap().job.occurrence, Some(2));
    series
}

async fn add_bank(cluster: &mut Cluster) {
    let roster = change_roster(cluster, build_addition("bank-06", 1)).await;
    let client = connect_client(cluster, &roster, derive_identity(1), &[]);
    cluster.banks.push(client);
}

/// Returns the first occurrence that has the amendment.
async fn amend_series(cluster: &Cluster) -> Option<u32> {
    let options = AmendmentOptions {
        top: Some(3),
        ..AmendmentOptions::default()
    };
    let id = "hourly".parse().unwrap();
    let amendment = (cluster.desk).amend_series(&id, options, None, cluster.get_deadline());
    amendment.await.unwrap().instance.occurrence
}

#[tokio::test(start_paused = true)]
async fn a_bank_that_joins_after_a_late_input_submits_to_the_same_occurrence() {
    for (is_dealt, has_restart) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut cluster = start_cluster(is_dealt, DirectoryConfig::default()).await;
        let series = save_late_input(&cluster).await;
        assert_eq!(amend_series(&cluster).await, Some(3));
        add_bank(&mut cluster).await;
        if has_restart {
            sleep_seconds(1).await;
            cluster.stop_parties(0..4);
            cluster.start_parties(0..3);
        }
        let job = wait_for_occurrence(&cluster, &series, 2).await;
        cluster.submit_inputs(&job, 0..4, 1).await;
        cluster.submit_input(&job, 5, 1000).await.unwrap();
        let result = cluster.wait_for_result(&job).await.unwrap();
        assert_eq!(get_total(&result), 1204);
        assert_eq!(result.stale_banks, ["bank-05"]);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn an_occurrence_has_no_bank_that_its_cancelled_successor_lacks() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let series = save_late_input(&cluster).await;
    let id = "hourly@3".parse().unwrap();
    let cancellation = cluster.desk.cancel_job(&id, cluster.get_deadline());
    cancellation.await.unwrap();
    assert_eq!(amend_series(&cluster).await, Some(4));
    add_bank(&mut cluster).await;
    let job = wait_for_occurrence(&cluster, &series, 2).await;
    cluster.submit_inputs(&job, 0..4, 1).await;
    let is_saved = cluster.submit_input(&job, 5, 1000).await.is_ok();
    let job = wait_for_occurrence(&cluster, &series, 4).await;
    cluster.submit_inputs(&job, 0..4, 1).await;
    assert_eq!(
        cluster.wait_for_total(&job).await,
        204 + 1000 * i128::from(is_saved)
    );
}
