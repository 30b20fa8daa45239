//! Graphs in chunks: a folder with `graph.json` and `chunk-0.npz`, `chunk-1.npz`, ... See docs/graph-format.md.
//!
//! The checks that need all chunks run once, in [`Chunks::describe`]. After that a tile opens only its own chunk and
//! its neighbours'.

mod choose;
mod chunk;
mod column;
mod gather;
mod npz;
mod survey;
mod write;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use seamline_model::graph::{Graph, Header, Piece, Seams};
use seamline_model::{InputError, TileId};
use serde::{Deserialize, Serialize};

use super::{Budget, Precision, Whole};
use crate::access::{to_read, unless_absent};
use crate::{Blob, Directory, Files, Fingerprint};
use chunk::Chunk;
pub use write::export;

/// The file that makes a folder a graph.
pub const MANIFEST: &str = "graph.json";
const VERSION: u32 = 1;
/// How many chunks stay open. To parse the headers of nine small chunks takes half as long as a round of their tile.
const OPEN_MAX: usize = 64;

#[derive(Serialize, Deserialize)]
struct Manifest {
    version: u32,
    chunks: u32,
}

/// A folder of chunks that has been checked. Each chunk is a tile.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chunks {
    path: String,
    header: Header,
    seams: Seams,
    /// A digest of each chunk's fingerprint, short enough that tens of thousands fit in a submission.
    stamps: Vec<u32>,
    /// One digest of their [change times](Blob::change_time), which are no part of their versions.
    #[serde(default)]
    change_times: u32,
    #[serde(skip, default = "crate::unpinned::is_wanted")]
    is_unpinned: bool,
}

/// The chunks as a graph.
struct Reader {
    chunks: Chunks,
    /// For one piece.
    budget: Budget,
    /// Those opened last, newest first.
    open: Mutex<VecDeque<Arc<Chunk>>>,
}

fn file_name(chunk: u32) -> String {
    format!("chunk-{chunk}.npz")
}

/// The manifest of the graph that a file would be a chunk of, if it has the name of one.
pub fn manifest_beside(file: &Path) -> Option<PathBuf> {
    let number = file.file_name()?.to_str()?.strip_prefix("chunk-")?.strip_suffix(".npz")?;
    number.parse::<u32>().ok().map(|_| file.with_file_name(MANIFEST))
}

/// Those chunks that are symbolic links, if this is a graph's manifest.
pub fn linked_chunks(manifest: &Path) -> std::io::Result<Vec<PathBuf>> {
    let Some(folder) = manifest.parent().filter(|_| manifest.ends_with(MANIFEST)) else { return Ok(Vec::new()) };
    let mut links = Vec::new();
    for entry in unless_absent(to_read(folder).and_then(std::fs::read_dir))?.into_iter().flatten() {
        let entry = entry?;
        let path = folder.join(entry.file_name());
        if manifest_beside(&path).is_some() && entry.file_type()?.is_symlink() {
            links.push(path);
        }
    }
    Ok(links)
}

/// The files of the graph in `folder`.
pub fn files(folder: &Path, chunks: u32) -> impl Iterator<Item = PathBuf> {
    (0..chunks).map(file_name).chain([MANIFEST.to_owned()]).map(move |name| folder.join(name))
}

fn open_file(path: &str, name: &str) -> Result<Arc<dyn Blob>, InputError> {
    let missing = || InputError::Unreadable(format!("{path}/{name} is not there; {MANIFEST} says that it is"));
    Directory::new(path).open(name)?.ok_or_else(missing)
}

fn stamp(file: &dyn Blob) -> Result<u32, InputError> {
    Ok(short_hash(&Fingerprint::take("", file)?))
}

fn short_hash(value: &impl Serialize) -> u32 {
    let text = serde_json::to_vec(value).expect("it is JSON");
    u32::from_le_bytes(*blake3::hash(&text).as_bytes().first_chunk().expect("a hash is longer"))
}

/// The number of chunks in the folder at `path`.
pub fn count(path: &str) -> Result<u32, InputError> {
    let file = open_file(path, MANIFEST)?;
    let mut text = vec![0; file.size().min(1 << 20) as usize];
    file.read_at(0, &mut text)?;
    let fix = format!(r#"write {{"version": {VERSION}, "chunks": N}} with N at least 1"#);
    match serde_json::from_str(&crate::text::decode(file.name(), &text)?) {
        Ok(Manifest { version: VERSION, chunks: chunks @ 1.. }) => Ok(chunks),
        Ok(_) => Err(InputError::Invalid(format!("{} is of another version, or has no chunks; {fix}", file.name()))),
        Err(error) => Err(InputError::Invalid(format!("{}: {error}; {fix}", file.name()))),
    }
}

/// Reads all the chunks as one graph. It is refused if it would take more than `memory_bytes`.
pub fn read_whole(path: &str, precision: Precision, memory_bytes: u64) -> Result<Whole, InputError> {
    let mut graph = Chunks::survey(path, precision, memory_bytes, true)?;
    graph.header.tiles = 1;
    let budget = Budget::new(memory_bytes);
    let chunks = (0..graph.stamps.len() as u32)
        .map(|index| graph.open_chunk(index, &budget).map(Arc::new))
        .collect::<Result<Vec<_>, _>>()?;
    let whole = gather::gather(&chunks, None, &graph.header, budget);
    chunks.iter().try_for_each(|chunk| chunk.file.check_unchanged())?;
    let Header { fraction_bits, rounding, .. } = graph.header;
    Ok(Whole { name: graph.path, graph: whole?, fraction_bits, rounding })
}

impl Chunks {
    /// Checks everything, with one chunk and its neighbours in memory at a time.
    pub fn describe(path: &str, precision: Precision, memory_bytes: u64) -> Result<Chunks, InputError> {
        let chunks = Chunks::survey(path, precision, memory_bytes, false)?;
        let mut reader = Reader { chunks, budget: Budget::new(memory_bytes), open: Mutex::default() };
        for tile in (0..reader.chunks.header.tiles).map(TileId) {
            let piece = reader.gather(tile)?;
            let header = &mut reader.chunks.header;
            header.largest = header.largest.max(piece.extent());
            header.couplings = header.couplings.max(piece.couplings());
        }
        Ok(reader.chunks)
    }

    fn survey(path: &str, precision: Precision, memory_bytes: u64, is_whole: bool) -> Result<Chunks, InputError> {
        crate::allow_many_files();
        let (mut stamps, mut change_times) = (Vec::new(), Vec::new());
        for index in 0..count(path)? {
            let file = open_file(path, &file_name(index))?;
            stamps.push(stamp(&*file)?);
            change_times.push(file.change_time());
        }
        let mut graph = Chunks {
            path: path.to_owned(),
            header: Header::default(),
            seams: Seams::default(),
            stamps,
            change_times: short_hash(&change_times),
            is_unpinned: false,
        };
        graph.header.rounding.lift = precision.lift;
        let (chunks, open) = (graph.stamps.len() as u32, |index| graph.open_chunk(index, &Budget::new(memory_bytes)));
        (graph.header, graph.seams) =
            survey::survey(chunks, open, &mut Budget::new(memory_bytes), is_whole, precision)?;
        graph.header.rounding.lift = precision.lift;
        Ok(graph)
    }

    /// Makes sure that this description is whole, and that this machine sees the same files.
    pub(super) fn open(&self) -> Result<Arc<dyn Graph>, InputError> {
        let tiles = self.header.tiles;
        if tiles == 0 || self.seams.tiles() != tiles || self.stamps.len() != tiles as usize {
            return Err(InputError::Invalid(format!("the description of {} is damaged; submit it again", self.path)));
        }
        let budget = Budget::new(crate::access::memory_bytes().unwrap_or(u64::MAX));
        self.open_chunk(tiles - 1, &budget)?;
        Ok(Arc::new(Reader { chunks: self.clone(), budget, open: Mutex::default() }))
    }

    fn open_chunk(&self, index: u32, budget: &Budget) -> Result<Chunk, InputError> {
        let file = open_file(&self.path, &file_name(index))?;
        if !self.is_unpinned && stamp(&*file)? != self.stamps[index as usize] {
            let fix = "start a new job; if this is a copy, make it with its times (cp -p, rsync -a)";
            return Err(InputError::Changed(format!("{} has changed since the job began; {fix}", file.name())));
        }
        Chunk::open(index, file, self.header.rounding.lift, budget)
    }
}

impl Reader {
    fn chunk(&self, index: u32) -> Result<Arc<Chunk>, InputError> {
        if let Some(chunk) = self.open.lock().unwrap().iter().find(|chunk| chunk.index == index) {
            return Ok(chunk.clone());
        }
        let chunk = Arc::new(self.chunks.open_chunk(index, &self.budget)?);
        let mut open = self.open.lock().unwrap();
        open.truncate(OPEN_MAX - 1);
        open.push_front(chunk.clone());
        Ok(chunk)
    }

    fn gather(&self, tile: TileId) -> Result<Piece, InputError> {
        let mut near = [self.chunks.seams.of(tile), &[tile]].concat();
        near.sort_unstable();
        let chunks = near.iter().map(|near| self.chunk(near.0)).collect::<Result<Vec<_>, _>>()?;
        let piece = gather::gather(&chunks, Some(tile), &self.chunks.header, self.budget.clone());
        chunks.iter().try_for_each(|chunk| chunk.file.check_unchanged())?;
        piece
    }
}

impl Graph for Reader {
    fn name(&self) -> &str {
        &self.chunks.path
    }

    fn header(&self) -> &Header {
        &self.chunks.header
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.chunks.seams.of(tile).to_vec()
    }

    /// The description came from a client, and only a sample of each file is pinned, so the piece is checked again.
    fn read(&self, tile: TileId) -> Result<Arc<Piece>, InputError> {
        let piece = self.gather(tile)?;
        piece.check(&self.chunks.header, tile, self.chunks.seams.of(tile)).map_err(|why| {
            InputError::Changed(format!(
                "{} is not as it was when the job began: {why}; start a new job",
                self.chunks.path
            ))
        })?;
        Ok(Arc::new(piece))
    }
}
