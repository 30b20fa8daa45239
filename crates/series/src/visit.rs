//! A round in which a tile works on its pixels. It reads the model, and makes new labels and a new term of the bound.
//!
//! A tile keeps no messages, so each visit starts from the costs, its last labels and its neighbours' ends.

use bytes::Bytes;
use seamline_grid_labeling::Certificate;
use seamline_grid_labeling::trust::Trust;
use seamline_grid_labeling::wake::{Balance, Progress, Standing};
use seamline_model::algorithm::{RecordOf, Turn};
use seamline_model::report::Digest;
use seamline_model::{InputError, Label, Planes, Record, Rect, Side, TileId, codec};

use crate::output;
use crate::seam::{self, End, OpenEnd};
use crate::series::{Border, Note, Series};
use crate::tile::{Effort, Source, Tile};

/// A seam is guessed from a strip that reaches so many pixels into either tile.
pub(crate) const STRIP_DEPTH: u64 = 16;

/// The sweeps of a strip.
const STRIP_SWEEPS: u32 = 14;

/// How far a first visit follows the labels of the strips. That settles the ties which their messages leave.
const STRIP_TRUST: Trust = Trust(1);

impl Series {
    /// The strip over the seam to the right of a tile or below it, and how many of its pixels lie before the seam.
    pub(crate) fn strip(&self, tile: TileId, side: Side) -> (Rect, usize) {
        let (rect, shape) = (self.tiling().rect(tile), self.tiling().shape());
        let across = |seam: u64, end: u64| {
            let start = seam.saturating_sub(STRIP_DEPTH);
            (start, ((seam + STRIP_DEPTH).min(end) - start) as usize, (seam - start) as usize)
        };
        if side.is_upright() {
            let (left, width, before) = across(rect.right(), shape.width);
            (Rect { left, width, ..rect }, before)
        } else {
            let (top, height, before) = across(rect.bottom(), shape.height);
            (Rect { top, height, ..rect }, before)
        }
    }

    /// A guess at both ends of that seam. It is empty if the seam has no edges.
    fn guess(&self, tile: TileId, side: Side) -> Result<Bytes, InputError> {
        let (rect, before) = self.strip(tile, side);
        let source = Source::read(&self.model, rect)?;
        let mut strip = Tile::open(&source, None)?;
        strip.open_up(STRIP_SWEEPS);
        let [first, second] = strip.cut(side.opposite(), before).map(|end| end.open(&mut strip.palettes));
        if !self.model.has_unseen_edges() && first.end.strengths.iter().all(|&strength| strength == 0) {
            return Ok(Bytes::new());
        }
        Ok(codec::encode(&seam::meet_halfway(&mut strip.palettes, &first, &second).map(|end| end.encode())))
    }

    /// The other end of each of a tile's seams, in the order of its neighbours.
    fn other_ends(&self, turn: &Turn<'_, Self>) -> Result<Vec<Bytes>, InputError> {
        if turn.record.note.standing.visits > 0 {
            return Ok(turn.inbox.iter().map(|border| border.end.clone()).collect());
        }
        let seams = Vec::from_iter(self.tiling().neighbours(turn.tile));
        let mut ends = vec![Bytes::new(); seams.len()];
        // Right and below come first, since another thread may be making the guesses for the left and the top just now.
        for (i, &(side, other)) in seams.iter().enumerate().rev() {
            if !self.model.is_void(self.tiling().rect(other))? {
                let (first, towards) = if side.is_first() { (turn.tile, side) } else { (other, side.opposite()) };
                let guess = self.guesses.take(first, towards, || self.guess(first, towards))?;
                ends[i] = codec::decode::<[Bytes; 2]>(&guess)[usize::from(side.is_first())].clone();
            }
        }
        Ok(ends)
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
        self.seal(turn, turn.record.borders.clone(), note, &vec![vec![0; rect.area()]; self.model.dates.len()])
    }

    /// Adds the digest, the offset and the output.
    fn seal(
        &self,
        turn: &Turn<'_, Self>,
        borders: Vec<Border>,
        mut note: Note,
        labels: &[Vec<Label>],
    ) -> Result<RecordOf<Self>, InputError> {
        let rect = self.tiling().rect(turn.tile);
        let digests = labels.iter().enumerate().map(|(date, labels)| output::digest_of(rect, date, labels));
        note.digest = digests.fold(Digest::default(), Digest::merge);
        note.offset = match turn.record.note.standing.visits {
            0 => self.model.dates.iter().map(|grid| grid.offset(rect)).sum::<Result<_, _>>()?,
            _ => turn.record.note.offset,
        };
        let gap = note.inside.gap as f32 / (note.inside.energy - note.inside.gap).max(1) as f32;
        Ok(Record { borders, note, output: output::encode(labels, gap) })
    }

    fn effort_of(&self, turn: &Turn<'_, Self>) -> Effort {
        let tolerance = turn.directive.tolerance(self.policy.config.tolerance);
        match turn.record.note.standing.visits {
            0 => Effort { aim: 0.6 * tolerance, opening_sweeps: 4, sweeps: 80 },
            _ => Effort { aim: 0.4 * tolerance, opening_sweeps: 8, sweeps: 200 },
        }
    }

    /// It writes its multipliers into the `certificates`, if there are any.
    pub(crate) fn visit(
        &self,
        turn: &Turn<'_, Self>,
        certificates: Option<&mut [Certificate]>,
    ) -> Result<RecordOf<Self>, InputError> {
        let (model, rect, before) = (&self.model, self.tiling().rect(turn.tile), &turn.record.note);
        let is_first = before.standing.visits == 0;
        if is_first && model.is_void(rect)? {
            return self.skip(turn, rect);
        }
        let others = self.other_ends(turn)?;
        let source = Source::read(model, rect)?;
        let input_hash = source.hash();
        if !is_first && input_hash != before.input_hash {
            return Err(InputError::changed_near(&*model.dates[0], rect));
        }
        let last_labels = |date| output::decode_labels(&turn.record.output, rect, date).expect("an output of this job");
        let start = (!is_first).then(|| Vec::from_iter((0..model.dates.len()).map(last_labels)));
        let mut tile = Tile::open(&source, start.as_deref())?;
        let mut beyond: [_; 4] = Default::default();
        for ((side, _), end) in self.tiling().neighbours(turn.tile).zip(&others) {
            let trust = if is_first { STRIP_TRUST } else { self.schedule.trust(turn.round, side) };
            beyond[side as usize] = End::decode(end, &mut tile.palettes).map(|end| (end, trust));
        }
        tile.join(beyond);
        tile.solve(self.effort_of(turn));
        let ends =
            Vec::from_iter(tile.leave_seams().into_iter().map(|(side, end)| (side, end.open(&mut tile.palettes))));
        let (bound, labels) = (model.unit.sum_of_words(tile.look().bound), tile.labels());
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
        self.seal(turn, borders, note, &labels)
    }
}
