//! What a job has used of the cluster and of its store.

use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use crate::api::StoreRequests;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spending {
    pub wire_bytes: u64,
    /// The time of all nodes' threads.
    pub core_time: Duration,
    /// For its input and its logs.
    pub requests: StoreRequests,
}

impl Add for Spending {
    type Output = Spending;

    fn add(mut self, more: Spending) -> Spending {
        self.wire_bytes = self.wire_bytes.saturating_add(more.wire_bytes);
        self.core_time = self.core_time.saturating_add(more.core_time);
        self.requests += more.requests;
        self
    }
}

impl Ledger {
    /// The total at its last round, or at a later [checkpoint](super::state::State::spent). Totals only grow.
    pub fn spent(&self) -> Spending {
        let at_last_round = self.last_round().map(|last| Spending {
            wire_bytes: last.wire_bytes,
            core_time: last.core_time,
            requests: last.requests,
        });
        let checkpoint = self.state().spent;
        at_last_round.filter(|spent| spent.core_time >= checkpoint.core_time).unwrap_or(checkpoint)
    }
}
