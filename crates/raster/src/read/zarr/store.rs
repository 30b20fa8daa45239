//! Lets `zarrs` read through a [`Place`].

use std::collections::HashMap;
use std::sync::Mutex;

use seamline_model::InputError;
use zarrs::storage::byte_range::{ByteRange, ByteRangeIterator};
use zarrs::storage::{MaybeBytes, MaybeBytesIterator, ReadableStorageTraits, StorageError, StoreKey};

use crate::place::{Listing, Moment, Object, Place};

/// One array's folder, for the length of one call of `zarrs`.
pub(super) struct Store {
    place: Place,
    /// A file that was written after the newest of these, or is longer than the longest, is no part of the array that the job began on.
    listing: Option<Listing>,
    /// The most that one request may fetch.
    bytes_max: u64,
    /// Files that have been fetched already, until they are asked for.
    fetched: Mutex<HashMap<StoreKey, MaybeBytes>>,
    /// `zarrs` keeps only the text of an error, and we need its kind.
    failure: Mutex<Option<InputError>>,
}

impl Store {
    pub fn new(place: &Place, listing: Option<Listing>, bytes_max: u64) -> Store {
        Store { place: place.clone(), listing, bytes_max, fetched: Mutex::default(), failure: Mutex::default() }
    }

    pub fn holding(self, fetched: impl Iterator<Item = (StoreKey, MaybeBytes)>) -> Store {
        Store { fetched: Mutex::new(fetched.collect()), ..self }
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
        if self.listing.is_some_and(|listing| bytes > listing.longest) {
            return Err(self.place.join(key.as_str()).changed());
        }
        if bytes <= self.bytes_max {
            return Ok(());
        }
        Err(self
            .place
            .join(key.as_str())
            .invalid("it is longer than the array's metadata allows; write the array again"))
    }

    fn check_age(&self, key: &StoreKey, written: Moment) -> Result<(), StorageError> {
        let is_newer = self.listing.is_some_and(|listing| written > listing.newest);
        self.noting(if is_newer { Err(self.place.join(key.as_str()).changed()) } else { Ok(()) })
    }

    fn open(&self, key: &StoreKey) -> Result<Option<Object>, StorageError> {
        let file = self.noting(self.place.join(key.as_str()).open())?;
        file.map(|file| self.check_age(key, file.modified()).map(|()| file)).transpose()
    }
}

impl ReadableStorageTraits for Store {
    fn get(&self, key: &StoreKey) -> Result<MaybeBytes, StorageError> {
        if let Some(fetched) = self.fetched.lock().unwrap().remove(key) {
            return Ok(fetched);
        }
        let file = self.noting(self.place.join(key.as_str()).get(|bytes| self.check_size(key, bytes)))?;
        file.map(|(bytes, written, ())| self.check_age(key, written).map(|()| bytes)).transpose()
    }

    fn get_partial_many<'a>(
        &'a self,
        key: &StoreKey,
        ranges: ByteRangeIterator<'a>,
    ) -> Result<MaybeBytesIterator<'a>, StorageError> {
        if let Some(fetched) = self.fetched.lock().unwrap().get(key) {
            let Some(bytes) = fetched.clone() else { return Ok(None) };
            let size = bytes.len() as u64;
            let part = move |range: ByteRange| match range {
                ByteRange::FromStart(start, length) if start.saturating_add(length.unwrap_or(0)) <= size => {
                    Ok(bytes.slice(range.to_range_usize(size)))
                }
                ByteRange::Suffix(length) if length <= size => Ok(bytes.slice(range.to_range_usize(size))),
                _ => Err(StorageError::Other("a chunk is too short".into())),
            };
            return Ok(Some(Box::new(ranges.map(part))));
        }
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
