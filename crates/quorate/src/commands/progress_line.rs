//! What a submission waits for: on one line of a terminal, and at growing intervals in a log.

use std::io::{self, IsTerminal, Write};
use std::sync::Once;
use std::time::Duration;

use parking_lot::Mutex;

/// A faster command shows nothing.
const TERMINAL_DELAY: Duration = Duration::from_secs(1);
const TERMINAL_INTERVAL: Duration = Duration::from_millis(100);
/// The time until the first line in a log. It doubles after each line.
const LOG_DELAY: Duration = Duration::from_secs(10);

static LINE: Mutex<ProgressLine> = Mutex::new(ProgressLine {
    activity: String::new(),
    summary: String::new(),
    shown_width: 0,
});

/// The last line of standard error.
struct ProgressLine {
    activity: String,
    /// How many of several inputs have ended.
    summary: String,
    shown_width: usize,
}

impl ProgressLine {
    fn format_text(&self) -> String {
        match (self.activity.as_str(), self.summary.as_str()) {
            ("", summary) => summary.to_owned(),
            (activity, "") => format!("Still {activity}"),
            (activity, summary) => format!("{summary}; {activity}"),
        }
    }

    fn draw_text(&mut self, text: &str) {
        let width = std::mem::replace(&mut self.shown_width, text.len());
        if width > 0 || !text.is_empty() {
            // A failure to print does not affect the command.
            let _ = write!(io::stderr().lock(), "\r{text:width$}\r");
        }
    }
}

/// Shows that the command is, for example, "reading the job".
pub fn show_activity(activity: &str) {
    static THREAD: Once = Once::new();
    activity.clone_into(&mut LINE.lock().activity);
    THREAD.call_once(|| drop(std::thread::Builder::new().spawn(print_periodically)));
}

/// Shows that `fraction` of an input has left the bank.
pub fn show_fraction(fraction: f64) {
    match (fraction * 100.0) as u8 {
        0 => show_activity("waiting for the upload to start"),
        100.. => show_activity("committing the input"),
        percent => show_activity(&format!("uploading the input: {percent}%")),
    }
}

/// Shows `summary` before the activity.
pub fn show_summary(summary: String) {
    LINE.lock().summary = summary;
}

/// Empties the line, because the command waits for nothing.
pub fn end_progress() {
    let mut line = LINE.lock();
    (line.activity, line.summary) = Default::default();
    line.draw_text("");
}

/// Runs `print` while the line is erased.
pub fn suspend_progress<T>(print: impl FnOnce() -> T) -> T {
    let mut line = LINE.lock();
    if line.shown_width == 0 {
        drop(line);
        return print();
    }
    line.draw_text("");
    print()
}

fn print_periodically() {
    let is_terminal = io::stderr().is_terminal();
    let mut delay = if is_terminal {
        TERMINAL_DELAY
    } else {
        LOG_DELAY
    };
    loop {
        std::thread::sleep(delay);
        let mut line = LINE.lock();
        let text = line.format_text();
        if is_terminal {
            line.draw_text(&text);
            delay = TERMINAL_INTERVAL;
        } else if !text.is_empty() {
            let _ = io::stderr().write_all((text + "\n").as_bytes());
            delay *= 2;
        }
    }
}
