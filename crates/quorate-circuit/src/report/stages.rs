//! The sequence of stages: sum, shuffle, comparisons, rounding, release.

use bytes::Bytes;
use quorate_math::Field;

use super::keys::{KeyTable, compute_keys, count_key_bits};
use super::layout::{Layout, ShuffleLayout};
use super::parameters::ReportParameters;
use super::selection::{Pairs, Query, Selection};
use super::shuffle::Shuffle;
use crate::gadgets::{compare_greater, count_bits, divide_by_constant, pack_planes};
use crate::stage::{NodeId, Step, VariableId};
use crate::{Builder, CostEstimate, ProgramContext, ProgramError};

/// Key bytes, before and during the shuffle.
const KEY_BYTES: VariableId = VariableId(0);
/// Key bits, after the shuffle.
const KEY_BITS: VariableId = VariableId(1);
/// The one-hot indices of the sample.
const SELECTORS: [VariableId; 2] = [VariableId(2), VariableId(3)];
/// Key bits of the sample.
const SAMPLE_BITS: VariableId = VariableId(4);
/// Bit planes of the selected rows' totals, in rounding units.
const ROUNDED_BITS: VariableId = VariableId(5);

/// Shuffle layers between two checkpoints. An odd count fills the rounds of a stage.
const MAX_SHUFFLE_LAYER_COUNT: usize = 27;

/// A correct run exceeds this only with negligible probability.
const MAX_COMPARISON_STAGE_COUNT: usize = 96;

const MAX_BANK_COUNT: usize = 100;

/// Builds the step after the stages whose outputs are `revealed`.
pub(crate) fn build_step(
    parameters: &ReportParameters,
    context: &ProgramContext,
    revealed: &[Bytes],
) -> Result<Step, ProgramError> {
    let layout = Layout::new(parameters);
    let report = Report::new(parameters, &layout, context)?;
    let Some(shuffle_layout) = &layout.shuffle else {
        return Ok(report.build_unordered_step(revealed.len()));
    };
    let ordered = OrderedReport::new(&report, shuffle_layout);
    match revealed.len() {
        0 => Ok(ordered.build_sum_stage()),
        index if index < ordered.get_fixed_stage_count() => Ok(ordered.build_shuffle_stage(index)),
        _ => ordered.build_adaptive_step(revealed),
    }
}

/// Counts the cost of a run in which every pivot has its expected rank.
pub(crate) fn estimate_cost(
    parameters: &ReportParameters,
    context: &ProgramContext,
) -> Result<CostEstimate, ProgramError> {
    let layout = Layout::new(parameters);
    let report = Report::new(parameters, &layout, context)?;
    let mut cost = CostEstimate::default();
    let mut add_step = |step| {
        if let Step::Stage(stage) = step {
            cost.add_stage(&stage);
        }
    };
    let Some(shuffle_layout) = &layout.shuffle else {
        add_step(report.build_unordered_step(0));
        return Ok(cost);
    };
    let ordered = OrderedReport::new(&report, shuffle_layout);
    add_step(ordered.build_sum_stage());
    (1..ordered.get_fixed_stage_count())
        .for_each(|index| add_step(ordered.build_shuffle_stage(index)));
    let mut selection = ordered.start_selection();
    // Fibonacci hashing spreads every run of consecutive rows evenly over the ranks.
    let get_key = |row: usize| (row as u32 + 1).wrapping_mul(0x9e37_79b9);
    if let Some(sample) = &shuffle_layout.sample {
        let keys: Vec<u32> = (0..sample.plan.sample_size).map(get_key).collect();
        selection.apply_sample(
            sample.plan,
            &Pairs::list_all(keys.len()).evaluate_pairs(|draw| keys[draw]),
        );
    }
    while !selection.is_finished() {
        let query = selection.get_query();
        add_step(ordered.build_comparison_stage(&query));
        selection.apply_results(&query.evaluate_query(ordered.table.row_count, get_key, get_key));
    }
    if parameters.rounding_unit_hundredths > 1 {
        add_step(ordered.build_rounding_stage(selection.get_top_rows()));
    }
    Ok(cost)
}

/// A report with the banks of one plan.
struct Report<'a> {
    parameters: &'a ReportParameters,
    layout: &'a Layout,
    banks: &'a [usize],
    permuting_banks: &'a [usize],
    key_bit_count: usize,
}

impl<'a> Report<'a> {
    fn new(
        parameters: &'a ReportParameters,
        layout: &'a Layout,
        context: &'a ProgramContext,
    ) -> Result<Self, ProgramError> {
        let ProgramContext {
            threshold,
            included_banks,
            fresh_banks,
        } = context;
        let is_ascending = |banks: &[usize]| banks.is_sorted_by(|left, right| left < right);
        if included_banks.len() > MAX_BANK_COUNT
            || !is_ascending(included_banks)
            || !is_ascending(fresh_banks)
            || !fresh_banks.iter().all(|bank| included_banks.contains(bank))
        {
            return Err(ProgramError::InvalidContext(format!(
                "included_banks is {included_banks:?} and fresh_banks is {fresh_banks:?}, expected \
                 at most {MAX_BANK_COUNT} banks and a subset of them, in ascending order"
            )));
        }
        let permuting_banks = fresh_banks.get(..=*threshold).ok_or_else(|| {
            ProgramError::InvalidContext(format!(
                "{} fresh inputs, expected more than the threshold {threshold}",
                fresh_banks.len()
            ))
        })?;
        let key_bit_count = count_key_bits(layout, included_banks.len());
        Ok(Self {
            parameters,
            layout,
            banks: included_banks,
            permuting_banks,
            key_bit_count,
        })
    }

    fn compute_keys(&self, builder: &mut Builder, row_count: usize) -> NodeId {
        compute_keys(
            builder,
            self.layout,
            self.banks,
            self.parameters.counterparty_count,
            row_count,
        )
    }

    /// Builds a step of a report that releases all exact keys, and so compares nothing.
    fn build_unordered_step(&self, stage_index: usize) -> Step {
        let mut builder = Builder::new(Field::Binary);
        let row_count = self.parameters.counterparty_count;
        if stage_index == 0 {
            let keys = self.compute_keys(&mut builder, row_count);
            builder.store_variable(KEY_BYTES, keys);
            return Step::Stage(builder.compile_stage());
        }
        let keys = builder.read_elements(KEY_BYTES, self.key_bit_count.div_ceil(8) * row_count);
        let view = self.format_view(&mut builder, keys);
        Step::Release(builder.compile_release(&[view]))
    }

    /// Converts key bytes `[byte][row]` to the format that `output` decodes.
    fn format_view(&self, builder: &mut Builder, keys: NodeId) -> NodeId {
        let row_count = self.parameters.get_result_row_count();
        let key_size_bytes = builder.get_length(keys) / row_count;
        let rows = builder.gather_strided(keys, 0, &[(row_count, 1), (key_size_bytes, row_count)]);
        let header = builder.create_constant(self.banks.len() as u64, 1);
        builder.concatenate_values(&[header, rows])
    }
}

/// A report that shuffles and compares its rows.
struct OrderedReport<'a> {
    report: &'a Report<'a>,
    shuffle: Shuffle<'a>,
    table: KeyTable,
}

impl<'a> OrderedReport<'a> {
    fn new(report: &'a Report<'a>, layout: &'a ShuffleLayout) -> Self {
        let table = KeyTable {
            row_count: layout.network.get_row_count(),
            block_size: layout.network.get_block_size(0),
            key_bit_count: report.key_bit_count,
        };
        let key_size_bytes = table.get_key_size_bytes();
        Self {
            report,
            shuffle: Shuffle {
                layout,
                banks: report.permuting_banks,
                key_size_bytes,
            },
            table,
        }
    }

    /// Returns the number of stages up to the end of the shuffle.
    fn get_fixed_stage_count(&self) -> usize {
        1 + (self.shuffle.get_layer_count() - 1)
            .div_ceil(MAX_SHUFFLE_LAYER_COUNT)
            .max(1)
    }

    /// The sum ends in an even layer, so the first shuffle layer is the opening that stores it.
    fn build_sum_stage(&self) -> Step {
        let mut builder = Builder::new(Field::Binary);
        let keys = self.report.compute_keys(&mut builder, self.table.row_count);
        let keys = self.shuffle.arrange_blocks(&mut builder, keys);
        let keys = self.shuffle.apply_layers(&mut builder, keys, 0..1);
        builder.store_variable(KEY_BYTES, keys);
        if let Some(sample) = &self.shuffle.layout.sample {
            let selectors = sample.compute_selectors(&mut builder, self.shuffle.banks);
            for (variable, selector) in SELECTORS.into_iter().zip(selectors) {
                builder.store_variable(variable, selector);
            }
        }
        Step::Stage(builder.compile_stage())
    }

    /// Continues the shuffle. Stage 1 also draws the sample and reveals its order.
    fn build_shuffle_stage(&self, stage_index: usize) -> Step {
        let mut builder = Builder::new(Field::Binary);
        let keys = builder.read_elements(KEY_BYTES, self.table.get_length() / 8);
        let start = 1 + (stage_index - 1) * MAX_SHUFFLE_LAYER_COUNT;
        let end = self
            .shuffle
            .get_layer_count()
            .min(start + MAX_SHUFFLE_LAYER_COUNT);
        let shuffled = self.shuffle.apply_layers(&mut builder, keys, start..end);
        if end == self.shuffle.get_layer_count() {
            let bits = builder.unpack_bytes(shuffled);
            builder.store_variable(KEY_BITS, bits);
        } else {
            builder.store_variable(KEY_BYTES, shuffled);
        }
        match &self.shuffle.layout.sample {
            Some(sample) if stage_index == 1 => {
                let draw_count = sample.plan.sample_size;
                let radices = sample.get_selector_radices();
                let selectors = [0, 1]
                    .map(|index| builder.read_bits(SELECTORS[index], draw_count * radices[index]));
                let bits = sample.draw_keys(&mut builder, keys, &self.table, selectors);
                builder.store_variable(SAMPLE_BITS, bits);
                let table = sample.get_table(self.table.key_bit_count);
                let results = table.compare_pairs(&mut builder, bits, &Pairs::list_all(draw_count));
                builder.reveal_value(results);
            }
            Some(_) => builder.retain_variable(SAMPLE_BITS),
            None => {}
        }
        Step::Stage(builder.compile_stage())
    }

    fn start_selection(&self) -> Selection {
        let parameters = self.report.parameters;
        Selection::new(
            self.table.row_count,
            parameters.get_result_row_count(),
            parameters.is_sorted_by_parties(),
        )
    }

    /// Replays the revealed comparisons, and builds the step after them.
    fn build_adaptive_step(&self, revealed: &[Bytes]) -> Result<Step, ProgramError> {
        let mut selection = self.start_selection();
        if let Some(sample) = &self.shuffle.layout.sample {
            let error = ProgramError::InconsistentReveal { stage_index: 1 };
            selection
                .apply_sample(sample.plan, &revealed[1])
                .ok_or(error)?;
        }
        let mut stage_index = self.get_fixed_stage_count();
        let end_index = stage_index + MAX_COMPARISON_STAGE_COUNT;
        while !selection.is_finished() {
            let Some(results) = revealed.get(stage_index) else {
                return Ok(self.build_comparison_stage(&selection.get_query()));
            };
            let is_applied = stage_index < end_index && selection.apply_results(results).is_some();
            if !is_applied {
                return Err(ProgramError::InconsistentReveal { stage_index });
            }
            stage_index += 1;
        }
        if self.report.parameters.rounding_unit_hundredths > 1 && stage_index == revealed.len() {
            return Ok(self.build_rounding_stage(selection.get_top_rows()));
        }
        Ok(self.build_release(selection.get_top_rows()))
    }

    /// Starts a step after the shuffle, and returns the key bits.
    fn start_step(&self) -> (Builder, NodeId) {
        let mut builder = Builder::new(Field::Binary);
        builder.retain_variable(KEY_BITS);
        let bits = builder.read_bits(KEY_BITS, self.table.get_length());
        (builder, bits)
    }

    fn build_comparison_stage(&self, query: &Query) -> Step {
        let (mut builder, bits) = self.start_step();
        let results = match *query {
            Query::Pairs(ref pairs) => self.table.compare_pairs(&mut builder, bits, pairs),
            Query::Filter { draw, sample_size } => {
                let sample_table = KeyTable {
                    row_count: sample_size,
                    block_size: 1,
                    ..self.table
                };
                let sample_bits = builder.read_bits(SAMPLE_BITS, sample_table.get_length());
                builder.retain_variable(SAMPLE_BITS);
                let pivot = sample_table.broadcast_row(
                    &mut builder,
                    sample_bits,
                    draw,
                    self.table.row_count,
                );
                let rows = self.table.load_all_rows(&mut builder, bits);
                compare_greater(&mut builder, &pivot, &rows)
            }
        };
        builder.reveal_value(results);
        Step::Stage(builder.compile_stage())
    }

    /// Returns what is added to an offset total before its division by the rounding unit, and the
    /// number of bits of the quotient.
    fn get_rounding(&self) -> (u64, usize) {
        let Report {
            parameters,
            layout,
            banks,
            key_bit_count,
            ..
        } = self.report;
        let unit = parameters.rounding_unit_hundredths;
        let addend = layout.get_total_offset(banks.len(), unit)
            - layout.get_total_offset(banks.len(), 1)
            + unit / 2;
        let max_total = (1 << (key_bit_count - layout.index_bit_count)) - 1;
        (addend, count_bits(((max_total + addend) / unit).into()))
    }

    fn build_rounding_stage(&self, rows: &[u32]) -> Step {
        let (mut builder, bits) = self.start_step();
        let planes = self.table.load_rows(&mut builder, bits, rows);
        let totals = &planes[self.report.layout.index_bit_count..];
        let unit = self.report.parameters.rounding_unit_hundredths;
        let quotients = divide_by_constant(&mut builder, totals, self.get_rounding().0, unit);
        let quotients = builder.concatenate_values(&quotients);
        builder.store_variable(ROUNDED_BITS, quotients);
        Step::Stage(builder.compile_stage())
    }

    fn build_release(&self, rows: &[u32]) -> Step {
        let Report {
            parameters, layout, ..
        } = self.report;
        let (mut builder, bits) = self.start_step();
        let mut planes = self.table.load_rows(&mut builder, bits, rows);
        if parameters.rounding_unit_hundredths > 1 {
            let (_, bit_count) = self.get_rounding();
            let quotients = builder.read_bits(ROUNDED_BITS, bit_count * rows.len());
            planes.truncate(layout.index_bit_count);
            planes.extend((0..bit_count).map(|bit| {
                builder.gather_strided(quotients, bit * rows.len(), &[(rows.len(), 1)])
            }));
        }
        let ranks_planes = parameters
            .has_ranks_view
            .then_some(&planes[..layout.index_bit_count]);
        let format_planes = |planes| {
            let byte_planes = pack_planes(&mut builder, planes);
            let keys = builder.concatenate_values(&byte_planes);
            self.report.format_view(&mut builder, keys)
        };
        let views: Vec<NodeId> = std::iter::once(&planes[..])
            .chain(ranks_planes)
            .map(format_planes)
            .collect();
        Step::Release(builder.compile_release(&views))
    }
}
