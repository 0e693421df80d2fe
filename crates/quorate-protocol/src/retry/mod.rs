//! When to repeat a request, how much to request at once, and who proposes first.

mod backoff;
mod chunks;
mod proposer_delay;
mod table;
mod window;

pub(crate) use self::backoff::{Backoff, DelayRange, RetryTimer};
pub(crate) use self::chunks::{CHUNK_BYTES, PartialData, count_chunks, get_byte_range};
pub(crate) use self::proposer_delay::ProposerDelay;
pub(crate) use self::table::RequestTable;
pub(crate) use self::window::{RequestStart, RequestWindow};
