//! Passes snapshots to the parties that lack them, if too few have one for a recovery of shares.
//!
//! Under PRSS a snapshot has only opened values, and is the same at all parties, so one copy gives each its shares.
//! With dealt randomness it has the party's own shares, and is never sent.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_component::peers::timeouts::BACKLOG_FETCH_TIMEOUT;
use quorate_component::storage::{BlobName, ReadError, ReadResult};
use quorate_engine::engine::list_snapshot_names;
use quorate_types::delivery::{Delivery, TrafficClass};
use quorate_types::ids::{PartyId, PartySet, PlanDigest};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::action::Action;
use crate::context::Context;

/// A file is sent in pieces of this size.
const PIECE_SIZE_BYTES: usize = 1 << 20;
/// Bounds the memory that one peer's answer takes.
const MAX_FILE_BYTES: usize = 256 << 20;

/// A message about the snapshot of a result of a release up to 0.3.0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotMessage {
    /// Asks for both files of this plan.
    Query(PlanDigest),
    /// A part of the file with this name: the file's size, the offset and the data. A missing file is empty.
    Piece(PlanDigest, usize, usize, Bytes),
}

#[derive(Default)]
struct PartialFile {
    size_bytes: Option<usize>,
    /// By offset.
    pieces: BTreeMap<usize, Bytes>,
}

impl PartialFile {
    fn is_whole(&self) -> bool {
        self.size_bytes == Some(self.pieces.values().map(Bytes::len).sum())
    }
}

/// The answers to one query.
pub(super) struct Download {
    expires_at: Timestamp,
    files: BTreeMap<(PartyId, PlanDigest), PartialFile>,
}

impl Download {
    /// Asks all responsive peers for the snapshot of `plan`.
    pub(super) fn start_download(context: &mut Context, plan: PlanDigest) -> Self {
        let (peers, message) = (context.responsive_peers, SnapshotMessage::Query(plan));
        (context.outbox).send_message(peers, message.into(), Delivery::Control);
        let keys =
            (peers.iter()).flat_map(|peer| list_snapshot_names(plan).map(|name| (peer, name)));
        Self {
            expires_at: context.now + BACKLOG_FETCH_TIMEOUT,
            files: keys.map(|key| (key, Default::default())).collect(),
        }
    }

    pub(super) fn add_piece(
        &mut self,
        key: (PartyId, PlanDigest),
        (size_bytes, offset): (usize, usize),
        data: Bytes,
    ) {
        if let Some(file) = self.files.get_mut(&key)
            && *file.size_bytes.get_or_insert(size_bytes) == size_bytes
            && (offset < size_bytes && size_bytes <= MAX_FILE_BYTES)
            && (offset.is_multiple_of(PIECE_SIZE_BYTES) && data.len() <= PIECE_SIZE_BYTES)
        {
            file.pieces.insert(offset, data);
        }
    }

    /// Returns the unverified files that exist, once no responsive peer has more to send.
    pub(super) fn poll_files(&self, context: &Context) -> Option<Vec<Bytes>> {
        let has_ended = context.now >= self.expires_at
            || (self.files.iter()).all(|((peer, _), file)| {
                file.is_whole() || !context.responsive_peers.contains(*peer)
            });
        let files = (self.files.values()).filter(|file| file.is_whole() && !file.pieces.is_empty());
        let join_pieces = |file: &PartialFile| file.pieces.values().flatten().copied().collect();
        has_ended.then(|| files.map(join_pieces).collect())
    }
}

/// By name, the peers that wait for the read of a file.
#[derive(Default)]
pub(super) struct Uploads(BTreeMap<PlanDigest, PartySet>);

impl Uploads {
    /// Sends `peer` the files of `plan` if `is_sendable`, and otherwise empty ones.
    pub(super) fn handle_query(
        &mut self,
        context: &mut Context,
        (peer, plan): (PartyId, PlanDigest),
        is_sendable: bool,
    ) {
        for name in list_snapshot_names(plan) {
            if !is_sendable {
                send_file(context, PartySet::from_iter([peer]), name, &Bytes::new());
                continue;
            }
            let peers = self.0.entry(name).or_default();
            if peers.is_empty() {
                (context.outbox).push_action(Action::ReadBlob(BlobName::Checkpoint(name)));
            }
            peers.insert(peer);
        }
    }

    /// Returns whether a peer has waited for the file. After a failed read it asks again.
    pub(super) fn handle_read(
        &mut self,
        context: &mut Context,
        name: PlanDigest,
        result: &ReadResult,
    ) -> bool {
        let Some(peers) = self.0.remove(&name) else {
            return false;
        };
        if !matches!(result, Err(ReadError::Failed(_))) {
            send_file(context, peers, name, &result.clone().unwrap_or_default());
        }
        true
    }
}

fn send_file(context: &mut Context, peers: PartySet, name: PlanDigest, file: &Bytes) {
    let delivery = match file.is_empty() {
        true => Delivery::Control,
        false => Delivery::Bulk {
            class: TrafficClass::Repair,
            priority: 0,
            tag: None,
        },
    };
    for offset in (0..file.len().max(1)).step_by(PIECE_SIZE_BYTES) {
        let data = file.slice(offset..file.len().min(offset + PIECE_SIZE_BYTES));
        let message = SnapshotMessage::Piece(name, file.len(), offset, data);
        context.outbox.send_message(peers, message.into(), delivery);
    }
}
