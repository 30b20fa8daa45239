//! Tiny models for the real programs, so that their own records, sleep, state and sums go through the faults too.

use std::sync::Arc;

use seamline_grid_labeling::{LabelConfig, Labeling};
use seamline_job::{Goal, Model, NoBlobs, Reading, Source, Spec};
use seamline_model::{DenseGrid, InputError, Program, Shape};
use serde_json::{Value, json};

use crate::dice::Dice;

/// A labeling job on a few dozen pixels of noise, coupled strongly enough to take several rounds.
pub fn labeling(dice: &mut Dice) -> Labeling {
    let shape = Shape { height: dice.among(1..=12), width: dice.among(2..=12), labels: dice.among(2..=5) as usize };
    let (Shape { height, width, labels }, range) = (shape, dice.one_of(&[1, 20, 20]));
    let is_potts = dice.percent(70);
    let mut numbers = |count: u64, most: u64| (0..count).map(|_| dice.among(0..=most) as u32).collect::<Vec<_>>();
    let grid = DenseGrid {
        shape,
        scores: numbers(shape.pixels() * labels as u64, range).into_iter().map(|score| score as i16).collect(),
        right: numbers(height * (width - 1), range),
        down: numbers((height - 1) * width, range),
        penalty: (!is_potts).then(|| numbers((labels * labels) as u64, 3)),
    };
    let (max_rounds, tile) = (dice.among(1..=20) as u32, dice.among(3..=5));
    let config = LabelConfig { tolerance: 0.0, max_rounds, tile, ..LabelConfig::default() };
    Labeling::new(Arc::new(grid), config).expect("the model keeps the contract")
}

/// A labeling job on noise of eight labels, which keeps it busy until its last round.
#[cfg(test)]
pub fn fifty_rounds_of_labeling(height: u64, width: u64, tile: u64) -> Labeling {
    let mut dice = Dice::new(7);
    let mut numbers = |count: u64| (0..count).map(|_| dice.among(0..=100) as u32).collect::<Vec<_>>();
    let grid = DenseGrid {
        shape: Shape { height, width, labels: 8 },
        scores: numbers(height * width * 8).into_iter().map(|score| score as i16).collect(),
        right: numbers(height * (width - 1)),
        down: numbers((height - 1) * width),
        penalty: None,
    };
    let config = LabelConfig { tolerance: 0.0, max_rounds: 50, patience: Some(1000), tile, ..LabelConfig::default() };
    Labeling::new(Arc::new(grid), config).expect("the model keeps the contract")
}

/// A job of one of the other kinds, made as the program would make it, and its title.
pub fn other(dice: &mut Dice) -> (&'static str, Arc<dyn Program>) {
    let (seed, max_rounds, lag) = (dice.among(0..=1 << 30), dice.scale(3..=40), dice.among(1..=4));
    let (height, width, labels) = (dice.among(4..=14), dice.among(6..=14), dice.among(2..=5));
    let regions = format!("regions:{},seed={seed},labels={labels}", dice.scale(30..=200));
    let (tile, variables) = (dice.among(4..=6), dice.scale(8..=40));
    let (title, goal, model, settings) = match dice.below(6) {
        0 | 1 => {
            let scenes = format!("scenes:{}x{height}x{width},seed={seed},labels={labels},bands=2", dice.among(1..=3));
            let settings = json!({"labels": labels, "tile": tile, "lag": lag, "learn_penalty": dice.percent(30)});
            ("grid learning", Goal::Learn, scenes, settings)
        }
        2 => ("grid marginals", Goal::Marginals, format!("mosaic:6x{width},seed={seed}"), json!({"tile": tile})),
        3 => ("graph labeling", Goal::Label, regions, json!({"tile": variables, "tolerance": 0})),
        4 => ("graph marginals", Goal::Marginals, regions, json!({"tile": variables})),
        _ => ("graph learning", Goal::Learn, regions, json!({"labels": labels, "tile": variables, "lag": lag})),
    };
    match program(goal, &model, &settings, max_rounds) {
        Ok(program) => (title, program),
        // A scene so small may fall wholly within an unlabeled parcel.
        Err(error) if error.to_string().contains("nothing is annotated") => other(dice),
        Err(error) => panic!("{title} of {model} with {settings:?}: {error}"),
    }
}

/// A graph whose relaxation is loose, so that its tiles stay awake, keep their messages and are searched.
#[cfg(test)]
pub fn hard_graph_labeling(seed: u64) -> Arc<dyn Program> {
    let model = format!("regions:300,seed={seed},labels=16,noise=250");
    program(Goal::Label, &model, &json!({"tile": 40, "tolerance": 0}), 12).expect("a built-in model")
}

fn program(goal: Goal, model: &str, settings: &Value, max_rounds: u64) -> Result<Arc<dyn Program>, InputError> {
    let mut settings = settings.as_object().expect("they are written as one").clone();
    settings.insert("max_rounds".into(), max_rounds.into());
    let model = Model::describe(model, &Reading::default(), goal, &settings)?;
    Spec::new(Source::Shared(model.into()), goal, &settings)?.program(Arc::new(NoBlobs))
}
