//! Labels a grid by dual decomposition over fixed tiles, and proves how good the labeling is.
//!
//! [`Labeling`] is the whole solver, as a [`Program`](seamline_model::Program). Read it from the top down:
//!
//! | Module | What it decides |
//! |---|---|
//! | `labeling`, `controller` | The job: its limits, its reports and when it ends |
//! | `tile`, `opening`, `limits` | A tile's round, the record that it leaves, and the most that it may hold, keep and send |
//! | `wake`, `schedule`, `blanks` | Whether a tile sleeps, how long it sweeps, and where a small gap is not enough |
//! | `seam`, `seam_messages`, `sparse` | What crosses a seam, and the multipliers that follow from it |
//! | `routes`, `network` | How a label flows through a blank, across tiles and inside one |
//! | `output`, `certificate`, `audit` | What a client gets, and how it can check that |
//! | `subproblem`, `labels` | Message passing inside a tile, and the labeling that comes of it |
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

mod audit;
mod blanks;
mod certificate;
mod codec;
mod controller;
mod guesses;
mod labeling;
mod labels;
mod limits;
mod network;
mod opening;
mod output;
mod penalty;
mod routes;
mod schedule;
mod seam;
mod seam_messages;
mod simd;
mod sparse;
mod subproblem;
mod tile;
mod units;
mod wake;

pub use audit::{Audit, AuditError, audit};
pub use certificate::{Certificate, certify};
pub use labeling::{LabelConfig, Labeling};
pub use output::{decode_gap, decode_labels};

#[cfg(test)]
mod tests;
