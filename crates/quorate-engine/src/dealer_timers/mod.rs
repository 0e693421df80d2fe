//! When the dealers of a bundle or a segment are replaced.

mod replacement;
mod slow_dealers;
mod stopwatch;

pub(crate) use self::replacement::{ReplacementTimer, has_too_many_excluded};
pub(crate) use self::slow_dealers::{SlowDealerBackoff, SlowDealerTimer};
