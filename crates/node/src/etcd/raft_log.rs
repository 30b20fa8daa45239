//! Bounds the memory of our own etcd's Raft log.
//!
//! A member keeps its latest entries in memory, whatever their size and whatever has been deleted since. No setting
//! brings that under 5,000 entries. So the node that writes counts the bytes of as many entries as a member keeps. When
//! they near its limit, it pushes them out with entries that change nothing, and meanwhile large submissions wait.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use seamline_protocol::{EtcdOp, Input, inherited_log_bytes};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::Etcd;
use crate::driver::Driver;

/// The entries that a member keeps from before its last snapshot.
const ENTRIES_BEFORE_SNAPSHOT: u64 = 5000;
/// The log may take one part in so many of a node's memory, and in any case this much.
const MEMORY_PART: u64 = 20;
const BYTES_MIN: u64 = 8 << 20;

/// So many empty entries are proposed at once, and share a sync.
const PADDING_AT_ONCE: usize = 32;
const PADDING_LIMIT: Duration = Duration::from_secs(5);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);

/// After how many entries a member makes a snapshot, and drops older ones. A small node has to pad often, so it must
/// not take many entries to empty its log.
pub fn entries_between_snapshots(memory_bytes: u64) -> u64 {
    if memory_bytes < 1 << 30 { 1000 } else { 10_000 }
}

/// What this node has written lately, and the leaders before it. Other nodes' entries can only make that leave the log
/// sooner.
pub struct RaftLog {
    bytes_max: u64,
    entries_kept: u64,
    recent: Mutex<Recent>,
    has_grown: Notify,
}

#[derive(Default)]
struct Recent {
    /// How many entries are known to have been committed.
    entries: u64,
    /// That count when each write ended, and the write's bytes.
    writes: VecDeque<(u64, u64)>,
    bytes: u64,
}

impl RaftLog {
    pub fn new(memory_bytes: u64) -> RaftLog {
        RaftLog {
            bytes_max: (memory_bytes / MEMORY_PART).max(BYTES_MIN),
            entries_kept: ENTRIES_BEFORE_SNAPSHOT + entries_between_snapshots(memory_bytes),
            recent: Mutex::default(),
            has_grown: Notify::new(),
        }
    }

    /// Counts an operation that has ended. One that failed may be in the log all the same.
    pub fn note(&self, op: &EtcdOp, has_succeeded: bool) {
        let EtcdOp::Swap { put, delete, .. } = op else { return };
        let put_bytes = put.iter().map(|(key, value)| key.len() + value.len());
        let mut bytes = put_bytes.chain(delete.iter().map(String::len)).sum::<usize>() as u64;
        let mut recent = self.recent.lock().unwrap();
        if let Some(inherited) = inherited_log_bytes(op) {
            // That includes whatever is left of this node's own earlier writes.
            *recent = Recent::default();
            bytes += inherited;
        }
        let entries = recent.entries;
        recent.writes.push_back((entries, bytes));
        recent.bytes += bytes;
        drop(recent);
        self.advance(has_succeeded.into());
        self.has_grown.notify_one();
    }

    fn advance(&self, entries: u64) {
        let mut recent = self.recent.lock().unwrap();
        recent.entries += entries;
        while let Some(&(entry, bytes)) = recent.writes.front()
            && recent.entries - entry > self.entries_kept
        {
            recent.writes.pop_front();
            recent.bytes -= bytes;
        }
    }

    fn bytes(&self) -> u64 {
        self.recent.lock().unwrap().bytes
    }
}

/// Tells the protocol how much room the log has, and pads it while less than a quarter is left.
pub async fn keep_short(etcd: Arc<Etcd>, driver: Driver) {
    let log = &etcd.raft_log;
    loop {
        let bytes = log.bytes();
        let room = log.bytes_max.saturating_sub(bytes);
        driver.input(Input::EtcdLog { bytes, room });
        if room >= log.bytes_max / 4 {
            log.has_grown.notified().await;
            continue;
        }
        let member = etcd.members().into_iter().next();
        let calls = member.iter().cycle().take(PADDING_AT_ONCE).map(|it| timeout(PADDING_LIMIT, it.add_empty_entry()));
        let added = join_all(calls).await.into_iter().flatten().flatten().count();
        log.advance(added as u64);
        if added < PADDING_AT_ONCE {
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}
