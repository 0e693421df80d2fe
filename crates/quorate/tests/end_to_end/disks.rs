//! Lost, restored, corrupted and full disks.

use std::fs;
use std::path::{Path, PathBuf};

use quorate_circuit::custom::{Input, ProgramBuilder};
use quorate_node::NodeConfig;

use quorate_node::storage::ContentListing;

use crate::command::{run_concurrently, wait_until};
use crate::harness::{LinkGate, RISK_DESK, TestCluster, to_parties, to_party};
use crate::programs::get_digest;

/// Returns the files below `directory`, skipping those that a running party renames meanwhile.
fn read_files(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| match path.is_dir() {
            true => read_files(&path),
            false => Vec::from_iter(fs::read(&path).ok().map(|content| (path, content))),
        })
        .collect()
}

fn corrupt_files(directory: &Path) {
    for (path, mut content) in read_files(directory) {
        let offset = content.len() / 2;
        // A killed party may leave an empty temporary file.
        if let Some(byte) = content.get_mut(offset) {
            *byte ^= 1;
        }
        fs::write(path, content).unwrap();
    }
}

fn wait_until_repaired(cluster: &TestCluster, bank: usize, source_bank: usize) {
    cluster.wait_until_recovered(bank);
    let list_content = |bank| {
        let listing = ContentListing::read_directory(&cluster.get_data_directory(to_party(bank)));
        std::collections::BTreeSet::from_iter(listing.unwrap().iter_blobs())
    };
    wait_until("the inputs are repaired", || {
        list_content(bank).is_superset(&list_content(source_bank))
    });
}

/// Wipes every party of 11, in four groups, while the job `id` advances through each group.
fn wipe_parties_in_turn(cluster: &TestCluster, gate: &LinkGate<'_>, id: &str) {
    for (wiped_banks, intact_banks) in [
        (&[1, 2, 3][..], [4, 5, 6, 7, 8, 9]),
        (&[4, 5, 6], [1, 2, 3, 7, 8, 9]),
        (&[7, 8, 9], [1, 2, 3, 4, 5, 6]),
        (&[10, 11], [4, 5, 6, 7, 8, 9]),
    ] {
        // Six intact parties are below quorum, so the job advances only through a wiped party.
        cluster.kill_banks((1..=11).filter(|bank| !intact_banks.contains(bank)));
        for &bank in wiped_banks {
            cluster.wipe_party(to_party(bank)).unwrap();
        }
        let layer = gate.open_during(|| {
            cluster.start_parties(to_parties(intact_banks)).unwrap();
            gate.get_status(id).layer
        });
        cluster.start_banks(wiped_banks.iter().copied());
        wait_until("the wiped parties have recovered", || {
            gate.take_step();
            wiped_banks.iter().all(|&bank| cluster.is_recovered(bank))
        });
        gate.advance_until(id, |status| status.layer > layer);

        // The job pauses until the inputs are repaired, because only t disks may be lost at a time.
        cluster.kill_banks(intact_banks[..3].iter().copied());
        gate.open_during(|| {
            for &bank in wiped_banks {
                wait_until_repaired(cluster, bank, intact_banks[5]);
            }
        });
    }
}

#[test]
#[ignore = "second tier"]
fn every_party_in_turn_loses_its_disk_during_one_job() {
    let cluster = TestCluster::start_cluster("--latency-ms 1");
    // Every layer takes two hops, so that the job outlasts the steps of all four recoveries.
    cluster.kill_banks(1..=11);
    for party in cluster.get_parties().iter() {
        let use_coded_form = |config: &mut NodeConfig| {
            (
                config.engine.coding_threshold_bytes,
                config.engine.hop_bytes,
            ) = (0, 0);
        };
        cluster.change_party_config(party, use_coded_form).unwrap();
    }
    cluster.run_quorate("cluster up cluster").expect_success();
    let job = cluster.create_generated_job("report", 10_000, "");
    job.submit_and_interrupt(
        |status| status.layer >= 1,
        |gate, _| wipe_parties_in_turn(&cluster, &gate, &job.id),
    );
    cluster.run_quorate("cluster up cluster").expect_success();
    job.verify_complete_result();
    assert!(job.get_status()["handoff_count"].as_u64() > Some(0));
}

#[test]
#[ignore = "second tier"]
fn every_party_in_turn_loses_its_disk_during_one_job_of_direct_layers() {
    // The job must outlast the steps of all four recoveries.
    const COMPARISON_COUNT: usize = 40;
    let mut builder = ProgramBuilder::new((1..=11).map(|bank| to_party(bank).to_string()));
    let values = builder
        .declare_input(Input::new("value", [1], 0..=1))
        .unwrap();
    let zero = builder.create_scalar(0).unwrap();
    let mut total = builder.sum_axes(values, &[0]).unwrap();
    for _ in 0..COMPARISON_COUNT {
        let is_positive = builder.test_greater(total, zero).unwrap();
        total = builder.add_arrays(total, is_positive).unwrap();
    }
    builder.declare_output("total", total, [RISK_DESK]).unwrap();
    let cluster = TestCluster::start_cluster("--latency-ms 1");
    cluster.write_file("chain.json", &builder.build_program().unwrap().to_json());
    cluster.write_file("bank.csv", "input,value\nvalue,1\n");
    (cluster.run_as(RISK_DESK, "job create chain --program chain.json")).expect_success();
    let arguments = format!(
        "input submit chain bank.csv --approve {}",
        get_digest(&cluster, "chain.json")
    );
    let submit_input = |bank| cluster.run_as(to_party(bank), &arguments);
    run_concurrently(1..=10, |bank| drop(submit_input(bank).expect_success()));

    cluster.interrupt_job(
        "chain",
        || submit_input(11),
        |status| status.layer >= 1,
        |gate, _| wipe_parties_in_turn(&cluster, &gate, "chain"),
    );
    cluster.run_quorate("cluster up cluster").expect_success();
    let result = cluster.run_as(RISK_DESK, "job result chain --wait --format csv");
    assert_eq!(
        result.expect_success().stdout,
        format!("output,index,value\ntotal,0,{}\n", 11 + COMPARISON_COUNT)
    );
    let status = cluster.run_as(RISK_DESK, "job status chain --json");
    assert!(status.parse_json()["handoff_count"].as_u64() > Some(0));
}

#[test]
#[ignore = "second tier"]
fn inputs_saved_at_seven_parties_survive_three_lost_disks() {
    let cluster = TestCluster::start_cluster("");
    cluster.kill_banks(8..=11);
    let job = cluster.create_generated_job("report", 2000, "");
    job.submit_inputs(1..=10);
    for bank in 1..=3 {
        cluster.wipe_party(to_party(bank)).unwrap();
    }
    cluster.run_quorate("cluster up cluster").expect_success();
    job.submit_inputs([11]).verify_complete_result();
}

#[test]
#[ignore = "second tier"]
fn inputs_saved_at_seven_parties_are_used_when_four_of_them_are_replaced_by_the_others() {
    let cluster = TestCluster::start_cluster("");
    cluster.kill_banks(8..=11);
    let job = cluster.create_generated_job("report", 2000, "");
    job.submit_inputs(1..=10);
    cluster.kill_banks(1..=4);
    cluster.start_banks(8..=11);
    job.submit_inputs([11]).verify_complete_result();
}

#[test]
fn a_restored_backup_is_detected_and_catches_up() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.kill_banks([4]);
    let job = cluster.create_generated_job("report", 500, "");
    let backup = read_files(&cluster.get_data_directory(to_party(1)));
    job.submit_inputs([1, 2]);
    cluster.wipe_party(to_party(1)).unwrap();
    for (path, content) in backup {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }
    cluster.start_banks([1, 4]);
    cluster.wait_until_recovered(1);
    assert!(
        cluster
            .read_log_tail(to_party(1), usize::MAX)
            .contains("Damaged")
    );
    cluster.kill_banks([2]);
    cluster
        .run_as("bank-01", "input submit report report/bank-02.csv")
        .expect_error(1, "--replace");
    job.submit_inputs([3, 4]).verify_complete_result();
}

#[test]
#[ignore = "second tier"]
fn corrupted_files_at_three_of_exactly_seven_parties_do_not_change_results() {
    let cluster = TestCluster::start_cluster("");
    let finished_job = cluster.create_generated_job("finished", 1000, "");
    finished_job.submit_all_inputs().verify_complete_result();
    let open_job = cluster.create_generated_job("open", 1000, "");
    open_job.submit_inputs(1..=10);
    cluster.kill_banks(1..=3);
    corrupt_files(&cluster.get_data_directory(to_party(1)));
    corrupt_files(&cluster.get_data_directory(to_party(2)).join("content"));
    corrupt_files(&cluster.get_data_directory(to_party(3)).join("checkpoints"));
    cluster.start_banks(1..=3);
    cluster.wait_until_recovered(1);

    cluster.kill_banks(8..=11);
    open_job.submit_inputs([11]).verify_complete_result();
    finished_job.verify_complete_result();
    assert!(cluster.get_metric(2, "corrupted_blobs_total") > 0.0);
}

#[test]
#[ignore = "second tier"]
fn a_full_disk_refuses_inputs_clearly_and_loses_nothing() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let finished_job = cluster.create_generated_job("finished", 500, "");
    finished_job.submit_all_inputs().verify_complete_result();
    let open_job = cluster.create_generated_job("open", 500, "");
    open_job.submit_inputs([1, 2]);
    (1..=4).for_each(|bank| wait_until_repaired(&cluster, bank, bank % 4 + 1));
    let restart_with_quota = |bank, quota_bytes| {
        cluster.kill_banks([bank]);
        cluster
            .change_party_config(to_party(bank), |config| {
                config.storage.quota_bytes = quota_bytes
            })
            .unwrap();
        cluster.start_banks([bank]);
    };

    restart_with_quota(1, Some(0));
    cluster
        .create_generated_job("one-full", 500, "")
        .submit_all_inputs()
        .verify_complete_result();
    restart_with_quota(2, Some(0));
    // The timeout then covers only the submission, and not the party's start.
    cluster.wait_until_recovered(2);
    (open_job.submit_input(3, "--timeout 10s")).expect_error(3, "the disk is full");
    cluster
        .run_as(
            RISK_DESK,
            "job create other --counterparties open/counterparties.csv --top 7",
        )
        .expect_error(1, "full");
    finished_job.verify_complete_result();

    restart_with_quota(1, None);
    open_job.submit_inputs([3, 4]).verify_complete_result();
}
