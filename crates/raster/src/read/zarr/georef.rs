//! Where a Zarr array lies. Zarr itself does not say, so every tool has a way of its own.

use seamline_model::InputError;
use serde::Deserialize;
use serde_json::Value;
use zarrs::array::ArraySubset;

use super::variable::Variable;
use crate::Georef;
use crate::georef::PIXELS_APART_MAX;
use crate::read::xml::{children, document, text_of};

/// The attributes that may hold a CRS: CF's and rioxarray's, GDAL's, GeoZarr's, and those that people write by hand.
const CRS_POINTERS: [&str; 9] =
    ["/crs_wkt", "/spatial_ref", "/_CRS/wkt", "/_CRS/url", "/proj:code", "/proj:wkt2", "/proj:epsg", "/crs", "/epsg"];

/// The centres of the rows or of the columns.
struct Centres {
    first: f64,
    middle: f64,
    last: f64,
    count: u64,
    /// How far their type may have rounded them.
    error: f64,
}

/// `y` and `x` are the names of its dimensions.
pub(super) fn of(variable: &Variable, [y, x]: [&str; 2]) -> Result<Georef, InputError> {
    let mapping = variable.sibling(variable.attribute("grid_mapping").as_str().unwrap_or("spatial_ref"))?;
    let group = variable.group_attributes()?;
    let own = mapping.iter().chain([variable]).map(|array| &array.attributes);
    let attributes: Vec<&Value> = own.chain([&group.value]).collect();
    let crs = match attributes.iter().copied().find_map(crs) {
        None => crs_beside(variable)?,
        crs => crs,
    };
    let stated = attributes.iter().copied().find_map(transform);
    let centres = |name| variable.sibling(name)?.map_or(Ok(None), |coordinate| Centres::read(&coordinate));
    let transform = match (centres(y)?, centres(x)?) {
        (Some(rows), Some(columns)) => fitted(stated, &rows, &columns),
        _ => stated,
    };
    Ok(Georef { transform, crs, keys: None }.finite())
}

fn crs(attributes: &Value) -> Option<String> {
    CRS_POINTERS.iter().find_map(|pointer| match attributes.pointer(pointer)? {
        Value::Number(code) => Some(format!("EPSG:{code}")),
        Value::String(text) => Some(text.replace("http://www.opengis.net/def/crs/EPSG/0/", "EPSG:")),
        _ => None,
    })
}

/// Since version 3.8, GDAL puts the CRS of several bands into a sidecar of the group, and nowhere else.
fn crs_beside(variable: &Variable) -> Result<Option<String>, InputError> {
    let Some(group) = variable.group() else { return Ok(None) };
    let file = group.join("pam.aux.xml");
    let Some(text) = file.sidecar_text()?.filter(|text| text.as_str().contains("<PAMDataset")) else { return Ok(None) };
    let text = text.as_str();
    let document = document(&text).map_err(|why| file.invalid(format!("{why}; mend it or remove it")))?;
    let own = format!("/{}", variable.place.file_name());
    let is_own = |name: &str| name.split(" (").next().is_some_and(|name| name.ends_with(&own));
    let mut views =
        children(document.root_element(), "Array").filter(|view| view.attribute("name").is_some_and(is_own));
    Ok(views.find_map(|view| text_of(view, "SRS")).map(str::to_owned))
}

fn transform(attributes: &Value) -> Option<[f64; 6]> {
    if let Some(text) = attributes["GeoTransform"].as_str() {
        return text.split_whitespace().map(|word| word.parse().ok()).collect::<Option<Vec<f64>>>()?.try_into().ok();
    }
    let affine = ["spatial:transform", "proj:transform", "transform"].iter().find_map(|name| attributes.get(name))?;
    let [a, b, x, d, e, y] = *Vec::<f64>::deserialize(affine).ok()?.first_chunk()?;
    Some([x, a, b, y, d, e])
}

/// The stated transform is exact, but it goes stale when an array is sliced. The coordinates never do.
fn fitted(stated: Option<[f64; 6]>, rows: &Centres, columns: &Centres) -> Option<[f64; 6]> {
    let [x, across] = columns.fit(stated.map(|transform| [transform[0], transform[1]]))?;
    let [y, down] = rows.fit(stated.map(|transform| [transform[3], transform[5]]))?;
    Some([x, across, 0.0, y, 0.0, down])
}

impl Centres {
    fn read(coordinate: &Variable) -> Result<Option<Centres>, InputError> {
        let (&[count @ 1..=u64::MAX], Some(element)) = (coordinate.array.shape(), coordinate.element()) else {
            return Ok(None);
        };
        let _reservation = coordinate.reserve(1)?;
        let at = |i: u64| {
            let subset = ArraySubset::new_with_ranges(std::slice::from_ref(&(i..i + 1)));
            coordinate.read(&subset).map(|value| element.value_of(&value))
        };
        let (first, middle, last) = (at(0)?, at(count / 2)?, at(count - 1)?);
        let precision = if element == seamline_io::Element::F32 { f32::EPSILON.into() } else { 0.0 };
        Ok(Some(Centres { first, middle, last, count, error: precision * first.abs().max(last.abs()) }))
    }

    /// The edge of the first pixel and the step to the next: those stated, if they fit. `None` if the steps are uneven.
    fn fit(&self, stated: Option<[f64; 2]>) -> Option<[f64; 2]> {
        let is_near = |[edge, step]: [f64; 2], i: u64, centre: f64, pixels: f64| {
            (edge + (i as f64 + 0.5) * step - centre).abs() <= pixels * step.abs() + self.error
        };
        let ends = [(0, self.first), (self.count - 1, self.last)];
        if stated.is_some_and(|stated| ends.iter().all(|&(i, centre)| is_near(stated, i, centre, PIXELS_APART_MAX))) {
            return stated;
        }
        let step = if self.count == 1 { stated?[1] } else { (self.last - self.first) / (self.count - 1) as f64 };
        Some([self.first - step / 2.0, step]).filter(|&measured| is_near(measured, self.count / 2, self.middle, 0.25))
    }
}
