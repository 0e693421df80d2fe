//! Fields, Shamir sharing, Reed-Solomon coding, PRSS, dealing and their SIMD kernels.
//!
//! Scalars are `u64`, vectors are byte slices of little-endian elements with no alignment, and
//! parties are zero-based indices. A shared bit is one GF(2^8) element. Vector functions panic
//! when the lengths of their operands disagree, and never because of their contents.

#[cfg(feature = "allocator")]
#[allow(unsafe_code)]
pub mod allocator;
mod binary;
mod bit_planes;
mod coded;
mod dealing;
mod error_location;
mod field;
mod kernel;
mod keystream;
mod layout;
mod linear_hash;
mod nibbles;
mod packing;
mod parameters;
mod permutation;
mod prime;
mod prss;
mod range_proof;
mod reed_solomon;
mod shamir;
mod square_root;
mod vector;

pub use bit_planes::{join_bit_planes, split_bit_planes};
pub use coded::{BlockLayout, CodedScheme, TagHashes};
pub use dealing::{Dealing, SharingKind, extract_sharings};
pub use error_location::{find_inconsistent_element, locate_errors, locate_wrong_shares};
pub use field::{Field, MatrixShape};
pub use kernel::{SimdLevel, get_simd_level};
pub use keystream::Keystream;
pub use layout::{add_packed_bits, gather_strided, pack_bits, transpose_elements, unpack_bits};
pub use linear_hash::{LinearHash, compute_share_tag};
pub use nibbles::{
    add_nibble_matrix_products, add_nibble_products, add_packed_nibbles, has_nibble_axis,
    has_nibble_rows, pack_nibbles, spread_bits, unpack_nibbles, write_nibble_axis_sums,
};
pub use packing::{
    compute_lane_weights, interleave_lanes, reconstruct_lanes, split_lanes, write_public_bit_shares,
};
pub use parameters::{
    MAX_BANK_COUNT, MAX_LANE_COUNT, MAX_PARTY_COUNT, MAX_PRSS_PARTY_COUNT, ParameterError,
    SharingParameters,
};
pub use permutation::{PermutationShape, add_permuted_rows, write_permutation_share};
pub use prime::PRIME_MODULUS;
pub use prss::{
    PrssDealer, PrssError, PrssKeys, PrssSeed, Subset, list_held_subsets, list_subsets,
    list_zero_subsets,
};
pub use range_proof::{RangeClaim, RangeStatement};
pub use reed_solomon::ReedSolomon;
pub use shamir::{
    ShareIndex, SharingError, check_degree, compute_interpolation_matrix,
    compute_lagrange_coefficients, index_shares, reconstruct_checked, reconstruct_vector,
    share_vector, write_public_zero_share,
};
pub use square_root::write_inverse_square_roots;
