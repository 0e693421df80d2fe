//! A series with `min_holders` while banks join.

use futures_util::future::join_all;
use quorate_client::{ClientError, Series};

use super::*;
use crate::cluster::build_parameters;
use crate::series::{PERIOD, wait_for_occurrence};

/// Returns the largest total of the occurrence after a series has grown from 5 to `bank_count` banks, each of which submits 1.
async fn compute_total_after_additions(bank_count: u8) -> Result<i128, ClientError> {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let mut parameters = build_parameters("hourly");
    (parameters.min_holder_count, parameters.deadline) = (Some(2), PERIOD / 2);
    parameters.series = Some(Series::new(PERIOD, PERIOD).with_start_at_creation());
    let series = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&series, 0..5, 1).await;
    cluster.wait_for_result(&series).await.unwrap();

    let seeds = 6..=bank_count;
    let change = RosterChange {
        added_banks: (seeds.clone())
            .flat_map(|seed| build_keys(&format!("bank-{seed:02}"), seed))
            .collect(),
        ..RosterChange::default()
    };
    let roster = change_roster(&cluster, change).await;
    for seed in seeds {
        let client = connect_client(&cluster, &roster, derive_identity(seed), &[]);
        cluster.banks.push(client);
    }
    let job = wait_for_occurrence(&cluster, &series, 2).await;
    join_all((0..bank_count.into()).map(|bank| cluster.submit_inputs(&job, [bank], 1))).await;
    let result = cluster.wait_for_result(&job).await;
    cluster.stop_parties(0..4);
    Ok(result?.to_report()?.rows[0].total_exposure.unwrap())
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
#[should_panic(expected = "min_holders was set for at most 16 banks, and the job has 33")]
async fn the_holder_rule_of_a_series_counts_the_banks_that_join_later() {
    for bank_count in [16, 33] {
        let total = compute_total_after_additions(bank_count).await.unwrap();
        assert_eq!(total, i128::from(bank_count));
    }
}
