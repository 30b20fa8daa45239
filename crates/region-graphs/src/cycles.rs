//! Tightening: regions without scores over short cycles (Sontag, Meltzer, Globerson, Jaakkola and Weiss, 2008).
//!
//! The candidates are the triangles and the chordless squares, smallest first. Each side of one is a joint, which every
//! region that holds both its variables must agree with; that alone ties regions that overlap in a pair. A cycle's own
//! region is added only once its sides are *frustrated*: no labeling of the cycle is the best for all of them.

use std::collections::{BTreeMap, BTreeSet};

use super::width::Score;
use seamline_model::TileId;
use seamline_model::graph::{Piece, Region};

use super::projection::{Projection, entries};
use super::scores::max;
use super::subproblem::Subproblem;
use crate::ties::{Cycle, Joint, Ties, can_be_tied};

/// The most entries in a cycle's region.
const ENTRIES_MAX: u64 = 1 << 16;
/// The most candidates for each variable, and entries in all of them.
pub(crate) const CYCLES_PER_VARIABLE: usize = 8;
pub(crate) const TOTAL_ENTRIES_MAX: u64 = 1 << 23;
/// Cycles are not followed through a hub, nor into a region of more variables than this.
const DEGREE_MAX: usize = 64;
const ARITY_MAX: usize = 6;

type Pair = [u32; 2];

fn pair(a: u32, b: u32) -> Pair {
    [a.min(b), a.max(b)]
}

/// For each tile that owns one of `regions`, its joints and candidates.
pub(crate) fn plan<'a>(piece: &Piece, regions: impl Iterator<Item = &'a Region>) -> BTreeMap<TileId, Ties> {
    let mut regions_with: BTreeMap<Pair, Vec<&Region>> = BTreeMap::new();
    for region in regions.filter(|region| region.scope.len() <= ARITY_MAX && can_be_tied(piece, region)) {
        for (i, &a) in region.scope.iter().enumerate() {
            region.scope[..i].iter().for_each(|&b| regions_with.entry(pair(a, b)).or_default().push(region));
        }
    }
    let sizes = |scope: &[u32]| scope.iter().map(|&v| piece.variables[v as usize].labels).collect::<Vec<_>>();
    let sides =
        |cycle: &[u32]| (0..cycle.len()).map(|i| pair(cycle[i], cycle[(i + 1) % cycle.len()])).collect::<Vec<_>>();
    // A cycle goes to the tile that is home to most of its sides.
    let host = |cycle: &[u32]| {
        let homes: Vec<TileId> = sides(cycle).iter().map(|side| regions_with[side][0].owner).collect();
        *homes.iter().max_by_key(|&home| homes.iter().filter(|&other| other == home).count()).expect("sides")
    };
    let cycles = candidates(piece, &regions_with);

    // The sides that get a joint, and the tiles whose cycles need it.
    let overlaps = regions_with.iter().filter(|(_, regions)| regions.len() > 1);
    let mut users: BTreeMap<Pair, BTreeSet<TileId>> = overlaps.map(|(&side, _)| (side, BTreeSet::new())).collect();
    for cycle in &cycles {
        for side in sides(cycle) {
            users.entry(side).or_default().insert(host(cycle));
        }
    }
    let (mut plans, mut places) = (BTreeMap::<TileId, Ties>::new(), BTreeMap::new());
    for (side, mut tiles) in users {
        let (regions, home) = (&regions_with[&side], regions_with[&side][0].owner);
        tiles.extend(regions.iter().map(|region| region.owner));
        for &tile in &tiles {
            let joints = &mut plans.entry(tile).or_default().joints;
            places.insert((tile, side), joints.len());
            joints.push(Joint {
                scope: side.map(|variable| piece.variables[variable as usize].number).to_vec(),
                sizes: sizes(&side),
                regions: regions.iter().filter(|region| region.owner == tile).map(|region| region.number).collect(),
                child: None,
                home,
                copies: tiles.iter().copied().filter(|&other| tile == home && other != home).collect(),
            });
        }
    }
    for cycle in &cycles {
        let tile = host(cycle);
        let place = |variable| cycle.iter().position(|&other| other == variable).expect("a side of this cycle");
        let sides = sides(cycle).into_iter().map(|side| (places[&(tile, side)], side.map(place))).collect();
        plans.entry(tile).or_default().cycles.push(Cycle { sizes: sizes(cycle), sides });
    }
    plans
}

/// The cycles, each from its lowest variable round.
fn candidates(piece: &Piece, regions_with: &BTreeMap<Pair, Vec<&Region>>) -> Vec<Vec<u32>> {
    let mut next = vec![Vec::new(); piece.variables.len()];
    for &[a, b] in regions_with.keys() {
        next[a as usize].push(b);
        next[b as usize].push(a);
    }
    let beyond = |variable: u32, low: u32| {
        let all = Some(&next[variable as usize]).filter(|all| all.len() <= DEGREE_MAX);
        all.into_iter().flatten().copied().filter(move |&other| other > low)
    };
    let size = |cycle: &[u32]| entries(cycle.iter().map(|&variable| piece.variables[variable as usize].labels));
    let mut cycles: Vec<Vec<u32>> = Vec::new();
    for a in 0..next.len() as u32 {
        let mut found = Vec::new();
        for (b, c) in beyond(a, a).flat_map(|b| beyond(a, b).map(move |c| (b, c))) {
            match regions_with.get(&[b, c]) {
                Some(regions) if regions.iter().any(|region| region.scope.contains(&a)) => {}
                Some(_) => found.push(vec![a, b, c]),
                None => {
                    let closes =
                        |&d: &u32| regions_with.contains_key(&pair(d, c)) && !regions_with.contains_key(&[a, d]);
                    found.extend(beyond(b, a).filter(closes).map(|d| vec![a, b, d, c]));
                }
            }
        }
        found.retain(|cycle| size(cycle) <= ENTRIES_MAX);
        found.sort_by_key(|cycle| size(cycle));
        cycles.extend(found.into_iter().take(8 * CYCLES_PER_VARIABLE));
    }
    cycles.sort_by_key(|cycle| size(cycle));
    let mut total = 0;
    let fits = |cycle: &Vec<u32>| {
        total += size(cycle);
        total <= TOTAL_ENTRIES_MAX
    };
    cycles.into_iter().take(CYCLES_PER_VARIABLE * next.len()).take_while(fits).collect()
}

impl Subproblem<'_> {
    /// How far the dual would fall at once if a cycle's region were added and its sides believed as `beliefs` says.
    pub fn frustration(&self, cycle: &Cycle, beliefs: &[Vec<Score>]) -> Score {
        let mut together = vec![0; entries(cycle.sizes.clone()) as usize];
        for (joint, places) in &cycle.sides {
            Projection::new(&cycle.sizes, places).spread(&beliefs[*joint], &mut together);
        }
        -max(&together)
    }
}
