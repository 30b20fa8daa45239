//! How long a tile passes messages in a round, and what it keeps of them for the next.

use seamline_model::graph::Score;
use seamline_model::{Round, codec};
use serde::{Deserialize, Serialize};

use super::palette::Palettes;
use crate::frame::Frame;
use crate::momentum::Momentum;
use crate::ragged::Ragged;
use crate::seam::Seam;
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
    /// Completes a frame that has its regions, and passes messages on it. Says for how many sweeps over all of it.
    pub(super) fn settle(&mut self, frame: &mut Frame<'_>, ties: &Ties, seams: &[Seam<'_>], effort: Effort) -> u32 {
        let Effort { temperature, round, is_alone, state_bytes } = effort;
        self.cycles.iter().for_each(|&cycle| frame.add_cycle(&ties.cycles[cycle as usize]));
        frame.net.connect();
        frame.net.nodes.iter_mut().for_each(|node| node.count = f64::from(node.links));
        let (palettes, remembers) = (Palettes::new(frame), self.lanes.len() > 0);
        if remembers {
            frame.lay(std::mem::take(&mut self.lanes), seams);
            frame.net.resume(std::mem::take(&mut self.messages));
        }
        frame.lay(palettes.opening(frame, seams), seams);

        let gathers = temperature > 0.0 && can_keep(frame, state_bytes);
        let last = std::mem::replace(&mut self.point, if gathers { frame.point() } else { Vec::new() });
        self.streak = if gathers && last.len() == self.point.len() { self.streak + 1 } else { 0 };
        if self.streak > 0 {
            frame.hasten(&last, Momentum::after(self.streak));
        }

        let sweep = |frame: &mut Frame<'_>, nodes: &[usize], sweeps: u32| match temperature {
            0.0 => frame.net.sweep_cold(nodes, sweeps),
            _ => frame.net.sweep_warm(nodes, sweeps, temperature),
        };
        let all = frame.in_order();
        let sweeps = match (is_alone, remembers) {
            (true, _) => 7,
            (false, true) => 2,
            (false, false) => (1 + round.saturating_mul(round)).min(SWEEPS_MAX),
        };
        for done in 1..=sweeps {
            sweep(frame, &all, 1);
            for _ in (0..GROWTHS_MAX).filter(|_| done.is_power_of_two()) {
                let Some((lanes, nearby)) = palettes.grown(frame) else { break };
                frame.lay(lanes, seams);
                sweep(frame, &nearby, 1);
                // Laying the lanes again costs half a sweep, and after a small growth next to nothing is left.
                if 32 * nearby.len() < all.len() {
                    break;
                }
            }
        }
        sweep(frame, &all, 1);
        sweeps + 1
    }

    /// Notes the candidates whose sides disagree by more than the temperature explains.
    pub(super) fn add_frustrated(&mut self, frame: &Frame<'_>, ties: &Ties, temperature: f64) {
        let beliefs: Vec<_> =
            (frame.first_joint..frame.net.nodes.len()).map(|joint| frame.net.total_belief(joint, 0.0)).collect();
        let mut is_added = vec![false; ties.cycles.len()];
        self.cycles.iter().for_each(|&cycle| is_added[cycle as usize] = true);
        let is_frustrated =
            |&i: &usize| !is_added[i] && frame.frustration(&ties.cycles[i], &beliefs) as f64 > temperature;
        self.cycles.extend((0..ties.cycles.len()).filter(is_frustrated).map(|cycle| cycle as u32));
    }

    /// The state, or nothing if it would take more than `bytes_max`.
    pub(super) fn into_state(self, frame: Frame<'_>, bytes_max: u64) -> Kept {
        let fits = can_keep(&frame, bytes_max);
        let state = Kept { lanes: frame.net.lanes, messages: frame.net.messages, ..self };
        if fits && codec::size(&state) <= bytes_max { state } else { Kept::default() }
    }
}

/// Whether the messages are within a limit on the state even as they are in memory.
fn can_keep(frame: &Frame<'_>, bytes_max: u64) -> bool {
    size_of_val(&frame.net.messages[..]) as u64 <= bytes_max
}
