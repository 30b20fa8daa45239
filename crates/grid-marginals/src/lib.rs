//! Inference at a temperature on grids: beliefs, and a bound on log Z that is true in every round.
//!
//! The grid is covered by its rows and its columns, with counting numbers `r` and `1 - r`. With `theta` for the scores
//! over the temperature and any *multipliers* `delta`, one for each label of each pixel, Hölder's inequality gives
//!
//! ```text
//! log Z  <=  r log Z_rows(theta + (1 - r) delta, edges / r)  +  (1 - r) log Z_columns(theta - r delta, edges / (1 - r))
//! ```
//!
//! The right side is convex and smooth, and it is least where every pixel's row and column have the same belief. That
//! is the tree-reweighted bound of Wainwright, Jaakkola and Willsky (2005). It does not depend on the tiles: chains run
//! on through the seams. For a single row and `r = 1` it is log Z itself.
//!
//! | Module | What it holds |
//! |---|---|
//! | `marginals`, `config`, `policy`, `pace`, `output` | The [`Marginals`] job: when tiles sleep, how boldly they step, when it ends, what it gives |
//! | `overlap`, `propagation` | The same job for warm Potts models: each tile once, with a margin, and pixels that sleep |
//! | `part`, `fine` | What is read of the grid |
//! | `inference` | [`Inference`]: one round of one tile, from scores to beliefs, borders and its part of the bound |
//! | `tile`, `plan` | A tile's edges; what follows from the settings: kind of number and precision |
//! | `subproblem`, `edge`, `hierarchy`, `reading` | The passes over a tile's pixels; the messages across one edge, and under groups; what the last pass finds |
//! | `seam`, `border`, `shortlist` | What tiles publish and why the bound survives it; its bytes as changes, and whole |
//! | `state` | What a tile keeps |
//! | `domain`, `vector` | Weights as fast `f32` odds or as `f64` logarithms; vectors; instruction sets |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![allow(clippy::needless_range_loop, reason = "the kernels index many rows alike")]

mod border;
mod config;
mod domain;
mod edge;
mod fine;
mod hierarchy;
mod inference;
mod marginals;
mod output;
mod overlap;
mod pace;
mod part;
mod plan;
mod policy;
mod propagation;
mod reading;
mod seam;
mod shortlist;
mod state;
mod subproblem;
#[cfg(test)]
mod tests;
mod tile;
mod vector;

pub use config::MarginalsConfig;
pub use fine::{fine_costs, needs_fine_costs};
pub use inference::{Given, Inference, Outcome, Start, Visit};
pub use marginals::Marginals;
pub use output::decode_beliefs;
pub use plan::Settings;
pub use policy::add_to_digest;
pub use shortlist::Shortlist;
pub use tile::{BLOCK, Palette, ReadRow, Rim, TakeRow, Tile};
