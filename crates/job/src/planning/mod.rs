//! Plans an update: finds where the inputs may have changed since a map was made, and packs what the tiles there inherit.

mod refusals;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use seamline_grid_labeling::update::{Cause, Inheritance, Origin, members, within_reach};
use seamline_grid_labeling::{Edges, Fingerprint, Section, TileProof, Total};
use seamline_io::OutputError;
use seamline_model::planes::{Scores, Values};
use seamline_model::report::Status;
use seamline_model::{Grid, InputError, Planes, Rect, TileId, Tiling};
use seamline_publish::Parent;
use seamline_raster::{Legend, Stamps, section_name, side_by_side, together};

use crate::model::{InputLayer, Packed, Role};
use crate::output::{Index, PublishedLabels, RESULT, check_unedited, missing_digest, section_heads};
use crate::update::{PARENT_DIGEST, Plan, TileSet, UPDATE};
use crate::{BLOB_BYTES_MAX, Beginning, Goal, Model, Settings, Task};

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
    /// Whether the inputs are known to be those of the parent.
    pub has_same_inputs: bool,
    /// Whether the parent's proof lacks the versions of its inputs, so that every tile is read.
    pub lacks_versions: bool,
}

/// The parent's proof, as far as it has been read.
struct Proof<'a> {
    parent: &'a Parent,
    index: &'a Index,
    /// Those of all sections, by their names.
    heads: BTreeMap<&'a str, (Fingerprint, Total)>,
    read: BTreeSet<String>,
    tiles: BTreeMap<TileId, TileProof>,
}

/// Plans the update of the map that a command has found at OUT. The model gets that map's scales of contrast.
pub fn plan_update<E: From<InputError> + From<OutputError>>(
    beginning: &Beginning,
    model: &mut Model,
    settings: &Settings,
    threads: usize,
) -> Result<Planned, E> {
    let log = beginning.log()?;
    let Task::LabelGrid(config) = Task::new(Goal::Label, settings, &model.about())? else {
        return Err(refusals::refusal(log, "only the labels of a grid can be").into());
    };
    let parent = log.parent()?.ok_or_else(|| refusals::refusal(log, "Seamline has published no map there"))?;
    let index = Index::of(&parent)?.ok_or_else(|| refusals::no_proof(log))?;
    let unmerged = || refusals::refusal(log, "it was fetched before its small patches were merged");
    let [reported, written_digest] = index.digests().ok_or_else(unmerged)?;
    model.calibrate(index.map.calibration);
    let about = model.about();
    refusals::check_alike(log, &index, &Index::new(config, &about, index.section_side))?;
    let of_map = || together(|| Proof::open(&parent, &index), || parent.is_as_written());
    let ((proof, is_as_written), layers) = together(of_map, || model.layers(index.cell()));
    let (mut proof, tiling) = (proof?, index.tiling());
    let grid = model.open()?.grid().expect("it is a grid").clone();
    let edges = Edges::of(&*grid);
    let fingerprints = || proof.heads.values().map(|head| head.0);
    if fingerprints().any(|it| it.penalty != edges.fingerprint().penalty) {
        return Err(refusals::refusal(log, "it was made with another penalty table").into());
    }
    let is_outdated = fingerprints().any(|it| it != edges.fingerprint())
        // Before the release of this mark, merging heeded neither `never_beside` nor the classes that are ruled out.
        || (!index.fills_holes && index.map.merging_reach() > 0)
        || about.fraction_bits != index.fraction_bits
        // The release of this mark has also rounded the scores of weights and of the filter anew.
        || (!index.hashes_terms && (model.weights_bytes() > 0 || index.map.calibration.filter_reach() > 0))
        || (!index.hashes_logits && matches!(first_scores(&*grid)?.values, Values::Bytes(..)))
        || (!index.hashes_terms && has_other_hashes(&*grid, &about.map.legend)?);
    if !is_as_written? {
        check_unedited(&parent, &index, proof.total(&TileSet::default()), threads)?;
    }

    let digest = reported.merge(missing_digest(&parent, &index, proof.total(&TileSet::default()), threads)?);

    let layers = layers?;
    let all = || (0..tiling.tiles()).map(TileId);
    let may_fill = layers.iter().any(|layer| [Role::Pins, Role::Previous].contains(&layer.role));
    let has_other_model = !index.fills_holes && about.map.has_holes && may_fill;
    let suspects = match index.layers.as_ref().filter(|_| !is_outdated && !has_other_model) {
        Some(old) => suspects(tiling, model.corner(), [old, &layers]),
        None => all().collect(),
    };
    // An upload gives the offset of each of its cells to one tile, which is the right one only if tiles are whole cells.
    let is_regular = config.tile.is_multiple_of(256) || (config.tile.is_power_of_two() && config.tile >= 32);
    let recounts = !is_regular && !model.files().is_empty();
    let read_first = if recounts { all().collect() } else { suspects.clone() };
    let debtors = proof.debtors(config.tolerance)?;
    let seeds = BTreeSet::from_iter(read_first.union(&debtors).copied());
    proof.read(widened(tiling, Vec::from_iter(seeds.iter().copied()), RINGS_ON_LAND).into_iter())?;
    let heirs = within_reach(tiling, seeds.into_iter(), |tile| proof.is_flat(tile))?;
    let heirs = widened(tiling, heirs, about.map.merging_reach().div_ceil(tiling.edge()));
    proof.read(heirs.iter().flat_map(|&tile| tiling.neighbours(tile)).map(|(_, other)| other))?;

    let cause = |tile| Cause { is_suspect: suspects.contains(&tile), is_outdated, is_in_debt: debtors.contains(&tile) };
    let batch = ((BATCH_PIXELS / tiling.edge().pow(2)) as usize).clamp(1, 1024).max(heirs.len().div_ceil(BATCHES_MAX));
    let (batches, undone_pins) = proof.batches::<E>(&heirs, batch, &cause, &*grid, threads)?;
    let (members, heirs) = (members(tiling, heirs.iter().copied()), TileSet::from_iter(heirs));
    let undone = (undone_pins.len() as u64, undone_pins.first().copied());
    let plan = Plan {
        origin: Origin { version: parent.version.number, total: proof.total(&heirs), digest, recounts, undone },
        parent: parent.version.about[RESULT].as_str().unwrap_or_default().into(),
        written_digest,
        edges: edges.encode(),
        members: members.into_iter().collect(),
        heirs,
        suspects: read_first.into_iter().collect(),
        batch: batch as u32,
        batches: batches
            .iter()
            .map(|blobs| blobs.iter().map(|blob| blake3::hash(blob).to_string()).collect())
            .collect(),
    };
    let mut settings = settings.clone();
    settings.insert(UPDATE.into(), serde_json::json!(Packed::from(plan)));
    // The release that has brought this mark has also let the classes' codes count in a report's digest.
    settings.extend((!index.keeps_masks).then(|| (PARENT_DIGEST.into(), reported.to_string().into())));
    Ok(Planned {
        settings,
        blobs: batches.concat(),
        undone_pins,
        is_outdated,
        has_same_inputs: suspects.is_empty(),
        lacks_versions: index.layers.is_none(),
    })
}

fn first_scores(grid: &dyn Grid) -> Result<Scores, InputError> {
    let mut planes = Planes::default();
    grid.planes(Rect { top: 0, left: 0, height: 1, width: 1 }, &mut planes).map(|()| planes.scores)
}

/// Whether the same files may have given other planes before [`Index::hashes_terms`].
fn has_other_hashes(grid: &dyn Grid, legend: &Legend) -> Result<bool, InputError> {
    let scores = first_scores(grid)?;
    let has_pins_in_logits = grid.has_pins() && scores.values.steps().is_some_and(|steps| !steps.is_curved());
    Ok(scores.has_terms() || has_pins_in_logits || legend.pairs_kept_apart().next().is_some())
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
fn suspects(tiling: Tiling, [top, left]: [u64; 2], [old, new]: [&[InputLayer]; 2]) -> BTreeSet<TileId> {
    let (everywhere, window) =
        (Rect { top: 0, left: 0, height: 1 << 60, width: 1 << 60 }, Rect { top, left, ..tiling.shape().rect() });
    let dropped = old.iter().filter(|layer| new.iter().all(|other| other.role != layer.role));
    let mut tiles = BTreeSet::new();
    for &InputLayer { role, reach, .. } in new.iter().chain(dropped) {
        let differences = stamps_of(old, role).differences(stamps_of(new, role));
        for rect in differences.filter_map(|rect| rect.grown(reach, everywhere).intersection(window)) {
            tiles.extend(tiling.covering(Rect { top: rect.top - top, left: rect.left - left, ..rect }));
        }
    }
    tiles
}

impl<'a> Proof<'a> {
    fn open(parent: &'a Parent, index: &'a Index) -> Result<Proof<'a>, OutputError> {
        let heads = section_heads(parent)?.ok_or_else(|| refusals::no_proof(&parent.log))?;
        Ok(Proof { parent, index, heads, read: BTreeSet::new(), tiles: BTreeMap::new() })
    }

    /// Reads the sections of some tiles.
    fn read(&mut self, tiles: impl Iterator<Item = TileId>) -> Result<(), OutputError> {
        let unknown = tiles.filter(|tile| !self.tiles.contains_key(tile));
        let names = Vec::from_iter(
            unknown.map(|it| section_name(self.index.square_of(it))).filter(|it| self.read.insert(it.clone())),
        );
        for bytes in
            self.parent.read_extras(&Vec::from_iter(names.iter().map(String::as_str)), u64::MAX)?.into_iter().flatten()
        {
            self.tiles.extend(Section::decode(&bytes).ok_or_else(|| refusals::no_proof(&self.parent.log))?.tiles);
        }
        Ok(())
    }

    fn is_flat(&mut self, tile: TileId) -> Result<bool, OutputError> {
        if !self.read.contains(&section_name(self.index.square_of(tile))) {
            self.read(widened(self.index.tiling(), vec![tile], RINGS_AT_SEA).into_iter())?;
        }
        Ok(self.tiles.get(&tile).is_some_and(|proof| proof.is_flat))
    }

    /// That of the whole map. Its worst tile is none of the `heirs`.
    fn total(&self, heirs: &TileSet) -> Total {
        let unread = self.heads.iter().filter(|(name, _)| !self.read.contains(**name)).map(|(_, head)| head.1);
        let of_tile = |(&tile, proof): (&TileId, &TileProof)| match heirs.number(tile) {
            Some(_) => proof.total(tile).without_worst(),
            None => proof.total(tile),
        };
        unread.chain(self.tiles.iter().map(of_tile)).fold(Total::default(), Total::merge)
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
