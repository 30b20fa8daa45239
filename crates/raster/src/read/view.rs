//! What a job makes of a raster beyond what its files say. It is settled once, when the raster is described, and every
//! machine then reads it the same way.

use seamline_model::{InputError, Pixels, Rect};
use seamline_store::Place;
use serde::{Deserialize, Serialize};

use super::{BandSink, Bytes, Header, OneFile, Raster, Source, Stamped, Values};
use crate::{Nodata, rects};

/// Three classes in bytes that add up to so much leave no room for a fourth that is certain.
const THREE_BYTES_FULL: u16 = 250;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct View {
    pub alpha: Option<AlphaBand>,
    pub blank: Option<Blank>,
    pub frame: Option<Frame>,
    /// Whether a mosaic's files cover those beneath even where a band that they call alpha is 0, since that is no mask.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_opaque: bool,
    /// Whether its whole numbers are probabilities as they stand, as floats are, and not rounded parts of some total.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_unrounded: bool,
}

/// What the fourth of four bytes is, which GDAL calls alpha whatever it holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum AlphaBand {
    /// A mask, and no class.
    Mask,
    /// A mask that stays a band too, since weights may have been learned with it.
    MaskAndBand,
    /// A class, as far as a sample shows. A pixel that proves otherwise is an error.
    Unsettled,
}

/// A pixel with this value in every band rules out every class, so it has no data.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Blank {
    Zero,
    MinusInfinity,
}

/// Another grid with the same pixels, which has no data where the raster does not reach.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Frame {
    /// Its rows and columns.
    pub size: [u64; 2],
    /// Its row and column of the raster's first pixel.
    pub corner: [i32; 2],
}

struct Viewed {
    place: Place,
    values: Box<dyn Values>,
    /// The raster's own.
    bands: usize,
    alpha: Option<AlphaBand>,
    blank: Nodata,
    /// The raster's own, or that which its catalogue states.
    nodata: Nodata,
}

struct Framed {
    values: Box<dyn Values>,
    bands: usize,
    corner: [i64; 2],
    /// The frame's pixels that the raster has.
    covered: Rect,
}

impl Raster {
    /// The same raster, in which any booleans are the probabilities 0 and 1.
    pub(crate) fn with_certain_booleans(self) -> Raster {
        let is_unrounded = self.header.doubts.is_boolean;
        self.viewed(View { is_unrounded, ..View::default() })
    }

    /// The same raster with more of a view.
    pub(crate) fn viewed(self, more: View) -> Raster {
        let View { alpha, blank, frame, is_opaque, is_unrounded } = self.view;
        let view = View {
            alpha: more.alpha.or(alpha),
            blank: more.blank.or(blank),
            frame: more.frame.or(frame),
            is_opaque: more.is_opaque || is_opaque,
            is_unrounded: more.is_unrounded || is_unrounded,
        };
        Raster { header: more.header(self.header), view, ..self }
    }
}

impl View {
    pub fn is_plain(&self) -> bool {
        *self == View::default()
    }

    fn header(self, mut header: Header) -> Header {
        if self.alpha == Some(AlphaBand::Mask) && header.bands > 1 {
            header.bands -= 1;
            header.names.truncate(header.bands);
            header.doubts.other_names.iter_mut().for_each(|names| names.truncate(header.bands));
        }
        if let Some(frame) = self.frame {
            [header.height, header.width] = frame.size;
        }
        header.is_whole &= !self.is_unrounded;
        header.has_holes |= !View { alpha: self.alpha.filter(|&it| it != AlphaBand::Unsettled), ..self }.is_plain();
        header
    }

    /// `stated` is a nodata value that only the raster's catalogue has.
    pub(super) fn apply(self, stated: Nodata, mut source: Source, place: &Place) -> Source {
        let (own, header) = (&source.header, self.header(source.header.clone()));
        let stored_zero = |&[scale, offset]: &[f32; 2]| (-offset / scale).round();
        let zero = stored_zero(&source.scales[0]);
        let blank = match self.blank {
            Some(Blank::Zero) if source.scales.iter().all(|it| stored_zero(it) == zero) => Nodata::InAll(zero),
            Some(Blank::MinusInfinity) => Nodata::InAll(f32::NEG_INFINITY),
            _ => Nodata::Unset,
        };
        if self.is_opaque {
            source.values.make_opaque();
        }
        if let Nodata::InAll(value) = blank {
            source.values.see_through(super::vrt::Blank { value, classes: header.bands });
        }
        if stated != Nodata::Unset {
            let (place, values, bands) = (place.clone(), source.values, own.bands);
            source.values = Box::new(Viewed { place, values, bands, alpha: None, blank: stated, nodata: stated });
        }
        if self.alpha.is_some() || ![Nodata::Unset, source.values.nodata()].contains(&blank) {
            let (place, nodata, values) = (place.clone(), source.values.nodata(), source.values);
            source.values = Box::new(Viewed { place, values, bands: own.bands, alpha: self.alpha, blank, nodata });
        }
        if let Some(frame) = self.frame {
            let (corner, covered) = (frame.corner.map(i64::from), frame.covered_by(own));
            source.values = Box::new(Framed { values: source.values, bands: header.bands, corner, covered });
        }
        source.scales.truncate(header.bands);
        Source { header, ..source }
    }
}

impl Frame {
    /// Those of its pixels that a raster of this size has. There may be none.
    pub fn covered_by(self, raster: &Header) -> Rect {
        let span = |axis: usize, length: u64| {
            let within = |offset: u64| offset.saturating_add_signed(self.corner[axis].into()).min(self.size[axis]);
            (within(0), (within(length) - within(0)) as usize)
        };
        let ((top, height), (left, width)) = (span(0, raster.height), span(1, raster.width));
        Rect { top, left, height, width }
    }
}

/// Makes holes of the pixels whose last band is 0, and takes that band out.
pub(super) fn take_alpha<T: Copy + Into<f32>>(values: &mut Vec<T>, valid: &mut [bool], bands: usize) {
    for (i, valid) in valid.iter_mut().enumerate() {
        *valid &= values[(i + 1) * bands - 1].into() != 0.0;
        values.copy_within(i * bands..(i + 1) * bands - 1, i * (bands - 1));
    }
    values.truncate(valid.len() * (bands - 1));
}

impl Viewed {
    fn heed_alpha<T: Copy + Into<f32>>(&self, values: &mut Vec<T>, valid: &mut [bool]) -> Result<(), InputError> {
        let last = self.bands - 1;
        let mut pixels = values.chunks_exact(self.bands).zip(&mut *valid);
        let is_opaque_and_full = |pixel: &[T]| {
            pixel[last].into() == 255.0
                && pixel[..last].iter().map(|&it| it.into()).sum::<f32>() >= THREE_BYTES_FULL.into()
        };
        match self.alpha {
            Some(AlphaBand::Mask) => take_alpha(values, valid, self.bands),
            Some(AlphaBand::MaskAndBand) => pixels.for_each(|(pixel, valid)| *valid &= pixel[last].into() != 0.0),
            Some(AlphaBand::Unsettled) if pixels.any(|(pixel, valid)| *valid && is_opaque_and_full(pixel)) => {
                return Err(super::mistake::Mistake::AlphaAsClass.refusal(&self.place, &Vec::from_iter(0..self.bands)));
            }
            _ => {}
        }
        Ok(())
    }

    fn bands_shown(&self) -> usize {
        self.bands - usize::from(self.alpha == Some(AlphaBand::Mask))
    }
}

impl Values for Viewed {
    fn expect(&self, rect: Rect) {
        self.values.expect(rect);
    }

    fn block_around(&self, y: u64, x: u64) -> Option<Rect> {
        self.values.block_around(y, x)
    }

    fn left_out(&self, rect: Rect) -> Result<Option<f32>, InputError> {
        Ok(self.values.left_out(rect)?.map(|value| if self.blank.has_value(value) { f32::NAN } else { value }))
    }

    fn stamps(&self, of_blocks: bool) -> Result<Option<Vec<Stamped>>, InputError> {
        self.values.stamps(of_blocks)
    }

    fn read_with_alpha(&self, rect: Rect, pixels: &mut Pixels) -> Result<bool, InputError> {
        Ok(self.alpha.is_none() && self.values.read_with_alpha(rect, pixels)?)
    }

    fn some_file(&self, area: Rect) -> Result<Option<OneFile<'_>>, InputError> {
        let Some((frame, read)) = self.values.some_file(area)?.filter(|_| self.alpha.is_none()) else {
            return Ok(None);
        };
        let marked = move |rect, pixels: &mut Pixels| read(rect, pixels).map(|()| self.blank.mark(pixels, self.bands));
        Ok(Some((frame, Box::new(marked))))
    }

    fn has_doubtful_alpha(&self) -> bool {
        self.alpha.is_none() && self.values.has_doubtful_alpha()
    }

    fn nodata(&self) -> Nodata {
        self.nodata
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.values.read(rect, pixels)?;
        self.heed_alpha(&mut pixels.values, &mut pixels.valid)?;
        if self.blank != Nodata::Unset {
            self.blank.mark(pixels, self.bands_shown());
        }
        Ok(())
    }

    fn restore_digits(&self, rect: Rect, values: &mut [f64]) -> Result<(), InputError> {
        // Only bytes have such an alpha.
        if self.alpha.is_some() { Ok(()) } else { self.values.restore_digits(rect, values) }
    }

    fn each_band(&self, rect: Rect, sink: &mut BandSink<'_>) -> Result<bool, InputError> {
        sink.heed(self.blank);
        Ok(self.alpha.is_none() && self.values.each_band(rect, sink)?)
    }

    fn read_bytes(&self, rect: Rect, pixels: &mut Bytes) -> Result<bool, InputError> {
        let is_read = self.values.read_bytes(rect, pixels)?;
        if is_read {
            self.heed_alpha(&mut pixels.values, &mut pixels.valid)?;
            if self.alpha.is_some() || self.blank != self.values.nodata() {
                self.blank.mark_bytes(&pixels.values, &mut pixels.valid, self.bands_shown());
            }
        }
        Ok(is_read)
    }
}

impl Framed {
    /// The part of `rect` that the raster has, and where that is in the raster.
    fn part_of(&self, rect: Rect) -> Option<(Rect, Rect)> {
        let part = self.covered.intersection(rect)?;
        let [top, left] = [0, 1].map(|axis| [part.top, part.left][axis].saturating_add_signed(-self.corner[axis]));
        Some((part, Rect { top, left, ..part }))
    }
}

impl Values for Framed {
    fn palette(&self) -> &[[u8; 3]] {
        self.values.palette()
    }

    /// Only codes of classes are framed, and those have few digits.
    fn restore_digits(&self, _: Rect, _: &mut [f64]) -> Result<(), InputError> {
        Ok(())
    }

    fn stamps(&self, of_blocks: bool) -> Result<Option<Vec<Stamped>>, InputError> {
        let framed = |(rect, stamp): Stamped| {
            let moved = |axis: usize, at: u64| at.saturating_add_signed(self.corner[axis]);
            let (top, left) = (moved(0, rect.top), moved(1, rect.left));
            let (height, width) = ((moved(0, rect.bottom()) - top) as usize, (moved(1, rect.right()) - left) as usize);
            let part = Rect { top, left, height, width }.intersection(self.covered)?;
            // Two blocks of the same bytes need not show the same part of them.
            Some((part, if part.area() == rect.area() { stamp } else { stamp ^ (top << 24) ^ left }))
        };
        Ok(self.values.stamps(of_blocks)?.map(|all| all.into_iter().filter_map(framed).collect()))
    }

    fn expect(&self, rect: Rect) {
        self.part_of(rect).into_iter().for_each(|(_, window)| self.values.expect(window));
    }

    fn nodata(&self) -> Nodata {
        self.values.nodata()
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        pixels.resize(rect, self.bands);
        pixels.values.fill(0.0);
        pixels.valid.fill(false);
        if let Some((part, window)) = self.part_of(rect) {
            let mut own = Pixels::default();
            self.values.read(window, &mut own)?;
            rects::copy((&own.values, part), (&mut pixels.values, rect), self.bands);
            rects::copy((&own.valid, part), (&mut pixels.valid, rect), 1);
        }
        Ok(())
    }
}
