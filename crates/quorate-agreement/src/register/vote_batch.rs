//! The short form in which a vote is first sent. A repetition has the whole vote.
//!
//! A batch names each group once, and equal votes once. A value with receipts is named by its digest,
//! because every party gets it from its proposer.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_types::ids::{Digest, PartyId, PartySet};
use serde::{Deserialize, Serialize};

use super::Registers;
use super::context::Context;
use super::key::{RegisterIndex, RegisterKey};
use super::message::{Body, select_page_delivery, split_pages};
use super::receipts::ValueNames;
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

impl ShortVote {
    fn get_digest(&self) -> Option<Digest> {
        match *self {
            Self::Whole(_) => None,
            Self::Endorsement(digest) | Self::Acceptance(digest) => Some(digest),
        }
    }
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

    fn find_value(&self, digest: &Digest) -> Option<Bytes> {
        let (_, value) = self
            .iter_known_values()
            .find(|(known, _)| *known == digest)?;
        Some(value.clone())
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
        Some(match vote {
            ShortVote::Whole(vote) => vote.clone(),
            ShortVote::Endorsement(digest) => Vote {
                promised: Ballot::default(),
                choice: Choice::Endorsed(
                    Proposal::new(self.find_value(digest)?, ProposalKind::Stored),
                    EndorsementState::Cast,
                ),
                receipts: vec![*digest],
            },
            ShortVote::Acceptance(digest) => Vote {
                choice: Choice::Accepted(Ballot::default(), self.find_value(digest)?),
                ..Vote::default()
            },
        })
    }
}

impl Registers {
    /// Lets this party count its peers' votes for `value` before it has a receipt itself. Otherwise it may
    /// have to ask a peer for the value.
    pub fn expect_value(&mut self, key: &RegisterKey, value: Bytes) {
        if let Ok(Some(register)) = self.open_own_register(key, &value, MAX_OPTIONAL_COUNT) {
            register.expected_value = Some((Digest::from_bytes(&value), value));
            self.resolve_votes(key);
        }
    }

    pub(super) fn handle_vote_batch(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        batch: VoteBatch,
    ) {
        let mut queries = BTreeMap::<_, ValueNames>::new();
        let mut late_promises = Vec::new();
        for (group, runs) in batch {
            for (vote, indices) in runs {
                for index in indices {
                    let group = group.clone();
                    let key = RegisterKey { group, index };
                    if !self.is_pending(&key) && self.log.find_outcome(&key).is_some() {
                        // This party no longer votes, so the peer's ballot may never complete.
                        if let ShortVote::Whole(vote) = &vote
                            && vote.promised.round > 0
                            && vote.get_acceptance().is_none()
                        {
                            late_promises.push((key, vote.clone()));
                        }
                    } else if !matches!(&vote, ShortVote::Whole(vote) if !self.screen_ballot(context, &key, vote))
                        && let Some(digest) = self.record_short_vote(key.clone(), peer, &vote)
                        && let Some(holder) = self.select_value_holder(context, &key, digest)
                    {
                        queries.entry(holder).or_default().push((key, digest));
                    }
                }
            }
        }
        self.handle_votes(context, peer, late_promises);
        for (holder, names) in queries {
            let (receivers, delivery) =
                (PartySet::from_iter([holder]), select_page_delivery(&names));
            self.send_body(context, receivers, Body::ValueQuery(names), delivery);
        }
    }

    /// Returns the nearest peer that has voted for the unknown value with `digest`, once a quorum has. A large
    /// cluster repeats the query only after several further votes.
    fn select_value_holder(
        &self,
        context: &Context,
        key: &RegisterKey,
        digest: Digest,
    ) -> Option<PartyId> {
        let votes = &self.open_registers.get(key)?.unresolved_votes;
        let spare_count = votes.len().checked_sub(self.quorums.vote_count)?;
        (spare_count.is_multiple_of(context.peers.len().div_ceil(16))).then_some(())?;
        let voters = (votes.iter()).filter(|(_, vote)| vote.get_digest() == Some(digest));
        let voters = PartySet::from_iter(voters.map(|(peer, _)| *peer));
        let get_distance = |peer: &PartyId| {
            let time = context.peer_view.round_trip_times.get(peer.to_index());
            time.copied().flatten().unwrap_or(std::time::Duration::MAX)
        };
        (voters.iter().min_by_key(get_distance)).filter(|_| voters.len() >= self.quorums.vote_count)
    }

    pub(super) fn answer_value_query(
        &self,
        context: &mut Context,
        peer: PartyId,
        names: ValueNames,
    ) {
        let find_value = |(key, digest): (RegisterKey, Digest)| {
            let value = match self.open_registers.get(&key) {
                Some(register) => register.find_value(&digest)?,
                None => self.log.get_decision(&key)?.clone(),
            };
            Some((key, value))
        };
        for page in split_pages(names.into_iter().filter_map(find_value).collect()) {
            let (receivers, delivery) = (PartySet::from_iter([peer]), select_page_delivery(&page));
            self.send_body(context, receivers, Body::Values(page), delivery);
        }
    }

    /// Counts the votes in `key` whose value has become known.
    pub(super) fn resolve_votes(&mut self, key: &RegisterKey) {
        if let Some(register) = self.open_registers.get_mut(key) {
            for (peer, vote) in std::mem::take(&mut register.unresolved_votes) {
                if self.is_pending(key) {
                    self.record_short_vote(key.clone(), peer, &vote);
                }
            }
        }
    }

    /// Counts `vote`, or else keeps it and returns the digest of its unknown value.
    fn record_short_vote(
        &mut self,
        key: RegisterKey,
        peer: PartyId,
        vote: &ShortVote,
    ) -> Option<Digest> {
        let register = self.open_peer_register(key.clone())?;
        let Some(vote) = register.expand_vote(vote) else {
            register.unresolved_votes.insert(peer, vote.clone());
            return vote.get_digest();
        };
        self.record_peer_vote(key, peer, vote);
        None
    }
}
