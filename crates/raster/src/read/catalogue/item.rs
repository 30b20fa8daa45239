//! One STAC item, or one feature of a tile index.

use chrono::{DateTime, FixedOffset, NaiveDate, NaiveDateTime};
use seamline_model::InputError;
use seamline_store::Place;
use serde_json::Value;

use super::{bands, resolve};
use crate::read::vrt::Listed;
use crate::read::warp::limits_of;
use crate::read::{Header, SIDE_MAX};
use crate::{Format, Georef};

/// The field in which `gdaltindex` names each file.
const LOCATION: &str = "location";

/// The CRS of GeoJSON's shapes, unless it states another.
const DEGREES: &str = "EPSG:4326";

/// So many of an item's keys are named in a refusal.
const KEYS_SHOWN: usize = 20;

#[derive(Clone)]
pub(in crate::read) struct Item {
    pub file: Listed,
    /// In microseconds. A tile of an index has none, and no id either.
    pub(super) time: Option<i64>,
    pub(super) id: String,
    /// The size and the place that it states for its file.
    pub grid: Option<Box<Header>>,
    /// A CRS, and the least and the greatest x and y in that.
    pub(super) footprint: Option<(Georef, [[f64; 2]; 2])>,
}

impl Item {
    /// A feature of a document, which may be all of that. `crs` is the one that the document states for its shapes.
    pub(super) fn of(
        feature: &Value,
        document: &Place,
        is_whole: bool,
        crs: &Value,
        asset: Option<&str>,
    ) -> Result<Item, InputError> {
        let id = feature["id"].as_str().map_or_else(|| feature["id"].to_string(), String::from);
        let invalid = |why: String| document.invalid(format!("its item {id:?} {why}"));
        let (properties, footprint) = (&feature["properties"], footprint_of(feature, crs));
        let Some(assets) = feature["assets"].as_object() else {
            let fix = "give STAC items, or a tile index such as gdaltindex writes";
            let neither = || document.invalid(format!("a feature has neither assets nor a field {LOCATION:?}; {fix}"));
            let mut fields = properties.as_object().into_iter().flatten();
            let location =
                fields.find_map(|(key, value)| value.as_str().filter(|_| key.eq_ignore_ascii_case(LOCATION)));
            let file = resolve(document, location.ok_or_else(neither)?).map_err(|why| document.invalid(why))?.into();
            if asset.is_some() {
                return Err(
                    document.invalid("it is a tile index, and has no assets; leave out --asset or --guide-asset")
                );
            }
            // Unless told to reproject, gdaltindex writes each footprint in its file's own CRS, and states that of the first
            // file or none. Only among degrees does a footprint in another CRS stand out.
            let footprint = footprint.filter(|(own, _)| !crs.is_null() && own.crs.as_deref() == Some(DEGREES));
            return Ok(Item { file, time: None, id: String::new(), grid: None, footprint });
        };
        let keys = || Vec::from_iter(assets.keys().take(KEYS_SHOWN));
        let rasters = Vec::from_iter(assets.values().filter(|asset| is_raster(asset)));
        let asset = match (asset, &rasters[..]) {
            (Some(key), _) => assets.get(key).ok_or_else(|| {
                invalid(format!("has no asset {key:?}, but {:?}; name one that every item has, or remove it", keys()))
            })?,
            (None, [only]) => only,
            (None, _) => {
                return Err(invalid(format!("has the assets {:?}; name one with --asset or --guide-asset", keys())));
            }
        };
        let href = asset["href"].as_str().ok_or_else(|| invalid("has an asset without an href; mend that".into()))?;
        // As in pystac, an item that is one of many lies where it says.
        let mut links = feature["links"].as_array().into_iter().flatten().filter(|_| !is_whole);
        let own =
            links.find(|link| link["rel"] == "self").and_then(|link| resolve(document, link["href"].as_str()?).ok());
        let is_relative = !href.starts_with('/') && !href.contains(':');
        let place = resolve(own.as_ref().filter(|_| is_relative).unwrap_or(document), href);
        let place = place.map_err(|why| invalid(format!("has an asset that cannot be read: {why}")))?;
        let stated = |key: &str| Some(&asset[key]).filter(|value| !value.is_null()).unwrap_or(&properties[key]);
        let time = ["datetime", "start_datetime"].iter().find_map(|key| properties[key].as_str());
        let no_time = || invalid("has a datetime that cannot be read; write it as in 2026-05-01T10:00:00Z".into());
        let time = time.map(|text| microseconds(text).ok_or_else(no_time)).transpose()?;
        let file = Listed { place, stated: bands::stated_by(asset, properties, rasters.len() <= 1).into() };
        let grid = grid_of(&stated);
        let footprint = footprint
            .or_else(|| grid.as_ref().map(|it| (Georef { transform: None, ..it.georef.clone() }, it.limits())));
        Ok(Item { file, time, id, grid: grid.map(Box::new), footprint })
    }
}

fn is_raster(asset: &Value) -> bool {
    let is_a_preview =
        asset["roles"].as_array().into_iter().flatten().any(|role| role == "thumbnail" || role == "overview");
    let is_tiff = asset["type"].as_str().is_some_and(|kind| kind.starts_with("image/tiff"));
    !is_a_preview && (is_tiff || asset["href"].as_str().and_then(Format::of).is_some())
}

/// A time without a zone is in UTC.
fn microseconds(text: &str) -> Option<i64> {
    let zoned = text.parse::<DateTime<FixedOffset>>().ok().map(|time| time.naive_utc());
    let plain = || text.replace(' ', "T").parse::<NaiveDateTime>().ok();
    let time = zoned.or_else(plain).or_else(|| text.parse::<NaiveDate>().ok()?.and_hms_opt(0, 0, 0))?;
    Some(time.and_utc().timestamp_micros())
}

fn numbers(value: &Value) -> Option<Vec<f64>> {
    value.as_array()?.iter().map(Value::as_f64).collect()
}

/// That of the projection extension.
fn grid_of<'a>(stated: &impl Fn(&str) -> &'a Value) -> Option<Header> {
    let text = ["proj:code", "proj:wkt2"].iter().find_map(|key| stated(key).as_str()).map(String::from);
    let crs = stated("proj:epsg").as_u64().map(|code| format!("EPSG:{code}")).or(text)?;
    let (&[a, b, x, d, e, y, ..], &[height, width]) =
        (&numbers(stated("proj:transform"))?[..], &numbers(stated("proj:shape"))?[..])
    else {
        return None;
    };
    let georef = Georef { transform: Some([x, a, b, y, d, e]), crs: Some(crs), keys: None };
    let is_sound = [height, width].iter().all(|side| (1.0..=SIDE_MAX as f64).contains(side));
    is_sound.then(|| Header { height: height as u64, width: width as u64, georef, ..Header::default() })
}

/// A box whose west lies beyond its east crosses the date line.
fn footprint_of(feature: &Value, crs: &Value) -> Option<(Georef, [[f64; 2]; 2])> {
    let limits = match numbers(&feature["bbox"]).as_deref() {
        Some(&[west, south, east, north] | &[west, south, _, east, north, _]) => {
            [[west, south], [if west > east { east + 360.0 } else { east }, north]]
        }
        _ => {
            let mut points = Vec::new();
            add_points(&feature["geometry"]["coordinates"], &mut points);
            limits_of(points)
        }
    };
    let name = match crs["properties"]["name"].as_str() {
        None if !crs.is_null() => return None,
        Some(name) if !name.ends_with("CRS84") => format!("EPSG:{}", name.split_once("EPSG:")?.1.rsplit(':').next()?),
        _ => DEGREES.into(),
    };
    let [least, most] = limits;
    let is_on_earth =
        name != DEGREES || (least[1] >= -90.1 && most[1] <= 90.1 && least[0] >= -360.0 && most[0] <= 540.0);
    (least[0] < most[0] && least[1] < most[1] && is_on_earth)
        .then(|| (Georef { crs: Some(name), ..Georef::default() }, limits))
}

fn add_points(coordinates: &Value, points: &mut Vec<[f64; 2]>) {
    match numbers(coordinates).as_deref() {
        Some(&[x, y, ..]) => points.push([x, y]),
        _ => coordinates.as_array().into_iter().flatten().for_each(|inner| add_points(inner, points)),
    }
}
