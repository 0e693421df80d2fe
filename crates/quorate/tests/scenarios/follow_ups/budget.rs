//! The budget of a job or a series.

use futures_util::future::join_all;
use quorate_api::follow_up::FollowUpRefusal;
use quorate_api::refusal::Refusal;
use quorate_client::{AmendmentOptions, ClientError, Policy, RestatementOptions};

use super::*;
use crate::amendments::{create_series, submit_inputs};

#[tokio::test(start_paused = true)]
async fn concurrent_requests_spend_exactly_the_least_budget_and_a_repetition_spends_nothing() {
    let mut cluster = start_cluster(false, build_policy(9)).await;
    cluster.set_policy(1, build_policy(4));
    let cluster = &cluster;
    run_parents(cluster).await;
    let names = Vec::from_iter((0..14).map(|index| format!("question-{}", index / 2)));
    let create_all = || {
        join_all(
            names
                .iter()
                .map(|name| create_follow_up(cluster, (name, "source"), TOP)),
        )
    };
    let expected = FollowUpRefusal::Budget(vec!["bank-02".to_owned()]);
    let list_successes = |outcomes: Vec<Result<Job, ClientError>>| {
        Vec::from_iter(outcomes.into_iter().filter_map(|outcome| match outcome {
            Err(ClientError::Refused(Refusal::FollowUp(_, refusal))) if *refusal == expected => {
                None
            }
            outcome => Some(outcome.unwrap().get_id()),
        }))
    };
    let ids = list_successes(create_all().await);
    assert_eq!(ids.len(), 2 * 4, "{ids:?}");
    for id in &ids {
        assert_eq!(format_rows(cluster, &id.to_string(), None).await, "C99=396");
    }

    cluster.stop_parties(0..4);
    cluster.lock_world().wipe_disk(0);
    cluster.start_parties(0..4);
    assert_eq!(list_successes(create_all().await), ids);
    let refusal =
        get_refusal(create_follow_up(cluster, (&ids[0].to_string(), "source"), MEMBERS).await);
    assert_eq!(refusal, Refusal::ConflictingJob(ids[0].clone()));
}

#[tokio::test(start_paused = true)]
async fn the_occurrences_of_a_series_share_a_budget_which_renews_after_the_window() {
    let cluster = &start_cluster(false, build_policy(2)).await;
    let series = &create_series(cluster, Some(PARENTS)).await;
    submit_inputs(cluster, series, 1, 0..4).await;
    assert_eq!(
        run_follow_up(cluster, ("first", "hourly@1"), TOP).await,
        "C99=99297"
    );
    submit_inputs(cluster, series, 2, 0..3).await;
    sleep_seconds(6).await;
    assert_eq!(
        run_follow_up(cluster, ("carried", "hourly"), TOP).await,
        "C99=99297"
    );
    let status = cluster
        .desk
        .get_status(&parse_id("carried"), cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(status.inputs_from, Some(parse_id("hourly@2")));
    assert_eq!(status.stale_banks, ["bank-04"]);

    submit_inputs(cluster, series, 3, 0..4).await;
    let refusal = get_follow_up_refusal(cluster, ("third", "hourly@3"), TOP).await;
    assert!(matches!(refusal, FollowUpRefusal::Budget(_)), "{refusal}");
    sleep_seconds(u64::from(WINDOW_SECONDS) - 30).await;
    assert_eq!(count_remaining(cluster, "hourly@3").await, 1);
    let refusal = get_follow_up_refusal(cluster, ("third", "hourly@2"), TOP).await;
    assert_eq!(refusal, FollowUpRefusal::Window(vec!["bank-04".to_owned()]));
    assert_eq!(
        run_follow_up(cluster, ("third", "hourly@3"), TOP).await,
        "C99=99297"
    );
}

#[tokio::test(start_paused = true)]
async fn two_sources_that_differ_in_a_bank_or_in_their_rounding_are_refused() {
    let cluster = &start_cluster(false, build_policy(9)).await;
    let series = &create_series(cluster, Some(PARENTS)).await;
    submit_inputs(cluster, series, 1, 0..4).await;
    let amend_series = async |options| {
        let amendment = cluster
            .desk
            .amend_series(&parse_id("hourly"), options, None, cluster.get_deadline())
            .await;
        amendment.unwrap();
    };
    amend_series(AmendmentOptions {
        min_banks: Some(3),
        max_input_age: Some(Duration::ZERO),
        ..AmendmentOptions::default()
    })
    .await;
    submit_inputs(cluster, series, 2, 0..3).await;
    sleep_seconds(6).await;
    assert_eq!(
        run_follow_up(cluster, ("without", "hourly@2"), TOP).await,
        "C99=297"
    );
    let refusal = get_follow_up_refusal(cluster, ("with", "hourly@1"), TOP).await;
    assert_eq!(refusal, FollowUpRefusal::OtherBanks(parse_id("hourly@2")));

    let list = String::from_iter((0..100).map(|row| format!("C{row},P\n")));
    let list = quorate_client::ListSource::File(
        "list".into(),
        format!("counterparty_id,parent\n{list}").into(),
    );
    let options = AmendmentOptions {
        round_to: Some("7".to_owned()),
        ..AmendmentOptions::default()
    };
    (cluster
        .desk
        .amend_series(
            &parse_id("hourly"),
            options,
            Some(list),
            cluster.get_deadline(),
        )
        .await)
        .unwrap();
    submit_inputs(cluster, series, 3, 0..3).await;
    sleep_seconds(6).await;
    let refusal = get_follow_up_refusal(cluster, ("rounded", "hourly@3"), TOP).await;
    assert_eq!(refusal, FollowUpRefusal::OtherRules(parse_id("hourly@2")));
    submit_inputs(cluster, series, 8, 0..4).await;
    assert_eq!(
        run_follow_up(cluster, ("with", "hourly@8"), TOP).await,
        "C99=99295"
    );
}

#[tokio::test(start_paused = true)]
async fn a_restatement_is_no_source() {
    let policy = Policy {
        restatement_window_seconds: 60,
        ..build_policy(9)
    };
    let cluster = &start_cluster(false, policy).await;
    let series = &create_series(cluster, Some(PARENTS)).await;
    submit_inputs(cluster, series, 1, 0..4).await;
    format_rows(cluster, "hourly@1", None).await;
    let options = RestatementOptions {
        new_id: parse_id("fix"),
        bank: "bank-04".to_owned(),
        deadline: None,
    };
    let job = cluster
        .desk
        .restate_occurrence(&series.get_id(), options, cluster.get_deadline())
        .await;
    submit_input(cluster, &job.unwrap().with_restatement_consent(true), 3, 1)
        .await
        .unwrap();
    let refusal = get_follow_up_refusal(cluster, ("top", "fix"), TOP).await;
    assert_eq!(refusal, FollowUpRefusal::DerivedSource);
}
