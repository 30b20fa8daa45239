//! Saves an answer that could not be written where it was to go, so that the last step of a long job does not lose it.

use std::path::{Path, PathBuf};

use seamline_job::{Beginning, Destination};
use seamline_node::Client;
use seamline_node::api::JobId;

use crate::commands::results::fetch;
use crate::failure::Failure;
use crate::frontend::Frontend;

/// Writes the result of a job that ran in this process into a new folder of the local disk, and gives its files.
pub fn save(client: &Client, job: JobId, to: &Destination, frontend: &mut impl Frontend) -> Result<String, Failure> {
    let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
    let folder = tempfile::Builder::new().prefix("seamline-unpublished-").permissions(private).tempdir();
    let folder = folder.map_err(|why| Failure::Failed(why.to_string()))?;
    let mut names = Vec::new();
    let local = to.with_paths(|path: &Path| {
        let mut name = folder.path().join(path.file_name().unwrap_or_default());
        if names.contains(&name) {
            name = PathBuf::from(format!(
                "{}/{}-{}",
                folder.path().display(),
                names.len(),
                name.file_name().unwrap_or_default().display()
            ));
        }
        names.push(name.clone());
        name
    });
    let answer = fetch(&mut Some(Beginning::now(&local)), client, job, local, None, frontend)?;
    let _ = folder.keep();
    Ok(answer.files)
}

/// The failure to write, together with what has become of the answer.
pub fn with_whereabouts(failure: &Failure, whereabouts: Result<String, Failure>) -> Failure {
    Failure::Failed(match whereabouts {
        Ok(words) => format!("{}\n{words}", failure.reason()),
        Err(second) => format!("{}\nnor could the answer be saved in TMPDIR: {}", failure.reason(), second.reason()),
    })
}
