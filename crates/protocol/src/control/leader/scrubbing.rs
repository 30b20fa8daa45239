//! Reading the chunks of the backup that the arbiter names, in turns, so that damage is found before a recovery needs them.

use std::time::Duration;

use crate::codec::hash64;
use crate::job::backup::{Backup, BackupName, ChunkRef};
use crate::runtime::context::Context;
use crate::runtime::driver::{StoreOp, StoreReply};
use crate::runtime::store::StoreOutcome;

/// A store may charge for what is read.
const BYTES_PER_SECOND: u64 = 32 << 10;

#[derive(Default)]
pub struct Scrubber {
    folder: String,
    name: BackupName,
    hashes: Vec<u64>,
    turn: usize,
    /// The read that is out, and the hash that it should find.
    read: Option<(u64, u64)>,
    next_read: Duration,
    pub has_found_damage: bool,
}

impl Scrubber {
    /// The arbiter has this backup now.
    pub fn follow(&mut self, folder: String, backup: &Backup) {
        if (&self.folder, self.name) != (&folder, backup.name) {
            *self = Scrubber { folder, name: backup.name, next_read: self.next_read, ..Scrubber::default() };
        }
        let hash = |chunk: &ChunkRef| if let ChunkRef::Stored(hash) = *chunk { Some(hash) } else { None };
        self.hashes = backup.chunks.iter().filter_map(hash).collect();
    }

    fn path(&self, hash: u64) -> String {
        format!("{}/{}", self.folder, self.name.chunk(hash))
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if self.read.is_none() && cx.now >= self.next_read && !self.hashes.is_empty() {
            self.turn = (self.turn + 1) % self.hashes.len();
            let hash = self.hashes[self.turn];
            self.read = Some((cx.store.ask(StoreOp::Get(self.path(hash), None)), hash));
        }
    }

    /// Takes the outcome of an operation on the store, if it was ours.
    pub fn store_done(&mut self, cx: &mut Context, op: u64, outcome: &StoreOutcome) {
        let Some((_, hash)) = self.read.take_if(|(ours, _)| *ours == op) else { return };
        self.next_read = cx.now + cx.config.failure_timeout / 2;
        match outcome {
            Ok(StoreReply::Data(bytes)) if hash64(&[bytes]) == hash => {
                self.next_read += Duration::from_secs(bytes.len() as u64 / BYTES_PER_SECOND);
            }
            Ok(_) => {
                cx.log(format!("the store's {} is damaged or missing, so a new backup is made", self.path(hash)));
                self.has_found_damage = true;
            }
            Err(_) => {}
        }
    }
}
