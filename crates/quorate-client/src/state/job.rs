//! Reads a job's definition, program and counterparty list from the cluster.

mod download;
mod list;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use quorate_api::content_id::ContentId;
use quorate_api::input_terms::LateTerms;
use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_api::request::RequestBody;
use quorate_api::specification::{Definition, JobInstance};
use quorate_circuit::Program;
use quorate_circuit::custom::CustomProgram;
use quorate_files::CounterpartyList;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use self::download::download_blob;
use self::list::download_list;
pub(crate) use self::list::{download_stored_list, download_through_cache};
use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::Exchange;
use crate::roster::chain::collect_definitions;
use crate::state::status::format_time;

/// The clocks are compared if no party has sent a final definition after this time.
const CLOCK_CHECK_DELAY: Duration = Duration::from_millis(500);

/// What the definition of an occurrence is read for, which decides whether it must be final.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadPurpose {
    /// It need not be, before the amendment deadline.
    Display,
    /// It must be, once this host's clock is past the amendment deadline, unless the call ends before
    /// the parties' clocks are. The caller acts on the list as soon as the occurrence opens.
    Submission,
    /// It must be.
    AwaitedResult,
}

/// The public description of one job. Clones are cheap, and any client can use them.
#[derive(Clone, Debug)]
pub struct Job {
    /// The signed definition and the occurrence.
    pub instance: Arc<JobInstance>,
    /// What the job computes.
    pub program: Arc<Program>,
    /// The counterparty list of a report, or of a user's program with inputs by ID.
    pub counterparties: Option<Arc<CounterpartyList>>,
    /// The number of banks in the roster, which limits the amounts.
    pub(crate) bank_count: usize,
    /// See [`Self::with_approval`].
    pub(crate) approved_program: Option<Digest>,
    /// See [`Self::with_restatement_consent`].
    pub(crate) has_restatement_consent: bool,
    /// The earlier occurrence that the bank's amounts refer to, if it submits them as a late input.
    pub(crate) missed_occurrence: Option<u32>,
    /// What that input says about the missed occurrence.
    pub(crate) late_terms: Option<Arc<LateTerms>>,
    /// See [`quorate_api::skip_flag::SkippedIds::exceeds_missed_list`].
    pub(crate) exceeds_missed_list: bool,
}

impl Job {
    /// Returns the ID, with the occurrence.
    pub fn get_id(&self) -> JobId {
        self.instance.get_id()
    }

    /// Returns the as-of time that a bank's file for this job must have.
    pub fn get_input_as_of_time(&self) -> Option<SystemTime> {
        let source = JobInstance {
            occurrence: self.get_source_occurrence(),
            ..JobInstance::clone(&self.instance)
        };
        Some(SystemTime::UNIX_EPOCH + (source.get_as_of_time()? - Timestamp::default()))
    }

    /// Returns the occurrence that the bank's amounts refer to.
    pub(crate) fn get_source_occurrence(&self) -> Option<u32> {
        self.missed_occurrence.or(self.instance.occurrence)
    }

    /// Returns the counterparty list, which a program with positional inputs lacks.
    pub fn require_counterparties(&self) -> Result<&Arc<CounterpartyList>, ClientError> {
        (self.counterparties.as_ref())
            .ok_or_else(|| ClientError::InvalidCounterparties(self.get_id()))
    }

    /// Returns another one-based `occurrence` of the same series, or `None` for any other job.
    /// It is valid only if no amendment lies between the two.
    pub fn with_occurrence(&self, occurrence: u32) -> Option<Self> {
        let instance = JobInstance {
            definition: self.instance.definition.clone(),
            occurrence: Some(
                self.instance
                    .occurrence
                    .and(Some(occurrence))
                    .filter(|&number| number > 0)?,
            ),
        };
        Some(Self {
            instance: Arc::new(instance),
            ..self.clone()
        })
    }

    /// Returns the user's program that the job runs, or `None` for a report.
    pub fn get_custom_program(&self) -> Option<&CustomProgram> {
        match &*self.program {
            Program::Custom(program) => Some(program),
            _ => None,
        }
    }

    /// Like [`Self::get_custom_program`], with an error for a report.
    pub fn require_custom_program(&self) -> Result<&CustomProgram, ClientError> {
        (self.get_custom_program()).ok_or_else(|| ClientError::NotCustomProgram(self.get_id()))
    }

    /// Returns the job with the bank's approval of the program with this `digest`, in addition to
    /// those of [`crate::Policy::programs`]. The digest must come from a copy that the bank has
    /// reviewed, not from the job.
    pub fn with_approval(self, digest: Digest) -> Self {
        Self {
            approved_program: Some(digest),
            ..self
        }
    }

    /// Records whether the bank accepts that a restatement shows its correction to the recipients.
    pub fn with_restatement_consent(self, has_restatement_consent: bool) -> Self {
        Self {
            has_restatement_consent,
            ..self
        }
    }
}

/// Downloads the program and the counterparty list of `instance`, from `first_party` if it responds.
pub(crate) async fn download_job<E: Environment>(
    client: &Client<E>,
    first_party: PartyId,
    instance: JobInstance,
    deadline: Timestamp,
) -> Result<Job, ClientError> {
    let (id, list) = (
        instance.get_id(),
        instance.get_specification().counterparties,
    );
    let download_list = async {
        match list {
            Some(content) => {
                (download_list(client, &id, content, first_party, deadline).await).map(Some)
            }
            None => Ok(None),
        }
    };
    let download_rest = download_job_without_list(client, first_party, instance, deadline);
    let (job, counterparties) = tokio::try_join!(download_rest, download_list)?;
    Ok(Job {
        counterparties,
        ..job
    })
}

/// Like [`download_job`], but `counterparties` is `None`.
pub(crate) async fn download_job_without_list<E: Environment>(
    client: &Client<E>,
    first_party: PartyId,
    instance: JobInstance,
    deadline: Timestamp,
) -> Result<Job, ClientError> {
    let (id, specification) = (instance.get_id(), instance.get_specification().clone());
    let data = download_program(client, &id, specification.program, first_party, deadline).await?;
    let roster = client.roster.clone();
    let decode_program = move || specification.decode_program(&roster, &data);
    let program =
        (client.environment.run_blocking(decode_program).await).map_err(Refusal::Specification)?;
    Ok(Job {
        instance: Arc::new(instance),
        program: Arc::new(program),
        counterparties: None,
        bank_count: client.roster.get_bank_count(),
        approved_program: None,
        has_restatement_consent: false,
        missed_occurrence: None,
        late_terms: None,
        exceeds_missed_list: false,
    })
}

/// Reads a small program from the cache if that has it, which saves a submission a round trip.
async fn download_program<E: Environment>(
    client: &Client<E>,
    job: &JobId,
    content: ContentId,
    first_party: PartyId,
    deadline: Timestamp,
) -> Result<Bytes, ClientError> {
    let (disk, name) = (
        client.list_cache.get_program_disk(content),
        content.digest.to_string(),
    );
    let cached = disk.and_then(|disk| disk.read_file(&name));
    if let Some(data) = cached.filter(|data| ContentId::from_bytes(data) == content) {
        return Ok(data.into());
    }
    let data = download_content(client, job, content, first_party, deadline).await?;
    disk.inspect(|disk| disk.write_file(&name, &data));
    Ok(data)
}

/// Like [`read_schedule`], with the amendments of the occurrence.
pub(crate) async fn read_instance<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    should_wait: bool,
    deadline: Timestamp,
) -> Result<(PartyId, JobInstance), ClientError> {
    let scheduled = read_schedule(client, id, should_wait, deadline).await?;
    let id = scheduled.1.get_id();
    let purpose = match should_wait {
        true => ReadPurpose::AwaitedResult,
        false => ReadPurpose::Display,
    };
    match read_amendments(client, scheduled, purpose, deadline).await {
        Err(ClientError::Timeout { .. }) if should_wait => Err(ClientError::Unfinished(id)),
        outcome => outcome,
    }
}

/// Gives `instance` the definition of its occurrence. That is final if `purpose` requires it or after
/// the amendment deadline, and otherwise has every amendment that has succeeded.
pub(crate) async fn read_amendments<E: Environment>(
    client: &Client<E>,
    (party, instance): (PartyId, JobInstance),
    purpose: ReadPurpose,
    deadline: Timestamp,
) -> Result<(PartyId, JobInstance), ClientError> {
    let amendment_deadline = instance.get_amendment_deadline();
    // Only the parties know whether the series has ended before a later occurrence.
    if amendment_deadline.is_none() && instance.occurrence <= Some(1) {
        return Ok((party, instance));
    }
    let should_wait = purpose == ReadPurpose::AwaitedResult;
    if !should_wait && Some(client.get_wall_time()) < amendment_deadline {
        return read_latest_definition(client, &instance, deadline).await;
    }
    let request = RequestBody::GetOccurrence {
        job: instance.get_id(),
        requires_final: true,
    };
    let mut exchange = Exchange::start_request(client, "reading the job", request, deadline);
    let read_final_definition = async {
        Ok(collect_occurrences(client, &mut exchange, &instance, 1)
            .await?
            .remove(0))
    };
    // The amendment deadline may have passed only by a fast clock of this host.
    let detect_fast_clock = async {
        (client.sleep_until(client.compute_scaled_deadline(CLOCK_CHECK_DELAY))).await;
        client.compare_clocks(deadline).await.ok()?;
        let max_wait = match purpose {
            ReadPurpose::Display => Duration::ZERO,
            _ => deadline - client.environment.get_time(),
        };
        Some(amendment_deadline? - client.get_wall_time() > max_wait)
    };
    tokio::select! {
        biased;
        outcome = read_final_definition => outcome,
        Some(true) = detect_fast_clock, if !should_wait => {
            read_latest_definition(client, &instance, deadline).await
        }
    }
}

/// Returns the occurrence `instance` under every amendment that has succeeded, and a party that has it.
/// 2t+1 parties have confirmed each of those, so every quorum has one that knows the last.
pub(crate) async fn read_latest_definition<E: Environment>(
    client: &Client<E>,
    instance: &JobInstance,
    deadline: Timestamp,
) -> Result<(PartyId, JobInstance), ClientError> {
    let request = RequestBody::GetOccurrence {
        job: instance.get_id(),
        requires_final: false,
    };
    let mut exchange = Exchange::start_request(client, "reading the series", request, deadline);
    let answers =
        collect_occurrences(client, &mut exchange, instance, client.get_quorum_size()).await?;
    (answers.into_iter().rev())
        .max_by_key(|(_, instance)| instance.get_specification().get_amendment_number())
        .ok_or_else(|| exchange.build_timeout_error())
}

/// Returns `instance` with each of the first `count` definitions that the creator has signed for the series.
async fn collect_occurrences<E: Environment>(
    client: &Client<E>,
    exchange: &mut Exchange<'_, E>,
    instance: &JobInstance,
    count: usize,
) -> Result<Vec<(PartyId, JobInstance)>, ClientError> {
    let is_expected = |definition: &Signed<Definition>| {
        definition.signer == instance.definition.signer
            && definition.value.specification.id == instance.get_specification().id
    };
    let definitions = collect_definitions(client, exchange, count, is_expected).await?;
    let occurrence = instance.occurrence;
    Ok((definitions.into_iter())
        .map(|(party, definition)| {
            (
                party,
                JobInstance {
                    definition,
                    occurrence,
                },
            )
        })
        .collect())
}

/// Returns the job `id` with the definition that it was created with.
///
/// A decided definition is final and signed, so the first answer suffices. The ID of a series is
/// resolved for the start of the command or call, plus the timer tolerance if `allows_early_timer`.
pub(crate) async fn read_schedule<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    allows_early_timer: bool,
    deadline: Timestamp,
) -> Result<(PartyId, JobInstance), ClientError> {
    let started_at = client.started_at.unwrap_or(client.environment.get_time());
    let read_definition = read_definition(client, id, deadline);
    let (party, definition) = match id.get_occurrence() {
        Some(_) => read_definition.await?,
        None => {
            let is_series = |(_, definition): &(PartyId, Signed<Definition>)| {
                definition.value.specification.series.is_some()
            };
            (client.read_with_required_clock(read_definition, is_series, deadline)).await?
        }
    };
    let mut time = client.to_wall_time(started_at);
    if allows_early_timer {
        time = time + definition.value.get_timer_tolerance();
    }
    let instance = JobInstance::resolve_id(definition, id, time);
    Ok((
        party,
        instance.ok_or_else(|| Refusal::UnknownJob(id.clone()))?,
    ))
}

/// Returns the first definition of the job or series of `id`, and the party that has sent it.
pub(crate) async fn read_definition<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    deadline: Timestamp,
) -> Result<(PartyId, Signed<Definition>), ClientError> {
    let request = RequestBody::GetDefinition(id.clone());
    let mut exchange = Exchange::start_request(client, "reading the job", request, deadline);
    let is_expected = |definition: &Signed<Definition>| {
        definition.value.specification.id == id.with_occurrence(None)
    };
    Ok(collect_definitions(client, &mut exchange, 1, is_expected)
        .await?
        .remove(0))
}

pub(crate) async fn download_content<E: Environment>(
    client: &Client<E>,
    job: &JobId,
    content: ContentId,
    first_party: PartyId,
    deadline: Timestamp,
) -> Result<Bytes, ClientError> {
    download_blob(client, job, content, first_party, deadline, || {}).await
}

pub(crate) fn build_as_of_error(instance: &JobInstance, as_of: Timestamp) -> ClientError {
    let actual = match (instance.get_as_of_time(), instance.occurrence) {
        (Some(time), _) => format!("is as of {}", format_time(time)),
        (None, Some(_)) => format!("opens at {}", format_time(instance.get_opening_time())),
        (None, None) => "has no as-of time".to_owned(),
    };
    let (id, as_of) = (instance.get_id(), format_time(as_of));
    let cause = format!("the ID names no job as of {as_of}; job {id} {actual}");
    ClientError::InvalidOption("as_of", cause)
}
