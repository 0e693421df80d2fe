//! The organizations of a cluster and their public keys.

mod chain;
mod change;
mod encoding;
mod history;
mod live;
mod roles;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::VerifyingKey;
use quorate_math::{ParameterError, SharingParameters};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

pub use self::chain::{LinkSignature, RosterLink};
pub use self::change::RosterChange;
use self::encoding::RosterFields;
use self::history::{Epoch, History, KeyEntry, Version};
pub use self::live::LiveRoster;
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

/// One version of the validated members and their roles, with all earlier versions. Only a roster maps
/// between the IDs of members, banks and parties. Clones are cheap.
#[derive(Clone, derive_more::Debug, Serialize, Deserialize)]
#[debug("Roster(version {version}, {:?})", self.get_fingerprint())]
#[serde(try_from = "RosterFields", into = "RosterFields")]
pub struct Roster {
    /// It may have later versions, which this roster ignores.
    history: Arc<History>,
    version: u32,
}

impl PartialEq for Roster {
    fn eq(&self, other: &Self) -> bool {
        self.get_fingerprint() == other.get_fingerprint()
    }
}

impl Eq for Roster {}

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
    /// Two parties have one address.
    #[error("the party of {0} has the address of the party of {1}")]
    SharedAddress(String, String),
    /// The new key of a member without a party comes with an address.
    #[error(
        "the member file of {0} has an address, but {0} runs no party; replace its key with a file without the address, and add a party in a later change"
    )]
    UnusedAddress(String),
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
    /// A change names an organization that the roster lacks.
    #[error("{0:?} is not a member of the roster")]
    NotMember(String),
    /// A change removes a member, and changes it too.
    #[error("member {0} cannot be removed and changed at once")]
    Contradiction(String),
    /// A change removes a party that does not exist.
    #[error("member {0} runs no party")]
    NoParty(String),
    /// A change adds a party for an organization that cannot run one.
    #[error("{0:?} cannot start a party, because it is not a bank without one")]
    NoCandidate(String),
    /// A change leaves too few banks for a job.
    #[error("the change leaves {0} banks; expected at least {1}")]
    TooFewBanks(usize, usize),
    /// IDs are never reused, and none is left.
    #[error("a cluster can have at most {1} {0}, removed ones included")]
    Exhausted(&'static str, usize),
    /// A change has no effect.
    #[error("the change leaves the roster as it is")]
    EmptyChange,
    /// The party count or the threshold after a change is not allowed.
    #[error(transparent)]
    Parameters(#[from] ParameterError),
    /// A link of the chain is not proven.
    #[error("roster version {0} lacks the valid signatures of 2t+1 parties")]
    Uncertified(u32),
}

/// What a signature covers. No signature is valid as both versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignatureVersion {
    /// Releases up to 0.3.0 signed the value alone, so any roster with the signer's key accepts it.
    V1,
    /// The value and [`Roster::get_epoch`].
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
        let mut history = History::default();
        history.is_positional = is_positional;
        for (id, member) in members {
            history.add_member(id, member)?;
        }
        let banks = BankSet::from_iter(roles.banks.iter().map(|&id| history.add_bank(id)));
        history.versions.push_back(Version {
            fingerprint,
            bank_count: banks.len(),
            banks,
            epoch: Epoch::new(0, parameters, roles.parties).into(),
            link: None,
        });
        Ok(Self {
            history: history.into(),
            version: 0,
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
        self.get_current().epoch.parameters
    }

    /// Returns the names under which to display this roster's parties and banks.
    pub fn build_display_names(&self) -> DisplayNames {
        let get_name = |member| Some(self.get_name(member)?.to_owned());
        let list_names = |members: Vec<_>| members.into_iter().filter_map(get_name).collect();
        let Roles { banks, parties } = self.get_roles();
        DisplayNames::new(list_names(parties), list_names(banks))
    }

    /// Returns all parties.
    pub fn get_parties(&self) -> PartySet {
        PartySet::with_all(self.get_parameters().party_count)
    }

    /// Returns the digest that the organizations compare to confirm that they have one roster.
    pub fn get_fingerprint(&self) -> Digest {
        self.get_current().fingerprint
    }

    /// Yields all members in the order of their IDs.
    pub fn iter_members(&self) -> impl Iterator<Item = (MemberId, &Member)> {
        (self.history.entries.iter())
            .filter_map(|(&id, entry)| Some((id, &entry.find_keys(self.version)?.member)))
    }

    /// Returns a copy of all members in the order of their IDs.
    pub fn list_members(&self) -> Vec<Member> {
        self.iter_members()
            .map(|(_, member)| member.clone())
            .collect()
    }

    /// Returns the members that are or were banks, and those that run parties.
    pub fn get_roles(&self) -> Roles {
        Roles {
            banks: Vec::from_iter(
                self.history
                    .banks
                    .iter()
                    .copied()
                    .take(self.get_bank_count()),
            ),
            parties: self.get_current().epoch.members.clone(),
        }
    }

    /// Returns the member with this ID.
    pub fn get_member(&self, member: MemberId) -> Option<&Member> {
        Some(&self.find_keys(member)?.member)
    }

    /// Returns the version that added `member`, also after its removal.
    pub fn get_joining_version(&self, member: MemberId) -> Option<u32> {
        let first = self.history.entries.get(&member)?.keys.first()?;
        (first.version <= self.version).then_some(first.version)
    }

    /// Returns the name of `member`, also after its removal.
    pub fn get_name(&self, member: MemberId) -> Option<&str> {
        self.get_joining_version(member)?;
        Some(&self.history.entries.get(&member)?.keys.first()?.member.name)
    }

    /// Returns the number of banks, removed ones included, which is the length of a per-bank vector.
    pub fn get_bank_count(&self) -> usize {
        self.get_current().bank_count
    }

    /// Returns the banks that have not been removed.
    pub fn get_banks(&self) -> BankSet {
        self.get_current().banks.clone()
    }

    /// Returns whether this version or an earlier one has removed `bank`.
    pub fn is_bank_removed(&self, bank: BankId) -> bool {
        bank.to_index() < self.get_bank_count() && !self.get_current().banks.contains(bank)
    }

    /// Returns the ID under which `member` supplies inputs, if it is a bank.
    pub fn get_bank(&self, member: MemberId) -> Option<BankId> {
        let entry = self.history.entries.get(&member)?;
        entry.find_keys(self.version).and(entry.bank)
    }

    /// Returns the member that is `bank`, also after its removal.
    pub fn get_bank_member(&self, bank: BankId) -> Option<MemberId> {
        let member = self.history.banks.get(bank.to_index()).copied();
        member.filter(|_| bank.to_index() < self.get_bank_count())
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
        self.get_current().epoch.parties.get(&member).copied()
    }

    /// Returns the member that runs `party`, if the roster has that party.
    pub fn get_party_member(&self, party: PartyId) -> Option<MemberId> {
        self.get_current()
            .epoch
            .members
            .get(party.to_index())
            .copied()
    }

    /// Like [`Self::get_party_member`], for a `party` that comes from this roster and not from a message.
    ///
    /// # Panics
    ///
    /// If the roster has no such party.
    pub fn expect_party_member(&self, party: PartyId) -> MemberId {
        self.get_current().epoch.members[party.to_index()]
    }

    /// Yields the member that runs each party, in the order of the parties.
    pub fn iter_party_members(&self) -> impl Iterator<Item = &Member> {
        (self.get_current().epoch.members.iter()).filter_map(|&id| self.get_member(id))
    }

    /// Returns the member with this `name`.
    pub fn find_by_name(&self, name: &str) -> Option<MemberId> {
        let id = *self.history.names.get(name)?;
        self.find_keys(id).map(|_| id)
    }

    /// Returns the member with both `keys`. A roster that pairs an organization's signing key with
    /// a foreign sealing key would give that organization's shares away.
    pub fn find_by_keys(&self, keys: &PublicKeys) -> Option<MemberId> {
        (self.iter_members()).find_map(|(id, member)| (member.keys == *keys).then_some(id))
    }

    /// Returns the party of the member with both `keys`.
    pub fn find_party_by_keys(&self, keys: &PublicKeys) -> Option<PartyId> {
        self.get_party(self.find_by_keys(keys)?)
    }

    /// Returns whether this version or an earlier one has a member with both `keys`.
    pub fn has_admitted_keys(&self, keys: &PublicKeys) -> bool {
        (self.history.entries.values().flat_map(|entry| &entry.keys))
            .any(|entry| entry.version <= self.version && entry.member.keys == *keys)
    }

    /// Verifies a signature that `signer` made with [`Identity::sign_value`], in this epoch and with its current key.
    pub fn verify_value(
        &self,
        signer: MemberId,
        context: &str,
        value: &impl Serialize,
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        self.verify_version(SignatureVersion::V2, signer, context, value, signature)
    }

    /// Like [`Self::verify_value`], for a stored value. It may be from any earlier version of the roster, or
    /// from a release up to 0.3.0.
    pub fn verify_stored_value(
        &self,
        signer: MemberId,
        context: &str,
        value: &impl Serialize,
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        let entry = (self.history.entries.get(&signer)).ok_or(SignatureError(signer))?;
        let mut roster = self.clone();
        while (roster.verify_value(signer, context, value, signature)).is_err() {
            let key_version = (roster.find_keys(signer).map(|keys| keys.version))
                .or(entry
                    .removal_version
                    .filter(|&first| first <= roster.version))
                .ok_or(SignatureError(signer))?;
            let Some(version) = key_version.max(roster.get_epoch_version()).checked_sub(1) else {
                return roster.verify_version(
                    SignatureVersion::V1,
                    signer,
                    context,
                    value,
                    signature,
                );
            };
            roster.version = version;
        }
        Ok(())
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
        self.find_keys(signer)
            .ok_or(SignatureError(signer))?
            .verifying_key
            .verify_strict(&message.0, signature)
            .map_err(|_| SignatureError(signer))
    }

    /// Returns the message that a member signs for the value with `digest`.
    pub(crate) fn bind_digest(&self, digest: Digest) -> Digest {
        Digest::from_value("quorate v2 signature", &(self.get_epoch(), digest))
    }

    fn get_current(&self) -> &Version {
        &self.history.versions[self.version as usize]
    }

    fn find_keys(&self, member: MemberId) -> Option<&KeyEntry> {
        self.history.entries.get(&member)?.find_keys(self.version)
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
    let is_contributory = !has_small_order(&keys.sealing_key);
    VerifyingKey::from_bytes(&keys.signing_key)
        .ok()
        .filter(|key| !key.is_weak() && is_contributory)
        .ok_or_else(|| RosterError::InvalidKey(name.clone()))
}

/// Compares the X25519 `key` with the few such points. A multiplication by the cofactor costs a field
/// inversion per member, in every process that reads the roster.
fn has_small_order(key: &[u8; 32]) -> bool {
    static POINTS: LazyLock<Vec<MontgomeryPoint>> = LazyLock::new(|| {
        // The twist has one further point of small order, with the coordinate -1.
        let mut minus_one = [0xff; 32];
        (minus_one[0], minus_one[31]) = (0xec, 0x7f);
        let points = EIGHT_TORSION[1..=4]
            .iter()
            .map(|point| point.to_montgomery());
        points.chain([MontgomeryPoint(minus_one)]).collect()
    });
    POINTS.contains(&MontgomeryPoint(*key))
}
