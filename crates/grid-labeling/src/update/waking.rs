//! A tile's record when it wakes, what each of its visits adds to that, and its part of a round's sums.

use bytes::Bytes;
use seamline_model::algorithm::{Algorithm, RecordOf};
use seamline_model::report::Digest;
use seamline_model::{InputError, Planes, Record, Side, TileId};
use serde::{Deserialize, Serialize};

use super::parent::{Inheritance, Reach, damaged};
use super::policy::UpdateSums;
use super::{Border, Dormant, Phase, Updating};
use crate::decode_labels;
use crate::directive::Directive;
use crate::labeling::tile::{self, Survey};
use crate::output::{self, History, digest_with_holes};
use crate::proof::{PinMask, SeamProof, Terms};
use crate::schedule::share;
use crate::seam::End;
use crate::wake::Balance;

/// A tile in debt calls across a held seam that has more than this part of the gap which the tile is allowed. From its
/// third visit on it is the second.
const CALLING_SHARES: [f64; 2] = [0.25, 0.05];

/// A tile halves its tolerance after each of these numbers of visits.
const HALVING_VISITS: [u32; 2] = [1, 3];

/// What a tile that has woken keeps of its parent.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Awake {
    /// Whether its input is not the parent's.
    has_changed: bool,
    /// With how much reach left a change has come to it, if one has.
    change: Option<Reach>,
    pub has_visited: bool,
    visits: u32,
    reach: Reach,
    /// The gap that it has had in the parent, if it has only woken to help. That is not the update's to close.
    inherited_gap: Option<i64>,
    terms: Terms,
    digest: Digest,
    /// The gap that each seam has had in the parent.
    seam_gaps: [i64; 4],
    /// The terms of each seam, and while the tile beyond is dormant, its end.
    seams: [Option<(Terms, Bytes)>; 4],
    /// Its pixels whose labels are not the parent's.
    relabeled: u64,
}

impl Awake {
    /// How often it halves its tolerance. The job goes on only while the woken tiles miss theirs, and then all must help.
    pub fn halvings(&self) -> usize {
        HALVING_VISITS.iter().filter(|&&visits| self.visits >= visits).count()
    }

    /// Notes the changes that have reached it, and gives the terms of its labels if none has.
    pub fn untouched_terms(&mut self, inbox: &[Border]) -> Option<Terms> {
        self.change = inbox.iter().filter_map(|border| border.change).chain(self.change).max();
        self.change.is_none().then_some(self.terms)
    }

    pub fn held_end(&self, side: Side) -> Bytes {
        self.seams[side as usize].as_ref().map(|(_, end)| end.clone()).unwrap_or_default()
    }
}

/// The first and the second end of the seam on one side.
fn in_order<'a>(side: Side, own: &'a [u8], other: &'a [u8]) -> [&'a [u8]; 2] {
    if side.is_first() { [own, other] } else { [other, own] }
}

impl Updating {
    fn inheritance(&self, tile: TileId) -> Result<Inheritance, InputError> {
        self.parent.inheritance(tile)?.ok_or_else(damaged)
    }

    fn in_units(&self, gap: f32) -> i64 {
        (gap * (1 << self.labeling.solver.shift()) as f32) as i64
    }

    /// The gap that a tile may have beyond its share before it calls. A flat area would otherwise wake all of its like.
    fn leeway(&self, awake: &Awake, note: &tile::Note, tolerance: f64) -> i64 {
        awake.inherited_gap.unwrap_or(0) + share(tolerance, self.labeling.solver.lent_energy(note))
    }

    fn blank_record(&self, tile: TileId) -> RecordOf<Self> {
        Record { borders: vec![Border::default(); self.neighbours(tile).len()], ..Record::default() }
    }

    /// The record with which the job starts again. A tile that has woken, or is flat, starts as if it had changed.
    pub(super) fn restart(&self, tile: TileId, phase: Phase, wakes_all: bool) -> Result<RecordOf<Self>, InputError> {
        let (mut record, tiling) = (self.blank_record(tile), self.labeling.tiling());
        let around = tiling.rect(tile).grown(self.margin, tiling.shape().rect());
        let wakes = |old: &Inheritance| {
            matches!(phase, Phase::Awake(_))
                || ((wakes_all || old.proof.is_flat) && tiling.covering(around).all(|other| self.parent.is_heir(other)))
        };
        match self.parent.inheritance(tile)?.filter(wakes) {
            Some(old) => self.restore(tile, &mut record, old, self.labeling.solver.survey(tile)?, None)?,
            None => record.note.phase = phase.clone(),
        }
        if let Phase::Awake(awake) = &mut record.note.phase {
            (awake.has_changed, awake.change) = match phase {
                Phase::Awake(before) => (before.has_changed, before.change),
                Phase::Dormant(_) => (false, None),
            };
            awake.reach = Reach::NONE;
        }
        Ok(record)
    }

    /// The record of round 0.
    pub(super) fn examine(&self, tile: TileId) -> Result<RecordOf<Self>, InputError> {
        let mut record = self.blank_record(tile);
        let Some(old) = self.parent.inheritance(tile)? else { return Ok(record) };
        let Inheritance { cause, proof, .. } = &old;
        let dormant = Dormant { gap: proof.total(tile).worst.0, is_in_debt: cause.is_in_debt };
        if self.parent.is_read_first(tile) {
            let survey = self.labeling.solver.survey(tile)?;
            let is_same = match u64::from_le_bytes(proof.input_hash) {
                0 => proof.pixels == 0 && survey.is_empty,
                hash => hash == survey.input_hash,
            };
            // A pin may leave the numbers as they were.
            let is_same = is_same
                && survey.ceiling == proof.terms.ceiling
                && proof.pinned == PinMask::of(&*self.labeling.grid, self.labeling.tiling().rect(tile))?;
            if (cause.is_suspect && !is_same) || (cause.is_outdated && proof.pixels > 0) {
                self.restore(tile, &mut record, old, survey, None)?;
                return Ok(record);
            }
        }
        record.note.phase = Phase::Dormant(dormant);
        Ok(record)
    }

    /// Gives a dormant tile the record that its last visit in the parent has left, as far as the proof tells that.
    pub(super) fn wake(&self, tile: TileId, record: &mut RecordOf<Self>, reach: Reach) -> Result<(), InputError> {
        let (old, survey) = (self.inheritance(tile)?, self.labeling.solver.survey(tile)?);
        let hashes = [u64::from_le_bytes(old.proof.input_hash), survey.input_hash];
        if hashes[0] != hashes[1] && !hashes.contains(&0) {
            let seamline_model::Rect { top, left, .. } = self.labeling.tiling().rect(tile);
            return Err(InputError::Invalid(format!(
                "the input has changed near row {top}, column {left}, but no file's size or time shows that, \
                 or --changed leaves it out; name that place too, or without --changed touch the files that were \
                 edited, or leave out --update"
            )));
        }
        self.restore(tile, record, old, survey, Some(reach))
    }

    /// Without a `call` the tile's input has changed, and it keeps nothing but its labels to start from.
    fn restore(
        &self,
        tile: TileId,
        record: &mut RecordOf<Self>,
        old: Inheritance,
        survey: Survey,
        call: Option<Reach>,
    ) -> Result<(), InputError> {
        let (solver, tiling) = (&self.labeling.solver, self.labeling.tiling());
        let (rect, labels) = (tiling.rect(tile), old.labels(tiling, tile)?);
        let mut seams = [const { None }; 4];
        for ((side, _), border) in tiling.neighbours(tile).zip(&mut record.borders) {
            border.is_awake = true;
            let Some(seam) = &old.seams[side as usize] else { continue };
            let (strengths, [own, beyond]) = (&survey.strengths[side as usize], labels.beside(rect, side));
            seams[side as usize] = Some((seam.terms, solver.restore_end(seam, side.opposite(), strengths, beyond)));
            border.labeling.seam.pixels = match call {
                Some(_) => solver.restore_end(seam, side, strengths, own),
                None if side.is_first() => End { strengths: strengths.clone(), ..End::default() }.encode(),
                None => Bytes::new(),
            };
        }
        if call.is_some() {
            record.note.labeling.pixels = solver.restore_note(&old.proof, survey);
        }
        let labels = labels.within(rect);
        record.output =
            output::record::<(), ()>(History::default(), Vec::new(), (), 0.0, output::Labels::Solved(&labels)).output;
        record.note.phase = Phase::Awake(Box::new(Awake {
            has_changed: call.is_none(),
            change: call.is_none().then_some(Reach::FULL),
            has_visited: call.is_some(),
            visits: 0,
            reach: call.unwrap_or(Reach::FULL),
            inherited_gap: call.filter(|_| !old.cause.is_in_debt).map(|_| {
                self.in_units(old.seams.iter().flatten().fold(old.proof.gap, |sum, seam| sum + seam.gap / 2.0))
            }),
            seam_gaps: old.seams.each_ref().map(|seam| seam.as_ref().map_or(0, |it| self.in_units(it.gap))),
            terms: old.proof.terms,
            digest: digest_with_holes(rect, &old.shown(tiling, tile)?.within(rect), old.hole),
            seams,
            relabeled: 0,
        }));
        self.labeling.grid.expect_again();
        Ok(())
    }

    /// Proves the `held` seams of a tile that has just made a visit, and calls the neighbours that it needs.
    pub(super) fn conclude_visit(
        &self,
        tile: TileId,
        record: &mut RecordOf<Self>,
        held: [bool; 4],
        directive: &Directive,
    ) -> Result<(), InputError> {
        let Phase::Awake(awake) = &mut record.note.phase else { unreachable!("a dormant tile makes no visit") };
        let (solver, tiling, old) = (&self.labeling.solver, self.labeling.tiling(), self.inheritance(tile)?);
        let rect = tiling.rect(tile);
        let before = old.shown(tiling, tile)?.within(rect);
        let mut now = decode_labels(&record.output, rect).expect("it has just been made");
        if let Some(hole) = old.hole.filter(|_| self.labeling.grid.may_have_holes(rect)) {
            let mut planes = Planes::default();
            self.labeling.grid.planes(rect, &mut planes)?;
            now.iter_mut().zip(planes.scores.holes()).filter(|it| it.1).for_each(|(label, _)| *label = hole);
        }
        awake.relabeled = before.iter().zip(now).filter(|(a, b)| *a != b).count() as u64;
        (awake.has_visited, awake.visits) = (true, awake.visits + 1);

        let mut statement = output::statement(&record.output).expect("a visit makes one");
        let mut gaps = [0; 4];
        for ((side, _), border) in tiling.neighbours(tile).zip(&record.borders) {
            let Some((_, end)) = &mut awake.seams[side as usize] else { continue };
            if held[side as usize] {
                let ends = in_order(side, &border.labeling.seam.pixels, end);
                let earlier: Option<&SeamProof> = old.seams[side as usize].as_ref();
                statement.held[side as usize] = Some(solver.seam_proof(ends, earlier));
                let inherited = earlier.filter(|_| awake.inherited_gap.is_some()).map_or(0, |it| self.in_units(it.gap));
                gaps[side as usize] = solver.seam_terms(ends).1 - inherited;
            } else {
                end.clear();
            }
        }
        record.output = output::with_statement(&record.output, &statement);

        let (inside, tolerance) = (record.note.labeling.pixels.inside, self.policy.tolerance(directive));
        let leeway = self.leeway(awake, &record.note.labeling.pixels, tolerance);
        let is_in_debt = Balance { gap: inside.gap + gaps.iter().sum::<i64>(), ..inside }.debt(tolerance) > leeway;
        let least = share(CALLING_SHARES[usize::from(awake.visits > 2)], share(tolerance, inside.energy) + leeway);
        for ((side, _), border) in tiling.neighbours(tile).zip(&mut record.borders) {
            // The tolerance is halved only if the whole map is short of it, and then any tile may help.
            let is_needed = (is_in_debt && gaps[side as usize] > least) || !directive.halvings.is_empty();
            let is_called = is_needed && statement.held[side as usize].is_some() && !border.labeling.seam.is_waiting;
            border.call = awake.reach.across(side, tiling, old.proof.is_flat).filter(|_| is_called);
            border.change = awake.change.and_then(|reach| reach.across(side, tiling, old.proof.is_flat));
        }
        Ok(())
    }

    /// Those of a tile that has made a visit. A seam counts for its first tile, unless that is dormant.
    pub(super) fn sums_of_awake(
        &self,
        tile: TileId,
        awake: &Awake,
        record: &RecordOf<Self>,
        inbox: &[Border],
    ) -> UpdateSums {
        let (inner_record, inner_inbox) = self.inner(tile, record, inbox);
        let mut labeling = self.labeling.partial_sums(tile, inner_record, inner_inbox);
        labeling.digest = labeling.digest.merge(Digest(awake.digest.0.map(u128::wrapping_neg)));
        let (mut change, mut added_gap) = (Terms::default() - awake.terms, 0);
        for (i, (side, _)) in self.labeling.tiling().neighbours(tile).enumerate() {
            let Some((old, end)) = &awake.seams[side as usize] else { continue };
            if side.is_first() || !inbox[i].is_awake {
                change = change - *old;
            }
            if !inbox[i].is_awake {
                let ends = in_order(side, &record.borders[i].labeling.seam.pixels, end);
                let (terms, gap) = self.labeling.solver.seam_terms(ends);
                change = if side.is_first() { change } else { change + terms };
                added_gap += (gap - awake.seam_gaps[side as usize]).max(0);
            }
        }
        UpdateSums {
            labeling,
            change,
            // A dormant neighbour answers only for half of the gap that their seam has had.
            local: [labeling.worst.local_gap + added_gap / 2, labeling.surroundings.own.energy].map(i128::from),
            is_flat: self.labeling.solver.tile_proof(&record.note.labeling.pixels).is_flat,
            changed_tiles: awake.has_changed.into(),
            woken_tiles: 1,
            woken: vec![tile],
            extent: Some(self.labeling.tiling().rect(tile)),
            relabeled: awake.relabeled,
            ..UpdateSums::default()
        }
    }
}
