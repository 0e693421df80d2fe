//! The bytes that a job deals while its 16 parties wait for the cores of one host. All times are simulated.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_engine::engine::{self, Body, PoolBody};
use quorate_protocol::message::Message;
use quorate_sim::JobScript;
use quorate_sim::history::FaultKind;
use quorate_sim::oracle::ReportShape;
use quorate_types::ids::{BankSet, PartyId, PartySet};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::common::{TestResult, start_cluster};
use crate::dealt::{TIMEOUT, build_config};

const PARTY_COUNT: usize = 16;
const STEP: Duration = Duration::from_millis(20);
/// A party runs for this long on average between two pauses of up to the same duration.
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// Returns the bytes of the corrections of first parts, and those of further parts. Every task takes up to 0.3 s.
/// With `has_pauses`, the scheduler also stops each whole process at random.
fn count_dealt_bytes(has_pauses: bool) -> TestResult<[usize; 2]> {
    let mut config = build_config(PARTY_COUNT);
    config.max_evaluation_time = Duration::from_millis(300);
    let mut simulation = start_cluster(config, 1)?;
    let sizes_bytes = Rc::new([Cell::new(0), Cell::new(0)]);
    let recorded_sizes = sizes_bytes.clone();
    simulation.set_message_filter(move |_, message| {
        if let Message::Engine(engine::Message::Job {
            body: Body::Pool(PoolBody::Correction(id, _)),
            payload,
            ..
        }) = message
        {
            recorded_sizes[id.index.min(1)].update(|size_bytes| size_bytes + payload.len());
        }
    });
    let shape = ReportShape {
        counterparty_count: 1000,
        top_count: 5,
    };
    let mut job = JobScript::new("job", shape, BankSet::with_all(PARTY_COUNT).iter());
    job.algorithm = TopKAlgorithm::FilterFirst;
    (job.submissions.iter_mut()).for_each(|submission| submission.delay = 10 * MAX_PAUSE);
    simulation.start_job(job);
    let (mut random, mut pauses) = (ChaCha8Rng::seed_from_u64(1), [None; PARTY_COUNT]);
    while simulation.count_results() == 0 {
        let now = simulation.get_time();
        assert!(now < TIMEOUT, "the job has no result");
        for (party, pause) in (0..).map(PartyId).zip(&mut pauses) {
            if let Some((fault, _)) = pause.take_if(|(_, end_time)| now >= *end_time) {
                simulation.end_fault(fault);
            } else if has_pauses
                && pause.is_none()
                && random.random_bool(STEP.div_duration_f64(MAX_PAUSE))
            {
                let fault = simulation.start_fault(FaultKind::Freeze, PartySet::from_iter([party]));
                *pause = Some((fault, now + random.random_range(STEP..MAX_PAUSE)));
            }
        }
        simulation.run_for(STEP);
    }
    Ok(sizes_bytes.each_ref().map(Cell::get))
}

/// A known issue: a paused dealer looks like a failed one, so the others deal further parts to do without it.
#[test]
#[ignore = "second tier"]
#[should_panic(expected = "the pauses cause further parts")]
fn pauses_of_all_parties_add_no_dealt_bytes() {
    let (reference, paused) = rayon::join(|| count_dealt_bytes(false), || count_dealt_bytes(true));
    let [
        [reference_bytes, unneeded_bytes],
        [first_bytes, further_bytes],
    ] = [reference, paused].map(|sizes| sizes.expect("the cluster starts"));
    let description = format!(
        "reference_bytes={reference_bytes}, first_bytes={first_bytes}, further_bytes={further_bytes}"
    );
    assert_eq!(unneeded_bytes, 0, "{description}");
    assert!(
        first_bytes + further_bytes <= reference_bytes * 5 / 4,
        "{description}"
    );
    assert!(
        further_bytes == 0,
        "the pauses cause further parts: {description}"
    );
}
