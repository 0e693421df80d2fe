//! The steps that settle a result, for a bounded number of results at a time.

use std::cmp::Reverse;

use bytes::Bytes;
use itertools::Itertools;
use quorate_evaluation::dealing::ShareRecovery;
use quorate_types::ids::{Digest, PartyId, PartySet, PlanDigest};
use quorate_types::time::Timestamp;

use super::message::{PartId, ResultMessage, ResultOutput};
use super::recovery::Target;
use super::shares::{OutputShares, RunSummary, Sharing};
use super::survey::Survey;
use super::{ResultEvent, Results};
use crate::context::Context;
use quorate_component::action::CLIENT_PRIORITY;
use quorate_component::peers::timeouts::{
    ARCHIVE_FETCH_TIMEOUT, INPUT_RETRY_DELAYS, RESULT_HOLDER_TIMEOUT,
};
use quorate_component::retry::Backoff;
use quorate_transfer::content::Urgency;
use quorate_types::delivery::Delivery;

/// Queued results enter the window while it has fewer. It also bounds the results in one message.
pub(super) const WINDOW_RESULT_COUNT: usize = 384;

/// Bounds the memory of the reads and of the derivations for which no recipient waits, and their delay to others.
const MAX_BACKGROUND_LOAD_COUNT: usize = 8;

/// No background derivation starts while the unchecked shares in memory exceed this size.
const MAX_UNCHECKED_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Derivation {
    #[default]
    Allowed,
    StartedAt(Timestamp),
    /// It is allowed again with the next query.
    Ended,
}

/// The work on one result.
#[derive(Default)]
pub(super) struct ActiveResult {
    pub survey: Survey,
    pub derivation: Derivation,
    /// The derived shares, until they are checked.
    pub unchecked_shares: Option<OutputShares>,
    /// Whether an earlier derivation has given the same shares.
    pub is_reproduced: bool,
    /// Whether a recipient has asked for the result.
    pub is_requested: bool,
    /// Whether the sharing of a file is compared with those of the peers, although no snapshot depends on that.
    pub is_compared: bool,
    /// Whether the party gets its shares from the previous roster epoch.
    pub is_resharing: bool,
    /// Whether that epoch has lost the result.
    pub is_denied: bool,
    pub progressed_at: Timestamp,
    /// Whether a tag has been wrong.
    has_mismatched: bool,
    /// The helpers whose pieces have not matched their checksums.
    faulty_helpers: PartySet,
    backoff: Backoff,
    /// The end of the pause after a failed write or check.
    pub resumes_at: Timestamp,
    /// Whether the result leaves the window after that pause, unless a recipient has asked for it meanwhile.
    pub has_failed_write: bool,
}

impl ActiveResult {
    pub(super) fn get_urgency(&self) -> Urgency {
        match self.is_requested {
            true => Urgency::Needed(CLIENT_PRIORITY),
            false => Urgency::LOWEST,
        }
    }

    /// Returns what a party whose file has the sharing `own` recovers, and from which responsive peers.
    fn find_target(
        &self,
        context: &Context,
        threshold: usize,
        own: Option<&Sharing>,
    ) -> Option<(Target, PartySet)> {
        let derived = (self.unchecked_shares.as_ref()).map(|shares| &shares.record.sharing);
        let leader = self.survey.find_leading_sharing(threshold, own);
        let sharing = leader
            .or(own)
            .or(derived)
            .filter(|&sharing| Some(sharing) != own)?;
        let is_tag_only = own.is_none() && derived == Some(sharing);
        let mut helpers = self.survey.find_file_holders(sharing) & context.responsive_peers;
        // Unchecked shares never become another party's, because their errors would then be consistent.
        if is_tag_only && helpers.len() <= threshold {
            helpers =
                helpers | (self.survey.find_deriving_peers(sharing) & context.responsive_peers);
        }
        if (helpers - self.faulty_helpers).len() > threshold {
            helpers = helpers - self.faulty_helpers;
        }
        // Avoiding only the last helpers could alternate between two sets that both have a faulty one.
        if self.has_mismatched {
            let period =
                (context.now - self.resumes_at).as_secs() / RESULT_HOLDER_TIMEOUT.as_secs();
            let draw_rank = |peer: &PartyId| {
                Digest::from_value(
                    "quorate result helpers",
                    &(self.resumes_at, period, context.party, peer),
                )
            };
            helpers = helpers
                .iter()
                .sorted_by_cached_key(draw_rank)
                .take(threshold + 1)
                .collect();
        }
        let sharing = sharing.clone();
        (helpers.len() > threshold).then_some((
            Target {
                sharing,
                is_tag_only,
            },
            helpers,
        ))
    }
}

/// What one pass over the window may still start, and what it sends.
struct Pass {
    has_quorum: bool,
    paused_urgency: Option<Urgency>,
    free_derivation_count: usize,
    queries: Vec<(PlanDigest, bool)>,
}

impl Results {
    /// Lets the unsettled result of `plan` enter the window, even if that is full.
    pub(super) fn activate_result(
        &mut self,
        now: Timestamp,
        plan: PlanDigest,
    ) -> &mut ActiveResult {
        self.window.entry(plan).or_insert_with(|| ActiveResult {
            progressed_at: now,
            ..ActiveResult::default()
        })
    }

    /// Takes the next step of each result in the window. Nothing of `paused_urgency` or a lower one is requested.
    pub(super) fn advance_window(
        &mut self,
        context: &mut Context,
        has_quorum: bool,
        paused_urgency: Option<Urgency>,
    ) {
        // A resharing takes twice as many hops as a recovery.
        while has_quorum
            && self.window.len() < WINDOW_RESULT_COUNT << u8::from(self.has_predecessor)
            && let Some(plan) = self.queue.pop_plan()
        {
            self.activate_result(context.now, plan);
        }
        let (mut order, mut derivation_count, mut unchecked_bytes) = (Vec::new(), 0, 0);
        for (&plan, active) in &self.window {
            let due_at = (self.queue.get_result(plan)).map(|result| result.requirement.due_at);
            order.push((active.get_urgency(), Reverse(due_at), plan));
            derivation_count += usize::from(matches!(active.derivation,
                Derivation::StartedAt(time) if context.now - time < RESULT_HOLDER_TIMEOUT));
            unchecked_bytes +=
                (active.unchecked_shares.as_ref()).map_or(0, |shares| shares.data.len());
        }
        order.sort_unstable();
        let mut pass = Pass {
            has_quorum,
            paused_urgency,
            free_derivation_count: MAX_BACKGROUND_LOAD_COUNT.saturating_sub(derivation_count)
                * usize::from(unchecked_bytes <= MAX_UNCHECKED_BYTES),
            queries: Vec::new(),
        };
        for (.., plan) in order {
            if self.advance_result(context, plan, &mut pass).is_none() {
                self.window.remove(&plan);
                self.recoveries.end_recovery(context, plan);
            }
        }
        self.recoveries.send_requests(context);
        for queries in pass.queries.chunks(WINDOW_RESULT_COUNT) {
            let message = ResultMessage::Query(queries.to_vec()).into();
            (context.outbox).send_message(context.responsive_peers, message, Delivery::Control);
        }
    }

    /// Returns `None` if the result leaves the window.
    fn advance_result(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        pass: &mut Pass,
    ) -> Option<()> {
        let (now, threshold) = (context.now, self.owner.threshold);
        let (active, result) = (self.window.get_mut(&plan)?, self.queue.get_result(plan)?);
        let (urgency, requirement) = (active.get_urgency(), result.requirement);
        if self.files.is_writing(plan) || now < active.resumes_at {
            return Some(());
        }
        // A full disk accepts only the files that replace snapshots, and those results may wait in the queue.
        if std::mem::take(&mut active.has_failed_write) && !active.is_requested {
            self.queue.postpone_result(now, plan);
            return None;
        }
        if self.files.is_unchecked(plan) && !self.files.has_read_error(plan) {
            if active.is_requested || self.files.count_reads() < MAX_BACKGROUND_LOAD_COUNT {
                self.files.load_shares(context, plan, urgency.to_priority());
            }
            return Some(());
        }

        let own = self.files.get_record(plan).map(|record| record.sharing);
        let is_moving = self.has_predecessor && requirement.is_inherited;
        let target =
            (active.find_target(context, threshold, own.as_ref())).filter(|(target, _)| {
                !is_moving
                    || active.may_replace_file(
                        self.lock_rules,
                        (&self.files, plan),
                        &target.sharing,
                    )
            });
        let timeout = target
            .as_ref()
            .map_or(RESULT_HOLDER_TIMEOUT, |_| ARCHIVE_FETCH_TIMEOUT);
        let has_timed_out = now - active.progressed_at >= timeout;
        let has_dealers = is_moving && !active.is_denied;
        let is_resharing = has_dealers
            && target.is_none()
            && !self.files.is_locked(plan)
            && active.needs_resharing(context, threshold, own.as_ref())
            && (active.is_resharing || pass.paused_urgency.is_none_or(|paused| urgency < paused));
        if std::mem::replace(&mut active.is_resharing, is_resharing) != is_resharing
            && own.is_some()
        {
            self.changed_plans.insert(plan);
        }
        let lacks_holders = requirement.is_final
            && !has_dealers
            && target.is_none()
            && active.survey.holders.loss_proof.is_lost();
        if let Some(own) = &own {
            let awaits_peers = requirement.has_snapshot
                || (active.is_compared && !has_timed_out)
                || !(self.files.is_confirmed(plan) || lacks_holders);
            let has_quorum = match is_moving && !self.files.is_confirmed(plan) {
                true => active.advance_lock(context, self.lock_rules, (&mut self.files, plan), own),
                false => active.survey.count_stable_files(own) >= 2 * threshold,
            };
            if !awaits_peers || has_quorum {
                self.files.confirm_file(context, plan);
                self.queue.remove_result(plan);
                self.events.push_back(ResultEvent::Settled(plan));
                return None;
            }
        }

        // A party with a file derives its tag for the peers that have another sharing.
        let needs_derivation = match &own {
            Some(own) => result.derived.is_none() && active.survey.has_other_sharing(own),
            None => active.unchecked_shares.is_none(),
        };
        // Peers that have derived shares from a download count as holders, so they must complete their check.
        let may_derive = requirement.has_snapshot
            || (self.may_download_snapshots
                && own.is_none()
                && (lacks_holders || result.derived.is_some()));
        if needs_derivation
            && may_derive
            && active.derivation == Derivation::Allowed
            && (active.is_requested || pass.free_derivation_count > 0)
        {
            pass.free_derivation_count = pass.free_derivation_count.saturating_sub(1);
            active.derivation = Derivation::StartedAt(now);
            (self.events).push_back(ResultEvent::DerivationNeeded(plan, urgency.to_priority()));
        }

        if lacks_holders && own.is_none() {
            match active.unchecked_shares.take() {
                // With at most t+1 holders, a second derivation is the only possible check.
                Some(shares) if active.is_reproduced => {
                    self.files.write_shares(context, plan, shares)
                }
                None if !may_derive || result.has_failed_derivation => {
                    if !self.queue.set_lost(plan, true) {
                        self.events.push_back(ResultEvent::Lost(plan));
                    }
                    return None;
                }
                _ => {}
            }
        }

        let is_recovering = target
            .as_ref()
            .is_some_and(|(target, _)| !target.is_tag_only);
        // A full disk pauses only repair. Queries and checks go on, because they let the party delete data.
        let step_urgency = if is_recovering {
            urgency
        } else {
            urgency.min(Urgency::Ahead(u64::MAX))
        };
        if pass.has_quorum
            && pass
                .paused_urgency
                .is_none_or(|paused| step_urgency < paused)
        {
            if (!is_recovering || !active.faulty_helpers.is_empty())
                && active.survey.holders.poll_query(context, threshold)
            {
                pass.queries.push((plan, requirement.is_final));
                if active.derivation == Derivation::Ended {
                    active.derivation = Derivation::Allowed;
                }
                if active.survey.holders.loss_proof.is_unavailable()
                    || (target.is_none() && active.survey.has_current_sharing())
                {
                    self.events.push_back(ResultEvent::Unavailable(plan));
                }
            }
            if let Some((target, helpers)) = target {
                self.queue.set_lost(plan, false);
                (self.recoveries).request_parts(context, (plan, target), urgency, helpers);
            }
        }
        if has_timed_out {
            self.queue.postpone_result(now, plan);
        }
        (!has_timed_out).then_some(())
    }

    /// Applies the shares that this party has derived from its snapshot.
    pub(super) fn add_derived_shares(
        &mut self,
        now: Timestamp,
        plan: PlanDigest,
        shares: OutputShares,
    ) {
        let Some(result) = self.queue.get_result_mut(plan) else {
            return;
        };
        let derived = Some(Box::new((shares.record.sharing.clone(), shares.record.tag)));
        let is_reproduced = result.derived == derived;
        (result.derived, result.has_failed_derivation) = (derived, false);
        let has_file = self.files.is_stored(plan) || self.files.is_writing(plan);
        let active = self.activate_result(now, plan);
        (active.derivation, active.is_reproduced) = (Derivation::Ended, is_reproduced);
        active.unchecked_shares = (!has_file).then_some(shares);
        self.changed_plans.insert(plan);
        self.events.push_back(ResultEvent::SharesChanged(plan));
    }

    /// Applies a piece of `sender`, or replaces that helper if the piece does not match its checksum.
    pub(super) fn add_piece(
        &mut self,
        context: &mut Context,
        sender: PartyId,
        request: (PartId, PartySet),
        data: &Bytes,
    ) -> Option<()> {
        if let Some(piece) = ShareRecovery::verify_piece(data) {
            return self.recoveries.add_piece(context, sender, request, piece);
        }
        let plan = request.0.plan;
        let active = self.window.get_mut(&plan)?;
        active.faulty_helpers.insert(sender);
        if self.recoveries.reject_helper(context, plan, sender) {
            tracing::warn!(?plan, %sender, "a piece of a result does not match its checksum");
            active.resumes_at = context.now + active.backoff.record_failure(INPUT_RETRY_DELAYS);
        }
        Some(())
    }

    /// Applies all `chunks` of a recovery.
    pub(super) fn finish_recovery(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        target: Target,
        chunks: Vec<Bytes>,
    ) -> Option<()> {
        let (active, owner) = (self.window.get_mut(&plan)?, self.owner);
        if target.is_tag_only {
            let has_tag = |shares: &OutputShares| {
                shares.record.sharing == target.sharing
                    && target.sharing.are_tags_equal(shares.record.tag, &chunks[0])
            };
            let shares = active.unchecked_shares.take().filter(has_tag);
            return self.store_shares(context, plan, shares);
        }
        let run = RunSummary {
            finished_at: None,
            committee: active.survey.get_committee(),
            handoff_counts: Vec::new(),
        };
        context
            .outbox
            .spawn_task(active.get_urgency().to_priority(), move || {
                let shares = OutputShares::from_tagged_data(
                    owner,
                    target.sharing,
                    run,
                    chunks.concat().into(),
                );
                ResultOutput::Recovered(plan, shares)
            });
        Some(())
    }

    /// Writes `shares`, which are `None` if their check has failed. Either a helper or this party is then wrong.
    pub(super) fn store_shares(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        shares: Option<OutputShares>,
    ) -> Option<()> {
        let is_provisional = self.has_predecessor && self.is_inherited(plan);
        let active = self.window.get_mut(&plan)?;
        match shares {
            Some(shares) => {
                (active.unchecked_shares, active.progressed_at) = (None, context.now);
                self.recoveries.end_recovery(context, plan);
                if is_provisional {
                    let sharing = &shares.record.sharing;
                    (active.may_replace_file(self.lock_rules, (&self.files, plan), sharing))
                        .then_some(())?;
                    self.files.mark_provisional(context, plan);
                }
                self.files.write_shares(context, plan, shares);
            }
            None => {
                active.resumes_at = context.now + active.backoff.record_failure(INPUT_RETRY_DELAYS);
                active.has_mismatched = true;
                self.recoveries.reject_recovery(context, plan);
            }
        }
        Some(())
    }
}
