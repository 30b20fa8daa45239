//! Runs any [`Program`](seamline_model::Program) on a cluster, or in one process, as state machines.
//!
//! Nothing here knows of files, sockets, threads or clocks. A driver owns one [`Node`] and repeats:
//!
//! 1. Give [`Node::handle`] every [`Input`] that is waiting. The more at once, the better the node batches.
//! 2. Call [`Node::poll`] until it returns `None`, and start each [`Output`].
//! 3. Sleep until there is input, or for [`Node::wake_after`] and then give [`Input::Tick`].
//!
//! # How it works
//!
//! A job's tiles are cut into *shards*. Everything that a shard makes in a round is a pure function of its name, so any
//! node may compute anything and a duplicate is harmless. Data is pushed once; whoever lacks it asks until it comes.
//!
//! Each shard has one *runner*, which advances it and tells its neighbours' runners its borders, and a few *holders*,
//! which keep its log, one *entry* a round. Holders tell the *leader* how far their disks reach, with each entry's
//! small *mark*. Once a majority of every shard's holders have a round, the leader judges it and adds it to the job's
//! *ledger* in etcd, the only authority. Clients see a round once it is committed there.
//! The first round that is not saved is the *frontier*; runners may be a window of rounds ahead of it.
//!
//! | Modules | What they are |
//! |---|---|
//! | `plan`, `entry`, `ledger`, `view` | The data: shards and their needs, logs, what is agreed, who does what |
//! | `result` | What is left of a shard once its job has ended |
//! | `worker` | Runners, their tasks, spilling, and lending tiles to idle nodes |
//! | `holder`, `mirror`, `blobs`, on `storage` | What a node keeps on disk: logs, ledgers, uploaded input |
//! | `leader` | Saving rounds, placement, admission, and answers that must be up to date |
//! | `election`, `follower` | Finding or becoming the leader, and the session with it |
//! | `identity` | Which cluster this is, and what a node does when it meets another |
//! | `front`, `fetch` | Clients' requests, at any node |
//! | `message`, on `link` | What nodes say, and its packets |
//! | `node`, `context`, `world` | The order in which the roles act, their clock and ways out, and what they all believe |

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
mod identity;
mod leader;
mod ledger;
mod link;
mod message;
mod mirror;
mod node;
mod plan;
mod programs;
mod publication;
mod result;
mod share;
mod storage;
mod view;
pub mod voters;
mod worker;
mod world;

pub use audit::{Holding, audit, audit_mirror};
pub use client::*;
pub use config::{Address, Bug, Config, Mode, Profile};
pub use driver::{DiskOp, DiskReply, Input, Lane, MemoryStore, Output, StoreOp, StoreReply};
pub use election::{EtcdHealth, SEAT_KEY};
pub use identity::{ClusterIdentity, IDENTITY_KEY, Meeting};
pub use link::Packet;
pub use node::Node;
pub use publication::Publication;
pub use share::{Claim, Priority};
#[cfg(feature = "planted-bugs")]
pub use worker::replay_check::check_replay;
pub use worker::{Finished, Suspect, Task, panic_message};
