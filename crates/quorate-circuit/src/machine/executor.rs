//! Runs the instructions of one subgraph of a schedule.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_math::{add_packed_bits, add_packed_nibbles, pack_nibbles, split_bit_planes};

use super::buffer::{Buffer, BufferPool, Scratch};
use super::factors::absorb_tile;
use super::graph::Kind;
use super::pass::{Pass, Role};
use super::reader::Reader;
use super::schedule::{Instruction, Schedule, Subgraph};
use super::stream::Stream;
use super::{Backend, CheckTerm, Secret, SecretSource, Subject};
use crate::stage::{Encoding, NodeId, OpeningId, PRIME_BIT_COUNT, Stage};

/// The bits that one call of the keystream kernel yields.
const SECRET_TILE_LENGTH: usize = 64 << 10;

pub(super) struct Executor {
    pub schedule: Arc<Schedule>,
    subgraph_index: usize,
    /// The result of each opened round.
    pub opened: Vec<Bytes>,
    /// The outgoing shares of the openings that are begun and not yet opened.
    pub shares: BTreeMap<OpeningId, Vec<u8>>,
    /// Index of the next instruction.
    pub position: usize,
    remaining_peaks_bytes: Vec<usize>,
    stored: Vec<Option<Buffer>>,
    streams: BTreeMap<NodeId, Stream>,
    pool: BufferPool,
    scratch: Scratch,
}

impl Executor {
    pub fn new(schedule: Arc<Schedule>, subgraph_index: usize) -> Self {
        let subgraph = &schedule.subgraphs[subgraph_index];
        Self {
            subgraph_index,
            opened: Vec::new(),
            shares: BTreeMap::new(),
            position: 0,
            remaining_peaks_bytes: subgraph.compute_remaining_peaks_bytes(&schedule.graph),
            stored: vec![None; schedule.graph.values.len()],
            streams: BTreeMap::new(),
            pool: BufferPool::default(),
            scratch: Scratch::default(),
            schedule,
        }
    }

    pub fn get_subgraph(&self) -> &Subgraph {
        &self.schedule.subgraphs[self.subgraph_index]
    }

    /// Runs the instructions of `stage` before index `end`, without the shares of opened rounds.
    pub fn run_stage(&mut self, stage: &Stage, end: usize, backend: &mut impl Backend) {
        while self.position < end {
            let instruction = self.get_subgraph().instructions[self.position];
            match instruction {
                Instruction::BeginRound => backend.begin_round(),
                Instruction::Begin(id) => self.begin_opening(stage, id, backend),
                Instruction::Store(id) if self.try_open_stream(id, backend) => {}
                Instruction::Evaluate { pass, is_sent } => {
                    self.run_pass(stage, pass, is_sent, backend)
                }
                _ => self.run_local(instruction, backend),
            }
            self.position += 1;
        }
        // The tiles would leave the cache while the stage waits, and the thread's next task can use them.
        self.scratch = Scratch::default();
    }

    /// Runs all instructions of a release and returns the value `result`.
    pub fn run_release(mut self, result: NodeId, source: &mut impl SecretSource) -> Vec<u8> {
        while let Some(&instruction) = self.get_subgraph().instructions.get(self.position) {
            self.run_local(instruction, source);
            self.position += 1;
        }
        self.stored[result.0 as usize]
            .take()
            .unwrap_or_default()
            .to_vec()
    }

    fn run_local(&mut self, instruction: Instruction, source: &mut impl SecretSource) {
        let limit_bytes = self.remaining_peaks_bytes[self.position];
        let graph = &self.schedule.graph;
        match instruction {
            Instruction::Store(id) => {
                let value = graph.get_value(id);
                let mut buffer = self.pool.take_buffer(graph.get_size_bytes(id), limit_bytes);
                match (&value.kind, self.take_streamed_sum(id)) {
                    (_, Some(sum)) => buffer.copy_from_slice(&sum),
                    (&Kind::Secret(secret), _) if value.is_compact => {
                        Self::write_compact_secret(secret, value.length, source, &mut buffer);
                    }
                    (&Kind::Secret(secret), _) => source.write_secret(secret, &mut buffer),
                    (&Kind::PublicVariable(id), _)
                        if let Some(opened) = source.get_variable(id) =>
                    {
                        opened.write_in_field(graph.field, &mut buffer);
                    }
                    (&Kind::PackedVariable(id), _)
                        if let Some(opened) = source.get_variable(id) =>
                    {
                        buffer.copy_from_slice(&opened.data[..value.length]);
                    }
                    (&Kind::PublicPlanes(id), _) if let Some(opened) = source.get_variable(id) => {
                        let integers = &opened.data[..opened.length * size_of::<u64>()];
                        split_bit_planes(&mut buffer, value.length / PRIME_BIT_COUNT, integers);
                    }
                    _ => self.get_reader().write_value(id, &mut buffer),
                }
                self.stored[id.0 as usize] = Some(buffer);
            }
            Instruction::Free(id) => {
                self.streams.remove(&id);
                if let Some(buffer) = self.stored[id.0 as usize].take() {
                    self.pool.return_buffer(buffer, limit_bytes);
                }
            }
            Instruction::BeginRound | Instruction::Begin(_) | Instruction::Evaluate { .. } => {}
        }
    }

    /// Prepares the value `id` if it is streamed. Returns whether it is.
    fn try_open_stream(&mut self, id: NodeId, backend: &impl Backend) -> bool {
        let graph = &self.schedule.graph;
        let value = graph.get_value(id);
        let (Kind::Secret(Secret::Input { source, offset }), Some(_)) =
            (&value.kind, value.streamed_matrix_length)
        else {
            return false;
        };
        let stream = Stream::new(graph, id, backend.get_bit_input(*source), *offset);
        self.streams.insert(id, stream);
        true
    }

    /// Returns the value `id`, if it is a sum that the expansion of a streamed input has computed.
    fn take_streamed_sum(&self, id: NodeId) -> Option<Buffer> {
        match self.schedule.graph.get_value(id).kind {
            Kind::SumAxis { source, .. } => self.streams.get(&source)?.take_sum(id),
            _ => None,
        }
    }

    fn write_compact_secret(
        mut secret: Secret,
        length: usize,
        source: &mut impl SecretSource,
        output: &mut [u8],
    ) {
        if source.try_write_nibbles(secret, output) {
            return;
        }
        // Only an input can be read in parts.
        let tile_length = match secret {
            Secret::Input { .. } => SECRET_TILE_LENGTH.min(length),
            _ => length,
        };
        let mut tile = Buffer::new(tile_length);
        for (index, nibbles) in output.chunks_mut(tile_length.div_ceil(2)).enumerate() {
            let elements = &mut tile[..tile_length.min(length - index * tile_length)];
            source.write_secret(secret, elements);
            pack_nibbles(nibbles, elements);
            if let Secret::Input { offset, .. } = &mut secret {
                *offset += tile_length;
            }
        }
    }

    fn get_reader(&self) -> Reader<'_> {
        Reader {
            graph: &self.schedule.graph,
            stored: &self.stored,
            streams: &self.streams,
            opened: &self.opened,
            scratch: &self.scratch,
            is_packed: false,
        }
    }

    fn begin_opening(&mut self, stage: &Stage, id: OpeningId, backend: &mut impl Backend) {
        let opening = &stage.openings[id.0 as usize];
        if opening.round >= self.opened.len() {
            let mut shares = vec![0; opening.get_size_bytes(stage.field)];
            backend.add_zero_sharing(id, &mut shares);
            self.shares.insert(id, shares);
        }
    }

    fn run_pass(&mut self, stage: &Stage, pass: usize, is_sent: bool, backend: &mut impl Backend) {
        let mut shares = std::mem::take(&mut self.shares);
        let wire = match self.schedule.passes[pass].subject {
            Subject::Opening(id) if is_sent => {
                let opening = &stage.openings[id.0 as usize];
                shares.get_mut(&id).map(|shares| Wire {
                    shares,
                    is_packed: opening.encoding == Encoding::Bits,
                })
            }
            _ => None,
        };
        evaluate_pass(
            self.get_reader(),
            &self.schedule.passes[pass],
            wire,
            backend,
        );
        self.shares = shares;
    }
}

/// The outgoing shares of one opening.
struct Wire<'a> {
    shares: &'a mut [u8],
    is_packed: bool,
}

/// Adds `pass` to `wire` and to the check of `checker`.
///
/// The check never sees an intermediate result of the shares. It multiplies the operands again,
/// and absorbs them afterwards, so that a corrupted operand that entered both products fails the
/// degree check.
fn evaluate_pass(
    reader: Reader<'_>,
    pass: &Pass,
    mut wire: Option<Wire<'_>>,
    checker: &mut impl Backend,
) {
    let field = reader.graph.field;
    wire = wire.filter(|_| pass.role != Role::SummandCheck);
    let is_packing_allowed = wire.as_ref().is_none_or(|wire| wire.is_packed);
    for (reader, range) in reader.split_sum(pass.length, pass.iter_terms(), is_packing_allowed) {
        let mut sum = reader.take_tile(range.len());
        reader.write_sum(&pass.linear_terms, range.start, &mut sum);
        let mut recomputed = None;
        let term = match pass.role {
            Role::SharesAndCheck => Some(CheckTerm::Linear(pass.subject)),
            Role::SummandShares => None,
            Role::SummandCheck => Some(CheckTerm::Product(pass.subject)),
        };
        if let Some(term) = term.filter(|_| !pass.linear_terms.is_empty()) {
            absorb_tile(checker, term, range.start, &sum, reader.is_packed);
        }
        for (index, &term) in pass.secret_products.iter().enumerate() {
            let Some(factors) = reader.read_factors(term, range.clone()) else {
                continue;
            };
            if wire.is_some() {
                factors.add_product(field, &mut sum);
            }
            let products = recomputed.get_or_insert_with(|| {
                let mut products = reader.take_tile(range.len());
                products.fill(0);
                products
            });
            factors.add_product(field, products);
            factors.absorb_operands(checker, pass.first_operand_index + 2 * index);
        }
        if let Some(products) = recomputed {
            let term = CheckTerm::Product(pass.subject);
            absorb_tile(checker, term, range.start, &products, reader.is_packed);
        }
        match &mut wire {
            Some(wire) if wire.is_packed => {
                let shares = &mut wire.shares[range.start / 8..range.end.div_ceil(8)];
                match reader.is_packed {
                    true => add_packed_nibbles(shares, &sum),
                    false => add_packed_bits(shares, &sum),
                }
            }
            Some(wire) => field.add_vector(&mut wire.shares[reader.to_bytes(range)], &sum),
            None => {}
        }
    }
}
