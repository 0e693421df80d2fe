//! Which snapshot a party continues from, and how it comes to hold it.
//!
//! A party *holds* a snapshot if it has the public part and its own shares of the masks. The public
//! part comes from any one peer, and `masks` supplies the rest.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::masks::MaskChunk;
use crate::context::Context;
use crate::engine::catch_up::CatchUpItem;
use crate::engine::error::AttemptError;
use crate::engine::job::Job;
use crate::engine::progress::{Mark, Progress};
use crate::engine::shared::Shared;
use crate::engine::snapshot::CertifiedSnapshot;
use crate::engine::task::SnapshotSource;
use crate::ids::{PartyId, PartySet};

#[derive(Default)]
pub(super) struct Handoff {
    /// The snapshot that this party is acquiring.
    target: Option<Mark>,
    /// Whether the target may have changed since it was selected. Every tick sets it.
    is_changed: bool,
    pub pending: Option<Pending>,
    /// Whether the party needs a snapshot that too few responsive parties hold.
    pub is_stuck: bool,
    /// The chunks of masks that were recovered from peers, and the parties that helped.
    pub recovered: BTreeMap<MaskChunk, Bytes>,
    pub helpers: PartySet,
    /// Set after a mismatch with a certificate, so that every mask is recovered from peers.
    pub distrusts_own_masks: bool,
    /// The peers' requests that wait for the result to be read.
    pub mask_requests: Vec<(PartyId, MaskChunk, PartySet)>,
}

/// The public part of a snapshot whose masks this party is collecting.
pub(super) struct Pending {
    pub certified: CertifiedSnapshot,
    source: PartyId,
    /// The stages of this attempt whose segments are worth asking their dealers for.
    pub needed_stages: BTreeSet<u32>,
    /// Whether some mask must be recovered from peers.
    pub needs_recovery: bool,
    /// Whether that is put off, because it is expensive and the job has enough members.
    pub is_deferred: bool,
    pub is_completing: bool,
}

impl Handoff {
    pub fn has_target(&self) -> bool {
        self.target.is_some()
    }

    /// Returns the pending snapshot, if it is the target.
    pub fn get_pending_target(&mut self) -> Option<&mut Pending> {
        self.pending
            .as_mut()
            .filter(|pending| Some(pending.certified.snapshot.mark) == self.target)
    }

    /// Returns the stages whose segments the pending snapshot waits for.
    pub fn list_needed_stages(&self) -> BTreeSet<u32> {
        let pending = self.pending.iter().filter(|pending| !pending.is_deferred);
        (pending.flat_map(|pending| pending.needed_stages.iter().copied())).collect()
    }

    fn get_pending_mark(&self) -> Option<Mark> {
        Some(self.pending.as_ref()?.certified.snapshot.mark)
    }
}

impl Job {
    /// Returns the snapshot that this party is acquiring with dealt randomness.
    pub(in crate::engine::job) fn get_handoff_target(&self) -> Option<Mark> {
        self.dealt.as_ref()?.handoff.target
    }

    /// Makes the next event select the target again.
    pub(in crate::engine::job) fn mark_snapshots_changed(&mut self) {
        if let Some(dealt) = &mut self.dealt {
            dealt.handoff.is_changed = true;
        }
    }

    /// Returns the peers to ask for the public part of the target.
    pub(in crate::engine::job) fn find_target_sources(&self, context: &Context) -> PartySet {
        let pending_mark = self
            .dealt
            .as_ref()
            .and_then(|dealt| dealt.handoff.get_pending_mark());
        match self.get_handoff_target() {
            Some(mark) if Some(mark) != pending_mark && !self.commit.is_on_disk(mark) => {
                self.find_mask_holders(context, mark)
            }
            _ => PartySet::default(),
        }
    }

    /// Applies a verified snapshot. One from a peer lacks the masks.
    pub(in crate::engine::job) fn handle_dealt_snapshot(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        (source, attempt): (SnapshotSource, u32),
        certified: Option<CertifiedSnapshot>,
    ) {
        self.mark_snapshots_changed();
        match (source, certified) {
            (SnapshotSource::Disk(slot), certified) => {
                self.record_slot(context, shared, slot, certified)
            }
            (SnapshotSource::Peer(sender), Some(certified)) => {
                let (key, mark) = (
                    (self.assignment.plan, CatchUpItem::Snapshot),
                    certified.snapshot.mark,
                );
                shared.catch_up.finish_request(context.now, key, sender);
                // The sender may have moved on since the request.
                let is_useful = |target: Mark| {
                    target == mark
                        || (mark.attempt == self.attempt && !target.is_result && mark > target)
                };
                if let Some(handoff) = self.dealt.as_mut().map(|dealt| &mut dealt.handoff)
                    && handoff.target.is_some_and(is_useful)
                    && handoff.get_pending_mark() != Some(mark)
                {
                    handoff.target = Some(mark);
                    handoff.pending = Some(Pending {
                        certified,
                        source: sender,
                        needed_stages: BTreeSet::new(),
                        needs_recovery: false,
                        is_deferred: false,
                        is_completing: false,
                    });
                    self.collect_masks(context, shared);
                }
            }
            (SnapshotSource::Peer(_), None) => {}
            (SnapshotSource::OwnExecution, _) if attempt != self.attempt || self.run.is_none() => {}
            (SnapshotSource::OwnExecution, Some(certified)) => {
                if Some(certified.snapshot.mark)
                    > self.commit.get_certified().filter(|mark| !mark.is_result)
                {
                    self.adopt_held_snapshot(context, shared, source, certified);
                }
            }
            (SnapshotSource::OwnExecution, None) => {
                self.handle_outcome(context, shared, Err(AttemptError::WrongMasks))
            }
        }
    }

    /// Applies the pending snapshot with its masks, or `None` if they were wrong.
    pub(in crate::engine::job) fn handle_completion(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        mark: Mark,
        certified: Option<CertifiedSnapshot>,
    ) {
        let Some(handoff) = self.dealt.as_mut().map(|dealt| &mut dealt.handoff) else {
            return;
        };
        let Some(pending) = handoff
            .pending
            .as_mut()
            .filter(|pending| pending.certified.snapshot.mark == mark)
        else {
            return;
        };
        pending.is_completing = false;
        let source = SnapshotSource::Peer(pending.source);
        match certified {
            Some(certified) if handoff.target == Some(mark) => {
                self.adopt_held_snapshot(context, shared, source, certified)
            }
            Some(_) => {}
            None => {
                tracing::warn!(plan = ?self.assignment.plan, "the collected masks do not match the certificate");
                shared
                    .mask_recovery
                    .demote_helpers(context.now, std::mem::take(&mut handoff.helpers));
                handoff.recovered.clear();
                handoff.distrusts_own_masks = true;
            }
        }
    }

    /// Updates the target, and adopts it if this party holds it.
    pub(super) fn advance_handoff(&mut self, context: &mut Context, shared: &mut Shared) {
        if self.commit.is_reading()
            || !self
                .dealt
                .as_mut()
                .is_some_and(|dealt| std::mem::take(&mut dealt.handoff.is_changed))
        {
            return;
        }
        let loaded = self.commit.take_loaded_snapshots();
        let (target, is_stuck) = self.select_target(context);
        let Some(dealt) = &mut self.dealt else { return };
        (dealt.handoff.target, dealt.handoff.is_stuck) = (target, is_stuck);
        if dealt.bases.get(&self.attempt) == Some(&None) {
            dealt.epoch.lacks_base = false;
        }
        if target.is_none() && !is_stuck && dealt.handoff.pending.is_some() {
            self.end_handoff(shared);
        }
        // A committed result that was read on demand is the only snapshot that is not a target.
        let Some(mark) = target.or(self
            .commit
            .get_certified()
            .filter(|_| self.commit.get_cache().is_none()))
        else {
            return;
        };
        let mut held = self
            .commit
            .get_cache()
            .map(|cache| &**cache)
            .into_iter()
            .chain(&loaded);
        if let Some(certified) = held
            .find(|certified| certified.snapshot.mark == mark)
            .cloned()
        {
            self.adopt_held_snapshot(context, shared, SnapshotSource::OwnExecution, certified);
        } else if target.is_some() && self.commit.is_on_disk(mark) {
            self.read_snapshot(context);
        }
    }

    /// Returns the responsive peers that serve the snapshot at `mark` and its masks.
    pub(super) fn find_mask_holders(&self, context: &Context, mark: Mark) -> PartySet {
        self.find_peers(context.responsive_peers, |peer| {
            peer.certified == Some(mark)
        })
    }

    /// Returns the responsive parties, this one included, whose progress satisfies `predicate`.
    pub(in crate::engine::job) fn find_parties(
        &self,
        context: &Context,
        predicate: impl Fn(&Progress) -> bool,
    ) -> PartySet {
        let own_party = predicate(&self.get_progress()).then_some(context.party);
        self.find_peers(context.responsive_peers, predicate) | own_party.into_iter().collect()
    }

    /// Returns the marks with `predicate` that t+1 responsive parties hold.
    pub(super) fn list_viable_marks(
        &self,
        context: &Context,
        predicate: impl Fn(&Mark) -> bool,
    ) -> impl Iterator<Item = Mark> {
        let threshold = self
            .dealt
            .as_ref()
            .map_or(0, |dealt| dealt.keys.parameters.threshold);
        let peers = self
            .iterate_peers(context.responsive_peers)
            .map(|(_, peer)| peer);
        let mut holder_counts = BTreeMap::<Mark, usize>::new();
        for party in peers.chain([self.get_progress()]) {
            for mark in party.list_held_marks().filter(&predicate) {
                *holder_counts.entry(mark).or_default() += 1;
            }
        }
        holder_counts
            .into_iter()
            .filter_map(move |(mark, count)| (count > threshold).then_some(mark))
    }

    /// Returns the result that all parties converge on: a committed one, or else the earliest.
    pub(super) fn find_viable_result(&self, context: &Context) -> Option<Mark> {
        let is_committed = |mark: Mark| {
            !self
                .find_parties(context, |party| {
                    party.is_result_committed && party.stored == Some(mark)
                })
                .is_empty()
        };
        self.list_viable_marks(context, |mark| mark.is_result)
            .max_by_key(|&mark| (is_committed(mark), mark))
    }

    /// Returns the snapshot to acquire, and whether the party needs one that it cannot get.
    fn select_target(&self, context: &Context) -> (Option<Mark>, bool) {
        if let Some(result) = self.find_viable_result(context) {
            let is_adopted = self.run.is_none() && self.commit.get_certified() == Some(result);
            return ((!is_adopted).then_some(result), false);
        }
        let (Some(dealt), Some(run)) = (&self.dealt, &self.run) else {
            return (None, false);
        };
        let has_helpers = |mark: Mark| {
            self.list_viable_marks(context, |other| *other == mark)
                .next()
                .is_some()
        };
        let is_needed =
            |mark: &Mark| mark.attempt == self.attempt && self.is_snapshot_needed(*mark);
        let pending = dealt.handoff.pending.as_ref();
        // Peers return to a base on their disks, but not to an earlier snapshot of this attempt.
        let is_obtainable = |mark: Mark| {
            pending.is_none_or(|pending| {
                pending.certified.snapshot.mark != mark || !pending.needs_recovery
            }) || self.find_mask_holders(context, mark).len() > dealt.keys.parameters.threshold
        };
        // A snapshot that is being completed stays the target, or the party would chase the front.
        if let Some((pending, mark)) = pending.zip(dealt.handoff.get_pending_mark())
            && is_needed(&mark)
            && (pending.is_deferred || is_obtainable(mark))
        {
            return (Some(mark), false);
        }
        let own_marks = self.get_progress().list_held_marks();
        let own_marks = own_marks.filter(|mark| {
            mark.attempt == self.attempt && mark.layer > run.execution.get_base_layer()
        });
        let latest = self
            .find_corroborated_mark(context, |mark| mark.attempt == self.attempt)
            .filter(is_needed);
        let base = dealt
            .bases
            .get(&self.attempt)
            .copied()
            .flatten()
            .filter(|_| dealt.epoch.lacks_base);
        if let Some(mark) = own_marks.max() {
            (Some(mark), false)
        } else if let Some(mark) = latest {
            (is_obtainable(mark).then_some(mark), !is_obtainable(mark))
        } else if let Some(mark) = base.filter(|_| self.committee.is_member()) {
            let is_available =
                self.get_progress().list_held_marks().any(|own| own == mark) || has_helpers(mark);
            (is_available.then_some(mark), !is_available)
        } else {
            (None, false)
        }
    }

    fn adopt_held_snapshot(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        source: SnapshotSource,
        certified: CertifiedSnapshot,
    ) {
        let mark = certified.snapshot.mark;
        // The target is stale if the attempt changed during a disk read. Continuing from it would
        // use this attempt's masks for other values than the peers do.
        let base = (self.dealt.as_ref()).and_then(|dealt| *dealt.bases.get(&self.attempt)?);
        if !mark.is_result && mark.attempt < self.attempt && base != Some(mark) {
            return;
        }
        self.adopt_snapshot(context, shared, source, certified);
        let Some(dealt) = &mut self.dealt else { return };
        dealt.epoch.lacks_base = false;
        if dealt.handoff.target.is_none_or(|target| target <= mark) {
            self.end_handoff(shared);
        }
    }

    fn end_handoff(&mut self, shared: &mut Shared) {
        shared
            .mask_recovery
            .cancel_requests(|(plan, _)| *plan == self.assignment.plan);
        if let Some(dealt) = &mut self.dealt {
            let mask_requests = std::mem::take(&mut dealt.handoff.mask_requests);
            dealt.handoff = Handoff {
                mask_requests,
                is_changed: true,
                ..Handoff::default()
            };
        }
    }
}
