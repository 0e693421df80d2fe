//! Coded inputs through the command line and the HTTP API, with both kinds of randomness.

use std::time::SystemTime;

use quorate_math::BlockLayout;
use serde_json::{Value, json};

use crate::command::{run_concurrently, wait_until};
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::http_server::TestServer;

const MODES: [&str; 2] = ["--parties 4", "--parties 4 --dealt"];

fn has_coded_inputs(cluster: &TestCluster, id: &str) -> bool {
    let job = cluster.run_as(RISK_DESK, &format!("job show {id} --json"));
    job.parse_json()["has_coded_inputs"] == true
}

/// Submits `amount` for counterparty A.
fn submit_amount(cluster: &TestCluster, bank: usize, arguments: &str, amount: usize) {
    let name = format!("{bank}.csv");
    cluster.write_file(
        &name,
        &format!("counterparty_id,exposure\nA,{amount}\nB,1\n"),
    );
    (cluster.run_as(to_party(bank), &format!("input submit {arguments} {name}"))).expect_success();
}

#[track_caller]
fn verify_total(cluster: &TestCluster, arguments: &str, total: usize, stale_banks: Value) {
    let command = format!("job result {arguments} --wait --format json");
    let result = cluster.run_as(RISK_DESK, &command).parse_json();
    assert_eq!(
        (&result["rows"][0]["total_exposure"], &result["stale_banks"]),
        (&json!(format!("{total}.00")), &stale_banks)
    );
}

fn rekey_party(cluster: &TestCluster, name: &str) {
    (cluster.run_quorate(&format!("cluster change cluster --rekey {name}"))).expect_success();
    let path = cluster.get_directory().join(name).join("identity.key.next");
    wait_until("the old key is erased", || !path.exists());
}

#[test]
fn many_banks_select_the_coded_form_unless_an_option_refuses_it() {
    for (bank_count, is_default) in [(31, false), (32, true)] {
        let cluster = TestCluster::start_cluster(&format!("--parties 4 --banks {bank_count}"));
        let list = "counterparty_id\nA\nB\n";
        cluster.write_file("list.csv", list);
        let server = TestServer::start_server(&cluster, RISK_DESK);
        let creation = "job create default --counterparties list.csv";
        cluster.run_as(RISK_DESK, creation).expect_success();
        let request = format!("PUT /v1/jobs/named?coded_inputs={}", !is_default);
        server.call_api(&request, list).expect_success();
        assert_eq!(
            ["default", "named"].map(|id| has_coded_inputs(&cluster, id)),
            [is_default, !is_default]
        );
    }
}

#[test]
#[ignore = "second tier"]
fn a_set_is_replaced_and_restated_across_a_change_of_the_parties() {
    run_concurrently(MODES, |mode| {
        let cluster = &TestCluster::start_cluster(mode);
        for path in (1..=4).map(|bank| cluster.get_client_config_path(to_party(bank))) {
            let text = std::fs::read_to_string(&path).unwrap();
            let text = text.replace("window_seconds = 0", "window_seconds = 86400");
            std::fs::write(path, text).unwrap();
        }
        cluster.write_file("list.csv", "counterparty_id\nA\nB\nC\n");
        let reports = "report = [{ name = 'one', top = 1 }, { name = 'two', top = 2 }]";
        cluster.write_file("reports.toml", reports);
        let start_at = humantime::format_rfc3339_seconds(SystemTime::now());
        let options = format!("--coded-inputs --every 1day --deadline 1day --start-at {start_at}");
        let creation = "job create daily --counterparties list.csv --reports reports.toml";
        (cluster.run_as(RISK_DESK, &format!("{creation} {options}"))).expect_success();
        run_concurrently(1..=3, |bank| submit_amount(cluster, bank, "daily", 10));
        submit_amount(cluster, 1, "daily --replace", 100);
        rekey_party(cluster, "bank-02");
        submit_amount(cluster, 2, "daily --replace", 1000);
        submit_amount(cluster, 4, "daily", 5);
        for name in ["one", "two"] {
            verify_total(
                cluster,
                &format!("daily@1 --report {name}"),
                1115,
                json!([]),
            );
        }
        (cluster.run_as(RISK_DESK, "job restate daily@1 fix --bank bank-03")).expect_success();
        assert!(has_coded_inputs(cluster, "fix"));
        submit_amount(cluster, 3, "fix --restate", 20);
        verify_total(cluster, "fix --report two", 1125, json!([]));
    });
}

/// Has banks 1 to 3 submit 10 each to one open occurrence of `series`, and returns its ID.
fn submit_to_open_occurrence(cluster: &TestCluster, series: &str, is_coded: bool) -> String {
    cluster.write_file("timely.csv", "counterparty_id,exposure\nA,10\n");
    let mut id = String::new();
    wait_until("three banks have submitted to one occurrence", || {
        let status =
            (cluster.run_as(RISK_DESK, &format!("job status {series} --json"))).parse_json();
        id = status["id"].as_str().unwrap().to_owned();
        let submit_input =
            |bank| cluster.run_as(to_party(bank), &format!("input submit {id} timely.csv"));
        status["state"] == "collecting"
            && has_coded_inputs(cluster, &id) == is_coded
            && (1..=3).all(|bank| submit_input(bank).exit_status == Some(0))
    });
    id
}

#[test]
#[ignore = "second tier"]
fn a_late_input_is_carried_across_an_amendment_of_the_form() {
    run_concurrently(MODES, |mode| {
        let cluster = &TestCluster::start_cluster(mode);
        cluster.write_file("list.csv", "counterparty_id\nA\nB\nC\n");
        let creation = "job create series --counterparties list.csv --every 3s --coded-inputs";
        cluster.run_as(RISK_DESK, creation).expect_success();
        wait_until("the first occurrence has failed", || {
            let status = cluster.run_as(RISK_DESK, "job status series@1 --json");
            status.parse_json()["state"] == "failed"
        });
        submit_amount(cluster, 4, "series@1 --carry-if-late", 500);
        let id = submit_to_open_occurrence(cluster, "series", true);
        verify_total(cluster, &id, 530, json!(["bank-04"]));
        (cluster.run_as(RISK_DESK, "job amend series --coded-inputs=false")).expect_success();
        let id = submit_to_open_occurrence(cluster, "series", false);
        verify_total(cluster, &id, 530, json!(["bank-04"]));
    });
}

/// The party with the lost disk is in the only quorum.
#[test]
#[ignore = "second tier"]
fn the_pieces_of_a_list_with_two_ranges_are_repaired() {
    run_concurrently(MODES, |mode| {
        let cluster = TestCluster::start_cluster(mode);
        let row_count = BlockLayout::RANGE_ROW_COUNT + 100;
        let job = cluster.create_generated_job("long", row_count, "--coded-inputs");
        job.submit_inputs(1..=3);
        cluster.kill_banks([1]);
        let path = cluster.get_directory().join("bank-01/data");
        std::fs::remove_dir_all(path).unwrap();
        cluster.start_banks([1]);
        cluster.wait_until_recovered(1);
        cluster.kill_banks([2]);
        job.submit_inputs([4]).verify_complete_result();
    });
}
