//! Runs any [`Program`](seamline_model::Program) on a cluster, or in one process, as state machines.
//!
//! Nothing here knows of files, sockets, threads or clocks. A driver owns one [`Node`] and repeats:
//!
//! 1. Give [`Node::handle`] every [`Input`] that is waiting. The more at once, the better the node batches.
//! 2. Call [`Node::poll`] until it returns `None`, and start each [`Output`].
//! 3. Sleep until there is input, or for [`Node::wake_after`] and then give [`Input::Tick`].

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod audit;
mod blobs;
mod client;
mod codec;
mod config;
mod context;
mod driver;
mod election;
mod entry;
mod fetch;
mod follower;
mod front;
mod holder;
mod leader;
mod ledger;
mod link;
mod message;
mod node;
mod plan;
mod programs;
mod storage;
mod view;
mod witness;
mod worker;
mod world;

pub use audit::{Holding, audit};
pub use client::*;
pub use config::{Address, Bug, Config, Mode, Profile};
pub use driver::{DiskOp, DiskReply, Input, Lane, MemoryStore, Output, StoreOp, StoreReply};
pub use link::Packet;
pub use node::Node;
pub use worker::{Finished, Task};
