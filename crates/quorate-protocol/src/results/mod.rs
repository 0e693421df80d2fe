//! Stores each result as this party's shares of its views, in both randomness modes.
//!
//! A party derives its shares from its snapshot and checks their tag against t+1 peers, or else recovers them from
//! t+1 peers that have stored theirs. The result is *settled* at a party once it has the file and, if it has a
//! snapshot, knows that 2t peers have files of the same sharing. Inputs, snapshot and keys stay until then.
//! `docs/design/stored-results.md` has the arguments.

mod encryption;
mod files;
mod helper;
mod inherited;
mod lock_rules;
mod message;
mod queue;
mod recovery;
mod shares;
mod survey;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_types::ids::{Digest, PartyId, PartySet, PlanDigest};
use quorate_types::time::Timestamp;

use self::encryption::FileKey;
use self::files::ResultFiles;
use self::lock_rules::LockRules;
pub use self::message::{Holding, PartId, ResultMessage, ResultOutput};
pub(crate) use self::queue::Requirement;
use self::queue::ResultQueue;
use self::recovery::{Recoveries, cancel_piece, send_piece};
use self::shares::Owner;
pub use self::shares::{DerivedViews, OutputShares, Sharing};
pub(crate) use self::shares::{ResultRecord, RunSummary};
use self::survey::Survey;
use self::window::{ActiveResult, Derivation};
use crate::context::Context;
use quorate_component::action::CLIENT_PRIORITY;
use quorate_component::peers::timeouts::{BLOB_WRITE_RETRY_DELAY, LOSS_RETRY_DELAY};
use quorate_component::storage::{ReadResult, StoredState, WriteId};
use quorate_transfer::content::Urgency;

/// One result is read per interval, so that corruption is found while peers have their shares.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);

/// What the store tells the party about the result of a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ResultEvent {
    /// It waits for [`Results::finish_derivation`], with this priority.
    DerivationNeeded(PlanDigest, u64),
    /// [`Results::load_shares`] has read the file.
    SharesLoaded(PlanDigest),
    /// [`Results::load_shares`] may return other shares than before.
    SharesChanged(PlanDigest),
    /// The party has written its file.
    Written(PlanDigest),
    /// The result is settled.
    Settled(PlanDigest),
    /// The party has no file, although it had one or a peer calls the result final.
    Missing(PlanDigest),
    /// The responsive peers cannot supply a result of another compiler version: at most t can have shares, or one
    /// has computed it again.
    Unavailable(PlanDigest),
    /// The party has no shares, and at most t peers can have any.
    Lost(PlanDigest),
}

/// The result store of one party.
pub(crate) struct Results {
    owner: Owner,
    lock_rules: LockRules,
    files: ResultFiles,
    queue: ResultQueue,
    /// The unsettled results that the party works on.
    window: BTreeMap<PlanDigest, ActiveResult>,
    recoveries: Recoveries,
    /// By plan, the requests of peers that wait for a read.
    waiting_requests: BTreeMap<PlanDigest, WaitingRequests>,
    /// The results whose holdings the peers have yet to be told.
    changed_plans: BTreeSet<PlanDigest>,
    events: VecDeque<ResultEvent>,
    has_predecessor: bool,
    /// Whether a peer's snapshot of an earlier release can give this party its shares.
    pub may_download_snapshots: bool,
    next_retry_at: Timestamp,
    next_scrub_at: Timestamp,
    last_scrubbed_plan: Option<PlanDigest>,
}

type WaitingRequests = BTreeMap<(PartyId, PartId), (PartySet, Urgency)>;

impl Results {
    /// Indexes the files in `stored` without reading any. `roster` is the fingerprint of the roster.
    pub(crate) fn new(keys: Arc<PairwiseKeys>, roster: Digest, stored: &StoredState) -> Self {
        let owner = Owner {
            roster,
            threshold: keys.parameters.threshold,
            share_index: keys.party.to_share_index().0,
        };
        Self {
            owner,
            lock_rules: LockRules::new(keys.parameters.party_count, owner.threshold),
            files: ResultFiles::new(owner, FileKey(keys.clone()), stored),
            queue: ResultQueue::default(),
            window: BTreeMap::new(),
            recoveries: Recoveries::new(keys),
            waiting_requests: BTreeMap::new(),
            changed_plans: BTreeSet::new(),
            events: VecDeque::new(),
            has_predecessor: false,
            may_download_snapshots: false,
            next_retry_at: Timestamp::default(),
            next_scrub_at: Timestamp::default(),
            last_scrubbed_plan: None,
        }
    }

    /// Returns the record of this party's file of `plan`, if that is believed to be intact.
    pub(crate) fn get_record(&self, plan: PlanDigest) -> Option<ResultRecord> {
        self.files.get_record(plan)
    }

    /// Yields the plans for which [`Self::get_record`] has a record.
    pub(crate) fn iter_stored_plans(&self) -> impl Iterator<Item = PlanDigest> {
        self.files.iter_stored_plans()
    }

    /// Returns the version of the compiler that has made the result in the file of `plan`.
    pub(crate) fn get_compiler_version(&self, plan: PlanDigest) -> Option<u32> {
        self.files.get_compiler_version(plan)
    }

    /// Returns whether the result of `plan`, which has been required, is settled.
    pub(crate) fn is_settled(&self, plan: PlanDigest) -> bool {
        self.files.is_confirmed(plan)
            && (self.queue.get_result(plan)).is_none_or(|result| !result.requirement.has_snapshot)
    }

    /// Returns whether this party has no shares of the final result of `plan`, and too few others have any.
    pub(crate) fn is_lost(&self, plan: PlanDigest) -> bool {
        self.queue.is_lost(plan)
    }

    /// Returns the number of plans for which [`Self::has_current_loss_proof`] holds.
    pub(crate) fn count_lost_results(&self) -> usize {
        self.queue.count_lost_results()
    }

    /// Like [`Self::is_lost`], but only if no party has started since the proof.
    pub(crate) fn has_current_loss_proof(&self, plan: PlanDigest) -> bool {
        self.queue.has_current_loss_proof(plan)
    }

    /// Returns the number of final results that this party has neither stored nor proven lost.
    pub(crate) fn count_missing_results(&self) -> usize {
        self.queue.count_missing_results()
    }

    /// Returns whether a file has yet to be read before it counts as stored.
    pub(crate) fn has_unchecked_files(&self) -> bool {
        self.files.has_unchecked_files()
    }

    /// Returns whether `plan` has a file that the party has not read yet, or cannot read now.
    pub(crate) fn has_unchecked_file(&self, plan: PlanDigest) -> bool {
        self.files.is_unchecked(plan)
    }

    /// Makes the party settle the result of `plan`.
    pub(crate) fn require_result(&mut self, plan: PlanDigest, requirement: Requirement) {
        let is_stored = self.files.is_confirmed(plan);
        if requirement.has_snapshot || !is_stored {
            self.queue.insert_result(plan, requirement);
            self.queue.set_stored(plan, is_stored);
        }
    }

    /// Like [`Self::require_result`], but ahead of the queue, and also compares a file's sharing with those of the
    /// peers. A result that a recipient `is_requesting` goes before all others.
    pub(crate) fn check_result(
        &mut self,
        now: Timestamp,
        (plan, requirement): (PlanDigest, Requirement),
        is_requesting: bool,
    ) {
        if self.queue.get_result(plan).is_none() {
            self.queue.insert_result(plan, requirement);
            self.queue.set_stored(plan, self.files.is_confirmed(plan));
        }
        let active = self.activate_result(now, plan);
        active.is_compared = true;
        active.is_requested |= is_requesting;
    }

    /// Returns the shares for a recipient, if they are in memory. They may be unchecked, because the recipient
    /// accepts only 2t+1 that agree.
    pub(crate) fn load_shares(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
    ) -> Option<&OutputShares> {
        (self.files.load_shares(context, plan, CLIENT_PRIORITY))
            .or_else(|| self.window.get(&plan)?.unchecked_shares.as_ref())
    }

    /// Answers [`ResultEvent::DerivationNeeded`] with `None` if the snapshot gives no shares.
    pub(crate) fn finish_derivation(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        views: Option<DerivedViews>,
    ) {
        let (active, owner) = (self.window.get_mut(&plan), self.owner);
        if let Some(views) = views {
            let urgency = active.map_or(Urgency::LOWEST, |active| active.get_urgency());
            context.outbox.spawn_task(urgency.to_priority(), move || {
                ResultOutput::Derived(plan, OutputShares::new(owner, views))
            });
        } else if let Some((active, result)) = active.zip(self.queue.get_result_mut(plan)) {
            (active.derivation, result.has_failed_derivation) = (Derivation::Ended, true);
        }
    }

    /// Emits [`ResultEvent::SharesChanged`], because recipients have had their shares of `plan` from elsewhere.
    pub(crate) fn report_changed_shares(&mut self, plan: PlanDigest) {
        self.events.push_back(ResultEvent::SharesChanged(plan));
    }

    /// Deletes the shares of a deleted job.
    pub(crate) fn remove_result(&mut self, context: &mut Context, plan: PlanDigest) {
        self.queue.remove_result(plan);
        self.window.remove(&plan);
        self.waiting_requests.remove(&plan);
        self.recoveries.end_recovery(context, plan);
        self.files.delete_file(context, plan);
    }

    /// Handles that a party has started, with an empty disk or from a backup for all that is known.
    pub(crate) fn handle_restart(&mut self, now: Timestamp) {
        self.queue.retry_lost_results(now, true);
        (self.window.values_mut()).for_each(|active| active.survey = Survey::default());
    }

    /// Repeats the requests that `peer` may have missed.
    pub(crate) fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        (self.recoveries).cancel_requests(context, |_, helpers| helpers.contains(peer));
    }

    /// Runs the timers. Nothing of `paused_urgency` or a lower one is requested.
    pub(crate) fn handle_tick(
        &mut self,
        context: &mut Context,
        has_quorum: bool,
        paused_urgency: Option<Urgency>,
    ) {
        self.files.expire_cache(context.now);
        self.files.encrypt_files(context);
        self.recoveries.expire_requests(context);
        if context.now >= self.next_retry_at {
            self.next_retry_at = context.now + LOSS_RETRY_DELAY;
            self.queue.retry_lost_results(context.now, false);
        }
        let plans = std::mem::take(&mut self.changed_plans);
        self.send_holdings(context, context.responsive_peers, plans);
        self.advance_window(context, has_quorum, paused_urgency);
    }

    /// Reads the file of `plan`, which starts its repair if it is missing.
    pub(crate) fn scrub_file(&mut self, context: &mut Context, plan: PlanDigest) {
        (self.files).start_read(context, plan, Urgency::LOWEST.to_priority());
    }

    /// Reads the next file if that is due, and returns its plan. Each start of the party begins at another file,
    /// so that frequent restarts skip none for good.
    pub(crate) fn poll_scrub(&mut self, context: &mut Context) -> Option<PlanDigest> {
        (context.now >= self.next_scrub_at).then_some(())?;
        self.next_scrub_at = context.now + SCRUB_INTERVAL;
        let start = PlanDigest(Digest::from_value(
            "quorate scrub start",
            &context.get_wall_time(),
        ));
        let plan = self
            .files
            .find_next_plan(self.last_scrubbed_plan.unwrap_or(start))?;
        self.files
            .load_shares(context, plan, Urgency::LOWEST.to_priority());
        self.last_scrubbed_plan = Some(plan);
        Some(plan)
    }

    /// Applies a peer's message. `may_have_snapshot` covers the results that have not been required yet.
    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        message: ResultMessage,
        may_have_snapshot: impl Fn(PlanDigest) -> bool,
    ) {
        match message {
            ResultMessage::Query(queries) => {
                let mut plans = Vec::new();
                for (plan, is_final) in queries {
                    let is_known =
                        self.files.is_stored(plan) || self.queue.get_result(plan).is_some();
                    (self.events)
                        .extend((is_final && !is_known).then_some(ResultEvent::Missing(plan)));
                    plans.extend((is_known || !may_have_snapshot(plan)).then_some(plan));
                }
                self.send_holdings(context, PartySet::from_iter([peer]), plans);
            }
            ResultMessage::Holdings(holdings) => {
                for (plan, holding) in holdings {
                    if let Some(active) = self.window.get_mut(&plan) {
                        active.survey.record_holding(peer, holding);
                    }
                }
            }
            ResultMessage::Request(requests) => (requests.into_iter())
                .for_each(|request| self.serve_request(context, peer, request)),
            ResultMessage::Cancel(part, helpers) => cancel_piece(context, peer, part, helpers),
            ResultMessage::Piece(part, helpers, piece) => {
                self.add_piece(context, peer, (part, helpers), &piece);
            }
        }
    }

    pub(crate) fn handle_read(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        result: ReadResult,
    ) {
        if self.files.handle_read(context, plan, result) {
            self.report_read(context, plan);
        }
    }

    fn report_read(&mut self, context: &mut Context, plan: PlanDigest) {
        self.events.push_back(match self.files.is_stored(plan) {
            true => ResultEvent::SharesLoaded(plan),
            false => ResultEvent::Missing(plan),
        });
        self.serve_waiting_requests(context, plan);
    }

    /// Applies the outcome of a write. Returns whether it was that of a result file.
    pub(crate) fn handle_written(
        &mut self,
        context: &mut Context,
        id: WriteId,
        is_durable: bool,
    ) -> bool {
        if self.files.finish_encryption(context, id, is_durable) {
            return true;
        }
        let Some(plan) = self.files.finish_write(context, id, is_durable) else {
            return false;
        };
        if let Some(active) = self.window.get_mut(&plan).filter(|_| !is_durable) {
            active.resumes_at = context.now + BLOB_WRITE_RETRY_DELAY;
            (active.has_failed_write, active.is_requested) = (true, false);
            active.is_resharing = false;
        }
        self.queue.set_stored(plan, self.files.is_confirmed(plan));
        self.changed_plans.insert(plan);
        (self.events).extend(is_durable.then_some(ResultEvent::Written(plan)));
        true
    }

    pub(crate) fn handle_computed(&mut self, context: &mut Context, output: ResultOutput) {
        match output {
            ResultOutput::File(plan, content) => {
                // A peer or the scrub can read a file before its job says whether it is inherited.
                let is_unknown = self.has_predecessor && self.queue.get_result(plan).is_none();
                if self.files.lacks_record(plan) && (is_unknown || self.is_inherited(plan)) {
                    self.files.mark_provisional(context, plan);
                }
                self.files.finish_read(context, plan, content);
                self.queue.set_stored(plan, self.files.is_confirmed(plan));
                self.report_read(context, plan);
            }
            ResultOutput::Views(plan, views) => self.finish_derivation(context, plan, views),
            ResultOutput::Derived(plan, shares) => {
                self.add_derived_shares(context.now, plan, shares)
            }
            ResultOutput::Piece(receiver, request, piece) => {
                send_piece(context, receiver, request, piece)
            }
            ResultOutput::Part(part, helpers, data) => {
                match self.recoveries.add_part(part, helpers, data) {
                    Some((target, chunks)) => {
                        _ = self.finish_recovery(context, part.plan, target, chunks)
                    }
                    None => {
                        _ = (self.window.get_mut(&part.plan))
                            .map(|active| active.progressed_at = context.now)
                    }
                }
            }
            ResultOutput::Reshared(plan, shares) => {
                _ = self.store_reshared_shares(context, plan, shares)
            }
            ResultOutput::Recovered(plan, shares) => {
                (self.events).extend(shares.is_some().then_some(ResultEvent::SharesChanged(plan)));
                self.store_shares(context, plan, shares);
            }
        }
    }

    pub(crate) fn poll_event(&mut self) -> Option<ResultEvent> {
        self.events.pop_front()
    }
}
