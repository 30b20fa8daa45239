//! A part of a grid as a solver wants it: for each block of 16 x 16 pixels, a *plane* for each label that is in play there.
//!
//! Planes hold a model's own values, without any loss: bytes, floats, or 16-bit scores. Of 180 probabilities in bytes,
//! three quarters are 0 throughout a block, and take neither memory nor time. Readers only supply values. They become
//! whole numbers in one place, [`Costs`], at whatever precision the solver asks for, and a labeling is
//! [scored](Planes::cost_of) on the values themselves.
//!
//! Planes are the one form in which sources and terms give scores. [Terms](terms) lie beside the values, and a [`Patch`]
//! and the [exact costs](exact_costs) are derived from both.

/// `with_sheet!(values, sheet => expression)` evaluates the expression for a sheet of any kind.
macro_rules! with_sheet {
    ($values:expr, $sheet:ident => $body:expr) => {
        match $values {
            Values::Bytes($sheet, ..) => $body,
            Values::Floats($sheet, _) => $body,
            Values::Words($sheet, _) => $body,
        }
    };
}

mod annex;
mod bytes;
mod costs;
mod dense;
mod logits;
mod runs;
mod sheet;
mod slanted;
mod terms;
#[cfg(test)]
mod tests;
mod transpose;

use std::sync::Arc;

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

pub use self::bytes::ByteLogits;
use super::{Grid, InputError, Label, Patch, Rect, Remainders, SCORE_SHIFT_MAX, Side, Steps, TOP};
use crate::simd::Isa;
use crate::vectorised;
use annex::Annex;
pub use costs::{Block, Costs, Limit};
use costs::{at_least, ceiling_of_words, of_floats, of_words, sum_of_floats};
pub use dense::exact_costs;
use logits::Logits;
use sheet::chosen;
pub use sheet::{
    AREA, Builder, Mask, NO_PIXELS, Plane, SIDE, Sheet, Stack, Value, blocks_of, flags_of, flags_of_byte, holes_of,
    raise, square,
};
pub use slanted::{Canvas, Reach, SLANT, Slanted};
pub use terms::Biases;
use terms::Terms;
pub use transpose::transpose;

/// The part of a model that touches one rectangle, as a [`Patch`] is.
#[derive(Clone, Debug, Default)]
pub struct Planes {
    /// Those of its pixels.
    pub scores: Scores,
    /// As [`Patch::across`].
    pub across: Vec<u32>,
    /// As [`Patch::along`].
    pub along: Vec<u32>,
    /// Whoever asks a grid for planes may set this beforehand.
    pub rim: Rim,
    /// And this.
    pub reader: Reader,
}

/// Who asks for planes. Any grid may ignore this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reader {
    /// One who takes a tile at a time, and may ask for its [offset](Grid::offset) next.
    #[default]
    Tiles,
    /// One who goes through a tile in small [patches](Grid::read).
    Patches,
    /// One who will [drop the preferences](Scores::drop_preferences), which say nothing of how sure a pixel is.
    Confidence,
    /// One who looks only at the [holes](Scores::holes), so that the edges may have any strengths.
    Holes,
    /// One who looks only at the holes and the edges, so that the other pixels may have any scores.
    Edges,
}

/// What is known of the edges that leave a rectangle. A raster must otherwise read all the files around it for those.
/// Any grid may ignore this.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Rim {
    /// Nothing.
    #[default]
    Unknown,
    /// Their strengths, by [`Side`]. An empty side has no edges.
    Known(Arc<[Vec<u32>; 4]>),
    /// They will not be looked at, so they may be given as 0.
    Unwanted,
}

/// The scores of a rectangle's pixels. A clone shares their planes.
#[derive(Clone, Debug)]
pub struct Scores {
    /// Those of the grid.
    pub labels: usize,
    /// See [`Grid::score_shift`].
    pub score_shift: u32,
    /// The planes, and what they mean.
    pub values: Values,
    /// What they are worked on with.
    pub isa: Isa,
    terms: Option<Terms>,
    annex: Option<Annex>,
}

/// The kinds of plane. With bytes and floats, each pixel's best label counts as [`TOP`] steps, and the grid's
/// [offset](Grid::offset) has the rest.
#[derive(Clone, Debug)]
pub enum Values {
    /// Bytes that stand for logits.
    Bytes(Sheet<u8>, Arc<ByteLogits>, Steps),
    /// Logits, all finite. The label after the last may have a plane too, the *rest*. Then every other value that is
    /// [absent](Value::ABSENT) stands for its pixel's rest, and none is less than that.
    Floats(Sheet<f32>, Steps),
    /// Scores as a [`Patch`] has them.
    Words(Sheet<i16>, Remainders),
}

/// What [`Values`] are, in front of their encoding.
#[derive(Serialize, Deserialize)]
enum Kind {
    Bytes(Vec<f32>, Steps),
    Floats(Steps),
    Words,
    /// The biases, and whether preferences follow. After those come the values, with their own kind.
    Terms(Vec<f32>, bool),
    /// An annex follows, and after that any other kind.
    Annex,
}

impl Default for Scores {
    fn default() -> Scores {
        let values = Values::Words(Builder::new(0, 0, 0).finish(), Remainders::default());
        Scores::new(0, 0, values, Isa::best())
    }
}

impl Planes {
    /// Those of a rectangle. An unwanted rim is 0, whatever the grid is.
    pub fn of(grid: &dyn Grid, rect: Rect, rim: Rim) -> Result<Planes, InputError> {
        let (is_unwanted, mut planes) = (rim == Rim::Unwanted, Planes::with_rim(rim));
        grid.planes(rect, &mut planes)?;
        if is_unwanted {
            planes.write_rim(rect);
        }
        Ok(planes)
    }

    /// Empty ones, for a grid to fill.
    pub fn with_rim(rim: Rim) -> Planes {
        Planes { rim, ..Planes::default() }
    }

    /// Gives the edges that leave `rect` their known strengths, or else 0.
    pub fn write_rim(&mut self, Rect { height, width, .. }: Rect) {
        let known = if let Rim::Known(known) = &self.rim { known.clone() } else { Arc::default() };
        let write = |side: Side, edges: &mut [u32], step: usize| {
            let strengths = known[side as usize].iter().chain(std::iter::repeat(&0));
            edges.iter_mut().step_by(step).zip(strengths).for_each(|(edge, &strength)| *edge = strength);
        };
        write(Side::Left, &mut self.across, width + 1);
        write(Side::Right, &mut self.across[width..], width + 1);
        write(Side::Top, &mut self.along[..width], 1);
        write(Side::Bottom, &mut self.along[height * width..], 1);
    }

    /// Gives the edges the lengths that `rect` needs. What they hold is unspecified.
    pub fn resize_edges(&mut self, rect: Rect) {
        self.across.resize(rect.height * (rect.width + 1), 0);
        self.along.resize((rect.height + 1) * rect.width, 0);
    }

    /// The most bytes of a pixel in planes of such values, with the edges.
    pub fn pixel_bytes_max<T: Value>(labels: usize) -> u64 {
        Sheet::<T>::bytes_max(AREA as u64, labels).div_ceil(AREA as u64) + 2 * size_of::<u32>() as u64
    }

    /// Fills them from a grid's dense scores, a few blocks at a time.
    pub fn read_from<G: Grid + ?Sized>(&mut self, grid: &G, rect: Rect) -> Result<(), InputError> {
        let (labels, isa, mut patch) = (grid.shape().labels, Isa::best(), Patch::default());
        self.scores = Scores::default();
        self.resize_edges(rect);
        let mut builder = Builder::new(rect.height, rect.width, blocks_of(rect.height, rect.width).count() * labels);
        for top in (rect.top..rect.bottom()).step_by(SIDE) {
            for left in (rect.left..rect.right()).step_by(dense::PART_WIDTH) {
                let part = Rect { top, left, height: SIDE, width: dense::PART_WIDTH };
                let part = part.intersection(rect).expect("both hold the corner");
                grid.read(part, &mut patch)?;
                dense::add_patch(&mut builder, &patch.scores, part, labels, isa);
                self.copy_edges(rect, [&patch.across, &patch.along], part);
            }
        }
        let values = Values::Words(builder.finish(), grid.remainders());
        self.scores = Scores::new(labels, grid.score_shift(), values, isa);
        Ok(())
    }

    /// Fills them with the part `rect` of others, which lie at the rectangles beside them and together cover it.
    /// `None` if those are of different kinds.
    pub fn gather(&mut self, rect: Rect, sources: &[(Rect, &Planes)]) -> Option<()> {
        let scores: Vec<_> = sources.iter().map(|(place, planes)| (*place, &planes.scores)).collect();
        self.scores = Scores::gather(rect, &scores)?;
        self.resize_edges(rect);
        for (place, other) in if self.reader == Reader::Holes { &[] } else { sources } {
            self.copy_edges(rect, [&other.across, &other.along], *place);
        }
        Some(())
    }

    /// Copies the edges that both `source` and their own `rect` touch.
    pub fn copy_edges(&mut self, rect: Rect, [across, along]: [&[u32]; 2], source: Rect) {
        let wider = |rect: Rect| Rect { width: rect.width + 1, ..rect };
        let taller = |rect: Rect| Rect { height: rect.height + 1, ..rect };
        copy((across, wider(source)), (&mut self.across, wider(rect)));
        copy((along, taller(source)), (&mut self.along, taller(rect)));
    }

    /// The same with their rows as columns. Each edge keeps its first pixel.
    pub fn transposed(self) -> Planes {
        let (Rect { height, width, .. }, mut scores) = (self.scores.extent(), self.scores);
        let (mut across, mut along) = (vec![0; self.along.len()], vec![0; self.across.len()]);
        vectorised!(scores.isa, S => {
            transpose::<S, u32>((&self.along, width), (&mut across, height + 1), height + 1, width);
            transpose::<S, u32>((&self.across, width + 1), (&mut along, height), height, width + 1);
            with_sheet!(&mut scores.values, sheet => *sheet = sheet.transposed::<S>());
            if let Some(Annex(sheet)) = &mut scores.annex {
                *sheet = sheet.transposed::<S>();
            }
            if let Some(Terms { biases, mut preferences, .. }) = scores.terms.take() {
                if let Some(sheet) = &mut preferences {
                    *sheet = sheet.transposed::<S>();
                }
                scores.terms = Some(Terms::new(biases, preferences, scores.extent()));
            }
        });
        Planes { scores, across, along, ..Planes::default() }
    }

    /// Makes a patch of them.
    pub fn into_patch(self, patch: &mut Patch) {
        patch.scores.resize(self.scores.extent().area() * self.scores.labels, 0);
        self.scores.write_dense(&mut patch.scores, self.scores.isa);
        (patch.across, patch.along) = (self.across, self.along);
    }

    /// [`Grid::read`], for a grid that has no patches itself.
    pub fn read_patch<G: Grid + ?Sized>(grid: &G, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        let (across, along) = (std::mem::take(&mut patch.across), std::mem::take(&mut patch.along));
        let mut planes = Planes { across, along, reader: Reader::Patches, ..Planes::default() };
        grid.planes(rect, &mut planes).map(|()| planes.into_patch(patch))
    }

    /// The sum of each pixel's best score, in steps.
    pub fn ceiling(&self) -> i64 {
        match &self.scores.values {
            Values::Words(sheet, remainders) => {
                sheet.stacks().map(|(place, stack)| ceiling_of_words(&stack, place, remainders.is_curved)).sum()
            }
            _ => i64::from(TOP) * self.scores.extent().area() as i64,
        }
    }

    /// It changes with any value or edge and with what a byte stands for, and does not depend on how the input is cut.
    pub fn hash(&self) -> u64 {
        let [across, along] = [&self.across, &self.along].map(|edges| XxHash3_64::oneshot(cast_slice(edges)));
        let mut values = with_sheet!(&self.scores.values, sheet => sheet.hash());
        if let Values::Bytes(_, logits, _) = &self.scores.values {
            values = XxHash3_64::oneshot_with_seed(values, cast_slice(&logits.logits()[..]));
        }
        values = self.scores.terms.as_ref().map_or(values, |terms| terms.hash(values));
        values ^= self.scores.annex.as_ref().map_or(0, |annex| annex.0.hash());
        XxHash3_64::oneshot(cast_slice(&[values, across, along]))
    }

    /// Their costs in words of 2^`shift` units.
    pub fn costs(&self, shift: i32, isa: Isa) -> Costs<'_> {
        Costs::new(&self.scores, shift, isa)
    }

    /// The most that the pixels cost with these labels in the model as it was given, in units. It saturates.
    /// The rows of labels begin `stride` apart.
    pub fn cost_of(&self, labels: &[Label], stride: usize) -> u64 {
        self.cost_with_low_bits(labels, stride, None)
    }

    /// The same. It also writes the low 16 bits of what [`Block::write_wide`] gives each pixel for its label, in units.
    /// They lie as the labels do, and must be 0 beforehand.
    pub fn cost_with_low_bits(&self, labels: &[Label], stride: usize, mut low_bits: Option<&mut [u16]>) -> u64 {
        let (Scores { values, score_shift, isa, .. }, bits) = (&self.scores, self.scores.unit_bits());
        let (mut sum, mut top, mut own, scale) = (0u64, [0.0; AREA], [0.0; AREA], super::power_of_two(bits));
        vectorised!(*isa, S => match values {
            Values::Bytes(..) | Values::Floats(..) => for place in blocks_of(values.extent().height, values.extent().width) {
                let logits = Logits::of(&self.scores, place).expect("they are no words");
                let mut of_block = 0.0;
                let is_done = logits.each_overruled::<S>(labels, stride, #[inline(always)] |pixel, top, own| {
                    let units = (f64::from(top) - f64::from(own)) * scale;
                    of_block += units.ceil();
                    if let Some(out) = &mut low_bits {
                        out[(place.top as usize + pixel / SIDE) * stride + place.left as usize + pixel % SIDE] = units as u32 as u16;
                    }
                });
                if is_done {
                    sum = sum.saturating_add(at_least(of_block));
                    continue;
                }
                let top = logits.top::<S>(&mut top);
                logits.of_labels::<S>(labels, stride, &mut own);
                sum = sum.saturating_add(sum_of_floats(top, &own, bits));
                write_low_bits(&mut low_bits, place, stride, #[inline(always)] |costs| of_floats(top, &own, bits, costs));
            },
            Values::Words(sheet, remainders) => for (place, stack) in sheet.stacks() {
                let own = chosen(&stack, place, labels, stride);
                let costs = stack.top().iter().zip(own).map(|(&best, own)| remainders.cost_max(best, own, *score_shift));
                sum = costs.fold(sum, u64::saturating_add);
                write_low_bits(&mut low_bits, place, stride, #[inline(always)] |costs| {
                    of_words(stack.top(), &own, remainders, bits, costs);
                });
            },
        });
        sum
    }

    /// The memory that they keep in use.
    pub fn bytes(&self) -> usize {
        self.scores.values.bytes()
            + self.scores.terms.as_ref().map_or(0, Terms::bytes)
            + self.scores.annex.as_ref().map_or(0, |annex| annex.0.bytes())
            + (self.across.capacity() + self.along.capacity()) * size_of::<u32>()
    }

    /// Appends them to `bytes`, without what their grid says of itself.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        if let Some(Annex(sheet)) = &self.scores.annex {
            bytes.extend(postcard::to_stdvec(&Kind::Annex).expect("a kind can be encoded"));
            sheet.encode(bytes);
        }
        if let Some(Terms { biases, preferences, .. }) = &self.scores.terms {
            let kind = Kind::Terms(biases.by_label.clone(), preferences.is_some());
            bytes.extend(postcard::to_stdvec(&kind).expect("a kind can be encoded"));
            preferences.iter().for_each(|sheet| sheet.encode(bytes));
        }
        let kind = match &self.scores.values {
            Values::Bytes(_, logits, steps) => Kind::Bytes(logits.logits().to_vec(), *steps),
            Values::Floats(_, steps) => Kind::Floats(*steps),
            Values::Words(..) => Kind::Words,
        };
        bytes.extend(postcard::to_stdvec(&kind).expect("a kind can be encoded"));
        self.scores.values.encode_sheet(bytes);
        bytes.extend_from_slice(cast_slice(&self.across));
        bytes.extend_from_slice(cast_slice(&self.along));
    }

    /// Takes those of a rectangle of a grid off the front of `bytes`, unless they are not such.
    pub fn decode(bytes: &mut &[u8], grid: &dyn Grid, rect: Rect, isa: Isa) -> Option<Planes> {
        let (Rect { height, width, .. }, labels) = (rect, grid.shape().labels);
        let take_kind =
            |bytes: &mut &[u8]| postcard::take_from_bytes(bytes).ok().map(|(kind, rest)| (kind, *bytes = rest).0);
        let (annex, kind) = match take_kind(bytes)? {
            Kind::Annex => (Annex::of(Sheet::decode(bytes, height, width, labels)?), take_kind(bytes)?),
            kind => (None, kind),
        };
        let (kind, terms) = match kind {
            Kind::Terms(biases, has_preferences) if biases.len() == labels => {
                let terms = Terms::decode(biases, has_preferences, bytes, rect)?;
                (take_kind(bytes)?, Some(terms))
            }
            kind => (kind, None),
        };
        let values = vectorised!(isa, _S => Some(match kind {
            Kind::Bytes(logits, steps) => {
                let logits = ByteLogits::new(logits.try_into().ok()?)?;
                Values::Bytes(Sheet::decode(bytes, height, width, labels)?, logits.into(), steps)
            }
            Kind::Floats(steps) => Values::Floats(Sheet::decode(bytes, height, width, labels + 1)?, steps),
            Kind::Words if terms.is_none() => Values::Words(Sheet::decode(bytes, height, width, labels)?, grid.remainders()),
            Kind::Words | Kind::Terms(..) | Kind::Annex => return None,
        }))?;
        let mut planes = Planes {
            scores: Scores { labels, score_shift: grid.score_shift(), values, isa, terms, annex },
            ..Planes::default()
        };
        planes.resize_edges(rect);
        for edges in [&mut planes.across, &mut planes.along] {
            let edges = cast_slice_mut::<u32, u8>(edges);
            edges.copy_from_slice(bytes.split_off(..edges.len())?);
        }
        Some(planes)
    }
}

impl Values {
    /// Those of logits. Words have none.
    pub fn steps(&self) -> Option<Steps> {
        if let Values::Bytes(.., steps) | Values::Floats(_, steps) = self { Some(*steps) } else { None }
    }

    fn extent(&self) -> Rect {
        with_sheet!(self, sheet => sheet.extent())
    }

    /// The memory that they keep in use.
    pub fn bytes(&self) -> usize {
        with_sheet!(self, sheet => sheet.bytes())
    }

    /// See [`Sheet::encode`].
    pub fn encode_sheet(&self, bytes: &mut Vec<u8>) {
        with_sheet!(self, sheet => sheet.encode(bytes));
    }
}

impl Scores {
    /// Without terms.
    pub fn new(labels: usize, score_shift: u32, values: Values, isa: Isa) -> Scores {
        Scores { labels, score_shift, values, isa, terms: None, annex: None }
    }

    /// Their pixels, from row 0 and column 0.
    pub fn extent(&self) -> Rect {
        self.values.extent()
    }

    /// See [`Planes::gather`].
    pub fn gather(rect: Rect, sources: &[(Rect, &Scores)]) -> Option<Scores> {
        macro_rules! gathered {
            ($kind:ident) => {{
                let sheets = sources.iter().map(|(place, scores)| match &scores.values {
                    Values::$kind(sheet, ..) => Some((*place, sheet)),
                    _ => None,
                });
                let sheets = sheets.collect::<Option<Vec<_>>>()?;
                vectorised!(sources[0].1.isa, _S => Sheet::gather(rect, &sheets))
            }};
        }
        let first = sources.first()?.1;
        let values = match &first.values {
            Values::Bytes(_, logits, steps) => Values::Bytes(gathered!(Bytes), logits.clone(), *steps),
            Values::Floats(_, steps) => Values::Floats(gathered!(Floats), *steps),
            Values::Words(_, remainders) => Values::Words(gathered!(Words), *remainders),
        };
        let terms = Vec::from_iter(sources.iter().filter_map(|(place, scores)| Some((*place, scores.terms.as_ref()?))));
        let terms = match terms.len() {
            0 => None,
            count if count == sources.len() => Some(vectorised!(first.isa, _S => Terms::gather(rect, &terms))?),
            _ => return None,
        };
        Some(Scores { values, terms, annex: Annex::gather(rect, sources), ..*first })
    }

    /// Copies the planes that they share with others, which can then be freed.
    pub fn unshare(&mut self) {
        with_sheet!(&mut self.values, sheet => *sheet = sheet.unshared());
    }

    /// Holds some pixels at a label, which then scores [`TOP`]. They are given by their places, row by row.
    pub fn pin(&mut self, pins: &[(usize, Label)]) {
        if !pins.is_empty() {
            with_sheet!(&mut self.values, sheet => *sheet = sheet.pinned(pins));
            self.terms = self.terms.take().map(|terms| Terms::new(terms.biases, terms.preferences, self.extent()));
        }
    }

    /// If they are words: gives one label of some such pixels a score, and all their other labels the score `rest`.
    pub fn set_words(&mut self, pixels: &[(usize, (Label, i16))], rest: i16) {
        if let Values::Words(sheet, _) = &mut self.values
            && !pixels.is_empty()
        {
            *sheet = sheet.overwritten(self.labels, pixels.iter().copied(), rest);
        }
    }

    /// Gives some such holes data, with the same score for all labels, which stands for 0. They take no bias
    /// that has been added already.
    pub fn fill(&mut self, holes: &[usize]) {
        if !holes.is_empty() {
            if let Some(terms) = self.terms.take() {
                self.terms = Some(Terms::new(terms.biases, terms.preferences, self.extent()));
                self.annex = Annex::exempting(self.annex.take(), self.extent(), holes);
            }
            with_sheet!(&mut self.values, sheet => *sheet = sheet.overwritten(self.labels, holes.iter().map(|&pixel| (pixel, (0, Zeroable::zeroed()))), Zeroable::zeroed()));
        }
    }

    /// Whether each pixel is a hole, row by row. In a grid that has holes, those of 16-bit scores are the pixels at which
    /// the second label has the least.
    pub fn holes(&self) -> Vec<bool> {
        let extent = self.extent();
        let mut holes = vec![false; extent.area()];
        let mut mark = |place: Rect, flags: Plane<bool>| {
            for (y, flags) in (place.top as usize..).zip(&flags.as_chunks::<SIDE>().0[..place.height]) {
                holes[y * extent.width + place.left as usize..][..place.width].copy_from_slice(&flags[..place.width]);
            }
        };
        match &self.values {
            Values::Words(sheet, _) => {
                for (place, stack) in sheet.stacks() {
                    let (second, is_held) = (stack.plane_of(1).unwrap_or(&[i16::MIN; AREA]), flags_of(stack.held));
                    mark(place, std::array::from_fn(|pixel| second[pixel] == i16::MIN && !is_held[pixel]));
                }
            }
            values => with_sheet!(values, sheet => for (place, stack) in sheet.stacks() {
                if *stack.holes != NO_PIXELS {
                    mark(place, flags_of(stack.holes));
                }
            }),
        }
        holes
    }

    /// A value of 1 is 2^this units.
    fn unit_bits(&self) -> i32 {
        // A description may come over the network.
        let score_shift = self.score_shift.min(SCORE_SHIFT_MAX) as i32;
        score_shift + self.values.steps().map_or(0, Steps::bits)
    }
}

#[inline(always)]
fn write_low_bits(out: &mut Option<&mut [u16]>, place: Rect, stride: usize, make: impl FnOnce(&mut Plane<u32>)) {
    let (Some(out), mut costs) = (out, [0; AREA]) else { return };
    make(&mut costs);
    for (y, costs) in costs.as_chunks::<SIDE>().0[..place.height].iter().enumerate() {
        let row = &mut out[(place.top as usize + y) * stride + place.left as usize..][..place.width];
        match <&mut [u16; SIDE]>::try_from(&mut *row) {
            Ok(row) => (0..SIDE).for_each(|x| row[x] = costs[x] as u16),
            Err(_) => row.iter_mut().zip(costs).for_each(|(word, &cost)| *word = cost as u16),
        }
    }
}

/// Copies where two arrays overlap. Each covers a rectangle.
fn copy((from, source): (&[u32], Rect), (to, target): (&mut [u32], Rect)) {
    let Some(both) = source.intersection(target) else { return };
    let start = |rect: Rect, y: u64| (y - rect.top) as usize * rect.width + (both.left - rect.left) as usize;
    for y in both.top..both.bottom() {
        to[start(target, y)..][..both.width].copy_from_slice(&from[start(source, y)..][..both.width]);
    }
}
