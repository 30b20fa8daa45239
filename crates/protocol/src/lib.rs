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
//! A job's tiles are divided into groups called *shards*. All that a shard makes in a round is determined by the job,
//! the shard and the round's number, so any node may compute anything and a duplicate is harmless. Data is pushed once,
//! and whoever knows that it lacks some asks until it comes.
//!
//! Each shard has one *runner*, the node that computes it, and a log with an *entry* for each round in which anything
//! changed. The log is in the cluster's object store if it has one, and else on a few core nodes, its *replicas*. One
//! node of the cluster is the *leader*, and it keeps each job's *ledger*, the list of its decided rounds, in etcd.
//!
//! # The commit path
//!
//! 1. The runner *advances* the shard's tiles by a round, and sends the borders that changed to the runners of the
//!    neighbouring shards (`worker::runner`).
//! 2. Once their borders of that round have come, it *seals* the round: it makes the entry (`compute::shard::seal`),
//!    and leaves that to its node's *outbox* (`log::outbox`). It may now begin the next round.
//! 3. The entry becomes *durable*, and the leader learns its *mark*: two hashes, and the shard's partial sums.
//!    - With a store, the node writes it there with others in a *pack* (`log::packer`), and the leader adds it to the
//!      job's *index* (`control::leader::store`).
//!    - Without one, a majority of the replicas write it to their disks (`log::replica`). Each tells the leader how far
//!      its log reaches without a hole. One loop keeps them at their number (`control::leader::keeping`).
//! 4. Once every shard's entry is durable, the leader checks the hashes, adds up the sums, and has the program *decide*
//!    what to report and whether to go on (`control::leader::jobs::deciding`).
//! 5. The leader adds the decision to the ledger, by a compare-and-swap on the key of etcd that names the leader
//!    (`control::leader::commit`). This is the commit point. A cluster with a store notes it there too
//!    (`job::attestation`). The round is now *saved*, and clients may see it.
//!
//! A large decision, such as new weights in learning, has one more step before the fifth. Its bulk goes to the nodes'
//! disks instead of the ledger, and as many machines must have it as it takes to save a shard's round
//! (`runtime::decisions`).
//!
//! The first round that is not saved is the *frontier*. Runners may be a fixed number of rounds, the *window*, ahead of
//! it.
//!
//! # If you know Raft
//!
//! A shard's log needs no consensus, because only one entry is possible for each round. So it has no terms, no election
//! and no truncation of conflicting entries, and two runners of one shard do no harm. Two marks that differ are taken
//! to mean that the input has changed, and the running job fails. The only consensus is etcd's. The leader here is a
//! client of etcd, and need not be etcd's own Raft leader. To *fold* a log is to compact it.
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
//! | `runtime` | A node's clock, its queue of outputs, its disk, and what it knows of the cluster |
//! | `log` | Saving and loading entries, the replicas that a node keeps, and uploaded input |
//! | `worker` | The shards that a node runs: scheduling, evicting, spilling to disk, and lending tiles to idle nodes |
//! | `control` | The election, each node's session, and the leader |
//! | `gateway` | Clients' requests, at any node |
//! | `node` | Passes each input to its part, and runs the parts in order |
//! | `voters` | The rules for the members of the cluster's own etcd. Drivers use them, and no other part does |

#![forbid(unsafe_code)]
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod api;
mod codec;
mod compute;
#[allow(missing_docs, reason = "what `stored` exports is no interface")]
mod control;
mod gateway;
#[allow(missing_docs, reason = "what `stored` exports is no interface")]
mod job;
mod log;
mod node;
#[allow(missing_docs, reason = "what `stored` exports is no interface")]
mod runtime;
#[cfg(test)]
mod tests;
mod transport;
pub mod voters;
mod worker;

pub use api::*;
pub use codec::{DISK_VERSION, WIRE_VERSION};
pub use compute::hints::{Hint, Hints};
#[cfg(feature = "planted-bugs")]
pub use compute::replay_check::check_replay;
pub use compute::task::{Finished, Task, panic_message};
pub use control::audit::audit_etcd;
pub use control::former::{FormerFiles, Records};
pub use control::leader::RECORD_PREFIXES;
pub use control::leadership::{EtcdHealth, IDENTITY_KEY, LEADER_KEY, inherited_log_bytes};
pub use job::attestation::{ArbiterStep, Attestation, Attested, Ruling, STORE_ID};
pub use job::backup::BACKUPS;
pub use job::plan::usual_time;
pub use job::result::{REPORTS_PREFIX, RESCUED_SHARD, shards_with_reports};
pub use log::audit::{Holding, audit, audit_decisions, audit_mirror, audit_store};
pub use node::Node;
pub use runtime::driver::{DiskOp, DiskReply, EtcdOp, EtcdReply, Input, MemoryEtcd, Output, StoreOp, StoreReply};
pub use runtime::storage::epoch_of;
pub use transport::link::Packet;
pub use transport::message::Lane;

/// What nodes and etcd keep, for the crate that converts earlier formats into it.
#[doc(hidden)]
pub mod stored {
    pub use crate::codec::tagged;
    pub use crate::control::leader::{USERS_KEY, etcd_key};
    pub use crate::control::leadership::Leadership;
    pub use crate::job::ledger::{Delta, Header, Ledger, Part};
    pub use crate::job::result::{ShardResult, report_key};
    pub use crate::job::state::{KeyHash, Outcome, State, Tombstone};
    pub use crate::job::watermark::Watermark;
    pub use crate::runtime::storage::frame::prefix as frame_prefix;
    pub use crate::runtime::storage::{Key, SegmentId, file_name};
}
