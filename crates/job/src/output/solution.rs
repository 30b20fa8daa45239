//! What a series keeps for its updates, among the extras of its first map: its *solution*.
//!
//! That is the solver's output for each tile, in a section for each square of the map, and an index of what it was made from.
//! The maps themselves will not do, since their small patches may have been merged.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_io::OutputError;
use seamline_model::{Rect, TileId, Tiling};
use seamline_publish::{Area, Contents, Parent};
use seamline_raster::section_name;

use super::proof::{Index, put};
use crate::Map;
use crate::update::section::{Corner, Section, corner_around, sealed, unsealed};

const INDEX: &str = "series";

/// Gathers the sections of some squares.
pub(super) struct SolutionWriter {
    tiling: Tiling,
    side: u64,
    sections: BTreeMap<Corner, Section>,
}

fn name_of((top, left): Corner) -> String {
    section_name(Rect { top, left, height: 1, width: 1 })
}

impl SolutionWriter {
    pub fn new(tiling: Tiling, side: usize) -> SolutionWriter {
        SolutionWriter { tiling, side: side as u64, sections: BTreeMap::new() }
    }

    pub fn add(&mut self, map: &Map, tile: TileId, output: &[u8]) {
        let section = self.sections.entry(corner_around(self.tiling.rect(tile), self.side)).or_default();
        section.0.insert(tile, Bytes::copy_from_slice(map.unmask(output).unwrap_or_default()));
    }

    /// The content of a raster's section, once the tiles of its piece have come.
    pub fn section(mut self, piece: Rect) -> Bytes {
        self.sections.remove(&(piece.top, piece.left)).unwrap_or_default().encode()
    }

    /// Stores the index, and the sections that no painter has, as parts of a version.
    pub fn publish(
        self,
        index: &Index,
        version: &seamline_publish::Draft,
        contents: &mut Contents,
    ) -> Result<(), OutputError> {
        let sections = self.sections.iter().map(|(&corner, section)| (name_of(corner), section.encode()));
        let index = (INDEX.into(), sealed(&serde_json::to_vec(index).expect("it is JSON")));
        put(version, &Vec::from_iter(sections.chain([index]))).map(|parts| contents.parts.extend(parts))
    }
}

/// `None` if the version has none that this release can use.
pub(crate) fn read_index(parent: &Parent) -> Result<Option<Index>, OutputError> {
    let content = parent.read_extras(&[INDEX], u64::MAX)?.remove(0);
    Ok(content.and_then(|content| serde_json::from_slice(unsealed(&content)?).ok()))
}

/// The content of each section. `None` if any is damaged.
pub(crate) fn read_sections(parent: &Parent, index: &Index) -> Result<Option<Vec<(Corner, Bytes)>>, OutputError> {
    let squares = seamline_raster::rects::parts(index.shape.rect(), index.section_side, index.section_side);
    let named = squares.map(|Rect { top, left, .. }| ((top, left), name_of((top, left))));
    let stored = Vec::from_iter(named.filter(|(_, name)| parent.find(Area::Extras, name).is_some()));
    let contents = parent.read_extras(&Vec::from_iter(stored.iter().map(|(_, name)| &**name)), u64::MAX)?;
    let sound =
        |((corner, _), content): (_, Option<Bytes>)| Some((corner, content.filter(|it| unsealed(it).is_some())?));
    Ok(stored.into_iter().zip(contents).map(sound).collect())
}
