//! The pool of one job at party 0 of 4, with t = 1.

use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_evaluation::dealing::{Demand, SegmentId};
use quorate_math::Field;
use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{Digest, JobDigest, PartySet};

use super::{Claim, Decision, Forecast, PoolBody, PoolState};
use crate::engine::context::Action;
use crate::engine::resources::JobContext;
use crate::engine::tests::components::run_test;
use crate::engine::tests::tentative_plan::Mode;
use crate::engine::{Attempt, Body, Message};

pub(super) const JOB: JobDigest = JobDigest(Digest([1; 32]));
pub(super) const CONTINUITY: ContinuityValue = ContinuityValue::from_bytes([1; 16]);
pub(super) const DEMAND: Demand = Demand {
    field: Field::Binary,
    element_bytes: 64,
    bit_bytes: 64,
    zero_bytes: 64,
};
pub(super) const SEGMENT: SegmentId = SegmentId {
    job: JOB,
    continuity: CONTINUITY,
    stage_index: 0,
    generation: 0,
    demand: DEMAND,
    absent_parties: PartySet::EMPTY,
};
pub(super) const FORECAST: Forecast = Forecast {
    demand: DEMAND,
    layer_count: 5,
    is_exact: true,
};

/// Returns the claim of `generation` of stage 0 by `attempt`, with the dealers 0 to 2.
pub(super) fn build_claim(generation: u32, attempt: u32) -> Decision {
    let claim = Claim {
        attempt: Attempt(attempt),
        demand: DEMAND,
        dealers: PartySet::with_all(3),
        absent_parties: PartySet::EMPTY,
    };
    Decision::Claim {
        stage_index: 0,
        generation,
        claim,
    }
}

/// Runs `test` on the pool of an admitted job whose window has only [`SEGMENT`].
pub(super) fn run_pool_test(test: impl FnOnce(&mut PoolState, &mut JobContext)) {
    run_test(Mode::Dealt, |_, context| {
        let keys = PairwiseKeys::new(
            &context.engine.roster,
            &context.engine.identity,
            context.party,
        );
        let mut pool = PoolState::new(JOB, keys.into());
        pool.claims.continuity.set_value(Some(CONTINUITY));
        (pool.consumer.is_admitted, pool.consumer.members) = (true, context.peers);
        pool.window.set_forecast(0, FORECAST);
        (pool.window).select_segments(
            &pool.consumer,
            &pool.claims,
            &pool.entries,
            context.parameters,
        );
        pool.open_entry(SEGMENT).unwrap();
        test(&mut pool, context);
    });
}

/// Empties the outbox, and returns the pool's messages with their receivers.
pub(super) fn take_messages(context: &mut JobContext) -> Vec<(PartySet, PoolBody)> {
    let actions = std::iter::from_fn(|| context.outbox.poll_action());
    Vec::from_iter(actions.filter_map(|action| match action {
        Action::Send {
            receivers,
            message:
                Message::Job {
                    body: Body::Pool(body),
                    ..
                },
            ..
        } => Some((receivers, body)),
        _ => None,
    }))
}
