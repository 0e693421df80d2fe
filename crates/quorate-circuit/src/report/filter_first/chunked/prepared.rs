//! The chunks with PRSS. Each runs the prepared filter of a short list under its own masks.
//!
//! The memory holds the stages of only some chunks, so they run in *batches*, in the preparation as in the due job.
//! The chunks of a batch share no value, and can have a thread each.

use std::ops::Range;

use bytes::Bytes;
use quorate_math::Field;

use super::{ChunkPipeline, ChunkShape, select_chunk};
use crate::dealt_mask::DealtMask;
use crate::gadgets::reduce_summands;
use crate::report::bundle::BundleLayout;
use crate::report::contributors::{ContributedMask, Contributor, list_contributors};
use crate::report::filter_first::prepared::{
    PreparedGadgets, PreparedStages, PreparedStep, RowFilter,
};
use crate::report::filter_first::survivors::{CountSetup, MaskedCounts};
use crate::report::holders::ClearedBits;
use crate::report::totals::Totals;
use crate::report::variables::{MASKED_SUM, SURVIVOR_KEYS};
use crate::stage::Stage;
use crate::{Builder, Phase, ProgramError};

/// The most chunks in a stage of the preparation.
const PREPARED_CHUNK_COUNT: usize = 4;
/// The memory of a stage of the due job, with the masks that it caches per row.
const MAX_STAGE_BYTES: usize = 400 << 20;
const ROW_BYTES: usize = 200;
/// A list whose chunks all fit one batch takes this algorithm only if its specification names it. It then has two.
const SHORT_LIST_ROW_COUNT: usize = 1 << 18;

/// What a binary stage of the due job does with its batch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum BatchStep {
    OrderSample,
    CountSurvivors,
    CompactKeys,
}

const STEPS: [BatchStep; 3] = [
    BatchStep::OrderSample,
    BatchStep::CountSurvivors,
    BatchStep::CompactKeys,
];

/// A stage before the selection.
#[derive(Clone, PartialEq, Eq)]
enum ChunkStage {
    Prepare(Range<usize>),
    /// Publishes the masked totals of all chunks.
    PublishTotals,
    Filter(Range<usize>, BatchStep),
    PublishCandidates,
}

impl ChunkShape {
    /// Returns the contents of a dealer's bundle: one mask per chunk, and the permutations of the selection.
    pub(super) fn get_prepared_bundle_layout(&self) -> Result<BundleLayout, ProgramError> {
        let masks = (0..self.chunk_count).map(|chunk| self.get_summand(chunk));
        let gadgets = PreparedGadgets::new(self.get_dimensions(Phase::Whole))?;
        Ok(BundleLayout::from_masks(
            masks.collect(),
            Some(gadgets.ranking),
        ))
    }

    /// Returns about the size of the result of the preparation, if there is one.
    pub fn estimate_preparation_bytes(&self) -> Option<usize> {
        let dimensions = (self.is_prepared).then(|| self.get_dimensions(Phase::Whole))?;
        let filter = self.create_filter(0, ClearedBits::default());
        let selection_bytes = dimensions.estimate_preparation_bytes().ok()?;
        Some(self.chunk_count * filter.estimate_size_bytes() + selection_bytes)
    }

    pub(super) fn count_prepared_stages(&self, phase: Phase) -> usize {
        self.list_stages(phase).len()
    }

    fn list_stages(&self, phase: Phase) -> Vec<ChunkStage> {
        let mut stages = Vec::new();
        if phase != Phase::Remainder {
            stages.extend(
                self.iter_batches(PREPARED_CHUNK_COUNT)
                    .map(ChunkStage::Prepare),
            );
        }
        if phase != Phase::Preparation {
            stages.push(ChunkStage::PublishTotals);
            for batch in self.iter_batches(self.count_filtered_chunks()) {
                stages.extend(STEPS.map(|step| ChunkStage::Filter(batch.clone(), step)));
            }
            stages.push(ChunkStage::PublishCandidates);
        }
        stages
    }

    /// Returns the most chunks in a stage of the due job.
    fn count_filtered_chunks(&self) -> usize {
        if self.row_count <= SHORT_LIST_ROW_COUNT {
            return self.chunk_count.div_ceil(2);
        }
        // The compaction tests each of its groups against each index of a survivor, in about a byte per pair.
        let compaction_bytes = self.count_typical_survivors().pow(2);
        let chunk_bytes = ROW_BYTES * self.count_rows(0);
        (MAX_STAGE_BYTES / chunk_bytes.max(chunk_bytes / 2 + compaction_bytes)).max(1)
    }

    /// Divides the chunks evenly into batches of up to `max_count`.
    fn iter_batches(&self, max_count: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let (chunk_count, batch_count) = (self.chunk_count, self.chunk_count.div_ceil(max_count));
        let get_start = move |batch| batch * chunk_count / batch_count;
        (0..batch_count).map(move |batch| get_start(batch)..get_start(batch + 1))
    }

    fn count_typical_survivors(&self) -> usize {
        let draw_probability = self.sample.draw_count as f64 * self.sample.get_row_probability();
        let count = ((self.pivot_rank + 1) as f64 / draw_probability) as usize;
        let max_count = self.get_candidate_count() / self.chunk_count;
        count.min(max_count).max(self.selection.top_count)
    }

    /// Returns a dealer's summand of the mask of `chunk`. The permutations follow that of the first.
    fn get_summand(&self, chunk: usize) -> DealtMask {
        DealtMask {
            length: self.count_rows(chunk),
            first_part: 2 * chunk + usize::from(chunk > 0),
        }
    }

    fn create_filter(&self, chunk: usize, cleared_bits: ClearedBits) -> RowFilter {
        let rows = (self.count_rows(chunk), cleared_bits);
        RowFilter::for_totals(rows, (self.sample, self.pivot_rank), self.capacity)
    }
}

impl ChunkPipeline<'_> {
    /// Builds the stage with `stage_index`, which precedes `selection`.
    pub(in crate::report::filter_first) fn build_prepared_stage(
        &self,
        stage_index: usize,
        revealed: &[Bytes],
        selection: &PreparedStages,
    ) -> Result<Stage, ProgramError> {
        let cleared_bits = self.layout.get_cleared_bits();
        let filters =
            (0..self.shape.chunk_count).map(|chunk| self.shape.create_filter(chunk, cleared_bits));
        let chunks = PreparedChunks {
            pipeline: self,
            filters: filters.collect(),
            contributors: list_contributors(self.context)?,
            stages: self.shape.list_stages(self.context.phase),
            revealed,
        };
        match chunks.stages[stage_index].clone() {
            ChunkStage::Prepare(batch) => Ok(chunks.build_preparation(batch, selection)),
            ChunkStage::PublishTotals => Ok(chunks.build_publication()),
            ChunkStage::Filter(batch, step) => chunks.build_filter(batch, step),
            ChunkStage::PublishCandidates => chunks.build_candidates(selection),
        }
    }
}

/// The chunks of one plan, after the stages whose outputs are `revealed`.
struct PreparedChunks<'a> {
    pipeline: &'a ChunkPipeline<'a>,
    filters: Vec<RowFilter>,
    contributors: Vec<Contributor>,
    stages: Vec<ChunkStage>,
    revealed: &'a [Bytes],
}

impl PreparedChunks<'_> {
    fn build_preparation(&self, batch: Range<usize>, selection: &PreparedStages) -> Stage {
        let mut builder = Builder::new(Field::Binary);
        // In a whole run, the selection has a stage for this.
        match self.pipeline.context.phase {
            Phase::Preparation if batch.start == 0 => {
                selection.build_step(&mut builder, &PreparedStep::Prepare)
            }
            Phase::Preparation => selection.retain_tables(&mut builder),
            Phase::Whole | Phase::Remainder => {}
        }
        self.retain_tables(&mut builder, 0..batch.start);
        for chunk in batch {
            select_chunk(&mut builder, chunk);
            let summands = self.get_mask(chunk).read_summands(&mut builder);
            let mask_bits = reduce_summands(&mut builder, summands);
            self.filters[chunk].prepare_tables(&mut builder, &mask_bits);
        }
        builder.compile_stage()
    }

    fn build_publication(&self) -> Stage {
        let ChunkPipeline {
            shape,
            layout,
            context,
        } = self.pipeline;
        let (mut builder, totals) = (
            Builder::new(Field::Prime),
            Totals::new(layout, context, &[]),
        );
        let offset = totals.get_ring_offset();
        // A map reads all rows, so the chunks share its result.
        let mapped = (layout.mapping.is_some() || !context.input_maps.is_empty())
            .then(|| totals.sum_ring_inputs(&mut builder, offset));
        for chunk in 0..shape.chunk_count {
            select_chunk(&mut builder, chunk);
            let rows = shape.get_rows(chunk..chunk + 1);
            let totals = match mapped {
                Some(mapped) => builder.gather_strided(mapped, rows.start, &[(rows.len(), 1)]),
                None => totals.sum_ring_range(&mut builder, offset, rows),
            };
            self.get_mask(chunk).publish_totals(&mut builder, totals);
        }
        self.retain_tables(&mut builder, 0..shape.chunk_count);
        builder.compile_stage()
    }

    fn build_filter(&self, batch: Range<usize>, step: BatchStep) -> Result<Stage, ProgramError> {
        let (mut stage_builder, shape) = (Builder::new(Field::Binary), &self.pipeline.shape);
        let builder = &mut stage_builder;
        self.retain_tables(builder, batch.end..shape.chunk_count);
        for (chunk, filter) in self.filters.iter().enumerate() {
            select_chunk(builder, chunk);
            match step {
                _ if chunk < batch.start => builder.retain_variable(SURVIVOR_KEYS),
                _ if chunk >= batch.end => builder.retain_variable(MASKED_SUM),
                BatchStep::OrderSample => filter.order_sample(builder),
                BatchStep::CountSurvivors => {
                    let (pivot, setup) = self.parse_order(chunk)?;
                    filter.count_survivors(builder, pivot, &setup);
                }
                BatchStep::CompactKeys => {
                    let first_index = shape.get_rows(0..chunk).end;
                    let indices = (self.pipeline.layout.index_bit_count, first_index);
                    let counts = self.parse_counts(chunk, self.parse_order(chunk)?.1)?;
                    let keys = filter.compact_keys(builder, indices, &counts);
                    builder.store_variable(SURVIVOR_KEYS, keys);
                }
            }
        }
        Ok(stage_builder.compile_stage())
    }

    /// Publishes the survivors of all chunks. The other candidates are zero, which is below every key.
    fn build_candidates(&self, selection: &PreparedStages) -> Result<Stage, ProgramError> {
        let (mut builder, shape) = (Builder::new(Field::Binary), &self.pipeline.shape);
        let mut planes = vec![Vec::new(); shape.count_key_bits().div_ceil(8)];
        let mut survivor_count = 0;
        for chunk in 0..shape.chunk_count {
            let count = self.parse_counts(chunk, CountSetup::default())?.get_total();
            select_chunk(&mut builder, chunk);
            let keys = builder.read_elements(SURVIVOR_KEYS, planes.len() * count);
            for (byte, parts) in planes.iter_mut().enumerate() {
                parts.push(builder.gather_strided(keys, byte * count, &[(count, 1)]));
            }
            survivor_count += count;
        }
        let padding_count = (shape.get_candidate_count().checked_sub(survivor_count))
            .ok_or(ProgramError::UnusableSample { survivor_count })?;
        builder.set_scope(0);
        let padding = builder.create_constant(0, padding_count);
        planes.iter_mut().for_each(|parts| parts.push(padding));
        let keys = builder.concatenate_values(&planes.concat());
        selection.publish_keys(&mut builder, keys);
        Ok(builder.compile_stage())
    }

    /// Keeps the prepared variables of `chunks`.
    fn retain_tables(&self, builder: &mut Builder, chunks: Range<usize>) {
        for chunk in chunks {
            select_chunk(builder, chunk);
            self.filters[chunk].retain_tables(builder);
        }
    }

    fn get_mask(&self, chunk: usize) -> ContributedMask<'_> {
        ContributedMask {
            summand: self.pipeline.shape.get_summand(chunk),
            contributors: &self.contributors,
        }
    }

    fn parse_order(&self, chunk: usize) -> Result<(usize, CountSetup), ProgramError> {
        let filter = &self.filters[chunk];
        let order = self.parse_output(chunk, BatchStep::OrderSample, |output| {
            filter.parse_order(output)
        })?;
        Ok(order.unwrap_or_else(|| (0, filter.compaction.predict_counts(0).setup)))
    }

    fn parse_counts(&self, chunk: usize, setup: CountSetup) -> Result<MaskedCounts, ProgramError> {
        let (compaction, shape) = (self.filters[chunk].compaction, &self.pipeline.shape);
        let counts = self.parse_output(chunk, BatchStep::CountSurvivors, |output| {
            compaction.parse_counts(setup, output)
        })?;
        let counts =
            counts.unwrap_or_else(|| compaction.predict_counts(shape.count_typical_survivors()));
        shape.validate_survivor_count(counts.get_total())?;
        Ok(counts)
    }

    /// Returns the parsed part of `chunk` in the output of `step`, or `None` if that stage has not ended.
    fn parse_output<Value>(
        &self,
        chunk: usize,
        step: BatchStep,
        parse: impl FnOnce(&[u8]) -> Option<Value>,
    ) -> Result<Option<Value>, ProgramError> {
        let get_size = |filter: &RowFilter| filter.get_output_sizes_bytes()[step as usize];
        for (stage_index, (stage, output)) in self.stages.iter().zip(self.revealed).enumerate() {
            if let ChunkStage::Filter(batch, other_step) = stage
                && *other_step == step
                && batch.contains(&chunk)
            {
                let start: usize = self.filters[batch.start..chunk].iter().map(get_size).sum();
                let part = output.get(start..start + get_size(&self.filters[chunk]));
                let error = ProgramError::InconsistentReveal { stage_index };
                return part.and_then(parse).map(Some).ok_or(error);
            }
        }
        Ok(None)
    }
}
