//! A tile's first sweeps and its first rounding.
//!
//! A tile is far larger than a core's own cache, and with all cores at work a sweep from memory takes several times as
//! long. So one *window* of a few strips and groups at a time is screened, swept, rounded, widened and swept again.
//! Each strip of a window lies a group further left than the one above, whose cells it follows in TRW-S's order.

use std::ops::Range;

use seamline_model::Side;
use seamline_model::planes::Costs;

use super::Tile;
use crate::lanes::LANES;
use crate::layout::GROUP_CELLS;
use crate::screening::Wish;

const WINDOW_STRIPS: usize = 4;

/// A window is as wide as gives it about so many planes, which take 800 KiB.
const WINDOW_PLANES: usize = 320;

/// The sweeps of each of a window's two turns.
const RUN: u32 = 2;

/// A cell has a second turn if it has more than its share of the gap, or one beside it has so many shares.
const NEIGHBOURS_SHARES: i64 = 16;

/// So early, most of a gap wants sweeps and not labels. A cell is widened only for so many shares.
const WIDENING_SHARES: i64 = 4;

impl Tile<'_> {
    /// If there are `wishes`, one for each cell, those are screened on the way. It returns false if they need too many planes.
    /// A glance has one sweep, and no second turn.
    pub(crate) fn open_up(&mut self, costs: &Costs<'_>, mut wishes: Vec<Wish>, is_glance: bool) -> bool {
        let (layout, mut gaps) = (self.layout, vec![0; self.cells.len()]);
        let strips = layout.height.div_ceil(LANES);
        let high = WINDOW_STRIPS.min(strips);
        // Those of the last window.
        let (mut planes, mut cells) = (6, 1);
        for band in (0..strips).step_by(high).map(|top| top..strips.min(top + high)) {
            let mut groups = 0..0;
            while groups.end < layout.columns() / GROUP_CELLS + high {
                groups = groups.end..groups.end + (WINDOW_PLANES * cells / (planes * high * GROUP_CELLS)).max(1);
                let own = self.window(&band, &groups, 0);
                if own.is_empty() {
                    continue;
                }
                let due = own.iter().filter_map(|&index| Some((index, std::mem::take(wishes.get_mut(index)?))));
                if !self.screen(costs, due.collect(), false) {
                    return false;
                }
                // The cells to its left and above have been swept without it.
                let wider = self.window(&band, &groups, 1);
                let first = wider.iter().filter(|&&index| index / layout.columns() == band.start);
                let above = first.filter_map(|&index| layout.beside(index, Side::Top));
                self.settle(costs, &above.chain(wider.iter().copied()).collect::<Vec<_>>(), &mut gaps, is_glance);
                (planes, cells) = (own.iter().map(|&index| self.cells[index].palette.len()).sum(), own.len());
            }
        }
        self.is_opened = true;
        true
    }

    /// The cells of a window in ascending order, with so many `more` on its left.
    fn window(&self, band: &Range<usize>, groups: &Range<usize>, more: usize) -> Vec<usize> {
        let columns = self.layout.columns();
        let row = |strip: usize| {
            let [start, end] =
                [groups.start, groups.end].map(|it| (it.saturating_sub(strip - band.start) * GROUP_CELLS).min(columns));
            strip * columns + if start < end { start.saturating_sub(more) } else { end }..strip * columns + end
        };
        band.clone().flat_map(row).filter(|&index| self.layout.has_pixels(index)).collect()
    }

    /// A cell that names one label is swept only if it turns out to have a gap. `gaps` has a 0 for each cell, before and after.
    fn settle(&mut self, costs: &Costs<'_>, window: &[usize], gaps: &mut [i64], is_glance: bool) {
        let contested: Vec<usize> =
            window.iter().copied().filter(|&it| self.cells[it].palette.named.len() > 1).collect();
        self.sweep(&contested, if is_glance { 1 } else { RUN });
        self.round(window);
        if is_glance {
            return;
        }

        let energy: i64 = window.iter().map(|&index| i64::from(self.cells[index].measures.energy)).sum();
        let each = (self.model.tolerance * energy as f64) as i64 / window.len() as i64;
        window.iter().for_each(|&index| gaps[index] = self.local_gap(index));
        let is_troubled = |&index: &usize| {
            gaps[index] > each || self.cells[index].neighbours().any(|it| gaps[it] > NEIGHBOURS_SHARES * each)
        };
        let troubled: Vec<usize> = window.iter().copied().filter(is_troubled).collect();
        window.iter().for_each(|&index| gaps[index] = 0);
        self.widen(costs, &troubled, WIDENING_SHARES * each, false);
        self.sweep(&troubled, RUN);
        self.round(&troubled);
    }
}
