//! The meaning of each operation, computed one element at a time.

use quorate_circuit::stage::{Indices, NodeId, Operation, Term};
use quorate_math::Field;

/// The elements of each node.
pub struct Reference {
    pub field: Field,
    pub values: Vec<Vec<u64>>,
}

impl Reference {
    pub fn get_elements(&self, node: NodeId) -> &[u64] {
        &self.values[node.0 as usize]
    }

    /// Returns element `index` of `operation`, which reads only nodes.
    pub fn compute_element(&self, operation: &Operation, index: usize) -> u64 {
        match operation {
            Operation::Constant(scalar) => *scalar,
            Operation::Literal(bytes) => self.field.read_element(bytes, index),
            Operation::Sum(terms) => {
                self.add_all(terms.iter().map(|&term| self.compute_term(term, index)))
            }
            Operation::Gather { source, indices } => {
                self.get_elements(*source)[get_source_index(indices, index)]
            }
            Operation::Concatenate(parts) => {
                let mut elements = parts.iter().flat_map(|&part| self.get_elements(part));
                *elements.nth(index).expect("index within the parts")
            }
            Operation::SumAxis {
                source,
                count,
                inner,
            } => {
                let start = index / inner * count * inner + index % inner;
                self.add_all((0..*count).map(|row| self.get_elements(*source)[start + row * inner]))
            }
            _ => unreachable!("the generator supplies the elements of {operation:?}"),
        }
    }

    fn compute_term(&self, term: Term, index: usize) -> u64 {
        let get = |node, index: usize| self.get_elements(node)[index];
        match term {
            Term::Scaled(scalar, node) => self.field.multiply_elements(scalar, get(node, index)),
            Term::Product(left, right) => self
                .field
                .multiply_elements(get(left, index), get(right, index)),
            Term::MatrixProduct(left, right, shape) => {
                let (row, column) = (index / shape.column_count, index % shape.column_count);
                let first_right_row = row / shape.row_count * shape.inner_count;
                self.add_all((0..shape.inner_count).map(|inner| {
                    let right_index = (first_right_row + inner) * shape.column_count + column;
                    self.field.multiply_elements(
                        get(left, row * shape.inner_count + inner),
                        get(right, right_index),
                    )
                }))
            }
            Term::Permuted(..) => unreachable!("the generator creates no permutation"),
        }
    }

    fn add_all(&self, summands: impl Iterator<Item = u64>) -> u64 {
        summands.fold(0, |sum, summand| self.field.add_elements(sum, summand))
    }
}

fn get_source_index(indices: &Indices, mut index: usize) -> usize {
    match indices {
        Indices::List(list) => list[index] as usize,
        Indices::Strided { offset, axes } => {
            axes.iter()
                .rev()
                .fold(*offset, |source_index, &(count, stride)| {
                    let position = index % count;
                    index /= count;
                    source_index + position * stride
                })
        }
    }
}
