//! What crosses a seam. An edge joins two pixels of one date, so nothing about the steps between dates ever does.
//!
//! Each of a seam's two tiles takes a vector off the costs of its border pixel, and gives it to the edge. The edge's
//! term of the bound is `min over x, y of a(x) + charge(x, y) + b(y)`, which is true for any two such vectors.

use std::rc::Rc;

use bytes::Bytes;
use seamline_grid_labeling::codec::{compress, decompress};
use seamline_model::{Label, Side, codec};
use serde::{Deserialize, Serialize};

use crate::layout::Way;
use crate::palette::{Palette, Palettes, Transfer, TransferKey};

/// A tile's vectors lack so many of a word's low bits.
const DROPPED_BITS: u32 = 5;

/// One tile's end of a seam.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct End {
    /// Along the seam: the named labels of each cell, and how many of its pixels lie there.
    palettes: Vec<(Vec<Label>, usize)>,
    /// `[edge][date]`.
    pub strengths: Vec<u32>,
    pub labels: Vec<Label>,
    /// `[edge][date][plane]`.
    vectors: Vec<u32>,
}

/// One edge of an [`End`] on one date.
pub(crate) struct Stub<'a> {
    pub edge: usize,
    pub date: usize,
    pub strength: u32,
    pub label: Label,
    pub palette: &'a Rc<Palette>,
    pub vector: &'a [i32],
}

/// An [`End`] in words, with its palettes.
pub(crate) struct OpenEnd {
    pub end: End,
    dates: usize,
    /// Each one's palette, and where its vectors begin.
    edges: Vec<(Rc<Palette>, usize)>,
    vectors: Vec<i32>,
}

impl End {
    /// The most bytes of one with so many edges, dates and planes.
    pub fn bytes_max(edges: usize, dates: usize, planes: usize) -> usize {
        seamline_grid_labeling::codec::compressed_max(32 + edges * (planes + 4 + dates * (5 + 3 * planes)))
    }

    /// Begins the next edge, whose dates follow.
    pub fn begin_edge(&mut self, palette: &Palette) {
        match self.palettes.last_mut() {
            Some((named, edges)) if *named == palette.named => *edges += 1,
            _ => self.palettes.push((palette.named.clone(), 1)),
        }
    }

    /// Adds a date, and leaves in `vector` what is given: from 0 to `most`, beyond which it would be of no use.
    pub fn push(&mut self, strength: u32, label: Label, vector: &mut [i32], most: i32) {
        let least = vector.iter().copied().min().expect("no palette is empty");
        for word in vector {
            let kept = word.saturating_sub(least).min(most) >> DROPPED_BITS;
            self.vectors.push(kept as u32);
            *word = kept << DROPPED_BITS;
        }
        self.strengths.push(strength);
        self.labels.push(label);
    }

    pub fn encode(&self) -> Bytes {
        compress(&codec::encode(self))
    }

    /// `None` for a seam without edges, whose ends are empty.
    pub fn decode(bytes: &[u8], palettes: &mut Palettes<'_>) -> Option<OpenEnd> {
        (!bytes.is_empty()).then(|| codec::decode::<End>(&decompress(bytes)).open(palettes))
    }

    pub fn open(self, palettes: &mut Palettes<'_>) -> OpenEnd {
        let (dates, mut edges, mut start) = (palettes.model.dates.len(), Vec::new(), 0);
        for (named, count) in &self.palettes {
            let palette = palettes.naming(named.clone());
            for _ in 0..*count {
                edges.push((palette.clone(), start));
                start += dates * palette.len();
            }
        }
        let vectors = self.vectors.iter().map(|&kept| (kept << DROPPED_BITS) as i32).collect();
        OpenEnd { end: self, dates, edges, vectors }
    }
}

impl OpenEnd {
    pub fn stub(&self, edge: usize, date: usize) -> Stub<'_> {
        let ((palette, start), i) = (&self.edges[edge], edge * self.dates + date);
        let vector = &self.vectors[start + date * palette.len()..][..palette.len()];
        Stub { edge, date, strength: self.end.strengths[i], label: self.end.labels[i], palette, vector }
    }

    pub fn stubs(&self) -> impl Iterator<Item = Stub<'_>> {
        (0..self.edges.len()).flat_map(move |edge| (0..self.dates).map(move |date| self.stub(edge, date)))
    }
}

/// Sends messages over single edges. Those that follow each other mostly have the same palettes.
#[derive(Default)]
pub(crate) struct Sender {
    last: Option<(TransferKey, Rc<Transfer>)>,
    message: Vec<i32>,
}

impl Sender {
    /// The message that the vector of a `stub` sends to the pixel beyond its edge.
    pub fn send(&mut self, palettes: &mut Palettes<'_>, way: Way, stub: &Stub<'_>, to: &Palette) -> &[i32] {
        let model = palettes.model;
        let key = (Some(model.table_of[stub.date]), way, stub.palette.id, to.id);
        self.last.take_if(|(last, _)| *last != key);
        let (_, transfer) = self.last.get_or_insert_with(|| (key, palettes.transfer(key.0, way, stub.palette, to)));
        transfer.send_one(stub.vector, |penalty| model.unit.charge(stub.strength, penalty), &mut self.message);
        &self.message
    }
}

/// A seam's terms of the job's sums.
#[derive(Default)]
pub(crate) struct SeamSums {
    /// What its edges charge in the model as it was given, at most, and the part of that which allows for rounding.
    pub energy: i64,
    pub remainder: i64,
    pub bound: i64,
    pub local_gap: i64,
}

/// Of the seam on one side of a tile, from that tile's end and the other's. `None` if it has no edges.
pub(crate) fn sums(palettes: &mut Palettes<'_>, side: Side, [own, other]: [&[u8]; 2]) -> Option<SeamSums> {
    let (own, other) = (End::decode(own, palettes)?, End::decode(other, palettes)?);
    let (first, second) = if side.is_first() { (own, other) } else { (other, own) };
    let (model, mut sender) = (palettes.model, Sender::default());
    let remainders = Vec::from_iter(model.dates.iter().map(|grid| grid.remainders().of_edges(&**grid)));
    let (mut energy, mut remainder, mut bound, mut given) = (0, 0, 0, 0);
    for (a, b) in first.stubs().zip(second.stubs()) {
        energy += u64::from(a.strength * model.table(a.date).penalty(Way::Forward, a.label, b.label));
        remainder += remainders[a.date](a.strength, a.label, b.label);
        let message = sender.send(palettes, Way::Forward, &a, b.palette);
        bound += i64::from(message.iter().zip(b.vector).map(|(sent, own)| sent + own).min().expect("a plane"));
        given += i64::from(a.given() + b.given());
    }
    let (energy, bound) = (model.unit.sum_of_units(energy + remainder), model.unit.sum_of_words(bound));
    let local_gap = energy + model.unit.sum_of_words(given) - bound;
    Some(SeamSums { energy, remainder: model.unit.sum_of_units(remainder), bound, local_gap })
}

/// Two ends that make both tiles start from the same flow, from those that a strip over the seam has found. That flow is
/// halfway between the messages of the two, so that it shares an edge's slack equally.
pub(crate) fn meet_halfway(palettes: &mut Palettes<'_>, first: &OpenEnd, second: &OpenEnd) -> [End; 2] {
    let (model, mut ends, mut vector) = (palettes.model, [End::default(), End::default()], Vec::new());
    let (mut forward, mut backward) = (Sender::default(), Sender::default());
    for (a, b) in first.stubs().zip(second.stubs()) {
        if a.date == 0 {
            ends[0].begin_edge(a.palette);
            ends[1].begin_edge(b.palette);
        }
        let most = model.most_charged(a.date, a.strength);
        let message = backward.send(palettes, Way::Backward, &b, a.palette);
        vector.clear();
        vector.extend(a.vector.iter().zip(message).map(|(own, sent)| (own - sent) / 2));
        ends[0].push(a.strength, a.label, &mut vector, most);
        let message = forward.send(palettes, Way::Forward, &Stub { vector: &vector, ..a }, b.palette);
        vector.clear();
        vector.extend(message.iter().map(|sent| -sent));
        ends[1].push(b.strength, b.label, &mut vector, most);
    }
    ends
}

impl Stub<'_> {
    /// Its vector's word for its own label.
    pub fn given(&self) -> i32 {
        self.vector[self.palette.plane(self.label)]
    }
}
