//! Random series against enumeration, and against a plain check of their certificates.

use std::sync::Arc;

use fastrand::Rng;
use seamline_model::planes::{Builder, Scores, Values};
use seamline_model::{DenseGrid, Grid, InputError, Isa, Label, Lockstep, Patch, Planes, Rect, Shape, Steps};
use serde_json::Value;

use crate::{Certificate, Changes, LabelConfig, Series, certify};

struct Date {
    grid: DenseGrid,
    pins: Vec<Option<Label>>,
}

impl Grid for Date {
    fn name(&self) -> &str {
        "a date"
    }

    fn shape(&self) -> Shape {
        self.grid.shape
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.grid.penalty()
    }

    fn strength_max(&self) -> u32 {
        self.grid.strength_max()
    }

    fn can_change(&self) -> bool {
        false
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        self.grid.planes(rect, planes)
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        self.grid.read(rect, patch)
    }

    fn has_pins(&self) -> bool {
        true
    }

    fn pins(&self, rect: Rect) -> Result<Vec<Option<Label>>, InputError> {
        let row = |y: u64| &self.pins[(y * self.grid.shape.width + rect.left) as usize..][..rect.width];
        Ok((rect.top..rect.bottom()).flat_map(row).copied().collect())
    }
}

struct Case {
    shape: Shape,
    dates: Vec<Arc<Date>>,
    changes: Changes,
}

/// Potts, a tree, one with forbidden pairs, or any.
fn random_table(rng: &mut Rng, labels: usize, kinds: u8) -> Option<Vec<u32>> {
    let pairs = (0..labels * labels).map(|pair| (pair / labels, pair % labels));
    match rng.u8(..kinds) {
        0 => None,
        1 => Some(pairs.map(|(a, b)| u32::from(a != b) + u32::from(a / 3 != b / 3)).collect()),
        2 => Some(pairs.map(|(a, b)| if a.abs_diff(b) == 2 { 500 } else { u32::from(a != b) }).collect()),
        _ => Some(pairs.map(|_| rng.u32(1..5)).collect()),
    }
}

impl Case {
    /// Patches of ground that sometimes change, under noise and clouds. One pixel and date in `pin_rarity` is pinned.
    fn random(rng: &mut Rng, shape: Shape, dates: usize, table_kinds: u8, pin_rarity: u32) -> Case {
        let (height, width, labels) = (shape.height as usize, shape.width as usize, shape.labels);
        let mut ground = Vec::from_iter((0..height * width).map(|_| rng.usize(..labels)));
        let mut date = |rng: &mut Rng| {
            ground.iter_mut().for_each(|label| *label = if rng.u8(..8) == 0 { rng.usize(..labels) } else { *label });
            let (mut scores, cloud) = (Vec::new(), rng.usize(..3 * width));
            for (y, x) in (0..height).flat_map(|y| (0..width).map(move |x| (y, x))) {
                let (truth, is_clear) =
                    (ground[y / 9 * width + x / 11], !(cloud..cloud + width.div_ceil(3)).contains(&x));
                scores.extend(
                    (0..labels).map(|label| i16::from(is_clear) * (rng.i16(0..100) + 70 * i16::from(label == truth))),
                );
            }
            let [right, down] =
                [height * (width - 1), (height - 1) * width].map(|edges| (0..edges).map(|_| rng.u32(..40)).collect());
            let grid = DenseGrid { shape, scores, right, down, penalty: random_table(rng, labels, table_kinds) };
            let pins = (0..height * width).map(|_| (rng.u32(..pin_rarity) == 0).then(|| rng.usize(..labels) as Label));
            Arc::new(Date { grid, pins: pins.collect() })
        };
        let dates = (0..dates).map(|_| date(rng)).collect();
        let forbidden = if rng.bool() { (0..labels * labels).map(|_| rng.u8(..3) == 0).collect() } else { Vec::new() };
        Case { shape, dates, changes: Changes { cost: rng.u64(..60), forbidden, unmasked: Vec::new() } }
    }

    fn series(&self, tile: u64, tolerance: f64, max_rounds: u32) -> Series {
        let dates = self.dates.iter().map(|date| date.clone() as Arc<dyn Grid>).collect();
        Series::new(dates, self.changes.clone(), LabelConfig { tile, tolerance, max_rounds, ..Default::default() })
            .unwrap()
    }

    fn step(&self, from: usize, to: usize) -> Option<i64> {
        let is_forbidden = from != to && self.changes.forbidden.get(from * self.shape.labels + to) == Some(&true);
        (!is_forbidden).then_some(if from == to { 0 } else { self.changes.cost as i64 })
    }

    /// `None` if it breaks a pin.
    fn score_of_date(&self, date: usize, labels: &[Label]) -> Option<i64> {
        let Date { grid, pins } = &*self.dates[date];
        pins.iter().zip(labels).all(|(pin, &label)| pin.is_none_or(|pin| pin == label)).then(|| grid.score(labels))
    }

    fn steps(&self, earlier: &[Label], later: &[Label]) -> Option<i64> {
        earlier.iter().zip(later).map(|(&from, &to)| self.step(from.into(), to.into())).sum()
    }

    fn score(&self, labels: &[Vec<Label>]) -> Option<i64> {
        let dates: Option<i64> = labels.iter().enumerate().map(|(date, labels)| self.score_of_date(date, labels)).sum();
        Some(dates? - labels.windows(2).map(|pair| self.steps(&pair[0], &pair[1])).sum::<Option<i64>>()?)
    }

    /// The best score of some states, one for each date. `None` if none are allowed.
    fn best_path(
        &self,
        states: usize,
        own: impl Fn(usize, usize) -> Option<i64>,
        step: impl Fn(usize, usize) -> Option<i64>,
    ) -> Option<i64> {
        let mut best = Vec::from_iter((0..states).map(|state| own(0, state)));
        for date in 1..self.dates.len() {
            let reach = |to: usize| (0..states).filter_map(|from| Some(best[from]? - step(from, to)?)).max();
            best = (0..states).map(|to| Some(own(date, to)? + reach(to)?)).collect();
        }
        best.into_iter().max()?
    }

    /// Over every labeling of every date.
    fn optimum(&self) -> Option<i64> {
        let (pixels, labels) = (self.shape.pixels() as u32, self.shape.labels);
        let map =
            |number: usize| Vec::from_iter((0..pixels).map(|pixel| (number / labels.pow(pixel) % labels) as Label));
        let maps = Vec::from_iter((0..labels.pow(pixels)).map(map));
        self.best_path(
            maps.len(),
            |date, map| self.score_of_date(date, &maps[map]),
            |from, to| self.steps(&maps[from], &maps[to]),
        )
    }

    fn certified_bound(&self, certificates: &[Certificate]) -> i64 {
        let (labels, shift, mut total, mut scores) = (self.shape.labels, certificates[0].shift, 0, Vec::new());
        for (date, certificate) in self.dates.iter().zip(certificates) {
            let mut own = Vec::from_iter(date.grid.scores.iter().map(|&score| i64::from(score) << shift));
            let multipliers = certificate.right.chunks(2 * labels).chain(certificate.down.chunks(2 * labels));
            for ((first, second, strength), ends) in date.grid.edges().zip(multipliers) {
                let charge =
                    |a: usize, b: usize| i64::from(strength * date.grid.penalty_of(a as Label, b as Label)) << shift;
                let pair = |a: usize, b: usize| charge(a, b) + i64::from(ends[a] + ends[labels + b]);
                total -= (0..labels * labels).map(|both| pair(both / labels, both % labels)).min().unwrap();
                for label in 0..labels {
                    own[first * labels + label] += i64::from(ends[label]);
                    own[second * labels + label] += i64::from(ends[labels + label]);
                }
            }
            scores.push(own);
        }
        for pixel in 0..self.shape.pixels() as usize {
            let is_allowed =
                |date: usize, label| self.dates[date].pins[pixel].is_none_or(|pin| usize::from(pin) == label);
            let own = |date: usize, label: usize| is_allowed(date, label).then(|| scores[date][pixel * labels + label]);
            total += self.best_path(labels, own, |from, to| Some(self.step(from, to)? << shift)).unwrap();
        }
        total >> shift
    }

    /// Runs a job, checks its score and its certificate, and returns its last event.
    fn checked(&self, series: &Series) -> Result<Value, InputError> {
        let job = Lockstep::run(series)?;
        let done: Value = serde_json::from_str(job.decisions().last().unwrap().ending.as_ref().unwrap()).unwrap();
        let labels = Vec::from_iter((0..self.dates.len()).map(|date| series.assemble(job.best_outputs(), date)));
        assert_eq!(Some(self.score(&labels).expect("the labeling is allowed")), done["score"].as_i64());
        let certificates = certify(series, done["bound_round"].as_u64().unwrap() as u32)?;
        assert!(self.certified_bound(&certificates) <= done["bound"].as_i64().unwrap(), "{done}");
        Ok(done)
    }
}

#[test]
fn small_series_agree_with_enumeration() {
    let (mut solved, mut optimal, mut proved, mut refused) = (0, 0, 0, 0);
    for seed in 0..400 {
        let mut rng = Rng::with_seed(seed);
        let (height, width, labels) = [(2, 2, 3), (2, 3, 2), (1, 3, 5), (3, 1, 4), (1, 2, 9)][rng.usize(..5)];
        let dates = rng.usize(1..6);
        let case = Case::random(&mut rng, Shape { height, width, labels }, dates, 4, 5);
        match (case.checked(&case.series(rng.u64(1..4), 0.0, 30)), case.optimum()) {
            (Ok(done), Some(optimum)) => {
                let [score, bound] = ["score", "bound"].map(|field| done[field].as_i64().unwrap());
                assert!(score <= optimum && optimum <= bound, "seed {seed}: {optimum} is the best, but {done}");
                (solved, optimal, proved) =
                    (solved + 1, optimal + u32::from(score == optimum), proved + u32::from(score == bound));
            }
            (Err(InputError::Invalid(why)), None) if why.contains("the pixel at row") => refused += 1,
            (result, optimum) => panic!("seed {seed}: {result:?}, but the optimum is {optimum:?}"),
        }
    }
    assert!(refused > 10 && 100 * optimal >= 95 * solved && 100 * proved >= 85 * solved);
}

#[test]
fn any_series_has_a_true_score_and_a_proven_bound() {
    for seed in 0..24 {
        let mut rng = Rng::with_seed(seed);
        let shape = Shape { height: rng.u64(1..56), width: rng.u64(1..56), labels: [2, 5, 12, 26][rng.usize(..4)] };
        let dates = rng.usize(2..5);
        let case = Case::random(&mut rng, shape, dates, 4, 400);
        case.checked(&case.series([7, 20, 37, 64][rng.usize(..4)], 0.001, 3)).unwrap();
    }
}

#[test]
fn series_of_patches_converge_with_the_same_bits_on_all_instructions() {
    for (seed, labels) in [(0, 4), (1, 9), (2, 30)] {
        let case = Case::random(&mut Rng::with_seed(seed), Shape { height: 50, width: 70, labels }, 3, 2, 400);
        let done = case.checked(&case.series(40, 0.001, 40)).unwrap();
        assert_eq!(done["status"], "converged", "{done}");
        let records = |isa: Isa| Lockstep::run(&case.series(40, 0.001, 2).with_isa(isa)).unwrap().records().to_vec();
        let expected = records(Isa::best());
        assert!(Isa::available().into_iter().all(|isa| records(isa) == expected));
    }
}

/// One row of pixels without edges, whose last has these logits. The others like all three labels alike.
struct Logits([f32; 3]);

impl Grid for Logits {
    fn name(&self) -> &str {
        "some logits"
    }

    fn shape(&self) -> Shape {
        Shape { height: 1, width: 3, labels: 3 }
    }

    fn penalty(&self) -> Option<&[u32]> {
        None
    }

    fn strength_max(&self) -> u32 {
        0
    }

    fn score_shift(&self) -> u32 {
        9
    }

    fn can_change(&self) -> bool {
        false
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        let mut builder = Builder::new(1, 3, 3);
        builder.add_row(self.0.map(|logit| [0.0, 0.0, logit]).as_flattened(), (1, 3), None);
        let values = Values::Floats(builder.finish(), Steps::fit(1.0, 0.0, f64::INFINITY));
        planes.scores = Scores::new(3, 9, values, Isa::best());
        planes.resize_edges(rect);
        Ok(())
    }
}

#[test]
fn a_masked_label_is_no_way_round_a_rule() {
    let run = |lead: f32| {
        let logits = (0..13).map(|date| if date < 6 { [0.0, -lead, -9999.0] } else { [-lead, 0.0, -9999.0] });
        let dates = logits.map(|logits| Arc::new(Logits(logits)) as Arc<dyn Grid>).collect();
        let changes =
            Changes { cost: 1 << 22, forbidden: (0..9).map(|pair| pair == 1).collect(), unmasked: Vec::new() };
        let series = Series::new(dates, changes, LabelConfig { max_rounds: 3, ..Default::default() })?;
        let job = Lockstep::run(&series)?;
        Ok(Vec::from_iter((0..13).map(|date| series.assemble(job.best_outputs(), date)[2])))
    };
    assert_eq!(run(500.0), Ok(vec![1; 13]));
    assert!(matches!(run(9999.0), Err(InputError::Invalid(why)) if why.contains("row 0, column 2")));
}
