//! Reads a raster a square at a time, all over it, until that has settled every question or enough has been read.

use seamline_io::{access, memory};
use seamline_model::{Image, InputError, Pixels, Rect, Sampler};

use super::Mistake;
use crate::read::{Opened, Raster, STRIPE_BYTES, TILE_SIDE};
use crate::rects;

const SQUARES_MAX: u64 = 256;
/// With many bands there are fewer squares, so that they hold about so many values, but never fewer than that.
const VALUES_WANTED: u64 = 1 << 27;
const SQUARES_MIN: u64 = 16;

/// If hardly any square has data, that is searched for with so many windows of this side.
const SEARCHED: usize = 16;
const SEARCHED_SIDE: usize = 32;

/// A band of more pixels is judged by its sample alone, so that a refusal is quick.
const READ_WHOLE_MAX: usize = 1 << 29;

/// The most squares that are fetched ahead.
const AHEAD_MAX: usize = 16;

/// The rows of squares that are sampled in a large raster of strips, each of which must be decoded across its whole width.
const ROWS_OF_STRIPS: u64 = 3;

pub(super) enum Verdict {
    /// No more need be seen.
    Sound,
    /// Nothing so far says either.
    Open,
    /// That may yet change with more pixels.
    Mistaken(Mistake),
}

impl Verdict {
    /// Whether it is that of bytes which some higher ones would show to be sound.
    pub fn lacks_scale(&self) -> bool {
        matches!(self, Verdict::Mistaken(Mistake::NoScale | Mistake::ZerosAndOnes))
    }
}

/// Counts what speaks for one mistake.
pub(super) trait Tally {
    /// Takes the values of a pixel that has data.
    fn add(&mut self, pixel: &[f32]);

    /// Takes what a pixel without data holds.
    fn add_hole(&mut self, _pixel: &[f32]) {}

    /// The next pixel is no neighbour of the last.
    fn end_row(&mut self) {}

    /// Takes the scale and the offset of the last band.
    fn note_scale(&mut self, _scale: [f32; 2]) {}

    fn verdict(&self) -> Verdict;
}

impl Raster {
    /// Sets aside the memory to read so many of its pixels before any job is admitted.
    pub(super) fn reserve_for_sample(&self, pixels: usize) -> Result<memory::Reservation, InputError> {
        let bytes = self.reading_bytes.saturating_add(self.header.pixels_bytes(pixels));
        // Outside a node, the memory that the job itself will decode in is still free.
        let has_room = access::memory_bytes().is_none() && bytes / 4 <= memory::allowance();
        memory::reserve(if has_room { bytes.min(memory::allowance() / 4) } else { bytes }, &self.place)
    }

    /// Gives its pixels to the tallies, those of a window first. Says whether they got all of them.
    pub(super) fn sample(
        &self,
        image: &Opened,
        window: Option<Rect>,
        tallies: &mut [&mut dyn Tally],
    ) -> Result<bool, InputError> {
        let (extent, bands) = (self.header.extent(), self.header.bands);
        // A row of a mosaic may cross more blocks than the cache holds, and then each read decodes them all again.
        let spare = if self.version.is_mosaic { (self.reading_bytes / 4).min(memory::allowance() / 16) } else { 0 };
        let rows = (STRIPE_BYTES.max(spare as usize) / (TILE_SIDE * bands * size_of::<f32>())).clamp(1, TILE_SIDE);
        let _reservation = self.reserve_for_sample(rows * TILE_SIDE)?;
        tallies.iter_mut().for_each(|tally| tally.note_scale(image.source.scales[bands - 1]));
        let window = window.and_then(|it| it.intersection(extent));
        let in_window = window.map_or(Vec::new(), |it| self.squares_of(it));
        let in_whole = self.squares_of(extent);
        let is_whole = in_whole.iter().map(|square| square.area()).sum::<usize>() == extent.area();
        let (mut squares, area) = ([in_window, in_whole].concat(), window.unwrap_or(extent));
        let Some(with_data) = Raster::tally(image, &squares, rows, tallies)? else { return Ok(false) };
        if is_whole || with_data.iter().filter(|square| square.intersection(area).is_some()).count() >= SEARCHED / 4 {
            return Ok(is_whole);
        }
        let seen = squares.len();
        for found in
            (Sampler { image, area, side: SEARCHED_SIDE, wanted: SEARCHED, is_useful: &has_values }).search()?
        {
            for square in rects::cells(found, TILE_SIDE, TILE_SIDE).filter_map(|cell| cell.intersection(area)) {
                if !squares.contains(&square) {
                    squares.push(square);
                }
            }
        }
        Raster::tally(image, &squares[seen..], rows, tallies).map(|_| false)
    }

    /// Gives all the squares of a single band to a tally until that is satisfied, since a sample misses what is rare.
    pub(super) fn read_on(&self, image: &Opened, tally: &mut dyn Tally) -> Result<(), InputError> {
        let extent = self.header.extent();
        if extent.area() > READ_WHOLE_MAX {
            return Ok(());
        }
        let _reservation = self.reserve_for_sample(TILE_SIDE * TILE_SIDE)?;
        let squares: Vec<_> = rects::parts(extent, TILE_SIDE, TILE_SIDE).collect();
        Raster::tally(image, &squares, TILE_SIDE, &mut [tally]).map(drop)
    }

    /// Gives some squares to the tallies, so many rows at a time. `None` once those have seen enough, and else the squares
    /// that had data.
    fn tally(
        image: &Opened,
        squares: &[Rect],
        rows: usize,
        tallies: &mut [&mut dyn Tally],
    ) -> Result<Option<Vec<Rect>>, InputError> {
        let (extent, bands) = (image.extent(), image.bands());
        let (mut pixels, mut fetched, mut with_data) = (Pixels::default(), 0, Vec::new());
        for (number, &square) in squares.iter().enumerate() {
            // Most samples end with their first square.
            let ahead = (number + 1 + number.min(AHEAD_MAX)).min(squares.len());
            squares[fetched..ahead].iter().for_each(|&later| image.expect(later));
            fetched = ahead;
            for stripe in rects::parts(square, rows, extent.width) {
                image.read(stripe, &mut pixels)?;
                if with_data.last() != Some(&square) && has_values(&pixels) {
                    with_data.push(square);
                }
                for tally in &mut *tallies {
                    for (row, valid) in
                        pixels.values.chunks(stripe.width * bands).zip(pixels.valid.chunks(stripe.width))
                    {
                        for (pixel, &is_valid) in row.chunks_exact(bands).zip(valid) {
                            if is_valid { tally.add(pixel) } else { tally.add_hole(pixel) }
                        }
                        tally.end_row();
                    }
                }
            }
            if tallies.iter().all(|tally| matches!(tally.verdict(), Verdict::Sound)) {
                return Ok(None);
            }
        }
        Ok(Some(with_data))
    }

    /// Some or all of the squares of a rectangle, from the middle one on, in an order that soon reaches all its parts.
    pub(super) fn squares_of(&self, rect: Rect) -> Vec<Rect> {
        const GOLDEN_SECTION: f64 = 0.618_033_988_749_895;
        let side = TILE_SIDE as u64;
        let span = |start: u64, end: u64| end.div_ceil(side) - start / side;
        let (all_rows, columns) = (span(rect.top, rect.bottom()), span(rect.left, rect.right()));
        let most = (VALUES_WANTED / (side * side * self.header.bands as u64)).clamp(SQUARES_MIN, SQUARES_MAX);
        let is_in_strips = self.block_pixels == 0 && self.reading_bytes > 0 && all_rows * columns > most;
        let rows = if is_in_strips { all_rows.min(ROWS_OF_STRIPS.max(most / columns)) } else { all_rows };
        let count = rows * columns;
        let mut strides = (count as f64 * GOLDEN_SECTION) as u64..;
        let stride = strides.find(|&stride| are_coprime(stride, count)).expect("a number and the next are coprime");
        let square = |number: u64| {
            let place = (rows / 2 * columns + columns / 2 + number * stride) % count;
            let (row, column) = ((2 * (place / columns) + 1) * all_rows / (2 * rows), place % columns);
            rects::cell_around(rect.top + row * side, rect.left + column * side, (TILE_SIDE, TILE_SIDE), rect)
        };
        (0..count.min(most)).map(square).collect()
    }
}

/// Whether some pixel with data has a value other than 0, which is the usual fill.
fn has_values(Pixels { values, valid }: &Pixels) -> bool {
    let mut pixels = values.chunks_exact(values.len() / valid.len()).zip(valid);
    pixels.any(|(pixel, &is_valid)| is_valid && pixel.iter().any(|&value| value != 0.0))
}

fn are_coprime(a: u64, b: u64) -> bool {
    if b == 0 { a == 1 } else { are_coprime(b, a % b) }
}
