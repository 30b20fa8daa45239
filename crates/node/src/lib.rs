//! Drives the protocol's state machines with real threads, disks and sockets.
//!
//! Nothing here decides anything about a job's answer. One process alone is the same code without peers, sockets or etcd.
//!
//! | Module | Purpose |
//! |---|---|
//! | `driver`, `pool`, `disk` | The loop around the state machine, and the threads and files that do what it asks |
//! | `quarantine` | The child process in which a node of a cluster reads its users' input, and computes on it |
//! | `node`, `net`, [`etcd`] | What a node of a cluster has besides: its peers and etcd |
//! | [`trust`], `privacy` | Who is a node, who is a user, and who sees which job |
//! | [`api`], `service`, `submission`, `http`, `tiles` | What clients may ask, how a node answers, and how that travels |
//! | `repeats`, `request_hashes` | How a repeated request finds its job, though its model has come another way |
//! | `painting`, `painters` | A node's part in writing a raster: one piece at a time on each thread |
//! | `output`, `storage`, `peers` | Writing the outputs of jobs whose clients have left: in the node, in its child, and with other nodes |
//! | `unlogged` | Whose the maps of releases without logs are |
//! | `expiry` | The leader's part in forgetting jobs whose lifetime is over |
//! | `activity`, `recent_log` | What all the nodes are doing and have lately logged, gathered only when somebody asks |
//! | `thread_times` | What the solving threads have done with their time, for the metrics |
//! | `quota` | How much of a node they may take |
//! | `client` | The other end, which outlasts any node; or a driver of its own, to run a job alone |

mod activity;
mod anchor;
pub mod api;
mod arbiter;
mod client;
mod config;
mod disk;
mod driver;
mod error;
pub mod etcd;
mod expiry;
mod http;
mod machine;
mod metered_disk;
mod net;
mod node;
mod output;
mod overflow;
mod painters;
mod painting;
mod peers;
mod pool;
mod privacy;
mod quarantine;
mod quota;
mod recent_log;
mod release;
mod repeats;
mod request_hashes;
mod reserve;
mod sample;
mod service;
mod storage;
mod store;
mod submission;
mod thread_times;
mod tiles;
pub mod trust;
mod unlogged;

pub use arbiter::check_store;
pub use client::{Alone, Client, Interrupt, Order, Outliners, serve_quarantine};
pub use config::{ClusterFile, Member, NodeConfig};
pub use disk::{check_format, create_private_folder, has_handed_over};
pub use machine::{default_memory_bytes, default_threads};
pub use node::Node;
pub use pool::{watch_idleness, watch_waiting};
pub use quarantine::{allow_quarantine, node_memory_bytes};
pub use recent_log::RecentLog;
pub use seamline_protocol::Role;
pub use seamline_store::StateFolder;
