//! Work that runs on a thread of its own. It never holds the interpreter's lock, and Ctrl-C ends it at any point.

use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use pyo3::prelude::*;
use pythonize::pythonize;
use seamline_cli::{Failure, Frontend, with_keywords};
use seamline_node::Interrupt;
use serde::Serialize;
use serde_json::{Value, json};

use crate::raise;

/// How long Ctrl-C may go unnoticed.
const SIGNALS_EVERY: Duration = Duration::from_millis(50);

/// An iterator over the work's events. After the last, it has a result.
#[pyclass(frozen)]
pub struct Call {
    events: Mutex<Receiver<Message>>,
    thread: Mutex<Option<JoinHandle<Result<Value, Failure>>>>,
    interrupt: Interrupt,
}

enum Message {
    Event(Value),
    /// The work waits until this is dropped, which says that Python has dealt with every event before it.
    Barrier(Sender<()>),
}

/// The work's end of a [`Call`].
#[derive(Clone)]
pub struct Caller {
    events: Sender<Message>,
    interrupt: Interrupt,
}

impl Call {
    pub fn start<T: Serialize>(
        work: impl FnOnce(&mut Caller) -> Result<T, Failure> + Send + 'static,
    ) -> PyResult<Call> {
        seamline_raster::reread_store_settings();
        let (sender, events) = mpsc::channel();
        let interrupt = Interrupt::default();
        let mut caller = Caller { events: sender, interrupt: interrupt.clone() };
        let work = move || seamline_raster::holding_stores(|| Ok(json!(work(&mut caller)?)));
        let thread = thread::Builder::new().name("seamline".into()).spawn(work)?;
        Ok(Call { events: events.into(), thread: Some(thread).into(), interrupt })
    }
}

#[pymethods]
impl Call {
    fn __iter__(this: PyRef<'_, Self>) -> PyRef<'_, Self> {
        this
    }

    fn __next__<'py>(&self, python: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        loop {
            python.check_signals()?;
            match python.detach(|| self.events.lock().unwrap().recv_timeout(SIGNALS_EVERY)) {
                Ok(Message::Event(event)) => return Ok(Some(pythonize(python, &event)?)),
                Ok(Message::Barrier(_waiting)) => python.check_signals().inspect_err(|_| self.interrupt.raise())?,
                Err(RecvTimeoutError::Disconnected) => return Ok(None),
                Err(RecvTimeoutError::Timeout) => {}
            }
        }
    }

    /// What the work has given, or the exception for its failure. It can be asked for once.
    fn result<'py>(&self, python: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let thread = self.thread.lock().unwrap().take().expect("the result is asked for once");
        let bug = |_| Err(Failure::Failed("Seamline has a bug; its message is on standard error".into()));
        let result = python.detach(|| thread.join()).unwrap_or_else(bug).map_err(raise)?;
        Ok(pythonize(python, &result)?)
    }

    /// Ends the work soon, and with nothing written.
    fn interrupt(&self) {
        self.interrupt.raise();
    }
}

impl Caller {
    fn send(&self, event: Value) {
        // A caller who no longer listens has raised the interrupt.
        let _ = self.events.send(Message::Event(event));
    }
}

impl Frontend for Caller {
    fn event(&mut self, event: &Value) -> Result<(), Failure> {
        self.send(event.clone());
        Ok(())
    }

    fn step(&mut self, name: &str, done: f32) {
        self.send(json!({"event": "step", "step": name, "done": done}));
    }

    fn warn(&mut self, warning: &str) {
        self.send(json!({"event": "warning", "text": with_keywords(warning)}));
    }

    fn notes(&self) -> impl Fn(&str) + Send + Sync + 'static {
        let caller = self.clone();
        move |line: &str| caller.send(json!({"event": "note", "text": with_keywords(line)}))
    }

    fn catch_up(&self) {
        let (barrier, passed) = mpsc::channel();
        let _ = self.events.send(Message::Barrier(barrier));
        let is_behind = || passed.recv_timeout(SIGNALS_EVERY) == Err(RecvTimeoutError::Timeout);
        seamline_io::pulse::excused(|| while is_behind() && self.interrupt.check().is_ok() {});
    }

    fn interrupt(&self) -> Interrupt {
        self.interrupt.clone()
    }
}
