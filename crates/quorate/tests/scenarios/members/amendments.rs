//! An amendment after a change of the members keeps who gets a report, and how many banks it needs.

use quorate_client::{AmendmentOptions, ClientError, Job, JobOptions, ListSource};

use super::*;
use crate::amendments::assert_error;
use crate::series::{PERIOD, wait_for_occurrence};

const LIST: &str = "counterparty_id\nC0\nC1\n";
const REPORTS: &str = "[[report]]\nname = 'summary'\ntop = 1\n\
    [[report]]\nname = 'supervisory'\nrecipients = ['supervisor']\n";

async fn create_series(cluster: &Cluster, id: &str, options: JobOptions) -> Job {
    let mut options = JobOptions {
        every: Some(PERIOD),
        ..options
    };
    let list = options.parse_list("list", LIST.as_bytes()).unwrap();
    let parameters = options.build_report(id.parse().unwrap(), list).unwrap();
    cluster.create_job(&parameters).await.unwrap()
}

async fn amend_list(
    cluster: &Cluster,
    id: &str,
    options: AmendmentOptions,
) -> Result<Job, ClientError> {
    let list = ListSource::File("list".to_owned(), format!("{LIST}C2\n").into());
    let (id, deadline) = (id.parse().unwrap(), cluster.get_deadline());
    (cluster
        .desk
        .amend_series(&id, options, Some(list), deadline))
    .await
}

#[tokio::test(start_paused = true)]
async fn an_amendment_gives_the_report_of_a_removed_recipient_to_nobody_else() {
    let cluster = &start_cluster(false, DirectoryConfig::default()).await;
    change_roster(cluster, build_addition("supervisor", 1)).await;
    for (id, recipient, reports) in [
        ("single", "supervisor", None),
        ("set", "risk-desk", Some(REPORTS)),
        ("default", "supervisor", Some(REPORTS)),
    ] {
        let options = JobOptions {
            recipients: vec![recipient.to_owned()],
            reports: reports.map(str::to_owned),
            ..JobOptions::default()
        };
        create_series(cluster, id, options).await;
    }
    change_roster(cluster, build_removal("supervisor")).await;

    let named_reports = REPORTS.replace("'supervisor'", "'bank-01'");
    let build_options = |recipient: Option<&str>, reports: Option<&str>| AmendmentOptions {
        recipients: Vec::from_iter(recipient.map(str::to_owned)),
        reports: reports.map(str::to_owned),
        ..AmendmentOptions::default()
    };
    for (id, reports, option) in [
        ("single", None, "option recipients"),
        ("single", Some(&*named_reports), "option recipients"),
        ("set", None, "option reports"),
        ("default", Some(&*named_reports), "option recipients"),
    ] {
        let outcome = amend_list(cluster, id, build_options(None, reports)).await;
        assert_error(outcome, &[option, "removed"]);
    }
    let complete_reports = named_reports.replace("top = 1", "recipients = ['bank-01']");
    for (id, recipient, reports, expected_count) in [
        ("single", Some("bank-01"), None, 1),
        ("set", None, Some(&*named_reports), 2),
        ("default", None, Some(&*complete_reports), 1),
    ] {
        let job = amend_list(cluster, id, build_options(recipient, reports)).await;
        let recipients = job.unwrap().instance.get_specification().recipients.clone();
        assert_eq!(recipients[0].member, cluster.banks[0].get_member(), "{id}");
        assert_eq!(recipients.len(), expected_count, "{id}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_amendment_keeps_a_minimum_of_banks_that_removals_have_reached() {
    let mut cluster = start_cluster(false, DirectoryConfig::default()).await;
    change_roster(&cluster, build_addition("bank-06", 1)).await;
    let options = JobOptions {
        min_banks: Some(5),
        ..JobOptions::default()
    };
    let series = create_series(&cluster, "hourly", options).await;
    for name in ["bank-05", "bank-06"] {
        change_roster(&cluster, build_removal(name)).await;
    }
    let amended = amend_list(&cluster, "hourly", AmendmentOptions::default()).await;
    let amended = amended.unwrap().instance;
    let counts = [4, 5, 6].map(|count| amended.get_specification().get_required_count(count));
    assert_eq!(counts, [4, 5, 5]);

    let job = wait_for_occurrence(&cluster, &series, amended.occurrence.unwrap()).await;
    let outcome = cluster.submit_input(&job, 0, 1).await;
    assert_error(outcome, &["runs with 5 banks", "`min_bank_count`"]);
    let policy = Policy {
        min_bank_count: Some(5),
        ..Policy::default()
    };
    let (roster, identity) = (cluster.roster.clone(), cluster.identities[0].clone());
    let environment = cluster.build_environment(0);
    cluster.banks[0] = Client::new(environment, roster, identity, policy).unwrap();
    cluster.submit_input(&job, 0, 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_check_names_the_banks_whose_policies_demand_the_minimum_of_holders() {
    let mut cluster = Cluster::start_default().await;
    let options = JobOptions {
        min_holders: Some(2),
        ..JobOptions::default()
    };
    let series = create_series(&cluster, "hourly", options).await;
    let policy = Policy {
        min_holder_count: 2,
        ..Policy::default()
    };
    cluster.set_policy(0, policy);
    let deadline = cluster.get_deadline();
    let submission = cluster.banks[0].submit_input(&series, vec![1, 2], false, deadline);
    submission.await.unwrap();
    let options = AmendmentOptions {
        min_holders: Some(0),
        ..AmendmentOptions::default()
    };
    let id = "hourly".parse().unwrap();
    let check = (cluster.desk.check_amendment(&id, options, None, deadline)).await;
    assert!(
        (check.unwrap().refusals.iter()).any(|refusal| refusal.refuses_new_inputs),
        "the check ignores min_holder_count"
    );
}
