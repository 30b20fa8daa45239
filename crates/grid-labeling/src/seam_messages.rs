//! The code in which a side's seam messages cross a seam.
//!
//! A seam message is told by its *depths*: how far below the edge's cap each label lies. Most labels share one depth,
//! nearly always 0, and the others are listed. Like numbers are kept together, so that they compress.
//!
//! The code may lower a seam message. That leaves more with the pixel, so the tile's bound still holds. Where it is told
//! that a label may lie anywhere in a range, it lists as few labels as it can, and those in round numbers.

use std::array::from_fn;

use serde::{Deserialize, Serialize};

use crate::penalty::{VECTORS_MAX, level};
use crate::simd::{LANES, Lanes, Simd, Vector, Word, ones, vectorised};
use crate::sparse;
use crate::units::Units;

/// The bits of the messages of a tile that expects no other visit. Fewer show in the gap.
pub(crate) const COARSE_BITS: u32 = 9;
/// The same for messages that are not lowered. The search that found them has no more.
pub(crate) const FINE_BITS: u32 = 12;
/// From kept state the bound must not fall, so nothing is rounded.
pub(crate) const EXACT_BITS: u32 = u32::BITS;

/// The common depth is a multiple of this part of the cap, if labels have a choice.
const COMMONS: u64 = 8;

/// How much of each seam message is told.
#[derive(Clone, Copy)]
pub(crate) struct Detail<'a, W> {
    /// Depths are rounded up to about this many bits of the side's largest cap for pairs that are allowed.
    pub bits: u32,
    /// Laid out as the seam messages: how low each word may go at no cost. Empty if every word matters.
    pub lows: &'a [Lanes<W>],
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SeamMessages {
    /// The sum of the seam messages' least values. They are taken off, so that no rounding touches the best label.
    pub floor: i64,
    /// Depths are in units of `2^grain`, and [folded].
    grain: u32,
    /// For each edge, the depth of the labels that are not listed, and the number that are.
    commons: Vec<u32>,
    counts: Vec<u8>,
    /// Each listed label less the one before it on its edge. Alike classes tend to have near numbers.
    steps: Vec<u8>,
    depths: Vec<u32>,
}

impl SeamMessages {
    /// The most bytes for one edge. A cap is less than an eighth of a word, so a depth's varint is no longer than one.
    pub fn bytes_max<W>(labels: usize) -> usize {
        (size_of::<W>() + 1) * labels
    }

    /// From `[edge][vector]` over all labels.
    pub fn new<W: Word>(
        units: &Units<W>,
        seam_messages: &[Lanes<W>],
        strengths: &[u32],
        detail: Detail<'_, W>,
    ) -> SeamMessages {
        let cap = |strength: u32| units.penalty.cap(W::of(strength));
        let cap_max = units.penalty.allowed_cap(W::of(strengths.iter().copied().max().unwrap_or(0))).get();
        let grain = (u32::BITS - cap_max.leading_zeros()).saturating_sub(detail.bits);
        let mut code = SeamMessages { grain, ..SeamMessages::default() };
        let (n, mut buffers) = (units.vectors(), [[[W::ZERO; LANES]; VECTORS_MAX]; 2]);
        let [depths, deepest] = buffers.each_mut().map(|buffer| &mut buffer[..n]);
        vectorised!(units.isa, S => for (edge, (outgoing, &strength)) in seam_messages.chunks_exact(n).zip(strengths).enumerate() {
            depths.copy_from_slice(outgoing);
            let floor = level::<S, W>(depths, W::MAX);
            code.floor += floor.wide();
            let (top, splat) = (cap(strength) + W::of((1 << grain) - 1), W::In::<S>::splat);
            for lanes in &mut *depths {
                *lanes = splat(top).sub(splat(cap(strength)).min(Vector::load(lanes))).halved(grain).lanes();
            }
            if let Some(lows) = detail.lows.get(edge * n..(edge + 1) * n) {
                for (deepest, low) in deepest.iter_mut().zip(lows) {
                    let low = W::In::<S>::load(low);
                    let low = low.sub(low.min(splat(floor))).min(splat(cap(strength)));
                    *deepest = splat(cap(strength)).sub(low).halved(grain).lanes();
                }
                simplify::<S, W>(depths, deepest, units.labels, cap(strength).get() >> grain);
            }
            let (common, _) = sparse::common::<S, W>(depths, units.labels);
            let (before, mut last, full) = (code.steps.len(), 0, top.get() >> grain);
            sparse::each_exception::<S, W>(depths, units.labels, common, |label, depth| {
                code.steps.push(label - std::mem::replace(&mut last, label));
                code.depths.push(folded(depth.get(), full));
            });
            code.commons.push(folded(common.get(), full));
            code.counts.push((code.steps.len() - before) as u8);
        });
        code
    }

    pub fn is_empty(&self) -> bool {
        self.commons.is_empty()
    }

    /// Gives edge after edge its seam message, from its cap. Lanes beyond the last label get the cap.
    #[inline(always)]
    pub fn reader<W: Word>(&self, labels: usize) -> impl FnMut(W, &mut [Lanes<W>]) {
        let (mut edges, mut listed) = (self.commons.iter().zip(&self.counts), self.steps.iter().zip(&self.depths));
        #[inline(always)]
        move |cap, outgoing| {
            let Some((&common, &count)) = edges.next() else { return };
            let (outgoing, full) = (outgoing.as_flattened_mut(), (cap.get() + (1 << self.grain) - 1) >> self.grain);
            let word = |code: u32| W::of(cap.get().saturating_sub(unfolded(code, full) << self.grain));
            outgoing[..labels].fill(word(common));
            outgoing[labels..].fill(cap);
            let mut label = 0;
            for (&step, &depth) in listed.by_ref().take(count.into()) {
                label += usize::from(step);
                outgoing[label] = word(depth);
            }
        }
    }
}

/// Most depths are none, half or all of their edge's `full` one, or nearly so. This gives those the same small numbers on
/// every edge: four times the distance from the nearest, and two bits that say which and on what side.
#[inline(always)]
fn folded(depth: u32, full: u32) -> u32 {
    let middle = if depth >= full / 2 { 4 * (depth - full / 2) + 2 } else { 4 * (full / 2 - depth) - 1 };
    (4 * depth).min(4 * (full - depth) + 1).min(middle)
}

#[inline(always)]
fn unfolded(code: u32, full: u32) -> u32 {
    let distance = code / 4;
    [distance, full.wrapping_sub(distance), full / 2 + distance, (full / 2).wrapping_sub(distance + 1)]
        [code as usize % 4]
}

/// Gives one depth to as many labels as can have it, and to each of the others the roundest that it can have.
#[inline(always)]
fn simplify<S: Simd, W: Word>(depths: &mut [Lanes<W>], deepest: &[Lanes<W>], labels: usize, depth_max: u32) {
    let (load, splat) = (W::In::<S>::load, W::In::<S>::splat);
    let guesses: Lanes<W> = from_fn(|step| W::of((u64::from(depth_max) * COMMONS.min(step as u64) / COMMONS) as u32));
    // 1 in the lane of each guess that lies outside a range. Both parts are 0 just where it lies inside.
    let misfits = |least: W, most: W| {
        let guesses = load(&guesses);
        guesses.min(splat(least)).xor(splat(least)).or(guesses.min(splat(most)).xor(guesses)).min(splat(W::of(1)))
    };
    // Most labels were in one lane of their block, and have the same range as the last label.
    let usual = (depths.as_flattened()[labels - 1], deepest.as_flattened()[labels - 1]);
    let mut unusual = [0; VECTORS_MAX];
    let mut counts = splat(W::ZERO);
    let mut usual_labels = labels as u32;
    for (i, (least, most)) in depths.iter().zip(deepest).enumerate() {
        let differences = load(least).xor(splat(usual.0)).or(load(most).xor(splat(usual.1)));
        unusual[i] = !differences.equal(splat(W::ZERO)) & sparse::in_use(i, labels);
        for lane in ones(unusual[i]) {
            counts = counts.add(misfits(least[lane], most[lane]));
            usual_labels -= 1;
        }
    }
    let counts = counts.add(misfits(usual.0, usual.1).mul(splat(W::of(usual_labels))));
    // Of the best guesses, the first from the last label's least depth on, or else the first of all.
    let best = counts.equal(splat(counts.least()));
    let deep_enough = best & (!load(&guesses).below(splat(usual.0)) | u16::MAX << COMMONS);
    let common = guesses[(if deep_enough != 0 { deep_enough } else { best }).trailing_zeros() as usize];

    let depth = |least: W, most: W| {
        let (least, most) = (least.get(), most.get());
        // The highest bit in which the range's ends differ is the last that is needed.
        let spare = || ((least - 1) ^ most).ilog2();
        match (least..=most).contains(&common.get()) {
            true => common,
            false if least == 0 || most <= least => W::of(least),
            false => W::of(most >> spare() << spare()),
        }
    };
    let usual_depth = depth(usual.0, usual.1);
    for ((lanes, deepest), mask) in depths.iter_mut().zip(deepest).zip(unusual) {
        let least = std::mem::replace(lanes, [usual_depth; LANES]);
        for lane in ones(mask) {
            lanes[lane] = depth(least[lane], deepest[lane]);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use seamline_model::{DenseGrid, Isa, Shape};

    use super::*;
    use crate::codec;

    const LABELS: usize = 40;
    const CAP: u16 = 7000;

    proptest! {
        #[test]
        fn a_seam_message_is_only_ever_lowered(
            outgoing in vec(prop_oneof![Just(CAP), 0..=CAP], LABELS),
            leeway in prop_oneof![Just(0), 0..CAP],
            bits in prop_oneof![Just(EXACT_BITS), 1..16u32],
        ) {
            let shape = Shape { height: 1, width: 1, labels: LABELS };
            let grid = DenseGrid { shape, scores: vec![0; LABELS], right: vec![], down: vec![], penalty: None };
            let mut lanes = vec![[CAP; 16]; 3];
            lanes.as_flattened_mut()[..LABELS].copy_from_slice(&outgoing);
            let lows: Vec<_> = lanes.iter().map(|lanes| lanes.map(|word| word.saturating_sub(leeway))).collect();
            let code = SeamMessages::new(&Units::new(&grid, Isa::best()), &lanes, &[CAP.into()], Detail { bits, lows: &lows });
            prop_assert!(codec::encode(&code).len() <= SeamMessages::bytes_max::<u16>(LABELS) + 8);
            code.reader(LABELS)(CAP, &mut lanes);
            let is_exact = bits == EXACT_BITS;
            for (&told, &word) in lanes.as_flattened().iter().zip(&outgoing) {
                let told = told + code.floor as u16;
                prop_assert!(told <= word && (word - told <= leeway || !is_exact));
            }
        }
    }
}
