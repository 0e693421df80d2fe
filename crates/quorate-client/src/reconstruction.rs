//! Reconstructs a result from shares of which some may be corrupted.
//!
//! Shares of degree t form a Reed-Solomon code word. If 2t+1 of them are right and at most t are
//! wrong, the syndromes of any one inconsistent element locate its wrong shares (Berlekamp-Massey).

use quorate_math::{Field, reconstruct_checked};

/// Returns the secrets if 2t+1 of `shares` lie on one polynomial of degree `threshold`.
/// The shares have equal lengths and come from distinct parties.
pub(crate) fn reconstruct_robustly(
    field: Field,
    threshold: usize,
    mut shares: Vec<(usize, &[u8])>,
) -> Option<Vec<u8>> {
    while shares.len() > 2 * threshold {
        if let Ok(secrets) = reconstruct_checked(field, threshold, &shares) {
            return Some(secrets);
        }
        let locator =
            compute_error_locator(field, &find_nonzero_syndromes(field, threshold, &shares)?);
        let share_count = shares.len();
        shares.retain(|&(party, _)| {
            let point = field.get_evaluation_point(party);
            (locator.iter()).fold(0, |value, &term| {
                field.add_elements(field.multiply_elements(value, point), term)
            }) != 0
        });
        if shares.len() == share_count {
            break;
        }
    }
    None
}

/// Returns the syndromes `S_j = sum_i y_i x_i^j / prod_{k != i}(x_i - x_k)` of one element whose
/// shares `y_i` are inconsistent.
fn find_nonzero_syndromes(
    field: Field,
    threshold: usize,
    shares: &[(usize, &[u8])],
) -> Option<Vec<u64>> {
    let element_bytes = field.get_element_size_bytes();
    let size_bytes = Some(shares[0].1.len()).filter(|size| size % element_bytes == 0)?;
    let points: Vec<u64> = shares
        .iter()
        .map(|&(party, _)| field.get_evaluation_point(party))
        .collect();
    let compute_weight = |&point: &u64| {
        let others = points.iter().filter(|&&other| other != point);
        field.invert_element(others.fold(1, |product, &other| {
            field.multiply_elements(product, field.subtract_elements(point, other))
        }))
    };
    let mut weights: Vec<u64> = points.iter().map(compute_weight).collect();
    let vectors: Vec<&[u8]> = shares.iter().map(|&(_, share)| share).collect();
    let mut syndromes = vec![vec![0; size_bytes]; shares.len() - threshold - 1];
    for syndrome in &mut syndromes {
        field.write_combination(syndrome, &weights, &vectors);
        for (weight, &point) in weights.iter_mut().zip(&points) {
            *weight = field.multiply_elements(*weight, point);
        }
    }
    let byte_index = syndromes
        .iter()
        .find_map(|syndrome| syndrome.iter().position(|&byte| byte != 0))?;
    Some(
        syndromes
            .iter()
            .map(|syndrome| field.read_element(syndrome, byte_index / element_bytes))
            .collect(),
    )
}

/// Returns the monic polynomial whose roots are the points of the wrong shares, leading term first.
fn compute_error_locator(field: Field, syndromes: &[u64]) -> Vec<u64> {
    let mut locator = vec![0; syndromes.len() + 1];
    locator[0] = 1;
    let (mut previous, mut previous_discrepancy) = (locator.clone(), 1);
    let (mut degree, mut shift) = (0, 0);
    for index in 0..syndromes.len() {
        shift += 1;
        let terms = locator.iter().zip(syndromes[..=index].iter().rev());
        let discrepancy = terms.fold(0, |sum, (&left, &right)| {
            field.add_elements(sum, field.multiply_elements(left, right))
        });
        if discrepancy == 0 {
            continue;
        }
        let before_update = locator.clone();
        let scale =
            field.multiply_elements(discrepancy, field.invert_element(previous_discrepancy));
        for (term, &previous_term) in locator[shift..].iter_mut().zip(&previous) {
            *term = field.subtract_elements(*term, field.multiply_elements(scale, previous_term));
        }
        if 2 * degree <= index {
            (degree, shift) = (index + 1 - degree, 0);
            (previous, previous_discrepancy) = (before_update, discrepancy);
        }
    }
    locator.truncate(degree + 1);
    locator
}

#[cfg(test)]
mod tests {
    use quorate_math::share_vector;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    /// Returns whether the secrets are reconstructed; panics if wrong ones are.
    fn is_reconstructed(
        field: Field,
        threshold: usize,
        right_count: usize,
        wrong_count: usize,
        seed: u64,
    ) -> bool {
        let mut random = ChaCha20Rng::seed_from_u64(seed);
        let secrets = field.sample_vector(4, &mut random);
        let shares = share_vector(field, &secrets, threshold, 3 * threshold + 1, &mut random);
        let mut shares: Vec<_> = shares.into_iter().enumerate().collect();
        shares.shuffle(&mut random);
        shares.truncate(right_count + wrong_count);
        for (_, share) in &mut shares[..wrong_count] {
            share[random.random_range(0..4) * field.get_element_size_bytes()] ^=
                random.random_range(1..=255u8);
        }
        shares.shuffle(&mut random);
        let shares = shares
            .iter()
            .map(|(party, share)| (*party, &share[..]))
            .collect();
        let output = reconstruct_robustly(field, threshold, shares);
        output
            .inspect(|output| assert_eq!(*output, secrets))
            .is_some()
    }

    #[test]
    fn a_quorum_of_right_shares_is_necessary_and_sufficient() {
        for field in [Field::Binary, Field::Prime] {
            for (threshold, seed_count) in [(1, 50), (3, 50), (33, 1)] {
                for wrong_count in 0..=threshold {
                    for seed in 0..seed_count {
                        assert!(is_reconstructed(
                            field,
                            threshold,
                            2 * threshold + 1,
                            wrong_count,
                            seed
                        ));
                        assert!(!is_reconstructed(
                            field,
                            threshold,
                            2 * threshold,
                            wrong_count,
                            seed
                        ));
                    }
                }
            }
        }
    }
}
