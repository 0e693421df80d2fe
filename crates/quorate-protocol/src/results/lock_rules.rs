//! When a reshared result counts toward the retirement of the previous roster epoch.
//!
//! A party *locks* its provisional file durably, and *confirms* it once 2t+1 parties have locked that sharing. A locked
//! file yields only to a sharing that more than (n+t)/2 have locked, and a confirmed one to none. Reports may be arbitrarily
//! old, and may come from a disk that has since been lost. `docs/design/resharing.md` has the argument.

#[cfg(test)]
mod model;

/// The numbers of parties that must have reported a lock of one sharing.
#[derive(Clone, Copy, Debug)]
pub(super) struct LockRules {
    /// To confirm a file of that sharing.
    pub confirming_lock_count: usize,
    /// To replace a locked file of another sharing. With t lost disks, at most one sharing gets that many.
    pub replacing_lock_count: usize,
}

impl LockRules {
    pub(super) fn new(party_count: usize, threshold: usize) -> Self {
        Self {
            confirming_lock_count: 2 * threshold + 1,
            replacing_lock_count: (party_count + threshold) / 2 + 1,
        }
    }
}
