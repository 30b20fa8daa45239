//! The way of a round's [sums](seamline_model::Step::transient_sums) to the leader.
//!
//! They may be far larger than records, so they are never logged. The job's runners form a [tree](crate::job::tree),
//! and each sends its parent one total for its own shards and its children's. That is only the quick way. A runner keeps
//! each shard's sums until the round is saved, since the leader asks it directly for whatever the tree fails to bring.
//! A new runner gets them by running the unsaved rounds once more.

use std::collections::BTreeSet;

use bytes::Bytes;
use seamline_model::{Program, Round};

use super::Worker;
use super::run::Run;
use crate::api::Address;
use crate::job::plan::{RunId, Shard};
use crate::job::view::Place;
use crate::runtime::context::Context;
use crate::runtime::programs::Programs;
use crate::runtime::world::World;
use crate::transport::message::{Message, Sums, SumsRequest};

impl Worker {
    /// Sends the total of each round that all our shards of a job have newly sealed, and all our children have sent.
    pub fn offer_sums(&mut self, cx: &mut Context, world: &World, programs: &mut Programs, leader: &Address) {
        let Some(me) = world.me else { return };
        let address = |place: Place| world.view.members.get(place as usize).map(|member| &member.profile.address);
        for run in self.runs.values_mut() {
            let (Some(tree), Some(standing)) = (&run.tree, world.view.standing(run.id)) else { continue };
            let Some(program) = programs.get(cx, run.id.job, &run.header) else { continue };
            run.offered = run.offered.max(standing.frontier);
            while run.oldest_round() > Some(run.offered) {
                let subtotal = run.subtotals.get(&run.offered);
                let has_sent = |child| subtotal.is_some_and(|(senders, _)| senders.contains(child));
                if !tree.children(me).iter().filter_map(|&child| address(child)).all(has_sent) {
                    break;
                }
                let mut sums = own_total(&*program, run, run.offered, run.shards());
                if let Some((_, subtotal)) = subtotal {
                    add(&*program, &mut sums, subtotal);
                }
                match tree.parent(me).and_then(address) {
                    Some(parent) => cx.send(parent, Message::Subtotal(sums)),
                    None => cx.send(leader, Message::Sums(sums)),
                }
                run.offered += 1;
            }
            run.subtotals.retain(|&round, _| round >= run.offered);
        }
    }

    /// Takes a child's total, if it is for a round that may be under way.
    pub fn take_subtotal(
        &mut self,
        cx: &mut Context,
        world: &World,
        programs: &mut Programs,
        child: Address,
        sums: Sums,
    ) {
        let Some(run) = self.run(sums.run).filter(|run| run.tree.is_some()) else { return };
        // The child may have heard of a later frontier than this node has.
        let horizon = world.view.frontier(run.id).saturating_add(run.header.plan.window.saturating_mul(2));
        if !(run.offered..horizon).contains(&sums.round) {
            return;
        }
        let (senders, subtotal) =
            run.subtotals.entry(sums.round).or_insert_with(|| (BTreeSet::new(), nothing(sums.run, sums.round)));
        if senders.insert(child) {
            if subtotal.shards.is_empty() {
                *subtotal = sums;
            } else if let Some(program) = programs.get(cx, sums.run.job, &run.header) {
                add(&*program, subtotal, &sums);
            }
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
            let sums = own_total(&*program, run, round, shards);
            if !sums.shards.is_empty() {
                cx.send(leader, Message::Sums(sums));
            }
        }
    }
}

fn nothing(run: RunId, round: Round) -> Sums {
    Sums { run, round, shards: Vec::new(), digest: 0, total: Bytes::new() }
}

/// A total cannot be taken apart, so one that has a shard which is counted already is of no use.
fn add(program: &dyn Program, sums: &mut Sums, more: &Sums) {
    if more.shards.iter().all(|shard| sums.shards.binary_search(shard).is_err()) {
        sums.shards.extend(&more.shards);
        sums.shards.sort();
        sums.digest = sums.digest.wrapping_add(more.digest);
        sums.total = program.merge(&sums.total, &more.total);
    }
}

/// The total of those of some shards that have sealed a round.
fn own_total(program: &dyn Program, run: &Run, round: Round, shards: Vec<Shard>) -> Sums {
    let mut sums = nothing(run.id, round);
    for shard in shards {
        if let Some((digest, total)) = run.runner(shard).and_then(|runner| runner.sums.get(&round)) {
            sums.shards.push(shard);
            sums.digest = sums.digest.wrapping_add(*digest);
            sums.total = program.merge(&sums.total, total);
        }
    }
    sums
}
