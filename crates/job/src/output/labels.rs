//! The labels of a grid.

use seamline_io::{LabelFile, OutputError};
use seamline_model::{Rect, Shape, TileId, Tiling};
use serde_json::Value;

use super::{Destination, Sink};
use crate::Map;

struct Labels {
    to: Destination,
    tiling: Tiling,
    window: Rect,
    map: Map,
    file: LabelFile,
}

pub(super) fn claim(to: &Destination, shape: Shape, tile: u64, map: &Map) -> Result<Box<dyn Sink>, OutputError> {
    let tiling = Tiling::new(shape, tile).expect("a job that has a program has tiles");
    let window = to.window.unwrap_or(shape.rect());
    Ok(Box::new(Labels {
        to: to.clone(),
        tiling,
        window,
        map: map.clone(),
        file: LabelFile::create(&to.path, window)?,
    }))
}

impl Sink for Labels {
    fn tiles(&self) -> Vec<TileId> {
        self.tiling.covering(self.window).collect()
    }

    fn output_bytes(&self) -> usize {
        self.tiling.rect(TileId(0)).area()
    }

    fn write(&mut self, tile: TileId, output: &[u8]) -> Result<(), OutputError> {
        let rect = self.tiling.rect(tile);
        self.file.write(rect, &self.map.decode_labels(output, rect).ok_or_else(|| self.to.garbled(tile))?)
    }

    fn publish(self: Box<Self>, _: &Value) -> Result<String, OutputError> {
        let (path, step) = (self.to.path.display(), self.file.step());
        self.file.finish()?.publish()?;
        Ok(if step > 1 { format!("wrote {path} (one row and column in {step})") } else { format!("wrote {path}") })
    }
}
