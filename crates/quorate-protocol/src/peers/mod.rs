//! The failure detector: which peers respond, over which route, and how fast.
//!
//! Its findings affect progress, never safety.

mod clocks;
mod health;
mod latency;
mod queueing_delay;
mod report_order;
mod router;
pub(crate) mod timeouts;

pub(crate) use self::clocks::{ClockMonitor, ClockOffset, WallClock};
pub(crate) use self::health::PeerHealth;
pub(crate) use self::latency::{LatencyMatrix, LatencyRow};
pub(crate) use self::report_order::ReportOrder;
pub(crate) use self::router::{LinkReport, PeerView, Router};
