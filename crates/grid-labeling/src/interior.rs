//! The inside of a tile, or of any rectangle, with the multipliers on its seams held fixed. This is all that the rest of
//! the crate sees of message passing.
//!
//! To each edge of a seam it sends a *seam message* `a`, a vector over its own pixel's labels. Once it has been solved,
//!
//! ```text
//! bound  <=  energy inside(x)  -  sum over seam edges of a(x at the edge)        for every labeling x
//! ```
//!
//! There are two kernels. That of [`seamline_wavefront`] has pixels in its lanes and searches in 16 bits. That of
//! [`subproblem`](crate::subproblem) has labels in its lanes, and takes what the first cannot, or is slower at: a
//! table that is no metric, a tight tolerance, small tiles, noise that keeps dozens of labels in play, and a tile
//! whose costs and edges are so unlike in size that 16 bits lose a part of the tolerance. The choice depends only on the
//! model and the config.

use seamline_model::planes::Rim;
use seamline_model::{Grid, InputError, Label, Planes, Rect, Side};
use seamline_wavefront::{self as wavefront, Flows, Message, Tile};

use crate::certificate::Certificate;
use crate::penalty::Way;
use crate::schedule::{Effort, Moves, share};
use crate::simd::{LANES, Lanes, Word};
use crate::solve::{self, Aim};
use crate::subproblem::{Beyond, EDGE, Kept, Loader, LocalGaps, Seams, Subproblem, along};
use crate::units::{Units, Wavefront};

/// The budget of an [`Effort`] is counted in sweeps of the kernel with labels in its lanes. Those of the other are so many
/// times cheaper.
const SWEEP_RATIO: u32 = 4;

/// A state of the kernel with pixels in its lanes begins with this, which is the length of no block of the other's.
const WAVEFRONT_STATE: &[u8] = &[0xff; 4];

/// What a visit starts from. By default, nothing.
#[derive(Clone, Default)]
pub(crate) struct Start<'a, 'b> {
    /// The labels that [`Interior::solve`] will be given.
    pub labels: Option<&'b [Label]>,
    /// What the last visit [kept](Interior::keep).
    pub kept: &'a [u8],
    /// Whether palettes keep apart the labels that tie in any part of a block, and not only in a flat one.
    pub counts_ties: bool,
    pub rim: Rim,
    /// Whether it will probably be solved again, so that a rough labeling will do.
    pub is_glance: bool,
}

/// A labeling of the inside. Energies are in the job's units.
pub(crate) struct Solved {
    pub labels: Vec<Label>,
    /// Without the seams.
    pub energy: i64,
    /// The sum of its local gaps, under the seams' steering.
    pub gap: i64,
    pub pixel_sweeps: u64,
    pub has_met_aim: bool,
}

/// What is known of a line of inner edges after some sweeps.
pub(crate) struct Cut<W> {
    /// `[edge][vector]` over all labels: the messages to each edge's second pixel, and to its first.
    pub forward: Vec<Lanes<W>>,
    pub backward: Vec<Lanes<W>>,
    pub strengths: Vec<u32>,
    /// Of the whole rectangle.
    pub labels: Vec<Label>,
    pub flat_blocks: Vec<bool>,
}

pub(crate) struct Interior<'a, W> {
    grid: &'a dyn Grid,
    units: &'a Units<W>,
    rect: Rect,
    beyond: &'a [Option<Beyond<W>>; 4],
    counts_ties: bool,
    input_hash: u64,
    kernel: Kernel<'a, W>,
}

/// By what its lanes hold.
enum Kernel<'a, W> {
    Pixels(Box<Pixels<'a>>),
    Labels(Box<Labels<'a, W>>),
    /// While one gives way to the other.
    Neither,
}

struct Pixels<'a> {
    tile: Tile<'a>,
    /// Whether the tile's rows are the rectangle's columns. Only a strip's are, which is only [cut](Interior::cut).
    is_transposed: bool,
    tolerance: f64,
    /// Of the last solve.
    bound: i64,
    charges: [u64; 2],
}

struct Labels<'a, W> {
    loader: Loader<'a, W>,
    subproblem: Subproblem<'a, W>,
    local_gap: LocalGaps,
}

/// `either!(kernel, pixels => a, labels => b)` evaluates the expression for the kernel that is in use.
macro_rules! either {
    ($kernel:expr, $pixels:pat => $first:expr, $labels:pat => $second:expr $(,)?) => {
        match $kernel {
            Kernel::Pixels($pixels) => $first,
            Kernel::Labels($labels) => $second,
            Kernel::Neither => unreachable!("an interior that could not be read is dropped"),
        }
    };
}

impl<'a, W: Word> Interior<'a, W> {
    /// Reads `rect`. The edges that cross a side with nothing `beyond` it are left out.
    pub fn open(
        grid: &'a dyn Grid,
        units: &'a Units<W>,
        rect: Rect,
        beyond: &'a [Option<Beyond<W>>; 4],
        Start { labels, kept, counts_ties, rim, is_glance }: Start<'a, '_>,
    ) -> Result<Self, InputError> {
        let mut inside = Interior { grid, units, rect, beyond, counts_ties, input_hash: 0, kernel: Kernel::Neither };
        let Some(Wavefront { model, tolerance }) = &units.wavefront else {
            inside.input_hash = inside.load(kept, labels)?;
            return Ok(inside);
        };
        let (is_strip, planes) = (rim == Rim::Unwanted, Planes::of(grid, rect, rim)?);
        inside.input_hash = if grid.can_change() && !is_strip { planes.hash() } else { 0 };
        // A tile that has needed the other kernel stays with that.
        let Some(kept) = kept.strip_prefix(WAVEFRONT_STATE).or(kept.is_empty().then_some(kept)) else {
            drop(planes);
            return inside.load(kept, labels).map(|_| inside);
        };
        let seam = |beyond: &'a Beyond<W>| wavefront::Seam {
            multipliers: W::widened(beyond.multipliers.as_flattened()),
            steering: W::widened(beyond.steering.as_flattened()),
            stride: units.vectors() * LANES,
        };
        // Lanes hold rows, so in an upright strip more than half of them would be empty.
        let is_transposed = is_strip && rect.height > rect.width;
        let planes = if is_transposed { planes.transposed() } else { planes };
        let seams = beyond.each_ref().map(|beyond| beyond.as_ref().map(seam));
        match Tile::open(model, planes, seams, wavefront::Start { labels, kept, is_glance }) {
            Some(tile) => {
                inside.kernel = Kernel::Pixels(Box::new(Pixels {
                    tile,
                    is_transposed,
                    tolerance: *tolerance,
                    bound: 0,
                    charges: [0; 2],
                }))
            }
            None => _ = inside.load(&[], labels)?,
        }
        Ok(inside)
    }

    /// Turns to the kernel with labels in its lanes. Returns the hash of what that has read.
    fn load(&mut self, kept: &'a [u8], labels: Option<&[Label]>) -> Result<u64, InputError> {
        self.kernel = Kernel::Neither;
        let mut loader = Loader::new(self.grid, self.units, self.rect, self.beyond);
        loader.counts_ties = self.counts_ties;
        let subproblem = loader.load(kept, labels)?;
        let (hash, local_gap) = (subproblem.input_hash(), LocalGaps::new(subproblem.blocks.len()));
        self.kernel = Kernel::Labels(Box::new(Labels { loader, subproblem, local_gap }));
        Ok(hash)
    }

    /// Of the model, as it was read with its rim.
    pub fn input_hash(&self) -> u64 {
        self.input_hash
    }

    /// The sum of the maxima of the pixels and of the edges to their right and below, in the model's units.
    pub fn ceiling(&self) -> i64 {
        let of_planes = |planes: &Planes| {
            let (floor, width) = (i64::from(self.units.penalty.floor), self.rect.width);
            let ahead = planes.across.chunks_exact(width + 1).flat_map(|row| &row[1..]).chain(&planes.along[width..]);
            let edges = if floor > 0 { floor * ahead.map(|&strength| i64::from(strength)).sum::<i64>() } else { 0 };
            (planes.ceiling() << self.units.score_shift()) - edges
        };
        either!(&self.kernel, it => of_planes(it.tile.planes()), it => it.subproblem.ceiling())
    }

    /// For each block of 16 x 16 pixels, row by row: whether its scores hardly tell some labels apart.
    pub fn flat_blocks(&self) -> Vec<bool> {
        either!(&self.kernel, it => it.tile.flat_blocks(), it => it.flat_blocks())
    }

    /// Starts the messages from these flows, where there are any.
    pub fn start_from(&mut self, flows: &dyn Flows) -> Result<(), InputError> {
        either!(&mut self.kernel, it => it.tile.start_from(flows), it => it.loader.start_from(&mut it.subproblem, flows)?);
        Ok(())
    }

    /// Raises the bound and improves `labels`, which may be empty, until the gap is within the aim, stops closing, or has
    /// used up the effort's sweeps.
    pub fn solve(&mut self, labels: Vec<Label>, aim: Aim, effort: Effort) -> Result<Solved, InputError> {
        let it = either!(&mut self.kernel, it => it, it => return it.solve(labels, aim, effort));
        let (solved, loss) = it.solve(labels, aim, effort);
        // A blank has no energy, and yet loses a little on the multipliers of its rim.
        let rim = i64::from(self.units.cap_max >> 10) * (self.rect.height + self.rect.width) as i64;
        // The other kernel starts without flows, and so leaves a far greater gap in a flat area.
        let times = if self.counts_ties { 32 } else { 1 };
        if loss / times <= (share(0.5 * it.tolerance, solved.energy) + aim.leeway + rim).max(solved.gap) {
            return Ok(solved);
        }
        self.load(&[], Some(&solved.labels))?;
        let again = self.solve(solved.labels, aim, effort)?;
        Ok(Solved { pixel_sweeps: solved.pixel_sweeps + again.pixel_sweeps, ..again })
    }

    /// Sweeps about so many times, and looks at the edges to the right of some `pixels`, or below them.
    pub fn cut(&mut self, sweeps: u32, pixels: &[(usize, usize)], side: Side) -> Cut<W> {
        let it = either!(&mut self.kernel, it => it, it => return it.cut(sweeps, pixels, side));
        let (units, ignored) = (self.units, it.tile.flat_blocks());
        let turned = it.is_transposed.then(|| Vec::from_iter(pixels.iter().map(|&(y, x)| (x, y))));
        let pixels = turned.as_deref().unwrap_or(pixels);
        let side = if side.is_upright() == it.is_transposed { Side::Bottom } else { Side::Right };
        let effort =
            wavefront::Effort { tolerance: 2.0 * it.tolerance, sweeps, ignored: &ignored, ..Default::default() };
        let labels = it.tile.solve(Vec::new(), &effort).labels;
        let strengths = in_units(units, &it.tile, pixels.iter().copied(), side);
        let mut messages = [(); 2].map(|()| vec![[W::ZERO; LANES]; pixels.len() * units.vectors()]);
        it.tile.cut(pixels, side, &mut |edge, is_forward, message| {
            let cap = units.penalty.cap(W::of(strengths[edge]));
            expand(units, message, cap, edge, &mut messages[usize::from(is_forward)]);
        });
        let [backward, forward] = messages;
        let (labels, flat_blocks) = match it.is_transposed {
            true => (transposed(&labels, self.rect.height), transposed(&ignored, self.rect.height.div_ceil(EDGE))),
            false => (labels, ignored),
        };
        Cut { forward, backward, strengths, labels, flat_blocks }
    }

    /// Which kernel is in use.
    pub fn has_pixels_in_lanes(&self) -> bool {
        matches!(self.kernel, Kernel::Pixels(_))
    }

    /// The lower bound that solving has reached.
    pub fn bound(&self) -> i64 {
        either!(&self.kernel, it => it.bound, it => it.subproblem.bound())
    }

    /// The most that the solved `labels` lose in the model as it was given, beyond their energy, in the grid's units.
    pub fn remainder(&self, labels: &[Label]) -> Result<u64, InputError> {
        let remainders = self.grid.remainders();
        let it = either!(&self.kernel, it => it, _ => return remainders.within(self.grid, self.rect, labels));
        // Its pixels have been scored as they were given.
        let charges = it.charges[0] + if remainders.in_zeros { it.charges[1] } else { 0 };
        Ok(if remainders.in_strengths { charges } else { 0 })
    }

    /// Those of the edges that cross a side.
    pub fn strengths(&self, side: Side) -> Vec<u32> {
        let pixels = along(self.rect, side);
        either!(&self.kernel, it => in_units(self.units, &it.tile, pixels, side), it => it.subproblem.strengths(pixels, side))
    }

    /// `[edge][vector]` over all labels: what is sent to the seam on one side.
    pub fn seam_messages(&self, side: Side) -> Vec<Lanes<W>> {
        either!(&self.kernel, it => self.expand_seam(&it.tile, side, false), it => it.subproblem.seam_messages(side))
    }

    /// The same for the lowest seam messages that lose nothing against the multipliers.
    pub fn least_seam_messages(&self, side: Side) -> Vec<Lanes<W>> {
        either!(&self.kernel, it => self.expand_seam(&it.tile, side, true), it => it.subproblem.least_seam_messages(side))
    }

    fn expand_seam(&self, tile: &Tile<'_>, side: Side, least: bool) -> Vec<Lanes<W>> {
        let (units, strengths) = (self.units, self.strengths(side));
        let mut all = vec![[W::ZERO; LANES]; strengths.len() * units.vectors()];
        tile.seam_messages(side, least, &mut |edge, message| {
            expand(
                units,
                message,
                if least { W::ZERO } else { units.penalty.cap(W::of(strengths[edge])) },
                edge,
                &mut all,
            );
        });
        all
    }

    /// The messages that are most worth keeping for another visit. The `watched` blocks come first.
    pub fn keep(&self, labels: &[Label], watched: &[bool], bytes_max: usize) -> Kept {
        let it =
            either!(&self.kernel, it => it, it => return it.subproblem.keep(labels, watched, &it.local_gap, bytes_max));
        Kept::Whole(it.tile.keep(WAVEFRONT_STATE, bytes_max))
    }

    /// Writes the multipliers that prove its bound.
    pub fn certify(&mut self, certificate: &mut Certificate) -> Result<(), InputError> {
        let Rect { top, left, .. } = self.rect;
        either!(
            &mut self.kernel,
            it => it.tile.certify(&mut |(y, x), side, words| certificate.set((top + y as u64, left + x as u64), side, words)),
            it => certificate.take_in(&it.subproblem),
        );
        Ok(())
    }
}

/// The columns of rows that are so `long`, one after the other.
fn transposed<T: Copy>(rows: &[T], long: usize) -> Vec<T> {
    let mut columns = Vec::with_capacity(rows.len());
    (0..long).for_each(|column| columns.extend(rows.chunks_exact(long).map(|row| row[column])));
    columns
}

/// The strengths on one side of some pixels.
fn in_units<W: Word>(
    units: &Units<W>,
    tile: &Tile<'_>,
    pixels: impl Iterator<Item = (usize, usize)>,
    side: Side,
) -> Vec<u32> {
    pixels.map(|pixel| units.strength(tile.strength(pixel, side)).get()).collect()
}

/// Writes one edge's message among `all`. Lanes beyond the last label get `padding`.
fn expand<W: Word>(units: &Units<W>, message: Message<'_>, padding: W, edge: usize, all: &mut [Lanes<W>]) {
    let (words, beyond) =
        all[edge * units.vectors()..][..units.vectors()].as_flattened_mut().split_at_mut(units.labels);
    message.expand(words, |word| W::of(word as u32));
    beyond.fill(padding);
}

impl Pixels<'_> {
    /// Also returns what the search in 16 bits has failed to see of the gap.
    fn solve(&mut self, labels: Vec<Label>, aim: Aim, effort: Effort) -> (Solved, i64) {
        let effort = wavefront::Effort {
            tolerance: effort.aim * aim.tolerance,
            leeway: aim.leeway,
            ignored: &[],
            sweeps: SWEEP_RATIO * effort.sweeps.saturating_sub(effort.opening_sweeps),
            cuts: effort.moves != Moves::Quick,
        };
        let wavefront::Solved { labels, gap, whole_gap, pixel_sweeps, has_met_aim } = self.tile.solve(labels, &effort);
        let (wavefront::Score { energy, charges }, bound) = self.tile.prove(&labels);
        (self.bound, self.charges) = (bound, charges);
        let loss = energy - self.tile.sent(&labels) - self.bound - whole_gap;
        (Solved { labels, energy, gap, pixel_sweeps, has_met_aim }, loss)
    }
}

impl<W: Word> Labels<'_, W> {
    fn solve(&mut self, labels: Vec<Label>, aim: Aim, effort: Effort) -> Result<Solved, InputError> {
        let solved = solve::solve(&mut self.subproblem, &mut self.loader, labels, aim, effort)?;
        let solve::Solved { labels, local_gap, pixel_sweeps, has_met_aim } = solved;
        let (energy, gap) = (local_gap.energy(), local_gap.total());
        self.local_gap = local_gap;
        Ok(Solved { labels, energy, gap, pixel_sweeps, has_met_aim })
    }

    fn cut(&mut self, sweeps: u32, pixels: &[(usize, usize)], side: Side) -> Cut<W> {
        let subproblem = &mut self.subproblem;
        for _ in 1..sweeps {
            subproblem.sweep(Seams::Open);
        }
        subproblem.pass_forward(Seams::Open);
        let forward = subproblem.messages(pixels.iter().copied(), side);
        let [mut labels, mut proposal] = [(); 2].map(|()| vec![0; subproblem.rect.area()]);
        subproblem.round(Way::Backward, &mut labels);
        subproblem.pass_backward();
        let backward = subproblem.messages(pixels.iter().copied(), side);
        subproblem.round(Way::Forward, &mut proposal);
        subproblem.improve(&mut labels, &mut proposal);
        let strengths = subproblem.strengths(pixels.iter().copied(), side);
        Cut { forward, backward, strengths, labels, flat_blocks: self.flat_blocks() }
    }

    fn flat_blocks(&self) -> Vec<bool> {
        self.subproblem.blocks.iter().map(|block| block.input.is_flat).collect()
    }
}
