//! Checks a bank's amounts against the limits of a report, before anything is sent.
//!
//! The tables that are downloaded and the bounds that are signed do not depend on the amounts.

use std::sync::Arc;

use quorate_api::input_terms::{AmountBounds, GroupBounds};
use quorate_api::specification::get_table_id;
use quorate_circuit::Program;
use quorate_circuit::report::{
    ReportMapping, ReportSet, RowMap, SetReport, can_outgrow_tables, compute_gross_limit,
};
use quorate_files::format_amount;
use quorate_types::ids::PartyId;
use quorate_types::time::Timestamp;
use zeroize::Zeroizing;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::programs::report::{find_amount_limit, has_groups};
use crate::roster::chain::follow_chain;
use crate::state::job::{Job, download_through_cache};

type Amounts = Arc<Zeroizing<Vec<i64>>>;

/// Refuses `amounts` that could overflow a total of `job`, which has `slot_count` slots according to a party.
/// Returns the checks that they have passed, unless the job runs a user's program.
pub(crate) async fn check_bounds<E: Environment>(
    client: &Client<E>,
    job: &Job,
    amounts: Amounts,
    slot_count: usize,
    deadline: Timestamp,
) -> Result<Option<AmountBounds>, ClientError> {
    if job.get_custom_program().is_some() {
        return Ok(None);
    }
    // Only the chain proves that banks were added.
    if has_groups(&job.program)
        || find_amount_limit(&job.program, slot_count) < job.get_amount_limit()
    {
        follow_chain(
            client,
            |roster| roster.get_bank_count() >= slot_count,
            deadline,
        )
        .await?;
    }
    let job = Job {
        bank_count: job.bank_count.max(client.roster.get_bank_count()),
        ..job.clone()
    };
    let groups = match &*job.program {
        Program::ReportSet(set) => check_set(client, &job, set, amounts.clone(), deadline).await,
        _ => Ok(None),
    };
    if client.upload_builder.is_none() {
        job.check_amounts(&amounts)?;
    }
    let groups = groups?;
    Ok(Some(AmountBounds {
        amount_limit: job.get_amount_limit().unsigned_abs(),
        groups,
    }))
}

/// Checks the groups of each report of `set` that needs it. Returns `None` if no report does.
async fn check_set<E: Environment>(
    client: &Client<E>,
    job: &Job,
    set: &ReportSet,
    amounts: Amounts,
    deadline: Timestamp,
) -> Result<Option<GroupBounds>, ClientError> {
    let (bank_count, is_floored) = (job.bank_count, set.is_floored);
    let first_count = (client.roster.get_ancestor(0)).map_or(0, |roster| roster.get_bank_count());
    let may_be_outgrown = can_outgrow_tables(first_count, bank_count);
    let party = (client.roster.get_party(client.member)).unwrap_or(PartyId(0));
    let mut outcomes = Vec::new();
    for (index, report) in (0..).zip(&set.reports) {
        if !(report.parameters.has_large_groups || may_be_outgrown && report.group_column.is_some())
        {
            continue;
        }
        let id = job.get_id().with_report(Some(index));
        let table =
            download_through_cache(client, &id, get_table_id(report), party, deadline).await?;
        let (job, report, amounts) = (job.clone(), report.clone(), amounts.clone());
        let check = move || check_groups(&job, &report, &table, &amounts, is_floored);
        outcomes.push((index, client.environment.run_blocking(check).await));
    }
    // A refusal before the last download would show the serving party which report it concerns.
    let mut report_mask = 0;
    for (index, outcome) in outcomes {
        report_mask |= u64::from(outcome?) << index;
    }
    if report_mask != 0 && job.instance.occurrence.is_some() {
        check_gross_amounts(&amounts, is_floored, compute_gross_limit(bank_count))?;
    }
    Ok((report_mask != 0).then(|| GroupBounds {
        bank_count,
        program: job.instance.get_specification().program.digest,
        report_mask,
    }))
}

/// Checks the net amount of each group in the `table` of `report`. Returns false if the report needs no check.
fn check_groups(
    job: &Job,
    report: &SetReport,
    table: &[u8],
    amounts: &[i64],
    is_floored: bool,
) -> Result<bool, ClientError> {
    let (mapping, labels) = postcard::from_bytes::<(ReportMapping, Vec<(&str, &str)>)>(table)
        .ok()
        .filter(|(mapping, _)| report.attach_mapping(mapping.clone()).is_ok())
        .ok_or_else(|| ClientError::InvalidCounterparties(job.get_id()))?;
    if !report.parameters.has_large_groups && !mapping.is_outgrown(job.bank_count) {
        return Ok(false);
    }
    let limit = mapping.compute_group_limit(job.bank_count);
    match find_excessive_group(&mapping.rows, amounts, is_floored, limit) {
        Some(index) => Err(ClientError::InvalidInput(format!(
            "the net amount of group {:?} in report {:?} is not below {} in absolute value",
            labels.get(index).map_or("", |label| label.0),
            report.name,
            format_amount(limit as i128)
        ))),
        None => Ok(true),
    }
}

/// Returns 0 or 1 if the positive or the negative amounts add up to `limit`. No grouping has larger net amounts.
pub(crate) fn find_excessive_sign(amounts: &[i64], is_floored: bool, limit: u128) -> Option<usize> {
    let mut totals = Zeroizing::new([0; 2]);
    for &amount in amounts.iter().filter(|&&amount| amount > 0 || !is_floored) {
        totals[usize::from(amount < 0)] += u128::from(amount.unsigned_abs());
    }
    totals.iter().position(|&total| total >= limit)
}

fn check_gross_amounts(amounts: &[i64], is_floored: bool, limit: u128) -> Result<(), ClientError> {
    match find_excessive_sign(amounts, is_floored, limit) {
        Some(index) => Err(ClientError::InvalidInput(format!(
            "the sum of the {} net amounts is not below {} in absolute value, which a series with large \
             groups requires because an amendment can regroup a carried input",
            ["positive", "negative"][index],
            format_amount(limit as i128)
        ))),
        None => Ok(()),
    }
}

/// Returns the first output row of `groups` whose net amount is not below `limit` in absolute value.
fn find_excessive_group(
    groups: &RowMap,
    amounts: &[i64],
    is_floored: bool,
    limit: u128,
) -> Option<usize> {
    let mut totals = Zeroizing::new(vec![0i128; groups.get_output_row_count()]);
    for (source, target) in groups.iter_pairs() {
        let amount = (amounts.get(source)).filter(|&&amount| amount > 0 || !is_floored);
        totals[target] += amount.map_or(0, |&amount| i128::from(amount));
    }
    (totals.iter()).position(|total| total.unsigned_abs() >= limit)
}
