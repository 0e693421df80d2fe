//! The linear and bilinear operations on the vectors of a planner.

use std::ops::Range;

use quorate_math::MatrixShape;

use super::{Planner, TaskCost, Vector};
use crate::Builder;
use crate::compiler::count_contiguous_elements;
use crate::integer::{combine_values, create_matrix, encode_integer};
use crate::report::RowMap;
use crate::stage::NodeId;

impl Planner {
    /// Returns `length` copies of `value`.
    pub fn create_constant(&mut self, value: i64, length: usize) -> Vector {
        self.add_source(length, true, move |builder, _| {
            builder.create_constant(encode_integer(value), length)
        })
    }

    /// Like [`Self::create_constant`], in the field of `other`.
    pub fn create_constant_like(&mut self, other: Vector, value: i64, length: usize) -> Vector {
        self.add_source_in(other.field, length, true, move |builder, _| {
            builder.create_constant(encode_integer(value), length)
        })
    }

    /// Returns a public row-major matrix of integers, with `get_entry(row, column)` in each entry.
    pub fn create_matrix(
        &mut self,
        row_count: usize,
        column_count: usize,
        get_entry: impl Fn(usize, usize) -> i64 + Send + Sync + 'static,
    ) -> Vector {
        self.add_source(row_count * column_count, true, move |builder, _| {
            create_matrix(builder, row_count, column_count, &get_entry)
        })
    }

    /// Returns a strided view of `source`; `axes` has `(count, stride)`, the outermost axis first.
    pub fn gather_strided(
        &mut self,
        source: Vector,
        offset: usize,
        axes: &[(usize, usize)],
    ) -> Vector {
        if offset == 0 && count_contiguous_elements(axes) == Some(source.length) {
            return source;
        }
        let (axes, length) = (
            axes.to_vec(),
            axes.iter().map(|&(count, _)| count).product(),
        );
        self.add_view(&[source], length, move |builder, nodes| {
            builder.gather_strided(nodes[0], offset, &axes)
        })
    }

    /// Returns the elements of `source` at the `length` indices that `list_indices` yields.
    pub fn gather_list<Indices: Iterator<Item = usize>>(
        &mut self,
        source: Vector,
        length: usize,
        list_indices: impl Fn() -> Indices + Send + Sync + 'static,
    ) -> Vector {
        let view = self.add_view(&[source], length, move |builder, nodes| {
            builder.gather_list(nodes[0], list_indices().map(|index| index as u32).collect())
        });
        self.get_producer_mut(view).description_bytes += (length * size_of::<u32>()) as u64;
        view
    }

    /// In a plan with conversions, the slice of a concatenation reads only the parts that it covers. The other plans
    /// must keep the numbers of their variables.
    pub fn slice_vector(&mut self, source: Vector, range: Range<usize>) -> Vector {
        let producer = self.get_producer(source);
        if !producer.is_concatenation
            || self.min_converted_count.is_none()
            || [0, source.length].contains(&range.len())
        {
            return self.gather_strided(source, range.start, &[(range.len(), 1)]);
        }
        let (mut slices, mut offset) = (Vec::new(), 0);
        for part in producer.operands.clone() {
            let [start, end] =
                [range.start, range.end].map(|index| index.saturating_sub(offset).min(part.length));
            if start < end {
                slices.push(self.gather_strided(part, start, &[(end - start, 1)]));
            }
            offset += part.length;
        }
        self.concatenate_vectors(&slices)
    }

    /// Returns the transpose of the row-major `matrix`, which has `row_count` rows.
    pub fn transpose_matrix(&mut self, matrix: Vector, row_count: usize) -> Vector {
        let column_count = matrix.length / row_count;
        self.gather_strided(matrix, 0, &[(column_count, 1), (row_count, column_count)])
    }

    pub fn concatenate_vectors(&mut self, parts: &[Vector]) -> Vector {
        if let [part] = parts {
            return *part;
        }
        let length = parts.iter().map(|part| part.length).sum();
        let view = self.add_view(parts, length, Builder::concatenate_values);
        self.get_producer_mut(view).is_concatenation = true;
        view
    }

    /// Returns the concatenation of the first vector of each of the `rows`, that of the second ones, and so on.
    pub fn concatenate_columns(&mut self, rows: &[Vec<Vector>]) -> Vec<Vector> {
        let concatenate_column = |column: usize| {
            self.concatenate_vectors(&Vec::from_iter(rows.iter().map(|row| row[column])))
        };
        (0..rows[0].len()).map(concatenate_column).collect()
    }

    /// Returns `source` followed by zeros, with `length` elements in all.
    pub fn pad_vector(&mut self, source: Vector, length: usize) -> Vector {
        self.add_view(&[source], length, move |builder, nodes| {
            let zeros = builder.create_constant(0, length - source.length);
            builder.concatenate_values(&[nodes[0], zeros])
        })
    }

    /// Returns the sum of the `summands`, each times its coefficient, plus `constant`.
    pub fn combine_vectors(&mut self, summands: &[(i64, Vector)], constant: i64) -> Vector {
        let (coefficients, operands): (Vec<i64>, Vec<Vector>) = summands.iter().copied().unzip();
        self.add_computation(
            &operands,
            operands[0].length,
            TaskCost::default(),
            move |builder, nodes| {
                let summands: Vec<_> = coefficients
                    .iter()
                    .copied()
                    .zip(nodes.iter().copied())
                    .collect();
                combine_values(builder, &summands, constant)
            },
        )
    }

    /// Opens `value` under a fresh mask, so that the shares of the result do not depend on those of `value`.
    /// A product may read a coded input only through this: see "Two sharings" in `docs/design/coded-inputs.md`.
    pub fn reshare_vector(&mut self, value: Vector) -> Vector {
        let open_value = |builder: &mut Builder, nodes: &[NodeId]| vec![builder.open_sum(nodes[0])];
        self.add_task(&[value], &[value.length], TaskCost::new(1, 0), open_value)[0]
    }

    /// Returns the element-wise product.
    pub fn multiply_vectors(&mut self, left: Vector, right: Vector) -> Vector {
        self.add_computation(
            &[left, right],
            left.length,
            get_product_cost(left, right),
            |builder, nodes| builder.multiply_values(nodes[0], nodes[1]),
        )
    }

    /// Returns `if_true` where `condition` is 1, and `if_false` where it is 0.
    pub fn select_elements(
        &mut self,
        condition: Vector,
        if_true: Vector,
        if_false: Vector,
    ) -> Vector {
        let operands = [condition, if_true, if_false];
        self.add_computation(
            &operands,
            condition.length,
            TaskCost::new(1, 0),
            |builder, nodes| {
                let difference = combine_values(builder, &[(1, nodes[1]), (-1, nodes[2])], 0);
                builder.multiply_and_add(nodes[0], difference, nodes[2])
            },
        )
    }

    /// Returns `[batch_count]` products of `[row_count][inner_count]` and `[inner_count][column_count]`.
    pub fn multiply_matrices(&mut self, left: Vector, right: Vector, counts: [usize; 4]) -> Vector {
        let [batch_count, row_count, inner_count, column_count] = counts;
        let shape = MatrixShape {
            batch_count,
            row_count,
            inner_count,
            column_count,
        };
        let length = batch_count * row_count * column_count;
        let cost = TaskCost {
            multiplication_count: length as u64 * inner_count as u64,
            ..get_product_cost(left, right)
        };
        self.add_computation(&[left, right], length, cost, move |builder, nodes| {
            builder.multiply_matrices(nodes[0], nodes[1], shape)
        })
    }

    /// Sums `source`, as an array `[outer][count][inner]`, over the middle axis.
    pub fn sum_axis(&mut self, source: Vector, count: usize, inner: usize) -> Vector {
        self.add_computation(
            &[source],
            source.length / count,
            TaskCost::default(),
            move |builder, nodes| builder.sum_axis(nodes[0], count, inner),
        )
    }

    /// Returns the `length` sums that the map of `build_map` makes of `source`.
    pub fn map_rows(
        &mut self,
        source: Vector,
        length: usize,
        build_map: impl Fn() -> RowMap + Send + Sync + 'static,
    ) -> Vector {
        let cost = TaskCost {
            // Two nodes for each distinct size of a group.
            slice_count: 2 * length.min((2 * source.length).isqrt() + 1),
            ..TaskCost::new(0, 2)
        };
        let sums = self.add_computation(&[source], length, cost, move |builder, nodes| {
            build_map().map_values(builder, nodes[0])
        });
        self.get_producer_mut(sums).description_bytes +=
            ((source.length + length) * size_of::<u32>()) as u64;
        sums
    }

    fn add_computation(
        &mut self,
        operands: &[Vector],
        length: usize,
        cost: TaskCost,
        recipe: impl Fn(&mut Builder, &[NodeId]) -> NodeId + Send + Sync + 'static,
    ) -> Vector {
        self.add_task(operands, &[length], cost, move |builder, nodes| {
            vec![recipe(builder, nodes)]
        })[0]
    }
}

fn get_product_cost(left: Vector, right: Vector) -> TaskCost {
    TaskCost::new(usize::from(!left.is_public && !right.is_public), 0)
}
