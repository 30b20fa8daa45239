//! What every other crate agrees on: the [`Grid`] model, its [`Tiling`], and the [`Program`] that a job runs.
//!
//! | Module | Purpose |
//! |---|---|
//! | `program`, `wrapper` | What the runtime runs, and how one program is made of another |
//! | [`algorithm`], [`controller`] | The typed layer that solvers implement, and what ends and reports their jobs |
//! | `lockstep` | The plainest way to run one |
//! | `grid`, `dense`, `tiling` | The grid model, one that is held in memory, and its tiles |
//! | `order` | In which order tiles are run and shared out |
//! | [`planes`] | A grid's values as solvers get them, and the quantiser that makes words of them |
//! | [`graph`] | The region graph, and its pieces |
//! | `image`, `sample` | Features and annotations, to learn from; how to find an image's data |
//! | [`codec`], [`report`] | The bytes of records, and the events that clients see |
//! | [`uniform`] | Shortcuts for tiles without data |
//! | [`simd`], [`math`] | Instruction sets, and an `exp` and `ln` that give the same bits on all |
//!
//! Nothing here knows of files, sockets, threads or time.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod algorithm;
pub mod codec;
pub mod controller;
pub mod graph;
pub mod report;
pub mod simd;
pub mod uniform;

mod dense;
mod grid;
mod image;
mod lockstep;
pub mod math;
mod order;
mod program;
mod sample;
mod tiling;
mod wild;
mod wrapper;

pub use dense::DenseGrid;
pub use grid::{EDGE_COST_MAX, EDGE_UNITS_MAX, Grid, InputError, LABELS_MAX, Label, Patch, Planes, Rect, Shape};
pub use grid::{KNEE, MARKED, OFFSET_BITS, Remainders, SCORE_SHIFT_MAX, STRETCHED_BITS, Side, Steps, TOP};
pub use grid::{curve, in_offset_units, out_of_reach, planes, power_of_two};
pub use image::{Image, Pixels, Scene, UNLABELED, is_nodata_code};
pub use lockstep::{Lockstep, inbox};
pub use order::Order;
pub use program::{Decision, Effort, Needs, OwnedTurn, Program, Record, Round, Step, Turn};
pub use sample::Sampler;
pub use simd::{Isa, Level};
pub use tiling::{TileId, Tiling};
pub use wild::tame_range;
pub use wrapper::{Wrapped, Wrapper};
