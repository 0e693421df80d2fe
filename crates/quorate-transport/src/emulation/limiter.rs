//! Bandwidth caps that hold across processes.
//!
//! Each cap is one atomic in a memory-mapped file: the time until which its capacity is reserved.
//! There is no lock, so a frozen process blocks nobody.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use quorate_types::roster::MAX_MEMBER_COUNT;
use rustix::time::{ClockId, clock_gettime};
use vm_memory::{FileOffset, MmapRegion, VolatileMemory};

/// A reservation further ahead than this was made before a reboot.
const MAX_BACKLOG_NS: u64 = 30_000_000_000;
/// Only links between parties get a cap of their own, and this exceeds the number of parties.
const LINK_ID_MODULUS: usize = 128;

/// Returns the monotonic time, which is the same in all processes of a machine.
pub(super) fn get_clock_ns() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// The file has the clocks of each member's sent and received traffic, then those of single links. Its layout
/// does not depend on the roster: IDs count modulo [`MAX_MEMBER_COUNT`] and [`LINK_ID_MODULUS`].
pub(super) struct Limiter {
    region: MmapRegion,
}

impl Limiter {
    pub(super) fn open_file(path: &Path) -> io::Result<Self> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        let size_bytes = (2 * MAX_MEMBER_COUNT + LINK_ID_MODULUS.pow(2)) * size_of::<u64>();
        if file.metadata()?.len() < size_bytes as u64 {
            file.set_len(size_bytes as u64)?;
        }
        let region = MmapRegion::from_file(FileOffset::new(file, 0), size_bytes)
            .map_err(io::Error::other)?;
        Ok(Self { region })
    }

    /// Reserves `size_bytes` on the caps of the sender, the link and the receiver, and returns when the
    /// last of them has passed the data. The caps are independent, so a slow receiver takes only its
    /// own rate from the sender's cap.
    pub(super) fn reserve_bytes(
        &self,
        (from, to): (usize, usize),
        bandwidths_mbit: [Option<f64>; 3],
        size_bytes: usize,
        now_ns: u64,
    ) -> u64 {
        let clocks = [
            from % MAX_MEMBER_COUNT,
            2 * MAX_MEMBER_COUNT + from % LINK_ID_MODULUS * LINK_ID_MODULUS + to % LINK_ID_MODULUS,
            MAX_MEMBER_COUNT + to % MAX_MEMBER_COUNT,
        ];
        let mut departure_ns = now_ns;
        for (index, bandwidth_mbit) in clocks.into_iter().zip(bandwidths_mbit) {
            let Some(bandwidth_mbit) = bandwidth_mbit else {
                continue;
            };
            let duration_ns = compute_transmission_ns(size_bytes, bandwidth_mbit);
            let advance_clock = |reserved_ns: u64| {
                let is_backlogged = (now_ns..now_ns + MAX_BACKLOG_NS).contains(&reserved_ns);
                duration_ns + if is_backlogged { reserved_ns } else { now_ns }
            };
            let offset = index * size_of::<u64>();
            let clock: &AtomicU64 = self
                .region
                .get_atomic_ref(offset)
                .expect("the offset is in the file");
            let previous_ns = clock.update(Ordering::Relaxed, Ordering::Relaxed, advance_clock);
            departure_ns = departure_ns.max(advance_clock(previous_ns));
        }
        departure_ns
    }
}

/// Returns the time that `size_bytes` take at `bandwidth_mbit`.
pub(super) fn compute_transmission_ns(size_bytes: usize, bandwidth_mbit: f64) -> u64 {
    (size_bytes as f64 * 8e3 / bandwidth_mbit) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mappings_share_caps_and_a_slow_receiver_delays_only_its_own_link() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("links.clocks");
        let [first, second] = [(); 2].map(|()| Limiter::open_file(&path).unwrap());
        let (fast, slow) = (
            [Some(1000.0), None, Some(1000.0)],
            [Some(1000.0), None, Some(10.0)],
        );
        assert_eq!(first.reserve_bytes((0, 1), slow, 1250, 0), 1_000_000);
        assert_eq!(second.reserve_bytes((0, 2), fast, 1250, 0), 20_000);
        assert_eq!(second.reserve_bytes((2, 1), slow, 1250, 0), 2_000_000);
    }
}
