//! Changes of the members that run no party.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};

use crate::command::{run_concurrently, wait_until};
use crate::consortium::{BANKS, Consortium, DESK};
use crate::harness::TestCluster;
use crate::http_server::TestServer;

pub const REFUSED_KEY: &str = "does not accept this identity key";

/// Proposes a change with `options`, which three banks approve. Returns its fingerprint.
pub fn change_roster(consortium: &Consortium, options: &str) -> String {
    let change =
        (consortium.run_as(BANKS[0], &format!("roster propose --json {options}"))).parse_json();
    let fingerprint = change["fingerprint"].as_str().unwrap();
    for (index, bank) in BANKS[..3].iter().enumerate() {
        let status = consortium.run_as(bank, "roster status --json").parse_json();
        assert_eq!(
            status["pending_changes"][0]["waiting_for"],
            json!(BANKS[index..])
        );
        (consortium.run_as(bank, &format!("roster approve {fingerprint}"))).expect_success();
    }
    let status = consortium
        .run_as(BANKS[0], "roster status --wait --json")
        .parse_json();
    assert_eq!(status["fingerprint"], fingerprint);
    fingerprint.to_owned()
}

/// Gives `name` a key in `directory`, proposes it with `option`, and configures it. Returns the roster's fingerprint.
fn admit_key(
    consortium: &Consortium,
    directory: &str,
    (name, role): (&str, &str),
    option: &str,
) -> String {
    (consortium.run_quorate(&format!(
        "key generate {name} {role} --directory {directory}"
    )))
    .expect_success();
    let fingerprint = change_roster(
        consortium,
        &format!("{option} {directory}/{name}.member.toml"),
    );
    let roster = consortium
        .run_as(BANKS[0], "roster export")
        .expect_success();
    consortium.write_file(&format!("{directory}/roster.toml"), roster.stdout);
    consortium
        .create_config(directory, &fingerprint, "")
        .expect_success();
    fingerprint
}

/// Returns the result of the first later occurrence to which all `banks` submit in time.
pub fn run_occurrence(consortium: &Consortium, banks: &[&str], recipient: &str) -> Value {
    loop {
        let status = consortium
            .run_as(recipient, "job status series --json")
            .parse_json();
        let number: u32 = status["id"].as_str().unwrap()["series@".len()..]
            .parse()
            .unwrap();
        let (id, is_late) = (format!("series@{}", number + 1), AtomicBool::new(false));
        run_concurrently(banks, |bank| {
            wait_until("the occurrence opens", || {
                let outcome = consortium.run_as(bank, &format!("input submit {id} {bank}.csv"));
                let has_cause = |cause| outcome.stderr.contains(cause);
                if has_cause("has not opened") {
                    return false;
                }
                match has_cause("is closed") || has_cause("before this bank joined") {
                    true => is_late.store(true, Ordering::Relaxed),
                    false => drop(outcome.expect_success()),
                }
                true
            });
        });
        if !is_late.into_inner() {
            return (consortium
                .run_as(recipient, &format!("job result {id} --wait --format json")))
            .parse_json();
        }
    }
}

#[test]
#[ignore = "second tier"]
fn a_series_with_default_policies_outlasts_every_change_of_the_members_without_a_party() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    consortium.write_file("list.csv", "counterparty_id,name\nA,Ash\n");
    for (bank, amount) in BANKS.into_iter().zip([1; 4]).chain([("elm", 100)]) {
        consortium.write_file(
            &format!("{bank}.csv"),
            format!("counterparty_id,exposure\nA,{amount}\n"),
        );
    }
    consortium.edit_file("alder/client.toml", "[policy]", "# reviewed\n[policy]");
    for options in ["first", "series --every 3s"] {
        (consortium.run_as(
            DESK,
            &format!("job create {options} --counterparties list.csv"),
        ))
        .expect_success();
    }
    for bank in BANKS {
        (consortium.run_as(
            bank,
            &format!("input submit first {bank}.csv --receipt {bank}.json"),
        ))
        .expect_success();
    }
    let first = consortium
        .run_as(
            DESK,
            "job result first --wait --format json --certificate first.json",
        )
        .parse_json();
    let get_total = |result: Value| result["rows"][0]["total_exposure"].clone();
    assert_eq!(get_total(run_occurrence(&consortium, &BANKS, DESK)), "4.00");

    // The party and the client of deodar miss the next three changes.
    consortium.stop_party("deodar");
    admit_key(&consortium, "elm", ("elm", "--bank"), "--add");
    let banks = ["alder", "birch", "cedar", "elm"];
    assert_eq!(
        get_total(run_occurrence(&consortium, &banks, DESK)),
        "104.00"
    );
    let copy_elm = |name: &str| {
        fs::create_dir(consortium.get_path(name)).unwrap();
        for file in ["client.toml", "roster.toml", "identity.key"] {
            fs::copy(
                consortium.get_path("elm").join(file),
                consortium.get_path(name).join(file),
            )
            .unwrap();
        }
    };
    ["leaked", "crashed"].into_iter().for_each(copy_elm);
    consortium.run_as("elm", "key rotate").expect_success();
    consortium
        .run_as("leaked", "job list")
        .expect_error(1, REFUSED_KEY);
    // These are the files after a crash between the proposal and its outcome.
    fs::copy(
        consortium.get_path("elm/identity.key"),
        consortium.get_path("crashed/identity.key.next"),
    )
    .unwrap();
    consortium.run_as("crashed", "key rotate").expect_success();
    assert_eq!(
        consortium.read_file("crashed/identity.key"),
        consortium.read_file("elm/identity.key")
    );

    let fingerprint = admit_key(
        &consortium,
        "supervisor",
        ("supervisor", "--no-party"),
        "--add",
    );
    let status = consortium
        .run_as("deodar", "roster status")
        .expect_success()
        .stdout;
    assert!(
        status.contains("has not approved version 1") && status.contains("with and without elm"),
        "{status}"
    );
    (consortium.run_as(
        DESK,
        "job create partial --min-banks 4 --counterparties list.csv",
    ))
    .expect_success();
    (consortium.run_as("deodar", "input submit partial deodar.csv"))
        .expect_error(1, "`min_bank_count` is 5");
    for bank in ["deodar", "elm"] {
        (consortium.run_as(bank, &format!("roster approve {fingerprint}"))).expect_success();
    }
    assert!(
        consortium
            .read_file("alder/client.toml")
            .contains("# reviewed")
    );
    (consortium.run_as(
        DESK,
        &format!("job amend series --recipient {DESK} --recipient supervisor"),
    ))
    .expect_success();
    run_occurrence(&consortium, &banks[..3], DESK);
    let result = run_occurrence(&consortium, &banks[..3], "supervisor");
    assert_eq!(result["stale_banks"], json!(["deodar", "elm"]));
    assert_eq!(get_total(result), "104.00");

    consortium.start_party("deodar");
    (consortium.run_as("alder", "cluster status --safe-to-stop --wait")).expect_success();
    consortium.stop_party("alder");
    change_roster(&consortium, "--remove elm");
    consortium
        .run_as("elm", "job list")
        .expect_error(1, REFUSED_KEY);
    admit_key(&consortium, "new-desk", (DESK, "--no-party"), "--rekey");
    consortium
        .run_as(DESK, "job result first")
        .expect_error(1, REFUSED_KEY);
    assert_eq!(
        consortium
            .run_as("new-desk", "job result first --format json")
            .parse_json(),
        first
    );
    (consortium.run_as("new-desk", "job amend series --max-input-age 30d")).expect_success();
    assert_eq!(
        get_total(run_occurrence(&consortium, &BANKS, "new-desk")),
        "4.00"
    );
    (consortium.run_quorate("audit verify first.json alder.json --roster new-desk/roster.toml"))
        .expect_success();
}

#[test]
#[ignore = "second tier"]
fn a_local_cluster_changes_its_members_under_running_servers() {
    let cluster = TestCluster::start_cluster("--parties 4 --banks 5 --latency-ms 1-5");
    let [bank, removed_bank] =
        ["bank-01", "bank-05"].map(|name| TestServer::start_server(&cluster, name));
    removed_bank
        .call_api("GET /v1/cluster", "")
        .expect_success();
    // The server reads the new key without a restart.
    cluster.run_as("bank-05", "key rotate").expect_success();
    removed_bank.call_api("GET /v1/jobs", "").expect_success();
    cluster.kill_banks([4]);
    fs::remove_dir_all(cluster.get_directory().join("bank-04")).unwrap();
    fs::remove_file(cluster.get_directory().join("risk-desk/identity.key")).unwrap();
    let change_members =
        |options: &str| cluster.run_quorate(&format!("cluster change cluster {options}"));
    change_members("--add-bank bank-06 --remove nobody")
        .expect_error(2, "\"nobody\" is not a member");
    change_members("--add-bank ../bank-06").expect_error(2, "member name");
    assert!(!cluster.get_directory().join("bank-06").exists());
    change_members("--rekey risk-desk").expect_success();
    for _ in 0..2 {
        change_members("--add-bank bank-06 --add-client supervisor --remove bank-05")
            .expect_success();
    }
    // The second request starts with the chain that lacks the key.
    for _ in 0..2 {
        removed_bank
            .call_api("GET /v1/jobs", "")
            .expect_error(403, "forbidden", REFUSED_KEY);
    }
    change_members("--add-client bank-05").expect_error(2, "repeats the name");

    cluster.write_file("list.csv", "counterparty_id,name\nA,Ash\n");
    cluster.write_file("input.csv", "counterparty_id,exposure\nA,1\n");
    (cluster.run_as(
        "risk-desk",
        "job create job --counterparties list.csv --recipient supervisor",
    ))
    .expect_success();
    cluster
        .run_as("bank-06", "input submit job input.csv")
        .expect_success();
    bank.call_api("PUT /v1/jobs/job/input", "counterparty_id,exposure\nA,1\n")
        .expect_success();

    let change = bank
        .call_api("POST /v1/roster/propose", r#"{"remove": ["bank-06"]}"#)
        .parse_json();
    let fingerprint = change["fingerprint"].as_str().unwrap();
    let approved = bank.call_api(
        &format!("POST /v1/roster/approve?fingerprint={fingerprint}"),
        "",
    );
    assert_eq!(approved.parse_json(), json!([change]));
    let roster = bank.call_api("GET /v1/cluster", "").parse_json()["roster"].take();
    assert_eq!(
        (
            &roster["version"],
            &roster["pending_changes"][0]["missing_approval_count"]
        ),
        (&json!(3), &json!(2))
    );
    bank.call_api("GET /v1/roster?wait=true&timeout=1s", "")
        .expect_error(504, "timeout", "");
    let metrics = [
        "roster_version",
        "member_count",
        "bank_count",
        "roster_proposal_count",
    ];
    assert_eq!(
        metrics.map(|name| cluster.get_metric(1, name)),
        [3.0, 7.0, 5.0, 1.0]
    );
    bank.call_api("POST /v1/roster/withdraw", "")
        .expect_success();
    assert_eq!(
        bank.call_api("GET /v1/roster?wait=true", "").parse_json()["pending_changes"],
        json!([])
    );
}

#[test]
#[ignore = "second tier"]
fn the_approval_of_a_lapsed_proposal_accepts_no_recipient_of_the_same_name() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    consortium.write_file("list.csv", "counterparty_id,name\nA,Ash\n");
    consortium.write_file("input.csv", "counterparty_id,exposure\nA,1\n");
    let run_as_deodar = |command: &str| consortium.run_as("deodar", command);
    (consortium.run_quorate("key generate supervisor --no-party --directory lapsed"))
        .expect_success();
    let change =
        run_as_deodar("roster propose --json --add lapsed/supervisor.member.toml").parse_json();
    let lapsed = change["fingerprint"].as_str().unwrap();
    run_as_deodar(&format!("roster approve {lapsed}")).expect_success();
    run_as_deodar("roster withdraw").expect_success();

    let fingerprint = admit_key(&consortium, "other", ("supervisor", "--no-party"), "--add");
    (consortium.run_as(
        DESK,
        "job create job --counterparties list.csv --recipient supervisor",
    ))
    .expect_success();
    run_as_deodar("input submit job input.csv").expect_error(1, "`recipients`");
    run_as_deodar(&format!("roster approve {fingerprint}")).expect_success();
    run_as_deodar("input submit job input.csv").expect_success();
}

#[test]
#[ignore = "second tier"]
fn a_bank_whose_party_has_followed_an_addition_still_requires_all_banks() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    consortium.write_file("list.csv", "counterparty_id,name\nA,Ash\n");
    consortium.write_file("input.csv", "counterparty_id,exposure\nA,1\n");
    // The quorum then needs the party of deodar, whose client does not approve.
    consortium.stop_party("cedar");
    admit_key(&consortium, "elm", ("elm", "--bank"), "--add");
    (consortium.run_as(
        DESK,
        "job create partial --min-banks 4 --counterparties list.csv",
    ))
    .expect_success();
    (consortium.run_as("deodar", "input submit partial input.csv"))
        .expect_error(1, "`min_bank_count` is 5");
}
