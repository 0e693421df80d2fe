//! The organizations of a cluster and their public keys.

mod encoding;
mod roles;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::VerifyingKey;
use quorate_math::SharingParameters;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use self::encoding::RosterFields;
pub use self::roles::Roles;
use crate::identity::{Identity, PublicKeys, Signature};
use crate::ids::{BankId, BankSet, Digest, DisplayNames, MemberId, PartyId, PartySet};

/// The largest number of members, banks included.
pub const MAX_MEMBER_COUNT: usize = 4096;
/// The longest name of a member.
pub const MAX_NAME_LENGTH_BYTES: usize = 64;

/// One organization.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Lower-case ASCII letters, digits and hyphens, such as `bank-03`.
    pub name: String,
    /// Its public keys.
    pub keys: PublicKeys,
}

/// The validated members and their roles. Only a roster maps between the IDs of members, banks and parties.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "RosterFields", into = "RosterFields")]
pub struct Roster {
    parameters: SharingParameters,
    entries: Arc<BTreeMap<MemberId, Entry>>,
    roles: Arc<Roles>,
    /// Whether the order of the members implies their IDs and roles, as in [`Self::new`].
    is_positional: bool,
    fingerprint: Digest,
}

#[derive(Debug, PartialEq, Eq)]
struct Entry {
    member: Member,
    verifying_key: VerifyingKey,
    bank: Option<BankId>,
    party: Option<PartyId>,
}

/// Why a list of members is not a roster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    /// There are fewer members than parties, or too many.
    #[error("the roster has {member_count} members; expected {party_count} to {MAX_MEMBER_COUNT}")]
    MemberCount {
        /// The number of members.
        member_count: usize,
        /// The number of parties.
        party_count: usize,
    },
    /// A name is empty, too long, or has a forbidden character.
    #[error("member name {0:?} is not 1 to {MAX_NAME_LENGTH_BYTES} characters of a-z, 0-9 and '-'")]
    InvalidName(String),
    /// A signing or sealing key is not a curve point of large order.
    #[error("the signing key or the sealing key of member {0} is invalid")]
    InvalidKey(String),
    /// Two members have the same ID, name or key.
    #[error("member {0} repeats the name or a key of an earlier member, or its ID")]
    Duplicate(String),
    /// A list of [`Roles`] in a file has a name that no member has.
    #[error("`banks` or `parties` lists {0:?}, which is not a member")]
    UnknownName(String),
    /// A list of [`Roles`] has the wrong length, repeats a member or names an unknown one.
    #[error("expected {min_count} to {max_count} distinct members as {role}")]
    Role {
        /// The name of the list.
        role: &'static str,
        /// Its smallest length.
        min_count: usize,
        /// Its largest length.
        max_count: usize,
    },
}

/// What a signature covers. No signature is valid as both versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignatureVersion {
    /// Releases up to 0.3.0 signed the value alone, so any roster with the signer's key accepts it.
    V1,
    /// The value and the roster's fingerprint.
    V2,
}

/// A signature was not made by the member that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the signature does not match the key of roster member ID {}", .0.0)]
pub struct SignatureError(pub MemberId);

impl Roster {
    /// Validates `members`, whose IDs are their indices. Each of the first `party_count` is a bank and
    /// runs a party, and has its index as its [`BankId`] and [`PartyId`].
    pub fn new(parameters: SharingParameters, members: Vec<Member>) -> Result<Self, RosterError> {
        let members = (0..=u16::MAX).map(MemberId).zip(members).collect();
        Self::with_roles(
            parameters,
            members,
            Roles::from_party_count(parameters.party_count),
        )
    }

    /// Validates `members` and their `roles`. The IDs may have gaps, so a member keeps its own when
    /// others leave or join.
    pub fn with_roles(
        parameters: SharingParameters,
        members: BTreeMap<MemberId, Member>,
        roles: Roles,
    ) -> Result<Self, RosterError> {
        let party_count = parameters.party_count;
        if !(party_count..=MAX_MEMBER_COUNT).contains(&members.len()) {
            return Err(RosterError::MemberCount {
                member_count: members.len(),
                party_count,
            });
        }
        roles.validate_lists(party_count, |id| members.contains_key(id))?;
        let is_positional = roles == Roles::from_party_count(party_count)
            && (members.keys().zip(0..)).all(|(id, index)| id.0 == index);
        let fingerprint = match is_positional {
            true => Digest::from_value(
                "quorate v1 roster",
                &(parameters, Vec::from_iter(members.values())),
            ),
            false => Digest::from_value("quorate v2 roster", &(parameters, &members, &roles)),
        };
        let banks = BTreeMap::from_iter(roles.banks.iter().zip((0..).map(BankId)));
        let parties = BTreeMap::from_iter(roles.parties.iter().zip((0..).map(PartyId)));
        let (mut names, mut keys, mut entries) =
            (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
        for (id, member) in members {
            let verifying_key = validate_member(&member)?;
            if !(names.insert(member.name.clone())
                && keys.insert(member.keys.signing_key)
                && keys.insert(member.keys.sealing_key))
            {
                return Err(RosterError::Duplicate(member.name));
            }
            let entry = Entry {
                member,
                verifying_key,
                bank: banks.get(&id).copied(),
                party: parties.get(&id).copied(),
            };
            entries.insert(id, entry);
        }
        Ok(Self {
            parameters,
            entries: entries.into(),
            roles: roles.into(),
            is_positional,
            fingerprint,
        })
    }

    /// Like [`Self::generate_with_banks`], with one bank per party.
    pub fn generate_local(
        parameters: SharingParameters,
        random: &mut impl CryptoRng,
    ) -> (Self, Vec<Identity>) {
        Self::generate_with_banks(parameters, parameters.party_count, random)
    }

    /// Generates all identities of a local cluster, in the order of their IDs: the banks that run parties
    /// from `bank-01` on, `risk-desk`, and the other banks.
    ///
    /// # Panics
    ///
    /// If `bank_count` is below the party count or above [`quorate_math::MAX_BANK_COUNT`].
    pub fn generate_with_banks(
        parameters: SharingParameters,
        bank_count: usize,
        random: &mut impl CryptoRng,
    ) -> (Self, Vec<Identity>) {
        let party_count = parameters.party_count;
        let mut names = Vec::from_iter((1..=bank_count).map(|number| format!("bank-{number:02}")));
        names.insert(party_count, "risk-desk".to_owned());
        let (members, identities): (BTreeMap<_, _>, _) = (names.into_iter().zip(0..))
            .map(|(name, id)| {
                let identity = Identity::generate_keys(random);
                let keys = identity.get_public_keys();
                ((MemberId(id), Member { name, keys }), identity)
            })
            .unzip();
        let mut roles = Roles::from_party_count(party_count);
        roles.banks.extend(members.keys().skip(party_count + 1));
        let roster = Self::with_roles(parameters, members, roles);
        (roster.expect("bank_count is in range"), identities)
    }

    /// Returns n and t.
    pub fn get_parameters(&self) -> SharingParameters {
        self.parameters
    }

    /// Makes this process display every [`PartyId`] and [`BankId`] by its name in this roster. Only
    /// the first call has an effect.
    pub fn install_display_names(&self) {
        crate::ids::DISPLAY_NAMES.get_or_init(|| {
            let get_name = |member| Some(self.get_member(member)?.name.clone());
            DisplayNames {
                parties: (self.get_parties().iter())
                    .filter_map(|party| get_name(self.get_party_member(party)?))
                    .collect(),
                banks: (self.get_banks().iter())
                    .filter_map(|bank| get_name(self.get_bank_member(bank)?))
                    .collect(),
            }
        });
    }

    /// Returns all parties.
    pub fn get_parties(&self) -> PartySet {
        PartySet::with_all(self.parameters.party_count)
    }

    /// Returns the digest that the organizations compare to confirm that they have one roster.
    pub fn get_fingerprint(&self) -> Digest {
        self.fingerprint
    }

    /// Yields all members in the order of their IDs.
    pub fn iter_members(&self) -> impl Iterator<Item = (MemberId, &Member)> {
        self.entries.iter().map(|(&id, entry)| (id, &entry.member))
    }

    /// Returns a copy of all members in the order of their IDs.
    pub fn list_members(&self) -> Vec<Member> {
        self.iter_members()
            .map(|(_, member)| member.clone())
            .collect()
    }

    /// Returns the members that are banks, and those that run parties.
    pub fn get_roles(&self) -> &Roles {
        &self.roles
    }

    /// Returns the member with this ID.
    pub fn get_member(&self, member: MemberId) -> Option<&Member> {
        Some(&self.entries.get(&member)?.member)
    }

    /// Returns the number of banks, which is the length of a per-bank vector.
    pub fn get_bank_count(&self) -> usize {
        self.roles.banks.len()
    }

    /// Returns all banks.
    pub fn get_banks(&self) -> BankSet {
        BankSet::with_all(self.get_bank_count())
    }

    /// Returns the ID under which `member` supplies inputs, if it is a bank.
    pub fn get_bank(&self, member: MemberId) -> Option<BankId> {
        self.entries.get(&member)?.bank
    }

    /// Returns the member that is `bank`, if the roster has that bank.
    pub fn get_bank_member(&self, bank: BankId) -> Option<MemberId> {
        self.roles.banks.get(bank.to_index()).copied()
    }

    /// Returns the party that `bank` runs, if any.
    pub fn get_bank_party(&self, bank: BankId) -> Option<PartyId> {
        self.get_party(self.get_bank_member(bank)?)
    }

    /// Returns the bank that runs `party`, if its member is a bank.
    pub fn get_party_bank(&self, party: PartyId) -> Option<BankId> {
        self.get_bank(self.get_party_member(party)?)
    }

    /// Returns the party that `member` runs, if any.
    pub fn get_party(&self, member: MemberId) -> Option<PartyId> {
        self.entries.get(&member)?.party
    }

    /// Returns the member that runs `party`, if the roster has that party.
    pub fn get_party_member(&self, party: PartyId) -> Option<MemberId> {
        self.roles.parties.get(party.to_index()).copied()
    }

    /// Like [`Self::get_party_member`], for a `party` that comes from this roster and not from a message.
    ///
    /// # Panics
    ///
    /// If the roster has no such party.
    pub fn expect_party_member(&self, party: PartyId) -> MemberId {
        self.roles.parties[party.to_index()]
    }

    /// Yields the member that runs each party, in the order of the parties.
    pub fn iter_party_members(&self) -> impl Iterator<Item = &Member> {
        self.roles.parties.iter().map(|id| &self.entries[id].member)
    }

    /// Returns the member with this `name`.
    pub fn find_by_name(&self, name: &str) -> Option<MemberId> {
        self.find_member(|member| member.name == name)
    }

    /// Returns the member with both `keys`. A roster that pairs an organization's signing key with
    /// a foreign sealing key would give that organization's shares away.
    pub fn find_by_keys(&self, keys: &PublicKeys) -> Option<MemberId> {
        self.find_member(|member| member.keys == *keys)
    }

    /// Verifies a signature that `signer` made with [`Identity::sign_value`].
    pub fn verify_value(
        &self,
        signer: MemberId,
        context: &str,
        value: &impl Serialize,
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        self.verify_version(SignatureVersion::V2, signer, context, value, signature)
    }

    /// Like [`Self::verify_value`], for a value that a release up to 0.3.0 may have signed and stored.
    pub fn verify_stored_value(
        &self,
        signer: MemberId,
        context: &str,
        value: &impl Serialize,
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        self.verify_value(signer, context, value, signature)
            .or_else(|_| {
                self.verify_version(SignatureVersion::V1, signer, context, value, signature)
            })
    }

    /// Verifies a signature of exactly this `version`.
    pub fn verify_version(
        &self,
        version: SignatureVersion,
        signer: MemberId,
        context: &str,
        value: &impl Serialize,
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        let digest = Digest::from_value(context, value);
        let message = match version {
            SignatureVersion::V1 => digest,
            SignatureVersion::V2 => self.bind_digest(digest),
        };
        self.entries
            .get(&signer)
            .ok_or(SignatureError(signer))?
            .verifying_key
            .verify_strict(&message.0, signature)
            .map_err(|_| SignatureError(signer))
    }

    /// Returns the message that a member signs for the value with `digest`.
    pub(crate) fn bind_digest(&self, digest: Digest) -> Digest {
        Digest::from_value("quorate v2 signature", &(self.fingerprint, digest))
    }

    fn find_member(&self, is_match: impl Fn(&Member) -> bool) -> Option<MemberId> {
        self.iter_members()
            .find_map(|(id, member)| is_match(member).then_some(id))
    }
}

impl Member {
    /// Checks the name and the keys.
    pub fn validate_fields(&self) -> Result<(), RosterError> {
        validate_member(self).map(drop)
    }
}

fn validate_member(Member { name, keys }: &Member) -> Result<VerifyingKey, RosterError> {
    let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
    if !(1..=MAX_NAME_LENGTH_BYTES).contains(&name.len()) || !name.bytes().all(is_allowed) {
        return Err(RosterError::InvalidName(name.clone()));
    }
    // Every agreement with a point of small order is zero, and so public (RFC 7748, section 6.1).
    let cofactor_bits = [true, false, false, false].into_iter();
    let is_contributory = MontgomeryPoint(keys.sealing_key)
        .mul_bits_be(cofactor_bits)
        .0
        != [0; 32];
    VerifyingKey::from_bytes(&keys.signing_key)
        .ok()
        .filter(|key| !key.is_weak() && is_contributory)
        .ok_or_else(|| RosterError::InvalidKey(name.clone()))
}
