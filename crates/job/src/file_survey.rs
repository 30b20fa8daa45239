//! A node's look at every file of a model, before it takes the job. Opening a mosaic touches only its first file.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use seamline_io::access;
use seamline_model::InputError;
use seamline_publish::{Author, Authorship};
use seamline_raster::{Raster, real_name};

use crate::{Blobs, Source, is_url};

/// Published outputs, each with somebody who has written it.
pub type Authors = Vec<(String, Author)>;

/// The files that have been looked at.
pub struct FileSurvey {
    authorship: Option<Authorship>,
    seen: BTreeSet<[u8; 32]>,
}

impl FileSurvey {
    /// Without an `authorship` it reads no logs.
    pub fn new(authorship: Option<Authorship>) -> FileSurvey {
        FileSurvey { authorship, seen: BTreeSet::new() }
    }

    /// Fails unless this process may read the file.
    pub fn add(&mut self, name: &Path) -> Result<(), InputError> {
        match self.look_at(name) {
            // What is no file's name gives nothing away, and is for the reader to refuse.
            Err(why) if why.kind() != io::ErrorKind::InvalidFilename => {
                Err(InputError::Unreadable(format!("{} cannot be read: {why}", name.display())))
            }
            _ => Ok(()),
        }
    }

    fn look_at(&mut self, name: &Path) -> io::Result<()> {
        if !self.seen.insert(*blake3::hash(name.as_os_str().as_encoded_bytes()).as_bytes()) {
            return Ok(());
        }
        match is_url(name) {
            true => access::url_to_read(&name.to_string_lossy())?,
            false => drop(access::to_read(name)?),
        }
        self.authorship.as_mut().map_or(Ok(()), |authorship| authorship.add(&real_name(name)?))
    }

    /// Adds every file of a model. Given the blobs of its mosaics' `manifests`, it goes by those too, as a reader does:
    /// their lists of names are only the client's word.
    pub fn add_model(&mut self, source: &Source, manifests: Option<Arc<dyn Blobs>>) -> Result<(), InputError> {
        if let Source::Uploaded(_) = source {
            return Ok(());
        }
        let (inputs, mut visit) = (source.about().inputs, |name: &Path| self.add(name));
        source.shared().iter().flat_map(|model| model.files()).try_for_each(|name| visit(&name))?;
        inputs.for_each_name(&mut visit)?;
        let Some(blobs) = manifests.filter(|_| source.shared().is_some()) else { return Ok(()) };
        source.fetch_manifests_from(&blobs);
        inputs.manifests().iter().try_for_each(|manifest| manifest.for_each_mosaic_file(&mut visit))
    }

    /// Adds every file of a raster whose manifest needs no blobs.
    pub fn add_raster(&mut self, raster: &Raster) -> Result<(), InputError> {
        let (inputs, mut visit) = (raster.inputs(), |name: &Path| self.add(name));
        inputs.for_each_name(&mut visit)?;
        inputs.manifests().iter().try_for_each(|manifest| manifest.for_each_mosaic_file(&mut visit))
    }

    /// The published outputs among the files.
    pub fn into_authors(self) -> Authors {
        self.authorship.map(Authorship::into_authors).unwrap_or_default()
    }
}
