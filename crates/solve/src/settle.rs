//! Works on a tile until its own gap is small or the round's budget is spent. Work goes where the gap is.
//!
//! After a few sweeps most blocks have no slack at all. From then on only those that have, and the ring around them,
//! are swept and labeled. A block whose rest lane wins gets a wider palette, and what sweeps leave is tried with cuts.

use seamline_model::{InputError, Label, Rect, Round};
use twox_hash::XxHash3_64;

use crate::knob;
use crate::sheet::{Loader, Sheet, Slack, Split};
use crate::simd::Word;

/// The part of the tolerance that a tile aims at. The rest is left for its seams.
const OWN_PART: f64 = 0.6;

/// A round's work, in sweeps of the whole tile. The first has more, since an ordinary tile has no other.
const FIRST_BUDGET: u64 = 24;
const BUDGET: u64 = 12;

/// The sweeps before each look at the labeling. A look costs about two.
const SWEEPS: [usize; 12] = [3, 2, 2, 2, 3, 3, 3, 4, 4, 4, 5, 5];

/// Cuts over a large area that did not pay are tried again once in this many rounds.
const ROUNDS_BETWEEN_CUTS: Round = 8;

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
    labels: Option<Vec<Label>>,
    orders: Orders,
) -> Result<Solved, InputError> {
    let (pixels, blocks) = (sheet.rect.area(), sheet.blocks.len());
    let budget = if labels.is_none() { FIRST_BUDGET } else { knob("BUDGET", 12.) as u64 } * pixels as u64;
    let carries = orders.unrest > 0 && sheet.blocks.iter().any(|block| block.is_blank);
    let mut count = 0;
    let (mut labels, mut slack) = (labels.unwrap_or_default(), Slack::new(blocks));
    let (mut pixel_sweeps, mut cuts_paid) = (0, false);
    let target = |slack: &Slack| share(OWN_PART * orders.tolerance, slack.energy());
    let is_settled = |sheet: &Sheet<'_, W>, slack: &Slack| slack.total() <= target(slack) && !is_doubtful(sheet, slack);

    for (look, mut sweeps) in SWEEPS.into_iter().enumerate() {
        if carries && look == 1 {
            sweeps = knob("BUDGET", 12.) as usize - SWEEPS[0];
        }
        for _ in 0..sweeps {
            if count > 0 && knob("DEP", 0.) > 0. && orders.round > 1 {
                sheet.deposit(knob("DEP", 0.) as usize);
            }
            let (rect, per_block, per_pass, per_sweep) = (sheet.rect, knob("PB", 0.) as u64, knob("PP", 0.) as u64, knob("PS", 1.) as u64);
            let (pure, mostly) = (knob("PURE", 2.) as u64, knob("MOSTLY", 0.) as u64);
            sheet.sweep_with(|block, way| {
                let key = [rect.top, rect.left, orders.round.into(), count * per_sweep, per_block * block as u64, per_pass * way].map(u64::to_le_bytes);
                let hash = XxHash3_64::oneshot(key.as_flattened());
                let (kind, axis) = (hash % 8, (hash >> 8) as usize % 2);
                if kind < pure { [Split::Across, Split::Down][axis] } else if kind < pure + mostly { [Split::MostlyAcross, Split::MostlyDown][axis] } else { Split::Even }
            });
            count += 1;
        }
        let awake = sheet.blocks.iter().filter(|block| block.is_awake).map(|block| block.height * block.width);
        pixel_sweeps += (sweeps * awake.sum::<usize>()) as u64;

        let mut proposal = if labels.is_empty() { vec![0; pixels] } else { labels.clone() };
        let regrets = sheet.round(&mut proposal);
        sheet.polish(&mut proposal);
        if labels.is_empty() {
            labels.clone_from(&proposal);
        }
        sheet.fuse(&mut labels, &proposal);
        sheet.measure(&labels, &mut slack);
        if is_settled(sheet, &slack) && !(carries && look == 0) {
            break;
        }

        wake_troubled(sheet, &slack, target(&slack), carries);
        if pixel_sweeps >= budget || look + 1 == SWEEPS.len() {
            let is_due = orders.round % ROUNDS_BETWEEN_CUTS == ROUNDS_BETWEEN_CUTS / 2;
            let is_due = is_due || (knob("REST", 0.) > 0. && orders.round % 8 == 5);
 if knob("CUT", 1.) > 0. && (slack.total() > orders.cut_above || is_due || sheet.awake().len() <= blocks / 8) {
                let before = slack.total();
                sheet.expand(&mut labels, &proposal);
                sheet.measure(&labels, &mut slack);
                cuts_paid = before - slack.total() > before / 8;
            }
            break;
        }
        let allowance = share(knob("REGRET", 1.), target(&slack)) / blocks as i64;
        for index in sheet.awake() {
            let allowance = if sheet.is_watched(index) { 0 } else { allowance };
            if regrets[index] > allowance && !sheet.blocks[index].palette.is_whole() {
                loader.widen(sheet, index, &labels)?;
            }
        }
    }
    let cut_above = if cuts_paid { 0 } else { slack.total() + slack.total() / 4 };
    Ok(Solved { is_settled: is_settled(sheet, &slack), labels, slack, pixel_sweeps, cut_above })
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

/// Slack of less than one of the model's units leaves no room for a better labeling.
fn is_doubtful<W: Word>(sheet: &Sheet<'_, W>, slack: &Slack) -> bool {
    sheet.doubt(slack) >> sheet.units.shift > 0
}

/// Wakes the blocks with the most slack, until the others have half the target left, and those around them.
fn wake_troubled<W: Word>(sheet: &mut Sheet<'_, W>, slack: &Slack, target: i64, carries: bool) {
    let mut troubled: Vec<usize> = (0..sheet.blocks.len()).filter(|&index| slack.blocks[index] > 0).collect();
    troubled.sort_by_key(|&index| slack.blocks[index]);
    let mut left = 0;
    troubled.retain(|&index| {
        left += slack.blocks[index];
        left > target / 2 || sheet.is_watched(index)
    });
    // The cause of slack in a blank area may lie anywhere in it.
    let blanks_too = carries || is_doubtful(sheet, slack);
    let mut awake: Vec<bool> = (0..sheet.blocks.len()).map(|index| blanks_too && sheet.is_watched(index)).collect();
    troubled.into_iter().flat_map(|index| sheet.around(index)).for_each(|index| awake[index] = true);
    sheet.blocks.iter_mut().zip(awake).for_each(|(block, is_awake)| block.is_awake = is_awake);
}

/// A fraction of an energy. One multiplication rounds the same way on every processor.
pub(crate) fn share(fraction: f64, energy: i64) -> i64 {
    (fraction * energy.max(0) as f64) as i64
}
