//! Which of an array's dimensions are its rows, its columns and its bands.

use seamline_model::LABELS_MAX;
use serde::Serialize;

use super::{ArrayMetadata, CoordinateValues};

const NAMES_OF_Y: [&str; 7] = ["y", "northing", "lat", "latitude", "row", "rows", "height"];
const NAMES_OF_X: [&str; 9] = ["x", "easting", "lon", "longitude", "col", "cols", "column", "columns", "width"];
const NAMES_OF_BAND: [&str; 8] = ["band", "bands", "class", "classes", "label", "labels", "channel", "channels"];

/// The last word in the name of a dimension along which one quantity is repeated. It may be in the plural.
const NAMES_OF_SERIES: [&str; 19] = [
    "t",
    "time",
    "date",
    "datetime",
    "timestamp",
    "timestep",
    "hour",
    "day",
    "doy",
    "dayofyear",
    "week",
    "month",
    "season",
    "year",
    "batch",
    "sample",
    "member",
    "ensemble",
    "realization",
];

/// An array with fewer rows or columns than this would be no image.
const IMAGE_SIDE_MIN: u64 = 16;

/// Which dimension is which. All others have one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Axes {
    /// That of the rows.
    pub y: usize,
    /// That of the columns.
    pub x: usize,
    /// That of the bands, if there are several.
    pub band: Option<usize>,
}

impl ArrayMetadata {
    /// Dimensions go by their names, or else are (classes, y, x).
    pub fn axes(&self) -> Result<Axes, String> {
        let (shape, names) = (&self.shape, &self.dimensions);
        self.find_axes().ok_or_else(|| {
            let fix = match (0..shape.len()).find(|&axis| shape[axis] > 1 && self.is_series(axis)) {
                Some(axis) => format!("take one at a time, as with .isel({}=0)", self.dimension(axis)),
                None => "give it (classes, y, x)".into(),
            };
            format!("it has the shape {shape:?} and the dimensions {names:?}; {fix}")
        })
    }

    /// That of its bands, even if there is only one.
    pub(in crate::read) fn band_dimension(&self, axes: Axes) -> Option<usize> {
        axes.band.or(self.named(&NAMES_OF_BAND))
    }

    /// Whether only their order says which dimension is y and which is x.
    pub(super) fn has_unnamed_axes(&self) -> bool {
        self.named(&NAMES_OF_Y).or(self.named(&NAMES_OF_X)).is_none()
    }

    /// Whether two dimensions have names such as `xc` and `yc`, or `rlon` and `rlat`.
    fn are_x_and_y(&self, axes: [usize; 2]) -> bool {
        let [x, y] = axes.map(|axis| self.dimension(axis).to_ascii_lowercase());
        [["x", "y"], ["lon", "lat"], ["col", "row"], ["west_east", "south_north"]].iter().any(|[of_x, of_y]| {
            x.match_indices(of_x).any(|(at, _)| y == [&x[..at], of_y, &x[at + of_x.len()..]].concat())
        })
    }

    fn named(&self, known: &[&str]) -> Option<usize> {
        (0..self.shape.len()).find(|&axis| known.contains(&&*self.dimension(axis).to_ascii_lowercase()))
    }

    fn find_axes(&self) -> Option<Axes> {
        let shape = &self.shape;
        let unnamed = |&axis: &usize| Some(axis) != self.named(&NAMES_OF_BAND) && Some(axis) != self.named(&["time"]);
        let before = |end: usize| (0..end).rev().filter(unnamed);
        let after = |start: usize| (start + 1..shape.len()).filter(unnamed);
        // What has no known name goes by its place: y comes just before x, and both come last.
        let (y, x) = match (self.named(&NAMES_OF_Y), self.named(&NAMES_OF_X)) {
            (Some(y), Some(x)) => (y, x),
            (Some(y), None) => (y, after(y).chain(before(y)).min_by_key(|&axis| shape[axis] == 1)?),
            (None, Some(x)) => (before(x).chain(after(x)).min_by_key(|&axis| shape[axis] == 1)?, x),
            (None, None) => {
                let x = before(shape.len()).next()?;
                let y = before(x).next()?;
                if self.are_x_and_y([y, x]) { (x, y) } else { (y, x) }
            }
        };
        let mut others = (0..shape.len()).filter(|&axis| axis != y && axis != x && shape[axis] != 1);
        Some(Axes { y, x, band: others.next() }).filter(|_| others.next().is_none())
    }

    /// Whether its name or its coordinate says that a dimension repeats one quantity, as dates do.
    pub(super) fn is_series(&self, axis: usize) -> bool {
        let name = self.dimension(axis).to_ascii_lowercase();
        let word = name.rsplit('_').next().unwrap_or_default();
        NAMES_OF_SERIES.contains(&word.strip_suffix('s').unwrap_or(word))
            || self.coordinate_of(axis).is_some_and(|it| {
                matches!(it.values, CoordinateValues::Times)
                    || it.attributes["axis"] == "T"
                    || it.attributes["standard_name"] == "time"
                    || it.attributes["units"].as_str().is_some_and(|units| units.contains(" since "))
                    || it.attributes["dtype"].as_str().is_some_and(|kind| kind.starts_with("timedelta"))
            })
    }

    pub(super) fn may_have_classes_last(&self, Axes { y, x, band }: Axes) -> bool {
        [&NAMES_OF_Y[..], &NAMES_OF_X, &NAMES_OF_BAND].iter().all(|known| self.named(known).is_none())
            && band.is_some_and(|band| self.shape[band].min(self.shape[y]) >= IMAGE_SIDE_MIN)
            && self.shape[x] <= LABELS_MAX as u64
    }
}
