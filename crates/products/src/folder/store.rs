//! A store cannot rename a folder. So the first file comes last, and until then a *notice* has its name. That is no
//! Parquet, so whoever reads the folder gets an error.
//!
//! The notice names the writer's recipe. Another with the same recipe writes the same bytes, and so may finish the folder
//! of one that was killed or is frozen. Nothing but a notice is ever replaced.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use seamline_io::OutputError;
use seamline_store::{Bucket, Place};
use tempfile::TempDir;

use super::{is_part_name, part_name};

pub(crate) struct InStore {
    pub name: PathBuf,
    pub scratch: TempDir,
    url: Place,
    bucket: Arc<dyn Bucket>,
    notice: Bytes,
    first: OnceLock<File>,
    /// The sizes of the others, by their names.
    saved: Mutex<BTreeMap<String, u64>>,
}

/// What has the name of the first file.
enum Occupant {
    Nothing,
    /// This writer's notice, with its tag.
    Notice(String),
    Other,
}

fn content(mut file: &File) -> io::Result<Bytes> {
    let mut content = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut content)?;
    Ok(content.into())
}

fn changed() -> io::Error {
    io::Error::other("another program has written or removed files there meanwhile; name another folder")
}

impl InStore {
    pub fn begin(url: Place, bucket: Arc<dyn Bucket>, recipe: blake3::Hash) -> Result<InStore, OutputError> {
        let name = url.to_string();
        let unusable = |why: &dyn std::fmt::Display| OutputError::Unusable(format!("{name} cannot be written: {why}"));
        if url.is_on_the_web() {
            return Err(unusable(&"only paths and object stores can be"));
        }
        let folder = InStore {
            name: name.clone().into(),
            scratch: tempfile::Builder::new().prefix("seamline-parquet-").tempdir().map_err(|why| unusable(&why))?,
            url,
            bucket,
            notice: format!("These polygons are not whole yet. If that lasts, repeat their command.\n{recipe}\n")
                .into(),
            first: OnceLock::new(),
            saved: Mutex::default(),
        };
        let is_free = || {
            let found = folder.list()?;
            let is_unfinished = || Ok::<_, io::Error>(matches!(folder.occupant()?, Occupant::Notice(_)));
            let has_room = found.is_empty() || (found.keys().all(|name| is_part_name(name)) && is_unfinished()?);
            Ok::<_, io::Error>(has_room && folder.bucket.head(&folder.url)?.is_none())
        };
        match is_free().map_err(|why| unusable(&why))? {
            true => Ok(folder),
            false => {
                Err(unusable(&"it exists, and a store cannot replace a folder in one step; name another, or remove it"))
            }
        }
    }

    /// An empty object is the marker of a folder.
    fn list(&self) -> io::Result<BTreeMap<String, u64>> {
        let found = self.bucket.list(&self.url)?.into_iter();
        Ok(found.filter(|(_, file)| file.size > 0).map(|(name, file)| (name, file.size)).collect())
    }

    fn part(&self, number: usize) -> Place {
        self.url.join(&part_name(number))
    }

    fn holds(&self, number: usize, content: &Bytes) -> io::Result<bool> {
        match self.bucket.get(&self.part(number), None) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            found => Ok(found? == content),
        }
    }

    fn occupant(&self) -> io::Result<Occupant> {
        Ok(match self.bucket.head(&self.part(0))? {
            None => Occupant::Nothing,
            Some(file) if file.size == self.notice.len() as u64 && self.holds(0, &self.notice)? => {
                Occupant::Notice(file.tag)
            }
            Some(_) => Occupant::Other,
        })
    }

    pub fn save(&self, number: usize, part: File) -> io::Result<()> {
        if number == 0 {
            self.first.get_or_init(|| part);
            return Ok(());
        }
        let content = content(&part)?;
        let mut occupant = self.occupant()?;
        if let Occupant::Nothing = occupant {
            self.bucket.put(&self.part(0), self.notice.clone(), None)?;
            occupant = self.occupant()?;
        }
        // Without the notice, it can only be that a writer of the same recipe has finished.
        let is_put = matches!(occupant, Occupant::Notice(_))
            && self.bucket.put(&self.part(number), content.clone(), None)?.is_some();
        if !is_put && !self.holds(number, &content)? {
            return Err(changed());
        }
        self.saved.lock().unwrap().insert(part_name(number), content.len() as u64);
        Ok(())
    }

    pub fn publish(&self) -> io::Result<()> {
        let first = content(self.first.get().expect("there is always a file"))?;
        let (occupant, mut others) = (self.occupant()?, self.list()?);
        others.remove(&part_name(0));
        if others != *self.saved.lock().unwrap() {
            return Err(changed());
        }
        let put = |expected| self.bucket.put(&self.part(0), first.clone(), expected);
        let tag = match &occupant {
            Occupant::Nothing => put(None)?,
            Occupant::Notice(tag) => put(Some(tag))?,
            Occupant::Other => None,
        };
        if tag.is_some() || self.holds(0, &first)? { Ok(()) } else { Err(changed()) }
    }
}
