//! This party's shares of masked inputs, with PRSS. Every party stores the same blobs.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::input_upload::ReceiverKeys;
use quorate_circuit::stage::InputId;
use quorate_transfer::content::Content;
use quorate_types::identity::Identity;
use quorate_types::ids::{BankId, Digest, PartyId, PlanDigest};
use quorate_types::roster::LiveRoster;
use quorate_types::time::Timestamp;

use super::opener::BundleOpener;
use super::retries::InputRetries;
use super::{Consumer, InputOutput, InputRequest, InputStore, SavedInput};
use crate::context::Context;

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
}

impl MaskedInputs {
    pub(crate) fn new(roster: LiveRoster, identity: Arc<Identity>) -> Self {
        Self {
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
            return;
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
        self.retries.take_due_requests(now)
    }

    fn cancel_requests(&mut self, consumer: Consumer) {
        self.loads.retain(|(other, _), _| *other != consumer);
        self.retries.cancel_requests(consumer);
    }

    fn handle_run_ended(&mut self, plan: PlanDigest) {
        self.cancel_requests(Consumer::Engine(plan));
    }

    /// Opens the input parts that the blob `digest` completes.
    fn handle_blob(
        &mut self,
        context: &mut Context,
        _: &mut Content,
        digest: Digest,
        data: &Bytes,
    ) {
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

    fn handle_computed(&mut self, context: &mut Context, _: &mut Content, output: InputOutput) {
        if let InputOutput::Unopened(request, error) = output {
            self.retries.add_request(context.now, request, &error)
        }
    }
}
