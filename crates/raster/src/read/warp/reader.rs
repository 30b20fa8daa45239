//! Reads a [`Warp`]. Nothing is kept here: the layers' blocks wait in the cache, as any raster's do.

use std::sync::{Arc, Mutex};

use seamline_io::Element;
use seamline_model::planes::transpose;
use seamline_model::{Image, InputError, Pixels, Rect, vectorised};

use super::coarse::{Averager, is_coarse};
use super::lattice::{Patch, split};
use super::painting::{Bands, Value, is_zero, paint};
use super::pinning::Pinner;
use super::{Layer, Method, Warp, shares};
use crate::manifest::{self, Recent};
use crate::read::blocks::reading_again;
use crate::read::{Band, BandSink, Bytes, Header, Opened, TILE_SIDE, Values, WithData};
use crate::{Nodata, rects};

/// No larger window of a layer is held, unless a single pixel takes it in.
pub(super) const WINDOW_BYTES_MAX: usize = 4 << 20;

/// A hint for a larger window is given in parts, since most of it may lie between the pixels that are wanted.
const HINT_PIXELS_MAX: usize = 16 << 20;

const OPEN_LAYERS_MAX: usize = 32;

pub(super) struct Reader {
    warp: Arc<Warp>,
    header: Header,
    /// That of the first layer, if the values are the layers' own.
    nodata: Nodata,
    open: Recent<usize, Arc<Mutex<Option<Arc<Opened>>>>>,
}

/// The bands of a layer's window.
trait Stored: Value {
    const ELEMENT: Element;

    fn read(layer: &Opened, window: Rect) -> Result<Bands<Self>, InputError>;
}

/// Bytes are read before their scale.
impl Stored for u8 {
    const ELEMENT: Element = Element::U8;

    fn read(layer: &Opened, rect: Rect) -> Result<Bands<u8>, InputError> {
        let mut planes = Vec::new();
        let with_data = layer.each_byte_band(rect, |Band { values, stride, .. }| {
            let rows = (0..rect.height).map(|row| &values[row * stride..][..rect.width]);
            let mut plane = Vec::new();
            if !vectorised!(layer.isa, _S => are_zero(values, stride, rect)) {
                plane.reserve_exact(rect.area());
                rows.for_each(|row| plane.extend_from_slice(row));
            }
            planes.push(plane);
        })?;
        let valid = match with_data {
            Some(WithData::These(valid)) => valid,
            Some(WithData::UnlessAllZero) => vectorised!(layer.isa, _S => {
                let mut any = vec![0; rect.area()];
                planes.iter().for_each(|plane| any.iter_mut().zip(plane).for_each(|(any, value)| *any |= value));
                any.into_iter().map(|any| any != 0).collect()
            }),
            None => {
                let (mut pixels, bands, area) = (Bytes::default(), layer.bands(), rect.area());
                layer.read_bytes(rect, &mut pixels)?;
                let mut turned = vec![0; pixels.values.len()];
                vectorised!(layer.isa, S => transpose::<S, u8>((&pixels.values, bands), (&mut turned, area), area, bands));
                planes = planes_of(&turned, area);
                pixels.valid
            }
        };
        Ok(Bands { rect, planes, valid })
    }
}

/// All other types are read after theirs.
impl Stored for f32 {
    const ELEMENT: Element = Element::F32;

    fn read(layer: &Opened, rect: Rect) -> Result<Bands<f32>, InputError> {
        let mut pixels = Pixels::default();
        layer.read_bands(rect, &mut pixels)?;
        Ok(Bands { rect, planes: planes_of(&pixels.values, rect.area()), valid: pixels.valid })
    }
}

/// Whether the rows of a band, which begin so many bytes apart, are all 0.
#[inline(always)]
fn are_zero(values: &[u8], stride: usize, rect: Rect) -> bool {
    for row in 0..if stride == 0 { 1 } else { rect.height } {
        if !is_zero(&values[row * stride..][..rect.width]) {
            return false;
        }
    }
    true
}

fn planes_of<T: Value>(values: &[T], area: usize) -> Vec<Vec<T>> {
    let plane = |plane: &[T]| if plane.chunks(1024).all(is_zero) { Vec::new() } else { plane.to_vec() };
    values.chunks_exact(area).map(plane).collect()
}

impl Reader {
    /// This opens the first layer, which shows early if a machine lacks the files.
    pub fn new(warp: Arc<Warp>) -> Result<Reader, InputError> {
        let mut reader = Reader { header: warp.header(), warp, nodata: Nodata::Unset, open: Mutex::default() };
        let first = reader.opened(0)?;
        if reader.warp.method != Method::Bilinear {
            reader.nodata = first.source.values.nodata();
        }
        Ok(reader)
    }

    /// Each band's scale and offset, as far as the layers do not apply them.
    pub fn scales(&self) -> Result<Vec<[f32; 2]>, InputError> {
        let own = self.opened(0)?.source.scales.clone();
        Ok(if self.header.is_byte { own } else { vec![[1.0, 0.0]; own.len()] })
    }

    fn opened(&self, layer: usize) -> Result<Arc<Opened>, InputError> {
        let slot = manifest::recent(&self.open, layer, OPEN_LAYERS_MAX);
        let mut slot = slot.lock().unwrap();
        if slot.is_none() {
            *slot = Some(self.warp.layers[layer].raster.opened_as_scores(self.warp.holds_logits)?.into());
        }
        Ok(slot.clone().expect("it has been opened"))
    }

    /// From the top down, each layer's number and patch that may show in `rect`, with the part where it may.
    fn touching(&self, rect: Rect) -> impl Iterator<Item = (usize, &Layer, &Patch, Rect)> {
        self.warp.layers.iter().enumerate().rev().flat_map(move |(number, layer)| {
            layer.lattice.touching(rect).map(move |(patch, part)| (number, layer, patch, part))
        })
    }

    fn bands<T: Stored>(&self, rect: Rect) -> Result<Bands<T>, InputError> {
        let mut bands = self.means::<T>(rect, self.header.is_whole)?;
        let is_mixed = || self.touching(rect).any(|(_, _, patch, _)| patch.reach != [0; 2]);
        if self.warp.method == Method::Bilinear && self.warp.layers[0].raster.has_whole_probabilities() && is_mixed() {
            vectorised!(crate::isa(), _S => shares::refine(&mut bands, |part| self.means(part, false)))?;
        }
        Ok(bands)
    }

    fn means<T: Stored>(&self, rect: Rect, is_whole: bool) -> Result<Bands<T>, InputError> {
        let mut bands = Bands { rect, planes: vec![Vec::new(); self.header.bands], valid: vec![false; rect.area()] };
        let (pixels_max, holds_logits) =
            (WINDOW_BYTES_MAX / (self.header.bands * size_of::<T>()), self.warp.holds_logits);
        for (number, layer, patch, part) in self.touching(rect) {
            let extent = layer.raster.header.extent();
            let read = |window: Rect| {
                let opened = self.opened(number)?;
                // Windows overlap, so no block is ever read just once.
                (!opened.is_void(window)?).then(|| reading_again(|| T::read(&opened, window))).transpose()
            };
            if let Method::Pins { is_255_free } = self.warp.method
                && patch.reach != [0; 2]
            {
                let pinner = Pinner { read: &read, pixels_max, is_255_free };
                for part in rects::parts(part, TILE_SIDE, TILE_SIDE) {
                    for (part, window) in windows(patch, part, extent, pixels_max) {
                        pinner.paint(patch, part, window, &mut bands)?;
                    }
                }
                continue;
            }
            if is_coarse(patch) {
                Averager { extent, read: &read, pixels_max, is_whole, holds_logits }.paint(patch, part, &mut bands)?;
                continue;
            }
            for (part, window) in windows(patch, part, extent, pixels_max) {
                let row = |y: u64| &bands.valid[rects::index(rect, y, part.left)..][..part.width];
                if (part.top..part.bottom()).any(|y| row(y).contains(&false))
                    && let Some(source) = read(window)?
                {
                    let isa = self.opened(number)?.isa;
                    vectorised!(isa, S => paint::<S, T>(patch, part, &source, is_whole, holds_logits, &mut bands));
                }
            }
        }
        Ok(bands)
    }

    /// Gives the values pixel by pixel, and says which pixels have data.
    fn interleave<T: Stored, U: From<T> + Copy>(&self, rect: Rect, values: &mut [U]) -> Result<Vec<bool>, InputError> {
        let Bands { planes, valid, .. } = self.bands::<T>(rect)?;
        values.fill(U::from(T::default()));
        for (band, plane) in planes.iter().enumerate() {
            values.chunks_exact_mut(planes.len()).zip(plane).for_each(|(pixel, &value)| pixel[band] = U::from(value));
        }
        Ok(valid)
    }

    fn give_bands<T: Stored>(&self, rect: Rect, sink: &mut BandSink<'_>) -> Result<bool, InputError> {
        if !sink.accepts(T::ELEMENT, None) {
            return Ok(false);
        }
        let (Bands { planes, valid, .. }, zeros) = (self.bands::<T>(rect)?, vec![T::default(); rect.width]);
        sink.mask_with(valid);
        for plane in &planes {
            let (values, stride) = if plane.is_empty() { (&zeros, 0) } else { (plane, rect.width * size_of::<T>()) };
            sink.take(Band::new(bytemuck::cast_slice(values), stride));
        }
        Ok(true)
    }
}

/// Cuts some of a patch's pixels into parts, each with its window of at most so many pixels in a source with this extent.
fn windows(patch: &Patch, part: Rect, extent: Rect, pixels_max: usize) -> Vec<(Rect, Rect)> {
    let (mut found, mut waiting) = (Vec::new(), vec![part]);
    while let Some(part) = waiting.pop() {
        match patch.window(part, extent) {
            Some(window) if window.area() > pixels_max && part.area() > 1 => waiting.extend(split(part)),
            window => found.extend(window.map(|window| (part, window))),
        }
    }
    found
}

impl Values for Reader {
    /// If a layer cannot be opened, its reader will see why.
    fn expect(&self, rect: Rect) {
        for (number, layer, patch, part) in self.touching(rect) {
            for (_, window) in windows(patch, part, layer.raster.header.extent(), HINT_PIXELS_MAX) {
                self.opened(number).into_iter().for_each(|opened| opened.expect(window));
            }
        }
    }

    fn left_out(&self, rect: Rect) -> Result<Option<f32>, InputError> {
        for (number, layer, patch, part) in self.touching(rect) {
            if let Some(window) = patch.window(part, layer.raster.header.extent())
                && !self.opened(number)?.is_void(window)?
            {
                return Ok(None);
            }
        }
        Ok(Some(f32::NAN))
    }

    fn block_around(&self, y: u64, x: u64) -> Option<Rect> {
        Some(rects::cell_around(y, x, (TILE_SIDE, TILE_SIDE), self.header.extent()))
    }

    fn nodata(&self) -> Nodata {
        self.nodata
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        pixels.resize(rect, self.header.bands);
        pixels.valid = match self.header.is_byte {
            true => self.interleave::<u8, f32>(rect, &mut pixels.values)?,
            false => self.interleave::<f32, f32>(rect, &mut pixels.values)?,
        };
        Ok(())
    }

    /// The layers check their own logits.
    fn restore_digits(&self, _: Rect, _: &mut [f64]) -> Result<(), InputError> {
        Ok(())
    }

    fn read_bytes(&self, rect: Rect, pixels: &mut Bytes) -> Result<bool, InputError> {
        if self.header.is_byte {
            pixels.resize(rect, self.header.bands);
            pixels.valid = self.interleave::<u8, u8>(rect, &mut pixels.values)?;
        }
        Ok(self.header.is_byte)
    }

    fn each_band(&self, rect: Rect, sink: &mut BandSink<'_>) -> Result<bool, InputError> {
        if self.header.is_byte { self.give_bands::<u8>(rect, sink) } else { self.give_bands::<f32>(rect, sink) }
    }
}
