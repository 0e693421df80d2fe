//! Report sets and users' programs after a change of the banks.

use quorate_circuit::custom::{Input, ProgramBuilder};
use quorate_client::{JobOptions, JobParameters};

use super::*;
use crate::series::{PERIOD, wait_for_occurrence};

#[tokio::test(start_paused = true)]
async fn the_totals_of_a_set_widen_for_added_banks() {
    check_widened_totals(2, false).await;
    check_widened_totals(1, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_party_widens_the_totals_like_the_running_ones() {
    check_widened_totals(1, true).await;
}

/// Adds six banks to a set whose report has `top_count` of two rows. With `has_restart`, the quorum then
/// needs a party that has decoded the report again.
async fn check_widened_totals(top_count: usize, has_restart: bool) {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let mut options = JobOptions {
        every: Some(PERIOD),
        reports: Some(format!("[[report]]\nname = 'all'\ntop = {top_count}\n")),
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
    if has_restart {
        cluster.stop_parties([0, 1]);
        cluster.start_parties([0]);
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
        [11, -11].map(|count| count * i128::from(amount))[..top_count]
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
    cluster.stop_parties(0..4);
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

#[tokio::test(start_paused = true)]
async fn a_report_with_the_largest_group_is_exact_or_overflows_after_an_addition() {
    const GROUP_SIZE: usize = 114;
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let mut options = JobOptions {
        every: Some(PERIOD),
        reports: Some("[[report]]\nname = 'groups'\ntop = 1\ngroup_by = 'group_id'\n".to_owned()),
        ..JobOptions::default()
    };
    let rows = String::from_iter((0..GROUP_SIZE).map(|row| format!("C{row},G\n")));
    let text = format!("counterparty_id,group_id\n{rows}D,H\n");
    let list = options.parse_list("list", text.as_bytes()).unwrap();
    let parameters = options.build_report("hourly".parse().unwrap(), list);
    let series = cluster.create_job(&parameters.unwrap()).await.unwrap();
    let roster = change_roster(&cluster, build_addition("bank-06", 1)).await;
    cluster.banks = Vec::from_iter([0, 1, 2, 3, 5, 6].map(|member| {
        let identity = (cluster.identities.get(member).cloned()).unwrap_or(derive_identity(1));
        let (environment, policy) = (
            cluster.build_environment(member),
            Policy::new_for_local_cluster(),
        );
        Client::new(environment, roster.clone().into(), identity, policy).unwrap()
    }));
    let max_amount = series.get_amount_limit() - 1;
    for (occurrence, amount) in [(3, max_amount / 6 * 5), (4, max_amount), (5, -max_amount)] {
        let job = wait_for_occurrence(&cluster, &series, occurrence).await;
        let (id, deadline) = (job.get_id(), cluster.get_deadline());
        for bank in &cluster.banks {
            let values = vec![amount; GROUP_SIZE + 1];
            bank.submit_input(&job, values, false, deadline)
                .await
                .unwrap();
        }
        let outcome = (cluster
            .desk
            .get_named_result(&id, Some("groups"), true, deadline)
            .await)
            .and_then(|result| result.to_report())
            .map(|report| report.rows[0].total_exposure);
        match outcome {
            Err(error) if amount.abs() == max_amount => {
                assert!(error.to_string().contains("overflow"), "{error}")
            }
            outcome => assert_eq!(
                outcome.unwrap(),
                Some(6 * GROUP_SIZE as i128 * i128::from(amount))
            ),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_names_the_removed_bank_whose_default_it_has() {
    let cluster = start_cluster(false, DirectoryConfig::default()).await;
    let mut builder = ProgramBuilder::new(cluster.desk.get_bank_names());
    let input = Input::new("x", [1], 0..=100).with_default(9);
    let input = builder.declare_input(input).unwrap();
    builder.declare_output("y", input, ["risk-desk"]).unwrap();
    let program = builder.build_program().unwrap();
    let create_job = async |name: &str| {
        let parameters =
            JobOptions::default().build_program(name.parse().unwrap(), program.clone());
        let parameters = JobParameters {
            min_bank_count: Some(4),
            ..parameters.unwrap()
        };
        cluster.create_job(&parameters).await.unwrap()
    };
    let earlier_job = create_job("earlier").await;
    change_roster(&cluster, build_removal("bank-05")).await;
    cluster
        .desk
        .get_roster_status(cluster.get_deadline())
        .await
        .unwrap();
    for job in [earlier_job, create_job("later").await] {
        let digest = job.instance.get_specification().program.digest;
        let job = job.with_approval(digest);
        for bank in &cluster.banks[..4] {
            let policy = Policy::new_for_local_cluster();
            let (member, roster) = (usize::from(bank.get_member().0), cluster.roster.clone());
            let identity = cluster.identities[member].clone();
            let bank =
                Client::new(cluster.build_environment(member), roster, identity, policy).unwrap();
            let submission = bank.submit_input(&job, vec![1], false, cluster.get_deadline());
            submission.await.unwrap();
        }
        let result = cluster.wait_for_result(&job).await.unwrap();
        assert_eq!(result.to_outputs().unwrap()[0].values, [1, 1, 1, 1, 9]);
        assert_eq!(result.absent_banks, ["bank-05"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_series_of_a_program_continues_after_the_removal_of_a_bank_and_of_a_recipient() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    change_roster(&cluster, build_addition("auditor", 1)).await;
    let mut builder = ProgramBuilder::new(cluster.desk.get_bank_names());
    let input = Input::new("x", [1], 0..=100).with_default(9);
    let input = builder.declare_input(input).unwrap();
    (builder.declare_output("y", input, ["auditor", "risk-desk"])).unwrap();
    let options = JobOptions {
        every: Some(PERIOD),
        ..JobOptions::default()
    };
    let id: quorate_api::job_id::JobId = "hourly".parse().unwrap();
    let parameters = options.build_program(id.clone(), builder.build_program().unwrap());
    (cluster.desk.get_roster_status(cluster.get_deadline()).await).unwrap();
    let series = cluster.create_job(&parameters.unwrap()).await.unwrap();
    let digest = series.instance.get_specification().get_program_digest();
    for bank in 0..4 {
        let policy = Policy {
            programs: vec![digest.to_string()],
            ..Policy::default()
        };
        cluster.set_policy(bank, policy);
    }
    for name in ["bank-05", "auditor"] {
        change_roster(&cluster, build_removal(name)).await;
    }
    let check_occurrence = async |number| {
        let job = wait_for_occurrence(&cluster, &series, number).await;
        for bank in &cluster.banks[..4] {
            let submission = bank.submit_input(&job, vec![1], false, cluster.get_deadline());
            submission.await.unwrap();
        }
        let result = cluster.wait_for_result(&job).await.unwrap();
        assert_eq!(result.to_outputs().unwrap()[0].values, [1, 1, 1, 1, 9]);
        assert_eq!(result.absent_banks, ["bank-05"]);
    };
    check_occurrence(2).await;

    let options = quorate_client::AmendmentOptions {
        max_input_age: Some(PERIOD),
        ..Default::default()
    };
    let amendment = (cluster.desk).amend_series(&id, options, None, cluster.get_deadline());
    let amended = amendment.await.unwrap().instance;
    assert_eq!(amended.get_specification().get_required_count(4), 4);
    check_occurrence(amended.occurrence.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_series_of_a_program_names_the_bank_that_has_joined_since() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    let mut builder = ProgramBuilder::new(cluster.desk.get_bank_names());
    let input = builder.declare_input(Input::new("x", [1], 0..=100));
    (builder.declare_output("y", input.unwrap(), ["risk-desk"])).unwrap();
    let options = JobOptions {
        every: Some(PERIOD),
        ..JobOptions::default()
    };
    let parameters =
        options.build_program("hourly".parse().unwrap(), builder.build_program().unwrap());
    let series = cluster.create_job(&parameters.unwrap()).await.unwrap();
    let digest = series.instance.get_specification().get_program_digest();
    for (bank, member) in [0, 1, 2, 3, 5].into_iter().enumerate() {
        let policy = Policy {
            programs: vec![digest.to_string()],
            ..Policy::default()
        };
        let (environment, identity) = (
            cluster.build_environment(member),
            cluster.identities[member].clone(),
        );
        cluster.banks[bank] =
            Client::new(environment, cluster.roster.clone(), identity, policy).unwrap();
    }
    let run_occurrence = async |number| {
        let job = wait_for_occurrence(&cluster, &series, number).await;
        for bank in &cluster.banks {
            let submission = bank.submit_input(&job, vec![1], false, cluster.get_deadline());
            submission.await.unwrap();
        }
        cluster.wait_for_result(&job).await.unwrap()
    };
    let earlier_job = run_occurrence(1).await.job;
    let change = RosterChange {
        added_banks: build_keys("bank-06", 1),
        ..RosterChange::default()
    };
    let roster = change_roster(&cluster, change).await;
    let job = run_occurrence(2).await.job;

    let added_bank = connect_client(&cluster, &roster, derive_identity(1), &[]);
    let outcome = added_bank.compute_program_values(&job, |_| unreachable!("the file is read"));
    let error = outcome.map(drop).unwrap_err().to_string();
    assert!(error.contains("the bank has joined since"), "{error}");
    // The second pass reads the archive.
    for _ in 0..2 {
        for (job, expected) in [(&earlier_job, &[][..]), (&job, &["bank-06"])] {
            let result = cluster.wait_for_result(job).await.unwrap();
            assert_eq!(result.absent_banks, expected);
            let status = (cluster
                .desk
                .get_status(&job.get_id(), cluster.get_deadline()))
            .await;
            assert_eq!(status.unwrap().absent_banks, expected);
        }
        tokio::time::sleep(2 * DirectoryConfig::default().archive_delay).await;
    }
}
