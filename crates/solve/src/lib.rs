//! Labels a grid by dual decomposition over fixed tiles, and proves how good the labeling is.
//!
//! [`Labeling`] is the whole solver, as a [`Program`](seamline_model::Program). Read it from the top down:
//!
//! | Module | What it decides |
//! |---|---|
//! | `labeling`, `judge` | The job: its limits, its reports and when it ends |
//! | `tile`, `opening` | A tile's round: whether it sleeps, how long it sweeps, what it keeps |
//! | `seam`, `offers` | What crosses a seam, and the multipliers that follow from it |
//! | `sheet`, `labels` | Message passing inside a tile, and the labeling that comes of it |
//! | `penalty`, `units`, `simd` | One message, the integers that it is in, and the instructions that make it |
//!
//! ```
//! use std::sync::Arc;
//! use seamline_model::{DenseGrid, Lockstep, Shape};
//! use seamline_solve::{LabelConfig, Labeling};
//!
//! // The middle pixel prefers label 1, but by less than its two edges would charge.
//! let (shape, scores) = (Shape { height: 1, width: 3, labels: 2 }, vec![9, 0, 0, 5, 9, 0]);
//! let grid = DenseGrid { shape, scores, right: vec![3, 3], down: vec![], penalty: None };
//! let labeling = Labeling::new(Arc::new(grid), LabelConfig { tile: 2, ..Default::default() })?;
//! let job = Lockstep::run(&labeling)?;
//! assert_eq!(labeling.assemble(job.best_outputs()), [0, 0, 0]);
//! # Ok::<(), seamline_model::InputError>(())
//! ```
//!
//! Nothing here knows of files, sockets, threads or time.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod blanks;
mod certificate;
mod codec;
mod judge;
mod labeling;
mod labels;
mod offers;
mod opening;
mod penalty;
mod seam;
mod settle;
mod sheet;
mod simd;
mod sparse;
mod tile;
mod units;

pub use certificate::{Certificate, certify};
pub use codec::decode_labels;
pub use labeling::{LabelConfig, Labeling};
pub use seamline_model::Isa;

pub(crate) fn knob(name: &'static str, default: f64) -> f64 {
    static KNOBS: std::sync::LazyLock<Vec<(String, f64)>> = std::sync::LazyLock::new(|| {
        std::env::vars().filter_map(|(k, v)| Some((k.strip_prefix("K_")?.to_string(), v.parse().ok()?))).collect()
    });
    KNOBS.iter().find(|(k, _)| k == name).map_or(default, |(_, v)| *v)
}

#[cfg(test)]
mod tests;
