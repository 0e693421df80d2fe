//! Converts the totals and the indices of the sorted top rows back to the prime field.
//!
//! The conversion mask has one further row for each of these integers. A binary stage reveals their sums
//! modulo the prime, and the next stage subtracts the mask. The integers depend only on the published
//! totals and on the bundles, so every attempt with the same bundles reveals the same sums.

use quorate_math::Field;

use super::{FilterFirst, SelectedRows, Stages};
use crate::gadgets::{add_modulo_prime, decode_revealed_planes};
use crate::integer::combine_values;
use crate::report::variables::RESULT_MASK;
use crate::stage::{NodeId, PRIME_BIT_COUNT, Stage};
use crate::{Builder, ProgramError};

impl FilterFirst<'_> {
    /// Builds the stage that reveals the masked totals and indices of the selected `rows`.
    pub fn build_result_stage(&self, rows: &SelectedRows) -> Stage {
        let (mut builder, length) = (Builder::new(Field::Binary), self.dimensions.count_results());
        let mut indices = rows.load_planes(&mut builder);
        let totals = indices.split_off(self.dimensions.count_index_bits());
        (indices.iter_mut()).for_each(|plane| *plane = builder.complement_bits(*plane));
        let zero = builder.create_constant(0, length / 2);
        let mask = builder.read_bits(RESULT_MASK, 2 * PRIME_BIT_COUNT * length);
        let columns = Vec::from_iter((0..PRIME_BIT_COUNT).map(|bit| {
            let parts = [&totals, &indices].map(|planes| planes.get(bit).copied().unwrap_or(zero));
            let [first, second] = [2 * bit, 2 * bit + 1]
                .map(|plane| builder.gather_strided(mask, plane * length, &[(length, 1)]));
            vec![builder.concatenate_values(&parts), first, second]
        }));
        for plane in add_modulo_prime(&mut builder, columns) {
            builder.reveal_value(plane);
        }
        builder.compile_stage()
    }

    /// Returns the totals followed by the indices, in a stage of the prime field, from the `output` of
    /// [`Self::build_result_stage`], which has `stage_index`.
    pub fn unmask_results(
        &self,
        builder: &mut Builder,
        output: &[u8],
        stage_index: usize,
    ) -> Result<NodeId, ProgramError> {
        let sums = decode_revealed_planes(output, self.dimensions.count_results())
            .ok_or(ProgramError::InconsistentReveal { stage_index })?;
        let sums = builder.create_literal(Field::Prime.encode_elements(&sums).into());
        let mask = match &self.stages {
            Stages::Dealt(stages) => stages.get_conversion()?.read_spare_mask(builder),
            Stages::Prepared(stages) => stages
                .get_mask()
                .read_spare_mask(builder, self.dimensions.shape.row_count),
        };
        Ok(combine_values(builder, &[(1, sums), (-1, mask)], 0))
    }
}
