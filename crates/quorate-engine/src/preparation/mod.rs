//! Gives each shuffled report the randomness that only dealers can supply: its permutations, its
//! sample and the mask that converts its totals to bits. `docs/design/preparation.md` describes the protocol.
//!
//! For each *generation*, a few parties deal a bundle, all parties fetch the bundles, and a register
//! decides the [`Claim`] that names some of them. A complete preparation of an open job goes to the spool.

mod bundle;
mod claim;
mod context;
mod demand;
mod generation;
mod holdings;
mod idle_jobs;
mod packed_jobs;
mod packed_stage;
mod packing_policy;
#[cfg(test)]
mod spare_bundle_tests;
mod spare_dealers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_component::peers::timeouts::DEALING_REPEAT_INTERVAL;
use quorate_transfer::content::Content;

use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, JobDigest, PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::{Timestamp, scale_timeout};

use self::bundle::BundleCodec;
pub use self::bundle::{BundleScheme, DealtBundles, MaskedBundles};
use self::claim::GenerationId;
pub use self::claim::{Claim, Preparation, PreparationId, find_absent_parties};
pub use self::demand::{AttemptState, Demand, PreparedProgram, ResultEncoder};
use self::generation::Generation;
pub use self::generation::TaskOutput;
pub use self::holdings::Message;
use self::holdings::{Holding, Holdings};
pub use self::idle_jobs::Activity;
use self::idle_jobs::{IdleJob, SpooledJobs};
use self::packed_stage::PackedCodec;
pub use self::packed_stage::PackedProgress;
use self::packing_policy::FallbackTimer;
use crate::dealer_timers::{ReplacementTimer, SlowDealerBackoff, has_too_many_excluded};
use crate::job_order::Priority;
use crate::preparation::context::Context;
use crate::spool::{Spool, build_preparation_key};

/// Without an event, the demands are evaluated at this interval, unless all are open jobs with complete preparations.
const ADVANCE_INTERVAL: Duration = Duration::from_millis(100);
/// An evaluation can send a message to every peer, so a large cluster pauses after it for what
/// [`scale_timeout`] adds to this time.
const BATCH_INTERVAL: Duration = Duration::from_millis(60);
/// How many preparations of an open job are replaced after a failed check. The due job counts
/// further failures as its own.
const MAX_REJECTION_COUNT: usize = 3;

/// What the owner must do.
pub enum Event {
    /// Propose the claim for its register of the job with this digest.
    Proposal(JobDigest, Claim),
    /// [`Preparations::get_preparation`] has changed for `job`.
    Changed {
        /// The digest of the job.
        job: JobDigest,
        /// The preparation that may no longer be used.
        revoked: Option<PreparationId>,
    },
}

#[derive(Default)]
struct JobState {
    preparation: Option<Arc<Preparation>>,
    /// The generation for which this party has proposed a claim last.
    proposed: Option<GenerationId>,
    /// The preparations whose check has failed.
    rejected: Vec<PreparationId>,
    replacement_timer: ReplacementTimer,
    slow_dealer_backoff: SlowDealerBackoff,
    fallback_timer: FallbackTimer,
    /// When the job first needed a generation.
    first_seen_at: Option<Timestamp>,
    /// See [`Preparations::predict_lane_count`].
    lane_count: Option<usize>,
    /// See [`Preparations::is_packing`].
    is_packing: bool,
}

/// The preparations of one party.
pub struct Preparations {
    scheme: &'static dyn BundleScheme,
    roster: Arc<Roster>,
    identity: Arc<Identity>,
    keys: Arc<PairwiseKeys>,
    entropy: Entropy,
    packed_lane_count: Option<usize>,
    /// The jobs that fit the budget and are not idle.
    jobs: BTreeMap<JobDigest, JobState>,
    generations: BTreeMap<Digest, Generation>,
    idle_jobs: BTreeMap<JobDigest, IdleJob>,
    idle_bytes: usize,
    spooled: SpooledJobs,
    /// The spooled jobs that a peer has asked for.
    needed_jobs: BTreeSet<JobDigest>,
    holdings: Holdings,
    next_advance_at: Timestamp,
    /// The end of the pause after the last evaluation.
    paused_until: Timestamp,
    events: VecDeque<Event>,
}

impl Preparations {
    /// Creates the state of `party`, which holds nothing.
    pub fn new(
        scheme: &'static dyn BundleScheme,
        party: PartyId,
        roster: Arc<Roster>,
        identity: Arc<Identity>,
        entropy: Entropy,
    ) -> Self {
        Self {
            scheme,
            entropy,
            packed_lane_count: None,
            keys: Arc::new(PairwiseKeys::new(&roster, &identity, party)),
            paused_until: Timestamp::default(),
            holdings: Holdings::new(party, roster.get_parameters().party_count),
            roster,
            identity,
            jobs: BTreeMap::new(),
            generations: BTreeMap::new(),
            idle_jobs: BTreeMap::new(),
            idle_bytes: 0,
            spooled: SpooledJobs::default(),
            needed_jobs: BTreeSet::new(),
            next_advance_at: Timestamp::default(),
            events: VecDeque::new(),
        }
    }

    /// Applies the engine's setting `packed_lane_count`.
    pub fn with_packed_lane_count(self, packed_lane_count: Option<usize>) -> Self {
        Self {
            packed_lane_count,
            ..self
        }
    }

    /// Returns the usable preparation of the job with the digest `job`.
    pub fn get_preparation(&self, job: JobDigest) -> Option<&Arc<Preparation>> {
        let idle = || self.idle_jobs.get(&job).map(|idle| &idle.state);
        self.jobs.get(&job).or_else(idle)?.preparation.as_ref()
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns whether [`Self::advance_jobs`] has anything to do.
    pub fn should_advance(&self, now: Timestamp) -> bool {
        now >= self.next_advance_at.max(self.paused_until)
    }

    /// Records that a demand has changed.
    pub fn mark_changed(&mut self) {
        self.next_advance_at = Timestamp::default();
    }

    /// Replaces the preparation of the open job with the digest `job`, because its check has failed.
    pub fn reject_preparation(&mut self, job: JobDigest) {
        if let Some(job) = self.jobs.get_mut(&job)
            && job.rejected.len() < MAX_REJECTION_COUNT
        {
            (job.rejected).extend(job.preparation.as_ref().map(|preparation| preparation.id));
        }
    }

    /// Applies a peer's announcement.
    pub fn handle_message(&mut self, peer: PartyId, message: Message) {
        let generations = Vec::from_iter(message.iter_held_generations());
        self.holdings.handle_message(peer, message);
        self.report_needed_jobs(peer, generations);
        self.mark_changed();
    }

    /// Repeats what `peer` may have missed.
    pub fn handle_peer_returned(&self, context: &mut Context, peer: PartyId) {
        let message = self.holdings.build_complete_message();
        message.send_to(context, PartySet::from_iter([peer]));
    }

    /// Applies a blob that the content store has loaded.
    pub fn handle_blob(&mut self, context: &mut Context, digest: Digest, data: &Bytes) {
        let opened = self.generations.values_mut().find_map(|generation| {
            (generation.open_blob(context, digest, data)).then(|| generation.get_priority())
        });
        for generation in self.generations.values_mut() {
            if opened.is_some_and(|priority| priority <= generation.get_priority()) {
                generation.spare_dealers.record_progress(context.now);
            }
        }
    }

    /// Applies the output of a task.
    pub fn handle_computed(
        &mut self,
        context: &mut Context,
        stores: (&mut Content, &mut Spool),
        output: TaskOutput,
    ) {
        if let Some(generation) = self.generations.get_mut(&output.generation) {
            if output.is_awaited() {
                self.paused_until = Timestamp::default();
            }
            generation.handle_computed(context, stores, output);
            self.mark_changed();
        }
    }

    /// Works on `demands`, in their order, and frees everything else that is not idle.
    pub fn advance_jobs(
        &mut self,
        context: &mut Context,
        (content, spool): (&mut Content, &mut Spool),
        demands: &[Demand],
    ) {
        self.next_advance_at = context.now + ADVANCE_INTERVAL;
        self.paused_until =
            context.now + (scale_timeout(BATCH_INTERVAL, context.peers.len() + 1) - BATCH_INTERVAL);
        let mut previous_jobs = std::mem::take(&mut self.jobs);
        let mut pass = Pass {
            context,
            content,
            spool,
            unused_generations: std::mem::take(&mut self.generations),
            unclaimed_bytes: 0,
        };
        for demand in demands {
            let mut job = (previous_jobs.remove(&demand.position.job)).unwrap_or_default();
            self.advance_job(&mut pass, demand, &mut job);
            self.jobs.insert(demand.position.job, job);
        }
        for (digest, mut job) in previous_jobs {
            self.publish_preparation(digest, &mut job, None);
        }
        for (binding, mut generation) in pass.unused_generations {
            generation.drop_bundles(context, content, |_| true);
            self.update_completion(binding);
        }
        for binding in Vec::from_iter(self.generations.keys().copied()) {
            self.update_completion(binding);
        }

        let is_announced = |&(&binding, generation): &(&Digest, &Generation)| {
            !generation.is_loading()
                && (generation.completed_at.is_none()
                    || self.holdings.is_needed(context.responsive_peers, binding))
        };
        let generations = self.generations.iter().filter(is_announced);
        let holdings = generations
            .map(|(id, generation)| (*id, generation.build_holding()))
            .collect();
        // The others form a claim without a standby, whose link may be slow.
        let is_dealing = !self.generations.values().all(Generation::is_claimed)
            && !context.peer_view.standbys.contains(context.party);
        let is_settled = |demand: &Demand| {
            !demand.position.priority.is_due()
                && self.get_preparation(demand.position.job).is_some()
        };
        if !demands.is_empty()
            && demands.iter().all(is_settled)
            && self
                .generations
                .values()
                .all(|generation| generation.completed_at.is_some())
        {
            self.next_advance_at = context.now + DEALING_REPEAT_INTERVAL;
        }
        if let Some(message) = (self.holdings).set_own(context.now, holdings, is_dealing) {
            let peers = context.peers;
            message.send_to(context, peers);
        }
    }

    fn advance_job(&mut self, pass: &mut Pass, demand: &Demand, job: &mut JobState) {
        let Some(next) = demand.build_next_generation() else {
            return self.publish_preparation(demand.position.job, job, None);
        };
        let has_private_blobs = self.scheme.has_private_blobs();
        let usable = self.find_usable_claim(demand, pass.spool, &job.rejected);
        let preparation = usable.map(|(claim, id)| self.complete_claim(pass, demand, claim, id));
        self.publish_preparation(demand.position.job, job, preparation);
        if let Some((claim, _)) = usable.filter(|_| has_private_blobs) {
            self.detect_slow_dealers(pass.context, claim, &mut job.slow_dealer_backoff);
        }
        let counts_slow_parties = has_private_blobs && demand.position.priority.is_due();
        let is_overdue =
            usable.is_some_and(|(claim, _)| self.poll_fallback(pass.context, demand, job, claim));
        let is_lost = |claim, leavers| {
            is_overdue || self.is_lost(pass.context, claim, leavers, counts_slow_parties)
        };
        job.lane_count = demand.claim.map(|claim| claim.generation.lane_count);
        job.is_packing =
            usable.is_some_and(|(claim, _)| self.needs_packed_quorum(pass.context, claim));

        let usable = usable.filter(|&(claim, id)| {
            let is_reusable = claim.attempt >= demand.state.first_reusable_attempt
                && next.attempt == demand.state.attempt;
            (demand.accepts_claim(claim, id) || is_reusable) && !is_lost(claim, PartySet::default())
        });
        let is_incomplete = has_private_blobs
            && !demand.position.priority.is_due()
            && usable.is_some_and(|(claim, _)| self.has_excluded_parties(pass.context, claim));
        let is_replaced = job.replacement_timer.poll_expiry(
            (pass.context.now, pass.context.peer_view.resumed_at),
            is_incomplete,
            demand.state.attempt,
            pass.context.peers.len() + 1,
        );
        // Only the peers that need `next` themselves count, or parties would follow each other in a circle.
        let leavers = self.find_leavers(pass.context, demand, next);
        // Without `leavers`, the filter of `usable` has made the same check.
        let kept = usable
            .filter(|(claim, _)| !is_replaced && (leavers.is_empty() || !is_lost(claim, leavers)));
        let proposal = match kept {
            Some((claim, id)) if demand.accepts_claim(claim, id) => None,
            Some((claim, _)) => {
                (!demand.state.is_restoring).then(|| (claim.generation, claim.offers.clone()))
            }
            _ => self
                .choose_generation(pass, demand, job, next)
                .and_then(|id| {
                    job.lane_count = job.lane_count.or((id == next).then_some(1));
                    (self.collect_offers(pass, demand, id, usable.is_some()))
                        .map(|offers| (id, offers))
                }),
        };
        if let Some((generation, offers)) = proposal
            && job.proposed.replace(next) != Some(next)
        {
            // Another set would discard the job's stock.
            let absent_parties = match demand.claim {
                Some(claim) => claim.absent_parties,
                None if demand.has_inputs || demand.position.priority.is_due() => {
                    PartySet::default()
                }
                None => find_absent_parties(pass.context, self.roster.get_parameters()),
            };
            let claim = Claim {
                attempt: next.attempt,
                absent_parties,
                generation,
                offers,
            };
            self.events
                .push_back(Event::Proposal(demand.position.job, claim));
        }
    }

    /// Returns the latest claim of `demand` and its ID, if its bundles fit the job and are not `rejected`.
    fn find_usable_claim<'a>(
        &self,
        demand: &Demand<'a>,
        spool: &Spool,
        rejected: &[PreparationId],
    ) -> Option<(&'a Claim, PreparationId)> {
        (demand.claim)
            .filter(|claim| claim.generation.key_epoch == demand.key_epoch)
            .filter(|claim| claim.generation.layout_digest == demand.program.layout_digest)
            .map(|claim| (claim, claim.compute_id(self.scheme.has_private_blobs())))
            .filter(|(_, id)| !rejected.contains(id))
            .filter(|(claim, id)| {
                Some(claim.generation.continuity) == demand.continuity
                    || demand
                        .binding
                        .is_some_and(|binding| spool.has_binding(binding, id.digest))
            })
    }

    fn complete_claim(
        &mut self,
        pass: &mut Pass,
        demand: &Demand,
        claim: &Claim,
        id: PreparationId,
    ) -> Preparation {
        let binding = claim.generation.compute_digest();
        let mut generation = self.take_generation(pass, demand, claim.generation);
        let holdings = &self.holdings;
        let priority = match demand.state.is_restoring {
            true => Priority::SPARE,
            false => demand.position.priority,
        };
        let key = build_preparation_key(demand.position.job, id.digest);
        generation.update_load(
            pass.context,
            (pass.content, pass.spool),
            key,
            (&claim.offers, id.dealers),
        );
        generation.complete_claim(
            pass.context,
            pass.content,
            holdings,
            &claim.offers,
            priority,
        );
        generation.advance_packed_state(
            pass.context,
            pass.content,
            holdings,
            &demand.packed_progress,
        );
        let (inputs, packed_shares) = (
            generation.collect_inputs(id.dealers),
            generation.get_packed_shares(),
        );
        if let Some(inputs) = &inputs {
            generation.finish_generation(
                pass.context.now,
                (pass.content, pass.spool),
                (key, demand),
                inputs,
            );
        }
        let is_loading = generation.is_loading();
        self.generations.insert(binding, generation);
        Preparation {
            is_loading,
            attempt: claim.attempt,
            id,
            continuity: claim.generation.continuity,
            key_epoch: claim.generation.key_epoch,
            layout_digest: claim.generation.layout_digest,
            inputs,
            packed_shares,
        }
    }

    fn detect_slow_dealers(
        &mut self,
        context: &Context,
        claim: &Claim,
        backoff: &mut SlowDealerBackoff,
    ) {
        let timeout = backoff.get_timeout(claim.attempt, context.peers.len() + 1);
        if let Some(generation) = self.generations.get_mut(&claim.generation.compute_digest())
            && generation.poll_slow_dealers(context, timeout)
        {
            backoff.record_expiry(claim.attempt);
        }
    }

    fn collect_offers(
        &mut self,
        pass: &mut Pass,
        demand: &Demand,
        id: GenerationId,
        is_optional: bool,
    ) -> Option<Vec<claim::Offer>> {
        let binding = id.compute_digest();
        if demand.state.is_restoring && !pass.unused_generations.contains_key(&binding) {
            return None;
        }
        let mut generation = self.take_generation(pass, demand, id);
        generation.is_optional = is_optional;
        generation.spare_dealers.record_queue(pass.unclaimed_bytes);
        pass.unclaimed_bytes += demand.program.size_bytes;
        let (dealers, priority) = (
            pass.context.peer_view.healthy_parties,
            demand.position.priority,
        );
        let offers = generation.collect_offers(
            pass.context,
            pass.content,
            &self.holdings,
            dealers,
            priority,
        );
        self.generations.insert(binding, generation);
        offers
    }

    fn take_generation(
        &mut self,
        pass: &mut Pass,
        demand: &Demand,
        id: GenerationId,
    ) -> Generation {
        let binding = id.compute_digest();
        pass.unused_generations.remove(&binding).unwrap_or_else(|| {
            let parameters = (self.roster.get_parameters().with_lane_count(id.lane_count))
                .filter(|_| id.lane_count > 1);
            let packing = (parameters.zip(demand.program.packable_mask_length)).map(
                |(parameters, mask_length)| {
                    PackedCodec::new(parameters, mask_length, binding).into()
                },
            );
            let codec = BundleCodec {
                scheme: self.scheme,
                roster: self.roster.clone(),
                identity: self.identity.clone(),
                party: pass.context.party,
                keys: self.keys.clone(),
                program: demand.program.program.clone(),
                binding,
                packing,
            };
            Generation::new(
                pass.context.now,
                codec,
                demand.position,
                self.entropy.fork_source(),
            )
        })
    }

    /// Returns whether a quorum responds, but without `leavers` cannot count on the bundles of `claim`.
    /// With `counts_slow_parties`, a slow party does not make up for one that cannot get them.
    fn is_lost(
        &self,
        context: &Context,
        claim: &Claim,
        leavers: PartySet,
        counts_slow_parties: bool,
    ) -> bool {
        let quorum_size = self.roster.get_parameters().get_quorum_size();
        let (mut users, responsive) = (
            self.find_users(context, claim),
            context.get_responsive_parties(),
        );
        if counts_slow_parties && users != responsive {
            users = users & context.find_timely_parties(responsive - users);
        }
        let user_count = match self.needs_packed_quorum(context, claim) {
            true => claim.offers.len(),
            false => quorum_size,
        };
        responsive.len() >= quorum_size && (users - leavers).len() < user_count
    }

    /// Returns whether a quorum responds, and too many of its parties wait in vain for a bundle of `claim`.
    fn has_excluded_parties(&self, context: &Context, claim: &Claim) -> bool {
        let responsive = context.get_responsive_parties();
        let members = (self.holdings).find_members(responsive, claim.generation.compute_digest());
        let parameters = self.roster.get_parameters();
        let excluded_count = (members - self.find_users(context, claim)).len();
        responsive.len() >= parameters.get_quorum_size()
            && has_too_many_excluded(parameters, excluded_count, responsive.len())
    }

    /// Returns the responsive parties that have the bundles of `claim`, or can get them.
    fn find_users(&self, context: &Context, claim: &Claim) -> PartySet {
        let parameters = self.roster.get_parameters();
        let quorum_size = parameters.get_quorum_size();
        let responsive = context.get_responsive_parties();
        let binding = claim.generation.compute_digest();
        let mut users = responsive - self.holdings.find_delayed_parties(responsive, binding);
        let assumed_holders = self.holdings.find_complete_parties(responsive, binding)
            | self.holdings.find_unknown(context.responsive_peers);
        for offer in &claim.offers {
            let holders = self.holdings.find_holders(responsive, binding, offer) | assumed_holders;
            // With PRSS, one of so many holders is in every quorum, so no slow link is waited for.
            let has_source = match self.scheme.has_private_blobs() {
                true => match self.holdings.get_holding(offer.dealer, binding) {
                    Some(holding) if holding.is_repeating_bundle => {
                        responsive.contains(offer.dealer)
                    }
                    holding => {
                        holders.contains(offer.dealer) && holding.is_none_or(Holding::has_blobs)
                    }
                },
                false => holders.len() + quorum_size > parameters.party_count,
            };
            if !has_source {
                users = users & holders;
            }
        }
        users
    }

    fn publish_preparation(
        &mut self,
        digest: JobDigest,
        job: &mut JobState,
        new: Option<Preparation>,
    ) {
        let summarize = |known: &Preparation| {
            (
                known.id,
                known.attempt,
                known.inputs.is_some(),
                known.is_loading,
                known.packed_shares.is_some(),
            )
        };
        if job.preparation.as_deref().map(summarize) != new.as_ref().map(summarize) {
            let new_id = new.as_ref().map(|new| new.id);
            let previous = std::mem::replace(&mut job.preparation, new.map(Arc::new));
            self.events.push_back(Event::Changed {
                job: digest,
                revoked: previous
                    .map(|known| known.id)
                    .filter(|&id| Some(id) != new_id),
            });
        }
    }
}

/// The arguments and the intermediate state of one [`Preparations::advance_jobs`].
struct Pass<'a, 'b> {
    context: &'a mut Context<'b>,
    content: &'a mut Content,
    spool: &'a mut Spool,

    /// The generations that no job has asked for so far.
    unused_generations: BTreeMap<Digest, Generation>,
    /// The size of the preparations so far that have no claim.
    unclaimed_bytes: usize,
}

#[cfg(test)]
mod tests {
    use quorate_circuit::Program;
    use quorate_circuit::report::ReportParameters;
    use quorate_component::action::{Action, Outbox};
    use quorate_component::context::Context;
    use quorate_math::SharingParameters;
    use quorate_transfer::content;
    use quorate_types::continuity::ContinuityValue;
    use rand::SeedableRng;

    use super::*;
    use crate::job_order::JobPosition;
    use crate::spool::tests::create_spool;

    /// Any message or task output of the preparations or the content store.
    pub(super) struct Envelope;

    macro_rules! discard_payloads {
        ($($payload:ty),*) => {$(
            impl From<$payload> for Envelope {
                fn from(_: $payload) -> Self {
                    Self
                }
            }
        )*};
    }
    discard_payloads!(Message, TaskOutput, content::Message, content::TaskOutput);

    /// Returns the context of party 0, whose peers are all responsive.
    pub(super) fn create_context(
        party_count: usize,
    ) -> Context<'static, Outbox<Envelope, Envelope>> {
        Context::with_responsive_peers(Timestamp(1), PartyId(0), party_count, Outbox::default())
    }

    /// Returns the preparations of party 0.
    pub(super) fn create_preparations(
        scheme: &'static dyn BundleScheme,
        parameters: SharingParameters,
    ) -> Preparations {
        let generator = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (roster, mut identities) = Roster::generate_local(parameters, generator);
        let (roster, identity) = (Arc::new(roster), Arc::new(identities.remove(0)));
        Preparations::new(scheme, PartyId(0), roster, identity, [0; 32].into())
    }

    /// Advances one job twice, and returns the number of bundles that party 0 starts to deal.
    fn count_dealing_tasks(continuity: Option<ContinuityValue>, is_restoring: bool) -> usize {
        let context = &mut create_context(3);
        let preparations =
            &mut create_preparations(&MaskedBundles, SharingParameters::new(3, 1).unwrap());
        let content = &mut Content::new(context.now, &Default::default());
        let program = Arc::new(Program::Report(ReportParameters::new(1024, 10)));
        let program = PreparedProgram::new(
            &program,
            preparations.roster.get_parameters(),
            &MaskedBundles,
            quorate_circuit::COMPILER_VERSION,
        )
        .unwrap();
        let position = JobPosition {
            priority: Priority::Due(context.now),
            job: JobDigest(Digest([1; 32])),
        };
        let demands = [Demand {
            program,
            position,
            key_epoch: 0,
            continuity,
            binding: None,
            claim: None,
            has_inputs: false,
            packed_progress: PackedProgress::default(),
            result: None,
            deadline: context.now,
            state: AttemptState {
                is_restoring,
                ..Default::default()
            },
        }];
        context.peer_view.healthy_parties = PartySet::from_iter([context.party]);
        for _ in 0..2 {
            preparations.advance_jobs(context, (content, &mut create_spool(0, 0)), &demands);
        }
        // No peer holds a bundle, so no claim is proposed.
        assert!(preparations.poll_event().is_none());
        let actions = std::iter::from_fn(|| context.outbox.poll_action());
        actions
            .filter(|action| matches!(action, Action::Compute(_)))
            .count()
    }

    #[test]
    fn dealer_deals_once_unless_it_restores_or_lacks_the_continuity_value() {
        let continuity = Some(ContinuityValue::from_bytes([1; 16]));
        assert_eq!(count_dealing_tasks(continuity, false), 1);
        assert_eq!(count_dealing_tasks(continuity, true), 0);
        assert_eq!(count_dealing_tasks(None, false), 0);
    }
}
