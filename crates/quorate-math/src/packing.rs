//! Packed sharing: one polynomial holds k secrets, its *lanes*.
//!
//! At degree t+k-1, any t shares are independent of the secrets, and a product needs 2(t+k-1)+1 shares.
//! Secrets are *interleaved*: element `i` is lane `i % k` of polynomial `i / k`. With one lane, every
//! function here is that of an ordinary Shamir sharing.

use crate::kernel::get_kernels;
use crate::shamir::{compute_interpolation_matrix, interpolate_points, validate_shares};
use crate::{Field, MAX_LANE_COUNT, MAX_PARTY_COUNT, ShareIndex, SharingError, transpose_elements};

/// Returns the evaluation point of each lane. The first is zero, and no party has any of them.
pub(crate) fn iter_lane_points(field: Field, lane_count: usize) -> impl Iterator<Item = u64> {
    let others =
        (MAX_PARTY_COUNT..).map(move |index| field.get_evaluation_point(ShareIndex(index)));
    std::iter::once(0).chain(others).take(lane_count)
}

/// Returns the weight of each lane in the share of `party` of public values, whose degree is `lane_count - 1`.
pub fn compute_lane_weights(field: Field, lane_count: usize, party: ShareIndex) -> Vec<u64> {
    let points = Vec::from_iter(iter_lane_points(field, lane_count));
    interpolate_points(field, &points, [field.get_evaluation_point(party)])
}

/// Returns the array `[lane][index]` of the `interleaved` elements.
pub fn split_lanes(field: Field, lane_count: usize, interleaved: &[u8]) -> Vec<u8> {
    let mut lanes = vec![0; interleaved.len()];
    let length = interleaved.len() / field.get_element_size_bytes() / lane_count;
    transpose_elements(field, &mut lanes, interleaved, length, lane_count);
    lanes
}

/// The inverse of [`split_lanes`].
pub fn interleave_lanes(field: Field, lane_count: usize, lanes: &[u8]) -> Vec<u8> {
    let mut interleaved = vec![0; lanes.len()];
    let length = lanes.len() / field.get_element_size_bytes() / lane_count;
    transpose_elements(field, &mut interleaved, lanes, lane_count, length);
    interleaved
}

/// Reconstructs the interleaved secrets from the first `degree + 1` of `shares`, without a consistency check.
pub fn reconstruct_lanes(
    field: Field,
    degree: usize,
    lane_count: usize,
    shares: &[(ShareIndex, &[u8])],
) -> Result<Vec<u8>, SharingError> {
    let size_bytes = validate_shares(field, degree + 1, shares)?;
    let (parties, vectors): (Vec<_>, Vec<_>) = shares[..=degree].iter().copied().unzip();
    let matrix = compute_interpolation_matrix(field, &parties, iter_lane_points(field, lane_count));
    let mut lanes = vec![0; lane_count * size_bytes];
    if size_bytes > 0 {
        let mut outputs = Vec::from_iter(lanes.chunks_exact_mut(size_bytes));
        field.write_combinations(&mut outputs, &matrix, &vectors);
    }
    Ok(match lane_count {
        1 => lanes,
        _ => interleave_lanes(field, lane_count, &zeroize::Zeroizing::new(lanes)),
    })
}

/// Overwrites `output` with shares of public bits in GF(2^8), for the `weights` of [`compute_lane_weights`].
/// Each of `lanes` has eight bits per byte.
pub fn write_public_bit_shares(output: &mut [u8], weights: &[u64], lanes: &[&[u8]]) {
    assert!(lanes.len() <= MAX_LANE_COUNT, "lane count");
    let weights = std::array::from_fn(|lane| weights.get(lane).map_or(0, |&weight| weight as u8));
    let lanes = std::array::from_fn(|lane| lanes[lane % lanes.len()]);
    get_kernels().expand_bit_planes::<MAX_LANE_COUNT>(output, weights, lanes);
}
