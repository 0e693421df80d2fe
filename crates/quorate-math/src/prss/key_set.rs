//! Seeds of subsets, and the sum of their keystreams weighted by the subsets' polynomials.

use std::sync::{Arc, OnceLock};

use zeroize::Zeroizing;

use super::binary_sum::BinarySum;
use super::prime_sum::PrimeSum;
use super::{PrssError, PrssSeed, Subset};
use crate::ShareIndex;
use crate::{Field, SharingParameters};

/// Which polynomial weights each keystream, and where it is evaluated.
#[derive(Clone, Copy)]
pub(super) enum Polynomial {
    /// That of random sharings, at a party's point or, for `None`, at 0.
    Random(Option<usize>),
    /// That of sharings of zero, at a party's point.
    Zero(usize),
}

/// AES keys are expanded for each field on first use.
pub(super) struct KeySet {
    subsets: Vec<Subset>,
    seeds: Zeroizing<Vec<PrssSeed>>,
    polynomial: Polynomial,
    binary: OnceLock<BinarySum>,
    prime: OnceLock<PrimeSum>,
}

impl KeySet {
    pub(super) fn new(
        subsets: Vec<Subset>,
        seeds: Vec<PrssSeed>,
        polynomial: Polynomial,
    ) -> Arc<Self> {
        Arc::new(Self {
            subsets,
            seeds: Zeroizing::new(seeds),
            polynomial,
            binary: OnceLock::new(),
            prime: OnceLock::new(),
        })
    }

    /// Like [`Self::new`], for seeds that the caller supplied.
    pub(super) fn from_supplied_seeds(
        parameters: SharingParameters,
        subsets: Vec<Subset>,
        seeds: &[PrssSeed],
        polynomial: Polynomial,
    ) -> Result<Arc<Self>, PrssError> {
        if !parameters.supports_prss() {
            return Err(PrssError::TooManyParties(parameters.party_count));
        }
        if seeds.len() != subsets.len() {
            return Err(PrssError::SeedCount {
                expected: subsets.len(),
                actual: seeds.len(),
            });
        }
        Ok(Self::new(subsets, seeds.to_vec(), polynomial))
    }

    pub(super) fn iter_seeds(&self) -> impl ExactSizeIterator<Item = (Subset, &PrssSeed)> {
        self.subsets.iter().copied().zip(self.seeds.iter())
    }

    pub(super) fn derive_keys(&self, context: &[u8]) -> Arc<Self> {
        let context_key = blake3::derive_key("quorate prss derived seed v1", context);
        let seeds = self
            .seeds
            .iter()
            .map(|seed| truncate_hash(blake3::keyed_hash(&context_key, seed)));
        Self::new(self.subsets.clone(), seeds.collect(), self.polynomial)
    }

    /// Returns the keys that `party` holds.
    pub(super) fn select_held_keys(&self, party: usize) -> Arc<Self> {
        self.select_keys(|subset| !subset.contains(party))
    }

    /// Returns keys whose elements are the part of the secrets that the selected subsets contribute.
    pub(super) fn select_summand_keys(&self, is_selected: impl Fn(Subset) -> bool) -> Arc<Self> {
        let (subsets, seeds) = self
            .iter_seeds()
            .filter(|(subset, _)| is_selected(*subset))
            .unzip();
        Self::new(subsets, seeds, Polynomial::Random(None))
    }

    fn select_keys(&self, is_selected: impl Fn(Subset) -> bool) -> Arc<Self> {
        let mut seeds = Vec::with_capacity(self.seeds.len());
        let mut subsets = Vec::new();
        for (subset, seed) in self.iter_seeds().filter(|(subset, _)| is_selected(*subset)) {
            subsets.push(subset);
            seeds.push(*seed);
        }
        Self::new(subsets, seeds, self.polynomial)
    }

    pub(super) fn add_elements(&self, field: Field, stream: u64, offset: usize, output: &mut [u8]) {
        match field {
            Field::Binary => self.get_binary_sum().add_elements(stream, offset, output),
            Field::Prime => self.get_prime_sum().add_elements(stream, offset, output),
        }
    }

    pub(super) fn get_binary_sum(&self) -> &BinarySum {
        self.binary
            .get_or_init(|| BinarySum::new(&self.seeds, &self.compute_coefficients(Field::Binary)))
    }

    fn get_prime_sum(&self) -> &PrimeSum {
        let common_factor = match self.polynomial {
            Polynomial::Random(_) => 1,
            Polynomial::Zero(party) => Field::Prime.get_evaluation_point(ShareIndex(party)),
        };
        self.prime.get_or_init(|| {
            PrimeSum::new(
                &self.seeds,
                &self.compute_coefficients(Field::Prime),
                common_factor,
            )
        })
    }

    fn compute_coefficients(&self, field: Field) -> Vec<u64> {
        let compute = |subset: &Subset| match self.polynomial {
            Polynomial::Random(party) => subset.compute_random_coefficient(
                field,
                party.map_or(0, |party| field.get_evaluation_point(ShareIndex(party))),
            ),
            Polynomial::Zero(party) => subset
                .compute_zero_coefficient(field, field.get_evaluation_point(ShareIndex(party))),
        };
        self.subsets.iter().map(compute).collect()
    }
}

pub(super) fn truncate_hash(hash: blake3::Hash) -> PrssSeed {
    hash.as_bytes().as_chunks().0[0]
}
