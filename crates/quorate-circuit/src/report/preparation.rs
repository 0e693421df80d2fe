//! The preparation of a report: what its early inputs allow before the last one arrives.
//!
//! It adds the early amounts, and multiplies masks of the shuffle with their next layer's matrices.

use quorate_math::Field;

use super::keys::{Addend, add_amounts, count_key_bits};
use super::layout::Layout;
use super::parameters::{ReportParameters, TopKAlgorithm};
use super::stages::{OrderedReport, PARTIAL_SUM, Report};
use crate::Builder;
use crate::stage::Step;

/// Bounds the mask products, which every party holds and the first checkpoint carries. The shuffle
/// computes the others itself.
pub(super) const MAX_PRODUCTS_BYTES: usize = 16 << 20;

impl ReportParameters {
    /// Returns about the size of the preparation's result for `bank_count` banks in a cluster with
    /// `threshold`, or `None` if the algorithm has no preparation.
    pub fn estimate_preparation_bytes(&self, threshold: usize, bank_count: usize) -> Option<usize> {
        (self.algorithm == TopKAlgorithm::Shuffle).then(|| {
            let layout = Layout::new(self);
            let keys_bytes =
                count_key_bits(&layout, bank_count).div_ceil(8) * self.counterparty_count;
            let stage_count = layout
                .shuffle
                .map_or(0, |shuffle| shuffle.network.get_stage_count());
            keys_bytes + MAX_PRODUCTS_BYTES.min(threshold * stage_count / 2 * keys_bytes)
        })
    }
}

impl Report<'_> {
    /// Builds step `stage_index` of the preparation. Its release has no view.
    pub(super) fn build_preparation_step(&self, stage_index: usize) -> Step {
        let mut builder = Builder::new(Field::Binary);
        if stage_index > 0 {
            return Step::Release(builder.compile_release(&[]));
        }
        let addends = Addend::list_addends(self.banks, &[]);
        let row_count = self.parameters.counterparty_count;
        let planes = add_amounts(&mut builder, self.layout, &addends, row_count);
        let sum = builder.concatenate_values(&planes);
        builder.store_variable(PARTIAL_SUM, sum);
        if let Some(ordered) = OrderedReport::new(self) {
            ordered.shuffle.store_products(&mut builder);
        }
        Step::Stage(builder.compile_stage())
    }
}
