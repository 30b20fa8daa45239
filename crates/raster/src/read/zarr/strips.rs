//! What the manifest of a very large Zarr keeps instead of a stamp for each file.
//!
//! A *strip* is some neighbouring files of one layer that one request can list. The manifest says which of them are there,
//! and has the sum of a hash of each one's place and stamp. A sum needs no order, so a listing is added page by page and never
//! held. A reader lists the strip again, and if that gives the same sum, it has the stamps that were pinned.

use std::ops::Range;

use seamline_store::Stamp;
use twox_hash::XxHash3_64;

/// The files of a strip. With the shorter numbers whose names sort between theirs, they fit on a store's page.
pub(super) const STRIP_FILES: u64 = 512;

/// So many neighbouring strips have their sentinels at the same offset, so that one wait for the store does for all.
pub(super) const SENTINELS_IN_A_ROW: u64 = 32;

const WORDS: usize = STRIP_FILES as usize / 64;

/// A strip's number within its part, its sum and its bits.
pub(super) const RECORD_BYTES: usize = 4 + 8 + 8 * WORDS;

/// Where a strip lies. A *line* is a row of files, or a column where that comes first in their names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct StripPlace {
    pub line: u64,
    /// The place of its first file in the line.
    pub start: u64,
    pub layer: u64,
}

/// By default it has no files.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Strip {
    pub sum: u64,
    present: [u64; WORDS],
}

impl StripPlace {
    /// The places of its files in the line, which may end earlier.
    pub fn span(self) -> Range<u64> {
        self.start..self.start + STRIP_FILES
    }

    pub fn hash_with(self, number: u64) -> u64 {
        XxHash3_64::oneshot([self.line, self.start, self.layer, number].map(u64::to_le_bytes).as_flattened())
    }
}

impl Strip {
    /// Adds the file at this offset from the strip's start, unless it has one there.
    pub fn add(&mut self, offset: u64, stamp: Stamp) {
        if !self.has(offset) {
            self.present[offset as usize / 64] |= 1 << (offset % 64);
            let term = XxHash3_64::oneshot([offset, stamp.into()].map(u64::to_le_bytes).as_flattened());
            self.sum = self.sum.wrapping_add(term);
        }
    }

    pub fn has(&self, offset: u64) -> bool {
        self.present[offset as usize / 64] >> (offset % 64) & 1 == 1
    }

    pub fn files(&self) -> u64 {
        self.present.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    /// The offsets of each run of files that are there.
    pub fn runs(self) -> impl Iterator<Item = Range<u64>> + Clone {
        let mut end = 0;
        std::iter::from_fn(move || {
            let start = (end..STRIP_FILES).find(|&offset| self.has(offset))?;
            end = (start..STRIP_FILES).find(|&offset| !self.has(offset)).unwrap_or(STRIP_FILES);
            Some(start..end)
        })
    }

    /// The absent file among some offsets whose reader checks the strip. Each [row](SENTINELS_IN_A_ROW) of them lies
    /// elsewhere, so that no one node has them all.
    pub fn sentinel(&self, place: StripPlace, offsets: Range<u64>) -> Option<u64> {
        let row = StripPlace { line: place.line / SENTINELS_IN_A_ROW, ..place };
        let first = offsets.start + row.hash_with(0).checked_rem(offsets.end.saturating_sub(offsets.start))?;
        (first..offsets.end).chain(offsets.start..first).find(|&offset| !self.has(offset))
    }

    /// Appends its record to those of a part, whose numbers must rise.
    pub fn encode(&self, number: u32, records: &mut Vec<u8>) {
        records.extend(number.to_be_bytes());
        records.extend([self.sum].iter().chain(&self.present).flat_map(|word| word.to_le_bytes()));
    }

    /// The strip with this number among a part's records.
    pub fn find(records: &[u8], number: u32) -> Strip {
        let records = records.as_chunks::<RECORD_BYTES>().0;
        let Ok(found) = records.binary_search_by(|record| record[..4].cmp(&number.to_be_bytes())) else {
            return Strip::default();
        };
        let words = records[found][4..].as_chunks().0;
        Strip {
            sum: u64::from_le_bytes(words[0]),
            present: std::array::from_fn(|word| u64::from_le_bytes(words[1 + word])),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn strip(files: &[(u64, u64)]) -> Strip {
        let mut strip = Strip::default();
        files.iter().for_each(|&(offset, stamp)| strip.add(offset, stamp.into()));
        strip
    }

    #[test]
    fn a_sum_tells_every_change_but_not_the_order_of_a_listing() {
        let pinned = strip(&[(0, 7), (63, 8), (64, 9), (511, 7)]);
        assert_eq!(pinned, strip(&[(511, 7), (64, 9), (0, 7), (63, 8), (0, 7)]));
        let replaced = strip(&[(0, 7), (63, 8), (64, 1), (511, 7)]);
        let swapped = strip(&[(0, 7), (63, 9), (64, 8), (511, 7)]);
        let moved = strip(&[(1, 7), (63, 8), (64, 9), (511, 7)]);
        assert!([replaced, swapped, moved, strip(&[(63, 8), (64, 9)])].iter().all(|other| other.sum != pinned.sum));
        assert_eq!(Vec::from_iter(pinned.runs()), [0..1, 63..65, 511..512]);
    }

    #[test]
    fn a_strip_without_a_record_has_no_files() {
        let (mut records, [first, second]) = (Vec::new(), [strip(&[(3, 1)]), strip(&[(500, 2)])]);
        first.encode(5, &mut records);
        second.encode(256, &mut records);
        assert_eq!([5, 6, 256].map(|number| Strip::find(&records, number)), [first, Strip::default(), second]);
    }
}
