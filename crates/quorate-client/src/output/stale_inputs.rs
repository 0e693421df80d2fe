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
/// The age of a late input counts from `missed_at`.
pub(crate) fn describe_stale_input(
    roster: &Roster,
    bank: usize,
    (saved_at, missed_at): (Timestamp, Option<Timestamp>),
    due_at: Timestamp,
) -> StaleInput {
    StaleInput {
        bank: get_bank_name(roster, BankId::from_index(bank)),
        saved_at: format_time(saved_at),
        age_seconds: (due_at - missed_at.unwrap_or(saved_at)).as_secs(),
        missing_row_count: None,
    }
}

/// Finds the rows of the job that each carried or late input of `result` lacks.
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
    let mut changes: Vec<(ChangedRows, ListChange, Arc<[bool]>)> = Vec::new();
    for (bank, record) in (0..).map(BankId).zip(&certificate.plan.inputs) {
        let Some(record) = record else { continue };
        let name = get_bank_name(&client.roster, bank);
        let flags = result.skip_flags[bank.to_index()].unwrap_or_default();
        let late_terms = (record.get_terms().and_then(|terms| terms.late.as_ref()))
            .filter(|terms| terms.has_missing_rows() && !flags.exceeds_missed_list);
        let Some(changed) = record.find_changed_rows(&job.instance, &job.program) else {
            if let Some((terms, list)) = late_terms.zip(job.counterparties.as_ref()) {
                let rows = 0..list.iter_counterparties().count();
                let is_mismatched = rows.map(|row| terms.is_row_missing(row)).collect();
                result.list_changes.push((name, is_mismatched));
            }
            continue;
        };
        let index = changes
            .iter()
            .position(|(other, ..)| *other == changed)
            .unwrap_or(changes.len());
        if index == changes.len() {
            let (id, [old, new]) = (job.get_id(), changed.rows);
            let old = download_stored_list(client, &id, old.list, party, deadline).await?;
            let new = download_stored_list(client, &id, new.list, party, deadline).await?;
            let compare_lists = move || ListChange::compare_lists(changed, [old, new]);
            let change = client.environment.run_blocking(compare_lists).await;
            let change = change.ok_or(ClientError::InvalidCounterparties(job.get_id()))?;
            let is_mismatched = change.is_mismatched.as_slice().into();
            changes.push((changed, change, is_mismatched));
        }
        let (_, change, is_mismatched) = &changes[index];
        let mut is_mismatched = is_mismatched.clone();
        if let Some(terms) = late_terms {
            let flags = Arc::make_mut(&mut is_mismatched);
            for (source, target) in change.map.iter_pairs() {
                flags[target] |= terms.is_row_missing(source);
            }
        }
        result.list_changes.push((name, is_mismatched));
    }
    Ok(result)
}
