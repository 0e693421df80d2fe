//! The progress of an upload, on one line of a terminal.

use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A faster upload prints nothing.
const INITIAL_DELAY: Duration = Duration::from_secs(1);

/// Rewrites one line of standard error.
pub struct ProgressLine {
    visible_at: Instant,
    text: Mutex<String>,
}

impl ProgressLine {
    /// Returns `None` unless standard error is a terminal.
    pub fn new() -> Option<Self> {
        io::stderr().is_terminal().then(|| Self {
            visible_at: Instant::now() + INITIAL_DELAY,
            text: Mutex::default(),
        })
    }

    /// Shows that `fraction` of the input has left the bank. A complete upload erases the line.
    pub fn show_fraction(&self, fraction: f64) {
        if Instant::now() >= self.visible_at {
            self.replace_text(match (fraction * 100.0) as u8 {
                0 => "Waiting for the bank's link".to_owned(),
                100.. => String::new(),
                percent => format!("Uploading the input: {percent}%"),
            });
        }
    }

    /// Erases the line, so that other output can follow.
    pub fn erase_line(&self) {
        self.replace_text(String::new());
    }

    fn replace_text(&self, new_text: String) {
        let mut text = self.text.lock();
        if *text != new_text {
            // A failure to print does not affect the command.
            let _ = write!(
                io::stderr().lock(),
                "\r{new_text:width$}\r",
                width = text.len()
            );
            *text = new_text;
        }
    }
}
