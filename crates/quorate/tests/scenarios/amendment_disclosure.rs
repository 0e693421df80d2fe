//! How many rows of its list an input discloses through amendments, under the default rules.

use std::collections::BTreeSet;

use quorate_client::{AmendmentOptions, Job, JobOptions, Policy};
use quorate_files::{Exposures, InputOptions, TableSource};

use crate::amendments::{amend_list, create_series, submit_input, submit_inputs};
use crate::cluster::Cluster;

/// Returns a series of the top 3 of 100 rows, whose first occurrence has all inputs.
async fn start_series(max_top_count: usize) -> (Cluster, Job) {
    let mut cluster = Cluster::start_default().await;
    for bank in 0..4 {
        let policy = Policy {
            creators: vec![cluster.desk.get_name().to_owned()],
            recipients: vec![cluster.desk.get_name().to_owned()],
            max_top_count,
            ..Policy::default()
        };
        cluster.set_policy(bank, policy);
    }
    let series = create_series(&cluster, None).await;
    submit_inputs(&cluster, &series, 1, 0..4).await;
    (cluster, series)
}

async fn list_reported_ids(cluster: &Cluster, job: &Job) -> Vec<String> {
    let report = cluster.wait_for_result(job).await.unwrap().to_report();
    Vec::from_iter(
        report
            .unwrap()
            .rows
            .into_iter()
            .map(|row| row.counterparty_id),
    )
}

#[tokio::test(start_paused = true)]
async fn a_removal_shows_no_rank_of_a_carried_input_beyond_max_top_count() {
    for (max_top_count, is_allowed) in [(3, false), (4, true)] {
        let (cluster, series) = start_series(max_top_count).await;
        let second = amend_list(&cluster, 0..99).await;
        submit_inputs(&cluster, &series, 2, 0..3).await;
        match cluster.wait_for_result(&second).await {
            Ok(_) => assert!(is_allowed, "rank 4 is released"),
            Err(error) => {
                assert!(
                    !is_allowed && error.to_string().contains("reach rank 4"),
                    "{error}"
                );
                let third = second.with_occurrence(3).unwrap();
                submit_inputs(&cluster, &series, 3, 0..4).await;
                cluster.wait_for_result(&third).await.unwrap();
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_report_of_max_top_count_rows_accepts_skipped_ids_and_shows_no_further_row() {
    let rows = String::from_iter((0..=100).map(|number| format!("C{number},{number}\n")));
    let text = "counterparty_id,exposure\n".to_owned() + &rows;
    let options = InputOptions {
        skip_unknown: true,
        ..InputOptions::default()
    };
    let exposures =
        Exposures::parse_table("input", TableSource::Bytes(text.as_bytes()), &options).unwrap();
    let (cluster, series) = start_series(3).await;
    let skipped_ids = (cluster.banks[0].compute_report_values(&series, &exposures))
        .unwrap()
        .skipped_ids;
    assert_eq!(skipped_ids, ["C100"]);
    assert_eq!(
        list_reported_ids(&cluster, &series).await,
        ["C99", "C98", "C97"]
    );
}

#[tokio::test(start_paused = true)]
async fn a_carried_input_allows_an_amendment_to_max_top_count_rows() {
    let (cluster, series) = start_series(10).await;
    let options = AmendmentOptions {
        top: Some(10),
        ..AmendmentOptions::default()
    };
    let id = series.get_id().with_occurrence(None);
    let amendment = (cluster.desk).amend_series(&id, options, None, cluster.get_deadline());
    let second = amendment.await.unwrap();
    submit_inputs(&cluster, &series, 2, 0..3).await;
    assert_eq!(list_reported_ids(&cluster, &second).await.len(), 10);
}

#[tokio::test(start_paused = true)]
async fn an_input_is_carried_only_under_its_own_min_holders() {
    let (cluster, series) = start_series(10).await;
    let id = series.get_id().with_occurrence(None);
    let amend_series = async |options| {
        let amendment = (cluster.desk).amend_series(&id, options, None, cluster.get_deadline());
        amendment.await.unwrap()
    };
    let set_rule = |count| AmendmentOptions {
        min_holders: Some(count),
        ..AmendmentOptions::default()
    };
    let second = amend_series(set_rule(4)).await;
    submit_inputs(&cluster, &series, 2, 0..3).await;
    let error = cluster
        .wait_for_result(&second)
        .await
        .err()
        .unwrap()
        .to_string();
    assert!(error.contains("`min_holders` was amended"), "{error}");
    submit_inputs(&cluster, &series, 3, 0..4).await;

    // Another amendment keeps the rule, and the carried input counts as a holder.
    let options = AmendmentOptions {
        top: Some(2),
        ..AmendmentOptions::default()
    };
    let fourth = amend_series(options).await;
    assert_eq!(
        fourth.program.get_holder_rule(),
        second.program.get_holder_rule()
    );
    submit_inputs(&cluster, &series, 4, 0..3).await;
    assert_eq!(list_reported_ids(&cluster, &fourth).await, ["C99", "C98"]);

    let fifth = amend_series(set_rule(0)).await;
    submit_inputs(&cluster, &series, 5, 0..3).await;
    let error = cluster
        .wait_for_result(&fifth)
        .await
        .err()
        .unwrap()
        .to_string();
    assert!(error.contains("`min_holders` was amended"), "{error}");
}

/// No limit on removals bounds the rows that a series shows of successive inputs.
#[tokio::test(start_paused = true)]
async fn added_counterparties_enter_the_report_of_new_inputs() {
    let (cluster, series) = start_series(3).await;
    let second = amend_list(&cluster, 0..103).await;
    submit_inputs(&cluster, &series, 2, 0..4).await;
    assert_eq!(
        list_reported_ids(&cluster, &series).await,
        ["C99", "C98", "C97"]
    );
    assert_eq!(
        list_reported_ids(&cluster, &second).await,
        ["C102", "C101", "C100"]
    );
}

/// No limit on the amendments of a series bounds the rows that its creator reads.
#[tokio::test(start_paused = true)]
async fn a_second_job_without_the_reported_rows_shows_further_ones() {
    let (cluster, series) = start_series(3).await;
    assert_eq!(
        list_reported_ids(&cluster, &series).await,
        ["C99", "C98", "C97"]
    );
    let mut options = JobOptions {
        top: Some(3),
        min_banks: Some(4),
        ..JobOptions::default()
    };
    let text = "counterparty_id\n".to_owned()
        + &String::from_iter((0..97).map(|number| format!("C{number}\n")));
    let list = options.parse_list("list", text.as_bytes()).unwrap();
    let parameters = options
        .build_report("other".parse().unwrap(), list)
        .unwrap();
    let job = cluster.create_job(&parameters).await.unwrap();
    for bank in 0..4 {
        submit_input(&cluster, &job, bank, 1).await.unwrap();
    }
    assert_eq!(
        list_reported_ids(&cluster, &job).await,
        ["C96", "C95", "C94"]
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reports have 6 counterparties")]
async fn banks_that_filter_their_exports_by_the_list_disclose_only_max_top_count_rows() {
    let (cluster, series) = start_series(3).await;
    let second = amend_list(&cluster, 0..97).await;
    submit_inputs(&cluster, &series, 2, 0..4).await;
    let mut ids = BTreeSet::new();
    for job in [series, second] {
        ids.extend(list_reported_ids(&cluster, &job).await);
    }
    assert!(
        ids.len() <= 3,
        "the reports have {} counterparties",
        ids.len()
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "rank 4 is released")]
async fn skipped_ids_show_no_rank_of_a_file_beyond_max_top_count() {
    let rows = String::from_iter((0..=100).map(|number| format!("C{number},{number}\n")));
    let text = "counterparty_id,exposure\n".to_owned() + &rows;
    let options = InputOptions {
        skip_unknown: true,
        ..InputOptions::default()
    };
    let exposures =
        Exposures::parse_table("input", TableSource::Bytes(text.as_bytes()), &options).unwrap();
    let (cluster, series) = start_series(3).await;
    let outcome = cluster.banks[0].compute_report_values(&series, &exposures);
    assert!(outcome.is_err(), "rank 4 is released");
}
