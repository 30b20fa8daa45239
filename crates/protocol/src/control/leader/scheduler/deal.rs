//! Giving each node of a long job few and large stretches of shards. The input along a stretch's rim is read twice.
//!
//! Shards without a runner are *dealt* by the data in them. What that cannot foresee, such as a slow node, hard ground or a
//! newcomer, is mended within the round: a node that will soon run out is *handed* shards that another has not begun.
//! That takes a second or so, and what is too little for it is left to [loans](super::balance).
//!
//! The invariant is that no able node lacks work while another holds an unbegun shard that it would finish later. A shard
//! that still waits for its log is unbegun too. So it does not matter who gets the shards first, as after an outage.

use std::time::Duration;

use seamline_model::Round;

use super::pool::Pool;
use super::readiness::settled;
use crate::control::leader::jobs::{Job, Jobs};
use crate::control::leader::nodes::{Nodes, Peer};
use crate::job::plan::{Plan, Shard};
use crate::job::view::Place;
use crate::runtime::context::Context;

/// Shards are handed over once some node has less work than this for each thread. Every node hears of that, so those with
/// less than twice as much get theirs at the same time.
const RUNNING_OUT: Duration = Duration::from_millis(1500);
const HANDED_MIN: Duration = Duration::from_millis(1000);

/// Runners for some shards, unless one of them would lack the room. Those with the least work get half a usual share or more.
pub fn deal(
    nodes: &Nodes,
    pool: &mut Pool,
    job: &Job,
    plan: &Plan,
    willing: &[Place],
    shards: &[Shard],
) -> Option<Vec<Place>> {
    let voids = &job.committed.header.as_ref()?.submission.voids;
    let mut takers = willing.to_vec();
    takers.sort_by_cached_key(|place| work_of(&nodes.up[place]) / threads_of(nodes, *place));
    takers.truncate((2 * shards.len() * willing.len()).div_ceil(plan.shards as usize));
    let threads = |&place: &Place| std::iter::repeat_n(place, threads_of(nodes, place) as usize);
    let threads: Vec<Place> = takers.iter().flat_map(threads).collect();

    // Those without data take memory and messages all the same, and are dealt by themselves.
    let lots = Vec::from_iter(shards.chunk_by(|&first, &second| plan.belong_together(first, second)));
    let with_data = |&shard: &Shard| voids.with_data(plan.tiles(shard), plan.outline.tiles);
    let data: Vec<u64> = lots.iter().map(|lot| lot.iter().map(with_data).sum()).collect();
    let totals = [data.iter().filter(|&&tiles| tiles == 0).count() as u64, data.iter().sum()];
    let (mut dealt, mut runners, mut counts) = ([0; 2], Vec::new(), vec![0; nodes.view().members.len()]);
    for (lot, tiles) in lots.into_iter().zip(data) {
        let (kind, weight) = (usize::from(tiles > 0), tiles.max(1));
        let runner = *threads.get(((dealt[kind] + weight / 2) * threads.len() as u64 / totals[kind]) as usize)?;
        dealt[kind] += weight;
        counts[runner as usize] += lot.len() as u64;
        runners.extend(std::iter::repeat_n(runner, lot.len()));
    }
    if takers.iter().any(|&place| pool.room(plan, place) < counts[place as usize]) {
        return None;
    }
    takers.iter().for_each(|&place| pool.add_runner(&Plan { is_long: true, ..*plan }, place, counts[place as usize]));
    pool.note_open(plan);
    Some(runners)
}

fn threads_of(nodes: &Nodes, place: Place) -> u32 {
    nodes.profile(place).threads.clamp(1, 4096)
}

/// One thread's time for what a node has to do in the frontier rounds of all its jobs.
fn work_of(peer: &Peer) -> Duration {
    peer.loads.values().map(|load| load.frontier_work).sum()
}

/// A node that has reported on a job's frontier round.
struct Party<'a> {
    place: Place,
    threads: u32,
    work: Duration,
    /// It can read the input, and all its shards have found their work, so it has no more than it has reported.
    may_take: bool,
    is_loading: bool,
    unbegun: &'a [(Shard, Duration)],
}

impl Party<'_> {
    fn time_left(&self) -> Duration {
        self.work / self.threads
    }

    /// Gives up its last shards to a taker with room for so many, if the taker would finish those sooner. The nodes have
    /// so much work for each thread on average.
    fn give(&mut self, taker: &Party, mut room: u64, mean: Duration, (plan, round): (&Plan, Round)) -> Vec<Shard> {
        // They are to finish together, unless the taker would then be later than the others.
        let lead = self.time_left().saturating_sub(taker.time_left());
        let even = lead * (self.threads * taker.threads) / (self.threads + taker.threads);
        let fetch = plan.fetch_time();
        let mut wanted = even.min((mean.max(2 * HANDED_MIN) * taker.threads).max(fetch));
        let mut given = Vec::new();
        if wanted < (HANDED_MIN * taker.threads.min(self.threads)).max(fetch) {
            return given;
        }
        // In a large fleet, a single shard of a slow node may be far more than the mean.
        while let Some(lot) = self.unbegun.chunk_by(|first, second| plan.belong_together(first.0, second.0)).next_back()
            && let time = lot.iter().map(|&(_, time)| time).sum::<Duration>()
            && room >= lot.len() as u64
            && time < 2 * if given.is_empty() { even } else { wanted }
            && (time >= fetch || !plan.fetches_rows_again(round) || self.is_loading)
        {
            given.extend(lot.iter().map(|&(shard, _)| shard));
            self.unbegun = &self.unbegun[..self.unbegun.len() - lot.len()];
            self.work = self.work.saturating_sub(time);
            (wanted, room) = (wanted.saturating_sub(time), room - lot.len() as u64);
        }
        given
    }
}

fn parties<'a>(cx: &Context, nodes: &'a Nodes, job: &Job) -> Vec<Party<'a>> {
    let party = |(place, peer): (Place, &'a Peer)| {
        let load = peer.loads.get(&job.committed.run());
        let unbegun = load.map_or(&[][..], |load| &load.unbegun);
        load.is_none_or(|load| load.frontier == job.frontier).then(|| Party {
            place,
            threads: threads_of(nodes, place),
            work: work_of(peer),
            may_take: peer.can_run(job.committed.job) && load.is_none_or(|load| !load.is_starting),
            is_loading: load.is_some_and(|load| load.is_loading),
            unbegun,
        })
    };
    let is_stranded = |peer: &Peer| peer.input_error(job.committed.job).is_some() && peer.view >= Some(peer.reassigned);
    let stranded = nodes.up.iter().filter(|(_, peer)| is_stranded(peer)).map(|(&place, peer)| (place, peer));
    let stranded = stranded.filter(|(_, peer)| peer.loads.contains_key(&job.committed.run()));
    settled(cx, nodes, job).chain(stranded).filter_map(party).collect()
}

/// Gives the nodes that are running out of work the last shards of those that have the most.
pub fn hand_over(cx: &Context, nodes: &mut Nodes, jobs: &Jobs, job: &Job) -> Option<()> {
    let (run, plan) = (job.committed.run(), job.plan().filter(Plan::shares_rounds)?);
    nodes.up.values().find_map(|peer| peer.loads.get(&run)?.unbegun.first())?;
    let mut parties = parties(cx, nodes, job);
    parties.sort_by_key(Party::time_left);
    parties.iter().find(|party| party.may_take).filter(|first| first.time_left() < RUNNING_OUT)?;
    let mean = parties.iter().map(|it| it.work).sum::<Duration>() / parties.iter().map(|it| it.threads).sum();
    let (takers, mut givers): (Vec<_>, Vec<_>) =
        parties.into_iter().partition(|party| party.may_take && party.time_left() < mean.min(2 * RUNNING_OUT));

    let (mut pool, mut moves) = (None, Vec::new());
    for taker in takers {
        while let Some(giver) = givers.iter_mut().filter(|it| !it.unbegun.is_empty()).max_by_key(|it| it.time_left())
            && let room @ 1.. = pool.get_or_insert_with(|| Pool::for_job(nodes, jobs, run.job)).room(&plan, taker.place)
        {
            let given = giver.give(&taker, room, mean, (&plan, job.frontier));
            if !given.is_empty() {
                moves.extend(given.into_iter().map(|shard| (shard, giver.place, taker.place)));
                break;
            }
            // The later takers have no less to do. A giver that has nothing for them must not hide the next one.
            giver.unbegun = &[];
        }
    }

    moves.first()?;
    let old = nodes.view().slots(run).to_vec();
    let mut new = old.clone();
    for &(shard, giver, taker) in &moves {
        let slot = new.get_mut(shard as usize).filter(|slot| slot.runner == Some(giver) && !slot.lost);
        slot.into_iter().for_each(|slot| slot.runner = Some(taker));
    }
    nodes.board.post_slots(run.job, &old, &new);
    for place in moves.into_iter().flat_map(|(_, giver, taker)| [giver, taker]) {
        nodes.up.get_mut(&place)?.reassigned = nodes.board.version;
    }
    Some(())
}
