//! Reads a command's files within its timeout. A pipe or a network file system can block without limit.

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use anyhow::bail;
use quorate_client::ClientError;

/// That of the main thread.
const STACK_SIZE_BYTES: usize = 8 << 20;

/// Runs `read`, and subtracts its duration from `timeout`.
pub fn read_within_timeout<T: Send + 'static>(
    timeout: &mut Duration,
    read: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let started_at = Instant::now();
    let output = read_with_progress_timeout(*timeout, |_| read())?;
    *timeout = timeout.saturating_sub(started_at.elapsed());
    Ok(output)
}

/// Runs `read` until it ends or has not called its argument for `timeout`. In the latter case, its
/// thread ends with the process.
pub fn read_with_progress_timeout<T: Send + 'static>(
    timeout: Duration,
    read: impl FnOnce(&dyn Fn()) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (sender, receiver) = channel();
    std::thread::Builder::new()
        .stack_size(STACK_SIZE_BYTES)
        .spawn(move || {
            let outcome = read(&|| drop(sender.send(None)));
            drop(sender.send(Some(outcome)));
        })?;
    loop {
        match receiver.recv_timeout(timeout) {
            Ok(Some(outcome)) => return outcome,
            Ok(None) => {}
            Err(RecvTimeoutError::Timeout) => bail!(ClientError::LocalTimeout("reading a file")),
            Err(RecvTimeoutError::Disconnected) => bail!("the thread that reads a file panicked"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_extends_the_timeout_of_a_read() {
        let timeout = Duration::from_secs(1);
        let outcome = read_with_progress_timeout(timeout, move |on_progress| {
            for _ in 0..100 {
                std::thread::sleep(timeout / 50);
                on_progress();
            }
            Ok(7)
        });
        assert_eq!(outcome.ok(), Some(7));
    }
}
