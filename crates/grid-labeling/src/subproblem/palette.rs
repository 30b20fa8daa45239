//! The labels that a block keeps apart, and the one lane in which it lumps the rest.
//!
//! Dropping labels would break the bound. Merging them does not: the *rest* lane costs what its cheapest member costs at
//! each pixel, and an edge charges two lanes the least that it charges any two of their members. Every labeling of the
//! full model then has an image in the merged one that costs no more, so the merged model's bound holds for all labels.

use seamline_model::{LABELS_MAX, Label};

use super::EDGE;
use crate::penalty::{Penalty, Rows, VECTORS_MAX};
use crate::simd::{LANES, Lanes, Simd, Vector, Word};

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
        if self.is_whole() {
            return None;
        }
        penalty.merged(
            #[inline(always)]
            |rows| self.merge_rows::<S, W>(rows, labels),
        )
    }

    /// A label's lead over a group of receivers is at most its largest over one of them, so the model's leads still
    /// serve. Those of any member serve for the rest lane, which pays no more than that member.
    #[inline(always)]
    fn merge_rows<S: Simd, W: Word>(&self, rows: &Rows<W>, labels: usize) -> Rows<W> {
        let largest = rows.largest;
        let (n, all) = (self.vectors(), labels.div_ceil(LANES));
        let (mut rest, mut member) = (vec![[W::MAX; LANES]; all], 0);
        for label in (0..labels).filter(|&label| self.own_lane(label as Label).is_none()) {
            for (least, row) in rest.iter_mut().zip(rows.row(label)) {
                *least = W::In::<S>::load(least).min(Vector::load(row)).lanes();
            }
            member = label;
        }
        let singles = self.singles.iter().map(|&label| usize::from(label));
        let translation = Translation::from_labels(labels, self);

        let mut penalties = vec![[W::ZERO; LANES]; n * LANES * n];
        let own_rows = singles.clone().map(|label| rows.row(label)).chain([&rest[..]]);
        translation.apply_all::<S>(own_rows.enumerate().map(|(lane, row)| (row, W::ZERO, lane)), &mut penalties);

        let mut leads = vec![[W::ZERO; LANES]; n * LANES * n];
        let own_leads = singles.clone().chain([member]).map(|label| &rows.leads[label * all..][..all]);
        translation.apply_all::<S>(own_leads.enumerate().map(|(lane, row)| (row, W::ZERO, lane)), &mut leads);
        leads.chunks_exact_mut(n).for_each(|row| row[n - 1][LANES - 1] = W::ZERO);

        let mut diagonal = vec![[largest; LANES]; n];
        for (word, label) in diagonal.as_flattened_mut().iter_mut().zip(singles) {
            *word = rows.diagonal.as_flattened()[label];
        }
        Rows { penalties, leads, diagonal, rest, dense_rows: None, largest }
    }
}

/// Vectors to translate, the padding that they get, and the place of the result among others of its size.
pub(crate) type Place<'a, W> = (&'a [Lanes<W>], W, usize);

/// As many places as a block's side has, and the number of them that there were.
#[inline(always)]
pub(super) fn batch<'a, W: Word>(places: impl Iterator<Item = Place<'a, W>>) -> ([Place<'a, W>; EDGE], usize) {
    let (mut batch, mut count) = ([(&[][..], W::ZERO, 0); EDGE], 0);
    for (slot, place) in batch.iter_mut().zip(places) {
        *slot = place;
        count += 1;
    }
    (batch, count)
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
        // The old rest overlaps the new one, whatever has left it.
        let old_lanes = old.singles.len() + usize::from(!old.is_whole);
        Self::by(|label| old.lane(label), old.singles.len(), old_lanes, new)
    }

    /// From the lanes of all labels.
    #[inline(always)]
    pub fn from_labels(labels: usize, new: &Palette) -> Self {
        Self::by(usize::from, labels, labels, new)
    }

    #[inline(always)]
    fn by(old_lane: impl Fn(Label) -> usize, old_singles: usize, old_lanes: usize, new: &Palette) -> Self {
        let mut translation = Translation {
            sources: [[0; LANES]; VECTORS_MAX],
            singles: new.singles.len(),
            outside_rest: [[W::ZERO; LANES]; VECTORS_MAX],
            vectors: [old_singles.div_ceil(LANES), new.vectors()],
            is_identity: new.is_whole && old_singles == new.singles.len(),
            is_whole: new.is_whole,
        };
        let (sources, mask) = (translation.sources.as_flattened_mut(), translation.outside_rest.as_flattened_mut());
        for (source, &label) in sources.iter_mut().zip(&new.singles) {
            *source = old_lane(label) as u8;
            mask[usize::from(*source)] = W::MAX;
        }
        if old_lanes > old_singles {
            mask[old_singles] = W::ZERO;
        } else {
            // Lanes beyond the last label overlap nothing.
            mask[old_singles..translation.vectors[0] * LANES].fill(W::MAX);
        }
        // The rest lane is gathered with the others, from wherever that is cheap, and then overwritten.
        sources[new.vectors() * LANES - 1] = sources[new.singles.len() - 1];
        translation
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

    /// The same for many.
    #[inline(always)]
    pub fn apply_all<'a, S: Simd>(&self, mut places: impl Iterator<Item = Place<'a, W>>, new: &mut [Lanes<W>]) {
        loop {
            let (batch, count) = batch(&mut places);
            self.apply_batch::<S>(&batch[..count], new);
            if count < batch.len() {
                return;
            }
        }
    }

    /// Most palettes are small, and get a copy of the loops in which their sizes are known.
    #[inline(always)]
    pub fn apply_batch<S: Simd>(&self, places: &[Place<'_, W>], new: &mut [Lanes<W>]) {
        S::apart(
            #[inline(always)]
            || match self.vectors {
                _ if places.is_empty() => {}
                [1, 1] => self.apply_sized::<S>(places, new, [1, 1]),
                [1, n] => self.apply_sized::<S>(places, new, [1, n]),
                [2, n] => self.apply_sized::<S>(places, new, [2, n]),
                [3, n] => self.apply_sized::<S>(places, new, [3, n]),
                [4, n] => self.apply_sized::<S>(places, new, [4, n]),
                vectors => self.apply_sized::<S>(places, new, vectors),
            },
        )
    }

    /// From `m` vectors to `n`.
    #[inline(always)]
    fn apply_sized<S: Simd>(&self, places: &[Place<'_, W>], new: &mut [Lanes<W>], [m, n]: [usize; 2]) {
        if self.is_whole || S::PLAIN {
            for &(old, padding, place) in places {
                self.apply::<S>(old, padding, &mut new[place * n..][..n]);
            }
            return;
        }
        for (i, sources) in self.sources[..n].iter().enumerate() {
            let gather = W::In::<S>::gatherer(*sources, m);
            for &(old, _, place) in places {
                let singles = gather(&old[..m]);
                let lanes = if i + 1 == n { singles.with_last(self.rest::<S>(&old[..m])) } else { singles };
                new[place * n + i] = lanes.lanes();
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
