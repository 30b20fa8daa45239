//! Flat blocks, where the data hardly tell some labels apart, so that the label must come from far away.

use seamline_model::planes::{AREA, Block, SIDE, blocks_of};
use seamline_model::simd::prefetch;
use seamline_model::{Rect, vectorised};

use super::Tile;
use crate::cell::{Cell, Few};

/// Labels tie if they are within this part of a cap. The border of a square of 64 pixels costs as much for each pixel.
const TIE_PART: u64 = 16;

impl Tile<'_> {
    /// For each block of 16 x 16 pixels, row by row, whether it is flat.
    pub fn flat_blocks(&self) -> Vec<bool> {
        let costs = self.rough_costs(&self.planes);
        let is_flat = |place: Rect| {
            let (top, left) = (place.top as usize, place.left as usize);
            let quarters = [1, 3].map(|y| [1, 3].map(|x| (top + y * place.height / 4, left + x * place.width / 4)));
            let cells = quarters.map(|row| row.map(|pixel| &self.cells[self.layout.spot(pixel).cell]));
            let cells = cells.as_flattened();
            cells.iter().all(|cell| cell.tied_patches > 0)
                && vectorised!(self.model.isa, _S => self.is_flat(&costs.block(top / SIDE, left / SIDE), place, cells))
        };
        blocks_of(self.layout.height, self.layout.width).map(is_flat).collect()
    }

    #[inline(always)]
    fn is_flat(&self, block: &Block<'_>, place: Rect, cells: &[&Cell]) -> bool {
        let (mut sum, mut edges, width) = (0, 0, self.layout.width);
        for y in (0..place.height).step_by(2).map(|y| place.top as usize + y) {
            // Those to the right of every other pixel, and below it.
            for row in [&self.planes.across[y * (width + 1) + 1..], &self.planes.along[(y + 1) * width..]] {
                let row = &row[place.left as usize..][..place.width];
                prefetch(row.as_ptr().wrapping_add(2 * SIDE));
                for weight in row.iter().step_by(2).map(|&strength| self.model.weight(strength)) {
                    (sum, edges) = (sum + u64::from(weight), edges + u64::from(weight > 0));
                }
            }
        }
        let cap = (sum * u64::from(self.model.weights_max()) / edges.max(1)) >> self.scale.shift;
        let mut words = [0; AREA];
        let total = |words: &[u16; AREA]| words.iter().map(|&word| u32::from(word.min(4 * cap as u16))).sum::<u32>();
        // Each total, with the number of labels that have it.
        let mut totals = Few::<(u32, usize)>::new();
        // A label that ties has a plane, unless too many do.
        let is_crowded = cells.iter().any(|cell| cell.has_rest_within(TIE_PART as i32 / 2));
        for &label in
            block.labels().iter().filter(|&&label| is_crowded || cells.iter().any(|it| it.palette.names(label)))
        {
            block.write(label, &mut words, SIDE);
            totals.push((total(&words), 1));
        }
        if block.labels().len() < self.model.labels {
            block.write_rest(block.labels(), &mut words, SIDE);
            totals.push((total(&words), self.model.labels - block.labels().len()));
        }
        let faint = (place.area() as u64 * cap / TIE_PART) as u32;
        let within =
            |most: u32| totals.iter().filter(|(total, _)| *total <= most).map(|(_, count)| count).sum::<usize>();
        let least = totals.iter().map(|&(total, _)| total).min().unwrap_or(0);
        // Two labels can also tie because each has half the block, but eight hardly can.
        cap > 0 && (within(faint) >= 2 || within(least + faint) >= 8)
    }
}
