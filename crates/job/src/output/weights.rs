//! The weights that were learned from scenes.

use std::io::Write;

use seamline_io::{OutputError, Staged};
use seamline_learn::{LearnConfig, Weights};
use seamline_model::TileId;
use serde_json::{Value, json};

use super::{Destination, Sink};
use crate::Survey;

/// More than the text of any weights that a cluster can learn.
const TEXT_BYTES: u64 = 4 << 20;

struct Learned {
    to: Destination,
    config: LearnConfig,
    survey: Survey,
    file: Staged,
    weights: Option<Weights>,
}

pub(super) fn claim(to: &Destination, config: &LearnConfig, survey: &Survey) -> Result<Box<dyn Sink>, OutputError> {
    let file = Staged::create(&to.path, TEXT_BYTES)?;
    Ok(Box::new(Learned { to: to.clone(), config: config.clone(), survey: survey.clone(), file, weights: None }))
}

impl Sink for Learned {
    fn tiles(&self) -> Vec<TileId> {
        vec![TileId(0)]
    }

    fn output_bytes(&self) -> usize {
        TEXT_BYTES as usize
    }

    fn write(&mut self, tile: TileId, output: &[u8]) -> Result<(), OutputError> {
        self.weights = Some(self.survey.plan().weights(&self.config, output).ok_or_else(|| self.to.garbled(tile))?);
        Ok(())
    }

    fn publish(self: Box<Self>, report: &Value) -> Result<String, OutputError> {
        let weights = self.weights.ok_or_else(|| self.to.garbled(TileId(0)))?;
        // Nothing here differs between two runs of one job, or between its ending and a fetch of the same round.
        let made_from = json!({
            "data": self.survey.record,
            "config": LearnConfig { tile: Some(self.config.tile()), ..self.config },
            "round": report.get("best_round").unwrap_or(&report["round"]),
            "objective": report["objective"],
            "weights_digest": report["weights_digest"],
        });
        self.file.write(|mut file| file.write_all(weights.to_json(made_from).as_bytes()))?;
        self.file.finish()?.publish()?;
        Ok(format!("wrote {}", self.to.path.display()))
    }
}
