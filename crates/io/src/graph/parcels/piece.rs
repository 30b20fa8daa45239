//! One tile of the map, as a piece.

use seamline_model::graph::{Piece, Region, Variable};
use seamline_model::{Rect, TileId, Tiling};

use super::land::{BLOCK, Cell, Kind, Land, Plan, cells};

/// A region that touches the tile. The tile of its first parcel owns it.
struct Found {
    number: u64,
    scope: Vec<Cell>,
    plan: Plan,
}

/// The fields of a window, each worked out once.
struct Fields {
    window: Rect,
    sites: Vec<Cell>,
}

impl Fields {
    fn at(&self, cell: Cell) -> Cell {
        self.sites[place(self.window, cell)]
    }
}

fn place(rect: Rect, cell: Cell) -> usize {
    (cell.y as u64 - rect.top) as usize * rect.width + (cell.x as u64 - rect.left) as usize
}

pub fn make(land: &Land, tiling: Tiling, tile: TileId) -> Piece {
    let rect = tiling.rect(tile);
    let window = land.around(rect, BLOCK - 1);
    let fields = Fields { window, sites: cells(window).map(|cell| land.field(cell)).collect() };
    let found = regions(land, rect, &fields);
    let own: Vec<Cell> = cells(rect).filter(|&cell| land.has(cell)).collect();
    let mut ghosts: Vec<Cell> = found.iter().flat_map(|it| &it.scope).filter(|it| !it.is_in(rect)).copied().collect();
    ghosts.sort_unstable();
    ghosts.dedup();

    let tile_of = |cell: Cell| match cell.is_in(rect) {
        true => tile,
        false => tiling.at(cell.y as u64 / tiling.edge(), cell.x as u64 / tiling.edge()),
    };
    let labels = land.map.labels;
    let variable = |&cell: &Cell| Variable { number: land.number(cell), labels, tile: tile_of(cell), count: None };
    let variables = own.iter().chain(&ghosts).map(variable).collect();
    let mut piece = Piece { tile, variables, own: own.len(), ..Piece::default() };

    let truth = |&cell: &Cell| land.truth(cell, if cell.is_in(window) { fields.at(cell) } else { land.field(cell) });
    piece.features.annotations = own.iter().chain(&ghosts).map(truth).collect();
    let truths = own.iter().zip(&piece.features.annotations);
    if land.map.features {
        piece.scores = vec![0; own.len() * labels as usize];
        piece.features.variables = truths.flat_map(|(&cell, &truth)| land.features(cell, truth)).collect();
        piece.features.regions = found.iter().flat_map(|it| it.plan.features).collect();
    } else {
        piece.scores.reserve_exact(own.len() * labels as usize);
        piece.ceiling = truths.map(|(&cell, &truth)| i128::from(land.scores(cell, truth, &mut piece.scores))).sum();
    }

    // Only cells at the very start of a tile can be without a parcel.
    let missing = rect.area() - own.len();
    let local = |cell: &Cell| match cell.is_in(rect) {
        true => (place(rect, *cell) - missing) as u32,
        false => (own.len() + ghosts.binary_search(cell).expect("each was listed")) as u32,
    };
    let region = |Found { number, scope, plan }| {
        let (scope, owner): (Vec<u32>, _) = (scope.iter().map(local).collect(), tile_of(scope[0]));
        Region { number, scope, table: plan.table, children: Vec::new(), count: None, owner }
    };
    piece.regions = found.into_iter().map(region).collect();
    piece
}

/// The regions with a parcel in `rect`, rising in number.
fn regions(land: &Land, rect: Rect, fields: &Fields) -> Vec<Found> {
    let mut found = Vec::with_capacity(3 * rect.area());
    let mut add = |anchor: Cell, kind: Kind, scope: Vec<Cell>, plan: Plan| {
        if scope.iter().any(|cell| cell.is_in(rect)) {
            found.push(Found { number: land.number(anchor) * 8 + kind as u64, scope, plan });
        }
    };
    for cell in cells(land.around(rect, BLOCK / 2)).filter(|&cell| land.has(cell)) {
        for kind in [Kind::Right, Kind::Down, Kind::Diagonal] {
            if let Some(ends) = land.edge(cell, kind) {
                add(cell, kind, ends.to_vec(), land.edge_plan(cell, kind, fields.at(ends[0]) == fields.at(ends[1])));
            }
        }
        if let Some((members, plan)) = land.block(cell, |cell| fields.at(cell)) {
            add(cell, Kind::Block, members, plan);
        }
    }
    for hub in land.hubs(rect) {
        let district = land.district(hub);
        let spokes = if hub.is_in(rect) { district } else { district.intersection(rect).expect("they meet") };
        for (cell, plan) in cells(spokes).filter_map(|cell| Some((cell, land.spoke(cell, hub)?))) {
            add(cell, Kind::Spoke, vec![cell, hub], plan);
        }
    }
    found.sort_by_key(|region| region.number);
    found
}
