//! Announces the removals that this party supports, with its signatures, and counts those of the peers.
//!
//! The connection proves who supports a removal, so no signature is verified here.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::time::Timestamp;

use super::certificate::{Certificate, SignedSupport};
use super::{EndTimes, RemovalKind};
use crate::register::Registers;
use crate::register::context::Context;
use crate::register::key::check_lengths;
use crate::register::log::Entry;
use crate::register::message::Body;
use quorate_component::peers::timeouts::ANNOUNCEMENT_LIFETIME;
use quorate_types::delivery::Delivery;

/// The most removals of one kind that a party supports at a time.
const MAX_SUPPORTED_COUNT: usize = 512;

/// One party's signatures, by the digest of the removal.
pub(in crate::register) type Signatures = BTreeMap<Digest, SignedSupport>;

#[derive(Default)]
pub(in crate::register) struct Support {
    /// The last announcement of each party's current incarnation, this party included, with its time.
    announcements: BTreeMap<(PartyId, RemovalKind), (Timestamp, Signatures)>,
}

impl Support {
    /// Replaces the previous announcement of `party` for the same kind.
    pub(in crate::register) fn record_announcement(
        &mut self,
        now: Timestamp,
        (party, kind): (PartyId, RemovalKind),
        signatures: Signatures,
    ) {
        if signatures.len() <= MAX_SUPPORTED_COUNT {
            self.announcements.insert((party, kind), (now, signatures));
        }
    }

    /// Stops counting the support of `party`, which has a new incarnation.
    pub(in crate::register) fn discard_party(&mut self, party: PartyId) {
        self.announcements.retain(|(other, _), _| *other != party);
    }

    /// Returns the current signatures on the removal `digest`.
    fn collect_signatures(&self, now: Timestamp, digest: Digest) -> Certificate {
        let signatures = (self.announcements.iter())
            .filter(|(_, (time, _))| now - *time <= ANNOUNCEMENT_LIFETIME)
            .filter_map(|(&(party, _), (_, signatures))| Some((party, *signatures.get(&digest)?)));
        Certificate(signatures.collect())
    }
}

impl Registers {
    /// Supports replacing each group with its tombstone or archive entry, and replaces those that have
    /// enough support. The caller repeats the call while it supports any.
    ///
    /// No register of such a group is decided again. A tombstone also replaces an archive entry.
    pub fn support_group_removals(
        &mut self,
        context: &mut Context,
        kind: RemovalKind,
        groups: impl IntoIterator<Item = (Bytes, Bytes)>,
    ) {
        let entries = groups.into_iter().filter_map(|(group, value)| {
            check_lengths(&group, &value)
                .inspect_err(|error| tracing::warn!(%error, ?kind, "a removal was refused"))
                .ok()?;
            Some(kind.build_entry(group, value))
        });
        self.support_removals(context, kind, entries);
    }

    pub(in crate::register) fn support_removals(
        &mut self,
        context: &mut Context,
        kind: RemovalKind,
        entries: impl IntoIterator<Item = Entry>,
    ) {
        let entries = (entries.into_iter())
            .filter(|entry| !self.log.is_settled(&entry.subject))
            .filter_map(|entry| Some((self.removals.describe_entry(&entry)?, entry)))
            .filter(|(statement, entry)| {
                !self.seal.are_removals_paused
                    || !(self.list_claimed_times(&entry.subject, statement.digest)).is_empty()
            });
        let entries = Vec::from_iter(entries.take(MAX_SUPPORTED_COUNT));
        let removals = &mut self.removals;
        let key = (context.party, kind);
        let (_, previous) = (removals.support.announcements.remove(&key)).unwrap_or_default();
        if entries.is_empty() {
            return;
        }
        let signatures = Signatures::from_iter(entries.iter().map(|&(statement, _)| {
            let signature = (previous.get(&statement.digest).copied())
                .filter(|signature| signature.ended_at == statement.ended_at)
                .unwrap_or_else(|| removals.sign_statement(&removals.identity, statement));
            (statement.digest, signature)
        }));
        (removals.support).record_announcement(context.now, key, signatures.clone());
        let body = Body::Support(kind, signatures);
        let receivers = context.responsive_peers;
        self.send_body(context, receivers, body, Delivery::Control);
        for (statement, entry) in entries {
            let holders = self.list_claimed_times(&entry.subject, statement.digest);
            self.apply_if_supported(context.now, entry, statement.digest, holders);
        }
    }

    /// Applies `entry` if its supporters and `holders` are enough.
    pub(super) fn apply_if_supported(
        &mut self,
        now: Timestamp,
        entry: Entry,
        digest: Digest,
        holders: EndTimes,
    ) {
        let certificate = self.removals.support.collect_signatures(now, digest);
        let mut times = certificate.list_end_times();
        times.extend(holders);
        let required_count = self.removals.get_required_count(&entry.subject);
        if times.len() >= required_count {
            self.apply_removal(entry, times, certificate.encode_signatures(required_count));
        }
    }
}
