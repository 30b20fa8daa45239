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

    /// Add regions over short frustrated cycles of a region graph, where the bound would otherwise stay loose
    #[arg(long)]
    #[serde(default, skip_serializing_if = "Not::not")]
    tighten: bool,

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

    /// The counting number of a grid's edges within rows; those within columns have the rest of 1 [default: 0.5]
    #[arg(long, value_name = "R", value_parser = positive)]
    row_share: Option<f64>,

    #[command(flatten)]
    #[serde(flatten)]
    common: Common,
}

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Learn {
    /// The number of classes. Annotations run from 0 to L - 1, and 255 means unlabeled
    #[arg(long, value_name = "L", required_unless_present = "legend")]
    labels: Option<usize>,

    /// What to minimise: the expected errors, for the best maps, or the likelihood's loss, for calibrated marginals
    /// [default: errors for scenes, likelihood for a region graph]
    #[arg(long, value_name = "NAME", value_parser = ["errors", "likelihood"])]
    objective: Option<String>,

    /// How well the beliefs must agree, and the weights have settled, at the end [default: 0.01]
    #[arg(long, value_name = "T", value_parser = tolerance)]
    tolerance: Option<f64>,

    /// What a mistake on each class costs, compared with the others [default: all the same]
    #[arg(long, value_name = "W0,W1,...", value_delimiter = ',')]
    class_weights: Option<Vec<f64>>,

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
