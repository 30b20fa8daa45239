//! What a node tells the leader of the work that it has left in a job's frontier round.
//!
//! Unless a field says otherwise, its time is that of one of this node's threads, with its waits for input.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::job::plan::Shard;

/// A node's shards, in the order in which it will get to them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Line {
    /// How many threads work on it.
    pub threads: u32,
    /// The time for all of it, and for the part up to the last tile that has been announced to the program.
    pub work: Duration,
    pub announced: Duration,
    /// It has shards that have yet to find their work, so it may have more than it says.
    pub is_starting: bool,
    /// Some of those have only just come, and wait for their logs.
    pub is_loading: bool,
    pub slowness: Option<Slowness>,
    /// The work that its times rest on.
    pub measured: Duration,
    /// The shards that another node could take over at little cost, the last last.
    pub unbegun: Vec<Lot>,
    /// Some of the others for which the round has long been waiting.
    pub begun: Vec<Lot>,
}

impl Line {
    pub const EMPTY: Line = Line {
        threads: 0,
        work: Duration::ZERO,
        announced: Duration::ZERO,
        is_starting: false,
        is_loading: false,
        slowness: None,
        measured: Duration::ZERO,
        unbegun: Vec::new(),
        begun: Vec::new(),
    };
}

/// The time that a node takes for some work, over the program's guess.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Slowness {
    /// In round 1, where it has to fetch all input. So that is what another node's tiles would take it.
    pub fetching: f32,
    /// For its own tiles now, if that is less because it has kept their input.
    pub at_home: f32,
}

/// Shards that move together or not at all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lot {
    pub shards: Range<Shard>,
    pub work: Duration,
    /// What has been done here, and another node would have to do again.
    pub redo: Duration,
    /// By the clock, for how long they have been held up by a task or a log that is overdue.
    pub delay: Duration,
}
