//! The code in which a side's offers cross a seam.
//!
//! An offer is told by its *depths*: how far below the edge's cap each label lies. Most labels share one depth, nearly
//! always 0, and the others are listed. Like numbers are kept together, so that they compress.
//!
//! The code may lower an offer. That leaves more with the pixel, so the tile's bound still holds.

use serde::{Deserialize, Serialize};

use crate::penalty::{VECTORS_MAX, level};
use crate::simd::{LANES, Lanes, Vector, Word, vectorised};
use crate::sparse;
use crate::units::Units;

/// The bits of round 0's guesses, and of the offers of a tile that settles at once. Fewer show in the gap.
pub(crate) const GUESS_BITS: u32 = 5;
pub(crate) const COARSE_BITS: u32 = 7;
/// From kept state the bound must not fall, so nothing is rounded.
pub(crate) const EXACT_BITS: u32 = u32::BITS;

/// How much of each offer is told.
#[derive(Clone, Copy)]
pub(crate) struct Detail {
    /// The most labels that are listed. The others are those that lie closest together, since in a blank a label may
    /// stand out either way. They sink to the depth of the deepest among them.
    pub listed_max: usize,
    /// Depths are rounded up to about this many bits of the side's largest cap.
    pub bits: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Offers {
    /// The sum of the offers' least values. They are taken off, so that no rounding touches the best label.
    pub floor: i64,
    /// Depths are in units of `2^grain`.
    grain: u32,
    /// For each edge, the depth of the labels that are not listed, and the number that are.
    commons: Vec<u32>,
    counts: Vec<u8>,
    /// Each listed label less the one before it on its edge. Alike classes tend to have near numbers.
    steps: Vec<u8>,
    depths: Vec<u32>,
}

impl Offers {
    /// The most bytes for one edge. A cap is less than an eighth of a word, so a depth's varint is no longer than one.
    pub fn bytes_max<W>(listed_max: usize) -> usize {
        (size_of::<W>() + 1) * (listed_max + 1)
    }

    /// From `[edge][vector]` over all labels.
    pub fn new<W: Word>(units: &Units<W>, offers: &[Lanes<W>], strengths: &[u32], detail: Detail) -> Offers {
        let cap = |strength: u32| units.penalty.cap(W::of(strength));
        let cap_max = cap(strengths.iter().copied().max().unwrap_or(0)).get();
        let grain = (u32::BITS - cap_max.leading_zeros()).saturating_sub(detail.bits);
        let mut code = Offers { grain, ..Offers::default() };
        let depths = &mut [[W::ZERO; LANES]; VECTORS_MAX][..units.vectors()];
        vectorised!(units.isa, S => for (offer, &strength) in offers.chunks_exact(units.vectors()).zip(strengths) {
            depths.copy_from_slice(offer);
            code.floor += level::<S, W>(depths, W::MAX).wide();
            let top = cap(strength) + W::of((1 << grain) - 1);
            for lanes in &mut *depths {
                *lanes = W::In::<S>::splat(top).sub(Vector::load(lanes)).halved(grain).lanes();
            }
            let (mut common, count) = sparse::common::<S, W>(depths, units.labels);
            if count > detail.listed_max {
                let mut sorted = depths.as_flattened()[..units.labels].to_vec();
                sorted.sort_unstable();
                let runs = sorted.windows(units.labels - detail.listed_max).map(|run| run[0]..run[run.len() - 1]);
                let run = runs.min_by_key(|run| run.end - run.start).expect("a label is not listed");
                common = run.end;
                depths.as_flattened_mut().iter_mut().filter(|depth| run.contains(depth)).for_each(|depth| *depth = common);
            }
            let (before, mut last) = (code.steps.len(), 0);
            sparse::each_exception::<S, W>(depths, units.labels, common, |label, depth| {
                code.steps.push(label - std::mem::replace(&mut last, label));
                code.depths.push(depth.get());
            });
            code.commons.push(common.get());
            code.counts.push((code.steps.len() - before) as u8);
        });
        code
    }

    pub fn is_empty(&self) -> bool {
        self.commons.is_empty()
    }

    /// Gives edge after edge its offer, from its cap. Lanes beyond the last label get the cap.
    #[inline(always)]
    pub fn reader<W: Word>(&self, labels: usize) -> impl FnMut(W, &mut [Lanes<W>]) {
        let (mut edges, mut listed) = (self.commons.iter().zip(&self.counts), self.steps.iter().zip(&self.depths));
        #[inline(always)]
        move |cap, offer| {
            let Some((&common, &count)) = edges.next() else { return };
            let (offer, word) =
                (offer.as_flattened_mut(), |depth: u32| W::of(cap.get().saturating_sub(depth << self.grain)));
            offer[..labels].fill(word(common));
            offer[labels..].fill(cap);
            let mut label = 0;
            for (&step, &depth) in listed.by_ref().take(count.into()) {
                label += usize::from(step);
                offer[label] = word(depth);
            }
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
        fn an_offer_is_only_ever_lowered(
            offer in vec(prop_oneof![Just(CAP), 0..=CAP], LABELS),
            listed_max in prop_oneof![Just(LABELS - 1), 0..LABELS],
            bits in prop_oneof![Just(EXACT_BITS), 1..16u32],
        ) {
            let shape = Shape { height: 1, width: 1, labels: LABELS };
            let grid = DenseGrid { shape, scores: vec![0; LABELS], right: vec![], down: vec![], penalty: None };
            let mut lanes = vec![[CAP; 16]; 3];
            lanes.as_flattened_mut()[..LABELS].copy_from_slice(&offer);
            let code = Offers::new(&Units::new(&grid, Isa::best()), &lanes, &[CAP.into()], Detail { listed_max, bits });
            prop_assert!(codec::encode(&code).len() <= Offers::bytes_max::<u16>(listed_max) + 8);
            code.reader(LABELS)(CAP, &mut lanes);
            let is_exact = listed_max == LABELS - 1 && bits == EXACT_BITS;
            for (&told, &word) in lanes.as_flattened().iter().zip(&offer) {
                let told = told + code.floor as u16;
                prop_assert!(told == word || (told < word && !is_exact));
            }
        }
    }
}
