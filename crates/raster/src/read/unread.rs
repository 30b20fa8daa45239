//! Tells when the tiles have read all of a decoded rectangle, which is then [spent](crate::cache).

use std::sync::atomic::{AtomicU64, Ordering};

use seamline_model::Rect;

/// A bit for each of 8 x 8 pixels, evenly spread, that has not been read yet. A strip over a seam has none of a tile's.
pub(crate) struct Unread(AtomicU64);

const SAMPLES: u64 = 8;
const ALL: u64 = u64::MAX;

/// How far a read has got with a rectangle.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Read {
    /// As little as a neighbour reads.
    Fringe,
    Part,
    /// The last part. The count then begins again.
    Rest,
}

impl Default for Unread {
    fn default() -> Unread {
        Unread(ALL.into())
    }
}

impl Unread {
    pub fn is_fringe(whole: Rect, part: Rect) -> bool {
        Unread::samples_in(whole, part) == 0
    }

    fn samples_in(whole: Rect, part: Rect) -> u64 {
        let sample = |i: u64, side: usize| (i + 1) * side as u64 / (SAMPLES + 1);
        let has_row = |&i: &u64| (part.top..part.bottom()).contains(&(whole.top + sample(i, whole.height)));
        let has_column = |&i: &u64| (part.left..part.right()).contains(&(whole.left + sample(i, whole.width)));
        let row: u64 = (0..SAMPLES).filter(has_column).map(|column| 1 << column).sum();
        (0..SAMPLES).filter(has_row).map(|i| row << (SAMPLES * i)).sum()
    }

    pub fn note(&self, whole: Rect, part: Rect) -> Read {
        let read = Unread::samples_in(whole, part);
        if read == 0 {
            return Read::Fringe;
        } else if self.0.fetch_and(!read, Ordering::Relaxed) & !read != 0 {
            return Read::Part;
        }
        self.0.store(ALL, Ordering::Relaxed);
        Read::Rest
    }
}
