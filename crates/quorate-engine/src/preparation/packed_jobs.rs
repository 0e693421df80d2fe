//! Chooses between a packed and an unpacked generation for each job. `docs/design/packed-preparation.md` has the rules.

use quorate_math::{MAX_LANE_COUNT, SharingParameters};
use quorate_types::ids::{JobDigest, PartySet};

use super::claim::{Claim, GenerationId};
use super::packed_stage::{PackedProgress, estimate_packed_bytes};
use super::packing_policy::{FIRST_INPUT_TIMEOUT, choose_packed_parameters};
use super::{Demand, JobState, Pass, Preparations, PreparedProgram};
use crate::job_order::Priority;
use crate::preparation::context::Context;

impl Preparations {
    /// Returns the lanes of the preparation that the job with the digest `job` probably starts from, which determine the
    /// size of its conversion. They are unknown while a packed generation may still get the claim or fall back.
    pub fn predict_lane_count(&self, job: JobDigest, program: &PreparedProgram) -> Option<usize> {
        let known = (self.jobs.get(&job).and_then(|job| job.lane_count))
            .or(self.spooled.get_lane_count(job));
        known.or(self.find_packed_parameters(program).is_none().then_some(1))
    }

    /// Returns whether the claimed preparation of the job with the digest `job` still needs a packed quorum.
    pub fn is_packing(&self, job: JobDigest) -> bool {
        self.jobs.get(&job).is_some_and(|job| job.is_packing)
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
        let is_spooled = self.spooled.get_lane_count(demand.position.job).is_some();
        let keeps_blobs = finished.map_or(!is_spooled, |generation| generation.keeps_own_blobs());
        estimate_packed_bytes(
            mask_length,
            lane_count,
            finished.is_some() || is_spooled,
            keeps_blobs,
        )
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
    /// Returns `None` while it is too early to choose.
    pub(super) fn choose_generation(
        &self,
        pass: &Pass,
        demand: &Demand,
        job: &mut JobState,
        unpacked: GenerationId,
    ) -> Option<GenerationId> {
        let (context, is_due) = (&*pass.context, demand.position.priority.is_due());
        let first_seen_at = *job.first_seen_at.get_or_insert(context.now);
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
            return Some(unpacked);
        };
        let packed = GenerationId {
            lane_count: packing.lane_count,
            ..unpacked
        };
        let generation = pass.unused_generations.get(&packed.compute_digest());
        // The first job in the order would wait for every round, while the links are idle.
        if generation.is_none() && self.jobs.is_empty() {
            // So would one whose submissions start with its creation. Once bundles are dealt, a change could race with their claim.
            let may_be_cold = self.packed_lane_count.is_none()
                && demand.claim.is_none()
                && matches!(demand.position.priority, Priority::Open(_));
            if is_due || (may_be_cold && demand.has_inputs) {
                return Some(unpacked);
            }
            if may_be_cold && context.now - first_seen_at < FIRST_INPUT_TIMEOUT {
                return None;
            }
        }
        // Suspicion comes and goes under load, so it only prevents the start.
        let parties = match generation {
            Some(_) => context.get_responsive_parties(),
            None => context.find_timely_parties(PartySet::default()),
        };
        let [members, leavers] = [packed, unpacked].map(|id| {
            self.holdings
                .find_parties(parties, id.compute_digest(), |_| true)
        });
        if (parties - leavers).len() < packing.get_quorum_size() {
            return Some(unpacked);
        }
        // A party with another `packed_lane_count` has done the step too, and never joins.
        let find_members = |lane_count| {
            let digest = GenerationId {
                lane_count,
                ..unpacked
            }
            .compute_digest();
            self.holdings.find_parties(parties, digest, |_| true)
        };
        let lacks_members = members.len() < packing.get_quorum_size()
            && (2..=MAX_LANE_COUNT)
                .map(find_members)
                .fold(leavers, |all, more| all | more)
                .len()
                >= self.roster.get_parameters().get_quorum_size();
        let is_lagging = lacks_members
            || generation.is_some_and(|generation| generation.could_claim_unpacked(&self.holdings));
        let times = (context.now, context.peer_view.resumed_at);
        (job.fallback_timer).record_lag(times, is_lagging, is_due, packing.party_count);
        Some(packed)
    }

    /// Returns whether `claim` is packed, and neither this party nor t+1 others have its result.
    pub(super) fn needs_packed_quorum(&self, context: &Context, claim: &Claim) -> bool {
        claim.generation.lane_count > 1 && {
            let binding = claim.generation.compute_digest();
            let holders = (self.holdings).find_complete_parties(context.responsive_peers, binding);
            holders.len() <= self.roster.get_parameters().threshold
                && !(self.generations.get(&binding)).is_some_and(|generation| {
                    generation.has_packed_result() || generation.is_loading()
                })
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
        let holders =
            holders | (self.holdings).find_complete_parties(context.responsive_peers, binding);
        let is_lagging = holders.len() < quorum_size
            || matches!(demand.packed_progress, PackedProgress::Lagging);
        let is_due = demand.position.priority.is_due();
        let times = (context.now, context.peer_view.resumed_at);
        (job.fallback_timer).record_lag(times, is_lagging, is_due, context.peers.len() + 1);
        job.fallback_timer.is_expired()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use quorate_circuit::Program;
    use quorate_circuit::report::{ReportParameters, TopKAlgorithm};
    use quorate_transfer::content::Content;
    use quorate_types::continuity::ContinuityValue;
    use quorate_types::ids::Digest;
    use quorate_types::time::Timestamp;

    use super::*;
    use crate::job_order::JobPosition;
    use crate::preparation::DealtBundles;
    use crate::preparation::tests::{create_context, create_preparations};
    use crate::spool::tests::create_spool;

    const PARTY_COUNT: usize = 22;

    /// Advances two open jobs once per second, whose inputs are known as in `input_states`. Returns which of them then take the unpacked generation.
    fn find_unpacked_jobs(healthy_count: usize, input_states: &[bool]) -> [bool; 2] {
        let parameters = SharingParameters::with_default_threshold(PARTY_COUNT).unwrap();
        let context = &mut create_context(PARTY_COUNT);
        context.peer_view.healthy_parties = PartySet::with_all(healthy_count);
        let mut preparations = create_preparations(&DealtBundles, parameters);
        let content = &mut Content::new(context.now, &Default::default());
        let program = Arc::new(Program::Report(ReportParameters {
            algorithm: TopKAlgorithm::FilterFirst,
            ..ReportParameters::new(20_000, 10)
        }));
        let program = PreparedProgram::new(&program, parameters, &DealtBundles, 0).unwrap();

        let jobs = [1, 2].map(|byte| JobDigest(Digest([byte; 32])));
        for &has_inputs in input_states {
            let demands = jobs.map(|job| Demand {
                program: program.clone(),
                position: JobPosition {
                    priority: Priority::Open(Timestamp(9)),
                    job,
                },
                key_epoch: 0,
                continuity: Some(ContinuityValue::from_bytes([1; 16])),
                binding: None,
                claim: None,
                has_inputs,
                state: Default::default(),
                packed_progress: PackedProgress::default(),
                result: None,
                deadline: Timestamp(9),
            });
            preparations.advance_jobs(context, (content, &mut create_spool(0, 0)), &demands);
            context.now = context.now + Duration::from_secs(1);
        }
        jobs.map(|job| preparations.predict_lane_count(job, &program) == Some(1))
    }

    #[test]
    fn the_first_job_is_unpacked_if_a_submission_follows_its_creation_at_once() {
        let outcomes = [&[false, true][..], &[false, false, false, true]]
            .map(|input_states| find_unpacked_jobs(PARTY_COUNT, input_states));
        assert_eq!(outcomes, [[true, false], [false, false]]);
    }

    #[test]
    fn suspects_prevent_packing_unless_they_are_the_majority() {
        let outcomes = [19, 18, 11, 10].map(|count| find_unpacked_jobs(count, &[false])[1]);
        assert_eq!(outcomes, [false, true, true, false]);
    }
}
