//! Upgrades one bank at a time. A later release is a copy of the executable with another stamp.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use quorate::cluster::write_stamped_executable;
use quorate_node::build_executable_path;
use quorate_release::{Release, get_own_release};
use serde_json::{Value, json};

use crate::command::{get_executable, wait_until};
use crate::harness::{RISK_DESK, TestCluster, to_party};

fn build_release(offset: u64) -> Release {
    Release::new(get_own_release().major + offset, 0, 0)
}

fn write_release(cluster: &TestCluster, offset: u64) -> PathBuf {
    let path = cluster
        .get_working_directory()
        .join(format!("release-{offset}"));
    write_stamped_executable(get_executable(), &build_release(offset), &path).unwrap();
    path
}

fn write_script(path: &Path, body: &str) {
    let _ = fs::remove_file(path);
    fs::write(path, format!("#!/bin/sh\n{body}\n")).unwrap();
    fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
}

fn upgrade_banks(cluster: &TestCluster, banks: impl IntoIterator<Item = usize>, offset: u64) {
    for bank in banks {
        let arguments =
            format!("cluster upgrade cluster --party {bank} --executable release-{offset}");
        cluster.run_quorate(&arguments).expect_success();
    }
}

fn get_status(cluster: &TestCluster) -> Value {
    serde_json::from_str(&cluster.run_as(RISK_DESK, "upgrade status --json").stdout).unwrap()
}

fn wait_for_status(cluster: &TestCluster, field: &str, release: &Release) {
    wait_until(&format!("{field} is {release}"), || {
        get_status(cluster)[field] == json!(release)
    });
}

fn wait_until_running(
    cluster: &TestCluster,
    banks: impl IntoIterator<Item = usize>,
    release: &Release,
) {
    for bank in banks {
        wait_until(&format!("bank {bank} is ready with {release}"), || {
            let party = &get_status(cluster)["parties"][bank - 1];
            party["running_release"] == json!(release) && party["is_ready"] == true
        });
    }
}

/// The risk desk and `bank-01` are t+1 members.
fn activate_without_slack(cluster: &TestCluster) {
    let outcome = cluster.run_as(RISK_DESK, "upgrade activate --min-slack 0");
    outcome.expect_error(3, "1 further members");
    (cluster.run_as("bank-01", "upgrade activate --min-slack 0 --wait")).expect_success();
}

fn run_job(cluster: &TestCluster, id: &str) {
    (cluster
        .create_generated_job(id, 300, "")
        .submit_all_inputs())
    .verify_complete_result();
}

#[test]
fn the_cluster_switches_once_every_bank_has_installed_and_keeps_its_jobs() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let (first_release, next_release) = (get_own_release(), build_release(1));
    write_release(&cluster, 1);
    let finished_job = cluster.create_generated_job("finished", 300, "");
    finished_job.submit_all_inputs().verify_complete_result();
    upgrade_banks(&cluster, 1..=3, 1);
    let status = get_status(&cluster);
    assert_eq!(status["active_release"], json!(first_release));
    assert_eq!(
        status["parties"][3]["installed_release"],
        json!(first_release)
    );
    let outcome = cluster
        .run_as(RISK_DESK, "cluster status --min-slack 1 --wait")
        .expect_success();
    assert!(
        outcome
            .stdout
            .contains(&format!("{first_release} ({next_release} installed)"))
    );
    cluster
        .run_as(RISK_DESK, "upgrade activate")
        .expect_error(1, "expected at least 4");

    let open_job = cluster.create_generated_job("open", 300, "");
    open_job.submit_inputs(1..=2);
    let process_id = cluster.find_process_id(to_party(1)).unwrap();
    cluster
        .install_executable(
            to_party(4),
            &cluster.get_working_directory().join("release-1"),
        )
        .unwrap();
    cluster.kill_banks([4]);
    cluster.start_banks([4]);
    wait_until_running(&cluster, 1..=4, &next_release);
    assert_eq!(cluster.find_process_id(to_party(1)).unwrap(), process_id);
    open_job.submit_inputs(3..=4).verify_complete_result();
    finished_job.verify_complete_result();
}

#[test]
#[ignore = "second tier"]
fn a_party_that_misses_two_activations_or_restores_its_files_follows() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let (_, last_path) = (write_release(&cluster, 1), write_release(&cluster, 2));
    upgrade_banks(&cluster, 1..=3, 1);
    cluster
        .run_as("bank-01", "cluster status --min-slack 1 --wait")
        .expect_success();
    activate_without_slack(&cluster);
    let remedy = format!(
        "release {} is active, and this party runs {}",
        build_release(1),
        get_own_release()
    );
    wait_until("bank 4 names the remedy", || {
        cluster
            .read_log_tail(to_party(4), usize::MAX)
            .contains(&remedy)
    });
    assert_eq!(cluster.get_metric(4, "is_release_active"), 0.0);
    cluster.kill_banks([4]);
    run_job(&cluster, "first");

    for bank in 1..=3 {
        cluster
            .install_executable(to_party(bank), &last_path)
            .unwrap();
    }
    cluster.kill_banks(1..=3);
    cluster.start_banks(1..=3);
    wait_for_status(&cluster, "final_release", &build_release(1));
    cluster
        .run_as(RISK_DESK, "upgrade activate --min-slack 0 --wait")
        .expect_success();
    upgrade_banks(&cluster, [4], 2);
    wait_until_running(&cluster, 1..=4, &build_release(2));

    cluster.wipe_party(to_party(1)).unwrap();
    for name in ["party.state", "party.state.release.json"] {
        fs::remove_file(cluster.get_directory().join("bank-01").join(name)).unwrap();
    }
    cluster.start_banks([1]);
    wait_until_running(&cluster, [1], &build_release(2));
    run_job(&cluster, "second");
}

#[test]
#[ignore = "second tier"]
fn a_release_that_fails_its_check_is_not_signed_for_and_a_bank_can_go_back() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let path = write_release(&cluster, 1);
    write_script(
        &cluster.get_working_directory().join("broken"),
        "echo no such library >&2; exit 127",
    );
    (cluster.run_quorate("cluster upgrade cluster --party 1 --executable broken"))
        .expect_error(1, "no such library");
    upgrade_banks(&cluster, 1..=3, 1);
    cluster
        .upgrade_party(to_party(1), get_executable(), crate::command::TIMEOUT)
        .unwrap();
    // It breaks after its first check.
    write_script(
        &cluster.find_executable(to_party(2)),
        "echo unknown key >&2; exit 2",
    );
    cluster
        .upgrade_party(to_party(4), &path, crate::command::TIMEOUT)
        .unwrap();
    for member in ["bank-01", RISK_DESK] {
        let outcome = cluster.run_as(member, "upgrade activate --min-slack 0 --timeout 10s");
        assert_ne!(outcome.exit_status, Some(0));
    }
    wait_until("bank 2 reports the failure", || {
        cluster.get_metric(2, "has_installation_error") == 1.0
    });
    let status = get_status(&cluster);
    assert_eq!(status["active_release"], json!(get_own_release()));
    assert!(
        status["parties"][1]["error"]
            .as_str()
            .unwrap()
            .contains("unknown key")
    );
    run_job(&cluster, "report");
}

#[test]
#[ignore = "second tier"]
fn the_parties_return_from_a_release_that_crashes_everywhere() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let path = write_release(&cluster, 1);
    let job = cluster.create_generated_job("report", 300, "");
    job.submit_inputs(1..=3);
    upgrade_banks(&cluster, 1..=3, 1);
    cluster
        .upgrade_party(to_party(4), &path, crate::command::TIMEOUT)
        .unwrap();
    wait_until_running(&cluster, 1..=4, &build_release(1));
    // Each start of the trial ends before it is stable.
    wait_until("the trial has failed", || {
        let status = get_status(&cluster);
        let is_trial = |bank: &usize| {
            status["parties"][bank - 1]["running_release"] == json!(build_release(1))
        };
        let banks = Vec::from_iter((1..=4).filter(is_trial));
        cluster.kill_banks(banks.clone());
        cluster.start_banks(banks);
        status["failed_release"] == json!(build_release(1))
    });
    wait_until_running(&cluster, 1..=4, get_own_release());
    job.submit_inputs([4]).verify_complete_result();
    assert_eq!(
        get_status(&cluster)["active_release"],
        json!(get_own_release())
    );
    assert_eq!(cluster.get_metric(1, "has_failed_release"), 1.0);

    cluster
        .run_as(RISK_DESK, "upgrade activate --wait")
        .expect_success();
    wait_until_running(&cluster, 1..=4, &build_release(1));
}

#[test]
#[ignore = "second tier"]
fn a_release_on_trial_that_refuses_the_configuration_is_started_again() {
    let cluster = TestCluster::start_cluster("--parties 4");
    write_release(&cluster, 1);
    upgrade_banks(&cluster, 1..=4, 1);
    wait_until_running(&cluster, 1..=4, &build_release(1));
    cluster.kill_banks([1]);
    let path = cluster.get_party_config_path(to_party(1));
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("unknown_key = 1\n{text}")).unwrap();
    let run_party = || {
        let mut command = Command::new(cluster.find_executable(to_party(1)));
        let output = command
            .args(["party", "run", "--config"])
            .arg(&path)
            .output();
        output.unwrap().status.code()
    };
    // The shipped unit restarts after status 1. Only the previous release gives the status of a configuration error.
    let statuses = [(); 3].map(|()| run_party());
    assert_eq!(statuses, [1, 1, 2].map(Some));
}

#[test]
#[ignore = "second tier"]
fn a_party_joins_during_the_trial_and_another_restores_an_earlier_backup() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let path = write_release(&cluster, 1);
    let run_in_directory = |program: &Path, arguments: &str| {
        let mut command = Command::new(program);
        command.current_dir(cluster.get_working_directory());
        assert!(
            command
                .args(arguments.split(' '))
                .status()
                .unwrap()
                .success()
        );
    };
    cluster.kill_banks([2]);
    run_in_directory(Path::new("cp"), "-a cluster/bank-02/data backup");
    cluster.start_banks([2]);
    let job = cluster.create_generated_job("report", 300, "");
    job.submit_all_inputs().verify_complete_result();
    upgrade_banks(&cluster, 1..=4, 1);
    wait_until_running(&cluster, 1..=4, &build_release(1));

    cluster.wipe_party(to_party(2)).unwrap();
    fs::rename(
        cluster.get_working_directory().join("backup"),
        cluster.get_data_directory(to_party(2)),
    )
    .unwrap();
    cluster.start_banks([2]);
    cluster.wait_until_recovered(2);
    wait_until_running(&cluster, [2], &build_release(1));

    // The new party has both releases and no record, so it starts with the first.
    std::os::unix::fs::symlink(
        get_executable(),
        build_executable_path(&path, get_own_release()),
    )
    .unwrap();
    run_in_directory(
        &path,
        "cluster change cluster --add-party bank-05 --threshold 2 --timeout 60s",
    );
    wait_until_running(&cluster, 1..=5, &build_release(1));
    job.verify_complete_result();
}
