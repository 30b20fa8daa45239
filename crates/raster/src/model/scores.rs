//! From a raster's stored values to the solver's integers, once for each block.
//!
//! A block is decoded, turned into scores while its rows are in the processor's cache, and dropped. What waits in the
//! [cache](crate::cache) is its *cells*, the parts of it that lie in one tile each. A cell of bytes stays
//! [sparse](super::sparse) until it is read. Which pixels have data is kept apart, since that is small, and a tile asks it
//! of neighbours that are long done.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use seamline_model::{Image, InputError, OFFSET_BITS, Pixels, Rect, Steps, TOP, in_offset_units};

use super::ScoreKind;
use super::costs::{CostTable, TOP_WORDS};
use super::quantise::Quantiser;
use super::sparse::{Sparse, Table};
use crate::cache::{Key, Owner, Room, Value};
use crate::read::{BlockStore, Bytes, Opened, STRIPE_BYTES, ScratchBlock, TILE_SIDE, reading_once};
use crate::rects;

const EXPECTED_MAX: usize = 16;

/// The marks of moved pixels. It is a prime, so that few of the squares near each other share a mark.
const MARKS: u64 = 4093;

/// The kinds of entry in the cache.
const CELL: u64 = 0;
const VALID: u64 = 1;

pub(super) struct Scores {
    pub raster: Opened,
    labels: usize,
    quantiser: Quantiser,
    /// If the scores are [costs](super::costs).
    steps: Option<Steps>,
    /// If the values are bytes that a table can convert.
    table: Option<AnyTable>,
    owner: Owner,
    scratch: BlockStore,
    /// The blocks that tiles will soon want, each with one of its cells, soonest first.
    expected: Mutex<VecDeque<(Rect, Key)>>,
    /// The squares of [`TILE_SIDE`] in which a pixel may have been moved to fit. Only those have an offset.
    moved: Vec<AtomicBool>,
}

enum AnyTable {
    Plain(Box<Table>),
    Costs(Box<CostTable>),
}

/// What is read of a cell.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Plane {
    Scores,
    Tops,
}

/// The scores of a rectangle.
struct Cell {
    rect: Rect,
    rows: Rows,
    /// A bit for each of 8 x 8 pixels, evenly spread, that has not been read yet.
    unread: AtomicU64,
    scratch: BlockStore,
}

enum Rows {
    Sparse(Sparse),
    /// Each row has its scores, and then its tops if there are any.
    Dense(Vec<i16>),
}

/// Which pixels of a rectangle have data. It is empty if all of them do.
#[derive(Default)]
pub(super) struct Valid(pub Vec<bool>);

impl Scores {
    /// A raster with one band has two labels: the band is the second one's probability, or its log odds.
    pub fn new(raster: Opened, quantiser: Quantiser, steps: Option<Steps>) -> Scores {
        let bands = raster.header().bands;
        let table = raster.byte_values().filter(|_| bands > 1).and_then(|values| match steps {
            Some(steps) => quantiser.cost_table(steps, &values).map(|table| AnyTable::Costs(table.into())),
            None => quantiser.table(&values).map(|scores| AnyTable::Plain(Table { scores, isa: quantiser.isa }.into())),
        });
        Scores {
            raster,
            labels: bands.max(2),
            quantiser,
            steps,
            table,
            owner: Owner::new(),
            scratch: BlockStore::new(),
            expected: Mutex::default(),
            moved: (0..MARKS).map(|_| AtomicBool::new(false)).collect(),
        }
    }

    /// Has the blocks of `rect` fetched, as far as their cells are not here.
    pub fn expect(&self, rect: Rect) {
        if self.raster.block_around(rect.top, rect.left).is_none() {
            return self.raster.expect(rect);
        }
        for (block, part) in self.blocks(rect) {
            let place = rects::cell_around(part.top, part.left, (TILE_SIDE, TILE_SIDE), block);
            let cell = self.owner.key(CELL, place);
            if cell.is_there() || self.scratch.spilled(place).is_some() || self.owner.key(VALID, block).is_coming() {
                continue;
            }
            self.raster.expect(block);
            let mut expected = self.expected.lock().unwrap();
            expected.push_back((block, cell));
            if expected.len() > EXPECTED_MAX {
                expected.pop_front();
            }
        }
    }

    /// Rather than wait while another thread converts `block`, converts those that are expected next.
    fn work_ahead_of(&self, block: Rect) {
        let next = || self.expected.lock().unwrap().pop_front();
        while self.owner.key(VALID, block).is_coming()
            && let Some((other, cell)) = next()
        {
            // If it is damaged, the tile that reads it will say so.
            cell.make_if_missing(self.owner.key(VALID, other), || drop(self.load(other)));
        }
    }

    /// Fills in the scores of `rect`, and says which pixels of `rim`, around it, have data.
    pub fn read(&self, rect: Rect, rim: Rect, scores: &mut [i16]) -> Result<Valid, InputError> {
        self.read_plane(Plane::Scores, rect, rim, scores)
    }

    fn read_plane(&self, plane: Plane, rect: Rect, rim: Rect, scores: &mut [i16]) -> Result<Valid, InputError> {
        if self.raster.block_around(rect.top, rect.left).is_none() {
            let (cells, valid) = self.convert(rim, vec![rim])?;
            self.copy(plane, &cells[0], rect, (scores, rect));
            return Ok(valid);
        }
        for (block, part) in self.blocks(rect) {
            for place in rects::cells(part, TILE_SIDE, TILE_SIDE).filter_map(|cell| cell.intersection(block)) {
                let key = self.owner.key(CELL, place);
                let part = part.intersection(place).expect("the cell touches the part");
                if !key.is_there() {
                    if let Some(kept) = self.scratch.spilled(place) {
                        self.copy_spilled(plane, (&kept, place), part, (scores, rect))?;
                        continue;
                    }
                    self.work_ahead_of(block);
                }
                let cell = key.get_or_make(self.owner.key(VALID, block), || {
                    let (cells, _) = self.load(block)?;
                    Ok(cells.into_iter().find(|cell| cell.rect == place).expect("it lies in the block"))
                })?;
                self.copy(plane, &cell, part, (scores, rect));
                if cell.note_read(part) {
                    key.was_read_whole();
                }
            }
        }
        self.valid(rim)
    }

    /// The words that a pixel has beside its scores.
    pub fn top_words(steps: Option<Steps>) -> usize {
        steps.map_or(0, |_| TOP_WORDS)
    }

    pub fn has_tops(&self) -> bool {
        self.steps.is_some()
    }

    fn words(&self) -> usize {
        self.labels + Scores::top_words(self.steps)
    }

    /// What was taken off the pixels of `rect`, which has been read.
    pub fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        match self.steps {
            Some(steps) => {
                Ok(self.sum_of_tops(steps, rect)? - ((i128::from(TOP) * rect.area() as i128) << OFFSET_BITS))
            }
            None => self.sum_of_moves(rect),
        }
    }

    fn sum_of_tops(&self, steps: Steps, rect: Rect) -> Result<i128, InputError> {
        let (mut sum, mut tops) = (0, Vec::new());
        for part in rects::parts(rect, TILE_SIDE, TILE_SIDE).flat_map(|square| rects::parts(square, 16, TILE_SIDE)) {
            tops.resize(part.area() * TOP_WORDS, 0);
            let Valid(valid) = self.read_plane(Plane::Tops, part, part, &mut tops)?;
            for (i, &top) in tops.as_chunks::<TOP_WORDS>().0.iter().enumerate() {
                let top: f32 = bytemuck::cast(top);
                if valid.get(i) != Some(&false) && top.abs() < f32::MAX {
                    sum += self.counted(
                        (f64::from(top) + self.quantiser.log_error(top, steps)) * steps.in_one(),
                        part,
                        i,
                    )?;
                }
            }
        }
        Ok(sum)
    }

    /// Where a pixel was moved, this reads again.
    fn sum_of_moves(&self, rect: Rect) -> Result<i128, InputError> {
        let (mut sum, mut floats) = (0, Pixels::default());
        let rows = (STRIPE_BYTES / (TILE_SIDE * self.labels * size_of::<f32>())).max(1);
        let squares = rects::parts(rect, TILE_SIDE, TILE_SIDE);
        let marked = squares.filter(|&square| self.mark_of(square).load(Ordering::Relaxed));
        for stripe in marked.flat_map(|square| rects::parts(square, rows, TILE_SIDE)) {
            self.read_floats(stripe, &mut floats)?;
            for (i, values) in floats.values.chunks_exact(self.labels).enumerate().filter(|&(i, _)| floats.valid[i]) {
                sum += self.counted(self.quantiser.offset(values), stripe, i)?;
            }
        }
        Ok(sum)
    }

    /// So many steps as the part of an offset that pixel `i` of `rect` has. What is too low to be counted adds nothing.
    fn counted(&self, steps: f64, rect: Rect, i: usize) -> Result<i128, InputError> {
        let header = self.raster.header();
        in_offset_units(steps, header.height * header.width).or((steps < 0.0).then_some(0)).ok_or_else(|| {
            let (y, x) = (rect.top + (i / rect.width) as u64, rect.left + (i % rect.width) as u64);
            InputError::Invalid(format!(
                "{} holds a score at row {y}, column {x} that is too high for any bound; clip the scores",
                self.raster.name()
            ))
        })
    }

    /// See [`Grid::costs`](seamline_model::Grid::costs).
    pub fn costs(&self, rect: Rect) -> Result<Vec<f64>, InputError> {
        let (mut floats, mut costs) = (Pixels::default(), Vec::with_capacity(rect.area() * self.labels));
        self.read_floats(rect, &mut floats)?;
        for values in floats.values.chunks_exact_mut(self.labels) {
            if let Some(steps) = self.steps {
                values.iter_mut().for_each(|value| *value = self.quantiser.logit(*value));
                steps.costs(values, &mut costs);
            } else {
                let best = self.quantiser.in_steps(values).fold(f64::MIN, f64::max);
                costs.extend(self.quantiser.in_steps(values).map(|score| best - score));
            }
        }
        Ok(costs)
    }

    /// The mark of the square that holds this rectangle's corner.
    fn mark_of(&self, rect: Rect) -> &AtomicBool {
        let side = TILE_SIDE as u64;
        &self.moved[((rect.top / side * 64 + rect.left / side) % MARKS) as usize]
    }

    /// Which pixels of `rect` have data.
    pub fn valid(&self, rect: Rect) -> Result<Valid, InputError> {
        let mut all = Vec::new();
        if !self.raster.header().has_holes {
            return Ok(Valid(all));
        }
        for (block, part) in self.blocks(rect) {
            let key = self.owner.key(VALID, block);
            let valid = key.get_or_make(key, || self.load(block).map(|(_, valid)| valid))?;
            if !valid.0.is_empty() {
                all.resize(rect.area(), true);
                for y in part.top..part.bottom() {
                    let row = &valid.0[rects::index(block, y, part.left)..][..part.width];
                    all[rects::index(rect, y, part.left)..][..part.width].copy_from_slice(row);
                }
            }
        }
        Ok(Valid(all))
    }

    /// Cuts `rect` into parts that lie in one block each. In a mosaic, blocks need not line up, and may overlap.
    fn blocks(&self, rect: Rect) -> Vec<(Rect, Rect)> {
        let (mut blocks, mut rest) = (Vec::new(), vec![rect]);
        while let Some(rect) = rest.pop() {
            let tile =
                || rects::cell_around(rect.top, rect.left, (TILE_SIDE, TILE_SIDE), self.raster.header().extent());
            let block = self.raster.block_around(rect.top, rect.left).unwrap_or_else(tile);
            let part = block.intersection(rect).expect("both hold the corner");
            let below = Rect { top: part.bottom(), height: rect.height - part.height, ..rect };
            let beside = Rect { left: part.right(), width: rect.width - part.width, ..part };
            rest.extend([below, beside].into_iter().filter(|rect| rect.area() > 0));
            blocks.push((block, part));
        }
        blocks
    }

    /// Converts a block, and leaves all of it in the cache.
    fn load(&self, block: Rect) -> Result<(Vec<Arc<Cell>>, Arc<Valid>), InputError> {
        self.expected.lock().unwrap().retain(|(expected, _)| *expected != block);
        let (cells, valid) = reading_once(|| self.convert(block, rects::parts(block, TILE_SIDE, TILE_SIDE).collect()))?;
        let (cells, valid): (Vec<_>, _) = (cells.into_iter().map(Arc::new).collect(), Arc::new(valid));
        for cell in &cells {
            self.owner.key(CELL, cell.rect).put(cell.clone(), cell.bytes() as u64);
        }
        if self.raster.header().has_holes {
            self.owner.key(VALID, block).put(valid.clone(), valid.0.len() as u64);
        }
        Ok((cells, valid))
    }

    /// The most memory that cells of so many scores take.
    pub fn bytes_max(scores: u64, is_sparse: bool) -> u64 {
        if is_sparse { Sparse::bytes_max(scores) } else { scores * size_of::<i16>() as u64 }
    }

    /// Reads `block` a stripe at a time, into cells that cover it.
    fn convert(&self, block: Rect, places: Vec<Rect>) -> Result<(Vec<Cell>, Valid), InputError> {
        thread_local!(static STRIPE: RefCell<(Bytes, Pixels)> = RefCell::default());
        let (mut bytes, mut floats) = STRIPE.take();
        let mut cells: Vec<_> = places.into_iter().map(|place| self.empty_cell(place)).collect();
        let mut valid = Vec::with_capacity(block.area());
        let mut room = Room::make(0);
        let value_bytes = if self.table.is_some() { 1 } else { size_of::<f32>() };
        let rows = (STRIPE_BYTES / (block.width * self.labels * value_bytes)).max(1);
        for top in (block.top..block.bottom()).step_by(rows) {
            let stripe = Rect { top, height: rows.min((block.bottom() - top) as usize), ..block };
            room.grow_to(cells.iter().map(Cell::bytes).sum::<usize>() as u64);
            if self.table.is_some() {
                self.append_bytes(stripe, &mut bytes, &mut cells)?;
                valid.extend_from_slice(&bytes.valid);
            } else {
                self.append_floats(stripe, &mut floats, &mut cells)?;
                valid.extend_from_slice(&floats.valid);
            }
        }
        STRIPE.set((bytes, floats));
        for cell in &mut cells {
            if let Rows::Sparse(sparse) = &mut cell.rows {
                sparse.finish();
            }
        }
        Ok((cells, Valid(if valid.contains(&false) { valid } else { Vec::new() })))
    }

    fn append_bytes(&self, stripe: Rect, bytes: &mut Bytes, cells: &mut [Cell]) -> Result<(), InputError> {
        self.raster.read_bytes(stripe, bytes)?;
        for Cell { rect, rows, .. } in cells {
            let (Some(part), Rows::Sparse(sparse)) = (rect.intersection(stripe), rows) else { continue };
            for y in part.top..part.bottom() {
                let row = &bytes.values[rects::index(stripe, y, part.left) * self.labels..][..part.width * self.labels];
                sparse.push_row(row, self.quantiser.isa);
            }
        }
        Ok(())
    }

    fn append_floats(&self, stripe: Rect, floats: &mut Pixels, cells: &mut [Cell]) -> Result<(), InputError> {
        if let Some(steps) = self.steps {
            return self.append_costs(steps, stripe, floats, cells);
        }
        // Most stripes have no hole and no value that needs more than rounding, and one pass over them is enough.
        let mut is_unmarked = self.raster.header().bands > 1 && self.raster.read_unmarked(stripe, floats)?;
        if !is_unmarked {
            self.read_floats(stripe, floats)?;
        }
        for Cell { rect, rows, .. } in cells {
            let (Some(part), Rows::Dense(all)) = (rect.intersection(stripe), rows) else { continue };
            all.reserve_exact(rect.area() * self.words() - all.len());
            for y in part.top..part.bottom() {
                let first = rects::index(stripe, y, part.left);
                let values = first * self.labels..(first + part.width) * self.labels;
                let start = all.len();
                all.resize(start + values.len(), 0);
                if is_unmarked {
                    if self.quantiser.try_row(&floats.values[values.clone()], &mut all[start..]) {
                        continue;
                    }
                    self.raster.mark(floats);
                    is_unmarked = false;
                }
                let valid = &floats.valid[first..][..part.width];
                let outcome = self.quantiser.row(&floats.values[values], valid, &mut all[start..]);
                if outcome.map_err(|(x, value)| self.refusal(value, y, part.left + x as u64))? {
                    for square in rects::cells(Rect { top: y, height: 1, ..part }, TILE_SIDE, TILE_SIDE) {
                        self.mark_of(square).store(true, Ordering::Relaxed);
                    }
                }
            }
        }
        Ok(())
    }

    fn append_costs(
        &self,
        steps: Steps,
        stripe: Rect,
        floats: &mut Pixels,
        cells: &mut [Cell],
    ) -> Result<(), InputError> {
        self.read_floats(stripe, floats)?;
        for Cell { rect, rows, .. } in cells {
            let (Some(part), Rows::Dense(all)) = (rect.intersection(stripe), rows) else { continue };
            all.reserve_exact(rect.area() * self.words() - all.len());
            for y in part.top..part.bottom() {
                let (first, start) = (rects::index(stripe, y, part.left), all.len());
                all.resize(start + part.width * self.words(), 0);
                let values = &floats.values[first * self.labels..][..part.width * self.labels];
                let outcome =
                    self.quantiser.costs_of_row(steps, values, &floats.valid[first..][..part.width], &mut all[start..]);
                outcome.map_err(|(x, value)| self.refusal(value, y, part.left + x as u64))?;
            }
        }
        Ok(())
    }

    fn empty_cell(&self, rect: Rect) -> Cell {
        let rows = match self.table {
            Some(_) => Rows::Sparse(Sparse::with_capacity(rect.height, rect.width * self.labels)),
            // It takes its memory only after the block has been decoded, which frees some.
            None => Rows::Dense(Vec::new()),
        };
        Cell { rect, rows, unread: u64::MAX.into(), scratch: self.scratch.clone() }
    }

    /// A value for each label.
    fn read_floats(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.raster.read(rect, pixels)?;
        if self.raster.header().bands == 1 {
            let certain = if self.quantiser.is_whole { f32::from(u8::MAX) } else { 1.0 };
            let first = |second: f32| match self.quantiser.kind {
                ScoreKind::Logits => 0.0,
                ScoreKind::Probabilities => (certain - second).clamp(0.0, certain),
            };
            pixels.values = pixels.values.iter().flat_map(|&second| [first(second), second]).collect();
        }
        Ok(())
    }

    fn refusal(&self, value: f32, y: u64, x: u64) -> InputError {
        let why = match self.quantiser.kind {
            ScoreKind::Probabilities => {
                "is no probability; declare it if it means no data, bring probabilities into the range from 0 to 1, or \
                 if these are logits, say so"
            }
            ScoreKind::Logits => {
                "lies over 65,535 below its pixel's best and still has a chance; give these logits as floats"
            }
        };
        InputError::Invalid(format!("{} holds {value} at row {y}, column {x}, which {why}", self.raster.name()))
    }

    /// The words that a pixel has in a plane, and where those of the pixel at `y` and `x` are in a dense cell.
    fn place_in(&self, plane: Plane, cell: Rect, y: u64, x: u64) -> (usize, usize) {
        let (depth, start) =
            if plane == Plane::Scores { (self.labels, 0) } else { (TOP_WORDS, cell.width * self.labels) };
        (depth, (y - cell.top) as usize * cell.width * self.words() + start + (x - cell.left) as usize * depth)
    }

    fn copy_spilled(
        &self,
        plane: Plane,
        (kept, place): (&ScratchBlock, Rect),
        part: Rect,
        (scores, rect): (&mut [i16], Rect),
    ) -> Result<(), InputError> {
        (part.top..part.bottom()).try_for_each(|y| {
            let (depth, at) = self.place_in(plane, place, y, part.left);
            let into = &mut scores[rects::index(rect, y, part.left) * depth..][..part.width * depth];
            kept.read_at((at * size_of::<i16>()) as u64, bytemuck::cast_slice_mut(into))
        })
    }

    /// Copies `part` of a cell into the scores, or the tops, of a rectangle that holds it.
    fn copy(&self, plane: Plane, cell: &Cell, part: Rect, (scores, rect): (&mut [i16], Rect)) {
        let (first, isa) = ((part.left - cell.rect.left) as usize * self.labels, self.quantiser.isa);
        for y in part.top..part.bottom() {
            let (depth, at) = self.place_in(plane, cell.rect, y, part.left);
            let into = &mut scores[rects::index(rect, y, part.left) * depth..][..part.width * depth];
            let row = (y - cell.rect.top) as usize;
            match (&cell.rows, &self.table) {
                (Rows::Dense(all), _) => into.copy_from_slice(&all[at..][..into.len()]),
                (Rows::Sparse(sparse), Some(AnyTable::Plain(table))) => sparse.read(row, first, table, into),
                (Rows::Sparse(sparse), Some(AnyTable::Costs(table))) => match plane {
                    Plane::Scores => sparse.read_costs(row, first, self.labels, table, into, isa),
                    Plane::Tops => sparse.read_tops(row, first, self.labels, table, into, isa),
                },
                (Rows::Sparse(_), None) => unreachable!("only a table makes a cell sparse"),
            }
        }
    }
}

impl Value for Valid {}

/// Sparse bytes are decoded again about as fast as they could be written.
impl Value for Cell {
    fn spill(&self) {
        if let Rows::Dense(scores) = &self.rows {
            self.scratch.spill(self.rect, bytemuck::cast_slice(scores));
        }
    }
}

impl Cell {
    fn bytes(&self) -> usize {
        match &self.rows {
            Rows::Sparse(sparse) => sparse.bytes(),
            Rows::Dense(scores) => scores.capacity() * size_of::<i16>(),
        }
    }

    /// Says whether that was the last part of it to be read. The count then begins again.
    fn note_read(&self, part: Rect) -> bool {
        let sample = |i: u64, side: usize| (2 * i + 1) * side as u64 / 16;
        let has_row = |&i: &u64| (part.top..part.bottom()).contains(&(self.rect.top + sample(i, self.rect.height)));
        let has_column = |&i: &u64| (part.left..part.right()).contains(&(self.rect.left + sample(i, self.rect.width)));
        let row: u64 = (0..8).filter(has_column).map(|column| 1 << column).sum();
        let read: u64 = (0..8).filter(has_row).map(|i| row << (8 * i)).sum();
        let is_last = self.unread.fetch_and(!read, Ordering::Relaxed) & !read == 0;
        if is_last {
            self.unread.store(u64::MAX, Ordering::Relaxed);
        }
        is_last
    }
}
