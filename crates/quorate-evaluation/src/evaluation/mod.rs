//! One party's evaluation of a stage on shares. `docs/design/evaluation.md` describes it.
//!
//! Everything here is deterministic and runs inside compute tasks.

mod backend;
mod check;
mod checkpoint;
mod dealt;
mod evaluator;
mod label;
mod lanes;
mod mask_cache;
mod randomness;
mod value_check;

pub use check::{CheckError, CheckShare, verify_check, verify_packed_check};
pub use checkpoint::{Checkpoint, MaskedVariable};
pub use dealt::{MaskShares, SegmentLayout, StateShare};
pub use evaluator::{EvaluationError, StageEvaluator, WrongValue, compute_release};
pub use label::Label;
pub use mask_cache::PreparedMasks;
pub use randomness::JobRandomness;
pub use value_check::{TAG_BYTES, ValueCheck};
