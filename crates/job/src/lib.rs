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
//! | `scene_source`, `learned`, `packed` | Scenes to learn from, and images that weights score; many numbers in little JSON |
//! | `map` | Rasters of scores, legends and pins, and what a result keeps of them |
//! | `task` | What is to be done with it, and the program that does that |
//! | `spec` | Both together, as every node gets them |
//! | `upload` | A model in pieces, for nodes that cannot read its files |
//! | `sourced` | Reports in the user's own units |
//! | `contained` | A panic that ends its job and not the node |
//! | `masked` | Outputs that say which pixels have no data |
//! | `output` | From the tiles' outputs to a file |
//! | `sketch` | From some of them to a small picture |

mod contained;
mod graphs;
mod learned;
mod map;
mod masked;
mod model;
mod output;
mod packed;
mod scene_source;
mod sketch;
mod sourced;
mod spec;
mod task;
mod upload;

pub use graphs::{GraphModel, GraphSurvey, read_graph_weights};
pub use learned::{ImageSource, Scenes, Survey, Weighted, read_weights};
pub use map::{Map, MapModel, MapReading};
pub use model::{About, Form, Model, Opened, Reading};
pub use output::{Destination, Sink};
pub use scene_source::SceneSource;
pub use sketch::{Layer, Sketch};
pub use spec::{Source, Spec};
pub use task::{Goal, Settings, Task};
pub use upload::{BLOB_BYTES_MAX, Blobs, Upload};
