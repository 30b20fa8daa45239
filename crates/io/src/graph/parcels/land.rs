//! What lies where on the map.
//!
//! | Thing | What it is | In the graph |
//! |---|---|---|
//! | field | A Voronoi cell of about 36 parcels, all of one true class | |
//! | edge | Most sides of a parcel, and one diagonal in two | Potts, on average stronger inside a field |
//! | block | The parcels of a 5 x 5 square that seem to share its centre's field | Robust P^n Potts |
//! | district | 48 x 48 parcels. A third of its fields have its own class, and so has its *hub* | Potts, from the hub to one parcel in 8 |

use seamline_model::Rect;
use seamline_model::graph::{Score, Table};

use super::ParcelMap;

pub const BLOCK: i64 = 5;
pub const DISTRICT: i64 = 48;
pub const SPOKE_STEP: i64 = 8;
const FIELD: i64 = 6;

pub const VARIABLE_FEATURES: usize = 16;
/// Whether a region is an edge, how alike an edge's ends look, whether it is a block, and whether it is a spoke.
pub const REGION_FEATURES: usize = 4;

/// What the true label gains. With the usual noise, of deviation 18, it is the best of 180 about 2 times in 3.
const SIGNAL: Score = 55;

/// A place on the lattice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cell {
    pub y: i64,
    pub x: i64,
}

impl Cell {
    pub fn moved(self, down: i64, right: i64) -> Cell {
        Cell { y: self.y + down, x: self.x + right }
    }

    pub fn is_in(self, rect: Rect) -> bool {
        (rect.top..rect.bottom()).contains(&(self.y as u64)) && (rect.left..rect.right()).contains(&(self.x as u64))
    }

    pub fn rect(self) -> Rect {
        Rect { top: self.y as u64, left: self.x as u64, height: 1, width: 1 }
    }
}

/// The cells of a rectangle, row by row.
pub fn cells(rect: Rect) -> impl Iterator<Item = Cell> {
    (rect.top..rect.bottom())
        .flat_map(move |y| (rect.left..rect.right()).map(move |x| Cell { y: y as i64, x: x as i64 }))
}

/// The regions that a parcel may be the anchor of.
#[derive(Clone, Copy)]
pub enum Kind {
    Right,
    Down,
    Diagonal,
    Block,
    Spoke,
}

/// What a random number is drawn for.
#[derive(Clone, Copy)]
enum Draw {
    Site,
    Class,
    District,
    Edges,
    Membership,
    Noise,
}

/// A region, before it is placed in a piece.
pub struct Plan {
    pub table: Table,
    pub features: [f32; REGION_FEATURES],
}

pub struct Land {
    pub map: ParcelMap,
    pub height: i64,
    pub width: i64,
    /// The cells at the start of the first row that hold no parcel.
    missing: i64,
}

impl Land {
    pub fn new(map: ParcelMap) -> Land {
        let width = (map.variables - 1).isqrt() + 1;
        let height = map.variables.div_ceil(width);
        Land { map, height: height as i64, width: width as i64, missing: (height * width - map.variables) as i64 }
    }

    pub fn has(&self, cell: Cell) -> bool {
        (0..self.width).contains(&cell.x) && cell.y < self.height && cell.y * self.width + cell.x >= self.missing
    }

    pub fn number(&self, cell: Cell) -> u64 {
        (cell.y * self.width + cell.x - self.missing) as u64
    }

    /// The part of the lattice within `margin` of `rect`.
    pub fn around(&self, rect: Rect, margin: i64) -> Rect {
        let (top, left) = (rect.top.saturating_sub(margin as u64), rect.left.saturating_sub(margin as u64));
        let bottom = (rect.bottom() + margin as u64).min(self.height as u64);
        let right = (rect.right() + margin as u64).min(self.width as u64);
        Rect { top, left, height: (bottom - top) as usize, width: (right - left) as usize }
    }

    /// The hubs of the districts that meet `rect`. A district that the map's edge cuts short may have none.
    pub fn hubs(&self, rect: Rect) -> impl Iterator<Item = Cell> {
        let centres = |from: u64, to: u64| {
            (from as i64 / DISTRICT..=(to as i64 - 1) / DISTRICT).map(|i| i * DISTRICT + DISTRICT / 2)
        };
        let hubs = centres(rect.top, rect.bottom())
            .flat_map(move |y| centres(rect.left, rect.right()).map(move |x| Cell { y, x }));
        hubs.filter(|&hub| self.has(hub))
    }

    pub fn district(&self, hub: Cell) -> Rect {
        let corner = hub.moved(-DISTRICT / 2, -DISTRICT / 2).rect();
        self.around(Rect { height: DISTRICT as usize, width: DISTRICT as usize, ..corner }, 0)
    }

    /// The nearest of the sites that lie one to each square of a coarser lattice. It stands for the field.
    pub fn field(&self, cell: Cell) -> Cell {
        let site = |square: Cell| {
            let bits = self.draw(Draw::Site, square);
            Cell {
                y: square.y * FIELD + (bits as u16 as i64) % FIELD,
                x: square.x * FIELD + (bits >> 16) as i64 % FIELD,
            }
        };
        let sites = (0..9).map(|i| site(Cell { y: cell.y / FIELD + i / 3 - 1, x: cell.x / FIELD + i % 3 - 1 }));
        sites.min_by_key(|site| (site.y - cell.y).pow(2) + (site.x - cell.x).pow(2)).expect("there are nine")
    }

    /// The true class of a parcel of `field`.
    pub fn truth(&self, cell: Cell, field: Cell) -> u32 {
        let is_hub = cell.y % DISTRICT == DISTRICT / 2 && cell.x % DISTRICT == DISTRICT / 2;
        let (own, place) = (self.draw(Draw::Class, field), if is_hub { cell } else { field });
        let of_district = self.draw(Draw::District, Cell { y: place.y / DISTRICT, x: place.x / DISTRICT });
        (if is_hub || own.is_multiple_of(3) { of_district } else { own } >> 32) as u32 % self.map.labels
    }

    /// Appends a parcel's scores, and returns the best.
    pub fn scores(&self, cell: Cell, truth: u32, into: &mut Vec<Score>) -> Score {
        let (key, gain) = (self.draw(Draw::Noise, cell) as u32, self.map.noise as i32 * 512 / 100);
        let mut scores = [0; 256];
        let scores = &mut scores[..self.map.labels as usize];
        (0..).zip(scores.iter_mut()).for_each(|(label, score)| *score = (bell(key, label) * gain) >> 12);
        scores[truth as usize] += SIGNAL as i32;
        into.extend(scores.iter().map(|&score| Score::from(score)));
        scores.iter().copied().max().map_or(0, Score::from)
    }

    /// A parcel's features: its class's signature, which is the same for every seed, and noise.
    pub fn features(&self, cell: Cell, truth: u32) -> impl Iterator<Item = f32> {
        let (key, noise) = (self.draw(Draw::Noise, cell) as u32, self.map.noise as f32 / 100.0);
        let signature = mix(truth.into()) as u32;
        (0..VARIABLE_FEATURES as u32)
            .map(move |i| (bell(signature, i) as f32 + 1.25 * noise * bell(key, i) as f32) / 148.0)
    }

    /// The ends of one of the edges that `cell` anchors, if it is there.
    pub fn edge(&self, cell: Cell, kind: Kind) -> Option<[Cell; 2]> {
        let bits = self.draw(Draw::Edges, cell) >> (16 * kind as u32);
        let ends = match (kind, bits % 16) {
            (Kind::Right, 1..) => [cell, cell.moved(0, 1)],
            (Kind::Down, 1..) => [cell, cell.moved(1, 0)],
            (Kind::Diagonal, 0..4) => [cell, cell.moved(1, 1)],
            (Kind::Diagonal, 4..8) => [cell.moved(0, 1), cell.moved(1, 0)],
            _ => return None,
        };
        ends.iter().all(|&end| self.has(end)).then_some(ends)
    }

    pub fn edge_plan(&self, cell: Cell, kind: Kind, is_inside_field: bool) -> Plan {
        let luck = (self.draw(Draw::Edges, cell) >> (16 * kind as u32 + 4)) % 16;
        let cost = luck as Score + if is_inside_field { 8 } else { 0 };
        Plan { table: self.potts(cost), features: [1.0, cost as f32 / 23.0, 0.0, 0.0] }
    }

    /// The parcels of the block whose centre is `cell`, if it is a centre. One in 16 is wrongly in or out.
    pub fn block(&self, cell: Cell, field: impl Fn(Cell) -> Cell) -> Option<(Vec<Cell>, Plan)> {
        if cell.y % BLOCK != 0 || cell.x % BLOCK != 0 {
            return None;
        }
        let errors = self.draw(Draw::Membership, cell);
        let errors = errors & errors >> 32 & mix(errors) & mix(errors) >> 32;
        let square = (0..BLOCK * BLOCK).map(|i| (i, cell.moved(i / BLOCK - BLOCK / 2, i % BLOCK - BLOCK / 2)));
        let members =
            square.filter(|&(i, other)| self.has(other) && (field(other) == field(cell)) != (errors >> i & 1 == 1));
        let members: Vec<Cell> = members.map(|(_, member)| member).collect();
        let cost = if self.map.features { 1 } else { 6 };
        let table = Table::Robust { cost, cap: cost * members.len().div_ceil(3) as Score };
        (members.len() > 2).then_some((members, Plan { table, features: [0.0, 0.0, 1.0, 0.0] }))
    }

    /// The tie from `cell` to the hub of its district, if it has one.
    pub fn spoke(&self, cell: Cell, hub: Cell) -> Option<Plan> {
        let is_tied = (cell.x + 3 * cell.y) % SPOKE_STEP == 1 && self.has(cell) && cell != hub;
        is_tied.then(|| Plan { table: self.potts(5), features: [0.0, 0.0, 0.0, 1.0] })
    }

    fn potts(&self, cost: Score) -> Table {
        Table::Potts { cost: if self.map.features { 1 } else { cost } }
    }

    fn draw(&self, purpose: Draw, cell: Cell) -> u64 {
        mix(mix(self.map.seed.wrapping_mul(8) + purpose as u64) ^ (cell.y as u64) << 32 ^ cell.x as u32 as u64)
    }
}

/// The output function of SplitMix64.
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

/// The sum of four random bytes, less its mean: nearly normal, with deviation 148.
fn bell(key: u32, index: u32) -> i32 {
    let bits = key.wrapping_add(index.wrapping_mul(0x9e37_79b9));
    let bits = (bits ^ bits >> 16).wrapping_mul(0x7feb_352d);
    let bits = (bits ^ bits >> 15).wrapping_mul(0x846c_a68b);
    let bits = bits ^ bits >> 16;
    let pairs = (bits & 0x00ff_00ff) + (bits >> 8 & 0x00ff_00ff);
    ((pairs & 0xffff) + (pairs >> 16)) as i32 - 510
}
