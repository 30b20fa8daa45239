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

/// The sweeps of a run, and how many more it has for each run that has gained too little.
const RUN: u32 = 4;

/// A solve ends after so many runs that have not lessened its gap by a tenth.
const PATIENCE: u32 = 5;

/// The part of the gap whose cells a run wakes.
const WOKEN_GAP: f64 = 0.9;

/// Those of a run. Its last sweep has little momentum, which lets the shares settle.
fn paces(run: u32) -> impl Iterator<Item = Pace> {
    (1..=run).map(move |sweep| if sweep < run { Pace::USUAL } else { Pace::COOL })
}

impl Tile<'_> {
    /// Sweeps all cells, and gives the tile its labels.
    pub fn open_up(&mut self, sweeps: u32) {
        let all = self.all.clone();
        self.sweep(&all, paces(sweeps));
        self.round(&all);
    }

    /// The cells with the largest gaps that together hold `wanted` of it.
    fn worst_cells(&self, mut wanted: i64) -> Vec<usize> {
        let mut gaps = Vec::from_iter(self.all.iter().map(|&index| (Reverse(self.local_gap(index)), index)));
        gaps.sort_unstable();
        let is_needed = |&(Reverse(gap), _): &(Reverse<i64>, usize)| {
            gap > 0 && {
                let missing = wanted;
                wanted -= gap;
                missing > 0
            }
        };
        gaps.into_iter().take_while(is_needed).map(|(_, index)| index).collect()
    }

    pub fn solve(&mut self, effort: Effort) {
        self.open_up(effort.opening_sweeps);
        let (costs, budget) = (self.source.costs(), u64::from(effort.sweeps) * self.all.len() as u64);
        let (mut mark, mut idle) = (i64::MAX, 0);
        loop {
            let totals = self.look();
            let (gap, allowed) = (totals.energy - totals.bound, share(effort.aim, totals.bound));
            (mark, idle) = if gap < mark - mark / 10 { (gap, 0) } else { (mark, idle + 1) };
            if gap <= allowed || self.cell_sweeps >= budget || idle > PATIENCE {
                return;
            }
            let worst = self.worst_cells(share(WOKEN_GAP, gap).min(gap - allowed / 2).max(1));
            for &index in &worst {
                if self.cells[index].sweeps >= RUN {
                    self.widen(&costs, index);
                    self.cells[index].sweeps = 0;
                }
            }
            let mut awake = worst.clone();
            let sides = if idle > 0 { 4 } else { 2 };
            awake.extend(worst.iter().flat_map(|&index| &self.cells[index].beside[..sides]).flatten());
            for _ in 1..idle {
                awake.sort_unstable();
                awake.dedup();
                awake.extend(awake.clone().into_iter().flat_map(|index| self.cells[index].beside).flatten());
            }
            awake.sort_unstable();
            awake.dedup();
            self.sweep(&awake, paces(RUN * (1 + idle)));
            self.round(&awake);
        }
    }
}
