//! An uploaded region graph: the pieces of its tiles, in bundles.

use std::sync::Arc;

use seamline_io::memory::Reservation;
use seamline_model::graph::{Graph, Header, Piece, Seams};
use seamline_model::{InputError, TileId};
use serde::{Deserialize, Serialize};

use super::unpack::Unpacker;
use super::{PIECES_MAX, Shelf};
use crate::Opened;

/// Small tiles are bundled up to about this much memory, since each blob costs a sync on three machines.
const BUNDLE_BYTES: u64 = 4 << 20;

/// The encoding of a piece is at most twice its memory, and this much for the lengths of its parts.
const PIECE_FRAME_BYTES: u64 = 4 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct GraphCut {
    seams: Seams,
    /// The tiles in a bundle.
    bundle: u32,
    /// What all bundles take, to judge by the one in the middle.
    #[serde(default)]
    pub bytes: u64,
}

impl GraphCut {
    /// The cut and its number of bundles, if the description will fit in a submission.
    pub fn plan(graph: &dyn Graph) -> Option<(GraphCut, u32)> {
        let (tiles, piece_bytes) = (graph.header().tiles, graph.header().piece_bytes());
        let pairs = (0..tiles).flat_map(|tile| graph.neighbours(TileId(tile)).into_iter().map(move |it| (tile, it.0)));
        let bundle = ((BUNDLE_BYTES / piece_bytes) as u32).clamp(tiles.div_ceil(PIECES_MAX / 2), tiles);
        let mut cut = GraphCut { seams: Seams::new(tiles, pairs), bundle, bytes: 0 };
        let middle = tiles / 2 / bundle;
        // A piece that cannot be read is reported when it is sent.
        let sample_bytes = cut.encode(graph, middle).map_or(0, |encoded| encoded.len());
        cut.bytes = (sample_bytes / cut.tiles(middle).len()) as u64 * u64::from(tiles);
        let is_short = serde_json::to_vec(&cut).is_ok_and(|text| text.len() <= 512 << 10);
        is_short.then_some((cut, tiles.div_ceil(bundle)))
    }

    pub fn encode(&self, graph: &dyn Graph, bundle: u32) -> Result<Vec<u8>, InputError> {
        let pieces = self.tiles(bundle).map(|tile| graph.read(tile)).collect::<Result<Vec<_>, _>>()?;
        let pieces: Vec<&Piece> = pieces.iter().map(Arc::as_ref).collect();
        Ok(postcard::to_stdvec(&pieces).expect("a piece can be encoded"))
    }

    /// The graph, and the memory of its largest bundle.
    pub fn open(&self, header: &Header, shelf: Shelf) -> Result<(Opened, u64), InputError> {
        let is_sound = self.seams.tiles() == header.tiles
            && (1..=header.tiles).contains(&self.bundle)
            && header.tiles.div_ceil(self.bundle) as usize == shelf.pieces();
        let bytes = header.piece_bytes().saturating_mul(self.bundle.into());
        if !is_sound || header.fraction_bits > 32 || bytes > 1 << 48 {
            return Err(shelf.invalid("its description breaks the limits of a model"));
        }
        let graph = UploadedGraph { cut: self.clone(), header: header.clone(), bundle_bytes: bytes, shelf };
        Ok((Opened::Graph(Arc::new(graph)), bytes))
    }

    fn tiles(&self, bundle: u32) -> impl ExactSizeIterator<Item = TileId> + use<> {
        (bundle * self.bundle..self.seams.tiles()).take(self.bundle as usize).map(TileId)
    }
}

struct UploadedGraph {
    cut: GraphCut,
    header: Header,
    shelf: Shelf,
    /// The most memory that a bundle holds.
    bundle_bytes: u64,
}

struct Bundle {
    pieces: Vec<Arc<Piece>>,
    _beyond_admission: Reservation,
}

impl UploadedGraph {
    fn decode(&self, bundle: u32) -> Result<Bundle, InputError> {
        let tiles = self.cut.tiles(bundle);
        let content = self.shelf.fetch(bundle, 2 * self.bundle_bytes + PIECE_FRAME_BYTES * tiles.len() as u64)?;
        // The header's figure leaves out the lists of the tables themselves.
        let room = self.bundle_bytes + self.bundle_bytes / 4 + PIECE_FRAME_BYTES;
        let mut unpacker = Unpacker::new(&self.shelf, &content, room);
        if unpacker.value::<usize>()? != tiles.len() {
            return Err(unpacker.broken());
        }
        let mut pieces = Vec::new();
        for tile in tiles {
            let piece = unpacker.piece()?;
            piece.check(&self.header, tile, self.cut.seams.of(tile)).map_err(|why| self.shelf.invalid(why))?;
            pieces.push(Arc::new(piece));
        }
        Ok(Bundle { pieces, _beyond_admission: unpacker.reservation })
    }
}

impl Graph for UploadedGraph {
    fn name(&self) -> &str {
        &self.shelf.name
    }

    fn header(&self) -> &Header {
        &self.header
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.cut.seams.of(tile).to_vec()
    }

    fn read(&self, tile: TileId) -> Result<Arc<Piece>, InputError> {
        let (bundle, place) = (tile.0 / self.cut.bundle, tile.0 % self.cut.bundle);
        Ok(self.shelf.cached(bundle, self.bundle_bytes, || self.decode(bundle))?.pieces[place as usize].clone())
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Upload, tests::upload};
    use super::*;
    use crate::{About, Form, Goal};

    #[test]
    fn each_piece_arrives_as_it_was_and_a_header_that_lies_is_bad_input() {
        let (original, good, blobs) = upload("regions:3000,seed=3", Goal::Label);
        let (original, copy) = (original.graph().unwrap(), good.open(blobs.clone()).unwrap().0);
        assert!(good.pieces() > 1);
        for tile in (0..original.header().tiles).map(TileId) {
            assert_eq!(copy.graph().unwrap().neighbours(tile), original.neighbours(tile));
            assert!(copy.graph().unwrap().read(tile) == original.read(tile));
        }
        let lies: [fn(&mut Header); 5] = [
            |header| header.tiles += 1,
            |header| header.variables = 7,
            |header| header.labels_max = 2,
            |header| header.largest.links = 1,
            |header| header.largest.labels = u64::MAX,
        ];
        for lie in lies {
            let mut header = original.header().clone();
            lie(&mut header);
            let upload = Upload { about: About { form: Form::Graph(header), ..good.about.clone() }, ..good.clone() };
            let read = upload.open(blobs.clone()).and_then(|(copy, _)| copy.graph().unwrap().read(TileId(0)));
            assert!(matches!(read, Err(InputError::Invalid(_))));
        }
    }
}
