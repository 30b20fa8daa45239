//! Tiny models for the real solver, so that its own records, sleep and state go through the faults too.

use std::sync::Arc;

use seamline_model::{DenseGrid, Shape};
use seamline_solve::{LabelConfig, Labeling};

use crate::dice::Dice;

/// A labeling job on a few dozen pixels of noise, coupled strongly enough to take several rounds.
pub fn draw(dice: &mut Dice) -> Labeling {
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
