//! The short form in which a vote is first sent. A repetition has the whole vote.
//!
//! A batch names each group once, and equal votes once. A value with receipts is named by its digest,
//! because every party gets it from its proposer.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_types::ids::{Digest, PartyId};
use serde::{Deserialize, Serialize};

use super::Registers;
use super::key::{RegisterIndex, RegisterKey};
use super::vote::{Ballot, Choice, EndorsementState, Proposal, ProposalKind, Vote};
use super::voting::{MAX_OPTIONAL_COUNT, OpenRegister};

/// One vote, and the registers of one group in which the sender has cast it.
pub(super) type VoteBatch = BTreeMap<Bytes, Vec<(ShortVote, Vec<RegisterIndex>)>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ShortVote {
    Whole(Vote),
    /// The only receipt of the sender, which has endorsed that value.
    Endorsement(Digest),
    /// An acceptance in ballot 0. No ballot that learns of it needs the sender's receipts.
    Acceptance(Digest),
}

pub(super) fn build_batch(votes: Vec<(RegisterKey, ShortVote)>) -> VoteBatch {
    let mut batch = VoteBatch::new();
    for (key, vote) in votes {
        let runs = batch.entry(key.group).or_default();
        match runs.last_mut() {
            Some((last_vote, indices)) if *last_vote == vote => indices.push(key.index),
            _ => runs.push((vote, vec![key.index])),
        }
    }
    batch
}

impl OpenRegister {
    fn iter_known_values(&self) -> impl Iterator<Item = (&Digest, &Bytes)> {
        let expected = self.expected_value.iter();
        (self.instance.stored_values.iter()).chain(expected.map(|(digest, value)| (digest, value)))
    }

    pub(super) fn shorten_vote(&self, vote: Vote) -> ShortVote {
        let known = (self.iter_known_values()).find(|(_, value)| {
            vote.promised == Ballot::default() && vote.get_value() == Some(value)
        });
        match (&vote.choice, known) {
            (Choice::Accepted(..), Some((&digest, _))) => ShortVote::Acceptance(digest),
            (Choice::Endorsed(proposal, EndorsementState::Cast), Some((&digest, _)))
                if proposal.kind == ProposalKind::Stored && vote.receipts == [digest] =>
            {
                ShortVote::Endorsement(digest)
            }
            _ => ShortVote::Whole(vote),
        }
    }

    /// Inverts [`Self::shorten_vote`], if this party knows the value.
    fn expand_vote(&self, vote: &ShortVote) -> Option<Vote> {
        let find_value = |digest| {
            let (_, value) = self
                .iter_known_values()
                .find(|(known, _)| *known == digest)?;
            Some(value.clone())
        };
        Some(match vote {
            ShortVote::Whole(vote) => vote.clone(),
            ShortVote::Endorsement(digest) => Vote {
                promised: Ballot::default(),
                choice: Choice::Endorsed(
                    Proposal::new(find_value(digest)?, ProposalKind::Stored),
                    EndorsementState::Cast,
                ),
                receipts: vec![*digest],
            },
            ShortVote::Acceptance(digest) => Vote {
                choice: Choice::Accepted(Ballot::default(), find_value(digest)?),
                ..Vote::default()
            },
        })
    }
}

impl Registers {
    /// Lets this party count its peers' votes for `value` before it has a receipt itself. Otherwise it may
    /// learn the decision only after a retransmission timeout.
    pub fn expect_value(&mut self, key: &RegisterKey, value: Bytes) {
        if let Ok(Some(register)) = self.open_own_register(key, &value, MAX_OPTIONAL_COUNT) {
            register.expected_value = Some((Digest::from_bytes(&value), value));
            self.resolve_votes(key);
        }
    }

    pub(super) fn handle_vote_batch(&mut self, peer: PartyId, batch: VoteBatch) {
        for (group, runs) in batch {
            for (vote, indices) in runs {
                for index in indices {
                    let group = group.clone();
                    let key = RegisterKey { group, index };
                    if self.is_pending(&key) || self.log.find_outcome(&key).is_none() {
                        self.record_short_vote(key, peer, &vote);
                    }
                }
            }
        }
    }

    /// Counts the votes in `key` whose value has become known.
    pub(super) fn resolve_votes(&mut self, key: &RegisterKey) {
        if let Some(register) = self.open_registers.get_mut(key) {
            for (peer, vote) in std::mem::take(&mut register.unresolved_votes) {
                self.record_short_vote(key.clone(), peer, &vote);
            }
        }
    }

    fn record_short_vote(&mut self, key: RegisterKey, peer: PartyId, vote: &ShortVote) {
        if let Some(register) = self.open_peer_register(key.clone()) {
            match register.expand_vote(vote) {
                Some(vote) => self.record_vote(key, peer, vote),
                None => _ = register.unresolved_votes.insert(peer, vote.clone()),
            }
        }
    }
}
