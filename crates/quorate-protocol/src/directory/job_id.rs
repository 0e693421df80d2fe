//! The registers that belong to a job.

use quorate_agreement::register::{RegisterIndex, RegisterKey};
pub(crate) use quorate_api::job_id::JobId;

/// The first byte of the register group of every job.
pub(crate) const GROUP_PREFIX: &[u8] = b"j";
// The stored values of [`RegisterIndex::kind`].
const DEFINITION: u8 = 0;
const CLOSING: u8 = 1;
const SLOT: u8 = 2;
const RESTATEMENT: u8 = 3;
const AMENDMENT: u8 = 4;
const FOLLOW_UP: u8 = 5;
const PREPARATION: u8 = 64;
const END_TIME: u8 = 65;
const INHERITED_OUTCOME: u8 = 66;
const SUM: u8 = 67;
const OUTCOME: u8 = 128;
const DEALING: u8 = 129;

/// The registers from this index on belong to the engine.
pub(crate) const FIRST_ENGINE_INDEX: RegisterIndex = RegisterIndex::from_kind(OUTCOME);

/// One register of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum JobRegister {
    /// Decides the signed [`super::Definition`]. A series has its first one here.
    Definition,
    /// Decides the [`super::Closing`].
    Closing,
    /// Decides the value at `position` in the input slot of `bank`.
    Slot { bank: usize, position: u32 },
    /// Decides the [`quorate_engine::preparation::Claim`] of `attempt`, after the occurrence's own amendments.
    Preparation {
        compiler_version: u32,
        amendment_count: u32,
        attempt: u32,
    },
    /// Decides the amendment at `position` in the chain of an occurrence, or the end of that chain.
    Amendment { position: u32 },
    /// Decides the ID of one of the jobs that may restate an occurrence.
    Restatement { position: u32 },
    /// Decides an entry in the budget of the follow-ups of a single job or a series.
    FollowUp { position: u32 },
    /// Decides when the job ended.
    EndTime,
    /// Decides how the job has ended in the previous roster epoch.
    InheritedOutcome,
    /// Decides a sharing of a sum of coded inputs whose ID starts with these words.
    Sum { id_prefix: [u32; 2], position: u32 },
    /// Decides whether the job has finished or failed.
    Outcome,
    /// Decides the engine's dealing register `index`, after the occurrence's own amendments.
    Dealing {
        compiler_version: u32,
        amendment_count: u32,
        index: u32,
    },
}

/// Maps a job to its register group and keys.
pub(crate) trait JobRegisters: Sized {
    fn to_group(&self) -> Vec<u8>;
    fn from_group(group: &[u8]) -> Option<Self>;
    fn to_register_key(&self, register: JobRegister) -> RegisterKey;
}

impl JobRegisters for JobId {
    fn to_group(&self) -> Vec<u8> {
        [GROUP_PREFIX, self.to_string().as_bytes()].concat()
    }

    fn from_group(group: &[u8]) -> Option<Self> {
        let text = str::from_utf8(group.strip_prefix(GROUP_PREFIX)?).ok()?;
        Self::try_from(text.to_owned()).ok()
    }

    fn to_register_key(&self, register: JobRegister) -> RegisterKey {
        RegisterKey::new(&self.to_group(), register.to_index())
    }
}

impl JobRegister {
    /// Returns whether a plan depends on the register with `index`.
    pub(crate) fn is_plan_index(index: RegisterIndex) -> bool {
        index.kind < PREPARATION
    }

    pub(crate) fn to_index(self) -> RegisterIndex {
        let (kind, fields) = match self {
            Self::Definition => (DEFINITION, [0; 3]),
            Self::Closing => (CLOSING, [0; 3]),
            Self::Slot { bank, position } => (SLOT, [position, bank as u32, 0]),
            Self::Restatement { position } => (RESTATEMENT, [position, 0, 0]),
            Self::FollowUp { position } => (FOLLOW_UP, [position, 0, 0]),
            Self::Amendment { position } => (AMENDMENT, [position, 0, 0]),
            Self::Preparation {
                compiler_version,
                amendment_count,
                attempt,
            } => (PREPARATION, [amendment_count, attempt, compiler_version]),
            Self::EndTime => (END_TIME, [0; 3]),
            Self::InheritedOutcome => (INHERITED_OUTCOME, [0; 3]),
            Self::Sum {
                id_prefix: [first, second],
                position,
            } => (SUM, [first, second, position]),
            Self::Outcome => (OUTCOME, [0; 3]),
            Self::Dealing {
                compiler_version,
                amendment_count,
                index,
            } => (DEALING, [amendment_count, index, compiler_version]),
        };
        RegisterIndex { kind, fields }
    }

    /// Like [`Self::from_index`], but `None` for the claims of a compiler other than `own_version`, whose
    /// values this party cannot decode.
    pub(crate) fn from_own_index(index: RegisterIndex, own_version: u32) -> Option<Self> {
        Self::from_index(index).filter(|register| match *register {
            Self::Preparation {
                compiler_version, ..
            }
            | Self::Dealing {
                compiler_version, ..
            } => compiler_version == own_version,
            _ => true,
        })
    }

    /// Inverts [`Self::to_index`]. No two indices name one register.
    pub(crate) fn from_index(index: RegisterIndex) -> Option<Self> {
        Some(match (index.kind, index.fields) {
            (DEFINITION, [0, 0, 0]) => Self::Definition,
            (CLOSING, [0, 0, 0]) => Self::Closing,
            (SLOT, [position, bank, 0]) => Self::Slot {
                bank: bank as usize,
                position,
            },
            (RESTATEMENT, [position, 0, 0]) => Self::Restatement { position },
            (FOLLOW_UP, [position, 0, 0]) => Self::FollowUp { position },
            (AMENDMENT, [position, 0, 0]) => Self::Amendment { position },
            (PREPARATION, [amendment_count, attempt, compiler_version]) => Self::Preparation {
                compiler_version,
                amendment_count,
                attempt,
            },
            (END_TIME, [0, 0, 0]) => Self::EndTime,
            (INHERITED_OUTCOME, [0, 0, 0]) => Self::InheritedOutcome,
            (SUM, [first, second, position]) => Self::Sum {
                id_prefix: [first, second],
                position,
            },
            (OUTCOME, [0, 0, 0]) => Self::Outcome,
            (DEALING, [amendment_count, index, compiler_version]) => Self::Dealing {
                compiler_version,
                amendment_count,
                index,
            },
            _ => return None,
        })
    }
}
