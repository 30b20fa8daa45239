//! Fits a [lattice](super::lattice) to the way from a map's grid to a raster's, and finds the grid around some rasters.

use seamline_model::Rect;

use super::Method;
use super::lattice::{Lattice, NODE_MAX, PATCH_SIDE_MAX, POINT_BITS, Patch, REACH_MAX};
use super::lattice::{in_pixels, limits_of, rect_around, split, stops};
use crate::georef::PIXELS_APART_MAX;
use crate::georef::projection::{Projection, unwound};
use crate::read::{Header, SIDE_MAX};
use crate::{Georef, rects};

/// A patch may miss by this part of the smaller of the two pixels, or by the second part of the source's.
const ERROR_MAX: f64 = 1.0 / 64.0;
const ERROR_OF_ROUNDING: f64 = 1.0 / 4096.0;

/// Where a projection tears, patches shrink to single pixels. So many allow for a tear of some 30,000 pixels.
const PATCHES_MAX: usize = 1 << 17;

/// A patch whose pixels are all nodes is exact, but if they lie further apart than this, it spans a tear.
const TEAR_PIXELS: f64 = 1024.0;

/// Finer pixels are averaged from this ratio on, as in GDAL.
const AVERAGED_FROM: f64 = 1.0 / 0.95;

/// The way back from another datum may miss by so much.
const ROUND_TRIP_METRES: f64 = 10.0;

/// An outline has a point every so many metres, and the inside of a grid every so many.
const OUTLINE_METRES: f64 = 2e3;
const INSIDE_METRES: f64 = 2e5;

/// The period of a longitude.
const DEGREES: f64 = 360.0;

/// Between the points of its outline, a file in another CRS bulges by less than this part of its size.
const FOOTPRINT_MARGIN: f64 = 1.0 / 64.0;

/// From a grid to another CRS.
pub(in crate::read) struct Way {
    projection: Projection,
}

/// What is known of a source on a map's grid.
pub(super) struct Fitted {
    pub lattice: Lattice,
    pub datum_change: Option<String>,
}

struct Fitter<'a> {
    source: &'a Header,
    grid: &'a Header,
    projection: &'a Projection,
    method: Method,
    /// The pixels of the map by which a round trip may miss.
    round_trip_pixels: f64,
}

impl Header {
    /// The coordinates of a row and a column. It must have a transform.
    fn point_at(&self, [row, column]: [f64; 2]) -> [f64; 2] {
        let [x, a, b, y, d, e] = self.georef.transform.expect("it is placed");
        [x + column * a + row * b, y + column * d + row * e]
    }

    fn middle(&self) -> [f64; 2] {
        self.point_at([self.height as f64 / 2.0, self.width as f64 / 2.0])
    }

    fn metres(&self) -> f64 {
        self.pixel_metres().unwrap_or(1.0)
    }

    /// Points all around some of its pixels, in their order, and a few among them. The first of those is in the middle.
    fn points_of(&self, rect: Rect) -> [Vec<[f64; 2]>; 2] {
        let metres = rect.height.max(rect.width) as f64 * self.metres();
        let shares = |steps: usize| (0..=steps).map(move |step| step as f64 / steps as f64);
        let along = shares(((metres / OUTLINE_METRES) as usize).clamp(4, 512));
        let on_side =
            |side: usize, share: f64| [[0.0, share], [share, 1.0], [1.0, 1.0 - share], [1.0 - share, 0.0]][side];
        let outline = (0..4).flat_map(|side| along.clone().map(move |share| on_side(side, share)));
        let inside = shares(((metres / INSIDE_METRES) as usize).clamp(1, 32));
        let inside = inside.clone().flat_map(|down| inside.clone().map(move |across| [down, across]));
        let point = |[down, across]: [f64; 2]| {
            self.point_at([rect.top as f64 + down * rect.height as f64, rect.left as f64 + across * rect.width as f64])
        };
        [outline.map(point).collect(), [[0.5; 2]].into_iter().chain(inside).map(point).collect()]
    }

    /// The least and the greatest x and y of its corners.
    pub(in crate::read) fn limits(&self) -> [[f64; 2]; 2] {
        let (height, width) = (self.height as f64, self.width as f64);
        limits_of([[0.0, 0.0], [0.0, width], [height, 0.0], [height, width]].map(|corner| self.point_at(corner)))
    }

    /// Whether a point has come back to within so many of its pixels of where it was.
    fn is_near(&self, [x, y]: [f64; 2], start: [f64; 2], period: Option<f64>, pixels: f64) -> bool {
        let ends = self.georef.pixel_at(unwound(x, start[0], period), y).zip(self.georef.pixel_at(start[0], start[1]));
        ends.is_some_and(|(end, start)| (end[0] - start[0]).hypot(end[1] - start[1]) <= pixels)
    }
}

impl Way {
    /// The way from a placed grid to a CRS.
    pub fn new(grid: &Header, crs: &Georef) -> Result<Way, String> {
        Projection::new(&grid.georef, crs, grid.middle()).map(|projection| Way { projection })
    }

    /// How far apart two values of x are that mean the same place in that CRS.
    pub fn period(&self) -> Option<f64> {
        self.projection.periods[1]
    }

    /// The least and the greatest x and y of some pixels of a grid in the first CRS, unless some lie beyond the world of
    /// the second. Values of x that repeat are taken `near` one, or else near the middle.
    pub fn limits(&self, grid: &Header, rect: Rect, near: Option<f64>) -> Option<[[f64; 2]; 2]> {
        let pixels = 1.0 + ROUND_TRIP_METRES / grid.metres();
        let image = |point: [f64; 2]| {
            let image = self.projection.there(point)?;
            grid.is_near(self.projection.back(image)?, point, self.projection.periods[0], pixels).then_some(image)
        };
        let [outline, inside] =
            grid.points_of(rect).map(|points| points.into_iter().map(image).collect::<Option<Vec<_>>>());
        let (mut outline, inside) = (outline?, inside?);
        let Some(period) = self.period() else { return Some(limits_of(outline.into_iter().chain(inside))) };
        // An outline may span a whole turn, so each point is taken near the one before.
        for at in 1..outline.len() {
            outline[at][0] = unwound(outline[at][0], outline[at - 1][0], Some(period));
        }
        let [west, east] = limits_of(outline.iter().copied()).map(|[x, _]| x);
        let (middle, is_around_a_pole) =
            (west.midpoint(east), (outline.last()?[0] - outline[0][0]).abs() > period / 2.0);
        let wanted = near.unwrap_or(if is_around_a_pole { 0.0 } else { inside[0][0] });
        let inside = inside.into_iter().map(|[x, y]| [unwound(x, middle, Some(period)), y]);
        let [[west, south], [east, north]] = limits_of(outline.into_iter().chain(inside));
        if is_around_a_pole {
            let pole = (period == DEGREES).then_some((DEGREES / 4.0).copysign(south + north));
            let edges = [[wanted - period / 2.0, south], [wanted + period / 2.0, north]];
            return Some(limits_of(edges.into_iter().chain(pole.map(|y| [wanted, y]))));
        }
        let turn = period * ((wanted - middle) / period).round();
        Some([[west + turn, south], [east + turn, north]])
    }
}

/// The way from each CRS that has been met to one other.
#[derive(Default)]
struct Ways(Vec<(Georef, Way)>);

impl Ways {
    fn of(&mut self, outline: &Header, crs: &Georef) -> Result<&Way, String> {
        let own = Georef { transform: None, ..outline.georef.clone() };
        let known = self.0.iter().position(|(known, _)| *known == own).unwrap_or(self.0.len());
        if known == self.0.len() {
            self.0.push((own, Way::new(outline, crs)?));
        }
        Ok(&self.0[known].1)
    }
}

/// The ends of the shortest stretch that holds these spans of an x that repeats. If the spans' own numbers give one that
/// is within `slack` of that, it is this one, and otherwise it begins in the usual range.
fn shortest_stretch(spans: &[[f64; 2]], period: f64, slack: f64) -> [f64; 2] {
    let usual = |&[west, east]: &[f64; 2]| [west, east].map(|x| x - period * ((west + slack) / period + 0.5).floor());
    let mut turned = Vec::from_iter(spans.iter().map(usual));
    turned.sort_by(|one, other| one[0].total_cmp(&other[0]));
    let mut reached = turned.iter().map(|[_, east]| east - period).fold(f64::MIN, f64::max);
    let mut shortest = [-period / 2.0, period / 2.0];
    for [west, east] in turned {
        if reached + period - west < shortest[1] - shortest[0] - slack {
            shortest = [west, reached + period];
        }
        reached = reached.max(east);
    }
    let [[west, _], [_, east]] = limits_of(spans.iter().copied());
    if east - west <= shortest[1] - shortest[0] + slack { [west, east] } else { shortest }
}

/// For each of some placed rasters, the pixels of a map in which it may show.
pub(in crate::read) fn footprints(
    outlines: impl Iterator<Item = Header>,
    map: &Header,
) -> impl Iterator<Item = Vec<Rect>> {
    let mut ways = Ways::default();
    outlines.map(move |outline| {
        let Ok(way) = ways.of(&outline, &map.georef) else { return vec![map.extent()] };
        let margin = if outline.georef.crs_differs(&map.georef).is_some() { FOOTPRINT_MARGIN } else { 0.0 };
        // Only the centres of the map's pixels count, so that files which merely touch do not overlap.
        surroundings(&outline, map, way, margin, 0.5 - 2.0 * ERROR_MAX)
    })
}

/// The smallest grid in a CRS that holds all these, with square pixels whose edges are at multiples of their size.
pub(in crate::read) fn grid_around(
    outlines: impl Iterator<Item = Header>,
    crs: &Georef,
    resolution: f64,
) -> Result<Header, String> {
    let (mut ways, mut boxes, mut period) = (Ways::default(), Vec::new(), None);
    for outline in outlines {
        if !outline.is_placed() || (outline.georef.crs.is_none() && outline.georef.keys.is_none()) {
            return Err("it has no CRS or no transform; give it a georeference".into());
        }
        let way = ways.of(&outline, crs).map_err(no_way)?;
        let limits = way.limits(&outline, outline.extent(), None);
        boxes.push(limits.ok_or("it reaches beyond the world that its own CRS or --crs can show; choose another")?);
        period = way.period();
    }
    let [mut least, mut most] = limits_of(boxes.iter().flatten().copied());
    if let Some(period) = period {
        let spans = Vec::from_iter(boxes.iter().map(|corners| corners.map(|[x, _]| x)));
        [least[0], most[0]] = shortest_stretch(&spans, period, PIXELS_APART_MAX * resolution);
    }
    let [left, bottom] = least.map(|it| (it / resolution + PIXELS_APART_MAX).floor());
    let [right, top] = most.map(|it| (it / resolution - PIXELS_APART_MAX).ceil());
    let (height, width) = ((top - bottom).max(1.0), (right - left).max(1.0));
    if height.max(width) > SIDE_MAX as f64 || height * width == 1.0 {
        let fix = "give --resolution in the unit of --crs, such as metres or degrees";
        return Err(format!("it would have {height} rows and {width} columns on that grid; {fix}"));
    }
    let transform = Some([left * resolution, resolution, 0.0, top * resolution, 0.0, -resolution]);
    let georef = Georef { transform, ..crs.clone() };
    Ok(Header { height: height as u64, width: width as u64, georef, ..Header::default() })
}

fn no_way(why: String) -> String {
    format!("it cannot be brought into the map's CRS: {why}; reproject it with gdalwarp, or stay in its own CRS")
}

/// Both must be placed.
pub(super) fn fit(source: &Header, grid: &Header, method: Method) -> Result<Fitted, String> {
    // Pixels that are the map's own are taken as they are.
    let aligned = grid.corner_of(source).ok().map(|corner| grid.georef.moved(corner));
    let method = if aligned.is_some() { Method::Nearest } else { method };
    let source = &Header { georef: aligned.unwrap_or_else(|| source.georef.clone()), ..source.clone() };
    let way = way_between(source, grid).map_err(no_way)?;
    way.projection.check_needs_no_grid(grid.metres()).map_err(no_way)?;
    let round_trip_pixels = 0.5 + ROUND_TRIP_METRES / grid.metres();
    let fitter = Fitter { source, grid, projection: &way.projection, method, round_trip_pixels };
    let near = surroundings(source, grid, &way, 1.0 / 16.0, 0.0);
    let is_near = |rect: &Rect| near.iter().any(|near| near.intersection(*rect).is_some());
    let mut waiting = Vec::from_iter(rects::parts(grid.extent(), PATCH_SIDE_MAX, PATCH_SIDE_MAX).filter(is_near));
    let mut patches = Vec::new();
    for _ in 0..4 * PATCHES_MAX {
        let Some(rect) = waiting.pop() else { break };
        match fitter.patches_for(rect) {
            Some(fitting) => patches.extend(fitting),
            None => waiting.extend(split(rect).filter(is_near)),
        }
    }
    if !waiting.is_empty() || patches.len() > PATCHES_MAX {
        return Err("the map reaches far along the edge of the world that one of the two CRSs can show; choose a \
                    smaller or coarser grid, or another CRS"
            .into());
    }
    // A projection may well stretch a pixel that far at a pole.
    if !patches.is_empty() && patches.iter().all(|patch| patch.reach.contains(&(REACH_MAX << POINT_BITS))) {
        return Err(format!("the map's pixels are over {REACH_MAX} times as wide as its own; choose a finer grid"));
    }
    Ok(Fitted { lattice: Lattice(patches), datum_change: way.projection.datum_change().map(String::from) })
}

/// With the change of datum for the map's middle if the source has that, and else for the source's.
fn way_between(source: &Header, grid: &Header) -> Result<Way, String> {
    let in_source = |[x, y]: &[f64; 2]| {
        source
            .georef
            .pixel_at(*x, *y)
            .is_some_and(|pixel| rect_around(pixel, pixel.map(f64::next_up), source.extent()).is_some())
    };
    let middle = Way::new(grid, &source.georef).ok().and_then(|way| way.projection.there(grid.middle()));
    let around = middle.filter(in_source).unwrap_or_else(|| source.middle());
    Projection::new(&source.georef, &grid.georef, around).map(|projection| Way { projection })
}

/// The parts of the map beyond which the source cannot show, with a `margin` of some part of its size, less so many
/// pixels on each side.
fn surroundings(source: &Header, grid: &Header, way: &Way, margin: f64, inset: f64) -> Vec<Rect> {
    let Some([least, most]) = way.limits(source, source.extent(), Some(grid.middle()[0])) else {
        return vec![grid.extent()];
    };
    let margin = (most[0] - least[0]).max(most[1] - least[1]) * margin;
    let part = |shift: f64| {
        let (xs, ys) = ([least[0] - margin + shift, most[0] + margin + shift], [least[1] - margin, most[1] + margin]);
        let [least, most] = limits_of(xs.into_iter().flat_map(|x| ys.map(|y| grid.georef.pixel_at(x, y))).flatten());
        rect_around(least.map(|at| at + inset), most.map(|at| at - inset), grid.extent())
    };
    turns(way.period()).filter_map(part).collect()
}

/// What may be added to an x without moving it, up to one turn.
pub(in crate::read) fn turns(period: Option<f64>) -> impl Iterator<Item = f64> {
    period.into_iter().flat_map(|period| [-period, period]).chain([0.0])
}

impl Fitter<'_> {
    /// The source's coordinates of a pixel's centre, unless that is beyond either world.
    fn locate(&self, [y, x]: [f64; 2]) -> Option<[f64; 2]> {
        let centre = self.grid.point_at([y + 0.5, x + 0.5]);
        let found = self.projection.back(centre)?;
        let back = self.projection.there(found)?;
        self.grid.is_near(back, centre, self.projection.periods[1], self.round_trip_pixels).then_some(found)
    }

    /// How far the source's position moves with one of the map's rows or columns, at a rectangle's corner. A tear may lie
    /// on one side of that, so the shorter of the two steps counts.
    fn step_at(&self, rect: Rect, axis: usize) -> Option<[f64; 2]> {
        let corner = [rect.top as f64, rect.left as f64];
        let [x, y] = self.locate(corner)?;
        let from = self.source.georef.pixel_at(x, y)?;
        let step = |side: f64| {
            let [other_x, other_y] =
                self.locate([0, 1].map(|own| corner[own] + if own == axis { side } else { 0.0 }))?;
            let to = self.source.georef.pixel_at(unwound(other_x, x, self.projection.periods[0]), other_y)?;
            Some([0, 1].map(|own| (to[own] - from[own]) / side))
        };
        let length = |step: &[f64; 2]| step[0].hypot(step[1]);
        [-0.5, 0.5].into_iter().filter_map(step).min_by(|one, other| length(one).total_cmp(&length(other)))
    }

    /// Those that show the source in `rect`, or `None` if it has to be split.
    fn patches_for(&self, rect: Rect) -> Option<Vec<Patch>> {
        let at = |y: usize, x: usize| ([y, x], self.locate([rect.top as f64 + y as f64, rect.left as f64 + x as f64]));
        let nodes = stops(rect.height).flat_map(|y| stops(rect.width).map(move |x| (y, x)));
        let between = |side: usize| [side / 8, side / 2, side - 1 - side / 8];
        let probes = between(rect.height).into_iter().flat_map(|y| between(rect.width).map(|x| (y, x)));
        let found = Vec::from_iter(nodes.chain(probes).map(|(y, x)| at(y, x)));
        if found.iter().all(|(_, point)| point.is_none()) {
            let is_small = 64 * rect.height.max(rect.width) as u64 <= self.grid.height.max(self.grid.width);
            return is_small.then(Vec::new);
        }
        let found = found.into_iter().map(|(place, point)| Some((place, point?))).collect::<Option<Vec<_>>>()?;
        let period = self.projection.periods[0];
        let middle = unwound(found[found.len() - 5].1[0], self.source.middle()[0], period);
        let mut patches = Vec::new();
        for turn in turns(period) {
            let position = |&(place, [x, y]): &([usize; 2], [f64; 2])| {
                let position = self.source.georef.pixel_at(unwound(x, middle, period) + turn, y)?;
                position.iter().all(|it| it.abs() <= NODE_MAX).then_some((place, position))
            };
            let patch = self.patch_through(rect, &found.iter().map(position).collect::<Option<Vec<_>>>()?)?;
            patches.extend(patch.showing(self.source.extent()).map(|shown| Patch { shown, ..patch }));
        }
        Some(patches)
    }

    /// The patch whose nodes are the first of these positions, if it comes close enough to the others.
    fn patch_through(&self, rect: Rect, positions: &[([usize; 2], [f64; 2])]) -> Option<Patch> {
        let (rows, columns) = (rect.height.min(4), rect.width.min(4));
        let fixed = |position: [f64; 2]| position.map(|it| (it * f64::from(1 << POINT_BITS)).round() as i64);
        let node =
            |row: usize, column: usize| fixed(positions[row.min(rows - 1) * columns + column.min(columns - 1)].1);
        let nodes = std::array::from_fn(|row| std::array::from_fn(|column| node(row, column)));
        let mut patch = Patch { rect, shown: rect, nodes, reach: [0; 2] };
        let plane = patch.plane(rect);
        // The source's rows and columns that one of the map's pixels spans.
        let own_step = |axis: usize| ([rect.height, rect.width][axis] == 1).then(|| self.step_at(rect, axis)).flatten();
        let steps = [0, 1].map(|axis| own_step(axis).unwrap_or(plane.steps[axis]));
        let spans = [0, 1].map(|axis| steps[0][axis].hypot(steps[1][axis]));
        let is_close = |&([y, x], position): &([usize; 2], [f64; 2])| {
            let own =
                in_pixels(patch.lines(rect.top + y as u64).map(|line| line.at(patch.column(rect.left + x as u64))));
            let allowed = |axis: usize| (ERROR_MAX * spans[axis].min(1.0)).max(ERROR_OF_ROUNDING);
            (0..2).all(|axis| (own[axis] - position[axis]).abs() <= allowed(axis))
        };
        let [least, most] = plane.limits();
        let is_torn = rect.height.max(rect.width) <= 4 && (0..2).any(|axis| most[axis] - least[axis] > TEAR_PIXELS);
        if is_torn || !positions.iter().all(is_close) {
            return None;
        }
        if self.method != Method::Nearest {
            let reach = spans.map(|span| if span < AVERAGED_FROM { 1.0 } else { span.min(REACH_MAX.into()) });
            // So that the last digits of a platform's sine do not count.
            patch.reach = fixed(reach).map(|reach| (reach as u32 + 128) & !255);
        }
        Some(patch)
    }
}
