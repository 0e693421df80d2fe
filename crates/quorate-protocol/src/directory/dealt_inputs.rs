//! This party's explicit shares of inputs, with dealt randomness.
//!
//! A slot names only the header of such an input, which is replicated like any blob. The header
//! names this party's corrections, which no other party has; `share_repair` restores them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_circuit::stage::InputId;
use serde::{Deserialize, Serialize};

use super::Directory;
use super::share_repair::{ShareRepair, compute_piece};
use super::task::{Computed, spawn_task};
use crate::content::Content;
use crate::context::Context;
use crate::dealing::{DealtHeader, DealtPart, PairwiseKeys};
use crate::evaluation::InputShares;
use crate::ids::{Digest, PartyId, PartySet};
use crate::time::Timestamp;

const SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// Each scan keeps the corrections of all referenced headers for this long.
pub(super) const PIN_DURATION: Duration = Duration::from_secs(5);
/// The priority of work that no running job waits for.
pub(super) const BACKGROUND_PRIORITY: u64 = u64::MAX;

/// Names one sharing: a part of the input with this header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartId {
    pub(super) header: Digest,
    pub(super) index: usize,
}

/// What waits for this party's share of a part.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reader {
    /// The engine, for this plan.
    Engine(Digest, InputId),
    /// A peer that repairs its own share from these helpers.
    Peer(PartyId, PartySet),
}

pub(super) struct DealtInputs {
    pub(super) keys: Arc<PairwiseKeys>,
    /// The parts of each referenced header, or `None` while it loads.
    headers: BTreeMap<Digest, Option<Vec<DealtPart>>>,
    /// The readers of each part, with their priorities.
    readers: BTreeMap<PartId, BTreeMap<Reader, u64>>,
    next_scan_at: Timestamp,
    pub(super) repair: ShareRepair,
}

impl DealtInputs {
    pub(super) fn new(keys: PairwiseKeys) -> Self {
        Self {
            repair: ShareRepair::new(keys.parameters),
            keys: Arc::new(keys),
            headers: BTreeMap::new(),
            readers: BTreeMap::new(),
            next_scan_at: Timestamp::default(),
        }
    }

    pub(super) fn get_part(&self, id: PartId) -> Option<DealtPart> {
        self.headers
            .get(&id.header)?
            .as_ref()?
            .get(id.index)
            .copied()
    }

    pub(super) fn has_share(&self, content: &Content, id: PartId) -> bool {
        let part = self.get_part(id);
        part.is_some_and(|part| {
            part.correction
                .is_none_or(|digest| content.is_durable(digest))
        })
    }

    /// Returns whether a stored header has not been read yet, so that its corrections are unpinned.
    pub(super) fn is_loading(&self, content: &Content) -> bool {
        (self.headers.iter()).any(|(digest, parts)| parts.is_none() && content.is_durable(*digest))
    }

    /// Passes the share of a part to `reader` as soon as this party has it.
    pub(super) fn read_share(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: PartId,
        reader: Reader,
        priority: u64,
    ) {
        self.readers.entry(id).or_default().insert(reader, priority);
        if self.get_part(id).is_none() {
            self.headers.entry(id.header).or_default();
            content.load_blob(context, id.header, priority);
        }
        self.start_read(context, content, id);
    }

    pub(super) fn remove_readers(&mut self, plan: Digest) {
        self.readers.retain(|_, readers| {
            readers
                .retain(|reader, _| !matches!(reader, Reader::Engine(other, _) if *other == plan));
            !readers.is_empty()
        });
    }

    /// Handles a loaded blob, which may be a header or a correction.
    pub(super) fn handle_blob(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        digest: Digest,
        data: &Bytes,
    ) {
        let mut ids: Vec<_> = self.readers.keys().copied().collect();
        // The parts are cached, so a corrupted read is left for the next scan to repeat.
        if let Some(parts @ None) = self.headers.get_mut(&digest)
            && Digest::from_bytes(data) == digest
        {
            let decoded = DealtHeader::decode_parts(data, self.keys.parameters, context.party);
            *parts = Some(decoded.unwrap_or_else(|error| {
                tracing::error!(%digest, %error, "an input header does not decode");
                Vec::new()
            }));
            for id in ids.extract_if(.., |id| id.header == digest) {
                self.start_read(context, content, id);
            }
        }
        for id in ids {
            if let Some(part) = self
                .get_part(id)
                .filter(|part| part.correction == Some(digest))
            {
                self.serve_readers(context, id, part, Some(data.clone()));
            }
        }
    }

    fn start_read(&mut self, context: &mut Context, content: &mut Content, id: PartId) {
        let Some(part) = self.get_part(id) else {
            return;
        };
        match part.correction {
            Some(digest) => content.load_private_blob(context, digest),
            None => self.serve_readers(context, id, part, None),
        }
    }

    fn serve_readers(
        &mut self,
        context: &mut Context,
        id: PartId,
        part: DealtPart,
        correction: Option<Bytes>,
    ) {
        for (reader, priority) in self.readers.remove(&id).unwrap_or_default() {
            let (keys, correction) = (self.keys.clone(), correction.clone());
            spawn_task(context, priority, move || {
                let share = part.decrypt_share(&keys, correction.as_deref());
                match reader {
                    Reader::Engine(plan, input) => {
                        Computed::Input(plan, input, Ok(InputShares::from_explicit(share)))
                    }
                    Reader::Peer(receiver, helpers) => {
                        compute_piece(&keys, id, &share, receiver, helpers)
                    }
                }
            });
        }
    }
}

impl Directory {
    /// Follows the headers that the jobs reference, pins their corrections, and repairs those that
    /// a job may still read.
    pub(super) fn advance_dealt_inputs(&mut self, context: &mut Context) {
        if self
            .dealt_inputs
            .as_ref()
            .is_some_and(|inputs| context.now >= inputs.next_scan_at)
        {
            self.scan_headers(context);
        }
        if let Some(inputs) = &mut self.dealt_inputs {
            inputs.repair.handle_tick(context);
        }
    }

    fn scan_headers(&mut self, context: &mut Context) {
        let (mut referenced, mut needed) = (BTreeSet::new(), BTreeSet::new());
        for (id, job) in &self.jobs {
            referenced.extend(job.iter_input_blobs());
            // The next occurrence of a series may carry the inputs forward.
            let successor = id.get_successor().and_then(|id| self.jobs.get(&id));
            if [Some(job), successor]
                .into_iter()
                .flatten()
                .any(|job| job.ended_at.is_none())
            {
                needed.extend(job.iter_input_blobs());
            }
        }
        let Some(inputs) = &mut self.dealt_inputs else {
            return;
        };
        inputs.next_scan_at = context.now + SCAN_INTERVAL;
        inputs
            .headers
            .retain(|digest, _| referenced.contains(digest));
        inputs
            .readers
            .retain(|id, _| referenced.contains(&id.header));
        let mut missing_parts = BTreeMap::new();
        for header in referenced {
            let Some(parts) = inputs.headers.entry(header).or_default() else {
                self.content.load_blob(context, header, BACKGROUND_PRIORITY);
                continue;
            };
            for (index, part) in parts.iter().enumerate() {
                let (Some(digest), id) = (part.correction, PartId { header, index }) else {
                    continue;
                };
                self.content
                    .pin_blob(digest, context.get_wall_time() + PIN_DURATION);
                let readers = inputs.readers.get(&id).into_iter().flatten();
                let priority = readers.map(|(_, &priority)| priority).min();
                if !self.content.is_stored(digest)
                    && (priority.is_some() || needed.contains(&header))
                {
                    missing_parts.insert(id, (*part, priority.unwrap_or(BACKGROUND_PRIORITY)));
                }
            }
        }
        inputs.repair.set_missing_parts(context, missing_parts);
    }
}
