//! Reads a raster band by band. What is stored that way is never interleaved on its way to the solver.

use seamline_io::Element;
use seamline_model::{Image, InputError, Pixels, Rect};

use super::flags::Watch;
use super::{Opened, finite};
use crate::Nodata;
use crate::nodata::BandTally;

/// One band of a rectangle, as it is stored.
#[derive(Clone, Copy)]
pub(crate) struct Band<'a> {
    pub values: &'a [u8],
    /// The bytes from one row to the next. It is 0 for a band that the file leaves out, whose rows are all alike.
    pub stride: usize,
    /// A byte for each [line](Band::LINE) of the values, if the decoder has kept them. Where that is 0, all the line is.
    pub marks: &'a [u8],
}

impl<'a> Band<'a> {
    /// The bytes of a line.
    pub const LINE: usize = 64;

    /// Without marks.
    pub fn new(values: &'a [u8], stride: usize) -> Band<'a> {
        Band { values, stride, marks: &[] }
    }
}

/// Which pixels have data.
pub(crate) enum WithData {
    These(Vec<bool>),
    /// Whoever takes the bands skips their zeros anyway, and so finds these far sooner.
    UnlessAllZero,
}

/// Takes the bands of a rectangle in their order.
pub(super) struct BandSink<'a> {
    /// The ways in which a value says that its pixel has no data. Each layer of a raster adds its own.
    rules: Vec<Nodata>,
    /// The types that it takes, unless it takes any.
    wanted: &'a [Element],
    /// The type of the values, and the nodata value in full precision.
    stored_as: (Element, Option<f64>),
    /// Whether it takes each of the bands that are still to come. It takes any beyond these.
    is_taken: std::vec::IntoIter<bool>,
    /// Which pixels have data, if no value says so.
    pub mask: Option<Vec<bool>>,
    take: &'a mut Take<'a>,
}

type Take<'a> = dyn FnMut(Band<'_>, (Element, Option<f64>), &[Nodata]) + 'a;

impl<'a> BandSink<'a> {
    pub fn new(wanted: &'a [Element], take: &'a mut Take<'a>) -> BandSink<'a> {
        BandSink {
            rules: Vec::new(),
            wanted,
            stored_as: (Element::U8, None),
            is_taken: Default::default(),
            mask: None,
            take,
        }
    }

    pub fn take_only(&mut self, is_taken: &[bool]) {
        self.is_taken = Vec::from(is_taken).into_iter();
    }

    pub fn mask_with(&mut self, valid: Vec<bool>) {
        self.mask = Some(valid);
    }

    pub fn heed(&mut self, rule: Nodata) {
        if rule != Nodata::Unset && !self.rules.contains(&rule) {
            self.rules.push(rule);
        }
    }

    /// Whether it takes bands of this type, which then follow.
    pub fn accepts(&mut self, element: Element, declared: Option<f64>) -> bool {
        self.stored_as = (element, declared);
        self.wants(element)
    }

    pub fn wants(&self, element: Element) -> bool {
        self.wanted.is_empty() || self.wanted.contains(&element)
    }

    pub fn take(&mut self, band: Band<'_>) {
        if self.is_taken.next().unwrap_or(true) {
            (self.take)(band, self.stored_as, &self.rules);
        }
    }
}

impl Opened {
    /// Gives `take` each band of a raster of bytes, and says which pixels have data. `None` if it is not stored by bands.
    pub fn each_byte_band(&self, rect: Rect, mut take: impl FnMut(Band<'_>)) -> Result<Option<WithData>, InputError> {
        let (mut tally, mut watch) = (None, Watch::default());
        let mut both = |band: Band<'_>, _, rules: &[Nodata]| {
            if rules != [Nodata::InAll(0.0)] {
                let tally = tally.get_or_insert_with(|| BandTally::new(rules, rect));
                self.isa.run(
                    #[inline(always)]
                    || tally.add_bytes(band.values, band.stride),
                );
            }
            if self.refuses_flags.is_some() {
                self.isa.run(
                    #[inline(always)]
                    || watch.add(band, rect),
                );
            }
            take(band);
        };
        let mut sink = BandSink::new(&[Element::U8], &mut both);
        let is_read = self.source.values.each_band(rect, &mut sink)?;
        if !is_read {
            return Ok(None);
        }
        let valid = sink.mask.or_else(|| tally.map(BandTally::into_valid));
        self.refuse_flag(watch.found(valid.as_deref().unwrap_or_default()))?;
        Ok(Some(valid.map_or(WithData::UnlessAllZero, WithData::These)))
    }

    /// See [`Image::read_bands`].
    pub(super) fn read_by_bands(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        pixels.resize(rect, self.bands());
        let (mut planes, mut tally) = (pixels.values.chunks_exact_mut(rect.area()).zip(&self.source.scales), None);
        let mut convert = |band: Band<'_>, (element, declared): (Element, Option<f64>), rules: &[Nodata]| {
            let (plane, &[scale, offset]) = planes.next().expect("there is a plane for each band");
            let tally = tally.get_or_insert_with(|| BandTally::new(rules, rect));
            for (y, row) in plane.chunks_exact_mut(rect.width).enumerate() {
                Nodata::convert(declared, element, &band.values[y * band.stride..][..rect.width * element.size()], row);
            }
            self.isa.run(
                #[inline(always)]
                || {
                    tally.add_floats(plane, element.is_float());
                    if self.is_scaled {
                        plane.iter_mut().for_each(|value| *value = finite(finite(*value) * scale + offset));
                    } else if element.is_float() {
                        plane.iter_mut().for_each(|value| *value = finite(*value));
                    }
                },
            );
        };
        let mut sink = BandSink::new(&[], &mut convert);
        if self.source.values.each_band(rect, &mut sink)? {
            pixels.valid = sink.mask.unwrap_or_else(|| tally.expect("a raster has a band").into_valid());
            self.check_flags(&pixels.values, &pixels.valid, [1, rect.area()])?;
            return self.check_precision(rect, pixels, [1, rect.area()]);
        }
        let mut together = Pixels::default();
        self.read(rect, &mut together)?;
        together.by_bands(self.bands(), pixels, self.isa);
        Ok(())
    }
}
