//! Emulates latency, bandwidth caps and cuts below TLS, between processes on one machine.
//!
//! The sender reserves transmission time on clocks that all processes share, and writes each segment
//! at once with its arrival time. The receiver holds the segment until then. So data in flight arrives
//! even if its sender is frozen or killed.

mod limiter;
mod links;
mod network;
mod socket;
mod stream;

pub use links::{LinkChange, LinkSelection, Links, LinksError, PathConditions};
pub(crate) use network::EmulatedNetwork;
pub(crate) use stream::EmulatedStream;
