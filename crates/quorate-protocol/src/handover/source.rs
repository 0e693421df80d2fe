//! The part of an old party: it admits the successor's stores, seals the epoch, reports and retires.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_agreement::register::{LogCopy, Registers};
use quorate_api::statement::{Signatures, sign_statement};
use quorate_component::peers::timeouts::ANNOUNCEMENT_LIFETIME;
use quorate_types::entropy::Entropy;
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use super::blobs::BlobServer;
use super::inputs::InputSupply;
use super::keys::{
    SealVerdict, admit_values, build_nonce_key, build_seal_rules, has_ready_quorum,
    propose_readiness, propose_value,
};
use super::message::{
    Answer, EpochRetired, HandoverOutbox, Progress, Query, Report, RetirementPrepared, Status,
};
use super::outcomes::list_outcomes;
use super::{layers, results};
use crate::context::Context;
use crate::directory::{Directory, REMOVAL_RULES, RetentionSetting, list_awaited_approvers};
use crate::flag_keys::FlagKeys;
use crate::resharing::{Dealer, DealerAnswer, Item, Piece};
use crate::runs::{Resources, Runs};

/// A new party that has recently announced its progress.
struct NewParty {
    progress: Progress,
    heard_at: Timestamp,
    sent_status: Option<Status>,
}

pub(crate) struct HandoverSource {
    pub outbox: HandoverOutbox,
    pub dealer: Dealer,
    pub inputs: InputSupply,
    /// Whether the store has [`quorate_component::storage::FORCED_SEAL_KEY`].
    pub is_seal_forced: bool,
    /// The size of the blobs in this party's store.
    pub blob_bytes: u64,
    /// This party's `retention`, if no register of its epoch has decided it.
    pub unrecorded_retention: Option<Signed<RetentionSetting>>,
    identity: Arc<Identity>,
    /// By proposed or decided successor.
    new_parties: BTreeMap<(Digest, PartyId), NewParty>,
    /// Since when the announcements have shown a quorum of the certified successor that can start.
    startable_since: Option<Timestamp>,
    /// When this process first saw its party sealed.
    sealed_at: Option<Timestamp>,
    /// Follows this party's own log, so that a report hashes only the last entries.
    log: LogCopy,
    report: Option<Report>,
    retirement: Option<Signature>,
    /// With [`Progress::awaited_banks`].
    prepared_retirement: Option<(Digest, Signature)>,
    blobs: BlobServer,
}

impl HandoverSource {
    pub(crate) fn new(identity: Arc<Identity>, random: &mut Entropy) -> Self {
        Self {
            outbox: HandoverOutbox::default(),
            dealer: Dealer::new(random),
            inputs: InputSupply::default(),
            is_seal_forced: false,
            blob_bytes: 0,
            unrecorded_retention: None,
            startable_since: None,
            sealed_at: None,
            identity,
            new_parties: BTreeMap::new(),
            log: LogCopy::default(),
            report: None,
            retirement: None,
            prepared_retirement: None,
            blobs: BlobServer::default(),
        }
    }

    /// Returns whether this party reports, after which it leaves the jobs without a plan to the successor.
    pub(crate) fn has_reported(&self) -> bool {
        self.report.is_some()
    }

    /// Handles a query of the `party` of the epoch `successor`.
    pub(crate) fn handle_query(
        &mut self,
        context: &mut Context,
        (resources, runs): (&mut Resources, &mut Runs),
        flag_keys: &mut FlagKeys,
        (successor, party): (Digest, PartyId),
        query: Query,
    ) {
        let directory = &resources.directory;
        let mut successors = directory.get_members().list_successors().iter();
        if !directory.is_synced() || !successors.any(|roster| roster.get_epoch() == successor) {
            return;
        }
        let answers = match query {
            Query::Progress(progress) => {
                let new_party = NewParty {
                    progress,
                    heard_at: context.now,
                    sent_status: None,
                };
                self.new_parties.insert((successor, party), new_party);
                return;
            }
            Query::Log(start) => vec![Answer::Log(directory.get_registers().read_log_page(start))],
            _ if !self.has_reported() => return,
            Query::Dealer(query) => {
                let certified = directory.get_members().get_certified_successor();
                if certified.is_some_and(|roster| roster.get_epoch() == successor) {
                    for item in self.dealer.handle_query(context.now, party, query) {
                        let Item::Result(plan) = item else { continue };
                        runs.check_result(context, resources, plan, false);
                    }
                }
                return;
            }
            Query::FlagKey(epoch_version) => Vec::from_iter(
                (directory.get_members().get_certified_successor())
                    .filter(|roster| roster.get_epoch() == successor)
                    .and_then(|roster| flag_keys.deal_inherited_key(epoch_version, roster))
                    .map(|dealing| Answer::FlagKey(dealing.into())),
            ),
            Query::Approvals(approvals) => {
                self.inputs.record_approvals(directory, approvals);
                return;
            }
            Query::Removals(removals) => vec![Answer::Removals(
                directory.get_registers().list_held_removals(removals),
            )],
            Query::Ranges(ranges) => self.blobs.handle_query(context, resources, party, ranges),
            Query::Layers(id, sent_at) => Vec::from_iter(layers::answer_query(
                context,
                (resources, runs),
                id,
                sent_at,
            )),
            Query::Outcomes(ids) => vec![Answer::Outcomes(list_outcomes(
                resources,
                &self.identity,
                ids,
            ))],
        };
        for answer in answers {
            self.outbox.send_answer(successor, party, answer);
        }
    }

    pub(crate) fn handle_blob(
        &mut self,
        now: Timestamp,
        directory: &Directory,
        digest: Digest,
        data: &Bytes,
    ) {
        if let Some(successor) = directory.get_members().get_certified_successor() {
            for (party, answer) in self.blobs.handle_blob(now, digest, data) {
                self.outbox
                    .send_answer(successor.get_epoch(), party, answer);
            }
        }
    }

    /// Answers the queries for the dealer.
    pub(crate) fn deal_shares(
        &mut self,
        context: &mut Context,
        (resources, runs): (&mut Resources, &mut Runs),
    ) -> Option<()> {
        self.has_reported().then_some(())?;
        let successor = resources
            .directory
            .get_members()
            .get_certified_successor()?;
        let (epoch, degree) = (successor.get_epoch(), successor.get_parameters().threshold);
        results::supply_shares(context, (resources, runs), (&mut self.dealer, degree));
        self.inputs
            .supply_shares(context, resources, &mut self.dealer);
        for (party, offers) in self.dealer.handle_tick(context) {
            self.outbox
                .send_answer(epoch, party, Answer::Dealer(offers));
        }
        Some(())
    }

    /// Sends the dealer's `pieces` to the new `party`.
    pub(crate) fn send_pieces(
        &mut self,
        directory: &Directory,
        party: PartyId,
        pieces: Vec<Piece>,
    ) {
        if let Some(successor) = directory.get_members().get_certified_successor() {
            let answer = Answer::Dealer(DealerAnswer::Pieces(pieces));
            self.outbox
                .send_answer(successor.get_epoch(), party, answer);
        }
    }

    /// Takes every step that the new parties permit. The directory must have handled all decisions.
    /// `is_decidable` tells whether the retirement of the previous epoch lets this party decide a successor. It is
    /// called only for successors that wait for nothing else.
    pub(crate) fn handle_tick(
        &mut self,
        now: Timestamp,
        directory: &mut Directory,
        mut is_decidable: impl FnMut(&Roster) -> bool,
    ) {
        self.new_parties
            .retain(|_, party| now - party.heard_at <= ANNOUNCEMENT_LIFETIME);
        self.blobs.handle_tick(now);
        let successors = directory.get_members().list_successors().to_vec();
        if successors.is_empty() {
            self.log = LogCopy::default();
        }
        // The sync can depend on these values, and the announcements of the new parties depend on the sync.
        if let Some(successor) = directory.get_members().find_decided_successor() {
            self.review_values(now, directory, &successor);
        }
        if successors.is_empty() || !directory.is_synced() {
            return;
        }
        let page = directory
            .get_registers()
            .read_log_page(self.log.get_position());
        let is_log_copied = !page.has_more_entries;
        self.log.apply_page(&REMOVAL_RULES, page);
        match directory.get_members().get_certified_successor().cloned() {
            Some(successor) => {
                self.propose_values(now, directory.get_registers_mut(), &successor);
                if is_log_copied && directory.get_registers_mut().check_report() {
                    self.update_report(directory);
                    self.sign_retirement(directory, &successor);
                }
            }
            None => {
                let ready_successor = successors.iter().find(|roster| {
                    is_log_copied
                        && self.find_connected_quorum(roster, |_| true).is_some()
                        && list_awaited_approvers(directory, roster).is_empty()
                        && is_decidable(roster)
                });
                directory.permit_successor(ready_successor.map(|roster| {
                    let signatures = (self.iter_progress(roster))
                        .filter_map(|(party, progress)| Some((party, progress.preparation?)));
                    (roster.get_epoch(), Signatures(signatures.collect()))
                }));
            }
        }
        self.send_statuses(directory);
    }

    fn has_quorum(&self, successor: &Roster, is_counted: impl Fn(Progress) -> bool) -> bool {
        let parties = self
            .iter_progress(successor)
            .filter(|&(_, progress)| is_counted(progress));
        parties.count() >= successor.get_parameters().get_quorum_size()
    }

    /// Returns at least 2t+1 ready parties of `successor` that reach each other. They dial the old parties, so a wrong
    /// address or a closed port of theirs shows only here.
    fn find_connected_quorum(
        &self,
        successor: &Roster,
        is_counted: impl Fn(PartyId) -> bool,
    ) -> Option<PartySet> {
        let mut components = Vec::<PartySet>::new();
        for (party, progress) in self
            .iter_progress(successor)
            .filter(|(party, progress)| progress.is_ready && is_counted(*party))
        {
            let linked =
                components.extract_if(.., |parties| !(*parties & progress.linked_peers).is_empty());
            let merged = linked.fold(PartySet::from_iter([party]), |merged, parties| {
                merged | parties
            });
            components.push(merged);
        }
        components
            .into_iter()
            .find(|parties| parties.len() >= successor.get_parameters().get_quorum_size())
    }

    /// Returns whether the announcements after `since` show a quorum of `successor` with the sources for its
    /// first sync. A store is none if another nonce is decided for its party, as release 0.4.0 does before the seal.
    fn has_startable_quorum(
        &self,
        registers: &Registers,
        successor: &Roster,
        since: Timestamp,
    ) -> bool {
        let get_party = |party| &self.new_parties[&(successor.get_epoch(), party)];
        let is_source = |&party: &PartyId| {
            let nonce = get_party(party).progress.nonce;
            nonce.is_some() && read_nonce(registers, party).is_none_or(|decided| decided == nonce)
        };
        let quorum = self.find_connected_quorum(successor, |party| {
            get_party(party).heard_at > since
                && (is_source(&party) || read_nonce(registers, party).is_some())
        });
        let parameters = successor.get_parameters();
        let source_count = parameters.party_count - 2 * parameters.threshold;
        quorum.is_some_and(|parties| parties.iter().filter(is_source).count() >= source_count)
    }

    fn iter_progress(&self, successor: &Roster) -> impl Iterator<Item = (PartyId, Progress)> {
        successor.get_parties().iter().filter_map(|party| {
            Some((
                party,
                self.new_parties
                    .get(&(successor.get_epoch(), party))?
                    .progress,
            ))
        })
    }

    /// Admits the seal, the readiness and the nonces that peers claim for the decided `successor`.
    fn review_values(&mut self, now: Timestamp, directory: &mut Directory, successor: &Roster) {
        let (members, registers) = (directory.get_members(), directory.get_registers());
        let is_ready = members.get_certified_successor().is_some()
            && self.has_quorum(successor, |progress| progress.is_ready)
            && has_ready_quorum(successor, |key| registers.get_decision(key).is_some());
        let verdict = if is_ready || registers.is_sealed() {
            SealVerdict::Proven
        } else if self.is_seal_forced
            || has_ready_quorum(successor, |key| registers.find_chosen_value(key).is_some())
            || members.may_lack_evidence(registers, successor)
        {
            SealVerdict::Plausible
        } else {
            SealVerdict::Unproven
        };
        let registers = directory.get_registers_mut();
        // An invented nonce must not precede the announced one, but that of a lost store may be accepted already.
        self.sealed_at = self.sealed_at.or(registers.is_sealed().then_some(now));
        let admits_nonces = (self.sealed_at).is_some_and(|time| now - time > ANNOUNCEMENT_LIFETIME);
        admit_values(registers, successor, verdict, admits_nonces);
    }

    /// Proposes the readiness of the parties of `successor`, the seal once a quorum of them waits for nothing else, and then
    /// the nonces. A store that is lost before the seal thus leaves its party's nonce register to the next one.
    fn propose_values(&mut self, now: Timestamp, registers: &mut Registers, successor: &Roster) {
        let is_imminent = self.has_quorum(successor, |progress| progress.is_ready);
        registers.set_removals_paused(is_imminent || registers.is_sealed());
        for (party, progress) in self.iter_progress(successor) {
            if let Some(signature) = &progress.readiness {
                propose_readiness(registers, (successor, party), signature);
            }
            if progress.nonce.is_some() && registers.is_sealed() {
                propose_value(registers, build_nonce_key(party), &progress.nonce);
            }
        }
        // An announcement outlives its sender, so the quorum must announce itself once more.
        let is_startable = |since| self.has_startable_quorum(registers, successor, since);
        let startable_since =
            is_startable(Timestamp::default()).then(|| self.startable_since.unwrap_or(now));
        let is_confirmed = startable_since.is_some_and(is_startable)
            && has_ready_quorum(successor, |key| registers.get_decision(key).is_some());
        self.startable_since = startable_since;
        if self.is_seal_forced || is_confirmed {
            propose_value(
                registers,
                build_seal_rules().seal_key,
                &successor.get_epoch(),
            );
        }
    }

    fn update_report(&mut self, directory: &mut Directory) {
        let report = Report {
            log_digest: self.log.compute_digest(),
            reopened_jobs: directory.list_incomplete_runs(),
        };
        if self.report.replace(report).is_none() {
            tracing::info!("the epoch is sealed, and its open jobs continue in the next one");
        }
    }

    fn sign_retirement(&mut self, directory: &mut Directory, successor: &Roster) {
        let is_complete = self.has_quorum(successor, |progress| progress.is_complete);
        let awaited_banks = (self.iter_progress(successor))
            .filter_map(|(_, progress)| progress.awaited_banks)
            .find(|&banks| {
                self.has_quorum(successor, |progress| {
                    progress.is_complete || progress.awaited_banks == Some(banks)
                })
            });
        if self.retirement.is_some() || !(is_complete || awaited_banks.is_some()) {
            return;
        }
        let registers = directory.get_registers_mut();
        for party in successor.get_parties().iter() {
            if read_nonce(registers, party).is_none() {
                propose_value(registers, build_nonce_key(party), &None::<Digest>);
            }
        }
        // These decisions let a signer confirm the retirement, also after a restart.
        let has_all_nonces = (successor.get_parties().iter())
            .all(|party| registers.has_durable_decision(build_nonce_key(party)));
        let (roster, successor) = (directory.get_roster(), successor.get_epoch());
        if has_all_nonces && is_complete {
            self.retirement = Some(sign_statement(
                roster,
                &self.identity,
                &EpochRetired(successor),
            ));
        } else if let Some(awaited_banks) = awaited_banks.filter(|_| has_all_nonces)
            && self
                .prepared_retirement
                .is_none_or(|(banks, _)| banks != awaited_banks)
        {
            let statement = RetirementPrepared {
                successor,
                awaited_banks,
            };
            let signature = sign_statement(roster, &self.identity, &statement);
            self.prepared_retirement = Some((awaited_banks, signature));
        }
    }

    /// Answers each announcement, and sends a status again when more than its log and its size have changed.
    fn send_statuses(&mut self, directory: &Directory) {
        let registers = directory.get_registers();
        let decided_epoch = directory
            .get_members()
            .get_certified_successor()
            .map(Roster::get_epoch);
        for (&(successor, party), new_party) in &mut self.new_parties {
            let is_decided = decided_epoch == Some(successor);
            let status = Status {
                log_end: registers.get_log_end(),
                blob_bytes: self.blob_bytes,
                nonce: read_nonce(registers, party).filter(|_| is_decided),
                report: self
                    .report
                    .clone()
                    .filter(|_| is_decided && new_party.progress.nonce.is_some()),
                retirement: self.retirement,
                prepared_retirement: self.prepared_retirement.map(|(_, signature)| signature),
            };
            if let Some(sent_status) = &mut new_party.sent_status {
                (sent_status.log_end, sent_status.blob_bytes) = (status.log_end, status.blob_bytes);
            }
            if new_party.sent_status.as_ref() != Some(&status) {
                new_party.sent_status = Some(status.clone());
                let answer = match (&self.unrecorded_retention, &self.report) {
                    (Some(setting), Some(_)) => {
                        Answer::StatusWithRetention(status.into(), setting.clone().into())
                    }
                    _ => Answer::Status(status.into()),
                };
                self.outbox.send_answer(successor, party, answer);
            }
        }
    }
}

fn read_nonce(registers: &Registers, party: PartyId) -> Option<Option<Digest>> {
    let value = registers.get_decision(&build_nonce_key(party))?;
    Some(postcard::from_bytes(value).unwrap_or_default())
}
