//! Which peers hold their shares of one input part or of one result.

use quorate_component::peers::timeouts::HOLDER_QUERY_INTERVALS;
use quorate_component::retry::Backoff;
use quorate_transfer::content::LOSS_ROUND_COUNT;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::context::Context;

#[derive(Default)]
pub(crate) struct Holders {
    holders: PartySet,
    /// The peers that have said since the last query that they have no share.
    lacking: PartySet,
    /// The number of consecutive queries after which too few parties could be holders.
    lacking_round_count: u8,
    /// Whether too few responsive peers could be holders after the last query.
    is_unavailable: bool,
    backoff: Backoff,
    next_query_at: Timestamp,
}

impl Holders {
    pub(crate) fn get_holders(&self) -> PartySet {
        self.holders
    }

    pub(crate) fn is_lost(&self) -> bool {
        self.lacking_round_count >= LOSS_ROUND_COUNT
    }

    /// Makes a proof of loss need another round, because a peer may have returned with a copy.
    pub(crate) fn discard_denials(&mut self) {
        self.lacking = PartySet::default();
        self.lacking_round_count = self.lacking_round_count.min(LOSS_ROUND_COUNT - 1);
    }

    /// Discards the denials of all rounds.
    pub(crate) fn restart_loss_proof(&mut self) {
        self.lacking = PartySet::default();
        (self.lacking_round_count, self.is_unavailable) = (0, false);
    }

    pub(crate) fn is_unavailable(&self) -> bool {
        self.is_unavailable
    }

    pub(crate) fn record_offer(&mut self, peer: PartyId) {
        self.holders.insert(peer);
        self.lacking = self.lacking.without_party(peer);
    }

    /// Records that `peer` cannot help. With `is_lacking`, it has no share.
    pub(crate) fn record_refusal(&mut self, peer: PartyId, is_lacking: bool) {
        self.holders = self.holders.without_party(peer);
        if is_lacking {
            self.lacking.insert(peer);
        }
    }

    /// Returns whether more than `threshold` holders are responsive.
    pub(crate) fn has_helpers(&self, context: &Context, threshold: usize) -> bool {
        (self.holders & context.responsive_peers).len() > threshold
    }

    /// Returns whether a query is due, and if so starts the next round. A repair needs more than
    /// `threshold` holders.
    pub(crate) fn poll_query(&mut self, context: &Context, threshold: usize) -> bool {
        if context.now < self.next_query_at {
            return false;
        }
        let possible_holders = context.peers - std::mem::take(&mut self.lacking);
        self.is_unavailable = (possible_holders & context.responsive_peers).len() <= threshold;
        self.lacking_round_count = match possible_holders.len() <= threshold {
            true => self.lacking_round_count.saturating_add(1),
            false => 0,
        };
        let interval = self.backoff.record_failure(HOLDER_QUERY_INTERVALS);
        // Further holders then only serve as substitutes for slow or faulty ones.
        self.next_query_at = context.now
            + if self.has_helpers(context, threshold) {
                *HOLDER_QUERY_INTERVALS.end()
            } else {
                interval
            };
        true
    }
}
