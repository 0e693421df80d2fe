//! The limits of amounts and groups, after added banks and after amendments that change the groups.

use std::ops::RangeInclusive;

use quorate_circuit::report::{AMOUNT_LIMIT_HUNDREDTHS, compute_gross_limit};
use quorate_client::{
    AmendmentOptions, ClientError, Job, JobOptions, ListSource, RestatementOptions, SubmitOptions,
    ValueReader,
};

use super::*;
use crate::series::{PERIOD, wait_for_occurrence};

const MAX_AMOUNT: i64 = AMOUNT_LIMIT_HUNDREDTHS - 1;

/// Returns a list of the counterparties `rows`, whose groups are runs of `group_size` rows.
fn build_list(rows: impl Iterator<Item = usize>, group_size: usize) -> String {
    let lines = (rows.enumerate()).map(|(index, row)| format!("C{row},G{}\n", index / group_size));
    format!("counterparty_id,sector\n{}", String::from_iter(lines))
}

/// Starts five banks with a series that reports the largest group of `list`.
async fn start_series(list: String) -> (Cluster, Job) {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let roster = Roster::clone(&cluster.roster);
    cluster.banks = Vec::from_iter(
        [0, 1, 2, 3, 5]
            .map(|member| connect_bank(&cluster, &roster, cluster.identities[member].clone())),
    );
    let mut options = JobOptions {
        every: Some(PERIOD),
        max_input_age: Some(2 * PERIOD),
        reports: Some("[[report]]\nname = 'groups'\ntop = 1\ngroup_by = 'sector'\n".to_owned()),
        ..JobOptions::default()
    };
    let list = options.parse_list("list", list.as_bytes()).unwrap();
    let parameters = options.build_report("hourly".parse().unwrap(), list);
    let series = cluster.create_job(&parameters.unwrap()).await.unwrap();
    (cluster, series)
}

fn connect_bank(
    cluster: &Cluster,
    roster: &Roster,
    identity: Arc<Identity>,
) -> Client<TestEnvironment> {
    let member = roster.find_by_keys(&identity.get_public_keys()).unwrap();
    let (environment, policy) = (
        cluster.build_environment(member.0.into()),
        Policy {
            restatement_window_seconds: 3600,
            ..Policy::new_for_local_cluster()
        },
    );
    Client::new(environment, roster.clone().into(), identity, policy).unwrap()
}

/// Adds the banks with these `numbers`. The clients of the earlier banks keep their roster.
async fn add_banks(cluster: &mut Cluster, numbers: RangeInclusive<u8>) {
    let build_bank = |number| build_keys(&format!("bank-{number:02}"), number);
    let change = RosterChange {
        added_banks: numbers.clone().flat_map(build_bank).collect(),
        ..RosterChange::default()
    };
    let roster = change_roster(cluster, change).await;
    for number in numbers {
        cluster
            .banks
            .push(connect_bank(cluster, &roster, derive_identity(number)));
    }
}

/// Returns the first occurrence with `list`, once it is open.
async fn amend_list(cluster: &Cluster, series: &Job, list: String) -> Job {
    let (id, list) = (
        series.get_id().with_occurrence(None),
        ListSource::File("list".into(), list.into()),
    );
    let (options, deadline) = (AmendmentOptions::default(), cluster.get_deadline());
    let amended = cluster
        .desk
        .amend_series(&id, options, Some(list), deadline)
        .await;
    wait_for_occurrence(
        cluster,
        series,
        amended.unwrap().instance.occurrence.unwrap(),
    )
    .await
}

/// Submits `amounts` as each of `banks`, and returns the first error.
async fn submit_amounts(
    cluster: &Cluster,
    banks: impl Iterator<Item = usize>,
    job: &Job,
    amounts: Vec<i64>,
) -> Result<(), String> {
    for bank in banks {
        let submission =
            cluster.banks[bank].submit_input(job, amounts.clone(), false, cluster.get_deadline());
        submission.await.map_err(|error| error.to_string())?;
    }
    Ok(())
}

async fn get_largest_total(cluster: &Cluster, job: &Job) -> Result<i128, ClientError> {
    let (id, deadline) = (job.get_id(), cluster.get_deadline());
    let result = cluster
        .desk
        .get_named_result(&id, Some("groups"), true, deadline)
        .await?;
    Ok(result.to_report()?.rows[0].total_exposure.unwrap())
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(outcome: Result<T, impl ToString>, expected: &str) {
    let error = outcome.map_err(|error| error.to_string()).unwrap_err();
    assert!(error.contains(expected), "{error}");
}

#[tokio::test(start_paused = true)]
async fn clients_with_an_old_roster_cannot_wrap_a_total_around() {
    // The total of 24 banks at the old amount limit is slightly above the modulus.
    const GROUP_SIZE: usize = 99;
    let (mut cluster, series) = start_series(build_list(0..=GROUP_SIZE, GROUP_SIZE)).await;
    add_banks(&mut cluster, 6..=24).await;
    add_banks(&mut cluster, 25..=115).await;
    wait_for_occurrence(&cluster, &series, 3).await;
    let job = series.with_occurrence(3).unwrap();
    assert_eq!(job.get_amount_limit(), AMOUNT_LIMIT_HUNDREDTHS);
    let (amounts, deadline) = (vec![MAX_AMOUNT; GROUP_SIZE + 1], cluster.get_deadline());
    let outcome = cluster.banks[22].check_input(&job, amounts, deadline).await;
    assert_error(outcome, "is not below 100000000000000 hundredths");
    if submit_amounts(&cluster, 0..24, &job, vec![MAX_AMOUNT; GROUP_SIZE + 1])
        .await
        .is_ok()
    {
        panic!("the total is {:?}", get_largest_total(&cluster, &job).await);
    }
    let outcome = submit_amounts(&cluster, 23..24, &job, vec![MAX_AMOUNT; GROUP_SIZE + 1]).await;
    assert_error(outcome, "is not below 100000000000000 hundredths");
    submit_amounts(&cluster, 0..24, &job, vec![MAX_AMOUNT / 10; GROUP_SIZE + 1])
        .await
        .unwrap();
    let expected = 24 * GROUP_SIZE as i128 * i128::from(MAX_AMOUNT / 10);
    assert_eq!(get_largest_total(&cluster, &job).await.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn a_series_reports_and_is_amended_after_added_banks_have_outgrown_its_groups() {
    // The largest group that five banks need not check.
    const GROUP_SIZE: usize = 114;
    let (mut cluster, series) = start_series(build_list(0..=GROUP_SIZE, GROUP_SIZE)).await;
    let fill_rows = |amount| vec![amount; GROUP_SIZE + 1];
    let compute_total = |amount: i64| GROUP_SIZE as i128 * i128::from(amount);
    let job = wait_for_occurrence(&cluster, &series, 2).await;
    submit_amounts(&cluster, 0..5, &job, fill_rows(MAX_AMOUNT))
        .await
        .unwrap();
    assert_eq!(
        get_largest_total(&cluster, &job).await.unwrap(),
        compute_total(5 * MAX_AMOUNT)
    );

    // The inputs of two banks are carried, and are above the group limit of 20 banks.
    add_banks(&mut cluster, 6..=20).await;
    let job = wait_for_occurrence(&cluster, &series, 3).await;
    for (bank, amount) in [(2, MAX_AMOUNT / 3), (19, -MAX_AMOUNT / 3)] {
        let outcome = submit_amounts(&cluster, bank..=bank, &job, fill_rows(amount)).await;
        assert_error(
            outcome,
            "group \"G0\" in report \"groups\" is not below 287230376151711.74",
        );
    }
    submit_amounts(&cluster, 2..20, &job, fill_rows(-MAX_AMOUNT / 10))
        .await
        .unwrap();
    let total = 2 * MAX_AMOUNT + 18 * (-MAX_AMOUNT / 10);
    assert_eq!(
        get_largest_total(&cluster, &job).await.unwrap(),
        compute_total(total)
    );

    let job = amend_list(
        &cluster,
        &series,
        build_list(0..=GROUP_SIZE + 1, GROUP_SIZE + 1),
    )
    .await;
    submit_amounts(&cluster, 0..19, &job, vec![MAX_AMOUNT / 10; GROUP_SIZE + 2])
        .await
        .unwrap();
    let total = 19 * (MAX_AMOUNT / 10) + -MAX_AMOUNT / 10;
    assert_eq!(
        get_largest_total(&cluster, &job).await.unwrap(),
        compute_total(total) + i128::from(total)
    );
}

#[tokio::test(start_paused = true)]
async fn an_input_is_carried_into_larger_groups_only_within_its_bounds() {
    const ROW_COUNT: usize = 2304;
    // Only groups above 114 rows make the clients of five banks check their gross amounts.
    for (old_size, new_size, is_carried) in [(200, 2303, true), (2, 1200, true), (2, 2303, false)] {
        let (cluster, series) = start_series(build_list(0..ROW_COUNT, old_size)).await;
        let job = wait_for_occurrence(&cluster, &series, 2).await;
        // 2,303 amounts of `MAX_AMOUNT` are slightly below the modulus.
        let amount = if is_carried {
            MAX_AMOUNT / 10
        } else {
            MAX_AMOUNT
        };
        submit_amounts(&cluster, 0..4, &job, vec![7; ROW_COUNT])
            .await
            .unwrap();
        submit_amounts(&cluster, 4..5, &job, vec![amount; ROW_COUNT])
            .await
            .unwrap();
        let list = build_list(0..ROW_COUNT, new_size);
        let (id, source) = (
            series.get_id().with_occurrence(None),
            ListSource::File("list".into(), list.clone().into()),
        );
        let check = cluster.desk.check_amendment(
            &id,
            AmendmentOptions::default(),
            Some(source),
            cluster.get_deadline(),
        );
        let refusals = check.await.unwrap().refusals;
        assert_eq!(refusals.len(), if is_carried { 0 } else { 5 });
        for refusal in refusals {
            assert!(!refusal.refuses_new_inputs && refusal.cause.contains("report \"groups\""));
        }
        let job = amend_list(&cluster, &series, list).await;
        submit_amounts(&cluster, 0..4, &job, vec![1; ROW_COUNT])
            .await
            .unwrap();
        let outcome = get_largest_total(&cluster, &job).await;
        if is_carried {
            assert_eq!(outcome.unwrap(), i128::from(4 + amount) * new_size as i128);
        } else {
            assert_error(
                outcome,
                "the inputs of bank-05 were not checked for groups of 2303 rows",
            );
            let job = wait_for_occurrence(&cluster, &series, 4).await;
            submit_amounts(&cluster, 0..5, &job, vec![1; ROW_COUNT])
                .await
                .unwrap();
            assert_eq!(get_largest_total(&cluster, &job).await.unwrap(), 5 * 2303);
        }
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_result_of_a_report_ignores_the_failure_of_another() {
    const ROW_COUNT: usize = 2304;
    let (cluster, series) = &start_series(build_list(0..ROW_COUNT, 2)).await;
    let first = wait_for_occurrence(cluster, series, 2).await;
    let outcome = submit_amounts(cluster, 0..5, &first, vec![MAX_AMOUNT; ROW_COUNT]).await;
    outcome.unwrap();
    let reports = "[[report]]\nname = 'groups'\ntop = 1\ngroup_by = 'sector'\n[[report]]\nname = 'rows'\ntop = 1\n";
    let options = AmendmentOptions {
        reports: Some(reports.to_owned()),
        ..AmendmentOptions::default()
    };
    let (id, deadline) = (
        series.get_id().with_occurrence(None),
        cluster.get_deadline(),
    );
    let list = ListSource::File("list".into(), build_list(0..ROW_COUNT, 2303).into());
    let amendment = (cluster.desk).amend_series(&id, options, Some(list), deadline);
    let number = amendment.await.unwrap().instance.occurrence.unwrap();
    // The carried input of the fifth bank was not checked for the large group.
    let second = wait_for_occurrence(cluster, series, number).await;
    let outcome = submit_amounts(cluster, 0..4, &second, vec![1; ROW_COUNT]).await;
    outcome.unwrap();
    let (second_id, deadline) = (second.get_id(), cluster.get_deadline());
    let result = (cluster.desk).get_named_result(&second_id, Some("rows"), true, deadline);
    result.await.unwrap();
    for (report, expected) in [("rows", second_id), ("groups", first.get_id())] {
        let last_id = (cluster.desk).find_last_finished(&id, Some(report), deadline);
        assert_eq!(last_id.await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_series_with_large_groups_limits_the_sums_by_sign() {
    const ROW_COUNT: usize = 1000;
    let (cluster, series) = start_series(build_list(0..ROW_COUNT, 500)).await;
    let job = wait_for_occurrence(&cluster, &series, 2).await;
    // The parties have no job yet for an occurrence that opens later.
    let (later_job, deadline) = (series.with_occurrence(9).unwrap(), cluster.get_deadline());
    let outcome = cluster.banks[4].check_input(&later_job, vec![MAX_AMOUNT; ROW_COUNT], deadline);
    assert_error(outcome.await, "the net amount of group \"G0\"");
    let limit = (compute_gross_limit(5) / 500) as i64;
    let alternate_signs =
        |amounts: [i64; 2]| Vec::from_iter((0..ROW_COUNT).map(|row| amounts[row % 2]));
    for (amounts, expected) in [
        ([limit + 1, -limit], "positive"),
        ([limit - 1, -limit - 1], "negative"),
    ] {
        let outcome = submit_amounts(&cluster, 0..1, &job, alternate_signs(amounts)).await;
        assert_error(outcome, &format!("the sum of the {expected} net amounts"));
    }
    submit_amounts(
        &cluster,
        0..5,
        &job,
        alternate_signs([limit - 1, 2 - limit]),
    )
    .await
    .unwrap();
    assert_eq!(get_largest_total(&cluster, &job).await.unwrap(), 5 * 250);

    // The new order puts the amounts of each sign into one group, and leaves the report's table as it is.
    let rows = (0..ROW_COUNT).step_by(2).chain((1..ROW_COUNT).step_by(2));
    let job = amend_list(&cluster, &series, build_list(rows, 500)).await;
    submit_amounts(&cluster, 0..4, &job, vec![1; ROW_COUNT])
        .await
        .unwrap();
    assert_eq!(
        get_largest_total(&cluster, &job).await.unwrap(),
        500 * i128::from(limit + 3)
    );
}

#[tokio::test(start_paused = true)]
async fn a_late_input_is_checked_against_the_groups_of_its_unopened_occurrence() {
    const ROW_COUNT: usize = 2000;
    let (cluster, series) = start_series(build_list(0..ROW_COUNT, ROW_COUNT)).await;
    let job = wait_for_occurrence(&cluster, &series, 2).await;
    submit_amounts(&cluster, 0..5, &job, vec![1; ROW_COUNT])
        .await
        .unwrap();
    get_largest_total(&cluster, &job).await.unwrap();
    let submit_late = async |amount| {
        let options = SubmitOptions {
            is_replacement: true,
            needs_proof: false,
            amendment_reader: None,
            late_reader: Some(ValueReader::new(
                move |_| Ok(vec![amount; ROW_COUNT].into()),
            )),
        };
        // These values go only to the closed occurrence.
        let (values, deadline) = (vec![2; ROW_COUNT], cluster.get_deadline());
        cluster.banks[4]
            .submit_input(&job, values, options, deadline)
            .await
    };
    assert_error(
        submit_late(MAX_AMOUNT).await,
        "the net amount of group \"G0\"",
    );
    submit_late(5).await.unwrap();
    let job = wait_for_occurrence(&cluster, &series, 3).await;
    submit_amounts(&cluster, 0..4, &job, vec![1; ROW_COUNT])
        .await
        .unwrap();
    assert_eq!(
        get_largest_total(&cluster, &job).await.unwrap(),
        9 * ROW_COUNT as i128
    );
}

#[tokio::test(start_paused = true)]
async fn a_restatement_keeps_the_limits_of_large_groups() {
    const ROW_COUNT: usize = 2000;
    let (cluster, series) = start_series(build_list(0..ROW_COUNT, ROW_COUNT)).await;
    let job = wait_for_occurrence(&cluster, &series, 2).await;
    submit_amounts(&cluster, 0..5, &job, vec![1; ROW_COUNT])
        .await
        .unwrap();
    get_largest_total(&cluster, &job).await.unwrap();
    let options = RestatementOptions {
        new_id: "corrected".parse().unwrap(),
        bank: "bank-05".into(),
        deadline: None,
    };
    let id = job.get_id();
    let restatement = cluster
        .desk
        .restate_occurrence(&id, options, cluster.get_deadline());
    let job = restatement.await.unwrap().with_restatement_consent(true);
    let outcome = submit_amounts(&cluster, 4..5, &job, vec![MAX_AMOUNT; ROW_COUNT]).await;
    assert_error(outcome, "the net amount of group \"G0\"");
    submit_amounts(&cluster, 4..5, &job, vec![5; ROW_COUNT])
        .await
        .unwrap();
    assert_eq!(
        get_largest_total(&cluster, &job).await.unwrap(),
        9 * ROW_COUNT as i128
    );
}

#[tokio::test(start_paused = true)]
async fn the_last_result_of_a_report_is_found_after_an_amendment_has_removed_it() {
    let (cluster, series) = &start_series(build_list(0..4, 2)).await;
    let id = series.get_id().with_occurrence(None);
    let mut finished_ids = Vec::new();
    for name in ["old", "new"] {
        let options = AmendmentOptions {
            reports: Some(format!("[[report]]\nname = '{name}'\ntop = 1\n")),
            ..AmendmentOptions::default()
        };
        let list = ListSource::File("list".into(), build_list(0..4, 2).into());
        let amendment =
            (cluster.desk).amend_series(&id, options, Some(list), cluster.get_deadline());
        let number = amendment.await.unwrap().instance.occurrence.unwrap();
        let job = wait_for_occurrence(cluster, series, number).await;
        submit_amounts(cluster, 0..5, &job, vec![1; 4])
            .await
            .unwrap();
        let job_id = job.get_id();
        let result =
            (cluster.desk).get_named_result(&job_id, Some(name), true, cluster.get_deadline());
        result.await.unwrap();
        finished_ids.push(job_id);
    }
    for (report, index) in [("old", 0), ("new", 1), ("unknown", 1)] {
        let last_id = (cluster.desk).find_last_finished(&id, Some(report), cluster.get_deadline());
        assert_eq!(last_id.await.unwrap(), finished_ids[index], "{report}");
    }
}
