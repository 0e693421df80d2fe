//! What a late input says about the occurrence that it has missed.

use std::ops::Range;

use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::plan::InputRecord;
use crate::specification::JobInstance;

/// Bounds the size of the terms, which every plan with the input has.
const MAX_RANGE_COUNT: usize = 4096;

/// The facts of the missed occurrence. They outlive that occurrence and its list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateTerms {
    /// When it opened.
    pub opened_at: Timestamp,
    /// The input's rows with a counterparty that its list lacks, in ascending order. The file had to fit that list.
    missing_rows: Vec<Range<u32>>,
}

impl LateTerms {
    /// Takes one flag per row of the input. Beyond [`MAX_RANGE_COUNT`] ranges, the shortest gaps count as missing too.
    pub fn new(opened_at: Timestamp, is_missing: &[bool]) -> Self {
        let mut ranges = Vec::new();
        let mut start = 0;
        for run in is_missing.chunk_by(|left, right| left == right) {
            let end = start + run.len() as u32;
            ranges.extend(run[0].then_some(start..end));
            start = end;
        }
        let mut max_gap = 0;
        while ranges.len() > MAX_RANGE_COUNT {
            max_gap = 2 * max_gap + 1;
            ranges.dedup_by(|range, previous| {
                let is_merged = range.start - previous.end <= max_gap;
                if is_merged {
                    previous.end = range.end;
                }
                is_merged
            });
        }
        Self {
            opened_at,
            missing_rows: ranges,
        }
    }

    /// Returns whether the missed occurrence's list lacks any counterparty of the input.
    pub fn has_missing_rows(&self) -> bool {
        !self.missing_rows.is_empty()
    }

    /// Returns whether it lacks one in the input's `row`.
    pub fn is_row_missing(&self, row: usize) -> bool {
        let index = (self.missing_rows).partition_point(|range| range.end as usize <= row);
        (self.missing_rows.get(index)).is_some_and(|range| range.start as usize <= row)
    }
}

impl InputRecord {
    /// Returns when the occurrence opened that this input of a plan of `job` has missed, if it is late.
    pub fn find_missed_time(&self, job: &JobInstance) -> Option<Timestamp> {
        let occurrence = self.missed_occurrence?;
        match job.occurrence {
            Some(_) => Some(job.get_occurrence_opening_time(occurrence)),
            // A restatement has no schedule.
            None => Some(self.get_terms()?.late.as_ref()?.opened_at),
        }
    }

    /// Returns whether any [`LateTerms`] of this input to `job` are within their limit, and have the right time.
    pub(super) fn has_valid_late_terms(&self, job: &JobInstance) -> bool {
        (self.get_terms().and_then(|terms| terms.late.as_ref())).is_none_or(|late| {
            late.missing_rows.len() <= MAX_RANGE_COUNT
                && Some(late.opened_at) == self.find_missed_time(job)
        })
    }
}

/// Returns the index of each late one of the `inputs` of `job`, with [`InputRecord::find_missed_time`].
pub fn list_missed_times<'a>(
    job: &JobInstance,
    inputs: impl Iterator<Item = Option<&'a InputRecord>>,
) -> Vec<(usize, Timestamp)> {
    (inputs.enumerate())
        .filter_map(|(bank, input)| Some((bank, input?.find_missed_time(job)?)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_rows_are_exact_up_to_the_limit_and_are_never_omitted() {
        for (range_count, is_exact) in [(MAX_RANGE_COUNT, true), (MAX_RANGE_COUNT + 1, false)] {
            let is_missing = [false, true, true].repeat(range_count);
            let terms = LateTerms::new(Timestamp(0), &is_missing);
            assert!(terms.missing_rows.len() <= MAX_RANGE_COUNT);
            for (row, &is_missing) in is_missing.iter().enumerate() {
                let expected = is_missing || (!is_exact && row > 0);
                assert_eq!(terms.is_row_missing(row), expected, "row {row}");
            }
            assert!(!terms.is_row_missing(is_missing.len()));
        }
    }
}
