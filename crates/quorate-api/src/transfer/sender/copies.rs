//! Announces and sends the copies that leave from this sender.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included, Unbounded};

use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::{Sender, Wire, update_leaving_flag};
use crate::transfer::message::{Purpose, TransferId, TransferStatus};
use crate::transfer::outgoing::Outgoing;
use crate::transfer::rank::Rank;
use crate::transfer::stream::Stream;
use crate::transfer::timeouts::QUERY_INTERVAL;

/// What all peers together may send to a party without grants.
const TOTAL_UNSCHEDULED_BYTES: u64 = 4 << 20;
/// A copy of up to this size costs less than the messages of its grant.
pub(super) const SMALL_COPY_BYTES: u64 = 32 << 10;
/// The copies of one party that are announced at a time, unless the link carries more in [`QUERY_INTERVAL`].
const MIN_ANNOUNCED_COUNT: u64 = 2;

/// Summarizes the copies, so that a poll does not visit the saved transfers that wait for a slow party.
#[derive(Default)]
pub(super) struct Backlog {
    /// The unsent bytes of the announced copies, by lane and party.
    unsent_bytes: [Vec<u64>; 4],
    /// Contains the transfers with granted bytes to send.
    sendable_ranks: BTreeSet<Rank>,
    /// The parties whose further copies wait for their announcement.
    full_parties: PartySet,
    /// Whether a further copy may be announced now.
    pub needs_announcements: bool,
}

impl Backlog {
    fn get_bytes(&mut self, rank: Rank, party: PartyId) -> &mut u64 {
        let lane = &mut self.unsent_bytes
            [2 * usize::from(rank.is_foreign) + usize::from(rank.is_deferred)];
        if lane.len() <= party.to_index() {
            lane.resize(party.to_index() + 1, 0);
        }
        &mut lane[party.to_index()]
    }

    /// Applies `update` to the copy for `party`, and keeps the summaries of the streams current.
    fn update_stream<T>(
        &mut self,
        (rank, transfer): (Rank, &mut Outgoing),
        party: PartyId,
        update: impl FnOnce(&mut Stream, &TransferId) -> T,
    ) -> Option<T> {
        let stream = transfer.copy_streams.get_mut(&party)?;
        let unsent_bytes = self.get_bytes(rank, party);
        let previous_bytes = stream.get_unsent_bytes();
        let output = update(stream, &transfer.id);
        *unsent_bytes = *unsent_bytes - previous_bytes + stream.get_unsent_bytes();
        self.needs_announcements |= self.full_parties.contains(party)
            && previous_bytes > 0
            && stream.get_unsent_bytes() == 0;
        transfer.sendable_parties = transfer.sendable_parties.without_party(party);
        if stream.is_sendable() {
            transfer.sendable_parties.insert(party);
            self.sendable_ranks.insert(rank);
        }
        Some(output)
    }
}

impl Sender {
    /// Returns what this sender may have on its way to one party without a grant.
    pub(super) fn get_unscheduled_bytes(&self) -> u64 {
        let party_count = self.wire.link.reachable_parties.len().max(8);
        (TOTAL_UNSCHEDULED_BYTES / party_count as u64).max(2 * SMALL_COPY_BYTES)
    }

    pub(super) fn apply_copy_status(
        &mut self,
        now: Timestamp,
        party: PartyId,
        rank: Rank,
        status: &TransferStatus,
    ) {
        let Some(transfer) = self.transfers.get_mut(&rank) else {
            return;
        };
        self.backlog
            .update_stream((rank, transfer), party, |stream, id| {
                let previous_bytes = stream.confirmed_bytes;
                if stream.apply_status(now, status, self.wire.range_count + 1) {
                    self.wire.cancel_ranges(party, rank, id);
                }
                self.confirmed_bytes += stream.confirmed_bytes.saturating_sub(previous_bytes);
            });
        // The local copy waits for no window.
        let parties = PartySet::from_iter(self.wire.local_party);
        send_copies(
            now,
            &mut self.wire,
            &mut self.backlog,
            (rank, transfer),
            parties,
        );
    }

    /// Ends the copies for `parties`, and withdraws those without an outcome.
    pub(super) fn close_streams(&mut self, rank: Rank, parties: PartySet) {
        let Some(transfer) = self.transfers.get_mut(&rank) else {
            return;
        };
        for party in (parties & transfer.opened_parties).iter() {
            let Some(stream) = transfer.copy_streams.remove(&party) else {
                continue;
            };
            *self.backlog.get_bytes(rank, party) -= stream.get_unsent_bytes();
            if transfer.pending_parties.contains(party) && !stream.is_confirmed() {
                self.wire.withdraw_transfer(party, rank, &transfer.id);
            } else if !transfer.upload_streams.contains_key(&party) {
                self.wire.cancel_ranges(party, rank, &transfer.id);
            }
        }
        transfer.sendable_parties = transfer.sendable_parties - parties;
        transfer.opened_parties = transfer.opened_parties - (parties & transfer.pending_parties);
    }

    /// Announces the copies that the link can carry soon. A grant for a later one would keep the receiver's window idle.
    pub(super) fn open_copy_streams(&mut self, now: Timestamp) {
        if !std::mem::take(&mut self.backlog.needs_announcements) {
            return;
        }
        self.backlog.full_parties = PartySet::default();
        let (receivers, allowance_bytes) =
            (self.wire.get_receivers(), self.get_unscheduled_bytes());
        let local_parties = PartySet::from_iter(self.wire.local_party);
        let capacity_bytes = self.wire.link.compute_capacity(QUERY_INTERVAL);
        let lookahead_bytes = match self.wire.link.is_slow() {
            true => capacity_bytes / receivers.len().max(1) as u64,
            false => (capacity_bytes / receivers.len().max(1) as u64).max(4 * allowance_bytes),
        };
        let (mut lane, mut full_parties) = (None, PartySet::default());
        for (&rank, transfer) in &mut self.transfers {
            if lane.replace((rank.is_foreign, rank.is_deferred))
                != Some((rank.is_foreign, rank.is_deferred))
            {
                full_parties = PartySet::default();
            }
            let parties = match transfer.is_direct {
                true => receivers,
                false if transfer.copies.is_empty() => continue,
                false => local_parties,
            };
            let unopened = (parties & transfer.pending_parties) - transfer.opened_parties;
            for party in (unopened - full_parties).iter() {
                let copy = transfer.get_copy(party).clone();
                let (size_bytes, is_local) = (copy.len() as u64, local_parties.contains(party));
                let unsent_bytes = self.backlog.get_bytes(rank, party);
                if *unsent_bytes >= lookahead_bytes.max(MIN_ANNOUNCED_COUNT * size_bytes)
                    && !is_local
                {
                    full_parties.insert(party);
                    self.backlog.full_parties.insert(party);
                    continue;
                }
                let used_bytes = *unsent_bytes + self.wire.link.get_in_flight_bytes(party);
                let unscheduled_bytes = match size_bytes <= SMALL_COPY_BYTES {
                    _ if is_local => size_bytes,
                    _ if used_bytes <= SMALL_COPY_BYTES && transfer.is_prompt => allowance_bytes,
                    true if used_bytes + size_bytes <= allowance_bytes => size_bytes,
                    _ => 0,
                };
                *unsent_bytes += size_bytes;
                let mut stream = Stream::new(now, copy, Purpose::Store, unscheduled_bytes);
                if stream.is_sendable() {
                    transfer.sendable_parties.insert(party);
                    self.backlog.sendable_ranks.insert(rank);
                } else {
                    let query = stream.take_range(now, &transfer.id, 0);
                    self.wire.send_range(now, party, rank.serial_number, query);
                }
                transfer.opened_parties.insert(party);
                transfer.copy_streams.insert(party, stream);
            }
            let parties = transfer.sendable_parties & local_parties;
            send_copies(
                now,
                &mut self.wire,
                &mut self.backlog,
                (rank, transfer),
                parties,
            );
        }
    }

    /// Sends the own bank's copies, on a slow link only those that complete a quorum. Returns whether any waits for the window.
    pub(super) fn send_own_copies(&mut self, now: Timestamp) -> bool {
        let is_slow = self.wire.link.is_slow();
        let has_become_slow = is_slow && !std::mem::replace(&mut self.was_slow, is_slow);
        self.was_slow = is_slow;
        let mut is_waiting = false;
        let end = (!has_become_slow).then_some(Rank::FIRST_FOREIGN);
        for (&rank, transfer) in self
            .transfers
            .range_mut((Unbounded, end.map_or(Unbounded, Excluded)))
        {
            let is_needed = !rank.is_foreign && transfer.missing_count > 0 && !is_waiting;
            let parties = match is_slow {
                _ if !is_needed => PartySet::default(),
                _ if transfer.sendable_parties.is_empty() && !has_become_slow => continue,
                true => select_needed_parties(now, &self.wire, transfer),
                false => transfer.sendable_parties,
            };
            // The window of an unmeasured link has queued more than a slow one carries in seconds.
            if has_become_slow {
                for party in (transfer.opened_parties - parties).iter() {
                    self.backlog
                        .update_stream((rank, transfer), party, |stream, id| {
                            stream.rewind_stream(self.wire.range_count + 1);
                            self.wire.cancel_ranges(party, rank, id);
                        });
                }
                self.wire.in_flight_bytes = self.wire.link.sum_in_flight_bytes();
            }
            is_waiting |= send_copies(
                now,
                &mut self.wire,
                &mut self.backlog,
                (rank, transfer),
                parties,
            );
            is_waiting |= has_become_slow && !parties.is_empty();
        }
        // What left before the link was measured waits in its queue.
        let mut own_transfers = self
            .transfers
            .range(..Rank::FIRST_FOREIGN)
            .map(|entry| entry.1);
        is_waiting
            || (is_slow
                && self.wire.in_flight_bytes > self.wire.link.compute_copy_window()
                && own_transfers.any(|transfer| transfer.is_direct && transfer.missing_count > 0))
    }

    /// Sends the other banks' copies and then the own bank's spare ones, unless the own bank's bytes wait.
    pub(super) fn send_other_copies(&mut self, now: Timestamp, is_own_waiting: bool) {
        if is_own_waiting {
            return;
        }
        let mut parts = [
            (Included(Rank::FIRST_FOREIGN), Unbounded),
            (Unbounded, Excluded(Rank::FIRST_FOREIGN)),
        ];
        if !self.wire.link.is_slow() {
            parts.reverse();
        }
        for part in parts {
            for rank in Vec::from_iter(self.backlog.sendable_ranks.range(part).copied()) {
                let transfer = self.transfers.get_mut(&rank);
                let Some(transfer) = transfer.filter(|entry| !entry.sendable_parties.is_empty())
                else {
                    self.backlog.sendable_ranks.remove(&rank);
                    continue;
                };
                let parties = transfer.sendable_parties;
                if send_copies(
                    now,
                    &mut self.wire,
                    &mut self.backlog,
                    (rank, transfer),
                    parties,
                ) {
                    return;
                }
            }
        }
    }
}

/// Returns the parties whose copies complete the quorum with the fewest bytes. A late party is replaced.
fn select_needed_parties(now: Timestamp, wire: &Wire, transfer: &Outgoing) -> PartySet {
    let is_usable = |party: &PartyId| {
        transfer
            .copy_streams
            .get(party)
            .is_some_and(|stream| match stream.is_confirmed() {
                true => now - stream.changed_at < QUERY_INTERVAL,
                false => {
                    !wire.link.silent_parties.contains(*party)
                        && (stream.is_sendable()
                            || stream.sent_bytes > stream.confirmed_bytes
                            || now - stream.changed_at < QUERY_INTERVAL)
                }
            })
    };
    let peers = wire.link.peers.round_trip_times.iter().map(|entry| entry.0);
    let mut parties = Vec::from_iter(wire.local_party.into_iter().chain(peers).filter(is_usable));
    // The sizes of the encodings differ by a few bytes.
    parties.sort_by_key(|party| transfer.copy_streams[party].get_unsent_bytes() >> 10);
    parties.into_iter().take(transfer.missing_count).collect()
}

/// Sends the granted bytes of the copies for `parties`, a range of each in turn. Returns whether the window stopped that.
fn send_copies(
    now: Timestamp,
    wire: &mut Wire,
    backlog: &mut Backlog,
    (rank, transfer): (Rank, &mut Outgoing),
    mut parties: PartySet,
) -> bool {
    parties = parties & transfer.sendable_parties & wire.get_receivers();
    if !wire.link.is_fast() {
        parties = parties - wire.link.late_parties;
    }
    if parties.is_empty() {
        return false;
    }
    let window_bytes = wire.link.compute_copy_window();
    let mut is_waiting = false;
    while let Some(party) = (parties & transfer.sendable_parties)
        .iter()
        .min_by_key(|party| transfer.copy_streams[party].sent_bytes)
    {
        let is_local = Some(party) == wire.local_party;
        is_waiting = !is_local && wire.in_flight_bytes >= window_bytes;
        if is_waiting {
            break;
        }
        backlog.update_stream((rank, transfer), party, |stream, id| {
            let max_bytes = match stream.get_size_bytes() {
                size_bytes if is_local || size_bytes <= SMALL_COPY_BYTES => size_bytes,
                _ => wire.link.compute_range_bytes(stream.sent_bytes),
            };
            let range = stream.take_range(now, id, max_bytes);
            wire.send_range(now, party, rank.serial_number, range);
        });
    }
    update_leaving_flag(transfer, wire);
    is_waiting
}
