//! The logits of one block, whatever holds them and whatever [terms](super::terms) they have. Every other form of a
//! model's scores is derived from these.

use std::sync::OnceLock;

use fearless_simd::prelude::*;
use fearless_simd::u8x64;

use super::bytes::ByteLogits;
use super::sheet::{AREA, Mask, NO_PIXELS, Plane, SIDE, Stack, Value, chosen, flags_of, mask_of, raise};
use super::terms::Biases;
use super::{Scores, Values};
use crate::grid::{LABELS_MAX, Label, Rect};
use crate::simd::Simd;

pub(super) struct Logits<'a> {
    source: Source<'a>,
    added: Option<Added<'a>>,
    place: Rect,
}

enum Source<'a> {
    /// With the least byte that each pixel allows, unless that is 0 for all.
    Bytes(Stack<'a, u8>, &'a ByteLogits, Option<Box<Plane<u8>>>),
    /// With the rest.
    Floats(Stack<'a, f32>, Option<&'a Plane<f32>>),
}

struct Added<'a> {
    biases: &'a Biases,
    /// Unless the block has none.
    preferences: Option<Stack<'a, f32>>,
    /// It is absent at the pixels that take the biases, unless all do.
    exempt: Option<&'a Plane<f32>>,
    top: &'a OnceLock<Box<Plane<f32>>>,
}

/// The least byte that each pixel allows, if some are held.
#[inline(always)]
pub(super) fn least_allowed(held: &Mask) -> Option<Box<Plane<u8>>> {
    (*held != NO_PIXELS).then(|| flags_of(held).map(|is_held| if is_held { u8::HELD } else { 0 }).into())
}

#[inline(always)]
fn at_least_zero(preference: f32) -> f32 {
    if preference > 0.0 { preference } else { 0.0 }
}

#[inline(always)]
fn reaches(plane: &Plane<f32>, bias: f32, bars: &Plane<f32>) -> bool {
    plane.iter().zip(bars).fold(false, |any, (own, &bar)| any | (own + bias >= bar))
}

impl Source<'_> {
    #[inline(always)]
    fn labels(&self) -> &[Label] {
        match self {
            Source::Bytes(stack, ..) => stack.labels,
            Source::Floats(stack, _) => stack.labels,
        }
    }

    /// The greatest logit of the labels in some places among those. Without any it is that of a label out of play.
    #[inline(always)]
    fn best_of<S: Simd>(&self, slots: &[u8], into: &mut Plane<f32>) {
        match (self, slots) {
            (Source::Bytes(stack, table, least), &[only]) => {
                table.of_plane::<S>(stack.plane(only.into()), least.as_deref(), into);
            }
            (Source::Bytes(stack, table, least), _) => {
                let mut most = [0; AREA];
                for &slot in slots {
                    raise(&mut most, stack.plane(slot.into()));
                }
                table.of_plane::<S>(&most, least.as_deref(), into);
            }
            (Source::Floats(stack, _), &[only]) => *into = *stack.plane(only.into()),
            (Source::Floats(stack, _), _) => {
                *into = [f32::ABSENT; AREA];
                for &slot in slots {
                    raise(into, stack.plane(slot.into()));
                }
            }
        }
        if let Source::Floats(_, Some(rest)) = self {
            raise(into, rest);
        }
    }

    /// No logit of the label in this place, or of one out of play, is greater.
    #[inline(always)]
    fn most(&self, slot: Option<usize>) -> f32 {
        match (self, slot) {
            (Source::Bytes(stack, table, _), Some(slot)) => {
                table.logits()[usize::from(stack.plane(slot).iter().fold(0, |most, &byte| byte.max(most)))]
            }
            (Source::Bytes(_, table, _), None) => table.logits()[0],
            (Source::Floats(..), Some(_)) => f32::MAX,
            (Source::Floats(_, rest), None) => rest.iter().flat_map(|rest| **rest).fold(f32::ABSENT, f32::max),
        }
    }
}

impl Added<'_> {
    #[inline(always)]
    fn bias(&self, label: Label) -> f32 {
        self.biases.by_label[usize::from(label)]
    }

    /// What one pixel takes of a bias.
    #[inline(always)]
    fn taken(&self, pixel: usize, bias: f32) -> f32 {
        if self.exempt.is_some_and(|exempt| exempt[pixel] != f32::ABSENT) { 0.0 } else { bias }
    }

    #[inline(always)]
    fn add(&self, bias: f32, logits: &mut Plane<f32>) {
        match self.exempt {
            None => logits.iter_mut().for_each(|logit| *logit += bias),
            Some(exempt) => (0..AREA).for_each(|i| logits[i] += if exempt[i] == f32::ABSENT { bias } else { 0.0 }),
        }
    }

    fn preferred(&self) -> &[Label] {
        self.preferences.as_ref().map_or(&[], |stack| stack.labels)
    }

    /// Takes off some logits what their pixels pay for having only these preferences, or none.
    #[inline(always)]
    fn charge(&self, own: Option<&Plane<f32>>, logits: &mut Plane<f32>) {
        let Some(most) = self.preferences.as_ref().map(Stack::top) else { return };
        match own {
            Some(own) => (0..AREA).for_each(|i| logits[i] -= at_least_zero(most[i]) - at_least_zero(own[i])),
            None => (0..AREA).for_each(|i| logits[i] -= at_least_zero(most[i])),
        }
    }
}

impl<'a> Logits<'a> {
    /// Those of the block with these pixels, unless the scores are words.
    #[inline(always)]
    pub fn of(scores: &'a Scores, place: Rect) -> Option<Logits<'a>> {
        let (row, column) = (place.top as usize / SIDE, place.left as usize / SIDE);
        let source = match &scores.values {
            Values::Bytes(sheet, table, _) => {
                // No bias may make the labels differ beyond the block's own pixels.
                let (stack, inside) = (sheet.stack(row, column), mask_of(Rect { top: 0, left: 0, ..place }));
                let held = std::array::from_fn(|y| stack.held[y] | if scores.has_terms() { !inside[y] } else { 0 });
                Source::Bytes(stack, table, least_allowed(&held))
            }
            Values::Floats(sheet, _) => {
                let (stack, rest) = sheet.stack(row, column).split_rest(scores.labels);
                Source::Floats(stack, rest)
            }
            Values::Words(..) => return None,
        };
        let added = scores.terms.as_ref().map(|terms| Added {
            biases: &terms.biases,
            preferences: terms.preferences.as_ref().map(|it| it.stack(row, column)).filter(|it| !it.labels.is_empty()),
            exempt: scores.annex.as_ref().and_then(|annex| annex.plane(place, 0)),
            top: &terms.tops[row * scores.extent().width.div_ceil(SIDE) + column],
        });
        Some(Logits { source, added, place })
    }

    #[inline(always)]
    pub fn holes(&self) -> &'a Mask {
        match &self.source {
            Source::Bytes(stack, ..) => stack.holes,
            Source::Floats(stack, _) => stack.holes,
        }
    }

    /// Whether each label is in play. All others have the same logits.
    pub fn in_play(&self) -> [bool; LABELS_MAX] {
        let mut is_in_play = [false; LABELS_MAX];
        if let Some(added) = &self.added {
            let biases = is_in_play.iter_mut().zip(&added.biases.by_label);
            biases.for_each(|(is_in_play, &bias)| *is_in_play = bias != added.biases.usual);
            added.preferred().iter().for_each(|&label| is_in_play[usize::from(label)] = true);
        }
        self.source.labels().iter().for_each(|&label| is_in_play[usize::from(label)] = true);
        is_in_play
    }

    /// Each pixel's greatest, without the terms.
    #[inline(always)]
    pub fn source_top<S: Simd>(&self, into: &mut Plane<f32>) {
        match &self.source {
            Source::Bytes(stack, table, _) => table.of_plane::<S>(stack.top(), None, into),
            Source::Floats(stack, _) => *into = *stack.top(),
        }
    }

    /// Each pixel's greatest. With terms it is worked out once.
    #[inline(always)]
    pub fn top<'p, S: Simd>(&self, room: &'p mut Plane<f32>) -> &'p Plane<f32>
    where
        'a: 'p,
    {
        match (&self.added, &self.source) {
            (Some(added), _) => added.top.get_or_init(|| {
                let mut top = Box::new([0.0; AREA]);
                self.best_but::<S>(&[false; LABELS_MAX], &mut top);
                top
            }),
            (None, Source::Floats(stack, _)) => stack.top(),
            (None, Source::Bytes(..)) => {
                self.source_top::<S>(room);
                room
            }
        }
    }

    /// Those of any label.
    #[inline(always)]
    pub fn plane<S: Simd>(&self, label: Label, into: &mut Plane<f32>) {
        S::apart(
            #[inline(always)]
            || {
                let slot = self.source.labels().binary_search(&label).ok().map(|slot| slot as u8);
                self.source.best_of::<S>(slot.as_slice(), into);
                if let Some(added) = &self.added {
                    added.add(added.bias(label), into);
                    added.charge(added.preferences.as_ref().and_then(|stack| stack.plane_of(label)), into);
                }
            },
        );
    }

    /// The greatest of all labels but some, in a block with terms. Every sum rises with each of its parts, so labels of
    /// one bias are compared before anything is added to them.
    #[inline(always)]
    pub fn best_but<S: Simd>(&self, is_named: &[bool; LABELS_MAX], into: &mut Plane<f32>) {
        let added = self.added.as_ref().expect("the block has terms");
        let is_wanted = |label: &Label| !is_named[usize::from(*label)];
        let (mut usual, mut count, mut own) = ([0; LABELS_MAX], 0, [0.0; AREA]);
        *into = [f32::ABSENT; AREA];
        let mut take = |slots: &[u8], bias: f32| {
            S::apart(
                #[inline(always)]
                || {
                    self.source.best_of::<S>(slots, &mut own);
                    added.add(bias, &mut own);
                    raise(into, &own);
                },
            );
        };
        for (label, slot) in self.source.labels().iter().zip(0..=u8::MAX).filter(|(label, _)| is_wanted(label)) {
            if added.bias(*label) == added.biases.usual {
                (usual[count], count) = (slot, count + 1);
            } else {
                take(&[slot], added.bias(*label));
            }
        }
        if count > 0 {
            take(&usual[..count], added.biases.usual);
        }
        // No label lies below those out of play.
        let highest = added.biases.descending.iter().copied().find(is_wanted).map(|label| added.bias(label));
        if let Some(bias) = highest.filter(|&bias| count == 0 || bias != added.biases.usual) {
            take(&[], bias);
        }
        S::apart(
            #[inline(always)]
            || {
                added.charge(None, into);
                for label in added.preferred().iter().copied().filter(is_wanted) {
                    self.plane::<S>(label, &mut own);
                    raise(into, &own);
                }
            },
        );
    }

    /// Marks every label that comes within `span` of some pixel's greatest, and perhaps others, in a block with terms.
    #[inline(always)]
    pub fn mark_within<S: Simd>(&self, span: f32, is_marked: &mut [bool]) {
        let (added, mut own) = (self.added.as_ref().expect("the block has terms"), [0.0; AREA]);
        if added.exempt.is_some() {
            // All labels tie at such a pixel.
            return is_marked.iter_mut().take(added.biases.by_label.len()).for_each(|is_marked| *is_marked = true);
        }
        let mut bars = *self.top::<S>(&mut own);
        bars.iter_mut().for_each(|bar| *bar = *bar - span - (bar.abs() + span) * 4.0 * f32::EPSILON);
        for (y, row) in bars.chunks_exact_mut(SIDE).enumerate().filter(|_| self.place.area() < AREA) {
            row[if y < self.place.height { self.place.width } else { 0 }..].fill(f32::MAX);
        }
        for &label in added.preferred() {
            if !is_marked[usize::from(label)] {
                self.plane::<S>(label, &mut own);
                is_marked[usize::from(label)] = reaches(&own, 0.0, &bars);
            }
        }
        if let Some(stack) = &added.preferences {
            let paid = bars.iter_mut().zip(stack.top());
            paid.for_each(|(bar, &most)| *bar += at_least_zero(most) * (1.0 - 4.0 * f32::EPSILON));
        }
        let mut lowest = [f32::MAX; SIDE];
        for row in bars.as_chunks::<SIDE>().0 {
            lowest.iter_mut().zip(row).for_each(|(lowest, &bar)| *lowest = if bar < *lowest { bar } else { *lowest });
        }
        let lowest = lowest.into_iter().fold(f32::MAX, f32::min);
        let may_reach = |label: Label, slot| self.source.most(slot) + added.bias(label) >= lowest;
        for &label in added.biases.descending.iter().take_while(|&&label| may_reach(label, None)) {
            is_marked[usize::from(label)] = true;
        }
        for (&label, slot) in self.source.labels().iter().zip(0..=u8::MAX) {
            if !is_marked[usize::from(label)] && may_reach(label, Some(slot.into())) {
                self.source.best_of::<S>(&[slot], &mut own);
                is_marked[usize::from(label)] = reaches(&own, added.bias(label), &bars);
            }
        }
    }

    /// Gives `visit` each pixel whose label is not its best, with the logits of both. Those are few, except with terms or
    /// among floats, where it may do nothing and return false. The rows of labels begin `stride` apart.
    #[inline(always)]
    pub fn each_overruled<S: Simd>(
        &self,
        labels: &[Label],
        stride: usize,
        mut visit: impl FnMut(usize, f32, f32),
    ) -> bool {
        match &self.source {
            _ if self.added.is_some() => false,
            Source::Bytes(stack, table, least) => {
                let (own, top, logits) = (chosen(stack, self.place, labels, stride), stack.top(), table.logits());
                for first in (0..AREA).step_by(64) {
                    let [owns, tops] = [&own, top].map(
                        #[inline(always)]
                        |plane| u8x64::from_slice(S::proof(), &plane[first..][..64]),
                    );
                    let mut places = owns.simd_ne(tops).to_bitmask();
                    while places != 0 {
                        let pixel = first + places.trailing_zeros() as usize % 64;
                        let is_ruled_out = least.as_ref().is_some_and(|least| own[pixel] < least[pixel]);
                        let logit = if is_ruled_out { f32::ABSENT } else { logits[usize::from(own[pixel])] };
                        visit(pixel, logits[usize::from(top[pixel])], logit);
                        places &= places - 1;
                    }
                }
                true
            }
            Source::Floats(stack, _) => {
                let own = chosen(stack, self.place, labels, stride);
                own.iter().zip(stack.top()).fold(true, |all, (own, top)| all & (own == top))
            }
        }
    }

    /// That of each pixel's label. The rows of labels are those of all the scores, and begin `stride` apart.
    #[inline(always)]
    pub fn of_labels<S: Simd>(&self, labels: &[Label], stride: usize, into: &mut Plane<f32>) {
        let place = self.place;
        match &self.source {
            Source::Bytes(stack, table, least) => {
                table.of_plane::<S>(&chosen(stack, place, labels, stride), least.as_deref(), into);
            }
            Source::Floats(stack, rest) => {
                *into = chosen(stack, place, labels, stride);
                if let Some(rest) = rest {
                    raise(into, rest);
                }
            }
        }
        let Some(added) = &self.added else { return };
        for (y, logits) in into.chunks_mut(SIDE).take(place.height).enumerate() {
            let row = &labels[(place.top as usize + y) * stride + place.left as usize..][..place.width];
            for ((logit, &label), pixel) in logits.iter_mut().zip(row).zip(y * SIDE..) {
                *logit += added.taken(pixel, added.bias(label));
            }
        }
        if let Some(stack) = &added.preferences {
            added.charge(Some(&chosen(stack, place, labels, stride)), into);
        }
    }

    /// That of one pixel and label.
    pub fn at(&self, pixel: usize, label: Label) -> f32 {
        let logit = match &self.source {
            Source::Bytes(stack, table, least) => match stack.value(pixel, label) {
                byte if least.as_ref().is_some_and(|least| byte < least[pixel]) => f32::ABSENT,
                byte => table.logits()[usize::from(byte)],
            },
            Source::Floats(stack, rest) => stack.value(pixel, label).max(rest.map_or(f32::ABSENT, |rest| rest[pixel])),
        };
        let Some(added) = &self.added else { return logit };
        let paid =
            |stack: &Stack<'_, f32>| at_least_zero(stack.top()[pixel]) - at_least_zero(stack.value(pixel, label));
        logit + added.taken(pixel, added.bias(label)) - added.preferences.as_ref().map_or(0.0, paid)
    }

    /// The greatest of one pixel.
    pub fn top_at(&self, pixel: usize, isa: crate::Isa) -> f32 {
        match (&self.added, &self.source) {
            (Some(added), _) => match added.top.get() {
                Some(top) => top[pixel],
                None => crate::vectorised!(isa, S => self.top::<S>(&mut [0.0; AREA])[pixel]),
            },
            (None, Source::Bytes(stack, table, _)) => table.logits()[usize::from(stack.top()[pixel])],
            (None, Source::Floats(stack, _)) => stack.top()[pixel],
        }
    }
}
