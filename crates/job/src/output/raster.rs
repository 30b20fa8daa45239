//! The labels or the marginals of a grid as a `.tif`, a `.vrt` or a `.zarr`.

use seamline_io::OutputError;
use seamline_model::{Rect, TileId, Tiling};
use seamline_raster::{Canvas, Content};
use serde_json::Value;

use super::painter::Painter;
use super::{Claimed, Destination, Piece, Sink};
use crate::{About, Map, Task};

struct RasterSink {
    to: Destination,
    tiling: Tiling,
    map: Map,
    painter: Painter,
}

/// [`Content::Confidence`] is that of marginals here: the probability of each pixel's likeliest class.
pub(super) fn claim(to: &Destination, task: &Task, model: &About, tiling: Tiling, content: Content) -> Claimed {
    let painter = Painter::new(to, task, model, content)?;
    Ok(Box::new(RasterSink { to: to.clone(), tiling, map: model.map.clone(), painter }))
}

impl Sink for RasterSink {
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

    fn write(&mut self, tile: TileId, output: &[u8]) -> Result<(), OutputError> {
        let (rect, labels, garbled) = (self.tiling.rect(tile), self.tiling.shape().labels, || self.to.garbled(tile));
        let beliefs = || self.map.decode_beliefs(output, rect, labels).ok_or_else(garbled);
        match self.painter.output.product.content {
            Content::Labels(_) => self.painter.paint(rect, &self.map.decode_labels(output, rect).ok_or_else(garbled)?),
            Content::Marginals(_) => self.painter.paint(rect, &beliefs()?),
            Content::Confidence => {
                let greatest = |beliefs: &[f32]| beliefs.iter().copied().fold(f32::NAN, f32::max);
                self.painter.paint(rect, &beliefs()?.chunks_exact(labels).map(greatest).collect::<Vec<_>>())
            }
        }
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
