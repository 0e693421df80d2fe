//! A two-stage program that uses every kind of term and opening.

use std::sync::Arc;

use quorate_circuit::InputKind;
use quorate_circuit::cleartext::CleartextEvaluator;
use quorate_circuit::stage::{
    Encoding, Indices, InputId, Masking, Node, NodeId, Opening, OpeningId, Operation, Release,
    Stage, Term, VariableId,
};
use quorate_math::{Field, MatrixShape, PermutationShape, PrssDealer, SharingParameters, Subset};
use quorate_types::ids::PlanDigest;
use rand::{CryptoRng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, Hooks, derive_randomness};

pub const FIELDS: [Field; 2] = [Field::Binary, Field::Prime];
pub const INPUT: InputId = InputId::from_bank(0, 0);

/// Not a multiple of eight, so that packed openings have padding.
pub const LENGTH: usize = 12;

pub const PERMUTATION_SHAPE: PermutationShape = PermutationShape {
    block_count: 4,
    row_length: 3,
    block_size: 5,
};

pub fn get_input_kind(field: Field) -> InputKind {
    match field {
        Field::Binary => InputKind::Bits,
        Field::Prime => InputKind::Integers,
    }
}

/// Returns `encoding` in the binary field, and the only encoding in the prime field.
pub fn choose_encoding(field: Field, encoding: Encoding) -> Encoding {
    match field {
        Field::Binary => encoding,
        Field::Prime => Encoding::Elements,
    }
}

pub struct StageBuilder(pub Stage);

impl StageBuilder {
    pub fn new(field: Field) -> Self {
        Self(Stage {
            field,
            nodes: Vec::new(),
            openings: Vec::new(),
            zero_assertions: Vec::new(),
            outputs: Vec::new(),
            retained: Vec::new(),
        })
    }

    pub fn add_node(&mut self, length: usize, operation: Operation) -> NodeId {
        self.0.nodes.push(Node { length, operation });
        NodeId(self.0.nodes.len() as u32 - 1)
    }

    pub fn add_input(&mut self, offset: usize, length: usize) -> NodeId {
        self.add_node(
            length,
            Operation::Input {
                source: INPUT,
                offset,
            },
        )
    }

    pub fn add_opening(
        &mut self,
        round: usize,
        length: usize,
        terms: &[Term],
        encoding: Encoding,
        is_revealed: bool,
    ) -> OpeningId {
        self.0.openings.push(Opening {
            round,
            length,
            terms: terms.to_vec(),
            encoding: choose_encoding(self.0.field, encoding),
            masking: match is_revealed {
                true => Masking::Revealed,
                false => Masking::Fresh,
            },
        });
        OpeningId(self.0.openings.len() as u32 - 1)
    }

    /// Adds the first [`LENGTH`] elements of `Opened - Mask`.
    fn add_result(&mut self, id: OpeningId) -> NodeId {
        let length = self.0.openings[id.0 as usize].get_mask_length();
        let opened = self.add_node(length, Operation::Opened(id));
        let mask = self.add_node(length, Operation::Mask(id));
        let terms = vec![
            Term::Scaled(1, opened),
            Term::Scaled(self.0.field.negate_element(1), mask),
        ];
        let source = self.add_node(length, Operation::Sum(terms));
        let indices = Indices::Strided {
            offset: 0,
            axes: vec![(LENGTH, 1)],
        };
        self.add_node(LENGTH, Operation::Gather { source, indices })
    }
}

pub struct NoHooks;

impl Hooks for NoHooks {}

pub struct Fixture {
    dealer: PrssDealer,
    pub field: Field,
    pub cluster: Cluster,
    pub input: Vec<u8>,
    pub stages: [Arc<Stage>; 2],
    pub release: Release,
}

impl Fixture {
    /// Creates a cluster in which exactly the 2t+1 last parties take part.
    pub fn new(field: Field, party_count: usize, threshold: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let parameters =
            SharingParameters::new(party_count, threshold).expect("allowed parameters");
        let dealer = PrssDealer::generate_seeds(parameters, &mut rng).expect("a PRSS cluster");
        let mut cluster = Cluster::new(&dealer, parameters);
        cluster
            .parties
            .drain(..party_count - parameters.get_quorum_size());
        let input = generate_input(field, &mut rng);
        cluster.share_input(INPUT, get_input_kind(field), &input, &mut rng);
        Self {
            dealer,
            field,
            cluster,
            input,
            stages: [build_first_stage(field), build_second_stage(field)].map(Arc::new),
            release: build_release(field),
        }
    }

    /// Returns a copy of the cluster that has no record of earlier uses of the labels of `attempt`.
    pub fn start_attempt(&self, attempt: u32) -> Cluster {
        let mut cluster = self.cluster.clone();
        for party in &mut cluster.parties {
            party.randomness =
                derive_randomness(&self.dealer, party.index, PlanDigest::default(), attempt);
        }
        cluster
    }

    /// Returns the evaluator after both stages.
    pub fn run_cleartext(&self) -> CleartextEvaluator {
        let mut evaluator = CleartextEvaluator::default();
        evaluator.set_input(INPUT, get_input_kind(self.field), &self.input);
        for stage in &self.stages {
            evaluator
                .run_stage(Stage::clone(stage))
                .expect("valid stage");
        }
        evaluator
    }
}

/// Returns two random vectors of [`LENGTH`] elements, followed by zeros.
fn generate_input(field: Field, rng: &mut impl CryptoRng) -> Vec<u8> {
    let elements_per_wire_element = if field == Field::Binary { 8 } else { 1 };
    let mut input = field.sample_vector(2 * LENGTH / elements_per_wire_element, rng);
    input.resize(2 * input.len(), 0);
    input
}

fn build_first_stage(field: Field) -> Stage {
    let mut builder = StageBuilder::new(field);
    let [left, right, zeros] = [0, 1, 2].map(|index| builder.add_input(index * LENGTH, LENGTH));
    builder.0.zero_assertions.push(zeros);
    let product = builder.add_opening(
        0,
        LENGTH,
        &[Term::Product(left, right)],
        Encoding::Bits,
        false,
    );
    let shape = MatrixShape {
        batch_count: 3,
        row_count: 2,
        inner_count: 2,
        column_count: 2,
    };
    let terms = [
        Term::MatrixProduct(left, right, shape),
        Term::Scaled(7, left),
    ];
    let matrices = builder.add_opening(0, LENGTH, &terms, Encoding::BytesToBits, false);
    let [product, matrices] = [product, matrices].map(|id| builder.add_result(id));

    let terms = [
        Term::Product(product, matrices),
        Term::Product(left, left),
        Term::Scaled(1, product),
    ];
    let bits = builder.add_opening(1, LENGTH, &terms, Encoding::Bits, false);
    let elements = builder.add_opening(
        1,
        LENGTH,
        &[Term::Scaled(9, matrices)],
        Encoding::Elements,
        false,
    );
    builder.add_opening(
        1,
        LENGTH,
        &[Term::Product(product, right)],
        Encoding::Bits,
        true,
    );
    builder.0.outputs = vec![(VariableId(0), bits), (VariableId(1), elements)];
    builder.0
}

/// Returns a stage that shares the elements `0, 1, 2, ..`, permutes them and reveals them.
pub fn build_permutation_stage(subset: Subset) -> Stage {
    let mut builder = StageBuilder::new(Field::Binary);
    let (shape, length) = (PERMUTATION_SHAPE, PERMUTATION_SHAPE.get_length());
    let permutation = builder.add_node(shape.get_share_length(), Operation::Permutation(subset));
    let literal = builder.add_node(length, Operation::Literal((0..length as u8).collect()));
    let id = builder.add_opening(
        0,
        length,
        &[Term::Scaled(1, literal)],
        Encoding::Elements,
        false,
    );
    let parts = [Operation::Opened(id), Operation::Mask(id)];
    let terms = parts.map(|part| Term::Scaled(1, builder.add_node(length, part)));
    let values = builder.add_node(length, Operation::Sum(terms.to_vec()));
    let terms = [Term::Permuted(values, permutation, shape)];
    builder.add_opening(1, length, &terms, Encoding::Elements, true);
    builder.0
}

fn build_second_stage(field: Field) -> Stage {
    let mut builder = StageBuilder::new(field);
    let [bits, elements] = [0, 1].map(|id| {
        builder.add_node(
            LENGTH,
            Operation::Variable {
                id: VariableId(id),
                is_bits: false,
            },
        )
    });
    let product = builder.add_opening(
        0,
        LENGTH,
        &[Term::Product(bits, elements)],
        Encoding::Elements,
        false,
    );
    builder.0.outputs = vec![(VariableId(2), product)];
    builder.0.retained = vec![VariableId(0)];
    builder.0
}

fn build_release(field: Field) -> Release {
    let mut builder = StageBuilder::new(field);
    let variables = [0, 2].map(|id| {
        builder.add_node(
            LENGTH,
            Operation::Variable {
                id: VariableId(id),
                is_bits: false,
            },
        )
    });
    let view = builder.add_node(2 * LENGTH, Operation::Concatenate(variables.to_vec()));
    Release {
        field,
        format: quorate_circuit::OutputFormat::Arrays(field),
        nodes: builder.0.nodes,
        views: vec![view],
    }
}
