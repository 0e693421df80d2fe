//! The metrics of a party, in the OpenMetrics text format that Prometheus scrapes.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use quorate_protocol::party::PartyStatistics;
use quorate_transport::Traffic;

use crate::storage::StorageStatistics;

/// The state of a party at one moment. It holds counts only, never job data.
pub(crate) struct Snapshot {
    pub party: PartyStatistics,
    pub faulty_banks: Vec<String>,
    pub traffic: Traffic,
    pub storage: Arc<StorageStatistics>,
    pub queued_event_count: usize,
    pub event_loop_time: Duration,
    pub compute_time: Duration,
}

impl Snapshot {
    /// Returns the body of `/metrics`.
    pub(crate) fn encode_metrics(&self) -> Result<String, fmt::Error> {
        let load = |counter: &AtomicU64| counter.load(Ordering::Relaxed) as f64;
        let storage = &self.storage;
        let mut registry = Registry::with_prefix("quorate");
        for (name, help, value) in [
            (
                "sent_bytes",
                "Bytes sent to peers and clients",
                self.traffic.sent_bytes as f64,
            ),
            (
                "received_bytes",
                "Bytes received from peers and clients",
                self.traffic.received_bytes as f64,
            ),
            (
                "disk_written_bytes",
                "Bytes written to disk",
                load(&storage.written_bytes),
            ),
            (
                "record_commits",
                "Group commits of the record log",
                load(&storage.commit_count),
            ),
            (
                "failed_writes",
                "Disk writes that were refused or failed",
                load(&storage.failed_write_count),
            ),
            (
                "failed_reads",
                "Disk reads that failed and are repeated",
                load(&storage.failed_read_count),
            ),
            (
                "corrupted_blobs",
                "Blobs with an invalid checksum",
                load(&storage.corrupted_blob_count),
            ),
            (
                "event_loop_seconds",
                "Wall time spent handling events",
                self.event_loop_time.as_secs_f64(),
            ),
            (
                "compute_seconds",
                "Wall time of all compute tasks",
                self.compute_time.as_secs_f64(),
            ),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        let is_damaged = storage.is_damaged.load(Ordering::Relaxed);
        for (name, help, value) in [
            (
                "blob_bytes",
                "Size of all stored blobs",
                load(&storage.blob_bytes),
            ),
            (
                "is_disk_damaged",
                "1 while the party recovers its records",
                is_damaged.into(),
            ),
            (
                "is_disk_writable",
                "0 while the disk is full or failing",
                storage.health.get_error().is_none().into(),
            ),
            (
                "queued_event_count",
                "Events that wait for the event loop",
                self.queued_event_count as f64,
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        let faulty_parties = Family::<[(&str, String); 1], Gauge>::default();
        for bank in &self.faulty_banks {
            faulty_parties
                .get_or_create(&[("bank", bank.clone())])
                .set(1);
        }
        registry.register(
            "faulty_party",
            "1 for each party that has sent corrupted shares",
            faulty_parties,
        );
        let party_fields = serde_json::to_value(&self.party).map_err(|_| fmt::Error)?;
        for (name, value) in party_fields.as_object().into_iter().flatten() {
            if let Some(value) = value.as_f64().or(value.as_bool().map(f64::from)) {
                registry.register(name, name.replace('_', " "), ConstGauge::new(value));
            }
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)?;
        Ok(text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faulty_party_is_named_in_a_label() {
        let snapshot = Snapshot {
            party: PartyStatistics::default(),
            faulty_banks: vec!["bank-02".to_owned()],
            traffic: Traffic::default(),
            storage: Arc::default(),
            queued_event_count: 0,
            event_loop_time: Duration::ZERO,
            compute_time: Duration::ZERO,
        };
        let text = snapshot.encode_metrics().unwrap();
        assert!(
            text.contains("quorate_faulty_party{bank=\"bank-02\"} 1\n"),
            "{text}"
        );
    }
}
