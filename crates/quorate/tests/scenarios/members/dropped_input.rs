//! A closing names the roster before the removal of a bank whose input is still undecided.

use quorate_client::Series;
use quorate_types::ids::encode_value;

use super::*;
use crate::cluster::{build_parameters, sleep_seconds};
use crate::series::{PERIOD, wait_for_occurrence};

/// A party that had accepted the last input has permitted this closing, and has stopped with that acceptance.
#[tokio::test(start_paused = true)]
async fn no_input_is_carried_for_a_removed_bank_under_the_closing_of_the_earlier_roster() {
    const ENTRY_RECORD: u8 = 3;
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    let mut parameters = build_parameters("hourly");
    parameters.deadline = PERIOD;
    parameters.series = Some(Series::new(PERIOD, 2 * PERIOD).with_start_at_creation());
    let series = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&series, 0..5, 10).await;
    let closing = cluster
        .wait_for_result(&series)
        .await
        .unwrap()
        .certificate
        .plan
        .closing;
    let job = wait_for_occurrence(cluster, &series, 2).await;
    cluster.submit_inputs(&job, 0..4, 1).await;
    cluster.stop_parties(0..4);
    let key = encode_value(&(b"r\x01\x02\x00", "jhourly@2", [1u8, 0, 0, 0]));
    let (sequence, has_chain) = (1_000_000u64, true);
    let record = encode_value(&(ENTRY_RECORD, sequence, encode_value(&(closing, has_chain))));
    for node in &mut cluster.lock_world().nodes {
        node.stored
            .records
            .insert(key.clone(), record.clone().into());
    }
    cluster.start_parties(0..3);
    sleep_seconds(1).await;
    change_roster(cluster, build_removal("bank-05")).await;
    let result = cluster.wait_for_result(&job).await.unwrap();
    assert_eq!(result.certificate.plan.closing, closing);
    assert_eq!(cluster.wait_for_total(&job).await, 4);
}
