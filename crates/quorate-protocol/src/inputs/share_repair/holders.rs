//! Which peers hold their shares of one input part.

use quorate_math::SharingParameters;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use crate::content::LOSS_ROUND_COUNT;
use crate::context::Context;
use crate::peers::timeouts::HOLDER_QUERY_INTERVALS;
use crate::retry::Backoff;

#[derive(Default)]
pub(super) struct Holders {
    holders: PartySet,
    /// The peers that have said since the last query that they have no share.
    lacking: PartySet,
    /// The number of consecutive queries after which at most t parties could have a share.
    lacking_round_count: u8,
    backoff: Backoff,
    next_query_at: Timestamp,
}

impl Holders {
    pub(super) fn get_holders(&self) -> PartySet {
        self.holders
    }

    pub(super) fn is_lost(&self) -> bool {
        self.lacking_round_count >= LOSS_ROUND_COUNT
    }

    pub(super) fn record_offer(&mut self, peer: PartyId) {
        self.holders.insert(peer);
        self.lacking = self.lacking.without_party(peer);
    }

    /// Records that `peer` cannot help. With `is_lacking`, it has no share.
    pub(super) fn record_refusal(&mut self, peer: PartyId, is_lacking: bool) {
        self.holders = self.holders.without_party(peer);
        if is_lacking {
            self.lacking.insert(peer);
        }
    }

    /// Returns whether a query is due, and if so starts the next round.
    pub(super) fn poll_query(&mut self, context: &Context, parameters: SharingParameters) -> bool {
        if context.now < self.next_query_at {
            return false;
        }
        let possible_holders = context.peers - std::mem::take(&mut self.lacking);
        self.lacking_round_count = match possible_holders.len() <= parameters.threshold {
            true => self.lacking_round_count.saturating_add(1),
            false => 0,
        };
        let interval = self.backoff.record_failure(HOLDER_QUERY_INTERVALS);
        // Further holders then only serve as substitutes for slow or faulty ones.
        let has_helpers = (self.holders & context.responsive_peers).len() > parameters.threshold;
        self.next_query_at = context.now
            + if has_helpers {
                *HOLDER_QUERY_INTERVALS.end()
            } else {
                interval
            };
        !(context.responsive_peers - self.holders).is_empty()
    }
}
