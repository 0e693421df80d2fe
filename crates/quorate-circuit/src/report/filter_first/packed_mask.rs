//! The conversion mask of a packed preparation. `docs/design/packed-preparation.md` describes the protocol.
//!
//! Row `i` of the mask is in lane `i % k`. One stage on packed sharings extracts the mask from the dealers'
//! bits, reduces it to two bits per power of two, and publishes those under *unpacking masks*. These are dealt
//! both packed and with degree t, so each party derives ordinary shares of the bits without a message.

use quorate_math::{Field, SharingParameters, interleave_lanes, unpack_bits};
use rand::CryptoRng;

use super::extraction::Extraction;
use crate::Builder;
use crate::checksum::{compute_checksum, count_checksum_elements, write_checksum};
use crate::dealt_mask::{DealtMask, draw_integers};
use crate::gadgets::{compress_columns_modulo_prime, pack_planes};
use crate::machine::Buffer;
use crate::stage::{InputId, NodeId, PRIME_BIT_COUNT, Stage, VariableId};

/// For each power of two, the sum and the product of its two bits.
const PLANE_COUNT: usize = 2 * PRIME_BIT_COUNT;

/// The dimensions of one packed preparation.
#[derive(Clone, Copy, Debug)]
pub struct PackedMask {
    lane_count: usize,
    /// The number of rows in each lane.
    lane_length: usize,
    /// That of one lane.
    extraction: Extraction,
}

impl PackedMask {
    /// In the preparation, this part has the packed unpacking masks. In the due job it has the
    /// result of [`Self::unpack_planes`].
    pub const SHARED_PART: InputId = InputId::from_dealer(0, 2);

    /// Returns the preparation of `mask_length` integers, with the lanes of `parameters`. It has as many dealers as its quorum.
    pub fn new(mask_length: usize, parameters: SharingParameters) -> Self {
        let lane_count = parameters.lane_count;
        let lane_length = mask_length.div_ceil(lane_count).next_multiple_of(8);
        Self {
            lane_count,
            lane_length,
            extraction: Extraction::for_lane(parameters, lane_length),
        }
    }

    /// Returns, for each of the first dealers, the part with its integers and the part with their bits. The
    /// other dealers supply only the randomness of the stage.
    pub fn iter_dealer_parts(self) -> impl Iterator<Item = [InputId; 2]> {
        (0..self.extraction.get_dealer_count())
            .map(|dealer| [0, 1].map(|part| InputId::from_dealer(dealer, part)))
    }

    /// Returns the number of elements in one lane of each of a dealer's parts.
    pub fn get_part_lengths(self) -> [usize; 2] {
        self.get_lane_mask().get_parts().map(|part| part.length)
    }

    /// Returns the number of unpacking masks of one lane. The last ones hide the checksum of the others.
    pub fn count_unpacking_masks(self) -> usize {
        PLANE_COUNT * self.lane_length + 8 * count_checksum_elements(Field::Binary)
    }

    /// Draws both parts of a dealer, with interleaved lanes and one byte per bit. The integers are to
    /// be shared with degree t, and the bits packed. Each lane has its own checksums.
    pub fn draw_parts(self, rng: &mut impl CryptoRng) -> [Buffer; 2] {
        let [integer_count, bit_count] = self.get_part_lengths();
        let integer_bytes = integer_count * Field::Prime.get_element_size_bytes();
        let mut integers = Buffer::new(self.lane_count * integer_bytes);
        let mut bits = Buffer::new(self.lane_count * bit_count);
        for (integers, bits) in (integers.chunks_mut(integer_bytes)).zip(bits.chunks_mut(bit_count))
        {
            let parts = (self.get_lane_mask()).build_parts(|integers| draw_integers(rng, integers));
            integers.copy_from_slice(&parts[0]);
            unpack_bits(bits, &parts[1]);
        }
        [(Field::Prime, integers), (Field::Binary, bits)]
            .map(|(field, lanes)| interleave_lanes(field, self.lane_count, &lanes).into())
    }

    /// Builds the stage, in which each node stands for all lanes.
    pub fn build_stage(self) -> Stage {
        let (mut builder, length) = (Builder::with_packed_sharings(), self.lane_length);
        let dealers = 0..self.extraction.get_dealer_count();
        let dealt = dealers.map(|dealer| self.get_lane_mask().read_planes(&mut builder, dealer));
        let dealt = Vec::from_iter(dealt);
        let columns = self
            .extraction
            .extract_columns(&mut builder, &dealt, length);
        let mut values = Vec::with_capacity(PLANE_COUNT + 1);
        for column in compress_columns_modulo_prime(&mut builder, columns) {
            values.push(builder.add_values(&column));
            values.push(builder.multiply_values(column[0], column[1]));
        }
        let mut read_masks = |start: usize, count: usize, length: usize| {
            let offsets = (0..count).map(|index| start + index * length);
            Vec::from_iter(
                offsets.map(|offset| builder.read_input(Self::SHARED_PART, offset, length)),
            )
        };
        let mut masks = read_masks(0, PLANE_COUNT, length);
        let spare_bits = read_masks(
            PLANE_COUNT * length,
            8,
            count_checksum_elements(Field::Binary),
        );
        values.push(compute_checksum(&mut builder, Field::Binary, &masks));
        masks.extend(pack_planes(&mut builder, &spare_bits));
        for (index, (value, mask)) in (0..).zip(values.into_iter().zip(masks)) {
            let published = builder.publish_masked(value, mask);
            builder.store_published(VariableId(index), published);
        }
        builder.compile_stage()
    }

    /// Returns degree-t shares of the planes, followed by those of a residual that is zero if both forms of
    /// the unpacking masks agree.
    ///
    /// `published` has the variables of the stage one after another, and `masks` the degree-t shares of
    /// the unpacking masks. Both are arrays `[lane][index]`.
    pub fn unpack_planes(self, published: &[u8], masks: &[u8]) -> Buffer {
        let (field, bit_count) = (Field::Binary, PLANE_COUNT * self.lane_length);
        let checksum_length = count_checksum_elements(field);
        let mut lanes = Buffer::new(self.lane_count * (bit_count + checksum_length));
        let inputs = (published.chunks(published.len() / self.lane_count))
            .zip(masks.chunks(self.count_unpacking_masks()));
        for (lane, (published, masks)) in lanes.chunks_mut(bit_count + checksum_length).zip(inputs)
        {
            let (planes, residual) = lane.split_at_mut(bit_count);
            let (masked_planes, masked_checksum) = published.split_at(bit_count / 8);
            let (masks, spare_bits) = masks.split_at(bit_count);
            unpack_bits(planes, masked_planes);
            field.add_vector(planes, masks);
            write_checksum(field, residual, masks);
            field.add_vector(residual, masked_checksum);
            for (bit, plane) in spare_bits.chunks(checksum_length).enumerate() {
                field.add_scaled(residual, 1 << bit, plane);
            }
        }
        interleave_lanes(field, self.lane_count, &lanes).into()
    }

    /// Returns the mask in the prime field, padded to whole lanes, and the residual of the dealers' checksums.
    pub(super) fn read_integers(self, builder: &mut Builder) -> (NodeId, NodeId) {
        let dealers = Vec::from_iter(0..self.extraction.get_dealer_count());
        let dealt =
            (self.get_lane_mask()).read_interleaved_integers(builder, &dealers, self.lane_count);
        let extraction = self.extraction.with_interleaved_lanes(self.lane_count);
        let length = self.lane_count * self.lane_length;
        (
            extraction.extract_integers(builder, &dealt.summands, length),
            dealt.residual,
        )
    }

    /// Returns two planes per power of two, whose sum modulo the prime is that of the mask and of the
    /// integers with the `public_planes`. A full adder with one public operand takes no opening.
    pub(super) fn add_public_planes(
        self,
        builder: &mut Builder,
        public_planes: &[NodeId],
    ) -> Vec<Vec<NodeId>> {
        let (length, stride) = (
            builder.get_length(public_planes[0]),
            self.lane_count * self.lane_length,
        );
        let residual_length = self.lane_count * count_checksum_elements(Field::Binary);
        let residual = builder.read_input(Self::SHARED_PART, PLANE_COUNT * stride, residual_length);
        builder.assert_zero(residual);
        let mut columns = vec![Vec::new(); PRIME_BIT_COUNT];
        for (bit, &public) in public_planes.iter().enumerate() {
            let [sum, product] = [2 * bit, 2 * bit + 1]
                .map(|plane| builder.read_input(Self::SHARED_PART, plane * stride, length));
            columns[bit].push(builder.add_values(&[sum, public]));
            columns[(bit + 1) % PRIME_BIT_COUNT]
                .push(builder.multiply_and_add(sum, public, product));
        }
        columns
    }

    fn get_lane_mask(self) -> DealtMask {
        DealtMask {
            length: self.extraction.count_dealer_rows(self.lane_length),
            first_part: 0,
        }
    }
}
