//! The part of a new party that has started: it fetches what the log names, and retires the predecessor.

use std::time::Duration;

use quorate_api::statement::{Signatures, verify_statement};
use quorate_component::peers::timeouts::{ANNOUNCEMENT_LIFETIME, REPAIR_DELAY};
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{BankSet, PartyId};
use quorate_types::roster::Roster;
use quorate_types::signed::Signable;
use quorate_types::time::Timestamp;

use super::blobs::BlobDownloads;
use super::inputs::ApprovalSender;
use super::keys::{
    build_certificate_key, build_preparation_key, build_retirement_key, propose_value,
};
use super::layers;
use super::message::{Answer, EpochRetired, Progress, Query, RetirementPrepared, Status};
use super::outcomes::OutcomeQueries;
use super::predecessor::Predecessor;
use crate::context::Context;
use crate::directory::{Directory, Knowledge};
use crate::flag_keys::FlagKeys;
use crate::inputs::ResharedInputs;
use crate::inventory::Inventory;
use crate::resharing::{Item, Resharing, ResharingEvent};
use crate::runs::{Resources, Runs};

/// Exists until the previous epoch has retired.
pub(crate) struct HandoverTarget {
    pub predecessor: Predecessor,
    pub resharing: Resharing,
    approvals: ApprovalSender,
    blobs: BlobDownloads,
    outcomes: OutcomeQueries,
    synced_at: Option<Timestamp>,
    /// Whether the retirement waited for nothing but approvals of banks at the last announcement.
    lacks_only_approvals: bool,
    /// Once a register has the old parties' signatures on [`RetirementPrepared`], the banks whose inputs were awaited then.
    prepared_banks: Option<BankSet>,
}

impl HandoverTarget {
    /// Returns `None` if `roster` is in the first epoch.
    pub(crate) fn new(roster: &Roster, party: PartyId, identity: &Identity) -> Option<Self> {
        let predecessor = Predecessor::new(roster, party, identity)?;
        let old_parameters = predecessor.roster.get_parameters();
        Some(Self {
            predecessor,
            resharing: Resharing::new(old_parameters, roster.get_parameters().threshold),
            approvals: ApprovalSender::default(),
            blobs: BlobDownloads::default(),
            outcomes: OutcomeQueries::default(),
            synced_at: None,
            lacks_only_approvals: false,
            prepared_banks: None,
        })
    }

    /// Returns whether the retirement waits only for `inputs` that the change to `successor` erases.
    pub(crate) fn is_unblocked_by(&self, inputs: &ResharedInputs, successor: &Roster) -> bool {
        self.lacks_only_approvals && inputs.drops_awaited_inputs(successor)
    }

    /// Returns whether this epoch can sign a dropping change without any further signature of an old party.
    pub(crate) fn is_retirement_prepared(&self) -> bool {
        self.prepared_banks.is_some()
    }

    /// Returns how much later deadlines pass, so that the uploads which the seal has interrupted can be repeated.
    pub(crate) fn get_deadline_delay(&self, now: Timestamp) -> Duration {
        (2 * REPAIR_DELAY).saturating_sub(now - self.synced_at.unwrap_or(now))
    }

    /// Asks the old parties to deal the flag key with `epoch_version`.
    pub(crate) fn request_flag_key(&mut self, epoch_version: u32) {
        let parties = self.predecessor.roster.get_parties();
        (self.predecessor).send_query(parties.iter(), Query::FlagKey(epoch_version));
    }

    /// Handles an answer of the old `party`.
    pub(crate) fn handle_answer(
        &mut self,
        context: &mut Context,
        (resources, runs): (&mut Resources, &mut Runs),
        flag_keys: &mut FlagKeys,
        party: PartyId,
        answer: Answer,
    ) {
        let (content, predecessor) = (&mut resources.content, &mut self.predecessor);
        match answer {
            Answer::Status(status) => predecessor.record_status(context.now, party, *status),
            Answer::StatusWithRetention(mut status, setting) => {
                let sender = predecessor.roster.expect_party_member(party);
                // The retirement stops the sender, so its signature counts only after its setting is decided.
                if !(resources.directory).record_inherited_retention(sender, &setting) {
                    (status.retirement, status.prepared_retirement) = (None, None);
                }
                predecessor.record_status(context.now, party, *status)
            }
            Answer::Log(_) => {}
            Answer::FlagKey(dealing) => {
                let registers = resources.directory.get_registers_mut();
                flag_keys.handle_inherited_dealing(
                    registers,
                    (&predecessor.roster, party),
                    *dealing,
                );
            }
            Answer::Removals(removals) => {
                let threshold = predecessor.roster.get_parameters().threshold;
                (resources.directory.get_registers_mut())
                    .record_held_removals((party, threshold), removals)
            }
            Answer::Dealer(answer) => self.resharing.handle_answer(context, party, answer),
            Answer::Layers(id, sent_at, layers) => {
                let id = layers::record_answer((runs, predecessor), party, (id, sent_at, layers));
                resources.directory.mark_changed(id)
            }
            Answer::Range(digest, offset, data) => (self.blobs).handle_range(
                context,
                (content, predecessor),
                party,
                (digest, offset, data),
            ),
            Answer::Denial(digest) => {
                self.blobs
                    .handle_denial((content, predecessor), party, digest)
            }
            Answer::Outcomes(outcomes) => {
                for outcome in outcomes {
                    (self.outcomes).record_outcome(
                        (&mut resources.directory, predecessor),
                        party,
                        outcome,
                    );
                }
            }
        }
    }

    /// Returns the certificate of the predecessor's retirement, once this epoch has decided it. `is_unblocked` tells
    /// whether [`Self::is_unblocked_by`] holds for a change that is otherwise ready for its decision.
    pub(crate) fn handle_tick(
        &mut self,
        context: &mut Context,
        (resources, runs): (&mut Resources, &mut Runs),
        flag_keys: &FlagKeys,
        is_unblocked: bool,
    ) -> Option<Signatures> {
        let now = context.now;
        let is_synced = resources.directory.is_synced();
        self.synced_at = self.synced_at.or(is_synced.then_some(now));
        self.blobs
            .handle_tick(now, &mut resources.content, &mut self.predecessor);
        let quorum_size = self.predecessor.roster.get_parameters().get_quorum_size();
        // Until then, the first statuses of the old parties may be under way.
        runs.missing_old_party_count = (self.synced_at)
            .filter(|&time| now - time > ANNOUNCEMENT_LIFETIME)
            .map_or(0, |_| {
                quorum_size.saturating_sub(self.predecessor.list_responsive_parties(now).len())
            });
        layers::send_queries(now, runs, &mut self.predecessor);
        self.advance_resharing(context, resources);
        if !self.predecessor.is_progress_due(now) {
            return None;
        }
        if let Some(removals) = resources.directory.get_registers().list_unproven_removals() {
            let parties = self.predecessor.roster.get_parties();
            (self.predecessor).send_query(parties.iter(), Query::Removals(removals));
        }
        let have_jobs_ended = is_synced
            && self
                .outcomes
                .send_queries(&resources.directory, &mut self.predecessor);
        if let Some(inputs) = resources
            .inputs
            .get_reshared_mut()
            .filter(|_| have_jobs_ended)
        {
            inputs.rescan_inputs(context, &mut resources.content, &mut resources.directory);
        }
        let has_data = have_jobs_ended
            && Inventory::new(context, resources, runs).has_inherited_items()
            && flag_keys.has_inherited_keys();
        let awaits_approval =
            (resources.inputs.get_reshared()).is_some_and(ResharedInputs::awaits_approval);
        self.lacks_only_approvals = has_data && awaits_approval;
        let is_complete = has_data && !awaits_approval;
        let awaited_banks = (resources.inputs.get_reshared())
            .filter(|_| self.lacks_only_approvals && is_unblocked)
            .map(ResharedInputs::list_awaited_banks);
        let epoch = resources.directory.get_roster().get_epoch();
        let progress = Progress {
            is_ready: true,
            linked_peers: context.responsive_peers,
            nonce: None,
            preparation: Some(self.predecessor.preparation),
            readiness: Some(self.predecessor.readiness),
            is_complete,
            awaited_banks: (awaited_banks.as_ref())
                .map(|banks| RetirementPrepared::new(epoch, banks).awaited_banks),
        };
        self.predecessor.announce_progress(now, progress);
        self.advance_preparation(&mut resources.directory, awaited_banks);
        if runs.missing_old_party_count > 0 && self.may_sign_successor(context, resources) {
            resources.directory.record_retirement();
        }
        self.advance_retirement(&mut resources.directory, is_complete)
    }

    /// Connects the resharing with the owners of its items.
    fn advance_resharing(&mut self, context: &mut Context, resources: &mut Resources) {
        let (now, results) = (context.now, &mut resources.results);
        let plans = results.list_reshared_results(now, |plan| {
            self.resharing.is_progressing(Item::Result(plan))
        });
        let items = (plans.into_iter()).map(|(plan, urgency)| (Item::Result(plan), urgency));
        let (mut inputs, mut parts) = (resources.inputs.get_reshared_mut(), Vec::new());
        if let Some(inputs) = &mut inputs {
            let stores = (
                &mut resources.content,
                resources.directory.get_registers_mut(),
            );
            parts = inputs.advance_parts(context, stores, |part| {
                self.resharing.is_progressing(Item::Input(part))
            });
            (self.approvals).send_approvals(
                now,
                (inputs, &resources.directory),
                &mut self.predecessor,
            );
        }
        let parts = (parts.into_iter()).map(|(part, urgency)| (Item::Input(part), urgency));
        self.resharing.set_items(items.chain(parts));
        let dealers = self.predecessor.list_responsive_parties(now);
        let timeout = self.resharing.get_timeout();
        self.resharing.overdue_dealers =
            dealers - self.predecessor.list_heard_parties(now, timeout);
        for (dealer, query) in self.resharing.handle_tick(context, dealers) {
            self.predecessor.send_query([dealer], Query::Dealer(query));
        }
        while let Some(event) = self.resharing.poll_event() {
            match event {
                ResharingEvent::Reshared(Item::Result(plan), vector) => {
                    _ = results.add_reshared_vector(context, plan, vector)
                }
                ResharingEvent::Lost(Item::Result(plan)) => results.record_predecessor_denial(plan),
                ResharingEvent::Announced(Item::Result(plan)) => results.join_resharing(now, plan),
                ResharingEvent::Reshared(Item::Input(part), vector) => {
                    inputs
                        .as_ref()
                        .and_then(|inputs| inputs.add_vector(context, part, vector));
                }
                ResharingEvent::Lost(Item::Input(part)) => inputs
                    .iter_mut()
                    .for_each(|inputs| inputs.record_denial(part)),
                // The registers give all parties the same order of inputs.
                ResharingEvent::Announced(Item::Input(_)) => {}
                ResharingEvent::Reshared(Item::Sum(_), _)
                | ResharingEvent::Lost(Item::Sum(_))
                | ResharingEvent::Announced(Item::Sum(_)) => {}
            }
        }
    }

    /// Returns the signatures of 2t+1 old parties on `statement` that `select` finds in their statuses.
    fn collect_signatures(
        &self,
        statement: &impl Signable,
        select: impl Fn(&Status) -> Option<Signature>,
    ) -> Option<Signatures> {
        let roster = &self.predecessor.roster;
        let signatures = (self.predecessor.iter_statuses())
            .filter_map(|(party, status)| Some((party, select(status)?)))
            .filter(|(party, signature)| {
                verify_statement(roster, *party, statement, signature).is_ok()
            });
        let signatures = Vec::from_iter(signatures);
        (signatures.len() >= roster.get_parameters().get_quorum_size())
            .then_some(Signatures(signatures))
    }

    /// Reads the stored preparation of the retirement, or proposes that for `awaited_banks`.
    fn advance_preparation(&mut self, directory: &mut Directory, awaited_banks: Option<BankSet>) {
        if self.prepared_banks.is_some() {
            return;
        }
        let epoch = directory.get_roster().get_epoch();
        let own_value = awaited_banks.and_then(|banks| {
            let statement = RetirementPrepared::new(epoch, &banks);
            let signatures =
                self.collect_signatures(&statement, |status| status.prepared_retirement);
            Some((signatures?, banks))
        });
        let is_valid = |(signatures, banks): &(Signatures, BankSet)| {
            let statement = RetirementPrepared::new(epoch, banks);
            (signatures.verify_quorum(&self.predecessor.roster, &statement)).is_ok()
        };
        let (registers, key) = (directory.get_registers_mut(), build_preparation_key());
        match (registers.get_decision(&key), own_value) {
            // An altered party may have stored an invalid value.
            (Some(value), own_value) => {
                let stored_value = postcard::from_bytes(value).ok().filter(is_valid);
                self.prepared_banks = stored_value.or(own_value).map(|(_, banks)| banks);
            }
            (None, Some(value)) => propose_value(registers, key, &value),
            (None, None) => {}
        }
    }

    /// Returns whether a decided change of the parties drops all that the prepared retirement has waited for.
    /// The signatures on that change then prove the retirement.
    fn may_sign_successor(&self, context: &mut Context, resources: &mut Resources) -> bool {
        let (content, directory) = (&mut resources.content, &mut resources.directory);
        directory.is_synced()
            && directory.get_members().find_decided_successor().is_some()
            && directory.knows_needs(content, Knowledge::Decided)
            && (self
                .prepared_banks
                .as_ref()
                .zip(resources.inputs.get_reshared_mut()))
            .is_some_and(|(banks, inputs)| {
                !inputs.awaits_input_of(context, (content, directory), banks)
            })
    }

    /// Returns the decided certificate, and otherwise proposes one if this party `is_complete`. Old stores are erased
    /// only after a register has the certificate, which they could not sign again.
    fn advance_retirement(
        &self,
        directory: &mut Directory,
        is_complete: bool,
    ) -> Option<Signatures> {
        let statement = EpochRetired(directory.get_roster().get_epoch());
        let is_valid = |signatures: &Signatures| {
            (signatures.verify_quorum(&self.predecessor.roster, &statement)).is_ok()
        };
        let registers = directory.get_registers_mut();
        let read_certificate = |key| {
            let value = registers.get_decision(&key)?;
            Some(postcard::from_bytes(value).ok().filter(is_valid))
        };
        let certificate = (self.collect_signatures(&statement, |status| status.retirement))
            .or_else(|| read_certificate(build_certificate_key()).flatten());
        if let Some(decided_certificate) = read_certificate(build_retirement_key()) {
            return decided_certificate.or(certificate);
        }
        propose_value(
            registers,
            build_retirement_key(),
            &certificate.filter(|_| is_complete)?,
        );
        None
    }
}
