//! From the outputs of some tiles to the compressed blocks of one piece of a raster.

use std::sync::OnceLock;

use seamline_grid_labeling::SeamProver;
use seamline_io::OutputError;
use seamline_model::{InputError, Rect, TileId, Tiling};
use seamline_publish::{Claim, Draft, Log, Terms};
use seamline_raster::{Block, Content, Encoder, MapDraft, Output, PieceWriter, cache, rects, z_order};
use serde::{Deserialize, Serialize};

use super::confidence::{Confidence, MeasureRequest, Measured};
use super::proof::{SectionWriter, pixels_with_data};
use super::solution::SolutionWriter;
use super::{Layer, Part, garbled};
use crate::{About, Spec, Task, Window};

/// For the confidence of labels, those of a square of this side are gathered.
const SQUARE: usize = 1024;

/// What painting takes besides a tile's values and the reading of the model: outputs on their way in, unfinished
/// blocks, and finished ones on their way out.
const OVERHEAD_BYTES: u64 = 28 << 20;

/// A thread has so many pieces under way if it waits for a store with each. Those of more pixels than this take longer to
/// encode than to store, and only two are, so that a slow machine is not left with much at the end.
const PIECES_PER_THREAD: usize = 4;
const LARGE_PIXELS: usize = 4096 * 4096;

/// Each of so few pieces is worth its own look at the log, which takes four requests.
const FEW_PIECES: usize = 128;

/// A square of one of a draft's rasters. It names all that another machine needs in order to paint it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Piece {
    pub(super) layer: Layer,
    claim: Claim,
    layout: [usize; 3],
    pub(super) rect: Rect,
    /// Whether the painter should store the blocks if it can, or else send them back.
    pub store_if_possible: bool,
}

/// Paints any number of one job's pieces, on any number of threads.
pub struct Painter {
    task: Task,
    model: About,
    tiling: Tiling,
    /// The model, if the pieces are of the confidence in a labeling.
    conditionals: Option<Box<dyn Confidence>>,
    reading_bytes: u64,
    prover: OnceLock<SeamProver>,
}

/// One piece, while it is painted.
pub struct Canvas<'a> {
    painter: &'a Painter,
    _reader: cache::Reader,
    layer: &'a Layer,
    output: Output,
    encoder: Encoder,
    /// The model's pixel at which the raster begins.
    origin: (u64, u64),
    /// The parts of the piece, as the model numbers its pixels, that are still to come. The next is the last.
    squares: Vec<Rect>,
    /// The labels in the next square, and how many of the tiles that cover it have come.
    labels: Vec<u8>,
    tiles_come: usize,
    section: Option<SectionWriter>,
    /// With the piece.
    solution: Option<(SolutionWriter, Rect)>,
}

impl Piece {
    pub(super) fn new(layer: &Layer, MapDraft { output, draft, .. }: &MapDraft, rect: Rect) -> Piece {
        let layout = output.product.layout();
        Piece {
            layer: layer.clone(),
            claim: draft.ticket().clone(),
            layout,
            rect,
            store_if_possible: output.is_in_many_files(),
        }
    }

    /// How many like it one thread should have under way.
    pub fn per_thread(&self) -> usize {
        match self.store_if_possible && super::is_url(&self.layer.path) {
            true if self.rect.area() > LARGE_PIXELS => 2,
            true => PIECES_PER_THREAD,
            false => 1,
        }
    }

    /// The tile in its middle.
    pub fn middle_tile(&self, tiling: Tiling) -> Option<TileId> {
        let (top, left) = self.layer.window.map_or((0, 0), |window| (window.top, window.left));
        let Rect { height, width, .. } = self.rect;
        let (top, left) = (top + self.rect.top + height as u64 / 2, left + self.rect.left + width as u64 / 2);
        tiling.covering(Rect { top, left, height: 1, width: 1 }).next()
    }

    /// Whether it shows confidence or trust, rather than labels or marginals.
    pub fn is_confidence(&self) -> bool {
        self.layer.measure.is_some()
    }
}

impl Painter {
    /// For a job's own result, or for its confidence. Only the confidence in a labeling has to `open` the model.
    pub fn new(
        spec: &Spec,
        is_confidence: bool,
        open: impl FnOnce() -> Result<Box<dyn Confidence>, InputError>,
    ) -> Result<Painter, InputError> {
        let model = spec.source.about();
        let no_grid = || InputError::Invalid(format!("{} is not a grid, so it has no rasters", model.name));
        let tiling = spec.task.tiling(&model).ok_or_else(no_grid)?;
        let conditionals = (is_confidence && spec.task.label_config().is_some()).then(open).transpose()?;
        let reading_bytes = conditionals.as_ref().map_or(0, |conditionals| conditionals.reading_bytes());
        Ok(Painter { task: spec.task.clone(), model, tiling, conditionals, reading_bytes, prover: OnceLock::new() })
    }

    /// The memory that it takes to paint a piece.
    pub fn workspace_bytes(&self, piece: &Piece) -> u64 {
        let chunk_bytes = self.output(piece).map_or(0, |output| output.chunk_bytes());
        let pixel_bytes = match self.task {
            Task::LabelGrid(_) => 1,
            Task::LabelSeries(_) | Task::UpdateSeries(_) => 4 * size_of::<f32>(),
            _ => size_of::<f32>() * self.task.depth(self.tiling.shape().labels),
        };
        OVERHEAD_BYTES
            + chunk_bytes
            + self.reading_bytes
            + 2 * (self.tiling.rect(TileId(0)).area() * pixel_bytes) as u64
    }

    /// The memory that it takes to answer a [`MeasureRequest`].
    pub fn measuring_bytes(&self) -> u64 {
        OVERHEAD_BYTES + self.reading_bytes
    }

    /// Answers one, if it is a painter of confidence.
    pub fn measure(&self, request: &MeasureRequest) -> Result<Measured, InputError> {
        let _reader = cache::Reader::new(self.reading_bytes);
        let misfit = || Err(InputError::Invalid("the job has no such labels; is the client this version?".into()));
        self.conditionals.as_ref().and_then(|it| request.answer(&self.model, &**it)).unwrap_or_else(misfit)
    }

    /// A piece comes over the network, so nothing in it is taken on trust.
    fn output(&self, piece: &Piece) -> Result<Output, OutputError> {
        let misfit = || OutputError::Unusable("the result has no such piece; is the client this version?".into());
        let window = piece.layer.window(&self.model)?;
        let shape = self.tiling.shape();
        let is_series = self.task.series_config().is_some();
        if !Window(window).fits(shape.height, shape.width)
            || is_series != piece.layer.part.is_some()
            || (is_series && piece.is_confidence())
        {
            return Err(misfit());
        }
        let output = piece.layer.output(&self.task, &self.model)?;
        if output.product.layout() != piece.layout || !output.product.has_piece(piece.rect) {
            return Err(misfit());
        }
        Ok(output)
    }

    /// Stores a piece's blocks from this machine. That fails unless it sees the publisher's storage, and may write
    /// there.
    pub fn piece_writer(
        &self,
        piece: &Piece,
    ) -> Result<impl FnOnce() -> Result<PieceWriter, OutputError> + Send + use<>, OutputError> {
        let (output, Piece { layer, claim, rect, .. }) = (self.output(piece)?, piece.clone());
        Ok(move || {
            let mut draft = Draft::new(Log::unread(&layer.path)?, Terms::default());
            draft.resume(claim);
            let has_many_pieces = output.waits_for_a_store() && output.product.piece_count() > FEW_PIECES;
            if !if has_many_pieces { draft.was_lately_open() } else { draft.is_open() }? {
                return Err(draft.log.unusable("its version has been committed"));
            }
            MapDraft::new(output, draft)?.piece_writer(rect)
        })
    }

    /// Starts on a piece.
    pub fn canvas<'a>(&'a self, piece: &'a Piece) -> Result<Canvas<'a>, OutputError> {
        let output = self.output(piece)?;
        let window = piece.layer.window(&self.model)?;
        let mut squares = vec![piece.rect];
        if self.conditionals.is_some() {
            squares = rects::parts(piece.rect, SQUARE, SQUARE).collect();
            squares.sort_by_key(|square| std::cmp::Reverse(z_order(square.top, square.left)));
        }
        for square in &mut squares {
            square.top += window.top;
            square.left += window.left;
        }
        let section = |config| SectionWriter::new(config, self.tiling, piece.rect, self.prover.get().cloned());
        Ok(Canvas {
            section: self.task.label_config().filter(|_| output.has_proof).map(section),
            solution: output
                .has_solution
                .then(|| (SolutionWriter::new(self.tiling, output.product.piece_side()), piece.rect)),
            painter: self,
            _reader: cache::Reader::new(self.reading_bytes),
            layer: &piece.layer,
            encoder: output.encoder(piece.rect),
            output,
            origin: (window.top, window.left),
            squares,
            labels: Vec::new(),
            tiles_come: 0,
        })
    }
}

impl Canvas<'_> {
    /// The tiles whose outputs it needs, in order. A tile comes once for each square that it reaches.
    pub fn tiles(&self) -> Vec<TileId> {
        let tiling = self.painter.tiling;
        let [mut all, after] = self.section.as_ref().map(SectionWriter::other_tiles).unwrap_or_default();
        for &square in self.squares.iter().rev() {
            let mut tiles: Vec<_> = tiling.covering(square).collect();
            tiles.sort_by_cached_key(|&tile| {
                let Rect { top, left, .. } = tiling.rect(tile);
                z_order(top.saturating_sub(square.top), left.saturating_sub(square.left))
            });
            all.extend(tiles);
        }
        [all, after].concat()
    }

    /// Takes the output of the next tile, and gives `emit` each block that this completes.
    pub fn add<E: From<OutputError> + From<InputError>>(
        &mut self,
        tile: TileId,
        output: &[u8],
        emit: &mut impl FnMut(Block) -> Result<(), E>,
    ) -> Result<(), E> {
        let Painter { task, model, tiling, conditionals, .. } = self.painter;
        let rect = tiling.rect(tile);
        let garbled = || garbled(&self.layer.path, tile);
        match self.layer.part {
            Some(Part::Date(date)) => {
                self.solution.iter_mut().for_each(|(solution, _)| solution.add(&model.map, tile, output));
                return self.encode(rect, &model.map.decode_date(output, rect, date).ok_or_else(garbled)?, emit);
            }
            Some(Part::Change) => {
                let change = model.map.decode_change(output, rect, model.map.hole(tiling.shape().labels));
                return self.encode(rect, &change.ok_or_else(garbled)?, emit);
            }
            None => {}
        }
        if matches!(task, Task::LabelGrid(_)) && conditionals.is_none() && model.map.is_void(output, rect) {
            if let Some(section) = &mut self.section {
                section.add(&model.map, tile, output, 0);
                section.count(rect, &[], None);
            }
            let blocks = self.encoder.add_blank(rect, self.origin).map_err(|cause| self.output.failed(cause))?;
            return blocks.into_iter().try_for_each(emit);
        }
        if let Task::LabelGrid(_) = task {
            let labels = model.map.decode_labels(output, rect).ok_or_else(garbled)?;
            if let Some(section) = &mut self.section {
                let hole = model.map.hole(tiling.shape().labels);
                section.add(&model.map, tile, output, pixels_with_data(&labels, hole));
                section.count(rect, &labels, hole);
            }
            return match conditionals {
                Some(conditionals) => self.gather(&**conditionals, rect, &labels, emit),
                None => self.encode(rect, &labels, emit),
            };
        }
        let (depth, top) = (task.depth(tiling.shape().labels), task.top());
        let mut values = model.map.beliefs_to_write(output, rect, depth, top).ok_or_else(garbled)?;
        if self.output.product.content == Content::Confidence {
            let greatest = |values: &[f32]| values[top.unwrap_or(0)..].iter().copied().fold(f32::NAN, f32::max);
            values = values.chunks_exact(depth).map(greatest).collect();
        }
        self.encode(rect, &values, emit)
    }

    /// Keeps a tile's labels. Once a square is complete, its confidence is encoded.
    fn gather<E: From<OutputError> + From<InputError>>(
        &mut self,
        conditionals: &dyn Confidence,
        tile: Rect,
        labels: &[u8],
        emit: &mut impl FnMut(Block) -> Result<(), E>,
    ) -> Result<(), E> {
        let square = *self.squares.last().expect("no more tiles come than were asked for");
        self.labels.resize(square.area(), 0);
        rects::copy((labels, tile), (&mut self.labels, square), 1);
        self.tiles_come += 1;
        if self.tiles_come < self.painter.tiling.covering(square).count() {
            return Ok(());
        }
        self.squares.pop();
        self.tiles_come = 0;
        let confidence = match self.painter.model.map.coverage.share(square) > 0.0 {
            true => conditionals.of_labels(self.layer.measure.unwrap_or_default(), square, &self.labels)?,
            false => vec![f32::NAN; square.area()],
        };
        self.encode(square, &confidence, emit)
    }

    fn encode<T: bytemuck::Pod, E: From<OutputError>>(
        &mut self,
        rect: Rect,
        values: &[T],
        emit: &mut impl FnMut(Block) -> Result<(), E>,
    ) -> Result<(), E> {
        let blocks = self.encoder.add(rect, self.origin, values).map_err(|cause| self.output.failed(cause))?;
        blocks.into_iter().try_for_each(emit)
    }

    /// Ends the piece, once all its tiles have come.
    pub fn finish<E>(self, emit: &mut impl FnMut(Block) -> Result<(), E>) -> Result<(), E> {
        assert!(self.encoder.is_complete(), "a partial result must never be published");
        if let Some((solution, piece)) = self.solution {
            return emit(Block::section(solution.section(piece), 0));
        }
        let Some(section) = self.section else { return Ok(()) };
        if let Some(prover) = &section.prover {
            self.painter.prover.get_or_init(|| prover.clone());
        }
        let mut leaves = section.finish(self.output.product.piece_side());
        leaves.try_for_each(|(_, leaf)| emit(Block::section(leaf.content.clone(), leaf.head().len())))
    }
}
