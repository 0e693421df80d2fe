//! The procedures for backups, lost disks and a new cluster, around a change of the roster.

use std::fs;
use std::time::Instant;

use quorate_protocol::host::has_stored_retirement;

use crate::abandoned_changes::{OBSERVATION_TIME, start_joining_party};
use crate::command::{run_concurrently, wait_until};
use crate::consortium::{BANKS, Consortium, DESK};
use crate::disaster_recovery::{
    STATE_DIRECTORIES, assert_no_quorum, create_job, finish_job, list_code_blocks, run_script,
    verify_result,
};
use crate::harness::{RISK_DESK, TestCluster};
use crate::members::REFUSED_KEY;

/// Returns a running consortium with the finished job `report`, and with a copy of each first roster file.
pub fn start_with_report() -> Consortium {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    create_job(&consortium, "report");
    finish_job(&consortium, "report", 1);
    (consortium.run_as("alder", "cluster status --safe-to-stop --wait")).expect_success();
    run_at_banks(&consortium, "cp roster.toml first.roster");
    consortium
}

fn run_at_banks(consortium: &Consortium, script: &str) {
    (BANKS.iter()).for_each(|bank| run_script(consortium, bank, script));
}

/// Runs `script` in the state directories of all parties, which are stopped meanwhile, and starts those of `banks`.
pub fn restart_after(consortium: &mut Consortium, script: &str, banks: &[&str]) {
    for party in consortium.list_started_parties() {
        consortium.kill_party(&party);
    }
    (STATE_DIRECTORIES.iter()).for_each(|directory| run_script(consortium, directory, script));
    banks.iter().for_each(|bank| consortium.start_party(bank));
}

fn back_up_data(consortium: &mut Consortium, banks: &[&str]) {
    restart_after(consortium, "cp -a data backup", banks);
    (consortium.run_as(DESK, "cluster status --wait")).expect_success();
}

pub fn apply_change(consortium: &Consortium, options: &str, approvers: &[&str]) {
    let proposal = (DESK, &*format!("roster propose {options}"));
    approve_proposal(consortium, proposal, approvers);
}

/// Runs a `command` that prints the fingerprint of its proposal, and waits until that is in effect.
pub fn approve_proposal(
    consortium: &Consortium,
    (proposer, command): (&str, &str),
    approvers: &[&str],
) {
    let output = consortium.run_as(proposer, command).expect_success();
    let fingerprint = output.stdout.split_whitespace().last().unwrap();
    run_concurrently(approvers, |bank| {
        (consortium.run_as(bank, &format!("roster approve {fingerprint}"))).expect_success();
    });
    (consortium.run_as(DESK, "roster status --wait")).expect_success();
}

/// Removes the last party, and waits until all have erased the first epoch.
fn remove_last_party(consortium: &mut Consortium) {
    apply_change(consortium, "--remove-party deodar", &BANKS);
    consortium.wait_for_exit("deodar");
    wait_for_erasure(consortium, &STATE_DIRECTORIES);
}

pub fn wait_for_erasure(consortium: &Consortium, state_directories: &[&str]) {
    wait_until("the first stores are erased", || {
        let has_log = |name: &&str| consortium.get_path(name).join("data/records.log").exists();
        !state_directories.iter().any(has_log)
    });
}

/// Replaces the lost key of the last party. The retirement waits for that bank's approval, which its open input needs.
fn start_unretired_change(consortium: &mut Consortium) {
    create_job(consortium, "open");
    (consortium.run_as("deodar", "input submit open input.csv")).expect_success();
    back_up_data(consortium, &BANKS[..3]);
    let address = consortium.addresses[3];
    let command = format!("key generate deodar --address {address} --directory next");
    consortium.run_quorate(&command).expect_success();
    apply_change(consortium, "--rekey next/deodar.member.toml", &BANKS[..3]);
    (consortium.run_as(DESK, "cluster status --wait")).expect_success();
}

pub fn accept_data_loss(consortium: &mut Consortium, banks: &[&str]) {
    for bank in banks {
        consortium.kill_party(bank);
        let command = format!("party accept-data-loss --config {bank}/party.toml");
        consortium.run_quorate(&command).expect_success();
        consortium.start_party(bank);
    }
}

#[test]
#[ignore = "second tier"]
fn the_one_state_file_can_be_moved_and_deleted_after_a_change_of_the_parties() {
    let consortium = &mut start_with_report();
    remove_last_party(consortium);
    for bank in &BANKS[..3] {
        let path = format!("{bank}/party.toml");
        consortium.edit_file(&path, "\"party.state\"", "\"volume/party.state\"");
    }
    let script = "mkdir volume; mv party.state volume";
    restart_after(consortium, script, &BANKS[..3]);
    verify_result(consortium, "report", 1);
    restart_after(consortium, "rm volume/party.state", &BANKS[..3]);
    assert_no_quorum(consortium, "other");
}

#[test]
#[ignore = "second tier"]
fn a_party_starts_with_an_unwritable_chain_file_and_settings_for_a_later_roster() {
    let consortium = &mut start_with_report();
    remove_last_party(consortium);
    run_at_banks(consortium, "cp first.roster roster.toml");
    let table = "[membership.address_overrides]";
    let settings = format!("[engine]\ncommittee_size = 5\n{table}\nproposed = '127.0.0.1:9'");
    consortium.edit_file("birch/party.toml", table, &settings);
    let script = "rm party.state.chain; mkdir party.state.tmp";
    restart_after(consortium, script, &BANKS[..3]);
    verify_result(consortium, "report", 1);
}

#[test]
#[ignore = "second tier"]
fn the_files_of_a_retired_cluster_neither_erase_nor_block_a_new_one() {
    let consortium = &mut start_with_report();
    remove_last_party(consortium);
    let [_, deletion] = list_code_blocks("Starting a new cluster")[..] else {
        panic!("expected two code blocks");
    };
    restart_after(consortium, deletion, &[]);
    for member in BANKS.into_iter().chain([DESK]) {
        let script = "mkdir retired; mv identity.key *.toml retired";
        run_script(consortium, member, script);
    }
    fs::remove_file(consortium.get_path("roster.toml")).unwrap();
    consortium.create_files();
    consortium.start_parties();
    create_job(consortium, "report");
    finish_job(consortium, "report", 2);

    // This party has the absolute paths of `--state-directory`, and no role in the retired cluster.
    let command = "party run --config deodar/retired/party.toml";
    consortium.run_quorate(command).expect_error(1, "is locked");
    consortium.stop_party("deodar");
    (consortium.run_quorate(command)).expect_error(1, "another party or another cluster");
    assert!(consortium.get_path("state/data/records.log").exists());
    consortium.start_party("deodar");
    remove_last_party(consortium);
    verify_result(consortium, "report", 2);
}

#[test]
#[ignore = "second tier"]
fn new_stores_whose_loss_is_accepted_copy_the_intact_previous_epoch() {
    let consortium = &mut start_with_report();
    start_unretired_change(consortium);
    restart_after(consortium, "rm -rf data/epochs", &BANKS[..3]);
    accept_data_loss(consortium, &BANKS[..2]);
    verify_result(consortium, "report", 1);
}

#[test]
#[ignore = "second tier"]
fn backups_from_before_an_unretired_change_are_handed_over_again() {
    let consortium = &mut start_with_report();
    start_unretired_change(consortium);
    restart_after(consortium, "rm -r data; mv backup data", &BANKS[..3]);
    accept_data_loss(consortium, &BANKS[..2]);
    verify_result(consortium, "report", 1);
}

#[test]
#[ignore = "second tier"]
fn backups_of_a_retired_epoch_are_refused_and_recovered_by_the_named_steps() {
    let consortium = &mut start_with_report();
    back_up_data(consortium, &BANKS);
    remove_last_party(consortium);
    restart_after(consortium, "rm -r data; cp -a backup data", &BANKS[..3]);
    assert_no_quorum(consortium, "other");
    consortium.kill_party("alder");
    (consortium.run_quorate("party accept-data-loss --config alder/party.toml"))
        .expect_error(1, "delete alder/party.state.chain");

    run_at_banks(consortium, &format!("cp ../{DESK}/roster.toml ."));
    let script = "rm -r party.state.chain data; cp -a backup data";
    restart_after(consortium, script, &BANKS);
    accept_data_loss(consortium, &BANKS[..2]);
    verify_result(consortium, "report", 1);
}

#[test]
#[ignore = "second tier"]
fn backups_from_between_the_seal_and_the_retirement_are_refused_and_recovered() {
    let consortium = &mut start_with_report();
    start_unretired_change(consortium);
    restart_after(consortium, "rm -r backup; cp -a data backup", &BANKS[..3]);
    (consortium.run_as(DESK, "job cancel open")).expect_success();
    wait_for_erasure(consortium, &BANKS[..3]);
    restart_after(consortium, "rm -r data; cp -a backup data", &BANKS[..3]);
    assert_no_quorum(consortium, "other");
    consortium.kill_party("alder");
    (consortium.run_quorate("party accept-data-loss --config alder/party.toml"))
        .expect_error(1, "delete alder/party.state.chain");

    let script = "rm -rf party.state.chain data; cp -a backup data";
    restart_after(consortium, script, &BANKS[..3]);
    accept_data_loss(consortium, &BANKS[..2]);
    verify_result(consortium, "report", 1);
}

#[test]
#[ignore = "second tier"]
fn a_party_without_a_backup_is_refused_and_its_empty_epoch_erases_no_restored_store() {
    let consortium = &mut start_with_report();
    back_up_data(consortium, &BANKS);
    remove_last_party(consortium);
    run_script(consortium, ".", "rm -r alder/backup; mkdir alder/backup");
    run_at_banks(consortium, &format!("cp ../{DESK}/roster.toml ."));
    restart_after(consortium, "rm -rf data; cp -a backup data", &BANKS);
    assert_no_quorum(consortium, "other");
    consortium.kill_party("alder");
    let command = "party accept-data-loss --config alder/party.toml";
    (consortium.run_quorate(command)).expect_error(1, "delete alder/party.state.chain");

    (consortium.run_quorate(&format!("{command} --discard-retired-epochs"))).expect_success();
    consortium.start_party("alder");
    create_job(consortium, "later");
    finish_job(consortium, "later", 2);
    for directory in &STATE_DIRECTORIES[1..] {
        let path = consortium.get_path(directory).join("data/records.log");
        assert!(path.exists(), "{directory} has erased its restored store");
    }

    let script = "rm -r party.state.chain data; cp -a backup data";
    restart_after(consortium, script, &BANKS);
    accept_data_loss(consortium, &BANKS[1..3]);
    verify_result(consortium, "report", 1);
}

/// Restores the backups of a completed change. That of alder is from after the retirement, and the others are earlier.
fn restore_one_later_backup(consortium: &mut Consortium, banks: &[&str]) {
    restart_after(consortium, "", &[]);
    run_script(consortium, "alder", "rm -r backup; cp -a data backup");
    restart_after(consortium, "rm -r data; cp -a backup data", banks);
}

/// Follows the steps in the refusal, after which alder has no data.
fn repeat_change_from_earlier_backups(consortium: &mut Consortium, banks: &[&str]) {
    run_script(consortium, "alder", "rm -r backup; mkdir backup");
    run_at_banks(consortium, &format!("cp ../{DESK}/roster.toml ."));
    let script = "rm -rf party.state.chain data; cp -a backup data";
    restart_after(consortium, script, banks);
    accept_data_loss(consortium, &BANKS[1..3]);
    verify_result(consortium, "report", 1);
}

#[test]
#[ignore = "second tier"]
fn one_backup_from_after_the_retirement_erases_no_earlier_one() {
    let consortium = &mut start_with_report();
    back_up_data(consortium, &BANKS);
    remove_last_party(consortium);
    restore_one_later_backup(consortium, &BANKS[1..3]);
    let command = "party accept-data-loss --config alder/party.toml";
    (consortium.run_quorate(command)).expect_error(1, "birch, cedar, deodar may have earlier");

    (consortium.run_quorate(&format!("{command} --discard-retired-epochs"))).expect_success();
    consortium.start_party("alder");
    create_job(consortium, "later");
    finish_job(consortium, "later", 2);
    (consortium.run_as(DESK, "job result report")).expect_error(1, "its result is lost");
    (consortium.run_as(DESK, "cluster status --wait")).expect_success();
    restart_after(consortium, "", &BANKS[..3]);
    (consortium.run_as(DESK, "job result report")).expect_error(1, "its result is lost");
    for bank in &BANKS[1..3] {
        let path = consortium.get_path(bank).join("data/records.log");
        assert!(path.exists(), "{bank} has erased its restored store");
    }
    repeat_change_from_earlier_backups(consortium, &BANKS);
}

/// Changes the parties while deodar is stopped. Its store is then the only intact one of the first epoch.
pub fn change_without_last_party(consortium: &mut Consortium) {
    back_up_data(consortium, &BANKS);
    (consortium.run_as(DESK, "cluster status --wait --min-slack 1")).expect_success();
    consortium.stop_party("deodar");
    run_script(consortium, "alder", "cp identity.key first.key");
    approve_proposal(consortium, ("alder", "key rotate"), &BANKS);
    wait_for_erasure(consortium, &BANKS[..3]);
}

/// Waits until the party of `bank` has erased or kept its first store, and returns whether it has kept it.
pub fn wait_for_erasure_attempt(
    consortium: &Consortium,
    bank: &str,
    state_directory: &str,
) -> bool {
    let path = consortium
        .get_path(state_directory)
        .join("data/records.log");
    let mut refused_at = None;
    wait_until("the party has handled the retirement", || {
        let log = consortium.read_file(&format!("{bank}/party.log"));
        // A starting party can log this before it has asked any peer.
        if log.contains("this party stays in its epoch") {
            refused_at.get_or_insert_with(Instant::now);
        }
        !path.exists()
            || log.contains("store of a retired epoch is kept")
            || refused_at.is_some_and(|time| time.elapsed() > OBSERVATION_TIME)
    });
    path.exists()
}

#[test]
#[ignore = "second tier"]
fn a_party_that_missed_a_change_keeps_its_store_while_no_later_one_is_intact() {
    let consortium = &mut start_with_report();
    change_without_last_party(consortium);
    restart_after(consortium, "", &[]);
    run_script(consortium, ".", "rm -r alder/data birch/data cedar/data");
    run_script(consortium, "birch", "cp -a backup data");
    BANKS.iter().for_each(|bank| consortium.start_party(bank));
    assert!(wait_for_erasure_attempt(consortium, "deodar", "state"));
    assert_no_quorum(consortium, "other");

    restart_after(consortium, "", &[]);
    run_script(
        consortium,
        "alder",
        "mv identity.key identity.key.next; mv first.key identity.key",
    );
    run_at_banks(consortium, &format!("cp ../{DESK}/roster.toml ."));
    let script = "rm -rf party.state.chain data/roster.chain data/epochs";
    restart_after(consortium, script, &BANKS);
    accept_data_loss(consortium, &["birch", "deodar"]);
    verify_result(consortium, "report", 1);
}

/// Stops all parties after a change that deodar has missed, and restores the earlier backups of birch and cedar.
fn leave_one_later_store(consortium: &mut Consortium) {
    change_without_last_party(consortium);
    restart_after(consortium, "", &[]);
    for bank in &BANKS[1..3] {
        run_script(consortium, bank, "rm -r data; cp -a backup data");
    }
}

#[test]
#[ignore = "second tier"]
fn a_party_that_missed_a_change_keeps_its_store_while_the_later_epoch_lacks_a_result() {
    let consortium = &mut start_with_report();
    leave_one_later_store(consortium);
    for job in ["second", "third"] {
        restart_after(consortium, "", &BANKS);
        create_job(consortium, job);
        (consortium.run_as(DESK, "job result report")).expect_error(1, "its result is lost");
        assert!(consortium.get_path("state/data/records.log").exists());
    }
}

#[test]
#[ignore = "second tier"]
fn a_party_that_missed_a_change_and_learns_it_from_a_backup_has_no_later_store() {
    let consortium = &mut start_with_report();
    leave_one_later_store(consortium);
    run_script(consortium, "alder", "rm party.state");
    BANKS.iter().for_each(|bank| consortium.start_party(bank));
    assert!(wait_for_erasure_attempt(consortium, "deodar", "state"));
    wait_until("deodar has learned the retirement", || {
        let path = consortium.get_path("state/data/epochs/1/records.log");
        quorate_node::storage::read_records(&path).is_ok_and(has_stored_retirement)
    });
    consortium.kill_party("deodar");
    (consortium.run_quorate("party accept-data-loss --config deodar/party.toml"))
        .expect_error(1, "party.state.chain");
    consortium.start_party("deodar");
    consortium.kill_party("alder");
    (consortium.run_quorate("party accept-data-loss --config alder/party.toml"))
        .expect_error(1, "birch, cedar, deodar may have earlier");
    assert!(consortium.get_path("state/data/records.log").exists());
}

#[test]
#[ignore = "second tier"]
fn a_party_that_missed_a_change_erases_its_store_once_it_has_joined_the_later_epoch() {
    let consortium = &mut start_with_report();
    change_without_last_party(consortium);
    consortium.start_party("deodar");
    wait_for_erasure(consortium, &STATE_DIRECTORIES);
    verify_result(consortium, "report", 1);
}

#[test]
#[ignore = "second tier"]
fn a_backup_that_learns_the_retirement_from_a_peer_is_no_later_one() {
    let consortium = &mut start_with_report();
    start_unretired_change(consortium);
    restart_after(consortium, "rm -r backup; cp -a data backup", &BANKS[..3]);
    (consortium.run_as(DESK, "job cancel open")).expect_success();
    wait_for_erasure(consortium, &BANKS[..3]);
    restore_one_later_backup(consortium, &BANKS[..3]);
    wait_until("birch has learned the retirement", || {
        let path = consortium.get_path("birch/data/epochs/1/records.log");
        quorate_node::storage::read_records(&path).is_ok_and(has_stored_retirement)
    });
    consortium.kill_party("birch");
    (consortium.run_quorate("party accept-data-loss --config birch/party.toml"))
        .expect_error(1, "delete birch/party.state.chain");
}

#[test]
#[ignore = "second tier"]
fn earlier_backups_are_erased_once_two_later_ones_have_repaired_the_result() {
    let consortium = &mut start_with_report();
    back_up_data(consortium, &BANKS);
    remove_last_party(consortium);
    (consortium.run_as(DESK, "cluster status --wait")).expect_success();
    restart_after(consortium, "", &[]);
    run_script(consortium, "birch", "rm -r backup; cp -a data backup");
    restore_one_later_backup(consortium, &BANKS[1..3]);
    let command = "party accept-data-loss --config alder/party.toml";
    consortium.run_quorate(command).expect_success();
    consortium.start_party("alder");
    verify_result(consortium, "report", 1);
    wait_for_erasure(consortium, &BANKS[..3]);
}

#[test]
#[ignore = "second tier"]
fn a_loss_is_accepted_if_no_party_has_an_earlier_backup() {
    let consortium = &mut start_with_report();
    remove_last_party(consortium);
    restart_after(consortium, "mkdir backup", &[]);
    restore_one_later_backup(consortium, &BANKS[1..3]);
    let command = "party accept-data-loss --config alder/party.toml";
    consortium.run_quorate(command).expect_success();
    consortium.start_party("alder");
    create_job(consortium, "later");
    finish_job(consortium, "later", 2);
}

#[test]
#[ignore = "second tier"]
fn a_cluster_with_missed_bootstraps_becomes_ready_by_the_named_steps() {
    let consortium = &mut Consortium::create_members();
    for directory in &STATE_DIRECTORIES[1..] {
        run_script(consortium, directory, "rm -r data party.state");
    }
    BANKS.iter().for_each(|bank| consortium.start_party(bank));
    consortium.write_file("list.csv", "counterparty_id,name\nA,Ash\n");
    assert_no_quorum(consortium, "other");
    restart_after(consortium, "", &[]);
    let steps = "delete data_directory and state_file at those that started without a bootstrap";
    (consortium.run_quorate("party bootstrap --timeout 0s --config birch/party.toml"))
        .expect_error(1, steps);

    for (bank, directory) in BANKS.into_iter().zip(STATE_DIRECTORIES).skip(1) {
        run_script(consortium, directory, "rm -r data party.state");
        run_script(consortium, bank, "rm party.bootstrapped");
        let command = format!("party bootstrap --timeout 0s --config {bank}/party.toml");
        consortium.run_quorate(&command).expect_success();
    }
    // The first party remembers the earlier starts, and is among the 2t peers that answer the next two.
    (BANKS[..3].iter()).for_each(|bank| consortium.start_party(bank));
    assert_no_quorum(consortium, "other");
    consortium.start_party("deodar");
    (consortium.run_as(DESK, "cluster status --wait --min-slack 1")).expect_success();
}

#[test]
#[ignore = "second tier"]
fn a_retired_store_that_is_restored_with_its_state_file_is_kept() {
    let consortium = &mut start_with_report();
    restart_after(
        consortium,
        "mkdir backup; cp -a data party.state backup",
        &BANKS,
    );
    (consortium.run_as(DESK, "cluster status --wait")).expect_success();
    remove_last_party(consortium);
    restart_after(consortium, "rm -r data; cp -a backup/* .", &BANKS[..3]);
    assert_no_quorum(consortium, "other");
    restart_after(consortium, "", &BANKS[..3]);
    assert_no_quorum(consortium, "other");
    assert!(consortium.get_path("alder/data/records.log").exists());
    consortium.kill_party("alder");
    (consortium.run_quorate("party accept-data-loss --config alder/party.toml"))
        .expect_error(1, "delete alder/party.state.chain");
}

#[test]
#[ignore = "second tier"]
fn restored_hosts_take_the_roster_from_their_backups_and_from_a_client() {
    let consortium = &mut start_with_report();
    remove_last_party(consortium);
    back_up_data(consortium, &BANKS[..3]);
    run_script(consortium, ".", &format!("cp -a {DESK} replaced"));
    consortium.run_as(DESK, "key rotate").expect_success();

    restart_after(consortium, "rm -r data party.state*; mv backup data", &[]);
    run_at_banks(consortium, "cp first.roster roster.toml");
    (BANKS[..3].iter()).for_each(|bank| consortium.start_party(bank));
    accept_data_loss(consortium, &BANKS[..1]);
    verify_result(consortium, "report", 1);
    (consortium.run_as("replaced", "job result report")).expect_error(1, REFUSED_KEY);
}

#[test]
#[ignore = "second tier"]
fn a_client_passes_several_lost_changes_to_restored_parties() {
    let consortium = &mut start_with_report();
    back_up_data(consortium, &BANKS);
    consortium.run_as(DESK, "key rotate").expect_success();
    remove_last_party(consortium);
    consortium.run_as(DESK, "key rotate").expect_success();
    consortium.run_as(DESK, "key rotate").expect_success();

    restart_after(consortium, "rm -r data party.state*; mv backup data", &[]);
    run_at_banks(consortium, "cp first.roster roster.toml");
    BANKS.iter().for_each(|bank| consortium.start_party(bank));
    wait_until("a party has the changes", || {
        consortium.run_quorate(&format!(
            "job list --config {DESK}/client.toml --timeout 2s"
        ));
        consortium.get_path("alder/data/epochs/2").exists()
    });
    assert!(consortium.get_path("alder/data/records.log").exists());
}

#[test]
#[ignore = "second tier"]
fn a_wiped_party_whose_peers_were_replaced_takes_the_chain_from_a_client() {
    let consortium = &mut start_with_report();
    let mut options = Vec::new();
    for (added, removed) in ["elm", "fir", "ginkgo"].into_iter().zip(&BANKS[1..]) {
        start_joining_party(consortium, added);
        options.push(format!(
            "--add {added}/{added}.member.toml --remove-party {removed}"
        ));
    }
    apply_change(consortium, &options.join(" "), &BANKS);
    (BANKS[1..].iter()).for_each(|bank| consortium.wait_for_exit(bank));
    consortium.kill_party("alder");
    run_script(
        consortium,
        "alder",
        "rm -r data party.state*; cp first.roster roster.toml",
    );
    consortium.start_party("alder");
    wait_until("alder has the change", || {
        consortium.run_quorate(&format!(
            "job list --config {DESK}/client.toml --timeout 2s"
        ));
        consortium.get_path("alder/data/epochs/1").exists()
    });
    (consortium.run_as(DESK, "cluster status --wait --min-slack 1")).expect_success();
    verify_result(consortium, "report", 1);
}

#[test]
#[ignore = "second tier"]
fn a_party_whose_new_store_hangs_keeps_running_the_previous_epoch() {
    let cluster = TestCluster::start_cluster("--parties 5");
    // Opening a pipe that has no writer blocks.
    let path = cluster.get_directory().join("bank-01/party.state.1");
    let status = std::process::Command::new("mkfifo").arg(path).status();
    assert!(status.unwrap().success());
    let command = "roster propose --remove-party bank-05 --threshold 1";
    let output = cluster.run_as(RISK_DESK, command).expect_success().stdout;
    let fingerprint = output.split_whitespace().last().unwrap();
    run_concurrently(1..=5, |bank| {
        let command = format!("roster approve {fingerprint}");
        (cluster.run_as(format!("bank-0{bank}"), &command)).expect_success();
    });
    wait_until("the party reports the seal", || {
        cluster.get_metric(1, "is_changing_parties") == 1.0
    });
}

#[test]
fn an_emptied_marker_still_refuses_a_second_bootstrap() {
    let consortium = Consortium::create_members();
    let script = "rm -r data party.state; : > party.bootstrapped";
    run_script(&consortium, "alder", script);
    (consortium.run_quorate("party bootstrap --timeout 0s --config alder/party.toml"))
        .expect_error(1, "records an earlier bootstrap");
}

#[test]
#[ignore = "second tier"]
#[should_panic(expected = "the status names no cause")]
fn the_status_of_a_job_names_the_approval_that_its_input_waits_for() {
    let consortium = &mut start_with_report();
    start_unretired_change(consortium);
    for bank in &BANKS[..3] {
        (consortium.run_as(bank, "input submit open input.csv")).expect_success();
    }
    std::thread::sleep(OBSERVATION_TIME);
    let status = consortium.run_as(DESK, "job status open").stdout;
    assert!(status.contains("running"), "{status}");
    assert!(status.contains("approve"), "the status names no cause");
}
