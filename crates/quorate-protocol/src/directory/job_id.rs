//! The name of a job, and the registers that belong to it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::limits::MAX_JOB_NAME_BYTES;
use crate::register::RegisterKey;

/// The first byte of the register group of every job.
pub(super) const GROUP_PREFIX: &[u8] = b"j";
const DEFINITION_INDEX: u32 = 0;
const CLOSING_INDEX: u32 = 1;
const FIRST_SLOT_INDEX: u32 = 2;
const SLOTS_PER_POSITION: u32 = 128;
/// The plan is a function of the registers before this index.
pub(super) const FIRST_PREPARATION_INDEX: u32 = 1 << 30;
/// The registers from this index on belong to the engine.
pub(super) const FIRST_ENGINE_INDEX: u32 = 1 << 31;

/// Identifies a job or a series (`report`), or one occurrence of a series (`report@17`).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct JobId {
    name: String,
    occurrence: Option<u32>,
}

/// A string is not a job ID.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "job ID {0:?} is invalid: expected 1 to {MAX_JOB_NAME_BYTES} characters of A-Z, a-z, 0-9, \
     '-', '_', '.' and ':', optionally followed by '@' and an occurrence number from 1"
)]
pub struct JobIdError(String);

/// One register of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum JobRegister {
    /// Decides the signed [`super::Definition`]. An occurrence uses that of its series.
    Definition,
    /// Decides the [`super::Closing`].
    Closing,
    /// Decides the value at `position` in the input slot of `bank`.
    Slot { bank: usize, position: u32 },
    /// Decides the [`crate::preparation::Claim`] of `attempt`.
    Preparation { attempt: u32 },
}

impl JobId {
    /// Returns the one-based number of the occurrence, if the ID names one.
    pub fn get_occurrence(&self) -> Option<u32> {
        self.occurrence
    }

    /// Returns the ID with the same name and another `occurrence`.
    pub fn with_occurrence(&self, occurrence: Option<u32>) -> Self {
        Self {
            name: self.name.clone(),
            occurrence,
        }
    }

    pub(super) fn get_predecessor(&self) -> Option<Self> {
        let occurrence = self.occurrence.filter(|&occurrence| occurrence > 1)?;
        Some(self.with_occurrence(Some(occurrence - 1)))
    }

    pub(super) fn get_successor(&self) -> Option<Self> {
        Some(self.with_occurrence(Some(self.occurrence?.checked_add(1)?)))
    }

    pub(super) fn to_group(&self) -> Vec<u8> {
        [GROUP_PREFIX, self.to_string().as_bytes()].concat()
    }

    pub(super) fn from_group(group: &[u8]) -> Option<Self> {
        let text = str::from_utf8(group.strip_prefix(GROUP_PREFIX)?).ok()?;
        text.parse().ok()
    }

    pub(super) fn to_register_key(&self, register: JobRegister) -> RegisterKey {
        let index = match register {
            JobRegister::Definition => DEFINITION_INDEX,
            JobRegister::Closing => CLOSING_INDEX,
            JobRegister::Preparation { attempt } => FIRST_PREPARATION_INDEX + attempt,
            JobRegister::Slot { bank, position } => {
                FIRST_SLOT_INDEX + position * SLOTS_PER_POSITION + bank as u32
            }
        };
        RegisterKey::new(&self.to_group(), index)
    }
}

impl JobRegister {
    pub(super) fn from_index(index: u32) -> Self {
        match index {
            DEFINITION_INDEX => Self::Definition,
            CLOSING_INDEX => Self::Closing,
            FIRST_PREPARATION_INDEX.. => Self::Preparation {
                attempt: index - FIRST_PREPARATION_INDEX,
            },
            _ => Self::Slot {
                bank: ((index - FIRST_SLOT_INDEX) % SLOTS_PER_POSITION) as usize,
                position: (index - FIRST_SLOT_INDEX) / SLOTS_PER_POSITION,
            },
        }
    }
}

impl FromStr for JobId {
    type Err = JobIdError;

    fn from_str(text: &str) -> Result<Self, JobIdError> {
        let build_error = || JobIdError(text.chars().take(2 * MAX_JOB_NAME_BYTES).collect());
        let (name, occurrence) = match text.split_once('@') {
            Some((name, number)) => (name, Some(number.parse().map_err(|_| build_error())?)),
            None => (text, None),
        };
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte);
        let is_valid = (1..=MAX_JOB_NAME_BYTES).contains(&name.len())
            && name.bytes().all(is_allowed)
            && occurrence != Some(0);
        let name = name.to_owned();
        (is_valid.then_some(Self { name, occurrence })).ok_or_else(build_error)
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.occurrence {
            Some(occurrence) => write!(formatter, "{}@{occurrence}", self.name),
            None => formatter.write_str(&self.name),
        }
    }
}

impl TryFrom<String> for JobId {
    type Error = JobIdError;
    fn try_from(text: String) -> Result<Self, JobIdError> {
        text.parse()
    }
}

impl From<JobId> for String {
    fn from(id: JobId) -> Self {
        id.to_string()
    }
}
