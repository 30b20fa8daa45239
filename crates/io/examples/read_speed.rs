//! Times one thread reading a whole model in patches of the shapes that the solver asks for.
//!
//!     cargo run --release -p seamline-io --example read_speed -- mosaic:1024x1024,seed=1
//!
//! `SEAMLINE_ISA` picks the mosaic's kernel.

use std::time::Instant;

use seamline_model::{InputError, Patch, Rect};

const PASSES: usize = 5;

fn main() -> Result<(), InputError> {
    let model = std::env::args().nth(1).unwrap_or("mosaic:1024x1024,seed=1".to_owned());
    let start = Instant::now();
    let grid = seamline_io::open(&model)?;
    println!("{model}: described and opened in {:.1?}", start.elapsed());

    let (all, mut patch) = (grid.shape().rect(), Patch::default());
    for (height, width) in [(16, 256), (256, 16), (16, 16), (256, 256)] {
        let mut times = Vec::new();
        for _ in 0..PASSES {
            let start = Instant::now();
            for top in (0..all.bottom()).step_by(height) {
                for left in (0..all.right()).step_by(width) {
                    grid.read(
                        Rect { top, left, height, width }.intersection(all).expect("it starts inside"),
                        &mut patch,
                    )?;
                }
            }
            times.push(start.elapsed().as_nanos() as f64 / all.area() as f64);
        }
        times.sort_by(f64::total_cmp);
        let (least, median, most) = (times[0], times[PASSES / 2], times[PASSES - 1]);
        println!("{height:>4} x {width:<4} {median:6.1} ns a pixel ({least:.1} to {most:.1})");
    }
    Ok(())
}
