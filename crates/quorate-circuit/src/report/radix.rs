//! The report as an integer program: a local sum and an oblivious radix select.
//!
//! If the recipient may order the rows itself, the view has one element per counterparty: its
//! total plus [`SELECTED_BIAS`] if it is selected, and zero otherwise. If the parties order them,
//! the view has the ranks, the indices and (except in the ranks view) the totals in rounding units
//! of the selected rows, each in the order of the indices. With limits, a total is the excess, which is
//! raised to zero before the selection, and the ranks view has whether it is positive. With an overflow
//! check, one more element ends each view: whether any total is outside its range.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use quorate_math::Field;

use super::bounds::MAX_MAGNITUDE;
use super::input::{list_read_banks, read_amounts};
use super::mapping::ReportMapping;
use super::output::ReportRow;
use super::parameters::{AMOUNT_LIMIT_HUNDREDTHS, ReportParameters, ReportView};
use crate::integer::{MAX_DIFFERENCE, decode_integers};
use crate::planner::{Planner, StagePlan, TaskCost, Vector};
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
        &list_read_banks(context),
        parameters.get_input_row_count(),
    );
    let bank_count = context.included_banks.len() as i64;
    let range = [parameters.get_least_amount(), AMOUNT_LIMIT_HUNDREDTHS - 1]
        .map(|amount| (amount * bank_count).clamp(-(MAX_MAGNITUDE as i64), MAX_MAGNITUDE as i64));
    let (totals, range) = match &parameters.mapping {
        Some(mapping) => map_totals(&mut planner, mapping, totals),
        None => (totals, range),
    };
    let mut views = plan_views(&mut planner, parameters, totals, range);
    if parameters.has_comparisons() {
        // The unread operand schedules the check after the selection, whose first stage is the largest.
        let (operands, cost) = ([totals, views[0][0]], TaskCost::default());
        let totals = planner.add_task(&operands, &[totals.length], cost, |_, nodes| vec![nodes[0]]);
        let has_overflow = planner.test_any_outside(totals[0], range);
        views.iter_mut().for_each(|view| view.push(has_overflow));
    }
    Ok(StagePlan::new(planner, views))
}

/// Returns the vectors of each view, for mapped `totals` within `range`.
fn plan_views(
    planner: &mut Planner,
    parameters: &ReportParameters,
    mut totals: Vector,
    mut range: [i64; 2],
) -> Vec<Vec<Vector>> {
    if parameters.get_limits().is_some() {
        let is_above = test_positive(planner, totals, range[1]);
        let reshared = planner.reshare_vector(totals);
        (totals, range[0]) = (planner.multiply_vectors(is_above, reshared), 0);
    }
    let row_count = parameters.get_result_row_count();
    if !parameters.is_sorted_by_parties() {
        let is_selected = planner.mark_largest(totals, range, row_count);
        let biased_totals = planner.combine_vectors(&[(1, totals)], SELECTED_BIAS);
        let view = planner.multiply_vectors(is_selected, biased_totals);
        return vec![vec![view]];
    }
    let compares_signs = range[1].abs_diff(range[0]) > MAX_DIFFERENCE;
    let ranking = planner.rank_largest(totals, range, row_count, compares_signs);
    let unit = parameters.rounding_unit_hundredths as i64;
    let shifted_totals = planner.combine_vectors(&[(1, ranking.values)], unit / 2);
    let rounded_totals =
        planner.divide_vector(shifted_totals, range.map(|total| total + unit / 2), unit);
    let mut views = vec![vec![ranking.ranks, ranking.indices, rounded_totals]];
    if parameters.has_ranks_view {
        let flags = parameters
            .get_limits()
            .map(|_| test_positive(planner, ranking.values, range[1]));
        views.push(
            [ranking.ranks, ranking.indices]
                .into_iter()
                .chain(flags)
                .collect(),
        );
    }
    views
}

/// Returns the mapped `totals` minus the limits, and their range.
fn map_totals(
    planner: &mut Planner,
    mapping: &Arc<ReportMapping>,
    totals: Vector,
) -> (Vector, [i64; 2]) {
    let (magnitude, shared) = (mapping.compute_max_magnitude() as i64, mapping.clone());
    let values = planner.add_view(
        &[totals],
        mapping.rows.get_output_row_count(),
        move |builder, nodes| shared.map_totals(builder, nodes[0]),
    );
    (values, [-magnitude, magnitude])
}

fn test_positive(planner: &mut Planner, values: Vector, magnitude: i64) -> Vector {
    let decremented = planner.combine_vectors(&[(1, values)], -1);
    planner.test_non_negative(decremented, magnitude as u64)
}

pub(super) fn decode_rows(
    parameters: &ReportParameters,
    view: ReportView,
    elements: &[u8],
) -> Result<Vec<ReportRow>, ProgramError> {
    let integers = decode_integers(elements).ok_or(ProgramError::MalformedOutput)?;
    let has_totals = view == ReportView::Totals || parameters.get_limits().is_some();
    let length = match parameters.is_sorted_by_parties() {
        true => (2 + usize::from(has_totals)) * parameters.get_result_row_count(),
        false => parameters.counterparty_count,
    };
    let integers = match integers.split_at_checked(length) {
        Some((integers, [] | [0])) => integers,
        Some((_, [1])) => return Err(ProgramError::Overflow),
        _ => return Err(ProgramError::MalformedOutput),
    };
    let rows = match parameters.is_sorted_by_parties() {
        true => decode_ranked_rows(parameters, integers),
        false => Some(decode_marked_rows(parameters, integers)),
    };
    let mut rows = (rows.filter(|rows| rows.len() == parameters.get_result_row_count()))
        .ok_or(ProgramError::MalformedOutput)?;
    rows.retain(|row| parameters.get_limits().is_none() || row.total_hundredths > Some(0));
    if view == ReportView::Ranks {
        rows.iter_mut().for_each(|row| row.total_hundredths = None);
    }
    Ok(rows)
}

fn decode_marked_rows(parameters: &ReportParameters, integers: &[i64]) -> Vec<ReportRow> {
    let selected = integers
        .iter()
        .enumerate()
        .filter(|&(_, &value)| value != 0 || parameters.has_all_rows());
    let mut rows: Vec<_> = selected
        .map(|(counterparty_index, value)| ReportRow {
            counterparty_index,
            total_hundredths: Some(value - SELECTED_BIAS),
        })
        .collect();
    rows.sort_by_key(|row| Reverse(row.total_hundredths));
    rows
}

fn decode_ranked_rows(parameters: &ReportParameters, integers: &[i64]) -> Option<Vec<ReportRow>> {
    let row_count = parameters.get_result_row_count();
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
            summands.push((
                1,
                planner.add_source(length, false, move |builder, context| {
                    read_amounts(builder, context, bank, 0..length)
                }),
            ));
        }
        totals = planner.combine_vectors(&summands, 0);
    }
    totals
}
