//! A party's side of [`quorate_api::transfer`]: it assembles ranges and forwards bundles.

mod admission;
mod assembly;
mod incoming;
mod receiver;
#[cfg(test)]
mod tests;

pub(crate) use self::admission::TransferLimits;
pub use self::assembly::Assembly;
pub(crate) use self::receiver::{Receiver, Upstream};
