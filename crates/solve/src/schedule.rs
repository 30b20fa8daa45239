//! The solver's parameters, and the loop that works on one subproblem.

use seamline_model::{InputError, Label, Side};

use crate::LabelConfig;
use crate::penalty::Way;
use crate::pyramid::CELLS;
use crate::seam::Trust;
use crate::simd::Word;
use crate::subproblem::{Loader, LocalGaps, Seams, Subproblem};

pub(crate) fn knob(name: &'static str, default: f64) -> f64 {
    thread_local! { static KNOBS: std::cell::RefCell<std::collections::BTreeMap<&'static str, Option<f64>>> = Default::default(); }
    KNOBS.with_borrow_mut(|k| *k.entry(name).or_insert_with(|| std::env::var(name).ok().map(|v| v.parse().unwrap()))).unwrap_or(default)
}

/// Every parameter of the schedule. None of them can make a bound untrue, and none depends on the model's size.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Schedule {
    pub first_aim: f64,
    pub aim: f64,
    pub first_sweeps: u32,
    pub sweeps: u32,
    pub sweeps_max: u32,
    pub lift_sweeps: u32,
    pub progress: f64,
    pub patience: u32,
    pub wide_blocks: usize,
    pub level_rounds: [u32; CELLS.len()],
    pub level_sweeps: [u32; CELLS.len()],
    pub level_trust: [Trust; CELLS.len()],
    pub coarse_progress: f64,
    pub coarse_rounds_max: u32,
}

impl Schedule {
    pub fn new(config: &LabelConfig) -> Schedule {
        let k = |name, default: u32| knob(name, default.into()) as u32;
        Schedule {
            first_aim: knob("FIRST_AIM", 0.85),
            aim: knob("AIM", 0.7),
            first_sweeps: k("FIRST_SWEEPS", 24),
            sweeps: k("SWEEPS", 16),
            sweeps_max: k("SWEEPS_MAX", 32),
            lift_sweeps: k("LIFT_SWEEPS", 24),
            progress: knob("PROGRESS", 0.05),
            patience: config.patience.map_or(k("PATIENCE", 8), |rounds| rounds.div_ceil(2)),
            wide_blocks: k("WIDE", 16) as usize,
            level_rounds: [k("R16", 8), k("R8", 6), k("R4", 4)],
            level_sweeps: [k("S16", 16), k("S8", 16), k("S4", 12)],
            level_trust: [k("T16", 6), k("T8", 5), k("T4", 4)].map(Trust),
            coarse_progress: knob("CPROGRESS", 0.2),
            coarse_rounds_max: k("CMAX", 128),
        }
    }

    /// The rounds on cells in an attempt that is never prolonged.
    pub fn attempt_rounds(&self) -> u32 {
        self.level_rounds.iter().sum()
    }

    /// The level of a round after which `countdown` are left, as an index into [`CELLS`].
    pub fn level(&self, countdown: u32) -> usize {
        (0..CELLS.len()).find(|&level| countdown >= self.level_rounds[level + 1..].iter().sum()).unwrap_or(0)
    }

    /// Whether the next round of a tile with this countdown is on the coarsest level.
    pub fn is_coarsest(&self, countdown: u32) -> bool {
        countdown > 0 && self.level(countdown - 1) == 0
    }
}

/// What one call of [`Work::solve`] aims at, and may spend.
#[derive(Clone, Copy)]
pub(crate) struct Effort {
    /// The local gap at which it ends, as a part of the energy.
    pub aim: f64,
    /// The sweeps before the first evaluation.
    pub opening_sweeps: u32,
    /// Its budget, in sweeps of the whole subproblem.
    pub sweeps: u32,
    /// Whether it ends with expansion moves even if they cover a large area.
    pub expands: bool,
}

pub(crate) struct Solved {
    pub labels: Vec<Label>,
    pub local_gap: LocalGaps,
    pub pixel_sweeps: u64,
    pub has_met_aim: bool,
}

/// Sweeps a subproblem until its local gap is small, stops closing, or the budget is spent.
///
/// After a few sweeps most blocks have no gap at all. From then on only those that have, and the ring around them, are
/// swept and labeled. A block whose rest lane holds it back gets a wider palette. `labels` may be empty, and are only ever
/// changed for the better, as the seams steer them.
pub(crate) fn solve<'a, W: Word>(
    subproblem: &mut Subproblem<'a, W>,
    loader: &mut Loader<'a, W>,
    mut labels: Vec<Label>,
    effort: Effort,
) -> Result<Solved, InputError> {
    let budget = u64::from(effort.sweeps) * subproblem.rect.area() as u64;
    let is_first = labels.is_empty();
    let mut local_gap = LocalGaps::new(subproblem.blocks.len());
    let mut history = Vec::new();
    let mut pixel_sweeps = 0;
    let mut sweeps = effort.opening_sweeps;
    subproblem.blocks.iter_mut().for_each(|block| block.is_awake = true);
    loader.read_awake(subproblem)?;
    loop {
        // The two ways of rounding go wrong in different places, so the better parts of both are far better than either.
        let way = if history.len() % 2 == 0 { Way::Forward } else { Way::Backward };
        let (proposal, regrets) = sweep_and_round(subproblem, sweeps, way, &mut labels);
        subproblem.measure(&labels, &mut local_gap);
        let awake = subproblem.blocks.iter().filter(|block| block.is_awake);
        pixel_sweeps += u64::from(sweeps) * awake.map(|block| block.place().area() as u64).sum::<u64>();

        let (gap, target) = (local_gap.total(), share(effort.aim, local_gap.energy()));
        if gap <= target {
            break;
        }
        history.push(gap);
        wake_troubled(subproblem, &local_gap, target, !is_first || history.len() % 3 == 0);
        let has_stalled = history.iter().rev().nth(3).is_some_and(|&before| gap as f64 > knob("STALL", 0.875) * before as f64);
        if has_stalled || pixel_sweeps >= budget || history.len() >= knob("EVALS", 12.0) as usize {
            if effort.expands || subproblem.awake().len() <= subproblem.blocks.len() / 8 {
                subproblem.expand(&mut labels, &proposal);
                subproblem.measure(&labels, &mut local_gap);
            }
            break;
        }
        let allowance = target / subproblem.blocks.len() as i64;
        for index in subproblem.awake() {
            // Rounding does not see a rest lane that holds the bound back only as a fraction.
            let is_stuck = effort.expands && history.len() == 1 && local_gap.blocks[index] > allowance && knob("STUCK", 1.0) > 0.0;
            if (regrets[index] > allowance || is_stuck) && !subproblem.blocks[index].palette.is_whole() {
                loader.widen(subproblem, index, &labels)?;
            }
        }
        // Noise loses half its gap in about two sweeps, and an evaluation costs several.
        let halvings = (gap / target.max(1)).checked_ilog2().unwrap_or(0);
        sweeps = (2 * halvings).min(knob("BETWEEN", 6.0) as u32).max(2 + history.len() as u32 / 4);
    }
    let has_met_aim = local_gap.total() <= share(effort.aim, local_gap.energy());
    Ok(Solved { labels, local_gap, pixel_sweeps, has_met_aim })
}

/// Sweeps, rounds, and takes into `labels` what is better. Returns the rounding, and each block's regret.
fn sweep_and_round<W: Word>(
    subproblem: &mut Subproblem<'_, W>,
    sweeps: u32,
    way: Way,
    labels: &mut Vec<Label>,
) -> (Vec<Label>, Vec<i64>) {
    let mut proposal = if labels.is_empty() { vec![0; subproblem.rect.area()] } else { labels.clone() };
    for _ in 1..sweeps {
        subproblem.sweep(Seams::Closed);
    }
    subproblem.pass_forward(Seams::Open);
    let halfway = (way == Way::Backward).then(|| subproblem.round(way, &mut proposal));
    subproblem.pass_backward();
    let regrets = halfway.unwrap_or_else(|| subproblem.round(way, &mut proposal));
    if labels.is_empty() {
        labels.clone_from(&proposal);
    } else {
        subproblem.improve(labels, &mut proposal);
    }
    (proposal, regrets)
}

/// Wakes the blocks with the most local gap, until half the target is left.
///
/// Their neighbours wake too: the `whole_ring` of them, or only those that have some local gap.
fn wake_troubled<W: Word>(subproblem: &mut Subproblem<'_, W>, local_gap: &LocalGaps, target: i64, whole_ring: bool) {
    let mut troubled: Vec<usize> = (0..subproblem.blocks.len()).filter(|&index| local_gap.blocks[index] > 0).collect();
    troubled.sort_by_key(|&index| local_gap.blocks[index]);
    let mut is_awake = vec![false; subproblem.blocks.len()];
    let mut left = 0;
    for index in troubled {
        left += local_gap.blocks[index];
        if left > target / 2 {
            is_awake[index] = true;
            for near in Side::ALL.into_iter().filter_map(|side| subproblem.beside(index, side)) {
                is_awake[near] |= whole_ring || local_gap.blocks[near] > 0;
            }
        }
    }
    subproblem.blocks.iter_mut().zip(is_awake).for_each(|(block, is_awake)| block.is_awake = is_awake);
}

/// A fraction of an energy. One multiplication rounds the same way on every processor.
pub(crate) fn share(fraction: f64, energy: i64) -> i64 {
    (fraction * energy.max(0) as f64) as i64
}
