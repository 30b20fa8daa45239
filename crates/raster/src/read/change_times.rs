//! The change times that a raster's files had when it was described.
//!
//! An edit may keep a file's size and put its modification time back, but it cannot put the change time back. Since `chmod`,
//! a hard link and a copy move that too, it is no part of a file's version. It only tells an update which tiles to read
//! again, and their values decide. A file whose two times are equal needs no entry here.

use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use seamline_model::Rect;
use seamline_store::Stamp;
use serde::{Deserialize, Serialize};

use super::Stamped;
use super::stamps::Stamps;
use crate::rects;

/// They travel in a job's description, so beyond this many the files in each cell of a mesh share an entry.
const ENTRIES_MAX: usize = 2048;

/// Packed [`Stamps`], or nothing if there are none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ChangeTimes(String);

/// Takes the files of a raster in any order.
pub(super) struct Collector {
    extent: Rect,
    /// The side of the mesh's cells, once there are too many files.
    cell: Option<usize>,
    sums: BTreeMap<(u64, u64, usize, usize), u64>,
}

impl ChangeTimes {
    /// Those of a raster that is one file. The stamp covers its change time.
    pub fn of_file(extent: Rect, stamp: Option<Stamp>) -> ChangeTimes {
        Collector::new(extent).with(stamp.map(|stamp| (extent, stamp))).finish()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// One stamp for them all, if there are any.
    pub fn stamp(&self) -> Option<Stamp> {
        (!self.is_empty()).then(|| Stamp::of(&self.0))
    }

    /// If the text is damaged, all of the `extent` is in doubt.
    pub fn stamps(&self, extent: Rect) -> Vec<Stamped> {
        let Some(whole) = self.stamp() else { return Vec::new() };
        let stamps = BASE64_STANDARD.decode(&self.0).ok().and_then(|bytes| postcard::from_bytes::<Stamps>(&bytes).ok());
        stamps.map_or_else(|| vec![(extent, whole.into())], |stamps| stamps.iter().collect())
    }
}

/// Two descriptions that differ only in these are of the same raster.
impl PartialEq for ChangeTimes {
    fn eq(&self, _: &ChangeTimes) -> bool {
        true
    }
}

impl Collector {
    pub fn new(extent: Rect) -> Collector {
        Collector { extent, cell: None, sums: BTreeMap::new() }
    }

    /// Adds files, each with its pixels and a stamp of its name and its change time.
    pub fn with(mut self, files: impl IntoIterator<Item = (Rect, Stamp)>) -> Collector {
        files.into_iter().for_each(|(rect, stamp)| self.add(rect, stamp.into()));
        self
    }

    pub fn add(&mut self, rect: Rect, stamp: u64) {
        let Some(rect) = rect.intersection(self.extent) else { return };
        let mut add = |Rect { top, left, height, width }| {
            let sum = self.sums.entry((top, left, height, width)).or_default();
            *sum = sum.wrapping_add(stamp);
        };
        match self.cell {
            Some(side) => rects::cells(rect, side, side).for_each(add),
            None => add(rect),
        }
        if self.cell.is_none() && self.sums.len() > ENTRIES_MAX {
            let cells = |side: usize| self.extent.height.div_ceil(side) * self.extent.width.div_ceil(side);
            self.cell = (0..usize::BITS).map(|bits| 1 << bits).find(|&side| cells(side) <= ENTRIES_MAX);
            for ((top, left, height, width), sum) in std::mem::take(&mut self.sums) {
                self.add(Rect { top, left, height, width }, sum);
            }
        }
    }

    pub fn finish(self) -> ChangeTimes {
        if self.sums.is_empty() {
            return ChangeTimes::default();
        }
        let sums =
            self.sums.into_iter().map(|((top, left, height, width), sum)| (Rect { top, left, height, width }, sum));
        ChangeTimes(BASE64_STANDARD.encode(postcard::to_stdvec(&Stamps::of_parts(sums)).expect("it is plain data")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_files_time_shows_near_that_file_whatever_their_number_and_order() {
        for side in [40, 4000] {
            let extent = Rect { top: 0, left: 0, height: side * 10, width: 400 };
            let mut files = Vec::from_iter(rects::parts(extent, 10, 10).zip((1..).map(|number| Stamp::of(&number))));
            let stamps = |files: &[(Rect, Stamp)]| {
                Stamps::of_parts(Collector::new(extent).with(files.iter().copied()).finish().stamps(extent))
            };
            let before = stamps(&files);
            files.reverse();
            files[77].1 = Stamp::of(&0);
            let after = stamps(&files);
            let differences = Vec::from_iter(before.differences(&after));
            assert!(!differences.is_empty() && after.iter().count() <= ENTRIES_MAX);
            assert!(differences.iter().all(|rect| rect.intersection(files[77].0).is_some() && rect.height <= 128));
        }
    }
}
