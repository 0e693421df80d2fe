//! Connects the [`Coordinator`] to the host, the peers, the record's file and the launcher.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use quorate_protocol::host::Host;
use quorate_release::{
    Coordinator, FormatVersions, PartyCondition, Release, ReleaseRecord, Report, Request,
    get_own_release,
};
use quorate_transport::membership::MemberFiles;
use quorate_transport::{Listener, ReleaseDialer, ReleaseServer, TransportError};
use quorate_types::ids::{Digest, MemberId, PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use tokio::sync::oneshot;

use super::launcher::Launcher;
use super::record_file::{build_record_path, load_record, write_record};
use crate::event::{Event, EventSender};
use crate::storage::{FORMAT_VERSION, StorageConfig};

/// An input of the [`UpgradeDriver`].
pub(crate) enum UpgradeEvent {
    Request(MemberId, Box<Request>, oneshot::Sender<Report>),
    /// The end of an exchange with a party of this epoch.
    Answer(Digest, PartyId, Option<Box<Report>>),
    /// The start of a check, the available releases, and its error.
    Checked(Timestamp, Vec<Release>, Option<String>),
    /// The end of a write, with the record or the error.
    Stored(Result<Box<ReleaseRecord>, String>),
}

struct Endpoints {
    /// The roster in effect, and those of the live and the approved epochs.
    state: (Roster, Vec<Roster>),
    dialer: Arc<ReleaseDialer>,
    _server: ReleaseServer,
}

pub(crate) struct UpgradeDriver {
    coordinator: Coordinator,
    /// That of the last tick.
    condition: PartyCondition,
    launcher: Launcher,
    config_path: PathBuf,
    record_path: PathBuf,
    stored_record: Option<ReleaseRecord>,
    is_storing: bool,
    has_failed_write: bool,
    endpoints: Option<Endpoints>,
    /// The peers with an exchange in progress, and those that need a further one.
    pending_peers: PartySet,
    queued_peers: PartySet,
    sender: EventSender,
}

impl UpgradeDriver {
    pub(crate) fn new(
        config_path: &Path,
        storage: &StorageConfig,
        roster: &Roster,
        sender: EventSender,
    ) -> Self {
        let record = load_record(storage, roster);
        let (launcher, own_release) = (Launcher::find_launcher(), get_own_release());
        let coordinator = Coordinator::new(
            roster.clone(),
            record.clone(),
            (
                own_release.clone(),
                FormatVersions {
                    own: FORMAT_VERSION,
                    written: StorageConfig::get_written_format(),
                },
            ),
            launcher.list_releases(own_release),
            launcher.is_separate,
        );
        let driver = Self {
            coordinator,
            condition: PartyCondition::default(),
            launcher,
            config_path: config_path.to_owned(),
            record_path: build_record_path(&storage.state_file),
            stored_record: record,
            is_storing: false,
            has_failed_write: false,
            endpoints: None,
            pending_peers: PartySet::default(),
            queued_peers: PartySet::default(),
            sender,
        };
        driver.log_decision();
        driver
    }

    pub(crate) fn get_report(&self) -> &Report {
        self.coordinator.get_report()
    }

    /// Returns the command that must replace the process, once a stored decision selects another release.
    pub(crate) fn poll_restart(&self) -> Option<Command> {
        let release = self.coordinator.select_release();
        let is_stored =
            !self.is_storing && self.coordinator.get_record() == self.stored_record.as_ref();
        (is_stored && release != get_own_release()).then(|| {
            tracing::info!(%release, "switching to another release");
            self.launcher.build_restart()
        })
    }

    /// Serves and dials the parties of the roster that is in effect.
    pub(crate) fn update_endpoints(
        &mut self,
        host: &Host,
        (files, listener): (&MemberFiles, &Listener),
    ) -> Result<(), TransportError> {
        let chain = host.get_chain();
        let epochs = chain
            .iter_live_epochs()
            .chain(chain.list_candidates().iter().cloned());
        let state = (chain.get_effective_roster(), Vec::from_iter(epochs));
        if (self.endpoints.as_ref()).is_some_and(|endpoints| endpoints.state == state) {
            return Ok(());
        }
        let roster = &state.0;
        let signer = (host.iter_roles())
            .find(|role| role.roster.get_epoch() == roster.get_epoch())
            .map(|role| (role.party, role.identity.clone()));
        let identity = signer
            .as_ref()
            .map_or(&files.identities[0], |(_, identity)| identity);
        let mut config = files.build_transport(roster, identity);
        let dialer = ReleaseDialer::new(config.clone(), roster, Some(listener))?.into();
        // The parties that a change adds or removes must follow a switch too.
        for live_roster in &state.1 {
            for (id, member) in live_roster.iter_members() {
                config
                    .member_keys
                    .entry(id)
                    .or_insert(member.keys.signing_key);
            }
        }
        let sender = self.sender.clone();
        let server = ReleaseServer::start_serving(
            listener,
            config,
            roster,
            move |member, request, reply| {
                sender.send_event(Event::Upgrade(UpgradeEvent::Request(
                    member,
                    request.into(),
                    reply,
                )))
            },
        )?;
        self.coordinator.set_roster(roster.clone(), signer);
        (self.pending_peers, self.queued_peers) = Default::default();
        self.endpoints = Some(Endpoints {
            state,
            dialer,
            _server: server,
        });
        Ok(())
    }

    pub(crate) fn handle_event(&mut self, now: Timestamp, event: UpgradeEvent) {
        let roster = self.endpoints.as_ref().map(|endpoints| &endpoints.state.0);
        match event {
            UpgradeEvent::Request(member, request, reply) => {
                let party = roster.and_then(|roster| roster.get_party(member));
                // A bank without a party has no say in the slack.
                let is_operator = party.is_some()
                    || roster.is_some_and(|roster| {
                        roster.get_member(member).is_some() && roster.get_bank(member).is_none()
                    });
                if let Some(activation) = request.activation.filter(|_| is_operator) {
                    self.coordinator.handle_activation(now, member, activation);
                    // The answer says how many requests are missing, counting this one.
                    self.coordinator.handle_tick(now, self.condition);
                }
                if let Some((party, report)) = party.zip(request.report) {
                    self.coordinator.handle_report(party, Some(report));
                }
                drop(reply.send(self.get_report().clone()));
            }
            UpgradeEvent::Answer(epoch, party, report) => {
                if roster.is_some_and(|roster| roster.get_epoch() == epoch) {
                    self.pending_peers = self.pending_peers.without_party(party);
                    (self.coordinator).handle_report(party, report.map(|report| *report));
                }
            }
            UpgradeEvent::Checked(started_at, available, error) => {
                if let Some(error) = &error {
                    tracing::error!(error, "the installed release cannot take over");
                }
                self.coordinator.handle_check(started_at, available, error);
            }
            UpgradeEvent::Stored(Err(error)) => {
                if !std::mem::replace(&mut self.has_failed_write, true) {
                    tracing::warn!(
                        error,
                        "cannot store the active release, which a switch requires"
                    );
                }
                // The next tick repeats the write.
                self.is_storing = false;
                return;
            }
            UpgradeEvent::Stored(Ok(record)) => {
                (self.is_storing, self.has_failed_write) = (false, false);
                let previous = self.stored_record.replace(*record.clone());
                if previous.is_none_or(|previous| previous.decision != record.decision) {
                    self.log_decision();
                }
            }
        }
        self.perform_actions(now);
    }

    /// Observes the parties of `host`, and tells them the releases.
    pub(crate) fn handle_tick(&mut self, now: Timestamp, host: &mut Host) {
        let chain = host.get_chain();
        let is_changing =
            chain.iter_live_epochs().count() > 1 || !chain.list_candidates().is_empty();
        let mut condition = PartyCondition::default();
        if let Some(party) = host.iter_parties_mut().last() {
            let statistics = party.get_statistics();
            let quorum_size = party.get_roster().get_parameters().get_quorum_size();
            let has_trial = (self.get_report().decision.as_ref())
                .is_some_and(|decision| decision.get_active_trial().is_some());
            let outcomes = has_trial
                .then(|| party.summarize_outcomes())
                .into_iter()
                .flatten();
            condition = PartyCondition {
                failed_job_count: outcomes.map(|outcomes| outcomes.failure_count).sum(),
                is_ready: statistics.is_ready
                    && !statistics.is_sealed
                    && statistics.responsive_peer_count + 1 >= quorum_size,
                is_complete: self.coordinator.is_activation_due()
                    && !is_changing
                    && party.check_stored_data(now),
                has_running_job: statistics.engine.running_job_count > 0,
                has_finished_job: statistics.engine.finished_job_count > 0,
                has_stopped_attempt: statistics.engine.stopped_attempt_count > 0,
                opened_bytes: statistics.engine.opened_bytes,
            };
        }
        self.condition = condition;
        self.coordinator.handle_tick(now, condition);
        let report = self.get_report();
        for party in host.iter_parties_mut() {
            party.set_releases(
                report.running_release.to_string(),
                report.installed_release.to_string(),
            );
        }
        self.perform_actions(now);
    }

    fn perform_actions(&mut self, now: Timestamp) {
        if !self.is_storing
            && let Some(record) = self.coordinator.get_record()
            && self.stored_record.as_ref() != Some(record)
        {
            self.is_storing = true;
            let (path, record) = (self.record_path.clone(), record.clone());
            self.spawn_blocking(move || {
                let outcome = write_record(&path, &record).map_err(|error| error.to_string());
                UpgradeEvent::Stored(outcome.map(|()| record.into()))
            });
        }
        if self.coordinator.poll_check(now) {
            let (launcher, config_path) = (self.launcher.clone(), self.config_path.clone());
            self.spawn_blocking(move || {
                let outcome = launcher.run_check(&config_path);
                let available =
                    launcher.list_releases(outcome.as_ref().unwrap_or(get_own_release()));
                UpgradeEvent::Checked(now, available, outcome.err())
            });
        }
        self.start_exchanges(now);
    }

    fn start_exchanges(&mut self, now: Timestamp) {
        let Some(endpoints) = &self.endpoints else {
            return;
        };
        let receivers = self.queued_peers | self.coordinator.poll_receivers(now);
        self.queued_peers = receivers & self.pending_peers;
        for party in (receivers - self.pending_peers).iter() {
            self.pending_peers.insert(party);
            let request = Request {
                report: Some(self.coordinator.get_report().clone()),
                activation: None,
            };
            let (dialer, sender) = (endpoints.dialer.clone(), self.sender.clone());
            let epoch = endpoints.state.0.get_epoch();
            tokio::spawn(async move {
                let report = dialer.exchange_reports(party, &request).await.ok();
                sender.send_event(Event::Upgrade(UpgradeEvent::Answer(
                    epoch,
                    party,
                    report.map(Box::new),
                )));
            });
        }
    }

    fn spawn_blocking(&self, run: impl FnOnce() -> UpgradeEvent + Send + 'static) {
        let sender = self.sender.clone();
        tokio::task::spawn_blocking(move || sender.send_event(Event::Upgrade(run())));
    }

    fn log_decision(&self) {
        let Some(decision) = &self.get_report().decision else {
            return;
        };
        let (active_release, own_release) = (decision.get_active_release(), get_own_release());
        if active_release != self.coordinator.select_release() {
            tracing::error!(
                "release {active_release} is active, and this party runs {own_release}, because that release is missing or has crashed; install it, and restart the party"
            );
        } else if let Some(release) = decision.get_failed_release() {
            tracing::warn!(
                "release {release} has failed, and the parties have returned to {active_release}"
            );
        } else {
            tracing::info!(%active_release, final_release = %decision.final_release, "the active release is known");
        }
    }
}
