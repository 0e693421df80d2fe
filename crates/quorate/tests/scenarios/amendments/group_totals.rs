//! An input to a single report has the totals of its groups, and a set has a row per counterparty.

use std::time::Duration;

use quorate_client::{AmendmentOptions, JobOptions, Policy, format_time};

use super::{
    amend_series, assert_error, choose_parameters, format_rows, get_report, parse_id, submit_inputs,
};
use crate::cluster::Cluster;

const GROUPS: &str = "[[report]]\nname = 'groups'\ngroup_by = 'group_id'\n";
const COUNTERPARTIES: &str = "[[report]]\nname = 'counterparties'\n";
/// The group C3 has the ID of a member, and the counterparty C4 is outside the group C4.
const LIST: &str = "counterparty_id,group_id\nC1,G1\nC2,G1\nC3,\nC4,G2\nC5,C3\nC6,C4\nC7,C4\n";

/// Amends a report over `lists[0]` into the set `reports` over `lists[1]`, which carries the last input.
async fn carry_input_into_set(is_dealt: bool, lists: [&str; 2], reports: &str) -> Cluster {
    let parameters = choose_parameters(is_dealt);
    let mut cluster = Cluster::start_with_parameters(parameters, Default::default()).await;
    let policy = Policy {
        allow_regrouping: true,
        ..Policy::new_for_local_cluster()
    };
    cluster.set_policy(3, policy);
    let mut options = JobOptions {
        every: Some(Duration::from_secs(20)),
        deadline: Some(Duration::from_secs(5)),
        start_at: Some(format_time(cluster.desk.compute_deadline(Duration::ZERO))),
        ..JobOptions::default()
    };
    let list = options.parse_list("list", lists[0].as_bytes()).unwrap();
    let parameters = options.build_report(parse_id("hourly"), list).unwrap();
    let series = cluster.create_job(&parameters).await.unwrap();
    submit_inputs(&cluster, &series, 1, 0..4).await;
    let options = AmendmentOptions {
        reports: Some(reports.to_owned()),
        ..AmendmentOptions::default()
    };
    amend_series(&cluster, options, Some(lists[1].to_owned())).await;
    submit_inputs(&cluster, &series, 2, 0..3).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_set_by_group_has_the_totals_of_a_carried_input() {
    for is_dealt in [false, true] {
        let cluster = carry_input_into_set(is_dealt, [LIST; 2], GROUPS).await;
        assert_eq!(
            format_rows(&cluster, "hourly@2", None).await,
            "C4=13039 C3=8024 G2=4012"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_set_names_the_bank_whose_carried_total_has_other_members() {
    let amended_list = LIST.replace("C1,G1", "C8,C4\nC1,G1");
    let cluster = carry_input_into_set(false, [LIST, &amended_list], GROUPS).await;
    assert_eq!(
        format_rows(&cluster, "hourly@2", None).await,
        "C4=13063 bank-04 C3=8024 G2=4012"
    );
}

#[tokio::test(start_paused = true)]
async fn a_set_by_counterparty_has_the_carried_amounts_of_groups_of_one() {
    let list = "counterparty_id,group_id\nC1,G1\nC2,G2\nC3,\n";
    let cluster = carry_input_into_set(false, [list; 2], COUNTERPARTIES).await;
    assert_eq!(
        format_rows(&cluster, "hourly@2", None).await,
        "C3=3009 C2=2006 C1=1003"
    );
}

#[tokio::test(start_paused = true)]
async fn a_set_that_splits_a_group_refuses_its_carried_total() {
    let filtered_groups = format!("{GROUPS}where = {{ counterparty_id = 'C1' }}\n");
    for reports in [format!("{GROUPS}{COUNTERPARTIES}"), filtered_groups] {
        let cluster = carry_input_into_set(false, [LIST; 2], &reports).await;
        assert_error(
            get_report(&cluster, "hourly@2", Some("groups")).await,
            &["bank-04", "only the totals of groups"],
        );
    }
}
