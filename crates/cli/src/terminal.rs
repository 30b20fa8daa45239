//! Lines for standard output and standard error, and the look of progress bars. A command that runs as the guest of
//! another program has no terminal: all of it goes to the [`Host`].

use std::cell::RefCell;
use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::sync::mpsc::Sender;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use seamline_node::Interrupt;

use crate::failure::Failure;

/// The program that a command is the guest of.
#[derive(Clone)]
pub struct Host {
    /// Takes what the command says.
    pub lines: Sender<Line>,
    /// Ends the command early, with nothing written.
    pub interrupt: Interrupt,
}

/// What a command says to its host.
pub enum Line {
    /// A line of its result.
    Result(String),
    /// A line for a person.
    Note(String),
    /// How much of a named step is done, from 0 to 1.
    Step(String, f32),
}

thread_local! {
    static HOST: RefCell<Option<Host>> = const { RefCell::new(None) };
}

impl Host {
    pub(crate) fn around<T>(self, command: impl FnOnce() -> T) -> T {
        HOST.set(Some(self));
        let result = command();
        HOST.set(None);
        result
    }
}

/// The host of this thread's command, if it has one.
pub fn host() -> Option<Host> {
    HOST.with_borrow(Clone::clone)
}

/// Tells the host, and says whether there is one. A host that no longer listens has raised its interrupt.
pub fn tell_host(line: impl FnOnce() -> Line) -> bool {
    HOST.with_borrow(|host| host.as_ref().map(|host| host.lines.send(line())).is_some())
}

/// Writes a line of the command's result.
///
/// A reader that has gone, as `head` does, has seen all that it wanted. The job goes on, for the sake of its files.
pub fn print(line: impl Display) -> Result<(), Failure> {
    if tell_host(|| Line::Result(line.to_string())) {
        return Ok(());
    }
    match io::stdout().write_all(format!("{line}\n").as_bytes()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => {
            Err(Failure::Failed(format!("standard output cannot be written: {error}")))
        }
        _ => Ok(()),
    }
}

/// Writes a line for a person. If that fails there is nowhere left to say so.
pub fn note(line: impl Display) {
    if !tell_host(|| Line::Note(line.to_string())) {
        let _ = io::stderr().write_all(format!("{line}\n").as_bytes());
    }
}

/// A bar with a prefix and a message that clears itself when dropped. It is hidden unless standard error is a terminal.
pub fn progress_bar(length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:.bold} {bar:24.cyan/dim} {percent:>3}%  {wide_msg}");
    if host().is_some() {
        return ProgressBar::hidden();
    }
    ProgressBar::new(length)
        .with_style(style.expect("the template is valid").progress_chars("━╸─"))
        .with_finish(ProgressFinish::AndClear)
}
