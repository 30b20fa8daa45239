//! Screens a block's scores, to choose its palette and turn them into costs.
//!
//! Noise lets any label win a pixel; what counts under smoothing is beating the label that would otherwise be there. So
//! each label has a *claim*: the sum, over the pixels, of what it gains on that one. The largest claims get lanes of
//! their own, until the rest lane has little left. The choice only affects how tight the bound is, and a block in which
//! the rest lane wins is screened again.

use std::array::from_fn;

use seamline_model::{LABELS_MAX, Label};

use super::EDGE;
use super::palette::{Palette, Translation};
use crate::simd::{LANES, Lanes, Simd, Vector};

/// The height and width of a cell. Until a block has labels, each cell's best label stands in for them.
const CELL: usize = EDGE / 2;

/// Four times this is more than any cost.
const REACH_MAX: u32 = 1 << 14;

/// Caps are halved until they are no more than this, so that a cell's sums fit 16 bits.
const CAP_MAX: u32 = 255;

/// The sizes of palettes, in lanes, each with the claims that its rest lane may have, in caps. One more vector costs a
/// wide palette less in proportion, so it is bought sooner.
const SIZES: [(usize, u32); 7] = [(16, 64), (32, 32), (48, 12), (64, 6), (80, 6), (96, 6), (128, 6)];

/// Under a table the rest lane is also a cheap step between any two labels, so it may have this many times less.
const TABLE_CAUTION: u32 = 4;

/// A rival that is far behind on the block's rim may be a sliver of a large area beyond it. Such a pixel counts more.
const SLIVER_WEIGHT: u16 = 4;

/// Labels are summed this many vectors at a time, in registers.
const SPAN: usize = 4;

/// The words that must follow a block's last score.
pub(super) const OVERRUN: usize = SPAN * LANES;

/// `score ^ FLIP`, read as unsigned, is `32767 - score`.
const FLIP: u16 = 0x7fff;

/// A block's scores inside a patch.
pub(super) struct Scores<'a> {
    pub words: &'a mut [u16],
    /// Words from one row to the next.
    pub stride: usize,
    pub height: usize,
    pub width: usize,
    pub labels: usize,
}

/// A pixel's part in a sum: each label adds what its cost lies below `mark`.
#[derive(Clone, Copy, Default)]
struct Term {
    /// Where the pixel's words begin.
    start: u32,
    mark: u16,
}

/// A number for each label.
type Sums = [u32; LABELS_MAX];

pub(super) struct Screening<'a> {
    /// Flipped, so that less is better.
    scores: Scores<'a>,
    /// All ones in the lanes of a pixel's last vector that lie beyond its last label.
    padding: Lanes<u16>,
    /// Each pixel's least word.
    best: [[u16; EDGE]; EDGE],
    /// The mean cap of the block's edges, in the model's units.
    cap: u32,
    /// How often every term of a sum is halved.
    halvings: u32,
    /// For each cell, its best label on a sample of its pixels.
    winners: [[Label; 2]; 2],
    /// Whether the data hardly tell two labels apart anywhere in the block, so that its label comes from afar.
    pub is_blank: bool,
    /// The sum of each pixel's best score.
    pub ceiling: i64,
}

impl<'a> Screening<'a> {
    /// Shows `see` each row as it came, while that is in the nearest cache.
    #[inline(always)]
    pub fn new<S: Simd>(scores: Scores<'a>, cap: u32, mut see: impl FnMut(&[u16])) -> Self {
        let Scores { stride, height, width, labels, .. } = scores;
        let padding = from_fn(|lane| if lane <= (labels - 1) % LANES { 0 } else { u16::MAX });
        let halvings = (0..).find(|halvings| cap.min(REACH_MAX) >> halvings <= CAP_MAX).unwrap_or(0);
        let (best, winners) = ([[0; EDGE]; EDGE], [[0; 2]; 2]);
        let mut screening = Screening { scores, padding, best, cap, halvings, winners, is_blank: false, ceiling: 0 };
        for y in 0..height {
            let row = &mut screening.scores.words[y * stride..][..width * labels];
            see(row);
            row.iter_mut().for_each(|word| *word ^= FLIP);
            for x in 0..width {
                let (last, others) = screening.pixel(y, x).split_last().expect("a label");
                let mut best = S::Narrow::load(last).or(Vector::load(&padding));
                others.iter().for_each(|lanes| best = best.min(Vector::load(lanes)));
                screening.best[y][x] = best.least();
                screening.ceiling += i64::from((screening.best[y][x] ^ FLIP) as i16);
            }
        }
        // Every fourth pixel, with every row and column among them, clears nearly all blocks of being blank.
        let is_sampled =
            |y: usize, x: usize| (x + [0, 2, 1, 3][y % 4]).is_multiple_of(4) || height * width < CELL * CELL;
        screening.is_blank = screening.looks_blank::<S>(is_sampled, 3) && screening.looks_blank::<S>(|_, _| true, 1);
        screening
    }

    #[inline(always)]
    fn start(&self, y: usize, x: usize) -> usize {
        y * self.scores.stride + x * self.scores.labels
    }

    #[inline(always)]
    fn pixel(&self, y: usize, x: usize) -> &[Lanes<u16>] {
        &self.scores.words[self.start(y, x)..].as_chunks().0[..self.scores.labels.div_ceil(LANES)]
    }

    /// The top left pixels of the cells.
    #[inline(always)]
    fn cells(&self) -> impl Iterator<Item = (usize, usize)> + use<> {
        let Scores { height, width, .. } = self.scores;
        [(0, 0), (0, CELL), (CELL, 0), (CELL, CELL)].into_iter().filter(move |&(y, x)| y < height && x < width)
    }

    /// Sums a term for each pixel of a cell, as many times as its weight says.
    #[inline(always)]
    fn sum<S: Simd>(&self, (top, left): (usize, usize), mut term: impl FnMut(usize, usize) -> (u16, u16)) -> Sums {
        let (mut terms, mut count) = ([Term::default(); CELL * CELL * SLIVER_WEIGHT as usize], 0);
        for y in top..self.scores.height.min(top + CELL) {
            for x in left..self.scores.width.min(left + CELL) {
                let (mark, weight) = term(y, x);
                terms[count..][..SLIVER_WEIGHT.into()].fill(Term { start: self.start(y, x) as u32, mark });
                count += usize::from(weight);
            }
        }
        let mut sums = [0; LABELS_MAX];
        for first in (0..self.scores.labels).step_by(OVERRUN) {
            // Most models need no halving, and get a copy of the loop without it.
            let span = match self.halvings {
                0 => self.sum_span::<S>(&terms[..count], first, 0),
                halvings => self.sum_span::<S>(&terms[..count], first, halvings),
            };
            let span = span.map(
                #[inline(always)]
                |sum| sum.lanes(),
            );
            sums[first..].iter_mut().zip(span.as_flattened()).for_each(|(sum, &word)| *sum = word.into());
        }
        sums
    }

    #[inline(always)]
    fn sum_span<S: Simd>(&self, terms: &[Term], first: usize, halvings: u32) -> [S::Narrow; SPAN] {
        let mut span = [S::Narrow::splat(0); SPAN];
        for term in terms {
            let (mark, words) = (S::Narrow::splat(term.mark), &self.scores.words[term.start as usize + first..]);
            for (sum, words) in span.iter_mut().zip(words[..OVERRUN].as_chunks().0) {
                *sum = mark.sub(mark.min(Vector::load(words))).halved(halvings).add(*sum);
            }
        }
        span
    }

    /// Finds the cells' winners on some pixels, and tells whether the labels tie there, give or take `leeway` times.
    #[inline(always)]
    fn looks_blank<S: Simd>(&mut self, is_sampled: impl Fn(usize, usize) -> bool, leeway: u32) -> bool {
        // No label is further behind than four edges, since more makes no difference.
        let (labels, clip) = (self.scores.labels, (4 * self.cap).clamp(1, u16::MAX.into()) as u16);
        let (mut totals, mut pixels, mut perfect) = ([0; LABELS_MAX], 0, 0);
        for (top, left) in self.cells() {
            let sums = self.sum::<S>(
                (top, left),
                #[inline(always)]
                |y, x| {
                    let (mark, weight) = (self.best[y][x].saturating_add(clip), u16::from(is_sampled(y, x)));
                    pixels += u32::from(weight);
                    perfect += u32::from(weight * ((mark - self.best[y][x]) >> self.halvings));
                    (mark, weight)
                },
            );
            let ranks = (0..).zip(&sums[..labels]).map(|(label, sum): (u32, _)| sum << 8 | (255 - label));
            self.winners[top / CELL][left / CELL] = !ranks.max().unwrap_or(0) as Label;
            totals.iter_mut().zip(sums).for_each(|(total, sum)| *total += sum);
        }
        // A sixteenth of an edge for each pixel is what the border of a square of 64 pixels costs.
        let (totals, faint) = (&totals[..labels], leeway * pixels * (self.cap >> self.halvings) / 16);
        let near = |mark: u32| totals.iter().filter(|&&total| total + faint >= mark).count();
        // Two labels can also tie because each has half the block, but eight hardly can.
        self.cap > 0 && (near(perfect) >= 2 || near(totals.iter().copied().max().unwrap_or(0)) >= 8)
    }

    /// What each label gains on the label that `rival` gives for each pixel: at most a cap a pixel.
    #[inline(always)]
    fn claims<S: Simd>(&self, margin: u16, rival: impl Fn(usize, usize) -> Label) -> Sums {
        let (&Scores { height, width, .. }, cap, mut claims) =
            (&self.scores, self.cap.clamp(1, REACH_MAX) as u16, [0; LABELS_MAX]);
        for cell in self.cells() {
            let sums = self.sum::<S>(
                cell,
                #[inline(always)]
                |y, x| {
                    let cost = self.scores.words[self.start(y, x) + rival(y, x) as usize] - self.best[y][x];
                    let is_rim = (y == 0) | (x == 0) | (y + 1 == height) | (x + 1 == width);
                    let weight = if is_rim & (cost > 2 * cap) { SLIVER_WEIGHT } else { u16::from(cost > 0 || margin > 0) };
                    ((self.best[y][x] + cost.min(cap)).saturating_add(margin), weight)
                },
            );
            claims.iter_mut().zip(sums).for_each(|(claim, sum)| *claim += sum);
        }
        claims
    }

    /// The smallest palette of more than `lanes_before` lanes that keeps the `required` labels apart, and whose rest
    /// lane looks harmless. `labels` gives a pixel's label, once it has one.
    #[inline(always)]
    pub fn choose<S: Simd>(
        &self,
        required: &[Label],
        lanes_before: usize,
        labels: Option<impl Fn(usize, usize) -> Label>,
        is_potts: bool,
        counts_ties: bool,
    ) -> Palette {
        /// More than any claim, and than any size allows.
        const FIRST: u32 = 1 << 20;
        let (count, winner) = (self.scores.labels, |y: usize, x: usize| self.winners[y / CELL][x / CELL]);
        // Where labels tie, the rest lane gains nothing on any pixel and yet holds the bound back.
        let margin = if counts_ties || self.is_blank { self.cap.min(REACH_MAX).div_ceil(16) as u16 } else { 0 };
        let mut claims = self.claims::<S>(
            margin,
            #[inline(always)]
            |y, x| labels.as_ref().map_or(winner(y, x), |labels| labels(y, x)),
        );
        required.iter().for_each(|&label| claims[label as usize] = FIRST);
        self.cells().for_each(|(y, x)| claims[winner(y, x) as usize] = FIRST);
        let mut ranks: Vec<u32> =
            (0..).zip(&claims[..count]).map(|(label, claim)| (FIRST - claim) << 8 | label).collect();
        // A merged table takes time and room of its own, so it must save half.
        let (lanes_max, caution) = if is_potts { (count - 1, 1) } else { (count / 2, TABLE_CAUTION) };
        for (lanes, caps) in SIZES.into_iter().filter(|&(lanes, _)| lanes_before < lanes && lanes <= lanes_max) {
            let (singles, next, others) = ranks.select_nth_unstable(lanes - 1);
            let threat: u32 = others.iter().chain([&*next]).map(|rank| FIRST - (rank >> 8)).sum();
            if threat * caution <= caps * (self.cap >> self.halvings) {
                return Palette::new(singles.iter().map(|&rank| rank as Label).collect(), count);
            }
        }
        Palette::whole(count)
    }

    /// `[pixel][vector]` in a palette's lanes.
    #[inline(always)]
    pub fn costs<S: Simd>(&self, palette: &Palette) -> Vec<Lanes<u16>> {
        let (&Scores { height, width, labels, .. }, n) = (&self.scores, palette.vectors());
        let mut costs = vec![[0; LANES]; height * width * n];
        let (translation, padding) =
            (Translation::from_labels(labels, palette), if palette.is_whole() { self.padding } else { [0; LANES] });
        // Row by row, so that the scores stay in the nearest cache.
        for (y, row) in costs.chunks_exact_mut(width * n).enumerate() {
            translation.apply_all::<S>(
                (0..width).map(
                    #[inline(always)]
                    |x| (self.pixel(y, x), 0, x),
                ),
                row,
            );
        }
        // A second loop, so that no vector is read while its words are still on their way to memory.
        for (row, best) in costs.chunks_exact_mut(width * n).zip(&self.best) {
            for (costs, &best) in row.chunks_exact_mut(n).zip(best) {
                costs.iter_mut().for_each(|lanes| *lanes = S::Narrow::load(lanes).sub(Vector::splat(best)).lanes());
                costs[n - 1] = S::Narrow::load(&costs[n - 1]).or(Vector::load(&padding)).lanes();
            }
        }
        costs
    }
}
