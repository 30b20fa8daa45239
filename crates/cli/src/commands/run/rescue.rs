//! Saves an answer that could not be written where it was to go, so that the last step of a long job does not lose it.

use std::fs::File;
use std::io::{self, Seek};
use std::path::{Path, PathBuf};

use seamline_job::{Beginning, Destination, Prepared};
use seamline_node::Client;
use seamline_node::api::JobId;
use tempfile::TempDir;

use crate::commands::results::fetch;
use crate::failure::Failure;
use crate::frontend::Frontend;

fn private_folder() -> io::Result<TempDir> {
    let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
    tempfile::Builder::new().prefix("seamline-unpublished-").permissions(private).tempdir()
}

/// A temporary copy of a plain file that has not been published yet.
pub struct Copy {
    folder: TempDir,
    pub path: PathBuf,
}

impl Copy {
    pub fn of(prepared: &Prepared, to: &Destination) -> Result<Copy, Failure> {
        let copy = || -> io::Result<_> {
            let (folder, mut file) = (private_folder()?, prepared.file().ok_or(io::ErrorKind::NotFound)?);
            let path = folder.path().join(to.path.file_name().unwrap_or_default());
            let mut copy = File::create(&path)?;
            file.rewind()?;
            io::copy(&mut file, &mut copy)?;
            copy.sync_all().map(|()| Copy { folder, path })
        };
        copy().map_err(|why| Failure::Failed(format!("{} cannot be copied into TMPDIR: {why}", to.path.display())))
    }

    /// Lets it outlast the command, and gives its path.
    pub fn keep(self) -> PathBuf {
        let _ = self.folder.keep();
        self.path
    }
}

/// Writes the result of a job that ran in this process into a new folder of the local disk, and gives its files.
pub fn save(client: &Client, job: JobId, to: &Destination, frontend: &mut impl Frontend) -> Result<String, Failure> {
    let folder = private_folder().map_err(|why| Failure::Failed(why.to_string()))?;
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
