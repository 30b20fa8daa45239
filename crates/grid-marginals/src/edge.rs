//! What an edge does to the weights that cross it.
//!
//! An edge of `cost` nats has the kernel `K(a, b) = exp(-cost * penalty(a, b))`. It turns the *cavity* `h` of one end,
//! which sums to 1, into the *message* `m(b) = sum over a of h(a) K(a, b)` for the other. For Potts that is
//! `q + (1 - q) h(b)` with `q = exp(-cost)`.

use std::slice::from_mut;

use seamline_model::math;

use crate::domain::Domain;
use crate::hierarchy::Hierarchy;
use crate::vector::{Floats, Real, Vector, apart, flat, flat_mut};

/// The most kernels of a table that are kept, each for one cost and direction.
pub(crate) const KERNELS_MAX: usize = 32;

/// One edge, as its chain sees it.
#[derive(Clone, Copy)]
pub(crate) struct Edge<F> {
    pub cost: F,
    /// The weights `q` and `1 - q`.
    floor: F,
    rise: F,
}

impl<F: Real> Edge<F> {
    /// The edges of these strengths, each of which costs `scale` nats a unit.
    #[inline(always)]
    pub fn all<D: Domain<Float = F>>(strengths: &[f32], scale: f64) -> Vec<Edge<F>> {
        let mut edges = Vec::with_capacity(strengths.len());
        for some in strengths.chunks(D::LANES) {
            let mut cost = D::all(0.0);
            flat_mut(from_mut(&mut cost))
                .iter_mut()
                .zip(some)
                .for_each(|(lane, &strength)| *lane = F::of(f64::from(strength) * scale));
            let floor = D::from_nats(D::all(0.0) - cost);
            let rise = D::from_odds(D::all(1.0) - D::odds(floor));
            let all = [cost, floor, rise];
            let lanes = flat(&all);
            edges.extend((0..some.len()).map(|i| Edge {
                cost: lanes[i],
                floor: lanes[D::LANES + i],
                rise: lanes[2 * D::LANES + i],
            }));
        }
        edges
    }
}

/// The penalty that all edges share.
pub(crate) enum Penalty<D: Domain> {
    Potts,
    Hierarchy(Box<Hierarchy<D>>),
    Table(Box<Table<D>>),
}

impl<D: Domain> Penalty<D> {
    /// The fastest form of a table, or of none. Only a whole table has the `statistics` of each pair.
    pub fn new(table: Option<&[f32]>, labels: usize, statistics: bool) -> Penalty<D> {
        let Some(table) = table else { return Penalty::Potts };
        match Some(table).filter(|_| !statistics).and_then(|table| Hierarchy::of(table, labels)) {
            Some(hierarchy) => Penalty::Hierarchy(Box::new(hierarchy)),
            None => Penalty::Table(Box::new(Table::new(table, labels))),
        }
    }

    /// Sends a cavity to the edge's second end if `is_forward`, else to its first.
    #[inline(always)]
    pub fn send(&mut self, edge: Edge<D::Float>, is_forward: bool, cavity: &[D::Weights], message: &mut [D::Weights]) {
        let message = &mut message[..cavity.len()];
        match self {
            Penalty::Potts => {
                let (floor, rise) = (D::splat(edge.floor), D::splat(edge.rise));
                for j in 0..cavity.len() {
                    message[j] = D::plus(floor, D::times(rise, cavity[j]));
                }
            }
            Penalty::Hierarchy(hierarchy) => apart!(D::Target, hierarchy.send(edge.cost, cavity, message)),
            Penalty::Table(table) => apart!(D::Target, table.send(edge.cost, is_forward, cavity, message)),
        }
    }

    /// The counts of pairs so far; none for Potts. Ask often, or small counts are lost beside large ones.
    pub fn pair_counts(&mut self) -> &[f64] {
        match self {
            Penalty::Potts | Penalty::Hierarchy(_) => &[],
            Penalty::Table(table) => table.pair_counts(),
        }
    }

    /// The mean penalty under the belief `first(a) K(a, b) second(b) / total`, of which `first` sums to 1. A table
    /// also counts that belief, `strength` times, among its pairs.
    #[inline(always)]
    pub fn expect(&mut self, edge: Edge<D::Float>, ends: [&[D::Weights]; 2], total: D::Weights, strength: f32) -> f32 {
        let (first, second) = (ends[0], &ends[1][..ends[0].len()]);
        match self {
            Penalty::Potts => {
                let (scale, mut sum) = (D::over(D::splat(edge.floor), total), D::all(0.0));
                for j in 0..first.len() {
                    sum = sum + D::odds(D::times(second[j], scale)) * (D::all(1.0) - D::odds(first[j]));
                }
                sum.sum().first().wide() as f32
            }
            Penalty::Hierarchy(_) => unreachable!("a round with statistics has a whole table"),
            Penalty::Table(table) => apart!(D::Target, table.expect(edge.cost, [first, second], total, strength)),
        }
    }
}

/// A penalty table, with what has been worked out from it.
pub(crate) struct Table<D: Domain> {
    labels: usize,
    /// `[second][first]` and `[first][second]`, in rows of whole vectors.
    penalties: [Vec<D::Weights>; 2],
    largest: f64,
    kernels: Vec<Kernel<D>>,
    /// The counts of pairs since they were last added to `pairs`.
    recent: Vec<D::Weights>,
    pairs: Vec<f64>,
    scaled: Vec<D::Weights>,
}

struct Kernel<D: Domain> {
    name: (D::Float, bool),
    weights: Vec<D::Weights>,
    /// A label with less weight than this in the cavity adds nothing to any label of the message.
    least: D::Float,
}

impl<D: Domain> Table<D> {
    fn new(table: &[f32], labels: usize) -> Table<D> {
        let vectors = labels.div_ceil(D::LANES);
        let zeros = vec![D::all(0.0); labels * vectors];
        let mut penalties = [zeros.clone(), zeros.clone()];
        for (i, &penalty) in table.iter().enumerate() {
            let (first, second) = (i / labels, i % labels);
            flat_mut(&mut penalties[0][second * vectors..])[first] = Real::of(penalty.into());
            flat_mut(&mut penalties[1][first * vectors..])[second] = Real::of(penalty.into());
        }
        let largest = table.iter().copied().fold(0.0, f32::max).into();
        let (pairs, scaled) = (vec![0.0; labels * labels], zeros[..vectors].to_vec());
        Table { labels, penalties, largest, kernels: Vec::new(), recent: zeros, pairs, scaled }
    }

    /// Where the kernel is among those kept. Once they are full, the last place takes all newcomers.
    #[inline(always)]
    fn kernel(&mut self, cost: D::Float, is_forward: bool) -> usize {
        if let Some(place) = self.kernels.iter().position(|kernel| kernel.name == (cost, is_forward)) {
            return place;
        }
        let penalties = &self.penalties[usize::from(is_forward)];
        let used = (self.kernels.len() == KERNELS_MAX).then(|| self.kernels.pop()).flatten();
        let mut weights = used.map_or_else(|| penalties.clone(), |kernel| kernel.weights);
        let scale = D::all(0.0) - D::splat(cost);
        for j in 0..weights.len() {
            weights[j] = D::from_nats(scale * penalties[j]);
        }
        let least = D::from_nats(D::all(-cost.wide() * self.largest - D::NEGLIGIBLE)).first();
        self.kernels.push(Kernel { name: (cost, is_forward), weights, least });
        self.kernels.len() - 1
    }

    #[inline(always)]
    fn send(&mut self, cost: D::Float, is_forward: bool, cavity: &[D::Weights], message: &mut [D::Weights]) {
        let place = self.kernel(cost, is_forward);
        let kernel = &self.kernels[place];
        message.fill(D::all(D::ZERO));
        for (&weight, row) in flat(cavity).iter().zip(kernel.weights.chunks_exact(message.len())) {
            if weight >= kernel.least {
                let weight = D::splat(weight);
                for j in 0..message.len() {
                    message[j] = D::plus(message[j], D::times(weight, row[j]));
                }
            }
        }
    }

    #[inline(always)]
    fn expect(&mut self, cost: D::Float, [first, second]: [&[D::Weights]; 2], total: D::Weights, strength: f32) -> f32 {
        let (place, vectors) = (self.kernel(cost, true), first.len());
        let (kernel, scaled) = (&self.kernels[place], &mut self.scaled[..vectors]);
        // Products of smaller weights would be subnormal, and slow.
        let least = D::from_odds(D::all(math::exp(-1.5 * D::NEGLIGIBLE)));
        for j in 0..vectors {
            scaled[j] = D::over(second[j], total).greater(least);
        }
        let (strength, mut sum) = (D::all(strength.into()), D::all(0.0));
        for (a, &weight) in flat(first)[..self.labels].iter().enumerate().filter(|&(_, &weight)| weight >= kernel.least)
        {
            let (weight, row) = (D::splat(weight), a * vectors..(a + 1) * vectors);
            let (weights, penalties) = (&kernel.weights[row.clone()], &self.penalties[1][row.clone()]);
            let (counts, mut part) = (&mut self.recent[row], D::all(0.0));
            for j in 0..vectors {
                let belief = D::odds(D::times(D::times(weight, weights[j]), scaled[j]));
                part = part + belief * penalties[j];
                counts[j] = counts[j] + belief * strength;
            }
            sum = sum + part;
        }
        sum.sum().first().wide() as f32
    }

    fn pair_counts(&mut self) -> &[f64] {
        let rows = self.recent.chunks_exact(self.scaled.len());
        for (sums, counts) in self.pairs.chunks_exact_mut(self.labels).zip(rows) {
            sums.iter_mut().zip(flat(counts)).for_each(|(sum, count)| *sum += count.wide());
        }
        self.recent.fill(D::all(0.0));
        &self.pairs
    }
}
