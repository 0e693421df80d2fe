//! Banks that run no party.

use crate::command::run_quorate;
use crate::harness::TestCluster;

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
