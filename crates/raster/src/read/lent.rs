//! An array that this process lends to its own jobs. It is read where it lies, and has a name as any raster has.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex};

use seamline_io::Element;
use seamline_model::{InputError, Pixels, Rect};

use super::{Header, Source, Values, Version};
use crate::Nodata;
use crate::place::{Place, Stamp};

pub(crate) const SCHEME: &str = "array";

static LENT: Mutex<BTreeMap<String, Arc<Array>>> = Mutex::new(BTreeMap::new());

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
    /// The kind of number.
    pub element: Element,
    /// The value that means no data, besides NaN.
    pub nodata: Option<f64>,
}

/// Keeps an array's name good. A job that has opened the array keeps the memory for as long as it needs it.
pub struct Loan(String);

impl Loan {
    /// Gives the array a name that no other has had, so that no saved job can take it for its own input.
    pub fn new(array: Array) -> Loan {
        let name = format!("{SCHEME}://{:016x}", RandomState::new().hash_one(()));
        LENT.lock().unwrap().insert(name.clone(), Arc::new(array));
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
    place.to_string().split_once("://").is_some_and(|(scheme, _)| scheme == SCHEME)
}

pub(super) fn open(place: &Place, known: Option<&Version>) -> Result<Source, InputError> {
    let array = LENT.lock().unwrap().get(&place.to_string()).cloned().ok_or_else(|| Version::missing(place, known))?;
    let [bands, height, width] = array.shape;
    let is_whole = !matches!(array.element, Element::F16 | Element::F32 | Element::F64);
    let has_holes = !is_whole || array.nodata.is_some();
    let header = Header { height: height as u64, width: width as u64, bands, is_whole, has_holes, ..Header::default() };
    header.check(place)?;
    let version = Version::confirm(place, Stamp::of(place), known)?;
    Ok(Source { header, scales: vec![[1.0, 0.0]; bands], version, reading_bytes: 0, values: Box::new(array) })
}

impl Array {
    /// Copies one row of pixels, band after band: along a row is where most arrays have their values side by side.
    fn gather<const SIZE: usize>(&self, y: u64, left: u64, row: &mut [u8]) {
        let (memory, bands, [band_stride, y_stride, x_stride]) = ((*self.memory).as_ref(), self.shape[0], self.strides);
        let (first, row) =
            (self.start as isize + y as isize * y_stride + left as isize * x_stride, row.as_chunks_mut().0);
        if band_stride == SIZE as isize && x_stride == (bands * SIZE) as isize {
            return row.copy_from_slice(&memory[first as usize..].as_chunks::<SIZE>().0[..row.len()]);
        }
        for band in 0..bands {
            let places = (0..).map(|x| (first + band as isize * band_stride + x * x_stride) as usize);
            for (pixel, place) in row.chunks_exact_mut(bands).zip(places) {
                pixel[band] = *memory[place..].first_chunk().expect("every value lies in the memory");
            }
        }
    }
}

impl Values for Arc<Array> {
    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        let (bands, size) = (self.shape[0], self.element.size());
        pixels.resize(rect, bands);
        pixels.valid.fill(true);
        let mut row = vec![0; rect.width * bands * size];
        for (y, values) in (rect.top..).zip(pixels.values.chunks_exact_mut(rect.width * bands)) {
            match size {
                1 => self.gather::<1>(y, rect.left, &mut row),
                2 => self.gather::<2>(y, rect.left, &mut row),
                4 => self.gather::<4>(y, rect.left, &mut row),
                _ => self.gather::<8>(y, rect.left, &mut row),
            }
            self.element.to_floats(&row, values);
        }
        Nodata::declared(self.nodata, size == 1).mark(pixels, bands);
        Ok(())
    }
}
