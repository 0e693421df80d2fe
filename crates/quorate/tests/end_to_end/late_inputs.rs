//! Late inputs, their expiry, and the check of an amendment, through the command line and the HTTP API.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::command::{run_concurrently, wait_until};
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::http_server::TestServer;

const DAY: Duration = Duration::from_secs(86_400);

fn build_input(amount: usize) -> String {
    format!("counterparty_id,exposure\nA,{amount}\nB,1\n")
}

fn get_status(cluster: &TestCluster, id: &str) -> Value {
    (cluster.run_as(RISK_DESK, &format!("job status {id} --json"))).parse_json()
}

#[test]
fn a_late_input_is_reported_as_stale_with_its_expiry_and_its_policy() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.write_file("list.csv", "counterparty_id\nA\nB\nC\n");
    cluster.write_file("timely.csv", &build_input(1));
    check_daily_series(&cluster);
    check_frequent_series(&cluster);
}

/// The second occurrence of this series never opens, so nothing depends on the host's speed.
fn check_daily_series(cluster: &TestCluster) {
    let path = cluster.get_client_config_path(to_party(2));
    let policy = std::fs::read_to_string(&path).unwrap();
    let policy = policy.replace("[policy]\n", "[policy]\nmax_input_age_seconds = 172800\n");
    std::fs::write(path, policy).unwrap();
    let start_at = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    let options = format!(
        "--every 1day --deadline 1day --max-input-age 2day --start-at {start_at} --as-of {start_at}"
    );
    let creation = format!("job create daily --counterparties list.csv {options}");
    cluster.run_as(RISK_DESK, &creation).expect_success();
    let check = cluster.run_as(RISK_DESK, "job amend daily --check --json --top 1");
    assert_eq!(
        check.parse_json()["unchecked_banks"]
            .as_array()
            .unwrap()
            .len(),
        4
    );
    run_concurrently(1..=4, |bank| {
        let submission = "input submit daily timely.csv --carry-if-late";
        cluster.run_as(to_party(bank), submission).expect_success();
    });
    cluster
        .run_as(RISK_DESK, "job result daily --wait")
        .expect_success();
    assert_eq!(get_status(cluster, "daily")["expiring_inputs"], json!([]));

    let bank = TestServer::start_server(cluster, "bank-04");
    let file = format!("counterparty_id,exposure,as_of\nA,7,{start_at}\n");
    let submit = |query: &str| bank.call_api(&format!("PUT /v1/jobs/daily/input?{query}"), &file);
    submit("replace=true").expect_error(409, "conflict", "is closed");
    submit("carry_if_late=true").expect_error(409, "conflict", "--replace");
    let saved = submit("replace=true&carry_if_late=true").parse_json();
    assert_eq!(
        (&saved["job_id"], &saved["is_late"]),
        (&json!("daily@2"), &json!(true))
    );

    let expires_at = humantime::parse_rfc3339(&start_at).unwrap() + 3 * DAY;
    let status = get_status(cluster, "daily");
    let [input] = &status["expiring_inputs"].as_array().unwrap()[..] else {
        panic!("expected one input in {status}");
    };
    assert_eq!(input["bank"], "bank-04");
    assert_eq!(
        input["expires_at"],
        humantime::format_rfc3339_micros(expires_at).to_string()
    );
    let name = "quorate_carried_input_expiry_timestamp_seconds{series=\"daily\",bank=\"bank-04\"}";
    let expected_seconds = expires_at
        .duration_since(SystemTime::UNIX_EPOCH)
        .unwrap()
        .as_secs_f64();
    wait_until("a party reports the expiry", || {
        cluster.fetch_metrics(to_party(1)).unwrap().get(name) == Some(&expected_seconds)
    });

    let outcome = cluster.run_as(RISK_DESK, "job amend daily --check --max-input-age 3day");
    assert_eq!(outcome.exit_status, Some(1));
    assert!(
        outcome
            .stderr
            .contains("the policies of bank-02 would refuse"),
        "{}",
        outcome.stderr
    );
    assert!(outcome.stdout.contains("every input"), "{}", outcome.stdout);
    cluster
        .run_as(RISK_DESK, "job amend daily --check --top 1")
        .expect_success();
    (cluster.run_as("bank-01", "job amend daily --check --top 1"))
        .expect_error(1, "only the creator");
    let desk = TestServer::start_server(cluster, RISK_DESK);
    let check = desk
        .call_api("POST /v1/jobs/daily/amend/check", "counterparty_id\nA\nB\n")
        .parse_json();
    let refusals = check["refusals"].as_array().unwrap();
    assert_eq!((&check["job_id"], refusals.len()), (&json!("daily@3"), 4));
    for refusal in refusals {
        assert_eq!(refusal["refuses_new_inputs"], false);
        assert!(
            refusal["cause"]
                .as_str()
                .unwrap()
                .contains("max_removed_percent")
        );
    }
    let show_job = |id| {
        cluster
            .run_as(RISK_DESK, &format!("job show {id} --json"))
            .parse_json()
    };
    assert_eq!(
        show_job("daily@3")["amendment"],
        show_job("daily@1")["amendment"]
    );
}

fn check_frequent_series(cluster: &TestCluster) {
    let options = "--every 4s --deadline 3s --max-input-age 1h";
    let creation = format!("job create frequent --counterparties list.csv {options}");
    cluster.run_as(RISK_DESK, &creation).expect_success();
    wait_until("the first occurrence has failed", || {
        get_status(cluster, "frequent@1")["state"] == "failed"
    });
    cluster.write_file("late.csv", &build_input(500));
    let submission = "input submit frequent@1 late.csv";
    cluster
        .run_as("bank-04", submission)
        .expect_error(1, "is closed");
    let outcome = cluster.run_as("bank-04", &format!("{submission} --carry-if-late"));
    assert!(outcome.expect_success().stderr.contains("as a late input"));

    let mut id = String::new();
    wait_until("three banks have submitted to one occurrence", || {
        let status = get_status(cluster, "frequent");
        id = status["id"].as_str().unwrap().to_owned();
        let is_complete = AtomicBool::new(status["state"] == "collecting");
        run_concurrently(1..=3, |bank| {
            let outcome = cluster.run_as(to_party(bank), &format!("input submit {id} timely.csv"));
            is_complete.fetch_and(outcome.exit_status == Some(0), Ordering::Relaxed);
        });
        is_complete.into_inner()
    });
    let result = cluster
        .run_as(RISK_DESK, &format!("job result {id} --wait --format json"))
        .parse_json();
    let totals = result["rows"]
        .as_array()
        .unwrap()
        .iter()
        .map(|row| &row["total_exposure"]);
    assert_eq!(Vec::from_iter(totals), ["503.00", "4.00", "0.00"]);
    assert_eq!(result["stale_banks"], json!(["bank-04"]));
}
