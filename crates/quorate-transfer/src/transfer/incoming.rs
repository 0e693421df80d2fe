//! One bundle at a party that receives it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::transfer::timeouts::{EVIDENCE_LIFETIME, IDLE_LIFETIME, PARTIAL_LIFETIME};
use quorate_api::transfer::{Purpose, StorageOutcome, TransferId};
use quorate_types::ids::{ClientId, MemberId, PartyId};
use quorate_types::time::Timestamp;

use super::assembly::Assembly;

const MAX_UPSTREAM_COUNT: usize = 32;

/// The sender of a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Upstream {
    /// A client of the bank, with its request ID.
    Client(ClientId, u64),
    /// A party that forwards the bundle, which may be this one.
    Peer(PartyId),
}

/// The senders that share a link, and so a cap.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    Bank(MemberId),
    Peer(PartyId),
}

impl Upstream {
    pub(super) fn is_client(&self) -> bool {
        matches!(self, Self::Client(..))
    }

    pub(super) fn to_source(self) -> Source {
        match self {
            Self::Client(client, _) => Source::Bank(client.member),
            Self::Peer(party) => Source::Peer(party),
        }
    }
}

pub(super) enum Stage {
    Arriving(Assembly),
    /// A copy waits for its verification to start.
    Postponed(Bytes),
    /// A copy is being verified and written, or an upload split.
    Processing(Bytes),
    /// The sender has the upload.
    Forwarding,
    /// The payload is no longer in memory.
    Ended,
}

/// A copy to store, or an upload to forward.
pub(super) struct Incoming {
    pub size_bytes: u64,
    pub stage: Stage,
    /// With the time of each one's last range.
    pub upstreams: BTreeMap<Upstream, Timestamp>,
    pub has_successors: bool,
    /// The last announced period of the reports, and the time of the next.
    pub report_interval: Duration,
    pub report_at: Timestamp,
}

impl Incoming {
    pub(super) fn new(size_bytes: u64, report_interval: Duration) -> Self {
        Self {
            size_bytes,
            stage: Stage::Arriving(Assembly::new(size_bytes)),
            upstreams: BTreeMap::new(),
            has_successors: false,
            report_interval,
            report_at: Timestamp::default(),
        }
    }

    pub(super) fn get_received_bytes(&self) -> u64 {
        match &self.stage {
            Stage::Arriving(assembly) => assembly.get_received_bytes(),
            _ => self.size_bytes,
        }
    }

    pub(super) fn is_arriving(&self) -> bool {
        matches!(self.stage, Stage::Arriving(_))
    }

    pub(super) fn is_ended(&self) -> bool {
        matches!(self.stage, Stage::Ended)
    }

    pub(super) fn record_upstream(&mut self, now: Timestamp, upstream: Upstream) {
        if self.upstreams.insert(upstream, now).is_none()
            && self.upstreams.len() > MAX_UPSTREAM_COUNT
        {
            let others = (self.upstreams.iter()).filter(|(other, _)| **other != upstream);
            let oldest = others.min_by_key(|(_, time)| **time).map(|entry| *entry.0);
            self.upstreams.retain(|other, _| Some(*other) != oldest);
        }
    }

    /// Returns whether a sender is still present. A peer repeats its query, and a client has a connection.
    pub(super) fn has_sender(&self, now: Timestamp) -> bool {
        (self.upstreams.iter())
            .any(|(upstream, &time)| upstream.is_client() || now - time < EVIDENCE_LIFETIME)
    }
}

pub(super) struct Transfer {
    pub id: TransferId,
    pub copy: Option<Incoming>,
    pub upload: Option<Incoming>,
    /// This party's outcome, and those of the parties that it forwards to.
    pub outcomes: BTreeMap<PartyId, StorageOutcome>,
    /// The outcomes that the senders of the upload get with the next report.
    pub unreported_outcomes: Vec<(PartyId, StorageOutcome)>,
    pub contacted_at: Timestamp,
}

impl Transfer {
    pub(super) fn new(now: Timestamp, id: TransferId) -> Self {
        Self {
            id,
            copy: None,
            upload: None,
            outcomes: BTreeMap::new(),
            unreported_outcomes: Vec::new(),
            contacted_at: now,
        }
    }

    pub(super) fn get_incoming(&mut self, purpose: Purpose) -> &mut Option<Incoming> {
        match purpose {
            Purpose::Forward => &mut self.upload,
            _ => &mut self.copy,
        }
    }

    pub(super) fn count_receipts(&self) -> usize {
        self.outcomes.values().flatten().count()
    }

    pub(super) fn is_expired(&self, now: Timestamp) -> bool {
        let idle_time = now - self.contacted_at;
        let is_partial = |entry: &Incoming| entry.is_arriving() && entry.get_received_bytes() > 0;
        idle_time > PARTIAL_LIFETIME
            || (idle_time > IDLE_LIFETIME && !self.copy.iter().chain(&self.upload).any(is_partial))
    }
}
