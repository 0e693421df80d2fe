//! Attributes the changes between two reports to an amendment, from their rows and public definitions.

use foldhash::{HashMap, HashSet};
use quorate_circuit::report::{ReportParameters, RowMap, normalize_id};
use serde::Serialize;

use crate::counterparties::CounterpartyList;
use crate::report::{Report, ReportRow};

/// The part of an amendment that affects a row.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    derive_more::Display,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum ChangeCause {
    /// One of its counterparties is in only one of the lists.
    AmendedList,
    /// One of its counterparties matches `where` in only one of the reports.
    AmendedFilter,
    /// One of its counterparties belongs to another row in one of the reports.
    AmendedGroups,
    /// Its rank is beyond the `top` of one of the reports.
    AmendedTop,
    /// Its limit differs.
    AmendedLimit,
    /// Another rounding unit explains the difference of its totals.
    AmendedRounding,
    /// Rows above it that the amendment adds, removes or redefines explain its rank.
    AmendedOtherRows,
    /// The rule that admits or orders the rows differs, and the row has no other total.
    AmendedRanking,
}

/// The rows that a report ranks.
pub struct ReportScope<'a> {
    /// The counterparties of its job.
    pub list: &'a CounterpartyList,
    /// The row of each counterparty.
    pub rows: RowMap,
    /// The ID and the name of each row, or nothing if the rows are counterparties.
    pub group_labels: Vec<(String, String)>,
    /// The `top`, the limits and the rounding unit.
    pub parameters: &'a ReportParameters,
}

/// How an amendment affects one row.
#[derive(Clone, Copy, Debug)]
pub(super) struct Attribution {
    pub(super) cause: ChangeCause,
    /// Whether the definition of one report excludes the row, so that it is no entry or exit.
    pub(super) is_excluded: bool,
}

/// The definition of a row. All IDs in this module are normalized.
#[derive(Default, PartialEq)]
struct RowDefinition {
    member_ids: HashSet<String>,
    limit: Option<i64>,
}

/// A report with the definitions of the rows that it or the other report has released.
struct IndexedReport<'a> {
    report: &'a Report,
    scope: &'a ReportScope<'a>,
    definitions: HashMap<String, RowDefinition>,
}

impl<'a> IndexedReport<'a> {
    fn new(report: &'a Report, scope: &'a ReportScope<'a>, row_ids: &HashSet<String>) -> Self {
        let mut definitions = HashMap::<_, RowDefinition>::default();
        for (source, target) in scope.rows.iter_pairs() {
            let member_id = scope.list.get_counterparty(source).id;
            let row_id = normalize_id(
                scope
                    .group_labels
                    .get(target)
                    .map_or(member_id, |(id, _)| id),
            );
            if row_ids.contains(&*row_id) {
                let definition = definitions.entry(row_id.into_owned()).or_default();
                definition
                    .member_ids
                    .insert(normalize_id(member_id).into_owned());
                definition.limit = scope.parameters.get_limits().map(|limits| limits[target]);
            }
        }
        Self {
            report,
            scope,
            definitions,
        }
    }

    /// Returns, for each row of `other` with a member that the same row lacks here, why it does.
    fn explain_missing_members<'b>(&self, other: &'b Self) -> HashMap<&'b str, ChangeCause> {
        let mut members = HashMap::default();
        for (row_id, definition) in &other.definitions {
            let own_ids = self.definitions.get(row_id).map(|own| &own.member_ids);
            let missing_ids = (definition.member_ids.iter())
                .filter(|id| own_ids.is_none_or(|ids| !ids.contains(*id)));
            members.extend(
                missing_ids.map(|id| (id.as_str(), (row_id.as_str(), ChangeCause::AmendedList))),
            );
        }
        let mut pairs = self.scope.rows.iter_pairs().peekable();
        for (index, counterparty) in self.scope.list.iter_counterparties().enumerate() {
            let has_row = pairs.next_if(|&(source, _)| source == index).is_some();
            if let Some((_, cause)) = members.get_mut(&*normalize_id(counterparty.id)) {
                *cause = if has_row {
                    ChangeCause::AmendedGroups
                } else {
                    ChangeCause::AmendedFilter
                };
            }
        }
        let mut causes = HashMap::default();
        for (row_id, cause) in members.into_values() {
            let row_cause = causes.entry(row_id).or_insert(cause);
            *row_cause = cause.min(*row_cause);
        }
        causes
    }

    /// Returns the ranks of the released rows that `other` defines differently or not at all, in ascending order.
    fn list_amended_ranks(&self, other: &Self) -> Vec<usize> {
        let is_amended = |id: &str| self.definitions.get(id) != other.definitions.get(id);
        (self.report.rows.iter())
            .filter(|row| is_amended(&normalize_id(&row.counterparty_id)))
            .map(|row| row.rank)
            .collect()
    }
}

/// Returns how the difference of the `scopes` affects the rows of their `reports`, by normalized ID.
/// The order of the two reports does not matter.
pub(super) fn attribute_changes(
    reports: [&Report; 2],
    scopes: &[ReportScope<'_>; 2],
) -> HashMap<String, Attribution> {
    let mut row_pairs = HashMap::<String, [Option<&ReportRow>; 2]>::default();
    for (side, report) in reports.iter().enumerate() {
        for row in &report.rows {
            let id = normalize_id(&row.counterparty_id).into_owned();
            row_pairs.entry(id).or_default()[side] = Some(row);
        }
    }
    let row_ids = HashSet::from_iter(row_pairs.keys().cloned());
    let indexed = [0, 1].map(|side| IndexedReport::new(reports[side], &scopes[side], &row_ids));
    let member_causes =
        [0, 1].map(|side| indexed[side].explain_missing_members(&indexed[1 - side]));
    let ranks = RankComparison {
        reports,
        parameters: scopes.each_ref().map(|scope| scope.parameters),
        amended_ranks: [0, 1].map(|side| indexed[side].list_amended_ranks(&indexed[1 - side])),
    };
    let attribute_row = |(id, rows): (String, _)| {
        let definitions = indexed.each_ref().map(|report| report.definitions.get(&id));
        let member_cause = member_causes
            .iter()
            .filter_map(|causes| causes.get(&*id).copied())
            .min();
        let attribution = if let [Some(first), Some(second)] = definitions {
            let limit_cause = (first.limit != second.limit).then_some(ChangeCause::AmendedLimit);
            let cause = member_cause
                .or(limit_cause)
                .or_else(|| ranks.find_cause(rows))?;
            Attribution {
                cause,
                is_excluded: cause == ChangeCause::AmendedTop,
            }
        } else {
            Attribution {
                cause: member_cause?,
                is_excluded: true,
            }
        };
        Some((id, attribution))
    };
    row_pairs.into_iter().filter_map(attribute_row).collect()
}

/// Compares the rows that have the same definition in both reports.
struct RankComparison<'a> {
    reports: [&'a Report; 2],
    parameters: [&'a ReportParameters; 2],
    /// See [`IndexedReport::list_amended_ranks`].
    amended_ranks: [Vec<usize>; 2],
}

impl RankComparison<'_> {
    /// Returns a cause only if unchanged amounts would give this change of the `rows` too.
    fn find_cause(&self, rows: [Option<&ReportRow>; 2]) -> Option<ChangeCause> {
        let [first_rule, second_rule] = self
            .parameters
            .map(|parameters| (parameters.get_min_holder_count(), parameters.breach_order));
        let is_reranked = match rows {
            [Some(first), Some(second)] => {
                first.total_exposure == second.total_exposure && first.rank != second.rank
            }
            _ => true,
        };
        let cause = match rows {
            [Some(first), Some(second)] => self.explain_move([first, second]),
            [Some(row), None] => self.explain_absence(0, row),
            [None, row] => self.explain_absence(1, row?),
        };
        // A rank beyond the other `top` excludes the row under either rule.
        if first_rule != second_rule && is_reranked && cause != Some(ChangeCause::AmendedTop) {
            return Some(ChangeCause::AmendedRanking);
        }
        cause
    }

    /// Returns the rank of `row` among the rows that both reports define equally.
    fn compute_common_rank(&self, side: usize, row: &ReportRow) -> usize {
        row.rank - self.amended_ranks[side].partition_point(|&rank| rank < row.rank)
    }

    fn explain_move(&self, [first, second]: [&ReportRow; 2]) -> Option<ChangeCause> {
        if self.compute_common_rank(0, first) != self.compute_common_rank(1, second) {
            return None;
        }
        let difference = (first.total_exposure.zip(second.total_exposure))
            .map_or(0, |(first, second)| first.abs_diff(second));
        if difference == 0 {
            return (first.rank != second.rank).then_some(ChangeCause::AmendedOtherRows);
        }
        let units = self
            .parameters
            .map(|parameters| u128::from(parameters.rounding_unit_hundredths));
        (units[0] != units[1] && 2 * difference <= units[0] + units[1])
            .then_some(ChangeCause::AmendedRounding)
    }

    /// Explains why only the report at `side` has `row`.
    fn explain_absence(&self, side: usize, row: &ReportRow) -> Option<ChangeCause> {
        let (rank, top_count) = (
            self.compute_common_rank(side, row),
            self.parameters[1 - side].top_count,
        );
        if self.reports[1 - side].rows.len() < top_count {
            // A report with fewer rows has all that exceed their limits.
            None
        } else if rank > top_count {
            Some(ChangeCause::AmendedTop)
        } else {
            (rank + self.amended_ranks[1 - side].len() > top_count)
                .then_some(ChangeCause::AmendedOtherRows)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quorate_circuit::report::{HolderRule, ReportMapping};
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::changes::ReportComparison;

    /// The counterparties of a report as `ID=amount`, `ID=amount>limit` or `GROUP:ID=amount`, where the
    /// group `-` does not match the filter; its `top`; and its rounding unit.
    type Case<'a> = (&'a str, usize, u64);

    struct Occurrence {
        list: CounterpartyList,
        labels: Vec<(String, String)>,
        parameters: ReportParameters,
        report: Report,
    }

    fn build_occurrence((text, top_count, unit): Case<'_>) -> Occurrence {
        let (mut list, mut targets) = ("counterparty_id\n".to_owned(), Vec::new());
        let mut rows: Vec<(&str, i64, Option<i64>)> = Vec::new();
        for item in text.split(' ') {
            let (ids, numbers) = item.split_once('=').unwrap();
            let (group, id) = ids.split_once(':').unwrap_or((ids, ids));
            let mut numbers = numbers
                .split('>')
                .map(|number| number.parse::<i64>().unwrap());
            list += &format!("{id}\n");
            let index = rows
                .iter()
                .position(|row| row.0 == group)
                .unwrap_or(rows.len());
            targets.push((group != "-").then_some(index));
            match rows.get_mut(index) {
                Some(row) => row.1 += numbers.next().unwrap(),
                None if group == "-" => {}
                None => rows.push((group, numbers.next().unwrap(), numbers.next())),
            }
        }
        let labels = Vec::from_iter(rows.iter().map(|row| (row.0.to_owned(), String::new())));
        let parameters = ReportParameters {
            rounding_unit_hundredths: unit,
            mapping: Some(Arc::new(ReportMapping {
                bank_count: 1,
                rows: RowMap::new(targets, rows.len()),
                limits_hundredths: rows.iter().map(|row| row.2).collect(),
            })),
            ..ReportParameters::new(rows.len(), top_count)
        };
        rows.retain(|&(_, total, limit)| Some(total) > limit);
        rows.sort_by_key(|&(_, total, limit)| limit.unwrap_or(0) - total);
        let unit = i128::from(unit);
        let rows = rows
            .iter()
            .zip(1..=top_count)
            .map(|(&(id, total, _), rank)| ReportRow {
                rank,
                counterparty_id: id.to_owned(),
                total_exposure: Some((i128::from(total) + unit / 2) / unit * unit),
                ..ReportRow::default()
            });
        Occurrence {
            list: CounterpartyList::parse_bytes("list", list.as_bytes()).unwrap(),
            labels,
            parameters,
            report: Report {
                rows: rows.collect(),
                ..Report::default()
            },
        }
    }

    /// Returns each change as in `A removed amended_list`.
    fn list_changes(previous: Case<'_>, current: Case<'_>) -> Vec<String> {
        compare_occurrences(build_occurrence(previous), build_occurrence(current))
    }

    fn compare_occurrences(previous: Occurrence, current: Occurrence) -> Vec<String> {
        let occurrences = [current, previous];
        let [current, previous] = occurrences
            .each_ref()
            .map(|occurrence| occurrence.report.clone());
        let mut comparison = ReportComparison::new(current, Some(previous));
        comparison.attribute_amendment(&occurrences.each_ref().map(|occurrence| ReportScope {
            list: &occurrence.list,
            rows: occurrence.parameters.mapping.as_ref().unwrap().rows.clone(),
            group_labels: occurrence.labels.clone(),
            parameters: &occurrence.parameters,
        }));
        Vec::from_iter(comparison.compute_changes().rows.iter().map(|row| {
            let cause = row.cause.map(|cause| format!(" {cause}"));
            format!(
                "{} {}{}",
                row.counterparty_id,
                row.change,
                cause.unwrap_or_default()
            )
        }))
    }

    /// Also checks that the reverse amendment gives the mirrored changes.
    #[track_caller]
    fn assert_changes(previous: Case<'_>, current: Case<'_>, expected: &[&str]) {
        assert_eq!(list_changes(previous, current), expected);
        let mirror_word = |word| match word {
            "entry" => "exit",
            "exit" => "entry",
            "added" => "removed",
            "removed" => "added",
            word => word,
        };
        let mirrored = (expected.iter())
            .map(|text| Vec::from_iter(text.split(' ').map(mirror_word)).join(" "));
        assert_eq!(
            HashSet::from_iter(list_changes(current, previous)),
            mirrored.collect()
        );
    }

    #[test]
    fn a_delisted_counterparty_is_removed_and_shifts_the_rows_below() {
        assert_changes(
            ("A=9 B=8 C=7", 2, 1),
            ("B=8 C=7", 2, 1),
            &[
                "B move amended_other_rows",
                "C entry amended_other_rows",
                "A removed amended_list",
            ],
        );
    }

    #[test]
    fn a_lower_top_removes_only_the_ranks_beyond_it() {
        assert_changes(
            ("A=9 B=8 C=7 D=6", 3, 1),
            ("A=9 B=1 C=7 D=8", 2, 1),
            &["D entry", "B exit", "C removed amended_top"],
        );
    }

    #[test]
    fn an_amendment_of_unreported_rows_explains_no_change() {
        assert_changes(
            ("A=9 B=8 C=7 D=1", 2, 1),
            ("C=9 A=10 b=2 E=1", 2, 1),
            &["A move", "C entry", "B exit"],
        );
    }

    #[test]
    fn a_changed_filter_or_group_is_named() {
        assert_changes(
            ("G:A=9 G:B=8 C=7 -:D=6", 9, 1),
            ("G:A=9 -:B=8 -:C=7 D=6", 9, 1),
            &[
                "G move amended_filter",
                "D added amended_filter",
                "C removed amended_filter",
            ],
        );
        assert_changes(
            ("G:A=9 B=8 C=7", 9, 1),
            ("G:A=9 G:B=8 H:C=7", 9, 1),
            &[
                "G move amended_groups",
                "H added amended_groups",
                "B removed amended_groups",
                "C removed amended_groups",
            ],
        );
        assert_changes(
            ("G:A=5 G:B=5 C=7", 1, 1),
            ("G:A=5 C=7", 1, 1),
            &["C entry amended_other_rows", "G exit amended_list"],
        );
    }

    #[test]
    fn a_breach_that_ends_is_an_exit_whatever_the_top() {
        assert_changes(
            ("A=9>1 B=8>1 C=7>1", 9, 1),
            ("A=9>1 B=8>9 C=0>1", 2, 1),
            &["B exit amended_limit", "C exit"],
        );
    }

    #[test]
    fn another_minimum_of_holders_explains_absent_rows_and_ranks_but_no_total() {
        let [first, mut second] =
            ["A=9 B=8 C=7", "A=0 B=8 C=6"].map(|text| build_occurrence((text, 3, 1)));
        second.parameters.holder_rule = Some(HolderRule::new(2, 4));
        second.report.rows.pop();
        assert_eq!(
            compare_occurrences(first, second),
            ["B move amended_ranking", "C move", "A exit amended_ranking"]
        );
    }

    #[test]
    fn a_raised_top_adds_rows_also_with_another_minimum_of_holders() {
        let [first, mut second] = [1, 3].map(|top| build_occurrence(("A=9 B=8 C=7 D=1", top, 1)));
        second.parameters.holder_rule = Some(HolderRule::new(2, 4));
        assert_eq!(
            compare_occurrences(first, second),
            ["B added amended_top", "C added amended_top"]
        );
    }

    #[test]
    fn another_rounding_unit_explains_only_small_differences() {
        assert_changes(
            ("A=94 B=51", 2, 1),
            ("A=94 B=71", 2, 10),
            &["A move amended_rounding", "B move"],
        );
    }

    #[test]
    fn every_change_of_unchanged_amounts_has_a_cause() {
        let generator = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..2000 {
            // Powers of two give distinct totals.
            let mut amounts = Vec::from_iter((0..10).map(|exponent| 1 << exponent));
            amounts.shuffle(generator);
            let mut groups = [""; 10];
            let [previous, current] = [(); 2].map(|()| {
                let mut items = vec!["Z=0".to_owned()];
                for (index, group) in groups.iter_mut().enumerate() {
                    if generator.random_bool(0.2) {
                        *group = ["", "G:", "H:", "-:"][generator.random_range(0..4)];
                    }
                    items.extend(
                        generator
                            .random_bool(0.9)
                            .then(|| format!("{group}C{index}={}", amounts[index])),
                    );
                }
                (
                    items.join(" "),
                    generator.random_range(1..8),
                    [1, 10][generator.random_range(0..2)],
                )
            });
            let changes = list_changes(
                (&previous.0, previous.1, previous.2),
                (&current.0, current.1, current.2),
            );
            assert!(
                changes.iter().all(|change| change.contains("amended_")),
                "{previous:?} {current:?} {changes:?}"
            );
        }
    }
}
