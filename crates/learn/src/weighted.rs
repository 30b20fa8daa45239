//! The [`Grid`] that weights make of an image.
//!
//! A solver reads a few rows at a time, and a feature looks up to 40 pixels around it. So scores are made in square
//! blocks, and a thread keeps those of its tile until it is told to [forget](forget_blocks) them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use seamline_model::{Grid, Image, InputError, Isa, Patch, Rect, Shape, TileId, Tiling};

use crate::matrix::{multiply, padded};
use crate::weights::Weights;

/// The steps in a penalty of 1, when there is a table.
const PENALTY_STEPS: f32 = 16.0;
/// A thread keeps the blocks of a square this wide.
const KEPT_EDGE: u64 = 256;

thread_local! {
    /// The blocks that this thread made last, oldest first, each with its owner.
    static KEPT: RefCell<VecDeque<(Weak<()>, TileId, Patch)>> = const { RefCell::new(VecDeque::new()) };
}

/// Frees what this thread keeps of any [grid](Weights::grid). That memory is counted only while a tile is at work.
pub fn forget_blocks() {
    KEPT.take();
}

struct Weighted {
    image: Arc<dyn Image>,
    weights: Weights,
    matrix: Vec<f32>,
    /// By kind.
    strengths: Vec<u32>,
    penalty: Option<Vec<u32>>,
    blocks: Tiling,
    identity: Arc<()>,
    isa: Isa,
}

impl Weights {
    /// A [grid](Weights::grid)'s scores are whole multiples of 2^-this nats.
    pub const FRACTION_BITS: u32 = 9;

    /// The model of an image. Each pixel's best score is 0, and none is more than 64 nats below that.
    pub fn grid(&self, image: Arc<dyn Image>, isa: Isa) -> Result<Arc<dyn Grid>, InputError> {
        let invalid = |why| InputError::Invalid(format!("{} {why}", image.name()));
        if !self.is_sound() {
            return Err(invalid("came with weights that do not fit each other; submit it again"));
        }
        self.recipe.check_bands(&*image)?;
        let Rect { height, width, .. } = image.extent();
        let shape = Shape { height: height as u64, width: width as u64, labels: self.classes.len() };
        let blocks = Tiling::new(shape, self.block()).ok_or_else(|| invalid("is too large; cut it into parts"))?;
        let whole = |table: &Vec<Vec<f32>>, steps: f32| {
            table.iter().flatten().map(|entry| (entry * steps).round_ties_even() as u32).collect()
        };
        let steps = (1 << Weights::FRACTION_BITS) as f32 / self.penalty.as_ref().map_or(1.0, |_| PENALTY_STEPS);
        Ok(Arc::new(Weighted {
            matrix: self.layout().matrix(&self.vector()),
            strengths: whole(&vec![self.recipe.contrast.strengths(&self.strengths)], steps),
            penalty: self.penalty.as_ref().map(|penalty| whole(penalty, PENALTY_STEPS)),
            weights: self.clone(),
            identity: Arc::default(),
            image,
            blocks,
            isa,
        }))
    }

    /// The memory that reading a [grid](Weights::grid) takes on each thread.
    pub fn reading_bytes(&self) -> u64 {
        KEPT_EDGE * KEPT_EDGE * (2 * self.classes.len() as u64 + 9) + self.recipe.bytes(self.block(), self.block())
    }

    fn block(&self) -> u64 {
        if self.recipe.windows > 2 { 128 } else { 64 }
    }
}

impl Weighted {
    fn make(&self, rect: Rect) -> Result<Patch, InputError> {
        let (labels, features) = (self.shape().labels, self.weights.recipe.read(&*self.image, rect, self.isa)?);
        let (mut scores, mut row) = (vec![0; rect.area() * labels], vec![0.0; rect.width * padded(labels)]);
        for (y, scores) in scores.chunks_exact_mut(rect.width * labels).enumerate() {
            multiply(self.isa, features.by_pixel(y), &self.matrix, padded(labels), &mut row);
            for (into, nats) in scores.chunks_exact_mut(labels).zip(row.chunks_exact(padded(labels))) {
                let best = nats[..labels].iter().fold(f32::MIN, |best, &nats| if nats > best { nats } else { best });
                for (into, nats) in into.iter_mut().zip(nats) {
                    *into = -(((best - nats) * (1 << Weights::FRACTION_BITS) as f32 + 0.5) as i16);
                }
            }
        }
        let strength = |&kind: &u8| self.strengths.get(usize::from(kind)).copied().unwrap_or(0);
        let [across, along] = features.kinds.map(|kinds| kinds.iter().map(strength).collect());
        Ok(Patch { scores, across, along })
    }
}

impl Grid for Weighted {
    fn name(&self) -> &str {
        self.image.name()
    }

    fn shape(&self) -> Shape {
        self.blocks.shape()
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.penalty.as_deref()
    }

    fn strength_max(&self) -> u32 {
        self.strengths.iter().copied().max().unwrap_or(0)
    }

    fn can_change(&self) -> bool {
        true
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        let (labels, identity) = (self.shape().labels, Arc::downgrade(&self.identity));
        let wider = |rect: Rect| Rect { width: rect.width + 1, ..rect };
        let taller = |rect: Rect| Rect { height: rect.height + 1, ..rect };
        patch.resize(rect, labels);
        KEPT.with_borrow_mut(|kept| {
            kept.retain(|(owner, ..)| owner.ptr_eq(&identity));
            for id in self.blocks.covering(rect) {
                let block = self.blocks.rect(id);
                if !kept.iter().any(|(_, other, _)| *other == id) {
                    kept.drain(..(kept.len() + 1).saturating_sub((KEPT_EDGE / self.weights.block()).pow(2) as usize));
                    kept.push_back((identity.clone(), id, self.make(block)?));
                }
                let (.., made) = kept.iter().find(|(_, other, _)| *other == id).expect("it was just made");
                copy((&made.scores, block), (&mut patch.scores, rect), labels);
                copy((&made.across, wider(block)), (&mut patch.across, wider(rect)), 1);
                copy((&made.along, taller(block)), (&mut patch.along, taller(rect)), 1);
            }
            Ok(())
        })
    }
}

/// Copies where two arrays overlap. Each covers a rectangle, with `depth` values to a cell.
fn copy<T: Copy>((from, source): (&[T], Rect), (to, target): (&mut [T], Rect), depth: usize) {
    let both = source.intersection(target).expect("the block meets the rectangle");
    let start = |rect: Rect, y: u64| ((y - rect.top) as usize * rect.width + (both.left - rect.left) as usize) * depth;
    for y in both.top..both.bottom() {
        to[start(target, y)..][..both.width * depth].copy_from_slice(&from[start(source, y)..][..both.width * depth]);
    }
}
