//! `--certificate`: claimed before any work, and made after all of it by replaying the job.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use seamline_grid_labeling::{LabelConfig, Labeling, certify, certify_until};
use seamline_io::{CertificateFile, Finished, OutputError, Size};
use seamline_job::{Model, PlainFile, Task};
use seamline_model::{Needs, Program, Round, Tiling};
use seamline_series::Series;
use seamline_series::update::Updating;
use serde_json::Value;

use crate::commands::open_grid;
use crate::failure::Failure;

pub struct Certificate {
    pub path: PathBuf,
    file: CertificateFile,
    pub place: PlainFile,
    method: Method,
    fraction_bits: u32,
    score_offset: f64,
}

/// How the multipliers are found.
enum Method {
    Replay(Box<Labeling>),
    ReplaySeries(Box<Series>),
    ReplaySeriesUpdate(Box<Updating>),
    /// That of one map cannot be replayed, since the inputs of its parent are gone. Its bound is proved anew by one of these,
    /// which have ever tighter tolerances and run only until their own bound is as good.
    Anew(Vec<Labeling>),
}

impl Method {
    /// With the job's own program's tiles and needs. `blobs` are those of an update's plan.
    fn of(model: &Model, task: &Task, blobs: &[Bytes]) -> Result<(Method, Tiling, Needs), Failure> {
        if let Some(config) = task.series_config() {
            let series = model.about().series(model.open()?.grids().to_vec(), config)?;
            let (tiling, needs) = (series.tiling(), series.needs());
            let method = match task {
                Task::UpdateSeries(update) => Method::ReplaySeriesUpdate(update.program_with(series, blobs)?.into()),
                _ => Method::ReplaySeries(series.into()),
            };
            return Ok((method, tiling, needs));
        }
        let Some(config) = task.label_config() else {
            return Err(Failure::BadInput("--certificate is for the labeling of a grid; leave it out".into()));
        };
        let (grid, isa) = (open_grid(model, "--certificate")?, seamline_io::chosen_isa()?);
        let with = |config| Labeling::new(grid.clone(), config).map(|labeling| labeling.with_isa(isa));
        let (labeling, LabelConfig { tolerance, tile, .. }) = (with(config)?, config);
        let usual = LabelConfig { tolerance: 0.0, tile, ..LabelConfig::default() };
        let tries = [
            LabelConfig { tolerance: tolerance / 4.0, ..usual },
            LabelConfig { tile: tile.max(LabelConfig::default().tile), ..usual },
            usual,
            LabelConfig { tile: (labeling.tiling().edge() * 3).div_ceil(4), ..usual },
            // A map that has stalled in one update after another has had more rounds than any of those.
            LabelConfig { patience: Some(usual.max_rounds), ..usual },
        ];
        let (tiling, needs) = (labeling.tiling(), labeling.needs());
        let method = match task {
            Task::UpdateGrid(_) => Method::Anew(tries.into_iter().map(with).collect::<Result<_, _>>()?),
            _ => Method::Replay(labeling.into()),
        };
        Ok((method, tiling, needs))
    }
}

impl Certificate {
    pub fn claim(
        path: &Path,
        place: Result<PlainFile, OutputError>,
        (model, task): (&Model, &Task),
        blobs: &[Bytes],
        memory: Size,
    ) -> Result<Certificate, Failure> {
        let (method, tiling, needs) = Method::of(model, task, blobs)?;
        let dates = model.about().map.dates.map(|dates| dates.names.len());
        let file = CertificateFile::create(path, tiling.shape(), dates).map_err(Failure::from);
        let multipliers = CertificateFile::bytes(tiling.shape(), dates);
        let (file, ()) = Failure::both(file, check_room_to_certify(multipliers, tiling, needs, memory))?;
        Ok(Certificate {
            path: path.into(),
            file,
            place: place?,
            method,
            score_offset: model.about().score_offset,
            fraction_bits: model.about().fraction_bits.unwrap_or(0),
        })
    }

    /// Proves the bound of a `done` event.
    pub fn finish(self, done: &Value) -> Result<(PlainFile, Finished), Failure> {
        let in_model = |units: f64| units / (1u64 << self.fraction_bits) as f64 + self.score_offset;
        let is_enough = |_, report: &str| {
            let own = &serde_json::from_str::<Value>(report).expect("the controller writes JSON")["bound"];
            own.as_i64()
                .zip(done["bound"].as_i64())
                .map_or(own.as_f64().map(in_model) <= done["bound"].as_f64(), |(own, due)| own <= due)
        };
        let round = || done["bound_round"].as_u64().expect("the controller names it") as Round;
        let proofs = match &self.method {
            Method::Replay(labeling) => vec![certify(labeling, round())?],
            Method::ReplaySeries(series) => seamline_series::certify(&**series, round())?,
            Method::ReplaySeriesUpdate(update) => seamline_series::certify(&**update, round())?,
            Method::Anew(provers) => {
                vec![provers.iter().find_map(|it| certify_until(it, is_enough).transpose()).ok_or_else(|| {
                    Failure::Failed(
                        "no certificate was found for the update's bound; leave out --certificate or --update".into(),
                    )
                })??]
            }
        };
        let mut proofs = proofs.into_iter();
        let mut proof = proofs.next().expect("there is a date");
        for later in proofs {
            assert_eq!(later.shift, proof.shift, "all dates have one unit");
            proof.right.extend(later.right);
            proof.down.extend(later.down);
        }
        Ok((self.place, self.file.finish(proof.shift + self.fraction_bits, &proof.right, &proof.down)?))
    }
}

/// To certify is to replay the job in memory, beside the multipliers: each tile's state, and its records of two rounds.
fn check_room_to_certify(multipliers: u64, tiling: Tiling, needs: Needs, available: Size) -> Result<(), Failure> {
    let tiles =
        (needs.state_bytes + 2 * (needs.border_bytes + needs.output_bytes)).saturating_mul(tiling.tiles().into());
    let needed = Size(multipliers.saturating_add(tiles).saturating_add(needs.workspace_bytes));
    if needed > available {
        let (needed, available) = (needed.exactly(), available.exactly());
        let fix = "leave out --certificate, or allow more --memory";
        return Err(Failure::Refused(format!(
            "memory: the certificate needs {needed}, and {available} are available; {fix}"
        )));
    }
    Ok(())
}
