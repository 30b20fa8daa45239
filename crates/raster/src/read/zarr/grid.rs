//! How the files of a Zarr's arrays lie, what they are called, and how some of them are looked up.

use std::ops::Range;
use std::sync::Arc;

use seamline_io::Witness;
use seamline_model::{InputError, Rect};
use seamline_store::{ListedFile, Object, Place, Stamp};
use zarrs::array::Array;

use super::strips::{STRIP_FILES, StripPlace};
use crate::read::conventions::Axes;
use crate::side_by_side;

/// A part has so many files along a side, unless that makes too many parts, or too many files in one.
const PART_SIDES: Range<u64> = 128..1024;
const PARTS_WANTED: u64 = 256;
const PART_FILES_MAX: u64 = 1 << 19;

/// A part of strips has at most so many files along a side, and at most so many strips unless it is one strip wide.
const STRIPS_PART_SIDE_MAX: u64 = 4 * STRIP_FILES;
const PART_STRIPS_MAX: u64 = 1 << 14;

/// So many files are listed in one request.
pub(super) const PAGE: u64 = 1000;

const SETTLED_AT_ONCE: usize = 16;
/// So much of a file is read at a time for its digest.
const HASHED_BYTES: usize = 1 << 18;

/// Some rows and some columns of files.
pub(super) type Span = [Range<u64>; 2];

/// From a file's indices in its array to its name.
type NameOfFile = Arc<dyn Fn(&[u64]) -> String + Send + Sync>;

/// How the files of a raster's arrays lie. Each *layer* has some bands, and covers the raster with rows of files.
#[derive(Clone)]
pub(super) struct FileGrid {
    /// Each array's folder, and what names its files.
    arrays: Vec<(Place, NameOfFile)>,
    /// The name of the first file of each, in which a 0 stands for each index.
    first_keys: Vec<String>,
    pub axes: Axes,
    /// The files along each axis of an array.
    shape: Vec<u64>,
    /// The rows and columns of pixels in one.
    pub pixels: [u64; 2],
    pub extent: Rect,
    /// Whether they lie on this machine uncompressed, so that they could be edited through a memory map.
    pub may_be_mapped: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct File {
    pub row: u64,
    pub column: u64,
    pub layer: u64,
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
        let arrays: Vec<_> = arrays.into_iter().map(|(folder, array)| (folder, names(array))).collect();
        let first_keys = arrays.iter().map(|(_, name)| name(&vec![0; shape.len()])).collect();
        FileGrid { first_keys, shape, arrays, axes, pixels, extent, may_be_mapped }
    }

    pub fn layers_in_an_array(&self) -> u64 {
        self.axes.band.map_or(1, |band| self.shape[band])
    }

    pub fn layers(&self) -> u64 {
        self.arrays.len() as u64 * self.layers_in_an_array()
    }

    pub fn is_in_a_bucket(&self) -> bool {
        matches!(self.arrays[0].0, Place::Url(_)) && !self.arrays[0].0.is_on_the_web()
    }

    /// The rows and columns of the files that touch a rectangle.
    pub fn span(&self, rect: Rect) -> [Range<u64>; 2] {
        let [height, width] = self.pixels;
        [rect.top / height..rect.bottom().div_ceil(height), rect.left / width..rect.right().div_ceil(width)]
    }

    pub fn count(&self, [rows, columns]: &[Range<u64>; 2]) -> u64 {
        (rows.end - rows.start).saturating_mul(columns.end - columns.start).saturating_mul(self.layers())
    }

    pub fn files_in(&self, [rows, columns]: [Range<u64>; 2]) -> impl Iterator<Item = File> + use<> {
        let layers = self.layers();
        let in_row = move |row| {
            columns.clone().flat_map(move |column| (0..layers).map(move |layer| File { row, column, layer }))
        };
        rows.flat_map(in_row)
    }

    pub fn rect(&self, File { row, column, .. }: File) -> Rect {
        let [height, width] = self.pixels;
        Rect { top: row * height, left: column * width, height: height as usize, width: width as usize }
    }

    pub fn part_side(&self) -> u64 {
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
    pub fn number(&self, File { row, column, layer }: File, side: u64) -> u32 {
        ((row % side * side + column % side) * self.layers() + layer) as u32
    }

    pub fn array_of(&self, file: File) -> usize {
        (file.layer / self.layers_in_an_array()) as usize
    }

    /// Its name within its array.
    pub fn key(&self, file: File) -> String {
        let mut indices = vec![0; self.shape.len()];
        (indices[self.axes.y], indices[self.axes.x]) = (file.row, file.column);
        self.axes.band.into_iter().for_each(|band| indices[band] = file.layer % self.layers_in_an_array());
        (self.arrays[self.array_of(file)].1)(&indices)
    }

    pub fn place(&self, file: File) -> Place {
        self.arrays[self.array_of(file)].0.join(&self.key(file))
    }

    /// The file that has this name in one of the arrays, if the array reads one.
    pub fn file(&self, array: usize, key: &str) -> Option<File> {
        let mut file = File { row: 0, column: 0, layer: array as u64 * self.layers_in_an_array() };
        let (mut rest, mut between) = (key, self.first_keys[array].splitn(self.shape.len() + 1, '0'));
        for (axis, &side) in self.shape.iter().enumerate() {
            rest = rest.strip_prefix(between.next()?)?;
            let digits;
            (digits, rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
            let is_padded = digits.len() > 1 && digits.starts_with('0');
            let index = digits.parse().ok().filter(|&index| index < side && !is_padded)?;
            match axis {
                _ if axis == self.axes.y => file.row = index,
                _ if axis == self.axes.x => file.column = index,
                _ if Some(axis) == self.axes.band => file.layer += index,
                _ if index > 0 => return None,
                _ => {}
            }
        }
        (between.next() == Some(rest)).then_some(file)
    }

    /// How the names begin of all files that share this one's row, or its column where that comes first in a name.
    pub fn line_of(&self, file: File) -> String {
        let mut key = self.key(file);
        let words = self.axes.y.min(self.axes.x) + usize::from(key.starts_with('c'));
        key.truncate(key.match_indices(['.', '/']).nth(words).map_or(0, |(end, _)| end + 1));
        key
    }

    /// The same as numbers.
    pub fn line_number(&self, file: File) -> [u64; 2] {
        let Axes { y, x, band } = self.axes;
        let first_layer = self.array_of(file) as u64 * self.layers_in_an_array();
        [
            if band.is_some_and(|band| band < y.min(x)) { file.layer } else { first_layer },
            if y < x { file.row } else { file.column },
        ]
    }

    /// The first file of each line of a span, and the span of that line.
    pub fn lines(&self, [rows, columns]: [Range<u64>; 2]) -> impl Iterator<Item = (File, [Range<u64>; 2])> {
        let is_by_rows = self.axes.y < self.axes.x;
        let firsts = match is_by_rows {
            true => self.files_in([rows.clone(), columns.start..columns.start + 1]),
            false => self.files_in([rows.start..rows.start + 1, columns.clone()]),
        };
        firsts.filter(|&file| self.line_number(file)[0] == file.layer).map(move |file @ File { row, column, .. }| {
            (file, if is_by_rows { [row..row + 1, columns.clone()] } else { [rows.clone(), column..column + 1] })
        })
    }

    /// The stamp of a file that may be edited through a memory map. Where that moves no time, it covers the bytes too.
    pub fn settled_stamp(&self, array: usize, key: &str, listed: Stamp) -> Result<Stamp, InputError> {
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

    /// Gives listed files their [settled stamps](FileGrid::settled_stamp).
    pub fn settle(&self, array: usize, listed: &mut [ListedFile]) -> Result<(), InputError> {
        if self.may_be_mapped {
            let settled = |file: &ListedFile| self.settled_stamp(array, &file.name, file.stamp);
            let stamps = side_by_side(listed, SETTLED_AT_ONCE, settled)?;
            listed.iter_mut().zip(stamps).for_each(|(file, stamp)| file.stamp = stamp);
        }
        Ok(())
    }

    pub fn arrays(&self) -> usize {
        self.arrays.len()
    }

    pub fn folder(&self, array: usize) -> &Place {
        &self.arrays[array].0
    }

    /// The axis of a span that numbers the lines, and the one that runs along them.
    pub fn line_axes(&self) -> [usize; 2] {
        if self.axes.y < self.axes.x { [0, 1] } else { [1, 0] }
    }

    /// The least and the greatest name of a part of a line, if the whole line would take more than a page.
    pub fn names_around(&self, files: impl Iterator<Item = File>) -> Option<[String; 2]> {
        let length = self.shape[self.axes.y.max(self.axes.x)];
        let mut names = files.take_while(|_| length > PAGE).map(|file| self.key(file));
        let first = names.next()?;
        Some(names.fold([first.clone(), first], |[least, most], name| [least.min(name.clone()), most.max(name)]))
    }

    /// The rows and columns of pixels in a part of this side.
    pub fn square(&self, side: u64) -> [u64; 2] {
        self.pixels.map(|pixels| pixels.saturating_mul(side).min(u32::MAX.into()))
    }

    pub fn strips_part_side(&self) -> u64 {
        let mut side = STRIPS_PART_SIDE_MAX;
        while side > STRIP_FILES && side * (side / STRIP_FILES) * self.layers() > PART_STRIPS_MAX {
            side /= 2;
        }
        side
    }

    /// A file's strip, and its offset there.
    pub fn strip_of(&self, file: File) -> (StripPlace, u64) {
        let [line, along] = self.line_axes().map(|axis| [file.row, file.column][axis]);
        (StripPlace { line, start: along - along % STRIP_FILES, layer: file.layer }, along % STRIP_FILES)
    }

    pub fn file_in(&self, strip: StripPlace, offset: u64) -> File {
        let [row, column] = self.line_axes().map(|axis| [strip.line, strip.start + offset][axis]);
        File { row, column, layer: strip.layer }
    }

    /// A strip's number within its part.
    pub fn strip_number(&self, StripPlace { line, start, layer }: StripPlace) -> u32 {
        let side = self.strips_part_side();
        ((line % side * (side / STRIP_FILES) + start % side / STRIP_FILES) * self.layers() + layer) as u32
    }

    /// The offsets of those files of a strip that lie in a span.
    pub fn offsets_in(&self, strip: StripPlace, span: &Span) -> Range<u64> {
        let [lines, along] = self.line_axes().map(|axis| &span[axis]);
        let offset = |place: u64| place.clamp(strip.start, strip.span().end) - strip.start;
        if lines.contains(&strip.line) { offset(along.start)..offset(along.end) } else { 0..0 }
    }

    /// The pixels of some files of a strip. There must be at least one.
    pub fn rect_of_run(&self, strip: StripPlace, offsets: Range<u64>) -> Rect {
        let [first, last] = [offsets.start, offsets.end - 1].map(|offset| self.rect(self.file_in(strip, offset)));
        Rect { height: (last.bottom() - first.top) as usize, width: (last.right() - first.left) as usize, ..first }
    }
}
