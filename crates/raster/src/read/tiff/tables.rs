//! Where an image's tiles or strips lie in its file.
//!
//! The library reads all of a file's tables as it opens it. One class of a country has 600 MB of them, of which a node wants
//! a few rows, and no node wants an overview's. So long tables are [hidden](Hider) from the library, and read here.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use seamline_io::memory::{self, Reservation};
use seamline_model::InputError;
use seamline_store::Object;
use tiff_core::{
    TAG_COMPRESSION, TAG_PREDICTOR, TAG_STRIP_BYTE_COUNTS, TAG_STRIP_OFFSETS, TAG_TILE_BYTE_COUNTS, TAG_TILE_OFFSETS,
};

use super::predictor;
use crate::cache::Owner;

/// A table with more entries is hidden.
const PARSED_MAX: u64 = 2048;
/// One with more is read a page at a time.
const WHOLE_MAX: usize = 1 << 15;
const PAGE_ENTRIES: usize = 1 << 14;

const CUT_SHORT: &str = "some of its tiles or strips are missing; it was cut short, so copy it again";

/// The offsets or the lengths of all chunks, as the file stores them.
#[derive(Clone, Copy)]
pub(super) struct Column {
    start: u64,
    entries: usize,
    entry_bytes: usize,
    is_big_endian: bool,
}

/// Shortens the long tables in the directories that the library reads, and drops the predictors that do not count.
pub(super) struct Hider {
    is_big_endian: bool,
    /// The bytes of an offset, which are 8 in a BigTIFF.
    word: usize,
    /// The offset of the next directory, and its number.
    next: (u64, usize),
    is_left_alone: Box<dyn Fn(usize) -> bool + Send>,
    /// By the directory's number and the tag.
    hidden: Vec<((usize, u16), Column)>,
}

/// The range of each chunk, plane by plane and row by row. It is empty for one that a sparse file leaves out.
pub(super) enum Table {
    Whole { chunks: Vec<Range<u64>>, _reservation: Reservation },
    Paged(Pages),
}

pub(super) struct Pages {
    object: Arc<Object>,
    columns: [Column; 2],
    chunk_bytes_max: u64,
    cached: Owner,
    last: Mutex<Option<(usize, Arc<Page>)>>,
}

type Page = Vec<Range<u64>>;

fn number(bytes: &[u8], is_big_endian: bool) -> u64 {
    let push = |number: u64, byte: &u8| number << 8 | u64::from(*byte);
    if is_big_endian { bytes.iter().fold(0, push) } else { bytes.iter().rfold(0, push) }
}

fn range((start, length): (u64, u64)) -> Range<u64> {
    if start == 0 { 0..0 } else { start..start.saturating_add(length) }
}

/// Sets a directory's predictor to none, unless its compression [has one](predictor::COMPRESSIONS).
fn drop_idle_predictor(entries: &mut [u8], word: usize, is_big_endian: bool) {
    // A single whole number lies in its entry, in as many bytes as its type has.
    let value_of = |tag: u16, entries: &[u8]| {
        let mut starts = (0..entries.len() / (4 + 2 * word)).map(|entry| entry * (4 + 2 * word));
        let start = starts.find(|&start| number(&entries[start..][..2], is_big_endian) == u64::from(tag))?;
        let kind = number(&entries[start + 2..][..2], is_big_endian);
        let (_, bytes) = [(1, 1), (3, 2), (4, 4), (16, 8)].into_iter().find(|&(code, _)| code == kind)?;
        (bytes <= word).then_some(start + 4 + word..start + 4 + word + bytes)
    };
    let compression = value_of(TAG_COMPRESSION, entries).map(|value| number(&entries[value], is_big_endian));
    if !compression.is_some_and(|code| predictor::COMPRESSIONS.contains(&code))
        && let Some(value) = value_of(TAG_PREDICTOR, entries)
    {
        let lowest = if is_big_endian { value.end - 1 } else { value.start };
        entries[value].fill(0);
        entries[lowest] = 1;
    }
}

impl Hider {
    pub fn new(is_left_alone: impl Fn(usize) -> bool + Send + 'static) -> Hider {
        Hider {
            is_big_endian: false,
            word: 0,
            next: (0, 0),
            is_left_alone: Box::new(is_left_alone),
            hidden: Vec::new(),
        }
    }

    /// Looks at all that the library reads while it parses. It reads the header, and then each directory in one piece.
    pub fn amend(&mut self, offset: u64, bytes: &mut [u8]) {
        if self.word == 0 && offset == 0 && bytes.len() == 16 {
            self.is_big_endian = bytes[0] == b'M';
            self.word = if number(&bytes[2..4], self.is_big_endian) == 43 { 8 } else { 4 };
            self.next = (number(&bytes[self.word..][..self.word], self.is_big_endian), 0);
            return;
        }
        let (word, is_big_endian, (start, directory)) = (self.word, self.is_big_endian, self.next);
        if start == 0 || offset != start.saturating_add(if word == 8 { 8 } else { 2 }) || bytes.len() < word {
            return;
        }
        let (entries, next) = bytes.split_at_mut(bytes.len() - word);
        self.next = (number(next, is_big_endian), directory + 1);
        drop_idle_predictor(entries, word, is_big_endian);
        for entry in entries.chunks_exact_mut(4 + 2 * word).filter(|_| !(self.is_left_alone)(directory)) {
            let [tag, kind, count, start] =
                [0..2, 2..4, 4..4 + word, 4 + word..4 + 2 * word].map(|field| number(&entry[field], is_big_endian));
            let is_table = [TAG_STRIP_OFFSETS, TAG_STRIP_BYTE_COUNTS, TAG_TILE_OFFSETS, TAG_TILE_BYTE_COUNTS]
                .contains(&(tag as u16));
            let entry_bytes = [(3, 2), (4, 4), (16, 8)].into_iter().find(|&(code, _)| code == kind);
            if let Some((_, entry_bytes)) = entry_bytes.filter(|_| is_table && count > PARSED_MAX) {
                let column = Column { start, entries: count as usize, entry_bytes, is_big_endian };
                self.hidden.push(((directory, tag as u16), column));
                entry[4..].fill(0);
            }
        }
    }

    pub fn has_hidden(&self, directory: usize) -> bool {
        self.hidden.iter().any(|((own, _), _)| *own == directory)
    }

    /// The offsets and the lengths of an image, if both were hidden.
    pub fn columns(&self, directory: usize, is_tiled: bool) -> Option<[Column; 2]> {
        let find = |tag| self.hidden.iter().find(|(key, _)| *key == (directory, tag)).map(|&(_, column)| column);
        match is_tiled {
            true => Some([find(TAG_TILE_OFFSETS)?, find(TAG_TILE_BYTE_COUNTS)?]),
            false => Some([find(TAG_STRIP_OFFSETS)?, find(TAG_STRIP_BYTE_COUNTS)?]),
        }
    }
}

/// Some entries of a table.
fn read(object: &Object, columns: [Column; 2], entries: Range<usize>) -> Result<Page, InputError> {
    let offset = |column: Column, entry: usize| {
        column.start.saturating_add((entry as u64).saturating_mul(column.entry_bytes as u64))
    };
    let stored = object.read_all(&columns.map(|column| offset(column, entries.start)..offset(column, entries.end)))?;
    let [starts, lengths] = [0, 1].map(|which| {
        let Column { entry_bytes, is_big_endian, .. } = columns[which];
        stored[which].chunks_exact(entry_bytes).map(move |entry| number(entry, is_big_endian))
    });
    checked(starts.zip(lengths).map(range).collect(), object)
}

fn checked(chunks: Page, object: &Object) -> Result<Page, InputError> {
    let is_whole = chunks.iter().all(|chunk| chunk.end <= object.size());
    if is_whole { Ok(chunks) } else { Err(object.place.invalid(CUT_SHORT)) }
}

impl Table {
    /// One that the library has parsed, and that should have so many entries.
    pub fn parsed(object: &Object, columns: [Vec<u64>; 2], entries: Option<usize>) -> Result<Table, InputError> {
        let [starts, lengths] = columns;
        let chunks = checked(starts.into_iter().zip(lengths).map(range).collect(), object)?;
        if Some(chunks.len()) != entries {
            return Err(object.place.invalid(CUT_SHORT));
        }
        Ok(Table::Whole { chunks, _reservation: Reservation::default() })
    }

    /// The same for one that was hidden. It may be read by pages if there is a `chunk_bytes_max` to hold its chunks to.
    pub fn stored(
        object: &Arc<Object>,
        columns: [Column; 2],
        entries: Option<usize>,
        chunk_bytes_max: Option<u64>,
    ) -> Result<Table, InputError> {
        let fits = |column: &Column| column.entries as u64 <= object.size() / column.entry_bytes as u64;
        let entries = entries.filter(|&entries| columns.iter().all(|it| it.entries >= entries && fits(it)));
        let entries = entries.filter(|&entries| columns.iter().any(|it| it.entries == entries));
        let entries = entries.ok_or_else(|| object.place.invalid(CUT_SHORT))?;
        let Some(chunk_bytes_max) = chunk_bytes_max.filter(|_| entries > WHOLE_MAX) else {
            let reserve = || memory::reserve(entries as u64 * size_of::<Range<u64>>() as u64, &object.place);
            let (_reservation, _as_stored) = (reserve()?, reserve()?);
            return Ok(Table::Whole { chunks: read(object, columns, 0..entries)?, _reservation });
        };
        let columns = columns.map(|column| Column { entries, ..column });
        let (cached, last) = (Owner::new(), Mutex::default());
        Ok(Table::Paged(Pages { object: object.clone(), columns, chunk_bytes_max, cached, last }))
    }

    /// All of it, if it is at hand.
    pub fn whole(&self) -> Option<&[Range<u64>]> {
        if let Table::Whole { chunks, .. } = self { Some(chunks) } else { None }
    }

    pub fn get(&self, chunk: usize) -> Result<Range<u64>, InputError> {
        match self {
            Table::Whole { chunks, .. } => Ok(chunks[chunk].clone()),
            Table::Paged(pages) => Ok(pages.page(chunk / PAGE_ENTRIES)?[chunk % PAGE_ENTRIES].clone()),
        }
    }
}

impl Pages {
    fn page(&self, number: usize) -> Result<Arc<Page>, InputError> {
        if let Some((_, page)) = self.last.lock().unwrap().as_ref().filter(|(last, _)| *last == number) {
            return Ok(page.clone());
        }
        let entries = number * PAGE_ENTRIES..self.columns[0].entries.min((number + 1) * PAGE_ENTRIES);
        let page = self.cached.get_or_read(number as u64, (entries.len() * size_of::<Range<u64>>()) as u64, || {
            let page = read(&self.object, self.columns, entries)?;
            if page.iter().any(|chunk| chunk.end - chunk.start > self.chunk_bytes_max) {
                return Err(self.object.place.invalid("a tile or a strip of it is damaged; write it again"));
            }
            Ok(page)
        })?;
        *self.last.lock().unwrap() = Some((number, page.clone()));
        Ok(page)
    }
}
