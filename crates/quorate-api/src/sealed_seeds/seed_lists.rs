//! The sealed seeds that releases up to 0.3.0 have stored.

use quorate_math::{PrssSeed, Subset};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::roster::Roster;
use quorate_types::sealing::Sealed;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{OpenSeeds, SeedError, Seeds, select_held};

/// A collision takes only 2^64 hashes, so new seeds are refused in this format.
type ShortSeedHash = [u8; 16];

/// Every seed, encrypted to each of its holders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedSeedLists {
    /// Per party, the concatenated seeds of the subsets that do not contain it.
    ciphertexts: Vec<Sealed>,
    /// Per subset, the hash of its seed.
    seed_hashes: Vec<ShortSeedHash>,
}

impl OpenSeeds for SealedSeedLists {
    fn open_seeds(
        &self,
        _roster: &Roster,
        identity: &Identity,
        party: PartyId,
        subsets: &[Subset],
        context: Digest,
    ) -> Result<Seeds, SeedError> {
        let ciphertext = self.ciphertexts.get(party.to_index());
        let plaintext = ciphertext
            .ok_or(SeedError::WrongCount)?
            .open_ciphertext(identity, context)?;
        let expected_hashes =
            Vec::from_iter(select_held(subsets, &self.seed_hashes, party.to_index()).copied());
        if self.seed_hashes.len() != subsets.len()
            || plaintext.len() != expected_hashes.len() * size_of::<PrssSeed>()
        {
            return Err(SeedError::WrongCount);
        }
        let seeds: Seeds = Zeroizing::new(plaintext.as_chunks().0.to_vec());
        if !(seeds.iter().map(|seed| hash_seed(context, seed))).eq(expected_hashes) {
            return Err(SeedError::HashMismatch);
        }
        Ok(seeds)
    }
}

fn hash_seed(context: Digest, seed: &PrssSeed) -> ShortSeedHash {
    blake3::keyed_hash(&context.0, seed)
        .as_bytes()
        .as_chunks()
        .0[0]
}

#[cfg(test)]
mod tests {
    use rand::CryptoRng;

    use super::*;

    impl SealedSeedLists {
        /// Seals `seeds` as releases up to 0.3.0 did.
        pub(crate) fn seal_seeds(
            roster: &Roster,
            subsets: &[Subset],
            context: Digest,
            seeds: &[PrssSeed],
            random: &mut impl CryptoRng,
        ) -> Self {
            let ciphertexts = roster
                .iter_party_members()
                .enumerate()
                .map(|(party, member)| {
                    let plaintext =
                        Vec::from_iter(select_held(subsets, seeds, party).flatten().copied());
                    Sealed::seal_plaintext(&member.keys, context, &plaintext, random).unwrap()
                });
            Self {
                ciphertexts: ciphertexts.collect(),
                seed_hashes: Vec::from_iter(seeds.iter().map(|seed| hash_seed(context, seed))),
            }
        }
    }
}
