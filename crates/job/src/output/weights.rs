//! The weights that were learned from scenes or from a region graph.

use std::io::Write;

use seamline_io::{Finished, OutputError, Staged};
use seamline_learn::LearnConfig;
use seamline_model::TileId;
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
    let text = move |output: &[u8], made_from| Some(plan.weights(&config, output)?.to_json(&legend, made_from));
    WeightsSink::claim(to, settled, &survey.record, Box::new(text))
}

pub(super) fn claim_for_graph(to: &Destination, config: &LearnConfig, survey: &GraphSurvey) -> Claimed {
    let plan = survey.plan().clone();
    let text = move |output: &[u8], made_from| Some(plan.weights(output)?.to_json(made_from));
    WeightsSink::claim(to, survey.plan().settled(config), &survey.record, Box::new(text))
}

impl WeightsSink {
    fn claim(to: &Destination, config: LearnConfig, data: &Value, text: Text) -> Claimed {
        if to.is_raster() {
            return Err(OutputError::Unusable(format!(
                "{} names a raster; end the weights' file in .json",
                to.path.display()
            )));
        }
        let file = Staged::create(&to.path, TEXT_BYTES)?;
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
        // Nothing here differs between two runs of one job, or between its ending and a fetch of the same round.
        let made_from = json!({
            "data": self.data,
            "config": self.config,
            "engine": report["engine"],
            "round": report.get("best_round").unwrap_or(&report["round"]),
            "objective": report["objective"],
            "weights_digest": report["weights_digest"],
        });
        let text = (self.text)(&self.output, made_from).ok_or_else(|| garbled(&self.to.path, TileId(0)))?;
        self.file.write(|mut file| file.write_all(text.as_bytes()))?;
        Ok((self.file.finish()?, self.to.path.display().to_string()))
    }
}
