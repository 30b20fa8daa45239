//! The files that a job reads, which no output may replace.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use seamline_io::graph::{linked_chunks, manifest_beside};
use seamline_io::{OutputError, access, memory};
use serde::{Deserialize, Serialize};

use crate::place::Place;

/// Paths and URLs. They travel with a result, so that they are still known when it is fetched or saved days later.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Inputs {
    names: Vec<String>,
    /// The names of each mosaic's files, compressed, since there may be thousands.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    packed: Vec<String>,
}

impl Inputs {
    /// Those of these names.
    pub fn named(names: impl IntoIterator<Item = impl AsRef<Path>>) -> Inputs {
        let names = names.into_iter().map(|name| name.as_ref().to_string_lossy().into_owned());
        Inputs { names: names.collect(), packed: Vec::new() }
    }

    pub(crate) fn of_mosaic<'a>(files: impl Iterator<Item = &'a Place>) -> Inputs {
        let text: String = files.map(|file| format!("{file}\0")).collect();
        let packed = zstd::bulk::compress(text.as_bytes(), 3).expect("there is memory");
        Inputs { names: Vec::new(), packed: vec![BASE64_STANDARD.encode(packed)] }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && self.packed.is_empty()
    }

    /// These and some more.
    pub fn and(mut self, more: Inputs) -> Inputs {
        self.names.extend(more.names);
        self.packed.extend(more.packed);
        self
    }

    /// Refuses an output that is an input or another output, or that holds one or lies in one, however it is spelt.
    pub fn check_apart<'a>(&self, outputs: impl Iterator<Item = &'a Path>) -> Result<(), OutputError> {
        let mut guarded: Vec<Guarded> = Vec::new();
        for output in outputs.map(Guarded::new) {
            for earlier in &guarded {
                output.check_apart_from(&earlier.real)?;
            }
            guarded.push(output);
        }
        // A few packed bytes can name millions of files, so the names are never held as a list.
        let check = |name: &str| {
            let input = real_name(name.as_ref());
            guarded.iter().try_for_each(|output| output.check_apart_from(&input))
        };
        self.names.iter().try_for_each(|name| check(name))?;
        for link in self.names.iter().flat_map(|name| linked_chunks(name.as_ref())) {
            guarded.iter().try_for_each(|output| output.check_apart_from(&real_name(&link)))?;
        }
        for packed in &self.packed {
            let unknown = || OutputError::Unusable("the names of the job's input files cannot be read".into());
            let (text, _reservation) = unpack(packed).ok_or_else(unknown)?;
            text.split_terminator('\0').try_for_each(check)?;
        }
        Ok(())
    }
}

/// An output that must be no other file.
struct Guarded<'a> {
    name: &'a Path,
    real: PathBuf,
    /// A graph's manifest stands for all its chunks, any of which may be a link.
    manifests: Vec<PathBuf>,
}

impl Guarded<'_> {
    fn new(name: &Path) -> Guarded<'_> {
        let real = real_name(name);
        let manifests = [manifest_beside(name), manifest_beside(&real)];
        Guarded { name, real, manifests: manifests.iter().flatten().map(|manifest| real_name(manifest)).collect() }
    }

    fn check_apart_from(&self, other: &PathBuf) -> Result<(), OutputError> {
        if self.manifests.contains(other) || is_within(other, &self.real) || is_within(&self.real, other) {
            let why = "is part of the model, or another output";
            return Err(OutputError::Unusable(format!("{} {why}; name another output", self.name.display())));
        }
        Ok(())
    }
}

/// Whether one [real name](real_name) is another, or lies under it. A folder that is mounted twice has two of those.
fn is_within(inner: &Path, outer: &Path) -> bool {
    let folder_of = |path: &Path| {
        let folder = access::to_read(path.parent().filter(|it| it.is_absolute())?).ok()?.metadata().ok()?;
        Some((folder.dev(), folder.ino()))
    };
    let is_outer = |path: &Path| {
        path.file_name() == outer.file_name() && folder_of(path).is_some_and(|it| Some(it) == folder_of(outer))
    };
    inner.starts_with(outer) || inner.ancestors().any(is_outer) || is_within_mount_of(inner, outer)
}

/// The same where the file or folder itself is mounted, under any name. To replace a hard link harms no other.
fn is_within_mount_of(inner: &Path, outer: &Path) -> bool {
    let look = |path: &Path| access::to_read(Some(path).filter(|it| it.is_absolute())?).ok()?.metadata().ok();
    let identity = |found: &Metadata| (found.dev(), found.ino(), found.mtime(), found.mtime_nsec());
    let Some(outer) = look(outer).filter(|found| found.is_dir() || found.nlink() == 1) else { return false };
    let is_outer = |path: &Path| look(path).is_some_and(|found| identity(&found) == identity(&outer));
    if outer.is_dir() { inner.ancestors().any(is_outer) } else { is_outer(inner) }
}

impl FromIterator<Inputs> for Inputs {
    fn from_iter<I: IntoIterator<Item = Inputs>>(all: I) -> Inputs {
        all.into_iter().fold(Inputs::default(), Inputs::and)
    }
}

/// A description may come over the network, so its size is not believed.
fn unpack(packed: &str) -> Option<(String, memory::Reservation)> {
    let packed = BASE64_STANDARD.decode(packed).ok()?;
    let size = zstd::zstd_safe::get_frame_content_size(&packed).ok()??;
    let reservation = memory::reserve(size.saturating_mul(3), "a mosaic").ok()?;
    Some((String::from_utf8(zstd::bulk::decompress(&packed, size as usize).ok()?).ok()?, reservation))
}

/// One spelling for all the names of a file: a URL as we write it, or an absolute path without links. It need not exist.
pub fn real_name(name: &Path) -> PathBuf {
    if let Some(Ok(Place::Url(url))) = name.to_str().map(Place::parse) {
        return url.into();
    }
    let path = std::path::absolute(name).unwrap_or(name.into());
    let resolved = |part: &Path| {
        let real = access::to_read(part).and_then(std::fs::canonicalize).ok()?;
        Some(real.components().chain(path.strip_prefix(part).ok()?.components()).collect())
    };
    path.ancestors().find_map(resolved).unwrap_or(path)
}
