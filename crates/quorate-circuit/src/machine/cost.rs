//! What a stage costs, known before it runs.

use std::collections::{BTreeMap, BTreeSet};

use quorate_math::Field;

use super::{BitShares, ScheduledStage};
use crate::stage::{
    Encoding, Indices, InputId, InputSource, Masking, Opening, OpeningId, Operation, Stage, Term,
    VariableId,
};

/// Allowance for the tiles of fused values.
const SCRATCH_BYTES: usize = 256 << 10;

/// Allowance for the description and the instructions of one value or pass.
const BOOKKEEPING_BYTES: usize = 256;

impl Opening {
    /// Returns whether the result is part of the public output of the stage.
    pub fn is_revealed(&self) -> bool {
        self.masking == Masking::Revealed
    }

    /// Returns the number of elements of `Mask` and of `Opened`.
    pub fn get_mask_length(&self) -> usize {
        match self.encoding {
            Encoding::Elements | Encoding::Bits => self.length,
            Encoding::BytesToBits => self.length.saturating_mul(8),
        }
    }

    /// Returns the number of field elements that travel.
    pub fn get_wire_length(&self) -> usize {
        match self.encoding {
            Encoding::Elements | Encoding::BytesToBits => self.length,
            Encoding::Bits => self.length.div_ceil(8),
        }
    }

    /// Returns the size of the wire form in `field`.
    pub fn get_size_bytes(&self, field: Field) -> usize {
        self.get_wire_length() * field.get_element_size_bytes()
    }
}

impl Stage {
    /// Returns the number of rounds.
    pub fn get_round_count(&self) -> usize {
        self.openings.last().map_or(0, |opening| opening.round + 1)
    }

    /// Returns the openings of `round`, in wire order.
    pub fn get_round_openings(&self, round: usize) -> impl Iterator<Item = (OpeningId, &Opening)> {
        let start = self
            .openings
            .partition_point(|opening| opening.round < round);
        let ids = (start as u32..).map(OpeningId);
        ids.zip(&self.openings[start..])
            .take_while(move |(_, opening)| opening.round == round)
    }

    /// Returns the size of one party's shares of `round`, which is also the size of its result.
    pub fn get_round_size_bytes(&self, round: usize) -> usize {
        let openings = self.get_round_openings(round);
        openings
            .map(|(_, opening)| opening.get_size_bytes(self.field))
            .sum()
    }

    /// Returns whether `round` opens a value without a mask.
    pub fn has_reveal(&self, round: usize) -> bool {
        self.get_round_openings(round)
            .any(|(_, opening)| opening.is_revealed())
    }

    /// Returns the number of multiplications in all matrix products.
    pub(crate) fn count_matrix_multiplications(&self) -> u64 {
        let counts = self.iter_terms().map(|term| match term {
            Term::MatrixProduct(_, _, shape) => {
                (shape.batch_count * shape.row_count * shape.column_count) as u64
                    * shape.inner_count as u64
            }
            _ => 0,
        });
        counts.sum()
    }

    fn iter_terms(&self) -> impl Iterator<Item = &Term> {
        let sums = self.nodes.iter().filter_map(|node| match &node.operation {
            Operation::Sum(terms) => Some(terms),
            _ => None,
        });
        (self.openings.iter().map(|opening| &opening.terms))
            .chain(sums)
            .flatten()
    }

    /// Returns the input parts that the stage reads.
    pub fn get_inputs(&self) -> BTreeSet<InputId> {
        let sources = self.nodes.iter().filter_map(|node| match node.operation {
            Operation::Input { source, .. } => Some(source),
            _ => None,
        });
        sources.collect()
    }
}

impl ScheduledStage {
    /// Returns the size of each bank's part up to the last element that the stage reads. A part holds
    /// one bit per [`BitShares::Subfield`] bit, from which its share is expanded. The sorted `reshared_banks`
    /// have explicit shares instead, of a byte per bit.
    fn get_input_sizes_bytes(
        &self,
        bit_shares: BitShares,
        reshared_banks: &[usize],
    ) -> BTreeMap<InputId, usize> {
        let mut lengths = BTreeMap::new();
        for node in &self.nodes {
            if let Operation::Input { source, offset } = node.operation
                && matches!(source.source, InputSource::Bank(_))
            {
                let length = lengths.entry(source).or_insert(0);
                *length = offset.saturating_add(node.length).max(*length);
            }
        }
        let is_reshared = |id: InputId| matches!(id.source, InputSource::Bank(bank) if reshared_banks.binary_search(&bank).is_ok());
        let to_bytes = |id, length: usize| match (self.field, bit_shares) {
            (Field::Binary, BitShares::Subfield) if !is_reshared(id) => length / 8,
            (field, _) => length.saturating_mul(field.get_element_size_bytes()),
        };
        lengths
            .into_iter()
            .map(|(id, length)| (id, to_bytes(id, length)))
            .collect()
    }

    /// Returns the peak memory of one party's evaluation, or zero for a malformed stage.
    ///
    /// It covers stored values, opened results, outgoing shares and the cached masks of variables,
    /// but neither the input bundles nor the previous checkpoint.
    pub fn estimate_memory_bytes(&self, bit_shares: BitShares) -> usize {
        let estimates = self.estimate_rounds_bytes(bit_shares, &BTreeMap::new());
        estimates.into_iter().max().unwrap_or_default()
    }

    /// Returns, for each round, the peak memory from the start of that round on, including the banks'
    /// input parts that remain to be read. The dealers' bundles outlive the stage, and are left out.
    /// `reshared_banks` is [`crate::ProgramContext::reshared_banks`].
    pub fn estimate_remaining_memory_bytes(
        &self,
        bit_shares: BitShares,
        reshared_banks: &[usize],
    ) -> Vec<usize> {
        let input_sizes_bytes = self.get_input_sizes_bytes(bit_shares, reshared_banks);
        let mut estimates = self.estimate_rounds_bytes(bit_shares, &input_sizes_bytes);
        for round in (1..estimates.len()).rev() {
            estimates[round - 1] = estimates[round - 1].max(estimates[round]);
        }
        estimates
    }

    /// Returns the peak memory of each round, and of the work after the last one.
    fn estimate_rounds_bytes(
        &self,
        bit_shares: BitShares,
        input_sizes_bytes: &BTreeMap<InputId, usize>,
    ) -> Vec<usize> {
        let Ok(schedule) = self.get_schedule(bit_shares) else {
            return Vec::new();
        };
        let (graph, subgraphs) = (&schedule.graph, &schedule.subgraphs);
        let fixed_bytes = BOOKKEEPING_BYTES * (graph.values.len() + schedule.passes.len())
            + subgraphs.len() * (self.get_large_tile_bytes() + SCRATCH_BYTES)
            + self.count_list_bytes();
        // For the start of each round: the peak of the stored values, and the inputs that remain to be read.
        let mut remainders = vec![(0, BTreeSet::new()); self.get_round_count() + 1];
        for subgraph in subgraphs {
            let peaks = subgraph.compute_remaining_peaks_bytes(graph);
            let (last_reads, mut start) = (subgraph.find_last_reads(graph), 0);
            for ((peak_bytes, inputs), ends) in remainders.iter_mut().zip(&subgraph.rounds) {
                *peak_bytes += peaks[start];
                let reads = last_reads
                    .iter()
                    .filter(|&(_, &position)| position >= start);
                inputs.extend(reads.map(|(&id, _)| id));
                start = ends.sent.min(peaks.len() - 1);
            }
        }
        let (mut opened_bytes, mut estimates) = (0, Vec::new());
        for (round, (peak_bytes, inputs)) in remainders.into_iter().enumerate() {
            let size_bytes = self.get_round_size_bytes(round);
            opened_bytes += bit_shares.get_result_expansion() * size_bytes;
            let kept_bytes = self.count_kept_bytes(round, bit_shares);
            let input_bytes = (inputs.iter().filter_map(|id| input_sizes_bytes.get(id)))
                .fold(0, |sum: usize, &size_bytes| sum.saturating_add(size_bytes));
            // Until a variable is read, its mask can be in the cache.
            let cached_bytes = match round {
                0 => self.count_variable_bytes(bit_shares, |_| true),
                _ => 0,
            };
            let evaluation_bytes =
                fixed_bytes + cached_bytes.max(kept_bytes + peak_bytes) + opened_bytes + size_bytes;
            estimates.push(input_bytes.saturating_add(evaluation_bytes));
        }
        estimates
    }

    /// Returns the size of the index lists, which the forms of one value share.
    fn count_list_bytes(&self) -> usize {
        let lists = self.nodes.iter().filter_map(|node| match &node.operation {
            Operation::Gather {
                indices: Indices::List(list),
                ..
            } => Some((list.as_ptr(), size_of_val(&**list))),
            _ => None,
        });
        BTreeMap::from_iter(lists).values().sum()
    }

    /// A permutation or a matrix is one tile, so its operands, its sum and its recomputation can be whole
    /// vectors. So are the operands of a sum by key, and the result of a translation.
    fn get_large_tile_bytes(&self) -> usize {
        let lengths = self.iter_terms().filter_map(|term| match term {
            Term::Permuted(_, _, shape) => Some(3 * shape.get_length()),
            Term::MatrixProduct(_, _, shape) if self.field == Field::Binary => {
                Some(shape.row_count * (shape.inner_count + 3 * shape.column_count))
            }
            _ => None,
        });
        let operand_lengths = self.nodes.iter().filter_map(|node| match node.operation {
            Operation::SumByKey { keys, .. } => {
                Some(node.length + self.nodes[keys.0 as usize].length)
            }
            Operation::Translate { .. } => Some(node.length),
            _ => None,
        });
        lengths.max().unwrap_or(0) + operand_lengths.max().unwrap_or(0)
    }

    /// Returns the size of the masks of the output variables up to `round`, and of the retained
    /// variables that are read.
    fn count_kept_bytes(&self, round: usize, bit_shares: BitShares) -> usize {
        let outputs = self
            .outputs
            .iter()
            .map(|(_, id)| &self.openings[id.0 as usize])
            .filter(|opening| opening.round <= round)
            .map(|opening| {
                self.get_mask_size_bytes(
                    bit_shares,
                    opening.get_mask_length(),
                    opening.encoding != Encoding::Elements,
                )
            });
        let retained_ids = BTreeSet::from_iter(&self.retained);
        outputs.sum::<usize>()
            + self.count_variable_bytes(bit_shares, |id| retained_ids.contains(&id))
    }

    /// Returns the size of the masks of the selected variables that are read.
    fn count_variable_bytes(
        &self,
        bit_shares: BitShares,
        is_selected: impl Fn(VariableId) -> bool,
    ) -> usize {
        let sizes_bytes = self.nodes.iter().map(|node| match node.operation {
            Operation::Variable { id, is_bits } if is_selected(id) => {
                self.get_mask_size_bytes(bit_shares, node.length, is_bits)
            }
            _ => 0,
        });
        sizes_bytes.sum()
    }

    fn get_mask_size_bytes(&self, bit_shares: BitShares, length: usize, is_bits: bool) -> usize {
        match (self.field, bit_shares) {
            (Field::Binary, BitShares::Subfield) if is_bits => length / 2,
            (field, _) => length * field.get_element_size_bytes(),
        }
    }
}
