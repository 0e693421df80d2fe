//! Assembles a party process from its configuration.

use std::io;
use std::num::NonZeroUsize;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use quorate_math::allocator::Allocator;
use quorate_protocol::host::Host;
use quorate_transport::membership::ConfigError;
use quorate_types::entropy::Entropy;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use crate::clock::Clock;
use crate::config::NO_PARTY_CAUSE;
use crate::epoch::TaskRunner;
use crate::event::{Event, EventSender};
use crate::event_loop::EventLoop;
use crate::layout::Layout;
use crate::listener::bind_listener;
use crate::pool::ComputePool;
use crate::storage::PartyStores;
use crate::upgrade::UpgradeDriver;
use crate::{NodeConfig, NodeError, monitoring, process};

/// Bounds the time for which busy connections delay the event loop on their thread.
const TASK_POLLS_PER_EVENT_LOOP_POLL: u32 = 24;

/// Runs the party that the file at `config_path` configures, until SIGTERM, SIGINT or its removal.
/// At a switch to another release, it returns the command that must replace the process.
///
/// It takes over the process: it installs signal handlers, and a panic on any thread aborts.
pub fn run_party(config_path: &Path) -> Result<Option<Command>, NodeError> {
    let (config, files, chain) = NodeConfig::load_file(config_path)?;
    if (files.build_membership(chain.get_roster()))
        .is_ok_and(|own| own.roster.get_bank(own.member).is_none())
    {
        return Err(ConfigError::new(config_path, NO_PARTY_CAUSE).into());
    }
    process::configure_process()?;
    let pid_lock = config
        .pid_file
        .as_deref()
        .map(process::lock_pid_file)
        .transpose()?;
    // The lock lasts until the process exits, which is after its queued log lines are written.
    let _pid_lock = std::mem::ManuallyDrop::new(pid_lock);

    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let has_many_banks = chain.get_roster().get_bank_count() >= MIN_BANK_COUNT_FOR_IO_THREADS;
    let default_io_thread_count = if has_many_banks && core_count >= 4 {
        2
    } else {
        1
    };
    let runtime =
        build_runtime((config.io_thread_count).map_or(default_io_thread_count, NonZeroUsize::get))?;
    let runtime_context = runtime.enter();
    let (sender, receiver) = mpsc::unbounded_channel();
    let sender = EventSender(sender);
    forward_shutdown_signals(&sender)?;

    let (clock, settings) = (Clock::new(), (config.engine.clone(), config.directory));
    let stores = PartyStores::lock_files(&config.storage)?;
    // The opening and the erasure of the stores report the errors of these files.
    let intact_chain = stores
        .find_intact_chain(&chain, &files.identities)
        .ok()
        .flatten();
    let unconfirmed_roster = intact_chain.is_some().then(|| chain.get_roster().clone());
    let chain = intact_chain.unwrap_or(chain);
    let upgrade = UpgradeDriver::new(
        config_path,
        &config.storage,
        chain.get_roster(),
        sender.clone(),
    );
    let mut host = Host::new(settings, chain, files.identities.clone(), || {
        Entropy::System
    });
    if let Some(roster) = unconfirmed_roster {
        host.await_confirmation(roster);
    }
    let mut layout = Layout::new(files, stores, config.listen_address, sender.clone());
    layout.open_first_stores(&mut host, &clock)?;
    if host.iter_roles().next().is_none() {
        tracing::warn!("the key runs no party in the roster: waiting for a change that adds one");
    }
    if let Some(address) = config.metrics_address {
        let listener = tokio::net::TcpListener::from_std(bind_listener(address)?)?;
        tokio::spawn(monitoring::serve_monitoring(listener, sender.clone()));
    }

    Allocator::set_resident_limit(config.engine.memory_budget_bytes);
    let mut event_loop = EventLoop {
        host,
        clock,
        layout,
        is_layout_current: false,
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
        upgrade,
        usage_meter: crate::usage::UsageMeter::new(core_count),
        busy_time: Duration::ZERO,
        busy_time_at_yield: Duration::ZERO,
    };
    let outcome = runtime.block_on(event_loop.run_until_shutdown());
    drop((event_loop, runtime_context));
    // A name lookup that is still running must not delay the exit.
    runtime.shutdown_background();
    tracing::info!("stopped");
    Ok(outcome.break_value().flatten())
}

/// The submissions of this many banks saturate a thread that has both the connections and the event loop.
const MIN_BANK_COUNT_FOR_IO_THREADS: usize = 101;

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
