//! The secret that each two banks have in common, from their long-term sealing keys.

use quorate_math::{Keystream, SharingParameters};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::roster::Roster;
use zeroize::Zeroizing;

/// The size of the synthetic nonce that precedes an encrypted value.
const NONCE_BYTES: usize = 16;
/// The room for the nonce in the data of [`PairwiseKeys::encrypt_in_place`].
pub const STORAGE_HEADER: [u8; NONCE_BYTES] = [0; NONCE_BYTES];

/// One bank's secret with each party, itself included.
pub struct PairwiseKeys {
    /// The bank that holds the keys.
    pub party: PartyId,
    /// n and t.
    pub parameters: SharingParameters,
    identity: Identity,
    /// Its fingerprint separates the keystreams of clusters that have identities in common.
    pub roster: Roster,
    secrets: Vec<Zeroizing<[u8; 32]>>,
    secrets_digest: Digest,
}

impl PairwiseKeys {
    /// Derives the keys of `party`, which has `identity`.
    pub fn new(roster: &Roster, identity: &Identity, party: PartyId) -> Self {
        let parameters = roster.get_parameters();

        let secrets = Vec::from_iter(
            roster
                .iter_party_members()
                .map(|member| identity.derive_pairwise_secret(member.keys.sealing_key)),
        );
        Self {
            party,
            parameters,
            identity: Identity::from_secret_bytes(&identity.to_secret_bytes()),
            roster: roster.clone(),
            secrets_digest: hash_secrets(&secrets),
            secrets,
        }
    }

    /// Returns independent keys for the randomness of the stages that `compiler_version` builds.
    pub fn derive_compiler_keys(mut self, compiler_version: u32) -> Self {
        let label = Digest::from_value("quorate v4 compiler keys", &compiler_version);
        for secret in &mut self.secrets {
            **secret = blake3::keyed_hash(secret, &label.0).into();
        }
        self.secrets_digest = hash_secrets(&self.secrets);
        self
    }

    /// Returns whether the secrets are unchanged in memory since they were derived.
    pub fn has_intact_secrets(&self) -> bool {
        hash_secrets(&self.secrets) == self.secrets_digest
    }

    /// Returns the keystream that this party and `peer` derive for `label`.
    pub fn derive_keystream(&self, peer: PartyId, label: Digest) -> Keystream {
        self.expand_secret(&self.secrets[peer.to_index()], label)
    }

    /// Returns the keystream that this party and the owner of `ephemeral_key` derive for `label`.
    pub fn derive_ephemeral_keystream(&self, ephemeral_key: [u8; 32], label: Digest) -> Keystream {
        self.expand_secret(&self.identity.derive_pairwise_secret(ephemeral_key), label)
    }

    /// Returns the keystream for `label` with each party.
    pub fn derive_keystreams(&self, label: Digest) -> Vec<Keystream> {
        (0..self.secrets.len())
            .map(|index| self.derive_keystream(PartyId(index as u8), label))
            .collect()
    }

    /// Encrypts `plaintext` for this party's own disk. The nonce is a keyed hash of `plaintext`, so no rollback
    /// repeats a keystream for other data, and it authenticates the result.
    pub fn encrypt_stored(&self, plaintext: &[u8]) -> Vec<u8> {
        let mut output = [&STORAGE_HEADER, plaintext].concat();
        self.encrypt_in_place(&mut output);
        output
    }

    /// Like [`Self::encrypt_stored`], for `data` that has [`STORAGE_HEADER`] before the plaintext.
    pub fn encrypt_in_place(&self, data: &mut [u8]) {
        let (header, plaintext) = data.split_first_chunk_mut().expect("the data has a header");
        *header = self.compute_storage_nonce(plaintext);
        self.apply_storage_keystream(header, plaintext);
    }

    /// Inverts [`Self::encrypt_in_place`], except for the header. Returns whether `data` was a result of it.
    pub fn decrypt_in_place(&self, data: &mut [u8]) -> bool {
        data.split_first_chunk_mut().is_some_and(|(nonce, text)| {
            self.apply_storage_keystream(nonce, text);
            self.compute_storage_nonce(text) == *nonce
        })
    }

    /// Inverts [`Self::encrypt_stored`]. Returns `None` if `data` is no result of it under these keys.
    pub fn decrypt_stored(&self, data: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let mut data = Zeroizing::new(data.to_vec());
        self.decrypt_in_place(&mut data)
            .then(|| data.drain(..NONCE_BYTES).count())?;
        Some(data)
    }

    fn compute_storage_nonce(&self, plaintext: &[u8]) -> [u8; NONCE_BYTES] {
        let own_secret = &self.secrets[self.party.to_index()];
        let key = Zeroizing::new(blake3::derive_key(
            "quorate v5 storage nonce",
            &**own_secret,
        ));
        blake3::keyed_hash(&key, plaintext).as_bytes().as_chunks().0[0]
    }

    fn apply_storage_keystream(&self, nonce: &[u8; NONCE_BYTES], data: &mut [u8]) {
        let label = Digest::from_value("quorate v5 storage keystream", nonce);
        self.derive_keystream(self.party, label)
            .add_bytes(0, 0, data);
    }

    fn expand_secret(&self, secret: &[u8; 32], label: Digest) -> Keystream {
        let context = [self.roster.get_epoch().0, label.0];
        let hash = Zeroizing::new(*blake3::keyed_hash(secret, context.as_flattened()).as_bytes());
        Keystream::new(hash.as_chunks().0[0])
    }
}

fn hash_secrets(secrets: &[Zeroizing<[u8; 32]>]) -> Digest {
    let mut hasher = blake3::Hasher::new_derive_key("quorate v3 pairwise secrets");
    for secret in secrets {
        hasher.update(&**secret);
    }
    Digest(hasher.finalize().into())
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn stored_data_keeps_its_encoding_and_opens_only_intact_and_with_its_key() {
        let parameters = SharingParameters::new(4, 1).unwrap();
        let (roster, identities) =
            Roster::generate_local(parameters, &mut ChaCha8Rng::seed_from_u64(1));
        let [keys, other_keys] = [0, 1]
            .map(|party| PairwiseKeys::new(&roster, &identities[party], PartyId(party as u8)));
        let data = keys.encrypt_stored(&[7; 40]);
        assert_eq!(
            &Digest::from_bytes(&data).to_string()[..16],
            "b35966f3449cf66a"
        );
        assert_eq!(*keys.decrypt_stored(&data).unwrap(), [7; 40]);
        assert!(other_keys.decrypt_stored(&data).is_none());
        for index in 0..data.len() {
            let mut copy = data.clone();
            copy[index] ^= 1;
            assert!(keys.decrypt_stored(&copy).is_none(), "byte {index}");
        }
    }

    #[test]
    fn a_flipped_bit_of_a_secret_is_detected() {
        let parameters = SharingParameters::new(4, 1).unwrap();
        let (roster, identities) =
            Roster::generate_local(parameters, &mut ChaCha8Rng::seed_from_u64(1));
        let mut keys = PairwiseKeys::new(&roster, &identities[0], PartyId(0));
        assert!(keys.has_intact_secrets());
        keys.secrets[3][31] ^= 1;
        assert!(!keys.has_intact_secrets());
    }
}
