//! A round of one tile: take the multipliers, solve, and leave a record with new messages for the seams.

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::report::Digest;
use seamline_model::{Grid, InputError, Isa, Label, Needs, Record, Rect, Side, Step, TileId, Tiling, Turn};
use serde::{Deserialize, Serialize};

use crate::certificate::Certificate;
use crate::controller::{Directive, PartialSums, TileGap};
use crate::flats::Flats;
use crate::limits::Limits;
use crate::pyramid::{CELLS, Pyramid, Resolution, Scale, places};
use crate::schedule::{Effort, Schedule, knob, share, solve};
use crate::seam::{Border, CoarseBorder, End, Seam, Share, Trust, extrapolate, Unpacked};
use crate::seam_messages::{COARSE_BITS, Detail, EXACT_BITS, GUESS_BITS, SeamMessages};
use crate::simd::{LANES, Lanes, Word};
use crate::subproblem::{Beyond, Flows, Loader, Subproblem};
use crate::units::Units;
use crate::wake::{Action, Balance, Progress, Situation, Standing};
use crate::{LabelConfig, codec, decode_labels, opening, output};

/// [`TileSolver`] without its choice of word.
pub(crate) trait Solver: Send + Sync {
    fn shift(&self) -> u32;
    fn needs(&self) -> Needs;
    /// A tile that visits its pixels also writes its multipliers into `certificate`.
    fn advance(&self, turn: Turn<'_>, certificate: Option<&mut Certificate>) -> Result<Option<Step>, InputError>;
    fn tally(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> PartialSums;
}

/// A record's note. Energies are in the job's units, and are those of the last visit to the pixels.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Note {
    standing: Standing,
    input_hash: u64,
    ceiling: i64,
    bound: i64,
    /// Inside the tile, without its seams.
    inside: Balance,
    border_bytes: u64,
    pixel_sweeps: u64,
    digest: Digest,
}

/// What a tile with a flat area keeps. The messages of its pixels, if it keeps any, follow it in the state.
#[derive(Default, Serialize, Deserialize)]
struct Coarse {
    pyramid: Option<Pyramid>,
    /// The multipliers and the labels of its last round on cells.
    solution: Option<(Flows, Vec<Label>)>,
    last: [Vec<u32>; 4],
}

/// A tile's seam at the start of a round.
struct Neighbour {
    side: Side,
    own: Border,
    other: Border,
}

pub(crate) struct TileSolver<W> {
    grid: Arc<dyn Grid>,
    tiling: Tiling,
    config: LabelConfig,
    schedule: Schedule,
    units: Units<W>,
    scale: Scale,
}

impl<W: Word> Solver for TileSolver<W> {
    fn shift(&self) -> u32 {
        self.units.shift
    }

    fn needs(&self) -> Needs {
        Limits { units: &self.units, tiling: self.tiling }.needs()
    }

    fn advance(&self, turn: Turn<'_>, certificate: Option<&mut Certificate>) -> Result<Option<Step>, InputError> {
        if turn.round == 0 {
            return self.open(turn.tile).map(Some);
        }
        let note: Note = codec::decode(&turn.record.note);
        let sums: PartialSums = codec::decode(turn.tally);
        let directive: Directive = codec::decode(turn.directive);
        let (row, column) = self.tiling.position(turn.tile);
        let situation = Situation {
            standing: note.standing,
            tolerance: directive.tighten(self.config.tolerance, false),
            wake_above: directive.tighten(self.config.tolerance, sums.is_lifted_area),
            own: sums.own,
            shared: sums.shared,
            heard: sums.heard,
            is_its_turn: (row + column + u64::from(turn.round)) % 2 == 0 || self.tiling.tiles() == 1,
        };
        let began = std::time::Instant::now();
        let action = situation.action(&self.schedule);
        let kind = match action { Action::Sleep => return Ok(None), Action::Wait => "wait".to_string(), Action::Cells { countdown } => format!("cells{}", CELLS[self.schedule.level(countdown)]), Action::Pixels { .. } => format!("{}{}", if note.standing.countdown.is_some() { "lift" } else { "visit" }, if note.standing.has_pyramid { "F" } else { "" }) };
        let step = match action {
            Action::Sleep => Ok(None),
            Action::Wait => {
                let state = Bytes::copy_from_slice(turn.state);
                Ok(Some(Step { record: turn.record.clone(), state, ..Step::default() }))
            }
            Action::Cells { countdown } => self.solve_cells(turn, note, situation, countdown).map(Some),
            Action::Pixels { progress } => self.solve_pixels(turn, note, situation, progress, certificate).map(Some),
        };
        if knob("TRACE", 0.0) > 0.0 && let Ok(Some(step)) = &step {
            let after: Note = codec::decode(&step.record.note);
            eprintln!("T {} {kind} {row} {column} {} {} {} {} {} {} {} {}", turn.round, began.elapsed().as_micros(), step.state.len(), step.record.borders.iter().map(|b| b.len()).sum::<usize>(), after.standing.has_pyramid as u8, sums.own.gap >> self.units.shift, after.inside.gap >> self.units.shift, after.inside.energy >> self.units.shift, (after.pixel_sweeps - note.pixel_sweeps) / 65536);
        }
        step
    }

    fn tally(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> PartialSums {
        let note: Note = codec::decode(&record.note);
        if note.standing.visits == 0 {
            return PartialSums::default();
        }
        let mut energy = note.inside.energy;
        let mut bound = note.bound;
        let mut seams = Balance::default();
        let mut neighbours = Balance::default();
        let mut heard = None;
        let mut is_lifted_area = note.standing.was_lifted;
        for Neighbour { side, own, other } in self.neighbours(tile, record, inbox) {
            let sums = Seam::new(&self.units, side, &End::decode(&own.pixels), &End::decode(&other.pixels)).sums();
            if side.is_first() {
                energy += sums.energy;
                bound += sums.bound;
            }
            seams = seams + Balance { gap: sums.local_gap, energy: sums.energy };
            neighbours = neighbours + other.balance;
            is_lifted_area |= other.was_lifted;
            heard = heard.max(other.coarse.map(|coarse| coarse.countdown));
        }
        let own = note.inside + seams.part(2);
        if knob("TRACE", 0.0) > 0.0 && note.standing.countdown.is_none() { let (r, c) = self.tiling.position(tile); eprintln!("Y {r} {c} {} {} {}", note.standing.was_lifted as u8, note.inside.gap >> self.units.shift, seams.gap >> self.units.shift); }
        let shared = if inbox.is_empty() { own } else { (note.inside + neighbours + seams).part(2) };
        let situation =
            Situation { standing: note.standing, tolerance: self.config.tolerance, wake_above: 0.0, own, shared, heard, is_its_turn: true };
        PartialSums {
            ceiling: note.ceiling.into(),
            energy: energy.into(),
            bound: bound.into(),
            retired_gap: if situation.has_retired(&self.schedule) { own.gap.into() } else { 0 },
            attempts_owed: situation.is_owed_attempt().into(),
            steps: u64::from(note.standing.visits) + u64::from(note.standing.coarse_rounds),
            worst: TileGap { tile, local_gap: own.gap, bound: own.energy - own.gap },
            border_bytes: note.border_bytes,
            pixel_sweeps: note.pixel_sweeps,
            digest: note.digest,
            own,
            shared,
            heard,
            is_lifted_area,
        }
    }
}

impl<W: Word> TileSolver<W> {
    pub fn new(grid: Arc<dyn Grid>, tiling: Tiling, config: LabelConfig, isa: Isa) -> Self {
        let (units, scale) = (Units::new(&*grid, isa), Scale::new(&*grid, isa));
        TileSolver { grid, tiling, config, schedule: Schedule::new(&config), units, scale }
    }

    fn neighbours(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Vec<Neighbour> {
        let sides = self.tiling.neighbours(tile).zip(record.borders.iter().zip(inbox));
        let neighbour = |((side, _), (own, other)): (_, (&Bytes, &Bytes))| Neighbour {
            side,
            own: codec::decode(own),
            other: codec::decode(other),
        };
        sides.map(neighbour).collect()
    }

    /// Round 0.
    fn open(&self, tile: TileId) -> Result<Step, InputError> {
        let mut borders = Vec::new();
        for (side, _) in self.tiling.neighbours(tile) {
            if !side.is_first() {
                borders.push(Bytes::new());
                continue;
            }
            let (mut end, [highs, lows]) = opening::guess(&*self.grid, &self.units, self.tiling.rect(tile), side)?;
            let bits = knob("GUESS_BITS", GUESS_BITS.into()) as u32;
            end.messages = self.pack(&self.units, highs, &end.strengths, Detail { bits, lows: &lows });
            borders.push(codec::encode(&Border { pixels: end.encode(), ..Border::default() }));
        }
        let note = codec::encode(&Note { border_bytes: length(&borders), ..Note::default() });
        Ok(Step { record: Record { borders, note, output: Bytes::new() }, ..Step::default() })
    }

    fn pack<V: Word>(
        &self,
        units: &Units<V>,
        mut messages: Vec<Lanes<V>>,
        strengths: &[u32],
        detail: Detail<'_, V>,
    ) -> SeamMessages {
        if !self.config.multipliers {
            messages.fill([V::ZERO; LANES]);
        }
        SeamMessages::new(units, &messages, strengths, detail)
    }

    /// A round on one level of the pyramid. It reads nothing of the model, and leaves labels and bound as they are.
    fn solve_cells(
        &self,
        turn: Turn<'_>,
        mut note: Note,
        situation: Situation,
        mut countdown: u32,
    ) -> Result<Step, InputError> {
        let (schedule, units, rect) = (&self.schedule, &self.scale.units, self.tiling.rect(turn.tile));
        let (mut coarse, _) = codec::decode_front::<Coarse>(turn.state);
        let index = schedule.level(countdown);
        let resolution = self.scale.resolution(CELLS[index]);
        let level = coarse.pyramid.as_ref().expect("it has one").level(resolution.cell, &self.scale);
        let cells = level.shape().rect();
        let neighbours = self.neighbours(turn.tile, turn.record, turn.inbox);

        let mut beyond: [Option<Beyond<u32>>; 4] = Default::default();
        let mut gap = 0;
        for neighbour in &neighbours {
            let Neighbour { side, own, other } = neighbour;
            let strengths = level.seam_strengths(*side, units);
            let end = |border| self.end_at(neighbour, border, rect, resolution, units, &strengths);
            // A neighbour that stays on its pixels takes nothing, so this tile has no message of its own to give.
            let own = if other.coarse.is_some() { end(own) } else { Unpacked::default() };
            let seam = Seam { units, side: *side, own, other: end(other), strengths, hints: Vec::new() };
            if other.coarse.is_some() && index == 0 {
                gap += seam.sums().local_gap;
            }
            let strengths = seam.strengths.clone();
            let momentum = knob(["M16", "M8", "M4"][index], [0.85, 0.7, 0.5][index]);
            let share = if momentum > 0.0 { Share::Half } else if situation.is_its_turn { Share::All } else { Share::Nothing };
            let is_free = countdown + knob("FREE", 4.0) as u32 >= schedule.attempt_rounds();
            let trust = if is_free { Trust(if side.is_first() { 0 } else { knob("BEHIND", 8.0) as u32 }) } else { schedule.level_trust[index] };
            let mut outside = seam.update(share, trust);
            if other.coarse.is_none() && knob("SHORE", 0.0) > 0.0 {
                let n = units.vectors();
                for (edge, (multiplier, &label)) in outside.multipliers.chunks_exact_mut(n).zip(&outside.labels).enumerate() {
                    units.penalty.charges(crate::subproblem::way_out(side.opposite()), strengths[edge], label, multiplier);
                }
                outside.steering.clone_from(&outside.multipliers);
            }
            let last = &mut coarse.last[*side as usize];
            if last.len() != outside.multipliers.len() * LANES || other.coarse.is_none() {
                last.clear();
            }
            if momentum > 0.0 { extrapolate(units, &strengths, &mut outside.multipliers, last, momentum); }
            beyond[*side as usize] = Some(outside);
        }

        // A solution on smaller cells is of no use on larger ones.
        let last = coarse.solution.take().filter(|(flows, _)| flows.resolution.cell >= resolution.cell);
        let labels = last.as_ref().map(|(flows, labels)| enlarge(labels, rect, flows.resolution.cell, resolution.cell));
        let mut loader = Loader::new(&level, units, cells, &beyond);
        loader.counts_ties = knob("CTIES", 7.0) as u32 >> index & 1 == 1;
        let mut subproblem = loader.load(&[], labels.as_deref())?;
        if let Some((flows, _)) = &last {
            subproblem.lift(flows, resolution, (rect.height, rect.width), |_| true);
        }
        let sweeps = schedule.level_sweeps[index];
        let effort = Effort { aim: knob("CAIM", 0.0), opening_sweeps: sweeps / knob("CDIV", 2.0) as u32, sweeps, expands: knob("CEXPAND", 7.0) as u32 >> index & 1 == 1 && situation.is_its_turn };
        let solved = match labels {
            Some(labels) if !situation.is_its_turn && knob("CTURNS", 1.0) > 0.0 => {
                (1..sweeps).for_each(|_| subproblem.sweep(crate::subproblem::Seams::Closed));
                subproblem.sweep(crate::subproblem::Seams::Open);
                let mut local_gap = crate::subproblem::LocalGaps::new(subproblem.blocks.len());
                subproblem.measure(&labels, &mut local_gap);
                crate::schedule::Solved { labels, local_gap, pixel_sweeps: 0, has_met_aim: false }
            }
            labels => solve(&mut subproblem, &mut loader, labels.unwrap_or_default(), effort)?,
        };
        let flows = subproblem.sweep_to_flows(resolution);

        // The coarsest level goes on while its gap is closing, however far the news has to travel.
        let standing = &mut note.standing;
        if index == 0 {
            gap += solved.local_gap.total();
            standing.progress = standing.progress.observe(gap, schedule.coarse_progress);
            let units_gap = gap as f64 / resolution.unit * f64::from(1 << self.units.shift);
            let matters = units_gap as i64 > share(knob("MATTERS", 1.0) * situation.tolerance, situation.own.energy) + share(knob("MEDGE", 0.5), self.units.cap_max.into());
            if knob("TRACE", 0.0) > 1.0 { eprintln!("C {} {:?} {}", turn.round, self.tiling.position(turn.tile), units_gap as i64 >> self.units.shift); }
            if matters && standing.progress.idle <= knob("CIDLE", 0.0) as u32 && standing.coarse_rounds < schedule.coarse_rounds_max {
                countdown = schedule.attempt_rounds();
            }
        }
        if let Ok(dir) = std::env::var("DUMP") { let (r, c) = self.tiling.position(turn.tile); std::fs::write(format!("{dir}/{}-{r}-{c}", turn.round), enlarge(&solved.labels, rect, resolution.cell, 4)).unwrap(); }
        standing.countdown = Some(countdown);
        standing.coarse_rounds += 1;

        let mut borders = Vec::new();
        for Neighbour { side, own, other } in neighbours {
            let cells = other.coarse.is_some().then(|| {
                let strengths = level.seam_strengths(side, units);
                let detail = Detail { bits: knob("CBITS", 32.0) as u32, lows: &[] };
                let messages = self.pack(units, subproblem.seam_messages(side), &strengths, detail);
                let labels = labels_along(&subproblem, &solved.labels, side);
                (resolution.cell, End { strengths, messages, labels, ..End::default() }.encode())
            });
            note.border_bytes += cells.as_ref().map_or(0, |(_, end)| end.len() as u64);
            let coarse = CoarseBorder { countdown: if own.is_flat { countdown } else { 0 }, cells };
            borders.push(codec::encode(&Border { coarse: Some(coarse), ..own }));
        }
        note.pixel_sweeps += solved.pixel_sweeps;
        let record = output::renew(turn.round, borders, codec::encode(&note), &turn.record.output);
        drop(subproblem);
        coarse.solution = Some((flows, solved.labels));
        Ok(Step { record, state: codec::encode(&coarse), ..Step::default() })
    }

    /// One end of a seam at some resolution, from the one at which its tile last worked.
    fn end_at<V: Word>(
        &self,
        neighbour: &Neighbour,
        border: &Border,
        rect: Rect,
        resolution: Resolution,
        units: &Units<V>,
        strengths: &[u32],
    ) -> Unpacked<V> {
        let pixels = if neighbour.side.is_upright() { rect.height } else { rect.width };
        if let Some((cell, end)) = border.coarse.as_ref().and_then(|coarse| coarse.cells.as_ref()) {
            let (end, from) = (End::decode(end), self.scale.resolution(*cell));
            return end.unpack(&self.scale.units, &end.strengths).resample([from, resolution], pixels, units, strengths);
        }
        let first = if neighbour.side.is_first() { &neighbour.own } else { &neighbour.other };
        let end = End::decode(&border.pixels).unpack(&self.units, &End::decode(&first.pixels).strengths);
        end.resample([Resolution::of_pixels(&self.units), resolution], pixels, units, strengths)
    }

    /// A seam's multipliers for a visit. In a flat area, what the neighbour has found on cells is the better guide.
    fn multipliers(&self, neighbour: &Neighbour, rect: Rect, takes: bool, trust: Trust) -> Beyond<W> {
        let [own, other] = [&neighbour.own, &neighbour.other].map(|border| End::decode(&border.pixels));
        let mut seam = Seam::new(&self.units, neighbour.side, &own, &other);
        if neighbour.other.coarse.as_ref().is_some_and(|coarse| coarse.cells.is_some()) {
            let (n, resolution) = (self.units.vectors(), Resolution::of_pixels(&self.units));
            let lifted = self.end_at(neighbour, &neighbour.other, rect, resolution, &self.units, &seam.strengths);
            let is_flat = |edge: &usize| knob("ALL_SEAM", 0.0) > 0.0 || [&own, &other].iter().any(|end| end.is_flat.get(*edge) == Some(&true));
            for edge in (0..seam.strengths.len()).filter(is_flat) {
                seam.other.messages[edge * n..][..n].copy_from_slice(&lifted.messages[edge * n..][..n]);
                seam.other.labels[edge] = lifted.labels[edge];
            }
        }
        seam.update(if takes { Share::All } else { Share::Nothing }, trust)
    }

    /// A visit to the pixels, which makes new labels and a new term of the bound.
    fn solve_pixels(
        &self,
        turn: Turn<'_>,
        before: Note,
        situation: Situation,
        progress: Progress,
        certificate: Option<&mut Certificate>,
    ) -> Result<Step, InputError> {
        let (schedule, rect) = (&self.schedule, self.tiling.rect(turn.tile));
        let (is_first, is_lift) = (before.standing.visits == 0, before.standing.countdown.is_some());
        let (mut coarse, kept) = codec::decode_front::<Coarse>(turn.state);
        let neighbours = self.neighbours(turn.tile, turn.record, turn.inbox);
        let trust = Trust(match is_lift {
            true => knob("TLIFT", 4.0) as u32,
            false => (knob("T0", 2.0) as u32 + knob("TSTEP", 3.0) as u32 * progress.idle).min(Trust::FULL),
        });
        let mut beyond: [Option<Beyond<W>>; 4] = Default::default();
        for neighbour in &neighbours {
            let round = turn.round;
            let trust = match knob("STEER", 8.0) as u32 {
                _ if is_lift => trust,
                0 => trust,
                mode => {
                    let (phase, descends) = if mode == 1 { let phase = round.isqrt().max(2); (phase, (phase + 1).pow(2) - round <= phase.min(4)) } else { (round / mode, round % mode >= mode - knob("DESC", 2.0) as u32) };
                    let follows = !descends && progress.idle < schedule.patience && neighbour.side.is_first() == (phase % 2 == 0);
                    Trust(if follows { knob("T0", 0.0) as u32 } else { Trust::FULL })
                }
            };
            beyond[neighbour.side as usize] = Some(self.multipliers(neighbour, rect, situation.is_its_turn, trust));
        }

        let mut labels = decode_labels(&turn.record.output, rect);
        if let (true, Some(labels), Some(pyramid), Some((flows, cells))) = (is_lift, &mut labels, &coarse.pyramid, &coarse.solution) {
            let lifted = enlarge(cells, rect, flows.resolution.cell, 1);
            for (y, x) in places(rect.height, rect.width).filter(|&pixel| pyramid.flats.covers(pixel)) {
                labels[y * rect.width + x] = lifted[y * rect.width + x];
            }
        }
        let mut loader = Loader::new(&*self.grid, &self.units, rect, &beyond);
        loader.counts_ties = coarse.pyramid.is_some() && knob("TIES", 1.0) > 0.0;
        if is_first && knob("TIES1", 0.0) > 0.0 {
            loader.counts_ties = neighbours.iter().any(|n| End::decode(if n.side.is_first() { &n.own.pixels } else { &n.other.pixels }).hints.contains(&None));
        }
        let mut subproblem = loader.load(kept, labels.as_deref())?;
        if !is_first && subproblem.input_hash() != before.input_hash {
            return Err(InputError::changed_near(&*self.grid, rect));
        }
        let mut flats = coarse.pyramid.as_ref().map_or_else(|| Flats::find(&subproblem), |pyramid| pyramid.flats.clone());
        let mut flat_edges = 0;
        for Neighbour { side, own, other } in neighbours.iter().filter(|_| is_first) {
            let hints = End::decode(if side.is_first() { &own.pixels } else { &other.pixels }).hints;
            for (pixel, _) in subproblem.along(*side).zip(hints).filter(|(_, hint)| hint.is_none()) {
                flats.include(pixel);
                flat_edges += 1;
            }
        }
        if let Some((flows, _)) = &coarse.solution {
            let resolution = Resolution::of_pixels(&self.units);
            let finer;
            let flows = if knob("S2", 16.0) > 0.0 {
                let (units, half) = (&self.scale.units, self.scale.resolution(2));
                let pyramid = Pyramid::new(&subproblem, flats.clone(), &[2], &self.scale);
                let level = pyramid.level(2, &self.scale);
                let outside = Side::ALL.map(|side| beyond[side as usize].as_ref().map(|beyond| {
                    let end = Unpacked { messages: beyond.multipliers.clone(), floor: 0, labels: beyond.labels.clone() };
                    let end = end.resample([resolution, half], beyond.labels.len(), units, &level.seam_strengths(side, units));
                    Beyond { steering: end.messages.clone(), multipliers: end.messages, labels: end.labels }
                }));
                let mut loader = Loader::new(&level, units, level.shape().rect(), &outside);
                loader.counts_ties = true;
                let mut cells = loader.load(&[], None)?;
                cells.lift(flows, half, (rect.height, rect.width), |_| true);
                (1..knob("S2", 16.0) as u32).for_each(|_| cells.sweep(crate::subproblem::Seams::Closed));
                finer = cells.sweep_to_flows(half);
                &finer
            } else { flows };
            subproblem.lift(flows, resolution, (rect.height, rect.width), |block| flats.is_near[block] || knob("ALL_LIFT", 0.0) > 0.0);
        }

        let is_wide = flats.largest >= flats.band.clamp(4, schedule.wide_blocks);
        let aim = situation.tolerance * if is_first { schedule.first_aim } else { schedule.aim };
        let effort = if is_first {
            Effort { aim, opening_sweeps: 2, sweeps: if is_wide { 2 } else { schedule.first_sweeps }, expands: false }
        } else if is_lift {
            Effort { aim, opening_sweeps: knob("LIFT_OPEN", 6.0) as u32, sweeps: schedule.lift_sweeps, expands: knob("LIFT_EXPAND", 1.0) > 0.0 }
        } else {
            let sweeps = (schedule.sweeps * before.standing.visits).min(schedule.sweeps_max);
            Effort { aim, opening_sweeps: knob("OPEN", 4.0) as u32, sweeps, expands: progress.idle >= knob("EXPAND_IDLE", 1.0) as u32 }
        };
        let solved = solve(&mut subproblem, &mut loader, labels.unwrap_or_default(), effort)?;
        if let Some(certificate) = certificate {
            certificate.take_in(&subproblem);
        }

        let starts_attempt = is_first && is_wide && !solved.has_met_aim;
        let is_near = solved.local_gap.total() <= share(knob("NEAR", 2.0) * situation.tolerance, solved.local_gap.energy());
        let mut inside = Balance { gap: solved.local_gap.energy() - subproblem.bound(), energy: solved.local_gap.energy() };
        let mut ends = Vec::new();
        for Neighbour { side, .. } in &neighbours {
            let strengths = subproblem.strengths(subproblem.along(*side), *side);
            let mut is_flat: Vec<bool> = subproblem.along(*side).map(|pixel| flats.covers(pixel)).collect();
            if !is_flat.contains(&true) {
                is_flat.clear();
            }
            // Most tiles never wake again, so only one that has shown itself hard pays for exact messages.
            let (bits, lows) = match starts_attempt || (is_first && is_near && is_flat.is_empty()) {
                true => (knob("COARSE_BITS", COARSE_BITS.into()) as u32, subproblem.least_seam_messages(*side)),
                false => (EXACT_BITS, Vec::new()),
            };
            let messages = self.pack(&self.units, subproblem.seam_messages(*side), &strengths, Detail { bits, lows: &lows });
            let labels = labels_along(&subproblem, &solved.labels, *side);
            let mut end = End { messages, labels, is_flat, ..End::default() };
            inside.gap -= end.unpack(&self.units, &strengths).sent();
            if side.is_first() {
                end.strengths = strengths;
            }
            ends.push(end);
        }
        let border = |end: &End| {
            let is_flat = !end.is_flat.is_empty();
            let countdown = if is_flat { schedule.attempt_rounds() } else { 0 };
            let coarse = starts_attempt.then_some(CoarseBorder { countdown, cells: None });
            codec::encode(&Border { pixels: end.encode(), is_flat, was_lifted: before.standing.was_lifted || is_lift, balance: inside.part(ends.len() as i64), coarse })
        };
        let borders: Vec<Bytes> = ends.iter().map(border).collect();

        let keeps = if is_first { !solved.has_met_aim && !starts_attempt && !(is_near && knob("KEEP_NEAR", 1.0) == 0.0) } else { !is_lift || knob("KEEP_LIFT", 0.0) > 0.0 };
        let mut kept = Vec::new();
        if keeps {
            kept = subproblem.keep(&solved.labels, &flats.is_near, &solved.local_gap, crate::limits::kept_bytes(rect.area()));
            coarse.solution = None;
        }
        if is_first && (is_wide || flat_edges >= knob("FLAT_EDGES", 32.0) as usize) {
            coarse.pyramid = Some(Pyramid::new(&subproblem, flats, &CELLS, &self.scale));
        }
        let standing = Standing {
            visits: before.standing.visits + 1,
            progress,
            was_lifted: before.standing.was_lifted || is_lift,
            has_pyramid: coarse.pyramid.is_some(),
            is_untried: if is_first { is_wide } else { before.standing.is_untried && !is_lift },
            countdown: starts_attempt.then(|| schedule.attempt_rounds()),
            coarse_rounds: before.standing.coarse_rounds,
        };
        let note = Note {
            standing,
            input_hash: subproblem.input_hash(),
            ceiling: subproblem.ceiling(),
            bound: subproblem.bound(),
            inside,
            border_bytes: before.border_bytes + length(&borders),
            pixel_sweeps: before.pixel_sweeps + solved.pixel_sweeps,
            digest: Digest::of(&codec::encode(&rect), &solved.labels),
        };
        let state = match coarse.pyramid.is_none() && kept.is_empty() {
            true => Bytes::new(),
            false => [&codec::encode(&coarse)[..], &kept].concat().into(),
        };
        let gap = solved.local_gap.total() as f32 / (inside.energy - solved.local_gap.total()).max(1) as f32;
        let record = output::record(turn.round, borders, codec::encode(&note), gap, &solved.labels);
        Ok(Step { record, state, ..Step::default() })
    }
}

/// The labels of a tile's cells of one size, from those of its cells of a size as large or larger.
fn enlarge(labels: &[Label], tile: Rect, from: usize, to: usize) -> Vec<Label> {
    let (ratio, columns) = (from / to, tile.width.div_ceil(from));
    let cells = places(tile.height.div_ceil(to), tile.width.div_ceil(to));
    cells.map(|(y, x)| labels[y / ratio * columns + x / ratio]).collect()
}

fn labels_along<V: Word>(subproblem: &Subproblem<'_, V>, labels: &[Label], side: Side) -> Vec<Label> {
    subproblem.along(side).map(|(y, x)| labels[y * subproblem.rect.width + x]).collect()
}

fn length(borders: &[Bytes]) -> u64 {
    borders.iter().map(|border| border.len() as u64).sum()
}
