//! Tests an amendment against the policies that the banks have signed with their newest inputs.

use std::sync::Arc;

use quorate_api::input_terms::ReportBounds;
use quorate_api::list_change::{ChangedRows, ListChange};
use quorate_api::plan::InputRecord;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::specification::{JobInstance, Specification, decode_table};
use quorate_api::stored_list::{EncodedList, StoredList};
use quorate_circuit::Program;
use quorate_types::ids::{BankId, PartyId};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use serde::Serialize;

use super::changes::AmendedJob;
use crate::client::{Client, get_bank_name};
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::Exchange;
use crate::state::job::download_stored_list;

/// What the banks' policies, as of their newest inputs, say to an amendment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct AmendmentCheck {
    /// The first occurrence that the amendment would apply to.
    pub job_id: String,
    /// The banks whose policies refuse it.
    pub refusals: Vec<PolicyRefusal>,
    /// The banks whose policies are unknown, because the series keeps no input with their terms.
    pub unchecked_banks: Vec<String>,
}

/// The first rule of a bank's policy that an amendment breaks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct PolicyRefusal {
    /// The bank.
    pub bank: String,
    /// Whether the bank could not submit either. Otherwise an occurrence fails only if it carries the input.
    pub refuses_new_inputs: bool,
    /// The rule.
    pub cause: String,
}

/// Checks `instance`, which has the specification of `amended`. `party` has the lists of the series.
pub(super) async fn check_policies<E: Environment>(
    client: &Client<E>,
    party: PartyId,
    instance: JobInstance,
    amended: AmendedJob,
    deadline: Timestamp,
) -> Result<AmendmentCheck, ClientError> {
    let (id, program) = (instance.get_id(), &amended.program);
    let has_groups = (amended.counterparties.as_ref()).is_some_and(|list| list.has_groups());
    let mut check = AmendmentCheck {
        job_id: id.to_string(),
        refusals: Vec::new(),
        unchecked_banks: Vec::new(),
    };
    let bank_count = client.roster.get_bank_count();
    let bounds = list_report_bounds(&client.roster, instance.get_specification(), &amended);
    let mut changes: Vec<(ChangedRows, Arc<ListChange>)> = Vec::new();
    for (bank, record) in read_newest_inputs(client, &instance, deadline).await? {
        let bank = get_bank_name(&client.roster, bank);
        if record.as_ref().is_none_or(|record| record.terms.is_none()) {
            check.unchecked_banks.push(bank.clone());
        }
        let Some(record) = record else { continue };
        let mut violation = (record.check_job(&client.roster, &instance, program, has_groups))
            .err()
            .map(|violation| violation.to_string());
        let refuses_new_inputs = violation.is_some();
        if !refuses_new_inputs && instance.can_carry_from(record.get_source_occurrence()) {
            let rows = record.find_changed_rows(&instance, program);
            if let Some(rows) = rows.filter(|rows| changes.iter().all(|(other, _)| other != rows)) {
                let old =
                    download_stored_list(client, &id, rows.rows[0].list, party, deadline).await?;
                let new = amended.content.list.clone();
                let compare_lists =
                    move || ListChange::compare_lists(rows, [old, index_list(new?)?]);
                let change = client.environment.run_blocking(compare_lists).await;
                let change =
                    change.ok_or_else(|| ClientError::InvalidCounterparties(id.clone()))?;
                changes.push((rows, Arc::new(change)));
            }
            let change = changes.iter().find(|(other, _)| Some(*other) == rows);
            let change = change.map(|(_, change)| &**change);
            violation = (record.check_use(&client.roster, &instance, program, change))
                .err()
                .map(|violation| violation.to_string())
                .or_else(|| {
                    let (name, _) = (bounds.iter())
                        .find(|(_, bounds)| !bounds.can_carry(&record, bank_count))?;
                    Some(format!(
                        "the input was not checked for groups as large as those of report {name:?}"
                    ))
                });
        }
        check.refusals.extend(violation.map(|cause| PolicyRefusal {
            bank,
            refuses_new_inputs,
            cause,
        }));
    }
    Ok(check)
}

/// Returns the name and the bounds of each report with large groups whose table the amendment builds.
fn list_report_bounds<'a>(
    roster: &Roster,
    specification: &'a Specification,
    amended: &'a AmendedJob,
) -> Vec<(&'a str, ReportBounds<'a>)> {
    let Program::ReportSet(set) = &amended.program else {
        return Vec::new();
    };
    ((0..).zip(&set.reports).zip(&amended.content.tables))
        .filter(|((_, report), _)| report.parameters.has_large_groups)
        .filter_map(|((index, report), table)| {
            let (program, _) = decode_table(roster, roster.get_bank_count(), report, table).ok()?;
            let bounds = ReportBounds::new(specification, program.get_report()?, Some(index));
            Some((report.name.as_str(), bounds))
        })
        .collect()
}

fn index_list(list: EncodedList) -> Option<StoredList> {
    StoredList::new(list.root, |id| {
        let mut chunks = list.new_chunks.iter().chain(&list.reused_chunks);
        Some(chunks.find(|(other, _)| *other == id)?.1.clone())
    })
}

/// Returns each supplier of `instance` with the newest input that any party of a quorum knows.
async fn read_newest_inputs<E: Environment>(
    client: &Client<E>,
    instance: &JobInstance,
    deadline: Timestamp,
) -> Result<Vec<(BankId, Option<InputRecord>)>, ClientError> {
    let specification = instance.get_specification();
    let request = RequestBody::GetNewestInputs(specification.id.clone());
    let answers = Exchange::start_request(client, "reading the banks' terms", request, deadline)
        .collect_quorum(|_, answer| match answer {
            ResponseBody::NewestInputs(records) => Some(records),
            _ => None,
        })
        .await?;
    let find_newest = |bank: BankId| {
        let mut records = Vec::from_iter(
            (answers.iter()).filter_map(|(_, records)| records.get(bank.to_index())?.as_ref()),
        );
        records.sort_by_key(|record| (record.get_source_occurrence(), record.committed_at));
        let is_signed = |record: &&InputRecord| {
            record.terms.as_ref().is_none_or(|terms| {
                client.roster.get_bank_member(bank) == Some(terms.signer)
                    && terms.verify_stored_signature(&client.roster).is_ok()
            })
        };
        (bank, records.into_iter().rev().find(is_signed).cloned())
    };
    Ok(specification.suppliers.iter().map(find_newest).collect())
}
