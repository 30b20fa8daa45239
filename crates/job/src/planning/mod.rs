//! Plans an update: finds where the inputs may have changed since a map was made, and packs what the tiles there inherit.

mod again;
mod named;
mod refusals;
mod series;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use seamline_grid_labeling::update::{Cause, Inheritance, Origin, members, within_reach};
use seamline_grid_labeling::{Edges, LabelConfig, TileProof, Total};
use seamline_io::OutputError;
use seamline_model::planes::{Scores, Values};
use seamline_model::report::Status;
use seamline_model::{Grid, InputError, Planes, Rect, TileId, Tiling};
use seamline_publish::{Log, Parent};
use seamline_raster::{Legend, Stamps, side_by_side, together};

use crate::model::{InputLayer, Packed, Role};
use crate::output::{Corner, Index, PublishedLabels, RESULT, Tree, check_unedited, corner_of, missing_digest};
use crate::update::{IS_NAMED, KEEPS_FAR_LABELS, PARENT_DIGEST, Plan, TileSet, UPDATE};
use crate::{BLOB_BYTES_MAX, Beginning, Focus, Goal, Model, Settings, Task};
pub use named::Change;
pub use series::plan_series_update;

/// The heirs of about so many pixels make a batch, unless there would be too many batches.
const BATCH_PIXELS: u64 = 4 << 20;
const BATCHES_MAX: usize = 2048;

/// The labels of so many batches are read at a time.
const BATCHES_AT_ONCE: usize = 16;

/// The proofs of so many rings of tiles are read at once: around an edit, and around a tile beyond those that is in reach.
const RINGS_ON_LAND: u64 = 3;
const RINGS_AT_SEA: u64 = 24;

/// What makes a request an update.
#[derive(Default)]
pub struct Planned {
    /// The request's settings.
    pub settings: Settings,
    /// What the nodes must be sent.
    pub blobs: Vec<Bytes>,
    /// Where pins of the parent are gone, or have another class.
    pub undone_pins: Vec<Rect>,
    /// Whether the model's numbers need another quantum than the parent's, so that every tile wakes.
    pub is_outdated: bool,
    /// Whether the parent's proof lacks the versions of its inputs, so that every tile is read.
    pub lacks_versions: bool,
}

/// What a command asks of an update.
pub struct UpdateRequest<'a> {
    /// The logs of its outputs, when it began.
    pub beginning: &'a Beginning,
    /// Those of its job.
    pub settings: &'a Settings,
    /// All changes of the model and the guide. Without any, their files are compared with the parent's.
    pub changes: &'a [Change],
    /// Whether it needs the whole model all the same, as it does for a confidence or a certificate.
    pub needs_whole_model: bool,
    /// On how many threads it may be planned.
    pub threads: usize,
}

/// Which tiles take part in an update of one model.
struct Scope {
    grid: Arc<dyn Grid>,
    is_outdated: bool,
    /// Whether it goes by the user's word.
    is_named: bool,
    suspects: BTreeSet<TileId>,
    debtors: BTreeSet<TileId>,
    /// Whether every tile must be read, for its offset.
    recounts: bool,
    heirs: Vec<TileId>,
}

/// The parent's proof, as far as it has been read.
struct Proof<'a> {
    parent: &'a Parent,
    index: &'a Index,
    tree: Tree,
    /// The squares whose leaves have been asked for.
    read: BTreeSet<Corner>,
    tiles: BTreeMap<TileId, TileProof>,
}

/// Plans the update of the map that a command has found at OUT, and gives the model, with that map's scales of contrast
/// if they still fit.
///
/// `describe` may be told the only pixels that will be read.
pub fn plan_update<E: From<InputError> + From<OutputError>>(
    UpdateRequest { beginning, settings, changes, needs_whole_model, threads }: UpdateRequest,
    describe: impl Fn(Option<Focus>) -> Result<Model, E>,
) -> Result<(Model, Planned), E> {
    let whole = (changes.is_empty() || needs_whole_model).then(|| describe(None)).transpose()?;
    let log = beginning.log()?;
    whole.iter().try_for_each(|model| config_for::<E>(log, settings, model).map(drop))?;
    let parent = log.parent()?.ok_or_else(|| refusals::refusal(log, "Seamline has published no map there"))?;
    let index = Index::of(&parent)?.ok_or_else(|| refusals::no_proof(log))?;
    // The default tile may have changed since the map was made.
    let mut settings = settings.clone();
    settings.entry("tile").or_insert(index.config.tile.into());
    let unmerged = || refusals::refusal(log, "it was fetched before its small patches were merged");
    let ([reported, written_digest], tiling) = (index.digests().ok_or_else(unmerged)?, index.tiling());
    let named = changes.iter().map(|change| change.pixels(&index)).collect::<Result<Vec<_>, _>>()?;
    let named = (!named.is_empty()).then(|| Vec::from_iter(named.into_iter().flatten()));

    // A change of a small part is no change of the whole guide's scale, which would be dear to sample.
    let is_wide = |rects: &Vec<Rect>| {
        let area = |rect: &Rect| rect.height as u128 * rect.width as u128;
        2 * rects.iter().map(area).sum::<u128>() > area(&tiling.shape().rect())
    };
    let is_sampled = named.as_ref().is_none_or(|rects| !index.map.calibration.is_empty() && is_wide(rects));
    let whole = if is_sampled && whole.is_none() { Some(describe(None)?) } else { whole };
    let sampled = whole.as_ref().filter(|_| is_sampled).map(|model| model.about().map.calibration);
    let calibration = sampled.filter(|sampled| !index.map.calibration.fits(sampled)).unwrap_or(index.map.calibration);

    let mut focus = named.as_ref().filter(|_| whole.is_none()).map(|rects| first_focus(tiling, rects));
    let describe = |focus: Option<_>| describe(focus.map(|rect| Focus { rect, calibration: Some(calibration) }));
    let mut model = whole.map_or_else(|| describe(focus), Ok)?;
    let check = |model: &mut Model| {
        let config = config_for::<E>(log, &settings, model)?;
        model.calibrate(calibration);
        Ok::<_, E>(refusals::check_alike(log, &index, &Index::new(config, &model.about(), index.section_side))?)
    };
    check(&mut model)?;
    let of_map = || together(|| Proof::open(&parent, &index), || parent.is_as_written());
    let ((proof, is_as_written), mut layers) = together(of_map, || model.layers(index.cell()));
    let mut proof = proof?;
    // Pins, a flat area or the parent's debt may lead beyond the focus. It only ever grows.
    let scope = loop {
        let scope = proof.scope::<E>(&model, &layers?, named.as_deref())?;
        let read = scope.heirs.iter().map(|&tile| tiling.rect(tile));
        let wider =
            focus.filter(|_| scope.is_named).map(|it| named::hull(read.chain(Some(it).filter(|it| it.area() > 1))));
        if wider == focus {
            break scope;
        }
        (focus, model) = (wider, describe(wider)?);
        check(&mut model)?;
        layers = model.layers(index.cell());
    };
    if !is_as_written? {
        check_unedited(&parent, &index, proof.total(&TileSet::default()), threads)?;
    }
    let digest = reported.merge(missing_digest(&parent, &index, proof.total(&TileSet::default()), threads)?);
    let Scope { grid, is_outdated, is_named, suspects, debtors, recounts, heirs } = scope;
    let read_first = if recounts { (0..tiling.tiles()).map(TileId).collect() } else { suspects.clone() };

    let cause = |tile| Cause { is_suspect: suspects.contains(&tile), is_outdated, is_in_debt: debtors.contains(&tile) };
    let batch = ((BATCH_PIXELS / tiling.edge().pow(2)) as usize).clamp(1, 1024).max(heirs.len().div_ceil(BATCHES_MAX));
    let (batches, undone_pins) = proof.batches::<E>(&heirs, batch, &cause, &*grid, threads)?;
    let (members, heirs) = (members(tiling, heirs.iter().copied()), TileSet::from_iter(heirs));
    let undone = (undone_pins.len() as u64, undone_pins.first().copied());
    let plan = Plan {
        origin: Origin { version: parent.version.number, total: proof.total(&heirs), digest, recounts, undone },
        parent: parent.version.about[RESULT].as_str().unwrap_or_default().into(),
        written_digest,
        edges: Edges::of(&*grid).encode(),
        members: members.into_iter().collect(),
        heirs,
        suspects: read_first.into_iter().collect(),
        batch: batch as u32,
        batches: batches
            .iter()
            .map(|blobs| blobs.iter().map(|blob| blake3::hash(blob).to_string()).collect())
            .collect(),
    };
    settings.insert(UPDATE.into(), serde_json::json!(Packed::from(plan)));
    // The release that has brought this mark has also let the classes' codes count in a report's digest.
    settings.extend((!index.keeps_masks).then(|| (PARENT_DIGEST.into(), reported.to_string().into())));
    settings.extend(is_named.then(|| (IS_NAMED.into(), true.into())));
    let keeps_far_labels = index.status == Some(Status::Converged) && !debtors.is_empty() && !is_outdated;
    settings.extend(keeps_far_labels.then(|| (KEEPS_FAR_LABELS.into(), true.into())));
    let (blobs, lacks_versions) = (batches.concat(), index.layers.is_none());
    Ok((model, Planned { settings, blobs, undone_pins, is_outdated, lacks_versions }))
}

fn config_for<E: From<InputError> + From<OutputError>>(
    log: &Log,
    settings: &Settings,
    model: &Model,
) -> Result<LabelConfig, E> {
    match Task::new(Goal::Label, settings, &model.about())? {
        Task::LabelGrid(config) => Ok(config),
        _ => Err(refusals::refusal(log, "only the labels of a grid can be").into()),
    }
}

/// The pixels that an update of these rectangles reads on ordinary land. Without any it is one pixel, until the pins tell more.
fn first_focus(tiling: Tiling, changed: &[Rect]) -> Rect {
    let touched = changed.iter().flat_map(|rect| tiling.covering(rect.grown(1, tiling.shape().rect())));
    let Ok(heirs) = within_reach(tiling, touched, |_| Ok::<_, std::convert::Infallible>(false));
    named::hull(heirs.into_iter().map(|tile| tiling.rect(tile)))
}

fn first_scores(grid: &dyn Grid) -> Result<Scores, InputError> {
    let mut planes = Planes::default();
    grid.planes(Rect { top: 0, left: 0, height: 1, width: 1 }, &mut planes).map(|()| planes.scores)
}

/// Whether the same files may have given other planes before [`Index::hashes_terms`].
fn has_other_hashes(grid: &dyn Grid, legend: &Legend) -> Result<bool, InputError> {
    let scores = first_scores(grid)?;
    let has_pins_in_logits = grid.has_pins() && scores.values.steps().is_some_and(|steps| !steps.is_curved());
    // Any table but a plain class tree may have been solved by the other kernel, which hashed what it had read.
    let borders = || grid.penalty().into_iter().flatten().filter(|&&penalty| penalty > 0);
    let has_table = borders().min().is_some_and(|least| borders().any(|it| it != least && *it != 2 * least));
    Ok(scores.has_terms() || has_pins_in_logits || has_table || legend.pairs_kept_apart().next().is_some())
}

/// Some tiles, with so many rings of others around them.
fn widened(tiling: Tiling, mut ring: Vec<TileId>, mut rings: u64) -> Vec<TileId> {
    let mut all = BTreeSet::from_iter(ring.iter().copied());
    while rings > 0 && !ring.is_empty() {
        let around = ring.into_iter().flat_map(|tile| tiling.covering(Inheritance::rect(tiling, tile)));
        (ring, rings) = (around.filter(|&tile| all.insert(tile)).collect(), rings - 1);
    }
    Vec::from_iter(all)
}

fn stamps_of(layers: &[InputLayer], role: Role) -> &Stamps {
    static NONE: std::sync::LazyLock<Stamps> = std::sync::LazyLock::new(Stamps::default);
    layers.iter().find(|layer| layer.role == role).map_or(&NONE, |layer| &layer.stamps)
}

/// The tiles within reach of what differs between two states of the inputs. The grid begins at their `corner`.
///
/// If the changes of the model and the guide are `named`, in the grid's own pixels, those two are not compared.
fn suspects(
    tiling: Tiling,
    [top, left]: [u64; 2],
    [old, new]: [&[InputLayer]; 2],
    named: Option<&[Rect]>,
) -> BTreeSet<TileId> {
    let (everywhere, window) =
        (Rect { top: 0, left: 0, height: 1 << 60, width: 1 << 60 }, Rect { top, left, ..tiling.shape().rect() });
    let dropped = old.iter().filter(|layer| new.iter().all(|other| other.role != layer.role));
    let mut tiles = BTreeSet::new();
    for layer @ &InputLayer { role, reach, .. } in new.iter().chain(dropped) {
        if let Some(rects) = named.filter(|_| layer.can_be_named()) {
            tiles.extend(rects.iter().flat_map(|rect| tiling.covering(rect.grown(reach, tiling.shape().rect()))));
            continue;
        }
        let differences = stamps_of(old, role).differences(stamps_of(new, role));
        for rect in differences.filter_map(|rect| rect.grown(reach, everywhere).intersection(window)) {
            tiles.extend(tiling.covering(Rect { top: rect.top - top, left: rect.left - left, ..rect }));
        }
    }
    tiles
}

impl<'a> Proof<'a> {
    fn open(parent: &'a Parent, index: &'a Index) -> Result<Proof<'a>, OutputError> {
        let mut tree = Tree::of(parent, index)?.ok_or_else(|| refusals::no_proof(&parent.log))?;
        if index.has_tree() && !tree.is_sound(parent)? {
            return Err(refusals::no_proof(&parent.log));
        }
        Ok(Proof { parent, index, tree, read: BTreeSet::new(), tiles: BTreeMap::new() })
    }

    /// Finds the tiles that may wake under a model with these layers, and reads their sections.
    fn scope<E: From<InputError> + From<OutputError>>(
        &mut self,
        model: &Model,
        layers: &[InputLayer],
        named: Option<&[Rect]>,
    ) -> Result<Scope, E> {
        let (index @ Index { config, .. }, tiling, about) = (self.index, self.index.tiling(), model.about());
        let grid = model.open()?.grid().expect("it is a grid").clone();
        let fingerprint = Edges::of(&*grid).fingerprint();
        if self.tree.fingerprints().any(|it| it.penalty != fingerprint.penalty) {
            return Err(refusals::refusal(&self.parent.log, "it was made with another penalty table").into());
        }
        let is_outdated = self.tree.fingerprints().any(|it| it != fingerprint)
            // Before the release of this mark, merging heeded neither `never_beside` nor the classes that are ruled out.
            || (!index.fills_holes && index.map.merging_reach() > 0)
            || about.fraction_bits != index.fraction_bits
            // The release of this mark has also rounded the scores of weights and of the filter anew.
            || (!index.hashes_terms && (model.weights_bytes() > 0 || index.map.calibration.filter_reach() > 0))
            || (!index.hashes_logits && matches!(first_scores(&*grid)?.values, Values::Bytes(..)))
            || (!index.hashes_terms && has_other_hashes(&*grid, &about.map.legend)?);

        let all = || (0..tiling.tiles()).map(TileId).collect::<BTreeSet<_>>();
        let may_fill = layers.iter().any(|layer| [Role::Pins, Role::Previous].contains(&layer.role));
        let has_other_model = !index.fills_holes && about.map.has_holes && may_fill;
        let is_rescaled = about.map.calibration != index.map.calibration;
        let old = index.layers.as_deref().filter(|_| !is_outdated && !has_other_model && !is_rescaled);
        let mut suspects = old.map_or_else(all, |old| suspects(tiling, model.corner(), [old, layers], named));
        if named.is_none() {
            suspects.extend(index.unversioned.iter());
        }
        // An upload gives the offset of each of its cells to one tile, which is the right one only if tiles are whole cells.
        let is_regular = config.tile.is_multiple_of(256) || (config.tile.is_power_of_two() && config.tile >= 32);
        let recounts = !is_regular && !model.files().is_empty();
        let debtors = self.debtors(config.tolerance)?;
        let seeds = if recounts { all() } else { &suspects | &debtors };
        self.read(widened(tiling, Vec::from_iter(seeds.iter().copied()), RINGS_ON_LAND).into_iter())?;
        let heirs = within_reach(tiling, seeds.into_iter(), |tile| self.is_flat(tile))?;
        let heirs = widened(tiling, heirs, about.map.merging_reach().div_ceil(tiling.edge()));
        self.read(heirs.iter().flat_map(|&tile| tiling.neighbours(tile)).map(|(_, other)| other))?;
        let is_named = named.is_some() && old.is_some();
        Ok(Scope { grid, is_outdated, is_named, suspects, debtors, recounts, heirs })
    }

    /// Reads the sections of some tiles.
    fn read(&mut self, tiles: impl Iterator<Item = TileId>) -> Result<(), OutputError> {
        let unknown = tiles.filter(|tile| !self.tiles.contains_key(tile));
        let corners = unknown.map(|tile| corner_of(self.index.square_of(tile)));
        let corners = corners.filter(|&corner| self.read.insert(corner)).collect();
        let damaged = || refusals::no_proof(&self.parent.log);
        for leaf in self.tree.leaves(self.parent, &corners)?.ok_or_else(damaged)?.into_values() {
            self.tiles.extend(leaf.section().ok_or_else(damaged)?.tiles);
        }
        Ok(())
    }

    fn is_flat(&mut self, tile: TileId) -> Result<bool, OutputError> {
        if !self.read.contains(&corner_of(self.index.square_of(tile))) {
            self.read(widened(self.index.tiling(), vec![tile], RINGS_AT_SEA).into_iter())?;
        }
        Ok(self.tiles.get(&tile).is_some_and(|proof| proof.is_flat))
    }

    /// That of the whole map. Its worst tile is none of the `heirs`.
    fn total(&self, heirs: &TileSet) -> Total {
        let of_tile = |(&tile, proof): (&TileId, &TileProof)| match heirs.number(tile) {
            Some(_) => proof.total(tile).without_worst(),
            None => proof.total(tile),
        };
        self.tiles.iter().map(of_tile).fold(self.tree.total_without(&self.read), Total::merge)
    }

    /// If the parent was cut short of the tolerance: its worst tiles, with several times the debt that the map has.
    fn debtors(&mut self, tolerance: f64) -> Result<BTreeSet<TileId>, OutputError> {
        const MARGIN: f64 = 4.0;
        let mut owed = MARGIN * self.total(&TileSet::default()).debt(tolerance);
        if owed <= 0.0 || self.index.status == Some(Status::Stalled) {
            return Ok(BTreeSet::new());
        }
        self.read((0..self.index.tiling().tiles()).map(TileId))?;
        let mut debts = Vec::from_iter(self.tiles.iter().map(|(&tile, proof)| (proof.debt(tolerance / 2.0), tile)));
        debts.sort_by(|a, b| b.0.total_cmp(&a.0));
        let needed = debts.into_iter().take_while(|&(debt, _)| debt > 0.0 && (owed > 0.0, owed -= debt).0);
        Ok(needed.map(|(_, tile)| tile).collect())
    }

    /// The blobs of each batch of so many heirs, and where the new `grid` undoes their pins.
    fn batches<E: From<InputError> + From<OutputError>>(
        &self,
        heirs: &[TileId],
        batch: usize,
        cause: &(dyn Fn(TileId) -> Cause + Sync),
        grid: &dyn Grid,
        threads: usize,
    ) -> Result<(Vec<Vec<Bytes>>, Vec<Rect>), E> {
        let (tiling, hole) = (self.index.tiling(), self.index.map.hole(self.index.shape.labels));
        let unless_replaced = |error| self.parent.unless_replaced(error);
        let map = PublishedLabels::open(self.parent, self.index).map_err(unless_replaced)?;
        let (mut batches, mut undone) = (Vec::new(), Vec::new());
        for heirs in heirs.chunks(batch * BATCHES_AT_ONCE) {
            let rects = Vec::from_iter(heirs.iter().map(|&tile| Inheritance::rect(tiling, tile)));
            let labels = map.read(&rects, threads).map_err(unless_replaced)?;
            let encode = |&(&tile, ref labels): &(&TileId, Vec<u8>)| {
                let inheritance = Inheritance::new(tiling, tile, cause(tile), (labels, hole), &self.tiles);
                let encoded = Bytes::from(postcard::to_stdvec(&inheritance).expect("it is plain data"));
                Ok::<_, InputError>((encoded, inheritance.undone_pins(tiling, tile, grid)?))
            };
            for found in side_by_side(&Vec::from_iter(heirs.iter().zip(labels)), threads, encode)?.chunks(batch) {
                undone.extend(found.iter().filter_map(|it| it.1));
                let encoded = &Vec::from_iter(found.iter().map(|it| &it.0));
                let content = Bytes::from(postcard::to_stdvec(encoded).expect("it is plain data"));
                batches.push(content.chunks(BLOB_BYTES_MAX).map(|blob| content.slice_ref(blob)).collect());
            }
        }
        Ok((batches, undone))
    }
}
