//! Works on a tile until its own gap is small or the round's budget is spent. Work goes where the gap is.
//!
//! After a few sweeps most blocks have no slack at all. From then on only those that have, and the ring around them,
//! are swept and labeled. A block whose rest lane wins gets a wider palette, and what sweeps leave is tried with cuts.

use seamline_model::{InputError, Label, Side};

use crate::knob;
use crate::sheet::{Loader, Sheet, Slack};
use crate::simd::Word;

pub(crate) struct Solved {
    pub labels: Vec<Label>,
    pub slack: Slack,
    pub pixel_sweeps: u64,
    pub is_settled: bool,
    pub cuts_paid: bool,
}

pub(crate) fn settle<W: Word>(
    sheet: &mut Sheet<'_, W>,
    loader: &mut Loader<'_, W>,
    before: Option<Vec<Label>>,
    tolerance: f64,
    may_cut: bool,
    phase: usize,
    unrest: bool,
) -> Result<Solved, InputError> {
    let (pixels, blocks) = (sheet.rect.area(), sheet.blocks.len());
    let is_first = before.is_none();
    let budget = if is_first { knob("BUDGET1", 24.) } else { knob("BUDGET", 12.) } as u64 * pixels as u64;
    let (mut labels, mut slack, mut pixel_sweeps) = (before.unwrap_or_default(), Slack::new(blocks), 0);
    let mut count = phase * 2;
    for turn in 0.. {
        let awake: usize =
            sheet.blocks.iter().filter(|block| block.is_awake).map(|block| block.height * block.width).sum();
        for _ in 0..if turn == 0 { knob("FIRST", 3.) as u32 } else { (knob("NEXT", 2.) as u32 + turn / 3).min(6) } {
            let pat = if is_first { knob("PAT1", 1.) } else { knob("PAT", 1.) } as u64;
            let pat: Vec<u8> = pat.to_string().bytes().map(|b| b - b'0').collect();
            let mut set = |sheet: &mut Sheet<'_, W>| {
                count += 1;
                let s = pat[(count - 1) % pat.len()];
                sheet.blocks.iter_mut().for_each(|b| b.split = if b.is_blank { s } else { 1 })
            };
            set(sheet);
            sheet.pass_forward();
            set(sheet);
            sheet.pass_backward();
            pixel_sweeps += awake as u64;
        }
        let mut proposal = labels.clone();
        proposal.resize(pixels, 0);
        let regrets = sheet.round(&mut proposal);
        sheet.polish(&mut proposal);
        if labels.is_empty() {
            labels.clone_from(&proposal);
        }
        sheet.fuse(&mut labels, &proposal);
        sheet.measure(&labels, &mut slack);

        let target = share(knob("TARGET", 0.6) * tolerance, slack.energy());
        let is_settled = |sheet: &Sheet<'_, W>, slack: &Slack| {
            slack.total() <= target && sheet.doubt(slack) >> sheet.units.shift == 0
        };
        if knob("TRACE", 0.) > 0. {
            let mut widths = [0; 17];
            sheet.blocks.iter().for_each(|b| widths[b.vectors()] += 1);
            eprintln!(
                "{:?} sweeps {:.1} slack/target {:.2} regret {:.2} doubt {} widths {:?} blank {} awake {}",
                (sheet.rect.top, sheet.rect.left),
                pixel_sweeps as f64 / pixels as f64,
                slack.total() as f64 / target as f64,
                regrets.iter().sum::<i64>() as f64 / target as f64,
                sheet.doubt(&slack) >> sheet.units.shift,
                [1, 2, 3, 4, 6, 12].map(|i| widths[i]),
                sheet.blocks.iter().filter(|b| b.is_blank).count(),
                awake / 256
            );
        }
        let pumps = unrest && sheet.blocks.iter().any(|b| b.is_blank);
        if is_settled(sheet, &slack) && (!pumps || pixel_sweeps >= budget || turn >= 3) {
            return Ok(Solved { labels, slack, pixel_sweeps, is_settled: true, cuts_paid: false });
        }
        wake_troubled(sheet, &slack, target, pumps);
        if pixel_sweeps >= budget || turn >= knob("TURNS", 12.) as u32 {
            let before = slack.total();
            if may_cut || sheet.awake().len() <= blocks / 8 {
                sheet.expand(&mut labels, &proposal);
                sheet.measure(&labels, &mut slack);
            }
            return Ok(Solved {
                is_settled: is_settled(sheet, &slack),
                cuts_paid: before - slack.total() > before / 8,
                labels,
                slack,
                pixel_sweeps,
            });
        }
        let allowance = share(knob("REGRET", 1.), target) / blocks as i64;
        for index in sheet.awake() {
            if regrets[index] > if sheet.is_watched(index) { 0 } else { allowance }
                && !sheet.blocks[index].palette.is_whole()
            {
                loader.widen(sheet, index, &labels)?;
            }
        }
    }
    unreachable!()
}

/// Wakes the blocks with the most slack, until the others have half the target left, and those beside them.
fn wake_troubled<W: Word>(sheet: &mut Sheet<'_, W>, slack: &Slack, target: i64, pumps: bool) {
    let mut troubled: Vec<usize> = (0..sheet.blocks.len()).filter(|&index| slack.blocks[index] > 0).collect();
    troubled.sort_by_key(|&index| slack.blocks[index]);
    let mut left = 0;
    troubled.retain(|&index| {
        left += slack.blocks[index];
        left > share(knob("LEAVE", 0.5), target) || sheet.is_watched(index)
    });
    // The cause of slack in a blank area may lie anywhere in it.
    let is_doubtful = pumps || sheet.doubt(slack) > 0;
    let mut awake: Vec<bool> = (0..sheet.blocks.len()).map(|index| is_doubtful && sheet.is_watched(index)).collect();
    for index in troubled {
        awake[index] = true;
        match knob("RING", 8.) as u32 {
            8 => sheet.around(index).for_each(|near| awake[near] = true),
            4 => Side::ALL.into_iter().filter_map(|side| sheet.beside(index, side)).for_each(|near| awake[near] = true),
            _ => {}
        }
    }
    sheet.blocks.iter_mut().zip(awake).for_each(|(block, is_awake)| block.is_awake = is_awake);
}

/// A fraction of an energy. One multiplication rounds the same way on every processor.
pub(crate) fn share(fraction: f64, energy: i64) -> i64 {
    (fraction * energy.max(0) as f64) as i64
}
