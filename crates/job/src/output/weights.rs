//! The weights that were learned from scenes or from a region graph.

use std::io::Write;
use std::path::Path;

use seamline_io::{Finished, OutputError, Staged};
use seamline_learn::LearnConfig;
use seamline_model::TileId;
use seamline_raster::Legend;
use serde_json::{Value, json};

use super::{Claimed, Destination, Sink, garbled};
use crate::{GraphSurvey, Survey};

/// More than the text of any weights that a cluster can learn.
const TEXT_BYTES: u64 = 4 << 20;

/// Makes a file's text from the first tile's output, and a record of what it was made from.
type Text = Box<dyn Fn(&[u8], Value) -> Option<String> + Send>;

struct WeightsSink {
    to: Destination,
    config: LearnConfig,
    data: Value,
    text: Text,
    file: Staged,
    output: Vec<u8>,
}

pub(super) fn claim_for_scenes(to: &Destination, config: &LearnConfig, survey: &Survey) -> Claimed {
    let settled = survey.plan().settled(config);
    let plan = survey.plan().clone();
    let config = config.clone();
    let legend = Some(survey.legend.clone()).filter(|legend| legend.names().len() > 0);
    let (gate, scores) = (survey.gate.as_deref().cloned(), survey.scores);
    let text = move |output: &[u8], made_from| {
        let weights = plan.weights(&config, output)?;
        let gate = gate.clone().map(|gate| plan.finished_gate(gate, &weights));
        Some(weights.to_json(gate.as_ref(), &legend, scores, made_from))
    };
    WeightsSink::claim(to, settled, &survey.record, Box::new(text))
}

pub(super) fn claim_for_graph(to: &Destination, config: &LearnConfig, survey: &GraphSurvey) -> Claimed {
    let plan = survey.plan().clone();
    let text = move |output: &[u8], made_from| Some(plan.weights(output)?.to_json(made_from));
    WeightsSink::claim(to, survey.plan().settled(config), &survey.record, Box::new(text))
}

/// Claims a file whose ending does not say what it holds, so that it could be a legend. A job keeps its legend's classes
/// but not its name, so that is known by its content.
pub fn claim_plain_file(path: &Path, bytes: u64) -> Result<Staged, OutputError> {
    let file = Staged::create(path, bytes)?;
    let is_short = path.metadata().is_ok_and(|old| old.len() <= TEXT_BYTES);
    if is_short && Legend::read(&path.to_string_lossy(), None).is_ok_and(|legend| legend.names().len() > 0) {
        return Err(OutputError::Unusable(format!("{} is a legend; name another output", path.display())));
    }
    Ok(file)
}

impl WeightsSink {
    fn claim(to: &Destination, config: LearnConfig, data: &Value, text: Text) -> Claimed {
        if to.is_raster() {
            return Err(OutputError::Unusable(format!(
                "{} names a raster; end the weights' file in .json",
                to.path.display()
            )));
        }
        let file = claim_plain_file(&to.path, TEXT_BYTES)?;
        Ok(Box::new(WeightsSink { to: to.clone(), config, data: data.clone(), text, file, output: Vec::new() }))
    }
}

impl Sink for WeightsSink {
    fn tiles(&self) -> Vec<TileId> {
        vec![TileId(0)]
    }

    fn write(&mut self, _: TileId, output: &[u8]) -> Result<(), OutputError> {
        self.output = output.to_vec();
        Ok(())
    }

    fn finish(self: Box<Self>, report: &Value) -> Result<(Finished, String), OutputError> {
        // Nothing here differs between two runs of one job, or between its ending and a later fetch.
        let made_from = json!({
            "data": self.data,
            "config": self.config,
            "engine": report["engine"],
            "round": report.get("best_round").unwrap_or(&report["round"]),
            "converged": report["status"] == "converged",
            "objective": report["objective"],
            "weights_digest": report["weights_digest"],
        });
        let text = (self.text)(&self.output, made_from).ok_or_else(|| garbled(&self.to.path, TileId(0)))?;
        self.file.write(|mut file| file.write_all(text.as_bytes()))?;
        Ok((self.file.finish()?, self.to.path.display().to_string()))
    }
}
