//! Lines for standard output and standard error, and the look of progress bars.
//!
//! A line may quote what another user has written, so none gets through with a terminal's control codes.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use seamline_node::api::printable_lines;

use crate::failure::Failure;

/// Writes a line of the command's result.
///
/// A reader that has gone, as `head` does, has seen all that it wanted. The job goes on, for the sake of its files.
pub fn print(line: impl Display) -> Result<(), Failure> {
    match io::stdout().write_all(printable_lines(&format!("{line}\n")).as_bytes()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => {
            Err(Failure::Failed(format!("standard output cannot be written: {error}")))
        }
        _ => Ok(()),
    }
}

/// Writes a line for a person. If that fails there is nowhere left to say so.
pub fn note(line: impl Display) {
    let _ = io::stderr().write_all(printable_lines(&format!("{line}\n")).as_bytes());
}

/// Standard error, for a node's log. Each write is one entry, and only its first line starts at the margin.
pub struct Log;

impl Write for Log {
    fn write(&mut self, entry: &[u8]) -> io::Result<usize> {
        note(String::from_utf8_lossy(entry).trim_end().replace('\n', "\n  "));
        Ok(entry.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A bar with a prefix and a message that clears itself when dropped. It is hidden unless standard error is a terminal.
pub fn progress_bar(length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:.bold} {bar:24.cyan/dim} {percent:>3}%  {wide_msg}");
    ProgressBar::new(length)
        .with_style(style.expect("the template is valid").progress_chars("━╸─"))
        .with_finish(ProgressFinish::AndClear)
}
