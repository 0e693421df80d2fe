//! The shares that all reports of a set read, so that only the first one derives them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use quorate_api::bundle::BundleError;
use quorate_api::input_shares::InputShares;
use quorate_api::job_id::JobId;
use quorate_types::ids::{Digest, PlanDigest};

/// The first task that needs the shares sets it.
pub(super) type SharesCell = Arc<OnceLock<Result<InputShares, BundleError>>>;

/// By set and input header: the shares, and the plans that have read them.
#[derive(Default)]
pub(super) struct SetInputs(BTreeMap<(JobId, Digest), (SharesCell, BTreeSet<PlanDigest>)>);

impl SetInputs {
    /// Returns the cell of the input with `header`. A `plan` that reads again is being retried, perhaps
    /// because the shares are corrupted, so it gets a new one.
    pub(super) fn acquire_cell(
        &mut self,
        set: JobId,
        header: Digest,
        plan: PlanDigest,
    ) -> SharesCell {
        let entry = self.0.entry((set, header)).or_default();
        if !entry.1.insert(plan) {
            *entry = (SharesCell::default(), [plan].into());
        }
        entry.0.clone()
    }

    /// Removes the inputs of all sets but those that `is_running` accepts.
    pub(super) fn retain_jobs(&mut self, is_running: impl Fn(&JobId) -> bool) {
        self.0.retain(|(id, _), _| is_running(id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_share_a_cell_until_one_is_retried() {
        let mut inputs = SetInputs::default();
        let [first, second, retry] = [1, 2, 1].map(|plan| {
            inputs.acquire_cell(
                "set".parse().unwrap(),
                Digest([0; 32]),
                PlanDigest(Digest([plan; 32])),
            )
        });
        assert!(Arc::ptr_eq(&first, &second) && !Arc::ptr_eq(&first, &retry));
    }
}
