//! The report as an integer program: a local sum and an oblivious radix select.
//!
//! If the recipient may order the rows itself, the view has one element per counterparty: its
//! total plus [`SELECTED_BIAS`] if it is selected, and zero otherwise. If the parties order them,
//! the view has the ranks, the indices and (except in the ranks view) the totals in rounding units
//! of the selected rows, each in the order of the indices.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use quorate_math::Field;

use super::output::ReportRow;
use super::parameters::{AMOUNT_LIMIT_HUNDREDTHS, ReportParameters, ReportView};
use crate::integer::decode_integers;
use crate::planner::{Planner, StagePlan, Vector};
use crate::stage::InputId;
use crate::{ProgramContext, ProgramError};

/// Exceeds the absolute value of any total, so that a selected row is never zero.
const SELECTED_BIAS: i64 = 1 << 59;

/// The most inputs that one task adds, which bounds how many a stage holds at once.
const MAX_SUMMAND_COUNT: usize = 8;

pub(super) fn plan_stages(
    parameters: &ReportParameters,
    context: &ProgramContext,
) -> Result<StagePlan, ProgramError> {
    context.validate_banks()?;
    let mut planner = Planner::new(Field::Prime);
    let totals = sum_amounts(
        &mut planner,
        &context.included_banks,
        parameters.counterparty_count,
    );
    let bank_count = context.included_banks.len() as i64;
    let range = [parameters.get_least_amount(), AMOUNT_LIMIT_HUNDREDTHS - 1]
        .map(|amount| amount * bank_count);
    let row_count = parameters.get_result_row_count();
    if !parameters.is_sorted_by_parties() {
        let is_selected = planner.mark_largest(totals, range, row_count);
        let biased_totals = planner.combine_vectors(&[(1, totals)], SELECTED_BIAS);
        let view = planner.multiply_vectors(is_selected, biased_totals);
        return Ok(StagePlan::new(planner, vec![vec![view]]));
    }
    let ranking = planner.rank_largest(totals, range, row_count);
    let unit = parameters.rounding_unit_hundredths as i64;
    let shifted_totals = planner.combine_vectors(&[(1, ranking.values)], unit / 2);
    let rounded_totals =
        planner.divide_vector(shifted_totals, range.map(|total| total + unit / 2), unit);
    let mut views = vec![vec![ranking.ranks, ranking.indices, rounded_totals]];
    views.extend(
        parameters
            .has_ranks_view
            .then(|| vec![ranking.ranks, ranking.indices]),
    );
    Ok(StagePlan::new(planner, views))
}

pub(super) fn decode_rows(
    parameters: &ReportParameters,
    view: ReportView,
    elements: &[u8],
) -> Option<Vec<ReportRow>> {
    let integers = decode_integers(elements)?;
    let rows = match parameters.is_sorted_by_parties() {
        true => decode_ranked_rows(parameters, view, &integers)?,
        false => decode_marked_rows(parameters, &integers)?,
    };
    (rows.len() == parameters.get_result_row_count()).then_some(rows)
}

fn decode_marked_rows(parameters: &ReportParameters, integers: &[i64]) -> Option<Vec<ReportRow>> {
    let selected = integers
        .iter()
        .enumerate()
        .filter(|&(_, &value)| value != 0);
    let mut rows: Vec<_> = selected
        .map(|(counterparty_index, value)| ReportRow {
            counterparty_index,
            total_hundredths: Some(value - SELECTED_BIAS),
        })
        .collect();
    rows.sort_by_key(|row| Reverse(row.total_hundredths));
    (integers.len() == parameters.counterparty_count).then_some(rows)
}

fn decode_ranked_rows(
    parameters: &ReportParameters,
    view: ReportView,
    integers: &[i64],
) -> Option<Vec<ReportRow>> {
    let row_count = parameters.get_result_row_count();
    let has_totals = view == ReportView::Totals;
    if integers.len() != (2 + usize::from(has_totals)) * row_count {
        return None;
    }
    let (mut rows, mut indices) = (vec![None; row_count], BTreeSet::new());
    for entry in 0..row_count {
        let read_index = |column: usize| usize::try_from(integers[column * row_count + entry]).ok();
        let counterparty_index = read_index(1)
            .filter(|&index| index < parameters.counterparty_count && indices.insert(index))?;
        let total_hundredths = match integers.get(2 * row_count + entry) {
            Some(total) => Some(total.checked_mul(parameters.rounding_unit_hundredths as i64)?),
            None => None,
        };
        *rows.get_mut(read_index(0)?)? = Some(ReportRow {
            counterparty_index,
            total_hundredths,
        });
    }
    rows.into_iter().collect()
}

fn sum_amounts(planner: &mut Planner, banks: &[usize], length: usize) -> Vector {
    let mut totals = planner.create_constant(0, length);
    for group in banks.chunks(MAX_SUMMAND_COUNT) {
        let mut summands = vec![(1, totals)];
        for &bank in group {
            let source = InputId::from_bank(bank, 0);
            summands.push((
                1,
                planner.add_source(length, false, move |builder, _| {
                    builder.read_input(source, 0, length)
                }),
            ));
        }
        totals = planner.combine_vectors(&summands, 0);
    }
    totals
}
