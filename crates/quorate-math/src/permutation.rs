//! Permutations that all parties outside one t-subset know, and their product with a sharing.
//!
//! With `f` the degree-t polynomial that is 0 on the subset and 1 at 0, a party's share of the
//! permutation is `f(point)` times the bytes of `1, source[0], source[1], ..`. That is an ordinary
//! degree-t sharing. A party outside the subset divides by its first element to get the indices,
//! and `f(point) * values[source[j]]` is then its degree-2t share of the permuted values.

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use crate::{Field, PrssSeed};

const INDEX_BYTES: usize = size_of::<u32>();

/// An array `[block][element of a row][row in block]` over GF(2^8), whose rows are permuted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PermutationShape {
    /// Number of blocks.
    pub block_count: usize,
    /// Number of elements of a row.
    pub row_length: usize,
    /// Number of rows in a block.
    pub block_size: usize,
}

impl PermutationShape {
    /// Returns the number of elements of the array, saturated.
    pub fn get_length(self) -> usize {
        self.get_row_count().saturating_mul(self.row_length)
    }

    /// Returns the number of elements of a share of the permutation, saturated.
    pub fn get_share_length(self) -> usize {
        let index_bytes = self.get_row_count().saturating_mul(INDEX_BYTES);
        index_bytes.saturating_add(1)
    }

    fn get_row_count(self) -> usize {
        self.block_count.saturating_mul(self.block_size)
    }
}

/// Overwrites `output` with `factor` times the uniform permutation that `seed` determines.
pub fn write_permutation_share(seed: &PrssSeed, factor: u64, output: &mut [u8]) {
    let Some((first, indices)) = output.split_first_mut() else {
        return;
    };
    let mut sources = Zeroizing::new(Vec::from_iter(
        (0..indices.len().div_ceil(INDEX_BYTES) as u32).map(u32::to_le),
    ));
    let key = Zeroizing::new(blake3::derive_key("quorate permutation v1", seed));
    sources.shuffle(&mut ChaCha20Rng::from_seed(*key));
    *first = factor as u8;
    let bytes = &bytemuck::cast_slice(&sources)[..indices.len()];
    Field::Binary.write_combination(indices, &[factor], &[bytes]);
}

/// Adds the product of `values` and the share `permutation` to `output`. An index past the last
/// row, which only a corrupted share has, selects the last row.
pub fn add_permuted_rows(
    output: &mut [u8],
    values: &[u8],
    permutation: &[u8],
    shape: PermutationShape,
) {
    assert_eq!(
        [output.len(), values.len(), permutation.len()],
        [
            shape.get_length(),
            shape.get_length(),
            shape.get_share_length()
        ],
        "operand sizes for {shape:?}"
    );
    let (field, factor) = (Field::Binary, u64::from(permutation[0]));
    if factor == 0 || output.is_empty() {
        return;
    }
    let (size, block_length) = (shape.block_size, shape.block_size * shape.row_length);
    let inverse = field.invert_element(factor);
    let mut sources = Zeroizing::new(vec![0u32; size]);
    let mut rows = Zeroizing::new(vec![0; block_length]);
    let index_blocks = permutation[1..].chunks_exact(size * INDEX_BYTES);
    for (output, indices) in output.chunks_exact_mut(block_length).zip(index_blocks) {
        field.write_combination(
            bytemuck::cast_slice_mut(&mut sources),
            &[inverse],
            &[indices],
        );
        for (row, &source) in sources.iter().enumerate() {
            let source = (u32::from_le(source) as usize).min(shape.get_row_count() - 1);
            let start = source / size * block_length + source % size;
            for element in 0..shape.row_length {
                rows[element * size + row] = values[start + element * size];
            }
        }
        field.add_scaled(output, factor, &rows);
    }
}
