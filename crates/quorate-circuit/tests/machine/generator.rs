//! Generates random well-formed stages, with their expected output.

use quorate_circuit::stage::{
    Encoding, Indices, InputId, Masking, Node, NodeId, Opening, OpeningId, Operation, Stage, Term,
};
use quorate_math::{Field, MatrixShape};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::reference::Reference;

pub const INPUT: InputId = InputId::from_bank(0, 0);

const MAX_LENGTH: usize = 100_000;

pub struct Generator {
    stage: Stage,
    reference: Reference,
    input: Vec<u8>,
    /// The nodes whose elements do not depend on a mask, and whether each is secret.
    candidates: Vec<(NodeId, bool)>,
    /// Lengths reach several tiles in some stages, and are tiny in others.
    largest_count: usize,
    rng: ChaCha8Rng,
}

impl Generator {
    /// Returns a stage, its packed input and its revealed output.
    pub fn generate_case(field: Field, seed: u64) -> (Stage, Vec<u8>, Vec<u8>) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut generator = Self {
            stage: Stage {
                field,
                nodes: Vec::new(),
                openings: Vec::new(),
                zero_assertions: Vec::new(),
                outputs: Vec::new(),
                retained: Vec::new(),
            },
            reference: Reference {
                field,
                values: Vec::new(),
            },
            input: field.sample_vector(MAX_LENGTH + 100, &mut rng),
            candidates: Vec::new(),
            largest_count: [3, 9, 30][seed as usize % 3],
            rng,
        };
        let last_round = generator.rng.random_range(0..4);
        for round in 0..last_round {
            let openings: Vec<_> = (0..2)
                .map(|_| generator.add_opening(round, false))
                .collect();
            openings
                .into_iter()
                .for_each(|(id, sum)| generator.add_result(id, sum));
        }
        let sums = (0..3).flat_map(|_| generator.add_opening(last_round, true).1);
        let expected = field.encode_elements(&sums.collect::<Vec<_>>());
        (generator.stage, generator.input, expected)
    }

    fn draw_counts(&mut self) -> [usize; 3] {
        [(); 3].map(|()| self.rng.random_range(1..=self.largest_count))
    }

    fn add_opening(&mut self, round: usize, is_revealed: bool) -> (OpeningId, Vec<u64>) {
        let counts = self.draw_counts();
        let (length, terms) = (counts.iter().product(), self.draw_terms(counts, 2, 3));
        let sum = Operation::Sum(terms.clone());
        let sum = (0..length)
            .map(|index| self.reference.compute_element(&sum, index))
            .collect();
        let is_split = self.stage.field == Field::Binary && !is_revealed && self.rng.random();
        let encoding = if is_split {
            Encoding::BytesToBits
        } else {
            Encoding::Elements
        };
        self.stage.openings.push(Opening {
            round,
            length,
            terms,
            encoding,
            masking: match is_revealed {
                true => Masking::Revealed,
                false => Masking::Fresh,
            },
        });
        (OpeningId(self.stage.openings.len() as u32 - 1), sum)
    }

    fn add_result(&mut self, id: OpeningId, mut sum: Vec<u64>) {
        if self.stage.openings[id.0 as usize].encoding == Encoding::BytesToBits {
            sum = sum
                .iter()
                .flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1))
                .collect();
        }
        let opened = self.push_node(Operation::Opened(id), sum.clone());
        let mask = self.push_node(Operation::Mask(id), vec![0; sum.len()]);
        let terms = vec![
            Term::Scaled(1, opened),
            Term::Scaled(self.stage.field.negate_element(1), mask),
        ];
        let result = self.push_node(Operation::Sum(terms), sum);
        self.candidates.extend([(result, true); 8]);
    }

    /// Draws terms whose degree is at most `degree` times t.
    fn draw_terms(&mut self, counts: [usize; 3], degree: usize, depth: usize) -> Vec<Term> {
        let [batch_count, row_count, column_count] = counts;
        let term_count = if self.rng.random_ratio(1, 20) {
            10
        } else {
            self.rng.random_range(0..3)
        };
        let depth = if term_count > 3 { 0 } else { depth };
        let draw_term = |_| {
            let mut secrecy = [degree > 0, degree > 1];
            secrecy.shuffle(&mut self.rng);
            match self.rng.random_range(0..4) {
                0 => Term::Product(
                    self.draw_node(counts, secrecy[0], depth),
                    self.draw_node(counts, secrecy[1], depth),
                ),
                1 => {
                    let inner_count = self.rng.random_range(0..4);
                    let left =
                        self.draw_node([batch_count, row_count, inner_count], secrecy[0], depth);
                    let right =
                        self.draw_node([batch_count, inner_count, column_count], secrecy[1], depth);
                    Term::MatrixProduct(
                        left,
                        right,
                        MatrixShape {
                            batch_count,
                            row_count,
                            inner_count,
                            column_count,
                        },
                    )
                }
                2 => Term::Scaled(1, self.draw_node(counts, degree > 0, depth)),
                _ => Term::Scaled(
                    self.draw_scalar(),
                    self.draw_node(counts, degree > 0, depth),
                ),
            }
        };
        (0..term_count).map(draw_term).collect()
    }

    fn draw_scalar(&mut self) -> u64 {
        self.rng.random_range(0..self.stage.field.get_order())
    }

    /// Adds a node whose length is the product of `counts`.
    fn draw_node(&mut self, counts: [usize; 3], may_be_secret: bool, depth: usize) -> NodeId {
        let length: usize = counts.iter().product();
        let operation = match self.rng.random_range(0..if depth == 0 { 4 } else { 8 }) {
            0 if may_be_secret && length <= MAX_LENGTH => return self.add_input(length),
            0 => Operation::Literal(self.stage.field.sample_vector(length, &mut self.rng).into()),
            1..=3 => self.draw_gather(counts, may_be_secret),
            4 | 5 => Operation::Sum(self.draw_terms(counts, may_be_secret.into(), depth - 1)),
            6 => {
                let split = self.rng.random_range(0..=counts[0]);
                let parts = [split, counts[0] - split].map(|count| {
                    self.draw_node([count, counts[1], counts[2]], may_be_secret, depth - 1)
                });
                Operation::Concatenate(parts.to_vec())
            }
            _ => {
                let (count, outer_count) = (
                    self.rng.random_range(0..6),
                    [1, counts[0]][usize::from(self.rng.random_bool(0.5))],
                );
                let inner = length.checked_div(outer_count).unwrap_or(0);
                let source = self.draw_node([outer_count, count, inner], may_be_secret, 0);
                Operation::SumAxis {
                    source,
                    count,
                    inner,
                }
            }
        };
        let elements = (0..length)
            .map(|index| self.reference.compute_element(&operation, index))
            .collect();
        let node = self.push_node(operation, elements);
        self.candidates.push((node, may_be_secret));
        node
    }

    fn draw_gather(&mut self, counts: [usize; 3], may_be_secret: bool) -> Operation {
        let usable = self.candidates.iter().filter(|&&(node, is_secret)| {
            (may_be_secret || !is_secret) && !self.reference.get_elements(node).is_empty()
        });
        let Some(&&(source, _)) = usable.collect::<Vec<_>>().choose(&mut self.rng) else {
            return Operation::Constant(self.draw_scalar());
        };
        let source_length = self.reference.get_elements(source).len();
        // A permutation of the axes of an array, with broadcasts wherever the source is too short.
        let mut order = [2, 1, 0];
        if self.rng.random() {
            order.shuffle(&mut self.rng);
        }
        let (mut axes, mut span) = (counts.map(|count| (count, 0)), 1);
        for axis in order {
            let stride = span + usize::from(self.rng.random_ratio(1, 5));
            let new_span = span + counts[axis].saturating_sub(1) * stride;
            if new_span <= source_length {
                (axes[axis].1, span) = (stride, new_span);
            }
        }
        let indices = match self.rng.random_ratio(1, 6) {
            true => Indices::List(
                (0..counts.iter().product::<usize>())
                    .map(|_| self.rng.random_range(0..source_length as u32))
                    .collect(),
            ),
            false => Indices::Strided {
                offset: self.rng.random_range(0..=source_length - span),
                axes: axes.to_vec(),
            },
        };
        Operation::Gather { source, indices }
    }

    fn add_input(&mut self, length: usize) -> NodeId {
        let offset = self.rng.random_range(0..100);
        let elements = (offset..offset + length).map(|index| match self.stage.field {
            Field::Binary => u64::from(self.input[index / 8] >> (index % 8) & 1),
            Field::Prime => Field::Prime.read_element(&self.input, index),
        });
        let node = self.push_node(
            Operation::Input {
                source: INPUT,
                offset,
            },
            elements.collect(),
        );
        self.candidates.push((node, true));
        node
    }

    fn push_node(&mut self, operation: Operation, elements: Vec<u64>) -> NodeId {
        self.stage.nodes.push(Node {
            length: elements.len(),
            operation,
        });
        self.reference.values.push(elements);
        NodeId(self.stage.nodes.len() as u32 - 1)
    }
}
