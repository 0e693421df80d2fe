//! The tag by which a bank, and nobody else, recognizes amounts that it has already submitted.

use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, JobDigest};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

/// A tag starts with a salt of this size. The rest is a hash of the salt and the fingerprint.
const SALT_BYTES: usize = 16;

/// A hash of one job's amounts under the bank's secret, so that parties cannot test guesses.
#[derive(Clone, derive_more::Debug)]
#[debug("AmountsFingerprint(<redacted>)")]
pub(crate) struct AmountsFingerprint(Zeroizing<[u8; 32]>);

impl AmountsFingerprint {
    pub(crate) fn new(identity: &Identity, job: JobDigest, values: &[i64]) -> Self {
        let mut bytes = Zeroizing::new(Vec::with_capacity(size_of_val(values)));
        bytes.extend(values.iter().flat_map(|value| value.to_le_bytes()));
        let mut hasher = blake3::Hasher::new_derive_key("quorate v1 amounts tag");
        hasher
            .update(identity.to_secret_bytes().as_ref())
            .update(&job.0.0)
            .update(&bytes);
        Self(Zeroizing::new(hasher.finalize().into()))
    }

    /// Returns the tag whose salt is the start of `salt`. Different salts make the tags of equal
    /// amounts unlinkable.
    pub(crate) fn create_tag(&self, salt: Digest) -> Digest {
        let mut tag = salt;
        let hash = blake3::keyed_hash(&self.0, &salt.0[..SALT_BYTES]);
        tag.0[SALT_BYTES..].copy_from_slice(&hash.as_bytes()[SALT_BYTES..]);
        tag
    }

    /// Returns the generator of an input's masks. Even a repeated `seed` gives other masks for
    /// another roster, bank, job or amounts.
    pub(crate) fn create_generator(
        &self,
        roster_fingerprint: Digest,
        seed: &[u8; 32],
    ) -> ChaCha20Rng {
        let mut hasher = blake3::Hasher::new_derive_key("quorate v2 input masks");
        hasher.update(&roster_fingerprint.0);
        ChaCha20Rng::from_seed(hasher.update(&*self.0).update(seed).finalize().into())
    }

    /// Returns the mask under which the bank stores its own copy of a skip flag with `nonce`.
    pub(crate) fn derive_flag_mask(&self, nonce: &[u8; 32]) -> bool {
        let mut hasher = blake3::Hasher::new_derive_key("quorate v6 skip flag mask");
        hasher.update(&*self.0).update(nonce).finalize().as_bytes()[0] & 1 == 1
    }

    pub(crate) fn matches_tag(&self, tag: Digest) -> bool {
        self.create_tag(tag) == tag
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A job's digest does not cover the roster, and another roster seals the seeds to other parties.
    #[test]
    fn a_cached_seed_gives_other_masks_in_another_roster() {
        let identity = Identity::generate_keys(&mut ChaCha20Rng::from_seed([0; 32]));
        let fingerprint = AmountsFingerprint::new(&identity, JobDigest::default(), &[1, 2]);
        let [first, repeated, other] =
            [1, 1, 2].map(|byte| fingerprint.create_generator(Digest([byte; 32]), &[7; 32]));
        assert_eq!(first, repeated);
        assert_ne!(first, other);
    }
}
