//! `key rotate` with unusual files, and the exit status that it reports.

use std::fs::{self, File, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Command;

use crate::command::{get_executable, wait_until};
use crate::consortium::{BANKS, Consortium, DESK};
use crate::disaster_recovery::run_script;
use crate::restored_epochs::{apply_change, restart_after};

const DESK_KEY: &str = "a-desk/identity.key";

fn start_consortium() -> Consortium {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    consortium
}

/// Makes `path` readable and irreplaceable, also for root, while the returned file is open.
pub fn make_irreplaceable(path: &Path) -> File {
    let file = File::open(path).unwrap();
    fs::remove_file(path).unwrap();
    let target = format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
    symlink(target, path).unwrap();
    file
}

fn get_version(consortium: &Consortium) -> u64 {
    let status = consortium.run_as("birch", "roster status --json");
    status.parse_json()["version"].as_u64().unwrap()
}

/// Runs a `command` that proposes a change, and returns the fingerprint.
pub fn propose_change(consortium: &Consortium, proposer: &str, command: &str) -> String {
    let output = consortium.run_as(proposer, command).expect_success().stdout;
    output.split_whitespace().last().unwrap().to_owned()
}

/// Lets `banks` approve, and waits until the change is in effect.
pub fn complete_change(consortium: &Consortium, fingerprint: &str, banks: &[&str]) {
    for bank in banks {
        (consortium.run_as(bank, &format!("roster approve {fingerprint}"))).expect_success();
    }
    (consortium.run_as(DESK, "roster status --wait")).expect_success();
}

#[test]
#[ignore = "second tier"]
fn the_key_of_a_removed_party_stays_until_its_epoch_retires() {
    let mut consortium = start_consortium();
    consortium.write_file("list.csv", "counterparty_id,name\nA,Ash\n");
    consortium.write_file("input.csv", "counterparty_id,exposure\nA,1\n");
    let arguments = "job create open --deadline 1h --counterparties list.csv";
    consortium.run_as(DESK, arguments).expect_success();
    (consortium.run_as("cedar", "input submit open input.csv")).expect_success();
    // The epoch cannot retire until cedar approves with its new key.
    (consortium.run_quorate("key generate cedar --bank --directory next")).expect_success();
    let [key, next_key] = ["cedar/identity.key", "cedar/identity.key.next"];
    fs::copy(
        consortium.get_path("next/identity.key"),
        consortium.get_path(next_key),
    )
    .unwrap();
    let command = "roster propose --remove-party cedar --rekey next/cedar.member.toml";
    let fingerprint = propose_change(&consortium, DESK, command);
    let old_key = consortium.read_file(key);
    complete_change(&consortium, &fingerprint, &["alder", "birch", "deodar"]);

    (consortium.run_as("cedar", "roster status")).expect_success();
    let outcome = consortium.run_quorate("key rotate --timeout 3s --config cedar/client.toml");
    assert_eq!(outcome.exit_status, Some(3), "{outcome:?}");
    assert_eq!(consortium.read_file(key), old_key);

    complete_change(&consortium, &fingerprint, &["cedar"]);
    consortium.run_as("cedar", "key rotate").expect_success();
    consortium.wait_for_exit("cedar");
    assert_eq!(get_version(&consortium), 2);
    assert_ne!(consortium.read_file(key), old_key);
    assert!(!consortium.get_path(next_key).exists());
    assert!(!consortium.get_path("cedar/data/records.log").exists());
}

#[test]
#[ignore = "second tier"]
fn a_rotation_that_cannot_store_its_key_proposes_nothing_and_blocks_nothing() {
    let consortium = start_consortium();
    let old_key = consortium.read_file(DESK_KEY);
    let output = Command::new("sh")
        .args(["-c", "trap '' XFSZ; ulimit -f 0; exec \"$@\"", "sh"])
        .arg(get_executable())
        .args(["key", "rotate", "--config", "client.toml"])
        .current_dir(consortium.get_path(DESK))
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(2), "{output:?}");
    consortium.run_as(DESK, "job list").expect_success();

    let _file = make_irreplaceable(&consortium.get_path(DESK_KEY));
    (consortium.run_as(DESK, "key rotate")).expect_error(2, "identity.key");
    assert_eq!(get_version(&consortium), 0);
    assert_eq!(consortium.read_file(DESK_KEY), old_key);
}

#[test]
#[ignore = "second tier"]
fn a_member_with_a_read_only_roster_file_rotates_its_key_repeatedly() {
    let consortium = start_consortium();
    let _file = make_irreplaceable(&consortium.get_path("a-desk/roster.toml"));
    for version in 1..=2 {
        let old_key = consortium.read_file(DESK_KEY);
        consortium.run_as(DESK, "key rotate").expect_success();
        assert_ne!(consortium.read_file(DESK_KEY), old_key);
        assert_eq!(get_version(&consortium), version);
        consortium.run_as(DESK, "job list").expect_success();
    }
}

#[test]
#[ignore = "second tier"]
fn a_next_key_file_of_an_earlier_rotation_does_not_stand_for_a_new_key() {
    let consortium = start_consortium();
    let next_path = consortium.get_path("a-desk/identity.key.next");
    let first_key = consortium.read_file(DESK_KEY);
    consortium.run_as(DESK, "key rotate").expect_success();
    // These are the files after a power loss that has undone the renaming.
    fs::copy(consortium.get_path(DESK_KEY), &next_path).unwrap();
    consortium.write_file(DESK_KEY, &first_key);
    consortium.run_as(DESK, "key rotate").expect_success();
    assert_eq!(get_version(&consortium), 2);

    // A backup brings back a replaced key.
    fs::copy(consortium.get_path(DESK_KEY), &next_path).unwrap();
    fs::write(&next_path, &first_key).unwrap();
    consortium.run_as(DESK, "key rotate").expect_success();
    assert_eq!(get_version(&consortium), 3);

    fs::rename(consortium.get_path(DESK_KEY), &next_path).unwrap();
    (consortium.run_quorate("key generate other --no-party --directory a-desk"))
        .expect_error(2, "identity.key.next");
}

#[test]
#[ignore = "second tier"]
fn a_party_that_cannot_read_its_next_key_waits_for_it() {
    let consortium = start_consortium();
    let old_key = consortium.read_file("alder/identity.key");
    let fingerprint = propose_change(&consortium, "alder", "key rotate");
    let next_path = consortium.get_path("alder/identity.key.next");
    fs::set_permissions(&next_path, Permissions::from_mode(0o644)).unwrap();
    complete_change(&consortium, &fingerprint, &BANKS[1..]);
    // The party stores the roster just before it tries to replace the key.
    wait_until("the party has erased the old store", || {
        consortium.read_file("alder/roster.toml").contains("links")
    });
    let log = consortium.read_file("alder/party.log");
    assert!(log.contains("identity.key.next"), "{log}");
    fs::set_permissions(&next_path, Permissions::from_mode(0o600)).unwrap();
    (consortium.run_as(DESK, "cluster status --wait --min-slack 1")).expect_success();
    wait_until("the party has replaced its key", || !next_path.exists());
    assert_ne!(consortium.read_file("alder/identity.key"), old_key);
}

#[test]
#[ignore = "second tier"]
fn a_rotation_waits_for_the_members_own_proposal() {
    let consortium = start_consortium();
    let fingerprint = propose_change(&consortium, DESK, "roster propose --remove-party cedar");
    (consortium.run_as("alder", &format!("roster approve {fingerprint}"))).expect_success();
    let outcome = consortium.run_quorate("key rotate --timeout 3s --config a-desk/client.toml");
    assert_eq!(outcome.exit_status, Some(3), "{outcome:?}");
    let status = consortium.run_as(DESK, "roster status --json").parse_json();
    assert_eq!(status["pending_changes"][0]["fingerprint"], fingerprint);
    consortium.run_as(DESK, "roster withdraw").expect_success();
    consortium.run_as(DESK, "key rotate").expect_success();
}

#[test]
fn the_service_unit_can_write_the_directory_of_the_key() {
    let unit = include_str!("../../../../deploy/quorate-party.service");
    let find_value = |key| unit.lines().find_map(|line| line.strip_prefix(key));
    let config_path = find_value("ExecStart=").unwrap().rsplit(' ').next();
    assert_eq!(
        find_value("ReadWritePaths=").map(Path::new),
        Path::new(config_path.unwrap()).parent()
    );
}

#[test]
#[ignore = "second tier"]
fn a_rotation_keeps_the_only_key_that_can_approve_the_move_of_an_input() {
    let consortium = start_consortium();
    consortium.write_file("list.csv", "counterparty_id,name\nA,Ash\n");
    consortium.write_file("input.csv", "counterparty_id,exposure\nA,1\n");
    let arguments = "job create open --deadline 1h --counterparties list.csv";
    consortium.run_as(DESK, arguments).expect_success();
    (consortium.run_as("cedar", "input submit open input.csv")).expect_success();
    (consortium.run_quorate("key generate cedar --bank --directory next")).expect_success();
    let command = "roster propose --remove-party cedar --rekey next/cedar.member.toml";
    let fingerprint = propose_change(&consortium, DESK, command);
    complete_change(&consortium, &fingerprint, &["alder", "birch", "deodar"]);
    let roster = consortium.run_as(DESK, "roster export").expect_success();
    consortium.write_file("next/roster.toml", roster.stdout);
    let options = format!("--address-override deodar={}", consortium.addresses[4]);
    (consortium.create_config("next", &fingerprint, &options)).expect_success();

    wait_until("the rotation waits for the approval", || {
        let outcome = consortium.run_quorate("key rotate --timeout 3s --config next/client.toml");
        assert_eq!(outcome.exit_status, Some(3), "{outcome:?}");
        outcome.stderr.contains("`quorate roster approve")
    });
    assert_eq!(get_version(&consortium), 1);

    complete_change(&consortium, &fingerprint, &["next"]);
    consortium.run_as("next", "key rotate").expect_success();
    assert_eq!(get_version(&consortium), 2);
    for bank in ["alder", "birch", "deodar"] {
        (consortium.run_as(bank, "input submit open input.csv")).expect_success();
    }
    let result = consortium.run_as(DESK, "job result open --wait --format json");
    assert_eq!(result.parse_json()["rows"][0]["total_exposure"], "4.00");
}

#[test]
#[ignore = "second tier"]
fn an_interrupted_rotation_completes_after_later_changes_and_a_restart_of_the_parties() {
    let consortium = &mut start_consortium();
    run_script(consortium, ".", &format!("cp -a {DESK} interrupted"));
    consortium.run_as(DESK, "key rotate").expect_success();
    run_script(
        consortium,
        ".",
        &format!("cp {DESK_KEY} interrupted/identity.key.next"),
    );
    for name in ["auditor", "supervisor"] {
        let command = format!("key generate {name} --no-party --directory {name}");
        consortium.run_quorate(&command).expect_success();
        apply_change(
            consortium,
            &format!("--add {name}/{name}.member.toml"),
            &BANKS,
        );
    }
    restart_after(consortium, "", &BANKS);
    consortium
        .run_as("interrupted", "job list")
        .expect_success();
    assert_eq!(
        consortium.read_file("interrupted/identity.key"),
        consortium.read_file(DESK_KEY)
    );
}
