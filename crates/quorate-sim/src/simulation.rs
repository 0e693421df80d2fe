//! A whole cluster with its clients, in one thread.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quorate_client::{ClusterStatus, JobId, JobStatus, Policy};
use quorate_component::storage::BlobName;
use quorate_protocol::host::Chain;
use quorate_protocol::message::Message;
use quorate_protocol::party::PartyStatistics;
use quorate_types::delivery::{Delivery, SendTag, TrafficClass};
use quorate_types::identity::Identity;
use quorate_types::ids::{PartyId, PartySet, encode_value};
use quorate_types::roster::Roster;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::altered_client::{Forgeries, Forgery};
use crate::channel::{Channel, find_machines};
use crate::checker::{Property, RESUME_TIMEOUT, Violation, check_history};
use crate::client_runtime::{ClientRuntime, Command};
use crate::config::{ClusterConfig, PlantedBug};
use crate::corruption::MessageFilter;
use crate::disk::Disk;
use crate::event::{Event, EventQueue};
use crate::fault::Fault;
use crate::history::{EventKind, History, InputSeed};
use crate::network::{Endpoint, Network, Signal};
use crate::observer::Observer;
use crate::oracle::JobOracle;
use crate::planted::CleartextSearcher;
use crate::process::{Machine, ProcessEvent};
use crate::script::JobScript;
use crate::workload::Workload;

/// How often [`Simulation::run_until`] evaluates its condition.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Covers the redial, the register sync and the time for which peers suspect a returning party.
const RECOVERY_TIME: Duration = Duration::from_secs(5);
/// The time that the clients get to finish: the longest deadline, and then resumption.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(120);

type ArrivalObserver = Box<dyn FnMut(Duration, &Message, usize)>;

/// The production parties and clients under a simulated clock, network and disk.
///
/// The same seed and the same calls give the same history.
pub struct Simulation {
    pub(crate) config: ClusterConfig,
    pub(crate) roster: Arc<Roster>,
    pub(crate) identities: Vec<Arc<Identity>>,
    pub(crate) random: ChaCha8Rng,
    pub(crate) queue: EventQueue,
    pub(crate) network: Network,
    pub(crate) machines: Vec<Machine>,
    pub(crate) clients: ClientRuntime,
    pub(crate) faults: Vec<Fault>,
    pub(crate) observer: Observer,
    pub(crate) message_filter: Option<MessageFilter>,
    /// The parties that receive each message as it was before `message_filter`.
    pub(crate) unfiltered_receivers: PartySet,
    arrival_observer: Option<ArrivalObserver>,
    pub(crate) oracle: JobOracle,
    forgeries: Arc<Mutex<Forgeries>>,
}

/// Why a run has failed.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// The history breaks promises.
    #[error("{} violations, first {}", .0.len(), .0[0])]
    Violations(Vec<Violation>),
    /// A quorum did not complete the named activity in time.
    #[error("timeout while {0}")]
    Timeout(&'static str),
}

impl Simulation {
    /// Starts all parties with empty disks.
    pub fn new(config: ClusterConfig, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (roster, identities) =
            Roster::generate_with_banks(config.parameters, config.bank_count, &mut random);
        let identities = Vec::from_iter(identities.into_iter().map(Arc::new));
        let build_machine = |party: PartyId| {
            let disk = Disk::new(party, &config, ChaCha8Rng::from_rng(&mut random));
            Machine::new(
                disk,
                random.random_range(Duration::ZERO..=config.max_clock_skew),
                Chain::new(roster.clone()),
                identities[party.to_index()].clone(),
            )
        };
        let machines = match config.has_spare_machines {
            true => PartySet::with_all(identities.len()),
            false => roster.get_parties(),
        };
        let is_reusing_seed = config.planted_bug == Some(PlantedBug::RepeatedSeed);
        let mut simulation = Self {
            machines: machines.iter().map(build_machine).collect(),
            network: Network::new(&config, ChaCha8Rng::from_rng(&mut random)),
            clients: ClientRuntime::new(
                ChaCha8Rng::from_rng(&mut random),
                is_reusing_seed,
                identities.clone(),
            ),
            roster: Arc::new(roster),
            identities,
            queue: EventQueue::default(),
            faults: Vec::new(),
            observer: Observer::default(),
            message_filter: None,
            unfiltered_receivers: PartySet::default(),
            arrival_observer: None,
            oracle: JobOracle::default(),
            forgeries: Arc::default(),
            config,
            random,
        };
        simulation.observer.searcher = (simulation.config.has_cleartext_search)
            .then(|| CleartextSearcher::new(simulation.config.bank_count));
        for party in machines.iter() {
            simulation.start_process(party);
        }
        simulation
    }

    pub(crate) fn list_machines(&self) -> PartySet {
        PartySet::with_all(self.machines.len())
    }

    /// Returns the time since the start.
    pub fn get_time(&self) -> Duration {
        self.queue.get_time()
    }

    /// Returns the statistics of `party`, if its process runs.
    pub fn get_statistics(&self, party: PartyId) -> Option<PartyStatistics> {
        Some(
            self.machines[party.to_index()]
                .get_party()?
                .get_statistics(),
        )
    }

    /// Returns whether `party` holds all that lets it erase the store of an epoch whose end it has missed.
    pub fn check_recovered_shares(&mut self, party: PartyId) -> bool {
        let now = self.machines[party.to_index()].read_clock(self.get_time());
        let host = self.machines[party.to_index()].host.as_mut();
        host.is_some_and(|host| host.check_recovered_shares(now))
    }

    /// Returns the number of events so far for which `is_match` holds.
    pub fn count_events(&self, is_match: impl Fn(&EventKind) -> bool) -> usize {
        self.clients
            .read_events(|events| events.iter().filter(|event| is_match(&event.kind)).count())
    }

    /// Returns the number of results that clients have received so far.
    pub fn count_results(&self) -> usize {
        self.count_events(|kind| matches!(kind, EventKind::ResultReceived { .. }))
    }

    /// Lets `filter` change every later message between parties. It also gets the sender.
    pub fn set_message_filter(&mut self, filter: impl FnMut(PartyId, &mut Message) + 'static) {
        self.observer.has_corrupted_memory = true;
        self.message_filter = Some(Box::new(filter));
    }

    /// Passes each later message that reaches a party of the first epoch to `observer`, with the time and its size.
    pub fn set_arrival_observer(
        &mut self,
        observer: impl FnMut(Duration, &Message, usize) + 'static,
    ) {
        self.arrival_observer = Some(Box::new(observer));
    }

    /// Applies the message filter only to the copies for `receivers`.
    pub fn set_filtered_receivers(&mut self, receivers: PartySet) {
        self.unfiltered_receivers = self.roster.get_parties() - receivers;
    }

    /// Makes the clients that submit `input` apply `forgery`.
    pub fn forge_input(&mut self, input: InputSeed, forgery: Forgery) {
        self.forgeries.lock().inputs.insert(input, forgery);
    }

    /// Returns the names that any status has had in `refused_banks`.
    pub fn list_refused_banks(&self) -> BTreeSet<String> {
        self.forgeries.lock().refused_banks.clone()
    }

    /// Lets every later process have the next compiler version. No party may be running.
    pub fn upgrade_compiler(&mut self) {
        assert!(self.machines.iter().all(|machine| machine.host.is_none()));
        self.config.directory.compiler_version += 1;
        self.observer.first_shares.clear();
        self.clients.record_event(EventKind::CompilerUpgraded);
    }

    /// Sets the `retention` of every process that starts later.
    pub fn set_retention(&mut self, retention: Duration) {
        self.config.directory.retention = retention;
    }

    /// Sets the `memory_budget_bytes` of every process that starts later.
    pub fn set_memory_budget(&mut self, budget_bytes: usize) {
        self.config.engine.memory_budget_bytes = budget_bytes;
    }

    /// Starts the clients of a job.
    pub fn start_job(&mut self, script: JobScript) {
        self.oracle.0.insert(script.id.clone(), script.clone());
        if script.restatement.is_some() {
            (self.oracle.0).insert(script.get_restatement_id(), script.clone());
        }
        let follow_ups = script.list_follow_ups().into_iter();
        (self.oracle.0).extend(follow_ups.map(|follow_up| (follow_up.id.clone(), follow_up)));
        self.clients.spawn_task(self.get_workload().run_job(script));
    }

    /// Starts changes of the members, which `seed` determines. An added bank submits to the jobs started so far.
    pub fn start_member_changes(&mut self, seed: u64) {
        let jobs = (self.oracle.0.iter())
            .filter_map(|(id, script)| (*id == script.id).then_some(script.clone()));
        self.clients
            .spawn_task(self.get_workload().change_members(jobs.collect(), seed));
    }

    /// Advances the clock by `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        let limit = self.get_time() + duration;
        self.run_clients();
        while let Some(event) = self.queue.pop_event(limit) {
            self.clients.set_time(self.get_time());
            self.handle_event(event);
            self.run_clients();
        }
        self.clients.set_time(limit);
    }

    /// Runs until `condition` holds, or fails after `timeout` with the name of the `activity`.
    pub fn run_until(
        &mut self,
        activity: &'static str,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<(), RunError> {
        let limit = self.get_time() + timeout;
        while !condition(self) {
            if self.get_time() >= limit {
                return Err(RunError::Timeout(activity));
            }
            self.run_for(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Runs until the risk desk has the status of the job `id`, or fails after `timeout`.
    pub fn fetch_status(&mut self, id: JobId, timeout: Duration) -> Result<JobStatus, RunError> {
        let workload = self.get_workload();
        self.run_status_request(timeout, async move {
            let client = workload.start_risk_desk();
            (client
                .get_status(&id, client.compute_deadline(timeout))
                .await)
                .ok()
        })
    }

    /// Runs until the risk desk has the status of the cluster, or fails after `timeout`.
    pub fn fetch_cluster_status(&mut self, timeout: Duration) -> Result<ClusterStatus, RunError> {
        let workload = self.get_workload();
        self.run_status_request(timeout, async move {
            let client = workload.start_risk_desk();
            (client
                .get_cluster_status(client.compute_deadline(timeout))
                .await)
                .ok()
        })
    }

    fn run_status_request<T: Send + 'static>(
        &mut self,
        timeout: Duration,
        request: impl Future<Output = Option<T>> + Send + 'static,
    ) -> Result<T, RunError> {
        let status = Arc::new(Mutex::new(None));
        let output = Arc::clone(&status);
        self.clients.spawn_task(async move {
            let status = request.await;
            *output.lock() = status;
        });
        let activity = "the status arrives";
        self.run_until(activity, timeout, |_| status.lock().is_some())?;
        status.lock().take().ok_or(RunError::Timeout(activity))
    }

    /// Runs until a client has seen a committed layer of any job, or fails after `timeout`.
    pub fn run_until_commit(&mut self, timeout: Duration) -> Result<(), RunError> {
        let is_committed = |kind: &_| {
            matches!(
                kind,
                EventKind::StatusReceived {
                    committed_layer: 1..,
                    ..
                }
            )
        };
        self.run_until("a layer is committed", timeout, |simulation| {
            simulation.count_events(is_committed) > 0
        })
    }

    /// Runs until 2t+1 disks hold a checkpoint, some hops before a client can see that, or fails after `timeout`.
    pub fn run_until_stored_checkpoint(&mut self, timeout: Duration) -> Result<(), RunError> {
        self.run_until("a checkpoint is stored", timeout, |simulation| {
            let holders = simulation.machines.iter().filter(|machine| {
                (machine.disk.image.blobs.keys())
                    .any(|name| matches!(name, BlobName::Checkpoint(_)))
            });
            holders.count() > 2 * simulation.roster.get_parameters().threshold
        })
    }

    /// Runs until no party has a running job.
    pub fn run_until_jobs_end(&mut self) -> Result<(), RunError> {
        self.run_until("the restored jobs end", 4 * RESUME_TIMEOUT, |simulation| {
            (simulation.roster.get_parties().iter())
                .filter_map(|party| simulation.get_statistics(party))
                .all(|statistics| statistics.is_ready && statistics.engine.running_job_count == 0)
        })
    }

    /// Lets all clients finish, fetches every result once more, and checks the history.
    ///
    /// The faults that have not ended must leave a quorum.
    pub fn finish_run(&mut self) -> Result<History, RunError> {
        self.finish_run_except(&mut |_| false)
    }

    /// Like [`Self::finish_run`], without the violations for which `is_expected` returns true.
    pub fn finish_run_except(
        &mut self,
        is_expected: &mut dyn FnMut(&Violation) -> bool,
    ) -> Result<History, RunError> {
        let is_idle = |simulation: &Self| simulation.clients.get_task_count() == 0;
        let completion = self
            .run_until("the clients finish", COMPLETION_TIMEOUT, is_idle)
            .and_then(|()| {
                self.fetch_results(Duration::ZERO);
                self.run_until("the results are fetched again", RESUME_TIMEOUT, is_idle)
            });
        let (history, mut violations) = self.end_history();
        violations.retain(|violation| !is_expected(violation));
        match violations.is_empty() {
            true => completion.map(|()| history),
            false => Err(RunError::Violations(violations)),
        }
    }

    /// Checks the properties that hold after any number of rollbacks.
    pub fn check_secrecy(&mut self) -> Result<History, RunError> {
        let (history, mut violations) = self.end_history();
        violations
            .retain(|found| matches!(found.property, Property::Privacy | Property::UniqueMask));
        match violations.is_empty() {
            true => Ok(history),
            false => Err(RunError::Violations(violations)),
        }
    }

    /// Fetches the result of every created job after `delay`.
    pub(crate) fn fetch_results(&self, delay: Duration) {
        for name in self.oracle.0.keys().cloned() {
            if self.count_events(
                |kind| matches!(kind, EventKind::JobCreated { job, .. } if *job == name),
            ) > 0
            {
                let workload = self.get_workload();
                self.clients.spawn_task(async move {
                    workload.runtime.sleep_for(delay).await;
                    workload.fetch_result(name).await;
                });
            }
        }
    }

    pub(crate) fn end_history(&mut self) -> (History, Vec<Violation>) {
        self.report_needed_deletions();
        self.clients.record_event(EventKind::RunEnded);
        let history = History {
            parameters: self.config.parameters,
            bank_count: self.config.bank_count,
            recovery_time: RECOVERY_TIME,
            events: self.clients.read_events(<[_]>::to_vec),
        };
        let violations = check_history(&history, &self.oracle);
        (history, violations)
    }

    pub(crate) fn get_workload(&self) -> Workload {
        Workload {
            runtime: self.clients.clone(),
            roster: Arc::clone(&self.roster),
            identities: self.identities.clone(),
            policy: Policy::new_for_local_cluster(),
            forgeries: Arc::clone(&self.forgeries),
            specifications: Arc::clone(&self.observer.needed_data.specifications),
            may_lack_flag_key: self.observer.has_lost_decisions || self.config.has_wrong_flag_key,
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Network(event) => {
                for (route, signal) in self.network.handle_event(&mut self.queue, event) {
                    match route {
                        (peer, Endpoint::Party(party)) => {
                            if let (Some(observer), Endpoint::Party(_), Signal::Frame(frame)) =
                                (&mut self.arrival_observer, peer, &signal)
                                && let Ok(message) = Message::from_frame(frame.clone())
                            {
                                observer(self.queue.get_time(), &message, frame.len());
                            }
                            self.handle_process_event(party, ProcessEvent::Network(peer, signal))
                        }
                        (Endpoint::Party(party), Endpoint::Client(client)) => {
                            self.clients.deliver_signal(client, party, signal)
                        }
                        (Endpoint::Client(_), Endpoint::Client(_)) => {
                            unreachable!("clients do not dial each other")
                        }
                    }
                }
            }
            Event::Disk(party, operation_id) => {
                if let Some(event) = self.machines[party.to_index()]
                    .disk
                    .complete_operation(operation_id)
                {
                    self.handle_process_event(party, event);
                }
            }
            Event::Process(party, incarnation, event) => {
                if self.machines[party.to_index()].incarnation == incarnation {
                    self.handle_process_event(party, event);
                }
            }
            Event::Wake(waker) => waker.wake(),
        }
    }

    fn run_clients(&mut self) {
        while let Some(command) = self.clients.poll_command() {
            match command {
                Command::Connect(client) => self
                    .network
                    .add_endpoint(&mut self.queue, Endpoint::Client(client)),
                Command::Disconnect(client) => {
                    self.network
                        .remove_endpoint(&mut self.queue, Endpoint::Client(client), false)
                }
                Command::QueryChain(client, machine, known_version) => {
                    let route = (Endpoint::Client(client), Endpoint::Party(machine));
                    self.send_on_channel(
                        route,
                        Channel::ChainQuery(known_version),
                        Default::default(),
                    );
                }
                Command::Send(client, roster, parties, request) => {
                    self.observe_request(&roster, parties, &request.body);
                    tracing::trace!(
                        "{:?} {client:?} to {parties:?}: {:.200}",
                        self.get_time(),
                        format!("{request:?}")
                    );
                    let delivery = match request.is_upload() {
                        true => Delivery::Bulk {
                            class: TrafficClass::Live,
                            priority: 0,
                            tag: Some(SendTag {
                                group: request.id,
                                sequence: 0,
                            }),
                        },
                        false => Delivery::Control,
                    };
                    let frame = bytes::Bytes::from(encode_value(&request));
                    self.search_cleartext("request", &frame);
                    let frame = Channel::from_roster(&roster).wrap_frame(frame);
                    for party in find_machines(&roster, parties).iter() {
                        let route = (Endpoint::Client(client), Endpoint::Party(party));
                        self.network
                            .send_frame(&mut self.queue, route, frame.clone(), delivery);
                    }
                }
                Command::Cancel(client, parties, request_id) => {
                    for party in parties.iter() {
                        let route = (Endpoint::Client(client), Endpoint::Party(party));
                        self.network.cancel_frames(route, request_id, &(0..1));
                    }
                }
                Command::WakeAt(time, waker) => self.queue.schedule_at(time, Event::Wake(waker)),
            }
        }
    }
}

impl Drop for Simulation {
    fn drop(&mut self) {
        self.clients.cancel_tasks();
    }
}
