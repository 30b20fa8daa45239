//! Runs the program's own commands inside an interpreter. What a Python user sees is in `seamline/`.

mod loan;
mod raster;

use std::ffi::OsString;
use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use pyo3::prelude::*;
use seamline_cli::{Failure, Host, Interrupt, Line};

/// How long Ctrl-C may go unnoticed.
const SIGNALS_EVERY: Duration = Duration::from_millis(50);

/// What a command said: its kind, a text and a number.
type Said = (&'static str, String, f32);

/// A command that runs on a thread of its own, and so never holds the interpreter's lock.
#[pyclass(frozen)]
struct Command {
    lines: Mutex<Receiver<Line>>,
    thread: Mutex<Option<JoinHandle<Result<(), Failure>>>>,
    interrupt: Interrupt,
}

#[pymethods]
impl Command {
    #[new]
    fn start(words: Vec<OsString>) -> PyResult<Command> {
        let ((sender, lines), interrupt) = (mpsc::channel(), Interrupt::default());
        let host = Host { lines: sender, interrupt: interrupt.clone() };
        let thread = thread::Builder::new().name("seamline".into()).spawn(|| seamline_cli::run_hosted(words, host))?;
        Ok(Command { lines: lines.into(), thread: Some(thread).into(), interrupt })
    }

    fn __iter__(this: PyRef<'_, Self>) -> PyRef<'_, Self> {
        this
    }

    /// The next `result`, `note` or `step`, and at the end a `failure` with its exit code, if there is one.
    fn __next__(&self, python: Python<'_>) -> PyResult<Option<Said>> {
        loop {
            python.check_signals()?;
            return Ok(match python.detach(|| self.lines.lock().unwrap().recv_timeout(SIGNALS_EVERY)) {
                Ok(Line::Result(line)) => Some(("result", line, 0.0)),
                Ok(Line::Note(line)) => Some(("note", line, 0.0)),
                Ok(Line::Step(name, done)) => Some(("step", name, done)),
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => python.detach(|| self.failure()),
            });
        }
    }

    /// Ends the command soon, and with nothing written.
    fn interrupt(&self) {
        self.interrupt.raise();
    }
}

impl Command {
    fn failure(&self) -> Option<Said> {
        let ending = self.thread.lock().unwrap().take()?.join();
        let bug = |_| Err(Failure::Failed("Seamline has a bug; its message is on standard error".into()));
        let failure = ending.unwrap_or_else(bug).err()?;
        let code = failure.exit_code().into();
        let (Failure::Failed(why) | Failure::BadInput(why) | Failure::Refused(why)) = failure;
        Some(("failure", why, code))
    }
}

/// Runs the program as the whole process, and gives its exit code. `relaunch` is how to start another like it.
#[pyfunction]
fn main(python: Python<'_>, arguments: Vec<OsString>, relaunch: Vec<OsString>) -> u8 {
    python.detach(|| seamline_cli::main(arguments.into_iter(), Some(relaunch)))
}

#[pymodule]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    module.add_class::<Command>()?;
    module.add_class::<loan::Loan>()?;
    module.add_class::<raster::Reader>()?;
    module.add_class::<raster::Folder>()?;
    module.add_function(wrap_pyfunction!(main, module)?)
}
