//! Copies, corrupts and searches the files of parties that may be running.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate_node::storage::StorageConfig;
use quorate_sim::history::EventKind;
use quorate_sim::planted::CleartextSearcher;
use quorate_types::ids::PartyId;
use rand::Rng;

use super::Run;

/// The pause after the search of one party.
const SEARCH_INTERVAL: Duration = Duration::from_secs(3);
const CORRUPTION_PROBABILITY: f64 = 0.5;
const PANIC_MARKER: &str = "panicked at";

/// Copies the files under `source` to `destination`.
pub fn copy_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    for path in list_files(source) {
        let target = destination.join(path.strip_prefix(source)?);
        fs::create_dir_all(target.parent().unwrap_or(destination))?;
        skip_deleted(fs::copy(&path, target))?;
    }
    Ok(())
}

/// Deletes the state file of each roster epoch, and the chain file, which are beside `data_directory`.
pub fn delete_state_files(data_directory: &Path) -> io::Result<()> {
    let prefix = data_directory.with_file_name(StorageConfig::default().state_file);
    let mut paths = list_files(prefix.parent().unwrap_or(&prefix));
    paths.retain(|path| *path == prefix || path.with_extension("") == prefix);
    paths.iter().try_for_each(fs::remove_file)
}

/// Flips a bit in, truncates or deletes about half of the files under `directory`.
pub fn corrupt_files(directory: &Path, random: &mut impl Rng) -> io::Result<()> {
    for path in list_files(directory) {
        // A party that is running does not expect its temporary files to vanish.
        let is_deletable = path.extension().is_none();
        if random.random_bool(CORRUPTION_PROBABILITY) {
            skip_deleted(corrupt_file(&path, is_deletable, random))?;
        }
    }
    Ok(())
}

fn corrupt_file(path: &Path, is_deletable: bool, random: &mut impl Rng) -> io::Result<()> {
    let file = OpenOptions::new().read(true).write(true).open(path)?;
    let offset = random.random_range(0..file.metadata()?.len().max(1));
    match random.random_range(0..4) {
        0 if is_deletable => fs::remove_file(path),
        1 => file.set_len(offset),
        _ => {
            let mut byte = [0];
            file.read_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], offset)
        }
    }
}

/// Searches the parties in turn until the run stops, and then all of them once more.
pub fn search_disks(run: &Run) -> anyhow::Result<()> {
    let cluster = &run.testbed.cluster;
    let parties = Vec::from_iter(cluster.get_parties().iter());
    let searcher = CleartextSearcher::new(cluster.get_banks().len());
    for &party in parties.iter().cycle().take_while(|_| !run.is_stopping()) {
        search_party(run, &searcher, party)?;
        std::thread::sleep(SEARCH_INTERVAL);
    }
    for party in parties {
        search_party(run, &searcher, party)?;
        let log = fs::read_to_string(cluster.get_log_path(party))?;
        if let Some(line) = log.lines().find(|line| line.contains(PANIC_MARKER)) {
            run.recorder.report_anomaly(format!("{party}: {line}"));
        }
    }
    Ok(())
}

fn search_party(run: &Run, searcher: &CleartextSearcher, party: PartyId) -> io::Result<()> {
    let data_directory = run.testbed.cluster.get_data_directory(party);
    let mut size_bytes = 0;
    for path in list_files(data_directory.parent().unwrap_or(&data_directory)) {
        let content = skip_deleted(fs::read(&path))?.unwrap_or_default();
        if path.starts_with(&data_directory) {
            size_bytes += content.len() as u64;
        }
        if let Some(offset) = searcher.find_cleartext(&content) {
            let location = format!("{} at offset {offset}", path.display());
            (run.recorder).record_event(EventKind::CleartextFound { location });
        }
    }
    run.recorder.record_disk_size(size_bytes);
    Ok(())
}

/// Files that are deleted during the listing may be left out.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.map(walkdir::DirEntry::into_path).collect()
}

fn skip_deleted<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use quorate_circuit::report::ReportParameters;
    use quorate_sim::history::InputSeed;
    use quorate_types::ids::{BankId, encode_value};

    use super::super::programs::JobShape;
    use super::*;

    #[test]
    fn the_search_finds_an_unmasked_input_and_a_logged_total() {
        let shape = JobShape::Report {
            counterparty_count: 300,
            top_count: 20,
        };
        let values = shape.generate_values(BankId(0), InputSeed(7));
        let parts = ReportParameters::new(300, 20).encode_input(&values);
        let searcher = CleartextSearcher::new(11);
        let is_match = |data: &[u8]| searcher.find_cleartext(data).is_some();
        assert!(is_match(&parts.unwrap()[0][..]));
        assert!(is_match(&encode_value(&values)));
        assert!(is_match(format!("total={}", 9 * values[0]).as_bytes()));
        assert!(!is_match(&encode_value(&values[1..].to_vec())));
    }
}
