//! PRSS seeds, each sealed to the parties outside its t-subset.
//!
//! Only one key per party is encrypted. The seeds follow from those through a [`KeyTree`].

mod key_tree;
mod seed_lists;

use quorate_math::{PrssSeed, Subset};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::roster::Roster;
use quorate_types::sealing::{Sealed, SealingError};
use rand::{CryptoRng, Rng};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub(crate) use self::key_tree::KeyTree;
pub use self::seed_lists::SealedSeedLists;

/// Secret seeds, in the order of a list of subsets.
pub type Seeds = Zeroizing<Vec<PrssSeed>>;

/// A format of sealed seeds.
pub trait OpenSeeds {
    /// Returns the seeds of those of `subsets` that do not contain `party`.
    fn open_seeds(
        &self,
        roster: &Roster,
        identity: &Identity,
        party: PartyId,
        subsets: &[Subset],
        context: Digest,
    ) -> Result<Seeds, SeedError>;
}

/// One seed per subset of a list that the sender and the receivers agree on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedSeeds {
    /// Per party, its key in the [`KeyTree`].
    party_keys: Vec<Sealed>,
    corrections: Vec<PrssSeed>,
    /// Per pair of parties, the hash of the seeds that both hold. Each party checks its own pairs, so
    /// all parties that accept have the same seeds, whatever the sender does.
    pair_hashes: Vec<Digest>,
}

/// Why a party cannot obtain its seeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SeedError {
    /// The number of ciphertexts, hashes or seeds is not the one that the roster implies.
    #[error("the number of seeds does not match the roster")]
    WrongCount,
    /// Encryption or decryption failed.
    #[error(transparent)]
    Sealing(#[from] SealingError),
    /// A decrypted seed differs from the one that the other holders get.
    #[error("a seed does not match its hash")]
    HashMismatch,
}

impl SealedSeeds {
    /// Draws a seed for each of `subsets`, and returns the sealed and the plain seeds.
    pub fn generate_seeds(
        roster: &Roster,
        subsets: &[Subset],
        context: Digest,
        random: &mut impl CryptoRng,
    ) -> Result<(Self, Seeds), SeedError> {
        let party_count = roster.get_parties().len();
        let keys: Seeds = Zeroizing::new((0..party_count).map(|_| random.random()).collect());
        let (seeds, corrections) = KeyTree::new(party_count, subsets, context).build_seeds(&keys);
        let party_keys = (roster.iter_party_members().zip(keys.iter()))
            .map(|(member, key)| Sealed::seal_plaintext(&member.keys, context, key, random))
            .collect::<Result<_, _>>()?;
        let pair_hashes = iter_pairs(party_count)
            .map(|pair| hash_common_seeds(context, subsets, &seeds, pair))
            .collect();
        let sealed = Self {
            party_keys,
            corrections,
            pair_hashes,
        };
        Ok((sealed, seeds))
    }
}

impl OpenSeeds for SealedSeeds {
    fn open_seeds(
        &self,
        roster: &Roster,
        identity: &Identity,
        party: PartyId,
        subsets: &[Subset],
        context: Digest,
    ) -> Result<Seeds, SeedError> {
        let (party, party_count) = (party.to_index(), roster.get_parties().len());
        if self.party_keys.len() != party_count
            || self.pair_hashes.len() != iter_pairs(party_count).count()
        {
            return Err(SeedError::WrongCount);
        }
        let key = (self.party_keys.get(party).ok_or(SeedError::WrongCount)?)
            .open_ciphertext(identity, context)?;
        let key = key.as_array().ok_or(SeedError::WrongCount)?;
        let seeds = KeyTree::new(party_count, subsets, context)
            .derive_seeds(party, key, &self.corrections)
            .ok_or(SeedError::WrongCount)?;
        let held_subsets = Vec::from_iter(select_held(subsets, subsets, party).copied());
        let is_consistent = (iter_pairs(party_count).zip(&self.pair_hashes))
            .filter(|(pair, _)| pair.contains(party))
            .all(|(pair, hash)| hash_common_seeds(context, &held_subsets, &seeds, pair) == *hash);
        is_consistent
            .then_some(seeds)
            .ok_or(SeedError::HashMismatch)
    }
}

pub(crate) fn select_held<'a, T>(
    subsets: &[Subset],
    items: &'a [T],
    party: usize,
) -> impl Iterator<Item = &'a T> {
    let pairs = subsets.iter().zip(items);
    pairs.filter_map(move |(subset, item)| (!subset.contains(party)).then_some(item))
}

fn iter_pairs(party_count: usize) -> impl Iterator<Item = Subset> {
    (0..party_count)
        .flat_map(|second| (0..second).map(move |first| Subset::from_members([first, second])))
}

/// Hashes those of `seeds` whose subsets contain no party of `pair`.
fn hash_common_seeds(
    context: Digest,
    subsets: &[Subset],
    seeds: &[PrssSeed],
    pair: Subset,
) -> Digest {
    let mut common_seeds: Seeds = Zeroizing::new(Vec::with_capacity(seeds.len()));
    let entries = subsets.iter().zip(seeds);
    common_seeds
        .extend(entries.filter_map(|(subset, seed)| (subset.0 & pair.0 == 0).then_some(seed)));
    Digest(blake3::keyed_hash(&context.0, common_seeds.as_flattened()).into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quorate_math::{SharingParameters, list_subsets};
    use quorate_types::ids::encode_value;
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    struct Fixture {
        roster: Roster,
        identities: Vec<Identity>,
        subsets: Vec<Subset>,
        sealed: SealedSeeds,
        seeds: Seeds,
    }

    impl Fixture {
        fn new(party_count: usize, threshold: usize) -> Self {
            let mut random = ChaCha20Rng::seed_from_u64(1);
            let parameters = SharingParameters::new(party_count, threshold).unwrap();
            let (roster, identities) = Roster::generate_local(parameters, &mut random);
            let subsets = list_subsets(parameters);
            let (sealed, seeds) =
                SealedSeeds::generate_seeds(&roster, &subsets, Digest::default(), &mut random)
                    .unwrap();
            Self {
                roster,
                identities,
                subsets,
                sealed,
                seeds,
            }
        }

        fn open_seeds(&self, party: usize) -> Result<Seeds, SeedError> {
            self.sealed.open_seeds(
                &self.roster,
                &self.identities[party],
                PartyId(party as u8),
                &self.subsets,
                Digest::default(),
            )
        }

        /// Returns the parties that refuse, and checks that all others have the sender's seeds.
        fn find_refusing_parties(&self) -> Subset {
            Subset::from_members((0..self.roster.get_parties().len()).filter(|&party| {
                let outcome = self.open_seeds(party).inspect(|seeds| {
                    assert!(
                        seeds
                            .iter()
                            .eq(select_held(&self.subsets, &self.seeds, party))
                    );
                });
                outcome.is_err()
            }))
        }
    }

    #[test]
    fn each_party_gets_the_distinct_seeds_of_the_subsets_that_exclude_it() {
        for (party_count, threshold) in [(3, 1), (4, 1), (5, 2), (8, 2), (11, 3), (13, 6)] {
            let fixture = Fixture::new(party_count, threshold);
            assert_eq!(fixture.find_refusing_parties(), Subset(0));
            let distinct_seeds = BTreeSet::from_iter(fixture.seeds.iter());
            assert_eq!(distinct_seeds.len(), fixture.subsets.len());
        }
    }

    #[test]
    fn the_seeds_of_eleven_parties_take_less_than_seven_kilobytes() {
        assert_eq!(encode_value(&Fixture::new(11, 3).sealed).len(), 6303);
    }

    #[test]
    fn every_party_that_a_wrong_correction_affects_refuses() {
        let mut fixture = Fixture::new(7, 2);
        for index in 0..fixture.sealed.corrections.len() {
            fixture.sealed.corrections[index][15] ^= 1;
            assert_ne!(fixture.find_refusing_parties(), Subset(0));
            fixture.sealed.corrections[index][15] ^= 1;
        }
    }

    #[test]
    fn no_hash_lets_two_parties_accept_different_seeds() {
        let mut fixture = Fixture::new(5, 2);
        // The last correction belongs to the last seed.
        fixture.sealed.corrections.last_mut().unwrap()[0] ^= 1;
        let deceived_parties = fixture.find_refusing_parties();
        let mut other_seeds = fixture.seeds.clone();
        other_seeds.last_mut().unwrap()[0] ^= 1;
        for (pair, hash) in iter_pairs(5).zip(&mut fixture.sealed.pair_hashes) {
            if pair.0 & deceived_parties.0 != 0 {
                *hash = hash_common_seeds(Digest::default(), &fixture.subsets, &other_seeds, pair);
            }
        }
        let subset = fixture.subsets.last().unwrap();
        for party in (0..5).filter(|&party| !subset.contains(party)) {
            assert_eq!(
                fixture.open_seeds(party).err(),
                (!deceived_parties.contains(party)).then_some(SeedError::HashMismatch)
            );
        }
    }

    #[test]
    fn a_missing_correction_or_hash_is_refused_by_all_parties() {
        let changes: [fn(&mut SealedSeeds); 3] = [
            |sealed| _ = sealed.corrections.pop(),
            |sealed| _ = sealed.pair_hashes.pop(),
            |sealed| _ = sealed.party_keys.pop(),
        ];
        for apply_change in changes {
            let mut fixture = Fixture::new(4, 1);
            apply_change(&mut fixture.sealed);
            assert_eq!(fixture.find_refusing_parties(), Subset(0b1111));
        }
    }
}
