//! Holds a tile's bound and energy against the definitions, in 64 bits and over all labels.

use proptest::prelude::*;
use seamline_model::{DenseGrid, Grid, Isa, Label, Patch, Planes, Rect, Shape, Side};

use crate::{BlockFlows, Effort, Flows, Model, Seam, Start, Tile};

#[derive(Clone, Debug)]
struct Case {
    grid: DenseGrid,
    rect: Rect,
    /// Of the job's units.
    shift: u32,
    /// By side, `[edge][label]`: multipliers and steering, in 256ths of their edge's strength.
    seams: [Option<[Vec<u8>; 2]>; 4],
    sweeps: u32,
}

/// Potts, a class tree or a table with forbidden pairs; scores that are blank, tied, noisy or at the limits; edges from none to the strongest.
fn cases() -> impl Strategy<Value = Case> {
    let labels = prop_oneof![3 => 2..8usize, 2 => 15..40usize, 1 => Just(256)];
    let scales =
        (prop::sample::select(vec![0, 2, 100, 70_000]), prop::sample::select(vec![0u32, 2, 60, 9000, 1 << 19]));
    (1..75u64, 1..75u64, labels, scales).prop_perturb(|(height, width, labels, (spread, strength_max)), mut rng| {
        let (height, width) = if labels > 100 { (height / 2 + 1, width / 4 + 1) } else { (height, width) };
        let mut score = || rng.random_range(-spread..=spread).clamp(i16::MIN.into(), i16::MAX.into()) as i16;
        let mut scores: Vec<i16> = (0..(height * width) as usize * labels).map(|_| score()).collect();
        let lead = [0, 30, 3000][rng.random_range(0..3)];
        for (pixel, scores) in scores.chunks_exact_mut(labels).enumerate() {
            let leader = if rng.random_ratio(1, 20) { rng.random_range(0..labels) } else { pixel / 200 % labels };
            scores[leader] = scores[leader].saturating_add(lead);
        }
        let groups: Vec<usize> = (0..labels).map(|_| rng.random_range(0..4)).collect();
        // Each group may be smoothed by a factor of its own, with the tree or without.
        let (is_graded, is_tree) = [(false, true), (true, true), (true, false)][rng.random_range(0..3)];
        let sides = [(); 4].map(|()| rng.random_range(1..8));
        let distance = |i: usize| {
            let (first, second) = (groups[i / labels], groups[i % labels]);
            let weights = u32::from(i / labels != i % labels) + u32::from(is_tree && first != second);
            weights * if is_graded { sides[first] + sides[second] } else { 1 }
        };
        // Two groups, or two labels, may be forbidden to touch.
        let (has_ban, is_of_groups) = (labels > 2 && rng.random_ratio(1, 3), rng.random_ratio(1, 2));
        let party = |label: usize| if is_of_groups { groups[label] } else { label };
        let ban = if has_ban { [448, 6000][rng.random_range(0..2)] } else { 28 };
        let penalty = |i: usize| {
            if has_ban && [(0, 1), (1, 0)].contains(&(party(i / labels), party(i % labels))) {
                ban
            } else {
                distance(i)
            }
        };
        let penalty = rng.random_ratio(3, 4).then(|| (0..labels * labels).map(penalty).collect());
        let strength_max = strength_max.min(i32::MAX as u32 / 10 / ban);
        let mut draw = |count: u64| (0..count).map(|_| rng.random_range(0..=strength_max)).collect::<Vec<u32>>();
        let (right, down) = (draw(height * (width - 1)), draw((height - 1) * width));
        let grid = DenseGrid { shape: Shape { height, width, labels }, scores, right, down, penalty };
        let (top, left) = (u64::from(height > 2), u64::from(width > 2));
        let rect = Rect { top, left, height: (height - 2 * top) as usize, width: (width - 2 * left) as usize };
        let seams = Side::ALL.map(|side| {
            let words = labels * if side.is_upright() { rect.height } else { rect.width };
            let most = [0, u8::MAX, u8::MAX][rng.random_range(0..3)];
            rng.random_ratio(2, 3).then(|| [(); 2].map(|()| (0..words).map(|_| rng.random_range(0..=most)).collect()))
        });
        let shift = ((i32::MAX as u32 / if is_graded || has_ban { 10 * ban } else { 20 }) / strength_max.max(1))
            .ilog2()
            .min(rng.random_range(0..=12));
        Case { grid, rect, shift, seams, sweeps: rng.random_range(1..40) }
    })
}

/// Flows that fit nothing, for the first labels, in every other block.
struct AnyFlows(Vec<Label>);

impl Flows for AnyFlows {
    fn labels(&self) -> &[Label] {
        &self.0
    }

    fn covers(&self, (row, column): (usize, usize)) -> bool {
        (row + column).is_multiple_of(2)
    }

    fn write(&self, plane: usize, _: (usize, usize), flows: &mut BlockFlows) {
        let words = flows.across.as_flattened_mut().iter_mut().chain(flows.along.as_flattened_mut());
        words.zip(plane as i32..).for_each(|(word, i)| *word = i.wrapping_mul(-1_640_531_535) >> (i % 31));
    }
}

/// All that comes out of a tile.
#[derive(Debug, PartialEq)]
struct Outcome {
    labels: Vec<Label>,
    energy: i64,
    bound: i64,
    /// `[pixel][side][label]`: the cost that each pixel leaves with each of its edges.
    left: Vec<i64>,
    kept: Vec<u8>,
}

impl Case {
    fn patch(&self) -> Patch {
        let mut patch = Patch::default();
        self.grid.read(self.rect, &mut patch).expect("it is in memory");
        patch
    }

    fn strength(&self, patch: &Patch, (y, x): (usize, usize), side: Side) -> i64 {
        let (ahead, width) = (usize::from(side.is_first()), self.rect.width);
        let strength = if side.is_upright() {
            patch.across[y * (width + 1) + x + ahead]
        } else {
            patch.along[(y + ahead) * width + x]
        };
        i64::from(strength) << self.shift
    }

    fn distance(&self, first: usize, second: usize) -> i64 {
        let table = self.grid.penalty.as_ref();
        table.map_or((first != second).into(), |table| table[first * self.grid.shape.labels + second].into())
    }

    fn solve(&self, isa: Isa, before: Option<&Outcome>) -> Outcome {
        let (Rect { height, width, .. }, count, patch) = (self.rect, self.grid.shape.labels, self.patch());
        let mut model = Model::recognise(&self.grid, self.shift, isa).expect("its table is a metric");
        let mut planes = Planes::default();
        self.grid.planes(self.rect, &mut planes).expect("it is in memory");
        let seams = Side::ALL.map(|side| {
            let pixel = |i| [(i, 0), (0, i), (i, width - 1), (height - 1, i)][side as usize];
            let word = |(i, &part): (usize, &u8)| {
                (self.strength(&patch, pixel(i / count), side) * i64::from(part) / 255) as u32
            };
            let parts = self.seams[side as usize].as_ref()?;
            let [multipliers, steering] = parts.each_ref().map(|parts| parts.iter().enumerate().map(word).collect());
            Some(Seam { multipliers, steering, stride: count })
        });
        let start = before.map_or_else(Start::default, |it| Start {
            labels: Some(&it.labels),
            kept: &it.kept,
            is_glance: false,
        });
        // There is room for the first palettes, and perhaps for little more.
        let opened = Tile::open(&model, planes.clone(), seams.clone(), start).expect("any number of planes will do");
        model.planes_max = opened.plane_count().div_ceil(opened.all.len()) + self.sweeps as usize % 3 * 20;
        let mut tile = Tile::open(&model, planes, seams, start).expect("they are the same again");
        if before.is_some() && self.sweeps.is_multiple_of(2) {
            tile.start_from(&AnyFlows((0..count.min(31) as Label).collect()));
        }
        let solved =
            tile.solve(start.labels.unwrap_or_default().to_vec(), &Effort { sweeps: self.sweeps, ..Effort::default() });
        let ((score, bound), mut left) = (tile.prove(&solved.labels), vec![0; self.rect.area() * 4 * count]);
        tile.certify(&mut |(y, x), side, words| {
            let place = &mut left[((y * width + x) * 4 + side as usize) * count..][..count];
            place.iter_mut().zip(words).for_each(|(left, &word)| *left = word.into());
        });
        let greatest = (0..count * count).map(|pair| self.distance(pair / count, pair % count)).max().unwrap_or(0);
        for side in Side::ALL.into_iter().filter(|&side| self.seams[side as usize].is_some()) {
            tile.seam_messages(side, false, &mut |i, message| {
                let (y, x) = [(i, 0), (0, i), (i, width - 1), (height - 1, i)][side as usize];
                let mut words = vec![0; count];
                message.expand(&mut words, i64::from);
                assert_eq!(words, left[((y * width + x) * 4 + side as usize) * count..][..count]);
                let cap = self.strength(&patch, (y, x), side) * greatest;
                assert!(words.iter().all(|word| (0..=cap).contains(word)), "a seam message lies beyond its edge's cap");
            });
        }
        Outcome { energy: score.energy, labels: solved.labels, bound, left, kept: tile.keep(&[], usize::MAX) }
    }

    /// The energy of the labels, and the bound that follows from what the pixels leave with their edges.
    fn by_definition(&self, outcome: &Outcome) -> (i64, i64) {
        let (Rect { height, width, .. }, count, patch) = (self.rect, self.grid.shape.labels, self.patch());
        let left = |pixel: usize, side: Side, label: usize| outcome.left[(pixel * 4 + side as usize) * count + label];
        let (mut energy, mut bound) = (0, 0);
        for (pixel, scores) in patch.scores.chunks(count).enumerate() {
            let (y, x, own) = (pixel / width, pixel % width, usize::from(outcome.labels[pixel]));
            let best = scores.iter().max().expect("two labels");
            let cost = |label: usize| i64::from(best.abs_diff(scores[label])) << self.shift;
            let kept = |label| cost(label) - Side::ALL.iter().map(|&side| left(pixel, side, label)).sum::<i64>();
            energy += cost(own);
            bound += (0..count).map(kept).min().expect("two labels");
            let edges = [(Side::Right, x + 1 < width, pixel + 1), (Side::Bottom, y + 1 < height, pixel + width)];
            for (side, _, other) in edges.into_iter().filter(|edge| edge.1) {
                let strength = self.strength(&patch, (y, x), side);
                energy += strength * self.distance(own, outcome.labels[other].into());
                let term =
                    |a, b| left(pixel, side, a) + strength * self.distance(a, b) + left(other, side.opposite(), b);
                bound += (0..count * count).map(|pair| term(pair / count, pair % count)).min().expect("two labels");
            }
        }
        (energy, bound)
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases / 2))]

    #[test]
    fn the_bound_follows_from_the_flows_and_is_the_same_on_all_instructions(case in cases()) {
        let first = case.solve(Isa::best(), None);
        let second = case.solve(Isa::best(), Some(&first));
        for outcome in [&first, &second] {
            let (energy, bound) = case.by_definition(outcome);
            prop_assert_eq!(outcome.energy, energy);
            prop_assert!(outcome.bound <= bound, "{} is claimed, and {bound} proven", outcome.bound);
        }
        for isa in Isa::available() {
            prop_assert!(case.solve(isa, None) == first, "{isa} differs");
        }
    }
}

/// Each row of a blank is told that label 1 costs `PUSH` on its left and twice as much less on its right. Whatever the seams
/// take of that, no part of the bound may be lost.
#[test]
fn what_a_seam_takes_from_a_blank_costs_the_bound_nothing() {
    const PUSH: u32 = 1000;
    let shape = Shape { height: 64, width: 66, labels: 2 };
    let grid = DenseGrid {
        shape,
        scores: vec![0; 64 * 66 * 2],
        right: vec![4000; 64 * 65],
        down: vec![4000; 63 * 66],
        penalty: None,
    };
    let (model, mut planes) = (Model::recognise(&grid, 0, Isa::best()).expect("it is Potts"), Planes::default());
    grid.planes(Rect { top: 0, left: 1, height: 64, width: 64 }, &mut planes).expect("it is in memory");
    let multipliers = [Some([0, PUSH]), None, Some([2 * PUSH, 0]), None];
    let seam =
        |words: [u32; 2]| Seam { multipliers: words.repeat(64).into(), steering: words.repeat(64).into(), stride: 2 };
    let mut tile =
        Tile::open(&model, planes, multipliers.map(|it| it.map(seam)), Start::default()).expect("it has two labels");
    let labels = tile.solve(Vec::new(), &Effort { sweeps: 200, ..Effort::default() }).labels;
    let mut bound = tile.prove(&labels).1;
    for (side, words) in Side::ALL.into_iter().zip(multipliers) {
        tile.seam_messages(side, false, &mut |_, message| {
            let mut sent = [0; 2];
            message.expand(&mut sent, i64::from);
            bound += words.map_or(0, |words| (sent[0] + i64::from(words[0])).min(sent[1] + i64::from(words[1])));
        });
    }
    assert_eq!((labels, bound), (vec![1; 64 * 64], 64 * i64::from(PUSH)));
}
