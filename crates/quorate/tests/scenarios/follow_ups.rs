//! Jobs on the inputs of finished ones.

pub mod altered_clients;
mod budget;
mod programs;

use std::ops::Range;
use std::time::Duration;

use quorate_api::follow_up::FollowUpRefusal;
use quorate_api::refusal::Refusal;
use quorate_client::{
    ClientError, FollowUpOptions, Job, JobId, JobOptions, JobParameters, ListOptions, Policy,
};
use quorate_protocol::directory::DirectoryConfig;

use crate::amendments::{choose_parameters, format_rows, submit_input};
use crate::cluster::{Cluster, get_refusal, sleep_seconds};

pub const WINDOW_SECONDS: u32 = 100;
const PARENTS: &str = "[[report]]\nname = 'parents'\ngroup_by = 'parent'\ntop = 2\n";
pub const MEMBERS: &str = "[[report]]\nname = 'members'\nwhere = { parent = 'P9' }\ntop = 2\n";
pub const TOP: &str = "[[report]]\nname = 'top'\ntop = 1\n";

pub fn parse_id(text: &str) -> JobId {
    text.parse().unwrap()
}

pub fn build_policy(max_count: u32) -> Policy {
    Policy {
        follow_up_window_seconds: WINDOW_SECONDS,
        max_follow_up_count: max_count,
        ..Policy::new_for_local_cluster()
    }
}

/// Starts four parties that archive a job 5 s after its windows.
pub async fn start_cluster(is_dealt: bool, policy: Policy) -> Cluster {
    let config = DirectoryConfig {
        archive_delay: Duration::from_secs(5),
        ..DirectoryConfig::default()
    };
    let mut cluster = Cluster::start_with_parameters(choose_parameters(is_dealt), config).await;
    (0..4).for_each(|bank| cluster.set_policy(bank, policy.clone()));
    cluster
}

/// Returns the job `source` over C0 to C`row_count - 1`. The last digit selects the column `heading`, and the parity the sector.
fn build_source(mut options: JobOptions, heading: &str, row_count: usize) -> JobParameters {
    let rows =
        (0..row_count).map(|row| format!("C{row},P{},{}\n", row % 10, ["even", "odd"][row % 2]));
    let text = format!("counterparty_id,{heading},sector\n") + &String::from_iter(rows);
    options.deadline = Some(Duration::from_secs(5));
    let list = options.parse_list("list", text.as_bytes()).unwrap();
    options.build_report(parse_id("source"), list).unwrap()
}

fn build_set(reports: &str) -> JobOptions {
    JobOptions {
        reports: Some(reports.to_owned()),
        ..JobOptions::default()
    }
}

/// Runs a job to which each of `banks` submits the number of each counterparty.
async fn run_source(cluster: &Cluster, parameters: &JobParameters, banks: Range<usize>) -> Job {
    let job = cluster.create_job(parameters).await.unwrap();
    for bank in banks {
        submit_input(cluster, &job, bank, 1).await.unwrap();
    }
    format_rows(cluster, "source", None).await;
    job
}

/// Runs the set `source`, which ranks the parents of 100 counterparties.
pub async fn run_parents(cluster: &Cluster) -> Job {
    run_source(
        cluster,
        &build_source(build_set(PARENTS), "parent", 100),
        0..4,
    )
    .await
}

pub async fn create_follow_up(
    cluster: &Cluster,
    (id, source): (&str, &str),
    reports: &str,
) -> Result<Job, ClientError> {
    let options = FollowUpOptions::with_reports(parse_id(source), reports);
    (cluster
        .desk
        .create_follow_up(&parse_id(id), &options, cluster.get_deadline()))
    .await
}

pub async fn run_follow_up(cluster: &Cluster, ids: (&str, &str), reports: &str) -> String {
    create_follow_up(cluster, ids, reports).await.unwrap();
    format_rows(cluster, ids.0, None).await
}

pub async fn get_follow_up_refusal(
    cluster: &Cluster,
    ids: (&str, &str),
    reports: &str,
) -> FollowUpRefusal {
    match get_refusal(create_follow_up(cluster, ids, reports).await) {
        Refusal::FollowUp(_, refusal) => *refusal,
        refusal => panic!("expected the refusal of a follow-up, got {refusal}"),
    }
}

async fn count_remaining(cluster: &Cluster, source: &str) -> u32 {
    let budget = cluster
        .desk
        .get_follow_up_budget(&parse_id(source), cluster.get_deadline())
        .await;
    budget.unwrap().remaining_count
}

#[tokio::test(start_paused = true)]
async fn a_follow_up_uses_columns_that_its_source_did_not_in_every_mode_and_form() {
    for (is_dealt, has_coded_inputs) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let cluster = &start_cluster(is_dealt, build_policy(3)).await;
        let mut parameters = build_source(build_set(PARENTS), "parent", 100);
        parameters.has_coded_inputs = Some(has_coded_inputs);
        run_source(cluster, &parameters, 0..4).await;
        let sectors = "[[report]]\nname = 'sectors'\ngroup_by = 'sector'\n";
        let rows = tokio::join!(
            run_follow_up(cluster, ("members", "source"), MEMBERS),
            run_follow_up(cluster, ("sectors", "source"), sectors)
        );
        assert_eq!(
            rows,
            ("C99=396 C89=356".into(), "odd=10000 even=9800".into())
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_follow_up_has_the_absent_banks_the_rounding_and_the_floor_of_its_source() {
    let cluster = &start_cluster(false, build_policy(3)).await;
    let options = JobOptions {
        round_to: Some("10".to_owned()),
        floor: true,
        min_holders: Some(2),
        ..build_set(TOP)
    };
    run_source(cluster, &build_source(options, "parent", 100), 0..3).await;
    assert_eq!(
        run_follow_up(cluster, ("members", "source"), MEMBERS).await,
        "C99=300 C89=270"
    );
    let id = &parse_id("members");
    let result = cluster
        .desk
        .get_named_result(id, None, true, cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(
        (&result.absent_banks[..], result.stale_banks.len()),
        (&["bank-04".to_owned()][..], 0)
    );
    let summary = result.job.summarize_report(&cluster.roster).unwrap();
    assert_eq!((summary.is_floored, summary.min_holders), (true, Some(2)));
    let specification = result.certificate.plan.job.get_specification();
    assert_eq!(specification.get_source(), Some(&parse_id("source")));
    let refusal = submit_input(cluster, &result.job, 3, 1).await;
    assert_eq!(get_refusal(refusal), Refusal::FollowUpInput(id.clone()));
}

#[tokio::test(start_paused = true)]
async fn a_single_report_answers_about_its_rows_and_not_about_the_members_of_its_groups() {
    let cluster = &start_cluster(false, build_policy(3)).await;
    run_source(
        cluster,
        &build_source(JobOptions::default(), "group_id", 100),
        0..4,
    )
    .await;
    let groups = "[[report]]\nname = 'groups'\ngroup_by = 'group_id'\ntop = 1\n";
    assert_eq!(
        run_follow_up(cluster, ("groups", "source"), groups).await,
        "P9=2160"
    );
    let refusal = get_follow_up_refusal(cluster, ("rows", "source"), TOP).await;
    assert!(
        refusal.to_string().contains("only the totals of groups"),
        "{refusal}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_refusal_names_the_bank_and_its_rule_and_spends_nothing() {
    let without_subsets = Policy {
        allow_subsets: false,
        ..build_policy(3)
    };
    for (policy, expected, remaining_count) in [
        (
            Policy::new_for_local_cluster(),
            "`max_follow_up_count` is 0 for the inputs of bank-03",
            0,
        ),
        (
            without_subsets,
            "bank-03 refuses the follow-up: its report members has `where`, and `allow_subsets`",
            3,
        ),
    ] {
        let mut cluster = start_cluster(false, build_policy(3)).await;
        cluster.set_policy(2, policy);
        run_parents(&cluster).await;
        let refusal = get_follow_up_refusal(&cluster, ("members", "source"), MEMBERS).await;
        assert!(refusal.to_string().contains(expected), "{refusal}");
        assert_eq!(count_remaining(&cluster, "source").await, remaining_count);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_finished_job_with_inputs_of_its_own_is_a_source() {
    let cluster = &start_cluster(false, build_policy(3)).await;
    let parameters = build_source(build_set(PARENTS), "parent", 100);
    cluster.create_job(&parameters).await.unwrap();
    let refusal = get_follow_up_refusal(cluster, ("first", "source"), TOP).await;
    assert_eq!(refusal, FollowUpRefusal::Unfinished);
    run_source(cluster, &parameters, 0..4).await;
    run_follow_up(cluster, ("first", "source"), TOP).await;
    let refusal = get_follow_up_refusal(cluster, ("second", "first"), TOP).await;
    assert_eq!(refusal, FollowUpRefusal::DerivedSource);
    let refusal = get_refusal(create_follow_up(cluster, ("second", "other"), TOP).await);
    assert_eq!(refusal, Refusal::UnknownJob(parse_id("other")));
}

#[tokio::test(start_paused = true)]
async fn a_bank_withdraws_its_consent_by_submitting_again_to_an_open_job() {
    let mut cluster = start_cluster(false, build_policy(3)).await;
    let parameters = build_source(build_set(PARENTS), "parent", 100);
    let job = cluster.create_job(&parameters).await.unwrap();
    submit_input(&cluster, &job, 0, 1).await.unwrap();
    cluster.set_policy(0, Policy::new_for_local_cluster());
    run_source(&cluster, &parameters, 0..4).await;
    let refusal = get_follow_up_refusal(&cluster, ("top", "source"), TOP).await;
    assert_eq!(
        refusal,
        FollowUpRefusal::NoConsent(vec!["bank-01".to_owned()])
    );
}

#[tokio::test(start_paused = true)]
async fn inputs_stay_for_the_window_and_the_list_of_questions_outlasts_them() {
    let cluster = &start_cluster(false, build_policy(3)).await;
    run_parents(cluster).await;
    sleep_seconds(u64::from(WINDOW_SECONDS) - 20).await;
    assert_eq!(cluster.count_archived_jobs(), [0; 4]);
    assert_eq!(
        run_follow_up(cluster, ("members", "source"), MEMBERS).await,
        "C99=396 C89=356"
    );
    let blob_count = cluster.count_blobs()[0];
    sleep_seconds(150).await;
    assert_eq!(cluster.count_archived_jobs(), [2; 4]);
    assert_eq!(cluster.count_blobs(), [blob_count - 2 * 4; 4]);

    let refusal = get_follow_up_refusal(cluster, ("late", "source"), MEMBERS).await;
    assert!(matches!(refusal, FollowUpRefusal::Window(banks) if banks.len() == 4));
    create_follow_up(cluster, ("members", "source"), MEMBERS)
        .await
        .unwrap();
    for (source, expected_count) in [(None, 1), (Some("source"), 1), (Some("members"), 0)] {
        let options = ListOptions {
            series: source.map(parse_id),
            ..ListOptions::default()
        };
        let listed = cluster.banks[1]
            .list_follow_ups(&options, cluster.get_deadline())
            .await
            .unwrap();
        assert_eq!(listed.len(), expected_count);
        for follow_up in listed {
            assert_eq!(
                follow_up.description.job.inputs_from.as_deref(),
                Some("source")
            );
            assert_eq!(
                follow_up.description.report.unwrap().reports[0].filter["parent"],
                "P9"
            );
        }
    }
}

/// The source has no large group, so no client has refused any amounts for one.
#[tokio::test(start_paused = true)]
async fn large_groups_are_exact_unless_an_input_exceeds_its_gross_limit() {
    let sectors = "[[report]]\nname = 'sectors'\ngroup_by = 'sector'\ntop = 1\n";
    for factor in [1, 2_000_000_000] {
        let cluster = &start_cluster(false, build_policy(3)).await;
        let parameters = build_source(build_set(TOP), "parent", 4000);
        let job = cluster.create_job(&parameters).await.unwrap();
        submit_input(cluster, &job, 0, factor).await.unwrap();
        run_source(cluster, &parameters, 1..4).await;
        create_follow_up(cluster, ("sectors", "source"), sectors)
            .await
            .unwrap();
        if factor == 1 {
            assert_eq!(format_rows(cluster, "sectors", None).await, "odd=16000000");
            continue;
        }
        let id = &parse_id("sectors");
        let outcome = cluster
            .desk
            .get_named_result(id, None, true, cluster.get_deadline())
            .await;
        assert!(
            outcome
                .unwrap_err()
                .to_string()
                .contains("may have overflowed")
        );
        let rows = run_follow_up(cluster, ("top", "source"), TOP).await;
        assert_eq!(rows, format!("C3999={}", 3999 * (factor + 3)));
    }
}
