//! Epochs start only when they are needed, and without the last resort.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_sim::JobScript;
use quorate_sim::history::FaultKind;
use quorate_sim::oracle::ReportShape;

use crate::common::{select_parties, start_cluster};
use crate::{PARTY_COUNT, build_config, sweep_delays};

/// In a bare quorum, party 2 has the result long before any other has verified and encoded it.
#[test]
fn the_first_holder_of_a_result_waits_for_the_other_voters() {
    let sweep = sweep_delays(0, |seed, _| {
        let mut simulation = start_cluster(build_config(PARTY_COUNT), seed)?;
        simulation.start_fault(FaultKind::Kill, select_parties(0..2));
        for party in select_parties(3..7).iter() {
            simulation.set_task_delay(party, Duration::from_millis(800));
        }
        let shape = ReportShape {
            counterparty_count: 1,
            top_count: 1,
        };
        simulation.start_job(JobScript {
            algorithm: TopKAlgorithm::Shuffle,
            deadline: Duration::from_secs(15),
            ..JobScript::new("job", shape, select_parties(2..7).iter())
        });
        Ok(simulation)
    });
    assert_eq!(sweep.max_epoch_count, 0);
}
