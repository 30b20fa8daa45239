//! The labels that a block keeps apart, and the one lane in which it lumps the rest.
//!
//! Dropping labels would break the bound. Merging them does not: the *rest* lane costs what its cheapest member costs at
//! each pixel, and an edge charges two lanes the least that it charges any two of their members. Every labeling of the
//! full model then has an image in the merged one that costs no more, so the merged model's bound holds for all labels.

use seamline_model::{LABELS_MAX, Label};

use crate::penalty::{Penalty, VECTORS_MAX, Way};
use crate::simd::{LANES, Lanes, Simd, Vector, Word};
use crate::units::Units;

/// Lanes `0..singles.len()` are single labels, in ascending order. The last lane is the rest, unless all are single.
#[derive(Clone, Debug)]
pub(crate) struct Palette {
    singles: Vec<Label>,
    lane_of: [u8; LABELS_MAX],
    is_whole: bool,
}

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

    /// A vector over all labels from one in these lanes. Lanes beyond the last label get `padding`.
    #[inline(always)]
    pub fn expand<W: Word>(&self, lanes: &[Lanes<W>], labels: usize, padding: W, all: &mut [Lanes<W>]) {
        if self.is_whole() {
            return all.copy_from_slice(lanes);
        }
        let (&rest, singles) = lanes.as_flattened().split_last().expect("a lane");
        all.fill([rest; LANES]);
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
        let mut table = vec![[W::ZERO; LANES]; n * LANES * n];
        let rows = rows.chunks_exact(all).enumerate().map(|(lane, row)| (row, W::ZERO, lane));
        Translation::from_labels(labels, self).apply_all::<S>(rows, &mut table);
        Some(penalty.with_table::<S>(table.as_flattened(), n * LANES))
    }
}

/// Carries vectors from one palette's lanes to another's: each new lane gets the least of those that it overlaps.
pub(crate) struct Translation<W> {
    /// For each single label of the new palette, its old lane.
    sources: [Lanes<u8>; VECTORS_MAX],
    singles: usize,
    /// All ones in the old lanes that do not overlap the new rest lane.
    outside_rest: [Lanes<W>; VECTORS_MAX],
    /// Of the old palette and the new.
    vectors: [usize; 2],
    is_identity: bool,
    is_whole: bool,
}

impl<W: Word> Translation<W> {
    #[inline(always)]
    pub fn new(old: &Palette, new: &Palette) -> Self {
        let mut translation = Self::by(|label| old.lane(label), old.singles.len(), new);
        if !old.is_whole {
            // The old rest overlaps the new one, whatever has left it.
            translation.outside_rest.as_flattened_mut()[old.singles.len()] = W::ZERO;
        }
        translation.is_identity = old.singles == new.singles;
        translation
    }

    /// From the lanes of all labels.
    #[inline(always)]
    pub fn from_labels(labels: usize, new: &Palette) -> Self {
        Self::by(usize::from, labels, new)
    }

    #[inline(always)]
    fn by(old_lane: impl Fn(Label) -> usize, old_singles: usize, new: &Palette) -> Self {
        let (mut sources, mut outside_rest) = ([[0; LANES]; VECTORS_MAX], [[W::ZERO; LANES]; VECTORS_MAX]);
        let (mask, vectors) = (outside_rest.as_flattened_mut(), [old_singles.div_ceil(LANES), new.vectors()]);
        for (source, &label) in sources.as_flattened_mut().iter_mut().zip(&new.singles) {
            *source = old_lane(label) as u8;
            mask[old_lane(label)] = W::MAX;
        }
        // Lanes beyond the last label overlap nothing.
        mask[old_singles..vectors[0] * LANES].fill(W::MAX);
        // The rest lane is gathered with the others, from wherever that is cheap, and then overwritten.
        sources[vectors[1] - 1][LANES - 1] = sources.as_flattened()[new.singles.len() - 1];
        let (singles, is_whole) = (new.singles.len(), new.is_whole);
        Translation {
            sources,
            singles,
            outside_rest,
            vectors,
            is_identity: is_whole && old_singles == singles,
            is_whole,
        }
    }

    /// Lanes beyond the last label get `padding`, unless the palettes are the same.
    #[inline(always)]
    pub fn apply<S: Simd>(&self, old: &[Lanes<W>], padding: W, new: &mut [Lanes<W>]) {
        if self.is_identity {
            return new.copy_from_slice(old);
        }
        let (singles, rest) = new.as_flattened_mut().split_at_mut(self.singles);
        for (word, &source) in singles.iter_mut().zip(self.sources.as_flattened()) {
            *word = old.as_flattened()[source as usize];
        }
        rest.fill(if self.is_whole { padding } else { self.rest::<S>(old) });
    }

    /// The same for many: each of `places` is an old one, its padding, and where in `new` it goes.
    #[inline(always)]
    pub fn apply_all<'a, S: Simd>(
        &self,
        places: impl Iterator<Item = (&'a [Lanes<W>], W, usize)> + Clone,
        new: &mut [Lanes<W>],
    ) {
        // Most palettes are of the smallest size, and get a copy of the loops in which that is known.
        match self.vectors {
            [1, 1] => self.apply_sized::<S>(places, new, [1, 1]),
            vectors => self.apply_sized::<S>(places, new, vectors),
        }
    }

    #[inline(always)]
    fn apply_sized<'a, S: Simd>(
        &self,
        places: impl Iterator<Item = (&'a [Lanes<W>], W, usize)> + Clone,
        new: &mut [Lanes<W>],
        [m, n]: [usize; 2],
    ) {
        if self.is_whole || S::PLAIN {
            for (old, padding, place) in places {
                self.apply::<S>(old, padding, &mut new[place * n..][..n]);
            }
            return;
        }
        for (i, sources) in self.sources[..n].iter().enumerate() {
            let gather = W::In::<S>::gatherer(sources);
            for (old, _, place) in places.clone() {
                let (old, lanes) = (&old[..m], &mut new[place * n + i]);
                *lanes = gather(old);
                if i + 1 == n {
                    lanes[LANES - 1] = self.rest::<S>(old);
                }
            }
        }
    }

    #[inline(always)]
    fn rest<S: Simd>(&self, old: &[Lanes<W>]) -> W {
        let mut least = W::In::<S>::splat(W::MAX);
        for (lanes, mask) in old.iter().zip(&self.outside_rest) {
            least = least.min(W::In::<S>::load(lanes).or(Vector::load(mask)));
        }
        least.least()
    }
}

/// Sends outgoing messages over the edges between two blocks.
pub(crate) struct Crossing<'a, W> {
    units: &'a Units<W>,
    sender: &'a Palette,
    /// A Potts edge passes its message on unchanged. Under a table, neither block's own has the other's lanes, so the
    /// message goes by way of all labels, and this is from those.
    pub translation: Translation<W>,
}

impl<'a, W: Word> Crossing<'a, W> {
    #[inline(always)]
    pub fn new(sender: &'a Palette, receiver: &'a Palette, units: &'a Units<W>) -> Self {
        let translation = match units.penalty.is_potts() {
            true => Translation::new(sender, receiver),
            false => Translation::from_labels(units.labels, receiver),
        };
        Crossing { units, sender, translation }
    }

    /// As [`Penalty::send`], from the sender's lanes to the receiver's.
    #[inline(always)]
    pub fn send<S: Simd>(&self, way: Way, strength: W, outgoing: &[Lanes<W>], message: &mut [Lanes<W>]) -> W {
        let Units { penalty, labels, .. } = self.units;
        if penalty.is_potts() {
            self.translation.apply::<S>(outgoing, strength, message);
            return W::ZERO;
        }
        let all = &mut [[W::ZERO; LANES]; VECTORS_MAX][..self.units.vectors()];
        self.sender.expand(outgoing, *labels, penalty.cap(strength), all);
        let constant = penalty.send::<S>(way, strength, all);
        self.translation.apply::<S>(all, W::ZERO, message);
        constant
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::subsequence;
    use seamline_model::{DenseGrid, Isa, Shape};

    use super::*;
    use crate::penalty::level;
    use crate::simd::{Portable, vectorised};

    const LABELS: usize = 100;
    const STRENGTH: u16 = 7;

    fn any_palette() -> impl Strategy<Value = Palette> {
        let singles = |count| subsequence((0..LABELS as Label).collect::<Vec<_>>(), count);
        prop_oneof![singles(15), singles(47), singles(LABELS)].prop_map(|singles| Palette::new(singles, LABELS))
    }

    /// The definition: each lane gets the least over every pair of labels that it and a sender's lane stand for.
    fn by_pairs(penalty: &Penalty<u16>, [sender, receiver]: [&Palette; 2], outgoing: &[Lanes<u16>]) -> Vec<i64> {
        let mut message = vec![i64::MAX; receiver.lane_of[..LABELS].iter().max().map_or(0, |&last| last as usize + 1)];
        for (x, y) in (0..LABELS as Label).flat_map(|x| (0..LABELS as Label).map(move |y| (x, y))) {
            let through = outgoing.as_flattened()[sender.lane(x)].wide() + penalty.charge(STRENGTH, x, y);
            message[receiver.lane(y)] = through.min(message[receiver.lane(y)]);
        }
        message
    }

    proptest! {
        #[test]
        fn messages_between_lanes_are_the_least_over_their_labels(
            (sender, receiver) in (any_palette(), any_palette()),
            penalty in proptest::option::of(vec(0..30u32, LABELS * LABELS)),
            costs in vec(0..300u16, LABELS),
        ) {
            let shape = Shape { height: 1, width: 1, labels: LABELS };
            let grid = DenseGrid { shape, scores: vec![0; LABELS], right: vec![], down: vec![], penalty };
            let units = Units::<u16>::new(&grid, Isa::best());
            let mut outgoing = vec![[u16::MAX; LANES]; sender.vectors()];
            outgoing.as_flattened_mut().iter_mut().zip(costs).for_each(|(word, cost)| *word = cost);
            level::<Portable, u16>(&mut outgoing, units.penalty.cap(STRENGTH));
            let is_right = |receiver, message: &[Lanes<u16>], constant: u16| {
                let expected = by_pairs(&units.penalty, [&sender, receiver], &outgoing);
                expected.iter().zip(message.as_flattened()).all(|(&expected, &word)| expected == (word + constant).wide())
            };

            let mut across = vec![[0; LANES]; receiver.vectors()];
            let crossing = Crossing::new(&sender, &receiver, &units);
            let constant = vectorised!(units.isa, S => crossing.send::<S>(Way::Forward, STRENGTH, &outgoing, &mut across));
            prop_assert!(is_right(&receiver, &across, constant));

            let (mut inside, table) = (outgoing.clone(), sender.merge::<Portable, u16>(&units.penalty, LABELS));
            let constant = table.as_ref().unwrap_or(&units.penalty).send::<Portable>(Way::Forward, STRENGTH, &mut inside);
            prop_assert!(is_right(&sender, &inside, constant));
        }
    }
}
