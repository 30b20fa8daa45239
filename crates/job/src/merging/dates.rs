//! The passes of a series, for one date after another, oldest first.
//!
//! A patch takes no class that the date before forbids. If its new class may not become the one that a pixel has next,
//! that pixel keeps the new class for as many dates as it must: the class is *carried*. So every history stays allowed, and
//! a small patch that lasts through all dates can still be merged. Nothing is carried over a pin or to where it is ruled
//! out. Nor is anything carried if the legend keeps classes apart, since nobody looks at its new neighbours.
//!
//! After the last date the tiles show each other their rims, and each finds what the changes have cost.

use std::cell::OnceCell;

use bytes::Bytes;
use seamline_model::codec::{self, Codec};
use seamline_model::{InputError, Label, Planes, Record, Rect, Side, Step, Turn};
use serde::{Deserialize, Serialize};

use super::fragments::{NO_PRICE, Partition, Prices, along, edge_costs, pixel_cost, strength_towards};
use super::tile::{Seam, State, Tile};
use super::{Directive, MERGING, Merging, Phase, Tally, tagged, untagged};
use crate::masked::{pack_labels, unpack_labels, with_merged, with_merged_dates};

/// What a tile of a series keeps until its last date is merged.
#[derive(Default, Serialize, Deserialize)]
struct SeriesState {
    /// Its output in the solver's best round.
    solved: Bytes,
    /// The packed labels of each date, or nothing where they are still the solver's.
    merged: Vec<Bytes>,
    /// The date that is being merged, and the passes of that until they are over.
    date: usize,
    passes: Option<State>,
    unmerged: u64,
}

/// The labels along a seam on each date: the solver's, and the merged ones.
type Rims = Vec<[Vec<Label>; 2]>;

/// The other dates of a tile's pixels, while one is merged. Each is decoded or read only if it is needed.
pub(super) struct Histories<'a> {
    job: &'a Merging,
    rect: Rect,
    state: &'a SeriesState,
    labels: Vec<OnceCell<Vec<Label>>>,
    planes: Vec<OnceCell<Planes>>,
}

impl<'a> Histories<'a> {
    fn new(job: &'a Merging, rect: Rect, state: &'a SeriesState) -> Histories<'a> {
        let dates = job.grids.len();
        Histories { job, rect, state, labels: vec![OnceCell::new(); dates], planes: vec![OnceCell::new(); dates] }
    }

    /// The one that is being merged.
    pub fn date(&self) -> usize {
        self.state.date
    }

    fn solved(&self, date: usize) -> Vec<Label> {
        let output = with_merged(&self.state.solved, None);
        self.job.map.decode_date(&output, self.rect, date).expect("an output of this job")
    }

    fn labels(&self, date: usize) -> &[Label] {
        let merged = || unpack_labels(&self.state.merged[date], self.rect);
        self.labels[date].get_or_init(|| merged().unwrap_or_else(|| self.solved(date)))
    }

    fn planes(&self, date: usize) -> Result<&Planes, InputError> {
        if self.planes[date].get().is_none() {
            let mut planes = Planes::default();
            self.job.grids[date].planes(self.rect, &mut planes)?;
            return Ok(self.planes[date].get_or_init(|| planes));
        }
        Ok(self.planes[date].get().expect("they have been read"))
    }

    /// The later dates to which a pixel would carry this label.
    fn carried(&self, pixel: usize, label: Label) -> impl Iterator<Item = usize> {
        let is_forbidden = move |&date: &usize| self.job.forbids(label, self.labels(date)[pixel]);
        (self.state.date + 1..self.labels.len()).take_while(is_forbidden)
    }

    /// What it costs on the other dates that a pixel has this label now. It is [`NO_PRICE`] if that is not allowed.
    fn price(&self, pixel: usize, label: Label) -> Result<u128, InputError> {
        let (job, date, (y, x)) = (self.job, self.state.date, (pixel / self.rect.width, pixel % self.rect.width));
        let before = date.checked_sub(1).map(|date| self.labels(date)[pixel]);
        if before.is_some_and(|before| job.forbids(before, label)) {
            return Ok(NO_PRICE);
        }
        let (mut price, mut next) = (0, date + 1);
        for date in self.carried(pixel, label) {
            let scores = &self.planes(date)?.scores;
            let [new, old] =
                [label, self.labels(date)[pixel]].map(|it| scores.cost_of_run(y, x..x + 1, it, job.masked(date)));
            let Some(new) = new.filter(|_| job.kept_apart.is_empty()) else { return Ok(NO_PRICE) };
            (price, next) = (price + old.map_or(0, |old| new.saturating_sub(old)), date + 1);
        }
        let after = (next < self.labels.len()).then(|| self.labels(next)[pixel]);
        let changes = before.into_iter().chain(after).filter(|&other| other != label).count();
        Ok(price + u128::from(job.changes.cost) * changes as u128)
    }

    /// Adds that to the prices of each fragment.
    pub fn add_prices(&self, partition: &Partition, prices: &mut [Prices]) -> Result<(), InputError> {
        for (pixel, &fragment) in partition.of_pixel.iter().enumerate() {
            for (label, price) in prices[fragment as usize].iter_mut().filter(|(_, price)| *price < NO_PRICE) {
                *price = price.saturating_add(self.price(pixel, *label)?);
            }
        }
        Ok(())
    }

    /// The packed labels of all dates, once this one has these.
    fn with_labels(&self, labels: &[Label]) -> Vec<Bytes> {
        let (date, mut changed) = (self.state.date, vec![None::<Vec<Label>>; self.labels.len()]);
        for (pixel, (&new, _)) in labels.iter().zip(self.labels(date)).enumerate().filter(|(_, (new, old))| new != old)
        {
            for date in std::iter::once(date).chain(self.carried(pixel, new)) {
                changed[date].get_or_insert_with(|| self.labels(date).to_vec())[pixel] = new;
            }
        }
        let packed = |(new, old): (Option<Vec<Label>>, &Bytes)| new.map_or(old.clone(), |new| pack_labels(&new));
        changed.into_iter().zip(&self.state.merged).map(packed).collect()
    }

    fn rims(&self, side: Side) -> Rims {
        let rim = |labels: &[Label]| along(self.rect, side).map(|(y, x)| labels[y * self.rect.width + x]).collect();
        (0..self.labels.len()).map(|date| [rim(&self.solved(date)), rim(self.labels(date))]).collect()
    }

    /// Its part of the sums. It counts the edges that leave it to the right and downwards, to the rims `beyond`.
    fn tally(&self, beyond: &[(Side, Rims)]) -> Result<Tally, InputError> {
        let (job, mut tally) = (self.job, Tally { unmerged: self.state.unmerged, ..Tally::default() });
        let mut before: Option<[Vec<Label>; 2]> = None;
        for date in 0..self.labels.len() {
            let both = [self.solved(date), self.labels(date).to_vec()];
            tally.digest = tally.digest.merge(seamline_series::digest_of(self.rect, date, &both[1]));
            tally.pixels += differences(&both[0], &both[1]);
            if both[0] != both[1] || beyond.iter().any(|(_, rims)| rims[date][0] != rims[date][1]) {
                let rims = Vec::from_iter(beyond.iter().map(|(side, rims)| (*side, &rims[date])));
                tally.loss += self.loss_on(date, &both, &rims)?;
            }
            if let Some(before) = &before {
                let more_changes = differences(&before[1], &both[1]) - differences(&before[0], &both[0]);
                tally.loss += i128::from(job.changes.cost) * i128::from(more_changes);
            }
            before = Some(both);
        }
        Ok(tally)
    }

    /// What the second labels cost beyond the first, within one date.
    fn loss_on(
        &self,
        date: usize,
        both @ [old, new]: &[Vec<Label>; 2],
        beyond: &[(Side, &[Vec<Label>; 2])],
    ) -> Result<i128, InputError> {
        let (grid, Rect { height, width, .. }, mut planes) = (&*self.job.grids[date], self.rect, Planes::default());
        grid.planes(self.rect, &mut planes)?;
        let edge_cost = edge_costs(grid, self.job.hole());
        let of_edge = |side, (y, x), others: [Label; 2]| {
            let ends = [0, 1].map(|which| [both[which][y * width + x], others[which]]);
            let cost = |ends| edge_cost(side, strength_towards(side, (y, x), width, &planes), ends);
            if ends[0] == ends[1] { 0 } else { cost(ends[1]) - cost(ends[0]) }
        };
        let mut loss = 0;
        for (y, x) in (0..height).flat_map(|y| (0..width).map(move |x| (y, x))) {
            let pixel = y * width + x;
            if old[pixel] != new[pixel] {
                let cost = |label| pixel_cost(&planes, (y, x), label);
                loss += cost(new[pixel]) - cost(old[pixel]);
            }
            if x + 1 < width {
                loss += of_edge(Side::Right, (y, x), [old[pixel + 1], new[pixel + 1]]);
            }
            if y + 1 < height {
                loss += of_edge(Side::Bottom, (y, x), [old[pixel + width], new[pixel + width]]);
            }
        }
        for &(side, [old, new]) in beyond {
            let edges = along(self.rect, side).zip(old.iter().zip(new));
            loss += edges.map(|(place, (&old, &new))| of_edge(side, place, [old, new])).sum::<i128>();
        }
        Ok(loss)
    }
}

fn differences(first: &[Label], second: &[Label]) -> i64 {
    first.iter().zip(second).map(|(first, second)| i64::from(first != second)).sum()
}

impl Merging {
    fn forbids(&self, from: Label, to: Label) -> bool {
        let labels = self.tiling.shape().labels;
        from != to && self.changes.forbidden.get(usize::from(from) * labels + usize::from(to)) == Some(&true)
    }

    /// A tile's round, once its series has been solved.
    pub(super) fn merge_dates(&self, turn: Turn<'_>, directive: &Directive) -> Result<Option<Step>, InputError> {
        let &Directive { checkpoint, phase, date, .. } = directive;
        let has_begun = untagged(&turn.record.note, MERGING).is_some();
        if has_begun && turn.state.is_empty() {
            return Ok(None);
        }
        let mut state = match has_begun {
            true => SeriesState::from_bytes(turn.state),
            false => {
                let (solved, merged) =
                    (super::best_output(turn, checkpoint.best), vec![Bytes::new(); self.grids.len()]);
                SeriesState { solved, merged, ..SeriesState::default() }
            }
        };
        // All tiles begin a date in the same round, in which the inbox is still that of the date before.
        let (is_new, passes) = (!has_begun || state.date != date, state.passes.take());
        state.date = date;
        let (rect, slots) = (self.tiling.rect(turn.tile), self.slots(turn.tile));
        let histories = Histories::new(self, rect, &state);
        let mut borders = vec![Bytes::new(); turn.inbox.len()];
        let step = |borders, tally, output, state| {
            let note = tagged(&codec::encode(&Tally { busy_round: turn.round, phase, date, ..tally }), MERGING);
            Ok(Some(Step { record: Record { borders, note, output }, state, ..Step::default() }))
        };
        let unfinished = Tally { tiles_left: 1, ..Tally::default() };

        if date == self.grids.len() {
            if is_new {
                let towards_first = slots.iter().filter(|(side, _)| !side.is_first());
                towards_first.for_each(|&(side, slot)| borders[slot] = codec::encode(&histories.rims(side)));
                return step(borders, unfinished, Bytes::new(), state.into_bytes());
            }
            let firsts = slots.iter().filter(|(side, _)| side.is_first());
            let beyond = Vec::from_iter(firsts.map(|&(side, slot)| (side, codec::decode(&turn.inbox[slot]))));
            return step(
                borders,
                histories.tally(&beyond)?,
                with_merged_dates(&state.solved, &state.merged),
                Bytes::new(),
            );
        }

        let Some(passes) = (if is_new { Some(State::of_labels(histories.labels(date))) } else { passes }) else {
            return Ok(None);
        };
        let seams = Seam::all_of(turn, &slots, !is_new);
        let mut tile =
            Tile { job: self, grid: &*self.grids[date], histories: Some(&histories), rect, state: passes, seams };
        match phase {
            Phase::Passes if is_new => tile.begin(),
            Phase::Passes => tile.advance()?,
            _ => tile.close(),
        }
        slots.iter().zip(&tile.seams).for_each(|(&(_, slot), seam)| borders[slot] = codec::encode(&seam.own));
        if tile.is_finished() {
            let (merged, unmerged) = (histories.with_labels(&tile.labels()), state.unmerged + tile.state.unmerged);
            return step(
                borders,
                Tally::default(),
                Bytes::new(),
                SeriesState { merged, unmerged, ..state }.into_bytes(),
            );
        }
        let passes = Some(tile.state);
        let state = SeriesState { passes, ..state }.into_bytes();
        if !is_new && borders == turn.record.borders && state == turn.state {
            return Ok(None);
        }
        step(borders, unfinished, Bytes::new(), state)
    }
}
