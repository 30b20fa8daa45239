//! Reads a raster of 16 bits without the bands that only repeat each pixel's least value.
//!
//! Of many classes, nearly all have the least value that their file allows, and that is often 1 and not 0.

use std::cell::RefCell;

use seamline_io::Element;
use seamline_model::{Image, InputError, Pixels, Rect};

use super::{Band, BandSink, Opened, finite};
use crate::Nodata;
use crate::nodata::BandTally;

thread_local!(static STORED: RefCell<Vec<u16>> = RefCell::default());

impl Opened {
    /// As [`Image::read_bands`], with one more band at the end, which has each pixel's least value. Any band that is the
    /// same as that may be left out. Gives the numbers of those that are not.
    pub fn read_with_least(&self, rect: Rect, pixels: &mut Pixels) -> Result<Vec<usize>, InputError> {
        let [scale, _] = self.source.scales[0];
        if scale > 0.0
            && self.source.scales.iter().all(|other| *other == self.source.scales[0])
            && let Some(bands) = STORED.with_borrow_mut(|stored| self.read_whole_numbers(rect, pixels, stored))?
        {
            return Ok(bands);
        }
        self.read_bands(rect, pixels)?;
        pixels.values.extend_from_within(..rect.area());
        let (bands, least) = pixels.values.split_at_mut(self.bands() * rect.area());
        self.isa.run(
            #[inline(always)]
            || {
                for band in bands.chunks_exact(rect.area()) {
                    least
                        .iter_mut()
                        .zip(band)
                        .for_each(|(least, &own)| *least = if own < *least { own } else { *least });
                }
            },
        );
        Ok((0..self.bands()).collect())
    }

    /// Compares the values as they are stored, so that only those of the other bands become floats.
    fn read_whole_numbers(
        &self,
        rect: Rect,
        pixels: &mut Pixels,
        stored: &mut Vec<u16>,
    ) -> Result<Option<Vec<usize>>, InputError> {
        let (area, mut found) = (rect.area(), None);
        stored.resize((self.bands() + 1) * area, 0);
        let mut planes = stored.chunks_exact_mut(area);
        let mut keep = |band: Band<'_>, (element, _), rules: &[Nodata]| {
            found.get_or_insert_with(|| (element, BandTally::new(rules, rect)));
            let plane = planes.next().expect("there is a plane for each band");
            for (y, row) in plane.chunks_exact_mut(rect.width).enumerate() {
                bytemuck::cast_slice_mut(row).copy_from_slice(&band.values[y * band.stride..][..2 * rect.width]);
            }
        };
        let mut sink = BandSink::new(&[Element::U16, Element::I16], &mut keep);
        if !self.source.values.each_band(rect, &mut sink)? {
            return Ok(None);
        }
        let mask = sink.mask;
        let (element, mut tally) = found.expect("a raster has a band");
        let (bands, least) = stored.split_at_mut(self.bands() * area);
        let sign = if element == Element::I16 { 1 << 15 } else { 0 };
        least.copy_from_slice(&bands[..area]);
        self.isa.run(
            #[inline(always)]
            || {
                for band in bands.chunks_exact(area) {
                    least.iter_mut().zip(band).for_each(|(least, own)| *least = (*least ^ sign).min(own ^ sign) ^ sign);
                }
            },
        );
        let others = Vec::from_iter(bands.chunks_exact(area).enumerate().filter(|(_, band)| *band != least));
        pixels.values.resize((others.len() + 1) * area, 0.0);
        let [scale, offset] = self.source.scales[0];
        let planes = others.iter().map(|&(_, band)| band).chain([&*least]);
        for (floats, plane) in pixels.values.chunks_exact_mut(area).zip(planes) {
            element.to_floats(bytemuck::cast_slice(plane), floats);
            self.isa.run(
                #[inline(always)]
                || {
                    tally.add_floats(floats, false);
                    if self.is_scaled {
                        floats.iter_mut().for_each(|value| *value = finite(*value * scale + offset));
                    }
                },
            );
        }
        pixels.valid = mask.unwrap_or_else(|| tally.into_valid());
        Ok(Some(others.into_iter().map(|(number, _)| number).collect()))
    }
}
