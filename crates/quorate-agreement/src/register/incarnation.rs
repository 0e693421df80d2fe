//! The latest known start of every party.
//!
//! Every message implies its sender's whole vector. So a quorum that contains a vote of a
//! forgotten incarnation also contains a vote that invalidates it.
//!
//! A party signs each of its incarnations, since an invented one would void its votes.

use std::collections::{BTreeMap, VecDeque};

use quorate_types::identity::Signature;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::signed::Signable;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

/// The number of earlier vectors of this party that a message may name by digest.
const DIGEST_HISTORY_LENGTH: usize = 256;

/// Exceeds every counter that a host derives from its clock, however wrong that is.
const MAX_CLOCK_COUNTER: u64 = 1 << 63;

/// One start of a party.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(super) struct Incarnation {
    pub counter: u64,
    /// Random. It distinguishes two starts whose counter repeats after a rollback.
    pub nonce: u64,
}

impl Signable for Incarnation {
    const CONTEXT: &'static str = "quorate v5 incarnation";
}

pub(super) type IncarnationVector = BTreeMap<PartyId, Incarnation>;

/// The signature of each party on its entry of a vector.
pub(super) type VectorSignatures = BTreeMap<PartyId, Signature>;

/// The sender's vector in a message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum VectorEncoding {
    /// With the signatures of the entries that the receiver may lack.
    Full(IncarnationVector, VectorSignatures),
    /// The receiver has shown a vector with this digest.
    Digest(u64),
}

impl VectorEncoding {
    /// Returns whether every counter is below a limit that grows with `wall_time`, so that each has a successor.
    pub(super) fn is_plausible(&self, wall_time: Timestamp) -> bool {
        let limit = MAX_CLOCK_COUNTER + (wall_time - Timestamp::default()).as_secs();
        match self {
            Self::Full(vector, _) => vector
                .values()
                .all(|incarnation| incarnation.counter < limit),
            Self::Digest(_) => true,
        }
    }
}

/// This party's vector, and which peers are known to have the same one.
#[derive(Default)]
pub(super) struct Incarnations {
    vector: IncarnationVector,
    signatures: VectorSignatures,
    /// What a release up to 0.4.0 has stored about the parties without an entry. No vote of that release can
    /// still arrive, so no message implies these.
    pub unsigned_vector: IncarnationVector,
    /// For each entry, the peers that have shown it.
    holders: BTreeMap<PartyId, PartySet>,
    /// The digests of the current and earlier vectors, newest first.
    digests: VecDeque<u64>,
    agreeing_peers: PartySet,
}

impl Incarnations {
    pub(crate) fn get_vector(&self) -> &IncarnationVector {
        &self.vector
    }

    pub(crate) fn get_digest(&self) -> Option<u64> {
        self.digests.front().copied()
    }

    pub(crate) fn get_signatures(&self) -> &VectorSignatures {
        &self.signatures
    }

    /// Returns the latest recorded incarnation of `party`, with or without a signature.
    pub(crate) fn find_recorded(&self, party: PartyId) -> Option<&Incarnation> {
        (self.vector.get(&party)).or(self.unsigned_vector.get(&party))
    }

    /// Raises the vector to those entries of `other` that have one of the valid `signatures`, and returns their parties.
    pub(crate) fn merge_vector(
        &mut self,
        other: &IncarnationVector,
        signatures: &VectorSignatures,
    ) -> PartySet {
        let mut changed = PartySet::default();
        for (&party, incarnation) in other {
            if self.vector.get(&party) < Some(incarnation)
                && let Some(signature) = signatures.get(&party)
            {
                self.vector.insert(party, *incarnation);
                self.signatures.insert(party, *signature);
                self.unsigned_vector.remove(&party);
                self.holders.insert(party, PartySet::default());
                changed.insert(party);
            }
        }
        // A party that has started again may have lost its vector.
        for holders in self.holders.values_mut().filter(|_| !changed.is_empty()) {
            *holders = *holders - changed;
        }
        if !changed.is_empty() {
            let digest = Digest::from_value("quorate incarnation vector", &self.vector);
            self.digests.push_front(digest.to_prefix());
            self.digests.truncate(DIGEST_HISTORY_LENGTH);
            self.agreeing_peers = PartySet::default();
        }
        changed
    }

    /// Merges the vector of a message from `peer`, and returns the parties whose entry changed.
    /// Returns `None` for an unknown digest or a new entry without a valid signature; the message must then be dropped.
    pub(crate) fn receive_vector(
        &mut self,
        peer: PartyId,
        encoding: &VectorEncoding,
        verify_entry: impl Fn(PartyId, &Incarnation, &Signature) -> bool,
    ) -> Option<PartySet> {
        let (changed, is_equal) = match encoding {
            VectorEncoding::Full(vector, signatures) => {
                let is_valid = vector.iter().all(|(&party, incarnation)| {
                    self.vector.get(&party) >= Some(incarnation)
                        || (signatures.get(&party))
                            .is_some_and(|signature| verify_entry(party, incarnation, signature))
                });
                let changed = is_valid.then(|| self.merge_vector(vector, signatures));
                // A dropped message also shows which signatures the peer needs.
                self.record_holder(peer, vector);
                (changed?, *vector == self.vector)
            }
            VectorEncoding::Digest(digest) => {
                let age = self.digests.iter().position(|known| known == digest)?;
                if age == 0 && !self.agreeing_peers.contains(peer) {
                    (self.holders.values_mut()).for_each(|holders| _ = holders.insert(peer));
                }
                (PartySet::default(), age == 0)
            }
        };
        if is_equal {
            self.agreeing_peers.insert(peer);
        }
        Some(changed)
    }

    /// Returns the peers that understand the digest of the current vector.
    pub(crate) fn get_agreeing_peers(&self) -> PartySet {
        self.agreeing_peers
    }

    /// Encodes the vector in the shortest form that all `receivers` understand.
    pub(crate) fn encode_vector(&self, receivers: PartySet) -> VectorEncoding {
        match self.digests.front() {
            Some(&digest) if (receivers - self.agreeing_peers).is_empty() => {
                VectorEncoding::Digest(digest)
            }
            _ => {
                let mut signatures = self.signatures.clone();
                signatures.retain(|party, _| !(receivers - self.holders[party]).is_empty());
                VectorEncoding::Full(self.vector.clone(), signatures)
            }
        }
    }

    /// Encodes the vector for a receiver of which nothing is known.
    pub(crate) fn encode_whole_vector(&self) -> VectorEncoding {
        VectorEncoding::Full(self.vector.clone(), self.signatures.clone())
    }

    /// Records which entries `peer` has, unless its `vector` is that of an earlier incarnation.
    fn record_holder(&mut self, peer: PartyId, vector: &IncarnationVector) {
        if vector.get(&peer) >= self.vector.get(&peer) {
            for (party, holders) in &mut self.holders {
                let is_holder = vector.get(party) >= self.vector.get(party);
                *holders =
                    holders.without_party(peer) | PartySet::from_iter(is_holder.then_some(peer));
            }
        }
    }
}
