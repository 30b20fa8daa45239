//! The beliefs of a grid.

use seamline_io::{BeliefFile, OutputError};
use seamline_model::{Rect, Shape, TileId, Tiling};
use serde_json::Value;

use super::{Destination, Sink};
use crate::Map;

struct Beliefs {
    to: Destination,
    tiling: Tiling,
    window: Rect,
    map: Map,
    file: BeliefFile,
}

pub(super) fn claim(to: &Destination, shape: Shape, tile: u64, map: &Map) -> Result<Box<dyn Sink>, OutputError> {
    let tiling = Tiling::new(shape, tile).expect("a job that has a program has tiles");
    let window = to.window.unwrap_or(shape.rect());
    Ok(Box::new(Beliefs {
        to: to.clone(),
        tiling,
        window,
        map: map.clone(),
        file: BeliefFile::create(&to.path, window, shape.labels)?,
    }))
}

impl Sink for Beliefs {
    fn tiles(&self) -> Vec<TileId> {
        self.tiling.covering(self.window).collect()
    }

    fn output_bytes(&self) -> usize {
        self.tiling.rect(TileId(0)).area() * self.tiling.shape().labels * size_of::<f32>()
    }

    fn write(&mut self, tile: TileId, output: &[u8]) -> Result<(), OutputError> {
        let (rect, labels) = (self.tiling.rect(tile), self.tiling.shape().labels);
        self.file.write(rect, &self.map.decode_beliefs(output, rect, labels).ok_or_else(|| self.to.garbled(tile))?)
    }

    fn publish(self: Box<Self>, _: &Value) -> Result<String, OutputError> {
        self.file.finish()?.publish()?;
        Ok(format!("wrote {}", self.to.path.display()))
    }
}
