//! Deriving a job's randomness from the PRSS keys of its plan's key epoch.

use quorate_evaluation::evaluation::JobRandomness;
use quorate_math::PrssKeys;
use quorate_types::ids::{Digest, PlanDigest};

use super::PrssMode;
use super::slot::SingleSlot;
use crate::engine::mode::RandomnessMode;
use crate::engine::slots::Slots;
use crate::engine::snapshot::{CertifiedSnapshot, Snapshot};
use crate::engine::{Assignment, RandomnessSource};

impl RandomnessSource for PrssKeys {
    fn create_mode(&self) -> Box<dyn RandomnessMode> {
        Box::new(PrssMode)
    }

    fn create_slots(&self) -> Box<dyn Slots> {
        Box::new(SingleSlot)
    }

    fn can_prepare_early(&self) -> bool {
        true
    }

    fn get_key_digest(&self) -> Option<Digest> {
        Some(Digest(self.get_setup_digest()))
    }

    fn derive_randomness(&self, job: &Assignment, base: &Snapshot) -> Option<JobRandomness> {
        let derive_label = |digest: PlanDigest, preparation: Option<PlanDigest>| {
            let scope = (job.compiler_version, digest, preparation);
            PlanDigest(Digest::from_value("quorate v4 masks", &scope))
        };
        // After a rollback of all disks, one attempt of one plan can get a second preparation.
        let preparation = base.preparation.map(|id| id.digest);
        let label = derive_label(job.plan, preparation);
        let randomness = JobRandomness::new(self, label, base.position.attempt);
        Some(match preparation {
            Some(digest) => randomness.with_preparation(self, derive_label(digest, preparation)),
            None => randomness,
        })
    }

    fn restore_masks(
        &self,
        public: CertifiedSnapshot,
        _: Option<&[u8]>,
    ) -> Option<CertifiedSnapshot> {
        public.add_disk_form(self)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quorate_circuit::report::ReportParameters;
    use quorate_circuit::stage::VariableId;
    use quorate_circuit::{Builder, Phase, Program, ProgramContext};
    use quorate_evaluation::evaluation::{Checkpoint, StageEvaluator};
    use quorate_math::{
        Field, PermutationShape, PrssDealer, SharingParameters, Subset, reconstruct_vector,
    };
    use quorate_types::ids::PartySet;
    use quorate_types::time::Timestamp;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::preparation::PreparationId;

    /// Opens the PRSS permutation of the plan with the digest byte `plan`, or of its preparation if
    /// `plan` equals `preparation`. Returns it with a masked copy.
    fn open_permutation(plan: u8, preparation: u8) -> (Vec<u8>, Vec<u8>) {
        let base = Snapshot::with_no_layers(Default::default()).with_preparation(PreparationId {
            digest: PlanDigest(Digest([preparation; 32])),
            dealers: PartySet::with_all(1),
        });
        let phase = match plan == preparation {
            true => Phase::Preparation,
            false => Phase::Remainder,
        };
        open_permutation_after(plan, phase, &base, 1)
    }

    fn open_permutation_after(
        plan: u8,
        phase: Phase,
        base: &Snapshot,
        compiler_version: u32,
    ) -> (Vec<u8>, Vec<u8>) {
        let parameters = SharingParameters::new(3, 1).unwrap();
        let dealer =
            PrssDealer::generate_seeds(parameters, &mut ChaCha8Rng::seed_from_u64(1)).unwrap();
        let mut builder = Builder::new(Field::Binary);
        let rows = builder.create_literal((0..64).collect());
        let shape = PermutationShape {
            block_count: 1,
            row_length: 1,
            block_size: 64,
        };
        let permuted = builder.permute_rows(rows, Subset::from_members([0]), shape);
        builder.reveal_value(permuted);
        builder.store_variable(VariableId(0), permuted);
        let stage = Arc::new(builder.compile_stage());
        let shares = [0, 1, 2].map(|party| {
            let keys = Arc::new(dealer.build_party_keys(party).unwrap());
            let assignment = Assignment {
                plan: PlanDigest(Digest([plan; 32])),
                position: crate::job_order::JobPosition::from_index(0),
                due_at: Timestamp::default(),
                program: Arc::new(Program::Report(ReportParameters::new(64, 1))).into(),
                program_context: ProgramContext {
                    phase,
                    ..ProgramContext::from_cluster(parameters)
                },
                randomness: keys,
                needs_dealers: true,
                compiler_version,
                decided_plan: None,
            };
            let randomness = Arc::new(assignment.derive_randomness(base).unwrap());
            let evaluator =
                StageEvaluator::new(stage.clone(), randomness, Checkpoint::default(), [].into());
            evaluator.unwrap().compute_shares()
        });
        let shares = quorate_math::index_shares(&shares);
        let mut permutation = reconstruct_vector(Field::Binary, 2, &shares).unwrap();
        let mut masked = permutation.split_off(64);
        if !stage.openings[0].is_revealed() {
            std::mem::swap(&mut permutation, &mut masked);
        }
        (permutation, masked)
    }

    #[test]
    fn a_plan_has_the_permutation_of_its_preparation() {
        let (prepared, _) = open_permutation(1, 1);
        assert_eq!(prepared, open_permutation(2, 1).0);
        assert_ne!(prepared, open_permutation(2, 3).0);
    }

    #[test]
    fn another_compiler_version_has_other_permutations_and_masks() {
        let base = Snapshot::with_no_layers(Default::default());
        let prepared = base.with_preparation(PreparationId {
            digest: PlanDigest(Digest([1; 32])),
            dealers: PartySet::with_all(1),
        });
        for (plan, phase, base) in [
            (2, Phase::Whole, &base),
            (1, Phase::Preparation, &prepared),
            (2, Phase::Remainder, &prepared),
        ] {
            let [first, second] = [1, 2].map(|version| {
                let (permutation, mut mask) = open_permutation_after(plan, phase, base, version);
                Field::Binary.subtract_vector(&mut mask, &permutation);
                (permutation, mask)
            });
            assert!(first.0 != second.0 && first.1 != second.1, "{phase:?}");
        }
    }

    #[test]
    fn one_attempt_of_one_plan_has_other_masks_under_another_preparation() {
        let [first, second] = [1, 3].map(|preparation| {
            let (value, mut mask) = open_permutation(2, preparation);
            Field::Binary.subtract_vector(&mut mask, &value);
            mask
        });
        assert_ne!(first, second);
    }
}
