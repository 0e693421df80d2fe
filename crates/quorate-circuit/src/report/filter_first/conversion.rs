//! Converts the totals from the prime field to bits, under a mask that `extraction` derives.

use super::extraction::Extraction;
use crate::gadgets::compress_columns_modulo_prime;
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

/// The circuits that read the dealers' bundles.
pub(super) struct Conversion<'a> {
    context: &'a ProgramContext,
    row_count: usize,
    /// The number of masks, which may include spare ones after those of the rows.
    mask_length: usize,
    extraction: Extraction,
    bundle_layout: Layout,
    dealers: Vec<Contributor>,
}

impl<'a> Conversion<'a> {
    pub fn new(
        context: &'a ProgramContext,
        row_count: usize,
        spare_count: usize,
    ) -> Result<Self, ProgramError> {
        let (extraction, dealers) = (Extraction::new(context.threshold), &context.dealers);
        context.validate_dealers(extraction.get_dealer_count())?;
        Ok(Self {
            context,
            row_count,
            mask_length: row_count + spare_count,
            extraction,
            bundle_layout: get_bundle_layout(row_count + spare_count, context.threshold),
            dealers: dealers.iter().copied().map(Contributor::Dealer).collect(),
        })
    }

    /// Publishes `totals` minus the mask, if the dealers' integers match their checksums.
    pub fn publish_totals(&self, builder: &mut Builder, totals: NodeId) {
        let dealt = self.get_bundle_reader().read_dealt_integers(builder);
        let mask = (self.extraction).extract_integers(builder, &dealt.summands, self.mask_length);
        let mask = builder.gather_strided(mask, 0, &[(self.row_count, 1)]);
        let negated_mask = combine_values(builder, &[(-1, mask)], 0);
        let published = builder.publish_if_zero(totals, negated_mask, dealt.residual);
        builder.store_published(MASKED_SUM, published);
    }

    /// Returns two planes per power of two, in the stage after [`Self::publish_totals`]. Modulo the prime
    /// they add up to the totals, followed by the spare masks.
    pub fn add_published_totals(&self, builder: &mut Builder) -> Vec<Vec<NodeId>> {
        let dealt = self.get_bundle_reader().read_mask_summands(builder);
        let mut columns = (self.extraction).extract_columns(builder, &dealt, self.mask_length);
        let padding = builder.create_constant(0, self.mask_length - self.row_count);
        for (bit, column) in columns.iter_mut().enumerate() {
            let published = builder.read_published_bits(MASKED_SUM, bit, self.row_count);
            column.push(builder.concatenate_values(&[published, padding]));
        }
        compress_columns_modulo_prime(builder, columns)
    }

    /// Returns the spare masks in the prime field, and asserts the checksums of the dealers' integers.
    pub fn read_spare_mask(&self, builder: &mut Builder) -> NodeId {
        let dealt = self.get_bundle_reader().read_dealt_integers(builder);
        builder.assert_zero(dealt.residual);
        let mask = (self.extraction).extract_integers(builder, &dealt.summands, self.mask_length);
        builder.gather_strided(
            mask,
            self.row_count,
            &[(self.mask_length - self.row_count, 1)],
        )
    }

    fn get_bundle_reader(&self) -> Totals<'_> {
        Totals::new(&self.bundle_layout, self.context, &self.dealers)
    }
}
