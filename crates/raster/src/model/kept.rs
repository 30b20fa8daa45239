//! A grid that makes a tile's planes once, for all who ask during its visit and for the rounds in which it wakes again.
//!
//! Planes have their edges, so a tile that finds its own needs neither the guide nor its neighbours' blocks. They wait in
//! the [cache](crate::cache) while that has room. Most tiles return at most once, and their compressed [copies] are far
//! smaller, so only the planes of a tile that keeps returning go on to the scratch space, or of one whose strips leave no copies.

use std::cell::RefCell;
use std::sync::Arc;

use seamline_model::planes::{Rim, Values};
use seamline_model::{Grid, InputError, Patch, Planes, Rect, Round};

use super::wrapping::delegate;
use crate::cache::{Class, Key, Owner, Value};
use crate::read::{BlockStore, copies};

/// Planes with more bytes for each pixel are made again sooner than they are written to a disk and read back.
const PIXEL_BYTES_MAX: usize = 96;

/// A tile that reads after so many rounds will probably do so again, whatever it says.
const ROUNDS_OF_A_USUAL_JOB: Round = 32;

thread_local!(static VISIT: RefCell<Option<InHand>> = const { RefCell::new(None) });

/// What the tile on this thread has read.
#[derive(Default)]
struct InHand {
    /// Its largest planes, and their name in the cache.
    planes: Option<(Key, Arc<Entry>)>,
    is_wanted_again: bool,
    /// Whether it read dense patches before it had planes. It will not look those up next time either.
    has_read_patches: bool,
}

struct Entry {
    rect: Rect,
    planes: Planes,
    scratch: BlockStore,
}

struct Kept {
    grid: Arc<dyn Grid>,
    owner: Owner,
    scratch: BlockStore,
}

/// One round of one tile, on this thread.
pub struct Visit {
    cache: crate::cache::Visit,
}

/// The same grid. It keeps planes only during a [`Visit`].
pub fn kept(grid: Arc<dyn Grid>) -> Arc<dyn Grid> {
    Arc::new(Kept { grid, owner: Owner::new(), scratch: BlockStore::new() })
}

impl Visit {
    /// `reading_bytes` is what admission counted for reading on this thread.
    pub fn begin(reading_bytes: u64) -> Visit {
        VISIT.set(Some(InHand::default()));
        copies::swap(Some(Vec::new()));
        Visit { cache: crate::cache::Visit::begin(reading_bytes) }
    }

    /// Ends it. What the tile has read is kept if it `will_return`, or has [said so](Grid::expect_again).
    pub fn end(self, round: Round, will_return: bool) {
        let InHand { planes, is_wanted_again, has_read_patches } = VISIT.take().unwrap_or_default();
        let has_used_strips = copies::has_used_strips();
        // What reads no grid is learning, which reads its scenes in every round.
        let is_learning = planes.is_none() && !has_read_patches;
        let will_return = will_return || is_wanted_again || is_learning || round > ROUNDS_OF_A_USUAL_JOB;
        for origin in copies::swap(None).iter().flatten() {
            if will_return {
                origin.keep();
            } else if round > 1 {
                origin.release(planes.as_ref().map_or(0, |(_, entry)| entry.rect.area()));
            }
        }
        let is_worth_it = |entry: &Entry| entry.planes.bytes() <= PIXEL_BYTES_MAX * entry.rect.area();
        let planes = planes.filter(|(_, entry)| is_worth_it(entry) && !has_read_patches);
        self.cache.end(will_return && planes.is_none());
        match planes {
            Some((key, entry)) if will_return => {
                let are_bytes = matches!(entry.planes.scores.values, Values::Bytes(..));
                let are_worth_spilling = round > if are_bytes { ROUNDS_OF_A_USUAL_JOB } else { 1 };
                let class = match (are_worth_spilling, has_used_strips) {
                    (true, _) => Class::Waiting,
                    (false, true) => Class::LaterCopy,
                    (false, false) => Class::Shortcut,
                };
                key.put_as(class, entry.clone(), entry.planes.bytes() as u64);
                key.set_class(class);
            }
            Some((key, _)) => key.set_class(Class::Shortcut),
            None => {}
        }
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        VISIT.take();
        copies::swap(None);
    }
}

impl Value for Entry {
    fn spill(&self) {
        if self.scratch.spilled(self.rect).is_none() {
            let mut bytes = Vec::with_capacity(self.planes.bytes());
            self.planes.encode(&mut bytes);
            self.scratch.spill(self.rect, &bytes);
        }
    }
}

impl Kept {
    fn key(&self, rect: Rect) -> Key {
        self.owner.key(0, rect)
    }

    /// Those of the visit, if they cover `rect`.
    fn in_hand(&self, rect: Rect) -> Option<Arc<Entry>> {
        let (key, entry) = VISIT.with_borrow(|visit| visit.as_ref()?.planes.clone())?;
        (key == self.key(entry.rect) && entry.rect.intersection(rect) == Some(rect)).then_some(entry)
    }

    /// Those, or else the ones that an earlier visit has left of just `rect`.
    fn find(&self, rect: Rect) -> Option<Arc<Entry>> {
        self.in_hand(rect).or_else(|| self.key(rect).get()).or_else(|| {
            let planes = Planes::decode(&mut &self.scratch.read_spilled(rect)?[..], &*self.grid, rect, crate::isa())?;
            Some(Arc::new(Entry { rect, planes, scratch: self.scratch.clone() }))
        })
    }

    /// Makes some planes those of the visit, if there is one and they are its largest.
    fn hold(&self, rect: Rect, entry: impl FnOnce() -> Arc<Entry>) {
        VISIT.with_borrow_mut(|visit| {
            if let Some(InHand { planes, .. }) = visit
                && planes.as_ref().is_none_or(|(_, held)| held.rect.area() < rect.area())
            {
                *planes = Some((self.key(rect), entry()));
            }
        });
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide what the grid says")]
impl Grid for Kept {
    delegate!(name, shape, penalty, strength_max, score_shift, can_change, remainders);
    delegate!(offset, costs_of_words, trust, is_void, may_have_holes, has_pins, pins);

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        if self.in_hand(rect).is_some() {
            return Planes::read_patch(self, rect, patch);
        }
        VISIT.with_borrow_mut(|visit| visit.iter_mut().for_each(|visit| visit.has_read_patches = true));
        self.grid.read(rect, patch)
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        if let Some(entry) = self.find(rect) {
            planes.gather(rect, &[(entry.rect, &entry.planes)]).expect("they are of one kind");
            self.hold(entry.rect, || entry.clone());
        } else {
            let are_complete = planes.rim != Rim::Unwanted;
            self.grid.planes(rect, planes)?;
            if are_complete {
                self.hold(rect, || Arc::new(Entry { rect, planes: planes.clone(), scratch: self.scratch.clone() }));
            }
        }
        Ok(())
    }

    fn plane_bytes(&self) -> u64 {
        // The visit has a copy of the edges.
        self.grid.plane_bytes() + 2 * size_of::<u32>() as u64
    }

    fn expect(&self, rect: Rect) {
        let has_planes = VISIT.with_borrow(|visit| visit.as_ref().is_some_and(|visit| visit.planes.is_some()));
        if !has_planes && !self.key(rect).is_there() && self.scratch.spilled(rect).is_none() {
            self.grid.expect(rect);
        }
    }

    fn expect_again(&self) {
        VISIT.with_borrow_mut(|visit| visit.iter_mut().for_each(|visit| visit.is_wanted_again = true));
    }
}

#[cfg(test)]
mod tests {
    use seamline_model::{DenseGrid, Shape};

    use super::*;

    /// Every label has the same score.
    fn flat(score: i16) -> Arc<dyn Grid> {
        let (shape, edges) = (Shape { height: 32, width: 32, labels: 2 }, vec![1; 32 * 31]);
        Arc::new(DenseGrid { shape, scores: vec![score; 2048], right: edges.clone(), down: edges, penalty: None })
    }

    #[test]
    fn a_tile_reads_its_grid_once_if_it_has_said_that_it_will_return() {
        let mut kept = Kept { grid: flat(1), owner: Owner::new(), scratch: BlockStore::new() };
        let (tile, part) = (kept.shape().rect(), Rect { top: 3, left: 5, height: 1, width: 1 });
        let score = |kept: &Kept, rect: Rect| {
            let mut planes = Planes::default();
            kept.planes(rect, &mut planes).map(|()| planes.ceiling() / rect.area() as i64).unwrap()
        };
        for (first, will_return) in [(1, false), (2, true)] {
            let visit = Visit::begin(1 << 20);
            assert_eq!(score(&kept, tile), first);
            kept.grid = flat(first as i16 + 1);
            assert_eq!(score(&kept, part), first);
            if will_return {
                kept.expect_again();
            }
            visit.end(1, false);
        }
        assert_eq!(score(&kept, tile), 2);
        kept.key(tile).get::<Entry>().iter().for_each(|entry| entry.spill());
        kept.key(tile).remove();
        assert_eq!([score(&kept, tile), score(&kept, part)], [2, 3]);
    }
}
