//! Between a tile's pixels and its cells: the summary that goes up the tree, and the start that advice leads to.

use bytes::Bytes;
use seamline_model::{InputError, Label, Planes, Side};

use super::Task;
use super::visit::Plan;
use crate::cells::{Advice, Goal, Lattice, PixelFlows, Summary, solve};
use crate::flats::{FlatBlocks, Flats, Openings};
use crate::seam::Seam;
use crate::simd::{LANES, Lanes, Word};
use crate::subproblem::Beyond;

impl<W: Word> Task<'_, W> {
    pub(super) fn pixels(&self) -> Lattice {
        Lattice { rows: self.rect.height, columns: self.rect.width }
    }

    fn planes(&self, plan: &Plan<W>) -> Result<Planes, InputError> {
        Planes::of(&*self.solver.grid, self.rect, plan.rim.clone())
    }

    /// What adds one of the vectors of each edge of the seams to the costs of a cell.
    fn charges<'a>(&'a self, plan: &'a Plan<W>, of: fn(&Beyond<W>) -> &[Lanes<W>]) -> impl Fn(Side, usize, &mut [f32]) {
        let units = &self.solver.units;
        let (lanes, unit) = (units.vectors() * LANES, 1.0 / units.cap_max.max(1) as f32);
        move |side, edge, costs| {
            let words =
                plan.beyond[side as usize].as_ref().map_or(&[][..], |it| &of(it).as_flattened()[edge * lanes..]);
            costs.iter_mut().zip(words).for_each(|(cost, word)| *cost += unit * word.get() as i32 as f32);
        }
    }

    /// The tile's flat areas on cells, for its parent.
    pub(super) fn summary(
        &self,
        plan: &Plan<W>,
        blocks: &FlatBlocks,
        labels: &[Label],
        is_waiting: bool,
    ) -> Result<Bytes, InputError> {
        let planes = self.planes(plan)?;
        let flats = Flats::find(&self.solver.scale, &planes, blocks, labels, &plan.openings);
        let (mut cells, rim, _) = flats.cells(self.solver.cell, &plan.openings, self.charges(plan, |it| &it.steering));
        cells.absorb(&rim);
        Ok(Summary { cells, is_waiting }.encode())
    }

    /// Puts advice in the place of what the neighbour has told, at the edges that are open.
    pub(super) fn follow(&self, advice: &Advice, is_open: &[bool], seam: &mut Seam<'_, W>) {
        let units = &self.solver.units;
        let sign = if seam.side.is_first() { 1.0 } else { -1.0 };
        let messages = seam.other.messages.chunks_exact_mut(units.vectors());
        for (edge, message) in messages.enumerate().filter(|&(edge, _)| is_open[edge]) {
            let Some(crossing) = &advice.rim[seam.side as usize][edge / self.solver.cell] else { continue };
            let cap = units.penalty.allowed_cap(W::of(seam.strengths[edge])).get();
            let flows = crossing.flows().filter(|&(label, _)| usize::from(label) < units.labels);
            let flows: Vec<_> = flows.map(|(label, flow)| (usize::from(label), sign * flow)).collect();
            let others = (flows.len() < units.labels).then_some(0.0);
            let least = flows.iter().map(|&(_, flow)| flow).chain(others).fold(f32::MAX, f32::min);
            let word = |flow: f32| W::of(cap.min(((flow - least) * cap as f32).round() as u32));
            let message = message.as_flattened_mut();
            message[..units.labels].fill(word(0.0));
            flows.iter().for_each(|&(label, flow)| message[label] = word(flow));
            seam.other.labels[edge] = crossing.label.min((units.labels - 1) as Label);
        }
    }

    /// Solves the tile's flat areas on cells, under the seams' multipliers. Their pixels get the labels that the `advice`
    /// has, or the cells' own if the tile `decides` alone.
    pub(super) fn start_on_cells(
        &self,
        plan: &Plan<W>,
        blocks: &FlatBlocks,
        mut labels: Vec<Label>,
        advice: Option<&Advice>,
        decides: bool,
    ) -> Result<(Vec<Label>, PixelFlows), InputError> {
        let (solver, pixels, planes) = (self.solver, self.pixels(), self.planes(plan)?);
        let flats = Flats::find(&solver.scale, &planes, blocks, &labels, &plan.openings);
        let (cells, mut flows, faces) =
            flats.cells(solver.cell, &Openings::default(), self.charges(plan, |it| &it.multipliers));
        let is_free = flats.into_free();
        drop(planes);

        let (distances, precision) = (&solver.scale.distances, solver.schedule.cell_precision);
        let goal = Goal { distances, precision, wants_labels: decides, labels: Vec::new(), steering: None };
        let own: Vec<_> = solve(&cells, &mut flows, goal).into_iter().map(Some).collect();
        let found = advice.map_or(&own, |advice| &advice.labels);
        let rows = labels.chunks_exact_mut(pixels.columns).zip(is_free.chunks_exact(pixels.columns));
        for (y, (labels, is_free)) in rows.enumerate().filter(|_| !found.is_empty()) {
            let runs = labels.chunks_mut(solver.cell).zip(is_free.chunks(solver.cell));
            for ((labels, is_free), found) in runs.zip(&found[y / solver.cell * cells.lattice.columns..]) {
                let Some(found) = found.filter(|&label| usize::from(label) < solver.units.labels) else { continue };
                labels
                    .iter_mut()
                    .zip(is_free)
                    .for_each(|(label, &is_free)| *label = if is_free { found } else { *label });
            }
        }
        flows.spread(&faces);
        Ok((labels, PixelFlows { cells, flows, side: solver.cell, pixels, unit: solver.units.cap_max as f32 }))
    }
}
