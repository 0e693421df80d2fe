//! The stages with dealt randomness, where a prepared product costs as much as one of the due job. In both modes,
//! they also select among the candidates of a long list, and by utilization.

mod steps;

pub(super) use self::steps::DealtStep;
use self::steps::Survivors;
use super::Dimensions;
use super::conversion::Conversion;
use super::shape::Shape;
use crate::gadgets::{SumReader, sum_columns_modulo_prime};
use crate::report::digits::DigitTable;
use crate::report::keys::{KeyTable, compare_rows};
use crate::report::query::Partitions;
use crate::report::utilization::UtilizationKeys;
use crate::report::variables::{DIGITS, KEY_BITS, RESULT_MASK};
use crate::stage::{NodeId, PRIME_BIT_COUNT};
use crate::{Builder, ProgramContext, ProgramError};

/// The stages of one plan.
pub(super) struct DealtStages<'a> {
    dimensions: Dimensions,
    shape: Shape,
    utilization: Option<UtilizationKeys>,
    context: &'a ProgramContext,
}

impl<'a> DealtStages<'a> {
    pub fn new(
        dimensions: Dimensions,
        utilization: Option<UtilizationKeys>,
        context: &'a ProgramContext,
    ) -> Self {
        Self {
            dimensions,
            shape: dimensions.shape,
            utilization,
            context,
        }
    }

    pub fn build_step(&self, builder: &mut Builder, step: &DealtStep) -> Result<(), ProgramError> {
        if self.dimensions.has_integer_result && !matches!(step, DealtStep::Convert) {
            builder.retain_variable(RESULT_MASK);
        }
        let planes = self.dimensions.get_total_planes();
        match step {
            DealtStep::Convert => {
                let totals = match self.dimensions.has_stored_keys {
                    true => planes.retain_planes(builder),
                    false => self.convert_totals(builder)?,
                };
                match &self.shape.filter {
                    Some(filter) => filter.draw_sample(builder, &totals),
                    None => self.shape.shuffle.draw_cells(builder),
                }
            }
            DealtStep::Resample(filter) => {
                let totals = planes.retain_planes(builder);
                filter.draw_sample(builder, &totals);
            }
            DealtStep::OrderSample(filter) => filter.order_sample(builder, planes),
            DealtStep::CountSurvivors {
                filter,
                pivot,
                products,
            } => {
                self.shape.shuffle.draw_cells(builder);
                filter.count_survivors(builder, planes, *pivot, products);
            }
            DealtStep::Shuffle { survivors, draws } => {
                let keys = self.compute_keys(builder, survivors.as_ref());
                self.shape.shuffle.scatter_rows(builder, keys, draws);
            }
            DealtStep::Compare {
                step,
                partitions,
                previous,
            } => self.reveal_comparisons(builder, *step, partitions, previous.as_ref()),
        }
        Ok(())
    }

    fn convert_totals(&self, builder: &mut Builder) -> Result<Vec<NodeId>, ProgramError> {
        let is_packed = self.context.find_packed_parameters().is_some();
        let reader = match self.shape.filter {
            _ if self.utilization.is_some() => SumReader::NextLayer,
            // Without the dealers' additions, the sample's indices take longer than the totals.
            Some(_) if is_packed => SumReader::LatePlaneOpenings,
            Some(_) => SumReader::NextLayer,
            None => SumReader::PlaneOpenings,
        };
        let (row_count, result_count) = (self.shape.row_count, self.dimensions.count_results());
        let columns = self.get_conversion()?.add_published_totals(builder);
        let [columns, result_mask] =
            [(0, row_count), (row_count, result_count)].map(|(start, count)| {
                let mut slice_plane = |&plane| builder.gather_strided(plane, start, &[(count, 1)]);
                Vec::from_iter(
                    columns
                        .iter()
                        .map(|column| Vec::from_iter(column.iter().map(&mut slice_plane))),
                )
            });
        if self.dimensions.has_integer_result {
            let mask = builder.concatenate_values(&result_mask.concat());
            builder.store_variable(RESULT_MASK, mask);
        }
        let bit_count = self.dimensions.total_bit_count.min(PRIME_BIT_COUNT);
        let mut totals = sum_columns_modulo_prime(builder, columns, bit_count, reader);
        self.dimensions
            .cleared_bits
            .clear_planes(builder, &mut totals);
        if let Some(keys) = &self.utilization {
            totals = keys.widen_planes(builder, &totals);
        }
        if is_packed {
            totals
                .iter_mut()
                .for_each(|plane| *plane = builder.open_sum(*plane));
        }
        self.dimensions
            .get_total_planes()
            .store_planes(builder, &totals);
        Ok(totals)
    }

    /// Returns the keys `[row][byte]` of the `survivors`, or else of all rows.
    fn compute_keys(&self, builder: &mut Builder, survivors: Option<&Survivors>) -> NodeId {
        let totals = self.dimensions.get_total_planes().read_planes(builder);
        if let Some(survivors) = survivors {
            let compaction = survivors.filter.compaction;
            let planes = self
                .dimensions
                .pack_keys(builder, &totals, compaction.get_row_count());
            return compaction.compact_keys(
                builder,
                &planes,
                &survivors.products,
                &survivors.prefixes,
            );
        }
        let row_count = self.shape.row_count;
        let planes = self.dimensions.pack_keys(builder, &totals, row_count);
        let keys = builder.concatenate_values(&planes);
        builder.gather_strided(keys, 0, &[(row_count, 1), (planes.len(), row_count)])
    }

    /// In a short list, the first stage stores one-hot digits, which save the second a round if it
    /// compares all pairs.
    fn reveal_comparisons(
        &self,
        builder: &mut Builder,
        step: usize,
        partitions: &Partitions,
        previous: Option<&Partitions>,
    ) {
        let has_digits = self.shape.is_short() && self.shape.get_planned_step_count() > 1;
        let first_partitions = match step {
            0 if has_digits => Some(partitions),
            1 if has_digits && partitions.is_sorting() => previous,
            _ => None,
        };
        let digit_table = first_partitions
            .and_then(|partitions| DigitTable::new(partitions, self.get_table().key_bit_count));
        let results = match digit_table {
            Some(table) if step > 0 => {
                let digits = builder.read_bits(DIGITS, table.get_length());
                table.compare_all_pairs(builder, digits, partitions)
            }
            _ => {
                let planes = self.load_rows(builder, &partitions.rows);
                if let Some(table) = digit_table {
                    let digits = table.compute_digits(builder, &planes);
                    builder.store_variable(DIGITS, digits);
                }
                compare_rows(builder, &planes, partitions, None)
            }
        };
        builder.reveal_value(results);
        builder.retain_variable(KEY_BITS);
    }

    pub fn get_conversion(&self) -> Result<Conversion<'_>, ProgramError> {
        Conversion::new(
            self.context,
            self.shape.row_count,
            self.dimensions.count_results(),
        )
    }

    /// Returns the shape of the shuffled keys.
    pub fn get_table(&self) -> KeyTable {
        (self.shape.shuffle)
            .get_table(self.dimensions.count_index_bits() + self.dimensions.total_bit_count)
    }

    /// Returns the bit planes of the keys in the cells `rows`.
    fn load_rows(&self, builder: &mut Builder, rows: &[u32]) -> Vec<NodeId> {
        let table = self.get_table();
        let bits = builder.read_bits(KEY_BITS, table.get_length());
        table.load_rows(builder, bits, rows)
    }
}
