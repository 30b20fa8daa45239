//! The last resort for a job that waits for disks which are full of its own surplus copies.
//!
//! A copy goes only once its shard has all its replicas, and a full node is no replica. So with too few nodes that have
//! room, none would ever get any. During a *clearing* the job stays paused, and full nodes count as replicas.
//! A job that is simply too large would fill that room again and again, so there is one clearing for each [`Impasse`].

use std::time::Duration;

use seamline_model::Round;

use crate::job::plan::RunId;
use crate::runtime::context::Context;

/// A clearing begins after so many failure timeouts, and lasts so many. A node reports room one after its last refusal.
const WAIT: u32 = 4;
const LENGTH: u32 = 3;

/// Where a job is stuck, and with how many nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Impasse {
    pub run: RunId,
    pub frontier: Round,
    pub nodes: usize,
}

#[derive(Default)]
pub struct Clearing {
    stuck_since: Option<Duration>,
    last: Option<Impasse>,
    until: Duration,
}

impl Clearing {
    /// Notes whether the job is stuck now, and says whether a clearing is under way.
    pub fn update(&mut self, cx: &Context, impasse: Option<Impasse>) -> bool {
        if cx.now < self.until || impasse.is_none() || impasse == self.last {
            self.stuck_since = None;
        } else if cx.since(*self.stuck_since.get_or_insert(cx.now)) >= WAIT * cx.config.failure_timeout {
            self.last = impasse;
            self.until = cx.now + LENGTH * cx.config.failure_timeout;
        }
        cx.now < self.until
    }
}
