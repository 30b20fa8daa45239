//! The labels or the marginals of a grid as a plain array or a picture.

use seamline_io::{BeliefFile, Finished, LabelFile, OutputError};
use seamline_model::{Rect, TileId, Tiling};
use serde_json::Value;

use super::{Claimed, Destination, Sink, garbled};
use crate::{About, Goal, Map, Task};

struct ArraySink {
    to: Destination,
    tiling: Tiling,
    window: Rect,
    map: Map,
    depth: usize,
    top: Option<usize>,
    file: File,
}

enum File {
    Labels(LabelFile),
    Marginals(BeliefFile),
}

pub(super) fn claim(to: &Destination, task: &Task, model: &About, tiling: Tiling) -> Claimed {
    let window = to.window.unwrap_or(tiling.shape().rect());
    let (depth, top) = (task.depth(tiling.shape().labels), task.top());
    let file = match task.goal() {
        Goal::Label => {
            let file = LabelFile::create(&to.path, window, model.map.legend.code_table())?;
            File::Labels(file.with_hole(model.map.hole(tiling.shape().labels)))
        }
        _ => File::Marginals(BeliefFile::create(&to.path, window, depth)?),
    };
    Ok(Box::new(ArraySink { to: to.clone(), tiling, window, map: model.map.clone(), depth, top, file }))
}

impl Sink for ArraySink {
    fn tiles(&self) -> Vec<TileId> {
        self.tiling.covering(self.window).collect()
    }

    fn write(&mut self, tile: TileId, output: &[u8]) -> Result<(), OutputError> {
        let rect = self.tiling.rect(tile);
        let garbled = || garbled(&self.to.path, tile);
        match &mut self.file {
            File::Labels(file) => {
                let of_date = |date| self.map.decode_date(output, rect, date);
                let labels = self.to.date.map_or_else(|| self.map.decode_labels(output, rect), of_date);
                file.write(rect, &labels.ok_or_else(garbled)?)
            }
            File::Marginals(file) => {
                file.write(rect, &self.map.beliefs_to_write(output, rect, self.depth, self.top).ok_or_else(garbled)?)
            }
        }
    }

    fn finish(self: Box<Self>, _: &Value) -> Result<(Finished, String), OutputError> {
        let (step, finished) = match self.file {
            File::Labels(file) => (file.step(), file.finish()?),
            File::Marginals(file) => (1, file.finish()?),
        };
        let path = self.to.path.display();
        Ok((finished, if step > 1 { format!("{path} (one row and column in {step})") } else { path.to_string() }))
    }
}
