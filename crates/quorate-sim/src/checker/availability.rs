//! When the injected faults left a responsive quorum.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quorate_types::ids::PartySet;

use crate::history::{Epoch, EventKind, FaultKind, History};

/// What can gain or lose a quorum.
enum Change {
    /// The parties that the fault with this ID makes unresponsive from now on.
    Fault(u64, PartySet),
    Epochs(Vec<Epoch>),
}

/// Returns the maximal periods in which 2t+1 parties of each live epoch were free of faults for `recovery_time`.
pub(super) fn list_quorum_periods(
    history: &History,
    recovery_time: Duration,
) -> Vec<Range<Duration>> {
    let mut changes = Vec::from_iter(
        (history.iter_live_epochs()).map(|(time, epochs)| (time, Change::Epochs(epochs))),
    );
    for event in &history.events {
        match &event.kind {
            EventKind::FaultStarted { id, parties, .. } => {
                let parties = parties.iter().copied().collect();
                changes.push((event.time, Change::Fault(*id, parties)));
            }
            EventKind::FaultEnded { id } => {
                let change = Change::Fault(*id, PartySet::default());
                changes.push((event.time + recovery_time, change));
            }
            _ => {}
        }
    }
    changes.sort_by_key(|&(time, _)| time);

    let (mut faults, mut live_epochs) = (BTreeMap::new(), Vec::new());
    let mut periods = Vec::new();
    let mut period_start = None;
    for (time, change) in changes {
        match change {
            Change::Fault(id, parties) => _ = faults.insert(id, parties),
            Change::Epochs(epochs) => live_epochs = epochs,
        }
        faults.retain(|_, parties| !parties.is_empty());
        let unresponsive: PartySet = faults.values().flat_map(|parties| parties.iter()).collect();
        if (live_epochs.iter()).all(|epoch| epoch.has_quorum(unresponsive)) {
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

/// Returns the greatest t of the epochs that were live at any time of `period`.
pub(super) fn find_max_threshold(history: &History, period: Range<Duration>) -> usize {
    let mut max_threshold = 0;
    for (time, epochs) in (history.iter_live_epochs()).take_while(|(time, _)| *time <= period.end) {
        let earlier_threshold = if time <= period.start {
            0
        } else {
            max_threshold
        };
        max_threshold =
            (epochs.iter().map(|epoch| epoch.threshold)).fold(earlier_threshold, usize::max);
    }
    max_threshold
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
