//! How long a tile passes messages in a round, and what it keeps of them for the next.

use super::super::width::Score;
use seamline_model::{Round, codec};
use serde::{Deserialize, Serialize};

use super::super::momentum::Momentum;
use super::super::seam::Seam;
use super::super::subproblem::Subproblem;
use super::palette::Palettes;
use crate::ragged::Ragged;
use crate::ties::Ties;

/// How often the palettes may grow after a sweep.
const GROWTHS_MAX: u32 = 4;
/// The most sweeps in a round. A tile that has forgotten its messages needs more, the longer it has been kept awake.
const SWEEPS_MAX: u32 = 16;

#[derive(Clone, Copy)]
pub(super) struct Effort {
    pub temperature: f64,
    pub round: Round,
    /// Whether there is no other tile to wait for.
    pub is_alone: bool,
    /// The most that the tile may keep.
    pub state_bytes: u64,
}

/// What a tile keeps, if it fits.
#[derive(Default, Serialize, Deserialize)]
pub struct Kept {
    lanes: Ragged<u32>,
    messages: Vec<Score>,
    /// While it is warm: the point at which its last round began, and for how many rounds it has gathered momentum.
    point: Vec<Score>,
    streak: u32,
    /// The cycles that it has added, by their places among its candidates.
    pub cycles: Vec<u32>,
    /// The best labeling of the district, if this tile is its searcher.
    pub best: Vec<u32>,
}

impl Kept {
    /// Completes a subproblem that has its regions, and passes messages on it. Says for how many sweeps over all of it.
    pub(super) fn solve(
        &mut self,
        subproblem: &mut Subproblem<'_>,
        ties: &Ties,
        seams: &[Seam<'_>],
        effort: Effort,
    ) -> u32 {
        let Effort { temperature, round, is_alone, state_bytes } = effort;
        self.cycles.iter().for_each(|&cycle| subproblem.add_cycle(&ties.cycles[cycle as usize]));
        subproblem.graph.connect();
        subproblem.graph.nodes.iter_mut().for_each(|node| node.count = f64::from(node.links));
        let (palettes, remembers) = (Palettes::new(subproblem), self.lanes.len() > 0);
        if remembers {
            subproblem.set_lanes(std::mem::take(&mut self.lanes), seams);
            subproblem.graph.resume(std::mem::take(&mut self.messages));
        }
        subproblem.set_lanes(palettes.opening(subproblem, seams), seams);

        let gathers = temperature > 0.0 && can_keep(subproblem, state_bytes);
        let last = std::mem::replace(&mut self.point, if gathers { subproblem.point() } else { Vec::new() });
        self.streak = if gathers && last.len() == self.point.len() { self.streak + 1 } else { 0 };
        if self.streak > 0 {
            subproblem.extrapolate(&last, Momentum::after(self.streak));
        }

        let sweep = |subproblem: &mut Subproblem<'_>, nodes: &[usize], sweeps: u32| match temperature {
            0.0 => subproblem.graph.sweep_cold(nodes, sweeps),
            _ => subproblem.graph.sweep_warm(nodes, sweeps, temperature),
        };
        let all = subproblem.in_order();
        let sweeps = match (is_alone, remembers) {
            (true, _) => 7,
            (false, true) => 2,
            (false, false) => (1 + round.saturating_mul(round)).min(SWEEPS_MAX),
        };
        for done in 1..=sweeps {
            sweep(subproblem, &all, 1);
            for _ in (0..GROWTHS_MAX).filter(|_| done.is_power_of_two()) {
                let Some((lanes, nearby)) = palettes.grown(subproblem) else { break };
                subproblem.set_lanes(lanes, seams);
                sweep(subproblem, &nearby, 1);
                // Laying the lanes again costs half a sweep, and after a small growth next to nothing is left.
                if 32 * nearby.len() < all.len() {
                    break;
                }
            }
        }
        sweep(subproblem, &all, 1);
        sweeps + 1
    }

    /// Notes the candidates whose sides disagree by more than the temperature explains.
    pub(super) fn add_frustrated(&mut self, subproblem: &Subproblem<'_>, ties: &Ties, temperature: f64) {
        let beliefs: Vec<_> = (subproblem.first_joint..subproblem.graph.nodes.len())
            .map(|joint| subproblem.graph.total_belief(joint, 0.0))
            .collect();
        let mut is_added = vec![false; ties.cycles.len()];
        self.cycles.iter().for_each(|&cycle| is_added[cycle as usize] = true);
        let is_frustrated =
            |&i: &usize| !is_added[i] && subproblem.frustration(&ties.cycles[i], &beliefs) as f64 > temperature;
        self.cycles.extend((0..ties.cycles.len()).filter(is_frustrated).map(|cycle| cycle as u32));
    }

    /// The state, or nothing if it would take more than `bytes_max`.
    pub(super) fn into_state(self, subproblem: Subproblem<'_>, bytes_max: u64) -> Kept {
        let fits = can_keep(&subproblem, bytes_max);
        let state = Kept { lanes: subproblem.graph.lanes, messages: subproblem.graph.messages, ..self };
        if fits && codec::size(&state) <= bytes_max { state } else { Kept::default() }
    }
}

/// Whether the messages are within a limit on the state even as they are in memory.
fn can_keep(subproblem: &Subproblem<'_>, bytes_max: u64) -> bool {
    size_of_val(&subproblem.graph.messages[..]) as u64 <= bytes_max
}
