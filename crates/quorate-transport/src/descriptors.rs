//! Connection limits that leave file descriptors for the storage.

use rustix::process::{Resource, getrlimit};

/// Returns the process's current limit of open files divided by `divisor`, and at least 1.
pub fn compute_descriptor_share(divisor: usize) -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (usize::try_from(limit).unwrap_or(usize::MAX) / divisor).max(1)
}
