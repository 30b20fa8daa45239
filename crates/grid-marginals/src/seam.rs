//! One side of a tile: the cavities that it and its neighbour have *published* there, and what they do to the bound.
//!
//! A cavity `h` is published as the *levels* `ln(1 + h / knee)`. Far below the knee a label changes no message, and has
//! level 0. Both tiles hold both sides' levels and change them only by [borders](crate::border), so in any round they
//! agree on them exactly.
//!
//! A tile computes from its neighbours' published cavities, whatever those are. Say that a chain leaves it forward with
//! the cavity `h`, while the neighbour has used `p` in its place. Then the true message is at most the one used times
//! the greatest ratio `message(h) / message(p)`. The logarithms of these ratios, added to those of the scales along the
//! way, therefore bound the chain's log Z, however coarse or stale `p` is.
//!
//! With the *mean* ratio under the cut edge's published belief in place of the greatest, the sum is a smooth function
//! of the model, whose derivatives are the beliefs. That is the *dual*; the rest is the seam's *slack*.

use bytes::Bytes;
use seamline_model::Side;

use crate::border;
use crate::domain::Domain;
use crate::reading::Belief;
use crate::subproblem::Subproblem;
use crate::vector::{Floats, Real, Vector, apart, flat, flat_mut};

pub(crate) struct Seam<D: Domain> {
    side: Side,
    /// The published levels, for each cut edge.
    pub ours: Vec<D::Weights>,
    pub theirs: Vec<D::Weights>,
    /// The cavities that `theirs` stand for.
    incoming: Vec<D::Weights>,
    /// The tile's cavities after its last pass towards this side.
    outgoing: Vec<D::Weights>,
}

pub(crate) fn axis(side: Side) -> usize {
    usize::from(!side.is_upright())
}

impl<D: Domain> Seam<D> {
    /// A seam on which nothing has been published: all labels are alike.
    pub fn new(subproblem: &Subproblem<'_, D>, side: Side) -> Self {
        let zeros = vec![D::all(0.0); subproblem.cavities[axis(side)].len()];
        Seam { side, ours: zeros.clone(), theirs: zeros.clone(), incoming: zeros.clone(), outgoing: zeros }
    }

    /// A seam without levels, over which these cavities come in.
    pub fn given(subproblem: &Subproblem<'_, D>, side: Side, incoming: &[f32]) -> Self {
        let incoming = padded(subproblem, incoming);
        Seam { side, ours: Vec::new(), theirs: Vec::new(), outgoing: incoming.clone(), incoming }
    }

    /// The tile's own cavities there, as `[chain][labels]`.
    pub fn outgoing(&self, subproblem: &Subproblem<'_, D>) -> Vec<f32> {
        let cavities = self.outgoing.chunks_exact(subproblem.vectors);
        cavities.flat_map(|it| &flat(it)[..subproblem.plan.settings.labels]).map(|it| it.wide() as f32).collect()
    }

    /// Notes how far the beliefs there are from those that the cavities which it has `published` give.
    #[inline(always)]
    pub fn compare(&self, subproblem: &mut Subproblem<'_, D>, published: &[f32]) {
        let (published, vectors, mut message) =
            (padded(subproblem, published), subproblem.vectors, subproblem.live.clone());
        let cavities = self.outgoing.chunks_exact(vectors).zip(self.incoming.chunks_exact(vectors));
        for (chain, ((outgoing, incoming), published)) in cavities.zip(published.chunks_exact(vectors)).enumerate() {
            let (pixel, place) = subproblem.tile.cut_edge(self.side, chain);
            if !subproblem.tile.skips(pixel) {
                Cut { side: self.side, place, outgoing, published, incoming }.compare(subproblem, &mut message);
            }
        }
    }

    /// Takes the neighbour's border.
    #[inline(always)]
    pub fn receive(&mut self, subproblem: &Subproblem<'_, D>, border: &[u8]) {
        border::apply(border, flat_mut(&mut self.theirs));
        let chains =
            self.theirs.chunks_exact(subproblem.vectors).zip(self.incoming.chunks_exact_mut(subproblem.vectors));
        for (levels, cavity) in chains {
            expand::<D>(levels, &subproblem.live, cavity);
        }
    }

    /// Readies the subproblem for a pass that starts from this side.
    pub fn enter(&self, subproblem: &mut Subproblem<'_, D>) {
        subproblem.cavities[axis(self.side)].copy_from_slice(&self.incoming);
    }

    /// Notes what a pass has brought to this side.
    pub fn leave(&mut self, subproblem: &Subproblem<'_, D>) {
        self.outgoing.copy_from_slice(&subproblem.cavities[axis(self.side)]);
    }

    /// Adds the cut edges to the subproblem's reading, and moves the published levels a `stride` towards the cavities.
    /// Gives the border that says so, and the seam's slack.
    #[inline(always)]
    pub fn close(&mut self, subproblem: &mut Subproblem<'_, D>, stride: f64) -> (Bytes, f64) {
        let (vectors, plan, mut slack) = (subproblem.vectors, subproblem.plan, 0.0);
        let mut changes = vec![D::all(0.0); self.ours.len()];
        let (mut published, mut scratch) =
            (subproblem.live.clone(), [subproblem.live.clone(), subproblem.live.clone()]);
        let knee = D::from_nats(D::all(plan.knee_depth));
        for chain in 0..self.ours.len() / vectors {
            let (pixel, place) = subproblem.tile.cut_edge(self.side, chain);
            let range = chain * vectors..(chain + 1) * vectors;
            let (levels, incoming) = (&self.ours[range.clone()], &self.incoming[range.clone()]);
            let (outgoing, changes) = (&self.outgoing[range.clone()], &mut changes[range]);
            if subproblem.tile.skips(pixel) {
                continue;
            }
            expand::<D>(levels, &subproblem.live, &mut published);
            let cut = Cut { side: self.side, place, outgoing, published: &published, incoming };
            apart!(D::Target, cut.compare(subproblem, &mut scratch[0]));
            if self.side.is_first() {
                slack += apart!(D::Target, cut.correct(subproblem, &mut scratch));
            }
            for j in 0..vectors {
                let level = D::nats(D::plus(D::all(D::ONE), D::times(outgoing[j], knee)));
                changes[j] = (level - levels[j]) * D::all(stride);
            }
        }
        let budget = plan.border_bytes(self.ours.len() / vectors);
        let border = border::encode(flat(&changes), budget, plan.finest);
        border::apply(&border, flat_mut(&mut self.ours));
        (border, slack)
    }
}

/// Cavities of odds, `[chain][labels]`, in whole vectors. No label's weight is so small that a product would vanish.
fn padded<D: Domain>(subproblem: &Subproblem<'_, D>, cavities: &[f32]) -> Vec<D::Weights> {
    let (labels, vectors) = (subproblem.plan.settings.labels, subproblem.vectors);
    let mut padded = vec![bytemuck::Zeroable::zeroed(); cavities.len() / labels * vectors];
    for (into, cavity) in padded.chunks_exact_mut(vectors).zip(cavities.chunks_exact(labels)) {
        flat_mut(into).iter_mut().zip(cavity).for_each(|(into, weight)| *into = Real::of(weight.max(1e-15).into()));
    }
    padded
}

/// The cavity that some levels stand for.
#[inline(always)]
fn expand<D: Domain>(levels: &[D::Weights], live: &[D::Weights], cavity: &mut [D::Weights]) {
    // So that levels of 0 all round are an even cavity.
    let least = D::from_nats(D::all(-1.5 * D::NEGLIGIBLE));
    for j in 0..cavity.len() {
        let is_out = levels[j].is_below(D::all(1e-30));
        cavity[j] = D::times(if is_out { least } else { D::less_one(levels[j]).greater(least) }, live[j]);
    }
    D::normalise(cavity);
}

/// A cut edge and its three cavities: the tile's own, that which it had published, and the neighbour's.
struct Cut<'a, D: Domain> {
    side: Side,
    place: usize,
    outgoing: &'a [D::Weights],
    published: &'a [D::Weights],
    incoming: &'a [D::Weights],
}

impl<D: Domain> Cut<'_, D> {
    /// Notes how far the belief of the tile's pixel is from that which the published cavities give it.
    #[inline(always)]
    fn compare(&self, subproblem: &mut Subproblem<'_, D>, message: &mut [D::Weights]) {
        let edge = subproblem.edges[axis(self.side)][self.place];
        subproblem.penalty.send(edge, !self.side.is_first(), self.incoming, message);
        let beliefs = [Belief::new(self.outgoing, message), Belief::new(self.published, message)];
        subproblem.reading.compare(beliefs, |_, _, _| {});
    }

    /// At the edge's first end: adds the mean ratio to the dual and its derivatives, and gives the slack.
    #[inline(always)]
    fn correct(&self, subproblem: &mut Subproblem<'_, D>, [own, used]: &mut [Vec<D::Weights>; 2]) -> f64 {
        let (axis, place) = (axis(self.side), self.place);
        let (edge, strength) = (subproblem.edges[axis][place], subproblem.tile.strengths()[axis][place]);
        subproblem.penalty.send(edge, true, self.outgoing, own);
        subproblem.penalty.send(edge, true, self.published, used);
        let totals = [D::dot(own, self.incoming), D::dot(used, self.incoming)];
        let mut greatest = D::all(D::ZERO);
        for j in 0..own.len() {
            greatest = greatest.greater(D::times(D::over(own[j], used[j]), subproblem.live[j]));
        }
        let mean = D::wide_nats(totals[0].first()) - D::wide_nats(totals[1].first());

        let (reading, share) = (&mut subproblem.reading, subproblem.plan.shares[axis]);
        reading.add(share * mean, share * mean.abs());
        if let Some(penalty) = reading.penalties[axis].get_mut(place) {
            *penalty = subproblem.penalty.expect(edge, [self.outgoing, self.incoming], totals[0], strength)
                - subproblem.penalty.expect(edge, [self.published, self.incoming], totals[1], -strength);
        }
        share * (D::wide_nats(greatest.top().first()) - mean).max(0.0)
    }
}
