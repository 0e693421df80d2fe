//! Passes each call to the store of this epoch's own inputs, or to that of the reshared ones.

use bytes::Bytes;
use quorate_api::input_upload::ReceiverKeys;
use quorate_api::plan::BundleId;
use quorate_transfer::content::Content;
use quorate_types::ids::{Digest, PartyId, PlanDigest};
use quorate_types::time::Timestamp;

use super::ResharedInputs;
use super::queue::MoveState;
use crate::context::Context;
use crate::directory::Directory;
use crate::inputs::share_repair::RepairOutput;
use crate::inputs::{
    BlobRanks, Consumer, DealtInputs, InputOutput, InputRequest, InputStore, RepairMessage,
    SavedInput,
};

impl ResharedInputs {
    fn select_store(&self, header: Digest) -> &dyn InputStore {
        match self.replacements.contains_key(&header) {
            true => &self.shares,
            false => &*self.own_inputs,
        }
    }

    fn select_store_mut(&mut self, header: Option<Digest>) -> &mut dyn InputStore {
        match header.is_some_and(|header| self.replacements.contains_key(&header)) {
            true => &mut self.shares,
            false => &mut *self.own_inputs,
        }
    }

    fn list_stores_mut(&mut self) -> [&mut dyn InputStore; 2] {
        [&mut *self.own_inputs, &mut self.shares]
    }
}

impl InputStore for ResharedInputs {
    fn get_reshared(&self) -> Option<&ResharedInputs> {
        Some(self)
    }

    fn get_reshared_mut(&mut self) -> Option<&mut ResharedInputs> {
        Some(self)
    }

    fn get_own_shares(&mut self) -> Option<&mut DealtInputs> {
        self.own_inputs.get_own_shares()
    }

    fn get_receiver_keys(&self, party: PartyId) -> ReceiverKeys {
        self.own_inputs.get_receiver_keys(party)
    }

    fn count_parts(&self, bundle: &BundleId) -> Option<usize> {
        let header = bundle.header.digest;
        (!self.unmoved_headers.contains(&header))
            .then(|| self.select_store(header).count_parts(bundle))?
    }

    fn load_input(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        input: &SavedInput,
        request: InputRequest,
    ) {
        let header = input.bundle.header.digest;
        // A party that recovers its log may not know yet that the input is inherited.
        if !self.replacements.contains_key(&header) && !content.is_stored(header) {
            (self.waiting_loads.entry(header).or_default())
                .insert((request.consumer, request.input), (input.clone(), request));
        }
        if self.replacements.contains_key(&header) || !content.is_foreign(header) {
            self.select_store_mut(Some(header))
                .load_input(context, content, input, request);
        }
    }

    fn is_stored(&self, content: &Content, bundle: &BundleId) -> bool {
        match self.shares.list_share_blobs(bundle) {
            Some(blobs) => blobs.into_iter().all(|digest| content.is_stored(digest)),
            None => self.own_inputs.is_stored(content, bundle),
        }
    }

    fn take_due_retries(&mut self, now: Timestamp) -> Vec<InputRequest> {
        self.own_inputs.take_due_retries(now)
    }

    fn cancel_requests(&mut self, consumer: Consumer) {
        self.waiting_loads.retain(|_, loads| {
            loads.retain(|(other, _), _| *other != consumer);
            !loads.is_empty()
        });
        for store in self.list_stores_mut() {
            store.cancel_requests(consumer);
        }
    }

    fn handle_run_ended(&mut self, plan: PlanDigest) {
        self.own_inputs.handle_run_ended(plan);
    }

    fn handle_blob(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        digest: Digest,
        data: &Bytes,
    ) {
        for store in self.list_stores_mut() {
            store.handle_blob(context, content, digest, data);
        }
    }

    fn handle_released(&mut self, context: &mut Context, content: &mut Content, digest: Digest) {
        for store in self.list_stores_mut() {
            store.handle_released(context, content, digest);
        }
        if !content.is_referenced(digest) {
            for digests in [
                &mut self.retained_blobs,
                &mut self.unscanned_blobs,
                &mut self.unmoved_headers,
            ] {
                digests.remove(&digest);
            }
            self.replacements.remove(&digest);
            self.waiting_loads.remove(&digest);
            self.queue.remove_input(digest);
        }
    }

    fn handle_computed(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        output: InputOutput,
    ) {
        match output {
            InputOutput::Reshared(part, replacement, Some(blob)) => {
                self.store_share(context, content, (part, replacement), blob)
            }
            InputOutput::Reshared(part, _, None) => self.pause_part(context.now, part),
            InputOutput::ShareRepair(output @ RepairOutput::Correction(part, _))
                if content.is_foreign(part.header) =>
            {
                if let Some(blob) = self.shares.advance_repair(context, output)
                    && let Some(replacement) = self.get_replacement(part)
                {
                    self.store_share(context, content, (part, replacement), blob);
                }
            }
            InputOutput::ShareRepair(ref repair) => {
                let header = Some(repair.get_part().header);
                self.select_store_mut(header)
                    .handle_computed(context, content, output)
            }
            output => self.own_inputs.handle_computed(context, content, output),
        }
    }

    fn handle_message(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        peer: PartyId,
        message: RepairMessage,
    ) {
        match message
            .find_part()
            .is_some_and(|part| content.is_foreign(part.header))
        {
            true => self.shares.handle_message(context, content, peer, message),
            false => self
                .own_inputs
                .handle_message(context, content, peer, message),
        }
    }

    fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        for store in self.list_stores_mut() {
            store.handle_peer_returned(context, peer);
        }
    }

    fn handle_tick(&mut self, context: &mut Context, content: &mut Content, directory: &Directory) {
        for store in self.list_stores_mut() {
            store.handle_tick(context, content, directory);
        }
    }

    fn find_missing_shares(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        ranks: &BlobRanks,
    ) {
        self.own_inputs.find_missing_shares(context, content, ranks);
        let find_rank = |&header| Some((header, *ranks.get(&header)?));
        let moved_ranks = self.replacements.keys().filter_map(find_rank).collect();
        self.shares
            .find_missing_shares(context, content, &&moved_ranks);
    }

    fn expedite_repair(&mut self, now: Timestamp, content: &Content) {
        for store in self.list_stores_mut() {
            store.expedite_repair(now, content);
        }
    }

    /// An input that does not move by itself lacks its header, so that its bank's client submits it again.
    fn list_share_blobs(&self, bundle: &BundleId) -> Option<Vec<Digest>> {
        let header = bundle.header.digest;
        match self.queue.get_state(header) {
            Some(MoveState::Pending) => None,
            Some(MoveState::Unapproved { .. } | MoveState::Lost) => Some(vec![header]),
            None if self.unmoved_headers.contains(&header) => Some(Vec::new()),
            None => self.select_store(header).list_share_blobs(bundle),
        }
    }

    fn list_blobs(&self, content: &Content, bundle: &BundleId) -> (Vec<Digest>, bool) {
        let header = bundle.header.digest;
        if !content.is_foreign(header) {
            return self.own_inputs.list_blobs(content, bundle);
        }
        let is_scanned =
            self.retained_blobs.contains(&header) && !self.unscanned_blobs.contains(&header);
        let blobs = self.list_share_blobs(bundle).filter(|_| is_scanned);
        blobs.map_or((Vec::new(), false), |blobs| (blobs, true))
    }

    fn is_unavailable(&self, header: Digest) -> bool {
        self.select_store(header).is_unavailable(header)
    }

    fn is_share_lost(&self, blob: Digest) -> bool {
        self.own_inputs.is_share_lost(blob) || self.shares.is_share_lost(blob)
    }

    fn restart_loss_proof(&mut self, header: Digest) {
        self.select_store_mut(Some(header))
            .restart_loss_proof(header);
    }

    fn is_lost(&self, content: &Content, header: Digest) -> bool {
        match self.queue.get_state(header) {
            Some(MoveState::Lost | MoveState::Unapproved { is_overdue: true }) => true,
            _ => self.select_store(header).is_lost(content, header),
        }
    }
}
