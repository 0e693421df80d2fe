//! A cluster that restores all its files, while one member keeps the later changes of the roster.

use std::time::{Duration, Instant};

use quorate::cluster::allocate_addresses;

use crate::command::wait_until;
use crate::consortium::{BANKS, Consortium, DESK};
use crate::disaster_recovery::{create_job, finish_job, run_script, verify_result};
use crate::restored_epochs::{
    apply_change, restart_after, start_with_report, wait_for_erasure, wait_for_erasure_attempt,
};

const ADDITION: &str = "--add elm/elm.member.toml --remove-party deodar";
/// How long a store must outlast an abandoned retirement.
pub const OBSERVATION_TIME: Duration = Duration::from_secs(15);
const DIRECTORIES: &str = "alder birch cedar deodar state";

/// Runs `change_roster`, restores the files of the first members from before it, and finishes the job `later`.
pub fn abandon_changes(change_roster: impl FnOnce(&mut Consortium)) -> Consortium {
    let mut consortium = start_with_report();
    restart_after(&mut consortium, "", &[]);
    let script = format!("mkdir copies; cp -a {DIRECTORIES} {DESK} copies");
    run_script(&consortium, ".", &script);
    consortium.start_parties();
    change_roster(&mut consortium);
    restart_after(&mut consortium, "", &[]);
    let script = format!("mv {DESK} abandoned; rm -r {DIRECTORIES}; mv copies/* .");
    run_script(&consortium, ".", &script);
    consortium.start_parties();
    create_job(&consortium, "later");
    finish_job(&consortium, "later", 2);
    consortium
}

#[test]
#[ignore = "second tier"]
fn a_client_with_abandoned_changes_of_the_parties_erases_no_store() {
    let consortium = &abandon_changes(|consortium| {
        add_party(consortium);
        apply_change(consortium, "--remove-party elm", &BANKS);
        consortium.run_as(DESK, "key rotate").expect_success();
    });
    let has_store = |bank: &str| consortium.get_path(bank).join("data/records.log").exists();
    wait_until("a party has handled the upload", || {
        consortium.run_quorate("job list --config abandoned/client.toml --timeout 2s");
        BANKS[..3].iter().any(|bank| {
            let log = consortium.read_file(&format!("{bank}/party.log"));
            !has_store(bank) || log.contains("ignoring a change of the parties")
        })
    });
    assert!(BANKS[..3].iter().all(|bank| has_store(bank)));
    verify_result(consortium, "later", 2);
}

/// Creates the files of `bank`, and starts its party, which waits for a proposal.
pub fn start_joining_party(consortium: &mut Consortium, bank: &str) {
    let address = allocate_addresses(1).unwrap()[0];
    let command = format!("key generate {bank} --address {address} --directory {bank}");
    consortium.run_quorate(&command).expect_success();
    run_script(consortium, bank, "cp ../alder/roster.toml .");
    let overridden = consortium.addresses[4];
    let options =
        format!("--join --listen-address {address} --address-override deodar={overridden}");
    (consortium.create_config(bank, &consortium.fingerprint, &options)).expect_success();
    consortium.start_party(bank);
}

pub fn add_party(consortium: &mut Consortium) {
    start_joining_party(consortium, "elm");
    apply_change(consortium, ADDITION, &BANKS);
    consortium.wait_for_exit("deodar");
    wait_for_erasure(consortium, &BANKS[..3]);
}

#[test]
#[ignore = "second tier"]
fn a_repeated_change_moves_all_results_although_its_added_party_has_the_abandoned_retirement() {
    let consortium = &mut abandon_changes(add_party);
    consortium.start_party("elm");
    apply_change(consortium, ADDITION, &BANKS);
    wait_for_erasure(consortium, &BANKS[..3]);
    verify_result(consortium, "report", 1);
    verify_result(consortium, "later", 2);
}

pub fn export_roster(consortium: &Consortium, path: &str) {
    let roster = consortium.run_as(DESK, "roster export").expect_success();
    consortium.write_file(path, roster.stdout);
}

/// Stops all parties, and starts the added one and those of `banks` with the abandoned roster.
pub fn start_with_abandoned_roster(banks: &[&str]) -> Consortium {
    let mut consortium = abandon_changes(|consortium| {
        add_party(consortium);
        export_roster(consortium, "abandoned.toml");
    });
    restart_after(&mut consortium, "", &[]);
    consortium.start_party("elm");
    for bank in banks {
        run_script(&consortium, bank, "cp ../abandoned.toml roster.toml");
        consortium.start_party(bank);
    }
    consortium
}

#[test]
#[ignore = "second tier"]
fn a_party_without_its_quorum_keeps_its_store_despite_an_abandoned_retirement() {
    let consortium = &start_with_abandoned_roster(&["alder"]);
    assert!(wait_for_erasure_attempt(consortium, "alder", "alder"));
}

#[test]
#[ignore = "second tier"]
fn parties_that_complete_the_quorum_of_an_abandoned_epoch_keep_their_stores() {
    let consortium = &start_with_abandoned_roster(&BANKS[..2]);
    let has_store = |bank: &&str| consortium.get_path(bank).join("data/records.log").exists();
    let started_at = Instant::now();
    wait_until("a store is erased, or the observation ends", || {
        !BANKS[..2].iter().all(has_store) || started_at.elapsed() > OBSERVATION_TIME
    });
    assert!(
        BANKS[..2].iter().all(has_store),
        "the intact store is erased"
    );
}

#[test]
#[ignore = "second tier"]
fn a_party_that_an_abandoned_change_removes_keeps_its_store() {
    let consortium = &start_with_abandoned_roster(&["deodar"]);
    assert!(
        wait_for_erasure_attempt(consortium, "deodar", "state"),
        "the intact store is erased"
    );
}
