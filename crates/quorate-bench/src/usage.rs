//! The resources that the party processes have used.

use std::collections::BTreeMap;

use quorate::cluster::{LocalCluster, Metrics};
use quorate_protocol::ids::PartySet;

/// The unit of the CPU times in `/proc/PID/stat`.
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;
pub const CPU_SECONDS: &str = "cpu_seconds";
pub const PEAK_MEMORY_BYTES: &str = "peak_memory_bytes";
pub const FILE_DESCRIPTOR_COUNT: &str = "file_descriptor_count";

/// The metrics of each process at one time, by process ID.
#[derive(Default)]
pub struct Usage(BTreeMap<u32, Metrics>);

impl Usage {
    /// Samples those of `parties` that run. None of them may be frozen.
    pub fn sample_parties(cluster: &LocalCluster, parties: PartySet) -> Self {
        let sample_party = |party| {
            let process_id = cluster.find_process_id(party).ok()??;
            let mut metrics = cluster.fetch_metrics(party).ok()?;
            metrics.extend(read_process_metrics(process_id).into_iter().flatten());
            Some((process_id, metrics))
        };
        Self(tokio::task::block_in_place(|| {
            parties.iter().filter_map(sample_party).collect()
        }))
    }

    /// Adds the processes of `other`, whose samples replace earlier ones.
    pub fn add_processes(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Returns the metrics of each process.
    pub fn iter_metrics(&self) -> impl Iterator<Item = &Metrics> {
        self.0.values()
    }

    /// Returns the value of `name` for each process.
    pub fn get_values(&self, name: &str) -> Vec<f64> {
        self.0
            .values()
            .filter_map(|metrics| metrics.get(name).copied())
            .collect()
    }

    /// Returns the growth of `name` for each process that also ran at the `earlier` sample.
    pub fn get_increases(&self, earlier: &Self, name: &str) -> Vec<f64> {
        let get_increase = |(id, metrics): (&u32, &Metrics)| {
            Some(metrics.get(name)? - earlier.0.get(id)?.get(name)?)
        };
        self.0.iter().filter_map(get_increase).collect()
    }
}

/// Returns `None` on systems without `/proc`.
fn read_process_metrics(process_id: u32) -> Option<[(String, f64); 3]> {
    let read_file = |name| std::fs::read_to_string(format!("/proc/{process_id}/{name}")).ok();
    let (stat, status) = (read_file("stat")?, read_file("status")?);
    // The user and system times are the 12th and 13th fields after the command name.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count: f64 = times.filter_map(|field| field.parse::<f64>().ok()).sum();
    let peak_kib: f64 = status
        .split_once("VmHWM:")?
        .1
        .split_whitespace()
        .next()?
        .parse()
        .ok()?;
    // Only root can list a non-dumpable process's descriptors. From Linux 6.2, the size is their count.
    let directory = format!("/proc/{process_id}/fd");
    let descriptor_count = match std::fs::read_dir(&directory) {
        Ok(entries) => entries.count() as u64,
        Err(_) => std::fs::metadata(&directory).ok()?.len(),
    };
    Some([
        (CPU_SECONDS.to_owned(), tick_count / CLOCK_TICKS_PER_SECOND),
        (PEAK_MEMORY_BYTES.to_owned(), peak_kib * 1024.0),
        (FILE_DESCRIPTOR_COUNT.to_owned(), descriptor_count as f64),
    ])
}
