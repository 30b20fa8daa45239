//! Which version of its files each part of a raster has, so that an update can tell where it may have changed.

use std::collections::{BTreeSet, HashMap};

use bytes::Bytes;
use seamline_model::{Image, InputError, Pixels, Rect};
use seamline_store::Stamp;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Opened, Raster};
use crate::{Coverage, rects, side_by_side};

/// So many pixels of a sparse layer are read at most. Beyond that, its blocks keep the stamps of their stored bytes.
pub(crate) const READ_PIXELS_MAX: usize = 1 << 28;
const READERS: usize = 8;

const STAMP_BYTES: usize = 6;

/// Some pixels, and a number that changes with what a file holds of them.
pub(super) type Stamped = (Rect, u64);

/// Where two of these have the same entries, their rasters have the same pixels.
#[derive(Clone, Debug, Default)]
pub struct Stamps(Vec<Entry>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    /// The first row and column, the height and the width.
    numbers: [u32; 4],
    stamp: [u8; STAMP_BYTES],
}

impl Entry {
    fn new(Rect { top, left, height, width }: Rect, stamp: u64) -> Entry {
        let numbers = [top as usize, left as usize, height, width].map(|it| it.try_into().unwrap_or(u32::MAX));
        Entry { numbers, stamp: *stamp.to_le_bytes().first_chunk().expect("it is longer") }
    }

    fn rect(&self) -> Rect {
        let [top, left, height, width] = self.numbers;
        Rect { top: top.into(), left: left.into(), height: height as usize, width: width as usize }
    }
}

pub(super) fn hash(bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(bytes)
}

impl Stamps {
    fn new(mut entries: Vec<Entry>) -> Stamps {
        entries.sort_unstable();
        Stamps(entries)
    }

    pub(super) fn of_parts(parts: impl IntoIterator<Item = Stamped>) -> Stamps {
        Stamps::new(parts.into_iter().map(|(rect, stamp)| Entry::new(rect, stamp)).collect())
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Stamped> {
        let number = |stamp: &[u8]| stamp.iter().rfold(0, |all, &byte| all << 8 | u64::from(byte));
        self.0.iter().map(move |entry| (entry.rect(), number(&entry.stamp)))
    }

    /// Those of an input of which only the whole has a version.
    pub fn of_whole(extent: Rect, version: &impl Serialize) -> Stamps {
        Stamps(vec![Entry::new(extent, Stamp::of(version).into())])
    }

    fn missing_in<'a>(&'a self, other: &'a Stamps) -> impl Iterator<Item = &'a Entry> {
        let mut others = other.0.iter().peekable();
        self.0.iter().filter(move |entry| {
            while others.next_if(|other| other < entry).is_some() {}
            others.peek().is_none_or(|other| other != entry)
        })
    }

    /// Where the two may differ.
    pub fn differences<'a>(&'a self, other: &'a Stamps) -> impl Iterator<Item = Rect> + 'a {
        self.missing_in(other).chain(other.missing_in(self)).map(Entry::rect)
    }
}

impl Raster {
    /// One for each of its files. This reads none of them.
    pub fn stamps(&self) -> Result<Stamps, InputError> {
        if let Some(warp) = &self.version.warp {
            return warp.stamps(Raster::stamps);
        }
        if self.version.manifest.is_none() {
            let whole = (self.header.extent(), Stamp::of(&(self.version.stamp, self.view)).into());
            return Ok(Stamps::of_parts(self.change_times().into_iter().chain([whole])));
        }
        let opened = self.opened()?;
        Ok(self.salted(&opened, opened.source.values.stamps(false)?))
    }

    /// One for the stored bytes of each block, whatever file holds them.
    pub fn block_stamps(&self) -> Result<Stamps, InputError> {
        if let Some(warp) = &self.version.warp {
            return warp.stamps(Raster::block_stamps);
        }
        let opened = self.opened()?;
        Ok(self.salted(&opened, opened.source.values.stamps(true)?))
    }

    /// For where its files' pixels come to lie, whatever those hold. A file that comes or goes may change that anywhere: it
    /// may move the ground from which rows and columns are counted, or lift a layer over another.
    pub fn placement(&self) -> Stamps {
        let everywhere = Rect { top: 0, left: 0, height: usize::MAX, width: usize::MAX };
        let origin = (everywhere, Stamp::of(&self.header.georef.transform).into());
        // A layer that grows then differs only along its rim.
        let side = Coverage::side_for(self.header.extent());
        let in_cells = |(rect, way)| rects::parts(rect, side, side).map(move |cell| (cell, way));
        Stamps::of_parts(self.version.warp.iter().flat_map(|warp| warp.ways()).flat_map(in_cells).chain([origin]))
    }

    /// How many pixels beyond a place resampling may carry a change of its files there. It is the whole side of what the
    /// middle of any patch is spread over, and so twice as far as need be, which leaves room for the patch's distortion.
    pub fn spread(&self) -> u64 {
        let Some(warp) = &self.version.warp else { return 0 };
        let middle = |(Rect { top, left, height, width }, _)| Rect {
            top: top + height as u64 / 2,
            left: left + width as u64 / 2,
            height: 1,
            width: 1,
        };
        let spreads = warp.ways().map(middle).flat_map(|pixel| warp.spread(pixel));
        spreads.map(|rect| rect.height.max(rect.width) as u64).max().unwrap_or(0)
    }

    /// Whether it declares that this value means no data.
    pub(crate) fn is_nodata(&self, value: f32) -> Result<bool, InputError> {
        Ok(self.opened()?.source.values.nodata().has_value(value))
    }

    /// How many pixels `within` a layer of one band have data that `counts`. Of blocks that are stored as the same bytes only
    /// one is read, and if that leaves too many pixels, evenly spaced parts stand for the others.
    pub(crate) fn count(&self, within: Rect, counts: fn(f32) -> bool) -> Result<u64, InputError> {
        const SIDE: usize = 512;
        let (opened, extent) = (self.opened()?, self.header.extent());
        // The files of a mosaic may overlap.
        let blocks = if self.version.manifest.is_none() { opened.source.values.stamps(true)? } else { None };
        let mut alike = HashMap::<_, (Rect, usize)>::new();
        for (block, stamp) in blocks.unwrap_or_else(|| vec![(extent, 0)]) {
            let Some(rect) = block.intersection(within) else { continue };
            let cut = (rect.top - block.top, rect.left - block.left, rect.height, rect.width);
            alike.entry((stamp, cut)).or_insert((rect, 0)).1 += 1;
        }
        let mut parts = Vec::new();
        for (block, repeats) in alike.into_values() {
            for part in rects::parts(block, SIDE, SIDE * SIDE / block.height.clamp(1, SIDE)) {
                parts.extend((!opened.is_void(part)?).then_some((part, repeats)));
            }
        }
        parts.sort_unstable_by_key(|&(part, repeats)| (std::cmp::Reverse(repeats), part.top, part.left));
        let (commonest, rest) = parts.split_at(parts.len().min(READERS * READERS));
        let step = rest.iter().map(|(part, _)| part.area()).sum::<usize>().div_ceil(READ_PIXELS_MAX).max(1);
        let sample = rest.chunks(step).map(|run| (run[0].0, run.iter().map(|(_, repeats)| repeats).sum()));
        let count = |&(part, repeats): &(Rect, usize)| {
            let mut pixels = Pixels::default();
            opened.read(part, &mut pixels)?;
            let inside = pixels.values.iter().zip(pixels.valid).filter(|&(&value, is_valid)| is_valid && counts(value));
            Ok::<_, InputError>((inside.count() * repeats) as u64)
        };
        Ok(side_by_side(&Vec::from_iter(commonest.iter().copied().chain(sample)), READERS, count)?.into_iter().sum())
    }

    /// Lets each stamp change with the metadata too.
    fn salted(&self, opened: &Opened, parts: Option<Vec<Stamped>>) -> Stamps {
        let salt = u64::from(Stamp::of(&(self.view, &opened.source.scales, opened.source.values.nodata())));
        // The blocks of a single file are stamped by their bytes, which leaves no doubt.
        let doubts = if parts.is_some() && self.version.manifest.is_none() { Vec::new() } else { self.change_times() };
        let parts = parts.unwrap_or_else(|| vec![(self.header.extent(), self.version.stamp.into())]);
        Stamps::of_parts(parts.into_iter().map(|(rect, stamp)| (rect, stamp ^ salt)).chain(doubts))
    }

    /// A frame moves the files, so there one stamp stands for them all.
    fn change_times(&self) -> Vec<Stamped> {
        let (times, extent) = (&self.version.change_times, self.header.extent());
        match self.view.frame {
            Some(_) => Vec::from_iter(times.stamp().map(|stamp| (extent, stamp.into()))),
            None => times.stamps(extent),
        }
    }

    /// For a layer of one band, most of whose pixels have no data or are `free`: one for the other pixels of each `cell`,
    /// whatever file holds them. Of blocks that are stored as the same bytes, only one is read if that has no mark.
    pub fn sparse_stamps(&self, cell: usize, is_free: impl Fn(f32) -> bool + Sync) -> Result<Stamps, InputError> {
        let (opened, extent) = (self.opened()?, self.header.extent());
        let marks = |rect: &Rect| {
            let (mut pixels, mut marks, mut limits) = (Pixels::default(), Vec::new(), [u64::MAX, u64::MAX, 0, 0]);
            opened.read(*rect, &mut pixels)?;
            let values = pixels.values.iter().zip(&pixels.valid).enumerate();
            for (i, (value, _)) in values.filter(|&(_, (&value, &is_valid))| is_valid && !is_free(value)) {
                let (y, x) = (rect.top + (i / rect.width) as u64, rect.left + (i % rect.width) as u64);
                limits = [limits[0].min(y), limits[1].min(x), limits[2].max(y + 1), limits[3].max(x + 1)];
                marks.push([i as u32, value.to_bits()]);
            }
            if marks.is_empty() {
                return Ok(None);
            }
            let [top, left, bottom, right] = limits;
            let around = Rect { top, left, height: (bottom - top) as usize, width: (right - left) as usize };
            Ok(Some(Entry::new(around, hash(bytemuck::cast_slice(&marks)))))
        };
        let stored = opened.source.values.stamps(true)?;
        let has_blocks = stored.is_some();
        let mut blocks = stored.unwrap_or_else(|| vec![(extent, self.version.stamp.into())]);
        let mut alike = HashMap::<_, (Rect, usize)>::new();
        for &(rect, stamp) in &blocks {
            alike.entry((stamp, rect.height, rect.width)).or_insert((rect, 0)).1 += 1;
        }
        let mut repeated = Vec::from_iter(alike.into_iter().filter(|(_, (_, count))| *count > 1));
        repeated.sort_by_key(|&(key, (_, count))| (std::cmp::Reverse(count), key));
        repeated.truncate(READERS * READERS);
        let is_blank = |&(key, (rect, _)): &(_, (Rect, _))| {
            let parts = rects::parts(rect, 256, 4096).map(|part| marks(&part));
            Ok::<_, InputError>(parts.collect::<Result<Vec<_>, _>>()?.iter().all(Option::is_none).then_some(key))
        };
        let blank = BTreeSet::from_iter(side_by_side(&repeated, READERS, is_blank)?.into_iter().flatten());
        blocks.retain(|&(rect, stamp)| !blank.contains(&(stamp, rect.height, rect.width)));
        if blocks.iter().map(|(rect, _)| rect.area()).sum::<usize>() > READ_PIXELS_MAX {
            return if self.is_warped() {
                self.block_stamps()
            } else {
                Ok(self.salted(&opened, has_blocks.then_some(blocks)))
            };
        }
        let corners = blocks.iter().flat_map(|&(rect, _)| rects::cells(rect, cell, cell)).map(|it| (it.top, it.left));
        let cells =
            BTreeSet::from_iter(corners).into_iter().map(|(y, x)| rects::cell_around(y, x, (cell, cell), extent));
        Ok(Stamps::new(side_by_side(&Vec::from_iter(cells), READERS, marks)?.into_iter().flatten().collect()))
    }
}

/// Each entry's numbers are told as differences from those before, which compress to next to nothing.
impl Serialize for Stamps {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut last, mut steps) = ([0; 4], Vec::new());
        for Entry { numbers, .. } in &self.0 {
            let step: [i32; 4] = std::array::from_fn(|i| numbers[i].wrapping_sub(last[i]) as i32);
            steps = postcard::to_extend(&step, steps).expect("it is plain data");
            last = *numbers;
        }
        let steps = Bytes::from(zstd::encode_all(&steps[..], 3).expect("there is memory"));
        (steps, Bytes::from_iter(self.0.iter().flat_map(|entry| entry.stamp))).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Stamps {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Stamps, D::Error> {
        let (steps, stamps) = <(Bytes, Bytes)>::deserialize(deserializer)?;
        let steps = zstd::decode_all(&steps[..]).map_err(serde::de::Error::custom)?;
        let (mut rest, mut numbers, mut entries) = (&steps[..], [0u32; 4], Vec::new());
        for &stamp in stamps.as_chunks().0 {
            let step: [i32; 4];
            (step, rest) = postcard::take_from_bytes(rest).map_err(serde::de::Error::custom)?;
            numbers = std::array::from_fn(|i| numbers[i].wrapping_add_signed(step[i]));
            entries.push(Entry { numbers, stamp });
        }
        Ok(Stamps(entries))
    }
}
