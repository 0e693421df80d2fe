//! The metrics of a party, in the OpenMetrics text format that Prometheus scrapes.

mod statistics;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use quorate_api::names::{get_bank_name, get_bank_names, get_party_names};
use quorate_protocol::party::{PartyStatistics, SeriesOutcomes};
use quorate_release::{Decision, Report};
use quorate_transport::Traffic;
use quorate_types::ids::BankId;
use quorate_types::roster::Roster;

use crate::storage::StorageStatistics;

/// Whether the process runs a party.
pub(crate) enum ProcessState {
    /// The roster has no party with the identity key of this process.
    WaitingToJoin,
    /// The roster has such a party, which has not started: its store is not open, or its bootstrap is unconfirmed.
    Starting,
    /// The roster has a party of this organization, with a later key than this process has.
    ReplacedKey,
    Running(Box<Snapshot>),
}

/// Returns the body of `/metrics` in [`ProcessState::WaitingToJoin`].
pub(crate) fn encode_waiting_metrics() -> Result<String, fmt::Error> {
    encode_registry(&create_registry(true))
}

fn create_registry(is_waiting_to_join: bool) -> Registry {
    let mut registry = Registry::with_prefix("quorate");
    registry.register(
        "is_waiting_to_join",
        "1 while the roster has no party with this process's identity key",
        ConstGauge::new(f64::from(is_waiting_to_join)),
    );
    registry
}

fn encode_registry(registry: &Registry) -> Result<String, fmt::Error> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry)?;
    Ok(text)
}

/// The state of a party at one moment. It holds no amount or share.
pub(crate) struct Snapshot {
    pub party: PartyStatistics,
    /// The parties of all epochs since the start of the process, whose counters are added.
    pub all_parties: Vec<PartyStatistics>,
    pub quorum_size: usize,
    pub outcomes: Vec<SeriesOutcomes>,
    /// Names the banks and the parties.
    pub roster: Roster,
    pub releases: Report,
    pub is_fenced: bool,
    pub is_bbr_enabled: bool,
    pub traffic: Traffic,
    pub storage: Arc<StorageStatistics>,
    /// The other open stores.
    pub earlier_stores: Vec<Arc<StorageStatistics>>,
    /// They stay in the counters, which must not decrease.
    pub closed_stores: Vec<Arc<StorageStatistics>>,
    /// Whether a store counts as damaged although its state file does not say so.
    pub is_recovering: bool,
    /// Whether the store of a retired epoch, or a replaced key, may still exist.
    pub is_erasure_pending: bool,
    pub queued_event_count: usize,
    pub event_loop_time: Duration,
    pub compute_time: Duration,
}

impl Snapshot {
    /// Returns the body of `/metrics`.
    pub(crate) fn encode_metrics(&self) -> Result<String, fmt::Error> {
        let load = |counter: &AtomicU64| counter.load(Ordering::Relaxed) as f64;
        let iter_open_stores = || self.earlier_stores.iter().chain([&self.storage]);
        let sum_counters = |get_counter: fn(&StorageStatistics) -> &AtomicU64| {
            (iter_open_stores().chain(&self.closed_stores))
                .map(|store| load(get_counter(store)))
                .sum::<f64>()
        };
        let mut registry = create_registry(false);
        for (name, help, value) in [
            (
                "sent_bytes",
                "Bytes sent to peers and clients",
                self.traffic.sent_bytes as f64,
            ),
            (
                "datagram_sent_bytes",
                "The part of the sent bytes that crossed lossy links as datagrams",
                self.traffic.datagram_bytes as f64,
            ),
            (
                "received_bytes",
                "Bytes received from peers and clients",
                self.traffic.received_bytes as f64,
            ),
            (
                "disk_written_bytes",
                "Bytes written to disk",
                sum_counters(|store| &store.written_bytes),
            ),
            (
                "record_commits",
                "Group commits of the record log",
                sum_counters(|store| &store.commit_count),
            ),
            (
                "failed_writes",
                "Disk writes that were refused or failed",
                sum_counters(|store| &store.failed_write_count),
            ),
            (
                "failed_reads",
                "Disk reads that failed and are repeated",
                sum_counters(|store| &store.failed_read_count),
            ),
            (
                "corrupted_blobs",
                "Blobs with an invalid checksum",
                sum_counters(|store| &store.corrupted_blob_count),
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
        let is_damaged = self.is_recovering
            || iter_open_stores().any(|store| store.is_damaged.load(Ordering::Relaxed));
        for (name, help, value) in [
            (
                "blob_bytes",
                "Size of all stored blobs",
                iter_open_stores()
                    .map(|store| load(&store.blob_bytes))
                    .sum(),
            ),
            (
                "is_disk_damaged",
                "1 while the party recovers its records",
                is_damaged.into(),
            ),
            (
                "is_disk_writable",
                "0 while the disk is full or failing",
                iter_open_stores()
                    .all(|store| store.health.get_error().is_none())
                    .into(),
            ),
            (
                "is_fenced",
                "1 while the peers use another process with this party's identity key",
                self.is_fenced.into(),
            ),
            (
                "is_bbr_enabled",
                "0 if a socket could not select the congestion control BBR",
                self.is_bbr_enabled.into(),
            ),
            (
                "queued_event_count",
                "Events that wait for the event loop",
                self.queued_event_count as f64,
            ),
            (
                "roster_version",
                "Changes of the roster since the first one",
                self.roster.get_version().into(),
            ),
            (
                "party_count",
                "Parties of the roster",
                self.roster.get_parties().len() as f64,
            ),
            (
                "quorum_size",
                "Parties that a job needs",
                self.quorum_size as f64,
            ),
            (
                "member_count",
                "Members of the roster",
                self.roster.iter_members().count() as f64,
            ),
            (
                "bank_count",
                "Banks of the roster",
                self.roster.get_banks().len() as f64,
            ),
            (
                "roster_proposal_count",
                "Pending proposals to change the roster",
                self.party.roster_proposal_count as f64,
            ),
            (
                "is_changing_parties",
                "1 from the seal of a roster epoch until its store is erased",
                (self.party.is_sealed || self.party.has_predecessor || self.is_erasure_pending)
                    .into(),
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        let faulty_parties = Family::<[(&str, String); 1], Gauge>::default();
        for bank in get_party_names(&self.roster, self.party.faulty_parties.iter()) {
            faulty_parties.get_or_create(&[("bank", bank)]).set(1);
        }
        registry.register(
            "faulty_party",
            "1 for each party that has sent corrupted shares",
            faulty_parties,
        );
        statistics::register_counters(&mut registry, &self.all_parties);
        statistics::register_gauges(&mut registry, &self.party);
        self.register_releases(&mut registry);
        self.register_outcomes(&mut registry);
        encode_registry(&registry)
    }

    fn register_releases(&self, registry: &mut Registry) {
        let (report, decision) = (&self.releases, self.releases.decision.as_ref());
        let active_release = decision.map_or(&report.running_release, Decision::get_active_release);
        let labels = [
            ("running_release", report.running_release.to_string()),
            ("installed_release", report.installed_release.to_string()),
            ("active_release", active_release.to_string()),
        ];
        let releases = Family::<_, Gauge>::default();
        releases.get_or_create(&labels).set(1);
        registry.register("releases", "1, with the releases as labels", releases);
        for (name, help, value) in [
            (
                "is_release_active",
                "0 while the party lacks the active release, or that crashes",
                *active_release == report.running_release,
            ),
            (
                "has_installation_error",
                "1 if the installed executable has failed its check",
                report.installation_error.is_some(),
            ),
            (
                "has_failed_release",
                "1 if the parties have returned from the installed release to the previous one",
                decision.and_then(Decision::get_failed_release) == Some(&report.installed_release),
            ),
        ] {
            registry.register(name, help, ConstGauge::new(f64::from(value)));
        }
    }

    fn register_outcomes(&self, registry: &mut Registry) {
        let [
            last_success,
            failures,
            consecutive_failures,
            stale_banks,
            absent_banks,
            stale_count,
            absent_count,
            expiry_times,
        ] = [
            (
                "last_success_timestamp_seconds",
                "When the latest job with a result became due, or 0",
            ),
            ("failed_job_count", "Retained jobs that have failed"),
            (
                "consecutive_failure_count",
                "Jobs that have failed since the last success",
            ),
            (
                "stale_bank",
                "1 for each bank with a carried input in the latest ended job",
            ),
            (
                "absent_bank",
                "1 for each bank without an input in the latest ended job",
            ),
            (
                "stale_bank_count",
                "Banks with a carried input in the latest ended job",
            ),
            (
                "absent_bank_count",
                "Banks without an input in the latest ended job",
            ),
            (
                "carried_input_expiry_timestamp_seconds",
                "For each bank whose newest input is carried, when the first occurrence opens that cannot use it",
            ),
        ]
        .map(|(name, help)| {
            let family = Family::<Vec<(&str, String)>, Gauge>::default();
            registry.register(name, help, family.clone());
            family
        });
        for outcomes in &self.outcomes {
            let series = (
                "series",
                outcomes
                    .series
                    .clone()
                    .map(String::from)
                    .unwrap_or_default(),
            );
            let success_us = outcomes.last_success_at.unwrap_or_default().0;
            for (family, value) in [
                (
                    &last_success,
                    Duration::from_micros(success_us).as_secs() as i64,
                ),
                (&stale_count, outcomes.stale_banks.len() as i64),
                (&absent_count, outcomes.absent_banks.len() as i64),
                (&failures, outcomes.failure_count as i64),
                (
                    &consecutive_failures,
                    outcomes.consecutive_failure_count as i64,
                ),
            ] {
                family.get_or_create(&vec![series.clone()]).set(value);
            }
            for &(bank, time) in &outcomes.expiry_times {
                let labels = vec![series.clone(), ("bank", get_bank_name(&self.roster, bank))];
                (expiry_times.get_or_create(&labels))
                    .set(Duration::from_micros(time.0).as_secs() as i64);
            }
            for (family, banks) in [
                (&stale_banks, &outcomes.stale_banks),
                (&absent_banks, &outcomes.absent_banks),
            ] {
                for bank in get_bank_names(&self.roster, banks.iter().map(BankId::to_index)) {
                    family
                        .get_or_create(&vec![series.clone(), ("bank", bank)])
                        .set(1);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::PartySet;

    use super::*;

    fn encode_example() -> String {
        build_example().encode_metrics().unwrap()
    }

    fn build_example() -> Snapshot {
        let party = PartyStatistics {
            faulty_parties: PartySet::from_iter([quorate_types::ids::PartyId(1)]),
            forwarded_bytes: 4711,
            ..PartyStatistics::default()
        };
        Snapshot {
            all_parties: vec![party.clone()],
            party,
            quorum_size: 3,
            outcomes: Vec::new(),
            roster: Roster::generate_local(
                quorate_math::SharingParameters::new(3, 1).unwrap(),
                &mut rand::rng(),
            )
            .0,
            releases: Report::new(quorate_release::get_own_release().clone()),
            is_fenced: false,
            is_bbr_enabled: true,
            traffic: Traffic::default(),
            storage: Arc::default(),
            earlier_stores: Vec::new(),
            closed_stores: Vec::new(),
            is_recovering: false,
            is_erasure_pending: false,
            queued_event_count: 0,
            event_loop_time: Duration::ZERO,
            compute_time: Duration::ZERO,
        }
    }

    #[test]
    fn the_disk_metrics_cover_the_stores_of_all_epochs() {
        let store = Arc::new(StorageStatistics {
            corrupted_blob_count: 1.into(),
            blob_bytes: 10.into(),
            is_damaged: true.into(),
            ..StorageStatistics::default()
        });
        let snapshot = Snapshot {
            earlier_stores: vec![store.clone()],
            closed_stores: vec![store],
            is_erasure_pending: true,
            ..build_example()
        };
        let text = snapshot.encode_metrics().unwrap();
        for line in [
            "corrupted_blobs_total 2.0",
            "blob_bytes 10.0",
            "is_disk_damaged 1.0",
            "is_changing_parties 1.0",
        ] {
            assert!(text.contains(&format!("\nquorate_{line}\n")), "{text}");
        }
    }

    #[test]
    fn a_cumulative_value_is_exported_only_as_a_counter() {
        let text = encode_example();
        let lines = Vec::from_iter(text.lines().filter(|line| line.contains(" 4711")));
        assert_eq!(lines, ["quorate_link_forwarded_bytes_total 4711"]);
    }

    #[test]
    fn no_help_text_only_repeats_its_name() {
        let text = encode_example();
        let lines = Vec::from_iter(
            text.lines()
                .filter_map(|line| line.strip_prefix("# HELP quorate_")),
        );
        assert!(!lines.is_empty());
        for (name, help) in lines.iter().filter_map(|line| line.split_once(' ')) {
            assert_ne!(help.trim_end_matches('.'), name.replace('_', " "));
        }
    }

    #[test]
    fn faulty_party_is_named_in_a_label() {
        let text = encode_example();
        assert!(
            text.contains("quorate_faulty_party{bank=\"bank-02\"} 1\n"),
            "{text}"
        );
    }
}
