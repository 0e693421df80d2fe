//! Bounds how long an announced copy holds back the repair of its input.

use std::collections::BTreeMap;

use quorate_api::transfer::timeouts::{EVIDENCE_LIFETIME, IDLE_LIFETIME};
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;

/// The first and the last time at which a copy was expected, by header.
#[derive(Default)]
pub(super) struct RepairDelays(BTreeMap<Digest, (Timestamp, Timestamp)>);

impl RepairDelays {
    /// Returns those of the expected `headers` whose repair may still wait.
    pub(super) fn select_headers(
        &mut self,
        now: Timestamp,
        headers: impl Iterator<Item = Digest>,
    ) -> Vec<Digest> {
        self.0.retain(|_, (_, time)| now - *time < IDLE_LIFETIME);
        let may_wait = |header: &Digest| {
            let times = self.0.entry(*header).or_insert((now, now));
            times.1 = now;
            now - times.0 < EVIDENCE_LIFETIME
        };
        headers.filter(may_wait).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_announcements_do_not_postpone_a_repair_again() {
        let mut delays = RepairDelays::default();
        let counts = [0, 1, 2, 7].map(|step| {
            let now = Timestamp(0) + EVIDENCE_LIFETIME * step * 3 / 4;
            delays
                .select_headers(now, std::iter::once(Digest([1; 32])))
                .len()
        });
        assert_eq!(counts, [1, 1, 0, 0]);
    }
}
