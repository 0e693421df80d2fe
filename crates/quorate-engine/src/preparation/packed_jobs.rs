//! Chooses between a packed and an unpacked generation for each job. `docs/packed-preparation.md` has the rules.

use quorate_math::SharingParameters;
use quorate_types::ids::{JobDigest, PartySet};

use super::claim::{Claim, GenerationId};
use super::packed_stage::{PackedProgress, estimate_packed_bytes};
use super::packing_policy::choose_packed_parameters;
use super::{Demand, JobState, Pass, Preparations, PreparedProgram};
use crate::preparation::context::Context;

impl Preparations {
    /// Returns the lanes of the preparation that the job with the digest `job` probably starts from, which determine the
    /// size of its conversion. They are unknown while a packed generation may still get the claim or fall back.
    pub fn predict_lane_count(&self, job: JobDigest, program: &PreparedProgram) -> Option<usize> {
        let known = self.jobs.get(&job).and_then(|job| job.lane_count);
        known.or(self.find_packed_parameters(program).is_none().then_some(1))
    }

    /// Returns about the memory that the preparation of `demand` takes from now on.
    pub fn estimate_size_bytes(&self, demand: &Demand) -> usize {
        let program = &demand.program;
        let lane_count = (self.predict_lane_count(demand.position.job, program)).or(self
            .find_packed_parameters(program)
            .map(|packing| packing.lane_count));
        let Some((lane_count @ 2.., mask_length)) = lane_count.zip(program.packable_mask_length)
        else {
            return program.size_bytes;
        };
        let finished = (demand.claim)
            .and_then(|claim| self.generations.get(&claim.generation.compute_digest()))
            .filter(|generation| generation.has_packed_result());
        let keeps_blobs = finished.is_none_or(|generation| generation.keeps_own_blobs());
        estimate_packed_bytes(mask_length, lane_count, finished.is_some(), keeps_blobs)
    }

    fn find_packed_parameters(&self, program: &PreparedProgram) -> Option<SharingParameters> {
        choose_packed_parameters(
            self.roster.get_parameters(),
            program.packable_mask_length?,
            self.packed_lane_count,
        )
    }

    /// Returns the responsive peers that cannot do without the generation `unpacked`, or without its packed form.
    pub(super) fn find_leavers(
        &self,
        context: &Context,
        demand: &Demand,
        unpacked: GenerationId,
    ) -> PartySet {
        let packed = (self.find_packed_parameters(&demand.program)).map(|packing| GenerationId {
            lane_count: packing.lane_count,
            ..unpacked
        });
        (packed.into_iter().chain([unpacked]))
            .flat_map(|id| {
                self.holdings
                    .find_members(context.responsive_peers, id.compute_digest())
                    .iter()
            })
            .collect()
    }

    /// Returns the generation whose bundles this party collects: `unpacked`, or the packed one that competes for its register.
    pub(super) fn choose_generation(
        &self,
        pass: &Pass,
        demand: &Demand,
        job: &mut JobState,
        unpacked: GenerationId,
    ) -> GenerationId {
        let (context, is_due) = (&*pass.context, demand.position.priority.is_due());
        // A due job that has lost a preparation takes the path with fewer rounds.
        let has_fallen_back = (is_due && (demand.claim.is_some() || unpacked.attempt > 0))
            || !job.rejected.is_empty()
            || job.fallback_timer.is_expired()
            || pass
                .unused_generations
                .contains_key(&unpacked.compute_digest());
        let Some(packing) = self
            .find_packed_parameters(&demand.program)
            .filter(|_| !has_fallen_back)
        else {
            return unpacked;
        };
        let packed = GenerationId {
            lane_count: packing.lane_count,
            ..unpacked
        };
        let generation = pass.unused_generations.get(&packed.compute_digest());
        // The first job in the order would wait for every round, while the links are idle.
        if generation.is_none() && is_due && self.jobs.is_empty() {
            return unpacked;
        }
        // Suspicion comes and goes under load, so it only prevents the start.
        let parties = match generation {
            Some(_) => context.get_responsive_parties(),
            None => pass.view.preferred_dealers,
        };
        let [members, leavers] = [packed, unpacked].map(|id| {
            self.holdings
                .find_parties(parties, id.compute_digest(), |_| true)
        });
        if (parties - leavers).len() < packing.get_quorum_size() {
            return unpacked;
        }
        let lacks_members = (members | leavers).len()
            >= self.roster.get_parameters().get_quorum_size()
            && members.len() < packing.get_quorum_size();
        let is_lagging = lacks_members
            || generation.is_some_and(|generation| generation.could_claim_unpacked(&self.holdings));
        (job.fallback_timer).record_lag(context.now, is_lagging, is_due, packing.party_count);
        packed
    }

    /// Returns whether `claim` is packed, and neither this party nor t+1 others have its result.
    pub(super) fn needs_packed_quorum(&self, context: &Context, claim: &Claim) -> bool {
        claim.generation.lane_count > 1 && {
            let binding = claim.generation.compute_digest();
            let holders =
                (self.holdings).find_parties(context.responsive_peers, binding, |holding| {
                    holding.has_packed_result
                });
            holders.len() <= self.roster.get_parameters().threshold
                && !(self.generations.get(&binding))
                    .is_some_and(|generation| generation.has_packed_result())
        }
    }

    /// Runs the fallback timer of `job` while its `claim` needs a packed quorum. Returns whether it has expired.
    pub(super) fn poll_fallback(
        &self,
        context: &Context,
        demand: &Demand,
        job: &mut JobState,
        claim: &Claim,
    ) -> bool {
        if !self.needs_packed_quorum(context, claim) {
            return false;
        }
        let (binding, quorum_size) = (claim.generation.compute_digest(), claim.offers.len());
        let holders = (claim.offers.iter())
            .fold(context.get_responsive_parties(), |parties, offer| {
                self.holdings.find_holders(parties, binding, offer)
            });
        let is_lagging = holders.len() < quorum_size
            || matches!(demand.packed_progress, PackedProgress::Lagging);
        let is_due = demand.position.priority.is_due();
        (job.fallback_timer).record_lag(context.now, is_lagging, is_due, context.peers.len() + 1);
        job.fallback_timer.is_expired()
    }
}
