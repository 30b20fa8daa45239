//! Where clients' requests wait, at any node: for the leader, for news of a job, or for outputs from its replicas.

pub mod fetch;
pub mod front;
pub mod situation;
mod standstills;
