//! Sorts the files of several grids into layers, so that of any two which overlap, the later one lies on top.
//!
//! Files of one grid share a layer wherever that order allows, since no seam shows within a layer.
//! journal/the-order-of-files-on-several-grids.md has the reasons.

use std::collections::{BTreeSet, HashMap};

use seamline_model::Rect;

use crate::rects;

pub(super) struct File {
    /// The number of its grid.
    pub grid: usize,
    /// Its first row and column on that grid, and those beyond its last.
    pub span: [[i64; 2]; 2],
    /// The pixels of the map in which it may show.
    pub footprint: Vec<Rect>,
}

#[derive(Default)]
struct Layer {
    /// From the lowest up.
    files: Vec<usize>,
    /// The other layers that have a later file over one of these. No chain of them leads back here.
    above: BTreeSet<usize>,
}

impl File {
    fn overlaps(&self, other: &File) -> bool {
        let ([first, end], [other_first, other_end]) = (self.span, other.span);
        match self.grid == other.grid {
            true => (0..2).all(|axis| first[axis] < other_end[axis] && other_first[axis] < end[axis]),
            false => {
                self.footprint.iter().any(|own| other.footprint.iter().any(|rect| own.intersection(*rect).is_some()))
            }
        }
    }
}

/// The places of each layer's files, with the layers and their files from the lowest up. `None` if that takes more than
/// so many layers.
pub(super) fn layers(files: &[File], most: usize) -> Option<Vec<Vec<usize>>> {
    let side = cell_side(files);
    let (mut layers, mut layer_of) = (Vec::<Layer>::new(), Vec::new());
    let (mut of_grid, mut in_cell) = (HashMap::<usize, Vec<usize>>::new(), HashMap::<_, Vec<usize>>::new());
    for (place, file) in files.iter().enumerate() {
        seamline_io::pulse::beat();
        let mut beneath = BTreeSet::new();
        for cell in file.footprint.iter().flat_map(|&rect| rects::cells(rect, side, side)) {
            let earlier = in_cell.entry((cell.top, cell.left)).or_default();
            beneath.extend(earlier.iter().filter(|&&other| file.overlaps(&files[other])).map(|&other| layer_of[other]));
            earlier.push(place);
        }
        let candidates = of_grid.entry(file.grid).or_default();
        let joined = candidates.iter().copied().find(|&layer| !must_lie_under(&layers, layer, &beneath));
        let joined = joined.unwrap_or_else(|| {
            candidates.push(layers.len());
            layers.push(Layer::default());
            layers.len() - 1
        });
        if layers.len() > most {
            return None;
        }
        for lower in beneath.into_iter().filter(|&lower| lower != joined) {
            layers[lower].above.insert(joined);
        }
        layers[joined].files.push(place);
        layer_of.push(joined);
    }
    Some(in_order(layers))
}

/// With this side, the footprints together touch a few cells for each of them.
fn cell_side(files: &[File]) -> usize {
    let sides = Vec::from_iter(files.iter().flat_map(|file| &file.footprint).map(|rect| rect.height.max(rect.width)));
    let squares = sides.iter().map(|&side| (side as u128).pow(2)).sum::<u128>();
    (squares / sides.len().max(1) as u128).isqrt().max(1) as usize
}

/// Whether a layer has to lie under any of some others.
fn must_lie_under(layers: &[Layer], layer: usize, others: &BTreeSet<usize>) -> bool {
    if others.iter().all(|&other| other == layer) {
        return false;
    }
    let (mut is_seen, mut waiting) = (vec![false; layers.len()], vec![layer]);
    while let Some(lower) = waiting.pop() {
        if !layers[lower].above.is_disjoint(others) {
            return true;
        }
        waiting.extend(layers[lower].above.iter().filter(|&&upper| !std::mem::replace(&mut is_seen[upper], true)));
    }
    false
}

/// Where no overlap decides, a layer has the place of its last file.
fn in_order(mut layers: Vec<Layer>) -> Vec<Vec<usize>> {
    let mut lower_ones = vec![0; layers.len()];
    layers.iter().flat_map(|layer| &layer.above).for_each(|&upper| lower_ones[upper] += 1);
    let turn = |layers: &[Layer], layer: usize| (layers[layer].files.last().copied(), layer);
    let mut free = BTreeSet::from_iter((0..layers.len()).filter(|&at| lower_ones[at] == 0).map(|at| turn(&layers, at)));
    let mut ordered = Vec::new();
    while let Some((_, lowest)) = free.pop_first() {
        let Layer { files, above } = std::mem::take(&mut layers[lowest]);
        ordered.push(files);
        for upper in above {
            lower_ones[upper] -= 1;
            free.extend((lower_ones[upper] == 0).then(|| turn(&layers, upper)));
        }
    }
    assert_eq!(ordered.len(), layers.len(), "some layers lie above each other in a ring");
    ordered
}
