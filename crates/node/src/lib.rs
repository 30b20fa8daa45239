//! Drives the protocol's state machines with real threads, disks and sockets.
//!
//! Nothing here decides anything about a job. One process alone is the same code without peers, sockets or etcd.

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
mod pool;
mod program;
mod service;
mod spec;
mod tiles;
mod upload;

pub use client::{Alone, Client};
pub use config::{ClusterFile, Member, NodeConfig};
pub use machine::{default_memory_bytes, default_threads};
pub use node::Node;
pub use upload::Upload;
