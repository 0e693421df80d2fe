//! The arithmetic of the resharing. Primes denote the new parties.
//!
//! Dealer i has the share `s_i = f(x_i)` of `s = f(0)`, and draws `g_i` of degree t' with `g_i(0) = s_i`. With the
//! Lagrange weights `w_i` of the dealers' old points, `sum w_i g_i` has degree t' and the secret `s`.
//!
//! For a linear hash `H`, *parity check* k is `H(g_k)` minus the interpolation of the first t+1 dealers' `H(g_i)` at
//! `x_k`, for each of the other t dealers. It has degree t', and its secret is zero if the `s_i` lie on one polynomial.
//! That and t' points determine it, so opening it tells t' new parties nothing.

use quorate_math::{
    Field, Keystream, LinearHash, ShareIndex, compute_lagrange_coefficients, locate_wrong_shares,
    reconstruct_vector,
};
use quorate_types::ids::{PartyId, PartySet};
use zeroize::Zeroizing;

const HASH_BYTES: usize = LinearHash::OUTPUT_SIZE_BYTES;

/// Returns the result of `compute` if two calls agree on it, which faulty memory makes unlikely.
pub(crate) fn compute_twice<T: PartialEq>(compute: impl Fn() -> Option<T>) -> Option<T> {
    let first = std::hint::black_box(&compute)()?;
    (std::hint::black_box(&compute)()? == first).then_some(first)
}

/// Returns `share + sum r_k x^k` at the point of `receiver`, where `r_1..=r_degree` are streams of `coefficients`.
pub(super) fn compute_piece(
    field: Field,
    share: &[u8],
    (coefficients, degree): (&Keystream, usize),
    receiver: PartyId,
) -> Zeroizing<Vec<u8>> {
    let point = field.get_evaluation_point(receiver.to_share_index());
    let mut piece = Zeroizing::new(share.to_vec());
    let mut term = Zeroizing::new(vec![0; share.len()]);
    for exponent in 1..=degree as u64 {
        coefficients.write_share(exponent, 0, None, &mut term);
        field.add_scaled(&mut piece, field.raise_to_power(point, exponent), &term);
    }
    piece
}

pub(super) fn list_indices(parties: PartySet) -> Vec<ShareIndex> {
    parties.iter().map(PartyId::to_share_index).collect()
}

/// Returns a new party's share of one chunk, and that chunk's term of its shares of the parity checks.
/// `pieces` has one vector for each of the 2t+1 `dealers`.
pub(super) fn combine_pieces(
    field: Field,
    (dealers, pieces): (PartySet, &[&[u8]]),
    (hash_seed, chunk_index): (&[u8], usize),
) -> (Zeroizing<Vec<u8>>, Vec<u8>) {
    let (indices, threshold) = (list_indices(dealers), dealers.len() / 2);
    let mut share = Zeroizing::new(vec![0; pieces[0].len()]);
    let weights = compute_lagrange_coefficients(field, &indices, 0);
    field.write_combination(&mut share, &weights, pieces);

    let empty_hash = LinearHash::new(field, hash_seed);
    let hashes = Zeroizing::new(Vec::from_iter(pieces.iter().flat_map(|piece| {
        let mut hash = empty_hash.clone();
        hash.absorb_vector(chunk_index as u64, 0, piece);
        hash.compute_hash()
    })));
    let (base_hashes, other_hashes) = hashes.split_at((threshold + 1) * HASH_BYTES);
    let (base, others) = indices.split_at(threshold + 1);
    let base_hashes = Vec::from_iter(base_hashes.chunks(HASH_BYTES));
    let mut checks = vec![0; other_hashes.len()];
    for (check, &index) in checks.chunks_mut(HASH_BYTES).zip(others) {
        let weights = compute_lagrange_coefficients(field, base, field.get_evaluation_point(index));
        field.write_combination(check, &weights, &base_hashes);
    }
    field.subtract_vector(&mut checks, other_hashes);
    (share, checks)
}

/// What the parity checks tell one new party.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Correct,
    /// No 2t'+1 shares of the checks are known to be consistent.
    Undecided,
    /// This party has a wrong piece.
    WrongPiece,
    /// The dealers' shares are inconsistent. The set is empty if the wrong ones cannot be located.
    WrongDealers(PartySet),
}

/// Opens the checks of `dealers` from the new parties' `shares`, the first of which is that of `party`.
pub(super) fn open_checks(
    field: Field,
    dealers: PartySet,
    (party, new_threshold): (PartyId, usize),
    mut shares: Vec<(ShareIndex, &[u8])>,
) -> Verdict {
    let threshold = dealers.len() / 2;
    let size_bytes = shares[0].1.len();
    shares.retain(|(_, share)| share.len() == size_bytes);
    let Some(wrong_parties) = locate_wrong_shares(field, new_threshold, &shares) else {
        return Verdict::Undecided;
    };
    if wrong_parties.contains(&party.to_share_index()) {
        return Verdict::WrongPiece;
    }
    shares.retain(|(index, _)| !wrong_parties.contains(index));
    let checks = match reconstruct_vector(field, new_threshold, &shares) {
        Ok(checks) if shares.len() > 2 * new_threshold => checks,
        _ => return Verdict::Undecided,
    };
    if checks.iter().all(|&byte| byte == 0) {
        return Verdict::Correct;
    }
    // A coded sharing has one check per dealer.
    if size_bytes == dealers.len() * HASH_BYTES {
        let checks = dealers.iter().zip(checks.chunks(HASH_BYTES));
        return Verdict::WrongDealers(
            checks
                .filter_map(|(dealer, check)| (check != [0; HASH_BYTES]).then_some(dealer))
                .collect(),
        );
    }
    // After t+1 zeros, the checks differ from the errors of the hashes by a polynomial of degree t.
    let word = [vec![0; (threshold + 1) * HASH_BYTES], checks].concat();
    let word = Vec::from_iter((list_indices(dealers).into_iter()).zip(word.chunks(HASH_BYTES)));
    let wrong_dealers = locate_wrong_shares(field, threshold, &word).unwrap_or_default();
    Verdict::WrongDealers((wrong_dealers.into_iter().map(PartyId::from_share_index)).collect())
}
