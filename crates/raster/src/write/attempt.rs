//! Fences off a writer that has been replaced, however late it wakes.
//!
//! A writer may freeze between any check and the request that follows, so a check alone protects nothing. Instead each
//! attempt writes only into a folder of its own, whose name is never used again. It changes what readers see only by
//! *moving* files out of that folder: with a rename on a disk, and in [one of two ways](super::moves) in an object store.
//! To *revoke* an attempt is to empty its folder. Its late moves then fail in the storage itself, for want of a source.
//!
//! 1. An attempt puts a marker into its folder, and then lists the others. Of any two, the later sees the earlier. A
//!    command does that first of all, before it opens its model. In a store it only [looks](super::Sight) until then.
//! 2. Once it has a result, its owner confirms that it is still wanted, and it revokes those that it has listed.
//!    A job that a cluster publishes began when it was submitted, so it gives way to a command that has come since.
//! 3. It writes all its files, checks its marker, and moves them.
//!
//! Revoking removes the marker first. So either the check in step 3 fails, or the files were written before the
//! revocation, which removes them too.

use std::fmt;
use std::io::{self, ErrorKind};
use std::time::Duration;

use seamline_store::{Listed, Moment, Place};
use serde::{Deserialize, Serialize};

/// A file that is in an attempt's folder from its beginning to its end. A machine that sees it also knows that it sees
/// the same storage as the publisher.
pub(super) const MARKER: &str = "unfinished";

/// The step in which a store's clock moves.
const CLOCK_STEP: Duration = Duration::from_secs(1);

/// One try at writing a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// The same for all attempts of one job, so that one process can clear up after another.
    pub(super) writer: u32,
    /// It is odd if the writer may make more attempts.
    nonce: u32,
}

impl Attempt {
    /// A new attempt of this writer's, or of one that makes no other.
    pub fn new(writer: Option<u32>) -> Attempt {
        let random = || getrandom::u32().expect("the system has randomness");
        Attempt { writer: writer.unwrap_or_else(random), nonce: random() & !1 | u32::from(writer.is_some()) }
    }

    /// Whether it is the one attempt of a command, which no cluster knows of.
    pub(super) fn is_a_commands(self) -> bool {
        self.nonce & 1 == 0
    }

    pub(super) fn number(self) -> u64 {
        u64::from(self.writer) << 32 | u64::from(self.nonce)
    }

    /// The attempt that is displayed like this.
    pub(super) fn parse(name: &str) -> Option<Attempt> {
        let number = u64::from_str_radix(name, 16).ok()?;
        let attempt = Attempt { writer: (number >> 32) as u32, nonce: number as u32 };
        (attempt.to_string() == name).then_some(attempt)
    }
}

impl fmt::Display for Attempt {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:016x}", self.number())
    }
}

/// The secret that lets a machine store pieces for an attempt, whose name anybody can find. The marker has its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass([u8; 16]);

impl Pass {
    pub(super) fn random() -> Pass {
        let mut secret = [0; 16];
        getrandom::fill(&mut secret).expect("the system has randomness");
        Pass(secret)
    }

    fn hash(self) -> String {
        blake3::hash(&self.0).to_string()
    }
}

/// Makes sure that the attempt is under way, and is that of whoever has shown the pass.
pub(super) fn check_pass(folder: &Place, pass: Pass) -> io::Result<()> {
    match folder.join(MARKER).text().map_err(io::Error::other)? {
        Some(marker) if marker.as_str() == pass.hash() => Ok(()),
        Some(_) => Err(io::Error::other("those unfinished pieces are somebody else's")),
        None => Err(revoked()),
    }
}

/// The marker of an attempt that is under way.
#[derive(Clone)]
pub(super) struct Marker {
    pub folder: Place,
    /// When a store wrote it. A request that was repeated may arrive again, and bring back a marker that was removed.
    pub written: Option<Moment>,
}

impl Marker {
    pub fn put(folder: Place, pass: Pass) -> io::Result<Marker> {
        let file = folder.join(MARKER);
        file.make_folders()?;
        file.put_once(pass.hash().as_bytes())?;
        Ok(Marker { folder, written: file.written().map_err(explain)? })
    }

    /// Waits until the store's clock has moved on since it wrote the markers in these folders. One that arrives again after
    /// it has been removed then has another time.
    pub fn wait_to_outdate(&self, mut folders: impl Iterator<Item = Place>) {
        let may_be_as_young = |folder: Place| match folder.join(MARKER).written() {
            Ok(written) => written >= self.written,
            Err(error) => error.kind() != ErrorKind::NotFound,
        };
        if self.written.is_some() && folders.any(may_be_as_young) {
            std::thread::sleep(CLOCK_STEP);
        }
    }

    /// Fails if the attempt has been revoked.
    pub fn check(&self) -> io::Result<()> {
        let is_there = match self.written {
            Some(_) => self.folder.join(MARKER).written().map_err(explain)? == self.written,
            None => has_marker(&self.folder)?,
        };
        if is_there { Ok(()) } else { Err(revoked()) }
    }
}

pub(super) fn has_marker(folder: &Place) -> io::Result<bool> {
    Ok(folder.join(MARKER).text().map_err(io::Error::other)?.is_some())
}

/// Whether the store refuses to delete a file in a version that it does not have. It is tried in an attempt's folder.
pub(super) fn heeds_versions(folder: &Place) -> io::Result<bool> {
    const PROBE: &str = "unfinished-deletion";
    let probe = folder.join(PROBE);
    probe.put(&mut io::empty())?;
    let asked = folder.remove_unless_changed(vec![Listed::in_no_version(PROBE)]);
    let has_survived = asked.and_then(|()| probe.text().map_err(io::Error::other));
    probe.remove()?;
    Ok(has_survived?.is_some())
}

/// Says what it means that a move has found no source.
pub(super) fn explain(error: io::Error) -> io::Error {
    if error.kind() == ErrorKind::NotFound { revoked() } else { error }
}

/// Says why a write into an attempt's folder has failed, if that is because the folder is gone.
pub(super) fn explain_in(folder: &Place, error: io::Error) -> io::Error {
    if matches!(has_marker(folder), Ok(false)) { revoked() } else { error }
}

/// Whether an error says only that a later writer has come.
pub(super) fn is_revocation(error: &io::Error) -> bool {
    error.to_string() == revoked().to_string()
}

fn revoked() -> io::Error {
    io::Error::other("its unfinished pieces are gone; is something else writing there too?")
}
