//! Asks the other parties about a peer's decision or acceptance that a verification of its value cannot prove.
//!
//! In the registers of the owner's [`WitnessRule`], a legitimate value may not be the chosen one. A reported decision
//! counts there once t+1 parties have decided the value, or 2t+1 have accepted it or lost their disks.
//!
//! A quorum can have fewer witnesses. A *plausible* value therefore also counts once 2t+1 parties have reported,
//! unless those without the value *refute* it, by being enough for a sync. Any such set has an acceptance of every
//! decided value, and can vote without the holder of any other. So no true decision is refuted, and a false claim
//! counts only if the quorum needs its sender.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_component::peers::timeouts::{ANNOUNCEMENT_LIFETIME, PULL_INTERVAL, WITNESS_TIMEOUT};
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::{Timestamp, scale_timeout};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::context::Context;
use super::log::Subject;
use super::message::{Body, select_page_delivery, split_pages};
use super::quorums::Quorums;
use super::receipts::ValueNames;
use super::vote::MOVED;
use super::{RegisterKey, Registers};

/// Bounds the traffic that the false claims of a peer cause.
const MAX_REPEATED_QUERIES_PER_TICK: usize = 256;

/// Returns whether a peer's decision of a register needs witnesses.
pub type WitnessRule = fn(&RegisterKey) -> bool;

type ValueName = (RegisterKey, Digest);

/// What a party knows about one value of a register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum WitnessReport {
    Decided,
    Accepted,
    /// The party has neither accepted the value nor forgotten a vote.
    Absent,
    /// The party may have forgotten an acceptance.
    Damaged,
    /// The register has another decision, or is removed.
    Contradicted,
}

/// Returns whether the `reports` of distinct parties let a plausible value count.
pub(super) fn is_claim_unrefuted(quorums: &Quorums, reports: &[WitnessReport]) -> bool {
    let count_reports = |kind| reports.iter().filter(|&&report| report == kind).count();
    let absent_count = count_reports(WitnessReport::Absent);
    let other_count = absent_count + count_reports(WitnessReport::Damaged);
    reports.len() >= quorums.vote_count
        && other_count < reports.len()
        && count_reports(WitnessReport::Contradicted) == 0
        && !quorums.is_sync_complete(other_count, absent_count)
}

/// The reports on one value of which a peer has a deferred decision or acceptance.
struct Inquiry {
    value: Bytes,
    is_plausible: bool,
    /// When every peer was first asked.
    broadcast_at: Option<Timestamp>,
    /// The last report of each peer, with the time of its arrival.
    reports: BTreeMap<PartyId, (Timestamp, WitnessReport)>,
}

#[derive(Default)]
pub(super) struct Inquiries {
    rule: Option<WitnessRule>,
    by_name: BTreeMap<ValueName, Inquiry>,
    /// The inquiries that are not in `schedule` yet.
    new_names: Vec<ValueName>,
    /// When each other inquiry is repeated, or found to have ended.
    schedule: BTreeSet<(Timestamp, ValueName)>,
}

impl Registers {
    /// Defines the registers whose decisions need witnesses. The owner calls it before the first event.
    pub fn set_witness_rule(&mut self, rule: WitnessRule) {
        self.inquiries.rule = Some(rule);
    }

    /// Counts the peers' acceptances and decisions of `value` in the register `key` once the other parties have not
    /// refuted them. The owner has found that an unaltered party may have chosen the value, but has no proof of it.
    pub fn admit_plausible_value(&mut self, key: &RegisterKey, value: &Bytes) {
        if self.has_deferred_acceptance(key, value) {
            self.open_inquiry(key, value).is_plausible = true;
        }
    }

    /// Returns whether [`Self::admit_plausible_value`] is in effect for `value` in the register `key`.
    pub fn is_plausible(&self, key: &RegisterKey, value: &[u8]) -> bool {
        (self.inquiries.by_name)
            .get(&(key.clone(), Digest::from_bytes(value)))
            .is_some_and(|inquiry| inquiry.is_plausible)
    }

    /// Reverts [`Self::admit_plausible_value`], because the owner has since learned that no unaltered party chooses
    /// `value`. One with t+1 witnesses stays plausible.
    pub fn reject_value(&mut self, key: &RegisterKey, value: &Bytes) {
        let name = (key.clone(), Digest::from_bytes(value));
        if !self.is_proven(key, value, PartySet::default())
            && let Some(inquiry) = self.inquiries.by_name.get_mut(&name)
        {
            inquiry.is_plausible = false;
        }
    }

    /// Returns the decision of the register `key`, or else the value that this party has accepted. A sync brings
    /// one of them if the register is decided, and needs no other party to be synced for that.
    pub fn find_chosen_value(&self, key: &RegisterKey) -> Option<&Bytes> {
        self.get_decision(key).or(self.find_accepted_value(key))
    }

    pub(super) fn needs_witnesses(&self, key: &RegisterKey, value: &Bytes) -> bool {
        *value != MOVED && self.inquiries.rule.is_some_and(|rule| rule(key))
    }

    /// Releases the deferred decisions of `value` if they have enough witnesses, and otherwise asks for those.
    pub(super) fn review_decision(
        &mut self,
        key: &RegisterKey,
        value: &Bytes,
        damaged_parties: PartySet,
    ) {
        let (deciders, _) = self.list_known_witnesses(key, value);
        if !deciders.is_empty() {
            let name = (key.clone(), Digest::from_bytes(value));
            match self.has_enough_witnesses(&name, value, damaged_parties) {
                true => self.release_statements(key, value, true),
                false => _ = self.open_inquiry(key, value),
            }
        }
    }

    pub(super) fn answer_witness_query(
        &self,
        context: &mut Context,
        peer: PartyId,
        names: ValueNames,
    ) {
        let reports = (names.into_iter())
            .map(|name| (self.build_witness_report(&name), name))
            // A party that cannot write is no part of a quorum that could vote without the peer.
            .filter(|(report, _)| *report != WitnessReport::Absent || !self.writer.has_failed);
        for page in split_pages(reports.collect()) {
            let (receivers, delivery) = (PartySet::from_iter([peer]), select_page_delivery(&page));
            self.send_body(context, receivers, Body::WitnessReports(page), delivery);
        }
    }

    pub(super) fn handle_witness_reports(
        &mut self,
        context: &Context,
        peer: PartyId,
        reports: Vec<(WitnessReport, ValueName)>,
    ) {
        for (report, name) in reports {
            if let Some(inquiry) = self.inquiries.by_name.get_mut(&name) {
                inquiry.reports.insert(peer, (context.now, report));
                self.evaluate_inquiry(context, &name);
            }
        }
    }

    /// Asks t+1 peers about the new decisions, or all if the quorum has no spare party. An acceptance normally
    /// gets its witnesses from the votes in transit.
    pub(super) fn start_inquiries(&mut self, context: &mut Context) {
        let mut names = std::mem::take(&mut self.inquiries.new_names);
        let repeat_at = context.now + PULL_INTERVAL;
        (self.inquiries.schedule).extend(names.iter().map(|name| (repeat_at, name.clone())));
        let mut holders = PartySet::default();
        names.retain(|name| {
            let (deciders, _) =
                self.list_known_witnesses(&name.0, &self.inquiries.by_name[name].value);
            holders = holders | deciders;
            !deciders.is_empty()
        });
        if names.is_empty() {
            return;
        }
        let peers = context.responsive_peers | self.catch_up.streams.get_unread_peers();
        let candidates = peers - holders - self.list_damaged_parties(context.party);
        let receivers = match candidates.len() < self.quorums.vote_count {
            true => peers,
            false => PartySet::from_iter(
                (candidates.iter()).choose_multiple(&mut self.entropy, self.quorums.default_count),
            ),
        };
        self.send_witness_queries(context, receivers, names);
    }

    /// Evaluates the due inquiries, and repeats at all peers those that remain.
    pub(super) fn poll_inquiry_timers(&mut self, context: &mut Context) {
        let mut names = Vec::new();
        while names.len() < MAX_REPEATED_QUERIES_PER_TICK
            && (self.inquiries.schedule.first()).is_some_and(|(time, _)| *time <= context.now)
            && let Some((_, name)) = self.inquiries.schedule.pop_first()
        {
            self.evaluate_inquiry(context, &name);
            let is_open =
                self.has_deferred_acceptance(&name.0, &self.inquiries.by_name[&name].value);
            match self.inquiries.by_name.get_mut(&name).filter(|_| is_open) {
                Some(inquiry) => {
                    // The timeout runs only while a quorum can answer.
                    let has_quorum =
                        context.get_responsive_parties().len() >= self.quorums.vote_count;
                    inquiry.broadcast_at =
                        has_quorum.then(|| inquiry.broadcast_at.unwrap_or(context.now));
                    (self.inquiries.schedule).insert((context.now + PULL_INTERVAL, name.clone()));
                    names.push(name);
                }
                None => _ = self.inquiries.by_name.remove(&name),
            }
        }
        let receivers = context.responsive_peers;
        self.send_witness_queries(context, receivers, names);
    }

    fn open_inquiry(&mut self, key: &RegisterKey, value: &Bytes) -> &mut Inquiry {
        let (name, inquiries) = (
            (key.clone(), Digest::from_bytes(value)),
            &mut self.inquiries,
        );
        inquiries.by_name.entry(name).or_insert_with_key(|name| {
            inquiries.new_names.push(name.clone());
            Inquiry {
                value: value.clone(),
                is_plausible: false,
                broadcast_at: None,
                reports: BTreeMap::new(),
            }
        })
    }

    fn send_witness_queries(&self, context: &mut Context, receivers: PartySet, names: ValueNames) {
        for page in split_pages(names) {
            let delivery = select_page_delivery(&page);
            self.send_body(context, receivers, Body::WitnessQuery(page), delivery);
        }
    }

    fn build_witness_report(&self, (key, digest): &ValueName) -> WitnessReport {
        let is_named = |value: &Bytes| Digest::from_bytes(value) == *digest;
        match self.log.find_outcome(key) {
            Some(entry)
                if matches!(entry.subject, Subject::Register(_)) && is_named(&entry.value) =>
            {
                WitnessReport::Decided
            }
            Some(_) => WitnessReport::Contradicted,
            None if self.find_accepted_value(key).is_some_and(is_named) => WitnessReport::Accepted,
            None if self.is_source && !self.is_copy => WitnessReport::Absent,
            None => WitnessReport::Damaged,
        }
    }

    fn find_accepted_value(&self, key: &RegisterKey) -> Option<&Bytes> {
        self.open_registers
            .get(key)?
            .instance
            .vote
            .get_accepted_value()
    }

    fn has_enough_witnesses(
        &self,
        name: &ValueName,
        value: &Bytes,
        damaged_parties: PartySet,
    ) -> bool {
        let (mut deciders, mut acceptors) = self.list_known_witnesses(&name.0, value);
        let reports =
            (self.inquiries.by_name.get(name).into_iter()).flat_map(|inquiry| &inquiry.reports);
        for (&peer, (_, report)) in reports {
            match report {
                WitnessReport::Decided => _ = deciders.insert(peer),
                WitnessReport::Accepted => _ = acceptors.insert(peer),
                _ => {}
            }
        }
        deciders.len() >= self.quorums.default_count
            || (deciders | acceptors | damaged_parties).len() >= self.quorums.vote_count
    }

    /// Releases the statements of the inquiry `name` if its reports permit that.
    fn evaluate_inquiry(&mut self, context: &Context, name: &ValueName) {
        let (key, inquiry) = (&name.0, &self.inquiries.by_name[name]);
        let value = inquiry.value.clone();
        if !self.has_deferred_acceptance(key, &value) {
            return;
        }
        let lifetime = scale_timeout(ANNOUNCEMENT_LIFETIME, context.peers.len() + 1);
        let (reporters, mut reports): (Vec<_>, Vec<_>) = (inquiry.reports.iter())
            .filter(|(_, (time, _))| context.now - *time <= lifetime)
            .map(|(&peer, &(_, report))| (peer, report))
            .unzip();
        reports.push(self.build_witness_report(name));
        let is_witness =
            |report: &&_| matches!(report, WitnessReport::Decided | WitnessReport::Accepted);
        // A party that falls silent for a moment must not let the word of one peer count.
        let has_all_reports = reports.iter().filter(is_witness).count() > 1
            && (context.responsive_peers - PartySet::from_iter(reporters)).is_empty();
        let timeout = scale_timeout(WITNESS_TIMEOUT, context.peers.len() + 1);
        let has_timed_out =
            (inquiry.broadcast_at).is_some_and(|time| context.now - time >= timeout);
        if self.has_enough_witnesses(name, &value, self.list_lost_witnesses(context.party))
            || (inquiry.is_plausible
                && (has_all_reports || has_timed_out)
                && is_claim_unrefuted(&self.quorums, &reports))
        {
            self.release_statements(key, &value, true);
        }
    }
}
