//! The sync that every incarnation completes before it votes.
//!
//! The party reads the outcomes and the votes of 2t+1 parties, itself included, of which n-2t are
//! sources, and assumes that its earlier incarnations voted like each of them.
//!
//! A *copy* is a disk that has either moved or been restored, and has not synced since. It counts as a source only in
//! a sync that has read all parties, which therefore finds every vote that any party keeps throughout.

use std::collections::BTreeMap;

use quorate_component::retry::RetryTimer;
use quorate_types::ids::{Digest, PartyId, PartySet};

use super::key::RegisterKey;
use super::message::{FIRST_KEY, VotePage, take_page};
use super::records::RecordName;
use super::vote::Vote;
use super::{RegisterEvent, Registers};
use crate::register::context::Context;

/// The answers of the peers' current incarnations.
pub(super) struct SyncProgress {
    /// The peers whose votes were read completely.
    responders: PartySet,
    /// The responders that were sources from the first page on. The others are asked again.
    sources: PartySet,
    /// The sources that were copies at their first page. They are asked again too.
    copies: PartySet,
    /// For a partly read peer, the next key, and whether it was a source and a copy at its first page.
    partial_reads: BTreeMap<PartyId, (RegisterKey, [bool; 2])>,
    retry: RetryTimer,
}

impl Registers {
    pub(super) fn start_sync(&mut self, context: &mut Context) {
        self.sync = Some(SyncProgress {
            responders: PartySet::default(),
            sources: PartySet::default(),
            copies: PartySet::default(),
            partial_reads: BTreeMap::new(),
            retry: RetryTimer::new(context.now),
        });
        self.send_sync_requests(context);
    }

    pub(super) fn send_sync_requests(&self, context: &mut Context) {
        if let Some(sync) = &self.sync {
            for peer in (context.peers - (sync.sources - sync.copies)).iter() {
                self.send_pull_request(context, peer);
            }
        }
    }

    pub(super) fn poll_sync_timer(&mut self, context: &mut Context) {
        if let Some(sync) = &mut self.sync
            && sync.retry.poll_expiry(context.now)
        {
            // A removal with at most t holders gets its proof only from the support of synced parties.
            let may_recover_more = !self.is_source && sync.responders != context.peers;
            self.finish_sync_without(self.list_blocking_holders(may_recover_more));
            self.send_sync_requests(context);
        }
    }

    /// Returns the first register whose vote is still needed from `peer`.
    pub(super) fn get_next_sync_key(&self, peer: PartyId) -> Option<RegisterKey> {
        let sync = self.sync.as_ref()?;
        let partial_read = sync.partial_reads.get(&peer);
        let key = partial_read.map_or(FIRST_KEY, |(key, _)| key.clone());
        (!(sync.sources - sync.copies).contains(peer)).then_some(key)
    }

    /// Replaces the answer of an earlier incarnation of `peer`, which may have forgotten giving it.
    pub(super) fn discard_sync_answer(&mut self, context: &mut Context, peer: PartyId) {
        if let Some(sync) = &mut self.sync
            && (sync.partial_reads.remove(&peer).is_some() || sync.responders.contains(peer))
        {
            sync.responders = sync.responders.without_party(peer);
            sync.sources = sync.sources.without_party(peer);
            self.send_pull_request(context, peer);
        }
    }

    pub(super) fn build_vote_page(&self, first: RegisterKey) -> VotePage {
        let mut votes = self
            .open_registers
            .range(first..)
            .map(|(key, register)| {
                let values = Vec::from_iter(register.instance.stored_values.values().cloned());
                (key.clone(), register.instance.vote.clone(), values)
            })
            .filter(|(_, vote, values)| *vote != Vote::default() || !values.is_empty())
            .peekable();
        VotePage {
            is_source: self.is_source,
            is_copy: self.is_copy,
            votes: take_page(&mut votes),
            next_key: votes.next().map(|(key, ..)| key),
        }
    }

    pub(super) fn handle_vote_page(
        &mut self,
        context: &mut Context,
        from: PartyId,
        first: &RegisterKey,
        page: VotePage,
    ) {
        if self.get_next_sync_key(from).as_ref() != Some(first) {
            return;
        }
        for (key, vote, values) in page.votes {
            if self.log.find_outcome(&key).is_some() {
                continue;
            }
            let vote = self.filter_sync_vote(&key, from, vote);
            if self.log.find_outcome(&key).is_none() {
                let register = self.open_registers.entry(key.clone()).or_default();
                register.instance.vote.recover_from(&vote);
                if !self.is_source && !values.is_empty() {
                    self.events
                        .push_back(RegisterEvent::StoredValuesChanged { key });
                    let missed_values = values
                        .into_iter()
                        .map(|value| (Digest::from_bytes(&value), value));
                    register.instance.stored_values.extend(missed_values);
                }
            }
        }
        let Some(sync) = &mut self.sync else {
            return;
        };
        let partial_read = sync.partial_reads.remove(&from);
        let flags = partial_read.map_or([page.is_source, page.is_copy], |(_, flags)| flags);
        if let Some(next_key) = page.next_key {
            sync.partial_reads.insert(from, (next_key, flags));
            return self.send_pull_request(context, from);
        }
        let [is_source, is_copy] = flags;
        sync.responders.insert(from);
        sync.copies =
            sync.copies.without_party(from) | PartySet::from_iter(is_copy.then_some(from));
        if is_source {
            sync.sources.insert(from);
        } else {
            self.handle_damaged_parties(context);
        }
        if !is_source || is_copy {
            self.review_unproven_values();
        }
    }

    /// Returns the parties that this sync knows to have lost their state. `party` is this party.
    pub(super) fn list_damaged_parties(&self, party: PartyId) -> PartySet {
        let peers = self
            .sync
            .as_ref()
            .map(|sync| sync.responders - sync.sources);
        peers.unwrap_or_default() | PartySet::from_iter((!self.is_source).then_some(party))
    }

    /// Returns the damaged parties and the copies, any of which may have been a witness of a value.
    pub(super) fn list_lost_witnesses(&self, party: PartyId) -> PartySet {
        let copies = self
            .sync
            .as_ref()
            .map(|sync| sync.copies)
            .unwrap_or_default();
        self.list_damaged_parties(party)
            | copies
            | PartySet::from_iter(self.is_copy.then_some(party))
    }

    /// Returns whether more than 2t parties are known to have lost their state, so that no sync can end.
    /// `party` is this party.
    pub fn lacks_sources(&self, party: PartyId) -> bool {
        self.list_damaged_parties(party).len() >= self.quorums.vote_count
    }

    /// Ends the sync if the answers of the peers outside `excluded_peers` are enough.
    pub(super) fn finish_sync_without(&mut self, excluded_peers: PartySet) {
        let Some(sync) = &self.sync else {
            return;
        };
        let responder_count = (sync.responders - excluded_peers).len() + 1;
        let party_count = self.quorums.source_count + self.quorums.vote_count - 1;
        let (sources, is_source) = match responder_count == party_count {
            true => (sync.sources, self.is_source),
            false => (sync.sources - sync.copies, self.is_source && !self.is_copy),
        };
        let source_count = (sources - excluded_peers).len() + usize::from(is_source);
        if self.quorums.is_sync_complete(responder_count, source_count) {
            self.finish_sync();
        }
    }

    /// Starts voting. The recovered votes are written, and then broadcast under this incarnation.
    fn finish_sync(&mut self) {
        self.sync = None;
        (self.is_source, self.is_copy) = (true, false);
        self.writer.mark_dirty(RecordName::Cursors);
        for key in self.open_registers.keys() {
            self.writer.mark_vote_dirty(key.clone());
            self.changed_keys.insert(key.clone());
        }
        // A decision needs 2t+1 acceptances, so the sync has read the decision or an acceptance.
        self.recovering_keys = (self.open_registers.iter())
            .filter(|(_, register)| register.instance.vote.get_accepted_ballot().is_some())
            .map(|(key, _)| key.clone())
            .collect();
        self.events.push_back(RegisterEvent::Synced);
    }

    /// Removes the last `recovering_keys` while they are decided. The parties that have removed a group
    /// never vote in it, so a removal that lacks its proof is not awaited.
    pub(super) fn advance_recovery(&mut self) {
        while let Some(key) = self.recovering_keys.last()
            && (!self.is_pending(key) || self.removals.claims.covers_key(key))
        {
            self.recovering_keys.pop();
            if self.has_recovered_decisions() {
                self.events.push_back(RegisterEvent::Recovered);
            }
        }
    }
}
