//! A party's side of [`quorate_api::transfer`]: it assembles ranges and forwards bundles.

mod assembly;
mod incoming;
mod receiver;
#[cfg(test)]
mod tests;

pub use self::assembly::Assembly;
pub(crate) use self::receiver::{Receiver, Upstream};
