//! Labels a grid by dual decomposition over fixed tiles, and proves how good the labeling is.
//!
//! # The dual
//!
//! A labeling `x` has the energy `sum_p cost_p(x_p) + sum_e w_e * penalty(x_first, x_second)`, which is to be
//! minimised. The edges join each pixel to its four neighbours. An edge's *first* pixel is its left or upper one, and
//! `w_e` is its *strength*. Clients see the *score* instead, which is a constant, the *ceiling*, less the energy. So
//! the lower bound on the energy that is computed here is reported as an upper bound on the score.
//!
//! Let each pixel `p` move a vector `a_pe` of costs, one for each label, from its own term to that of each of its edges
//! `e`. This *reparametrisation* changes no labeling's energy, and no labeling can beat the sum of the terms' own
//! minima:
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
//! A *tile* is a fixed rectangle of pixels, and a subproblem of the dual decomposition (Komodakis, Paragios and
//! Tziritas 2011). Inside it, TRW-S raises the bound by exact steps of block coordinate ascent (Kolmogorov 2006, figure
//! 3). A *seam* is the set of edges between two tiles. Each of them has the vector `a` from one tile and `b` from the
//! other.
//!
//! A job runs in *rounds*. In each, a tile either *sleeps*, and changes nothing, or leaves a new *record*, which holds
//! its labels and its vectors for its seams. The dual has no constraint that ties `a` to `b`, and each has one writer.
//! So the bound holds for *any* two records of two neighbours, however long either has slept.
//!
//! With `send(b)(x) = min over y of w * penalty(x, y) + b(y)`, a tile begins its round by adding a *multiplier* to the
//! costs of its border pixel, in place of `-a`:
//!
//! ```text
//! to take all that the edge believes:    send(b)
//! to give it all to the other tile:      send(-send(a))
//! ```
//!
//! Under either the edge's term and the pixel's together lose nothing, as in the edge update of MPLP++ (Tourani,
//! Shekhovtsov, Rother and Savchynskyy 2018, section 4). In round 1 all tiles work at once: a seam's first tile holds a
//! guess at `a` and gives, and the other takes. After that, tiles work on their pixels by turns, as the black and the
//! white squares of a chessboard, and the one that works takes all. So this is block coordinate ascent too.
//!
//! # The rounds
//!
//! The *tolerance* is the duality gap, relative to the bound, at which the job may end. A *flat area* is one where the
//! scores hardly tell some labels apart, such as a cloud or a sea. Messages cross it too slowly, so it is first solved
//! on *cells*, which are squares of pixels that must all take one label. Tiles send their cells up a tree, whose nodes
//! solve many tiles at once, and send *advice* down.
//!
//! Round 0 only gives each tile an empty record. In each later round, each tile does the first of these that applies:
//!
//! ```text
//! in round 1                    guess its seams' multipliers from narrow strips, and solve its pixels
//! if it has advice on a flat area
//!                               take the multipliers and labels from that, and solve its pixels again
//! if its neighbourhood has more than its share of the gap, and is still closing it,
//!                               take the seams' multipliers on its turn, and solve its pixels again
//! otherwise                     sleep
//! ```
//!
//! The job ends when the sum of the tiles' gaps is within the tolerance, which for most jobs is in round 1, or when all
//! tiles sleep, or at the round limit. A job that is within the tolerance still waits for any flat area that is owed
//! its solution on cells.
//!
//! # Where to read on
//!
//! There is no loop over the rounds in this crate. A runtime calls each tile once in a round (`advance` in
//! `labeling::tile`), adds up the tiles' `partial_sums`, and gives the total to the `policy`, which says whether to go
//! on. [`Lockstep`](seamline_model::Lockstep) is the plainest such runtime.
//!
//! [`Labeling`] is the whole solver, as a [`Program`](seamline_model::Program). Read it from the top down:
//!
//! | Module | What it decides |
//! |---|---|
//! | `labeling`, `config`, `policy`, `directive` | The job: its reports, when it ends, and what it tells the tiles |
//! | `schedule`, `wake` | Every parameter, and what a tile does in a round |
//! | `interior`, `solve` | The inside of a tile, and its inner loop: how long a subproblem is swept, and where |
//! | `labeling::tile`, `limits` | A tile's round, the record that it leaves, and the most that it may hold, keep and send |
//! | `opening`, `guesses` | The first guess at a seam, which its two tiles share |
//! | `flats`, `cells` | Where a tile is flat, and the model and the solver for coarse cells |
//! | `tree`, `labeling::post` | Which tiles solve the cells of others, and in which rounds |
//! | `seam`, `seam_messages`, `sparse`, `trust` | What crosses a seam, and the multipliers that follow from it |
//! | `output`, `certificate`, `replay`, `audit` | What a client gets, and how it can check that |
//! | `proof`, `split`, `assembler`, `update` | What a map keeps of its bound, and how it is labeled again after an edit |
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

mod assembler;
mod audit;
mod cells;
mod certificate;
#[doc(hidden)]
pub mod codec;
mod config;
#[doc(hidden)]
pub mod directive;
mod flats;
#[doc(hidden)]
pub mod guesses;
mod interior;
mod labeling;
mod labels;
mod limits;
mod opening;
#[doc(hidden)]
pub mod output;
mod penalty;
#[doc(hidden)]
pub mod policy;
mod proof;
mod replay;
#[doc(hidden)]
pub mod schedule;
mod seam;
mod seam_messages;
mod simd;
mod solve;
mod sparse;
mod split;
mod subproblem;
mod tree;
#[doc(hidden)]
pub mod trust;
mod units;
pub mod update;
#[doc(hidden)]
pub mod wake;

pub use assembler::{ProofAssembler, SeamProver};
pub use audit::{Audit, AuditError, audit};
pub use certificate::Certificate;
pub use config::LabelConfig;
pub use labeling::Labeling;
pub use output::{decode_gap, decode_labels, digest_of, digest_of_holes, digest_of_void, digest_with_holes};
pub use policy::{add_to_digest, depth};
pub use proof::{Edges, Fingerprint, Merged, Section, Terms, TileProof, Total};
pub use replay::{certify, certify_until};

#[cfg(test)]
mod tests;
