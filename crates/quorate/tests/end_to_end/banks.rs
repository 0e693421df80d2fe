//! Banks that run no party.

use std::sync::atomic::{AtomicUsize, Ordering};

use serde_json::json;

use crate::command::{run_concurrently, run_quorate, wait_until};
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::programs::{build_limit_program, get_digest};

#[test]
fn a_roster_lists_a_bank_without_a_party_and_its_configuration_has_only_a_client() {
    let directory = tempfile::tempdir().unwrap();
    let run_command = |arguments: &str| run_quorate(directory.path(), arguments).expect_success();
    let mut arguments = "roster create --output a/roster.toml".to_owned();
    for (name, role) in [
        ("a", "--bank"),
        ("b", "--no-party"),
        ("c", "--address 127.0.0.1:1"),
        ("d", "--address 127.0.0.1:2"),
        ("e", "--address 127.0.0.1:3"),
    ] {
        run_command(&format!("key generate {name} {role} --directory {name}"));
        arguments += &format!(" {name}/{name}.member.toml");
    }
    let output = run_command(&arguments).stdout;
    assert!(
        output.contains("a     bank, no party") && output.contains("4 banks, 3 parties"),
        "{output}"
    );
    assert_eq!(run_command("roster show a/roster.toml").stdout, output);
    let fingerprint = output.split_whitespace().last().unwrap();
    run_command(&format!(
        "config create --directory a --fingerprint {fingerprint}"
    ));
    let config = std::fs::read_to_string(directory.path().join("a/client.toml")).unwrap();
    assert!(config.contains(r#"creators = ["b"]"#), "{config}");
    assert!(!directory.path().join("a/party.toml").exists());
    run_quorate(directory.path(), "cluster up cluster --banks 10").expect_error(2, "--banks is 10");
}

#[test]
#[ignore = "second tier"]
fn banks_without_a_party_submit_while_a_party_is_cut_off() {
    for mode in ["", "--dealt"] {
        let cluster =
            TestCluster::start_cluster(&format!("--parties 4 --banks 12 --latency-ms 5-20 {mode}"));
        assert!(!cluster.get_directory().join("bank-05/party.toml").exists());
        cluster
            .run_quorate("cluster up cluster --banks 13")
            .expect_error(2, "--banks 13 differs");
        let job = cluster.create_generated_job("report", 5000, "");
        job.submit_inputs([2]);
        cluster
            .run_quorate("cluster link cluster --party 2 --cut")
            .expect_success();
        job.submit_inputs((1..=12).filter(|&bank| bank != 2))
            .verify_complete_result();
    }
}

/// A frozen party still completes TCP connections. The slow one would need 52 s to forward one input.
#[test]
#[ignore = "second tier"]
fn a_bank_leaves_its_nearest_party_if_that_is_frozen_or_slow() {
    let cluster = TestCluster::start_cluster("--parties 4 --banks 6 --latency-ms 50");
    let job = cluster.create_generated_job("report", 40_000, "");
    job.submit_inputs(1..=4);
    let change_link = |options: &str| {
        cluster
            .run_quorate(&format!("cluster link cluster --party 1 {options}"))
            .expect_success()
    };
    change_link("--latency-ms 0");
    cluster.freeze_party(to_party(1)).unwrap();
    job.submit_inputs([5]);
    cluster.resume_party(to_party(1)).unwrap();
    cluster
        .run_as(RISK_DESK, "cluster status --wait --min-slack 1")
        .expect_success();
    for peer in 2..=4 {
        change_link(&format!("--peer {peer} --one-way --bandwidth-mbit 0.05"));
    }
    job.submit_input(6, "--timeout 45s").expect_success();
    job.verify_complete_result();
}

#[test]
#[ignore = "second tier"]
fn many_banks_have_a_lower_amount_limit_which_the_job_states() {
    let cluster = TestCluster::start_cluster("--parties 3 --banks 575");
    cluster.write_file("list.csv", "counterparty_id\nA\nB\n");
    cluster
        .run_as(RISK_DESK, "job create report --counterparties list.csv")
        .expect_success();
    let description = cluster
        .run_as("bank-575", "job show report --json")
        .parse_json();
    assert_eq!(description["amount_limit"], "1000000000000.00");
    let submit_amount = |amount| {
        cluster.write_file(
            "input.csv",
            &format!("counterparty_id,exposure\nA,1\nB,{amount}\n"),
        );
        cluster.run_as("bank-575", "input submit report input.csv")
    };
    let outcome = submit_amount("-1000000000000.00").expect_error(2, "must be below 10^12");
    assert!(outcome.stderr.contains("input.csv, line 3"), "{outcome:?}");
    submit_amount("999999999999.99").expect_success();
    let status = cluster.run_as(RISK_DESK, "job status report").stdout;
    assert!(
        status.contains("574, listed below") && status.lines().all(|line| line.len() < 100),
        "{status}"
    );
}

#[test]
#[ignore = "second tier"]
fn a_program_sums_the_inputs_of_130_banks() {
    let cluster = TestCluster::start_cluster("--parties 3 --banks 130");
    cluster.write_file("limits.json", &build_limit_program(130));
    let exposures = "input,value\nexposure,1\nexposure,-2\nexposure,10\n";
    cluster.write_file("bank.csv", exposures);
    cluster.write_file(
        "first.csv",
        &(exposures.to_owned() + &"limit,0\n".repeat(3)),
    );
    (cluster.run_as(RISK_DESK, "job create limits --program limits.json")).expect_success();
    let digest = get_digest(&cluster, "limits.json");
    run_concurrently(1..=130, |bank| {
        let file = if bank == 1 { "first.csv" } else { "bank.csv" };
        let arguments = format!("input submit limits {file} --approve {digest}");
        (cluster.run_as(format!("bank-{bank:02}"), &arguments)).expect_success();
    });
    let result = cluster.run_as(RISK_DESK, "job result limits --wait --format json");
    assert_eq!(
        result.parse_json()["outputs"][0]["values"],
        json!(["1300.00", "130.00"])
    );
}

/// While the banks submit, t parties lose their disks, and then the other parties of the slack are killed.
fn check_inputs_under_faults(options: &str) {
    let cluster = TestCluster::start_cluster(&format!("{options} --latency-ms 5-30"));
    let (bank_count, parameters) = (
        cluster.get_bank_count(),
        cluster.get_roster().get_parameters(),
    );
    let threshold = parameters.threshold;
    let slack = parameters.party_count - parameters.get_quorum_size();
    let job = cluster.create_generated_job("report", 1000, "");
    let (saved_count, next_bank) = (AtomicUsize::new(0), AtomicUsize::new(2));
    let wait_for_fifths = |count| {
        wait_until("inputs are saved", || {
            5 * saved_count.load(Ordering::Relaxed) >= count * bank_count
        })
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            run_concurrently(0..bank_count / 5, |_| {
                while let bank = next_bank.fetch_add(1, Ordering::Relaxed)
                    && bank <= bank_count
                {
                    job.submit_input(bank, "").expect_success();
                    saved_count.fetch_add(1, Ordering::Relaxed);
                }
            })
        });
        wait_for_fifths(1);
        run_concurrently(1..=threshold, |bank| {
            cluster.wipe_party(to_party(bank)).unwrap()
        });
        wait_for_fifths(2);
        cluster.start_banks(1..=threshold);
        wait_for_fifths(3);
        cluster.kill_banks(threshold + 1..=threshold + slack);
        cluster.start_banks(threshold + 1..=threshold + slack);
    });
    // The last quorum includes every party that lost its disk.
    for bank in threshold + 1..=threshold + slack {
        let arguments = format!("cluster status --wait --safe-to-stop {}", to_party(bank));
        cluster.run_as(RISK_DESK, &arguments).expect_success();
        cluster.kill_banks([bank]);
    }
    job.submit_inputs([1]).verify_complete_result();
}

#[test]
#[ignore = "second tier"]
fn no_input_of_250_banks_is_lost_while_parties_are_killed_and_wiped() {
    check_inputs_under_faults("--banks 250");
}

#[test]
#[ignore = "second tier"]
fn no_dealt_input_of_250_banks_is_lost_while_parties_are_killed_and_wiped() {
    check_inputs_under_faults("--parties 7 --dealt --banks 250");
}
