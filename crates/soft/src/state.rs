//! What a tile keeps between rounds: one multiplier for each label of each pixel, and the levels of its seams.
//!
//! Messages are not kept: one pass makes them again. Any multipliers give a true bound, so rounding them costs only a
//! little agreement, and they are kept as half floats unless the tolerance is too tight for that.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut, pod_read_unaligned};
use bytes::Bytes;

use crate::domain::Domain;
use crate::inference::Plan;
use crate::seam::Seam;
use crate::sheet::Sheet;
use crate::vector::{flat, flat_mut};

/// The most bytes in a state.
pub(crate) fn bytes_max(plan: &Plan, pixels: usize, cut_edges: usize) -> usize {
    let (labels, lanes, float, is_halved) = (plan.settings.labels, plan.lanes(), plan.float_bytes(), plan.is_halved);
    let multipliers = pixels * labels * if is_halved { float / 2 } else { float };
    size_of::<f32>() + 3 * cut_edges * labels.next_multiple_of(lanes) * float + multipliers
}

#[inline(always)]
pub(crate) fn save<D: Domain>(sheet: &mut Sheet<'_, D>, seams: &[Option<Seam<D>>], reach: f32) -> Bytes {
    let (labels, is_halved) = (sheet.plan.settings.labels, sheet.plan.is_halved);
    let (pixels, seams) = (sheet.multipliers().count(), seams.iter().flatten());
    let cut_edges = seams.clone().map(|seam| seam.ours.len() / sheet.vectors).sum();
    let mut bytes = Vec::with_capacity(bytes_max(sheet.plan, pixels, cut_edges));
    bytes.extend(reach.to_le_bytes());
    for levels in seams.flat_map(|seam| [&seam.ours, &seam.theirs, &seam.last]) {
        bytes.extend_from_slice(cast_slice(flat(levels)));
    }
    let mut halves = vec![Zeroable::zeroed(); labels];
    for multipliers in sheet.multipliers().map(|multipliers| &flat(multipliers)[..labels]) {
        if is_halved {
            for (half, &multiplier) in halves.iter_mut().zip(multipliers) {
                *half = D::halve(multiplier, reach);
            }
        }
        bytes.extend_from_slice(if is_halved { cast_slice(&halves) } else { cast_slice(multipliers) });
    }
    bytes.into()
}

/// The empty state is that of a tile that has not run. Gives the `reach` that the multipliers were saved with.
#[inline(always)]
pub(crate) fn restore<D: Domain>(state: &[u8], sheet: &mut Sheet<'_, D>, seams: &mut [Option<Seam<D>>]) -> f32 {
    let Some((reach, mut rest)) = state.split_first_chunk() else {
        sheet.multipliers().for_each(|multipliers| multipliers.fill(D::all(D::ONE)));
        return 0.0;
    };
    let (reach, labels, is_halved) = (f32::from_le_bytes(*reach), sheet.plan.settings.labels, sheet.plan.is_halved);
    for levels in seams.iter_mut().flatten().flat_map(|seam| [&mut seam.ours, &mut seam.theirs, &mut seam.last]) {
        let bytes: &mut [u8] = cast_slice_mut(flat_mut(levels));
        bytes.copy_from_slice(&rest[..bytes.len()]);
        rest = &rest[bytes.len()..];
    }
    let width = if is_halved { size_of::<D::Half>() } else { size_of::<D::Float>() };
    for (multipliers, kept) in sheet.multipliers().zip(rest.chunks_exact(labels * width)) {
        multipliers[multipliers.len() - 1] = D::all(D::ONE);
        let multipliers = &mut flat_mut(multipliers)[..labels];
        if is_halved {
            for (multiplier, half) in multipliers.iter_mut().zip(kept.chunks_exact(size_of::<D::Half>())) {
                *multiplier = D::restore(pod_read_unaligned(half), reach);
            }
        } else {
            cast_slice_mut(multipliers).copy_from_slice(kept);
        }
    }
    reach
}
