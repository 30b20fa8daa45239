//! Reads what a survivor's member of the old etcd holds, for a recovery.
//!
//! Nodes save their own copies of jobs and users in their own time, so a voter's log may have more than any of those.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use seamline_protocol::{ClusterIdentity, EtcdReply};
use tokio::time::{sleep, timeout};

use super::directory::client_url;
use super::gateway::Gateway;
use super::supervisor::Supervisor;
use super::wal::Wal;
use crate::machine::random;

const LIMIT: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// The keys under `prefix` after every entry in the log of the member whose data is in `data`, which stays untouched.
/// Damaged values are left out: other survivors have the same.
pub async fn salvage(
    supervisor: &Supervisor,
    http: &reqwest::Client,
    prefix: &str,
    data: &Path,
) -> io::Result<Vec<(String, Bytes)>> {
    let original = data.to_owned();
    let copy = tokio::task::spawn_blocking(move || {
        let copy = tempfile::tempdir_in(original.parent().ok_or(io::ErrorKind::InvalidInput)?)?;
        copy_folder(&original, &copy.path().join("data"))?;
        Wal::read(&copy.path().join("data"))?.prepare_to_run_alone()?;
        io::Result::Ok(copy)
    });
    let copy = copy.await??;

    let address = unused_address()?;
    let mut child = supervisor.spawn_alone(&copy.path().join("data"), &address)?;
    let gateway = Gateway::new(http, &client_url(&address));
    let read = async {
        loop {
            if let Ok(EtcdReply::Values(values)) = gateway.read_sound(prefix).await {
                return values;
            }
            sleep(RETRY_AFTER).await;
        }
    };
    let outcome = tokio::select! {
        values = timeout(LIMIT, read) => values.map_err(|_| io::Error::other("etcd does not answer on that data")),
        exit = child.wait() => Err(io::Error::other(format!("etcd cannot use that data, and ended with {}", exit?))),
    };
    let _ = child.kill().await;
    outcome
}

/// Whether the recovery that made this identity has found a newer log than the one in a former member's folder.
pub async fn is_outdated(identity: &ClusterIdentity, home: &Path) -> bool {
    let nonce = home.file_name().and_then(|name| u64::from_str_radix(name.to_str()?, 16).ok());
    let data = home.join("data");
    let log = tokio::task::spawn_blocking(move || Wal::read(&data)?.log()).await;
    let (Some(nonce), Ok(Ok(log))) = (nonce, log) else { return false };
    identity.knows_a_newer_log(nonce, log.position.last_term)
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    std::fs::create_dir(to)?;
    for entry in std::fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()))?;
        } else if entry.path().extension().is_none_or(|extension| extension != "tmp") {
            std::fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}

/// A loopback address whose next two ports are free.
fn unused_address() -> io::Result<String> {
    for _ in 0..100 {
        let port = 16384 + (random() % 16000) as u16;
        if (1..=2).all(|offset| TcpListener::bind((Ipv4Addr::LOCALHOST, port + offset)).is_ok()) {
            return Ok(format!("{}:{port}", Ipv4Addr::LOCALHOST));
        }
    }
    Err(io::Error::other("no port is free"))
}
