//! Screens a block's scores, to choose its palette and turn them into costs.
//!
//! Noise lets any label win a pixel; what counts under smoothing is beating the label that would otherwise be there. So
//! each label has a *claim*: the sum, over the pixels, of what it gains on that one. The largest claims get lanes of
//! their own, until the rest lane has little left. The choice only affects how tight the bound is, and a block in which
//! the rest lane wins is screened again.
//!
//! This is the only code that sees every score of every pixel, so it works on whole [`Chunk`]s of them, and is compiled
//! for several numbers `C` of chunks. A pixel's scores, or a sum for each label, then fit in registers.

use std::array::from_fn;

use seamline_model::{LABELS_MAX, Label, MARKED, TOP, curve};

use super::EDGE;
use super::palette::{Palette, TOGETHER};
use crate::simd::{
    CHUNK, Chunk, Isa, LANES, Lanes, Narrow, ScoreVector, ScoresIn, Simd, Sources, Vector, Wide, ones, sized,
    vectorised,
};
use crate::sparse::in_use;

/// The height and width of a quadrant. Until a block has labels, each quadrant's best label stands in for them.
const QUADRANT: usize = EDGE / 2;

/// Four times this is more than any cost.
const REACH_MAX: u32 = 1 << 14;

/// The sizes of palettes, in lanes, each with the claims that its rest lane may have, in caps. One more vector costs a
/// wide palette less in proportion, so it is bought sooner.
const SIZES: [(usize, u64); 7] = [(16, 64), (32, 32), (48, 12), (64, 6), (80, 6), (96, 6), (128, 6)];

/// Under a table the rest lane is also a cheap step between any two labels, so it may have this many times less.
const TABLE_CAUTION: u64 = 4;

/// A rival that is far behind on the block's rim may be a sliver of a large area beyond it. Such a pixel counts more.
const SLIVER_WEIGHT: u32 = 4;

/// Labels tie if they are within this part of a cap. The border of a square of 64 pixels costs as much for each pixel.
const TIE_PART: u32 = 16;

/// The scores that must follow a block's last one, so that whole chunks can be read.
pub(super) const OVERRUN: usize = 2 * CHUNK;

/// A block's scores inside a patch.
#[derive(Clone, Copy)]
pub(super) struct Scores<'a> {
    pub words: &'a [i16],
    /// Words from one row to the next.
    pub stride: usize,
    pub height: usize,
    pub width: usize,
    pub labels: usize,
}

/// What a block's palette is to be.
#[derive(Clone, Copy)]
pub(super) enum Choice<'a> {
    Given(&'a Palette),
    Smallest(Demands<'a>),
}

/// What a new palette must satisfy, besides having a rest lane that looks harmless.
#[derive(Clone, Copy)]
pub(super) struct Demands<'a> {
    /// The labels that need lanes of their own.
    pub required: &'a [Label],
    /// It needs more lanes than these.
    pub lanes_before: usize,
    /// The block's labels so far, if it has any, and the number of them from one row to the next.
    pub labels: Option<(&'a [Label], usize)>,
    pub is_potts: bool,
    /// Whether labels that merely tie have claims even if the block is not flat.
    pub counts_ties: bool,
}

/// What screening makes of a block.
pub(super) struct Screened {
    pub palette: Palette,
    /// `[pixel][vector]` in the palette's lanes.
    pub costs: Vec<Lanes<u16>>,
    /// Whether the data hardly tell two labels apart anywhere in the block, so that its label comes from afar.
    pub is_flat: bool,
    /// The sum of each pixel's best score.
    pub ceiling: i64,
}

/// `cap` is what a mean edge of the block can usually charge, in the model's units.
pub(super) fn screen(isa: Isa, scores: Scores<'_>, cap: u32, choice: Choice<'_>) -> Screened {
    match scores.labels.div_ceil(CHUNK) {
        ..=1 => vectorised!(isa, S => Screening::<1>::run::<S>(scores, cap, choice)),
        2 => vectorised!(isa, S => Screening::<2>::run::<S>(scores, cap, choice)),
        3..=4 => vectorised!(isa, S => Screening::<4>::run::<S>(scores, cap, choice)),
        5..=6 => vectorised!(isa, S => Screening::<6>::run::<S>(scores, cap, choice)),
        7.. => vectorised!(isa, S => Screening::<8>::run::<S>(scores, cap, choice)),
    }
}

/// The same for scores on the [curve]. The palette is chosen from their whole steps, and the costs stay codes.
pub(super) fn screen_curved(isa: Isa, scores: Scores<'_>, cap: u32, choice: Choice<'_>) -> Screened {
    let stride = scores.width * scores.labels;
    let (mut words, mut marks) = (vec![0; scores.height * stride + OVERRUN], 0);
    vectorised!(isa, _S => for (row, even) in scores.words.chunks(scores.stride).zip(words.chunks_mut(stride)).take(scores.height) {
        let (row, mut highest) = (&row[..stride], i16::MIN);
        for (even, &score) in even.iter_mut().zip(row) {
            *even = lowered(TOP, curve::in_steps(TOP.wrapping_sub(score.min(TOP)) as u16));
            highest = highest.max(score);
        }
        if highest == MARKED {
            marks += row.chunks_exact(scores.labels).filter(|pixel| pixel.contains(&MARKED)).count() as i64;
        }
    });
    let Screened { palette, is_flat, .. } = screen(isa, Scores { words: &words, stride, ..scores }, cap, choice);
    let coded = screen(isa, scores, cap, Choice::Given(&palette));
    Screened { is_flat, ceiling: coded.ceiling - marks, ..coded }
}

/// The same as `saturating_sub_unsigned`, in a form that is vectorised.
#[inline(always)]
fn lowered(score: i16, by: u16) -> i16 {
    ((score ^ i16::MIN) as u16).saturating_sub(by) as i16 ^ i16::MIN
}

/// A score for each pixel of a block.
type Plane = [[i16; EDGE]; EDGE];

/// Some of a block's pixels: for each row, a bit for each column.
type Pixels = [u16; EDGE];

/// A number for each label.
type Sums<const C: usize> = [[u32; CHUNK]; C];

struct Screening<'a, const C: usize> {
    scores: Scores<'a>,
    cap: u32,
    /// Each pixel's best score.
    best: Plane,
    /// For each quadrant, its best label on a sample of its pixels.
    winners: [[Label; 2]; 2],
}

impl<'a, const C: usize> Screening<'a, C> {
    #[inline(always)]
    fn run<S: Simd>(scores: Scores<'a>, cap: u32, choice: Choice<'_>) -> Screened {
        let mut screening = Self { scores, cap, best: [[0; EDGE]; EDGE], winners: [[0; 2]; 2] };
        screening.find_best::<S>();
        // Every fourth pixel, with every row and column among them, clears nearly all blocks of being flat.
        let is_sampled = scores.height * scores.width >= QUADRANT * QUADRANT;
        let is_flat = screening.looks_flat::<S>(is_sampled, 3) && screening.looks_flat::<S>(false, 1);
        let palette = match choice {
            Choice::Given(palette) => palette.clone(),
            Choice::Smallest(demands) => screening.choose::<S>(demands, is_flat),
        };
        let ceiling: i32 = screening.best.as_flattened().iter().map(|&best| i32::from(best)).sum();
        Screened { costs: screening.costs::<S>(&palette), palette, is_flat, ceiling: ceiling.into() }
    }

    #[inline(always)]
    fn start(&self, y: usize, x: usize) -> usize {
        y * self.scores.stride + x * self.scores.labels
    }

    /// A pixel's scores, and then those of others.
    #[inline(always)]
    fn chunks(&self, start: usize) -> &'a [Chunk] {
        self.scores.words[start..start + C * CHUNK].as_chunks().0
    }

    /// The highest of a pixel's scores among the labels that a [mask](Self::mask) lets through. The chunks before the
    /// `first_masked` need none.
    #[inline(always)]
    fn highest<S: Simd>(chunks: &[Chunk], mask: &[Chunk; C], first_masked: usize) -> i16 {
        let mut highest = ScoresIn::<S>::splat(i16::MIN);
        for i in 0..C {
            let scores = ScoresIn::<S>::load(&chunks[i]);
            highest = highest.max(if i < first_masked { scores } else { scores.min(ScoreVector::load(&mask[i])) });
        }
        highest.greatest()
    }

    /// A limit for each score, which lets all labels through and nothing beyond the last.
    #[inline(always)]
    fn mask(&self) -> [Chunk; C] {
        let mut mask = [[i16::MIN; CHUNK]; C];
        mask.as_flattened_mut()[..self.scores.labels].fill(i16::MAX);
        mask
    }

    #[inline(always)]
    fn find_best<S: Simd>(&mut self) {
        let mask = self.mask();
        for y in 0..self.scores.height.min(EDGE) {
            for x in 0..self.scores.width.min(EDGE) {
                let chunks = self.chunks(self.start(y, x));
                self.best[y][x] = Self::highest::<S>(chunks, &mask, C.saturating_sub(OVERRUN / CHUNK));
            }
        }
    }

    /// The rows and columns of each quadrant.
    #[inline(always)]
    fn quadrants(&self) -> impl Iterator<Item = [std::ops::Range<usize>; 2]> + use<C> {
        let (height, width) = (self.scores.height.min(EDGE), self.scores.width.min(EDGE));
        let corners = [(0, 0), (0, QUADRANT), (QUADRANT, 0), (QUADRANT, QUADRANT)].into_iter();
        let corners = corners.filter(move |&(top, left)| top < height && left < width);
        corners.map(move |(top, left)| [top..height.min(top + QUADRANT), left..width.min(left + QUADRANT)])
    }

    /// Adds to each label's sum, `weight` times, what its score lies above the `floors` at some `pixels`. That is at most
    /// `gain_max` at each. Returns what the best scores would add once.
    ///
    /// A gain is `max(score, floor) - floor`, so the floors can be taken off at the end. The sums wrap meanwhile, and
    /// are carried into 32 bits before their true values could pass 16.
    #[inline(always)]
    fn add<S: Simd>(&self, pixels: Pixels, floors: &Plane, gain_max: u16, weight: u32, sums: &mut Sums<C>) -> u32 {
        let mut list = [0u8; EDGE * EDGE];
        let mut count = 0;
        for (first, rows) in (0..).step_by(4 * EDGE).zip(pixels.as_chunks::<4>().0) {
            for bit in ones(rows.iter().rev().fold(0, |mask, &row| mask << EDGE | u64::from(row))) {
                list[count % list.len()] = (first + bit) as u8;
                count += 1;
            }
        }
        let mut perfect = 0;
        for pixels in list[..count].chunks((u16::MAX / gain_max).into()) {
            let mut partial = [ScoresIn::<S>::splat(0); C];
            let mut all_floors = 0;
            for &pixel in pixels {
                let (y, x) = (usize::from(pixel) / EDGE, usize::from(pixel) % EDGE);
                let (chunks, floor) = (self.chunks(self.start(y, x)), ScoresIn::<S>::splat(floors[y][x]));
                for i in 0..C {
                    partial[i] = floor.max(ScoreVector::load(&chunks[i])).add(partial[i]);
                }
                all_floors += i32::from(floors[y][x]);
                perfect += i32::from(self.best[y][x]);
            }
            perfect -= all_floors;
            for i in 0..C {
                let gains = partial[i].add(ScoreVector::splat(-all_floors as i16)).chunk();
                (0..CHUNK).for_each(|lane| sums[i][lane] += weight * u32::from(gains[lane] as u16));
            }
        }
        perfect as u32
    }

    /// Finds the quadrants' winners, on one pixel in four if it `is_sampled`, and tells whether labels tie there, give or take `leeway` times.
    #[inline(always)]
    fn looks_flat<S: Simd>(&mut self, is_sampled: bool, leeway: u32) -> bool {
        // No label is further behind than four edges, since more makes no difference.
        let (labels, clip) = (self.scores.labels, (4 * self.cap).clamp(1, u16::MAX.into()) as u16);
        let (mut totals, mut pixels, mut perfect) = ([[0; CHUNK]; C], 0, 0);
        let mut floors = self.best;
        floors.as_flattened_mut().iter_mut().for_each(|floor| *floor = lowered(*floor, clip));
        for [rows, columns] in self.quadrants() {
            let mut sample = [0; EDGE];
            for y in rows.clone() {
                let spaced = if is_sampled { 0x1111 << [0, 2, 3, 1][y % 4] } else { u16::MAX };
                sample[y] = spaced & ((1u32 << columns.end) - (1 << columns.start)) as u16;
                pixels += u64::from(sample[y].count_ones());
            }
            let mut sums = [[0; CHUNK]; C];
            perfect += self.add::<S>(sample, &floors, clip, 1, &mut sums);
            let mut top_rank = 0;
            for (label, (&sum, total)) in (0..).zip(sums.as_flattened().iter().zip(totals.as_flattened_mut())) {
                let sum = if label < labels as u32 { sum } else { 0 };
                top_rank = top_rank.max(sum << 8 | (255 - label));
                *total += sum;
            }
            self.winners[rows.start / QUADRANT][columns.start / QUADRANT] = !top_rank as Label;
        }
        let faint = (u64::from(leeway) * pixels * u64::from(self.cap) / u64::from(TIE_PART)) as u32;
        let totals = &totals.as_flattened()[..labels];
        let top = totals.iter().fold(0, |top, &total| total.max(top));
        let (mut near_perfect, mut near_top) = (0, 0);
        for &total in totals {
            near_perfect += u32::from(total + faint >= perfect);
            near_top += u32::from(total + faint >= top);
        }
        // Two labels can also tie because each has half the block, but eight hardly can.
        self.cap > 0 && (near_perfect >= 2 || near_top >= 8)
    }

    /// What each label gains on the pixels' `labels`, or else on their quadrants' winners: at most a cap a pixel. Every
    /// label but the rival has a head start of `margin`.
    #[inline(always)]
    fn claims<S: Simd>(&self, margin: u16, labels: Option<(&[Label], usize)>) -> Sums<C> {
        let (Scores { height, width, words, .. }, cap) = (self.scores, self.cap.clamp(1, REACH_MAX) as u16);
        let (height, width) = (height.min(EDGE), width.min(EDGE));
        let columns = ((1u32 << width) - 1) as u16;
        let mut floors = [[0; EDGE]; EDGE];
        let mut contested = [0; EDGE];
        let mut slivers = [0; EDGE];
        for y in 0..height {
            let mut costs = [0; EDGE];
            for x in 0..width {
                let rival =
                    labels.map_or(self.winners[y / QUADRANT][x / QUADRANT], |(labels, stride)| labels[y * stride + x]);
                costs[x] = self.best[y][x].wrapping_sub(words[self.start(y, x) + usize::from(rival)]) as u16;
            }
            for x in 0..EDGE {
                floors[y][x] = lowered(self.best[y][x], costs[x].min(cap) + margin);
            }
            let (costs, splat) = (Narrow::<S>::load(&costs), Narrow::<S>::splat);
            let rim = if y == 0 || y + 1 == height { columns } else { 1 | 1 << (width - 1) };
            contested[y] = columns & !costs.or(splat(margin)).equal(splat(0));
            slivers[y] = rim & splat(2 * cap).below(costs);
        }
        let mut claims = [[0; CHUNK]; C];
        for (pixels, weight) in [(contested, 1), (slivers, SLIVER_WEIGHT - 1)] {
            self.add::<S>(pixels, &floors, cap + margin, weight, &mut claims);
        }
        claims
    }

    /// The smallest palette that meets the `demands`, and whose rest lane looks harmless.
    #[inline(always)]
    fn choose<S: Simd>(&self, demands: Demands<'_>, is_flat: bool) -> Palette {
        /// More than any claim.
        const REQUIRED: u32 = 1 << 23;
        // Where labels tie, the rest lane gains nothing on any pixel and yet holds the bound back.
        let margin = if demands.counts_ties || is_flat { self.cap.min(REACH_MAX).div_ceil(TIE_PART) } else { 0 };
        let (count, mut claims) = (self.scores.labels, self.claims::<S>(margin as u16, demands.labels));
        let winners =
            self.quadrants().map(|[rows, columns]| self.winners[rows.start / QUADRANT][columns.start / QUADRANT]);
        for label in winners.chain(demands.required.iter().copied()) {
            claims.as_flattened_mut()[usize::from(label)] = REQUIRED;
        }

        // Most labels have no claim, and need not be ranked.
        let (mut ranks, mut claimants) = ([0; LABELS_MAX], 0);
        for (vector, claims) in claims.as_flattened().as_chunks().0.iter().enumerate() {
            for lane in ones(!Wide::<S>::load(claims).equal(Vector::splat(0)) & in_use(vector, count)) {
                ranks[claimants] = (REQUIRED - claims[lane]) << 8 | (vector * LANES + lane) as u32;
                claimants += 1;
            }
        }
        let ranks = &mut ranks[..claimants];
        if claimants >= LANES {
            ranks.sort_unstable();
        }

        // A merged table takes time and room of its own, so it must save half.
        let (lanes_max, caution) = if demands.is_potts { (count - 1, 1) } else { (count / 2, TABLE_CAUTION) };
        for (lanes, caps) in SIZES.into_iter().filter(|&(lanes, _)| demands.lanes_before < lanes && lanes <= lanes_max)
        {
            let (singles, others) = ranks.split_at(claimants.min(lanes - 1));
            let threat: u64 = others.iter().map(|rank| u64::from(REQUIRED - (rank >> 8))).sum();
            let has_required = others.first().is_none_or(|rank| rank >> 8 > 0);
            if has_required && threat * caution <= caps * u64::from(self.cap) {
                let idle = (0..count).filter(|&label| claims.as_flattened()[label] == 0).map(|label| label as Label);
                let mut chosen = Vec::with_capacity(lanes);
                chosen.extend(singles.iter().map(|&rank| rank as Label));
                chosen.extend(idle.take(lanes - 1 - singles.len()));
                return Palette::new(chosen, count);
            }
        }
        Palette::whole(count)
    }

    /// `[pixel][vector]` in a palette's lanes.
    #[inline(always)]
    fn costs<S: Simd>(&self, palette: &Palette) -> Vec<Lanes<u16>> {
        let (Scores { height, width, labels, .. }, n) = (self.scores, palette.vectors());
        let mut costs = vec![[0; LANES]; height * width * n];
        let vectors = |y, x| bytemuck::cast_slice::<Chunk, Lanes<u16>>(self.chunks(self.start(y, x)));
        if palette.is_whole() {
            let padding = from_fn(|lane| if lane <= (labels - 1) % LANES { 0 } else { u16::MAX });
            for (y, row) in costs.chunks_exact_mut(width * n).enumerate() {
                for (x, costs) in row.chunks_exact_mut(n).enumerate() {
                    let best = Narrow::<S>::splat(self.best[y][x] as u16);
                    for (costs, scores) in costs.iter_mut().zip(vectors(y, x)) {
                        *costs = best.sub(Vector::load(scores)).lanes();
                    }
                    costs[n - 1] = Narrow::<S>::load(&costs[n - 1]).or(Vector::load(&padding)).lanes();
                }
            }
            return costs;
        }

        let singles = palette.singles();
        let mut rest = self.mask();
        for &label in singles {
            rest.as_flattened_mut()[usize::from(label)] = i16::MIN;
        }
        let places = |i: usize| from_fn(|lane| singles[(i * LANES + lane).min(singles.len() - 1)]);
        let sources: Vec<_> = (0..n).map(|i| Sources::new(places(i), C * CHUNK / LANES)).collect();
        // Row by row, so that the scores stay in the nearest cache.
        sized!(width, [16] => for (y, row) in costs.chunks_exact_mut(width * n).enumerate() {
            let best = &self.best[y][..width];
            for first in (0..width).step_by(TOGETHER) {
                // A group that is short makes its last pixel several times.
                let column = |k: usize| (first + k).min(width - 1);
                let mut lists = [&[][..]; TOGETHER];
                for (k, list) in lists.iter_mut().enumerate() {
                    *list = vectors(y, column(k));
                }
                for (i, sources) in sources.iter().enumerate() {
                    for (k, scores) in Narrow::<S>::gather(sources, lists).into_iter().enumerate() {
                        row[column(k) * n + i] = Narrow::<S>::splat(best[column(k)] as u16).sub(scores).lanes();
                    }
                }
            }
            for x in 0..width {
                let rest = Self::highest::<S>(self.chunks(self.start(y, x)), &rest, 0);
                row[x * n + n - 1][LANES - 1] = best[x].wrapping_sub(rest) as u16;
            }
        });
        costs
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Noise of any size, in which one label leads.
    fn any_block() -> impl Strategy<Value = ([usize; 3], Vec<i16>)> {
        let spread = prop::sample::select(vec![0, 40, 3000, 70_000]);
        (1..=EDGE, 1..=EDGE, 2..=256usize, spread).prop_perturb(|(height, width, labels, spread), mut rng| {
            let mut score = |i: usize| rng.random_range(-spread..=spread) + if i % labels == 1 { spread } else { 0 };
            let words = (0..height * width * labels + OVERRUN).map(|i| score(i).clamp(-32768, 32767) as i16);
            ([height, width, labels], words.collect())
        })
    }

    proptest! {
        #[test]
        fn a_lane_costs_what_its_cheapest_label_does(
            ([height, width, labels], words) in any_block(),
            cap in prop::sample::select(vec![0, 30, 5000, 1 << 20]),
            counts_ties: bool,
        ) {
            let scores = Scores { words: &words, stride: width * labels, height, width, labels };
            let demands = Demands { required: &[0], lanes_before: 0, labels: None, is_potts: true, counts_ties };
            let plain = screen(Isa::available()[0], scores, cap, Choice::Smallest(demands));
            let (palette, mut ceiling) = (&plain.palette, 0);
            prop_assert!(palette.own_lane(0).is_some());
            for (pixel, costs) in words.chunks_exact(labels).zip(plain.costs.chunks_exact(palette.vectors())) {
                let best = *pixel.iter().max().expect("two labels");
                let mut expected = vec![u16::MAX; palette.vectors() * LANES];
                for (label, &score) in pixel.iter().enumerate() {
                    let lane = palette.lane(label as Label);
                    expected[lane] = expected[lane].min(best.abs_diff(score));
                }
                prop_assert_eq!(costs.as_flattened(), expected);
                ceiling += i64::from(best);
            }
            prop_assert_eq!(plain.ceiling, ceiling);
            for isa in Isa::available() {
                let fast = screen(isa, scores, cap, Choice::Smallest(demands));
                prop_assert!(fast.costs == plain.costs && fast.palette.singles() == palette.singles(), "{isa} differs");
                prop_assert_eq!((fast.is_flat, fast.ceiling), (plain.is_flat, ceiling));
            }
        }
    }
}
