//! A node's look at every file of a model, before it takes the job. Opening a mosaic touches only its first file.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use seamline_io::access;
use seamline_model::InputError;
use seamline_publish::{Author, Authorship};
use seamline_raster::real_name;
use serde::{Deserialize, Serialize};

use crate::{Blobs, Source, is_url};

/// Published outputs, each with somebody who has written it.
pub type Authors = Vec<(String, Author)>;

/// How far the look goes.
#[derive(Clone, Serialize, Deserialize)]
pub struct FileSurvey {
    /// Whether to go by the mosaics' manifests too, as a reader does. Their lists of names are only the client's word.
    pub reads_manifests: bool,
    /// Whether to read the logs beside the files.
    pub finds_authors: bool,
    /// A file of weights that the node has read. The model has only its content.
    pub weights: Option<PathBuf>,
}

impl FileSurvey {
    /// Fails unless this process may read every file of a model. Gives the published outputs among them.
    pub fn of(&self, source: &Source, blobs: Arc<dyn Blobs>) -> Result<Authors, InputError> {
        let Some(model) = source.shared() else { return Ok(Vec::new()) };
        let (mut authorship, mut seen) = (Authorship::default(), BTreeSet::new());
        let mut look_at = |name: &Path| -> io::Result<()> {
            if !seen.insert(*blake3::hash(name.as_os_str().as_encoded_bytes()).as_bytes()) {
                return Ok(());
            }
            match is_url(name) {
                true => access::url_to_read(&name.to_string_lossy())?,
                false => drop(access::to_read(name)?),
            }
            if self.finds_authors { authorship.add(&real_name(name)?) } else { Ok(()) }
        };
        let mut visit = |name: &Path| {
            match look_at(name) {
                // What is no file's name gives nothing away, and is for the reader to refuse.
                Err(why) if why.kind() != io::ErrorKind::InvalidFilename => {
                    Err(InputError::Unreadable(format!("{} cannot be read: {why}", name.display())))
                }
                _ => Ok(()),
            }
        };
        let inputs = model.about().inputs;
        model.files().iter().chain(&self.weights).try_for_each(|name| visit(name))?;
        inputs.for_each_name(&mut visit)?;
        if self.reads_manifests {
            source.fetch_manifests_from(&blobs);
            inputs.manifests().iter().try_for_each(|manifest| manifest.for_each_mosaic_file(&mut visit))?;
        }
        Ok(authorship.into_authors())
    }
}
