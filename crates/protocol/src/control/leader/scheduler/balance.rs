//! Evening out the work. There are two ways for a node to be behind, and a remedy for each.
//!
//! Within a round it has a *backlog*. Unless that is [worth whole shards](super::handover), the leader only names it to nodes
//! that have none, and they borrow its tiles.
//! Over many rounds it has a slow *pace*. Then shards move: the new runner starts from the log, with no handover.
//!
//! Neither helps a node that finishes no task at all. That happens to a slow leader, since leading goes first.

use std::collections::BTreeMap;
use std::time::Duration;

use super::handover::Handovers;
use super::pool::Pool;
use super::readiness::{able, is_prompt, is_settled};
use crate::api::{JobId, JobState};
use crate::codec::mix;
use crate::control::leader::jobs::{Job, Jobs};
use crate::control::leader::nodes::{Nodes, Peer};
use crate::job::plan::RunId;
use crate::job::view::{Change, Place, Slot};
use crate::runtime::context::Context;
use crate::transport::message::{Appetite, Load};

/// A node is slow if its pace exceeds the mean by this factor.
const SLOW: f64 = 1.15;
/// A shard moves only to a node that would still be quicker by this factor,
const GAIN: f64 = 1.05;
/// and that would spend no more than this part of the window on replay.
const REPLAY_SHARE: f64 = 0.25;
/// One helper is worth its messages for about this much backlog.
const BACKLOG_PER_HELPER: Duration = Duration::from_millis(100);
/// The leader is starved if a task takes it as long as this many tiles take others,
const STARVED_TILES: u32 = 100;
/// and so many others run the job that its share will not be missed.
const OTHERS_MIN: usize = 7;

/// The nodes that have a backlog, for each appetite.
#[derive(Default)]
pub struct Backlogs {
    for_idle: Draw,
    for_ahead: Draw,
}

/// A lottery in which a node's chance is its share of the backlog.
#[derive(Default)]
struct Draw {
    /// Running totals, in microseconds.
    lots: Vec<(u64, RunId, Place)>,
    /// The range drawn from. It exceeds the total when there are more helpers than is useful.
    range: u64,
}

impl Draw {
    fn add(&mut self, backlog: Duration, run: RunId, place: Place) {
        self.range = self.range.saturating_add(backlog.as_micros() as u64);
        self.lots.push((self.range, run, place));
    }
}

impl Backlogs {
    /// Whom a node should help, if anyone.
    pub fn lender_for(&self, peer: &Peer) -> Option<(RunId, Place)> {
        let has_new_shards = peer.view < Some(peer.reassigned) || peer.loads.values().any(|load| load.line.is_loading);
        let draw = match peer.appetite {
            _ if has_new_shards => return None,
            Appetite::None => return None,
            Appetite::Ahead => &self.for_ahead,
            Appetite::Idle => &self.for_idle,
        };
        let lot = mix(peer.ticket, peer.report).checked_rem(draw.range)?;
        draw.lots.get(draw.lots.partition_point(|&(total, ..)| total <= lot)).map(|&(_, run, place)| (run, place))
    }
}

#[derive(Default)]
pub struct Balancer {
    pub backlogs: Backlogs,
    handovers: BTreeMap<RunId, Handovers>,
    last_paced: Duration,
}

impl Balancer {
    /// Finds the nodes that have a backlog, and gives those that could help them and have not been told.
    pub fn find_helpers(&mut self, cx: &Context, nodes: &Nodes, jobs: &Jobs) -> Vec<Place> {
        let mut backlogs = Backlogs::default();
        for (&place, peer) in nodes.up.iter().filter(|&(&place, _)| is_prompt(cx, nodes, place)) {
            for (&run, load) in peer.loads.iter().filter(|(_, load)| load.backlog > BACKLOG_PER_HELPER) {
                let is_current = |job: &&Job| job.state == JobState::Running;
                let Some(job) = jobs.get(run.job).filter(is_current) else { continue };
                backlogs.for_idle.add(load.backlog, run, place);
                // Most jobs end within a round or two of the first guess, and then work done ahead is wasted. In a
                // long job it is not, and it is what lets a brief freeze pass unnoticed.
                let is_behind = !load.is_ahead && load.frontier == job.frontier;
                if is_behind && (matches!(job.frontier, 1 | 2) || load.backlog > 2 * cx.config.heartbeat) {
                    backlogs.for_ahead.add(load.backlog, run, place);
                }
            }
        }
        let helpers = nodes.up.values().filter(|peer| peer.appetite != Appetite::None).count() as u64;
        for draw in [&mut backlogs.for_idle, &mut backlogs.for_ahead] {
            draw.range = draw.range.max(helpers * BACKLOG_PER_HELPER.as_micros() as u64);
        }
        let untold = nodes.up.iter().filter(|(_, peer)| !peer.has_lender && backlogs.lender_for(peer).is_some());
        let untold = untold.map(|(&place, _)| place).collect();
        self.backlogs = backlogs;
        untold
    }

    /// Hands shards over within the frontier rounds, and once a heartbeat takes some from those that are slow.
    pub fn move_shards(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &mut Jobs) {
        let is_at_work = |job: &Job| job.state == JobState::Running && !job.draft.has_ended();
        let at_work = nodes.view().jobs.keys().copied().filter(|&id| jobs.get(id).is_some_and(is_at_work));
        let at_work: Vec<JobId> = at_work.collect();
        self.handovers.retain(|run, _| nodes.view().run(*run).is_some());
        for job in at_work.iter().map(|&id| &jobs[id]) {
            self.handovers.entry(job.committed.run()).or_default().balance(cx, nodes, jobs, job);
        }
        if cx.since(self.last_paced) < cx.config.heartbeat || nodes.up.len() < 2 {
            return;
        }
        self.last_paced = cx.now;
        for id in at_work {
            spare_if_starved(cx, nodes, jobs, id);
            if jobs[id].frontier > 3 {
                even_pace(cx, nodes, jobs, id);
            }
        }
    }
}

/// Takes a job's shards from the leader's own node. The task may just be a dear one, so this is done only once.
fn spare_if_starved(cx: &mut Context, nodes: &Nodes, jobs: &mut Jobs, id: JobId) -> Option<()> {
    let job = jobs.edit(id).filter(|job| !job.spares_leader)?;
    let (run, me) = (job.committed.run(), nodes.places.get(cx.address())?);
    // Leading takes one core at most.
    if nodes.profile(*me).threads > 1 {
        return None;
    }
    let task_age = nodes.up.get(me)?.loads.get(&run)?.task_age;
    let others = nodes.up.iter().filter(|(place, _)| *place != me);
    let mut times: Vec<Duration> = others.filter_map(|(_, peer)| peer.loads.get(&run)?.tile_time).collect();
    times.sort_unstable();
    // A task on a raster may be waiting for its manifest or its store.
    let may_wait = job.plan().is_some_and(|plan| plan.shares_input());
    let least = if may_wait { 2 * cx.config.failure_timeout } else { 2 * cx.config.heartbeat };
    if times.len() >= OTHERS_MIN && task_age > (times[times.len() / 2] * STARVED_TILES).max(least) {
        cx.log(format!("job {id}: leading leaves this node no time to compute"));
        job.spares_leader = true;
    }
    Some(())
}

/// Moves shards from each slow node to whichever node would then be quickest, while that is a clear gain.
fn even_pace(cx: &Context, nodes: &mut Nodes, jobs: &Jobs, id: JobId) -> Option<()> {
    let (run, plan) = (jobs.get(id)?.committed.run(), jobs.get(id)?.plan()?);
    let mut loads = settled_loads(cx, nodes, &jobs[id]);
    let mean = loads.iter().map(|(_, load)| load.pace).sum::<Duration>().checked_div(loads.len() as u32)?;
    let limit = mean.mul_f64(SLOW) + cx.config.heartbeat / 20;
    let slow = loads.iter().take_while(|(_, load)| load.pace > limit).count();
    let mut pool = (slow > 0).then(|| Pool::for_job(nodes, jobs, id))?;
    let mut replays = vec![Duration::ZERO; loads.len()];
    for giver in 0..slow {
        while let Some(spare) = loads[giver].1.spare.pop().filter(|_| loads[giver].1.pace > limit) {
            let (from, given) = &loads[giver];
            let after = |taker: usize| loads[taker].1.pace + convert(spare.pace, given, &loads[taker].1);
            // Everybody waits for a replay that does not fit in the window, as they do now for the giver.
            let replay_max = mean.mul_f64(REPLAY_SHARE * f64::from(plan.window)).max(given.pace - mean);
            let replay = |taker: usize| replays[taker] + convert(spare.replay, given, &loads[taker].1);
            let will_do = |&taker: &usize| {
                !loads[taker].1.is_settling
                    && after(taker).mul_f64(GAIN) < given.pace
                    && replay(taker) <= replay_max
                    && pool.room(&plan, loads[taker].0) > 0
            };
            let taker = (0..loads.len()).filter(will_do).min_by_key(|&taker| after(taker));
            let slot =
                nodes.board.view.slot(run.shard(spare.shard)).filter(|slot| slot.runner == Some(*from) && !slot.lost);
            let (Some(taker), Some(slot)) = (taker, slot) else { continue };
            let slot = Slot { runner: Some(loads[taker].0), ..slot.clone() };
            (loads[taker].1.pace, replays[taker]) = (after(taker), replay(taker));
            loads[giver].1.pace = loads[giver].1.pace.saturating_sub(spare.pace);
            pool.add_runner(&plan, loads[taker].0, 1);
            nodes.board.post(Change::Slots { job: id, first: spare.shard, count: 1, slot });
            for place in [loads[giver].0, loads[taker].0] {
                nodes.up.get_mut(&place)?.reassigned = nodes.board.version;
            }
        }
    }
    Some(())
}

/// The loads of the nodes that could give or take a shard, slowest first.
fn settled_loads(cx: &Context, nodes: &Nodes, job: &Job) -> Vec<(Place, Load)> {
    let (run, settled) = (job.committed.run(), able(cx, nodes, job).filter(|&(place, _)| is_settled(cx, nodes, place)));
    let load = |(place, peer): (Place, &Peer)| (place, peer.loads.get(&run).cloned().unwrap_or_default());
    let mut loads: Vec<(Place, Load)> = settled.map(load).collect();
    loads.sort_by_key(|(_, load)| std::cmp::Reverse(load.pace));
    loads
}

/// What a time on one node might be on another. A node whose tiles are quick may be fast or may have easy tiles, so it
/// gets little credit for that.
fn convert(time: Duration, from: &Load, to: &Load) -> Duration {
    match (from.tile_time, to.tile_time) {
        (Some(from), Some(to)) if !from.is_zero() => time.mul_f64(to.div_duration_f64(from).clamp(0.5, 100.0)),
        _ => time,
    }
}
