//! A rectangle of a series in memory, with the multipliers on its seams held fixed.
//!
//! | Module | Purpose |
//! |---|---|
//! | `source`, `cell` | From the model's planes to cells |
//! | `search`, `widening` | Where to sweep and for how long, and which palettes are too narrow |
//! | `sweep`, `rounding`, `look` | The flows, the labels that follow from them, and the bound |
//! | `ends` | What the seams add to the costs, what they are given in return, and the certificate |

mod cell;
mod ends;
mod look;
mod rounding;
mod search;
mod source;
mod sweep;
mod widening;

use std::cmp::Reverse;

use seamline_model::{InputError, LABELS_MAX, Label, Side};

use self::cell::{Cell, Labels, Links, Slot};
use self::ends::Beyond;
use self::rounding::Mark;
pub(crate) use self::search::Effort;
pub(crate) use self::source::Source;
use self::sweep::Room;
use crate::lanes::{LANES, Words};
use crate::layout::{Layout, Spot, Way};
use crate::model::Model;
use crate::palette::Palettes;

/// The most labels that a cell names at first for being the best somewhere.
const WINNERS_MAX: usize = 20;

/// Palettes are widened until a tile's cells have so many planes on average, or else until it has this much memory.
const PLANES_MAX: usize = 24;
const FREE_BYTES: usize = 64 << 20;

pub(crate) struct Tile<'a> {
    model: &'a Model,
    source: &'a Source<'a>,
    layout: Layout,
    pub palettes: Palettes<'a>,
    seams: Vec<(Side, Beyond)>,
    cells: Vec<Cell>,
    /// Those that have pixels.
    all: Vec<usize>,
    /// Every label is one that its cell names.
    labels: Labels,
    trial: Labels,
    /// Whether the labels are more than some allowed histories.
    has_labels: bool,
    /// Whether it keeps the labels that it was opened with, and only looks for a bound.
    pub is_held: bool,
    marks: Vec<Mark>,
    room: Room,
    /// How many more planes its cells may have.
    spare_planes: usize,
    cell_sweeps: u64,
}

/// The memory of one plane of a cell on one date.
const PLANE_BYTES: usize = LANES * size_of::<Slot>() + 6 * size_of::<Words>();

/// The most planes in all cells of a tile, besides those that pins or earlier labels call for.
fn planes_max(layout: Layout, dates: usize, labels: usize) -> usize {
    (layout.cells() * PLANES_MAX).max(FREE_BYTES / (dates * PLANE_BYTES)).min(layout.cells() * labels)
}

/// The most memory that a [`Tile`] of this size takes, without its [`Source`].
pub(crate) fn bytes_max(height: usize, width: usize, dates: usize, labels: usize) -> usize {
    const LINKS_BYTES: usize = 8 << 10;
    let layout = Layout::new(height, width);
    let (cells, rim_cells) = (layout.cells(), 4 * (height + width).div_ceil(LANES));
    let planes = planes_max(layout, dates, labels);
    let steering = planes.min(rim_cells * labels) * LANES * size_of::<Words>();
    // Four strengths, two labels and a pin; and twice the slots of one cell, while it is widened.
    let of_date = (planes + 2 * labels) * PLANE_BYTES + steering + cells * LANES * 7 * size_of::<Words>();
    dates * of_date + cells * (size_of::<Cell>() + LINKS_BYTES) + planes * labels.min(PLANES_MAX) * 64
}

impl<'a> Tile<'a> {
    /// Without seams. `labels` are those to start from, for each date and row by row.
    pub fn open(source: &'a Source<'a>, labels: Option<&[Vec<Label>]>) -> Result<Self, InputError> {
        let (model, dates) = (source.model, source.planes.len());
        let layout = Layout::new(source.rect.height, source.rect.width);
        let mut palettes = Palettes::new(model);
        let palette = palettes.naming(vec![0]);
        let steps = Way::BOTH.map(|way| palettes.transfer(None, way, &palette, &palette));
        let cell = |index: usize| Cell {
            palette: palette.clone(),
            slots: Vec::new(),
            strengths: Default::default(),
            inbox: Default::default(),
            links: Default::default(),
            steps: steps.clone(),
            beside: Side::ALL.map(|side| layout.beside(index, side)),
            pins: Vec::new(),
            steering: Vec::new(),
            is_awake: false,
            measures: None,
            sweeps: 0,
        };
        let mut tile = Tile {
            model,
            source,
            layout,
            cells: (0..layout.cells()).map(cell).collect(),
            palettes,
            seams: Vec::new(),
            all: (0..layout.cells()).filter(|&index| layout.has_pixels(index)).collect(),
            labels: Labels::new(layout.cells(), dates),
            trial: Labels::new(0, dates),
            has_labels: labels.is_some(),
            is_held: false,
            marks: vec![Mark::Same; source.rect.area()],
            room: Room::new(model),
            spare_planes: planes_max(layout, dates, model.labels),
            cell_sweeps: 0,
        };
        tile.load(labels)?;
        Ok(tile)
    }

    fn load(&mut self, start: Option<&[Vec<Label>]>) -> Result<(), InputError> {
        let (source, layout, dates) = (self.source, self.layout, self.dates());
        let costs = source.costs();
        let best = Vec::from_iter(costs.iter().map(|costs| source.best_labels(&costs[0])));
        let mut named = Vec::from_iter((0..layout.cells()).map(|index| winners(layout, index, &best)));
        for &index in &self.all {
            self.labels.cell_mut(index).fill(Words([named[index][0].into(); LANES]));
        }
        let (cells, labels) = (&mut self.cells, &mut self.labels);
        let mut give = |spot: Spot, date: usize, label: Label| {
            labels.set(spot, date, label);
            if !named[spot.cell].contains(&label) {
                named[spot.cell].push(label);
            }
        };
        source.pinned(|pixel, pins, history| {
            let spot = layout.spot(pixel);
            cells[spot.cell].pins.resize(LANES * dates, Words([-1; LANES]));
            for date in 0..dates {
                cells[spot.cell].pins[spot.diagonal * dates + date].0[spot.lane] = pins[date].map_or(-1, i32::from);
                if start.is_none() {
                    give(spot, date, history[date]);
                }
            }
        })?;
        for (date, labels) in start.into_iter().flatten().enumerate() {
            for (y, row) in labels.chunks(layout.width).enumerate() {
                row.iter().enumerate().for_each(|(x, &label)| give(layout.spot((y, x)), date, label));
            }
        }
        self.trial = self.labels.clone();
        for &index in &self.all {
            let cell = &mut self.cells[index];
            cell.palette = self.palettes.naming(std::mem::take(&mut named[index]));
            cell.slots = source.slots(&costs, layout, (index, cell));
            cell.strengths = source.strengths(layout, index);
            cell.inbox = Way::BOTH.map(|_| vec![Words::ZERO; 3 * dates * cell.palette.len()]);
            self.spare_planes = self.spare_planes.saturating_sub(cell.palette.len());
        }
        self.all.clone().into_iter().for_each(|index| self.link(index));
        Ok(())
    }

    /// Finds what a cell sends, for its own palette and its neighbours'.
    fn link(&mut self, index: usize) {
        let (own, beside) = (self.cells[index].palette.clone(), self.cells[index].beside);
        for way in Way::BOTH {
            let others = way.sides().map(|side| beside[side as usize].map(|other| self.cells[other].palette.clone()));
            let of_table = |table: usize| Links {
                inner: self.palettes.transfer(Some(table), way, &own, &own),
                outer: others
                    .each_ref()
                    .map(|other| Some(self.palettes.transfer(Some(table), way, &own, other.as_ref()?))),
            };
            self.cells[index].links[way as usize] = (0..self.model.tables.len()).map(of_table).collect();
            self.cells[index].steps[way as usize] = self.palettes.transfer(None, way, &own, &own);
        }
    }

    fn dates(&self) -> usize {
        self.model.dates.len()
    }

    /// Each date's, row by row.
    pub fn labels(&self) -> Vec<Vec<Label>> {
        let mut all = vec![vec![0; self.source.rect.area()]; self.dates()];
        for &index in &self.all {
            let (runs, cell) = (Vec::from_iter(self.layout.runs(index)), self.labels.cell(index));
            for (date, labels) in all.iter_mut().enumerate() {
                for run in &runs {
                    let row = &mut labels[run.first.0 * self.layout.width + run.first.1..];
                    for (label, diagonal) in row.iter_mut().zip(run.diagonals.clone()) {
                        *label = cell[diagonal * self.dates() + date].0[run.lane] as Label;
                    }
                }
            }
        }
        all
    }

    /// The sweeps so far, summed over its pixels.
    pub fn pixel_sweeps(&self) -> u64 {
        self.cell_sweeps * self.source.rect.area() as u64 / self.all.len() as u64
    }
}

/// The labels that are most often the best at a cell's pixels, on any date.
fn winners(layout: Layout, cell: usize, best: &[(Vec<Label>, usize)]) -> Vec<Label> {
    let mut wins = [0; LABELS_MAX];
    for run in layout.runs(cell) {
        for (best, stride) in best {
            let labels = &best[run.first.0 * stride + run.first.1..][..run.diagonals.len()];
            if labels.iter().fold(true, |are_alike, &label| are_alike & (label == labels[0])) {
                wins[usize::from(labels[0])] += labels.len();
            } else {
                labels.iter().for_each(|&label| wins[usize::from(label)] += 1);
            }
        }
    }
    let mut winners = Vec::from_iter((0..=Label::MAX).filter(|&label| wins[usize::from(label)] > 0));
    // Label 0 is the best in a hole, and must be its label.
    winners.sort_by_key(|&label| (label != 0, Reverse(wins[usize::from(label)])));
    winners.truncate(WINNERS_MAX);
    winners
}
