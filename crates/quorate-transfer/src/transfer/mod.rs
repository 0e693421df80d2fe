//! A party's side of [`quorate_api::transfer`]: it grants and assembles ranges, and forwards uploads.

mod assembly;
mod context;
mod grants;
mod incoming;
mod ledger;
mod limits;
mod receiver;
#[cfg(test)]
mod tests;

pub use self::assembly::Assembly;
pub use self::incoming::Upstream;
pub use self::limits::TransferLimits;
pub use self::receiver::{Receiver, Task};
