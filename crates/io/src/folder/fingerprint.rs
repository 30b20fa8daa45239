//! Recognises a file again without reading it all.
//!
//! Size and modification time catch every ordinary rewrite. A digest of a few pages catches the other mistake: another
//! file under the same name, on a machine that has its own copy.

use std::sync::Arc;

use seamline_model::InputError;
use serde::{Deserialize, Serialize};

use crate::{Blob, Files, changed};

const SAMPLES: u64 = 16;
const SAMPLE_BYTES: u64 = 4096;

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
}

impl Fingerprint {
    /// That of a file as it is now.
    pub fn take(name: &str, blob: &dyn Blob) -> Result<Fingerprint, InputError> {
        let mut hasher = blake3::Hasher::new();
        let mut page = vec![0; SAMPLE_BYTES.min(blob.size()) as usize];
        let last = u128::from(blob.size() - page.len() as u64);
        for i in 0..SAMPLES {
            blob.read_at((last * u128::from(i) / u128::from(SAMPLES - 1)) as u64, &mut page)?;
            hasher.update(&page);
        }
        let mut sample = [0; 16];
        hasher.finalize_xof().fill(&mut sample);
        Ok(Fingerprint { name: name.to_owned(), size: blob.size(), modified: blob.modified(), sample })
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
        if (now.size, now.sample) != (self.size, self.sample) {
            return Err(changed(blob.name()));
        }
        if now.modified.zip(self.modified).is_some_and(|(now, then)| now != then) {
            let fix = "start a new job; if this is a copy, make it with its times (cp -p, rsync -a)";
            return Err(InputError::Changed(format!(
                "{} has changed its time since the job began; {fix}",
                blob.name()
            )));
        }
        Ok(())
    }
}
