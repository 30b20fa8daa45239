//! A detached job's place among the writers of its output, which is that of its command's beginning.

use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

use seamline_job::{Destination, Positions, is_url};

use super::Client;
use crate::api::Error;

/// A reading that comes within this time counts as one of the beginning.
const PROMPT: Duration = Duration::from_secs(1);

/// For each kind of store, the beginnings of its names, and the variables that say how to sign in there.
const SIGN_INS: [(&[&str], &[&str]); 3] = [
    (&["s3://", "/vsis3/"], &["AWS_ACCESS_KEY_ID", "AWS_PROFILE"]),
    (&["gs://", "/vsigs/"], &["GOOGLE_APPLICATION_CREDENTIALS", "STORAGE_EMULATOR_HOST"]),
    (
        &["az://", "/vsiaz/"],
        &["AZURE_STORAGE_CONNECTION_STRING", "AZURE_STORAGE_ACCESS_KEY", "AZURE_STORAGE_SAS_TOKEN"],
    ),
];

/// Only the nodes need a way to a detached job's store, so this process does not search for one.
fn is_within_reach(path: &Path) -> bool {
    let name = path.to_string_lossy();
    let is_set = |variable: &&str| std::env::var_os(variable).is_some_and(|value| !value.is_empty());
    let signs_in = |(starts, variables): &(&[&str], &[&str])| {
        starts.iter().any(|start| name.starts_with(start)) && variables.iter().any(is_set)
    };
    !is_url(path) || SIGN_INS.iter().any(signs_in)
}

/// What this process reads of the logs. A store that does not answer at once may be another than the nodes'.
fn read_here(to: &Destination) -> Option<Positions> {
    if !to.paths().any(is_url) {
        return to.positions().ok();
    }
    to.paths().all(is_within_reach).then_some(())?;
    let ((sender, reading), to) = (mpsc::channel(), to.clone());
    std::thread::Builder::new().name("positions".into()).spawn(move || drop(sender.send(to.positions()))).ok()?;
    reading.recv_timeout(PROMPT).ok()?.ok()
}

impl Client {
    /// Reads the logs beside the output of a job that is yet to be submitted. It must come before anything that may take
    /// long, since the job will replace only what was claimed by then.
    ///
    /// To reach the cluster may take long too, so the logs are first read from here. That counts if the nodes turn out to
    /// see the same ones. Failing that, a late reading of theirs leaves out the claims that are dated after this call began.
    /// If they cannot read the logs, the job is refused when it is checked.
    pub fn read_positions(&self, to: &Destination) -> Result<Option<Positions>, Error> {
        let (start, began) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let first = read_here(to);
        let ask = |path: &str| self.wait(self.cluster()?.post::<Positions>(path, to));
        let mut of_nodes = match ask("outputs/positions") {
            Err(Error::Unreadable(_) | Error::Invalid(_)) => return Ok(first),
            answer => answer?,
        };
        if first.as_ref() == Some(&of_nodes) {
            return Ok(first);
        }
        if start.elapsed() >= PROMPT {
            of_nodes = ask(&format!("outputs/positions?began={}", began.as_millis()))?;
        }
        Ok(Some(match first {
            Some(before) => of_nodes.or_earlier(&before, &read_here(to).unwrap_or_else(|| before.clone())),
            None => of_nodes,
        }))
    }
}
