//! The files that a Zarr's arrays had when they were described: its [manifest](crate::manifest).
//!
//! A file that is read must have the stamp which the manifest gives, and one that was absent must still be so. In a
//! store that is not asked for each. Instead one absent file in each row of files is a *sentinel*, whose reader lists
//! the row and counts its files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use seamline_io::Witness;
use seamline_io::memory::{self, Reservation};
use seamline_model::{InputError, Rect};
use seamline_store::{ListedFile, Object, Place, Stamp};
use serde::{Deserialize, Serialize};
use zarrs::array::Array;

use crate::manifest::{self, Manifest, Parts, Recent};
use crate::read::change_times::{ChangeTimes, Collector};
use crate::read::conventions::Axes;
use crate::{Coverage, side_by_side};

/// A part has so many files along a side, unless that makes too many parts, or too many files in one.
const PART_SIDES: Range<u64> = 128..1024;
const PARTS_WANTED: u64 = 256;
const PART_FILES_MAX: u64 = 1 << 19;

/// So many files are listed in one request, so a smaller array is pinned whole.
const PAGE: u64 = 1000;

/// The files of a window are asked for one by one if they are no more than this, and else its rows are listed.
const LOOKS_MAX: u64 = 256;
const ROWS_LISTED_MAX: usize = 4096;
const ROWS_AT_ONCE: usize = 64;
const SETTLED_AT_ONCE: usize = 16;
/// So much of a file is read at a time for its digest.
const HASHED_BYTES: usize = 1 << 18;

/// The memory for one file while the manifest is made.
const FOUND_BYTES: u64 = 96;

/// A process remembers so many rows that it has counted.
const COUNTED_KEPT: usize = 64;

const STAMP_BYTES: usize = 6;

/// From a file's indices in its array to its name.
type NameOfFile = Arc<dyn Fn(&[u64]) -> String + Send + Sync>;

/// How the files of a raster's arrays lie. Each *layer* has some bands, and covers the raster with rows of files.
#[derive(Clone)]
pub(super) struct FileGrid {
    /// Each array's folder, and what names its files.
    arrays: Vec<(Place, NameOfFile)>,
    axes: Axes,
    /// The files along each axis of an array.
    shape: Vec<u64>,
    /// The rows and columns of pixels in one.
    pixels: [u64; 2],
    extent: Rect,
    /// Whether they lie on this machine uncompressed, so that they could be edited through a memory map.
    may_be_mapped: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct File {
    row: u64,
    column: u64,
    layer: u64,
}

/// What the manifest says of a file.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Pin {
    /// It lies beyond the job's window, where only samples are taken.
    None,
    Absent,
    Present(Stamp),
}

/// What it says of all the arrays.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Head {
    /// For each array, that of all its files' names and stamps.
    pub digests: Vec<Stamp>,
    pub longest_bytes: u64,
    /// The documents that are read to open it, so that they can be fetched together.
    pub documents: Vec<String>,
}

/// What only the process that makes the manifest learns.
pub(super) struct Census {
    /// For a window, an estimate.
    pub stored_bytes: u64,
    pub absent: u64,
    /// The rows and the columns of the files that were looked for.
    pub span: [Range<u64>; 2],
    pub coverage: Coverage,
    pub change_times: ChangeTimes,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Part {
    /// The [numbers](FileGrid::number) of the files that are there, rising, in four bytes each.
    files: Bytes,
    /// Theirs, in six bytes each.
    stamps: Bytes,
    /// The number of each, and how many files its row has.
    sentinels: Vec<(u32, u64)>,
}

impl Part {
    fn is_sound(part: &mut Part) -> bool {
        part.files.len() / size_of::<u32>() == part.stamps.len() / STAMP_BYTES
    }
}

pub(super) struct Pinned {
    grid: FileGrid,
    /// The rows and columns of files that are pinned.
    span: [Range<u64>; 2],
    parts: Parts<Part>,
    pub longest_bytes: u64,
    /// By layer and row.
    counted: Recent<[u64; 2], Arc<Mutex<bool>>>,
    /// The listed stamp of each file whose bytes have been found to be the pinned ones.
    verified: Mutex<BTreeMap<File, Stamp>>,
}

#[derive(Default)]
struct Found {
    files: Vec<(File, Stamp)>,
    /// For each array, a hash of each file's name, and its stamp.
    named: BTreeMap<usize, Vec<(u64, Stamp)>>,
    stored_bytes: u64,
    longest_bytes: u64,
    reservation: Reservation,
}

impl FileGrid {
    /// The arrays are all of one shape, with files of so many rows and columns.
    pub fn new<S: Send + Sync + 'static>(
        arrays: Vec<(Place, Arc<Array<S>>)>,
        axes: Axes,
        pixels: [u64; 2],
        extent: Rect,
    ) -> FileGrid {
        let shape = arrays[0].1.chunk_grid_shape().to_vec();
        let names = |array: Arc<Array<S>>| -> NameOfFile {
            Arc::new(move |indices| array.chunk_key(indices).as_str().to_owned())
        };
        let is_raw = |array: &Array<S>| array.codecs().bytes_to_bytes_codecs().is_empty();
        let may_be_mapped = arrays.iter().any(|(folder, array)| matches!(folder, Place::Path(_)) && is_raw(array));
        let arrays = arrays.into_iter().map(|(folder, array)| (folder, names(array))).collect();
        FileGrid { shape, arrays, axes, pixels, extent, may_be_mapped }
    }

    fn layers_in_an_array(&self) -> u64 {
        self.axes.band.map_or(1, |band| self.shape[band])
    }

    fn layers(&self) -> u64 {
        self.arrays.len() as u64 * self.layers_in_an_array()
    }

    fn is_in_a_bucket(&self) -> bool {
        matches!(self.arrays[0].0, Place::Url(_)) && !self.arrays[0].0.is_on_the_web()
    }

    /// The rows and columns of the files that touch a rectangle.
    fn span(&self, rect: Rect) -> [Range<u64>; 2] {
        let [height, width] = self.pixels;
        [rect.top / height..rect.bottom().div_ceil(height), rect.left / width..rect.right().div_ceil(width)]
    }

    fn count(&self, [rows, columns]: &[Range<u64>; 2]) -> u64 {
        (rows.end - rows.start).saturating_mul(columns.end - columns.start).saturating_mul(self.layers())
    }

    fn files_in(&self, [rows, columns]: [Range<u64>; 2]) -> impl Iterator<Item = File> + use<> {
        let layers = self.layers();
        let in_row = move |row| {
            columns.clone().flat_map(move |column| (0..layers).map(move |layer| File { row, column, layer }))
        };
        rows.flat_map(in_row)
    }

    fn rect(&self, File { row, column, .. }: File) -> Rect {
        let [height, width] = self.pixels;
        Rect { top: row * height, left: column * width, height: height as usize, width: width as usize }
    }

    fn part_side(&self) -> u64 {
        let mut side = PART_SIDES.start;
        let parts = |side| self.shape[self.axes.y].div_ceil(side) * self.shape[self.axes.x].div_ceil(side);
        while parts(side) > PARTS_WANTED && side < PART_SIDES.end {
            side *= 2;
        }
        while side * side * self.layers() > PART_FILES_MAX {
            side /= 2;
        }
        side
    }

    /// A file's number within its part, of this side.
    fn number(&self, File { row, column, layer }: File, side: u64) -> u32 {
        ((row % side * side + column % side) * self.layers() + layer) as u32
    }

    fn array_of(&self, file: File) -> usize {
        (file.layer / self.layers_in_an_array()) as usize
    }

    /// Its name within its array.
    fn key(&self, file: File) -> String {
        let mut indices = vec![0; self.shape.len()];
        (indices[self.axes.y], indices[self.axes.x]) = (file.row, file.column);
        self.axes.band.into_iter().for_each(|band| indices[band] = file.layer % self.layers_in_an_array());
        (self.arrays[self.array_of(file)].1)(&indices)
    }

    fn place(&self, file: File) -> Place {
        self.arrays[self.array_of(file)].0.join(&self.key(file))
    }

    /// The file that has this name in one of the arrays, if the array reads one.
    pub fn file(&self, array: usize, key: &str) -> Option<File> {
        let indices = key.split(['.', '/']).filter(|&word| word != "c").map(|word| word.parse().ok());
        let indices: Vec<u64> = indices.collect::<Option<_>>()?;
        if indices.len() != self.shape.len() || indices.iter().zip(&self.shape).any(|(index, side)| index >= side) {
            return None;
        }
        let layer = array as u64 * self.layers_in_an_array() + self.axes.band.map_or(0, |band| indices[band]);
        Some(File { row: indices[self.axes.y], column: indices[self.axes.x], layer }).filter(|&it| self.key(it) == key)
    }

    /// How the names begin of all files that share this one's row, or its column where that comes first in a name.
    fn line_of(&self, file: File) -> String {
        let mut key = self.key(file);
        let words = self.axes.y.min(self.axes.x) + usize::from(key.starts_with('c'));
        key.truncate(key.match_indices(['.', '/']).nth(words).map_or(0, |(end, _)| end + 1));
        key
    }

    /// The same as numbers.
    fn line_number(&self, file: File) -> [u64; 2] {
        let Axes { y, x, band } = self.axes;
        let first_layer = self.array_of(file) as u64 * self.layers_in_an_array();
        [
            if band.is_some_and(|band| band < y.min(x)) { file.layer } else { first_layer },
            if y < x { file.row } else { file.column },
        ]
    }

    /// The first file of each line of a span, and the span of that line.
    fn lines(&self, [rows, columns]: [Range<u64>; 2]) -> impl Iterator<Item = (File, [Range<u64>; 2])> {
        let is_by_rows = self.axes.y < self.axes.x;
        let firsts = match is_by_rows {
            true => self.files_in([rows.clone(), columns.start..columns.start + 1]),
            false => self.files_in([rows.start..rows.start + 1, columns.clone()]),
        };
        firsts.filter(|&file| self.line_number(file)[0] == file.layer).map(move |file @ File { row, column, .. }| {
            (file, if is_by_rows { [row..row + 1, columns.clone()] } else { [rows.clone(), column..column + 1] })
        })
    }

    /// Finds out which files there are, within reach of a window if there is one.
    pub fn pin(&self, window: Option<Rect>, documents: Vec<String>) -> Result<(Manifest, Census), InputError> {
        let whole = self.span(self.extent);
        let region = manifest::region_for(window, self.extent).filter(|_| self.count(&whole) > PAGE);
        let span = region.map_or(whole.clone(), |region| self.span(region));
        let change_times = Mutex::new(Collector::new(self.extent));
        let Found { mut files, mut named, stored_bytes, longest_bytes, reservation: _reservation } =
            self.find(&span, region.is_some(), &change_times)?;
        files.sort_unstable_by_key(|&(file, _)| file);
        let digest = |array| {
            let mut named = named.remove(&array).unwrap_or_default();
            named.sort_unstable_by_key(|&(hash, _)| hash);
            Stamp::of(&named)
        };
        let head = Head { digests: (0..self.arrays.len()).map(digest).collect(), longest_bytes, documents };

        let side = self.part_side();
        let square = self.pixels.map(|pixels| pixels.saturating_mul(side).min(u32::MAX.into()));
        let corner = |file: File| [file.row / side * square[0], file.column / side * square[1]];
        let mut columns = BTreeMap::<_, (Vec<u8>, Vec<u8>, Vec<_>)>::new();
        for &(file, stamp) in &files {
            let (numbers, stamps, _) = columns.entry(corner(file)).or_default();
            numbers.extend(self.number(file, side).to_be_bytes());
            stamps.extend(&u64::from(stamp).to_le_bytes()[..STAMP_BYTES]);
        }
        let solved = window.and_then(|it| it.intersection(self.extent)).map_or(span.clone(), |it| self.span(it));
        for (file, count) in self.sentinels(&files, &span, &solved)? {
            columns.entry(corner(file)).or_default().2.push((self.number(file, side), count));
        }
        let part = |(at, (files, stamps, sentinels)): (_, (Vec<u8>, Vec<u8>, _))| {
            (at, Part { files: files.into(), stamps: stamps.into(), sentinels })
        };
        let parts = columns.into_iter().map(part).collect();
        let census = Census {
            stored_bytes: (stored_bytes as f64 * (self.count(&whole) as f64 / self.count(&span) as f64)) as u64,
            absent: self.count(&span).saturating_sub(files.len() as u64),
            coverage: Coverage::of(self.extent, files.iter().map(|&(file, _)| self.rect(file))),
            change_times: change_times.into_inner().unwrap().finish(),
            span,
        };
        Ok((Manifest::new(&head, square.map(|side| side as usize), parts, (window, region)), census))
    }

    fn find(
        &self,
        span: &[Range<u64>; 2],
        is_partial: bool,
        change_times: &Mutex<Collector>,
    ) -> Result<Found, InputError> {
        let (found, place) = (Mutex::new(Found::default()), &self.arrays[0].0);
        let note = |array: usize, mut listed: Vec<ListedFile>| {
            if self.may_be_mapped {
                let stamps =
                    side_by_side(&listed, SETTLED_AT_ONCE, |it| self.settled_stamp(array, &it.name, it.stamp))?;
                listed.iter_mut().zip(stamps).for_each(|(file, stamp)| file.stamp = stamp);
            }
            let (mut files, mut named, mut stored_bytes, mut longest_bytes) = (Vec::new(), Vec::new(), 0u64, 0);
            for ListedFile { name, size, stamp, change_time } in listed {
                let file =
                    self.file(array, &name).filter(|it| span[0].contains(&it.row) && span[1].contains(&it.column));
                if let Some((file, time)) = file.zip(change_time) {
                    change_times.lock().unwrap().add(self.rect(file), Stamp::of(&(array, &name, time)).into());
                }
                if file.is_some() || !is_partial {
                    stored_bytes = stored_bytes.saturating_add(size);
                }
                if file.is_some() || (!is_partial && name.chars().all(|it| it.is_ascii_digit() || "c./".contains(it))) {
                    files.extend(file.map(|file| (file, stamp)));
                    named.push((hash(name.as_bytes()), stamp));
                    longest_bytes = longest_bytes.max(size);
                }
            }
            let mut found = found.lock().unwrap();
            found.reservation.grow(named.len() as u64 * FOUND_BYTES, place)?;
            found.files.append(&mut files);
            found.named.entry(array).or_default().append(&mut named);
            found.stored_bytes = found.stored_bytes.saturating_add(stored_bytes);
            found.longest_bytes = found.longest_bytes.max(longest_bytes);
            Ok(())
        };
        let count = self.count(span);
        if place.is_on_the_web() || (is_partial && (count <= LOOKS_MAX || !self.is_in_a_bucket())) {
            let _reservation = memory::reserve(count.saturating_mul(2 * FOUND_BYTES), place)?;
            for (array, (folder, _)) in self.arrays.iter().enumerate() {
                let files = self.files_in(span.clone()).filter(|&file| self.array_of(file) == array);
                note(array, folder.look_at(files.map(|file| self.key(file)).collect())?)?;
            }
        } else {
            let lines = self.lines(span.clone()).map(|(first, _)| (self.array_of(first), self.line_of(first)));
            let mut lines: Vec<_> = lines.take(if is_partial { ROWS_LISTED_MAX + 1 } else { 0 }).collect();
            if !(1..=ROWS_LISTED_MAX).contains(&lines.len()) {
                lines = (0..self.arrays.len()).map(|array| (array, String::new())).collect();
            }
            let list =
                |(array, start): &(usize, String)| self.arrays[*array].0.list(start, &|files| note(*array, files));
            side_by_side(&lines, ROWS_AT_ONCE, list)?;
        }
        Ok(found.into_inner().unwrap())
    }

    /// The stamp of a file that may be edited through a memory map. Where that moves no time, it covers the bytes too.
    fn settled_stamp(&self, array: usize, key: &str, listed: Stamp) -> Result<Stamp, InputError> {
        let Some(file) = self.file(array, key) else { return Ok(listed) };
        let Some(object) = self.place(file).open()? else { return Ok(listed) };
        if Object::near(&object).map(|it| it.settle()).transpose()? != Some(Witness::Content) {
            return Ok(listed);
        }
        let mut hasher = blake3::Hasher::new();
        for start in (0..object.size()).step_by(HASHED_BYTES) {
            hasher.update(&object.read(start..object.size().min(start + HASHED_BYTES as u64))?);
        }
        Ok(Stamp::of(&(listed, hasher.finalize().as_bytes())))
    }

    /// Each with the number of files in its line. The rim of a window is seldom read, so there all absent files are.
    fn sentinels(
        &self,
        files: &[(File, Stamp)],
        span: &[Range<u64>; 2],
        solved: &[Range<u64>; 2],
    ) -> Result<Vec<(File, u64)>, InputError> {
        if !self.is_in_a_bucket() || files.len() as u64 == self.count(span) {
            return Ok(Vec::new());
        }
        let mut counts = BTreeMap::<_, u64>::new();
        files.iter().for_each(|&(file, _)| *counts.entry(self.line_number(file)).or_default() += 1);
        let lines = span[usize::from(self.axes.x < self.axes.y)].end.saturating_mul(self.layers());
        let (mut sentinels, _reservation) = (BTreeSet::new(), memory::reserve(lines * FOUND_BYTES, &self.arrays[0].0)?);
        for (first, line) in self.lines(span.clone()) {
            let number = self.line_number(first);
            let is_absent = |file: &File| {
                self.line_number(*file) == number && files.binary_search_by_key(file, |&(file, _)| file).is_err()
            };
            // From a place that differs from line to line, so that no one node has them all.
            let inner =
                [0, 1].map(|axis| line[axis].start.max(solved[axis].start)..line[axis].end.min(solved[axis].end));
            let from_anywhere = inner.clone().map(|it| {
                it.start + hash(bytemuck::bytes_of(&number)) % it.end.saturating_sub(it.start).max(1)..it.end
            });
            let chosen = self.files_in(from_anywhere).chain(self.files_in(inner)).find(is_absent);
            let chosen = chosen.map_or_else(|| self.files_in(line).filter(is_absent).collect(), |file| vec![file]);
            sentinels.extend(chosen.into_iter().map(|file| (file, counts.get(&number).copied().unwrap_or(0))));
        }
        Ok(sentinels.into_iter().collect())
    }
}

fn hash(name: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(name).as_bytes().first_chunk().expect("a hash is longer"))
}

impl Pinned {
    /// `store` is the name by which the raster was described.
    pub fn new(grid: FileGrid, manifest: &Manifest, head: &Head, store: &Place) -> Result<Pinned, InputError> {
        let span = grid.span(manifest::region_for(manifest.window, grid.extent).unwrap_or(grid.extent));
        let parts = Parts::new(manifest, store, crate::read::manifest_now)?;
        Ok(Pinned {
            grid,
            span,
            parts,
            longest_bytes: head.longest_bytes,
            counted: Mutex::default(),
            verified: Mutex::default(),
        })
    }

    /// What the manifest says of a file of one of the arrays.
    pub fn of_key(&self, array: usize, key: &str) -> Result<Pin, InputError> {
        self.grid.file(array, key).map_or(Ok(Pin::None), |file| self.of(file))
    }

    /// Whether a file that is listed with this stamp was pinned by its bytes, and still has them. A shard is read in
    /// many parts, so each file is compared only once.
    pub fn has_same_bytes(&self, array: usize, key: &str, listed: Stamp) -> Result<bool, InputError> {
        let Some(file) = self.grid.file(array, key).filter(|_| self.grid.may_be_mapped) else { return Ok(false) };
        if self.verified.lock().unwrap().get(&file) == Some(&listed) {
            return Ok(true);
        }
        let is_same = self.of(file)? == Pin::Present(self.grid.settled_stamp(array, key, listed)?);
        self.verified.lock().unwrap().extend(is_same.then_some((file, listed)));
        Ok(is_same)
    }

    /// The pixels and the stamp of each file that is there, and if so asked, 0 for each that is absent.
    pub fn stamps(&self, with_absent: bool) -> Result<Vec<(Rect, u64)>, InputError> {
        let (grid, side, mut all) = (&self.grid, self.grid.part_side(), Vec::new());
        for square in self.parts.squares(grid.extent).filter_map(|square| square.intersection(grid.extent)) {
            let part = self.parts.get(square.top, square.left, Part::is_sound)?.unwrap_or_default();
            let mut present = part.files.as_chunks().0.iter().zip(part.stamps.as_chunks::<STAMP_BYTES>().0).peekable();
            for file in grid.files_in(grid.span(square)).take_while(|_| with_absent || !part.files.is_empty()) {
                let found = present.next_if(|(number, _)| **number == grid.number(file, side).to_be_bytes());
                let of_bytes = |stamp: &[u8]| stamp.iter().fold(0, |all, &byte| all << 8 | u64::from(byte));
                // Two layers that have swapped their files must not look the same.
                let stamp = found.map(|(_, stamp)| of_bytes(stamp).wrapping_mul(2 * file.layer + 1));
                // Blocks with one stamp must have the same bytes, which files of one size and time need not.
                let place = if with_absent { (file.row << 32) ^ file.column } else { 0 };
                let stamp = stamp.map(|it| it ^ place.wrapping_mul(0x9e37_79b9_7f4a_7c15));
                all.extend(grid.rect(file).intersection(grid.extent).zip(stamp.or(with_absent.then_some(0))));
            }
        }
        Ok(all)
    }

    /// Whether a file that the manifest calls absent need not be asked for.
    pub fn vouches_for_absence(&self) -> bool {
        self.grid.is_in_a_bucket()
    }

    /// Whether all files of these pixels are absent, if that can be told without a request for each.
    pub fn lacks(&self, rect: Rect) -> Result<bool, InputError> {
        for file in self.grid.files_in(self.grid.span(rect)) {
            let is_there = || self.grid.place(file).open().map(|it| it.is_some());
            if self.grid.arrays[0].0.is_on_the_web() || self.of(file)? != Pin::Absent {
                return Ok(false);
            } else if !self.vouches_for_absence() && is_there()? {
                return Err(self.grid.place(file).changed());
            }
        }
        Ok(true)
    }

    fn of(&self, file: File) -> Result<Pin, InputError> {
        if !self.is_pinned(file) {
            return Ok(Pin::None);
        }
        let Rect { top, left, .. } = self.grid.rect(file);
        let Some(part) = self.parts.get(top, left, Part::is_sound)? else { return Ok(Pin::Absent) };
        let number = self.grid.number(file, self.grid.part_side());
        if let Ok(place) = part.files.as_chunks().0.binary_search(&number.to_be_bytes()) {
            let mut stamp = [0; size_of::<u64>()];
            stamp[..STAMP_BYTES].copy_from_slice(&part.stamps[place * STAMP_BYTES..][..STAMP_BYTES]);
            return Ok(Pin::Present(u64::from_le_bytes(stamp).into()));
        }
        if let Ok(place) = part.sentinels.binary_search_by_key(&number, |&(number, _)| number) {
            self.count_line(file, part.sentinels[place].1)?;
        }
        Ok(Pin::Absent)
    }

    fn is_pinned(&self, file: File) -> bool {
        self.span[0].contains(&file.row) && self.span[1].contains(&file.column)
    }

    fn count_line(&self, sentinel: File, expected: u64) -> Result<(), InputError> {
        let slot = manifest::recent(&self.counted, self.grid.line_number(sentinel), COUNTED_KEPT);
        let mut is_counted = slot.lock().unwrap();
        if !*is_counted {
            let (array, count) = (self.grid.array_of(sentinel), Mutex::new(0));
            let folder = &self.grid.arrays[array].0;
            folder.list(&self.grid.line_of(sentinel), &|files| {
                let pinned =
                    files.iter().filter_map(|it| self.grid.file(array, &it.name)).filter(|&it| self.is_pinned(it));
                *count.lock().unwrap() += pinned.count() as u64;
                Ok(())
            })?;
            // One that has gone is noticed by its own reader.
            if count.into_inner().unwrap() > expected {
                return Err(folder.changed());
            }
            *is_counted = true;
        }
        Ok(())
    }
}
