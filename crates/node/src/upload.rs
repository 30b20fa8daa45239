//! A model that the client sent to the cluster, for nodes that cannot read its files.
//!
//! What is sent is not the files but the grid, in square blocks, each a [`Patch`] and each one of the protocol's
//! replicated blobs. A tile's rows lie far apart in a file, so a tile would touch a hundred pieces of it; it touches
//! only its own few blocks. And any format that the client can read can be uploaded.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use seamline_io::Model;
use seamline_model::{EDGE_COST_MAX, Grid, InputError, LABELS_MAX, Patch, Rect, Shape, TileId, Tiling};
use seamline_protocol::{BlobId, Reply, Request};
use serde::{Deserialize, Serialize};

use crate::api::Error;
use crate::driver::Driver;

/// The most blocks whose names fit in a submission.
const BLOCKS_MAX: u32 = 9000;

/// How many blocks a node keeps for each of its threads: those of one tile of the usual size.
const CACHED_BLOCKS_PER_THREAD: usize = 4;

/// All that a node needs in order to read an uploaded model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    name: String,
    pub(crate) shape: Shape,
    penalty: Option<Vec<u32>>,
    strength_max: u32,
    pub(crate) fraction_bits: Option<u32>,
    /// The height and width of a block.
    block: u64,
    /// Each block's blob, in the order of [`Tiling`].
    pub(crate) blobs: Vec<String>,
}

impl Upload {
    /// Plans the upload of a model that is to be solved in tiles of this size. The plan will do for an estimate, and
    /// for a job once it has been [carried out](crate::Client::upload).
    pub fn plan(model: &Model, tile: u64) -> Result<Upload, Error> {
        let (grid, shape) = (model.open()?, model.shape());
        let sizes = (5..=20).filter_map(|power| Tiling::new(shape, 1 << power));
        let allowed =
            sizes.filter(|&blocks| largest_block_bytes(blocks) <= BlobId::BYTES_MAX && blocks.tiles() <= BLOCKS_MAX);
        let blocks = allowed.min_by_key(|blocks| blocks.edge().abs_diff(tile.min(1 << 20))).ok_or_else(|| {
            Error::Refused(format!("{} is too large to upload; put it at a path that every node can read", grid.name()))
        })?;
        Ok(Upload {
            name: grid.name().to_owned(),
            shape,
            penalty: grid.penalty().map(<[u32]>::to_vec),
            strength_max: grid.strength_max(),
            fraction_bits: model.fraction_bits(),
            block: blocks.edge(),
            blobs: vec![BlobId([0; 32]).to_string(); blocks.tiles() as usize],
        })
    }

    /// The blob of one block.
    pub(crate) fn encode(grid: &dyn Grid, block: Rect) -> Result<Bytes, InputError> {
        let mut patch = Patch::default();
        grid.read(block, &mut patch)?;
        let mut blob = Vec::with_capacity(block_bytes(block, grid.shape().labels));
        blob.extend(patch.scores.iter().flat_map(|score| score.to_le_bytes()));
        blob.extend(patch.across.iter().chain(&patch.along).flat_map(|strength| strength.to_le_bytes()));
        Ok(blob.into())
    }

    pub(crate) fn blobs(&self) -> Result<Vec<BlobId>, InputError> {
        self.blobs.iter().map(|blob| blob.parse().map_err(InputError::Invalid)).collect()
    }

    pub(crate) fn cache_bytes_per_thread(&self) -> u64 {
        self.blocks().map_or(0, |blocks| (CACHED_BLOCKS_PER_THREAD * largest_block_bytes(blocks)) as u64)
    }

    pub(crate) fn open(&self, driver: &Driver) -> Result<Arc<dyn Grid>, InputError> {
        let (driver, threads) = (driver.clone(), driver.threads());
        self.open_with(threads, move |blob| match driver.ask_blocking(Request::GetBlob(blob)) {
            Reply::Blob(content) => Ok(content),
            Reply::Refused(refusal) => Err(refusal.to_string()),
            other => Err(format!("a reply of the wrong kind: {other:?}")),
        })
    }

    fn open_with(
        &self,
        threads: usize,
        get: impl Fn(BlobId) -> Result<Bytes, String> + Send + Sync + 'static,
    ) -> Result<Arc<dyn Grid>, InputError> {
        let blocks = self.blocks().ok_or_else(|| self.invalid("its description breaks the limits of a model"))?;
        let (upload, blobs, cached_max) = (self.clone(), self.blobs()?, threads * CACHED_BLOCKS_PER_THREAD);
        Ok(Arc::new(UploadedGrid { upload, blocks, blobs, get, cache: Mutex::default(), cached_max }))
    }

    /// The blocks, if the description keeps all that a [`Grid`] promises. It came from a client, so it may not.
    pub(crate) fn blocks(&self) -> Option<Tiling> {
        let labels = Some(self.shape.labels).filter(|labels| (2..=LABELS_MAX).contains(labels))?;
        let blocks = Tiling::new(self.shape, self.block).filter(|_| self.block <= 1 << 20)?;
        let table = self.penalty.as_deref();
        let penalty_max = table.and_then(|table| table.iter().copied().max()).unwrap_or(1).max(1);
        let sound = table.is_none_or(|table| table.len() == labels * labels)
            && u64::from(self.strength_max.max(1)) * u64::from(penalty_max) <= u64::from(EDGE_COST_MAX)
            && blocks.tiles() as usize == self.blobs.len()
            && largest_block_bytes(blocks) <= BlobId::BYTES_MAX;
        sound.then_some(blocks)
    }

    fn invalid(&self, why: &str) -> InputError {
        InputError::Invalid(format!("{}, as uploaded: {why}; upload it again", self.name))
    }
}

fn block_bytes(block: Rect, labels: usize) -> usize {
    block.area() * labels * size_of::<i16>() + (2 * block.area() + block.height + block.width) * size_of::<u32>()
}

fn largest_block_bytes(blocks: Tiling) -> usize {
    block_bytes(blocks.rect(TileId(0)), blocks.shape().labels)
}

struct UploadedGrid<Get> {
    upload: Upload,
    blocks: Tiling,
    blobs: Vec<BlobId>,
    get: Get,
    /// The blocks read last, oldest first.
    cache: Mutex<VecDeque<(TileId, Bytes)>>,
    cached_max: usize,
}

impl<Get: Fn(BlobId) -> Result<Bytes, String>> UploadedGrid<Get> {
    fn block(&self, block: TileId) -> Result<Bytes, InputError> {
        if let Some((_, blob)) = self.cache.lock().unwrap().iter().find(|(cached, _)| *cached == block) {
            return Ok(blob.clone());
        }
        let blob = (self.get)(self.blobs[block.0 as usize]).map_err(|why| {
            InputError::Unreadable(format!("{}, as uploaded, cannot be read: {why}", self.upload.name))
        })?;
        if blob.len() != block_bytes(self.blocks.rect(block), self.upload.shape.labels) {
            return Err(self.upload.invalid("a block has the wrong size"));
        }
        let mut cache = self.cache.lock().unwrap();
        if cache.len() >= self.cached_max {
            cache.pop_front();
        }
        cache.push_back((block, blob.clone()));
        Ok(blob)
    }
}

impl<Get: Fn(BlobId) -> Result<Bytes, String> + Send + Sync> Grid for UploadedGrid<Get> {
    fn name(&self) -> &str {
        &self.upload.name
    }

    fn shape(&self) -> Shape {
        self.upload.shape
    }

    fn penalty(&self) -> Option<&[u32]> {
        self.upload.penalty.as_deref()
    }

    fn strength_max(&self) -> u32 {
        self.upload.strength_max
    }

    /// The blobs cannot change, but the files that they came from could, and a job's records must not tell them apart.
    fn can_change(&self) -> bool {
        true
    }

    fn read(&self, rect: Rect, patch: &mut Patch) -> Result<(), InputError> {
        let labels = self.upload.shape.labels;
        patch.resize(rect, labels);
        let wider = |rect: Rect| Rect { width: rect.width + 1, ..rect };
        let taller = |rect: Rect| Rect { height: rect.height + 1, ..rect };
        for id in self.blocks.covering(rect) {
            let (block, blob) = (self.blocks.rect(id), self.block(id)?);
            let (scores, strengths) = blob.split_at(block.area() * labels * size_of::<i16>());
            let (across, along) = strengths.split_at(wider(block).area() * size_of::<u32>());
            copy((scores, block), (&mut patch.scores, rect), labels, i16::from_le_bytes);
            copy((across, wider(block)), (&mut patch.across, wider(rect)), 1, u32::from_le_bytes);
            copy((along, taller(block)), (&mut patch.along, taller(rect)), 1, u32::from_le_bytes);
        }
        if patch.across.iter().chain(&patch.along).any(|&strength| strength > self.upload.strength_max) {
            return Err(self.upload.invalid("a strength is larger than its description allows"));
        }
        Ok(())
    }
}

/// Copies where two arrays overlap. Each covers a rectangle, with `depth` values to a cell.
fn copy<T, const N: usize>(
    (from, source): (&[u8], Rect),
    (to, target): (&mut [T], Rect),
    depth: usize,
    decode: impl Fn([u8; N]) -> T,
) {
    let Some(both) = source.intersection(target) else { return };
    let start = |rect: Rect, y: u64| ((y - rect.top) as usize * rect.width + (both.left - rect.left) as usize) * depth;
    for y in both.top..both.bottom() {
        let row = &mut to[start(target, y)..][..both.width * depth];
        row.iter_mut().zip(&from.as_chunks().0[start(source, y)..]).for_each(|(to, &from)| *to = decode(from));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    fn upload(grid: &dyn Grid) -> (Upload, HashMap<BlobId, Bytes>) {
        let plan = Upload::plan(&Model::describe(grid.name()).unwrap(), 32).unwrap();
        let blocks = plan.blocks().unwrap();
        let blobs: Vec<_> =
            (0..blocks.tiles()).map(|id| Upload::encode(grid, blocks.rect(TileId(id))).unwrap()).collect();
        let names = blobs.iter().map(|blob| BlobId::of(blob).to_string()).collect();
        (Upload { blobs: names, ..plan }, blobs.into_iter().map(|blob| (BlobId::of(&blob), blob)).collect())
    }

    #[test]
    fn any_rectangle_reads_as_in_the_original() {
        let grid = seamline_io::open("mosaic:70x101,seed=3").unwrap();
        let (upload, blobs) = upload(&*grid);
        let copy = upload.open_with(1, move |blob| Ok(blobs[&blob].clone())).unwrap();
        for (top, left, height, width) in
            [(0, 0, 70, 101), (31, 31, 2, 2), (32, 64, 32, 32), (69, 5, 1, 96), (9, 100, 60, 1)]
        {
            let (rect, mut wanted, mut found) = (Rect { top, left, height, width }, Patch::default(), Patch::default());
            grid.read(rect, &mut wanted).unwrap();
            copy.read(rect, &mut found).unwrap();
            assert!(wanted == found, "{rect:?}");
        }
    }

    #[test]
    fn a_description_that_lies_is_bad_input() {
        let grid = seamline_io::open("mosaic:40x40,seed=3").unwrap();
        let (good, blobs) = upload(&*grid);
        let shaped = |height, labels| Upload { shape: Shape { height, width: 40, labels }, ..good.clone() };
        let lies = [
            shaped(41, 180),
            shaped(u64::MAX, 180),
            shaped(40, 0),
            Upload { block: 0, ..good.clone() },
            Upload { strength_max: 1, ..good.clone() },
            Upload { strength_max: u32::MAX, ..good.clone() },
            Upload { penalty: Some(vec![1; 7]), ..good.clone() },
            Upload { blobs: vec!["?".into(); 4], ..good.clone() },
        ];
        for lie in lies {
            let blobs = blobs.clone();
            let opened = lie.open_with(1, move |blob| Ok(blobs[&blob].clone()));
            let read = opened.and_then(|grid| grid.read(grid.shape().rect(), &mut Patch::default()));
            assert!(matches!(read, Err(InputError::Invalid(_))), "{lie:?}");
        }
    }
}
