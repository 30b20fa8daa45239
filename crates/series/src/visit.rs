//! A round in which a tile works on its pixels. It reads the model, and makes new labels and a new term of the bound.
//!
//! A tile keeps no messages, so each visit starts from the costs, its last labels and its neighbours' ends.

use std::ops::Range;

use bytes::Bytes;
use seamline_grid_labeling::Certificate;
use seamline_grid_labeling::schedule::share;
use seamline_grid_labeling::trust::Trust;
use seamline_grid_labeling::wake::{Balance, Progress, Standing};
use seamline_model::algorithm::{RecordOf, Turn};
use seamline_model::report::Digest;
use seamline_model::{InputError, Label, Planes, Record, Rect, Round, Side, TileId, codec};

use crate::output::Input;
use crate::palette::Palettes;
use crate::seam::{self, End, OpenEnd};
use crate::series::{Border, Note, Series};
use crate::tile::{Effort, Source, Tile};
use crate::{masks, output};

/// In round 1, a seam is guessed from a strip that reaches so many pixels into either tile.
pub(crate) const STRIP_DEPTH: u64 = 16;

/// How far a visit follows the labels of a strip. That settles the ties which its messages leave.
const STRIP_TRUST: Trust = Trust(1);

/// The rounds in which a tile guesses a poor seam again, and the eighths of a tile that those strips reach into either side.
/// Where an area is decided by evidence that lies far from the seam, the tiles would take many turns to agree.
const DEEP_ROUNDS: [(Round, u64); 2] = [(2, 2), (7, 3)];

/// How far visits follow their neighbours' labels in those rounds and the next. Those labels are about to change.
const DEEP_TRUST: Trust = Trust(2);

/// A seam is poor if its gap is this part of what its tile is allowed.
const POOR_SEAM: f64 = 0.2;

/// A rectangle over a seam.
pub(crate) struct Strip {
    pub rect: Rect,
    /// How many of its rows or columns lie before the seam, and which of the others the seam crosses.
    before: usize,
    edges: Range<usize>,
}

impl Series {
    /// The one over the seam to the right of a tile or below it, which goes on for `margin` pixels beyond the seam's ends.
    pub(crate) fn strip(&self, tile: TileId, side: Side, depth: u64, margin: u64) -> Strip {
        let (own, all) = (self.tiling().rect(tile), self.tiling().shape().rect());
        let (deep, long) = (own.grown(depth, all), own.grown(margin, all));
        let (rect, before, skipped, length) = if side.is_upright() {
            let left = own.right().saturating_sub(depth);
            let rect = Rect { left, width: (deep.right() - left) as usize, ..long };
            (rect, own.right() - left, own.top - long.top, own.height)
        } else {
            let top = own.bottom().saturating_sub(depth);
            let rect = Rect { top, height: (deep.bottom() - top) as usize, ..long };
            (rect, own.bottom() - top, own.left - long.left, own.width)
        };
        Strip { rect, before: before as usize, edges: skipped as usize..skipped as usize + length }
    }

    /// A guess at both ends of that seam. It is empty if the seam has no edges.
    fn guess(&self, tile: TileId, side: Side, depth: u64, margin: u64) -> Result<Bytes, InputError> {
        let Strip { rect, before, edges } = self.strip(tile, side, depth, margin);
        let source = Source::read(&self.model, rect)?;
        let mut strip = Tile::open(&source, None)?;
        strip.solve(Effort { aim: 0.5 * self.policy.config.tolerance, opening_sweeps: 8, sweeps: 40 });
        let [first, second] = strip.cut(side.opposite(), before, edges).map(|end| end.open(&mut strip.palettes));
        if !self.model.has_unseen_edges() && first.end.strengths.iter().all(|&strength| strength == 0) {
            return Ok(Bytes::new());
        }
        Ok(codec::encode(&seam::meet_halfway(&mut strip.palettes, &first, &second).map(|end| end.encode())))
    }

    fn is_poor(&self, turn: &Turn<'_, Self>, side: Side, [own, other]: [&Border; 2]) -> bool {
        let allowed = share(POOR_SEAM * self.policy.config.tolerance, turn.record.note.inside.energy);
        seam::sums(&mut Palettes::new(&self.model), side, [&own.end, &other.end])
            .is_some_and(|sums| sums.local_gap > allowed)
    }

    /// The other end of one of a tile's seams, or a guess at it, and how far its labels are to be followed.
    fn other_end(
        &self,
        turn: &Turn<'_, Self>,
        seam: usize,
        (side, other): (Side, TileId),
    ) -> Result<(Bytes, Trust), InputError> {
        let (first, towards) = if side.is_first() { (turn.tile, side) } else { (other, side.opposite()) };
        let eighths_in = |round: Round| DEEP_ROUNDS.into_iter().find(|deep| deep.0 == round).map(|deep| deep.1);
        let guess = if turn.record.note.standing.visits == 0 {
            if self.model.is_void(self.tiling().rect(other))? {
                return Ok((Bytes::new(), Trust::NONE));
            }
            self.guesses.take(first, towards, || self.guess(first, towards, STRIP_DEPTH, 0))?
        } else if let Some(depth) = eighths_in(turn.round).map(|eighths| self.tiling().edge() * eighths / 8)
            && depth > STRIP_DEPTH
            && self.is_poor(turn, side, [&turn.record.borders[seam], &turn.inbox[seam]])
        {
            self.guess(first, towards, depth, self.tiling().edge() / 8)?
        } else {
            let trust = if eighths_in(turn.round).or(eighths_in(turn.round - 1)).is_some() {
                DEEP_TRUST
            } else {
                self.schedule.trust(turn.round, side)
            };
            return Ok((turn.inbox[seam].end.clone(), trust));
        };
        Ok((codec::decode::<[Bytes; 2]>(&guess)[usize::from(side.is_first())].clone(), STRIP_TRUST))
    }

    fn standing_after(&self, turn: &Turn<'_, Self>) -> Standing {
        let (round, before) = (turn.round, turn.record.note.standing);
        let situation = self.situation(before, turn.partial_sums.surroundings);
        let (progress, progress_round) = match before.visits {
            0 => (Progress::default(), round),
            _ => (situation.progress(), situation.progress_round(round)),
        };
        Standing { visits: before.visits + 1, visit_round: round, progress, progress_round, ..before }
    }

    /// The record of a tile that is known to have no data.
    fn skip(&self, turn: &Turn<'_, Self>, rect: Rect) -> Result<RecordOf<Self>, InputError> {
        let mut note = Note { standing: self.standing_after(turn), ..Note::default() };
        for grid in &self.model.dates {
            let mut hole = Planes::default();
            grid.planes(Rect { height: 1, width: 1, ..rect }, &mut hole)?;
            note.ceiling += (hole.ceiling() << grid.score_shift()) * rect.area() as i64;
        }
        self.seal(
            turn,
            turn.record.borders.clone(),
            note,
            &vec![vec![0; rect.area()]; self.model.dates.len()],
            Input::default(),
        )
    }

    /// Adds the digest, the offset and the output.
    fn seal(
        &self,
        turn: &Turn<'_, Self>,
        borders: Vec<Border>,
        mut note: Note,
        labels: &[Vec<Label>],
        input: Input,
    ) -> Result<RecordOf<Self>, InputError> {
        let rect = self.tiling().rect(turn.tile);
        let digests = labels.iter().enumerate().map(|(date, labels)| output::digest_of(rect, date, labels));
        note.digest = digests.fold(Digest::default(), Digest::merge);
        note.offset = match turn.record.note.standing.visits {
            0 => self.model.dates.iter().map(|grid| grid.offset(rect)).sum::<Result<_, _>>()?,
            _ => turn.record.note.offset,
        };
        let gap = note.inside.gap as f32 / (note.inside.energy - note.inside.gap).max(1) as f32;
        Ok(Record { borders, note, output: output::encode(labels, gap, input) })
    }

    fn effort_of(&self, turn: &Turn<'_, Self>) -> Effort {
        let tolerance = turn.directive.tolerance(self.policy.config.tolerance);
        match turn.record.note.standing.visits {
            0 => Effort { aim: 0.6 * tolerance, opening_sweeps: 4, sweeps: 60 },
            _ => Effort { aim: 0.4 * tolerance, opening_sweeps: 6, sweeps: 120 },
        }
    }

    /// It starts from the labels in its record, if there are any, and keeps those if it `is_held`. It writes its multipliers
    /// into the `certificates`, if there are any.
    pub(crate) fn visit(
        &self,
        turn: &Turn<'_, Self>,
        is_held: bool,
        certificates: Option<&mut [Certificate]>,
    ) -> Result<RecordOf<Self>, InputError> {
        let (model, rect, before) = (&self.model, self.tiling().rect(turn.tile), &turn.record.note);
        let is_first = before.standing.visits == 0;
        if is_first && model.is_void(rect)? {
            return self.skip(turn, rect);
        }
        let mut others = Side::ALL.map(|_| (Bytes::new(), Trust::NONE));
        // Right and below come first, since another thread may be making the guesses for the left and the top just now.
        for (seam, beyond) in Vec::from_iter(self.tiling().neighbours(turn.tile)).into_iter().enumerate().rev() {
            others[beyond.0 as usize] = self.other_end(turn, seam, beyond)?;
        }
        let source = Source::read(model, rect)?;
        let input_hash = source.hash();
        if !is_first && input_hash != before.input_hash {
            return Err(InputError::changed_near(&*model.dates[0], rect));
        }
        let last_labels = |date| output::decode_labels(&turn.record.output, rect, date).expect("an output of this job");
        let mut start =
            (!turn.record.output.is_empty()).then(|| Vec::from_iter((0..model.dates.len()).map(last_labels)));
        start.as_mut().filter(|_| is_first).map(|inherited| source.mend(inherited)).transpose()?;
        let mut tile = Tile::open(&source, start.as_deref())?;
        tile.is_held = is_held && start.is_some();
        let beyond = others.map(|(end, trust)| Some((End::decode(&end, &mut tile.palettes)?, trust)));
        tile.join(beyond);
        tile.solve(self.effort_of(turn));
        let mut labels = tile.labels();
        masks::avoid(&source, &mut labels)?;
        let ends = tile.leave_seams(&labels);
        let ends = Vec::from_iter(ends.into_iter().map(|(side, end)| (side, end.open(&mut tile.palettes))));
        let bound = model.unit.sum_of_words(tile.look().bound);
        certificates.into_iter().for_each(|certificates| tile.certify(&ends, certificates));

        let exact = source.energy(&labels);
        let (energy, standing) = (model.unit.sum_of_units(exact.total), self.standing_after(turn));
        let given: i64 = ends.iter().flat_map(|(_, end)| end.stubs()).map(|stub| i64::from(stub.given())).sum();
        let inside = Balance { gap: energy - model.unit.sum_of_words(given) - bound, energy };
        let border = |(_, end): &(Side, OpenEnd)| Border {
            end: end.end.encode(),
            balance: inside.part(ends.len() as i64),
            progress_round: standing.progress_round,
        };
        let on_side = |side: Side| ends.iter().find(|end| end.0 == side).map(border).unwrap_or_default();
        let borders = Vec::from_iter(self.tiling().neighbours(turn.tile).map(|(side, _)| on_side(side)));
        // What a seam's edges charge whatever their labels are is taken off the ceiling of its first tile.
        let own_stubs = ends.iter().filter(|(side, _)| side.is_first()).flat_map(|(_, end)| end.stubs());
        let floors: i64 = own_stubs.map(|stub| i64::from(stub.strength * model.table(stub.date).floor)).sum();
        let note = Note {
            standing,
            ceiling: source.ceiling() - floors,
            bound,
            inside,
            remainder: model.unit.sum_of_units(exact.remainder),
            ..Note::default()
        };
        // A tile without seams or energy is never visited again, and its record must be that of one without data.
        let note = if ends.is_empty() && energy == 0 && bound == 0 {
            note
        } else {
            let border_bytes = before.border_bytes + borders.iter().map(|border| border.end.len() as u64).sum::<u64>();
            Note { input_hash, border_bytes, pixel_sweeps: before.pixel_sweeps + tile.pixel_sweeps(), ..note }
        };
        self.seal(
            turn,
            borders,
            note,
            &labels,
            Input { fingerprint: source.fingerprint(), pin_mask: source.pin_mask() },
        )
    }
}
