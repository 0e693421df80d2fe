//! The state of one acceptor for one register. It is stored and broadcast as a whole.

use bytes::Bytes;
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

/// What a [sealed](super::seal) party chooses. It starts with no valid varint, so it is the encoding of no owner's value.
pub(super) const MOVED: Bytes = Bytes::from_static(&[u8::MAX; 20]);

/// The highest plausible round at the wall time 0.
pub(super) const BASE_ROUND_LIMIT: u64 = 1 << 24;

/// A Paxos ballot. The default is the shared ballot 0, which has no owner.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(super) struct Ballot {
    pub round: u32,
    /// The nonce of the incarnation that may choose this ballot's value.
    pub owner: u64,
}

/// When parties other than its proposer may support a value. Release 0.3.0 has stored the first two variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum ProposalKind {
    /// Any party copies an endorsement.
    Ordinary,
    /// The value follows from a party's clock, so it spreads only after t+1 endorsements.
    Default,
    /// A party endorses the value only with its own receipt, and a ballot chooses it only with 2t+1.
    Stored,
    /// The value spreads like a default, but a party needs its owner's permission to be the first to accept it.
    End,
}

/// A value that may be decided.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Proposal {
    pub value: Bytes,
    pub kind: ProposalKind,
}

impl Proposal {
    pub(crate) fn new(value: Bytes, kind: ProposalKind) -> Self {
        Self { value, kind }
    }
}

/// Whether an endorsement counts. An incarnation only moves to later states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum EndorsementState {
    /// An earlier incarnation may have endorsed the value, so no other one may be endorsed.
    Reserved,
    /// The endorsement counts.
    Cast,
    /// An earlier incarnation may have endorsed any of several values, so none may be endorsed.
    Ambiguous,
    /// The party supports the value for classic ballots, but may not endorse it for ballot 0.
    Void,
}

impl EndorsementState {
    /// Returns whether the party supports the value, and has not just copied it in a sync.
    pub(crate) fn is_supporting(self) -> bool {
        matches!(self, Self::Cast | Self::Void)
    }

    /// Returns whether the party abstains from ballot 0.
    pub(crate) fn is_abstaining(self) -> bool {
        matches!(self, Self::Ambiguous | Self::Void)
    }

    /// Returns the state that excludes the same values, and supports none.
    fn to_reservation(self) -> Self {
        match self.is_abstaining() {
            true => Self::Ambiguous,
            false => Self::Reserved,
        }
    }
}

/// The value that an acceptor supports.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Choice {
    #[default]
    Empty,
    /// The acceptor's only candidate for the value of ballot 0.
    Endorsed(Proposal, EndorsementState),
    /// The highest known ballot that has a value, and that value.
    Accepted(Ballot, Bytes),
}

/// The state of an acceptor.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Vote {
    /// The highest known ballot.
    pub promised: Ballot,
    pub choice: Choice,
    /// The digests of the values whose data the acceptor has verified and stored, oldest first.
    pub receipts: Vec<Digest>,
}

impl Vote {
    /// Returns the endorsed or accepted value.
    pub(crate) fn get_value(&self) -> Option<&Bytes> {
        match &self.choice {
            Choice::Empty => None,
            Choice::Endorsed(Proposal { value, .. }, _) | Choice::Accepted(_, value) => Some(value),
        }
    }

    /// Returns the value of the highest ballot that is known to have one.
    pub(crate) fn get_accepted_value(&self) -> Option<&Bytes> {
        self.get_accepted_ballot().and(self.get_value())
    }

    /// Returns the accepted value, or the endorsed one unless a sync has only copied it.
    pub(crate) fn get_supported_value(&self) -> Option<&Bytes> {
        let is_supporting = (self.get_endorsement()).is_none_or(|(_, state)| state.is_supporting());
        self.get_value().filter(|_| is_supporting)
    }

    /// Returns what counts of this vote while its value is [unproven](super::unproven). No party copies
    /// a stored value, and a reservation completes no quorum.
    pub(crate) fn restrict_unproven(mut self) -> Option<Self> {
        match &mut self.choice {
            Choice::Empty => {}
            Choice::Endorsed(proposal, state) => {
                (proposal.kind, *state) = (ProposalKind::Stored, state.to_reservation())
            }
            Choice::Accepted(..) => return None,
        }
        Some(self)
    }

    /// Returns the endorsement, unless a value was accepted.
    pub(crate) fn get_endorsement(&self) -> Option<(&Proposal, EndorsementState)> {
        match &self.choice {
            Choice::Endorsed(proposal, state) => Some((proposal, *state)),
            _ => None,
        }
    }

    /// Returns the ballot of the accepted value.
    pub(crate) fn get_accepted_ballot(&self) -> Option<Ballot> {
        match self.choice {
            Choice::Accepted(ballot, _) => Some(ballot),
            _ => None,
        }
    }

    /// Returns the acceptance that counts toward a decision. A value that was adopted after a
    /// higher promise is only reported to that ballot's owner.
    pub(crate) fn get_acceptance(&self) -> Option<(Ballot, &Bytes)> {
        match &self.choice {
            Choice::Accepted(ballot, value) if *ballot == self.promised => Some((*ballot, value)),
            _ => None,
        }
    }

    /// Returns whether the ballots are ordered, and within a limit that rises with the wall time `now`, so
    /// that an invented ballot always has a successor.
    pub(crate) fn has_plausible_ballots(&self, now: Timestamp) -> bool {
        let max_round = BASE_ROUND_LIMIT + (now - Timestamp::default()).as_secs();
        u64::from(self.promised.round) <= max_round
            && self.get_accepted_ballot() <= Some(self.promised)
    }

    /// Compares two votes of one incarnation.
    pub(crate) fn is_newer_than(&self, other: &Self) -> bool {
        let get_progress = |vote: &Self| {
            let state = vote.get_endorsement().map(|(_, state)| state);
            (
                vote.promised,
                vote.get_accepted_ballot(),
                state,
                vote.receipts.len(),
            )
        };
        get_progress(self) > get_progress(other)
    }

    /// Returns whether the vote has nothing that counts.
    pub(crate) fn is_only_reserved(&self) -> bool {
        matches!(self.choice, Choice::Endorsed(_, EndorsementState::Reserved))
            && self.promised == Ballot::default()
            && self.receipts.is_empty()
    }

    /// Returns whether this vote is `earlier` with its reserved endorsement cast, and one more receipt.
    pub(crate) fn completes_reservation(&self, earlier: &Self, receipt: Digest) -> bool {
        let (Choice::Endorsed(own, EndorsementState::Cast), Some((last, others))) =
            (&self.choice, self.receipts.split_last())
        else {
            return false;
        };
        earlier.get_endorsement() == Some((own, EndorsementState::Reserved))
            && (earlier.promised, &earlier.receipts[..], receipt) == (self.promised, others, *last)
    }

    /// Withdraws what depends on stored data, which a damaged disk may lack.
    pub(crate) fn discard_receipts(&mut self) {
        self.receipts.clear();
        if let Choice::Endorsed(proposal, state) = &mut self.choice
            && proposal.kind == ProposalKind::Stored
        {
            *state = state.to_reservation();
        }
    }

    /// Promises and accepts what `other` did, where its ballot is higher.
    pub(crate) fn adopt_ballots(&mut self, other: &Self) {
        self.promised = self.promised.max(other.promised);
        if other.get_accepted_ballot() > self.get_accepted_ballot() {
            self.choice = other.choice.clone();
        }
    }

    /// Assumes that an earlier incarnation of this party voted like `source`.
    pub(crate) fn recover_from(&mut self, source: &Self) {
        self.adopt_ballots(source);
        let Some((proposal, source_state)) = source.get_endorsement() else {
            return;
        };
        if self.choice == Choice::Empty {
            self.choice = Choice::Endorsed(proposal.clone(), EndorsementState::Reserved);
        }
        if let Choice::Endorsed(own, state) = &mut self.choice {
            if own.value != proposal.value || source_state.is_abstaining() {
                *state = match state.is_supporting() {
                    true => EndorsementState::Void,
                    false => EndorsementState::Ambiguous,
                };
            }
            if own.kind != ProposalKind::Ordinary && proposal.kind == ProposalKind::Ordinary {
                *own = proposal.clone();
            }
        }
    }
}
