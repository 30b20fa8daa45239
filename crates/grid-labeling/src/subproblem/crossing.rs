//! Messages over the edges between two blocks, from the lanes of one palette to those of another.
//!
//! As inside a block, an edge charges two lanes the least that it charges any two of their labels. Under Potts that
//! makes the message a [`Translation`]. Under a table the translation gives the diagonal term, and the rows of the
//! [contenders](crate::penalty::Contenders) are merged for the receiver, once for all the edges of a side.
//!
//! Under Potts the two rest lanes are charged nothing, even in the rare case that they share no label. To charge less
//! keeps the bound true.

use seamline_model::LABELS_MAX;

use super::EDGE;
use super::block::Block;
use super::palette::{Palette, Run, TOGETHER, Translation};
use crate::penalty::{Contenders, Penalty, Rows, VECTORS_MAX, Way, level};
use crate::simd::{LANES, Lanes, Simd, Vector, Word, copies, is_hot, is_usual, ones};
use crate::units::Units;

/// An outgoing message, the strength of its edge, and the edge's place among the receiver's messages.
type Edge<'a, W> = (&'a [Lanes<W>], W, usize);

/// The messages that are sent over one side of a block, and the strengths of their edges.
#[derive(Clone, Copy)]
pub(super) struct Outgoing<'a, W> {
    pub messages: (&'a [Lanes<W>], Run),
    pub strengths: (&'a [W], Run),
}

impl<'a, W: Word> Outgoing<'a, W> {
    /// That of the `i`th edge, in so many vectors.
    #[inline(always)]
    fn message(self, i: usize, vectors: usize) -> &'a [Lanes<W>] {
        &self.messages.0[self.messages.1.at(i) * vectors..][..vectors]
    }

    #[inline(always)]
    fn strength(self, i: usize) -> W {
        self.strengths.0[self.strengths.1.at(i)]
    }
}

/// The edges from one block to the one beside it.
pub(super) struct Crossing<'a, W> {
    units: &'a Units<W>,
    /// The sender's table, if the model has one.
    penalty: &'a Penalty<W>,
    sender: &'a Palette,
    receiver: &'a Palette,
    way: Way,
}

impl<'a, W: Word> Crossing<'a, W> {
    #[inline(always)]
    pub fn new(sender: &'a Block<W>, receiver: &'a Palette, way: Way, units: &'a Units<W>) -> Self {
        let penalty = sender.table.as_ref().unwrap_or(&units.penalty);
        Crossing { units, penalty, sender: &sender.palette, receiver, way }
    }

    /// As [`Penalty::send`], to the `places` among the receiver's `messages`. Returns the sum of the constants taken off.
    #[inline(always)]
    pub fn send<S: Simd>(&self, outgoing: Outgoing<'_, W>, messages: &mut [Lanes<W>], places: Run) -> i64 {
        let (m, n) = (self.sender.vectors(), self.receiver.vectors());
        if let Some(rows) = self.penalty.rows(self.way) {
            let mut all = [(&[][..], W::ZERO, 0); EDGE];
            for (i, edge) in all[..places.count].iter_mut().enumerate() {
                *edge = (outgoing.message(i, m), outgoing.strength(i), places.at(i));
            }
            return self.send_by_table::<S>(rows, &all[..places.count], messages);
        }
        // Most palettes are small, and get a copy of the loops in which their sizes are known.
        copies!(S, match [m, n],
            if is_hot::<S, W>() => {
                [1, 2] => self.translate::<S, 2>(outgoing, messages, places, [1, 2]),
                [2, 1..=2] => self.translate::<S, 2>(outgoing, messages, places, [2, n.clamp(1, 2)]),
            }
            if is_usual::<S>() => {
                [1, 1] => self.translate::<S, 1>(outgoing, messages, places, [1, 1]),
                [..=4, ..=4] => self.translate::<S, 4>(outgoing, messages, places, [m.min(4), n.min(4)]),
            }
            if true => {
                _ => self.translate::<S, VECTORS_MAX>(outgoing, messages, places, [m, n]),
            }
        );
        0
    }

    /// Under Potts, from `m` vectors to `n`.
    #[inline(always)]
    fn translate<S: Simd, const VECTORS: usize>(
        &self,
        outgoing: Outgoing<'_, W>,
        messages: &mut [Lanes<W>],
        places: Run,
        [m, n]: [usize; 2],
    ) {
        // Only a palette of all labels has padding.
        let padding = |i| if self.receiver.is_whole() { outgoing.strength(i) } else { W::ZERO };
        let message = |i| (outgoing.message(i, m), padding(i));
        let translation = Translation::<W, VECTORS>::between(self.sender, self.receiver);
        translation.apply_sized::<S>(places.count, message, |i| places.at(i), messages, [m, n]);
    }

    #[inline(always)]
    fn send_by_table<S: Simd>(&self, rows: &Rows<W>, edges: &[Edge<'_, W>], messages: &mut [Lanes<W>]) -> i64 {
        let vectors = [self.sender.vectors(), self.receiver.vectors()];
        // A block that has not been read has no table of its own.
        let is_unmerged = if self.sender.is_whole() { self.receiver.is_whole() } else { rows.rest.is_empty() };
        copies!(S, match (S::PLAIN || is_unmerged, vectors),
            if is_hot::<S, W>() => {
                (false, [2, 2]) => self.send_by_rows::<S>(rows, edges, messages, [2, 2]),
            }
            if is_usual::<S>() => {
                (false, [1, 1]) => self.send_by_rows::<S>(rows, edges, messages, [1, 1]),
            }
            if !S::PLAIN => {
                (false, _) => self.send_by_rows::<S>(rows, edges, messages, vectors),
            }
            if true => {
                _ => self.send_by_labels::<S>(edges, messages),
            }
        )
    }

    /// The plain twin of [`Self::send_by_rows`]: by way of the model's own table.
    #[inline(always)]
    fn send_by_labels<S: Simd>(&self, edges: &[Edge<'_, W>], messages: &mut [Lanes<W>]) -> i64 {
        let Units { penalty, labels, .. } = self.units;
        let (translation, n) = (Translation::from_labels(*labels, self.receiver), self.receiver.vectors());
        let all = &mut [[W::ZERO; LANES]; VECTORS_MAX][..self.units.vectors()];
        let mut constants = 0;
        for &(outgoing, strength, place) in edges {
            self.sender.expand(outgoing, *labels, penalty.cap(strength), all);
            constants += penalty.send::<S>(self.way, strength, all).wide();
            translation.apply::<S>(all, W::ZERO, &mut messages[place * n..][..n]);
        }
        constants
    }

    /// From `m` vectors to `n`.
    #[inline(always)]
    fn send_by_rows<S: Simd>(
        &self,
        rows: &Rows<W>,
        edges: &[Edge<'_, W>],
        messages: &mut [Lanes<W>],
        [m, n]: [usize; 2],
    ) -> i64 {
        let (own, load, splat) = (rows.sized(m), W::In::<S>::load, W::In::<S>::splat);
        let mut contenders = [Contenders::default(); EDGE];
        let mut diagonals = Vec::with_capacity(edges.len() * m);
        for (contenders, &(outgoing, strength, _)) in contenders.iter_mut().zip(edges) {
            *contenders = own.contenders::<S>(strength, outgoing);
            for (diagonal, outgoing) in own.diagonal.iter().zip(outgoing) {
                diagonals.push(load(diagonal).mul(splat(strength)).add(load(outgoing)).lanes());
            }
        }
        let diagonal = |i| (&diagonals[i * m..][..m], W::MAX);
        Translation::<W>::between(self.sender, self.receiver).apply_sized::<S>(
            edges.len(),
            diagonal,
            |i| edges[i].2,
            messages,
            [m, n],
        );

        let merged = self.merge_rows::<S>(rows, &contenders[..edges.len()]);
        let message = &mut [splat(W::ZERO); VECTORS_MAX][..n];
        let mut constants = 0;
        for (contenders, &(outgoing, strength, place)) in contenders.iter().zip(edges) {
            let lanes = &mut messages[place * n..][..n];
            (0..n).for_each(|i| message[i] = load(&lanes[i]));
            contenders.lower::<S, W>(message, &merged, strength, &outgoing[..m]);
            (0..n).for_each(|i| lanes[i] = message[i].lanes());
            constants += level::<S, W>(lanes, W::MAX).wide();
        }
        constants
    }

    /// `[sender's lane][receiver's vector]`, with only those rows filled in that some edge needs.
    #[inline(always)]
    fn merge_rows<S: Simd>(&self, rows: &Rows<W>, contenders: &[Contenders]) -> Vec<Lanes<W>> {
        let (lanes, model) = (self.sender.vectors() * LANES, self.units.penalty.rows(self.way).expect("a table"));
        let mut needed = [0; LABELS_MAX / 64];
        needed[(lanes - 1) / 64] |= 1 << ((lanes - 1) % 64);
        for Contenders { best, others } in contenders {
            needed[best / 64] |= 1 << (best % 64);
            needed.iter_mut().zip(others).for_each(|(needed, others)| *needed |= others);
        }
        let mut places = Vec::with_capacity(lanes);
        for lane in (0..).zip(needed).flat_map(|(word, mask)| ones(mask).map(move |bit| 64 * word + bit)) {
            let row = match self.sender.singles().get(lane) {
                Some(&label) => model.row(label.into()),
                None if self.sender.is_whole() => model.row(lane),
                None => &rows.rest,
            };
            places.push((row, lane));
        }
        let mut merged = vec![[W::ZERO; LANES]; lanes * self.receiver.vectors()];
        // The last row is repeated to fill a group, since a group takes less time than one row alone.
        let place = |i: usize| places[i.min(places.len() - 1)];
        let count = if self.receiver.is_whole() { places.len() } else { places.len().next_multiple_of(TOGETHER) };
        let row = |i| (place(i).0, self.penalty.largest);
        Translation::from_labels(self.units.labels, self.receiver).apply_all::<S>(
            count,
            row,
            |i| place(i).1,
            &mut merged,
        );
        merged
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::subsequence;
    use seamline_model::{DenseGrid, Isa, Label, Shape};

    use super::*;
    use crate::simd::{Plain, vectorised};

    /// With and without padding in the last vector.
    const LABELS: [usize; 2] = [100, 96];
    const STRENGTH: u16 = 7;

    fn any_palette(labels: usize) -> impl Strategy<Value = Palette> {
        let singles = move |count| subsequence((0..labels as Label).collect::<Vec<_>>(), count);
        prop_oneof![singles(15), singles(31), singles(79), singles(labels)]
            .prop_map(move |singles| Palette::new(singles, labels))
    }

    /// Potts, any table, or a hierarchy of three levels.
    fn any_penalty(labels: usize) -> impl Strategy<Value = Option<Vec<u32>>> {
        let levels = |x: usize, y: usize| [1, 5, 20].iter().filter(|&size| x / size != y / size).count() as u32;
        let hierarchy: Vec<u32> = (0..labels * labels).map(|i| 10 * levels(i / labels, i % labels)).collect();
        proptest::option::of(prop_oneof![vec(0..30u32, labels * labels), Just(hierarchy)])
    }

    fn any_crossing() -> impl Strategy<Value = (usize, Palette, Palette, Option<Vec<u32>>)> {
        proptest::sample::select(&LABELS)
            .prop_flat_map(|labels| (Just(labels), any_palette(labels), any_palette(labels), any_penalty(labels)))
    }

    /// The definition: each lane gets the least over every pair of labels that it and a sender's lane stand for.
    /// Under Potts two rest lanes count as sharing a label.
    fn by_pairs(units: &Units<u16>, way: Way, [sender, receiver]: [&Palette; 2], outgoing: &[u16]) -> Vec<i64> {
        let (penalty, labels) = (&units.penalty, units.labels as Label);
        let mut message = vec![i64::MAX; receiver.singles().len() + usize::from(!receiver.is_whole())];
        for (x, y) in (0..labels).flat_map(|x| (0..labels).map(move |y| (x, y))) {
            let (first, second) = if way == Way::Forward { (x, y) } else { (y, x) };
            let through = outgoing[sender.lane(x)].wide() + penalty.charge(STRENGTH, first, second);
            message[receiver.lane(y)] = through.min(message[receiver.lane(y)]);
        }
        if penalty.is_potts() && !sender.is_whole() && !receiver.is_whole() {
            let rest = &mut message[receiver.singles().len()];
            *rest = outgoing[sender.singles().len()].wide().min(*rest);
        }
        message
    }

    fn check_messages(
        (labels, sender, receiver, penalty): (usize, Palette, Palette, Option<Vec<u32>>),
        costs: Vec<u16>,
        way: Way,
    ) -> Result<(), TestCaseError> {
        let shape = Shape { height: 1, width: 1, labels };
        let grid = DenseGrid { shape, scores: vec![0; labels], right: vec![], down: vec![], penalty };
        let units = Units::<u16>::new(&grid, Isa::best());
        let mut outgoing = vec![[u16::MAX; LANES]; sender.vectors()];
        outgoing.as_flattened_mut().iter_mut().zip(costs).for_each(|(word, cost)| *word = cost);
        level::<Plain, u16>(&mut outgoing, units.penalty.cap(STRENGTH));
        let is_right = |receiver, message: &[Lanes<u16>], constant: i64| {
            let expected = by_pairs(&units, way, [&sender, receiver], outgoing.as_flattened());
            expected.iter().zip(message.as_flattened()).all(|(&expected, &word)| expected == word.wide() + constant)
        };

        let mut first = None;
        for isa in Isa::available() {
            // The one message is sent often enough to take both the fast way and the way of what is left over.
            let same = Run { first: 0, step: 0, count: TOGETHER + 1 };
            let mut across = vec![[0; LANES]; same.count * receiver.vectors()];
            let mut inside = outgoing.clone();
            let constants = vectorised!(isa, S => {
                let table = sender.merge::<S, u16>(&units.penalty, labels);
                let block = Block { table, ..Block::empty(shape.rect(), sender.clone()) };
                let crossing = Crossing::new(&block, &receiver, way, &units);
                let edges = Outgoing { messages: (&outgoing, same), strengths: (&[STRENGTH], same) };
                let all = crossing.send::<S>(edges, &mut across, Run::packed(same.count));
                [all / same.count as i64, crossing.penalty.send::<S>(way, STRENGTH, &mut inside).wide()]
            });
            prop_assert!(across.chunks(receiver.vectors()).all(|message| is_right(&receiver, message, constants[0])));
            prop_assert!(is_right(&sender, &inside, constants[1]));
            prop_assert_eq!(&*first.get_or_insert(across.clone()), &across, "the padding differs under {}", isa);
        }
        Ok(())
    }

    proptest! {
        #[test]
        fn messages_between_lanes_are_the_least_over_their_labels(
            crossing in any_crossing(),
            costs in vec(0..300u16, LABELS[0]),
            way in prop_oneof![Just(Way::Forward), Just(Way::Backward)],
        ) {
            check_messages(crossing, costs, way)?;
        }
    }

    /// Random palettes and costs come to this once in about 80,000 cases.
    #[test]
    fn so_they_are_if_the_rest_lanes_share_no_label_and_the_senders_is_the_cheapest() -> Result<(), TestCaseError> {
        let [sender, receiver] = [0..79, 21..100].map(|singles| Palette::new(singles.collect(), 100));
        let costs: Vec<u16> = (0..100).map(|lane| if lane == 79 { 0 } else { 5 }).collect();
        let table = (0..100 * 100).map(|i| i % 29).collect();
        for penalty in [None, Some(table)] {
            for way in [Way::Forward, Way::Backward] {
                check_messages((100, sender.clone(), receiver.clone(), penalty.clone()), costs.clone(), way)?;
            }
        }
        Ok(())
    }
}
