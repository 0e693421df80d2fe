//! Assembles a party process from its configuration.

mod listener;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_component::storage::DiskCondition;
use quorate_math::allocator::Allocator;
use quorate_protocol::party::{Party, PartyConfig};
use quorate_transport::membership::{ConfigError, Membership};
use quorate_transport::{Listener, PartyEndpoint};
use quorate_types::entropy::Entropy;
use quorate_types::ids::{Digest, PartyId};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use crate::clock::Clock;
use crate::epoch::{EpochIo, TaskRunner};
use crate::event::{Event, EventSender};
use crate::event_loop::EventLoop;
use crate::pool::ComputePool;
use crate::storage::{IntactReason, Storage};
use crate::{NodeConfig, NodeError, monitoring, process};

/// A killed process may release its locks before its sockets.
const BIND_TIMEOUT: Duration = Duration::from_secs(2);
const BIND_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// Bounds the time for which busy connections delay the event loop on their thread.
const TASK_POLLS_PER_EVENT_LOOP_POLL: u32 = 24;

/// Runs the party that the file at `config_path` configures, until SIGTERM or SIGINT.
///
/// It takes over the process: it installs signal handlers, and a panic on any thread aborts.
pub fn run_party(config_path: &Path) -> Result<(), NodeError> {
    let (config, membership) = NodeConfig::load_file(config_path)?;
    let (party, owner) = identify_party(config_path, &membership)?;
    let names = membership.roster.build_display_names();
    names.run_in_scope(|| run_process(config, membership, party, owner))
}

fn run_process(
    config: NodeConfig,
    membership: Membership,
    party: PartyId,
    owner: Digest,
) -> Result<(), NodeError> {
    let roster = membership.roster;
    let roster_version = roster.get_version();
    let epoch = roster.get_epoch();
    process::configure_process()?;
    let pid_lock = config
        .pid_file
        .as_deref()
        .map(process::lock_pid_file)
        .transpose()?;
    // The lock lasts until the process exits, which is after its queued log lines are written.
    let _pid_lock = std::mem::ManuallyDrop::new(pid_lock);

    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let runtime = build_runtime(config.io_thread_count.map_or(1, NonZeroUsize::get))?;
    let runtime_context = runtime.enter();
    let (sender, receiver) = mpsc::unbounded_channel();
    let sender = EventSender(sender);
    forward_shutdown_signals(&sender)?;

    let storage_sender = sender.clone();
    let (storage, stored) = Storage::open_directory(&config.storage, owner, move |event| {
        storage_sender.send_storage_event(epoch, event);
    })?;
    tracing::info!(
        %party,
        version = env!("CARGO_PKG_VERSION"),
        listen_address = %config.listen_address,
        roster_fingerprint = %roster.get_fingerprint(),
        incarnation = stored.incarnation,
        disk_condition = ?stored.condition,
        record_count = stored.records.len(),
        blob_count = stored.blobs.len(),
        "starting"
    );
    if stored.condition == DiskCondition::Damaged {
        tracing::warn!(
            "the data is missing or damaged, and is recovered from the peers; the parties of a new cluster need `quorate party bootstrap` before their first start"
        );
    }

    let transport_sender = sender.clone();
    let listener = Listener::start_accepting(
        bind_listener(config.listen_address)?,
        membership.member,
        membership.transport.links_file.clone(),
    )?;
    let endpoint = PartyEndpoint::start_listening(membership.transport, &listener, move |event| {
        transport_sender.send_transport_event(epoch, event);
    })?;
    if let Some(error) = endpoint.get_congestion_control_error() {
        tracing::warn!(
            error,
            "the sockets cannot use BBR, so packet loss slows jobs; install the files of deploy/"
        );
    }
    if let Some(address) = config.metrics_address {
        let listener = tokio::net::TcpListener::from_std(bind_listener(address)?)?;
        tokio::spawn(monitoring::serve_monitoring(listener, sender.clone()));
    }

    let clock = Clock::new();
    Allocator::set_resident_limit(config.engine.memory_budget_bytes);
    let party_config = PartyConfig {
        party,
        roster,
        identity: membership.identity,
        engine: config.engine,
        directory: config.directory,
    };
    let mut event_loop = EventLoop {
        party: Party::new(party_config, stored, clock.read_time(), Entropy::System),
        clock,
        epoch: EpochIo {
            roster_version,
            epoch,
            endpoint,
            storage,
        },
        tasks: TaskRunner {
            pool: ComputePool::new(
                config
                    .compute_thread_count
                    .map_or(core_count, NonZeroUsize::get),
            )?,
            sender,
            compute_time_us: Arc::default(),
        },
        receiver,
        busy_time: Duration::ZERO,
        busy_time_at_yield: Duration::ZERO,
    };
    let _ = runtime.block_on(event_loop.run_until_shutdown());
    drop((event_loop, listener, runtime_context));
    // A name lookup that is still running must not delay the exit.
    runtime.shutdown_background();
    tracing::info!("stopped");
    Ok(())
}

/// Declares the records of the stopped party that the file at `config_path` configures complete,
/// so that its peers may recover from them.
pub fn declare_storage_intact(config_path: &Path, reason: IntactReason) -> Result<(), NodeError> {
    let (config, membership) = NodeConfig::load_file(config_path)?;
    let (_, owner) = identify_party(config_path, &membership)?;
    Ok(Storage::declare_intact(&config.storage, owner, reason)?)
}

/// Returns the party, and the digest that names it and its cluster in its files.
fn identify_party(
    config_path: &Path,
    membership: &Membership,
) -> Result<(PartyId, Digest), ConfigError> {
    let roster = &membership.roster;
    let party = roster.get_party(membership.member).ok_or_else(|| {
        ConfigError::new(
            config_path,
            "identity_file holds the key of a member that is not a bank",
        )
    })?;
    let content = (roster.get_epoch(), party);
    Ok((
        party,
        Digest::from_value("quorate v1 storage owner", &content),
    ))
}

/// With an `io_thread_count` of 1, the connections run on the thread of the event loop, so a message
/// wakes no second thread (`journal/wake-ups.md`).
fn build_runtime(io_thread_count: usize) -> io::Result<Runtime> {
    if io_thread_count == 1 {
        Builder::new_current_thread()
            .event_interval(TASK_POLLS_PER_EVENT_LOOP_POLL)
            .enable_all()
            .build()
    } else {
        Builder::new_multi_thread()
            .worker_threads(io_thread_count)
            .thread_name("io")
            .enable_all()
            .build()
    }
}

fn forward_shutdown_signals(sender: &EventSender) -> io::Result<()> {
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, sender) = (signal(kind)?, sender.clone());
        tokio::spawn(async move {
            signals.recv().await;
            sender.send_event(Event::Shutdown);
        });
    }
    Ok(())
}

fn bind_listener(address: SocketAddr) -> Result<TcpListener, NodeError> {
    let deadline = Instant::now() + BIND_TIMEOUT;
    loop {
        match listener::create_listener(address) {
            Ok(listener) => {
                listener.set_nonblocking(true)?;
                return Ok(listener);
            }
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline => {
                std::thread::sleep(BIND_RETRY_INTERVAL);
            }
            Err(cause) => return Err(NodeError::Listen { address, cause }),
        }
    }
}
