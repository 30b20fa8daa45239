//! What a finished map keeps of its proof, so that an [update](crate::update) can replace some tiles' part of it.
//!
//! For each tile that is its terms of the job's sums. For each seam it is its terms too, and its [split](crate::split).
//! A tile cannot know those, since they depend on both ends. So its output has a [`Statement`], and whoever writes the map
//! joins the statements of neighbours.

use std::collections::BTreeMap;
use std::ops::{Add, Sub};

use bytes::Bytes;
use seamline_model::{Grid, InputError, Label, Planes, Rect, Remainders, Shape, TileId};
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::split::Split;

/// A kept bound is in `2^-this` of the grid's units, whatever those of its job were.
pub(crate) const BOUND_BITS: u32 = 12;

/// The part that some factors have in a job's sums.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// With the grid's [offset](Grid::offset), and in the units of that.
    pub(crate) ceiling: i128,
    /// In the grid's units, as the next is.
    pub(crate) energy: i128,
    pub(crate) remainder: i128,
    pub(crate) bound: i128,
}

/// One tile's part of a proof.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TileProof {
    /// Without its seams.
    pub(crate) terms: Terms,
    /// That of its part of the model, or 0 if it was not taken.
    pub(crate) input_hash: [u8; 8],
    /// The gap inside it, in the grid's units.
    pub(crate) gap: f32,
    /// Whether it has a flat area.
    pub is_flat: bool,
    /// Its pixels that have data.
    pub pixels: u32,
    /// Those to its right and below it, if they have any edge.
    pub(crate) seams: [Option<SeamProof>; 2],
    pub(crate) pinned: PinMask,
    /// How the map differs there from the labels that were proved.
    pub merged: Merged,
}

/// What the merging of small patches has done to a tile.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Merged {
    /// The labels that have changed.
    pub pixels: u32,
    /// What that has cost on each [`Side`](seamline_model::Side), and then inside, in the grid's units. A seam's cost is
    /// the sum of its two tiles' parts.
    pub losses: [i128; 5],
    /// The exclusive or of both labelings, compressed.
    changes: Bytes,
}

/// Which pixels of a tile are pinned, as compressed bits, or nothing if none is. Their classes are the map's labels.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PinMask(Bytes);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SeamProof {
    pub(crate) terms: Terms,
    /// Its local gap, in the grid's units.
    pub(crate) gap: f32,
    /// The sums of the constants by which the first end lies above the split, and the second above its complement.
    pub(crate) floors: [i128; 2],
    /// That of the units to which the split's values were rounded.
    pub(crate) shift: u32,
    pub(crate) split: Split,
}

/// What a tile's output says for the proof.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Statement {
    /// Without its seams.
    pub tile: TileProof,
    /// Those of its four sides.
    pub ends: [Bytes; 4],
    /// In an update, the seams that it has proved alone, since the tile beyond them has slept.
    pub held: [Option<SeamProof>; 4],
    /// The first tile has the grid's [`Edges`].
    pub edges: Bytes,
}

/// What all the edges of a grid share. As a grid that cannot be read, it is enough to evaluate seams.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edges {
    shape: Shape,
    penalty: Option<Vec<u32>>,
    strength_max: u32,
    score_shift: u32,
    remainders: Remainders,
}

/// Tells whether two grids' terms can be added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Of the penalty table.
    pub penalty: [u8; 8],
    /// Of the way in which fractions were rounded.
    pub rounding: [u8; 8],
}

/// The sums of some tiles' proofs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Total {
    pub(crate) terms: Terms,
    /// The greatest gap inside a tile, relative to its bound, and that tile.
    pub(crate) worst: (f32, TileId),
    /// The pixels that have data.
    pub pixels: u64,
    /// Those that were [merged](Merged), and what that has cost.
    pub merged: (u64, i128),
}

/// The proofs of some tiles, as one file holds them.
#[derive(Default)]
pub struct Section {
    /// That of their grid.
    pub fingerprint: Fingerprint,
    /// A tile that has no data may be left out.
    pub tiles: BTreeMap<TileId, TileProof>,
}

impl Add for Terms {
    type Output = Terms;

    fn add(self, other: Terms) -> Terms {
        self - (Terms::default() - other)
    }
}

impl Sub for Terms {
    type Output = Terms;

    fn sub(self, other: Terms) -> Terms {
        Terms {
            ceiling: self.ceiling - other.ceiling,
            energy: self.energy - other.energy,
            remainder: self.remainder - other.remainder,
            bound: self.bound - other.bound,
        }
    }
}

impl Merged {
    /// From the labels that were proved, and those that are written.
    pub fn new(solved: &[Label], written: &[Label], losses: [i128; 5]) -> Merged {
        const LEVEL: i32 = 9;
        let changes = Vec::from_iter(solved.iter().zip(written).map(|(a, b)| a ^ b));
        let pixels = changes.iter().filter(|&&bits| bits != 0).count() as u32;
        let compressed = (pixels > 0).then(|| zstd::bulk::compress(&changes, LEVEL).expect("compression in memory"));
        Merged { pixels, losses, changes: compressed.unwrap_or_default().into() }
    }

    /// Turns either of those into the other, where some labels that cover `rect` lie in the `tile`.
    pub fn toggle(&self, tile: Rect, labels: &mut [Label], rect: Rect) {
        let Some(both) = tile.intersection(rect).filter(|_| self.pixels > 0) else { return };
        let changes = codec::decompress(&self.changes);
        for y in both.top..both.bottom() {
            let start = |of: Rect| (y - of.top) as usize * of.width + (both.left - of.left) as usize;
            let row = labels[start(rect)..][..both.width].iter_mut();
            row.zip(&changes[start(tile)..]).for_each(|(label, bits)| *label ^= bits);
        }
    }
}

impl PinMask {
    pub fn of(grid: &dyn Grid, tile: Rect) -> Result<PinMask, InputError> {
        let pins = if grid.has_pins() { grid.pins(tile)? } else { Vec::new() };
        let byte = |pins: &[Option<Label>]| pins.iter().rfold(0, |byte, pin| byte << 1 | u8::from(pin.is_some()));
        let bits = Vec::from_iter(pins.chunks(8).map(byte));
        Ok(if bits.iter().any(|&byte| byte != 0) { PinMask(codec::compress(&bits)) } else { PinMask::default() })
    }

    pub fn bytes_max(grid: &dyn Grid, tile: Rect) -> usize {
        if grid.has_pins() { codec::compressed_max(tile.area().div_ceil(8)) } else { 0 }
    }

    /// The numbers of those pixels, row by row.
    pub fn places(&self) -> Vec<usize> {
        let bits = codec::decompress(&self.0);
        (0..8 * bits.len()).filter(|i| bits[i / 8] >> (i % 8) & 1 == 1).collect()
    }
}

impl TileProof {
    /// With its seams to the right and below.
    fn gap(&self) -> f32 {
        self.seams.iter().flatten().fold(self.gap, |sum, seam| sum + seam.gap)
    }

    /// That gap beyond what a tolerance allows, in the grid's units.
    pub fn debt(&self, tolerance: f64) -> f64 {
        f64::from(self.gap()) - tolerance * (self.terms.energy as f64 - f64::from(self.gap))
    }

    /// With the same seams.
    pub fn total(&self, tile: TileId) -> Total {
        let terms = self.seams.iter().flatten().fold(self.terms, |sum, seam| sum + seam.terms);
        let ratio = self.gap / (self.terms.energy as f32 - self.gap).max(1.0);
        let worst = if ratio > 0.0 { (ratio, tile) } else { Default::default() };
        let merged = (self.merged.pixels.into(), self.merged.losses.iter().sum());
        Total { terms, worst, pixels: self.pixels.into(), merged }
    }
}

impl Total {
    /// Of both.
    pub fn merge(self, other: Total) -> Total {
        let worst = if self.worst < other.worst { other.worst } else { self.worst };
        let merged = (self.merged.0 + other.merged.0, self.merged.1 + other.merged.1);
        Total { terms: self.terms + other.terms, worst, pixels: self.pixels + other.pixels, merged }
    }

    /// The same, with no tile as the worst.
    pub fn without_worst(self) -> Total {
        Total { worst: Default::default(), ..self }
    }

    /// The gap beyond what a tolerance allows, in the grid's units.
    pub fn debt(&self, tolerance: f64) -> f64 {
        let bound = self.terms.bound as f64 / f64::from(1 << BOUND_BITS);
        (self.terms.energy + (-self.terms.bound >> BOUND_BITS)) as f64 - tolerance * bound
    }
}

fn short_hash(bytes: &[u8]) -> [u8; 8] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl Edges {
    /// Those of a grid.
    pub fn of(grid: &dyn Grid) -> Edges {
        Edges {
            shape: grid.shape(),
            penalty: grid.penalty().map(Vec::from),
            strength_max: grid.strength_max(),
            score_shift: grid.score_shift(),
            remainders: grid.remainders(),
        }
    }

    /// Their bytes.
    pub fn encode(&self) -> Bytes {
        codec::compress(&codec::encode(self))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Edges> {
        postcard::from_bytes(&codec::inflate(bytes, 1 << 20)?).ok()
    }

    /// What a proof keeps of them.
    pub fn fingerprint(&self) -> Fingerprint {
        let rounding = (self.score_shift, Remainders { unseen: 0, ..self.remainders });
        Fingerprint {
            penalty: short_hash(&codec::encode(&self.penalty)),
            rounding: short_hash(&codec::encode(&rounding)),
        }
    }
}

impl Grid for Edges {
    fn name(&self) -> &str {
        "the grid"
    }

    fn shape(&self) -> Shape {
        self.shape
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.penalty.as_deref()
    }

    fn strength_max(&self) -> u32 {
        self.strength_max
    }

    fn score_shift(&self) -> u32 {
        self.score_shift
    }

    fn remainders(&self) -> Remainders {
        self.remainders
    }

    fn can_change(&self) -> bool {
        false
    }

    fn planes(&self, _: Rect, _: &mut Planes) -> Result<(), InputError> {
        unreachable!("a seam is evaluated without its pixels")
    }
}

impl Section {
    /// Its [head](Section::head) lies within so many bytes.
    pub const HEAD_BYTES: u64 = 160;

    /// A head and its checksum, a checksum of the rest, and four compressed columns: the tiles, and the parts of their splits.
    pub fn encode(self) -> Bytes {
        const LEVEL: i32 = 3;
        let total = self.tiles.iter().fold(Total::default(), |sum, (&tile, proof)| sum.merge(proof.total(tile)));
        let (mut all, mut lengths, mut last) = (Split::default(), Vec::new(), 0);
        let steps = Vec::from_iter(self.tiles.keys().map(|tile| tile.0 - std::mem::replace(&mut last, tile.0)));
        let mut tiles = Vec::from_iter(self.tiles.into_values());
        for SeamProof { split, .. } in tiles.iter_mut().flat_map(|tile| &mut tile.seams).flatten() {
            lengths.push(split.counts.len());
            all.counts.append(&mut split.counts);
            all.ranks.append(&mut split.ranks);
            all.codes.append(&mut split.codes);
        }
        let Split { counts, ranks, codes } = &all;
        let columns = [
            codec::encode(&(steps, tiles, lengths)),
            codec::encode(counts),
            codec::encode(ranks),
            codec::encode(codes),
        ];
        let body = columns.map(|it| Bytes::from(zstd::bulk::compress(&it, LEVEL).expect("compression in memory")));
        let (head, body) = (codec::encode(&(self.fingerprint, total)), codec::encode(&body));
        [&head, &short_hash(&head)[..], &short_hash(&body), &body].concat().into()
    }

    /// What its first bytes say, unless they are damaged.
    pub fn head(bytes: &[u8]) -> Option<(Fingerprint, Total)> {
        Section::split_head(bytes).map(|(head, _)| head)
    }

    fn split_head(bytes: &[u8]) -> Option<((Fingerprint, Total), &[u8])> {
        let (head, rest) = postcard::take_from_bytes(bytes).ok()?;
        Some((head, rest.strip_prefix(&short_hash(&bytes[..bytes.len() - rest.len()]))?))
    }

    /// `None` if the bytes are damaged.
    pub fn decode(bytes: &[u8]) -> Option<Section> {
        fn column<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
            const BYTES_MAX: u64 = 1 << 30;
            let size = zstd::zstd_safe::get_frame_content_size(bytes).ok()?.filter(|&size| size <= BYTES_MAX)?;
            postcard::from_bytes(&codec::inflate(bytes, size as usize)?).ok()
        }
        let ((fingerprint, _), rest) = Section::split_head(bytes)?;
        let (_, body) = rest.split_first_chunk().filter(|(hash, body)| **hash == short_hash(body))?;
        let [tiles, counts, ranks, codes] = postcard::from_bytes::<[&[u8]; 4]>(body).ok()?;
        let (steps, mut tiles, lengths): (Vec<u32>, Vec<TileProof>, Vec<usize>) = column(tiles)?;
        let all = Split { counts: column(counts)?, ranks: column(ranks)?, codes: column(codes)? };
        let (mut counts, mut ranks, mut codes) = (&all.counts[..], &all.ranks[..], &all.codes[..]);
        for (seam, edges) in tiles.iter_mut().flat_map(|tile| &mut tile.seams).flatten().zip(lengths) {
            let counts = counts.split_off(..edges)?.to_vec();
            let anchors = counts.iter().map(|&count| usize::from(count)).sum();
            seam.split =
                Split { counts, ranks: ranks.split_off(..anchors)?.into(), codes: codes.split_off(..anchors)?.into() };
        }
        let ids = steps.into_iter().scan(0u32, |last, step| {
            *last = last.checked_add(step)?;
            Some(TileId(*last))
        });
        Some(Section { fingerprint, tiles: ids.zip(tiles).collect() })
    }
}
