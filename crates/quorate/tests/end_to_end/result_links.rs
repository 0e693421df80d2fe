//! Backups of running parties that copy `results/` while it has a link, and the rest after the archiving.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use quorate_engine::engine::find_final_plan;

use crate::command::{run_concurrently, wait_until};
use crate::harness::{TestCluster, TestJob, to_party};

const BANKS: [usize; 3] = [1, 2, 3];
const BLOB_HEADER_BYTES: usize = 40;

fn list_blob_files(directory: &Path) -> Vec<PathBuf> {
    let paths = (fs::read_dir(directory).unwrap()).map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_none()).collect()
}

fn is_link(path: &Path) -> bool {
    find_final_plan(&fs::read(path).unwrap()[BLOB_HEADER_BYTES..]).is_some()
}

/// Runs a job, and copies the first content of its path in each `results/` to `link` beside `data/`.
/// Returns the job and its file name, unless a result's file has replaced a link before the copy.
fn copy_links(cluster: &TestCluster, attempt: usize) -> Option<(TestJob<'_>, PathBuf)> {
    let get_directory = |bank| cluster.get_data_directory(to_party(bank));
    let earlier_paths = BANKS.map(|bank| list_blob_files(&get_directory(bank).join("results")));
    let find_new_path = |bank: usize| {
        let mut paths = list_blob_files(&get_directory(bank).join("results")).into_iter();
        paths.find(|path| !earlier_paths[bank - 1].contains(path))
    };
    let get_copy_path = |bank| get_directory(bank).with_file_name("link");
    let job = cluster.create_generated_job(&format!("report-{attempt}"), 10, "");
    run_concurrently(BANKS, |bank| {
        job.submit_inputs([bank]);
        wait_until("the result has a path", || find_new_path(bank).is_some());
        fs::copy(find_new_path(bank).unwrap(), get_copy_path(bank)).unwrap();
    });
    job.verify_complete_result();
    let name = find_new_path(1).unwrap().file_name().unwrap().into();
    (BANKS.into_iter().all(|bank| is_link(&get_copy_path(bank)))).then_some((job, name))
}

#[test]
#[ignore = "second tier"]
fn an_archived_result_is_restored_from_its_links() {
    let cluster = TestCluster::start_cluster("--parties 3 --latency-ms 100");
    let get_directory = |bank| cluster.get_data_directory(to_party(bank));
    cluster.kill_banks(BANKS);
    for bank in BANKS {
        let path = cluster.get_party_config_path(to_party(bank));
        let text = fs::read_to_string(&path).unwrap();
        let text = text.replace("archive_delay = \"1m\"", "archive_delay = \"1s\"");
        fs::write(path, text).unwrap();
        let path = cluster.get_client_config_path(to_party(bank));
        let text = fs::read_to_string(&path).unwrap();
        fs::write(
            path,
            text.replace("follow_up_count = 8", "follow_up_count = 0"),
        )
        .unwrap();
    }
    cluster.start_banks(BANKS);
    let (job, name) = ((0..10).find_map(|attempt| copy_links(&cluster, attempt)))
        .expect("results/ never has a link");

    // The first restore keeps the directories, and the second creates new ones.
    for script in ["", "cp -r data copy; rm -r data; mv copy data"] {
        wait_until("the snapshots are deleted", || {
            let get_files = |bank| list_blob_files(&get_directory(bank).join("checkpoints"));
            BANKS.into_iter().all(|bank| get_files(bank).is_empty())
        });
        cluster.kill_banks(BANKS);
        for directory in BANKS.map(get_directory) {
            let path = directory.join("results").join(&name);
            assert!(!is_link(&path));
            fs::copy(directory.with_file_name("link"), path).unwrap();
            let mut command = Command::new("sh");
            command.current_dir(directory.parent().unwrap());
            assert!(command.args(["-ec", script]).status().unwrap().success());
        }
        cluster.start_banks(BANKS);
        job.verify_complete_result();
    }
}
