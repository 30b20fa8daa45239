//! A piece of a map as runs of equal pixels. All later steps cost by the run, and not by the pixel.

use std::ops::Range;

use seamline_model::Rect;
use seamline_raster::ClassMap;
use serde::{Deserialize, Serialize};

/// What a pixel is: a class's code, or for two maps the first one's code times 2^16 plus the second one's.
pub type Key = u32;

/// The key of a pixel that belongs to no patch and to no count.
pub(crate) const NOTHING: Key = Key::MAX;

/// Pixels of one row that have one key. Columns are counted from the piece's first.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub start: u16,
    pub end: u16,
    pub key: Key,
}

/// The runs of each row cover it, and two that are neighbours have different keys.
pub struct Runs {
    pub(crate) rect: Rect,
    pub(crate) runs: Vec<Run>,
    /// Where each row begins among the runs, and where the last one ends.
    row_starts: Vec<usize>,
}

impl Run {
    pub fn pixels(self) -> u64 {
        (self.end - self.start).into()
    }
}

impl Runs {
    /// It has no rows yet.
    pub(crate) fn new(rect: Rect) -> Runs {
        Runs { rect, runs: Vec::new(), row_starts: vec![0] }
    }

    /// Adds the next row.
    pub(crate) fn push_row(&mut self, codes: &[u16]) {
        const LANES: usize = 16;
        let mut start = 0;
        let mut end_run = |end: usize| {
            let key = if codes[start] == ClassMap::NO_DATA { NOTHING } else { codes[start].into() };
            self.runs.push(Run { start: start as u16, end: end as u16, key });
            start = end;
        };
        let (befores, afters) = (codes.as_chunks::<LANES>().0, codes[1..].as_chunks::<LANES>().0);
        for (chunk, (before, after)) in befores.iter().zip(afters).enumerate() {
            let mut changes = u128::from_le_bytes(std::array::from_fn(|lane| u8::from(before[lane] != after[lane])));
            while changes != 0 {
                end_run(chunk * LANES + changes.trailing_zeros() as usize / 8 + 1);
                changes &= changes - 1;
            }
        }
        (afters.len() * LANES + 1..codes.len()).filter(|&x| codes[x] != codes[x - 1]).for_each(&mut end_run);
        end_run(codes.len());
        self.row_starts.push(self.runs.len());
    }

    /// Those of a piece without data.
    pub(crate) fn void(rect: Rect) -> Runs {
        let runs = vec![Run { start: 0, end: rect.width as u16, key: NOTHING }; rect.height];
        Runs { rect, runs, row_starts: (0..=rect.height).collect() }
    }

    /// Where a row's runs lie among all.
    pub(crate) fn places(&self, row: usize) -> Range<usize> {
        self.row_starts[row]..self.row_starts[row + 1]
    }

    pub(crate) fn row(&self, row: usize) -> &[Run] {
        &self.runs[self.places(row)]
    }

    /// Each run that has a key, with its row.
    pub(crate) fn with_keys(&self) -> impl Iterator<Item = (usize, Run)> {
        let rows = (0..self.rect.height).flat_map(|row| self.row(row).iter().map(move |&run| (row, run)));
        rows.filter(|(_, run)| run.key != NOTHING)
    }

    /// Gives `take` each point between pixels at which a border bends or branches, row by row, with the keys around it:
    /// clockwise from the north-west. Outside the piece there is nothing.
    #[inline(always)]
    pub(crate) fn each_vertex(&self, mut take: impl FnMut(usize, usize, [Key; 4])) {
        let Rect { height, width, .. } = self.rect;
        let outside = [Run { start: 0, end: width as u16, key: NOTHING }];
        for y in 0..=height {
            let above = if y > 0 { self.row(y - 1) } else { &outside };
            let below = if y < height { self.row(y) } else { &outside };
            let mut west = [NOTHING; 2];
            let mut visit = |x: usize, east @ [north_east, south_east]: [Key; 2]| {
                let [north_west, south_west] = std::mem::replace(&mut west, east);
                if north_west != south_west || north_east != south_east {
                    take(y, x, [north_west, north_east, south_east, south_west]);
                }
            };
            overlaps(above, below, |x, _, upper, lower| visit(x.into(), [above[upper].key, below[lower].key]));
            visit(width, [NOTHING; 2]);
        }
    }

    /// The piece whose keys are made of those of two others.
    pub(crate) fn overlay(&self, other: &Runs, key_of: impl Fn(Key, Key) -> Key) -> Runs {
        let mut both = Runs::new(self.rect);
        for row in 0..self.rect.height {
            let (ours, theirs) = (self.row(row), other.row(row));
            overlaps(ours, theirs, |start, end, our, their| {
                let key = key_of(ours[our].key, theirs[their].key);
                match both.runs.last_mut() {
                    Some(last) if start > 0 && last.key == key => last.end = end,
                    _ => both.runs.push(Run { start, end, key }),
                }
            });
            both.row_starts.push(both.runs.len());
        }
        both
    }
}

/// Cuts two rows of one length wherever either begins a run. `take` gets each stretch, and its run's place in each row.
#[inline(always)]
pub(crate) fn overlaps(one: &[Run], other: &[Run], mut take: impl FnMut(u16, u16, usize, usize)) {
    let (mut start, mut first, mut second) = (0, 0, 0);
    while let (Some(a), Some(b)) = (one.get(first), other.get(second)) {
        let end = a.end.min(b.end);
        take(start, end, first, second);
        first += usize::from(a.end == end);
        second += usize::from(b.end == end);
        start = end;
    }
}
