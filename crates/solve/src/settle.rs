//! Works on a tile until its own gap is small or the round's budget is spent. Work goes where the gap is.
//!
//! After a few sweeps most blocks have no slack at all. From then on only those that have, and the ring around them,
//! are swept and labeled. A block whose rest lane wins gets a wider palette, and what sweeps leave is tried with cuts.
//!
//! Sweeps close the bound's side of the gap sooner than the labeling's, so the looks round forward and backward by turns.

use seamline_model::{InputError, Label, Round, Side};

use crate::blanks::Blanks;
use crate::penalty::Way;
use crate::routes::{News, Routes, route};
use crate::sheet::{Loader, Seams, Sheet, Slack};
use crate::simd::Word;
use crate::wake::Orders;

/// The part of the tolerance that a tile aims at. The rest is left for its seams.
const OWN_PART: f64 = 0.7;

/// The same in round 1 for a tile of more pixels than this, whose seams have less of the gap.
const LARGE_PART: f64 = 0.85;
const LARGE_PIXELS: usize = 128 * 128;

/// A round's work, in sweeps of the whole tile. The first has more, since an ordinary tile has no other.
const FIRST_BUDGET: u64 = 24;
const BUDGET: u64 = 12;

/// The sweeps before each look at the labeling. A look costs about one.
const SWEEPS: [usize; 12] = [3, 2, 2, 2, 3, 3, 3, 4, 4, 4, 5, 5];

/// The first round looks sooner, to find the blocks that need no more and those that need wider palettes.
const FIRST_SWEEPS: usize = 2;

/// The whole ring around the troubled blocks is woken at one look in this many. Between, only its blocks with slack are.
const LOOKS_BETWEEN_RINGS: usize = 3;

/// Sweeps have stalled when so many looks have taken off less than an eighth of the slack. What is left is then mostly
/// at the seams, and waits for the neighbours' next offers.
const STALLED_LOOKS: usize = 3;

/// Noise loses half its slack in about two sweeps. So a first round that is far from its target looks less often.
const SWEEPS_MAX: u32 = 6;

/// Cuts over a large area that did not pay are tried again once in this many rounds, starting with this one.
const ROUNDS_BETWEEN_CUTS: Round = 8;
const FIRST_CUTS: Round = 4;

/// From this round on, every block is swept, slack is reason enough to widen one, and a tile with unrest takes no short cuts.
const STUCK_ROUND: Round = 6;

/// Under a table, flows make a round about four times as dear. So they wait for this round, by which sweeps alone have
/// settled most blanks. The unit tests run only a few rounds, and must see them.
const FIRST_SETS: Round = if cfg!(test) { 1 } else { 256 };

pub(crate) struct Solved {
    pub labels: Vec<Label>,
    pub slack: Slack,
    pub routes: [Routes; 4],
    pub pixel_sweeps: u64,
    pub is_settled: bool,
    /// For the next round: 0 if cuts paid, else a little above the slack, so that new trouble is cut at once.
    pub cut_above: i64,
}

/// A round's work on one sheet.
pub(crate) struct Work<'s, 'a, W> {
    sheet: &'s mut Sheet<'a, W>,
    loader: &'s mut Loader<'a, W>,
    blanks: &'s Blanks,
    orders: Orders,
    /// Those of the last round at first, if any. They are only ever changed for the better, as now steered.
    labels: Vec<Label>,
    slack: Slack,
    pixel_sweeps: u64,
}

impl<'s, 'a, W: Word> Work<'s, 'a, W> {
    pub fn new(
        sheet: &'s mut Sheet<'a, W>,
        loader: &'s mut Loader<'a, W>,
        blanks: &'s Blanks,
        orders: Orders,
        labels: Vec<Label>,
    ) -> Self {
        Work { slack: Slack::new(sheet.blocks.len()), sheet, loader, blanks, orders, labels, pixel_sweeps: 0 }
    }

    /// Cuts are worth trying if the sweeps leave more slack than `cut_above`.
    pub fn settle(mut self, news: &News, cut_above: i64) -> Result<Solved, InputError> {
        let budget = if self.labels.is_empty() { FIRST_BUDGET } else { BUDGET } * self.sheet.rect.area() as u64;
        // A tile that carries a flow for others spends its whole budget, whatever its own slack.
        let carries = self.orders.unrest > 0 && (!self.blanks.is_empty() || !news.is_empty());
        let (mut cuts_paid, mut routes, mut slacks) = (false, Default::default(), Vec::new());
        let is_thorough = carries || (self.orders.unrest > 0 && self.orders.round >= STUCK_ROUND);
        // Slack that lasts so long has to travel, and through blocks that have none of their own.
        self.wake_first(carries || self.orders.round >= STUCK_ROUND)?;
        for look in 0..SWEEPS.len() {
            if carries && look == 1 && self.may_route(news) {
                routes = route(self.sheet, news, &mut self.labels);
            }
            let goes_on = carries && look == 0;
            let way = if look % 2 == 1 && !carries { Way::Backward } else { Way::Forward };
            let seams = if goes_on { Seams::Closed } else { Seams::Open };
            let (proposal, regrets) = self.sweep_and_look(self.sweeps_before(look, carries), seams, way);
            if self.is_settled() && !goes_on {
                break;
            }

            // The cause of slack in a blank area may lie anywhere in it.
            let blanks_too = carries || self.is_doubtful();
            let watched: Vec<bool> = self.blanks.watched.iter().map(|&is_watched| is_watched && blanks_too).collect();
            self.wake(&watched, is_thorough || (look + 1) % LOOKS_BETWEEN_RINGS == 0)?;
            slacks.push(self.slack.total());
            let is_stalled = look >= STALLED_LOOKS && 8 * slacks[look] > 7 * slacks[look - STALLED_LOOKS];
            if (is_stalled && !is_thorough && !blanks_too) || self.pixel_sweeps >= budget || look + 1 == SWEEPS.len() {
                cuts_paid = self.try_cuts(&proposal, cut_above);
                break;
            }
            self.widen(&regrets, &watched, look == 0 && self.orders.round >= STUCK_ROUND)?;
        }
        let cut_above = if cuts_paid { 0 } else { self.slack.total() + self.slack.total() / 4 };
        let (is_settled, Work { labels, slack, pixel_sweeps, .. }) = (self.is_settled(), self);
        Ok(Solved { is_settled, labels, slack, routes, pixel_sweeps, cut_above })
    }

    /// Where blocks are still asleep from the last round, wakes those in trouble under the seams' new multipliers.
    fn wake_first(&mut self, wakes_all: bool) -> Result<(), InputError> {
        let awake = self.sheet.blocks.iter().zip(&self.blanks.watched);
        let needed: Vec<bool> = awake.map(|(block, &is_watched)| wakes_all || block.is_awake || is_watched).collect();
        if needed.contains(&false) {
            self.sheet.measure(&self.labels, &mut self.slack);
        }
        self.wake(&needed, true)
    }

    fn wake(&mut self, needed: &[bool], whole_ring: bool) -> Result<(), InputError> {
        let target = self.target();
        wake_troubled(self.sheet, &self.slack, target, needed, whole_ring);
        self.loader.read_awake(self.sheet)
    }

    /// The tile's own gap that it aims at.
    fn aim(&self) -> f64 {
        let is_large = self.orders.round == 1 && self.sheet.rect.area() > LARGE_PIXELS;
        self.orders.tolerance * if is_large { LARGE_PART } else { OWN_PART }
    }

    /// The slack that this allows.
    fn target(&self) -> i64 {
        share(self.aim(), self.slack.energy())
    }

    fn is_doubtful(&self) -> bool {
        self.blanks.slack(&self.slack) > self.blanks.allowance(&self.slack, self.aim())
    }

    fn is_settled(&self) -> bool {
        self.slack.total() <= self.target() && !self.is_doubtful()
    }

    fn may_route(&self, news: &News) -> bool {
        let is_time = self.sheet.units.penalty.is_potts() || self.orders.round >= FIRST_SETS;
        is_time && (self.blanks.is_wide || !news.is_empty())
    }

    fn sweeps_before(&self, look: usize, carries: bool) -> usize {
        let sweeps = if carries && look == 1 { BUDGET as usize - SWEEPS[0] } else { SWEEPS[look] };
        if self.orders.round > 1 {
            return sweeps;
        } else if look == 0 {
            return FIRST_SWEEPS;
        }
        let halvings = (self.slack.total() / self.target().max(1)).checked_ilog2().unwrap_or(0);
        sweeps.max((2 * halvings).min(SWEEPS_MAX) as usize)
    }

    /// The seams are closed in all but the `last` of the sweeps. Returns the rounding, and each block's regret.
    fn sweep_and_look(&mut self, sweeps: usize, last: Seams, way: Way) -> (Vec<Label>, Vec<i64>) {
        let Work { sheet, labels, .. } = self;
        let mut proposal = if labels.is_empty() { vec![0; sheet.rect.area()] } else { labels.clone() };
        (1..sweeps).for_each(|_| sheet.sweep(Seams::Closed));
        sheet.pass_forward(last);
        let halfway = (way == Way::Backward).then(|| sheet.round(way, &mut proposal));
        sheet.pass_backward();
        let regrets = halfway.unwrap_or_else(|| sheet.round(way, &mut proposal));
        if labels.is_empty() {
            labels.clone_from(&proposal);
        } else {
            sheet.improve(labels, &mut proposal);
        }
        sheet.measure(labels, &mut self.slack);
        let awake = sheet.blocks.iter().filter(|block| block.is_awake).map(|block| block.height * block.width);
        self.pixel_sweeps += (sweeps * awake.sum::<usize>()) as u64;
        (proposal, regrets)
    }

    /// Widens the blocks that are awake and whose rest lane was preferred by more than their part of the target.
    ///
    /// Rounding does not see a rest lane that holds the bound back only as a fraction. So once a tile `is_stuck`, as
    /// much slack is reason enough.
    fn widen(&mut self, regrets: &[i64], watched: &[bool], is_stuck: bool) -> Result<(), InputError> {
        let part = self.target() / self.sheet.blocks.len() as i64;
        for index in self.sheet.awake() {
            let allowance = if watched[index] { 0 } else { part };
            let is_due = regrets[index] > allowance || (is_stuck && self.slack.blocks[index] > allowance);
            if is_due && !self.sheet.blocks[index].palette.is_whole() {
                self.loader.widen(self.sheet, index, &self.labels)?;
            }
        }
        Ok(())
    }

    /// Returns whether cuts were made, and took off an eighth of the slack.
    fn try_cuts(&mut self, rival: &[Label], cut_above: i64) -> bool {
        let (before, is_small) = (self.slack.total(), self.sheet.awake().len() <= self.sheet.blocks.len() / 8);
        if is_small || are_cuts_due(self.orders.round, self.blanks, before > cut_above) {
            self.sheet.expand(&mut self.labels, rival);
            self.sheet.measure(&self.labels, &mut self.slack);
            return before - self.slack.total() > before / 8;
        }
        false
    }
}

/// Over a large area, cuts are dear.
fn are_cuts_due(round: Round, blanks: &Blanks, look_promising: bool) -> bool {
    // Until a wide blank has heard from its shores, they would only perfect the wrong labeling.
    let is_early = blanks.is_wide && round < FIRST_CUTS;
    // Two rounds running, since a tile may rest in one.
    (look_promising && !is_early) || (FIRST_CUTS..FIRST_CUTS + 2).contains(&(round % ROUNDS_BETWEEN_CUTS))
}

/// Wakes the `watched` blocks, and those with the most slack until half the target is left.
///
/// Their neighbours wake too: the `whole_ring` of them, or only those that have some slack.
fn wake_troubled<W: Word>(sheet: &mut Sheet<'_, W>, slack: &Slack, target: i64, watched: &[bool], whole_ring: bool) {
    let mut troubled: Vec<usize> = (0..sheet.blocks.len()).filter(|&index| slack.blocks[index] > 0).collect();
    troubled.sort_by_key(|&index| slack.blocks[index]);
    let mut left = 0;
    troubled.retain(|&index| {
        left += slack.blocks[index];
        left > target / 2 || watched[index]
    });
    let mut awake = watched.to_vec();
    for index in troubled {
        Side::ALL
            .into_iter()
            .filter_map(|side| sheet.beside(index, side))
            .filter(|&near| whole_ring || slack.blocks[near] > 0)
            .chain([index])
            .for_each(|near| awake[near] = true);
    }
    sheet.blocks.iter_mut().zip(awake).for_each(|(block, is_awake)| block.is_awake = is_awake);
}

/// A fraction of an energy. One multiplication rounds the same way on every processor.
pub(crate) fn share(fraction: f64, energy: i64) -> i64 {
    (fraction * energy.max(0) as f64) as i64
}
