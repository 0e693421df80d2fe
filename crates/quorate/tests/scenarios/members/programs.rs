//! Report sets and users' programs after a change of the banks.

use quorate_circuit::custom::{Input, ProgramBuilder};
use quorate_client::{JobOptions, JobParameters};

use super::*;
use crate::series::{PERIOD, wait_for_occurrence};

#[tokio::test(start_paused = true)]
async fn the_totals_of_a_set_widen_for_added_banks() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let mut options = JobOptions {
        every: Some(PERIOD),
        reports: Some("[[report]]\nname = 'all'\n".to_owned()),
        ..JobOptions::default()
    };
    let list = options
        .parse_list("list", b"counterparty_id\nA\nB\n")
        .unwrap();
    let parameters = options
        .build_report("hourly".parse().unwrap(), list)
        .unwrap();
    let series = cluster.create_job(&parameters).await.unwrap();
    let change = RosterChange {
        added_banks: (1..=6)
            .flat_map(|seed| build_keys(&format!("bank-1{seed}"), seed))
            .collect(),
        ..RosterChange::default()
    };
    let roster = change_roster(&cluster, change).await;
    for seed in 1..=6 {
        cluster.banks.push(connect_client(
            &cluster,
            &roster,
            derive_identity(seed),
            &[],
        ));
    }
    let job = wait_for_occurrence(&cluster, &series, 3).await;
    let (amount, deadline) = (job.get_amount_limit() - 1, cluster.get_deadline());
    for bank in &cluster.banks {
        bank.submit_input(&job, vec![-amount, amount], false, deadline)
            .await
            .unwrap();
    }
    let id = job.get_id();
    let result = cluster
        .desk
        .get_named_result(&id, Some("all"), true, deadline)
        .await;
    let totals = result
        .unwrap()
        .to_report()
        .unwrap()
        .rows
        .into_iter()
        .flat_map(|row| row.total_exposure);
    assert_eq!(
        Vec::from_iter(totals),
        [11, -11].map(|count| count * i128::from(amount))
    );
    assert_eq!(
        cluster
            .create_job(&parameters)
            .await
            .unwrap()
            .instance
            .definition,
        series.instance.definition
    );
}

#[tokio::test(start_paused = true)]
async fn a_program_has_one_row_per_current_bank() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let change = RosterChange {
        added_banks: build_keys("bank-06", 1),
        ..build_removal("bank-05")
    };
    let roster = change_roster(&cluster, change).await;
    cluster.banks[4] = connect_client(&cluster, &roster, derive_identity(1), &[]);
    let mut builder = ProgramBuilder::new(cluster.banks[4].get_bank_names());
    let input = builder
        .declare_input(Input::new("x", [1], 0..=100))
        .unwrap();
    builder.declare_output("y", input, ["risk-desk"]).unwrap();
    let parameters = JobOptions::default()
        .build_program("rows".parse().unwrap(), builder.build_program().unwrap());
    let parameters = JobParameters {
        min_bank_count: Some(5),
        ..parameters.unwrap()
    };
    let job = cluster.create_job(&parameters).await.unwrap();
    let digest = job.instance.get_specification().program.digest;
    let job = job.with_approval(digest);
    for (bank, amount) in cluster.banks.iter().zip(1..) {
        bank.submit_input(&job, vec![amount], false, cluster.get_deadline())
            .await
            .unwrap();
    }
    let outputs = cluster
        .wait_for_result(&job)
        .await
        .unwrap()
        .to_outputs()
        .unwrap();
    assert_eq!(outputs[0].values, [1, 2, 3, 4, 5]);
}
