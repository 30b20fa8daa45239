//! TIFF's predictors, which store each value as its difference from the pixel before.
//!
//! The library undoes them a byte at a time, which takes longer than to decompress. These are the usual cases in
//! loops that are vectorised. The others go the library's way.

use tiff_core::RasterLayout;
use tiff_reader::{ByteOrder, TiffError, filters};

/// In libtiff, and so in GDAL, a predictor is part of these codecs: LZW, both codes of Deflate, LZMA and Zstandard. Under any
/// other its tag means nothing, and the library would heed it all the same.
pub(super) const COMPRESSIONS: [u64; 5] = [5, 8, 32946, 34925, 50000];

const HORIZONTAL: u16 = 2;
const FLOATING_POINT: u16 = 3;

/// Turns stored rows, with so many samples to a pixel, into values in this machine's byte order.
pub(super) fn undo(
    rows: &mut [u8],
    row_bytes: usize,
    samples: usize,
    stored: RasterLayout,
    order: ByteOrder,
) -> Result<(), TiffError> {
    let mut planes = Vec::new();
    crate::isa().run(
        #[inline(always)]
        || {
            for row in rows.chunks_exact_mut(row_bytes) {
                match (stored.predictor, stored.bits_per_sample) {
                    (HORIZONTAL, 8) => add_up(row, samples),
                    (HORIZONTAL, 16) if order == ByteOrder::LittleEndian && cfg!(target_endian = "little") => {
                        add_up_words(row.as_chunks_mut().0, samples);
                    }
                    (FLOATING_POINT, 16) => floats::<2>(row, samples, &mut planes),
                    (FLOATING_POINT, 32) => floats::<4>(row, samples, &mut planes),
                    (predictor, bits) => {
                        filters::fix_endianness_and_predict(row, bits, samples as u16, order, predictor)?
                    }
                }
            }
            Ok(())
        },
    )
}

/// Adds to each byte the one `stride` before it, from first to last.
#[inline(always)]
fn add_up(bytes: &mut [u8], stride: usize) {
    if stride == 1 {
        let mut sum = 0u8;
        for byte in bytes {
            sum = sum.wrapping_add(*byte);
            *byte = sum;
        }
        return;
    }
    add_up_pixels(bytes, stride, u8::wrapping_add);
}

/// The same for values of 16 bits.
#[inline(always)]
fn add_up_words(words: &mut [[u8; 2]], stride: usize) {
    add_up_pixels(words, stride, |a, b| u16::from_ne_bytes(a).wrapping_add(u16::from_ne_bytes(b)).to_ne_bytes());
}

#[inline(always)]
fn add_up_pixels<T: Copy>(values: &mut [T], stride: usize, add: impl Fn(T, T) -> T) {
    let mut pixels = values.chunks_exact_mut(stride);
    let Some(mut before) = pixels.next() else { return };
    for pixel in pixels {
        for (value, earlier) in pixel.iter_mut().zip(before) {
            *value = add(*value, *earlier);
        }
        before = pixel;
    }
}

/// A row holds the highest byte of every value first, then the next byte of every value, and so on, all as differences.
#[inline(always)]
fn floats<const SIZE: usize>(row: &mut [u8], samples: usize, planes: &mut Vec<u8>) {
    add_up(row, samples);
    planes.clear();
    planes.extend_from_slice(row);
    let values = row.as_chunks_mut::<SIZE>().0;
    let count = values.len();
    let plane = |byte: usize| if cfg!(target_endian = "little") { SIZE - 1 - byte } else { byte };
    let planes: [&[u8]; SIZE] = std::array::from_fn(|byte| &planes[plane(byte) * count..][..count]);
    for (i, value) in values.iter_mut().enumerate() {
        for (byte, plane) in value.iter_mut().zip(planes) {
            *byte = plane[i];
        }
    }
}
