//! The map of parcels, and folders of chunks. What NumPy writes is tested in tests/test_graphs.py.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::sync::Arc;

use proptest::prelude::*;
use seamline_io::graph::{GraphSource, Options, export};
use seamline_model::graph::{FORBIDDEN, Graph, MemoryGraph, Piece, Table};
use seamline_model::{InputError, TileId};

fn open(model: &str, tile: Option<u64>) -> Result<Arc<dyn Graph>, InputError> {
    let described = GraphSource::describe(model, Options { tile, memory_bytes: Some(1 << 30), ..Options::default() })?;
    // As a node gets it.
    serde_json::from_value::<GraphSource>(serde_json::to_value(described).unwrap()).unwrap().open()
}

fn exported(graph: &dyn Graph) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    export::<Box<dyn Error>>(graph, folder.path(), &|_| {}).unwrap();
    folder
}

fn name(folder: &impl AsRef<Path>) -> &str {
    folder.as_ref().to_str().unwrap()
}

/// Checks all that the pieces promise, alone and to each other. Gives a line for each variable and region that does
/// not depend on the tiles or the scale.
fn contents(graph: &dyn Graph) -> Vec<String> {
    let header = graph.header();
    let units = |scores: &[i64]| -> Vec<_> {
        scores.iter().map(|&it| (it != FORBIDDEN).then(|| i128::from(it) << (32 - header.fraction_bits))).collect()
    };
    let (mut lines, mut ceiling, mut tiles) = (Vec::new(), 0, BTreeMap::new());
    let mut regions: BTreeMap<u64, (String, Vec<TileId>)> = BTreeMap::new();
    for tile in (0..header.tiles).map(TileId) {
        let (piece, neighbours) = (graph.read(tile).unwrap(), graph.neighbours(tile));
        piece.check(header, tile, &neighbours).unwrap();
        assert!(neighbours.iter().all(|&other| other != tile && graph.neighbours(other).contains(&tile)));
        assert!(piece.variables.iter().all(|it| *tiles.entry(it.number).or_insert(*it) == *it));
        ceiling += piece.ceiling << (32 - header.fraction_bits);
        let row = |features: &[f32], at: usize, width: u32| features[at * width as usize..][..width as usize].to_vec();
        for (at, (variable, scores)) in piece.variables.iter().zip(piece.own_scores()).enumerate() {
            let truth = piece.features.annotations.get(at).filter(|&&label| label != u32::MAX);
            let features = row(&piece.features.variables, at, header.variable_features);
            lines.push(format!("{} {:?}", variable.number, (variable.count, units(scores), features, truth)));
        }
        let numbers = |scope: &[u32]| scope.iter().map(|&it| piece.variables[it as usize].number).collect::<Vec<_>>();
        for (at, region) in piece.regions.iter().enumerate() {
            let table = match region.table {
                Table::Dense(table) => units(&piece.tables[table as usize]),
                Table::Potts { cost } => units(&[cost]),
                Table::Robust { cost, cap } => units(&[cost, cap]),
            };
            let children: Vec<_> =
                region.children.iter().map(|&it| numbers(&piece.regions[it as usize].scope)).collect();
            let features = row(&piece.features.regions, at, header.region_features);
            let line = format!("{:?}", (numbers(&region.scope), table, region.count, children, features));
            let owners = region.scope.iter().map(|&it| piece.variables[it as usize].tile).collect();
            let (first, unseen) = regions.entry(region.number).or_insert((line.clone(), owners));
            assert_eq!(*first, line);
            unseen.retain(|&other| other != tile);
            lines.extend((region.owner == tile).then_some(line));
        }
    }
    assert!(regions.values().all(|(_, unseen)| unseen.is_empty()), "each tile has every region that touches it");
    assert_eq!(lines.len() as u64, header.variables + regions.len() as u64);
    lines.push(format!("ceiling {ceiling}"));
    lines.sort();
    lines
}

#[test]
fn the_map_is_the_same_for_any_tiles() {
    for model in
        ["regions:1", "regions:3,labels=2", "regions:50", "regions:9411,labels=3", "regions:2500,features,labels=9"]
    {
        let whole = contents(&*open(model, Some(u64::MAX)).unwrap());
        for tile in [1, 32, 1000, 2401, 8192] {
            assert!(contents(&*open(model, Some(tile)).unwrap()) == whole, "{model} in tiles of {tile}");
        }
    }
}

#[test]
fn any_tile_of_a_huge_map_is_made_alone() {
    let graph = open("regions:1e12,seed=5", None).unwrap();
    for tile in [0, 77_777_777, graph.header().tiles - 1].map(TileId) {
        graph.read(tile).unwrap().check(graph.header(), tile, &graph.neighbours(tile)).unwrap();
    }
    let piece = graph.read(TileId(77_777_777)).unwrap();
    let mut degrees = vec![0; piece.variables.len()];
    piece.regions.iter().flat_map(|region| &region.scope).for_each(|&variable| degrees[variable as usize] += 1);
    assert!(degrees.iter().any(|&degree| degree > 250), "it has a hub");
    assert!(piece.regions.iter().any(|region| region.scope.len() > 15 && piece.is_cut(region)));
    for bad in ["regions:", "regions:0", "regions:1.5", "regions:1e13", "regions:9,labels=1", "regions:9,sed=1"] {
        assert!(matches!(open(bad, None), Err(InputError::Invalid(_))), "{bad}");
    }
}

/// A graph with everything in it.
fn menagerie(seed: u64) -> Piece {
    let (mut random, mut graph) = (fastrand::Rng::with_seed(seed), Piece::default());
    let entries = |random: &mut fastrand::Rng, count: u32| -> Vec<i64> {
        (0..count).map(|_| if random.u8(..9) == 0 { FORBIDDEN } else { random.i64(-999..999) }).collect()
    };
    let mut order: Vec<u32> = (0..24).map(|i| graph.add_variable(&entries(&mut random, 1 + i % 4))).collect();
    let mut seen = Vec::new();
    for _ in 0..12 {
        random.shuffle(&mut order);
        let mut child = None;
        for arity in 2..random.usize(3..6) {
            let (scope, mut set) = (&order[..arity], order[..arity].to_vec());
            set.sort_unstable();
            if seen.contains(&set) {
                break;
            }
            seen.push(set);
            let table = match random.u8(..3) {
                0 if arity == 2 => Table::Potts { cost: random.i64(0..99) },
                1 => Table::Robust { cost: random.i64(0..99), cap: random.i64(0..199) },
                _ => graph.add_table(entries(&mut random, scope.iter().map(|&i| 1 + i % 4).product())),
            };
            let region = graph.add_region(scope, table);
            graph.regions[region as usize].children.extend(child.replace(region).filter(|_| random.bool()));
            graph.regions[region as usize].count = random.bool().then(|| random.f32());
        }
    }
    graph.variables[3].count = Some(0.5);
    graph.features.variables = (0..graph.own * 3).map(|_| random.f32()).collect();
    graph.features.regions = (0..graph.regions.len() * 2).map(|_| random.f32()).collect();
    graph.features.annotations = graph.variables.iter().map(|it| random.u32(..it.labels + 1).wrapping_sub(1)).collect();
    graph
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn chunks_hold_what_was_written(seed: u64, tile in 1..30usize, bits in prop::sample::select(vec![0, 20])) {
        let graph = MemoryGraph::in_ranges(&menagerie(seed), bits, tile);
        let (folder, wanted) = (exported(&graph), contents(&graph));
        let as_chunks = open(name(&folder), None).unwrap();
        prop_assert_eq!(as_chunks.header().tiles, graph.header().tiles);
        prop_assert_eq!(&contents(&*as_chunks), &wanted);
        prop_assert_eq!(&contents(&*open(name(&folder), Some(7)).unwrap()), &wanted);
    }
}

#[test]
fn a_damaged_chunk_is_bad_input_or_another_sound_graph() {
    let folder = exported(&MemoryGraph::in_ranges(&menagerie(1), 20, 12));
    let (path, mut random) = (folder.path().join("chunk-1.npz"), fastrand::Rng::with_seed(2));
    let good = std::fs::read(&path).unwrap();
    for _ in 0..150 {
        let mut bytes = good.clone();
        (0..random.u8(1..4))
            .for_each(|_| bytes[random.usize(..good.len())] = *random.choice(b"\0\x01\x02\xff019").unwrap());
        std::fs::write(&path, bytes).unwrap();
        match open(name(&folder), random.bool().then_some(5)) {
            Ok(graph) => drop(contents(&*graph)),
            Err(error) => assert!(matches!(error, InputError::Invalid(_) | InputError::TooLarge(_)), "{error}"),
        }
    }
}

#[test]
fn a_tile_needs_only_its_neighbours_files_and_notices_a_change() {
    let map = open("regions:3600,labels=4", Some(100)).unwrap();
    let folder = exported(&*map);
    let graph = open(name(&folder), None).unwrap();
    assert!(contents(&*graph) == contents(&*map));
    let (tile, chunk) = (TileId(0), |tile: TileId| folder.path().join(format!("chunk-{}.npz", tile.0)));
    let (piece, neighbours) = (graph.read(tile).unwrap(), graph.neighbours(tile));
    assert!(neighbours.len() <= 4);
    for far in (1..graph.header().tiles).map(TileId).filter(|far| !neighbours.contains(far)) {
        std::fs::remove_file(chunk(far)).unwrap();
    }
    assert!(graph.read(tile).unwrap() == piece);
    std::fs::copy(chunk(neighbours[0]), chunk(neighbours[1])).unwrap();
    assert!(matches!(graph.read(tile), Err(InputError::Changed(_))));
}
