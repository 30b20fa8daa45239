//! Works on a tile until its own gap is small or the round's budget is spent. Work goes where the gap is.
//!
//! After a few sweeps most blocks have no local gap at all. From then on only those that have, and the ring around them,
//! are swept and labeled. A block whose rest lane wins gets a wider palette, and what sweeps leave is tried with cuts.
//!
//! Sweeps close the bound's side of the gap sooner than the labeling's, so evaluations round forward and backward by
//! turns.

use seamline_model::{InputError, Label, Round, Side};

use crate::blanks::Blanks;
use crate::penalty::Way;
use crate::routes::{News, Routes, route};
use crate::simd::Word;
use crate::subproblem::{Loader, LocalGaps, Seams, Subproblem};
use crate::wake::Orders;

/// The part of the tolerance that a tile aims at. The rest is left for its seams.
const OWN_PART: f64 = 0.7;

/// The same in round 1 for a tile of more pixels than this, whose seams have less of the gap.
const LARGE_PART: f64 = 0.85;
const LARGE_PIXELS: usize = 128 * 128;

/// A round's work, in sweeps of the whole tile. The first has more, since an ordinary tile has no other.
const FIRST_BUDGET: u64 = 24;
const BUDGET: u64 = 12;

/// The sweeps before each evaluation of the labeling. An evaluation costs about one.
const SWEEPS: [usize; 12] = [3, 2, 2, 2, 3, 3, 3, 4, 4, 4, 5, 5];

/// The first round evaluates sooner, to find the blocks that need no more and those that need wider palettes.
const FIRST_SWEEPS: usize = 2;

/// The whole ring around the troubled blocks is woken at one evaluation in this many. Between, only its blocks with
/// local gap are.
const EVALUATIONS_BETWEEN_RINGS: usize = 3;

/// Sweeps have stalled when so many evaluations have taken off less than an eighth of the local gap. What is left is
/// then mostly at the seams, and waits for the neighbours' next seam messages.
const STALLED_EVALUATIONS: usize = 3;

/// Noise loses half its local gap in about two sweeps. So a first round that is far from its target evaluates less
/// often.
const SWEEPS_MAX: u32 = 6;

/// Cuts over a large area that did not pay are tried again once in this many rounds, starting with this one.
const ROUNDS_BETWEEN_CUTS: Round = 8;
const FIRST_CUTS: Round = 4;

/// From this round on, every block is swept, local gap is reason enough to widen one, and a tile with unrest takes no
/// short cuts.
const STUCK_ROUND: Round = 6;

/// Under a table, flows make a round about four times as dear. So they wait for this round, by which sweeps alone have
/// solved most blanks. The unit tests run only a few rounds, and must see them.
const FIRST_SETS: Round = if cfg!(test) { 1 } else { 256 };

pub(crate) struct Solved {
    pub labels: Vec<Label>,
    pub local_gap: LocalGaps,
    pub routes: [Routes; 4],
    pub pixel_sweeps: u64,
    pub is_solved: bool,
    /// For the next round: 0 if cuts paid, else a little above the local gap, so that new trouble is cut at once.
    pub cut_above: i64,
}

/// A round's work on one subproblem.
pub(crate) struct Work<'s, 'a, W> {
    subproblem: &'s mut Subproblem<'a, W>,
    loader: &'s mut Loader<'a, W>,
    blanks: &'s Blanks,
    orders: Orders,
    /// Those of the last round at first, if any. They are only ever changed for the better, as now steered.
    labels: Vec<Label>,
    local_gap: LocalGaps,
    pixel_sweeps: u64,
}

impl<'s, 'a, W: Word> Work<'s, 'a, W> {
    pub fn new(
        subproblem: &'s mut Subproblem<'a, W>,
        loader: &'s mut Loader<'a, W>,
        blanks: &'s Blanks,
        orders: Orders,
        labels: Vec<Label>,
    ) -> Self {
        Work {
            local_gap: LocalGaps::new(subproblem.blocks.len()),
            subproblem,
            loader,
            blanks,
            orders,
            labels,
            pixel_sweeps: 0,
        }
    }

    /// Cuts are worth trying if the sweeps leave more local gap than `cut_above`.
    pub fn solve(mut self, news: &News, cut_above: i64) -> Result<Solved, InputError> {
        let budget = if self.labels.is_empty() { FIRST_BUDGET } else { BUDGET } * self.subproblem.rect.area() as u64;
        // A tile that carries a flow for others spends its whole budget, whatever its own local gap.
        let carries = self.orders.unrest > 0 && (!self.blanks.is_empty() || !news.is_empty());
        let (mut cuts_paid, mut routes, mut gap_history) = (false, Default::default(), Vec::new());
        let is_thorough = carries || (self.orders.unrest > 0 && self.orders.round >= STUCK_ROUND);
        // A gap that lasts so long has to travel, and through blocks that have none of their own.
        self.wake_first(carries || self.orders.round >= STUCK_ROUND)?;
        for evaluation in 0..SWEEPS.len() {
            if carries && evaluation == 1 && self.may_route(news) {
                routes = route(self.subproblem, news, &mut self.labels);
            }
            let goes_on = carries && evaluation == 0;
            let way = if evaluation % 2 == 1 && !carries { Way::Backward } else { Way::Forward };
            let seams = if goes_on { Seams::Closed } else { Seams::Open };
            let (proposal, regrets) = self.sweep_and_evaluate(self.sweeps_before(evaluation, carries), seams, way);
            if self.is_solved() && !goes_on {
                break;
            }

            // The cause of local gap in a blank area may lie anywhere in it.
            let blanks_too = carries || self.is_suspect();
            let watched: Vec<bool> = self.blanks.watched.iter().map(|&is_watched| is_watched && blanks_too).collect();
            self.wake(&watched, is_thorough || (evaluation + 1) % EVALUATIONS_BETWEEN_RINGS == 0)?;
            gap_history.push(self.local_gap.total());
            let is_stalled = evaluation >= STALLED_EVALUATIONS
                && 8 * gap_history[evaluation] > 7 * gap_history[evaluation - STALLED_EVALUATIONS];
            if (is_stalled && !is_thorough && !blanks_too)
                || self.pixel_sweeps >= budget
                || evaluation + 1 == SWEEPS.len()
            {
                cuts_paid = self.try_cuts(&proposal, cut_above);
                break;
            }
            self.widen(&regrets, &watched, evaluation == 0 && self.orders.round >= STUCK_ROUND)?;
        }
        let cut_above = if cuts_paid { 0 } else { self.local_gap.total() + self.local_gap.total() / 4 };
        let (is_solved, Work { labels, local_gap, pixel_sweeps, .. }) = (self.is_solved(), self);
        Ok(Solved { is_solved, labels, local_gap, routes, pixel_sweeps, cut_above })
    }

    /// Where blocks are still asleep from the last round, wakes those in trouble under the seams' new multipliers.
    fn wake_first(&mut self, wakes_all: bool) -> Result<(), InputError> {
        let awake = self.subproblem.blocks.iter().zip(&self.blanks.watched);
        let needed: Vec<bool> = awake.map(|(block, &is_watched)| wakes_all || block.is_awake || is_watched).collect();
        if needed.contains(&false) {
            self.subproblem.measure(&self.labels, &mut self.local_gap);
        }
        self.wake(&needed, true)
    }

    fn wake(&mut self, needed: &[bool], whole_ring: bool) -> Result<(), InputError> {
        let target = self.target();
        wake_troubled(self.subproblem, &self.local_gap, target, needed, whole_ring);
        self.loader.read_awake(self.subproblem)
    }

    /// The tile's own gap that it aims at.
    fn aim(&self) -> f64 {
        let is_large = self.orders.round == 1 && self.subproblem.rect.area() > LARGE_PIXELS;
        self.orders.tolerance * if is_large { LARGE_PART } else { OWN_PART }
    }

    /// The local gap that this allows.
    fn target(&self) -> i64 {
        share(self.aim(), self.local_gap.energy())
    }

    fn is_suspect(&self) -> bool {
        self.blanks.local_gap(&self.local_gap) > self.blanks.allowance(&self.local_gap, self.aim())
    }

    fn is_solved(&self) -> bool {
        self.local_gap.total() <= self.target() && !self.is_suspect()
    }

    fn may_route(&self, news: &News) -> bool {
        let is_time = self.subproblem.units.penalty.is_potts() || self.orders.round >= FIRST_SETS;
        is_time && (self.blanks.is_wide || !news.is_empty())
    }

    fn sweeps_before(&self, evaluation: usize, carries: bool) -> usize {
        let sweeps = if carries && evaluation == 1 { BUDGET as usize - SWEEPS[0] } else { SWEEPS[evaluation] };
        if self.orders.round > 1 {
            return sweeps;
        } else if evaluation == 0 {
            return FIRST_SWEEPS;
        }
        let halvings = (self.local_gap.total() / self.target().max(1)).checked_ilog2().unwrap_or(0);
        sweeps.max((2 * halvings).min(SWEEPS_MAX) as usize)
    }

    /// The seams are closed in all but the `last` of the sweeps. Returns the rounding, and each block's regret.
    fn sweep_and_evaluate(&mut self, sweeps: usize, last: Seams, way: Way) -> (Vec<Label>, Vec<i64>) {
        let Work { subproblem, labels, .. } = self;
        let mut proposal = if labels.is_empty() { vec![0; subproblem.rect.area()] } else { labels.clone() };
        (1..sweeps).for_each(|_| subproblem.sweep(Seams::Closed));
        subproblem.pass_forward(last);
        let halfway = (way == Way::Backward).then(|| subproblem.round(way, &mut proposal));
        subproblem.pass_backward();
        let regrets = halfway.unwrap_or_else(|| subproblem.round(way, &mut proposal));
        if labels.is_empty() {
            labels.clone_from(&proposal);
        } else {
            subproblem.improve(labels, &mut proposal);
        }
        subproblem.measure(labels, &mut self.local_gap);
        let awake = subproblem.blocks.iter().filter(|block| block.is_awake).map(|block| block.height * block.width);
        self.pixel_sweeps += (sweeps * awake.sum::<usize>()) as u64;
        (proposal, regrets)
    }

    /// Widens the blocks that are awake and whose rest lane was preferred by more than their part of the target.
    ///
    /// Rounding does not see a rest lane that holds the bound back only as a fraction. So once a tile `is_stuck`, as
    /// much local gap is reason enough.
    fn widen(&mut self, regrets: &[i64], watched: &[bool], is_stuck: bool) -> Result<(), InputError> {
        let part = self.target() / self.subproblem.blocks.len() as i64;
        for index in self.subproblem.awake() {
            let allowance = if watched[index] { 0 } else { part };
            let is_due = regrets[index] > allowance || (is_stuck && self.local_gap.blocks[index] > allowance);
            if is_due && !self.subproblem.blocks[index].palette.is_whole() {
                self.loader.widen(self.subproblem, index, &self.labels)?;
            }
        }
        Ok(())
    }

    /// Returns whether cuts were made, and took off an eighth of the local gap.
    fn try_cuts(&mut self, rival: &[Label], cut_above: i64) -> bool {
        let (before, is_small) =
            (self.local_gap.total(), self.subproblem.awake().len() <= self.subproblem.blocks.len() / 8);
        if is_small || are_cuts_due(self.orders.round, self.blanks, before > cut_above) {
            self.subproblem.expand(&mut self.labels, rival);
            self.subproblem.measure(&self.labels, &mut self.local_gap);
            return before - self.local_gap.total() > before / 8;
        }
        false
    }
}

/// Over a large area, cuts are dear.
fn are_cuts_due(round: Round, blanks: &Blanks, are_promising: bool) -> bool {
    // Until a wide blank has heard from its shores, they would only perfect the wrong labeling.
    let is_early = blanks.is_wide && round < FIRST_CUTS;
    // Two rounds running, since a tile may rest in one.
    (are_promising && !is_early) || (FIRST_CUTS..FIRST_CUTS + 2).contains(&(round % ROUNDS_BETWEEN_CUTS))
}

/// Wakes the `watched` blocks, and those with the most local gap until half the target is left.
///
/// Their neighbours wake too: the `whole_ring` of them, or only those that have some local gap.
fn wake_troubled<W: Word>(
    subproblem: &mut Subproblem<'_, W>,
    local_gap: &LocalGaps,
    target: i64,
    watched: &[bool],
    whole_ring: bool,
) {
    let mut troubled: Vec<usize> = (0..subproblem.blocks.len()).filter(|&index| local_gap.blocks[index] > 0).collect();
    troubled.sort_by_key(|&index| local_gap.blocks[index]);
    let mut left = 0;
    troubled.retain(|&index| {
        left += local_gap.blocks[index];
        left > target / 2 || watched[index]
    });
    let mut awake = watched.to_vec();
    for index in troubled {
        Side::ALL
            .into_iter()
            .filter_map(|side| subproblem.beside(index, side))
            .filter(|&near| whole_ring || local_gap.blocks[near] > 0)
            .chain([index])
            .for_each(|near| awake[near] = true);
    }
    subproblem.blocks.iter_mut().zip(awake).for_each(|(block, is_awake)| block.is_awake = is_awake);
}

/// A fraction of an energy. One multiplication rounds the same way on every processor.
pub(crate) fn share(fraction: f64, energy: i64) -> i64 {
    (fraction * energy.max(0) as f64) as i64
}
