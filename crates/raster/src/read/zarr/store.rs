//! Lets `zarrs` read through a [`Place`].

use std::sync::Mutex;

use seamline_model::InputError;
use zarrs::storage::byte_range::{ByteRange, ByteRangeIterator};
use zarrs::storage::{MaybeBytes, MaybeBytesIterator, ReadableStorageTraits, StorageError, StoreKey};

use crate::place::{Moment, Object, Place};

/// One array's folder, for the length of one call of `zarrs`.
pub(super) struct Store {
    place: Place,
    /// A file that was written after this is no part of the array that the job began on.
    newest: Option<Moment>,
    /// The most that one request may fetch.
    bytes_max: u64,
    /// `zarrs` keeps only the text of an error, and we need its kind.
    failure: Mutex<Option<InputError>>,
}

impl Store {
    pub fn new(place: &Place, newest: Option<Moment>, bytes_max: u64) -> Store {
        Store { place: place.clone(), newest, bytes_max, failure: Mutex::default() }
    }

    /// Tells an array that could not be read from one that is wrong.
    pub fn explain(&self, error: impl std::fmt::Display) -> InputError {
        let ours = self.failure.lock().unwrap().take();
        ours.unwrap_or_else(|| self.place.invalid(format!("{error}; write it again with xarray")))
    }

    fn noting<T>(&self, result: Result<T, InputError>) -> Result<T, StorageError> {
        result.map_err(|error| StorageError::Other(self.failure.lock().unwrap().insert(error).to_string()))
    }

    fn check_size(&self, key: &StoreKey, bytes: u64) -> Result<(), InputError> {
        if bytes <= self.bytes_max {
            return Ok(());
        }
        Err(self
            .place
            .join(key.as_str())
            .invalid("it is longer than the array's metadata allows; write the array again"))
    }

    fn check_age(&self, key: &StoreKey, written: Moment) -> Result<(), StorageError> {
        let is_newer = self.newest.is_some_and(|newest| written > newest);
        self.noting(if is_newer { Err(self.place.join(key.as_str()).changed()) } else { Ok(()) })
    }

    fn open(&self, key: &StoreKey) -> Result<Option<Object>, StorageError> {
        let file = self.noting(self.place.join(key.as_str()).open())?;
        file.map(|file| self.check_age(key, file.modified()).map(|()| file)).transpose()
    }
}

impl ReadableStorageTraits for Store {
    fn get(&self, key: &StoreKey) -> Result<MaybeBytes, StorageError> {
        let file = self.noting(self.place.join(key.as_str()).get(|bytes| self.check_size(key, bytes)))?;
        file.map(|(bytes, written, ())| self.check_age(key, written).map(|()| bytes)).transpose()
    }

    fn get_partial_many<'a>(
        &'a self,
        key: &StoreKey,
        ranges: ByteRangeIterator<'a>,
    ) -> Result<MaybeBytesIterator<'a>, StorageError> {
        let Some(file) = self.open(key)? else { return Ok(None) };
        let place = |range| match range {
            ByteRange::FromStart(start, bytes) => start..bytes.map_or(file.size(), |bytes| start.saturating_add(bytes)),
            ByteRange::Suffix(bytes) => file.size().saturating_sub(bytes)..file.size().max(bytes),
        };
        let ranges: Vec<_> = ranges.map(place).collect();
        let bytes = ranges.iter().map(|range| range.end.saturating_sub(range.start)).fold(0, u64::saturating_add);
        let parts = self.noting(self.check_size(key, bytes).and_then(|()| file.read_all(&ranges)))?;
        Ok(Some(Box::new(parts.into_iter().map(Ok))))
    }

    fn size_key(&self, key: &StoreKey) -> Result<Option<u64>, StorageError> {
        Ok(self.open(key)?.map(|file| file.size()))
    }

    fn supports_get_partial(&self) -> bool {
        true
    }
}
