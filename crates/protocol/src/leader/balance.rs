//! Moving shards from nodes that are behind to nodes that are not. Any node gives the same bits, so a move needs no
//! handover: the new runner starts from the log, and whatever the old one was doing is dropped.
//!
//! There are two ways to be behind. In a long round it is a *backlog*: a node that has run out of work takes a shard
//! that it could finish sooner than its owner, even one that is begun. Over many short rounds it is the *pace*: a node
//! that needs longer than most for every round sheds shards. A freeze changes neither by enough to move anything.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Leader;
use super::pool::Pool;
use crate::context::Context;
use crate::message::{Load, Spare};
use crate::plan::{Plan, Shard};
use crate::view::{Change, Place, Slot};
use crate::{JobId, JobState};

/// A node is slow if its pace exceeds the median by this factor.
const SLOW: f64 = 1.15;

/// A move throws work away and rests on guesses, so without a limit a shard could be passed around for ever.
const MOVES_MAX: u32 = 2;

struct Scales<'a> {
    plan: Plan,
    pool: &'a mut Pool,
    loads: Vec<(Place, Load)>,
    /// The nodes that may be given a shard, as places in `loads`.
    takers: Vec<usize>,
    moves: Vec<(Shard, usize, usize)>,
}

impl Scales<'_> {
    /// What a time on one node would be on another.
    fn convert(&self, time: Duration, from: usize, to: usize) -> Duration {
        match (self.loads[from].1.tile_time, self.loads[to].1.tile_time) {
            (Some(from), Some(to)) if !from.is_zero() => time.mul_f64(to.div_duration_f64(from).clamp(0.01, 100.0)),
            _ => time,
        }
    }

    /// Repeatedly moves a shard from the node with the most of some measure to the node that would then have the
    /// least, as long as `worthwhile(giver's, taker's before, taker's after)`.
    fn level(
        &mut self,
        measure: fn(&Load) -> Duration,
        cost: fn(&Spare) -> Duration,
        worthwhile: impl Fn(Duration, Duration, Duration) -> bool,
    ) {
        let mut givers: Vec<usize> = (0..self.loads.len()).filter(|&at| !self.loads[at].1.spare.is_empty()).collect();
        let mut takers = self.takers.clone();
        loop {
            let Some(at) = (0..givers.len()).max_by_key(|&at| measure(&self.loads[givers[at]].1)) else { return };
            let (giver, most) = (givers[at], measure(&self.loads[givers[at]].1));
            let spare = self.loads[giver].1.spare[0];
            takers.retain(|&taker| worthwhile(most, measure(&self.loads[taker].1), measure(&self.loads[taker].1)));
            takers.retain(|&taker| self.pool.room(&self.plan, self.loads[taker].0) > 0);
            let after = |taker: usize| measure(&self.loads[taker].1) + self.convert(cost(&spare), giver, taker);
            let Some(taker) = takers.iter().copied().min_by_key(|&taker| after(taker)) else { return };
            let gains = !(spare.left.is_zero() && spare.pace.is_zero()) && !cost(&spare).is_zero();
            if gains && taker != giver && worthwhile(most, measure(&self.loads[taker].1), after(taker)) {
                self.shift(spare, giver, taker);
            } else {
                self.loads[giver].1.spare.clear();
            }
            if self.loads[giver].1.spare.is_empty() {
                givers.swap_remove(at);
            }
        }
    }

    fn shift(&mut self, spare: Spare, giver: usize, taker: usize) {
        let (redo, pace) = (self.convert(spare.redo, giver, taker), self.convert(spare.pace, giver, taker));
        let given = &mut self.loads[giver].1;
        given.spare.remove(0);
        (given.backlog, given.pace) = (given.backlog.saturating_sub(spare.left), given.pace.saturating_sub(spare.pace));
        let (place, taken) = &mut self.loads[taker];
        (taken.backlog, taken.pace) = (taken.backlog + redo, taken.pace + pace);
        self.pool.add_runner(&self.plan, *place);
        self.moves.push((spare.shard, giver, taker));
    }
}

impl Leader {
    pub(super) fn balance(&mut self, cx: &mut Context) {
        let running = self.jobs.iter().filter(|(_, job)| job.state == JobState::Running && !job.draft.has_ended());
        let running: Vec<JobId> = running.map(|(&id, _)| id).collect();
        if !running.is_empty() && self.peers.up.len() > 1 {
            let mut pool = self.pool();
            for id in running {
                self.balance_job(cx, &mut pool, id);
            }
        }
    }

    fn balance_job(&mut self, cx: &mut Context, pool: &mut Pool, id: JobId) -> Option<()> {
        let job = self.jobs.get_mut(&id)?;
        let (run, frontier, heartbeat) = (job.committed.run(), job.frontier, cx.config.heartbeat);
        let mut scales = Scales { plan: job.plan()?, pool, loads: Vec::new(), takers: Vec::new(), moves: Vec::new() };
        let slots = &self.board.view.run(run)?.slots;
        if job.moves.0 != frontier {
            job.moves = (frontier, BTreeMap::new());
        }
        for (&place, peer) in &self.peers.up {
            let mut load = peer.loads.get(&run).cloned().unwrap_or(Load { frontier, ..Load::default() });
            let is_movable = |spare: &Spare| {
                slots.get(spare.shard as usize).is_some_and(|slot| slot.runner == Some(place) && !slot.lost)
            };
            load.spare.retain(|spare| is_movable(spare) && job.moves.1.get(&spare.shard) < Some(&MOVES_MAX));
            let is_current = peer.view >= Some(peer.reassigned) && cx.since(peer.last_heard) < heartbeat * 3 / 2;
            if is_current
                && peer.is_fit()
                && peer.input_error(id).is_none()
                && peer.loads.values().all(|other| other.frontier == frontier || peer.loads.len() > 1)
            {
                scales.takers.push(scales.loads.len());
            }
            if load.frontier != frontier {
                load.backlog = Duration::ZERO;
            }
            scales.loads.push((place, load));
        }

        // The first rounds after the guess are the long ones. Later a move must beat what a brief freeze would suggest.
        let margin = if matches!(frontier, 1 | 2) { heartbeat / 5 } else { heartbeat * 2 };
        let before = scales.loads.clone();
        scales.level(
            |load| load.backlog,
            |spare| spare.redo,
            |most, idle, after| idle < heartbeat && after + margin < most,
        );
        if frontier > 3 && cx.since(job.last_paced) >= heartbeat {
            job.last_paced = cx.now;
            scales
                .loads
                .iter_mut()
                .zip(before)
                .filter(|_| scales.moves.is_empty())
                .for_each(|(load, before)| *load = before);
            let mut paces: Vec<Duration> =
                scales.loads.iter().map(|(_, load)| load.pace).filter(|pace| !pace.is_zero()).collect();
            paces.sort_unstable();
            let limit = paces
                .get(paces.len().saturating_sub(1) / 2)
                .map_or(Duration::MAX, |median| median.mul_f64(SLOW) + heartbeat / 20);
            scales.level(
                |load| load.pace,
                |spare| spare.pace,
                |most, _, after| most > limit && after.mul_f64(1.05) < most,
            );
        }

        let Scales { loads, moves, .. } = scales;
        moves.iter().for_each(|&(shard, ..)| *job.moves.1.entry(shard).or_default() += 1);
        for (shard, giver, taker) in moves {
            let slot = Slot { runner: Some(loads[taker].0), ..self.board.view.slot(run.shard(shard))?.clone() };
            self.post(Change::Slots { job: id, first: shard, count: 1, slot });
            for (place, load) in [&loads[giver], &loads[taker]] {
                let peer = self.peers.up.get_mut(place)?;
                peer.loads.insert(run, load.clone());
                peer.reassigned = self.board.version;
            }
        }
        Some(())
    }
}
