//! The counterparty lists that amendments give a series.

use std::collections::BTreeMap;

use quorate_client::Job;
use quorate_types::ids::BankId;
use serde::{Deserialize, Serialize};

const NAME_PREFIX: &str = "variant-";
const LONG_NAME_BYTES: usize = 2000;
/// With long names, the amendments of a list of this many rows have a manifest and chunks.
pub const MIN_CHUNKED_ROW_COUNT: usize = 140;

/// Returns the name of each counterparty of a first list.
pub(crate) fn build_name(is_long: bool) -> String {
    "n".repeat(LONG_NAME_BYTES * usize::from(is_long))
}

/// Variant 0 is the first list. Each other one has another order, and lacks one counterparty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListVariant(pub usize);

/// The list of a job, and the lists that its inputs were made for.
#[derive(Clone, Debug, Default)]
pub struct JobLists {
    /// The list of the job.
    pub job: ListVariant,
    /// The lists of the inputs that were submitted to other jobs.
    pub carried: BTreeMap<BankId, ListVariant>,
}

impl ListVariant {
    /// Reads the variant from the name of the first counterparty of `job`.
    pub fn from_job(job: &Job) -> Self {
        let parse_name = || {
            let first = job.counterparties.as_ref()?.iter_counterparties().next()?;
            first.name.strip_prefix(NAME_PREFIX)?.parse().ok()
        };
        Self(parse_name().unwrap_or(0))
    }

    /// Returns, for each row, its index in the first list, which has `row_count` rows.
    pub fn list_rows(self, row_count: usize) -> Vec<usize> {
        let mut rows = Vec::from_iter(0..row_count);
        rows.rotate_left(self.0 % row_count.max(1));
        if self.0 % 2 == 1 {
            rows.reverse();
        }
        rows.retain(|&row| Some(row) != self.find_removed_row(row_count));
        rows
    }

    /// A subset needs the first row, and the last one keeps the inputs of different seeds distinct.
    fn find_removed_row(self, row_count: usize) -> Option<usize> {
        Some(
            1 + self
                .0
                .checked_sub(1)?
                .checked_rem(row_count.checked_sub(2)?)?,
        )
    }

    /// Returns the CSV text of this variant. `first_list` has the IDs and the names in its first columns.
    pub fn format_list(self, first_list: &str) -> String {
        let (lines, name) = (
            Vec::from_iter(first_list.lines()),
            format!("{NAME_PREFIX}{}", self.0),
        );
        let mut text = format!("{}\n", lines[0]);
        for (index, row) in self.list_rows(lines.len() - 1).into_iter().enumerate() {
            let mut cells = Vec::from_iter(lines[row + 1].split(','));
            // Only unchanged rows are reused from a chunk.
            if index == 0 || cells[1].len() < LONG_NAME_BYTES {
                cells[1] = &name;
            }
            text += &(cells.join(",") + "\n");
        }
        text
    }

    /// Returns what a bank with these `amounts` for the first list submits for this one.
    pub fn select_amounts(self, amounts: &[i64]) -> Vec<i64> {
        (self.list_rows(amounts.len()).into_iter())
            .map(|row| amounts[row])
            .collect()
    }
}

impl JobLists {
    /// Returns each row of the job as its index in the first list and its total. `inputs` has each
    /// bank's amounts for the `row_count` rows of the first list.
    pub fn compute_totals(
        &self,
        row_count: usize,
        inputs: impl Iterator<Item = (BankId, Vec<i64>)>,
    ) -> Vec<(usize, i64)> {
        let mut totals = vec![0; row_count];
        for (bank, amounts) in inputs {
            for row in self
                .carried
                .get(&bank)
                .unwrap_or(&self.job)
                .list_rows(row_count)
            {
                totals[row] += amounts[row];
            }
        }
        (self.job.list_rows(row_count).into_iter())
            .map(|row| (row, totals[row]))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_carried_input_lacks_the_row_that_its_own_list_lacked() {
        let lists = JobLists {
            job: ListVariant(2),
            carried: [(BankId(1), ListVariant(1))].into(),
        };
        let inputs = [
            (BankId(0), vec![1, 2, 3, 4]),
            (BankId(1), vec![10, 20, 30, 40]),
        ];
        assert_eq!(
            lists.compute_totals(4, inputs.into_iter()),
            [(3, 44), (0, 11), (1, 2)]
        );
    }
}
