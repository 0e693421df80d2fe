//! The evidence with which an old party leaves its epoch and erases its store, after abandoned and real changes.

use std::time::Instant;

use quorate_protocol::host::ChainUpdate;
use quorate_types::ids::encode_value;

use crate::abandoned_changes::{
    OBSERVATION_TIME, abandon_changes, add_party, export_roster, start_joining_party,
    start_with_abandoned_roster,
};
use crate::command::wait_until;
use crate::consortium::{BANKS, Consortium, DESK};
use crate::disaster_recovery::{
    STATE_DIRECTORIES, create_job, finish_job, run_script, verify_result,
};
use crate::kept_stores::wait_for_result_files;
use crate::restored_epochs::{
    accept_data_loss, apply_change, approve_proposal, change_without_last_party, restart_after,
    start_with_report, wait_for_erasure, wait_for_erasure_attempt,
};

const ADDED_BANKS: [&str; 4] = ["elm", "fir", "ginkgo", "hazel"];
/// The banks that keep their keys in [`abandon_key_replacement`].
const REMAINING_BANKS: [&str; 3] = ["alder", "birch", "deodar"];

/// Adds one party for each of `removed_banks`, and waits until the running ones of those have exited.
fn replace_parties(consortium: &mut Consortium, removed_banks: &[&str]) {
    let mut options = Vec::new();
    for (added, removed) in ADDED_BANKS.into_iter().zip(removed_banks) {
        start_joining_party(consortium, added);
        options.push(format!(
            "--add {added}/{added}.member.toml --remove-party {removed}"
        ));
    }
    apply_change(consortium, &options.join(" "), &BANKS);
    for bank in consortium.list_started_parties() {
        if removed_banks.contains(&bank.as_str()) {
            consortium.wait_for_exit(&bank);
        }
    }
}

fn has_first_store(consortium: &Consortium, state_directory: &str) -> bool {
    let directory = consortium.get_path(state_directory);
    directory.join("data/records.log").exists()
}

fn has_logged(consortium: &Consortium, bank: &str, text: &str) -> bool {
    let log = consortium.read_file(&format!("{bank}/party.log"));
    log.contains(text)
}

/// Returns whether the chain files in both `directories` end with the same single confirmation.
fn has_equal_confirmation(consortium: &Consortium, directories: [&str; 2]) -> bool {
    let confirmations = directories.map(|directory| {
        let chain = std::fs::read(consortium.get_path(directory).join("party.state.chain"));
        Some(chain.ok()?.last_chunk::<33>()?.to_owned())
    });
    confirmations[0].is_some_and(|bytes| bytes[0] == 1) && confirmations[0] == confirmations[1]
}

/// Rewrites the chain files in `state_directory` in the format of release 0.4.0.
fn convert_chain_files(consortium: &Consortium, state_directory: &str, epoch_version: u32) {
    let store_path = format!("data/epochs/{epoch_version}/roster.chain");
    for name in ["party.state.chain", &store_path] {
        let path = consortium.get_path(state_directory).join(name);
        let data = std::fs::read(&path).unwrap();
        let (_, update): (u8, ChainUpdate) = postcard::from_bytes(&data).unwrap();
        std::fs::write(path, encode_value(&(1u8, update))).unwrap();
    }
}

fn abandon_two_changes() -> Consortium {
    abandon_changes(|consortium| {
        add_party(consortium);
        approve_proposal(consortium, ("alder", "key rotate"), &BANKS);
        export_roster(consortium, "abandoned.toml");
    })
}

/// Loses the result of `report` in the epoch that deodar has missed, and rotates deodar's key twice.
fn rotate_twice_with_kept_store(consortium: &mut Consortium) {
    restart_after(consortium, "", &[]);
    for bank in &BANKS[1..3] {
        run_script(consortium, bank, "rm -r data; cp -a backup data");
    }
    restart_after(consortium, "", &BANKS);
    (consortium.run_as(DESK, "job result report")).expect_error(1, "its result is lost");
    for _ in 0..2 {
        approve_proposal(consortium, ("deodar", "key rotate"), &BANKS);
    }
}

/// Starts the last party after its removal.
fn assert_removed_party_erases(consortium: &mut Consortium) {
    consortium.start_party("deodar");
    consortium.wait_for_exit("deodar");
    assert!(!has_first_store(consortium, "state"));
}

#[test]
#[ignore = "second tier"]
fn parties_keep_their_stores_although_the_added_ones_have_all_shares_of_an_abandoned_epoch() {
    let consortium = &mut abandon_changes(|consortium| {
        replace_parties(consortium, &BANKS[2..]);
        wait_for_erasure(consortium, &BANKS[..2]);
        (consortium.run_as("alder", "cluster status --safe-to-stop --wait")).expect_success();
        export_roster(consortium, "abandoned.toml");
    });
    restart_after(consortium, "", &ADDED_BANKS[..2]);
    for bank in &BANKS[..2] {
        run_script(consortium, bank, "cp ../abandoned.toml roster.toml");
        consortium.start_party(bank);
        wait_until(
            "the party erases its store, or awaits a confirmation",
            || {
                !has_first_store(consortium, bank)
                    || has_logged(consortium, bank, "confirms the retirement")
            },
        );
        // A party that has not signed may join. It then has the result, and attempts the erasure at its start.
        if has_logged(consortium, bank, "store of a retired epoch is kept") {
            wait_until("the party has the result", || {
                let path = consortium.get_path(bank).join("data/epochs/1/results");
                std::fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some())
            });
            consortium.kill_party(bank);
            run_script(consortium, bank, "rm party.log");
            consortium.start_party(bank);
            wait_for_erasure_attempt(consortium, bank, bank);
        }
        assert!(has_first_store(consortium, bank), "{bank} has no store");
    }
}

#[test]
#[ignore = "second tier"]
fn parties_that_start_in_turn_with_an_abandoned_roster_hand_over_all_results() {
    let consortium = &mut start_with_abandoned_roster(&[]);
    for (bank, directory) in BANKS.into_iter().zip(STATE_DIRECTORIES).rev() {
        run_script(consortium, bank, "cp ../abandoned.toml roster.toml");
        consortium.start_party(bank);
        // The last party completes the quorum of the new epoch.
        assert!(bank == "alder" || wait_for_erasure_attempt(consortium, bank, directory));
    }
    consortium.wait_for_exit("deodar");
    wait_for_erasure(consortium, &STATE_DIRECTORIES);
    verify_result(consortium, "report", 1);
    verify_result(consortium, "later", 2);
}

#[test]
#[ignore = "second tier"]
fn parties_whose_roster_files_have_two_abandoned_changes_run_their_own_epoch() {
    let consortium = &mut abandon_two_changes();
    restart_after(consortium, "", &["elm"]);
    for (bank, directory) in BANKS.into_iter().zip(STATE_DIRECTORIES).rev() {
        run_script(consortium, bank, "cp ../abandoned.toml roster.toml");
        consortium.start_party(bank);
        assert!(wait_for_erasure_attempt(consortium, bank, directory));
    }
    verify_result(consortium, "later", 2);
    create_job(consortium, "last");
}

#[test]
#[ignore = "second tier"]
fn a_chain_file_that_was_not_restored_confirms_no_retirement() {
    let consortium = &mut abandon_changes(|consortium| {
        add_party(consortium);
        run_script(
            consortium,
            ".",
            "cp alder/party.state.chain abandoned.chain",
        );
    });
    restart_after(consortium, "", &[]);
    run_script(
        consortium,
        ".",
        "cp abandoned.chain alder/party.state.chain",
    );
    for (bank, directory) in [("alder", "alder"), ("deodar", "state")] {
        consortium.start_party(bank);
        assert!(wait_for_erasure_attempt(consortium, bank, directory));
    }
}

#[test]
#[ignore = "second tier"]
fn a_party_that_missed_the_replacement_of_all_parties_erases_its_store() {
    let consortium = &mut start_with_report();
    consortium.kill_party("deodar");
    replace_parties(consortium, &BANKS);
    export_roster(consortium, "deodar/roster.toml");
    assert_removed_party_erases(consortium);
    verify_result(consortium, "report", 1);
}

#[test]
#[ignore = "second tier"]
#[should_panic(expected = "the store is kept")]
fn a_party_that_missed_the_replacement_of_all_parties_and_a_further_change_erases_its_store() {
    let consortium = &mut start_with_report();
    consortium.kill_party("deodar");
    replace_parties(consortium, &BANKS);
    let approvers = [&BANKS[..3], &ADDED_BANKS].concat();
    for bank in &BANKS[..3] {
        export_roster(consortium, &format!("{bank}/roster.toml"));
    }
    apply_change(consortium, "--remove-party hazel", &approvers);
    export_roster(consortium, "deodar/roster.toml");
    consortium.start_party("deodar");
    let is_kept = wait_for_erasure_attempt(consortium, "deodar", "state");
    assert!(!is_kept, "the store is kept");
}

#[test]
#[ignore = "second tier"]
#[should_panic(expected = "the store is kept")]
fn a_removed_party_erases_its_store_if_an_earlier_change_has_added_the_only_remaining_signer() {
    let consortium = &mut start_with_report();
    add_party(consortium);
    consortium.kill_party("alder");
    let mut options = Vec::new();
    for (added, removed) in ADDED_BANKS[1..].iter().zip(BANKS) {
        start_joining_party(consortium, added);
        options.push(format!(
            "--add {added}/{added}.member.toml --remove-party {removed}"
        ));
    }
    apply_change(
        consortium,
        &options.join(" "),
        &[&BANKS[..], &["elm"]].concat(),
    );
    (BANKS[1..3].iter()).for_each(|bank| consortium.wait_for_exit(bank));
    consortium.start_party("alder");
    let path = consortium.get_path("alder/data/epochs/1/records.log");
    let started_at = Instant::now();
    wait_until("the store is erased, or the observation ends", || {
        !path.exists() || started_at.elapsed() > OBSERVATION_TIME
    });
    assert!(!path.exists(), "the store is kept");
}

#[test]
#[ignore = "second tier"]
fn a_party_that_missed_a_change_erases_its_store_if_its_volume_is_full() {
    let consortium = &mut start_with_report();
    change_without_last_party(consortium);
    let settings = format!("reserve_bytes = {} #", i64::MAX);
    consortium.edit_file("deodar/party.toml", "reserve_bytes =", &settings);
    consortium.start_party("deodar");
    wait_for_erasure(consortium, &STATE_DIRECTORIES);
    assert!(has_logged(
        consortium,
        "deodar",
        "store of a retired epoch is kept"
    ));
}

#[test]
#[ignore = "second tier"]
fn a_party_that_missed_a_change_keeps_its_store_if_only_its_quota_is_full() {
    let consortium = &mut start_with_report();
    change_without_last_party(consortium);
    let settings = "quota_bytes = 1\nreserve_bytes =";
    consortium.edit_file("deodar/party.toml", "reserve_bytes =", settings);
    consortium.start_party("deodar");
    wait_until("the new store refuses blobs", || {
        has_logged(consortium, "deodar", "its store is closed")
            && has_logged(consortium, "deodar", "the disk does not accept blobs")
    });
    let started_at = Instant::now();
    wait_until("the store is erased, or the observation ends", || {
        !has_first_store(consortium, "state") || started_at.elapsed() > OBSERVATION_TIME
    });
    assert!(has_first_store(consortium, "state"), "the store is erased");

    consortium.kill_party("deodar");
    consortium.edit_file("deodar/party.toml", settings, "reserve_bytes =");
    consortium.start_party("deodar");
    wait_for_erasure(consortium, &STATE_DIRECTORIES);
}

#[test]
#[ignore = "second tier"]
fn a_chain_file_of_0_4_0_confirms_its_retirement() {
    let consortium = &mut start_with_report();
    consortium.kill_party("deodar");
    apply_change(consortium, "--remove-party deodar", &BANKS);
    wait_for_erasure(consortium, &BANKS[..3]);
    restart_after(consortium, "", &[]);
    convert_chain_files(consortium, "alder", 1);
    consortium.start_party("alder");
    assert_removed_party_erases(consortium);
}

#[test]
#[ignore = "second tier"]
#[should_panic(expected = "the store is kept")]
fn a_party_that_missed_a_change_erases_its_store_after_all_peers_have_rotated_under_0_4_0() {
    let consortium = &mut start_with_report();
    let peers = &BANKS[..3];
    consortium.kill_party("deodar");
    apply_change(consortium, "--remove-party deodar", &BANKS);
    for bank in peers {
        approve_proposal(consortium, (bank, "key rotate"), peers);
    }
    wait_until("the peers have erased their replaced keys", || {
        peers.iter().all(|bank| {
            let names = ["identity.key.next", "data/epochs/3/records.log"];
            !(names.iter()).any(|name| consortium.get_path(bank).join(name).exists())
        })
    });
    export_roster(consortium, "deodar/roster.toml");
    restart_after(consortium, "", &[]);
    for bank in peers {
        run_script(consortium, bank, "rm -f identity.key.retired.*");
        convert_chain_files(consortium, bank, 4);
        consortium.start_party(bank);
    }
    verify_result(consortium, "report", 1);
    consortium.start_party("deodar");
    let is_kept = wait_for_erasure_attempt(consortium, "deodar", "state");
    assert!(!is_kept, "the store is kept");
}

#[test]
#[ignore = "second tier"]
fn a_party_that_has_recovered_a_lost_disk_confirms_the_retirement_after_a_restart() {
    let consortium = &mut start_with_report();
    consortium.kill_party("deodar");
    replace_parties(consortium, &BANKS[2..]);
    consortium.kill_party("alder");
    run_script(consortium, "alder", "rm -r data party.state*");
    consortium.start_party("alder");
    wait_until("alder has the confirmation of birch", || {
        has_equal_confirmation(consortium, ["alder", "birch"])
    });
    restart_after(consortium, "", &["alder"]);
    assert_removed_party_erases(consortium);
}

#[test]
#[ignore = "second tier"]
fn a_party_that_missed_a_change_completes_a_quorum_of_added_parties() {
    let consortium = &mut start_with_report();
    consortium.kill_party("alder");
    replace_parties(consortium, &BANKS[2..]);
    wait_for_erasure(consortium, &["birch"]);
    export_roster(consortium, "alder/roster.toml");
    consortium.kill_party("birch");
    consortium.start_party("alder");
    verify_result(consortium, "report", 1);
    assert!(has_first_store(consortium, "alder"));
    consortium.start_party("birch");
    wait_for_erasure(consortium, &["alder"]);
}

#[test]
#[ignore = "second tier"]
fn a_bank_rotates_its_key_twice_while_its_party_keeps_a_retired_store() {
    let consortium = &mut start_with_report();
    change_without_last_party(consortium);
    rotate_twice_with_kept_store(consortium);
    assert!(has_first_store(consortium, "state"));
    consortium.kill_party("alder");
    create_job(consortium, "later");
    finish_job(consortium, "later", 2);
}

#[test]
#[ignore = "second tier"]
fn a_kept_store_and_its_retained_key_recover_a_result_after_two_rotations() {
    let consortium = &mut start_with_report();
    change_without_last_party(consortium);
    export_roster(consortium, "repeated.toml");
    rotate_twice_with_kept_store(consortium);

    restart_after(consortium, "", &[]);
    let script = "rm -r alder/data birch/data cedar/data; cp -a birch/backup birch/data";
    run_script(consortium, ".", script);
    let script = "mv identity.key identity.key.next; mv first.key identity.key";
    run_script(consortium, "alder", script);
    let script = "rm -f identity.key.next; mv identity.key.retired.1 identity.key";
    run_script(consortium, "deodar", script);
    for member in BANKS.into_iter().chain([DESK]) {
        run_script(consortium, member, "cp ../repeated.toml roster.toml");
    }
    let script = "rm -rf party.state.chain data/roster.chain data/epochs";
    restart_after(consortium, script, &BANKS);
    accept_data_loss(consortium, &["birch", "deodar"]);
    verify_result(consortium, "report", 1);
}

/// Abandons the replacement of cedar's party by one in the directory `next`, and leaves only that one running.
fn abandon_key_replacement() -> Consortium {
    let mut consortium = abandon_changes(|consortium| {
        consortium.kill_party("cedar");
        let (address, overridden) = (consortium.addresses[2], consortium.addresses[4]);
        let command = format!("key generate cedar --address {address} --directory next");
        consortium.run_quorate(&command).expect_success();
        run_script(consortium, "next", "cp ../alder/roster.toml .");
        let options =
            format!("--join --listen-address {address} --address-override deodar={overridden}");
        (consortium.create_config("next", &consortium.fingerprint, &options)).expect_success();
        consortium.start_party("next");
        apply_change(
            consortium,
            "--rekey next/cedar.member.toml",
            &REMAINING_BANKS,
        );
        wait_for_erasure(consortium, &["alder", "birch", "state"]);
        let started_at = Instant::now();
        wait_until("a confirmation is stored, or the observation ends", || {
            has_equal_confirmation(consortium, ["next", "birch"])
                || started_at.elapsed() > OBSERVATION_TIME
        });
    });
    restart_after(&mut consortium, "", &["next"]);
    consortium
}

#[test]
#[ignore = "second tier"]
fn restored_parties_keep_their_epoch_although_a_rekeyed_one_has_an_abandoned_change() {
    assert_restored_parties_stay(&mut abandon_key_replacement());
}

#[test]
#[ignore = "second tier"]
fn restored_parties_keep_their_epoch_although_a_rekeyed_one_has_a_chain_file_of_0_4_0() {
    let consortium = &mut abandon_key_replacement();
    consortium.kill_party("next");
    convert_chain_files(consortium, "next", 1);
    consortium.start_party("next");
    assert_restored_parties_stay(consortium);
}

fn assert_restored_parties_stay(consortium: &mut Consortium) {
    for (bank, directory) in REMAINING_BANKS.into_iter().zip(["alder", "birch", "state"]) {
        consortium.start_party(bank);
        assert!(wait_for_erasure_attempt(consortium, bank, directory));
        assert!(
            !has_logged(consortium, bank, "its store is closed"),
            "{bank} has left its epoch"
        );
        consortium.kill_party(bank);
    }
    restart_after(consortium, "", &REMAINING_BANKS);
    verify_result(consortium, "later", 2);
}

#[test]
#[ignore = "second tier"]
#[should_panic(expected = "the client has stored the abandoned change")]
fn a_client_stays_with_the_restored_parties_although_a_rekeyed_one_has_an_abandoned_change() {
    let consortium = &abandon_key_replacement();
    let read_roster = || consortium.read_file(&format!("{DESK}/roster.toml"));
    let restored_roster = read_roster();
    for timeout_seconds in [2, 5, 10, 20] {
        let options = format!("--config {DESK}/client.toml --timeout {timeout_seconds}s");
        consortium.run_quorate(&format!("job list {options}"));
        assert!(
            read_roster() == restored_roster,
            "the client has stored the abandoned change"
        );
    }
}

#[test]
#[ignore = "second tier"]
fn a_late_confirmation_erases_no_store_while_a_result_is_missing() {
    let consortium = &mut start_with_report();
    wait_for_result_files(consortium, "alder/data", 1);
    run_script(consortium, ".", "ls alder/data/results > report.names");
    create_job(consortium, "later");
    finish_job(consortium, "later", 2);
    (consortium.run_as("alder", "cluster status --safe-to-stop --wait")).expect_success();
    consortium.kill_party("alder");
    replace_parties(consortium, &BANKS[2..]);
    wait_for_erasure(consortium, &["birch"]);
    export_roster(consortium, "alder/roster.toml");
    restart_after(consortium, "", &[]);
    for bank in ["birch", "elm", "fir"] {
        let script = "cd data/epochs/1/results; rm $(cat ../../../../../report.names)";
        run_script(consortium, bank, script);
    }
    restart_after(consortium, "", &["elm", "fir", "alder"]);
    wait_until("alder has the later result", || {
        let path = consortium.get_path("alder/data/epochs/1/results");
        std::fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some())
    });
    consortium.start_party("birch");
    wait_until("alder has the confirmation of birch", || {
        has_equal_confirmation(consortium, ["alder", "birch"])
    });
    let started_at = Instant::now();
    wait_until("the store is erased, or the observation ends", || {
        !has_first_store(consortium, "alder") || started_at.elapsed() > OBSERVATION_TIME
    });
    assert!(has_first_store(consortium, "alder"), "the store is erased");
}
