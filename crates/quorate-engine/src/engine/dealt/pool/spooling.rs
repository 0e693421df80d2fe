//! Moves the segments of open jobs to the spool, and back when their stages are near.
//!
//! An entry that has left the memory keeps the sets of its dealers and receivers, so it takes part in claims as before.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_component::peers::timeouts::{CORRECTION_TIMEOUT, IDLE_REPEAT_INTERVAL};
use quorate_component::spool::SpoolKey;
use quorate_evaluation::dealing::{Section, Segment, SegmentId};
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Entry, PoolOutput, PoolState};
use crate::engine::resources::JobContext;
use crate::spool::SpoolFile;

/// How an entry relates to its file.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum FileState {
    /// The entry is new.
    #[default]
    Unchecked,
    /// The entry is in memory, and any file lacks some of it.
    Outdated,
    /// The entry is in memory, and its file is written or being written.
    Current,
    /// The file is from an earlier entry or process, so its dealers and receivers are unknown.
    Unread,
    /// Only the file has the segment or the corrections.
    Unloaded,
}

/// The part of an entry that concerns the spool.
pub(super) struct Spooling {
    key: SpoolKey,
    state: FileState,
    is_loading: bool,
    /// Whether the open job had nothing left to do for the segment at the last tick.
    is_settled: bool,
    /// The dealers that were responsive when this party had all the dealings that it needed. The other parties
    /// probably have their dealings too, so claims count them after they have stopped responding.
    pub proven_dealers: PartySet,
}

/// The content of a segment's file. It is decoded with slices as its `Data`, so that loading copies nothing.
#[derive(Serialize, Deserialize)]
pub(crate) struct Record<Data = Bytes> {
    /// The claimed dealers, and the rows of each section of the extracted segment.
    segment: Option<(PartySet, [Vec<Data>; 3])>,
    /// For each part, the corrections by dealer, and the receivers of this party's own.
    parts: Vec<(BTreeMap<PartyId, Data>, PartySet)>,
    active_part_count: usize,
    proven_dealers: PartySet,
}

impl Record {
    fn decode_file(file: SpoolFile) -> Option<Self> {
        let data = file.decrypt_value()?;
        let record: Record<&[u8]> = postcard::from_bytes(&data).ok()?;
        let share_rows =
            |rows: Vec<&[u8]>| rows.into_iter().map(|row| data.slice_ref(row)).collect();
        let share_part = |(corrections, served): (BTreeMap<_, _>, _)| {
            let corrections = corrections.into_iter();
            (
                corrections
                    .map(|(dealer, slice)| (dealer, data.slice_ref(slice)))
                    .collect(),
                served,
            )
        };
        Some(Self {
            segment: record
                .segment
                .map(|(dealers, sections)| (dealers, sections.map(share_rows))),
            parts: record.parts.into_iter().map(share_part).collect(),
            active_part_count: record.active_part_count,
            proven_dealers: record.proven_dealers,
        })
    }

    /// Returns whether the record has all that `entry` of the segment `id` counts on. A file is rewritten as the
    /// entry grows, so an authentic one can be outdated.
    fn covers_entry(&self, id: SegmentId, entry: &Entry, context: &JobContext) -> bool {
        if let Some((dealers, _)) = self.segment {
            return entry.dealers == Some(dealers);
        }
        let has_correction = |index: usize, dealer| {
            entry.parts[index].corrections.contains_key(&dealer)
                || self
                    .parts
                    .get(index)
                    .is_some_and(|(corrections, _)| corrections.contains_key(&dealer))
                || entry
                    .dealers
                    .is_some_and(|dealers| !dealers.contains(dealer))
                || id.get_part(index).get_correction_size_bytes(
                    context.parameters,
                    dealer,
                    context.party,
                ) == 0
        };
        !entry.is_extracted
            && (entry.parts.iter().enumerate()).all(|(index, part)| {
                part.received_dealers
                    .iter()
                    .all(|dealer| has_correction(index, dealer))
            })
    }
}

impl Spooling {
    pub(super) fn new(id: SegmentId) -> Self {
        let content = Digest::from_value("quorate v1 spooled segment", &id);
        Self {
            key: SpoolKey {
                job: id.job,
                slot: id.stage_index,
                content,
            },
            state: FileState::default(),
            is_loading: false,
            is_settled: false,
            proven_dealers: PartySet::default(),
        }
    }

    /// Returns whether the file has data that the memory lacks.
    pub(super) fn is_spooled(&self) -> bool {
        matches!(self.state, FileState::Unread | FileState::Unloaded)
    }

    /// Returns whether the entry may lack only what its file has.
    pub(super) fn is_unread(&self) -> bool {
        self.state == FileState::Unread
    }

    pub(super) fn is_loading(&self) -> bool {
        self.is_loading
    }

    pub(super) fn is_settled(&self) -> bool {
        self.is_settled
    }

    /// Returns whether the entry needs no memory while its job is open.
    pub(super) fn is_dormant(&self) -> bool {
        self.state == FileState::Unloaded && self.is_settled && !self.is_loading
    }

    /// Records that the entry has data that its file lacks.
    pub(super) fn mark_outdated(&mut self) {
        if self.state == FileState::Current {
            self.state = FileState::Outdated;
        }
    }
}

/// Returns whether an open job has nothing left to do for `entry`.
fn check_settled(
    (id, entry): (SegmentId, &Entry),
    is_claimable: bool,
    context: &JobContext,
) -> bool {
    let parts = &entry.parts[..entry.active_part_count];
    if entry.dealers.is_some() {
        return entry.is_extracted && (entry.segment.is_some() || entry.spooling.is_spooled());
    }
    let dealers = entry.list_holdings()[parts.len() - 1];
    let is_dealt = parts
        .iter()
        .all(|part| (part.served | id.absent_parties).len() == context.parameters.party_count);
    let idle_duration = context.now - entry.requests.get_arrival_time();
    // The last dealers are the slack of the claim, but a slow one must not delay the later jobs.
    let has_dealers = match dealers.len() >= parts[parts.len() - 1].dealer_count {
        true => {
            (context.get_responsive_parties() - dealers).is_empty()
                || idle_duration >= context.engine.health.get_timeout(CORRECTION_TIMEOUT)
        }
        false => context.is_quorum(dealers) && idle_duration >= IDLE_REPEAT_INTERVAL,
    };
    !is_claimable && is_dealt && has_dealers
}

/// Writes the settled entries of an open job, and frees their memory if other jobs need it.
pub(super) fn store_entries(
    pool: &mut PoolState,
    context: &mut JobContext,
    (deadline, is_contended): (Timestamp, bool),
) {
    // A new forecast has replaced these, and they would compete with its segments for their slots.
    let segments = pool.window.get_segments();
    (pool.entries).retain(|id, entry| {
        segments.contains(id) || entry.dealers.is_some() || !entry.spooling.is_settled
    });
    for (&id, entry) in &mut pool.entries {
        let is_settled = !entry.spooling.is_unread()
            && check_settled((id, entry), pool.window.is_claimable(id), context);
        if std::mem::replace(&mut entry.spooling.is_settled, is_settled) != is_settled {
            pool.is_changed = true;
            if is_settled && entry.dealers.is_none() && !entry.spooling.is_spooled() {
                let dealers = entry.list_holdings()[entry.active_part_count - 1];
                entry.spooling.proven_dealers =
                    entry.spooling.proven_dealers | (dealers & context.get_responsive_parties());
            }
        }
        let (key, now, spool) = (entry.spooling.key, context.now, &mut context.engine.spool);
        let size_bytes = entry.count_correction_bytes()
            + entry
                .segment
                .as_ref()
                .map_or(0, |_| id.demand.get_size_bytes());
        match entry.spooling.state {
            _ if !is_settled || !segments.contains(&id) || spool.is_writing(key) => {}
            FileState::Current if !spool.has_file(key) => entry.spooling.mark_outdated(),
            FileState::Current if is_contended => {
                unload_entry(entry);
                pool.is_changed = true;
            }
            FileState::Outdated if spool.make_room(now, key, deadline, size_bytes) => {
                let record = Record {
                    segment: entry.dealers.zip(entry.segment.as_ref().map(|segment| {
                        [&segment.elements, &segment.bits, &segment.zeros]
                            .map(|section| section.rows.clone())
                    })),
                    parts: entry
                        .parts
                        .iter()
                        .map(|part| (BTreeMap::clone(&part.corrections), part.served))
                        .collect(),
                    active_part_count: entry.active_part_count,
                    proven_dealers: entry.spooling.proven_dealers,
                };
                spool.write_file(key, deadline, size_bytes, || record);
                entry.spooling.state = FileState::Current;
            }
            _ => {}
        }
    }
}

fn unload_entry(entry: &mut Entry) {
    for part in &mut entry.parts {
        part.corrections.take_all();
    }
    (entry.segment, entry.spooling.state) = (None, FileState::Unloaded);
}

/// Frees the spooled segments of a due job that waits for memory, so that the earlier jobs can use that.
pub(super) fn unload_waiting_entries(pool: &mut PoolState, context: &JobContext) {
    let (consumer, engine) = (&pool.consumer, &context.engine);
    if consumer.limit_bytes.is_some() || consumer.is_admitted || !engine.memory.has_waiting_stage()
    {
        return;
    }
    for (id, entry) in &mut pool.entries {
        let key = entry.spooling.key;
        if entry.spooling.state == FileState::Current
            && entry.is_extracted == entry.segment.is_some()
            && !consumer.handoff_stages.contains(&id.stage_index)
            && engine.spool.has_file(key)
            && !engine.spool.is_writing(key)
        {
            unload_entry(entry);
            pool.is_changed = true;
        }
    }
}

/// Finds the files of new entries, reads those that the job needs, and resets the entries whose files are lost.
pub(super) fn load_entries(pool: &mut PoolState, context: &mut JobContext) {
    let (consumer, spool) = (&pool.consumer, &mut context.engine.spool);
    let mut lost_ids = Vec::new();
    for (&id, Entry { spooling, .. }) in &mut pool.entries {
        if spooling.state == FileState::Unchecked {
            spooling.state = match spool.has_file(spooling.key) {
                true => FileState::Unread,
                false => FileState::Outdated,
            };
        }
        if !spooling.is_spooled() {
            continue;
        }
        let is_needed = match consumer.limit_bytes {
            Some(_) => !spooling.is_settled && consumer.is_admitted,
            None => consumer.is_admitted && pool.window.get_segments().contains(&id),
        };
        if !spool.has_file(spooling.key) {
            lost_ids.push(id);
        } else if (is_needed || consumer.handoff_stages.contains(&id.stage_index))
            && !std::mem::replace(&mut spooling.is_loading, true)
        {
            spool.read_file(spooling.key);
        }
    }
    lost_ids.into_iter().for_each(|id| reset_entry(pool, id));
}

/// Lets the party collect the segment `id` again, as after a restart without a spool.
fn reset_entry(pool: &mut PoolState, id: SegmentId) {
    pool.entries.remove(&id);
    pool.insert_entry(id).spooling.state = FileState::Outdated;
    (pool.has_lost_corrections, pool.is_changed) = (true, true);
}

/// Verifies and decodes a `file` that an entry has read.
pub(super) fn open_file(pool: &PoolState, context: &mut JobContext, file: SpoolFile) {
    let is_reader =
        |(_, entry): &(_, &Entry)| entry.spooling.is_loading && entry.spooling.key == file.key;
    if let Some((&id, _)) = pool.entries.iter().find(is_reader) {
        pool.spawn_task(context, move || {
            PoolOutput::Loaded(id, Record::decode_file(file))
        });
    }
}

/// Merges the `record` from the file of `id` with what has arrived since.
pub(super) fn finish_load(
    pool: &mut PoolState,
    context: &mut JobContext,
    id: SegmentId,
    record: Option<Record>,
) {
    let Some(entry) = pool
        .entries
        .get_mut(&id)
        .filter(|entry| entry.spooling.is_loading)
    else {
        return;
    };
    let Some(record) = record.filter(|record| record.covers_entry(id, entry, context)) else {
        tracing::warn!(job = ?id.job, id.stage_index, "a spool file is damaged or outdated, so its segment is dealt again");
        context.engine.spool.delete_file(entry.spooling.key);
        return reset_entry(pool, id);
    };
    let has_arrivals = entry.parts.iter().any(|part| !part.corrections.is_empty());
    for (part, (corrections, served)) in entry.parts.iter_mut().zip(record.parts) {
        part.served = part.served | served;
        for (dealer, correction) in corrections {
            if entry.dealers.is_none_or(|dealers| dealers.contains(dealer)) {
                part.received_dealers.insert(dealer);
                part.corrections.insert(dealer, correction);
            }
        }
    }
    if let Some((dealers, sections)) = record.segment {
        let [elements, bits, zeros] = sections.map(|rows| Section { rows });
        for part in &mut entry.parts {
            part.received_dealers = part.received_dealers | dealers;
            part.corrections.take_all();
        }
        (entry.is_extracted, entry.segment) = (
            true,
            Some(Arc::new(Segment {
                elements,
                bits,
                zeros,
            })),
        );
    } else if entry.dealers.is_none() {
        entry.active_part_count = entry.active_part_count.max(record.active_part_count);
    }
    let spooling = &mut entry.spooling;
    (spooling.is_loading, spooling.proven_dealers) = (false, record.proven_dealers);
    spooling.state = if has_arrivals {
        FileState::Outdated
    } else {
        FileState::Current
    };
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::dealt::pool::fixture::{SEGMENT, run_pool_test};
    use crate::engine::memory::MemoryDemand;
    use crate::job_order::JobPosition;
    use crate::spool::Spool;

    #[test]
    fn only_a_job_that_waits_for_memory_unloads_its_spooled_segments() {
        for (is_admitted, job_count, expected) in
            [(false, 2, true), (true, 2, false), (false, 1, false)]
        {
            run_pool_test(|pool, context| {
                (pool.consumer.limit_bytes, pool.consumer.is_admitted) = (None, is_admitted);
                let entry = pool.insert_entry(SEGMENT);
                entry.parts[0]
                    .corrections
                    .insert(PartyId(1), vec![0; 8].into());
                entry.spooling.state = FileState::Current;
                let key = entry.spooling.key;
                context.engine.spool = Spool::new(pool.keys.clone(), 1 << 20, &[(key, 8)].into());
                for index in 0..job_count {
                    context.engine.memory.admit_stage(MemoryDemand {
                        position: JobPosition::from_index(index),
                        size_bytes: 1 << 40,
                        is_evaluating: false,
                    });
                }
                unload_waiting_entries(pool, context);
                let entry = pool.insert_entry(SEGMENT);
                let is_freed = entry.count_correction_bytes() == 0;
                assert_eq!(
                    (entry.spooling.is_spooled(), is_freed),
                    (expected, expected)
                );
            });
        }
    }

    #[test]
    fn earlier_version_of_a_file_resets_its_entry() {
        for (recorded_count, is_extracted, expected) in
            [(4, false, true), (2, false, false), (4, true, false)]
        {
            run_pool_test(|pool, context| {
                let entry = pool.insert_entry(SEGMENT);
                (entry.parts[0].received_dealers, entry.is_extracted) =
                    (PartySet::with_all(4), is_extracted);
                (entry.spooling.state, entry.spooling.is_loading) = (FileState::Unloaded, true);
                let corrections = PartySet::with_all(recorded_count)
                    .iter()
                    .map(|dealer| (dealer, Bytes::new()));
                let record = Record {
                    segment: None,
                    parts: vec![(corrections.collect(), PartySet::default())],
                    active_part_count: 1,
                    proven_dealers: PartySet::default(),
                };
                finish_load(pool, context, SEGMENT, Some(record));
                let entry = pool.insert_entry(SEGMENT);
                assert_eq!(entry.parts[0].received_dealers.len() == 4, expected);
                assert!(!entry.is_extracted && !entry.spooling.is_spooled());
            });
        }
    }
}
