//! Random small graphs, the truth about them, and a run of a program that holds it to its limits.

#![allow(dead_code, reason = "each test file uses a part")]

use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use proptest::prelude::*;
use seamline_model::graph::{FORBIDDEN, Header, MemoryGraph, Piece, Score, Table, decode_marginals};
use seamline_model::{Lockstep, Program};
use serde_json::Value;

#[derive(Clone, Copy, Debug, Default)]
pub struct Recipe {
    pub seed: u64,
    pub tiles: u32,
    pub is_integer: bool,
    pub forbids: bool,
    /// Few variables with so many labels that only some are in play.
    pub many_labels: bool,
    pub is_tree: bool,
    pub counts: bool,
}

impl Arbitrary for Recipe {
    type Parameters = ();
    type Strategy = BoxedStrategy<Recipe>;

    fn arbitrary_with((): ()) -> Self::Strategy {
        let recipe = |(seed, tiles, [is_integer, forbids, many_labels]): (u64, u32, [bool; 3])| Recipe {
            seed,
            tiles,
            is_integer,
            forbids,
            many_labels,
            ..Recipe::default()
        };
        (any::<u64>().no_shrink(), 1..6u32, any::<[bool; 3]>()).prop_map(recipe).boxed()
    }
}

impl Recipe {
    pub fn fraction_bits(self) -> u32 {
        if self.is_integer { 0 } else { 32 }
    }

    pub fn unit(self) -> f64 {
        (1u64 << self.fraction_bits()) as f64
    }

    pub fn in_model_units(self, score: i128) -> f64 {
        score as f64 / self.unit()
    }

    pub fn make(self) -> (Piece, Arc<MemoryGraph>) {
        let (mut rng, mut whole) = (Rng::with_seed(self.seed), Piece::default());
        let variables = if self.many_labels { rng.u32(2..=4) } else { rng.u32(1..=8) };
        for _ in 0..variables {
            let labels = if self.many_labels { rng.usize(12..=17) } else { rng.usize(1..=3) };
            whole.add_variable(&self.entries(labels, &mut rng));
        }
        let mut order: Vec<u32> = (0..variables).collect();
        rng.shuffle(&mut order);
        let mut reached = 1;
        for _ in 0..rng.u32(0..=3 * variables) {
            let arity = [2, 2, 2, 3, 3, 4][rng.usize(..6)].min(order.len());
            let scope = if self.is_tree {
                let Some(new) = order.get(reached..reached + arity - 1) else { continue };
                let old = order[rng.usize(..reached)];
                reached += new.len();
                [&[old], new].concat()
            } else {
                rng.shuffle(&mut order);
                order[..arity].to_vec()
            };
            if arity >= 2 {
                self.add_region(&mut whole, &scope, &mut rng);
            }
        }
        if self.counts {
            whole.regions.iter_mut().for_each(|region| region.count = Some(0.2 + rng.f32()));
            whole.variables.iter_mut().for_each(|variable| variable.count = Some(0.2 + rng.f32()));
        }
        let mut tile_of: Vec<u32> = (0..variables).map(|variable| variable % self.tiles).collect();
        rng.shuffle(&mut tile_of);
        let graph = MemoryGraph::split("a random graph", &whole, self.fraction_bits(), &tile_of);
        (whole, Arc::new(graph))
    }

    fn score(self, rng: &mut Rng) -> Score {
        rng.i64(0..=4 << self.fraction_bits())
    }

    fn entries(self, count: usize, rng: &mut Rng) -> Vec<Score> {
        let entry = |_| {
            if self.forbids && count > 1 && rng.u32(..7) == 0 { FORBIDDEN } else { self.score(rng) - self.score(rng) }
        };
        (0..count).map(entry).collect()
    }

    /// Of any kind; a dense table may be one that another region has, and a wide region may get a child.
    fn add_region(self, whole: &mut Piece, scope: &[u32], rng: &mut Rng) {
        let size: usize = scope.iter().map(|&variable| whole.variables[variable as usize].labels as usize).product();
        let shared = whole.tables.iter().position(|table| table.len() == size);
        let table = match rng.u32(..if self.many_labels { 12 } else { 4 }) {
            0 if size < 5000 => whole.add_table(self.entries(size, rng)),
            1 if size < 5000 => {
                shared.map_or_else(|| whole.add_table(self.entries(size, rng)), |i| Table::Dense(i as u32))
            }
            _ if scope.len() == 2 && rng.u32(..4) > 0 => Table::Potts { cost: self.score(rng) },
            _ => Table::Robust { cost: self.score(rng), cap: self.score(rng) + self.score(rng) },
        };
        let parent = whole.add_region(scope, table) as usize;
        if scope.len() > 2 && !self.is_tree && rng.bool() {
            let part: Vec<u32> = scope[1..].iter().rev().copied().collect();
            self.add_region(whole, &part, rng);
            whole.regions[parent].children.push(parent as u32 + 1);
        }
    }
}

/// By enumeration.
pub struct Truth {
    pub best: Option<i128>,
    pub log_z: f64,
    pub marginals: Vec<Vec<f64>>,
}

impl Truth {
    /// The temperature is in the units of the scores.
    pub fn of(whole: &Piece, temperature: f64) -> Truth {
        let sizes: Vec<usize> = whole.variables.iter().map(|variable| variable.labels as usize).collect();
        let labeling = |mut number: usize| -> Vec<u32> {
            let digit = |&size: &usize| {
                let label = number % size;
                number /= size;
                label as u32
            };
            sizes.iter().map(digit).collect()
        };
        let all: Vec<_> = (0..sizes.iter().product())
            .map(labeling)
            .filter_map(|labels| Some((whole.score(&labels)?, labels)))
            .collect();
        let best = all.iter().map(|(score, _)| *score).max();
        let (mut marginals, mut total): (Vec<_>, _) = (sizes.iter().map(|&size| vec![0.0; size]).collect(), 0.0);
        for (score, labels) in &all {
            let weight = ((score - best.unwrap()) as f64 / temperature).exp();
            marginals.iter_mut().zip(labels).for_each(|(row, &label)| row[label as usize] += weight);
            total += weight;
        }
        marginals.iter_mut().flatten().for_each(|weight| *weight /= total);
        Truth { best, log_z: best.unwrap_or(0) as f64 / temperature + f64::ln(total), marginals }
    }
}

pub struct Job {
    pub reports: Vec<Value>,
    pub done: Value,
    pub outputs: Vec<Bytes>,
}

/// Runs a program to its end, and checks each round's records and states against what it said that it needs.
pub fn run(program: &dyn Program) -> Job {
    let (mut job, needs) = (Lockstep::new(program), program.needs());
    let mut has_ended = false;
    while !has_ended {
        has_ended = job.step().unwrap().ending.is_some();
        for (record, state) in job.records().iter().zip(job.states()) {
            assert!(record.borders.iter().map(Bytes::len).sum::<usize>() as u64 <= needs.border_bytes);
            assert!((record.note.len() + record.output.len()) as u64 <= needs.output_bytes);
            assert!(state.len() as u64 <= needs.state_bytes);
        }
    }
    let parse = |line: &String| serde_json::from_str(line).unwrap();
    Job {
        reports: job.decisions().iter().flat_map(|decision| &decision.report).map(parse).collect(),
        done: job.decisions().iter().flat_map(|decision| &decision.ending).map(parse).next().unwrap(),
        outputs: job.best_outputs().to_vec(),
    }
}

impl Job {
    pub fn check_bounds(&self, optimum: f64) {
        let bounds: Vec<f64> = self.reports.iter().map(|report| report["bound"].as_f64().unwrap()).collect();
        assert!(bounds.is_sorted_by(|earlier, later| earlier >= later), "a bound rose: {bounds:?}");
        assert!(bounds.iter().all(|&bound| bound >= optimum), "a bound is below {optimum}: {bounds:?}");
    }

    pub fn marginals(&self, header: &Header) -> Vec<Vec<f32>> {
        let mut rows = vec![Vec::new(); header.variables as usize];
        for output in self.outputs.iter().map(|output| decode_marginals(header, output).unwrap()) {
            output.rows().for_each(|(number, row)| rows[number as usize] = row.to_vec());
        }
        rows
    }
}
