//! Converts the totals from the prime field to bits, under a mask that `extraction` derives.

use super::extraction::Extraction;
use crate::gadgets::{SumReader, sum_columns_modulo_prime};
use crate::integer::combine_values;
use crate::report::contributors::Contributor;
use crate::report::layout::Layout;
use crate::report::parameters::ReportParameters;
use crate::report::totals::Totals;
use crate::report::variables::MASKED_SUM;
use crate::stage::NodeId;
use crate::{Builder, ProgramContext, ProgramError};

/// Returns the layout of a dealer's bundle: integers in both fields, and no permutation.
pub(in crate::report) fn get_bundle_layout(row_count: usize, threshold: usize) -> Layout {
    let length = Extraction::new(threshold).count_dealer_rows(row_count);
    Layout::new(&ReportParameters::new(length, length))
}

/// The two stages that read the dealers' bundles.
pub(super) struct Conversion<'a> {
    context: &'a ProgramContext,
    row_count: usize,
    extraction: Extraction,
    bundle_layout: Layout,
    dealers: Vec<Contributor>,
}

impl<'a> Conversion<'a> {
    pub fn new(context: &'a ProgramContext, row_count: usize) -> Result<Self, ProgramError> {
        let (extraction, dealers) = (Extraction::new(context.threshold), &context.dealers);
        context.validate_dealers(extraction.get_dealer_count())?;
        Ok(Self {
            context,
            row_count,
            extraction,
            bundle_layout: get_bundle_layout(row_count, context.threshold),
            dealers: dealers.iter().copied().map(Contributor::Dealer).collect(),
        })
    }

    /// Publishes `totals` minus the mask, if the dealers' integers match their checksums.
    pub fn publish_totals(&self, builder: &mut Builder, totals: NodeId) {
        let dealt = self.get_bundle_reader().read_dealt_integers(builder);
        let mask = (self.extraction).extract_integers(builder, &dealt.summands, self.row_count);
        let negated_mask = combine_values(builder, &[(-1, mask)], 0);
        let published = builder.publish_if_zero(totals, negated_mask, dealt.residual);
        builder.store_published(MASKED_SUM, published);
    }

    /// Returns the `bit_count` low planes of the totals, in the stage after [`Self::publish_totals`].
    pub fn compute_planes(
        &self,
        builder: &mut Builder,
        bit_count: usize,
        reader: SumReader,
    ) -> Vec<NodeId> {
        let dealt = self.get_bundle_reader().read_mask_summands(builder);
        let mut columns = (self.extraction).extract_columns(builder, &dealt, self.row_count);
        for (bit, column) in columns.iter_mut().enumerate() {
            column.push(builder.read_published_bits(MASKED_SUM, bit, self.row_count));
        }
        sum_columns_modulo_prime(builder, columns, bit_count, reader)
    }

    fn get_bundle_reader(&self) -> Totals<'_> {
        Totals::new(&self.bundle_layout, self.context, &self.dealers)
    }
}
