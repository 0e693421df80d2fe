//! The results of a series for the risk desk: changes, CSV columns, following, pages and metrics.

use std::ops::RangeInclusive;

use serde_json::{Value, json};

use crate::command::wait_until;
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::http_server::TestServer;

/// An ended series of report sets with exactly two results. bank-04 is stale in the second.
struct EndedSeries {
    server: TestServer,
    cluster: TestCluster,
    ids: [String; 2],
}

impl EndedSeries {
    fn run_series() -> Self {
        Self::run_series_with_check(|_| {})
    }

    /// Calls `check_active_series` before the cancellation.
    fn run_series_with_check(check_active_series: impl FnOnce(&TestCluster)) -> Self {
        let cluster = TestCluster::start_cluster("--parties 4");
        let server = TestServer::start_server(&cluster, RISK_DESK);
        cluster.write_file(
            "list.csv",
            "counterparty_id,name,limit\nA,Alpha,100\nB,=Beta,100\nC,Gamma,5\n",
        );
        cluster.write_file(
            "reports.toml",
            "report = [{ name = 'top', top = 2 }, { name = 'breaches', above = 'limit' }]",
        );
        let arguments = "job create hourly --counterparties list.csv --reports reports.toml --every 3s \
            --currency EUR --as-of 2027-01-06T17:00:00Z";
        cluster.run_as(RISK_DESK, arguments).expect_success();
        let ids = [
            run_occurrence(&cluster, 1..=4, "A,3\nB,2\nC,1\n"),
            run_occurrence(&cluster, 1..=3, "B,5\nC,2\n"),
        ];
        check_active_series(&cluster);
        wait_until("the series has ended", || {
            cluster.run_as(RISK_DESK, "job cancel hourly").exit_status == Some(0)
        });
        Self {
            server,
            cluster,
            ids,
        }
    }

    fn run_command(&self, arguments: &str) -> String {
        self.cluster
            .run_as(RISK_DESK, arguments)
            .expect_success()
            .stdout
    }

    fn fetch_body(&self, path: &str) -> String {
        self.server
            .call_api(&format!("GET /v1/jobs{path}"), "")
            .expect_success()
            .body
    }
}

/// Repeats the submissions until they all reach one occurrence, and waits until it has finished.
fn run_occurrence(cluster: &TestCluster, banks: RangeInclusive<usize>, rows: &str) -> String {
    cluster.write_file("input.csv", &format!("counterparty_id,exposure\n{rows}"));
    let get_status = |id: &str| {
        cluster
            .run_as(RISK_DESK, &format!("job status {id} --json"))
            .parse_json()
    };
    let mut id = String::new();
    wait_until("one occurrence has all inputs", || {
        id = get_status("hourly")["id"].as_str().unwrap().to_owned();
        let arguments = format!("input submit {id} input.csv");
        banks
            .clone()
            .all(|bank| cluster.run_as(to_party(bank), &arguments).exit_status == Some(0))
    });
    wait_until("the occurrence has finished", || {
        get_status(&id)["state"] == "finished"
    });
    id
}

fn parse_values(text: &str) -> Vec<Value> {
    serde_json::Deserializer::from_str(text)
        .into_iter()
        .map(Result::unwrap)
        .collect()
}

#[test]
#[ignore = "second tier"]
fn changes_and_columns_agree_between_the_command_line_and_http() {
    let series = EndedSeries::run_series();
    let [first_id, id] = &series.ids;
    let expected = "rank,counterparty_id,total_exposure,change,previous_rank,previous_total_exposure,difference,name\n\
        1,B,17.00,move,2,8.00,9.00,'=Beta\n2,C,7.00,entry,,,,Gamma\n,A,,exit,1,12.00,,Alpha\n";
    let command = "job result hourly --last-finished --report top";
    let query = "report=top&format=csv";
    assert_eq!(
        series.run_command(&format!("{command} --changes --format csv --columns name")),
        expected
    );
    assert_eq!(
        series.fetch_body(&format!("/{id}/changes?{query}&columns=name")),
        expected
    );
    for (id, previous_id, row_count) in [(first_id, Value::Null, 0), (id, json!(first_id), 1)] {
        let changes = parse_values(&series.run_command(&format!(
            "job result {id} --report breaches --changes --format json"
        )));
        assert_eq!(changes[0]["previous_job_id"], previous_id);
        assert_eq!(changes[0]["rows"].as_array().unwrap().len(), row_count);
        assert_eq!(
            parse_values(&series.fetch_body(&format!("/{id}/changes?report=breaches"))),
            changes
        );
    }

    let description = parse_values(&series.run_command(&format!("job show {id} --json")));
    let cells = format!(
        "{id},{},EUR,bank-04",
        description[0]["as_of"].as_str().unwrap()
    );
    let columns = "name,job_id,as_of,currency,stale_banks";
    let expected = format!(
        "rank,counterparty_id,total_exposure,{columns}\n1,B,17.00,'=Beta,{cells}\n2,C,7.00,Gamma,{cells}\n"
    );
    assert_eq!(
        series.run_command(&format!("{command} --format csv --columns {columns}")),
        expected
    );
    assert_eq!(
        series.fetch_body(&format!("/{id}/result?{query}&columns={columns}")),
        expected
    );
    for (options, cause) in [
        ("name", "--format csv"),
        ("sector --format csv", "unknown column"),
    ] {
        (series
            .cluster
            .run_as(RISK_DESK, &format!("{command} --columns {options}")))
        .expect_error(2, cause);
    }
}

#[test]
#[ignore = "second tier"]
fn following_yields_each_report_once_and_ends_with_the_series() {
    let series = EndedSeries::run_series();
    let [first_id, id] = &series.ids;
    let outcome = series
        .cluster
        .run_as(RISK_DESK, "job result hourly@1 --follow --format csv")
        .expect_success();
    let expected = format!(
        "rank,counterparty_id,total_exposure,job_id,report,limit,missing_banks,skipping_banks\n1,A,12.00,{first_id},top,,,\n2,B,8.00,{first_id},top,,,\n\
         1,B,17.00,{id},top,,,\n2,C,7.00,{id},top,,,\n1,C,7.00,{id},breaches,5.00,,\n"
    );
    assert_eq!(outcome.stdout, expected);
    assert!(outcome.stderr.ends_with("was cancelled\n"), "{outcome:?}");
    for text in [
        series.run_command("job result hourly@1 --follow --report top --format json"),
        series.fetch_body("/hourly@1/results?report=top"),
    ] {
        let reports = text
            .lines()
            .flat_map(parse_values)
            .filter(|line| line["failure"].is_null());
        assert_eq!(
            Vec::from_iter(reports.map(|report| report["job_id"].clone())),
            series.ids
        );
    }
}

#[test]
fn following_after_the_end_of_a_series_names_that_cause() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.create_generated_job("hourly", 3, "--every 1day");
    (cluster.run_as(RISK_DESK, "job cancel hourly")).expect_success();
    let outcome = (cluster.run_as(RISK_DESK, "job result hourly@9 --follow")).expect_success();
    assert_eq!(outcome.stdout, "");
    assert!(outcome.stderr.contains("has ended"), "{outcome:?}");
}

#[test]
#[ignore = "second tier"]
fn following_over_http_starts_although_the_list_outlasts_the_timeout() {
    let cluster = TestCluster::start_cluster("--parties 4 --latency-ms 0");
    cluster.create_generated_job("large", 40_000, "");
    (cluster.run_as(RISK_DESK, "job cancel large")).expect_success();
    let _ = std::fs::remove_dir_all(cluster.get_directory().join(RISK_DESK).join("cache"));
    for party in 1..=4 {
        let command = format!("cluster link cluster --party {party} --bandwidth-mbit 0.3");
        cluster.run_quorate(&command).expect_success();
    }
    let server = TestServer::start_server(&cluster, RISK_DESK);
    let reply = server.call_api("GET /v1/jobs/large/results?timeout=5s", "");
    assert!(reply.expect_success().body.contains("cancelled"));
}

#[test]
#[ignore = "second tier"]
fn followed_rows_match_their_header_after_a_report_becomes_a_set() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.write_file("list.csv", "counterparty_id,limit\nA,5\n");
    cluster.write_file(
        "reports.toml",
        "report = [{ name = 'breaches', above = 'limit' }]",
    );
    let run_job_command = |arguments: &str| cluster.run_as(RISK_DESK, &format!("job {arguments}"));
    run_job_command("create hourly --counterparties list.csv --every 3s").expect_success();
    let first_id = run_occurrence(&cluster, 1..=4, "A,3\n");
    run_job_command("amend hourly --counterparties list.csv --reports reports.toml")
        .expect_success();
    wait_until("an occurrence is a set", || {
        let status = run_job_command("status hourly --json").parse_json();
        let outcome = run_job_command(&format!("show {}", status["id"].as_str().unwrap()));
        outcome.stdout.contains("breaches")
    });
    let id = run_occurrence(&cluster, 1..=4, "A,2\n");
    wait_until("the series has ended", || {
        run_job_command("cancel hourly").exit_status == Some(0)
    });
    let text = run_job_command(&format!("result {first_id} --follow --format csv"))
        .expect_success()
        .stdout;
    let expected = format!(
        "rank,counterparty_id,total_exposure,job_id,missing_banks,report,limit,skipping_banks\n1,A,12.00,{first_id},,,,\n"
    );
    assert!(text.starts_with(&expected), "{text}");
    assert!(
        text.contains(&format!("\n1,A,8.00,{id},,breaches,5.00,\n")),
        "{text}"
    );
}

#[test]
#[ignore = "second tier"]
fn pages_and_metrics_describe_the_series() {
    const STALE_BANK: &str = "quorate_stale_bank{series=\"hourly\",bank=\"bank-04\"}";
    let series = EndedSeries::run_series_with_check(|cluster| {
        wait_until("the metrics name the stale bank", || {
            (cluster.fetch_metrics(to_party(1)).unwrap()).contains_key(STALE_BANK)
        });
    });
    let [first_id, id] = &series.ids;
    let list_ids = |text: String| {
        let jobs: Vec<Value> = serde_json::from_str(&text).unwrap();
        Vec::from_iter(
            jobs.iter()
                .map(|job| job["id"].as_str().unwrap().to_owned()),
        )
    };
    let [since, until] = [first_id, id].map(|id| {
        parse_values(&series.fetch_body(&format!("/{id}")))[0]["opened_at"]
            .as_str()
            .unwrap()
            .to_owned()
    });
    let ids = list_ids(series.run_command(&format!(
        "job list hourly --json --since {since} --until {until}"
    )));
    assert!(ids.last() == Some(first_id) && !ids.contains(id), "{ids:?}");
    assert_eq!(
        list_ids(series.fetch_body(&format!("?series=hourly&since={since}&after={id}"))),
        ids
    );
    assert_eq!(
        list_ids(series.run_command(&format!("job list --json --after {id} --limit 1"))),
        ids[..1]
    );
    assert_eq!(series.fetch_body("?series=other"), "[]");
    series
        .cluster
        .run_as(RISK_DESK, "job list --limit 0")
        .expect_error(2, "1 to 1000");

    wait_until("the cancelled series has no stale bank", || {
        let metrics = series.cluster.fetch_metrics(to_party(1)).unwrap();
        !metrics.contains_key(STALE_BANK)
            && metrics["quorate_last_success_timestamp_seconds{series=\"hourly\"}"] > 1e9
            && metrics["quorate_finished_jobs_total"] == 4.0
    });
    let arguments = "job create empty --counterparties list.csv --deadline 1s";
    series
        .cluster
        .write_file("list.csv", "counterparty_id,name\nA,Alpha\n");
    series.run_command(arguments);
    wait_until("the metrics count the failed single job", || {
        let metrics = series.cluster.fetch_metrics(to_party(1)).unwrap();
        let get_value = |name| {
            metrics
                .get(&format!("quorate_{name}{{series=\"\"}}"))
                .copied()
        };
        [
            "failed_job_count",
            "consecutive_failure_count",
            "last_success_timestamp_seconds",
        ]
        .map(get_value)
            == [1.0, 1.0, 0.0].map(Some)
    });
}

#[test]
#[ignore = "second tier"]
fn a_follower_replaces_its_own_certificate_in_a_named_file() {
    let series = EndedSeries::run_series();
    let directory = series.cluster.get_working_directory().join("audit");
    std::fs::create_dir(&directory).unwrap();
    std::fs::write(directory.join("latest.json"), "other content").unwrap();
    series.run_command("job result hourly@1 --follow --certificate audit/latest.json");
    let text = std::fs::read_to_string(directory.join("latest.json")).unwrap();
    assert!(text.contains(&series.ids[1]), "{text}");
    // The other file has the content that the command found.
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 2);
}
