//! Amended series, jobs that wait for their deadlines, and restatements.

mod changes;
mod chunked_lists;
mod floor;
mod group_totals;
mod kept_options;
mod list_programs;
mod order;
mod programs;
mod regrouping;
mod skipped_ids;

use std::ops::Range;
use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_api::request::{
    AmendmentProposal, AmendmentRequest, InputProposal, RequestBody, ResponseBody,
};
use quorate_client::{
    AmendmentOptions, ClientError, Job, JobId, JobOptions, JobState, ListSource, Policy,
    RestatementOptions, format_time,
};
use quorate_files::{Exposures, Report};
use quorate_math::SharingParameters;
use quorate_protocol::directory::DirectoryConfig;
use quorate_types::ids::MemberId;
use quorate_types::signed::Signed;

use crate::cluster::{Cluster, build_parameters, get_refusal, sleep_seconds};

pub const REPORTS: &str =
    "[[report]]\nname = 'all'\ntop = 3\n[[report]]\nname = 'parents'\ngroup_by = 'parent'\n";

pub fn choose_parameters(is_dealt: bool) -> SharingParameters {
    let parameters = SharingParameters::new(4, 1).unwrap();
    match is_dealt {
        true => parameters.with_dealt_randomness().unwrap(),
        false => parameters,
    }
}

fn parse_id(text: &str) -> JobId {
    text.parse().unwrap()
}

/// Returns the counterparties with these `numbers`, in 10 groups by the last digit.
fn build_list(numbers: impl Iterator<Item = i128>) -> String {
    let rows = numbers.map(|number| format!("C{number},P{}\n", number % 10));
    "counterparty_id,parent\n".to_owned() + &String::from_iter(rows)
}

/// Creates `hourly` over C0 to C99, with a period of 20 s and a deadline of 5 s.
pub async fn create_series(cluster: &Cluster, reports: Option<&str>) -> Job {
    let mut options = JobOptions {
        every: Some(Duration::from_secs(20)),
        deadline: Some(Duration::from_secs(5)),
        start_at: Some(format_time(cluster.desk.compute_deadline(Duration::ZERO))),
        top: Some(3),
        reports: reports.map(str::to_owned),
        ..JobOptions::default()
    };
    let list = options
        .parse_list("list", build_list(0..100).as_bytes())
        .unwrap();
    cluster
        .create_job(&options.build_report(parse_id("hourly"), list).unwrap())
        .await
        .unwrap()
}

/// Returns the first occurrence that has the amendment.
async fn amend_series(cluster: &Cluster, options: AmendmentOptions, list: Option<String>) -> Job {
    let list = list.map(|text| ListSource::File("list".to_owned(), text.into()));
    cluster
        .desk
        .amend_series(&parse_id("hourly"), options, list, cluster.get_deadline())
        .await
        .unwrap()
}

pub async fn amend_list(cluster: &Cluster, numbers: impl Iterator<Item = i128>) -> Job {
    amend_series(
        cluster,
        AmendmentOptions::default(),
        Some(build_list(numbers)),
    )
    .await
}

/// Submits `factor` times its number for each counterparty.
pub async fn submit_input(
    cluster: &Cluster,
    job: &Job,
    bank: usize,
    factor: i128,
) -> Result<(), ClientError> {
    let rows = (job.require_counterparties()?.iter_counterparties()).map(|row| {
        (
            row.id,
            (factor * row.id[1..].parse::<i128>().unwrap()).to_string(),
        )
    });
    let values = job.compute_values(&Exposures::from_rows("input", rows)?)?;
    let receipt = cluster.banks[bank]
        .submit_input(job, values, false, cluster.get_deadline())
        .await?;
    receipt.verify(&cluster.roster).unwrap();
    Ok(())
}

/// Waits for `occurrence`, and submits with the factor 1, or 1,000 for the last bank.
pub async fn submit_inputs(cluster: &Cluster, series: &Job, occurrence: u32, banks: Range<usize>) {
    let opens_at = series
        .with_occurrence(occurrence)
        .unwrap()
        .instance
        .get_opening_time();
    tokio::time::sleep(opens_at - cluster.desk.compute_deadline(Duration::ZERO)).await;
    for bank in banks {
        let job = cluster.banks[bank]
            .get_job(&parse_id("hourly"), cluster.get_deadline())
            .await
            .unwrap();
        assert_eq!(job.instance.occurrence, Some(occurrence));
        submit_input(cluster, &job, bank, if bank == 3 { 1000 } else { 1 })
            .await
            .unwrap();
    }
}

async fn get_report(
    cluster: &Cluster,
    id: &str,
    name: Option<&str>,
) -> Result<Report, ClientError> {
    let result = cluster
        .desk
        .get_named_result(&parse_id(id), name, true, cluster.get_deadline())
        .await?;
    result.certificate.verify(&cluster.roster).unwrap();
    result.to_report()
}

/// Returns each row as `ID=TOTAL`, followed by the banks that lack it.
pub async fn format_rows(cluster: &Cluster, id: &str, name: Option<&str>) -> String {
    let rows = get_report(cluster, id, name)
        .await
        .unwrap()
        .rows
        .into_iter()
        .take(3);
    let words = rows.flat_map(|row| {
        std::iter::once(format!(
            "{}={}",
            row.counterparty_id,
            row.total_exposure.unwrap() / 100
        ))
        .chain(row.missing_banks)
    });
    Vec::from_iter(words).join(" ")
}

#[track_caller]
pub fn assert_error<T: std::fmt::Debug>(outcome: Result<T, ClientError>, expected: &[&str]) {
    let message = outcome.unwrap_err().to_string();
    assert!(
        expected.iter().all(|part| message.contains(part)),
        "{message}"
    );
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_carried_input_follows_its_ids_through_amendments_restarts_and_deletions() {
    for (is_dealt, reports) in [
        (false, None),
        (true, None),
        (false, Some(REPORTS)),
        (true, Some(REPORTS)),
    ] {
        let parameters = choose_parameters(is_dealt);
        let config = DirectoryConfig {
            retention: Duration::from_secs(3),
            ..DirectoryConfig::default()
        };
        let cluster = &Cluster::start_with_parameters(parameters, config).await;
        let (series, name) = (
            create_series(cluster, reports).await,
            reports.and(Some("all")),
        );
        submit_inputs(cluster, &series, 1, 0..4).await;
        assert_eq!(
            format_rows(cluster, "hourly@1", name).await,
            "C99=99297 C98=98294 C97=97291"
        );

        // The parties have prepared the second occurrence, and the desk already waits for it.
        let run_second = async {
            sleep_seconds(5).await;
            amend_list(cluster, 0..150).await;
            sleep_seconds(3).await;
            for _ in 0..2 {
                let job = amend_list(cluster, (0..99).chain([100, 101]).rev()).await;
                assert_eq!(
                    (job.instance.occurrence, job.instance.count_own_amendments()),
                    (Some(2), 2)
                );
            }
            submit_inputs(cluster, &series, 2, 0..3).await;
        };
        let expected = "C98=98294 C97=97291 C96=96288";
        assert_eq!(
            tokio::join!(format_rows(cluster, "hourly@2", name), run_second).0,
            expected
        );

        // An amendment leaves the open occurrence alone.
        submit_inputs(cluster, &series, 3, 0..3).await;
        assert_eq!(format_rows(cluster, "hourly@3", name).await, expected);
        sleep_seconds(8).await;
        assert_error(get_report(cluster, "hourly@2", name).await, &["deleted"]);
        cluster.stop_parties(0..4);
        cluster.start_parties(0..4);
        submit_inputs(cluster, &series, 4, 0..3).await;
        assert_eq!(
            amend_list(cluster, (0..100).chain([500_000]))
                .await
                .instance
                .occurrence,
            Some(5)
        );
        assert_eq!(format_rows(cluster, "hourly@4", name).await, expected);

        cluster.stop_parties(0..4);
        cluster.start_parties(1..4);
        submit_inputs(cluster, &series, 5, 0..3).await;
        assert_eq!(
            format_rows(cluster, "hourly@5", name).await,
            "C500000=1500000 bank-04 C99=99297 C98=98294"
        );
        let stale = &get_report(cluster, "hourly@5", name)
            .await
            .unwrap()
            .stale_inputs[0];
        assert!(
            stale.bank == "bank-04" && (80..=85).contains(&stale.age_seconds),
            "{stale:?}"
        );
        if reports.is_some() {
            assert_eq!(
                format_rows(cluster, "hourly@5", Some("parents")).await,
                "P0=1951350 bank-04 P9=541620 P8=531590"
            );
        }
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn the_parties_enforce_the_policy_of_a_silent_bank() {
    let mut cluster = Cluster::start_default().await;
    cluster.set_policy(
        3,
        Policy {
            max_top_count: 3,
            allow_groups: true,
            ..Policy::default()
        },
    );
    let (series, cluster) = (create_series(&cluster, None).await, &cluster);
    submit_inputs(cluster, &series, 1, 0..4).await;
    let original = AmendmentOptions {
        top: Some(3),
        min_banks: Some(4),
        recipients: vec!["risk-desk".to_owned()],
        ..AmendmentOptions::default()
    };
    let list = build_list(0..100);
    let cases = [
        (original.clone(), build_list(2..100), "max_removed_percent"),
        (
            original.clone(),
            list.replace("parent", "group_id"),
            "allow_regrouping",
        ),
        (
            AmendmentOptions {
                top: Some(4),
                ..original.clone()
            },
            list.clone(),
            "max_top_count",
        ),
        (
            AmendmentOptions {
                min_banks: Some(3),
                ..original.clone()
            },
            list.clone(),
            "min_bank_count",
        ),
        (
            AmendmentOptions {
                recipients: vec!["risk-desk".to_owned(), "bank-01".to_owned()],
                ..original.clone()
            },
            list.clone(),
            "`recipients`",
        ),
    ];
    for (occurrence, (options, list, rule)) in (2..).zip(cases) {
        amend_series(cluster, options, Some(list)).await;
        submit_inputs(cluster, &series, occurrence, 0..3).await;
        assert_error(
            get_report(cluster, &format!("hourly@{occurrence}"), None).await,
            &["bank-04", rule],
        );
    }
    amend_series(cluster, original, Some(list)).await;
    submit_inputs(cluster, &series, 7, 0..3).await;
    assert_eq!(
        format_rows(cluster, "hourly@7", None).await,
        "C99=99297 C98=98294 C97=97291"
    );
}

#[tokio::test(start_paused = true)]
async fn an_amendment_skips_an_occurrence_with_an_input_and_outlasts_a_cancellation() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, None).await;
    submit_inputs(cluster, &series, 1, 0..4).await;
    sleep_seconds(11).await;
    submit_input(cluster, &series.with_occurrence(2).unwrap(), 0, 1)
        .await
        .unwrap();
    let job = amend_list(cluster, 0..99).await;
    assert_eq!(job.instance.occurrence, Some(3));
    submit_inputs(cluster, &series, 2, 1..4).await;
    assert!(
        format_rows(cluster, "hourly@2", None)
            .await
            .starts_with("C99=")
    );
    cluster
        .desk
        .cancel_job(&job.get_id(), cluster.get_deadline())
        .await
        .unwrap();
    cluster.stop_parties(0..4);
    cluster.start_parties(0..4);
    submit_inputs(cluster, &series, 4, 0..3).await;
    assert!(
        format_rows(cluster, "hourly@4", None)
            .await
            .starts_with("C98=98294")
    );
}

#[tokio::test(start_paused = true)]
async fn parties_refuse_an_amendment_of_another_member_or_of_the_currency() {
    let cluster = &Cluster::start_default().await;
    let mut amended = create_series(cluster, None)
        .await
        .instance
        .definition
        .value
        .clone();
    amended.specification.origin = amended.specification.build_next_origin(2);
    amended.specification.currency = Some("EUR".to_owned());
    for (member, cause) in [(0, "only the creator"), (4, "cannot change")] {
        let definition = Signed::new(
            &cluster.roster,
            &cluster.identities[member],
            MemberId(member as u16),
            amended.clone(),
        );
        let amendment = Some(AmendmentProposal {
            definition,
            tables: Vec::new(),
        });
        let request = RequestBody::AmendSeries {
            job: parse_id("hourly@2"),
            position: 0,
            request: Box::new(AmendmentRequest {
                nonce: 0,
                amendment,
            }),
        };
        let answer = cluster.send_request(member, request).await;
        assert!(
            matches!(&answer, ResponseBody::Refused(refusal) if refusal.to_string().contains(cause)),
            "{answer:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_bank_can_replace_its_input_to_a_job_that_waits_for_its_deadline() {
    let cluster = Cluster::start_default().await;
    let mut parameters = build_parameters("job");
    parameters.waits_for_deadline = true;
    let job = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 1).await;
    sleep_seconds(5).await;
    let status = cluster
        .desk
        .get_status(&job.get_id(), cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(status.state, JobState::Collecting);
    cluster.replace_input(&job, 3, 10).await.unwrap();
    assert_eq!(cluster.wait_for_total(&job).await, 13);
}

pub async fn restate_occurrence(
    cluster: &Cluster,
    source: &str,
    new_id: &str,
) -> Result<Job, ClientError> {
    let options = RestatementOptions {
        new_id: parse_id(new_id),
        bank: "bank-01".to_owned(),
        deadline: Some(Duration::from_secs(100)),
    };
    cluster
        .desk
        .restate_occurrence(&parse_id(source), options, cluster.get_deadline())
        .await
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_restatement_needs_the_consent_of_its_bank_and_the_windows_of_all() {
    for (is_dealt, reports) in [(false, Some(REPORTS)), (true, None)] {
        let parameters = choose_parameters(is_dealt);
        let mut cluster =
            Cluster::start_with_parameters(parameters, DirectoryConfig::default()).await;
        let policy = Policy {
            restatement_window_seconds: 60,
            allow_groups: true,
            ..Policy::default()
        };
        (0..3).for_each(|bank| cluster.set_policy(bank, policy.clone()));
        let (series, name) = (
            create_series(&cluster, reports).await,
            reports.and(Some("all")),
        );
        submit_inputs(&cluster, &series, 1, 0..4).await;
        sleep_seconds(5).await;
        assert_error(
            restate_occurrence(&cluster, "hourly@1", "fix").await,
            &["restatement_window_seconds", "of bank-04"],
        );

        cluster.set_policy(3, policy);
        let cluster = &cluster;
        submit_inputs(cluster, &series, 2, 0..4).await;
        amend_list(cluster, (0..99).rev()).await;
        submit_inputs(cluster, &series, 3, 0..3).await;
        assert_error(
            restate_occurrence(cluster, "hourly@3", "fix").await,
            &["not a finished"],
        );
        sleep_seconds(10).await;
        let job = restate_occurrence(cluster, "hourly@3", "fix")
            .await
            .unwrap();
        restate_occurrence(cluster, "hourly@3", "fix")
            .await
            .unwrap();
        assert_error(submit_input(cluster, &job, 0, 8).await, &["--restate"]);
        let job = job.with_restatement_consent(true);
        assert_eq!(
            get_refusal(submit_input(cluster, &job, 1, 8).await),
            Refusal::NotCorrectingBank(job.get_id())
        );
        let proposal = InputProposal::Confirmation { nonce: 0 };
        let request = cluster.build_commit(1, (job.get_id(), 0), proposal, false);
        let answer = cluster.send_request(1, request).await;
        assert!(matches!(
            answer,
            ResponseBody::Refused(Refusal::NotCorrectingBank(_))
        ));
        submit_input(cluster, &job, 0, 8).await.unwrap();
        assert_eq!(
            format_rows(cluster, "fix", name).await,
            "C98=98980 C97=97970 C96=96960"
        );
        assert_eq!(
            get_report(cluster, "fix", name).await.unwrap().stale_banks,
            ["bank-04"]
        );
        assert!(
            format_rows(cluster, "hourly@3", name)
                .await
                .starts_with("C98=98294")
        );

        let late = restate_occurrence(cluster, "hourly@3", "late")
            .await
            .unwrap();
        restate_occurrence(cluster, "hourly@3", "unanswered")
            .await
            .unwrap();
        sleep_seconds(35).await;
        submit_input(cluster, &late.with_restatement_consent(true), 0, 9)
            .await
            .unwrap();
        assert_error(
            get_report(cluster, "late", name).await,
            &["has elapsed", "of bank-04"],
        );
        sleep_seconds(70).await;
        assert_error(
            get_report(cluster, "unanswered", name).await,
            &["missing: bank-01"],
        );
        assert_error(
            get_report(cluster, "hourly@4", name).await,
            &["missing: bank-01, bank-02, bank-03, bank-04"],
        );
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_restatements_of_one_occurrence_stay_within_the_limit_across_a_restart() {
    let mut cluster = Cluster::start_default().await;
    let policy = Policy {
        restatement_window_seconds: 600,
        ..Policy::default()
    };
    (0..4).for_each(|bank| cluster.set_policy(bank, policy.clone()));
    let series = create_series(&cluster, None).await;
    submit_inputs(&cluster, &series, 1, 0..4).await;
    sleep_seconds(5).await;
    let restate = |id| restate_occurrence(&cluster, "hourly@1", id);
    let results = tokio::join!(
        restate("a"),
        restate("b"),
        restate("c"),
        restate("d"),
        restate("e")
    );
    let (created, refused): (Vec<_>, Vec<_>) =
        <[_; 5]>::from(results).into_iter().partition(Result::is_ok);
    let refusal = Refusal::TooManyRestatements(parse_id("hourly@1"));
    assert_eq!(created.len(), 4);
    refused
        .into_iter()
        .for_each(|result| assert_eq!(get_refusal(result), refusal));

    cluster.stop_parties(0..4);
    cluster.start_parties(0..4);
    assert_eq!(get_refusal(restate("f").await), refusal);
}

#[tokio::test(start_paused = true)]
async fn a_list_can_still_be_downloaded_after_an_amendment_has_replaced_it() {
    let cluster = &Cluster::start_default().await;
    let first = create_series(cluster, None).await;
    let second = amend_list(cluster, 0..101).await;
    amend_list(cluster, 0..102).await;
    for (job, id) in [(first, "hourly@2"), (second, "hourly@3")] {
        let list = job.instance.get_specification().counterparties.unwrap();
        let request = RequestBody::GetContent(parse_id(id), list.digest, 0..1);
        assert!(matches!(
            cluster.send_request(4, request).await,
            ResponseBody::Content(..)
        ));
    }
}
