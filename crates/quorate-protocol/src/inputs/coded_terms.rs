//! Joins the stored piece of a coded input with its header, and opens them as the term of a sum.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::bundle::BundleError;
use quorate_api::coded_input::CodedParty;
use quorate_transfer::content::Content;
use quorate_types::ids::Digest;

use super::{Consumer, InputOutput, InputRequest};
use crate::context::Context;

/// A new input is added to its sum within this many further ones.
const MAX_KEPT_HEADER_COUNT: usize = 512;

pub(super) struct CodedTerms {
    pub party: Arc<CodedParty>,
    /// By header, the requests that wait for it, each with the name and the content of the piece.
    loads: BTreeMap<Digest, Vec<(InputRequest, Digest, Bytes)>>,
    /// The headers that were decoded last, and have not been used.
    kept_headers: VecDeque<(Digest, Bytes)>,
}

impl CodedTerms {
    pub(super) fn new(party: Arc<CodedParty>) -> Self {
        Self {
            party,
            loads: BTreeMap::new(),
            kept_headers: VecDeque::new(),
        }
    }

    /// Saves the second read of a header that has just been decoded.
    pub(super) fn keep_header(&mut self, digest: Digest, header: Bytes) {
        self.kept_headers.push_front((digest, header));
        self.kept_headers.truncate(MAX_KEPT_HEADER_COUNT);
    }

    /// Reads `header`, which is too large to keep for every input.
    pub(super) fn load_header(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        header: Digest,
        load: (InputRequest, Digest, Bytes),
    ) {
        let priority = load.0.priority;
        self.loads.entry(header).or_default().push(load);
        let index = (self.kept_headers.iter()).position(|(digest, _)| *digest == header);
        match index.and_then(|index| self.kept_headers.remove(index)) {
            Some((_, data)) => self.handle_blob(context, header, &data),
            None => content.load_blob(context, header, priority),
        }
    }

    /// Drops the requests that `is_kept` rejects, given their header.
    pub(super) fn retain_requests(&mut self, is_kept: impl Fn(Digest, Consumer) -> bool) {
        self.loads.retain(|&header, loads| {
            loads.retain(|(request, ..)| is_kept(header, request.consumer));
            !loads.is_empty()
        });
    }

    pub(super) fn handle_blob(&mut self, context: &mut Context, digest: Digest, header: &Bytes) {
        for (request, name, piece) in self.loads.remove(&digest).unwrap_or_default() {
            let (party, header) = (self.party.clone(), header.clone());
            context.outbox.spawn_task(request.priority, move || {
                let open_term = || party.open_term(digest, &header, &piece);
                // One failure may be a fault in memory, and the verdict on the piece releases it.
                match open_term() {
                    Ok(term) => InputOutput::CodedTerm(request.consumer, term),
                    Err(BundleError::WrongParts)
                        if open_term().is_err() && Digest::from_bytes(&piece) == name =>
                    {
                        InputOutput::WrongPiece(digest, request)
                    }
                    Err(error) => InputOutput::Unopened(request, error),
                }
            });
        }
    }
}
