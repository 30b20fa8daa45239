//! Labels a grid, and prints what each round cost: the tiles that worked, their time, and the bytes that they left.
//!
//!     labeling_rounds MODEL [--threads N] [--tile N] [--tolerance T] [-o LABELS] [the flags that say how to read MODEL]
//!
//! A tile counts as *hard* if it has ever kept a state. The labels are written as plain bytes, row by row.

use std::error::Error;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use bytes::Bytes;
use clap::Parser;
use seamline_grid_labeling::{LabelConfig, Labeling};
use seamline_job::{Goal, Model, Reading};
use seamline_model::{Decision, Program, Step, TileId, Turn, inbox};
use serde_json::Value;

#[derive(Parser)]
struct Arguments {
    model: String,
    #[command(flatten)]
    reading: Reading,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    #[arg(long, default_value_t = LabelConfig::default().tile)]
    tile: u64,
    #[arg(long, default_value_t = LabelConfig::default().tolerance)]
    tolerance: f64,
    #[arg(short)]
    output: Option<PathBuf>,
}

#[derive(Clone, Default)]
struct Tile {
    step: Step,
    inbox: Vec<Bytes>,
    partial_sums: Bytes,
    is_hard: bool,
}

/// What the tiles of one kind did in a round.
#[derive(Clone, Copy, Default)]
struct Work {
    tiles: usize,
    seconds: f64,
    border_bytes: usize,
    /// Only of the outputs that changed.
    output_bytes: usize,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let model = Model::describe(&arguments.model, &arguments.reading, Goal::Label, &Default::default())?.open()?;
    let config = LabelConfig { tile: arguments.tile, tolerance: arguments.tolerance, ..LabelConfig::default() };
    let job = Labeling::new(model.grid().ok_or("that is no grid")?.clone(), config)?;
    seamline_raster::cache::grant(1 << 30);

    let mut tiles = vec![Tile::default(); job.tiles() as usize];
    let mut decisions: Vec<Decision> = Vec::new();
    let mut best_outputs = Vec::new();
    let mut seconds = Vec::new();
    println!("round       gap  seconds | clear tiles, kB of borders, of output | hard tiles, borders, output | state");
    while decisions.last().is_none_or(|decision| decision.ending.is_none()) {
        let round = decisions.len() as u32;
        let directive = round.checked_sub(job.lag()).map_or(&[][..], |told| &decisions[told as usize].directive);
        let steps = for_each_tile(&job, arguments.threads, |tile| {
            let Tile { step: Step { record, state, .. }, inbox, partial_sums, .. } = &tiles[tile.0 as usize];
            let began = Instant::now();
            let step = job.advance(Turn { tile, round, directive, record, state, inbox, partial_sums });
            (step, began.elapsed().as_secs_f64())
        });

        let mut work = [Work::default(); 2];
        let mut has_worked = vec![false; tiles.len()];
        for (index, (step, seconds)) in steps.into_iter().enumerate() {
            let (Some(step), tile) = (step?, &mut tiles[index]) else { continue };
            has_worked[index] = true;
            tile.is_hard |= !step.state.is_empty();
            let work = &mut work[usize::from(tile.is_hard)];
            work.tiles += 1;
            work.seconds += seconds;
            work.border_bytes += step.record.borders.iter().map(Bytes::len).sum::<usize>();
            if step.record.output != tile.step.record.output {
                work.output_bytes += step.record.output.len();
            }
            tile.step = step;
        }
        let sums = for_each_tile(&job, arguments.threads, |tile| {
            let old = &tiles[tile.0 as usize];
            let inbox = inbox(&job, tile, |other| &tiles[other.0 as usize].step.record);
            let began = Instant::now();
            let is_same = !has_worked[tile.0 as usize] && inbox == old.inbox;
            let sums =
                if is_same { old.partial_sums.clone() } else { job.partial_sums(tile, &old.step.record, &inbox) };
            (sums, inbox, began.elapsed().as_secs_f64())
        });
        seconds.push(work[0].seconds + work[1].seconds + sums.iter().map(|sums| sums.2).sum::<f64>());
        for (tile, (partial_sums, inbox, _)) in tiles.iter_mut().zip(sums) {
            tile.partial_sums = partial_sums;
            tile.inbox = inbox;
        }

        let total = tiles.iter().fold(Bytes::new(), |total, tile| job.merge(&total, &tile.partial_sums));
        let decision = job.decide(round, decisions.last().map_or(&[], |last| &last.controller_state), &total);
        if decision.best_round == round {
            best_outputs = tiles.iter().map(|tile| tile.step.record.output.clone()).collect();
        }
        if let Some(report) = &decision.report {
            let gap = 100.0 * serde_json::from_str::<Value>(report)?["gap"].as_f64().unwrap_or(f64::INFINITY);
            print!("{round:5} {gap:8.4}% {:8.2} |", seconds[round as usize]);
            for work in work {
                let [borders, output] = [work.border_bytes, work.output_bytes].map(|sum| mean_kb(sum, work.tiles));
                print!(" {:6} {borders:7.1} {output:7.1} |", work.tiles);
            }
            let state_bytes = tiles.iter().map(|tile| tile.step.state.len()).sum();
            println!(" {:7.1}", mean_kb(state_bytes, tiles.iter().filter(|tile| tile.is_hard).count()));
        }
        decisions.push(decision);
    }

    let ending = decisions.last().and_then(|decision| decision.ending.as_deref()).unwrap_or_default();
    println!("{:.2} seconds in round 1 and {:.2} after it: {ending}", seconds[1], seconds[2..].iter().sum::<f64>());
    if let Some(path) = arguments.output {
        std::fs::write(path, job.assemble(&best_outputs))?;
    }
    Ok(())
}

fn mean_kb(bytes: usize, tiles: usize) -> f64 {
    bytes as f64 / 1000.0 / tiles.max(1) as f64
}

fn for_each_tile<T: Send>(job: &Labeling, threads: usize, work: impl Fn(TileId) -> T + Sync) -> Vec<T> {
    let next = AtomicUsize::new(0);
    let take_turns = || {
        let indices = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed) as u32);
        indices.take_while(|&index| index < job.tiles()).map(|index| (index, work(TileId(index)))).collect::<Vec<_>>()
    };
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(take_turns)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no tile panics")).collect()
    });
    results.sort_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}
