//! Drives the protocol's state machines with real threads, disks and sockets.
//!
//! Nothing here decides anything about a job's answer. One process alone is the same code without peers, sockets or etcd.
//!
//! | Module | Purpose |
//! |---|---|
//! | `driver`, `pool`, `disk` | The loop around the state machine, and the threads and files that do what it asks |
//! | `node`, `net`, [`etcd`] | What a node of a cluster has besides: its peers and etcd |
//! | [`trust`] | Who is a node and who is a user |
//! | `programs` | From a job's spec to its program, on any node |
//! | [`api`], `service`, `http`, `tiles` | What clients may ask, how a node answers, and how that travels |
//! | `painting` | A node's part in writing a raster: one piece at a time on each thread |
//! | `publisher` | The leader's part in writing the outputs of jobs whose clients have left |
//! | `quota` | How much of a node they may take |
//! | `client` | The other end, which outlasts any node; or a driver of its own, to run a job alone |

pub mod api;
mod client;
mod config;
mod disk;
mod driver;
pub mod etcd;
mod http;
mod machine;
mod net;
mod node;
mod painting;
mod pool;
mod programs;
mod publisher;
mod quarantine;
mod quota;
mod sample;
mod service;
mod tiles;
pub mod trust;

pub use client::{Alone, Client, Interrupt, Order};
pub use config::{ClusterFile, Member, NodeConfig};
pub use disk::create_private_folder;
pub use machine::{default_memory_bytes, default_threads};
pub use node::Node;
pub use pool::watch_idleness;
pub use quarantine::{allow_quarantine, serve_quarantine};
