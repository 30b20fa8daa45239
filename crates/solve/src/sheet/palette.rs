//! The labels that a block keeps apart, and the lanes in which it lumps the rest.
//!
//! Dropping labels would break the bound. Merging them does not: a *rest* lane costs what its cheapest member costs at
//! each pixel, and an edge charges two lanes the least that it charges any two of their members. Every labeling of the
//! full model then has an image in the merged one that costs no more, so the merged model's bound holds for all labels.
//!
//! The cheapest of very many labels is cheap everywhere, and would win. So where the noise is strong, the rest is dealt
//! into several lanes, by label modulo their number.

use seamline_model::{LABELS_MAX, Label};

use crate::penalty::{Penalty, VECTORS_MAX, Way};
use crate::simd::{LANES, Lanes, Simd, Vector, Word};
use crate::units::Units;

/// The first lanes are single labels, in ascending order. The rest lanes follow, and fill the last vector.
#[derive(Clone)]
pub(crate) struct Palette {
    singles: Vec<Label>,
    /// A power of two up to [`LANES`], or 0 if every label is single. None is empty.
    rests: usize,
    lane_of: [u8; LABELS_MAX],
}

impl Palette {
    #[inline(always)]
    pub fn new(mut singles: Vec<Label>, rests: usize) -> Palette {
        assert!(rests == 0 || (rests.is_power_of_two() && (singles.len() + rests).is_multiple_of(LANES)));
        singles.sort_unstable();
        let mut lane_of = std::array::from_fn(|label| (singles.len() + (label & rests.saturating_sub(1))) as u8);
        for (lane, &label) in singles.iter().enumerate() {
            lane_of[label as usize] = lane as u8;
        }
        Palette { singles, rests, lane_of }
    }

    /// Every label in its own lane.
    pub fn whole(labels: usize) -> Palette {
        Palette::new((0..labels).map(|label| label as Label).collect(), 0)
    }

    #[inline(always)]
    pub fn is_whole(&self) -> bool {
        self.rests == 0
    }

    #[inline(always)]
    pub fn singles(&self) -> &[Label] {
        &self.singles
    }

    #[inline(always)]
    pub fn rests(&self) -> usize {
        self.rests
    }

    #[inline(always)]
    pub fn vectors(&self) -> usize {
        (self.singles.len() + self.rests).div_ceil(LANES)
    }

    /// The lane that a label is in, alone or with others.
    #[inline(always)]
    pub fn lane(&self, label: Label) -> usize {
        self.lane_of[label as usize] as usize
    }

    /// The lane that a label has to itself, if any.
    #[inline(always)]
    pub fn own_lane(&self, label: Label) -> Option<usize> {
        Some(self.lane(label)).filter(|&lane| lane < self.singles.len())
    }

    /// A vector over all labels from one in these lanes. Lanes beyond the last label get `padding`.
    #[inline(always)]
    pub fn expand<W: Word>(&self, lanes: &[Lanes<W>], labels: usize, padding: W, all: &mut [Lanes<W>]) {
        if self.is_whole() {
            return all.copy_from_slice(lanes);
        }
        let (singles, rests) = lanes.as_flattened().split_at(self.singles.len());
        all.fill(std::array::from_fn(|lane| rests[lane & (self.rests - 1)]));
        let all = all.as_flattened_mut();
        all[labels..].fill(padding);
        for (&label, &word) in self.singles.iter().zip(singles) {
            all[label as usize] = word;
        }
    }

    /// The table between these lanes, if that differs from the model's own penalty.
    #[inline(always)]
    pub fn merge<S: Simd, W: Word>(&self, penalty: &Penalty<W>, labels: usize) -> Option<Penalty<W>> {
        if self.is_whole() || penalty.is_potts() {
            return None;
        }
        let (n, all) = (self.vectors(), labels.div_ceil(LANES));
        let mut rows = vec![[W::MAX; LANES]; n * LANES * all];
        for label in (0..labels).map(|label| label as Label) {
            for (least, row) in rows[self.lane(label) * all..].iter_mut().zip(penalty.row(Way::Forward, label)?) {
                *least = W::In::<S>::load(least).min(Vector::load(row)).lanes();
            }
        }
        let (projection, mut table) = (Projection::new(self, labels), vec![[W::ZERO; LANES]; n * LANES * n]);
        for (row, merged) in rows.chunks_exact(all).zip(table.chunks_exact_mut(n)) {
            projection.apply::<S>(row, merged);
        }
        Some(penalty.with_table::<S>(table.as_flattened(), n * LANES))
    }
}

/// Carries vectors over all labels into a palette's lanes: each lane gets the least of its members.
pub(crate) struct Projection<'a, W> {
    palette: &'a Palette,
    /// All ones for the labels that are in no rest lane.
    outside_rest: [Lanes<W>; VECTORS_MAX],
}

impl<'a, W: Word> Projection<'a, W> {
    #[inline(always)]
    pub fn new(palette: &'a Palette, labels: usize) -> Self {
        let mut outside_rest = [[W::ZERO; LANES]; VECTORS_MAX];
        outside_rest.as_flattened_mut()[labels..].fill(W::MAX);
        palette.singles.iter().for_each(|&label| outside_rest.as_flattened_mut()[label as usize] = W::MAX);
        Projection { palette, outside_rest }
    }

    #[inline(always)]
    pub fn apply<S: Simd>(&self, all: &[Lanes<W>], lanes: &mut [Lanes<W>]) {
        if self.palette.is_whole() {
            return lanes.copy_from_slice(all);
        }
        let (singles, rests) = lanes.as_flattened_mut().split_at_mut(self.palette.singles.len());
        for (word, &label) in singles.iter_mut().zip(&self.palette.singles) {
            *word = all.as_flattened()[label as usize];
        }
        let mut least = W::In::<S>::splat(W::MAX);
        for (all, mask) in all.iter().zip(&self.outside_rest) {
            least = least.min(W::In::<S>::load(all).or(Vector::load(mask)));
        }
        match rests.len() {
            1 => rests[0] = least.least(),
            LANES => rests.copy_from_slice(&least.lanes()),
            r => {
                let l = least.lanes();
                for (i, rest) in rests.iter_mut().enumerate() {
                    *rest = l[i..].iter().step_by(r).copied().min().unwrap();
                }
            }
        }
    }
}

/// Carries messages from one palette's lanes to another's: each new lane gets the least of those that it overlaps.
pub(crate) struct Translation {
    /// For each single label of the new palette, its old lane.
    sources: [u8; LABELS_MAX],
    singles: usize,
    /// Pairs of a new rest lane and an old lane that overlaps it.
    overlaps: [[u8; 2]; LABELS_MAX + 1],
    overlap_count: usize,
    is_identity: bool,
}

impl Translation {
    #[inline(always)]
    pub fn new(old: &Palette, new: &Palette) -> Self {
        let (mut sources, mut overlaps, mut count) = ([0; LABELS_MAX], [[0; 2]; LABELS_MAX + 1], 0);
        let is_identity = old.rests == new.rests && (old.is_whole() || old.singles == new.singles);
        if !is_identity {
            sources.iter_mut().zip(&new.singles).for_each(|(source, &label)| *source = old.lane(label) as u8);
            for (lane, &label) in old.singles.iter().enumerate() {
                overlaps[count] = [new.lane(label) as u8, lane as u8];
                count += usize::from(new.own_lane(label).is_none());
            }
            for class in 0..if old.is_whole() || new.is_whole() { 0 } else { old.rests.max(new.rests) } {
                overlaps[count] = [new, old].map(|side| (side.singles.len() + (class & (side.rests - 1))) as u8);
                count += 1;
            }
        }
        Translation { sources, singles: new.singles.len(), overlaps, overlap_count: count, is_identity }
    }

    /// No word of a message is above `cap`.
    #[inline(always)]
    pub fn apply<W: Word>(&self, old: &[Lanes<W>], cap: W, new: &mut [Lanes<W>]) {
        if self.is_identity {
            return new.copy_from_slice(old);
        }
        new[new.len() - 1] = [cap; LANES];
        let (old, new) = (old.as_flattened(), new.as_flattened_mut());
        for (word, &source) in new[..self.singles].iter_mut().zip(&self.sources) {
            *word = old[source as usize];
        }
        for &[rest, source] in &self.overlaps[..self.overlap_count] {
            new[rest as usize] = new[rest as usize].min(old[source as usize]);
        }
    }
}

/// Sends offers over the edges between two blocks.
pub(crate) struct Crossing<'a, W> {
    units: &'a Units<W>,
    sender: &'a Palette,
    route: Route<'a, W>,
}

enum Route<'a, W> {
    /// A Potts message is the offer itself.
    Direct(Translation),
    /// Neither block's table has the other's lanes, so the message goes by way of all labels.
    ByLabels(Projection<'a, W>),
}

impl<'a, W: Word> Crossing<'a, W> {
    #[inline(always)]
    pub fn new(sender: &'a Palette, receiver: &'a Palette, units: &'a Units<W>) -> Self {
        let route = match units.penalty.is_potts() {
            true => Route::Direct(Translation::new(sender, receiver)),
            false => Route::ByLabels(Projection::new(receiver, units.labels)),
        };
        Crossing { units, sender, route }
    }

    /// As [`Penalty::send`], from the sender's lanes to the receiver's.
    #[inline(always)]
    pub fn send<S: Simd>(&self, way: Way, strength: W, offer: &[Lanes<W>], message: &mut [Lanes<W>]) -> W {
        let Units { penalty, labels, .. } = self.units;
        match &self.route {
            Route::Direct(translation) => {
                translation.apply(offer, strength, message);
                W::ZERO
            }
            Route::ByLabels(projection) => {
                let all = &mut [[W::ZERO; LANES]; VECTORS_MAX][..self.units.vectors()];
                self.sender.expand(offer, *labels, penalty.cap(strength), all);
                let constant = penalty.send::<S>(way, strength, all);
                projection.apply::<S>(all, message);
                constant
            }
        }
    }
}
