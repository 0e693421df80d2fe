//! Rolling restarts while a job runs. A restarted party has lost shares that only their dealers can send.

use std::collections::VecDeque;
use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript, Simulation};
use quorate_types::ids::{BankSet, PartyId};
use rayon::prelude::*;

use crate::common::{TestResult, assert_slowdowns, select_parties, start_cluster};
use crate::dealt::{TIMEOUT, build_config, build_open_job, build_restart_configs, find_maximum};

const MAX_RESTART_COUNT: usize = 24;
const DOWNTIME: Duration = Duration::from_millis(500);
/// The limit of the wait for open jobs, plus 2 s for the sync.
const READY_TIMEOUT: Duration = Duration::from_secs(8);

struct RollingRestart {
    party_count: usize,
    algorithm: TopKAlgorithm,
    /// The number of parties that are down at once.
    down_count: usize,
    /// Whether the next party may stop, after the restart of this one.
    may_continue: fn(&Simulation, PartyId) -> bool,
    /// The time from then to the next stop.
    delay: Duration,
}

impl RollingRestart {
    /// Returns the time from the first layer of a job to its result, with up to `restart_count` restarts.
    fn measure_job_time(
        &self,
        config: &ClusterConfig,
        restart_count: usize,
    ) -> TestResult<Duration> {
        let mut simulation = start_cluster(config.clone(), 0)?;
        let shape = ReportShape {
            counterparty_count: 1000,
            top_count: 5,
        };
        simulation.start_job(JobScript {
            algorithm: self.algorithm,
            ..JobScript::new("job", shape, BankSet::with_all(self.party_count).iter())
        });
        simulation.run_until("the job starts", TIMEOUT, |simulation| {
            simulation.count_events(|kind| matches!(kind, EventKind::SegmentConsumed { .. })) > 0
        })?;
        let has_result = |simulation: &Simulation| simulation.count_results() > 0;
        let (start_time, mut outages) = (simulation.get_time(), VecDeque::new());
        for index in (0..self.party_count as u8).cycle().take(restart_count) {
            if has_result(&simulation) {
                break;
            }
            outages.push_back((
                index,
                simulation.start_fault(FaultKind::Kill, select_parties([index])),
            ));
            if outages.len() == self.down_count
                && let Some((index, outage)) = outages.pop_front()
            {
                simulation.run_for(DOWNTIME);
                simulation.end_fault(outage);
                simulation.run_until("the party is back", TIMEOUT, |simulation| {
                    (self.may_continue)(simulation, PartyId(index))
                })?;
                simulation.run_for(self.delay);
            }
        }
        for (_, outage) in outages {
            simulation.end_fault(outage);
        }
        simulation.run_until("the result arrives", TIMEOUT, has_result)?;
        Ok(simulation.get_time() - start_time)
    }

    /// Returns the job time with all restarts, divided by that with none.
    fn measure_slowdown(&self, config: &ClusterConfig) -> f64 {
        let [no_fault_time, job_time] = [0, MAX_RESTART_COUNT].map(|count| {
            self.measure_job_time(config, count)
                .expect("the job finishes")
        });
        job_time.div_duration_f64(no_fault_time)
    }

    fn assert_bounded_delay(&self) {
        let slowdowns =
            build_restart_configs(self.party_count).map(|config| self.measure_slowdown(&config));
        assert!(
            slowdowns.iter().all(|&slowdown| slowdown <= 3.0),
            "slowdowns={slowdowns:.1?} without and with a spool exceed 3"
        );
    }
}

/// Returns whether `/readyz` would succeed.
fn is_ready(simulation: &Simulation, party: PartyId) -> bool {
    (simulation.get_statistics(party))
        .is_some_and(|statistics| statistics.is_ready && statistics.has_rejoined_jobs)
}

#[test]
#[ignore = "second tier"]
fn a_chunked_report_continues_while_one_party_restarts_after_each_repair() {
    let restart = RollingRestart {
        party_count: 4,
        algorithm: TopKAlgorithm::ChunkedFilter,
        down_count: 1,
        may_continue: |simulation, party| is_ready(simulation, party) && simulation.is_repaired(),
        delay: Duration::from_millis(500),
    };
    restart.assert_bounded_delay();
}

#[test]
#[ignore = "second tier"]
fn a_job_on_a_bare_quorum_continues_while_restarts_wait_only_for_readiness() {
    let restart = RollingRestart {
        party_count: 7,
        algorithm: TopKAlgorithm::Shuffle,
        down_count: 2,
        may_continue: is_ready,
        delay: Duration::from_millis(300),
    };
    restart.assert_bounded_delay();
}

#[test]
#[ignore = "second tier"]
fn a_job_that_has_started_and_is_queued_again_does_not_delay_readiness() -> TestResult {
    const SMALL_JOB_COUNT: usize = 32;
    const DEADLINE: Duration = Duration::from_secs(15);
    let mut config = build_config(4);
    config.latency = Duration::from_millis(50)..=Duration::from_millis(50);
    config.engine.memory_budget_bytes = 1;
    let mut simulation = start_cluster(config, 0)?;
    let mut start_job = |id: &str, counterparty_count, deadline| {
        let shape = ReportShape {
            counterparty_count,
            top_count: 5,
        };
        let mut job = JobScript::new(id, shape, BankSet::with_all(4).iter());
        job.submissions.pop();
        simulation.start_job(JobScript { deadline, ..job });
    };
    // The large job starts first, and then yields to the small ones.
    start_job("large", 40_000, DEADLINE);
    for index in 0..SMALL_JOB_COUNT {
        let deadline = DEADLINE + Duration::from_millis(700);
        start_job(&format!("small-{index}"), 24, deadline);
    }
    let has_started = |simulation: &Simulation| {
        simulation.count_events(|kind| matches!(kind, EventKind::SegmentConsumed { .. })) > 0
    };
    simulation.run_until("a job starts", TIMEOUT, has_started)?;
    let statistics = simulation.get_statistics(PartyId(1)).expect("it runs");
    assert_eq!(statistics.engine.running_job_count, 1);
    simulation.run_until("a job finishes", TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })?;
    let outage = simulation.start_fault(FaultKind::Kill, select_parties([0]));
    simulation.run_for(DOWNTIME);
    simulation.end_fault(outage);
    simulation.run_until("the party is ready", TIMEOUT, |simulation| {
        is_ready(simulation, PartyId(0))
    })?;
    let result_count = simulation.count_results();
    assert!(
        result_count <= SMALL_JOB_COUNT / 2,
        "the party became ready only at result_count={result_count}"
    );
    Ok(())
}

/// Party 6 returns at several times around the deadline, while party 0 is down. Once it is ready, party 1 stops.
#[test]
#[ignore = "second tier"]
fn a_party_that_restarts_around_the_deadline_is_ready_only_once_it_can_compute() {
    const DEADLINE: Duration = Duration::from_secs(6);
    let count_discards = |config, lead_ms: u64| -> TestResult<u64> {
        let mut simulation = start_cluster(config, 0)?;
        simulation.start_job(build_open_job(DEADLINE));
        simulation.run_for(DEADLINE - Duration::from_millis(lead_ms) - DOWNTIME);
        simulation.start_fault(FaultKind::Kill, select_parties([0]));
        let outage = simulation.start_fault(FaultKind::Kill, select_parties([6]));
        simulation.run_for(DOWNTIME);
        simulation.end_fault(outage);
        simulation.run_until("the party is ready", TIMEOUT, |simulation| {
            is_ready(simulation, PartyId(6))
        })?;
        simulation.start_fault(FaultKind::Kill, select_parties([1]));
        simulation.run_until("the result arrives", TIMEOUT, |simulation| {
            simulation.count_results() > 0
        })?;
        Ok(find_maximum(&simulation, |statistics| {
            statistics.randomness_discard_count
        }))
    };
    let discard_counts: Vec<_> = ([0, 200, 400, 600, 800].into_par_iter())
        .map(|lead_ms| {
            build_restart_configs(7)
                .map(|config| count_discards(config, lead_ms).expect("the job finishes"))
        })
        .collect();
    assert_eq!(discard_counts, [[0; 2]; 5]);
}

/// Each pair of restarts moves the open job to its next attempt, whose replacement delay doubles from the fifth on.
#[test]
#[ignore = "second tier"]
fn overlapping_restarts_do_not_prolong_the_wait_for_an_open_job() -> TestResult {
    (build_restart_configs(7).into_iter()).try_for_each(restart_pairs_of_parties)
}

fn restart_pairs_of_parties(config: ClusterConfig) -> TestResult {
    let mut simulation = start_cluster(config, 0)?;
    simulation.start_job(build_open_job(Duration::from_secs(3600)));
    for index in 0..12 {
        simulation.run_for(Duration::from_secs(2));
        let parties = [2 * index % 7, (2 * index + 1) % 7];
        let outages =
            parties.map(|party| simulation.start_fault(FaultKind::Kill, select_parties([party])));
        for (party, outage) in parties.into_iter().zip(outages) {
            simulation.end_fault(outage);
            simulation.run_until("the party is ready", READY_TIMEOUT, |simulation| {
                is_ready(simulation, PartyId(party))
            })?;
        }
    }
    Ok(())
}

/// Jobs with earlier deadlines evict the claimed segments of the first ones. Party 6 restarts with a budget that
/// holds them all, and requests them from party 0, which stays responsive through a relay.
#[test]
#[ignore = "second tier"]
fn a_relayed_dealer_that_has_evicted_an_open_job_does_not_block_readiness() -> TestResult {
    let mut config = build_config(7);
    let default_budget_bytes = config.engine.memory_budget_bytes;
    config.engine.memory_budget_bytes = 400 << 10;
    let mut simulation = start_cluster(config, 0)?;
    for index in 0..10 {
        simulation.start_job(JobScript {
            id: format!("job-{index}"),
            ..build_open_job(Duration::from_secs(3600 - 60 * index))
        });
        simulation.run_for(Duration::from_secs(1));
    }
    simulation.start_fault(FaultKind::LinkCut, select_parties([0, 6]));
    simulation.set_memory_budget(default_budget_bytes);
    let outage = simulation.start_fault(FaultKind::Kill, select_parties([6]));
    simulation.run_for(DOWNTIME);
    simulation.end_fault(outage);
    simulation.run_until("the party is ready", READY_TIMEOUT, |simulation| {
        is_ready(simulation, PartyId(6))
    })
}

/// Each stop follows the previous party's sync, before that party has its dealings again, so without a spool it costs an epoch.
#[test]
#[ignore = "second tier"]
#[should_panic(expected = "late jobs")]
fn a_job_continues_while_restarts_do_not_wait_for_readiness() {
    let paced = RollingRestart {
        party_count: 7,
        algorithm: TopKAlgorithm::FilterFirst,
        down_count: 2,
        may_continue: is_ready,
        delay: Duration::ZERO,
    };
    paced.assert_bounded_delay();
    let unpaced = RollingRestart {
        may_continue: |simulation, party| {
            (simulation.get_statistics(party)).is_some_and(|statistics| statistics.is_ready)
        },
        ..paced
    };
    let [volatile_slowdown, slowdown] =
        build_restart_configs(7).map(|config| unpaced.measure_slowdown(&config));
    assert!(
        slowdown <= 3.0,
        "slowdown={slowdown:.1} with a spool exceeds 3"
    );
    assert_slowdowns(&[volatile_slowdown], 13.0);
}
