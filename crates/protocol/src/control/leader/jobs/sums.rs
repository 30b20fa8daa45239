//! Adding up the totals that nodes send, so that each shard counts exactly once however often it has moved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use seamline_model::{Program, Round};

use crate::job::plan::{RunId, Shard};
use crate::job::view::View;
use crate::runtime::context::Context;
use crate::transport::message::{Message, Sums, SumsRequest};

/// The sums of some shards in one round.
#[derive(Default)]
pub struct Total {
    shards: BTreeSet<Shard>,
    /// The sum of those shards' digests, which ties it to the records that were saved.
    pub digest: u64,
    pub bytes: Bytes,
}

#[derive(Default)]
pub struct Totals {
    rounds: BTreeMap<Round, Total>,
    /// When to ask for what is missing, while a round waits for nothing else.
    due: Option<Duration>,
}

impl Totals {
    /// A total cannot be taken apart, so one that has a shard which is counted already is of no use.
    pub fn add(&mut self, program: &dyn Program, sums: Sums) {
        let total = self.rounds.entry(sums.round).or_default();
        if sums.shards.iter().all(|shard| !total.shards.contains(shard)) {
            total.shards.extend(sums.shards);
            total.digest = total.digest.wrapping_add(sums.digest);
            total.bytes = program.merge(&total.bytes, &sums.total);
        }
    }

    /// The total of a round that is durable, once it is complete. If the tree is slow to bring the rest, its runners are asked.
    pub fn take(&mut self, cx: &mut Context, view: &View, run: RunId, round: Round, shards: Shard) -> Option<Total> {
        self.rounds = self.rounds.split_off(&round);
        let total = self.rounds.entry(round).or_default();
        if total.shards.len() == shards as usize {
            self.due = None;
            return self.rounds.remove(&round);
        }
        if cx.now >= *self.due.get_or_insert(cx.now + cx.config.heartbeat / 2) {
            self.due = Some(cx.now + cx.config.heartbeat);
            let mut missing: BTreeMap<_, Vec<Shard>> = BTreeMap::new();
            for shard in (0..shards).filter(|shard| !total.shards.contains(shard)) {
                if let Some(runner) = view.runner(run.shard(shard)) {
                    missing.entry(&runner.profile.address).or_default().push(shard);
                }
            }
            for (runner, shards) in missing {
                cx.send(runner, Message::WantSums(SumsRequest { run, round, shards }));
            }
        }
        None
    }
}
