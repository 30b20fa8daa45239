//! An array that this process lends to its own jobs. It is read where it lies, and has a name as any raster has.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_io::{Element, PerProcess};
use seamline_model::{InputError, Pixels, Rect};
use seamline_store::{LENT_SCHEME, Place, Stamp};

use super::selection::hide_bands;
use super::{Band, BandSink, Bytes, Source, Values, Version, precision};
use crate::rects::interleave;
use crate::{Axes, Meaning, Nodata};

static LENT: PerProcess<BTreeMap<String, Arc<Array>>> = PerProcess::new(BTreeMap::new);

/// Values in memory, in this machine's byte order.
pub struct Array {
    /// All the bytes that the values lie in.
    pub memory: Box<dyn AsRef<[u8]> + Send + Sync>,
    /// Where in them the first band of the first pixel is.
    pub start: usize,
    /// The number of bands, rows and columns.
    pub shape: [usize; 3],
    /// The bytes from one band, row and column to the next.
    pub strides: [isize; 3],
    /// What its metadata says. The values are in the order of `shape`, whatever its axes.
    pub meaning: Meaning,
}

/// Keeps an array's name good. A job that has opened the array keeps the memory for as long as it needs it.
pub struct Loan(String);

impl Loan {
    /// Gives the array a name that no different one has had, so that no saved job can take it for its own input.
    ///
    /// With a `digest` of all that it holds, it gets the same name each time, unless that is on loan already.
    pub fn new(array: Array, digest: Option<u128>) -> Loan {
        let name_of = |number: u128| format!("{LENT_SCHEME}://{number:032x}");
        // A generator of our own would repeat itself in each forked process.
        let mut random = [0; 16];
        getrandom::fill(&mut random).expect("the system has randomness");
        let mut lent = LENT.lock().unwrap();
        let name = digest.map(name_of).filter(|name| !lent.contains_key(name));
        let name = name.unwrap_or_else(|| name_of(u128::from_le_bytes(random)));
        lent.insert(name.clone(), Arc::new(array));
        Loan(name)
    }

    /// What to give wherever a raster is named.
    pub fn name(&self) -> &str {
        &self.0
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        // The array's owner may run any code as it goes, so not under the lock.
        let _array = LENT.lock().unwrap().remove(&self.0);
    }
}

pub(super) fn is_lent(place: &Place) -> bool {
    place.to_string().split_once("://").is_some_and(|(scheme, _)| scheme == LENT_SCHEME)
}

pub(super) fn open(place: &Place, known: Option<&Version>) -> Result<Source, InputError> {
    let array = LENT.lock().unwrap().get(&place.to_string()).cloned().ok_or_else(|| Version::missing(place, known))?;
    let meaning = Meaning { axes: Axes { band: Some(0), y: 1, x: 2 }, ..array.meaning.clone() };
    let header = meaning.header(&array.shape.map(|side| side as u64));
    header.check(place)?;
    let version = Version::confirm(place, Stamp::of(place), known)?;
    Ok(Source {
        header,
        scales: vec![array.meaning.coding.scale; array.shape[0]],
        version,
        reading_bytes: 0,
        stored_bytes: 0,
        block_pixels: 0,
        values: Box::new(array),
    })
}

impl Array {
    /// Where the first band of the first pixel of `rect` is.
    fn corner(&self, rect: Rect) -> isize {
        self.start as isize + rect.top as isize * self.strides[1] + rect.left as isize * self.strides[2]
    }

    /// The values of `rect`, `[height][width][bands]`. Memory is read in the order in which it lies.
    fn by_pixel(&self, rect: Rect) -> Vec<u8> {
        if self.strides[0].abs() < self.strides[2].abs() {
            return self.gather(rect, [1, 2, 0]);
        }
        let shape = [1, rect.area(), self.shape[0]];
        interleave(&self.gather(rect, [0, 1, 2]), self.meaning.element.size(), shape, [0, 1, rect.area()])
    }

    /// The values of `rect`, with the axes in this order, the last fastest.
    fn gather(&self, rect: Rect, axes: [usize; 3]) -> Vec<u8> {
        let memory = (*self.memory).as_ref();
        let size = self.meaning.element.size();
        let corner = self.corner(rect);
        let [outer, middle, inner] =
            axes.map(|axis| ([self.shape[0], rect.height, rect.width][axis], self.strides[axis]));
        let places =
            |from: isize, (length, stride): (usize, isize)| (0..length as isize).map(move |i| from + i * stride);
        // Values that lie side by side are copied as one.
        let (runs, run_bytes) = if inner.1 == size as isize { ((1, 0), inner.0 * size) } else { (inner, size) };
        let mut values = Vec::with_capacity(rect.area() * self.shape[0] * size);
        for line in places(corner, outer).flat_map(|from| places(from, middle)) {
            places(line, runs).for_each(|run| values.extend_from_slice(&memory[run as usize..][..run_bytes]));
        }
        values
    }
}

impl Values for Arc<Array> {
    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.read_shown(rect, pixels, &[], Nodata::Unset)
    }

    /// No array is part of a mosaic, so it has no other nodata value than its own.
    fn read_shown(&self, rect: Rect, pixels: &mut Pixels, shown: &[bool], _: Nodata) -> Result<(), InputError> {
        let mut stored = self.by_pixel(rect);
        hide_bands(&mut stored, shown, self.meaning.element.size());
        pixels.resize(rect, self.shape[0]);
        self.meaning.coding.decode(self.meaning.element, &stored, pixels, self.shape[0]);
        Ok(())
    }

    fn restore_digits(&self, rect: Rect, values: &mut [f64]) -> Result<(), InputError> {
        precision::restore(self.meaning.element, &self.by_pixel(rect), values);
        Ok(())
    }

    fn read_bytes(&self, rect: Rect, pixels: &mut Bytes) -> Result<bool, InputError> {
        if self.meaning.element != Element::U8 {
            return Ok(false);
        }
        *pixels = Bytes { values: self.by_pixel(rect), valid: vec![true; rect.area()] };
        self.meaning.coding.holes(Element::U8, None).mark_bytes(&pixels.values, &mut pixels.valid, self.shape[0]);
        Ok(true)
    }

    fn each_band(&self, rect: Rect, sink: &mut BandSink<'_>) -> Result<bool, InputError> {
        let Meaning { element, coding, .. } = self.meaning;
        let has_rows = self.strides[2] == element.size() as isize && self.strides[1] >= 0;
        if !has_rows || !sink.accepts(element, coding.nodata) {
            return Ok(false);
        }
        sink.heed(coding.holes(element, None));
        for band in 0..self.shape[0] as isize {
            let values = &(*self.memory).as_ref()[(self.corner(rect) + band * self.strides[0]) as usize..];
            sink.take(Band::new(values, self.strides[1] as usize));
        }
        Ok(true)
    }
}
