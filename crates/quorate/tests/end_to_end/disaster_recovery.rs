//! The procedures of `docs/deployment.md` for a lost host, too many damaged disks and a leaked key.

use std::fs;
use std::process::Command;

use crate::command::wait_until;
use crate::consortium::{BANKS, Consortium, DESK};

const MANUAL: &str = include_str!("../../../../docs/deployment.md");
/// The state directory of each bank.
pub const STATE_DIRECTORIES: [&str; 4] = ["alder", "birch", "cedar", "state"];

/// Returns the code blocks in the section of the manual that has `heading`.
pub fn list_code_blocks(heading: &str) -> Vec<&'static str> {
    let mut sections = MANUAL.split("\n## ");
    let section = sections.find(|text| text.starts_with(heading)).unwrap();
    let paragraphs = section.split("\n\n");
    paragraphs.filter(|text| text.starts_with("    ")).collect()
}

pub fn run_script(consortium: &Consortium, directory: &str, script: &str) {
    let mut command = Command::new("sh");
    command.current_dir(consortium.get_path(directory));
    assert!(command.args(["-ec", script]).status().unwrap().success());
}

pub fn create_job(consortium: &Consortium, id: &str) {
    consortium.write_file("list.csv", "counterparty_id,name\nA,Ash\nB,Beech\n");
    (consortium.run_as(DESK, &format!("job create {id} --counterparties list.csv")))
        .expect_success();
}

/// Submits `amount` at every bank, and checks the result.
pub fn finish_job(consortium: &Consortium, id: &str, amount: usize) {
    let input = format!("counterparty_id,exposure\nA,{amount}\n");
    consortium.write_file("input.csv", input);
    for bank in BANKS {
        (consortium.run_as(bank, &format!("input submit {id} input.csv"))).expect_success();
    }
    verify_result(consortium, id, amount);
}

pub fn verify_result(consortium: &Consortium, id: &str, amount: usize) {
    let outcome = consortium.run_as(DESK, &format!("job result {id} --wait --format json"));
    let total = &outcome.parse_json()["rows"][0]["total_exposure"];
    assert_eq!(*total, format!("{}.00", amount * BANKS.len()));
}

/// Checks that a job cannot be created under `id` with other parameters.
pub fn assert_no_quorum(consortium: &Consortium, id: &str) {
    let outcome = consortium.run_quorate(&format!(
        "job create {id} --counterparties list.csv --top 1 --config {DESK}/client.toml --timeout 3s"
    ));
    assert_eq!(outcome.exit_status, Some(3), "{outcome:?}");
}

/// Returns a stopped consortium with the finished job `daily`, which deodar has missed.
fn finish_job_without_last_party() -> Consortium {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    consortium.stop_party("deodar");
    create_job(&consortium, "daily");
    finish_job(&consortium, "daily", 1);
    (BANKS[..3].iter()).for_each(|bank| consortium.stop_party(bank));
    consortium
}

/// Checks that no quorum forms without cedar, the only party that still has the job `daily`.
fn check_recovery_from_cedar(mut consortium: Consortium) {
    (["alder", "birch", "deodar"].iter()).for_each(|bank| consortium.start_party(bank));
    assert_no_quorum(&consortium, "daily");

    consortium.start_party("cedar");
    (consortium.run_as(DESK, "cluster status --wait --min-slack 1")).expect_success();
    verify_result(&consortium, "daily", 1);
}

#[test]
#[ignore = "second tier"]
fn lost_hosts_with_new_configurations_recover_before_they_vote() {
    let consortium = finish_job_without_last_party();
    let script = "rm -r data party.state client.toml party.toml";
    run_script(&consortium, "alder", script);
    let options = format!("--address-override deodar={}", consortium.addresses[4]);
    (consortium.create_config("alder", &consortium.fingerprint, &options)).expect_success();
    run_script(&consortium, "birch", "rm -r data party.state");
    check_recovery_from_cedar(consortium);
}

#[test]
#[ignore = "second tier"]
fn cluster_continues_from_backups_once_the_data_loss_is_accepted() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    create_job(&consortium, "finished");
    finish_job(&consortium, "finished", 1);
    create_job(&consortium, "open");
    BANKS.iter().for_each(|bank| consortium.stop_party(bank));
    for directory in &STATE_DIRECTORIES[1..] {
        run_script(&consortium, directory, "cp -a data backup");
    }
    run_script(&consortium, "alder", "mkdir backup");
    consortium.start_parties();
    finish_job(&consortium, "open", 2);
    BANKS.iter().for_each(|bank| consortium.stop_party(bank));

    for directory in STATE_DIRECTORIES {
        run_script(&consortium, directory, "rm -r data; mv backup data");
    }
    consortium.write_file("alder/party.log", "");
    BANKS.iter().for_each(|bank| consortium.start_party(bank));
    wait_until("the party without a backup has the decisions", || {
        (consortium.read_file("alder/party.log")).contains("keys are installed")
    });
    assert_no_quorum(&consortium, "other");
    let [command] = list_code_blocks("More than 2t damaged disks")[..] else {
        panic!("expected one code block");
    };
    for bank in &BANKS[..2] {
        consortium.stop_party(bank);
        let arguments = command.trim().strip_prefix("quorate").unwrap();
        let arguments = arguments.replace("party.toml", &format!("{bank}/party.toml"));
        consortium.run_quorate(&arguments).expect_success();
        consortium.start_party(bank);
    }
    (consortium.run_as(DESK, "cluster status --wait --min-slack 1")).expect_success();
    verify_result(&consortium, "finished", 1);
    finish_job(&consortium, "open", 3);
}

#[test]
#[ignore = "second tier"]
fn replaced_roster_refuses_the_leaked_key() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    run_script(&consortium, ".", "cp -a alder leaked");
    BANKS.iter().for_each(|bank| consortium.stop_party(bank));

    let [retirement, deletion] = list_code_blocks("Starting a new cluster")[..] else {
        panic!("expected two code blocks");
    };
    for member in BANKS.into_iter().chain([DESK]) {
        run_script(&consortium, member, retirement);
    }
    for directory in STATE_DIRECTORIES {
        run_script(&consortium, directory, deletion);
    }
    fs::remove_file(consortium.get_path("roster.toml")).unwrap();
    consortium.create_files();
    consortium.start_parties();
    create_job(&consortium, "daily");
    finish_job(&consortium, "daily", 1);

    let roster = consortium.read_file("roster.toml");
    let member_file = consortium.read_file("leaked/alder.member.toml");
    let keys = Vec::from_iter(member_file.split('"').filter(|text| text.len() == 64));
    assert_eq!(keys.len(), 2);
    assert!(keys.iter().all(|key| !roster.contains(key)));
    (consortium.run_as("leaked", "job list")).expect_error(1, "connection");
}

/// The party's files and its silent peers are those of the first bootstrap of a new cluster.
#[test]
#[ignore = "second tier"]
fn a_party_that_is_bootstrapped_again_recovers_before_it_votes() {
    let consortium = finish_job_without_last_party();
    for bank in &BANKS[..2] {
        run_script(
            &consortium,
            bank,
            "rm -r data party.state party.bootstrapped",
        );
        let command = format!("party bootstrap --timeout 0s --config {bank}/party.toml");
        consortium.run_quorate(&command).expect_success();
    }
    check_recovery_from_cedar(consortium);
}
