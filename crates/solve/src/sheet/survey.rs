//! Reads a block's scores once, to choose its palette and turn them into costs.
//!
//! Noise lets any label win a pixel; what counts under smoothing is winning a patch. So costs are summed over cells of
//! 4 x 4 pixels, and a label ranks by how close it comes to the best in some cell. The choice only affects how tight
//! the bound is, and a block whose rest lane starts to win is surveyed again with more room.

use seamline_model::{LABELS_MAX, Label};

use super::EDGE;
use super::palette::{Palette, Translation};
use crate::penalty::VECTORS_MAX;
use crate::simd::{LANES, Lanes, Simd, Vector, least};

const CELL: usize = 4;
const CELLS: usize = (EDGE / CELL) * (EDGE / CELL);

/// The most that one pixel adds to a cell's sum, which then fits 16 bits.
const CELL_TERM_MAX: u32 = 4095;

/// `score ^ FLIP`, read as unsigned, is `32767 - score`.
const FLIP: u16 = 0x7fff;

/// A block's scores inside a patch. At least [`LANES`] words follow each pixel's last.
#[derive(Clone, Copy)]
pub(super) struct Scores<'a> {
    pub words: &'a [u16],
    /// Words from one row to the next.
    pub stride: usize,
    pub height: usize,
    pub width: usize,
    pub labels: usize,
}

impl Scores<'_> {
    /// One pixel's scores, flipped so that less is better, with the worst value in the lanes beyond the last label.
    #[inline(always)]
    fn flipped<S: Simd>(&self, y: usize, x: usize, padding: S::Narrow, out: &mut [Lanes<u16>]) {
        let (words, _) = self.words[y * self.stride + x * self.labels..][..out.len() * LANES].as_chunks();
        for (out, words) in out.iter_mut().zip(words) {
            *out = S::Narrow::load(words).xor(Vector::splat(FLIP)).lanes();
        }
        let last = &mut out[words.len() - 1];
        *last = S::Narrow::load(last).or(padding).lanes();
    }
}

/// A block's costs for all labels, and their sums over cells. One is used for block after block.
pub(super) struct Survey {
    labels: usize,
    height: usize,
    width: usize,
    /// `[pixel][vector]`.
    costs: Vec<Lanes<u16>>,
    /// `[cell][vector]`, of costs that are halved `halvings` times and clipped.
    cells: Vec<Lanes<u16>>,
    halvings: u32,
    clip: u16,
    /// The mean cap of the block's edges, halved likewise.
    cap: u32,
    /// The sum of each pixel's best score.
    pub ceiling: i64,
}

impl Survey {
    pub fn new(labels: usize, pixels: usize) -> Survey {
        let vectors = labels.div_ceil(LANES);
        let (costs, cells) = (vec![[0; LANES]; pixels.min(EDGE * EDGE) * vectors], vec![[0; LANES]; CELLS * vectors]);
        Survey { labels, height: 0, width: 0, costs, cells, halvings: 0, clip: 0, cap: 0, ceiling: 0 }
    }

    fn vectors(&self) -> usize {
        self.labels.div_ceil(LANES)
    }

    /// The cells that have pixels.
    fn cells_in_use(&self) -> impl Iterator<Item = usize> + use<> {
        let columns = self.width.div_ceil(CELL);
        (0..self.height.div_ceil(CELL) * columns).map(move |i| cell_of(i / columns * CELL, i % columns * CELL))
    }

    /// Takes in a block, whose edges have the mean cap `cap` in the model's units.
    #[inline(always)]
    pub fn read<S: Simd>(&mut self, scores: Scores<'_>, cap: u32) {
        let n = self.vectors();
        let clip = (4 * cap).clamp(1, u16::MAX.into());
        self.halvings = (0..).find(|halvings| clip >> halvings <= CELL_TERM_MAX).unwrap_or(0);
        (self.clip, self.cap) = ((clip >> self.halvings) as u16, cap >> self.halvings);
        (self.height, self.width, self.ceiling) = (scores.height, scores.width, 0);
        self.cells.fill([0; LANES]);
        let padding = Vector::load(&std::array::from_fn(|i| if (n - 1) * LANES + i < self.labels { 0 } else { !0 }));
        let (clip, halvings) = (S::Narrow::splat(self.clip), self.halvings);
        for y in 0..scores.height {
            for x in 0..scores.width {
                let costs = &mut self.costs[(y * scores.width + x) * n..][..n];
                scores.flipped::<S>(y, x, padding, costs);
                let best = least::<S, u16>(costs);
                self.ceiling += i64::from((best ^ FLIP) as i16);
                for (costs, sums) in costs.iter_mut().zip(&mut self.cells[cell_of(y, x) * n..]) {
                    let mut cost = S::Narrow::load(costs).sub(Vector::splat(best));
                    *costs = cost.lanes();
                    for _ in 0..halvings {
                        cost = cost.half();
                    }
                    *sums = cost.min(clip).add(Vector::load(sums)).lanes();
                }
            }
        }
    }

    /// Whether the data hardly tell two labels apart anywhere in the block, so that its label comes from afar.
    #[inline(always)]
    pub fn is_blank(&self) -> bool {
        let mut totals = [0u32; LABELS_MAX];
        for cell in self.cells_in_use() {
            let sums = self.cells[cell * self.vectors()..][..self.vectors()].as_flattened();
            totals.iter_mut().zip(sums).for_each(|(total, &sum)| *total += u32::from(sum));
        }
        // A sixteenth of an edge for each pixel is what the border of a square of 64 pixels costs.
        let faint = (self.height * self.width) as u32 * self.cap / 16;
        self.cap > 0 && totals[..self.labels].iter().filter(|&&total| total <= faint).count() >= 2
    }

    /// The smallest palette that has the `required` labels and whose rest lane looks harmless, with its costs.
    #[inline(always)]
    pub fn choose<S: Simd>(&self, required: &[Label], lanes_min: usize) -> (Palette, Vec<Lanes<u16>>) {
        let n = self.vectors();
        let (mut behind, mut cell_best) = ([[u16::MAX; LANES]; VECTORS_MAX], [0; CELLS]);
        for cell in self.cells_in_use() {
            let sums = &self.cells[cell * n..][..n];
            cell_best[cell] = least::<S, u16>(sums);
            for (behind, sums) in behind.iter_mut().zip(sums) {
                *behind = S::Narrow::load(sums).sub(Vector::splat(cell_best[cell])).min(Vector::load(behind)).lanes();
            }
        }
        let rank = |(label, &behind): (usize, &u16)| (u32::from(behind) + 1) << 8 | label as u32;
        let mut ranks: Vec<u32> = behind.as_flattened()[..self.labels].iter().enumerate().map(rank).collect();
        for &label in required {
            ranks[label as usize] = label.into();
        }
        let required = ranks.iter().filter(|&&rank| rank >> 8 == 0).count();

        for lanes in [LANES, 2 * LANES, 4 * LANES] {
            if lanes < lanes_min || lanes <= required || lanes >= n * LANES {
                continue;
            }
            let (best, ..) = ranks.select_nth_unstable(lanes - 1);
            let palette = Palette::new(best.iter().map(|&rank| rank as Label).collect(), self.labels);
            let (palette, costs) = self.costs::<S>(palette);
            if self.threat(&costs, lanes, &cell_best) <= crate::knob("THREAT", 8.) as u32 * self.cap {
                return (palette, costs);
            }
        }
        self.costs::<S>(Palette::whole(self.labels))
    }

    /// By how much the rest lane beats the best label, summed over the cells in which it does.
    #[inline(always)]
    fn threat(&self, costs: &[Lanes<u16>], lanes: usize, cell_best: &[u16; CELLS]) -> u32 {
        let mut lead = *cell_best;
        for (y, row) in costs.as_flattened().chunks_exact(self.width * lanes).enumerate() {
            for (x, costs) in row.chunks_exact(lanes).enumerate() {
                let lead = &mut lead[cell_of(y, x)];
                *lead = lead.saturating_sub((costs[lanes - 1] >> self.halvings).min(self.clip));
            }
        }
        lead.iter().copied().map(u32::from).sum()
    }

    /// `[pixel][vector]` in a palette's lanes.
    #[inline(always)]
    pub fn costs<S: Simd>(&self, palette: Palette) -> (Palette, Vec<Lanes<u16>>) {
        let translation = Translation::new(&Palette::whole(self.labels), &palette);
        let mut costs = vec![[0; LANES]; self.height * self.width * palette.vectors()];
        for (new, old) in costs.chunks_exact_mut(palette.vectors()).zip(self.costs.chunks_exact(self.vectors())) {
            translation.apply::<S>(old, u16::MAX, new);
        }
        (palette, costs)
    }
}

#[inline(always)]
fn cell_of(y: usize, x: usize) -> usize {
    y / CELL * (EDGE / CELL) + x / CELL
}
