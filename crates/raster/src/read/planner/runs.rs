//! Which blocks are fetched with one that is due: those stored before and after it, for as long as they are wanted.
//!
//! Tiles run in an order that halves the map again and again, so the tiles of the next `n` blocks make about a square, and
//! a run along a row has about `sqrt(n)` blocks. The blocks that a run brings early wait in memory, which is what limits `n`.

use seamline_model::Rect;
use seamline_store::{GAP_BYTES_MAX, REQUEST_BYTES_MAX};

use super::chunks::{Chunk, bytes_of, requests_for};
use super::{CHUNK_OVERHEAD_BYTES, Stored};

/// A run steps over at most so many blocks in a row, however small, and looks at no more than so many on each side.
const SKIPPED_MAX: usize = 256;
const STEPS_MAX: usize = 4096;

/// A block that is no larger is fetched even for a tile that may go to another node, since its request costs far more.
const CHEAP_BYTES: u64 = 64 << 10;

/// A run takes blocks that nobody wants along, if together they are no larger than this. Later rounds wake every other tile,
/// and a request costs as much as tens of megabytes.
const BRIDGE_BYTES_MAX: u64 = 1 << 20;
/// Two squares of one colour follow each other in Morton order, and from one row to the next.
const BRIDGE_BLOCKS_MAX: usize = 2;

/// A block, and where it lies.
pub(super) struct Located {
    pub block: Rect,
    pub chunks: Vec<Chunk>,
    /// The blocks between it and the rest of its run, which keep the request in one piece. They are [spared](Stored::spare)
    /// for the next round, which wakes the tiles in between. So is one more at each end of such a run.
    pub bridge: Vec<(Rect, Vec<Chunk>)>,
}

/// The run around a block, which comes first. The others follow in the order in which they are worth having, and take no more
/// than `room`. `distance` gives the pixels that will be read before a block, if it is wanted at all. None is taken that
/// lies more than `reach` bytes of input ahead, and no large one beyond the pixels that are sure to be read here.
pub(super) fn around(
    file: &dyn Stored,
    first: Located,
    [room, reach]: [u64; 2],
    sure_pixels: u64,
    distance: impl Fn(Rect) -> Option<u64>,
) -> Vec<Located> {
    // A block whose bands lie apart extends a request for each band.
    let requests = requests_for(&first.chunks) as u64;
    let (start, mut bytes, mut pixels) = (first.block, bytes_of(&first.chunks), first.block.area() as u64);
    let held_max = bytes.saturating_add(room);
    let (mut run, mut is_chequered) = (vec![first], false);
    for is_forward in [true, false].into_iter().filter(|_| requests > 0) {
        let beside = |&block: &Rect| file.stored_beside(block, is_forward);
        let (mut skipped, mut gap_bytes, mut bridge, mut last) = (0, 0, Vec::new(), 0);
        for block in std::iter::successors(beside(&start), beside).take(STEPS_MAX) {
            // Its own reader will see why.
            let Ok(chunks) = file.locate(block) else { break };
            let own_bytes = bytes_of(&chunks);
            let overhead = (run.len() * chunks.len()) as u64 * CHUNK_OVERHEAD_BYTES;
            let is_within_reach = |&distance: &u64| {
                let held = bytes.saturating_add(overhead);
                let bytes_ahead = u128::from(distance) * u128::from(held) * u128::from(file.layers());
                bytes_ahead <= u128::from(reach) * u128::from(pixels)
                    && (distance <= sure_pixels || own_bytes <= requests * CHEAP_BYTES)
            };
            if own_bytes > 0 && distance(block).filter(is_within_reach).is_some() && file.is_missing(block) {
                (bytes, pixels) = (bytes.saturating_add(own_bytes + gap_bytes), pixels + block.area() as u64);
                if bytes > requests * REQUEST_BYTES_MAX || bytes.saturating_add(overhead) > held_max {
                    return run;
                }
                is_chequered |= bridge.iter().any(|&(block, _)| file.is_missing(block));
                run.push(Located { block, chunks, bridge: std::mem::take(&mut bridge) });
                (skipped, gap_bytes, last) = (0, 0, run.len() - 1);
            } else {
                (skipped, gap_bytes) = (skipped + 1, gap_bytes + own_bytes);
                let is_gap = skipped <= SKIPPED_MAX && gap_bytes <= requests * GAP_BYTES_MAX;
                if !is_gap && (skipped > BRIDGE_BLOCKS_MAX || gap_bytes > BRIDGE_BYTES_MAX) {
                    break;
                }
                bridge.extend((own_bytes > 0 && skipped <= BRIDGE_BLOCKS_MAX).then_some((block, chunks)));
            }
        }
        run[last]
            .bridge
            .extend(bridge.into_iter().take(1).filter(|&(block, _)| is_chequered && file.is_missing(block)));
    }
    run
}
