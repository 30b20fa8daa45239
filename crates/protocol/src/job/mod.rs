//! The data of a job. Nothing here acts.
//!
//! | Module | What it is |
//! |---|---|
//! | [`plan`] | How its tiles are cut into shards, and what those need |
//! | [`entry`], [`patch`] | What one shard made in one round |
//! | [`result`] | What is left of a shard once the job has ended |
//! | [`objects`] | Where those two are in an object store |
//! | [`ledger`], [`rounds`], [`state`] | All that etcd has committed about it |
//! | [`attestation`], [`backup`] | The copy of that in an object store |
//! | [`footprint`] | What it costs to remember that |
//! | [`room`] | How much of a node's disk it may have |
//! | [`view`] | Which nodes are up, and which run and keep each shard |
//! | [`tree`] | The way by which its sums reach the leader, and its decisions the nodes |

pub mod attestation;
pub mod backup;
pub mod entry;
pub mod footprint;
pub mod ledger;
pub mod marks;
pub mod objects;
pub mod patch;
pub mod plan;
pub mod result;
pub mod room;
pub mod rounds;
pub mod spending;
pub mod state;
pub mod tree;
pub mod view;
pub mod watermark;
