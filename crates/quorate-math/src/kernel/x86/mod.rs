//! Kernels for x86-64, written once against [`simd::Simd`] and compiled for each level.
//!
//! Everything below an entry point is `#[inline(always)]` and free of closures, so that it is
//! compiled with the entry point's target features.

// Loops over constant ranges unroll, which keeps the indexed arrays in registers.
#![allow(clippy::needless_range_loop)]

mod arithmetic;
mod avx2;
mod avx512;
mod gfni;
pub(super) mod ifma;
mod karatsuba;
mod keystream;
mod layout;
mod linear;
mod nibbles;
mod simd;
mod subfield;

pub(crate) use keystream::KeySchedule;

/// Defines the entry points of one level.
///
/// Calling one requires a CPU with `$features`, and the operand sizes that `Kernels` checks.
macro_rules! define_kernels {
    ($module:ident, $simd:ty, $features:literal, $nibbles:ident) => {
        pub(super) mod $module {
            use super::arithmetic::{
                BinaryArithmetic, PrimeArithmetic, RotationArithmetic, XorArithmetic,
            };
            use super::simd::Simd;
            use super::*;
            use crate::Field;
            use crate::kernel::{Combination, NibbleProduct};
            use crate::keystream::{AesKey, KeystreamPosition};

            #[target_feature(enable = $features)]
            pub(crate) unsafe fn combine_vectors(
                field: Field,
                outputs: &mut [&mut [u8]],
                combination: Combination,
            ) {
                let simd = <$simd>::new();
                // SAFETY: the caller has checked the operand sizes.
                unsafe {
                    match field {
                        Field::Binary if outputs.len() == 1 && combination.is_binary_sum() => {
                            linear::combine_vectors(simd, XorArithmetic(simd), outputs, combination)
                        }
                        Field::Binary
                            if !<$simd>::HAS_BYTE_PRODUCTS
                                && subfield::is_combination_large(outputs, combination) =>
                        {
                            subfield::add_combination(outputs, combination)
                        }
                        Field::Binary => linear::combine_vectors(
                            simd,
                            BinaryArithmetic(simd),
                            outputs,
                            combination,
                        ),
                        Field::Prime if outputs.len() == 1 && combination.is_rotation_sum() => {
                            linear::combine_vectors(
                                simd,
                                RotationArithmetic(simd),
                                outputs,
                                combination,
                            )
                        }
                        Field::Prime if karatsuba::is_suitable(outputs, &combination) => {
                            karatsuba::combine_vectors(simd, outputs, combination)
                        }
                        Field::Prime => linear::combine_vectors(
                            simd,
                            PrimeArithmetic(simd),
                            outputs,
                            combination,
                        ),
                    }
                }
            }

            #[target_feature(enable = $features)]
            pub(crate) fn add_products(field: Field, output: &mut [u8], left: &[u8], right: &[u8]) {
                let simd = <$simd>::new();
                match field {
                    Field::Binary => {
                        linear::add_products(simd, BinaryArithmetic(simd), output, left, right)
                    }
                    Field::Prime => {
                        linear::add_products(simd, PrimeArithmetic(simd), output, left, right)
                    }
                }
            }

            #[target_feature(enable = $features)]
            pub(crate) fn square_elements(elements: &mut [u8], squaring_count: u32) {
                linear::square_elements(<$simd>::new(), elements, squaring_count);
            }

            #[target_feature(enable = $features)]
            pub(crate) fn add_packed_bits(output: &mut [u8], bits: &[u8]) {
                let start = match <$simd>::HAS_BYTE_PRODUCTS {
                    true => 0,
                    false => layout::add_packed_blocks(output, bits),
                };
                layout::add_packed_bits(<$simd>::new(), &mut output[start..], &bits[8 * start..]);
            }

            #[target_feature(enable = $features)]
            pub(crate) fn expand_bit_planes<const COUNT: usize>(
                output: &mut [u8],
                weights: [u8; COUNT],
                planes: [&[u8]; COUNT],
            ) {
                let start = match COUNT == 4 && !<$simd>::HAS_BYTE_PRODUCTS {
                    true => subfield::write_plane_sums(output, &weights, &planes),
                    false => 0,
                };
                let (output, planes) = (
                    &mut output[start..],
                    planes.map(|plane| &plane[start / 8..]),
                );
                layout::expand_bit_planes(<$simd>::new(), output, weights, planes);
            }

            #[target_feature(enable = $features)]
            pub(crate) unsafe fn add_nibble_matrix_product(
                output: &mut [u8],
                product: NibbleProduct,
            ) {
                // SAFETY: the caller has checked the operand sizes.
                unsafe { nibbles::add_nibble_matrix_product(<$simd>::new(), output, product) }
            }

            pub(crate) use super::layout::transpose_bytes;
            pub(crate) use super::nibbles::{add_row_sums, interleave_planes};
            pub(crate) use super::$nibbles::{
                add_nibble_products, add_packed_nibbles, pack_nibbles, spread_bits, unpack_nibbles,
            };

            #[target_feature(enable = $features)]
            pub(crate) fn add_keystreams(
                sums: &mut [u8],
                plane: Option<&mut [u8]>,
                keys: &[AesKey],
                position: KeystreamPosition,
            ) {
                keystream::add_keystreams(<$simd>::new(), sums, plane, keys, position);
            }

            #[target_feature(enable = $features)]
            pub(crate) fn add_weighted_keystreams(
                sums: [&mut [u8]; 2],
                keys: &[AesKey],
                weights: &[i32],
                position: KeystreamPosition,
            ) {
                keystream::add_weighted_keystreams(<$simd>::new(), sums, keys, weights, position);
            }
        }
    };
}

define_kernels!(avx2_kernels, avx2::Avx2<false>, "avx2,aes", nibbles);
define_kernels!(
    avx2_vaes_kernels,
    avx2::Avx2<true>,
    "avx2,aes,vaes",
    nibbles
);
define_kernels!(
    avx512_kernels,
    avx512::Avx512,
    "avx2,aes,vaes,avx512f,avx512bw,gfni",
    gfni
);
