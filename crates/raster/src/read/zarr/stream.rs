//! Decompresses a chunk a band at a time. With 180 bands a whole one has 45 MiB, of which no cache holds anything.

use bytes::Bytes;
use zstd::zstd_safe::{DCtx, DParameter, InBuffer, OutBuffer};

/// Gives `take` the first `wanted` of a chunk's `stored` bands, each of which fills `band`. `None` if it is damaged, which
/// may show only at its end.
pub(super) fn each_band(
    packed: &Bytes,
    (wanted, stored): (usize, usize),
    band: &mut [u8],
    take: &mut dyn FnMut(&[u8]),
) -> Option<()> {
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
    for number in 0..stored {
        fill(band).filter(|&bytes| bytes == band.len())?;
        if number < wanted {
            take(band);
        }
    }
    (fill(&mut [0])? == 0).then_some(())
}
