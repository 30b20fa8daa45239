//! UAI files in, tiles, and the competition's formats out.

use std::path::{Path, PathBuf};

use proptest::prelude::*;
use seamline_io::graph::{Whole, read_uai};
use seamline_io::{GraphLabelFile, GraphMarginalFile};
use seamline_model::InputError;
use seamline_model::graph::{
    FORBIDDEN, Graph, Piece, SCORE_MAX, Table, decode_labels, decode_marginals, encode_labels, encode_marginals,
};

const MEMORY: u64 = 64 << 20;
const MODEL: &str = "MARKOV\n3\n2 3 2\n5\n1 0\n2 1 0\n3 0 1 2\n0\n1 0\n\n2 0.5 2\n6 1 2 3 0 5 6\n\
                     12 1 1 1 1 1 1 1 1 1 1 1 1e-400\n1 7\n2 4 0.25\n";

fn read(model: impl AsRef<[u8]>, evidence: Option<&str>) -> Result<Whole, InputError> {
    let folder = tempfile::tempdir().unwrap();
    let (path, evidence_path) = (folder.path().join("m.uai"), folder.path().join("m.evid"));
    // Tables that are no probabilities under that heading, and empty evidence, are refused by default.
    let is_trusted = model.as_ref().starts_with(b"BAYES #")
        || evidence.is_some_and(|it| matches!(it.trim().chars().next(), None | Some('#')));
    std::fs::write(&path, model).unwrap();
    std::fs::write(&evidence_path, evidence.unwrap_or_default()).unwrap();
    read_uai(&path, evidence.map(|_| &*evidence_path), MEMORY, is_trusted)
}

fn nats(whole: &Whole, units: i128) -> f64 {
    units as f64 / (1u64 << whole.fraction_bits) as f64
}

#[test]
fn scores_are_logs_rounded_up() {
    let whole = read(MODEL, None).unwrap();
    let tiny = (2.0 * 6.0 * 7.0 * 0.25f64).ln() - 400.0 * 10f64.ln();
    for (labels, exact) in [([0, 1, 0], (0.5 * 3.0 * 7.0 * 4.0f64).ln()), ([1, 2, 1], tiny)] {
        let excess = nats(&whole, whole.graph.score(&labels).unwrap()) - exact;
        assert!((0.0..2e-9).contains(&excess), "{excess}");
    }
    assert_eq!(whole.graph.score(&[1, 1, 0]), None);
    let ceiling = whole.cut(1).pieces().iter().map(|piece| piece.ceiling).sum();
    assert!((nats(&whole, ceiling) - (2.0 * 6.0 * 7.0 * 4.0f64).ln()).abs() < 1e-9);
    assert_eq!(
        read(MODEL.replace("MARKOV", "BAYES # a comment").replace('\n', "\r\n"), None).unwrap().graph,
        whole.graph
    );
}

#[test]
fn factors_over_the_same_variables_are_one_region() {
    let whole = read("MARKOV 2 2 3 2 2 0 1 2 1 0 6 1 2 3 4 5 0 6 7 11 13 17 19 23", None).unwrap();
    assert_eq!(whole.graph.regions.len(), 1);
    for (labels, product) in [([0, 0], 7.0), ([0, 1], 26.0), ([0, 2], 57.0), ([1, 0], 44.0), ([1, 1], 85.0f64)] {
        assert!((nats(&whole, whole.graph.score(&labels).unwrap()) - product.ln()).abs() < 1e-9, "{labels:?}");
    }
    assert_eq!(whole.graph.score(&[1, 2]), None);
    assert!((nats(&whole, whole.graph.ceiling) - (5.0 * 23.0f64).ln()).abs() < 1e-9, "each factor's own maximum");
}

#[test]
fn both_dialects_of_evidence_forbid_the_other_labels() {
    let observed = read(MODEL, Some("2 1 2 2 0")).unwrap().graph;
    assert_eq!(observed.scores[2..], [FORBIDDEN, FORBIDDEN, 0, 0, FORBIDDEN]);
    assert_eq!(read(MODEL, Some("1\n2 1 2 2 0\n")).unwrap().graph, observed);
    assert_eq!(read(MODEL, Some("1 1 2")).unwrap().graph, read(MODEL, Some("1 1 1 2")).unwrap().graph);
    for nothing in ["", "0", "1\n0\n"] {
        assert_eq!(read(MODEL, Some(nothing)).unwrap().graph, read(MODEL, None).unwrap().graph);
    }
}

#[test]
fn each_mistake_is_named_with_its_place() {
    let mistakes = [
        ("MARKOV", "MARKOW", "line 1, column 1: a UAI model begins with MARKOV"),
        ("\n3\n2 3", "\n0\n2 3", "line 2, column 1: the number of variables is 0"),
        ("2 3 2\n", "2 0 2\n", "line 3, column 3: variable 1 has 0 labels"),
        ("2 3 2\n", "2 -3 2\n", "line 3, column 3: the label count of variable 1 is \"-3\""),
        ("2 1 0\n", "2 1 3\n", "line 6, column 5: factor 1 names variable 3"),
        ("2 1 0\n", "2 1 1\n", "line 6, column 5: variable 1 is repeated in the scope of factor 1"),
        ("6 1 2", "5 1 2", "line 12, column 1: factor 1 has 5 entries; its scope needs 6"),
        ("0.5 2", "-0.5 2", "line 11, column 3: entry 0 of factor 0, \"-0.5\", is negative"),
        ("0.5 2", "0.5 NaN", "line 11, column 7: entry 1 of factor 0, \"NaN\", is NaN"),
        ("0.5 2", "0.5 inf", "is infinite"),
        (" 0.25", "", "line 15, column 3: the file ends before entry 1 of the 2 of factor 4"),
        ("0.25", "0.25 9", "line 15, column 10: \"9\" follows the last of the 5 tables"),
    ];
    for (good, bad, message) in mistakes {
        let error = read(MODEL.replacen(good, bad, 1), None).unwrap_err();
        assert!(matches!(&error, InputError::Invalid(why) if why.contains(message)), "{error}");
    }
    let evidence =
        [("2 0 1", "but 2 numbers follow"), ("1 3 0", "only 0 to 2"), ("1 0 2", "not 2"), ("2 0 0 0 1", "and as")];
    for (bad, message) in evidence {
        let error = read(MODEL, Some(bad)).unwrap_err().to_string();
        assert!(error.contains("m.evid, line 1") && error.contains(message), "{error}");
    }
}

#[test]
fn what_would_not_fit_is_refused_before_it_is_allocated() {
    let scope: String = (0..80).map(|variable| format!(" {variable}")).collect();
    let wide = format!("MARKOV 80 {} 1\n80{scope}\n4 1 1 1 1", "2 ".repeat(80));
    for model in [&wide, "MARKOV 2 100000 100000 1\n2 0 1 10000000000 1", "MARKOV 1\n4000000000 0"] {
        let error = read(model, None).unwrap_err();
        assert!(
            matches!(&error, InputError::TooLarge(why) if why.contains("line 2") && why.contains("memory")),
            "{error}"
        );
    }
}

/// Whatever the reader lets through must be a graph that a solver can trust.
fn check(outcome: Result<Whole, InputError>) {
    let whole = match outcome {
        Ok(whole) => whole,
        Err(error) => return assert!(error.to_string().contains(", line "), "{error}"),
    };
    for piece in whole.cut(2).pieces() {
        let mut entries = piece.scores.iter().chain(piece.tables.iter().flatten());
        assert!(entries.all(|&entry| entry == FORBIDDEN || entry.abs() <= SCORE_MAX));
        for region in &piece.regions {
            let Table::Dense(table) = region.table else { panic!("a UAI table is dense") };
            assert_eq!(piece.tables[table as usize].len() as u32, piece.sizes(region).product::<u32>());
        }
    }
}

fn word() -> impl Strategy<Value = String> {
    prop_oneof![4 => "[0-6]", 1 => "[0-9]{1,22}", 1 => "-?[0-9.]{1,3}(e-?[0-9]{1,9})?", 1 => "|nan|inf|#|\\PC{1,3}"]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn fuzzed_words(changes in prop::collection::vec((any::<prop::sample::Index>(), word()), 1..4)) {
        let mut words: Vec<&str> = MODEL.split_whitespace().collect();
        changes.iter().for_each(|(place, word)| *place.get_mut(&mut words) = word);
        check(read(words.join(" "), None));
    }

    #[test]
    fn fuzzed_bytes(changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 0..4), cut in 0..2 * MODEL.len()) {
        let mut bytes = MODEL.as_bytes().to_vec();
        changes.iter().for_each(|(place, byte)| *place.get_mut(&mut bytes) = *byte);
        bytes.truncate(cut);
        check(read(bytes, None));
    }

    #[test]
    fn fuzzed_evidence(words in prop::collection::vec(word(), 0..7)) {
        check(read(MODEL, Some(&words.join(" "))));
    }
}

/// A lattice whose variables are numbered at random, so that only a partitioner can find its shape.
fn shuffled_lattice(side: usize) -> Whole {
    let mut graph = Piece::default();
    let mut at: Vec<u32> = (0..side * side).map(|_| graph.add_variable(&[0, 1])).collect();
    fastrand::Rng::with_seed(1).shuffle(&mut at);
    for i in 0..side * side {
        for j in [(i % side + 1 < side).then_some(i + 1), (i + side < side * side).then_some(i + side)] {
            j.map(|j| graph.add_region(&[at[i], at[j]], Table::Potts { cost: 1 }));
        }
    }
    Whole { name: "a lattice".into(), graph, fraction_bits: 0, rounding: Default::default() }
}

#[test]
fn tiles_have_a_small_cut_and_are_the_same_everywhere() {
    let whole = shuffled_lattice(100);
    let cut = |tile| whole.cut(tile).pieces().to_vec();
    let pieces = cut(400);
    let cut_edges = pieces.iter().map(|piece| piece.extent().cut_links).sum::<u64>() / 4;
    // 32 squares, as many as there are tiles, would cut about 930. The exact figure shows any dependence on the
    // platform.
    assert_eq!(cut_edges, 1154);
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(|| assert!(cut(400) == pieces)))));
    for tile in [1, 2, 3, 32, 400, 9999, 10_000, u64::MAX] {
        let pieces = cut(tile);
        assert!(pieces.iter().all(|piece| (1..=tile).contains(&(piece.own as u64))));
        assert_eq!(pieces.len() == 1, tile >= 10_000);
    }
}

#[test]
fn answers_are_written_in_the_order_of_the_variables() {
    let graph = read(MODEL, None).unwrap().cut(2);
    let (folder, header) = (tempfile::tempdir().unwrap(), graph.header());
    let numbers = |piece: &Piece| piece.own_variables().iter().map(|v| v.number as usize).collect::<Vec<_>>();
    let labels = |name: &str| {
        let mut file = GraphLabelFile::create(&folder.path().join(name), header)?;
        for piece in graph.pieces().iter().rev() {
            let labels: Vec<u32> = numbers(piece).into_iter().map(|v| [1, 2, 0][v]).collect();
            file.write(&decode_labels(header, &encode_labels(piece, &labels)).unwrap())?;
        }
        file.finish()?.publish_in_new_folder().map(|()| std::fs::read(folder.path().join(name)).unwrap())
    };
    let marginals = |name: &str| {
        let mut file = GraphMarginalFile::create(&folder.path().join(name), header)?;
        let rows = [&[0.25, 0.75][..], &[0.5, 0.5, 1e-30], &[0.0, 1.0]];
        for piece in graph.pieces().iter().rev() {
            let values: Vec<f32> = numbers(piece).into_iter().flat_map(|v| rows[v]).copied().collect();
            file.write(&decode_marginals(header, &encode_marginals(piece, &values)).unwrap())?;
        }
        file.finish()?.publish_in_new_folder().map(|()| std::fs::read(folder.path().join(name)).unwrap())
    };
    assert_eq!(labels("a.uai.MAP").unwrap(), b"MAP\n3 1 2 0\n");
    assert_eq!(marginals("a.MAR").unwrap(), b"MAR\n3 2 0.25 0.75 3 0.5 0.5 1e-30 2 0.0 1.0\n");
    assert!(labels("a.npy").unwrap().ends_with(&[b'\n', 1, 2, 0]));
    let padded = [0.25f32, 0.75, 0.0, 0.5, 0.5, 1e-30, 0.0, 1.0, 0.0].map(f32::to_ne_bytes);
    assert!(marginals("b.npy").unwrap().ends_with(padded.as_flattened()));
    assert!(labels("b.MAR").is_err() && marginals("a.MAP").is_err());
}

#[test]
fn the_competition_models_give_their_proven_optima() {
    let Some(folder) = std::env::var_os("SEAMLINE_TEST_DATA").map(|data| Path::new(&data).join("uai")) else {
        return eprintln!("skipped: SEAMLINE_TEST_DATA is not set");
    };
    let reference: serde_json::Value =
        serde_json::from_slice(&std::fs::read(folder.join("reference.json")).unwrap()).unwrap();
    for (name, known) in reference.as_object().unwrap() {
        let evidence = Some(folder.join(format!("{name}.uai.evid"))).filter(|path: &PathBuf| path.exists());
        let whole = read_uai(&folder.join(format!("{name}.uai")), evidence.as_deref(), MEMORY, false).unwrap();
        let labels: Vec<u32> = serde_json::from_value(known["map_labels"].clone()).unwrap();
        let of_piece = |piece: &Piece| piece.variables.iter().map(|v| labels[v.number as usize]).collect::<Vec<_>>();
        let score = whole.cut(32).pieces().iter().map(|piece| piece.score(&of_piece(piece)).unwrap()).sum();
        assert!((nats(&whole, score) - known["map_score"].as_f64().unwrap()).abs() < 3e-7, "{name}");
    }
}
