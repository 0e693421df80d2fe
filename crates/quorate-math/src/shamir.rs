//! Shamir sharing of vectors. A share is given as `(share index, vector)`.

use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::{Field, MAX_PARTY_COUNT};

/// Selects the point at which a share evaluates its polynomial. See [`Field::get_evaluation_point`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShareIndex(pub usize);

/// Why a set of shares or code symbols cannot be combined.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SharingError {
    /// There are too few shares for the degree.
    #[error("{required} shares are required, but only {actual} are available")]
    TooFewShares {
        /// The degree plus one.
        required: usize,
        /// The number of shares given.
        actual: usize,
    },
    /// A party index is repeated or out of range.
    #[error("party index {0} is repeated or out of range")]
    InvalidParty(usize),
    /// A share has the wrong length, or ends within an element.
    #[error("the share of party index {party} has {actual_bytes} bytes, expected {expected_bytes}")]
    WrongSize {
        /// The party that the share belongs to.
        party: usize,
        /// The size that the other shares imply.
        expected_bytes: usize,
        /// The size of the share.
        actual_bytes: usize,
    },
    /// The shares lie on no polynomial of the degree.
    #[error("the shares do not lie on one polynomial of degree {0}")]
    Inconsistent(usize),
}

/// Shares each element of `secrets` on a fresh polynomial of `degree`; returns a vector per party.
pub fn share_vector(
    field: Field,
    secrets: &[u8],
    degree: usize,
    party_count: usize,
    rng: &mut impl CryptoRng,
) -> Vec<Vec<u8>> {
    let element_count = secrets.len() / field.get_element_size_bytes();
    let random_terms: Vec<_> = (0..degree)
        .map(|_| Zeroizing::new(field.sample_vector(element_count, rng)))
        .collect();
    let mut terms = vec![secrets];
    terms.extend(random_terms.iter().map(|term| term.as_slice()));
    let vandermonde: Vec<u64> = (0..party_count)
        .map(|index| field.get_evaluation_point(ShareIndex(index)))
        .flat_map(|point| (0..=degree as u64).map(move |power| field.raise_to_power(point, power)))
        .collect();
    let mut shares = vec![vec![0; secrets.len()]; party_count];
    let mut outputs: Vec<_> = shares.iter_mut().map(Vec::as_mut_slice).collect();
    field.write_combinations(&mut outputs, &vandermonde, &terms);
    shares
}

/// Pairs each of `shares`, which has one vector per party, with its index.
pub fn index_shares(shares: &[impl AsRef<[u8]>]) -> Vec<(ShareIndex, &[u8])> {
    (0..)
        .map(ShareIndex)
        .zip(shares.iter().map(AsRef::as_ref))
        .collect()
}

/// Overwrites `output` with the share of `party` in a sharing of zero of `degree`, which `seed` determines.
///
/// With 2d+1 parties, the product of such a sharing and one of degree d opens to zero. The product with
/// shares that lie on no polynomial of degree d opens to a uniform element, if they do not depend on `seed`.
pub fn write_public_zero_share(
    field: Field,
    seed: &[u8],
    degree: usize,
    party: ShareIndex,
    output: &mut [u8],
) {
    let mut hasher = blake3::Hasher::new_derive_key("quorate public zero sharing v1");
    let (mut reader, mut coefficients) = (hasher.update(seed).finalize_xof(), output.to_vec());
    output.fill(0);
    for exponent in 1..=degree as u64 {
        reader.fill(&mut coefficients);
        let power = field.raise_to_power(field.get_evaluation_point(party), exponent);
        field.add_scaled(output, power, &coefficients);
    }
}

/// Returns the weights that map the values at the distinct `parties` to the value at `point`.
/// The secret is at point 0.
pub fn compute_lagrange_coefficients(field: Field, parties: &[ShareIndex], point: u64) -> Vec<u64> {
    compute_interpolation_matrix(field, parties, [point])
}

/// Returns one row of Lagrange coefficients for each of `targets`.
pub fn compute_interpolation_matrix(
    field: Field,
    parties: &[ShareIndex],
    targets: impl IntoIterator<Item = u64>,
) -> Vec<u64> {
    let points: Vec<u64> = parties
        .iter()
        .map(|&party| field.get_evaluation_point(party))
        .collect();
    interpolate_points(field, &points, targets)
}

/// Like [`compute_interpolation_matrix`], for values at any distinct `points`.
pub(crate) fn interpolate_points(
    field: Field,
    points: &[u64],
    targets: impl IntoIterator<Item = u64>,
) -> Vec<u64> {
    // Leaves out a zero factor, so at one of `points` this is the product over the others.
    let multiply_differences = |target: u64| {
        let others = points.iter().filter(|&&point| point != target);
        others.fold(1, |product, &point| {
            field.multiply_elements(product, field.subtract_elements(target, point))
        })
    };
    let scales: Vec<u64> = points
        .iter()
        .map(|&point| field.invert_element(multiply_differences(point)))
        .collect();
    let mut matrix = Vec::new();
    for target in targets {
        // Coefficient i is scales[i] times the differences before i and those after i.
        let mut row = scales.clone();
        let (mut prefix, mut suffix) = (1, 1);
        for (forward, backward) in (0..points.len()).zip((0..points.len()).rev()) {
            row[forward] = field.multiply_elements(row[forward], prefix);
            row[backward] = field.multiply_elements(row[backward], suffix);
            prefix =
                field.multiply_elements(prefix, field.subtract_elements(target, points[forward]));
            suffix =
                field.multiply_elements(suffix, field.subtract_elements(target, points[backward]));
        }
        matrix.extend(row);
    }
    matrix
}

/// Reconstructs the secrets from the first `degree + 1` of `shares`, without a consistency check.
pub fn reconstruct_vector(
    field: Field,
    degree: usize,
    shares: &[(ShareIndex, &[u8])],
) -> Result<Vec<u8>, SharingError> {
    let size_bytes = validate_shares(field, degree + 1, shares)?;
    let (parties, vectors): (Vec<_>, Vec<_>) = shares[..=degree].iter().copied().unzip();
    let mut secrets = vec![0; size_bytes];
    field.write_combination(
        &mut secrets,
        &compute_lagrange_coefficients(field, &parties, 0),
        &vectors,
    );
    Ok(secrets)
}

/// Checks that, element by element, all of `shares` lie on one polynomial of `degree`.
pub fn check_degree(
    field: Field,
    degree: usize,
    shares: &[(ShareIndex, &[u8])],
) -> Result<(), SharingError> {
    validate_shares(field, degree + 1, shares)?;
    let (parties, vectors): (Vec<_>, Vec<_>) = shares[..=degree].iter().copied().unzip();
    let others = &shares[degree + 1..];
    let targets = others
        .iter()
        .map(|&(party, _)| field.get_evaluation_point(party));
    let matrix = compute_interpolation_matrix(field, &parties, targets);
    for (&(_, share), coefficients) in others.iter().zip(matrix.chunks_exact(degree + 1)) {
        let mut difference = vec![0; share.len()];
        field.write_combination(&mut difference, coefficients, &vectors);
        field.subtract_vector(&mut difference, share);
        if difference.iter().any(|&byte| byte != 0) {
            return Err(SharingError::Inconsistent(degree));
        }
    }
    Ok(())
}

/// Reconstructs the secrets if all of `shares` lie on one polynomial of `degree`.
pub fn reconstruct_checked(
    field: Field,
    degree: usize,
    shares: &[(ShareIndex, &[u8])],
) -> Result<Vec<u8>, SharingError> {
    check_degree(field, degree, shares)?;
    reconstruct_vector(field, degree, shares)
}

/// Checks the count (`required` is at least 1), parties and sizes; returns the common size.
pub(crate) fn validate_shares(
    field: Field,
    required: usize,
    shares: &[(ShareIndex, &[u8])],
) -> Result<usize, SharingError> {
    if shares.len() < required {
        return Err(SharingError::TooFewShares {
            required,
            actual: shares.len(),
        });
    }
    let expected_bytes = shares[0]
        .1
        .len()
        .next_multiple_of(field.get_element_size_bytes());
    let mut is_seen = [false; MAX_PARTY_COUNT];
    for &(ShareIndex(party), share) in shares {
        if party >= MAX_PARTY_COUNT || std::mem::replace(&mut is_seen[party], true) {
            return Err(SharingError::InvalidParty(party));
        }
        if share.len() != expected_bytes {
            return Err(SharingError::WrongSize {
                party,
                expected_bytes,
                actual_bytes: share.len(),
            });
        }
    }
    Ok(expected_bytes)
}
