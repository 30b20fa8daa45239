//! The way of a round's [sums](seamline_model::Step::transient_sums) to the leader.
//!
//! They may be far larger than records, so they are never logged, and a node sends one total for all its shards. A
//! runner keeps its own until the round is saved, since the leader may ask for any set of shards again. A new runner
//! gets them by running the unsaved rounds once more.

use bytes::Bytes;
use seamline_model::{Program, Round};

use super::Worker;
use super::run::Run;
use crate::api::Address;
use crate::job::plan::Shard;
use crate::runtime::context::Context;
use crate::runtime::programs::Programs;
use crate::runtime::world::World;
use crate::transport::message::{Message, Sums, SumsRequest};

impl Worker {
    /// Sends the total of each round that all our shards of a job have newly sealed.
    pub fn offer_sums(&mut self, cx: &mut Context, world: &World, programs: &mut Programs, leader: &Address) {
        for run in self.runs.values_mut().filter(|run| run.header.plan.has_sums()) {
            let (Some(standing), Some(unsealed)) = (world.view.standing(run.id), run.oldest_round()) else { continue };
            let Some(program) = programs.get(cx, run.id.job, &run.header) else { continue };
            for round in run.offered.max(standing.frontier)..unsealed {
                send_total(cx, leader, &*program, run, round, run.shards());
            }
            run.offered = run.offered.max(unsealed);
        }
    }

    /// Answers the leader. A runner that has dropped what is needed starts again.
    pub fn want_sums(
        &mut self,
        cx: &mut Context,
        world: &World,
        programs: &mut Programs,
        leader: &Address,
        request: SumsRequest,
    ) {
        let SumsRequest { run, round, shards } = request;
        let is_unsaved = world.view.standing(run).is_some_and(|standing| round >= standing.frontier);
        let Some(run) = self.run(run).filter(|run| is_unsaved && run.header.plan.has_sums()) else { return };
        for &shard in &shards {
            if run.runner(shard).is_some_and(|runner| runner.next > round && !runner.sums.contains_key(&round)) {
                run.start(cx, world, shard);
            }
        }
        if let Some(program) = programs.get(cx, run.id.job, &run.header) {
            send_total(cx, leader, &*program, run, round, shards);
        }
    }
}

/// Sends the total of those of some shards that have sealed a round.
fn send_total(cx: &mut Context, to: &Address, program: &dyn Program, run: &Run, round: Round, shards: Vec<Shard>) {
    let mut sums = Sums { run: run.id, round, shards: Vec::new(), digest: 0, total: Bytes::new() };
    for shard in shards {
        if let Some((digest, total)) = run.runner(shard).and_then(|runner| runner.sums.get(&round)) {
            sums.shards.push(shard);
            sums.digest = sums.digest.wrapping_add(*digest);
            sums.total = program.merge(&sums.total, total);
        }
    }
    if !sums.shards.is_empty() {
        cx.send(to, Message::Sums(sums));
    }
}
