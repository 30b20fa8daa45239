//! The solver's numbers: 64 bits, which suit nearly every graph. [`wide`](crate::wide) has this module's twin.

pub(crate) use seamline_model::graph::{FORBIDDEN, Score};

/// A score from 0 up.
pub(crate) type Depth = u64;

/// The bits by which every limit on a score is raised.
pub(crate) const HEADROOM: u32 = 0;

/// A piece's entries as scores, if they need no copy.
pub(crate) fn unchanged(entries: &[Score]) -> Option<&[Score]> {
    Some(entries)
}
