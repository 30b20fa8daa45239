//! The labels that a block keeps apart, and the one lane in which it lumps the rest.
//!
//! Dropping labels would break the bound. Merging them does not: the *rest* lane costs what its cheapest member costs
//! at each pixel, and a Potts edge charges nothing between two lanes that have a label in common. Every labeling of the
//! full model then has an image in the merged one that costs no more, so the merged model's bound holds for all labels.

use seamline_model::{LABELS_MAX, Label};

use crate::penalty::VECTORS_MAX;
use crate::simd::{LANES, Lanes, Simd, Vector, Word};

/// Lanes `0..singles.len()` are single labels, in ascending order. The last lane is the rest, unless all are single.
#[derive(Clone)]
pub(crate) struct Palette {
    singles: Vec<Label>,
    lane_of: [u8; LABELS_MAX],
    is_whole: bool,
}

/// All ones in the lanes that a minimum must pass over.
pub(crate) type Mask<W> = [Lanes<W>; VECTORS_MAX];

impl Palette {
    /// Either all the labels, or one fewer than fill some vectors.
    pub fn new(mut singles: Vec<Label>, labels: usize) -> Palette {
        let is_whole = singles.len() == labels;
        assert!(is_whole || (singles.len() + 1).is_multiple_of(LANES));
        singles.sort_unstable();
        let mut lane_of = [singles.len() as u8; LABELS_MAX];
        for (lane, &label) in singles.iter().enumerate() {
            lane_of[label as usize] = lane as u8;
        }
        Palette { singles, lane_of, is_whole }
    }

    /// Every label in its own lane.
    pub fn whole(labels: usize) -> Palette {
        Palette::new((0..labels).map(|label| label as Label).collect(), labels)
    }

    #[inline(always)]
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    #[inline(always)]
    pub fn singles(&self) -> &[Label] {
        &self.singles
    }

    #[inline(always)]
    pub fn vectors(&self) -> usize {
        self.singles.len().div_ceil(LANES)
    }

    /// The lane that a label is in, alone or with the rest.
    #[inline(always)]
    pub fn lane(&self, label: Label) -> usize {
        self.lane_of[label as usize] as usize
    }

    /// The lane that a label has to itself, if any.
    #[inline(always)]
    pub fn own_lane(&self, label: Label) -> Option<usize> {
        Some(self.lane(label)).filter(|&lane| lane < self.singles.len())
    }
}

/// Carries vectors from one palette's lanes to another's: each new lane gets the least of the lanes that it overlaps.
pub(crate) struct Translation<W> {
    /// For each single label of the new palette, its old lane.
    sources: [u8; LABELS_MAX],
    singles: usize,
    /// The old lanes that do not overlap the new rest lane, if there is one.
    outside_rest: Option<Mask<W>>,
    is_identity: bool,
}

impl<W: Word> Translation<W> {
    #[inline(always)]
    pub fn new(old: &Palette, new: &Palette) -> Self {
        let (mut sources, mut mask) = ([0; LABELS_MAX], [[W::ZERO; LANES]; VECTORS_MAX]);
        for (source, &label) in sources.iter_mut().zip(&new.singles) {
            *source = old.lane(label) as u8;
            if let Some(lane) = old.own_lane(label) {
                mask.as_flattened_mut()[lane] = W::MAX;
            }
        }
        if old.is_whole {
            mask.as_flattened_mut()[old.singles.len()..old.vectors() * LANES].fill(W::MAX);
        }
        let outside_rest = (!new.is_whole).then_some(mask);
        Translation { sources, singles: new.singles.len(), outside_rest, is_identity: old.singles == new.singles }
    }

    /// Lanes beyond the last label get `padding`, unless the palettes are the same.
    #[inline(always)]
    pub fn apply<S: Simd>(&self, old: &[Lanes<W>], padding: W, new: &mut [Lanes<W>]) {
        if self.is_identity {
            return new.copy_from_slice(old);
        }
        let (singles, rest) = new.as_flattened_mut().split_at_mut(self.singles);
        for (word, &source) in singles.iter_mut().zip(&self.sources) {
            *word = old.as_flattened()[source as usize];
        }
        let Some(mask) = &self.outside_rest else { return rest.fill(padding) };
        let mut least = W::In::<S>::splat(W::MAX);
        for (lanes, mask) in old.iter().zip(mask) {
            least = least.min(W::In::<S>::load(lanes).or(Vector::load(mask)));
        }
        rest[0] = least.least();
    }
}
