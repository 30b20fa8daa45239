//! The flags that decide a job's answer. Each is a setting of the same name, and its default is the task's own.

use std::num::NonZero;
use std::ops::Not;

use seamline_job::Settings;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// What every job takes.
#[derive(clap::Args, Serialize, Deserialize)]
struct Common {
    /// Stop after this many rounds at the latest [default: 1000; 3000 to label a region graph; 200 to learn]
    #[arg(long, value_name = "N")]
    max_rounds: Option<NonZero<u32>>,

    /// A tile's height and width in pixels, or a region graph's variables in it. One larger than the model gives
    /// the unsplit solver [default: by the model]
    #[arg(long, value_name = "SIZE")]
    tile: Option<NonZero<u64>>,
}

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Label {
    /// The gap to prove, between the labeling and the best that there can be [default: 0.001, which is 0.1%]
    #[arg(long, value_name = "T", value_parser = tolerance)]
    tolerance: Option<f64>,

    /// Give up after this many rounds in which the gap has hardly closed [default: a few dozen]
    #[arg(long, value_name = "N")]
    patience: Option<NonZero<u32>>,

    // Off by default, since it costs time and memory and gains nothing where the relaxation is tight. On three of the
    // competitions' grids it closed 94.8% to 100% of the gap, and on a pedigree none. On a spin glass of 400 x 400 it
    // left a gap of 20% in place of 74%, for three times the CPU time. Turn it on when a region graph ends as
    // `stalled`. See journal/annealing-a-region-graph.md.
    /// Add regions over short frustrated cycles of a region graph, where the bound would otherwise stay loose
    #[arg(long)]
    #[serde(default, skip_serializing_if = "Not::not")]
    tighten: bool,

    // Off by default, since the labels then show the seams. It gains a user nothing, and the time that it saves was not
    // measured. Turn it on only as the control of a test of the seams. See journal/bugs/J1-a-trace-along-the-seams.md.
    /// Leave the tiles unconnected, to show what the seams are worth
    #[arg(long = "no-multipliers", hide = true, num_args = 0, default_missing_value = "false")]
    multipliers: Option<bool>,

    #[command(flatten)]
    #[serde(flatten)]
    common: Common,
}

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Marginals {
    /// The marginals are those of exp(score / T), in the model's own units [default: 1]
    #[arg(long, value_name = "T", value_parser = positive, allow_negative_numbers = true)]
    temperature: Option<f64>,

    /// How far two beliefs in one label of one variable may differ at the end [default: 0.001; 0.0001 on a region
    /// graph]
    #[arg(long, value_name = "T", value_parser = tolerance)]
    tolerance: Option<f64>,

    // Unset by default, which treats rows and columns alike. What an uneven share gains was not measured. Try one only
    // if a grid's edges are much stronger in one direction. See journal/counting-numbers-on-grids.md.
    /// The counting number of a grid's edges within rows; those within columns have the rest of 1 [default: 0.5]
    #[arg(long, value_name = "R", value_parser = positive)]
    row_share: Option<f64>,

    // Unset by default, since most users of marginals want every class. With 180 classes, 4 make the result 22 times
    // smaller. Set it for a large map. See journal/marginals-with-a-margin.md.
    /// Write only each pixel's K likeliest classes: K bands of their codes, and then K of their probabilities
    #[arg(long, value_name = "K")]
    top: Option<usize>,

    #[command(flatten)]
    #[serde(flatten)]
    common: Common,
}

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Learn {
    /// The number of classes. Annotations run from 0 to L - 1, and 255 means unlabeled
    #[arg(long, value_name = "L", required_unless_present_any = ["legend", "scores"])]
    labels: Option<usize>,

    // The likelihood gives truer marginals, and is off for scenes because it made worse maps: on Dubai the boundary F
    // was 0.39, against 0.51 with no edges. Choose it when the probabilities matter more than the map. The errors are
    // off for graphs, where they gave an accuracy of 0.65 against 0.85; choose them there for class weights. See
    // journal/one-objective-for-learning.md.
    /// What to minimise: the expected errors, for the best maps, or the likelihood's loss, for calibrated marginals
    /// [default: errors for scenes, likelihood for a region graph]
    #[arg(long, value_name = "NAME", value_parser = ["errors", "likelihood"])]
    objective: Option<String>,

    /// How well the beliefs must agree, and the weights have settled, at the end [default: 0.01]
    #[arg(long, value_name = "T", value_parser = tolerance)]
    tolerance: Option<f64>,

    // Off by default, since only the user knows which mistakes cost more. Turn it on when a rare class matters. On the
    // tutorial's Landsat bands it finds 34% of the shrubs, but no farmland. No journal entry measures it.
    /// What a mistake on each class costs, compared with the others [default: all the same]
    #[arg(long, value_name = "W0,W1,...", value_delimiter = ',', value_parser = |text: &str| positive(text.trim()))]
    class_weights: Option<Vec<f64>>,

    // Off by default, since inference takes up to L times as long, and a map can then stall. It lets some pairs of
    // classes border on each other more cheaply than others; what that gains in accuracy was not measured. Turn it on
    // if there are few classes and `--validate` shows a gain. No journal entry covers the choice, but
    // journal/bugs/M21-learned-penalties.md and journal/bugs/M29-cheap-borders-of-a-learned-table.md cover its faults.
    /// Also learn a penalty for each pair of neighbouring classes. An edge then takes L times as long
    #[arg(long)]
    #[serde(default, skip_serializing_if = "Not::not")]
    learn_penalty: bool,

    /// Take local features over this many windows, of 3, 9, 27 and 81 pixels [default: by the bands and classes]
    #[arg(long, value_name = "N")]
    windows: Option<usize>,

    /// Multiplies the pull of the weights towards the classifier that cross-validation chose [default: 1]
    #[arg(long, value_name = "C")]
    regularisation: Option<f64>,

    /// The rounds from a gradient to the weights that follow from it: the slack for a machine that pauses [default: 2
    /// to 12 for scenes, by their size; 4 for a region graph]
    #[arg(long, value_name = "ROUNDS")]
    lag: Option<u32>,

    // Unset by default, since the scenes' size chooses well: turns took twelve scenes of 180 classes from 1,318 CPU seconds
    // to 21, with no worse maps. Set 1 for a full gradient in every round. See journal/tiles-that-take-turns.md.
    /// Each tile of a scene is awake in one of so many rounds; 1 keeps all awake [default: 1 to 64, by the scenes' size]
    #[arg(long, value_name = "N")]
    turns: Option<u32>,

    /// Sweeps of inference in each round [default: 1]
    #[arg(long, value_name = "N")]
    sweeps: Option<u32>,

    #[command(flatten)]
    #[serde(flatten)]
    common: Common,
}

/// The options that were given.
pub fn given(flags: &impl Serialize) -> Settings {
    let Ok(Value::Object(mut settings)) = serde_json::to_value(flags) else { unreachable!("flags are named") };
    settings.retain(|_, value| !value.is_null());
    settings
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|&number: &f64| number > 0.0 && number.is_finite()).ok_or("give a number above 0")
}

fn tolerance(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|gap| (0.0..f64::INFINITY).contains(gap)).ok_or("give a number from 0 up, such as 0.001")
}
