//! Tiny maps of the three shapes, a place to publish them, and a reader that knows nothing of the log.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use seamline_io::{OutputError, names};
use seamline_store::Place;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::bucket::{Client, Server};
use super::world::Process;
use crate::disk::FileSystem;
use crate::layout::suffixed;
use crate::log::Systems;
use crate::storage::Detail;
use crate::{AUXILIARY, Area, Contents, Draft, Log, Metadata, Parent, Part, Published, Terms};

pub const NAMES: [&str; 3] = ["map.tif", "map.vrt", "map.zarr"];
const PIECES: usize = 2;
/// A Zarr has one more chunk, which odd answers leave out.
const SEA: usize = PIECES;
/// Its chunks are never placed, as those of a small map are not.
const STAGED_ANSWER: u64 = 3;
const GZIP_HEADER: &[u8] = b"\x1f\x8b\x08\0\0\0\0\0";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Calls {
    /// As on a local disk.
    All,
    /// As on NFS.
    OnlyLinks,
    /// As on exFAT through FUSE.
    OnlyRenames,
}

#[derive(Clone)]
pub enum Medium {
    Disk(Arc<TempDir>, Calls),
    Store(Arc<Mutex<Server>>),
}

#[derive(Clone)]
pub struct Site {
    pub medium: Medium,
    pub out: Place,
}

struct Mount(Calls, Option<Process>);

impl FileSystem for Mount {
    fn before_call(&self) -> io::Result<()> {
        self.1.iter().try_for_each(Process::before_call)
    }

    fn rename_new(&self, file: &Path, name: &Path) -> io::Result<()> {
        match self.0 {
            Calls::All => names::rename_new(file, name),
            Calls::OnlyLinks if !file.is_dir() => std::fs::hard_link(file, name),
            _ => Err(ErrorKind::Unsupported.into()),
        }
    }

    fn exchange(&self, one: &Path, other: &Path) -> io::Result<()> {
        if self.0 == Calls::All { names::exchange(one, other) } else { Err(ErrorKind::Unsupported.into()) }
    }
}

/// Some answers have the same sidecar, and some have none.
pub fn sidecar_of(answer: u64) -> Option<String> {
    (!answer.is_multiple_of(4)).then(|| format!("<names {}/>", answer % 2))
}

impl Site {
    /// In memory where there is such a file system, since every step is synced.
    pub fn on_disk(name: &str, calls: Calls) -> Site {
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        Site { out: Place::Path(folder.path().join(name)), medium: Medium::Disk(folder.into(), calls) }
    }

    pub fn in_store(name: &str, server: Arc<Mutex<Server>>) -> Site {
        Site { out: Place::Url(format!("s3://maps/{name}")), medium: Medium::Store(server) }
    }

    /// Another output in the same folder.
    pub fn with_name(&self, name: &str) -> Site {
        match &self.medium {
            Medium::Disk(folder, _) => Site { out: Place::Path(folder.path().join(name)), ..self.clone() },
            Medium::Store(server) => Site::in_store(name, server.clone()),
        }
    }

    /// The log as a process reaches it, unread.
    pub fn log_for(&self, process: Option<&Process>) -> Log {
        let (calls, server) = match &self.medium {
            Medium::Disk(_, calls) => (*calls, Server::new(Default::default(), fastrand::Rng::with_seed(0))),
            Medium::Store(server) => (Calls::All, server.clone()),
        };
        let (files, bucket) = (Mount(calls, process.cloned()), Client(server, process.cloned()));
        let systems = Systems { files: Arc::new(files), bucket: Arc::new(bucket) };
        Log::reached_by(self.out.to_string().as_ref(), &systems).unwrap()
    }

    /// Only the installer that made such a copy, and got its answer, can tell it from somebody's edit.
    pub fn remove_ownerless_copies(&self) {
        if let Medium::Store(server) = &self.medium {
            let mut server = server.lock().unwrap();
            server.ownerless_copies().iter().for_each(|key| drop(server.objects.remove(key)));
        }
    }

    pub fn log(&self) -> Log {
        self.log_for(None).reread().unwrap()
    }

    pub fn claim(&self) -> Draft {
        let mut draft = Draft::new(self.log(), Terms::default());
        draft.claim(draft.log.position()).unwrap();
        draft
    }

    pub fn publish(&self, answer: u64) -> Published {
        publish(&self.claim(), answer).unwrap()
    }

    /// A file's text, without what signs it.
    pub fn read(&self, file: &Place) -> Option<String> {
        let content = match &self.medium {
            Medium::Disk(..) => Bytes::from(std::fs::read(file.to_string()).ok()?),
            Medium::Store(server) => server.lock().unwrap().objects.get(&file.to_string())?.0.clone(),
        };
        let start = if content.starts_with(&GZIP_HEADER[..3]) { GZIP_HEADER.len() } else { 0 };
        Some(String::from_utf8_lossy(&content[start..]).trim_end().into())
    }

    /// Writes a file as a user does, in place or by a rename. Says whether its folder was there.
    pub fn write(&self, file: &Place, text: &str, is_in_place: bool) -> bool {
        match &self.medium {
            Medium::Disk(..) if is_in_place => std::fs::write(file.to_string(), text).is_ok(),
            Medium::Disk(folder, _) => {
                let mine = tempfile::NamedTempFile::new_in(folder.path()).unwrap();
                std::fs::write(&mine, text).is_ok() && mine.persist(file.to_string()).is_ok()
            }
            Medium::Store(server) => !server.lock().unwrap().store(file.to_string(), text.to_owned().into()).is_empty(),
        }
    }

    /// The texts of all files under a folder.
    pub fn texts_in(&self, folder: &Place) -> Vec<String> {
        let files = self.log_for(None).storage.files(folder, Detail::Sizes).unwrap();
        files.keys().filter_map(|path| self.read(&suffixed(folder, path))).collect()
    }

    /// The files that have the pixels of the map at OUT, for each way to open it.
    pub fn views(&self) -> Vec<Vec<Place>> {
        let out = &self.out;
        if !out.file_name().ends_with(".zarr") {
            let pieces = |index: &str| index.lines().map(|piece| out.parent().join(piece)).collect();
            return Vec::from_iter(
                self.read(out).map(|text| if text.contains(".pieces/") { pieces(&text) } else { vec![out.clone()] }),
            );
        }
        let json = |path| serde_json::from_str::<Value>(&self.read(&out.join(path))?).ok();
        let arrays =
            [json("labels/.zarray"), json(".zmetadata").map(|index| index["metadata"]["labels/.zarray"].clone())];
        let chunk = |array: &Value, column| {
            out.join(&format!("labels/0{}{column}", array["dimension_separator"].as_str().unwrap()))
        };
        arrays.iter().flatten().map(|array| (0..=SEA).map(|column| chunk(array, column)).collect()).collect()
    }

    /// The answer that each of those shows, which must be whole. A user's edits are passed over.
    pub fn answers(&self) -> Vec<u64> {
        let answer = |mut files: Vec<Place>| {
            let is_blank = |text: String| text.starts_with('\0');
            let has_sea = files.get(SEA).map(|chunk| self.read(chunk).is_none_or(is_blank));
            files.truncate(if has_sea == Some(true) { SEA } else { usize::MAX });
            let texts = files.iter().map(|file| self.read(file).unwrap_or_else(|| panic!("{file} is missing")));
            let mut answers: Vec<u64> =
                texts.filter(|it| !it.starts_with("by hand")).map(|it| it.parse().unwrap()).collect();
            answers.dedup();
            assert!(answers.len() <= 1, "OUT is a mixture of {answers:?}");
            let answer = answers.pop()?;
            assert!(has_sea != Some(true) || answer % 2 == 1, "{answer} lacks a chunk");
            Some(answer)
        };
        let mut answers: Vec<_> = self.views().into_iter().filter_map(answer).collect();
        let attributes = self.read(&self.out.join("labels/.zattrs")).map(|it| it.parse::<Value>().unwrap());
        let name = attributes.and_then(|it| it["class_names"][0].as_u64());
        if let Some((name, own)) = name.zip(self.views().into_iter().next().and_then(answer)) {
            assert_eq!(name, own / 2, "{own} has the class names of another");
        }
        answers.dedup();
        answers
    }
}

fn zarr_metadata(answer: u64) -> Metadata {
    let array = json!({"shape": [1, SEA + 1], "chunks": [1, 1], "dtype": "|u1", "fill_value": 255,
        "dimension_separator": ".", "compressor": {"id": "gzip"}});
    let index = json!({"metadata": {"labels/.zarray": array}});
    let files = [
        ("/.zmetadata", index),
        ("/labels/.zarray", array),
        ("/.zgroup", json!({})),
        ("/labels/.zattrs", json!({"class_names": [answer / 2]})),
    ];
    files.map(|(suffix, json)| (suffix.into(), json.to_string().into())).into()
}

/// The same draft, placing its chunks if it may.
pub fn placing(draft: &Draft) -> Result<Draft, OutputError> {
    let (mut draft, chunks) = (draft.clone(), [0, 1].map(|column| Part::Inner(format!("labels/0.{column}"))));
    draft.take_free_names(&chunks, || zarr_metadata(0)).map(|()| draft)
}

/// Writes the parts of a map whose every pixel is this answer.
pub fn write(draft: &Draft, answer: u64) -> Result<Contents, OutputError> {
    let (layout, mut text) = (&draft.log.layout, answer.to_string());
    let mut contents = Contents { about: answer.into(), ..Contents::default() };
    let mut put = |part: Part, text: &str| {
        draft.make_room_for(&part)?;
        contents.parts.push(part.clone());
        match part {
            Part::Inner(path) => draft.put_chunk(path, [GZIP_HEADER, text.as_bytes()].concat().into()),
            _ => draft.put(&part, &mut text.as_bytes(), text.len() as u64),
        }
    };
    if layout.is_zarr() {
        (0..=SEA - answer as usize % 2).try_for_each(|column| put(Part::Inner(format!("labels/0.{column}")), &text))?;
        contents.metadata = zarr_metadata(answer);
        return Ok(contents);
    }
    if layout.is_mosaic() {
        (0..PIECES).try_for_each(|piece| put(Part::InPlace(Area::Pieces, piece.to_string()), &text))?;
        text = (0..PIECES).map(|piece| format!("{}/{piece}\n", draft.path_of_pieces())).collect();
    }
    put(Part::File, &text)?;
    contents.metadata.extend(sidecar_of(answer).map(|text| (AUXILIARY.into(), text.into())));
    Ok(contents)
}

/// Replaces a `.vrt`'s piece by one with the same answer, and hands on the others. It does nothing to an edited map.
pub fn update(draft: &Draft, piece: usize) -> Result<bool, OutputError> {
    let parent = match draft.log.parent() {
        Err(OutputError::Unusable(_)) => None,
        parent => parent?,
    };
    let Some(parent) = parent else { return Ok(false) };
    if !parent.is_as_written()? {
        return Ok(false);
    }
    if draft.log.layout.is_zarr() {
        let answer = parent.version.about.as_u64().unwrap();
        let texts = vec![answer.to_string(); SEA + 1 - answer as usize % 2];
        return revise(draft, &parent, &texts, answer).map(|()| true);
    }
    let (name, text) = ((piece % PIECES).to_string(), parent.version.about.to_string());
    let mut contents = Contents { about: parent.version.about.clone(), ..Contents::default() };
    let put = |part: Part, text: &str| {
        draft.make_room_for(&part)?;
        draft.put(&part, &mut text.as_bytes(), text.len() as u64).map(|()| part)
    };
    let mut write = || {
        for area in [Area::Pieces, Area::Originals] {
            contents.parts.push(put(Part::InPlace(area, name.clone()), &text)?);
        }
        let (names, own) = ((0..PIECES).map(|piece| piece.to_string()), draft.path_of_pieces());
        let shared = parent.pass_on_pieces(names.clone().filter(|it| *it != name), true, draft, &mut contents)?;
        let index: String = names.map(|name| format!("{}/{name}\n", shared.get(&name).unwrap_or(&own))).collect();
        contents.parts.push(put(Part::File, &index)?);
        parent.afresh().is_as_written()
    };
    if !write().map_err(|error| parent.unless_replaced(error))? {
        return Ok(false);
    }
    let answer = parent.version.about.as_u64().unwrap();
    contents.metadata.extend(sidecar_of(answer).map(|text| (AUXILIARY.into(), text.into())));
    parent.bequeath(draft, &mut contents)?;
    draft.commit(&contents, &|_| Ok(())).map(|_| true)
}

/// Gives the successor of a Zarr chunks with these texts.
pub fn revise(draft: &Draft, parent: &Parent, texts: &[String], answer: u64) -> Result<(), OutputError> {
    let draft = &placing(draft)?;
    let mut contents = Contents { about: answer.into(), metadata: zarr_metadata(answer), ..Contents::default() };
    for (column, text) in texts.iter().enumerate() {
        let path = format!("labels/0.{column}");
        draft.put_chunk(path.clone(), [GZIP_HEADER, text.as_bytes()].concat().into())?;
        contents.parts.push(Part::Inner(path));
    }
    parent.bequeath(draft, &mut contents)?;
    draft.commit(&contents, &|_| Ok(())).map(drop)
}

/// Gives the draft that is to commit them, too.
pub fn write_if_open(draft: &Draft, answer: u64) -> Result<(Draft, Contents), OutputError> {
    let draft = if answer == STAGED_ANSWER { draft.clone() } else { placing(draft)? };
    let contents = if draft.is_open()? { write(&draft, answer)? } else { Contents::default() };
    Ok((draft, contents))
}

pub fn publish(draft: &Draft, answer: u64) -> Result<Published, OutputError> {
    let (draft, contents) = write_if_open(draft, answer)?;
    draft.commit(&contents, &|_| Ok(()))
}
