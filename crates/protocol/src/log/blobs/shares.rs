//! How a node's room for new uploads is shared among users.
//!
//! Uploads may fill three quarters of the disk that jobs leave, and one user's half of that. But neither the worst data
//! of a huge job nor the uploads of any others may keep out a small one. So each user may also have a sixteenth of the
//! disk, as far as that leaves as much again for the next. All such uploads together take no more than an eighth of the
//! disk from what running jobs have been promised.

use std::collections::BTreeMap;

use crate::api::Uploader;
use crate::job::room::{Purpose, Room, for_uploads};

/// However small blobs are, a node takes one for so many bytes of its memory, since it lists each. Any node takes some.
const MEMORY_PER_BLOB: u64 = 8 << 10;
const BLOBS_MIN: u64 = 20_000;

#[derive(Clone, Copy, Default)]
struct Amount {
    blobs: u64,
    bytes: u64,
}

pub struct Shares {
    room: Room,
    /// The disk that running jobs are expected to take.
    promised: u64,
    blobs_max: u64,
    all: Amount,
    by_owner: BTreeMap<Uploader, Amount>,
}

impl Shares {
    /// `blobs` has each one's owner and length.
    pub fn new(room: Room, promised: u64, memory: u64, blobs: impl Iterator<Item = (Uploader, u64)>) -> Shares {
        let (mut all, mut by_owner) = (Amount::default(), BTreeMap::new());
        for (owner, length) in blobs {
            for amount in [&mut all, by_owner.entry(owner).or_default()] {
                amount.blobs += 1;
                amount.bytes += length;
            }
        }
        Shares { room, promised, blobs_max: (memory / MEMORY_PER_BLOB).max(BLOBS_MIN), all, by_owner }
    }

    pub fn left_for(&self, owner: Uploader) -> u64 {
        // A crash may have lost the owners of the latest blobs, so those may be this owner's too.
        let unowned = if owner == Uploader::default() { 0 } else { self.of(Uploader::default()).bytes };
        self.left_beside(self.of(owner), unowned)
    }

    fn of(&self, owner: Uploader) -> Amount {
        self.by_owner.get(&owner).copied().unwrap_or_default()
    }

    fn left_beside(&self, own: Amount, unowned_bytes: u64) -> u64 {
        let Shares { room, all, .. } = *self;
        if own.blobs >= self.blobs_max.saturating_sub(all.blobs) {
            return 0;
        }
        let for_jobs = room.used.saturating_sub(all.bytes).max(self.promised);
        let beside_jobs = for_uploads(room.size.saturating_sub(for_jobs));
        let for_all = beside_jobs.saturating_sub(all.bytes).min(room.left_for(Purpose::Upload));
        let share = (beside_jobs / 2).saturating_sub(unowned_bytes + own.bytes).min(for_all);
        let small_upload = (room.size / 16).min(self.left_for_small(for_jobs).saturating_add(own.bytes) / 2);
        share.max(small_upload.saturating_sub(own.bytes))
    }

    /// What is left for the small uploads of all users, if jobs have or will have so many bytes.
    fn left_for_small(&self, for_jobs: u64) -> u64 {
        let size = self.room.size;
        let unpromised = Purpose::SmallJob.limit(size).saturating_sub(for_jobs.saturating_add(self.all.bytes));
        let small: u64 = self.by_owner.values().map(|own| own.bytes).filter(|&bytes| bytes <= size / 16).sum();
        unpromised.max((size / 8).saturating_sub(small)).min(self.room.left_for(Purpose::SmallJob))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: u64 = 1 << 30;

    /// What each of a dozen users gets who take all that they may, one after the other.
    fn taken_beside(promised: u64) -> Vec<u64> {
        let mut blobs: Vec<(Uploader, u64)> = Vec::new();
        for owner in (0..12).map(|user| Uploader::named(&user.to_string())) {
            let used = blobs.iter().map(|(_, length)| length).sum();
            let shares = Shares::new(Room { size: SIZE, used, lasting: used }, promised, 0, blobs.iter().copied());
            blobs.push((owner, shares.left_for(owner)));
        }
        blobs.into_iter().map(|(_, length)| length).collect()
    }

    #[test]
    fn many_users_keep_out_neither_the_next_nor_a_running_job() {
        let (idle, busy) = (taken_beside(0), taken_beside(SIZE));
        assert!(idle.iter().chain(&busy).all(|&bytes| bytes > 0));
        assert!(idle.iter().sum::<u64>() < Purpose::SmallJob.limit(SIZE));
        assert!(busy[0] == SIZE / 16 && busy.iter().sum::<u64>() < SIZE / 8);
    }
}
