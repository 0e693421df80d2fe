//! Moves up to a fixed number of rows to secret cells, by a permutation that the preparation has composed.
//!
//! The preparation shuffles the indices of the cells, which gives each row its destination. The due job
//! multiplies the keys by the one-hot low digits of their destinations, and then by the matrix of the high
//! digits. A *dense* scatter has no low digit and a prepared matrix, and so takes one layer.

use quorate_math::MatrixShape;

use crate::Builder;
use crate::gadgets::{count_bits, encode_one_hot};
use crate::integer::multiply_matrix;
use crate::report::clos::ClosNetwork;
use crate::report::contributors::Contributor;
use crate::report::keys::KeyTable;
use crate::report::layout::ShuffleLayout;
use crate::report::shuffle::Shuffle;
use crate::stage::{NodeId, VariableId};

/// A dealer's permutation of up to this many rows is one matrix.
const MAX_SINGLE_STAGE_ROW_COUNT: usize = 256;

/// Each half of the high digit has at least one bit.
const MIN_ROW_COUNT: usize = 4;

/// A value of the low digit costs a key, and so about as much as this many of the high digit.
const LOW_VALUE_COST: usize = 64;

/// One prepared permutation.
#[derive(Clone, Debug)]
pub(super) struct Scatter {
    pub layout: ShuffleLayout,
    is_dense: bool,
    /// Holds the matrix `[row][cell]` if the scatter is dense, and otherwise the bits of the destinations.
    pub variable: VariableId,
}

impl Scatter {
    /// Returns a scatter of at least `row_count` rows, whose matrices start at `offset` in a dealer's part.
    pub fn new(row_count: usize, is_dense: bool, offset: usize, variable: VariableId) -> Self {
        let stage_count = if row_count <= MAX_SINGLE_STAGE_ROW_COUNT {
            1
        } else {
            3
        };
        let network = ClosNetwork::new(row_count.max(MIN_ROW_COUNT), stage_count);
        Self {
            layout: ShuffleLayout::from_network(network, offset),
            is_dense,
            variable,
        }
    }

    /// Returns the most rows.
    pub fn get_capacity(&self) -> usize {
        self.layout.network.get_row_count()
    }

    pub fn get_cell_count(&self) -> usize {
        self.get_capacity()
            .next_multiple_of(1 << self.split_bits()[1])
    }

    /// Returns the number of bits of the variable.
    pub fn get_variable_length(&self) -> usize {
        match self.is_dense {
            true => self.get_capacity() * self.get_cell_count(),
            false => self.get_destination_table().get_length(),
        }
    }

    pub fn prepare_permutation(&self, builder: &mut Builder, contributors: &[Contributor]) {
        let table = self.get_destination_table();
        let shuffle = Shuffle::new(&self.layout, contributors).load_matrices(builder);
        let planes = Vec::from_iter((0..table.get_key_size_bytes()).map(|byte| {
            builder.create_literal(
                (0..table.row_count)
                    .map(|cell| cell.to_le_bytes()[byte])
                    .collect(),
            )
        }));
        let cells = shuffle.arrange_blocks(builder, &planes);
        let cells = shuffle.apply_layers(builder, cells, 0..shuffle.get_layer_count());
        let mut value = builder.unpack_bytes(cells);
        if self.is_dense {
            let planes = table.load_all_rows(builder, value);
            value = self.encode_high_digits(builder, &planes);
        }
        builder.store_variable(self.variable, value);
    }

    /// Returns the table `[byte][cell]` of `row_count` `keys` `[byte][row]`, in which empty cells are zero,
    /// and whether each cell is occupied.
    pub fn scatter_rows(
        &self,
        builder: &mut Builder,
        keys: NodeId,
        row_count: usize,
    ) -> [NodeId; 2] {
        let bits = builder.read_bits(self.variable, self.get_variable_length());
        let (mut low, [low_bit_count, _]) =
            (builder.create_constant(1, row_count), self.split_bits());
        let high = if self.is_dense {
            builder.gather_strided(bits, 0, &[(row_count * self.get_cell_count(), 1)])
        } else {
            let rows = Vec::from_iter(0..row_count as u32);
            let planes = self.get_destination_table().load_rows(builder, bits, &rows);
            if low_bit_count > 0 {
                low = encode_one_hot(builder, &planes[..low_bit_count]);
            }
            self.encode_high_digits(builder, &planes)
        };
        let size_bytes = builder.get_length(keys) / row_count;
        let [keys, factors] =
            [(keys, [row_count, 0]), (low, [0, row_count])].map(|(value, strides)| {
                let axes = [
                    (size_bytes, strides[0]),
                    (1 << low_bit_count, strides[1]),
                    (row_count, 1),
                ];
                builder.gather_strided(value, 0, &axes)
            });
        let spread_keys = builder.multiply_values(keys, factors);
        [spread_keys, low].map(|rows| multiply_matrix(builder, rows, row_count, high))
    }

    /// Returns the one-hot matrix `[row][value]` of the high digits of the destinations with bit `planes`.
    fn encode_high_digits(&self, builder: &mut Builder, planes: &[NodeId]) -> NodeId {
        let (row_count, [start, middle]) = (builder.get_length(planes[0]), self.split_bits());
        let shape = MatrixShape {
            batch_count: row_count,
            row_count: self.get_cell_count() >> middle,
            inner_count: 1,
            column_count: 1 << (middle - start),
        };
        let halves = [
            (&planes[middle..], shape.row_count),
            (&planes[start..middle], shape.column_count),
        ];
        let [upper, lower] = halves.map(|(planes, value_count)| {
            let one_hot = encode_one_hot(builder, planes);
            builder.gather_strided(one_hot, 0, &[(row_count, 1), (value_count, row_count)])
        });
        builder.multiply_matrices(upper, lower, shape)
    }

    /// Returns the first bit of the high digit, and that of its upper half.
    fn split_bits(&self) -> [usize; 2] {
        let low_bit_count = match self.is_dense {
            true => 0,
            false => count_bits((self.get_capacity() / LOW_VALUE_COST) as u128) / 2,
        };
        [
            low_bit_count,
            (low_bit_count + self.get_destination_table().key_bit_count).div_ceil(2),
        ]
    }

    fn get_destination_table(&self) -> KeyTable {
        self.layout
            .get_table(count_bits(self.get_capacity() as u128 - 1))
    }
}
