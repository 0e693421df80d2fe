//! The risk desk: creates one job after another, watches it, and fetches its result.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use quorate::cluster::ClusterMember;
use quorate_api::refusal::Refusal;
use quorate_circuit::Program;
use quorate_client::{ClientError, Job, JobId, JobParameters, JobState, NetworkClient};
use quorate_sim::checker::DueCause;
use quorate_sim::history::{EventKind, list_plan_events};
use quorate_sim::list_variant::ListVariant;
use quorate_sim::report_set::fetch_reports;
use quorate_types::ids::BankId;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};

use super::members::submit_as_added_bank;
use super::programs::{JobShape, get_required_due_cause};
use super::storage_outage::repeat_during_outage;
use super::submissions::Submitter;
use super::{RETENTION, Run};

/// The timeout of a client call. It exceeds every outage that the schedule contains.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(150);
/// A dying client lives for up to this long, which covers every step of a call.
pub const MAX_CLIENT_LIFETIME: Duration = Duration::from_millis(1800);
const MAX_CREATION_DELAY: Duration = Duration::from_secs(1);
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
const DEADLINES_SECONDS: [u64; 5] = [6, 8, 8, 12, 20];
/// The deadline of a job that is created while the gate is closed.
const HELD_JOB_DEADLINE: Duration = Duration::from_secs(20);
const MAX_REFETCH_DELAY: Duration = Duration::from_secs(20);
const ABSENT_BANK_PROBABILITY: f64 = 0.15;
/// The probability of each irregular action of the risk desk.
const IRREGULAR_PROBABILITY: f64 = 0.1;

/// Numbers the jobs, and knows which have not ended.
#[derive(Default)]
pub struct JobTable(Mutex<(u64, BTreeSet<u64>)>);

impl JobTable {
    /// Returns the number of jobs that have started.
    pub fn get_started_count(&self) -> u64 {
        self.0.lock().0
    }

    /// Returns whether the first `job_count` jobs have ended.
    pub fn have_ended(&self, job_count: u64) -> bool {
        let (started_count, active_jobs) = &*self.0.lock();
        *active_jobs.first().unwrap_or(started_count) >= job_count
    }

    fn start_job(&self) -> u64 {
        let (started_count, active_jobs) = &mut *self.0.lock();
        active_jobs.insert(*started_count);
        *started_count += 1;
        *started_count - 1
    }

    fn end_job(&self, number: u64) {
        self.0.lock().1.remove(&number);
    }
}

/// A job that exists on the cluster.
#[derive(Clone)]
pub struct CreatedJob {
    pub job: Job,
    pub shape: JobShape,
    /// When its creation began, as a time of the run.
    pub started_at: Duration,
}

impl CreatedJob {
    /// Returns whether `error` reports a deletion that the retention period allows.
    pub fn is_expiry(&self, run: &Run, error: &ClientError) -> bool {
        matches!(error, ClientError::Refused(Refusal::DeletedJob(_)))
            && run.recorder.get_time() >= self.started_at + RETENTION
    }
}

/// Runs one job at a time until the run stops.
pub async fn run_jobs(run: Arc<Run>) {
    while !run.is_stopping() {
        let number = run.jobs.start_job();
        if let Err(error) = run_job(&run, number).await {
            (run.recorder).report_anomaly(format!("job-{number}: {error:#}"));
        }
        run.jobs.end_job(number);
    }
}

/// Returns a client of `member` with connections of its own, like a new process.
pub fn connect_client(run: &Run, member: impl ClusterMember) -> anyhow::Result<NetworkClient> {
    let path = run.testbed.cluster.get_client_config_path(member);
    Ok(NetworkClient::connect_from_file(&path)?)
}

pub fn draw_duration(max_duration: Duration, random: &mut impl Rng) -> Duration {
    max_duration.mul_f64(random.random())
}

async fn run_job(run: &Arc<Run>, number: u64) -> anyhow::Result<()> {
    let random = &mut run.create_random(number + 1);
    let reference = run.references.take_reference();
    sleep(draw_duration(MAX_CREATION_DELAY, random)).await;
    let bank_count = run.testbed.cluster.get_banks().len();
    let shape = JobShape::draw_shape(number, run.options.chaos.scale, bank_count, random);
    let deadline = Duration::from_secs(*DEADLINES_SECONDS.choose(random).context("no deadline")?);
    let (shape, due_cause) = match reference {
        Some((shape, cause)) => {
            (run.recorder).record_reference(build_job_id(number)?.to_string());
            (shape, Some(cause))
        }
        None => (shape, get_required_due_cause(number)),
    };
    let is_held = run.gate.is_closed();
    let parameters = JobParameters {
        deadline: if is_held { HELD_JOB_DEADLINE } else { deadline },
        ..shape.build_parameters(build_job_id(number)?)?
    };
    let job = create_job(run, &parameters, shape, random).await?;
    let clients = async {
        if is_held {
            run.gate.wait_until_open().await;
        }
        start_clients(run, (number, &job), parameters, due_cause, random)
    };
    // A held job can reach its deadline at the gate, so the desk awaits its outcome from the creation on.
    tokio::try_join!(clients, await_outcome(run, &job))?;
    if random.random_bool(IRREGULAR_PROBABILITY) {
        let earlier_number = random.random_range(0..=number);
        if run.jobs.have_ended(earlier_number + 1) {
            reuse_job_id(run, shape.build_parameters(build_job_id(earlier_number)?)?).await?;
        }
    }
    Ok(())
}

/// Starts the banks' submissions to `job`, and sometimes the repetition of its requests.
fn start_clients(
    run: &Arc<Run>,
    (number, job): (u64, &CreatedJob),
    parameters: JobParameters,
    due_cause: Option<DueCause>,
    random: &mut ChaCha8Rng,
) -> anyhow::Result<()> {
    let banks = Vec::from_iter(run.testbed.cluster.get_banks().iter());
    let absent_count = match (due_cause, random.random_bool(ABSENT_BANK_PROBABILITY)) {
        (Some(DueCause::Deadline), _) => 1,
        (None, true) => random.random_range(1..=banks.len() * 2 / 3),
        _ => 0,
    };
    submit_as_added_bank(run, job, number);
    let is_punctual = due_cause == Some(DueCause::LastInput);
    for &bank in banks.choose_multiple(random, banks.len() - absent_count) {
        let submitter = Submitter::new(run.clone(), job.clone(), bank, random.random());
        run.tasks.spawn(submitter.submit_inputs(is_punctual));
    }
    if random.random_bool(IRREGULAR_PROBABILITY) {
        let (run, job) = (run.clone(), job.clone());
        let delay = draw_duration(MAX_REFETCH_DELAY, random);
        let bank = *banks.choose(random).context("no bank")?;
        run.tasks.clone().spawn(async move {
            sleep(delay).await;
            if let Err(error) = repeat_requests(&run, &job, &parameters, bank).await {
                (run.recorder).report_anomaly(format!("job-{number}, repeated: {error:#}"));
            }
        });
    }
    Ok(())
}

/// Records the progress and the outcome of `job`.
async fn await_outcome(run: &Run, job: &CreatedJob) -> anyhow::Result<()> {
    let fetch = fetch_result(run, &run.testbed.desk, job);
    tokio::select! {
        outcome = fetch => outcome.map(drop).context("fetching the result"),
        Err(error) = watch_status(run, job) => Err(error.context("reading the status")),
    }
}

fn build_job_id(number: u64) -> anyhow::Result<JobId> {
    Ok(format!("job-{number}").parse()?)
}

/// Creates the job, sometimes after a client that dies while it does the same.
async fn create_job(
    run: &Run,
    parameters: &JobParameters,
    shape: JobShape,
    random: &mut ChaCha8Rng,
) -> anyhow::Result<CreatedJob> {
    let (desk, started_at) = (&run.testbed.desk, run.recorder.get_time());
    let deadline = desk.compute_deadline(CALL_TIMEOUT);
    if random.random_bool(IRREGULAR_PROBABILITY) {
        let client = connect_client(run, desk.get_member())?;
        let lifetime = draw_duration(MAX_CLIENT_LIFETIME, random);
        let creation = repeat_during_outage(run, || client.create_job(parameters, deadline));
        if let Ok(outcome) = timeout(lifetime, creation).await {
            outcome.context("creating the job")?;
        }
    }
    let creation = repeat_during_outage(run, || desk.create_job(parameters, deadline));
    let job = creation.await.context("creating the job")?;
    record_creation(run, &job, shape);
    Ok(CreatedJob {
        job,
        shape,
        started_at,
    })
}

pub fn record_creation(run: &Run, job: &Job, shape: JobShape) {
    let now = run.testbed.desk.get_wall_time();
    let deadline = job.instance.get_deadline() + run.recorder.get_time() - now;
    run.recorder.record_shape(job.get_id().to_string(), shape);
    run.recorder.record_event(EventKind::JobCreated {
        job: job.get_id().to_string(),
        deadline,
        no_fault_time: None,
    });
}

/// Records the list of `job`, and returns it.
pub fn record_list(run: &Run, job: &Job) -> ListVariant {
    let (list, job) = (
        ListVariant::from_job(job),
        job.get_id().with_report(None).to_string(),
    );
    run.recorder
        .record_event(EventKind::ListReceived { job, list });
    list
}

/// Records the outcome of the job, and returns whether that is a result.
pub async fn fetch_result(
    run: &Run,
    client: &NetworkClient,
    job: &CreatedJob,
) -> anyhow::Result<bool> {
    let id = job.job.get_id().to_string();
    let is_recipient = client.get_member() == run.testbed.desk.get_member();
    let deadline = client.compute_deadline(CALL_TIMEOUT);
    let outcome = match &*job.job.program {
        Program::ReportSet(set) => fetch_reports(client, &job.job.get_id(), set, deadline).await,
        _ => match client.get_result(&job.job, true, deadline).await {
            Ok(result) => {
                let output = job.shape.compute_result_digest(&result)?;
                Ok((result, output))
            }
            Err(error) => Err(error),
        },
    };
    let has_result = outcome.is_ok();
    let event = match outcome {
        Ok((result, output)) => {
            result.certificate.verify(client.get_roster())?;
            record_list(run, &result.job);
            for event in list_plan_events(&result.certificate.plan) {
                run.recorder.record_event(event);
            }
            let banks = result.certificate.plan.get_included_banks().into_iter();
            EventKind::ResultReceived {
                job: id,
                is_recipient,
                included_banks: banks.map(BankId::from_index).collect(),
                output,
            }
        }
        Err(ClientError::JobFailed(_, failure)) => EventKind::JobFailed {
            job: id,
            reason: failure.to_string(),
        },
        Err(ClientError::Refused(Refusal::NotRecipient(_))) if !is_recipient => return Ok(false),
        // The checker reports a job that expires before its first result has arrived.
        Err(error) if job.is_expiry(run, &error) => return Ok(false),
        Err(error) => return Err(error.into()),
    };
    run.recorder.record_event(event);
    Ok(has_result)
}

/// Records the progress of the job for as long as the caller polls it.
async fn watch_status(run: &Run, job: &CreatedJob) -> anyhow::Result<()> {
    let (desk, id) = (&run.testbed.desk, job.job.get_id());
    // Each report of a set has its own layers.
    let watched_id = id.with_report(matches!(job.shape, JobShape::Set(_)).then_some(0));
    loop {
        sleep(STATUS_INTERVAL).await;
        let requested_at = run.recorder.get_time();
        let status = desk.get_status(&watched_id, desk.compute_deadline(CALL_TIMEOUT));
        let status = status.await?;
        ensure!(status.committed_layer <= status.layer, "{status:?}");
        // A running job is reported as paused unless a quorum answered.
        if status.state == JobState::Running {
            run.recorder.record_event(EventKind::StatusReceived {
                job: id.to_string(),
                requested_at,
                layer: status.layer.into(),
                committed_layer: status.committed_layer.into(),
            });
        }
    }
}

/// Creates the job again, and asks for its result as `bank` and as a new client of the risk desk.
async fn repeat_requests(
    run: &Run,
    job: &CreatedJob,
    parameters: &JobParameters,
    bank: BankId,
) -> anyhow::Result<()> {
    let client = connect_client(run, run.testbed.desk.get_member())?;
    let deadline = client.compute_deadline(CALL_TIMEOUT);
    match repeat_during_outage(run, || client.create_job(parameters, deadline)).await {
        Ok(repeated) => ensure!(
            repeated.instance == job.job.instance,
            "the ID names a second job"
        ),
        Err(error) if job.is_expiry(run, &error) => {}
        Err(error) => return Err(error).context("creating the job"),
    }
    fetch_result(run, run.testbed.get_bank(bank.to_index())?, job).await?;
    fetch_result(run, &client, job).await.map(drop)
}

/// Tries to create another job under the ID of one that has ended, and may have been deleted.
async fn reuse_job_id(run: &Run, parameters: JobParameters) -> anyhow::Result<()> {
    let desk = &run.testbed.desk;
    let deadline = desk.compute_deadline(CALL_TIMEOUT);
    let creation = repeat_during_outage(run, || desk.create_job(&parameters, deadline));
    match creation.await {
        Err(ClientError::Refused(Refusal::ConflictingJob(_) | Refusal::DeletedJob(_))) => Ok(()),
        Err(error) => Err(error).with_context(|| format!("reusing the ID {}", parameters.id)),
        Ok(_) => bail!("the ID {} was reused with other parameters", parameters.id),
    }
}
