//! What is in the place of an output already, for whoever must decide whether it may be replaced.

use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use seamline_io::{access, leftovers};
use seamline_model::InputError;
use seamline_store::{DatedFile, Object, Place, Stamp};

use crate::{Format, verdicts};

/// The endings of the folders that hold a map's parts, and of the files beside a map that change how it is read.
const FOLDERS: [&str; 3] = [".vrt.pieces", ".tif.unfinished", ".tiff.unfinished"];
const SIDECARS: [&str; 7] = [".aux.xml", ".ovr", ".msk", ".tfw", ".tifw", ".tiffw", ".wld"];

/// The length of the line that [signs](crate::write) a Zarr's metadata.
pub(crate) const SIGNATURE_BYTES: usize = u64::BITS as usize;

/// What takes the place of the old map's sidecar in a store, where a deletion could come late.
pub(crate) const BLANK: &[u8] = b"<PAMDataset/>\n";

/// What a writer knows of its file before that is in place, and anybody can check afterwards.
///
/// On a disk it is the file's [stamp](stamp_of_file), which a rename keeps. A store gives an object its stamp only once it is in place, so
/// there it is a hash of the content. The metadata of a Zarr is put in place file by file, so there only the signature
/// is hashed, which they all end in. The index of a `.vrt` goes by its meaning anywhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proof(pub u64);

impl Proof {
    /// That of a file on a disk which is to be renamed.
    pub fn of_staged(file: &Path) -> io::Result<Proof> {
        let file = open_staged(file)?;
        Ok(Proof::of_range(&file, 0..file.size()).map_err(io::Error::other)?.dated_by(&file))
    }

    /// The same, from the hash of its content.
    pub(crate) fn once_staged_at(self, file: &Path) -> io::Result<Proof> {
        Ok(self.dated_by(&open_staged(file)?))
    }

    fn dated_by(self, file: &Object) -> Proof {
        Proof(stamp_with_content(file, self.0).into())
    }

    pub(crate) fn of_bytes(bytes: &[u8]) -> Proof {
        Proof::of_hash(blake3::hash(bytes))
    }

    fn of_hash(hash: blake3::Hash) -> Proof {
        Proof(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
    }

    /// That of the file or the map of this name that had this [stamp](crate::stamp_of). Unless the two are the same, it
    /// must still have that.
    pub fn of_published(output: &Path, stamp: u64) -> Result<Option<Proof>, InputError> {
        let Some(file) = main_file(output)? else { return Ok(None) };
        let is_zarr = Format::of(output.to_string_lossy().trim_end_matches('/')) == Some(Format::Zarr);
        match file.place {
            Place::Path(_) => Ok(Some(Proof(stamp))),
            Place::Url(_) if Format::of(&file.place.file_name()) == Some(Format::Vrt) => Ok(Some(Proof(stamp))),
            Place::Url(_) if stamp == u64::from(file.dated_stamp()) => Proof::of(&file, is_zarr).map(Some),
            Place::Url(_) => Ok(None),
        }
    }

    /// Whether it is that of a single file.
    pub(crate) fn is_of(self, file: &Place) -> Result<bool, InputError> {
        file.open()?.map_or(Ok(false), |file| Ok(Proof::of(&file, false)? == self))
    }

    fn of(file: &Object, is_signed: bool) -> Result<Proof, InputError> {
        if let Place::Path(_) = file.place {
            return Ok(Proof(stamp_of_file(file)?.into()));
        }
        let first = if is_signed { file.size().saturating_sub(SIGNATURE_BYTES as u64 + 1) } else { 0 };
        Proof::of_range(file, first..file.size())
    }

    pub(crate) fn of_range(file: &Object, range: Range<u64>) -> Result<Proof, InputError> {
        const PART_BYTES: u64 = 8 << 20;
        let mut hasher = blake3::Hasher::new();
        for start in range.clone().step_by(PART_BYTES as usize) {
            hasher.update(&file.read(start..range.end.min(start + PART_BYTES))?);
        }
        Ok(Proof::of_hash(hasher.finalize()))
    }
}

fn open_staged(file: &Path) -> io::Result<Object> {
    let found = access::inspect_output(|| Place::Path(file.into()).open());
    Ok(found.map_err(io::Error::other)?.ok_or(ErrorKind::NotFound)?)
}

/// It changes whenever one file is replaced or edited. On a disk that takes its content, since a tool can edit it in place
/// and put its time back, while its status changes at any backup by hard link.
pub(crate) fn stamp_of_file(file: &Object) -> Result<Stamp, InputError> {
    let Place::Path(path) = &file.place else { return Ok(file.dated_stamp()) };
    let found = access::to_read(path).and_then(access::look).map_err(|why| file.place.unreadable(why))?;
    let DatedFile { status, touched, .. } =
        DatedFile::on_disk(String::new(), &found.ok_or_else(|| file.place.changed())?);
    let question = Stamp::of(&(&file.place, file.dated_stamp(), status));
    let content = verdicts::remembered(question, touched, || Proof::of_range(file, 0..file.size()).map(|it| it.0))?;
    Ok(stamp_with_content(file, content))
}

fn stamp_with_content(file: &Object, content: u64) -> Stamp {
    Stamp::of(&(file.dated_stamp(), content))
}

/// Finds the [`Proof`] of an object while it is sent.
pub(crate) struct Hashing<Content>(Content, blake3::Hasher);

impl<Content> Hashing<Content> {
    pub fn new(content: Content) -> Self {
        Hashing(content, blake3::Hasher::new())
    }

    pub fn proof(&self) -> Proof {
        Proof::of_hash(self.1.finalize())
    }
}

impl<Content: Read> Read for Hashing<Content> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(into)?;
        self.1.update(&into[..length]);
        Ok(length)
    }
}

/// The file that is published last, and has the provenance.
pub(crate) fn main_file(output: &Path) -> Result<Option<Object>, InputError> {
    // A link can lead to such a name, and to spell it otherwise would be to look at another file.
    let name = output.to_str().ok_or_else(|| InputError::Invalid(format!("{output:?} is not UTF-8")))?;
    let place = Place::parse(name).map_err(InputError::Invalid)?;
    let files = match Format::of(&place.file_name()) {
        // A group with neither is no result of ours, and its writer refuses to replace it.
        Some(Format::Zarr) => vec![place.join(".zmetadata"), place.join(".zattrs")],
        _ => vec![place],
    };
    for file in files {
        if let Some(object) = access::inspect_output(|| file.open())? {
            return Ok(Some(object));
        }
    }
    Ok(None)
}

/// The files beside an output that publishing it may replace or remove.
pub fn sidecars_of(output: &Path) -> impl Iterator<Item = PathBuf> {
    leftovers::DERIVED.into_iter().chain([".aux.xml"]).map(|suffix| {
        let mut name = output.as_os_str().to_owned();
        name.push(suffix);
        name.into()
    })
}

/// Whether a sidecar says nothing, so that nobody loses anything with it.
pub fn is_blank(sidecar: &Path) -> Result<bool, InputError> {
    match main_file(sidecar)? {
        Some(file) if file.size() == BLANK.len() as u64 => Ok(file.read(0..file.size())? == BLANK),
        _ => Ok(false),
    }
}

/// Whether a file of this name would belong to a map of another name. A folder is no map merely for ending in `.zarr`.
pub fn is_part_of_a_map(output: &Path) -> Result<bool, InputError> {
    let name = output.to_string_lossy().to_ascii_lowercase();
    let is_in_a_folder = FOLDERS.iter().any(|ending| name.contains(&format!("{ending}/")));
    let is_unfinished = name.contains(".seamline-") || name.contains(".zarr/unfinished-");
    if is_in_a_folder || is_unfinished || FOLDERS.iter().chain(&SIDECARS).any(|ending| name.ends_with(ending)) {
        return Ok(true);
    }
    for folder in output.ancestors().skip(1) {
        let name = folder.to_string_lossy();
        let is_allowed = || access::to_read(folder).is_ok() || access::url_to_read(&name).is_ok();
        if name.to_ascii_lowercase().ends_with(".zarr") && is_allowed() && main_file(folder)?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}
