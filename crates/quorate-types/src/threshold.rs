//! Threshold encryption of one byte: hashed ElGamal on edwards25519, under a key that exists only as Shamir shares.
//!
//! The key is `x = Σ λ_d·a_d` for the secrets `a_d` of t+1 [`Dealing`]s, with the Lagrange weights of their dealers. Random
//! secrets give a new key, and shares of a key give new shares of it. A ciphertext has `R = r·G`, and is masked with a hash
//! of `8·r·x·G`. A party's [`DecryptionShare`] is `8·x_i·R`, and t+1 of them interpolate to that point.
//!
//! `R` signs the ciphertext and its context, so nobody can have another's `R` decrypted in a context of their own.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::identity::Identity;
use crate::ids::{Digest, PartyId};
use crate::roster::Roster;

type PointBytes = [u8; 32];

/// The public half of a shared key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptionKey(PointBytes);

/// One party's share of a secret key, or a dealer's own secret.
#[derive(Clone, derive_more::Debug)]
#[debug("KeyShare(<redacted>)")]
pub struct KeyShare(Zeroizing<Scalar>);

/// A sharing of one dealer's secret, encrypted to the parties of a roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dealing {
    commitment: EncryptionKey,
    ephemeral_key: PointBytes,
    masked_shares: Vec<[u8; 32]>,
}

/// An encrypted byte.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ciphertext {
    ephemeral_key: PointBytes,
    /// The byte and seven zeros, which reveal a wrong decryption.
    masked: [u8; 8],
    signature: Signature,
}

/// One party's contribution to the decryption of one ciphertext.
#[derive(Clone, Copy, Serialize, Deserialize, derive_more::Debug)]
#[debug("DecryptionShare(<redacted>)")]
pub struct DecryptionShare(PointBytes);

/// The Lagrange weights that interpolate the shares of some parties at zero.
pub struct Weights(Vec<Scalar>);

fn to_abscissa(party: PartyId) -> Scalar {
    Scalar::from(u64::from(party.0) + 1)
}

fn derive_scalar(secret: &[u8; 32]) -> Scalar {
    let mut bytes = Zeroizing::new([0; 64]);
    let mut hasher = blake3::Hasher::new_derive_key("quorate v6 threshold scalar");
    hasher.update(secret).finalize_xof().fill(bytes.as_mut());
    Scalar::from_bytes_mod_order_wide(&bytes)
}

fn draw_secret(random: &mut impl CryptoRng) -> Zeroizing<[u8; 32]> {
    let mut secret = Zeroizing::new([0; 32]);
    random.fill_bytes(secret.as_mut());
    secret
}

fn derive_mask(point: EdwardsPoint) -> u64 {
    let hash = blake3::derive_key("quorate v6 threshold mask", point.compress().as_bytes());
    u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

fn compute_signed_digest(context: Digest, masked: [u8; 8]) -> Digest {
    Digest::from_value("quorate v6 threshold ciphertext", &(context, masked))
}

impl Weights {
    /// Computes the weights of `parties`, which must be distinct.
    pub fn new(parties: &[PartyId]) -> Self {
        let compute_weight = |&party: &PartyId| {
            let others = parties.iter().filter(|&&other| other != party);
            let points = others.map(|&other| to_abscissa(other));
            let differences = points.clone().map(|point| point - to_abscissa(party));
            points.product::<Scalar>() * differences.product::<Scalar>().invert()
        };
        Self(parties.iter().map(compute_weight).collect())
    }

    fn interpolate_points(&self, points: impl Iterator<Item = PointBytes>) -> Option<EdwardsPoint> {
        let points = Vec::from_iter(points.map(|point| CompressedEdwardsY(point).decompress()));
        (points.len() == self.0.len())
            .then(|| EdwardsPoint::optional_multiscalar_mul(&self.0, points))?
    }
}

impl EncryptionKey {
    /// A point of small order, for which [`Self::encrypt_byte`] gives a ciphertext that nobody can decrypt.
    pub const UNUSABLE: Self = Self([0; 32]);

    /// Returns the key of `dealings`, each with its dealer, unless one is malformed.
    pub fn from_dealings(dealings: &[(PartyId, Dealing)]) -> Option<Self> {
        let commitments = dealings.iter().map(|(_, dealing)| dealing.commitment.0);
        let point = compute_dealer_weights(dealings).interpolate_points(commitments)?;
        Some(Self(point.compress().0))
    }

    /// Encrypts `byte`. The parties decrypt it only under the same `context`. Nobody can if this key is malformed.
    pub fn encrypt_byte(
        self,
        context: Digest,
        byte: u8,
        random: &mut impl CryptoRng,
    ) -> Ciphertext {
        let ephemeral = SigningKey::from_bytes(&draw_secret(random));
        let key = (CompressedEdwardsY(self.0).decompress())
            .filter(|point| !point.is_small_order())
            .unwrap_or_else(|| EdwardsPoint::mul_base(&KeyShare::generate_secret(random).0));
        let mask = derive_mask(key.mul_by_cofactor() * ephemeral.to_scalar());
        let masked = (u64::from(byte) ^ mask).to_le_bytes();
        Ciphertext {
            ephemeral_key: ephemeral.verifying_key().to_bytes(),
            masked,
            signature: ephemeral.sign(&compute_signed_digest(context, masked).0),
        }
    }
}

impl Dealing {
    /// Returns whether the commitment is a point of the curve.
    pub fn has_valid_commitment(&self) -> bool {
        CompressedEdwardsY(self.commitment.0).decompress().is_some()
    }
}

fn compute_dealer_weights(dealings: &[(PartyId, Dealing)]) -> Weights {
    Weights::new(&Vec::from_iter(dealings.iter().map(|(dealer, _)| *dealer)))
}

impl KeyShare {
    /// Draws a dealer's contribution to a new key.
    pub fn generate_secret(random: &mut impl CryptoRng) -> Self {
        Self(derive_scalar(&draw_secret(random)).into())
    }

    /// Returns the share of `party`, which has `identity`, unless a dealing lacks it.
    pub fn from_dealings(
        dealings: &[(PartyId, Dealing)],
        party: PartyId,
        identity: &Identity,
    ) -> Option<Self> {
        let mut share = Zeroizing::new(Scalar::ZERO);
        for ((_, dealing), weight) in dealings.iter().zip(compute_dealer_weights(dealings).0) {
            let masked = *dealing.masked_shares.get(usize::from(party.0))?;
            let mask = derive_scalar(&identity.derive_pairwise_secret(dealing.ephemeral_key));
            *share += weight * (Scalar::from_bytes_mod_order(masked) - mask);
        }
        Some(Self(share))
    }

    /// Returns the product of this secret and the base point.
    pub fn to_commitment(&self) -> EncryptionKey {
        EncryptionKey(EdwardsPoint::mul_base(&self.0).compress().0)
    }

    /// Shares this secret among the parties of `roster`, with the degree of its threshold.
    pub fn deal_shares(&self, roster: &Roster, random: &mut impl CryptoRng) -> Dealing {
        let degree = roster.get_parameters().threshold;
        let coefficients = Vec::from_iter((0..degree).map(|_| Self::generate_secret(random)));
        let ephemeral = Identity::generate_keys(random);
        let mask_share = |party| {
            let point = to_abscissa(party);
            let higher_terms = (coefficients.iter()).fold(Scalar::ZERO, |sum, coefficient| {
                (sum + *coefficient.0) * point
            });
            let keys = roster.get_member(roster.expect_party_member(party))?.keys;
            let mask = derive_scalar(&ephemeral.derive_pairwise_secret(keys.sealing_key));
            Some((*self.0 + higher_terms + mask).to_bytes())
        };
        Dealing {
            commitment: self.to_commitment(),
            ephemeral_key: ephemeral.get_public_keys().sealing_key,
            masked_shares: roster.get_parties().iter().map_while(mask_share).collect(),
        }
    }

    /// Returns `None` unless the author of `ciphertext` has made it for `context`.
    pub fn compute_decryption_share(
        &self,
        context: Digest,
        ciphertext: &Ciphertext,
    ) -> Option<DecryptionShare> {
        let key = VerifyingKey::from_bytes(&ciphertext.ephemeral_key).ok()?;
        let digest = compute_signed_digest(context, ciphertext.masked);
        key.verify_strict(&digest.0, &ciphertext.signature).ok()?;
        let point = key.to_edwards().mul_by_cofactor() * *self.0;
        Some(DecryptionShare(point.compress().0))
    }
}

impl Ciphertext {
    /// Returns a random value that no other ciphertext has.
    pub fn get_nonce(&self) -> &[u8; 32] {
        &self.ephemeral_key
    }

    /// Combines the `shares` of the parties of `weights`. Returns `None` if one is wrong, or if they are too few.
    pub fn decrypt_byte(&self, weights: &Weights, shares: &[DecryptionShare]) -> Option<u8> {
        let point = weights.interpolate_points(shares.iter().map(|share| share.0))?;
        u8::try_from(u64::from_le_bytes(self.masked) ^ derive_mask(point)).ok()
    }
}

#[cfg(test)]
mod tests {
    use quorate_math::SharingParameters;
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    const CONTEXT: Digest = Digest([1; 32]);

    /// Returns the key that `secrets` give a new roster, and all shares of it.
    fn deal_key(
        secrets: impl IntoIterator<Item = (PartyId, KeyShare)>,
        (party_count, threshold): (usize, usize),
        random: &mut ChaCha20Rng,
    ) -> (EncryptionKey, Vec<(PartyId, KeyShare)>) {
        let parameters = SharingParameters::new(party_count, threshold).unwrap();
        let (roster, identities) = Roster::generate_local(parameters, random);
        let dealings = Vec::from_iter(
            (secrets.into_iter())
                .map(|(dealer, secret)| (dealer, secret.deal_shares(&roster, random))),
        );
        let open_share = |(party, identity)| {
            let share = KeyShare::from_dealings(&dealings, party, identity);
            (party, share.unwrap())
        };
        let shares = roster.get_parties().iter().zip(&identities).map(open_share);
        let key = EncryptionKey::from_dealings(&dealings).unwrap();
        (key, shares.collect())
    }

    fn decrypt_byte(ciphertext: &Ciphertext, shares: &[(PartyId, KeyShare)]) -> Option<u8> {
        let parties = Vec::from_iter(shares.iter().map(|(party, _)| *party));
        let shares = (shares.iter())
            .map(|(_, share)| share.compute_decryption_share(CONTEXT, ciphertext))
            .collect::<Option<Vec<_>>>()?;
        ciphertext.decrypt_byte(&Weights::new(&parties), &shares)
    }

    fn generate_key(random: &mut ChaCha20Rng) -> (EncryptionKey, Vec<(PartyId, KeyShare)>) {
        let secrets = [1, 4, 6].map(|party| (PartyId(party), KeyShare::generate_secret(random)));
        deal_key(secrets, (7, 2), random)
    }

    #[test]
    fn only_more_than_t_shares_decrypt_also_after_a_resharing_with_another_threshold() {
        let random = &mut ChaCha20Rng::seed_from_u64(1);
        let (key, shares) = generate_key(random);
        let (new_key, new_shares) = deal_key(shares[3..6].to_vec(), (11, 3), random);
        assert_eq!(new_key, key);
        let ciphertext = key.encrypt_byte(CONTEXT, 3, random);
        for (shares, threshold) in [(shares, 2), (new_shares, 3)] {
            for window in shares.windows(threshold + 1) {
                assert_eq!(decrypt_byte(&ciphertext, window), Some(3));
                assert_eq!(decrypt_byte(&ciphertext, &window[1..]), None);
            }
        }
    }

    #[test]
    fn a_ciphertext_of_another_context_or_with_another_content_gets_no_share() {
        let random = &mut ChaCha20Rng::seed_from_u64(2);
        let (key, shares) = generate_key(random);
        let mut altered = key.encrypt_byte(CONTEXT, 1, random);
        altered.masked[0] ^= 1;
        for ciphertext in [key.encrypt_byte(Digest([2; 32]), 1, random), altered] {
            let share = shares[0].1.compute_decryption_share(CONTEXT, &ciphertext);
            assert!(share.is_none());
        }
    }
}
