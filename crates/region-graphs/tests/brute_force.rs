//! Random small graphs of every kind, in random tiles, against enumeration.

mod graphs;

use std::sync::Arc;

use graphs::{Recipe, Truth, run};
use proptest::prelude::*;
use seamline_model::graph::{Graph, MemoryGraph};
use seamline_model::{InputError, Lockstep, Program, Record, TileId, Turn};
use seamline_region_graphs::{LabelConfig, Labeling, Marginals, MarginalsConfig};

fn config() -> ProptestConfig {
    ProptestConfig { cases: 96, failure_persistence: None, ..ProptestConfig::default() }
}

proptest! {
    #![proptest_config(config())]

    /// Every round's bound is true, the score is the labeling's, and the scout finds the optimum or the contradiction.
    #[test]
    fn labelings_are_optimal_and_bounds_true(recipe: Recipe, tighten: bool) {
        let (whole, graph) = recipe.make();
        let config = LabelConfig { tolerance: 0.0, max_rounds: 60, tighten, ..LabelConfig::default() };
        let job = run(&Labeling::new(graph.clone(), config).unwrap());
        let Some(best) = Truth::of(&whole, recipe.unit()).best else {
            prop_assert_eq!(&job.done["status"], "infeasible");
            return Ok(());
        };
        job.check_bounds(recipe.in_model_units(best));
        let score = whole.score(&graph.labels(&job.outputs)).unwrap();
        prop_assert_eq!(job.done["score"].as_f64(), Some(recipe.in_model_units(score)));
        // With many labels no single move sees every labeling.
        prop_assert!(score == best || (recipe.many_labels && job.done["status"] != "converged"));
    }

    /// Several districts, and tiles that sleep, so that records of any ages meet.
    #[test]
    fn tiles_alone_keep_the_bound_true(recipe: Recipe, tighten: bool, district_tiles in 1..3u32, tolerance in 0.0..0.02) {
        let (whole, graph) = recipe.make();
        let config = LabelConfig { tolerance, max_rounds: 40, tighten, ..LabelConfig::default() };
        let job = run(&Labeling::new(graph.clone(), config).unwrap().in_districts_of(district_tiles));
        match Truth::of(&whole, recipe.unit()).best {
            Some(best) => job.check_bounds(recipe.in_model_units(best)),
            None => prop_assert!(job.done["score"].is_null()),
        }
        if let Some(score) = job.done["score"].as_f64() {
            prop_assert_eq!(whole.score(&graph.labels(&job.outputs)).map(|score| recipe.in_model_units(score)), Some(score));
        }
    }

    /// However the districts disagree, the witness gives a labeling or the contradiction.
    #[test]
    fn districts_find_a_labeling_or_prove_that_there_is_none(recipe: Recipe, max_rounds in 5..20u32) {
        let (whole, graph) = Recipe { forbids: true, many_labels: false, ..recipe }.make();
        let config = LabelConfig { max_rounds, ..LabelConfig::default() };
        let job = run(&Labeling::new(graph.clone(), config).unwrap().in_districts_of(1));
        let marginals = Marginals::new(graph.clone(), MarginalsConfig { max_rounds, ..Default::default() }).unwrap();
        let is_feasible = Truth::of(&whole, 1.0).best.is_some();
        prop_assert_eq!(run(&marginals.in_districts_of(1)).done["status"] == "infeasible", !is_feasible);
        prop_assert_eq!(job.done["status"] == "infeasible", !is_feasible, "{}", job.done);
        prop_assert!(!is_feasible || whole.score(&graph.labels(&job.outputs)).is_some(), "{}", job.done);
    }

    /// A window that has moved on may meet a dead end, but that proves nothing.
    #[test]
    fn small_windows_claim_no_contradiction_falsely(recipe: Recipe, window_bytes in 0..3000u64) {
        let (whole, graph) = Recipe { forbids: true, many_labels: false, ..recipe }.make();
        let config = LabelConfig { max_rounds: 5, ..LabelConfig::default() };
        let job = run(&Labeling::new(graph, config).unwrap().in_districts_of(1).in_windows_of(window_bytes));
        prop_assert!(job.done["status"] != "infeasible" || Truth::of(&whole, 1.0).best.is_none());
    }

    #[test]
    fn log_z_is_bounded_in_every_round(recipe: Recipe, district_tiles in 0..3u32, counts: bool, temperature in 0.3..3.0) {
        let (whole, graph) = Recipe { counts, ..recipe }.make();
        let config = MarginalsConfig { temperature, max_rounds: 30, ..MarginalsConfig::default() };
        let marginals = Marginals::new(graph.clone(), config).unwrap();
        let job = run(&if district_tiles > 0 { marginals.in_districts_of(district_tiles) } else { marginals });
        let truth = Truth::of(&whole, temperature * recipe.unit());
        prop_assume!(truth.best.is_some());
        for report in &job.reports {
            prop_assert!(report["log_z_bound"].as_f64().unwrap() >= truth.log_z - 1e-12, "{report} < {}", truth.log_z);
        }
        for (row, exact) in job.marginals(graph.header()).iter().zip(&truth.marginals) {
            prop_assert!((row.iter().sum::<f32>() - 1.0).abs() < 1e-5 && row.len() == exact.len());
        }
    }

    /// A tree in any tiles, or a small graph of any shape in one tile.
    #[test]
    fn marginals_are_exact_where_no_bucket_is_split(recipe: Recipe, is_tree: bool) {
        let recipe = Recipe { is_tree, many_labels: false, tiles: if is_tree { recipe.tiles } else { 1 }, ..recipe };
        let (whole, graph) = recipe.make();
        let job = run(&Marginals::new(graph.clone(), MarginalsConfig { tolerance: 1e-6, ..Default::default() }).unwrap());
        let truth = Truth::of(&whole, recipe.unit());
        prop_assert_eq!(&job.done["status"], if truth.best.is_some() { "converged" } else { "infeasible" });
        prop_assume!(truth.best.is_some());
        prop_assert!((job.done["log_z_bound"].as_f64().unwrap() - truth.log_z).abs() < 2e-5, "{} {}", job.done, truth.log_z);
        for (found, exact) in job.marginals(graph.header()).concat().into_iter().zip(truth.marginals.concat()) {
            prop_assert!((f64::from(found) - exact).abs() < 1e-5, "{found} is not {exact}");
        }
    }

    #[test]
    fn a_tree_is_proven_optimal(recipe: Recipe) {
        let (whole, graph) = Recipe { is_tree: true, ..recipe }.make();
        prop_assume!(Truth::of(&whole, 1.0).best.is_some());
        let job = run(&Labeling::new(graph, LabelConfig { tolerance: 1e-5, ..Default::default() }).unwrap());
        let [bound, score] = ["bound", "score"].map(|key| job.done[key].as_f64().unwrap());
        prop_assert!(job.done["status"] == "converged" || bound - score < 1e-6, "{}", job.done);
    }

    /// Under the user's counting numbers the problem does not depend on the tiles.
    #[test]
    fn counted_marginals_are_the_same_in_any_tiles(recipe: Recipe) {
        let solve = |tiles| {
            let (_, graph) = Recipe { counts: true, forbids: false, many_labels: false, tiles, ..recipe }.make();
            let config = MarginalsConfig { temperature: 3.0, tolerance: 1e-5, max_rounds: 5000, patience: None };
            let job = run(&Marginals::new(graph.clone(), config).unwrap());
            assert_eq!(job.done["status"], "converged");
            (job.done["log_z_bound"].as_f64().unwrap(), job.marginals(graph.header()).concat())
        };
        let (alone, split) = (solve(1), solve(recipe.tiles));
        prop_assert!((alone.0 - split.0).abs() < 1e-3, "{} is not {}", alone.0, split.0);
        prop_assert!(alone.1.iter().zip(&split.1).all(|(a, b)| (a - b).abs() < 2e-3));
    }
}

#[test]
fn a_tile_refuses_saved_labels_that_are_not_its_own() {
    let has_two_tiles = |graph: &Arc<MemoryGraph>| graph.header().tiles == 2;
    let graph = (0..).map(|seed| Recipe { seed, tiles: 2, ..Recipe::default() }.make().1).find(has_two_tiles).unwrap();
    let labeling = Labeling::new(graph, LabelConfig::default()).unwrap();
    let mut job = Lockstep::new(&labeling);
    job.step().unwrap();
    let (tile, records) = (TileId(0), job.records());
    let inbox = &seamline_model::inbox(&labeling, tile, |other| &records[other.0 as usize]);
    let advance = |output| {
        let record = &Record { output, ..records[0].clone() };
        labeling.advance(Turn { tile, round: 1, directive: &[], record, state: &[], inbox, partial_sums: &[] })
    };
    assert!(advance(records[0].output.clone()).is_ok());
    for output in [records[0].output.iter().map(|byte| !byte).collect(), records[1].output.clone()] {
        assert!(matches!(advance(output), Err(InputError::Changed(_))));
    }
}
