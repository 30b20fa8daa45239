//! Labels a grid by dual decomposition over fixed tiles, and proves how good the labeling is.
//!
//! # The dual
//!
//! A labeling `x` has the energy `sum_p cost_p(x_p) + sum_e w_e * penalty(x_first, x_second)`, which is to be minimised.
//! Let each pixel `p` leave a vector `a_pe` over its labels with each of its edges `e`. This *reparametrisation* changes no
//! labeling's energy, and no labeling can beat the sum of the terms' own minima:
//!
//! ```text
//! bound(a) = sum over pixels p of      min over x of     cost_p(x) - sum over e of a_pe(x)
//!          + sum over edges e = pq of  min over x, y of  a_pe(x) + w_e * penalty(x, y) + a_qe(y)
//! ```
//!
//! The largest such bound is the dual of the LP relaxation over the local polytope (Werner 2007, section 3). What a
//! labeling pays above the minimum in some terms is their *local gap*, and all local gaps add up to the duality gap.
//!
//! # Inside a tile, and across a seam
//!
//! A tile is a subproblem of the dual decomposition (Komodakis, Paragios and Tziritas 2011). Inside it, TRW-S raises the
//! bound by exact block steps (Kolmogorov 2006, figure 3). An edge across a seam has the vector `a` from one tile and `b`
//! from the other. Each has one writer, so the bound holds for *any* two records, however long either tile has slept.
//!
//! With `send(b)(x) = min over y of w * penalty(x, y) + b(y)`, a tile begins its round by adding a *multiplier* to the
//! costs of its border pixel, in place of `-a`:
//!
//! ```text
//! to take all that the edge believes:    send(b)
//! to give it all to the other tile:      send(-send(a))
//! to share it:                           the mean of the two
//! ```
//!
//! Under any of them the edge's term and the pixel's together lose nothing, as in the edge update of MPLP++ (Tourani,
//! Shekhovtsov, Rother and Savchynskyy 2018, section 4). After round 1, tiles work by turns, as the squares of a
//! chessboard, and the one that works takes all. So this is block coordinate ascent too.
//!
//! # The rounds
//!
//! In each round, each tile does the first of these that applies:
//!
//! ```text
//! in round 1                    guess its seams' multipliers from narrow strips, and solve its pixels
//! if it has a wide flat area    solve it with its neighbours on cells of 16, then 8, then 4 pixels,
//!                               and lift those multipliers and labels to its pixels
//! if its neighbourhood has more than its share of the gap, and is still closing it,
//!                               take the seams' multipliers on its turn, and solve its pixels again
//! otherwise                     sleep
//! ```
//!
//! The job ends when the sum of the tiles' gaps is within the tolerance, which for most is in round 1, or when all sleep.
//! A flat area is one where the scores hardly tell some labels apart, such as a cloud or a sea.
//!
//! [`Labeling`] is the whole solver, as a [`Program`](seamline_model::Program). Read it from the top down:
//!
//! | Module | What it decides |
//! |---|---|
//! | `labeling`, `config`, `policy`, `directive` | The job: its reports, when it ends, and what it tells the tiles |
//! | `schedule`, `wake` | Every parameter, and what a tile does in a round |
//! | `solve` | The inner loop: how long a subproblem is swept, and where |
//! | `labeling::tile`, `limits` | A tile's round, the record that it leaves, and the most that it may hold, keep and send |
//! | `opening`, `guesses` | The first guess at a seam, which its two tiles share |
//! | `flats`, `pyramid`, `resolution` | Where a tile is flat, and its model on coarse cells |
//! | `seam`, `seam_messages`, `sparse`, `trust` | What crosses a seam, and the multipliers that follow from it |
//! | `output`, `certificate`, `replay`, `audit` | What a client gets, and how it can check that |
//! | `subproblem`, `labels` | Message passing inside a tile, and the labeling that comes of it |
//! | `penalty`, `units`, `simd` | One message, the integers that it is in, and the instructions that make it |
//!
//! ```
//! use std::sync::Arc;
//! use seamline_model::{DenseGrid, Lockstep, Shape};
//! use seamline_grid_labeling::{LabelConfig, Labeling};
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

#![forbid(unsafe_code)]
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod audit;
mod certificate;
mod codec;
mod config;
mod directive;
mod flats;
mod guesses;
mod labeling;
mod labels;
mod limits;
mod opening;
mod output;
mod penalty;
mod policy;
mod pyramid;
mod replay;
mod resolution;
mod schedule;
mod seam;
mod seam_messages;
mod simd;
mod solve;
mod sparse;
mod subproblem;
mod trust;
mod units;
mod wake;

pub use audit::{Audit, AuditError, audit};
pub use certificate::Certificate;
pub use config::LabelConfig;
pub use labeling::Labeling;
pub use output::{decode_gap, decode_labels};
pub use replay::certify;

#[cfg(test)]
mod tests;
