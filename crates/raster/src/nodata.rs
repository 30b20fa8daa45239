//! Which pixels have no data.

use seamline_model::Pixels;

/// How a raster says that a pixel has no data, besides by a NaN in any band.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Nodata {
    /// In no other way.
    Unset,
    /// By this value in any band.
    InAny(f32),
    /// By this value in every band.
    InAll(f32),
}

impl Nodata {
    /// A 0, or any value of a byte, also turns up in single bands of good pixels: a class may well have probability 0.
    pub fn declared(value: Option<f64>, is_byte: bool) -> Nodata {
        match value {
            Some(value) if value == 0.0 || is_byte => Nodata::InAll(value as f32),
            Some(value) if !value.is_nan() => Nodata::InAny(value as f32),
            _ => Nodata::Unset,
        }
    }

    /// Marks such pixels as not valid, and makes infinite values finite, as an [`Image`](seamline_model::Image) must.
    pub fn mark(self, pixels: &mut Pixels, bands: usize) {
        let sign = match self {
            Nodata::Unset => f32::NAN,
            Nodata::InAny(value) | Nodata::InAll(value) => value,
        };
        if !pixels.values.iter().fold(false, |found, value| found | !value.is_finite() | (*value == sign)) {
            return;
        }
        for (pixel, valid) in pixels.values.chunks_exact_mut(bands).zip(&mut pixels.valid) {
            let signs = pixel.iter().filter(|&&value| value == sign).count();
            let is_absent = if let Nodata::InAll(_) = self { signs == bands } else { signs > 0 };
            *valid &= !is_absent && !pixel.iter().fold(false, |found, value| found | value.is_nan());
            pixel.iter_mut().for_each(|value| *value = value.clamp(f32::MIN, f32::MAX));
        }
    }
}
