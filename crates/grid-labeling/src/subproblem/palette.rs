//! The labels that a block keeps apart, and the one lane in which it lumps the rest.
//!
//! Dropping labels would break the bound. Merging them does not: the *rest* lane costs what its cheapest member costs at
//! each pixel, and an edge charges two lanes the least that it charges any two of their members. Every labeling of the
//! full model then has an image in the merged one that costs no more, so the merged model's bound holds for all labels.

use seamline_model::{LABELS_MAX, Label};

use crate::penalty::{Penalty, Rows, VECTORS_MAX};
use crate::simd::{LANES, Lanes, Simd, Sources, Vector, Word};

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
        let single = |lane: usize| self.singles.get(lane).map(|&label| usize::from(label));
        let translation = Translation::from_labels(labels, self);

        let mut penalties = vec![[W::ZERO; LANES]; n * LANES * n];
        let row = |lane| (single(lane).map_or(&rest[..], |label| rows.row(label)), W::ZERO);
        translation.apply_all::<S>(n * LANES, row, |lane| lane, &mut penalties);

        let mut leads = vec![[W::ZERO; LANES]; n * LANES * n];
        let row = |lane| (&rows.leads[single(lane).unwrap_or(member) * all..][..all], W::ZERO);
        translation.apply_all::<S>(n * LANES, row, |lane| lane, &mut leads);
        leads.chunks_exact_mut(n).for_each(|row| row[n - 1][LANES - 1] = W::ZERO);

        let mut diagonal = vec![[largest; LANES]; n];
        for (word, &label) in diagonal.as_flattened_mut().iter_mut().zip(&self.singles) {
            *word = rows.diagonal.as_flattened()[usize::from(label)];
        }
        Rows { penalties, leads, diagonal, rest, dense_rows: None, largest }
    }
}

/// Evenly spaced messages among others of their size, such as those on one side of a block.
#[derive(Clone, Copy)]
pub(crate) struct Run {
    pub first: usize,
    pub step: usize,
    pub count: usize,
}

impl Run {
    /// So many that lie side by side, from the first on.
    #[inline(always)]
    pub fn packed(count: usize) -> Run {
        Run { first: 0, step: 1, count }
    }

    #[inline(always)]
    pub fn at(self, i: usize) -> usize {
        self.first + i * self.step
    }

    #[inline(always)]
    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..self.count).map(move |i| self.at(i))
    }
}

/// The messages that are translated together, as many as AVX2 has registers to spare for.
pub(super) const TOGETHER: usize = 8;

/// Carries vectors from one palette's lanes to another's: each new lane gets the least of those that it overlaps.
///
/// One is made for every side of a block in every pass. It has room for `VECTORS`, so that most can be small.
pub(crate) struct Translation<W, const VECTORS: usize = VECTORS_MAX> {
    /// For each single label of the new palette, its old lane.
    sources: [Lanes<u8>; VECTORS],
    singles: usize,
    /// All ones in the old lanes that do not overlap the new rest lane.
    outside_rest: [Lanes<W>; VECTORS],
    /// Of the old palette and the new.
    vectors: [usize; 2],
    is_identity: bool,
    is_whole: bool,
}

impl<W: Word> Translation<W> {
    /// From the lanes of all labels.
    #[inline(always)]
    pub fn from_labels(labels: usize, new: &Palette) -> Self {
        Self::by(usize::from, labels, labels, new)
    }
}

impl<W: Word, const VECTORS: usize> Translation<W, VECTORS> {
    /// Neither palette may have more vectors than there is room for.
    #[inline(always)]
    pub fn between(old: &Palette, new: &Palette) -> Self {
        // The old rest overlaps the new one, whatever has left it.
        let old_lanes = old.singles.len() + usize::from(!old.is_whole);
        Self::by(|label| old.lane(label), old.singles.len(), old_lanes, new)
    }

    #[inline(always)]
    fn by(old_lane: impl Fn(Label) -> usize, old_singles: usize, old_lanes: usize, new: &Palette) -> Self {
        let vectors = [old_singles.div_ceil(LANES), new.vectors()];
        let mut sources = [[0; LANES]; VECTORS];
        let mut outside_rest = [[W::ZERO; LANES]; VECTORS];
        let (places, mask) = (sources.as_flattened_mut(), outside_rest.as_flattened_mut());
        for (place, &label) in places.iter_mut().zip(&new.singles) {
            *place = old_lane(label) as u8;
            mask[usize::from(*place)] = W::MAX;
        }
        if old_lanes > old_singles {
            mask[old_singles] = W::ZERO;
        } else {
            // Lanes beyond the last label overlap nothing.
            mask[old_singles..vectors[0] * LANES].fill(W::MAX);
        }
        // The rest lane is gathered with the others, from wherever that is cheap, and then overwritten.
        places[new.vectors() * LANES - 1] = places[new.singles.len() - 1];
        let is_identity = new.is_whole && old_singles == new.singles.len();
        Translation { sources, singles: new.singles.len(), outside_rest, vectors, is_identity, is_whole: new.is_whole }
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

    /// The same for `count` messages. `old` gives each one's vectors and padding, and `place` its place among the `new`.
    #[inline(always)]
    pub fn apply_all<'a, S: Simd>(
        &self,
        count: usize,
        old: impl Fn(usize) -> (&'a [Lanes<W>], W),
        place: impl Fn(usize) -> usize,
        new: &mut [Lanes<W>],
    ) {
        self.apply_sized::<S>(count, old, place, new, self.vectors);
    }

    /// The same from `m` vectors to `n`, for a caller that knows either as a constant.
    #[inline(always)]
    pub fn apply_sized<'a, S: Simd>(
        &self,
        count: usize,
        old: impl Fn(usize) -> (&'a [Lanes<W>], W),
        place: impl Fn(usize) -> usize,
        new: &mut [Lanes<W>],
        [m, n]: [usize; 2],
    ) {
        let together = if self.is_whole || S::PLAIN { 0 } else { count / TOGETHER };
        let mut sources = [Sources::default(); VECTORS];
        for (sources, &places) in sources[..n].iter_mut().zip(&self.sources) {
            *sources = Sources::new(places, m);
        }
        for first in (0..together).map(|group| group * TOGETHER) {
            let mut lists = [&[][..]; TOGETHER];
            let mut starts = [0; TOGETHER];
            for k in 0..TOGETHER {
                lists[k] = &old(first + k).0[..m];
                starts[k] = place(first + k) * n;
            }
            for (vector, sources) in sources[..n].iter().enumerate() {
                for (start, singles) in starts.into_iter().zip(W::In::<S>::gather(sources, lists)) {
                    new[start + vector] = singles.lanes();
                }
            }
            let mut rests = [W::In::<S>::splat(W::MAX); TOGETHER];
            for (vector, mask) in self.outside_rest[..m].iter().enumerate() {
                for k in 0..TOGETHER {
                    rests[k] = rests[k].min(W::In::<S>::load(&lists[k][vector]).or(Vector::load(mask)));
                }
            }
            for (start, rest) in starts.into_iter().zip(rests) {
                new[start + n - 1][LANES - 1] = rest.least();
            }
        }
        for i in together * TOGETHER..count {
            let (old, padding) = old(i);
            self.apply::<S>(old, padding, &mut new[place(i) * n..][..n]);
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
