//! The random linear combinations of the integrity check.

use zeroize::Zeroize;

use crate::kernel::{Combination, NibbleProduct, get_kernels};
use crate::keystream::AesKey;
use crate::{Field, ShareIndex, unpack_nibbles, write_public_zero_share};

/// A vector is cut into rows of this size. Weights are per row, and the same for all its lanes.
const ROW_BYTES: usize = 256;
/// Weights are generated for this many rows at once.
const CHUNK_ROW_COUNT: usize = 64;
/// The weights of one row are six binary elements or one prime element.
const MAX_ROW_WEIGHT_BYTES: usize = 8;
/// Products are formed this many bytes at a time, so that they stay in the L1 cache.
const PRODUCT_BYTES: usize = 8192;

/// A field-linear hash of any number of vectors, with public pseudorandom weights.
///
/// The output is `sum W(seed, stream, offset + i) * vector[i]` over all absorbed vectors, so the
/// order of absorption is irrelevant, and a hash of shares is a share of the hash. Vectors
/// absorbed at the same `(stream, offset)` are hashed as their sum.
///
/// Each row is added to 6 (binary) or 1 (prime) accumulator rows with independent weights, and
/// `compute_hash` compresses the accumulators with further weights. A nonzero input that is independent
/// of the seed hashes to zero with probability at most 2^-48 + 2^-64 (binary) or 2^-59 (prime).
#[derive(Clone, derive_more::Debug)]
#[debug("LinearHash({field:?}, <redacted>)")]
pub struct LinearHash {
    field: Field,
    row_key: AesKey,
    compression_key: AesKey,
    accumulators: Vec<u8>,
}

/// Returns the hash of the `share` of `party`, plus its share of a public zero of `degree`, both derived from `seed`.
///
/// The tags of a sharing have its degree, so a share that is interpolated with its tag can be verified. The
/// second term makes a zeroed share invalid.
pub fn compute_share_tag(
    field: Field,
    seed: &[u8],
    (degree, party): (usize, ShareIndex),
    share: &[u8],
) -> [u8; LinearHash::OUTPUT_SIZE_BYTES] {
    let (mut hash, mut tag) = (
        LinearHash::new(field, seed),
        [0; LinearHash::OUTPUT_SIZE_BYTES],
    );
    hash.absorb_vector(0, 0, share);
    write_public_zero_share(field, seed, degree, party, &mut tag);
    field.add_vector(&mut tag, &hash.compute_hash());
    tag
}

impl LinearHash {
    /// The size of the output: eight binary elements or one prime element.
    pub const OUTPUT_SIZE_BYTES: usize = 8;

    /// Creates the hash of no vectors, with weights derived from `seed`.
    pub fn new(field: Field, seed: &[u8]) -> Self {
        let keys = blake3::derive_key("quorate linear hash v1", seed);
        let (keys, _) = keys.as_chunks();
        let accumulator_count = match field {
            Field::Binary => 6,
            Field::Prime => 1,
        };
        Self {
            field,
            row_key: AesKey::new(keys[0]),
            compression_key: AesKey::new(keys[1]),
            accumulators: vec![0; accumulator_count * ROW_BYTES],
        }
    }

    /// Adds `vector`, weighted as the elements of `stream` from index `offset` on.
    pub fn absorb_vector(&mut self, stream: u64, offset: usize, vector: &[u8]) {
        let element_bytes = self.field.get_element_size_bytes();
        let mut position = offset * element_bytes;
        let mut remaining = vector;
        let accumulator_count = self.accumulators.len() / ROW_BYTES;
        let row_weight_bytes = accumulator_count * element_bytes;
        let mut outputs: Vec<_> = self.accumulators.chunks_exact_mut(ROW_BYTES).collect();
        while !remaining.is_empty() {
            let (row, lane) = (position / ROW_BYTES, position % ROW_BYTES);
            let mut padded = [0; ROW_BYTES];
            let (rows, size_bytes) = if lane == 0 && remaining.len() >= ROW_BYTES {
                let size_bytes = (remaining.len() / ROW_BYTES).min(CHUNK_ROW_COUNT) * ROW_BYTES;
                (&remaining[..size_bytes], size_bytes)
            } else {
                let size_bytes = remaining.len().min(ROW_BYTES - lane);
                padded[lane..lane + size_bytes].copy_from_slice(&remaining[..size_bytes]);
                (&padded[..], size_bytes)
            };
            let mut inputs: [&[u8]; CHUNK_ROW_COUNT] = [&[]; CHUNK_ROW_COUNT];
            for (input, row) in inputs.iter_mut().zip(rows.chunks_exact(ROW_BYTES)) {
                *input = row;
            }
            let inputs = &inputs[..rows.len() / ROW_BYTES];
            let weights =
                &mut [0; CHUNK_ROW_COUNT * MAX_ROW_WEIGHT_BYTES][..inputs.len() * row_weight_bytes];
            self.row_key
                .add_keystream(stream, row * row_weight_bytes, weights);
            let combination = Combination {
                output_stride: 1,
                input_stride: accumulator_count,
                ..Combination::new(weights, inputs)
            };
            get_kernels().combine_vectors(self.field, &mut outputs, combination);
            position += size_bytes;
            remaining = &remaining[size_bytes..];
        }
    }

    /// Like [`Self::absorb_vector`] in GF(2^8), for an even `offset` and a vector packed by
    /// [`crate::pack_nibbles`].
    pub fn absorb_nibbles(&mut self, stream: u64, offset: usize, nibbles: &[u8]) {
        assert_eq!(
            (self.field, offset % 2),
            (Field::Binary, 0),
            "field, offset modulo 2"
        );
        let head_bytes = ((offset.next_multiple_of(ROW_BYTES) - offset) / 2).min(nibbles.len());
        let (head, rest) = nibbles.split_at(head_bytes);
        let (rows, tail) = rest.split_at(rest.len() - rest.len() % (ROW_BYTES / 2));
        let partial_rows = [(0, head), (nibbles.len() - tail.len(), tail)];
        for (start, part) in partial_rows
            .into_iter()
            .filter(|(_, part)| !part.is_empty())
        {
            let elements = &mut [0; ROW_BYTES][..2 * part.len()];
            unpack_nibbles(elements, part, 0);
            self.absorb_vector(stream, offset + 2 * start, elements);
        }
        let accumulator_count = self.accumulators.len() / ROW_BYTES;
        for (index, right) in rows.chunks(CHUNK_ROW_COUNT * ROW_BYTES / 2).enumerate() {
            let first_row = offset.div_ceil(ROW_BYTES) + index * CHUNK_ROW_COUNT;
            let weight_bytes = 2 * right.len() / ROW_BYTES * accumulator_count;
            let weights = &mut [0; CHUNK_ROW_COUNT * MAX_ROW_WEIGHT_BYTES][..weight_bytes];
            (self.row_key).add_keystream(stream, first_row * accumulator_count, weights);
            let product = NibbleProduct {
                left: weights,
                row_stride: 1,
                inner_stride: accumulator_count,
                right,
                column_count: ROW_BYTES,
            };
            get_kernels().add_nibble_matrix_product(&mut self.accumulators, product);
        }
    }

    /// Absorbs the element-wise product of `left` and `right`.
    pub fn absorb_product(&mut self, stream: u64, offset: usize, left: &[u8], right: &[u8]) {
        assert_eq!(left.len(), right.len(), "operand sizes");
        let chunk_elements = PRODUCT_BYTES / self.field.get_element_size_bytes();
        let mut buffer = [0; PRODUCT_BYTES];
        for (index, (left, right)) in left
            .chunks(PRODUCT_BYTES)
            .zip(right.chunks(PRODUCT_BYTES))
            .enumerate()
        {
            let products = &mut buffer[..left.len()];
            products.fill(0);
            self.field.add_products(products, left, right);
            self.absorb_vector(stream, offset + index * chunk_elements, products);
        }
    }

    /// Returns the hash as a vector of [`Self::OUTPUT_SIZE_BYTES`] bytes.
    pub fn compute_hash(&self) -> Vec<u8> {
        let element_bytes = self.field.get_element_size_bytes();
        let mut output = vec![0; Self::OUTPUT_SIZE_BYTES];
        for (index, element) in output.chunks_exact_mut(element_bytes).enumerate() {
            let mut weights = vec![0; self.accumulators.len()];
            self.compression_key
                .add_keystream(index as u64, 0, &mut weights);
            let mut products = vec![0; weights.len()];
            self.field
                .add_products(&mut products, &weights, &self.accumulators);
            self.field
                .add_axis_sums(element, &products, products.len() / element_bytes, 1);
        }
        output
    }
}

impl Drop for LinearHash {
    fn drop(&mut self) {
        self.accumulators.zeroize();
    }
}
