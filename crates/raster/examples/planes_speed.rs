//! Times each step from a raster of scores to a solver's words, on one core, in nanoseconds for a pixel with data.
//!
//!     cargo run --release -p seamline-raster --example planes_speed SCORES logits|probabilities GUIDE SIDE
//!
//! It reads the square of that side in the middle of the raster, in tiles of 512 pixels.

use std::error::Error;
use std::hint::black_box;

use seamline_io::Purpose;
use seamline_model::planes::{AREA, SIDE};
use seamline_model::{Patch, Planes, Rect};
use seamline_raster::cache;
use seamline_raster::{Guide, Legend, Raster, ScoreKind, Scored, Visit, rects};

const TILE: usize = 512;
const STEPS: [&str; 8] =
    ["decode and convert", "again", "16 bits", "32 bits, 7 labels", "score", "hash", "offset", "dense"];

fn cpu_nanoseconds() -> i64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, scores, kind, guide, side] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give SCORES KIND GUIDE SIDE".into());
    };
    let (kind, side, isa): (ScoreKind, usize, _) = (kind.parse()?, side.parse()?, seamline_io::chosen_isa()?);
    let raster = kind.take(Raster::describe(scores)?, None, true)?;
    let scored =
        Scored::describe(raster, kind, 2.0, Legend::default(), Some(Guide::describe(Raster::describe(guide)?, 1.0)?))?;
    let (grid, all) = (scored.clone().scaled_for(Purpose::default())?.open(isa)?, scored.shape().rect());
    let corner = |length: usize| (length.saturating_sub(side) / 2 / TILE * TILE) as u64;
    let square = Rect { top: corner(all.height), left: corner(all.width), height: side, width: side };
    cache::grant(1 << 30);

    let (mut nanoseconds, mut pixels, mut in_play) = ([0; STEPS.len()], 0, 0);
    let (mut planes, mut patch, mut narrow, mut wide) = (Planes::default(), Patch::default(), [0; AREA], [0; AREA]);
    for tile in rects::parts(square.intersection(all).ok_or("the square is empty")?, TILE, TILE) {
        let (visit, mut steps, mut last) =
            (Visit::begin(scored.reading_bytes()), nanoseconds.iter_mut(), cpu_nanoseconds());
        let mut lap = || {
            let before = std::mem::replace(&mut last, cpu_nanoseconds());
            *steps.next().unwrap() += last - before;
        };
        let blocks =
            || (0..tile.height.div_ceil(SIDE)).flat_map(|row| (0..tile.width.div_ceil(SIDE)).map(move |it| (row, it)));
        for _ in 0..2 {
            grid.planes(tile, &mut planes)?;
            lap();
        }
        let (costs, mut best) = (planes.costs(grid.score_shift() as i32, isa), vec![0; TILE * TILE]);
        for (row, column) in blocks() {
            let block = costs.block(row, column);
            block.labels().iter().for_each(|&label| block.write(label, black_box(&mut narrow), SIDE));
            in_play += block.labels().len() * AREA;
        }
        lap();
        for (row, column) in blocks() {
            let block = costs.block(row, column);
            block.labels().iter().take(7).for_each(|&label| block.write_wide(label, black_box(&mut wide), SIDE));
            best[row * SIDE * TILE + column * SIDE..][..SIDE].fill(block.labels()[0]);
        }
        lap();
        black_box(planes.cost_of(&best, TILE));
        lap();
        black_box(planes.hash());
        lap();
        black_box(grid.offset(tile)?);
        lap();
        rects::parts(tile, SIDE, 4 * SIDE).try_for_each(|part| grid.read(part, &mut patch))?;
        lap();
        pixels += planes.scores.holes().iter().filter(|&&is_hole| !is_hole).count();
        visit.end(1, false);
    }
    println!("{pixels} pixels with data, {:.1} planes for each", in_play as f64 / pixels as f64);
    for (step, nanoseconds) in STEPS.iter().zip(nanoseconds) {
        println!("{:8.1}  {step}", nanoseconds as f64 / pixels as f64);
    }
    Ok(())
}
