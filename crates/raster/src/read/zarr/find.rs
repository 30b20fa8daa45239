//! Which arrays of a store a name means.

use std::collections::BTreeSet;

use seamline_model::InputError;
use seamline_store::Place;
use serde_json::Value;

use super::json::{Json, metadata, read_json};
use crate::read::conventions::PLACES_OF_PIXELS;

/// Each with its metadata: one array, or one for each band as GDAL wrote them before version 3.8. None if there is no store.
///
/// In a group that `is_known` already, a raster that has fewer dimensions than another does not count.
pub(super) fn arrays(store: &Place, is_known: bool) -> Result<Vec<(Place, Json)>, InputError> {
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
    let coordinates: BTreeSet<_> =
        arrays.iter().flat_map(|(_, array)| coordinates_of(array)).map(str::to_owned).collect();
    let is_a_coordinate = |name: String, array: &Json| {
        let has_corners = array.value["shape"].as_array().and_then(|it| it.last()).is_some_and(|it| it == 2 || it == 4);
        coordinates.contains(&name)
            || PLACES_OF_PIXELS.as_flattened().contains(&&*name)
            || (has_corners && ["_bnds", "_bounds"].iter().any(|ending| name.ends_with(ending)))
    };
    arrays.retain(|(place, array)| !is_a_coordinate(place.file_name(), array));
    let rank = |array: &Json| array.value["shape"].as_array().map_or(0, Vec::len).min(3);
    let most = arrays.iter().map(|(_, array)| rank(array)).max().unwrap_or(0).max(2);
    arrays.retain(|(_, array)| rank(array) >= if is_known { most } else { 2 });
    arrays.sort_by_key(|(place, _)| (place.file_name().len(), place.file_name()));

    let names: Vec<_> = arrays.iter().map(|(place, _)| place.file_name()).collect();
    let are_bands = (1..).zip(&names).all(|(number, name)| *name == format!("Band{number}"));
    if names.len() == 1 || (names.len() > 1 && most == 2 && are_bands) {
        return Ok(arrays);
    }
    let fix = format!("name one, as in {}/NAME, or stack them with Dataset.to_dataarray", store.file_name());
    Err(store.invalid(format!("it has the rasters {names:?}; {fix}")))
}

/// The arrays that describe this one, by CF's conventions.
fn coordinates_of(array: &Json) -> impl Iterator<Item = &str> {
    let lists = ["coordinates", "bounds", "climatology"].map(|key| array.value["attributes"][key].as_str());
    lists.into_iter().flatten().flat_map(str::split_whitespace)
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
