//! What a recovery does about the data that a node's earlier members of etcd have left.
//!
//! | The data | The recovery | Afterwards |
//! |---|---|---|
//! | Can be read | Imports it | It is deleted |
//! | Never held a commit | Ignores it | It is deleted |
//! | Gives errors, or cannot be copied for want of room | Waits, unless the operator has said not to | It is tried again and again |
//! | Is damaged | Goes on, unless the nodes have begun it and count on this data | It is tried again at each start |

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use seamline_protocol::voters::Log;
use seamline_protocol::{ClusterIdentity, EtcdHealth, Records};
use tokio::task::spawn_blocking;

use super::folder::is_set_aside;
use super::wal::Wal;
use super::{Etcd, salvage};

/// For how long a member's old data is tried again, since a port or the disk may be taken for a moment.
const PATIENCE: Duration = Duration::from_secs(2);

/// A former member's folder, and the records in its log.
pub struct FormerLog {
    pub home: PathBuf,
    pub records: Records,
}

#[derive(Default)]
pub struct FormerLogs {
    pub read: Vec<FormerLog>,
    /// The folders that may yet become readable.
    pub unread: Vec<PathBuf>,
}

/// Gives `None` if the node may not take part yet: it cannot tell what it has, or cannot read what the recovery needs.
pub async fn read_all(etcd: &Etcd, identity: &ClusterIdentity) -> Option<FormerLogs> {
    let (folder, unread) = (&etcd.peers.folder, &etcd.peers.unread);
    let homes = folder.former_homes(identity);
    let homes = homes.inspect_err(|error| tracing::warn!(%error, "cannot look for older members")).ok()?;
    let (aside, homes): (Vec<_>, Vec<_>) = homes.into_iter().partition(|home| is_set_aside(home));
    let (mut logs, mut holds_up) = (FormerLogs { read: Vec::new(), unread: aside }, false);
    let is_witness = identity.witness.as_deref() == Some(&etcd.peers.address);
    for mut home in homes {
        let error = match read(etcd, &home).await {
            Ok(log) => {
                logs.read.extend(log);
                continue;
            }
            Err(error) => error,
        };
        let is_needed = is_witness || (awaits_unreadable(etcd, identity) && !is_damage(&error));
        if is_needed && is_awaited(etcd, identity).await {
            holds_up = true;
        } else {
            unread.lock().unwrap().logs.remove(&home);
            home = folder.set_aside(&home).unwrap_or(home);
            logs.unread.extend((!is_damage(&error)).then(|| home.clone()));
        }
        note_failure(etcd, &home, &error);
    }
    unread.lock().unwrap().holds_up = holds_up.then_some(identity.nonce);
    (!holds_up).then_some(logs)
}

/// A witness's log has all that was confirmed, and so has a store. Any other recovery needs all that survivors have.
pub fn awaits_unreadable(etcd: &Etcd, identity: &ClusterIdentity) -> bool {
    let is_skipped = etcd.peers.unread.lock().unwrap().skipped_by == Some(identity.nonce);
    identity.witness.is_none() && !identity.needs_backup && !is_skipped
}

/// Whether this node is a survivor of a recovery that is not known to be over.
pub async fn is_awaited(etcd: &Etcd, identity: &ClusterIdentity) -> bool {
    identity.survivors.iter().any(|it| **it == *etcd.peers.address)
        && !etcd.leader_value().await.is_ok_and(|value| etcd.health(&value) == EtcdHealth::Serving)
}

/// Reads a former member's folder, or deletes one that never held a commit.
pub async fn read(etcd: &Etcd, home: &Path) -> io::Result<Option<FormerLog>> {
    let data = home.join("data");
    // etcd gives this folder its name once the first file of its log is on disk.
    let values = if data.join("member/wal").try_exists()? {
        match salvage::retry(PATIENCE, || async { etcd.open_old_member(&data).await?.records().await }).await {
            Err(error) if is_damage(&error) && has_had_no_leader(data.clone()).await => None,
            values => Some(values?),
        }
    } else {
        None
    };
    let home = home.to_owned();
    etcd.peers.unread.lock().unwrap().logs.remove(&home);
    let Some(values) = values else {
        let _ = spawn_blocking(move || std::fs::remove_dir_all(home)).await;
        return Ok(None);
    };
    Ok(Some(FormerLog { home, records: Records::of_etcd(&values) }))
}

/// The entries of term 1 only name the first members.
async fn has_had_no_leader(data: PathBuf) -> bool {
    log_in(data).await.is_some_and(|log| log.position.last_term <= 1)
}

async fn log_in(data: PathBuf) -> Option<Log> {
    spawn_blocking(move || Wal::read(&data)?.log()).await.ok()?.ok()
}

/// Whether the data itself is at fault, so that to wait would gain nothing.
pub fn is_damage(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData
}

/// Tells the log, and whoever greets this node.
pub fn note_failure(etcd: &Etcd, home: &Path, error: &io::Error) {
    if etcd.peers.unread.lock().unwrap().logs.insert(home.into(), error.to_string()).is_none() {
        tracing::warn!(%error, "nothing can be salvaged from {}", home.display());
    }
}
