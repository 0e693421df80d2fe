//! This party's explicit shares of inputs, with dealt randomness, and its pieces of coded inputs in both modes.
//!
//! A slot names only the header of such an input, which is replicated like any blob. The header
//! names this party's corrections, which no other party has; `share_repair` restores them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use quorate_api::bundle::BundleError;
use quorate_api::coded_input::{CodedInput, CodedParty};
use quorate_api::dealt_bundle::{DealtHeader, DealtPart};
use quorate_api::input_shares::InputShares;
use quorate_api::input_upload::ReceiverKeys;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_api::plan::BundleId;
use quorate_circuit::stage::InputId;
use quorate_component::action::CLIENT_PRIORITY;
use quorate_component::retry::Backoff;
use quorate_transfer::content::{
    BlobCache, CHUNK_BYTES, Content, EXPEDITED_ITEM_COUNT, Urgency, cancel_chunks,
};
use quorate_types::ids::{Digest, PartyId};
use quorate_types::roster::LiveRoster;
use quorate_types::time::Timestamp;

use super::coded_terms::CodedTerms;
use super::dealt_headers::DealtHeaders;
use super::retries::InputRetries;
use super::share_repair::{ChunkId, RepairMessage, RepairOutput, ShareRepair};
use super::sharing_check::{CheckMessage, ShareHash, SharingChecks};
use super::{
    BlobRanks, Consumer, EARLY_PRIORITY, InputOutput, InputRequest, InputStore, SavedInput,
};
use crate::context::Context;
use crate::directory::Directory;
pub(crate) use crate::resharing::PartId;

/// The most parts that are repaired at a time although no unended job reads them.
const MAX_UNRANKED_PART_COUNT: usize = 4096;

/// A client that still waits repeats its request within this time.
const EXPEDITED_REPAIR_DURATION: Duration = Duration::from_secs(5);

/// What waits for this party's share of a part.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reader {
    /// A job of this party.
    Job(Consumer, InputId),
    /// A peer that repairs this chunk of its own share.
    Peer(PartyId, ChunkId, Urgency),
    /// This party or a peer, which checks a part that has no proof.
    Checker(PartyId),
}

pub(crate) struct DealtInputs {
    roster: LiveRoster,
    keys: Arc<PairwiseKeys>,
    headers: DealtHeaders,
    /// The readers of each part, with their priorities and backoffs.
    readers: BTreeMap<PartId, BTreeMap<Reader, (u64, Backoff)>>,
    retries: InputRetries,
    /// The corrections that peers' repairs read chunk by chunk.
    cache: BlobCache,
    repair: ShareRepair,
    checks: SharingChecks,
    terms: CodedTerms,
    /// The parts that a client waits for, and until when.
    expedited_parts: (Vec<PartId>, Timestamp),
}

impl InputStore for DealtInputs {
    fn get_receiver_keys(&self, _: PartyId) -> ReceiverKeys {
        ReceiverKeys::Dealt(self.keys.clone())
    }

    fn get_own_shares(&mut self) -> Option<&mut DealtInputs> {
        Some(self)
    }

    fn count_parts(&self, bundle: &BundleId) -> Option<usize> {
        Some(self.headers.get_parts(bundle.header.digest)?.len())
    }

    fn load_input(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        input: &SavedInput,
        request: InputRequest,
    ) {
        let (header, index) = (input.bundle.header.digest, request.input.part);
        self.load_part(context, content, PartId { header, index }, request);
    }

    fn take_due_retries(&mut self, now: Timestamp) -> Vec<InputRequest> {
        self.retries.take_due_requests(now)
    }

    fn restart_loss_proof(&mut self, header: Digest) {
        for (id, ..) in Vec::from_iter(self.iter_corrections(header)) {
            self.repair.restart_loss_proof(id);
        }
    }

    fn is_lost(&self, content: &Content, header: Digest) -> bool {
        (self.iter_corrections(header))
            .any(|(id, _, digest)| self.repair.is_lost(id) && content.is_absent(digest))
    }

    fn is_share_lost(&self, blob: Digest) -> bool {
        self.iter_owned_parts(blob)
            .any(|(id, ..)| self.repair.is_lost(id))
    }

    fn expedite_repair(&mut self, now: Timestamp, content: &Content) {
        let missing =
            (self.iter_missing_parts(content)).filter(|&(id, ..)| !self.repair.is_unavailable(id));
        let oldest = (missing.map(|(id, ..)| id)).k_smallest_by_key(EXPEDITED_ITEM_COUNT, |id| {
            (content.get_needed_time(id.header), *id)
        });
        self.expedited_parts = (oldest.collect(), now + EXPEDITED_REPAIR_DURATION);
    }

    fn is_unavailable(&self, header: Digest) -> bool {
        (self.iter_corrections(header)).any(|(id, ..)| self.repair.is_unavailable(id))
            || self.checks.has_failed(header)
    }

    fn list_share_blobs(&self, bundle: &BundleId) -> Option<Vec<Digest>> {
        let parts = self.headers.get_parts(bundle.header.digest)?;
        Some(parts.iter().filter_map(|part| part.correction).collect())
    }

    fn handle_released(&mut self, context: &mut Context, content: &mut Content, digest: Digest) {
        if !content.is_referenced(digest) {
            self.headers.set_parts(context, content, digest, None);
            self.readers.retain(|id, _| id.header != digest);
            self.checks.remove_header(digest);
            self.terms.retain_requests(|header, _| header != digest);
        }
    }

    fn cancel_requests(&mut self, consumer: Consumer) {
        self.retain_readers(
            |reader| !matches!(reader, Reader::Job(other, _) if *other == consumer),
        );
        self.retries.cancel_requests(consumer);
        self.terms.retain_requests(|_, other| other != consumer);
    }

    /// Handles a loaded blob, which may be a header or a correction.
    fn handle_blob(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        digest: Digest,
        data: &Bytes,
    ) {
        self.terms.handle_blob(context, digest, data);
        // The parts are cached, so a read that faulty memory has corrupted is repeated.
        if content.has_unknown_shares(digest) && Digest::from_bytes(data) == digest {
            if CodedInput::is_coded(data) {
                self.terms.keep_header(digest, data.clone());
            }
            return self.decode_header(context, content, digest, data);
        }
        for (id, part, _) in Vec::from_iter(self.iter_owned_parts(digest)) {
            if let Some(readers) = self.readers.get(&id) {
                let is_peer = |reader: &Reader| matches!(reader, Reader::Peer(..));
                if data.len() as u64 > CHUNK_BYTES && readers.keys().any(is_peer) {
                    self.cache.insert_blob(context.now, digest, data.clone());
                }
                self.serve_readers(context, content, id, part, Some(data.clone()));
            }
        }
    }

    fn find_missing_shares(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        ranks: &BlobRanks,
    ) {
        let mut missing_parts = BTreeMap::new();
        // `ranks` omits the jobs that are expected to have a result, which may be wrong.
        let awaited_parts =
            (self.readers.keys()).filter(|&&id| self.find_job_urgency(id).is_some());
        let mut all_ranks = BTreeMap::from_iter(awaited_parts.map(|id| (id.header, 0)));
        // The complete inputs, which can be tens of thousands, need no look.
        let incomplete_headers = (content.iter_missing_blobs().map(|blob| blob.digest))
            .filter(|&digest| content.has_unknown_shares(digest))
            .chain(self.iter_missing_parts(content).map(|(id, ..)| id.header));
        all_ranks
            .extend(incomplete_headers.filter_map(|header| Some((header, *ranks.get(&header)?))));
        for (header, rank) in all_ranks {
            if content.has_unknown_shares(header) {
                content.load_blob(context, header, Urgency::Ahead(rank).to_priority());
            }
            for (id, part, digest) in self.iter_corrections(header) {
                if !content.is_stored(digest) {
                    let urgency = self.find_job_urgency(id);
                    missing_parts.insert(id, (part, urgency.unwrap_or(Urgency::Repair(rank))));
                }
            }
        }
        let (expedited_parts, expires_at) = &self.expedited_parts;
        for &id in expedited_parts.iter().filter(|_| context.now < *expires_at) {
            if let Some(part) = self.get_part(id)
                && part
                    .correction
                    .is_some_and(|digest| !content.is_stored(digest))
            {
                missing_parts.insert(id, (part, Urgency::Needed(CLIENT_PRIORITY)));
            }
        }
        let mut unranked_count = 0;
        for (id, part, digest) in self.iter_missing_parts(content) {
            // A lost part stays in the repair, which holds the proof of its loss.
            let is_lost = self.repair.is_lost(id);
            if (is_lost || unranked_count < MAX_UNRANKED_PART_COUNT)
                && !content.is_stored(digest)
                && let Entry::Vacant(entry) = missing_parts.entry(id)
            {
                entry.insert((part, Urgency::LOWEST));
                unranked_count += usize::from(!is_lost);
            }
        }
        missing_parts.retain(|id, _| !content.is_repair_postponed(id.header));
        self.repair.set_missing_parts(context, missing_parts);
    }

    fn handle_tick(&mut self, context: &mut Context, content: &mut Content, _: &Directory) {
        self.cache.expire_blobs(context.now);
        self.repair
            .handle_tick(context, content.get_paused_urgency(context.now));
        let is_awaited = |id| {
            let mut readers = self.readers.get(&id).into_iter().flat_map(BTreeMap::keys);
            readers.any(|reader| matches!(reader, Reader::Job(..)))
        };
        for id in self.checks.handle_tick(context, is_awaited) {
            let schedule = (CLIENT_PRIORITY, Backoff::default());
            self.read_share(
                context,
                content,
                id,
                Reader::Checker(context.party),
                schedule,
            );
        }
    }

    fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        self.repair.handle_peer_returned(context, peer);
    }

    fn handle_computed(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        output: InputOutput,
    ) {
        if let InputOutput::Unopened(request, error) = output {
            self.retries.add_request(context.now, request, &error);
        } else if let InputOutput::WrongPiece(header, request) = output {
            // A client can name any blob. The right piece is then repaired, like one that no party has.
            self.rename_piece(
                context,
                content,
                header,
                Digest::from_value("quorate v6 missing piece", &header),
            );
            self.retries
                .add_request(context.now, request, &BundleError::WrongParts);
        } else if let InputOutput::ShareHash(checker, id, hash) = output {
            if self.get_part(id).is_some() {
                self.checks.set_hash(id, hash);
                self.handle_check(context, content, checker, id, CheckMessage::Query);
            }
        } else if let InputOutput::ShareRepair(output) = output
            && let header = output.get_part().header
            && let Some((digest, correction)) = self.advance_repair(context, output)
        {
            self.rename_piece(context, content, header, digest);
            let now = context.get_wall_time();
            content.store_blob(context, digest, correction, now);
        }
    }

    fn handle_message(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        peer: PartyId,
        message: RepairMessage,
    ) {
        match message {
            RepairMessage::Query(mut ids) => {
                let stored = ids
                    .extract_if(.., |id| self.has_share(content, *id))
                    .collect();
                let get_correction = |id| self.get_part(id)?.correction;
                ids.retain(|&id| {
                    get_correction(id).is_some_and(|digest| content.is_absent(digest))
                });
                (context.outbox).send_control(
                    peer,
                    RepairMessage::Answer {
                        stored,
                        lacking: ids,
                    }
                    .into(),
                );
            }
            RepairMessage::Answer { stored, lacking } => {
                for id in stored {
                    self.repair.handle_offer(peer, id);
                }
                for id in lacking {
                    self.repair.handle_refusal(context, peer, id, true);
                }
            }
            RepairMessage::Request(id, urgency)
                if self.has_share(content, id.part) && content.may_serve(context.now, urgency) =>
            {
                let reader = Reader::Peer(peer, id, urgency);
                let schedule = (urgency.to_priority(), Backoff::default());
                self.read_share(context, content, id.part, reader, schedule);
            }
            RepairMessage::Request(id, _) => {
                (context.outbox).send_control(peer, RepairMessage::Refusal(id.part).into());
            }
            RepairMessage::Cancel(id) => {
                self.retain_readers(|reader| !matches!(*reader, Reader::Peer(party, chunk, _) if (party, chunk) == (peer, id)));
                cancel_chunks(
                    context,
                    peer,
                    id.compute_tag_group(),
                    id.index..id.index.saturating_add(1),
                );
            }
            RepairMessage::Refusal(id) => self.repair.handle_refusal(context, peer, id, false),
            RepairMessage::Piece(id, piece) => self.repair.handle_piece(context, peer, id, piece),
            RepairMessage::Check(id, message) => {
                self.handle_check(context, content, peer, id, message)
            }
        }
    }
}

impl DealtInputs {
    /// Returns the store of explicit shares, which with dealt randomness also takes coded inputs.
    pub(crate) fn new(roster: LiveRoster, party: Arc<CodedParty>) -> Self {
        Self::with_repair(roster, ShareRepair::new(party.keys.clone()), party)
    }

    /// Returns a store that takes only coded inputs.
    pub(super) fn with_pieces(roster: LiveRoster, party: Arc<CodedParty>) -> Self {
        Self::with_repair(roster, ShareRepair::with_pieces(party.keys.clone()), party)
    }

    fn with_repair(roster: LiveRoster, repair: ShareRepair, party: Arc<CodedParty>) -> Self {
        let keys = party.keys.clone();
        Self {
            roster,
            repair,
            terms: CodedTerms::new(party),
            checks: SharingChecks::new(keys.clone()),
            keys,
            headers: DealtHeaders::default(),
            readers: BTreeMap::new(),
            retries: InputRetries::default(),
            cache: BlobCache::default(),
            expedited_parts: Default::default(),
        }
    }

    fn decode_header(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        digest: Digest,
        data: &[u8],
    ) {
        let scheme = &self.terms.party.scheme;
        let parts = match CodedInput::is_coded(data) {
            true => CodedInput::decode_header(data, &self.roster, scheme).map(|input| {
                vec![DealtPart::from_coded_piece(
                    input.select_piece(scheme, context.party),
                )]
            }),
            // With PRSS, the input of a bank that has no array in a program has no parts either.
            false if !self.keys.parameters.is_dealt => Ok(Vec::new()),
            false => DealtHeader::decode_parts(data, &self.roster, context.party),
        };
        let parts = parts.inspect_err(
            |error| tracing::error!(%digest, %error, "an input header does not decode"),
        );
        self.set_parts(context, content, digest, parts.unwrap_or_default());
    }

    /// Returns whether the input with `header` is known to be coded.
    pub(crate) fn is_coded(&self, header: Digest) -> bool {
        (self.get_part(PartId { header, index: 0 })).is_some_and(|part| part.coded_piece.is_some())
    }

    /// Starts to answer `request` with the part `id`.
    pub(crate) fn load_part(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: PartId,
        request: InputRequest,
    ) {
        let reader = Reader::Job(request.consumer, request.input);
        self.read_share(
            context,
            content,
            id,
            reader,
            (request.priority, request.backoff),
        );
    }

    /// Makes `blob` the piece of the input with `header`, if that is coded. No record keeps that, so a piece that
    /// its header misnames is repaired after each restart.
    fn rename_piece(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        header: Digest,
        blob: Digest,
    ) {
        if let Some(mut part) = self.get_part(PartId { header, index: 0 })
            && part.coded_piece.is_some()
            && part.correction.replace(blob) != Some(blob)
        {
            self.set_parts(context, content, header, vec![part]);
        }
    }

    /// Serves and repairs `parts` as those of the input with `header`, which describes other ones if they are reshared.
    pub(super) fn set_parts(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        header: Digest,
        parts: Vec<DealtPart>,
    ) {
        let ids = (0..parts.len()).map(|index| PartId { header, index });
        self.headers
            .set_parts(context, content, header, Some(parts));
        for id in ids {
            if self.readers.contains_key(&id) {
                self.start_read(context, content, id);
            }
        }
    }

    /// Returns a restored correction with its digest, which the caller stores.
    pub(super) fn advance_repair(
        &mut self,
        context: &mut Context,
        output: RepairOutput,
    ) -> Option<(Digest, Bytes)> {
        self.repair.handle_computed(context, output)
    }

    /// Applies a message of `sender`, which may be this party, about the check of a part without a proof.
    fn handle_check(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        sender: PartyId,
        id: PartId,
        message: CheckMessage,
    ) {
        if !self.get_part(id).is_some_and(|part| part.lacks_proof) {
            return;
        }
        if matches!(message, CheckMessage::Query) && !self.checks.has_hash(id) {
            let schedule = (CLIENT_PRIORITY, Backoff::default());
            self.read_share(context, content, id, Reader::Checker(sender), schedule);
        } else if self.checks.handle_message(context, sender, id, message) {
            self.start_read(context, content, id);
        }
    }

    /// Passes the share of a part to `reader` as soon as this party has it.
    fn read_share(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: PartId,
        reader: Reader,
        (priority, backoff): (u64, Backoff),
    ) {
        (self.readers.entry(id).or_default()).insert(reader, (priority, backoff));
        if self.get_part(id).is_none() {
            content.load_blob(context, id.header, priority);
        }
        self.start_read(context, content, id);
    }

    /// Returns the urgency of the first due job that waits for this party's share of `id`.
    fn find_job_urgency(&self, id: PartId) -> Option<Urgency> {
        let readers = self.readers.get(&id)?.iter();
        let jobs = readers.filter(|(reader, (priority, _))| {
            matches!(reader, Reader::Job(..)) && *priority != EARLY_PRIORITY
        });
        jobs.map(|(_, &(priority, _))| Urgency::InJobOrder(priority))
            .min()
    }

    fn get_part(&self, id: PartId) -> Option<DealtPart> {
        self.headers.get_parts(id.header)?.get(id.index).copied()
    }

    fn iter_corrections(
        &self,
        header: Digest,
    ) -> impl Iterator<Item = (PartId, DealtPart, Digest)> {
        let parts = self.headers.get_parts(header).unwrap_or_default();
        (parts.iter().enumerate()).filter_map(move |(index, part)| {
            Some((PartId { header, index }, *part, part.correction?))
        })
    }

    /// Returns the parts of all retained inputs whose corrections are not durable.
    fn iter_missing_parts(
        &self,
        content: &Content,
    ) -> impl Iterator<Item = (PartId, DealtPart, Digest)> {
        (content.iter_missing_shares()).flat_map(|digest| self.iter_owned_parts(digest))
    }

    /// Returns the parts whose correction is `blob`.
    pub(super) fn iter_owned_parts(
        &self,
        blob: Digest,
    ) -> impl Iterator<Item = (PartId, DealtPart, Digest)> {
        (self.headers.iter_owners(blob))
            .flat_map(|header| self.iter_corrections(header))
            .filter(move |&(.., correction)| correction == blob)
    }

    fn has_share(&self, content: &Content, id: PartId) -> bool {
        (self.get_part(id)).is_some_and(|part| {
            part.correction
                .is_none_or(|digest| content.is_durable(digest))
        })
    }

    fn retain_readers(&mut self, is_kept: impl Fn(&Reader) -> bool) {
        self.readers.retain(|_, readers| {
            readers.retain(|reader, _| is_kept(reader));
            !readers.is_empty()
        });
    }

    fn start_read(&mut self, context: &mut Context, content: &mut Content, id: PartId) {
        let Some(part) = self.get_part(id) else {
            return;
        };
        let cached = (part.correction).and_then(|digest| self.cache.get_blob(context.now, digest));
        match (part.correction, cached) {
            (Some(digest), None) => content.load_private_blob(context, digest),
            (_, correction) => self.serve_readers(context, content, id, part, correction),
        }
    }

    fn serve_readers(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: PartId,
        mut part: DealtPart,
        correction: Option<Bytes>,
    ) {
        part.lacks_proof &= !self.checks.has_passed(id);
        for (reader, (priority, backoff)) in self.readers.remove(&id).unwrap_or_default() {
            if part.lacks_proof && matches!(reader, Reader::Job(..)) {
                (self.readers.entry(id).or_default()).insert(reader, (priority, backoff));
                self.checks.start_check(id);
                continue;
            }
            if let Reader::Job(consumer, input) = reader
                && let Some((name, piece)) = part
                    .coded_piece
                    .and(part.correction)
                    .zip(correction.clone())
            {
                let request = InputRequest {
                    consumer,
                    input,
                    priority,
                    backoff,
                };
                self.terms
                    .load_header(context, content, id.header, (request, name, piece));
                continue;
            }
            let (keys, correction) = (self.keys.clone(), correction.clone());
            context.outbox.spawn_task(priority, move || match reader {
                Reader::Job(consumer, input) => {
                    let request = InputRequest {
                        consumer,
                        input,
                        priority,
                        backoff,
                    };
                    match part.decrypt_share(&keys, correction.as_deref()) {
                        Ok(share) => {
                            InputOutput::Shares(consumer, input, InputShares::from_explicit(share))
                        }
                        Err(error) => InputOutput::Unopened(request, error),
                    }
                }
                Reader::Peer(receiver, chunk, urgency) => {
                    let piece = chunk.compute_piece(&keys, part, correction.as_deref(), receiver);
                    InputOutput::ShareRepair(RepairOutput::Piece(receiver, chunk, urgency, piece))
                }
                Reader::Checker(checker) => {
                    let share =
                        part.decrypt_range(&keys, correction.as_deref(), 0..part.get_size_bytes());
                    let hash = ShareHash::from_share(&keys, id, part.get_field(), &share);
                    InputOutput::ShareHash(checker, id, hash)
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    mod unproven;

    use quorate_types::ids::PlanDigest;

    use super::*;
    use crate::action::{Action, Outbox};
    use crate::directory::fixture::{create_context, create_resources};
    use crate::message::{DirectoryMessage, Message};

    const PART: PartId = PartId {
        header: Digest([1; 32]),
        index: 0,
    };

    fn run_test(test: impl FnOnce(&mut DealtInputs, &mut Context, &mut Content)) {
        let mut outbox = Outbox::default();
        let context = &mut create_context(&mut outbox);
        let mut resources = create_resources(context);
        while context.outbox.poll_action().is_some() {}
        let party = resources.reductions.party.clone();
        test(
            &mut DealtInputs::new(party.keys.roster.clone().into(), party),
            context,
            &mut resources.content,
        );
    }

    #[test]
    fn part_without_a_header_is_reported_as_neither_stored_nor_lacking() {
        run_test(|inputs, context, content| {
            inputs.handle_message(
                context,
                content,
                PartyId(1),
                RepairMessage::Query(vec![PART]),
            );
            let Some(Action::Send {
                message: Message::Directory(DirectoryMessage::Repair(answer)),
                ..
            }) = context.outbox.poll_action()
            else {
                panic!("no answer was sent");
            };
            let RepairMessage::Answer { stored, lacking } = answer else {
                panic!("{answer:?}");
            };
            assert_eq!((stored, lacking), (vec![], vec![]));
        });
    }

    #[test]
    fn read_waits_until_its_plan_is_cancelled_or_its_header_is_released() {
        run_test(|inputs, context, content| {
            let plans = [1, 2].map(|byte| Consumer::Engine(PlanDigest(Digest([byte; 32]))));
            let readers = plans.map(|plan| Reader::Job(plan, InputId::from_bank(0, 0)));
            for reader in readers {
                inputs.read_share(context, content, PART, reader, Default::default());
            }
            assert!(context.outbox.poll_action().is_none());
            inputs.cancel_requests(plans[0]);
            assert!(inputs.readers[&PART].keys().eq(&readers[1..]));
            inputs.handle_released(context, content, PART.header);
            assert!(inputs.readers.is_empty());
        });
    }
}
