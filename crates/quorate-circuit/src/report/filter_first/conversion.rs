//! Converts the totals from the prime field to bits, under a mask that `extraction` derives.

use super::extraction::Extraction;
use super::packed_mask::PackedMask;
use crate::dealt_mask::DealtMask;
use crate::gadgets::compress_columns_modulo_prime;
use crate::integer::combine_values;
use crate::report::variables::MASKED_SUM;
use crate::stage::{NodeId, PRIME_BIT_COUNT};
use crate::{Builder, ProgramContext, ProgramError};

/// Returns the whole content of a dealer's bundle.
pub(in crate::report) fn get_bundle_mask(row_count: usize, threshold: usize) -> DealtMask {
    DealtMask {
        length: Extraction::new(threshold).count_dealer_rows(row_count),
        first_part: 0,
    }
}

/// Returns the two parts of a dealer's bundle for the chunk with index `chunk`, which has `row_count` rows.
pub(super) fn get_chunk_mask(extraction: Extraction, chunk: usize, row_count: usize) -> DealtMask {
    DealtMask {
        length: extraction.count_dealer_rows(row_count),
        first_part: 2 * chunk,
    }
}

/// The circuits that read the dealers' bundles.
pub(super) struct Conversion<'a> {
    row_count: usize,
    /// The number of masks, which may include spare ones after those of the rows.
    mask_length: usize,
    extraction: Extraction,
    bundle_mask: DealtMask,
    dealers: &'a [usize],
    /// Present if a packed preparation has extracted the bits of the mask.
    packed_mask: Option<PackedMask>,
}

impl<'a> Conversion<'a> {
    pub fn new(
        context: &'a ProgramContext,
        row_count: usize,
        spare_count: usize,
    ) -> Result<Self, ProgramError> {
        let (extraction, dealers) = (Extraction::new(context.threshold), &context.dealers);
        let packing = context.find_packed_parameters();
        context.validate_dealers(packing.map_or(extraction.get_dealer_count(), |packing| {
            packing.get_quorum_size()
        }))?;
        Ok(Self {
            row_count,
            mask_length: row_count + spare_count,
            extraction,
            bundle_mask: get_bundle_mask(row_count + spare_count, context.threshold),
            dealers,
            packed_mask: packing.map(|packing| PackedMask::new(row_count + spare_count, packing)),
        })
    }

    /// Returns the conversion under the mask of [`get_chunk_mask`].
    pub fn for_chunk(
        dealers: &'a [usize],
        extraction: Extraction,
        chunk: usize,
        row_count: usize,
    ) -> Self {
        Self {
            row_count,
            mask_length: row_count,
            extraction,
            bundle_mask: get_chunk_mask(extraction, chunk, row_count),
            dealers,
            packed_mask: None,
        }
    }

    /// Publishes `totals` minus the mask, if the dealers' integers match their checksums.
    pub fn publish_totals(&self, builder: &mut Builder, totals: NodeId) {
        let (mask, residual) = self.read_integers(builder);
        let mask = builder.gather_strided(mask, 0, &[(self.row_count, 1)]);
        let negated_mask = combine_values(builder, &[(-1, mask)], 0);
        let published = builder.publish_if_zero(totals, negated_mask, residual);
        builder.store_published(MASKED_SUM, published);
    }

    /// Returns two planes per power of two, in the stage after [`Self::publish_totals`]. Modulo the prime
    /// they add up to the totals, followed by the spare masks.
    pub fn add_published_totals(&self, builder: &mut Builder) -> Vec<Vec<NodeId>> {
        if let Some(packed_mask) = self.packed_mask {
            let published = self.read_published_planes(builder);
            return packed_mask.add_public_planes(builder, &published);
        }
        let read_planes = |&dealer| self.bundle_mask.read_planes(builder, dealer);
        let dealt = Vec::from_iter(self.dealers.iter().map(read_planes));
        let mut columns = (self.extraction).extract_columns(builder, &dealt, self.mask_length);
        for (column, published) in columns.iter_mut().zip(self.read_published_planes(builder)) {
            column.push(published);
        }
        compress_columns_modulo_prime(builder, columns)
    }

    /// Returns the bit planes of the published totals, with zeros for the spare masks.
    fn read_published_planes(&self, builder: &mut Builder) -> Vec<NodeId> {
        let padding = builder.create_constant(0, self.mask_length - self.row_count);
        Vec::from_iter((0..PRIME_BIT_COUNT).map(|bit| {
            let published = builder.read_published_bits(MASKED_SUM, bit, self.row_count);
            builder.concatenate_values(&[published, padding])
        }))
    }

    /// Returns all masks in the prime field, and one element that is zero if the dealers' integers match their checksums.
    fn read_integers(&self, builder: &mut Builder) -> (NodeId, NodeId) {
        if let Some(packed_mask) = self.packed_mask {
            return packed_mask.read_integers(builder);
        }
        let dealt = self.bundle_mask.read_integers(builder, self.dealers);
        let mask = self
            .extraction
            .extract_integers(builder, &dealt.summands, self.mask_length);
        (mask, dealt.residual)
    }

    /// Returns the spare masks in the prime field, and asserts the checksums of the dealers' integers.
    pub fn read_spare_mask(&self, builder: &mut Builder) -> NodeId {
        let (mask, residual) = self.read_integers(builder);
        builder.assert_zero(residual);
        builder.gather_strided(
            mask,
            self.row_count,
            &[(self.mask_length - self.row_count, 1)],
        )
    }
}
