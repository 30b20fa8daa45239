//! Works on a tile until its own gap is small or the round's budget is spent. Work goes where the gap is.
//!
//! After a few sweeps most blocks have no slack at all. From then on only those that have, and the ring around them,
//! are swept and labeled. A block whose rest lane wins gets a wider palette, and what sweeps leave is tried with cuts.

use seamline_model::{InputError, Label, Rect, Round, Side};
use twox_hash::XxHash3_64;

use crate::blanks::Blanks;
use crate::sheet::{Loader, Sheet, Slack, Split};
use crate::simd::Word;

/// The part of the tolerance that a tile aims at. The rest is left for its seams.
const OWN_PART: f64 = 0.7;

/// A round's work, in sweeps of the whole tile. The first has more, since an ordinary tile has no other.
const FIRST_BUDGET: u64 = 24;
const BUDGET: u64 = 12;

/// The sweeps before each look at the labeling. A look costs about two.
const SWEEPS: [usize; 12] = [3, 2, 2, 2, 3, 3, 3, 4, 4, 4, 5, 5];

/// Noise loses half its slack in about two sweeps. So a first round that is far from its target looks less often.
const SWEEPS_MAX: u32 = 6;

/// Cuts over a large area that did not pay are tried again once in this many rounds.
const ROUNDS_BETWEEN_CUTS: Round = 8;

/// From this round on, slack is reason enough to widen a block.
const STUCK_ROUND: Round = 6;

/// What a round asks of a tile.
#[derive(Clone, Copy)]
pub(crate) struct Orders {
    pub round: Round,
    pub tolerance: f64,
    /// Whether the tile's gap was over the tolerance.
    pub is_over: bool,
    /// Above 0, blank blocks are swept for the sake of other tiles, whatever their own slack.
    pub unrest: u8,
    /// Cuts are worth trying if the sweeps leave more slack than this.
    pub cut_above: i64,
}

pub(crate) struct Solved {
    pub labels: Vec<Label>,
    pub slack: Slack,
    pub pixel_sweeps: u64,
    pub is_settled: bool,
    /// For the next round: 0 if cuts paid, else a little above the slack, so that new trouble is cut at once.
    pub cut_above: i64,
}

/// `labels` are those of the last round, if any. They are only ever changed for the better, as now steered.
pub(crate) fn settle<W: Word>(
    sheet: &mut Sheet<'_, W>,
    loader: &mut Loader<'_, W>,
    blanks: &Blanks,
    labels: Option<Vec<Label>>,
    orders: Orders,
) -> Result<Solved, InputError> {
    let (pixels, blocks) = (sheet.rect.area(), sheet.blocks.len());
    let budget = if labels.is_none() { FIRST_BUDGET } else { BUDGET } * pixels as u64;
    let carries = orders.unrest > 0 && !blanks.is_empty();
    let mut count = 0;
    let (mut labels, mut slack) = (labels.unwrap_or_default(), Slack::new(blocks));
    let (mut pixel_sweeps, mut cuts_paid) = (0, false);
    let target = |slack: &Slack| share(OWN_PART * orders.tolerance, slack.energy());
    let is_doubtful = |slack: &Slack| blanks.slack(slack) > blanks.allowance(slack, OWN_PART * orders.tolerance);
    let is_settled = |slack: &Slack| slack.total() <= target(slack) && !is_doubtful(slack);

    for (look, mut sweeps) in SWEEPS.into_iter().enumerate() {
        if carries && look == 1 {
            sweeps = BUDGET as usize - SWEEPS[0];
        }
        if orders.round == 1 && look > 0 {
            let halvings = (slack.total() / target(&slack).max(1)).checked_ilog2().unwrap_or(0);
            sweeps = sweeps.max((2 * halvings).min(SWEEPS_MAX) as usize);
        }
        for i in 0..sweeps {
            use crate::knob;
            let (rect, per_pass) = (sheet.rect, knob("PP", 0.) as u64);
            let (mut pure, mostly) = (knob("PURE", 2.) as u64, knob("MOSTLY", 0.) as u64);
            if i + 1 == sweeps && look == 1 && knob("LAST", -1.) >= 0. { pure = knob("LAST", 0.) as u64 }
            if knob("OFF", 0.) > 0. && orders.round / knob("OFF", 0.) as u32 % 2 == 1 { pure = 0 }
            sheet.sweep_with(if i + 1 == sweeps && !(carries && look == 0) { 0 } else { knob("REFL", 0.) as u32 }, |way| {
                let key = [rect.top, rect.left, orders.round.into(), count, per_pass * way].map(u64::to_le_bytes);
                let hash = XxHash3_64::oneshot(key.as_flattened());
                let (kind, axis) = (hash % 8, (hash >> 8) as usize % 2);
                if axis_of(orders.round) < 2 { [Split::Across, Split::Down][axis_of(orders.round)] } else if kind < pure { [Split::Across, Split::Down][axis] } else if kind < pure + mostly { [Split::MostlyAcross, Split::MostlyDown][axis] } else { Split::Even }
            });
            count += 1;
        }
        let awake = sheet.blocks.iter().filter(|block| block.is_awake).map(|block| block.height * block.width);
        pixel_sweeps += (sweeps * awake.sum::<usize>()) as u64;

        let mut proposal = if labels.is_empty() { vec![0; pixels] } else { labels.clone() };
        let regrets = sheet.round(&mut proposal);
        // The very first labeling is either good enough or about to be replaced.
        if labels.is_empty() {
            labels.clone_from(&proposal);
        } else {
            sheet.polish(&mut proposal);
        }
        sheet.fuse(&mut labels, &proposal);
        sheet.measure(&labels, &mut slack);
        if is_settled(&slack) && !(carries && look == 0) {
            break;
        }

        // The cause of slack in a blank area may lie anywhere in it.
        let blanks_too = carries || is_doubtful(&slack);
        let watched: Vec<bool> = blanks.watched.iter().map(|&is_watched| is_watched && blanks_too).collect();
        wake_troubled(sheet, &slack, target(&slack), &watched);
        if pixel_sweeps >= budget || look + 1 == SWEEPS.len() {
            // Two rounds running, since a tile may rest in one.
            let is_due = matches!(orders.round % ROUNDS_BETWEEN_CUTS, 4 | 5);
            if crate::knob("CUT", 1.) > 0. && (slack.total() > orders.cut_above || is_due || sheet.awake().len() <= blocks / 8) {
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
    Ok(Solved { is_settled: is_settled(&slack), labels, slack, pixel_sweeps, cut_above })
}

/// Even shares carry belief along a diagonal and back, and sideways only by diffusion. That does for noise, but in a
/// blank area it must travel far in any direction, so there one sweep in eight goes along rows and one along columns.
/// A hash picks them: any short cycle leaves belief circling in an orbit that never meets the seam that needs it.
fn blank_splits(rect: Rect, round: Round) -> impl Iterator<Item = Split> {
    (0..).map(move |sweep| {
        let key = [rect.top, rect.left, round.into(), sweep].map(u64::to_le_bytes);
        [Split::Across, Split::Down, Split::Even][(XxHash3_64::oneshot(key.as_flattened()) % 8).min(2) as usize]
    })
}

/// Wakes the blocks with the most slack, until the others have half the target left, those around them, and the `watched`.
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
pub fn axis_of(round: Round) -> usize { let n = crate::knob("AX", 0.) as u32; if n == 0 || round < 8 { 2 } else { (round / crate::knob("AP", 2.) as u32 % n) as usize } }
