//! Which bundles party 0 of four requests while its link is reserved.

use quorate_api::content_id::ContentId;
use quorate_circuit::report::ReportParameters;
use quorate_circuit::{COMPILER_VERSION, Program};
use quorate_component::action::Action;
use quorate_math::SharingParameters;
use quorate_types::continuity::ContinuityValue;

use super::claim::Offer;
use super::tests::{create_context, create_preparations};
use super::*;
use crate::job_order::JobPosition;
use crate::spool::tests::create_spool;

/// Returns the dealers whose bundles are requested. Party 1 is the only needed one, and party 2 a spare one.
fn list_requested_dealers(priority: Priority, standby: Option<u8>) -> Vec<u8> {
    let parameters = SharingParameters::new(4, 1).unwrap();
    let (context, mut preparations) = (
        &mut create_context(4),
        create_preparations(&MaskedBundles, parameters),
    );
    context.peer_view.standbys = standby.map(PartyId).into_iter().collect();
    let content = &mut Content::new(context.now, &Default::default());
    content.reserve_link_until(Timestamp(u64::MAX));
    content.handle_tick(context);

    let program = Arc::new(Program::Report(ReportParameters::new(1024, 10)));
    let program =
        PreparedProgram::new(&program, parameters, &MaskedBundles, COMPILER_VERSION).unwrap();
    let generation = GenerationId {
        job: JobDigest(Digest([1; 32])),
        layout_digest: program.layout_digest,
        attempt: 0,
        key_epoch: 0,
        continuity: ContinuityValue::from_bytes([1; 16]),
        lane_count: 1,
    };
    for dealer in [PartyId(1), PartyId(2)] {
        let content = ContentId::from_bytes(&[dealer.0]);
        let offer = Offer { dealer, content };
        let holding = Holding {
            fingerprints: vec![offer.get_fingerprint()],
            offer: Some(offer),
            ..Holding::default()
        };
        let holdings = [(generation.compute_digest(), holding)].into();
        let message = Holdings::new(dealer, 4).set_own(context.now, holdings, true);
        preparations.handle_message(dealer, message.unwrap());
    }
    let demand = Demand {
        program,
        position: JobPosition {
            priority,
            job: generation.job,
        },
        key_epoch: 0,
        continuity: Some(generation.continuity),
        binding: None,
        claim: None,
        has_inputs: false,
        packed_progress: PackedProgress::default(),
        result: None,
        deadline: Timestamp(1),
        state: AttemptState::default(),
    };
    context.peer_view.healthy_parties = PartySet::from_iter([PartyId(1)]);
    preparations.advance_jobs(context, (content, &mut create_spool(0, 0)), &[demand]);
    // The announcement of the holdings goes to all peers, and a request to one.
    let actions = std::iter::from_fn(|| context.outbox.poll_action());
    Vec::from_iter(actions.filter_map(|action| match action {
        Action::Send { receivers, .. } if receivers.len() == 1 => Some(receivers.iter().next()?.0),
        _ => None,
    }))
}

#[test]
fn a_due_job_fetches_its_spare_bundles_over_a_reserved_link_that_the_quorum_needs() {
    assert_eq!(
        list_requested_dealers(Priority::Due(Timestamp(1)), None),
        [1, 2]
    );
}

#[test]
fn a_reserved_link_carries_no_bundle_for_an_open_job_and_no_spare_one_for_a_standby() {
    assert!(list_requested_dealers(Priority::Open(Timestamp(1)), None).is_empty());
    for standby in [0, 2] {
        let dealers = list_requested_dealers(Priority::Due(Timestamp(1)), Some(standby));
        assert_eq!(dealers, [1], "standby={standby}");
    }
}
