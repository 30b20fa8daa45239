//! Finds the marginals of a mosaic on one thread, and says how many passes that took and what each cost.
//!
//!     cargo run --release -p seamline-grid-marginals --example rounds -- SIDE LABELS CONFIG_JSON [NOISE]
//!
//! With fewer than 180 labels, the model keeps one in every few of the mosaic's.

use std::sync::Arc;
use std::time::Instant;

use seamline_grid_marginals::Marginals;
use seamline_io::Mosaic;
use seamline_model::{DenseGrid, Lockstep, Patch, Shape};
use serde_json::Value;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [side, labels, config, noise @ ..] = &arguments[..] else { return Err("see the top of rounds.rs".into()) };
    let (side, labels): (usize, usize) = (side.parse()?, labels.parse()?);
    let noise = noise.first().map(|noise| noise.parse()).transpose()?;
    let mosaic = Mosaic { height: side as u64, width: side as u64, seed: 1, noise, origin: (0, 0) };
    let (all, mut patch) = (mosaic.shape(), Patch::default());
    mosaic.open()?.read(all.rect(), &mut patch)?;
    let grid = DenseGrid {
        shape: Shape { labels, ..all },
        scores: patch.scores.chunks(all.labels).flat_map(|of| (0..labels).map(|i| of[i * of.len() / labels])).collect(),
        right: patch.across.chunks(side + 1).flat_map(|row| row[1..side].to_vec()).collect(),
        down: patch.along[side..side * side].to_vec(),
        penalty: None,
    };

    let program = Marginals::new(Arc::new(grid), serde_json::from_str(config)?, seamline_io::chosen_isa()?)?;
    let (program, start) = (program.into_program(), Instant::now());
    let job = Lockstep::run(&*program)?;
    let seconds = start.elapsed().as_secs_f64();
    let done: Value = job.decisions().last().and_then(|last| last.ending.as_deref()).unwrap_or("null").parse()?;
    let stat = |name: &str| done["stats"][name].as_f64().unwrap_or(0.0);
    println!(
        "{} in round {}: disagreement {:.1e}, bound {:.2}, {:.0} passes of {:.0} ns a pixel, {:.1} bytes a cut edge a round",
        done["status"],
        done["round"],
        done["disagreement"].as_f64().unwrap_or(0.0),
        done["log_z_bound"].as_f64().unwrap_or(0.0),
        stat("passes"),
        seconds * 1e9 / stat("passes") / all.pixels() as f64,
        stat("border_bytes") / stat("cut_edges").max(1.0) / job.decisions().len() as f64,
    );
    Ok(())
}
