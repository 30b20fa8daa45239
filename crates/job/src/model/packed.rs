//! A spec is JSON, in which tens of thousands of weights are far shorter and quicker to read as bytes.

use std::ops::Deref;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// What a list takes besides its items, with the allocator's share, and the most that a number takes.
const LIST_BYTES: u64 = 48;
const NUMBER_BYTES: u64 = 8;

/// A value that is cheap to clone, and is serialised as one string.
#[derive(Clone, Debug, PartialEq)]
pub struct Packed<T>(Arc<T>);

impl<T> From<T> for Packed<T> {
    fn from(value: T) -> Packed<T> {
        Packed(Arc::new(value))
    }
}

impl<T> Deref for Packed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Serialize> Packed<T> {
    /// The most memory that one copy of the value takes. That can be many times its packed size, since one byte stands
    /// for an empty list. It is counted on the value's JSON, which has a mark for each list and each number.
    pub fn held_bytes(&self) -> u64 {
        let cost = |byte: &u8| match byte {
            b'[' => LIST_BYTES + NUMBER_BYTES,
            b',' => NUMBER_BYTES,
            _ => 0,
        };
        serde_json::to_vec(&*self.0).expect("weights can be written as JSON").iter().map(cost).sum()
    }
}

impl<T: Serialize> Serialize for Packed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bytes = postcard::to_stdvec(&*self.0).map_err(serde::ser::Error::custom)?;
        serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Packed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Packed<T>, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(D::Error::custom)?;
        postcard::from_bytes::<T>(&bytes).map(Packed::from).map_err(D::Error::custom)
    }
}
