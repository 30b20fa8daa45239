//! Holds a Zarr's files to its [manifest](crate::manifest).
//!
//! A file that is read must have the stamp which the manifest gives, and one that was absent must still be so. In a
//! store that is not asked for each. Instead one absent file in each row of files is a *sentinel*, whose reader lists
//! the row and counts its files. In a manifest of [strips](super::strips), each strip has one.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use seamline_io::memory::{self, Reservation};
use seamline_model::{InputError, Rect};
use seamline_store::{ListedFile, Place, Stamp};

use super::census::{Head, Part, STAMP_BYTES};
use super::grid::{File, FileGrid, Span};
use super::json::metadata;
use super::strips::{SENTINELS_IN_A_ROW, STRIP_FILES, Strip, StripPlace};
use crate::manifest::{self, Manifest, Parts, Recent};
use crate::read::Version;
use crate::side_by_side;

/// It remembers the stamps of so many strips, or of so many for each layer if that is more.
const STRIPS_KEPT: usize = 1024;
const STRIPS_KEPT_FOR_A_LAYER: usize = 48;

/// The stamps of a strip's files, by their offsets. The first thread that wants them lists them, while the others wait.
type StripSlot = Arc<Mutex<Option<(Vec<Stamp>, Reservation)>>>;

thread_local! {
    static TRUSTS_SENTINELS: Cell<bool> = const { Cell::new(false) };
}

/// Asks which files are absent without listing any row or strip. That is for finding samples, which no answer's truth rests on.
pub(in crate::read) fn without_sentinels<T>(ask: impl FnOnce() -> T) -> T {
    let (outer, answer) = (TRUSTS_SENTINELS.replace(true), ask());
    TRUSTS_SENTINELS.set(outer);
    answer
}

/// What the manifest says of a file.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Pin {
    /// It lies beyond the job's window, where only samples are taken.
    None,
    Absent,
    Present(Stamp),
}

pub(super) struct Pinned {
    grid: FileGrid,
    /// The rows and columns of files that are pinned.
    span: Span,
    /// Those of the window, or else all.
    solved: Span,
    has_strips: bool,
    listed_strips: Recent<StripPlace, StripSlot>,
    /// The strips that have been listed for their sentinels.
    checked_strips: Mutex<BTreeSet<StripPlace>>,
    parts: Parts<Part>,
    pub longest_bytes: u64,
    /// By layer and row.
    counted: Mutex<BTreeMap<[u64; 2], Arc<Mutex<bool>>>>,
    /// The listed stamp of each file whose bytes have been found to be the pinned ones.
    verified: Mutex<BTreeMap<File, Stamp>>,
}

impl Pinned {
    /// `store` is the name by which the raster was described.
    pub fn new(grid: FileGrid, manifest: &Manifest, head: &Head, store: &Place) -> Result<Pinned, InputError> {
        let span = grid.span(manifest::region_for(manifest.window, grid.extent).unwrap_or(grid.extent));
        let parts = Parts::new(manifest, store, crate::read::manifest_now)?;
        let solved =
            grid.span(manifest.window.and_then(|window| window.intersection(grid.extent)).unwrap_or(grid.extent));
        Ok(Pinned {
            solved,
            has_strips: head.has_strips,
            listed_strips: Mutex::default(),
            checked_strips: Mutex::default(),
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

    /// The pixels and the stamp of each file or strip that is there, and if so asked, 0 for each that is absent.
    pub fn stamps(&self, with_absent: bool) -> Result<Vec<(Rect, u64)>, InputError> {
        if self.has_strips {
            return self.stamps_of_strips(with_absent);
        }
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

    /// All layers of a strip share a stamp.
    fn stamps_of_strips(&self, with_absent: bool) -> Result<Vec<(Rect, u64)>, InputError> {
        let (grid, mut all) = (&self.grid, Vec::new());
        for square in self.parts.squares(grid.extent).filter_map(|square| square.intersection(grid.extent)) {
            let part = self.parts.get(square.top, square.left, Part::is_sound)?.unwrap_or_default();
            let span = grid.span(square);
            let [lines, along] = grid.line_axes().map(|axis| span[axis].clone());
            for line in lines.take_while(|_| with_absent || !part.strips.is_empty()) {
                for start in along.clone().step_by(STRIP_FILES as usize) {
                    let places = (0..grid.layers()).map(|layer| StripPlace { line, start, layer });
                    let strips = places.map(|place| (place, Strip::find(&part.strips, grid.strip_number(place))));
                    let stamps =
                        strips.filter(|(_, strip)| strip.files() > 0).map(|(place, strip)| place.hash_with(strip.sum));
                    let stamp = stamps.reduce(u64::wrapping_add).or(with_absent.then_some(0));
                    let first = StripPlace { line, start, layer: 0 };
                    all.extend(
                        grid.rect_of_run(first, grid.offsets_in(first, &span)).intersection(grid.extent).zip(stamp),
                    );
                }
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
            if self.grid.folder(0).is_on_the_web() || !self.is_absent(file)? {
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
        } else if self.has_strips {
            return Ok(if self.is_absent(file)? { Pin::Absent } else { Pin::Present(self.stamp_in_strip(file)?) });
        }
        let Rect { top, left, .. } = self.grid.rect(file);
        let Some(part) = self.parts.get(top, left, Part::is_sound)? else { return Ok(Pin::Absent) };
        let number = self.grid.number(file, self.grid.part_side());
        if let Ok(place) = part.files.as_chunks().0.binary_search(&number.to_be_bytes()) {
            let mut stamp = [0; size_of::<u64>()];
            stamp[..STAMP_BYTES].copy_from_slice(&part.stamps[place * STAMP_BYTES..][..STAMP_BYTES]);
            return Ok(Pin::Present(u64::from_le_bytes(stamp).into()));
        }
        if let Ok(place) = part.sentinels.binary_search_by_key(&number, |&(number, _)| number)
            && !TRUSTS_SENTINELS.get()
        {
            self.count_line(file, part.sentinels[place].1)?;
        }
        Ok(Pin::Absent)
    }

    /// This lists no strip but a sentinel's. The rim of a window is seldom read, so there all absent files are sentinels.
    fn is_absent(&self, file: File) -> Result<bool, InputError> {
        if !self.has_strips || !self.is_pinned(file) {
            return Ok(self.of(file)? == Pin::Absent);
        }
        let (place, offset) = self.grid.strip_of(file);
        let (strip, solved) = (self.pinned_strip(place)?, self.grid.offsets_in(place, &self.solved));
        if strip.has(offset) {
            return Ok(false);
        }
        if !self.vouches_for_absence() || TRUSTS_SENTINELS.get() {
            return Ok(true);
        }
        if !solved.contains(&offset) {
            self.stamp_in_strip(file)?;
        } else if strip.sentinel(place, solved) == Some(offset) {
            self.check_sentinels_beside(place, offset)?;
        }
        Ok(true)
    }

    /// Lists a strip, and at the same time those whose sentinels lie in a row with its own, since they are asked for next.
    fn check_sentinels_beside(&self, own: StripPlace, offset: u64) -> Result<(), InputError> {
        let is_checked = |place: &StripPlace| self.checked_strips.lock().unwrap().contains(place);
        if is_checked(&own) {
            return Ok(());
        }
        let is_in_the_row = |&place: &StripPlace| {
            let solved = self.grid.offsets_in(place, &self.solved);
            !solved.is_empty() && self.pinned_strip(place).is_ok_and(|it| it.sentinel(place, solved) == Some(offset))
        };
        let first = own.line - own.line % SENTINELS_IN_A_ROW;
        let row = (first..first + SENTINELS_IN_A_ROW).map(|line| StripPlace { line, ..own });
        let row = Vec::from_iter(row.filter(|place| *place == own || (is_in_the_row(place) && !is_checked(place))));
        let check = |&place: &StripPlace| {
            self.stamp_in_strip(self.grid.file_in(place, offset))?;
            self.checked_strips.lock().unwrap().insert(place);
            Ok(())
        };
        side_by_side(&row, row.len(), check).map(drop)
    }

    fn pinned_strip(&self, place: StripPlace) -> Result<Strip, InputError> {
        let Rect { top, left, .. } = self.grid.rect(self.grid.file_in(place, 0));
        let part = self.parts.get(top, left, Part::is_sound)?;
        Ok(part.map_or(Strip::default(), |part| Strip::find(&part.strips, self.grid.strip_number(place))))
    }

    /// Fails unless the file's whole strip is as it was pinned. An absent file has the stamp 0.
    fn stamp_in_strip(&self, file: File) -> Result<Stamp, InputError> {
        let (place, offset) = self.grid.strip_of(file);
        let kept = STRIPS_KEPT.max(STRIPS_KEPT_FOR_A_LAYER * self.grid.layers() as usize);
        let slot = manifest::recent(&self.listed_strips, place, kept);
        let mut slot = slot.lock().unwrap();
        if slot.is_none() {
            let reservation = memory::reserve(STRIP_FILES * size_of::<Stamp>() as u64, self.grid.folder(0))?;
            *slot = Some((self.check_strip(place)?, reservation));
        }
        Ok(slot.as_ref().expect("it has been listed").0[offset as usize])
    }

    /// A strip that differs is looked at again, with its whole line, before it counts as changed. A mount may have been gone
    /// for a moment, and a store need not list a range of names in order.
    fn check_strip(&self, place: StripPlace) -> Result<Vec<Stamp>, InputError> {
        let (pinned, folder) =
            (self.pinned_strip(place)?, self.grid.folder(self.grid.array_of(self.grid.file_in(place, 0))));
        for lists_whole_line in [false, true] {
            let (strip, stamps) = self.list_strip(place, lists_whole_line)?;
            if strip == pinned {
                return Ok(stamps);
            } else if metadata(folder)?.is_none() {
                return Err(Version::out_of_sight(folder));
            }
        }
        Err(folder.changed())
    }

    fn list_strip(&self, place: StripPlace, lists_whole_line: bool) -> Result<(Strip, Vec<Stamp>), InputError> {
        let (grid, first) = (&self.grid, self.grid.file_in(place, 0));
        let (array, files) =
            (grid.array_of(first), grid.offsets_in(place, &self.span).map(|offset| grid.file_in(place, offset)));
        let found = Mutex::new((Strip::default(), vec![Stamp::from(0); STRIP_FILES as usize]));
        let add = |mut listed: Vec<ListedFile>| {
            grid.settle(array, &mut listed)?;
            let (strip, stamps) = &mut *found.lock().unwrap();
            for ListedFile { name, stamp, .. } in listed {
                let own = grid.file(array, &name).filter(|&file| self.is_pinned(file)).map(|file| grid.strip_of(file));
                if let Some((_, offset)) = own.filter(|(other, _)| *other == place) {
                    strip.add(offset, stamp);
                    stamps[offset as usize] = stamp;
                }
            }
            Ok(())
        };
        if grid.is_in_a_bucket() {
            let names = if lists_whole_line { None } else { grid.names_around(files) };
            grid.folder(array).list_around(&grid.line_of(first), names, &add)?;
        } else {
            add(grid.folder(array).look_at(files.map(|file| grid.key(file)).collect())?)?;
        }
        Ok(found.into_inner().unwrap())
    }

    fn is_pinned(&self, file: File) -> bool {
        self.span[0].contains(&file.row) && self.span[1].contains(&file.column)
    }

    fn count_line(&self, sentinel: File, expected: u64) -> Result<(), InputError> {
        let slot = self.counted.lock().unwrap().entry(self.grid.line_number(sentinel)).or_default().clone();
        let mut is_counted = slot.lock().unwrap();
        if !*is_counted {
            let (array, count) = (self.grid.array_of(sentinel), Mutex::new(0));
            let folder = self.grid.folder(array);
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
