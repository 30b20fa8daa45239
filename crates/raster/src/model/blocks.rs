//! A grid whose scores are dear to make, and so are made once, in the blocks of a fixed mesh.
//!
//! A tile, its neighbours' strips, the merging of small patches and the confidence all ask for the same pixels. The
//! blocks wait for them in the [cache](crate::cache), and one that has been pushed out is made again, bit for bit.

use std::sync::Arc;

use seamline_model::{Grid, InputError, Planes, Rect};

use super::wrapping::delegate;
use crate::cache::{Owner, Value};
use crate::rects;

struct Blocks {
    grid: Arc<dyn Grid>,
    side: usize,
    owner: Arc<Owner>,
}

impl Value for Planes {}

/// The same grid, which is only ever made in blocks of this side. Any others with this `owner` must be equal to it.
pub fn in_blocks(grid: Arc<dyn Grid>, side: usize, owner: Arc<Owner>) -> Arc<dyn Grid> {
    Arc::new(Blocks { grid, side, owner })
}

impl Blocks {
    fn touching(&self, rect: Rect) -> impl Iterator<Item = Rect> {
        let extent = self.shape().rect();
        rects::cells(rect, self.side, self.side).filter_map(move |cell| cell.intersection(extent))
    }

    fn make(&self, block: Rect) -> Result<Arc<Planes>, InputError> {
        let mut planes = Planes::default();
        self.grid.planes(block, &mut planes)?;
        let planes = Arc::new(planes);
        self.owner.key(0, block).put(planes.clone(), planes.bytes() as u64);
        Ok(planes)
    }
}

impl Grid for Blocks {
    delegate!(name, shape, penalty, strength_max, score_shift, can_change, remainders, plane_bytes);
    delegate!(offset, costs_of_words, trust, is_void, may_have_holes, has_pins, pins);

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        let keys = || self.touching(rect).map(|block| (block, self.owner.key(0, block)));
        // A thread first makes what no other is making, and only then waits.
        let (coming, free): (Vec<_>, Vec<_>) = keys().partition(|(_, key)| key.is_coming());
        let mut blocks = Vec::new();
        for (block, key) in free.into_iter().chain(coming) {
            match key.get_or_make(key, || self.make(block)) {
                Ok(made) => blocks.push((block, made)),
                // The fault may lie beyond all that the reader's pixels depend on.
                Err(InputError::Invalid(_) | InputError::Changed(_)) if block.intersection(rect) != Some(block) => {
                    return self.grid.planes(rect, planes);
                }
                Err(error) => return Err(error),
            }
        }
        let sources: Vec<_> = blocks.iter().map(|(block, made)| (*block, &**made)).collect();
        planes.gather(rect, &sources).expect("all blocks are of one kind");
        Ok(())
    }

    fn expect(&self, rect: Rect) {
        let is_missing = |block: &Rect| !self.owner.key(0, *block).is_there_or_coming();
        self.touching(rect).filter(is_missing).for_each(|block| self.grid.expect(block));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use seamline_model::{DenseGrid, Shape};

    use super::*;

    /// It counts the pixels that it makes, and cannot make its last.
    struct Counted {
        grid: DenseGrid,
        pixels: AtomicUsize,
    }

    impl Grid for Counted {
        delegate!(name, shape, penalty, strength_max, can_change);

        fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
            if (rect.bottom(), rect.right()) == (70, 90) {
                return Err(InputError::Invalid("the last pixel is no probability".into()));
            }
            self.pixels.fetch_add(rect.area(), Relaxed);
            self.grid.planes(rect, planes)
        }
    }

    #[test]
    fn a_block_is_made_once_for_all_who_share_it_and_a_fault_concerns_only_those_who_read_it() {
        let numbers = |count: u32| (0..count).map(|i| i.wrapping_mul(2_654_435_761) >> 20);
        let grid = DenseGrid {
            shape: Shape { height: 70, width: 90, labels: 3 },
            scores: numbers(70 * 90 * 3).map(|score| score as i16).collect(),
            right: numbers(70 * 89).collect(),
            down: numbers(69 * 90).collect(),
            penalty: None,
        };
        let (counted, owner) = (Arc::new(Counted { grid, pixels: AtomicUsize::new(0) }), Arc::new(Owner::new()));
        // Other tests share the cache, and may have left it no room.
        let _room = crate::cache::Reader::new(1 << 30);
        let read = |grid: &dyn Grid, rect| Planes::of(grid, rect, Default::default()).map(|planes| planes.hash());
        let open = || in_blocks(counted.clone(), 32, owner.clone());
        for (top, left, height, width) in [(0, 0, 32, 32), (5, 17, 50, 41), (31, 0, 2, 64), (63, 63, 1, 1)] {
            let rect = Rect { top, left, height, width };
            assert_eq!(read(&*open(), rect), read(&counted.grid, rect));
        }
        assert_eq!(counted.pixels.load(Relaxed), 64 * 64);
        let near_the_fault = Rect { top: 60, left: 60, height: 9, width: 30 };
        assert_eq!(read(&*open(), near_the_fault), read(&counted.grid, near_the_fault));
        assert!(read(&*open(), Rect { height: 10, ..near_the_fault }).is_err());
    }
}
