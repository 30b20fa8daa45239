//! A part of a grid as a model of its own. The edges that leave it are dropped.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use seamline_model::{Grid, InputError, Label, Patch, Planes, Rect, Shape};
use serde::{Deserialize, Serialize};

use super::drop_outer_edges;
use super::wrapping::delegate;
use crate::Georef;
use crate::georef::PIXELS_APART_MAX;

/// A rectangle on the ground, in a raster's own CRS: left, bottom, right and top.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Bounds(pub(crate) [f64; 4]);

struct Windowed {
    grid: Arc<dyn Grid>,
    window: Rect,
}

/// The grid that has only the pixels of `window`, which lies inside this one.
pub fn windowed(grid: Arc<dyn Grid>, window: Rect) -> Arc<dyn Grid> {
    Arc::new(Windowed { grid, window })
}

impl Bounds {
    /// Those of a whole raster with this transform.
    pub fn of_grid([x, a, b, y, d, e]: [f64; 6], extent: Rect) -> Bounds {
        let (width, height) = (extent.width as f64, extent.height as f64);
        let [[left, right], [bottom, top]] = [(x, a * width, b * height), (y, d * width, e * height)]
            .map(|(start, across, down)| [f64::min, f64::max].map(|end| start + end(across, 0.0) + end(down, 0.0)));
        Bounds([left, bottom, right, top])
    }

    /// The pixels of a raster that it touches, or why there are none.
    pub fn pixels(self, georef: &Georef, extent: Rect) -> Result<Rect, String> {
        let [left, bottom, right, top] = self.0;
        let corners = [(left, bottom), (left, top), (right, bottom), (right, top)].map(|(x, y)| georef.pixel_at(x, y));
        let corners: Vec<[f64; 2]> =
            corners.into_iter().collect::<Option<_>>().ok_or("it has no georeference; give --window in pixels")?;
        let [rows, columns] = [(0, extent.height), (1, extent.width)].map(|(axis, side)| {
            let along = || corners.iter().map(|corner| corner[axis].clamp(0.0, side as f64));
            let first = (along().fold(f64::MAX, f64::min) + PIXELS_APART_MAX).floor();
            first as usize..(along().fold(0.0, f64::max) - PIXELS_APART_MAX).ceil() as usize
        });
        if rows.is_empty() || columns.is_empty() {
            return Err(format!("it has no pixel within {self}; give the box in the raster's own CRS"));
        }
        Ok(Rect { top: rows.start as u64, left: columns.start as u64, height: rows.len(), width: columns.len() })
    }
}

impl Windowed {
    fn in_whole(&self, rect: Rect) -> Rect {
        Rect { top: rect.top + self.window.top, left: rect.left + self.window.left, ..rect }
    }
}

impl Grid for Windowed {
    delegate!(name, penalty, strength_max, remainders, score_shift, can_change, has_pins);

    fn shape(&self) -> Shape {
        Shape { height: self.window.height as u64, width: self.window.width as u64, ..self.grid.shape() }
    }

    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        self.grid.offset(self.in_whole(rect))
    }

    fn costs_of_words(&self, rect: Rect) -> Result<Option<Vec<f64>>, InputError> {
        self.grid.costs_of_words(self.in_whole(rect))
    }

    fn trust(&self, rect: Rect) -> Result<Vec<u8>, InputError> {
        self.grid.trust(self.in_whole(rect))
    }

    fn pins(&self, rect: Rect) -> Result<Vec<Option<Label>>, InputError> {
        self.grid.pins(self.in_whole(rect))
    }

    fn expect(&self, rect: Rect) {
        self.grid.expect(self.in_whole(rect));
    }

    fn is_void(&self, rect: Rect) -> Result<bool, InputError> {
        self.grid.is_void(self.in_whole(rect))
    }

    fn may_have_holes(&self, rect: Rect) -> bool {
        self.grid.may_have_holes(self.in_whole(rect))
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        self.grid.read(self.in_whole(rect), patch)?;
        drop_outer_edges(rect, self.shape().rect(), [&mut patch.across, &mut patch.along]);
        Ok(())
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.grid.planes(self.in_whole(rect), planes)?;
        drop_outer_edges(rect, self.shape().rect(), [&mut planes.across, &mut planes.along]);
        Ok(())
    }

    fn plane_bytes(&self) -> u64 {
        self.grid.plane_bytes()
    }
}

impl FromStr for Bounds {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Bounds, Self::Err> {
        let numbers = text.split(',').map(|word| word.trim().parse().ok().filter(|it: &f64| it.is_finite()));
        match numbers.collect::<Option<Vec<f64>>>().as_deref() {
            Some(&[left, bottom, right, top]) if left < right && bottom < top => Ok(Bounds([left, bottom, right, top])),
            _ => Err("write LEFT,BOTTOM,RIGHT,TOP, such as 500000,4100000,501000,4101000"),
        }
    }
}

impl fmt::Display for Bounds {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [left, bottom, right, top] = self.0;
        write!(out, "{left},{bottom},{right},{top}")
    }
}

impl TryFrom<String> for Bounds {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Bounds, Self::Error> {
        text.parse()
    }
}

impl From<Bounds> for String {
    fn from(bounds: Bounds) -> String {
        bounds.to_string()
    }
}
