//! What an array's dimensions, attributes and coordinates mean, by the conventions of CF, xarray, rioxarray, GDAL and
//! GeoZarr. One set of rules serves a Zarr store and an array that Python lends.

mod axes;
mod coding;
mod crs;
mod names;
mod transform;

use std::collections::BTreeMap;

use seamline_io::Element;
use seamline_model::Rect;
use serde::Deserialize;
use serde_json::Value;

use super::Header;
use super::doubts::{Doubts, Unplaced, is_percent};
use crate::Georef;
use crate::class_names::ClassNames;
pub use axes::Axes;
pub use coding::Coding;
pub(super) use transform::PLACES_OF_PIXELS;

/// All that is said about an array, besides its values. NaN and the infinities are given as text.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArrayMetadata {
    /// The length of each dimension.
    pub shape: Vec<u64>,
    /// Their names, as far as they have any.
    pub dimensions: Vec<String>,
    /// Its own attributes.
    pub attributes: Value,
    /// What a Zarr array holds where nothing was written.
    pub fill_value: Value,
    /// The attributes of its group or Dataset, and then those of the groups above that.
    pub group_attributes: Vec<Value>,
    /// Those of its dimensions, its grid mapping, and any that give the place of each pixel.
    pub coordinates: BTreeMap<String, Coordinate>,
}

/// An array that describes another.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Coordinate {
    /// The length of each dimension.
    pub shape: Vec<u64>,
    /// Its attributes.
    pub attributes: Value,
    /// All of them, or if it has two dimensions, its first column and then its first row.
    pub values: CoordinateValues,
}

/// What a coordinate holds, before any scale.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CoordinateValues {
    /// Integers or doubles.
    Numbers(Vec<f64>),
    /// Numbers that their type has rounded.
    Float32(Vec<f64>),
    /// Names.
    Texts(Vec<String>),
    /// Dates or durations.
    Times,
    /// Nothing that counts.
    #[default]
    Other,
}

/// An array as a raster.
#[derive(Clone, Debug)]
pub struct Meaning {
    /// Which dimension is which.
    pub axes: Axes,
    /// The type that the values mean, which has the size of the one that they are stored as.
    pub element: Element,
    /// That of the integers which have become these floats only so that NaN could mark their holes.
    pub unmasked: Option<Element>,
    /// How the numbers stand for values.
    pub coding: Coding,
    /// Where it lies.
    pub georef: Georef,
    /// The name of each band, or none.
    pub names: Vec<String>,
    /// What is left in doubt.
    pub doubts: Doubts,
}

impl ArrayMetadata {
    /// What an array of such numbers means, or why it cannot be read and what to do about that.
    pub fn interpret(&self, stored: Element) -> Result<Meaning, String> {
        let axes = self.axes()?;
        let (element, coding) = self.coding(stored)?;
        let crs = crs::of(self)?;
        let (georef, unplaced) = match transform::of(self, axes, crs.as_deref())? {
            Ok(transform) => (Georef { transform, crs, keys: None }.finite(), None),
            // Without a CRS, coordinates need not be those of a place at all.
            Err(why) => (Georef::default(), (crs.is_some() || why == Unplaced::ControlPoints).then_some(why)),
        };
        let (names, other_names) = names::of(self, axes);
        let doubts = Doubts {
            series: axes.band.filter(|&band| self.is_series(band)).map(|band| self.dimension(band).to_owned()),
            may_have_classes_last: self.may_have_classes_last(axes),
            unplaced,
            valid_range: coding.scaled_range(),
            may_hold_codes: !self.attributes["flag_meanings"].is_null(),
            classes: ClassNames::in_attributes(&self.attributes),
            other_names,
            // This is how xarray stores them as numbers.
            is_boolean: self.attributes["dtype"] == "bool",
            is_in_percent: self.attributes["units"].as_str().is_some_and(is_percent),
            ..Doubts::default()
        };
        let unmasked = self.attributes["seamline:unmasked_type"].as_str().and_then(Element::named);
        let unmasked = unmasked.filter(|_| element.is_float());
        Ok(Meaning { axes, element, unmasked, coding, georef, names, doubts })
    }

    /// The part of that which its own attributes settle: the type that the values mean, and how they are coded.
    pub fn coding(&self, stored: Element) -> Result<(Element, Coding), String> {
        let element = coding::element(stored, &self.attributes);
        Ok((element, Coding::of(self, element)?))
    }

    /// The name of the coordinate that holds its CRS.
    pub fn grid_mapping(&self) -> &str {
        // CF's long form is `NAME: COORDINATE ...`, and a name may be a path.
        let stated = self.attributes["grid_mapping"].as_str().and_then(|it| it.split(':').next()?.rsplit('/').next());
        stated.unwrap_or("spatial_ref")
    }

    /// The name of a dimension, or "".
    pub(super) fn dimension(&self, axis: usize) -> &str {
        self.dimensions.get(axis).map_or("", String::as_str)
    }

    fn coordinate_of(&self, axis: usize) -> Option<&Coordinate> {
        self.coordinates.get(self.dimension(axis)).filter(|it| it.shape == [self.shape[axis]])
    }

    /// The attributes that may say where it lies, the most binding first, up to so many groups above it.
    fn placing_attributes(&self, groups: usize) -> impl Iterator<Item = &Value> {
        let mapping = self.coordinates.get(self.grid_mapping()).map(|it| &it.attributes);
        mapping.into_iter().chain([&self.attributes]).chain(self.group_attributes.iter().take(groups))
    }
}

impl Meaning {
    /// The header of the array, which has this shape.
    pub fn header(&self, shape: &[u64]) -> Header {
        let Axes { y, x, band } = self.axes;
        let extent = Rect { top: 0, left: 0, height: shape[y] as usize, width: shape[x] as usize };
        let plain =
            Header::new(extent, band.map_or(1, |band| shape[band] as usize), self.unmasked.unwrap_or(self.element));
        Header {
            has_holes: self.element.is_float() || self.coding.marks_holes(),
            georef: self.georef.clone(),
            names: self.names.clone(),
            doubts: self.doubts.clone(),
            ..plain
        }
    }
}
