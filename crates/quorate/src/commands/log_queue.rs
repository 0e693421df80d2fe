//! Writes a service's standard error from a thread of its own, so that a reader that has stopped
//! costs log lines and blocks only the work that waits for its own line.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

const MAX_QUEUED_LINE_COUNT: usize = 16_384;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

enum Command {
    Write(Vec<u8>),
    /// The function is called once the earlier lines are written.
    Flush(Box<dyn FnOnce() + Send>),
}

/// A bounded queue of lines. A line that does not fit is dropped and counted.
pub struct LogQueue {
    sender: mpsc::SyncSender<Command>,
    dropped_line_count: Arc<AtomicU64>,
    /// All lines that were ever dropped, or whose write failed.
    lost_line_count: Arc<AtomicU64>,
}

impl LogQueue {
    /// Starts the thread that writes to `output`.
    pub fn start_thread(mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
        let dropped_line_count = Arc::<AtomicU64>::default();
        let counter = Arc::clone(&dropped_line_count);
        let lost_line_count = Arc::<AtomicU64>::default();
        let loss_counter = Arc::clone(&lost_line_count);
        std::thread::Builder::new()
            .name("log".to_owned())
            .spawn(move || {
                while let Ok(first_command) = receiver.recv() {
                    for command in std::iter::once(first_command).chain(receiver.try_iter()) {
                        match command {
                            Command::Write(line) => {
                                let is_lost = output.write_all(&line).is_err();
                                loss_counter.fetch_add(is_lost.into(), Ordering::Relaxed);
                            }
                            Command::Flush(signal) => signal(),
                        }
                    }
                    let line_count = counter.swap(0, Ordering::Relaxed);
                    if line_count > 0 {
                        tracing::warn!(
                            line_count,
                            "log lines were dropped because standard error was blocked"
                        );
                    }
                }
            })?;
        Ok(Self {
            sender,
            dropped_line_count,
            lost_line_count,
        })
    }

    /// Calls `log`, and returns whether all lines that were queued meanwhile have been written.
    pub fn confirm_lines(&self, log: &dyn Fn()) -> impl Future<Output = bool> + use<> {
        let counter = Arc::clone(&self.lost_line_count);
        let earlier_count = counter.load(Ordering::Relaxed);
        log();
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let signal = move || {
            let _ = sender.send(counter.load(Ordering::Relaxed) == earlier_count);
        };
        // A full queue drops the sender.
        let _ = self.sender.try_send(Command::Flush(Box::new(signal)));
        async { receiver.await.unwrap_or(false) }
    }

    /// Waits until the queued lines are written, unless the output is blocked.
    pub fn wait_until_written(&self) {
        let (sender, receiver) = mpsc::channel::<()>();
        let signal = Box::new(|| drop(sender));
        if self.sender.try_send(Command::Flush(signal)).is_ok() {
            let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
        }
    }
}

/// Each call of `write` must pass whole lines.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.sender.try_send(Command::Write(line.to_vec())).is_err() {
            self.dropped_line_count.fetch_add(1, Ordering::Relaxed);
            self.lost_line_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blocked_output_drops_whole_lines_and_keeps_the_order() -> io::Result<()> {
        let (reader, writer) = io::pipe()?;
        let queue = LogQueue::start_thread(writer)?;
        let line_count = 4 * MAX_QUEUED_LINE_COUNT;
        for index in 0..line_count {
            (&queue).write_all(format!("{index:099}\n").as_bytes())?;
        }
        drop(queue);
        let text = io::read_to_string(reader)?;
        assert!(text.lines().all(|line| line.len() == 99) && text.lines().is_sorted());
        assert!((MAX_QUEUED_LINE_COUNT..line_count).contains(&text.lines().count()));
        Ok(())
    }
}
