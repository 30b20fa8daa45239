//! Exact messages of a robust P^n region above temperature 0, without its table.
//!
//! The region's weight depends only on how many members have the commonest label. With each member's message as a
//! distribution over its labels, the belief in a label of one member is the weight's expectation given that label.
//! There are three ways to that, and a region takes the first that applies and is affordable:
//!
//! | [`Method`] | For | Work |
//! |---|---|---|
//! | `Majority` | A cap that is reached once half of the members stray | members x strays x labels, for a whole pass |
//! | `Subsets` | Few members | members x 3^members x labels, for each message |
//! | `Histograms` | Few labels | members^labels x labels, for each message |
//!
//! No method is efficient for all regions. With as many labels as members and no cap, log Z as a polynomial in
//! `exp(-cost)` has the permanent of the members' weights as a coefficient, and that is #P-hard (Valiant 1979).

mod enumerate;
mod majority;
mod weights;

use std::cell::RefCell;

use super::super::width::Score;
use seamline_model::graph::{Piece, Region, Table};

use self::majority::CountTree;
use self::weights::{Arithmetic, Logarithms, Plain, Problem};
use super::super::scores::{Heat, is_forbidden, widen};
use super::{FactorGraph, Kernel};

/// The most work in a pass of [`Method::Majority`], and in a message of the others.
const MAJORITY_WORK_MAX: u64 = 1 << 31;
pub(crate) const MESSAGE_WORK_MAX: u64 = 1 << 25;

/// The most memory that such a message takes, beside a few words for each label.
pub(crate) const MESSAGE_BYTES_MAX: u64 = 12 << 20;

/// Under a cap of up to so many nats, whatever a float cannot hold is nothing beside the least weight.
const PLAIN_NATS_MAX: f64 = 500.0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Method {
    Majority,
    Subsets,
    Histograms,
}

/// A robust region whose messages are exact.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Robust {
    members: usize,
    labels: usize,
    cost: Score,
    /// No more than the region can charge.
    cap: Score,
    method: Method,
    /// The work of one message. It is 0 for a method whose messages share theirs.
    pub message_work: u64,
}

impl Robust {
    /// `None` if the region is of another kind, or no method is affordable.
    pub fn of(piece: &Piece, region: &Region, message_work_max: u64) -> Option<Robust> {
        let Table::Robust { cost, cap } = region.table else { return None };
        Robust::new(
            region.scope.len(),
            piece.sizes(region).max()? as usize,
            widen(cost, 0),
            widen(cap, 0),
            message_work_max,
        )
    }

    fn new(members: usize, labels: usize, cost: Score, cap: Score, message_work_max: u64) -> Option<Robust> {
        let strays_max = members - members.div_ceil(labels);
        let cap = cap.min(cost.saturating_mul(strays_max as Score));
        let robust = Robust { members, labels, cost, cap, method: Method::Majority, message_work: 0 };
        let (lanes, strays) = (members as u64 * labels as u64, robust.strays_below_cap());
        if 2 * strays < members {
            return (lanes.saturating_mul(strays as u64) <= MAJORITY_WORK_MAX).then_some(robust);
        }
        let by_subsets = lanes.saturating_mul(3u64.saturating_pow(members as u32 - 1));
        let by_histograms = lanes.saturating_mul((members as u64).saturating_pow(labels as u32 - 1));
        let method = if by_subsets <= by_histograms { Method::Subsets } else { Method::Histograms };
        let message_work = by_subsets.min(by_histograms);
        (message_work <= message_work_max).then_some(Robust { method, message_work, ..robust })
    }

    /// The greatest cap that [`Method::Majority`] takes, as a multiple of the cost.
    pub fn costs_in_cap_max(members: usize, labels: usize) -> u64 {
        1 + ((members as u64 - 1) / 2).min(MAJORITY_WORK_MAX / (members as u64 * labels as u64))
    }

    /// The same with so many more bits.
    pub fn widened(self, extra_bits: u32) -> Robust {
        Robust { cost: self.cost << extra_bits, cap: self.cap << extra_bits, ..self }
    }

    /// The most members that can stray for less than the cap.
    fn strays_below_cap(&self) -> usize {
        if self.cap == 0 { 0 } else { ((self.cap - 1) / self.cost) as usize }
    }

    /// The log of the expected weight, given each label of one member.
    fn expect<A: Arithmetic>(&self, problem: &Problem<'_>, member: usize, tree: &mut CountTree) -> Vec<f64> {
        let expected = match self.method {
            Method::Majority => tree.expect::<A>(problem, member),
            Method::Subsets => enumerate::by_subsets::<A>(problem, member),
            Method::Histograms => enumerate::by_histograms::<A>(problem, member),
        };
        expected.into_iter().map(A::log).collect()
    }
}

/// A region in a factor graph, with the sums that its messages share.
pub(super) struct RobustFactor {
    robust: Robust,
    tree: RefCell<CountTree>,
}

impl FactorGraph<'_> {
    /// Adds a factor with a port at each member.
    pub fn add_robust(&mut self, robust: Robust, members: &[u32]) {
        self.add_factor(Kernel::Robust(self.robust.len() as u32));
        self.robust.push(RobustFactor { robust, tree: RefCell::default() });
        members.iter().for_each(|&member| self.add_port(member));
    }

    /// A robust factor's belief, less its [offset](Self::offset).
    pub(super) fn robust_belief(&self, index: u32, port: usize, heat: Heat, out: &mut [Score]) {
        let (RobustFactor { robust, tree }, first) = (&self.robust[index as usize], self.factor_of(port).ports.start);
        let problem =
            Problem { robust, temperature: heat.temperature, message: &|member| self.message(first + member) };
        let logs = if robust.cap as f64 <= PLAIN_NATS_MAX * heat.temperature {
            robust.expect::<Plain>(&problem, port - first, &mut tree.borrow_mut())
        } else {
            robust.expect::<Logarithms>(&problem, port - first, &mut tree.borrow_mut())
        };
        // Every term is a product of one factor for each member, none of them above 1.
        let error = 32.0 * f64::EPSILON * robust.members as f64;
        for (out, log) in out.iter_mut().zip(logs) {
            *out = (heat.temperature * (log + error * (1.0 + log.abs()))).ceil() as Score;
        }
    }

    /// The constant that a port's belief leaves out, which for a large region no [`Score`] may hold.
    pub fn offset(&self, port: usize, heat: Heat) -> i128 {
        let factor = self.factor_of(port);
        if !factor.is_robust() {
            return 0;
        }
        let totals =
            factor.ports.clone().filter(|&other| other != port).map(|other| heat.soft_max(self.message(other)));
        // A member with nothing allowed makes its own term forbidden.
        totals.filter(|&total| !is_forbidden(total)).map(i128::from).sum()
    }

    /// Must follow any change of a port's message.
    pub(super) fn note_change(&mut self, port: usize) {
        let factor = self.factor_of(port);
        if let Kernel::Robust(index) = factor.kernel {
            let member = port - factor.ports.start;
            self.robust[index as usize].tree.get_mut().forget(member);
        }
    }

    /// Must follow a change of all messages.
    pub fn note_changes(&mut self) {
        self.robust.iter_mut().for_each(|factor| factor.tree = RefCell::default());
    }
}

#[cfg(test)]
mod tests {
    use super::super::super::width::FORBIDDEN;
    use proptest::prelude::*;

    use super::super::super::projection::each_labeling;
    use super::super::super::scores::add;
    use super::*;
    use crate::ragged::Ragged;

    proptest! {
        /// The plain twin tries every labeling. Messages change between the beliefs, as they do in a pass.
        #[test]
        fn robust_beliefs_are_those_of_the_table(
            sizes in prop::collection::vec(1..5u32, 2..7),
            messages in prop::collection::vec(prop_oneof![9 => -4_000_000..0 as Score, 1 => Just(FORBIDDEN)], 48),
            visits in prop::collection::vec(0..6usize, 8),
            cost in prop_oneof![1 => Just(0), 9 => 0..3_000_000 as Score],
            cap in 0..9_000_000 as Score,
            temperature in prop_oneof![1e2..1e4, 1e5..2e6],
            prefers_subsets: bool,
        ) {
            let labels = *sizes.iter().max().unwrap() as usize;
            let mut robust = Robust::new(sizes.len(), labels, cost, cap, u64::MAX).unwrap();
            if robust.method != Method::Majority {
                robust.method = if prefers_subsets { Method::Subsets } else { Method::Histograms };
            }
            let (mut graph, mut lanes) = (FactorGraph::default(), Ragged::default());
            let members: Vec<u32> = sizes.iter().map(|&size| graph.add_node(size)).collect();
            sizes.iter().for_each(|&size| lanes.push(0..size));
            graph.add_robust(robust, &members);
            graph.connect();
            graph.set_lanes(lanes.clone(), vec![0; lanes.items.len()]);
            graph.resume(messages.clone());
            prop_assume!((0..sizes.len()).all(|port| graph.message(port).iter().any(|&it| !is_forbidden(it))));

            let heat = Heat::new(temperature);
            for (visit, port) in visits.into_iter().map(|port| port % sizes.len()).enumerate() {
                let mut terms = vec![Vec::new(); sizes[port] as usize];
                each_labeling(&sizes, |labels| {
                    let [cost, cap] = [cost, cap].map(|it| i128::from(it) as i64);
                    let entry = widen(Table::Robust { cost, cap }.entry(&[], sizes.iter().copied(), labels), 0);
                    let others = (0..sizes.len()).filter(|&other| other != port);
                    let sum = others.fold(entry, |sum, other| add(sum, graph.message(other)[labels[other] as usize]));
                    terms[labels[port] as usize].push(sum);
                });
                let mut fast = vec![0; terms.len()];
                graph.robust_belief(0, port, heat, &mut fast);
                for (fast, terms) in fast.into_iter().zip(terms) {
                    let excess = i128::from(fast) + graph.offset(port, heat) - i128::from(heat.soft_max(&terms));
                    prop_assert!((-1..=8).contains(&excess), "{robust:?} is off by {excess}");
                }
                let first = graph.span(port).start;
                graph.messages[first] = messages[40 + visit].max(-4_000_000);
                graph.note_change(port);
            }
        }
    }
}
