//! Changes of the parties, by the procedures of `docs/members.md`.

use std::fs;
use std::net::SocketAddr;

use quorate::cluster::allocate_addresses;
use quorate_client::AuditDocument;
use quorate_transport::membership::{RosterFile, read_toml_file};
use serde_json::{Value, json};

use crate::command::{run_concurrently, wait_until};
use crate::consortium::{BANKS, Consortium, DESK};
use crate::harness::{RISK_DESK, TestCluster};
use crate::members::{REFUSED_KEY, run_occurrence};

/// A consortium with default policies, a finished job `first`, and a running `series`.
#[derive(derive_more::Deref, derive_more::DerefMut)]
struct ChangingConsortium {
    #[deref]
    #[deref_mut]
    consortium: Consortium,
    /// The banks that have ever been members. Each one submits 2 to the power of its index.
    all_banks: Vec<String>,
    current_banks: Vec<String>,
    first_result: Value,
    first_occurrence: u32,
}

fn get_occurrence(result: &Value) -> u32 {
    result["job_id"].as_str().unwrap()["series@".len()..]
        .parse()
        .unwrap()
}

impl ChangingConsortium {
    fn start_series() -> Self {
        let mut this = Self {
            consortium: Consortium::create_members(),
            all_banks: Vec::new(),
            current_banks: Vec::new(),
            first_result: Value::Null,
            first_occurrence: 0,
        };
        this.start_parties();
        this.write_file("list.csv", "counterparty_id,name\nA,Ash\n");
        BANKS.into_iter().for_each(|bank| this.record_bank(bank));
        for options in ["first", "series --every 3s"] {
            (this.run_as(
                DESK,
                &format!("job create {options} --counterparties list.csv"),
            ))
            .expect_success();
        }
        run_concurrently(BANKS, |bank| {
            (this.run_as(
                bank,
                &format!("input submit first {bank}.csv --receipt {bank}.json"),
            ))
            .expect_success();
        });
        this.first_result = (this.run_as(
            DESK,
            "job result first --wait --format json --certificate first.json",
        ))
        .parse_json();
        this.first_occurrence = this.check_report(&BANKS);
        this
    }

    fn record_bank(&mut self, bank: &str) {
        let amount = 1 << self.all_banks.len();
        self.write_file(
            &format!("{bank}.csv"),
            format!("counterparty_id,exposure\nA,{amount}\n"),
        );
        self.all_banks.push(bank.to_owned());
        self.current_banks.push(bank.to_owned());
    }

    fn assert_total(&self, result: &Value, banks: &[String]) {
        let indices =
            (0..self.all_banks.len()).filter(|&index| banks.contains(&self.all_banks[index]));
        let expected: u64 = indices.map(|index| 1 << index).sum();
        assert_eq!(
            result["rows"][0]["total_exposure"],
            format!("{expected}.00"),
            "{result}"
        );
    }

    /// Checks an occurrence that carries the inputs of all banks but `submitters`, and returns its number.
    fn check_report(&self, submitters: &[&str]) -> u32 {
        let result = run_occurrence(self, submitters, DESK);
        self.assert_total(&result, &self.current_banks);
        get_occurrence(&result)
    }

    /// Checks an occurrence that carries the input which cedar has submitted before the first change.
    fn check_carrying_report(&self) -> u32 {
        let banks = self.current_banks.iter().map(String::as_str);
        self.check_report(&Vec::from_iter(banks.filter(|&bank| bank != "cedar")))
    }

    /// Gives `name` a new key, and starts its party at `address`, which then waits for a proposal.
    fn prepare_party(&mut self, name: &str, address: SocketAddr) {
        (self.run_quorate(&format!(
            "key generate {name} --address {address} --directory {name}"
        )))
        .expect_success();
        let roster = self.run_as(DESK, "roster export").expect_success();
        self.write_file(&format!("{name}/roster.toml"), roster.stdout);
        let mut options = format!("--join --listen-address {address}");
        if self.current_banks.iter().any(|bank| bank == BANKS[3]) {
            options += &format!(" --address-override {}={}", BANKS[3], self.addresses[4]);
        }
        let status = self.run_as(DESK, "roster status --json").parse_json();
        (self.create_config(name, status["fingerprint"].as_str().unwrap(), &options))
            .expect_success();
        self.start_party(name);
    }

    /// Prepares the parties of the new banks `names`, and returns the options that add them.
    fn prepare_additions(&mut self, names: &[&str]) -> String {
        for (name, address) in names.iter().zip(allocate_addresses(names.len()).unwrap()) {
            self.prepare_party(name, address);
        }
        Vec::from_iter(
            names
                .iter()
                .map(|name| format!("--add {name}/{name}.member.toml")),
        )
        .join(" ")
    }

    /// Runs a `command` that proposes a change, and returns the fingerprint.
    fn propose_change(&self, proposer: &str, command: &str) -> String {
        let output = self.run_as(proposer, command).expect_success().stdout;
        output.split_whitespace().last().unwrap().to_owned()
    }

    fn approve_change(&self, fingerprint: &str, approvers: &[impl AsRef<str> + Sync]) {
        run_concurrently(approvers, |bank| {
            wait_until("the roster file has the key of a new party", || {
                let outcome = self.run_as(bank.as_ref(), &format!("roster approve {fingerprint}"));
                let is_early = outcome.stderr.contains("the key is not in the roster");
                (!is_early).then(|| outcome.expect_success()).is_some()
            });
        });
    }

    /// Lets all banks approve, and returns once the running parties have erased all earlier stores.
    fn complete_change(&mut self, fingerprint: &str, added_banks: &[&str]) {
        self.approve_change(fingerprint, &self.current_banks);
        let status = self
            .run_as(DESK, "roster status --wait --json")
            .parse_json();
        assert_eq!(status["fingerprint"], fingerprint);
        self.approve_change(fingerprint, added_banks);
        added_banks.iter().for_each(|bank| self.record_bank(bank));
        self.wait_for_erasure(status["version"].as_u64().unwrap());
    }

    /// Waits until the running parties have one key, and no stored data outside the epoch of `version`.
    fn wait_for_erasure(&self, version: u64) {
        let current_store = format!("/data/epochs/{version}/");
        let is_old = |entry: walkdir::DirEntry| {
            let path = entry.path().to_str().unwrap();
            let has_content = entry
                .metadata()
                .is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0);
            path.ends_with("identity.key.next")
                || (has_content && path.contains("/data/") && !path.contains(&current_store))
        };
        for party in self.list_started_parties() {
            wait_until(
                &format!("{party} has only the store of version {version}"),
                || {
                    !(walkdir::WalkDir::new(self.get_path(&party))
                        .into_iter()
                        .flatten())
                    .any(is_old)
                },
            );
        }
    }

    fn copy_client_files(&self, source: &str, destination: &str) {
        fs::create_dir(self.get_path(destination)).unwrap();
        for file in ["client.toml", "roster.toml", "identity.key"] {
            fs::copy(
                self.get_path(source).join(file),
                self.get_path(destination).join(file),
            )
            .unwrap();
        }
    }

    /// Checks the first result with its audit files, and that every occurrence has an exact report, unless too few
    /// banks have submitted to it.
    fn check_history(&self) {
        let last_occurrence = self.check_carrying_report();
        assert_eq!(
            self.run_as(DESK, "job result first --format json")
                .parse_json(),
            self.first_result
        );
        (self.run_quorate(&format!(
            "audit verify first.json alder.json deodar.json --roster {DESK}/roster.toml"
        )))
        .expect_success();
        // A client can follow a change between its receipt of a proof and the writing of the document.
        let RosterFile { roster, .. } =
            read_toml_file(&self.get_path(DESK).join("roster.toml")).unwrap();
        let read_proof = |name| {
            AuditDocument::read_file(&self.get_path(name))
                .unwrap()
                .proof
        };
        let certificate = postcard::from_bytes(&read_proof("first.json")).unwrap();
        let receipt = postcard::from_bytes(&read_proof("alder.json")).unwrap();
        for document in [
            AuditDocument::from_certificate(&roster, &certificate),
            AuditDocument::from_receipt(&roster, &receipt),
        ] {
            document.verify_proof(&roster).unwrap();
        }
        run_concurrently(self.first_occurrence..last_occurrence, |number| {
            let arguments = format!("job result series@{number} --wait --format json");
            let outcome = self.run_as(DESK, &arguments);
            if outcome.stderr.contains("submitted an input; at least") {
                return;
            }
            let result = outcome.parse_json();
            let banks: Vec<String> =
                serde_json::from_value(result["included_banks"].clone()).unwrap();
            assert_eq!(banks[..3], BANKS[..3]);
            self.assert_total(&result, &banks);
        });
    }
}

/// Three banks rotate their keys, while the party of the fourth and a client of the desk are away.
fn rotate_keys(consortium: &mut ChangingConsortium) {
    consortium.copy_client_files(DESK, "absent-desk");
    consortium.copy_client_files("alder", "leaked");
    consortium.stop_party("deodar");

    let rival = consortium.propose_change(DESK, "roster propose --remove-party deodar");
    consortium.approve_change(&rival, &BANKS[..2]);
    let fingerprint = consortium.propose_change("alder", "key rotate");
    consortium.approve_change(&fingerprint, &BANKS[..3]);
    let status = consortium
        .run_as(DESK, "cluster status --json")
        .parse_json();
    let changes = status["roster"]["pending_changes"].as_array().unwrap();
    let change = changes
        .iter()
        .find(|change| change["fingerprint"] == fingerprint)
        .unwrap();
    assert_eq!(
        (changes.len(), &change["waiting_for"]),
        (2, &json!(["deodar"]))
    );
    consortium.complete_change(&fingerprint, &[]);
    (consortium.run_as("cedar", &format!("roster approve {rival}"))).expect_error(1, &rival);
    assert_ne!(
        consortium.read_file("alder/identity.key"),
        consortium.read_file("leaked/identity.key")
    );
    consortium
        .run_as("leaked", "job list")
        .expect_error(1, REFUSED_KEY);

    for bank in ["birch", "cedar"] {
        let fingerprint = consortium.propose_change(bank, "key rotate");
        consortium.complete_change(&fingerprint, &[]);
    }
    consortium.start_party("deodar");
    consortium.wait_for_erasure(3);
    assert_eq!(
        consortium
            .run_as("absent-desk", "job result first --format json")
            .parse_json(),
        consortium.first_result
    );
    (consortium.run_as("cedar", "cluster status --safe-to-stop --wait")).expect_success();
}

/// A bank loses its machine with its key.
fn replace_lost_key(consortium: &mut ChangingConsortium) {
    consortium.kill_party("cedar");
    fs::remove_dir_all(consortium.get_path("cedar")).unwrap();
    let address = consortium.addresses[2];
    consortium.prepare_party("cedar", address);
    let fingerprint =
        consortium.propose_change("alder", "roster propose --rekey cedar/cedar.member.toml");
    consortium.approve_change(&fingerprint, &["alder", "birch", "deodar"]);
    consortium
        .run_as(DESK, "roster status --wait")
        .expect_success();
    consortium.complete_change(&fingerprint, &[]);
    consortium.check_carrying_report();
}

/// The desk loses its key, which changes no party.
fn replace_desk_key(consortium: &ChangingConsortium) {
    fs::rename(consortium.get_path(DESK), consortium.get_path("lost-desk")).unwrap();
    (consortium.run_quorate(&format!(
        "key generate {DESK} --no-party --directory {DESK}"
    )))
    .expect_success();
    let command = format!("roster propose --rekey {DESK}/{DESK}.member.toml");
    let fingerprint = consortium.propose_change("alder", &command);
    consortium.approve_change(&fingerprint, &consortium.current_banks);
    (consortium.run_as("alder", "roster status --wait")).expect_success();
    let roster = consortium.run_as("alder", "roster export").expect_success();
    consortium.write_file(&format!("{DESK}/roster.toml"), roster.stdout);
    (consortium.create_config(DESK, &fingerprint, "")).expect_success();
    (consortium.run_as("lost-desk", "job result first")).expect_error(1, REFUSED_KEY);
}

/// Ten banks join with parties, which makes the randomness dealt. Then those parties leave.
fn cross_13_parties(consortium: &mut ChangingConsortium) {
    let names = Vec::from_iter((5..=14).map(|number| format!("new-{number:02}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let additions = consortium.prepare_additions(&names);
    let fingerprint = consortium.propose_change(DESK, &format!("roster propose {additions}"));
    consortium.complete_change(&fingerprint, &names);
    consortium.check_carrying_report();
    let removals = names.join(" --remove-party ");
    let command = format!("roster propose --remove-party {removals}");
    let fingerprint = consortium.propose_change(DESK, &command);
    consortium.complete_change(&fingerprint, &[]);
    names.iter().for_each(|bank| consortium.wait_for_exit(bank));
}

/// Two banks replace one that is gone for good, t rises, and every party crashes after the last approval.
fn replace_absent_bank(consortium: &mut ChangingConsortium) {
    consortium.kill_party("deodar");
    let added_banks = ["elm", "fir"];
    let additions = consortium.prepare_additions(&added_banks);
    let fingerprint = consortium.propose_change(
        DESK,
        &format!("roster propose {additions} --remove deodar --threshold 2"),
    );
    consortium.current_banks.retain(|bank| bank != "deodar");
    let output = consortium
        .run_as("alder", &format!("roster approve {fingerprint}"))
        .expect_success()
        .stdout;
    for expected in [
        "add a party of elm",
        "threshold from 1 to 2",
        "with and without",
    ] {
        assert!(output.contains(expected), "{output}");
    }
    consortium.approve_change(&fingerprint, &BANKS[1..3]);
    for party in consortium.list_started_parties() {
        consortium.kill_party(&party);
        consortium.start_party(&party);
    }
    consortium.complete_change(&fingerprint, &added_banks);
    consortium
        .run_as("deodar", "job list")
        .expect_error(1, REFUSED_KEY);
    consortium.check_carrying_report();
}

/// The last of the first parties leave, and t falls. Their banks stay.
fn replace_first_parties(consortium: &mut ChangingConsortium) {
    let added_banks = ["gum", "hazel"];
    let additions = consortium.prepare_additions(&added_banks);
    let removals = "--remove-party alder --remove-party birch --remove-party cedar";
    let fingerprint =
        consortium.propose_change("elm", &format!("roster propose {additions} {removals}"));
    consortium.complete_change(&fingerprint, &added_banks);
    BANKS[..3]
        .iter()
        .for_each(|bank| consortium.wait_for_exit(bank));
}

fn replace_every_party(crosses_13_parties: bool) {
    let consortium = &mut ChangingConsortium::start_series();
    rotate_keys(consortium);
    replace_lost_key(consortium);
    replace_absent_bank(consortium);
    if crosses_13_parties {
        cross_13_parties(consortium);
    }
    replace_desk_key(consortium);
    replace_first_parties(consortium);
    consortium.check_history();
}

#[test]
#[ignore = "second tier"]
fn a_series_with_default_policies_outlasts_the_replacement_of_every_party() {
    replace_every_party(false);
}

#[test]
#[ignore = "starts 15 parties"]
fn exhaustive_a_series_also_crosses_13_parties_in_both_directions() {
    replace_every_party(true);
}

#[test]
#[ignore = "second tier"]
fn a_silent_bank_blocks_no_change_with_an_expired_or_dropped_input_and_can_return() {
    let consortium = &mut ChangingConsortium::start_series();
    let complete_without_deodar = |fingerprint: &str, version| {
        consortium.approve_change(fingerprint, &BANKS[..3]);
        consortium.wait_for_erasure(version);
    };
    let return_as_deodar = |fingerprint: &str| {
        (consortium.run_as("deodar", "input submit series deodar.csv"))
            .expect_error(1, "roster approve");
        consortium.approve_change(fingerprint, &["deodar"]);
        consortium.check_report(&BANKS);
    };
    let command = "roster propose --rekey next/alder.member.toml --drop-unapproved-inputs";
    (consortium.run_quorate("key generate alder --bank --directory next")).expect_success();
    fs::copy(
        consortium.get_path("next/identity.key"),
        consortium.get_path("alder/identity.key.next"),
    )
    .unwrap();
    let fingerprint = consortium.propose_change("birch", command);
    complete_without_deodar(&fingerprint, 1);
    return_as_deodar(&fingerprint);

    (consortium.run_as(DESK, "job amend series --max-input-age 2s")).expect_success();
    let fingerprint = consortium.propose_change("birch", "key rotate");
    complete_without_deodar(&fingerprint, 2);
    return_as_deodar(&fingerprint);
}

#[test]
#[ignore = "second tier"]
fn lists_of_several_chunks_move_with_an_open_and_a_finished_job() {
    let cluster = TestCluster::start_cluster("--parties 4");
    // 10 MB take two chunks.
    for id in ["finished", "open"] {
        let rows = (0..5000).map(|number| format!("C{number},{id}-{number:02000}\n"));
        let list = "counterparty_id,name\n".to_owned() + &String::from_iter(rows);
        cluster.write_file(&format!("{id}.csv"), &list);
    }
    cluster.write_file("input.csv", "counterparty_id,exposure\nC0,1\nC4999,2\n");
    let submit_input = |id: &str, bank: usize| {
        let arguments = format!("input submit {id} input.csv");
        (cluster.run_as(format!("bank-0{bank}"), &arguments)).expect_success();
    };
    let fetch_rows = |id: &str| {
        let arguments = format!("job result {id} --wait --format csv --columns name");
        (cluster.run_as(RISK_DESK, &arguments).expect_success()).stdout
    };
    run_concurrently([("finished", 4), ("open", 3)], |(id, bank_count)| {
        let arguments = format!("job create {id} --counterparties {id}.csv --top 2 --deadline 1h");
        cluster.run_as(RISK_DESK, &arguments).expect_success();
        run_concurrently(1..=bank_count, |bank| submit_input(id, bank));
    });
    let finished_rows = fetch_rows("finished");

    (cluster.run_quorate("cluster change cluster --rekey bank-02")).expect_success();
    for bank in 1..=4 {
        let path = (cluster.get_directory()).join(format!("bank-0{bank}/data/content"));
        wait_until("the first store is erased", || !path.exists());
    }
    submit_input("open", 4);
    assert_eq!(fetch_rows("finished"), finished_rows);
    let rows = fetch_rows("open");
    for expected in [&format!("open-{:02000}", 4999), "8.00", "4.00"] {
        assert!(rows.contains(expected), "{rows}");
    }
}

#[test]
#[ignore = "second tier"]
fn safe_to_stop_names_its_own_party_after_a_change_that_shifts_the_indices() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let roster_path = cluster.get_directory().join("roster.toml");
    let first_roster = fs::read(&roster_path).unwrap();
    (cluster.run_quorate("cluster change cluster --remove-party bank-01")).expect_success();
    let check_party = |name: &str| {
        fs::write(&roster_path, &first_roster).unwrap();
        cluster.run_as(RISK_DESK, &format!("cluster status --safe-to-stop {name}"))
    };
    check_party("bank-01").expect_error(2, "do not stop a removed party");
    let stdout = check_party("bank-04").stdout;
    assert!(stdout.contains("NOT safe to stop bank-04"), "{stdout}");
}
