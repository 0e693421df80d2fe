//! Results go to standard output; progress, errors and logs go to standard error.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::OnceLock;

use futures_util::future::BoxFuture;
use quorate_files::escape_terminal_text;
use quorate_http::ACCESS_LOG_TARGET;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use super::log_queue::LogQueue;
use super::progress_line::suspend_progress;

/// Set in a party and in the HTTP server.
static LOG_QUEUE: OnceLock<LogQueue> = OnceLock::new();

/// Prints a result, with one final newline. A reader that has closed the pipe is not an error.
pub fn print_result(text: &str) -> io::Result<()> {
    match writeln!(
        io::stdout().lock(),
        "{}",
        text.strip_suffix('\n').unwrap_or(text)
    ) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}

/// Prints a line of progress. A failure to do so does not affect the command.
pub fn print_progress(line: impl Display) {
    // An error may quote a file of another organization, which must not control the terminal.
    let text = String::from_iter(
        line.to_string()
            .split('\n')
            .map(|line| escape_terminal_text(line) + "\n"),
    );
    let _ = suspend_progress(|| get_error_output().write_all(text.as_bytes()));
}

/// Logs JSON lines, filtered by `QUORATE_LOG`. By default only a party and the HTTP server log.
pub fn initialize_logging(is_service: bool) -> io::Result<()> {
    let default_level = if is_service {
        let _ = LOG_QUEUE.set(LogQueue::start_thread(io::stderr())?);
        LevelFilter::INFO
    } else {
        LevelFilter::OFF
    };
    let filter = EnvFilter::builder()
        .with_env_var("QUORATE_LOG")
        .with_default_directive(default_level.into());
    let access_directive = format!("{ACCESS_LOG_TARGET}=info").parse();
    let filter =
        (filter.from_env_lossy()).add_directive(access_directive.map_err(io::Error::other)?);
    tracing_subscriber::fmt()
        .json()
        .flatten_event(true)
        .with_env_filter(filter)
        .with_writer(get_error_output)
        // Reporting a failed write to standard error would panic, and end a party on a full disk.
        .log_internal_errors(false)
        .init();
    Ok(())
}

/// Gives the queued log lines a short time to be written before the process exits.
pub fn flush_logs() {
    if let Some(queue) = LOG_QUEUE.get() {
        queue.wait_until_written();
    }
}

/// Calls `log`, and returns whether its lines have been written. Without a queue, a line is written at once.
pub fn confirm_log(log: &dyn Fn()) -> BoxFuture<'static, bool> {
    match LOG_QUEUE.get() {
        Some(queue) => Box::pin(queue.confirm_lines(log)),
        None => {
            log();
            Box::pin(std::future::ready(true))
        }
    }
}

fn get_error_output() -> Box<dyn Write> {
    match LOG_QUEUE.get() {
        Some(queue) => Box::new(queue),
        None => Box::new(io::stderr()),
    }
}
