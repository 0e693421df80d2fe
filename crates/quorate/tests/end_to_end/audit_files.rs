//! Where `--receipt` and `--certificate` write, and what they keep.

use std::fs;
use std::os::unix::fs::{FileTypeExt, symlink};
use std::path::Path;

use rustix::fs::{CWD, FileType, Mode, mknodat};

use crate::command::{build_command, run_concurrently};
use crate::harness::{RISK_DESK, TestCluster, to_party};

const INPUT: &str = "counterparty_id,exposure\nA,1\n";

fn create_job(cluster: &TestCluster, id: &str) {
    cluster.write_file("list.csv", "counterparty_id\nA\n");
    cluster.write_file("input.csv", INPUT);
    let arguments = format!("job create {id} --counterparties list.csv");
    cluster.run_as(RISK_DESK, &arguments).expect_success();
}

/// Runs `daily` on a new cluster, and saves its documents in `directory`. Returns its roster.
fn run_audited_job(directory: &Path) -> String {
    let cluster = TestCluster::start_cluster("--parties 4");
    create_job(&cluster, "daily");
    let directory = directory.display();
    // The second pass repeats the documents, possibly with other signers.
    for _ in 0..2 {
        run_concurrently(1..=4, |bank| {
            let arguments = format!("input submit daily input.csv --receipt {directory}/");
            cluster.run_as(to_party(bank), &arguments).expect_success();
        });
        let arguments = format!("job result daily --wait --certificate {directory}/");
        cluster.run_as(RISK_DESK, &arguments).expect_success();
    }
    fs::read_to_string(cluster.get_directory().join("roster.toml")).unwrap()
}

fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()))
}

#[test]
fn only_the_result_names_the_bank_that_skipped_ids() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let rows = String::from_iter((0..100).map(|index| format!("C{index},1\n")));
    cluster.write_file("list.csv", &format!("{INPUT}{rows}"));
    cluster.write_file("unlisted.csv", &format!("{INPUT}{rows}X,1\n"));
    let run_desk = |arguments| cluster.run_as(RISK_DESK, arguments).expect_success();
    run_desk("job create daily --counterparties list.csv");
    run_concurrently(1..=4, |bank| {
        let name = if bank == 2 { "unlisted" } else { "list" };
        let arguments = format!("input submit daily {name}.csv --skip-unknown");
        cluster.run_as(to_party(bank), &arguments).expect_success();
    });
    let report = run_desk("job result daily --wait --certificate daily.json").stdout;
    assert!(report.contains("unlisted IDs: bank-02\n"), "{report}");
    for arguments in ["job list", "job status daily --json"] {
        let text = cluster
            .run_as(to_party(1), arguments)
            .expect_success()
            .stdout;
        assert!(!text.contains("skip"), "{text}");
    }
    let verdict = cluster
        .run_quorate("audit verify daily.json --roster cluster/roster.toml")
        .expect_success()
        .stdout;
    assert!(!verdict.contains("skip"), "{verdict}");
}

#[test]
fn a_new_roster_keeps_the_documents_of_the_retired_one() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("audit");
    for name in ["retired.toml", "current.toml"] {
        fs::write(root.path().join(name), run_audited_job(&directory)).unwrap();
    }
    for (prefix, roster) in [("daily.", "current"), ("superseded-", "retired")] {
        let mut names = list_names(&directory);
        names.retain(|name| name.starts_with(prefix));
        assert_eq!(names.len(), 5, "{prefix}: {:?}", list_names(&directory));
        let arguments = format!("audit verify {} --roster ../{roster}.toml", names.join(" "));
        crate::command::run_quorate(&directory, &arguments).expect_success();
    }
}

#[test]
fn a_named_file_keeps_the_receipt_of_every_concurrent_command() {
    let cluster = TestCluster::start_cluster("--parties 4");
    create_job(&cluster, "daily");
    run_concurrently(1..=4, |bank| {
        let arguments = "input submit daily input.csv --receipt audit/receipt.json";
        cluster.run_as(to_party(bank), arguments).expect_success();
    });
    let directory = cluster.get_working_directory().join("audit");
    let texts = list_names(&directory).into_iter();
    let texts =
        String::from_iter(texts.map(|name| fs::read_to_string(directory.join(name)).unwrap()));
    for bank in 1..=4 {
        let field = format!("\"bank\": \"{}\"", to_party(bank));
        assert_eq!(texts.matches(&field).count(), 1, "{texts}");
    }
}

#[test]
#[ignore = "second tier"]
fn a_receipt_reaches_a_link_target_a_fifo_and_standard_output() {
    let cluster = TestCluster::start_cluster("--parties 4");
    create_job(&cluster, "daily");
    let directory = cluster.get_working_directory();
    let submit_input = |path: &str| {
        cluster.run_as(
            "bank-01",
            &format!("input submit daily input.csv --receipt {path}"),
        )
    };
    let assert_receipt = |text: &str| assert!(text.contains("quorate-input-receipt-v2"), "{text}");

    symlink("target.json", directory.join("link")).unwrap();
    submit_input("link").expect_success();
    assert!(directory.join("link").is_symlink());
    assert_receipt(&fs::read_to_string(directory.join("target.json")).unwrap());

    let fifo = directory.join("fifo");
    mknodat(CWD, &fifo, FileType::Fifo, Mode::RWXU, 0).unwrap();
    submit_input("fifo --timeout 3s").expect_error(3, "");
    let path = fifo.clone();
    let reader = std::thread::spawn(move || fs::read_to_string(path).unwrap());
    submit_input("fifo").expect_success();
    assert!(fifo.metadata().unwrap().file_type().is_fifo());
    assert_receipt(&reader.join().unwrap());

    // The link stands for /dev/stdout, which a failing run must not replace.
    symlink("/proc/self/fd/1", directory.join("stdout")).unwrap();
    assert_receipt(&submit_input("stdout").expect_success().stdout);
    let output = fs::File::create(directory.join("output")).unwrap();
    let arguments =
        "input submit daily input.csv --receipt stdout --config cluster/bank-01/client.toml";
    assert!(
        build_command(directory, arguments)
            .stdout(output)
            .status()
            .unwrap()
            .success()
    );
    assert_receipt(&fs::read_to_string(directory.join("output")).unwrap());
}

#[test]
fn a_receipt_that_cannot_be_written_is_no_refusal() {
    let cluster = TestCluster::start_cluster("--parties 4");
    create_job(&cluster, "daily");
    let path = cluster
        .get_working_directory()
        .join("audit/daily.bank-01.receipt-0.json");
    fs::create_dir_all(&path).unwrap();
    let arguments = "input submit daily input.csv --receipt audit";
    cluster
        .run_as("bank-01", arguments)
        .expect_error(3, "the input is saved");
    fs::remove_dir(&path).unwrap();
    cluster.run_as("bank-01", arguments).expect_success();
    assert!(path.is_file());
}
