//! The limit of active jobs holds for concurrent creations and for amendments.

use std::time::Duration;

use quorate_api::limits::MAX_ACTIVE_JOB_COUNT;
use quorate_api::refusal::Refusal;
use quorate_circuit::report::MAX_REPORT_COUNT;
use quorate_client::{AmendmentOptions, JobOptions, JobParameters, ListSource};
use tokio::task::JoinSet;

use crate::cluster::{Cluster, build_parameters, get_refusal, sleep_seconds};

const LIST: &str = "counterparty_id\nA\n";
const MAX_SET_COUNT: usize = MAX_ACTIVE_JOB_COUNT / MAX_REPORT_COUNT;

fn build_reports() -> String {
    String::from_iter((0..MAX_REPORT_COUNT).map(|index| format!("[[report]]\nname = 'r{index}'\n")))
}

fn build_set(index: usize) -> JobParameters {
    let mut options = JobOptions {
        reports: Some(build_reports()),
        ..JobOptions::default()
    };
    let list = options.parse_list("list", LIST.as_bytes()).unwrap();
    options
        .build_report(format!("set-{index}").parse().unwrap(), list)
        .unwrap()
}

#[tokio::test(start_paused = true)]
async fn concurrent_creations_fill_the_limit_and_no_refused_job_exists() {
    let cluster = &Cluster::start_default().await;
    let mut creations = JoinSet::new();
    for index in 0..2 * MAX_SET_COUNT {
        let (desk, deadline) = (cluster.desk.clone(), cluster.get_deadline());
        creations.spawn(async move { desk.create_job(&build_set(index), deadline).await });
    }
    let (created, refused): (Vec<_>, Vec<_>) = creations
        .join_all()
        .await
        .into_iter()
        .partition(Result::is_ok);
    assert_eq!(created.len(), MAX_SET_COUNT);
    for outcome in refused {
        assert_eq!(get_refusal(outcome), Refusal::TooManyJobs);
    }
    sleep_seconds(1).await;
    let jobs = cluster.desk.list_jobs(cluster.get_deadline()).await;
    assert_eq!(jobs.unwrap().len(), MAX_SET_COUNT);
}

#[tokio::test(start_paused = true)]
async fn the_reports_of_an_amendment_count_before_its_occurrence_opens() {
    let cluster = &Cluster::start_default().await;
    let amend_series = async |name: &str| {
        let options = AmendmentOptions {
            reports: Some(build_reports()),
            ..AmendmentOptions::default()
        };
        let list = Some(ListSource::File("list".to_owned(), LIST.into()));
        let id = name.parse().unwrap();
        cluster
            .desk
            .amend_series(&id, options, list, cluster.get_deadline())
            .await
    };
    for name in ["first", "second"] {
        let mut parameters = build_parameters(name);
        parameters.deadline = Duration::from_secs(600);
        parameters.set_period(Duration::from_secs(3600), None);
        cluster.create_job(&parameters).await.unwrap();
    }
    for index in 0..MAX_SET_COUNT - 2 {
        cluster.create_job(&build_set(index)).await.unwrap();
    }
    cluster
        .create_job(&build_parameters("single"))
        .await
        .unwrap();
    amend_series("first").await.unwrap();
    cluster.stop_parties(0..4);
    cluster.start_parties(0..4);
    assert_eq!(
        get_refusal(amend_series("second").await),
        Refusal::TooManyJobs
    );
    amend_series("first").await.unwrap();
}
