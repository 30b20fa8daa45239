//! The bytes of records. They come from this crate and travel under checksums, so one that does not decode is a bug.

use std::cell::RefCell;

use bytes::Bytes;
pub(crate) use seamline_model::codec::{decode, encode};
use zstd::bulk::{Compressor, Decompressor};

thread_local! {
    // Making a context asks the processor for its features, which costs a virtual machine more than a border does.
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(1).expect("level 1 exists").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(crate) fn compress(bytes: &[u8]) -> Bytes {
    COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(bytes)).expect("compression in memory").into_boxed_slice().into()
}

#[cfg(test)]
pub(crate) fn set_compression_level(level: i32) {
    COMPRESSOR.set(Compressor::new(level).expect("that level exists"));
}

/// The most bytes that [`compress`] gives.
pub(crate) fn compressed_max(bytes: usize) -> usize {
    zstd::zstd_safe::compress_bound(bytes)
}

pub(crate) fn decompress(bytes: &[u8]) -> Vec<u8> {
    let size = zstd::zstd_safe::get_frame_content_size(bytes).ok().flatten();
    size.map_or(Vec::new(), |size| inflate(bytes, size as usize).expect("a record of this version"))
}

pub(crate) fn inflate(bytes: &[u8], size_max: usize) -> Option<Vec<u8>> {
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(bytes, size_max)).ok()
}
