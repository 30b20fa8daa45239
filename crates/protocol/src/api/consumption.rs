//! What a job takes of a node and of object stores, beside its threads' time.

use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Requests to object stores, by their two prices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreRequests {
    /// Those for an object, or a part of one.
    pub reads: u64,
    /// Writes and listings.
    pub writes: u64,
}

/// What a job has taken on one node for a while.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consumption {
    /// For its input and its logs.
    pub requests: StoreRequests,
    /// Those of them that a store was too busy for.
    pub refusals: u64,
    /// The time for which its tiles have computed, and not waited.
    pub computing: Duration,
}

impl AddAssign for StoreRequests {
    fn add_assign(&mut self, more: StoreRequests) {
        self.reads = self.reads.saturating_add(more.reads);
        self.writes = self.writes.saturating_add(more.writes);
    }
}

impl AddAssign for Consumption {
    fn add_assign(&mut self, more: Consumption) {
        self.requests += more.requests;
        self.refusals = self.refusals.saturating_add(more.refusals);
        self.computing = self.computing.saturating_add(more.computing);
    }
}
