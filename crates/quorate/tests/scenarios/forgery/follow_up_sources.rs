//! A creator misstates the source of a follow-up, alone or with one party.

use std::time::Duration;

use quorate_api::follow_up::{BudgetEntry, FollowUp};
use quorate_api::request::RequestBody;
use quorate_api::specification::{Definition, Origin};
use quorate_client::{Job, JobOptions, JobParameters, Policy};
use quorate_types::ids::{BankSet, MemberId};
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use super::FORGER;
use super::claimed_values::{CLAIMS, Claim, FIRST_INDEX, forge_claim, spread_claims};
use crate::amendments::{format_rows, submit_input};
use crate::cluster::{Cluster, sleep_seconds};
use crate::follow_ups::altered_clients::alter_definition;
use crate::follow_ups::{TOP, build_policy, create_follow_up, parse_id, start_cluster};

const DESK: usize = 4;
const BUDGET_KIND: u8 = 5;

/// Returns the definition of the follow-up `job` under the ID `name`, after `alter_source` of its source and its time.
fn alter_follow_up(
    cluster: &Cluster,
    (job, name): (&Job, &str),
    alter_source: impl FnOnce(&mut FollowUp, &mut Timestamp),
) -> Signed<Definition> {
    let mut definition = job.instance.definition.value.clone();
    let specification = &mut definition.specification;
    let Origin::FollowUp(follow_up) = &mut specification.origin else {
        panic!("{} is no follow-up", job.get_id())
    };
    alter_source(follow_up, &mut definition.created_at);
    (specification.id, specification.min_bank_count) = (parse_id(name), follow_up.banks.len());
    let identity = &cluster.identities[DESK];
    Signed::new(&cluster.roster, identity, MemberId(DESK as u16), definition)
}

/// Lets the forger claim `entry` at `position` of the budget of `group`.
async fn forge_entry(
    cluster: &Cluster,
    claim: Claim,
    (group, position): (&str, u8),
    entry: &BudgetEntry,
) {
    forge_claim(
        cluster,
        claim,
        (group, [BUDGET_KIND, position, 0, 0]),
        entry,
    );
    spread_claims(cluster).await;
    cluster.start_parties([FORGER]);
    sleep_seconds(2).await;
}

/// Returns the job `name` over `row_count` counterparties, which is a set if it has `reports`.
fn build_job(name: &str, row_count: usize, reports: Option<&str>) -> JobParameters {
    let mut options = JobOptions {
        reports: reports.map(str::to_owned),
        top: Some(1),
        deadline: Some(Duration::from_secs(5)),
        ..JobOptions::default()
    };
    let text = "counterparty_id\n".to_owned()
        + &String::from_iter((0..row_count).map(|row| format!("C{row}\n")));
    let list = options.parse_list("list", text.as_bytes()).unwrap();
    options.build_report(parse_id(name), list).unwrap()
}

/// Runs the job `name` over 100 counterparties, and returns its follow-up `first`.
async fn run_source(cluster: &Cluster, name: &str, reports: Option<&str>) -> Job {
    let source = cluster.create_job(&build_job(name, 100, reports)).await;
    let source = &source.unwrap();
    for bank in 0..4 {
        submit_input(cluster, source, bank, 1).await.unwrap();
    }
    format_rows(cluster, name, None).await;
    let job = create_follow_up(cluster, ("first", name), TOP).await;
    job.unwrap()
}

async fn has_result(cluster: &Cluster, name: &str) -> bool {
    sleep_seconds(10).await;
    let id = &parse_id(name);
    let result = (cluster.desk).get_named_result(id, None, false, cluster.get_deadline());
    result.await.is_ok()
}

/// Such a program would rank the first rows of the list, which is a subset.
#[tokio::test(start_paused = true)]
async fn a_program_with_fewer_rows_than_the_inputs_has_no_result() {
    for reports in [None, Some(TOP)] {
        let policy = Policy {
            allow_subsets: false,
            ..build_policy(9)
        };
        let cluster = &start_cluster(false, policy).await;
        let first = &run_source(cluster, "source", reports).await;
        let template = cluster.create_job(&build_job("short", 10, reports)).await;
        let program = template.unwrap().instance.get_specification().program;
        let definition = alter_definition(cluster, (first, "prefix"), |job| job.program = program);
        cluster.reserve_job("prefix").await;
        (cluster.send_request(DESK, RequestBody::CreateJob(Box::new(definition)))).await;
        assert!(!has_result(cluster, "prefix").await, "{reports:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_that_has_failed_with_one_input_is_no_source() {
    for claim in CLAIMS {
        let cluster = &start_cluster(false, build_policy(9)).await;
        let first = &run_source(cluster, "source", Some(TOP)).await;
        let failed = cluster
            .create_job(&build_job("failed", 100, Some(TOP)))
            .await;
        let failed = &failed.unwrap();
        let receipt =
            cluster.banks[0].submit_input(failed, vec![1; 100], false, cluster.get_deadline());
        let saved_at = receipt.await.unwrap().record.committed_at;
        sleep_seconds(8).await;

        let definition = alter_follow_up(cluster, (first, "single"), |source, _| {
            (source.source, source.saved_at) = (failed.get_id(), saved_at);
            source.banks = BankSet::with_all(1);
        });
        let entry = BudgetEntry::new(None, definition.clone()).unwrap();
        forge_entry(cluster, claim, ("jfailed", 0), &entry).await;
        forge_claim(cluster, claim, ("jsingle", FIRST_INDEX), definition);
        spread_claims(cluster).await;
        assert!(!has_result(cluster, "single").await, "{claim:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backdated_entry_with_the_same_id_hides_no_follow_up_from_the_budget() {
    for claim in CLAIMS {
        let cluster = &start_cluster(false, build_policy(2)).await;
        let first = &run_source(cluster, "source", Some(TOP)).await;
        let backdated = alter_follow_up(cluster, (first, "second"), |source, created_at| {
            (source.saved_at, *created_at) = (Timestamp(1), Timestamp(1));
        });
        let previous = BudgetEntry::new(None, first.instance.definition.clone()).unwrap();
        let entry = BudgetEntry::new(Some(&previous), backdated).unwrap();
        forge_entry(cluster, claim, ("jsource", 1), &entry).await;
        let second = create_follow_up(cluster, ("second", "source"), TOP).await;
        let third = create_follow_up(cluster, ("third", "source"), TOP).await;
        assert!(second.is_err() || third.is_err(), "{claim:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_entry_with_other_banks_and_an_endless_window_blocks_no_follow_up() {
    for claim in CLAIMS {
        let cluster = &start_cluster(false, build_policy(9)).await;
        let first = &run_source(cluster, "other", Some(TOP)).await;
        let source = cluster
            .create_job(&build_job("source", 100, Some(TOP)))
            .await;
        let source = &source.unwrap();
        let endless = alter_follow_up(cluster, (first, "endless"), |follow_up, _| {
            (follow_up.source, follow_up.banks) = (source.get_id(), BankSet::with_all(1));
            follow_up.max_window = Duration::MAX;
        });
        for bank in 0..4 {
            submit_input(cluster, source, bank, 1).await.unwrap();
        }
        let entry = BudgetEntry::new(None, endless).unwrap();
        forge_entry(cluster, claim, ("jsource", 0), &entry).await;
        let outcome = create_follow_up(cluster, ("second", "source"), TOP).await;
        assert!(outcome.is_ok(), "{claim:?}: {outcome:?}");
    }
}
