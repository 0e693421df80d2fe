//! Which peers hold their shares of one input part or of one result.

use quorate_component::peers::timeouts::HOLDER_QUERY_INTERVALS;
use quorate_component::retry::Backoff;
use quorate_transfer::content::LossProof;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::context::Context;

#[derive(Default)]
pub(crate) struct Holders {
    holders: PartySet,
    pub loss_proof: LossProof,
    backoff: Backoff,
    next_query_at: Timestamp,
}

impl Holders {
    pub(crate) fn get_holders(&self) -> PartySet {
        self.holders
    }

    pub(crate) fn record_offer(&mut self, peer: PartyId) {
        self.holders.insert(peer);
        self.loss_proof.record_answer(peer, false);
    }

    /// Records that `peer` cannot help. With `is_lacking`, it has no share.
    pub(crate) fn record_refusal(&mut self, peer: PartyId, is_lacking: bool) {
        self.holders = self.holders.without_party(peer);
        if is_lacking {
            self.loss_proof.record_answer(peer, true);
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
        (self.loss_proof).finish_round(context.peers, context.responsive_peers, threshold);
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
