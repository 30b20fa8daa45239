//! Where the pixels of a map lie in a raster on another grid, in integers.
//!
//! The map is cut into *patches*. Each has 4 x 4 nodes, and a bicubic polynomial through them. Its error falls with the
//! fourth power of the patch's side, so one patch serves for some hundred kilometres, and a country's lattice is small.
//!
//! A *position* is a row and a column of the source with their fractions, in which a pixel's centre is at one half.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use seamline_model::Rect;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The bits after the point of a node.
pub(super) const POINT_BITS: u32 = 16;
/// Those of a node's weight.
const WEIGHT_BITS: u32 = 40;
/// Those that a line's slope has beyond a node's, and those of the weights of its bends.
const SLOPE_BITS: u32 = 20;
const BEND_BITS: u32 = 30;

pub(super) const PATCH_SIDE_MAX: usize = 1 << 20;
/// No node lies further from the source's corner, in pixels.
pub(super) const NODE_MAX: f64 = (1u64 << 36) as f64;
/// No pixel takes in those that are further from its position.
pub(super) const REACH_MAX: u32 = 1 << 15;

/// A bicubic polynomial is nowhere larger than so many times its greatest value at the [stops].
const BETWEEN_STOPS: f64 = 3.0;

pub(super) type Position = [i64; 2];

/// The patches that show some of one source. Two may overlap where the source goes round the Earth.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Lattice(pub Vec<Patch>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Patch {
    /// The map's pixels that it spans.
    pub rect: Rect,
    /// Those of them that may lie in the source.
    pub shown: Rect,
    /// The positions of the pixels at the [stops] of `rect`, by row and column.
    pub nodes: [[Position; 4]; 4],
    /// How far from its position a pixel takes in the source's rows and columns, in a node's units. With 0 it takes
    /// only the nearest pixel.
    pub reach: [u32; 2],
}

/// How far a column lies from its patch's first, and the weights of the two inner nodes there.
pub(super) type Column = [i64; 3];

/// One row of a patch along one axis of the source: a straight line, and how far its inner nodes lie off that. So a pixel
/// needs no product of more than 64 bits.
#[derive(Clone, Copy)]
pub(super) struct Line {
    start: i64,
    slope: i64,
    bends: [i64; 2],
}

/// A linear stand-in for a patch on some of its pixels, in pixels of the source.
pub(super) struct Plane {
    rect: Rect,
    origin: [f64; 2],
    /// The steps to the next row and to the next column.
    pub steps: [[f64; 2]; 2],
    /// No position is further from it.
    pub slack: [f64; 2],
}

/// The rows or columns of a side that have nodes. They are spaced as Chebyshev's are, and a short side has only nodes.
pub(super) fn stops(side: usize) -> impl Iterator<Item = usize> + Clone {
    let stops = if side <= 4 { [0, 1, 2, 3] } else { [0, side / 4, side - 1 - side / 4, side - 1] };
    stops.into_iter().take(side)
}

/// Lagrange's weight of one of the stops, for a row or a column of a side.
fn weight(side: usize, stop: usize, at: usize, bits: u32) -> i64 {
    let Some(own) = stops(side).nth(stop) else { return 0 };
    let (mut above, mut below) = (1, 1);
    for other in stops(side).filter(|&other| other != own) {
        above *= at as i64 - other as i64;
        below *= own as i64 - other as i64;
    }
    ((i128::from(above) << bits) / i128::from(below)) as i64
}

/// A number without so many of its bits, rounded. Only a damaged description overflows.
#[inline(always)]
fn shortened(number: i64, bits: u32) -> i64 {
    number.wrapping_add(1 << (bits - 1)) >> bits
}

pub(super) fn in_pixels(position: Position) -> [f64; 2] {
    position.map(|it| it as f64 / f64::from(1 << POINT_BITS))
}

impl Line {
    #[inline(always)]
    pub fn at(&self, [offset, first, second]: Column) -> i64 {
        let bend = self.bends[0].wrapping_mul(first).wrapping_add(self.bends[1].wrapping_mul(second));
        self.start + shortened(self.slope.wrapping_mul(offset), SLOPE_BITS) + shortened(bend, BEND_BITS)
    }
}

impl Patch {
    /// For the source's rows and for its columns.
    pub fn lines(&self, y: u64) -> [Line; 2] {
        let Rect { top, height, width, .. } = self.rect;
        let weights: [i64; 4] = std::array::from_fn(|stop| weight(height, stop, (y - top) as usize, WEIGHT_BITS));
        [0, 1].map(|axis| {
            let node = |stop: usize| {
                let origin = self.nodes[0][stop][axis];
                let term = |row: usize| i128::from(self.nodes[row][stop][axis] - origin) * i128::from(weights[row]);
                origin + ((term(1) + term(2) + term(3) + (1 << (WEIGHT_BITS - 1))) >> WEIGHT_BITS) as i64
            };
            let (start, end) = (node(0), node(width.min(4) - 1));
            let slope = ((end - start) << SLOPE_BITS) / (width as i64 - 1).max(1);
            let straight = Line { start, slope, bends: [0; 2] };
            let bend = |stop: usize| stops(width).nth(stop).map_or(0, |at| node(stop) - straight.at([at as i64, 0, 0]));
            Line { bends: [bend(1), bend(2)], ..straight }
        })
    }

    pub fn column(&self, x: u64) -> Column {
        let (width, at) = (self.rect.width, (x - self.rect.left) as usize);
        [at as i64, weight(width, 1, at, BEND_BITS), weight(width, 2, at, BEND_BITS)]
    }

    /// `rect` must lie in it.
    pub fn plane(&self, rect: Rect) -> Plane {
        let columns = Vec::from_iter(stops(rect.width).map(|x| (x as f64, self.column(rect.left + x as u64))));
        let mut samples = Vec::with_capacity(16);
        for y in stops(rect.height) {
            let lines = self.lines(rect.top + y as u64);
            samples.extend(
                columns.iter().map(|(x, column)| ([y as f64, *x], in_pixels(lines.map(|line| line.at(*column))))),
            );
        }
        let origin = samples[0].1;
        let step = |end: usize, axis: usize| {
            let (place, position) = samples[end];
            [0, 1].map(|of_source| (position[of_source] - origin[of_source]) / place[axis].max(1.0))
        };
        let steps = [step(samples.len() - columns.len(), 0), step(columns.len() - 1, 1)];
        let mut plane = Plane { rect, origin, steps, slack: [0.0; 2] };
        plane.slack = [0, 1].map(|axis| {
            let errors = samples.iter().map(|&(place, position)| (position[axis] - plane.at(place)[axis]).abs());
            BETWEEN_STOPS * errors.fold(0.0, f64::max) + 1.0 / 64.0
        });
        plane
    }

    fn reach_in_pixels(&self) -> [f64; 2] {
        in_pixels(self.reach.map(i64::from))
    }

    /// All the pixels of a source with this extent that some of the patch's take in.
    pub fn window(&self, rect: Rect, extent: Rect) -> Option<Rect> {
        let ([least, most], reach) = (self.plane(rect).limits(), self.reach_in_pixels());
        rect_around([0, 1].map(|axis| least[axis] - reach[axis]), [0, 1].map(|axis| most[axis] + reach[axis]), extent)
    }

    /// All its pixels that take in some of these of the source.
    pub fn showing(&self, window: Rect) -> Option<Rect> {
        // A smaller rectangle has a closer plane.
        (0..3).try_fold(self.shown, |rect, _| {
            self.window(rect, window)?;
            self.plane(rect).showing(window, self.reach_in_pixels())
        })
    }

    /// A description may come over the network.
    pub fn is_sound(&self, extent: Rect) -> bool {
        let is_small = |rect: Rect| rect.height.max(rect.width) <= PATCH_SIDE_MAX && rect.top.max(rect.left) < 1 << 32;
        let mut nodes = self.nodes.as_flattened().iter().flat_map(|&node| in_pixels(node));
        is_small(self.rect)
            && is_small(self.shown)
            && extent.intersection(self.rect) == Some(self.rect)
            && self.rect.intersection(self.shown) == Some(self.shown)
            && nodes.all(|it| it.abs() <= NODE_MAX)
            && (self.reach == [0; 2] || self.reach_in_pixels().iter().all(|it| (1.0..=REACH_MAX.into()).contains(it)))
    }
}

impl Plane {
    /// The position of a row and a column, which are counted from the corner of its rectangle.
    fn at(&self, [y, x]: [f64; 2]) -> [f64; 2] {
        [0, 1].map(|axis| self.origin[axis] + y * self.steps[0][axis] + x * self.steps[1][axis])
    }

    /// The least and the greatest that a position can be.
    pub fn limits(&self) -> [[f64; 2]; 2] {
        let [y, x] = [self.rect.height, self.rect.width].map(|side| (side - 1) as f64);
        let [least, most] = limits_of([[0.0, 0.0], [0.0, x], [y, 0.0], [y, x]].map(|corner| self.at(corner)));
        [[0, 1].map(|axis| least[axis] - self.slack[axis]), [0, 1].map(|axis| most[axis] + self.slack[axis])]
    }

    fn showing(&self, window: Rect, reach: [f64; 2]) -> Option<Rect> {
        let [[a, c], [b, d]] = self.steps;
        let determinant = a * d - b * c;
        if !determinant.is_normal() {
            return Some(self.rect);
        }
        let span = |axis: usize, start: u64, end: u64| {
            let margin = self.slack[axis] + reach[axis];
            [start as f64 - margin - self.origin[axis], end as f64 + margin - self.origin[axis]]
        };
        let (rows, columns) = (span(0, window.top, window.bottom()), span(1, window.left, window.right()));
        let back = |y: f64, x: f64| {
            let (down, across) = ((d * y - b * x) / determinant, (a * x - c * y) / determinant);
            [self.rect.top as f64 + down + 0.5, self.rect.left as f64 + across + 0.5]
        };
        let [least, most] = limits_of(rows.into_iter().flat_map(|y| columns.map(|x| back(y, x))));
        rect_around(least, most, self.rect)
    }
}

/// The least and the greatest of each coordinate.
pub(in crate::read) fn limits_of(points: impl IntoIterator<Item = [f64; 2]>) -> [[f64; 2]; 2] {
    points.into_iter().fold([[f64::INFINITY; 2], [f64::NEG_INFINITY; 2]], |[least, most], point| {
        [[0, 1].map(|axis| least[axis].min(point[axis])), [0, 1].map(|axis| most[axis].max(point[axis]))]
    })
}

/// The pixels `within` a rectangle that a box of rows and columns touches.
pub(super) fn rect_around(least: [f64; 2], most: [f64; 2], within: Rect) -> Option<Rect> {
    let span = |axis: usize, start: u64, end: u64| {
        let (first, last) = ((least[axis].floor() as u64).max(start), (most[axis].ceil() as u64).min(end));
        (first < last).then(|| (first, (last - first) as usize))
    };
    let ((top, height), (left, width)) = (span(0, within.top, within.bottom())?, span(1, within.left, within.right())?);
    Some(Rect { top, left, height, width })
}

/// The smallest rectangle that holds these.
pub(super) fn hull(rects: impl IntoIterator<Item = Rect>) -> Option<Rect> {
    rects.into_iter().reduce(|all, rect| {
        let (top, left) = (all.top.min(rect.top), all.left.min(rect.left));
        let (bottom, right) = (all.bottom().max(rect.bottom()), all.right().max(rect.right()));
        Rect { top, left, height: (bottom - top) as usize, width: (right - left) as usize }
    })
}

/// Two halves or four quarters, or nothing for a single pixel.
pub(super) fn split(rect: Rect) -> impl Iterator<Item = Rect> {
    let longer = rect.height.max(rect.width);
    let halves = move |start: u64, side: usize| {
        let first = if 2 * side > longer { side / 2 } else { 0 };
        [(start, first), (start + first as u64, side - first)].into_iter().filter(move |half| half.1 > 0 && longer > 1)
    };
    halves(rect.top, rect.height).flat_map(move |(top, height)| {
        halves(rect.left, rect.width).map(move |(left, width)| Rect { top, left, height, width })
    })
}

impl Lattice {
    /// The patches that may show the source in `rect`, each with its part of that.
    pub fn touching(&self, rect: Rect) -> impl Iterator<Item = (&Patch, Rect)> {
        self.0.iter().filter_map(move |patch| Some((patch, patch.shown.intersection(rect)?)))
    }

    /// All the pixels of a source with this extent that `rect` takes in.
    pub fn window(&self, rect: Rect, extent: Rect) -> Option<Rect> {
        hull(self.touching(rect).filter_map(|(patch, part)| patch.window(part, extent)))
    }
}

/// As one text, which takes a third of the room of its numbers.
impl Serialize for Lattice {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        BASE64_STANDARD.encode(postcard::to_stdvec(&self.0).expect("it is plain data")).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Lattice {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Lattice, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)?;
        postcard::from_bytes(&bytes).map(Lattice).map_err(serde::de::Error::custom)
    }
}
