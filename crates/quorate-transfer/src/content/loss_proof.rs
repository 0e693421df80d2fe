//! The proof that too few peers hold a blob, or their shares of an input or a result, to restore it.

use quorate_types::ids::{PartyId, PartySet};

/// One round is no proof of a loss: a copy may move to a peer that has already answered.
const LOSS_ROUND_COUNT: u8 = 3;

/// The denials of one item. An unresponsive peer, or one that cannot read its file, may hold it.
#[derive(Default)]
pub struct LossProof {
    /// The peers that have denied the item in this round.
    deniers: PartySet,
    /// The number of consecutive rounds after which too few peers could be holders.
    round_count: u8,
    is_unavailable: bool,
}

impl LossProof {
    /// Returns whether the proof is complete.
    pub fn is_lost(&self) -> bool {
        self.round_count >= LOSS_ROUND_COUNT
    }

    /// Returns whether too few responsive peers could be holders after the last round.
    pub fn is_unavailable(&self) -> bool {
        self.is_unavailable
    }

    /// Records whether `peer` denies the item.
    pub fn record_answer(&mut self, peer: PartyId, is_denied: bool) {
        self.deniers = self.deniers.without_party(peer);
        if is_denied {
            self.deniers.insert(peer);
        }
    }

    /// Makes the proof need another round, because `peer` may have returned with a backup.
    pub fn discard_denial(&mut self, peer: PartyId) {
        self.record_answer(peer, false);
        self.round_count = self.round_count.min(LOSS_ROUND_COUNT - 1);
    }

    /// Starts the next round. A repair needs more than `threshold` of the `peers`.
    pub fn finish_round(&mut self, peers: PartySet, responsive_peers: PartySet, threshold: usize) {
        let possible_holders = peers - std::mem::take(&mut self.deniers);
        self.is_unavailable = (possible_holders & responsive_peers).len() <= threshold;
        self.round_count = match possible_holders.len() <= threshold {
            true => self.round_count.saturating_add(1),
            false => 0,
        };
    }
}
