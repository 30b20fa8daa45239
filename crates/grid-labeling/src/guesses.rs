//! The first guesses at the seams' multipliers, shared between the two tiles of each seam.
//!
//! A guess is a pure function of the strip over its seam, so both tiles could make it for themselves. They do that in
//! round 1, just before they read their own pixels, and so a file's blocks are decoded once and not in two rounds. To save
//! the second tile the work, the first leaves its guess here. If the two run on different machines, or too far apart in
//! time, the guess is simply made again.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use seamline_model::{InputError, Side, TileId};

/// Enough for the edge of a square of several hundred tiles a side.
const BYTES_MAX: usize = 4 << 20;

type Slot = Arc<OnceLock<Result<Bytes, InputError>>>;

/// A seam is named by its first tile, and by whether it is upright.
type SeamName = (TileId, bool);

#[derive(Default)]
pub struct Guesses(Mutex<Waiting>);

#[derive(Default)]
struct Waiting {
    slots: BTreeMap<SeamName, (Slot, usize)>,
    bytes: usize,
}

impl Guesses {
    /// Whether that of a seam is waiting, or being made.
    pub fn has(&self, first: TileId, side: Side) -> bool {
        self.0.lock().unwrap().slots.contains_key(&(first, side.is_upright()))
    }

    /// The guess for the seam to the right of a tile or below it, which `make` makes unless the other tile has.
    pub fn take(
        &self,
        first: TileId,
        side: Side,
        make: impl FnOnce() -> Result<Bytes, InputError>,
    ) -> Result<Bytes, InputError> {
        let name = (first, side.is_upright());
        let slot = self.0.lock().unwrap().take_or_leave(name);
        let guess = slot.get_or_init(make).clone();
        let mut waiting = self.0.lock().unwrap();
        match &guess {
            Ok(guess) => waiting.weigh(name, guess.len()),
            // The store may answer when it is asked again.
            Err(_) => drop(waiting.remove(name)),
        }
        guess
    }
}

impl Waiting {
    fn take_or_leave(&mut self, name: SeamName) -> Slot {
        self.remove(name).unwrap_or_else(|| self.slots.entry(name).or_default().0.clone())
    }

    fn remove(&mut self, name: SeamName) -> Option<Slot> {
        let (slot, bytes) = self.slots.remove(&name)?;
        self.bytes -= bytes;
        Some(slot)
    }

    /// Notes the size of a guess that is still waiting. Those of the earliest tiles give way.
    fn weigh(&mut self, name: SeamName, guess_bytes: usize) {
        const OVERHEAD_BYTES: usize = 160;
        if let Some((_, bytes @ 0)) = self.slots.get_mut(&name) {
            *bytes = guess_bytes + OVERHEAD_BYTES;
            self.bytes += *bytes;
        }
        while self.bytes > BYTES_MAX
            && let Some((_, (_, bytes))) = self.slots.pop_first()
        {
            self.bytes -= bytes;
        }
    }
}
