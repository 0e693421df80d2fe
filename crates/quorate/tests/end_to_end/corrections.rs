//! Amendments, skipped IDs and restatements, through the command line and the HTTP API.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use crate::command::build_command;
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::http_server::TestServer;

fn build_list(count: usize) -> String {
    "counterparty_id,name\n".to_owned()
        + &String::from_iter((0..count).map(|index| format!("C{index},\n")))
}

/// Returns an input with the IDs of a list of `count` rows, in which C0 has `amount`.
fn build_input(count: usize, amount: usize) -> String {
    format!("counterparty_id,exposure\nC0,{amount}\n")
        + &String::from_iter((1..count).map(|index| format!("C{index},0\n")))
}

#[test]
fn every_member_gets_the_amended_list() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.write_file("list.csv", &build_list(2));
    let start_at =
        humantime::format_rfc3339_seconds(SystemTime::now() + Duration::from_secs(86_400));
    cluster.run_as(RISK_DESK, &format!("job create hourly --counterparties list.csv --top 2 --every 1h --start-at {start_at}")).expect_success();
    cluster
        .run_as(RISK_DESK, "job create single --counterparties list.csv")
        .expect_success();
    cluster.write_file("list.csv", &build_list(3));
    cluster
        .run_as(RISK_DESK, "job amend single --top 1")
        .expect_error(1, "not the ID of a series");
    cluster
        .run_as("bank-01", "job amend hourly --top 1")
        .expect_error(1, "only the creator");
    cluster
        .run_as(RISK_DESK, "job amend hourly --deadline 2h")
        .expect_error(2, "period");
    let outcome = cluster.run_as(
        RISK_DESK,
        "job amend hourly --counterparties list.csv --wait-for-deadline",
    );
    assert!(outcome.expect_success().stderr.contains("from hourly@1"));

    let server = TestServer::start_server(&cluster, RISK_DESK);
    let amended = server
        .call_api("POST /v1/jobs/hourly/amend", &build_list(4))
        .parse_json();
    assert_eq!(amended["job"]["amendment"], 2);
    assert_eq!(amended["job"]["waits_for_deadline"], true);
    assert_eq!(amended["report"]["result_row_count"], 2);
    let amended = server
        .call_api("POST /v1/jobs/hourly/amend?top=3", "")
        .parse_json();
    assert_eq!(amended["report"]["result_row_count"], 3);
    let list = cluster.run_as("bank-02", "job show hourly --counterparties");
    assert_eq!(list.expect_success().stdout, build_list(4));
}

#[test]
fn a_repeated_creation_describes_the_amended_series() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.write_file("list.csv", &build_list(3));
    let start_at = SystemTime::now() + Duration::from_secs(86_400);
    let format_time = |minutes: u64| {
        humantime::format_rfc3339_seconds(start_at + Duration::from_secs(60 * minutes)).to_string()
    };
    let server = TestServer::start_server(&cluster, RISK_DESK);
    let options = format!("top=2&every=1h&deadline=10m&start_at={}", format_time(0));
    let put_series = || server.call_api(&format!("PUT /v1/jobs/hourly?{options}"), &build_list(3));
    put_series().expect_success();
    let amendment = server.call_api("POST /v1/jobs/hourly/amend?top=1&deadline=20m", "");
    assert_eq!(put_series().parse_json(), amendment.parse_json());

    let options = options.replace('&', " --").replace("start_at", "start-at");
    let command = format!("job create hourly --counterparties list.csv --{options}");
    let text = cluster.run_as(RISK_DESK, &command).expect_success().stderr;
    for minutes in [0, 60] {
        let expected = format!(
            "from {} to {}",
            format_time(minutes),
            format_time(minutes + 20)
        );
        assert!(text.contains(&expected), "{text}");
    }
}

#[test]
fn a_bank_skips_unlisted_ids_and_restates_its_input() {
    let cluster = TestCluster::start_cluster("--parties 4");
    for bank in 1..=4 {
        let path = cluster.get_client_config_path(to_party(bank));
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(
            path,
            text.replace("window_seconds = 0", "window_seconds = 86400"),
        )
        .unwrap();
    }
    cluster.write_file("list.csv", &build_list(99));
    let start_at = humantime::format_rfc3339_seconds(SystemTime::now());
    cluster.run_as(RISK_DESK, &format!("job create daily --counterparties list.csv --top 1 --every 1day --deadline 1day --start-at {start_at}")).expect_success();
    cluster.write_file("input.csv", &build_input(101, 1));
    cluster
        .run_as("bank-01", "input submit daily input.csv")
        .expect_error(2, "line 101: unknown counterparty_id \"C99\"")
        .expect_error(2, "\"C100\" (line 102)");
    let submit = "input submit daily input.csv --skip-unknown";
    cluster
        .run_as("bank-01", submit)
        .expect_error(1, "max_skipped_percent");
    cluster.write_file("input.csv", &build_input(100, 1));
    for bank in 2..=4 {
        assert!(
            cluster
                .run_as(to_party(bank), submit)
                .expect_success()
                .stderr
                .contains("\"C99\"")
        );
    }
    let [desk, bank] =
        [RISK_DESK, "bank-01"].map(|member| TestServer::start_server(&cluster, member));
    let saved = bank.call_api(
        "PUT /v1/jobs/daily/input?skip_unknown=true",
        &build_input(100, 1),
    );
    assert_eq!(saved.parse_json()["skipped_ids"][0], "C99");
    let get_total = |id: &str| {
        let arguments = format!("job result {id} --wait --format json --certificate certificate");
        cluster.run_as(RISK_DESK, &arguments).parse_json()["rows"][0]["total_exposure"].clone()
    };
    assert_eq!(get_total("daily@1"), "4.00");

    cluster
        .run_as(RISK_DESK, "job restate daily@1 first --bank bank-02")
        .expect_success();
    cluster.write_file("input.csv", &build_input(99, 10));
    cluster
        .run_as("bank-02", "input submit first input.csv")
        .expect_error(1, "--restate");
    cluster
        .run_as(
            "bank-02",
            "input submit first input.csv --restate --receipt receipt",
        )
        .expect_success();
    assert_eq!(get_total("first"), "13.00");
    let changes = cluster.run_as(RISK_DESK, "job result first --changes --format csv");
    assert!(
        changes
            .expect_success()
            .stdout
            .contains(",13.00,move,1,4.00,9.00")
    );
    let roster = cluster.get_directory().join("roster.toml");
    let audit = cluster.run_quorate(&format!(
        "audit verify certificate receipt --roster {}",
        roster.display()
    ));
    assert!(
        audit
            .expect_success()
            .stdout
            .contains("includes this input")
    );

    let created = desk.call_api(
        "POST /v1/jobs/daily@1/restate?new_id=second&bank=bank-01",
        "",
    );
    assert_eq!(created.parse_json()["job"]["restated_job"], "daily@1");
    bank.call_api("PUT /v1/jobs/second/input", &build_input(99, 20))
        .expect_error(403, "outside_policy", "restatement");
    bank.call_api(
        "PUT /v1/jobs/second/input?restate=true",
        &build_input(99, 20),
    )
    .expect_success();
    assert_eq!(get_total("second"), "23.00");
}

#[test]
#[ignore = "second tier"]
fn a_file_that_arrives_after_its_period_does_not_go_to_the_next_occurrence() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.write_file("list.csv", &build_list(1));
    let creation = "job create frequent --counterparties list.csv --every 2s";
    cluster.run_as(RISK_DESK, creation).expect_success();
    let directory = cluster.get_working_directory();
    let pipe_path = directory.join("export.csv");
    assert!(
        Command::new("mkfifo")
            .arg(&pipe_path)
            .status()
            .unwrap()
            .success()
    );
    let config = cluster.get_client_config_path(to_party(1));
    let process = build_command(directory, "input submit frequent export.csv --config")
        .arg(config)
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    // The pipe opens once the command has started, so its occurrence is at most the one that is open then.
    let mut pipe = std::fs::File::create(pipe_path).unwrap();
    let description = (cluster.run_as("bank-01", "job show frequent --json")).parse_json();
    let arguments = format!("job result {} --wait", description["id"].as_str().unwrap());
    (cluster.run_as(RISK_DESK, &arguments)).expect_error(1, "0 banks submitted");
    pipe.write_all(build_input(1, 5).as_bytes()).unwrap();
    drop(pipe);
    let stderr = String::from_utf8(process.wait_with_output().unwrap().stderr).unwrap();
    assert!(stderr.contains("is closed"), "{stderr}");
}
