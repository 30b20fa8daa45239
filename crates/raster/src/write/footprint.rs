//! How much ground a map has labels for, so that a trial on a small area does not take its place unasked.

use seamline_io::access;
use seamline_model::{InputError, Rect};
use seamline_store::Place;

use super::refusals::unless_invalid;
use crate::read::READ_PIXELS_MAX;
use crate::{Bounds, Header, Raster};

/// A grid, and how much of it a map covers.
#[derive(Clone, Copy)]
pub struct Footprint {
    /// The grid's height, its width and its transform.
    pub frame: (u64, u64, Option<[f64; 6]>),
    /// The pixels that are covered.
    pub pixels: u64,
}

impl Footprint {
    /// That of a raster of which nothing is recorded. For a large one, which is only sampled, it errs on the small side.
    pub fn measure(place: &Place) -> Result<Option<Footprint>, InputError> {
        let measure = || {
            let raster = Raster::describe(&place.to_string())?;
            let header @ Header { height, width, georef, .. } = &raster.header;
            let pixels = raster.count(header.extent(), |it| !it.is_nan())?;
            let doubtful = if header.extent().area() > READ_PIXELS_MAX { pixels / 10 } else { 0 };
            Ok(Footprint { frame: (*height, *width, georef.transform), pixels: pixels - doubtful })
        };
        unless_invalid(access::inspect_output(measure))
    }

    /// Whether it covers less ground than another, on a grid that may overlap that one's.
    pub fn is_less_than(&self, other: &Footprint) -> bool {
        let (Some((own, own_pixel)), Some((others, others_pixel))) = (self.ground(), other.ground()) else {
            return self.pixels < other.pixels;
        };
        let overlaps = own.iter().zip(others).all(|(a, b)| a[0] < b[1] && b[0] < a[1]);
        // On another grid, the same outline takes in a few pixels more or fewer.
        let margin = if self.frame == other.frame { 1.0 } else { 0.97 };
        overlaps && self.pixels as f64 * own_pixel < margin * other.pixels as f64 * others_pixel
    }

    /// The grid's limits along both axes, and the area of a pixel.
    fn ground(&self) -> Option<([[f64; 2]; 2], f64)> {
        let (height, width, transform @ [_, a, b, _, d, e]) =
            (self.frame.0 as usize, self.frame.1 as usize, self.frame.2?);
        let [left, bottom, right, top] = Bounds::of_grid(transform, Rect { top: 0, left: 0, height, width }).0;
        Some(([[left, right], [bottom, top]], (a * e - b * d).abs()))
    }
}
