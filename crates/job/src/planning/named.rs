//! The changes that a user names, so that an update need not list the rest of the model and the guide.

use std::str::FromStr;

use seamline_model::{InputError, Rect};
use seamline_raster::{Bounds, Header, Raster};
use serde::Deserialize;

use crate::Window;
use crate::output::Index;

/// Where the model or the guide has changed since a map was made.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(from = "String")]
pub enum Change {
    /// Nowhere. The pins, the area of interest and the earlier map are always compared.
    Pins,
    /// In these rows and columns of the map.
    Window(Rect),
    /// In this box, in the map's CRS.
    Bounds(Bounds),
    /// Where the raster of this name lies.
    File(String),
}

impl From<String> for Change {
    fn from(text: String) -> Change {
        match (text.parse(), text.parse()) {
            _ if text == "pins" => Change::Pins,
            (Ok(Window(rect)), _) => Change::Window(rect),
            (_, Ok(bounds)) => Change::Bounds(bounds),
            _ => Change::File(text),
        }
    }
}

impl FromStr for Change {
    type Err = std::convert::Infallible;

    fn from_str(text: &str) -> Result<Change, Self::Err> {
        Ok(text.to_owned().into())
    }
}

impl Change {
    /// Its pixels in the map with this index.
    pub(super) fn pixels(&self, index: &Index) -> Result<Option<Rect>, InputError> {
        let (georef, extent) = (&index.map.georef, index.shape.rect());
        let invalid = |why: String| InputError::Invalid(format!("--changed names no part of the map: {why}"));
        let bounds = match self {
            Change::Pins => return Ok(None),
            &Change::Window(rect) if Window(rect).fits(index.shape.height, index.shape.width) => return Ok(Some(rect)),
            &Change::Window(rect) => {
                let grid = format!("{}x{}", extent.height, extent.width);
                return Err(invalid(format!("{} does not lie inside its {grid} pixels", Window(rect))));
            }
            Change::Bounds(bounds) => *bounds,
            Change::File(name) => {
                let fix = "give a raster with a georeference, TOP,LEFT,HxW, LEFT,BOTTOM,RIGHT,TOP or the word pins";
                let file = Raster::describe(name).map_err(|why| invalid(format!("{why}; or {fix}")))?;
                let bounds = file.header.georef.transform.map(|it| Bounds::of_grid(it, file.header.extent()));
                let (height, width) = (index.shape.height, index.shape.width);
                let bounds = bounds.ok_or_else(|| invalid(format!("{name} lies nowhere; {fix}")))?;
                let grid = Header { height, width, georef: georef.clone(), ..Header::default() };
                if ["like", "crs"].iter().any(|flag| index.map.reading.contains_key(*flag)) {
                    return file.reach_on(&grid).map(Some);
                }
                file.laid_on(&grid, "the map")?;
                bounds
            }
        };
        bounds.pixels(georef, extent).map(Some).map_err(invalid)
    }
}

/// The smallest rectangle that holds all of these. Without any it is the first pixel.
pub(super) fn hull(rects: impl Iterator<Item = Rect>) -> Rect {
    let join = |one: Rect, other: Rect| {
        let (top, left) = (one.top.min(other.top), one.left.min(other.left));
        let (bottom, right) = (one.bottom().max(other.bottom()), one.right().max(other.right()));
        Rect { top, left, height: (bottom - top) as usize, width: (right - left) as usize }
    };
    rects.reduce(join).unwrap_or(Rect { top: 0, left: 0, height: 1, width: 1 })
}
