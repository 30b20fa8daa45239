//! Writes any grid as a model folder.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use seamline_model::{Grid, InputError, Patch, Rect, Shape};

use super::array::{ArrayFile, Value};
use super::{Finished, OutputError};

/// The size of the patches that are copied: wide for long writes, and tall enough that their rims cost little.
const PATCH_ROWS: u64 = 16;
const PATCH_COLUMNS: u64 = 1024;

const NAMES: [&str; 4] = ["scores.npy", "right.npy", "down.npy", "penalty.npy"];

/// Writes `grid` into `folder`, which exists and holds no model yet. `progress` is told each patch's pixels.
///
/// Scores are int16, and so are the strengths if they fit. `scores.npy` appears last. Of two writers, the one that is first
/// to put `right.npy` there has the folder.
pub fn export<E>(grid: &dyn Grid, folder: &Path, threads: usize, progress: &(dyn Fn(u64) + Sync)) -> Result<(), E>
where
    E: From<InputError> + From<OutputError> + Send,
{
    for path in NAMES.iter().map(|name| folder.join(name)) {
        let failed = |cause| OutputError::Failed { path: path.display().to_string(), cause };
        if crate::access::look(&path).map_err(failed)?.is_some() {
            return Err(OutputError::Unusable(format!("{} exists already; name a new folder", path.display())).into());
        }
    }
    let [right, down, scores] = if i16::try_from(grid.strength_max()).is_ok() {
        FolderFiles::<i16>::create(folder, grid.shape())?.fill::<E>(grid, threads, progress)?
    } else {
        FolderFiles::<i32>::create(folder, grid.shape())?.fill::<E>(grid, threads, progress)?
    };
    let mut files = vec![right, down];
    if let Some(table) = grid.penalty() {
        let file = ArrayFile::<i32>::create(&folder.join("penalty.npy"), &[grid.shape().labels as u64; 2])?;
        file.write_at(0, bytemuck::cast_slice(table))?;
        files.push(file.finish()?);
    }
    Ok(files.into_iter().chain([scores]).try_for_each(Finished::publish_in_new_folder)?)
}

struct FolderFiles<Strength> {
    shape: Shape,
    scores: ArrayFile<i16>,
    right: ArrayFile<Strength>,
    down: ArrayFile<Strength>,
}

impl<Strength: Value + TryFrom<u32> + Sync> FolderFiles<Strength> {
    fn create(folder: &Path, shape: Shape) -> Result<Self, OutputError> {
        let Shape { height, width, labels } = shape;
        Ok(FolderFiles {
            shape,
            scores: ArrayFile::create(&folder.join("scores.npy"), &[height, width, labels as u64])?,
            right: ArrayFile::create(&folder.join("right.npy"), &[height, width - 1])?,
            down: ArrayFile::create(&folder.join("down.npy"), &[height - 1, width])?,
        })
    }

    fn fill<E>(self, grid: &dyn Grid, threads: usize, progress: &(dyn Fn(u64) + Sync)) -> Result<[Finished; 3], E>
    where
        E: From<InputError> + From<OutputError> + Send,
    {
        let next = AtomicU64::new(0);
        let work = || -> Result<(), E> {
            let mut patch = Patch::default();
            while let Some(rect) = self.patch_rect(next.fetch_add(1, Ordering::Relaxed)) {
                grid.read(rect, &mut patch)?;
                self.write(rect, &patch)?;
                progress(rect.area() as u64);
            }
            Ok(())
        };
        thread::scope(|scope| {
            let workers: Vec<_> = (0..threads.max(1)).map(|_| scope.spawn(work)).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("a worker does not panic"))
        })?;
        Ok([self.right.finish()?, self.down.finish()?, self.scores.finish()?])
    }

    fn patch_rect(&self, number: u64) -> Option<Rect> {
        let columns = self.shape.width.div_ceil(PATCH_COLUMNS);
        let (top, left) = (number / columns * PATCH_ROWS, number % columns * PATCH_COLUMNS);
        Rect { top, left, height: PATCH_ROWS as usize, width: PATCH_COLUMNS as usize }.intersection(self.shape.rect())
    }

    /// Writes a patch's scores, and the edges to the right of and below its pixels.
    fn write(&self, rect: Rect, patch: &Patch) -> Result<(), OutputError> {
        let Shape { height, width, labels } = self.shape;
        let narrow = |row: &[u32]| -> Vec<Strength> {
            row.iter().map(|&strength| strength.try_into().ok().expect("at most strength_max")).collect()
        };
        let edges_right = rect.width - usize::from(rect.right() == width);
        for (row, y) in (rect.top..rect.bottom()).enumerate() {
            let scores = &patch.scores[row * rect.width * labels..][..rect.width * labels];
            self.scores.write_at((y * width + rect.left) * labels as u64, scores)?;
            let right = &patch.across[row * (rect.width + 1) + 1..][..edges_right];
            self.right.write_at(y * (width - 1) + rect.left, &narrow(right))?;
            if y + 1 < height {
                let down = &patch.along[(row + 1) * rect.width..][..rect.width];
                self.down.write_at(y * width + rect.left, &narrow(down))?;
            }
        }
        Ok(())
    }
}
