//! A retired store that may have the last shares outlasts restarts and rotations, and its key with it.

use std::fs;
use std::time::Instant;

use quorate::cluster::allocate_addresses;
use quorate_node::storage::read_records;
use quorate_protocol::host::{has_stored_retirement, is_store_active};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::Signal;

use crate::abandoned_changes::OBSERVATION_TIME;
use crate::command::wait_until;
use crate::consortium::{BANKS, Consortium, DESK};
use crate::disaster_recovery::{
    STATE_DIRECTORIES, create_job, finish_job, run_script, verify_result,
};
use crate::restored_epochs::{
    apply_change, approve_proposal, restart_after, start_with_report, wait_for_erasure,
    wait_for_erasure_attempt,
};

/// The banks that keep their keys in [`rekey_bank_with_open_input`].
const APPROVERS: [&str; 3] = ["alder", "birch", "deodar"];

/// Returns a running consortium with the finished jobs `report` and `later`.
fn start_with_two_results() -> Consortium {
    let consortium = start_with_report();
    wait_for_result_files(&consortium, "alder/data", 1);
    run_script(&consortium, ".", "ls alder/data/results > report.names");
    create_job(&consortium, "later");
    finish_job(&consortium, "later", 2);
    (consortium.run_as("alder", "cluster status --safe-to-stop --wait")).expect_success();
    consortium
}

/// Waits until the finished jobs are archived. Until then, the parties can compute a result again.
fn archive_jobs(consortium: &mut Consortium) {
    for bank in BANKS {
        let path = format!("{bank}/party.toml");
        consortium.edit_file(&path, "archive_delay = \"1m\"", "archive_delay = \"2s\"");
    }
    restart_after(consortium, "", &BANKS);
    for directory in STATE_DIRECTORIES {
        let path = consortium.get_path(directory).join("data/checkpoints");
        wait_until("the snapshots are deleted", || {
            fs::read_dir(&path).unwrap().count() == 0
        });
    }
}

/// Stops all parties, and deletes the result of `report` from the second stores in `state_directories`.
fn delete_moved_result(consortium: &mut Consortium, state_directories: &[&str]) {
    restart_after(consortium, "", &[]);
    for directory in state_directories {
        let script = "cd data/epochs/1/results; rm $(cat ../../../../../report.names)";
        run_script(consortium, directory, script);
    }
}

fn wait_for_moved_results(consortium: &Consortium, state_directory: &str, result_count: usize) {
    let store_directory = format!("{state_directory}/data/epochs/1");
    wait_for_result_files(consortium, &store_directory, result_count);
}

pub fn wait_for_result_files(consortium: &Consortium, store_directory: &str, result_count: usize) {
    let path = consortium.get_path(store_directory).join("results");
    wait_until("the store has the results", || {
        let entries = fs::read_dir(&path).into_iter().flatten().flatten();
        (entries.filter(|entry| entry.path().extension().is_none())).count() == result_count
    });
}

/// Restarts the party of `bank`, and returns whether it keeps its first store.
fn restart_with_first_store(
    consortium: &mut Consortium,
    bank: &str,
    state_directory: &str,
) -> bool {
    if (consortium.list_started_parties()).contains(&bank.to_owned()) {
        consortium.kill_party(bank);
    }
    run_script(consortium, bank, "rm party.log");
    consortium.start_party(bank);
    wait_for_erasure_attempt(consortium, bank, state_directory)
}

/// Returns the contents of the files of `bank` whose names start with that of its key.
fn read_key_files(consortium: &Consortium, bank: &str) -> Vec<String> {
    let entries = fs::read_dir(consortium.get_path(bank)).unwrap().flatten();
    entries
        .filter(|entry| (entry.file_name().to_string_lossy()).starts_with("identity.key"))
        .filter_map(|entry| fs::read_to_string(entry.path()).ok())
        .filter(|content| !content.is_empty())
        .collect()
}

/// Returns the fingerprint of a proposal with `options` that [`APPROVERS`] have approved.
fn propose_approved_change(consortium: &Consortium, options: &str) -> String {
    let outcome = consortium.run_as(DESK, &format!("roster propose {options}"));
    let output = outcome.expect_success().stdout;
    let fingerprint = output.split_whitespace().last().unwrap();
    for bank in APPROVERS {
        (consortium.run_as(bank, &format!("roster approve {fingerprint}"))).expect_success();
    }
    fingerprint.to_owned()
}

/// Replaces the party of cedar by one in the directory `next`, while the job `open` has an input of cedar.
/// Returns the fingerprint of that change.
fn rekey_bank_with_open_input(consortium: &mut Consortium) -> String {
    create_job(consortium, "open");
    (consortium.run_as("cedar", "input submit open input.csv")).expect_success();
    let (address, overridden) = (allocate_addresses(1).unwrap()[0], consortium.addresses[4]);
    let command = format!("key generate cedar --address {address} --directory next");
    consortium.run_quorate(&command).expect_success();
    run_script(consortium, "next", "cp ../alder/roster.toml .");
    let options =
        format!("--join --listen-address {address} --address-override deodar={overridden}");
    (consortium.create_config("next", &consortium.fingerprint, &options)).expect_success();
    consortium.start_party("next");
    // The retirement waits for the approval that the input of the rekeyed bank needs.
    let fingerprint = propose_approved_change(consortium, "--rekey next/cedar.member.toml");
    (consortium.run_as(DESK, "roster status --wait")).expect_success();
    fingerprint
}

/// Stops alder between the seal and the retirement of a change. Then stops all parties, and deletes the result of
/// `report` from the second epoch.
fn miss_retirement_and_lose_result(consortium: &mut Consortium) {
    rekey_bank_with_open_input(consortium);
    let state_directories = ["alder", "birch", "state", "next"];
    for directory in state_directories {
        wait_for_moved_results(consortium, directory, 2);
    }
    consortium.kill_party("alder");
    (consortium.run_as(DESK, "job cancel open")).expect_success();
    wait_for_erasure(consortium, &["birch", "state"]);

    delete_moved_result(consortium, &state_directories);
}

#[test]
#[ignore = "second tier"]
fn a_start_erases_no_kept_store_while_a_result_is_missing() {
    let consortium = &mut start_with_two_results();
    miss_retirement_and_lose_result(consortium);
    // Without a quorum of the second epoch, alder learns the retirement from the chain of birch.
    consortium.start_party("birch");
    assert!(restart_with_first_store(consortium, "alder", "alder"));
    consortium.start_party("deodar");
    wait_until("the second store is active and has the retirement", || {
        read_records(&consortium.get_path("alder/data/epochs/1/records.log"))
            .is_ok_and(|records| is_store_active(&records) && has_stored_retirement(records))
    });
    let is_kept = restart_with_first_store(consortium, "alder", "alder");
    assert!(is_kept, "the store is erased");
}

#[test]
#[ignore = "second tier"]
fn a_party_that_missed_only_the_retirement_keeps_its_store_while_a_result_is_missing() {
    let consortium = &mut start_with_two_results();
    miss_retirement_and_lose_result(consortium);
    restart_after(consortium, "", &["birch", "deodar", "next"]);
    (consortium.run_as(DESK, "job result report")).expect_error(1, "its result is lost");
    let is_kept = restart_with_first_store(consortium, "alder", "alder");
    assert!(is_kept, "the store is erased");
}

#[test]
#[ignore = "second tier"]
fn a_party_that_was_paused_at_the_retirement_keeps_its_store_while_a_result_is_missing() {
    let consortium = &mut start_with_two_results();
    // The scrub reads one result at the end of the pause, which should be another one.
    for index in 2..10 {
        create_job(consortium, &format!("other-{index}"));
        finish_job(consortium, &format!("other-{index}"), 1);
    }
    archive_jobs(consortium);
    rekey_bank_with_open_input(consortium);
    let state_directories = ["alder", "birch", "state", "next"];
    for directory in state_directories {
        wait_for_moved_results(consortium, directory, 10);
    }
    // A provisional file would count as missing, and keep the store for that reason.
    std::thread::sleep(OBSERVATION_TIME);
    consortium.signal_party("alder", Signal::STOP);
    std::thread::sleep(OBSERVATION_TIME);
    (consortium.run_as(DESK, "job cancel open")).expect_success();
    wait_for_erasure(consortium, &["birch", "state"]);
    let peers = ["birch", "deodar", "next"];
    peers.iter().for_each(|bank| consortium.kill_party(bank));
    for directory in state_directories {
        let script = "cd data/epochs/1/results; rm $(cat ../../../../../report.names)";
        run_script(consortium, directory, script);
    }
    peers.iter().for_each(|bank| consortium.start_party(bank));
    // The peers end their queries, which would make alder read the deleted file.
    std::thread::sleep(OBSERVATION_TIME);
    consortium.signal_party("alder", Signal::CONT);
    let has_first_store = || consortium.get_path("alder/data/records.log").exists();
    wait_until("alder has the retirement", || {
        (consortium.read_file("alder/party.log")).contains("its store is closed")
    });
    let started_at = Instant::now();
    wait_until("the store is erased, or the observation ends", || {
        !has_first_store() || started_at.elapsed() > OBSERVATION_TIME
    });
    assert!(has_first_store(), "the store is erased");
}

/// Pauses alder during a retirement and runs `script` in its second store. Expects that it restores every file
/// before it erases its first store.
fn verify_repair_before_erasure(script: &str) {
    let consortium = &mut start_with_two_results();
    // The scrub reads one result per 10 s, and so cannot find all files during the observation.
    let result_count = 20;
    for index in 2..result_count {
        create_job(consortium, &format!("other-{index}"));
        finish_job(consortium, &format!("other-{index}"), 1);
    }
    archive_jobs(consortium);
    rekey_bank_with_open_input(consortium);
    for directory in ["alder", "birch", "state", "next"] {
        wait_for_moved_results(consortium, directory, result_count);
    }
    // The party reads a provisional file by itself.
    std::thread::sleep(OBSERVATION_TIME);
    consortium.signal_party("alder", Signal::STOP);
    std::thread::sleep(OBSERVATION_TIME);
    (consortium.run_as(DESK, "job cancel open")).expect_success();
    wait_for_erasure(consortium, &["birch", "state"]);
    let store_directory = "alder/data/epochs/1";
    run_script(
        consortium,
        store_directory,
        "sha256sum content/* > ../../../content.sums",
    );
    run_script(consortium, store_directory, script);
    consortium.signal_party("alder", Signal::CONT);
    let has_first_store = || consortium.get_path("alder/data/records.log").exists();
    let started_at = Instant::now();
    wait_until("the store is erased, or the observation ends", || {
        !has_first_store() || started_at.elapsed() > 6 * OBSERVATION_TIME
    });
    assert!(!has_first_store(), "the store is kept");
    consortium.kill_party("alder");
    let checks = [
        "sha256sum --check ../../../content.sums",
        &format!("test $(find results -type f -size +1c ! -name '*.tmp' | wc -l) = {result_count}"),
    ];
    run_script(consortium, store_directory, &checks.join(" && "));
}

#[test]
#[ignore = "second tier"]
fn a_party_that_was_paused_at_the_retirement_repairs_missing_files_and_erases_its_store() {
    verify_repair_before_erasure("rm results/*");
}

#[test]
#[ignore = "second tier"]
fn a_party_that_was_paused_at_the_retirement_repairs_truncated_files_and_erases_its_store() {
    verify_repair_before_erasure("truncate --size 1 results/*");
}

#[test]
#[ignore = "second tier"]
fn a_party_that_was_paused_at_the_retirement_repairs_its_public_blobs_and_erases_its_store() {
    verify_repair_before_erasure("rm content/*");
}

#[test]
#[ignore = "second tier"]
fn running_parties_complete_the_first_change_although_a_result_is_lost() {
    let consortium = &mut start_with_two_results();
    archive_jobs(consortium);
    let script = "cd data/results; rm $(cat ../../../report.names)";
    restart_after(consortium, script, &BANKS);
    (consortium.run_as(DESK, "job result report")).expect_error(1, "its result is lost");
    approve_proposal(consortium, ("alder", "key rotate"), &BANKS);
    // The retirement waits for 2t+1 parties only, and the remaining one may not have synced before it.
    wait_until("a quorum has erased its first stores", || {
        let has_log = |name: &&&str| consortium.get_path(name).join("data/records.log").exists();
        STATE_DIRECTORIES.iter().filter(has_log).count() <= 1
    });
    verify_result(consortium, "later", 2);
}

#[test]
#[ignore = "second tier"]
fn a_start_without_a_quorum_completes_an_interrupted_erasure() {
    let consortium = &mut start_with_report();
    // The erasure cannot delete a directory that has the name of a blob.
    let blob_path = format!("data/results/{}", "0".repeat(64));
    run_script(consortium, "birch", &format!("mkdir {blob_path}"));
    approve_proposal(consortium, ("alder", "key rotate"), &BANKS);
    wait_until("the erasure has failed", || {
        (consortium.read_file("birch/party.log")).contains(&blob_path)
    });
    restart_after(consortium, "", &[]);
    let script = format!("rmdir {blob_path}; touch {blob_path}");
    run_script(consortium, "birch", &script);
    let is_kept = restart_with_first_store(consortium, "birch", "birch");
    assert!(!is_kept, "the store is kept");
}

#[test]
#[ignore = "second tier"]
fn the_key_of_a_stopped_party_outlasts_two_rotations_and_is_erased_with_its_store() {
    let consortium = &mut start_with_report();
    let first_key = consortium.read_file("deodar/identity.key");
    consortium.kill_party("deodar");
    for _ in 0..2 {
        approve_proposal(consortium, ("deodar", "key rotate"), &BANKS);
    }
    let has_first_key = read_key_files(consortium, "deodar").contains(&first_key);
    assert!(has_first_key, "the key of the first store is erased");

    consortium.start_party("deodar");
    wait_for_erasure(consortium, &STATE_DIRECTORIES);
    wait_until("only the current key is left", || {
        read_key_files(consortium, "deodar").len() == 1
    });
    assert_ne!(consortium.read_file("deodar/identity.key"), first_key);
}

#[test]
#[ignore = "second tier"]
fn a_withdrawn_change_erases_no_unapproved_input() {
    let consortium = &mut start_with_report();
    let rekeyed_fingerprint = rekey_bank_with_open_input(consortium);
    // The change cannot be decided, since its quorum needs a party that never starts.
    let address = allocate_addresses(1).unwrap()[0];
    let command = format!("key generate elm --address {address} --directory elm");
    consortium.run_quorate(&command).expect_success();
    let options = "--add elm/elm.member.toml --threshold 2 --drop-unapproved-inputs";
    propose_approved_change(consortium, options);
    let has_first_store = || consortium.get_path("alder/data/records.log").exists();
    let started_at = Instant::now();
    wait_until("the store is erased, or the observation ends", || {
        !has_first_store() || started_at.elapsed() > OBSERVATION_TIME
    });
    consortium.run_as(DESK, "roster withdraw").expect_success();
    assert!(has_first_store(), "the input is erased");

    (consortium.run_as("next", &format!("roster approve {rekeyed_fingerprint}"))).expect_success();
    for bank in APPROVERS {
        (consortium.run_as(bank, "input submit open input.csv")).expect_success();
    }
    verify_result(consortium, "open", 1);
}

#[test]
#[ignore = "second tier"]
fn a_change_that_drops_an_unapproved_input_ends_the_wait_of_the_previous_one() {
    let consortium = &mut start_with_report();
    rekey_bank_with_open_input(consortium);
    let options = "--remove-party deodar --drop-unapproved-inputs";
    apply_change(consortium, options, &APPROVERS);
    consortium.wait_for_exit("deodar");
    wait_for_erasure(consortium, &STATE_DIRECTORIES);
    verify_result(consortium, "report", 1);
}

#[test]
#[ignore = "second tier"]
fn a_change_that_drops_inputs_stays_undecided_if_the_old_quorum_has_just_stopped() {
    let consortium = &mut start_with_report();
    let rekeyed_fingerprint = rekey_bank_with_open_input(consortium);
    for directory in ["alder", "birch", "state", "next"] {
        wait_for_moved_results(consortium, directory, 1);
    }
    let command = "roster propose --remove-party deodar --drop-unapproved-inputs";
    let output = consortium.run_as(DESK, command).expect_success().stdout;
    let approval = format!(
        "roster approve {}",
        output.split_whitespace().last().unwrap()
    );
    for bank in &APPROVERS[..2] {
        consortium.run_as(bank, &approval).expect_success();
    }
    consortium.kill_party("cedar");
    consortium.kill_party("deodar");
    consortium.run_as("deodar", &approval).expect_success();
    std::thread::sleep(OBSERVATION_TIME);
    consortium.run_as(DESK, "roster withdraw").expect_success();

    // Two old parties may have signed the retirement by now.
    consortium.start_party("deodar");
    std::thread::sleep(OBSERVATION_TIME);
    (consortium.run_as("next", &format!("roster approve {rekeyed_fingerprint}"))).expect_success();
    for bank in APPROVERS {
        (consortium.run_as(bank, "input submit open input.csv")).expect_success();
    }
    verify_result(consortium, "open", 1);
    wait_for_erasure(consortium, &["alder", "birch", "state"]);
}

#[test]
#[ignore = "second tier"]
fn a_party_repeats_the_failed_erasure_of_a_retained_key() {
    let consortium = &mut start_with_report();
    // The erasure cannot delete a directory.
    run_script(consortium, "birch", "mkdir identity.key.retired.0");
    approve_proposal(consortium, ("alder", "key rotate"), &BANKS);
    wait_until("the erasure has failed", || {
        (consortium.read_file("birch/party.log")).contains("identity.key.retired.0")
    });
    let path = consortium.get_path("birch/identity.key.retired.0");
    // The exchange is atomic, so no attempt finds the path missing.
    fs::write(consortium.get_path("birch/replacement"), "").unwrap();
    let flags = RenameFlags::EXCHANGE;
    renameat_with(
        CWD,
        consortium.get_path("birch/replacement"),
        CWD,
        &path,
        flags,
    )
    .unwrap();
    wait_until("the retained key is erased", || !path.exists());
}
