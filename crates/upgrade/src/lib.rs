//! Converts what earlier releases kept on nodes' disks, in `--state` folders and in etcd.
//!
//! No other crate knows the old formats. This one has frozen copies of their types, and fills today's types from those
//! by the names of the fields.
//!
//! | Module | Purpose |
//! |---|---|
//! | [`folder`], [`etcd`] | The two conversions. Each may be cut short at any point, and is then taken up again |
//! | `segments` | The files of a folder |
//! | `ledgers`, `users` | The records, which both have |
//! | `spec`, `plans` | What it takes to write an old job's result |
//! | `format4`, `format3` | The types of releases 0.3.0 and 0.2.0 |

pub mod etcd;
pub mod folder;
mod format3;
mod format4;
mod ledgers;
mod plans;
mod segments;
mod spec;
mod users;

use std::any::type_name;
use std::hash::{BuildHasher, RandomState};

use seamline_protocol::stored::tagged;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A disk format that can be converted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Format {
    V3 = 3,
    V4 = 4,
}

impl Format {
    fn release(self) -> &'static str {
        match self {
            Format::V3 => "0.2.0",
            Format::V4 => "0.3.0",
        }
    }

    /// Reads a value whose type differs between the formats, and gives it as format 4 has it.
    fn decode<V3: DeserializeOwned + Into<V4>, V4: DeserializeOwned>(self, bytes: &[u8]) -> Result<V4, Error> {
        match self {
            Format::V3 => decode::<V3>(bytes).map(Into::into),
            Format::V4 => decode(bytes),
        }
    }
}

/// The keyed hash of a purpose and a text, with the cluster's key.
pub type Seal<'a> = &'a (dyn Fn(&str, &[u8]) -> blake3::Hash + Sync);

/// Why a conversion has stopped. Nothing is lost by it.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file or etcd has failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// A value fits its checksum, but not its type.
    #[error("a stored value is not a {0}, which is a bug in Seamline; please report it")]
    Misfit(&'static str),
    /// A folder is marked as of two formats, so either way some of its segments would be taken for damage.
    #[error("an old copy was put over the converted folder; put the copy into an empty folder instead")]
    Mixed,
    /// Another node has taken over the conversion of etcd.
    #[error("another node is converting it")]
    Overtaken,
}

/// Reads a value in the positional encoding of both old formats.
fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Error::Misfit(type_name::<T>())),
    }
}

/// Today's type, from an old one with the same names. Fields that it has gained since get their defaults.
fn by_names<T: DeserializeOwned>(old: &impl Serialize) -> Result<T, Error> {
    tagged::decode(&tagged::encode(old)).ok_or(Error::Misfit(type_name::<T>()))
}

fn hash64(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

fn random() -> u64 {
    RandomState::new().hash_one(0)
}

/// Reads the start of an old value.
fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Error> {
    postcard::take_from_bytes(bytes).map_err(|_| Error::Misfit(type_name::<T>()))
}
