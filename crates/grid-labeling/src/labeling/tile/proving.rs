//! Between a tile's record and what a map keeps of its [proof](crate::proof), in both directions.

use bytes::Bytes;
use seamline_model::{InputError, Label, OFFSET_BITS, Planes, Rect, Side, TileId};

use super::{Note, TileSolver};
use crate::flats::FlatBlocks;
use crate::interior::{Interior, Start};
use crate::limits::Limits;
use crate::proof::{BOUND_BITS, SeamProof, Terms, TileProof};
use crate::schedule::share;
use crate::seam::{End, SeamSums, agree, send};
use crate::seam_messages::{COARSE_BITS, Detail, EXACT_BITS, SeamMessages};
use crate::simd::{LANES, Word, vectorised};
use crate::split::Coder;
use crate::subproblem::{Beyond, EDGE, along};
use crate::wake::{Balance, Flat, Standing};

/// A split may miss by this part of the cap, times the tolerance, for each pixel along a tile's side.
const LEEWAY: f64 = 1.0 / 128.0;
const LEEWAY_MAX: f64 = 1.0 / 256.0;

/// What a tile's part of the model is like now.
#[derive(Default)]
pub(crate) struct Survey {
    pub input_hash: u64,
    /// As in [`Terms`].
    pub ceiling: i128,
    /// Whether none of its pixels has data.
    pub is_empty: bool,
    /// Those of the edges across each side.
    pub strengths: [Vec<u32>; 4],
    offset: i128,
    flat_blocks: Bytes,
}

/// The part of a [`Solver`](super::Solver) that has to do with a kept proof.
pub(crate) trait Prover {
    /// Has no tile put off a visit in the hope that others will make up for it.
    fn hasten(&mut self);

    /// The most bytes in all the ends of a tile.
    fn ends_bytes_max(&self) -> u64;

    /// See [`Schedule::lent_energy`](crate::schedule::Schedule::lent_energy).
    fn lent_energy(&self, note: &Note) -> i64;

    /// Without its seams.
    fn tile_proof(&self, note: &Note) -> TileProof;

    /// A tile's ends as its output has them. If they are too long for that, they are lowered until they fit.
    fn stated_ends(&self, tile: TileId, ends: [Bytes; 4]) -> Result<[Bytes; 4], InputError>;

    /// The terms of a seam with this first and this second end, and its local gap.
    fn seam_terms(&self, ends: [&[u8]; 2]) -> (Terms, i64);

    /// That of such a seam. It gets a new split unless it has an `earlier` one.
    fn seam_proof(&self, ends: [&[u8]; 2], earlier: Option<&SeamProof>) -> SeamProof;

    /// The end that a split stands in for, of the tile that has the seam on `side` and these labels along it.
    fn restore_end(&self, seam: &SeamProof, side: Side, strengths: &[u32], labels: Vec<Label>) -> Bytes;

    /// Reads a tile, and solves nothing.
    fn survey(&self, tile: TileId) -> Result<Survey, InputError>;

    /// The note that the last visit has left of a tile whose input is as it was then.
    fn restore_note(&self, proof: &TileProof, survey: Survey) -> Note;
}

impl<W: Word> TileSolver<W> {
    fn kept_bound(&self, bound: i64) -> i128 {
        i128::from(bound) << (BOUND_BITS - self.units.shift)
    }

    fn ceiling_with(&self, ceiling: i64, offset: i128) -> i128 {
        (i128::from(ceiling) << (OFFSET_BITS - self.units.score_shift())) + offset
    }

    fn terms_of(&self, ends: &[End; 2]) -> (Terms, i64) {
        let (sums, remainder) = (SeamSums::between(&self.units, ends.each_ref()), self.remainder_on(ends.each_ref()));
        let [energy, remainder] = [sums.energy + remainder, remainder].map(|it| i128::from(it >> self.units.shift));
        (Terms { ceiling: 0, energy, remainder, bound: self.kept_bound(sums.bound) }, sums.local_gap)
    }

    pub(super) fn is_empty(&self, rect: Rect) -> Result<bool, InputError> {
        let mut planes = Planes::default();
        self.grid.planes(rect, &mut planes)?;
        Ok(!planes.scores.holes().contains(&false))
    }
}

impl<W: Word> Prover for TileSolver<W> {
    fn hasten(&mut self) {
        self.schedule.lenient_rounds = 0;
    }

    fn ends_bytes_max(&self) -> u64 {
        Limits::new(&self.units, self.tiling, 0).borders() as u64
    }

    fn lent_energy(&self, note: &Note) -> i64 {
        let blocks: i64 = note.flat_blocks.iter().map(|bits| i64::from(bits.count_ones())).sum();
        share(self.schedule.lent_energy, blocks * (EDGE * EDGE) as i64 * i64::from(self.units.cap_max))
    }

    fn tile_proof(&self, note: &Note) -> TileProof {
        let shift = self.units.shift;
        let terms = Terms {
            ceiling: self.ceiling_with(note.ceiling, note.offset),
            energy: ((note.inside.energy + note.remainder - note.owed_remainder) >> shift).into(),
            remainder: (note.remainder >> shift).into(),
            bound: self.kept_bound(note.bound),
        };
        TileProof {
            terms,
            input_hash: note.input_hash.to_le_bytes(),
            gap: note.inside.gap as f32 / (1 << shift) as f32,
            is_flat: note.standing.flat != Flat::None,
            ..TileProof::default()
        }
    }

    fn stated_ends(&self, tile: TileId, mut ends: [Bytes; 4]) -> Result<[Bytes; 4], InputError> {
        let bytes_max = Limits::new(&self.units, self.tiling, 0).stated_ends();
        for bits in [Some(COARSE_BITS), Some(COARSE_BITS / 2), None] {
            if ends.iter().map(Bytes::len).sum::<usize>() <= bytes_max {
                break;
            }
            let sides = ends.iter_mut().zip(self.survey(tile)?.strengths);
            for (bytes, strengths) in sides.filter(|(bytes, _)| !bytes.is_empty()) {
                let mut end = End::decode(bytes);
                let mut exact = end.unpack(&self.units, &strengths);
                if bits.is_none() {
                    exact.messages.fill([W::ZERO; LANES]);
                }
                let detail = Detail { bits: bits.unwrap_or(1), lows: &[] };
                end.messages = SeamMessages::new(&self.units, &exact.messages, &strengths, detail);
                end.messages.floor += exact.floor;
                *bytes = end.encode();
            }
        }
        Ok(ends)
    }

    fn seam_terms(&self, ends: [&[u8]; 2]) -> (Terms, i64) {
        self.terms_of(&ends.map(End::decode))
    }

    fn seam_proof(&self, ends: [&[u8]; 2], earlier: Option<&SeamProof>) -> SeamProof {
        let (units, ends) = (&self.units, ends.map(End::decode));
        let (terms, gap) = self.terms_of(&ends);
        let leeway = (LEEWAY * self.config.tolerance * self.tiling.edge() as f64).min(LEEWAY_MAX);
        let mut coder = Coder::new(units, earlier.map(|it| it.split.clone()).unwrap_or_default());
        let mut floors = ends.each_ref().map(|end| end.messages.floor);
        let [mut read_first, mut read_second] = ends.each_ref().map(|end| end.messages.reader(units.labels));
        let [own, sent] = &mut [(); 2].map(|()| vec![[W::ZERO; LANES]; units.vectors()]);
        let has_messages = ends.iter().all(|end| !end.messages.is_empty());
        vectorised!(units.isa, S => for &strength in ends[0].strengths.iter().filter(|_| has_messages) {
            let strength = W::of(strength);
            read_first(units.penalty.cap(strength), own);
            read_second(units.penalty.cap(strength), sent);
            if earlier.is_none() && agree::<S, W>(units, own, sent) {
                coder.split.counts.push(0);
                continue;
            }
            floors[1] += send::<S, W>(units, Side::Left, strength, sent);
            match earlier {
                Some(_) => coder.read(strength),
                None => coder.write::<S>(strength, own, sent, (leeway * f64::from(units.penalty.allowed_cap(strength).get())) as i32),
            }
            let mut least = [i32::MAX; 2];
            for ((own, sent), &word) in own.as_flattened().iter().zip(sent.as_flattened()).zip(coder.vector()) {
                least[0] = least[0].min((own.get() as i32).wrapping_sub(word));
                least[1] = least[1].min((sent.get() as i32).wrapping_add(word));
            }
            floors = [0, 1].map(|end| floors[end] + i64::from(least[end]));
        });
        SeamProof {
            terms,
            gap: gap as f32 / (1 << units.shift) as f32,
            floors: floors.map(|floor| self.kept_bound(floor)),
            shift: units.shift,
            split: coder.split,
        }
    }

    fn restore_end(&self, seam: &SeamProof, side: Side, strengths: &[u32], labels: Vec<Label>) -> Bytes {
        let units = &self.units;
        let mut floor = seam.floors[usize::from(!side.is_first())];
        if seam.shift != units.shift {
            // The split's values are now rounded in another way, by less than the coarser of the two units.
            let edges = seam.split.counts.iter().filter(|&&count| count > 0).count();
            floor -= (edges as i128) << (BOUND_BITS - seam.shift.min(units.shift));
        }
        let mut floor = (floor >> (BOUND_BITS - units.shift)) as i64;
        let mut coder = Coder::new(units, seam.split.clone());
        let mut all = vec![[W::ZERO; LANES]; strengths.len() * units.vectors()];
        vectorised!(units.isa, S => for (message, &strength) in all.chunks_exact_mut(units.vectors()).zip(strengths) {
            let (strength, cap) = (W::of(strength), units.penalty.cap(W::of(strength)));
            coder.read(strength);
            let least = coder.vector().iter().copied().fold(i32::MAX, i32::min);
            message.fill([cap; LANES]);
            for (word, value) in message.as_flattened_mut().iter_mut().zip(coder.vector()) {
                *word = cap.min(W::of((value - least) as u32));
            }
            if side.is_first() {
                floor += i64::from(least);
            } else {
                floor -= i64::from(least) + send::<S, W>(units, Side::Right, strength, message) + (cap + cap).wide();
                let (words, padding) = message.as_flattened_mut().split_at_mut(units.labels);
                words.iter_mut().for_each(|word| *word = cap + cap - *word);
                padding.fill(cap + cap);
            }
        });
        let mut messages = SeamMessages::new(units, &all, strengths, Detail { bits: EXACT_BITS, lows: &[] });
        messages.floor += floor;
        let strengths = if side.is_first() { strengths.to_vec() } else { Vec::new() };
        End { strengths, messages, labels, ..End::default() }.encode()
    }

    fn survey(&self, tile: TileId) -> Result<Survey, InputError> {
        let rect = self.tiling.rect(tile);
        if self.is_void(rect)? {
            return Ok(Survey { is_empty: true, ..Survey::default() });
        }
        let silent = Side::ALL.map(|side| {
            let zeros = vec![[W::ZERO; LANES]; along(rect, side).count() * self.units.vectors()];
            Some(Beyond { multipliers: zeros.clone(), steering: zeros, labels: Vec::new() })
        });
        let inside = Interior::open(&*self.grid, &self.units, rect, &silent, Start::default())?;
        let (strengths, offset) = (Side::ALL.map(|side| inside.strengths(side)), self.grid.offset(rect)?);
        Ok(Survey {
            input_hash: inside.input_hash(),
            ceiling: self.ceiling_with(inside.ceiling(), offset),
            is_empty: strengths.iter().flatten().all(|&strength| strength == 0) && self.is_empty(rect)?,
            strengths,
            offset,
            flat_blocks: FlatBlocks::new(rect, inside.flat_blocks()).encode(),
        })
    }

    fn restore_note(&self, proof: &TileProof, Survey { input_hash, offset, flat_blocks, .. }: Survey) -> Note {
        let (Terms { energy, remainder, bound, .. }, shift) = (proof.terms, self.units.shift);
        let flat = if proof.is_flat { Flat::Some } else { Flat::None };
        Note {
            standing: Standing { visits: 1, flat, ..Standing::default() },
            input_hash,
            offset,
            bound: (bound >> (BOUND_BITS - shift)) as i64,
            inside: Balance { gap: 0, energy: (energy << shift) as i64 },
            remainder: (remainder << shift) as i64,
            flat_blocks,
            ..Note::default()
        }
    }
}
