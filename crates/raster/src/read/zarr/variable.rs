//! One array of a Zarr store, v2 or v3, with the meaning that xarray gives to its attributes.

use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use seamline_io::Element;
use seamline_model::InputError;
use serde_json::Value;
use zarrs::array::{Array, ArrayBytes, ArrayMetadata, ArraySubset, CodecOptions};
use zarrs::plugin::ExtensionName;

use super::store::Store;
use crate::place::{Moment, Place};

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

    /// Another array of the same group.
    pub fn sibling(&self, name: &str) -> Result<Option<Variable>, InputError> {
        let place = self.place.parent().join(name);
        metadata(&place)?.map(|metadata| Variable::new(place, metadata)).transpose()
    }

    pub fn attribute(&self, name: &str) -> &Value {
        self.array.attributes().get(name).unwrap_or(&Value::Null)
    }

    pub fn element(&self) -> Option<Element> {
        Element::named(&self.array.data_type().name_v3()?)
    }

    /// The name of each dimension, or "".
    pub fn dimensions(&self) -> Vec<String> {
        let name = |i: usize| match self.array.dimension_names() {
            Some(names) => names.get(i).cloned().flatten(),
            None => self.attribute("_ARRAY_DIMENSIONS")[i].as_str().map(str::to_owned),
        };
        (0..self.array.dimensionality()).map(|i| name(i).unwrap_or_default()).collect()
    }

    /// In v2 xarray takes the fill value for nodata, though not where zarr alone wrote its default of 0. In v3 it keeps an
    /// attribute, with a float in base64.
    pub fn nodata(&self) -> Option<f64> {
        let fill = match self.array.metadata() {
            ArrayMetadata::V2(array) if self.attribute("_ARRAY_DIMENSIONS").is_array() => {
                serde_json::to_value(&array.fill_value).ok()?
            }
            _ => Value::Null,
        };
        let number = |value: &Value| match value {
            Value::String(text) => text
                .parse()
                .ok()
                .or_else(|| Some(f64::from_le_bytes(BASE64_STANDARD.decode(text).ok()?.try_into().ok()?))),
            other => other.as_f64(),
        };
        [self.attribute("_FillValue"), self.attribute("missing_value"), &fill].into_iter().find_map(number)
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

    /// The first value of a coordinate and its step, if it has numbers that could be evenly spaced.
    pub fn spacing(&self) -> Result<Option<(f64, f64)>, InputError> {
        let (&[count @ 2..=u64::MAX], Some(element)) = (self.array.shape(), self.element()) else { return Ok(None) };
        let at = |i: u64| {
            let subset = ArraySubset::new_with_ranges(std::slice::from_ref(&(i..i + 1)));
            self.read(&subset, None).map(|value| element.value_of(&value))
        };
        let (first, middle, last) = (at(0)?, at(count / 2)?, at(count - 1)?);
        let step = (last - first) / (count - 1) as f64;
        let is_even = (first + step * (count / 2) as f64 - middle).abs() < 0.25 * step.abs();
        Ok(is_even.then_some((first, step)))
    }

    /// The values of a coordinate, if they are text.
    pub fn texts(&self) -> Option<Vec<String>> {
        let all = self.array.subset_all();
        let of_fixed_length = |_| {
            let texts: Vec<Vec<char>> = self.array.retrieve_array_subset(&all).ok()?;
            Some(texts.iter().map(|text| text.iter().take_while(|&&it| it != '\0').collect()).collect())
        };
        self.array.retrieve_array_subset(&all).map_or_else(of_fixed_length, Some)
    }
}
