//! A district's constraints with a halo: the variables of other districts that lie within some distance of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use seamline_model::graph::{Graph, Piece, Region, Variable};
use seamline_model::{InputError, TileId};

use super::reduction::Reduction;
use crate::district::{self, District, Districts};
use crate::ragged::Ragged;

/// What a district forbids, or `None` if that is all of some variable's labels.
pub(super) fn constraints_of(graph: &dyn Graph, tiles: Range<u32>) -> Result<Option<Piece>, InputError> {
    Ok(Reduction::without_elimination(&District::read(graph, tiles)?.joined).kernel())
}

/// The patch around a district's constraints. Its halo has the nearest districts first, and as many as fit in `bytes_max`.
pub(super) fn around(
    graph: &dyn Graph,
    districts: Districts,
    (tiles, centre): (&Range<u32>, &Arc<Piece>),
    radius: u32,
    bytes_max: u64,
) -> Result<Piece, InputError> {
    let district_of = |variable: &Variable| districts.around(variable.tile).start;
    let (mut parts, mut bytes) = (vec![centre.clone()], centre.extent().bytes());
    let mut seen = BTreeSet::from([tiles.start]);
    // The distance of each variable that has been reached, by its district and number.
    let mut reached: BTreeMap<(u32, u64), u32> =
        centre.variables[centre.own..].iter().map(|ghost| ((district_of(ghost), ghost.number), 1)).collect();
    loop {
        reached.retain(|(district, _), distance| *distance <= radius && !seen.contains(district));
        let Some((&(next, _), _)) = reached.iter().min_by_key(|&(_, distance)| distance) else { break };
        seen.insert(next);
        let Some(other) = constraints_of(graph, districts.around(TileId(next)))? else { continue };
        let start = |variable: &Variable| reached.get(&(next, variable.number)).copied().unwrap_or(u32::MAX);
        let distances = spread(&other, other.variables.iter().map(start).collect(), radius);
        let part = crop(&other, |place| place < other.own && distances[place] <= radius);
        bytes += part.extent().bytes();
        if bytes > bytes_max {
            break;
        }
        parts.push(Arc::new(part));
        for (ghost, &distance) in other.variables.iter().zip(&distances).skip(other.own) {
            let known = reached.entry((district_of(ghost), ghost.number)).or_insert(distance);
            *known = distance.min(*known);
        }
    }
    let own: BTreeSet<u64> = parts.iter().flat_map(|part| part.own_variables()).map(|it| it.number).collect();
    district::join_by(&parts, |variable| own.contains(&variable.number)).ok_or_else(|| district::incoherent(graph))
}

/// Extends distances through a piece's own variables, up to the radius.
fn spread(piece: &Piece, mut distances: Vec<u32>, radius: u32) -> Vec<u32> {
    let pairs = (0..).zip(&piece.regions).flat_map(|(i, region)| region.scope.iter().map(move |&it| (it, i)));
    let regions_of: Ragged<u32> = Ragged::grouped(piece.variables.len(), pairs);
    for distance in 1..radius {
        for variable in 0..piece.own {
            if distances[variable] != distance {
                continue;
            }
            for &member in regions_of[variable].iter().flat_map(|&region| &piece.regions[region as usize].scope) {
                distances[member as usize] = distances[member as usize].min(distance + 1);
            }
        }
    }
    distances
}

/// The piece of some of another's own variables.
fn crop(piece: &Piece, is_kept: impl Fn(usize) -> bool) -> Piece {
    let regions = || piece.regions.iter().filter(|region| region.scope.iter().any(|&it| is_kept(it as usize)));
    let members = regions().flat_map(|region| region.scope.iter().map(|&it| it as usize));
    let ghosts: BTreeSet<usize> = members.filter(|&member| !is_kept(member)).collect();
    let (mut part, mut places) =
        (Piece { tables: piece.tables.clone(), ..Piece::default() }, vec![0; piece.variables.len()]);
    for (variable, scores) in piece.own_scores().enumerate().filter(|&(variable, _)| is_kept(variable)) {
        places[variable] = part.variables.len() as u32;
        part.variables.push(piece.variables[variable]);
        part.scores.extend(scores);
    }
    part.own = part.variables.len();
    for ghost in ghosts {
        places[ghost] = part.variables.len() as u32;
        part.variables.push(piece.variables[ghost]);
    }
    for region in regions() {
        let scope = region.scope.iter().map(|&member| places[member as usize]).collect();
        part.regions.push(Region { scope, children: Vec::new(), ..*region });
    }
    part
}
