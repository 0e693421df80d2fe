//! What replaces PRSS above 13 parties: segments of dealt randomness, inputs as explicit shares,
//! and the recovery of a missing share. `docs/design/dealing.md` describes the protocol.

mod recovery;
mod redundancy;
mod section;
mod segment;

pub use recovery::ShareRecovery;
pub use redundancy::deal_twice;
pub use section::Section;
pub(crate) use section::ShareParts;
pub use segment::{Demand, PartId, Segment, SegmentId, select_absent_parties};
