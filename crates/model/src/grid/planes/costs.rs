//! The quantiser: from the values of a block to whole costs, in words of any size.
//!
//! A label's cost is its pixel's best score less its own. It is rounded down, and saturates, so that a bound on the words
//! is a bound on the model. It depends on the values alone, and not on the type that holds them.

use std::cell::OnceCell;
use std::ops::{Shl, Shr};

use super::bytes::{ByteCosts, Tops, translated};
use super::logits::{Logits, least_allowed};
use super::sheet::{AREA, Plane, SIDE, Stack, Value, raise};
use super::{Scores, Values};
use crate::grid::{KNEE, LABELS_MAX, Label, MARKED, Rect, Remainders, TOP, curve, power_of_two};
use crate::simd::{Isa, prefetch};
use crate::vectorised;

/// Adding this leaves a whole number in a float's low bits. Unlike a cast, that is vectorised.
const NO_ROOM_FOR_FRACTIONS: f64 = (1u64 << 52) as f64;

/// The costs of some [planes](super::Planes), in words of one size.
pub struct Costs<'a> {
    scores: &'a Scores,
    /// A value of 1 is 2^this words.
    bits: i32,
    /// For 16 bits, as soon as they are asked for.
    of_bytes: OnceCell<ByteCosts>,
    /// And for the low bits of 32.
    low_of_bytes: OnceCell<ByteCosts>,
    pub(super) isa: Isa,
}

/// Those of one block. Each method writes 16 rows of 16 words, whose first words are `stride` apart.
pub struct Block<'a> {
    costs: &'a Costs<'a>,
    place: Rect,
    values: Stacked<'a>,
}

/// A cost, in the form in which values are held against it.
pub struct Limit {
    /// In values.
    span: f64,
    of_bytes: [u8; 256],
}

enum Stacked<'a> {
    Bytes {
        stack: Stack<'a, u8>,
        tops: OnceCell<Box<Tops>>,
        held: Option<Box<Plane<u8>>>,
    },
    /// With the rest.
    Floats(Stack<'a, f32>, Option<&'a Plane<f32>>),
    Words {
        stack: Stack<'a, i16>,
        remainders: Remainders,
    },
    /// Bytes or floats with terms, and the labels in play as soon as they are asked for.
    Summed {
        logits: Logits<'a>,
        labels: OnceCell<Vec<Label>>,
    },
}

/// The labels of which a plane has the least cost.
#[derive(Clone, Copy)]
pub(super) enum Choice<'a> {
    Nothing,
    One(Label),
    AllBut(&'a [bool; LABELS_MAX]),
}

pub(super) trait Word:
    Copy + Default + Ord + From<u16> + Shl<u32, Output = Self> + Shr<u32, Output = Self>
{
    const MAX: Self;
    const BITS: u32;

    fn from_low_bits(bits: u64) -> Self;
}

macro_rules! words {
    ($($word:ty),*) => {$(
        impl Word for $word {
            const MAX: Self = <$word>::MAX;
            const BITS: u32 = <$word>::BITS;

            #[inline(always)]
            fn from_low_bits(bits: u64) -> Self {
                bits as Self
            }
        }
    )*};
}
words!(u16, u32);

impl<'a> Costs<'a> {
    pub(super) fn new(scores: &'a Scores, shift: i32, isa: Isa) -> Costs<'a> {
        Costs {
            scores,
            bits: scores.unit_bits() - shift,
            of_bytes: OnceCell::new(),
            low_of_bytes: OnceCell::new(),
            isa,
        }
    }

    pub(super) fn extent(&self) -> Rect {
        self.scores.extent()
    }

    /// If the values are bytes without terms.
    pub(super) fn of_plain_bytes(&self) -> Option<&ByteCosts> {
        self.table(&self.of_bytes, u16::MAX.into())
    }

    fn table<'t>(&self, table: &'t OnceCell<ByteCosts>, most: u32) -> Option<&'t ByteCosts> {
        let Values::Bytes(_, logits, _) = &self.scores.values else { return None };
        let make = || vectorised!(self.isa, _S => ByteCosts::new(logits, power_of_two(self.bits), most));
        (!self.scores.has_terms()).then(|| table.get_or_init(make))
    }

    /// All labels but some, which it marks in `is_named`.
    pub(super) fn all_but<'n>(&self, named: &[Label], is_named: &'n mut [bool; LABELS_MAX]) -> Choice<'n> {
        let count = named.iter().filter(|&&label| !std::mem::replace(&mut is_named[usize::from(label)], true)).count();
        if count < self.scores.labels { Choice::AllBut(is_named) } else { Choice::Nothing }
    }

    /// So many words, for [`Block::contenders`].
    pub fn limit(&self, words: u16) -> Limit {
        let of_bytes = match &self.scores.values {
            Values::Bytes(_, logits, _) if !self.scores.has_terms() => {
                ByteCosts::within(logits, power_of_two(self.bits), words)
            }
            _ => [0; 256],
        };
        Limit { span: f64::from(words) * power_of_two(-self.bits), of_bytes }
    }

    /// The block in a row and a column of blocks.
    pub fn block(&self, row: usize, column: usize) -> Block<'_> {
        let whole = Rect { top: (row * SIDE) as u64, left: (column * SIDE) as u64, height: SIDE, width: SIDE };
        let place = whole.intersection(self.scores.extent()).expect("the block is one of the planes'");
        let values = match &self.scores.values {
            _ if self.scores.has_terms() => {
                let logits = Logits::of(self.scores, place).expect("words have no terms");
                Stacked::Summed { logits, labels: OnceCell::new() }
            }
            Values::Bytes(sheet, ..) => {
                let stack = sheet.stack(row, column);
                stack.prefetch();
                let held = vectorised!(self.isa, _S => least_allowed(stack.held));
                Stacked::Bytes { stack, tops: OnceCell::new(), held }
            }
            Values::Floats(sheet, _) => {
                let (stack, rest) = sheet.stack(row, column).split_rest(self.scores.labels);
                Stacked::Floats(stack, rest)
            }
            Values::Words(sheet, remainders) => {
                Stacked::Words { stack: sheet.stack(row, column), remainders: *remainders }
            }
        };
        Block { costs: self, place, values }
    }
}

impl Block<'_> {
    /// Its number among the blocks of its planes, row by row.
    pub(super) fn number(&self) -> usize {
        self.place.top as usize / SIDE * self.costs.extent().width.div_ceil(SIDE) + self.place.left as usize / SIDE
    }

    /// The labels in play, in ascending order. All others have the same costs.
    pub fn labels(&self) -> &[Label] {
        match &self.values {
            Stacked::Bytes { stack, .. } => stack.labels,
            Stacked::Floats(stack, _) => stack.labels,
            Stacked::Words { stack, .. } => stack.labels,
            Stacked::Summed { logits, labels } => labels.get_or_init(|| {
                (0..=Label::MAX).zip(logits.in_play()).filter_map(|(label, is_in)| is_in.then_some(label)).collect()
            }),
        }
    }

    /// Marks every label that costs less than `limit` at some pixel, and perhaps some others. That takes a tenth as long
    /// as to write their costs.
    pub fn contenders(&self, limit: &Limit, is_contender: &mut [bool]) {
        vectorised!(self.costs.isa, S => match &self.values {
            Stacked::Bytes { stack, .. } => {
                self.mark_reaching(stack, translated::<S>(&limit.of_bytes, stack.top()), u8::MAX, is_contender);
            }
            Stacked::Floats(stack, rest) => {
                let (span, mut bars) = (limit.span as f32, *stack.top());
                bars.iter_mut().for_each(|bar| *bar = *bar - span - (bar.abs() + span) * 4.0 * f32::EPSILON);
                let is_near = |(&rest, &bar): (&f32, &f32)| (rest > f32::ABSENT) & (rest >= bar);
                match rest.is_some_and(|rest| rest.iter().zip(&bars).fold(false, |any, pair| any | is_near(pair))) {
                    true => is_contender.fill(true),
                    false => self.mark_reaching(stack, bars, f32::MAX, is_contender),
                }
            }
            Stacked::Words { stack, remainders } => {
                let steps = limit.span.min(curve::KNEE_STEPS.into());
                let span = match remainders.is_curved {
                    true if steps < curve::KNEE_STEPS.into() => curve::encode(steps * power_of_two(curve::FINE_BITS as i32)),
                    true => u16::MAX,
                    false => steps as u16,
                };
                let mut bars = *stack.top();
                bars.iter_mut().for_each(|bar| *bar = (i32::from(*bar) - i32::from(span)).max(i16::MIN.into()) as i16);
                self.mark_reaching(stack, bars, i16::MAX, is_contender);
            }
            Stacked::Summed { logits, .. } => logits.mark_within::<S>(limit.span as f32, is_contender),
        })
    }

    /// No value of a pixel beyond the block's own reaches `beyond`.
    #[inline(always)]
    fn mark_reaching<T: Value>(&self, stack: &Stack<'_, T>, mut bars: Plane<T>, beyond: T, is_contender: &mut [bool]) {
        if self.place.area() < AREA {
            for (y, row) in bars.chunks_exact_mut(SIDE).enumerate() {
                row[if y < self.place.height { self.place.width } else { 0 }..].fill(beyond);
            }
        }
        if bars.iter().fold(false, |any, &bar| any | (T::ABSENT >= bar)) {
            return is_contender.fill(true);
        }
        for (label, plane) in stack.planes() {
            let is_marked = &mut is_contender[usize::from(label)];
            *is_marked = *is_marked || plane.iter().zip(&bars).fold(false, |any, (own, bar)| any | (own >= bar));
        }
    }

    /// The costs of any label.
    pub fn write(&self, label: Label, out: &mut [u16], stride: usize) {
        self.write_narrow(Choice::One(label), out, stride);
    }

    /// The least cost of all labels but some, which saturates if there are no others.
    pub fn write_rest(&self, named: &[Label], out: &mut [u16], stride: usize) {
        self.write_narrow(self.costs.all_but(named, &mut [false; LABELS_MAX]), out, stride);
    }

    /// The costs of any label in 32 bits.
    pub fn write_wide(&self, label: Label, out: &mut [u32], stride: usize) {
        let bits = self.costs.bits;
        vectorised!(self.costs.isa, S => in_rows(out, stride, #[inline(always)] |costs| match &self.values {
            Stacked::Words { stack, remainders } => {
                of_words(stack.top(), stack.plane_of(label).unwrap_or(&[i16::MIN; AREA]), remainders, bits, costs);
            }
            _ => {
                let (logits, mut own) = (Logits::of(self.costs.scores, self.place).expect("they are no words"), [0.0; AREA]);
                logits.plane::<S>(label, &mut own);
                of_floats(logits.top::<S>(&mut [0.0; AREA]), &own, bits, costs);
            }
        }));
    }

    /// The low 16 bits of [those](Block::write_wide), in a plane for each of some labels.
    pub fn write_low_bits(&self, labels: &[Label], planes: &mut [Plane<u16>]) {
        let Some(table) = self.costs.table(&self.costs.low_of_bytes, u32::MAX) else {
            let mut wide = [0; AREA];
            for (&label, plane) in labels.iter().zip(planes) {
                self.write_wide(label, &mut wide, SIDE);
                plane.iter_mut().zip(&wide).for_each(|(low, &cost)| *low = cost as u16);
            }
            return;
        };
        let ((stack, held), mut tops) = (self.bytes(), Tops::BLANK);
        vectorised!(self.costs.isa, S => {
            table.write_tops::<S>(stack.top(), held, &mut tops);
            for (&label, plane) in labels.iter().zip(planes) {
                table.of_plane::<S>(&tops, stack.plane_of(label).unwrap_or(&[0; AREA]), plane, SIDE);
            }
        });
    }

    /// Each pixel's best label, and of several the lowest.
    pub fn write_best(&self, out: &mut [Label], stride: usize) {
        vectorised!(self.costs.isa, S => in_rows(out, stride, #[inline(always)] |best| match &self.values {
            Stacked::Bytes { stack, .. } => best_labels(stack, best),
            Stacked::Floats(stack, _) => best_labels(stack, best),
            Stacked::Words { stack, .. } => best_labels(stack, best),
            Stacked::Summed { logits, .. } => {
                let (mut may_win, mut room, mut own) = ([false; LABELS_MAX], [0.0; AREA], [0.0; AREA]);
                logits.mark_within::<S>(0.0, &mut may_win);
                let top = logits.top::<S>(&mut room);
                for label in (0..=Label::MAX).rev().filter(|&label| may_win[usize::from(label)]) {
                    logits.plane::<S>(label, &mut own);
                    take_if_best(label, &own, top, best);
                }
            }
        }));
    }

    /// The sum of its pixels' best scores, in steps.
    pub fn ceiling(&self) -> i64 {
        match &self.values {
            Stacked::Words { stack, remainders } => ceiling_of_words(stack, self.place, remainders.is_curved),
            _ => i64::from(TOP) * self.place.area() as i64,
        }
    }

    /// The planes of one that has [plain bytes](Costs::of_plain_bytes), and the least that each pixel allows.
    #[inline(always)]
    pub(super) fn bytes(&self) -> (&Stack<'_, u8>, Option<&Plane<u8>>) {
        let Stacked::Bytes { stack, held, .. } = &self.values else { unreachable!("they are plain bytes") };
        (stack, held.as_deref())
    }

    pub(super) fn write_narrow(&self, choice: Choice<'_>, out: &mut [u16], stride: usize) {
        let (bits, isa) = (self.costs.bits, self.costs.isa);
        match &self.values {
            _ if matches!(choice, Choice::Nothing) => copy_rows(&[u16::MAX; AREA], out, stride),
            Stacked::Bytes { stack, tops, held } => {
                let table = self.costs.of_plain_bytes().expect("a block with terms is summed");
                let tops = tops.get_or_init(|| {
                    let mut tops = Box::new(Tops::BLANK);
                    vectorised!(isa, S => table.write_tops::<S>(stack.top(), held.as_deref(), &mut tops));
                    tops
                });
                vectorised!(isa, S => table.of_plane::<S>(tops, self.chosen(stack, choice, &mut None), out, stride));
            }
            Stacked::Floats(stack, Some(rest)) => {
                vectorised!(isa, _S => in_rows(out, stride, #[inline(always)] |costs| {
                    let mut own = **rest;
                    raise(&mut own, self.chosen(stack, choice, &mut None));
                    of_floats(stack.top(), &own, bits, costs);
                }))
            }
            Stacked::Floats(stack, None) => vectorised!(isa, _S => in_rows(out, stride, #[inline(always)] |costs| {
                of_floats(stack.top(), self.chosen(stack, choice, &mut None), bits, costs);
            })),
            Stacked::Words { stack, remainders } => {
                vectorised!(isa, _S => in_rows(out, stride, #[inline(always)] |costs| {
                    of_words(stack.top(), self.chosen(stack, choice, &mut None), remainders, bits, costs);
                }))
            }
            Stacked::Summed { logits, .. } => vectorised!(isa, S => in_rows(out, stride, #[inline(always)] |costs| {
                let mut own = [0.0; AREA];
                match choice {
                    Choice::Nothing => own.fill(f32::ABSENT),
                    Choice::One(label) => logits.plane::<S>(label, &mut own),
                    Choice::AllBut(is_named) => logits.best_but::<S>(is_named, &mut own),
                }
                of_floats(logits.top::<S>(&mut [0.0; AREA]), &own, bits, costs);
            })),
        }
    }

    /// The greatest value of some labels. If that is no plane of the stack, it is made in `room`.
    #[inline(always)]
    pub(super) fn chosen<'p, T: Value>(
        &self,
        stack: &Stack<'p, T>,
        choice: Choice<'_>,
        room: &'p mut Option<Plane<T>>,
    ) -> &'p Plane<T> {
        match choice {
            Choice::Nothing => room.insert([T::ABSENT; AREA]),
            Choice::One(label) => stack.plane_of(label).unwrap_or_else(|| room.insert([T::ABSENT; AREA])),
            Choice::AllBut(is_named) => {
                let (mut slots, mut count) = ([0; LABELS_MAX + 1], 0);
                for (&label, slot) in stack.labels.iter().zip(0..=u8::MAX) {
                    slots[count] = slot;
                    count += usize::from(!is_named[usize::from(label)]);
                }
                let mut most = [T::ABSENT; AREA];
                for &slot in &slots[..count] {
                    raise(&mut most, stack.plane(slot.into()));
                }
                room.insert(most)
            }
        }
    }
}

pub(super) fn ceiling_of_words(stack: &Stack<'_, i16>, place: Rect, is_curved: bool) -> i64 {
    // On the curve a mark adds nothing to a score.
    let most = if is_curved { TOP } else { MARKED };
    let rows = stack.top().chunks(SIDE).take(place.height);
    rows.map(|row| row[..place.width].iter().map(|&best| i32::from(best.min(most))).sum::<i32>()).map(i64::from).sum()
}

/// Has `make` fill a plane, whose rows then lie `stride` apart in `out`.
#[inline(always)]
fn in_rows<W: Copy + Default>(out: &mut [W], stride: usize, make: impl FnOnce(&mut Plane<W>)) {
    let mut plane = [W::default(); AREA];
    make(&mut plane);
    copy_rows(&plane, out, stride);
}

#[inline(always)]
pub(super) fn copy_rows<W: Copy>(plane: &Plane<W>, out: &mut [W], stride: usize) {
    for (y, row) in plane.as_chunks::<SIDE>().0.iter().enumerate() {
        out[y * stride..][..SIDE].copy_from_slice(row);
    }
}

#[inline(always)]
pub(super) fn of_floats<W: Word>(top: &Plane<f32>, own: &Plane<f32>, bits: i32, costs: &mut Plane<W>) {
    let (scale, most) = (power_of_two(bits), power_of_two(W::BITS as i32) - 1.0);
    // The next label's plane is probably wanted next.
    (0..AREA).step_by(16).for_each(|i| prefetch(own.as_ptr().wrapping_add(AREA + i)));
    for i in 0..AREA {
        let words = (f64::from(top[i]) - f64::from(own[i])) * scale;
        let words = if words < most { words } else { most };
        costs[i] = W::from_low_bits((words.floor() + NO_ROOM_FOR_FRACTIONS).to_bits());
    }
}

#[inline(always)]
pub(super) fn of_words<W: Word>(
    top: &Plane<i16>,
    own: &Plane<i16>,
    remainders: &Remainders,
    bits: i32,
    costs: &mut Plane<W>,
) {
    if remainders.is_curved || remainders.stretch > 1 {
        let (scale, most, stretch) =
            (power_of_two(bits), power_of_two(W::BITS as i32) - 1.0, remainders.stretch as f64);
        for i in 0..AREA {
            let code = top[i].wrapping_sub(own[i]) as u16;
            let (steps, stretched) = if remainders.is_curved {
                let steps = f64::from(curve::decode(code)) * power_of_two(-(curve::FINE_BITS as i32));
                (steps, code.saturating_sub(curve::KNEE_CODE))
            } else {
                let stretched = top[i].min(KNEE).max(own[i]).wrapping_sub(own[i]) as u16;
                (f64::from(code - stretched), stretched)
            };
            let words = (steps + f64::from(stretched) * stretch) * scale;
            costs[i] =
                W::from_low_bits((if words < most { words } else { most }.floor() + NO_ROOM_FOR_FRACTIONS).to_bits());
        }
    } else {
        for i in 0..AREA {
            costs[i] = shifted(W::from(top[i].wrapping_sub(own[i]) as u16), bits);
        }
    }
}

/// Times 2^`bits`, rounded down. It saturates.
#[inline(always)]
fn shifted<W: Word>(word: W, bits: i32) -> W {
    let (by, is_beyond) = (bits.unsigned_abs().min(W::BITS - 1), bits.unsigned_abs() >= W::BITS);
    if bits < 0 {
        return if is_beyond { W::default() } else { word >> by };
    }
    if word > if is_beyond { W::default() } else { W::MAX >> by } { W::MAX } else { word << by }
}

#[inline(always)]
fn best_labels<T: Value>(stack: &Stack<'_, T>, best: &mut Plane<Label>) {
    for (slot, &label) in stack.labels.iter().enumerate().rev() {
        take_if_best(label, stack.plane(slot), stack.top(), best);
    }
}

#[inline(always)]
fn take_if_best<T: Value>(label: Label, plane: &Plane<T>, top: &Plane<T>, best: &mut Plane<Label>) {
    for i in 0..AREA {
        best[i] = if (plane[i] == top[i]) & (top[i] != T::ABSENT) { label } else { best[i] };
    }
}

/// What the pixels of a block cost in units, rounded up, if a value of 1 is 2^`bits` of those.
#[inline(always)]
pub(super) fn sum_of_floats(top: &Plane<f32>, own: &Plane<f32>, bits: i32) -> u64 {
    const LANES: usize = 8;
    let (scale, mut sums) = (power_of_two(bits), [0.0; LANES]);
    for (top, own) in top.as_chunks::<LANES>().0.iter().zip(own.as_chunks::<LANES>().0) {
        for i in 0..LANES {
            sums[i] += ((f64::from(top[i]) - f64::from(own[i])) * scale).ceil();
        }
    }
    at_least(sums.iter().sum())
}

/// No less than what a block's whole costs add up to, from their sum in floats. Below 2^52 that is exact.
#[inline(always)]
pub(super) fn at_least(sum: f64) -> u64 {
    (if sum < NO_ROOM_FOR_FRACTIONS { sum } else { sum * (1.0 + power_of_two(-40)) }) as u64
}
