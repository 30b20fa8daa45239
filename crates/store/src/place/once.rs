//! A folder whose files are written once and never change.

use std::io::{self, ErrorKind};

use bytes::Bytes;
use seamline_io::{Staged, names};
use seamline_model::InputError;

use super::{Object, Place, Remote};

/// A folder, at a path or in an object store, in which the first writer of each file wins.
///
/// A network does not give the same numbers on every processor. So a chunk of its output that is made twice, by a
/// worker that was taken for dead and by its successor, must not be replaced.
pub struct WriteOnceFolder(Place);

impl WriteOnceFolder {
    /// The folder at a path or a URL. It need not exist yet.
    pub fn new(name: &str) -> Result<WriteOnceFolder, InputError> {
        Place::parse(name).map(WriteOnceFolder).map_err(InputError::Invalid)
    }

    /// Its URL or its absolute path.
    pub fn name(&self) -> String {
        self.0.to_string()
    }

    /// A file, if it has been written.
    pub fn open(&self, file: &str) -> Result<Option<Object>, InputError> {
        self.0.join(file).open()
    }

    /// Whether a file has been written.
    pub fn has(&self, file: &str) -> Result<bool, InputError> {
        Ok(self.open(file)?.is_some())
    }

    /// Visits the paths, from there, of all files under one of its folders, which need not exist.
    pub fn list(&self, folder: &str, visit: &(dyn Fn(&str) + Sync)) -> Result<(), InputError> {
        let place = self.0.join(folder);
        if matches!(place, Place::Path(_)) && !place.is_there()? {
            return Ok(());
        }
        place.list("", &|files| {
            files.iter().for_each(|file| visit(&file.name));
            Ok(())
        })
    }

    /// The content of a file, if it has been written.
    pub fn get(&self, file: &str) -> Result<Option<Bytes>, InputError> {
        Ok(self.0.join(file).get(|_| Ok(()))?.map(|(content, ..)| content))
    }

    /// Up to so many bytes from the end of a file. One that has not been written has none.
    pub fn tail(&self, file: &str, bytes: u64) -> Result<Bytes, InputError> {
        self.0.join(file).open()?.map_or(Ok(Bytes::new()), |it| it.read(it.size().saturating_sub(bytes)..it.size()))
    }

    /// Removes those of some files that are there, durably, so that they can be written again.
    pub fn remove(&self, files: &[String]) -> io::Result<()> {
        let removed = match &self.0 {
            Place::Path(folder) => {
                files.iter().map(|file| folder.join(file)).try_for_each(|path| match std::fs::remove_file(&path) {
                    Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                    removed => removed.and_then(|()| names::sync_folder_of(&path)),
                })
            }
            Place::Url(url) => Remote::to_write(url)?.delete_children(files),
        };
        removed.map_err(|error| io::Error::other(format!("files of {} cannot be removed: {error}", self.0)))
    }

    /// Writes a file, whole and durably, unless it exists. Returns whether it did.
    pub fn put(&self, file: &str, content: Bytes) -> io::Result<bool> {
        let place = self.0.join(file);
        let written = match &place {
            Place::Path(path) => names::make_folders_for(path).and_then(|()| Staged::write_new(path, &mut &*content)),
            Place::Url(url) => Remote::to_write(url)?.put_new(content),
        };
        match written {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            Err(error) => Err(io::Error::other(format!("{place} cannot be written: {error}"))),
            Ok(()) => Ok(true),
        }
    }
}
