//! The names of registers, and the limits on names and values.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The longest name of a group.
pub(crate) const MAX_GROUP_BYTES: usize = 256;

/// The longest value or tombstone. Every party sends a value to every other party twice.
pub(crate) const MAX_VALUE_BYTES: usize = 1 << 20;

/// The group `a/b` is a subgroup of `a`, and is deleted and archived with it.
const SUBGROUP_SEPARATOR: u8 = b'/';

/// The name of a register within its group. The owner of the group gives the numbers their meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RegisterIndex {
    /// What the register decides.
    pub kind: u8,
    /// Distinguishes the registers of one `kind`. Unused fields are 0.
    pub fields: [u32; 3],
}

impl RegisterIndex {
    /// The smallest index.
    pub const FIRST: Self = Self::from_kind(0);

    /// Returns the smallest index of `kind`.
    pub const fn from_kind(kind: u8) -> Self {
        Self {
            kind,
            fields: [0; 3],
        }
    }

    /// Returns the index of register `number` in a group whose registers are all of one kind.
    pub const fn from_number(number: u32) -> Self {
        Self {
            kind: 0,
            fields: [number, 0, 0],
        }
    }
}

/// Maps the integer that named a register within its group up to release 0.3.0 to its index.
pub type IndexMigration = fn(u32) -> RegisterIndex;

/// The name of a register. Keys are ordered by `group`, then by `index`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RegisterKey {
    /// The unit of deletion, usually one job.
    pub group: Bytes,
    /// The register within the group.
    pub index: RegisterIndex,
}

impl RegisterKey {
    /// Creates the key of register `index` in `group`.
    pub fn new(group: &[u8], index: RegisterIndex) -> Self {
        Self {
            group: Bytes::copy_from_slice(group),
            index,
        }
    }

    /// Returns the ranges of all keys in `group`, and of those in its subgroups.
    pub(super) fn list_group_ranges(group: &[u8]) -> [Range<Self>; 2] {
        let append_byte = |byte| Self::new(&[group, &[byte]].concat(), RegisterIndex::FIRST);
        [
            Self::new(group, RegisterIndex::FIRST)..append_byte(0),
            append_byte(SUBGROUP_SEPARATOR)..append_byte(SUBGROUP_SEPARATOR + 1),
        ]
    }

    pub(super) fn get_parent_group(&self) -> Option<Bytes> {
        let length = (self.group.iter()).position(|&byte| byte == SUBGROUP_SEPARATOR)?;
        Some(self.group.slice(..length))
    }
}

/// Why a proposal or a deletion was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The group has a tombstone or an archive entry.
    #[error("the register's group was deleted or archived")]
    Deleted,
    /// The group name exceeds [`MAX_GROUP_BYTES`].
    #[error("the group name has {0} bytes, and the limit is {MAX_GROUP_BYTES}")]
    GroupTooLong(usize),
    /// The value exceeds [`MAX_VALUE_BYTES`].
    #[error("the register value has {0} bytes, and the limit is {MAX_VALUE_BYTES}")]
    ValueTooLong(usize),
    /// The limit on undecided registers is reached. The caller may retry after a decision.
    #[error("{0} registers are undecided, which is the limit")]
    TooManyUndecided(usize),
    /// The limit on the stored values of one register is reached.
    #[error("the register has {0} receipts, which is the limit")]
    TooManyReceipts(usize),
}

/// Checks the lengths of `group` and `value`.
pub(super) fn check_lengths(group: &[u8], value: &[u8]) -> Result<(), ProposeError> {
    if group.len() > MAX_GROUP_BYTES {
        return Err(ProposeError::GroupTooLong(group.len()));
    }
    if value.len() > MAX_VALUE_BYTES {
        return Err(ProposeError::ValueTooLong(value.len()));
    }
    Ok(())
}
