//! With dealt randomness, the parties reshare a sum among themselves, from degree 2t to degree t.
//!
//! Each choice of dealers gives other polynomials, so a register of the job decides one sharing. A party gives it a
//! receipt once its own share is on disk. Until the job is archived, every party then needs its share, and reads
//! and repairs it like that of a reshared input.
//!
//! No second sharing may replace a lost one: a product of either with the same factor, under one mask, would expose that factor.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_component::peers::timeouts::{BLOB_WRITE_RETRY_DELAY, PULL_INTERVAL};
use quorate_component::storage::{StoredState, WriteId};
use quorate_math::Field;
use quorate_transfer::content::{BlobKind, Need, NeedSet, Urgency};
use quorate_types::ids::{Digest, PartyId, PartySet, encode_value};
use quorate_types::time::Timestamp;
use rand::CryptoRng;

use super::sum_registers::{Decision, find_open_register, iter_decisions};
use super::{ReductionMessage, Reductions, SumSource, find_old_share};
use crate::context::Context;
use crate::directory::{Directory, Job};
use crate::inputs::reshared::{Replacement, ShareFiles};
use crate::inputs::share_repair::RepairOutput;
use crate::inputs::{InputOutput, InputRequest, PartDescriptor, PartId, Sources};
use crate::resharing::{
    Announcements, Dealer, DealerAnswer, Item, Resharing, ResharingEvent, ResharingOutput,
};

/// See [`ShareFiles::new`].
const RECORD_KIND: u8 = 2;

pub(crate) struct DealtSums {
    keys: Arc<PairwiseKeys>,
    dealer: Dealer,
    resharing: Resharing,
    /// Each belongs to the job whose register decides it.
    files: ShareFiles<JobId>,
    /// By ID, the sums that are being reshared.
    moving_sums: BTreeMap<Digest, (JobId, Urgency)>,
    /// The blob that was last stored for each of them, unless its share was corrupted in memory.
    last_blobs: BTreeMap<Digest, Option<Digest>>,
    /// The sums whose shares this party has failed to store, and when it asks the dealers again.
    paused_sums: BTreeMap<Digest, Timestamp>,
    decided_sums: BTreeMap<Digest, DecidedSum>,
    next_scan_at: Timestamp,
}

struct DecidedSum {
    job: JobId,
    /// Its ID is the header under which the store serves the share.
    replacement: Replacement,
    /// The blob with this party's share.
    needs: NeedSet,
}

fn to_part(header: Digest) -> PartId {
    PartId { header, index: 0 }
}

fn has_job(directory: &Directory, id: &JobId) -> bool {
    directory.get_job(id).is_some() && !directory.get_archive().contains_job(id)
}

impl DecidedSum {
    fn release_share(self, context: &mut Context, sources: &mut Sources) {
        self.needs.release_needs(context, sources.content);
        (sources.store).handle_released(context, sources.content, self.replacement.id);
    }
}

impl DealtSums {
    pub(super) fn new(
        keys: Arc<PairwiseKeys>,
        stored: &StoredState,
        random: &mut impl CryptoRng,
    ) -> Self {
        let mut resharing = Resharing::new(keys.parameters, keys.parameters.threshold);
        resharing.load_scale = keys.parameters.party_count;
        Self {
            dealer: Dealer::new(random),
            resharing,
            keys,
            files: ShareFiles::new(stored, RECORD_KIND),
            moving_sums: BTreeMap::new(),
            last_blobs: BTreeMap::new(),
            paused_sums: BTreeMap::new(),
            decided_sums: BTreeMap::new(),
            next_scan_at: Timestamp::default(),
        }
    }

    pub(super) fn is_decided(&self, id: Digest) -> bool {
        self.decided_sums.contains_key(&id)
    }

    /// Returns the header under which the store serves the decided sharing of the sum `id`.
    pub(super) fn find_header(&self, id: Digest) -> Option<Digest> {
        Some(self.decided_sums.get(&id)?.replacement.id)
    }

    /// Starts to answer `request` with this party's share of the sum `id`, if its sharing is decided.
    pub(super) fn load_sum(
        &self,
        context: &mut Context,
        sources: &mut Sources,
        id: Digest,
        request: InputRequest,
    ) -> Option<()> {
        let sum = self.decided_sums.get(&id)?;
        sources.store.get_own_shares()?.load_part(
            context,
            sources.content,
            to_part(sum.replacement.id),
            request,
        );
        Some(())
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        message: ReductionMessage,
    ) {
        match message {
            ReductionMessage::Query(query) => {
                _ = self.dealer.handle_query(context.now, peer, query)
            }
            ReductionMessage::Answer(answer) => self.resharing.handle_answer(context, peer, answer),
            ReductionMessage::Exchange(..) => {}
        }
    }

    pub(crate) fn handle_announcements(
        &mut self,
        now: Timestamp,
        peer: PartyId,
        message: Announcements,
    ) {
        self.resharing.handle_announcements(now, peer, message);
    }

    pub(crate) fn handle_resharing_output(
        &mut self,
        context: &mut Context,
        output: ResharingOutput,
    ) {
        match output {
            ResharingOutput::Dealing(item, dealing) => {
                self.dealer.add_dealing(context.now, item, dealing)
            }
            ResharingOutput::Pieces(party, pieces) => {
                let urgency = pieces
                    .first()
                    .and_then(|piece| self.find_urgency(piece.get_item()));
                let message = ReductionMessage::Answer(DealerAnswer::Pieces(pieces));
                self.send_message(context, party, message, urgency);
            }
            ResharingOutput::Chunk(id, chunk) => _ = self.resharing.add_chunk(id, chunk),
        }
    }

    /// Stores the share of a sum in `output`, and returns any other output.
    pub(crate) fn handle_computed(
        &mut self,
        context: &mut Context,
        sources: &mut Sources,
        output: InputOutput,
    ) -> Option<InputOutput> {
        let (part, job, replacement, blob) = match output {
            InputOutput::ResharedSum(id, job, replacement, blob) => {
                self.last_blobs
                    .insert(id, blob.as_ref().map(|(digest, _)| *digest));
                (to_part(id), job, replacement, blob?)
            }
            InputOutput::ShareRepair(repair @ RepairOutput::Correction(part, _)) => {
                let mut sums = self.decided_sums.iter();
                let Some((
                    &id,
                    DecidedSum {
                        job, replacement, ..
                    },
                )) = sums.find(|(_, sum)| sum.replacement.id == part.header)
                else {
                    return Some(InputOutput::ShareRepair(repair));
                };
                (
                    to_part(id),
                    job.clone(),
                    *replacement,
                    sources
                        .store
                        .get_own_shares()?
                        .advance_repair(context, repair)?,
                )
            }
            output => return Some(output),
        };
        (self.files).store_share(context, sources.content, (part, replacement, job), blob);
        self.update_part(context, sources, part.header);
        None
    }

    pub(super) fn handle_peer_returned(&mut self) {
        self.resharing.handle_peer_returned();
    }

    pub(crate) fn handle_written(&mut self, write: WriteId, is_durable: bool) {
        self.files.handle_written(write, is_durable);
    }

    fn find_urgency(&self, item: Item) -> Option<Urgency> {
        let Item::Sum(id) = item else { return None };
        Some(self.moving_sums.get(&id)?.1)
    }

    /// Sends `message` as a control message unless it has an `urgency`.
    fn send_message(
        &mut self,
        context: &mut Context,
        receiver: PartyId,
        message: ReductionMessage,
        urgency: Option<Urgency>,
    ) {
        match urgency {
            _ if receiver == context.party => self.handle_message(context, receiver, message),
            Some(urgency) => (context.outbox).send_message(
                PartySet::from_iter([receiver]),
                message.into(),
                urgency.to_delivery(0, 0),
            ),
            None => context.outbox.send_control(receiver, message.into()),
        }
    }

    /// Starts to serve the sums whose sharings the registers of `job` have decided.
    fn apply_decisions(
        &mut self,
        context: &mut Context,
        (sources, directory): (&mut Sources, &Directory),
        job: &JobId,
    ) {
        let epoch = self.keys.roster.get_epoch();
        for Decision {
            id, replacement, ..
        } in iter_decisions(directory.get_registers(), job, epoch)
        {
            if !self.is_decided(id) {
                let (job, needs) = (job.clone(), NeedSet::default());
                (self.decided_sums).insert(
                    id,
                    DecidedSum {
                        job,
                        replacement,
                        needs,
                    },
                );
                self.update_part(context, sources, id);
            }
        }
    }

    /// Tells the stores which blob has the share of the sum `id`, if that is decided.
    fn update_part(
        &mut self,
        context: &mut Context,
        sources: &mut Sources,
        id: Digest,
    ) -> Option<()> {
        let DecidedSum {
            replacement, needs, ..
        } = self.decided_sums.get_mut(&id)?;
        let part = replacement.to_part(self.files.get_blob((to_part(id), replacement.id)));
        let need = Need::from_digest(BlobKind::Share, part.correction?);
        needs.add_needs(context.now, sources.content, [need]);
        needs.retain_needs(context, sources.content, |blob| {
            Some(blob) == part.correction
        });
        sources.store.get_own_shares()?.set_parts(
            context,
            sources.content,
            replacement.id,
            vec![part],
        );
        Some(())
    }

    /// Finds the decided sums, and frees those of archived jobs and the shares that their registers have rejected.
    fn scan_jobs(&mut self, context: &mut Context, sources: &mut Sources, directory: &Directory) {
        // A job of either form can carry coded inputs.
        let jobs = (directory.get_jobs().values()).filter(|job| job.get_plan().is_some());
        for job in jobs.map(Job::get_id).filter(|job| has_job(directory, job)) {
            self.apply_decisions(context, (sources, directory), &job);
        }
        let is_kept = |job: &JobId| !directory.is_synced() || has_job(directory, job);
        for (_, sum) in self
            .decided_sums
            .extract_if(.., |_, sum| !is_kept(&sum.job))
        {
            sum.release_share(context, sources);
        }
        self.files
            .update_retention(context, sources.content, |_, (part, id), job| {
                is_kept(job)
                    && (self.decided_sums.get(&part.header))
                        .is_none_or(|sum| sum.replacement.id == id)
            });
    }

    /// Exchanges the queries and the offers that are due, and starts to store the shares that have passed their checks.
    fn advance_resharing(&mut self, context: &mut Context) {
        let dealers = context.get_responsive_parties();
        self.resharing.overdue_dealers = dealers - context.find_timely_parties(PartySet::default());
        if !self.resharing.is_idle() {
            for (dealer, query) in self.resharing.handle_tick(context, dealers) {
                self.send_message(context, dealer, ReductionMessage::Query(query), None);
            }
        }
        for (receiver, offers) in self.dealer.handle_tick(context) {
            self.send_message(context, receiver, ReductionMessage::Answer(offers), None);
        }
        while let Some(event) = self.resharing.poll_event() {
            if let ResharingEvent::Reshared(Item::Sum(id), vector) = event
                && let Some((job, urgency)) = self.moving_sums.get(&id).cloned()
                && let Some(replacement) = Replacement::from_vector(&vector)
            {
                let keys = self.keys.clone();
                context.outbox.spawn_task(urgency.to_priority(), move || {
                    InputOutput::ResharedSum(
                        id,
                        job,
                        replacement,
                        replacement.encrypt_share(&keys, &vector),
                    )
                });
            }
        }
    }
}

impl Reductions {
    /// With dealt randomness, reshares the sums that any party's jobs wait for.
    pub(crate) fn advance_dealt_sums(
        &mut self,
        context: &mut Context,
        sources: &mut Sources,
        directory: &mut Directory,
    ) -> Option<()> {
        let dealt = self.dealt.as_mut()?;
        if context.now >= dealt.next_scan_at {
            dealt.next_scan_at = context.now + PULL_INTERVAL;
            dealt.scan_jobs(context, sources, directory);
        }
        let is_failed =
            |blob: &Option<Digest>| blob.is_none_or(|blob| !sources.content.is_stored(blob));
        let failed_sums = dealt.last_blobs.extract_if(.., |_, blob| is_failed(blob));
        (dealt.paused_sums)
            .extend(failed_sums.map(|(id, _)| (id, context.now + BLOB_WRITE_RETRY_DELAY)));
        dealt.paused_sums.retain(|_, time| context.now < *time);
        // A decided sum stays while its pieces arrive, which saves its repair.
        (dealt.moving_sums).retain(|&id, _| dealt.resharing.is_progressing(Item::Sum(id)));
        for (&id, reduction) in &self.reductions {
            let is_deferred = reduction.is_deferred(context.now, self.is_link_reserved);
            let exchange = &reduction.exchange;
            let SumSource::Plan(job, _) = &exchange.source else {
                continue;
            };
            let job = job.with_report(None);
            if !has_job(directory, &job) || is_deferred {
                continue;
            }
            dealt.apply_decisions(context, (sources, directory), &job);
            if dealt.is_decided(id) || !exchange.has_waiting_job() {
                continue;
            }
            for replacement in dealt
                .files
                .iter_held_replacements(sources.content, to_part(id))
            {
                let (key, value) = (
                    find_open_register(directory.get_registers(), &job, id),
                    encode_value(&Decision {
                        epoch: dealt.keys.roster.get_epoch(),
                        id,
                        replacement,
                    }),
                );
                if let Err(error) =
                    directory
                        .get_registers_mut()
                        .add_receipt(key, value.into(), true)
                {
                    tracing::debug!(%error, "the receipt for a reshared sum was refused");
                }
            }
            if !dealt.paused_sums.contains_key(&id) {
                dealt.moving_sums.insert(id, (job, exchange.urgency));
            }
        }
        (dealt.last_blobs).retain(|id, _| dealt.moving_sums.contains_key(id));
        (dealt.resharing).set_items(
            dealt
                .moving_sums
                .iter()
                .map(|(&id, &(_, urgency))| (Item::Sum(id), urgency)),
        );
        for (_, item) in dealt.dealer.list_needed_items() {
            if let Item::Sum(id) = item
                && let Some(reduction) = self.reductions.get(&id)
                && matches!(reduction.exchange.source, SumSource::Plan(..))
                && let Some(verify_share) =
                    find_old_share(self.party.clone(), &reduction.exchange, describe_rows)
            {
                dealt.dealer.add_share(
                    context,
                    (item, dealt.keys.parameters.threshold),
                    verify_share,
                );
            }
        }
        dealt.advance_resharing(context);
        Some(())
    }
}

/// Returns the descriptor of a coded input or sum of `length` rows.
pub(crate) fn describe_rows(length: usize) -> Bytes {
    encode_value(&PartDescriptor {
        field: Field::Prime,
        length,
        part_count: 1,
    })
    .into()
}
