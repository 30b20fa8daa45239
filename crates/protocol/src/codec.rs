//! Encoding and hashing.
//!
//! What is stored is [`tagged`]. The functions here give the *positional* encoding, which names no field. It is for
//! messages, and for the entries of logs, whose bytes are hashed.

use std::ops::Range;

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The version of what nodes send each other. A node refuses packets of any other.
pub const WIRE_VERSION: u8 = 10;

/// The version of what nodes and etcd keep. Earlier ones are converted, and a node refuses a later one.
pub const DISK_VERSION: u8 = 8;

/// The encoding of what nodes and etcd keep: MessagePack, with the name of every field and variant.
///
/// A stored type may gain a variant, or a field with `#[serde(default)]`. A new name needs `#[serde(rename)]`.
/// An earlier release would drop the addition from whatever it stores again, so each one takes a new [`DISK_VERSION`].
/// `tests::formats` fails on any change without one, and on any after which something stored would be misread.
pub mod tagged {
    use bytes::Bytes;
    use serde::Serialize;
    use serde::de::DeserializeOwned;

    /// A value as it is stored.
    pub fn encode(value: &impl Serialize) -> Bytes {
        let mut bytes = Vec::new();
        append(value, &mut bytes);
        bytes.into_boxed_slice().into()
    }

    pub(crate) fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
        rmp_serde::encode::write_named(bytes, value).expect("writing to memory cannot fail");
    }

    pub(crate) fn encoded_len(value: &impl Serialize) -> usize {
        encode(value).len()
    }

    /// Reads what [`encode`] wrote.
    pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
        rmp_serde::from_slice(bytes).ok()
    }
}

pub fn encode(value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::with_capacity(encoded_len(value));
    append(value, &mut bytes);
    bytes.into()
}

pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("writing to memory cannot fail");
}

/// A range of the bytes of a value's encoding. The others are skipped over, and never copied.
pub fn encode_part(value: &impl Serialize, range: Range<usize>) -> Bytes {
    struct Window {
        skip: usize,
        length: usize,
        bytes: Vec<u8>,
    }

    impl Flavor for &mut Window {
        type Output = ();

        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.try_extend(&[byte])
        }

        /// Fails once the window is full, which ends the encoding early.
        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            let (skipped, rest) = bytes.split_at(self.skip.min(bytes.len()));
            self.skip -= skipped.len();
            self.bytes.extend_from_slice(&rest[..rest.len().min(self.length - self.bytes.len())]);
            if self.bytes.len() < self.length { Ok(()) } else { Err(postcard::Error::SerializeBufferFull) }
        }

        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }

    let mut window = Window { skip: range.start, length: range.len(), bytes: Vec::with_capacity(range.len()) };
    let _: postcard::Result<()> = postcard::serialize_with_flavor(value, &mut window);
    window.bytes.into()
}

pub fn encoded_len(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("every sequence here knows its length")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

/// Decodes a value from the start of `bytes`, and gives what follows it too.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    postcard::take_from_bytes(bytes).ok()
}

/// The first 64 bits of the BLAKE3 hash of some pieces.
pub fn hash64(pieces: &[&[u8]]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for piece in pieces {
        hasher.update(piece);
    }
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// A cheap hash of two numbers, for breaking ties without a random generator.
pub fn mix(a: u64, b: u64) -> u64 {
    let x = a.wrapping_add(b.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
