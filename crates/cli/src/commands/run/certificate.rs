//! `--certificate`: claimed before any work, and made after all of it by replaying the job.

use std::path::{Path, PathBuf};

use seamline_grid_labeling::{Labeling, certify};
use seamline_io::{CertificateFile, Finished, OutputError, Size};
use seamline_job::{Model, PlainFile, Task};
use seamline_model::{Program, Round};
use serde_json::Value;

use crate::commands::open_grid;
use crate::failure::Failure;

pub struct Certificate {
    pub path: PathBuf,
    file: CertificateFile,
    pub place: PlainFile,
    labeling: Labeling,
    fraction_bits: u32,
}

impl Certificate {
    pub fn claim(
        path: &Path,
        place: Result<PlainFile, OutputError>,
        model: &Model,
        task: &Task,
        memory: Size,
    ) -> Result<Certificate, Failure> {
        let Task::LabelGrid(config) = task else {
            return Err(Failure::BadInput("--certificate is for the labeling of a grid; leave it out".into()));
        };
        let labeling = Labeling::new(open_grid(model, "--certificate")?, *config)?.with_isa(seamline_io::chosen_isa()?);
        let file = CertificateFile::create(path, labeling.tiling().shape()).map_err(Failure::from);
        let (file, ()) = Failure::both(file, check_room_to_certify(&labeling, memory))?;
        Ok(Certificate {
            path: path.into(),
            file,
            place: place?,
            labeling,
            fraction_bits: model.about().fraction_bits.unwrap_or(0),
        })
    }

    /// Proves the bound of a `done` event.
    pub fn finish(self, done: &Value) -> Result<(PlainFile, Finished), Failure> {
        let proof = certify(&self.labeling, done["bound_round"].as_u64().expect("the controller names it") as Round)?;
        Ok((self.place, self.file.finish(proof.shift + self.fraction_bits, &proof.right, &proof.down)?))
    }
}

/// To certify is to replay the job in memory, beside the multipliers: each tile's state, and its records of two rounds.
fn check_room_to_certify(labeling: &Labeling, available: Size) -> Result<(), Failure> {
    let needs = labeling.needs();
    let tiles =
        (needs.state_bytes + 2 * (needs.border_bytes + needs.output_bytes)).saturating_mul(labeling.tiles().into());
    let multipliers = CertificateFile::bytes(labeling.tiling().shape());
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
