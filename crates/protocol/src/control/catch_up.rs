//! How a node that has started, and finds no leader, catches up before it tells clients anything of their jobs.
//!
//! Its disk may be an old copy. So it takes what the [mirrors](crate::runtime::mirror) on a majority of etcd's voters
//! have, one at least of which is not its own. What it then shows is still unconfirmed.
//!
//! Those disks may all be old too. A store would know, so with one only a leader can say that the node has caught up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::api::{Address, JobId, Version};
use crate::job::ledger::Delta;
use crate::runtime::context::Context;
use crate::runtime::mirror::Mirror;
use crate::transport::message::Message;

#[derive(Default)]
pub struct CatchUp {
    pub voters: Vec<Address>,
    /// The voters whose mirrors had nothing more.
    exhausted: BTreeSet<Address>,
    next_round: Duration,
}

impl CatchUp {
    /// Asks the voters that may have more, unless that was done a moment ago.
    pub fn ask_all(&mut self, cx: &mut Context, mirror: &Mirror) {
        if cx.now < self.next_round {
            return;
        }
        self.next_round = cx.now + 2 * cx.config.heartbeat;
        let me = cx.address().clone();
        for voter in self.voters.iter().filter(|&voter| *voter != me && !self.exhausted.contains(voter)) {
            ask(cx, mirror, voter);
        }
    }

    /// Notes that a voter has nothing more, and says whether that was the last one needed.
    pub fn note_exhausted(&mut self, cx: &Context, voter: Address) -> bool {
        self.exhausted.insert(voter);
        let heard = self.voters.iter().filter(|&voter| voter == cx.address() || self.exhausted.contains(voter));
        2 * heard.count() > self.voters.len() && cx.config.store.is_none()
    }
}

pub fn ask(cx: &mut Context, mirror: &Mirror, voter: &Address) {
    let versions = mirror.ledgers.iter().map(|(&job, ledger)| (job, ledger.version())).collect();
    cx.send(voter, Message::WantMirror(cx.config.incarnation, versions));
}

/// As much of what a mirror has beyond some versions as fits in a message.
pub fn beyond(mirror: &Mirror, versions: Vec<(JobId, Version)>) -> Vec<Delta> {
    let versions = BTreeMap::from_iter(versions);
    let mut deltas = Vec::new();
    let mut room = Delta::BYTES;
    for (job, ledger) in &mirror.ledgers {
        let known = versions.get(job).copied().unwrap_or_default();
        if room > 0 && !known.covers(&ledger.version()) {
            let mut delta = ledger.since(&known);
            room = room.saturating_sub(delta.truncate(room));
            deltas.push(delta);
        }
    }
    deltas
}
