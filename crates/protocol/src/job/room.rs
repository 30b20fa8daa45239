//! The one account of a node's disk. Admission, repair, uploads, imports and the node's own writes all go by it.
//!
//! Each [`Purpose`] may fill the disk up to a level of its own, so what matters more always finds room that the rest
//! has had to leave. Results and uploads stay until their jobs are forgotten, so they are spread by how
//! [crowded](Room::crowding) the disks are: a spare copy goes from the fullest, and copies move to a far emptier one.

use serde::{Deserialize, Serialize};

/// Parts of a disk are given in units of which the whole has so many.
const WHOLE: u64 = 1 << 20;

/// What bytes are to be written for, with the thirty-seconds of the disk that may be in use afterwards. The rest is for
/// ledgers, and for the emptying of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Entries that are not needed yet.
    WorkAhead = 20,
    /// A log that has the choice of another disk, and will grow.
    MovedLog = 25,
    /// A new upload, unless its user has next to none.
    Upload = 26,
    /// A job's logs, and further copies of results and uploads.
    Copy = 27,
    /// So that small jobs go on flowing beside one that has run out, and beside repairs.
    SmallJob = 28,
    /// Spilling, folding, and an upload that has too few copies to outlast another loss.
    Upkeep = 30,
    /// Copies from before a recovery, whose former files are deleted afterwards.
    Import = 31,
}

impl Purpose {
    /// How much of a disk may be in use.
    pub fn limit(self, size: u64) -> u64 {
        size - size / 32 * (32 - self as u64)
    }

    /// The size of a disk that has room for so many bytes.
    pub fn size_for(self, bytes: u64) -> u64 {
        (u128::from(bytes) * 32).div_ceil(self as u128).try_into().unwrap_or(u64::MAX)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// The node's `--disk`.
    pub size: u64,
    /// All its files, and what is on its way to them.
    pub used: u64,
    /// The results and uploads among that.
    pub lasting: u64,
}

impl Room {
    pub fn left_for(self, purpose: Purpose) -> u64 {
        purpose.limit(self.size).saturating_sub(self.used)
    }

    /// The disk once it has so many more bytes of results or uploads.
    pub fn with(self, bytes: u64) -> Room {
        Room { used: self.used.saturating_add(bytes), lasting: self.lasting.saturating_add(bytes), ..self }
    }

    /// The same with so many fewer. Their room is not free until the node says so.
    pub fn without(self, bytes: u64) -> Room {
        Room { lasting: self.lasting.saturating_sub(bytes), ..self }
    }

    /// The part of the disk that results and uploads take.
    pub fn fullness(self) -> u64 {
        (u128::from(self.lasting) * u128::from(WHOLE) / u128::from(self.size.max(1))).try_into().unwrap_or(u64::MAX)
    }

    /// The same, as a reason to move copies. Up to a quarter, one disk is as good as another.
    pub fn crowding(self) -> u64 {
        self.fullness().max(WHOLE / 4)
    }

    /// Whether a copy of so many bytes had better be on another disk. That one is still the emptier afterwards, so no
    /// copy ever moves back.
    pub fn should_pass_on(self, bytes: u64, to: Room) -> bool {
        let for_jobs = |room: Room| Purpose::Copy.limit(WHOLE).saturating_sub(room.crowding());
        for_jobs(to) > for_jobs(self) / 4 * 5 + WHOLE / 256
            && bytes <= to.left_for(Purpose::Copy)
            && to.with(bytes).crowding() <= self.without(bytes).crowding()
    }
}

/// The part of the disk that jobs leave which uploads may fill. One user's may fill half of that.
pub fn for_uploads(spare_disk: u64) -> u64 {
    spare_disk / 4 * 3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_disk_that_admission_asks_for_has_room() {
        for bytes in (0..2000).chain([1 << 40, u64::MAX / 2]) {
            assert!(Purpose::Copy.limit(Purpose::Copy.size_for(bytes)) >= bytes);
        }
    }

    #[test]
    fn a_copy_that_has_been_passed_on_goes_from_its_source_and_never_returns() {
        let disks = |size: u64| (0..=size).step_by(7).map(move |used| Room { size, used, lasting: used });
        let mut moves = 0;
        for (from, to) in disks(1000).flat_map(|from| disks(1000).chain(disks(300)).map(move |to| (from, to))) {
            for bytes in [1, 10, 100].into_iter().filter(|&bytes| from.should_pass_on(bytes, to)) {
                moves += 1;
                assert!(from.crowding() > to.with(bytes).crowding());
                assert!(!to.with(bytes).should_pass_on(bytes, from.without(bytes)));
            }
        }
        assert!(moves > 0);
    }
}
