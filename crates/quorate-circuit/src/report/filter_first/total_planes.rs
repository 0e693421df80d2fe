//! The totals as stored bit planes, and the steps of a filter that read them.

use super::counter::MaskProducts;
use super::shape::Filter;
use crate::Builder;
use crate::report::variables::VariableArray;
use crate::stage::{NodeId, VariableId};

/// One variable per bit of the totals.
#[derive(Clone, Copy)]
pub(super) struct TotalPlanes {
    pub row_count: usize,
    pub bit_count: usize,
}

impl TotalPlanes {
    pub fn store_planes(self, builder: &mut Builder, planes: &[NodeId]) {
        for (variable, &plane) in self.iter_variables().zip(planes) {
            builder.store_variable(variable, plane);
        }
    }

    pub fn read_planes(self, builder: &mut Builder) -> Vec<NodeId> {
        let read_plane = |variable| builder.read_bits(variable, self.row_count);
        self.iter_variables().map(read_plane).collect()
    }

    pub fn retain_variables(self, builder: &mut Builder) {
        (self.iter_variables()).for_each(|variable| builder.retain_variable(variable));
    }

    /// Returns the planes, and keeps them for the next stage.
    pub fn retain_planes(self, builder: &mut Builder) -> Vec<NodeId> {
        self.retain_variables(builder);
        self.read_planes(builder)
    }

    fn iter_variables(self) -> impl Iterator<Item = VariableId> {
        (0..self.bit_count).map(|bit| VariableArray::TotalBits.get_id(bit))
    }
}

impl Filter {
    /// Draws the sample from the bit planes of the `totals`, and reveals the products of the counter's masks.
    pub fn draw_sample(&self, builder: &mut Builder, totals: &[NodeId]) {
        self.sample.draw_candidates(builder, totals);
        self.compaction.counter.draw_masks(builder);
    }

    /// Reveals the order of the sample, in the stage after [`Self::draw_sample`].
    pub fn order_sample(&self, builder: &mut Builder, totals: TotalPlanes) {
        totals.retain_variables(builder);
        self.sample.reveal_order(builder, totals.bit_count);
        self.compaction.counter.retain_masks(builder);
    }

    /// Reveals the masked counts of the rows above the draw `pivot`, in the stage after [`Self::order_sample`].
    pub fn count_survivors(
        &self,
        builder: &mut Builder,
        totals: TotalPlanes,
        pivot: usize,
        products: &MaskProducts,
    ) {
        let planes = totals.retain_planes(builder);
        let flags = self.sample.flag_greater_rows(builder, &planes, pivot);
        self.compaction.count_flags(builder, flags, products);
    }
}
