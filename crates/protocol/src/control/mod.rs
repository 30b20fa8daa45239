//! The control plane: choosing a leader, each node's session with it, and the leader itself.

pub mod audit;
pub mod catch_up;
pub mod election;
pub mod follower;
pub mod former;
pub mod leader;
pub mod leadership;
pub mod stalls;
