//! Makes a Zarr's [manifest](crate::manifest), from one listing of its files.
//!
//! It has a stamp for each file, until there are too many. From then on it has [strips](super::strips).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Mutex;

use bytes::Bytes;
use seamline_io::memory::{self, Reservation};
use seamline_model::{InputError, Rect};
use seamline_store::{ListedFile, Stamp};
use serde::{Deserialize, Serialize};

use super::grid::{File, FileGrid, PAGE, Span};
use super::strips::{Strip, StripPlace};
use crate::manifest::{self, Manifest};
use crate::read::change_times::{ChangeTimes, Collector};
use crate::{Coverage, side_by_side};

/// With more files than this, a manifest has strips.
const SINGLY_PINNED_FILES: usize = 1 << 20;

/// The files of a window are asked for one by one if they are no more than this, and else its rows are listed.
const LOOKS_MAX: u64 = 256;
const ROWS_LISTED_MAX: usize = 4096;
const ROWS_AT_ONCE: usize = 64;

/// The memory for one file or one strip while the manifest is made.
const FOUND_BYTES: u64 = 96;
const STRIP_BYTES: u64 = 400;

pub(super) const STAMP_BYTES: usize = 6;

/// What the manifest says of all the arrays.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Head {
    /// For each array, that of all its files' names and stamps.
    pub digests: Vec<Stamp>,
    pub longest_bytes: u64,
    /// The documents that are read to open it, so that they can be fetched together.
    pub documents: Vec<String>,
    /// Whether its parts have strips, and no single files.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_strips: bool,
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
pub(super) struct Part {
    /// The [numbers](FileGrid::number) of the files that are there, rising, in four bytes each.
    pub files: Bytes,
    /// Theirs, in six bytes each.
    pub stamps: Bytes,
    /// The number of each, and how many files its row has.
    pub sentinels: Vec<(u32, u64)>,
    /// Instead of all those, the [records](Strip::encode) of the strips that have files.
    #[serde(skip_serializing_if = "Bytes::is_empty")]
    pub strips: Bytes,
}

impl Part {
    pub fn is_sound(part: &mut Part) -> bool {
        part.files.len() / size_of::<u32>() == part.stamps.len() / STAMP_BYTES
    }
}

/// What a listing has shown so far.
struct Found {
    /// The files, until there are too many.
    files: Vec<(File, Stamp)>,
    /// For each array, a hash of each of those files' names, and its stamp.
    named: BTreeMap<usize, Vec<(u64, Stamp)>>,
    /// All files, once there are too many.
    strips: BTreeMap<StripPlace, Strip>,
    singly_pinned_max: usize,
    change_times: Collector,
    stored_bytes: u64,
    longest_bytes: u64,
    reservation: Reservation,
}

/// What a manifest says of the files, in either of its forms.
struct Pins {
    digests: Vec<Stamp>,
    square: [u64; 2],
    parts: BTreeMap<[u64; 2], Part>,
    files: u64,
    coverage: Coverage,
}

fn singly_pinned_max() -> Result<usize, InputError> {
    // Unset by default. A lower limit makes a manifest and a proof a hundred times smaller, but the nodes then list what
    // they read, and an update reads 512 files for each that has changed. Raise it if the nodes may not list the bucket.
    // See journal/manifests-that-keep-sums.md.
    const NAME: &str = "SEAMLINE_SINGLY_PINNED_FILES";
    match std::env::var(NAME) {
        Ok(text) if !text.is_empty() => text.parse().map_err(|why| InputError::Invalid(format!("{NAME}: {why}"))),
        _ => Ok(SINGLY_PINNED_FILES),
    }
}

impl FileGrid {
    /// Finds out which files there are, within reach of a window if there is one.
    pub fn pin(&self, window: Option<Rect>, documents: Vec<String>) -> Result<(Manifest, Census), InputError> {
        let whole = self.span(self.extent);
        let region = manifest::region_for(window, self.extent).filter(|_| self.count(&whole) > PAGE);
        let span = region.map_or(whole.clone(), |region| self.span(region));
        let found = self.find(&span, region.is_some())?;
        let has_strips = !found.strips.is_empty();
        let Pins { digests, square, parts, files, coverage } = if has_strips {
            self.pin_strips(&found.strips)
        } else {
            let solved = window.and_then(|it| it.intersection(self.extent)).map_or(span.clone(), |it| self.span(it));
            self.pin_singly(found.files, found.named, &span, &solved)?
        };
        let head = Head { digests, longest_bytes: found.longest_bytes, documents, has_strips };
        let census = Census {
            stored_bytes: (found.stored_bytes as f64 * (self.count(&whole) as f64 / self.count(&span) as f64)) as u64,
            absent: self.count(&span).saturating_sub(files),
            coverage,
            change_times: found.change_times.finish(),
            span,
        };
        Ok((Manifest::new(&head, square.map(|side| side as usize), parts, (window, region)), census))
    }

    fn pin_singly(
        &self,
        mut files: Vec<(File, Stamp)>,
        mut named: BTreeMap<usize, Vec<(u64, Stamp)>>,
        span: &Span,
        solved: &Span,
    ) -> Result<Pins, InputError> {
        files.sort_unstable_by_key(|&(file, _)| file);
        let digest = |array| {
            let mut named = named.remove(&array).unwrap_or_default();
            named.sort_unstable_by_key(|&(hash, _)| hash);
            Stamp::of(&named)
        };
        let side = self.part_side();
        let square = self.square(side);
        let corner = |file: File| [file.row / side * square[0], file.column / side * square[1]];
        let mut columns = BTreeMap::<_, (Vec<u8>, Vec<u8>, Vec<_>)>::new();
        for &(file, stamp) in &files {
            let (numbers, stamps, _) = columns.entry(corner(file)).or_default();
            numbers.extend(self.number(file, side).to_be_bytes());
            stamps.extend(&u64::from(stamp).to_le_bytes()[..STAMP_BYTES]);
        }
        for (file, count) in self.sentinels(&files, span, solved)? {
            columns.entry(corner(file)).or_default().2.push((self.number(file, side), count));
        }
        let part = |(at, (files, stamps, sentinels)): (_, (Vec<u8>, Vec<u8>, _))| {
            (at, Part { files: files.into(), stamps: stamps.into(), sentinels, ..Part::default() })
        };
        Ok(Pins {
            digests: (0..self.arrays()).map(digest).collect(),
            square,
            parts: columns.into_iter().map(part).collect(),
            files: files.len() as u64,
            coverage: Coverage::of(self.extent, files.iter().map(|&(file, _)| self.rect(file))),
        })
    }

    fn pin_strips(&self, strips: &BTreeMap<StripPlace, Strip>) -> Pins {
        let side = self.strips_part_side();
        let square = self.square(side);
        let (mut sums, mut records) = (vec![0u64; self.arrays()], BTreeMap::<_, Vec<u8>>::new());
        for (&place, strip) in strips {
            let first = self.file_in(place, 0);
            let sum = &mut sums[self.array_of(first)];
            *sum = sum.wrapping_add(place.hash_with(strip.sum));
            let corner = [first.row / side * square[0], first.column / side * square[1]];
            strip.encode(self.strip_number(place), records.entry(corner).or_default());
        }
        let runs = strips.iter().flat_map(|(&place, strip)| strip.runs().map(move |run| self.rect_of_run(place, run)));
        let part = |(at, strips): (_, Vec<u8>)| (at, Part { strips: strips.into(), ..Part::default() });
        Pins {
            digests: sums.iter().map(Stamp::of).collect(),
            square,
            parts: records.into_iter().map(part).collect(),
            files: strips.values().map(Strip::files).sum(),
            coverage: Coverage::of(self.extent, runs),
        }
    }

    fn find(&self, span: &Span, is_partial: bool) -> Result<Found, InputError> {
        let found = Mutex::new(Found {
            files: Vec::new(),
            named: BTreeMap::new(),
            strips: BTreeMap::new(),
            singly_pinned_max: singly_pinned_max()?,
            change_times: Collector::new(self.extent),
            stored_bytes: 0,
            longest_bytes: 0,
            reservation: Reservation::default(),
        });
        let note = |array, listed| self.note(&found, array, listed, Some(span).filter(|_| is_partial));
        let count = self.count(span);
        if self.folder(0).is_on_the_web() || (is_partial && (count <= LOOKS_MAX || !self.is_in_a_bucket())) {
            let _reservation = memory::reserve(count.saturating_mul(2 * FOUND_BYTES), self.folder(0))?;
            for array in 0..self.arrays() {
                let files = self.files_in(span.clone()).filter(|&file| self.array_of(file) == array);
                note(array, self.folder(array).look_at(files.map(|file| self.key(file)).collect())?)?;
            }
            return Ok(found.into_inner().unwrap());
        }
        let lines = Vec::from_iter(self.lines(span.clone()).take(if is_partial { ROWS_LISTED_MAX + 1 } else { 0 }));
        if (1..=ROWS_LISTED_MAX).contains(&lines.len()) {
            side_by_side(&lines, ROWS_AT_ONCE, |(first, line)| {
                let (array, number) = (self.array_of(*first), self.line_number(*first));
                let names =
                    self.names_around(self.files_in(line.clone()).filter(|&file| self.line_number(file) == number));
                self.folder(array).list_around(&self.line_of(*first), names, &|files| note(array, files))
            })?;
        } else {
            let list = |&array: &usize| self.folder(array).list("", &|files| note(array, files));
            side_by_side(&Vec::from_iter(0..self.arrays()), ROWS_AT_ONCE, list)?;
        }
        Ok(found.into_inner().unwrap())
    }

    /// Adds a page of an array's listing. Only files in the `region` count, if there is one.
    fn note(
        &self,
        found: &Mutex<Found>,
        array: usize,
        mut listed: Vec<ListedFile>,
        region: Option<&Span>,
    ) -> Result<(), InputError> {
        self.settle(array, &mut listed)?;
        let wants_names = found.lock().unwrap().strips.is_empty();
        let is_wanted =
            |file: &File| region.is_none_or(|span| span[0].contains(&file.row) && span[1].contains(&file.column));
        let (mut files, mut named, mut change_times) = (Vec::with_capacity(listed.len()), Vec::new(), Vec::new());
        let (mut stored_bytes, mut longest_bytes) = (0u64, 0);
        for ListedFile { name, size, stamp, change_time } in listed {
            let file = self.file(array, &name).filter(is_wanted);
            if file.is_none() && region.is_some() {
                continue;
            }
            stored_bytes = stored_bytes.saturating_add(size);
            if file.is_some() || name.chars().all(|it| it.is_ascii_digit() || "c./".contains(it)) {
                files.extend(file.map(|file| (file, stamp)));
                named.extend(wants_names.then(|| (hash(name.as_bytes()), stamp)));
                longest_bytes = longest_bytes.max(size);
            }
            change_times
                .extend(file.zip(change_time).map(|(file, time)| (self.rect(file), Stamp::of(&(array, &name, time)))));
        }

        let found = &mut *found.lock().unwrap();
        change_times.into_iter().for_each(|(rect, stamp)| found.change_times.add(rect, stamp.into()));
        found.stored_bytes = found.stored_bytes.saturating_add(stored_bytes);
        found.longest_bytes = found.longest_bytes.max(longest_bytes);
        if found.strips.is_empty() {
            found.reservation.grow(named.len() as u64 * FOUND_BYTES, self.folder(0))?;
            found.named.entry(array).or_default().append(&mut named);
            found.files.append(&mut files);
            if found.files.len() <= found.singly_pinned_max {
                return Ok(());
            }
            (files, found.named, found.reservation) =
                (std::mem::take(&mut found.files), BTreeMap::new(), Reservation::default());
        }
        let strips_before = found.strips.len();
        for run in files.chunk_by(|one, next| self.strip_of(one.0).0 == self.strip_of(next.0).0) {
            let strip = found.strips.entry(self.strip_of(run[0].0).0).or_default();
            run.iter().for_each(|&(file, stamp)| strip.add(self.strip_of(file).1, stamp));
        }
        found.reservation.grow((found.strips.len() - strips_before) as u64 * STRIP_BYTES, self.folder(0))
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
        let (mut sentinels, _reservation) = (BTreeSet::new(), memory::reserve(lines * FOUND_BYTES, self.folder(0))?);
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
