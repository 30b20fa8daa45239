//! A flat area's way from coarse to fine.
//!
//! Messages cross a flat area at a few pixels a sweep, and its label may be decided a thousand pixels away. So its tiles
//! leave their pixels for a while, and solve the levels of their [pyramids](crate::pyramid) together, coarsest first. Each
//! level starts from the multipliers and the labels of the one before.
//!
//! No tile knows how large the area is. Each has a *countdown* of the rounds that are left, which says what level it is
//! on. A tile has *news* when its gap on the coarsest level falls or jumps. It then holds its countdown back, and its
//! neighbours adopt the highest that they hear. So an area stays there while news is crossing it, and descends as one.
//!
//! On the coarsest level labels follow the messages, in TRW-S's order from the top left. That is where an area's labels
//! are chosen. On the finer ones they hold together, or tiles would flip one by one while the multipliers settle.

use seamline_model::codec::Packed;
use seamline_model::{Grid, InputError, Label, Rect};
use serde::{Deserialize, Serialize};

use super::{Neighbour, Record, Step, Task, labels_along};
use crate::codec::{self, Compressed};
use crate::pyramid::{Level, Pyramid, Resolution, places};
use crate::schedule::{Effort, Moves, share};
use crate::seam::{Border, CoarseBorder, End, Seam, Share, Trust, Unpacked, extrapolate};
use crate::seam_messages::{Detail, EXACT_BITS};
use crate::simd::Word;
use crate::solve::{solve, sweep_only};
use crate::subproblem::{Beyond, Flows, Loader, Subproblem};
use crate::units::Units;

/// The front of a tile's state. The messages of its pixels, if it keeps any, follow it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Coarse {
    pub pyramid: Option<Pyramid>,
    /// Kept until the pixels have messages of their own to keep.
    pub solution: Option<Compressed<Solution>>,
}

/// What the last round on cells found.
#[derive(Serialize, Deserialize)]
pub(crate) struct Solution {
    pub flows: Flows,
    labels: Vec<Label>,
    /// By side, the multipliers that it began with, before their momentum.
    multipliers: [Vec<u32>; 4],
}

impl Solution {
    /// The labels for a tile's cells of this size or a smaller one.
    pub fn labels(&self, tile: Rect, cell: usize) -> Vec<Label> {
        let ratio = self.flows.resolution.cell / cell;
        let columns = tile.width.div_ceil(self.flows.resolution.cell);
        let cells = places(tile.height.div_ceil(cell), tile.width.div_ceil(cell));
        cells.map(|(y, x)| self.labels[y / ratio * columns + x / ratio]).collect()
    }
}

impl<W: Word> Task<'_, W> {
    /// A round on one level, after which `countdown` are left.
    pub(super) fn solve_cells(mut self, mut countdown: u32) -> Result<Step, InputError> {
        let (schedule, scale) = (&self.solver.schedule, &self.solver.scale);
        let (Coarse { pyramid, solution }, _) = codec::decode_front(self.turn.packed_state);
        let pyramid = pyramid.expect("only a tile with a pyramid joins an attempt");
        let index = schedule.level(countdown);
        let level = pyramid.level(index, scale);
        let resolution = level.resolution;

        // A solution on smaller cells is of no use on larger ones.
        let mut last =
            solution.map(|last| last.decompress()).filter(|last| last.flows.resolution.cell >= resolution.cell);
        let mut multipliers = match &mut last {
            Some(last) if last.flows.resolution.cell == resolution.cell => std::mem::take(&mut last.multipliers),
            _ => Default::default(),
        };

        let (beyond, seam_gap) = self.update_seams(&level, countdown, &mut multipliers);
        let labels = last.as_ref().map(|last| last.labels(self.rect, resolution.cell));
        let mut loader = Loader::new(&level, &scale.units, level.shape().rect(), &beyond);
        loader.counts_ties = true;
        let mut subproblem = loader.load(&[], labels.as_deref())?;
        if let Some(last) = &last {
            subproblem.lift(&last.flows, resolution, self.rect, |_| true);
        }

        let sweeps = schedule.levels[index].sweeps;
        let effort = Effort {
            aim: 0.0,
            opening_sweeps: sweeps,
            sweeps,
            is_thorough: true,
            moves: Moves::Expansions,
            band_rows: None,
        };
        let solved = match labels {
            // Neighbours that trust each other's labels, and changed them in the same round, could swap them for ever.
            Some(labels) if !self.is_its_turn && index > 0 => sweep_only(&mut subproblem, labels, sweeps),
            labels => solve(&mut subproblem, &mut loader, labels.unwrap_or_default(), 0.0, effort)?,
        };
        let flows = subproblem.sweep_to_flows(resolution);

        if index == 0 && self.has_news(resolution, seam_gap + solved.local_gap.total()) {
            countdown = countdown.max(schedule.countdown_after_news());
        }
        self.note.standing.countdown = Some(countdown);
        self.note.standing.coarse_rounds += 1;
        self.note.pixel_sweeps += solved.pixel_sweeps;

        let borders = self.cell_borders(&level, &subproblem, &solved.labels, countdown);
        let record = Record { borders, note: self.note, output: self.turn.record.output.clone() };
        let solution = Compressed::new(&Solution { flows, labels: solved.labels, multipliers });
        let state = codec::encode_front(&Coarse { pyramid: Some(pyramid), solution: Some(solution) }, &[]);
        Ok(Step { record, state: Packed(state), ..Step::default() })
    }

    /// The tile's borders as they were, with its countdown, and its messages between cells for neighbours that have cells.
    fn cell_borders(
        &mut self,
        level: &Level,
        subproblem: &Subproblem<'_, u32>,
        labels: &[Label],
        countdown: u32,
    ) -> Vec<Border> {
        let units = &self.solver.scale.units;
        let mut borders = Vec::new();
        for &Neighbour { side, ref own, ref other } in &self.neighbours {
            let mut coarse = CoarseBorder { countdown: if own.is_flat { countdown } else { 0 }, cells: None };
            if other.coarse.is_some() {
                let strengths = level.seam_strengths(side, units);
                // Momentum adds up any rounding, which then chokes the flow through a long bay.
                let detail = Detail { bits: EXACT_BITS, lows: &[] };
                let messages = self.solver.pack(units, subproblem.seam_messages(side), &strengths, detail);
                let labels = labels_along(subproblem, labels, side);
                let end = End { strengths, messages, labels, ..End::default() }.encode();
                self.note.border_bytes += end.len() as u64;
                coarse.cells = Some((level.resolution.cell, end));
            }
            borders.push(Border { coarse: Some(coarse), ..own.clone() });
        }
        borders
    }

    /// The seams' multipliers for a round on a level, and the gap on those that it shares with other tiles on cells.
    fn update_seams(
        &self,
        level: &Level,
        countdown: u32,
        last_multipliers: &mut [Vec<u32>; 4],
    ) -> ([Option<Beyond<u32>>; 4], i64) {
        let (schedule, units) = (&self.solver.schedule, &self.solver.scale.units);
        let index = schedule.level(countdown);
        let mut beyond: [Option<Beyond<u32>>; 4] = Default::default();
        let mut gap = 0;
        for neighbour @ &Neighbour { side, .. } in &self.neighbours {
            let strengths = level.seam_strengths(side, units);
            let end = |border| self.resampled(neighbour, border, level.resolution, units, &strengths);
            let other = end(&neighbour.other);
            // A neighbour that stays on its pixels takes nothing, so this tile has no message of its own to give.
            let is_mutual = neighbour.other.coarse.is_some();
            let own = if is_mutual { end(&neighbour.own) } else { Unpacked::default() };
            let seam = Seam { units, side, strengths: strengths.clone(), own, other, hints: Vec::new() };
            if is_mutual {
                gap += seam.sums().local_gap;
            }
            let trust = match (index == 0, side.is_first()) {
                (true, true) => Trust::NONE,
                (true, false) => Trust::FULL,
                (false, _) => schedule.held_trust,
            };
            let mut outside = seam.update(Share::Half, trust, 1);
            if is_mutual {
                let last = &mut last_multipliers[side as usize];
                extrapolate(units, &strengths, &mut outside.multipliers, last, schedule.levels[index].momentum);
            }
            beyond[side as usize] = Some(outside);
        }
        (beyond, gap)
    }

    /// Notes the `gap` of a round on the coarsest level, and tells whether that both matters and has moved.
    fn has_news(&mut self, resolution: Resolution, gap: i64) -> bool {
        let (schedule, units) = (&self.solver.schedule, &self.solver.units);
        let gap = share(Resolution::of_pixels(units).unit / resolution.unit, gap);
        let progress = &mut self.note.standing.coarse_progress;
        *progress = progress.observe(gap, schedule.coarse_progress);
        // A tile that is all flat may have no energy at all, so it is allowed half an edge as well.
        let tolerance = schedule.coarse_leeway * self.situation.tolerance;
        let allowed = share(tolerance, self.note.inside.energy) + i64::from(units.cap_max / 2);
        // News counts for two rounds, or an area would descend while a label is still on its way along a corridor.
        gap > allowed && progress.idle <= 1
    }

    /// One end of a seam at some resolution, from the one at which its tile last worked.
    pub(super) fn resampled<V: Word>(
        &self,
        neighbour: &Neighbour,
        border: &Border,
        resolution: Resolution,
        units: &Units<V>,
        strengths: &[u32],
    ) -> Unpacked<V> {
        let pixels = if neighbour.side.is_upright() { self.rect.height } else { self.rect.width };
        if let Some((cell, end)) = border.cells() {
            let (scale, end) = (&self.solver.scale, End::decode(end));
            let end = end.unpack(&scale.units, &end.strengths);
            return end.resample([scale.resolution(*cell), resolution], pixels, units, strengths);
        }
        let end = End::decode(&border.pixels).unpack(&self.solver.units, &neighbour.first_end().strengths);
        end.resample([Resolution::of_pixels(&self.solver.units), resolution], pixels, units, strengths)
    }
}
