//! The files that a job reads, which no output may replace.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use seamline_io::graph::{linked_chunks, manifest_beside};
use seamline_io::{OutputError, access, memory, pulse};
use seamline_model::InputError;
use seamline_store::Place;
use serde::{Deserialize, Serialize};

use crate::Manifest;

/// A mosaic whose names take more than this has about so many ranges of names instead.
const PACKED_BYTES_MAX: usize = 24 << 10;
const RANGES_MAX: usize = 128;

/// How long one look at an input is waited for, and how long if an output must be refused without it.
const PATIENCE: Duration = Duration::from_secs(5);
const PATIENCE_MAX: Duration = Duration::from_secs(20);

/// Paths and URLs. They travel with a result, so that they are still known when it is fetched or saved days later.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Inputs {
    names: Vec<String>,
    /// The names of each mosaic's files, compressed, since there may be thousands.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    packed: Vec<String>,
    /// Where those would be too long: the first and the last of each run of names, in their order. Any name between
    /// the two may be an input.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    ranges: Vec<[String; 2]>,
    /// They are in a model's description already.
    #[serde(skip)]
    manifests: Manifests,
}

#[derive(Clone, Debug, Default)]
struct Manifests(Vec<Manifest>);

impl PartialEq for Manifests {
    fn eq(&self, _: &Manifests) -> bool {
        true
    }
}

impl Inputs {
    /// Those of these names.
    pub fn named(names: impl IntoIterator<Item = impl AsRef<Path>>) -> Inputs {
        let names = names.into_iter().map(|name| name.as_ref().to_string_lossy().into_owned());
        Inputs { names: names.collect(), ..Inputs::default() }
    }

    pub(crate) fn of_mosaic<'a>(files: impl Iterator<Item = &'a Place>) -> Inputs {
        let mut names: Vec<String> = files.map(Place::to_string).collect();
        let text: String = names.iter().flat_map(|name| [name, "\0"]).collect();
        let packed = zstd::bulk::compress(text.as_bytes(), 3).expect("there is memory");
        if packed.len() <= PACKED_BYTES_MAX {
            return Inputs { packed: vec![BASE64_STANDARD.encode(packed)], ..Inputs::default() };
        }
        for name in &mut names {
            *name = real_name(name.as_ref()).map_or(name.clone(), |real| real.to_string_lossy().into());
        }
        names.sort_unstable();
        // Names that have least in common with those before them begin a range.
        let shared =
            |&next: &usize| names[next].bytes().zip(names[next - 1].bytes()).take_while(|(a, b)| a == b).count();
        let mut starts: Vec<_> = (1..names.len()).collect();
        starts.sort_by_cached_key(shared);
        starts.truncate(RANGES_MAX);
        starts.extend([0, names.len()]);
        starts.sort_unstable();
        let ranges = starts.windows(2).map(|run| [names[run[0]].clone(), names[run[1] - 1].clone()]).collect();
        Inputs { ranges, ..Inputs::default() }
    }

    pub(crate) fn with_manifest(mut self, manifest: Option<Manifest>) -> Inputs {
        self.manifests.0.extend(manifest);
        self
    }

    /// Those of the rasters among them, if they are a model's and have not been sent by themselves.
    pub fn manifests(&self) -> &[Manifest] {
        &self.manifests.0
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && self.packed.is_empty() && self.ranges.is_empty()
    }

    /// Whether [`Inputs::for_each_name`] leaves none out.
    pub fn has_all_names(&self) -> bool {
        self.ranges.is_empty()
    }

    /// Visits each name, but for those of a mosaic that has only ranges.
    pub fn for_each_name(&self, mut visit: impl FnMut(&Path) -> Result<(), InputError>) -> Result<(), InputError> {
        self.names.iter().try_for_each(|name| visit(name.as_ref()))?;
        self.packed.iter().try_for_each(|packed| {
            let (text, _reservation) = unpack(packed).map_err(|why| InputError::Unreadable(why.to_string()))?;
            text.split_terminator('\0').try_for_each(|name| visit(name.as_ref()))
        })
    }

    /// These and some more.
    pub fn and(mut self, more: Inputs) -> Inputs {
        self.names.extend(more.names);
        self.packed.extend(more.packed);
        self.ranges.extend(more.ranges);
        self.manifests.0.extend(more.manifests.0);
        self
    }

    /// Refuses an output that is an input or another output, or that holds one or lies in one, however it is spelt.
    /// An input whose storage fails or hangs may be a link to any file. But a result can still be saved under a new name.
    pub fn check_apart<'a>(&self, outputs: impl Iterator<Item = &'a Path>) -> Result<(), OutputError> {
        self.compare(outputs, Guarded::is_no_file)
    }

    /// The same for outputs that have passed that check before. An input whose storage fails or hangs by now goes by its
    /// name.
    pub fn check_still_apart<'a>(&self, outputs: impl Iterator<Item = &'a Path>) -> Result<(), OutputError> {
        self.compare(outputs, |_| true)
    }

    /// An input that cannot be looked at is compared by its name, and only with outputs that are `harmless`.
    fn compare<'a>(
        &self,
        outputs: impl Iterator<Item = &'a Path>,
        is_harmless: fn(&Guarded) -> bool,
    ) -> Result<(), OutputError> {
        let mut guarded: Vec<Guarded> = Vec::new();
        for name in outputs {
            let output = Guarded::new(name)
                .map_err(|why| OutputError::Unusable(format!("{} cannot be written: {why}", name.display())))?;
            for earlier in &guarded {
                output.check_apart_from(&earlier.real, is_within)?;
            }
            self.ranges.iter().try_for_each(|range| output.check_outside(range))?;
            guarded.push(output);
        }
        if self.is_empty() {
            return Ok(());
        }
        let (inputs, outputs) = (self.clone(), guarded.clone());
        let look = move || inputs.compare_real_names(&outputs, is_harmless);
        let is_wanted = |silence| silence < PATIENCE || (silence < PATIENCE_MAX && !guarded.iter().all(is_harmless));
        if let Some(verdict) = pulse::unless_it_hangs(look, is_wanted) {
            return verdict;
        }
        for output in &guarded {
            if !is_harmless(output) {
                return Err(output.may_be_input("the storage of the input does not answer"));
            }
            let check = |name: &Path| output.check_apart_from(name, |inner, outer| inner.starts_with(outer));
            self.names.iter().try_for_each(|name| check(name.as_ref()))?;
            self.for_each_packed(check)?;
        }
        Ok(())
    }

    /// This waits for the storage of the input.
    fn compare_real_names(&self, outputs: &[Guarded], is_harmless: fn(&Guarded) -> bool) -> Result<(), OutputError> {
        let compare = |input: &Path| outputs.iter().try_for_each(|output| output.check_apart_from(input, is_within));
        let after_a_fault = |name: &Path, fault| match outputs.iter().find(|output| !is_harmless(output)) {
            Some(output) => Err(output.may_be_input(&format!("{} cannot be looked at: {fault}", name.display()))),
            None => compare(name),
        };
        let check = |name: &Path| match real_name(name) {
            Ok(input) => compare(&input),
            Err(fault) => after_a_fault(name, fault),
        };
        for name in self.names.iter().map(Path::new) {
            check(name)?;
            match linked_chunks(name) {
                Ok(links) => links.iter().try_for_each(|link| check(link))?,
                Err(fault) => after_a_fault(name, fault)?,
            }
        }
        self.for_each_packed(check)
    }

    /// A few packed bytes can name millions of files, so the names are never held as a list.
    fn for_each_packed(&self, check: impl Fn(&Path) -> Result<(), OutputError>) -> Result<(), OutputError> {
        for packed in &self.packed {
            let (text, _reservation) = pulse::excused(|| unpack(packed))?;
            for name in text.split_terminator('\0') {
                // A URL is compared without a look at any storage, which would beat.
                pulse::beat();
                check(name.as_ref())?;
            }
        }
        Ok(())
    }
}

/// An output that must be no other file.
#[derive(Clone)]
struct Guarded {
    name: PathBuf,
    real: PathBuf,
    /// A graph's manifest stands for all its chunks, any of which may be a link.
    manifests: Vec<PathBuf>,
}

impl Guarded {
    fn new(name: &Path) -> io::Result<Guarded> {
        let real = real_name(name)?;
        let manifests = [manifest_beside(name), manifest_beside(&real)];
        let manifests = manifests.iter().flatten().map(|manifest| real_name(manifest)).collect::<Result<_, _>>()?;
        Ok(Guarded { name: name.into(), real, manifests })
    }

    /// Whether no link can lead to it.
    fn is_no_file(&self) -> bool {
        let is_url = self.real.is_relative();
        is_url || matches!(access::look_at_name(&self.real), Ok(None))
    }

    fn check_outside(&self, [first, last]: &[String; 2]) -> Result<(), OutputError> {
        let name = self.real.to_string_lossy();
        if (**first <= *name && *name <= **last) || Path::new(first).starts_with(&self.real) {
            let why = "lies among the many files of a mosaic that is part of the model, and may be one of them";
            return Err(OutputError::Unusable(format!(
                "{} {why}; name an output in another folder",
                self.name.display()
            )));
        }
        Ok(())
    }

    fn may_be_input(&self, why: &str) -> OutputError {
        OutputError::MayBeInput(format!(
            "{} may be part of the model, since {why}; name a new output",
            self.name.display()
        ))
    }

    fn check_apart_from(&self, other: &Path, is_within: fn(&Path, &Path) -> bool) -> Result<(), OutputError> {
        if self.manifests.iter().any(|it| it == other) || is_within(other, &self.real) || is_within(&self.real, other) {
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
    // A URL is in no mount, and a mosaic may name millions of them.
    if inner.is_relative() || outer.is_relative() {
        return false;
    }
    let look = |path: &Path| access::to_read(path).ok()?.metadata().ok();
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
fn unpack(packed: &str) -> Result<(String, memory::Reservation), OutputError> {
    let unknown = || OutputError::Unusable("the names of the job's input files cannot be read".into());
    let packed = BASE64_STANDARD.decode(packed).map_err(|_| unknown())?;
    let size = zstd::zstd_safe::get_frame_content_size(&packed).ok().flatten().ok_or_else(unknown)?;
    let reservation = memory::reserve(size.saturating_mul(3), "the list of input files").map_err(|why| match why {
        InputError::Unreadable(busy) => OutputError::MayBeInput(busy),
        _ => unknown(),
    })?;
    let text = zstd::bulk::decompress(&packed, size as usize).map_err(|_| unknown())?;
    Ok((String::from_utf8(text).map_err(|_| unknown())?, reservation))
}

/// One spelling for all the names of a file: a URL as we write it, or an absolute path without links. It need not exist.
/// An error is a fault of the storage.
pub fn real_name(name: &Path) -> io::Result<PathBuf> {
    if let Some(Ok(Place::Url(url))) = name.to_str().map(Place::parse) {
        return Ok(url.into());
    }
    let path = std::path::absolute(name).unwrap_or(name.into());
    for start in path.ancestors() {
        if let Some(real) = access::real(start)? {
            return Ok(real.components().chain(path.components().skip(start.components().count())).collect());
        }
    }
    Ok(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mosaic_of_any_size_has_a_short_list_that_still_guards_each_file() {
        let name = |number: u32| format!("s3://bucket/{}/tile-{}.tif", number % 7, blake3::hash(&number.to_le_bytes()));
        let files: Vec<_> = (0..20_000).map(|number| Place::Url(name(number))).collect();
        let inputs = Inputs::of_mosaic(files.iter());
        assert!(serde_json::to_vec(&inputs).unwrap().len() < 2 * PACKED_BYTES_MAX);
        let is_allowed = |name: &str| inputs.check_apart([Path::new(name)].into_iter()).is_ok();
        assert!(!(0..20_000).step_by(97).any(|number| is_allowed(&name(number))) && !is_allowed("s3://bucket/3"));
        assert!(is_allowed("s3://bucket/3/map.tif") && is_allowed("s3://bucket/map.zarr"));
    }

    /// K47. Or else a long list passes for storage that hangs.
    #[test]
    fn every_name_that_is_compared_is_a_sign_of_life() {
        let files = ["s3://bucket/a.tif", "s3://bucket/b.tif"].map(|name| Place::parse(name).unwrap());
        let pulse = pulse::Pulse::default();
        let check = |_: &Path| {
            assert!(pulse.take());
            Ok(())
        };
        pulse.during(|| Inputs::of_mosaic(files.iter()).for_each_packed(check)).unwrap();
    }
}
