//! The chunks with dealt randomness, or with a large k. They pass through the [`ChunkStep`]s as a pipeline, so a stage has one chunk
//! per step at most, whatever the list's length.

use std::ops::Range;

use bytes::Bytes;
use quorate_math::Field;

use super::{ChunkPipeline, ChunkShape, select_chunk};
use crate::gadgets::{SumReader, sum_columns_modulo_prime};
use crate::report::bundle::BundleLayout;
use crate::report::filter_first::compaction::Compaction;
use crate::report::filter_first::conversion::{Conversion, get_chunk_mask};
use crate::report::filter_first::counter::{MaskProducts, MaskedPrefixes};
use crate::report::filter_first::extraction::Extraction;
use crate::report::filter_first::shape::Filter;
use crate::report::filter_first::total_planes::TotalPlanes;
use crate::report::keys::{KeyTable, pack_key_range};
use crate::report::selection::order_draws;
use crate::report::totals::Totals;
use crate::report::variables::{MASKED_SUM, SURVIVOR_KEYS, VariableArray};
use crate::stage::{NodeId, PRIME_BIT_COUNT, Stage, VariableId};
use crate::{Builder, ProgramError};

/// A stage of the prime field publishes the totals of this many chunks.
const PUBLISHED_CHUNK_COUNT: usize = 4;

/// What a binary stage does with one chunk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ChunkStep {
    /// Reduces the masks and the published totals to two summands. With PRSS, [`Self::Convert`] does that too.
    Extract,
    /// Converts the totals to bits, and draws the sample.
    Convert,
    OrderSample,
    CountSurvivors,
    CompactKeys,
}

/// The steps with dealt randomness, whose many dealers would make the conversion twice as long as any other step.
const STEPS: [ChunkStep; 5] = [
    ChunkStep::Extract,
    ChunkStep::Convert,
    ChunkStep::OrderSample,
    ChunkStep::CountSurvivors,
    ChunkStep::CompactKeys,
];

/// A stage of the pipeline. Chunk `c` has step `i` in the cycle `c + i`.
#[derive(Clone, Copy)]
enum PipelineStage {
    /// Publishes the masked totals of the chunks that start in this cycle and in the next ones.
    Publish {
        cycle: usize,
    },
    Filter {
        cycle: usize,
    },
}

/// The public outputs of the finished steps of one chunk, each with the index of its stage.
type ChunkOutputs<'a> = [Option<(usize, &'a [u8])>; STEPS.len()];

/// Returns the extraction of the masks. With dealt randomness, a party holds a byte per bit of each bundle.
pub(super) fn get_extraction(threshold: usize, is_dealt: bool) -> Extraction {
    match is_dealt {
        true => Extraction::with_smallest_bundles(threshold),
        false => Extraction::new(threshold),
    }
}

impl ChunkShape {
    /// Returns the contents of a dealer's bundle: one mask per chunk.
    pub(super) fn get_unprepared_bundle_layout(&self, threshold: usize) -> BundleLayout {
        let extraction = get_extraction(threshold, self.is_dealt);
        let get_mask = |chunk| get_chunk_mask(extraction, chunk, self.count_rows(chunk));
        BundleLayout::from_masks((0..self.chunk_count).map(get_mask).collect(), None)
    }

    pub(super) fn count_unprepared_stages(&self) -> usize {
        self.iter_stages().count()
    }

    fn get_steps(&self) -> &'static [ChunkStep] {
        &STEPS[usize::from(!self.is_dealt)..]
    }

    fn get_filter(&self) -> Filter {
        Filter {
            sample: self.sample,
            pivot_rank: self.pivot_rank,
            compaction: Compaction::new(self.row_count.div_ceil(self.chunk_count)),
        }
    }

    fn iter_stages(&self) -> impl Iterator<Item = PipelineStage> {
        (0..self.chunk_count + self.get_steps().len() - 1).flat_map(|cycle| {
            let is_publishing = cycle < self.chunk_count && cycle % PUBLISHED_CHUNK_COUNT == 0;
            (is_publishing.then_some(PipelineStage::Publish { cycle }))
                .into_iter()
                .chain([PipelineStage::Filter { cycle }])
        })
    }

    /// Yields the chunks of `cycle` with their steps, in the order of their outputs.
    fn iter_steps(&self, cycle: usize) -> impl Iterator<Item = (usize, ChunkStep)> {
        ((0..=cycle).rev().zip(self.get_steps().iter().copied()))
            .filter(|&(chunk, _)| chunk < self.chunk_count)
    }

    /// Keeps the keys of the chunks that have ended before `cycle`.
    fn retain_survivors(&self, builder: &mut Builder, cycle: usize) {
        for chunk in 0..(cycle + 1).saturating_sub(self.get_steps().len()) {
            select_chunk(builder, chunk);
            builder.retain_variable(SURVIVOR_KEYS);
        }
    }

    /// Returns the chunks from `cycle` on whose totals are published before that cycle's binary stage.
    fn get_published_chunks(&self, cycle: usize) -> Range<usize> {
        cycle..(self.chunk_count).min((cycle + 1).next_multiple_of(PUBLISHED_CHUNK_COUNT))
    }
}

impl ChunkPipeline<'_> {
    pub(in crate::report::filter_first) fn build_unprepared_stage(
        &self,
        stage_index: usize,
        revealed: &[Bytes],
    ) -> Result<Stage, ProgramError> {
        let extraction = get_extraction(self.context.threshold, self.context.is_dealt);
        (self.context).validate_dealers(extraction.get_dealer_count())?;
        match self.shape.iter_stages().nth(stage_index) {
            Some(PipelineStage::Publish { cycle }) => Ok(self.build_publication_stage(cycle)),
            Some(PipelineStage::Filter { cycle }) => {
                self.build_filter_stage(cycle, &self.split_outputs(revealed)?)
            }
            None => unreachable!("stage {stage_index} follows the chunks"),
        }
    }

    fn build_publication_stage(&self, cycle: usize) -> Stage {
        let (mut builder, shape) = (Builder::new(Field::Prime), &self.shape);
        let chunks = shape.get_published_chunks(cycle);
        let totals = Totals::new(self.layout, self.context, &[]);
        let offset = totals.get_ring_offset();
        let totals = totals.sum_ring_range(&mut builder, offset, shape.get_rows(chunks.clone()));
        for chunk in chunks {
            let start = shape.get_rows(cycle..chunk).len();
            let totals = builder.gather_strided(totals, start, &[(shape.count_rows(chunk), 1)]);
            select_chunk(&mut builder, chunk);
            (self.get_conversion(chunk)).publish_totals(&mut builder, totals);
        }
        for (chunk, step) in shape.iter_steps(cycle) {
            select_chunk(&mut builder, chunk);
            self.retain_operands(&mut builder, chunk, step);
        }
        shape.retain_survivors(&mut builder, cycle);
        builder.compile_stage()
    }

    /// Keeps what the previous step of `chunk` has stored for `step`.
    fn retain_operands(&self, builder: &mut Builder, chunk: usize, step: ChunkStep) {
        let filter = self.shape.get_filter();
        match step {
            ChunkStep::Convert if self.shape.is_dealt => {
                let variables = (0..PRIME_BIT_COUNT).flat_map(get_summand_variables);
                return variables.for_each(|variable| builder.retain_variable(variable));
            }
            ChunkStep::Extract | ChunkStep::Convert => return,
            ChunkStep::OrderSample => filter.sample.retain_candidates(builder),
            ChunkStep::CountSurvivors => filter.sample.retain_draws(builder),
            ChunkStep::CompactKeys => filter.compaction.retain_ordinals(builder),
        }
        if step != ChunkStep::CompactKeys {
            filter.compaction.counter.retain_masks(builder);
        }
        self.get_planes(chunk).retain_variables(builder);
    }

    fn build_filter_stage(
        &self,
        cycle: usize,
        outputs: &[ChunkOutputs],
    ) -> Result<Stage, ProgramError> {
        let (mut stage_builder, shape) = (Builder::new(Field::Binary), &self.shape);
        let (builder, filter) = (&mut stage_builder, shape.get_filter());
        for (chunk, step) in shape.iter_steps(cycle) {
            let (planes, chunk_outputs) = (self.get_planes(chunk), &outputs[chunk]);
            select_chunk(builder, chunk);
            match step {
                ChunkStep::Extract => {
                    let columns = self.get_conversion(chunk).add_published_totals(builder);
                    for (bit, column) in columns.into_iter().enumerate() {
                        assert_eq!(column.len(), 2, "plane count of column {bit}");
                        for (variable, plane) in get_summand_variables(bit).into_iter().zip(column)
                        {
                            builder.store_variable(variable, plane);
                        }
                    }
                }
                ChunkStep::Convert => {
                    let columns = self.read_summands(builder, chunk);
                    let totals = sum_columns_modulo_prime(
                        builder,
                        columns,
                        planes.bit_count,
                        SumReader::NextLayer,
                    );
                    let totals = self.layout.compute_key_planes(builder, totals);
                    planes.store_planes(builder, &totals);
                    filter.draw_sample(builder, &totals);
                }
                ChunkStep::OrderSample => filter.order_sample(builder, planes),
                ChunkStep::CountSurvivors => {
                    let products = self.parse_products(chunk_outputs)?;
                    filter.count_survivors(
                        builder,
                        planes,
                        self.find_pivot(chunk_outputs)?,
                        &products,
                    );
                }
                ChunkStep::CompactKeys => {
                    let keys = self.compact_keys(builder, chunk, chunk_outputs)?;
                    if chunk + 1 == shape.chunk_count {
                        self.store_candidates(builder, outputs, keys)?;
                        return Ok(stage_builder.compile_stage());
                    }
                    builder.store_variable(SURVIVOR_KEYS, keys);
                }
            }
        }
        for chunk in shape.get_published_chunks(cycle).skip(1) {
            select_chunk(builder, chunk);
            builder.retain_variable(MASKED_SUM);
        }
        shape.retain_survivors(builder, cycle);
        Ok(stage_builder.compile_stage())
    }

    /// Returns two planes per power of two, which add up to the totals of `chunk` modulo the prime.
    fn read_summands(&self, builder: &mut Builder, chunk: usize) -> Vec<Vec<NodeId>> {
        if !self.shape.is_dealt {
            return self.get_conversion(chunk).add_published_totals(builder);
        }
        let row_count = self.shape.count_rows(chunk);
        Vec::from_iter((0..PRIME_BIT_COUNT).map(|bit| {
            let variables = get_summand_variables(bit);
            (variables.map(|variable| builder.read_bits(variable, row_count))).to_vec()
        }))
    }

    /// Returns the keys `[survivor][byte]` of `chunk`, which have the rows' indices in the whole list.
    fn compact_keys(
        &self,
        builder: &mut Builder,
        chunk: usize,
        outputs: &ChunkOutputs,
    ) -> Result<NodeId, ProgramError> {
        let compaction = self.shape.get_filter().compaction;
        let (products, prefixes) = self.parse_counts(outputs)?;
        let totals = self.get_planes(chunk).read_planes(builder);
        let start = self.shape.get_rows(0..chunk).end;
        let rows = start..start + compaction.get_row_count();
        let planes = pack_key_range(builder, self.layout, &totals, rows);
        Ok(compaction.compact_keys(builder, &planes, &products, &prefixes))
    }

    /// Stores the bit planes of the survivors of all chunks, which end with `last_keys`. The other
    /// candidates are zero, which is below every key.
    fn store_candidates(
        &self,
        builder: &mut Builder,
        outputs: &[ChunkOutputs],
        last_keys: NodeId,
    ) -> Result<(), ProgramError> {
        let (candidate_count, key_bit_count) = (
            self.shape.get_candidate_count(),
            self.shape.count_key_bits(),
        );
        let key_size_bytes = key_bit_count.div_ceil(8);
        let mut parts = Vec::new();
        for (chunk, outputs) in outputs[..outputs.len() - 1].iter().enumerate() {
            let length = self.parse_counts(outputs)?.1.total * key_size_bytes;
            select_chunk(builder, chunk);
            parts.push(builder.read_elements(SURVIVOR_KEYS, length));
        }
        parts.push(last_keys);
        let keys = builder.concatenate_values(&parts);
        let survivor_count = builder.get_length(keys) / key_size_bytes;
        let is_counted =
            |outputs: &ChunkOutputs| outputs[ChunkStep::CountSurvivors as usize].is_some();
        if survivor_count > candidate_count && outputs.iter().all(is_counted) {
            return Err(ProgramError::UnusableSample { survivor_count });
        }
        let table = KeyTable {
            row_count: survivor_count.min(candidate_count),
            block_size: 1,
            key_bit_count,
        };
        let keys = builder.gather_strided(keys, 0, &[(table.row_count * key_size_bytes, 1)]);
        let bits = builder.unpack_bytes(keys);
        let padding = builder.create_constant(0, candidate_count - table.row_count);
        let mut planes = table.load_all_rows(builder, bits);
        (planes.iter_mut())
            .for_each(|plane| *plane = builder.concatenate_values(&[*plane, padding]));
        builder.set_scope(0);
        (self
            .shape
            .get_dimensions(self.context.phase)
            .get_total_planes())
        .store_planes(builder, &planes);
        Ok(())
    }

    /// Divides the outputs of the stages among the chunks.
    fn split_outputs<'b>(
        &self,
        revealed: &'b [Bytes],
    ) -> Result<Vec<ChunkOutputs<'b>>, ProgramError> {
        let (filter, mut outputs) = (
            self.shape.get_filter(),
            vec![ChunkOutputs::default(); self.shape.chunk_count],
        );
        for (stage_index, (stage, output)) in self.shape.iter_stages().zip(revealed).enumerate() {
            let PipelineStage::Filter { cycle } = stage else {
                continue;
            };
            let mut output = &output[..];
            for (chunk, step) in self.shape.iter_steps(cycle) {
                let size_bytes = match step {
                    ChunkStep::Convert => filter.compaction.counter.get_products_size_bytes(),
                    ChunkStep::OrderSample => filter.sample.get_order_size_bytes(),
                    ChunkStep::CountSurvivors => filter.compaction.counter.get_counts_size_bytes(),
                    ChunkStep::Extract | ChunkStep::CompactKeys => 0,
                };
                let part = (output.split_off(..size_bytes))
                    .ok_or(ProgramError::InconsistentReveal { stage_index })?;
                outputs[chunk][step as usize] = Some((stage_index, part));
            }
        }
        Ok(outputs)
    }

    fn parse_products(&self, outputs: &ChunkOutputs) -> Result<MaskProducts, ProgramError> {
        let counter = self.shape.get_filter().compaction.counter;
        let products = parse_output(outputs, ChunkStep::Convert, |output| {
            counter.parse_products(output)
        })?;
        Ok(products.unwrap_or_else(|| counter.predict_outputs(0).0))
    }

    fn find_pivot(&self, outputs: &ChunkOutputs) -> Result<usize, ProgramError> {
        let filter = self.shape.get_filter();
        let draws = parse_output(outputs, ChunkStep::OrderSample, |output| {
            order_draws(filter.sample.draw_count, output)
        })?;
        Ok(draws.map_or(0, |draws| draws[filter.pivot_rank]))
    }

    /// Fails unless the chunk's survivors include its top rows and fit its capacity.
    fn parse_counts(
        &self,
        outputs: &ChunkOutputs,
    ) -> Result<(MaskProducts, MaskedPrefixes), ProgramError> {
        let (filter, capacity) = (self.shape.get_filter(), self.shape.capacity);
        let (counter, products) = (filter.compaction.counter, self.parse_products(outputs)?);
        let prefixes = parse_output(outputs, ChunkStep::CountSurvivors, |output| {
            counter.parse_prefixes(&products, output)
        })?;
        let prefixes = prefixes.unwrap_or_else(|| counter.predict_outputs(capacity).1);
        self.shape.validate_survivor_count(prefixes.total)?;
        Ok((products, prefixes))
    }

    fn get_conversion(&self, chunk: usize) -> Conversion<'_> {
        let context = self.context;
        let extraction = get_extraction(context.threshold, context.is_dealt);
        Conversion::for_chunk(
            &context.dealers,
            extraction,
            chunk,
            self.shape.count_rows(chunk),
        )
    }

    fn get_planes(&self, chunk: usize) -> TotalPlanes {
        TotalPlanes {
            row_count: self.shape.count_rows(chunk),
            bit_count: PRIME_BIT_COUNT,
        }
    }
}

/// Returns the variables of the two summands' planes with the weight `2^bit`.
fn get_summand_variables(bit: usize) -> [VariableId; 2] {
    [0, 1].map(|summand| VariableArray::SummandBits.get_id(2 * bit + summand))
}

/// Returns the parsed output of `step`, or `None` if that step has not ended.
fn parse_output<T>(
    outputs: &ChunkOutputs,
    step: ChunkStep,
    parse: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<Option<T>, ProgramError> {
    let parse_part = |(stage_index, output)| {
        parse(output).ok_or(ProgramError::InconsistentReveal { stage_index })
    };
    outputs[step as usize].map(parse_part).transpose()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quorate_math::SharingParameters;

    use super::*;
    use crate::Program;
    use crate::report::layout::Layout;
    use crate::report::{ReportParameters, TopKAlgorithm};

    /// With dealt randomness, a prime stage that dropped a variable would get no certificate.
    #[test]
    fn each_later_prime_stage_retains_all_variables_of_the_stage_before_it() {
        let cluster = SharingParameters::with_default_threshold(16).unwrap();
        for (row_count, top_count, prime_count) in [(1003, 1, 1), (800_000, 1000, 3)] {
            let parameters = ReportParameters {
                algorithm: TopKAlgorithm::ChunkedFilter,
                ..ReportParameters::new(row_count, top_count)
            };
            let pipeline = ChunkPipeline {
                shape: parameters.find_chunk_shape(true).unwrap(),
                layout: &Layout::new(&parameters),
                context: &Program::Report(parameters).create_context(cluster, 16),
            };
            let stages = pipeline.shape.iter_stages().enumerate().skip(1);
            let indices = Vec::from_iter(stages.filter_map(|(index, stage)| {
                matches!(stage, PipelineStage::Publish { .. }).then_some(index)
            }));
            assert_eq!(indices.len(), prime_count);
            for index in indices {
                let [binary, prime] = [index - 1, index]
                    .map(|index| pipeline.build_unprepared_stage(index, &[]).unwrap());
                let stored = binary.outputs.iter().map(|(variable, _)| variable);
                assert_eq!(
                    BTreeSet::from_iter(stored.chain(&binary.retained)),
                    BTreeSet::from_iter(&prime.retained)
                );
            }
        }
    }
}
