//! What a model adds to the logits of its source. It lies beside their planes, which stay as few and as small as they were:
//!
//! ```text
//! logit[p, l] = (source[p, l] + bias[l]) - (max over m of preference[p, m] - preference[p, l])
//! ```
//!
//! These are sums of 32-bit floats, in that order. A preference is at least 0, and only a label that has one somewhere
//! in a block has a plane there. [`Logits`](super::logits::Logits) works the sum out for whoever reads a block.
//! A pixel that is [filled](Scores::fill) later takes no bias.

use std::sync::{Arc, OnceLock};

use bytemuck::cast_slice;
use twox_hash::XxHash3_64;

use super::logits::Logits;
use super::sheet::{AREA, Builder, Mask, NO_PIXELS, Plane, SIDE, Sheet, Value, blocks_of, flags_of};
use super::{Scores, Values};
use crate::grid::{LABELS_MAX, Label, Rect, in_offset_units};
use crate::vectorised;

/// What is added to each label's logit at every pixel.
#[derive(Debug, PartialEq)]
pub struct Biases {
    pub(super) by_label: Vec<f32>,
    /// All labels, from the greatest bias down.
    pub(super) descending: Vec<Label>,
    /// The commonest bias. The labels that have it are worked on together, in their source's own type.
    pub(super) usual: f32,
}

/// The terms of a rectangle.
#[derive(Clone, Debug)]
pub(super) struct Terms {
    pub biases: Arc<Biases>,
    pub preferences: Option<Sheet<f32>>,
    /// The greatest logit of each pixel, for each block that has been read.
    pub tops: Arc<[OnceLock<Box<Plane<f32>>>]>,
}

impl Biases {
    /// `None` unless there is one for each of some labels, and each is small enough to leave every logit finite.
    pub fn new(by_label: Vec<f32>) -> Option<Biases> {
        let is_sound = by_label.len() <= LABELS_MAX && by_label.iter().all(|bias| bias.abs() <= Terms::VALUE_MAX);
        let mut descending: Vec<Label> = (0..=Label::MAX).take(by_label.len()).collect();
        let bias = |label: &Label| by_label[usize::from(*label)];
        descending.sort_by(|a, b| bias(b).total_cmp(&bias(a)));
        let usual = bias(&descending.chunk_by(|a, b| bias(a) == bias(b)).max_by_key(|equals| equals.len())?[0]);
        is_sound.then_some(Biases { by_label, descending, usual })
    }

    /// By how much a label's bias lies below the greatest.
    pub fn shortfall(&self, label: Label) -> f32 {
        self.by_label[usize::from(self.descending[0])] - self.by_label[usize::from(label)]
    }
}

impl Terms {
    const VALUE_MAX: f32 = 1e6;

    pub fn new(biases: Arc<Biases>, preferences: Option<Sheet<f32>>, extent: Rect) -> Terms {
        Terms { biases, preferences, tops: blocks_of(extent.height, extent.width).map(|_| OnceLock::new()).collect() }
    }

    /// See [`Sheet::gather`]. `None` if the sources have different terms.
    #[inline(always)]
    pub fn gather(rect: Rect, sources: &[(Rect, &Terms)]) -> Option<Terms> {
        let first = match sources {
            [(place, only)] if *place == rect => return Some((*only).clone()),
            _ => sources.first()?.1,
        };
        let is_alike =
            |terms: &Terms| terms.biases == first.biases && terms.preferences.is_some() == first.preferences.is_some();
        let sheets = Vec::from_iter(sources.iter().filter_map(|(at, terms)| Some((*at, terms.preferences.as_ref()?))));
        sources.iter().all(|(_, terms)| is_alike(terms)).then_some(())?;
        let preferences = if sheets.is_empty() { None } else { Some(Sheet::gather(rect, &sheets)) };
        Some(Terms::new(first.biases.clone(), preferences, rect))
    }

    pub fn hash(&self, seed: u64) -> u64 {
        let seed = seed ^ self.preferences.as_ref().map_or(0, Sheet::hash);
        XxHash3_64::oneshot_with_seed(seed, cast_slice(&self.biases.by_label))
    }

    /// The memory that they keep in use once all blocks have been read.
    pub fn bytes(&self) -> usize {
        self.preferences.as_ref().map_or(0, Sheet::bytes) + self.tops.len() * size_of::<Plane<f32>>()
    }

    /// Takes the preferences, if there are any, off the front of `bytes`.
    pub fn decode(biases: Vec<f32>, has_preferences: bool, bytes: &mut &[u8], extent: Rect) -> Option<Terms> {
        let is_sound = |&value: &f32| value == f32::ABSENT || (0.0..=2.0 * Terms::VALUE_MAX).contains(&value);
        let decode = |bytes: &mut &[u8]| {
            Sheet::<f32>::decode(bytes, extent.height, extent.width, biases.len())
                .filter(|sheet| sheet.stacks().all(|(_, stack)| stack.planes().all(|(_, it)| it.iter().all(is_sound))))
        };
        let preferences = if has_preferences { Some(decode(bytes)?) } else { None };
        Some(Terms::new(Biases::new(biases)?.into(), preferences, extent))
    }
}

impl Sheet<f32> {
    /// The preferences of a rectangle in which each pixel has at most one label with so much above 0, row by row.
    pub fn of_preferences(extent: Rect, labels: &[Label], amounts: &[f32]) -> Sheet<f32> {
        let mut builder = Builder::new(extent.height, extent.width, 2 * blocks_of(extent.height, extent.width).count());
        for place in blocks_of(extent.height, extent.width) {
            let corner = place.top as usize * extent.width + place.left as usize;
            let labels = super::square(&labels[corner..], extent.width, (place.height, place.width));
            let amounts = super::square(&amounts[corner..], extent.width, (place.height, place.width));
            let mut is_preferred = [false; LABELS_MAX];
            for (labels, amounts) in labels.as_chunks::<SIDE>().0.iter().zip(amounts.as_chunks::<SIDE>().0) {
                if *labels == [labels[0]; SIDE] && amounts[0] > 0.0 {
                    is_preferred[usize::from(labels[0])] = true;
                } else {
                    (0..SIDE).for_each(|x| is_preferred[usize::from(labels[x])] |= amounts[x] > 0.0);
                }
            }
            for label in (0..=Label::MAX).filter(|&label| is_preferred[usize::from(label)]) {
                let amount =
                    |i: usize| if (labels[i] == label) & (amounts[i] > 0.0) { amounts[i] } else { f32::ABSENT };
                builder.add(label, &std::array::from_fn(amount));
            }
            builder.end_block(&NO_PIXELS);
        }
        builder.finish()
    }

    /// The same without any in the holes of some values. Where those have only holes, it need not reach.
    fn outside_holes(&self, values: &Values) -> Sheet<f32> {
        let extent = values.extent();
        let mut builder = Builder::new(extent.height, extent.width, 0);
        for place in blocks_of(extent.height, extent.width) {
            let (row, column) = (place.top as usize / SIDE, place.left as usize / SIDE);
            let holes: &Mask = with_sheet!(values, sheet => sheet.stack(row, column).holes);
            if holes.iter().map(|row| row.count_ones() as usize).sum::<usize>() < place.area() {
                let is_hole = flags_of(holes);
                for (label, plane) in self.stack(row, column).planes() {
                    builder.add(label, &std::array::from_fn(|i| if is_hole[i] { f32::ABSENT } else { plane[i] }));
                }
            }
            builder.end_block(&NO_PIXELS);
        }
        builder.finish()
    }
}

impl Scores {
    /// Gives terms to logits that have none. A hole must have no preferences. Words cannot take any, and give `None`.
    pub fn add_terms(&mut self, biases: Arc<Biases>, preferences: Option<Sheet<f32>>) -> Option<()> {
        assert!(self.terms.is_none() && biases.by_label.len() == self.labels, "terms do not fit their scores");
        self.values.steps().map(|_| self.terms = Some(Terms::new(biases, preferences, self.extent())))
    }

    /// Whether they have any.
    pub fn has_terms(&self) -> bool {
        self.terms.is_some()
    }

    /// Keeps only the biases.
    pub fn drop_preferences(&mut self) {
        let extent = self.extent();
        if let Some(terms) = self.terms.as_mut().filter(|terms| terms.preferences.is_some()) {
            *terms = Terms::new(terms.biases.clone(), None, extent);
        }
    }

    /// The same terms with values that have more holes. If those have nothing else, they may be of any size.
    pub fn with_values(&self, values: Values) -> Scores {
        let terms = self.terms.as_ref().map(|terms| {
            let preferences = terms.preferences.as_ref().map(|sheet| sheet.outside_holes(&values));
            Terms::new(terms.biases.clone(), preferences, values.extent())
        });
        let scores = Scores { values, terms, annex: None, ..*self };
        Scores { annex: self.annex.as_ref().and_then(|annex| annex.outside(&scores.holes())), ..scores }
    }

    /// What the terms add to the best scores of all pixels with data, in the units of an [offset](crate::Grid::offset).
    pub fn rise(&self) -> i128 {
        let (extent, mut sum, mut before, mut room) = (self.extent(), 0, [0.0; AREA], [0.0; AREA]);
        let Some(steps) = self.values.steps().filter(|_| self.has_terms()) else { return 0 };
        vectorised!(self.isa, S => for place in blocks_of(extent.height, extent.width) {
            let logits = Logits::of(self, place).expect("they are no words");
            logits.source_top::<S>(&mut before);
            let after = logits.top::<S>(&mut room);
            let is_hole = flags_of(logits.holes());
            for i in (0..place.height * SIDE).filter(|&i| before[i] != after[i] && i % SIDE < place.width && !is_hole[i]) {
                let gain = (f64::from(after[i]) - f64::from(before[i])) * steps.in_one();
                sum += in_offset_units(gain, 1).expect("the terms are limited");
            }
        });
        sum
    }
}
