//! Some bands of a raster, which are read as if it had no others. Its masks still count.

use seamline_io::Element;
use seamline_model::{InputError, Pixels, Rect};
use seamline_store::Place;

use super::scratch::BlockStore;
use super::view::{AlphaBand, View};
use super::{BandSink, Bytes, Header, Raster, STRIPE_BYTES, Source, Stamped, Values};
use crate::{BandList, Nodata, rects};

/// Reads all bands a stripe at a time, and keeps the listed ones.
struct Selected {
    values: Box<dyn Values>,
    bands: BandList,
    /// For each of the raster's own bands.
    is_listed: Vec<bool>,
}

impl Raster {
    /// This raster with only these bands. Unless it `is_trusted`, it is refused if its mask looks like data.
    pub fn with_bands(self, bands: &BandList, is_trusted: bool) -> Result<Raster, InputError> {
        if self.is_warped() {
            return self.with_each_layer(false, None, &|layer, _| layer.with_bands(bands, is_trusted));
        }
        let own = self.header.bands;
        if let Some(place) = bands.places().iter().find(|&&place| place >= own) {
            let alpha =
                if self.header.doubts.masks_by_a_band { " besides its alpha band, which is a mask" } else { "" };
            let why = format!("--bands names band {}, but it has only {own}{alpha}; count them from 1", place + 1);
            return Err(self.place.invalid(why));
        }
        if !is_trusted {
            self.check_alpha()?;
        }
        // The fourth of four bytes is a band if it is listed, and may be a mask if it is not.
        let has_mask = bands.position(own - 1).is_none() && self.alpha_is_a_mask()? == Some(true);
        let bands = if has_mask { bands.clone().and(own - 1) } else { bands.clone() };
        let source = self.source(Some(&self.version), Some(&bands), BlockStore::new())?;
        let is_opaque = !has_mask && self.header.doubts.has_yielding_files;
        let selected = Raster { header: source.header, bands: Some(bands), ..self };
        Ok(selected.viewed(View { alpha: has_mask.then_some(AlphaBand::Mask), is_opaque, ..View::default() }))
    }

    /// The only bands of its files that it shows, if some were selected.
    pub fn bands(&self) -> Option<BandList> {
        let first = self.on_own_grids().next()?;
        first.bands.as_ref().and_then(|_| BandList::of(first.shown_bands()))
    }

    /// The bands that it shows, by their places in its files.
    pub(super) fn shown_bands(&self) -> Vec<usize> {
        (0..self.header.bands).map(|band| self.bands.as_ref().map_or(band, |bands| bands.places()[band])).collect()
    }
}

impl Header {
    fn select(&mut self, bands: &BandList) {
        for names in self.doubts.other_names.iter_mut().chain([&mut self.names]) {
            *names = if names.len() == self.bands { bands.pick(names) } else { Vec::new() };
        }
        self.doubts.other_names.retain(|names| !names.iter().all(String::is_empty));
        self.bands = bands.places().len();
        // That band has been looked at before any were selected.
        self.doubts.masks_by_a_band = false;
        // One step of a series is no series.
        self.doubts.series.take_if(|_| self.bands == 1);
    }
}

impl Source {
    /// The same raster with only these bands, which it had when it was described.
    pub(super) fn selected(mut self, bands: &BandList, place: &Place) -> Result<Source, InputError> {
        let mut is_listed = vec![false; self.header.bands];
        for &band in bands.places() {
            *is_listed.get_mut(band).ok_or_else(|| place.changed())? = true;
        }
        self.header.select(bands);
        self.scales = bands.pick(&self.scales);
        if self.version.is_mosaic {
            super::vrt::name_selected_bands(&mut self.header);
        } else {
            self.values.leave_unread(&is_listed);
            self.values = Box::new(Selected { values: self.values, bands: bands.clone(), is_listed });
        }
        Ok(self)
    }
}

/// Gives the bands of each pixel that are not `shown` the value of one that is, so that they do not say whether the
/// pixel has data. A value is so many items.
pub(super) fn hide_bands<T: Copy>(values: &mut [T], shown: &[bool], size: usize) {
    let Some(first) = shown.iter().position(|&is_shown| is_shown).filter(|_| shown.contains(&false)) else { return };
    for pixel in values.chunks_exact_mut(shown.len() * size) {
        for hidden in (0..shown.len()).filter(|&band| !shown[band]) {
            pixel.copy_within(first * size..(first + 1) * size, hidden * size);
        }
    }
}

impl Selected {
    /// The stripes of a rectangle, each with the number of its first pixel there.
    fn stripes(&self, rect: Rect) -> impl Iterator<Item = (Rect, usize)> {
        let rows = (STRIPE_BYTES / (rect.width * self.is_listed.len() * size_of::<f32>())).max(1);
        (0..rect.height).step_by(rows).map(move |row| {
            let stripe = Rect { top: rect.top + row as u64, height: rows.min(rect.height - row), ..rect };
            (stripe, rects::index(rect, stripe.top, stripe.left))
        })
    }

    /// Copies the listed values of some pixels into others, from the `first` of those on.
    fn keep<T: Copy>(&self, all: &[T], kept: &mut [T], first: usize) {
        let places = self.bands.places();
        let kept = kept[first * places.len()..].chunks_exact_mut(places.len());
        for (pixel, kept) in all.chunks_exact(self.is_listed.len()).zip(kept) {
            kept.iter_mut().zip(places).for_each(|(value, &place)| *value = pixel[place]);
        }
    }
}

impl Values for Selected {
    fn expect(&self, rect: Rect) {
        self.values.expect(rect);
    }

    fn left_out(&self, rect: Rect) -> Result<Option<f32>, InputError> {
        self.values.left_out(rect)
    }

    fn stamps(&self, of_blocks: bool) -> Result<Option<Vec<Stamped>>, InputError> {
        self.values.stamps(of_blocks)
    }

    fn block_around(&self, y: u64, x: u64) -> Option<Rect> {
        self.values.block_around(y, x)
    }

    fn element(&self) -> Option<Element> {
        self.values.element()
    }

    fn nodata(&self) -> Nodata {
        self.values.nodata()
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.read_shown(rect, pixels, &vec![true; self.bands.places().len()], Nodata::Unset)
    }

    fn read_shown(&self, rect: Rect, pixels: &mut Pixels, shown: &[bool], nodata: Nodata) -> Result<(), InputError> {
        let (mut counts, mut all) = (vec![false; self.is_listed.len()], Pixels::default());
        self.bands.places().iter().zip(shown).for_each(|(&place, is_shown)| counts[place] |= is_shown);
        pixels.resize(rect, shown.len());
        for (stripe, first) in self.stripes(rect) {
            self.values.read_shown(stripe, &mut all, &counts, nodata)?;
            self.keep(&all.values, &mut pixels.values, first);
            pixels.valid[first..][..stripe.area()].copy_from_slice(&all.valid);
        }
        Ok(())
    }

    fn restore_digits(&self, rect: Rect, values: &mut [f64]) -> Result<(), InputError> {
        let (places, depth) = (self.bands.places(), self.is_listed.len());
        for (stripe, first) in self.stripes(rect) {
            let mut all = vec![f64::NAN; stripe.area() * depth];
            for (pixel, kept) in all.chunks_exact_mut(depth).zip(values[first * places.len()..].chunks(places.len())) {
                kept.iter().zip(places).for_each(|(&value, &place)| pixel[place] = value);
            }
            self.values.restore_digits(stripe, &mut all)?;
            self.keep(&all, values, first);
        }
        Ok(())
    }

    fn read_bytes(&self, rect: Rect, pixels: &mut Bytes) -> Result<bool, InputError> {
        // By any other rule, a band that is not listed could make a hole.
        if self.element().is_none() || !matches!(self.nodata(), Nodata::Unset | Nodata::InAll(_)) {
            return Ok(false);
        }
        let (bands, mut all) = (self.bands.places().len(), Bytes::default());
        pixels.resize(rect, bands);
        for (stripe, first) in self.stripes(rect) {
            if !self.values.read_bytes(stripe, &mut all)? {
                return Ok(false);
            }
            self.keep(&all.values, &mut pixels.values, first);
            pixels.valid[first..][..stripe.area()].copy_from_slice(&all.valid);
        }
        self.nodata().mark_bytes(&pixels.values, &mut pixels.valid, bands);
        Ok(true)
    }

    fn each_band(&self, rect: Rect, sink: &mut BandSink<'_>) -> Result<bool, InputError> {
        sink.take_only(&self.is_listed);
        Ok(self.bands.places().is_sorted_by(|place, next| place < next) && self.values.each_band(rect, sink)?)
    }
}
