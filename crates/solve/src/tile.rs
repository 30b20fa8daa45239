//! A round of one tile: wake or sleep, take the multipliers, sweep, label, and send new seam messages.

use std::sync::Arc;

use bytes::Bytes;
use seamline_model::report::Digest;
use seamline_model::{Grid, InputError, Isa, Needs, Record, Side, Step, TileId, Tiling, Turn};
use serde::{Deserialize, Serialize};

use crate::blanks::Blanks;
use crate::certificate::Certificate;
use crate::controller::{PartialSums, TileGap};
use crate::guesses::Guesses;
use crate::limits::Limits;
use crate::routes::News;
use crate::schedule::{Solved, Work, share};
use crate::seam::{Border, Seam, UNREST_MAX};
use crate::seam_messages::{COARSE_BITS, Detail, EXACT_BITS, GUESS_BITS, SeamMessages};
use crate::simd::{LANES, Word};
use crate::subproblem::{Beyond, EDGE, Loader, Subproblem};
use crate::units::Units;
use crate::{LabelConfig, codec, decode_labels, opening, output, wake};

/// A tile whose gap is this many times the tolerance keeps the job from converging.
const BAD_PATCH: f64 = 10.0;

/// A tile that ends round 1 within this many times the tolerance still sends coarse messages: others will make up for
/// it.
const NEAR: f64 = 2.0;

/// A tile that mends its seams is suspect while they have more of the gap than a band of this many pixels is allowed.
const SEAM_BAND: f64 = 4.0;

/// [`TileSolver`] without its choice of word.
pub(crate) trait Solver: Send + Sync {
    fn shift(&self) -> u32;
    fn needs(&self) -> Needs;
    /// A tile that is awake also writes its multipliers into `certificate`.
    fn advance(&self, turn: Turn<'_>, certificate: Option<&mut Certificate>) -> Result<Option<Step>, InputError>;
    fn tally(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> PartialSums;
}

/// A record's note. Energies are in the job's units.
#[derive(Default, Serialize, Deserialize)]
struct Note {
    /// Whether the tile has a labeling yet.
    is_labeled: bool,
    cut_above: i64,
    /// See [`SEAM_BAND`].
    mends_seams: bool,
    unrest: u8,
    input_hash: u64,
    ceiling: i64,
    energy: i64,
    bound: i64,
    /// The local gap in and around blank blocks, and how much of that, with the seams', is not suspect.
    blank_gap: i64,
    blank_allowance: i64,
    border_bytes: u64,
    pixel_sweeps: u64,
    digest: Digest,
}

pub(crate) struct TileSolver<W> {
    grid: Arc<dyn Grid>,
    tiling: Tiling,
    config: LabelConfig,
    units: Units<W>,
    guesses: Guesses,
}

impl<W: Word> Solver for TileSolver<W> {
    fn shift(&self) -> u32 {
        self.units.shift
    }

    fn needs(&self) -> Needs {
        self.limits().needs()
    }

    fn advance(&self, turn: Turn<'_>, certificate: Option<&mut Certificate>) -> Result<Option<Step>, InputError> {
        if turn.round == 0 {
            let borders = self.tiling.neighbours(turn.tile).map(|_| Bytes::new()).collect();
            let record = Record { borders, note: codec::encode(&Note::default()), output: Bytes::new() };
            return Ok(Some(Step { record, ..Step::default() }));
        }
        let opening = (turn.round == 1).then(|| self.open(turn)).transpose()?;
        let turn = opening.as_ref().map_or(turn, |(record, inbox)| Turn { record, inbox, ..turn });
        let before: Note = codec::decode(&turn.record.note);
        let Some(orders) = wake::orders(turn, self.tiling, self.config.tolerance, before.unrest, before.mends_seams)
        else {
            return Ok(None);
        };
        let rect = self.tiling.rect(turn.tile);
        let mut beyond: [Option<Beyond<W>>; 4] = Default::default();
        let mut news = News::default();
        for (side, seam) in self.seams(turn.tile, turn.record, turn.inbox) {
            beyond[side as usize] = Some(seam.handshake(orders.is_taker, turn.round));
            (news.heard[side as usize], news.told[side as usize]) = seam.into_routes();
        }
        let labels = decode_labels(&turn.record.output, rect);
        let mut loader = Loader::new(&*self.grid, &self.units, rect, &beyond);
        // Blocks can sleep on only with the labels that they were kept with.
        let state = if labels.is_some() { turn.state } else { &[] };
        let mut subproblem = loader.load(state, labels.as_deref())?;
        if before.is_labeled && subproblem.input_hash() != before.input_hash {
            return Err(InputError::changed_near(&*self.grid, rect));
        }
        let blanks = Blanks::find(&subproblem);
        let work = Work::new(&mut subproblem, &mut loader, &blanks, orders, labels.unwrap_or_default());
        let solved = work.solve(&news, before.cut_above)?;
        if let Some(certificate) = certificate {
            certificate.take_in(&subproblem);
        }

        // Most tiles never wake again, so only one that has shown itself hard pays for exact seam messages and kept
        // messages.
        let is_hard = before.is_labeled || !solved.is_solved;
        // Only a wide blank hands on the unrest of others.
        let unrest = if blanks.is_wide || orders.unrest == UNREST_MAX { orders.unrest } else { 0 };
        let is_near =
            !before.is_labeled && solved.local_gap.total() <= share(NEAR * orders.tolerance, solved.local_gap.energy());
        let borders = self.borders(turn, &subproblem, &blanks, &solved, unrest, is_hard && !is_near);
        let note = Note {
            is_labeled: true,
            unrest,
            mends_seams: orders.mends_seams,
            cut_above: solved.cut_above,
            input_hash: subproblem.input_hash(),
            ceiling: subproblem.ceiling(),
            energy: solved.local_gap.energy(),
            bound: subproblem.bound(),
            blank_gap: blanks.local_gap(&solved.local_gap),
            blank_allowance: blanks.allowance(&solved.local_gap, orders.tolerance),
            border_bytes: before.border_bytes + length(&borders),
            pixel_sweeps: before.pixel_sweeps + solved.pixel_sweeps,
            digest: Digest::of(&codec::encode(&rect), &solved.labels),
        };
        let state = if is_hard {
            subproblem.keep(&solved.labels, &blanks.watched, &solved.local_gap, self.limits().state_bytes(rect.area()))
        } else {
            Vec::new()
        };
        let gap = solved.local_gap.total() as f32 / (note.energy - solved.local_gap.total()).max(1) as f32;
        let record = output::record(turn.round, borders, codec::encode(&note), gap, &solved.labels);
        Ok(Some(Step { record, state: state.into_boxed_slice().into(), ..Step::default() }))
    }

    fn tally(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> PartialSums {
        let note: Note = codec::decode(&record.note);
        if !note.is_labeled {
            return PartialSums::default();
        }
        let (mut energy, mut bound, mut suspect_gap) = (note.energy, note.bound, note.blank_gap);
        let (mut unrest, mut seam_gap) = (0, 0);
        // Doubled, since each seam counts half.
        let (mut local_gap, mut local_energy) = (2 * (note.energy - note.bound), 2 * note.energy);
        for (side, seam) in self.seams(tile, record, inbox) {
            let sums = seam.sums();
            if side.is_first() {
                (energy, bound) = (energy + sums.energy, bound + sums.bound);
            }
            local_gap += sums.local_gap - 2 * sums.sent;
            local_energy += sums.energy;
            seam_gap += sums.local_gap;
            suspect_gap += sums.suspect_gap;
            unrest = unrest.max(seam.unrest());
        }
        let is_blank_suspect = suspect_gap > note.blank_allowance;
        if !is_blank_suspect {
            suspect_gap = 0;
        }
        let worst = TileGap { tile, local_gap: (local_gap + 1) / 2, bound: (local_energy - local_gap) / 2 };
        let few_edges = 4 * self.units.penalty.cap(self.units.strength(self.grid.strength_max())).wide();
        if worst.local_gap > share(BAD_PATCH * self.config.tolerance, worst.bound).saturating_add(few_edges) {
            suspect_gap = worst.local_gap;
        }
        let seam_tolerance = self.config.tolerance * SEAM_BAND / self.tiling.edge() as f64;
        if note.mends_seams && seam_gap / 2 > share(seam_tolerance, worst.bound) {
            suspect_gap = suspect_gap.max(seam_gap);
        }
        PartialSums {
            ceiling: note.ceiling.into(),
            energy: energy.into(),
            bound: bound.into(),
            suspect_gap: (suspect_gap >> self.units.shift).into(),
            is_blank_suspect,
            unrest,
            worst,
            border_bytes: note.border_bytes,
            pixel_sweeps: note.pixel_sweeps,
            digest: note.digest,
        }
    }
}

impl<W: Word> TileSolver<W> {
    pub fn new(grid: Arc<dyn Grid>, tiling: Tiling, config: LabelConfig, isa: Isa) -> Self {
        TileSolver { units: Units::new(&*grid, isa), grid, tiling, config, guesses: Guesses::default() }
    }

    fn limits(&self) -> Limits<'_, W> {
        Limits { units: &self.units, tiling: self.tiling }
    }

    fn seams(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> impl Iterator<Item = (Side, Seam<'_, W>)> {
        let sides = self.tiling.neighbours(tile).zip(record.borders.iter().zip(inbox));
        sides.map(|((side, _), (own, other))| (side, Seam::new(&self.units, side, own, other)))
    }

    /// The record and the inbox that round 1 starts from: each seam's guess, as if its first tile had sent it.
    fn open(&self, turn: Turn<'_>) -> Result<(Record, Vec<Bytes>), InputError> {
        let (mut record, mut inbox) = (turn.record.clone(), turn.inbox.to_vec());
        let seams: Vec<_> = self.tiling.neighbours(turn.tile).enumerate().collect();
        // Right and below come first, since another thread may be making the others just now.
        for (i, (side, other)) in seams.into_iter().rev() {
            let (first, side, border) = match side.is_first() {
                true => (turn.tile, side, &mut record.borders[i]),
                false => (other, side.opposite(), &mut inbox[i]),
            };
            *border = self.guesses.take(first, side, || self.guess(first, side))?;
        }
        Ok((record, inbox))
    }

    fn guess(&self, tile: TileId, side: Side) -> Result<Bytes, InputError> {
        let (border, [seam_messages, lows]) = opening::guess(&*self.grid, &self.units, self.tiling.rect(tile), side)?;
        let strengths = border.strengths.clone();
        Ok(self.seal(border, seam_messages, &strengths, GUESS_BITS, &lows))
    }

    fn borders(
        &self,
        turn: Turn<'_>,
        subproblem: &Subproblem<'_, W>,
        blanks: &Blanks,
        solved: &Solved,
        unrest: u8,
        is_exact: bool,
    ) -> Vec<Bytes> {
        let border = |(side, _): (Side, TileId)| {
            let strengths = subproblem.strengths(subproblem.along(side), side);
            let watched: Vec<bool> = subproblem
                .along(side)
                .map(|(y, x)| blanks.watched[y / EDGE * subproblem.columns() + x / EDGE])
                .collect();
            let (bits, lows) = match is_exact || watched.contains(&true) {
                true => (EXACT_BITS, Vec::new()),
                false => (COARSE_BITS, subproblem.least_seam_messages(side)),
            };
            let border = Border {
                strengths: if side.is_first() { strengths.clone() } else { Vec::new() },
                labels: subproblem.along(side).map(|(y, x)| solved.labels[y * subproblem.rect.width + x]).collect(),
                routes: solved.routes[side as usize].clone(),
                watched,
                unrest,
                round: turn.round,
                ..Border::default()
            };
            self.seal(border, subproblem.seam_messages(side), &strengths, bits, &lows)
        };
        self.tiling.neighbours(turn.tile).map(border).collect()
    }

    /// A border with its seam messages. They list every label that stands out, unless that takes too many bytes.
    fn seal(
        &self,
        mut border: Border,
        mut seam_messages: Vec<[W; LANES]>,
        strengths: &[u32],
        bits: u32,
        lows: &[[W; LANES]],
    ) -> Bytes {
        if !self.config.multipliers {
            seam_messages.fill([W::ZERO; LANES]);
        }
        let limits = self.limits();
        let listing =
            |listed_max| SeamMessages::new(&self.units, &seam_messages, strengths, Detail { listed_max, bits, lows });
        border.seam_messages = listing(self.units.labels - 1);
        // The length before compression decides, so that no answer depends on the compressor's release or level.
        if codec::encode(&border).len() > limits.border_bytes(strengths.len()) {
            border.seam_messages = listing(limits.listed_labels());
        }
        border.encode()
    }
}

fn length(borders: &[Bytes]) -> u64 {
    borders.iter().map(|border| border.len() as u64).sum()
}
