//! From a block of a raster to the [sheets](Sheet) of its cells, which hold its values by label, without any loss.

use std::ops::Range;
use std::sync::Arc;

use seamline_model::planes::{AREA, Builder, ByteLogits, NO_PIXELS, Plane, SIDE, Sheet, Value, Values};
use seamline_model::planes::{blocks_of, holes_of, raise, square, transpose};
use seamline_model::simd::Simd;
use seamline_model::{Image, InputError, LABELS_MAX, Label, Pixels, Rect, Remainders, Steps, vectorised};

use super::quantise::Quantiser;
use super::{ScoreKind, holes};
use crate::cache::Room;
use crate::read::{Band, Bytes, Opened, STRIPE_BYTES, WithData};
use crate::rects;

/// A raster of scores, and how its values become planes. One with a single band has two labels: the band is the second
/// one's probability, or its log odds.
pub(super) struct Converter {
    pub raster: Opened,
    pub labels: usize,
    pub quantiser: Quantiser,
    pub form: Form,
}

/// What the planes hold.
pub(super) enum Form {
    Bytes(Arc<ByteLogits>, Steps),
    Floats(Steps),
    /// Scores that [keep their own size](super::quantise).
    Words,
}

/// A converted block.
pub(super) struct Converted {
    /// Whether each pixel has data.
    pub valid: Vec<bool>,
    /// Whether some pixel's words were moved to fit.
    pub has_moved: bool,
}

/// The planes of a block's bands that are not all 0.
struct Collected {
    block: Rect,
    /// For each row of squares of 16 pixels, in the order in which they came.
    rows: Vec<Row>,
    /// For each square, each pixel's greatest value.
    tops: Vec<Plane<u8>>,
}

#[derive(Default)]
struct Row {
    /// They are all of one size, so that the allocator hands out the same memory again.
    slabs: Vec<Vec<Plane<u8>>>,
    /// The square of each plane, and its label.
    owners: Vec<(u16, Label)>,
}

/// With so many probabilities of 16 bits, most are their pixel's least.
const SPARSE_LABELS: Range<usize> = 32..LABELS_MAX;

const SLAB_PLANES: usize = 128;

impl Converter {
    pub fn new(raster: Opened, quantiser: Quantiser, steps: Option<Steps>) -> Converter {
        let bands = raster.header().bands;
        let values = raster.byte_values().filter(|values| bands > 1 && values.iter().all(|&it| quantiser.allows(it)));
        let form = match (steps, values.and_then(|values| ByteLogits::new(values.map(|it| quantiser.logit(it))))) {
            (Some(steps), Some(logits)) => Form::Bytes(logits.into(), steps),
            (Some(steps), None) => Form::Floats(steps),
            (None, _) => Form::Words,
        };
        Converter { raster, labels: bands.max(2), quantiser, form }
    }

    /// Reads `block` into cells that cover it, and gives each to `take` as soon as it is made. Their corners lie on its own
    /// mesh of 16 pixels.
    pub fn convert(
        &self,
        block: Rect,
        places: &[Rect],
        mut take: impl FnMut(Rect, Values),
    ) -> Result<Converted, InputError> {
        if let Form::Bytes(logits, steps) = &self.form
            && let Some((collected, valid)) = self.collect(block)?
        {
            let _room = Room::make(collected.rows.iter().map(|row| (row.owners.len() * AREA) as u64).sum());
            for &place in places {
                let sheet = vectorised!(self.quantiser.isa, _S => collected.sheet(place, &valid));
                take(place, Values::Bytes(sheet, logits.clone(), *steps));
            }
            return Ok(Converted { valid, has_moved: false });
        }
        let mut converted = Converted { valid: vec![true; block.area()], has_moved: false };
        let (mut bytes, mut floats) = (Bytes::default(), Pixels::default());
        for &place in places {
            let valid = (&mut converted.valid[..], block);
            let cell = match &self.form {
                Form::Bytes(logits, steps) if self.labels >= SIDE => {
                    Values::Bytes(self.sparse_sheet(place, valid, &mut bytes)?, logits.clone(), *steps)
                }
                Form::Bytes(logits, steps) => {
                    let sheet = self.sheet(place, valid, |part, planes| self.read_bytes(part, &mut bytes, planes))?;
                    Values::Bytes(sheet, logits.clone(), *steps)
                }
                Form::Floats(steps) if self.has_rest() => Values::Floats(self.sheet_with_rest(place, valid)?, *steps),
                Form::Floats(steps) => {
                    Values::Floats(self.sheet(place, valid, |part, planes| self.read_logits(part, planes))?, *steps)
                }
                Form::Words => {
                    let has_moved = &mut converted.has_moved;
                    let read = |part, planes: &mut _| self.read_words(part, &mut floats, planes, has_moved);
                    Values::Words(self.sheet(place, valid, read)?, Remainders::default())
                }
            };
            take(place, cell);
        }
        Ok(converted)
    }

    /// A cell without any data.
    pub fn void(&self, Rect { height, width, .. }: Rect) -> Values {
        fn holes<T: Value>(height: usize, width: usize) -> Sheet<T> {
            let mut builder = Builder::new(height, width, blocks_of(height, width).count());
            blocks_of(height, width).for_each(|_| builder.end_block(&[u16::MAX; SIDE]));
            builder.finish()
        }
        match &self.form {
            Form::Bytes(logits, steps) => Values::Bytes(holes(height, width), logits.clone(), *steps),
            Form::Floats(steps) => Values::Floats(holes(height, width), *steps),
            Form::Words => {
                let mut builder = Builder::new(height, width, blocks_of(height, width).count());
                for _ in blocks_of(height, width) {
                    builder.add(0, &[0; AREA]);
                    builder.end_block(&NO_PIXELS);
                }
                Values::Words(builder.finish(), Remainders::default())
            }
        }
    }

    /// A cell that the scratch space has kept.
    pub fn decode(&self, mut bytes: &[u8], Rect { height, width, .. }: Rect) -> Option<Values> {
        let (bytes, labels) = (&mut bytes, self.labels);
        vectorised!(self.quantiser.isa, _S => Some(match &self.form {
            Form::Bytes(logits, steps) => Values::Bytes(Sheet::decode(bytes, height, width, labels)?, logits.clone(), *steps),
            Form::Floats(steps) => Values::Floats(Sheet::decode(bytes, height, width, labels + 1)?, *steps),
            Form::Words => Values::Words(Sheet::decode(bytes, height, width, labels)?, Remainders::default()),
        }))
    }

    /// A value for each label, pixel by pixel.
    pub fn read_floats(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.raster.read(rect, pixels)?;
        if self.raster.bands() == 1 {
            pixels.values = pixels.values.iter().flat_map(|&second| [self.first_of_two(second), second]).collect();
        }
        Ok(())
    }

    #[inline(always)]
    fn first_of_two(&self, second: f32) -> f32 {
        let certain = if self.quantiser.is_whole { f32::from(u8::MAX) } else { 1.0 };
        match self.quantiser.kind {
            ScoreKind::Logits => 0.0,
            ScoreKind::Probabilities => (certain - second).clamp(0.0, certain),
        }
    }

    /// `None` unless the raster is stored by bands.
    fn collect(&self, block: Rect) -> Result<Option<(Collected, Vec<bool>)>, InputError> {
        let (mut collected, mut label) = (None, 0);
        let valid = self.raster.each_byte_band(block, |band| {
            let collected = collected.get_or_insert_with(|| Collected::new(block));
            vectorised!(self.quantiser.isa, _S => collected.add(label as Label, band));
            label += 1;
        })?;
        Ok(collected.zip(valid).map(|(collected, with_data)| {
            let valid = match with_data {
                WithData::These(valid) => valid,
                WithData::UnlessAllZero => vectorised!(self.quantiser.isa, _S => collected.are_not_zero()),
            };
            (collected, valid)
        }))
    }

    /// Makes a cell of a few squares at a time. `read` fills in their planes, and says which pixels have data.
    fn sheet<T: Value>(
        &self,
        place: Rect,
        valid: (&mut [bool], Rect),
        mut read: impl FnMut(Rect, &mut Vec<T>) -> Result<Vec<bool>, InputError>,
    ) -> Result<Sheet<T>, InputError> {
        let squares = place.height.div_ceil(SIDE) * place.width.div_ceil(SIDE);
        let _room = Room::make(Sheet::<T>::bytes_max((squares * AREA) as u64, self.labels));
        let (mut builder, mut planes) = (Builder::new(place.height, place.width, squares * self.labels), Vec::new());
        let has_holes_in_words = matches!(self.form, Form::Words);
        for part in self.stripes::<T>(place) {
            let own = read(part, &mut planes)?;
            rects::copy((&own, part), (&mut *valid.0, valid.1), 1);
            let valid = (!has_holes_in_words).then_some(&own[..]);
            vectorised!(self.quantiser.isa, _S => builder.add_row(&planes, (part.height, part.width), valid));
        }
        Ok(builder.finish())
    }

    /// Those few squares.
    fn stripes<T>(&self, place: Rect) -> impl Iterator<Item = Rect> {
        let width = (STRIPE_BYTES / (AREA * self.labels * size_of::<T>())).max(4) * SIDE;
        let parts = rects::parts(Rect { top: 0, left: 0, ..place }, SIDE, width);
        parts.map(move |part| Rect { top: place.top + part.top, left: place.left + part.left, ..part })
    }

    /// The same for pixels of many bytes, of which only the labels that a square has are turned into planes.
    fn sparse_sheet(
        &self,
        place: Rect,
        valid: (&mut [bool], Rect),
        bytes: &mut Bytes,
    ) -> Result<Sheet<u8>, InputError> {
        let squares = place.height.div_ceil(SIDE) * place.width.div_ceil(SIDE);
        let _room = Room::make(Sheet::<u8>::bytes_max((squares * AREA) as u64, self.labels));
        let mut builder = Builder::new(place.height, place.width, squares * self.labels);
        for part in self.stripes::<u8>(place) {
            self.raster.read_bytes(part, bytes)?;
            rects::copy((&bytes.valid, part), (&mut *valid.0, valid.1), 1);
            vectorised!(self.quantiser.isa, S => for left in (0..part.width).step_by(SIDE) {
                let size = (part.height, SIDE.min(part.width - left));
                let pixels = (&bytes.values[left * self.labels..], part.width * self.labels);
                add_present::<S>(&mut builder, pixels, size, self.labels);
                builder.end_block(&holes_of(&bytes.valid[left..], part.width, size));
            });
        }
        Ok(builder.finish())
    }

    fn has_rest(&self) -> bool {
        let header = self.raster.header();
        self.quantiser.kind == ScoreKind::Probabilities && !header.is_wide && SPARSE_LABELS.contains(&self.labels)
    }

    /// A cell of floats in which each pixel's least probability is its [rest](Values::Floats).
    fn sheet_with_rest(&self, place: Rect, valid: (&mut [bool], Rect)) -> Result<Sheet<f32>, InputError> {
        let (squares, quantiser) = (place.height.div_ceil(SIDE) * place.width.div_ceil(SIDE), &self.quantiser);
        let (mut room, mut planes) = (Room::make(0), 0);
        let (mut builder, mut pixels) = (Builder::new(place.height, place.width, squares * SIDE), Pixels::default());
        for part in self.stripes::<f32>(place) {
            let labels = self.raster.read_with_least(part, &mut pixels)?;
            self.check_probabilities(&pixels, part)?;
            rects::copy((&pixels.valid, part), (&mut *valid.0, valid.1), 1);
            let (bands, least) = pixels.values.split_at(labels.len() * part.area());
            vectorised!(quantiser.isa, _S => for left in (0..part.width).step_by(SIDE) {
                let size = (part.height, SIDE.min(part.width - left));
                let mut least = square(&least[left..], part.width, size);
                for (&label, band) in labels.iter().zip(bands.chunks_exact(part.area())) {
                    let mut plane = square(&band[left..], part.width, size);
                    if plane.iter().zip(&least).fold(false, |any, (own, least)| any | (own > least)) {
                        for (own, &least) in plane.iter_mut().zip(&least) {
                            *own = if *own > least { quantiser.log_of(*own) } else { f32::ABSENT };
                        }
                        builder.add(label as Label, &plane);
                        planes += 1;
                    }
                }
                least.iter_mut().for_each(|least| *least = quantiser.log_of(*least));
                builder.add(self.labels as Label, &least);
                builder.end_block(&holes_of(&pixels.valid[left..], part.width, size));
            });
            // The builder's memory doubles as it grows.
            room.grow_to((2 * planes * size_of::<Plane<f32>>()).next_multiple_of(1 << 20) as u64);
        }
        Ok(builder.finish())
    }

    /// The values come band by band.
    fn check_probabilities(&self, Pixels { values, valid }: &Pixels, part: Rect) -> Result<(), InputError> {
        let quantiser = &self.quantiser;
        let is_wrong = |&at: &usize| valid[at % part.area()] && !quantiser.allows(values[at]);
        if !vectorised!(quantiser.isa, _S => values.iter().fold(true, |all, &value| all & quantiser.allows(value)))
            && let Some(at) = (0..values.len()).filter(is_wrong).min_by_key(|at| at % part.area())
        {
            return Err(self.refusal(values[at], part, at % part.area()));
        }
        Ok(())
    }

    fn read_bytes(&self, part: Rect, bytes: &mut Bytes, planes: &mut Vec<u8>) -> Result<Vec<bool>, InputError> {
        self.raster.read_bytes(part, bytes)?;
        self.by_label(&bytes.values, planes);
        Ok(std::mem::take(&mut bytes.valid))
    }

    fn read_logits(&self, part: Rect, planes: &mut Vec<f32>) -> Result<Vec<bool>, InputError> {
        let (mut pixels, quantiser) = (Pixels { values: std::mem::take(planes), valid: Vec::new() }, &self.quantiser);
        self.raster.read_bands(part, &mut pixels)?;
        if self.raster.bands() == 1 {
            pixels.values.extend_from_within(..);
            pixels.values[..part.area()].iter_mut().for_each(|value| *value = self.first_of_two(*value));
        }
        if quantiser.kind == ScoreKind::Probabilities {
            self.check_probabilities(&pixels, part)?;
            vectorised!(quantiser.isa, _S => pixels.values.iter_mut().for_each(|it| *it = quantiser.log_of(*it)));
        }
        *planes = pixels.values;
        Ok(pixels.valid)
    }

    fn read_words(
        &self,
        part: Rect,
        floats: &mut Pixels,
        planes: &mut Vec<i16>,
        has_moved: &mut bool,
    ) -> Result<Vec<bool>, InputError> {
        self.read_floats(part, floats)?;
        let mut scores = vec![0; floats.values.len()];
        let outcome = self.quantiser.row(&floats.values, &floats.valid, &mut scores);
        *has_moved |= outcome.map_err(|(pixel, value)| self.refusal(value, part, pixel))?;
        holes::blank_scores(&floats.valid, &mut scores);
        self.by_label(&scores, planes);
        Ok(std::mem::take(&mut floats.valid))
    }

    fn by_label<T: Value>(&self, by_pixel: &[T], planes: &mut Vec<T>) {
        let (labels, pixels) = (self.labels, by_pixel.len() / self.labels);
        planes.resize(by_pixel.len(), T::ABSENT);
        vectorised!(self.quantiser.isa, S => transpose::<S, T>((by_pixel, labels), (planes, pixels), pixels, labels));
    }

    fn refusal(&self, value: f32, part: Rect, pixel: usize) -> InputError {
        let why = match self.quantiser.kind {
            ScoreKind::Probabilities => {
                "is no probability; declare it if it means no data, bring probabilities into the range from 0 to 1, or \
                 if these are logits, say so"
            }
            ScoreKind::Logits => {
                "lies over 65,535 below its pixel's best and still has a chance; give these logits as floats"
            }
        };
        let (y, x) = (part.top + (pixel / part.width) as u64, part.left + (pixel % part.width) as u64);
        InputError::Invalid(format!("{} holds {value} at row {y}, column {x}, which {why}", self.raster.name()))
    }
}

/// Adds the planes that are not all 0 in a square of pixels, whose rows begin `stride` apart. It takes 16 labels at a time.
#[inline(always)]
fn add_present<S: Simd>(
    builder: &mut Builder<u8>,
    (values, stride): (&[u8], usize),
    (height, width): (usize, usize),
    labels: usize,
) {
    let mut planes = [[0; AREA]; SIDE];
    for next in (0..labels).step_by(SIDE) {
        // The last labels overlap those before.
        let (first, mut any) = (next.min(labels - SIDE), 0);
        for y in 0..height {
            for pixel in values[y * stride..][..width * labels].chunks_exact(labels) {
                any |= u128::from_ne_bytes(*pixel[first..].first_chunk().expect("there are so many labels"));
            }
        }
        let mut any = any.to_ne_bytes();
        any[..next - first].fill(0);
        if any == [0; SIDE] {
            continue;
        }
        for y in 0..height {
            let rows = (&mut planes.as_flattened_mut()[y * SIDE..], AREA);
            transpose::<S, u8>((&values[y * stride + first..], labels), rows, width, SIDE);
        }
        for (label, (plane, _)) in (first..).zip(planes.iter().zip(any)).filter(|(_, (_, any))| *any != 0) {
            builder.add(label as Label, plane);
        }
    }
}

impl Collected {
    fn new(block: Rect) -> Collected {
        let (rows, columns) = (block.height.div_ceil(SIDE), block.width.div_ceil(SIDE));
        Collected { block, rows: (0..rows).map(|_| Row::default()).collect(), tops: vec![[0; AREA]; rows * columns] }
    }

    #[inline(always)]
    fn are_not_zero(&self) -> Vec<bool> {
        let mut flags = vec![false; self.block.area()];
        for (y, row) in flags.chunks_exact_mut(self.block.width).enumerate() {
            let (whole, rest) = row.as_chunks_mut::<SIDE>();
            let tops = self.tops[y / SIDE * self.block.width.div_ceil(SIDE)..].iter();
            let mut parts = tops.map(|top| top.as_chunks::<SIDE>().0[y % SIDE].map(|value| value > 0));
            whole.iter_mut().zip(&mut parts).for_each(|(flags, part)| *flags = part);
            rest.iter_mut().zip(parts.flatten()).for_each(|(flag, is_not_zero)| *flag = is_not_zero);
        }
        flags
    }

    #[inline(always)]
    fn add(&mut self, label: Label, Band { values, stride, marks }: Band<'_>) {
        /// So many columns are looked at together.
        const SPAN: usize = Band::LINE;
        let Rect { height, width, .. } = self.block;
        if stride == 0 && values[..width].iter().all(|&value| value == 0) {
            return;
        }
        let (has_marks, spans) = (!marks.is_empty() && stride.is_multiple_of(SPAN), stride / SPAN);
        for top in (0..height).step_by(SIDE) {
            let (rows, Row { slabs, owners }) = (SIDE.min(height - top), &mut self.rows[top / SIDE]);
            let marks = has_marks.then(|| &marks[top * spans..][..rows * spans]);
            if marks.is_some_and(|marks| marks.iter().fold(0, |any, mark| any | mark) == 0) {
                continue;
            }
            for first in (0..width).step_by(SPAN) {
                if marks.is_some_and(|marks| (0..rows).fold(0, |any, y| any | marks[y * spans + first / SPAN]) == 0) {
                    continue;
                }
                let (corner, mut any) = (&values[top * stride + first..], [0; SPAN]);
                if rows == SIDE && first + SPAN <= width {
                    for y in 0..SIDE {
                        any.iter_mut().zip(&corner[y * stride..][..SPAN]).for_each(|(any, byte)| *any |= byte);
                    }
                } else {
                    any = [1; SPAN];
                }
                for (left, any) in (first..width).step_by(SIDE).zip(any.as_chunks::<SIDE>().0) {
                    if *any != [0; SIDE] {
                        let plane = square(&corner[left - first..], stride, (rows, SIDE.min(width - left)));
                        raise(&mut self.tops[top / SIDE * width.div_ceil(SIDE) + left / SIDE], &plane);
                        if owners.len().is_multiple_of(SLAB_PLANES) {
                            slabs.push(Vec::with_capacity(SLAB_PLANES));
                        }
                        slabs[owners.len() / SLAB_PLANES].push(plane);
                        owners.push(((left / SIDE) as u16, label));
                    }
                }
            }
        }
    }

    #[inline(always)]
    fn sheet(&self, place: Rect, valid: &[bool]) -> Sheet<u8> {
        let (top, left) = ((place.top - self.block.top) as usize, (place.left - self.block.left) as usize);
        let rows = &self.rows[top / SIDE..][..place.height.div_ceil(SIDE)];
        let columns = left / SIDE..(left + place.width).div_ceil(SIDE);
        let mut holes = Vec::with_capacity(rows.len() * columns.len());
        for square in blocks_of(place.height, place.width) {
            let corner = (top + square.top as usize) * self.block.width + left + square.left as usize;
            holes.push(holes_of(&valid[corner..], self.block.width, (square.height, square.width)));
        }
        let own = rows.iter().flat_map(|row| &row.owners).filter(|(column, _)| columns.contains(&(*column).into()));
        // A square with holes may need one more plane.
        let count = own.count() + holes.iter().filter(|&holes| *holes != NO_PIXELS).count();
        let (mut builder, mut stacks) =
            (Builder::new(place.height, place.width, count), vec![Vec::new(); columns.len()]);
        for (Row { slabs, owners }, holes) in rows.iter().zip(holes.chunks(columns.len())) {
            for (plane, &(column, label)) in slabs.iter().flatten().zip(owners) {
                if columns.contains(&column.into()) {
                    plane.chunks(64).for_each(|line| seamline_model::simd::prefetch(line.as_ptr()));
                    stacks[usize::from(column) - columns.start].push((label, plane));
                }
            }
            for (stack, holes) in stacks.iter_mut().zip(holes) {
                for (label, plane) in stack.drain(..) {
                    builder.add(label, plane);
                }
                builder.end_block(holes);
            }
        }
        builder.finish()
    }
}
