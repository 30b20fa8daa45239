//! 256 pixels that share a palette, with the flows on the edges to their left and above.

mod palette;
mod rim;

use std::rc::Rc;

use seamline_model::simd::Simd;
use seamline_model::{Label, Side};

use crate::lanes::{DEPTH, Diagonals, LANES, Narrow, Sum, Words, load};
use crate::source::CellWeights;
use palette::Sources;
pub(crate) use palette::{Palette, Palettes};
pub use rim::Seam;
pub(crate) use rim::{Rim, Stub};

/// A list that is usually too short to be worth an allocation.
pub(crate) type Few<T> = smallvec::SmallVec<[T; 16]>;

/// `[plane][diagonal]`: what crosses a cell's top or bottom. Few cells have more planes than lie in the cell itself.
pub(crate) type RowFlows = smallvec::SmallVec<[[i16; DEPTH]; 11]>;

/// One diagonal of one plane.
#[derive(Clone, Copy, Default, bytemuck::Zeroable)]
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

impl Slot {
    #[inline(always)]
    pub fn flows<S: Simd>(&self) -> [Narrow<S>; 2] {
        [load(&self.messages[0]), load(&self.messages[1])]
    }
}

/// A word for each label, as a palette has them.
#[derive(Clone, Copy)]
pub struct Message<'a> {
    pub(crate) palette: &'a Palette,
    /// One for each plane.
    pub(crate) words: &'a [i32],
}

impl Message<'_> {
    /// Writes the word of each label into `all`.
    pub fn expand<T: Copy>(self, all: &mut [T], convert: impl Fn(i32) -> T) {
        if self.palette.is_split {
            let planes = (0..=Label::MAX).map(|label| self.palette.plane(label));
            return all.iter_mut().zip(planes).for_each(|(word, plane)| *word = convert(self.words[plane]));
        }
        let named = &self.palette.named;
        if let Some(&rest) = self.words.get(named.len()) {
            all.fill(convert(rest));
        }
        named.iter().zip(self.words).for_each(|(&label, &word)| all[usize::from(label)] = convert(word));
    }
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

/// What a sweep reads comes first.
#[repr(C)]
pub(crate) struct Cell {
    pub palette: Rc<Palette>,
    /// `[diagonal][plane]`. A [bare](Cell::is_bare) cell has none, and its weights are 0.
    pub slots: Vec<Slot>,
    pub weights: CellWeights,
    /// Whether sweeps visit it. The flows to one that sleeps stay as they are.
    pub is_awake: bool,
    /// By [`Side`]: the cell there once both have palettes, and unless either is bare the [sources](Palette::sources_in) of
    /// what comes from it.
    pub beside: [Option<u32>; 4],
    pub sources: [Sources; 4],
    /// For each plane: the flows from its first row to the cell above, and what its last row last sent downwards.
    pub upwards: RowFlows,
    pub downwards: RowFlows,
    /// Unless its palette is a metric, the flows to the cell on its left are held here while that sleeps through a sweep.
    pub leftwards: Vec<[Words; 2]>,
    pub rim: Rim,
    pub measures: Measures,
    /// See [`Weights::usual`](crate::source::Weights::usual).
    pub usual_weight: i32,
    /// The sum of the costs in its cheapest rest, if it has one.
    pub rest_costs: Option<i32>,
    /// Whether its measures are out of date.
    pub is_stale: bool,
    /// Whether some of its costs are rounded up. No proof may start from those.
    pub is_dithered: bool,
    /// Of its eight patches, those in which two labels nearly tie.
    pub tied_patches: u8,
    /// How often it has been swept, and widened.
    pub sweeps: u32,
    pub widenings: u8,
    /// Each pixel's [`Code`](crate::model::Code).
    pub labels: Diagonals,
}

impl Cell {
    /// One that has not been screened.
    pub fn new(palette: Rc<Palette>, weights: CellWeights) -> Cell {
        Cell {
            palette,
            slots: Vec::new(),
            weights,
            is_awake: false,
            beside: [None; 4],
            sources: Default::default(),
            upwards: RowFlows::new(),
            downwards: RowFlows::new(),
            leftwards: Vec::new(),
            rim: Rim::default(),
            measures: Measures::default(),
            usual_weight: 0,
            rest_costs: None,
            is_stale: true,
            is_dithered: false,
            tied_patches: 0,
            sweeps: 0,
            widenings: 0,
            labels: [Words::ZERO; DEPTH],
        }
    }

    /// Whether it has no planes. It then names one label that costs nothing, no flow enters or leaves it, and it is never awake.
    #[inline(always)]
    pub fn is_bare(&self) -> bool {
        self.slots.is_empty()
    }

    /// Notes what its rests cost, while its planes are in the cache.
    #[inline(always)]
    pub fn sum_rests<S: Simd>(&mut self) {
        self.rest_costs = None;
        for plane in self.palette.named.len()..self.palette.len() {
            let mut costs = Sum::<S>::new();
            for diagonal in 0..DEPTH {
                costs.add(load(&self.slot(diagonal, plane).cost));
            }
            self.rest_costs = Some(costs.total().min(self.rest_costs.unwrap_or(i32::MAX)));
        }
    }

    /// Whether labels tie in it, and a rest costs less than this `part` of a weight on average.
    pub fn has_rest_within(&self, part: i32) -> bool {
        let is_within = |costs: i32| part * costs < (LANES * DEPTH) as i32 * self.usual_weight;
        self.tied_patches > 0 && self.rest_costs.is_some_and(is_within)
    }

    /// Whether it is part of a flat area.
    pub fn is_flat(&self) -> bool {
        self.tied_patches >= 7
    }

    #[inline(always)]
    pub fn beside(&self, side: Side) -> Option<usize> {
        self.beside[side as usize].map(|index| index as usize)
    }

    /// The cell on one side, if flows can cross between the two.
    #[inline(always)]
    pub fn linked(&self, side: Side) -> Option<usize> {
        self.beside(side).filter(|_| !self.sources[side as usize].is_empty())
    }

    #[inline(always)]
    pub fn neighbours(&self) -> impl Iterator<Item = usize> + use<> {
        self.beside.into_iter().flatten().map(|index| index as usize)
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
        for &[rest, source] in merged.as_chunks().0 {
            let rest = place(&mut into[usize::from(rest)]);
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
