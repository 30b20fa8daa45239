//! Where an array's pixels lie. A stated transform is exact, but it goes stale when the array is sliced. Coordinates never
//! do, so they decide.

use serde::Deserialize;
use serde_json::Value;

use super::{ArrayMetadata, Axes, Coordinate, CoordinateValues};
use crate::georef::PIXELS_APART_MAX;
use crate::read::doubts::Unplaced;

/// The coordinates that may give the x and y of each pixel. The first are those that rioxarray gives a rotated raster.
pub(in crate::read) const PLACES_OF_PIXELS: [[&str; 2]; 3] = [["xc", "yc"], ["lon", "lat"], ["longitude", "latitude"]];

/// Coordinates are even if a transform puts every one within this part of a pixel of its place.
const UNEVENNESS_MAX: f64 = 0.25;

/// The transform, in GDAL's order, if there is any.
type Placing = Result<Option<[f64; 6]>, Unplaced>;

#[derive(Clone, Copy)]
struct Stated {
    transform: [f64; 6],
    /// Whether it is rioxarray's, whose coordinates are always those of the pixels' centres.
    is_of_rioxarray: bool,
}

/// One coordinate of the pixels along a row or a column.
struct Line {
    values: Vec<f64>,
    /// How far their type may have rounded them.
    error: f64,
}

pub(super) fn of(array: &ArrayMetadata, axes: Axes, crs: Option<&str>) -> Result<Placing, String> {
    // A group further up may hold the same place at several resolutions.
    let holders = || array.placing_attributes(1);
    let mut stated = holders().find_map(Stated::in_attributes);
    let mut lines = [line_of(array, axes.x, "Y")?, line_of(array, axes.y, "X")?];
    if stated.is_some() && lines.iter().flatten().all(Line::only_counts) {
        lines = [None, None];
    }
    if array.has_unnamed_axes() && stated.is_some_and(|stated| stated.is_turned_against(&lines)) {
        return Err("by its transform, its columns come before its rows; name its dimensions y and x".into());
    }
    let coordinates = [axes.x, axes.y].into_iter().filter_map(|axis| array.coordinate_of(axis));
    let mut units = coordinates.filter_map(|it| it.attributes["units"].as_str());
    if crs.is_some_and(|crs| units.any(|unit| is_foreign_to(unit, crs)))
        && stated.is_none_or(|it| {
            fitted(Some(it.transform), &lines).ok().flatten().is_none_or(|own| own[1] != it.transform[1])
        })
    {
        return Ok(Err(Unplaced::OtherUnits));
    }
    if holders().any(|it| it["spatial:registration"] == "node") {
        if lines.iter().any(Option::is_none) {
            return Err("its transform is that of the pixels' centres; give it coordinates".into());
        }
        stated = None;
    }
    if let Some(Stated { transform, is_of_rioxarray }) = stated.filter(|stated| stated.has_corners_at(&lines)) {
        let is_of_stackstac = |it: &Value| it.get("transform").is_some();
        if is_of_rioxarray && !holders().any(is_of_stackstac) {
            let fix = "give it those of the pixels' centres, and a transform that fits them";
            return Err(format!(
                "its coordinates begin at its transform's corner, so they may be corners or centres; {fix}"
            ));
        }
        for (line, step) in lines.iter_mut().flatten().zip([transform[1], transform[5]]) {
            line.values.iter_mut().for_each(|value| *value += step / 2.0);
        }
    }
    let stated = stated.map(|it| it.transform);
    let sides = [array.shape[axes.x], array.shape[axes.y]];
    let has_no_lines = lines.iter().all(Option::is_none);
    if has_no_lines && let Some(transform) = rotated(array, axes, stated) {
        return Ok(transform.map(Some));
    }
    let is_cut = |whole: [u64; 2]| (0..2).any(|axis| lines[axis].is_none() && whole[axis] != sides[axis]);
    let is_of_each_pixel = |name: &&str| array.coordinates.get(*name).is_some_and(|it| it.shape.len() == 2);
    Ok(match stated {
        Some(stated) if holders().find_map(|it| stated_sides(it, stated)).is_some_and(is_cut) => {
            Err(Unplaced::StaleTransform)
        }
        Some(stated) if are_cut_from_counts(&lines, stated) => Err(Unplaced::StaleTransform),
        _ if holders().any(|it| it.get("gcps").is_some()) && stated.is_none_or(is_identity) => {
            Err(Unplaced::ControlPoints)
        }
        None if lines.iter().flatten().all(Line::only_counts)
            && PLACES_OF_PIXELS.as_flattened().iter().any(is_of_each_pixel) =>
        {
            Err(Unplaced::UnevenCoordinates)
        }
        _ if has_no_lines => Ok(stated),
        _ => fitted(stated, &lines),
    })
}

/// Whether coordinates that only numbered the pixels were sliced. They rise in whole numbers, and either by 1 where pixels
/// have another size, or they end before the stated array begins.
fn are_cut_from_counts(lines: &[Option<Line>; 2], [x, across, _, y, _, down]: [f64; 6]) -> bool {
    let known =
        || lines.iter().zip([(x, across), (y, down)]).filter_map(|(line, stated)| Some((line.as_ref()?, stated)));
    let may_count =
        |line: &Line| line.values.is_sorted() && line.values.iter().all(|it| *it >= 0.0 && it.fract() == 0.0);
    known().all(|(line, _)| may_count(line))
        && known().any(|(line, (edge, step))| {
            (line.step() == Some(1.0) && step.abs() != 1.0 && (line.values[0] - edge).abs() > 1.0)
                || line.values.iter().all(|value| (value - edge) / step < -1.0)
        })
}

/// Whether CF allows this unit for coordinates, although a CRS counts in another unless it says so.
fn is_foreign_to(unit: &str, crs: &str) -> bool {
    let (unit, crs) = (unit.trim().to_ascii_lowercase(), crs.to_ascii_lowercase());
    let is_km = unit == "km" || unit.starts_with("kilomet");
    (is_km && !crs.contains("kilomet") && !crs.contains("units=km")) || ["rad", "radian", "radians"].contains(&&*unit)
}

fn is_identity(transform: [f64; 6]) -> bool {
    transform == [0.0, 1.0, 0.0, 0.0, 0.0, 1.0]
}

/// The coordinate of a dimension, which must not say that it is the `other` axis.
fn line_of(array: &ArrayMetadata, axis: usize, other: &str) -> Result<Option<Line>, String> {
    let Some(coordinate @ Coordinate { attributes, .. }) = array.coordinate_of(axis) else { return Ok(None) };
    let standard_names =
        if other == "X" { ["projection_x_coordinate", "longitude"] } else { ["projection_y_coordinate", "latitude"] };
    if attributes["axis"] == other || standard_names.iter().any(|name| attributes["standard_name"] == *name) {
        return Err(format!("{} is its {other} axis; name its dimensions y and x", array.dimension(axis)));
    }
    Ok(Line::of(coordinate))
}

/// The columns and rows of the array that a transform was stated for.
fn stated_sides(attributes: &Value, [_, across, b, _, d, down]: [f64; 6]) -> Option<[u64; 2]> {
    let numbers = |names: [&str; 2]| Vec::<f64>::deserialize(names.iter().find_map(|it| attributes.get(it))?).ok();
    if let Some(&[.., rows, columns]) = numbers(["spatial:shape", "proj:shape"]).as_deref() {
        return Some([columns as u64, rows as u64]);
    }
    let [left, bottom, right, top] = numbers(["spatial:bbox", "proj:bbox"])?.try_into().ok()?;
    ([b, d] == [0.0; 2]).then(|| [(right - left) / across, (top - bottom) / down].map(|it| it.abs().round() as u64))
}

impl Stated {
    fn in_attributes(attributes: &Value) -> Option<Stated> {
        let numbers = |name: &str| match &attributes[name] {
            Value::String(text) => {
                text.split([' ', ',']).filter(|word| !word.is_empty()).map(|word| word.trim().parse().ok()).collect()
            }
            other => Vec::<f64>::deserialize(other).ok(),
        };
        if let Some(Ok(transform)) = numbers("GeoTransform").map(Vec::try_into) {
            return Some(Stated { transform, is_of_rioxarray: true });
        }
        let transform = match ["spatial:transform", "proj:transform", "transform"].into_iter().find_map(numbers)?[..] {
            // In the order of `Affine`, y would not change from row to row. So this is in GDAL's.
            [x, across, 0.0, y, 0.0, down] if down != 0.0 => [x, across, 0.0, y, 0.0, down],
            [a, b, x, d, e, y, ..] => [x, a, b, y, d, e],
            _ => return None,
        };
        Some(Stated { transform, is_of_rioxarray: false })
    }

    /// Whether the columns lie nearer to its y and the rows to its x than the other way round, and run that way too.
    fn is_turned_against(&self, lines: &[Option<Line>; 2]) -> bool {
        let ([Some(columns), Some(rows)], [x, across, _, y, _, down]) = (lines, self.transform) else { return false };
        let apart = |of_x: &Line, of_y: &Line| (of_x.values[0] - x).abs() + (of_y.values[0] - y).abs();
        let runs = |line: &Line, step: f64| line.step().is_some_and(|own| own * step > 0.0);
        let run = |of_x: &Line, of_y: &Line| runs(of_x, across) && runs(of_y, down);
        let is_nearer = apart(rows, columns) < apart(columns, rows);
        is_nearer && (run(rows, columns) || !run(columns, rows))
    }

    /// Whether these coordinates are those of its pixels' first corners, as stackstac gives them. The centres of coarser
    /// pixels may lie on corners too, but not on the very first.
    fn has_corners_at(&self, lines: &[Option<Line>; 2]) -> bool {
        let ([Some(columns), Some(rows)], [x, across, 0.0, y, 0.0, down]) = (lines, self.transform) else {
            return false;
        };
        [(columns, x, across), (rows, y, down)].into_iter().all(|(Line { values, error }, edge, step)| {
            let (pixels, tolerance) = (|value: f64| (value - edge) / step, PIXELS_APART_MAX + error / step.abs());
            let is_as_fine = values.windows(2).all(|pair| (pixels(pair[1]) - pixels(pair[0])).abs().round() == 1.0);
            tolerance < UNEVENNESS_MAX
                && values.iter().all(|&value| (pixels(value) - pixels(value).round()).abs() <= tolerance)
                && (pixels(values[0]).round() == 0.0 || (is_as_fine && !self.is_of_rioxarray))
        })
    }
}

/// The transform that puts the centres of the columns and of the rows at these coordinates.
fn fitted(stated: Option<[f64; 6]>, [columns, rows]: &[Option<Line>; 2]) -> Placing {
    let fit = |line: &Option<Line>, stated| line.as_ref().map_or(Ok(stated), |line| line.fit(stated));
    let of_columns = fit(columns, stated.map(|transform| [transform[0], transform[1]]))?;
    let of_rows = fit(rows, stated.map(|transform| [transform[3], transform[5]]))?;
    let Some(([x, across], [y, down])) = of_columns.zip(of_rows) else { return Ok(None) };
    let fitted = [x, across, 0.0, y, 0.0, down];
    match stated {
        None | Some([_, _, 0.0, _, 0.0, _]) => Ok(Some(fitted)),
        // Such coordinates can confirm a rotated transform, but not mend it.
        Some([a, b, _, d, _, f]) if fitted == [a, b, 0.0, d, 0.0, f] => Ok(stated),
        Some(_) => Err(Unplaced::StaleTransform),
    }
}

/// The same for an array that has the x and the y of each pixel.
fn rotated(array: &ArrayMetadata, axes: Axes, stated: Option<[f64; 6]>) -> Option<Result<[f64; 6], Unplaced>> {
    let (rows, columns) = (array.shape[axes.y], array.shape[axes.x]);
    // Its values down the first column and along the first row.
    let edges = |name: &str| {
        let coordinate = array.coordinates.get(name).filter(|it| it.shape.len() == 2)?;
        let Line { mut values, error } = Line::of(coordinate).filter(|it| it.values.len() as u64 == rows + columns)?;
        let is_turned = if rows == columns { axes.x < axes.y } else { coordinate.shape[0] == columns };
        let second = values.split_off(if is_turned { columns } else { rows } as usize);
        let lines = if is_turned { [second, values] } else { [values, second] };
        (rows > 0 && columns > 0).then(|| lines.map(|values| Line { values, error }))
    };
    let [x, y] = PLACES_OF_PIXELS[0].map(edges);
    let edges = [x?, y?];
    let fits = |transform: &[f64; 6], pixels_apart: f64| {
        let pixel = transform[1].hypot(transform[4]).min(transform[2].hypot(transform[5]));
        edges.iter().zip(transform.as_chunks().0).all(|([column, row], &[corner, across, down])| {
            let (first, tolerance) = (corner + (across + down) / 2.0, pixels_apart * pixel + 2.0 * row.error);
            row.is_near(first, across, tolerance) && column.is_near(first, down, tolerance)
        })
    };
    let mut measured = stated.unwrap_or([f64::NAN; 6]);
    if !fits(&measured, PIXELS_APART_MAX) {
        for ([column, row], [corner, across, down]) in edges.iter().zip(measured.as_chunks_mut().0) {
            (*across, *down) = (row.step().unwrap_or(*across), column.step().unwrap_or(*down));
            *corner = row.values[0] - (*across + *down) / 2.0;
        }
    }
    Some(if fits(&measured, UNEVENNESS_MAX) { Ok(measured) } else { Err(Unplaced::UnevenCoordinates) })
}

impl Line {
    fn of(coordinate: &Coordinate) -> Option<Line> {
        let (stored, is_rounded) = match &coordinate.values {
            CoordinateValues::Numbers(stored) => (stored, false),
            CoordinateValues::Float32(stored) => (stored, true),
            _ => return None,
        };
        let number = |name, default| coordinate.attributes[name].as_f64().unwrap_or(default);
        let (scale, offset) = (number("scale_factor", 1.0), number("add_offset", 0.0));
        let values: Vec<_> = stored.iter().map(|it| it * scale + offset).collect();
        let greatest = values.iter().map(|value| value.abs()).reduce(f64::max)? as f32;
        let error = if is_rounded { f64::from(greatest.next_up() - greatest) / 2.0 } else { 0.0 };
        Some(Line { values, error })
    }

    /// Whether it only numbers the pixels.
    fn only_counts(&self) -> bool {
        self.values.len() > 1 && (0..).zip(&self.values).all(|(index, &value)| f64::from(index) == value)
    }

    /// The mean step, unless there is only one value.
    fn step(&self) -> Option<f64> {
        let [first, .., last] = self.values[..] else { return None };
        Some((last - first) / (self.values.len() - 1) as f64)
    }

    fn is_near(&self, first: f64, step: f64, tolerance: f64) -> bool {
        (0..).zip(&self.values).all(|(index, value)| (first + f64::from(index) * step - value).abs() <= tolerance)
    }

    /// The edge of the first pixel and the step to the next: those stated, if they fit.
    fn fit(&self, stated: Option<[f64; 2]>) -> Result<Option<[f64; 2]>, Unplaced> {
        let fits = |[edge, step]: [f64; 2], pixels_apart: f64, error: f64| {
            self.is_near(edge + step / 2.0, step, pixels_apart * step.abs() + error)
        };
        if stated.is_some_and(|stated| fits(stated, PIXELS_APART_MAX, self.error)) {
            return Ok(stated);
        }
        let Some(step) = self.step().or(stated.map(|[_, step]| step)) else { return Ok(None) };
        let measured = [self.values[0] - step / 2.0, step];
        let is_even = step != 0.0 && fits(measured, UNEVENNESS_MAX, 2.0 * self.error);
        if is_even { Ok(Some(measured)) } else { Err(Unplaced::UnevenCoordinates) }
    }
}
