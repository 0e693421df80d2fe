//! Runs Rust work on other threads while the calling thread stays interruptible.

use std::panic::resume_unwind;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use pyo3::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::error::QuorateError;

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const WORKER_THREAD_COUNT: usize = 2;

/// The runtime with the ID of the process that started it. Its threads do not survive a fork.
static RUNTIME: Mutex<Option<(u32, Runtime)>> = Mutex::new(None);

/// Locks the runtime of this process, if it has one.
fn lock_runtime() -> MutexGuard<'static, Option<(u32, Runtime)>> {
    let mut slot = RUNTIME.lock().unwrap_or_else(PoisonError::into_inner);
    // Dropping an inherited runtime would wait for threads that this process does not have.
    std::mem::forget(slot.take_if(|(owner, _)| *owner != std::process::id()));
    slot
}

fn get_runtime() -> PyResult<Handle> {
    let mut slot = lock_runtime();
    if let Some((_, runtime)) = &*slot {
        return Ok(runtime.handle().clone());
    }
    let runtime = Builder::new_multi_thread()
        .worker_threads(WORKER_THREAD_COUNT)
        .enable_all()
        .build()?;
    Ok(slot
        .insert((std::process::id(), runtime))
        .1
        .handle()
        .clone())
}

/// Runs at interpreter exit, because a TLS handshake during `exit()` aborts the process.
#[pyfunction]
pub(crate) fn stop_runtime(python: Python<'_>) {
    let runtime = lock_runtime().take();
    if let Some((_, runtime)) = runtime {
        python.detach(|| runtime.shutdown_timeout(SHUTDOWN_TIMEOUT));
    }
}

/// Waits for `future` without the GIL. A signal handler that raises, as for Ctrl-C, cancels it.
pub(crate) fn wait_for_future<T: Send + 'static>(
    python: Python<'_>,
    future: impl Future<Output = T> + Send + 'static,
) -> PyResult<T> {
    let (sender, receiver) = channel();
    let task = get_runtime()?.spawn(async move { drop(sender.send(future.await)) });
    python.detach(move || {
        loop {
            match receiver.recv_timeout(SIGNAL_CHECK_INTERVAL) {
                Ok(output) => return Ok(output),
                Err(RecvTimeoutError::Timeout) => {
                    let signals = Python::try_attach(|python| python.check_signals());
                    signals.transpose().inspect_err(|_| task.abort())?;
                }
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(QuorateError::new_err(
                        "the operation panicked, or the interpreter is exiting",
                    ));
                }
            }
        }
    })
}

/// Runs `task` off the runtime's I/O threads.
pub(crate) async fn run_blocking<T: Send + 'static>(
    task: impl FnOnce() -> T + Send + 'static,
) -> T {
    (tokio::task::spawn_blocking(task).await)
        .unwrap_or_else(|error| resume_unwind(error.into_panic()))
}

/// Like [`wait_for_future`]. After an interruption, `task` runs to its end in the background.
pub(crate) fn wait_for_task<T: Send + 'static>(
    python: Python<'_>,
    task: impl FnOnce() -> T + Send + 'static,
) -> PyResult<T> {
    wait_for_future(python, run_blocking(task))
}
