//! Weighs what a tile says that it needs against the allocator, on the worst data that we know.
//!
//! The allocator counts for the whole process, so this file has one test.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use peak_alloc::PeakAlloc;
use seamline_grid_labeling::{LabelConfig, Labeling};
use seamline_model::{
    Grid, InputError, Lockstep, Patch, Program, Record, Rect, Shape, Step, TileId, Turn, Wrapped, Wrapper,
};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// What the compressor takes from the C library, where this allocator does not see it.
const UNSEEN_BYTES: usize = 600 << 10;

/// Noise that puts every label in play everywhere, so that no palette is narrow and little compresses. It is faint enough
/// for every block to count as flat, so a tile has cells, a lift and then later visits with their moves.
struct Fog {
    shape: Shape,
    strength: u32,
    penalty: Option<Vec<u32>>,
}

fn noise(seed: u64, limit: u32) -> u32 {
    let mixed = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as u32 % (limit + 1)
}

impl Grid for Fog {
    fn name(&self) -> &str {
        "fog"
    }

    fn shape(&self) -> Shape {
        self.shape
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.penalty.as_deref()
    }

    fn strength_max(&self) -> u32 {
        self.strength
    }

    fn can_change(&self) -> bool {
        true
    }

    fn planes(&self, rect: Rect, planes: &mut seamline_model::Planes) -> Result<(), InputError> {
        planes.read_from(self, rect)
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        let Shape { height, width, labels } = self.shape;
        let places = |rows: usize, columns: usize| {
            (rect.top..).take(rows).flat_map(move |y| (rect.left..).take(columns).map(move |x| (y, x)))
        };
        let strength = |y: u64, x: u64| self.strength - noise(y << 20 | x, self.strength / 2);
        patch.resize(rect, labels);
        for (scores, (y, x)) in patch.scores.chunks_exact_mut(labels).zip(places(rect.height, rect.width)) {
            for (score, label) in scores.iter_mut().zip(0..) {
                *score = noise(y << 40 | x << 20 | label, self.strength.min(30_000)) as i16;
            }
        }
        for (across, (y, x)) in patch.across.iter_mut().zip(places(rect.height, rect.width + 1)) {
            *across = if x == 0 || x == width { 0 } else { strength(y, x) };
        }
        for (along, (y, x)) in patch.along.iter_mut().zip(places(rect.height + 1, rect.width)) {
            *along = if y == 0 || y == height { 0 } else { strength(x, y) };
        }
        Ok(())
    }
}

struct Weighed {
    job: Labeling,
    peak: AtomicUsize,
}

impl Weighed {
    fn weigh<T>(&self, call: impl FnOnce() -> T) -> T {
        let before = HEAP.current_usage();
        HEAP.reset_peak_usage();
        let result = call();
        self.peak.fetch_max(HEAP.peak_usage() - before, Ordering::Relaxed);
        result
    }
}

impl Wrapper for Weighed {
    fn inner(&self) -> &dyn Program {
        &self.job
    }

    fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
        let step = self.weigh(|| self.job.advance(turn))?;
        assert!(step.as_ref().is_none_or(|step| step.state.len() as u64 <= self.job.needs().state_bytes));
        Ok(step)
    }

    fn partial_sums(&self, tile: TileId, record: &Record, inbox: &[Bytes]) -> Bytes {
        self.weigh(|| self.job.partial_sums(tile, record, inbox))
    }
}

/// The part of its workspace that the hungriest round takes, in a grid of one whole tile and slivers of three more.
fn part_used(tile: u64, labels: usize, strength: u32, has_table: bool) -> Result<f64, InputError> {
    let entry = |i: usize| if i / labels == i % labels { 0 } else { 3 + noise(i as u64, 1) };
    let penalty = has_table.then(|| (0..labels * labels).map(entry).collect());
    let fog = Fog { shape: Shape { height: tile + 2, width: tile + 2, labels }, strength, penalty };
    let config = LabelConfig { tile, tolerance: 0.0, max_rounds: 30, ..LabelConfig::default() };
    let weighed = Wrapped(Weighed { job: Labeling::new(Arc::new(fog), config)?, peak: AtomicUsize::new(0) });
    Lockstep::run(&weighed)?;
    let part = (weighed.0.peak.load(Ordering::Relaxed) + UNSEEN_BYTES) as f64 / weighed.needs().workspace_bytes as f64;
    println!("tile {tile}, {labels} labels, strength {strength}, table {has_table}: {part:.2}");
    Ok(part)
}

#[test]
fn no_round_takes_more_than_its_workspace() -> Result<(), InputError> {
    // Strong edges need words of 32 bits. With few labels the cuts weigh most, and in small tiles the seams.
    let cases = [
        (128, 256, 60_000, false),
        (48, 256, 60_000, true),
        (64, 100, 100, true),
        (256, 16, 500, false),
        (256, 2, 500, false),
        (33, 256, 500, false),
        (3, 256, 60_000, true),
        (256, 180, 500, false),
    ];
    for (tile, labels, strength, has_table) in cases {
        assert!(part_used(tile, labels, strength, has_table)? <= 1.0);
    }
    // The main job's tile. If it came nowhere near its bound, the data would not be the worst.
    assert!((0.9..=1.0).contains(&part_used(256, 180, 400, false)?));
    Ok(())
}
