//! Labels several dates of one grid as one model, and proves how good the labeling is.
//!
//! A pixel's *history* is its label on every date. A series' energy is the sum of its dates' energies, plus a change cost
//! for each pixel and pair of consecutive dates whose labels differ. Some such *steps* are forbidden.
//!
//! # The bound
//!
//! The multipliers are those of [`seamline_grid_labeling`], on the edges within each date. What is left falls apart by
//! pixels, and the Viterbi algorithm solves each exactly:
//!
//! ```text
//! bound(a) = sum over pixels p of      min over allowed histories h of
//!                                          change costs(h) + sum over dates t of  cost_pt(h_t) - sum over e of a_pe(h_t)
//!          + sum over edges e = pq of  min over x, y of  a_pe(x) + w_e * penalty(x, y) + a_qe(y)
//! ```
//!
//! # The rounds
//!
//! A tile holds all dates of its ground, and has four sides. In round 1 it guesses each seam from a narrow strip over it,
//! as its neighbour does, and solves its pixels. Most jobs end there. In later rounds, tiles with more than their share of
//! the gap take their neighbours' messages by turns, and solve their pixels again. Twice they first guess their poor
//! seams anew, from far wider strips.
//!
//! | Module | Purpose |
//! |---|---|
//! | `series`, `job`, `visit`, `output` | The [`Series`] as a program, a tile's round, and what a client gets |
//! | [`update`] | The same after an edit, which changes no label far from that |
//! | `masks` | Labels that the scores rule out |
//! | `seam` | What crosses a seam, and its terms of the sums |
//! | `tile` | Message passing inside a tile, its labels and its bound |
//! | `model`, `palette` | The integers that the work is done in, and the labels that are told apart |
//! | `layout`, `lanes` | Where a pixel lies, and the vectors |
//!
//! ```
//! use std::sync::Arc;
//! use seamline_model::{DenseGrid, Grid, Lockstep, Shape};
//! use seamline_series::{Changes, LabelConfig, Series};
//!
//! // On the second date the pixel prefers label 1, but by less than two changes would cost.
//! let shape = Shape { height: 1, width: 1, labels: 2 };
//! let date = |scores: [i16; 2]| -> Arc<dyn Grid> {
//!     Arc::new(DenseGrid { shape, scores: scores.into(), right: vec![], down: vec![], penalty: None })
//! };
//! let changes = Changes { cost: 3, ..Changes::default() };
//! let series = Series::new(vec![date([9, 0]), date([0, 5]), date([9, 0])], changes, LabelConfig::default())?;
//! assert_eq!(series.assemble(Lockstep::run(&series)?.best_outputs(), 1), [0]);
//! # Ok::<(), seamline_model::InputError>(())
//! ```
//!
//! Nothing here knows of files, sockets, threads or time.

#![forbid(unsafe_code)]
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
#![allow(clippy::needless_range_loop, reason = "kernels index several arrays alike")]

mod job;
mod lanes;
mod layout;
mod masks;
mod model;
mod output;
mod palette;
mod seam;
mod series;
mod tile;
pub mod update;
mod visit;

pub use job::{Certifiable, certify, tile_for};
pub use model::{Changes, DATES_MAX};
pub use output::{decode_gap, decode_labels, decode_pins, digest_of, output_of_date};
pub use seamline_grid_labeling::{Certificate, LabelConfig, add_to_digest, depth};
pub use series::Series;

#[cfg(test)]
mod tests;
