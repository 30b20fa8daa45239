//! The labeling job once more, from the same source, with scores of 128 bits.
//!
//! Evidence adds up along forbidden entries, and masks such as -1e9 are large by themselves. In 64 bits such a graph
//! would need so coarse a unit that rounding alone takes the tolerance. Here it keeps a fine one, and no sum is ever cut
//! short. A sweep takes longer, so only such graphs come here. See journal/bugs/M73-a-large-hard-graph-stalls.md.

#![allow(clippy::duplicate_mod, reason = "each module is compiled for both widths")]
#![allow(dead_code, unused_imports, reason = "marginals and learning use parts of them, and only in 64 bits")]
#![allow(clippy::useless_conversion, clippy::unnecessary_cast, reason = "sums are converted to 128 bits")]

#[path = "../cycles.rs"]
mod cycles;
#[path = "../factor_graph/mod.rs"]
mod factor_graph;
#[path = "../label/mod.rs"]
pub(crate) mod label;
#[path = "../lanes.rs"]
mod lanes;
#[path = "../momentum.rs"]
mod momentum;
#[path = "../projection.rs"]
mod projection;
#[path = "../scores.rs"]
mod scores;
#[path = "../seam.rs"]
mod seam;
#[path = "../search/mod.rs"]
mod search;
#[path = "../subproblem.rs"]
mod subproblem;
#[path = "../vectors.rs"]
mod vectors;

mod width {
    pub(crate) type Score = i128;
    pub(crate) type Depth = u128;
    /// Room for the sum of 2^32 entries of the greatest size.
    pub(crate) const HEADROOM: u32 = 40;
    pub(crate) const FORBIDDEN: Score = (seamline_model::graph::FORBIDDEN as Score) << HEADROOM;

    pub(crate) fn unchanged(_: &[seamline_model::graph::Score]) -> Option<&[Score]> {
        None
    }
}
