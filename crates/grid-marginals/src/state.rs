//! What a tile keeps between rounds: one multiplier for each label of each pixel, and the levels of its seams.
//!
//! Messages are not kept: one pass makes them again. Any multipliers give a true bound, so rounding them costs only a
//! little agreement, and they are kept as half floats unless the tolerance is too tight for that.
//!
//! Where edges are strong, multipliers have many nats to go, at a speed that falls as the disagreement does. With
//! momentum a state also has each one's *push*, a [part](crate::pace) of how far it went in the last round, and a round
//! starts that much further on. The push also makes up for the rounding, which would otherwise swallow small moves.
//!
//! The bytes are the reach, each seam's two sets of levels, the multipliers, and the pushes.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut, pod_read_unaligned};
use bytes::Bytes;

use crate::domain::Domain;
use crate::plan::Plan;
use crate::seam::Seam;
use crate::subproblem::Subproblem;
use crate::vector::{Real, flat, flat_mut};

/// The most nats of a multiplier's move that count.
const SPEED_MAX: f32 = 1.0;

/// The upper half of an `f32`.
type Push = [u8; 2];

/// The most bytes in a state.
pub(crate) fn bytes_max(plan: &Plan, pixels: usize, cut_edges: usize) -> usize {
    let (labels, push) = (plan.settings.labels, if plan.has_momentum { size_of::<Push>() } else { 0 });
    let levels = 2 * cut_edges * labels.next_multiple_of(plan.lanes()) * plan.float_bytes();
    size_of::<f32>() + levels + pixels * labels * (multiplier_bytes(plan) + push)
}

fn multiplier_bytes(plan: &Plan) -> usize {
    plan.float_bytes() >> u32::from(plan.is_halved)
}

/// The state that a round starts from. That of a tile that has not run is empty.
#[derive(Default)]
pub(crate) struct Kept<'a> {
    /// The [reach](crate::Tile::reach) that the multipliers were found under.
    pub reach: f32,
    multipliers: &'a [u8],
    pushes: &'a [Push],
    /// Whether the multipliers came from elsewhere, so that how far they are from 1 is no speed.
    is_given: bool,
}

impl<'a> Kept<'a> {
    /// Puts a state into the subproblem and its seams, for a round of so many passes.
    #[inline(always)]
    pub fn restore<D: Domain>(
        state: &'a [u8],
        subproblem: &mut Subproblem<'_, D>,
        seams: &mut [Option<Seam<D>>],
        passes: u32,
    ) -> Self {
        let Some((reach, mut rest)) = state.split_first_chunk() else {
            for multipliers in subproblem.multipliers() {
                multipliers.fill(D::all(D::ONE));
            }
            return Kept::default();
        };
        for levels in seams.iter_mut().flatten().flat_map(|seam| [&mut seam.ours, &mut seam.theirs]) {
            let bytes: &mut [u8] = cast_slice_mut(levels);
            bytes.copy_from_slice(&rest[..bytes.len()]);
            rest = &rest[bytes.len()..];
        }
        let (plan, labels) = (subproblem.plan, subproblem.plan.settings.labels);
        let (multipliers, pushes) = rest.split_at(subproblem.tile.pixels() * labels * multiplier_bytes(plan));
        let kept =
            Kept { reach: f32::from_le_bytes(*reach), multipliers, pushes: pushes.as_chunks().0, is_given: false };
        for (pixel, multipliers) in subproblem.multipliers().enumerate() {
            multipliers[multipliers.len() - 1] = D::all(D::ONE);
            let multipliers = &mut flat_mut(multipliers)[..labels];
            kept.read::<D>(plan, pixel, multipliers);
            if plan.has_momentum && passes > 0 {
                for (multiplier, &push) in multipliers.iter_mut().zip(&kept.pushes[pixel * labels..]) {
                    *multiplier = D::push(*multiplier, f32::from_bits(u32::from(u16::from_le_bytes(push)) << 16));
                }
            }
        }
        kept
    }

    /// Puts multipliers of odds, `[pixel][lane]`, into the subproblem.
    #[inline(always)]
    pub fn given<D: Domain<Float = f32>>(multipliers: &[f32], subproblem: &mut Subproblem<'_, D>) -> Self {
        let given = multipliers.chunks_exact(subproblem.vectors * D::LANES);
        subproblem.multipliers().zip(given).for_each(|(into, given)| flat_mut(into).copy_from_slice(given));
        Kept { is_given: true, ..Kept::default() }
    }

    /// The state for the next round.
    #[inline(always)]
    pub fn next<D: Domain>(&self, subproblem: &mut Subproblem<'_, D>, seams: &[Option<Seam<D>>], reach: f32) -> Bytes {
        let (plan, labels, seams) = (subproblem.plan, subproblem.plan.settings.labels, seams.iter().flatten());
        let cut_edges = seams.clone().map(|seam| seam.ours.len() / subproblem.vectors).sum();
        let mut bytes = Vec::with_capacity(bytes_max(plan, subproblem.tile.pixels(), cut_edges));
        bytes.extend(reach.to_le_bytes());
        for levels in seams.flat_map(|seam| [&seam.ours, &seam.theirs]) {
            bytes.extend_from_slice(cast_slice(levels));
        }
        let mut halves = vec![Zeroable::zeroed(); labels];
        for multipliers in subproblem.multipliers().map(|multipliers| &flat(multipliers)[..labels]) {
            if plan.is_halved {
                for (half, &multiplier) in halves.iter_mut().zip(multipliers) {
                    *half = D::halve(multiplier, reach);
                }
            }
            bytes.extend_from_slice(if plan.is_halved { cast_slice(&halves) } else { cast_slice(multipliers) });
        }
        let (mut before, mut pushes) = (vec![Real::of(D::ONE); labels], vec![Push::default(); labels]);
        for (pixel, multipliers) in subproblem.multipliers().enumerate().take_while(|_| plan.has_momentum) {
            if !self.multipliers.is_empty() {
                self.read::<D>(plan, pixel, &mut before);
            } else if self.is_given {
                before.copy_from_slice(&flat(multipliers)[..labels]);
            }
            for ((push, &now), &before) in pushes.iter_mut().zip(flat(multipliers)).zip(&before) {
                let moved = D::moved(before, now).clamp(-SPEED_MAX, SPEED_MAX);
                let lost = if plan.is_halved { D::moved(D::restore(D::halve(now, reach), reach), now) } else { 0.0 };
                let nats = plan.momentum * moved + (1.0 - plan.momentum) * lost.clamp(-SPEED_MAX, SPEED_MAX);
                *push = ((nats.to_bits() >> 16) as u16).to_le_bytes();
            }
            bytes.extend_from_slice(pushes.as_flattened());
        }
        bytes.into()
    }

    /// The multipliers of one of the pixels that are not skipped.
    #[inline(always)]
    fn read<D: Domain>(&self, plan: &Plan, pixel: usize, multipliers: &mut [D::Float]) {
        let bytes = multipliers.len() * multiplier_bytes(plan);
        let kept = &self.multipliers[pixel * bytes..][..bytes];
        if plan.is_halved {
            for (multiplier, half) in multipliers.iter_mut().zip(kept.chunks_exact(size_of::<D::Half>())) {
                *multiplier = D::restore(pod_read_unaligned(half), self.reach);
            }
        } else {
            cast_slice_mut(multipliers).copy_from_slice(kept);
        }
    }
}
