//! A *visit*, which is a round on a tile's pixels. It has four steps:
//!
//! 1. Compute each seam's multipliers from the two tiles' last borders.
//! 2. Load the subproblem from the model, with any messages that the last visit kept, or that were found on cells.
//! 3. Solve it, with those multipliers held fixed.
//! 4. Leave a *record*, with the labels and new messages for the seams, and a *state*, with whatever is worth keeping
//!    for a later round.

use seamline_model::codec::Packed;
use seamline_model::report::Digest;
use seamline_model::{InputError, Label, Rect, Side};

use super::attempt::{Coarse, Solution};
use super::{Neighbour, Note, Step, Task, labels_along, owed};
use crate::certificate::Certificate;
use crate::codec::Compressed;
use crate::flats::Flats;
use crate::pyramid::{Pyramid, Resolution, places};
use crate::schedule::{Effort, Moves, share};
use crate::seam::{Border, CoarseBorder, End, Seam, Share, Trust};
use crate::seam_messages::{COARSE_BITS, Detail, EXACT_BITS};
use crate::simd::Word;
use crate::solve::{Solved, solve};
use crate::subproblem::{Beyond, Kept, Loader, Subproblem};
use crate::wake::{Balance, Progress, Standing};
use crate::{codec, decode_labels, limits, output};

/// A tile that ends round 1 within this many times the tolerance will probably never wake again.
const NEAR: f64 = 2.0;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Visit {
    First,
    /// The one that ends an attempt.
    Lift,
    Later,
}

impl<W: Word> Task<'_, W> {
    pub(super) fn visit(self, certificate: Option<&mut Certificate>) -> Result<Step, InputError> {
        let Task { solver, rect, turn, .. } = self;
        let schedule = &solver.schedule;
        let tolerance = turn.directive.allowance(solver.config.tolerance).tolerance;
        let visit = match self.note.standing {
            Standing { visits: 0, .. } => Visit::First,
            Standing { countdown: Some(_), .. } => Visit::Lift,
            _ => Visit::Later,
        };

        // Set the subproblem up, from the neighbours' messages and from what this tile has kept.
        let (mut coarse, kept): (Coarse, _) = codec::decode_front(turn.packed_state);
        let solution = coarse.solution.as_ref().map(Compressed::decompress);
        let mut labels = if visit == Visit::First { None } else { Some(self.last_labels()?) };
        if let (Visit::Lift, Some(labels), Some(pyramid), Some(solution)) =
            (visit, &mut labels, &coarse.pyramid, &solution)
        {
            lift_labels(labels, rect, &pyramid.flats, solution);
        }
        let mut beyond: [Option<Beyond<W>>; 4] = Default::default();
        for neighbour in &self.neighbours {
            beyond[neighbour.side as usize] = Some(self.update_seam(neighbour, self.trust(visit, neighbour.side)));
        }
        let flat_edges = if visit == Visit::First { self.flat_edges() } else { Vec::new() };
        let mut loader = Loader::new(&*solver.grid, &solver.units, rect, &beyond);
        loader.counts_ties = coarse.pyramid.is_some() || !flat_edges.is_empty();
        let mut subproblem = loader.load(kept, labels.as_deref())?;
        if visit != Visit::First && subproblem.input_hash() != self.note.input_hash {
            return Err(InputError::changed_near(&*solver.grid, rect));
        }
        let flats = match &coarse.pyramid {
            Some(pyramid) => pyramid.flats.clone(),
            None => Flats::find(&subproblem, &flat_edges),
        };
        if let Some(solution) = solution {
            subproblem.lift(&solution.flows, Resolution::of_pixels(&solver.units), rect, |block| flats.is_near[block]);
        }

        // Solve it.
        let is_wide = flats.is_wide(schedule.wide_blocks);
        let effort = self.effort(visit, is_wide);
        let solved =
            solve(&mut subproblem, &mut loader, labels.unwrap_or_default(), self.left_by_rounding(tolerance), effort)?;
        if let Some(certificate) = certificate {
            certificate.take_in(&subproblem);
        }

        // Only a tile that expects another visit from these very messages pays for keeping them, and for exact borders.
        let starts_attempt = visit == Visit::First && is_wide && !solved.has_met_aim;
        let has_pyramid = coarse.pyramid.is_some() || is_wide || flat_edges.len() >= schedule.flat_edges;
        let keeps_messages = match visit {
            Visit::First => {
                let is_near = solved.local_gap.total() <= share(NEAR * tolerance, solved.local_gap.energy());
                if schedule.is_tight { !starts_attempt } else { !is_near && !has_pyramid }
            }
            Visit::Lift => false,
            Visit::Later => true,
        };
        let mut kept = Kept::default();
        if keeps_messages {
            kept = subproblem.keep(&solved.labels, &flats.is_near, &solved.local_gap, limits::kept_bytes(rect.area()));
            coarse.solution = None;
        }
        let standing = Standing {
            has_pyramid,
            is_wide,
            countdown: starts_attempt.then(|| schedule.attempt_rounds()),
            ..self.standing_after(visit)
        };
        let mut record = self.record(&subproblem, &solved, &flats, standing, keeps_messages || visit == Visit::Lift)?;
        // The output's receipt does not cover this, since an upload gives the whole grid's offset to its first tile.
        record.note.offset = if visit == Visit::First { solver.grid.offset(rect)? } else { self.note.offset };

        if has_pyramid && coarse.pyramid.is_none() {
            coarse.pyramid = Some(Pyramid::new(&subproblem, flats, &solver.scale));
        }
        drop(subproblem);
        let mut state = Packed::default();
        if has_pyramid || keeps_messages {
            state = Packed(codec::encode_front(&coarse, &kept.join()));
        }
        Ok(Step { record, state, ..Step::default() })
    }

    /// The part of a tolerance that the rounding of the model leaves to the solver. A first visit must guess.
    fn left_by_rounding(&self, tolerance: f64) -> f64 {
        if self.note.standing.visits == 0 {
            return if self.solver.grid.remainders().in_costs { 0.7 * tolerance } else { tolerance };
        }
        let energy = self.note.inside.energy;
        tolerance - owed(self.note.remainder, tolerance, energy) as f64 / energy.max(1) as f64
    }

    /// The labels that the last visit left in the tile's output.
    fn last_labels(&self) -> Result<Vec<Label>, InputError> {
        decode_labels(&self.turn.record.output, self.rect).ok_or_else(|| {
            let Rect { top, left, .. } = self.rect;
            let why =
                format!("the saved labels at row {top}, column {left} are not those of this job; submit it again");
            InputError::Changed(why)
        })
    }

    /// Counts a visit, and the progress that led up to it.
    fn standing_after(&self, visit: Visit) -> Standing {
        let round = self.turn.round;
        let mut standing = self.note.standing;
        standing.visits += 1;
        standing.visit_round = round;
        if visit == Visit::Later {
            standing.progress = self.situation.progress();
            standing.progress_round = self.situation.progress_round(round);
        } else {
            standing.progress = Progress::default();
            standing.progress_round = round;
        }
        if visit == Visit::Lift {
            standing.lifted_at = Some(standing.visits);
        }
        standing
    }

    fn effort(&self, visit: Visit, is_wide: bool) -> Effort {
        let schedule = &self.solver.schedule;
        match visit {
            // More sweeps would be wasted on an area that is about to be solved on cells.
            Visit::First if is_wide => Effort { sweeps: schedule.first_visit.opening_sweeps, ..schedule.first_visit },
            Visit::First => schedule.first_visit,
            Visit::Lift => schedule.lift,
            Visit::Later if self.situation.progress().idle == 0 => schedule.later_visit,
            // In a flat area, a gap that has stood still needs messages from far away, and a wrong label covers many
            // blocks. So the visit keeps its full number of sweeps.
            Visit::Later if self.note.standing.has_pyramid => {
                let is_descent = self.is_ending() || schedule.is_descent(self.turn.round);
                let moves = if is_descent { Moves::Expansions } else { Moves::Lines };
                Effort { sweeps: schedule.later_visit.sweeps, moves, ..schedule.stuck_visit }
            }
            Visit::Later => schedule.stuck_visit,
        }
    }

    /// Whether the tile's area is about to retire.
    fn is_ending(&self) -> bool {
        let (schedule, round) = (&self.solver.schedule, self.turn.round);
        round - self.situation.progress_round(round) + schedule.descent_rounds > schedule.patience
    }

    fn trust(&self, visit: Visit, side: Side) -> Trust {
        let schedule = &self.solver.schedule;
        let Standing { visits, lifted_at, .. } = self.note.standing;
        if visit == Visit::Lift || lifted_at.is_some_and(|lift| visits < lift + schedule.held_visits) {
            schedule.held_trust
        } else if self.is_ending() {
            // It is about to retire, and should leave the best labels that fit its neighbours'.
            Trust::FULL
        } else {
            schedule.trust(self.turn.round, side)
        }
    }

    /// A seam's multipliers. In a flat area, what the neighbour has found on cells is a better guide than its pixels.
    fn update_seam(&self, neighbour: &Neighbour, trust: Trust) -> Beyond<W> {
        let units = &self.solver.units;
        let ends = [&neighbour.own, &neighbour.other].map(|border| End::decode(&border.pixels));
        let mut seam = Seam::new(units, neighbour.side, &ends[0], &ends[1]);
        if neighbour.other.cells().is_some() {
            let n = units.vectors();
            let lifted =
                self.resampled(neighbour, &neighbour.other, Resolution::of_pixels(units), units, &seam.strengths);
            for edge in 0..seam.strengths.len() {
                if ends.iter().any(|end| end.is_flat.get(edge) == Some(&true)) {
                    seam.other.messages[edge * n..][..n].copy_from_slice(&lifted.messages[edge * n..][..n]);
                    seam.other.labels[edge] = lifted.labels[edge];
                }
            }
        }
        seam.update(Share::All, trust, neighbour.other.cells().map_or(0, |(cell, _)| *cell))
    }

    /// The pixels whose edge across a seam the first guess found to be flat.
    fn flat_edges(&self) -> Vec<(usize, usize)> {
        let (bottom, right) = (self.rect.height - 1, self.rect.width - 1);
        let mut pixels = Vec::new();
        for neighbour in &self.neighbours {
            let hints = neighbour.first_end().hints;
            pixels.extend((0..hints.len()).filter(|&i| hints[i].is_none()).map(|i| match neighbour.side {
                Side::Left => (i, 0),
                Side::Top => (0, i),
                Side::Right => (i, right),
                Side::Bottom => (bottom, i),
            }));
        }
        pixels
    }

    /// The record that a visit leaves: its messages to the seams, its terms of the job's sums, and its labels.
    fn record(
        &self,
        subproblem: &Subproblem<'_, W>,
        solved: &Solved,
        flats: &Flats,
        standing: Standing,
        is_exact: bool,
    ) -> Result<super::Record, InputError> {
        let grid = &*self.solver.grid;
        let remainder = self.solver.in_units(grid.remainders().within(grid, self.rect, &solved.labels)?);
        let tolerance = self.turn.directive.allowance(self.solver.config.tolerance).tolerance;
        let owed_remainder = owed(remainder, tolerance, solved.local_gap.energy());
        let energy = solved.local_gap.energy() + owed_remainder;
        let flat_pixels = if standing.has_pyramid { self.rect.area() as i64 } else { 0 };
        let mut inside = Balance { gap: energy - subproblem.bound(), energy, flat_pixels };
        let mut ends = Vec::new();
        for &Neighbour { side, .. } in &self.neighbours {
            let (end, sent) = self.end(subproblem, &solved.labels, flats, side, is_exact);
            inside.gap -= sent;
            ends.push(end);
        }
        let mut borders = Vec::new();
        for end in &ends {
            let is_flat = !end.is_flat.is_empty();
            let told = |countdown| CoarseBorder { countdown: if is_flat { countdown } else { 0 }, cells: None };
            borders.push(Border {
                pixels: end.encode(),
                balance: inside.part(ends.len() as i64),
                progress_round: standing.progress_round,
                is_flat,
                coarse: standing.countdown.map(told),
            });
        }
        let note = Note {
            standing,
            input_hash: subproblem.input_hash(),
            ceiling: subproblem.ceiling(),
            offset: 0,
            bound: subproblem.bound(),
            inside,
            remainder,
            owed_remainder,
            border_bytes: self.note.border_bytes + borders.iter().map(seamline_model::codec::size).sum::<u64>(),
            pixel_sweeps: self.note.pixel_sweeps + solved.pixel_sweeps,
            digest: Digest::of(&codec::encode(&self.rect), &solved.labels),
        };
        let gap = solved.local_gap.total() as f32 / (energy - solved.local_gap.total()).max(1) as f32;
        Ok(output::record(self.turn.round, &self.turn.directive, borders, note, gap, &solved.labels))
    }

    /// The tile's end of a seam, and the sum of its messages at its labels.
    fn end(
        &self,
        subproblem: &Subproblem<'_, W>,
        labels: &[Label],
        flats: &Flats,
        side: Side,
        is_exact: bool,
    ) -> (End, i64) {
        let units = &self.solver.units;
        let strengths = subproblem.strengths(subproblem.along(side), side);
        let lows = if is_exact { Vec::new() } else { subproblem.least_seam_messages(side) };
        let detail = Detail { bits: if is_exact { EXACT_BITS } else { COARSE_BITS }, lows: &lows };
        let mut end = End {
            messages: self.solver.pack(units, subproblem.seam_messages(side), &strengths, detail),
            labels: labels_along(subproblem, labels, side),
            is_flat: subproblem.along(side).map(|pixel| flats.covers(pixel)).collect(),
            ..End::default()
        };
        if !end.is_flat.contains(&true) {
            end.is_flat.clear();
        }
        let sent = end.unpack(units, &strengths).sent();
        if side.is_first() {
            end.strengths = strengths;
        }
        (end, sent)
    }
}

/// Gives the pixels in and beside a tile's flat areas the labels of their cells.
fn lift_labels(labels: &mut [Label], tile: Rect, flats: &Flats, solution: &Solution) {
    let lifted = labels.iter_mut().zip(solution.labels(tile, 1));
    for (pixel, (label, lifted)) in places(tile.height, tile.width).zip(lifted) {
        if flats.covers(pixel) {
            *label = lifted;
        }
    }
}
