//! One bundle at its sender.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::message::{ForwardingStatus, StorageOutcome, TransferId};
use super::stream::Stream;

/// What a [`super::Sender`] has of a bundle, and so how it may send it.
#[derive(Clone)]
pub enum Payloads {
    /// An upload that only this gateway gets.
    Upload(PartyId, Bytes),
    /// One copy for all parties or one for each, and the upload that a relay may get in their place.
    Copies(Vec<Bytes>, Option<Bytes>),
}

/// The party that forwards an upload now.
pub(super) struct Delegation {
    pub party: PartyId,
    pub status: ForwardingStatus,
    /// When its last report showed progress.
    pub progressed_at: Timestamp,
}

pub(super) struct Outgoing {
    pub id: TransferId,
    /// What a gateway or relay gets.
    pub upload: Option<Bytes>,
    /// One for all parties or one for each. Without any, the upload stays with its gateway.
    pub copies: Vec<Bytes>,
    /// The receivers that have no outcome.
    pub pending_parties: PartySet,
    /// How many further receipts save the bundle.
    pub missing_count: usize,
    pub has_refusal: bool,
    pub copy_streams: BTreeMap<PartyId, Stream>,
    /// The keys of `copy_streams`, and those of them with granted bytes to send.
    pub opened_parties: PartySet,
    pub sendable_parties: PartySet,
    /// Whether the copies leave from this sender.
    pub is_direct: bool,
    /// Whether they may leave without grants, if their receivers have little else to wait for.
    pub is_prompt: bool,
    pub upload_streams: BTreeMap<PartyId, Stream>,
    pub delegation: Option<Delegation>,
    /// How many relays have failed.
    pub failure_count: u32,
    /// Until this time later uploads go first, because a relay that is only frozen completes this one.
    pub deferred_until: Timestamp,
    /// When the outcomes decided the attempt.
    pub ended_at: Option<Timestamp>,
    pub is_leaving: bool,
}

impl Outgoing {
    pub(super) fn new(
        now: Timestamp,
        id: TransferId,
        payloads: Payloads,
        (receivers, required_count): (PartySet, usize),
        is_prompt: bool,
    ) -> Self {
        let (upload, copies, gateway) = match payloads {
            Payloads::Upload(gateway, upload) => (Some(upload), Vec::new(), Some(gateway)),
            Payloads::Copies(copies, upload) => (upload, copies, None),
        };
        let mut transfer = Self {
            id,
            upload,
            copies,
            pending_parties: receivers,
            missing_count: required_count,
            has_refusal: false,
            copy_streams: BTreeMap::new(),
            opened_parties: PartySet::default(),
            sendable_parties: PartySet::default(),
            is_direct: false,
            is_prompt,
            upload_streams: BTreeMap::new(),
            delegation: None,
            failure_count: 0,
            deferred_until: Timestamp::default(),
            ended_at: None,
            is_leaving: false,
        };
        if let Some(party) = gateway {
            transfer.delegate_upload(now, party, 0);
        }
        transfer
    }

    /// Makes `party` forward the upload. A new stream sends `unscheduled_bytes` without a grant.
    pub(super) fn delegate_upload(
        &mut self,
        now: Timestamp,
        party: PartyId,
        unscheduled_bytes: u64,
    ) {
        let upload = self.upload.clone().unwrap_or_default();
        let open_stream = || Stream::new(now, upload, super::Purpose::Forward, unscheduled_bytes);
        self.upload_streams.entry(party).or_insert_with(open_stream);
        self.delegation = Some(Delegation {
            party,
            status: ForwardingStatus {
                can_forward: true,
                ..ForwardingStatus::default()
            },
            progressed_at: now,
        });
    }

    /// Returns the stream to the party that forwards the upload.
    pub(super) fn get_upload_stream(&self) -> Option<(PartyId, &Stream)> {
        let party = self.delegation.as_ref()?.party;
        Some((party, self.upload_streams.get(&party)?))
    }

    pub(super) fn get_copy(&self, party: PartyId) -> &Bytes {
        &self.copies[party.to_index() % self.copies.len()]
    }

    pub(super) fn get_total_bytes(&self) -> u64 {
        self.copies.iter().map(|copy| copy.len() as u64).sum()
    }

    /// Returns the bytes of its copy that `party` has not confirmed.
    pub(super) fn get_missing_bytes(&self, party: PartyId) -> u64 {
        let stream = self.copy_streams.get(&party);
        self.get_copy(party).len() as u64 - stream.map_or(0, |stream| stream.confirmed_bytes)
    }

    /// Returns the fewest bytes that can complete the quorum as copies.
    pub(super) fn count_needed_bytes(&self) -> u64 {
        let parties = self.pending_parties.iter();
        let mut sizes = Vec::from_iter(parties.map(|party| self.get_missing_bytes(party)));
        sizes.sort_unstable();
        sizes.iter().take(self.missing_count).sum()
    }

    /// Returns the confirmed fraction of what has to cross the sender's link.
    pub(super) fn get_progress(&self) -> f64 {
        if self.missing_count == 0 {
            return 1.0;
        }
        if !self.is_direct {
            let sizes = self.upload_streams.values();
            let confirmed_bytes = sizes.map(|stream| stream.confirmed_bytes).max();
            let size_bytes = self.upload.as_ref().map_or(1, Bytes::len);
            return confirmed_bytes.unwrap_or(0) as f64 / size_bytes as f64;
        }
        let parties = self.pending_parties.iter();
        let missing_bytes: u64 = parties.map(|party| self.get_missing_bytes(party)).sum();
        let copy_count = self.opened_parties.len().max(self.pending_parties.len());
        let mean_bytes = self.get_total_bytes() as f64 / self.copies.len() as f64;
        (1.0 - missing_bytes as f64 / (mean_bytes * copy_count as f64).max(1.0)).max(0.0)
    }

    /// Returns whether all bytes that the quorum needs have been sent, and no relay keeps them waiting.
    pub(super) fn has_sent_enough(&self) -> bool {
        if let Some(((_, stream), delegation)) =
            self.get_upload_stream().zip(self.delegation.as_ref())
        {
            return stream.get_unsent_bytes() == 0 && delegation.status.is_leaving;
        }
        let streams = self.copy_streams.values();
        streams
            .filter(|stream| stream.get_unsent_bytes() == 0)
            .count()
            >= self.missing_count
    }

    /// Returns whether `outcome` is the first of `party`.
    pub(super) fn record_outcome(&mut self, party: PartyId, outcome: &StorageOutcome) -> bool {
        if !self.pending_parties.contains(party) {
            return false;
        }
        self.pending_parties = self.pending_parties.without_party(party);
        self.missing_count = (self.missing_count).saturating_sub(outcome.is_ok().into());
        self.has_refusal |= outcome.is_err();
        true
    }
}
