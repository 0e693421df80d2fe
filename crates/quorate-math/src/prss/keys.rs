//! The keys of one party, and those of a dealer who knows every seed.

use std::sync::{Arc, OnceLock};

use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use super::key_set::{KeySet, Polynomial, truncate_hash};
use super::{Subset, list_held_subsets, list_subsets, list_zero_subsets};
use crate::ShareIndex;
use crate::{Field, MAX_PRSS_PARTY_COUNT, SharingParameters, write_permutation_share};

/// The secret seed of one t-subset.
pub type PrssSeed = [u8; 16];

/// Why PRSS keys cannot be built.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PrssError {
    /// The cluster is too large.
    #[error("PRSS supports at most {MAX_PRSS_PARTY_COUNT} parties, not {0}")]
    TooManyParties(usize),
    /// The party is not in the cluster.
    #[error("party index {0} is out of range")]
    InvalidParty(usize),
    /// There is not one seed per subset.
    #[error("expected {expected} PRSS seeds, got {actual}")]
    SeedCount {
        /// The number of subsets.
        expected: usize,
        /// The number of seeds given.
        actual: usize,
    },
}

/// One party's keys, from which it derives its share of any `(stream, offset)`.
///
/// The element, bit and prime sharings of one stream come from the same keystream, so a stream
/// must serve one purpose only. Sharings of zero use other keys, and may reuse the stream of the
/// mask that they accompany. A stream has 2^41 bytes.
#[derive(Clone, derive_more::Debug)]
#[debug("PrssKeys(party {party}, <redacted>)")]
pub struct PrssKeys {
    parameters: SharingParameters,
    party: usize,
    setup_digest: [u8; 32],
    random: Arc<KeySet>,
    zero: OnceLock<Arc<KeySet>>,
}

impl PrssKeys {
    /// Builds the keys of `party` from one seed for each of [`list_held_subsets`], in that order.
    pub fn new(
        parameters: SharingParameters,
        ShareIndex(party): ShareIndex,
        seeds: &[PrssSeed],
    ) -> Result<Self, PrssError> {
        if party >= parameters.party_count {
            return Err(PrssError::InvalidParty(party));
        }
        let random = KeySet::from_supplied_seeds(
            parameters,
            list_held_subsets(parameters, party),
            seeds,
            Polynomial::Random(Some(party)),
        )?;
        Ok(Self {
            parameters,
            party,
            setup_digest: [0; 32],
            random,
            zero: OnceLock::new(),
        })
    }

    /// Sets the public digest of the setup that produced the seeds. It affects no share.
    pub fn with_setup_digest(mut self, setup_digest: [u8; 32]) -> Self {
        self.setup_digest = setup_digest;
        self
    }

    /// Returns the value of [`Self::with_setup_digest`], which is zero by default.
    pub fn get_setup_digest(&self) -> [u8; 32] {
        self.setup_digest
    }

    fn derive_zero_keys(&self) -> Arc<KeySet> {
        let mut subsets = list_zero_subsets(self.parameters);
        subsets.retain(|subset| !subset.contains(self.party));
        let seeds = subsets
            .iter()
            .map(|subset| {
                let mut hasher = blake3::Hasher::new_derive_key("quorate prss zero key v1");
                for (_, seed) in self
                    .random
                    .iter_seeds()
                    .filter(|(inner, _)| subset.contains_all(*inner))
                {
                    hasher.update(seed);
                }
                truncate_hash(hasher.finalize())
            })
            .collect();
        KeySet::new(subsets, seeds, Polynomial::Zero(self.party))
    }

    /// Returns keys that are independent of these and of those of every other `context`.
    pub fn derive_keys(&self, context: &[u8]) -> Self {
        Self {
            random: self.random.derive_keys(context),
            zero: OnceLock::new(),
            ..*self
        }
    }

    /// Returns the keys for randomness that the party of `bank` knows anyway. Their secrets are hidden
    /// from every coalition of t other parties. They must not be used for sharings of zero.
    pub fn select_bank_keys(&self, bank: usize) -> Self {
        Self {
            random: self.random.select_held_keys(bank),
            zero: OnceLock::new(),
            ..*self
        }
    }

    /// Adds degree-t shares of the random elements of `stream`, from index `offset` on.
    pub fn add_random_elements(&self, field: Field, stream: u64, offset: usize, output: &mut [u8]) {
        self.random.add_elements(field, stream, offset, output);
    }

    /// Like [`Self::add_random_elements`], but overwrites `output`.
    pub fn fill_random_elements(
        &self,
        field: Field,
        stream: u64,
        offset: usize,
        output: &mut [u8],
    ) {
        output.fill(0);
        self.add_random_elements(field, stream, offset, output);
    }

    /// Writes degree-t shares of the random bits of `stream`, from bit `offset` on, one per byte.
    ///
    /// Bit `i` is bit `i % 8` of binary element `i / 8`, so [`crate::pack_bits`] of these shares
    /// equals the shares of the elements.
    pub fn fill_random_bits(&self, stream: u64, offset: usize, output: &mut [u8]) {
        self.random
            .get_binary_sum()
            .expand_bits(stream, offset, None, output);
    }

    /// Like [`Self::fill_random_bits`], but adds bit `offset + i` of the public `masked` to share `i`.
    ///
    /// If `masked` is a packed secret XOR the stream, the result is shares of the secret's bits.
    pub fn fill_unmasked_bits(&self, stream: u64, offset: usize, masked: &[u8], output: &mut [u8]) {
        self.random.get_binary_sum().expand_bits(
            stream,
            offset,
            Some(&masked[offset / 8..]),
            output,
        );
    }

    /// Like [`Self::fill_random_bits`], or [`Self::fill_unmasked_bits`] if there is a `masked`, in the
    /// form of [`crate::pack_nibbles`]. Panics unless `offset` is a multiple of 8.
    pub fn fill_bit_nibbles(
        &self,
        stream: u64,
        offset: usize,
        masked: Option<&[u8]>,
        output: &mut [u8],
    ) {
        assert_eq!(offset % 8, 0, "offset modulo 8");
        let addend = masked.map(|masked| &masked[offset / 8..]);
        (self.random.get_binary_sum()).write_nibbles(stream, offset / 8, addend, output);
    }

    /// Overwrites `output` with the share of the permutation that the seed of `subset` determines.
    ///
    /// Panics unless `subset` has t members.
    pub fn fill_permutation(&self, subset: Subset, output: &mut [u8]) {
        match self.find_subset_seed(Field::Binary, subset) {
            Some((seed, factor)) => write_permutation_share(seed, factor, output),
            None => output.fill(0),
        }
    }

    /// Returns the seed of `subset`, and the factor that turns any function of that seed into this
    /// party's degree-t share of it. A member of `subset` has no seed, and its share is zero.
    ///
    /// Panics unless `subset` has t members.
    pub fn find_subset_seed(&self, field: Field, subset: Subset) -> Option<(&PrssSeed, u64)> {
        let member_count = subset.iter_members().count();
        assert_eq!(member_count, self.parameters.threshold, "subset size");
        let (_, seed) = self.random.iter_seeds().find(|(held, _)| *held == subset)?;
        let [numerator, denominator] = [field.get_evaluation_point(ShareIndex(self.party)), 0]
            .map(|point| subset.evaluate_vanishing_polynomial(field, point));
        let factor = field.multiply_elements(numerator, field.invert_element(denominator));
        Some((seed, factor))
    }

    /// Overwrites `output` with one summand of the secrets of `stream` in the prime field, if this party is in the
    /// group of [`Subset::list_holder_groups`] with `group_index`. The summands of all groups add up to the secrets.
    ///
    /// Returns the factor that turns a bit of the summand into this party's share of it, which has degree 2t in the
    /// binary field. It is zero outside the group. No degree check covers that share, so `witness` gets shares
    /// of degree t that depend on the same keys, stream, groups and party.
    pub fn fill_summand(
        &self,
        group_index: usize,
        stream: u64,
        output: &mut [u8],
        witness: &mut [u8],
    ) -> u64 {
        let (party_count, party) = (self.parameters.party_count, self.party);
        let groups = Subset::list_holder_groups(party_count, self.parameters.threshold);
        output.fill(0);
        let group = groups[group_index];
        if group.contains(party) {
            let keys = self.random.select_summand_keys(|subset| {
                groups.iter().position(|group| group.0 & subset.0 == 0) == Some(group_index)
            });
            keys.add_elements(Field::Prime, stream, 0, output);
        }
        let others = Subset::from_members((0..party_count).filter(|&party| !group.contains(party)));
        let point = Field::Binary.get_evaluation_point(ShareIndex(party));
        let groups_sum: usize = groups.iter().map(|group| usize::from(group.0)).sum();
        let offset = (groups_sum << u16::BITS | usize::from(others.0)) * witness.len();
        self.fill_random_elements(Field::Binary, stream, offset, witness);
        Field::Binary.add_scalar(witness, point);
        others.compute_random_coefficient(Field::Binary, point)
    }

    /// Adds random degree-2t shares of zero, from index `offset` of `stream` on.
    pub fn add_zero_shares(&self, field: Field, stream: u64, offset: usize, output: &mut [u8]) {
        self.zero
            .get_or_init(|| self.derive_zero_keys())
            .add_elements(field, stream, offset, output);
    }
}

/// The seeds of all subsets, which determine the secrets that the parties' keys share.
#[derive(Clone, derive_more::Debug)]
#[debug("PrssDealer(<redacted>)")]
pub struct PrssDealer {
    parameters: SharingParameters,
    random: Arc<KeySet>,
}

impl PrssDealer {
    /// Builds a dealer from one seed for each of [`list_subsets`], in that order.
    pub fn new(parameters: SharingParameters, seeds: &[PrssSeed]) -> Result<Self, PrssError> {
        Ok(Self {
            parameters,
            random: KeySet::from_supplied_seeds(
                parameters,
                list_subsets(parameters),
                seeds,
                Polynomial::Random(None),
            )?,
        })
    }

    /// Draws fresh seeds.
    pub fn generate_seeds(
        parameters: SharingParameters,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, PrssError> {
        let seeds: Vec<PrssSeed> = list_subsets(parameters)
            .iter()
            .map(|_| rng.random())
            .collect();
        Self::new(parameters, &Zeroizing::new(seeds))
    }

    /// Returns the seeds of `party`, in the order that [`PrssKeys::new`] expects.
    pub fn get_party_seeds(&self, party: usize) -> Zeroizing<Vec<PrssSeed>> {
        let keys = self.random.select_held_keys(party);
        Zeroizing::new(keys.iter_seeds().map(|(_, seed)| *seed).collect())
    }

    /// Returns the keys of `party`.
    pub fn build_party_keys(&self, party: usize) -> Result<PrssKeys, PrssError> {
        PrssKeys::new(
            self.parameters,
            ShareIndex(party),
            &self.get_party_seeds(party),
        )
    }

    /// Returns the dealer of the keys that [`PrssKeys::derive_keys`] returns for `context`.
    pub fn derive_dealer(&self, context: &[u8]) -> Self {
        Self {
            parameters: self.parameters,
            random: self.random.derive_keys(context),
        }
    }

    /// Returns the dealer of the keys that [`PrssKeys::select_bank_keys`] returns for `bank`.
    pub fn select_bank_keys(&self, bank: usize) -> Self {
        Self {
            parameters: self.parameters,
            random: self.random.select_held_keys(bank),
        }
    }

    /// Adds the secrets that [`PrssKeys::add_random_elements`] shares.
    ///
    /// The binary elements are also the packed secrets of [`PrssKeys::fill_random_bits`].
    pub fn add_secret_elements(&self, field: Field, stream: u64, offset: usize, output: &mut [u8]) {
        self.random.add_elements(field, stream, offset, output);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::reconstruct_checked;

    #[test]
    fn the_summands_of_the_holder_groups_add_up_to_the_secret_in_every_cluster() {
        let sizes = (3..=MAX_PRSS_PARTY_COUNT).flat_map(|n| (1..n).map(move |t| (n, t)));
        for parameters in sizes.filter_map(|(n, t)| SharingParameters::new(n, t).ok()) {
            let (party_count, threshold) = (parameters.party_count, parameters.threshold);
            let dealer =
                PrssDealer::generate_seeds(parameters, &mut ChaCha8Rng::seed_from_u64(1)).unwrap();
            let keys = Vec::from_iter(
                (0..party_count).map(|party| dealer.build_party_keys(party).unwrap()),
            );
            let (mut sum, mut expected) = ([0; 16], [0; 16]);
            for (index, group) in Subset::list_holder_groups(party_count, threshold)
                .into_iter()
                .enumerate()
            {
                let mut summands = vec![[0; 16]; party_count];
                let factors =
                    Vec::from_iter((keys.iter().zip(&mut summands)).map(|(keys, summand)| {
                        [keys.fill_summand(index, 7, summand, &mut [0; 8]) as u8]
                    }));
                let shares = Vec::from_iter(
                    (0..)
                        .map(ShareIndex)
                        .zip(factors.iter().map(|factor| &factor[..])),
                );
                assert_eq!(
                    reconstruct_checked(Field::Binary, 2 * threshold, &shares).unwrap()[..],
                    [1]
                );
                let summand = summands[group.iter_members().next().unwrap()];
                assert!(group.iter_members().all(|party| summands[party] == summand));
                Field::Prime.add_vector(&mut sum, &summand);
            }
            dealer.add_secret_elements(Field::Prime, 7, 0, &mut expected);
            assert_eq!(sum, expected, "{parameters:?}");
        }
    }
}
