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

/// The values whose bytes have been joined end to end.
pub fn decode_each<T: DeserializeOwned>(mut bytes: &[u8]) -> Vec<T> {
    let mut values = Vec::new();
    while !bytes.is_empty() {
        let (value, rest) = postcard::take_from_bytes(bytes).expect("a record of this version");
        values.push(value);
        bytes = rest;
    }
    values
}

/// The length of what [`encode`] would give.
pub fn size(value: &impl Serialize) -> u64 {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("plain data encodes") as u64
}

/// A type that the runtime can carry. Its default is the empty string, which the runtime takes for "nothing".
pub trait Codec: Default {
    /// Its bytes.
    fn into_bytes(self) -> Bytes;
    /// The inverse.
    fn from_bytes(bytes: &[u8]) -> Self;
}

impl<T: Serialize + DeserializeOwned + Default> Codec for T {
    fn into_bytes(self) -> Bytes {
        let bytes = encode(&self);
        if bytes == encode(&T::default()) { Bytes::new() } else { bytes }
    }

    fn from_bytes(bytes: &[u8]) -> T {
        decode(bytes)
    }
}

/// The bytes of a value after a change.
pub fn amended<T: Codec>(bytes: &[u8], change: impl FnOnce(&mut T)) -> Bytes {
    let mut value = T::from_bytes(bytes);
    change(&mut value);
    value.into_bytes()
}

/// Bytes that a solver has packed by itself, such as quantised messages. They are carried as they are.
#[derive(Clone, Debug, Default)]
pub struct Packed(pub Bytes);

impl Codec for Packed {
    fn into_bytes(self) -> Bytes {
        self.0
    }

    fn from_bytes(bytes: &[u8]) -> Packed {
        Packed(Bytes::copy_from_slice(bytes))
    }
}
