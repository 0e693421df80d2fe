//! The removals that peers claim to hold, until this party has a proof.
//!
//! Claims are kept in memory. While a peer has one, its log does not count as read: its stored cursor
//! and its read time stay, and its answer does not complete a sync. Reading further logs adds holders,
//! so a query only saves that traffic, and a lost one is not repeated.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::Timestamp;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::{EndTimes, RemovalStatement};
use crate::register::Registers;
use crate::register::context::Context;
use crate::register::key::RegisterKey;
use crate::register::log::{CertifiedEntry, DecisionLog, Entry, Subject};
use crate::register::message::{Body, select_page_delivery, split_pages};
use crate::register::retirement::UsableEpochs;

/// No further entries are read from a peer whose unproven claims have this size.
const MAX_CLAIM_BYTES_PER_PEER: usize = 64 << 20;
/// The memory of a claim besides its encoding.
const CLAIM_OVERHEAD_BYTES: usize = 400;
/// Bounds the time for which certificates occupy the event loop.
const MAX_VERIFIED_SIGNATURES_PER_TICK: usize = 128;

/// The sender holds this removal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::register) struct Attestation(Subject, RemovalStatement);

type ClaimKey = (Subject, Digest);

struct Claim {
    value: Bytes,
    holders: EndTimes,
    /// The parties of the previous roster epoch that hold the removal.
    old_holders: EndTimes,
    unverified_certificates: BTreeMap<PartyId, Bytes>,
    /// What each holder is charged.
    size_bytes: usize,
}

#[derive(Default)]
pub(in crate::register) struct Claims {
    claims: BTreeMap<ClaimKey, Claim>,
    /// The claims that have an unverified certificate.
    verification_queue: BTreeSet<ClaimKey>,
    bytes_by_holder: BTreeMap<PartyId, usize>,
    /// Since the last tick.
    verified_signature_count: usize,
    /// After `party accept-data-loss`, the peers whose logs this party has not read to the end. That command
    /// hides the damaged disks, of which there are more than 2t, so any of these may have the only copy.
    pub trusted_holders: PartySet,
}

impl Claims {
    /// Returns the peers that have an unproven claim.
    pub(in crate::register) fn list_holders(&self) -> PartySet {
        (self.bytes_by_holder.iter())
            .filter_map(|(&peer, &size_bytes)| (size_bytes > 0).then_some(peer))
            .collect()
    }

    /// Returns whether a peer claims the removal of the register `key`.
    pub(in crate::register) fn covers_key(&self, key: &RegisterKey) -> bool {
        ([key.group.clone()]
            .into_iter()
            .chain(key.get_parent_group()))
        .flat_map(|group| [Subject::Group(group.clone()), Subject::Archive(group)])
        .any(|subject| {
            let mut claims = self.claims.range((subject.clone(), Digest([0; 32]))..);
            (claims.next()).is_some_and(|((other, _), _)| *other == subject)
        })
    }

    pub(in crate::register) fn has_capacity(&self, peer: PartyId) -> bool {
        self.bytes_by_holder.get(&peer) < Some(&MAX_CLAIM_BYTES_PER_PEER)
    }

    /// Drops the claims that the new entry of `subject` in `log` equals or supersedes.
    pub(in crate::register) fn remove_settled(&mut self, log: &DecisionLog, subject: &Subject) {
        let first_subjects = match subject {
            Subject::Register(_) => return,
            Subject::Group(group) => vec![subject.clone(), Subject::Archive(group.clone())],
            Subject::Archive(_) => vec![subject.clone()],
            Subject::Retirement(_) => vec![Subject::Retirement(UsableEpochs::default())],
        };
        for first in first_subjects {
            let keys = (self.claims.range((first.clone(), Digest([0; 32]))..))
                .map(|(key, _)| key)
                .take_while(|(other, _)| *other == first || matches!(first, Subject::Retirement(_)))
                .filter(|(other, _)| log.is_settled(other));
            for key in Vec::from_iter(keys.cloned()) {
                self.remove_claim(&key);
            }
        }
    }

    fn add_holder(&mut self, key: &ClaimKey, peer: PartyId, ended_at: Timestamp) {
        if let Some(claim) = self.claims.get_mut(key)
            && claim.holders.insert(peer, ended_at).is_none()
        {
            *self.bytes_by_holder.entry(peer).or_default() += claim.size_bytes;
        }
    }

    pub(super) fn iter_subjects(&self) -> impl Iterator<Item = &Subject> {
        self.claims.keys().map(|(subject, _)| subject)
    }

    /// Records that the old `party` holds a removal. Takes its claim once more than `old_threshold` do.
    pub(super) fn add_old_holder(
        &mut self,
        Attestation(subject, statement): Attestation,
        party: PartyId,
        old_threshold: usize,
    ) -> Option<(Entry, EndTimes)> {
        let key = (subject, statement.digest);
        let holders = &mut self.claims.get_mut(&key)?.old_holders;
        holders.insert(party, statement.ended_at);
        (holders.len() > old_threshold).then_some(())?;
        let (entry, mut times) = (self.get_entry(&key)?, self.remove_claim(&key)?.old_holders);
        // Whatever the new threshold is, the t earliest times of the old parties do not count.
        let latest_time = *times.values().max()?;
        times.values_mut().for_each(|time| *time = latest_time);
        Some((entry, times))
    }

    fn remove_claim(&mut self, key: &ClaimKey) -> Option<Claim> {
        let claim = self.claims.remove(key)?;
        self.verification_queue.remove(key);
        for &peer in claim.holders.keys() {
            *self.bytes_by_holder.entry(peer).or_default() -= claim.size_bytes;
        }
        Some(claim)
    }

    fn get_entry(&self, key: &ClaimKey) -> Option<Entry> {
        let (subject, value) = (key.0.clone(), self.claims.get(key)?.value.clone());
        Some(Entry { subject, value })
    }

    fn pop_certificate(&mut self) -> Option<(ClaimKey, Bytes)> {
        let key = self.verification_queue.pop_first()?;
        let certificates = &mut self.claims.get_mut(&key)?.unverified_certificates;
        let (_, certificate) = certificates.pop_first()?;
        (self.verification_queue).extend((!certificates.is_empty()).then(|| key.clone()));
        Some((key, certificate))
    }
}

impl Registers {
    /// Applies those of the `removals` of `peer` that have a proof, and asks other peers about the rest.
    pub(in crate::register) fn handle_claims(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        removals: Vec<CertifiedEntry>,
    ) {
        let mut keys = Vec::new();
        for removal in removals {
            if let Some(key) = self.record_claim(peer, removal) {
                self.evaluate_claim(context, &key);
                keys.push(key);
            }
        }
        self.verify_certificates();
        keys.retain(|key| self.removals.claims.claims.contains_key(key));
        if keys.is_empty() {
            return;
        }
        // With t+1 receivers, one of them may lack the removal.
        let peers = (context.responsive_peers | self.catch_up.streams.get_unread_peers())
            - self.list_damaged_parties(context.party);
        let receivers = (peers.without_party(peer).iter())
            .choose_multiple(&mut self.entropy, self.removals.get_threshold() + 1);
        let receivers = PartySet::from_iter(receivers);
        for page in split_pages(keys.into_iter().map(|(subject, _)| subject).collect()) {
            let delivery = select_page_delivery(&page);
            self.send_body(context, receivers, Body::RemovalQuery(page), delivery);
        }
    }

    pub(in crate::register) fn answer_removal_query(
        &self,
        context: &mut Context,
        peer: PartyId,
        subjects: Vec<Subject>,
    ) {
        let attestations =
            (subjects.into_iter()).filter_map(|subject| self.build_attestation(subject));
        for page in split_pages(attestations.collect()) {
            let (receivers, delivery) = (PartySet::from_iter([peer]), select_page_delivery(&page));
            self.send_body(context, receivers, Body::Attestations(page), delivery);
        }
    }

    pub(super) fn build_attestation(&self, subject: Subject) -> Option<Attestation> {
        let value = self.log.get_entry(&subject)?.1.clone();
        let entry = Entry { subject, value };
        let statement = self.removals.describe_entry(&entry)?;
        Some(Attestation(entry.subject, statement))
    }

    pub(in crate::register) fn handle_attestations(
        &mut self,
        context: &Context,
        peer: PartyId,
        attestations: Vec<Attestation>,
    ) {
        for Attestation(subject, statement) in attestations {
            let key = (subject, statement.digest);
            (self.removals.claims).add_holder(&key, peer, statement.ended_at);
            self.evaluate_claim(context, &key);
        }
    }

    /// Evaluates all claims again if more than t disks are damaged.
    pub(in crate::register) fn handle_damaged_parties(&mut self, context: &Context) {
        if self.list_damaged_parties(context.party).len() > self.removals.get_threshold() {
            for key in Vec::from_iter(self.removals.claims.claims.keys().cloned()) {
                self.evaluate_claim(context, &key);
            }
        }
    }

    /// Verifies the certificates that earlier ticks had no time for.
    pub(in crate::register) fn resume_verification(&mut self) {
        self.removals.claims.verified_signature_count = 0;
        self.verify_certificates();
    }

    /// Returns the peers with a claim whose certificate is not verified yet. With `includes_unknown`, also
    /// those with a claim that may stand for decisions which this party lacks.
    pub(in crate::register) fn list_blocking_holders(&self, includes_unknown: bool) -> PartySet {
        let knows_group = |subject: &Subject| match subject {
            Subject::Group(group) | Subject::Archive(group) => {
                self.iter_group(group).next().is_some()
                    || self.log.is_settled(&Subject::Archive(group.clone()))
            }
            Subject::Register(_) | Subject::Retirement(_) => false,
        };
        (self.removals.claims.claims.iter())
            .filter(|((subject, _), claim)| {
                !claim.unverified_certificates.is_empty()
                    || (includes_unknown && !knows_group(subject))
            })
            .flat_map(|(_, claim)| claim.holders.keys().copied())
            .chain((self.unproven.list_holders().iter()).filter(|_| includes_unknown))
            .collect()
    }

    /// Returns whether `responsive_peers` complete a quorum only with a peer that holds a removal for
    /// which this party has no proof. That quorum cannot serve the group of the removal.
    pub fn needs_unproven_holder(&self, responsive_peers: PartySet) -> bool {
        let holders: PartySet = (self.removals.claims.claims.values())
            .filter(|claim| claim.unverified_certificates.is_empty())
            .flat_map(|claim| claim.holders.keys().copied())
            .collect();
        let required_count = 2 * self.removals.get_threshold();
        responsive_peers.len() >= required_count
            && (responsive_peers - holders).len() < required_count
    }

    fn record_claim(&mut self, peer: PartyId, removal: CertifiedEntry) -> Option<ClaimKey> {
        if self.log.is_settled(&removal.entry.subject) {
            return None;
        }
        let statement = self.removals.describe_entry(&removal.entry)?;
        let size_bytes = postcard::experimental::serialized_size(&removal).ok()?;
        let key = (removal.entry.subject, statement.digest);
        let claims = &mut self.removals.claims;
        let claim = claims.claims.entry(key.clone()).or_insert(Claim {
            value: removal.entry.value,
            holders: EndTimes::new(),
            old_holders: EndTimes::new(),
            unverified_certificates: BTreeMap::new(),
            size_bytes: size_bytes + CLAIM_OVERHEAD_BYTES,
        });
        if let Some(certificate) = removal.certificate {
            claim.unverified_certificates.insert(peer, certificate);
            claims.verification_queue.insert(key.clone());
        }
        claims.add_holder(&key, peer, statement.ended_at);
        Some(key)
    }

    /// Applies the claim `key` if its holders and supporters prove it.
    fn evaluate_claim(&mut self, context: &Context, key: &ClaimKey) -> Option<()> {
        let entry = self.removals.claims.get_entry(key)?;
        let times = self.removals.claims.claims[key].holders.clone();
        let holders = PartySet::from_iter(times.keys().copied());
        let threshold = self.removals.get_threshold();
        // Each damaged disk beyond t may have been that of a holder, and no other copy may be left.
        let possible_holders = holders | self.list_damaged_parties(context.party);
        let is_trusted = !(holders & self.removals.claims.trusted_holders).is_empty();
        if is_trusted || holders.len() > threshold || possible_holders.len() > 2 * threshold {
            let claim = self.removals.claims.remove_claim(key)?;
            let certificate = claim.unverified_certificates.into_values().next();
            self.apply_removal(entry, times, certificate);
        } else if self.removals.claims.verification_queue.contains(key) {
            // A holder adds no signature, and this party would be left without a certificate.
            self.apply_if_supported(context.now, entry, key.1, EndTimes::new());
        } else {
            self.apply_if_supported(context.now, entry, key.1, times);
        }
        Some(())
    }

    /// Returns the peers that claim to hold the removal `digest` of `subject`.
    pub(super) fn list_claimed_times(&self, subject: &Subject, digest: Digest) -> EndTimes {
        let claim = self.removals.claims.claims.get(&(subject.clone(), digest));
        claim.map(|claim| claim.holders.clone()).unwrap_or_default()
    }

    fn verify_certificates(&mut self) {
        while self.removals.claims.verified_signature_count < MAX_VERIFIED_SIGNATURES_PER_TICK
            && let Some((key, certificate)) = self.removals.claims.pop_certificate()
        {
            let removals = &mut self.removals;
            removals.claims.verified_signature_count += removals.get_required_count(&key.0);
            if let Some(times) = removals.verify_certificate(&key.0, key.1, &certificate)
                && let Some(entry) = removals.claims.get_entry(&key)
            {
                self.apply_removal(entry, times, Some(certificate));
            }
        }
    }
}
