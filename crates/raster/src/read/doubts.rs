//! What a raster's metadata leaves in doubt. Whether that is a mistake depends on what the raster is used for: dates are
//! good features and no classes, and a scene to learn from needs no place.

use serde::{Deserialize, Serialize};

use crate::class_names::ClassNames;
/// The options of `gdal_translate` that make a plain band of a fourth one that is called alpha.
pub(super) const UNSET_ALPHA: &str = "-colorinterp gray,undefined,undefined,undefined";

/// The reader notes these, and `crate::look` judges them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Doubts {
    /// The dimension that the bands lie along, if it is a series such as one of dates.
    pub(crate) series: Option<String>,
    /// Whether nothing names its axes, and its shape would also do for (y, x, classes).
    pub(crate) may_have_classes_last: bool,
    /// Whether it has a palette, names for its values or fewer than 8 bits, as a map of classes has.
    pub(crate) may_hold_codes: bool,
    /// Whether it, or one of its files, has a palette in which [neighbouring values are not alike](is_unordered).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_unordered_palette: bool,
    /// What it calls those values. A legend may code the same classes otherwise.
    #[serde(skip_serializing_if = "ClassNames::is_empty")]
    pub(crate) classes: ClassNames,
    /// Lists of what its bands may be called, with "" for a band that has no name in one. They name no class, but a
    /// legend must not contradict them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) other_names: Vec<Vec<String>>,
    /// Whether its bytes stand for false and true.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_boolean: bool,
    /// Whether it says that its unit is the percent.
    pub(crate) is_in_percent: bool,
    /// Whether it, or one of its files, calls a band alpha and so has made a mask of it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) masks_by_a_band: bool,
    /// Whether it is a mosaic in which a file gives way to those beneath where a band that may be its alpha is 0.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_yielding_files: bool,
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
    /// Its coordinates are not in the unit of its CRS.
    OtherUnits,
}

pub(super) fn is_percent(unit: &str) -> bool {
    ["%", "percent", "percentage", "pct"].iter().any(|name| unit.trim().eq_ignore_ascii_case(name))
}

/// Whether a band in GDAL's XML says what its values look like or mean, one by one.
pub(super) fn names_its_values(band: roxmltree::Node) -> bool {
    band.children().any(|node| ["ColorTable", "CategoryNames"].into_iter().any(|name| node.has_tag_name(name)))
}

/// Whether a palette of these reds, greens and blues jumps about, as a photograph's does. A ramp for heights does not,
/// and a few classes have too few colours.
pub(super) fn is_unordered(palette: &[[u8; 3]]) -> bool {
    const JUMP: u32 = 32;
    const JUMPS_MAX: usize = 9;
    let distance = |pair: &[[u8; 3]]| (0..3).map(|i| u32::from(pair[0][i].abs_diff(pair[1][i]))).sum::<u32>();
    palette.windows(2).filter(|pair| distance(pair) > JUMP).count() > JUMPS_MAX
}

/// The same for a node of GDAL's XML, if that is a palette.
pub(super) fn is_unordered_table(node: roxmltree::Node) -> bool {
    let colour = |entry: roxmltree::Node| {
        ["c1", "c2", "c3"].map(|it| entry.attribute(it)?.parse().ok()).map(|it| it.unwrap_or(0))
    };
    node.has_tag_name("ColorTable")
        && is_unordered(&Vec::from_iter(node.children().filter(|it| it.is_element()).map(colour)))
}

impl Doubts {
    /// Those that count for a mosaic's version. The others follow from its files, whose versions count anyway.
    pub(crate) fn of_its_own(self) -> Doubts {
        Doubts {
            other_names: Vec::new(),
            masks_by_a_band: false,
            has_unordered_palette: false,
            has_yielding_files: false,
            ..self
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        *self == Doubts::default()
    }
}
