//! The integrity check of a stage.
//!
//! Every opening and assertion is an identity `L + P = 0`, where `P` is its sum of products of two
//! sharings and `L` is the rest: the linear terms, the mask, and minus the opened value. With a
//! public linear hash `h` that weights every unpacked share, each party sends shares of
//!
//! ```text
//! A = sum h(L) + sum h(operands of P) + r      r: uniform, of degree t
//! B = sum h(L) + sum h(P)             + Z      Z: uniform sharing of zero, of degree 2t
//! ```
//!
//! If at most t of 2t+1 parties hold wrong shares, `A` is not of degree t. If all shares are right
//! and an opened value is not, `B` is not zero.

use quorate_circuit::machine::{CheckTerm, Subject};
use quorate_circuit::stage::OpeningId;
use quorate_math::{Field, LinearHash, ShareIndex, SharingError, check_degree, reconstruct_lanes};
use serde::{Deserialize, Serialize};

use super::label::Purpose;
use super::mask_cache::MaskKey;
use super::randomness::JobRandomness;

pub(super) type HashShare = [u8; LinearHash::OUTPUT_SIZE_BYTES];

/// One party's contribution to the check of one stage. It is safe to publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckShare {
    /// The share of `A`.
    pub(super) degree: HashShare,
    /// The share of `B`.
    pub(super) identity: HashShare,
}

/// Why a stage has not passed its check.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckError {
    /// There are fewer than 2t+1 shares, or two from one party.
    #[error("the check shares are unusable: {0}")]
    Shares(SharingError),
    /// Check A failed: a party computed on a corrupted share or public value.
    #[error("the parties' shares do not lie on one polynomial of degree t")]
    Degree,
    /// Check B failed: an opened value is wrong, or an input violates an assertion.
    #[error("an opened value or an assertion does not match its operands")]
    Identity,
}

/// Verifies a stage from the shares of at least 2t+1 distinct parties that ran all of it.
pub fn verify_check(
    field: Field,
    threshold: usize,
    shares: &[(ShareIndex, CheckShare)],
) -> Result<(), CheckError> {
    verify_packed_check(field, threshold, 1, shares)
}

/// Like [`verify_check`], for sharings of `degree` with `lane_count` lanes, in each of which `B` must be zero.
pub fn verify_packed_check(
    field: Field,
    degree: usize,
    lane_count: usize,
    shares: &[(ShareIndex, CheckShare)],
) -> Result<(), CheckError> {
    // B needs more shares than A, so it reports an unusable set first.
    let identity_result = verify_identity(field, degree, lane_count, shares);
    if !matches!(identity_result, Err(CheckError::Shares(_))) {
        verify_degree(field, degree, shares)?;
    }
    identity_result
}

pub(super) fn verify_degree(
    field: Field,
    degree: usize,
    shares: &[(ShareIndex, CheckShare)],
) -> Result<(), CheckError> {
    let shares: Vec<_> = shares
        .iter()
        .map(|(party, share)| (*party, &share.degree[..]))
        .collect();
    check_degree(field, degree, &shares).map_err(|_| CheckError::Degree)
}

pub(super) fn verify_identity(
    field: Field,
    degree: usize,
    lane_count: usize,
    shares: &[(ShareIndex, CheckShare)],
) -> Result<(), CheckError> {
    let shares: Vec<_> = shares
        .iter()
        .map(|(party, share)| (*party, &share.identity[..]))
        .collect();
    let value = check_degree(field, 2 * degree, &shares)
        .and_then(|()| reconstruct_lanes(field, 2 * degree, lane_count, &shares));
    match value {
        Ok(value) if value.iter().all(|&byte| byte == 0) => Ok(()),
        Ok(_) | Err(SharingError::Inconsistent(_)) => Err(CheckError::Identity),
        Err(error) => Err(CheckError::Shares(error)),
    }
}

/// The three partial sums of one party. They share one set of weights.
#[derive(Clone)]
pub(super) struct CheckAccumulator {
    field: Field,
    linear: LinearHash,
    products: LinearHash,
    operands: LinearHash,
    /// The sums before the terms of the latest round.
    round_start: [HashShare; 2],
    witness_count: u64,
}

impl CheckAccumulator {
    pub(crate) fn new(field: Field, seed: &[u8]) -> Self {
        let empty = LinearHash::new(field, seed);
        Self {
            field,
            linear: empty.clone(),
            products: empty.clone(),
            operands: empty,
            round_start: Default::default(),
            witness_count: 0,
        }
    }

    pub(crate) fn absorb_term(&mut self, term: CheckTerm, offset: usize, elements: &[u8]) {
        let (hash, stream) = self.select_hash(term);
        hash.absorb_vector(stream, offset, elements);
    }

    pub(crate) fn absorb_nibbles(&mut self, term: CheckTerm, offset: usize, nibbles: &[u8]) {
        let (hash, stream) = self.select_hash(term);
        hash.absorb_nibbles(stream, offset, nibbles);
    }

    /// Returns the partial sum of `term` and the stream of its weights.
    fn select_hash(&mut self, term: CheckTerm) -> (&mut LinearHash, u64) {
        match term {
            CheckTerm::Linear(subject) => (&mut self.linear, get_weight_stream(subject)),
            CheckTerm::Product(subject) => (&mut self.products, get_weight_stream(subject)),
            CheckTerm::Operand(index) => (&mut self.operands, 3 << 62 | index as u64),
        }
    }

    /// Adds the identity `r * r + r = 0` in GF(2^8) for the mask of `opening`.
    pub(crate) fn absorb_bits(&mut self, opening: OpeningId, mask: &[u8]) {
        let stream = 1 << 61 | u64::from(opening.0);
        self.linear.absorb_vector(stream, 0, mask);
        self.products.absorb_product(stream, 0, mask, mask);
    }

    /// Adds shares that must have degree t, and are part of no identity.
    pub(crate) fn absorb_witness(&mut self, shares: &[u8]) {
        (self.operands).absorb_vector(1 << 60 | self.witness_count, 0, shares);
        self.witness_count += 1;
    }

    pub(crate) fn begin_round(&mut self) {
        self.round_start = self.compute_sums();
    }

    /// Returns [`Self::compute_sums`] over the terms since [`Self::begin_round`].
    pub(crate) fn compute_round_sums(&self) -> [HashShare; 2] {
        let mut sums = self.compute_sums();
        for (sum, start) in sums.iter_mut().zip(&self.round_start) {
            self.field.subtract_vector(sum, start);
        }
        sums
    }

    /// Returns the shares of `A` and `B` without their masks.
    pub(crate) fn compute_sums(&self) -> [HashShare; 2] {
        let linear = self.linear.compute_hash();
        [&self.operands, &self.products].map(|hash| {
            let mut share = HashShare::default();
            (self.field).write_combination(&mut share, &[1, 1], &[&linear, &hash.compute_hash()]);
            share
        })
    }

    /// Returns the share for the `sums` of all subgraphs.
    pub(crate) fn finish_share(
        &self,
        sums: [HashShare; 2],
        randomness: &JobRandomness,
        stage_index: u32,
    ) -> CheckShare {
        let (field, label) = (self.field, randomness.get_label(stage_index, 0));
        let [mut degree, mut identity] = sums;
        let mut mask = HashShare::default();
        let key = MaskKey {
            label,
            field,
            is_bits: false,
            length: mask.len() / field.get_element_size_bytes(),
        };
        randomness.write_mask(key, Purpose::CheckMask, &mut mask);
        field.add_vector(&mut degree, &mask);
        randomness.add_zero_sharing(label, Purpose::CheckZero, field, &mut identity);
        CheckShare { degree, identity }
    }
}

pub(super) fn get_weight_stream(subject: Subject) -> u64 {
    match subject {
        Subject::Opening(id) => u64::from(id.0),
        Subject::Padding(id) => 1 << 62 | u64::from(id.0),
        Subject::Assertion(index) => 2 << 62 | u64::from(index),
    }
}
