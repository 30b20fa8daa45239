//! Tiles with a small cut: METIS halves the graph, again and again.
//!
//! Halving it ourselves, and not asking for all parts at once, buys three things. No tile is empty or above its limit,
//! which METIS does not promise. Tiles with close numbers lie close together, so a shard has a short border. And METIS
//! never meets a part without vertices, of which it complains on standard output.

use metis::Idx;
use seamline_model::graph::Piece;

use super::bisection::bisect;

/// A variable is tied to this many that follow it in a scope. Small regions become cliques, large ones thick rings.
const REACH: usize = 2;
/// Tiles are planned this many thousandths full. The halvings share the rest, and use it to find smaller cuts.
const FILL: usize = 800;

/// The tile of each variable, with at most `tile` variables to a tile.
pub fn partition(graph: &Piece, tile: usize) -> Vec<u32> {
    let mut tile_of = vec![0; graph.own];
    if graph.own <= tile {
        return tile_of;
    }
    let plan = |variables: usize| (variables * 1000).div_ceil(tile * FILL).min(variables);
    let (mut tiles, mut stack) = (0, vec![(Part::of(graph), plan(graph.own))]);
    while let Some((part, planned)) = stack.pop() {
        if part.variables.len() <= tile {
            part.variables.iter().for_each(|&variable| tile_of[variable as usize] = tiles);
            tiles += 1;
            continue;
        }
        let planned = planned.max(part.variables.len().div_ceil(tile));
        let spare = planned * tile * 1000 / part.variables.len() - 1000;
        let halvings = planned.next_power_of_two().ilog2() as usize;
        let sides = part.halve((planned / 2) as f32 / planned as f32, (spare / halvings).max(1) as Idx);
        stack.push((part.side(&sides, 1), planned - planned / 2));
        stack.push((part.side(&sides, 0), planned / 2));
    }
    tile_of
}

/// Some variables and the weighted ties between them, as compressed rows.
#[derive(Default)]
struct Part {
    variables: Vec<u32>,
    starts: Vec<Idx>,
    others: Vec<Idx>,
    weights: Vec<Idx>,
}

impl Part {
    fn of(graph: &Piece) -> Part {
        let mut ties = Vec::new();
        for scope in graph.regions.iter().map(|region| &region.scope) {
            for (i, &variable) in scope.iter().enumerate() {
                let steps = (1..=REACH).filter(|&step| 2 * step < scope.len() || 2 * step == scope.len() && i < step);
                let others = steps.map(|step| scope[(i + step) % scope.len()]);
                ties.extend(others.flat_map(|other| [(variable, other), (other, variable)]));
            }
        }
        ties.sort_unstable();
        let mut part = Part { variables: (0..graph.own as u32).collect(), starts: vec![0], ..Part::default() };
        let mut runs = ties.chunk_by(|a, b| a == b).peekable();
        for variable in 0..graph.own as u32 {
            while let Some(run) = runs.next_if(|run| run[0].0 == variable) {
                part.others.push(run[0].1 as Idx);
                part.weights.push(run.len() as Idx);
            }
            part.starts.push(part.others.len() as Idx);
        }
        part
    }

    /// The side, 0 or 1, of each variable, with about `share` of them on side 0, give or take `imbalance` thousandths.
    /// Neither side is empty.
    fn halve(&self, share: f32, imbalance: Idx) -> Vec<Idx> {
        let count = self.variables.len();
        let mut sides = vec![0; count];
        if !self.others.is_empty() {
            sides = bisect(&self.starts, &self.others, &self.weights, share, imbalance);
        }
        if sides.iter().all(|&side| side == sides[0]) {
            let first = ((share * count as f32) as usize).clamp(1, count - 1);
            sides = (0..count).map(|variable| Idx::from(variable >= first)).collect();
        }
        sides
    }

    fn side(&self, sides: &[Idx], side: Idx) -> Part {
        let kept = || (0..sides.len()).filter(|&variable| sides[variable] == side);
        let mut places = vec![0; sides.len()];
        (0..).zip(kept()).for_each(|(place, variable)| places[variable] = place);
        let mut part = Part { starts: vec![0], ..Part::default() };
        for variable in kept() {
            let ties = self.starts[variable] as usize..self.starts[variable + 1] as usize;
            for tie in ties.filter(|&tie| sides[self.others[tie] as usize] == side) {
                part.others.push(places[self.others[tie] as usize]);
                part.weights.push(self.weights[tie]);
            }
            part.variables.push(self.variables[variable]);
            part.starts.push(part.others.len() as Idx);
        }
        part
    }
}
