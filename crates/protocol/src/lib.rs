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
//! Each shard has one *runner*, which advances it and tells its neighbours' runners its borders, and a few *replicas*,
//! which keep its log of *entries*, with what changed in each round. Replicas tell the *leader* how far their disks
//! reach, with each entry's small *mark*. Once a majority of every shard's replicas have a round, the leader decides it
//! and adds it to the job's *ledger* in etcd, the only authority. Clients see a round once it is committed there.
//! The first round that is not saved is the *frontier*; runners may be a window of rounds ahead of it.
//!
//! # Its parts
//!
//! Each may use only those above it. `tests/test_repository.py` holds them to that.
//!
//! | Part | What it is |
//! |---|---|
//! | `codec` | Encoding and hashing |
//! | `api` | What clients and drivers name: requests, replies, settings |
//! | `job` | A job's data: its plan, the entries of its logs, its ledger, and who does what for it |
//! | `compute` | Advancing a shard by a round, as a pure function |
//! | `transport` | Messages, and their packets |
//! | `runtime` | A node's clock, its ways out, its disk, and what it believes |
//! | `log` | The replicas that a node keeps, and uploaded input |
//! | `worker` | The shards that a node runs: scheduling, spilling, and lending tiles to idle nodes |
//! | `control` | The election, each node's session, and the leader |
//! | `gateway` | Clients' requests, at any node |
//! | `node` | Passes each input to its part, and runs the parts in order |
//! | `voters` | The rules for the members of the cluster's own etcd. Drivers use them, and no other part does |

#![forbid(unsafe_code)]
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod api;
mod codec;
mod compute;
mod control;
mod gateway;
mod job;
mod log;
mod node;
mod runtime;
#[cfg(test)]
mod tests;
mod transport;
pub mod voters;
mod worker;

pub use api::*;
pub use codec::{DISK_VERSION, WIRE_VERSION};
#[cfg(feature = "planted-bugs")]
pub use compute::replay_check::check_replay;
pub use compute::task::{Finished, Suspect, Task, panic_message};
pub use control::leadership::{EtcdHealth, IDENTITY_KEY, LEADER_KEY};
pub use job::result::{RESCUED_SHARD, shards_with_reports};
pub use log::audit::{Holding, audit, audit_decisions, audit_mirror};
pub use node::Node;
pub use runtime::driver::{DiskOp, DiskReply, EtcdOp, EtcdReply, Input, MemoryEtcd, Output};
pub use transport::link::Packet;
pub use transport::message::Lane;
