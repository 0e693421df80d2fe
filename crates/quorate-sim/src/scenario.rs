//! Turns a seed into a cluster, a workload and a fault schedule, and runs them.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_math::SharingParameters;
use quorate_types::ids::{BankSet, PartySet};
use quorate_types::roster::Roster;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::altered_client::Forgery;
use crate::archive_phase::{draw_archive_delay, schedule_archive_fetches};
use crate::checker::{DueCause, Violation, find_due_causes, measure_job_times};
use crate::config::ClusterConfig;
use crate::corrections::{add_corrections, add_series_corrections};
use crate::history::{History, InputSeed};
use crate::late_inputs::add_late_inputs;
use crate::oracle::ReportShape;
use crate::party_changes::{PartyChange, draw_party_changes};
use crate::random_program::RandomProgram;
use crate::rollback::Rollback;
use crate::schedule::{ScheduleBuilder, ScheduledFault};
use crate::script::{JobScript, SubmissionScript};
use crate::simulation::{RunError, Simulation};
use crate::slow_reads::add_slow_reads;

/// Pairs of party count and threshold. Small clusters repeat because their runs are cheaper.
const CLUSTER_SIZES: [(usize, usize); 16] = [
    (3, 1),
    (4, 1),
    (4, 1),
    (4, 1),
    (4, 1),
    (4, 1),
    (5, 2),
    (6, 2),
    (6, 2),
    (7, 2),
    (7, 2),
    (7, 3),
    (8, 2),
    (9, 3),
    (10, 3),
    (11, 3),
];
/// The seeds from this one on use dealt randomness.
pub const FIRST_DEALT_SEED: u64 = 1_000_000_000;
/// The seeds from this one on repeat all earlier ones with coded inputs.
pub const FIRST_CODED_SEED: u64 = 10 * FIRST_DEALT_SEED;
/// The jobs of the seeds from this one on run random programs, and so do those of the seeds that
/// exceed [`FIRST_DEALT_SEED`] by as much.
pub const FIRST_PROGRAM_SEED: u64 = FIRST_DEALT_SEED / 2;
/// In the second half of the seeds of each kind, most banks run no party.
pub const FIRST_MANY_BANKS_SEED: u64 = FIRST_PROGRAM_SEED / 2;
/// In the second half of each of those ranges, the parties change while the jobs run.
pub const FIRST_EPOCH_SEED: u64 = FIRST_MANY_BANKS_SEED / 2;
/// In the second half of each range of dealt seeds so far, all reports filter first, and their preparations are packed.
pub const FIRST_PACKED_SEED: u64 = FIRST_EPOCH_SEED / 2;
/// The sizes of those seeds. Their two lanes leave a slack of 0 to 2 parties.
const PACKED_CLUSTER_SIZES: [(usize, usize); 5] = [(7, 2), (7, 2), (10, 3), (10, 3), (13, 4)];
/// From this seed of each range to [`FIRST_PACKED_SEED`], a report that is in no set filters its rows in chunks.
pub const FIRST_CHUNKED_SEED: u64 = FIRST_PACKED_SEED / 2;
/// From this seed of each range with changes of the parties to [`FIRST_CHUNKED_SEED`], the jobs are sets or series with
/// chunked lists, and parties restart with slow reads.
pub const FIRST_SLOW_READ_SEED: u64 = FIRST_CHUNKED_SEED / 2;
/// How long the jobs run after the last rollback and their deadlines.
const ROLLBACK_OBSERVATION_TIME: Duration = Duration::from_secs(5);
/// The jobs of one in this many seeds are report sets.
const SET_SEED_INTERVAL: u64 = 7;
/// The members change in one in this many pairs of seeds.
const MEMBER_SEED_INTERVAL: u64 = 5;
/// In one in this many seeds with coded inputs, some inputs have the other form.
const MIXED_SEED_INTERVAL: u64 = 3;
const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);

/// Everything that a run depends on.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds the keys, the latencies and the timing of disks and tasks.
    pub seed: u64,
    /// The cluster.
    pub config: ClusterConfig,
    /// The workload.
    pub jobs: Vec<JobScript>,
    /// When the backups that faults restore are taken.
    pub backup_time: Duration,
    /// The faults.
    pub faults: Vec<ScheduledFault>,
    /// Whether a first run without faults measures the job times, so that P3 is checked.
    pub is_timed: bool,
    /// Whether the faults repeat after the repair, while the recipient reads the archived results.
    pub repeats_faults: bool,
    /// Whether a bank joins, changes its key and leaves while the jobs run.
    pub changes_members: bool,
    /// If not empty, another run has these rollbacks in place of `faults`.
    pub rollbacks: Vec<Rollback>,
    /// The changes of the parties while the jobs run.
    pub party_changes: Vec<PartyChange>,
}

/// What a scenario concentrates on. Uniformly random faults rarely meet these cases.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Focus {
    /// The job time with a minority of parties unresponsive.
    Timing,
    /// Wrong shares and operands while jobs run.
    Corruption,
    /// Submissions that compete with each other and with the deadline.
    Contention,
    Mixed,
}

enum Step {
    TakeBackup,
    StartFault(usize),
    EndFault(usize),
}

impl Scenario {
    /// Draws the scenario of `seed`.
    pub fn from_seed(seed: u64) -> Self {
        if let Some(seed) = seed.checked_sub(FIRST_CODED_SEED) {
            return Self::from_seed(seed % FIRST_CODED_SEED).with_coded_inputs();
        }
        let scenario = add_late_inputs(Self::draw_scenario(seed, true));
        let has_slow_reads =
            (FIRST_SLOW_READ_SEED..FIRST_CHUNKED_SEED).contains(&(seed % FIRST_EPOCH_SEED));
        match seed % FIRST_MANY_BANKS_SEED >= FIRST_EPOCH_SEED {
            true if has_slow_reads => add_slow_reads(scenario.with_party_changes()),
            true => scenario.with_party_changes(),
            false => scenario,
        }
    }

    /// Makes the banks upload coded inputs to all reports and sets.
    pub fn with_coded_inputs(mut self) -> Self {
        (self.jobs.iter_mut()).for_each(|job| job.has_coded_inputs = true);
        self
    }

    fn with_party_changes(mut self) -> Self {
        let (random, config) = (&mut ChaCha8Rng::seed_from_u64(self.seed), &self.config);
        let (roster, _) = Roster::generate_with_banks(config.parameters, config.bank_count, random);
        // The first seal then falls into any phase of the jobs.
        let delay = random.random_range(Duration::ZERO..Duration::from_secs(6));
        self.jobs.iter_mut().for_each(|job| job.delay += delay);
        Self {
            party_changes: draw_party_changes(roster, &mut self.faults, self.seed),
            ..self
        }
    }

    /// Like [`Self::from_seed`], without amendments, restatements, early archiving and
    /// [`Self::with_changing_outages`]. They would alter the run that a regression test pins.
    pub fn from_basic_seed(seed: u64) -> Self {
        Self::draw_scenario(seed, false)
    }

    fn draw_scenario(seed: u64, is_extended: bool) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(!seed);
        let is_packed = seed >= FIRST_DEALT_SEED && seed % FIRST_EPOCH_SEED >= FIRST_PACKED_SEED;
        let (party_count, threshold) = match is_packed {
            true => choose_item(random, &PACKED_CLUSTER_SIZES),
            false => choose_item(random, &CLUSTER_SIZES),
        };
        let parameters = match seed >= FIRST_DEALT_SEED {
            true => {
                SharingParameters::new(party_count, threshold.max((party_count - 1).div_ceil(3)))
                    .and_then(SharingParameters::with_dealt_randomness)
            }
            false => SharingParameters::new(party_count, threshold),
        };
        let parameters = parameters.expect("the size is allowed");
        let focus = match random.random_range(0..100) {
            0..15 if party_count > parameters.get_quorum_size() => Focus::Timing,
            15..25 => Focus::Corruption,
            25..50 => Focus::Contention,
            _ => Focus::Mixed,
        };
        let is_timed = focus == Focus::Timing;
        let mut config = generate_config(parameters, is_timed, random);
        if seed % FIRST_PROGRAM_SEED >= FIRST_MANY_BANKS_SEED {
            config.bank_count += random.random_range(party_count..=2 * party_count);
        }
        let job_count = choose_item(random, &[1, 1, 2, 3]);
        let mut jobs: Vec<_> = (0..job_count)
            .map(|index| generate_job(index, config.bank_count, focus, random))
            .collect();
        if seed % FIRST_DEALT_SEED >= FIRST_PROGRAM_SEED {
            for job in &mut jobs {
                job.program = Some(RandomProgram {
                    seed: random.random(),
                    bank_count: config.bank_count,
                });
            }
        }
        if is_packed {
            config.engine.packed_lane_count = Some(2);
            jobs.iter_mut()
                .for_each(|job| job.algorithm = TopKAlgorithm::FilterFirst);
        } else if parameters.is_dealt && job_count == 1 && random.random_bool(0.6) {
            jobs[0].algorithm = TopKAlgorithm::RadixSelect;
            shorten_layers(&mut config, 3);
        } else if parameters.is_dealt && seed % 2 == 1 {
            jobs[0].algorithm = TopKAlgorithm::FilterFirst;
        }
        // Equal inputs make a mask that two jobs have in common visible.
        if job_count > 1 && random.random_bool(0.3) {
            jobs[1] = JobScript {
                id: jobs[1].id.clone(),
                ..jobs[0].clone()
            };
        }
        if !is_timed && job_count > 1 && random.random_bool(0.3) {
            let JobScript {
                shape,
                program,
                deadline,
                ..
            } = jobs[0];
            for (job, occurrence) in jobs.iter_mut().zip(1..) {
                (job.id, job.shape, job.program, job.deadline) =
                    (format!("series@{occurrence}"), shape, program, deadline);
            }
        }
        if seed % SET_SEED_INTERVAL == SET_SEED_INTERVAL - 1 && jobs[0].program.is_none() {
            jobs.iter_mut().for_each(|job| job.report_count = Some(4));
        }
        if (FIRST_CHUNKED_SEED..FIRST_PACKED_SEED).contains(&(seed % FIRST_EPOCH_SEED))
            && jobs[0].report_count.is_none()
        {
            for job in &mut jobs {
                job.algorithm = TopKAlgorithm::ChunkedFilter;
                job.shape.counterparty_count += 1000;
                job.shape.top_count = job.shape.top_count.min(5);
            }
        }
        if focus == Focus::Mixed {
            add_corrections(&mut jobs, seed);
        }
        if is_extended {
            add_series_corrections(&mut jobs, seed);
        }
        let archive_delay = draw_archive_delay(seed).filter(|_| is_extended && !is_timed);
        config.directory.archive_delay = archive_delay.unwrap_or(config.directory.archive_delay);
        let (start_seconds, end_seconds) = match focus {
            Focus::Timing | Focus::Corruption => (3, 9),
            Focus::Contention => (1, 5),
            Focus::Mixed => (0, 9),
        };
        let period = Duration::from_secs(start_seconds)..Duration::from_secs(end_seconds);
        let backup_time = random.random_range(Duration::ZERO..Duration::from_secs(6));
        let mut builder = ScheduleBuilder {
            parameters,
            period,
            random,
        };
        let mut faults = match focus {
            Focus::Timing => builder.draw_minority_outages(),
            Focus::Corruption => builder.draw_corruption(),
            Focus::Contention | Focus::Mixed => builder.draw_any_faults(),
        };
        faults.extend(builder.draw_clock_steps());
        let rollback_count = if is_timed {
            0
        } else {
            choose_item(random, &[0, 0, 0, 0, 0, 1, 3])
        };
        let rollbacks = (0..rollback_count)
            .map(|_| Rollback::draw_rollback(party_count, random))
            .collect();
        let changes_members = is_extended
            && !is_timed
            && seed % FIRST_MANY_BANKS_SEED < FIRST_EPOCH_SEED
            && (seed / 2).is_multiple_of(MEMBER_SEED_INTERVAL);
        if changes_members {
            // Most jobs then open after the bank has joined, and are open at its next change.
            jobs.iter_mut()
                .for_each(|job| job.delay += Duration::from_secs(3));
        }
        let scenario = Self {
            changes_members,
            seed,
            config,
            jobs,
            backup_time,
            faults,
            is_timed,
            repeats_faults: archive_delay.is_some(),
            rollbacks,
            party_changes: Vec::new(),
        };
        match is_extended && is_timed && parameters.is_dealt && random.random_bool(0.5) {
            true => scenario.with_changing_outages(),
            false => scenario,
        }
    }

    /// Keeps the jobs open until their deadline, and replaces the faults: parties fail and restart
    /// while the jobs are open, and further ones fail while they run. P3 applies.
    pub fn with_changing_outages(mut self) -> Self {
        for job in &mut self.jobs {
            job.submissions.pop();
            (job.delay, job.deadline) = (Duration::from_secs(2), Duration::from_secs(10));
        }
        let mut builder = ScheduleBuilder {
            parameters: self.config.parameters,
            period: Duration::from_secs(4)..Duration::from_secs(6),
            random: &mut ChaCha8Rng::seed_from_u64(self.seed),
        };
        Self {
            faults: builder
                .draw_changing_outages(Duration::from_millis(11_500)..Duration::from_secs(14)),
            is_timed: true,
            ..self
        }
    }

    /// Runs the scenario, and returns its history if every check passes.
    pub fn run_simulation(self) -> Result<History, RunError> {
        self.run_simulation_except(&mut |_| false)
    }

    /// Like [`Self::run_simulation`], but continues after the violations for which `is_expected` returns true.
    pub fn run_simulation_except(
        mut self,
        is_expected: &mut dyn FnMut(&Violation) -> bool,
    ) -> Result<History, RunError> {
        if !self.rollbacks.is_empty() {
            self.run_rollbacks()?;
        }
        if self.is_timed {
            let baseline = Self {
                faults: Vec::new(),
                is_timed: false,
                ..self.clone()
            };
            let history = baseline.run_simulation()?;
            let (job_times, causes) = (measure_job_times(&history), find_due_causes(&history));
            let closing_time = 2 * *self.config.latency.end();
            for job in &mut self.jobs {
                job.no_fault_time = job_times.get(&job.id).copied();
                job.excluded_closing_time =
                    (causes.get(&job.id) == Some(&DueCause::LastInput)).then_some(closing_time);
            }
        }
        let mut simulation = Simulation::new(self.config.clone(), self.seed);
        (self.jobs.iter()).for_each(|job| simulation.start_job(job.clone()));
        if self.seed.is_multiple_of(MIXED_SEED_INTERVAL) && self.jobs[0].has_coded_inputs {
            (0..8)
                .step_by(2)
                .for_each(|input| simulation.forge_input(InputSeed(input), Forgery::Uncoded));
        }
        simulation.start_party_changes(&self.party_changes);
        if self.changes_members {
            simulation.start_member_changes(self.seed);
        }
        let history = self.run_faults(&mut simulation, Some(self.backup_time), is_expected)?;
        if !self.repeats_faults {
            return Ok(history);
        }
        schedule_archive_fetches(&simulation);
        self.run_faults(&mut simulation, None, is_expected)
    }

    /// Applies the faults from now on, lets the clients finish, and waits for the repair.
    fn run_faults(
        &self,
        simulation: &mut Simulation,
        backup_time: Option<Duration>,
        is_expected: &mut dyn FnMut(&Violation) -> bool,
    ) -> Result<History, RunError> {
        let start_time = simulation.get_time();
        let mut steps = Vec::from_iter(backup_time.map(|time| (time, Step::TakeBackup)));
        for (index, fault) in self.faults.iter().enumerate() {
            steps.push((fault.start, Step::StartFault(index)));
            steps.extend(fault.end.map(|end| (end, Step::EndFault(index))));
        }
        steps.sort_by_key(|&(time, _)| time);

        let parties = PartySet::with_all(self.config.parameters.party_count);

        let mut active_faults = BTreeMap::new();
        for (time, step) in steps {
            simulation.run_for(start_time + time - simulation.get_time());
            match step {
                Step::TakeBackup => simulation.take_backup(parties),
                Step::StartFault(index) => {
                    let fault = &self.faults[index];
                    active_faults.insert(index, simulation.start_fault(fault.kind, fault.parties));
                }
                Step::EndFault(index) => active_faults
                    .remove(&index)
                    .into_iter()
                    .for_each(|id| simulation.end_fault(id)),
            }
        }
        let mut history = simulation.finish_run_except(is_expected)?;
        active_faults
            .into_values()
            .for_each(|id| simulation.end_fault(id));
        // A change of the parties may have waited for the approval of a bank that was cut off.
        if simulation.clients.promote_background_tasks() {
            history = simulation.finish_run_except(is_expected)?;
        }
        simulation.run_until(
            "all parties are repaired",
            REPAIR_TIMEOUT,
            Simulation::is_repaired,
        )?;
        simulation.check_states()?;
        Ok(history)
    }

    fn run_rollbacks(&self) -> Result<(), RunError> {
        let mut simulation = Simulation::new(self.config.clone(), self.seed);
        (self.jobs.iter()).for_each(|job| simulation.start_job(job.clone()));
        simulation.start_party_changes(&self.party_changes);
        simulation.run_for(self.backup_time);
        simulation.take_backup(PartySet::with_all(self.config.parameters.party_count));
        (self.rollbacks.iter()).for_each(|rollback| simulation.apply_rollback(rollback));
        let deadlines = self.jobs.iter().map(|job| job.deadline);
        simulation.run_for(deadlines.max().unwrap_or_default() + ROLLBACK_OBSERVATION_TIME);
        // A survivor may keep a decision that no quorum shares.
        let completion = match self.rollbacks.last() {
            Some(rollback) if rollback.survivors.is_empty() => simulation.run_until_jobs_end(),
            _ => Ok(()),
        };
        simulation.check_secrecy().and(completion)
    }
}

/// Compensates for jobs with `factor` times the usual layers, because P4 is checked by when a job ends.
fn shorten_layers(config: &mut ClusterConfig, factor: u32) {
    config.latency = *config.latency.start() / factor..=*config.latency.end() / factor;
    config.max_jitter /= factor;
    config.max_evaluation_time /= factor;
}

fn generate_config(
    parameters: SharingParameters,
    is_timed: bool,
    random: &mut ChaCha8Rng,
) -> ClusterConfig {
    let mut config = ClusterConfig::new(parameters);
    let committee_size = random.random_range(parameters.get_quorum_size()..=parameters.party_count);
    config.engine.committee_size = choose_item(random, &[None, Some(committee_size)]);
    let engine = &mut config.engine;
    engine.coding_threshold_bytes =
        choose_item(random, &[0, 2 << 10, engine.coding_threshold_bytes]);
    engine.hop_bytes = engine.coding_threshold_bytes;
    if is_timed {
        return config;
    }
    // The jobs are small, so only small budgets exercise admission and the catch-up limit.
    for budget_bytes in [
        &mut engine.memory_budget_bytes,
        &mut engine.buffer_budget_bytes,
        &mut engine.catch_up_window_bytes,
    ] {
        *budget_bytes = choose_item(
            random,
            &[16 << 10, *budget_bytes, *budget_bytes, *budget_bytes],
        );
    }
    let (min_ms, max_ms) = choose_item(random, &[(1, 30), (20, 150), (20, 150), (60, 120)]);
    config.latency = Duration::from_millis(min_ms)..=Duration::from_millis(max_ms);
    config.max_jitter = Duration::from_millis(choose_item(random, &[0, max_ms]));
    config.link_bandwidth_mbit = choose_item(random, &[5, 100]);
    config.max_evaluation_time = Duration::from_millis(choose_item(random, &[4, 4, 100]));
    config.duplicate_probability = choose_item(random, &[0.0, 0.0, 0.02]);
    config.max_clock_skew = Duration::from_millis(choose_item(random, &[10, 10, 300, 3000]));
    config.directory.key_rotation_period =
        choose_item(random, &[None, None, Some(Duration::from_secs(7))]);
    config
}

fn generate_job(
    index: usize,
    bank_count: usize,
    focus: Focus,
    random: &mut ChaCha8Rng,
) -> JobScript {
    let max_counterparty_count = choose_item(random, &[4, 40, 40, 300]);
    let counterparty_count = random.random_range(1..=max_counterparty_count);
    let shape = ReportShape {
        counterparty_count,
        top_count: random.random_range(1..=12),
    };
    let mut job = JobScript::new(
        &format!("job-{index}"),
        shape,
        BankSet::with_all(bank_count).iter(),
    );
    if matches!(focus, Focus::Timing | Focus::Corruption) {
        job.delay = Duration::from_secs(2);
        job.deadline = Duration::from_secs(if focus == Focus::Timing { 6 } else { 3 });
        return job;
    }
    job.delay = draw_duration(random, 2000);
    job.deadline = Duration::from_secs(choose_item(random, &[3, 3, 5, 12]));
    job.creator_lifetime = random.random_bool(0.2).then(|| draw_duration(random, 1500));
    job.cancel_delay = random.random_bool(0.1).then(|| draw_duration(random, 4000));
    let mut submissions = Vec::new();
    for submission in job.submissions {
        // Few distinct inputs, so that a reused mask gives equal masked values.
        for attempt_index in
            0..choose_item(random, &[0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2])
        {
            submissions.push(SubmissionScript {
                delay: draw_duration(random, 1000 + 2000 * attempt_index),
                input: InputSeed(random.random_range(0..8)),
                is_replacement: attempt_index > 0 && random.random_bool(0.7),
                lifetime: random.random_bool(0.1).then(|| draw_duration(random, 1200)),
                is_retried: random.random_bool(0.8),
                ..submission
            });
        }
    }
    if focus == Focus::Contention {
        job.delay = draw_duration(random, 500);
        job.deadline = Duration::from_secs(3);
        for submission in std::mem::take(&mut submissions) {
            let delay = draw_duration(random, 3000);
            for _ in 0..2 {
                let input = InputSeed(random.random_range(0..8));
                submissions.push(SubmissionScript {
                    delay,
                    input,
                    ..submission
                });
            }
        }
    }
    JobScript { submissions, ..job }
}

fn draw_duration(random: &mut ChaCha8Rng, max_ms: u64) -> Duration {
    Duration::from_millis(random.random_range(0..max_ms))
}

fn choose_item<T: Copy>(random: &mut ChaCha8Rng, items: &[T]) -> T {
    items[random.random_range(0..items.len())]
}
