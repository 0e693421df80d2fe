//! What a replaced key can sign in an export, and what anyone can add to a signed line.

use std::time::Duration;

use quorate_client::{Client, ExportOptions, format_time, verify_files};
use quorate_types::identity::Identity;
use quorate_types::ids::Digest;
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use serde_json::{Value, json};

use super::{build_rekeying, change_roster, connect_client, derive_identity, start_cluster};
use crate::cluster::{Cluster, build_parameters};
use crate::world::TestEnvironment;

const SIGNATURE_CONTEXT: &str = "quorate v1 audit export line";

async fn run_job(cluster: &Cluster, name: &str) {
    let mut parameters = build_parameters(name);
    parameters.min_bank_count = Some(5);
    let job = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&job, 0..5, 100).await;
    cluster.wait_for_result(&job).await.unwrap();
}

async fn export_lines(client: &Client<TestEnvironment>) -> Vec<String> {
    let options = ExportOptions {
        since: format_time(Timestamp::default()),
        until: None,
        series: None,
    };
    let export = client.start_export(&options, Duration::from_secs(30));
    let text = export.await.unwrap().read_lines().await.unwrap().unwrap();
    Vec::from_iter(text.lines().map(str::to_owned))
}

/// Returns `line` with the signature of `identity` under `roster`.
fn sign_line(line: &str, roster: &Roster, identity: &Identity) -> String {
    let mut line: Value = serde_json::from_str(line).unwrap();
    line["roster_fingerprint"] = json!(roster.get_fingerprint().to_string());
    line.sort_all_objects();
    let get_text = |name: &str| line[name].as_str();
    let fields = (
        ["format", "roster_fingerprint", "signer"].map(|name| get_text(name).unwrap()),
        get_text("previous"),
    );
    let digest = Digest::from_value(SIGNATURE_CONTEXT, &(fields, line["statement"].to_string()));
    let signature = identity.sign_value(roster, SIGNATURE_CONTEXT, &digest);
    line["signature"] = json!(signature.to_string());
    line.to_string()
}

#[tokio::test(start_paused = true)]
async fn an_export_line_is_invalid_under_a_key_replaced_before_its_job_or_with_a_repeated_field() {
    let mut cluster = start_cluster(false, Default::default()).await;
    let (old_roster, old_identity) = (cluster.roster.clone(), cluster.identities[4].clone());
    run_job(&cluster, "earlier").await;
    let roster = change_roster(&cluster, build_rekeying("risk-desk", 1)).await;
    cluster.desk = connect_client(&cluster, &roster, derive_identity(1), &[]);
    run_job(&cluster, "later").await;
    let lines = export_lines(&cluster.desk).await;
    let [start, later, earlier, end] = &lines[..] else {
        panic!("expected four lines in {lines:?}");
    };
    let find_error = |lines: &[&String]| {
        let text = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
        let mut verdicts = verify_files(&roster, [Ok(text.as_bytes())], None);
        verdicts.remove(0).error.unwrap_or_default()
    };
    let [old_later, old_earlier, old_end] =
        [later, earlier, end].map(|line| sign_line(line, &old_roster, &old_identity));
    assert_eq!(find_error(&[start, later, earlier, end]), "");
    assert_eq!(find_error(&[&old_earlier]), "");

    // A reader that takes the first of two equal names would see no rows.
    let repeated = later.replace("\"rows\":", "\"rows\":[],\"rows\":");
    for (lines, cause) in [
        (&[&old_later][..], "roster version before"),
        (&[start, later, earlier, &old_end], "roster version before"),
        (&[start, &repeated, earlier, end], "\"rows\" is repeated"),
    ] {
        let error = find_error(lines);
        assert!(error.contains(cause), "{cause}: {error}");
    }
}
