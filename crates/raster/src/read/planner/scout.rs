//! Keeps the link busy while the solvers are: it fetches for the tiles that are not due yet, in their order.
//!
//! Tiles ask for bytes unevenly. The first tiles of a stored shard bring nearly all of it, and a town has several times the
//! bytes of a sea. A link that is barely fast enough must not idle in between. See journal/keeping-the-link-full.md.

use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use seamline_io::ahead;
use seamline_io::pulse::Pulse;

use super::{Budget, Entry, Phase, Queue, Stored, begin, queue};

/// A block is late if its reader has waited so long for it.
const LATE_AFTER: Duration = Duration::from_millis(10);

/// Each byte that is late earns the scout so many of room. So a link that is fast enough costs no memory.
const ROOM_FOR_A_LATE_BYTE: u64 = 32;

#[derive(Default)]
pub(super) struct Scout {
    earned_bytes: u64,
    /// Its thread holds a copy.
    call: Arc<()>,
}

impl Scout {
    /// Forgets what has been late.
    pub fn rest(&mut self) {
        self.earned_bytes = 0;
    }
}

/// Lets the scout fetch from a file that has all the pixels of its raster. `file` makes it, unless it is known already.
pub(in crate::read) fn offer((raster, part, _): super::Key, file: impl FnOnce() -> Arc<dyn Stored>) {
    queue()
        .rasters
        .entry(raster)
        .or_default()
        .offered
        .entry(part)
        .or_insert_with(|| (file(), Pulse::current().meter()));
}

/// Notes how long a reader has waited for a block of so many bytes.
pub(super) fn note_wait(waited: Duration, bytes: u64) {
    if waited > LATE_AFTER {
        let scout = &mut queue().scout;
        scout.earned_bytes = scout.earned_bytes.saturating_add(ROOM_FOR_A_LATE_BYTE.saturating_mul(bytes));
    }
}

/// Gives the scout a thread, if it has none and has something to do.
pub(super) fn send_out(queue: MutexGuard<Queue>) {
    if Arc::strong_count(&queue.scout.call) == 1 && next_intent(&queue).is_some() {
        let call = queue.scout.call.clone();
        drop(queue);
        ahead::soon(move || {
            while fetch_for_next_intent().is_some() {}
            drop(call);
        });
    }
}

/// Its number and its raster. Some room is left for the blocks that become due without having been scouted.
fn next_intent(queue: &Queue) -> Option<(u64, u64)> {
    let room = queue.scout.earned_bytes.min(Budget::now().due / 4 * 3);
    let rasters = queue.rasters.iter().filter(|(_, raster)| !raster.offered.is_empty());
    let next = rasters.filter_map(|(&number, raster)| Some((raster.intents.next_to_scout()?, number)));
    next.min().filter(|_| queue.waiting.is_empty() && queue.due_bytes() < room)
}

fn fetch_for_next_intent() -> Option<()> {
    let mut held = queue();
    let (intent, raster) = next_intent(&held)?;
    let raster = held.rasters.get_mut(&raster)?;
    let (rects, files) = (raster.intents.take_to_scout(intent), Vec::from_iter(raster.offered.values().cloned()));
    drop(held);
    for (file, meter) in files {
        for block in rects.iter().flat_map(|&rect| file.blocks(rect)) {
            let (key, mut queue) = (file.key(block), queue());
            if let Some(entry) = queue.remove(key) {
                queue.insert(key, Entry { is_scouted: true, ..entry });
            } else if queue.distance_to(&*file, block).is_some() {
                let entry = queue.new_entry(&*file, block, Phase::Locating);
                let id = entry.id;
                queue.insert(key, Entry { is_scouted: true, ..entry });
                drop(queue);
                begin(&*file, block, id, Pulse::of_work_ahead(meter.clone()));
            }
        }
    }
    Some(())
}
