//! What replaces PRSS above 13 parties: segments of dealt randomness, inputs as explicit shares,
//! and the recovery of a missing share. `docs/dealing.md` describes the protocol.

mod recovery;
mod redundancy;
mod replacement;
mod section;
mod segment;
mod slow_dealers;

pub use recovery::ShareRecovery;
pub(crate) use redundancy::deal_twice;
pub(crate) use replacement::ReplacementTimer;
pub use section::Section;
pub(crate) use section::ShareParts;
pub use segment::{Demand, PartId, Segment, SegmentId};
pub(crate) use slow_dealers::{SlowDealerBackoff, SlowDealerTimer};
