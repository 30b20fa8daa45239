//! What a node keeps for the cluster: replicas of shards' logs and results, and uploaded input.

pub mod audit;
pub mod blobs;
pub mod replica;
pub mod restore;
