//! Drives the protocol's state machines with real threads, disks and sockets.
//!
//! Nothing here decides anything about a job. One process alone is the same code without peers, sockets or etcd.

mod config;
pub mod etcd;
mod machine;
mod net;
mod pool;

pub use config::{ClusterFile, Member, NodeConfig};
pub use machine::{default_memory_bytes, default_threads};
