//! Costs that may be below 0, and messages between them with no constant taken off.
//!
//! These are plain loops over whole vectors. Where their length is a constant, each becomes an instruction or two.

use seamline_model::LABELS_MAX;

use crate::penalty::{Penalty, VECTORS_MAX, Way};
use crate::simd::{LANES, Simd, Word};

/// Some lanes. The others are put beyond any cost.
pub(super) struct Mask([i32; LABELS_MAX]);

impl Mask {
    pub fn new(has: impl Fn(usize) -> bool) -> Mask {
        Mask(std::array::from_fn(|lane| if has(lane) { i32::MIN } else { i32::MAX }))
    }

    #[inline(always)]
    pub fn has(&self, lane: usize) -> bool {
        self.0[lane] == i32::MIN
    }

    #[inline(always)]
    pub fn pick(&self, lane: usize, cost: i32) -> i32 {
        cost.max(self.0[lane])
    }
}

#[inline(always)]
pub(super) fn least(lanes: usize, cost: impl Fn(usize) -> i32) -> i32 {
    (0..lanes).fold(i32::MAX, |least, lane| least.min(cost(lane)))
}

#[inline(always)]
pub(super) fn read<W: Word>(words: &[W], costs: &mut [i32]) {
    let words = &words[..costs.len()];
    (0..costs.len()).for_each(|lane| costs[lane] = words[lane].get() as i32);
}

/// Makes an outgoing message of any costs, and returns the least, which it has taken off.
#[inline(always)]
pub(super) fn write<W: Word>(costs: &[i32], cap: i32, words: &mut [W]) -> i32 {
    let (least, words) = (least(costs.len(), |lane| costs[lane]), &mut words[..costs.len()]);
    (0..costs.len()).for_each(|lane| words[lane] = W::of((costs[lane].min(least + cap) - least) as u32));
    least
}

pub(super) struct Edge<'a, W> {
    pub penalty: &'a Penalty<W>,
    pub strength: W,
}

impl<W: Word> Edge<'_, W> {
    #[inline(always)]
    pub fn cap(&self) -> i32 {
        self.penalty.cap(self.strength).get() as i32
    }

    /// The most that it can tell one end, while it tells `message` to some `senders` at the other.
    #[inline(always)]
    pub fn answer<S: Simd>(&self, way: Way, senders: &Mask, message: &[i32], answer: &mut [i32]) {
        (0..answer.len()).for_each(|lane| answer[lane] = senders.pick(lane, -message[lane]));
        self.send::<S>(way, answer);
    }

    /// As [`Penalty::send`].
    #[inline(always)]
    pub fn send<S: Simd>(&self, way: Way, costs: &mut [i32]) {
        let outgoing = &mut [[W::ZERO; LANES]; VECTORS_MAX][..costs.len() / LANES];
        let least = write(costs, self.cap(), outgoing.as_flattened_mut());
        let constant = least + self.penalty.send::<S>(way, self.strength, outgoing).get() as i32;
        read(outgoing.as_flattened(), costs);
        costs.iter_mut().for_each(|cost| *cost += constant);
    }

    /// Finds the most that it can tell its second pixel, and raises its message to the first as far as that allows.
    #[inline(always)]
    pub fn tighten<S: Simd>(&self, labels: &Mask, first: &mut [i32], second: &mut [i32]) {
        self.answer::<S>(Way::Forward, labels, first, second);
        self.answer::<S>(Way::Backward, labels, second, first);
    }
}
