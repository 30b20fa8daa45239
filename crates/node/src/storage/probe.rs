//! A probe is an empty folder with a new name, beside an output. A machine that sees it shares that storage.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use seamline_io::{OutputError, access};
use seamline_job::{Destination, is_url, real_name};

const PREFIX: &str = ".seamline-probe-";

/// One that is so old was left by a node that died.
const LEFT_AFTER: Duration = Duration::from_secs(600);

pub(super) fn make(to: &Destination, nonce: u64) -> Result<(), OutputError> {
    for_each(to, nonce, |probe| fs::create_dir(&*access::to_write(probe)?)).map(drop)
}

pub(super) fn is_there(to: &Destination, nonce: u64) -> Result<bool, OutputError> {
    let look = |probe: &Path| match access::to_write(probe).and_then(|probe| probe.symlink_metadata()) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        found => found.map(|_| true),
    };
    Ok(!for_each(to, nonce, look)?.contains(&false))
}

/// Also removes those that were left, by the storage's own clock.
pub(super) fn remove(to: &Destination, nonce: u64) -> Result<(), OutputError> {
    let remove = |probe: &Path| {
        let probe = access::to_write(probe)?;
        let now = probe.symlink_metadata()?.modified()?;
        fs::remove_dir(&*probe)?;
        for entry in fs::read_dir(probe.with_file_name(".")).into_iter().flatten().flatten() {
            seamline_io::pulse::beat();
            let is_old = || entry.metadata().and_then(|it| it.modified()).is_ok_and(|then| then + LEFT_AFTER < now);
            if entry.file_name().to_string_lossy().starts_with(PREFIX) && is_old() {
                let _ = fs::remove_dir(entry.path());
            }
        }
        Ok(())
    };
    for_each(to, nonce, remove).map(drop)
}

fn for_each<T>(to: &Destination, nonce: u64, act: impl Fn(&Path) -> io::Result<T>) -> Result<Vec<T>, OutputError> {
    let beside = |(number, path): (usize, &Path)| {
        let outcome =
            real_name(path).and_then(|real| act(&real.with_file_name(format!("{PREFIX}{nonce:016x}-{number}"))));
        outcome.map_err(|why| OutputError::Unusable(format!("{} cannot be written: {why}", path.display())))
    };
    to.paths().filter(|path| !is_url(path)).enumerate().map(beside).collect()
}
