//! Other writers leave out a chunk that is empty. Python's `predict` writes all that its plan names, so there it is lost.

use std::ops::Range;

use seamline_model::InputError;
use seamline_store::Place;
use serde::Deserialize;

use super::census::Census;
use super::surroundings;

const PLAN_FILE: &str = "predict.json";

/// That of a run which was limited to an area of interest.
#[derive(Deserialize)]
struct Plan {
    image_shape: [u64; 3],
    window: u64,
    /// With the windows numbered row by row, the first of each run that is made, and the first after it.
    runs: Vec<[u64; 2]>,
    /// If the windows are packed into shards, the same two for those.
    shard_side: Option<u64>,
    shard_runs: Option<Vec<[u64; 2]>>,
}

impl Plan {
    fn left_out(&self, [rows, columns]: &[Range<u64>; 2]) -> u64 {
        let (side, runs) = self.shard_side.zip(self.shard_runs.as_ref()).unwrap_or((self.window, &self.runs));
        let in_row = |row: u64| {
            let before = row.saturating_mul(self.image_shape[2].div_ceil(side.max(1)));
            let [start, end] = [columns.start, columns.end].map(|column| before.saturating_add(column));
            let near = runs[runs.partition_point(|run| run[1] <= start)..].iter();
            let made = near.take_while(|run| run[0] < end).map(|run| run[1].min(end).saturating_sub(run[0].max(start)));
            made.fold(end - start, u64::saturating_sub)
        };
        rows.clone().map(in_row).sum()
    }
}

/// Whether `predict` has written there. A store may deny what it lacks.
pub fn is_begun(store: &Place) -> bool {
    matches!(store.join(PLAN_FILE).open(), Ok(Some(_)))
}

pub fn check_has_all_windows(place: &Place, census: &Census) -> Result<(), InputError> {
    if census.absent == 0 {
        return Ok(());
    }
    let group = surroundings::group_of(place).filter(|_| place.file_name() == "probabilities");
    let store = group.as_ref().unwrap_or(place);
    if !is_begun(store) {
        return Ok(());
    }
    let plan = store.join(PLAN_FILE).text()?.and_then(|text| serde_json::from_str::<Plan>(&text.as_str()).ok());
    let missing = census.absent.saturating_sub(plan.map_or(0, |plan| plan.left_out(&census.span)));
    if missing > 0 {
        let fix = "copy it again, or repeat the call of predict that made it";
        return Err(place.invalid(format!("it lacks {missing} of its chunks; {fix}")));
    }
    Ok(())
}
