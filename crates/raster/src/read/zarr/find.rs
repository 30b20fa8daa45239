//! Which arrays of a store a name means.

use seamline_model::InputError;
use seamline_store::Place;
use serde_json::Value;

use super::json::{Json, metadata, read_json};

/// Each with its metadata: one array, or one for each band as GDAL wrote them before version 3.8. None if there is no store.
pub(super) fn arrays(store: &Place) -> Result<Vec<(Place, Json)>, InputError> {
    if let Some(array) = metadata(store)? {
        return Ok(vec![(store.clone(), array)]);
    }
    let names = match (read_json(&store.join("zarr.json"))?, read_json(&store.join(".zgroup"))?) {
        (None, None) => return Ok(Vec::new()),
        (group, _) => members(store, group)?,
    };
    let mut arrays = Vec::new();
    for place in names.iter().map(|name| store.join(name)) {
        arrays.extend(metadata(&place)?.map(|array| (place, array)));
    }
    // Coordinates and masks have fewer dimensions than the raster.
    let rank = |array: &Json| array.value["shape"].as_array().map_or(0, Vec::len).min(3);
    let most = arrays.iter().map(|(_, array)| rank(array)).max().unwrap_or(0).max(2);
    arrays.retain(|(_, array)| rank(array) == most);
    arrays.sort_by_key(|(place, _)| (place.file_name().len(), place.file_name()));

    let names: Vec<_> = arrays.iter().map(|(place, _)| place.file_name()).collect();
    let are_bands = (1..).zip(&names).all(|(number, name)| *name == format!("Band{number}"));
    if names.len() == 1 || (names.len() > 1 && most == 2 && are_bands) {
        return Ok(arrays);
    }
    let fix = format!("name one, as in {}/NAME, or stack them with Dataset.to_dataarray", store.file_name());
    Err(store.invalid(format!("it has the rasters {names:?}; {fix}")))
}

/// The names in a group: from a listing, or where there is none, from its consolidated metadata.
fn members(store: &Place, v3: Option<Json>) -> Result<Vec<String>, InputError> {
    let names = store.folders().map_err(|why| store.unreadable(why))?;
    if !names.is_empty() {
        return Ok(names);
    }
    let (json, pointer) = match v3 {
        Some(group) => (group, "/consolidated_metadata/metadata"),
        None => (read_json(&store.join(".zmetadata"))?.unwrap_or_default(), "/metadata"),
    };
    let keys = json.value.pointer(pointer).and_then(Value::as_object).into_iter().flat_map(|members| members.keys());
    let name = |key: &String| key.strip_suffix("/.zarray").unwrap_or(key).to_owned();
    Ok(keys.map(name).filter(|name| !name.contains('/') && !name.starts_with('.')).collect())
}
