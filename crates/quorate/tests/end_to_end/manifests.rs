//! Many inputs of one bank, from one manifest.

use std::fs;

use serde_json::Value;

use crate::command::run_concurrently;
use crate::harness::TestCluster;
use crate::http_server::TestServer;

fn format_manifest<'a>(inputs: impl IntoIterator<Item = (&'a str, String)>) -> String {
    let format_input = |(job, file)| format!("[[input]]\njob = '{job}'\nfile = '{file}'\n");
    inputs.into_iter().map(format_input).collect()
}

fn list_fields(outcome: &str, field: &str) -> Vec<Value> {
    let outcome: Value = serde_json::from_str(outcome).unwrap();
    let inputs = outcome["inputs"].as_array().unwrap().iter();
    Vec::from_iter(inputs.map(|input| input.pointer(field).cloned().unwrap_or_default()))
}

#[test]
fn manifests_save_all_inputs_of_banks_with_and_without_a_live_party() {
    let cluster = TestCluster::start_cluster("--parties 4 --banks 5");
    let jobs = [("c", 3000), ("b", 10), ("a", 3000)]
        .map(|(id, row_count)| cluster.create_generated_job(id, row_count, ""));
    cluster.kill_banks([1]);
    run_concurrently(1..=5, |bank| {
        let inputs = (jobs.iter()).map(|job| (&*job.id, format!("{}/bank-0{bank}.csv", job.id)));
        cluster.write_file(&format!("{bank}.toml"), &format_manifest(inputs));
        let arguments = format!("input submit --manifest {bank}.toml --json --receipt receipts");
        let outcome = (cluster.run_as(format!("bank-0{bank}"), &arguments)).expect_success();
        assert_eq!(list_fields(&outcome.stdout, "/job_id"), ["c", "b", "a"]);
    });
    jobs.iter().for_each(|job| job.verify_complete_result());
    let receipts = fs::read_dir(cluster.get_working_directory().join("receipts")).unwrap();
    assert_eq!(receipts.count(), 15);
    let arguments = "audit verify receipts/b.bank-05.receipt-0.json --roster cluster/roster.toml";
    cluster.run_quorate(arguments).expect_success();
}

#[test]
fn each_input_of_a_manifest_has_its_own_outcome() {
    let cluster = TestCluster::start_cluster("--parties 4");
    for id in ["valid", "invalid"] {
        cluster.create_generated_job(id, 10, "");
    }
    cluster.write_file("invalid.csv", "counterparty_id,exposure\nA,x\n");
    let file = || "valid/bank-01.csv".to_owned();
    let inputs = [
        ("unknown", file()),
        ("invalid", "invalid.csv".to_owned()),
        ("valid", file()),
    ];
    let manifest = format_manifest(inputs);
    cluster.write_file("inputs.toml", &manifest);

    let outcome = cluster.run_as("bank-01", "input submit --manifest inputs.toml --json");
    assert_eq!(outcome.exit_status, Some(2), "{outcome:?}");
    assert_eq!(list_fields(&outcome.stdout, "/exit_status"), [1, 2, 0]);
    assert!(
        outcome.stderr.contains("invalid.csv, line 2"),
        "{outcome:?}"
    );
    (cluster.run_as("bank-01", "input submit --manifest inputs.toml --round"))
        .expect_error(2, "cannot be used with");

    let server = TestServer::start_server(&cluster, "bank-02");
    let submit_form = |manifest: &str| {
        let read_file = |name| fs::read_to_string(cluster.get_working_directory().join(name));
        let parts = [
            ("manifest", manifest.to_owned()),
            ("invalid.csv", read_file("invalid.csv").unwrap()),
            ("valid/bank-01.csv", read_file("valid/bank-01.csv").unwrap()),
        ];
        let body = String::from_iter(parts.map(|(name, content)| {
            format!("--b\r\nContent-Disposition: form-data; name=\"{name}\"\r\n\r\n{content}\r\n")
        }));
        let headers = [
            ("authorization", &*server.authorization),
            ("content-type", "multipart/form-data; boundary=b"),
        ];
        server.send_request("PUT /v1/inputs", &headers, (body + "--b--\r\n").as_bytes())
    };
    let error = submit_form(&manifest).expect_error(422, "invalid_input", "invalid.csv, line 2");
    assert_eq!(
        list_fields(&error.to_string(), "/error/code"),
        ["not_found".into(), "invalid_input".into(), Value::Null]
    );
    let manifest = format_manifest([("valid", file())]);
    let reply = submit_form(&manifest).expect_success();
    assert_eq!(
        list_fields(&reply.body, "/receipt/inputs/0/bank"),
        ["bank-02"]
    );
    for (line, cause) in [
        ("receipt = 'r.json'".to_owned(), "only the command line"),
        (format!("approve = '{}'", "0".repeat(64)), "no `approve`"),
    ] {
        submit_form(&format!("{manifest}{line}")).expect_error(422, "invalid_input", cause);
    }
}
