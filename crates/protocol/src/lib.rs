//! Runs any [`Program`](seamline_model::Program) on a cluster, or in one process, as state machines.
//!
//! Nothing here knows of files, sockets, threads or clocks. A driver owns one [`Node`] and repeats:
//!
//! 1. Give [`Node::handle`] every [`Input`] that is waiting. The more at once, the better the node batches.
//! 2. Call [`Node::poll`] until it returns `None`, and start each [`Output`].
//! 3. Sleep until there is input, or for [`Node::wake_after`] and then give [`Input::Tick`].
#![allow(dead_code)]
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod client;
mod codec;
mod config;
mod driver;

use std::time::Duration;

pub use client::*;
pub use config::{Address, Bug, Config, Mode, Profile};
pub use driver::{DiskOp, DiskReply, Input, Lane, MemoryStore, Output, StoreOp, StoreReply};
use seamline_model::Round;

/// One process's part in the protocol.
pub struct Node(Config);

impl Node {
    /// A node that has just started, on whatever its disk holds. Poll it at once.
    pub fn new(config: Config) -> Node {
        Node(config)
    }

    /// Takes note of an input. `now` is the time since 1970 by a clock that should not jump, though it may.
    pub fn handle(&mut self, _now: Duration, _input: Input) {}

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        None
    }

    /// How long after its last input the node wants a tick, if no other input comes first.
    pub fn wake_after(&self) -> Duration {
        self.0.heartbeat
    }

    /// The cluster, as this node last heard of it.
    pub fn roster(&self) -> Roster {
        Roster::default()
    }

    /// Makes the node misbehave from now on.
    #[cfg(feature = "planted-bugs")]
    pub fn plant(&mut self, _bug: Bug) {}
}

/// A peer's packet, checked and decoded.
pub struct Packet(());

impl Packet {
    /// No packet is longer.
    pub const BYTES_MAX: usize = 1 << 20;

    /// Checks and decodes what a peer's [`Output::Send`] gave. An error says what is wrong with it.
    pub fn decode(_bytes: bytes::Bytes) -> Result<Packet, String> {
        Ok(Packet(()))
    }
}

/// Some computing, usually a few hundredths of a second of it.
pub struct Task(());

impl Task {
    /// The number of tiles that it will ask to advance, from which a simulator can make up a duration.
    pub fn tiles(&self) -> usize {
        0
    }

    /// Does the work. It blocks only where the program reads its model.
    pub fn run(self) -> Finished {
        Finished(())
    }
}

/// The result of a [`Task`].
pub struct Finished(());

/// A copy of a shard that a disk holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    /// The job.
    pub job: JobId,
    /// The shard, from 0.
    pub shard: u32,
    /// The job can resume from this round with this copy.
    pub through: Round,
}

/// What a node would find on a disk with these files. For checking from outside that saved rounds are durable.
pub fn audit<'a>(_files: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Vec<Holding> {
    Vec::new()
}
