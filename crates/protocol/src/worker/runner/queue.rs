//! The tiles of one shard that have yet to do the round under way.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use super::super::expectations::OWN_NAME;
use crate::api::Address;
use crate::compute::loan::{Cost, Due};
use crate::compute::shard::Index;

#[derive(Clone, Copy)]
pub struct Queued {
    pub due: Due,
    /// A hash of the taker that has last been told to expect it.
    pub announced_to: Option<u64>,
    /// A helper never got past it. It may be slow to read or to solve, and is not lent again.
    pub is_kept: bool,
}

#[derive(Default)]
pub struct Queue {
    /// In the order of their numbers, in which neighbours follow each other.
    waiting: VecDeque<Queued>,
    cost: Cost,
    /// Whether any tile has been given out, or is so near its turn that its input is being fetched.
    pub is_begun: bool,
    /// Those being asked: by a helper, or here.
    out: BTreeMap<Index, (Queued, Option<Address>)>,
}

impl Queue {
    pub fn new(tiles: impl IntoIterator<Item = Due>) -> Queue {
        let waiting: VecDeque<_> =
            tiles.into_iter().map(|due| Queued { due, announced_to: None, is_kept: false }).collect();
        Queue { cost: waiting.iter().map(|it| it.due.cost).sum(), waiting, ..Queue::default() }
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn out(&self) -> usize {
        self.out.len()
    }

    /// That of the tiles that wait.
    pub fn cost(&self) -> Cost {
        self.cost
    }

    fn places(&self, tiles: Range<Index>) -> Range<usize> {
        let place = |index| self.waiting.partition_point(|it| it.due.index < index);
        place(tiles.start)..place(tiles.end)
    }

    /// Those of some tiles that wait.
    pub fn among(&self, tiles: Range<Index>) -> impl Iterator<Item = &Queued> {
        self.waiting.range(self.places(tiles))
    }

    pub fn cost_among(&self, tiles: Range<Index>) -> Cost {
        if self.places(tiles.clone()).len() == self.waiting.len() {
            return self.cost;
        }
        self.among(tiles).map(|it| it.due.cost).sum()
    }

    /// Whether the node's own threads have been told to expect the first tile that reads.
    pub fn is_announced(&self) -> bool {
        self.waiting.iter().find(|it| it.due.reads).is_some_and(|it| it.announced_to == Some(OWN_NAME))
    }

    pub fn note_announced(&mut self, index: Index, to: u64) {
        self.waiting.range_mut(self.places(index..index + 1)).for_each(|it| it.announced_to = Some(to));
    }

    /// Gives those of some waiting tiles that were announced to a taker, and forgets that they were.
    pub fn withdraw(&mut self, tiles: Range<Index>, from: u64) -> Vec<Index> {
        let withdraw = |tile: &mut Queued| tile.announced_to.take_if(|to| *to == from).map(|_| tile.due.index);
        self.waiting.range_mut(self.places(tiles)).filter_map(withdraw).collect()
    }

    /// Gives out so many tiles, from one on.
    pub fn give_out(&mut self, first: Index, count: usize, helper: Option<&Address>) -> Vec<Due> {
        let start = self.places(first..first).start;
        let mut given = Vec::new();
        self.is_begun = true;
        for tile in self.waiting.drain(start..start + count) {
            self.cost -= tile.due.cost;
            self.out.insert(tile.due.index, (tile, helper.cloned()));
            given.push(tile.due);
        }
        given
    }

    /// What a helper has.
    pub fn lent_to<'a>(&'a self, helper: &'a Address) -> impl Iterator<Item = Due> {
        self.out.values().filter(move |(_, with)| with.as_ref() == Some(helper)).map(|(tile, _)| tile.due)
    }

    /// Has a tile wait again, if it is still with the one who hands it back.
    pub fn put_back(&mut self, index: Index, from: Option<&Address>, keep: bool) {
        let is_theirs = |_: &Index, (_, with): &mut (Queued, Option<Address>)| with.as_ref() == from;
        if let Some((_, (tile, _))) = self.out.extract_if(index..=index, is_theirs).next() {
            self.cost += tile.due.cost;
            self.waiting.insert(self.places(index..index).start, Queued { is_kept: tile.is_kept || keep, ..tile });
        }
    }

    /// Takes a tile off, wherever it is, and gives it unless it had been done already.
    pub fn finish(&mut self, index: Index) -> Option<Due> {
        if let Some((tile, _)) = self.out.remove(&index) {
            return Some(tile.due);
        }
        let tile = self.waiting.remove(self.places(index..index.checked_add(1)?).next()?)?;
        self.cost -= tile.due.cost;
        Some(tile.due)
    }
}
