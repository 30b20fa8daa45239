//! The inner loop: it solves one subproblem, with the multipliers on its seams held fixed.
//!
//! The subproblem is cut into *blocks* of 16 x 16 pixels, and only those that are *awake* are swept. A block passes
//! messages over its *palette*: a few labels that each have a *lane* of a SIMD vector, and one *rest lane* that stands
//! for all the others at the cost of the cheapest. That keeps the bound true, but may loosen it. To *widen* a palette
//! is to give more labels their own lanes. One turn of the loop below is an *evaluation*.
//!
//! ```text
//! repeat
//!     sweep the blocks that are awake with TRW-S            which raises the bound
//!     round their messages to a proposal, and fuse that in  which lowers the energy
//!     measure each block's local gap, and stop if their sum is within the aim
//!     leave awake only the blocks that have the gap, and those around them
//!     widen the palettes that hold the bound back
//! until the gap stops closing or the budget is spent, and then try expansion moves
//! ```
//!
//! The local gaps add up to the subproblem's duality gap, and after a few sweeps most blocks have none. So the work
//! follows the gap, as in the adaptive schedules of Tarlow, Batra, Kohli and Kolmogorov (2011).

use seamline_model::{InputError, Label, Side};

use crate::penalty::Way;
use crate::schedule::{Effort, Moves, share};
use crate::simd::Word;
use crate::subproblem::{Loader, LocalGaps, Seams, Subproblem};

/// Sweeps have stalled when so many evaluations have taken off less than an eighth of the gap. What is left is then
/// mostly at the seams, and waits for the neighbours.
const STALLED_EVALUATIONS: usize = 3;

/// The most sweeps between two evaluations, in a sliding band and otherwise.
const BAND_SWEEPS_MAX: u32 = 6;
const SWEEPS_MAX: u64 = 32;

/// The gap at which a solve may end.
#[derive(Clone, Copy, Default)]
pub(crate) struct Aim {
    /// As a part of the energy, before [`Effort::aim`] has been applied.
    pub tolerance: f64,
    /// What is allowed besides, in the job's units.
    pub leeway: i64,
}

impl Aim {
    pub fn within(tolerance: f64) -> Self {
        Aim { tolerance, ..Aim::default() }
    }
}

pub(crate) struct Solved {
    pub labels: Vec<Label>,
    pub local_gap: LocalGaps,
    pub pixel_sweeps: u64,
    pub has_met_aim: bool,
}

/// Raises the subproblem's bound and improves `labels`, until the gap is within the effort's aim, stops closing, or has
/// used up the effort's sweeps.
///
/// `labels` may be empty. They are only ever changed for the better, counting what the seams charge for them. `W` is
/// the integer type of the messages, and `loader` reads a block's scores from the model when they are needed.
pub(crate) fn solve<'a, W: Word>(
    subproblem: &mut Subproblem<'a, W>,
    loader: &mut Loader<'a, W>,
    mut labels: Vec<Label>,
    goal: Aim,
    effort: Effort,
) -> Result<Solved, InputError> {
    let aim = |local_gap: &LocalGaps| share(effort.aim * goal.tolerance, local_gap.energy()) + goal.leeway;
    let budget = u64::from(effort.sweeps) * subproblem.rect.area() as u64;
    let mut local_gap = LocalGaps::new(subproblem.blocks.len());
    if subproblem.blocks.iter().any(|block| !block.is_awake) {
        subproblem.measure(&labels, &mut local_gap);
        wake_kept(subproblem, &local_gap, effort);
    }
    if effort.is_exhaustive {
        loader.read_awake(subproblem)?;
        for index in subproblem.awake() {
            if !subproblem.blocks[index].palette.is_whole() {
                loader.widen(subproblem, index, None)?;
            }
        }
    }

    let mut gap_history = Vec::new();
    let mut pixel_sweeps = 0;
    let mut sweeps = effort.opening_sweeps;
    loop {
        // Rounding alternates between scan order and its reverse. The two go wrong in different places, so the better
        // parts of both are far better than either.
        let way = if gap_history.len().is_multiple_of(2) { Way::Forward } else { Way::Backward };
        loader.read_awake(subproblem)?;
        let (mut proposal, regrets) = sweep_and_round(subproblem, sweeps, effort, way, &labels);
        pixel_sweeps += u64::from(sweeps) * subproblem.awake_pixels();
        fuse(subproblem, &mut labels, &mut proposal, effort.moves);

        subproblem.measure(&labels, &mut local_gap);
        let target = aim(&local_gap);
        if local_gap.total() <= target {
            break;
        }
        gap_history.push(local_gap.total());

        // The ring is the four blocks beside a troubled one. Bands are used on noise, which is mended where it lies, so
        // with them a neighbour that has no gap of its own is woken only at every third evaluation.
        let whole_ring = effort.band_rows.is_none() || gap_history.len().is_multiple_of(3);
        wake_troubled(subproblem, &local_gap, target, whole_ring);
        loader.read_awake(subproblem)?;
        if has_stalled(&gap_history) || pixel_sweeps >= budget {
            if effort.moves == Moves::Expansions || subproblem.awake().len() <= subproblem.blocks.len() / 8 {
                subproblem.expand(&mut labels, &proposal);
                subproblem.measure(&labels, &mut local_gap);
            }
            break;
        }

        // A block's regret is how much the rounding would have preferred its rest lane to the labels that it chose, and
        // a large one widens the palette. But the rest lane can also loosen the bound through a fractional solution,
        // which no rounding shows. So for a thorough effort the local gap is reason enough.
        let block_target = target / subproblem.blocks.len() as i64;
        for index in subproblem.awake() {
            let is_suspect = effort.is_thorough && gap_history.len() == 1 && local_gap.blocks[index] > block_target;
            if (regrets[index] > block_target || is_suspect) && !subproblem.blocks[index].palette.is_whole() {
                loader.widen(subproblem, index, Some(&labels))?;
            }
        }

        sweeps = if effort.band_rows.is_some() {
            // Noise loses half its gap in about two sweeps, and an evaluation costs several.
            let halvings = (local_gap.total() / target.max(1)).checked_ilog2().unwrap_or(0);
            (2 * halvings).max(2 + gap_history.len() as u32 / 4).min(BAND_SWEEPS_MAX)
        } else {
            // A gap that needs messages from far away closes about as 1 / sweeps, so the sweeps between two evaluations
            // double.
            let affordable = (budget - pixel_sweeps) / subproblem.awake_pixels().max(1);
            (2 * sweeps).min(affordable.clamp(2, SWEEPS_MAX) as u32)
        };
    }
    let has_met_aim = local_gap.total() <= aim(&local_gap);
    Ok(Solved { labels, local_gap, pixel_sweeps, has_met_aim })
}

/// Returns `labels` with the blocks that are awake rounded anew, and each block's [regret](Subproblem::round).
fn sweep_and_round<W: Word>(
    subproblem: &mut Subproblem<'_, W>,
    sweeps: u32,
    effort: Effort,
    way: Way,
    labels: &[Label],
) -> (Vec<Label>, Vec<i64>) {
    let mut proposal = if labels.is_empty() { vec![0; subproblem.rect.area()] } else { labels.to_vec() };
    if let Some(rows) = effort.band_rows {
        let regrets = subproblem.sweep_in_bands(sweeps as usize, rows, way, &mut proposal);
        return (proposal, regrets);
    }
    for _ in 1..sweeps {
        subproblem.sweep(Seams::Closed);
    }
    // Rounding needs the messages from the pixels that it has yet to label, so it comes after a pass in the opposite
    // direction.
    subproblem.pass_forward(Seams::Open);
    if way == Way::Forward {
        subproblem.pass_backward();
    }
    let regrets = subproblem.round(way, &mut proposal);
    if way == Way::Backward {
        subproblem.pass_backward();
    }
    (proposal, regrets)
}

/// A fusion move (Lempitsky, Rother, Roth and Blake 2010): takes into `labels` what is better in `proposal`.
fn fuse<W: Word>(subproblem: &Subproblem<'_, W>, labels: &mut Vec<Label>, proposal: &mut [Label], moves: Moves) {
    if labels.is_empty() {
        labels.extend_from_slice(proposal);
        return;
    }
    match moves {
        Moves::Quick => subproblem.improve(labels, proposal),
        Moves::Lines => {
            subproblem.relabel_lines(proposal);
            subproblem.improve_by_cut(labels, proposal);
        }
        Moves::Expansions => subproblem.improve_by_cut(labels, proposal),
    }
}

fn has_stalled(gap_history: &[i64]) -> bool {
    match gap_history.last_chunk::<{ STALLED_EVALUATIONS + 1 }>() {
        Some([before, .., now]) => 8 * now > 7 * before,
        None => false,
    }
}

/// Of the blocks whose messages were kept from the last visit, wakes those in which the new multipliers have opened a
/// local gap, and their neighbours. A thorough effort wakes all.
fn wake_kept<W: Word>(subproblem: &mut Subproblem<'_, W>, local_gap: &LocalGaps, effort: Effort) {
    let was_awake = subproblem.awake();
    wake_troubled(subproblem, local_gap, 0, true);
    for (index, block) in subproblem.blocks.iter_mut().enumerate() {
        block.is_awake |= effort.is_thorough || was_awake.binary_search(&index).is_ok();
    }
}

/// Leaves awake the blocks with the most local gap. Those that fall asleep have at most half the target between them.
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
    for (block, is_awake) in subproblem.blocks.iter_mut().zip(is_awake) {
        block.is_awake = is_awake;
    }
}
