//! Polygons, such as districts, as the pixels whose centres they cover.
//!
//! A centre that lies exactly on a border belongs to the zone to its left or below it. So zones that share a border
//! share no pixel and leave none out. Zones may also overlap, and each then has all its own pixels.

use std::collections::BTreeMap;

use seamline_model::Rect;

/// One polygon of a zone.
pub struct ZonePolygon {
    /// The zone's number.
    pub zone: u32,
    /// Its shell and its holes, as closed rings of columns and rows.
    pub rings: Vec<Vec<[f64; 2]>>,
}

/// The zones' edges, by the rows of pieces that they cross.
pub struct Zones {
    piece_side: u64,
    bands: BTreeMap<u64, Vec<Slice>>,
}

/// The edges of one polygon that cross one row of pieces.
struct Slice {
    polygon: usize,
    zone: u32,
    /// The least and the greatest column of these edges.
    reach: [f64; 2],
    edges: Vec<Edge>,
}

/// Its upper end and its lower, so that both polygons along a border compute the same crossings.
type Edge = [[f64; 2]; 2];

/// Pixels of one row that lie in a zone. Rows and columns are counted from the piece's first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Span {
    pub zone: u32,
    pub row: u16,
    pub start: u16,
    pub end: u16,
}

/// The rows whose centres an edge passes, from the first to the one after the last, within these two.
fn rows_of([[_, upper], [_, lower]]: Edge, top: u64, bottom: u64) -> [u64; 2] {
    [upper, lower].map(|y| ((y - 0.5).ceil() as u64).clamp(top, bottom))
}

/// Whether any of the polygons covers each pixel of a window, row by row. Its sides are less than 2^16.
pub fn covered(polygons: impl Iterator<Item = ZonePolygon>, window: Rect) -> Vec<bool> {
    let mut flags = vec![false; window.area()];
    for span in Zones::new(polygons, window.bottom(), window.bottom() as usize).spans(window) {
        flags[usize::from(span.row) * window.width..][span.start.into()..span.end.into()].fill(true);
    }
    flags
}

impl Zones {
    /// For a map of so many rows, in pieces of this side.
    pub fn new(polygons: impl Iterator<Item = ZonePolygon>, height: u64, piece_side: usize) -> Zones {
        let (piece_side, mut bands) = (piece_side as u64, BTreeMap::<u64, Vec<Slice>>::new());
        for (polygon, ZonePolygon { zone, rings }) in polygons.enumerate() {
            for ends in rings.iter().flat_map(|ring| ring.windows(2)) {
                let edge = if ends[0][1] < ends[1][1] { [ends[0], ends[1]] } else { [ends[1], ends[0]] };
                let [first, end] = rows_of(edge, 0, height);
                for band in (first / piece_side..end.div_ceil(piece_side)).filter(|_| first < end) {
                    let slices = bands.entry(band).or_default();
                    if slices.last().is_none_or(|slice| slice.polygon != polygon) {
                        slices.push(Slice { polygon, zone, reach: [edge[0][0]; 2], edges: Vec::new() });
                    }
                    let Slice { reach, edges, .. } = slices.last_mut().expect("there is one");
                    edge.iter().for_each(|&[x, _]| *reach = [reach[0].min(x), reach[1].max(x)]);
                    edges.push(edge);
                }
            }
        }
        Zones { piece_side, bands }
    }

    fn slices_near(&self, rect: Rect) -> impl Iterator<Item = &Slice> {
        let bands = self.bands.range(rect.top / self.piece_side..rect.bottom().div_ceil(self.piece_side));
        let slices = bands.flat_map(|(_, slices)| slices);
        slices.filter(move |slice| slice.reach[0] <= rect.right() as f64 && slice.reach[1] >= rect.left as f64)
    }

    /// Whether any zone may have a pixel in a square of pieces.
    pub(crate) fn may_touch(&self, rect: Rect) -> bool {
        self.slices_near(rect).next().is_some()
    }

    /// The zones' pixels in one piece, in order. Those of one zone do not overlap.
    pub(crate) fn spans(&self, piece: Rect) -> Vec<Span> {
        let (mut spans, mut crossings) = (Vec::new(), Vec::new());
        for slice in self.slices_near(piece) {
            crossings.clear();
            for &edge @ [[x, y], [end_x, end_y]] in &slice.edges {
                let [first, end] = rows_of(edge, piece.top, piece.bottom());
                crossings.extend((first..end).map(|row| {
                    let crossing = (row as f64 + 0.5 - y) * (end_x - x) / (end_y - y) + x;
                    let column = ((crossing + 0.5).floor() as u64).clamp(piece.left, piece.right());
                    ((row - piece.top) as u16, (column - piece.left) as u16)
                }));
            }
            crossings.sort_unstable();
            let pairs = crossings.as_chunks().0.iter().filter(|[(_, start), (_, end)]| start < end);
            spans.extend(pairs.map(|&[(row, start), (_, end)]| Span { zone: slice.zone, row, start, end }));
        }
        spans.sort();
        spans.dedup_by(|later, earlier| {
            let overlaps = (later.zone, later.row) == (earlier.zone, earlier.row) && later.start <= earlier.end;
            if overlaps {
                earlier.end = earlier.end.max(later.end);
            }
            overlaps
        });
        spans
    }
}
