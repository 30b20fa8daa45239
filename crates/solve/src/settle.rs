//! Works on a tile until its own gap is small or the round's budget is spent. Work goes where the gap is.
//!
//! After a few sweeps most blocks have no slack at all. From then on only those that have, and the ring around them,
//! are swept and labeled. A block whose rest lane wins gets a wider palette, and what sweeps leave is tried with cuts.

use seamline_model::{InputError, Label, Round, Side};

use crate::blanks::Blanks;
use crate::routes::{News, Routes, route};
use crate::sheet::{Loader, Seams, Sheet, Slack};
use crate::simd::Word;
use crate::wake::Orders;

/// The part of the tolerance that a tile aims at. The rest is left for its seams.
const OWN_PART: f64 = 0.7;

/// The same in round 1 for a tile of more pixels than this, whose seams have less of the gap.
const LARGE_PART: f64 = 0.8;
const LARGE_PIXELS: usize = 128 * 128;

/// A round's work, in sweeps of the whole tile. The first has more, since an ordinary tile has no other.
const FIRST_BUDGET: u64 = 24;
const BUDGET: u64 = 12;

/// The sweeps before each look at the labeling. A look costs about two.
const SWEEPS: [usize; 12] = [3, 2, 2, 2, 3, 3, 3, 4, 4, 4, 5, 5];

/// Noise loses half its slack in about two sweeps. So a first round that is far from its target looks less often.
const SWEEPS_MAX: u32 = 6;

/// Cuts over a large area that did not pay are tried again once in this many rounds, starting with this one.
const ROUNDS_BETWEEN_CUTS: Round = 8;
const FIRST_CUTS: Round = 4;

/// From this round on, slack is reason enough to widen a block.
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

/// `labels` are those of the last round, if any. They are only ever changed for the better, as now steered.
/// Cuts are worth trying if the sweeps leave more slack than `cut_above`.
pub(crate) fn settle<W: Word>(
    sheet: &mut Sheet<'_, W>,
    loader: &mut Loader<'_, W>,
    blanks: &Blanks,
    labels: Option<Vec<Label>>,
    news: &News,
    orders: Orders,
    cut_above: i64,
) -> Result<Solved, InputError> {
    let (pixels, blocks) = (sheet.rect.area(), sheet.blocks.len());
    let budget = if labels.is_none() { FIRST_BUDGET } else { BUDGET } * pixels as u64;
    let is_called = !news.is_empty();
    let carries = orders.unrest > 0 && (!blanks.is_empty() || is_called);
    let (mut labels, mut slack) = (labels.unwrap_or_default(), Slack::new(blocks));
    let (mut pixel_sweeps, mut cuts_paid, mut routes) = (0, false, Default::default());
    let aim = orders.tolerance * if orders.round == 1 && pixels > LARGE_PIXELS { LARGE_PART } else { OWN_PART };
    let target = |slack: &Slack| share(aim, slack.energy());
    let is_doubtful = |slack: &Slack| blanks.slack(slack) > blanks.allowance(slack, aim);
    let is_settled = |slack: &Slack| slack.total() <= target(slack) && !is_doubtful(slack);

    for (look, mut sweeps) in SWEEPS.into_iter().enumerate() {
        if carries && look == 1 {
            sweeps = BUDGET as usize - SWEEPS[0];
            if (blanks.is_wide || is_called) && (sheet.units.penalty.is_potts() || orders.round >= FIRST_SETS) {
                routes = route(sheet, news, &mut labels);
            }
        }
        if orders.round == 1 && look > 0 {
            let halvings = (slack.total() / target(&slack).max(1)).checked_ilog2().unwrap_or(0);
            sweeps = sweeps.max((2 * halvings).min(SWEEPS_MAX) as usize);
        }
        let goes_on = carries && look == 0;
        for sweep in 1..=sweeps {
            sheet.sweep(if sweep < sweeps || goes_on { Seams::Closed } else { Seams::Open });
        }
        let awake = sheet.blocks.iter().filter(|block| block.is_awake).map(|block| block.height * block.width);
        pixel_sweeps += (sweeps * awake.sum::<usize>()) as u64;

        let (proposal, regrets) = relabel(sheet, &mut labels);
        sheet.measure(&labels, &mut slack);
        if is_settled(&slack) && !goes_on {
            break;
        }

        // The cause of slack in a blank area may lie anywhere in it.
        let blanks_too = carries || is_doubtful(&slack);
        let watched: Vec<bool> = blanks.watched.iter().map(|&is_watched| is_watched && blanks_too).collect();
        wake_troubled(sheet, &slack, target(&slack), &watched);
        if pixel_sweeps >= budget || look + 1 == SWEEPS.len() {
            if are_cuts_due(orders.round, blanks, slack.total() > cut_above) || sheet.awake().len() <= blocks / 8 {
                let before = slack.total();
                sheet.expand(&mut labels, &proposal);
                sheet.measure(&labels, &mut slack);
                cuts_paid = before - slack.total() > before / 8;
            }
            break;
        }
        let allowance = target(&slack) / blocks as i64;
        for index in sheet.awake() {
            let allowance = if watched[index] { 0 } else { allowance };
            // Rounding does not see a rest lane that holds the bound back only as a fraction, so old slack counts too.
            let is_stuck = look == 0 && orders.round >= STUCK_ROUND && slack.blocks[index] > allowance;
            if (regrets[index] > allowance || is_stuck) && !sheet.blocks[index].palette.is_whole() {
                loader.widen(sheet, index, &labels)?;
            }
        }
    }
    let cut_above = if cuts_paid { 0 } else { slack.total() + slack.total() / 4 };
    Ok(Solved { is_settled: is_settled(&slack), labels, slack, routes, pixel_sweeps, cut_above })
}

/// Rounds the blocks that are awake, and takes what is better. Returns that rounding, and each block's regret.
fn relabel<W: Word>(sheet: &Sheet<'_, W>, labels: &mut Vec<Label>) -> (Vec<Label>, Vec<i64>) {
    let mut proposal = if labels.is_empty() { vec![0; sheet.rect.area()] } else { labels.clone() };
    let regrets = sheet.round(&mut proposal);
    // The very first labeling is either good enough or about to be replaced.
    if labels.is_empty() {
        labels.clone_from(&proposal);
    } else {
        sheet.polish(&mut proposal);
        sheet.fuse(labels, &proposal);
    }
    (proposal, regrets)
}

/// Over a large area, cuts are dear.
fn are_cuts_due(round: Round, blanks: &Blanks, look_promising: bool) -> bool {
    // Until a wide blank has heard from its shores, they would only perfect the wrong labeling.
    let is_early = blanks.is_wide && round < FIRST_CUTS;
    // Two rounds running, since a tile may rest in one.
    (look_promising && !is_early) || (FIRST_CUTS..FIRST_CUTS + 2).contains(&(round % ROUNDS_BETWEEN_CUTS))
}

/// Wakes the `watched` blocks, and those with the most slack and their neighbours, until half the target is left.
fn wake_troubled<W: Word>(sheet: &mut Sheet<'_, W>, slack: &Slack, target: i64, watched: &[bool]) {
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
            .chain([index])
            .for_each(|near| awake[near] = true);
    }
    sheet.blocks.iter_mut().zip(awake).for_each(|(block, is_awake)| block.is_awake = is_awake);
}

/// A fraction of an energy. One multiplication rounds the same way on every processor.
pub(crate) fn share(fraction: f64, energy: i64) -> i64 {
    (fraction * energy.max(0) as f64) as i64
}
