//! A bitonic merge network over all rows of a matrix, whose sorted blocks stop growing once they hold the
//! requested count. Its wires are integers of the prime field, or their bit planes.

use std::sync::Arc;

use super::{MAX_DIFFERENCE, Rows, count_bits};
use crate::planner::{Planner, Vector};

/// With bit planes, rows pass through the network in groups of about this many elements, so that a stage reads
/// only the groups that it compares.
const GROUP_ELEMENT_COUNT: usize = 1 << 18;

/// The columns of the elements, each as `[block][position][row]`.
type Wires = Vec<Vector>;

/// What the network sorts, and which elements of each sorted row it returns.
#[derive(Clone)]
pub(super) struct Network {
    pub rows: Rows,
    /// Zero is the position of the largest element.
    pub positions: Arc<[usize]>,
    /// Whether the indices are returned too. Of equal values, the earlier one then comes first.
    pub has_indices: bool,
}

impl Network {
    fn count_sorted(&self) -> usize {
        self.positions
            .iter()
            .max()
            .map_or(1, |position| position + 1)
    }

    /// Returns about the number of comparisons in a row, and of all comparisons.
    pub fn count_comparisons(&self) -> [usize; 2] {
        let [growing, all] = [self.count_sorted(), self.rows.row_length]
            .map(|length| length.next_power_of_two().ilog2() as usize);
        let growing_level_count = growing * (growing + 1) / 2;
        [
            growing_level_count + (all - growing) * (growing + 1),
            self.rows.values.length * (growing_level_count + growing + 2) / 2,
        ]
    }
}

impl Planner {
    /// Returns the values as `[row][position]`, followed by their indices if the `network` has them.
    pub(super) fn run_network(&mut self, network: &Network) -> Vec<Vector> {
        let Rows {
            values, row_length, ..
        } = network.rows;
        if !self.should_convert(network.count_comparisons()[1]) {
            return self.sort_integers(network);
        }
        let row_count = network.rows.count_rows();
        let group_count = values.length.div_ceil(GROUP_ELEMENT_COUNT);
        let group_length = row_count.div_ceil(group_count) * row_length;
        let groups = Vec::from_iter((0..values.length).step_by(group_length).map(|start| {
            let mut group = network.clone();
            group.rows.values =
                self.slice_vector(values, start..values.length.min(start + group_length));
            self.sort_planes(&group)
        }));
        let planes = self.concatenate_columns(&groups);
        let (keys, planes) = planes.split_at(count_key_planes(network));
        let values = self.convert_from_planes(planes, false);
        let mut results = vec![self.combine_vectors(&[(1, values)], network.rows.range[0])];
        if network.has_indices {
            let keys = self.convert_from_planes(keys, false);
            results.push(self.combine_vectors(&[(-1, keys)], row_length as i64));
        }
        results
    }

    /// The wires are the values and their indices.
    fn sort_integers(&mut self, network: &Network) -> Wires {
        let rows = network.rows;
        let (length, row_count) = (rows.row_length, rows.count_rows());
        let mut wires = vec![self.transpose_matrix(rows.values, row_count)];
        if network.has_indices {
            let indices = self.create_matrix(length, 1, |index, _| index as i64);
            wires.push(self.gather_strided(indices, 0, &[(length, 1), (row_count, 0)]));
        }
        let padding = [rows.range[0], length as i64];
        self.merge_blocks(
            network,
            wires,
            &padding,
            |planner, left, right, is_left_earlier| {
                planner.exchange_integers(
                    left,
                    right,
                    rows,
                    network.has_indices && !is_left_earlier,
                )
            },
        )
    }

    /// The wires are the planes of the row length minus the index, and then those of the value minus the least one.
    fn sort_planes(&mut self, network: &Network) -> Wires {
        let rows = network.rows;
        let (length, row_count, key_count) = (
            rows.row_length,
            rows.count_rows(),
            count_key_planes(network),
        );
        let mut wires = self.create_planes(length, key_count, move |index| (length - index) as i64);
        for plane in &mut wires {
            *plane = self.gather_strided(*plane, 0, &[(length, 1), (row_count, 0)]);
        }
        let (values, [low, high]) = (self.transpose_matrix(rows.values, row_count), rows.range);
        wires.extend(self.convert_to_planes(values, -low, count_bits(high.abs_diff(low))));
        let padding = vec![0; wires.len()];
        self.merge_blocks(
            network,
            wires,
            &padding,
            |planner, left, right, is_left_earlier| {
                planner.exchange_planes(left, right, key_count * usize::from(is_left_earlier))
            },
        )
    }

    /// Returns the selected positions of each column. An element with the `padding` loses against every other one.
    /// `exchange` returns the larger and the smaller of each pair, and is told whether the left ones are the earlier.
    fn merge_blocks(
        &mut self,
        network: &Network,
        mut wires: Wires,
        padding: &[i64],
        exchange: impl Fn(&mut Self, &[Vector], &[Vector], bool) -> [Wires; 2],
    ) -> Wires {
        let (count, row_count) = (network.count_sorted(), network.rows.count_rows());
        let mut block_length = row_count;
        while wires[0].length > block_length {
            let is_growing = block_length < count * row_count;
            let [left, mut right, mut unpaired] = self.pair_blocks(&wires, block_length);
            // Blocks of one position are in the order of their indices.
            let is_single = block_length == row_count;
            if !is_single {
                right = self.reverse_blocks(&right, block_length, row_count);
            }
            let halves = exchange(self, &left, &right, is_single);
            wires = match is_growing {
                true => self.interleave_blocks(halves, block_length),
                false => halves[0].clone(),
            };
            let mut distance = block_length;
            while distance > row_count {
                distance /= 2;
                let [left, right, _] = self.pair_blocks(&wires, distance);
                let halves = exchange(self, &left, &right, false);
                wires = self.interleave_blocks(halves, distance);
            }
            if !unpaired.is_empty() {
                if is_growing {
                    let columns = (unpaired.iter().zip(padding)).map(|(&column, &value)| {
                        self.create_constant_like(column, value, block_length)
                    });
                    let padding = columns.collect();
                    unpaired = self.concatenate_columns(&[unpaired, padding]);
                }
                wires = self.concatenate_columns(&[wires, unpaired]);
            }
            block_length <<= usize::from(is_growing);
        }
        let positions = &network.positions;
        if positions.iter().copied().eq(0..count) {
            return self.gather_wires(&wires, 0, &[(row_count, 1), (count, row_count)]);
        }
        let length = row_count * positions.len();
        Vec::from_iter(wires.into_iter().map(|column| {
            let positions = Arc::clone(positions);
            self.gather_list(column, length, move || {
                let positions = Arc::clone(&positions);
                (0..length).map(move |index| {
                    positions[index % positions.len()] * row_count + index / positions.len()
                })
            })
        }))
    }

    /// A tie goes to the lower index with `compares_indices`, and otherwise to `left`.
    fn exchange_integers(
        &mut self,
        left: &[Vector],
        right: &[Vector],
        rows: Rows,
        compares_indices: bool,
    ) -> [Wires; 2] {
        let (span, length) = (
            rows.range[1].abs_diff(rows.range[0]),
            rows.row_length as u64,
        );
        let differences = Vec::from_iter(
            (left.iter().zip(right))
                .map(|(&left, &right)| self.combine_vectors(&[(1, left), (-1, right)], 0)),
        );
        let key_span = span.saturating_mul(length + 1).saturating_add(length);
        let is_left_larger = if !compares_indices {
            self.test_non_negative(differences[0], span)
        } else if key_span <= MAX_DIFFERENCE {
            let summands = [(length as i64 + 1, differences[0]), (-1, differences[1])];
            let key_difference = self.combine_vectors(&summands, 0);
            self.test_non_negative(key_difference, key_span)
        } else {
            let is_left_later = self.test_non_negative(differences[1], length);
            self.test_at_least(differences[0], is_left_later, span)
        };
        let changes = Vec::from_iter(
            (differences.into_iter())
                .map(|difference| self.multiply_vectors(is_left_larger, difference)),
        );
        [(right, 1), (left, -1)].map(|(bases, sign)| {
            let columns = bases.iter().zip(&changes);
            Vec::from_iter(
                columns
                    .map(|(&base, &change)| self.combine_vectors(&[(1, base), (sign, change)], 0)),
            )
        })
    }

    /// Returns the first and the second block of each pair, and the unpaired block, or no column if there is none.
    fn pair_blocks(&mut self, wires: &[Vector], block_length: usize) -> [Wires; 3] {
        let pair_count = wires[0].length / (2 * block_length);
        let axes = [(pair_count, 2 * block_length), (block_length, 1)];
        let [left, right] = [0, block_length].map(|offset| self.gather_wires(wires, offset, &axes));
        let rest = 2 * left[0].length..wires[0].length;
        let columns = wires.iter().filter(|_| !rest.is_empty());
        [
            left,
            right,
            columns
                .map(|&column| self.slice_vector(column, rest.clone()))
                .collect(),
        ]
    }

    fn interleave_blocks(&mut self, halves: [Wires; 2], block_length: usize) -> Wires {
        let length = halves[0][0].length;
        let axes = [
            (length / block_length, block_length),
            (2, length),
            (block_length, 1),
        ];
        let wires = self.concatenate_columns(&halves);
        self.gather_wires(&wires, 0, &axes)
    }

    fn reverse_blocks(&mut self, wires: &[Vector], block_length: usize, row_count: usize) -> Wires {
        // The positions per block are a power of two, so an XOR reverses them.
        let (mask, length) = (block_length / row_count - 1, wires[0].length);
        let list_indices = move || {
            (0..length / row_count).flat_map(move |position| {
                let start = (position ^ mask) * row_count;
                start..start + row_count
            })
        };
        Vec::from_iter(
            wires
                .iter()
                .map(|&column| self.gather_list(column, length, list_indices)),
        )
    }

    fn gather_wires(&mut self, wires: &[Vector], offset: usize, axes: &[(usize, usize)]) -> Wires {
        Vec::from_iter(
            wires
                .iter()
                .map(|&column| self.gather_strided(column, offset, axes)),
        )
    }
}

fn count_key_planes(network: &Network) -> usize {
    count_bits(network.rows.row_length as u64) * usize::from(network.has_indices)
}
