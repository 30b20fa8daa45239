//! The parts of a request that may be any JSON. Two bytes of that can take a hundred in memory, so each has a limit.

use std::cell::Cell;
use std::fmt;

use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value};

use crate::Settings;

/// The memory that any value takes, and what a list or an object takes besides.
const VALUE_BYTES: usize = 100;
const CONTAINER_BYTES: usize = 400;

/// Enough for a weight for each class, many times over.
const SETTINGS_BYTES_MAX: usize = 1 << 20;
/// A record may name any number of files, so it may take this much, and so much more for each byte of its strings.
const RECORD_BYTES: usize = 8 << 20;
const RECORD_GROWTH: usize = 32;

/// Reads the settings of a request, unless they are far more than any task has.
pub fn read_settings<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Settings, D::Error> {
    match (Limited { left: &Cell::new(SETTINGS_BYTES_MAX), growth: 0 }).deserialize(deserializer)? {
        Value::Object(settings) => Ok(settings),
        _ => Err(Error::custom("the settings must be an object")),
    }
}

/// Reads what a weights file is to say of its data.
pub(crate) fn read_record<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Value, D::Error> {
    Limited { left: &Cell::new(RECORD_BYTES), growth: RECORD_GROWTH }.deserialize(deserializer)
}

/// Reads a value within the bytes that are left.
#[derive(Clone, Copy)]
struct Limited<'a> {
    left: &'a Cell<usize>,
    /// What each byte of a key or a string adds to them.
    growth: usize,
}

impl Limited<'_> {
    fn spend<E: Error>(self, bytes: usize) -> Result<(), E> {
        self.left.set(self.left.get().checked_sub(bytes).ok_or_else(|| E::custom("too many values"))?);
        Ok(())
    }

    fn earn(self, text: &str) {
        self.left.set(self.left.get().saturating_add(self.growth * text.len()));
    }
}

impl<'de> DeserializeSeed<'de> for Limited<'_> {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        self.spend(VALUE_BYTES)?;
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Limited<'_> {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("any JSON")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        self.earn(value);
        Ok(value.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        self.spend(CONTAINER_BYTES)?;
        let mut list = Vec::new();
        while let Some(item) = items.next_element_seed(self)? {
            list.push(item);
        }
        Ok(list.into())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value, A::Error> {
        self.spend(CONTAINER_BYTES)?;
        let mut object = Map::new();
        while let Some(key) = entries.next_key::<String>()? {
            self.earn(&key);
            object.insert(key, entries.next_value_seed(self)?);
        }
        Ok(object.into())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_record_of_a_hundred_thousand_scenes_is_read() {
        let scene = json!({"name": "00001", "height": 512, "width": 512, "annotated": 7});
        let file = json!({"name": "1/features.npy", "bytes": 9, "sample_digest": "0".repeat(32)});
        let record = json!({"scenes": vec![scene; 100_000], "files": vec![file; 100_000]});
        assert!(read_record(&mut serde_json::Deserializer::from_str(&record.to_string())).is_ok());
    }

    /// K43.
    #[test]
    fn a_mebibyte_of_files_is_read_as_it_is_and_one_of_empty_objects_is_refused() {
        let file =
            json!({"name": "a.tif", "version": {"size": 1, "time": -1, "tag": null, "ratio": 0.1, "whole": true}});
        let files = Value::from(vec![file.clone(); (1 << 20) / file.to_string().len()]);
        let read = |text: &str| read_record(&mut serde_json::Deserializer::from_str(text));
        assert_eq!(read(&files.to_string()).unwrap(), files);
        assert!(read(&format!("[{}0]", "{},".repeat(300_000))).is_err());
    }
}
