//! Marginals in one round: each tile solves itself together with a margin of its neighbours, and keeps nothing.
//!
//! The margin tells a tile what will come in over its seams. It publishes what leaves it there as
//! [shortlists](crate::shortlist), and notes what it has assumed. The partial sums then compare the two:
//!
//! - The bound's chains were started from the noted list. The true message is at most that one times the greatest
//!   ratio between the published and the noted list, so the logarithm of that ratio makes the bound true.
//! - If the published list would move a belief too far, the tile *iterates*: it keeps its multipliers, takes its
//!   neighbours' lists, and makes passes until they agree. Only such tiles have a state.
//!
//! journal/marginals-with-a-margin.md has the other designs.

use bytemuck::cast_slice;
use bytes::Bytes;
use seamline_model::algorithm::{Algorithm, RecordOf, Step, Turn};
use seamline_model::codec::Packed;
use seamline_model::{Effort, InputError, Needs, Record, Rect, Round, Side, TileId, math};
use serde::{Deserialize, Serialize};

use crate::inference::{Given, Start};
use crate::marginals::{Marginals, PASSES};
use crate::output::Planes;
use crate::pace::Pace;
use crate::policy::{LAG, MarginalsPolicy, OVERLAP_ALLOWANCE, PartialSums};
use crate::tile::Rim;
use crate::{Shortlist, propagation};

/// Tiles overlap only if they are so large, and if the tolerance is no tighter than their lists.
const OVERLAPPING_EDGE_MIN: u64 = 64;
const OVERLAPPING_TOLERANCE_MIN: f64 = 5e-4;
/// The most labels on a list, which then takes 56 bytes.
const ENTRIES_MAX: usize = 18;
/// A message is sent, and wakes a pixel, if it moves its belief by this part of the tolerance.
const WAKING: f64 = 0.12;
/// A tile that iterates rests at this part of the tolerance.
const RESTING: f64 = 0.5;

/// [`Marginals`] of a warm Potts model in large tiles.
pub(crate) struct Overlapping(pub Marginals);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Note {
    /// All but what the seams add.
    sums: PartialSums,
    is_iterating: bool,
    /// In the order of the neighbours.
    seams: Vec<Assumed>,
}

/// For each cut edge of a seam: its `q`, the list of the cavity that came in, and that of its own pixel's belief.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Assumed {
    floors: Vec<f32>,
    cavities: Bytes,
    beliefs: Bytes,
}

impl Marginals {
    /// The program that suits the model and the config.
    pub fn into_program(self) -> Box<dyn seamline_model::Program> {
        let overlaps = self.inference.is_fast()
            && self.penalty.is_none()
            && self.tiling().edge() >= OVERLAPPING_EDGE_MIN
            && self.policy.config.tolerance >= OVERLAPPING_TOLERANCE_MIN;
        if overlaps { Box::new(Overlapping(self)) } else { Box::new(self) }
    }
}

impl Overlapping {
    fn labels(&self) -> usize {
        self.0.tiling().shape().labels
    }

    fn entries(&self) -> usize {
        self.labels().min(ENTRIES_MAX)
    }

    /// The margin grows with the tiles, which are larger the cheaper a pixel is.
    fn margin(&self) -> u64 {
        (self.0.tiling().edge() / 5).clamp(24, 64)
    }

    fn window(&self, tile: TileId) -> Rect {
        self.0.tiling().rect(tile).grown(self.margin(), self.0.tiling().shape().rect())
    }

    fn lists(&self, weights: &[f32]) -> Bytes {
        let mut bytes = Vec::new();
        for weights in weights.chunks_exact(self.labels()) {
            Shortlist::write((0..=u8::MAX).zip(weights.iter().copied()), self.entries(), &mut bytes);
        }
        bytes.into()
    }

    fn ceilings(&self, lists: &[u8]) -> Vec<f32> {
        let mut weights = vec![0.0; lists.len() / Shortlist::bytes(self.entries()) * self.labels()];
        let lists = Shortlist::all_in(lists, self.entries());
        lists.zip(weights.chunks_exact_mut(self.labels())).for_each(|(list, weights)| list.ceilings(weights));
        weights
    }

    /// How many passes a tile makes in a round, or `None` if it sleeps.
    fn passes(&self, turn: &Turn<'_, Self>) -> Option<u32> {
        let (last, tolerance) = (&turn.partial_sums, self.0.policy.config.tolerance);
        let agrees = match turn.record.note.is_iterating {
            true => last.disagreement <= RESTING * tolerance,
            false => last.disagreement <= tolerance && last.overlap <= OVERLAP_ALLOWANCE * tolerance,
        };
        // Before the first directive nothing could wake a tile for its beliefs.
        let owes_beliefs = last.lacks_beliefs && (turn.round <= LAG || self.0.is_wanted(turn.round, turn.directive));
        match () {
            () if turn.round > 0 && !agrees => Some(PASSES),
            () => (turn.round == 0 || owes_beliefs).then_some(0),
        }
    }

    /// Moves the cavities of a seam 7/8 of the way to a neighbour's lists, or at a careful pace half of it. All tiles do
    /// so at once, and would swing if they went all the way.
    fn adopt(&self, incoming: &mut [f32], lists: &[u8], floors: &[f32], pace: Pace) {
        let left = |ratio: f32| if pace == Pace::Careful { ratio.sqrt() } else { ratio.sqrt().sqrt().sqrt() };
        let edges = incoming.chunks_exact_mut(self.labels()).zip(Shortlist::all_in(lists, self.entries()));
        for ((cavity, list), floor) in edges.zip(floors) {
            let step = |from: f32, to: f32| (to + floor) * left((from + floor) / (to + floor)) - floor;
            let listed: Vec<_> =
                list.entries().map(|(label, to)| (label, step(cavity[usize::from(label)], to))).collect();
            cavity.iter_mut().for_each(|weight| *weight = weight.min(list.rest()));
            listed.into_iter().for_each(|(label, weight)| cavity[usize::from(label)] = weight.clamp(0.0, 1.0));
        }
    }
}

/// For one cut edge: by how much the message that was `sent` can exceed that which was `used`, in nats, and how far it
/// would move the `belief`.
fn compare(floor: f32, used: Shortlist<'_>, sent: Shortlist<'_>, belief: Shortlist<'_>) -> (f64, f64) {
    let message = |weight: f32| f64::from(floor) + (1.0 - f64::from(floor)) * f64::from(weight);
    let ratio = |sent: f32, used: f32| message(sent) / message(used);
    let listed = sent.entries().map(|(label, weight)| ratio(weight, used.get(label).unwrap_or(used.rest())));
    let greatest = listed.fold(ratio(sent.rest(), used.rest()), f64::max);
    let change = |label| match (sent.get(label), used.get(label)) {
        (Some(sent), Some(used)) => ratio(sent, used),
        (Some(sent), None) => ratio(sent, used.rest()).max(1.0),
        (None, Some(used)) => ratio(sent.rest(), used).min(1.0),
        (None, None) => 1.0,
    };
    let changes: Vec<(f64, f64)> = belief.entries().map(|(label, belief)| (belief.into(), change(label))).collect();
    let sum: f64 = changes.iter().map(|(belief, _)| belief).sum();
    let total =
        (changes.iter().map(|(belief, change)| belief * change).sum::<f64>() + (1.0 - sum).max(0.0)) / sum.max(1.0);
    let moved = changes.iter().map(|(belief, change)| (belief * (change / total - 1.0)).abs()).fold(0.0, f64::max);
    // The floor is the kernel's own but for rounding, which this allows for.
    (math::ln(greatest) + 1e-5, moved)
}

/// A tile's state: the cavities that come in, and then its multipliers.
fn join(incoming: &Rim, multipliers: &[u8]) -> Packed {
    let parts: Vec<&[u8]> = incoming.iter().map(|side| cast_slice(side)).chain([multipliers]).collect();
    Packed(parts.concat().into())
}

fn chains(rect: Rect, side: Side) -> usize {
    if side.is_upright() { rect.height } else { rect.width }
}

impl Algorithm for Overlapping {
    type Border = Packed;
    type Note = Note;
    type State = Packed;
    type Policy = MarginalsPolicy;

    fn policy(&self) -> &MarginalsPolicy {
        &self.0.policy
    }

    fn tiles(&self) -> u32 {
        self.0.tiles()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.0.neighbours(tile)
    }

    fn needs(&self) -> Needs {
        let (needs, rect, shape) = (self.0.needs(), self.0.tiling().rect(TileId(0)), self.0.tiling().shape());
        let side = |own: usize, all: u64| (own as u64 + 2 * self.margin()).min(all) as usize;
        let window = Rect { height: side(rect.height, shape.height), width: side(rect.width, shape.width), ..rect };
        let multipliers =
            (rect.area() * self.labels().next_multiple_of(self.0.inference.plan().lanes()) * size_of::<f32>()) as u64;
        // The state is joined to the cavities once the passes have freed their weights, which are several times as large.
        let propagating = propagation::bytes(self.0.inference.plan(), window.height, window.width)
            .max(self.0.part_bytes(rect))
            + self.0.part_bytes(window);
        let (ends, list) = (2 * (rect.height + rect.width) as u64, Shortlist::bytes(self.entries()) as u64);
        let output_bytes = needs.output_bytes + ends * (2 * list + 4) + 128;
        Needs {
            workspace_bytes: needs.workspace_bytes.max(propagating) + multipliers,
            border_bytes: ends * list,
            output_bytes,
            usual_state_bytes: needs.state_bytes / 16,
            tile_micros: (rect.area() * (self.labels() + 32) / 16) as u64,
            ..needs
        }
    }

    fn effort(&self, turn: Turn<'_, Self>) -> Effort {
        let micros = (self.0.tiling().rect(turn.tile).area() * (self.labels() + 32) / 16).min(1 << 30) as u32;
        let micros = if turn.record.note.is_iterating { micros / 4 } else { micros };
        self.passes(&turn).map_or(Effort::Asleep, |_| Effort::Awake { micros, reads: true })
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        let Some(passes) = self.passes(&turn) else { return Ok(None) };
        let (job, last, labels) = (&self.0, &turn.record.note, self.labels());
        let (rect, tolerance) = (job.tiling().rect(turn.tile), job.policy.config.tolerance);
        let sides: Vec<Side> = job.tiling().neighbours(turn.tile).map(|(side, _)| side).collect();

        let (mut incoming, mut state, mut estimated, mut updates) = (Rim::default(), turn.packed_state, Vec::new(), 0);
        let part = if state.is_empty() {
            let window = job.read(self.window(turn.tile))?;
            let core = Rect { top: rect.top - window.rect.top, left: rect.left - window.rect.left, ..rect };
            let limit = (WAKING * tolerance) as f32;
            let estimate = job.with_tile(&window, |tile, scores| job.inference.estimate(tile, core, limit, scores));
            (incoming, estimated, updates) = (estimate.incoming, estimate.multipliers, estimate.updates);
            window.cropped(rect)
        } else {
            for &side in &sides {
                let cavities = state.split_off(..chains(rect, side) * labels * size_of::<f32>());
                let cavities = cavities.expect("a state of this version").as_chunks().0;
                incoming[side as usize] = cavities.iter().copied().map(f32::from_ne_bytes).collect();
            }
            job.read(rect)?
        };
        let input = job.check_unchanged(&part, (turn.round > 0).then_some(last.sums.input))?;
        for ((&side, border), assumed) in sides.iter().zip(&turn.inbox).zip(&last.seams).filter(|_| passes > 0) {
            self.adopt(&mut incoming[side as usize], &border.0, &assumed.floors, turn.directive.pace);
        }

        let used = incoming.each_ref().map(|cavities| self.lists(cavities));
        let ceilings = used.each_ref().map(|lists| self.ceilings(lists));
        let is_whole = self.entries() == labels;
        let given = Given {
            incoming: if is_whole { &ceilings } else { &incoming },
            bounding: (!is_whole).then_some(&ceilings),
            published: None,
            start: if state.is_empty() { Start::Multipliers(&estimated) } else { Start::State(state) },
            passes,
            statistics: false,
            keeps_state_above: if turn.round == 0 { tolerance } else { -1.0 },
        };
        let is_wanted = passes == 0 || job.is_wanted(turn.round, turn.directive);
        let (mut planes, mut beliefs) =
            (is_wanted.then(|| Planes::new(rect, labels, job.policy.config.top)), Rim::default());
        let mut take = |y: usize, row: &[f32]| {
            planes.iter_mut().for_each(|planes| planes.put(y, row));
            beliefs[Side::Left as usize].extend(&row[..labels]);
            beliefs[Side::Right as usize].extend(&row[row.len() - labels..]);
            for (side, _) in [(Side::Top, 0), (Side::Bottom, rect.height - 1)].into_iter().filter(|it| it.1 == y) {
                beliefs[side as usize] = row.to_vec();
            }
        };
        let scale = job.inference.plan().scales[0];
        let ((outcome, outgoing), floors) = job.with_tile(&part, |tile, scores| {
            let floor = |side: Side, chain: usize| {
                let strength = tile.strengths()[crate::seam::axis(side)][tile.cut_edge(side, chain).1];
                math::exp(-f64::from(strength) * scale) as f32
            };
            let floors: Vec<Vec<f32>> =
                sides.iter().map(|&side| (0..chains(rect, side)).map(|chain| floor(side, chain)).collect()).collect();
            (job.inference.clone().at_pace(turn.directive.pace).run_given(tile, given, scores, &mut take), floors)
        });

        let borders: Vec<Packed> = sides.iter().map(|&side| Packed(self.lists(&outgoing[side as usize]))).collect();
        let assumed = |(&side, floors): (&Side, Vec<f32>)| Assumed {
            floors,
            cavities: used[side as usize].clone(),
            beliefs: self.lists(&beliefs[side as usize]),
        };
        let (output, digest) = planes.map(|planes| planes.finish(turn.tile)).unwrap_or_default();
        let sums = PartialSums {
            bound: PartialSums::bound_of(outcome.dual, outcome.slack),
            offset: if turn.round == 0 { job.offset(&part)? } else { last.sums.offset },
            disagreement: outcome.disagreement,
            lacks_beliefs: !is_wanted,
            border_bytes: last.sums.border_bytes + borders.iter().map(|border| border.0.len() as u64).sum::<u64>(),
            pixel_passes: last.sums.pixel_passes + updates + rect.area() as u64 * u64::from(passes + 2),
            digest,
            input,
            ..PartialSums::default()
        };
        let is_iterating = !outcome.state.is_empty();
        let note = Note { sums, is_iterating, seams: sides.iter().zip(floors).map(assumed).collect() };
        let state = if is_iterating { join(&incoming, &outcome.state) } else { Packed::default() };
        Ok(Some(Step::<Self> { record: Record { borders, note, output }, state, transient_sums: Default::default() }))
    }

    fn expect(&self, tile: TileId, _: Round) {
        self.0.grid.expect(self.window(tile));
    }

    fn partial_sums(&self, tile: TileId, record: RecordOf<Self>, inbox: Vec<Packed>) -> PartialSums {
        let (Note { mut sums, is_iterating, seams }, entries) = (record.note, self.entries());
        let (mut slack, mut furthest) = (0.0, 0.0f64);
        for (((side, _), assumed), border) in self.0.tiling().neighbours(tile).zip(&seams).zip(&inbox) {
            let [used, sent, beliefs] =
                [&assumed.cavities, &border.0, &assumed.beliefs].map(|lists| Shortlist::all_in(lists, entries));
            for (((&floor, used), sent), belief) in assumed.floors.iter().zip(used).zip(sent).zip(beliefs) {
                let (excess, moved) = compare(floor, used, sent, belief);
                // Chains are summed forward, and each has a counting number of 1/2.
                slack += if side.is_first() { 0.0 } else { excess / 2.0 };
                furthest = furthest.max(moved);
            }
        }
        sums.bound += if seams.is_empty() { 0 } else { PartialSums::bound_of(0.0, slack) };
        match is_iterating {
            true => sums.disagreement = sums.disagreement.max(furthest),
            false => sums.overlap = furthest,
        }
        sums
    }
}
