//! The inner loops, and the choice of their instruction set at run time.
//!
//! Every level computes identical bytes. Operand sizes are checked here, before dispatch.

mod level;
mod portable;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod x86;

use std::sync::LazyLock;

pub use level::SimdLevel;
#[cfg(target_arch = "x86_64")]
pub(crate) use x86::KeySchedule;

use crate::Field;
use crate::keystream::{AesKey, CHUNK_BYTES, GROUP_BYTES, KeystreamPosition};

/// The operands of `outputs[r] (+)= sum_k coefficient(r, k) * inputs[k]`.
#[derive(Clone, Copy)]
pub(crate) struct Combination<'a> {
    /// Coefficient `(r, k)` is element `r * output_stride + k * input_stride`.
    pub(crate) coefficients: &'a [u8],
    pub(crate) output_stride: usize,
    pub(crate) input_stride: usize,
    pub(crate) inputs: &'a [&'a [u8]],
    pub(crate) is_accumulating: bool,
}

impl<'a> Combination<'a> {
    /// Describes an accumulation with a row-major matrix of coefficients.
    pub(crate) fn new(coefficients: &'a [u8], inputs: &'a [&'a [u8]]) -> Self {
        Self {
            coefficients,
            output_stride: inputs.len(),
            input_stride: 1,
            inputs,
            is_accumulating: true,
        }
    }

    /// Returns the canonical coefficient of `input` in `output`, in the prime field.
    #[cfg(target_arch = "x86_64")]
    fn get_prime_coefficient(&self, output: usize, input: usize) -> u64 {
        let index = output * self.output_stride + input * self.input_stride;
        Field::Prime.read_element(self.coefficients, index)
    }

    /// Returns whether the coefficients of the first output, as prime elements, are all canonical
    /// and either `2^k` or `-2^k`.
    #[cfg(target_arch = "x86_64")]
    fn is_rotation_sum(&self) -> bool {
        let elements = self.coefficients.as_chunks().0;
        (0..self.inputs.len()).all(|input| {
            let coefficient = u64::from_le_bytes(elements[input * self.input_stride]);
            let negated = crate::PRIME_MODULUS.checked_sub(coefficient);
            negated
                .is_some_and(|negated| negated.is_power_of_two() || coefficient.is_power_of_two())
        })
    }

    /// Returns whether the coefficients of the first output, as binary elements, are all one.
    #[cfg(target_arch = "x86_64")]
    fn is_binary_sum(&self) -> bool {
        let indices = (0..self.inputs.len()).map(|input| input * self.input_stride);
        indices.fold(0, |bits, index| bits | (self.coefficients[index] ^ 1)) == 0
    }
}

/// The operands of a matrix product in GF(2^8) whose right operand is packed by
/// [`crate::pack_nibbles`].
#[derive(Clone, Copy)]
pub(crate) struct NibbleProduct<'a> {
    /// Element `(r, k)` is byte `r * row_stride + k * inner_stride`.
    pub(crate) left: &'a [u8],
    pub(crate) row_stride: usize,
    pub(crate) inner_stride: usize,
    /// Row-major.
    pub(crate) right: &'a [u8],
    pub(crate) column_count: usize,
}

impl NibbleProduct<'_> {
    /// The number of nibbles in the widest vector.
    pub(crate) const MIN_COLUMN_COUNT: usize = 128;
}

/// The kernels of a level that this CPU supports.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Kernels(SimdLevel);

/// Returns the kernels of [`get_simd_level`].
pub(crate) fn get_kernels() -> Kernels {
    static KERNELS: LazyLock<Kernels> = LazyLock::new(|| {
        Kernels(SimdLevel::select_supported(
            std::env::var("QUORATE_SIMD").ok().as_deref(),
        ))
    });
    *KERNELS
}

/// Returns the level that this process uses: the highest that the CPU supports, capped by the
/// environment variable `QUORATE_SIMD` if that holds the name of a level.
pub fn get_simd_level() -> SimdLevel {
    get_kernels().0
}

/// Calls the function `$name` of the module that implements the level of `$kernels`.
macro_rules! dispatch {
    ($kernels:expr, $name:ident($($argument:expr),*)) => {
        match $kernels.0 {
            // SAFETY: `Kernels` holds a supported level, and the caller has checked the sizes.
            #[cfg(target_arch = "x86_64")]
            SimdLevel::Avx512 => unsafe { x86::avx512_kernels::$name($($argument),*) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            SimdLevel::Avx2Vaes => unsafe { x86::avx2_vaes_kernels::$name($($argument),*) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            SimdLevel::Avx2 => unsafe { x86::avx2_kernels::$name($($argument),*) },
            _ => portable::$name($($argument),*),
        }
    };
}

#[allow(unsafe_code)]
impl Kernels {
    /// Computes a linear combination of the inputs for each output.
    pub(crate) fn combine_vectors(
        self,
        field: Field,
        outputs: &mut [&mut [u8]],
        combination: Combination,
    ) {
        let Some(size_bytes) = outputs.first().map(|output| output.len()) else {
            return;
        };
        let element_bytes = field.get_element_size_bytes();
        assert!(
            size_bytes.is_multiple_of(element_bytes)
                && outputs.iter().all(|output| output.len() == size_bytes)
                && combination
                    .inputs
                    .iter()
                    .all(|input| input.len() == size_bytes),
            "all operands must have {size_bytes} bytes, a whole number of elements"
        );
        if let Some(last_input) = combination.inputs.len().checked_sub(1) {
            let last_index = (outputs.len() - 1) * combination.output_stride
                + last_input * combination.input_stride;
            assert!(
                (last_index + 1) * element_bytes <= combination.coefficients.len(),
                "coefficient {last_index} is missing"
            );
        }
        #[cfg(target_arch = "x86_64")]
        if (self.0, field) == (SimdLevel::Avx512, Field::Prime)
            && x86::ifma::is_suitable(outputs, &combination)
        {
            // SAFETY: the level implies AVX-512F, and `is_suitable` has detected IFMA.
            return unsafe { x86::ifma::combine_vectors(outputs, combination) };
        }
        dispatch!(self, combine_vectors(field, outputs, combination));
    }

    /// Squares each of the prime field's `elements`, `squaring_count` times in a row.
    pub(crate) fn square_elements(self, elements: &mut [u8], squaring_count: u32) {
        dispatch!(self, square_elements(elements, squaring_count));
    }

    /// Computes `output[i] += left[i] * right[i]`.
    pub(crate) fn add_products(self, field: Field, output: &mut [u8], left: &[u8], right: &[u8]) {
        assert_eq!(
            [left.len(), right.len()],
            [output.len(); 2],
            "operand sizes"
        );
        assert_eq!(
            output.len() % field.get_element_size_bytes(),
            0,
            "size modulo the element size"
        );
        dispatch!(self, add_products(field, output, left, right));
    }

    /// Computes `output[i] += sum_j alpha^j * bits[8 * i + j]`.
    pub(crate) fn add_packed_bits(self, output: &mut [u8], bits: &[u8]) {
        assert_eq!(output.len(), bits.len().div_ceil(8), "packed size");
        dispatch!(self, add_packed_bits(output, bits));
    }

    /// Computes `output[i] = sum_k weights[k] * (bit i of planes[k])`.
    pub(crate) fn expand_bit_planes<const COUNT: usize>(
        self,
        output: &mut [u8],
        weights: [u8; COUNT],
        planes: [&[u8]; COUNT],
    ) {
        assert_eq!(
            planes.map(<[u8]>::len),
            [output.len().div_ceil(8); COUNT],
            "packed sizes"
        );
        dispatch!(self, expand_bit_planes(output, weights, planes));
    }

    /// Writes the subfield index of each element, two to a byte.
    pub(crate) fn pack_nibbles(self, output: &mut [u8], elements: &[u8]) {
        assert_eq!(output.len(), elements.len().div_ceil(2), "packed size");
        dispatch!(self, pack_nibbles(output, elements));
    }

    /// Reverts [`Self::pack_nibbles`].
    pub(crate) fn unpack_nibbles(self, output: &mut [u8], nibbles: &[u8]) {
        assert_eq!(nibbles.len(), output.len().div_ceil(2), "packed size");
        dispatch!(self, unpack_nibbles(output, nibbles));
    }

    /// Adds `product` to the row-major matrix `output`. No dimension may be zero.
    pub(crate) fn add_nibble_matrix_product(self, output: &mut [u8], product: NibbleProduct) {
        let column_count = product.column_count;
        assert!(column_count.is_multiple_of(2) && column_count >= NibbleProduct::MIN_COLUMN_COUNT);
        let [row_count, inner_count] = [output.len(), 2 * product.right.len()].map(|length| {
            assert!(
                length > 0 && length.is_multiple_of(column_count),
                "whole rows"
            );
            length / column_count
        });
        let last_index =
            (row_count - 1) * product.row_stride + (inner_count - 1) * product.inner_stride;
        assert!(
            last_index < product.left.len(),
            "coefficient {last_index} is missing"
        );
        dispatch!(self, add_nibble_matrix_product(output, product));
    }

    /// Like [`Self::add_products`] in GF(16), with two elements per byte.
    pub(crate) fn add_nibble_products(self, output: &mut [u8], left: &[u8], right: &[u8]) {
        assert_eq!(
            [left.len(), right.len()],
            [output.len(); 2],
            "operand sizes"
        );
        dispatch!(self, add_nibble_products(output, left, right));
    }

    /// Like [`Self::add_packed_bits`], with two elements per byte of `nibbles`.
    pub(crate) fn add_packed_nibbles(self, output: &mut [u8], nibbles: &[u8]) {
        assert_eq!(output.len(), nibbles.len().div_ceil(4), "packed size");
        dispatch!(self, add_packed_nibbles(output, nibbles));
    }

    /// Sets nibble `i` to bit `i` of `bits`.
    pub(crate) fn spread_bits(self, nibbles: &mut [u8], bits: &[u8]) {
        assert_eq!(nibbles.len(), 4 * bits.len(), "packed size");
        dispatch!(self, spread_bits(nibbles, bits));
    }

    /// Sets bit `k` of nibble `i` of `output` to bit `i` of `planes[k]`.
    pub(crate) fn interleave_planes(self, output: &mut [u8], planes: [&[u8]; 4]) {
        assert_eq!(
            planes.map(<[u8]>::len),
            [output.len().div_ceil(4); 4],
            "plane sizes"
        );
        dispatch!(self, interleave_planes(output, planes));
    }

    /// XORs all bytes of each row of `rows` into one byte of `output`.
    pub(crate) fn add_row_sums(self, output: &mut [u8], rows: &[u8], row_bytes: usize) {
        dispatch!(self, add_row_sums(output, rows, row_bytes));
    }

    /// Transposes one row-major byte matrix with at least one row and one column.
    pub(crate) fn transpose_bytes(
        self,
        output: &mut [u8],
        input: &[u8],
        row_count: usize,
        column_count: usize,
    ) {
        assert_eq!(
            [output.len(), input.len()],
            [row_count * column_count; 2],
            "matrix sizes"
        );
        dispatch!(
            self,
            transpose_bytes(output, input, row_count, column_count)
        );
    }

    /// XORs the keystreams of all `keys` into `sums`, which is whole groups and at most a chunk.
    /// If there are keys, then XORs the new `sums` into `plane`.
    pub(crate) fn add_keystreams(
        self,
        sums: &mut [u8],
        plane: Option<&mut [u8]>,
        keys: &[AesKey],
        position: KeystreamPosition,
    ) {
        assert!(sums.len().is_multiple_of(GROUP_BYTES) && sums.len() <= CHUNK_BYTES);
        assert!(plane.as_ref().is_none_or(|plane| plane.len() == sums.len()));
        dispatch!(self, add_keystreams(sums, plane, keys, position));
    }

    /// For each 64-bit keystream word, adds `weight * (signed low half)` to the word of `sums[0]`
    /// and `weight * (signed high half)` to that of `sums[1]`, modulo 2^64.
    pub(crate) fn add_weighted_keystreams(
        self,
        sums: [&mut [u8]; 2],
        keys: &[AesKey],
        weights: &[i32],
        position: KeystreamPosition,
    ) {
        assert!(sums[0].len().is_multiple_of(GROUP_BYTES) && sums[0].len() <= CHUNK_BYTES);
        assert_eq!(
            [sums[0].len(), keys.len()],
            [sums[1].len(), weights.len()],
            "operand sizes"
        );
        dispatch!(self, add_weighted_keystreams(sums, keys, weights, position));
    }
}
