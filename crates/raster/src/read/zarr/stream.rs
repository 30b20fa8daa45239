//! Decompresses a chunk a band at a time. With 180 bands a whole one has 45 MiB, of which no cache holds anything.

use bytes::Bytes;
use zstd::zstd_safe::{DCtx, DParameter, InBuffer, OutBuffer};

use super::sparse::Frame;
use crate::read::Band;

/// Gives `take` the first `wanted` of a chunk's `stored` bands, each of so many rows and columns. `None` if it is damaged,
/// which may show only at its end.
pub(super) fn each_band(
    packed: &Bytes,
    (wanted, stored): (usize, usize),
    (height, stride): (usize, usize),
    take: &mut dyn FnMut(Band<'_>),
) -> Option<()> {
    let mut numbers = 0..wanted;
    let mut take = |values: &[u8], marks: &[u8]| {
        if numbers.next().is_some() {
            take(Band { values, stride, marks });
        }
    };
    match Frame::of(packed, height * stride, stored) {
        Some(frame) => frame.each_band(crate::isa(), &mut take),
        None => each_dense_band(packed, stored, &mut vec![0; height * stride], &mut |values| take(values, &[])),
    }
}

fn each_dense_band(packed: &Bytes, stored: usize, band: &mut [u8], take: &mut dyn FnMut(&[u8])) -> Option<()> {
    let (mut context, mut input, mut is_whole) = (DCtx::try_create()?, InBuffer::around(packed), false);
    // No window need be larger than the chunk, but a writer may ask for a small one without knowing that.
    let window_bits = (stored * band.len()).next_power_of_two().ilog2().clamp(23, 30);
    context.set_parameter(DParameter::WindowLogMax(window_bits)).ok()?;
    let mut fill = |into: &mut [u8]| {
        let mut output = OutBuffer::around(into);
        while output.pos() < output.capacity() && !(is_whole && input.pos() == packed.len()) {
            let before = (input.pos(), output.pos());
            is_whole = context.decompress_stream(&mut output, &mut input).ok()? == 0;
            if before == (input.pos(), output.pos()) {
                return None;
            }
        }
        Some(output.pos())
    };
    for _ in 0..stored {
        fill(band).filter(|&bytes| bytes == band.len())?;
        take(band);
    }
    (fill(&mut [0])? == 0).then_some(())
}
