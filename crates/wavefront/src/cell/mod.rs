//! 256 pixels that share a palette, with the flows on the edges to their left and above.

mod rim;

use seamline_model::simd::Simd;
use seamline_model::{LABELS_MAX, Label, Side};

use crate::grades::Grade;
use crate::lanes::{DEPTH, Diagonals, LANES, Sum, Words, load};
use crate::model::{Code, GROUP, Model};
pub use rim::Seam;
pub(crate) use rim::{Rim, Stub};

/// A list that is usually too short to be worth an allocation.
pub(crate) type Few<T> = smallvec::SmallVec<[T; 16]>;

/// `[plane][diagonal]`: what crosses a cell's top or bottom.
type RowFlows = smallvec::SmallVec<[[i16; DEPTH]; 3]>;

/// One diagonal of one plane.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(crate) struct Slot {
    /// With the seams' multipliers.
    pub cost: Words,
    /// On the edges to the left and above: between sweeps the flows, and after a forward pass what came in by them.
    pub messages: [Words; 2],
    /// The part of the cost which the pixel's row has. Its column has the remainder.
    pub share: Words,
    /// The share's last move.
    pub speed: Words,
}

/// The code of the rest's plane, which no label has.
const REST: Code = 1 << 8;

#[derive(Clone)]
pub(crate) struct Palette {
    /// In the order of their planes, with kin side by side. That of the rest follows, unless all labels are named.
    pub named: Few<Label>,
    /// For each plane.
    pub codes: Few<Code>,
    /// The plane after each group's last. The rest is a group of its own.
    pub group_ends: Few<u16>,
    /// For each group, if the model has any.
    pub grades: Vec<Grade>,
    planes: usize,
    plane_of: [u8; LABELS_MAX],
    /// Whether it names labels of several groups, or has grades.
    pub is_tree: bool,
}

impl Palette {
    pub const EMPTY: Palette = Palette {
        named: Few::new_const(),
        codes: Few::new_const(),
        group_ends: Few::new_const(),
        grades: Vec::new(),
        planes: 0,
        plane_of: [0; LABELS_MAX],
        is_tree: false,
    };

    pub fn new(mut named: Few<Label>, model: &Model) -> Palette {
        named.sort_unstable_by_key(|&label| model.code(label));
        let mut plane_of = [named.len() as u8; LABELS_MAX];
        named.iter().zip(0..=u8::MAX).for_each(|(&label, plane)| plane_of[usize::from(label)] = plane);
        let mut codes: Few<Code> = named.iter().map(|&label| model.code(label)).collect();
        let is_end = |&end: &usize| codes.get(end).is_none_or(|next| (next ^ codes[end - 1]) & GROUP != 0);
        let mut group_ends: Few<u16> = (1..=codes.len()).filter(is_end).map(|end| end as u16).collect();
        let is_tree = group_ends.len() > 1 || model.grades.is_some();
        if named.len() < model.labels {
            codes.push(REST);
            group_ends.push(codes.len() as u16);
        }
        let grades = model.grades.as_ref().map_or(Vec::new(), |all| {
            let grade = |&end: &u16| named.get(usize::from(end) - 1).map_or(all.of_rest, |&label| all.of(label));
            group_ends.iter().map(grade).collect()
        });
        Palette { named, planes: codes.len(), codes, group_ends, grades, plane_of, is_tree }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.planes
    }

    #[inline(always)]
    pub fn has_rest(&self) -> bool {
        self.named.len() < self.planes
    }

    /// The plane that a label is in, alone or with the rest.
    #[inline(always)]
    pub fn plane(&self, label: Label) -> usize {
        self.plane_of[usize::from(label)].into()
    }

    #[inline(always)]
    pub fn names(&self, label: Label) -> bool {
        self.plane(label) < self.named.len()
    }

    /// The planes of `other` that each of its own takes a message from: one for each named label, and then all those
    /// that overlap its rest, which takes the least of them.
    pub fn sources_in(&self, other: &Palette, labels: usize, sources: &mut Few<u8>) {
        sources.clear();
        sources.extend(self.named.iter().map(|&label| other.plane(label) as u8));
        sources.extend(other.named.iter().filter(|&&label| !self.names(label)).map(|&label| other.plane(label) as u8));
        if sources.len() < labels {
            sources.push(other.named.len() as u8);
        }
    }
}

/// A word for each label, as a palette has them.
#[derive(Clone, Copy)]
pub struct Message<'a> {
    pub(crate) named: &'a [Label],
    /// One for each of those, and then that of all others.
    pub(crate) words: &'a [i32],
}

impl Message<'_> {
    /// Writes the word of each label into `all`.
    pub fn expand<T: Copy>(self, all: &mut [T], convert: impl Fn(i32) -> T) {
        if let Some(&rest) = self.words.get(self.named.len()) {
            all.fill(convert(rest));
        }
        self.named.iter().zip(self.words).for_each(|(&label, &word)| all[usize::from(label)] = convert(word));
    }
}

/// The rough weights of a cell's edges. Those that leave the tile have none.
#[derive(Clone, Copy, Default)]
pub(crate) struct Weights {
    /// To the left of each diagonal, and to the right of the last.
    pub across: [Words; DEPTH + 1],
    pub above: Diagonals,
    pub below: Diagonals,
}

/// What the last look at a cell found, in rough units.
#[derive(Clone, Copy, Default)]
pub(crate) struct Measures {
    /// Of its pixels, and of the edges to their left and above.
    pub energy: i32,
    /// Its term of the bound.
    pub bound: i32,
    /// The flows to the cells on its left and above, at the labels there.
    pub outflows: [i32; 2],
    /// By how much the rest would have been preferred to its labels.
    pub regret: i32,
    /// The greatest cost of its labels.
    pub dearest: i16,
}

pub(crate) struct Cell {
    pub palette: Palette,
    /// `[diagonal][plane]`.
    pub slots: Vec<Slot>,
    pub weights: Weights,
    /// The mean of those that are above 0.
    pub usual_weight: i32,
    /// Each pixel's [`Code`].
    pub labels: Diagonals,
    /// By [`Side`]: the cell there once both have palettes, and the [sources](Palette::sources_in) of what comes from it.
    pub beside: [Option<usize>; 4],
    pub sources: [Few<u8>; 4],
    /// For each plane: the flows from its first row to the cell above, and what its last row last sent downwards.
    pub upwards: RowFlows,
    pub downwards: RowFlows,
    pub rim: Rim,
    pub measures: Measures,
    /// Whether sweeps visit it. The flows to one that sleeps stay as they are.
    pub is_awake: bool,
    /// Whether its measures are out of date.
    pub is_stale: bool,
    /// Whether some of its costs are rounded up. No proof may start from those.
    pub is_dithered: bool,
    /// Of its eight patches, those in which two labels nearly tie.
    pub tied_patches: u8,
    /// How often it has been swept, and widened.
    pub sweeps: u32,
    pub widenings: u8,
}

impl Cell {
    pub const EMPTY: Cell = Cell {
        palette: Palette::EMPTY,
        slots: Vec::new(),
        weights: Weights { across: [Words::ZERO; _], above: [Words::ZERO; _], below: [Words::ZERO; _] },
        usual_weight: 0,
        labels: [Words::ZERO; _],
        beside: [None; 4],
        sources: [const { Few::new_const() }; 4],
        upwards: RowFlows::new_const(),
        downwards: RowFlows::new_const(),
        rim: Rim { stubs: Vec::new(), multipliers: Vec::new(), biases: Vec::new(), sent: Vec::new() },
        measures: Measures { energy: 0, bound: 0, outflows: [0; 2], regret: 0, dearest: 0 },
        is_awake: false,
        is_stale: true,
        is_dithered: false,
        tied_patches: 0,
        sweeps: 0,
        widenings: 0,
    };

    /// Whether its rest costs less than this `part` of a weight on average.
    #[inline(always)]
    pub fn has_rest_within<S: Simd>(&self, part: i32) -> bool {
        if self.tied_patches == 0 || !self.palette.has_rest() {
            return false;
        }
        let mut costs = Sum::<S>::new();
        for diagonal in 0..DEPTH {
            costs.add(load(&self.slot(diagonal, self.palette.len() - 1).cost));
        }
        part * costs.total() < (LANES * DEPTH) as i32 * self.usual_weight
    }

    /// Whether it is part of a flat area.
    pub fn is_flat(&self) -> bool {
        self.tied_patches >= 7
    }

    #[inline(always)]
    pub fn beside(&self, side: Side) -> Option<usize> {
        self.beside[side as usize]
    }

    #[inline(always)]
    pub fn slot(&self, diagonal: usize, plane: usize) -> &Slot {
        &self.slots[diagonal * self.palette.len() + plane]
    }

    /// Gives the `place` in each plane of `into` the least of the items that come to it from one side.
    #[inline(always)]
    pub fn receive<P, T>(
        &self,
        side: Side,
        into: &mut [P],
        place: impl Fn(&mut P) -> &mut T,
        item: impl Fn(usize) -> T,
        least: impl Fn(&T, T) -> T,
    ) {
        let (into, (own, merged)) =
            (&mut into[..self.palette.len()], self.sources[side as usize].split_at(self.palette.len()));
        for (plane, &source) in into.iter_mut().zip(own) {
            *place(plane) = item(source.into());
        }
        let Some(rest) = into.last_mut().map(place) else { return };
        for &source in merged {
            *rest = least(rest, item(source.into()));
        }
    }
}

/// The lesser of each pair.
#[inline(always)]
pub(crate) fn least_of<T: Copy + Ord>(one: &[T; DEPTH], mut other: [T; DEPTH]) -> [T; DEPTH] {
    for i in 0..DEPTH {
        other[i] = other[i].min(one[i]);
    }
    other
}
