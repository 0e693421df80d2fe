//! One party's part in an activation: it observes, votes, collects certificates and selects the peers to ask.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quorate_types::identity::Identity;
use quorate_types::ids::{MemberId, PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use crate::{
    ActivationRequest, Certificate, Decision, Observation, Release, ReleaseRecord, Report,
};

/// A release fails after this long without a quorum, and is stable after this long with one.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A trial fails if its jobs open no value for this long, before any has finished.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// It also fails if none has finished this long after the first one began or failed. A job also fails if no input can be saved.
const FIRST_RESULT_TIMEOUT: Duration = Duration::from_mins(15);
/// A party votes once it has no running job, or after this long. Delaying new jobs meanwhile would cost them more
/// than their interruption does (`journal/rolling-upgrades.md`).
const GAP_TIMEOUT: Duration = Duration::from_secs(30);
/// A party withdraws its vote once it has lacked data for this long. It lacks each new input for a moment.
const INCOMPLETE_TIMEOUT: Duration = Duration::from_secs(3);
/// A due activation waits this long for current reports, since a bank may have gone back.
const REPORT_DELAY: Duration = Duration::from_secs(1);
/// A party that waits for others asks one of them per interval.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The lifetime of an operator's request, and the interval of the other polls and of a stalled party's rounds.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// A request counts for this long towards the t+1 members that a risky activation needs.
const CONSENT_LIFETIME: Duration = Duration::from_hours(24);
/// One member may start this many trials, if the release has failed before.
const MAX_UNCONFIRMED_TRIAL_NUMBER: u32 = 2;
/// A failed check of the installed executable is repeated after this long.
const CHECK_RETRY_DELAY: Duration = Duration::from_secs(60);

/// What the process knows of its own party.
#[derive(Clone, Copy, Debug, Default)]
pub struct PartyCondition {
    /// Whether it serves clients, in contact with a quorum.
    pub is_ready: bool,
    /// Whether it lacks no data, can write, and takes part in no change of the parties. Only needed while
    /// [`Coordinator::is_activation_due`].
    pub is_complete: bool,
    /// Whether a job is due and has no result.
    pub has_running_job: bool,
    /// Whether this process has computed a result.
    pub has_finished_job: bool,
    /// Whether this process has stopped an attempt of a job for inconsistent values.
    pub has_stopped_attempt: bool,
    /// The number of retained jobs that have failed. Only needed during a trial.
    pub failed_job_count: usize,
    /// The size of the values that this process has opened.
    pub opened_bytes: u64,
}

/// The storage formats of a process.
#[derive(Clone, Copy, Debug)]
pub struct FormatVersions {
    /// That of its release.
    pub own: u32,
    /// The one that it writes.
    pub written: u32,
}

/// The time for which a ready party has had jobs, and no result.
struct PendingResult {
    started_at: Timestamp,
    /// When `opened_bytes` last grew.
    advanced_at: Timestamp,
    opened_bytes: u64,
}

/// The time since enough parties have had the installed release.
struct DueActivation {
    started_at: Timestamp,
    /// Since when the party waits for a gap between its jobs.
    prepared_at: Option<Timestamp>,
    /// Stays set, so that all parties' votes exist at once.
    has_seen_gap: bool,
    /// When the party last lacked no data.
    complete_at: Timestamp,
}

struct Peer {
    report: Report,
    /// Whether the last exchange has succeeded.
    is_reachable: bool,
}

/// The state machine. The caller stores [`Self::get_record`], and then runs the release that it selects.
pub struct Coordinator {
    /// The roster whose parties vote.
    roster: Roster,
    /// `None` for a party that only an earlier or a later epoch has.
    signer: Option<(PartyId, Arc<Identity>)>,
    format_versions: FormatVersions,
    record: Option<ReleaseRecord>,
    report: Report,
    /// The releases that the party can run, in ascending order.
    available: Vec<Release>,
    /// When the next check of the installed executable is due.
    next_check_at: Option<Timestamp>,
    /// The start of the last check that has ended, or `None` if the installed executable runs.
    checked_at: Option<Timestamp>,
    peers: BTreeMap<PartyId, Peer>,
    /// Each operator's last request, with its time.
    requests: BTreeMap<MemberId, (ActivationRequest, Timestamp)>,
    due_activation: Option<DueActivation>,
    ready_since: Option<Timestamp>,
    stalled_since: Option<Timestamp>,
    pending_result: Option<PendingResult>,
    /// [`PartyCondition::failed_job_count`] at the last tick, if the party was ready.
    failed_job_count: Option<usize>,
    has_failed_job: bool,
    /// Whether all peers need the report, or all their reports are needed.
    is_round_due: bool,
    round_started_at: Timestamp,
    polled_at: Timestamp,
    poll_count: usize,
}

impl Coordinator {
    /// Starts from the stored `record`. The process has the release and the storage formats of the pair.
    /// If `is_launched`, another executable is the installed one, and needs a check.
    pub fn new(
        roster: Roster,
        record: Option<ReleaseRecord>,
        (running_release, format_versions): (Release, FormatVersions),
        available: Vec<Release>,
        is_launched: bool,
    ) -> Self {
        let mut coordinator = Self {
            roster,
            signer: None,
            format_versions,
            is_round_due: (record.as_ref()).is_some_and(|record| record.decision.trial.is_some()),
            record: None,
            report: Report::new(running_release),
            available,
            next_check_at: is_launched.then(Timestamp::default),
            checked_at: is_launched.then(Timestamp::default),
            peers: BTreeMap::new(),
            requests: BTreeMap::new(),
            due_activation: None,
            ready_since: None,
            stalled_since: None,
            pending_result: None,
            failed_job_count: None,
            has_failed_job: false,
            round_started_at: Timestamp::default(),
            polled_at: Timestamp::default(),
            poll_count: 0,
        };
        if let Some(record) = record {
            coordinator.set_record(record);
        }
        coordinator
    }

    /// Returns what the party tells others.
    pub fn get_report(&self) -> &Report {
        &self.report
    }

    /// Returns what the party must store.
    pub fn get_record(&self) -> Option<&ReleaseRecord> {
        self.record.as_ref()
    }

    /// Returns the release that the party should run, which it has.
    pub fn select_release(&self) -> &Release {
        (self.record.as_ref())
            .and_then(|record| record.select_release(&self.available))
            .unwrap_or(&self.report.running_release)
    }

    /// Returns whether enough parties have installed this party's release.
    pub fn is_activation_due(&self) -> bool {
        self.due_activation.is_some()
    }

    /// Follows the roster that is in effect. `signer` is this process's party in it.
    /// Drops the request of a member that has left, has new keys, or has lost its party.
    pub fn set_roster(&mut self, roster: Roster, signer: Option<(PartyId, Arc<Identity>)>) {
        if roster.get_epoch() != self.roster.get_epoch() {
            self.peers.clear();
            self.report.proposal = None;
        }
        self.requests.retain(|&member, _| {
            roster.get_member(member) == self.roster.get_member(member)
                && (roster.get_party(member).is_some() || self.roster.get_party(member).is_none())
        });
        (self.roster, self.signer) = (roster, signer);
    }

    /// Returns whether the caller must start a check of the installed executable.
    pub fn poll_check(&mut self, now: Timestamp) -> bool {
        self.next_check_at.take_if(|time| *time <= now).is_some()
    }

    /// Applies the check that began at `started_at`. The last of the `available` releases is the installed one.
    pub fn handle_check(
        &mut self,
        started_at: Timestamp,
        available: Vec<Release>,
        error: Option<String>,
    ) {
        let running_release = &self.report.running_release;
        if error.is_some() {
            self.next_check_at = Some(started_at + CHECK_RETRY_DELAY);
        }
        self.available = available;
        let installed_release = self.available.last().unwrap_or(running_release).clone();
        self.is_round_due |= installed_release != self.report.installed_release;
        (
            self.report.installed_release,
            self.report.installation_error,
        ) = (installed_release, error);
        self.checked_at = Some(started_at);
    }

    /// Applies an operator's request.
    pub fn handle_activation(
        &mut self,
        now: Timestamp,
        member: MemberId,
        request: ActivationRequest,
    ) {
        let is_first = self.iter_current_requests(now).next().is_none();
        self.is_round_due |= is_first;
        self.requests.insert(member, (request, now));
    }

    /// Applies the report of `party`, or with `None` a failed exchange.
    pub fn handle_report(&mut self, party: PartyId, report: Option<Report>) {
        let Some(mut report) = report else {
            (self.peers.entry(party)).and_modify(|peer| peer.is_reachable = false);
            return;
        };
        if let Some(certificate) = report.certificate.take() {
            self.handle_certificate(certificate);
        }
        report.proposal.take_if(|proposal| {
            proposal.epoch_version != self.roster.get_epoch_version()
                || (proposal.verify_votes(&self.roster))
                    .is_none_or(|(signers, _)| signers != PartySet::from_iter([party]))
        });
        let (proposal, is_reachable) = (report.proposal.clone(), true);
        let peer = Peer {
            report,
            is_reachable,
        };
        self.peers.insert(party, peer);
        if let Some(proposal) = proposal {
            self.collect_votes(proposal);
        }
    }

    /// Follows `certificate` if it is valid and has a greater decision.
    pub fn handle_certificate(&mut self, certificate: Certificate) {
        if Some(&certificate.decision) > self.report.decision.as_ref()
            && certificate.is_valid(&self.roster)
        {
            self.adopt_decision(certificate.decision.clone(), Some(certificate));
            self.is_round_due = true;
        }
    }

    /// Updates the timers and the vote.
    pub fn handle_tick(&mut self, now: Timestamp, condition: PartyCondition) {
        let quorum_size = self.roster.get_parameters().get_quorum_size();
        let is_stalled =
            !condition.is_ready && self.count_reachable_parties(|_| true) >= quorum_size;
        self.report.is_ready = condition.is_ready;
        let is_hanging = self.update_pending_result(now, condition);
        self.report.is_stable = has_lasted(&mut self.ready_since, condition.is_ready, now)
            && self.pending_result.is_none();
        let is_stalled = has_lasted(&mut self.stalled_since, is_stalled, now);
        (self.requests).retain(|_, (_, time)| now - *time < CONSENT_LIFETIME);
        self.update_record();
        let Some(decision) = self.report.decision.clone() else {
            return;
        };
        let due_release = self.update_due_activation(now, &decision, condition);
        let report = &self.report;
        let has_later_release = report.installed_release > report.running_release;
        let observation = Observation {
            running_release: self.select_release().clone(),
            due_release,
            is_proven: report.is_stable
                && *self.select_release() == report.running_release
                && (condition.has_finished_job || has_later_release),
            is_stalled: is_stalled || (is_hanging && decision.get_active_trial().is_some()),
            has_final_quorum: self
                .count_reachable_parties(|report| report.running_release == decision.final_release)
                >= quorum_size,
        };
        // Until the first check has ended, the party does not know which releases it has.
        let is_checked = self.checked_at != Some(Timestamp::default());
        let vote = (decision.select_vote(&self.available, &observation)).filter(|_| is_checked);
        if vote.as_ref() != (report.proposal.as_ref()).map(|proposal| &proposal.decision)
            && let Some((party, identity)) = &self.signer
        {
            self.report.proposal =
                vote.map(|vote| Certificate::sign_decision(vote, &self.roster, *party, identity));
            self.is_round_due = true;
            if let Some(proposal) = self.report.proposal.clone() {
                self.collect_votes(proposal);
            }
        }
    }

    /// Returns the peers with which the caller must exchange reports now. Between upgrades, a ready party asks none.
    pub fn poll_receivers(&mut self, now: Timestamp) -> PartySet {
        let (report, own_party) = (&self.report, self.signer.as_ref().map(|(party, _)| *party));
        let peers = self.roster.get_parties() - PartySet::from_iter(own_party);
        let has_trial = (report.decision.as_ref()).is_some_and(|decision| decision.trial.is_some());
        if std::mem::take(&mut self.is_round_due)
            || (has_trial && !report.is_ready && now - self.round_started_at >= REFRESH_INTERVAL)
        {
            (self.round_started_at, self.polled_at) = (now, now);
            return peers;
        }
        let interval = match &report.decision {
            _ if !report.is_ready || report.proposal.is_some() => POLL_INTERVAL,
            _ if self.iter_current_requests(now).next().is_some() => POLL_INTERVAL,
            None => POLL_INTERVAL,
            Some(decision) if decision.final_release != report.installed_release => {
                REFRESH_INTERVAL
            }
            Some(_) => return PartySet::default(),
        };
        if now - self.polled_at < interval {
            return PartySet::default();
        }
        self.polled_at = now;
        self.poll_count += 1;
        let index = self.poll_count + own_party.map_or(0, PartyId::to_index);
        peers.iter().nth(index % peers.len()).into_iter().collect()
    }

    /// Yields the requests whose commands are running.
    fn iter_current_requests(&self, now: Timestamp) -> impl Iterator<Item = &ActivationRequest> {
        (self.requests.values())
            .filter_map(move |(request, time)| (now - *time < REFRESH_INTERVAL).then_some(request))
    }

    /// Returns whether the jobs of this process hang or fail, although it is ready.
    fn update_pending_result(&mut self, now: Timestamp, condition: PartyCondition) -> bool {
        let (opened_bytes, count) = (condition.opened_bytes, condition.failed_job_count);
        self.has_failed_job |= self
            .failed_job_count
            .is_some_and(|previous| count > previous);
        self.failed_job_count = condition.is_ready.then_some(count);
        let is_computing = condition.has_running_job || condition.has_stopped_attempt;
        let has_job = is_computing || self.has_failed_job;
        if !condition.is_ready || !has_job || condition.has_finished_job {
            self.pending_result = None;
            return false;
        }
        let pending = self.pending_result.get_or_insert(PendingResult {
            started_at: now,
            advanced_at: now,
            opened_bytes,
        });
        if pending.opened_bytes != opened_bytes || !is_computing {
            (pending.advanced_at, pending.opened_bytes) = (now, opened_bytes);
        }
        now - pending.advanced_at >= PROGRESS_TIMEOUT
            || now - pending.started_at >= FIRST_RESULT_TIMEOUT
    }

    /// Returns the number of reachable parties, including this one, whose report `is_counted`.
    fn count_reachable_parties(&self, is_counted: impl Fn(&Report) -> bool) -> usize {
        let peers = self.peers.values().filter(|peer| peer.is_reachable);
        (peers.map(|peer| &peer.report).chain([&self.report]))
            .filter(|report| is_counted(report))
            .count()
    }

    /// Adopts the decision of `proposal` if it has 2t+1 votes.
    fn collect_votes(&mut self, mut proposal: Certificate) {
        let reports = self.peers.values().map(|peer| &peer.report);
        proposal.votes = (reports.chain([&self.report]))
            .filter_map(|report| report.proposal.as_ref())
            .filter(|other| other.decision == proposal.decision)
            .flat_map(|other| other.votes.iter().cloned())
            .collect();
        if proposal.votes.len() >= self.roster.get_parameters().get_quorum_size() {
            self.handle_certificate(proposal);
        }
    }

    fn adopt_decision(&mut self, decision: Decision, certificate: Option<Certificate>) {
        let format_version = (self.record.as_ref())
            .map_or(self.format_versions.written, |record| record.format_version);
        self.set_record(ReleaseRecord {
            cluster: self.roster.get_first_fingerprint().0,
            decision,
            certificate,
            format_version,
            trial_start_count: 0,
        });
        (
            self.report.proposal,
            self.due_activation,
            self.stalled_since,
            self.pending_result,
        ) = (None, None, None, None);
        (self.failed_job_count, self.has_failed_job) = (None, false);
    }

    fn set_record(&mut self, mut record: ReleaseRecord) {
        if record.decision.final_release == self.report.running_release {
            record.format_version = self.format_versions.own;
        }
        self.report.is_activation_due = false;
        self.report.decision = Some(record.decision.clone());
        self.report.certificate = record.certificate.clone();
        self.record = Some(record);
    }

    /// Records the release with which the cluster began, and forgets the crashes of a trial that works.
    fn update_record(&mut self) {
        let threshold = self.roster.get_parameters().threshold;
        let Some(decision) = &self.report.decision else {
            // The certificate of a trial may be of an epoch that this party has yet to learn.
            let is_running = |release: &&Release| {
                let decision = Decision::new((*release).clone());
                let is_witness = |Peer {
                                      report,
                                      is_reachable,
                                  }: &&Peer| {
                    *is_reachable
                        && report.is_ready
                        && report.running_release == **release
                        && (report.decision.as_ref()).is_none_or(|other| *other == decision)
                };
                self.peers.values().filter(is_witness).count() > threshold
            };
            if let Some(release) = self.available.iter().find(is_running) {
                self.adopt_decision(Decision::new(release.clone()), None);
            }
            return;
        };
        let is_stable = |report: &Report| {
            report.is_stable && report.running_release == *decision.get_active_release()
        };
        if (is_stable(&self.report) || self.count_reachable_parties(is_stable) > threshold)
            && let Some(record) = &mut self.record
        {
            record.trial_start_count = 0;
        }
    }

    /// Returns whether every party has installed this party's release, or enough for an operator's request.
    fn has_enough_installations(&mut self, now: Timestamp, decision: &Decision) -> bool {
        self.report.missing_request_count = 0;
        let release = &self.report.installed_release;
        if *release <= decision.final_release || decision.get_active_trial().is_some() {
            return false;
        }
        let has_release = |report: &Report| report.installed_release == *release;
        let peers = self.peers.values().filter(|peer| has_release(&peer.report));
        let has_failed = decision.get_failed_release() == Some(release);
        if peers.count() + 1 == self.roster.get_parties().len() && !has_failed {
            return true;
        }
        let (parameters, trial_number) = (
            self.roster.get_parameters(),
            decision.get_next_trial_number(),
        );
        let count = self.count_reachable_parties(|report| report.is_ready && has_release(report));
        let is_met = |request: &ActivationRequest| {
            (&request.release, request.trial_number) == (release, trial_number)
                && count
                    >= parameters
                        .get_quorum_size()
                        .saturating_add(request.min_slack)
        };
        if !self.iter_current_requests(now).any(is_met) {
            return false;
        }
        let removes_slack = count == parameters.get_quorum_size()
            && self.count_reachable_parties(|report| !has_release(report)) > 0;
        if removes_slack || (has_failed && trial_number > MAX_UNCONFIRMED_TRIAL_NUMBER) {
            let requests = self
                .requests
                .values()
                .filter(|(request, _)| is_met(request));
            self.report.missing_request_count =
                (parameters.threshold + 1).saturating_sub(requests.count());
        }
        self.report.missing_request_count == 0
    }

    /// Returns [`Observation::due_release`].
    fn update_due_activation(
        &mut self,
        now: Timestamp,
        decision: &Decision,
        condition: PartyCondition,
    ) -> Option<Release> {
        let is_due = self.has_enough_installations(now, decision);
        self.is_round_due |=
            std::mem::replace(&mut self.report.is_activation_due, is_due) != is_due;
        // A party may not reach all others, and forgets the stopped ones at its restart.
        let witness_count = self.count_reachable_parties(|report| {
            report.is_activation_due
                && report.installed_release == self.report.installed_release
                && report.decision.as_ref() == Some(decision)
        });
        if !is_due && witness_count <= self.roster.get_parameters().threshold {
            self.due_activation = None;
            return None;
        }
        let due = self.due_activation.get_or_insert_with(|| {
            // The executable, the configuration and the peers may have changed for weeks.
            self.next_check_at = self.checked_at.map(|_| now);
            self.is_round_due = true;
            DueActivation {
                started_at: now,
                prepared_at: None,
                has_seen_gap: false,
                complete_at: now,
            }
        });
        let is_prepared = now - due.started_at >= REPORT_DELAY
            && self.checked_at.is_none_or(|time| time >= due.started_at)
            && condition.is_ready
            && condition.is_complete;
        let prepared_at = due.prepared_at.or(is_prepared.then_some(now))?;
        due.prepared_at = Some(prepared_at);
        due.has_seen_gap |= !condition.has_running_job || now - prepared_at >= GAP_TIMEOUT;
        if condition.is_complete {
            due.complete_at = now;
        }
        (due.has_seen_gap && now - due.complete_at < INCOMPLETE_TIMEOUT)
            .then(|| self.report.installed_release.clone())
    }
}

/// Keeps `since` at the time from which a condition `is_met`, and returns whether that is [`STALL_TIMEOUT`] ago.
fn has_lasted(since: &mut Option<Timestamp>, is_met: bool, now: Timestamp) -> bool {
    *since = is_met.then(|| since.unwrap_or(now));
    since.is_some_and(|time| now - time >= STALL_TIMEOUT)
}
