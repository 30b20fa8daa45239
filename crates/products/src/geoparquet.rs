//! Polygons as a folder of GeoParquet files.

use std::collections::VecDeque;
use std::fs::File;
use std::path::Path;
use std::thread::{self, JoinHandle};

use parquet::errors::Result as ParquetResult;
use parquet::file::writer::SerializedFileWriter;
use serde::Serialize;
use serde_json::{Value, json};

use crate::columns::{ClassField, Layout, RowGroup, append};
use crate::error::Error;
use crate::fleet::{Dealer, Fleet, StoredMap};
use crate::folder::NewFolder;
use crate::outlines::{Outlining, outline};
use crate::work::Work;

/// Each file that goes to a store is held whole meanwhile.
const FILES_SAVED_AT_ONCE: usize = 4;

/// A folder that has been claimed, and is yet to be written.
pub struct GeoParquet {
    folder: NewFolder,
    file_bytes: usize,
}

/// The files so far.
struct Parts<'a> {
    folder: &'a NewFolder,
    file_bytes: usize,
    layout: &'a Layout<'a>,
    count: usize,
    open: Option<SerializedFileWriter<File>>,
    /// These make the last closed files durable, while the next is written.
    saving: VecDeque<JoinHandle<std::io::Result<()>>>,
}

impl GeoParquet {
    /// Refuses a path or a URL that is taken. With `overwrite` a path may be a folder that holds only such files as this
    /// writes. Each ends with the row group that takes it past `file_bytes`. The `recipe` has all else that decides their bytes.
    pub fn begin(
        path: &Path,
        overwrite: bool,
        file_bytes: usize,
        recipe: &impl Serialize,
    ) -> Result<GeoParquet, Error> {
        let recipe = json!([env!("CARGO_PKG_VERSION"), file_bytes, recipe]).to_string();
        NewFolder::begin(path, overwrite, blake3::hash(recipe.as_bytes()))
            .map(|folder| GeoParquet { folder, file_bytes })
    }

    /// For [`Outlining::scratch`].
    pub fn scratch(&self) -> &Path {
        self.folder.scratch()
    }

    /// Writes the polygons. `crs` is in PROJJSON, or null. A `fleet` changes no byte.
    pub fn write(
        &self,
        outlining: Outlining,
        work: Work,
        (fields, crs): (&[ClassField], &Value),
        fleet: Option<(&dyn Fleet, &StoredMap)>,
    ) -> Result<(), Error> {
        let failed = Error::writing(self.folder.name());
        let layout = Layout::new(fields, outlining.ground, crs);
        let mut parts = Parts {
            folder: &self.folder,
            file_bytes: self.file_bytes,
            layout: &layout,
            count: 0,
            open: None,
            saving: VecDeque::new(),
        };
        let mut append = |group| parts.append(group).map_err(&failed);
        match fleet {
            Some((fleet, map)) => {
                Dealer { outlining, piece_side: work.piece_side, layout: &layout, fleet, map }.run(work, &mut append)
            }
            None => outline(outlining, work, &|table| layout.encode(table).map_err(&failed), append),
        }?;
        parts.finish().map_err(&failed)
    }

    /// Puts what was written in its place.
    pub fn publish(self) -> Result<(), Error> {
        self.folder.publish()
    }
}

impl Parts<'_> {
    fn append(&mut self, group: RowGroup) -> ParquetResult<()> {
        let file = self.open()?;
        append(file, group)?;
        if file.bytes_written() >= self.file_bytes { self.close() } else { Ok(()) }
    }

    fn open(&mut self) -> ParquetResult<&mut SerializedFileWriter<File>> {
        if self.open.is_none() {
            self.open = Some(self.layout.writer(self.folder.create_part(self.count)?)?);
            self.count += 1;
        }
        Ok(self.open.as_mut().expect("it was opened"))
    }

    fn close(&mut self) -> ParquetResult<()> {
        let Some(file) = self.open.take().map(SerializedFileWriter::into_inner).transpose()? else { return Ok(()) };
        self.wait_until_saving(FILES_SAVED_AT_ONCE - 1)?;
        self.saving.push_back(thread::Builder::new().spawn(self.folder.saver(self.count - 1, file))?);
        Ok(())
    }

    fn wait_until_saving(&mut self, files_max: usize) -> std::io::Result<()> {
        while self.saving.len() > files_max {
            self.saving.pop_front().expect("there is one").join().expect("saving does not panic")?;
        }
        Ok(())
    }

    /// A map without polygons gets one file without rows.
    fn finish(mut self) -> ParquetResult<()> {
        if self.count == 0 {
            self.open()?;
        }
        self.close()?;
        Ok(self.wait_until_saving(0)?)
    }
}

/// Nothing is written after a failure has been reported.
impl Drop for Parts<'_> {
    fn drop(&mut self) {
        self.saving.drain(..).for_each(|thread| drop(thread.join()));
    }
}
