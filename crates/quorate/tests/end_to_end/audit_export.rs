//! Exports and input proofs, and their verification without the cluster.

use std::fs;

use serde_json::{Value, json};

use crate::command::{Outcome, run_concurrently};
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::http_server::TestServer;

const SINCE: &str = "2020-01-01T00:00:00Z";
/// More than one batch of an export.
const OPEN_JOB_COUNT: usize = 17;

fn read_file(cluster: &TestCluster, name: &str) -> String {
    fs::read_to_string(cluster.get_working_directory().join(name)).unwrap()
}

fn verify_files(cluster: &TestCluster, arguments: &str) -> Outcome {
    cluster.run_quorate(&format!("audit verify --roster latest.toml {arguments}"))
}

fn expect_failure(outcome: Outcome, cause: &str) {
    assert_eq!(outcome.exit_status, Some(1), "{}", outcome.stderr);
    assert!(outcome.stderr.contains(cause), "{}", outcome.stderr);
}

/// Returns the statements of `kind` in `export`.
fn list_statements(export: &str, kind: &str) -> Vec<Value> {
    let lines = export
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines
        .filter_map(|line| line["statement"].get(kind).cloned())
        .collect()
}

/// Runs a report and a set, to which bank N submits N thousand for A and 5,000 for B.
fn run_jobs(cluster: &TestCluster) {
    cluster.write_file("list.csv", "counterparty_id\nA\nB\n");
    cluster.write_file(
        "set.toml",
        "[[report]]\nname = 'first'\ntop = 1\n[[report]]\nname = 'both'\n",
    );
    let run_desk = |arguments: &str| cluster.run_as(RISK_DESK, arguments).expect_success();
    run_desk("job create single --counterparties list.csv");
    run_desk("job create set --counterparties list.csv --reports set.toml");
    run_concurrently(1..=4, |bank| {
        cluster.write_file(
            &format!("{bank}.csv"),
            &format!("counterparty_id,exposure\nA,{bank}\nB,5\n"),
        );
        for id in ["single", "set"] {
            let arguments = format!(
                "input submit {id} {bank}.csv --scale 1000 --receipt audit/ --proof audit/"
            );
            cluster.run_as(to_party(bank), &arguments).expect_success();
        }
    });
    for job in ["single", "set --report first", "set --report both"] {
        run_desk(&format!("job result {job} --wait"));
    }
    run_concurrently(0..OPEN_JOB_COUNT, |index| {
        run_desk(&format!(
            "job create open-{index} --counterparties list.csv --deadline 1h"
        ));
    });
    run_desk("job cancel open-0");
}

#[test]
fn an_export_and_a_proof_connect_a_file_to_signed_rows_across_key_rotations() {
    let cluster = TestCluster::start_cluster("--parties 4");
    run_jobs(&cluster);
    let export_to = |name: &str, options: &str| {
        cluster.run_as(
            RISK_DESK,
            &format!("audit export --since {SINCE} --output {name} {options}"),
        )
    };
    export_to("earlier.jsonl", "single").expect_success();
    export_to("earlier.jsonl", "").expect_error(2, "exists");
    export_to("unknown.jsonl", "unknown").expect_error(1, "does not exist");
    export_to("empty.jsonl", "--until 2019-01-01T00:00:00Z").expect_error(2, "later than");
    export_to("empty.jsonl", "--until 2021-01-01T00:00:00Z").expect_success();
    cluster.write_file("reordered.csv", "counterparty_id,exposure\nB,5\nA,1\n");
    let outcome = cluster.run_as(
        "bank-01",
        "input submit single reordered.csv --scale 1000 --proof other.json",
    );
    outcome.expect_error(2, "from another file");
    check_replaced_file(&cluster);
    let bank = TestServer::start_server(&cluster, "bank-02");
    let saved = bank.call_api(
        "PUT /v1/jobs/single/input?scale=1000&with_proof=true",
        &read_file(&cluster, "2.csv"),
    );
    cluster.write_file("served.json", &saved.parse_json()["receipt"].to_string());

    cluster
        .run_quorate("cluster change cluster --rekey risk-desk")
        .expect_success();
    cluster.kill_banks([4]);
    export_to("all.jsonl", "").expect_success();
    let desk = TestServer::start_server(&cluster, RISK_DESK);
    let served = desk
        .call_api(&format!("GET /v1/audit/export?since={SINCE}"), "")
        .expect_success();
    cluster.write_file("served.jsonl", &served.body);
    let export = read_file(&cluster, "all.jsonl");
    for export in [&export, &served.body] {
        let summarize_result = |result: &Value| {
            let rows = result["content"]["rows"].as_array().unwrap().iter();
            let rows =
                Vec::from_iter(rows.map(|row| [&row["counterparty_id"], &row["total_exposure"]]));
            json!([result["job_id"], result["content"]["report"], rows])
        };
        let (first, second) = (["B", "20000.00"], ["A", "10000.00"]);
        assert_eq!(
            Value::from_iter(
                list_statements(export, "result")
                    .iter()
                    .map(summarize_result)
            ),
            json!([
                ["set", "first", [first]],
                ["set", "both", [first, second]],
                ["single", null, [first, second]]
            ])
        );
        assert_eq!(list_statements(export, "no_result").len(), OPEN_JOB_COUNT);
    }
    let other = bank
        .call_api(
            &format!("GET /v1/audit/export?since={SINCE}&series=single"),
            "",
        )
        .expect_success();
    assert_eq!(list_statements(&other.body, "result"), [] as [Value; 0]);
    let roster = cluster.run_as(RISK_DESK, "roster export").expect_success();
    cluster.write_file("latest.toml", &roster.stdout);
    cluster.kill_banks(1..=3);
    export_to("partial.jsonl", "--timeout 200ms").expect_error(3, "timeout");
    assert!(
        !cluster
            .get_working_directory()
            .join("partial.jsonl")
            .exists()
    );

    verify_files(&cluster, "earlier.jsonl empty.jsonl served.jsonl").expect_success();
    check_proofs(&cluster);
    check_altered_exports(&cluster, &export);
}

/// `1.csv` and `reordered.csv` have the same amounts.
fn check_replaced_file(cluster: &TestCluster) {
    let submit_file =
        |arguments: &str| cluster.run_as("bank-01", &format!("input submit {arguments}"));
    let replacement = "reordered.csv --scale 1000 --replace --proof replaced.json";
    submit_file(&format!("single {replacement}")).expect_error(2, "from another file");
    submit_file("open-1 1.csv --scale 1000").expect_success();
    submit_file("open-1 reordered.csv --scale 1000 --replace").expect_success();
    submit_file("open-1 reordered.csv --scale 1000 --proof replaced.json")
        .expect_error(2, "from another file");
    for _ in 0..2 {
        submit_file(&format!("open-1 {replacement}")).expect_success();
        let proof: Value = serde_json::from_str(&read_file(cluster, "replaced.json")).unwrap();
        assert_eq!(proof["revision"], 1);
    }
    let verification =
        "audit verify --roster cluster/roster.toml replaced.json --input reordered.csv";
    cluster.run_quorate(verification).expect_success();
}

fn check_proofs(cluster: &TestCluster) {
    let (proof, receipt) = (
        "audit/single.bank-01.proof-0.json",
        "audit/single.bank-01.receipt-0.json",
    );
    let verdicts =
        verify_files(cluster, &format!("all.jsonl {proof} --input 1.csv --json")).parse_json();
    assert_eq!(verdicts[0]["is_valid"], true);
    assert_eq!(
        [&verdicts[1]["is_included"], &verdicts[1]["matches_input"]],
        [true, true]
    );
    assert!(
        verdicts[1]["description"]
            .as_str()
            .unwrap()
            .contains("scale=1000")
    );
    verify_files(cluster, "served.json --input 2.csv").expect_success();
    expect_failure(
        verify_files(cluster, &format!("{proof} --input 2.csv")),
        "is not the input",
    );
    expect_failure(
        verify_files(cluster, &format!("{receipt} --input 1.csv")),
        "no file is a proof",
    );

    let parse_file = |name| serde_json::from_str::<Value>(&read_file(cluster, name)).unwrap();
    let (opening, other) = (
        parse_file(proof)["opening"].clone(),
        parse_file("served.json")["opening"].clone(),
    );
    for text in [read_file(cluster, receipt), read_file(cluster, "all.jsonl")] {
        for secret in [&opening["key"], &opening["file"]["blake3"]] {
            assert!(!text.contains(secret.as_str().unwrap()));
        }
    }
    for (pointer, value) in [
        ("/file/blake3", &other["file"]["blake3"]),
        ("/file/options", &json!({})),
        ("", &other),
    ] {
        let mut altered = parse_file(proof);
        *altered["opening"].pointer_mut(pointer).unwrap() = value.clone();
        cluster.write_file("altered.json", &altered.to_string());
        expect_failure(
            verify_files(cluster, "altered.json --input 2.csv"),
            "does not commit",
        );
    }
}

fn check_altered_exports(cluster: &TestCluster, export: &str) {
    let verify_text = |text: &str| {
        cluster.write_file("altered.jsonl", text);
        verify_files(cluster, "altered.jsonl")
    };
    let lines = Vec::from_iter(export.lines());
    let last = lines.len() - 1;
    let output = verify_text(lines[last - 1]).expect_success().stdout;
    assert!(
        output.contains("result of job single") && output.contains("limitation"),
        "{output}"
    );
    let earlier = read_file(cluster, "earlier.jsonl");
    for (text, cause) in [
        (
            export.replace("10000.00", "10000.01"),
            "differs from what its signer has signed",
        ),
        (
            export.replace("\"signer\":\"risk-desk\"", "\"signer\":\"bank-01\""),
            "differs",
        ),
        (lines[..last].join("\n"), "incomplete"),
        (lines[1..].join("\n"), "an earlier line is missing"),
        (
            [&lines[..last - 1], &lines[last..]].concat().join("\n"),
            "an earlier line is missing",
        ),
        (
            format!("{}\n{}", lines[0], earlier.split_once('\n').unwrap().1),
            "another export",
        ),
    ] {
        expect_failure(verify_text(&text), cause);
    }
}
