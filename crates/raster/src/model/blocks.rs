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
        // A sliver must not keep whole blocks in memory that nobody counts.
        if 2 * rect.area() < blocks.iter().map(|(block, _)| block.area()).sum() {
            planes.scores.unshare();
        }
        Ok(())
    }

    fn expect(&self, rect: Rect) {
        let is_missing = |block: &Rect| !self.owner.key(0, *block).is_there_or_coming();
        self.touching(rect).filter(is_missing).for_each(|block| self.grid.expect(block));
    }
}
