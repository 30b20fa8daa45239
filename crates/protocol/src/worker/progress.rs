//! Which tiles a node has advanced, for people who watch a job.

use std::ops::Range;

use seamline_model::Round;

use super::Worker;
use super::run::Run;
use crate::api::{JobId, TileProgress};
use crate::runtime::world::World;

impl Worker {
    pub fn tile_progress(&self, world: &World) -> Vec<(JobId, TileProgress)> {
        self.runs.iter().map(|(&job, run)| (job, progress_in(run, world.view.frontier(run.id)))).collect()
    }
}

fn progress_in(run: &Run, round: Round) -> TileProgress {
    let mut progress = TileProgress { round, order: run.header.plan.outline.needs.order, ..TileProgress::default() };
    for (shard, runner) in run.runners() {
        let tiles = run.header.plan.tiles(shard);
        let (left, _) = runner.tiles_left(round);
        let first_left = tiles.end - left;
        add(&mut progress.done, tiles.start..first_left);
        if runner.is_busy() {
            add(&mut progress.working, first_left..tiles.end);
        }
    }
    progress
}

/// Appends a range, or lengthens the last one if the two touch.
fn add(ranges: &mut Vec<Range<u32>>, next: Range<u32>) {
    match ranges.last_mut() {
        Some(last) if last.end == next.start => last.end = next.end,
        _ if next.is_empty() => {}
        _ => ranges.push(next),
    }
}
