//! Changes a series from its next occurrence on.

mod changes;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_api::request::{AmendmentProposal, RequestBody, ResponseBody};
use quorate_api::specification::{Definition, JobInstance, get_table_id};
use quorate_circuit::Program;
use quorate_files::{CounterpartyList, MemoryColumn};
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use serde::Deserialize;

use crate::client::Client;
use crate::creation::await_completion;
use crate::environment::Environment;
use crate::error::ClientError;
use crate::exchange::Exchange;
use crate::job::{Job, accept_occurrence, download_job, read_schedule};
use crate::options::split_names;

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

pub(crate) async fn amend_series<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    options: AmendmentOptions,
    list: Option<ListSource>,
    deadline: Timestamp,
) -> Result<Job, ClientError> {
    let (_, mut instance) = read_schedule(client, id, true, deadline).await?;
    if instance.definition.signer != client.member {
        return Err(Refusal::NotCreator(id.clone()).into());
    }
    let mut occurrence = (instance
        .occurrence
        .filter(|_| id.get_occurrence().is_none()))
    .ok_or_else(|| Refusal::NotSeries(id.clone()))?;
    occurrence +=
        u32::from(instance.get_amendment_deadline() <= Some(client.environment.get_wall_time()));
    let changes = Arc::new((options, list));
    loop {
        instance.occurrence = Some(occurrence);
        let current = read_latest_amendment(client, instance.clone(), deadline).await?;
        let (roster, policy, creator) =
            (client.roster.clone(), client.policy.clone(), client.member);
        let (changes, job) = (changes.clone(), current.clone());
        let build = move || (changes.0).apply_to(&roster, &policy, &job, changes.1.as_ref());
        let changes::AmendedJob {
            mut specification,
            program,
            counterparties,
            blobs,
        } = client.environment.run_blocking(build).await?;
        let old = &current.instance.definition.value;
        if specification == old.specification {
            return Ok(current);
        }
        specification.origin = old.specification.build_next_origin(occurrence);
        let created_at = old.created_at;
        instance.definition = Signed::new(
            &client.identity,
            creator,
            Definition {
                specification,
                created_at,
            },
        );
        await_completion(
            client,
            "storing the job's content",
            RequestBody::StoreContent(blobs),
            deadline,
        )
        .await?;
        match propose_amendment(client, &instance, &program, deadline).await? {
            Some(decided) if decided == instance.definition => {
                let (instance, program) = (Arc::new(instance), Arc::new(program));
                return Ok(Job {
                    instance,
                    program,
                    counterparties,
                    ..current
                });
            }
            Some(_) => {}
            None => occurrence += 1,
        }
    }
}

/// Returns the occurrence `instance` under every amendment that has succeeded.
async fn read_latest_amendment<E: Environment>(
    client: &Client<E>,
    instance: JobInstance,
    deadline: Timestamp,
) -> Result<Job, ClientError> {
    let request = RequestBody::GetOccurrence {
        job: instance.get_id(),
        requires_final: false,
    };
    let mut exchange = Exchange::start_request(client, "reading the series", request, deadline);
    let answers = exchange
        .collect_quorum(|_, answer| accept_occurrence(client, &instance, answer))
        .await?;
    let (party, latest) = (answers.into_iter().rev())
        .max_by_key(|(_, instance)| instance.get_specification().get_amendment_number())
        .ok_or_else(|| exchange.build_timeout_error())?;
    download_job(client, party, latest, deadline).await
}

/// Returns the definition that the occurrence then has, or `None` if it can no longer be amended.
async fn propose_amendment<E: Environment>(
    client: &Client<E>,
    instance: &JobInstance,
    program: &Program,
    deadline: Timestamp,
) -> Result<Option<Signed<Definition>>, ClientError> {
    let tables = match program {
        Program::ReportSet(set) => set
            .reports
            .iter()
            .map(|report| get_table_id(report))
            .collect(),
        _ => Vec::new(),
    };
    let definition = instance.definition.clone();
    let request = RequestBody::AmendSeries(Box::new(AmendmentProposal { definition, tables }));
    let mut answers = Exchange::start_request(client, "amending the series", request, deadline)
        .collect_quorum(|_, answer| match answer {
            ResponseBody::Superseded => Some(None),
            answer => accept_occurrence(client, instance, answer).map(Some),
        })
        .await?;
    Ok(answers
        .pop()
        .and_then(|(_, decided)| Some(decided?.definition)))
}
