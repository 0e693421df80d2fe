//! A party's side of [`quorate_api::transfer`]: it assembles ranges and forwards bundles.

mod admission;
mod assembly;
mod context;
mod incoming;
mod pool;
mod receiver;
#[cfg(test)]
mod tests;
mod uplink_sample;

pub use self::admission::TransferLimits;
pub use self::assembly::Assembly;
pub use self::receiver::{Receiver, Upstream};
