//! Which of a node's tiles are left to its own threads, and which to each helper.
//!
//! Tiles with close numbers share their input, and whoever ran a tile last may still have that decoded. So the numbers
//! are divided into ranges, which last from round to round, and each *taker* works through its own in order. One that
//! runs out takes the upper half of the range with the most work left, as in work stealing.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use seamline_model::{Round, TileId};

use super::expectations::OWN_NAME;
use super::run::Run;
use super::runner::{Queue, Queued};
use super::takers::Taker;
use crate::codec::hash64;
use crate::compute::loan::{Cost, within};
use crate::compute::shard::Index;
use crate::job::plan::Shard;

/// A thread's input is announced so long before its turn, but never more than so many tiles before.
pub const READ_AHEAD: Duration = Duration::from_millis(800);
const READ_AHEAD_TILES: usize = 64;

/// A program that caches its input is told of so many more tiles, in so many shards, to plan long requests with.
const PLANNED_TILES: usize = 4096;
const PLANNED_SHARDS: usize = 512;
/// It is told of no more than so many of those at a time, since that holds up a task.
const PLANNED_AT_ONCE: usize = 512;
/// To look for those takes long. Once none is left, so many tasks go by without a look.
const UNPLANNED_TASKS: u32 = 15;
/// Most helpers are soon handed shards of their own. So one is told of so many tiles, and so many for each that it has run,
/// unless requests are dear.
const PLANNED_FOR_A_HELPER: [usize; 2] = [64, 8];

/// A new range begins with the input around it, which has to be fetched and decoded once more. That pays for work of this
/// cost in round 1, where it cuts through tiles that all read, and of that cost later.
const RANGE_COST_MIN: [Cost; 2] = [750_000, 200_000];
/// Or for work that takes so many times as long. It is no less, since a store that is overrun makes all work look long.
const RANGE_SLOWNESS: u32 = 2;

/// Some tiles of one shard, of which at least one waits.
pub struct Stretch<'a> {
    pub shard: Shard,
    pub tiles: Range<Index>,
    pub queue: &'a Queue,
}

impl Run {
    /// What a taker could be given of some tiles in a round.
    fn stretches<'a>(&'a self, round: Round, tiles: Range<u32>, taker: Taker<'a>) -> impl Iterator<Item = Stretch<'a>> {
        let plan = &self.header.plan;
        let [first, last] =
            [tiles.start, tiles.end - 1].map(|tile| plan.shard_of(TileId(tile.min(plan.outline.tiles - 1))));
        self.queued.range((round, first)..=(round, last)).filter_map(move |&(_, shard)| {
            let (queue, own) = (self.runner(shard)?.queue()?, plan.tiles(shard));
            let place = |tile: u32| tile.clamp(own.start, own.end) - own.start;
            let tiles = place(tiles.start)..place(tiles.end);
            let may_have = queue.among(tiles.clone()).any(|it| taker.is_none() || !it.is_kept);
            (may_have && (taker.is_none() || self.may_lend(shard))).then_some(Stretch { shard, tiles, queue })
        })
    }

    /// What is left in a taker's own ranges, in order.
    pub fn territory<'a>(&'a self, round: Round, taker: Taker<'a>) -> impl Iterator<Item = Stretch<'a>> {
        let part = move |batch: u32| {
            let ranges = self.territories.ranges().filter(move |(_, holder)| *holder == taker);
            let stretches = ranges.flat_map(move |(tiles, _)| self.stretches(round, tiles, taker));
            stretches.filter(move |stretch| self.later.batch_of(stretch.shard) == batch)
        };
        self.later.batches().flat_map(part)
    }

    /// Enlarges a taker's territory, unless the work in it costs `enough`. From a helper that is away it takes a whole range.
    pub fn claim(&mut self, now: Duration, round: Round, taker: Taker, enough: Cost) -> Option<()> {
        let cost = |stretch: Stretch| stretch.queue.cost_among(stretch.tiles);
        let mut has = 0;
        for stretch in self.territory(round, taker) {
            has += cost(stretch);
            if has >= enough {
                return None;
            }
        }
        let others = self.territories.ranges().filter(|(_, holder)| *holder != taker);
        let is_away = |holder: Taker| holder.is_some_and(|helper| self.borrowers.is_away(now, helper));
        let work = |tiles: &Range<u32>| self.stretches(round, tiles.clone(), taker).map(cost).sum::<Cost>();
        let others = others.map(|(tiles, holder)| (work(&tiles), is_away(holder), tiles));
        let (theirs, is_away, tiles) =
            others.max_by_key(|&(work, is_away, _)| if is_away { 2 * work } else { work })?;

        let mut waiting = Vec::new();
        for Stretch { shard, tiles, queue } in self.stretches(round, tiles.clone(), taker) {
            let first = self.header.plan.tiles(shard).start;
            let free = queue.among(tiles).filter(|it| taker.is_none() || !it.is_kept);
            waiting.extend(free.map(|it| (first + it.due.index, it.due)));
        }
        let half = theirs.saturating_sub(has) / 2;
        let count = within(waiting.iter().rev().map(|(_, due)| due.cost), half);
        // A row that is cut is fetched twice.
        let begins_a_row = |&at: &usize| at == 0 || !self.header.plan.are_in_one_row(waiting[at - 1].0, waiting[at].0);
        let cut =
            (waiting.len() - count..waiting.len() - count / 2).find(begins_a_row).unwrap_or(waiting.len() - count);
        let taken = &waiting[if is_away { 0 } else { cut }..];
        let &(first, _) = taken.first()?;
        let cost = taken.iter().map(|(_, due)| due.cost).sum();
        let (usual, fetch_cost) =
            (RANGE_COST_MIN[usize::from(round > 1)], self.header.plan.fetch_time().as_micros() as Cost);
        // A range outlasts its round. Where input is dear, it must pay for that even if its tiles read nothing yet.
        let reads = fetch_cost > usual || taken.iter().any(|(_, due)| due.reads);
        let rows = taken.chunk_by(|first, second| self.header.plan.are_in_one_row(first.0, second.0));
        let fetches = if self.header.plan.fetches_rows_again(round) { rows.count() as u64 } else { 1 };
        let shares_input = self.header.plan.outline.needs.cache_bytes > 0 && reads;
        let least = if shares_input { usual.max(fetches * fetch_cost) } else { 0 };
        let pays = cost >= least || self.speed(round).time(cost) >= Duration::from_micros(least) * RANGE_SLOWNESS;
        // The node itself has to run whatever is left.
        let is_last_resort = has == 0 && taker.is_none();
        if !is_last_resort && (!pays || (has > 0 && !is_away && cost > half)) {
            return None;
        }
        let first = if is_away { tiles.start } else { first };
        self.territories.give(first, taker);
        if taker.is_some() {
            self.withdraw(first..tiles.end);
        }
        Some(())
    }

    /// The tiles that so many threads of a taker will soon run, and of which it has not been told yet.
    pub fn announce(&mut self, round: Round, taker: Taker, threads: usize) -> Vec<(TileId, Round)> {
        let spell = taker.and_then(|helper| self.borrowers.0.get(helper)).map(|it| it.spell).unwrap_or_default();
        let name = taker.map_or(OWN_NAME, |helper| hash64(&[helper.as_bytes(), &spell.number.to_le_bytes()]));
        let (mut time, mut count, mut new) = (Duration::ZERO, 0, Vec::new());
        let rounds = [round, round.saturating_add(1)];
        let stretches = rounds.iter().flat_map(|&round| self.territory(round, taker).map(move |it| (round, it)));
        let tiles = stretches.flat_map(|(round, it)| it.queue.among(it.tiles).map(move |tile| (round, it.shard, tile)));
        let mut tiles = tiles.take(16 * READ_AHEAD_TILES * threads + PLANNED_TILES);
        let is_new = |tile: &Queued| tile.due.reads && tile.announced_to != Some(name);
        let (mut soon, mut last) = (BTreeSet::new(), None);
        while count < READ_AHEAD_TILES * threads
            && (count <= 2 * threads || time <= READ_AHEAD * threads as u32)
            && let Some((round, shard, tile)) = tiles.next()
        {
            last = Some(shard);
            time += self.speed(round).time(tile.due.cost);
            count += usize::from(tile.due.reads);
            soon.extend(tile.due.reads.then_some(shard));
            new.extend(is_new(tile).then_some((round, shard, tile.due.index)));
        }
        let planned = match taker {
            _ if self.header.plan.outline.needs.cache_bytes == 0 => 0,
            None if self.unplanned_tasks > 0 && new.is_empty() => 0,
            None => PLANNED_TILES,
            Some(_) if self.header.plan.fetch_time() > Duration::from_micros(RANGE_COST_MIN[0]) => PLANNED_TILES,
            Some(_) => PLANNED_TILES.min(PLANNED_FOR_A_HELPER[0] + PLANNED_FOR_A_HELPER[1] * spell.tiles),
        };
        let mut shards = 0;
        let later = tiles.take(planned).take_while(|&(round, shard, _)| {
            let before = last.replace(shard);
            if before == Some(shard) {
                return true;
            }
            shards += 1;
            let must_wait = taker.is_none() && round == 1 && self.has_latecomer_between(before, shard);
            shards <= PLANNED_SHARDS && !must_wait
        });
        let later = later.filter(|(.., tile)| is_new(tile)).take(PLANNED_AT_ONCE);
        let soon_new = new.len();
        new.extend(later.map(|(round, shard, tile)| (round, shard, tile.due.index)));
        if taker.is_none() {
            let is_all_planned = planned > 0 && soon_new == 0 && new.len() < PLANNED_AT_ONCE;
            self.unplanned_tasks =
                if is_all_planned { UNPLANNED_TASKS } else { self.unplanned_tasks.saturating_sub(1) };
        }
        for shard in soon {
            self.queue_mut(shard).into_iter().for_each(|queue| queue.is_begun = true);
        }
        let note = |(round, shard, index)| {
            self.queue_mut(shard)?.note_announced(index, name);
            Some((TileId(self.header.plan.tiles(shard).start + index), round))
        };
        new.into_iter().filter_map(note).collect()
    }
}
