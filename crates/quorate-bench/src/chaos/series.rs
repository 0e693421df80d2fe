//! A series of report sets that the risk desk amends and restates while the faults last.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use quorate_api::refusal::Refusal;
use quorate_client::{
    AmendmentOptions, ClientError, Job, JobParameters, ListSource, RestatementOptions, Series,
};
use quorate_sim::history::EventKind;
use quorate_sim::list_variant::ListVariant;
use quorate_sim::report_set::GeneratedSet;
use quorate_types::ids::BankId;
use rand::Rng;
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::Run;
use super::load::{CALL_TIMEOUT, CreatedJob, draw_duration, fetch_result, record_creation};
use super::members::submit_as_added_bank;
use super::programs::{JobShape, build_series_set};
use super::storage_outage::repeat_during_outage;
use super::submissions::Submitter;

const PERIOD: Duration = Duration::from_secs(8);
const DEADLINE: Duration = Duration::from_secs(6);
const MAX_INPUT_AGE: Duration = Duration::from_secs(3600);
const RESTATEMENT_PROBABILITY: f64 = 0.5;
/// The correction comes this long after its job is created, as the inputs of other jobs do.
const CORRECTION_DELAY: Duration = Duration::from_secs(3);
/// Above the streams of the numbered jobs.
const FIRST_RANDOM_STREAM: u64 = 1 << 40;

/// Creates the series, and runs each of its occurrences until the run stops.
pub async fn run_series(run: Arc<Run>) {
    let outcome = async {
        let (desk, set) = (&run.testbed.desk, build_series_set(run.options.chaos.scale));
        let parameters = JobParameters {
            series: Some(Series::new(PERIOD, MAX_INPUT_AGE).with_start_at_creation()),
            deadline: DEADLINE,
            min_bank_count: Some(0),
            ..set.build_parameters("series".parse()?)?
        };
        let series = (desk.create_job(&parameters, desk.compute_deadline(CALL_TIMEOUT))).await?;
        tokio::try_join!(
            start_occurrences(&run, &series, set),
            amend_lists(&run, &series, set)
        )
    };
    if let Err(error) = outcome.await {
        run.recorder.report_anomaly(format!("series: {error:#}"));
    }
}

async fn start_occurrences(run: &Arc<Run>, series: &Job, set: GeneratedSet) -> anyhow::Result<()> {
    for job in (1..).map_while(|number| series.with_occurrence(number)) {
        sleep(job.instance.get_opening_time() - run.testbed.desk.get_wall_time()).await;
        if run.is_stopping() {
            break;
        }
        let run = run.clone();
        run.tasks.clone().spawn(async move {
            let job = CreatedJob {
                job,
                shape: JobShape::Set(set),
                started_at: run.recorder.get_time(),
            };
            if let Err(error) = run_occurrence(&run, job.clone()).await
                && !(error.downcast_ref()).is_some_and(|error| job.is_expiry(&run, error))
            {
                (run.recorder).report_anomaly(format!("{}: {error:#}", job.job.get_id()));
            }
        });
    }
    Ok(())
}

async fn amend_lists(run: &Run, series: &Job, set: GeneratedSet) -> anyhow::Result<()> {
    let (desk, random) = (
        &run.testbed.desk,
        &mut run.create_random(FIRST_RANDOM_STREAM),
    );
    let id = series.get_id().with_occurrence(None);
    for list in (1..).map(ListVariant).take_while(|_| !run.is_stopping()) {
        let deadline = desk.compute_deadline(CALL_TIMEOUT);
        let amendment = repeat_during_outage(run, || {
            let text = list.format_list(&set.format_list());
            let source = ListSource::File("list".to_owned(), text.into());
            desk.amend_series(&id, AmendmentOptions::default(), Some(source), deadline)
        });
        let job = amendment.await.context("amending")?;
        let first_job = job.get_id().to_string();
        (run.recorder).record_event(EventKind::SeriesAmended { first_job, list });
        sleep(draw_duration(PERIOD * 3 / 2, random)).await;
    }
    Ok(())
}

/// All banks but one submit, so that every occurrence carries an input.
async fn run_occurrence(run: &Arc<Run>, mut job: CreatedJob) -> anyhow::Result<()> {
    let (desk, id) = (&run.testbed.desk, job.job.get_id());
    let number = id.get_occurrence().context("no occurrence")?;
    let random = &mut run.create_random(FIRST_RANDOM_STREAM + u64::from(number));
    job.job = desk
        .get_job(&id, desk.compute_deadline(CALL_TIMEOUT))
        .await?;
    record_creation(run, &job.job, job.shape);
    submit_as_added_bank(run, &job, number.into());
    let banks = run.testbed.cluster.get_banks();
    for bank in banks.iter().choose_multiple(random, banks.len() - 1) {
        let submitter = Submitter::new(run.clone(), job.clone(), bank, random.random());
        run.tasks.spawn(submitter.submit_inputs(false));
    }
    if fetch_result(run, desk, &job).await? && random.random_bool(RESTATEMENT_PROBABILITY) {
        let bank = banks.iter().choose(random).context("no bank")?;
        restate_occurrence(run, &job, bank, random.random()).await?;
    }
    Ok(())
}

async fn restate_occurrence(
    run: &Arc<Run>,
    source: &CreatedJob,
    bank: BankId,
    seed: u64,
) -> anyhow::Result<()> {
    let (desk, source_id) = (&run.testbed.desk, source.job.get_id());
    let (name, started_at) = (
        source_id.to_string().replace('@', "-fix-"),
        run.recorder.get_time(),
    );
    let options = RestatementOptions {
        new_id: name.parse()?,
        bank: bank.to_string(),
        deadline: Some(CORRECTION_DELAY + DEADLINE),
    };
    let deadline = desk.compute_deadline(CALL_TIMEOUT);
    let creation = repeat_during_outage(run, || {
        desk.restate_occurrence(&source_id, options.clone(), deadline)
    });
    let job = CreatedJob {
        job: match creation.await {
            Err(ClientError::Refused(Refusal::RemovedBanks(_))) => return Ok(()),
            outcome => outcome?,
        },
        shape: source.shape,
        started_at,
    };
    sleep(CORRECTION_DELAY).await;
    // A source that expired while the restatement was created makes that fail.
    if let Err(ClientError::Refused(Refusal::DeletedJob(_))) =
        desk.get_status(&source_id, deadline).await
    {
        return Ok(());
    }
    record_creation(run, &job.job, job.shape);
    run.recorder.record_event(EventKind::OccurrenceRestated {
        job: name,
        source_job: source_id.to_string(),
        bank,
    });
    let submitter = Submitter::new(run.clone(), job.clone(), bank, seed);
    run.tasks.spawn(submitter.submit_inputs(false));
    fetch_result(run, desk, &job).await.map(drop)
}
