//! Simulates the top of the hour, and prints its times and the bytes that a party receives by message kind.
//!
//! Each organization has one uplink and one downlink. Computation takes a few milliseconds per task, whatever its size.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use clap::Parser;
use quorate_engine::engine::{self, Body};
use quorate_math::SharingParameters;
use quorate_protocol::message::Message;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript, RunError, Simulation};
use quorate_types::ids::{BankSet, PartyId, PartySet};
use rand::{Rng, SeedableRng};

const PARTY_COUNT: usize = 11;
const TIMEOUT: Duration = Duration::from_secs(600);
const FREEZE_DURATION: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 30)]
    jobs: usize,
    /// Divides the 40,000 rows, k, the bandwidth and the settings in bytes, which shortens the run.
    #[arg(long, default_value_t = 1)]
    divisor: usize,
    #[arg(long, default_value_t = 550)]
    bandwidth_mbit: u64,
    #[arg(long, default_value_t = 20.0)]
    lead_seconds: f64,
    #[arg(long)]
    coded_inputs: bool,
    #[arg(long)]
    committee_size: Option<usize>,
    #[arg(long)]
    layer_rank_ms: Option<u16>,
    /// Kills this many parties a second before the submissions.
    #[arg(long, default_value_t = 0)]
    down: u8,
    /// Freezes a random party for 2 s at this interval, from the submissions on.
    #[arg(long)]
    freeze_interval_ms: Option<u64>,
    /// Prints the arrival rate and the numbers of prepared and finished jobs at this interval.
    #[arg(long)]
    timeline_ms: Option<u64>,
    /// Prints the parties' logs.
    #[arg(long)]
    log_level: Option<tracing::Level>,
}

/// The time, the kind and the size of each message that has arrived.
type Arrivals = Rc<RefCell<Vec<(Duration, String, usize)>>>;

fn main() -> Result<(), RunError> {
    let arguments = Arguments::parse();
    if let Some(level) = arguments.log_level {
        (tracing_subscriber::fmt().with_max_level(level))
            .without_time()
            .with_ansi(false)
            .init();
    }
    let mut simulation = Simulation::new(build_config(&arguments), arguments.seed);
    simulation.run_until("the cluster starts", TIMEOUT, Simulation::is_repaired)?;
    let arrivals = Arrivals::default();
    let observed = arrivals.clone();
    simulation.set_arrival_observer(move |time, message, size_bytes| {
        (observed.borrow_mut()).push((time, format_kind(message), size_bytes))
    });
    let start_at = start_jobs(&mut simulation, &arguments)?;
    run_jobs(&mut simulation, &arguments, start_at, &arrivals);
    let end_at = simulation.get_time();

    let mut sizes = BTreeMap::<_, [f64; 2]>::new();
    for (time, kind, size_bytes) in arrivals.take() {
        let size_kb = size_bytes as f64 / 1e3 / (PARTY_COUNT * arguments.jobs) as f64;
        for kind in [kind, "total".to_owned()] {
            sizes.entry(kind).or_default()[usize::from(time >= start_at)] += size_kb;
        }
    }
    println!("received per party and job, kB: before the submissions, afterwards");
    for (kind, [before, after]) in sizes.iter().filter(|(_, [a, b])| a + b >= 5.0) {
        println!("{before:8.0} {after:8.0}  {kind}");
    }
    let hop_counts = (PartySet::with_all(PARTY_COUNT).iter())
        .filter_map(|party| Some(simulation.get_statistics(party)?.engine.hop_count));
    println!(
        "hops per job, with its preparation: {:.1}",
        hop_counts.max().unwrap_or(0) as f64 / arguments.jobs as f64
    );
    let history = simulation.finish_run()?;
    let print_times = |name, is_match: fn(&EventKind) -> bool| {
        let events =
            (history.events.iter()).filter(|event| is_match(&event.kind) && event.time <= end_at);
        let times =
            Vec::from_iter(events.map(|event| event.time.saturating_sub(start_at).as_secs_f64()));
        let quantiles = [0, 50, 90, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        println!("{name}, s: first, half, 90%, last: {quantiles:.2?}");
    };
    print_times("submissions", |kind| {
        matches!(kind, EventKind::SubmitEnded(..))
    });
    print_times("results", |kind| {
        matches!(kind, EventKind::ResultReceived { .. })
    });
    Ok(())
}

fn build_config(arguments: &Arguments) -> ClusterConfig {
    let parameters = SharingParameters::new(PARTY_COUNT, 3).expect("the parameters are allowed");
    let mut config = ClusterConfig {
        latency: Duration::from_millis(20)..=Duration::from_millis(150),
        link_bandwidth_mbit: 10_000,
        member_bandwidth_mbit: Some(arguments.bandwidth_mbit / arguments.divisor as u64),
        link_chunk_bytes: Some((64 << 10) / arguments.divisor),
        ..ClusterConfig::new(parameters)
    };
    let engine = &mut config.engine;
    engine.committee_size = arguments.committee_size;
    engine.layer_rank_ms = arguments.layer_rank_ms.unwrap_or(engine.layer_rank_ms);
    for size_bytes in [
        &mut engine.memory_budget_bytes,
        &mut engine.coding_threshold_bytes,
        &mut engine.hop_bytes,
    ] {
        *size_bytes /= arguments.divisor;
    }
    config
}

/// Creates the jobs, and returns the time at which all banks submit.
fn start_jobs(simulation: &mut Simulation, arguments: &Arguments) -> Result<Duration, RunError> {
    let shape = ReportShape {
        counterparty_count: 40_000 / arguments.divisor,
        top_count: 200 / arguments.divisor,
    };
    let start_at = simulation.get_time() + Duration::from_secs_f64(arguments.lead_seconds);
    for index in 0..arguments.jobs {
        let banks = BankSet::with_all(PARTY_COUNT);
        let mut job = JobScript::new(&format!("job-{index}"), shape, banks.iter());
        (job.deadline, job.has_coded_inputs) = (TIMEOUT, arguments.coded_inputs);
        // Each bank has 30 submissions at a time.
        job.submission_time = Some(start_at + Duration::from_millis(1500) * (index / 30) as u32);
        simulation.start_job(job);
    }
    Ok(start_at)
}

/// Injects the faults and prints the timeline, until all results have arrived.
fn run_jobs(
    simulation: &mut Simulation,
    arguments: &Arguments,
    start_at: Duration,
    arrivals: &Arrivals,
) {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(arguments.seed);
    let mut kill_at =
        Some(start_at.saturating_sub(Duration::from_secs(1))).filter(|_| arguments.down > 0);
    let (mut freeze_at, mut freezes) = (start_at, Vec::new());
    let (mut print_at, mut printed_count) = (simulation.get_time(), 0);
    while simulation.count_results() < arguments.jobs && simulation.get_time() < TIMEOUT {
        let now = simulation.get_time();
        if kill_at.take_if(|time| now >= *time).is_some() {
            simulation.start_fault(FaultKind::Kill, (0..arguments.down).map(PartyId).collect());
        }
        if let Some(interval_ms) = arguments.freeze_interval_ms.filter(|_| now >= freeze_at) {
            let party = PartyId(random.random_range(arguments.down..PARTY_COUNT as u8));
            let fault = simulation.start_fault(FaultKind::Freeze, PartySet::from_iter([party]));
            freezes.push((now + FREEZE_DURATION, fault));
            freeze_at = now + Duration::from_millis(interval_ms);
        }
        for (_, fault) in freezes.extract_if(.., |(time, _)| now >= *time) {
            simulation.end_fault(fault);
        }
        if let Some(interval_ms) = arguments.timeline_ms.filter(|_| now >= print_at) {
            let arrivals = arrivals.borrow();
            let size_bytes: usize = arrivals[printed_count..]
                .iter()
                .map(|arrival| arrival.2)
                .sum();
            let rate_mbit =
                size_bytes * 8 * arguments.divisor / PARTY_COUNT / (interval_ms as usize * 1000);
            let engine = simulation
                .get_statistics(PartyId(PARTY_COUNT as u8 - 1))
                .map(|party| party.engine)
                .unwrap_or_default();
            println!(
                "{:7.2} s: {rate_mbit:4} Mbit/s, prepared {:3}, running {:3}, admitted {:3}, finished {:3}, memory {:4} MB",
                now.as_secs_f64() - start_at.as_secs_f64(),
                engine.prepared_job_count - engine.loaded_preparation_count,
                engine.running_job_count,
                engine.admitted_job_count,
                engine.finished_job_count,
                (engine.budgeted_bytes * arguments.divisor) >> 20,
            );
            (print_at, printed_count) = (now + Duration::from_millis(interval_ms), arrivals.len());
        }
        simulation.run_for(Duration::from_millis(10));
    }
}

/// Returns the names of the nested variants of `message`.
fn format_kind(message: &Message) -> String {
    let text = match message {
        Message::Engine(engine::Message::Job {
            body: Body::Piece(_, kind),
            ..
        }) => format!("Piece({kind:?}"),
        Message::Engine(engine::Message::Job { body, .. }) => format!("Job({body:?}"),
        message => {
            // The formatter stops at the end of the buffer, before any payload.
            let mut buffer = [b' '; 48];
            let _ = std::io::Write::write_fmt(&mut &mut buffer[..], format_args!("{message:?}"));
            String::from_utf8_lossy(&buffer).into_owned()
        }
    };
    let names = text.split(|character: char| !character.is_alphabetic() && character != '(');
    let names = names.take(1).flat_map(|prefix| prefix.split('('));
    Vec::from_iter(
        names
            .take(3)
            .filter(|name| !name.is_empty() && !name.ends_with("Id")),
    )
    .join(" ")
}
