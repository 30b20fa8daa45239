//! Inference on a region graph by dual decomposition over fixed tiles.
//!
//! [`Labeling`] and [`Marginals`] are [`Program`](seamline_model::Program)s, and [`relax`] is the round of one tile
//! that learning builds on. All three pass messages on the same factor graph, at temperatures from 0 up.
//!
//! | Module | What it decides |
//! |---|---|
//! | `label` | Labeling: a tile's round, the labels in play, annealing and reports |
//! | `labeling`, `width`, `wide` | Whether its scores have 64 bits or 128 |
//! | `marginals` | Marginals: the entropy that bounds log Z, and a tile's round |
//! | `relaxation` | Beliefs and the dual under given counting numbers |
//! | `witness` | Whether a graph of any size allows a labeling |
//! | `search` | From a rounded labeling to an allowed one, and on to a better one |
//! | `seam`, `vectors` | What crosses a seam, and the multipliers that follow from it |
//! | `subproblem`, `ties`, `cycles` | Which nodes and factors a tile has |
//! | `district` | How small tiles share a wider view |
//! | `factor_graph`, `momentum` | Messages, passes and the dual |
//! | `lanes`, `projection`, `ragged`, `scores` | The vectors and tables that those are made of |
//!
//! ```
//! use std::sync::Arc;
//! use seamline_model::Lockstep;
//! use seamline_model::graph::{MemoryGraph, Piece, Table};
//! use seamline_region_graphs::{LabelConfig, Labeling};
//!
//! // The second variable prefers label 1, but by less than the edge would charge.
//! let mut whole = Piece::default();
//! let ends = [whole.add_variable(&[9, 0]), whole.add_variable(&[0, 2, 1])];
//! whole.add_region(&ends, Table::Potts { cost: 4 });
//! let graph = Arc::new(MemoryGraph::in_ranges(&whole, 0, 1));
//! let labeling = Labeling::new(graph.clone(), LabelConfig::default())?;
//! assert_eq!(graph.labels(Lockstep::run(&labeling)?.best_outputs()), [0, 0]);
//! # Ok::<(), seamline_model::InputError>(())
//! ```
//!
//! Nothing here knows of files, sockets, threads or time.

#![forbid(unsafe_code)]
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod config;
mod cycles;
mod district;
mod factor_graph;
mod label;
mod labeling;
mod lanes;
mod marginals;
mod momentum;
mod projection;
mod ragged;
mod relaxation;
mod scores;
mod seam;
mod search;
mod subproblem;
mod ties;
mod vectors;
mod wide;
mod width;
mod witness;

pub use config::LabelConfig;
pub use district::is_read_at_once;
pub use label::Labeling;
pub use labeling::labeling;
pub use marginals::{Marginals, MarginalsConfig};
pub use relaxation::{Border, RegionBelief, Relaxed, Visit, relax, relax_needs};
pub use witness::Excuse;
