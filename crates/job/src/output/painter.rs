//! Takes a raster result through its pieces, one after another, and clears up if it is never published.

use std::collections::VecDeque;

use seamline_io::OutputError;
use seamline_model::Rect;
use seamline_raster::{Canvas, Content, Output, Product, Provenance};
use serde_json::{Value, json};

use super::Destination;
use crate::{About, Task};

pub(super) struct Painter {
    pub output: Output,
    /// The model's pixels that the result shows.
    pub window: Rect,
    /// The pieces that are still to be written here.
    pub pieces: VecDeque<Rect>,
    /// The first piece, and how many of its pixels are still to come.
    canvas: Option<(Canvas, usize)>,
    provenance: Provenance,
    stage: Stage,
    /// How many pieces other machines have written.
    pub written_elsewhere: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Claimed,
    Begun,
    /// It is published, or that is for another machine to do.
    Settled,
}

impl Painter {
    /// Claims the result, or joins the `attempt` of a machine that has.
    pub fn new(to: &Destination, task: &Task, model: &About, content: Content) -> Result<Painter, OutputError> {
        let (map, window) = (&model.map, to.window.unwrap_or(model.shape().expect("it is a grid").rect()));
        let (georef, legend) = (map.georef.window(window.top, window.left), map.legend.clone());
        let product =
            Product { height: window.height, width: window.width, content, has_holes: map.has_holes, georef, legend };
        let name = to.path.to_str().ok_or_else(|| OutputError::Unusable(format!("{:?} is not UTF-8", to.path)))?;
        let (output, stage) = match to.piece {
            Some(piece) => (Output::join(name, product, piece.attempt)?, Stage::Settled),
            None => (Output::claim(name, product)?, Stage::Claimed),
        };
        let is_wanted = |piece: &Rect| to.piece.is_none_or(|only| only.rect == *piece && output.is_in_pieces());
        let pieces = output.pieces().into_iter().filter(is_wanted).collect();

        let mut provenance = Provenance::new();
        provenance.insert("made_by".into(), concat!("seamline ", env!("CARGO_PKG_VERSION")).into());
        provenance.insert("input".into(), model.name.clone().into());
        provenance.extend(map.reading.clone());
        provenance.insert("config".into(), json!(task));
        Ok(Painter { output, window, pieces, canvas: None, provenance, stage, written_elsewhere: 0 })
    }

    /// A piece's pixels, as the model numbers them.
    pub fn in_model(&self, piece: Rect) -> Rect {
        Rect { top: self.window.top + piece.top, left: self.window.left + piece.left, ..piece }
    }

    pub fn begin(&mut self) -> Result<(), OutputError> {
        if self.stage == Stage::Claimed {
            self.stage = Stage::Begun;
            self.output.begin()?;
        }
        Ok(())
    }

    /// Takes some pixels of the model, of which those in the first piece count.
    pub fn paint<T: bytemuck::Pod>(&mut self, rect: Rect, values: &[T]) -> Result<(), OutputError> {
        self.begin()?;
        let piece = self.pieces[0];
        let (mut canvas, missing) = match self.canvas.take() {
            Some(begun) => begun,
            None => (self.output.canvas(piece)?, piece.area()),
        };
        canvas.write(rect, (self.window.top, self.window.left), values)?;
        let missing = missing - rect.intersection(self.in_model(piece)).map_or(0, Rect::area);
        if missing == 0 && self.output.is_in_pieces() {
            self.pieces.pop_front();
            return canvas.finish();
        }
        self.canvas = Some((canvas, missing));
        Ok(())
    }

    /// Records all of `report` that is the same wherever the job ran.
    pub fn publish(mut self, report: &Value) -> Result<String, OutputError> {
        assert!(self.pieces.is_empty() || !self.output.is_in_pieces(), "a partial result must never be published");
        let kept =
            report.as_object().into_iter().flatten().filter(|(key, _)| !["event", "stats"].contains(&key.as_str()));
        self.provenance.extend(kept.map(|(key, value)| (key.clone(), value.clone())));
        self.output.publish(self.canvas.take().map(|(canvas, _)| canvas), &self.provenance)?;
        self.stage = Stage::Settled;
        let (name, pieces) = (self.output.name(), self.output.pieces().len());
        Ok(match self.written_elsewhere {
            0 => format!("wrote {name}"),
            some => format!("wrote {name} ({some} of its {pieces} pieces by the nodes)"),
        })
    }
}

impl Drop for Painter {
    fn drop(&mut self) {
        if self.stage == Stage::Begun {
            self.output.abandon();
        }
    }
}
