//! The packed preparation on shares, and the report that reads its result.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::input_shares::InputShares;
use quorate_circuit::report::{ReportParameters, TopKAlgorithm};
use quorate_circuit::stage::{InputId, Step};
use quorate_circuit::{PackedMask, Program, ProgramContext};
use quorate_evaluation::evaluation::{
    Checkpoint, StageEvaluator, verify_check, verify_packed_check,
};
use quorate_evaluation::packed_bundle::{NONCE_BYTES, PackedLayout};
use quorate_math::{
    Field, ShareIndex, SharingParameters, check_degree, index_shares, reconstruct_lanes,
};
use quorate_types::ids::{Digest, PartyId};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::dealt_report::DealtParties;
use crate::report_job::{PREPARATION, ReportJob};

const FIELD: Field = Field::Binary;

type Inputs = BTreeMap<InputId, Arc<InputShares>>;

/// The first parties deal, and the last ones open. Each set is one packed quorum.
struct Fixture {
    parameters: SharingParameters,
    report: ReportParameters,
    context: ProgramContext,
    parties: DealtParties,
    layout: Arc<PackedLayout>,
    /// By dealer and receiver.
    blobs: Vec<Vec<Bytes>>,
}

impl Fixture {
    fn new(party_count: usize, lane_count: usize, row_count: usize) -> Self {
        let cluster = SharingParameters::new(party_count, (party_count - 1) / 3)
            .and_then(SharingParameters::with_dealt_randomness)
            .expect("allowed size");
        let parameters = cluster
            .with_lane_count(lane_count)
            .expect("the quorum fits");
        let layout = Arc::new(PackedLayout::new(row_count, parameters, Digest([2; 32])));
        let (parties, rng) = (
            DealtParties::new(cluster),
            &mut ChaCha8Rng::seed_from_u64(1),
        );
        let dealers = &parties.keys[..parameters.get_quorum_size()];
        Self {
            parameters,
            report: ReportParameters {
                algorithm: TopKAlgorithm::FilterFirst,
                ..ReportParameters::new(row_count, row_count.min(40) / 2)
            },
            context: ProgramContext {
                dealers: (0..dealers.len()).collect(),
                ..ProgramContext::from_cluster(cluster)
            },
            blobs: Vec::from_iter(
                dealers
                    .iter()
                    .map(|keys| layout.deal_blobs(keys, &layout.draw_secrets(rng))),
            ),
            parties,
            layout,
        }
    }

    /// Returns each party's inputs to the due job, unless a tag or the check fails.
    fn run_preparation(
        &self,
        blobs: &[Vec<Bytes>],
        mut intercept_round: impl FnMut(usize, &mut [Vec<u8>]),
    ) -> Option<Vec<Inputs>> {
        let (degree, lane_count) = (self.parameters.get_degree(), self.parameters.lane_count);
        let first_opener = self.parameters.party_count - self.parameters.get_quorum_size();
        let stage = Arc::new(
            PackedMask::new(self.report.counterparty_count, self.parameters).build_stage(),
        );
        let (mut evaluators, unpacking_shares): (Vec<_>, Vec<_>) = (self.parties.keys.iter())
            .map(|keys| {
                let blobs = (0..).map(PartyId).zip(
                    blobs
                        .iter()
                        .map(|blobs| blobs[keys.party.to_index()].clone()),
                );
                let (shares, unpacking_shares) =
                    self.layout.clone().extract_shares(keys, &blobs.collect());
                let randomness = Arc::new(shares.create_randomness(PREPARATION));
                let evaluator = StageEvaluator::new(
                    stage.clone(),
                    randomness,
                    Checkpoint::default(),
                    shares.inputs,
                );
                (evaluator.expect("a valid stage"), unpacking_shares)
            })
            .unzip();
        for round in 0..stage.get_round_count() {
            let mut shares =
                Vec::from_iter((0..).zip(&mut evaluators).map(|(party, evaluator)| {
                    evaluator.compute_tagged_shares(PartyId(party), self.parameters.threshold)
                }));
            intercept_round(round, &mut shares);
            let value = reconstruct_lanes(
                FIELD,
                2 * degree,
                lane_count,
                &index_shares(&shares)[first_opener..],
            );
            let value = Bytes::from(value.expect("a packed quorum"));
            for evaluator in &mut evaluators {
                evaluator.run_deferred_work();
                evaluator.apply_tagged_value(&value).ok()?;
            }
        }
        let result = evaluators[0].get_checkpoint();
        let votes = (0..)
            .map(ShareIndex)
            .zip(evaluators.into_iter().map(StageEvaluator::finish_check));
        verify_packed_check(
            FIELD,
            degree,
            lane_count,
            &Vec::from_iter(votes.skip(first_opener)),
        )
        .ok()?;
        Some(Vec::from_iter(
            unpacking_shares
                .iter()
                .map(|shares| shares.unpack_result(&result)),
        ))
    }

    fn create_job(&self, inputs: Vec<Inputs>) -> ReportJob {
        let mut job = ReportJob::with_context(self.context.clone(), self.report.clone(), 0);
        for (party, inputs) in job.cluster.parties.iter_mut().zip(inputs) {
            party.inputs.extend(inputs);
        }
        job
    }

    /// Returns whether a tag, the preparation's check or that of the conversion fails with `blobs`. Otherwise
    /// asserts that the due job has the `expected` inputs.
    fn detects_fault(&self, blobs: &[Vec<Bytes>], job: &ReportJob, expected: &[Inputs]) -> bool {
        let Some(inputs) = self.run_preparation(blobs, |_, _| {}) else {
            return true;
        };
        let (mut cluster, program) = (job.cluster.clone(), Program::Report(self.report.clone()));
        for (party, inputs) in cluster.parties.iter_mut().zip(&inputs) {
            party.inputs.extend(inputs.clone());
        }
        let mut parties = DealtParties::new(self.parties.keys[0].parameters);
        for revealed in [&[][..], &[Bytes::new()]] {
            let Ok(Step::Stage(stage)) = program.build_step(&self.context, revealed) else {
                panic!("the conversion has two stages");
            };
            let (field, votes) = (
                stage.field,
                parties.run_stage(&mut cluster, &Arc::new(stage)),
            );
            if verify_check(field, self.parameters.threshold, &votes).is_err() {
                return true;
            }
        }
        let list_shares = |inputs: &[Inputs]| {
            Vec::from_iter(
                inputs
                    .iter()
                    .flatten()
                    .map(|(_, part)| part.get_masked().clone()),
            )
        };
        assert_eq!(list_shares(&inputs), list_shares(expected));
        false
    }
}

#[test]
fn a_report_on_the_unpacked_mask_is_correct() {
    for (party_count, lane_count, row_count) in [(7, 2, 2), (10, 2, 6001), (13, 3, 500)] {
        let mut fixture = Fixture::new(party_count, lane_count, row_count);
        let inputs = fixture.run_preparation(&fixture.blobs, |_, _| {}).unwrap();
        (fixture.create_job(inputs))
            .run_stages(|cluster, stage| fixture.parties.run_stage(cluster, stage));
    }
}

#[test]
fn every_round_opens_balanced_bits_from_shares_of_full_degree() {
    let fixture = Fixture::new(13, 3, 3000);
    let degree = 2 * fixture.parameters.get_degree();
    let inputs = fixture.run_preparation(&fixture.blobs, |round, shares| {
        let shares = index_shares(shares);
        // A linear opening without its sharing of zero would have half the degree.
        for start in (0..shares[0].1.len() - 8).step_by(8) {
            let words = Vec::from_iter(
                shares
                    .iter()
                    .map(|&(party, share)| (party, &share[start..start + 8])),
            );
            assert!(
                check_degree(FIELD, degree - 1, &words).is_err(),
                "round {round}, byte {start}"
            );
        }
        // A product without its mask is 1 in a quarter of the rows.
        for chunk in reconstruct_lanes(FIELD, degree, 3, &shares)
            .unwrap()
            .chunks_exact(128)
        {
            let one_count: u32 = chunk.iter().map(|byte| byte.count_ones()).sum();
            assert!(
                (416..608).contains(&one_count),
                "round {round}: {one_count}"
            );
        }
    });
    assert!(inputs.is_some());
}

#[test]
fn a_wrong_sent_share_fails_the_tag_of_its_round() {
    let fixture = Fixture::new(10, 2, 64);
    let round_count = PackedMask::new(64, fixture.parameters)
        .build_stage()
        .get_round_count();
    for faulty_round in 0..round_count {
        let mut last_round = 0;
        let inputs = fixture.run_preparation(&fixture.blobs, |round, shares| {
            shares[9][0] ^= u8::from(round == faulty_round);
            last_round = round;
        });
        assert!(
            inputs.is_none() && last_round == faulty_round,
            "round {faulty_round}"
        );
    }
}

#[test]
fn no_corrupted_share_or_secret_of_a_bundle_reaches_the_totals() {
    let fixture = Fixture::new(10, 2, 256);
    let expected = fixture.run_preparation(&fixture.blobs, |_, _| {}).unwrap();
    let job = fixture.create_job(expected.clone());
    let get_point = |party| FIELD.get_evaluation_point(ShareIndex(party));
    // A sharing of 1 that is zero at the t parties after dealer 0, which get no correction of a chosen secret.
    let flipped_secret = Vec::from_iter((0..10).map(|party| {
        (1..=3).fold(1, |product, seeded| {
            let factor = FIELD.multiply_elements(
                get_point(party) ^ get_point(seeded),
                FIELD.invert_element(get_point(seeded)),
            );
            FIELD.multiply_elements(product, factor)
        }) as u8
    }));
    for errors in [flipped_secret, vec![0, 0, 0, 0, 0, 0, 0, 1, 2, 1]] {
        let offsets = (NONCE_BYTES..fixture.blobs[0][4].len()).step_by(1201);
        let is_detected = |&offset: &usize| {
            let mut blobs = fixture.blobs.clone();
            for (blob, &error) in blobs[0]
                .iter_mut()
                .zip(&errors)
                .filter(|(_, error)| **error != 0)
            {
                let mut bytes = blob.to_vec();
                bytes[offset] ^= error;
                *blob = bytes.into();
            }
            fixture.detects_fault(&blobs, &job, &expected)
        };
        // The other offsets are padding.
        assert!(2 * offsets.clone().filter(is_detected).count() > offsets.len());
    }
}
