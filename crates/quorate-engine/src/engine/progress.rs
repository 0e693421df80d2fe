//! What a party tells its peers about each job.

use std::cmp::Ordering;

use quorate_component::peers::timeouts::MAX_LAG_LAYER_COUNT;
use quorate_types::ids::PartySet;
use serde::{Deserialize, Serialize};

use super::attempt::Attempt;

/// The position of a snapshot. A greater position supersedes a smaller one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The attempt that produced the snapshot.
    pub attempt: Attempt,
    /// Number of layers before the snapshot.
    pub layer: u32,
    /// Whether the snapshot is the masked result.
    pub is_result: bool,
}

impl Ord for Position {
    /// A recipient needs 2t+1 shares of one attempt, so parties that finished in different attempts
    /// converge on the earliest of them.
    fn cmp(&self, other: &Self) -> Ordering {
        let by_attempt = self.attempt.cmp(&other.attempt);
        self.is_result
            .cmp(&other.is_result)
            .then(if self.is_result {
                by_attempt.reverse()
            } else {
                by_attempt
            })
            .then(self.layer.cmp(&other.layer))
    }
}

impl PartialOrd for Position {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Where one party stands in one job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The party's current attempt.
    pub attempt: Attempt,
    /// Whether `attempt` was the last and has failed.
    pub has_failed: bool,
    /// Whether the party repeats the last attempt because its own state was contradicted.
    pub is_contradicted: bool,
    /// The party can serve the opened values from its certified snapshot up to this layer.
    pub layer: u32,
    /// The certified snapshot that the party can serve.
    pub certified: Option<Position>,
    /// The snapshot on the party's disk.
    pub stored: Option<Position>,
    /// Whether a read has failed, so that the party's disk may have a snapshot that it does not report.
    pub has_read_error: bool,
    /// Whether `stored` is a result that the party knows to be durable at 2t+1 parties.
    pub is_result_committed: bool,
    /// Whether a recipient waits for the party's share of the result.
    pub is_awaited: bool,
    /// Whether the party is in the job's committee.
    pub is_member: bool,
    /// How often the party took over the job's state from a checkpoint.
    pub handoff_count: u32,
    /// With dealt randomness, the other snapshot on the party's disk.
    pub retained: Option<Position>,
    /// With dealt randomness, whether the party can continue in `attempt`.
    pub readiness: Readiness,
    /// With dealt randomness, whether the party has been able to compute the job since it started, and since the job was last queued.
    pub has_joined: bool,
    /// The peers with which the party has a chunked transfer of the plan. It is set only in messages, and
    /// a change causes no announcement.
    pub transfer_peers: PartySet,
}

/// Whether a party has, or can get, the dealt shares that its attempt needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Readiness {
    /// It has them or is collecting them.
    #[default]
    Ready,
    /// It is reading its disk.
    Loading,
    /// The parties that could supply them are unresponsive.
    Blocked,
    /// It lacks a dealer's bundle, which another epoch would not supply.
    Unprepared,
}

impl Progress {
    /// Returns the position of the party's result, if it has one.
    pub(crate) fn get_result(&self) -> Option<Position> {
        self.certified.filter(|position| position.is_result)
    }

    /// Returns whether the party has a result, or cannot exclude that its disk has one.
    pub(crate) fn may_have_result(&self) -> bool {
        self.has_read_error
            || self.readiness == Readiness::Loading
            || self.list_positions().any(|position| position.is_result)
    }

    /// Returns whether the party is too far behind to take part in `layer`.
    pub(crate) fn is_lagging(&self, layer: u32) -> bool {
        self.layer < layer.saturating_sub(MAX_LAG_LAYER_COUNT)
    }

    /// Returns whether `other` reports the same snapshots in memory and on disk.
    pub(crate) fn has_same_snapshots(&self, other: &Self) -> bool {
        let get_snapshots = |progress: &Self| {
            (
                progress.certified,
                progress.stored,
                progress.retained,
                progress.is_result_committed,
            )
        };
        get_snapshots(self) == get_snapshots(other)
    }

    /// Returns each snapshot that the party has in memory or on disk, once.
    pub(crate) fn list_positions(self) -> impl Iterator<Item = Position> {
        let on_disk = [self.stored, self.retained].into_iter();
        (on_disk
            .filter(move |&position| position != self.certified)
            .chain([self.certified]))
        .flatten()
    }

    /// Returns whether the party retains the opened value of `layer`, if it uses the masks of `mask_attempt`.
    pub(crate) fn has_value(&self, mask_attempt: Attempt, layer: u32) -> bool {
        let certified = self
            .certified
            .filter(|position| position.attempt == mask_attempt || position.is_result);
        (certified.map_or(0, |position| position.layer)..self.layer).contains(&layer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_checkpoints_and_earlier_results_supersede() {
        let positions = [
            (0, 6, false),
            (0, 12, false),
            (1, 6, false),
            (1, 28, true),
            (0, 28, true),
        ]
        .map(|(attempt, layer, is_result)| Position {
            attempt: Attempt(attempt),
            layer,
            is_result,
        });
        assert!(positions.is_sorted());
    }
}
