//! What a party exchanges with the previous and the next roster epoch.

use quorate_api::statement::Signatures;
use quorate_component::storage::BlobName;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use super::Party;
use super::components::Components;
use crate::context::Context;
use crate::directory::{Command, Members};
use crate::handover::keys::{build_nonce_key, build_retirement_key};
use crate::handover::{Envelope, HandoverMessage, HandoverTarget};
use crate::inventory::Inventory;
use crate::resharing::ResharingOutput;

impl Components {
    pub(super) fn advance_handovers(&mut self, context: &mut Context) {
        let resources = &mut self.resources;
        // A change that ends the wait for an approval is decided first, so that no input is erased for a withdrawn one.
        let mut is_unblocked = false;
        let is_decidable = |successor: &Roster| {
            self.target.as_ref().is_none_or(|target| {
                let ends_wait = (resources.inputs.get_reshared())
                    .is_some_and(|inputs| target.is_unblocked_by(inputs, successor));
                is_unblocked |= ends_wait;
                ends_wait && target.is_retirement_prepared()
            })
        };
        self.source
            .handle_tick(context.now, &mut resources.directory, is_decidable);
        self.source
            .deal_shares(context, (resources, &mut self.runs));
        if let Some(target) = &mut self.target
            && let Some(certificate) = target.handle_tick(
                context,
                (resources, &mut self.runs),
                &self.service.flag_keys,
                is_unblocked,
            )
        {
            self.retirement = Some(certificate);
        }
        if self.source.has_reported() && !std::mem::replace(&mut self.runs.has_moved, true) {
            self.service.redirect_requests(context);
            self.execute_command(context, Command::AdvanceAllJobs);
        }
        (self.service).serve_deferred_requests(context, &mut self.resources, &mut self.runs);
        self.process_events(context);
    }

    /// Works toward the undecided flag keys, and serves the requests that have waited for a decided one.
    pub(super) fn advance_flag_keys(&mut self, context: &mut Context) {
        let (flag_keys, directory) = (&mut self.service.flag_keys, &mut self.resources.directory);
        let has_new_key = flag_keys.install_keys(directory.get_registers());
        if directory.is_synced() {
            let registers = directory.get_registers_mut();
            for version in flag_keys.handle_tick(context, registers, self.target.is_some()) {
                (self.target.iter_mut()).for_each(|target| target.request_flag_key(version));
            }
        }
        if has_new_key {
            (self.service).serve_flag_requests(context, &mut self.resources, &mut self.runs);
        }
    }

    pub(super) fn handle_resharing_output(
        &mut self,
        context: &mut Context,
        output: ResharingOutput,
    ) {
        let reductions = &mut self.resources.reductions;
        if let ResharingOutput::Dealing(item, None) = output {
            reductions.discard_share(item);
        }
        if let Some(dealt) = reductions.dealt.as_mut().filter(|_| output.has_sums()) {
            // There is an output with pieces for each party, and no step follows it.
            let has_next_step = !matches!(output, ResharingOutput::Pieces(..));
            dealt.handle_resharing_output(context, output);
            if has_next_step {
                self.resources.advance_dealt_sums(context);
            }
            return;
        }
        match (output, &mut self.target) {
            (ResharingOutput::Dealing(item, dealing), _) => {
                self.source.dealer.add_dealing(context.now, item, dealing)
            }
            (ResharingOutput::Pieces(party, pieces), _) => {
                (self.source).send_pieces(&self.resources.directory, party, pieces)
            }
            (ResharingOutput::Chunk(id, chunk), Some(target)) => {
                _ = target.resharing.add_chunk(id, chunk)
            }
            (ResharingOutput::Chunk(..), None) => {}
        }
    }

    pub(super) fn set_target(&mut self, target: Option<HandoverTarget>) {
        self.resources.content.set_predecessor(target.is_some());
        self.resources.results.set_predecessor(target.is_some());
        self.service.get_host_mut().has_predecessor = target.is_some();
        if target.is_none() {
            self.resources.directory.record_retirement();
        }
        self.target = target;
        self.runs.missing_old_party_count = 0;
        let awaited_jobs = std::mem::take(&mut self.runs.inherited_progress).into_keys();
        self.resources.directory.mark_changed(awaited_jobs);
    }
}

impl Party {
    /// Applies a message of the handover to the epoch `successor`. `sender` is a party of the other epoch.
    pub(crate) fn handle_handover_message(
        &mut self,
        now: Timestamp,
        (successor, sender): (Digest, PartyId),
        message: HandoverMessage,
    ) {
        self.run_handler(now, |context, components| {
            let resources = (&mut components.resources, &mut components.runs);
            let flag_keys = &mut components.service.flag_keys;
            match (message, &mut components.target) {
                (HandoverMessage::Query(query), _) => (components.source).handle_query(
                    context,
                    resources,
                    flag_keys,
                    (successor, sender),
                    query,
                ),
                (HandoverMessage::Answer(answer), Some(target)) => {
                    target.handle_answer(context, resources, flag_keys, sender, answer)
                }
                (HandoverMessage::Answer(_), None) => {}
            }
            components.process_events(context);
        });
    }

    pub(crate) fn poll_handover_message(&mut self) -> Option<Envelope> {
        let Components { source, target, .. } = &mut self.components;
        (source.outbox.0.pop_front()).or_else(|| target.as_mut()?.predecessor.outbox.0.pop_front())
    }

    pub(crate) fn get_members(&self) -> &Members {
        self.components.resources.directory.get_members()
    }

    /// Takes the versions of the `certified` roster that the registers lack, as after an accepted loss of data.
    pub(crate) fn adopt_chain(&mut self, now: Timestamp, certified: &Roster) {
        if certified.get_version() > self.get_roster().get_version() {
            self.run_handler(now, |context, components| {
                if let Some(members) = components.resources.directory.adopt_chain(certified) {
                    components.execute_command(context, Command::RevokeMembers(members));
                    components.process_events(context);
                }
            });
        }
    }

    /// Returns whether a peer has a later version of the roster.
    pub(crate) fn has_outdated_roster(&self) -> bool {
        self.router.find_latest_roster_version() > Some(self.get_roster().get_version())
    }

    /// Takes the certificate of the previous epoch's retirement, once that may be erased.
    pub(crate) fn take_retirement(&mut self) -> Option<Signatures> {
        self.components.retirement.take()
    }

    /// Stops waiting for the previous epoch, whose retirement the caller has verified.
    pub(crate) fn retire_predecessor(&mut self) {
        self.components.set_target(None);
    }

    /// Returns whether this party's state proves the seal that starts the epoch of `roster`.
    pub(crate) fn has_seen_start(&self, roster: &Roster) -> bool {
        let directory = &self.components.resources.directory;
        match self.get_roster().get_epoch() == roster.get_epoch() {
            true => directory.is_synced(),
            false => {
                self.get_roster().get_version() + 1 == roster.get_epoch_version()
                    && directory.get_registers().is_sealed()
            }
        }
    }

    /// Returns whether the party has synced and is not sealed. No later epoch had then started at its own start.
    pub(crate) fn is_unsealed(&self) -> bool {
        let directory = &self.components.resources.directory;
        directory.is_synced() && !directory.get_registers().is_sealed()
    }

    /// Sets the size of the blobs in the party's store, for which the parties of the next epoch need space.
    pub fn set_blob_bytes(&mut self, size_bytes: u64) {
        self.components.source.blob_bytes = size_bytes;
    }

    /// Returns whether the party has synced, and hears a quorum of its epoch.
    pub(crate) fn is_in_contact(&self) -> bool {
        self.components.resources.directory.is_synced()
            && self.router.get_responsive_peers().len() + 1
                >= self.get_roster().get_parameters().get_quorum_size()
    }

    /// Returns whether the party's log has the decision that retires the previous epoch.
    pub(crate) fn has_decided_retirement(&self) -> bool {
        let registers = self.components.resources.directory.get_registers();
        registers.get_decision(&build_retirement_key()).is_some()
    }

    /// Returns the latest time at which 2t peers had no decision that the party lacks.
    pub(crate) fn get_caught_up_time(&self) -> Option<Timestamp> {
        let registers = self.components.resources.directory.get_registers();
        registers.get_caught_up_time()
    }

    /// Returns whether the nonce of a party of `successor` is undecided. No party signs the retirement until all are decided.
    pub(crate) fn has_open_nonces(&self, successor: &Roster) -> bool {
        let registers = self.components.resources.directory.get_registers();
        (successor.get_parties().iter())
            .any(|party| registers.get_decision(&build_nonce_key(party)).is_none())
    }

    /// Returns whether so many disks are damaged that the epoch continues only after an accepted loss of data.
    pub(crate) fn lacks_intact_disks(&self) -> bool {
        let registers = self.components.resources.directory.get_registers();
        registers.lacks_sources(self.party)
    }

    /// Returns whether the party's disk was intact at its start, or the party has recovered its records since.
    pub(crate) fn has_intact_state(&self) -> bool {
        let registers = self.components.resources.directory.get_registers();
        registers.has_intact_state()
    }

    /// Returns whether the party has lost its records, and hears no peer from which it could recover them.
    pub(crate) fn is_damaged_and_isolated(&self) -> bool {
        !self.has_intact_state() && self.router.get_responsive_peers().is_empty()
    }

    /// Returns whether the party has recovered its records, and they have the retirement of the previous epoch.
    pub fn has_intact_retirement(&self) -> bool {
        self.has_intact_state() && self.has_decided_retirement()
    }

    /// See [`Inventory::holds_all_items`].
    pub(crate) fn check_all_items(&mut self, now: Timestamp) -> bool {
        let mut holds_all_items = false;
        self.run_handler(now, |context, components| {
            holds_all_items =
                Inventory::new(context, &components.resources, &components.runs).holds_all_items();
        });
        holds_all_items
    }

    /// Returns the files that must be whole before a retired store is erased.
    pub fn list_inherited_files(&self) -> Vec<BlobName> {
        crate::inventory::list_inherited_files(&self.components.resources)
    }

    /// Reads `name`, one of [`Self::list_inherited_files`], which starts its repair if it is missing or corrupted.
    pub fn scrub_file(&mut self, now: Timestamp, name: BlobName) {
        self.run_handler(now, |context, components| {
            let resources = &mut components.resources;
            match name {
                BlobName::Result(plan) => resources.results.scrub_file(context, plan),
                BlobName::Content(digest) => resources.content.read_file(context, digest),
                BlobName::Checkpoint(_) => {}
            }
        });
    }

    /// Returns this party's own part of the memory budget.
    pub(crate) fn get_budgeted_bytes(&self) -> usize {
        let statistics = self.components.resources.engine.get_statistics();
        statistics
            .budgeted_bytes
            .saturating_sub(self.components.runs.other_epoch_bytes)
    }

    /// Counts the memory of the other epoch in this process toward the budget.
    pub(crate) fn set_other_epoch_bytes(&mut self, size_bytes: usize) {
        self.components.runs.other_epoch_bytes = size_bytes;
    }
}
