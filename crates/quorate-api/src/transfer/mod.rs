//! Moves a bank's bundle to the parties, in resumable ranges.
//!
//! A [`Sender`] gives each party its own copy over a fast link, and one copy to a *forwarder* over a
//! slow one. Clients and parties both use it. A party's receiver assembles the ranges, forwards
//! the bundle if it is asked to, and returns the storage receipts the way the bundle came. Receipts
//! are signed, so a faulty forwarder can only cost time. `docs/jobs.md` describes the whole path.

mod bundle_data;
mod message;
mod outgoing;
mod packing;
mod route;
mod sender;
mod share_order;

pub use self::bundle_data::BundleData;
pub use self::message::{
    Message, PROBE_PADDING, RateSample, SignedRefusal, StorageOutcome, TransferId, TransferRange,
    TransferStatus,
};
pub use self::route::{IDLE_TIMEOUT as ROUTE_LIFETIME, Strategy};
pub use self::sender::{Output, Sender};
pub use self::share_order::compute_confirmation_timeout;
