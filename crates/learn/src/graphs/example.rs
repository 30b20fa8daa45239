//! The annotated part of a piece.
//!
//! As on a grid, an unlabeled variable is left out of the model, which keeps the loss convex. It is left one label, and
//! its regions go; a robust region only loses that variable. Every tile that has a region decides the same of it.

use seamline_model::graph::{FORBIDDEN, Piece, Region, Table, UNLABELED};

/// The piece without what is unlabeled. Each variable has an annotation afterwards, if only [`UNLABELED`].
pub fn annotated(given: &Piece, region_features: usize) -> Piece {
    let mut piece = given.clone();
    piece.features.annotations.resize(piece.variables.len(), UNLABELED);
    let annotations = &piece.features.annotations;
    if !annotations.contains(&UNLABELED) {
        return piece;
    }
    let mut rest = &mut piece.scores[..];
    for (variable, &label) in given.own_variables().iter().zip(annotations) {
        let scores = rest.split_off_mut(..variable.labels as usize).expect("a score for each label");
        if label == UNLABELED {
            scores.fill(FORBIDDEN);
            scores[0] = 0;
        }
    }

    let (mut places, mut regions, mut features) = (Vec::new(), Vec::new(), Vec::new());
    for (place, region) in given.regions.iter().enumerate() {
        places.push(regions.len() as u32);
        if let Some(region) = annotated_region(given, region, annotations) {
            regions.push(region);
            features.extend(&given.features.regions[place * region_features..][..region_features]);
        }
    }
    regions.iter_mut().flat_map(|region| &mut region.children).for_each(|child| *child = places[*child as usize]);
    (piece.regions, piece.features.regions) = (regions, features);
    piece
}

fn annotated_region(piece: &Piece, region: &Region, annotations: &[u32]) -> Option<Region> {
    let scope: Vec<u32> = region.scope.iter().copied().filter(|&it| annotations[it as usize] != UNLABELED).collect();
    if scope.len() == region.scope.len() {
        return Some(region.clone());
    }
    let tiles = || scope.iter().map(|&variable| piece.variables[variable as usize].tile);
    let remains = matches!(region.table, Table::Robust { .. }) && scope.len() > 1 && tiles().any(|it| it == piece.tile);
    let owner = tiles().find(|&tile| tile == region.owner).or(tiles().next()).filter(|_| remains)?;
    Some(Region { scope, owner, children: Vec::new(), ..*region })
}
