//! Bounds the disk space that one bank's uploads for one job take.

use std::collections::BTreeSet;

use quorate_api::limits::{MAX_UPLOADED_BYTES, MIN_CHARGED_UPLOAD_BYTES};
use quorate_types::ids::Digest;

/// Counts only what was stored, and each bundle once, so failed and repeated uploads use none of it.
#[derive(Clone, Default)]
pub(super) struct UploadQuota {
    headers: BTreeSet<Digest>,
    used_bytes: u64,
}

impl UploadQuota {
    pub(super) fn allows_bundle(&self, header: Digest) -> bool {
        self.used_bytes < MAX_UPLOADED_BYTES || self.headers.contains(&header)
    }

    pub(super) fn record_bundle(&mut self, header: Digest, size_bytes: u64) {
        if self.headers.insert(header) {
            self.used_bytes += size_bytes.max(MIN_CHARGED_UPLOAD_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_distinct_bundles_use_up_the_quota() {
        let [first, second, third] = [1, 2, 3].map(|byte| Digest([byte; 32]));
        let mut quota = UploadQuota::default();
        (0..3).for_each(|_| quota.record_bundle(first, MAX_UPLOADED_BYTES - 1));
        assert!(quota.allows_bundle(second));
        quota.record_bundle(second, 0);
        assert!(quota.allows_bundle(first) && !quota.allows_bundle(third));
    }
}
