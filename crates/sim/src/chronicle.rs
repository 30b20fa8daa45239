//! What a run tells of itself: a trace for people, and a list of what it reached.

use std::collections::BTreeSet;
use std::fmt;
use std::io::{self, Write};

use crate::agenda::{Micros, SECOND};

/// The longest line of a trace.
const LINE_MAX: usize = 600;

/// What only a node's log shows: a phrase in it, and the name under which it is counted.
const RECOVERIES: [(&str, &str); 15] = [
    ("for the sake of a lost neighbour", "a folded log is recomputed for a lost neighbour"),
    ("shards are reloaded", "an evicted shard is reloaded"),
    ("the store has lost an entry", "a damaged entry is found in the store"),
    (" is archived", "a job is archived"),
    ("some results is gone", "an archived job is rewound"),
    ("every copy of", "shards are taken for lost"),
    ("is damaged at byte", "a damaged record is found"),
    ("the disk takes writes again", "a disk recovers"),
    ("from a survivor", "a job is restored from a survivor"),
    ("rewinding", "a job is rewound"),
    ("gives way to a job", "a job is paused for one of a higher priority"),
    ("before it in line", "a job that waits holds back another"),
    (" stutters", "a node is found to stutter"),
    ("steps down", "a leader steps down"),
    ("gave different records", "a recomputation exposes a changed input"),
];

/// How much of a run is printed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    /// Nothing.
    #[default]
    Silent,
    /// Faults, the nodes' logs, and what clients are told.
    Story,
    /// Also each packet, task, and operation on a disk or etcd.
    Everything,
}

/// The faults that struck in a run, and the ways of recovering that it saw.
pub type Reached = BTreeSet<String>;

/// The record of one run. Printing never changes its course.
#[derive(Default)]
pub struct Chronicle {
    /// How much is printed.
    pub detail: Detail,
    /// What the run has reached.
    pub reached: Reached,
    /// How often a leader has taken a node for dead.
    pub burials: u64,
    /// How often a node has become the leader.
    pub leaders: u64,
    /// How often a leader has let a job go on. A client may think it more, since nodes hear of a pause one by one.
    pub resumptions: u64,
}

impl Chronicle {
    /// Prints a line, if that much detail is wanted.
    pub fn tell(&self, detail: Detail, now: Micros, line: fmt::Arguments<'_>) {
        if detail <= self.detail {
            let line: String = line.to_string().chars().take(LINE_MAX).collect();
            // A reader that has seen enough, such as `head`, is no fault of the run's.
            _ = writeln!(io::stdout(), "{:4}.{:06} {line}", now / SECOND, now % SECOND);
        }
    }

    /// Takes note of the way of recovering that a line of a node's log tells of, if any.
    pub fn read_log(&mut self, line: &str) {
        self.burials += u64::from(line.ends_with(" is down"));
        self.leaders += u64::from(line == "this node leads");
        self.resumptions += u64::from(line.ends_with(" is Running"));
        RECOVERIES.iter().filter(|(phrase, _)| line.contains(phrase)).for_each(|&(_, what)| self.reach(what));
    }

    /// Takes note of something worth reaching.
    pub fn reach(&mut self, what: impl Into<String>) {
        self.reached.insert(what.into());
    }
}
