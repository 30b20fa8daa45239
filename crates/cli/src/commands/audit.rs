//! `seamline audit`: the multipliers of one tile of a saved labeling, and the sums that were committed for it.

use std::path::PathBuf;

use seamline_grid_labeling::{Audit, AuditError, Certificate, Labeling, audit};
use seamline_io::CertificateFile;
use seamline_job::{Focus, Goal, PlainFile, Reading, Settings, Task};
use seamline_model::{Rect, Shape};
use serde_json::json;

use super::login::Cluster;
use super::{describe, open_grid};
use crate::failure::Failure;
use crate::terminal;

#[derive(clap::Args)]
pub struct Arguments {
    /// The job's name, its key, or the start of its id
    job: String,

    #[command(flatten)]
    on: Cluster,

    /// Any pixel of the tile
    #[arg(long, value_name = "ROW,COLUMN", value_parser = pixel)]
    at: (u64, u64),

    /// Where the multipliers go: a certificate for the tile and a pixel more all round
    #[arg(short, long, value_name = "TILE.npz")]
    output: PathBuf,

    /// Where this machine finds the job's model [default: where the job did]
    #[arg(long)]
    model: Option<String>,

    #[command(flatten, next_help_heading = "How the job read its model")]
    reading: Reading,
}

fn pixel(text: &str) -> Result<(u64, u64), &'static str> {
    let parse = |(row, column): (&str, &str)| Some((row.parse().ok()?, column.parse().ok()?));
    text.split_once(',').and_then(parse).ok_or("write a pixel as ROW,COLUMN, such as 70000,123")
}

pub fn run(arguments: Arguments) -> Result<(), Failure> {
    let Arguments { at: (row, column), output, .. } = arguments;
    let place = PlainFile::begin(&output);
    let client = arguments.on.connect()?;
    let job = client.find_instead(&arguments.job)?.map_or_else(|| client.find(&arguments.job), Ok)?;
    let best = client.best(job)?;
    let (Task::LabelGrid(config), Some(shape @ Shape { height, width, .. })) = (&best.task, best.model.shape()) else {
        return Err(Failure::BadInput(format!("job {job} does not label a grid, so it has no tile to audit")));
    };
    if row >= height || column >= width {
        return Err(Failure::BadInput(format!("{row},{column} does not lie inside the {height}x{width} grid")));
    }
    // The light cone of the tile and its neighbours grows by a tile a round at most.
    let (mut reading, reach) = (arguments.reading, (u64::from(best.round) + 2).saturating_mul(config.tile));
    let pixel = Rect { top: row, left: column, height: 1, width: 1 };
    reading.map.focus =
        Some(Focus { rect: pixel.grown(reach.min(height.max(width)), shape.rect()), calibration: None });
    let name = arguments.model.unwrap_or(best.status.model);
    let model = describe(&name, &reading, Goal::Label, &Settings::new())?;
    best.model.inputs.clone().and(model.about().inputs).check_apart([&*output].into_iter())?;
    if model.about().shape() != Some(shape) {
        return Err(Failure::BadInput(format!("{name} has another shape than job {job}; give its own --model")));
    }
    let labeling = Labeling::new(open_grid(&model, "audit")?, *config)?.with_isa(seamline_io::chosen_isa()?);
    let tiling = labeling.tiling();
    let tile = tiling.at(row / tiling.edge(), column / tiling.edge());
    let fetch = |tile| {
        let output = client.output(job, best.round, tile);
        output.map(|output| output.slice(..best.model.map.unmask(&output).map_or(0, <[u8]>::len)))
    };
    let Audit { ceiling, score, bound, certificate } = audit(&labeling, tile, fetch).map_err(|why| match why {
        AuditError::Fetch(error) => error.into(),
        AuditError::Input(error) => error.into(),
        AuditError::Differs(_) => Failure::Failed(format!("{why}; is {name} the job's model, and this its version?")),
    })?;
    let Certificate { shift, right, down, window, .. } = certificate;
    let shift = shift + model.about().fraction_bits.unwrap_or(0);
    let file = CertificateFile::create(
        &output,
        Shape { height: window.height as u64, width: window.width as u64, ..shape },
        None,
    )?;
    let mut place = place?;
    place.claim(false)?;
    place.publish(&file.finish(shift, &right, &down)?, None)?;

    let (round, rect) = (best.round, tiling.rect(tile));
    terminal::print(if arguments.on.json {
        let [ceiling, score, bound] = [ceiling, score, bound].map(|sum| sum as i64);
        let event = json!({"event": "audit", "round": round, "tile": rect, "window": window, "shift": shift,
            "ceiling": ceiling, "score": score, "bound": bound});
        event.to_string()
    } else {
        let [score, bound] = [score, bound].map(|sum| sum as f64 / f64::from(shift).exp2());
        let (top, left, output) = (rect.top, rect.left, output.display());
        format!(
            "the tile at {top},{left} replays as saved in round {round}: score {score}, bound {bound}\nwrote {output}"
        )
    })
}
