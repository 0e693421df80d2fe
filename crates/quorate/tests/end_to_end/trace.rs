//! `job trace`.

use serde_json::Value;

use crate::command::wait_until;
use crate::harness::{RISK_DESK, TestCluster};

fn find_phase<'a>(trace: &'a Value, name: &str) -> Option<&'a Value> {
    (trace["phases"].as_array().unwrap().iter()).find(|phase| phase["name"] == name)
}

#[test]
fn a_trace_names_the_last_bank_and_what_the_job_waited_for() {
    let cluster = TestCluster::start_cluster("--parties 4 --latency-ms 30");
    let read_trace = || (cluster.run_as(RISK_DESK, "job trace late --json")).parse_json();
    let job = cluster.create_generated_job("late", 300, "");
    assert_eq!(read_trace()["started_at"], Value::Null);
    job.submit_inputs([1, 3, 4]);
    assert!(find_phase(&read_trace(), "stored").is_none());
    job.submit_inputs([2]).verify_complete_result();
    wait_until("all parties have stored the result", || {
        find_phase(&read_trace(), "stored").is_some_and(|phase| phase["machine_count"] == 4)
    });

    let trace = read_trace();
    let saved = find_phase(&trace, "inputs_saved").unwrap();
    assert_eq!(
        (&saved["machine_count"], &saved["last_machine"]),
        (&4.into(), &"bank-02".into())
    );
    for party in trace["parties"].as_array().unwrap() {
        let get_seconds = |name: &str| party["milestone_seconds"][name].as_f64().unwrap();
        let activities = party["activity_seconds"].as_object().unwrap();
        let total_seconds: f64 = activities.values().filter_map(Value::as_f64).sum();
        let elapsed_seconds = get_seconds("stored") - get_seconds("started");
        assert!((total_seconds - elapsed_seconds).abs() < 1e-3, "{party}");
        assert!(party["upload_load"]["received_mbit"].as_f64() > Some(0.0));
    }
    assert!(trace["activity_seconds"]["pieces"].as_f64() > Some(0.0));

    let text = (cluster.run_as("bank-01", "job trace late").expect_success()).stdout;
    assert!(
        text.contains("inputs_saved") && text.contains("pieces"),
        "{text}"
    );
    (cluster.run_as(RISK_DESK, "job trace late other")).expect_error(1, "other");
}
