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
    /// The pieces read last, oldest first.
    cache: Mutex<VecDeque<(u32, Bytes)>>,
}

impl Shelf {
    pub fn new(name: String, pieces: Vec<Vec<String>>, blobs: Arc<dyn Blobs>) -> Shelf {
        Shelf { name, pieces, blobs, cache: Mutex::default() }
    }

    pub fn pieces(&self) -> usize {
        self.pieces.len()
    }

    pub fn piece(&self, piece: u32) -> Result<Bytes, InputError> {
        if let Some((_, content)) = self.cache.lock().unwrap().iter().find(|(cached, _)| *cached == piece) {
            return Ok(content.clone());
        }
        let blobs: Result<Vec<_>, _> = self.pieces[piece as usize].iter().map(|blob| self.blobs.get(blob)).collect();
        let unreadable = |why| InputError::Unreadable(format!("{}, as uploaded, cannot be read: {why}", self.name));
        let content = match &blobs.map_err(unreadable)?[..] {
            [only] => only.clone(),
            several => several.concat().into(),
        };
        let mut cache = self.cache.lock().unwrap();
        if cache.len() >= self.blobs.readers() * CACHED_PER_READER {
            cache.pop_front();
        }
        cache.push_back((piece, content.clone()));
        Ok(content)
    }

    pub fn invalid(&self, why: &str) -> InputError {
        InputError::Invalid(format!("{}, as uploaded: {why}; upload it again", self.name))
    }
}
