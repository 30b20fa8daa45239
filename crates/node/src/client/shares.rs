//! How much of a labeling each class has, for a summary.

use seamline_job::Task;
use seamline_model::{LABELS_MAX, TileId};
use serde::Serialize;

use super::Client;
use crate::api::{Error, JobId};
use crate::tiles;

/// No more tiles are counted, nor more pixels unless one tile has more.
const TILES_MAX: usize = 512;
const PIXELS_MAX: usize = 1 << 25;

/// The classes that a labeling has.
#[derive(Serialize)]
pub struct Shares {
    /// Each one's name and its share of the pixels with data, the commonest first.
    pub classes: Vec<(String, f64)>,
    /// Whether only some tiles were counted.
    pub is_sampled: bool,
}

impl Client {
    /// Those of a job's best answer, if that is the labeling of a grid.
    pub fn shares(&self, job: JobId) -> Result<Option<Shares>, Error> {
        let best = self.best(job)?;
        let (Task::LabelGrid(_), Some(tiling), map) = (&best.task, best.task.tiling(&best.model), &best.model.map)
        else {
            return Ok(None);
        };
        let (all, most) = (tiling.tiles() as usize, (PIXELS_MAX / tiling.rect(TileId(0)).area()).clamp(1, TILES_MAX));
        // An odd stride falls in step with no power of two.
        let spread = (0..tiling.tiles()).step_by((all / (most * most)) | 1).map(TileId);
        let covered: Vec<_> = spread.filter(|&tile| map.coverage.share(tiling.rect(tile)) > 0.0).collect();
        let stride = covered.len().div_ceil(most) | 1;
        let (wanted, mut pixels): (Vec<_>, _) = (covered.into_iter().step_by(stride).collect(), [0u64; LABELS_MAX]);
        let outputs = |wanted| self.place.outputs(job, best.round, wanted);
        self.wait(tiles::read(&wanted, best.output_bytes, outputs, |tile, output| {
            let labels = map.decode_labels(output, tiling.rect(tile)).ok_or_else(tiles::left_out)?;
            labels.chunk_by(u8::eq).for_each(|run| pixels[usize::from(run[0])] += run.len() as u64);
            Ok::<_, Error>(())
        }))??;
        let pixels = &pixels[..tiling.shape().labels];
        let name = |class: usize| map.legend.names().nth(class).map_or_else(|| format!("class {class}"), String::from);
        let share = |class: usize| (name(class), pixels[class] as f64 / pixels.iter().sum::<u64>() as f64);
        let mut classes: Vec<_> = (0..pixels.len()).filter(|&class| pixels[class] > 0).map(share).collect();
        classes.sort_by(|a, b| b.1.total_cmp(&a.1));
        Ok(Some(Shares { classes, is_sampled: stride > 1 || all >= 2 * most * most }))
    }
}
