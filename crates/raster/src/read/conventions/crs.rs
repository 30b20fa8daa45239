//! An array's CRS. Neither Zarr nor xarray has a place for it, so every tool has a way of its own.

use serde_json::Value;

use super::ArrayMetadata;
use crate::Georef;

/// The attributes that may hold a CRS: CF's and rioxarray's, GDAL's, GeoZarr's, and those that people write by hand.
const POINTERS: [&str; 11] = [
    "/crs_wkt",
    "/spatial_ref",
    "/_CRS/wkt",
    "/_CRS/url",
    "/proj:code",
    "/proj:wkt2",
    "/proj:epsg",
    "/crs",
    "/epsg",
    "/_CRS/projjson",
    "/proj:projjson",
];

/// What may stand before an EPSG code, besides `EPSG:`.
const BEFORE_A_CODE: [&str; 4] =
    ["", "http://www.opengis.net/def/crs/EPSG/0/", "https://www.opengis.net/def/crs/EPSG/0/", "urn:ogc:def:crs:EPSG::"];

const HOW_TO_STATE: &str = "add crs_wkt with rio.write_crs";

pub(super) fn of(array: &ArrayMetadata) -> Result<Option<String>, String> {
    let holders = || array.placing_attributes(usize::MAX);
    let mut stated = holders().flat_map(|attributes| POINTERS.iter().filter_map(|it| attributes.pointer(it)));
    let crs = stated.find_map(|crs| as_text(crs).transpose()).transpose()?;
    let adds_heights = |text: &&str| crs.as_deref().is_some_and(|code| Georef::adds_heights(text, code));
    let crs = stated.filter_map(Value::as_str).find(adds_heights).map(String::from).or(crs);
    if crs.is_none() && holders().any(|attributes| attributes.get("grid_mapping_name").is_some()) {
        return Err(format!("its CRS is given only by CF's parameters; {HOW_TO_STATE}"));
    }
    Ok(crs)
}

fn as_text(crs: &Value) -> Result<Option<String>, String> {
    match crs {
        Value::Number(code) => Ok(code.as_f64().map(|code| format!("EPSG:{code}"))),
        Value::String(text) if text.starts_with('{') => of_projjson(&text.parse().unwrap_or_default()).map(Some),
        Value::String(text) if !text.trim().is_empty() => {
            let code = BEFORE_A_CODE.iter().find_map(|prefix| text.strip_prefix(prefix)?.parse::<u32>().ok());
            let code = code.or_else(|| Georef::code_behind(text).map(u32::from));
            Ok(Some(code.map_or_else(|| text.clone(), |code| format!("EPSG:{code}"))))
        }
        Value::Object(parts) if !parts.is_empty() => of_projjson(crs).map(Some),
        _ => Ok(None),
    }
}

/// Only PROJ could turn the rest of it into a form that a map can hold.
fn of_projjson(crs: &Value) -> Result<String, String> {
    let id = crs.get("id").unwrap_or(&crs["ids"][0]);
    match (id["authority"].as_str(), &id["code"]) {
        (Some(authority), Value::Number(code)) => Ok(format!("{authority}:{code}")),
        (Some(authority), Value::String(code)) => Ok(format!("{authority}:{code}")),
        _ => Err(format!("its CRS is given only as JSON, without a code; {HOW_TO_STATE}")),
    }
}
