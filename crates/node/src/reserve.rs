//! Room that a cluster keeps in its store, so that it can still confirm a `forget` or a revocation once that is full.
//!
//! The *reserve* is a few objects of ballast. When a write of the arbiter or its backup finds no room, one of them is
//! deleted, and a marker tells all nodes to hold back their jobs' writes, which would take that room at once. The leader
//! puts the ballast back as soon as it fits, and then removes the marker. No promise but availability rests on this.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use seamline_store::StateFolder;

use crate::machine::random;

const FOLDER: &str = "reserve";
const MARKER: &str = "in-use";
const PIECE_BYTES: usize = 256 << 10;
/// Besides those that make room for a new backup.
const PIECES_MIN: usize = 8;

/// How often the leader looks at a reserve that was whole, and at any other.
const CHECK_EVERY: Duration = Duration::from_secs(60);
const REFILL_EVERY: Duration = Duration::from_secs(2);

/// Its calls block.
pub(crate) struct Reserve {
    pub folder: StateFolder,
    /// Whether this node's last write for a job went through.
    has_had_room: AtomicBool,
    is_whole: AtomicBool,
    last_refill: Mutex<Option<Instant>>,
}

pub fn is_full(error: &io::Error) -> bool {
    error.kind() == ErrorKind::StorageFull
}

impl Reserve {
    /// A process has one for each store, which its node and that node's arbiter share.
    pub fn of(store: &str) -> Arc<Reserve> {
        static ALL: Mutex<BTreeMap<String, Arc<Reserve>>> = Mutex::new(BTreeMap::new());
        let folder = StateFolder::under(store);
        let new = Reserve { folder, has_had_room: false.into(), is_whole: false.into(), last_refill: Mutex::default() };
        ALL.lock().unwrap().entry(store.into()).or_insert(new.into()).clone()
    }

    /// Does a write that must leave the reserve alone.
    pub fn spare<T>(&self, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        if !self.has_had_room.load(Relaxed) && self.folder.get(&format!("{FOLDER}/{MARKER}"))?.is_some() {
            self.is_whole.store(false, Relaxed);
            return Err(ErrorKind::StorageFull.into());
        }
        let outcome = write();
        self.has_had_room.store(!outcome.as_ref().is_err_and(is_full), Relaxed);
        outcome
    }

    /// Does a write, and gives up as much of the reserve as that takes.
    pub fn spend<T>(&self, write: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let mut outcome = write();
        if !outcome.as_ref().is_err_and(is_full) {
            return outcome;
        }
        self.has_had_room.store(false, Relaxed);
        let mut pieces = self.names()?.into_iter().filter(|name| name != MARKER);
        while outcome.as_ref().is_err_and(is_full)
            && let Some(piece) = pieces.next()
        {
            self.folder.delete(FOLDER, &[piece])?;
            outcome = self.folder.put(&format!("{FOLDER}/{MARKER}"), Vec::new()).and_then(|()| write());
            self.is_whole.store(false, Relaxed);
        }
        outcome
    }

    /// Makes the reserve large enough for a backup of so many bytes, unless that has just been tried.
    pub fn refill(&self, backup_bytes: usize) {
        let Ok(mut last) = self.last_refill.try_lock() else { return };
        let pause = if self.is_whole.load(Relaxed) { CHECK_EVERY } else { REFILL_EVERY };
        if last.is_some_and(|last| last.elapsed() < pause) {
            return;
        }
        self.is_whole.store(true, Relaxed);
        if let Err(error) = self.put_missing(PIECES_MIN + backup_bytes / PIECE_BYTES) {
            tracing::debug!(%error, "the reserve in the store cannot be filled");
            self.is_whole.store(false, Relaxed);
        }
        *last = Some(Instant::now());
    }

    fn put_missing(&self, pieces: usize) -> io::Result<()> {
        let names = self.names()?;
        for piece in (0..pieces).filter(|piece| !names.contains(&piece.to_string())) {
            // A store may compress its objects, or keep equal ones once.
            let mut noise = vec![0; PIECE_BYTES];
            blake3::Hasher::new().update(&random().to_le_bytes()).finalize_xof().fill(&mut noise);
            self.folder.put(&format!("{FOLDER}/{piece}"), vec![Bytes::from(noise)])?;
        }
        if names.iter().any(|name| name == MARKER) && self.is_whole.load(Relaxed) {
            self.folder.delete(FOLDER, &[MARKER.into()])?;
        }
        Ok(())
    }

    fn names(&self) -> io::Result<Vec<String>> {
        Ok(self.folder.list(FOLDER)?.into_iter().map(|(name, _)| name).collect())
    }
}
