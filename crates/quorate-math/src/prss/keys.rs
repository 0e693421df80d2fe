//! The keys of one party, and those of a dealer who knows every seed.

use std::fmt;

use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use super::{Subset, list_held_subsets, list_subsets, list_zero_subsets};
use crate::keystream::{AesKey, add_keystream};
use crate::{Field, MAX_PRSS_PARTY_COUNT, SharingParameters, kernel, prime};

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
#[derive(Clone)]
pub struct PrssKeys {
    parameters: SharingParameters,
    party: usize,
    random: Vec<(Subset, AesKey)>,
    zero: Vec<(Subset, AesKey)>,
}

impl PrssKeys {
    /// Builds the keys of `party` from one seed for each of [`list_held_subsets`], in that order.
    pub fn new(
        parameters: SharingParameters,
        party: usize,
        seeds: &[PrssSeed],
    ) -> Result<Self, PrssError> {
        if party >= parameters.party_count {
            return Err(PrssError::InvalidParty(party));
        }
        Ok(Self::from_keys(
            parameters,
            party,
            pair_seeds(parameters, list_held_subsets(parameters, party), seeds)?,
        ))
    }

    fn from_keys(
        parameters: SharingParameters,
        party: usize,
        random: Vec<(Subset, AesKey)>,
    ) -> Self {
        let zero = list_zero_subsets(parameters)
            .into_iter()
            .filter(|subset| !subset.contains(party))
            .map(|subset| {
                let mut hasher = blake3::Hasher::new_derive_key("quorate prss zero key v1");
                for (_, key) in random
                    .iter()
                    .filter(|(inner, _)| subset.contains_all(*inner))
                {
                    hasher.update(&key.bytes);
                }
                (
                    subset,
                    AesKey::new(hasher.finalize().as_bytes().as_chunks().0[0]),
                )
            })
            .collect();
        Self {
            parameters,
            party,
            random,
            zero,
        }
    }

    /// Returns the parameters of the cluster.
    pub fn get_parameters(&self) -> SharingParameters {
        self.parameters
    }

    /// Returns the party that holds these keys.
    pub fn get_party(&self) -> usize {
        self.party
    }

    /// Returns keys that are independent of these and of those of every other `context`.
    pub fn derive(&self, context: &[u8]) -> Self {
        Self::from_keys(
            self.parameters,
            self.party,
            derive_keys(&self.random, context),
        )
    }

    /// Adds degree-t shares of the random elements of `stream`, from index `offset` on.
    pub fn add_random_elements(&self, field: Field, stream: u64, offset: usize, output: &mut [u8]) {
        let point = field.get_evaluation_point(self.party);
        add_elements(
            &self.random,
            |subset| subset.compute_random_coefficient(field, point),
            field,
            stream,
            offset,
            output,
        );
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

    /// Adds degree-t shares of the random bits of `stream`, from bit `offset` on, one per byte.
    ///
    /// Bit `i` is bit `i % 8` of binary element `i / 8`, so [`crate::pack_bits`] of these shares
    /// equals the shares of the elements.
    pub fn add_random_bits(&self, stream: u64, offset: usize, output: &mut [u8]) {
        let point = Field::Binary.get_evaluation_point(self.party);
        let mut bits = vec![0; offset % 8 + output.len()];
        for (subset, key) in &self.random {
            let mut packed = vec![0; bits.len().div_ceil(8)];
            add_keystream(key, stream, offset as u64 / 8, &mut packed);
            kernel::add_scaled_bits(
                &mut bits,
                subset.compute_random_coefficient(Field::Binary, point) as u8,
                &packed,
            );
        }
        Field::Binary.add_vector(output, &bits[offset % 8..]);
    }

    /// Like [`Self::add_random_bits`], but overwrites `output`.
    pub fn fill_random_bits(&self, stream: u64, offset: usize, output: &mut [u8]) {
        output.fill(0);
        self.add_random_bits(stream, offset, output);
    }

    /// Adds random degree-2t shares of zero, from index `offset` of `stream` on.
    pub fn add_zero_shares(&self, field: Field, stream: u64, offset: usize, output: &mut [u8]) {
        let point = field.get_evaluation_point(self.party);
        add_elements(
            &self.zero,
            |subset| subset.compute_zero_coefficient(field, point),
            field,
            stream,
            offset,
            output,
        );
    }
}

impl fmt::Debug for PrssKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PrssKeys(party {}, <redacted>)", self.party)
    }
}

/// The seeds of all subsets, which determine the secrets that the parties' keys share.
#[derive(Clone)]
pub struct PrssDealer {
    parameters: SharingParameters,
    random: Vec<(Subset, AesKey)>,
}

impl PrssDealer {
    /// Builds a dealer from one seed for each of [`list_subsets`], in that order.
    pub fn new(parameters: SharingParameters, seeds: &[PrssSeed]) -> Result<Self, PrssError> {
        Ok(Self {
            parameters,
            random: pair_seeds(parameters, list_subsets(parameters), seeds)?,
        })
    }

    /// Draws fresh seeds.
    pub fn generate(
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
        Zeroizing::new(
            self.random
                .iter()
                .filter(|(subset, _)| !subset.contains(party))
                .map(|(_, key)| key.bytes)
                .collect(),
        )
    }

    /// Returns the keys of `party`.
    pub fn build_party_keys(&self, party: usize) -> Result<PrssKeys, PrssError> {
        PrssKeys::new(self.parameters, party, &self.get_party_seeds(party))
    }

    /// Returns the dealer of the keys that [`PrssKeys::derive`] returns for `context`.
    pub fn derive(&self, context: &[u8]) -> Self {
        Self {
            parameters: self.parameters,
            random: derive_keys(&self.random, context),
        }
    }

    /// Adds the secrets that [`PrssKeys::add_random_elements`] shares.
    ///
    /// The binary elements are also the packed secrets of [`PrssKeys::add_random_bits`].
    pub fn add_secret_elements(&self, field: Field, stream: u64, offset: usize, output: &mut [u8]) {
        add_elements(
            &self.random,
            |subset| subset.compute_random_coefficient(field, 0),
            field,
            stream,
            offset,
            output,
        );
    }
}

impl fmt::Debug for PrssDealer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PrssDealer(<redacted>)")
    }
}

fn pair_seeds(
    parameters: SharingParameters,
    subsets: Vec<Subset>,
    seeds: &[PrssSeed],
) -> Result<Vec<(Subset, AesKey)>, PrssError> {
    if !parameters.supports_prss() {
        return Err(PrssError::TooManyParties(parameters.party_count));
    }
    if seeds.len() != subsets.len() {
        return Err(PrssError::SeedCount {
            expected: subsets.len(),
            actual: seeds.len(),
        });
    }
    Ok(subsets
        .into_iter()
        .zip(seeds.iter().copied().map(AesKey::new))
        .collect())
}

fn derive_keys(keys: &[(Subset, AesKey)], context: &[u8]) -> Vec<(Subset, AesKey)> {
    let context_key = blake3::derive_key("quorate prss derived seed v1", context);
    keys.iter()
        .map(|(subset, key)| {
            (
                *subset,
                AesKey::new(
                    blake3::keyed_hash(&context_key, &key.bytes)
                        .as_bytes()
                        .as_chunks()
                        .0[0],
                ),
            )
        })
        .collect()
}

fn add_elements(
    keys: &[(Subset, AesKey)],
    get_coefficient: impl Fn(Subset) -> u64,
    field: Field,
    stream: u64,
    offset: usize,
    output: &mut [u8],
) {
    for (subset, key) in keys {
        let mut words = vec![0; output.len()];
        add_keystream(
            key,
            stream,
            (offset * field.get_element_size_bytes()) as u64,
            &mut words,
        );
        if field == Field::Prime {
            for word in words.as_chunks_mut().0 {
                let value = i64::from_le_bytes(*word);
                *word = prime::add(
                    prime::reduce_signed(value >> 32 << 32),
                    prime::reduce_signed(i64::from(value as i32)),
                )
                .to_le_bytes();
            }
        }
        field.add_scaled(output, get_coefficient(*subset), &words);
    }
}
