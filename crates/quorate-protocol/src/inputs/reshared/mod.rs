//! The inputs of an epoch that has a predecessor: its own, and those that earlier parties have reshared to it.
//!
//! A slot keeps the record of an inherited input, and so its bank's signature. Registers map its header to one
//! [`Replacement`] per part. Those are explicit shares in both randomness modes, and are read and repaired like
//! dealt inputs. `docs/design/resharing.md` has the rules.

mod files;
mod queue;
mod replacement;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use quorate_agreement::register::{RegisterIndex, Registers};
use quorate_api::coded_input::CodedParty;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_api::roster_change::RosterApproval;
use quorate_circuit::stage::InputId;
use quorate_component::peers::timeouts::{BLOB_WRITE_RETRY_DELAY, PULL_INTERVAL};
use quorate_component::storage::{StoredState, WriteId};
use quorate_transfer::content::{Content, Urgency};
use quorate_types::ids::{BankSet, Digest, encode_value};
use quorate_types::roster::LiveRoster;
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use self::files::INPUT_RECORD_KIND;
pub(super) use self::files::ShareFiles;
pub use self::files::has_reshared_input;
use self::queue::MoveQueue;
pub(crate) use self::replacement::PartDescriptor;
pub(super) use self::replacement::Replacement;
use self::replacement::{encode_decision, iter_replacements, read_replacement};
use super::{Consumer, DealtInputs, InputOutput, InputRequest, InputStore, PartId, SavedInput};
use crate::context::Context;
use crate::directory::{Directory, build_drop_key, build_input_key};
use crate::resharing::ResharedVector;

type Loads = BTreeMap<(Consumer, InputId), (SavedInput, InputRequest)>;

pub(crate) struct ResharedInputs {
    /// The inputs that were submitted to this epoch.
    own_inputs: Box<dyn InputStore>,
    /// The shares of the inputs in `replacements`.
    shares: DealtInputs,
    keys: Arc<PairwiseKeys>,
    files: ShareFiles<()>,
    queue: MoveQueue,
    /// The blobs of inputs that jobs reference.
    retained_blobs: BTreeSet<Digest>,
    /// Those that no scan of a synced directory has classified.
    unscanned_blobs: BTreeSet<Digest>,
    /// The headers of the inherited inputs that have an undecided part.
    unmoved_headers: BTreeSet<Digest>,
    /// By header, the parts of the other inherited inputs.
    replacements: BTreeMap<Digest, Vec<Replacement>>,
    /// By header, the loads that start once their input has moved.
    waiting_loads: BTreeMap<Digest, Loads>,
    /// The last result of [`Self::advance_parts`].
    moving_parts: BTreeMap<PartId, Urgency>,
    /// The blob that was last stored for each of them.
    last_blobs: BTreeMap<PartId, Digest>,
    /// The parts whose shares this party has failed to store, and when it tries again. Until then the other
    /// parties do not count on its receipt.
    paused_parts: BTreeMap<PartId, Timestamp>,
    next_scan_at: Timestamp,
}

impl ResharedInputs {
    pub(crate) fn new(
        own_inputs: Box<dyn InputStore>,
        (roster, party): (LiveRoster, Arc<CodedParty>),
        stored: &StoredState,
    ) -> Self {
        Self {
            own_inputs,
            keys: party.keys.clone(),
            shares: DealtInputs::new(roster, party),
            files: ShareFiles::new(stored, INPUT_RECORD_KIND),
            queue: MoveQueue::default(),
            retained_blobs: BTreeSet::new(),
            unscanned_blobs: BTreeSet::new(),
            unmoved_headers: BTreeSet::new(),
            replacements: BTreeMap::new(),
            waiting_loads: BTreeMap::new(),
            moving_parts: BTreeMap::new(),
            last_blobs: BTreeMap::new(),
            paused_parts: BTreeMap::new(),
            next_scan_at: Timestamp::default(),
        }
    }

    /// Returns whether a job needs the input with `header`, which waits for the approval of its bank.
    pub(crate) fn is_unapproved(&self, header: Digest) -> bool {
        self.queue.lacks_approval(header)
    }

    /// Returns whether the input with `header` waits for the parties of the previous epoch.
    pub(crate) fn is_moving(&self, header: Digest) -> bool {
        self.queue.get_state(header) == Some(queue::MoveState::Pending)
    }

    /// Lets the input with `header` move first, if it has yet to, because its bank's client waits for a receipt.
    pub(crate) fn request_input(&mut self, header: Digest) {
        self.queue.request_input(header);
    }

    /// Handles that a job needs the blob `digest` of an input, which may be inherited.
    pub(crate) fn add_input_blob(&mut self, digest: Digest) {
        if self.retained_blobs.insert(digest) {
            self.unscanned_blobs.insert(digest);
        }
    }

    /// Returns whether `blob` has this party's share of an input that has moved.
    pub(crate) fn is_moved_share(&self, blob: Digest) -> bool {
        self.shares.iter_owned_parts(blob).next().is_some()
    }

    /// Returns the numbers of inherited inputs that have yet to move, and that are lost. One that waits for the
    /// approval of its bank, or that a change has dropped, does not count.
    pub(crate) fn count_unmoved(&self, content: &Content) -> (usize, usize) {
        let (pending_count, lost_count) = self.queue.count_inputs();
        let unscanned = (self.unscanned_blobs.iter()).filter(|&&digest| content.is_foreign(digest));
        (
            pending_count + unscanned.count() + self.files.count_unwritten_records(),
            lost_count,
        )
    }

    /// Returns whether a job has an inherited input that has not moved, for any reason.
    pub(crate) fn has_unmoved_inputs(&self) -> bool {
        !self.unmoved_headers.is_empty()
    }

    /// Like [`Self::scan_inputs`], without waiting for its interval.
    pub(crate) fn rescan_inputs(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        directory: &mut Directory,
    ) {
        self.next_scan_at = context.now;
        self.scan_inputs(context, content, directory);
    }

    /// Returns whether the previous epoch must keep an input until its bank approves.
    pub(crate) fn awaits_approval(&self) -> bool {
        self.queue.awaits_approval()
    }

    /// Returns the banks of such inputs.
    pub(crate) fn list_awaited_banks(&self) -> BankSet {
        self.queue.list_awaited_banks()
    }

    /// Returns whether the previous epoch must keep an unapproved input, or an approved one of `banks`.
    pub(crate) fn awaits_input_of(
        &mut self,
        context: &mut Context,
        (content, directory): (&mut Content, &mut Directory),
        banks: &BankSet,
    ) -> bool {
        self.next_scan_at = context.now;
        self.scan_inputs(context, content, directory);
        self.queue.awaits_approval() || self.queue.has_pending_input(banks)
    }

    /// Returns whether the change to `successor` erases all such inputs.
    pub(crate) fn drops_awaited_inputs(&self, successor: &Roster) -> bool {
        self.queue.drops_awaited_inputs(successor)
    }

    /// Finds the inputs that have moved, those that have to, and the files that are no longer needed.
    pub(crate) fn scan_inputs(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        directory: &mut Directory,
    ) {
        let is_synced = directory.is_synced();
        if is_synced {
            self.unscanned_blobs
                .retain(|&digest| content.is_foreign(digest));
        }
        if context.now < self.next_scan_at && (!is_synced || self.unscanned_blobs.is_empty()) {
            return;
        }
        self.next_scan_at = context.now + PULL_INTERVAL;
        let registers = directory.get_registers();
        self.unmoved_headers
            .extend(self.unscanned_blobs.iter().filter(|&&digest| {
                let marker = registers.get_decision(&build_input_key(digest, RegisterIndex::FIRST));
                marker.is_some() && !self.replacements.contains_key(&digest)
            }));
        for header in self.unmoved_headers.clone() {
            self.apply_decisions(context, content, registers, header);
        }
        self.files
            .update_retention(context, content, |content, (part, id), ()| {
                match self.replacements.get(&part.header) {
                    Some(replacements) => {
                        replacements.iter().any(|replacement| replacement.id == id)
                    }
                    None => !is_synced || content.is_referenced(part.header),
                }
            });
        if is_synced {
            self.unscanned_blobs.clear();
        }
        if is_synced && !self.unmoved_headers.is_empty() {
            let is_unmoved = |header| self.unmoved_headers.contains(&header);
            (self.queue).update_inputs(context, (directory, content.has_predecessor()), is_unmoved);
        }
        if is_synced {
            self.end_unused_registers(directory.get_registers_mut());
            self.record_drops(directory.get_registers_mut());
        }
    }

    /// Proposes the registers with which later epochs tell a dropped input from a lost one.
    fn record_drops(&self, registers: &mut Registers) {
        for key in self.queue.iter_unrecorded_drops().map(build_drop_key) {
            if !registers.is_sealed()
                && !registers.has_own_value(&key)
                && let Err(error) = registers.propose_value(key, encode_value(&true).into())
            {
                tracing::debug!(%error, "the record of a dropped input was refused");
                return;
            }
        }
    }

    /// Ends the registers with receipts for inputs that no job needs any longer.
    fn end_unused_registers(&self, registers: &mut Registers) {
        for part in self.files.iter_parts() {
            if !self.replacements.contains_key(&part.header)
                && self.queue.get_state(part.header).is_none()
                && let Err(key) = read_replacement(registers, part)
                && registers.iter_stored_values(&key).next().is_some()
                && let Err(error) = registers.propose_end(key, encode_decision(None), true)
            {
                tracing::debug!(%error, "the end of the register of a reshared input was refused");
            }
        }
    }

    /// Starts to serve the input with `header`, if all its parts are decided.
    fn apply_decisions(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        registers: &Registers,
        header: Digest,
    ) -> Option<()> {
        let decisions = iter_replacements(registers, header).map(|(_, decision)| decision.ok());
        self.replacements
            .insert(header, decisions.collect::<Option<_>>()?);
        self.unmoved_headers.remove(&header);
        self.queue.remove_input(header);
        self.update_parts(context, content, header);
        for (input, request) in self.waiting_loads.remove(&header)?.into_values() {
            self.shares.load_input(context, content, &input, request);
        }
        Some(())
    }

    /// Tells `shares` the blobs of the input with `header`, if that has moved.
    fn update_parts(&mut self, context: &mut Context, content: &mut Content, header: Digest) {
        if let Some(replacements) = self.replacements.get(&header) {
            let parts = replacements.iter().enumerate().map(|(index, replacement)| {
                replacement.to_part(
                    self.files
                        .get_blob((PartId { header, index }, replacement.id)),
                )
            });
            self.shares
                .set_parts(context, content, header, parts.collect());
        }
    }

    fn get_replacement(&self, part: PartId) -> Option<Replacement> {
        self.replacements
            .get(&part.header)?
            .get(part.index)
            .copied()
    }

    /// Votes for the stored shares of the most urgent inputs, and returns the parts that the resharing must work
    /// on. A decided part stays among them while `is_progressing`, which saves its repair.
    pub(crate) fn advance_parts(
        &mut self,
        context: &mut Context,
        (content, registers): (&mut Content, &mut Registers),
        is_progressing: impl Fn(PartId) -> bool,
    ) -> Vec<(PartId, Urgency)> {
        let now = context.now;
        let failed_writes = self
            .last_blobs
            .extract_if(.., |_, blob| !content.is_stored(*blob));
        for (part, _) in Vec::from_iter(failed_writes) {
            self.pause_part(now, part);
        }
        self.paused_parts.retain(|_, time| now < *time);
        self.moving_parts.retain(|&part, _| is_progressing(part));
        for (urgency, header) in self.queue.fill_window(now) {
            for (part, decision) in Vec::from_iter(iter_replacements(registers, header)) {
                let Err(key) = decision else { continue };
                for replacement in self.files.iter_held_replacements(content, part) {
                    let value = encode_decision(Some(replacement));
                    if let Err(error) = registers.add_receipt(key.clone(), value, false) {
                        tracing::debug!(%error, "the receipt for a reshared input was refused");
                    }
                }
                if is_progressing(part) {
                    self.queue.record_progress(now, header);
                }
                if !self.paused_parts.contains_key(&part) {
                    self.moving_parts.insert(part, urgency);
                }
            }
            self.apply_decisions(context, content, registers, header);
        }
        self.last_blobs
            .retain(|part, _| self.moving_parts.contains_key(part));
        Vec::from_iter(self.moving_parts.clone())
    }

    fn pause_part(&mut self, now: Timestamp, part: PartId) {
        self.paused_parts.insert(part, now + BLOB_WRITE_RETRY_DELAY);
    }

    /// Returns the approvals that the old parties need for the parts that move now.
    pub(crate) fn iter_approvals(&self) -> impl Iterator<Item = &Signed<RosterApproval>> {
        (self.moving_parts.keys())
            .filter_map(|part| self.queue.get_approval(part.header))
            .unique_by(|approval| approval.signer)
    }

    /// Records that the previous epoch has lost `part`.
    pub(crate) fn record_denial(&mut self, part: PartId) {
        self.queue.record_denial(part.header);
    }

    /// Starts to store this party's share of one sharing of `part`.
    pub(crate) fn add_vector(
        &self,
        context: &mut Context,
        part: PartId,
        vector: ResharedVector,
    ) -> Option<()> {
        let replacement = Replacement::from_vector(&vector)?;
        let (keys, urgency) = (self.keys.clone(), self.moving_parts.get(&part)?);
        context.outbox.spawn_task(urgency.to_priority(), move || {
            InputOutput::Reshared(part, replacement, replacement.encrypt_share(&keys, &vector))
        });
        Some(())
    }

    fn store_share(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        (part, replacement): (PartId, Replacement),
        blob: (Digest, Bytes),
    ) {
        self.last_blobs.extend(
            self.moving_parts
                .contains_key(&part)
                .then_some((part, blob.0)),
        );
        self.files
            .store_share(context, content, (part, replacement, ()), blob);
        self.update_parts(context, content, part.header);
    }

    pub(crate) fn handle_written(&mut self, write: WriteId, is_durable: bool) {
        self.files.handle_written(write, is_durable);
    }
}
