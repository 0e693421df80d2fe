//! Repeats a finished occurrence with one bank's input corrected.

use std::sync::Arc;
use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_api::request::JobState;
use quorate_api::specification::JobInstance;
use quorate_types::ids::{BankId, BankSet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use serde::Deserialize;

use crate::client::reservation::reserve_and_propose;
use crate::client::{Client, get_bank_names};
use crate::definition::creation::DEFAULT_DEADLINE;
use crate::definition::options::build_error;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::state::job::Job;
use crate::state::status::read_confirmed_status;

/// The options of `quorate job restate`.
#[derive(Clone, Debug, Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RestatementOptions {
    /// The ID of the new job.
    #[param(value_type = String)]
    pub new_id: JobId,
    /// The bank that corrects its input.
    pub bank: String,
    /// The time after which the job fails without that input. The default is `10m`.
    #[serde(default, with = "humantime_serde")]
    #[param(value_type = Option<String>)]
    pub deadline: Option<Duration>,
}

pub(crate) async fn restate_occurrence<E: Environment>(
    client: &Client<E>,
    source: &JobId,
    options: RestatementOptions,
    deadline: Timestamp,
) -> Result<Job, ClientError> {
    // The roster can get further banks during the requests below.
    let find_bank = |name: &String| {
        get_bank_names(&client.roster, 0..client.roster.get_bank_count())
            .iter()
            .position(|other| other == name)
            .map(BankId::from_index)
    };
    let read_bank = async {
        client.get_roster_status(deadline).await?;
        find_bank(&options.bank)
            .filter(|&bank| !client.roster.is_bank_removed(bank))
            .ok_or_else(|| {
                build_error(
                    "bank",
                    format!("{:?} is not a bank of the roster", options.bank),
                )
            })
    };
    // Parties without a quorum answer only the status, so its timeout counts those that run.
    let (status, bank, job) = tokio::try_join!(
        biased;
        read_confirmed_status(client, source, deadline),
        read_bank,
        client.get_job(source, deadline)
    )?;
    if job.instance.definition.signer != client.member {
        return Err(Refusal::NotCreator(source.clone()).into());
    }
    if source.get_occurrence().is_none() || status.state != JobState::Finished {
        return Err(Refusal::NotRestatable(source.clone()).into());
    }
    let included_banks =
        (status.submitted_banks.iter().chain(&status.stale_banks)).filter_map(find_bank);
    let duration = options.deadline.unwrap_or(DEFAULT_DEADLINE);
    let included_banks: BankSet = included_banks.collect();
    let build_specification = |roster: &Roster| {
        (job.instance).build_restatement(
            roster,
            options.new_id.clone(),
            bank,
            included_banks.clone(),
            duration,
        )
    };
    let removed_banks = included_banks
        .iter()
        .filter(|&bank| client.roster.is_bank_removed(bank));
    if let removed_names @ [_, ..] =
        &get_bank_names(&client.roster, removed_banks.map(BankId::to_index))[..]
    {
        return Err(Refusal::RemovedBanks(removed_names.to_vec()).into());
    }
    let specification = build_specification(&client.roster);
    let upload = std::future::ready(Ok(()));
    let proposal = reserve_and_propose(client, &specification, &job.program, upload, deadline);
    let definition = (proposal.await?)
        .filter(|decided| {
            let decided = &decided.value.specification;
            (decided.find_roster(&client.roster))
                .is_ok_and(|roster| decided.is_repeated_by(&build_specification(&roster)))
        })
        .ok_or(Refusal::ConflictingJob(specification.id))?;
    let instance = Arc::new(JobInstance {
        definition,
        occurrence: None,
    });
    Ok(Job { instance, ..job })
}
