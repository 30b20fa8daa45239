use seamline_io::SceneSet;
use seamline_model::{Lockstep, Patch, Rect};
use serde_json::Value;

use super::tile::{Example, framed_annotations};
use super::*;
use crate::training::Nested;
use crate::training::testing::last_sums;

/// So noisy that neighbours matter, with wrong and unlabeled parcels.
const SCENES: &str = "scenes:2x30x34,seed=4,labels=3,bands=2,noise=200,unlabeled=15,wrong=10";

fn config(tile: u64, tolerance: f64) -> LearnConfig {
    LearnConfig {
        labels: 3,
        tile: Some(tile),
        tolerance,
        max_rounds: 3000,
        max_strength: Some(2.0),
        ..LearnConfig::default()
    }
}

fn learning(config: &LearnConfig, isa: Isa) -> (Learning, Plan) {
    let scenes = SceneSet::describe(SCENES).unwrap().open().unwrap();
    let plan = Plan::survey(&scenes, config, None, isa).unwrap();
    (Learning::new(scenes, &plan, config, isa).unwrap(), plan)
}

fn ending(job: &Lockstep) -> Value {
    serde_json::from_str(job.verdicts().last().unwrap().ending.as_ref().unwrap()).unwrap()
}

/// The sums of all tiles after so many rounds at fixed weights.
fn sums_at(job: &Learning, weights: &[f32], rounds: Round) -> Sums {
    let directive = Trainer::output(TileId(0), weights);
    let advance = |turn: Turn<'_>| job.advance(Turn { directive: &directive, ..turn }).unwrap();
    last_sums(job, rounds, weights.len(), advance)
}

/// Holds a gradient against central differences of the loss, along each weight that is not at a limit.
fn check_gradient(job: &Learning, every: usize, sums: impl Fn(&[f32]) -> Sums) {
    let unknowns = &job.trainer.unknowns;
    let nudge = |(at, unknown): (usize, &crate::training::Unknown)| {
        (0.7 * unknown.start + 0.02 * (at % 5) as f32).clamp(unknown.limits.0, unknown.limits.1)
    };
    let weights: Vec<f32> = unknowns.iter().enumerate().map(nudge).collect();
    let (gradient, mut steepest) = (sums(&weights).gradient, 0.0f64);
    for at in (0..weights.len()).step_by(every).filter(|&at| weights[at] > unknowns[at].limits.0) {
        let loss = |change: f32| {
            let mut moved = weights.clone();
            moved[at] += change;
            (f64::from(moved[at]), sums(&moved).loss.get())
        };
        let (low, high) = (loss(-1e-3), loss(1e-3));
        let (found, wanted) = (gradient[at].get(), (high.1 - low.1) / (high.0 - low.0));
        assert!(
            (found - wanted).abs() < 0.02 + 1e-3 * wanted.abs(),
            "weight {at}: {found}, but differences give {wanted}"
        );
        steepest = steepest.max(wanted.abs());
    }
    assert!(steepest > 10.0, "the loss is too flat to show anything");
}

fn with_everything(config: LearnConfig) -> LearnConfig {
    LearnConfig { learn_penalty: true, margin: 0.5, class_weights: vec![1.0, 3.0, 2.0], ..config }
}

#[test]
fn the_gradient_is_exact_though_the_messages_have_not_converged() {
    for config in [config(100, 1e-7), with_everything(config(100, 1e-7))] {
        let (job, _) = learning(&config, Isa::best());
        let (scene, inbox) = (&*job.parts[0].scene, [None; 4]);
        let framed = framed_annotations(&job, scene, scene.extent()).unwrap();
        let example = Example::read(&job, scene, scene.extent(), &framed).unwrap().unwrap();
        let visit = |state, passes| seamline_soft::Visit { state, prefix: &[], inbox, passes, statistics: true };
        let state = example.visit(&job.trainer.weights(&[]), visit(&[], 1)).0.state;
        check_gradient(&job, 1, |weights| {
            let (outcome, sums) = example.visit(weights, visit(&state, 0));
            assert!(outcome.disagreement > 1e-3);
            sums
        });
    }
}

#[test]
fn the_gradient_of_a_split_model_is_that_of_its_converged_loss() {
    let (job, _) = learning(&with_everything(config(13, 1e-7)), Isa::best());
    check_gradient(&job, 3, |weights| sums_at(&job, weights, 40));
}

#[test]
fn blended_and_nested_training_reach_one_optimum_split_and_unsplit() {
    let mut optima = Vec::new();
    for (tile, lag, is_nested) in [(100, 4, false), (11, 4, false), (11, 9, false), (100, 1, true), (11, 1, true)] {
        let (program, _) = learning(&LearnConfig { lag: Some(lag), ..config(tile, 1e-4) }, Isa::best());
        let nested = Nested { program: &program, tolerance: 2e-5, keeps_messages: true };
        let job = Lockstep::run(if is_nested { &nested } else { &program }).unwrap();
        let done = ending(&job);
        assert_eq!(done["status"], "converged", "tile {tile}, lag {lag}: {done}");
        optima.push((done["objective"].as_f64().unwrap(), crate::training::decode_weights(&job.records()[0].output)));
    }
    for (objective, weights) in &optima {
        assert!((objective - optima[0].0).abs() < 2e-5, "{objective} is not {}", optima[0].0);
        let furthest = weights.iter().zip(&optima[0].1).map(|(a, b)| (a - b).abs()).fold(0.0, f32::max);
        assert!(furthest < 0.01, "a weight differs by {furthest}");
    }
}

#[test]
fn no_instruction_set_changes_a_bit() {
    let runs = Isa::available().into_iter().map(|isa| {
        let (program, plan) = learning(&LearnConfig { max_rounds: 12, windows: Some(3), ..config(16, 0.0001) }, isa);
        (plan, Lockstep::run(&program).unwrap().verdicts().to_vec())
    });
    assert!(runs.collect::<Vec<_>>().windows(2).all(|pair| pair[0] == pair[1]));
}

#[test]
fn a_job_keeps_to_its_needs() {
    let (program, _) = learning(&with_everything(config(16, 0.01)), Isa::best());
    let (needs, record) = (program.needs(), Record::default());
    let turn = Turn { tile: TileId(0), round: 0, directive: &[], record: &record, state: &[], inbox: &[], tally: &[] };
    let step = program.advance(turn).unwrap().unwrap();
    let verdict = program.judge(0, &[], &step.sums);
    assert!(step.state.len() as u64 <= needs.state_bytes && step.record.output.len() as u64 <= needs.output_bytes);
    assert_eq!(step.sums.len() as u64, needs.sums_bytes);
    assert_eq!((verdict.memo.len() + verdict.directive.len()) as u64, needs.verdict_bytes);
}

#[test]
fn a_loss_that_runs_away_fails_the_job_and_leaves_no_result() {
    let (program, _) = learning(&config(100, 0.01), Isa::best());
    let healthy = sums_at(&program, &program.trainer.weights(&[]), 1);
    let memos = program.judge(1, &[], &healthy.encode()).memo;
    for loss in [1e9, f64::NAN, f64::INFINITY] {
        let mut sums = healthy.clone();
        sums.loss.add(loss);
        let verdict = program.judge(2, &memos, &sums.encode());
        assert!(verdict.best_round == 0 && verdict.ending.unwrap().contains("training diverged in round 2"));
    }
}

#[test]
fn the_grid_of_some_weights_is_the_same_in_any_rectangles() {
    let config = LearnConfig { labels: 5, windows: Some(4), ..LearnConfig::default() };
    let scenes = SceneSet::describe("scenes:1x150x140,labels=5,bands=3").unwrap().open().unwrap();
    let plan = Plan::survey(&scenes, &config, None, Isa::best()).unwrap();
    let start: Vec<f32> = plan.unknowns(&config).iter().map(|unknown| unknown.start).collect();
    let weights = plan.weights(&config, &Trainer::output(TileId(0), &start)).unwrap();
    assert_eq!(crate::Weights::from_json("it", weights.to_json(()).as_bytes()).as_ref(), Ok(&weights));

    let features = |rect| weights.recipe.read(&*scenes[0], rect, Isa::best()).unwrap();
    let (grid, all, mut whole) =
        (weights.grid(scenes[0].clone(), Isa::best()).unwrap(), features(scenes[0].extent()), Patch::default());
    grid.read(grid.shape().rect(), &mut whole).unwrap();
    for (top, left) in [(0, 0), (127, 127), (128, 60), (149, 139)] {
        let (rect, at, mut patch) =
            (Rect { top, left, height: 1, width: 1 }, (top * 140 + left) as usize, Patch::default());
        assert!(features(rect).of_pixel(0).eq(all.of_pixel(at)));
        assert_eq!(features(rect).kinds[0], all.kinds[0][at + top as usize..][..2]);
        assert_eq!(features(rect).kinds[1], [at, at + 140].map(|at| all.kinds[1][at]));
        grid.read(rect, &mut patch).unwrap();
        assert_eq!(patch.scores, whole.scores[5 * at..][..5]);
        assert_eq!(patch.across, whole.across[at + top as usize..][..2]);
    }
}
