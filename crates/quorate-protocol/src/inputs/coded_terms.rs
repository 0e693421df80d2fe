//! Joins the stored piece of a coded input with its header, and opens them as the term of a sum.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::bundle::BundleError;
use quorate_api::coded_input::CodedParty;
use quorate_transfer::content::Content;
use quorate_types::ids::Digest;

use super::{Consumer, InputOutput, InputRequest};
use crate::context::Context;

pub(super) struct CodedTerms {
    pub party: Arc<CodedParty>,
    /// By header, the requests that wait for it, each with the name and the content of the piece.
    loads: BTreeMap<Digest, Vec<(InputRequest, Digest, Bytes)>>,
}

impl CodedTerms {
    pub(super) fn new(party: Arc<CodedParty>) -> Self {
        Self {
            party,
            loads: BTreeMap::new(),
        }
    }

    /// Reads `header`, which is too large to keep for every input.
    pub(super) fn load_header(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        header: Digest,
        load: (InputRequest, Digest, Bytes),
    ) {
        content.load_blob(context, header, load.0.priority);
        self.loads.entry(header).or_default().push(load);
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
