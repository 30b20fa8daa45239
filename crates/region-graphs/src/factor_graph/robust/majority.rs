//! A region that charges less than its cap only if most members agree. At most one label then has that majority, so
//!
//! ```text
//! weight(x) = exp(-cap) + sum over labels l of bonus(the members that lack l)
//! bonus(s)  = max(0, exp(-cost * s) - exp(-cap))
//! ```
//!
//! Each term depends on a count, whose distribution follows from a binary tree over the members (Tarlow, Swersky,
//! Zemel, Adams and Frey, "Fast exact inference for recursive cardinality models", 2012). A pass changes one member's
//! message at a time, so the tree keeps every sum that does not depend on it.

use super::super::super::width::Score;
use std::ops::Range;

use super::weights::{Arithmetic, Problem};

/// For each number of strays among some members, up to the most that earn a bonus, a row with a weight for each label.
type Rows = Vec<f64>;

/// A node of the tree. The first half of its members is numbered next, and the second after all of that half's nodes.
#[derive(Clone, PartialEq)]
struct Branch {
    number: usize,
    members: Range<usize>,
}

impl Branch {
    /// The half that has a member, and the other half.
    fn split(&self, member: usize) -> (Branch, Branch) {
        let (Range { start, end }, half) = (self.members.clone(), self.members.len() / 2);
        let first = Branch { number: self.number + 1, members: start..start + half };
        let second = Branch { number: self.number + 2 * half, members: start + half..end };
        if member < start + half { (first, second) } else { (second, first) }
    }
}

#[derive(Default)]
pub(super) struct CountTree {
    temperature: f64,
    /// For each branch, the probability of its strays. Empty if it is not known.
    inside: Vec<Rows>,
    /// From the root to the member that was last asked about: each branch, and the expected bonus given its strays.
    path: Vec<(Branch, Rows)>,
}

impl CountTree {
    /// Drops the sums that depend on a member's message.
    pub fn forget(&mut self, member: usize) {
        self.path.retain(|(branch, _)| branch.members.contains(&member));
        let Some(mut branch) = self.path.first().map(|(root, _)| root.clone()) else { return };
        while branch.members.len() > 1 {
            branch = branch.split(member).0;
            self.inside[branch.number] = Rows::new();
        }
    }

    /// The expected weight, given each label of one member.
    pub fn expect<A: Arithmetic>(&mut self, problem: &Problem<'_>, member: usize) -> Vec<f64> {
        let (members, labels) = (problem.robust.members, problem.robust.labels);
        let least = problem.weight::<A>(members);
        if self.path.is_empty() || self.temperature != problem.temperature {
            let bonus = |strays: usize| {
                let saved = problem.robust.cap - problem.robust.cost * strays as Score;
                A::times(problem.weight::<A>(strays), A::complement(A::from_log(-saved as f64 / problem.temperature)))
            };
            let rows = (0..=problem.robust.strays_below_cap()).flat_map(|strays| vec![bonus(strays); labels]);
            self.path = vec![(Branch { number: 0, members: 0..members }, rows.collect())];
            self.inside = vec![Rows::new(); 2 * members];
            self.temperature = problem.temperature;
        }
        self.descend::<A>(problem, member);

        // The member strays from every label but its own.
        let (agreeing, straying) = self.path.last().expect("it has the root").1.split_at(labels);
        let mut expected: Vec<f64> = agreeing.iter().map(|&bonus| A::plus(least, bonus)).collect();
        let (mut before, mut after) = (A::ZERO, A::ZERO);
        for (label, mirrored) in (0..straying.len()).zip((0..straying.len()).rev()) {
            expected[label] = A::plus(expected[label], before);
            expected[mirrored] = A::plus(expected[mirrored], after);
            before = A::plus(before, straying[label]);
            after = A::plus(after, straying[mirrored]);
        }
        expected
    }

    /// Makes the path end at a member.
    fn descend<A: Arithmetic>(&mut self, problem: &Problem<'_>, member: usize) {
        let labels = problem.robust.labels;
        self.path.retain(|(branch, _)| branch.members.contains(&member));
        while let Some((branch, _)) = self.path.last().filter(|(branch, _)| branch.members.len() > 1) {
            let (near, far) = branch.split(member);
            self.count::<A>(problem, &far);
            let (outer, far) = (&self.path[self.path.len() - 1].1, &self.inside[far.number]);
            let mut rows = no_rows::<A>(problem, &near);
            for (strays, row) in rows.chunks_exact_mut(labels).enumerate() {
                A::sum_products(far.chunks_exact(labels).zip(outer[strays * labels..].chunks_exact(labels)), row);
            }
            self.path.push((near, rows));
        }
    }

    /// Finds the probabilities of a branch's strays, unless they are known.
    fn count<A: Arithmetic>(&mut self, problem: &Problem<'_>, branch: &Branch) {
        if !self.inside[branch.number].is_empty() {
            return;
        }
        let (labels, mut rows) = (problem.robust.labels, no_rows::<A>(problem, branch));
        if branch.members.len() == 1 {
            let agreeing = problem.probabilities::<A>(branch.members.start);
            let both = agreeing.iter().copied().chain(agreeing.iter().map(|&agrees| A::complement(agrees)));
            rows.iter_mut().zip(both).for_each(|(weight, probability)| *weight = probability);
        } else {
            let (first, second) = branch.split(branch.members.start);
            self.count::<A>(problem, &first);
            self.count::<A>(problem, &second);
            let (first, second) = (&self.inside[first.number], &self.inside[second.number]);
            for (strays, row) in rows.chunks_exact_mut(labels).enumerate() {
                let in_second = strays.min(second.len() / labels - 1);
                let falling = second[..(in_second + 1) * labels].rchunks_exact(labels);
                A::sum_products(first[(strays - in_second) * labels..].chunks_exact(labels).zip(falling), row);
            }
        }
        self.inside[branch.number] = rows;
    }
}

fn no_rows<A: Arithmetic>(problem: &Problem<'_>, branch: &Branch) -> Rows {
    vec![A::ZERO; (branch.members.len().min(problem.robust.strays_below_cap()) + 1) * problem.robust.labels]
}
