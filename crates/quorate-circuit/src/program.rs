//! Programs: what a job computes, as a deterministic sequence of stages.

use bytes::Bytes;
use quorate_math::{MAX_PARTY_COUNT, MAX_PRSS_PARTY_COUNT, SharingParameters};
use serde::{Deserialize, Serialize};

use crate::custom::CustomProgram;
use crate::report::{self, ReportParameters};
use crate::stage::{Stage, Step};

/// What a job computes.
///
/// The variant index is the version of the serialized form. A change to a variant's fields, input
/// layout or stages takes a new variant, because all parties must build identical stages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Program {
    /// The concentration report.
    Report(ReportParameters),
    /// A user's own program.
    Custom(CustomProgram),
}

/// The facts of a plan that the stages depend on. Banks are zero-based indices.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProgramContext {
    /// The largest number of colluding parties.
    pub threshold: usize,
    /// Whether the randomness is dealt, so that the parties have no PRSS keys.
    pub is_dealt: bool,
    /// The banks whose inputs are in the plan, in ascending order.
    pub included_banks: Vec<usize>,
    /// The included banks whose inputs no other plan uses, in ascending order. Only these banks
    /// supply permutations.
    pub fresh_banks: Vec<usize>,
    /// Which part of the program runs.
    pub phase: Phase,
}

/// A part of a program. Only one with a [`Program::estimate_preparation_bytes`] has parts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Phase {
    /// The whole program.
    Whole,
    /// The work that the included banks' inputs allow before one more input arrives. Its result has
    /// no view.
    Preparation,
    /// The rest, after the preparation with these included banks, which must be the fresh banks.
    /// The first stage starts with the variables of the preparation's result.
    Remainder(Vec<usize>),
}

impl ProgramContext {
    /// Returns the context of a plan that includes `banks`, none of them with a carried input. The
    /// randomness is dealt only if PRSS does not support that many parties.
    pub fn with_fresh_banks(threshold: usize, banks: impl IntoIterator<Item = usize>) -> Self {
        let banks = Vec::from_iter(banks);
        Self {
            threshold,
            is_dealt: banks.iter().any(|&bank| bank >= MAX_PRSS_PARTY_COUNT),
            included_banks: banks.clone(),
            fresh_banks: banks,
            phase: Phase::Whole,
        }
    }

    /// Checks the number and the order of the banks.
    pub(crate) fn validate_banks(&self) -> Result<(), ProgramError> {
        let Self {
            included_banks,
            fresh_banks,
            ..
        } = self;
        let is_ascending = |banks: &[usize]| banks.is_sorted_by(|left, right| left < right);
        if included_banks.is_empty()
            || included_banks.len() > MAX_PARTY_COUNT
            || !is_ascending(included_banks)
            || !is_ascending(fresh_banks)
            || !fresh_banks.iter().all(|bank| included_banks.contains(bank))
        {
            return Err(ProgramError::InvalidContext(format!(
                "included_banks is {included_banks:?} and fresh_banks is {fresh_banks:?}, expected \
                 1 to {MAX_PARTY_COUNT} banks and a subset of them, in ascending order"
            )));
        }
        Ok(())
    }
}

/// The element type of an input part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputKind {
    /// Bits, shared in GF(2^8). Bit `i` is bit `i % 8` of byte `i / 8`.
    Bits,
    /// Integers modulo 2^61-1, in eight little-endian bytes each.
    Integers,
}

/// The shape of one part of a bank's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputPart {
    /// The element type.
    pub kind: InputKind,
    /// Number of bits or integers.
    pub length: usize,
    /// Whether the part holds only randomness that the bank drew. Such a part is hidden only from
    /// the coalitions that rely on it, which takes fewer PRSS keys: see
    /// [`quorate_math::PrssKeys::select_bank_keys`].
    pub is_bank_randomness: bool,
}

impl InputPart {
    /// Returns the size of the packed part.
    pub fn get_size_bytes(&self) -> usize {
        match self.kind {
            InputKind::Bits => self.length.div_ceil(8),
            InputKind::Integers => self.length * 8,
        }
    }
}

/// The communication of a program.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CostEstimate {
    /// Number of rounds of all stages.
    pub round_count: usize,
    /// Size of all opened values. A party sends a multiple of this, which depends on the wire form.
    pub opened_bytes: u64,
}

impl CostEstimate {
    /// Adds the exact cost of `stage`.
    pub fn add_stage(&mut self, stage: &Stage) {
        let rounds = 0..stage.get_round_count();
        self.round_count += rounds.len();
        self.opened_bytes += rounds
            .map(|round| stage.get_round_size_bytes(round) as u64)
            .sum::<u64>();
    }
}

/// Why a program, an input or an output is unusable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProgramError {
    /// A parameter of the program is outside its limits.
    #[error("invalid program: {0}")]
    InvalidParameters(String),
    /// An operation of a user's program is malformed, could overflow or exceeds a limit.
    #[error("invalid program: operation {index} ({name}): {cause}")]
    InvalidOperation {
        /// Zero-based index of the operation.
        index: usize,
        /// The kind of operation.
        name: &'static str,
        /// What is wrong.
        cause: String,
    },
    /// The banks of the plan cannot run the program.
    #[error("invalid plan: {0}")]
    InvalidContext(String),
    /// A bank's values do not fit the program.
    #[error("invalid input: {0}")]
    InvalidInput(String),
    /// The revealed output of a stage cannot be the result of a correct computation.
    #[error("the revealed output of stage {stage_index} is inconsistent")]
    InconsistentReveal {
        /// Zero-based index of the stage.
        stage_index: usize,
    },
    /// A released view cannot be the result of a correct computation.
    #[error("the released result is malformed")]
    MalformedOutput,
}

impl Program {
    /// Checks the parameters against the limits.
    pub fn validate_parameters(&self) -> Result<(), ProgramError> {
        match self {
            Self::Report(parameters) => parameters.validate_limits(),
            Self::Custom(_) => Ok(()),
        }
    }

    /// Returns the parts of the input of `bank`. The program must have passed [`Self::validate_parameters`].
    pub fn get_input_layout(&self, bank: usize) -> Vec<InputPart> {
        match self {
            Self::Report(parameters) => parameters.get_input_layout(),
            Self::Custom(program) => program.get_input_layout(bank),
        }
    }

    /// Returns about the size of the result of the program's preparation, if it has one.
    pub fn estimate_preparation_bytes(&self, cluster: SharingParameters) -> Option<usize> {
        match self {
            Self::Report(parameters) if !cluster.is_dealt => {
                parameters.estimate_preparation_bytes(cluster.threshold, cluster.party_count)
            }
            Self::Report(_) | Self::Custom(_) => None,
        }
    }

    /// Builds the step that follows the stages whose public outputs are `revealed`.
    ///
    /// The result depends only on the arguments. Arbitrary bytes in `revealed` give a step or an
    /// error, and the number of stages is bounded.
    pub fn build_step(
        &self,
        context: &ProgramContext,
        revealed: &[Bytes],
    ) -> Result<Step, ProgramError> {
        self.validate_parameters()?;
        match self {
            Self::Report(parameters) => report::build_step(parameters, context, revealed),
            Self::Custom(program) => Ok(program
                .get_plan(context)?
                .build_step(context, revealed.len())),
        }
    }

    /// Returns the public outputs of the stages in a typical run, up to the last one that reveals
    /// anything. The program must have passed [`Self::validate_parameters`].
    pub fn estimate_reveals(&self, context: &ProgramContext) -> Vec<Bytes> {
        match self {
            Self::Report(parameters) if parameters.algorithm == report::TopKAlgorithm::Shuffle => {
                report::estimate_reveals(parameters, context)
            }
            Self::Report(_) | Self::Custom(_) => Vec::new(),
        }
    }

    /// Returns the typical cost of one run. It takes as long as building all stages of that run.
    pub fn estimate_cost(&self, context: &ProgramContext) -> Result<CostEstimate, ProgramError> {
        self.validate_parameters()?;
        match self {
            Self::Report(parameters) => report::estimate_cost(parameters, context),
            Self::Custom(program) => Ok(program.get_plan(context)?.compute_cost(context)),
        }
    }
}
