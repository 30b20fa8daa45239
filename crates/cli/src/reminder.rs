//! No command waits for long without saying what for, even in a call to a disk that never returns.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::terminal;

const AFTER: Duration = Duration::from_secs(25);

/// Says what a command is doing, once, if this is held for long.
pub struct Reminder(Option<(mpsc::Sender<String>, JoinHandle<()>)>);

impl Reminder {
    /// `doing` follows the word "still". Without a thread to spare, there is no reminder.
    pub fn new(note: impl Fn(&str) + Send + 'static, doing: String) -> Reminder {
        let (held, steps) = mpsc::channel();
        let remind = move || {
            let mut untold = Some(doing);
            let mut due = Instant::now() + AFTER;
            loop {
                match steps.recv_timeout(due.saturating_duration_since(Instant::now())) {
                    Ok(doing) => untold = Some(doing),
                    Err(RecvTimeoutError::Timeout) => {
                        untold.take().inspect(|doing| note(&format!("still {doing}")));
                        due = Instant::now() + AFTER;
                    }
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        };
        Reminder(thread::Builder::new().spawn(remind).ok().map(|thread| (held, thread)))
    }

    /// One that speaks on standard error.
    pub fn on_terminal(doing: impl Into<String>) -> Reminder {
        Reminder::new(|line| terminal::note(line), doing.into())
    }

    /// Goes on to the command's next step. The silence so far counts towards that step's reminder.
    pub fn then(&self, doing: String) {
        if let Some((held, _)) = &self.0 {
            let _ = held.send(doing);
        }
    }
}

impl Drop for Reminder {
    fn drop(&mut self) {
        if let Some((held, thread)) = self.0.take() {
            drop(held);
            let _ = thread.join();
        }
    }
}
