//! The blobs that each value of the log needs. No other module of the directory adds or removes a need.
//!
//! | value | needs | until |
//! | --- | --- | --- |
//! | a definition | its program and list, and a report its table | the job is removed |
//! | an amendment | the same, and those of the definition that it replaces | the occurrence is archived or deleted |
//! | an input with this party's receipt | its bundle | its register is decided |
//! | a probable or decided input | its bundle | the plan is decided |
//! | a plan | the bundles that it uses or keeps for later occurrences, their lists, and the job's record | the job is archived or deleted |
//! | an archive entry | the record, programs, tables and lists | the job is deleted |
//!
//! The content store adds what those blobs name: the chunks of a list, and this party's shares of an input.

use std::collections::{BTreeMap, BTreeSet};

use itertools::chain;
use quorate_api::content_id::ContentId;
use quorate_api::job_id::JobId;
use quorate_api::plan::{BundleId, InputRecord, Plan};
use quorate_api::specification::get_table_id;
use quorate_engine::decided_plan::Slot;
use quorate_transfer::content::{BlobKind, Content, Need, NeedSet};
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;

use super::Job;
use super::archive::{ArchiveEntry, encode_versioned};
use super::list_changes::iter_carried_lists;
use crate::context::Context;

/// What one job in memory needs.
#[derive(Default)]
pub(super) struct JobNeeds {
    public_blobs: NeedSet,
    inputs: NeedSet,
    /// By bank and position, the undecided inputs that this party has a receipt for, or misses.
    receipts: BTreeMap<(usize, u32), NeedSet>,
}

impl JobNeeds {
    /// Releases the inputs except those with a blob in `kept_blobs`. The sweep keeps them until `pinned_until`, and
    /// an undecided one also until the end of its upload's pin.
    fn release_inputs(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        kept_blobs: &BTreeSet<Digest>,
        pinned_until: Timestamp,
    ) {
        for needs in std::mem::take(&mut self.receipts).into_values() {
            (needs.iter_blobs()).for_each(|digest| content.pin_blob(digest, pinned_until));
            needs.release_needs(context, content);
        }
        (self.inputs.iter_blobs())
            .for_each(|digest| content.replace_input_pin(digest, pinned_until));
        (self.inputs).retain_needs(context, content, |digest| kept_blobs.contains(&digest));
    }

    fn release_needs(mut self, context: &mut Context, content: &mut Content) {
        self.release_inputs(context, content, &BTreeSet::new(), Timestamp::default());
        self.public_blobs.release_needs(context, content);
    }
}

impl Job {
    fn list_bundle_needs(&self, bundle: &BundleId) -> Vec<Need> {
        // A dealt or a coded header names this party's own blobs.
        let header_kind = match bundle.parts.is_empty() {
            true => BlobKind::Header,
            false => BlobKind::Input,
        };
        let parts = (bundle.parts.iter()).map(|&part| Need::new(BlobKind::Input, part));
        chain([Need::new(header_kind, bundle.header)], parts)
            .map(|need| need.with_header(bundle.header.digest))
            .collect()
    }

    pub(super) fn keep_definition(&mut self, now: Timestamp, content: &mut Content) {
        let table =
            (self.get_report()).map(|report| Need::new(BlobKind::Public, get_table_id(report)));
        let blobs = self.instance.get_specification().iter_content();
        (self.needs.public_blobs).add_needs(
            now,
            content,
            blobs.map(Need::from_upload).chain(table),
        );
    }

    /// Replaces the `bundles` that this party keeps for the undecided register at `(bank, position)`.
    pub(super) fn keep_receipts(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        register: (usize, u32),
        bundles: &[BundleId],
    ) {
        let previous = self.needs.receipts.remove(&register);
        if self.get_plan().is_none() && !bundles.is_empty() {
            let needs = Vec::from_iter(
                bundles
                    .iter()
                    .flat_map(|bundle| self.list_bundle_needs(bundle)),
            );
            (self.needs.receipts.entry(register).or_default()).add_needs(
                context.now,
                content,
                needs,
            );
        }
        previous.unwrap_or_default().release_needs(context, content);
    }

    pub(super) fn keep_input(
        &mut self,
        now: Timestamp,
        content: &mut Content,
        record: &InputRecord,
    ) {
        let needs = self.list_bundle_needs(&record.bundle);
        self.needs.inputs.add_needs(now, content, needs);
    }

    /// Releases the inputs that the decided plan has replaced. No job takes one from the last occurrence of
    /// a series, but only its creator can have them deleted before the deadline.
    pub(super) fn keep_planned_inputs(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        has_signed_cancellation: bool,
    ) -> Option<()> {
        let plan = &self.get_plan()?.value;
        let (slots, ends_series) = (self.get_slots(), plan.closing.is_end_of_series());
        let restored_inputs = (slots.iter().filter(|_| self.is_cancelled()))
            .filter_map(Slot::find_replaced_late_record);
        let expired_inputs = slots.iter().filter_map(Slot::get_expired_record);
        let kept_blobs = chain!(
            plan.inputs.iter().flatten(),
            expired_inputs,
            restored_inputs
        )
        .filter(|_| !ends_series)
        .flat_map(|record| record.bundle.iter_content().map(|id| id.digest))
        .collect();
        let pinned_until = match ends_series && !has_signed_cancellation {
            true => self.instance.get_deadline(),
            false => Timestamp::default(),
        };
        (self.needs).release_inputs(context, content, &kept_blobs, pinned_until);
        Some(())
    }

    /// Stores and keeps the record of a job that will be archived, ahead of any result. A backup can copy the blobs any
    /// time before the log, whose archive entry has then replaced the registers that the record derives from.
    pub(super) fn keep_record(&mut self, context: &mut Context, content: &mut Content) {
        if let Some(record) = self.build_record()
            && !record.closing.is_end_of_series()
            && self.get_report().is_none()
        {
            let data = encode_versioned(&record);
            let id = ContentId::from_bytes(&data);
            content.store_derived_blob(context, id.digest, data);
            (self.needs.public_blobs).add_needs(
                context.now,
                content,
                [Need::new(BlobKind::Public, id)],
            );
        }
    }

    /// Releases all inputs of a job that has been archived.
    pub(super) fn release_inputs(&mut self, context: &mut Context, content: &mut Content) {
        (self.needs).release_inputs(context, content, &BTreeSet::new(), Timestamp::default());
    }

    /// Yields the blobs of the inputs that the job needs.
    pub(crate) fn iter_input_blobs(&self) -> impl Iterator<Item = Digest> {
        chain([&self.needs.inputs], self.needs.receipts.values()).flat_map(NeedSet::iter_blobs)
    }

    /// Returns whether the job needs a probable or decided input with the blob `digest`.
    pub(crate) fn references_blob(&self, digest: Digest) -> bool {
        self.needs.inputs.contains_blob(digest)
    }
}

impl ArchiveEntry {
    /// An entry never changes, so its needs are listed again instead of being stored.
    fn iter_needs(&self) -> impl Iterator<Item = Need> {
        let uploads = self.public_blobs.iter().copied().map(Need::from_upload);
        chain([Need::new(BlobKind::Public, self.record)], uploads)
    }

    pub(super) fn keep_blobs(&self, now: Timestamp, content: &mut Content) {
        (self.iter_needs()).for_each(|need| content.add_need(need, now, now));
    }

    pub(super) fn release_blobs(&self, context: &mut Context, content: &mut Content) {
        (self.iter_needs()).for_each(|need| content.remove_need(context, need));
    }
}

/// The needs that outlast the replacement of a job in memory.
#[derive(Default)]
pub(super) struct OccurrenceNeeds {
    uploads: BTreeMap<JobId, NeedSet>,
    /// Those of the jobs that an amendment or an added bank has removed, until they open again with their late inputs.
    superseded_jobs: BTreeMap<JobId, JobNeeds>,
}

impl OccurrenceNeeds {
    /// Keeps programs, tables or lists until the occurrence `id` is archived or deleted.
    pub(super) fn keep_uploads(
        &mut self,
        now: Timestamp,
        content: &mut Content,
        id: &JobId,
        blobs: impl IntoIterator<Item = ContentId>,
    ) {
        for blob in blobs {
            let needs = self.uploads.entry(id.with_report(None)).or_default();
            needs.add_needs(now, content, [Need::from_upload(blob)]);
        }
    }

    /// Keeps the lists of the inputs that `plan` carries, and of the expired ones that the job `id` still has in `slots`.
    pub(super) fn keep_lists(
        &mut self,
        now: Timestamp,
        content: &mut Content,
        id: &JobId,
        (plan, slots): (&Plan, &[Slot]),
    ) {
        let expired_lists = (slots.iter())
            .filter_map(|slot| Some(slot.get_expired_record()?.get_terms()?.rows?.list));
        self.keep_uploads(
            now,
            content,
            id,
            iter_carried_lists(plan).chain(expired_lists),
        );
    }

    /// Returns whether `id` or an earlier occurrence of its series keeps the blob.
    pub(super) fn contains_upload(&self, id: &JobId, digest: Digest) -> bool {
        let earlier = self
            .uploads
            .range(id.with_occurrence(None)..=id.with_report(None));
        earlier.rev().any(|(_, needs)| needs.contains_blob(digest))
    }

    /// Releases the uploads of the job `id`, or of all occurrences of the series `id`.
    pub(super) fn release_uploads(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
    ) {
        let last = id.with_occurrence(id.get_occurrence().or(Some(u32::MAX)));
        for (_, needs) in self
            .uploads
            .extract_if(id.with_report(None)..=last, |_, _| true)
        {
            needs.release_needs(context, content);
        }
    }

    /// Releases the needs of the removed `job`. If it `opens_again`, that waits for [`Self::release_superseded_job`].
    pub(super) fn remove_job(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        job: Job,
        opens_again: bool,
    ) {
        match opens_again {
            true => _ = self.superseded_jobs.insert(job.get_id(), job.needs),
            false => job.needs.release_needs(context, content),
        }
    }

    /// Releases what an earlier job with `id` has needed, because it has opened again or never will.
    pub(super) fn release_superseded_job(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
    ) {
        if let Some(needs) = self.superseded_jobs.remove(id) {
            needs.release_needs(context, content);
        }
    }
}
