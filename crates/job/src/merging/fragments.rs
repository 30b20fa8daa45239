//! A tile's labels as a graph of *fragments*, which are the parts of patches that lie in it, and what it costs to relabel
//! them. Each run of pixels along a neighbour's side of a seam is a *ghost*, and is numbered after the fragments.

use std::collections::BTreeMap;
use std::ops::Range;

use seamline_model::{Grid, LABELS_MAX, Label, Planes, Rect, Side};
use serde::{Deserialize, Serialize};

/// What a label costs that the model rules out. No sum of other costs comes near it.
pub(super) const RULED_OUT: i128 = 1 << 104;

/// The [price](Prices) of such a label.
pub(super) const NO_PRICE: u128 = u128::MAX;

/// A fragment is priced for the labels that lie within so many small fragments of it.
const PRICED_REACH: usize = 3;

/// Disjoint sets, each of which is named by its least member.
pub(super) struct Sets(Vec<u32>);

impl Sets {
    pub fn new(members: usize) -> Sets {
        Sets((0..members as u32).collect())
    }

    pub fn find(&mut self, mut member: u32) -> u32 {
        while self.0[member as usize] != member {
            self.0[member as usize] = self.0[self.0[member as usize] as usize];
            member = self.0[member as usize];
        }
        member
    }

    pub fn join(&mut self, a: u32, b: u32) {
        let (a, b) = (self.find(a), self.find(b));
        self.0[a.max(b) as usize] = a.min(b);
    }

    /// For each member, the number of its set. The sets are numbered from 0, in the order of their least members.
    pub fn numbered(mut self) -> Vec<u32> {
        let (mut numbers, mut next) = (Vec::with_capacity(self.0.len()), 0..);
        for member in 0..self.0.len() as u32 {
            let known = numbers.get(self.find(member) as usize).copied();
            numbers.extend(known.or_else(|| next.next()));
        }
        numbers
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Fragment {
    pub label: Label,
    pub pixels: u32,
    /// The place of its first pixel in the tile.
    pub first: u32,
    /// Whether it keeps its label for good: it is a hole, or its patch is large enough, pinned, or has no neighbour.
    pub is_settled: bool,
}

/// The edges from one fragment or ghost to another, or to itself.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Contact {
    pub ends: [u32; 2],
    strength: u64,
    /// Those of them that rounding may have taken something off.
    edges: u32,
}

/// What a fragment's pixels cost with some labels, in the order of those.
pub(super) type Prices = Vec<(Label, u128)>;

/// Which fragment each pixel of a tile belongs to.
pub(super) struct Partition {
    pub rect: Rect,
    pub of_pixel: Vec<u32>,
}

/// The ghost beyond each pixel of one side, unless that is a hole.
pub(super) type Beyond = (Side, Vec<Option<u32>>);

/// The runs of equal values in each row, as their row and their columns.
fn runs<T: PartialEq>(values: &[T], width: usize) -> impl Iterator<Item = (usize, Range<usize>)> {
    values.chunks(width).enumerate().flat_map(|(y, row)| {
        row.chunk_by(T::eq).scan(0, move |x, run| Some((y, std::mem::replace(x, *x + run.len())..*x)))
    })
}

/// The rows and columns, within a tile, of the pixels along one of its sides.
pub(super) fn along(Rect { height, width, .. }: Rect, side: Side) -> impl Iterator<Item = (usize, usize)> {
    (0..if side.is_upright() { height } else { width }).map(move |i| match side {
        Side::Left => (i, 0),
        Side::Top => (0, i),
        Side::Right => (i, width - 1),
        Side::Bottom => (height - 1, i),
    })
}

/// The strength of the edge on one side of a pixel, in the planes of a tile that is so wide.
pub(super) fn strength_towards(side: Side, (y, x): (usize, usize), width: usize, planes: &Planes) -> u32 {
    let step = usize::from(side.is_first());
    match side.is_upright() {
        true => planes.across[y * (width + 1) + x + step],
        false => planes.along[(y + step) * width + x],
    }
}

impl Partition {
    pub fn of(labels: &[Label], rect: Rect) -> Partition {
        let (width, mut of_pixel) = (rect.width, Vec::with_capacity(labels.len()));
        for ((_, columns), run) in runs(labels, width).zip(0u32..) {
            of_pixel.extend(columns.map(|_| run));
        }
        let mut sets = Sets::new(of_pixel[labels.len() - 1] as usize + 1);
        for pixel in width..labels.len() {
            let is_new =
                pixel % width == 0 || labels[pixel - 1] != labels[pixel] || labels[pixel - width - 1] != labels[pixel];
            if is_new && labels[pixel] == labels[pixel - width] {
                sets.join(of_pixel[pixel], of_pixel[pixel - width]);
            }
        }
        let numbers = sets.numbered();
        of_pixel.iter_mut().for_each(|run| *run = numbers[*run as usize]);
        Partition { rect, of_pixel }
    }

    /// Its fragments, none of which is settled yet.
    pub fn fragments(&self, labels: &[Label]) -> Vec<Fragment> {
        let mut fragments = Vec::new();
        for (y, columns) in runs(labels, self.rect.width) {
            let first = y * self.rect.width + columns.start;
            if self.of_pixel[first] as usize == fragments.len() {
                fragments.push(Fragment { label: labels[first], pixels: 0, first: first as u32, is_settled: false });
            }
            fragments[self.of_pixel[first] as usize].pixels += columns.len() as u32;
        }
        fragments
    }

    /// The fragment and the length of each run along a side.
    pub fn rim(&self, side: Side) -> Vec<(u32, u32)> {
        let all: Vec<_> = along(self.rect, side).map(|(y, x)| self.of_pixel[y * self.rect.width + x]).collect();
        all.chunk_by(u32::eq).map(|run| (run[0], run.len() as u32)).collect()
    }

    /// What the edges across a side cost, between these labels of the tile and those `beyond`.
    pub fn seam_cost(
        &self,
        side: Side,
        [labels, beyond]: [&[Label]; 2],
        hole: Option<Label>,
        grid: &dyn Grid,
        planes: &Planes,
    ) -> i128 {
        let (edge_cost, width) = (edge_costs(grid, hole), self.rect.width);
        let cost = |((y, x), &other): ((usize, usize), &Label)| {
            edge_cost(side, strength_towards(side, (y, x), width, planes), [labels[y * width + x], other])
        };
        along(self.rect, side).zip(beyond).map(cost).sum()
    }

    /// Those of the fragments that are not settled. Without planes they have no strength.
    pub fn contacts(
        &self,
        fragments: &[Fragment],
        hole: Option<Label>,
        beyond: &[Beyond],
        grid: &dyn Grid,
        planes: Option<&Planes>,
    ) -> Vec<Contact> {
        let (width, mut contacts) = (self.rect.width, BTreeMap::new());
        let (has_table, in_zeros) = (grid.penalty().is_some(), grid.remainders().in_zeros);
        let mut add = |ends: [u32; 2], strength: u32| {
            let own = || ends.iter().filter_map(|&end| fragments.get(end as usize));
            if (has_table || ends[0] != ends[1])
                && own().any(|it| !it.is_settled)
                && own().all(|it| Some(it.label) != hole)
            {
                let contact = contacts.entry(ends).or_insert(Contact { ends, strength: 0, edges: 0 });
                contact.strength += u64::from(strength);
                contact.edges += u32::from(strength > 0 || in_zeros);
            }
        };
        for (y, row) in self.of_pixel.chunks(width).enumerate() {
            (1..width).for_each(|x| add([row[x - 1], row[x]], planes.map_or(0, |it| it.across[y * (width + 1) + x])));
        }
        for pixel in width..self.of_pixel.len() {
            add([self.of_pixel[pixel - width], self.of_pixel[pixel]], planes.map_or(0, |it| it.along[pixel]));
        }
        for (side, ghosts) in beyond {
            for ((y, x), &ghost) in along(self.rect, *side).zip(ghosts) {
                let (Some(ghost), own) = (ghost, self.of_pixel[y * width + x]) else { continue };
                let strength = planes.map_or(0, |planes| strength_towards(*side, (y, x), width, planes));
                add(if side.is_first() { [own, ghost] } else { [ghost, own] }, strength);
            }
        }
        contacts.into_values().collect()
    }

    /// Those of each fragment that is not settled, for the labels that it is likely to be offered: the ones near it, and
    /// near a seam the `foreign` ones. That only saves reading the model again. All get the `wanted` ones.
    /// See [`Scores::cost_of_run`](seamline_model::planes::Scores::cost_of_run) for `masked`.
    pub fn prices(
        &self,
        fragments: &[Fragment],
        contacts: &[Contact],
        [foreign, wanted]: [&[Label]; 2],
        planes: &Planes,
        masked: f64,
    ) -> Vec<Prices> {
        type Labels = [u64; LABELS_MAX / 64];
        let union = |a: Labels, b: Labels| -> Labels { std::array::from_fn(|word| a[word] | b[word]) };
        let only = |label: Label| -> Labels {
            std::array::from_fn(|word| u64::from(usize::from(label / 64) == word) << (label % 64))
        };
        let [foreign, wanted] = [foreign, wanted].map(|labels| labels.iter().copied().map(only).fold([0; _], union));
        let mut near: Vec<_> = fragments.iter().map(|fragment| union(wanted, only(fragment.label))).collect();
        for _ in 0..PRICED_REACH {
            let before = near.clone();
            for [own, other] in contacts.iter().flat_map(|&Contact { ends: [a, b], .. }| [[a, b], [b, a]]) {
                if fragments.get(own as usize).is_some_and(|own| !own.is_settled) {
                    near[own as usize] = union(near[own as usize], *before.get(other as usize).unwrap_or(&foreign));
                }
            }
        }
        let listed = |(near, fragment): (Labels, &Fragment)| -> Prices {
            let all = (0..=Label::MAX).take(if fragment.is_settled { 0 } else { planes.scores.labels });
            all.filter(|&label| near[usize::from(label / 64)] >> (label % 64) & 1 == 1)
                .map(|label| (label, 0))
                .collect()
        };
        let mut prices: Vec<Prices> = near.into_iter().zip(fragments).map(listed).collect();
        for (y, columns) in runs(&self.of_pixel, self.rect.width) {
            for (label, price) in &mut prices[self.of_pixel[y * self.rect.width + columns.start] as usize] {
                let cost = planes.scores.cost_of_run(y, columns.clone(), *label, masked);
                *price = price.saturating_add(cost.unwrap_or(NO_PRICE));
            }
        }
        prices
    }
}

/// What one pixel costs with a label that it has or had.
pub(super) fn pixel_cost(planes: &Planes, (y, x): (usize, usize), label: Label) -> i128 {
    planes.scores.cost_of_run(y, x..x + 1, label, f64::INFINITY).map_or(RULED_OUT, |cost| cost as i128)
}

/// The most that the edge on one side of a pixel costs, as a function of its strength, that pixel's label and the other's.
pub(super) fn edge_costs(grid: &dyn Grid, hole: Option<Label>) -> impl Fn(Side, u32, [Label; 2]) -> i128 {
    let (cost_of, in_zeros) = (contact_costs(grid), grid.remainders().in_zeros);
    move |side, strength, [own, other]| {
        let edge = Contact { ends: [0; 2], strength: strength.into(), edges: u32::from(strength > 0 || in_zeros) };
        let ends = if side.is_first() { [own, other] } else { [other, own] };
        if ends.map(Some).contains(&hole) { 0 } else { cost_of(&edge, ends) }
    }
}

/// The most that a contact of this grid costs, in units, as a function of the labels at its ends.
pub(super) fn contact_costs(grid: &dyn Grid) -> impl Fn(&Contact, [Label; 2]) -> i128 {
    let (table, labels, remainder) = (grid.penalty(), grid.shape().labels, grid.remainders().of_edges(grid));
    move |contact, [first, second]| {
        let pair = usize::from(first) * labels + usize::from(second);
        let penalty = table.map_or(u32::from(first != second), |table| table[pair]);
        // An edge's remainder is linear in its strength.
        let [at_one, at_two] = [1, 2].map(|strength| i128::from(remainder(strength, first, second)));
        i128::from(contact.strength) * (i128::from(penalty) + at_two - at_one)
            + i128::from(contact.edges) * (2 * at_one - at_two)
    }
}
