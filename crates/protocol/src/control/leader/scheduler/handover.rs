//! Handing shards from one node to another within a round.
//!
//! The invariant is that **no able node lacks work while another holds work that it would finish later, counting the move.**
//! So it does not matter who gets the shards first, nor why a node is behind.
//!
//! Every node reports its [`Line`]. From those follows the *common end*, at which all would finish if each had its share. A
//! node that would end later has a *surplus*, and one that would end sooner a *deficit*. Each move makes a rim, along which
//! the input is read twice, and each rests on a guess that gets better with time. So nothing moves until a node is about to
//! fetch its surplus, or sees the end of its own line. It is then paired with the node that can settle the most, and one
//! stretch moves from the far end of the giver's line. What is too little for that is left to [loans](super::balance).
//!
//! To move a shard that is begun is to throw work away. That is done once most nodes have waited for it longer than one of
//! them would need for all of it. See journal/one-loop-for-balance.md.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_model::Round;

use super::pool::Pool;
use super::readiness::{able, is_settled};
use crate::control::leader::jobs::{Job, Jobs};
use crate::control::leader::nodes::{Nodes, Peer};
use crate::job::plan::{Plan, RunId, Shard};
use crate::job::view::Place;
use crate::runtime::context::Context;
use crate::transport::line::{Line, Lot, Slowness};

/// By the clock.
type Seconds = f64;

/// A taker begins on new shards after about so long, and a move must save its giver as much.
const MOVE: Seconds = 1.0;
/// A node with less work than this is running out.
const RUNNING_OUT: Seconds = 2.5;
/// A node fetches at most the first half of what it has announced. It gives once that is so many times the common end.
const GIVES_AT: f64 = 1.5;
/// A node that has announced all its work takes more once that is less than this part of the common end.
const TAKES_AT: f64 = 0.5;
/// A node's first tiles wait for all that it reads ahead. So its rate is trusted for only so many times as long as it is known.
const FORESIGHT: f64 = 2.0;
/// Nothing moves while more than one node in so many has yet to report on the round.
const UNHEARD_PART: usize = 8;
/// If the round waits for more than one node in so many, the cause is one that they share.
const AWAITED_PART: usize = 4;
/// A node cannot seal round 0 while its threads' first tiles wait for a cold link. So that round is waited for so many times as
/// long. The first factor counts once one node in so many is running out of round 1 too, since until then the wait costs little.
const FIRST_PATIENCE: [f64; 2] = [3.0, 15.0];
const RUNNING_OUT_PART: usize = 8;
/// A shard may be slow wherever it runs. So after each move that threw work away, it is waited for so many times as long.
const PATIENCE_FACTOR: f64 = 8.0;
/// A node that has held up a round is handed nothing for so many failure timeouts.
const BARRED_TIMEOUTS: u32 = 15;

/// What the leader remembers of one run's hand-overs.
#[derive(Default)]
pub struct Handovers {
    /// The round that most nodes have no work in, and since when.
    waiting: Option<(Round, Duration)>,
    /// How often each shard has been moved although it was begun.
    restarts: BTreeMap<Shard, i32>,
    /// When each node last lost shards in that way.
    held_up: BTreeMap<Place, Duration>,
    /// Each node's slowness. A node forgets its own with its last shard.
    slowness: BTreeMap<Place, Slowness>,
}

/// A node that runs the job, or could.
struct Party<'a> {
    place: Place,
    threads: f64,
    /// What it gets done in a second of other nodes' tiles and of its own, in seconds of the program's guesses.
    taking_rate: f64,
    own_rate: f64,
    /// When it will have done the frontier rounds of all its jobs, and the tiles of this one that it has announced.
    end: Seconds,
    announced: Seconds,
    has_work: bool,
    /// The time for all its tiles that wait, in any round.
    ahead: Seconds,
    has_announced_all: bool,
    /// For how long it has measured its rate.
    measured: Seconds,
    may_take: bool,
    is_loading: bool,
    /// What it may give.
    unbegun: &'a [Lot],
    begun: &'a [Lot],
}

impl Party<'_> {
    fn surplus(&self, common_end: Seconds) -> f64 {
        (self.end - common_end) * self.own_rate
    }

    fn deficit(&self, common_end: Seconds) -> f64 {
        (common_end - self.end) * self.taking_rate
    }

    fn can_foresee(&self, time: Seconds) -> bool {
        time < FORESIGHT * self.measured
    }

    fn must_give(&self, common_end: Seconds) -> bool {
        self.can_foresee(common_end) && self.announced.min(self.end) > GIVES_AT * common_end + MOVE
    }

    fn must_take(&self, common_end: Seconds) -> bool {
        self.end < RUNNING_OUT
            || (self.has_announced_all && self.can_foresee(common_end) && self.end < TAKES_AT * common_end)
    }

    /// What it saves by giving a lot.
    fn saving(&self, lot: &Lot) -> Seconds {
        lot.work.as_secs_f64() / self.threads
    }

    /// What it needs for a lot of another node's.
    fn need(&self, lot: &Lot, giver: &Party) -> Seconds {
        (lot.work + lot.redo).as_secs_f64() / giver.threads * giver.own_rate / self.taking_rate
    }
}

/// The time at which the surpluses equal the deficits.
fn common_end(parties: &[Party]) -> Seconds {
    (0..4).fold(0.0, |guess, _| {
        let rate = |party: &Party| if party.end > guess { party.own_rate } else { party.taking_rate };
        parties.iter().map(|party| party.end * rate(party)).sum::<f64>() / parties.iter().map(rate).sum::<f64>()
    })
}

/// One pass over a job's nodes.
struct Pass<'a> {
    nodes: &'a Nodes,
    jobs: &'a Jobs,
    run: RunId,
    round: Round,
    plan: Plan,
    parties: Vec<Party<'a>>,
    /// It takes a pass over all shards, so it is made only if some may move.
    pool: Option<Pool>,
    /// Each with its giver and its taker.
    moves: Vec<(Shard, Place, Place)>,
}

impl Handovers {
    /// Moves such shards of a running job as the invariant demands.
    pub fn balance(&mut self, cx: &mut Context, nodes: &mut Nodes, jobs: &Jobs, job: &Job) -> Option<()> {
        let (run, plan) = (job.committed.run(), job.plan().filter(Plan::shares_rounds)?);
        let mut lines = nodes.up.values().filter_map(|peer| peer.loads.get(&run)).map(|load| &load.line);
        lines.find(|line| !line.unbegun.is_empty() || !line.begun.is_empty())?;
        let parties = self.parties(cx, nodes, job)?;
        let mut pass = Pass { nodes, jobs, run, round: job.frontier, plan, parties, pool: None, moves: Vec::new() };
        let waited = self.waited(cx, &pass);
        pass.move_unbegun();
        if let Some(waited) = waited {
            self.move_begun(cx, &mut pass, waited);
        }

        let moves = Some(pass.moves).filter(|moves| !moves.is_empty())?;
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

    /// The nodes that can run a job, and those that keep shards of it although they cannot read its input.
    fn parties<'a>(&mut self, cx: &Context, nodes: &'a Nodes, job: &Job) -> Option<Vec<Party<'a>>> {
        static NO_LINE: Line = Line::EMPTY;
        let (run, id) = (job.committed.run(), job.committed.job);
        let is_stranded = |(_, peer): &(&Place, &Peer)| peer.input_error(id).is_some() && peer.loads.contains_key(&run);
        let stranded = nodes.up.iter().filter(is_stranded).map(|(&place, peer)| (place, peer));
        let (heard, unheard): (Vec<_>, Vec<_>) = able(cx, nodes, job)
            .chain(stranded)
            .partition(|(_, peer)| peer.loads.get(&run).is_none_or(|load| load.frontier == job.frontier));
        if unheard.len() > heard.len() / UNHEARD_PART {
            return None;
        }

        let line_of = |peer: &'a Peer| peer.loads.get(&run).map_or(&NO_LINE, |load| &load.line);
        self.slowness.extend(heard.iter().filter_map(|&(place, peer)| Some((place, line_of(peer).slowness?))));
        let mut known = Vec::from_iter(self.slowness.values().copied());
        known.sort_by(|first, second| first.fetching.total_cmp(&second.fetching));
        let usual = known.get(known.len() / 2).copied().unwrap_or(Slowness { fetching: 1.0, at_home: 1.0 });
        let party = |(place, peer): (Place, &'a Peer)| {
            let (line, is_settled) = (line_of(peer), is_settled(cx, nodes, place));
            let threads = f64::from(if line.threads > 0 { line.threads } else { nodes.profile(place).threads.max(1) });
            let slowness = self.slowness.get(&place).unwrap_or(&usual);
            let is_barred = |&since: &Duration| cx.since(since) < BARRED_TIMEOUTS * cx.config.failure_timeout;
            Party {
                place,
                threads,
                taking_rate: threads / f64::from(slowness.fetching),
                own_rate: threads / f64::from(slowness.at_home),
                end: peer.frontier_work().as_secs_f64() / threads,
                announced: line.announced.as_secs_f64() / threads,
                ahead: peer.loads.get(&run).map_or(0.0, |load| load.work.as_secs_f64()) / threads,
                has_work: !line.work.is_zero() || !line.begun.is_empty(),
                has_announced_all: line.announced >= line.work.mul_f64(0.9),
                measured: line.measured.as_secs_f64() / threads,
                may_take: is_settled
                    && peer.can_run(id)
                    && !line.is_starting
                    && !self.held_up.get(&place).is_some_and(is_barred),
                is_loading: line.is_loading,
                unbegun: if is_settled { &line.unbegun } else { &[] },
                // Those of a node that cannot read have [a rule of their own](super::outages).
                begun: if is_settled && peer.can_run(id) { &line.begun } else { &[] },
            }
        };
        Some(heard.into_iter().map(party).collect())
    }

    /// For how long all but a few nodes have had no work in the round, if they have none now.
    fn waited(&mut self, cx: &Context, pass: &Pass) -> Option<Seconds> {
        let awaited = pass.parties.iter().filter(|party| party.has_work).count();
        let do_most_wait = awaited <= (pass.parties.len() / AWAITED_PART).max(1);
        self.waiting.take_if(|(round, _)| *round != pass.round || !do_most_wait);
        do_most_wait.then(|| cx.since(self.waiting.get_or_insert((pass.round, cx.now)).1).as_secs_f64())
    }

    /// Takes the shards that the round has waited for longer than another node would need for them.
    fn move_begun(&mut self, cx: &mut Context, pass: &mut Pass, waited: Seconds) {
        let running_out = pass.parties.iter().filter(|party| !party.has_work && party.ahead < RUNNING_OUT).count();
        let is_wait_cheap = running_out * RUNNING_OUT_PART < pass.parties.len();
        let factor = if pass.round == 0 { FIRST_PATIENCE[usize::from(is_wait_cheap)] } else { 1.0 };
        let patience = cx.config.failure_timeout.as_secs_f64() * factor;
        for giver in 0..pass.parties.len() {
            for lot in pass.parties[giver].begun.iter().rev() {
                let (delay, restarts) = (lot.delay.as_secs_f64(), self.restarts.get(&lot.shards.start));
                let borne = waited.max(delay) / PATIENCE_FACTOR.powi(restarts.copied().unwrap_or(0)) - patience;
                let Some((taker, need, end)) = (borne > 0.0).then(|| pass.quickest_for(lot, giver)).flatten() else {
                    continue;
                };
                if need < borne && end < pass.parties[giver].end + delay {
                    lot.shards.clone().for_each(|shard| *self.restarts.entry(shard).or_default() += 1);
                    let place = pass.parties[giver].place;
                    if self.held_up.insert(place, cx.now) != Some(cx.now) {
                        let (job, name, round) = (pass.run.job, &pass.nodes.profile(place).name, pass.round);
                        cx.log(format!("job {job}: {name} holds up round {round}, so other nodes take its shards"));
                    }
                    pass.parties[giver].may_take = false;
                    pass.hand_over(std::slice::from_ref(lot), giver, taker);
                }
            }
        }
    }
}

impl Pass<'_> {
    /// Pairs the largest surplus with the largest deficit, for as long as some node must give or take.
    fn move_unbegun(&mut self) {
        let end = common_end(&self.parties);
        loop {
            let parties = self.parties.iter().enumerate();
            let giver = |only_pressed: bool| {
                let givers = parties.clone().filter(|(_, party)| !party.unbegun.is_empty() && party.end > end);
                let givers = givers.filter(|(_, party)| !only_pressed || party.must_give(end));
                givers.max_by(|a, b| a.1.surplus(end).total_cmp(&b.1.surplus(end))).map(|(at, _)| at)
            };
            let taker = |only_pressed: bool| {
                let takers = parties.clone().filter(|(_, party)| party.may_take && party.end < end);
                let takers = takers.filter(|(_, party)| !only_pressed || party.must_take(end));
                takers.max_by(|a, b| a.1.deficit(end).total_cmp(&b.1.deficit(end))).map(|(at, _)| at)
            };
            let Some((giver, taker)) = giver(false).zip(taker(true)).or_else(|| giver(true).zip(taker(false))) else {
                return;
            };
            let (room, lots) = (self.room(taker), self.parties[giver].unbegun);
            let (kept, given) = lots.split_at(lots.len() - self.lots_to_move(giver, taker, room, end));
            self.hand_over(given, giver, taker);
            self.parties[giver].unbegun = kept;
            if given.is_empty() && room < lots.last().map_or(0, |lot| lot.shards.len() as u64) {
                self.parties[taker].may_take = false;
            } else if given.is_empty() {
                // The other takers can do less. A giver that has nothing for them must not hide the next one.
                self.parties[giver].unbegun = &[];
            }
        }
    }

    /// How many of a giver's last lots bring it or a taker nearest to the common end. The taker has room for so many shards.
    fn lots_to_move(&self, giver: usize, taker: usize, mut room: u64, common_end: Seconds) -> usize {
        let (giver, taker, fetch) = (&self.parties[giver], &self.parties[taker], self.plan.fetch_time());
        let (mut giver_end, mut taker_end, mut count) = (giver.end, taker.end.max(MOVE), 0);
        for lot in giver.unbegun.iter().rev() {
            let (saving, need) = (giver.saving(lot), taker.need(lot, giver));
            let is_nearer = giver_end - saving / 2.0 > common_end && taker_end + need / 2.0 < common_end;
            // To a node that is running out, the least that is worth a move goes even if it is more than its share.
            let is_least = taker.end < RUNNING_OUT && giver.end - giver_end < MOVE;
            let pays = lot.work >= fetch || !self.plan.fetches_rows_again(self.round) || giver.is_loading;
            if !(is_nearer || is_least) || !pays || taker_end + need >= giver_end || room < lot.shards.len() as u64 {
                break;
            }
            (giver_end, taker_end) = (giver_end - saving, taker_end + need);
            (room, count) = (room - lot.shards.len() as u64, count + 1);
        }
        let saved = (giver.end - giver_end) * giver.threads;
        if saved >= (MOVE * giver.threads.min(taker.threads)).max(fetch.as_secs_f64()) { count } else { 0 }
    }

    /// Of the nodes that have waited, the one that would be done with a lot first, what it needs for that, and its end.
    fn quickest_for(&mut self, lot: &Lot, giver: usize) -> Option<(usize, Seconds, Seconds)> {
        let mut takers = Vec::from_iter(0..self.parties.len());
        takers.retain(|&at| self.parties[at].may_take && !self.parties[at].has_work);
        takers.retain(|&at| self.room(at) >= lot.shards.len() as u64);
        let offer = |at: usize| {
            let need = self.parties[at].need(lot, &self.parties[giver]);
            (at, need, self.parties[at].end.max(MOVE) + need)
        };
        takers.into_iter().map(offer).min_by(|first, second| first.2.total_cmp(&second.2))
    }

    fn room(&mut self, taker: usize) -> u64 {
        let pool = self.pool.get_or_insert_with(|| Pool::for_job(self.nodes, self.jobs, self.run.job));
        pool.room(&self.plan, self.parties[taker].place)
    }

    fn hand_over(&mut self, lots: &[Lot], giver: usize, taker: usize) {
        let (from, to) = (self.parties[giver].place, self.parties[taker].place);
        for lot in lots {
            let need = self.parties[taker].need(lot, &self.parties[giver]);
            self.parties[giver].end -= self.parties[giver].saving(lot);
            self.parties[taker].end += need;
            self.parties[taker].unbegun = &[];
            self.pool.iter_mut().for_each(|pool| pool.add_runner(&self.plan, to, lot.shards.len() as u64));
            self.moves.extend(lot.shards.clone().take(self.plan.shards as usize).map(|shard| (shard, from, to)));
        }
    }
}
