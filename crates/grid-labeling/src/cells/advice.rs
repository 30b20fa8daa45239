//! What comes down the tree.

use bytes::Bytes;
use seamline_model::{Label, Side};
use serde::{Deserialize, Serialize};

use super::Lattice;
use crate::codec;

/// A flow that fills its face has so many steps.
const STEPS: f32 = 4096.0;

/// What a node has found for the cells of one child. That is enough for the child to find the rest.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Advice {
    /// For each cell, unless it was not solved.
    pub labels: Vec<Option<Label>>,
    /// By [`Side`], for each face on the rim that an area which was solved crosses.
    pub rim: [Vec<Option<Crossing>>; 4],
}

/// What crosses one face.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Crossing {
    /// That of the cell beyond.
    pub label: Label,
    /// The labels whose flows differ from that of all the others, and by how many steps.
    labels: Vec<Label>,
    steps: Vec<i16>,
}

impl Crossing {
    /// From a flow for each of the `named` labels and one for the others.
    pub(super) fn new(label: Label, named: &[Label], flows: &[f32], strength: f32) -> Crossing {
        let steps = flows.iter().map(|flow| ((flow - flows[named.len()]) / strength).clamp(-1.5, 1.5));
        let steps = steps.map(|flow| (flow * STEPS).round() as i16);
        let (labels, steps) = named.iter().zip(steps).filter(|&(_, steps)| steps != 0).unzip();
        Crossing { label, labels, steps }
    }

    /// Labels and their flows, as parts of the face's strength. All others have none.
    pub fn flows(&self) -> impl Iterator<Item = (Label, f32)> {
        self.labels.iter().zip(&self.steps).map(|(&label, &steps)| (label, f32::from(steps) / STEPS))
    }
}

impl Advice {
    /// The most flows for each face of the rim, on average. If there are more, each face keeps only so many of its
    /// greatest. Under a table a label cannot flow without its kin, so all are kept.
    pub fn flows_max(is_potts: bool) -> usize {
        if is_potts { 6 } else { super::NAMED_MAX }
    }

    pub fn bytes_max(lattice: Lattice, flows_max: usize) -> usize {
        codec::compressed_max(2 * lattice.cells() + 2 * (lattice.rows + lattice.columns) * (4 + 3 * flows_max) + 32)
    }

    pub(super) fn none(lattice: Lattice) -> Advice {
        let rim = Side::ALL.map(|side| vec![None; lattice.along(side).count()]);
        Advice { labels: vec![None; lattice.cells()], rim }
    }

    pub fn encode(mut self, flows_max: usize) -> Bytes {
        let faces = self.rim.iter().map(Vec::len).sum::<usize>();
        if self.rim.iter().flatten().flatten().map(|crossing| crossing.labels.len()).sum::<usize>() > flows_max * faces
        {
            for Crossing { labels, steps, .. } in self.rim.iter_mut().flatten().flatten() {
                let mut flows: Vec<_> = labels.iter().copied().zip(steps.iter().copied()).collect();
                flows.sort_by_key(|&(_, steps)| -steps.abs());
                (*labels, *steps) = flows.into_iter().take(flows_max).unzip();
            }
        }
        codec::compress(&codec::encode(&self))
    }

    /// `None` if these are not the bytes of advice for such a lattice, as those from a client's file may not be.
    pub fn decode(bytes: &[u8], lattice: Lattice) -> Option<Advice> {
        let bytes = codec::inflate(bytes, Advice::bytes_max(lattice, super::NAMED_MAX + 1))?;
        let advice: Advice = postcard::from_bytes(&bytes).ok()?;
        let fits = Side::ALL.iter().all(|&side| advice.rim[side as usize].len() == lattice.along(side).count());
        (fits && advice.labels.len() == lattice.cells()).then_some(advice)
    }

    /// What crosses the rim on one side of a cell.
    pub fn crossing(&self, (y, x): (usize, usize), side: Side) -> Option<&Crossing> {
        self.rim[side as usize][if side.is_upright() { y } else { x }].as_ref()
    }

    pub(super) fn set_crossing(&mut self, (y, x): (usize, usize), side: Side, crossing: Crossing) {
        self.rim[side as usize][if side.is_upright() { y } else { x }] = Some(crossing);
    }
}
