//! How long a tile is swept, and where: at first everywhere, and then in the cells that hold most of its gap.

use std::cmp::Reverse;

use seamline_grid_labeling::schedule::share;

use super::Tile;
use super::sweep::Pace;

/// What one solve aims at, and may spend.
#[derive(Clone, Copy)]
pub(crate) struct Effort {
    /// The gap, relative to the bound, at which it ends.
    pub aim: f64,
    /// The sweeps before the first rounding.
    pub opening_sweeps: u32,
    /// Its budget, in sweeps of the whole tile.
    pub sweeps: u32,
}

/// The sweeps of the shortest run.
const RUN: u32 = 4;

/// The part of the gap whose cells a run wakes.
const WOKEN_GAP: f64 = 0.9;

/// A run that lessens the gap by less than a fifth raises the *level*, which doubles the next one's reach and length. A
/// solve ends after two such runs at this level.
const LEVEL_MAX: u32 = 4;

/// Those of a run. A longer one has shorter steps and more momentum, which crosses a flat area sooner. Its last sweeps
/// have little momentum, and let the shares settle.
fn paces(run: u32) -> impl Iterator<Item = Pace> {
    let (pace, cooling) = if run >= 3 * RUN { (Pace::LONG, 2) } else { (Pace::USUAL, 1) };
    (1..=run).map(move |sweep| if sweep + cooling <= run { pace } else { Pace::COOL })
}

impl Tile<'_> {
    /// Sweeps all cells, and gives the tile its labels.
    fn open_up(&mut self, sweeps: u32) {
        let all = self.all.clone();
        self.sweep(&all, paces(sweeps));
        self.round(&all);
    }

    /// The cells with the largest gaps that together hold `wanted` of it.
    fn worst_cells(&self, mut wanted: i64) -> Vec<usize> {
        let mut gaps = Vec::from_iter(self.all.iter().map(|&index| (Reverse(self.local_gap(index)), index)));
        gaps.sort_unstable();
        let mut worst = Vec::new();
        for (Reverse(gap), index) in gaps {
            if gap <= 0 || wanted <= 0 {
                break;
            }
            wanted -= gap;
            worst.push(index);
        }
        worst
    }

    /// Some cells with all that lie within so many steps of them, in ascending order. With none, it is those to their left
    /// and above, with which they share the edges of their local gaps.
    fn around(&self, cells: &[usize], steps: u32) -> Vec<usize> {
        let (mut is_in, mut front) = (vec![false; self.cells.len()], cells.to_vec());
        cells.iter().for_each(|&index| is_in[index] = true);
        for _ in 0..steps.max(1) {
            let beside = front.iter().flat_map(|&index| &self.cells[index].beside[..if steps == 0 { 2 } else { 4 }]);
            front = beside.flatten().copied().filter(|&other| !std::mem::replace(&mut is_in[other], true)).collect();
        }
        (0..is_in.len()).filter(|&index| is_in[index]).collect()
    }

    pub fn solve(&mut self, effort: Effort) {
        self.open_up(effort.opening_sweeps);
        let (costs, budget) = (self.source.costs(), u64::from(effort.sweeps) * self.all.len() as u64);
        let (mut last_gap, mut level, mut failures) = (i64::MAX, 0u32, 0);
        loop {
            let totals = self.look();
            let (gap, allowed) = (totals.energy - totals.bound, share(effort.aim, totals.bound));
            if gap < last_gap - last_gap / 5 {
                (last_gap, level, failures) = (gap, level.saturating_sub(1), 0);
            } else if level < LEVEL_MAX {
                level += 1;
            } else {
                failures += 1;
            }
            if gap <= allowed || self.cell_sweeps >= budget || failures >= 2 {
                return;
            }
            let worst = self.worst_cells(share(WOKEN_GAP, gap).min(gap - allowed / 2));
            let reach = (1 << level) >> 1;
            let awake = self.around(&worst, reach);
            // An area can take another label only if all its cells name that, though few of them may show the gap.
            for &index in if level > 0 { &awake } else { &worst } {
                if std::mem::take(&mut self.cells[index].sweeps) >= RUN {
                    self.widen(&costs, index);
                }
            }
            self.sweep(&awake, paces(RUN * (1 + reach)));
            self.round(&awake);
        }
    }
}
