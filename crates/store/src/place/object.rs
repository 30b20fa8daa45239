//! An open file, near or far. Every read makes sure that it is still the file that was opened.

use std::fs::File;
use std::io::{self, ErrorKind, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use object_store::{GetRange, ObjectMeta};
use seamline_io::{Blob, Fingerprint};
use seamline_model::InputError;

use super::remote::Remote;
use super::stamp::{Stamp, modified};
use super::versionless::{check_size, is_versionless, outwait_date, with_version};
use super::{Coming, Moment, Place, moment};

/// So much of a far file is fetched when it is opened: all the headers of most COGs.
const FIRST_BYTES: u64 = 64 << 10;

/// Which part of a far file comes with the request that opens it.
#[derive(Clone, Copy)]
pub enum ReadFirst {
    Start,
    /// At least so many bytes, if the store can count from the end.
    End(u64),
}

/// Fills a buffer from some position.
pub type ReadAt<'a> = &'a dyn Fn(u64, &mut [u8]) -> Result<(), InputError>;

pub struct Object {
    pub place: Place,
    body: Body,
}

enum Body {
    Local(Arc<dyn Blob>),
    Remote {
        remote: Remote,
        meta: ObjectMeta,
        /// What came when it was opened, and where that lies.
        first: Bytes,
        offset: u64,
    },
    /// From a server that gives a file only whole, or names no version.
    Downloaded {
        copy: File,
        meta: ObjectMeta,
    },
}

impl Object {
    pub(super) fn local(place: Place, blob: Arc<dyn Blob>) -> Object {
        Object { place, body: Body::Local(blob) }
    }

    pub(super) fn remote(place: Place, remote: Remote, part: ReadFirst) -> io::Result<Option<Object>> {
        match Object::fetch(place.clone(), remote.clone(), part)? {
            Some(Object { body: Body::Remote { meta, .. } | Body::Downloaded { meta, .. }, .. })
                if outwait_date(&meta) =>
            {
                Object::fetch(place, remote, part)
            }
            found => Ok(found),
        }
    }

    fn fetch(place: Place, remote: Remote, part: ReadFirst) -> io::Result<Option<Object>> {
        let download = || -> io::Result<Body> {
            let ((mut copy, meta), mut hasher) = (remote.download()?, blake3::Hasher::new());
            if is_versionless(&meta) {
                copy.rewind()?;
                hasher.update_reader(&copy)?;
            }
            Ok(Body::Downloaded { copy, meta: with_version(meta, || hasher.finalize()) })
        };
        // Not every web server understands such a range, and Azure is known not to.
        let (range, is_of_end) = match part {
            ReadFirst::End(bytes) if !remote.is_web_server() => (GetRange::Suffix(bytes.max(FIRST_BYTES)), true),
            _ => (GetRange::Bounded(0..FIRST_BYTES), false),
        };
        let body = match remote.get_range(range) {
            Ok((first, meta)) => {
                if is_versionless(&meta) && meta.size > first.len() as u64 {
                    check_size(&meta).and_then(|()| download())?
                } else {
                    let offset = if is_of_end { meta.size.saturating_sub(first.len() as u64) } else { 0 };
                    Body::Remote { remote, meta: with_version(meta, || blake3::hash(&first)), first, offset }
                }
            }
            Err(error) if error.kind() == ErrorKind::Unsupported && is_of_end => {
                return Object::fetch(place, remote, ReadFirst::Start);
            }
            Err(error) if error.kind() == ErrorKind::Unsupported => download()?,
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) => return Err(error),
        };
        Ok(Some(Object { place, body }))
    }

    pub fn size(&self) -> u64 {
        match &self.body {
            Body::Local(blob) => blob.size(),
            Body::Remote { meta, .. } | Body::Downloaded { meta, .. } => meta.size,
        }
    }

    pub fn written(&self) -> Moment {
        match &self.body {
            Body::Local(blob) => blob.modified().map_or(0, |(seconds, nanoseconds)| moment(seconds, nanoseconds)),
            Body::Remote { meta, .. } | Body::Downloaded { meta, .. } => modified(meta),
        }
    }

    /// Its stamp as a [listing](Place::list) has it.
    pub fn listed_stamp(&self) -> Stamp {
        match &self.body {
            Body::Local(blob) => Stamp::of_listed_file(blob.size(), self.written()),
            Body::Remote { meta, .. } | Body::Downloaded { meta, .. } => Stamp::of_listed_object(meta),
        }
    }

    pub fn stamp(&self) -> Result<Stamp, InputError> {
        match &self.body {
            Body::Local(blob) => Ok(Stamp::of(&Fingerprint::take("", &**blob)?)),
            Body::Remote { meta, .. } | Body::Downloaded { meta, .. } => Ok(Stamp::of_remote(meta)),
        }
    }

    /// See [`Blob::change_time`]. Only a file on this machine has one.
    pub fn change_time(&self) -> Option<Moment> {
        self.near()?.change_time().map(|(seconds, nanoseconds)| moment(seconds, nanoseconds))
    }

    /// The file, if it is on this machine, where small reads are cheap.
    pub fn near(&self) -> Option<&Arc<dyn Blob>> {
        if let Body::Local(blob) = &self.body { Some(blob) } else { None }
    }

    pub fn read(&self, range: Range<u64>) -> Result<Bytes, InputError> {
        Ok(self.read_all(&[range])?.remove(0))
    }

    /// Reads several ranges, with few requests, side by side.
    pub fn read_all(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>, InputError> {
        if !ranges.iter().all(|range| self.has(range)) {
            return Err(self.cut_short());
        }
        let each = |read_at: ReadAt| {
            let read = |range: &Range<u64>| {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                read_at(range.start, &mut bytes).map(|()| bytes.into())
            };
            ranges.iter().map(read).collect::<Result<Vec<Bytes>, _>>()
        };
        match &self.body {
            Body::Local(blob) => {
                let parts = each(&|offset, into| blob.read_at(offset, into))?;
                blob.check_unchanged().map(|()| parts)
            }
            Body::Downloaded { copy, .. } => {
                each(&|offset, into| copy.read_exact_at(into, offset).map_err(|why| self.place.unreadable(why)))
            }
            Body::Remote { .. } => self.start_reading(ranges).into_iter().map(Coming::wait).collect(),
        }
    }

    /// Begins the same. A file on this machine is read at once.
    pub fn start_reading(&self, ranges: &[Range<u64>]) -> Vec<Coming<Bytes>> {
        let Body::Remote { remote, meta, first, offset } = &self.body else {
            return match self.read_all(ranges) {
                Ok(parts) => parts.into_iter().map(|part| Coming::here(Ok(part))).collect(),
                Err(error) => ranges.iter().map(|_| Coming::here(Err(error.clone()))).collect(),
            };
        };
        let at_hand = |range: &Range<u64>| match range {
            _ if !self.has(range) => Some(Err(self.cut_short())),
            _ if range.is_empty() => Some(Ok(Bytes::new())),
            _ if range.start < *offset || range.end - offset > first.len() as u64 => None,
            _ => Some(Ok(first.slice((range.start - offset) as usize..(range.end - offset) as usize))),
        };
        let far = Vec::from_iter(ranges.iter().filter(|range| at_hand(range).is_none()).cloned());
        let mut far = remote.start_reading(&self.place, Stamp::of_remote(meta), &far).into_iter();
        ranges.iter().filter_map(|range| at_hand(range).map(Coming::here).or_else(|| far.next())).collect()
    }

    fn has(&self, range: &Range<u64>) -> bool {
        range.start <= range.end && range.end <= self.size()
    }

    fn cut_short(&self) -> InputError {
        self.place.invalid("it points beyond its own end; it was cut short, so copy it again")
    }
}
