//! Changes a series from its next occurrence on.

mod changes;
mod check;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::content_id::ContentId;
use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_api::request::{
    AmendmentProposal, AmendmentRegister, AmendmentRequest, RequestBody, ResponseBody,
};
use quorate_api::specification::{Definition, JobInstance, Specification, get_table_id};
use quorate_circuit::Program;
use quorate_files::{CounterpartyList, MemoryColumn};
use quorate_types::ids::PartyId;
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use serde::Deserialize;

use self::changes::AmendedJob;
use self::check::check_policies;
pub use self::check::{AmendmentCheck, PolicyRefusal};
use crate::client::Client;
use crate::client::reservation::{count_jobs, reserve_jobs, weaken_refusal};
use crate::definition::content::store_content;
use crate::definition::options::split_names;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::Exchange;
use crate::roster::chain::follow_chain;
use crate::state::job::{
    Job, download_job, download_job_without_list, download_stored_list, read_instance,
    read_schedule,
};

/// The options of `quorate job amend`. The series keeps what they omit.
#[derive(Clone, Debug, Default, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AmendmentOptions {
    /// The time after which an occurrence runs without further inputs.
    #[serde(with = "humantime_serde")]
    #[param(value_type = Option<String>)]
    pub deadline: Option<Duration>,
    /// Whether an occurrence stays open until its deadline, also after every bank has submitted.
    pub wait_for_deadline: Option<bool>,
    /// How long a late bank's input is carried forward.
    #[serde(with = "humantime_serde")]
    #[param(value_type = Option<String>)]
    pub max_input_age: Option<Duration>,
    /// An occurrence fails with fewer inputs.
    pub min_banks: Option<usize>,
    /// The members that get the result, separated by commas.
    #[serde(deserialize_with = "split_names")]
    #[param(value_type = Option<String>)]
    pub recipients: Vec<String>,
    /// The number of rows of a report.
    pub top: Option<usize>,
    /// Totals are rounded to a multiple of this amount; `0.01` makes them exact.
    pub round_to: Option<String>,
    /// The fewest banks with a nonzero net amount in a released row; `0` removes the rule. No input is carried
    /// across a change.
    pub min_holders: Option<usize>,
    /// Whether each party stores only a piece of the new inputs to a report.
    pub coded_inputs: Option<bool>,
    /// The TOML text of the `[[report]]` tables of a set. It needs the list.
    pub reports: Option<String>,
    /// The sheet of a workbook that has the counterparty list.
    pub sheet: Option<String>,
    /// The list file's own headings, as in `counterparty_id=LEI,name=Legal Name`.
    pub column: Option<String>,
}

/// A new counterparty list. Which columns are read depends on the reports of the series.
pub enum ListSource {
    /// The name and the content of a file.
    File(String, Bytes),
    /// A data frame.
    Columns(Vec<MemoryColumn>),
    /// A list without further columns.
    Rows(CounterpartyList),
}

/// Returns once a request has won a register, also if the series has these options. An earlier call that
/// timed out has proposed for that register or for a decided one, so it cannot take effect later.
pub(crate) async fn amend_series<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    changes: Arc<(AmendmentOptions, Option<ListSource>)>,
    deadline: Timestamp,
) -> Result<Job, ClientError> {
    let mut prepared: Option<(Job, AmendedJob)> = None;
    loop {
        let (party, register) = read_register(client, id, deadline).await?;
        let AmendmentRegister {
            job: mut instance,
            position,
            ..
        } = register;
        // Without a new definition the work is not repeated, so that a short period leaves time to propose.
        let (current, amended) = match prepared.take() {
            Some(pair) if pair.0.instance.definition == instance.definition => pair,
            _ => prepare_current_job(client, &changes, (party, &instance), deadline).await?,
        };
        let amendment = sign_amendment(client, &instance, &amended).map(|definition| {
            instance.definition = definition.clone();
            let tables = list_tables(&amended.program);
            AmendmentProposal { definition, tables }
        });
        let job_count = count_jobs(&amended.program);
        if job_count > count_jobs(&current.program) {
            reserve_jobs(client, (id, job_count), None, deadline).await?;
        }
        let register = (instance.get_id(), position);
        let has_won = loop {
            match propose_amendment(client, register.clone(), amendment.clone(), deadline).await {
                Err(ClientError::Refused(Refusal::ContentMissing)) => {
                    (store_content(client, &amended.content, deadline).await)
                        .map_err(|error| weaken_refusal("amending the series", error))?
                }
                outcome => break outcome?,
            }
        };
        if has_won {
            return Ok(Job {
                instance: Arc::new(instance),
                program: Arc::new(amended.program),
                counterparties: amended.counterparties,
                ..current
            });
        }
        prepared = Some((current, amended));
    }
}

/// Returns what the banks' policies say to the amendment that [`amend_series`] would make. It stores nothing.
pub(crate) async fn check_amendment<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    changes: Arc<(AmendmentOptions, Option<ListSource>)>,
    deadline: Timestamp,
) -> Result<AmendmentCheck, ClientError> {
    let (party, register) = read_register(client, id, deadline).await?;
    let mut instance = register.job;
    let current = download_job(client, party, instance.clone(), deadline).await?;
    let roster = Roster::clone(&client.roster);
    let amended = apply_changes(client, roster, &changes, (party, &current), deadline).await?;
    if let Some(definition) = sign_amendment(client, &instance, &amended) {
        instance.definition = definition;
    }
    check_policies(client, party, instance, amended, deadline).await
}

/// Returns the definition that gives `instance` the specification of `amended`, unless it has that.
fn sign_amendment<E: Environment>(
    client: &Client<E>,
    instance: &JobInstance,
    amended: &AmendedJob,
) -> Option<Signed<Definition>> {
    let old = &instance.definition.value;
    let occurrence =
        (instance.occurrence).filter(|_| amended.specification != old.specification)?;
    let definition = Definition {
        specification: Specification {
            origin: old.specification.build_next_origin(occurrence),
            has_signed_slots: true,
            ..amended.specification.clone()
        },
        created_at: old.created_at,
    };
    Some(Signed::new(
        &client.roster,
        &client.identity,
        client.member,
        definition,
    ))
}

/// Returns the latest register that a quorum names, and a party that knows its definition.
async fn read_register<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    deadline: Timestamp,
) -> Result<(PartyId, AmendmentRegister), ClientError> {
    let request = RequestBody::GetAmendmentRegister(id.clone());
    let mut exchange = Exchange::start_request(client, "reading the series", request, deadline);
    let mut answers = Vec::new();
    while answers.len() < client.get_quorum_size() {
        if let (party, ResponseBody::AmendmentRegister(register)) =
            exchange.receive_answer().await?
        {
            let (version, definition) = (register.roster_version, &register.job.definition);
            follow_chain(client, |roster| roster.get_version() >= version, deadline).await?;
            if definition.signer == client.member
                && definition.value.specification.id == *id
                && definition.verify_stored_signature(&client.roster).is_ok()
            {
                answers.push((party, *register));
            }
        }
    }
    (answers.into_iter().rev())
        .max_by_key(|(_, register)| (register.job.occurrence, register.position))
        .ok_or_else(|| exchange.build_timeout_error())
}

/// Returns the job `instance`, and the result of [`prepare_amendment`] for it. Restores its content if that is lost.
///
/// A manifest depends on all earlier lists, so it cannot always be rebuilt. The list of `changes` then replaces it.
async fn prepare_current_job<E: Environment>(
    client: &Client<E>,
    changes: &Arc<(AmendmentOptions, Option<ListSource>)>,
    (party, instance): (PartyId, &JobInstance),
    deadline: Timestamp,
) -> Result<(Job, AmendedJob), ClientError> {
    let prepare_job = |has_list: bool| async move {
        let current = match has_list {
            true => download_job(client, party, instance.clone(), deadline).await?,
            false => download_job_without_list(client, party, instance.clone(), deadline).await?,
        };
        let amended = prepare_amendment(client, changes, (party, &current), deadline).await?;
        Ok((current, amended))
    };
    match prepare_job(true).await {
        Err(ClientError::Refused(Refusal::ContentMissing)) => {}
        outcome => return outcome,
    }
    let is_restored = match restore_content(client, changes, instance, deadline).await {
        Err(ClientError::Refused(Refusal::ContentMissing)) if changes.1.is_some() => false,
        outcome => outcome.map(|()| true)?,
    };
    prepare_job(is_restored).await
}

/// Applies `changes` to `current`, and stores the content at a quorum, which may have lost it.
async fn prepare_amendment<E: Environment>(
    client: &Client<E>,
    changes: &Arc<(AmendmentOptions, Option<ListSource>)>,
    (party, current): (PartyId, &Job),
    deadline: Timestamp,
) -> Result<AmendedJob, ClientError> {
    let roster = Roster::clone(&client.roster);
    let amended = apply_changes(client, roster, changes, (party, current), deadline).await?;
    let is_unchanged = amended.specification == *current.instance.get_specification();
    match store_content(client, &amended.content, deadline).await {
        // The amendment is in effect, so its repetition needs no disk space.
        Err(ClientError::Refused(Refusal::Storage(_))) if is_unchanged => {}
        outcome => outcome?,
    }
    Ok(amended)
}

/// Stores the lost program or list of `instance`, if `changes` give it when they are applied to the
/// occurrence before its amendment, or to the definition that created the series.
async fn restore_content<E: Environment>(
    client: &Client<E>,
    changes: &Arc<(AmendmentOptions, Option<ListSource>)>,
    instance: &JobInstance,
    deadline: Timestamp,
) -> Result<(), ClientError> {
    let (id, lost) = (instance.get_id(), instance.get_specification());
    let first_occurrence = lost
        .get_amendment()
        .map_or(1, |amendment| amendment.first_occurrence);
    let mut bases = vec![read_schedule(client, &id, false, deadline).await];
    if first_occurrence > 1 {
        let previous_id = id.with_occurrence(Some(first_occurrence - 1));
        bases.push(read_instance(client, &previous_id, false, deadline).await);
    }
    for base in bases.into_iter().rev() {
        let rebuild_content = async {
            let (party, base) = base?;
            apply_changes(
                client,
                lost.find_roster(&client.roster)?,
                changes,
                (party, &download_job(client, party, base, deadline).await?),
                deadline,
            )
            .await
        };
        match rebuild_content.await {
            Ok(AmendedJob {
                specification,
                content,
                ..
            }) if (specification.program, specification.counterparties)
                == (lost.program, lost.counterparties) =>
            {
                return store_content(client, &content, deadline).await;
            }
            Err(error @ ClientError::Timeout { .. }) => return Err(error),
            _ => {}
        }
    }
    Err(Refusal::ContentMissing.into())
}

async fn apply_changes<E: Environment>(
    client: &Client<E>,
    roster: Roster,
    changes: &Arc<(AmendmentOptions, Option<ListSource>)>,
    (party, current): (PartyId, &Job),
    deadline: Timestamp,
) -> Result<AmendedJob, ClientError> {
    let stored_list = match current.instance.get_specification().counterparties {
        Some(list) if current.counterparties.is_some() => {
            Some(download_stored_list(client, &current.get_id(), list, party, deadline).await?)
        }
        _ => None,
    };
    let policy = client.policy.clone();
    let (changes, job) = (changes.clone(), current.clone());
    let build = move || {
        (changes.0).apply_to(
            &roster,
            &policy,
            (&job, stored_list.as_ref()),
            changes.1.as_ref(),
        )
    };
    client.environment.run_blocking(build).await
}

fn list_tables(program: &Program) -> Vec<ContentId> {
    match program {
        Program::ReportSet(set) => {
            Vec::from_iter(set.reports.iter().map(|report| get_table_id(report)))
        }
        _ => Vec::new(),
    }
}

/// Returns whether a quorum knows that the request has won the register at `position` of `job`.
async fn propose_amendment<E: Environment>(
    client: &Client<E>,
    (job, position): (JobId, u32),
    amendment: Option<AmendmentProposal>,
    deadline: Timestamp,
) -> Result<bool, ClientError> {
    let nonce = ChaCha20Rng::from_seed(client.environment.generate_seed()).random();
    let request = Box::new(AmendmentRequest { nonce, amendment });
    client.record_proposal()?;
    let request = RequestBody::AmendSeries {
        job,
        position,
        request,
    };
    let answers = Exchange::start_request(client, "amending the series", request, deadline)
        .collect_quorum(|_, answer| match answer {
            ResponseBody::Done => Some(true),
            ResponseBody::Superseded => Some(false),
            _ => None,
        })
        .await?;
    Ok(answers.into_iter().all(|(_, has_won)| has_won))
}
