//! Recognises a file again without reading it all.
//!
//! Size and modification time catch every ordinary rewrite. A digest of a few pages catches the other mistake: another
//! file under the same name, on a machine that has its own copy. Only where a write need not move the time is
//! all of a file read.

use std::sync::Arc;

use seamline_model::InputError;
use serde::{Deserialize, Serialize};

use crate::{Blob, Files, Witness, changed};

const SAMPLES: u64 = 16;
const SAMPLE_BYTES: u64 = 4096;
/// A whole file is read so much at a time.
const PART_BYTES: usize = 256 << 10;

/// One file of a model, as it was when the model was described.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Its name within the folder.
    pub name: String,
    /// Its length in bytes.
    pub size: u64,
    /// When it was last written, as [`Blob::modified`] gave it.
    pub modified: Option<(i64, i64)>,
    /// A digest of some pages, spread evenly from the first to the last.
    pub sample: [u8; 16],
    /// A digest of all its bytes, if [nothing else](Witness::Content) would show a write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub content: Option<[u8; 16]>,
    /// See [`Blob::change_time`]. It is no part of the file's version, and only tells an update to read the file again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub change_time: Option<(i64, i64)>,
    #[serde(skip, default = "crate::unpinned::is_wanted")]
    is_unpinned: bool,
}

/// That of some parts of a file, each given by its start and its length.
fn digest(blob: &dyn Blob, parts: impl Iterator<Item = (u64, usize)>) -> Result<[u8; 16], InputError> {
    let (mut hasher, mut part, mut digest) = (blake3::Hasher::new(), Vec::new(), [0; 16]);
    for (start, length) in parts {
        part.resize(length, 0);
        blob.read_at(start, &mut part)?;
        hasher.update(&part);
    }
    hasher.finalize_xof().fill(&mut digest);
    Ok(digest)
}

impl Fingerprint {
    /// That of a file as it is now.
    pub fn take(name: &str, blob: &dyn Blob) -> Result<Fingerprint, InputError> {
        let (size, witness) = (blob.size(), blob.settle()?);
        let page = SAMPLE_BYTES.min(size);
        let start = |i: u64| (u128::from(size - page) * u128::from(i) / u128::from(SAMPLES - 1)) as u64;
        let sample = digest(blob, (0..SAMPLES).map(|i| (start(i), page as usize)))?;
        let parts = (0..size).step_by(PART_BYTES).map(|start| (start, PART_BYTES.min((size - start) as usize)));
        let content = (witness == Witness::Content).then(|| digest(blob, parts)).transpose()?;
        let (name, modified) = (name.to_owned(), blob.modified());
        Ok(Fingerprint { name, size, modified, sample, content, change_time: None, is_unpinned: false })
    }

    /// The same with its change time, for a model's description.
    pub(crate) fn describe(name: &str, blob: &dyn Blob) -> Result<Fingerprint, InputError> {
        Ok(Fingerprint { change_time: blob.change_time(), ..Fingerprint::take(name, blob)? })
    }

    /// All that is part of the file's version.
    pub fn without_change_time(&self) -> Fingerprint {
        Fingerprint { change_time: None, ..self.clone() }
    }

    /// Opens the file again, from the `files` of the folder at `path`.
    pub(crate) fn reopen(&self, path: &str, files: &dyn Files) -> Result<Arc<dyn Blob>, InputError> {
        let blob = files.open(&self.name)?.ok_or_else(|| {
            let fix = "every machine must see the model at this path, or else it must be uploaded";
            InputError::Unreadable(format!("{path}/{} is not there; {fix}", self.name))
        })?;
        self.check(&*blob)?;
        Ok(blob)
    }

    fn check(&self, blob: &dyn Blob) -> Result<(), InputError> {
        let now = Fingerprint::take(&self.name, blob)?;
        let has_other_content = now.content.zip(self.content).is_some_and(|(now, then)| now != then);
        if (now.size, now.sample) != (self.size, self.sample) || has_other_content {
            return Err(changed(blob.name()));
        }
        if !self.is_unpinned && now.modified.zip(self.modified).is_some_and(|(now, then)| now != then) {
            let fix = "start a new job; if this is a copy, make it with its times (cp -p, rsync -a)";
            return Err(InputError::Changed(format!(
                "{} has changed its time since the job began; {fix}",
                blob.name()
            )));
        }
        Ok(())
    }
}
