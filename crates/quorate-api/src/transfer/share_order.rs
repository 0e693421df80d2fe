//! Which explicit shares cross a saturated link first.
//!
//! Each party needs its own copy, and t of those are only the header. A bundle is therefore saved after
//! about half of its bytes. The other copies wait until no bundle lacks receipts.

use std::collections::VecDeque;
use std::time::Duration;

use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::outgoing::Outgoing;
use super::route::compute_transmission_time;

/// The next bundle starts when the earlier ones have less left than half of what was confirmed within this
/// time. That covers a round trip, and receivers that fall behind get the whole link.
const RATE_WINDOW: Duration = Duration::from_secs(1);
/// The selected parties have this long for their receipts, plus twice the time of the fastest copy.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);
/// Applies while none of their copies is complete, from the time at which the next confirmation is due.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
/// The slowest supported link.
const MIN_LINK_MBIT: u64 = 1;
/// Explicit shares go to many parties at once. The size of their ranges grows with the cluster, so that
/// the number of messages per bundle does not.
const SHARE_RANGE_BYTES_PER_PARTY: u64 = 4 << 10;

/// The parties whose receipts one bundle is expected to get.
#[derive(Clone, Copy, Default)]
pub(super) struct Selection {
    parties: PartySet,
    /// Since when the bundle has been the oldest without its receipts.
    first_since: Option<Timestamp>,
    /// Set once a selected party is late. All parties then get their copies.
    is_overdue: bool,
}

/// What the bundles of one sender share.
#[derive(Default)]
pub(super) struct ShareOrder {
    /// The parties that were late when they were last selected.
    late_parties: PartySet,
    /// The first selection of the latest bundle. The same parties finish each bundle at the same time.
    previous_parties: PartySet,
    /// The times and sizes of the confirmations within [`RATE_WINDOW`].
    confirmations: VecDeque<(Timestamp, u64)>,
}

impl ShareOrder {
    pub(super) fn record_confirmation(&mut self, now: Timestamp, size_bytes: u64) {
        self.expire_confirmations(now);
        self.confirmations.push_back((now, size_bytes));
    }

    fn expire_confirmations(&mut self, now: Timestamp) {
        let count = (self.confirmations).partition_point(|&(time, _)| now - time > RATE_WINDOW);
        self.confirmations.drain(..count);
    }

    /// Returns the parties that get ranges now, for each of `transfers`. `reachable_parties` are
    /// ordered nearest first.
    pub(super) fn select_receivers(
        &mut self,
        now: Timestamp,
        transfers: &mut [Outgoing],
        reachable_parties: &[PartyId],
    ) -> Vec<PartySet> {
        self.expire_confirmations(now);
        let recent_bytes: u64 = self.confirmations.iter().map(|&(_, size)| size).sum();
        let (mut earlier_bytes, mut is_first) = (0, true);
        let select_parties = |transfer: &mut Outgoing| {
            let is_started = !transfer.selection.parties.is_empty();
            if transfer.is_finished() || (!is_started && earlier_bytes > recent_bytes / 2) {
                return PartySet::default();
            }
            self.update_selection(transfer, reachable_parties);
            if !is_started {
                self.previous_parties = transfer.selection.parties;
            }
            if std::mem::take(&mut is_first) {
                self.check_timeout(now, transfer);
            }
            let parties = transfer.selection.parties.iter();
            earlier_bytes += (parties.map(|party| transfer.get_missing_bytes(party))).sum::<u64>();
            match transfer.selection.is_overdue {
                true => transfer.get_pending_receivers(),
                false => transfer.selection.parties,
            }
        };
        transfers.iter_mut().map(select_parties).collect()
    }

    /// Keeps the selected parties that can still answer, and adds those that lack the fewest bytes.
    fn update_selection(&self, transfer: &mut Outgoing, reachable_parties: &[PartyId]) {
        let mut parties = reachable_parties.to_vec();
        parties.retain(|&party| transfer.get_pending_receivers().contains(party));
        parties.sort_by_key(|&party| {
            (
                !transfer.selection.parties.contains(party),
                self.late_parties.contains(party),
                // The sizes of the encodings differ by a few bytes.
                transfer.get_missing_bytes(party) >> 10,
                !self.previous_parties.contains(party),
            )
        });
        parties.truncate(transfer.count_missing_receipts());
        transfer.selection.parties = parties.into_iter().collect();
    }

    fn check_timeout(&mut self, now: Timestamp, transfer: &mut Outgoing) {
        let started_at = *transfer.selection.first_since.get_or_insert(now);
        let expires_at = match transfer.find_first_completion(started_at) {
            Some(time) => time + (time - started_at) + RECEIPT_TIMEOUT,
            None => {
                let sizes = (transfer.selection.parties.iter())
                    .map(|party| transfer.get_unconfirmed_bytes(party));
                let silent_at = started_at.max(transfer.get_last_change_time())
                    + compute_confirmation_timeout(transfer.get_payload_count(), sizes);
                // A slow party postpones `silent_at` with each confirmation. Copies that were complete
                // before `started_at` bound its time.
                (transfer.find_shortest_copy_duration()).map_or(silent_at, |duration| {
                    silent_at.min(started_at + duration + RECEIPT_TIMEOUT)
                })
            }
        };
        if now >= expires_at && !std::mem::replace(&mut transfer.selection.is_overdue, true) {
            self.late_parties =
                (self.late_parties & transfer.get_pending_receivers()) | transfer.selection.parties;
        }
    }
}

/// Returns how long copies of explicit shares with `unconfirmed_sizes` may go without a confirmation in a
/// cluster of `party_count`. The link interleaves them, so none is confirmed before about one range of each
/// has crossed it, and other traffic may take half of the link.
pub fn compute_confirmation_timeout(
    party_count: usize,
    unconfirmed_sizes: impl Iterator<Item = u64>,
) -> Duration {
    let range_bytes = compute_share_range_bytes(party_count);
    let round_bytes = unconfirmed_sizes.map(|size| size.min(range_bytes)).sum();
    let round_duration = compute_transmission_time(round_bytes, MIN_LINK_MBIT);
    round_duration + round_duration.max(CONFIRMATION_TIMEOUT)
}

/// Returns the size of a range of explicit shares.
pub(super) fn compute_share_range_bytes(party_count: usize) -> u64 {
    SHARE_RANGE_BYTES_PER_PARTY * party_count as u64
}
