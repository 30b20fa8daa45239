//! The pieces of an uploaded model, as a node reads them.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use seamline_model::InputError;

use super::Blobs;

/// How many pieces a node keeps for each of its threads: those of one tile of the usual size.
pub(super) const CACHED_PER_READER: usize = 4;

pub(super) struct Shelf {
    /// The model's name.
    pub name: String,
    pieces: Vec<Vec<String>>,
    blobs: Arc<dyn Blobs>,
    cache: Cache<Bytes>,
}

/// The pieces read last, oldest first, as bytes or decoded.
pub(super) struct Cache<T> {
    room: usize,
    entries: Mutex<VecDeque<(u32, T)>>,
}

impl<T: Clone> Cache<T> {
    fn new(blobs: &dyn Blobs) -> Cache<T> {
        Cache { room: blobs.readers() * CACHED_PER_READER, entries: Mutex::default() }
    }

    pub fn get(&self, piece: u32, read: impl FnOnce() -> Result<T, InputError>) -> Result<T, InputError> {
        if let Some((_, content)) = self.entries.lock().unwrap().iter().find(|(cached, _)| *cached == piece) {
            return Ok(content.clone());
        }
        let content = read()?;
        let mut entries = self.entries.lock().unwrap();
        if entries.len() >= self.room {
            entries.pop_front();
        }
        entries.push_back((piece, content.clone()));
        Ok(content)
    }
}

impl Shelf {
    pub fn new(name: String, pieces: Vec<Vec<String>>, blobs: Arc<dyn Blobs>) -> Shelf {
        Shelf { name, pieces, cache: Cache::new(&*blobs), blobs }
    }

    pub fn pieces(&self) -> usize {
        self.pieces.len()
    }

    pub fn piece(&self, piece: u32) -> Result<Bytes, InputError> {
        self.cache.get(piece, || self.fetch(piece))
    }

    /// A cache of the usual size, for a reader that keeps what it has [fetched](Self::fetch) in another form.
    pub fn cache<T: Clone>(&self) -> Cache<T> {
        Cache::new(&*self.blobs)
    }

    pub fn fetch(&self, piece: u32) -> Result<Bytes, InputError> {
        let blobs: Result<Vec<_>, _> = self.pieces[piece as usize].iter().map(|blob| self.blobs.get(blob)).collect();
        let unreadable = |why| InputError::Unreadable(format!("{}, as uploaded, cannot be read: {why}", self.name));
        Ok(match &blobs.map_err(unreadable)?[..] {
            [only] => only.clone(),
            several => several.concat().into(),
        })
    }

    pub fn invalid(&self, why: &str) -> InputError {
        InputError::Invalid(format!("{}, as uploaded: {why}; upload it again", self.name))
    }
}
