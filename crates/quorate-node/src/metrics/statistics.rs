//! The metrics that export the statistics of the protocol.

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use quorate_protocol::party::PartyStatistics;

/// Registers the sum of each cumulative field over `parties`.
pub(super) fn register_counters(registry: &mut Registry, parties: &[PartyStatistics]) {
    let mut totals = list_counters(&PartyStatistics::default());
    for party in parties {
        for ((.., total), (.., value)) in totals.iter_mut().zip(list_counters(party)) {
            *total += value;
        }
    }
    for (name, help, total) in totals {
        registry.register(name, help, ConstCounter::new(total));
    }
}

/// Returns the name, the help text and the value of each cumulative field of `party`.
fn list_counters(party: &PartyStatistics) -> Vec<(&'static str, &'static str, u64)> {
    let engine = &party.engine;
    vec![
        (
            "link_forwarded_bytes",
            "Bytes sent around cut links, for this party and as a relay for others",
            party.forwarded_bytes,
        ),
        (
            "upload_received_bytes",
            "Bytes of other banks' inputs received directly from their clients or parties",
            party.received_upload_bytes,
        ),
        (
            "finished_jobs",
            "Results that became durable at this party",
            engine.finished_job_count,
        ),
        (
            "prepared_jobs",
            "Preparations whose result this party has obtained",
            engine.prepared_job_count,
        ),
        (
            "opened_value_bytes",
            "Size of the masked values that the layers of jobs have opened to this party",
            engine.opened_bytes,
        ),
        (
            "hops",
            "Network hops of the opened layers: one per direct layer, and two per coded layer",
            engine.hop_count,
        ),
        (
            "handoffs",
            "Times that this party took over a job's state from a checkpoint",
            engine.handoff_count,
        ),
        (
            "stopped_attempts",
            "Attempts of jobs that were stopped because of corrupted data",
            engine.stopped_attempt_count,
        ),
        (
            "preemptions",
            "Times that a job lost its memory to another job, and discarded a stage's state",
            engine.preemption_count,
        ),
        (
            "catch_up_bytes",
            "Bytes of opened values and snapshots sent to lagging peers",
            engine.catch_up_sent_bytes,
        ),
        (
            "randomness_wait_milliseconds",
            "Time that admitted jobs have waited for dealt randomness, summed over jobs",
            engine.randomness_wait_ms,
        ),
        (
            "randomness_discards",
            "Times that a due job discarded dealt segments that were ready",
            engine.randomness_discard_count,
        ),
        (
            "early_segments",
            "Dealt segments that were ready before their job was due",
            engine.early_segment_count,
        ),
        (
            "dealt_bytes",
            "Bytes of dealt randomness sent to peers",
            engine.dealt_sent_bytes,
        ),
        (
            "epoch_changes",
            "Times that a job moved to fresh dealt randomness",
            engine.epoch_change_count,
        ),
        (
            "interrupted_epochs",
            "Epochs of dealt randomness that ended before they opened a layer",
            engine.interrupted_epoch_count,
        ),
        (
            "incomplete_segments",
            "Claimed segments that lacked the correction of an unresponsive or slow dealer",
            engine.incomplete_segment_count,
        ),
        (
            "repeated_dealings",
            "Claimed segments that this party dealt again after a restart",
            engine.repeated_dealing_count,
        ),
        (
            "share_recovery_bytes",
            "Bytes of its own shares of checkpoints that this party recovered from peers",
            engine.recovered_share_bytes,
        ),
    ]
}

/// Registers the fields of `party` that describe its current state.
pub(super) fn register_gauges(registry: &mut Registry, party: &PartyStatistics) {
    let engine = &party.engine;
    for (name, help, value) in [
        (
            "is_ready",
            "1 once the party has synced its registers and has its keys",
            party.is_ready.into(),
        ),
        (
            "responsive_peer_count",
            "Other parties that respond, directly or through a relay",
            party.responsive_peer_count as f64,
        ),
        (
            "archived_job_count",
            "Retained jobs whose inputs are deleted",
            party.archived_job_count as f64,
        ),
        (
            "program_bytes",
            "Estimated memory of the decoded programs",
            party.program_bytes as f64,
        ),
        (
            "clock_error_seconds",
            "How far this host's clock is ahead of the peers', or 0 if it agrees with them",
            party.clock_error_seconds as f64,
        ),
        (
            "running_job_count",
            "Due jobs that have no result yet",
            engine.running_job_count as f64,
        ),
        (
            "admitted_job_count",
            "Jobs and preparations that fit the memory budget",
            engine.admitted_job_count as f64,
        ),
        (
            "admitted_bytes",
            "Expected memory of the stages of the admitted jobs and preparations",
            engine.admitted_bytes as f64,
        ),
        (
            "budgeted_bytes",
            "All memory that counts toward memory_budget_bytes, admitted_bytes included",
            engine.budgeted_bytes as f64,
        ),
        (
            "buffered_bytes",
            "Memory of the retained pieces and opened values",
            engine.buffered_bytes as f64,
        ),
        (
            "randomness_stock_bytes",
            "Dealt randomness that is ready for open jobs and unfinished stages",
            engine.randomness_stock_bytes as f64,
        ),
        (
            "spool_bytes",
            "Prepared randomness on disk",
            engine.spool_bytes as f64,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
}
