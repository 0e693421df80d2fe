//! The result files of a party. A file is written only after its shares have been checked, and is
//! complete by itself. Its record saves a read, and shows that the file is not provisional.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use itertools::chain;
use quorate_types::ids::{Digest, PlanDigest};
use quorate_types::time::Timestamp;

use super::encryption::{FileKey, is_encrypted};
use super::message::ResultOutput;
use super::shares::{OutputShares, Owner, ResultRecord};
use crate::action::Action;
use crate::context::Context;
use quorate_component::peers::timeouts::{ARCHIVE_IDLE_TIMEOUT, BLOB_WRITE_RETRY_DELAY};
use quorate_component::storage::{
    BlobName, ReadError, ReadResult, RecordKey, StoredState, WriteId,
};
use quorate_transfer::content::Urgency;

/// The most files of an earlier release that are read and encrypted at once.
const MAX_ENCRYPTION_COUNT: usize = 8;

fn get_record_key(plan: PlanDigest) -> RecordKey {
    [&[b'o', 1], &plan.0.0[..]].concat()
}

fn get_lock_key(plan: PlanDigest) -> RecordKey {
    [&[b'o', 2], &plan.0.0[..]].concat()
}

struct Read {
    priority: u64,
    has_failed: bool,
    /// The digest of the content of the previous read, which was invalid.
    invalid_digest: Option<Digest>,
}

pub(super) struct ResultFiles {
    owner: Owner,
    pub key: FileKey,
    /// The plans whose file or record a release up to 0.4.0 has stored unencrypted.
    plaintext_plans: BTreeSet<PlanDigest>,
    /// The writes that replace those files with equal, encrypted ones.
    encryptions: Vec<(WriteId, PlanDigest)>,
    next_encryption_at: Timestamp,
    /// The encoded record of each file that is believed to be intact.
    records: BTreeMap<PlanDigest, Bytes>,
    /// The files that have no record, are on a restored disk, or cannot be read now, each with its record.
    unchecked_plans: BTreeMap<PlanDigest, Option<Bytes>>,
    /// The files of inherited results whose sharing may have fewer than 2t+1 files. Their records are not stored.
    provisional_plans: BTreeSet<PlanDigest>,
    /// The provisional files that no resharing replaces, each with the write of its lock until that is durable.
    locks: BTreeMap<PlanDigest, Option<WriteId>>,
    reads: BTreeMap<PlanDigest, Read>,
    writes: BTreeMap<PlanDigest, (WriteId, ResultRecord)>,
    /// With the time of the last use.
    cache: BTreeMap<PlanDigest, (OutputShares, Timestamp)>,
}

impl ResultFiles {
    pub(super) fn new(owner: Owner, key: FileKey, stored: &StoredState) -> Self {
        let (mut records, mut unchecked_plans) = (BTreeMap::new(), BTreeMap::new());
        let (mut locks, mut plaintext_plans) = (BTreeMap::new(), BTreeSet::new());
        let is_disk_intact = !stored.has_unchecked_files();
        for name in &stored.blobs {
            if let BlobName::Result(plan) = *name {
                if stored.records.contains_key(&get_lock_key(plan)) {
                    locks.insert(plan, None);
                }
                let record = stored.records.get(&get_record_key(plan));
                plaintext_plans.extend(record.filter(|record| !is_encrypted(record)).map(|_| plan));
                match record.and_then(|record| key.decrypt_data(record)) {
                    Some(record) if is_disk_intact => _ = records.insert(plan, record),
                    record => _ = unchecked_plans.insert(plan, record),
                }
            }
        }
        Self {
            owner,
            key,
            plaintext_plans,
            encryptions: Vec::new(),
            next_encryption_at: Timestamp::default(),
            records,
            unchecked_plans,
            provisional_plans: BTreeSet::new(),
            locks,
            reads: BTreeMap::new(),
            writes: BTreeMap::new(),
            cache: BTreeMap::new(),
        }
    }

    pub(super) fn is_stored(&self, plan: PlanDigest) -> bool {
        self.records.contains_key(&plan)
    }

    pub(super) fn iter_stored_plans(&self) -> impl Iterator<Item = PlanDigest> {
        self.records.keys().copied()
    }

    /// Returns whether `plan` has a file that is not provisional.
    pub(super) fn is_confirmed(&self, plan: PlanDigest) -> bool {
        self.is_stored(plan) && !self.provisional_plans.contains(&plan)
    }

    /// Returns whether the file of `plan` is locked or confirmed, or is about to be.
    pub(super) fn is_locked(&self, plan: PlanDigest) -> bool {
        self.locks.contains_key(&plan) || self.is_confirmed(plan)
    }

    /// Like [`Self::is_locked`], but also after a restart.
    pub(super) fn is_durably_locked(&self, plan: PlanDigest) -> bool {
        self.locks.get(&plan) == Some(&None) || self.is_confirmed(plan)
    }

    /// Locks the provisional file of `plan`.
    pub(super) fn lock_file(&mut self, context: &mut Context, plan: PlanDigest) {
        self.locks.entry(plan).or_insert_with(|| {
            Some((context.outbox).write_records(vec![(get_lock_key(plan), Some(Bytes::new()))]))
        });
    }

    fn take_lock(&mut self, plan: PlanDigest) -> Option<(RecordKey, Option<Bytes>)> {
        (self.locks.remove(&plan)).map(|_| (get_lock_key(plan), None))
    }

    /// Returns whether `plan` has an unchecked file without a record.
    pub(super) fn lacks_record(&self, plan: PlanDigest) -> bool {
        self.unchecked_plans.get(&plan) == Some(&None)
    }

    /// Makes the current and the next file of `plan` provisional.
    pub(super) fn mark_provisional(&mut self, context: &mut Context, plan: PlanDigest) {
        if self.is_confirmed(plan) {
            (context.outbox).write_records(vec![(get_record_key(plan), None)]);
        }
        self.provisional_plans.insert(plan);
    }

    /// Stores the record of the file of `plan`, if that is provisional.
    pub(super) fn confirm_file(&mut self, context: &mut Context, plan: PlanDigest) {
        if self.provisional_plans.remove(&plan) {
            let changes = chain([self.build_record_change(plan)], self.take_lock(plan));
            context.outbox.write_records(changes.collect());
        }
    }

    pub(super) fn get_record(&self, plan: PlanDigest) -> Option<ResultRecord> {
        ResultRecord::decode_record(self.records.get(&plan)?)
    }

    /// Returns the compiler version in the record of a file, even if that is unchecked.
    pub(super) fn get_compiler_version(&self, plan: PlanDigest) -> Option<u32> {
        let record =
            (self.records.get(&plan)).or_else(|| self.unchecked_plans.get(&plan)?.as_ref())?;
        Some(
            ResultRecord::decode_record(record)?
                .sharing
                .compiler_version,
        )
    }

    pub(super) fn is_unchecked(&self, plan: PlanDigest) -> bool {
        self.unchecked_plans.contains_key(&plan)
    }

    pub(super) fn has_unchecked_files(&self) -> bool {
        !self.unchecked_plans.is_empty()
    }

    pub(super) fn is_writing(&self, plan: PlanDigest) -> bool {
        self.writes.contains_key(&plan)
    }

    pub(super) fn has_read_error(&self, plan: PlanDigest) -> bool {
        self.reads.get(&plan).is_some_and(|read| read.has_failed)
    }

    /// Returns the number of reads in progress, without those that have failed.
    pub(super) fn count_reads(&self) -> usize {
        self.reads.values().filter(|read| !read.has_failed).count()
    }

    /// Returns the stored result that follows `plan` cyclically.
    pub(super) fn find_next_plan(&self, plan: PlanDigest) -> Option<PlanDigest> {
        let later = self
            .records
            .range((Bound::Excluded(plan), Bound::Unbounded));
        later.chain(&self.records).map(|(&plan, _)| plan).next()
    }

    /// Returns the shares if they are in memory, and otherwise reads their file, if there is one.
    pub(super) fn load_shares(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        priority: u64,
    ) -> Option<&OutputShares> {
        if !self.cache.contains_key(&plan) {
            self.start_read(context, plan, priority);
        }
        let (shares, used_at) = self.cache.get_mut(&plan)?;
        *used_at = context.now;
        Some(shares)
    }

    /// Reads the file of `plan`, if there is one, even if its shares are in memory.
    pub(super) fn start_read(&mut self, context: &mut Context, plan: PlanDigest, priority: u64) {
        let has_file = self.is_stored(plan) || self.is_unchecked(plan);
        if has_file && !self.writes.contains_key(&plan) {
            let read = self.reads.entry(plan).or_insert_with(|| {
                (context.outbox).push_action(Action::ReadBlob(BlobName::Result(plan)));
                Read {
                    priority,
                    has_failed: false,
                    invalid_digest: None,
                }
            });
            read.priority = read.priority.min(priority);
        }
    }

    /// Returns whether the read has left the party without a usable file.
    pub(super) fn handle_read(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        result: ReadResult,
    ) -> bool {
        let (Some(read), owner) = (self.reads.get_mut(&plan), self.owner) else {
            return false;
        };
        match result {
            Ok(file) => {
                (self.plaintext_plans).extend((!is_encrypted(&file)).then_some(plan));
                let key = self.key.clone();
                context.outbox.spawn_task(read.priority, move || {
                    let shares = (key.decrypt_data(&file))
                        .and_then(|content| OutputShares::decode_file(&content, owner, plan));
                    ResultOutput::File(plan, shares.ok_or_else(|| Digest::from_bytes(&file)))
                });
                return false;
            }
            // The party repeats the read.
            Err(ReadError::Failed(_)) => {
                read.has_failed = true;
                (self.unchecked_plans.entry(plan)).or_insert(self.records.remove(&plan));
            }
            Err(ReadError::Missing | ReadError::Corrupted) => self.delete_file(context, plan),
        }
        true
    }

    /// Applies the shares in a file, or the digest of its invalid content. Faulty memory may corrupt the copy
    /// of an intact file, so that takes two equal reads.
    pub(super) fn finish_read(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        content: Result<OutputShares, Digest>,
    ) {
        let Some(read) = self.reads.get_mut(&plan) else {
            return;
        };
        match content {
            Ok(shares) => {
                self.set_record(context, plan, &shares.record);
                self.cache.insert(plan, (shares, context.now));
            }
            Err(digest) if read.invalid_digest.replace(digest) == Some(digest) => {
                self.delete_file(context, plan)
            }
            Err(_) => (context.outbox).push_action(Action::ReadBlob(BlobName::Result(plan))),
        }
    }

    pub(super) fn write_shares(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        shares: OutputShares,
    ) {
        let id = self.write_file(context, plan, &shares);
        self.reads.remove(&plan);
        self.writes.insert(plan, (id, shares.record.clone()));
        self.cache.insert(plan, (shares, context.now));
    }

    fn write_file(
        &self,
        context: &mut Context,
        plan: PlanDigest,
        shares: &OutputShares,
    ) -> WriteId {
        let file = self.key.encrypt_data(&shares.encode_file(self.owner, plan));
        (context.outbox).write_blob_with_priority(BlobName::Result(plan), file, u8::MAX)
    }

    /// Reads the next unencrypted files, and replaces those that are in memory. A file that is not checked yet
    /// is found again by its read.
    pub(super) fn encrypt_files(&mut self, context: &mut Context) {
        if !self.encryptions.is_empty() || context.now < self.next_encryption_at {
            return;
        }
        let plans = self.plaintext_plans.iter().take(MAX_ENCRYPTION_COUNT);
        for plan in Vec::from_iter(plans.copied()) {
            let (record, priority) = (self.get_record(plan), Urgency::LOWEST.to_priority());
            if record.is_none() {
                self.plaintext_plans.remove(&plan);
            } else if !self.is_writing(plan)
                && let Some(shares) = self.load_shares(context, plan, priority).cloned()
            {
                // After a failed write, the cache has other shares than the file.
                if record.as_ref() == Some(&shares.record) {
                    let id = self.write_file(context, plan, &shares);
                    self.encryptions.push((id, plan));
                }
                self.cache.remove(&plan);
            }
        }
    }

    /// Returns whether `id` is a write of [`Self::encrypt_files`]. The record follows its file.
    pub(super) fn finish_encryption(
        &mut self,
        context: &mut Context,
        id: WriteId,
        is_durable: bool,
    ) -> bool {
        let Some((_, plan)) = (self.encryptions.extract_if(.., |write| write.0 == id)).next()
        else {
            return false;
        };
        if !is_durable {
            self.next_encryption_at = context.now + BLOB_WRITE_RETRY_DELAY;
        } else if self.plaintext_plans.remove(&plan) && self.is_confirmed(plan) {
            (context.outbox).write_records(vec![self.build_record_change(plan)]);
        }
        true
    }

    fn build_record_change(&self, plan: PlanDigest) -> (RecordKey, Option<Bytes>) {
        let record = (self.records.get(&plan)).map(|record| self.key.encrypt_data(record));
        (get_record_key(plan), record)
    }

    /// Returns the plan whose file or lock `id` has written.
    pub(super) fn finish_write(
        &mut self,
        context: &mut Context,
        id: WriteId,
        is_durable: bool,
    ) -> Option<PlanDigest> {
        if let Some((plan, _)) = (self.locks.extract_if(.., |_, write| *write == Some(id))).last() {
            self.locks.extend(is_durable.then_some((plan, None)));
            return Some(plan);
        }
        let (plan, (_, record)) = (self.writes.extract_if(.., |_, write| write.0 == id)).next()?;
        if is_durable {
            self.set_record(context, plan, &record);
        }
        Some(plan)
    }

    pub(super) fn delete_file(&mut self, context: &mut Context, plan: PlanDigest) {
        self.reads.remove(&plan);
        self.cache.remove(&plan);
        self.provisional_plans.remove(&plan);
        let has_file = self.records.remove(&plan).is_some()
            | self.unchecked_plans.remove(&plan).is_some()
            | self.writes.remove(&plan).is_some();
        if has_file {
            let changes = chain([(get_record_key(plan), None)], self.take_lock(plan));
            context.outbox.write_records(changes.collect());
            (context.outbox).push_action(Action::DeleteBlob(BlobName::Result(plan)));
        }
    }

    pub(super) fn expire_cache(&mut self, now: Timestamp) {
        (self.cache).retain(|_, (_, used_at)| now - *used_at < ARCHIVE_IDLE_TIMEOUT);
    }

    /// A failed write of the record only makes the next start read the file.
    fn set_record(&mut self, context: &mut Context, plan: PlanDigest, record: &ResultRecord) {
        let record = record.encode_record();
        self.reads.remove(&plan);
        self.unchecked_plans.remove(&plan);
        if self.records.insert(plan, record.clone()).as_ref() != Some(&record)
            && self.is_confirmed(plan)
        {
            (context.outbox).write_records(vec![self.build_record_change(plan)]);
        }
    }
}
