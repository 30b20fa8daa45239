//! From one CRS to another, with the crates `proj-core` and `proj-wkt`.
//!
//! They call the platform's trigonometry, so only the process that describes a job may come here. What they give is
//! pinned as integers in a [lattice](crate::read::warp). journal/resampling-as-it-is-read.md compares them with PROJ.

use std::sync::Arc;

use proj_core::operation_candidates_between_with_selection_options;
use proj_core::{AreaOfInterest, AxisOrder, Coord, CrsDef, GridDefinition, GridError, GridHandle, GridProvider};
use proj_core::{CoordinateOperation, CoordinateOperationMetadata, OperationDomain, OperationMethod, ProjectionMethod};
use proj_core::{GeographicCrsDef, SelectionOptions, SkippedOperationReason, Transform};

use super::Georef;
use super::spelling::respelt;

/// A change of datum that is stated to be this accurate is taken even if a grid would be better, as PROJ takes it.
const ROUGH_METRES: f64 = 4.0;

/// The registry has this change of datum as one to WGS 84.
const MISLABELED: &str = "Ocotepeque 1935 to NAD27";

/// The radius of the ellipsoids of all modern datums, which lie within a few metres of each other.
const MODERN_RADIUS: f64 = 6_378_137.0;

/// The way between the coordinates of two CRSs, with x before y in both.
pub(crate) struct Projection {
    /// There and back, unless the two CRSs are one.
    transforms: Option<[Transform; 2]>,
    /// For the source and the target: how far apart two values of x are that mean the same place.
    pub periods: [Option<f64>; 2],
}

/// The library comes with a thinned sample under the name of Canada's grid, which must not pass for that.
struct NoGrids;

impl GridProvider for NoGrids {
    fn definition(&self, grid: &GridDefinition) -> Result<Option<GridDefinition>, GridError> {
        Err(GridError::Unavailable(grid.name.clone()))
    }

    fn load(&self, grid: &GridDefinition) -> Result<Option<GridHandle>, GridError> {
        Err(GridError::Unavailable(grid.name.clone()))
    }
}

impl Georef {
    /// The CRS that a user has named, in a form that every output can hold.
    pub(crate) fn of_crs(text: &str) -> Result<Georef, String> {
        let parse = |text: &str| proj_wkt::parse_crs(text).map_err(|why| why.to_string());
        let parsed = match (parse(text), super::epsg_of(text)) {
            (_, Some(code)) => parse(&format!("EPSG:{code}"))?,
            (Ok(known), _) if known.epsg() != 0 => known,
            (Err(why), _) if !text.contains(['[', '+']) => return Err(why),
            _ => parse(&respelt(text)?)?,
        };
        let flat = parsed.horizontal_crs().filter(|crs| crs.is_geographic() || crs.is_projected());
        let flat = flat.ok_or("it is neither projected nor geographic")?;
        let crs = match flat.epsg() {
            0 if text.contains('[') => text.trim().into(),
            // The library writes some of those as the WKT of another CRS.
            0 => return Err("a map cannot record a PROJ string".into()),
            code => format!("EPSG:{code}"),
        };
        Ok(Georef { crs: Some(crs), ..Georef::default() })
    }

    fn for_the_library(&self) -> Result<String, String> {
        match self.epsg() {
            Some(code) => Ok(format!("EPSG:{code}")),
            None => respelt(&self.to_text().ok_or("one of the CRSs is of a rare kind")?),
        }
    }
}

impl Projection {
    /// The best one around a point of the source. A CRS that is left unsaid is taken to be the other.
    pub fn new(source: &Georef, target: &Georef, around: [f64; 2]) -> Result<Projection, String> {
        let texts = [source, target].map(Georef::for_the_library);
        if source.crs_differs(target).is_none() {
            let period = texts.iter().flatten().find_map(|text| period_of(&proj_wkt::parse_crs(text).ok()?));
            return Ok(Projection { transforms: None, periods: [period; 2] });
        }
        let [from, to] = texts;
        let (from, to) = (&from?, &to?);
        let parse = |text: &str| proj_wkt::parse_crs(text).map_err(|why| why.to_string());
        let definitions = [parse(from)?, parse(to)?];
        let [x, y] = for_crs(&definitions[0], around);
        let options = SelectionOptions::new()
            .require_exact_area_match()
            .with_wgs84_pivot()
            .with_grid_provider(Arc::new(NoGrids))
            .with_area_of_interest(AreaOfInterest::source_crs_point(Coord::new(x, y)));
        let build = |options| proj_wkt::transform_from_crs_strings_horizontal_with_selection_options(from, to, options);
        let unshifted =
            || build(SelectionOptions::new().with_coordinate_operation(no_shift())).map_err(|why| why.to_string());
        let there = match build(options.clone()) {
            Ok(there) if is_vouched_for(there.selected_operation()) => there,
            Ok(there) => {
                let others = there.selection_diagnostics().skipped_operations.iter();
                let others = others.filter(|other| other.reason == SkippedOperationReason::LessPreferred);
                let mut others =
                    others.filter_map(|other| other.metadata.id.filter(|_| is_vouched_for(&other.metadata)));
                let other = others.find_map(|id| build(options.clone().with_operation(id)).ok());
                match other {
                    None if there.selected_operation().deprecated && definitions.iter().all(is_modern) => unshifted()?,
                    other => other.ok_or("no change between their datums is valid there and has a known accuracy")?,
                }
            }
            Err(_) if definitions.iter().all(is_modern) => unshifted()?,
            Err(why) => {
                let candidates =
                    operation_candidates_between_with_selection_options(&definitions[0], &definitions[1], &options);
                let with_grid = candidates.into_iter().flatten().find(|candidate| candidate.uses_grids);
                return Err(with_grid.map_or(why.to_string(), |operation| missing_grid(&operation)));
            }
        };
        let back = there.inverse().map_err(|why| why.to_string())?;
        Ok(Projection { transforms: Some([there, back]), periods: definitions.each_ref().map(period_of) })
    }

    /// Where a point of the source is in the target. It may be nonsense if it does not [come back](Projection::back).
    pub fn there(&self, point: [f64; 2]) -> Option<[f64; 2]> {
        self.transforms.as_ref().map_or(Some(point), |[there, _]| convert(there, point))
    }

    /// Where a point of the target is in the source.
    pub fn back(&self, point: [f64; 2]) -> Option<[f64; 2]> {
        self.transforms.as_ref().map_or(Some(point), |[_, back]| convert(back, point))
    }

    /// The name of its change of datum, if it has one.
    pub fn datum_change(&self) -> Option<&str> {
        let operation = self.transforms.as_ref()?[0].selected_operation();
        Some(&*operation.name).filter(|_| metres(operation) != Some(0.0))
    }

    /// Refuses a rough change of datum that could miss by more than a pixel of this size, where a grid would not.
    pub fn check_needs_no_grid(&self, pixel_metres: f64) -> Result<(), String> {
        let Some([there, _]) = &self.transforms else { return Ok(()) };
        let own = metres(there.selected_operation()).unwrap_or(0.0);
        let mut with_grids = there.selection_diagnostics().skipped_operations.iter().filter(|skipped| {
            use SkippedOperationReason::{MissingGrid, UnsupportedGridFormat};
            matches!(skipped.reason, MissingGrid | UnsupportedGridFormat)
        });
        match with_grids.find(|skipped| metres(&skipped.metadata).is_some_and(|better| better < own)) {
            Some(better) if own > ROUGH_METRES.max(pixel_metres) => {
                Err(format!("{}, and without it pixels could lie {own} m off", missing_grid(&better.metadata)))
            }
            _ => Ok(()),
        }
    }
}

/// The value that means the same as `x`, and is nearest to another.
pub(crate) fn unwound(x: f64, near: f64, period: Option<f64>) -> f64 {
    period.map_or(x, |period| x - period * ((x - near) / period).round())
}

fn missing_grid(operation: &CoordinateOperationMetadata) -> String {
    format!("the datum grid for {:?} is missing", operation.name)
}

fn metres(operation: &CoordinateOperationMetadata) -> Option<f64> {
    operation.accuracy.map(|accuracy| accuracy.meters)
}

/// Of the registry's operations, the library ranks one without a stated accuracy too high, and gets some of those wrong.
/// It also takes those that the registry has withdrawn.
fn is_vouched_for(operation: &CoordinateOperationMetadata) -> bool {
    (operation.id.is_none() || operation.accuracy.is_some())
        && !operation.deprecated
        && !operation.name.contains(MISLABELED)
}

fn is_modern(crs: &CrsDef) -> bool {
    let ellipsoid = crs.datum().ellipsoid();
    ellipsoid.semi_major_axis() == MODERN_RADIUS && ellipsoid.flattening() > 0.0 && !crs.datum().uses_grid_shift()
}

fn no_shift() -> CoordinateOperation {
    CoordinateOperation {
        id: None,
        name: "no shift between two modern datums".into(),
        source_crs_epsg: None,
        target_crs_epsg: None,
        source_datum_epsg: None,
        target_datum_epsg: None,
        accuracy: None,
        areas_of_use: Default::default(),
        deprecated: false,
        preferred: true,
        approximate: true,
        superseded: false,
        domain: OperationDomain::HorizontalOnly,
        method: OperationMethod::Identity,
    }
}

/// A point as the library takes it.
fn for_crs(crs: &CrsDef, [x, y]: [f64; 2]) -> [f64; 2] {
    in_order_of(crs, [if crs.is_geographic() && x.abs() > 180.0 { unwound(x, 0.0, Some(360.0)) } else { x }, y])
}

fn in_order_of(crs: &CrsDef, [x, y]: [f64; 2]) -> [f64; 2] {
    if crs.axis_order() == Some(AxisOrder::NorthEast) { [y, x] } else { [x, y] }
}

fn convert(transform: &Transform, point: [f64; 2]) -> Option<[f64; 2]> {
    let [x, y] = for_crs(transform.source_crs(), point);
    let (x, y) = transform.convert((x, y)).ok()?;
    (x.is_finite() && y.is_finite()).then(|| in_order_of(transform.target_crs(), [x, y]))
}

/// Longitudes repeat, and so does the x of a cylindrical projection.
fn period_of(crs: &CrsDef) -> Option<f64> {
    use ProjectionMethod::{EquidistantCylindrical, Mercator, WebMercator};
    const STEP: f64 = 1e3;
    let crs = crs.horizontal_crs()?;
    let Some(projected) = crs.as_projected() else { return crs.is_geographic().then_some(360.0) };
    if !matches!(projected.method(), WebMercator | Mercator { .. } | EquidistantCylindrical { .. }) {
        return None;
    }
    let degrees = GeographicCrsDef::new(projected.base_geographic_crs_epsg(), crs.datum().clone(), "");
    let options = SelectionOptions::new().with_coordinate_operation(no_shift());
    let to_degrees =
        Transform::from_crs_defs_with_selection_options(&crs, &CrsDef::Geographic(degrees), options).ok()?;
    let [west, east] = [0.0, STEP].map(|x| convert(&to_degrees, [x, 0.0]));
    Some(360.0 * STEP / unwound(east?[0] - west?[0], 0.0, Some(360.0))).filter(|period| period.is_normal())
}
