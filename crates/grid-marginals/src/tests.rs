//! Small random models against enumeration, and derivatives against differences.
#![allow(clippy::disallowed_methods, reason = "the system's exp and ln are the yardstick")]

use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use seamline_model::{DenseGrid, Isa, Lockstep, Program, Shape, TileId, Tiling, Turn};
use serde_json::Value;

use crate::{Inference, Marginals, MarginalsConfig, Outcome, Settings, Tile, Visit, decode_beliefs};

fn grid(random: &mut Rng, [height, width, labels]: [usize; 3], score_max: i16, cost_max: u32) -> DenseGrid {
    let penalty: Option<Vec<u32>> = random.bool().then(|| (0..labels * labels).map(|_| random.u32(0..=4)).collect());
    let strength_max = cost_max / if penalty.is_some() { 4 } else { 1 };
    let mut strengths = |count| (0..count).map(|_| random.u32(0..=strength_max)).collect();
    let (right, down) = (strengths(height * (width - 1)), strengths((height - 1) * width));
    let scores = (0..height * width * labels).map(|_| random.i16(-score_max - 1..=score_max)).collect();
    DenseGrid { shape: Shape { height: height as u64, width: width as u64, labels }, scores, right, down, penalty }
}

/// log Z and the marginals.
fn enumerate(grid: &DenseGrid, temperature: f64) -> (f64, Vec<f64>) {
    let (pixels, labels) = (grid.shape.pixels() as u32, grid.shape.labels);
    let labeling = |code: usize| (0..pixels).map(|p| (code / labels.pow(p) % labels) as u8).collect::<Vec<_>>();
    let scores: Vec<i64> = (0..labels.pow(pixels)).map(|code| grid.score(&labeling(code))).collect();
    let (top, mut sums) = (*scores.iter().max().unwrap(), vec![0.0; grid.scores.len()]);
    for (code, score) in scores.iter().enumerate() {
        let weight = ((score - top) as f64 / temperature).exp();
        labeling(code).iter().enumerate().for_each(|(p, &label)| sums[p * labels + usize::from(label)] += weight);
    }
    let total: f64 = sums[..labels].iter().sum();
    (top as f64 / temperature + total.ln(), sums.iter().map(|sum| sum / total).collect())
}

struct Answer {
    /// Every round's own bound, which the reports hide behind the least so far.
    bounds: Vec<f64>,
    done: Value,
    beliefs: Vec<f32>,
    /// The most tiles that had a state.
    stateful: usize,
}

fn solve(grid: &DenseGrid, config: MarginalsConfig, isa: Isa) -> Answer {
    let program = Marginals::new(Arc::new(grid.clone()), config, isa).unwrap();
    let (tiling, program) = (program.tiling(), program.into_program());
    let (mut job, mut bounds, needs) = (Lockstep::new(&*program), Vec::new(), program.needs());
    let mut stateful = 0;
    let ending = loop {
        let ending = job.step().unwrap().ending.clone();
        let of_tile = |tile: TileId| {
            let inbox = seamline_model::inbox(&*program, tile, |other| &job.records()[other.0 as usize]);
            program.partial_sums(tile, &job.records()[tile.0 as usize], &inbox)
        };
        let all = (0..tiling.tiles()).map(TileId).map(of_tile);
        let partial_sums = all.fold(Bytes::new(), |sum, part| program.merge(&sum, &part));
        stateful = job.states().iter().filter(|state| !state.is_empty()).count().max(stateful);
        assert!(job.states().iter().all(|state| state.len() as u64 <= needs.state_bytes));
        let first = program.decide(0, &[], &partial_sums).controller_state;
        let report: Value = program.decide(1, &first, &partial_sums).report.unwrap().parse().unwrap();
        bounds.push(report["log_z_bound"].as_f64().unwrap());
        for record in job.records() {
            assert!(record.borders.iter().map(Bytes::len).sum::<usize>() as u64 <= needs.border_bytes);
            assert!((record.note.len() + record.output.len()) as u64 <= needs.output_bytes);
        }
        if let Some(ending) = ending {
            break ending;
        }
    };
    let labels = tiling.shape().labels;
    let of_tile = |tile: TileId, rect| decode_beliefs(&job.best_outputs()[tile.0 as usize], rect, labels).unwrap();
    Answer { bounds, done: ending.parse().unwrap(), beliefs: tiling.assemble(labels, of_tile), stateful }
}

fn config(temperature: f64, tile: u64) -> MarginalsConfig {
    MarginalsConfig { temperature, tile, ..MarginalsConfig::default() }
}

fn distance(left: &[f32], right: impl IntoIterator<Item = f64>) -> f64 {
    assert!(left.iter().all(|belief| (0.0..=1.0).contains(belief)));
    left.iter().zip(right).map(|(&left, right)| (f64::from(left) - right).abs()).fold(0.0, f64::max)
}

/// The greatest score, the greatest cost and the temperature: from warm to the ends of what is allowed.
const CLIMATES: [(i16, u32, f64); 9] = [
    (100, 100, 50.0),
    (100, 500, 50.0),
    (20, 20, 1.0),
    (1, 1 << 20, 1.0),
    (i16::MAX, 1 << 20, 1.0),
    (i16::MAX, 1 << 16, 3e4),
    (100, 100, 1e-6),
    (i16::MAX, 1 << 20, 1e-60),
    (100, 100, 1e30),
];

#[test]
fn chains_are_exact_however_they_are_cut() {
    for seed in 0..180 {
        let (random, (scores, costs, temperature)) =
            (&mut Rng::with_seed(seed), CLIMATES[seed as usize % CLIMATES.len()]);
        let (length, labels) = *random.choice(&[(1, 256), (3, 17), (4, 9), (7, 3), (12, 2)]).unwrap();
        let shape = if random.bool() { [1, length, labels] } else { [length, 1, labels] };
        let grid = grid(random, shape, scores, costs);
        let (log_z, marginals) = enumerate(&grid, temperature);
        let answer = solve(&grid, config(temperature, random.u64(1..=length as u64)), Isa::best());
        assert_eq!(answer.done["status"], "converged", "seed {seed}");
        assert!(distance(&answer.beliefs, marginals) < 1e-6, "seed {seed}");
        assert!(answer.bounds.iter().all(|&bound| bound >= log_z), "seed {seed}");
        let excess = answer.done["log_z_bound"].as_f64().unwrap() - log_z;
        assert!(excess < 1e-4 + 1e-10 * log_z.abs(), "seed {seed}: {excess} over {log_z}");
    }
}

#[test]
fn no_round_of_a_grid_is_below_log_z() {
    for seed in 0..180 {
        let (random, (scores, costs, temperature)) =
            (&mut Rng::with_seed(seed), CLIMATES[seed as usize % CLIMATES.len()]);
        let shape = *random.choice(&[[2, 2, 11], [3, 3, 3], [2, 3, 5], [4, 3, 2], [2, 6, 2]]).unwrap();
        let grid = grid(random, shape, scores, if seed % 5 == 0 { 0 } else { costs });
        let row_share = random.choice([None, None, Some(0.2)]).unwrap();
        let config = MarginalsConfig { max_rounds: 40, row_share, ..config(temperature, random.u64(1..=4)) };
        let (log_z, answer) = (enumerate(&grid, temperature).0, solve(&grid, config, Isa::best()));
        assert!(answer.bounds.iter().all(|&bound| bound >= log_z), "seed {seed}: {:?} for {log_z}", answer.bounds);
        assert!(answer.beliefs.chunks(shape[2]).all(|pixel| (pixel.iter().sum::<f32>() - 1.0).abs() < 1e-5));
    }
}

/// The distances between labels that lie at random in up to three levels of groups.
fn hierarchy(random: &mut Rng, labels: usize) -> Vec<u32> {
    let (depth, branches) = (random.usize(1..=3), random.u32(2..=5));
    let paths: Vec<Vec<u32>> = (0..labels).map(|_| (0..depth).map(|_| random.u32(..branches)).collect()).collect();
    let shared = |a: usize, b: usize| paths[a].iter().zip(&paths[b]).take_while(|(a, b)| a == b).count();
    let distance = |(a, b)| if a == b { 0 } else { (depth + 1 - shared(a, b)) as u32 };
    (0..labels * labels).map(|pair| distance((pair / labels, pair % labels))).collect()
}

/// Every third table has one entry changed, and so is almost a hierarchy.
#[test]
fn under_groups_chains_are_exact_and_grids_are_bounded() {
    for seed in 0..135 {
        let (random, (scores, costs, temperature)) =
            (&mut Rng::with_seed(seed), CLIMATES[seed as usize % CLIMATES.len()]);
        let shape = *random.choice(&[[1, 2, 180], [3, 1, 35], [1, 5, 7], [2, 2, 17], [2, 3, 6]]).unwrap();
        let mut table = hierarchy(random, shape[2]);
        if random.u32(..3) == 0 {
            table[random.usize(..shape[2] * shape[2])] = random.u32(0..=4);
        }
        let grid = DenseGrid { penalty: Some(table), ..grid(random, shape, scores, costs / 4) };
        let (log_z, marginals) = enumerate(&grid, temperature);
        let config = MarginalsConfig { max_rounds: 30, ..config(temperature, random.u64(1..=3)) };
        let answer = solve(&grid, config, Isa::best());
        assert!(answer.bounds.iter().all(|&bound| bound >= log_z), "seed {seed}: {:?} for {log_z}", answer.bounds);
        assert!(!shape.contains(&1) || distance(&answer.beliefs, marginals) < 1e-6, "seed {seed}");
        for isa in Isa::available() {
            assert_eq!(solve(&grid, config, isa).done, answer.done, "seed {seed}");
        }
    }
}

/// A round with statistics uses the whole table.
#[test]
fn the_message_under_groups_is_that_of_their_table() {
    for (seed, labels) in (0..).zip([3, 8, 21, 180]) {
        let random = &mut Rng::with_seed(seed);
        let table: Vec<f32> = hierarchy(random, labels).into_iter().map(|distance| distance as f32).collect();
        let mut numbers = |count: usize, most: f32| (0..count).map(|_| most * random.f32()).collect::<Vec<_>>();
        let (across, along, scores) = (numbers(5 * 7, 1.0), numbers(6 * 6, 1.0), numbers(5 * 6 * labels, 6.0));
        let (penalty, palettes) = (Some(&table[..]), &[]);
        let tile = Tile { height: 5, width: 6, across: &across, along: &along, penalty, skip: None, palettes };
        let settings = Settings { labels, temperature: 1.0, cost_max: 4.0, tolerance: 1e-3, row_share: 0.5 };
        let [(dual, beliefs), (whole_dual, whole_beliefs)] = [false, true].map(|statistics| {
            let (visit, mut beliefs) = (Visit { state: &[], inbox: [None; 4], passes: 4, statistics }, Vec::new());
            let mut read = |y: usize, row: &mut [f32]| row.copy_from_slice(&scores[y * 6 * labels..][..6 * labels]);
            let mut take = |_, row: &[f32]| beliefs.extend_from_slice(row);
            (Inference::new(settings, Isa::best()).run(tile, visit, &mut read, &mut take).dual, beliefs)
        });
        assert!((dual - whole_dual).abs() < 1e-4, "{labels} labels: {dual}, against {whole_dual}");
        assert!(distance(&beliefs, whole_beliefs.into_iter().map(f64::from)) < 1e-5, "{labels} labels");
    }
}

#[test]
fn every_tiling_and_both_kinds_of_number_reach_the_same_beliefs() {
    for seed in 0..12 {
        let random = &mut Rng::with_seed(seed);
        let grid = grid(random, [13, 11, [3, 8, 20][seed as usize % 3]], 100, 80);
        let whole = solve(&grid, MarginalsConfig { tolerance: 1e-8, ..config(50.0, 99) }, Isa::best());
        assert_eq!(whole.done["status"], "converged");
        for (tile, tolerance) in [(99, 1e-3), (5, 1e-3), (4, 1e-5), (1, 1e-4), (6, 1e-7)] {
            let split = solve(&grid, MarginalsConfig { tolerance, ..config(50.0, tile) }, Isa::best());
            assert_eq!(split.done["status"], "converged", "seed {seed}, tile {tile}");
            let distance = distance(&split.beliefs, whole.beliefs.iter().map(|&belief| belief.into()));
            assert!(distance < 5.0 * tolerance, "seed {seed}, tile {tile}: {distance}");
        }
    }
}

#[test]
fn every_instruction_set_gives_the_same_bits() {
    for seed in 0..18 {
        let (random, (scores, costs, temperature)) =
            (&mut Rng::with_seed(seed), CLIMATES[seed as usize % CLIMATES.len()]);
        let labels = *random.choice(&[2, 8, 21, 40]).unwrap();
        let (grid, config) = (grid(random, [11, 14, labels], scores, costs), config(temperature, 9));
        let answer = |isa| solve(&grid, MarginalsConfig { max_rounds: 5, ..config }, isa);
        let answers: Vec<_> = Isa::available().into_iter().map(answer).map(|it| (it.bounds, it.done)).collect();
        assert!(answers.iter().all(|answer| answer == &answers[0]), "seed {seed}");
    }
}

#[test]
fn any_round_limit_gives_beliefs_and_states_are_within_their_needs() {
    let grid = grid(&mut Rng::with_seed(1), [12, 12, 10], 100, 100);
    for (max_rounds, temperature) in (1..24).zip([1.0, 50.0, 1e4].into_iter().cycle()) {
        let config = MarginalsConfig { max_rounds, tolerance: 1e-4, ..config(temperature, 4) };
        assert!(solve(&grid, config, Isa::best()).done["round"].as_u64().unwrap() <= max_rounds.into());
        let program = Marginals::new(Arc::new(grid.clone()), config, Isa::best()).unwrap();
        let (tile, record) = (program.tiling().at(1, 1), &Default::default());
        let turn = Turn { tile, round: 0, directive: &[], record, state: &[], inbox: &[], partial_sums: &[] };
        assert!(program.advance(turn).unwrap().unwrap().state.len() as u64 <= program.needs().state_bytes);
    }
}

#[test]
fn evidence_crosses_a_long_blank_chain_a_tile_a_round() {
    let shape = Shape { height: 1, width: 3000, labels: 40 };
    let mut grid = DenseGrid { shape, scores: vec![0; 120_000], right: vec![60; 2999], down: vec![], penalty: None };
    (grid.scores[7], grid.scores[119_999]) = (30, 31);
    let answer = solve(&grid, config(1.0, 20), Isa::best());
    assert!(answer.done["status"] == "converged" && answer.done["round"].as_u64().unwrap() < 170);
    let odds = 1f32.exp();
    assert!(answer.beliefs.chunks(40).all(|pixel| (pixel[39] - odds / (1.0 + odds)).abs() < 1e-6));
}

#[test]
fn a_tolerance_that_rounding_forbids_ends_as_stalled() {
    let grid = grid(&mut Rng::with_seed(2), [6, 6, 3], 100, 100);
    let done = solve(&grid, MarginalsConfig { tolerance: 0.0, ..config(50.0, 3) }, Isa::best()).done;
    assert!(done["status"] == "stalled" && done["disagreement"].as_f64().unwrap() < 1e-11, "{done}");
}

/// The answer of passes alone, to a tolerance that rules the margins out.
fn tight(grid: &DenseGrid, temperature: f64) -> Answer {
    let answer = solve(grid, MarginalsConfig { tolerance: 3e-5, ..config(temperature, 999) }, Isa::best());
    assert_eq!(answer.done["status"], "converged");
    answer
}

/// Checks the answer of tiles that overlap. Every bound of the same relaxation is above its optimum.
fn overlapping(grid: &DenseGrid, temperature: f64) -> Answer {
    let (best, split) = (tight(grid, temperature), solve(grid, config(temperature, 64), Isa::best()));
    let (optimum, pixels) = (best.done["log_z_bound"].as_f64().unwrap(), grid.shape.pixels() as f64);
    assert_eq!(split.done["status"], "converged");
    assert!(split.bounds.iter().all(|&bound| bound > optimum - 1e-5 * pixels), "{:?} for {optimum}", split.bounds);
    assert!(split.bounds[split.bounds.len() - 1] < optimum + 2e-3 * pixels, "{:?} for {optimum}", split.bounds);
    let distance = distance(&split.beliefs, best.beliefs.iter().map(|&belief| belief.into()));
    assert!(distance < 0.01, "{distance}");
    split
}

#[test]
fn tiles_with_a_margin_agree_at_once_keep_no_state_and_give_the_same_bits_anywhere() {
    for (seed, shape) in (0..).zip([[70, 130, 2], [129, 65, 11], [66, 67, 40], [2, 140, 19]]) {
        let grid = DenseGrid { penalty: None, ..grid(&mut Rng::with_seed(seed), shape, 150, 60) };
        let answer = overlapping(&grid, 50.0);
        assert_eq!((answer.done["round"].as_u64(), answer.stateful), (Some(1), 0), "seed {seed}");
        assert!(Isa::available().into_iter().all(|isa| solve(&grid, config(50.0, 64), isa).done == answer.done));
    }
}

#[test]
fn only_the_tiles_that_evidence_crosses_from_afar_iterate() {
    for labels in [3, 24] {
        let mut grid = DenseGrid { penalty: None, ..grid(&mut Rng::with_seed(3), [4, 400, labels], 150, 60) };
        for y in 0..4 {
            grid.scores[(y * 400 + 10) * labels..(y * 400 + 150) * labels].fill(0);
            grid.right[y * 399 + 9..y * 399 + 150].fill(250);
        }
        let answer = overlapping(&grid, 50.0);
        assert!(answer.done["round"].as_u64() > Some(1) && (1..=4).contains(&answer.stateful), "{}", answer.done);
        for max_rounds in 1..8 {
            let done = solve(&grid, MarginalsConfig { max_rounds, ..config(50.0, 64) }, Isa::best()).done;
            assert!(done["round"].as_u64() <= Some(max_rounds.into()));
        }
    }
}

#[test]
fn palettes_give_the_model_in_which_no_other_label_is_allowed() {
    let (mut random, [height, width, labels]) = (Rng::with_seed(5), [21, 37, 24]);
    let palette = |_| {
        let mut all: Vec<u8> = (0..labels as u8).collect();
        random.shuffle(&mut all);
        crate::Palette::try_from(&all[..16]).unwrap()
    };
    let palettes: Vec<_> = (0..6).map(palette).collect();
    let of_pixel = |y: usize, x: usize| palettes[y / 16 * 3 + x / 16].map(usize::from);
    let scores: Vec<f32> = (0..height * width * 16).map(|_| 3.0 * random.f32()).collect();
    let across: Vec<f32> = (0..height * 38).map(|at| f32::from(at % 38 % 37 > 0) * 2.0 * random.f32()).collect();
    let along: Vec<f32> = (0..22 * width).map(|at| f32::from(at / width % 21 > 0) * 2.0 * random.f32()).collect();
    let run = |lanes: usize, palettes| {
        let settings = Settings { labels: lanes, temperature: 1.0, cost_max: 2.0, tolerance: 1e-3, row_share: 0.5 };
        let tile = Tile { height, width, across: &across, along: &along, penalty: None, skip: None, palettes };
        let place = |y, x, lane: usize| x * lanes + if lanes == 16 { lane } else { of_pixel(y, x)[lane] };
        let lanes_of_row = || (0..width).flat_map(|x| (0..16).map(move |lane| (x, lane)));
        let mut beliefs = Vec::new();
        let outcome = Inference::new(settings, Isa::best()).run(
            tile,
            Visit { state: &[], inbox: [None; 4], passes: 4, statistics: true },
            &mut |y, row| {
                row.fill(-1e6);
                lanes_of_row().for_each(|(x, lane)| row[place(y, x, lane)] = scores[(y * width + x) * 16 + lane]);
            },
            &mut |y, row| beliefs.extend(lanes_of_row().map(|(x, lane)| row[place(y, x, lane)])),
        );
        (outcome, beliefs)
    };
    let (sparse, dense) = (run(16, &palettes), run(labels, &[]));
    assert!((sparse.0.dual - dense.0.dual).abs() < 1e-2);
    assert!(distance(&sparse.1, dense.1.iter().map(|&belief| belief.into())) < 1e-4);
    for (at, _) in across.iter().enumerate().filter(|(_, strength)| **strength > 0.0) {
        assert!((sparse.0.across[at] - dense.0.across[at]).abs() < 1e-4, "edge {at}");
    }
}

/// A model in floats, as a learner has it: scores, strengths across and along, and perhaps a table.
type Parameters = [Vec<f32>; 4];

const SIZE: usize = 6;

/// Runs a round of every tile of a square grid. Gives their outcomes, and the derivatives of their dual.
fn round(inference: &Inference, model: &Parameters, last: &[Outcome], passes: u32) -> (Vec<Outcome>, [Vec<f64>; 4]) {
    let labels = model[0].len() / (SIZE * SIZE);
    let tiling = Tiling::new(Shape { height: SIZE as u64, width: SIZE as u64, labels }, 2).unwrap();
    let mut slopes = model.each_ref().map(|values| vec![0.0; values.len()]);
    let run = |id: TileId| {
        let (rect, mut inbox) = (tiling.rect(id), [None; 4]);
        let (top, left) = (rect.top as usize, rect.left as usize);
        for (side, other) in tiling.neighbours(id) {
            inbox[side as usize] = Some(&last[other.0 as usize].borders[side.opposite() as usize][..]);
        }
        let across: Vec<_> = (0..6).map(|i| (top + i / 3) * (SIZE + 1) + left + i % 3).collect();
        let along: Vec<_> = (0..6).map(|i| (top + i / 2) * SIZE + left + i % 2).collect();
        let strengths =
            [(1, &across), (2, &along)].map(|(part, at)| at.iter().map(|&i| model[part][i]).collect::<Vec<_>>());
        let penalty = Some(&model[3][..]).filter(|table| !table.is_empty());
        let tile = Tile {
            height: 2,
            width: 2,
            across: &strengths[0],
            along: &strengths[1],
            penalty,
            skip: None,
            palettes: &[],
        };
        let row = |y| ((top + y) * SIZE + left) * labels..((top + y) * SIZE + left + 2) * labels;
        let outcome = inference.run(
            tile,
            Visit { state: &last[id.0 as usize].state, inbox, passes, statistics: true },
            &mut |y, scores| scores.copy_from_slice(&model[0][row(y)]),
            &mut |y, beliefs| row(y).zip(beliefs).for_each(|(i, &belief)| slopes[0][i] = belief.into()),
        );
        across.iter().zip(&outcome.across).for_each(|(&i, &mean)| slopes[1][i] -= f64::from(mean));
        along.iter().zip(&outcome.along).for_each(|(&i, &mean)| slopes[2][i] -= f64::from(mean));
        slopes[3].iter_mut().zip(&outcome.pairs).for_each(|(slope, pair)| *slope -= pair);
        outcome
    };
    ((0..tiling.tiles()).map(TileId).map(run).collect(), slopes)
}

#[test]
fn derivatives_match_differences_while_beliefs_still_disagree() {
    for (seed, tolerance, step, error) in (0..8).flat_map(|seed| [(seed, 1e-9, 1e-3, 2e-5), (seed, 1e-3, 2e-2, 2e-3)]) {
        let (mut random, labels) = (Rng::with_seed(seed), [3, 10][seed as usize / 4]);
        let inside = |part, i| match part {
            1 => (1..SIZE).contains(&(i % (SIZE + 1))),
            2 => (1..SIZE).contains(&(i / SIZE)),
            _ => true,
        };
        let sizes = [SIZE * SIZE * labels, SIZE * (SIZE + 1), SIZE * (SIZE + 1), labels * labels * (seed as usize % 2)];
        let model: Parameters = [0, 1, 2, 3].map(|part| {
            (0..sizes[part]).map(|i| if inside(part, i) { 0.1 + 1.5 * random.f32() } else { 0.0 }).collect()
        });
        let settings = Settings { labels, temperature: 0.7, cost_max: 3.0, tolerance, row_share: 0.5 };
        let inference = Inference::new(settings, Isa::best());
        let (last, _) = round(&inference, &model, &vec![Outcome::default(); 9], 1);
        let (frozen, slopes) = round(&inference, &model, &last, 0);
        assert!(frozen.iter().any(|outcome| outcome.disagreement > 0.02));

        for (part, i) in (0..4).flat_map(|part| (0..sizes[part].min(60)).map(move |i| (part, i))) {
            let [(low, below), (high, above)] = [-step, step].map(|step| {
                let mut moved = model.clone();
                moved[part][i] += if inside(part, i) { step } else { 0.0 };
                let dual: f64 = round(&inference, &moved, &last, 0).0.iter().map(|outcome| outcome.dual).sum();
                (f64::from(moved[part][i]), dual)
            });
            let (difference, slope) = ((above - below) / (high - low), slopes[part][i] / settings.temperature);
            let is_close = (difference - slope).abs() < error * (1.0 + slope.abs());
            assert!(is_close || !inside(part, i), "seed {seed}, part {part}, entry {i}: {slope} for {difference}");
        }
    }
}

#[test]
fn skipped_pixels_are_as_if_they_were_not_there() {
    let (mut random, labels) = (Rng::with_seed(1), 5);
    let scores: Vec<f32> = (0..3 * 3 * labels).map(|_| random.f32()).collect();
    let settings = Settings { labels, temperature: 1.0, cost_max: 2.0, tolerance: 1e-3, row_share: 0.5 };
    let skip = [true, false, false].repeat(3);
    let run = |width: usize, across: &[f32], along: &[f32], skip| {
        let (tile, mut beliefs) =
            (Tile { height: 3, width, across, along, penalty: None, skip, palettes: &[] }, Vec::new());
        let outcome = Inference::new(settings, Isa::best()).run(
            tile,
            Visit { state: &[], inbox: [None; 4], passes: 3, statistics: false },
            &mut |y, row| row.copy_from_slice(&scores[(3 * y + 3 - width) * labels..][..width * labels]),
            &mut |_, row| beliefs.extend_from_slice(&row[(width - 2) * labels..]),
        );
        (outcome.dual, outcome.state.len(), beliefs)
    };
    let along = [[0.0; 3], [0.0, 1.0, 2.0], [0.0, 0.5, 1.5], [0.0; 3]];
    let with = run(3, &[0.0, 0.0, 1.0, 0.0].repeat(3), along.as_flattened(), Some(&skip));
    let without = run(2, &[0.0, 1.0, 0.0].repeat(3), along.map(|row| [row[1], row[2]]).as_flattened(), None);
    assert_eq!(with, without);
}
