//! What a raster's metadata leaves in doubt. Whether that is a mistake depends on what the raster is used for: dates are
//! good features and no classes, and a scene to learn from needs no place.

use serde::{Deserialize, Serialize};

/// The reader notes these, and `crate::look` judges them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Doubts {
    /// The dimension that the bands lie along, if it is a series such as one of dates.
    pub(crate) series: Option<String>,
    /// Whether nothing names its axes, and its shape would also do for (y, x, classes).
    pub(crate) may_have_classes_last: bool,
    /// Whether it has a palette or fewer than 8 bits, as a map of classes has.
    pub(crate) may_hold_codes: bool,
    /// Why it has no transform, although it lies somewhere. It is then given no CRS either.
    pub(crate) unplaced: Option<Unplaced>,
    /// The least and the greatest value that it calls valid, after any scale. Arithmetic leaves those stale.
    pub(crate) valid_range: Option<[f32; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Unplaced {
    /// Ground control points, rational polynomials or arrays of geolocation place it.
    ControlPoints,
    UnevenCoordinates,
    /// It states a transform, but for an array of another shape.
    StaleTransform,
}

impl Doubts {
    pub(crate) fn is_empty(&self) -> bool {
        *self == Doubts::default()
    }
}
