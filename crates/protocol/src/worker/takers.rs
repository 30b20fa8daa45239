//! What a node remembers of those who run its tiles: their [territories](super::territory) and their [loans](super::lending).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use crate::api::Address;
use crate::job::plan::Shard;

/// With more ranges than this, little of their point is left, and the division begins afresh.
const RANGES_MAX: usize = 512;

/// A helper that has nothing is taken to be away after this long.
const AWAY_AFTER: Duration = Duration::from_millis(300);

/// A helper, or `None` for the node itself.
pub type Taker<'a> = Option<&'a Address>;

/// The taker of the tiles from each number on. Those before the first are the node's own.
#[derive(Default)]
pub struct Territories(BTreeMap<u32, Option<Address>>);

impl Territories {
    pub fn ranges(&self) -> impl Iterator<Item = (Range<u32>, Taker<'_>)> {
        let starts = std::iter::once((0, None)).chain(self.0.iter().map(|(&start, taker)| (start, taker.as_ref())));
        let ends = self.0.keys().copied().chain([u32::MAX]);
        starts.zip(ends).map(|((start, taker), end)| (start..end, taker)).filter(|(range, _)| !range.is_empty())
    }

    /// Makes all of a helper's ranges the node's own again.
    pub fn take_from(&mut self, helper: &Address) {
        self.0.values_mut().for_each(|taker| _ = taker.take_if(|taker| taker == helper));
    }

    /// Gives away the rest of a range, from some tile on.
    pub fn give(&mut self, first: u32, taker: Taker) {
        if self.0.len() >= RANGES_MAX {
            self.0.clear();
        }
        self.0.insert(first, taker.cloned());
        let mut last = None;
        self.0.retain(|_, taker| std::mem::replace(&mut last, taker.clone()) != *taker);
    }
}

#[derive(Default)]
pub struct Borrower {
    /// When it last asked or repaid, or was offered work.
    pub last_contact: Duration,
    /// How long it may take from one result to the next, and when the next is due.
    pub patience: Duration,
    pub due: Duration,
    /// The shards of which it has tiles.
    pub shards: BTreeSet<Shard>,
    /// It has handed tiles back, and gets none until then. They might otherwise go to and fro, and never be run.
    pub barred_until: Duration,
    /// Its last request was refused.
    pub awaits_offer: bool,
    pub spell: Spell,
}

/// A time in which a helper has had one loan after the other. After it the helper forgets the tiles that it was to expect.
#[derive(Clone, Copy, Default)]
pub struct Spell {
    pub number: u64,
    /// How many it has run, and when it last repaid any.
    pub tiles: usize,
    pub repaid_at: Duration,
}

impl Borrower {
    /// Begins a new spell, if the helper has had nothing for a while.
    pub fn end_idle_spell(&mut self, now: Duration) {
        if self.shards.is_empty() && now > self.spell.repaid_at + AWAY_AFTER {
            self.spell = Spell { number: self.spell.number + 1, tiles: 0, repaid_at: now };
        }
    }
}

#[derive(Default)]
pub struct Borrowers(pub BTreeMap<Address, Borrower>);

impl Borrowers {
    pub fn is_away(&self, now: Duration, helper: &Address) -> bool {
        self.0
            .get(helper)
            .is_none_or(|it| it.shards.is_empty() && !it.awaits_offer && now > it.last_contact + AWAY_AFTER)
    }

    pub fn at_work(&self) -> u32 {
        self.0.values().filter(|it| !it.shards.is_empty()).count() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_split_where_it_is_given_away_and_joined_when_it_comes_back() {
        let (mut territories, ann, bob) = (Territories::default(), Address::from("ann"), Address::from("bob"));
        territories.give(50, Some(&ann));
        territories.give(20, Some(&bob));
        territories.give(70, None);
        let expected = [(0..20, None), (20..50, Some(&bob)), (50..70, Some(&ann)), (70..u32::MAX, None)];
        assert!(territories.ranges().eq(expected));
        territories.give(50, None);
        territories.give(0, Some(&bob));
        assert!(territories.ranges().eq([(0..50, Some(&bob)), (50..u32::MAX, None)]));
    }
}
