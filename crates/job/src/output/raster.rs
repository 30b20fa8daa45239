//! The labels or the marginals of a grid as a `.tif`, a `.vrt` or a `.zarr`.

use seamline_io::OutputError;
use seamline_model::{Rect, Shape, TileId, Tiling};
use seamline_raster::{Canvas, Content};
use serde_json::Value;

use super::painter::Painter;
use super::{Destination, Piece, Sink};
use crate::{About, Task};

struct RasterSink<Decode> {
    to: Destination,
    tiling: Tiling,
    output_bytes: usize,
    decode: Decode,
    painter: Painter,
}

type Claimed = Result<Box<dyn Sink>, OutputError>;

pub(super) fn of_labels(to: &Destination, task: &Task, model: &About, shape: Shape) -> Claimed {
    let map = model.map.clone();
    claim(to, (task, model), (Content::Labels(shape.labels), 1), move |output, tile| map.decode_labels(output, tile))
}

pub(super) fn of_beliefs(to: &Destination, task: &Task, model: &About, Shape { labels, .. }: Shape) -> Claimed {
    let map = model.map.clone();
    let decode = move |output: &[u8], tile| map.decode_beliefs(output, tile, labels);
    claim(to, (task, model), (Content::Marginals(labels), labels * size_of::<f32>()), decode)
}

/// The confidence of marginals: that of each pixel's likeliest class.
pub(super) fn of_greatest_beliefs(
    to: &Destination,
    task: &Task,
    model: &About,
    Shape { labels, .. }: Shape,
) -> Claimed {
    let map = model.map.clone();
    let decode = move |output: &[u8], tile| {
        let greatest = |beliefs: &[f32]| beliefs.iter().copied().fold(f32::NAN, f32::max);
        Some(map.decode_beliefs(output, tile, labels)?.chunks_exact(labels).map(greatest).collect())
    };
    claim(to, (task, model), (Content::Confidence, labels * size_of::<f32>()), decode)
}

/// `decode` gives the values of a tile's pixels, from an output of at most `pixel_bytes` for each.
fn claim<T: bytemuck::Pod>(
    to: &Destination,
    (task, model): (&Task, &About),
    (content, pixel_bytes): (Content, usize),
    decode: impl Fn(&[u8], Rect) -> Option<Vec<T>> + Send + 'static,
) -> Claimed {
    let tiling = task.tiling(model).expect("a job on a grid has tiles");
    let (painter, output_bytes) =
        (Painter::new(to, task, model, content)?, tiling.rect(TileId(0)).area() * pixel_bytes);
    Ok(Box::new(RasterSink { to: to.clone(), tiling, output_bytes, decode, painter }))
}

impl<T: bytemuck::Pod, Decode: Fn(&[u8], Rect) -> Option<Vec<T>> + Send> Sink for RasterSink<Decode> {
    /// A tile that lies in several pieces comes once for each.
    fn tiles(&self) -> Vec<TileId> {
        let of_piece = |piece: Rect| {
            let mut tiles: Vec<_> = self.tiling.covering(piece).collect();
            tiles.sort_by_cached_key(|&tile| {
                let Rect { top, left, .. } = self.tiling.rect(tile);
                Canvas::rank(top.saturating_sub(piece.top), left.saturating_sub(piece.left))
            });
            tiles
        };
        self.painter.pieces.iter().flat_map(|&piece| of_piece(self.painter.in_model(piece))).collect()
    }

    fn output_bytes(&self) -> usize {
        self.output_bytes
    }

    fn write(&mut self, tile: TileId, output: &[u8]) -> Result<(), OutputError> {
        let rect = self.tiling.rect(tile);
        self.painter.paint(rect, &(self.decode)(output, rect).ok_or_else(|| self.to.garbled(tile))?)
    }

    fn pieces(&mut self) -> Result<Vec<Destination>, OutputError> {
        // Whoever is given a piece writes the task's own result into it.
        if !self.painter.output.is_in_pieces() || self.painter.output.product.content == Content::Confidence {
            return Ok(Vec::new());
        }
        self.painter.begin()?;
        let (path, attempt) = (self.painter.output.name(), self.painter.output.attempt);
        let piece = |&rect| Destination {
            path: path.clone().into(),
            window: self.to.window,
            piece: Some(Piece { attempt, rect }),
        };
        Ok(self.painter.pieces.iter().map(piece).collect())
    }

    fn skip(&mut self, written: &Destination) {
        self.painter.pieces.retain(|&rect| written.piece.is_none_or(|piece| piece.rect != rect));
        self.painter.written_elsewhere += 1;
    }

    fn publish(self: Box<Self>, report: &Value) -> Result<String, OutputError> {
        self.painter.publish(report)
    }
}
