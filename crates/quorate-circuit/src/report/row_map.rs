//! A public linear map from the rows of one list to the rows of another.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::parameters::MAX_COUNTERPARTY_COUNT;
use crate::stage::NodeId;
use crate::{Builder, ProgramError};

/// Adds each input row to at most one output row. An output row without any is zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowMap {
    /// Per input row, its output row plus one, or zero if it is dropped.
    targets: Vec<u32>,
    output_row_count: usize,
}

impl RowMap {
    /// Returns the map that adds input row `i` to output row `targets[i]`, or drops it.
    pub fn new(targets: impl IntoIterator<Item = Option<usize>>, output_row_count: usize) -> Self {
        let encode_row = |row: usize| u32::try_from(row.saturating_add(1)).unwrap_or(u32::MAX);
        Self {
            targets: (targets.into_iter())
                .map(|target| target.map_or(0, encode_row))
                .collect(),
            output_row_count,
        }
    }

    /// Returns the number of input rows.
    pub fn get_input_row_count(&self) -> usize {
        self.targets.len()
    }

    /// Returns the number of output rows.
    pub fn get_output_row_count(&self) -> usize {
        self.output_row_count
    }

    /// Yields each input row that is not dropped with its output row, in the order of the input.
    pub fn iter_pairs(&self) -> impl DoubleEndedIterator<Item = (usize, usize)> {
        (self.targets.iter().enumerate())
            .filter_map(|(source, &target)| Some((source, target.checked_sub(1)? as usize)))
    }

    /// Returns the largest number of input rows of one output row.
    pub fn get_max_group_size(&self) -> usize {
        self.count_sources().into_iter().max().unwrap_or(0)
    }

    /// Returns the map of the elements of an array `[outer_count][rows][inner_count]`.
    pub(crate) fn repeat_map(&self, [outer_count, inner_count]: [usize; 2]) -> Self {
        let row_count = self.output_row_count;
        let targets = (0..outer_count).flat_map(|outer| {
            self.targets.iter().flat_map(move |target| {
                let row = target
                    .checked_sub(1)
                    .map(|row| outer * row_count + row as usize);
                (0..inner_count).map(move |inner| Some(row? * inner_count + inner))
            })
        });
        Self::new(targets, outer_count * row_count * inner_count)
    }

    /// Checks that the map has `output_row_count` output rows, and names no other.
    pub(crate) fn validate_rows(&self, output_row_count: usize) -> Result<(), ProgramError> {
        let is_valid = (1..=MAX_COUNTERPARTY_COUNT).contains(&self.targets.len())
            && self.output_row_count == output_row_count
            && (self.targets.iter().max()).is_some_and(|&row| row as usize <= output_row_count);
        is_valid.then_some(()).ok_or_else(|| {
            ProgramError::InvalidParameters(format!(
                "expected a map from 1 to {MAX_COUNTERPARTY_COUNT} rows to {output_row_count} rows"
            ))
        })
    }

    /// Returns the output rows for the input rows `values`. It is local.
    pub(crate) fn map_values(&self, builder: &mut Builder, values: NodeId) -> NodeId {
        if (self.targets.iter().copied()).eq(1..=self.output_row_count as u32) {
            return values;
        }
        // The groups of one size form an array `[member][group]`, which is summed over the members.
        let sizes = self.count_sources();
        let mut arrays: BTreeMap<usize, GroupArray> = BTreeMap::new();
        let mut columns = Vec::with_capacity(sizes.len());
        for &size in &sizes {
            let array = arrays.entry(size).or_default();
            columns.push(array.group_count);
            array.group_count += 1;
        }
        let mut offset = 0;
        for (size, array) in &mut arrays {
            array.sources.resize(size * array.group_count, 0);
            array.offset = offset;
            offset += array.group_count;
        }
        let positions: Arc<[u32]> = (sizes.iter().zip(&columns))
            .map(|(size, column)| (arrays[size].offset + column) as u32)
            .collect();
        for (source, target) in self.iter_pairs() {
            let array = arrays.entry(sizes[target]).or_default();
            array.sources[columns[target]] = source as u32;
            columns[target] += array.group_count;
        }
        let sums = Vec::from_iter(arrays.into_iter().map(|(size, array)| match size {
            0 => builder.create_constant(0, array.group_count),
            1 => builder.gather_list(values, array.sources.into()),
            _ => {
                let members = builder.gather_list(values, array.sources.into());
                builder.sum_axis(members, size, array.group_count)
            }
        }));
        let sums = builder.concatenate_values(&sums);
        builder.gather_list(sums, positions)
    }

    fn count_sources(&self) -> Vec<usize> {
        let mut counts = vec![0; self.output_row_count];
        for (_, target) in self.iter_pairs() {
            counts[target] += 1;
        }
        counts
    }
}

/// The output rows that have one number of input rows.
#[derive(Default)]
struct GroupArray {
    group_count: usize,
    /// The number of output rows with fewer input rows.
    offset: usize,
    sources: Vec<u32>,
}
