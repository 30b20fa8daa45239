//! The message that an edge sends, from the costs `a` of one of its pixels. With `w` its weight, that is
//!
//! ```text
//! under Potts      min(a(x),  least + w)
//! in a class tree  min(a(x),  least in x's group + w,  a(rest) + w,  least + 2 w)
//! with grades      min(a(x),  least in x's group + w kin(x),  least over y of (a(y) + w stem(y)) + w stem(x))
//! ```
//!
//! less the least of `a`. In a plain tree the rest counts as kin of every label, so its group's least is the least of all.
//!
//! A pass makes two messages at a time, that along the row and that along the column. Its *front* notes the costs of all
//! planes of a diagonal, and turns each into its message only as the next diagonal takes it up.

use crate::cell::Palette;
use crate::grades::{Factor, Grade};
use crate::lanes::Vector;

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
    /// For each group: its least cost, and a weight more.
    kin: Vec<[T; 2]>,
}

impl<T: Copy + Default, R: Copy + Default> Notes<T, R> {
    pub fn new(labels: usize) -> Self {
        Notes { planes: vec![Note::default(); labels], kin: vec![Default::default(); labels] }
    }
}

/// Where a pass stands in a cell.
pub(crate) struct Front<'a, V: Vector, R, const IS_TREE: bool> {
    notes: &'a mut [Note<V::Stored, R>],
    kin: &'a mut [[V::Stored; 2]],
    group_ends: &'a [u16],
    grades: &'a [Grade],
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
        let (notes, has_rest) = (&mut notes.planes[..palette.len()], palette.has_rest());
        Front { notes, kin, group_ends, grades: &palette.grades, has_rest, least: [zero; 2], ceilings: [highest; 2] }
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
        if !self.grades.is_empty() {
            self.least = least;
            return self.grade(weights);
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
    fn grade(&mut self, weights: [V; 2]) {
        let mut root = [V::extreme(i16::MAX); 2];
        for (kin, grade) in self.kin.iter_mut().zip(self.grades) {
            let least = minus([V::load(&kin[0]), V::load(&kin[1])], weights);
            root = lesser(root, plus(least, part(weights, grade.stem)));
            *kin = stored(plus(least, part(weights, grade.kin)));
        }
        for (kin, grade) in self.kin.iter_mut().zip(self.grades) {
            *kin = stored(lesser([V::load(&kin[0]), V::load(&kin[1])], plus(root, part(weights, grade.stem))));
        }
    }

    /// Gives `take` the messages that leave the last diagonal. They also stay in the notes.
    #[inline(always)]
    pub fn finish(mut self, mut take: impl FnMut(usize, &mut R, [V; 2])) {
        self.advance(
            self.least,
            #[inline(always)]
            |plane, rims, messages| {
                take(plane, rims, messages);
                messages
            },
        );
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
for_row_and_column!(plus, minus, lesser);

#[inline(always)]
fn part<V: Vector>(weights: [V; 2], factor: Factor) -> [V; 2] {
    [weights[0].part(factor), weights[1].part(factor)]
}

#[inline(always)]
pub(crate) fn stored<V: Vector>(pair: [V; 2]) -> [V::Stored; 2] {
    [pair[0].stored(), pair[1].stored()]
}
