//! A tile in memory, and how its cells get their palettes.

mod flat;
mod flows;
mod keep;
mod labeling;
mod look;
mod opening;
mod proof;
mod rivals;
mod seams;
mod search;
mod sweep;
mod widening;

use std::collections::BTreeMap;
use std::rc::Rc;

use fearless_simd::prelude::*;
use seamline_model::planes::{Costs, Limit};
use seamline_model::simd::Simd;
use seamline_model::{Label, Planes, Side, vectorised};

use self::keep::Kept;
use self::rivals::Rivals;
use self::sweep::Inbox;
use crate::cell::{Cell, Few, Palette, Slot};
use crate::cell::{Seam, Stub};
use crate::lanes::{DEPTH, LANES, Rows, Sum, Vector, Words, load, splat, to_diagonals};
use crate::layout::{GROUP_CELLS, Layout};
use crate::message::stored;
use crate::model::Model;
use crate::screening::{Screen, Wish, reach};
use crate::source::{Blocks, Scale, read_rows, read_weights, strength};

pub use flows::{BlockFlows, Flows};
pub use labeling::Score;
pub use proof::Witness;
pub use search::{Effort, Solved};

/// What a visit starts from. By default, nothing.
#[derive(Clone, Copy, Default)]
pub struct Start<'a> {
    /// The labels that [`Tile::solve`] will be given.
    pub labels: Option<&'a [Label]>,
    /// What the last visit [kept](Tile::keep).
    pub kept: &'a [u8],
}

/// A rectangle of a grid, with the multipliers on its seams held fixed.
pub struct Tile<'a> {
    pub(crate) model: &'a Model,
    pub(crate) planes: Rc<Planes>,
    pub(crate) seams: [Option<Seam<'a>>; 4],
    pub(crate) layout: Layout,
    pub(crate) scale: Scale,
    pub(crate) cells: Vec<Cell>,
    /// Those that have pixels.
    pub(crate) all: Vec<usize>,
    /// The cells' labels, row by row.
    pub(crate) shown: Vec<Label>,
    /// As of the last proof, what each of those costs beyond its rough cost, in the job's units.
    pub(crate) fractions: Vec<u16>,
    pub(crate) rivals: Rivals,
    /// Whether the slots hold flows, and not the messages of a forward pass or none that fit their shares.
    pub(crate) has_flows: bool,
    /// Whether it has had its first sweeps and its first rounding.
    pub(crate) is_opened: bool,
    /// In all its cells.
    pub(crate) planes_in_use: usize,
    /// The sweeps of all cells that no solve has told of yet.
    pub(crate) cell_sweeps: u64,
    pub(crate) inbox: Inbox,
    screen: Screen,
    /// Each [`reach`] so far, in the form that blocks take.
    limits: BTreeMap<u16, Limit>,
}

impl Model {
    /// The most memory that a [`Tile`] of this size takes, without the model's planes, its labelings and their cuts.
    pub fn tile_bytes(&self, height: usize, width: usize) -> usize {
        const LIST_BYTES: usize = 512;
        let (cells, stubs) = (Layout::new(height, width).cells(), 2 * (height + width));
        // A group is screened whole, even if that takes the tile beyond its limit.
        let planes = (cells * self.labels).min(cells * self.planes_max + (GROUP_CELLS + 1) * self.labels);
        let plane = DEPTH * (size_of::<Slot>() + size_of::<Words>()) + 128;
        let stub = 2 * size_of::<Stub>() + self.labels * 5 * size_of::<i32>();
        // Twice the rows of a screen and of a proof's fractions, since their lists grow; the proof's terms; the notes.
        let scratch = (self.labels + 2) * 10 * size_of::<Rows>() + (320 << 10);
        cells * (size_of::<Cell>() + 3 * LIST_BYTES) + planes * plane + stubs * stub + scratch
    }
}

impl<'a> Tile<'a> {
    /// The edges that cross a side without a seam are left out. `None` if too many labels are in play.
    pub fn open(model: &'a Model, planes: Planes, seams: [Option<Seam<'a>>; 4], start: Start<'_>) -> Option<Self> {
        let extent = planes.scores.extent();
        let layout = Layout::new(extent.height, extent.width);
        let mut tile = Tile {
            model,
            scale: Scale::of(model, &planes),
            planes: Rc::new(planes),
            seams,
            layout,
            cells: Vec::with_capacity(layout.cells()),
            all: (0..layout.cells()).filter(|&cell| layout.has_pixels(cell)).collect(),
            shown: start.labels.map_or_else(|| vec![0; extent.area()], <[_]>::to_vec),
            fractions: Vec::new(),
            rivals: Rivals::default(),
            has_flows: true,
            is_opened: false,
            planes_in_use: 0,
            cell_sweeps: 0,
            inbox: Inbox::new(model.labels),
            screen: Screen::new(),
            limits: BTreeMap::new(),
        };
        tile.make_cells();
        let kept = Kept::decode(start.kept, model);
        let mut wishes = tile.first_wishes(start.labels.is_some());
        for kept in &kept {
            let wish = &mut wishes[tile.all.binary_search(&kept.cell).expect("a state of this tile")].1;
            kept.named.iter().for_each(|&label| wish.name(label));
        }
        let planes = tile.planes.clone();
        let costs = tile.rough_costs(&planes);
        if start.labels.is_none() && kept.is_empty() {
            return tile.open_up(&costs, wishes).then_some(tile);
        }
        tile.screen(&costs, wishes, false).then_some(())?;
        kept.iter().for_each(|kept| tile.restore(kept));
        Some(tile)
    }

    /// The part of the model that it was made of.
    pub fn planes(&self) -> &Planes {
        &self.planes
    }

    /// That of the edge on one side of a pixel, in the grid's units.
    pub fn strength(&self, pixel: (usize, usize), side: Side) -> u32 {
        strength(&self.planes, self.layout.width, pixel, side)
    }

    /// The planes of all its cells.
    pub fn plane_count(&self) -> usize {
        self.planes_in_use
    }

    pub(crate) fn rough_costs<'p>(&self, planes: &'p Planes) -> Costs<'p> {
        planes.costs(self.scale.shift as i32 - self.model.shift as i32, self.model.isa)
    }

    /// They have only their weights.
    fn make_cells(&mut self) {
        let Tile { model, planes, layout, cells, scale, .. } = self;
        let mut rows = [Words::default(); LANES];
        vectorised!(model.isa, S => for first in (0..layout.cells()).step_by(GROUP_CELLS) {
            for _ in 0..GROUP_CELLS {
                cells.push(Cell::EMPTY);
            }
            let group = &mut cells[first..];
            for side in [Side::Left, Side::Top, Side::Bottom] {
                read_weights::<S>((model, planes), (*layout, layout.slant(first)), side, (scale.shift, 16), &mut rows);
                for (i, Cell { weights, .. }) in group.iter_mut().enumerate() {
                    let words = match side {
                        Side::Left => &mut weights.across[..DEPTH],
                        Side::Top => &mut weights.above,
                        _ => &mut weights.below,
                    };
                    words.iter_mut().zip(to_diagonals::<S>(&rows, i)).for_each(#[inline(always)] |(words, vector)| *words = vector.stored());
                }
            }
            for cell in group {
                let (mut sum, mut count) = (Sum::<S>::new(), splat::<S>(0));
                for words in cell.weights.across[..DEPTH].iter().chain(&cell.weights.above) {
                    sum.add(load(words));
                    count += load::<S>(words).min(1);
                }
                cell.usual_weight = sum.total() / i32::from(count.reduce_sum().max(1));
            }
            // The first diagonal of a strip has no edges to its left.
            for index in first.max(1)..first + GROUP_CELLS {
                cells[index - 1].weights.across[DEPTH] = cells[index].weights.across[0];
            }
        });
    }

    /// Finds each cell's stubs. It must name the labels that those steer to, and those that its pixels have.
    fn first_wishes(&mut self, has_labels: bool) -> Vec<(usize, Wish)> {
        let (model, layout) = (self.model, self.layout);
        let mut wishes: Vec<Wish> = (0..self.cells.len()).map(|cell| self.wish(cell)).collect();
        for (side, seam) in Side::ALL.into_iter().zip(&self.seams) {
            let Some(seam) = seam else { continue };
            model.isa.run(
                #[inline(always)]
                || {
                    for edge in 0..layout.length(side) {
                        let spot = layout.spot(layout.along(side, edge));
                        self.cells[spot.cell].rim.stubs.push(Stub {
                            side,
                            edge,
                            diagonal: spot.diagonal,
                            lane: spot.lane,
                        });
                        seam.favourite(edge, model.labels).into_iter().for_each(|label| wishes[spot.cell].name(label));
                    }
                },
            );
        }
        for &index in self.all.iter().filter(|_| has_labels) {
            let (slant, mut last) = (layout.slant(index), None);
            for row in layout.rows(slant) {
                let (places, left) = layout.inside(slant, row, DEPTH);
                for (diagonal, &label) in places.zip(&self.shown[(slant.top + row) * layout.width + left..]) {
                    self.cells[index].labels[diagonal].0[row] = model.code(label);
                    if last.replace(label) != Some(label) {
                        wishes[index].name(label);
                    }
                }
            }
        }
        wishes.into_iter().enumerate().filter(|&(cell, _)| layout.has_pixels(cell)).collect()
    }

    /// One for the labels that a cell names already.
    pub(crate) fn wish(&self, index: usize) -> Wish {
        let Cell { palette, usual_weight, widenings, tied_patches, .. } = &self.cells[index];
        let named = Few::from_slice(&palette.named);
        Wish { named, usual_weight: *usual_weight, widenings: *widenings, tied_patches: *tied_patches }
    }

    /// Gives some cells, in ascending order, palettes after their wishes. Claims are judged against the labeling if that
    /// `is_labeled`. It returns false, and leaves the later ones as they are, once its cells have too many planes.
    pub(crate) fn screen(&mut self, costs: &Costs<'_>, wishes: Vec<(usize, Wish)>, is_labeled: bool) -> bool {
        if wishes.is_empty() {
            return true;
        }
        let most = self.model.planes_max.saturating_mul(self.all.len());
        let Tile { model, seams, layout, scale, cells, shown, screen, limits, planes_in_use, .. } = self;
        let (mut wishes, mut changed) = (wishes.into_iter().peekable(), Vec::new());
        let [mut labels, mut rows] = [[Words::default(); LANES]; 2];
        while let Some(first) =
            wishes.peek().filter(|_| *planes_in_use <= most).map(|(cell, _)| cell / GROUP_CELLS * GROUP_CELLS)
        {
            let mut group = [0, 1, 2, 3].map(|i| wishes.next_if(|&(cell, _)| cell == first + i).map(|(_, wish)| wish));
            let place = (*layout, layout.slant(first));
            let blocks = Blocks::under(costs, place.0, place.1, &mut screen.canvas);
            let reach = reach(model, *scale, group.iter().flatten().map(|wish| wish.widenings).max().unwrap_or(0));
            let limit = &*limits.entry(reach).or_insert_with(|| costs.limit(reach));
            if is_labeled {
                read_rows(shown, place, -1, i16::from, &mut labels);
            }
            vectorised!(model.isa, S => {
                screen.read::<S>((model, *scale), place, &blocks, (reach, limit), &group);
                if is_labeled || !screen.name_only_candidate(model, &mut group) {
                    if !is_labeled {
                        screen.name_winners::<S>(model, place, &mut group);
                    }
                    screen.bars::<S>(&group, is_labeled.then_some(&labels), &mut rows);
                    screen.name_claimants::<S>(model, &mut rows, &mut group);
                }
            });
            let palettes = [0, 1, 2, 3].map(|i| {
                let (wish, cell) = (group[i].take()?, &mut cells[first + i]);
                (cell.widenings, cell.tied_patches) = (wish.widenings, wish.tied_patches);
                (wish.named.len() > cell.palette.named.len()).then(|| Palette::new(wish.named, model))
            });
            vectorised!(model.isa, S => {
                screen.rest::<S>(&palettes, &mut rows);
                for (index, palette) in (first..).zip(palettes) {
                    let Some(palette) = palette else { continue };
                    *planes_in_use += palette.len() - cells[index].palette.len();
                    cells[index].install::<S>(palette, index, screen, &rows);
                    cells[index].join(seams, model.labels, *scale);
                    changed.push(index);
                }
            });
        }
        self.link(&changed);
        self.planes_in_use <= most
    }

    /// Tells the cells whose palettes have changed, in ascending order, and those beside them that have any, how messages
    /// cross between them.
    fn link(&mut self, changed: &[usize]) {
        for (&index, side) in changed.iter().flat_map(|index| Side::ALL.map(|side| (index, side))) {
            let is_due = |&other: &usize| {
                self.cells[other].palette.len() > 0 && (other < index || changed.binary_search(&other).is_err())
            };
            let Some(other) = self.layout.beside(index, side).filter(is_due) else { continue };
            for (index, side, other) in [(index, side, other), (other, side.opposite(), index)] {
                let [cell, source] = self.cells.get_disjoint_mut([index, other]).expect("they are two cells");
                cell.beside[side as usize] = Some(other);
                cell.palette.sources_in(&source.palette, self.model.labels, &mut cell.sources[side as usize]);
            }
        }
    }
}

impl Cell {
    /// Gives it a palette that names all that the last one did, without the seams' multipliers. A label that leaves the
    /// rest keeps the rest's flows and costs no less, so the bound cannot fall.
    #[inline(always)]
    fn install<S: Simd>(&mut self, palette: Palette, index: usize, screen: &Screen, rest: &Rows) {
        self.add_multipliers(-1);
        let (count, old) = (palette.len(), std::mem::replace(&mut self.palette, palette));
        let before = |plane: usize| self.palette.named.get(plane).map_or(old.named.len(), |&label| old.plane(label));
        let mut costs = smallvec::SmallVec::<[_; 4]>::with_capacity(count);
        for plane in 0..count {
            costs.push(to_diagonals::<S>(
                self.palette.named.get(plane).map_or(rest, |&label| screen.costs(label)),
                index,
            ));
        }
        let (mut slots, blank) = (Vec::with_capacity(DEPTH * count), Slot::default());
        let befores: Few<usize> = (0..count).map(before).collect();
        for diagonal in 0..DEPTH {
            for (costs, before) in costs.iter().zip(&befores) {
                let (cost, old) = (costs[diagonal], self.slots.get(diagonal * old.len() + before).unwrap_or(&blank));
                slots.push(Slot {
                    cost: cost.stored(),
                    messages: stored([load::<S>(&old.messages[0]), load(&old.messages[1])]),
                    share: (load::<S>(&old.share) + ((cost - load(&old.cost)) >> 1)).stored(),
                    speed: load::<S>(&old.speed).stored(),
                });
            }
        }
        self.upwards = (0..count).map(|plane| self.upwards.get(before(plane)).copied().unwrap_or_default()).collect();
        self.downwards.resize(count, [0; DEPTH]);
        (self.slots, self.is_stale, self.is_dithered) = (slots, true, false);
    }
}
