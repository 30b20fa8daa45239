//! The bytes of records. They come from this crate and travel under checksums, so one that does not decode is a bug.

use std::cell::RefCell;

use bytes::Bytes;
pub(crate) use seamline_model::codec::{decode, encode};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zstd::bulk::{Compressor, Decompressor};

thread_local! {
    // Making a context asks the processor for its features, which costs a virtual machine more than a border does.
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(1).expect("level 1 exists").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress(bytes: &[u8]) -> Bytes {
    COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(bytes)).expect("compression in memory").into_boxed_slice().into()
}

#[cfg(test)]
pub(crate) fn set_compression_level(level: i32) {
    COMPRESSOR.set(Compressor::new(level).expect("that level exists"));
}

/// The most bytes that [`compress`] gives.
pub fn compressed_max(bytes: usize) -> usize {
    zstd::zstd_safe::compress_bound(bytes)
}

pub fn decompress(bytes: &[u8]) -> Vec<u8> {
    let size = zstd::zstd_safe::get_frame_content_size(bytes).ok().flatten();
    size.map_or(Vec::new(), |size| inflate(bytes, size as usize).expect("a record of this version"))
}

pub fn inflate(bytes: &[u8], size_max: usize) -> Option<Vec<u8>> {
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(bytes, size_max)).ok()
}

/// Many words, which are coded as all their low bytes and then all their high ones, since those compress better apart.
pub(crate) struct Words(pub Vec<u16>);

impl Serialize for Words {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes: Vec<u8> = Vec::with_capacity(2 * self.0.len());
        bytes.extend(self.0.iter().map(|&word| word as u8));
        bytes.extend(self.0.iter().map(|&word| (word >> 8) as u8));
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for Words {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Words, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let (lows, highs) = bytes.split_at(bytes.len() / 2);
        Ok(Words(lows.iter().zip(highs).map(|(&low, &high)| u16::from_le_bytes([low, high])).collect()))
    }
}
