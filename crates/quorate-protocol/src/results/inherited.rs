//! The results of earlier roster epochs, which the parties get by resharing.
//!
//! A party reshares a result while no sharing of it has t+1 responsive holders. Its file is *provisional*, and counts
//! as missing, until the [`LockRules`] confirm it.

use quorate_component::peers::timeouts::ANNOUNCEMENT_LIFETIME;
use quorate_transfer::content::Urgency;
use quorate_types::ids::{PlanDigest, encode_value};
use quorate_types::time::Timestamp;

use super::files::ResultFiles;
use super::lock_rules::LockRules;
use super::message::ResultOutput;
use super::shares::{DerivedViews, OutputShares, Owner, RunSummary, Sharing, TAG_BYTES};
use super::window::ActiveResult;
use super::{ResultEvent, Results};
use crate::context::Context;
use crate::resharing::{OldShare, ResharedVector};

impl ActiveResult {
    /// Returns whether a party that can recover nothing, and whose file has the sharing `own`, reshares the result.
    pub(super) fn needs_resharing(
        &self,
        context: &Context,
        threshold: usize,
        own: Option<&Sharing>,
    ) -> bool {
        let is_recoverable = own.is_some_and(|own| {
            (self.survey.find_file_holders(own) & context.responsive_peers).len() >= threshold
        });
        // The delay only saves a needless resharing, which could leave the parties with locks of different sharings.
        let has_surveyed = self.survey.count_answers() >= 2 * threshold
            && (own.is_none() || context.now - self.progressed_at > ANNOUNCEMENT_LIFETIME);
        !is_recoverable && (self.is_resharing || has_surveyed)
    }

    /// Returns whether shares of `sharing` may become the file of `plan` before the previous epoch has retired.
    pub(super) fn may_replace_file(
        &self,
        rules: LockRules,
        (files, plan): (&ResultFiles, PlanDigest),
        sharing: &Sharing,
    ) -> bool {
        let lock_count = self.survey.count_locks(sharing);
        !files.is_locked(plan)
            || (!files.is_confirmed(plan) && lock_count >= rules.replacing_lock_count)
    }

    /// Locks the provisional file of `plan` once its sharing `own` can be confirmed, and returns whether it is.
    pub(super) fn advance_lock(
        &self,
        context: &mut Context,
        rules: LockRules,
        (files, plan): (&mut ResultFiles, PlanDigest),
        own: &Sharing,
    ) -> bool {
        if 1 + self.survey.count_stable_files(own) >= rules.confirming_lock_count {
            files.lock_file(context, plan);
        }
        files.is_durably_locked(plan)
            && 1 + self.survey.count_locks(own) >= rules.confirming_lock_count
    }
}

impl Results {
    /// Sets whether the previous epoch still has its shares.
    pub(crate) fn set_predecessor(&mut self, has_predecessor: bool) {
        self.has_predecessor = has_predecessor;
    }

    pub(super) fn is_inherited(&self, plan: PlanDigest) -> bool {
        (self.queue.get_result(plan)).is_some_and(|result| result.requirement.is_inherited)
    }

    /// Returns a function that verifies this party's stored shares of `plan`, once their file has been read.
    pub(crate) fn load_old_share(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        urgency: Urgency,
    ) -> Option<impl Fn() -> Option<OldShare> + Send + use<>> {
        let owner = self.owner;
        let OutputShares { record, data } =
            (self
                .files
                .load_shares(context, plan, urgency.to_priority())?)
            .clone();
        Some(move || {
            let (sharing, run) = (&record.sharing, &record.run);
            OutputShares::from_tagged_data(owner, sharing.clone(), run.clone(), data.clone())?;
            Some(OldShare {
                coded: None,
                field: sharing.format.get_field(),
                descriptor: encode_value(sharing).into(),
                annotation: encode_value(run).into(),
                data: data.slice(..data.len() - TAG_BYTES),
            })
        })
    }

    /// Returns the results to reshare now. One that `is_progressing` stays in the window.
    pub(crate) fn list_reshared_results(
        &mut self,
        now: Timestamp,
        is_progressing: impl Fn(PlanDigest) -> bool,
    ) -> Vec<(PlanDigest, Urgency)> {
        let mut results = Vec::new();
        for (&plan, active) in (self.window.iter_mut()).filter(|(_, active)| active.is_resharing) {
            if is_progressing(plan) {
                active.progressed_at = now;
            }
            results.push((plan, active.get_urgency()));
        }
        results
    }

    /// Works on the result of `plan` if it is unsettled, because a peer needs 2t+1 parties to reshare it.
    pub(crate) fn join_resharing(&mut self, now: Timestamp, plan: PlanDigest) {
        if self.is_inherited(plan) {
            self.activate_result(now, plan);
        }
    }

    /// Records that the previous epoch has lost the result of `plan`.
    pub(crate) fn record_predecessor_denial(&mut self, plan: PlanDigest) {
        if let Some(active) = self.window.get_mut(&plan) {
            active.is_denied = true;
        }
    }

    /// Adds the tag to the reshared `vector`, and then stores it.
    pub(crate) fn add_reshared_vector(
        &self,
        context: &mut Context,
        plan: PlanDigest,
        vector: ResharedVector,
    ) -> Option<()> {
        let (urgency, owner) = (self.window.get(&plan)?.get_urgency(), self.owner);
        context.outbox.spawn_task(urgency.to_priority(), move || {
            // No peer checks this tag, which would be valid for a corrupted copy too.
            let [first, second] = [(); 2].map(|()| build_shares(owner, &vector));
            let shares =
                (first.zip(second)).filter(|(first, second)| first.record == second.record);
            ResultOutput::Reshared(plan, shares.map(|(first, _)| first))
        });
        Some(())
    }

    /// Applies [`ResultOutput::Reshared`]. A party that has stopped resharing keeps its file.
    pub(super) fn store_reshared_shares(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        shares: Option<OutputShares>,
    ) -> Option<()> {
        let has_file = self.files.is_stored(plan) || self.files.is_writing(plan);
        (self.window.get(&plan)?.is_resharing || !has_file).then_some(())?;
        self.events.push_back(ResultEvent::SharesChanged(plan));
        self.store_shares(context, plan, shares)
    }
}

fn build_shares(owner: Owner, vector: &ResharedVector) -> Option<OutputShares> {
    let sharing: Sharing = postcard::from_bytes(&vector.descriptor).ok()?;
    let share = vector.assemble_share()?;
    let mut remaining = &share[..];
    let views = (sharing.view_sizes_bytes.iter())
        .map(|&size_bytes| Some(remaining.split_off(..size_bytes)?.to_vec().into()))
        .collect::<Option<_>>()?;
    let views = DerivedViews {
        snapshot: vector.id,
        compiler_version: sharing.compiler_version,
        layer_count: sharing.layer_count,
        format: sharing.format,
        views,
        run: select_run(vector),
    };
    Some(OutputShares::new(owner, views))
}

/// Returns the dealers' summary with the median end time. A dealer that has recovered its shares knows none.
fn select_run(vector: &ResharedVector) -> RunSummary {
    let runs = (vector.annotations.iter()).filter_map(|data| postcard::from_bytes(data).ok());
    let mut runs: Vec<RunSummary> = runs.collect();
    runs.sort_by_key(|run| std::cmp::Reverse(run.finished_at));
    let known_count = runs.partition_point(|run| run.finished_at.is_some());
    runs.into_iter().nth(known_count / 2).unwrap_or_default()
}
