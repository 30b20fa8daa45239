//! The files of an update: its parent's, with the labels, the confidence and the proof of the tiles that have woken.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use bytes::Bytes;
use seamline_grid_labeling::ProofAssembler;
use seamline_io::OutputError;
use seamline_model::{Label, Rect, TileId, Tiling};
use seamline_publish::{Contents, Log, Parent};
use seamline_raster::{Edit, MapDraft, Provenance, PublishedMap, cache, rects, together};
use serde_json::{Value, json};

use super::confidence::{Confidence, Measure};
use super::labels::{PublishedLabels, check_unedited, is_unedited};
use super::proof::{Index, pixels_with_data, tiles_of};
use super::tally::Tally;
use super::tree::{Corner, Leaf, Tree, corner_of};
use super::{Destination, Layer, Written, garbled};
use crate::model::{FAR_REACH, Ground};
use crate::update::Update;
use crate::{About, Map, Task};

/// A commit records by this key which result it belongs to.
pub(crate) const RESULT: &str = "result";

/// By this one it names the claim of its OUT, so that a confidence can be told to be that of a map. Two runs may have the
/// same result, and yet another confidence.
pub(crate) const RUN: &str = "run";

/// By this one it records the [name](name_of) of the update that has made it.
pub(super) const UPDATE: &str = "update";

/// Tells an update, at the event that its files belong to, from all others of its parent.
fn name_of(update: &Update, report: &Value) -> String {
    let text = json!([update, report["round"], report["status"], report["digest"]]).to_string();
    format!("{:.32}", blake3::hash(text.as_bytes()).to_hex())
}

impl Destination {
    /// The names of its files, if each still is what this very update has published. Its parent is then no longer at OUT,
    /// so it could not be written again.
    pub fn holds_update(&self, task: &Task, report: &Value) -> Result<Option<(String, Written)>, OutputError> {
        let (Task::UpdateGrid(update), None) = (task, self.window) else { return Ok(None) };
        let mut found = Vec::new();
        for Layer { path, measure, .. } in self.layers() {
            let is_its_own =
                |about: &Value| about[UPDATE] == name_of(update, report) && about["measure"] == json!(measure);
            match Log::read(&path)?.parent()?.filter(|it| is_its_own(&it.version.about)) {
                Some(own) if is_unedited(&own)? => found.push((own.log.place().to_string(), own.version.about)),
                _ => return Ok(None),
            }
        }
        let (names, (out, about)) = (Vec::from_iter(found.iter().map(|it| &*it.0)).join(" and "), found.swap_remove(0));
        Ok(Some((names, Written::of_raster(out, &about))))
    }
}

pub(super) struct Revision {
    update: Update,
    path: PathBuf,
    tiling: Tiling,
    map: Map,
    /// The outputs of the tiles that have woken, or whose small patches have changed.
    woken: BTreeMap<TileId, Bytes>,
    /// How far beyond the tiles whose model has changed a measure may change.
    reach: u64,
    ground: Option<Ground>,
    pub threads: usize,
    /// OUT, if that has the update already, so that only its measures are written.
    pub in_place: Option<Written>,
}

/// A revision, and the version that it starts from.
pub(super) struct Revising<'a> {
    revision: &'a Revision,
    pub parent: Parent,
    index: Index,
    labels: PublishedLabels,
}

impl Revision {
    pub fn new(update: &Update, path: PathBuf, model: &About, tiling: Tiling) -> Revision {
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
        let (update, map, reach) = (update.clone(), model.map.clone(), model.ground.map_or(0, |_| FAR_REACH));
        Revision {
            update,
            path,
            tiling,
            map,
            woken: BTreeMap::new(),
            reach,
            ground: model.ground,
            threads,
            in_place: None,
        }
    }

    /// Whether its job's model may lack the files that are far from the change.
    pub fn is_named(&self) -> bool {
        self.update.is_named
    }

    /// The job's tiles.
    pub fn tiles(&self) -> Vec<TileId> {
        (0..self.update.members().count()).map(TileId).collect()
    }

    pub fn write(&mut self, member: TileId, output: &[u8]) {
        if !output.is_empty() {
            self.woken.insert(self.update.members().tile(member), Bytes::copy_from_slice(output));
        }
    }

    /// Fails unless OUT still has the version that the update was made from, or its own if that is in place. If the `known`
    /// log is out of date, the commit finds that.
    pub fn open(&self, known: &Log, report: &Value) -> Result<Revising<'_>, OutputError> {
        let (origin, path) = (self.update.origin(), self.path.display().to_string());
        let other_map =
            || OutputError::Unusable(format!("the job is an update of another map than {path}; name that one"));
        let is_known = self.in_place.is_none() && known.current().is_some_and(|it| it.number == origin.version);
        let parent = if is_known { known.clone() } else { Log::read(&self.path)? }.parent()?.ok_or_else(other_map)?;
        let is_its_own = self.in_place.is_some() && parent.version.about[UPDATE] == name_of(&self.update, report);
        if parent.version.number > origin.version && !is_its_own {
            return Err(OutputError::Overtaken {
                path,
                by: parent.version.author.to_string(),
                since: "this update began",
            });
        }
        let is_the_parent =
            parent.version.number == origin.version && parent.version.about[RESULT] == self.update.parent();
        let index = Index::of(&parent)?.filter(|_| is_the_parent || is_its_own).ok_or_else(other_map)?;
        let labels = PublishedLabels::open(&parent, &index).map_err(|error| parent.unless_replaced(error))?;
        Ok(Revising { revision: self, parent, index, labels })
    }

    fn labels_of(&self, tile: TileId, output: &[u8]) -> Result<(Rect, Vec<Label>), OutputError> {
        let rect = self.tiling.rect(tile);
        Ok((rect, self.map.decode_labels(output, rect).ok_or_else(|| garbled(&self.path, tile))?))
    }

    /// The labels of the woken tiles that touch a block.
    fn patches(&self, block: Rect) -> impl Iterator<Item = Result<(Rect, Vec<Label>), OutputError>> {
        let tiles = block.intersection(self.tiling.shape().rect()).into_iter().flat_map(|it| self.tiling.covering(it));
        tiles.filter_map(|tile| Some(self.labels_of(tile, self.woken.get(&tile)?)))
    }

    fn patch(&self, block: Rect, labels: &mut [Label]) -> Result<(), OutputError> {
        self.patches(block).try_for_each(|patch| patch.map(|(rect, new)| rects::copy((&new, rect), (labels, block), 1)))
    }

    fn rects(&self) -> Vec<Rect> {
        self.woken.keys().map(|&tile| self.tiling.rect(tile)).collect()
    }

    /// The tiles whose measures may have changed although their model has not. Trust is no part of that.
    fn unproved(&self) -> impl Iterator<Item = TileId> {
        let may_have_data = |&tile: &TileId| self.map.coverage.share(self.tiling.rect(tile)) > 0.0;
        (self.reach > 0).then(|| self.update.plan.suspects.iter()).into_iter().flatten().filter(may_have_data)
    }
}

impl Revising<'_> {
    pub fn name(&self, report: &Value) -> String {
        name_of(&self.revision.update, report)
    }

    /// What the map's commit has recorded, if that is the update's own.
    pub fn map_in_place(&self) -> Option<&Value> {
        self.revision.in_place.as_ref().map(|_| &self.parent.version.about)
    }

    /// Gives the next version's index what it keeps of the parent's.
    pub fn hand_down(&self, index: &mut Index) {
        if self.revision.update.is_named {
            index.inherit_versions(&self.index, self.revision.woken.keys().copied().chain(self.revision.unproved()));
        }
    }

    /// The next version of an array.
    pub fn array(&self, version: &seamline_publish::Draft) -> Result<Contents, OutputError> {
        let PublishedLabels::Array(array) = &self.labels else { unreachable!("its ending says that it is one") };
        version.adopt(
            &array.revised(self.revision.woken.iter().map(|(&tile, output)| self.revision.labels_of(tile, output)))?,
        )
    }

    /// That of a raster of labels.
    pub fn raster(&self, map: &MapDraft, provenance: &Provenance) -> Result<Contents, OutputError> {
        let PublishedLabels::Raster(old) = &self.labels else { unreachable!("its ending says that it is one") };
        let revision = self.revision;
        let repaint = &|block, labels: &mut [u8]| revision.patch(block, labels);
        old.revise(map, Edit { rects: &revision.rects(), repaint, threads: revision.threads }, provenance)
    }

    /// That of a raster beside the labels. All of it is painted, unless what is there belongs to the parent.
    pub fn measure(
        &self,
        map: &MapDraft,
        (measure, model): (Measure, &dyn Confidence),
        provenance: &Provenance,
    ) -> Result<Contents, OutputError> {
        let (revision, extent) = (self.revision, self.index.shape.rect());
        let found = Log::read(map.draft.log.place().to_string().as_ref())?.parent().ok().flatten();
        let own = found.filter(|it| {
            it.version.about[RESULT] == self.parent.version.about[RESULT]
                && it.version.about.get(RUN).is_some_and(|run| *run == self.parent.version.about[RUN])
                && it.version.about["measure"] == json!(measure)
                && self.index.is_of_this_engine()
                && self.index.ground.map(|it| it.is_foreign) == revision.ground.map(|it| it.is_foreign)
                && it.is_as_written().unwrap_or(false)
        });
        let repaint = &|block: Rect, values: &mut [u8]| {
            let _reader = cache::Reader::new(model.reading_bytes());
            let paint = |(rect, labels): (Rect, Vec<Label>), values: &mut [u8]| {
                let found = model.of_labels(measure, rect, &labels);
                let found = found.map_err(|why| map.output.failed(std::io::Error::other(why)))?;
                rects::copy((bytemuck::cast_slice(&found), rect), (values, block), size_of::<f32>());
                Ok(())
            };
            if own.is_some() && revision.reach == 0 {
                return revision.patches(block).try_for_each(|patch| paint(patch?, values));
            }
            let rect = block.intersection(extent).expect("a block has pixels");
            let mut labels = self.labels.read(&[rect], 1)?.remove(0);
            revision.patch(rect, &mut labels)?;
            paint((rect, labels), values)
        };
        let near = revision.rects().into_iter().map(|rect| rect.grown(revision.reach, extent));
        let near = near.chain(revision.unproved().map(|tile| revision.tiling.rect(tile)));
        let rects = if own.is_some() { near.collect() } else { map.output.pieces() };
        let old = PublishedMap::new(map.output.clone(), own.clone())?;
        let mut contents = old.revise(map, Edit { rects: &rects, repaint, threads: revision.threads }, provenance)?;
        own.iter().try_for_each(|own| own.bequeath(&map.draft, &mut contents))?;
        Ok(contents)
    }

    /// The parent's tree, and the leaves that have changed. By now all that OUT keeps of the parent has been copied, so an
    /// edit that has come in the meantime is found too.
    pub fn leaves(&self, version: &seamline_publish::Draft) -> Result<(Tree, Vec<(Corner, Leaf)>), OutputError> {
        let (Revision { update, tiling, map, woken, path, threads, .. }, index) = (self.revision, &self.index);
        let with_firsts =
            |&tile: &TileId| tiling.neighbours(tile).filter(|it| !it.0.is_first()).map(|it| it.1).chain([tile]);
        let touched =
            BTreeSet::from_iter(woken.keys().flat_map(with_firsts)).into_iter().map(|tile| index.square_of(tile));
        let squares = BTreeMap::from_iter(touched.map(|square| (corner_of(square), square)));
        let damaged = || version.log.unusable("its proof is damaged");
        let read = || {
            let mut tree = Tree::of(&self.parent, index)?.ok_or_else(damaged)?;
            let old = tree.leaves(&self.parent, &squares.keys().copied().collect())?.ok_or_else(damaged)?;
            Ok::<_, OutputError>((tree, old))
        };
        let check = || check_unedited(&self.parent.afresh(), index, update.origin().total, *threads);
        let (checked, found) = together(check, read);
        let (tree, old) = checked.and(found)?;
        let mut proofs = BTreeMap::new();
        for leaf in old.values() {
            proofs.extend(leaf.section().ok_or_else(damaged)?.tiles);
        }
        let mut assembler = ProofAssembler::new(update.prover().ok_or_else(|| garbled(path, TileId(0)))?, proofs);
        for (&tile, output) in woken {
            let pixels = pixels_with_data(&self.revision.labels_of(tile, output)?.1, map.hole(index.shape.labels));
            let own = map.unmask(output).ok_or_else(|| garbled(path, tile))?;
            if !own.is_empty() {
                assembler.add(tile, own, pixels).ok_or_else(|| garbled(path, tile))?;
            }
            assembler.add_merged(tile, map.merged(output));
        }
        let revise = |(corner, square)| {
            let tally = old.get(&corner).map_or(Some(Tally::default()), Leaf::tally);
            let tally = tally.filter(|_| matches!(self.labels, PublishedLabels::Raster(_)));
            let tally = tally.map(|tally| self.recounted(square, tally)).transpose()?;
            Ok((corner, Leaf::new(tally.as_ref(), &assembler.section(tiles_of(*tiling, square)).encode())))
        };
        Ok((tree, squares.into_iter().map(revise).collect::<Result<_, OutputError>>()?))
    }

    /// The tally of a square, from that which it had in the parent.
    fn recounted(&self, square: Rect, mut tally: Tally) -> Result<Tally, OutputError> {
        let Revision { tiling, woken, threads, map, .. } = self.revision;
        let tiles = Vec::from_iter(tiles_of(*tiling, square).filter(|tile| woken.contains_key(tile)));
        let before = self.labels.read(&Vec::from_iter(tiles.iter().map(|&tile| tiling.rect(tile))), *threads)?;
        let hole = map.hole(self.index.shape.labels);
        for (tile, before) in tiles.into_iter().zip(before) {
            let (rect, after) = self.revision.labels_of(tile, &woken[&tile])?;
            tally.add(&Tally::of(rect, &after, hole));
            tally.subtract(&Tally::of(rect, &before, hole));
        }
        Ok(tally)
    }
}
