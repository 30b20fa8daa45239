//! A grid whose scores have been through the [filter](crate::model::network::Filter).
//!
//! With many classes the filtered probabilities are rounded to 255ths of each pixel's best. Most are then 0 throughout
//! a square, as those of a network are, and take neither memory nor time.

use std::sync::Arc;

use seamline_model::math::{Floats, ln_f32};
use seamline_model::planes::{AREA, Builder, ByteLogits, Plane, SIDE, Scores, Values, blocks_of, raise};
use seamline_model::{Grid, Image, InputError, Isa, Label, OFFSET_BITS, Planes, Rect, Remainders};
use seamline_model::{Steps, TOP, vectorised};

use super::ScoredGrid;
use super::network::{FEW_LABELS, Filtered, FilteredBlock, least_probability};
use super::wrapping::delegate;

/// It filters anew whatever it is asked for, so it belongs inside [blocks](super::blocks).
pub(super) struct FilteredGrid {
    /// It gives the edges.
    grid: ScoredGrid,
    scores: Filtered,
    /// Whether that grid's planes of bytes are the network's odds.
    has_plain_bytes: bool,
    /// What the rounded probabilities stand for, if there are many classes.
    rounding: Option<Arc<ByteLogits>>,
    steps: Steps,
    isa: Isa,
}

impl FilteredGrid {
    pub fn new(grid: ScoredGrid, scores: Filtered, has_plain_bytes: bool, steps: Steps, isa: Isa) -> FilteredGrid {
        let labels = grid.shape().labels;
        let logit = |byte: usize| ln_f32((byte as f32 / 255.0).max(least_probability(labels)));
        let rounding = ByteLogits::new(std::array::from_fn(logit)).filter(|_| labels > FEW_LABELS).map(Arc::new);
        FilteredGrid { grid, scores, has_plain_bytes, rounding, steps, isa }
    }

    /// The table of its planes, if those are bytes. No byte can say that a class is ruled out.
    fn byte_logits(&self) -> Option<&Arc<ByteLogits>> {
        self.rounding.as_ref().filter(|_| !self.scores.network.may_hold_masks)
    }

    fn make(&self, rect: Rect) -> Result<Scores, InputError> {
        let stored = self.has_plain_bytes.then(|| self.grid.scores.read(self.scores.around(rect))).transpose()?;
        let bytes =
            stored.as_ref().and_then(|it| if let Values::Bytes(sheet, ..) = &it.values { Some(sheet) } else { None });
        let block = self.scores.make(rect, bytes)?;
        let values = match self.byte_logits() {
            Some(table) => {
                let (mut builder, mut planes) = (Builder::new(rect.height, rect.width, 0), Vec::new());
                vectorised!(self.isa, _S => for place in blocks_of(rect.height, rect.width) {
                    round(&block, place, &mut planes);
                    for (label, plane) in &planes {
                        builder.add(*label, plane);
                    }
                    builder.end_block(block.holes(place));
                });
                Values::Bytes(builder.finish(), table.clone(), self.steps)
            }
            None => Values::Floats(self.floats(&block, rect)?.finish(), self.steps),
        };
        Ok(Scores::new(self.shape().labels, self.score_shift(), values, self.isa))
    }

    fn floats(&self, block: &FilteredBlock, rect: Rect) -> Result<Builder<f32>, InputError> {
        let (labels, mut bytes, mut ruled_out) = (self.shape().labels, Vec::new(), Vec::new());
        let mut builder = Builder::new(rect.height, rect.width, blocks_of(rect.height, rect.width).count() * labels);
        let mut planes = vec![[0.0; AREA]; labels];
        for place in blocks_of(rect.height, rect.width) {
            if place.left == 0 {
                ruled_out = self.scores.ruled_out(Rect { top: rect.top + place.top, height: place.height, ..rect })?;
            }
            vectorised!(self.isa, S => {
                if let Some(table) = &self.rounding {
                    round(block, place, &mut bytes);
                    planes.fill([table.logits()[0]; AREA]);
                    for (label, plane) in &bytes {
                        table.of_plane::<S>(plane, None, &mut planes[usize::from(*label)]);
                    }
                } else {
                    block.write_logarithms(place, &mut planes);
                }
                // No filter may raise these.
                for (y, row) in ruled_out.chunks_exact(rect.width * labels).enumerate() {
                    let row = &row[place.left as usize * labels..][..place.width * labels];
                    (0..row.len()).filter(|&at| row[at]).for_each(|at| planes[at % labels][y * SIDE + at / labels] = f32::MIN);
                }
                for (label, plane) in (0..=Label::MAX).zip(&planes) {
                    builder.add(label, plane);
                }
                builder.end_block(block.holes(place));
            });
        }
        Ok(builder)
    }
}

/// Gives the classes of a square that may be above 0, in 255ths of each pixel's best.
#[inline(always)]
fn round(block: &FilteredBlock, place: Rect, planes: &mut Vec<(Label, Plane<u8>)>) {
    // Adding this leaves a whole number in a float's low bits. Unlike a cast, that is vectorised.
    const NO_ROOM_FOR_FRACTIONS: f32 = (1 << 23) as f32;
    let (least, mut factors) = (least_probability(block.excess(place).len()), [0.0; AREA]);
    for excess in block.excess(place).flatten() {
        raise(&mut factors, excess);
    }
    factors.iter_mut().for_each(|best| *best = 255.0 / best.greater(least));
    planes.clear();
    for (label, excess) in (0..=Label::MAX).zip(block.excess(place)) {
        let Some(excess) = excess else { continue };
        let mut bytes = [0; AREA];
        for i in 0..AREA {
            bytes[i] = (excess[i] * factors[i] + NO_ROOM_FOR_FRACTIONS).to_bits() as u8;
        }
        planes.push((label, bytes));
    }
}

impl Grid for FilteredGrid {
    delegate!(name, shape, penalty, strength_max, score_shift, can_change, is_void, may_have_holes);

    fn remainders(&self) -> Remainders {
        Remainders { in_strengths: true, ..self.steps.remainders(false) }
    }

    /// Each pixel's best score is 0.
    fn offset(&self, rect: Rect) -> Result<i128, InputError> {
        Ok((-i128::from(TOP) * rect.area() as i128) << OFFSET_BITS)
    }

    fn expect(&self, rect: Rect) {
        let around = self.scores.around(rect);
        if self.has_plain_bytes { self.grid.expect(around) } else { self.scores.expect(around) }
    }

    fn planes(&self, rect: Rect, planes: &mut Planes) -> Result<(), InputError> {
        let blocks: Vec<_> = self.scores.blocks(rect).map(|it| Ok((it, self.make(it)?))).collect::<Result<_, _>>()?;
        let sources: Vec<_> = blocks.iter().map(|(block, scores)| (*block, scores)).collect();
        planes.scores = Scores::gather(rect, &sources).expect("all blocks are of one kind");
        self.grid.fill_edges(rect, planes)
    }

    fn plane_bytes(&self) -> u64 {
        let of_kind =
            if self.byte_logits().is_some() { Planes::pixel_bytes_max::<u8> } else { Planes::pixel_bytes_max::<f32> };
        of_kind(self.shape().labels)
    }
}
