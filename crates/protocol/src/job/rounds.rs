//! What a ledger keeps of a job's saved rounds.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seamline_model::{Decision, Round};
use serde::{Deserialize, Serialize};

use crate::api::StoreRequests;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedRound {
    pub decision: Decision,
    /// The sum of the shards' digests.
    pub digest: u64,
    pub elapsed: Duration,
    pub wire_bytes: u64,
    /// The time that all nodes' threads had spent on the job by then.
    #[serde(default)]
    pub core_time: Duration,
    /// And the requests that they had made for its input and its logs.
    #[serde(default)]
    pub requests: StoreRequests,
}

impl SavedRound {
    pub(super) fn without_body(&self) -> Arc<SavedRound> {
        let decision = Decision { controller_state: Bytes::new(), directive: Bytes::new(), ..self.decision.clone() };
        Arc::new(SavedRound { decision, ..*self })
    }
}

/// What stands in for the rounds of an [archived](crate::control::leader) job. Their reports are [kept apart](crate::job::result).
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// How many rounds were saved, round 0 included.
    pub(super) rounds: Round,
    pub(super) last: Option<Arc<SavedRound>>,
    pub(super) best_report: Option<String>,
}
