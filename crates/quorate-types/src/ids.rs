//! Identifiers of parties, roster members and content.

use std::fmt;

use quorate_math::ShareIndex;
use serde::{Deserialize, Serialize};

mod bank;
mod display_names;

pub use bank::{BankId, BankSet};
pub use display_names::DisplayNames;
use display_names::write_display_name;

fn write_name_set(
    formatter: &mut fmt::Formatter<'_>,
    ids: impl Iterator<Item = impl fmt::Display>,
) -> fmt::Result {
    let names = ids.map(|id| fmt::from_fn(move |output| write!(output, "{id}")));
    formatter.debug_set().entries(names).finish()
}

/// One computation of a plan, with randomness of its own.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Display,
)]
pub struct Attempt(pub u32);

impl Attempt {
    /// Returns the next epoch.
    pub fn get_next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Zero-based index of a party within one roster. Party 0 is displayed as `bank-01`, outside the scope of
/// any [`DisplayNames`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartyId(pub u8);

impl PartyId {
    /// Returns the index of the party's share in every sharing of its roster.
    pub fn to_share_index(self) -> ShareIndex {
        ShareIndex(self.to_index())
    }

    /// Inverts [`Self::to_share_index`].
    pub fn from_share_index(index: ShareIndex) -> Self {
        Self(u8::try_from(index.0).unwrap_or(u8::MAX))
    }

    /// Returns the index for use in per-party vectors.
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for PartyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_display_name(formatter, |names| &names.parties, self.to_index())
    }
}

/// Names an organization. It does not depend on the other members, and implies no [`BankId`] or [`PartyId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(pub u16);

/// One authenticated client connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId {
    /// The organization whose key the client proved.
    pub member: MemberId,
    /// Unique among the connections of one party process.
    pub connection: u64,
}

/// A set of at most 128 parties.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::BitOr,
    derive_more::BitAnd,
)]
pub struct PartySet(u128);

impl PartySet {
    /// The set without parties.
    pub const EMPTY: Self = Self(0);

    /// Returns the set of the first `party_count` parties.
    pub fn with_all(party_count: usize) -> Self {
        let absent_count = (u128::BITS as usize).saturating_sub(party_count);
        Self(u128::MAX.checked_shr(absent_count as u32).unwrap_or(0))
    }

    /// Returns a number whose bit i tells whether the set has party i.
    pub fn to_bits(self) -> u128 {
        self.0
    }

    /// Adds `party` and returns whether it was new.
    pub fn insert(&mut self, party: PartyId) -> bool {
        let is_new = !self.contains(party);
        self.0 |= Self::get_bit(party);
        is_new
    }

    /// Returns the set without `party`.
    pub fn without_party(self, party: PartyId) -> Self {
        Self(self.0 & !Self::get_bit(party))
    }

    /// Returns whether `party` is in the set.
    pub fn contains(self, party: PartyId) -> bool {
        self.0 & Self::get_bit(party) != 0
    }

    /// Returns the number of parties.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns whether the set has no party.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates in ascending order.
    pub fn iter(self) -> impl Iterator<Item = PartyId> {
        let mut remaining = self.0;
        std::iter::from_fn(move || {
            let party = (remaining != 0).then(|| PartyId(remaining.trailing_zeros() as u8))?;
            remaining &= remaining - 1;
            Some(party)
        })
    }

    fn get_bit(party: PartyId) -> u128 {
        1u128.checked_shl(party.0.into()).unwrap_or(0)
    }
}

impl FromIterator<PartyId> for PartySet {
    fn from_iter<I: IntoIterator<Item = PartyId>>(parties: I) -> Self {
        Self(
            parties
                .into_iter()
                .fold(0, |bits, party| bits | Self::get_bit(party)),
        )
    }
}

impl std::ops::Sub for PartySet {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for PartySet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_name_set(formatter, self.iter())
    }
}

/// A BLAKE3 hash.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Debug,
    derive_more::Display,
)]
#[debug("{:016x}", self.to_prefix())]
#[display("{}", blake3::Hash::from(self.0))]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// Hashes `data`.
    pub fn from_bytes(data: &[u8]) -> Self {
        Self(blake3::hash(data).into())
    }

    /// Hashes the encoding of `value`, separated from other uses by `context`.
    pub fn from_value(context: &str, value: &impl Serialize) -> Self {
        Self(blake3::derive_key(context, &encode_value(value)))
    }

    /// Returns the first eight bytes as an integer.
    pub fn to_prefix(self) -> u64 {
        self.0[..8]
            .iter()
            .fold(0, |prefix, &byte| prefix << 8 | u64::from(byte))
    }
}

impl std::str::FromStr for Digest {
    type Err = blake3::HexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        blake3::Hash::from_hex(text).map(|hash| Self(hash.into()))
    }
}

/// Defines a type that is encoded and formatted as the [`Digest`] that it wraps.
macro_rules! define_digest {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[derive(derive_more::Debug, derive_more::Display)]
        #[debug("{_0:?}")]
        pub struct $name(pub Digest);

        impl $name {
            /// Returns the digest of the report with `index` in the set that `self` names.
            pub fn derive_report(self, index: Option<u8>) -> Self {
                let context = "quorate v1 report of a set";
                index.map_or(self, |index| Self(Digest::from_value(context, &(self, index))))
            }
        }
    };
}

define_digest! {
    /// The digest of a job's definition and occurrence. It is known before the job has a plan.
    JobDigest
}

define_digest! {
    /// The digest of a plan. It names one computation in messages, snapshots and certificates.
    PlanDigest
}

/// Encodes `value` with postcard.
pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("protocol types have sequences of known length")
}

/// Returns `prefix` followed by the encoding of `value`, in one allocation of the exact size.
pub fn append_encoding(prefix: &[u8], value: &impl Serialize) -> Vec<u8> {
    let size_flavor = postcard::ser_flavors::Size::default();
    let encoded =
        postcard::serialize_with_flavor(value, size_flavor).and_then(|size_bytes: usize| {
            let mut encoded = Vec::with_capacity(prefix.len() + size_bytes);
            encoded.extend_from_slice(prefix);
            postcard::to_io(value, encoded)
        });
    encoded.expect("protocol types have sequences of known length")
}
