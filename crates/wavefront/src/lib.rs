//! Solves the inside of one tile of a grid, under a Potts penalty, a class tree or a table, with 32 pixels in the lanes of a vector.
//!
//! # The layout
//!
//! In TRW-S (Kolmogorov 2006) a pixel waits only for its left and upper neighbours, so those of one diagonal are
//! independent. A tile is cut into *strips* of 32 rows, and a vector is one diagonal of a strip. Eight diagonals make a
//! *cell*. Each cell has a *palette*: a *plane* for each of the few labels that it *names*, and one for the *rest*, which
//! costs what the cheapest of all the others does. A cell in which one label is the best at every pixel is *bare*: it
//! has no planes and no flows, until a gap shows there.
//!
//! # The bound
//!
//! Each edge has a *flow* `f`, which moves the cost `f(x)` from its second pixel to its first. Flows are kept so that
//! `f(x) - f(y)` is at most what the edge charges for `x` and `y`. No edge then charges less than 0, and
//!
//! ```text
//! bound = sum over pixels of  min over x of  cost(x) + flows from the right and below - flows to the left and above
//! ```
//!
//! A flow is held in the palette of its second pixel, and has one value for all of the rest. That is allowed if the
//! rest lies as near to every named label as any two labels can. Where a forbidden pair breaks the triangle inequality,
//! the second pixel must leave more with the edge than the first is given.
//!
//! # Search in 16 bits, prove in 32
//!
//! Any split of the pixels' costs between their rows and their columns gives such flows, by dynamic programming along
//! each. So the search for a good split works on *rough* costs, of which the strongest edge has 12 bits. One last pass
//! then makes the flows from that split and the exact costs, so that rounding takes nothing from the bound.
//!
//! | Module | Purpose |
//! |---|---|
//! | `model`, `table`, `layout`, `lanes` | What all tiles share, where a pixel lies, and the vectors |
//! | `source`, `screening`, `cell`, `tile` | From the model's planes to cells, each with the labels that matter in it |
//! | `tile::{opening, search, widening}` | Where to sweep and for how long, and which palettes are too narrow |
//! | `message`, `tile::{sweep, look, fetcher}` | TRW-S with momentum; a labeling from the flows, and where its gap lies |
//! | [`moves`], `tile::labeling` | What improves a labeling, and its exact energy |
//! | `tile::{proof, seams}` | The exact bound, and the messages to the seams |
//! | `tile::{flat, flows, keep}` | Where labels tie; a start from a coarse solution, or from the last visit |

#![forbid(unsafe_code)]
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![allow(clippy::needless_range_loop, reason = "kernels index several arrays alike")]

mod cell;
mod lanes;
mod layout;
mod message;
mod model;
pub mod moves;
mod screening;
mod source;
mod table;
mod tile;

pub use cell::{Message, Seam};
pub use model::Model;
pub use table::{greatest_allowed, greatest_ordinary};
pub use tile::{BlockFlows, Effort, Flows, Score, Solved, Start, Tile, Witness};

#[cfg(test)]
mod tests;
