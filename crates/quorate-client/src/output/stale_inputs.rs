//! Describes the carried inputs of a result: their ages, and the rows that they lack.

use std::sync::Arc;

use quorate_api::list_change::{ChangedRows, ListChange};
use quorate_files::StaleInput;
use quorate_types::ids::{BankId, PartyId};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use crate::client::{Client, get_bank_name};
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::output::result::JobResult;
use crate::state::job::download_stored_list;
use crate::state::status::format_time;

/// Describes the input that `bank` saved at `saved_at`, in a job that became due at `due_at`.
pub(crate) fn describe_stale_input(
    roster: &Roster,
    bank: usize,
    saved_at: Timestamp,
    due_at: Timestamp,
) -> StaleInput {
    StaleInput {
        bank: get_bank_name(roster, BankId::from_index(bank)),
        saved_at: format_time(saved_at),
        age_seconds: (due_at - saved_at).as_secs(),
    }
}

/// Compares the list of each carried input of `result` with the job's, if they differ.
pub(crate) async fn add_list_changes<E: Environment>(
    client: &Client<E>,
    mut result: JobResult,
    deadline: Timestamp,
) -> Result<JobResult, ClientError> {
    let (job, certificate) = (&result.job, &result.certificate);
    let party = certificate
        .signatures
        .0
        .first()
        .map_or(PartyId(0), |(party, _)| *party);
    let mut changes: Vec<(ChangedRows, Arc<ListChange>)> = Vec::new();
    for (bank, record) in (0..).map(BankId).zip(&certificate.plan.inputs) {
        let Some(changed) = (record.as_ref())
            .and_then(|record| record.find_changed_rows(&job.instance, &job.program))
        else {
            continue;
        };
        let index = changes
            .iter()
            .position(|(other, _)| *other == changed)
            .unwrap_or(changes.len());
        if index == changes.len() {
            let (id, [old, new]) = (job.get_id(), changed.rows);
            let old = download_stored_list(client, &id, old.list, party, deadline).await?;
            let new = download_stored_list(client, &id, new.list, party, deadline).await?;
            let compare_lists = move || ListChange::compare_lists(changed, [old, new]);
            let change = client.environment.run_blocking(compare_lists).await;
            changes.push((
                changed,
                Arc::new(change.ok_or(ClientError::InvalidCounterparties(job.get_id()))?),
            ));
        }
        let name = get_bank_name(&client.roster, bank);
        result.list_changes.push((name, changes[index].1.clone()));
    }
    Ok(result)
}
