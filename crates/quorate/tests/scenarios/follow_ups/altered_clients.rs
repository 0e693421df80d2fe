//! The parties enforce the consents against a creator that skips its client's checks.

use quorate_api::plan::JobFailure;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::specification::{Definition, Origin, Series, Specification};
use quorate_types::ids::{BankId, MemberId};
use quorate_types::signed::Signed;

use super::*;

const DESK: usize = 4;

/// Returns the definition of the follow-up `job` under the ID `name`, after `alter_specification`.
pub fn alter_definition(
    cluster: &Cluster,
    (job, name): (&Job, &str),
    alter_specification: impl FnOnce(&mut Specification),
) -> Signed<Definition> {
    let mut definition = job.instance.definition.value.clone();
    definition.specification.id = parse_id(name);
    alter_specification(&mut definition.specification);
    Signed::new(
        &cluster.roster,
        &cluster.identities[DESK],
        MemberId(DESK as u16),
        definition,
    )
}

async fn send_creation(cluster: &Cluster, definition: Signed<Definition>) -> ResponseBody {
    cluster
        .reserve_job(&definition.value.specification.id.to_string())
        .await;
    cluster
        .send_request(DESK, RequestBody::CreateJob(Box::new(definition)))
        .await
}

#[tokio::test(start_paused = true)]
async fn a_follow_up_cannot_omit_a_bank_recur_or_misstate_its_source() {
    let cluster = &start_cluster(false, build_policy(9)).await;
    run_parents(cluster).await;
    let job = &create_follow_up(cluster, ("top", "source"), TOP)
        .await
        .unwrap();
    let alterations: [fn(&mut Specification); 5] = [
        |job| job.min_bank_count = 3,
        |job| {
            job.series = Some(Series::new(
                Duration::from_secs(60),
                Duration::from_secs(600),
            ))
        },
        |job| job.counterparties = job.list_columns,
        |job| {
            let Origin::FollowUp(follow_up) = &mut job.origin else {
                panic!()
            };
            follow_up.banks = follow_up.banks.clone().without_bank(BankId(0));
        },
        |job| {
            let Origin::FollowUp(follow_up) = &mut job.origin else {
                panic!()
            };
            follow_up.max_window = Duration::ZERO;
        },
    ];
    for (index, alter_specification) in alterations.into_iter().enumerate() {
        let answer = send_creation(
            cluster,
            alter_definition(cluster, (job, "other"), alter_specification),
        )
        .await;
        assert!(
            matches!(answer, ResponseBody::Refused(Refusal::InvalidRequest(_))),
            "{index}: {answer:?}"
        );
    }
    assert_eq!(count_remaining(cluster, "source").await, 8);
}

#[tokio::test(start_paused = true)]
async fn a_follow_up_with_another_rounding_holder_rule_or_floor_fails() {
    let cluster = &start_cluster(false, build_policy(9)).await;
    let build_options = |round_to: &str, min_holders, floor| JobOptions {
        round_to: Some(round_to.to_owned()),
        min_holders: Some(min_holders),
        floor,
        ..build_set(TOP)
    };
    run_source(
        cluster,
        &build_source(build_options("10", 2, false), "parent", 100),
        0..4,
    )
    .await;
    let job = &create_follow_up(cluster, ("top", "source"), TOP)
        .await
        .unwrap();
    let cases = [
        (build_options("0.01", 2, false), "`round_to`"),
        (build_options("70", 2, false), "`round_to`"),
        (build_options("10", 1, false), "`min_holders`"),
        (build_options("10", 3, false), "`min_holders`"),
        (build_options("10", 2, true), "`floor`"),
    ];
    for (index, (options, expected)) in cases.into_iter().enumerate() {
        let parameters = JobParameters {
            id: parse_id(&format!("template-{index}")),
            ..build_source(options, "parent", 100)
        };
        let template = cluster.create_job(&parameters).await.unwrap();
        let (name, program) = (
            &format!("altered-{index}"),
            template.instance.get_specification().program,
        );
        send_creation(
            cluster,
            alter_definition(cluster, (job, name), |job| job.program = program),
        )
        .await;
        let outcome = cluster
            .desk
            .get_named_result(&parse_id(name), None, true, cluster.get_deadline())
            .await;
        let Err(ClientError::JobFailed(_, JobFailure::RefusedInput { cause, .. })) = outcome else {
            panic!("{expected}: {outcome:?}");
        };
        assert!(cause.contains(expected), "{cause}");
    }
}
