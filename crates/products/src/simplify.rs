//! Simplifies the borders within one piece. Each border is simplified once, for the fragments on both its sides.
//!
//! The borders form a plane graph. Its *nodes* stay: the points where three or four edges meet, and those on the piece's
//! rim. Each *arc* between two nodes is simplified as by Douglas and Peucker, but a chord replaces a stretch only if the
//! two enclose no other vertex and the chord is no edge yet. An edge that crossed the chord would have to end in what
//! they enclose, so the graph keeps its topology: no polygon becomes invalid, and none gains or loses a neighbour.
//! All tests of that are in integers.

use crate::runs::Runs;

const NONE: u32 = u32::MAX;

/// The directions in which an edge may leave a vertex. The opposite of one is its number with the lowest bit flipped.
const LEFT: usize = 0;
const RIGHT: usize = 1;
const UP: usize = 2;
const DOWN: usize = 3;

/// A column and a row.
type Point = [i64; 2];

struct Vertex {
    place: [u16; 2],
    /// The vertex that each of its edges now leads to, by the direction in which that edge left it at first.
    links: [u32; 4],
    is_node: bool,
    is_dropped: bool,
    /// Whether its arc has been simplified.
    is_done: bool,
}

struct Graph {
    /// Row by row.
    vertices: Vec<Vertex>,
    /// Where each row's begin, and where the last one's end.
    row_starts: Vec<usize>,
    /// The piece's width and height.
    size: Point,
    /// In pixels, squared.
    tolerance: f64,
}

/// Says for each of the piece's [vertices](Runs::each_vertex) whether it is dropped. No vertex ends up further than
/// `tolerance` pixels from the edge that replaces it.
pub(crate) fn dropped_vertices(piece: &Runs, tolerance: f64) -> Vec<bool> {
    let (mut graph, mut arc) = (Graph::of(piece, tolerance), Vec::new());
    // An island has no node, and keeps its first vertex instead.
    for is_node in [true, false] {
        for start in 0..graph.vertices.len() {
            for direction in [LEFT, RIGHT, UP, DOWN] {
                let vertex = &graph.vertices[start];
                let next = graph.vertices.get(vertex.links[direction] as usize).filter(|_| vertex.is_node == is_node);
                if !vertex.is_done && next.is_some_and(|next| !next.is_node && !next.is_done) {
                    graph.follow(start as u32, direction, &mut arc);
                    graph.simplify(&arc);
                }
            }
        }
    }
    graph.vertices.iter().map(|vertex| vertex.is_dropped).collect()
}

/// A vertex of an arc.
#[derive(Clone, Copy)]
struct Step {
    vertex: u32,
    point: Point,
    /// Which of its links lead to the step before, and to the one after.
    back: usize,
    on: usize,
}

impl Graph {
    fn of(piece: &Runs, tolerance: f64) -> Graph {
        let (width, height) = (piece.rect.width, piece.rect.height);
        let (mut vertices, mut lowest) = (Vec::<Vertex>::new(), vec![NONE; width + 1]);
        piece.each_vertex(|y, x, [north_west, north_east, south_east, south_west]| {
            let (own, mut links) = (vertices.len() as u32, [NONE; 4]);
            let mut link = |direction: usize, other: u32| {
                links[direction] = other;
                vertices[other as usize].links[direction ^ 1] = own;
            };
            if north_west != south_west {
                link(LEFT, own - 1);
            }
            if north_west != north_east {
                link(UP, lowest[x]);
            }
            lowest[x] = own;
            let sides = [
                [north_west, south_west],
                [north_east, south_east],
                [north_west, north_east],
                [south_west, south_east],
            ];
            let is_junction = sides.iter().filter(|[one, other]| one != other).count() > 2;
            let is_node = is_junction || x == 0 || y == 0 || x == width || y == height;
            vertices.push(Vertex { place: [x as u16, y as u16], links, is_node, is_dropped: false, is_done: false });
        });
        let row_start = |row| vertices.partition_point(|vertex| usize::from(vertex.place[1]) < row);
        let row_starts = (0..height + 2).map(row_start).collect();
        Graph { vertices, row_starts, size: [width as i64, height as i64], tolerance: tolerance * tolerance }
    }

    fn point(&self, vertex: u32) -> Point {
        self.vertices[vertex as usize].place.map(i64::from)
    }

    /// Fills `arc` with the steps from `start` to the next node, or back to `start`.
    fn follow(&mut self, start: u32, mut on: usize, arc: &mut Vec<Step>) {
        arc.clear();
        arc.push(Step { vertex: start, point: self.point(start), back: on, on });
        let mut at = start;
        loop {
            at = self.vertices[at as usize].links[on];
            let (point, back, vertex) = (self.point(at), on ^ 1, &mut self.vertices[at as usize]);
            vertex.is_done = !vertex.is_node;
            if vertex.is_node || at == start {
                return arc.push(Step { vertex: at, point, back, on });
            }
            on = (0..4).find(|&other| other != back && vertex.links[other] != NONE).expect("it has two edges");
            arc.push(Step { vertex: at, point, back, on });
        }
    }

    fn simplify(&mut self, arc: &[Step]) {
        let mut stretches = vec![arc];
        while let Some(stretch) = stretches.pop() {
            let [first, between @ .., last] = stretch else { unreachable!("a stretch has two ends") };
            let distances = between.iter().map(|step| squared_distance(step.point, first.point, last.point));
            let Some((farthest, distance)) = distances.enumerate().max_by(|a, b| a.1.total_cmp(&b.1)) else { continue };
            if distance <= self.tolerance && self.may_join(first, last) {
                self.set_dropped(between, true);
                if !self.encloses_a_vertex(stretch, distance) {
                    self.vertices[first.vertex as usize].links[first.on] = last.vertex;
                    self.vertices[last.vertex as usize].links[last.back] = first.vertex;
                    continue;
                }
                self.set_dropped(between, false);
            }
            stretches.extend([&stretch[farthest + 1..], &stretch[..farthest + 2]]);
        }
    }

    fn set_dropped(&mut self, steps: &[Step], is_dropped: bool) {
        steps.iter().for_each(|step| self.vertices[step.vertex as usize].is_dropped = is_dropped);
    }

    /// Whether the chord would be a new edge. One along the rim might be an edge of the next piece.
    fn may_join(&self, first: &Step, last: &Step) -> bool {
        let is_along =
            |axis: usize| first.point[axis] == last.point[axis] && [0, self.size[axis]].contains(&first.point[axis]);
        let is_edge = self.vertices[first.vertex as usize].links.contains(&last.vertex);
        first.vertex != last.vertex && !is_edge && !is_along(0) && !is_along(1)
    }

    /// Whether any vertex lies on the stretch's chord, or between the two. The stretch's own have been dropped, and are
    /// within this squared distance of the chord.
    fn encloses_a_vertex(&self, stretch: &[Step], distance: f64) -> bool {
        let (first, last) = (stretch[0].point, stretch[stretch.len() - 1].point);
        let bounds = |axis: usize| {
            let along = stretch.iter().map(|step| step.point[axis]);
            along.fold((i64::MAX, 0), |(low, high), at| (low.min(at), high.max(at)))
        };
        let ((left, right), (top, bottom)) = (bounds(0), bounds(1));
        // What they enclose is no further from the chord than the stretch is. The margin is for rounding.
        let reach = distance * 1.001 + 0.001;
        (top as usize..=bottom as usize).any(|row| {
            let row = &self.vertices[self.row_starts[row]..self.row_starts[row + 1]];
            let from_left = &row[row.partition_point(|vertex| i64::from(vertex.place[0]) < left)..];
            let near = from_left.iter().take_while(|vertex| i64::from(vertex.place[0]) <= right);
            near.filter(|vertex| !vertex.is_dropped).map(|vertex| vertex.place.map(i64::from)).any(|point| {
                let is_near = point != first && point != last && squared_distance(point, first, last) <= reach;
                is_near && (is_on(point, first, last) || winding_number(point, stretch) != 0)
            })
        })
    }
}

/// Positive if `point` lies on one side of the line from `start` to `end`, and negative on the other.
fn side_of(point: Point, start: Point, end: Point) -> i64 {
    (end[0] - start[0]) * (point[1] - start[1]) - (end[1] - start[1]) * (point[0] - start[0])
}

/// The dot product of the steps from `origin` to two points.
fn dot(origin: Point, one: Point, other: Point) -> i64 {
    (one[0] - origin[0]) * (other[0] - origin[0]) + (one[1] - origin[1]) * (other[1] - origin[1])
}

fn is_on(point: Point, start: Point, end: Point) -> bool {
    side_of(point, start, end) == 0 && dot(point, start, end) <= 0
}

/// From a point to a segment.
fn squared_distance(point: Point, start: Point, end: Point) -> f64 {
    if dot(start, point, end) <= 0 {
        dot(start, point, point) as f64
    } else if dot(end, point, start) <= 0 {
        dot(end, point, point) as f64
    } else {
        (side_of(point, start, end) as f64).powi(2) / dot(start, end, end) as f64
    }
}

/// How often a stretch and its chord go around a point that lies on neither.
fn winding_number(point: Point, stretch: &[Step]) -> i64 {
    let edges = stretch.iter().zip(stretch[1..].iter().chain(&stretch[..1]));
    let turn = |(start, end): (&Step, &Step)| {
        let direction = i64::from(start.point[1] <= point[1]) - i64::from(end.point[1] <= point[1]);
        if direction != 0 && side_of(point, start.point, end.point).signum() == direction { direction } else { 0 }
    };
    edges.map(turn).sum()
}
