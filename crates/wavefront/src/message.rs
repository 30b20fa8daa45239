//! The message that an edge sends, from the costs `a` of one of its pixels. With `w` its weight, that is
//!
//! ```text
//! under Potts      min(a(x),  least + w)
//! in a class tree  min(a(x),  least in x's group + w,  a(rest) + w,  least + 2 w)
//! under a table    min(a(x),  least over groups g of (least in g + w penalty(x's group, g)))
//! ```
//!
//! less the least of `a`. In a plain tree the rest counts as kin of every label, so its group's least is the least of all.
//!
//! A pass makes two messages at a time, that along the row and that along the column. Its *front* notes the costs of all
//! planes of a diagonal, and turns each into its message only as the next diagonal takes it up.

use seamline_model::simd::Simd;

use crate::cell::Palette;
use crate::lanes::{Narrow, Vector, Words, load};
use crate::table::{Ban, FORBIDDEN, Factor};

/// All that a pass holds of one plane, in one place, so that its loop needs few pointers.
#[derive(Clone, Copy, Default)]
pub(crate) struct Note<T, R> {
    /// For the row and for the column. Before a cell's first diagonal, the messages that come in.
    pub costs: [T; 2],
    /// What crosses the cell's top and bottom.
    pub rims: R,
}

pub(crate) struct Notes<T, R> {
    pub planes: Vec<Note<T, R>>,
    /// For each group, the most that its labels are sent: in a tree, its least cost and a weight more.
    kin: Vec<[T; 2]>,
    /// Under a table, each group's least cost.
    leasts: Vec<[T; 2]>,
}

impl<T: Copy + Default, R: Copy + Default> Notes<T, R> {
    pub fn new(labels: usize) -> Self {
        let pairs = vec![Default::default(); labels];
        Notes { planes: vec![Note::default(); labels], kin: pairs.clone(), leasts: pairs }
    }
}

/// Where a pass stands in a cell.
pub(crate) struct Front<'a, V: Vector, R, const IS_TREE: bool> {
    notes: &'a mut [Note<V::Stored, R>],
    kin: &'a mut [[V::Stored; 2]],
    group_ends: &'a [u16],
    leasts: &'a mut [[V::Stored; 2]],
    factors: &'a [Factor],
    ban: Ban,
    has_rest: bool,
    /// What is taken off the messages of the last diagonal.
    pub least: [V; 2],
    /// No message is higher, before that.
    ceilings: [V; 2],
}

impl<'a, V: Vector, R, const IS_TREE: bool> Front<'a, V, R, IS_TREE> {
    /// One that passes on unchanged the messages that are in the `notes`.
    #[inline(always)]
    pub fn new(notes: &'a mut Notes<V::Stored, R>, palette: &'a Palette) -> Self {
        let (highest, zero) = (V::extreme(i16::MAX), V::extreme(0).minus(V::extreme(0)));
        let group_ends = if IS_TREE { &palette.group_ends[..] } else { &[] };
        let kin = &mut notes.kin[..group_ends.len()];
        kin.fill([highest.stored(); 2]);
        let (leasts, factors, ban) = (&mut notes.leasts[..group_ends.len()], &palette.factors[..], palette.ban);
        let (notes, has_rest) = (&mut notes.planes[..palette.len()], palette.has_rest());
        Front { notes, kin, group_ends, leasts, factors, ban, has_rest, least: [zero; 2], ceilings: [highest; 2] }
    }

    /// Crosses a diagonal. `step` is given each plane with its messages, and returns the costs that go on over edges with
    /// these `weights`.
    #[inline(always)]
    pub fn advance(&mut self, weights: [V; 2], mut step: impl FnMut(usize, &mut R, [V; 2]) -> [V; 2]) {
        let (notes, taken) = (&mut *self.notes, self.least);
        if !IS_TREE {
            self.least = cross(notes, 0, taken, self.ceilings, &mut step);
            self.ceilings = plus(self.least, weights);
            return;
        }
        let (mut start, mut least, mut of_last) = (0, [V::extreme(i16::MAX); 2], taken);
        for (kin, &end) in self.kin.iter_mut().zip(self.group_ends) {
            let ceilings = lesser(self.ceilings, [V::load(&kin[0]), V::load(&kin[1])]);
            let end = notes.len().min(end.into());
            of_last = cross(&mut notes[..end], start, taken, ceilings, &mut step);
            (*kin, least, start) = (stored(plus(of_last, weights)), lesser(least, of_last), end);
        }
        if !self.factors.is_empty() {
            self.least = least;
            return self.apply_table(weights);
        }
        let mut ceilings = plus(least, weights);
        if self.has_rest
            && let Some(kin) = self.kin.last_mut()
        {
            (*kin, ceilings) = (stored(ceilings), lesser(ceilings, of_last));
        }
        (self.least, self.ceilings) = (least, plus(ceilings, weights));
    }

    /// Turns what each group has noted into the most that its labels can be sent.
    #[inline(always)]
    fn apply_table(&mut self, weights: [V; 2]) {
        for (least, kin) in self.leasts.iter_mut().zip(&*self.kin) {
            *least = stored(minus([V::load(&kin[0]), V::load(&kin[1])], weights));
        }
        let banned = [weights[0].banned(self.ban), weights[1].banned(self.ban)];
        for (kin, factors) in self.kin.iter_mut().zip(self.factors.chunks_exact(self.leasts.len())) {
            let mut most = [V::extreme(i16::MAX); 2];
            for (least, &factor) in self.leasts.iter().zip(factors) {
                let charges = if factor.rough == FORBIDDEN { banned } else { part(weights, factor) };
                most = lesser(most, plus_at_most([V::load(&least[0]), V::load(&least[1])], charges));
            }
            *kin = stored(most);
        }
    }

    /// Gives `take` the messages that leave the last diagonal. They also stay in the notes.
    #[inline(always)]
    pub fn finish(self, mut take: impl FnMut(usize, &mut R, [V; 2])) {
        let (notes, taken) = (&mut *self.notes, self.least);
        let mut start = 0;
        for (group, &end) in if IS_TREE { self.group_ends } else { &[u16::MAX] }.iter().enumerate() {
            let (end, mut ceilings) = (notes.len().min(end.into()), self.ceilings);
            if IS_TREE {
                ceilings = lesser(ceilings, [V::load(&self.kin[group][0]), V::load(&self.kin[group][1])]);
            }
            for plane in start..end {
                let Note { costs, rims } = &mut notes[plane];
                let messages = minus(lesser(ceilings, [V::load(&costs[0]), V::load(&costs[1])]), taken);
                take(plane, rims, messages);
                *costs = stored(messages);
            }
            start = end;
        }
    }
}

/// Finds the messages that second pixels get from edges whose first pixels keep some flows. Those are the opposite of the
/// flows, unless a detour through a third plane is cheaper.
pub(crate) struct Detours(Notes<Words, ()>);

impl Detours {
    pub fn new(labels: usize) -> Self {
        Detours(Notes::new(labels))
    }

    /// Where each plane's flows are to be put.
    #[inline(always)]
    pub fn flows(&mut self) -> &mut [Note<Words, ()>] {
        &mut self.0.planes
    }

    /// Turns those into the messages.
    #[inline(always)]
    pub fn mend<S: Simd>(&mut self, palette: &Palette, weights: [Words; 2]) -> &[Note<Words, ()>] {
        S::apart(
            #[inline(always)]
            || {
                let mut front = Front::<Narrow<S>, (), true>::new(&mut self.0, palette);
                let (zeros, weights) = (front.least, [load(&weights[0]), load(&weights[1])]);
                front.advance(
                    weights,
                    #[inline(always)]
                    |_, _, flows| minus(zeros, flows),
                );
                // Nothing is taken off them.
                front.least = zeros;
                front.finish(
                    #[inline(always)]
                    |_, _, _| {},
                );
            },
        );
        &self.0.planes[..palette.len()]
    }
}

/// Steps through the planes from `start` on, and returns the least of their new costs.
#[inline(always)]
fn cross<V: Vector, R>(
    notes: &mut [Note<V::Stored, R>],
    start: usize,
    taken: [V; 2],
    ceilings: [V; 2],
    step: &mut impl FnMut(usize, &mut R, [V; 2]) -> [V; 2],
) -> [V; 2] {
    let mut least = [V::extreme(i16::MAX); 2];
    for plane in start..notes.len() {
        let Note { costs, rims } = &mut notes[plane];
        let messages = minus(lesser(ceilings, [V::load(&costs[0]), V::load(&costs[1])]), taken);
        let new = step(plane, rims, messages);
        (*costs, least) = (stored(new), lesser(least, new));
    }
    least
}

macro_rules! for_row_and_column {
    ($($operation:ident),*) => {$(
        #[inline(always)]
        fn $operation<V: Vector>(one: [V; 2], other: [V; 2]) -> [V; 2] {
            [one[0].$operation(other[0]), one[1].$operation(other[1])]
        }
    )*};
}
for_row_and_column!(plus, plus_at_most, minus, lesser);

#[inline(always)]
fn part<V: Vector>(weights: [V; 2], factor: Factor) -> [V; 2] {
    [weights[0].part(factor), weights[1].part(factor)]
}

#[inline(always)]
pub(crate) fn stored<V: Vector>(pair: [V; 2]) -> [V::Stored; 2] {
    [pair[0].stored(), pair[1].stored()]
}
