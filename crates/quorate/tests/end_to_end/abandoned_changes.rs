//! A cluster that restores all its files, while one member keeps the later changes of the roster.

use quorate::cluster::allocate_addresses;

use crate::command::wait_until;
use crate::consortium::{BANKS, Consortium, DESK};
use crate::disaster_recovery::{create_job, finish_job, run_script, verify_result};
use crate::restored_epochs::{apply_change, restart_after, start_with_report, wait_for_erasure};

const ADDITION: &str = "--add elm/elm.member.toml --remove-party deodar";
const DIRECTORIES: &str = "alder birch cedar deodar state";

/// Runs `change_roster`, restores the files of the first members from before it, and finishes the job `later`.
fn abandon_changes(change_roster: impl FnOnce(&mut Consortium)) -> Consortium {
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

fn add_party(consortium: &mut Consortium) {
    let address = allocate_addresses(1).unwrap()[0];
    let command = format!("key generate elm --address {address} --directory elm");
    consortium.run_quorate(&command).expect_success();
    run_script(consortium, "elm", "cp ../alder/roster.toml .");
    let overridden = consortium.addresses[4];
    let options =
        format!("--join --listen-address {address} --address-override deodar={overridden}");
    (consortium.create_config("elm", &consortium.fingerprint, &options)).expect_success();
    consortium.start_party("elm");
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

#[test]
#[ignore = "second tier"]
#[should_panic(expected = "the intact store is erased")]
fn a_party_without_its_quorum_keeps_its_store_despite_an_abandoned_retirement() {
    let consortium = &mut abandon_changes(|consortium| {
        add_party(consortium);
        let roster = consortium.run_as(DESK, "roster export").expect_success();
        consortium.write_file("abandoned.toml", roster.stdout);
    });
    restart_after(consortium, "", &[]);
    run_script(consortium, "alder", "cp ../abandoned.toml roster.toml");
    consortium.start_party("elm");
    consortium.start_party("alder");
    let path = consortium.get_path("alder/data/records.log");
    wait_until("alder has handled the retirement", || {
        let log = consortium.read_file("alder/party.log");
        !path.exists() || log.contains("the restored store of a retired epoch is kept")
    });
    assert!(path.exists(), "the intact store is erased");
}
