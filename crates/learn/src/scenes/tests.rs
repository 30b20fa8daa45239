use seamline_io::Parcels;
use seamline_model::codec::Codec;
use seamline_model::{Image, Label, Lockstep, Patch, Pixels, Record, Rect, Round, UNLABELED, Wrapped};
use serde_json::Value;

use super::*;
use crate::Objective;
use crate::training::testing::last_sums;
use crate::training::{Nested, Sums};

/// So noisy that neighbours matter, with wrong and unlabeled parcels.
const SCENES: &str = "scenes:2x30x34,seed=4,labels=3,bands=2,noise=200,unlabeled=15,wrong=10";

fn config(tile: u64, tolerance: f64) -> LearnConfig {
    LearnConfig { labels: 3, tile: Some(tile), tolerance, max_rounds: 3000, ..LearnConfig::default() }
}

fn open(scenes: &str) -> Vec<Arc<dyn Scene>> {
    scenes.parse::<Parcels>().unwrap().open().unwrap()
}

/// A scene whose last band is a guide, and in whose lower half the classes 0 and 1 are annotated as one group.
struct Coarse(Arc<dyn Scene>);

impl Image for Coarse {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn extent(&self) -> Rect {
        self.0.extent()
    }

    fn bands(&self) -> usize {
        self.0.bands()
    }

    fn guide_bands(&self) -> usize {
        1
    }

    fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
        self.0.read(rect, pixels)
    }
}

impl Scene for Coarse {
    fn annotations(&self, rect: Rect, labels: &mut [Label]) -> Result<(), InputError> {
        self.0.annotations(rect, labels)?;
        for (_, row) in (rect.top..).zip(labels.chunks_exact_mut(rect.width)).filter(|(y, _)| *y >= 15) {
            row.iter_mut().filter(|label| **label < 2).for_each(|label| *label = 3);
        }
        Ok(())
    }
}

fn survey(scenes: &[Arc<dyn Scene>], config: &LearnConfig, groups: &[Vec<Label>], isa: Isa) -> Plan {
    let census = crate::Census::take(scenes, config, groups, &[], &crate::OneThread).unwrap();
    Plan::survey((scenes, &census), config, groups, None, false, &crate::OneThread, isa).unwrap().0
}

fn learning(config: &LearnConfig, isa: Isa) -> (Learning, Plan) {
    let scenes: Vec<_> = open(SCENES).into_iter().map(|scene| Arc::new(Coarse(scene)) as Arc<dyn Scene>).collect();
    let plan = survey(&scenes, config, &[vec![0, 1]], isa);
    assert!(plan.class_pixels[3] > 0 && plan.examples() < 2 * 30 * 34, "some pixels have a group, and some nothing");
    (Learning::new(scenes, (&plan, None), config, isa).unwrap(), plan)
}

fn ending(job: &Lockstep) -> Value {
    serde_json::from_str(job.decisions().last().unwrap().ending.as_ref().unwrap()).unwrap()
}

/// The sums of all tiles after so many rounds at fixed weights.
fn sums_at(job: &Learning, weights: &[f32], rounds: Round) -> Sums {
    last_sums(job, rounds, |turn| job.advance(Turn { directive: weights.to_vec(), ..turn }).unwrap())
}

/// Holds the objective's gradient, through the prior and the scale, against central differences along each weight that
/// is not at a limit.
fn check_gradient(job: &Learning, every: usize, sums: impl Fn(&[f32]) -> Sums) {
    let (parameters, examples) = (&job.trainer.parameters, job.trainer.examples);
    let nudge = |(at, parameter): (usize, &crate::training::Parameter)| {
        (0.7 * parameter.start + 0.02 * (at % 5) as f32).clamp(parameter.limits.0, parameter.limits.1)
    };
    let point = |weights: &[f32]| job.trainer.point(weights.to_vec(), &sums(weights));
    let weights: Vec<f32> = parameters.iter().enumerate().map(nudge).collect();
    let (gradient, mut steepest) = (point(&weights).gradient, 0.0f64);
    for at in (0..weights.len()).step_by(every).filter(|&at| weights[at] > parameters[at].limits.0) {
        let loss = |change: f32| {
            let mut moved = weights.clone();
            moved[at] += change;
            (f64::from(moved[at]), point(&moved).objective * examples)
        };
        let (low, high) = (loss(-2e-3), loss(2e-3));
        let (found, wanted) = (gradient[at], (high.1 - low.1) / (high.0 - low.0));
        assert!(
            (found - wanted).abs() < 0.05 + 2e-3 * wanted.abs(),
            "weight {at}: {found}, but differences give {wanted}"
        );
        steepest = steepest.max(wanted.abs());
    }
    assert!(steepest > 10.0, "the loss is too flat to show anything");
}

fn with_everything(config: LearnConfig) -> LearnConfig {
    LearnConfig { learn_penalty: true, class_weights: vec![1.0, 3.0, 2.0], ..config }
}

fn likelihood(config: LearnConfig) -> LearnConfig {
    LearnConfig { objective: Some(Objective::Likelihood), ..config }
}

#[test]
fn the_gradient_is_exact_though_the_messages_have_not_converged() {
    for config in [config(100, 1e-7), with_everything(config(100, 1e-7)), likelihood(config(100, 1e-7))] {
        let (job, _) = learning(&config, Isa::best());
        check_gradient(&job, 1, |weights| {
            let sums = last_sums(&job, 2, |turn| {
                let (directive, passes) = if turn.round == 0 { (Vec::new(), 1) } else { (weights.to_vec(), 0) };
                tile::advance(&job, Turn { directive, ..turn }, passes).unwrap()
            });
            assert!(sums.disagreement.get() > 1e-3 * sums.variables as f64);
            sums
        });
    }
}

#[test]
fn the_gradient_of_a_split_model_is_that_of_its_converged_loss() {
    let (job, _) = learning(&with_everything(config(13, 1e-7)), Isa::best());
    check_gradient(&job, 7, |weights| sums_at(&job, weights, 120));
}

/// The default objective's promise: the annotations' cost of the mistakes that the beliefs expect.
#[test]
fn without_edges_the_objective_is_the_expected_cost_of_mistakes() {
    let config = LearnConfig { windows: Some(0), ..config(100, 1e-7) };
    let (job, _) = learning(&config, Isa::best());
    let mut weights: Vec<f32> = job.trainer.start();
    weights[job.tiles.layout.strengths()].fill(0.0);
    let classes = crate::Linear::all_in(&job.trainer.weights(&weights), job.tiles.layout);
    let mut expected = 0.0;
    for scene in job.tiles.parts.iter().map(|part| &*part.scene) {
        let features = job.tiles.recipe.read(scene, scene.extent(), Isa::best()).unwrap();
        let annotations =
            annotations::Annotations::read(scene, scene.extent(), &job.tiles.evidence.allowed_classes).unwrap();
        for (y, x) in (0..30).flat_map(|y| (0..34).map(move |x| (y, x))) {
            let Some(annotation) = annotations.at(y, x) else { continue };
            let score = |class: &crate::Linear| -> f32 {
                class.entries().zip(features.of_pixel((y * 34 + x) as usize)).map(|(w, feature)| w * feature).sum()
            };
            let odds: Vec<f64> = classes.iter().map(|class| seamline_model::math::exp(score(class).into())).collect();
            let wrong = odds
                .iter()
                .zip(job.tiles.evidence.allowed_classes.allowed(annotation))
                .filter(|(_, allowed)| !**allowed);
            let cost =
                f64::from(job.tiles.evidence.nats(annotation, annotations.place(y, x))) * job.tiles.evidence.factor();
            expected += cost * wrong.map(|(odds, _)| odds).sum::<f64>() / odds.iter().sum::<f64>();
        }
    }
    let found = sums_at(&job, &weights, 1).loss.get();
    assert!(found <= expected && found > 0.9 * expected, "{found} is not just below {expected}");
}

#[test]
fn pixels_far_from_any_annotation_are_left_out_whatever_the_tiles() {
    let scenes = open("scenes:1x150x150,seed=2,labels=3,bands=2,unlabeled=90");
    let mut labels = vec![0; 150 * 150];
    scenes[0].annotations(scenes[0].extent(), &mut labels).unwrap();
    let is_near = |at: usize| {
        let around = |middle: usize| middle.saturating_sub(annotations::REACH)..=(middle + annotations::REACH).min(149);
        around(at / 150).any(|y| around(at % 150).any(|x| labels[y * 150 + x] != UNLABELED))
    };
    let near = (0..labels.len()).filter(|&at| is_near(at)).count() as u64;
    assert!(near < 20_000);
    let losses = [200, 23].map(|tile| {
        let config = config(tile, 1e-4);
        let plan = survey(&scenes, &config, &[], Isa::best());
        let job = Learning::new(scenes.clone(), (&plan, None), &config, Isa::best()).unwrap();
        let start: Vec<f32> = job.trainer.start();
        let sums = sums_at(&job, &start, 60);
        assert_eq!(sums.variables, near);
        sums.loss.get()
    });
    assert!((losses[0] - losses[1]).abs() < 0.01 * losses[0], "{losses:?}");
}

/// With latent variables the objective is not convex, but a strong prior leaves it one minimum.
#[test]
fn blended_and_nested_training_reach_one_optimum_split_and_unsplit() {
    let mut optima = Vec::new();
    for (tile, lag, is_nested) in [(100, 4, false), (11, 4, false), (11, 9, false), (100, 1, true), (11, 1, true)] {
        let config = LearnConfig { lag: Some(lag), windows: Some(0), regularisation: 300.0, ..config(tile, 1e-5) };
        let (program, _) = learning(&likelihood(config), Isa::best());
        let nested = Wrapped(Nested { program: &program, tolerance: 1e-5, keeps_messages: true });
        let job = Lockstep::run(if is_nested { &nested } else { &program }).unwrap();
        let done = ending(&job);
        assert_eq!(done["status"], "converged", "tile {tile}, lag {lag}: {done}");
        optima.push((done["objective"].as_f64().unwrap(), crate::training::decode_weights(&job.records()[0].output)));
    }
    for (objective, weights) in &optima {
        assert!((objective - optima[0].0).abs() < 2e-5, "{objective} is not {}", optima[0].0);
        let furthest = weights.iter().zip(&optima[0].1).map(|(a, b)| (a - b).abs()).fold(0.0, f32::max);
        assert!(furthest < 0.05, "a weight differs by {furthest}");
    }
}

#[test]
fn no_instruction_set_changes_a_bit() {
    let runs = Isa::available().into_iter().map(|isa| {
        let (program, plan) = learning(&LearnConfig { max_rounds: 12, windows: Some(3), ..config(16, 0.0001) }, isa);
        (plan, Lockstep::run(&program).unwrap().decisions().to_vec())
    });
    assert!(runs.collect::<Vec<_>>().windows(2).all(|pair| pair[0] == pair[1]));
}

/// The reports and the ending of a job, which must keep to its needs.
fn in_turns(scenes: &str, config: &LearnConfig, isa: Isa) -> (Vec<Value>, Value) {
    let scenes = open(scenes);
    let plan = survey(&scenes, config, &[], isa);
    let program = Learning::new(scenes, (&plan, None), config, isa).unwrap().into_program();
    let (job, needs) = (Lockstep::run(&*program).unwrap(), program.needs());
    for (record, state) in job.records().iter().zip(job.states()) {
        assert!(record.borders.iter().map(Bytes::len).sum::<usize>() as u64 <= needs.border_bytes);
        assert!(state.len() as u64 <= needs.state_bytes);
    }
    for decision in job.decisions() {
        assert!((decision.controller_state.len() + decision.directive.len()) as u64 <= needs.decision_bytes);
    }
    let reports = job.decisions().iter().filter_map(|it| it.report.as_ref()).map(|it| it.parse().unwrap());
    (reports.collect(), ending(&job))
}

#[test]
fn tiles_that_take_turns_reach_the_objective_of_those_that_are_all_awake() {
    for labels in [5, 40] {
        let scenes = format!("scenes:2x75x90,labels={labels},bands=4,noise=150");
        let config = |turns| LearnConfig { labels, turns: Some(turns), windows: Some(0), ..config(32, 0.01) };
        let [(_, awake), (_, rotating)] = [1, 3].map(|turns| in_turns(&scenes, &config(turns), Isa::best()));
        assert!(rotating["status"] == "converged" && rotating["round"].as_u64().unwrap() % 65 == 64, "{rotating}");
        let [awake, rotating] = [awake, rotating].map(|done| done["objective"].as_f64().unwrap());
        assert!((rotating - awake).abs() < 0.02, "{labels} labels: {rotating}, against {awake}");
    }
}

/// The weights stay as they are. Were the seams dropped, tiles of 8 pixels would have a far higher loss than whole scenes.
#[test]
fn what_sleeping_tiles_have_left_on_their_seams_joins_a_scene_into_one_model() {
    let scenes = open("scenes:1x64x64,labels=4,bands=2,noise=250");
    let objectives = [64, 8].map(|tile| {
        let config = LearnConfig { labels: 4, turns: Some(4), windows: Some(0), max_rounds: 64, ..config(tile, 0.0) };
        let mut plan = survey(&scenes, &config, &[], Isa::best());
        plan.keeps_start = true;
        let program = Learning::new(scenes.clone(), (&plan, None), &config, Isa::best()).unwrap().into_program();
        let done = ending(&Lockstep::run(&*program).unwrap());
        done["objective"].as_f64().unwrap() - done["disagreement"].as_f64().unwrap()
    });
    assert!((objectives[1] - objectives[0]).abs() < 0.05 * objectives[0], "{objectives:?}");
}

/// The weights stay as they are. Tiles of 40 pixels straddle the squares, and one of 300 holds them all.
#[test]
fn the_squares_of_a_sample_are_one_model_in_any_tiles() {
    let scenes = open("scenes:2x130x200,labels=3,bands=2,noise=250,unlabeled=0");
    let all = [(0, 0, 1), (0, 1, 1), (1, 0, 0)].map(|(scene, row, column)| Square { scene, row, column }).to_vec();
    let config = LearnConfig { windows: Some(0), max_rounds: 64, ..config(300, 0.01) };
    let plan = Plan { keeps_start: true, ..survey(&scenes, &config, &[], Isa::best()) };
    let focus = Focus::Sample(Squares { all, class_pixels: vec![6912; 3] });
    let ends = [(300, 1), (40, 1), (40, 64), (16, 2)].map(|(tile, turns)| {
        let config = LearnConfig { tile: Some(tile), turns: Some(turns), ..config.clone() };
        let program =
            Learning::new(scenes.clone(), (&plan, Some(&focus)), &config, Isa::best()).unwrap().into_program();
        let done = ending(&Lockstep::run(&*program).unwrap());
        (program.tiles(), done["objective"].as_f64().unwrap() - done["disagreement"].as_f64().unwrap())
    });
    assert_eq!(ends.map(|(tiles, _)| tiles), [2, 20, 20, 88]);
    assert!(ends.iter().all(|(_, objective)| (objective - ends[0].1).abs() < 0.05 * ends[0].1), "{ends:?}");
}

#[test]
fn no_instruction_set_changes_a_bit_of_a_job_in_turns() {
    let config = LearnConfig { labels: 40, turns: Some(2), max_rounds: 8, ..config(23, 0.01) };
    let runs = Isa::available().into_iter().map(|isa| in_turns("scenes:2x40x51,labels=40", &config, isa));
    assert!(runs.collect::<Vec<_>>().windows(2).all(|pair| pair[0] == pair[1]));
}

#[test]
fn a_job_keeps_to_its_needs() {
    let (program, _) = learning(&with_everything(config(16, 0.01)), Isa::best());
    let program: &dyn seamline_model::Program = &program;
    let (needs, record) = (program.needs(), Record::default());
    let turn = seamline_model::Turn {
        tile: TileId(0),
        round: 0,
        directive: &[],
        record: &record,
        state: &[],
        inbox: &[],
        partial_sums: &[],
    };
    let step = program.advance(turn).unwrap().unwrap();
    let decision = program.decide(0, &[], &step.transient_sums);
    assert!(step.state.len() as u64 <= needs.state_bytes && step.record.output.len() as u64 <= needs.output_bytes);
    assert_eq!(step.transient_sums.len() as u64, needs.sums_bytes);
    let spare = needs.decision_bytes.checked_sub((decision.controller_state.len() + decision.directive.len()) as u64);
    assert!(spare.is_some_and(|spare| spare < 512), "{spare:?}");
}

#[test]
fn a_loss_that_runs_away_fails_the_job_and_leaves_no_result() {
    let (program, _) = learning(&config(100, 0.01), Isa::best());
    let healthy = sums_at(&program, &program.trainer.start(), 1);
    let program: &dyn seamline_model::Program = &program;
    let controller_states = program.decide(1, &[], &healthy.clone().into_bytes()).controller_state;
    for loss in [1e9, f64::NAN, f64::INFINITY] {
        let mut sums = healthy.clone();
        sums.loss.add(loss);
        let decision = program.decide(2, &controller_states, &sums.into_bytes());
        assert!(decision.best_round == 0 && decision.ending.unwrap().contains("training diverged in round 2"));
    }
}

#[test]
fn the_grid_of_some_weights_is_the_same_in_any_rectangles_and_on_any_instruction_set() {
    check_grid(5, 4);
    check_grid(37, 0);
}

fn check_grid(labels: usize, windows: usize) {
    let config = LearnConfig { labels, windows: Some(windows), ..LearnConfig::default() };
    let scenes = open(&format!("scenes:1x150x140,labels={labels},bands=3"));
    let plan = survey(&scenes, &config, &[], Isa::best());
    let start: Vec<f32> = plan.parameters(&config, None).iter().map(|parameter| parameter.start).collect();
    let weights = plan.weights(&config, &Trainer::output(TileId(0), &start)).unwrap();
    assert_eq!(
        crate::Weights::from_json("it", weights.to_json(None, (), None::<()>, ()).as_bytes()).as_ref(),
        Ok(&weights)
    );

    let features = |rect| weights.recipe.read(&*scenes[0], rect, Isa::best()).unwrap();
    let (grid, all, mut whole) = (
        weights.grid(scenes[0].clone(), None, weights.scale_for(None, 0.0), Isa::best()).unwrap(),
        features(scenes[0].extent()),
        Patch::default(),
    );
    grid.read(grid.shape().rect(), &mut whole).unwrap();
    assert!((1 << 23..=1 << 24).contains(&grid.strength_max()), "the units are the finest that fit");
    let coarse = weights.grid(scenes[0].clone(), None, crate::WeightScale::Coarse, Isa::best()).unwrap();
    assert!((900..=1819).contains(&coarse.strength_max()), "an export's are the finest that fit 16-bit words");
    for isa in Isa::available() {
        let mut patch = Patch::default();
        weights
            .grid(scenes[0].clone(), None, weights.scale_for(None, 0.0), isa)
            .unwrap()
            .read(grid.shape().rect(), &mut patch)
            .unwrap();
        assert!(patch == whole, "{isa:?} differs");
    }
    for (top, left) in [(0, 0), (127, 127), (128, 60), (149, 139)] {
        let (rect, at, mut patch) =
            (Rect { top, left, height: 1, width: 1 }, (top * 140 + left) as usize, Patch::default());
        assert!(features(rect).of_pixel(0).eq(all.of_pixel(at)));
        assert_eq!(features(rect).kinds[0], all.kinds[0][at + top as usize..][..2]);
        assert_eq!(features(rect).kinds[1], [at, at + 140].map(|at| all.kinds[1][at]));
        grid.read(rect, &mut patch).unwrap();
        assert_eq!(patch.scores, whole.scores[labels * at..][..labels]);
        assert_eq!(patch.across, whole.across[at + top as usize..][..2]);
    }
}
