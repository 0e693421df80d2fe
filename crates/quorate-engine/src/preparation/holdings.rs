//! Which party holds which bundles. It guides claims and fetches, and never affects safety.
//!
//! A generation is *complete* at a party that has all of its preparation, in memory or in the spool. The party then
//! announces only a prefix of its digest, and its [`Holding`] only while a peer lacks something.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::content_id::ContentId;
use quorate_component::peers::timeouts::{DEALING_REPEAT_INTERVAL, IDLE_REPEAT_INTERVAL};
use quorate_types::delivery::Delivery;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::{Timestamp, scale_timeout};
use serde::{Deserialize, Serialize};

use super::claim::Offer;
use crate::preparation::context::Context;

/// The most generations that are recorded for one peer.
const MAX_GENERATION_COUNT: usize = 4096;
const MAX_COMPLETE_COUNT: usize = 1 << 16;

/// One party's part in one generation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Holding {
    /// Its own bundle, until the generation has a claim.
    pub offer: Option<Offer>,
    /// With dealt randomness, each party's blob of its own bundle. A message has only the receiver's.
    pub blobs: Vec<ContentId>,
    /// The fingerprints of the bundles that it has opened.
    pub fingerprints: Vec<u64>,
    /// Whether the bundles of an earlier generation are still usable in its own view.
    pub is_optional: bool,
    /// Whether its due job has waited too long for the claimed bundles that it lacks.
    pub has_slow_dealers: bool,
    /// Whether it has lost its own claimed bundle, and is dealing it again.
    pub is_repeating_bundle: bool,
}

impl Holding {
    /// Returns whether the party can send the private blobs of its bundle.
    pub(super) fn has_blobs(&self) -> bool {
        !self.blobs.is_empty()
    }
}

/// Announces the generations that the sender takes part in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    /// The monotonic time of the sender.
    pub sent_at: Timestamp,
    scope: Scope,
    /// `None` for a generation that the sender has left.
    holdings: Vec<(Digest, Option<Holding>)>,
    /// Prefixes of generations, and whether each is complete at the sender.
    completions: Vec<(u64, bool)>,
}

/// Which earlier announcements a message replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Scope {
    Changes,
    Holdings,
    Everything,
}

impl Message {
    pub(super) fn iter_held_generations(&self) -> impl Iterator<Item = Digest> {
        (self.holdings.iter())
            .filter_map(|(generation, holding)| holding.as_ref().map(|_| *generation))
    }

    pub(super) fn send_to(mut self, context: &mut Context, receivers: PartySet) {
        self.sent_at = context.now;
        let mut holdings = self.holdings.iter().flat_map(|(_, holding)| holding);
        if holdings.all(|holding| holding.blobs.is_empty()) {
            return context
                .outbox
                .get_own_sink()
                .send_message(receivers, self, Delivery::Control);
        }
        for (receiver, message) in self.split_blobs(receivers) {
            (context.outbox.get_own_sink()).send_control(receiver, message);
        }
    }

    /// Returns for each of `receivers` a copy that names only its blobs.
    fn split_blobs(mut self, receivers: PartySet) -> impl Iterator<Item = (PartyId, Self)> {
        let take_blobs = |holding: &mut Holding| std::mem::take(&mut holding.blobs);
        let all_blobs = Vec::from_iter(self.iter_holdings_mut().map(take_blobs));
        receivers.iter().map(move |receiver| {
            let mut message = self.clone();
            for (holding, blobs) in message.iter_holdings_mut().zip(&all_blobs) {
                holding.blobs.extend(blobs.get(receiver.to_index()));
            }
            (receiver, message)
        })
    }

    fn iter_holdings_mut(&mut self) -> impl Iterator<Item = &mut Holding> {
        self.holdings.iter_mut().flat_map(|(_, holding)| holding)
    }
}

/// The holdings of all parties, this one included.
pub(super) struct Holdings {
    party: PartyId,
    /// `None` for a party that has announced nothing yet.
    parties: Vec<Option<BTreeMap<Digest, Holding>>>,
    /// An index of `parties`: the holders of each bundle, by generation and fingerprint.
    holders: BTreeMap<Digest, BTreeMap<u64, PartySet>>,
    /// By party, the prefixes of its complete generations.
    completions: Vec<BTreeSet<u64>>,
    unsent_completions: BTreeMap<u64, bool>,
    repeated_at: Timestamp,
    completions_repeated_at: Timestamp,
}

impl Holdings {
    pub(crate) fn new(party: PartyId, party_count: usize) -> Self {
        Self {
            party,
            parties: vec![None; party_count],
            holders: BTreeMap::new(),
            repeated_at: Timestamp::default(),
            completions: vec![BTreeSet::new(); party_count],
            unsent_completions: BTreeMap::new(),
            completions_repeated_at: Timestamp::default(),
        }
    }

    pub(crate) fn handle_message(&mut self, sender: PartyId, message: Message) {
        let known = self.parties[sender.to_index()].get_or_insert_default();
        let completions = &mut self.completions[sender.to_index()];
        let mut changes = BTreeMap::new();
        if message.scope != Scope::Changes {
            changes.extend(known.keys().map(|&generation| (generation, None)));
        }
        if message.scope == Scope::Everything {
            completions.clear();
        }
        for (prefix, is_complete) in message.completions {
            match is_complete && completions.len() < MAX_COMPLETE_COUNT {
                true => completions.insert(prefix),
                false => completions.remove(&prefix),
            };
        }
        changes.extend(message.holdings);
        for (generation, holding) in changes {
            self.set_holding(sender, generation, holding);
        }
    }

    fn set_holding(&mut self, party: PartyId, generation: Digest, holding: Option<Holding>) {
        let known = self.parties[party.to_index()].get_or_insert_default();
        let previous = known.remove(&generation).unwrap_or_default().fingerprints;
        let has_capacity = party == self.party || known.len() < MAX_GENERATION_COUNT;
        let current = match holding.filter(|_| has_capacity) {
            Some(holding) => &known.entry(generation).or_insert(holding).fingerprints[..],
            None => &[],
        };
        if previous == current {
            return;
        }
        let holders = self.holders.entry(generation).or_default();
        for parties in holders.values_mut() {
            *parties = parties.without_party(party);
        }
        for &fingerprint in current {
            holders.entry(fingerprint).or_default().insert(party);
        }
        holders.retain(|_, parties| !parties.is_empty());
        if holders.is_empty() {
            self.holders.remove(&generation);
        }
    }

    /// Records whether `generation` is complete at this party. [`Self::set_own`] announces that.
    pub(super) fn set_complete(&mut self, generation: Digest, is_complete: bool) {
        let (own, prefix) = (
            &mut self.completions[self.party.to_index()],
            generation.to_prefix(),
        );
        let has_changed = match is_complete {
            true => own.insert(prefix),
            false => own.remove(&prefix),
        };
        if has_changed {
            self.unsent_completions.insert(prefix, is_complete);
        }
    }

    /// Replaces this party's holdings. Returns what the peers must be told, if anything.
    pub(crate) fn set_own(
        &mut self,
        now: Timestamp,
        holdings: BTreeMap<Digest, Holding>,
        is_dealing: bool,
    ) -> Option<Message> {
        let own = self.parties[self.party.to_index()].get_or_insert_default();
        let mut changes: Vec<_> = (holdings.iter())
            .filter(|(generation, holding)| own.get(generation) != Some(holding))
            .map(|(generation, holding)| (*generation, Some(holding.clone())))
            .collect();
        let left_generations = own.keys().filter(|id| !holdings.contains_key(id));
        changes.extend(left_generations.map(|&generation| (generation, None)));
        for (generation, holding) in &changes {
            self.set_holding(self.party, *generation, holding.clone());
        }
        let completions = Vec::from_iter(std::mem::take(&mut self.unsent_completions));
        let has_elapsed =
            |time, interval| now - time >= scale_timeout(interval, self.parties.len());
        if has_elapsed(self.completions_repeated_at, IDLE_REPEAT_INTERVAL) {
            (self.repeated_at, self.completions_repeated_at) = (now, now);
            return Some(self.build_complete_message());
        }
        let (scope, holdings) =
            match is_dealing && has_elapsed(self.repeated_at, DEALING_REPEAT_INTERVAL) {
                true => {
                    self.repeated_at = now;
                    (Scope::Holdings, self.list_own_holdings())
                }
                false if changes.is_empty() && completions.is_empty() => return None,
                false => (Scope::Changes, changes),
            };
        Some(Message {
            sent_at: now,
            scope,
            holdings,
            completions,
        })
    }

    pub(crate) fn build_complete_message(&self) -> Message {
        let completions = self.completions[self.party.to_index()].iter();
        Message {
            sent_at: Timestamp::default(),
            scope: Scope::Everything,
            holdings: self.list_own_holdings(),
            completions: completions.map(|&prefix| (prefix, true)).collect(),
        }
    }

    fn list_own_holdings(&self) -> Vec<(Digest, Option<Holding>)> {
        let own = self.parties[self.party.to_index()].iter().flatten();
        own.map(|(id, holding)| (*id, Some(holding.clone())))
            .collect()
    }

    /// Returns those of `parties` at which `generation` is complete.
    pub(super) fn find_complete_parties(&self, parties: PartySet, generation: Digest) -> PartySet {
        let is_complete =
            |party: &PartyId| self.completions[party.to_index()].contains(&generation.to_prefix());
        parties.iter().filter(is_complete).collect()
    }

    /// Returns whether one of `peers` takes part in `generation`, and lacks something of it.
    pub(super) fn is_needed(&self, peers: PartySet, generation: Digest) -> bool {
        let members = self.find_parties(peers, generation, |_| true);
        self.find_complete_parties(members, generation) != members
    }

    pub(crate) fn get_holding(&self, party: PartyId, generation: Digest) -> Option<&Holding> {
        self.parties[party.to_index()].as_ref()?.get(&generation)
    }

    /// Returns those of `parties` that take part in `generation`, and whose holding satisfies `predicate`.
    pub(super) fn find_parties(
        &self,
        parties: PartySet,
        generation: Digest,
        predicate: impl Fn(&Holding) -> bool,
    ) -> PartySet {
        let is_selected =
            |&party: &PartyId| self.get_holding(party, generation).is_some_and(&predicate);
        parties.iter().filter(is_selected).collect()
    }

    /// Returns those of `parties` that cannot do without `generation`.
    pub(crate) fn find_members(&self, parties: PartySet, generation: Digest) -> PartySet {
        self.find_parties(parties, generation, |holding| !holding.is_optional)
    }

    /// Returns those of `parties` that announce the bundle of `offer` in their holdings, and so can send it.
    pub(crate) fn find_holders(
        &self,
        parties: PartySet,
        generation: Digest,
        offer: &Offer,
    ) -> PartySet {
        let bundles = self.holders.get(&generation);
        let holders = bundles.and_then(|bundles| bundles.get(&offer.get_fingerprint()));
        parties & holders.copied().unwrap_or_default()
    }

    /// Returns those of `parties` that wait for slow dealers of `generation`.
    pub(crate) fn find_delayed_parties(&self, parties: PartySet, generation: Digest) -> PartySet {
        self.find_parties(parties, generation, |holding| holding.has_slow_dealers)
    }

    /// Returns those of `parties` that have announced nothing yet.
    pub(crate) fn find_unknown(&self, parties: PartySet) -> PartySet {
        let is_unknown = |party: &PartyId| self.parties[party.to_index()].is_none();
        parties.iter().filter(is_unknown).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Timestamp = Timestamp(60_000_000);
    const GENERATIONS: [Digest; 2] = [Digest([1; 32]), Digest([2; 32])];

    fn build_holdings(generations: &[Digest]) -> BTreeMap<Digest, Holding> {
        BTreeMap::from_iter(generations.iter().map(|id| (*id, Holding::default())))
    }

    fn list_memberships(receiver: &Holdings) -> [bool; 2] {
        GENERATIONS.map(|generation| receiver.get_holding(PartyId(0), generation).is_some())
    }

    #[test]
    fn a_dealer_names_only_the_blob_of_the_receiver() {
        let blobs = Vec::from_iter((0..100).map(|index| ContentId::from_bytes(&[index])));
        let holding = Holding {
            blobs: blobs.clone(),
            ..Holding::default()
        };
        let message =
            Holdings::new(PartyId(0), 100).set_own(START, [(GENERATIONS[0], holding)].into(), true);
        let mut receiver = Holdings::new(PartyId(7), 100);
        for (_, copy) in (message.unwrap()).split_blobs(PartySet::from_iter([PartyId(7)])) {
            receiver.handle_message(PartyId(0), copy);
        }
        let holding = receiver.get_holding(PartyId(0), GENERATIONS[0]).unwrap();
        assert_eq!(holding.blobs, [blobs[7]]);
    }

    #[test]
    fn only_changes_are_announced_between_repetitions() {
        let [mut sender, mut receiver] = [0, 1].map(|party| Holdings::new(PartyId(party), 2));
        let mut announce = |generations| sender.set_own(START, build_holdings(generations), false);
        receiver.handle_message(PartyId(0), announce(&GENERATIONS).unwrap());
        assert!(announce(&GENERATIONS).is_none());
        let change = announce(&GENERATIONS[1..]).unwrap();
        assert_eq!(change.holdings, [(GENERATIONS[0], None)]);
        receiver.handle_message(PartyId(0), change);
        assert_eq!(list_memberships(&receiver), [false, true]);
    }

    #[test]
    fn a_repetition_repairs_a_lost_change() {
        let [mut sender, mut receiver] = [0, 1].map(|party| Holdings::new(PartyId(party), 2));
        let mut announce =
            |now, generations| sender.set_own(now, build_holdings(generations), true);
        receiver.handle_message(PartyId(0), announce(START, &GENERATIONS[..1]).unwrap());
        announce(START, &GENERATIONS[1..]).unwrap();
        let repetition = announce(START + DEALING_REPEAT_INTERVAL, &GENERATIONS[1..]);
        receiver.handle_message(PartyId(0), repetition.unwrap());
        assert_eq!(list_memberships(&receiver), [false, true]);
    }
}
