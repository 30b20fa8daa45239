//! A region whose commonest label need not have a majority. Both dynamic programs give the expected weight, given each
//! label of one member.

use std::iter::successors;

use super::weights::{Arithmetic, Problem};

fn others<A: Arithmetic>(problem: &Problem<'_>, member: usize) -> Vec<Vec<f64>> {
    let others = (0..problem.robust.members).filter(|&other| other != member);
    others.map(|other| problem.probabilities::<A>(other)).collect()
}

/// The weight for each count of the commonest label.
fn weights<A: Arithmetic>(problem: &Problem<'_>) -> Vec<f64> {
    (0..=problem.robust.members).rev().map(|strays| problem.weight::<A>(strays)).collect()
}

fn subsets(set: usize) -> impl Iterator<Item = usize> {
    successors(Some(set), move |&subset| (subset > 0).then(|| (subset - 1) & set))
}

/// Deals out one label after another. A state is the set of the other members that have a label, and the greatest count
/// so far.
pub(super) fn by_subsets<A: Arithmetic>(problem: &Problem<'_>, member: usize) -> Vec<f64> {
    let (others, labels) = (others::<A>(problem, member), problem.robust.labels);
    let (all, counts) = ((1usize << others.len()) - 1, problem.robust.members + 1);
    // The probability that all of a set have a label.
    let all_have = |label: usize| {
        let mut products = vec![A::ONE; all + 1];
        for set in 1..=all {
            products[set] = A::times(products[set & (set - 1)], others[set.trailing_zeros() as usize][label]);
        }
        products
    };
    let steps = || (0..=all).flat_map(|set| subsets(all & !set).map(move |taken| (set, taken)));

    // The expected weight from each state on, once a label has been dealt.
    let mut ahead = vec![vec![A::ZERO; (all + 1) * counts]; labels];
    ahead[labels - 1][all * counts..].copy_from_slice(&weights::<A>(problem));
    for label in (1..labels).rev() {
        let products = all_have(label);
        for (set, taken) in steps() {
            for most in 1..=set.count_ones() as usize + 1 {
                let rest = ahead[label][(set | taken) * counts + most.max(taken.count_ones() as usize)];
                let sum = &mut ahead[label - 1][set * counts + most];
                *sum = A::plus(*sum, A::times(products[taken], rest));
            }
        }
    }

    let (mut reached, mut expected) = (vec![A::ZERO; (all + 1) * counts], vec![A::ZERO; labels]);
    reached[0] = A::ONE;
    for (label, expected) in expected.iter_mut().enumerate() {
        let (products, mut next) = (all_have(label), vec![A::ZERO; reached.len()]);
        for (set, taken) in steps() {
            let (count, state) = (taken.count_ones() as usize, (set | taken) * counts);
            for most in 0..=set.count_ones() as usize {
                let probability = A::times(reached[set * counts + most], products[taken]);
                next[state + most.max(count)] = A::plus(next[state + most.max(count)], probability);
                *expected = A::plus(*expected, A::times(probability, ahead[label][state + most.max(count + 1)]));
            }
        }
        reached = next;
    }
    expected
}

/// Adds one member after another. A state has a digit for the count of each label but the last.
pub(super) fn by_histograms<A: Arithmetic>(problem: &Problem<'_>, member: usize) -> Vec<f64> {
    let (base, last) = (problem.robust.members, problem.robust.labels - 1);
    let strides: Vec<usize> = (0..last).map(|label| base.pow(label as u32)).collect();
    let mut reached = vec![A::ZERO; base.pow(last as u32)];
    reached[0] = A::ONE;
    for probabilities in others::<A>(problem, member) {
        for state in (0..reached.len()).rev() {
            let probability = reached[state];
            if probability == A::ZERO {
                continue;
            }
            reached[state] = A::times(probability, probabilities[last]);
            for (stride, &next) in strides.iter().zip(&probabilities) {
                reached[state + stride] = A::plus(reached[state + stride], A::times(probability, next));
            }
        }
    }
    let (weights, mut expected) = (weights::<A>(problem), vec![A::ZERO; last + 1]);
    for (state, &probability) in reached.iter().enumerate().filter(|&(_, &probability)| probability != A::ZERO) {
        let mut counts: Vec<usize> = strides.iter().map(|stride| state / stride % base).collect();
        counts.push(base - 1 - counts.iter().sum::<usize>());
        let most = counts.iter().copied().max().unwrap_or(0);
        for (expected, count) in expected.iter_mut().zip(counts) {
            *expected = A::plus(*expected, A::times(probability, weights[most.max(count + 1)]));
        }
    }
    expected
}
