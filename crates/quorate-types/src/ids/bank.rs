//! Identifiers of banks, which supply inputs.

use std::fmt;

use quorate_math::MAX_BANK_COUNT;
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// The payload bits in one byte of a varint.
const DIGIT_BITS: usize = 7;
const CONTINUATION_BIT: u8 = 1 << DIGIT_BITS;
const MAX_DIGIT_COUNT: usize = MAX_BANK_COUNT.div_ceil(DIGIT_BITS);

/// Zero-based index of a supplier of inputs within one [`Roster`](crate::roster::Roster), which knows its
/// member, and whether that member runs a party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BankId(pub u16);

impl BankId {
    /// Returns the bank at `index` of a per-bank vector. An `index` above [`u16::MAX`] gives an ID
    /// that no roster has.
    pub fn from_index(index: usize) -> Self {
        Self(u16::try_from(index).unwrap_or(u16::MAX))
    }

    /// Returns the index for use in per-bank vectors.
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for BankId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        super::write_display_name(formatter, |names| &names.banks, self.to_index())
    }
}

/// A set of banks with IDs below [`MAX_BANK_COUNT`]. It allocates only for IDs from 112 on.
///
/// It is encoded as the LEB128 varint of the integer in which bit `i` stands for bank `i`.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct BankSet {
    /// That integer in base 128, least significant digit first. The last digit is not zero.
    digits: SmallVec<[u8; 16]>,
}

impl BankSet {
    /// Returns the set of the first `bank_count` banks.
    pub fn with_all(bank_count: usize) -> Self {
        Self::from_indices(0..bank_count)
    }

    /// Returns the set of the banks with these `indices`.
    pub fn from_indices(indices: impl IntoIterator<Item = usize>) -> Self {
        indices.into_iter().map(BankId::from_index).collect()
    }

    /// Adds `bank` if it is new and below [`MAX_BANK_COUNT`], and returns whether it was added.
    pub fn insert(&mut self, bank: BankId) -> bool {
        if bank.to_index() >= MAX_BANK_COUNT || self.contains(bank) {
            return false;
        }
        let (index, bit) = locate_bit(bank);
        if index >= self.digits.len() {
            self.digits.resize(index + 1, 0);
        }
        self.digits[index] |= bit;
        true
    }

    /// Returns the set without `bank`.
    pub fn without_bank(&self, bank: BankId) -> Self {
        self.iter().filter(|&other| other != bank).collect()
    }

    /// Returns whether `bank` is in the set.
    pub fn contains(&self, bank: BankId) -> bool {
        let (index, bit) = locate_bit(bank);
        self.digits.get(index).is_some_and(|digit| digit & bit != 0)
    }

    /// Returns the number of banks.
    pub fn len(&self) -> usize {
        self.digits
            .iter()
            .map(|digit| digit.count_ones() as usize)
            .sum()
    }

    /// Returns whether the set has no bank.
    pub fn is_empty(&self) -> bool {
        self.digits.is_empty()
    }

    /// Iterates over a copy of the set, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = BankId> + Clone + use<> {
        let banks = self.clone();
        (0..self.digits.len() * DIGIT_BITS)
            .map(BankId::from_index)
            .filter(move |&bank| banks.contains(bank))
    }
}

/// Returns the index of the digit of `bank`, and the mask of its bit.
fn locate_bit(bank: BankId) -> (usize, u8) {
    (
        bank.to_index() / DIGIT_BITS,
        1 << (bank.to_index() % DIGIT_BITS),
    )
}

impl FromIterator<BankId> for BankSet {
    fn from_iter<I: IntoIterator<Item = BankId>>(banks: I) -> Self {
        let mut set = Self::default();
        for bank in banks {
            set.insert(bank);
        }
        set
    }
}

impl std::ops::BitOr for &BankSet {
    type Output = BankSet;
    fn bitor(self, other: Self) -> BankSet {
        self.iter().chain(other.iter()).collect()
    }
}

impl std::ops::BitAnd for &BankSet {
    type Output = BankSet;
    fn bitand(self, other: Self) -> BankSet {
        let pairs = self.digits.iter().zip(&other.digits);
        let mut digits = SmallVec::from_iter(pairs.map(|(left, right)| left & right));
        while digits.last() == Some(&0) {
            digits.pop();
        }
        BankSet { digits }
    }
}

impl fmt::Debug for BankSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        super::write_name_set(formatter, self.iter())
    }
}

impl Serialize for BankSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (last, others) = self.digits.split_last().unwrap_or((&0, &[]));
        let mut tuple = serializer.serialize_tuple(others.len() + 1)?;
        for digit in others {
            tuple.serialize_element(&(digit | CONTINUATION_BIT))?;
        }
        tuple.serialize_element(last)?;
        tuple.end()
    }
}

impl<'de> Deserialize<'de> for BankSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_DIGIT_COUNT, VarintVisitor)
    }
}

struct VarintVisitor;

impl<'de> Visitor<'de> for VarintVisitor {
    type Value = BankSet;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "a minimal varint of at most {MAX_BANK_COUNT} bits"
        )
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<BankSet, A::Error> {
        let mut set = BankSet::default();
        while let Some(byte) = bytes.next_element::<u8>()? {
            if byte == 0 && set.is_empty() {
                return Ok(set);
            }
            set.digits.push(byte & !CONTINUATION_BIT);
            if byte & CONTINUATION_BIT == 0 {
                let first_index = (set.digits.len() - 1) * DIGIT_BITS;
                match byte.checked_ilog2() {
                    Some(bit) if first_index + (bit as usize) < MAX_BANK_COUNT => return Ok(set),
                    _ => break,
                }
            }
        }
        Err(A::Error::invalid_length(set.digits.len(), &self))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::ids::encode_value;

    #[test]
    fn a_set_of_banks_below_128_is_encoded_as_a_u128() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let samples = (0..128).map(|shift| random.random::<u128>() >> shift);
        for bits in samples.chain([0, 1, u128::MAX]) {
            let set = BankSet::from_indices((0..128).filter(|index| bits >> index & 1 == 1));
            let encoded = encode_value(&(bits, 7u8));
            assert_eq!(encode_value(&(&set, 7u8)), encoded);
            assert_eq!(postcard::from_bytes(&encoded), Ok((set, 7u8)));
        }
    }

    #[test]
    fn a_set_holds_every_bank_below_the_limit() {
        let mut all = BankSet::with_all(MAX_BANK_COUNT);
        assert!(!all.insert(BankId::from_index(MAX_BANK_COUNT)));
        assert_eq!(all.len(), MAX_BANK_COUNT);
        assert_eq!(postcard::from_bytes(&encode_value(&all)), Ok(all.clone()));
        let pair = BankSet::from_indices([3, 1499]);
        assert_eq!(Vec::from_iter(pair.iter()), [BankId(3), BankId(1499)]);
        assert_eq!(pair.without_bank(BankId(1499)), BankSet::from_indices([3]));
        assert_eq!(&pair & &BankSet::with_all(1499), BankSet::from_indices([3]));
        assert_eq!((&all & &pair, &all | &pair), (pair, all));
    }

    #[test]
    fn an_oversized_padded_or_truncated_varint_is_refused() {
        let oversized = [vec![0x80; MAX_DIGIT_COUNT - 1], vec![0x7f]].concat();
        for encoded in [oversized, vec![0xff; 1000], vec![0x81, 0], vec![0x81]] {
            assert!(postcard::from_bytes::<BankSet>(&encoded).is_err());
        }
    }
}
