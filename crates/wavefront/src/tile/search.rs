//! The inner loop. One turn of it is an *evaluation*.
//!
//! ```text
//! sweep all cells a few times, and round their flows to a labeling
//! until the local gaps add up to no more than the aim, stop closing, or the budget is spent
//!     wake the cells that have the gap, and those around them
//!     if sweeps gain little, make expansion moves where the gap is greatest
//!     widen the palettes that hold the bound back
//!     sweep each connected cluster of those that are awake, for longer in each turn
//!     round them anew, and take into the labeling what is better
//! ```
//!
//! After a few sweeps most cells have no gap. So the work follows the gap, as in the adaptive schedules of Tarlow, Batra,
//! Kohli and Kolmogorov (2011).

use seamline_model::planes::SIDE;
use seamline_model::{Label, Side};

use super::Tile;
use crate::lanes::{DEPTH, LANES};

/// What a solve aims at, and may spend.
#[derive(Clone, Copy, Default)]
pub struct Effort<'a> {
    /// It ends once its gap is within this part of its energy, and `leeway` more in the job's units.
    pub tolerance: f64,
    /// See `tolerance`.
    pub leeway: i64,
    /// For each block of 16 x 16 pixels, or empty: whether its gap does not count, so that it gets only the first sweeps.
    pub ignored: &'a [bool],
    /// Its budget, in sweeps of the whole tile.
    pub sweeps: u32,
    /// Whether labelings are fused by a minimum cut, and expansion moves are made however many cells have a gap.
    pub cuts: bool,
}

/// What a solve has reached.
pub struct Solved {
    /// Row by row.
    pub labels: Vec<Label>,
    /// The sum of the local gaps that count, in the job's units but only roughly.
    pub gap: i64,
    /// The same with those that are ignored.
    pub whole_gap: i64,
    /// The sweeps of all pixels, added up.
    pub pixel_sweeps: u64,
    /// Whether the gap is within the aim.
    pub has_met_aim: bool,
}

/// The local gaps after an evaluation, in rough units.
struct Gaps {
    /// By cell.
    cells: Vec<i64>,
    total: i64,
    aim: i64,
}

const CELL_PIXELS: u64 = (LANES * DEPTH) as u64;

/// The sweeps of the first evaluation, and the most of any. Each has three quarters more than the last, or under an aim
/// with leeway only after one that has gained little.
const RUNS: [u32; 2] = [3, 48];

/// Expansion moves are made in this part of the cells. They take as long there as sixty sweeps.
const EXPANDED_PART: usize = 32;

/// From this evaluation on, each wakes one more ring of cells.
const FIRST_WITH_RINGS: usize = 4;

impl Tile<'_> {
    /// Raises the bound and improves `labels`. Those are empty, or the ones that it was opened with or last gave.
    pub fn solve(&mut self, mut labels: Vec<Label>, effort: &Effort<'_>) -> Solved {
        let (planes, cells) = (self.planes.clone(), self.all.len());
        let (costs, budget) = (&self.rough_costs(&planes), u64::from(effort.sweeps) * cells as u64);
        let counts: Vec<bool> = (0..self.cells.len()).map(|index| !self.is_ignored(index, effort.ignored)).collect();
        // An aim with leeway counts on other tiles anyway, and is not worth the dearest steps.
        let is_soft = effort.leeway > 0;
        if effort.ignored.is_empty() && self.rivals.labels.is_empty() {
            self.find_rivals();
        }
        self.set_dithered(effort.sweeps > 0);
        self.make_flows();
        // The cells need not name the labels of a repair, which the next one makes again.
        if !labels.is_empty() {
            labels.copy_from_slice(&self.shown);
        }
        if !self.is_opened {
            self.open_up(costs, Vec::new(), false);
        }
        self.fuse(&mut labels, effort.cuts && !is_soft);

        // Cuts make an evaluation dear.
        let (mut history, mut run, mut has_expanded) =
            (Vec::new(), RUNS[0] << u32::from(effort.cuts && !is_soft), false);
        let mut gaps = self.gaps(&counts, effort);
        while gaps.total > gaps.aim {
            history.push(gaps.total);
            let is_over = has_stalled(&history, gaps.aim, is_soft) || self.cell_sweeps >= budget;
            // Once sweeps gain little, what is left is mostly the labeling's fault.
            if budget > 0 && (is_over || (has_kept(&history, 50) && !has_expanded)) {
                let most = if is_over && effort.cuts { cells } else { cells.div_ceil(EXPANDED_PART) };
                self.expand(&mut labels, &self.troubled(&gaps, most));
                (gaps, has_expanded) = (self.gaps(&counts, effort), true);
            }
            if is_over || gaps.total <= gaps.aim {
                break;
            }
            let rings = 1 + history.len().saturating_sub(FIRST_WITH_RINGS);
            let awake = self.around(self.troubled(&gaps, cells), rings, &counts);
            self.widen(costs, &awake, gaps.aim / cells as i64, history.len().is_multiple_of(3));
            self.set_dithered(true);
            run = run.min(((budget - self.cell_sweeps) / awake.len() as u64).max(2) as u32);
            for cluster in self.clusters(&awake) {
                self.sweep(&cluster, run);
                self.round(&cluster);
            }
            self.fuse(&mut labels, effort.cuts && !is_soft);
            let before = gaps.total;
            gaps = self.gaps(&counts, effort);
            if !is_soft || has_kept(&[before, gaps.total], 75) {
                run = (run * 7 / 4).min(RUNS[1]);
            }
        }
        self.repair(costs, &mut labels);
        Solved {
            labels,
            gap: gaps.total << self.scale.shift,
            whole_gap: self.all.iter().map(|&index| self.local_gap(index)).sum::<i64>() << self.scale.shift,
            pixel_sweeps: std::mem::take(&mut self.cell_sweeps) * CELL_PIXELS,
            has_met_aim: gaps.total <= gaps.aim,
        }
    }

    /// Whether the middle of any third of a cell lies in a block that is ignored.
    fn is_ignored(&self, index: usize, ignored: &[bool]) -> bool {
        let (layout, slant) = (self.layout, self.layout.slant(index));
        let block = |row: usize| {
            let x = (slant.left + (DEPTH / 2) as isize - row as isize).clamp(0, layout.width as isize - 1) as usize;
            (slant.top + row).min(layout.height - 1) / SIDE * layout.width.div_ceil(SIDE) + x / SIDE
        };
        [1, 3, 5].iter().any(|sixths| ignored.get(block(sixths * LANES / 6)) == Some(&true))
    }

    fn gaps(&mut self, counts: &[bool], effort: &Effort<'_>) -> Gaps {
        self.measure();
        let cells: Vec<i64> =
            (0..self.cells.len()).map(|index| if counts[index] { self.local_gap(index) } else { 0 }).collect();
        let energy: i64 = self.cells.iter().map(|cell| i64::from(cell.measures.energy)).sum();
        let aim = (effort.tolerance * energy as f64) as i64 + (effort.leeway >> self.scale.shift);
        Gaps { total: cells.iter().sum(), cells, aim }
    }

    /// At `most` so many cells with the most gap, in ascending order. All others have half the aim between them.
    fn troubled(&self, gaps: &Gaps, most: usize) -> Vec<usize> {
        let mut order: Vec<(i64, usize)> = gaps.cells.iter().copied().zip(0..).filter(|&(gap, _)| gap > 0).collect();
        order.sort_unstable();
        let mut left = 0;
        let spared = order.iter().take_while(|(gap, _)| {
            left += gap;
            left <= gaps.aim / 2
        });
        let mut troubled: Vec<usize> =
            order[spared.count()..].iter().rev().take(most).map(|&(_, index)| index).collect();
        troubled.sort_unstable();
        troubled
    }

    /// These cells, some `rings` around them, and any flat area that those touch, as far as their gap `counts`. In a flat
    /// area the gap shows along the labels' borders, but its cause is everywhere.
    fn around(&self, mut woken: Vec<usize>, rings: usize, counts: &[bool]) -> Vec<usize> {
        let mut is_due = counts.to_vec();
        woken.iter().for_each(|&index| is_due[index] = false);
        let mut wake = |woken: &mut Vec<usize>, index: usize, sides: &[Side]| {
            let near = sides.iter().filter_map(|&side| self.cells[index].beside(side));
            woken.extend(near.filter(|&near| std::mem::take(&mut is_due[near])));
        };
        // A cell is narrow, so only every other ring reaches the strips above and below.
        for sides in [&Side::ALL[..], &[Side::Left, Side::Right]].into_iter().cycle().take(rings) {
            for i in 0..woken.len() {
                let index = woken[i];
                wake(&mut woken, index, sides);
            }
        }
        let mut next = 0;
        while let Some(&index) = woken.get(next) {
            wake(&mut woken, index, if self.cells[index].is_flat() { &Side::ALL } else { &[] });
            next += 1;
        }
        woken.sort_unstable();
        woken
    }

    /// The connected sets among some cells, each in ascending order. A small one stays in the cache.
    fn clusters(&self, cells: &[usize]) -> Vec<Vec<usize>> {
        let (mut is_due, mut clusters) = (vec![false; self.cells.len()], Vec::new());
        cells.iter().for_each(|&index| is_due[index] = true);
        for &first in cells {
            let (mut cluster, mut waiting) = (Vec::new(), vec![first]);
            while let Some(index) = waiting.pop() {
                if std::mem::take(&mut is_due[index]) {
                    cluster.push(index);
                    waiting.extend(self.cells[index].neighbours());
                }
            }
            cluster.sort_unstable();
            clusters.extend((!cluster.is_empty()).then_some(cluster));
        }
        clusters
    }
}

/// Whether the last evaluation has left more than so many percent of the gap.
fn has_kept(history: &[i64], percent: i64) -> bool {
    history.last_chunk().is_some_and(|[before, now]| 100 * now > percent * before)
}

/// Whether three evaluations have taken off less than an eighth of the gap, or close to the aim the last one has.
fn has_stalled(history: &[i64], aim: i64, is_soft: bool) -> bool {
    let (fifths, percent) = if is_soft { (15, 80) } else { (7, 88) };
    let is_close = history.last().is_some_and(|gap| 5 * gap < fifths * aim);
    history.last_chunk::<4>().is_some_and(|[before, .., now]| 8 * now > 7 * before)
        || (is_close && has_kept(history, percent))
}
