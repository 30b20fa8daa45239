//! What every other crate agrees on: the [`Grid`] model, its [`Tiling`], and the [`Program`] that a job runs.
//!
//! Nothing here knows of files, sockets, threads or time.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod codec;
pub mod graph;
pub mod report;

mod dense;
mod grid;
mod image;
mod isa;
mod lockstep;
pub mod math;
mod program;
mod tiling;
mod wrapper;

pub use dense::DenseGrid;
pub use grid::{EDGE_COST_MAX, Grid, InputError, LABELS_MAX, Label, Patch, Rect, Shape};
pub use image::{Image, Pixels, Scene, UNLABELED};
pub use isa::{Isa, Level};
pub use lockstep::Lockstep;
pub use program::{Needs, Program, Record, Round, Step, TileId, Turn, Verdict};
pub use tiling::{Side, Tiling};
pub use wrapper::Wrapper;
