//! Why an attempt stops.

/// An inconsistency that ends an attempt. Nothing is released.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AttemptError {
    /// Two parties opened different values before this layer.
    #[error("the parties' transcripts differ at layer {layer}")]
    TranscriptMismatch {
        /// The layer whose pieces or checkpoint differ.
        layer: u32,
    },
    /// The value that this party has opened or fetched does not match its tag.
    #[error("the value of layer {layer} does not match its tag")]
    WrongValue {
        /// The layer of the value.
        layer: u32,
    },
    /// The integrity check of a stage failed.
    #[error("the integrity check before layer {layer} failed: {cause}")]
    CheckFailed {
        /// The first layer after the stage.
        layer: u32,
        /// The part of the check that failed.
        cause: String,
    },
    /// The program cannot continue from the checkpoint.
    #[error("the program cannot be evaluated: {0}")]
    Evaluation(String),
    /// This party's dealt masks of a checkpoint contradict its certificate.
    #[error("the shares of a checkpoint do not match its certificate")]
    WrongMasks,
    /// The snapshot in memory has changed since it was certified.
    #[error("the snapshot in memory does not match its certificate")]
    CorruptedSnapshot,
    /// Fewer than 2t+1 responsive parties can get the dealt randomness of the attempt.
    #[error("too few parties have the dealt randomness")]
    RandomnessLost,
    /// Too few parties hold an input that the job still needs.
    #[error("an input is lost")]
    InputLost,
    /// Enough peers have started a later attempt.
    #[error("other parties stopped it, and their logs name the cause")]
    StoppedByPeer,
}

impl AttemptError {
    /// Returns whether this party is faulty itself, unless more than t others have such an error.
    pub(crate) fn is_own_fault(&self) -> bool {
        matches!(
            self,
            Self::TranscriptMismatch { .. } | Self::CorruptedSnapshot | Self::Evaluation(_)
        )
    }

    /// Returns whether any voter or the attempt's own randomness can have caused this.
    pub(crate) fn is_failed_check(&self) -> bool {
        matches!(self, Self::CheckFailed { .. } | Self::WrongMasks)
    }

    /// Wraps an error of the program or its evaluator.
    pub(crate) fn from_evaluation(error: impl std::fmt::Display) -> Self {
        Self::Evaluation(error.to_string())
    }
}
