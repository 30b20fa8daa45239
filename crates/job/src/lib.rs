//! A job is a model and a task. This crate is the one place that knows every kind of each, so that the runtime, the
//! program and Python know none.
//!
//! ```text
//! MODEL + Reading --describe--> Model --open--> Opened --+
//!                                 | or an Upload of it    +--> Program --> tiles' outputs --> Sink --> OUT
//! Goal + settings --------------> Task ------------------+
//! ```
//!
//! | Module | Purpose |
//! |---|---|
//! | `model` | What a MODEL argument means, and what is known of it without opening it |
//! | `goal`, `task` | What is to be done with it, and the program that does that |
//! | `spec` | Both together, as every node gets them |
//! | `overflow` | A spec or a request that is too long to be sent but as blobs |
//! | `likeness` | A model without its data, for a node that must not open it |
//! | `file_survey` | Whether a node may read all of a model's files, and whose results they are |
//! | `engine` | The fingerprint of this build, to which every job is pinned |
//! | `upload` | A model in pieces, for nodes that cannot read its files |
//! | `sourced` | Reports in the user's own units, with the engine that made them |
//! | `contained` | A panic that ends its job and not the node |
//! | `guarded` | A file that was edited under its old size and time, which ends its job |
//! | `untyped` | Limits on the parts of a request that may be any JSON |
//! | `masked` | Outputs that say which pixels have no data |
//! | `merging` | Further rounds, in which small patches join their neighbours |
//! | `output` | From the tiles' outputs to a file |
//! | `update`, `planning` | The job that labels a map again where its input has changed, and how that is found out |
//! | `evaluate` | How well a finished map matches its annotations |
//! | `sketch` | From some tiles' outputs to a small picture |
//! | `backdrop` | The same of the guide image |

#![forbid(unsafe_code)]

mod backdrop;
mod contained;
mod engine;
mod evaluate;
mod file_survey;
mod goal;
mod guarded;
mod likeness;
mod lookahead;
mod masked;
mod merging;
mod model;
mod output;
mod overflow;
mod planning;
mod sketch;
mod sourced;
mod spec;
mod task;
mod untyped;
mod update;
mod upload;

pub use backdrop::{BACKDROP_STEP_MAX, Backdrop};
pub use engine::engine;
pub use evaluate::evaluate;
pub use file_survey::{Authors, FileSurvey};
pub use goal::{Goal, Settings};
pub use likeness::Likeness;
pub use model::{
    About, Form, GraphModel, GraphSurvey, GridChoice, Ground, ImageSource, KeptScores, Map, Model, Opened, Reading,
    SceneSource, Survey, Weighted, WeightsFile, Window, read_graph_weights,
};
pub use model::{DATE, Dates, Focus, Outline, Repeated, SeriesReading, by_date};
pub use output::{
    Beginning, Block, Canvas, Claims, Conditionals, Confidence, Destination, Draft, EarlierLogs, InPlace, Inputs,
    Measure, Painter, Piece, PieceWriter, PlainFile, Positions, Prepared, Sink, Written, claim_plain_file, is_url,
};
pub use output::{ClassCount, MeasureRequest, Measured, SquareCounts, class_counts, finish_run, restore};
pub use overflow::Overflow;
pub use planning::{Change, Planned, UpdateRequest, plan_series_update, plan_update};
pub use seamline_publish::{Author, Rights, Standing, Writer};
pub use seamline_raster::cache::Reader as CacheReader;
pub use seamline_raster::{
    FeatureReading, is_one_image, is_raster, is_vector, may_have_a_recorded_owner, real_name, rects,
};
pub use seamline_raster::{ServedTiff, Span};
pub use sketch::{Layer, Sketch};
pub use spec::{Source, Spec, Traffic};
pub use task::Task;
pub use untyped::read_settings;
pub use update::{SeriesUpdate, Update};
pub use upload::{BLOB_BYTES_MAX, Blobs, NoBlobs, Upload};
