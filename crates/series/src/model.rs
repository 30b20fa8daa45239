//! What all tiles of a series share: its dates, its tables, and the integers that it is solved in.
//!
//! Kernels count in *words*. The dearest ordinary edge or change costs about 2^19 of those, and everything is rounded
//! down and clipped into them. So a bound on the words is a bound on the model. A labeling is scored on the model itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use fearless_simd::prelude::*;
use seamline_model::simd::Simd;
use seamline_model::{EDGE_UNITS_MAX, Grid, InputError, Isa, Label, Rect, curve};
use seamline_wavefront::greatest_ordinary;

use crate::lanes::{LANES, Vector, Words, splat};
use crate::layout::Way;

/// The most dates in a series.
pub const DATES_MAX: usize = 250;

/// The most words that a label costs or an edge charges.
pub(crate) const CLIP: i32 = 1 << 25;

/// In the sweeps, what a forbidden step costs, and a label that a pin rules out. Any finite cost keeps the bound true.
pub(crate) const BAN: i32 = 1 << 26;

/// The dearest ordinary edge or change costs fewer words than 2^this, but at least half as many.
pub(crate) const DEAREST_BITS: u32 = 19;

/// The greatest [score shift](Grid::score_shift) with which a tile's sums have room.
const SCORE_SHIFT_MAX: u32 = 16;

/// What a pixel pays for its steps from each date to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    /// For a step to another label, in the grids' units. If their costs have been rounded down, this may have been too.
    pub cost: u64,
    /// `[from][to]`: whether a step is forbidden. It may be empty if none is. A label may always stay.
    pub forbidden: Vec<bool>,
    /// The dates on which any finite cost may be paid to avoid such a step. On the others, a huge one is a mask.
    pub unmasked: Vec<usize>,
}

/// A penalty for each pair of labels, less the least.
#[derive(PartialEq)]
pub(crate) struct Table {
    labels: usize,
    penalties: Vec<u32>,
    /// The penalty that was taken off.
    pub floor: u32,
    pub greatest: u32,
    /// Whether equal labels cost nothing.
    pub is_hollow: bool,
    /// Whether besides all others cost the greatest.
    pub is_potts: bool,
}

/// The entries of [`Model::steps`].
const CHANGE: u32 = 1;
const FORBIDDEN: u32 = 2;

impl Table {
    fn new(labels: usize, penalty: impl Fn(usize) -> u32) -> Table {
        let floor = (0..labels * labels).map(&penalty).min().unwrap_or(0);
        let penalties = Vec::from_iter((0..labels * labels).map(|pair| penalty(pair) - floor));
        let greatest = penalties.iter().copied().max().unwrap_or(0);
        let is_hollow = penalties.iter().step_by(labels + 1).all(|&penalty| penalty == 0);
        let is_potts = is_hollow && (0..penalties.len()).all(|i| i % (labels + 1) == 0 || penalties[i] == greatest);
        Table { labels, penalties, floor, greatest, is_hollow, is_potts }
    }

    /// For a message that goes this way, from a pixel with one label to one with the other.
    #[inline(always)]
    pub fn penalty(&self, way: Way, from: Label, to: Label) -> u32 {
        let (first, second) = if way == Way::Forward { (from, to) } else { (to, from) };
        self.penalties[usize::from(first) * self.labels + usize::from(second)]
    }

    /// The same in each lane.
    #[inline(always)]
    pub fn penalties<S: Simd>(&self, way: Way, from: Vector<S>, to: Vector<S>) -> Vector<S> {
        if self.is_potts {
            return from.simd_eq(to).select(splat::<S>(0), splat(self.greatest as i32));
        }
        let (first, second) = if way == Way::Forward { (from, to) } else { (to, from) };
        let pairs = first * self.labels as i32 + second;
        if pairs.simd_eq(pairs[0]).all_true() {
            return splat(self.penalties[pairs[0] as usize] as i32);
        }
        let mut words = Words::of(pairs);
        for lane in 0..LANES {
            words.0[lane] = self.penalties[words.0[lane] as usize] as i32;
        }
        words.load()
    }
}

/// A word is `2^(down - up)` of the grids' units. One of the two is 0.
#[derive(Clone, Copy)]
pub(crate) struct Unit {
    pub down: u32,
    pub up: u32,
}

impl Unit {
    /// What an edge charges, in words.
    #[inline(always)]
    pub fn charge(self, strength: u32, penalty: u32) -> i32 {
        (((strength * penalty) >> self.down) as i32).min(CLIP >> self.up) << self.up
    }

    /// The same in each lane.
    #[inline(always)]
    pub fn charges<S: Simd>(self, strengths: Vector<S>, penalties: Vector<S>) -> Vector<S> {
        ((strengths * penalties) >> self.down).min(CLIP >> self.up) << self.up
    }

    /// The job's sums are in `2^-up` of the grids' units, which can hold both those and words.
    pub fn sum_of_words(self, words: i64) -> i64 {
        words << self.down
    }

    /// One that is cut short still leaves a gap beyond any tolerance.
    pub fn sum_of_units(self, units: u64) -> i64 {
        (units.min(1 << (58 - self.up)) as i64) << self.up
    }
}

pub(crate) struct Model {
    pub dates: Vec<Arc<dyn Grid>>,
    pub labels: usize,
    /// The different tables of the dates' edges, and which each date has.
    pub tables: Vec<Table>,
    pub table_of: Vec<usize>,
    /// 0, [`CHANGE`] or [`FORBIDDEN`] for each step from one date to the next.
    pub steps: Table,
    /// In the grids' units, and in words.
    pub change_cost: u64,
    pub change_words: i32,
    pub unit: Unit,
    /// See [`Changes::unmasked`].
    pub unmasked: Vec<usize>,
    pub isa: Isa,
}

/// The greatest penalty of a grid that forbids no pair, times its greatest strength. It is raised until four edges that do
/// forbid theirs cost less than a label that is [clipped](CLIP). A coarser word would stall the sweeps, which move shares
/// by whole multiples of 64. See journal/bugs/S801-a-series-stalls-under-never-beside.md.
fn dearest_edge(grid: &dyn Grid) -> u64 {
    const ROOM: u32 = (CLIP as u32 >> DEAREST_BITS) / 4;
    let penalty = |table: &[u32]| {
        let span = table.iter().max().zip(table.iter().min()).map_or(0, |(most, least)| most - least);
        greatest_ordinary(table).max(span.div_ceil(ROOM))
    };
    u64::from(grid.strength_max()) * u64::from(grid.penalty().map_or(1, penalty))
}

fn check_date(grid: &dyn Grid, first: &dyn Grid) -> Result<(), InputError> {
    let (name, shape, score_shift) = (grid.name(), grid.shape(), grid.score_shift());
    if shape != first.shape() {
        let size = |grid: &dyn Grid| {
            let shape = grid.shape();
            format!("{} x {} pixels and {} labels", shape.height, shape.width, shape.labels)
        };
        let why = format!("{name} has {}, but {} has {}", size(grid), first.name(), size(first));
        return Err(InputError::Invalid(format!("{why}; give all dates the same")));
    }
    let score_shift_min = if grid.remainders().is_curved { curve::FINE_BITS } else { 0 };
    let penalty_max = grid.penalty().and_then(|table| table.iter().copied().max()).unwrap_or(1);
    let edges_fit = grid.strength_max().max(1).saturating_mul(penalty_max) <= EDGE_UNITS_MAX;
    if !edges_fit || score_shift != first.score_shift() || !(score_shift_min..=SCORE_SHIFT_MAX).contains(&score_shift) {
        return Err(InputError::Invalid(format!("{name} was not read for this series; submit it again")));
    }
    Ok(())
}

impl Model {
    /// Reads no scores. The first date's shape has been checked.
    pub fn new(dates: Vec<Arc<dyn Grid>>, changes: &Changes) -> Result<Model, InputError> {
        dates.iter().try_for_each(|grid| check_date(&**grid, &*dates[0]))?;
        let labels = dates[0].shape().labels;
        if changes.cost > EDGE_UNITS_MAX.into() {
            return Err(InputError::Invalid("the change cost is too large beside the smoothing; lower it".into()));
        }
        if !changes.forbidden.is_empty() && changes.forbidden.len() != labels * labels {
            return Err(InputError::Invalid(format!("the forbidden steps are not those of {labels} labels")));
        }
        let differs = |pair: usize| u32::from(!pair.is_multiple_of(labels + 1));
        let step =
            |pair: usize| differs(pair) * if changes.forbidden.get(pair) == Some(&true) { FORBIDDEN } else { CHANGE };
        let (mut tables, mut table_of) = (Vec::new(), Vec::new());
        for grid in &dates {
            let table = Table::new(labels, |pair| grid.penalty().map_or(differs(pair), |table| table[pair]));
            table_of.push(tables.iter().position(|other| *other == table).unwrap_or(tables.len()));
            if !tables.contains(&table) {
                tables.push(table);
            }
        }
        let mut dearest = dates.iter().map(|grid| dearest_edge(&**grid)).fold(changes.cost, u64::max);
        // A rule can force a label that costs far more than weak edges do. The steps of scores with fractions show that
        // range, unless they have been fitted to an edge that forbids its pair.
        let is_ordinary = |table: &Table| greatest_ordinary(&table.penalties) == table.greatest;
        if changes.forbidden.contains(&true) && dates[0].remainders().in_costs && tables.iter().all(is_ordinary) {
            dearest = dearest.max(1 << (13 + dates[0].score_shift()));
        }
        // Without edges or a change cost, a score's 16 bits are the only measure.
        let bits = dearest.checked_ilog2().unwrap_or(10 + dates[0].score_shift()) + 1;
        let unit = Unit { down: bits.saturating_sub(DEAREST_BITS), up: DEAREST_BITS.saturating_sub(bits) };
        let (change_cost, change_words) = (changes.cost, unit.charge(changes.cost as u32, 1));
        let (steps, unmasked) = (Table::new(labels, step), changes.unmasked.clone());
        Ok(Model {
            dates,
            labels,
            tables,
            table_of,
            steps,
            change_cost,
            change_words,
            unit,
            unmasked,
            isa: Isa::best(),
        })
    }

    #[inline(always)]
    pub fn table(&self, date: usize) -> &Table {
        &self.tables[self.table_of[date]]
    }

    /// The most words that an edge of this strength charges.
    pub fn most_charged(&self, date: usize, strength: u32) -> i32 {
        self.unit.charge(strength, self.table(date).greatest)
    }

    /// What an entry of [`Model::steps`] costs in words, if a forbidden step costs `ban`.
    #[inline(always)]
    pub fn step_words(&self, step: u32, ban: i32) -> i32 {
        [0, self.change_words, ban][step as usize]
    }

    pub fn forbids_steps(&self) -> bool {
        self.steps.greatest == FORBIDDEN
    }

    pub fn allows(&self, from: Label, to: Label) -> bool {
        self.steps.penalty(Way::Forward, from, to) != FORBIDDEN
    }

    /// Whether an edge of strength 0 may stand for a stronger one.
    pub fn has_unseen_edges(&self) -> bool {
        self.dates.iter().any(|grid| grid.remainders().in_zeros)
    }

    /// Whether it is known, without a read, that a rectangle has no data on any date, and so no edges.
    pub fn is_void(&self, rect: Rect) -> Result<bool, InputError> {
        self.dates.iter().try_fold(!self.has_unseen_edges(), |is_void, grid| Ok(is_void && grid.is_void(rect)?))
    }

    /// The fewest steps that lead from one label to another: the labels after the first, unless there is no way.
    fn shortest_way(&self, from: Label, to: Label) -> Option<Vec<Label>> {
        let (mut next, mut queue) = (BTreeMap::from([(to, to)]), std::collections::VecDeque::from([to]));
        while !next.contains_key(&from) {
            let later = queue.pop_front()?;
            for label in (0..=Label::MAX).take(self.labels) {
                if self.allows(label, later) && !next.contains_key(&label) {
                    next.insert(label, later);
                    queue.push_back(label);
                }
            }
        }
        Some(std::iter::successors(Some(next[&from]), |&label| (label != to).then(|| next[&label])).collect())
    }

    /// An allowed history for a pixel with these pins, of which there is at least one. Or else the two dates whose pins
    /// contradict the rules.
    pub fn history_through(&self, pins: &[Option<Label>]) -> Result<Vec<Label>, [usize; 2]> {
        let pins = Vec::from_iter(pins.iter().enumerate().filter_map(|(date, pin)| Some((date, (*pin)?))));
        let mut history = vec![pins[0].1; self.dates.len()];
        for (&(earlier, from), &(later, to)) in pins.iter().zip(&pins[1..]) {
            let way = self.shortest_way(from, to).filter(|way| way.len() <= later - earlier).ok_or([earlier, later])?;
            history[earlier + 1..].fill(to);
            history[earlier + 1..][..way.len()].copy_from_slice(&way);
        }
        Ok(history)
    }
}
