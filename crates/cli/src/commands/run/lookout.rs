//! A detached job gets its place in the order of writers only when the cluster accepts it. Until then its command
//! watches the outputs that it can see on a disk. It puts no marker there, since earlier jobs would give way to that.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use seamline_job::Destination;
use seamline_node::Client;

use crate::failure::Failure;

/// A file's number, size and time of modification.
type Stamp = (u64, u64, i64, i64);

/// The outputs, with what was at each when the command began.
pub struct Lookout(Vec<(PathBuf, Option<Stamp>)>);

fn stamp(output: &Path) -> Option<Stamp> {
    let mut file = output.metadata().ok()?;
    if file.is_dir() {
        file = output.join(".zmetadata").metadata().ok()?;
    }
    Some((file.ino(), file.size(), file.mtime(), file.mtime_nsec()))
}

impl Lookout {
    pub fn new(to: Option<&Destination>) -> Lookout {
        Lookout(to.into_iter().flat_map(Destination::paths).map(|path| (path.into(), stamp(path))).collect())
    }

    /// Fails if something has been published since. Where a job of this cluster writes, that may be its work, and an
    /// earlier job must not keep a later one out.
    pub fn check(&self, client: &Client) -> Result<(), Failure> {
        for (path, _) in self.0.iter().filter(|(path, before)| stamp(path).is_some_and(|now| Some(now) != *before)) {
            let outputs = client.jobs()?.into_iter().filter_map(|job| job.output);
            let mut of_jobs = outputs.flat_map(|output| output.confidence.into_iter().chain([output.path]));
            let real = path.canonicalize().ok();
            if real.is_some() && !of_jobs.any(|other| other.canonicalize().ok() == real) {
                let path = path.display();
                return Err(Failure::Failed(format!(
                    "another writer has published {path} since this command began, so the job was not submitted; \
                     run it again to replace that"
                )));
            }
        }
        Ok(())
    }
}
