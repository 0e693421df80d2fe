//! Finds the cells of a column that may match the key of a lookup, without reading the others.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::operand::{CellValue, KeyClass};

/// The lines of one column.
#[derive(Default)]
pub(super) struct KeyIndex {
    lines_by_class: BTreeSet<(KeyClass, usize)>,
    /// The lines with content, ascending.
    lines: Vec<usize>,
    /// The lines with a formula that no lookup has covered.
    unread_formula_lines: BTreeSet<usize>,
}

impl KeyIndex {
    /// Takes the cells in the order of their lines.
    pub(super) fn push_cell(&mut self, line: usize, value: CellValue, has_formula: bool) {
        self.lines.push(line);
        (self.lines_by_class).extend(value.classify_key().map(|class| (class, line)));
        (self.lines_by_class).extend(value.may_be_date().then_some((KeyClass::Date, line)));
        self.unread_formula_lines
            .extend(has_formula.then_some(line));
    }

    /// Returns the number of cells with content among `lines`.
    pub(super) fn count_cells(&self, lines: RangeInclusive<usize>) -> usize {
        self.lines.partition_point(|line| line <= lines.end())
            - self.lines.partition_point(|line| line < lines.start())
    }

    /// Returns the formulas among `lines` that no earlier call has returned.
    pub(super) fn take_formula_lines(&mut self, lines: RangeInclusive<usize>) -> Vec<usize> {
        self.unread_formula_lines
            .extract_if(lines, |_| true)
            .collect()
    }

    /// Returns the lines of the whole column whose cell may match `key`, unordered.
    pub(super) fn iter_candidates(&self, key: CellValue) -> impl Iterator<Item = usize> {
        key.list_matching_classes()
            .into_iter()
            .flat_map(|[first, last]| {
                (self.lines_by_class.range((first, 0)..=(last, usize::MAX))).map(|&(_, line)| line)
            })
    }
}
