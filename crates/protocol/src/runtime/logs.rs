//! What runners ask of their shards' logs, wherever those are kept. The node passes it on to [`crate::log`].

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use seamline_model::Round;

use crate::api::Config;
use crate::job::entry::{Draft, Entry};
use crate::job::plan::{RunId, ShardId, queue_bytes};

pub enum LogOrder {
    Save(ShardId, Entry),
    SaveDraft(ShardId, Bytes),
    KeepOutputs(ShardId, ShardOutputs),
    Load(ShardId),
    Reload(ShardId, Round),
    Abandon(ShardId),
}

/// Those of all tiles of a shard after a round, and the digest of its log then.
pub struct ShardOutputs {
    pub round: Round,
    pub digest: u64,
    pub outputs: Vec<Bytes>,
}

pub struct Logs {
    pub orders: VecDeque<LogOrder>,
    /// The memory of the entries that are not durable yet, in all and by their rounds.
    pub bytes: u64,
    bytes_by_round: BTreeMap<(RunId, Round), u64>,
    pub bytes_max: u64,
    /// For each run, the first round that some runner on this node has not sealed.
    pub open_rounds: BTreeMap<RunId, Round>,
    /// A [draft](crate::log::drafts) is being written, and the next has to wait.
    pub is_drafting: bool,
}

impl Logs {
    pub fn new(config: &Config) -> Logs {
        let bytes_max = queue_bytes(config.profile.memory);
        let (orders, bytes_by_round, open_rounds) = Default::default();
        Logs { orders, bytes: 0, bytes_by_round, bytes_max, open_rounds, is_drafting: false }
    }

    /// Has a shard's next entry made durable. If that cannot be, since the entries before it are lost, the runner is
    /// started again.
    pub fn save(&mut self, of: ShardId, entry: Entry) {
        self.bytes += entry.bytes.len() as u64;
        *self.bytes_by_round.entry((of.run, entry.head.round)).or_default() += entry.bytes.len() as u64;
        self.orders.push_back(LogOrder::Save(of, entry));
    }

    pub fn save_draft(&mut self, of: ShardId, draft: &Draft) {
        self.is_drafting = true;
        self.orders.push_back(LogOrder::SaveDraft(of, draft.seal()));
    }

    /// Has them kept for clients, as far as there is memory to spare.
    pub fn keep_outputs(&mut self, of: ShardId, outputs: ShardOutputs) {
        self.orders.push_back(LogOrder::KeepOutputs(of, outputs));
    }

    /// Asks for a shard's log. The runner gets it once it reaches the frontier, or it is known that no copy does.
    pub fn load(&mut self, of: ShardId) {
        self.orders.push_back(LogOrder::Load(of));
    }

    /// Asks for the entries of a shard's log before a round, which are durable.
    pub fn reload(&mut self, of: ShardId, end: Round) {
        self.orders.push_back(LogOrder::Reload(of, end));
    }

    /// The log is no longer wanted.
    pub fn abandon(&mut self, of: ShardId) {
        self.orders.push_back(LogOrder::Abandon(of));
    }

    /// Whether there is room for an entry of a round. Those that are ahead may have to wait for the frontier before
    /// they are taken, and so never keep out one that is not.
    pub fn may_make(&self, run: RunId, round: Round, frontier: Round) -> bool {
        let due = || self.bytes_by_round.range((run, 0)..=(run, frontier)).map(|(_, bytes)| bytes).sum::<u64>();
        self.bytes < self.bytes_max || (round <= frontier && due() < self.bytes_max)
    }

    /// An entry that was to be saved is no longer held.
    pub fn release(&mut self, run: RunId, entry: &Entry) {
        let (name, length) = ((run, entry.head.round), entry.bytes.len() as u64);
        let bytes = self.bytes_by_round.get_mut(&name).expect("an entry is released once");
        (*bytes, self.bytes) = (*bytes - length, self.bytes - length);
        if *bytes == 0 {
            self.bytes_by_round.remove(&name);
        }
    }
}
