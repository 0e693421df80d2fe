//! Measures the transport alone: one process per party, each sending to all others.
//!
//! Every party prints its connection time, its idle CPU load, its throughput, its CPU cost, and how
//! much later than the link latency its control and urgent bulk probes arrived.

use std::net::TcpListener;
use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use clap::Parser;
use ed25519_dalek::SigningKey;
use quorate_transport::{Links, PartyEndpoint, PartyEvent, TransportConfig};
use quorate_types::delivery::{Delivery, TrafficClass};
use quorate_types::ids::{Digest, MemberId, PartyId, PartySet};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MESSAGE_BYTES: usize = 250_000;
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const IDLE_DURATION: Duration = Duration::from_secs(4);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 11)]
    parties: usize,
    /// The data that each party sends in total.
    #[arg(long, default_value_t = 1000)]
    megabytes: usize,
    /// Emulates 20-150 ms links with this cap.
    #[arg(long)]
    bandwidth_mbit: Option<f64>,
    #[arg(long, default_value_t = 20.0)]
    min_latency_ms: f64,
    /// The number of runtime threads per party.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// The index of a child process, whose listener is its standard input.
    #[arg(long, hide = true)]
    party: Option<usize>,
    #[arg(long, hide = true)]
    address: Vec<String>,
    #[arg(long, hide = true)]
    links_file: Option<PathBuf>,
}

fn main() -> anyhow::Result<()> {
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .init();
    let options = Options::parse();
    let Some(party) = options.party else {
        return run_processes(&options);
    };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(options.threads)
        .enable_all()
        .build()?;
    runtime.block_on(runtime.spawn(run_party(options, party)))?
}

fn run_processes(options: &Options) -> anyhow::Result<()> {
    anyhow::ensure!(
        options.megabytes * 1_000_000
            <= options.parties.saturating_sub(1) * quorate_transport::MAX_MESSAGE_BYTES,
        "--megabytes would overflow the send queues"
    );
    let directory = tempfile::tempdir()?;
    let mut arguments: Vec<String> = std::env::args().skip(1).collect();
    if options.bandwidth_mbit.is_some() {
        let path = directory.path().join("links.json");
        let latency_ms = options.min_latency_ms..=150.0;
        Links::new(
            options.parties,
            options.parties,
            latency_ms,
            options.bandwidth_mbit,
            1,
        )
        .write_file(&path)?;
        arguments.push(format!("--links-file={}", path.display()));
    }
    let mut listeners = Vec::new();
    for _ in 0..options.parties {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        arguments.push(format!("--address={}", listener.local_addr()?));
        listeners.push(listener);
    }
    let mut children = Vec::new();
    for (party, listener) in listeners.into_iter().enumerate() {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(&arguments)
            .arg(format!("--party={party}"))
            .stdin(OwnedFd::from(listener));
        children.push(command.spawn()?);
    }
    for mut child in children {
        child.wait()?;
    }
    Ok(())
}

async fn run_party(options: Options, party: usize) -> anyhow::Result<()> {
    let create_key = |index: usize| SigningKey::from_bytes(&[index as u8; 32]);
    let config = TransportConfig {
        signing_key: create_key(party),
        member_keys: (0..options.parties)
            .map(|index| {
                (
                    MemberId(index as u16),
                    create_key(index).verifying_key().to_bytes(),
                )
            })
            .collect(),
        party_members: (0..options.parties as u16).map(MemberId).collect(),
        party_addresses: options.address,
        roster_fingerprint: Digest::default(),
        links_file: options.links_file.clone(),
    };
    let links = options
        .links_file
        .as_deref()
        .map(Links::read_file)
        .transpose()?;
    let latencies = (0..options.parties as u16).map(|peer| {
        links.as_ref().map_or(Duration::ZERO, |links| {
            links.get_latency(MemberId(peer), MemberId(party as u16))
        })
    });
    let socket = std::io::stdin().as_fd().try_clone_to_owned()?.into();
    let member = MemberId(party as u16);
    let listener =
        quorate_transport::Listener::start_accepting(socket, member, config.links_file.clone())?;
    let (sender, events) = unbounded_channel();
    let started_at = Instant::now();
    let mut probe = Probe {
        endpoint: PartyEndpoint::start_listening(config, &listener, move |event| {
            drop(sender.send(event))
        })?,
        events,
        peers: PartySet::with_all(options.parties).without_party(PartyId(party as u8)),
        latencies: latencies.collect(),
    };
    while !probe
        .peers
        .iter()
        .all(|peer| probe.endpoint.get_peer_status(peer).is_connected)
    {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let connect_ms = started_at.elapsed().as_millis();

    tokio::time::sleep_until((started_at + IDLE_DURATION).into()).await;
    let cpu_time = read_clock(ClockId::ProcessCPUTime);
    tokio::time::sleep(IDLE_DURATION).await;
    let idle_percent =
        (read_clock(ClockId::ProcessCPUTime) - cpu_time).div_duration_f64(IDLE_DURATION) * 100.0;
    tokio::time::sleep(IDLE_DURATION / 8).await;

    let message_count = options.megabytes * 1_000_000 / MESSAGE_BYTES / probe.peers.len();
    let (cpu_time, started_at) = (read_clock(ClockId::ProcessCPUTime), Instant::now());
    let [control_ms, bulk_ms] = probe.exchange_messages(message_count).await?;
    let gigabytes = (message_count * MESSAGE_BYTES * probe.peers.len()) as f64 / 1e9;
    println!(
        "party {party}: connected in {connect_ms} ms, idle {idle_percent:.2}% CPU, {:.0} Mbit/s, \
         {:.2} CPU s/GB, median probe delay {control_ms:.1} ms control, {bulk_ms:.1} ms bulk",
        gigabytes * 8e3 / started_at.elapsed().as_secs_f64(),
        (read_clock(ClockId::ProcessCPUTime) - cpu_time).as_secs_f64() / gigabytes,
    );
    tokio::time::sleep(IDLE_DURATION).await;
    Ok(())
}

struct Probe {
    endpoint: PartyEndpoint,
    events: UnboundedReceiver<PartyEvent>,
    peers: PartySet,
    latencies: Vec<Duration>,
}

impl Probe {
    /// Sends and receives `message_count` messages per peer, and returns the median probe delays in ms.
    async fn exchange_messages(&mut self, message_count: usize) -> anyhow::Result<[f64; 2]> {
        let build_delivery = |priority| Delivery::Bulk {
            class: TrafficClass::Live,
            priority,
            tag: None,
        };
        let payload = [Bytes::from(vec![1; MESSAGE_BYTES])];
        for _ in 0..message_count {
            self.endpoint
                .send_message(self.peers, &payload, build_delivery(1));
        }
        let mut remaining_count = message_count * self.peers.len();
        let mut delays_ms = [Vec::new(), Vec::new()];
        let mut ticks = tokio::time::interval(PROBE_INTERVAL);
        while remaining_count > 0 || delays_ms.iter().any(Vec::is_empty) {
            let event = tokio::select! {
                event = self.events.recv() => event,
                _ = ticks.tick() => {
                    for (kind, delivery) in [(0, Delivery::Control), (1, build_delivery(0))] {
                        let sent_at_ns = read_clock(ClockId::Monotonic).as_nanos() as u64;
                        let probe = [kind, sent_at_ns].map(u64::to_be_bytes).concat();
                        self.endpoint.send_message(self.peers, &[probe.into()], delivery);
                    }
                    continue;
                }
            };
            match event {
                Some(PartyEvent::Message { from, frame }) => match frame.into_bytes() {
                    data if data.len() == MESSAGE_BYTES => remaining_count -= 1,
                    mut probe => {
                        let (kind, sent_at) =
                            (probe.get_u64(), Duration::from_nanos(probe.get_u64()));
                        let delay = read_clock(ClockId::Monotonic) - sent_at;
                        let delay_ms = (delay.as_secs_f64()
                            - self.latencies[from.to_index()].as_secs_f64())
                            * 1e3;
                        delays_ms[kind as usize].push(delay_ms);
                    }
                },
                Some(PartyEvent::ConnectionChange {
                    peer,
                    is_connected: false,
                }) => anyhow::bail!("lost {peer}"),
                _ => {}
            }
        }
        Ok(delays_ms.map(|mut delays| {
            delays.sort_by(f64::total_cmp);
            delays[delays.len() / 2]
        }))
    }
}

fn read_clock(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
