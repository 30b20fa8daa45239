//! The next version of a Zarr: a patch if one chunk differs and the others can stay, and otherwise a copy.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_io::OutputError;
use seamline_model::Rect;
use seamline_publish::{Area, Contents, Pack, Part};

use super::{Edit, PublishedMap};
use crate::write::{MapDraft, pack_name, zarr};
use crate::{rects, side_by_side};

/// So many packs are made at once. Each is held whole, and its maker waits for a store.
const PACKS_AT_ONCE: usize = 32;

impl PublishedMap {
    /// Adds the parts to `contents`. The `edit` changes no chunks but the `touched` ones.
    pub(super) fn revise_chunks(
        &self,
        map: &MapDraft,
        touched: &[Rect],
        edit: Edit,
        contents: Contents,
    ) -> Result<Contents, OutputError> {
        let (mut map, product) = (map.clone(), &self.output.product);
        let path_of = |chunk: Rect| zarr::chunk_path(product, (chunk.top, chunk.left));
        let has_pack =
            |piece| self.parent.as_ref().is_some_and(|it| it.find(Area::Extras, &pack_name(piece)).is_some());
        let has_chunks = |piece| product.chunks_of(piece).any(|chunk| self.chunks.contains_key(&path_of(chunk)));
        // A pack that is inherited must stay true, even where the map has been moved to a disk.
        let needs_pack = |&piece: &Rect| map.output.keeps_originals() || has_pack(piece);
        let mut packed = if map.output.keeps_originals() { product.pieces() } else { Vec::new() };
        packed.retain(|&piece| !has_pack(piece) && has_chunks(piece));
        let may_patch = self.can_be_patched && map.output.keeps_originals() && packed.is_empty();
        let side = product.piece_side();
        let piece_of = |chunk: Rect| rects::cell_around(chunk.top, chunk.left, (side, side), product.extent());
        let repainted = |&chunk: &Rect, is_wanted_anyway: bool| {
            let mut values = self.chunk(chunk)?;
            let before = (!is_wanted_anyway).then(|| blake3::hash(&values));
            (edit.repaint)(chunk, &mut values)?;
            let differs = before.is_none_or(|before| before != blake3::hash(&values));
            Ok::<_, OutputError>(differs.then(|| (chunk, Bytes::from(zarr::encode_chunk(&values, product)))))
        };
        if !map.output.keeps_originals() && !touched.iter().any(|&chunk| has_pack(piece_of(chunk))) {
            // A whole confidence may be painted, so no chunk waits.
            map.take_free_names()?;
            map.draft.make_room_for(&Part::Inner(path_of(product.extent())))?;
            let put = |chunk: &Rect| {
                let (_, content) = repainted(chunk, true)?.expect("it is wanted");
                map.draft.put_chunk(path_of(*chunk), content).map(|()| path_of(*chunk))
            };
            let own = side_by_side(touched, edit.threads, put)?;
            return Ok(Contents { parts: self.with_the_others(&map, own)?, ..contents });
        }

        let changed = side_by_side(touched, edit.threads, |chunk| repainted(chunk, touched.len() == 1))?;
        let mut changed = Vec::from_iter(changed.into_iter().flatten());
        packed.extend(changed.iter().map(|&(chunk, _)| piece_of(chunk)).filter(needs_pack));
        packed.sort_by_key(|piece| (piece.top, piece.left));
        packed.dedup();
        if changed.is_empty() {
            // A version has at least one part, and every map its first chunk.
            let first = Rect { top: 0, left: 0, height: product.chunk_side(), width: product.chunk_side() };
            changed.extend(self.stored_chunk(&path_of(first))?.map(|content| (first, content)));
        }
        let is_patch = may_patch && changed.len() == 1;
        if !is_patch {
            map.take_free_names()?;
        }
        let changed = BTreeMap::from_iter(changed.into_iter().map(|(chunk, content)| (path_of(chunk), content)));
        map.draft.make_room_for(&Part::Inner(path_of(product.extent())))?;
        let put = |&(path, content): &(&String, &Bytes)| map.draft.put_chunk(path.clone(), content.clone());
        side_by_side(&Vec::from_iter(&changed), edit.threads, put)?;
        let packs = side_by_side(&packed, PACKS_AT_ONCE, |&piece| self.put_pack(&map, piece, &changed))?;
        let own = Vec::from_iter(changed.into_keys());
        let chunks =
            if is_patch { own.into_iter().map(Part::Inner).collect() } else { self.with_the_others(&map, own)? };
        Ok(Contents { parts: [chunks, packs].concat(), is_patch, ..contents })
    }

    /// Copies the chunks that a version lacks, and gives all of them.
    fn with_the_others(&self, map: &MapDraft, own: Vec<String>) -> Result<Vec<Part>, OutputError> {
        let mut others = self.chunks.clone();
        own.iter().for_each(|path| drop(others.remove(path)));
        let others = Vec::from_iter(others.into_iter().map(|(path, place)| (Part::Inner(path), place)));
        map.draft.carry_over(&others)?;
        Ok(own.into_iter().map(Part::Inner).chain(others.into_iter().map(|(part, _)| part)).collect())
    }

    fn put_pack(&self, map: &MapDraft, piece: Rect, changed: &BTreeMap<String, Bytes>) -> Result<Part, OutputError> {
        let product = &self.output.product;
        let paths =
            Vec::from_iter(product.chunks_of(piece).map(|chunk| zarr::chunk_path(product, (chunk.top, chunk.left))));
        let original = |path: &String| {
            let content = changed.get(path).map_or_else(|| self.stored_chunk(path), |new| Ok(Some(new.clone())))?;
            Ok::<_, OutputError>(content.map(|content| (path.clone(), content)))
        };
        let content = Pack(side_by_side(&paths, paths.len(), original)?.into_iter().flatten().collect()).encode();
        let part = Part::InPlace(Area::Extras, pack_name(piece));
        map.draft.make_room_for(&part)?;
        map.draft.put(&part, &mut &*content, content.len() as u64).map(|()| part)
    }
}
