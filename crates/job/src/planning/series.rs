//! Plans the update of a series. Its tiles find out for themselves what has changed.

use seamline_io::OutputError;
use seamline_model::{InputError, TileId};
use seamline_publish::Log;
use seamline_raster::{Calibration, side_by_side};

use super::{Planned, refusals};
use crate::model::Packed;
use crate::output::{Index, RUN, solution};
use crate::update::{SeriesPlan, SeriesUpdate, UPDATE};
use crate::{BLOB_BYTES_MAX, Beginning, Goal, Model, Settings, Task};

/// Plans the update of the maps that a command has found at OUT, and gives the model, with those of their scales of contrast
/// that still fit.
pub fn plan_series_update<E: From<InputError> + From<OutputError>>(
    beginning: &Beginning,
    settings: &Settings,
    mut model: Model,
    threads: usize,
) -> Result<(Model, Planned), E> {
    let (log, _) = beginning.log()?.finish_commit()?;
    let refusal = |why: &str| refusals::refusal(&log, why);
    let parent = log.parent()?.ok_or_else(|| refusal("Seamline has published no map there"))?;
    let no_solution = || refusal("it is not the first map of a whole series, or what was kept for updates is damaged");
    let index = solution::read_index(&parent)?.ok_or_else(no_solution)?;
    let mut settings = settings.clone();
    settings.entry("tile").or_insert(index.config.tile.into());
    let kept_if_it_fits = |(&kept, sampled): (&Calibration, _)| if kept.fits(&sampled) { kept } else { sampled };
    let calibrations = index.map.calibrations.iter().zip(model.about().map.calibrations).map(kept_if_it_fits);
    model.calibrate_dates(&Vec::from_iter(calibrations));
    let about = model.about();
    let (Task::LabelSeries(config), Some(dates)) = (Task::new(Goal::Label, &settings, &about)?, &about.map.dates)
    else {
        return Err(refusal("the input is no series").into());
    };
    refusals::check_alike(&log, &index, &Index::new(config, &about, index.section_side))?;
    if index.map.dates.as_ref().is_none_or(|old| old.held != dates.held) {
        return Err(refusal("it was made with another --hold").into());
    }
    for other in beginning.logs()?.iter().take(dates.written().len()) {
        let other = Log::read(other.place().to_string().as_ref())?;
        if other.current().is_none_or(|version| version.about[RUN] != parent.version.about[RUN]) {
            let why = format!("{} was not written together with it", other.place());
            return Err(parent.unless_replaced(refusal(&why)).into());
        }
        if !other.parent()?.map_or(Ok(false), |version| version.is_as_written())? {
            let why = format!(
                "another program has edited, rewritten or removed {}. Give corrections as --pins",
                other.place()
            );
            return Err(parent.unless_replaced(refusal(&why)).into());
        }
    }

    let (mut sections, mut blobs) = (std::collections::BTreeMap::new(), Vec::new());
    for (corner, content) in solution::read_sections(&parent, &index)?.ok_or_else(no_solution)? {
        let own = Vec::from_iter(content.chunks(BLOB_BYTES_MAX).map(|blob| content.slice_ref(blob)));
        sections.insert(corner, own.iter().map(|blob| blake3::hash(blob).to_string()).collect());
        blobs.extend(own);
    }
    let answer = parent.version.answer().ok_or_else(no_solution)?.into();
    let plan = SeriesPlan { version: parent.version.number, answer, section_side: index.section_side as u64, sections };
    let update = SeriesUpdate { config, plan: Packed::from(plan) };
    settings.insert(UPDATE.into(), serde_json::json!(update.plan));
    let series = about.series(model.open()?.grids().to_vec(), config)?;
    let tiles = Vec::from_iter((0..series.tiling().tiles()).map(TileId));
    let program = update.program_with(series, &blobs)?;
    let undone_pins = side_by_side(&tiles, threads, |&tile| program.undone_pins(tile))?.into_iter().flatten().collect();
    Ok((model, Planned { settings, blobs, undone_pins, ..Planned::default() }))
}
