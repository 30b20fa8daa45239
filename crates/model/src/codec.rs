//! The bytes of a program's own records. They travel under checksums, so one that does not decode is a bug.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A value's bytes, which are the same on every machine.
pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("plain data encodes").into_boxed_slice().into()
}

/// The inverse of [`encode`]. The empty string is the default value.
pub fn decode<T: DeserializeOwned + Default>(bytes: &[u8]) -> T {
    if bytes.is_empty() { T::default() } else { postcard::from_bytes(bytes).expect("a record of this version") }
}
