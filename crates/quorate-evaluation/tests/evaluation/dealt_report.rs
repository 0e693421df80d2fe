//! The report on shares whose masks come from dealt segments.

use std::sync::Arc;

use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::report::{ReportParameters, TopKAlgorithm};
use quorate_circuit::stage::Stage;
use quorate_circuit::{Program, ProgramContext};
use quorate_evaluation::dealing::{Segment, SegmentId};
use quorate_evaluation::evaluation::{
    CheckShare, JobRandomness, MaskShares, SegmentLayout, StateShare,
};
use quorate_math::{ShareIndex, SharingParameters, check_degree, index_shares};
use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{Attempt, Digest, JobDigest, PartySet, PlanDigest};
use quorate_types::roster::Roster;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, Hooks};
use crate::fixture::NoHooks;
use crate::report_job::ReportJob;

/// Each party's keys, and its shares of the masks of the checkpoint.
#[derive(Clone)]
pub struct DealtParties {
    pub keys: Arc<[PairwiseKeys]>,
    masks: Vec<MaskShares>,
    /// Those of the last stage.
    pub state_shares: Vec<StateShare>,
}

impl DealtParties {
    pub fn new(parameters: SharingParameters) -> Self {
        let (roster, identities) =
            Roster::generate_local(parameters, &mut ChaCha8Rng::seed_from_u64(1));
        Self {
            keys: (roster.get_parties().iter().zip(&identities))
                .map(|(party, identity)| PairwiseKeys::new(&roster, identity, party))
                .collect(),
            masks: vec![MaskShares::default(); parameters.party_count],
            state_shares: Vec::new(),
        }
    }

    fn deal_segment(&self, id: SegmentId) -> Vec<Arc<Segment>> {
        let parties: PartySet = self.keys.iter().map(|keys| keys.party).collect();
        let dealings = Vec::from_iter(
            self.keys
                .iter()
                .map(|keys| id.get_part(0).deal_corrections(keys, parties)),
        );
        let extract_segment = |keys: &PairwiseKeys| {
            let corrections = (parties.iter().zip(&dealings))
                .filter_map(|(dealer, dealing)| Some((dealer, dealing.get(&keys.party)?.clone())));
            let dealers = parties
                .iter()
                .take(id.list_dealer_counts(keys.parameters)[0])
                .collect();
            Arc::new(id.extract_segment(keys, dealers, &[corrections.collect()]))
        };
        self.keys.iter().map(extract_segment).collect()
    }

    /// Runs `stage` with a new segment, and asserts that the state shares of its checkpoint agree.
    pub fn run_stage(
        &mut self,
        cluster: &mut Cluster,
        stage: &Arc<Stage>,
    ) -> Vec<(ShareIndex, CheckShare)> {
        let check_shares = self.evaluate_stage(cluster, stage);
        let field = cluster.parties[0].checkpoint.get_mask_field(stage.field);
        let state_shares = index_shares(&self.state_shares);
        assert_eq!(
            check_degree(field, cluster.parameters.threshold, &state_shares),
            Ok(())
        );
        check_shares
    }

    /// Runs `stage` with a new segment, and returns the check shares.
    pub fn evaluate_stage(
        &mut self,
        cluster: &mut Cluster,
        stage: &Arc<Stage>,
    ) -> Vec<(ShareIndex, CheckShare)> {
        self.evaluate_with_hooks(cluster, stage, &NoHooks)
    }

    pub fn evaluate_with_hooks(
        &mut self,
        cluster: &mut Cluster,
        stage: &Arc<Stage>,
        hooks: &impl Hooks,
    ) -> Vec<(ShareIndex, CheckShare)> {
        let (plan, layout) = (PlanDigest(Digest::default()), SegmentLayout::new(stage));
        let segments = self.deal_segment(SegmentId {
            continuity: ContinuityValue::from_bytes([0; 16]),
            job: JobDigest(plan.0),
            stage_index: cluster.parties[0].checkpoint.revealed.len() as u32,
            generation: 0,
            demand: layout.demand,
            absent_parties: Default::default(),
        });
        for (party, segment) in cluster.parties.iter_mut().zip(&segments) {
            let segment = Some((SegmentLayout::new(stage), segment.clone()));
            let masks = self.masks[party.index].clone();
            party.randomness = Arc::new(JobRandomness::with_dealt_shares(
                plan,
                Attempt(0),
                masks,
                segment,
            ));
        }
        let check_shares = cluster.run_stage(stage, hooks);
        self.state_shares.clear();
        for party in &mut cluster.parties {
            let masks = &mut self.masks[party.index];
            *masks = party.randomness.select_masks(&party.checkpoint);
            (self.state_shares).extend(masks.compute_state_share(&party.checkpoint, stage.field));
            party.randomness = Arc::new(JobRandomness::with_dealt_shares(
                plan,
                Attempt(0),
                masks.clone(),
                None,
            ));
        }
        check_shares
    }
}

#[test]
#[ignore = "second tier"]
fn reports_with_any_mix_of_encodings_are_correct() {
    let sharing = SharingParameters::new(7, 2).and_then(SharingParameters::with_dealt_randomness);
    let sharing = sharing.expect("allowed size");
    for bit_input_banks in [0..0, 1..3, 0..7] {
        for (counterparty_count, top_count) in [(2, 1), (12_001, 20), (50, 50)] {
            let context = ProgramContext {
                dealers: vec![1, 2, 6],
                ..ProgramContext::from_cluster(sharing)
            };
            let parameters = ReportParameters::new(counterparty_count, top_count);
            let mut parties = DealtParties::new(sharing);
            let banks = Vec::from_iter(bit_input_banks.clone());
            ReportJob::with_bit_inputs(context, parameters, &banks, 0)
                .run_stages(|cluster, stage| parties.run_stage(cluster, stage));
        }
    }
}

#[test]
fn filtering_first_is_correct_and_its_stages_fit_their_predicted_segments() {
    let sharing = SharingParameters::new(7, 2).and_then(SharingParameters::with_dealt_randomness);
    let sharing = sharing.expect("allowed size");
    for (counterparty_count, top_count) in [(2, 1), (500, 30), (12_001, 20)] {
        let parameters = ReportParameters {
            algorithm: TopKAlgorithm::FilterFirst,
            ..ReportParameters::new(counterparty_count, top_count)
        };
        let program = Program::Report(parameters.clone());
        let context = program.create_context(sharing, sharing.party_count);
        let predicted = (program.predict_stages(&context, &[])).expect("the stages have bounds");
        let (mut parties, mut demands) = (DealtParties::new(sharing), Vec::new());
        ReportJob::with_context(context, parameters, 0).run_stages(|cluster, stage| {
            demands.push(SegmentLayout::new(stage).demand);
            parties.run_stage(cluster, stage)
        });
        for (index, &demand) in demands[1..].iter().enumerate() {
            assert!(
                SegmentLayout::new(&predicted[index])
                    .demand
                    .covers_demand(demand)
            );
        }
    }
}
