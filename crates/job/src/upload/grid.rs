//! An uploaded grid. Each piece is a square of *cells*, and begins with the place at which each of those ends.
//!
//! A cell is compressed by itself. It has its [`Planes`], its [own ones](Grid::own_planes) if those differ,
//! the [offset](Grid::offset) of each tile's part of it, its [costs](Grid::costs) if the job
//! needs them, and its [pins](Grid::pins) and [trust](Grid::trust) if it has any.

use std::num::NonZero;
use std::ops::Range;
use std::sync::Arc;

use seamline_model::planes::{Reader, Rim, SIDE};
use seamline_model::{EDGE_COST_MAX, Grid, InputError, LABELS_MAX, Rect, Remainders, Shape, TileId, Tiling};
use seamline_model::{EDGE_UNITS_MAX, Label, Planes, SCORE_SHIFT_MAX};
use seamline_raster::rects;
use serde::{Deserialize, Serialize};

use super::{BLOB_BYTES_MAX, BLOBS_MAX, PIECES_MAX, Shelf};
use crate::Opened;

const CELL_SIDES: [u64; 4] = [256, 128, 64, 32];
const PIECE_SIDE_MAX: u64 = 1 << 13;
const COMPRESSION_LEVEL: i32 = 1;

/// What a cell has besides what grows with its pixels.
const CELL_OVERHEAD_BYTES: u64 = 2048;

/// The size of an upload is foretold by a square of so many windows, each of that side. So many standard errors are
/// added for chance.
const WINDOWS_ALONG: u64 = 4;
const WINDOW: u64 = 64;
const STANDARD_ERRORS: f64 = 2.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct GridCut {
    penalty: Option<Vec<u32>>,
    strength_max: u32,
    remainders: Remainders,
    score_shift: u32,
    plane_bytes: u64,
    has_costs: bool,
    has_trust: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_pins: bool,
    /// Whether each cell has its planes twice: with the change costs added, and without. Only 0.5.0 has stored them so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_change_costs: bool,
    /// The height and width of a piece, and of a cell.
    piece: u64,
    cell: u64,
    /// That of the job's tiles, if their seams run through cells.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    tile: Option<NonZero<u32>>,
    /// An estimate of the size of all pieces.
    pub bytes: u64,
}

/// One cell, decoded.
struct Cell {
    planes: Planes,
    own_planes: Option<Planes>,
    /// Those of its [parts](GridCut::parts).
    offsets: Vec<i128>,
    /// Its costs and its pins as they are stored, and then its trust.
    rest: Vec<u8>,
}

impl GridCut {
    /// Pieces as near to the size of a tile as the limits allow, and their number. So many `dates` share the limits.
    pub fn plan(grid: &dyn Grid, tile: u64, has_costs: bool, has_trust: bool, dates: u32) -> Option<(GridCut, u32)> {
        // Other planes hold the exact costs themselves.
        let are_words = |planes: Planes| planes.scores.values.steps().is_none();
        let corner = Rect { height: 1, width: 1, ..Rect::default() };
        let has_costs = has_costs && Planes::of(grid, corner, Rim::Unwanted).ok().is_none_or(are_words);
        let mut cut = GridCut {
            penalty: grid.penalty().map(<[u32]>::to_vec),
            strength_max: grid.strength_max(),
            remainders: grid.remainders(),
            score_shift: grid.score_shift(),
            plane_bytes: grid.plane_bytes(),
            has_costs,
            has_trust,
            has_pins: grid.has_pins(),
            has_change_costs: false,
            piece: 0,
            cell: 0,
            tile: u32::try_from(tile).ok().and_then(NonZero::new),
            bytes: 0,
        };
        let (shape, nearest) = (grid.shape(), tile.clamp(32, 256).next_power_of_two());
        let fits = |&side: &u64| side <= nearest && cut.cell_bytes_max(shape, side) <= BLOB_BYTES_MAX as u64;
        cut.cell = CELL_SIDES.into_iter().find(fits)?;
        cut.tile.take_if(|_| tile.is_multiple_of(cut.cell));
        // Whatever keeps the sample from being read will stop the upload.
        cut.bytes = cut.sampled_bytes(grid).unwrap_or(0);
        // The last blob of each piece is not full.
        let pieces_max = (BLOBS_MAX / u64::from(dates))
            .checked_sub(cut.bytes / BLOB_BYTES_MAX as u64)?
            .min((PIECES_MAX / dates).into());
        let pieces = |side: u64| Tiling::new(shape, side).map(Tiling::tiles).filter(|&it| u64::from(it) <= pieces_max);
        let sides = (cut.cell.ilog2()..=PIECE_SIDE_MAX.ilog2()).map(|power| 1 << power);
        let (piece, count) = sides.filter_map(|side| Some((side, pieces(side)?))).next()?;
        Some((GridCut { piece, ..cut }, count))
    }

    fn sampled_bytes(&self, grid: &dyn Grid) -> Result<u64, InputError> {
        let spans = |side: u64| {
            let count = side.div_ceil(WINDOW).min(WINDOWS_ALONG);
            let length = side.div_ceil(count).min(WINDOW);
            (0..count).map(move |i| {
                (((2 * i + 1) * side / (2 * count)).saturating_sub(length / 2).min(side - length), length as usize)
            })
        };
        let (shape, mut rates) = (grid.shape(), Vec::new());
        for (top, height) in spans(shape.height) {
            for (left, width) in spans(shape.width) {
                let window = Rect { top, left, height, width };
                rates.push(self.encode_cell(grid, window)?.len() as f64 / window.area() as f64);
            }
        }
        let (count, pixels) = (rates.len() as f64, shape.height as f64 * shape.width as f64);
        let mean = rates.iter().sum::<f64>() / count;
        let variance = rates.iter().map(|rate| (rate - mean) * (rate - mean)).sum::<f64>() / count;
        let unseen = (1.0 - count * (WINDOW * WINDOW) as f64 / pixels).max(0.0);
        Ok(((mean + STANDARD_ERRORS * (unseen * variance / count).sqrt()) * pixels) as u64)
    }

    pub fn encode(&self, grid: &dyn Grid, piece: u32) -> Result<Vec<u8>, InputError> {
        let piece = self.pieces(grid.shape()).expect("the plan is this grid's").rect(TileId(piece));
        let cells: Vec<_> = self.cells(piece).collect();
        let mut content = vec![0; cells.len() * size_of::<u64>()];
        grid.expect(piece.grown(1, grid.shape().rect()));
        for (number, cell) in cells.into_iter().enumerate() {
            content.append(&mut self.encode_cell(grid, cell)?);
            let end = (content.len() as u64).to_le_bytes();
            content[number * end.len()..][..end.len()].copy_from_slice(&end);
        }
        Ok(content)
    }

    fn encode_cell(&self, grid: &dyn Grid, cell: Rect) -> Result<Vec<u8>, InputError> {
        let (mut planes, mut content) = (Planes::default(), Vec::new());
        grid.planes(cell, &mut planes)?;
        planes.encode(&mut content);
        for part in self.parts(cell) {
            content.extend(grid.offset(part)?.to_le_bytes());
        }
        if self.has_costs {
            content.extend(seamline_grid_marginals::fine_costs(grid, cell)?.iter().flat_map(|cost| cost.to_le_bytes()));
        }
        if self.has_pins {
            content.extend(grid.pins(cell)?.iter().flat_map(|pin| [pin.is_some().into(), pin.unwrap_or(0)]));
        }
        if self.has_trust {
            content.extend(grid.trust(cell)?);
        }
        Ok(zstd::bulk::compress(&content, COMPRESSION_LEVEL).expect("there is memory"))
    }

    /// The grid, and the size of the largest thing that is read of it at once.
    pub fn open(&self, shape: Shape, shelf: Shelf) -> Result<(Opened, u64), InputError> {
        let pieces = self.pieces(shape).filter(|pieces| pieces.tiles() as usize == shelf.pieces());
        let pieces = pieces.ok_or_else(|| shelf.invalid("its description breaks the limits of a model"))?;
        let cell_bytes = self.cell_bytes_max(shape, self.cell);
        let blob_bytes = (self.cells(pieces.rect(TileId(0))).count() as u64 * cell_bytes).min(BLOB_BYTES_MAX as u64);
        let grid = UploadedGrid { cut: self.clone(), pieces, shelf, cell_bytes, isa: seamline_io::chosen_isa()? };
        Ok((Opened::Grid(Arc::new(grid)), blob_bytes))
    }

    /// The pieces, if the description keeps all that a [`Grid`] promises.
    fn pieces(&self, shape: Shape) -> Option<Tiling> {
        let labels = Some(shape.labels).filter(|labels| (2..=LABELS_MAX).contains(labels))?;
        let has_whole_cells = CELL_SIDES.contains(&self.cell) && self.piece.is_multiple_of(self.cell);
        let pieces = Tiling::new(shape, self.piece).filter(|_| has_whole_cells && self.piece <= PIECE_SIDE_MAX)?;
        let table = self.penalty.as_deref();
        let penalty_max = table.and_then(|table| table.iter().copied().max()).unwrap_or(1).max(1);
        let has_edges_in_range = if self.score_shift > 0 {
            self.strength_max.max(penalty_max) <= EDGE_UNITS_MAX
        } else {
            u64::from(self.strength_max.max(1)) * u64::from(penalty_max) <= u64::from(EDGE_COST_MAX)
        };
        let sound = table.is_none_or(|table| table.len() == labels * labels)
            && has_edges_in_range
            && self.score_shift <= SCORE_SHIFT_MAX
            && self.cell_bytes_max(shape, self.cell) <= BLOB_BYTES_MAX as u64;
        sound.then_some(pieces)
    }

    /// Those that touch a rectangle, cut to it, row by row.
    fn cells(&self, rect: Rect) -> impl Iterator<Item = Rect> + use<> {
        rects::parts(rect, self.cell as usize, self.cell as usize)
    }

    /// Those of a cell that lie in each tile. A map's proof keeps each tile's own offset, for its updates.
    fn parts(&self, cell: Rect) -> impl Iterator<Item = Rect> + use<> {
        let side = self.tile.map_or(usize::MAX / 2, |tile| tile.get() as usize);
        rects::parts(cell, side, side)
    }

    /// The bytes of a pixel's costs.
    fn costs_bytes(&self, labels: usize) -> usize {
        usize::from(self.has_costs) * labels * size_of::<f32>()
    }

    /// Those of its pin: whether it has one, and the label.
    fn pin_bytes(&self) -> usize {
        2 * usize::from(self.has_pins)
    }

    /// The most that a cell of this side takes, compressed or not.
    fn cell_bytes_max(&self, shape: Shape, side: u64) -> u64 {
        let [height, width] = [shape.height, shape.width].map(|length| length.min(side).next_multiple_of(SIDE as u64));
        let planes = self.plane_bytes.saturating_mul(1 + u64::from(self.has_change_costs));
        let pixel = planes.saturating_add((self.costs_bytes(shape.labels) + self.pin_bytes()) as u64 + 2);
        let parts = self.tile.map_or(0, |tile| (side / u64::from(tile.get()) + 2).pow(2));
        let overhead = CELL_OVERHEAD_BYTES + 2 * parts * size_of::<i128>() as u64;
        pixel.saturating_mul(height * width + height * width / 128).saturating_add(overhead)
    }
}

struct UploadedGrid {
    cut: GridCut,
    pieces: Tiling,
    shelf: Shelf,
    cell_bytes: u64,
    isa: seamline_model::Isa,
}

impl UploadedGrid {
    /// The cells that touch a rectangle, each with its pixels.
    fn cells(&self, rect: Rect) -> impl Iterator<Item = Result<(Rect, Arc<Cell>), InputError>> {
        self.cut.cells(rect).map(|part| {
            let side = self.cut.cell;
            let (row, column) = (part.top / side, part.left / side);
            let whole = Rect { top: row * side, left: column * side, height: side as usize, width: side as usize };
            let place = whole.intersection(self.shape().rect()).expect("it lies in the grid");
            let number = row * self.shape().width.div_ceil(side) + column;
            Ok((place, self.shelf.cached_cell(number, || self.decode(place))?))
        })
    }

    /// A cell, and the memory that it takes.
    fn decode(&self, place: Rect) -> Result<(Cell, u64), InputError> {
        let damaged = || self.shelf.invalid("a part of it is damaged");
        let id = self.pieces.covering(place).next().expect("it lies in a piece");
        let Range { start, end } = self.range_of(id, place)?;
        let packed = self.shelf.read(id.0, start..end.clamp(start, start.saturating_add(self.cell_bytes)))?;
        let content = zstd::bulk::decompress(&packed, self.cell_bytes as usize).map_err(|_| damaged())?;
        let mut rest = &content[..];
        let mut next = || Planes::decode(&mut rest, self, place, self.isa).ok_or_else(damaged);
        let planes = next()?;
        let own_planes = self.cut.has_change_costs.then(next).transpose()?;
        let offsets_bytes = self.cut.parts(place).count() * size_of::<i128>();
        let (offsets, rest) = rest.split_at_checked(offsets_bytes).ok_or_else(damaged)?;
        let offsets = offsets.as_chunks().0.iter().copied().map(i128::from_le_bytes).collect();
        let pixel_bytes = self.cut.costs_bytes(self.shape().labels) + self.cut.pin_bytes();
        if rest.len() != place.area() * (pixel_bytes + usize::from(self.cut.has_trust)) {
            return Err(damaged());
        }
        if planes.across.iter().chain(&planes.along).any(|&strength| strength > self.cut.strength_max) {
            return Err(self.shelf.invalid("a strength is larger than its description allows"));
        }
        let bytes = (planes.bytes() + own_planes.as_ref().map_or(0, Planes::bytes) + offsets_bytes + rest.len()) as u64;
        Ok((Cell { planes, own_planes, offsets, rest: rest.to_vec() }, bytes))
    }

    /// Where a cell lies in its piece.
    fn range_of(&self, id: TileId, place: Rect) -> Result<Range<u64>, InputError> {
        const END_BYTES: u64 = size_of::<u64>() as u64;
        let (piece, side) = (self.pieces.rect(id), self.cut.cell);
        let [rows, columns] = [piece.height, piece.width].map(|length| (length as u64).div_ceil(side));
        let number = (place.top - piece.top) / side * columns + (place.left - piece.left) / side;
        let end_of = |number: u64| {
            let bytes = self.shelf.read(id.0, number * END_BYTES..(number + 1) * END_BYTES)?;
            Ok::<_, InputError>(u64::from_le_bytes(bytes[..].try_into().expect("so many were read")))
        };
        Ok(number.checked_sub(1).map_or(Ok(rows * columns * END_BYTES), end_of)?..end_of(number)?)
    }
}

impl Grid for UploadedGrid {
    fn name(&self) -> &str {
        &self.shelf.name
    }

    fn shape(&self) -> Shape {
        self.pieces.shape()
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.cut.penalty.as_deref()
    }

    fn strength_max(&self) -> u32 {
        self.cut.strength_max
    }

    fn remainders(&self) -> Remainders {
        self.cut.remainders
    }

    fn score_shift(&self) -> u32 {
        self.cut.score_shift
    }

    /// That of a cell's part counts as its first pixel's.
    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        let begins_in = |part: &Rect| Rect { height: 1, width: 1, ..*part }.intersection(rect).is_some();
        self.cells(rect).try_fold(0i128, |sum, cell| {
            let (place, cell) = cell?;
            let own = self.cut.parts(place).zip(&cell.offsets).filter(|(part, _)| begins_in(part));
            Ok(own.fold(sum, |sum, (_, &offset)| sum.wrapping_add(offset)))
        })
    }

    fn costs_of_words(&self, rect: Rect) -> Result<Option<Vec<f64>>, InputError> {
        if !self.cut.has_costs {
            return Err(self.shelf.invalid("it lacks the costs that this job needs"));
        }
        let labels = self.shape().labels;
        let mut costs = vec![0.0; rect.area() * labels];
        for cell in self.cells(rect) {
            let (place, cell) = cell?;
            copy((&cell.rest, place), (&mut costs, rect), labels, |bytes| f32::from_le_bytes(bytes).into());
        }
        Ok(Some(costs))
    }

    fn trust(&self, rect: Rect) -> Result<Vec<u8>, InputError> {
        let mut trust = vec![u8::MAX; rect.area()];
        for cell in self.cut.has_trust.then(|| self.cells(rect)).into_iter().flatten() {
            let (place, cell) = cell?;
            rects::copy((&cell.rest[cell.rest.len() - place.area()..], place), (&mut trust, rect), 1);
        }
        Ok(trust)
    }

    fn has_pins(&self) -> bool {
        self.cut.has_pins
    }

    fn pins(&self, rect: Rect) -> Result<Vec<Option<Label>>, InputError> {
        let mut pins = vec![None; rect.area()];
        for cell in self.cut.has_pins.then(|| self.cells(rect)).into_iter().flatten() {
            let (place, cell) = cell?;
            let stored = &cell.rest[place.area() * self.cut.costs_bytes(self.shape().labels)..];
            copy((stored, place), (&mut pins, rect), 1, |[is_pinned, label]| (is_pinned != 0).then_some(label));
        }
        Ok(pins)
    }

    /// The blobs cannot change, but the files that they came from could, and a job's records must not tell them apart.
    fn can_change(&self) -> bool {
        true
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        let (cells, wants_own) =
            (self.cells(rect).collect::<Result<Vec<_>, _>>()?, planes.reader == Reader::Confidence);
        let sources = cells
            .iter()
            .map(|(place, cell)| (*place, cell.own_planes.as_ref().filter(|_| wants_own).unwrap_or(&cell.planes)));
        planes
            .gather(rect, &Vec::from_iter(sources))
            .ok_or_else(|| self.shelf.invalid("its parts are of different kinds"))
    }

    fn plane_bytes(&self) -> u64 {
        self.cut.plane_bytes
    }
}

/// Copies where two arrays overlap. Each covers a rectangle, with `depth` values to a cell.
pub(super) fn copy<T, const N: usize>(
    (from, source): (&[u8], Rect),
    (to, target): (&mut [T], Rect),
    depth: usize,
    decode: impl Fn([u8; N]) -> T,
) {
    let Some(both) = source.intersection(target) else { return };
    let start = |rect: Rect, y: u64| ((y - rect.top) as usize * rect.width + (both.left - rect.left) as usize) * depth;
    for y in both.top..both.bottom() {
        let row = &mut to[start(target, y)..][..both.width * depth];
        row.iter_mut().zip(&from.as_chunks().0[start(source, y)..]).for_each(|(to, &from)| *to = decode(from));
    }
}

#[cfg(test)]
mod tests {
    use seamline_model::Patch;

    use super::super::{Cut, Upload, tests::upload};
    use super::*;
    use crate::{About, Form, Goal};

    #[test]
    fn any_rectangle_reads_as_in_the_original() {
        let (original, upload, blobs) = upload("mosaic:70x101,seed=3", Goal::Label);
        let (copy, _) = upload.open(blobs).unwrap();
        for (top, left, height, width) in
            [(0, 0, 70, 101), (31, 31, 2, 2), (32, 64, 32, 32), (69, 5, 1, 96), (9, 100, 60, 1)]
        {
            let (rect, mut wanted, mut found) = (Rect { top, left, height, width }, Patch::default(), Patch::default());
            original.grid().unwrap().read(rect, &mut wanted).unwrap();
            copy.grid().unwrap().read(rect, &mut found).unwrap();
            assert!(wanted == found, "{rect:?}");
            let [wanted, found] = [&original, &copy].map(|model| {
                let mut planes = Planes::default();
                model.grid().unwrap().planes(rect, &mut planes).map(|()| planes.hash())
            });
            assert_eq!(wanted, found);
        }
    }

    #[test]
    fn a_description_that_lies_is_bad_input() {
        let (_, good, blobs) = upload("mosaic:40x40,seed=3", Goal::Label);
        let shaped = |height, labels| {
            let form = Form::Grid(Shape { height, width: 40, labels });
            Upload { about: About { form, ..good.about.clone() }, ..good.clone() }
        };
        let Cut::Grid(sound) = good.cut.clone() else { unreachable!("it is a grid") };
        let cut = |penalty, strength_max, piece| Upload {
            cut: Cut::Grid(GridCut { penalty, strength_max, piece, ..sound.clone() }),
            ..good.clone()
        };
        let read = |upload: &Upload| {
            let grid = upload.open(blobs.clone())?.0.grid().unwrap().clone();
            grid.read(grid.shape().rect(), &mut Patch::default())
        };
        assert_eq!(read(&cut(None, 1000, 32)), Ok(()));
        for lie in [
            shaped(41, 180),
            shaped(u64::MAX, 180),
            shaped(40, 0),
            cut(None, 1000, 0),
            cut(None, 1, 32),
            cut(None, u32::MAX, 32),
            cut(Some(vec![1; 7]), 1000, 32),
        ] {
            assert!(matches!(read(&lie), Err(InputError::Invalid(_))), "{lie:?}");
        }
    }
}
