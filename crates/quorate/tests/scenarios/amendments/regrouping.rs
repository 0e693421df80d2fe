//! A carried amount counts exactly under other groups and spellings, or the occurrence fails.

use std::time::Duration;

use quorate_client::{AmendmentOptions, JobOptions, ListSource, Policy, format_time};
use quorate_files::Exposures;

use super::{amend_series, assert_error, format_rows, get_report, parse_id};
use crate::cluster::Cluster;
use crate::series::wait_for_occurrence;

const GROUPS: &str = "[[report]]\nname = 'groups'\ngroup_by = 'group_id'\n";

/// Returns the CSV form of the rows `ID ID:GROUP ...`.
fn format_list(rows: &str) -> String {
    let rows = rows.split(' ').map(|row| {
        let (id, group_id) = row.split_once(':').unwrap_or((row, ""));
        format!("{id},{group_id}\n")
    });
    "counterparty_id,group_id\n".to_owned() + &String::from_iter(rows)
}

/// Amends a report over `lists[0]` to `lists[1]` and `reports`, which carries the last input. That has 1,000 per
/// counterparty, and the others have 1. Also returns the number of refusals of the amendment's check.
async fn carry_input(
    lists: [&str; 2],
    reports: Option<&str>,
    allow_regrouping: bool,
) -> (Cluster, usize) {
    let mut cluster = Cluster::start_default().await;
    let policy = Policy {
        allow_regrouping,
        max_removed_percent: 50,
        ..Policy::new_for_local_cluster()
    };
    (0..4).for_each(|bank| cluster.set_policy(bank, policy.clone()));
    let [old_list, new_list] = lists.map(format_list);
    let mut options = JobOptions {
        every: Some(Duration::from_secs(20)),
        deadline: Some(Duration::from_secs(5)),
        start_at: Some(format_time(cluster.desk.compute_deadline(Duration::ZERO))),
        ..JobOptions::default()
    };
    let list = options.parse_list("list", old_list.as_bytes()).unwrap();
    let parameters = options.build_report(parse_id("hourly"), list).unwrap();
    let series = cluster.create_job(&parameters).await.unwrap();
    let submit_inputs = async |occurrence, amounts: &[&str]| {
        let job = wait_for_occurrence(&cluster, &series, occurrence).await;
        for (bank, &amount) in cluster.banks.iter().zip(amounts) {
            let list = job.require_counterparties().unwrap();
            let rows = list.iter_counterparties().map(|row| (row.id, amount));
            let values = job.compute_values(&Exposures::from_rows("input", rows).unwrap());
            let submission =
                bank.submit_input(&job, values.unwrap(), false, cluster.get_deadline());
            submission.await.unwrap();
        }
    };
    submit_inputs(1, &["1", "1", "1", "1000"]).await;
    let options = AmendmentOptions {
        reports: reports.map(str::to_owned),
        ..AmendmentOptions::default()
    };
    let (id, list) = (
        parse_id("hourly"),
        ListSource::File("list".to_owned(), new_list.clone().into()),
    );
    let check =
        (cluster.desk).check_amendment(&id, options.clone(), Some(list), cluster.get_deadline());
    let refusal_count = check.await.unwrap().refusals.len();
    amend_series(&cluster, options, Some(new_list)).await;
    submit_inputs(2, &["1", "1", "1"]).await;
    (cluster, refusal_count)
}

#[tokio::test(start_paused = true)]
async fn a_carried_total_follows_its_members_to_another_group() {
    for (lists, reports, expected) in [
        (["A:G B:G C", "A:H B:H C"], None, "H=2006 C=1003"),
        (["A:G B:G C:H", "A:H B:H C:G"], None, "H=2006 G=1003"),
        (["A:G B:G C:H", "A:G B:G C"], None, "G=2006 C=1003"),
        (["A:G B:G C", "A:H B:H C"], Some(GROUPS), "H=2006 C=1003"),
        (
            ["A:G B:G C D", "C:G A:G B:G D"],
            Some(GROUPS),
            "G=3009 D=1003",
        ),
    ] {
        let (cluster, refusal_count) = carry_input(lists, reports, true).await;
        assert_eq!(
            format_rows(&cluster, "hourly@2", None).await,
            expected,
            "{lists:?}"
        );
        assert_eq!(refusal_count, 0);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_splits_or_merges_carried_totals_fails_and_names_the_bank() {
    for (lists, reports) in [
        (["A B C", "A:G B:G C"], None),
        (["A:G B:G C:H", "A:G B:H C:H"], None),
        (["A:G B:G C", "A:G C"], None),
        (["A:G B:G C", "A B C"], Some(GROUPS)),
    ] {
        let (cluster, refusal_count) = carry_input(lists, reports, true).await;
        let outcome = get_report(&cluster, "hourly@2", None).await;
        assert_error(outcome, &["bank-04", "splits or merges"]);
        assert_eq!(refusal_count, 4);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_carried_amount_follows_its_id_to_the_other_unicode_form() {
    let lists = ["\u{c9} A:\u{d6} B:\u{d6}", "E\u{301} A:O\u{308} B:O\u{308}"];
    let (cluster, _) = carry_input(lists, None, false).await;
    let rows = format_rows(&cluster, "hourly@2", None).await;
    assert_eq!(rows, "O\u{308}=2006 E\u{301}=1003");
}
