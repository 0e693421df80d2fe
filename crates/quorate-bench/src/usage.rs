//! The resources that the party and client processes have used.

use std::collections::BTreeMap;

use quorate::cluster::{LocalCluster, Metrics};
use quorate_types::ids::PartySet;

/// The unit of the CPU times in `/proc/PID/stat`.
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;
/// The index of the user and system times among the fields after the command name.
const OWN_TIMES_INDEX: usize = 11;
/// The same for the times of the reaped children.
const CHILD_TIMES_INDEX: usize = 13;
pub const MEGA: f64 = 1e6;
pub const SENT_BYTES: &str = "quorate_sent_bytes_total";
pub const RECEIVED_BYTES: &str = "quorate_received_bytes_total";
pub const CPU_SECONDS: &str = "cpu_seconds";
pub const MEMORY_BYTES: &str = "memory_bytes";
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

/// The resources of this process's children that have exited.
#[derive(Clone, Copy, Default)]
pub struct ChildUsage {
    pub cpu_seconds: f64,
    /// The bytes passed to `write` and `writev`, which emulated links use, by this process too.
    pub written_bytes: f64,
}

impl ChildUsage {
    /// Returns `None` on systems without `/proc`.
    pub fn sample_children() -> Option<Self> {
        let read_file = |name| std::fs::read_to_string(format!("/proc/self/{name}")).ok();
        Some(Self {
            cpu_seconds: parse_cpu_seconds(&read_file("stat")?, CHILD_TIMES_INDEX)?,
            written_bytes: parse_field(&read_file("io")?, "wchar:")?,
        })
    }

    /// Returns the growth since the `earlier` sample.
    pub fn get_increase(self, earlier: Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds - earlier.cpu_seconds,
            written_bytes: self.written_bytes - earlier.written_bytes,
        }
    }
}

fn parse_cpu_seconds(stat: &str, times_index: usize) -> Option<f64> {
    let fields = stat.rsplit_once(')')?.1.split_whitespace();
    let times = fields.skip(times_index).take(2);
    let tick_count: f64 = times.filter_map(|field| field.parse::<f64>().ok()).sum();
    Some(tick_count / CLOCK_TICKS_PER_SECOND)
}

/// Returns the number after `label` in `text`.
fn parse_field(text: &str, label: &str) -> Option<f64> {
    let value = text.split_once(label)?.1.split_whitespace().next()?;
    value.parse().ok()
}

/// Returns `None` on systems without `/proc`.
fn read_process_metrics(process_id: u32) -> Option<[(String, f64); 4]> {
    let read_file = |name| std::fs::read_to_string(format!("/proc/{process_id}/{name}")).ok();
    let (stat, status) = (read_file("stat")?, read_file("status")?);
    let peak_kib = parse_field(&status, "VmHWM:")?;
    // Only root can list a non-dumpable process's descriptors. From Linux 6.2, the size is their count.
    let directory = format!("/proc/{process_id}/fd");
    let descriptor_count = match std::fs::read_dir(&directory) {
        Ok(entries) => entries.count() as u64,
        Err(_) => std::fs::metadata(&directory).ok()?.len(),
    };
    Some([
        (
            CPU_SECONDS.to_owned(),
            parse_cpu_seconds(&stat, OWN_TIMES_INDEX)?,
        ),
        (
            MEMORY_BYTES.to_owned(),
            parse_field(&status, "VmRSS:")? * 1024.0,
        ),
        (PEAK_MEMORY_BYTES.to_owned(), peak_kib * 1024.0),
        (FILE_DESCRIPTOR_COUNT.to_owned(), descriptor_count as f64),
    ])
}
