//! When the injected faults left a responsive quorum.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quorate_types::ids::PartySet;

use crate::history::{EventKind, FaultKind, History};

/// Returns the maximal periods in which 2t+1 parties were free of faults for `recovery_time`.
pub(super) fn list_quorum_periods(
    history: &History,
    recovery_time: Duration,
) -> Vec<Range<Duration>> {
    let mut changes = Vec::new();
    for event in &history.events {
        match &event.kind {
            EventKind::FaultStarted { id, parties, .. } => {
                changes.push((event.time, *id, parties.iter().copied().collect()));
            }
            EventKind::FaultEnded { id } => {
                changes.push((event.time + recovery_time, *id, PartySet::default()));
            }
            _ => {}
        }
    }
    changes.sort_by_key(|&(time, ..)| time);

    let slack = (history
        .iter_parameters()
        .map(|epoch| epoch.party_count - epoch.get_quorum_size()))
    .fold(usize::MAX, usize::min);
    let mut faults = BTreeMap::new();
    let mut periods = Vec::new();
    let mut period_start = Some(Duration::ZERO);
    for (time, id, parties) in changes {
        faults.insert(id, parties);
        faults.retain(|_, parties| !parties.is_empty());
        let unresponsive: PartySet = faults.values().flat_map(|parties| parties.iter()).collect();
        if unresponsive.len() <= slack {
            period_start.get_or_insert(time);
        } else if let Some(start) = period_start.take() {
            periods.push(start..time);
        }
    }
    let run_end = history
        .events
        .last()
        .map_or(Duration::ZERO, |event| event.time);
    periods.extend(period_start.map(|start| start..run_end));
    periods
}

/// Returns the periods in which more than t parties had corrupted memory, which no promise covers.
pub(super) fn list_unlocatable_periods(history: &History) -> Vec<Range<Duration>> {
    let mut faults = BTreeMap::new();
    let mut periods = Vec::new();
    let mut period_start = None;
    for event in &history.events {
        match &event.kind {
            EventKind::FaultStarted { id, kind, parties } => faults.insert(id, (*kind, parties)),
            EventKind::FaultEnded { id } => faults.remove(id),
            _ => continue,
        };
        let corrupted: PartySet = (faults.values())
            .filter(|(kind, _)| *kind == FaultKind::CorruptedMemory)
            .flat_map(|(_, parties)| parties.iter().copied())
            .collect();
        if corrupted.len() > history.parameters.threshold {
            period_start.get_or_insert(event.time);
        } else {
            periods.extend(period_start.take().map(|start| start..event.time));
        }
    }
    periods.extend(period_start.map(|start| start..Duration::MAX));
    periods
}
