//! No command waits for long without saying what for, even in a call to a disk that never returns.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

const AFTER: Duration = Duration::from_secs(25);

/// Says what a command is doing, once, if this is held for long.
pub struct Reminder(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Reminder {
    /// `doing` follows the word "still". Without a thread to spare, there is no reminder.
    pub fn new(note: impl Fn(&str) + Send + 'static, doing: String) -> Reminder {
        let (held, dropped) = mpsc::channel();
        let remind = move || {
            if dropped.recv_timeout(AFTER) == Err(RecvTimeoutError::Timeout) {
                note(&format!("still {doing}"));
            }
        };
        Reminder(thread::Builder::new().spawn(remind).ok().map(|thread| (held, thread)))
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
