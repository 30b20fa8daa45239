//! The files that `label` leaves: claimed before any work, and published together after all of it.

use std::path::Path;

use seamline_io::{CertificateFile, LabelFile, Model, Size};
use seamline_model::{Program, Round};
use seamline_solve::{Labeling, certify};
use serde_json::Value;

use super::Arguments;
use crate::failure::Failure;
use crate::report::Reporter;

pub struct Outputs {
    /// To be given every tile.
    pub labels: LabelFile,
    certificate: Option<CertificateFile>,
    fraction_bits: u32,
    remark: String,
}

impl Outputs {
    pub fn claim(output: &Path, arguments: &Arguments, model: &Model, labeling: &Labeling) -> Result<Outputs, Failure> {
        check_is_no_input(output, model)?;
        let labels = LabelFile::create(output, model.shape().rect());
        let certificate = arguments.certificate.as_ref().map(|path| CertificateFile::create(path, model.shape()));
        let room =
            certificate.as_ref().map_or(Ok(()), |_| check_room_to_certify(labeling, arguments.resources.memory()));
        let (labels, certificate) = (labels.map_err(Failure::from), certificate.transpose().map_err(Failure::from));
        let ((labels, certificate), ()) = Failure::both(Failure::both(labels, certificate), room)?;

        let mut remark = format!("wrote {}", output.display());
        if labels.step() > 1 {
            remark += &format!(" (one row and column in {})", labels.step());
        }
        if let Some(path) = &arguments.certificate {
            remark += &format!(" and {}", path.display());
        }
        Ok(Outputs { labels, certificate, fraction_bits: model.fraction_bits().unwrap_or(0), remark })
    }

    /// Makes the certificate, if one is wanted, and puts the files in place. Returns a line that says so.
    pub fn publish(self, labeling: &Labeling, done: &Value, reporter: &mut Reporter) -> Result<String, Failure> {
        let labels = self.labels.finish()?;
        if let Some(file) = self.certificate {
            reporter.step("certifying", 0.0);
            let bound_round = done["bound_round"].as_u64().expect("the judge names it");
            let proof = certify(labeling, bound_round as Round)?;
            file.finish(proof.shift + self.fraction_bits, &proof.right, &proof.down)?.publish()?;
        }
        labels.publish()?;
        Ok(self.remark)
    }
}

fn check_is_no_input(output: &Path, model: &Model) -> Result<(), Failure> {
    let (Model::Folder(folder), Ok(target)) = (model, output.canonicalize()) else { return Ok(()) };
    let mut inputs =
        folder.files.iter().filter_map(|file| Path::new(&folder.path).join(&file.name).canonicalize().ok());
    if inputs.any(|input| input == target) {
        return Err(Failure::BadInput(format!("{} is part of the model; name another output", output.display())));
    }
    Ok(())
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
