//! A folder of numbered files, of which no reader ever gets only some.

mod disk;
mod store;

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use seamline_io::OutputError;
use seamline_store::Place;

use crate::error::Error;
use disk::OnDisk;
use store::InStore;

pub(crate) enum NewFolder {
    OnDisk(OnDisk),
    InStore(Arc<InStore>),
}

fn part_name(number: usize) -> String {
    format!("part-{number:05}.parquet")
}

fn is_part_name(name: &str) -> bool {
    let number = name.strip_prefix("part-").and_then(|rest| rest.strip_suffix(".parquet")?.parse().ok());
    number.is_some_and(|number| part_name(number) == name)
}

impl NewFolder {
    /// Two writers with one `recipe` must write the same bytes.
    pub fn begin(name: &Path, overwrite: bool, recipe: blake3::Hash) -> Result<NewFolder, Error> {
        match name
            .to_str()
            .filter(|name| name.contains("://"))
            .map(Place::parse)
            .transpose()
            .map_err(OutputError::Unusable)?
        {
            Some(url @ Place::Url(_)) => {
                Ok(NewFolder::InStore(InStore::begin(url, Arc::new(seamline_store::Cloud), recipe)?.into()))
            }
            Some(Place::Path(path)) => OnDisk::begin(&path, overwrite).map(NewFolder::OnDisk),
            None => OnDisk::begin(name, overwrite).map(NewFolder::OnDisk),
        }
    }

    pub fn name(&self) -> &Path {
        match self {
            NewFolder::OnDisk(folder) => &folder.name,
            NewFolder::InStore(folder) => &folder.name,
        }
    }

    /// A folder for files that are not published.
    pub fn scratch(&self) -> &Path {
        match self {
            NewFolder::OnDisk(folder) => folder.scratch(),
            NewFolder::InStore(folder) => folder.scratch.path(),
        }
    }

    pub fn create_part(&self, number: usize) -> io::Result<File> {
        match self {
            NewFolder::OnDisk(folder) => folder.create_part(number),
            NewFolder::InStore(_) => tempfile::tempfile_in(self.scratch()),
        }
    }

    /// What makes a part durable once it is written.
    pub fn saver(&self, number: usize, part: File) -> impl FnOnce() -> io::Result<()> + Send + use<> {
        let store = if let NewFolder::InStore(folder) = self { Some(folder.clone()) } else { None };
        move || match store {
            Some(folder) => folder.save(number, part),
            None => part.sync_all(),
        }
    }

    pub fn publish(self) -> Result<(), Error> {
        match self {
            NewFolder::OnDisk(folder) => folder.publish(),
            NewFolder::InStore(folder) => folder.publish().map_err(Error::writing(&folder.name)),
        }
    }
}
