//! Assembles rectangles, which come in any order, into the square blocks of a file. Only unfinished blocks are held.

use std::collections::HashMap;
use std::io;

use seamline_model::Rect;

use super::{Content, blank};
use crate::rects;

/// Those of a block, unless all are blank.
type Values = Option<Vec<u8>>;

pub(super) struct BlockAssembler {
    pub extent: Rect,
    side: usize,
    content: Content,
    /// By first row and column: the values so far, and how many pixels are still to come.
    unfinished: HashMap<(u64, u64), (Values, usize)>,
    pixels_to_come: usize,
}

impl BlockAssembler {
    pub fn new(extent: Rect, side: usize, content: Content) -> BlockAssembler {
        BlockAssembler { extent, side, content, unfinished: HashMap::new(), pixels_to_come: extent.area() }
    }

    /// Gives `take` each block that this completes. A block is square, and blank where it overhangs. `None` stands for
    /// values that are all blank, and takes no time for each pixel.
    pub fn add(
        &mut self,
        rect: Rect,
        values: Option<&[u8]>,
        mut take: impl FnMut(Rect, Values) -> io::Result<()>,
    ) -> io::Result<()> {
        let (side, shared) = (self.side, |a: Rect, b| a.intersection(b).map_or(0, Rect::area));
        self.pixels_to_come -= rect.area();
        for block in rects::cells(rect, side, side) {
            let key = (block.top, block.left);
            let (mut held, missing) = self.unfinished.remove(&key).unwrap_or((None, shared(block, self.extent)));
            if let Some(values) = values {
                let held = held.get_or_insert_with(|| blank::values(self.content, block));
                rects::copy((values, rect), (held, block), self.content.pixel_bytes());
            }
            match missing - shared(block, rect) {
                0 => take(block, held)?,
                missing => drop(self.unfinished.insert(key, (held, missing))),
            }
        }
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        self.pixels_to_come == 0 && self.unfinished.is_empty()
    }
}
