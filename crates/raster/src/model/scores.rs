//! A raster's scores as planes, made once for each block.
//!
//! A block is decoded, [converted](super::sheets) and dropped. What waits in the [cache](crate::cache) is its *cells*, the
//! parts of it that lie in about one tile each. Its *summary* is kept apart, since that is small, and a tile asks it of
//! neighbours that are long done.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use seamline_model::planes::{self, Values};
use seamline_model::{Image, InputError, OFFSET_BITS, Pixels, Rect, TOP};

use super::sheets::{Converted, Converter, Form};
use crate::cache::{self, Class, Key, Owner, Room, Value};
use crate::read::copies::{self, Origins};
use crate::read::unread::{Read, Unread};
use crate::read::{BlockStore, TILE_SIDE, reading_once};
use crate::rects;

const EXPECTED_MAX: usize = 16;

/// Strips in a store are converted in blocks of so few rows, since each row beyond a node's rim costs a file's whole width.
const ROWS_OF_FAR_STRIPS: usize = 32;

const LARGE_CELL_BYTES: usize = 2 << 20;

/// A cell that is pushed out of a cache with room for so many on each thread has waited long, and probably for another
/// node's tile. It is not spilled.
const CELLS_OF_A_ROOMY_CACHE: u64 = 32;

/// The kinds of entry in the cache.
const CELL: u64 = 0;
const SUMMARY: u64 = 1;

pub(super) struct Scores {
    pub converter: Converter,
    score_shift: u32,
    owner: Owner,
    scratch: BlockStore,
    /// The blocks that tiles will soon want, each with one of its cells, soonest first.
    expected: Mutex<VecDeque<(Rect, Key)>>,
}

/// The scores of a rectangle.
struct Cell {
    rect: Rect,
    scores: planes::Scores,
    unread: Unread,
    /// Those of its block, once all of that has been read.
    origins: Arc<OnceLock<Origins>>,
    scratch: BlockStore,
}

/// What is asked of a block without its scores.
struct Summary {
    holes: Holes,
    /// Its cells, each with what was taken off its scores, if that can be counted without more reading.
    offsets: Vec<(Rect, Option<i128>)>,
    has_moved: bool,
    /// Whether any of its cells has been.
    was_spent: AtomicBool,
}

enum Holes {
    None,
    All,
    /// A bit for each pixel that has data.
    Some(Vec<u8>),
}

impl Scores {
    pub fn new(converter: Converter, score_shift: u32) -> Scores {
        Scores { converter, score_shift, owner: Owner::new(), scratch: BlockStore::new(), expected: Mutex::default() }
    }

    /// Has the blocks of `rect` fetched as far as their cells are not here.
    pub fn expect(&self, rect: Rect) {
        let raster = &self.converter.raster;
        let rect = if raster.is_in_far_strips { self.hull_in_mesh(rect) } else { rect };
        // To find the blocks of a mosaic would open its files.
        if seamline_io::ahead::is_foreseeing() || raster.block_around(rect.top, rect.left).is_none() {
            return raster.expect(rect);
        }
        for (block, part) in self.blocks(rect) {
            let summary = self.owner.key(SUMMARY, block);
            let is_missing =
                |place: &Rect| !self.owner.key(CELL, *place).is_there() && self.scratch.spilled(*place).is_none();
            let Some(wanted) = cells_of(block, part).find(is_missing) else { continue };
            if summary.is_coming() || self.is_void(block).is_ok_and(|it| it) {
                continue;
            }
            raster.expect(block);
            let mut expected = self.expected.lock().unwrap();
            expected.push_back((block, self.owner.key(CELL, wanted)));
            if expected.len() > EXPECTED_MAX {
                expected.pop_front();
            }
        }
    }

    /// Rather than wait while another thread converts `block`, converts those that are expected next.
    fn work_ahead_of(&self, block: Rect) {
        let next = || self.expected.lock().unwrap().pop_front();
        while self.owner.key(SUMMARY, block).is_coming()
            && let Some((other, wanted)) = next()
        {
            // If it is damaged, the tile that reads it will say so.
            wanted.make_if_missing(self.owner.key(SUMMARY, other), || drop(self.load(other, Rect::default())));
        }
    }

    /// Those of `rect`.
    pub fn read(&self, rect: Rect) -> Result<planes::Scores, InputError> {
        self.gather(rect, true)
    }

    /// The same if it has no data.
    pub fn of_holes(&self, rect: Rect) -> planes::Scores {
        self.scores_of(self.converter.void(rect))
    }

    fn scores_of(&self, values: Values) -> planes::Scores {
        let Converter { labels, quantiser, .. } = &self.converter;
        planes::Scores::new(*labels, self.score_shift, values, quantiser.isa)
    }

    fn gather(&self, rect: Rect, counts_as_read: bool) -> Result<planes::Scores, InputError> {
        let mut pieces = Vec::new();
        for (block, part) in self.blocks(rect) {
            // This keeps the part's cells at hand, should the cache have no room for them.
            let mut loaded = Vec::new();
            for place in cells_of(block, part) {
                let cell = self.cell((block, part), place, &mut loaded)?;
                let part = part.intersection(place).expect("the cell touches the part");
                if part != place {
                    // The rest of it is read next, so it goes back in if the other cells of its block have pushed it out.
                    self.owner.key(CELL, place).put(cell.clone(), cell.scores.values.bytes() as u64);
                    self.owner.key(CELL, place).note_reading_if_it_fits();
                }
                let read = if counts_as_read { cell.unread.note(place, part) } else { Read::Fringe };
                if read != Read::Fringe {
                    cell.origins.get().inspect(|origins| copies::note(origins));
                }
                if read == Read::Rest {
                    let summary = self.owner.key(SUMMARY, block).get::<Summary>();
                    summary.inspect(|it| it.was_spent.store(true, Ordering::Relaxed));
                    self.owner.key(CELL, place).was_read_whole();
                }
                pieces.push(if part != rect && cell.is_dear_to_hold_for(part) {
                    (part, cell.copy_of(part))
                } else {
                    (cell.rect, cell.scores.clone())
                });
            }
        }
        let sources: Vec<_> = pieces.iter().map(|(place, scores)| (*place, scores)).collect();
        Ok(planes::Scores::gather(rect, &sources).expect("a raster's cells are of one kind"))
    }

    fn cell(
        &self,
        (block, part): (Rect, Rect),
        place: Rect,
        loaded: &mut Vec<Arc<Cell>>,
    ) -> Result<Arc<Cell>, InputError> {
        let key = self.owner.key(CELL, place);
        let among = |cells: &[Arc<Cell>]| cells.iter().find(|cell| cell.rect == place).cloned();
        if let Some(cell) = key.get().or_else(|| among(loaded)) {
            return Ok(cell);
        }
        if let Some(values) = self.read_spilled(place) {
            return Ok(self.put(place, values, Arc::default()));
        }
        if self.is_void(block)? {
            let cell = self.put(place, self.converter.void(place), Arc::default());
            key.set_class(Class::Spent);
            return Ok(cell);
        }
        self.work_ahead_of(block);
        key.get_or_make(self.owner.key(SUMMARY, block), || {
            let summary = self.owner.key(SUMMARY, block).get::<Summary>();
            *loaded = self.load(block, part)?.0;
            let cell = among(loaded).expect("it lies in the block");
            if summary.is_some_and(|it| it.was_spent.load(Ordering::Relaxed)) && Unread::is_fringe(block, part) {
                cache::regret((cell.scores.values.bytes() * block.area() / place.area()) as u64);
            }
            Ok(cell)
        })
    }

    fn read_spilled(&self, place: Rect) -> Option<Values> {
        // It is in memory twice while it is decoded.
        let _room = Room::make(2 * self.scratch.spilled(place)?.bytes() as u64);
        self.converter.decode(&self.scratch.read_spilled(place)?, place)
    }

    fn summary(&self, block: Rect) -> Result<Arc<Summary>, InputError> {
        let key = self.owner.key(SUMMARY, block);
        if !key.is_there() {
            if self.is_void(block)? {
                return Ok(Arc::new(Summary {
                    holes: Holes::All,
                    offsets: Vec::new(),
                    has_moved: false,
                    was_spent: false.into(),
                }));
            }
            self.work_ahead_of(block);
        }
        key.get_or_make(key, || self.load(block, Rect::default()).map(|(_, summary)| summary))
    }

    /// What was taken off the pixels of `rect`.
    pub fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        let has_tops = !matches!(self.converter.form, Form::Words);
        let mut sum = if has_tops { -((i128::from(TOP) * rect.area() as i128) << OFFSET_BITS) } else { 0 };
        for (block, part) in self.blocks(rect) {
            let summary = self.summary(block)?;
            for &(place, offset) in &summary.offsets {
                sum += match (place.intersection(part), offset) {
                    (None, _) => 0,
                    (Some(part), Some(offset)) if part == place => offset,
                    (Some(part), _) if has_tops => {
                        self.converter.sum_of_tops(&self.gather(part, false)?.values, part)?
                    }
                    (Some(part), _) if summary.has_moved => self.converter.sum_of_moves(part)?,
                    _ => 0,
                };
            }
        }
        Ok(sum)
    }

    /// Which pixels of `rect` have data, unless all do.
    pub fn valid(&self, rect: Rect) -> Result<Option<Vec<bool>>, InputError> {
        let (raster, mut all) = (&self.converter.raster, None);
        if !raster.header().has_holes {
            return Ok(None);
        }
        let mut note = |valid: &[bool], place: Rect| {
            rects::copy((valid, place), (all.get_or_insert_with(|| vec![true; rect.area()]), rect), 1);
        };
        for (block, part) in self.blocks(rect) {
            let is_a_line = part.height.min(part.width) == 1;
            if is_a_line
                && raster.block_around(part.top, part.left).is_none()
                && !self.owner.key(SUMMARY, block).is_there()
            {
                let mut pixels = Pixels::default();
                raster.read(part, &mut pixels)?;
                if pixels.valid.contains(&false) {
                    note(&pixels.valid, part);
                }
                continue;
            }
            match &self.summary(block)?.holes {
                Holes::None => {}
                Holes::All => note(&vec![false; part.area()], part),
                Holes::Some(bits) => {
                    let (mut valid, mut flags) = (Vec::with_capacity(part.area()), Vec::new());
                    for first in (part.top..part.bottom()).map(|y| rects::index(block, y, part.left)) {
                        flags.clear();
                        let bytes = &bits[first / 8..(first + part.width).div_ceil(8)];
                        flags.extend(bytes.iter().map(|&byte| planes::flags_of_byte(byte)));
                        valid.extend_from_slice(&flags.as_flattened()[first % 8..][..part.width]);
                    }
                    note(&valid, part);
                }
            }
        }
        Ok(all.filter(|valid| !valid.iter().fold(true, |all, valid| all & valid)))
    }

    /// Cuts `rect` into parts that lie in one block each. In a mosaic, blocks need not line up, and may overlap.
    fn blocks(&self, rect: Rect) -> Vec<(Rect, Rect)> {
        let (raster, mut blocks, mut rest) = (&self.converter.raster, Vec::new(), vec![rect]);
        while let Some(rect) = rest.pop() {
            let block = raster.block_around(rect.top, rect.left).unwrap_or_else(|| self.in_mesh(rect.top, rect.left));
            let part = block.intersection(rect).expect("both hold the corner");
            let below = Rect { top: part.bottom(), height: rect.height - part.height, ..rect };
            let beside = Rect { left: part.right(), width: rect.width - part.width, ..part };
            rest.extend([below, beside].into_iter().filter(|rect| rect.area() > 0));
            blocks.push((block, part));
        }
        blocks
    }

    /// What is converted together with a pixel, if the raster has no blocks of its own.
    fn in_mesh(&self, y: u64, x: u64) -> Rect {
        let raster = &self.converter.raster;
        let rows = if raster.is_in_far_strips { ROWS_OF_FAR_STRIPS } else { TILE_SIDE };
        rects::cell_around(y, x, (rows, TILE_SIDE), raster.extent())
    }

    /// The same with all of `rect`.
    fn hull_in_mesh(&self, rect: Rect) -> Rect {
        let Some(rect) = rect.intersection(self.converter.raster.extent()) else { return rect };
        let (first, last) = (self.in_mesh(rect.top, rect.left), self.in_mesh(rect.bottom() - 1, rect.right() - 1));
        Rect { height: (last.bottom() - first.top) as usize, width: (last.right() - first.left) as usize, ..first }
    }

    fn is_void(&self, block: Rect) -> Result<bool, InputError> {
        Ok(self.converter.raster.header().has_holes && self.converter.raster.is_void(block)?)
    }

    /// Converts a block, and leaves all of it in the cache. Gives the cells that touch a `wanted` part of it.
    fn load(&self, block: Rect, wanted: Rect) -> Result<(Vec<Arc<Cell>>, Arc<Summary>), InputError> {
        self.expected.lock().unwrap().retain(|(expected, _)| *expected != block);
        let (places, mut cells, mut offsets) = (cells_of(block, block).collect::<Vec<_>>(), Vec::new(), Vec::new());
        let origins = Arc::new(OnceLock::new());
        let take = |place: Rect, values: Values| {
            let has_tops = !matches!(self.converter.form, Form::Words);
            offsets.push((place, has_tops.then(|| self.converter.sum_of_tops(&values, place).ok()).flatten()));
            let cell = self.put(place, values, origins.clone());
            cells.extend(place.intersection(wanted).map(|_| cell));
        };
        let (converted, found) = copies::collect(|| reading_once(|| self.converter.convert(block, &places, take)));
        let Converted { valid, has_moved } = converted?;
        origins.get_or_init(|| found);
        let (holes, holes_bytes) = match valid.iter().fold((true, false), |(all, any), it| (all & it, any | it)) {
            (true, _) => (Holes::None, 0),
            (_, false) => (Holes::All, 0),
            _ => (Holes::Some(super::holes::bits_of(&valid)), block.area() / 8),
        };
        let bytes = holes_bytes + size_of_val(&offsets[..]);
        let summary = Arc::new(Summary { holes, offsets, has_moved, was_spent: false.into() });
        self.owner.key(SUMMARY, block).put_as(Class::Small, summary.clone(), bytes as u64);
        Ok((cells, summary))
    }

    fn put(&self, rect: Rect, values: Values, origins: Arc<OnceLock<Origins>>) -> Arc<Cell> {
        let scores = self.scores_of(values);
        let cell = Arc::new(Cell { rect, scores, unread: Unread::default(), origins, scratch: self.scratch.clone() });
        self.owner.key(CELL, rect).put(cell.clone(), cell.scores.values.bytes() as u64);
        cell
    }
}

/// The cells of a block that touch a part of it. Their mesh begins at its corner.
fn cells_of(block: Rect, part: Rect) -> impl Iterator<Item = Rect> {
    let within = Rect { top: part.top - block.top, left: part.left - block.left, ..part };
    rects::cells(within, TILE_SIDE, TILE_SIDE).filter_map(move |cell| {
        Rect { top: block.top + cell.top, left: block.left + cell.left, ..cell }.intersection(block)
    })
}

impl Value for Summary {}

impl Value for Cell {
    fn spill(&self) {
        self.origins.get().into_iter().flatten().for_each(|origin| origin.leave());
        let is_cramped = cache::limit_of_a_thread() < CELLS_OF_A_ROOMY_CACHE * self.scores.values.bytes() as u64;
        if is_cramped && self.scratch.spilled(self.rect).is_none() {
            let mut bytes = Vec::with_capacity(self.scores.values.bytes());
            self.scores.values.encode_sheet(&mut bytes);
            self.scratch.spill(self.rect, &bytes);
        }
    }
}

impl Cell {
    /// A strip over a seam touches up to six cells, and admission has not counted so many large ones.
    fn is_dear_to_hold_for(&self, part: Rect) -> bool {
        self.scores.values.bytes() > LARGE_CELL_BYTES && 2 * part.area() <= self.rect.area()
    }

    fn copy_of(&self, part: Rect) -> planes::Scores {
        let mut scores = planes::Scores::gather(part, &[(self.rect, &self.scores)]).expect("there is only one kind");
        scores.unshare();
        scores
    }
}
