//! The labels of a map that we have published, in any format.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use seamline_grid_labeling::{Total, digest_of, digest_with_holes};
use seamline_io::{CodeTable, Finished, OutputError, Staged, access};
use seamline_model::report::Digest;
use seamline_model::{Label, Pixels, Rect, Shape};
use seamline_publish::Parent;
use seamline_raster::{PublishedMap, Raster, rects, side_by_side};

use super::Layer;
use super::proof::{Index, pixels_with_data, tiles_of};
use super::tree::Tree;
use crate::{About, Form, Task};

pub(crate) enum PublishedLabels {
    Raster(Box<PublishedMap>),
    Array(LabelArray),
}

/// A `.npy` file.
pub(crate) struct LabelArray {
    path: PathBuf,
    file: File,
    shape: Shape,
    codes: CodeTable,
    /// Where its values begin.
    start: u64,
}

fn failed(path: &Path, cause: io::Error) -> OutputError {
    OutputError::Failed { path: path.display().to_string(), cause }
}

impl PublishedLabels {
    pub fn open(parent: &Parent, index: &Index) -> Result<PublishedLabels, OutputError> {
        let path = PathBuf::from(parent.log.place().to_string());
        if super::is_raster(&path) {
            let model = About { map: index.map.clone(), ..About::new(String::new(), Form::Grid(index.shape)) };
            let output = Layer { path, window: None, measure: None, part: None }
                .output(&Task::LabelGrid(index.config), &model)?;
            return Ok(PublishedLabels::Raster(PublishedMap::new(output, Some(parent.clone()))?.into()));
        }
        let file = access::inspect_output(|| access::open(&path)).map_err(|cause| failed(&path, cause))?;
        let (shape, codes) = (index.shape, index.map.legend.code_table());
        let size = file.metadata().map_err(|cause| failed(&path, cause))?.len();
        let start = size.saturating_sub(shape.pixels() << u8::from(codes.is_wide()));
        Ok(PublishedLabels::Array(LabelArray { path, file, shape, codes, start }))
    }

    /// Those of each of some rectangles.
    pub fn read(&self, wanted: &[Rect], threads: usize) -> Result<Vec<Vec<Label>>, OutputError> {
        match self {
            PublishedLabels::Raster(map) => map.labels(wanted, threads),
            PublishedLabels::Array(array) => side_by_side(wanted, threads, |&rect| array.read(rect)),
        }
    }
}

/// Refuses a map whose labels another program has changed. If only its bytes differ, as they do once GDAL has added
/// statistics, all its labels are read to find out. `total` is that of its proof.
pub(crate) fn check_unedited(parent: &Parent, index: &Index, total: Total, threads: usize) -> Result<(), OutputError> {
    let proved = index.digests().map(|[_, it]| (it, total.pixels));
    let digest: TileDigest = match index {
        _ if !index.map.min_pixels.is_empty() => |rect, labels, _| digest_of(rect, labels),
        _ if index.digests_holes() => digest_with_holes,
        _ => digest_without_holes,
    };
    let finds_them = |read: Option<Reader>| read.and_then(|read| census(&read, index, digest, threads)) == proved;
    // An update reads and keeps the blocks as we wrote them, so the same labels in another layout will not do.
    if parent.is_as_written()? || (finds_them(any_reader(parent, index)) && finds_them(own_reader(parent, index))) {
        return Ok(());
    }
    let why = match parent.is_lost() {
        true => "its last version was lost or edited before it was in place",
        false => "another program has edited, rewritten or removed it",
    };
    Err(parent.unless_replaced(OutputError::Unusable(format!(
        "{} cannot be updated: {why}, so its proof no longer holds; \
         give corrections as --pins, and leave out --update once. What is there is then kept as a version",
        parent.log.place()
    ))))
}

/// Whether a version is as it was written, or has at least the labels of its proof.
pub(super) fn is_unedited(version: &Parent) -> Result<bool, OutputError> {
    let Some(index) = Index::of(version)? else { return version.is_as_written() };
    let Some(tree) = Tree::of(version, &index)? else { return version.is_as_written() };
    match check_unedited(version, &index, tree.total_without(&Default::default()), 1) {
        Err(OutputError::Unusable(_)) => Ok(false),
        checked => checked.map(|()| true),
    }
}

/// What must be added to a map's digest for that to cover its holes.
pub(crate) fn missing_digest(
    parent: &Parent,
    index: &Index,
    total: Total,
    threads: usize,
) -> Result<Digest, OutputError> {
    if index.digests_holes() || total.pixels == index.shape.pixels() {
        return Ok(Digest::default());
    }
    let of_holes: TileDigest = |rect, labels, hole| {
        digest_with_holes(rect, labels, hole)
            .merge(Digest(digest_without_holes(rect, labels, hole).0.map(u128::wrapping_neg)))
    };
    let found = own_reader(parent, index).and_then(|read| census(&read, index, of_holes, threads));
    let unread = || parent.unless_replaced(parent.log.failed(io::Error::other("its labels cannot be read")));
    Ok(found.ok_or_else(unread)?.0)
}

/// Takes a tile, its labels, and the one that stands for no data.
type TileDigest = fn(Rect, &[Label], Option<Label>) -> Digest;

fn digest_without_holes(tile: Rect, labels: &[Label], hole: Option<Label>) -> Digest {
    digest_of(tile, &Vec::from_iter(labels.iter().map(|&label| if Some(label) == hole { 0 } else { label })))
}

/// Gives the labels of each of some rectangles.
type Reader = Box<dyn Fn(&[Rect]) -> Option<Vec<Vec<Label>>> + Sync>;

fn own_reader(parent: &Parent, index: &Index) -> Option<Reader> {
    let labels = PublishedLabels::open(parent, index).ok()?;
    Some(Box::new(move |rects| labels.read(rects, 1).ok()))
}

/// Sees OUT as other programs do.
fn any_reader(parent: &Parent, index: &Index) -> Option<Reader> {
    let (name, hole) = (parent.log.place().to_string(), index.map.hole(index.shape.labels));
    if !seamline_raster::is_raster(&name) {
        return own_reader(parent, index);
    }
    let open = || Raster::describe(&name)?.open();
    let image = access::inspect_output(open).ok().filter(|it| (it.extent(), it.bands()) == (index.shape.rect(), 1))?;
    let classes = index.map.legend.classes_by_code(index.shape.labels);
    let read = move |&rect: &Rect| -> Option<Vec<Label>> {
        let mut pixels = Pixels::default();
        access::inspect_output(|| image.read(rect, &mut pixels)).ok()?;
        let label = |(&code, is_valid): (&f32, bool)| if is_valid { *classes.get(code as usize)? } else { hole };
        pixels.values.iter().zip(pixels.valid).map(label).collect()
    };
    Some(Box::new(move |rects| rects.iter().map(&read).collect()))
}

/// The digest of the labels that a reader finds, and how many pixels have one.
fn census(read: &Reader, index: &Index, digest: TileDigest, threads: usize) -> Option<(Digest, u64)> {
    const SIDE_MAX: usize = 4096;
    let (tiling, hole, side) = (index.tiling(), index.map.hole(index.shape.labels), index.section_side.min(SIDE_MAX));
    let add = |a: (Digest, u64), b: (Digest, u64)| (a.0.merge(b.0), a.1 + b.1);
    let of_tile = |(&rect, labels): (&Rect, Vec<Label>)| {
        (digest(rect, &labels, hole), u64::from(pixels_with_data(&labels, hole)))
    };
    let of_square = |&square: &Rect| {
        let rects = Vec::from_iter(tiles_of(tiling, square).map(|tile| tiling.rect(tile)));
        Ok::<_, ()>(rects.iter().zip(read(&rects).ok_or(())?).map(of_tile).fold(Default::default(), add))
    };
    let squares = Vec::from_iter(rects::parts(index.shape.rect(), side, side));
    side_by_side(&squares, threads, of_square).ok()?.into_iter().reduce(add)
}

impl LabelArray {
    fn place_of(&self, y: u64, x: u64) -> u64 {
        self.start + ((rects::index(self.shape.rect(), y, x) as u64) << u8::from(self.codes.is_wide()))
    }

    fn read(&self, rect: Rect) -> Result<Vec<Label>, OutputError> {
        let row_bytes = rect.width << u8::from(self.codes.is_wide());
        let mut stored = vec![0; rect.height * row_bytes];
        for (y, row) in (rect.top..).zip(stored.chunks_exact_mut(row_bytes)) {
            self.file.read_exact_at(row, self.place_of(y, rect.left)).map_err(|cause| failed(&self.path, cause))?;
        }
        Ok(self.codes.decode(stored, self.shape.labels))
    }

    /// A copy in which some rectangles have other labels.
    pub fn revised(
        &self,
        patches: impl Iterator<Item = Result<(Rect, Vec<Label>), OutputError>>,
    ) -> Result<Finished, OutputError> {
        let staged = Staged::create(&self.path, self.place_of(self.shape.height, 0))?;
        staged.write(|mut copy| io::copy(&mut &self.file, &mut copy))?;
        for patch in patches {
            let (rect, labels) = patch?;
            for (y, row) in (rect.top..).zip(labels.chunks_exact(rect.width)) {
                staged.write(|copy| copy.write_all_at(&self.codes.encode(row), self.place_of(y, rect.left)))?;
            }
        }
        staged.finish()
    }
}
