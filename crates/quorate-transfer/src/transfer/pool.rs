//! The memory for the bundles of the banks without a party.
//!
//! They can be too many for a share each, so they wait for one pool.

use quorate_types::time::Timestamp;

use super::admission::MAX_RESERVED_BYTES;
use super::incoming::Incoming;

/// What those banks have reserved: for the bundles that end at this party, and for those that it may forward.
/// The two have separate limits, so that forwarders never wait for each other.
#[derive(Default)]
pub(super) struct Pool {
    reserved_bytes: [u64; 2],
    /// What the stalled transfers hold. They are evicted, and delay no other.
    stalled_bytes: u64,
}

impl Pool {
    /// Counts the reservations of `transfers`. A slow one would hold the pool for minutes, while its bytes hardly
    /// arrive. So the slow ones have [`MAX_RESERVED_BYTES`] of their own, and only further ones count.
    pub(super) fn from_transfers<'a>(
        now: Timestamp,
        transfers: impl Iterator<Item = &'a Incoming>,
    ) -> Self {
        let mut pool = Self::default();
        let mut slow_bytes = 0;
        for transfer in transfers {
            if transfer.is_slow(now) && slow_bytes < MAX_RESERVED_BYTES {
                slow_bytes += transfer.get_reserved_bytes(now);
                continue;
            }
            *match transfer.is_active(now) || transfer.is_unwritten() {
                true => &mut pool.reserved_bytes[usize::from(transfer.may_forward())],
                false => &mut pool.stalled_bytes,
            } += transfer.get_reserved_bytes(now);
        }
        pool
    }

    /// Reserves the rest of `transfer` and returns true, unless its kind has reached `limit_bytes`. So a bundle of any size gets its turn.
    pub(super) fn reserve_memory(&mut self, transfer: &Incoming, limit_bytes: u64) -> bool {
        let reserved_bytes = &mut self.reserved_bytes[usize::from(transfer.may_forward())];
        let has_memory = *reserved_bytes < limit_bytes;
        *reserved_bytes += u64::from(has_memory) * transfer.get_missing_bytes();
        has_memory
    }

    pub(super) fn needs_reclaiming(&self, limit_bytes: u64) -> bool {
        self.reserved_bytes
            .iter()
            .chain([&self.stalled_bytes])
            .any(|&size_bytes| size_bytes >= limit_bytes)
    }
}
