//! Reads a block's scores once, to choose its palette and turn them into costs.
//!
//! Noise lets any label win a pixel; what counts under smoothing is winning a patch. So costs are summed over cells of
//! 4 x 4 pixels, and a label ranks by how close it comes to the best in some cell. The choice only affects how tight
//! the bound is, and a block whose rest lane starts to win is surveyed again with more room.

use seamline_model::{LABELS_MAX, Label};

use super::EDGE;
use super::palette::{Palette, Translation};
use crate::penalty::VECTORS_MAX;
use crate::simd::{LANES, Lanes, Simd, Vector, find, least};

const CELL: usize = 8;
const CELLS: usize = (EDGE / CELL) * (EDGE / CELL);

/// The most that one pixel adds to a cell's sum, which then fits 16 bits.
const CELL_TERM_MAX: u32 = 1023;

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
        let totals = &totals[..self.labels];
        let within = |limit: u32| totals.iter().filter(|&&total| total <= limit).count();
        // Two labels can also tie because each has half the block, but eight hardly can.
        self.cap > 0 && (within(faint) >= 2 || within(faint + totals.iter().min().unwrap_or(&0)) >= 8)
    }

    /// The smallest palette that has the `required` labels and whose rest lane looks harmless, with its costs.
    #[inline(always)]
    pub fn choose<S: Simd>(&self, required: &[Label], lanes_min: usize) -> (Palette, Vec<Lanes<u16>>) {
        let n = self.vectors();
        let (mut claims, mut winners) = ([0u32; LABELS_MAX], [0; CELLS]);
        let reach = (crate::knob("THETA", 1.) * self.cap as f64) as u16;
        let far = (crate::knob("FAR", 2.) * self.cap as f64) as u16;
        let boost = crate::knob("BOOST", 4.) as u16;
        for cell in self.cells_in_use() {
            let sums = &self.cells[cell * n..][..n];
            winners[cell] = find::<S, u16>(sums, least::<S, u16>(sums));
            let mut sums = [[0u16; LANES]; VECTORS_MAX];
            let (top, left) = (cell / 2 * CELL, cell % 2 * CELL);
            for y in top..self.height.min(top + CELL) {
                for x in left..self.width.min(left + CELL) {
                    let costs = &self.costs[(y * self.width + x) * n..][..n];
                    let own = costs.as_flattened()[winners[cell]] >> self.halvings;
                    if own == 0 {
                        continue;
                    }
                    let is_rim = y == 0 || x == 0 || y + 1 == self.height || x + 1 == self.width;
                    let weight = S::Narrow::splat(if own > far && is_rim { boost } else { 1 });
                    let own = S::Narrow::splat(own.min(reach));
                    for (sums, costs) in sums.iter_mut().zip(costs) {
                        let mut cost = S::Narrow::load(costs);
                        for _ in 0..self.halvings {
                            cost = cost.half();
                        }
                        *sums = own.sub(own.min(cost)).mul(weight).add(Vector::load(sums)).lanes();
                    }
                }
            }
            claims.iter_mut().zip(sums.as_flattened()).for_each(|(claim, &sum)| *claim += u32::from(sum));
        }
        const FIRST: u32 = 1 << 20;
        for label in required.iter().map(|&label| label as usize).chain(self.cells_in_use().map(|cell| winners[cell])) {
            claims[label] = FIRST;
        }
        let rank = |(label, &claim): (usize, &u32)| (FIRST - claim) << 8 | label as u32;
        let mut ranks: Vec<u32> = claims[..self.labels].iter().enumerate().map(rank).collect();
        for lanes in [LANES, 2 * LANES, 3 * LANES, 4 * LANES, 6 * LANES]
            .into_iter()
            .filter(|lanes| (lanes_min..n * LANES).contains(lanes))
        {
            let (best, next, rest) = ranks.select_nth_unstable(lanes - 1);
            let threat: u32 = rest.iter().chain([&*next]).map(|rank| FIRST - (rank >> 8)).sum();
            if *next >> 8 > 0 && threat <= (crate::knob("THREAT", 64.) * self.cap as f64) as u32 {
                return self.costs::<S>(Palette::new(best.iter().map(|&rank| rank as Label).collect(), self.labels));
            }
        }
        self.costs::<S>(Palette::whole(self.labels))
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
