//! One array of a Zarr store, v2 or v3, with the meaning that xarray gives to its attributes.

use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use seamline_io::Element;
use seamline_model::InputError;
use serde_json::{Value, json};
use zarrs::array::{Array, ArrayBytes, ArrayMetadata, ArrayShardedExt, ArraySubset, CodecOptions};
use zarrs::plugin::ExtensionName;

use super::store::Store;
use crate::place::{Moment, Place};

/// A coordinate is read before any job is admitted, so it is of no use to us if its chunks are longer.
const COORDINATE_CHUNK_MAX: u64 = 1 << 24;

pub(super) struct Variable {
    pub place: Place,
    pub array: Array<Store>,
}

/// The JSON in a file. Python writes some numbers that JSON does not have, and those become strings.
pub(super) fn read_json(place: &Place) -> Result<Option<Value>, InputError> {
    let Some(bytes) = place.text()? else { return Ok(None) };
    let parsed =
        serde_json::from_slice(&bytes).or_else(|_| serde_json::from_str(&quoted(&String::from_utf8_lossy(&bytes))));
    parsed.map(Some).map_err(|error| place.invalid(format!("it is not JSON ({error}); write the store again")))
}

fn quoted(text: &str) -> String {
    // With the escapes spelt otherwise, every second part between quotation marks is a string.
    let text = text.replace("\\\\", "\\u005c").replace("\\\"", "\\u0022");
    let quote = |part: &str| part.replace("NaN", "\"NaN\"").replace("Infinity", "\"Infinity\"").replace("-\"", "\"-");
    let parts = text.split('"').enumerate().map(|(i, part)| if i % 2 == 0 { quote(part) } else { part.to_owned() });
    parts.collect::<Vec<_>>().join("\"")
}

/// The metadata of the array at `place`, with its attributes, or `None` if there is no array.
pub(super) fn metadata(place: &Place) -> Result<Option<Value>, InputError> {
    if let Some(node) = read_json(&place.join("zarr.json"))? {
        return Ok(Some(node).filter(|node| node["node_type"] == "array"));
    }
    let Some(Value::Object(mut array)) = read_json(&place.join(".zarray"))? else { return Ok(None) };
    array.extend(read_json(&place.join(".zattrs"))?.map(|attributes| ("attributes".to_owned(), attributes)));
    Ok(Some(array.into()))
}

impl Variable {
    pub fn new(place: Place, mut metadata: Value) -> Result<Variable, InputError> {
        // In v2 xarray gives text no fill value, and `zarrs` would take 0.
        if metadata["dtype"].as_str().is_some_and(|kind| kind.contains('U')) {
            metadata["fill_value"] = "".into();
        }
        let store = Arc::new(Store::new(&place, None));
        let metadata = serde_json::from_str(&metadata.to_string()).map_err(|error| store.explain(error))?;
        let array = Array::new_with_metadata(store.clone(), "/", metadata).map_err(|error| store.explain(error))?;
        Ok(Variable { place, array })
    }

    /// An array that is a whole store is in none.
    pub fn group(&self) -> Option<Place> {
        (!self.place.file_name().to_ascii_lowercase().ends_with(".zarr")).then(|| self.place.parent())
    }

    pub fn group_attributes(&self) -> Result<Value, InputError> {
        let Some(group) = self.group() else { return Ok(Value::Null) };
        Ok(match self.array.metadata() {
            ArrayMetadata::V2(_) => read_json(&group.join(".zattrs"))?,
            ArrayMetadata::V3(_) => {
                read_json(&group.join("zarr.json"))?.and_then(|node| node.get("attributes").cloned())
            }
        }
        .unwrap_or_default())
    }

    /// A coordinate in the same group. One of a type that we do not know is only of no use to us.
    pub fn sibling(&self, name: &str) -> Result<Option<Variable>, InputError> {
        let Some(group) = self.group().filter(|_| !name.is_empty() && !name.contains('/')) else { return Ok(None) };
        let place = group.join(name);
        let sibling = metadata(&place)?.and_then(|metadata| Variable::new(place, metadata).ok());
        Ok(sibling.filter(|sibling| {
            sibling.chunk().is_ok_and(|chunk| chunk.iter().all(|&side| side <= COORDINATE_CHUNK_MAX))
        }))
    }

    /// The shape of the least that can be decoded.
    pub fn chunk(&self) -> Result<Vec<u64>, InputError> {
        let first = || self.array.chunk_shape(&vec![0; self.array.dimensionality()]);
        let chunk = self.array.effective_subchunk_shape().map_or_else(first, Ok);
        Ok(chunk.map_err(|why| self.place.invalid(why))?.iter().map(|side| side.get()).collect())
    }

    pub fn attribute(&self, name: &str) -> &Value {
        self.array.attributes().get(name).unwrap_or(&Value::Null)
    }

    /// The type that the values mean. What came from netCDF may store unsigned ones as signed.
    pub fn element(&self) -> Option<Element> {
        match &*self.array.data_type().name_v3()? {
            "bool" => Some(Element::U8),
            name if name.starts_with("int") && self.attribute("_Unsigned") == "true" => {
                Element::named(&format!("u{name}"))
            }
            name => Element::named(name),
        }
    }

    /// The scale and the offset.
    pub fn scale(&self) -> [f32; 2] {
        let number = |name, default| self.attribute(name).as_f64().map_or(default, |value| value as f32);
        [number("scale_factor", 1.0), number("add_offset", 0.0)]
    }

    /// The name of each dimension, or "".
    pub fn dimensions(&self) -> Vec<String> {
        let name = |i: usize| match self.array.dimension_names() {
            Some(names) => names.get(i).cloned().flatten(),
            None => self.attribute("_ARRAY_DIMENSIONS")[i].as_str().map(str::to_owned),
        };
        (0..self.array.dimensionality()).map(|i| name(i).unwrap_or_default()).collect()
    }

    /// GDAL takes the fill value for nodata, and so does xarray in v2. In v3 that keeps an attribute, with a float in base64.
    /// A fill value of 0 counts only as xarray's, since it is also what zarr writes when it is told nothing.
    pub fn nodata(&self) -> Option<f64> {
        let (fill, is_meant) = match self.array.metadata() {
            ArrayMetadata::V2(array) => (json!(array.fill_value), self.attribute("_ARRAY_DIMENSIONS").is_array()),
            ArrayMetadata::V3(array) => (json!(array.fill_value), false),
        };
        let number = |value: &Value| match value {
            Value::String(text) => text
                .parse()
                .ok()
                .or_else(|| Some(f64::from_le_bytes(BASE64_STANDARD.decode(text).ok()?.try_into().ok()?))),
            other => other.as_f64(),
        };
        let declared =
            ["_FillValue", "missing_value", "nodata"].into_iter().find_map(|name| number(self.attribute(name)));
        let value = declared.or(number(&fill).filter(|&fill| is_meant || fill != 0.0))?;
        let is_wrapped = value < 0.0 && self.attribute("_Unsigned") == "true";
        Some(if is_wrapped { value + (1u128 << (8 * self.element()?.size())) as f64 } else { value })
    }

    /// The values of a box, in the order of the dimensions.
    pub fn read(&self, subset: &ArraySubset, newest: Option<Moment>) -> Result<Vec<u8>, InputError> {
        let store = Arc::new(Store::new(&self.place, newest));
        // The job's own threads keep the cores busy.
        let options = CodecOptions::default().with_concurrent_target(1);
        let values = self.array.with_storage(store.clone()).retrieve_array_subset_opt::<ArrayBytes>(subset, &options);
        Ok(values
            .map_err(|error| store.explain(error))?
            .into_fixed()
            .map_err(|error| store.explain(error))?
            .into_owned())
    }

    /// The values of a coordinate, if they are text.
    pub fn texts(self) -> Option<Vec<String>> {
        let all = self.array.subset_all();
        let of_fixed_length = |_| {
            let texts: Vec<Vec<char>> = self.array.retrieve_array_subset(&all).ok()?;
            Some(texts.iter().map(|text| text.iter().take_while(|&&it| it != '\0').collect()).collect())
        };
        self.array.retrieve_array_subset(&all).map_or_else(of_fixed_length, Some)
    }
}
