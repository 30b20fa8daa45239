//! The JSON files that describe a Zarr's arrays and groups.

use seamline_io::memory::Reservation;
use seamline_model::InputError;
use seamline_store::{Lookups, Place};
use serde_json::Value;

/// The JSON in a file, and the memory that it takes.
#[derive(Default)]
pub(super) struct Json {
    pub value: Value,
    pub reservation: Reservation,
}

/// Python writes some numbers that JSON does not have, and those become strings.
pub(super) fn read_json(place: &Place) -> Result<Option<Json>, InputError> {
    let Some(mut text) = place.sidecar_text()? else { return Ok(None) };
    let mut parsed = serde_json::from_slice(&text.bytes);
    if parsed.is_err() {
        text.reservation.grow(8 * text.bytes.len() as u64, place)?;
        parsed = serde_json::from_str(&quoted(&text.as_str()));
    }
    let value = parsed.map_err(|error| place.invalid(format!("it is not JSON ({error}); write the store again")))?;
    Ok(Some(Json { value, reservation: text.reservation }))
}

fn quoted(text: &str) -> String {
    // With the escapes spelt otherwise, every second part between quotation marks is a string.
    let text = text.replace("\\\\", "\\u005c").replace("\\\"", "\\u0022");
    let quote = |part: &str| part.replace("NaN", "\"NaN\"").replace("Infinity", "\"Infinity\"").replace("-\"", "\"-");
    let parts = text.split('"').enumerate().map(|(i, part)| if i % 2 == 0 { quote(part) } else { part.to_owned() });
    parts.collect::<Vec<_>>().join("\"")
}

/// The metadata of the array at `place`, with its attributes, or `None` if there is no array.
pub(super) fn metadata(place: &Place) -> Result<Option<Json>, InputError> {
    Lookups::prefetch(&["zarr.json", ".zarray", ".zattrs"].map(|name| place.join(name)));
    if let Some(node) = read_json(&place.join("zarr.json"))? {
        return Ok(Some(node).filter(|node| node.value["node_type"] == "array"));
    }
    let Some(mut array) = read_json(&place.join(".zarray"))?.filter(|it| it.value.is_object()) else { return Ok(None) };
    if let Some(attributes) = read_json(&place.join(".zattrs"))? {
        array.value["attributes"] = attributes.value;
        array.reservation.absorb(attributes.reservation);
    }
    Ok(Some(array))
}
