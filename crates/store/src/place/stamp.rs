//! How one version of a file is told from another.

use std::fmt;

use object_store::ObjectMeta;
use serde::{Deserialize, Serialize};

use super::{Moment, moment};

/// Recognises a version of a file. It is short, since a mosaic has one for each of thousands of files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp(u64);

impl Stamp {
    pub fn of(marks: &impl Serialize) -> Stamp {
        let hash = blake3::hash(&serde_json::to_vec(marks).expect("marks are JSON"));
        // 48 bits survive any reader of JSON.
        Stamp(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")) >> 16)
    }

    /// That of one of many small files, which a listing gives too.
    pub(super) fn of_listed_file(size: u64, written: Moment) -> Stamp {
        Stamp::of(&(size, written))
    }

    /// The same in a store. Some put quotation marks round an ETag, but not in a listing.
    pub(super) fn of_listed_object(meta: &ObjectMeta) -> Stamp {
        let tag = meta.e_tag.as_deref().map(|tag| tag.trim_matches('"'));
        Stamp::of(&(meta.size, tag, tag.is_none().then(|| meta.last_modified.timestamp())))
    }

    /// Whether it is that of a listed object of this size that has no ETag, and the start of 1970 for its date.
    pub(super) fn is_of_size_alone(self, size: u64) -> bool {
        [0, 1].iter().any(|date| self == Stamp::of(&(size, None::<&str>, date)))
    }

    pub(super) fn of_remote(meta: &ObjectMeta) -> Stamp {
        Stamp::of(&(meta.size, &meta.e_tag, meta.e_tag.is_none().then(|| modified(meta))))
    }
}

impl From<Stamp> for u64 {
    fn from(stamp: Stamp) -> u64 {
        stamp.0
    }
}

impl From<u64> for Stamp {
    fn from(number: u64) -> Stamp {
        Stamp(number)
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:012x}", self.0)
    }
}

/// One of the files under a folder.
pub struct ListedFile {
    /// Its path from there.
    pub name: String,
    pub size: u64,
    pub stamp: Stamp,
    /// See [`Object::change_time`](super::Object::change_time).
    pub change_time: Option<Moment>,
}

pub(super) fn modified(meta: &ObjectMeta) -> Moment {
    moment(meta.last_modified.timestamp(), meta.last_modified.timestamp_subsec_nanos().into())
}
