//! The index, the budget and the encryption of the spool, which keeps the randomness of open jobs on disk.
//!
//! A file only caches what the party could fetch or compute again. Its name comes from a decided claim or a
//! segment's ID under the job's current continuity value, and its authenticated content repeats that name. So
//! no file, however it was restored, changes which randomness a plan uses. Only a [`Binding`] outlives that value. `docs/design/spool.md` has the rules.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::pairwise_keys::{PairwiseKeys, STORAGE_HEADER};
use quorate_circuit::machine::Buffer;
use quorate_component::peers::timeouts::SPOOL_RETRY_DELAY;
use quorate_component::spool::{SpoolEvent, SpoolKey, SpoolOperation};
use quorate_types::ids::{Digest, JobDigest, PlanDigest, append_encoding, encode_value};
use quorate_types::time::Timestamp;
use serde::Serialize;

/// The slot of a job's preparation. A segment has the index of its stage.
pub(crate) const PREPARATION_SLOT: u32 = u32::MAX;
const BINDING_SLOT: u32 = PREPARATION_SLOT - 1;

struct Entry {
    size_bytes: u64,
    is_written: bool,
    /// Whether this process has written or verified the file.
    is_verified: bool,
    /// That of the job. The files with the latest ones yield to the others.
    deadline: Timestamp,
}

/// What one party has in its spool.
pub struct Spool {
    keys: Arc<PairwiseKeys>,
    budget_bytes: u64,
    entries: BTreeMap<SpoolKey, Entry>,
    size_bytes: u64,
    /// The end of the pause after a failed write.
    paused_until: Timestamp,
    operations: VecDeque<SpoolOperation>,
}

/// The fact that a plan has been bound under the continuity value of a preparation. No other plan can ever be,
/// so this one may go on using the preparation under a later value.
#[derive(Clone, Copy, Serialize)]
pub struct Binding {
    /// The job of the plan.
    pub job: JobDigest,
    /// The decided plan.
    pub plan: PlanDigest,
    /// The digest of the PRSS keys, which a rollback can replace within one key epoch.
    pub key_digest: Digest,
}

/// The unverified content of a file.
pub struct SpoolFile {
    pub(crate) key: SpoolKey,
    data: Bytes,
    keys: Arc<PairwiseKeys>,
}

impl SpoolFile {
    /// Returns the encoded value, if this party has written it under this key. Call it inside a compute task.
    pub(crate) fn decrypt_value(self) -> Option<Bytes> {
        let mut data = Buffer::from(Vec::from(self.data));
        let header = encode_header(self.key);
        let is_authentic = self.keys.decrypt_in_place(&mut data)
            && data[STORAGE_HEADER.len()..].starts_with(&header[STORAGE_HEADER.len()..]);
        is_authentic.then(|| Bytes::from_owner(data).slice(header.len()..))
    }
}

pub(crate) fn build_preparation_key(job: JobDigest, preparation: PlanDigest) -> SpoolKey {
    SpoolKey {
        job,
        slot: PREPARATION_SLOT,
        content: preparation.0,
    }
}

fn encode_header(key: SpoolKey) -> Vec<u8> {
    append_encoding(
        &STORAGE_HEADER,
        &("quorate v1 spool file", key.job, key.slot, key.content),
    )
}

impl Spool {
    /// Creates the index of the files with `sizes_bytes`.
    pub fn new(
        keys: Arc<PairwiseKeys>,
        budget_bytes: u64,
        sizes_bytes: &BTreeMap<SpoolKey, u64>,
    ) -> Self {
        let create_entry = |(&key, &size_bytes)| {
            (
                key,
                Entry {
                    size_bytes,
                    is_written: true,
                    is_verified: false,
                    deadline: Timestamp::default(),
                },
            )
        };
        Self {
            keys,
            budget_bytes,
            entries: sizes_bytes.iter().map(create_entry).collect(),
            size_bytes: sizes_bytes.values().sum(),
            paused_until: Timestamp::default(),
            operations: VecDeque::new(),
        }
    }

    /// Returns the next operation for the disk.
    pub fn poll_operation(&mut self) -> Option<SpoolOperation> {
        self.operations.pop_front()
    }

    pub(crate) fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns whether the file can be read.
    pub(crate) fn has_file(&self, key: SpoolKey) -> bool {
        self.entries.get(&key).is_some_and(|entry| entry.is_written)
    }

    /// Returns whether this process has written or verified the file. A crash may have torn any other.
    pub(crate) fn is_verified(&self, key: SpoolKey) -> bool {
        self.entries
            .get(&key)
            .is_some_and(|entry| entry.is_verified)
    }

    pub(crate) fn mark_verified(&mut self, key: SpoolKey) {
        self.entries
            .entry(key)
            .and_modify(|entry| entry.is_verified = true);
    }

    pub(crate) fn is_writing(&self, key: SpoolKey) -> bool {
        self.entries
            .get(&key)
            .is_some_and(|entry| !entry.is_written)
    }

    /// Makes room for about `size_bytes` in the slot of `key`, at the cost of the jobs after `deadline`.
    /// Returns whether [`Self::write_file`] may follow.
    pub(crate) fn make_room(
        &mut self,
        now: Timestamp,
        key: SpoolKey,
        deadline: Timestamp,
        size_bytes: usize,
    ) -> bool {
        if now < self.paused_until {
            return false;
        }
        let first_key = SpoolKey {
            content: Default::default(),
            ..key
        };
        let slot_keys = (self.entries.range(first_key..).map(|(&other, _)| other))
            .take_while(|other| (other.job, other.slot) == (key.job, key.slot));
        let mut deleted_keys = Vec::from_iter(slot_keys);
        let replaced_bytes: u64 = deleted_keys
            .iter()
            .map(|key| self.entries[key].size_bytes)
            .sum();
        let mut total_bytes = self.size_bytes - replaced_bytes + size_bytes as u64;
        if total_bytes > self.budget_bytes {
            let positions = self
                .entries
                .iter()
                .map(|(&other, entry)| (entry.deadline, other));
            let mut later = Vec::from_iter(positions.filter(|(time, other)| {
                (*time, other.job) > (deadline, key.job) && other.job != key.job
            }));
            later.sort_unstable();
            while total_bytes > self.budget_bytes {
                let Some((_, other)) = later.pop() else {
                    return false;
                };
                total_bytes -= self.entries[&other].size_bytes;
                deleted_keys.push(other);
            }
        }
        deleted_keys
            .into_iter()
            .for_each(|key| self.delete_file(key));
        true
    }

    /// Writes the value that `build_value` returns, which runs off the event loop.
    pub(crate) fn write_file<T: Serialize>(
        &mut self,
        key: SpoolKey,
        deadline: Timestamp,
        size_bytes: usize,
        build_value: impl FnOnce() -> T + Send + 'static,
    ) {
        let (keys, size_bytes) = (self.keys.clone(), size_bytes as u64);
        self.insert_entry(
            key,
            Entry {
                size_bytes,
                is_written: false,
                is_verified: true,
                deadline,
            },
        );
        let encode = move || {
            let mut data = append_encoding(&encode_header(key), &build_value());
            keys.encrypt_in_place(&mut data);
            data.into()
        };
        self.operations
            .push_back(SpoolOperation::Write(key, Box::new(encode)));
    }

    /// Starts a read. It yields a [`SpoolFile`], or else ends [`Self::has_file`].
    pub(crate) fn read_file(&mut self, key: SpoolKey) {
        self.operations.push_back(SpoolOperation::Read(key));
    }

    pub(crate) fn delete_file(&mut self, key: SpoolKey) {
        if let Some(entry) = self.entries.remove(&key) {
            self.size_bytes -= entry.size_bytes;
            self.operations.push_back(SpoolOperation::Delete(key));
        }
    }

    /// Records that the plan of `binding` is bound under the continuity value of the spooled `preparation`.
    pub fn record_binding(&mut self, now: Timestamp, binding: Binding, preparation: PlanDigest) {
        let (key, deadline) = (
            self.build_binding_key(binding, preparation),
            Timestamp::default(),
        );
        if self
            .entries
            .contains_key(&build_preparation_key(binding.job, preparation))
            && !self.entries.contains_key(&key)
            && self.make_room(now, key, deadline, 0)
        {
            self.write_file(key, deadline, 0, || ());
        }
    }

    /// Returns whether any process of this party has called [`Self::record_binding`] with these arguments.
    pub fn has_binding(&self, binding: Binding, preparation: PlanDigest) -> bool {
        self.entries
            .contains_key(&self.build_binding_key(binding, preparation))
    }

    /// The name is the whole record. Only this party can compute it.
    fn build_binding_key(&self, binding: Binding, preparation: PlanDigest) -> SpoolKey {
        let statement = encode_value(&("quorate v1 spooled binding", binding, preparation));
        let content = Digest::from_bytes(&self.keys.encrypt_stored(&statement));
        SpoolKey {
            job: binding.job,
            slot: BINDING_SLOT,
            content,
        }
    }

    /// Deletes the files of all jobs but those with `deadlines`.
    pub fn retain_jobs(&mut self, deadlines: &BTreeMap<JobDigest, Timestamp>) {
        let mut unused_keys = Vec::new();
        for (&key, entry) in &mut self.entries {
            match deadlines.get(&key.job) {
                Some(&deadline) => entry.deadline = deadline,
                None => unused_keys.push(key),
            }
        }
        unused_keys
            .into_iter()
            .for_each(|key| self.delete_file(key));
    }

    /// Applies `event`, and returns the file of a read.
    pub(crate) fn handle_event(&mut self, now: Timestamp, event: SpoolEvent) -> Option<SpoolFile> {
        match event {
            SpoolEvent::Read(key, data) => {
                return Some(SpoolFile {
                    key,
                    data,
                    keys: self.keys.clone(),
                });
            }
            SpoolEvent::Written(key, size_bytes) => {
                let deadline = self.entries.get(&key)?.deadline;
                self.insert_entry(
                    key,
                    Entry {
                        is_verified: true,
                        size_bytes,
                        is_written: true,
                        deadline,
                    },
                );
            }
            SpoolEvent::Lost(key) => {
                if self.is_writing(key) {
                    self.paused_until = now + SPOOL_RETRY_DELAY;
                }
                self.delete_file(key);
            }
        }
        None
    }

    fn insert_entry(&mut self, key: SpoolKey, entry: Entry) {
        self.size_bytes += entry.size_bytes;
        self.size_bytes -= self
            .entries
            .insert(key, entry)
            .map_or(0, |old| old.size_bytes);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use quorate_math::SharingParameters;
    use quorate_types::ids::PartyId;
    use quorate_types::roster::Roster;
    use rand::SeedableRng;

    use super::*;

    const NOW: Timestamp = Timestamp(1);

    pub(crate) fn create_spool(party: u8, budget_bytes: u64) -> Spool {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (roster, identities) =
            Roster::generate_local(SharingParameters::new(3, 1).unwrap(), random);
        let keys = PairwiseKeys::new(
            &Arc::new(roster),
            &identities[usize::from(party)],
            PartyId(party),
        );
        Spool::new(keys.into(), budget_bytes, &BTreeMap::new())
    }

    fn get_key(job: u8, content: u8) -> SpoolKey {
        SpoolKey {
            job: JobDigest(Digest([job; 32])),
            slot: 0,
            content: Digest([content; 32]),
        }
    }

    /// Writes 10 bytes for a job whose deadline is the first byte of its digest. Returns whether they fit.
    fn write_file(spool: &mut Spool, now: Timestamp, key: SpoolKey) -> bool {
        let deadline = Timestamp(key.job.0.0[0].into());
        let has_room = spool.make_room(now, key, deadline, 10);
        if has_room {
            spool.write_file(key, deadline, 10, || String::from("secret"));
        }
        has_room
    }

    #[test]
    fn file_is_encrypted_and_decodes_only_whole_under_its_key_at_its_party() {
        let (mut spool, key) = (create_spool(0, 100), get_key(1, 1));
        write_file(&mut spool, NOW, key);
        let Some(SpoolOperation::Write(_, encode)) = spool.poll_operation() else {
            panic!("expected a write");
        };
        let data = encode();
        assert!(!data.windows(6).any(|window| window == b"secret"));
        let decode = |party, key, data| {
            let file = create_spool(party, 0).handle_event(NOW, SpoolEvent::Read(key, data));
            postcard::from_bytes::<String>(&file.unwrap().decrypt_value()?).ok()
        };
        assert_eq!(decode(0, key, data.clone()).as_deref(), Some("secret"));
        for other_key in [get_key(2, 1), get_key(1, 2), SpoolKey { slot: 1, ..key }] {
            assert_eq!(decode(0, other_key, data.clone()), None);
        }
        assert_eq!(decode(1, key, data.clone()), None);
        assert!((0..data.len()).all(|length| decode(0, key, data.slice(..length)).is_none()));
    }

    #[test]
    fn earliest_deadlines_get_the_budget_and_a_slot_has_one_file() {
        let spool = &mut create_spool(0, 20);
        let keys = [
            get_key(3, 0),
            get_key(2, 0),
            get_key(4, 0),
            get_key(1, 0),
            get_key(2, 1),
        ];
        assert_eq!(
            keys.map(|key| write_file(spool, NOW, key)),
            [true, true, false, true, true]
        );
        assert_eq!(
            keys.map(|key| spool.is_writing(key)),
            [false, false, false, true, true]
        );
        spool.retain_jobs(&[(keys[3].job, NOW)].into());
        assert_eq!(spool.get_size_bytes(), 10);
    }

    #[test]
    fn binding_holds_only_for_its_plan_keys_and_preparation() {
        let [first, second] = [1, 2].map(|byte| Digest([byte; 32]));
        let binding = Binding {
            job: JobDigest(first),
            plan: PlanDigest(first),
            key_digest: first,
        };
        let spool = &mut create_spool(0, 100);
        write_file(
            spool,
            NOW,
            build_preparation_key(binding.job, PlanDigest(first)),
        );
        spool.record_binding(NOW, binding, PlanDigest(first));
        assert!(spool.has_binding(binding, PlanDigest(first)));
        assert!(!spool.has_binding(binding, PlanDigest(second)));
        for other in [
            Binding {
                plan: PlanDigest(second),
                ..binding
            },
            Binding {
                key_digest: second,
                ..binding
            },
        ] {
            assert!(!spool.has_binding(other, PlanDigest(first)));
        }
    }

    #[test]
    fn failed_write_pauses_the_writes() {
        let (spool, key) = (&mut create_spool(0, 20), get_key(1, 0));
        write_file(spool, NOW, key);
        spool.handle_event(NOW, SpoolEvent::Lost(key));
        assert_eq!(
            [NOW, NOW + SPOOL_RETRY_DELAY].map(|now| write_file(spool, now, key)),
            [false, true]
        );
    }
}
