//! What an asset says of its bands: in the raster and electro-optical extensions, or in the `bands` of STAC 1.1.

use serde_json::Value;

use crate::read::doubts::is_percent;
use crate::read::stated::Stated;

/// The lists that have an entry for each band.
const LISTS: [&str; 3] = ["raster:bands", "bands", "eo:bands"];

/// An item's `properties` count for each of its assets, but their names of bands only for its only raster, since they may
/// be those of all its assets together.
pub(super) fn stated_by(asset: &Value, properties: &Value, is_only_raster: bool) -> Stated {
    let stated = |key: &str| Some(&asset[key]).filter(|value| !value.is_null()).unwrap_or(&properties[key]);
    let bands = stated("raster:bands").as_array().or(stated("bands").as_array());
    let bands = bands.map_or(&[Value::Null][..], Vec::as_slice);
    let number = |band: &Value, key: &str| {
        let prefixed = format!("raster:{key}");
        let values = [&band[key], &band[&prefixed], stated(if key == "nodata" { key } else { &prefixed })];
        values.into_iter().find_map(|value| value.as_f64().or_else(|| value.as_str()?.parse().ok()))
    };
    let scale = |band: &Value| [number(band, "scale").unwrap_or(1.0), number(band, "offset").unwrap_or(0.0)];
    let first = bands.first().unwrap_or(&Value::Null);
    let mut holders = [asset].into_iter().chain(is_only_raster.then_some(properties));
    let classes = first["classification:classes"].as_array().or(asset["classification:classes"].as_array());
    let class = |class: &Value| Some((class["value"].as_u64()?.try_into().ok()?, class["name"].as_str()?.to_owned()));
    Stated {
        scales: bands.iter().map(|band| scale(band).map(|number| number as f32)).collect(),
        nodata: bands.iter().find_map(|band| number(band, "nodata")).map(f64::to_bits),
        names: holders.find_map(|holder| LISTS.iter().find_map(|key| names_in(&holder[key]))).unwrap_or_default(),
        classes: classes.into_iter().flatten().filter_map(class).collect(),
        is_in_percent: first["unit"].as_str().or(asset["unit"].as_str()).is_some_and(is_percent),
    }
}

/// `None` if the list names no band. rio-stac calls each band by its number, as `b1`, which is no name.
fn names_in(list: &Value) -> Option<Vec<String>> {
    let name = |(number, band): (usize, &Value)| {
        band["name"].as_str().filter(|name| *name != format!("b{number}")).unwrap_or_default().to_owned()
    };
    let names = Vec::from_iter((1..).zip(list.as_array()?).map(name));
    names.iter().any(|name| !name.is_empty()).then_some(names)
}
