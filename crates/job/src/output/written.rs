//! What tells the file that a writer has published from whatever has its name later.

use std::fs::{File, Metadata};
use std::io::{self, Seek};
use std::os::unix::fs::MetadataExt;

use serde::{Deserialize, Serialize};

use super::revision::RUN;

/// An inode, a size, and a time in nanoseconds.
type Stamp = (u64, u64, i64);

/// The OUT of a commit.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Written {
    /// Its absolute path, or its URL.
    pub place: String,
    /// `None` in a store.
    pub stamp: Option<Stamp>,
    /// What the commit of a raster has recorded of its run.
    #[serde(default)]
    run: serde_json::Value,
}

fn stamp_of(file: Metadata) -> Stamp {
    (file.ino(), file.size(), file.mtime().wrapping_mul(1_000_000_000).wrapping_add(file.mtime_nsec()))
}

impl Written {
    /// For a plain file, whose writer still has it open. What is at the place may be a copy of that, or already another's.
    pub(super) fn of_file(place: String, own: &File) -> Written {
        let hash =
            |mut file: &File| file.rewind().and_then(|()| Ok(blake3::Hasher::new().update_reader(file)?.finalize()));
        let stamp = own.metadata().map(stamp_of).unwrap_or_default();
        let of_copy = || -> io::Result<_> {
            let found = File::open(&place)?;
            let other = stamp_of(found.metadata()?);
            Ok((other != stamp && hash(&found)? == hash(own)?).then_some(other))
        };
        Written { stamp: of_copy().ok().flatten().or(Some(stamp)), place, run: Default::default() }
    }

    /// For a raster, whose commit has recorded this `about` it.
    pub(super) fn of_raster(place: String, about: &serde_json::Value) -> Written {
        // It is looked at first, since no other version is installed before the log has that.
        let found = std::fs::metadata(&place).ok().map(stamp_of);
        let written = Written { stamp: None, place, run: about[RUN].clone() };
        Written { stamp: found.map(|it| if written.is_current() { it } else { Stamp::default() }), ..written }
    }

    /// Whether a raster is known to be the last version that was committed at its place.
    pub fn is_current(&self) -> bool {
        let log = seamline_publish::Log::read(self.place.as_ref());
        log.is_ok_and(|log| log.current().is_some_and(|it| it.about[RUN] == self.run))
    }
}
