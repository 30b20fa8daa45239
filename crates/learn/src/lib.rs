//! Learns a model's weights while its inference is still running.
//!
//! A round is a sweep of two inferences in every tile, an exchange of borders, and a step in the weights. The messages are
//! kept, and nothing ever waits for them to converge.
//!
//! | Module | What it holds |
//! |---|---|
//! | `evidence` | The objective, and what an annotation means for it. Start here |
//! | `training` | The policy of any learning job: exact sums, the step under a lag, the reports. It knows no grids |
//! | `config`, `layout` | [`LearnConfig`]; where each weight is in the vector that training sees |
//! | `classes` | The classes' weights: the classifier that they start from, their prior, gradient and curvature |
//! | `annotations`, `sample` | What a scene's annotations say of each pixel; the windows that the start is fitted on |
//! | `census` | Which squares are annotated, samples of them, and which have changed since earlier weights |
//! | `problem` | The digests of the settings and the features, which say whether earlier weights may be started from |
//! | `features` | From an image's bands to features and kinds of edge |
//! | `gate`, `units` | The [`Gate`], which knows the annotated ground; the refusal of features in other units |
//! | `weights`, `weighted` | [`Weights`] and their file; the grid that they make of an image |
//! | `scenes` | [`Learning`] from annotated scenes, and the [`Plan`] that is made for it first |
//! | `graphs` | The same for region graphs: [`GraphWeights`], [`GraphPlan`] and [`GraphLearning`] |
//! | `confusion` | Accuracy and IoU on held-out scenes |
//! | `evaluation` | Those and the quality of borders, for a map of any size |
//! | `workers` | The threads that a survey is lent |
//! | `matrix` | Products and eigenvectors, with the same bits on every processor |

#![forbid(unsafe_code)]
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod annotations;
mod census;
mod classes;
mod config;
mod confusion;
mod evaluation;
mod evidence;
mod features;
mod footprint;
mod gate;
mod graphs;
mod layout;
mod matrix;
mod problem;
mod sample;
mod scenes;
mod training;
mod units;
mod weighted;
mod weights;
mod workers;

pub use census::{Census, Changes, Ledger, Square};
pub use classes::{Choice, Linear};
pub use config::{LearnConfig, Objective};
pub use confusion::Confusion;
pub use evaluation::{ClassScores, Counts, LabelWindow, PatchCounter, Scores};
pub use features::{Band, Contrast, Recipe};
pub use footprint::Footprint;
pub use gate::{Familiarity, Gate, WrongTones};
pub use graphs::{GraphLearning, GraphPlan, GraphWeights, Kind, Ramp, Term, WildValues};
pub use problem::{Problem, Warm};
pub use scenes::{Earlier, Focus, Learning, Plan, Squares};
pub use training::Digests;
pub use training::Nested;
pub use weighted::WeightScale;
pub use weights::Weights;
pub use workers::{OneThread, Workers};
