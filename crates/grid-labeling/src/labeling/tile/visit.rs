//! A *visit*, which is a round on a tile's pixels. It has three steps:
//!
//! 1. `plan`: its seams' multipliers, from the two tiles' last borders, or from advice where a flat area crosses.
//! 2. `solve` the inside, with those multipliers held fixed. It starts from any messages that the last visit kept, or in
//!    a flat area from flows that are found on cells.
//! 3. `leave` a *record*, with the labels and new messages for the seams, and a *state*, with any messages that are worth
//!    keeping for a later round.

use bytes::Bytes;
use seamline_model::planes::Rim;
use seamline_model::{InputError, Label, Planes, Rect, Side};

use super::{Neighbour, Note, Record, Step, Task, labels_along, owed};
use crate::cells::Advice;
use crate::certificate::Certificate;
use crate::flats::{FlatBlocks, Openings};
use crate::interior::{Interior, Solved, Start};
use crate::output::{self, History, Labels};
use crate::schedule::{Effort, Moves, share};
use crate::seam::{Border, End, Seam, SeamSums, Share, Trust, in_order};
use crate::seam_messages::{COARSE_BITS, Detail, EXACT_BITS, FINE_BITS};
use crate::simd::Word;
use crate::solve::Aim;
use crate::subproblem::{Beyond, Kept};
use crate::wake::{Balance, Flat, Progress, Standing};
use crate::{decode_labels, limits};

/// A tile that ends a visit within this many times the tolerance will probably never wake again.
const NEAR: f64 = 2.0;

/// A visit may lower the bound by this part of what the tolerance allows its tile. Its messages are still news to the
/// neighbours.
const SETBACK: f64 = 0.1;

/// A flat area that crosses so many edges of a tile's seams is probably wide, and the tile will have a lift.
const WIDE_OPENING: usize = 64;

/// Visits are [exhaustive](Effort::is_exhaustive) once the gap has stood still for so many.
const EXHAUSTIVE_AFTER: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Visit {
    First,
    /// The one that follows advice.
    Lift,
    Later,
}

/// All that is settled before the model is read.
pub(super) struct Plan<W> {
    visit: Visit,
    tolerance: f64,
    pub beyond: [Option<Beyond<W>>; 4],
    /// Where a flat area crosses a seam, until the tile has had its lift.
    pub openings: Openings,
    advice: Option<Advice>,
    /// The seams' strengths come from the borders, so that no neighbour's input is read.
    pub rim: Rim,
}

impl<W> Plan<W> {
    fn is_open(&self) -> bool {
        self.openings.iter().any(|edges| !edges.is_empty())
    }
}

/// What solving has left.
struct Outcome<'a, W> {
    inside: Interior<'a, W>,
    solved: Solved,
    blocks: FlatBlocks,
    flat: Flat,
}

/// A tile's term of the bound, and the ends of its seams that it rests on.
struct Proof {
    bound: i64,
    ends: Vec<End>,
    /// Whether these are not those of an earlier visit.
    is_new: bool,
}

impl<'a, W: Word> Task<'a, W> {
    pub(super) fn visit(self, visit: Visit, certificate: Option<&mut Certificate>) -> Result<Step, InputError> {
        let plan = self.plan(visit)?;
        let mut outcome = if visit == Visit::First { self.solve_first(&plan)? } else { self.solve_again(&plan)? };
        let found = self.restore_fixed_labels(&mut outcome.solved)?;
        let proof = self.proof(&plan, &outcome);
        if let Some(certificate) = certificate.filter(|_| proof.is_new) {
            outcome.inside.certify(certificate)?;
        }
        self.leave(&plan, outcome, proof, found)
    }

    /// If its labels are fixed, it gives those that the visit has found instead.
    fn restore_fixed_labels(&self, solved: &mut Solved) -> Result<Option<Vec<Label>>, InputError> {
        let Some(terms) = self.turn.fixed else { return Ok(None) };
        let labels = decode_labels(&self.turn.record.output, self.rect).ok_or_else(|| self.damaged())?;
        let energy = ((terms.energy - terms.remainder) << self.solver.units.shift) as i64;
        (solved.gap, solved.energy) = ((solved.gap + energy - solved.energy).max(0), energy);
        Ok(Some(std::mem::replace(&mut solved.labels, labels)))
    }

    /// What a first visit would leave of a tile that is known to have no data.
    pub(super) fn skip(&self) -> Result<Step, InputError> {
        let mut hole = Planes::default();
        self.solver.grid.planes(Rect { height: 1, width: 1, ..self.rect }, &mut hole)?;
        let ceiling = (hole.ceiling() << self.solver.units.score_shift()) * self.rect.area() as i64;
        let note = Note { standing: self.standing_after(Visit::First), ceiling, ..Note::default() };
        let record = self.seal(self.turn.record.borders.clone(), note, 0.0, Labels::Void(self.rect.area()), None)?;
        Ok(Step { record, kept: Bytes::new(), summary: None, is_lift: false })
    }

    fn plan(&self, visit: Visit) -> Result<Plan<W>, InputError> {
        let tolerance = self.turn.directive.tolerance(self.solver.config.tolerance);
        let lattice = self.pixels().merged(self.solver.cell);
        let advice = self.turn.advice.as_ref().filter(|_| visit == Visit::Lift);
        let advice = advice.map(|bytes| Advice::decode(bytes, lattice).ok_or_else(|| self.damaged())).transpose()?;
        let mut plan = Plan {
            visit,
            tolerance,
            beyond: Default::default(),
            openings: Default::default(),
            advice,
            rim: Rim::Unknown,
        };
        let mut strengths: [Vec<u32>; 4] = Default::default();
        for neighbour @ &Neighbour { side, .. } in &self.neighbours {
            let ends = [&neighbour.own, &neighbour.other].map(|border| End::decode(&border.pixels));
            let mut seam = Seam::new(&self.solver.units, side, &ends[0], &ends[1]);
            // A neighbour that has had its lift has more to say than the advice.
            let advice = plan.advice.as_ref().filter(|_| !ends[1].is_open.is_empty());
            advice.inspect(|advice| self.follow(advice, &ends[1].is_open, &mut seam));
            strengths[side as usize] = seam.strengths.clone();
            let blur = if advice.is_some() { self.solver.cell } else { 0 };
            plan.beyond[side as usize] = Some(seam.update(Share::All, self.trust(visit, side), blur));
            // Before round 1 only the first end of a seam has anything.
            let [own, other] = ends;
            plan.openings[side as usize] = if own.messages.is_empty() { other.is_open } else { own.is_open };
        }
        let unit = self.solver.units.penalty.step << self.solver.units.shift;
        if unit > 0 && (visit != Visit::First || self.turn.held == [false; 4]) {
            strengths.iter_mut().flatten().for_each(|strength| *strength /= unit);
            plan.rim = Rim::Known(strengths.into());
        }
        Ok(plan)
    }

    fn open<'b>(&'b self, plan: &'b Plan<W>, start: Start<'b, '_>) -> Result<Interior<'b, W>, InputError> {
        let start = Start { rim: plan.rim.clone(), ..start };
        let inside = Interior::open(&*self.solver.grid, &self.solver.units, self.rect, &plan.beyond, start)?;
        if plan.visit != Visit::First && inside.input_hash() != self.note.input_hash {
            return Err(InputError::changed_near(&*self.solver.grid, self.rect));
        }
        Ok(inside)
    }

    fn solve_first<'b>(&'b self, plan: &'b Plan<W>) -> Result<Outcome<'b, W>, InputError> {
        let schedule = &self.solver.schedule;
        // In an update they are those of the parent, and stay unless better ones are found.
        let labels = decode_labels(&self.turn.record.output, self.rect);
        let is_glance = plan.openings.iter().flatten().filter(|&&is_open| is_open).count() >= WIDE_OPENING;
        let start = Start { labels: labels.as_deref(), counts_ties: plan.is_open(), is_glance, ..Start::default() };
        let mut inside = self.open(plan, start)?;
        let blocks = FlatBlocks::new(self.rect, inside.flat_blocks());
        let is_wide = blocks.is_wide(schedule.wide_blocks);
        // More sweeps would be wasted on an area that is about to be solved on cells.
        let effort = if is_wide { schedule.glance } else { schedule.first_visit };
        let solved = inside.solve(labels.unwrap_or_default(), self.aim(plan), effort)?;
        let flat = match (is_wide, plan.is_open()) {
            (false, false) => Flat::None,
            (false, true) => Flat::Some,
            (true, true) => Flat::Waiting { is_owed: !solved.has_met_aim },
            (true, false) if solved.has_met_aim => Flat::Some,
            // The area ends within this tile, which needs nobody's advice.
            (true, false) => {
                drop(inside);
                let mut outcome = self.solve_from_cells(plan, blocks, solved.labels, schedule.lift)?;
                outcome.solved.pixel_sweeps += solved.pixel_sweeps;
                return Ok(outcome);
            }
        };
        Ok(Outcome { inside, solved, blocks, flat })
    }

    fn solve_again<'b>(&'b self, plan: &'b Plan<W>) -> Result<Outcome<'b, W>, InputError> {
        let labels = decode_labels(&self.turn.record.output, self.rect).ok_or_else(|| self.damaged())?;
        let (blocks, flat) = (FlatBlocks::decode(self.rect, &self.note.flat_blocks), self.note.standing.flat);
        if plan.visit == Visit::Lift {
            return self.solve_from_cells(plan, blocks, labels, self.solver.schedule.lift);
        } else if self.turn.kept.is_empty() && blocks.is_wide(self.solver.schedule.wide_blocks) {
            return self.solve_from_cells(plan, blocks, labels, self.later_effort());
        }
        let start =
            Start { labels: Some(&labels), kept: self.turn.kept, counts_ties: flat != Flat::None, ..Start::default() };
        let mut inside = self.open(plan, start)?;
        let solved = inside.solve(labels, self.aim(plan), self.later_effort())?;
        Ok(Outcome { inside, solved, blocks, flat })
    }

    fn solve_from_cells<'b>(
        &'b self,
        plan: &'b Plan<W>,
        blocks: FlatBlocks,
        labels: Vec<Label>,
        effort: Effort,
    ) -> Result<Outcome<'b, W>, InputError> {
        let (labels, flows) =
            self.start_on_cells(plan, &blocks, labels, plan.advice.as_ref(), plan.visit == Visit::First)?;
        let mut inside = self.open(plan, Start { labels: Some(&labels), counts_ties: true, ..Start::default() })?;
        inside.start_from(&flows)?;
        // A flat area has little energy, and its gap is the dearest to close. Ordinary ground will probably make up for it.
        let flat_pixels = flows.cells.areas.iter().map(|&area| i64::from(area)).sum::<i64>();
        let lent = if plan.visit == Visit::Lift { self.solver.schedule.lent_energy } else { 0.0 };
        let leeway = share(plan.tolerance * lent, flat_pixels * i64::from(self.solver.units.cap_max));
        drop(flows);
        let solved = inside.solve(labels, Aim { leeway, ..self.aim(plan) }, effort)?;
        Ok(Outcome { inside, solved, blocks, flat: Flat::Some })
    }

    /// Only a tile that expects another visit from these very messages pays for keeping them, and for exact borders.
    fn keeps_messages(&self, plan: &Plan<W>, Outcome { solved, flat, .. }: &Outcome<'_, W>) -> bool {
        let is_tight = self.solver.schedule.is_tight;
        let is_near = solved.gap <= share(NEAR * plan.tolerance, solved.energy) && !is_tight;
        match plan.visit {
            Visit::First => !is_near && !matches!(flat, Flat::Waiting { .. }),
            Visit::Lift => self.solver.schedule.keeps_lifts,
            Visit::Later => true,
        }
    }

    /// That of this visit, unless the last one's is clearly better beside what the neighbours have told since.
    fn proof(&self, plan: &Plan<W>, outcome @ Outcome { inside, solved, .. }: &Outcome<'_, W>) -> Proof {
        let is_exact = self.keeps_messages(plan, outcome) || plan.visit == Visit::Lift;
        let end = |neighbour: &Neighbour| self.end(inside, &solved.labels, neighbour.side, is_exact);
        let new = Proof { bound: inside.bound(), ends: self.neighbours.iter().map(end).collect(), is_new: true };
        // From kept messages the other kernel's bound never falls, and its certificate rests on the last visit's.
        if plan.visit != Visit::Later || !inside.has_pixels_in_lanes() {
            return new;
        }
        let old_end = |(neighbour, new): (&Neighbour, &End)| End {
            labels: new.labels.clone(),
            ..End::decode(&neighbour.own.pixels)
        };
        let old = Proof {
            bound: self.note.bound,
            ends: self.neighbours.iter().zip(&new.ends).map(old_end).collect(),
            is_new: false,
        };
        let worth = |Proof { bound, ends, .. }: &Proof| {
            let seam = |(it, own): (&Neighbour, _)| {
                SeamSums::between(&self.solver.units, in_order(it.side, own, &End::decode(&it.other.pixels)))
            };
            bound + self.neighbours.iter().zip(ends).map(|end| seam(end).bound).sum::<i64>()
        };
        if worth(&new) + share(SETBACK * plan.tolerance, solved.energy) < worth(&old) { old } else { new }
    }

    fn leave(
        &self,
        plan: &Plan<W>,
        outcome: Outcome<'_, W>,
        proof: Proof,
        found: Option<Vec<Label>>,
    ) -> Result<Step, InputError> {
        let keeps_messages = self.keeps_messages(plan, &outcome);
        let Outcome { inside, solved, blocks, flat } = outcome;
        let mut kept = Kept::default();
        if keeps_messages {
            kept = inside.keep(
                found.as_ref().unwrap_or(&solved.labels),
                &blocks.near(),
                limits::kept_bytes(self.rect.area()),
            );
        }
        let standing = Standing { flat, ..self.standing_after(plan.visit) };
        let record = self.record(
            plan,
            &inside,
            &solved,
            Note { standing, flat_blocks: blocks.encode(), ..Note::default() },
            proof,
        )?;
        drop(inside);
        if keeps_messages || (plan.visit == Visit::First && plan.is_open()) {
            self.solver.grid.expect_again();
        }
        let mut summary = None;
        if plan.visit == Visit::First && plan.is_open() {
            summary = Some(self.summary(plan, &blocks, &solved.labels, matches!(flat, Flat::Waiting { .. }))?);
        }
        Ok(Step { record, kept: kept.join().into(), summary, is_lift: plan.visit == Visit::Lift })
    }

    /// It is the part of the tolerance that the rounding of the model leaves to the solver. A first visit must guess.
    fn aim(&self, &Plan { tolerance, .. }: &Plan<W>) -> Aim {
        if self.note.standing.visits == 0 {
            let rounds_costs = self.solver.grid.remainders().in_costs && self.solver.units.wavefront.is_none();
            return Aim::within(if rounds_costs { 0.7 * tolerance } else { tolerance });
        }
        let energy = self.note.inside.energy;
        Aim::within(tolerance - owed(self.note.remainder, tolerance, energy) as f64 / energy.max(1) as f64)
    }

    fn damaged(&self) -> InputError {
        let Rect { top, left, .. } = self.rect;
        InputError::Changed(format!(
            "the saved labels at row {top}, column {left} are not those of this job; submit it again"
        ))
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

    fn later_effort(&self) -> Effort {
        let (schedule, idle) = (&self.solver.schedule, self.situation.progress().idle);
        let stuck_visit = Effort { is_exhaustive: idle >= EXHAUSTIVE_AFTER, ..schedule.stuck_visit };
        if idle == 0 {
            return schedule.later_visit;
        } else if self.note.standing.flat == Flat::None {
            return stuck_visit;
        }
        // In a flat area, a gap that has stood still needs messages from far away, and a wrong label covers many blocks.
        // So the visit keeps its full number of sweeps.
        let is_descent = self.is_ending() || schedule.is_descent(self.turn.round);
        let moves = if is_descent { Moves::Expansions } else { Moves::Lines };
        Effort { sweeps: schedule.later_visit.sweeps, moves, ..stuck_visit }
    }

    /// Whether the tile's area is about to retire.
    fn is_ending(&self) -> bool {
        let (schedule, round) = (&self.solver.schedule, self.turn.round);
        round - self.situation.progress_round(round) + schedule.descent_rounds > schedule.patience
    }

    fn trust(&self, visit: Visit, side: Side) -> Trust {
        let schedule = &self.solver.schedule;
        let Standing { visits, lifted_at, .. } = self.note.standing;
        if self.turn.held[side as usize] {
            Trust::FULL
        } else if visit == Visit::Lift || lifted_at.is_some_and(|lift| visits < lift + schedule.held_visits) {
            schedule.held_trust
        } else if self.is_ending() {
            // It is about to retire, and should leave the best labels that fit its neighbours'.
            Trust::FULL
        } else {
            schedule.trust(self.turn.round, side)
        }
    }

    /// The record that a visit leaves: its messages to the seams, its terms of the job's sums, and its labels.
    fn record(
        &self,
        plan: &Plan<W>,
        inside: &Interior<'_, W>,
        solved: &Solved,
        note: Note,
        proof: Proof,
    ) -> Result<Record, InputError> {
        let remainder = match self.turn.fixed {
            Some(terms) => (terms.remainder << self.solver.units.shift) as i64,
            None => self.solver.in_units(inside.remainder(&solved.labels)?),
        };
        let owed_remainder = owed(remainder, plan.tolerance, solved.energy);
        let energy = solved.energy + owed_remainder;
        let mut balance = Balance { gap: energy - proof.bound, energy };
        let mut ends = Vec::new();
        for (&Neighbour { side, .. }, mut end) in self.neighbours.iter().zip(proof.ends) {
            if plan.visit != Visit::Lift {
                end.is_open = plan.openings[side as usize].clone();
            }
            balance.gap -= end.sent(&self.solver.units, &inside.strengths(side));
            ends.push((side, end.encode()));
        }
        let border = |(_, pixels): &(Side, Bytes)| Border {
            pixels: pixels.clone(),
            balance: balance.part(ends.len() as i64),
            progress_round: note.standing.progress_round,
            is_waiting: matches!(note.standing.flat, Flat::Waiting { .. }),
        };
        let seams = self.solver.tiling.neighbours(self.turn.tile);
        let borders = seams.map(|(side, _)| ends.iter().find(|end| end.0 == side).map(border).unwrap_or_default());
        let mut note =
            Note { ceiling: inside.ceiling(), bound: proof.bound, inside: balance, remainder, owed_remainder, ..note };
        // A tile that has no seam and nothing to gain is never visited again. Without data, its record is that of one
        // which was skipped.
        let has_work = !ends.is_empty() || energy > 0 || balance.gap > 0;
        if has_work || !self.solver.is_empty(self.rect)? {
            note.input_hash = inside.input_hash();
        }
        if has_work {
            note.border_bytes =
                self.note.border_bytes + ends.iter().map(|end| seamline_model::codec::size(&border(end))).sum::<u64>();
            note.pixel_sweeps = self.note.pixel_sweeps + solved.pixel_sweeps;
        }
        let gap = solved.gap as f32 / (energy - solved.gap).max(1) as f32;
        let advice = self.turn.advice.clone().filter(|_| plan.visit == Visit::Lift);
        self.seal(borders.collect(), note, gap, Labels::Solved(&solved.labels), advice)
    }

    /// Adds the output, with its receipt.
    fn seal(
        &self,
        borders: Vec<Border>,
        note: Note,
        gap: f32,
        labels: Labels<'_>,
        advice: Option<Bytes>,
    ) -> Result<Record, InputError> {
        let note = Note { digest: labels.digest(self.rect), ..note };
        let before = output::history(&self.turn.record.output).unwrap_or_default();
        let history = History::after(before, self.turn.round, &self.turn.directive, advice);
        let mut record = output::record(history, borders, note, gap, labels);
        // The receipt does not cover this, since an upload gives the whole grid's offset to its first tile.
        record.note.offset =
            if self.note.standing.visits == 0 { self.solver.grid.offset(self.rect)? } else { self.note.offset };
        Ok(record)
    }

    /// The tile's end of a seam.
    fn end(&self, inside: &Interior<'_, W>, labels: &[Label], side: Side, is_exact: bool) -> End {
        let strengths = inside.strengths(side);
        let (bits, lows) = match (is_exact, inside.has_pixels_in_lanes()) {
            (true, _) => (EXACT_BITS, Vec::new()),
            (false, true) => (FINE_BITS, Vec::new()),
            // The other kernel's messages list dozens of labels, most of which a neighbour will never need.
            (false, false) => (COARSE_BITS, inside.least_seam_messages(side)),
        };
        let detail = Detail { bits, lows: &lows };
        let mut end = End {
            messages: self.solver.pack(inside.seam_messages(side), &strengths, detail),
            labels: labels_along(self.rect, labels, side),
            ..End::default()
        };
        if side.is_first() {
            end.strengths = strengths;
        }
        end
    }
}
