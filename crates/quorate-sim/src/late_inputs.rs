//! Turns a workload into a series whose banks miss occurrences, and submit their files late.

use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_client::{ClientError, Job, SubmitOptions, ValueReader};
use quorate_types::ids::BankSet;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::corrections::{add_corrections, add_series_corrections, draw_delay};
use crate::history::{EventKind, InputSeed};
use crate::list_variant::ListVariant;
use crate::oracle::generate_amounts;
use crate::scenario::{FIRST_CHUNKED_SEED, Scenario};
use crate::script::{JobScript, SubmissionScript};
use crate::workload::{
    COMMAND_TIMEOUT, MAX_AGE_PERIOD_COUNT, MAX_SUBMIT_ATTEMPT_COUNT, Workload, add_skipped_ids,
    parse_id,
};

/// Every second range of this many seeds has late inputs.
pub const FIRST_LATE_INPUT_SEED: u64 = FIRST_CHUNKED_SEED / 4;
const RANDOM_STREAM: u64 = 0x1A7E;
const OCCURRENCE_COUNT: u64 = 5;
const PERIOD: Duration = Duration::from_secs(4);
/// The inputs of each occurrence take their seeds from a range of this size, and the late ones from its upper half.
const INPUT_RANGE_SIZE: u64 = 64;

/// Replaces the jobs of `scenario` by a series with late inputs, if its seed has those.
pub(crate) fn add_late_inputs(scenario: Scenario) -> Scenario {
    let seed = scenario.seed;
    if (seed / FIRST_LATE_INPUT_SEED).is_multiple_of(2) {
        return scenario;
    }
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(RANDOM_STREAM);
    let (first, banks) = (
        &scenario.jobs[0],
        BankSet::with_all(scenario.config.bank_count),
    );
    let build_empty_occurrence = |occurrence: u64| JobScript {
        program: first.program,
        report_count: first.report_count,
        algorithm: first.algorithm,
        delay: first.delay,
        deadline: PERIOD,
        ..JobScript::new(
            &format!("series@{occurrence}"),
            first.shape,
            std::iter::empty(),
        )
    };
    let build_occurrence = |occurrence| {
        let mut job = build_empty_occurrence(occurrence);
        for bank in banks.iter() {
            let input = occurrence * INPUT_RANGE_SIZE + random.random_range(0..8);
            let timely = SubmissionScript {
                delay: draw_delay(random),
                input: InputSeed(input),
                ..SubmissionScript::new(bank)
            };
            // A late file may race the timely ones of the next occurrences, or have expired.
            let late = SubmissionScript {
                delay: random.random_range(0..5) * draw_delay(random),
                input: InputSeed(input + INPUT_RANGE_SIZE / 2),
                is_replacement: true,
                lifetime: random.random_bool(0.1).then(|| draw_delay(random)),
                ..timely
            };
            let is_timely = bank.to_index() < 2 || random.random_bool(0.8);
            job.submissions.extend(is_timely.then_some(timely));
            let is_late = random.random_bool(if is_timely { 0.15 } else { 0.7 });
            job.late_submissions.extend(is_late.then_some(late));
        }
        job
    };
    let mut jobs = Vec::from_iter((1..=OCCURRENCE_COUNT).map(build_occurrence));
    if random.random_bool(0.5) {
        add_corrections(&mut jobs, seed);
    }
    add_series_corrections(&mut jobs, seed);
    // A replaced input is required until a client has seen the end of its occurrence.
    for index in 1..=u64::from(MAX_AGE_PERIOD_COUNT) {
        jobs.push(build_empty_occurrence(OCCURRENCE_COUNT + index));
    }
    Scenario {
        jobs,
        is_timed: false,
        rollbacks: Vec::new(),
        ..scenario
    }
}

impl Workload {
    /// Submits the file of `submission` for the closed occurrence of `script`.
    pub async fn submit_late_input(self, script: JobScript, submission: SubmissionScript) {
        let SubmissionScript {
            bank,
            input,
            mut lifetime,
            ..
        } = submission;
        self.runtime.sleep_for(submission.delay).await;
        let (program, row_count) = (script.program, script.shape.counterparty_count);
        let reader = ValueReader::new(move |job: &Job| {
            let values = match program {
                Some(program) => program.generate_values(bank, input),
                None => {
                    ListVariant::from_job(job).select_amounts(&generate_amounts(input, row_count))
                }
            };
            Ok(add_skipped_ids(bank, values))
        });
        let job = script.id;
        (self.runtime).record_event(EventKind::LateSubmitStarted {
            job: job.clone(),
            bank,
            input,
        });
        for _ in 0..MAX_SUBMIT_ATTEMPT_COUNT {
            let member = self.roster.get_bank_member(bank);
            let client = self.start_client(member.expect("a script names a bank of the roster"));
            let command = async {
                let deadline = client.compute_deadline(COMMAND_TIMEOUT);
                let missed = client.get_job(&parse_id(&job), deadline).await?;
                let digest = missed.instance.get_specification().program.digest;
                let (values, missed) = (reader.read_values(&missed)?, missed.with_approval(digest));
                let options = SubmitOptions {
                    late_reader: Some(reader.clone()),
                    ..submission.is_replacement.into()
                };
                client
                    .submit_input(&missed, values, options, deadline)
                    .await
            };
            let end = self.runtime.get_time() + lifetime.take().unwrap_or(2 * COMMAND_TIMEOUT);
            match self.runtime.run_until(end, command).await {
                Some(Ok(receipt)) => {
                    let saving_job = receipt.job.get_id().to_string();
                    let event = EventKind::LateInputSaved {
                        job,
                        bank,
                        saving_job,
                    };
                    return self.runtime.record_event(event);
                }
                Some(Err(ClientError::Refused(
                    Refusal::NewerInput(_) | Refusal::ExpiredInput(_),
                ))) => return,
                Some(Err(error)) if error.get_exit_status() != 3 => {
                    self.wait_for_retry(&error).await
                }
                _ => {}
            }
        }
    }
}
