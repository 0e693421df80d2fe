//! Moves a bank's bundle to the parties, in resumable ranges that their receivers grant.
//!
//! A client hands its *upload* to one *gateway*, which splits it into a *copy* for each party. A gateway on a slow
//! link passes the upload of its own bank to a *relay*, which takes over that role. Clients and parties all send with a
//! [`Sender`]. Receipts are signed, so a faulty gateway or relay can only cost time. `docs/design/uploads.md` has the rules.

mod bundle_data;
mod link;
mod message;
mod outgoing;
mod packing;
mod rank;
mod sender;
mod stream;
pub mod timeouts;

pub use self::bundle_data::BundleData;
pub use self::link::{MIN_RATE, PROBE_BYTES, Peers, SLOW_RATE};
pub use self::message::{
    ForwardingStatus, Message, Purpose, SignedRefusal, StorageOutcome, TransferId, TransferRange,
    TransferStatus,
};
pub use self::outgoing::Payloads;
pub use self::rank::Rank;
pub use self::sender::{Output, Sender};
