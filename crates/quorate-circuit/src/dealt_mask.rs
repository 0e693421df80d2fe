//! A mask that converts between the two fields: uniform integers that a dealer shares both modulo the
//! prime and as bits, each form with a checksum.

use quorate_math::{Field, MatrixShape, PRIME_MODULUS, join_bit_planes, split_bit_planes};
use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use crate::checksum::{
    WeightStream, compute_checksum, compute_lane_checksums, count_checksum_elements,
    generate_weights, write_checksum,
};
use crate::gadgets::pack_planes;
use crate::integer::combine_values;
use crate::machine::Buffer;
use crate::stage::{InputId, NodeId, PRIME_BIT_COUNT};
use crate::{Builder, InputKind, InputPart};

/// Every array in a bundle starts at a multiple of one AES block.
pub(crate) const ALIGNMENT_BITS: usize = 128;

const INTEGER_SIZE_BYTES: usize = size_of::<u64>();

/// Two consecutive parts of a dealer's bundle: the integers, and their bit planes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DealtMask {
    /// The number of integers.
    pub length: usize,
    pub first_part: usize,
}

/// The dealers' integers in the prime field.
pub(crate) struct DealtIntegers {
    /// One vector per dealer.
    pub summands: Vec<NodeId>,
    pub sum: NodeId,
    /// One element, which is zero if the integers match their checksums.
    pub residual: NodeId,
}

/// Fills `integers` with uniform elements of the prime field.
pub(crate) fn draw_integers(rng: &mut impl CryptoRng, integers: &mut [u8]) {
    for integer in integers.as_chunks_mut().0 {
        *integer = rng.random_range(0..PRIME_MODULUS).to_le_bytes();
    }
}

impl DealtMask {
    pub fn get_parts(self) -> [InputPart; 2] {
        let integer_count = self.length + count_checksum_elements(Field::Prime);
        let bit_count = self.get_bit_checksum_offset() + 8 * count_checksum_elements(Field::Binary);
        [
            (InputKind::Integers, integer_count),
            (InputKind::Bits, bit_count),
        ]
        .map(|(kind, length)| InputPart {
            kind,
            length,
            is_bank_randomness: true,
        })
    }

    /// Returns the cleartext of both parts, for the integers that `fill_integers` writes.
    ///
    /// The checksum of each form is computed from the other form. So if either is corrupted at any time
    /// after the transposition has read it, it contradicts its checksum.
    pub fn build_parts(self, fill_integers: impl FnOnce(&mut [u8])) -> [Zeroizing<Vec<u8>>; 2] {
        let stride_bytes = self.get_plane_stride_bits() / 8;
        let [mut integer_part, mut bit_part] =
            (self.get_parts()).map(|part| Zeroizing::new(vec![0; part.get_size_bytes()]));
        let (integers, integer_checksum) =
            integer_part.split_at_mut(INTEGER_SIZE_BYTES * self.length);
        let (planes, bit_checksum) = bit_part.split_at_mut(self.get_bit_checksum_offset() / 8);
        fill_integers(integers);
        split_bit_planes(planes, stride_bytes, integers);

        let mut converted = Buffer::new(integers.len());
        join_bit_planes(&mut converted, planes, stride_bytes);
        write_checksum(Field::Prime, integer_checksum, &converted);
        for (byte, byte_plane) in converted.chunks_exact_mut(self.length).enumerate() {
            for (output, integer) in byte_plane
                .iter_mut()
                .zip(integers.chunks_exact(INTEGER_SIZE_BYTES))
            {
                *output = integer[byte];
            }
        }
        write_checksum(Field::Binary, bit_checksum, &converted);
        [integer_part, bit_part]
    }

    /// Returns the part that starts with the integers of `dealer`.
    pub fn get_integer_part(self, dealer: usize) -> InputId {
        InputId::from_dealer(dealer, self.first_part)
    }

    /// Reads the integers of `dealers`, and compares them with their checksums.
    pub fn read_integers(self, builder: &mut Builder, dealers: &[usize]) -> DealtIntegers {
        self.read_interleaved_integers(builder, dealers, 1)
    }

    /// Like [`Self::read_integers`], if each dealer has interleaved the integer parts of `lane_count` masks.
    pub fn read_interleaved_integers(
        self,
        builder: &mut Builder,
        dealers: &[usize],
        lane_count: usize,
    ) -> DealtIntegers {
        let length = lane_count * self.length;
        let checksum_length = lane_count * count_checksum_elements(Field::Prime);
        let (mut summands, mut differences) = (Vec::new(), Vec::new());
        for id in dealers.iter().map(|&dealer| self.get_integer_part(dealer)) {
            summands.push(builder.read_input(id, 0, length));
            differences.push((-1, builder.read_input(id, length, checksum_length)));
        }
        let sum = builder.add_values(&summands);
        differences.push((
            1,
            compute_lane_checksums(builder, Field::Prime, &[sum], lane_count),
        ));
        let difference = combine_values(builder, &differences, 0);
        let weights = generate_weights(Field::Prime, WeightStream::Residual, checksum_length);
        let weights = builder.create_literal(weights);
        let shape = MatrixShape {
            batch_count: 1,
            row_count: 1,
            inner_count: checksum_length,
            column_count: 1,
        };
        DealtIntegers {
            summands,
            sum,
            residual: builder.multiply_matrices(weights, difference, shape),
        }
    }

    /// Returns the bit planes of the integers of `dealer`, and asserts their checksum.
    pub fn read_planes(self, builder: &mut Builder, dealer: usize) -> Vec<NodeId> {
        let id = InputId::from_dealer(dealer, self.first_part + 1);
        let offsets = (0..PRIME_BIT_COUNT).map(|bit| bit * self.get_plane_stride_bits());
        let planes =
            Vec::from_iter(offsets.map(|offset| builder.read_input(id, offset, self.length)));
        let size_bytes = count_checksum_elements(Field::Binary);
        let bits = builder.read_input(id, self.get_bit_checksum_offset(), 8 * size_bytes);
        let bits =
            Vec::from_iter((0..8).map(|bit| builder.gather_strided(bits, bit, &[(size_bytes, 8)])));
        let expected = pack_planes(builder, &bits)[0];
        let byte_planes = pack_planes(builder, &planes);
        let actual = compute_checksum(builder, Field::Binary, &byte_planes);
        let difference = builder.add_values(&[actual, expected]);
        builder.assert_zero(difference);
        planes
    }

    fn get_plane_stride_bits(self) -> usize {
        self.length.next_multiple_of(ALIGNMENT_BITS)
    }

    fn get_bit_checksum_offset(self) -> usize {
        PRIME_BIT_COUNT * self.get_plane_stride_bits()
    }
}
