//! The lossy filters of numcodecs, in a form that `zarrs` can undo.

use serde_json::{Value, json};

/// Rewrites the filters in an array's metadata. Gives the bits after the point that its floats were rounded to, if any.
pub(super) fn simplify(metadata: &mut Value) -> Option<u32> {
    let key = if metadata.get("codecs").is_some() { "codecs" } else { "filters" };
    let mut kept_bits = None;
    metadata.get_mut(key)?.as_array_mut()?.retain_mut(|codec| {
        let name = codec.get("id").unwrap_or(&codec["name"]).as_str().unwrap_or_default().to_owned();
        let settings = if codec["configuration"].is_object() { &mut codec["configuration"] } else { codec };
        match name.trim_start_matches("numcodecs.") {
            // These two only round, which leaves nothing to undo.
            "bitround" => {
                kept_bits = settings["keepbits"].as_u64().and_then(|bits| bits.try_into().ok());
                return false;
            }
            "quantize" => return !settings["astype"].is_null() && settings["astype"] != settings["dtype"],
            // `zarrs` knows a byte only without the sign for its order.
            "fixedscaleoffset" if settings["astype"] == "|u1" => settings["astype"] = json!("u1"),
            "sharding_indexed" => kept_bits = simplify(settings).or(kept_bits),
            _ => {}
        }
        true
    });
    kept_bits
}
