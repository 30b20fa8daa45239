//! What a MODEL argument means, if it is a region graph.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use seamline_model::InputError;
use seamline_model::graph::{Graph, Header, Joined, MemoryGraph};
use serde::{Deserialize, Serialize};

use super::chunks::{self, Chunks, MANIFEST};
use super::{ParcelMap, Precision, read_uai};
use crate::{Size, access};

/// The variables of a tile, unless the user says otherwise.
pub const TILE: u64 = 8192;

/// How a graph is to be read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options<'a> {
    /// A file of evidence, for a UAI model.
    pub evidence: Option<&'a Path>,
    /// The most variables in a tile.
    pub tile: Option<u64>,
    /// The size of a tile where neither `tile` nor the chunks decide it, if not [`TILE`].
    pub usual_tile: Option<u64>,
    /// The most memory for a graph that is read whole; by default, three quarters of this machine's, or an eighth of a
    /// node's.
    pub memory_bytes: Option<u64>,
    /// Whether the job is to use features. It turns them on for `regions:`.
    pub needs_features: bool,
    /// How to round a folder of chunks.
    pub precision: Precision,
    /// Whether to take a UAI model that looks like a mistake.
    pub is_trusted: bool,
}

/// All that a machine needs in order to open a graph, cut into tiles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GraphSource {
    /// What the user calls it.
    pub name: String,
    /// Its size.
    pub header: Header,
    origin: Origin,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Origin {
    Parcels { map: ParcelMap, tile: u64 },
    Chunks(Chunks),
    Held(Held),
    Scenes { path: String, graphs: Vec<GraphSource> },
}

/// A graph that is read whole and then cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Held {
    path: String,
    evidence: Option<PathBuf>,
    tile: u64,
    #[serde(default)]
    precision: Precision,
    /// Covers every piece, so a machine that reads and cuts the graph again is sure to have the same tiles.
    digest: String,
    /// In the process that described it, the graph itself.
    #[serde(skip)]
    graph: Option<Arc<MemoryGraph>>,
}

impl PartialEq for Held {
    fn eq(&self, other: &Held) -> bool {
        self.digest == other.digest
    }
}

fn is_uai(path: &str) -> bool {
    Path::new(path).extension().is_some_and(|ending| ending.eq_ignore_ascii_case("uai"))
}

fn has_manifest(folder: &Path) -> Result<bool, InputError> {
    access::exists(folder.join(MANIFEST))
}

/// The graphs in the folders of `folder`, by name.
fn scenes_in(folder: &Path) -> Result<Vec<PathBuf>, InputError> {
    let list = |path| std::fs::read_dir(path)?.map(|entry| Ok(folder.join(entry?.file_name()))).collect();
    let entries: Vec<PathBuf> = match access::to_read(folder).and_then(list) {
        Err(error) if access::is_fault(&error) => {
            return Err(InputError::Unreadable(format!("{} cannot be listed: {error}", folder.display())));
        }
        listed => listed.unwrap_or_default(),
    };
    let mut scenes = Vec::new();
    for entry in entries {
        if has_manifest(&entry)? {
            scenes.push(entry);
        }
    }
    scenes.sort();
    Ok(scenes)
}

/// A node reads for several users at once, beside its jobs. The program sends it such a graph in pieces instead.
fn most_of_memory() -> u64 {
    let system = rustix::system::sysinfo();
    access::memory_bytes().map_or(system.totalram * u64::from(system.mem_unit) / 4 * 3, |bytes| bytes / 8)
}

impl GraphSource {
    /// Whether `model` names a region graph.
    pub fn is_named(model: &str) -> Result<bool, InputError> {
        Ok(model.starts_with("regions:") || is_uai(model) || has_manifest(Path::new(model))?)
    }

    /// Whether `scenes` names a region graph, or a folder of them.
    pub fn are_named(scenes: &str) -> Result<bool, InputError> {
        Ok(GraphSource::is_named(scenes)? || !scenes_in(Path::new(scenes))?.is_empty())
    }

    /// Checks a graph, or a folder of graphs as one.
    pub fn describe_all(scenes: &str, mut options: Options) -> Result<GraphSource, InputError> {
        if GraphSource::is_named(scenes)? {
            return GraphSource::describe(scenes, options);
        }
        let (path, mut graphs) = (absolute(Path::new(scenes))?, Vec::new());
        access::check_all_in_sight(&path)?;
        for scene in scenes_in(&path)? {
            let graph = GraphSource::describe(&scene.to_string_lossy(), options)?;
            let held = u64::from(graph.is_held()) * u64::from(graph.header.tiles) * graph.header.largest.bytes();
            options.memory_bytes = Some(options.memory_bytes.unwrap_or_else(most_of_memory).saturating_sub(held));
            graphs.push(graph);
        }
        GraphSource::of(Origin::Scenes { path: path.to_string_lossy().into_owned(), graphs })
    }

    /// Checks a graph and settles its tiles. A folder's chunks are its tiles, unless it has only one or `tile` is
    /// given.
    pub fn describe(model: &str, options: Options) -> Result<GraphSource, InputError> {
        if options.evidence.is_some() && !is_uai(model) {
            return Err(InputError::Invalid(format!("--evidence is for UAI models, and {model} is not one")));
        }
        let (tile, memory_bytes) =
            (options.tile.or(options.usual_tile).unwrap_or(TILE), options.memory_bytes.unwrap_or_else(most_of_memory));
        let origin = if model.starts_with("regions:") {
            let map: ParcelMap = model.parse()?;
            Origin::Parcels { map: ParcelMap { features: map.features || options.needs_features, ..map }, tile }
        } else {
            let path = absolute(Path::new(model))?.to_string_lossy().into_owned();
            if is_uai(&path) || options.tile.is_some() || chunks::count(&path)? == 1 {
                let evidence = options.evidence.map(absolute).transpose()?;
                Origin::Held(Held::read(path, evidence, tile, options.precision, memory_bytes, options.is_trusted)?)
            } else {
                Origin::Chunks(Chunks::describe(&path, options.precision, memory_bytes)?)
            }
        };
        GraphSource::of(origin)
    }

    fn of(origin: Origin) -> Result<GraphSource, InputError> {
        let graph = origin.open()?;
        Ok(GraphSource { name: graph.name().to_owned(), header: graph.header().clone(), origin })
    }

    /// Whether to open it is to hold all of it. Such a graph is better sent to a cluster in pieces.
    pub fn is_held(&self) -> bool {
        match &self.origin {
            Origin::Scenes { graphs, .. } => graphs.iter().any(GraphSource::is_held),
            origin => matches!(origin, Origin::Held(_)),
        }
    }

    /// Whether it is read from a folder of chunks.
    pub fn is_in_chunks(&self) -> bool {
        match &self.origin {
            Origin::Held(held) => !is_uai(&held.path),
            origin => matches!(origin, Origin::Chunks(_)),
        }
    }

    /// The memory that reading a piece takes besides the piece. Chunks pass through doubles.
    pub fn reading_bytes(&self) -> u64 {
        if matches!(self.origin, Origin::Parcels { .. }) { 0 } else { self.header.piece_bytes().saturating_mul(2) }
    }

    /// The files that it consists of.
    pub fn files(&self) -> Vec<PathBuf> {
        match &self.origin {
            Origin::Parcels { .. } => Vec::new(),
            Origin::Scenes { graphs, .. } => graphs.iter().flat_map(GraphSource::files).collect(),
            Origin::Held(held) if is_uai(&held.path) => {
                [PathBuf::from(&held.path)].into_iter().chain(held.evidence.clone()).collect()
            }
            _ => chunks::files(Path::new(&self.name), chunks::count(&self.name).unwrap_or(0)).collect(),
        }
    }

    /// The same without the chunks, which are many, and cannot be named without reading their manifest.
    pub fn main_files(&self) -> Vec<PathBuf> {
        match &self.origin {
            Origin::Scenes { graphs, .. } => graphs.iter().flat_map(GraphSource::main_files).collect(),
            Origin::Parcels { .. } => self.files(),
            Origin::Held(held) if is_uai(&held.path) => self.files(),
            _ => vec![Path::new(&self.name).join(MANIFEST)],
        }
    }

    /// Opens the graph where it was described. Its files must be as they were then.
    pub fn open(&self) -> Result<Arc<dyn Graph>, InputError> {
        self.origin.open()
    }
}

/// Links are left as they are, since the name's ending tells the format.
fn absolute(path: &Path) -> Result<PathBuf, InputError> {
    access::absolute(path).map_err(|error| InputError::Invalid(format!("{}: {error}", path.display())))
}

impl Origin {
    fn open(&self) -> Result<Arc<dyn Graph>, InputError> {
        let graph = self.open_any()?;
        let needed = graph.header().piece_bytes();
        match access::memory_bytes().filter(|&available| needed > available) {
            Some(available) => Err(InputError::TooLarge(format!(
                "a tile of {} needs {} of memory, and a node has {}; choose smaller tiles",
                graph.name(),
                Size(needed),
                Size(available)
            ))),
            None => Ok(graph),
        }
    }

    fn open_any(&self) -> Result<Arc<dyn Graph>, InputError> {
        match self {
            Origin::Parcels { map, tile } => Ok(Arc::new(map.open(*tile)?)),
            Origin::Chunks(chunks) => chunks.open(),
            Origin::Held(held) => Ok(held.open()?),
            Origin::Scenes { path, graphs } => {
                Ok(Arc::new(Joined::new(path, graphs.iter().map(GraphSource::open).collect::<Result<_, _>>()?)?))
            }
        }
    }
}

impl Held {
    fn read(
        path: String,
        evidence: Option<PathBuf>,
        tile: u64,
        precision: Precision,
        memory_bytes: u64,
        is_trusted: bool,
    ) -> Result<Held, InputError> {
        let whole = match is_uai(&path) {
            true => read_uai(Path::new(&path), evidence.as_deref(), memory_bytes, is_trusted)?,
            false => chunks::read_whole(&path, precision, memory_bytes)?,
        };
        let (graph, mut hasher) = (whole.cut_within(tile, memory_bytes)?, blake3::Hasher::new());
        for piece in graph.pieces() {
            hasher.update(&postcard::to_stdvec(&**piece).expect("a piece can be encoded"));
        }
        Ok(Held {
            path,
            evidence,
            tile,
            precision,
            digest: hasher.finalize().to_string(),
            graph: Some(Arc::new(graph)),
        })
    }

    fn open(&self) -> Result<Arc<MemoryGraph>, InputError> {
        if let Some(graph) = &self.graph {
            return Ok(graph.clone());
        }
        // It was read once, so what stops it now is this machine's trouble.
        let again =
            Held::read(self.path.clone(), self.evidence.clone(), self.tile, self.precision, most_of_memory(), true);
        let again = again.map_err(|error| InputError::Unreadable(error.to_string()))?;
        again.graph.filter(|_| again.digest == self.digest).ok_or_else(|| crate::changed(&self.path))
    }
}
