//! What replaces PRSS above 13 parties: segments of dealt randomness, inputs as explicit shares,
//! and the recovery of a missing share. `docs/dealing.md` describes the protocol.

mod input;
mod keys;
mod recovery;
mod section;
mod segment;

pub use input::{DealtBundle, DealtHeader, DealtPart};
pub use keys::PairwiseKeys;
pub use recovery::{HelperOrder, RecoveryRequests, ShareRecovery};
pub use section::{Section, ShareParts};
pub use segment::{Demand, Segment, SegmentId};
