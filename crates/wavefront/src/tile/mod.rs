//! A tile in memory.

mod fetcher;
mod flat;
mod flows;
mod keep;
mod labeling;
mod look;
mod opening;
mod palettes;
mod proof;
mod rivals;
mod seams;
mod search;
mod sweep;
mod widening;

use std::collections::BTreeMap;
use std::rc::Rc;

use seamline_model::planes::{Costs, Reach};
use seamline_model::{Label, Planes, Side};

use self::keep::Kept;
use self::rivals::Rivals;
use self::sweep::Inbox;
use crate::cell::{Cell, Few, Palette, Palettes, Seam, Slot, Stub};
use crate::lanes::{DEPTH, Rows, Words};
use crate::layout::{GROUP_CELLS, Layout};
use crate::model::Model;
use crate::screening::{Screen, Wish};
use crate::source::{CellWeights, Scale, Weights, strength};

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
    /// Whether a rough labeling will probably do, so that its first sweeps may be few.
    pub is_glance: bool,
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
    palettes: Palettes,
    /// Those of the group that is being screened. If none of its cells has taken them, they are the next group's room.
    weights: Rc<[Weights; GROUP_CELLS]>,
    /// Each [reach](crate::screening::reach) so far, in the form that blocks take.
    limits: BTreeMap<u16, Reach>,
}

impl Model {
    /// The most memory that a [`Tile`] of this size takes, without the model's planes, its labelings and their cuts.
    pub fn tile_bytes(&self, height: usize, width: usize) -> usize {
        const LIST_BYTES: usize = 416;
        let (cells, stubs) = (Layout::new(height, width).cells(), 2 * (height + width));
        // A group is screened whole, even if that takes the tile beyond its limit.
        let planes = (cells * self.labels).min(cells * self.planes_max + (GROUP_CELLS + 1) * self.labels);
        let plane = DEPTH * (size_of::<Slot>() + size_of::<Words>()) + 128;
        let stub = 2 * size_of::<Stub>() + self.labels * 5 * size_of::<i32>();
        // Twice the rows of a screen and of a proof's fractions, since their lists grow; the proof's terms; the notes.
        let scratch = (self.labels + 2) * 11 * size_of::<Rows>() + (320 << 10);
        // A palette has at most twice the table's groups: those that it names, and the rests.
        let table = self.table.as_ref().map_or(0, |table| {
            let groups = (table.groups() + table.parties.len()).min(self.labels);
            groups * groups * size_of::<crate::table::Factor>()
                + 2 * table.parties.len() * size_of_val(table.rough_row(0))
        });
        let palettes = (cells + Palettes::COUNT) * (size_of::<Palette>() + table);
        cells * (size_of::<Cell>() + size_of::<Weights>() + 3 * LIST_BYTES)
            + palettes
            + planes * plane
            + stubs * stub
            + scratch
    }
}

impl<'a> Tile<'a> {
    /// The edges that cross a side without a seam are left out. `None` if too many labels are in play.
    pub fn open(model: &'a Model, planes: Planes, seams: [Option<Seam<'a>>; 4], start: Start<'_>) -> Option<Self> {
        let extent = planes.scores.extent();
        let layout = Layout::new(extent.height, extent.width);
        let (scale, palette, weights) = (Scale::of(model, &planes), Rc::new(Palette::empty()), CellWeights::default());
        let mut tile = Tile {
            model,
            scale,
            planes: Rc::new(planes),
            seams,
            layout,
            cells: (0..layout.cells()).map(|_| Cell::new(palette.clone(), weights.clone())).collect(),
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
            palettes: Palettes::new(scale.ban),
            weights: Rc::default(),
            limits: BTreeMap::new(),
        };
        let kept = Kept::decode(start.kept);
        let mut wishes = tile.first_wishes(start.labels.is_some());
        for kept in &kept {
            let wish = &mut wishes[kept.cell];
            wish.needs_planes = true;
            kept.named.iter().for_each(|&label| wish.name(label));
        }
        let planes = tile.planes.clone();
        let costs = tile.rough_costs(&planes);
        if start.labels.is_none() && kept.is_empty() {
            return tile.open_up(&costs, wishes, start.is_glance).then_some(tile);
        }
        let wishes = wishes.into_iter().enumerate().filter(|&(cell, _)| layout.has_pixels(cell)).collect();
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

    /// Finds each cell's stubs. It must name the labels that those steer to, and those that its pixels have.
    fn first_wishes(&mut self, has_labels: bool) -> Vec<Wish> {
        let (model, layout) = (self.model, self.layout);
        let mut wishes: Vec<Wish> = self.cells.iter().map(|_| Wish::default()).collect();
        for (side, seam) in Side::ALL.into_iter().zip(&self.seams) {
            let Some(seam) = seam else { continue };
            model.isa.run(
                #[inline(always)]
                || {
                    for edge in 0..layout.length(side) {
                        let spot = layout.spot(layout.along(side, edge));
                        let stubs = &mut self.cells[spot.cell].rim.stubs;
                        stubs.reserve(if stubs.is_empty() { DEPTH } else { 0 });
                        stubs.push(Stub { side, edge, diagonal: spot.diagonal, lane: spot.lane });
                        wishes[spot.cell].needs_planes |= seam.presses(edge, model.labels);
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
        wishes
    }

    /// One for planes, with the labels that a cell names already.
    pub(crate) fn wish(&self, index: usize) -> Wish {
        let Cell { palette, usual_weight, widenings, tied_patches, .. } = &self.cells[index];
        let named = Few::from_slice(&palette.named);
        Wish {
            named,
            usual_weight: *usual_weight,
            widenings: *widenings,
            tied_patches: *tied_patches,
            needs_planes: true,
        }
    }

    /// Those of some cells that are not bare.
    pub(crate) fn with_planes(&self, cells: &[usize]) -> Vec<usize> {
        cells.iter().copied().filter(|&index| !self.cells[index].is_bare()).collect()
    }
}
