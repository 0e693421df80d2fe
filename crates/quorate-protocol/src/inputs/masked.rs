//! This party's shares of masked inputs, with PRSS. Every party stores the same blobs.
//!
//! A bundle without parts is coded, and belongs to the store of pieces.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::coded_input::CodedParty;
use quorate_api::input_upload::ReceiverKeys;
use quorate_api::plan::BundleId;
use quorate_circuit::stage::InputId;
use quorate_transfer::content::Content;
use quorate_types::identity::Identity;
use quorate_types::ids::{BankId, Digest, PartyId, PlanDigest};
use quorate_types::roster::LiveRoster;
use quorate_types::time::Timestamp;

use super::opener::BundleOpener;
use super::retries::InputRetries;
use super::{
    BlobRanks, Consumer, DealtInputs, InputOutput, InputRequest, InputStore, RepairMessage,
    SavedInput,
};
use crate::context::Context;
use crate::directory::Directory;

struct InputLoad {
    opener: BundleOpener,
    request: InputRequest,
    /// The header and the part, with their data once it is loaded.
    blobs: [(Digest, Option<Bytes>); 2],
}

pub(crate) struct MaskedInputs {
    roster: LiveRoster,
    identity: Arc<Identity>,
    /// The requested input parts.
    loads: BTreeMap<(Consumer, InputId), InputLoad>,
    retries: InputRetries,
    pieces: DealtInputs,
}

impl MaskedInputs {
    pub(crate) fn new(roster: LiveRoster, identity: Arc<Identity>, party: Arc<CodedParty>) -> Self {
        Self {
            pieces: DealtInputs::with_pieces(roster.clone(), party),
            roster,
            identity,
            loads: BTreeMap::new(),
            retries: InputRetries::default(),
        }
    }
}

impl InputStore for MaskedInputs {
    fn get_receiver_keys(&self, party: PartyId) -> ReceiverKeys {
        ReceiverKeys::Masked(party, self.identity.clone())
    }

    fn load_input(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        input: &SavedInput,
        request: InputRequest,
    ) {
        let Some(part) = input.bundle.parts.get(request.input.part) else {
            return self.pieces.load_input(context, content, input, request);
        };
        let opener = BundleOpener {
            roster: self.roster.get_snapshot().clone(),
            identity: self.identity.clone(),
            party: context.party,
            bank: BankId::from_index(request.input.source.get_party()),
            job: input.job,
        };
        let blobs = [input.bundle.header.digest, part.digest].map(|digest| {
            content.load_blob(context, digest, request.priority);
            (digest, None)
        });
        (self.loads).insert(
            (request.consumer, request.input),
            InputLoad {
                opener,
                request,
                blobs,
            },
        );
    }

    fn take_due_retries(&mut self, now: Timestamp) -> Vec<InputRequest> {
        [
            self.retries.take_due_requests(now),
            self.pieces.take_due_retries(now),
        ]
        .concat()
    }

    fn cancel_requests(&mut self, consumer: Consumer) {
        self.loads.retain(|(other, _), _| *other != consumer);
        self.retries.cancel_requests(consumer);
        self.pieces.cancel_requests(consumer);
    }

    fn handle_run_ended(&mut self, plan: PlanDigest) {
        self.cancel_requests(Consumer::Engine(plan));
    }

    /// Opens the input parts that the blob `digest` completes.
    fn handle_blob(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        digest: Digest,
        data: &Bytes,
    ) {
        self.pieces.handle_blob(context, content, digest, data);
        self.loads.retain(|&(consumer, input), load| {
            for blob in load.blobs.iter_mut().filter(|blob| blob.0 == digest) {
                blob.1 = Some(data.clone());
            }
            let [(_, Some(header)), (_, Some(part))] = &load.blobs else {
                return true;
            };
            let (opener, header, part) = (load.opener.clone(), header.clone(), part.clone());
            let request = load.request;
            context.outbox.spawn_task(request.priority, move || {
                match opener.open_part(&header, input.part, part) {
                    Ok(shares) => InputOutput::Shares(consumer, input, shares),
                    Err(error) => InputOutput::Unopened(request, error),
                }
            });
            false
        });
    }

    fn handle_computed(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        output: InputOutput,
    ) {
        match output {
            InputOutput::Unopened(request, error) => {
                self.retries.add_request(context.now, request, &error)
            }
            output => self.pieces.handle_computed(context, content, output),
        }
    }

    fn get_own_shares(&mut self) -> Option<&mut DealtInputs> {
        Some(&mut self.pieces)
    }

    fn count_parts(&self, bundle: &BundleId) -> Option<usize> {
        match bundle.parts.len() {
            0 => self.pieces.count_parts(bundle),
            count => Some(count),
        }
    }

    fn list_share_blobs(&self, bundle: &BundleId) -> Option<Vec<Digest>> {
        (self.pieces.list_share_blobs(bundle)).or_else(|| bundle.parts.first().map(|_| Vec::new()))
    }

    fn handle_released(&mut self, context: &mut Context, content: &mut Content, digest: Digest) {
        self.pieces.handle_released(context, content, digest);
    }

    fn handle_message(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        peer: PartyId,
        message: RepairMessage,
    ) {
        self.pieces.handle_message(context, content, peer, message);
    }

    fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        self.pieces.handle_peer_returned(context, peer);
    }

    fn handle_tick(&mut self, context: &mut Context, content: &mut Content, directory: &Directory) {
        self.pieces.handle_tick(context, content, directory);
    }

    fn find_missing_shares(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        ranks: &BlobRanks,
    ) {
        self.pieces.find_missing_shares(context, content, ranks);
    }

    fn expedite_repair(&mut self, now: Timestamp, content: &Content) {
        self.pieces.expedite_repair(now, content);
    }

    fn is_unavailable(&self, header: Digest) -> bool {
        self.pieces.is_unavailable(header)
    }

    fn is_share_lost(&self, blob: Digest) -> bool {
        self.pieces.is_share_lost(blob)
    }

    fn restart_loss_proof(&mut self, header: Digest) {
        self.pieces.restart_loss_proof(header);
    }

    fn is_lost(&self, content: &Content, header: Digest) -> bool {
        self.pieces.is_lost(content, header)
    }
}
