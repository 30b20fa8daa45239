//! One round of one tile, for whoever brings the scores: [`Marginals`](crate::Marginals), or a learner.

use bytes::Bytes;
use seamline_model::{Isa, Level, Needs, Rect, Side, math, vectorised};

use crate::domain::{Domain, Logs, Odds};
use crate::edge::KERNELS_MAX;
use crate::pace::Pace;
use crate::plan::{FAST_NATS_MAX, PARTS, Plan, STRIP, Settings};
use crate::propagation::{Estimate, Propagation};
use crate::reading::Reading;
use crate::seam::{self, Seam};
use crate::state::{self, Kept};
use crate::subproblem::{BALANCE, READ, SEND, Subproblem};
use crate::tile::{ReadRow, Rim, TakeRow, Tile};
use crate::vector::{Eight, F32x8, F32x16, F64x8, Pair, Plain, Real, Simd, Vector, apart};

/// The part of the way to its new level that a border goes. All tiles balance at once against the same stale cavities,
/// and where edges are strong they would otherwise swing for ever.
const STRIDE: f64 = 0.85;

/// What a round starts from, and what it is to do.
#[derive(Clone, Copy, Debug)]
pub struct Visit<'a> {
    /// That of the tile's last round; empty at first.
    pub state: &'a [u8],
    /// For each [`Side`] that has a neighbour, its border of the round before; empty at first.
    pub inbox: [Option<&'a [u8]>; 4],
    /// How many passes improve the multipliers. Two more, one before and one after, only send messages.
    pub passes: u32,
    /// Whether to find the mean penalties and the pairs.
    pub statistics: bool,
}

/// The same for a round whose caller looks after the seams. It needs the fast kernel, and Potts edges.
#[derive(Clone, Copy, Debug)]
pub struct Given<'a> {
    /// The cavities that come in. Where there are none, all labels are alike.
    pub incoming: &'a Rim,
    /// Those that the dual's chains start from, if not the same.
    pub bounding: Option<&'a Rim>,
    /// The tile's own cavities as its neighbours know them, if the disagreement is to count the seams.
    pub published: Option<&'a Rim>,
    /// The first multipliers.
    pub start: Start<'a>,
    /// As in a [`Visit`].
    pub passes: u32,
    /// As in a [`Visit`].
    pub statistics: bool,
    /// The outcome has a state only if its disagreement is greater.
    pub keeps_state_above: f64,
}

/// Where the multipliers of a [`Given`] round come from.
#[derive(Clone, Copy, Debug)]
pub enum Start<'a> {
    /// The state of the last such round. If it is empty, they are all 1.
    State(&'a [u8]),
    /// As `[pixel][lane]`.
    Multipliers(&'a [f32]),
}

/// Evaluates an expression with `$V` standing for the fast kernel's vector, and `$T` for its instruction set.
macro_rules! with_odds {
    ($inference:expr, $T:ident, $V:ident => $body:expr) => {
        vectorised!($inference.isa, S => if const { matches!(S::LEVEL, Level::Avx2 | Level::Avx512) } {
            with_odds!(@lanes $inference, $T = S, $V = F32x8<S>, F32x16<S> => $body)
        } else {
            with_odds!(@lanes $inference, $T = Plain, $V = Eight<f32>, Pair<Eight<f32>> => $body)
        })
    };
    (@lanes $inference:expr, $T:ident = $set:ty, $V:ident = $few:ty, $many:ty => $body:expr) => {{
        type $T = $set;
        if $inference.plan.lanes() == 8 {
            type $V = $few;
            $body
        } else {
            type $V = $many;
            $body
        }
    }};
}

/// What a round of a tile gives, besides beliefs.
///
/// Borders are changes, so each must be read once: a tile may sit out a round only if its inbox and its own last
/// borders are all empty and its model is as it was. Its last outcome then stands.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outcome {
    /// For the tile's next round.
    pub state: Bytes,
    /// For each [`Side`]'s neighbour.
    pub borders: [Bytes; 4],
    /// The tile's part of the dual, in nats. With multipliers and published cavities fixed, its derivatives are
    /// exactly the beliefs, minus the mean penalties, and minus the pairs, each over the temperature.
    pub dual: f64,
    /// What to add to `dual` so that the sum over all tiles is at least log Z: the seams' slack, and all rounding.
    pub slack: f64,
    /// The greatest difference between two beliefs in one label of one pixel: its row's, its column's, a seam's.
    pub disagreement: f64,
    /// The total variation between such beliefs, summed over the tile's pixels and cut edges.
    pub total_disagreement: f64,
    /// Each edge's mean penalty: for Potts, the probability that its labels differ. A cut edge's is the sum of what its
    /// two tiles give.
    pub across: Vec<f32>,
    /// As `across`.
    pub along: Vec<f32>,
    /// For a table, `[first][second]`: the sum over the edges of strength times the belief in that pair.
    pub pairs: Vec<f64>,
}

/// Runs the tiles of one job.
#[derive(Clone, Debug)]
pub struct Inference {
    plan: Plan,
    stride: f64,
    isa: Isa,
}

impl Inference {
    /// The instruction set changes no bit of any outcome.
    pub fn new(settings: Settings, isa: Isa) -> Inference {
        Inference { plan: Plan::new(settings), stride: STRIDE, isa }
    }

    /// The same with borders that go only this part of the way. The fewer passes a round has, the less is stable.
    pub fn with_stride(self, stride: f64) -> Inference {
        Inference { stride, ..self }
    }

    /// The same with the momentum of a pace, which takes two more bytes of state for each score. It is for a model that stays as it
    /// is, and rounds of enough passes to correct an overshoot.
    pub(crate) fn at_pace(mut self, pace: Pace) -> Inference {
        (self.plan.has_momentum, self.plan.momentum) = (!self.plan.is_chain, pace.momentum());
        self.with_stride(if pace == Pace::Careful { 0.5 } else { STRIDE })
    }

    /// The most that a tile of this size needs, apart from its output and its caller's own memory.
    pub fn needs(&self, height: usize, width: usize) -> Needs {
        let plan = &self.plan;
        let (labels, pixels) = (plan.settings.labels, height * width);
        let seams = [(height, plan.shares[0]), (width, plan.shares[1])]
            .map(|(chains, share)| chains * usize::from(share > 0.0));
        let cut_edges = 2 * (seams[0] + seams[1]);
        let state = state::bytes_max(plan, pixels, cut_edges);
        // Rows of weights: the pixels', the seams', those of a pass and a strip, and a table's.
        let rows = PARTS * pixels + 5 * cut_edges + height + (STRIP + 3) * width + (KERNELS_MAX + 7) * labels;
        let weights = rows * labels.next_multiple_of(plan.lanes()) * plan.float_bytes();
        let edges = 2 * (pixels + height + width) * (3 * plan.float_bytes() + size_of::<f32>());
        Needs {
            workspace_bytes: (weights + edges + state) as u64,
            state_bytes: state as u64,
            border_bytes: seams.iter().map(|&edges| 2 * plan.border_bytes(edges) as u64).sum(),
            ..Needs::default()
        }
    }

    /// Whether it has the fast kernel.
    pub fn is_fast(&self) -> bool {
        self.plan.is_fast
    }

    pub(crate) fn plan(&self) -> &Plan {
        &self.plan
    }

    /// See [`Propagation::estimate`].
    pub(crate) fn estimate(&self, window: Tile<'_>, core: Rect, limit: f32, scores: ReadRow<'_>) -> Estimate {
        with_odds!(self, T, V => Propagation::<T, V>::estimate(&self.plan, window, core, limit, scores))
    }

    /// Runs a round of a tile, and also gives the cavities that leave it on each side where some come in. The dual is
    /// that of its chains from their first cavities on, and the outcome has no borders.
    pub fn run_given(
        &self,
        tile: Tile<'_>,
        given: Given<'_>,
        scores: ReadRow<'_>,
        beliefs: TakeRow<'_>,
    ) -> (Outcome, Rim) {
        assert!(self.plan.is_fast && tile.penalty.is_none(), "given seams are for the fast kernel and Potts");
        with_odds!(self, T, V => run_given::<Odds<T, V>>(&self.plan, tile, given, scores, beliefs))
    }

    /// Runs a round of a tile.
    pub fn run(&self, tile: Tile<'_>, visit: Visit<'_>, scores: ReadRow<'_>, beliefs: TakeRow<'_>) -> Outcome {
        let call = Call { plan: &self.plan, stride: self.stride, tile, visit, scores, beliefs };
        vectorised!(self.isa, S => if const { matches!(S::LEVEL, Level::Avx2 | Level::Avx512) } {
            call.on::<S, F32x8<S>, F32x16<S>, F64x8<S>>()
        } else {
            call.on::<Plain, Eight<f32>, Pair<Eight<f32>>, Eight<f64>>()
        })
    }
}

struct Call<'a> {
    plan: &'a Plan,
    stride: f64,
    tile: Tile<'a>,
    visit: Visit<'a>,
    scores: ReadRow<'a>,
    beliefs: TakeRow<'a>,
}

impl Call<'_> {
    fn on<S: Simd, Few, Many, Precise>(self) -> Outcome
    where
        Few: Vector<Float = f32>,
        Many: Vector<Float = f32>,
        Precise: Vector<Float = f64>,
    {
        match (self.plan.is_fast, self.plan.lanes()) {
            (true, 8) => self.run::<Odds<S, Few>>(),
            (true, _) => self.run::<Odds<S, Many>>(),
            (false, _) => self.run::<Logs<S, Precise>>(),
        }
    }

    fn run<D: Domain>(self) -> Outcome {
        let Call { plan, stride, tile, visit, scores, beliefs } = self;
        let (mut subproblem, reach, depth) = load::<D>(plan, tile, visit.statistics, scores);
        let mut seams = Side::ALL.map(|side| visit.inbox[side as usize].map(|_| Seam::new(&subproblem, side)));
        let kept = apart!(D::Target, Kept::restore(visit.state, &mut subproblem, &mut seams, visit.passes));
        for (seam, border) in seams.iter_mut().flatten().zip(visit.inbox.into_iter().flatten()) {
            apart!(D::Target, seam.receive(&subproblem, border));
        }
        pass_to_and_fro(&mut subproblem, &mut seams, visit.passes, beliefs);

        let stride = if plan.is_chain || visit.passes == 0 { 1.0 } else { stride };
        let mut outcome = Outcome::default();
        for (seam, border) in seams.iter_mut().zip(&mut outcome.borders) {
            let Some(seam) = seam else { continue };
            let (sent, slack) = apart!(D::Target, seam.close(&mut subproblem, stride));
            (*border, outcome.slack) = (sent, outcome.slack + slack);
        }
        let kept_reach = if visit.passes == 0 { kept.reach } else { reach as f32 };
        outcome.state = apart!(D::Target, kept.next(&mut subproblem, &seams, kept_reach));
        complete(outcome, subproblem, depth + 3.0 * reach.max(kept_reach.into()))
    }
}

fn run_given<D: Domain<Float = f32>>(
    plan: &Plan,
    tile: Tile<'_>,
    given: Given<'_>,
    scores: ReadRow<'_>,
    beliefs: TakeRow<'_>,
) -> (Outcome, Rim) {
    let (mut subproblem, reach, depth) = load::<D>(plan, tile, given.statistics, scores);
    let seams_of = |subproblem: &Subproblem<'_, D>, rim: &Rim| {
        Side::ALL.map(|side| {
            Some(&rim[side as usize]).filter(|it| !it.is_empty()).map(|it| Seam::given(subproblem, side, it))
        })
    };
    let mut seams = seams_of(&subproblem, given.incoming);
    let kept = match given.start {
        Start::State(state) => apart!(D::Target, Kept::restore(state, &mut subproblem, &mut [], given.passes)),
        Start::Multipliers(multipliers) => apart!(D::Target, Kept::given(multipliers, &mut subproblem)),
    };
    pass_to_and_fro(&mut subproblem, &mut seams, given.passes, beliefs);
    for (seam, published) in seams.iter().zip(given.published.into_iter().flatten()) {
        seam.iter().for_each(|seam| apart!(D::Target, seam.compare(&mut subproblem, published)));
    }
    if let Some(bounding) = given.bounding.filter(|rim| !rim[..2].iter().all(Vec::is_empty)) {
        let mut others = seams_of(&subproblem, bounding);
        let mut reading = std::mem::replace(&mut subproblem.reading, Reading::new(tile, plan.settings.labels, false));
        pass(&mut subproblem, &mut others, 0, 0, &mut |_, _| {});
        let (tops, magnitude) = subproblem.tops;
        (reading.dual, reading.magnitude) = (tops + subproblem.reading.dual, magnitude + subproblem.reading.magnitude);
        subproblem.reading = reading;
        seams[2..].swap_with_slice(&mut others[2..]);
    }
    let outgoing = seams.map(|seam| seam.map_or(Vec::new(), |seam| seam.outgoing(&subproblem)));
    let mut outcome = Outcome::default();
    if f64::from(subproblem.reading.disagreement.top().first()) > given.keeps_state_above {
        outcome.state = apart!(D::Target, kept.next(&mut subproblem, &[], reach as f32));
    }
    (complete(outcome, subproblem, depth + 3.0 * reach), outgoing)
}

/// A tile with its scores, its [reach](Tile::reach), and the depth at which the scores were cut off.
fn load<'a, D: Domain>(
    plan: &'a Plan,
    tile: Tile<'a>,
    statistics: bool,
    scores: ReadRow<'_>,
) -> (Subproblem<'a, D>, f64, f64) {
    let reach = tile.reach(plan);
    assert!(!plan.is_fast || reach <= 2.02 * FAST_NATS_MAX, "an edge costs more than the settings allow");
    let depth = plan.depth(reach, D::NEGLIGIBLE);
    let mut subproblem = apart!(D::Target, Subproblem::<D>::new(plan, tile, statistics));
    apart!(D::Target, subproblem.load(depth, scores));
    (subproblem, reach, depth)
}

/// Adds what the last pass has found, and the rounding of weights within `range` nats of the seams' knee.
fn complete<D: Domain>(mut outcome: Outcome, mut subproblem: Subproblem<'_, D>, range: f64) -> Outcome {
    outcome.slack += rounding(&subproblem, range + subproblem.plan.knee_depth);
    if !subproblem.reading.penalties[0].is_empty() {
        outcome.pairs = subproblem.penalty.pair_counts().to_vec();
    }
    outcome.total_disagreement = subproblem.reading.differences.sum().first().wide() / 2.0;
    [outcome.across, outcome.along] = std::mem::take(&mut subproblem.reading.penalties);
    Outcome {
        dual: subproblem.reading.dual,
        disagreement: subproblem.reading.disagreement.top().first().wide(),
        ..outcome
    }
}

/// One pass that only sends, `passes` that balance, and one that reads. They alternate, and the last goes forward.
fn pass_to_and_fro<D: Domain>(
    subproblem: &mut Subproblem<'_, D>,
    seams: &mut [Option<Seam<D>>; 4],
    passes: u32,
    beliefs: TakeRow<'_>,
) {
    (0..passes + 2).rev().for_each(|to_go| pass(subproblem, seams, passes, to_go, beliefs));
}

/// The one of those after which so many are left.
fn pass<D: Domain>(
    subproblem: &mut Subproblem<'_, D>,
    seams: &mut [Option<Seam<D>>; 4],
    passes: u32,
    to_go: u32,
    beliefs: TakeRow<'_>,
) {
    let is_forward = to_go.is_multiple_of(2);
    let sides = if is_forward { [Side::Left, Side::Top] } else { [Side::Right, Side::Bottom] };
    for side in sides {
        match &seams[side as usize] {
            Some(seam) => seam.enter(subproblem),
            None => subproblem.enter_evenly(seam::axis(side)),
        }
    }
    match to_go {
        0 => apart!(D::Target, subproblem.pass::<READ>(true, beliefs)),
        _ if to_go > passes => apart!(D::Target, subproblem.pass::<SEND>(is_forward, beliefs)),
        _ => apart!(D::Target, subproblem.pass::<BALANCE>(is_forward, beliefs)),
    }
    for side in sides {
        seams[side.opposite() as usize].iter_mut().for_each(|seam| seam.leave(subproblem));
    }
}

/// The most by which rounding can have lowered a tile's bound, if its weights are within `range` nats of 1.
///
/// A chain's log Z moves by no more than the logarithm of any one weight does, so the errors of its steps at most add.
fn rounding<D: Domain>(subproblem: &Subproblem<'_, D>, range: f64) -> f64 {
    let (tile, labels) = (subproblem.tile, subproblem.plan.settings.labels);
    let operations = 32 + subproblem.vectors + if tile.penalty.is_some() { 3 * labels } else { 0 };
    let pixels = tile.pixels();
    let cut_edges = (tile.height + tile.width).min(2 * pixels);
    let additions = 4 * (tile.height + tile.width) + 8;
    (pixels + 2 * cut_edges) as f64 * D::error(operations as f64, range)
        + subproblem.reading.magnitude * (additions as f64 * f64::EPSILON + math::ERROR)
}
