//! What a node's solving threads have done with their time. The parts add up to its threads times its age, but for the
//! tasks under way, and for those that run beyond its threads.

use std::cell::RefCell;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use seamline_protocol::Idleness;
use serde::{Deserialize, Serialize};

use crate::machine;

/// The names of the parts, for Prometheus.
const PARTS: [&str; 11] =
    ["computing", "chores", "processor", "input", "handover", "disk", "limits", "logs", "borders", "round", "no_work"];

/// In the order of [`PARTS`].
#[derive(Clone, Copy)]
enum Part {
    Computing,
    Chores,
    Processor,
    Input,
    Handover,
    Disk,
    Limits,
    Logs,
    Borders,
    Round,
    NoWork,
}

type Totals = [Duration; PARTS.len()];

thread_local!(static TURNS_OF_TASK: RefCell<Totals> = RefCell::default());

/// How a thread of the child has spent a tile's turn.
#[derive(Serialize, Deserialize)]
pub(crate) struct TurnTimes {
    pub computing: Duration,
    /// It was ready, and had no processor.
    ready: Duration,
    /// It waited for its input, or for another thread that was reading the same.
    blocked: Duration,
}

impl TurnTimes {
    pub fn of<T>(turn: impl FnOnce() -> T) -> (T, TurnTimes) {
        let clocks = || (Instant::now(), machine::thread_time(), machine::thread_ready_time());
        let (before, outcome, after) = (clocks(), turn(), clocks());
        let (computing, ready) = (after.1.saturating_sub(before.1), after.2.saturating_sub(before.2));
        (outcome, TurnTimes { computing, ready, blocked: (after.0 - before.0).saturating_sub(computing + ready) })
    }

    /// Counts it for the task on this thread, which has waited so long for the child's answer.
    pub fn note(&self, waited: Duration) {
        TURNS_OF_TASK.with_borrow_mut(|totals| {
            totals[Part::Computing as usize] += self.computing;
            totals[Part::Processor as usize] += self.ready;
            totals[Part::Input as usize] += self.blocked;
            totals[Part::Handover as usize] += waited.saturating_sub(self.computing + self.ready + self.blocked);
        });
    }
}

pub(crate) struct ThreadTimes(Mutex<Account>);

struct Account {
    threads: u32,
    tasks: u32,
    /// What the other threads wait for, and since when that has not been counted.
    idleness: Idleness,
    since: Instant,
    totals: Totals,
}

impl ThreadTimes {
    pub fn new(threads: u32) -> ThreadTimes {
        let (since, totals) = (Instant::now(), Totals::default());
        ThreadTimes(Mutex::new(Account { threads, tasks: 0, idleness: Idleness::Work, since, totals }))
    }

    pub fn note_idleness(&self, idleness: Idleness) {
        self.change(|account| account.idleness = idleness);
    }

    /// Runs a task. What it does beside its [turns](TurnTimes::note) counts as chores.
    pub fn during<T>(&self, task: impl FnOnce() -> T) -> T {
        let began = self.change(|account| {
            account.tasks += 1;
            account.since
        });
        let (outcome, mut own) = (task(), TURNS_OF_TASK.take());
        self.change(|account| {
            own[Part::Chores as usize] = (account.since - began).saturating_sub(own.iter().sum());
            account.tasks -= 1;
            account.totals.iter_mut().zip(own).for_each(|(total, more)| *total += more);
        });
        outcome
    }

    /// Each part's name and seconds.
    pub fn seconds(&self) -> impl Iterator<Item = (&'static str, f64)> {
        PARTS.into_iter().zip(self.change(|account| account.totals).map(|time| time.as_secs_f64()))
    }

    fn change<T>(&self, change: impl FnOnce(&mut Account) -> T) -> T {
        let account = &mut *self.0.lock().unwrap();
        let part = match account.idleness {
            Idleness::Handover => Part::Handover,
            Idleness::Disk => Part::Disk,
            Idleness::Limits => Part::Limits,
            Idleness::Input => Part::Input,
            Idleness::Logs => Part::Logs,
            Idleness::Borders => Part::Borders,
            Idleness::Round => Part::Round,
            Idleness::Work => Part::NoWork,
        };
        let now = Instant::now();
        account.totals[part as usize] += (now - account.since) * account.threads.saturating_sub(account.tasks);
        account.since = now;
        change(account)
    }
}
