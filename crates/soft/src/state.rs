//! What a tile keeps between rounds: one multiplier for each label of each pixel, and the levels of its seams.
//!
//! Messages are not kept: one pass makes them again. Any multipliers give a true bound, so rounding them costs only a
//! little agreement, and they are kept as half floats unless the tolerance is too tight for that.

use bytemuck::{Pod, bytes_of, cast_slice, cast_slice_mut, pod_read_unaligned};
use bytes::Bytes;

use crate::domain::Domain;
use crate::lanes::{LANES, Lanes, flat, flat_mut, for_vectors};
use crate::seam::Seam;
use crate::sheet::Sheet;

/// The most bytes in a state, for floats of `float` bytes.
pub(crate) fn bytes_max(pixels: usize, cut_edges: usize, labels: usize, float: usize, is_halved: bool) -> usize {
    let multipliers = (pixels * labels + LANES) * if is_halved { float / 2 } else { float };
    size_of::<f32>() + 2 * cut_edges * labels.next_multiple_of(LANES) * float + multipliers
}

#[inline(always)]
pub(crate) fn save<D: Domain>(sheet: &mut Sheet<'_, D>, seams: &[Option<Seam<D>>], reach: f32) -> Bytes {
    let (labels, is_halved) = (sheet.plan.settings.labels, sheet.plan.is_halved);
    let (pixels, seams) = (sheet.multipliers().count(), seams.iter().flatten());
    let cut_edges = seams.clone().map(|seam| seam.ours.len() / sheet.vectors).sum();
    let mut bytes = Vec::with_capacity(bytes_max(pixels, cut_edges, labels, size_of::<D::Float>(), is_halved));
    bytes.extend(reach.to_le_bytes());
    for levels in seams.flat_map(|seam| [&seam.ours, &seam.theirs]) {
        bytes.extend_from_slice(cast_slice(flat(levels)));
    }
    // Whole vectors are written, and each pixel then overwrites the last one's spare lanes.
    let (mut end, width) = (bytes.len(), size_of::<D::Float>() >> u32::from(is_halved));
    for multipliers in sheet.multipliers() {
        bytes.truncate(end);
        end += labels * width;
        for_vectors!(j in multipliers.len() => match is_halved {
            true => bytes.extend_from_slice(bytes_of(&D::halve(multipliers[j], reach))),
            false => bytes.extend_from_slice(bytes_of(&multipliers[j].0)),
        });
    }
    bytes.into()
}

/// The empty state is that of a tile that has not run. Gives the `reach` that the multipliers were saved with.
#[inline(always)]
pub(crate) fn restore<D: Domain>(state: &[u8], sheet: &mut Sheet<'_, D>, seams: &mut [Option<Seam<D>>]) -> f32 {
    let Some((reach, mut rest)) = state.split_first_chunk() else {
        sheet.multipliers().for_each(|multipliers| multipliers.fill(Lanes::all(D::ONE)));
        return 0.0;
    };
    let (reach, labels, is_halved) = (f32::from_le_bytes(*reach), sheet.plan.settings.labels, sheet.plan.is_halved);
    for levels in seams.iter_mut().flatten().flat_map(|seam| [&mut seam.ours, &mut seam.theirs]) {
        let bytes: &mut [u8] = cast_slice_mut(flat_mut(levels));
        bytes.copy_from_slice(&rest[..bytes.len()]);
        rest = &rest[bytes.len()..];
    }
    let width = size_of::<D::Float>() >> u32::from(is_halved);
    for multipliers in sheet.multipliers() {
        for_vectors!(j in multipliers.len() => multipliers[j] = match is_halved {
            true => D::restore(nth(rest, j), reach),
            false => Lanes(nth(rest, j)),
        });
        rest = &rest[labels * width..];
    }
    reach
}

#[inline(always)]
fn nth<T: Pod>(bytes: &[u8], index: usize) -> T {
    pod_read_unaligned(&bytes[index * size_of::<T>()..][..size_of::<T>()])
}
