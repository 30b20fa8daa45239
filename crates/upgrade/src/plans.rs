//! The plan of a job that has learned weights. It says how the job's output becomes a weights file.
//!
//! The types are those of releases 0.2.0 and 0.3.0, and may never change. `Flag` and `Count` are the types of the two
//! fields that 0.2.0 lacks.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::format3::Absent;
use crate::{Format, by_names, decode};

/// A plan for scenes, as a spec has it today.
pub fn of_scenes(format: Format, packed: &str) -> Option<String> {
    match format {
        Format::V3 => repack::<Plan<Absent<bool>, Absent<u64>>, seamline_learn::Plan>(packed),
        Format::V4 => repack::<Plan<bool, u64>, seamline_learn::Plan>(packed),
    }
}

/// The same for a region graph.
pub fn of_graph(format: Format, packed: &str) -> Option<String> {
    match format {
        Format::V3 => repack::<GraphPlan<Absent<bool>>, seamline_learn::GraphPlan>(packed),
        Format::V4 => repack::<GraphPlan<bool>, seamline_learn::GraphPlan>(packed),
    }
}

fn repack<Old: DeserializeOwned + Serialize, New: DeserializeOwned + Serialize>(packed: &str) -> Option<String> {
    let old: Old = decode(&BASE64_STANDARD.decode(packed).ok()?).ok()?;
    Some(BASE64_STANDARD.encode(postcard::to_stdvec(&by_names::<New>(&old).ok()?).ok()?))
}

#[derive(Serialize, Deserialize)]
struct Plan<Flag, Count> {
    start: Weights,
    choice: Choice<Count>,
    warm: Option<Vec<f32>>,
    keeps_start: Flag,
    shape: LossShape,
    groups: Vec<Vec<u8>>,
    class_pixels: Vec<u64>,
    scene_pixels: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
struct Weights {
    recipe: Recipe,
    classes: Vec<Linear>,
    strengths: Vec<f32>,
    penalty: Option<Vec<Vec<f32>>>,
}

#[derive(Serialize, Deserialize)]
struct Recipe {
    bands: Vec<Band>,
    guide: Vec<Band>,
    components: Vec<Vec<f32>>,
    windows: u64,
    leading: u64,
    hidden: Vec<Linear>,
    contrast: Contrast,
}

#[derive(Serialize, Deserialize)]
struct Band {
    least: f32,
    most: f32,
    mean: f32,
    deviation: f32,
}

#[derive(Serialize, Deserialize)]
struct Linear {
    bias: f32,
    weights: Vec<f32>,
}

#[derive(Serialize, Deserialize)]
struct Contrast {
    weights: Vec<f32>,
    pixels: Levels,
    windows: Levels,
}

#[derive(Serialize, Deserialize)]
struct Levels {
    steps: Vec<f32>,
    ranks: Vec<f32>,
}

#[derive(Serialize, Deserialize)]
struct Choice<Count> {
    classifier: Classifier,
    held_out_error: f64,
    training_error: f64,
    examples: Count,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Classifier {
    Discriminant { shrinkage: f64 },
    Perceptron { units: u64, decay: f64 },
}

#[derive(Serialize, Deserialize)]
struct LossShape {
    means: Vec<Vec<f32>>,
    axes: Vec<(f32, Vec<f32>)>,
    run: f32,
}

#[derive(Serialize, Deserialize)]
struct GraphPlan<Flag> {
    form: GraphWeights,
    is_warm: bool,
    keeps_start: Flag,
    centres: Vec<Linear>,
    shape: LossShape,
    class_variables: Vec<u64>,
    cut_regions: u64,
}

#[derive(Serialize, Deserialize)]
struct GraphWeights {
    standardise: Vec<[f32; 2]>,
    classes: Vec<Linear>,
    region_features: u32,
    terms: Vec<Term>,
}

#[derive(Serialize, Deserialize)]
struct Term {
    kind: Kind,
    ramp: Option<Ramp>,
    unit: f32,
    weight: f32,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Potts,
    Robust,
    Dense,
}

#[derive(Serialize, Deserialize)]
struct Ramp {
    feature: u32,
    from: f32,
    to: f32,
}
