//! What the risk desk and the banks do, through the production client.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use quorate_api::refusal::Refusal;
use quorate_api::request::RequestBody;
use quorate_circuit::Program;
use quorate_circuit::report::{ReportParameters, ReportView, TopKAlgorithm};
use quorate_client::{
    AmendmentOptions, Channel, Client, ClientError, Environment, InputValues, Job, JobId,
    JobParameters, JobResult, JobState, JobStatus, ListSource, Policy, RestatementOptions, Series,
};
use quorate_files::{Counterparty, CounterpartyList};
use quorate_types::identity::Identity;
use quorate_types::ids::{BankId, Digest, MemberId};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use crate::altered_client::{Forgeries, alter_client};
use crate::client_runtime::{ClientRuntime, SimulatedEnvironment};
use crate::event::START_TIMESTAMP;
use crate::follow_ups::MAX_FOLLOW_UP_COUNT;
use crate::history::{EventKind, Submission, SubmitOutcome, list_plan_events};
use crate::list_variant::{ListVariant, build_name};
use crate::needed_data::Specifications;
use crate::oracle::{ReportShape, compute_report_digest, generate_amounts};
use crate::random_program::{RandomProgram, compute_outputs_digest};
use crate::report_set::fetch_reports;
use crate::script::{JobScript, SubmissionScript};

pub(crate) const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// A bank stops retrying after this many commands with an unknown outcome.
pub(crate) const MAX_SUBMIT_ATTEMPT_COUNT: usize = 3;
/// The maximum input age of every series.
pub(crate) const MAX_AGE_PERIOD_COUNT: u32 = 2;
pub(crate) const NO_DEADLINE: Timestamp = Timestamp(u64::MAX);

/// Runs scripts. Each command is a new client process. An error that no fault explains panics.
#[derive(Clone)]
pub(crate) struct Workload {
    pub runtime: ClientRuntime,
    pub roster: Arc<Roster>,
    pub identities: Vec<Arc<Identity>>,
    pub policy: Policy,
    pub forgeries: Arc<Mutex<Forgeries>>,
    pub specifications: Specifications,
    /// Whether a rollback beyond the assumptions may have let the parties decide two flag keys, or the key is corrupted.
    pub may_lack_flag_key: bool,
}

impl Workload {
    /// Lets the policy accept the `top_count`, the corrections and the follow-ups of `script`.
    pub fn extend_policy(&mut self, script: &JobScript) {
        let top_count = Some(script.shape.top_count);
        self.policy.max_report_top_count = self.policy.max_report_top_count.max(top_count);
        if script.allows_corrections {
            self.policy.max_removed_percent = 100;
            self.policy.restatement_window_seconds = 3600;
        }
        if script.allows_follow_ups {
            self.policy.follow_up_window_seconds = 3600;
            self.policy.max_follow_up_count = MAX_FOLLOW_UP_COUNT;
        }
    }

    pub async fn run_job(mut self, script: JobScript) {
        self.extend_policy(&script);
        self.runtime.sleep_for(script.delay).await;
        let parameters = build_parameters(&script, self.roster.get_parameters().is_dealt);
        if let Some(lifetime) = script.creator_lifetime {
            let client = self.start_risk_desk();
            let end = self.runtime.get_time() + lifetime;
            self.runtime
                .run_until(end, client.create_job(&parameters, NO_DEADLINE))
                .await;
        }
        let job = loop {
            let client = self.start_risk_desk();
            match client
                .create_job(&parameters, client.compute_deadline(COMMAND_TIMEOUT))
                .await
            {
                Ok(job) => break job,
                Err(error) => self.wait_for_retry(&error).await,
            }
        };
        let occurrence = parse_id(&script.id).get_occurrence();
        if occurrence.is_none() {
            self.record_specification(&job);
        }
        let job = occurrence
            .and_then(|number| job.with_occurrence(number))
            .unwrap_or(job);
        let opening_time = job.instance.get_opening_time() - START_TIMESTAMP;
        self.runtime
            .sleep_for(opening_time.saturating_sub(self.runtime.get_time()))
            .await;
        self.runtime.record_event(EventKind::JobCreated {
            job: script.id.clone(),
            deadline: job.instance.get_deadline() - START_TIMESTAMP,
            no_fault_time: script.no_fault_time,
        });
        if occurrence.is_some() {
            self.runtime.record_event(EventKind::MinimumSigned {
                job: script.id.clone(),
                bank_count: job.instance.get_specification().min_bank_count,
            });
            self.runtime.record_event(EventKind::InputAgeLimited {
                job: script.id.clone(),
                period_count: MAX_AGE_PERIOD_COUNT,
            });
        }
        if let Some(closing_time) = script.excluded_closing_time {
            let job = script.id.clone();
            (self.runtime).record_event(EventKind::ClosingTimeExcluded { job, closing_time });
        }
        let reports = script.list_reports();
        let submission_time = script.submission_time.unwrap_or_default();
        for mut submission in script.submissions.clone() {
            submission.delay += submission_time.saturating_sub(self.runtime.get_time());
            self.runtime.spawn_task(self.clone().submit_input(
                job.get_id(),
                (script.shape, script.program),
                submission,
            ));
        }
        self.runtime
            .spawn_task(self.clone().poll_status(job.get_id(), reports));
        if let Some(delay) = script.cancel_delay {
            self.runtime
                .spawn_task(self.clone().cancel_job(job.get_id(), delay));
        }
        if !script.amendment_delays.is_empty() {
            (self.runtime).spawn_task(self.clone().amend_series(script.clone()));
        }
        let has_result = self.fetch_result(script.id.clone()).await;
        for submission in script.late_submissions.clone() {
            (self.runtime).spawn_task(self.clone().submit_late_input(script.clone(), submission));
        }
        for follow_up in script.list_follow_ups().into_iter().filter(|_| has_result) {
            (self.runtime).spawn_task(self.clone().run_follow_up(script.id.clone(), follow_up));
        }
        if has_result && let Some(correction) = script.restatement.clone() {
            if let Some(delay) = script.restatement_delay {
                self.runtime.sleep_for(delay).await;
            }
            self.restate_occurrence(&script, correction).await;
        }
    }

    async fn amend_series(self, script: JobScript) {
        let id = parse_id(&script.id).with_occurrence(None);
        let name = build_name(script.has_long_names);
        let rows = (0..script.shape.counterparty_count).map(|index| format!("C{index},{name}\n"));
        let first_list = match script.get_set() {
            Some(set) => set.format_list(),
            None => "counterparty_id,name\n".to_owned() + &String::from_iter(rows),
        };
        for (list, &delay) in (1..).map(ListVariant).zip(&script.amendment_delays) {
            self.runtime.sleep_for(delay).await;
            let first_job = loop {
                let client = self.start_risk_desk();
                let source =
                    ListSource::File("list".to_owned(), list.format_list(&first_list).into());
                let deadline = client.compute_deadline(COMMAND_TIMEOUT);
                match client
                    .amend_series(&id, AmendmentOptions::default(), Some(source), deadline)
                    .await
                {
                    Ok(job) => break job.get_id().to_string(),
                    Err(error) => self.wait_for_retry(&error).await,
                }
            };
            (self.runtime).record_event(EventKind::SeriesAmended { first_job, list });
        }
    }

    async fn restate_occurrence(&self, script: &JobScript, correction: SubmissionScript) {
        let name = script.get_restatement_id();
        let options = RestatementOptions {
            new_id: parse_id(&name),
            bank: correction.bank.to_string(),
            deadline: Some(script.deadline),
        };
        let job = loop {
            let client = self.start_risk_desk();
            let deadline = client.compute_deadline(COMMAND_TIMEOUT);
            match client
                .restate_occurrence(&parse_id(&script.id), options.clone(), deadline)
                .await
            {
                Ok(job) => break job,
                Err(ClientError::Refused(Refusal::RemovedBanks(_))) => return,
                Err(error) => self.wait_for_retry(&error).await,
            }
        };
        self.runtime.record_event(EventKind::JobCreated {
            job: name.clone(),
            deadline: job.instance.get_deadline() - START_TIMESTAMP,
            no_fault_time: None,
        });
        self.runtime.record_event(EventKind::OccurrenceRestated {
            job: name.clone(),
            source_job: script.id.clone(),
            bank: correction.bank,
        });
        (self.runtime).spawn_task(self.clone().submit_input(
            job.get_id(),
            (script.shape, None),
            correction,
        ));
        (self.runtime).spawn_task(
            self.clone()
                .poll_status(job.get_id(), script.list_reports()),
        );
        self.fetch_result(name).await;
    }

    fn record_specification(&self, job: &Job) {
        let (id, specification) = (job.instance.get_id(), job.instance.get_specification());
        (self.specifications.lock()).insert(id.to_string(), specification.clone());
    }

    fn record_list(&self, job: &Job) -> ListVariant {
        self.record_specification(job);
        let (list, job) = (
            ListVariant::from_job(job),
            job.get_id().with_report(None).to_string(),
        );
        (self.runtime).record_event(EventKind::ListReceived { job, list });
        list
    }

    /// Waits for the result as the risk desk, while a bank, which is no recipient, asks for it too.
    /// Returns whether the job has one.
    pub async fn fetch_result(&self, name: String) -> bool {
        let id = parse_id(&name);
        let client = self.start_risk_desk();
        let job = client
            .get_job(&id, NO_DEADLINE)
            .await
            .expect("the job exists");
        let set = match &*job.program {
            Program::ReportSet(set) => Some(set),
            _ => None,
        };
        let bank = self
            .runtime
            .connect_client(MemberId(0), client.get_roster());
        bank.open_channel().send_request(
            self.roster.get_parties(),
            &RequestBody::GetResult(id.with_report(set.map(|_| 0))),
        );
        let outcome = match set {
            Some(set) => fetch_reports(&client, &id, set, NO_DEADLINE).await,
            None => (client.get_result(&job, true, NO_DEADLINE).await).map(|result| {
                let output = compute_result_digest(&result);
                (result, output)
            }),
        };
        let has_result = outcome.is_ok();
        let event = match outcome {
            Ok((result, output)) => {
                self.record_list(&result.job);
                assert_skipping_banks(&result, self.may_lack_flag_key);
                // No other client may have read the list that a late input was made for.
                let records = result.certificate.plan.inputs.iter().flatten();
                for record in records.filter(|record| record.missed_occurrence.is_some()) {
                    if id.get_occurrence() > record.occurrence {
                        let source = id.with_occurrence(record.occurrence);
                        let source = client.get_job(&source, NO_DEADLINE).await;
                        self.record_list(&source.expect("the occurrence is retained"));
                    }
                }
                for event in list_plan_events(&result.certificate.plan) {
                    self.runtime.record_event(event);
                }

                EventKind::ResultReceived {
                    job: name,
                    is_recipient: true,
                    included_banks: (result.certificate.plan.get_included_banks().into_iter())
                        .map(BankId::from_index)
                        .collect(),
                    output,
                }
            }
            Err(error) => EventKind::JobFailed {
                job: name,
                reason: error.to_string(),
            },
        };
        self.runtime.record_event(event);
        has_result
    }

    pub async fn submit_input(
        self,
        id: JobId,
        (shape, program): (ReportShape, Option<RandomProgram>),
        script: SubmissionScript,
    ) {
        self.runtime.sleep_for(script.delay).await;
        let mut lifetime = script.lifetime;
        for _ in 0..if script.is_retried {
            MAX_SUBMIT_ATTEMPT_COUNT
        } else {
            1
        } {
            let member = self.roster.get_bank_member(script.bank);
            let mut client =
                self.start_client(member.expect("a script names a bank of the roster"));
            let forgery = self.forgeries.lock().inputs.get(&script.input).copied();
            if forgery.is_some() {
                (self.forgeries.lock().forging_banks).insert(client.get_name().to_owned());
                client = alter_client(client, forgery);
            }
            let deadline = client.compute_deadline(COMMAND_TIMEOUT);
            let job = match client.get_job(&id, deadline).await {
                Ok(job) => job,
                Err(error) => {
                    self.wait_for_retry(&error).await;
                    continue;
                }
            };
            let submission = Submission {
                id: self.runtime.allocate_id(),
                job: id.to_string(),
                bank: script.bank,
                input: script.input,
                is_replacement: script.is_replacement,
            };
            self.runtime
                .record_event(EventKind::SubmitStarted(submission.clone()));
            let list = self.record_list(&job);
            let values = match program {
                Some(program) => program.generate_values(script.bank, script.input),
                None => {
                    list.select_amounts(&generate_amounts(script.input, shape.counterparty_count))
                }
            };
            let digest = job.instance.get_specification().program.digest;
            let job = job.with_approval(digest).with_restatement_consent(true);
            let values = add_skipped_ids(script.bank, values);
            if let Some(delay) = script.commit_delay {
                let input =
                    (client.store_input(&job, values, script.is_replacement, deadline)).await;
                (self.runtime)
                    .record_event(EventKind::SubmitEnded(submission, SubmitOutcome::Unknown));
                self.runtime.sleep_for(delay).await;
                if let Ok(input) = input {
                    // With an expired deadline, the client sends the request and reads no answer.
                    let expired = client.compute_deadline(Duration::ZERO);
                    drop(client.commit_input(input, expired).await);
                    self.runtime.sleep_for(RETRY_DELAY).await;
                }
                return;
            }
            let command = client.submit_input(&job, values, script.is_replacement, deadline);
            let end = self.runtime.get_time() + lifetime.take().unwrap_or(2 * COMMAND_TIMEOUT);
            let result = self.runtime.run_until(end, command).await;
            let outcome =
                match result.map(|result| result.inspect_err(|error| tracing::info!(%error))) {
                    Some(Ok(_)) => SubmitOutcome::Saved,
                    Some(Err(error)) if error.get_exit_status() != 3 => SubmitOutcome::Refused,
                    _ => SubmitOutcome::Unknown,
                };
            self.runtime
                .record_event(EventKind::SubmitEnded(submission, outcome));
            if outcome != SubmitOutcome::Unknown {
                return;
            }
        }
    }

    async fn cancel_job(self, id: JobId, delay: Duration) {
        self.runtime.sleep_for(delay).await;
        self.runtime.record_event(EventKind::CancelStarted {
            job: id.to_string(),
        });
        let client = self.start_risk_desk();
        if client
            .cancel_job(&id, client.compute_deadline(COMMAND_TIMEOUT))
            .await
            .is_ok()
        {
            self.runtime.record_event(EventKind::JobCancelled {
                job: id.to_string(),
            });
        }
    }

    /// Records the progress of a job. That of a set is the sum over its `reports`.
    pub async fn poll_status(self, id: JobId, reports: Vec<Option<u8>>) {
        let client = self.start_risk_desk();
        let ids = Vec::from_iter(reports.into_iter().map(|report| id.with_report(report)));
        let count_state = |statuses: &[JobStatus], state| {
            statuses
                .iter()
                .filter(|status| status.state == state)
                .count()
        };
        let mut finished_ids = std::collections::BTreeSet::new();
        let mut interval = STATUS_INTERVAL;
        loop {
            self.runtime.sleep_for(interval).await;
            interval = STATUS_INTERVAL;
            let requested_at = self.runtime.get_time();
            let deadline = client.compute_deadline(COMMAND_TIMEOUT);
            let outcome = try_join_all(ids.iter().map(|id| client.get_status(id, deadline))).await;
            for status in outcome.iter().flatten() {
                (self.forgeries.lock()).record_refused_banks(&status.refused_banks);
                self.record_state(status, requested_at);
                // A report ends four layers after its first commit.
                if status.has_quorum && status.layer > 0 && status.committed_layer == 0 {
                    interval = STATUS_INTERVAL / 4;
                }
            }
            match outcome {
                Ok(statuses)
                    if count_state(&statuses, JobState::Failed) > 0
                        || count_state(&statuses, JobState::Finished) == ids.len() =>
                {
                    return;
                }
                Ok(statuses)
                    if statuses
                        .iter()
                        .all(|status| status.state >= JobState::Running) =>
                {
                    for status in &statuses {
                        if status.state == JobState::Finished {
                            finished_ids.insert(status.id.clone());
                        } else if finished_ids.remove(&status.id) {
                            self.runtime.record_event(EventKind::ReportRestarted {
                                job: id.with_report(None).to_string(),
                                report: status.id.to_string(),
                            });
                        }
                    }
                    for status in statuses.iter().filter(|status| status.has_quorum) {
                        self.runtime.record_event(EventKind::CommitReported {
                            job: status.id.to_string(),
                            requested_at,
                            committed_layer: status.committed_layer,
                        });
                    }
                    self.runtime.record_event(EventKind::StatusReceived {
                        job: id.with_report(None).to_string(),
                        requested_at,
                        layer: statuses.iter().map(|status| u64::from(status.layer)).sum(),
                        committed_layer: statuses
                            .iter()
                            .map(|status| u64::from(status.committed_layer))
                            .sum(),
                    });
                }
                Ok(_) => {}
                Err(error) => self.wait_for_retry(&error).await,
            }
        }
    }

    pub async fn wait_for_retry(&self, error: &ClientError) {
        let is_explained = matches!(
            error,
            ClientError::Timeout { .. }
                | ClientError::Refused(Refusal::Storage(_) | Refusal::NotMember)
        );
        assert!(is_explained, "a client got an unexpected error: {error}");
        self.runtime.sleep_for(RETRY_DELAY).await;
    }

    pub fn start_risk_desk(&self) -> Client<SimulatedEnvironment> {
        self.start_client(MemberId(self.roster.get_parameters().party_count as u16))
    }

    pub fn start_client(&self, member: MemberId) -> Client<SimulatedEnvironment> {
        let roster = (self.runtime.get_stored_roster(member)).map_or(self.roster.clone(), Arc::new);
        let identity = (self.runtime.find_identity(&roster, member))
            .unwrap_or_else(|| Arc::clone(&self.identities[usize::from(member.0)]));
        Client::new(
            self.runtime.connect_client(member, &roster),
            roster,
            identity,
            self.policy.clone(),
        )
        .expect("the identity is in the roster")
    }
}

fn build_parameters(script: &JobScript, is_dealt: bool) -> JobParameters {
    let ReportShape {
        counterparty_count,
        top_count,
    } = script.shape;
    let build_counterparty = |index| Counterparty {
        id: format!("C{index}"),
        name: build_name(script.has_long_names),
        group_id: None,
    };
    let list = CounterpartyList::new((0..counterparty_count).map(build_counterparty).collect());
    let (program, counterparties) = match script.program {
        Some(program) => (Program::Custom(program.build_program()), None),
        None => (
            Program::Report(ReportParameters {
                algorithm: script.algorithm,
                // Without a network, the client would replace the shuffle by a cheaper algorithm.
                shuffle_stage_count: (is_dealt && script.algorithm == TopKAlgorithm::Shuffle)
                    .then_some(if counterparty_count <= 300 { 1 } else { 3 }),
                ..ReportParameters::new(counterparty_count, top_count)
            }),
            Some(Arc::new(list.expect("the counterparty IDs are distinct"))),
        ),
    };
    let id = parse_id(&script.id);
    let mut parameters = match script.get_set() {
        Some(set) => {
            (set.build_parameters(id.with_occurrence(None))).expect("a generated set is valid")
        }
        None => JobParameters {
            counterparties,
            ..JobParameters::new(id.with_occurrence(None), program)
        },
    };
    if let (Some(algorithm), Program::Report(defaults)) =
        (script.set_algorithm, &mut parameters.program)
    {
        defaults.algorithm = algorithm;
    }
    JobParameters {
        series: id.get_occurrence().map(|_| {
            Series::new(script.deadline, MAX_AGE_PERIOD_COUNT * script.deadline)
                .with_start_at_creation()
        }),
        deadline: script.deadline,
        min_bank_count: Some(0),
        has_coded_inputs: Some(script.has_coded_inputs),
        ..parameters
    }
}

/// Every other bank skips an ID in all its inputs.
fn is_skipping_bank(bank: usize) -> bool {
    bank % 2 == 1
}

pub(crate) fn add_skipped_ids(bank: BankId, values: Vec<i64>) -> InputValues {
    InputValues {
        skipped_ids: Vec::from_iter(is_skipping_bank(bank.to_index()).then(|| "X".to_owned())),
        ..values.into()
    }
}

/// Checks that the recipient has decrypted the flag of every input, in whichever epoch that was saved.
/// If the parties `may_lack_key`, a flag may be unknown, but not wrong.
fn assert_skipping_banks(result: &JobResult, may_lack_key: bool) {
    let banks = result.certificate.plan.get_included_banks();
    for (bank, name) in banks.into_iter().zip(&result.included_banks) {
        let expected = result.job.counterparties.is_some() && is_skipping_bank(bank);
        match result.possibly_skipping_banks.contains(name) {
            true => assert!(may_lack_key, "{result:?} has no flag of {name}"),
            false => assert_eq!(result.skipping_banks.contains(name), expected, "{name}"),
        }
    }
}

/// A result that does not decode gets the digest of an empty one, which no oracle computes.
fn compute_result_digest(result: &JobResult) -> Digest {
    let Program::Report(parameters) = &*result.job.program else {
        return compute_outputs_digest(&result.to_outputs().unwrap_or_default());
    };
    let rows = parameters.decode_output(result.format, ReportView::Totals, &result.output);
    let rows = rows.unwrap_or_default().into_iter();
    let list = result
        .job
        .counterparties
        .iter()
        .flat_map(|list| list.iter_counterparties());
    let first_indices = Vec::from_iter(list.flat_map(|row| row.id[1..].parse::<usize>()));
    let rows = rows.map(|row| {
        (
            first_indices[row.counterparty_index],
            row.total_hundredths.unwrap_or_default(),
        )
    });
    compute_report_digest(&Vec::from_iter(rows))
}

pub(crate) fn parse_id(id: &str) -> JobId {
    id.parse().expect("the job ID is valid")
}
