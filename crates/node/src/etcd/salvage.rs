//! Reads what a survivor's member of the old etcd holds, for a recovery.
//!
//! Nodes save their own copies of jobs and users in their own time, so a voter's log may have more than any of those.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::time::{Duration, Instant};

use seamline_protocol::{ClusterIdentity, EtcdReply, Input, Node, RECORD_PREFIXES, REPORTS_PREFIX};
use tokio::time::{sleep, timeout};

use super::directory::client_url;
use super::gateway::{CallError, Gateway};
use super::supervisor::Supervisor;
use super::wal::Wal;
use crate::driver::Driver;
use crate::machine::random;

const LIMIT: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Gives the protocol the keys under `prefix` after every entry in the log of the member whose data is in `data`, which
/// stays untouched. Damaged values are left out: other survivors have the same.
pub async fn salvage(
    supervisor: &Supervisor,
    http: &reqwest::Client,
    prefix: &str,
    data: &Path,
    is_outdated: bool,
    driver: &Driver,
) -> io::Result<()> {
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
    let outcome = tokio::select! {
        outcome = pass_on(&gateway, prefix, data.parent().and_then(nonce_of), is_outdated, driver) => outcome,
        exit = child.wait() => Err(io::Error::other(format!("etcd cannot use that data, and ended with {}", exit?))),
    };
    let _ = child.kill().await;
    outcome
}

/// Repeats a salvage for some time after its first failure, however late that comes. A timeout has had its time.
pub async fn retry<Attempt: Future<Output = io::Result<()>>>(
    patience: Duration,
    attempt: impl Fn() -> Attempt,
) -> io::Result<()> {
    let mut first_failure: Option<Instant> = None;
    loop {
        let Err(error) = attempt().await else { return Ok(()) };
        if first_failure.is_some_and(|it| it.elapsed() >= patience) || error.kind() == io::ErrorKind::TimedOut {
            return Err(error);
        }
        first_failure.get_or_insert_with(Instant::now);
        sleep(patience / 4).await;
    }
}

/// The records come first. The reports may be more than the node's memory holds, so they follow a few jobs at a time.
async fn pass_on(
    gateway: &Gateway,
    prefix: &str,
    cluster: Option<u64>,
    is_outdated: bool,
    driver: &Driver,
) -> io::Result<()> {
    let mut values = Vec::new();
    for start in RECORD_PREFIXES {
        if let EtcdReply::Values(records) = persist(|| gateway.read_sound(prefix, start)).await? {
            values.extend(records);
        }
    }
    driver.input(Input::Salvaged { values, cluster, is_outdated });

    let mut reports = Vec::new();
    let mut from = None;
    loop {
        let (page, next) = persist(|| gateway.read_sound_page(prefix, REPORTS_PREFIX, from.as_deref())).await?;
        reports.extend(page);
        // The last job may have more reports on the next page.
        let last_job = reports.last().filter(|_| next.is_some()).map(|(key, _)| job_of(key));
        let whole = reports.partition_point(|(key, _)| Some(job_of(key)) != last_job);
        if whole > 0 {
            while driver.look(Node::is_taking_salvage).await == Some(true) {
                sleep(RETRY_AFTER / 10).await;
            }
            driver.input(Input::Salvaged { values: reports.drain(..whole).collect(), cluster, is_outdated });
        }
        if next.is_none() {
            return Ok(());
        }
        from = next;
    }
}

/// What the keys of one submission's reports have in common.
fn job_of(key: &str) -> &str {
    key.rsplit_once('/').map_or(key, |(job, _round)| job)
}

async fn persist<T, Read: Future<Output = Result<T, CallError>>>(read: impl Fn() -> Read) -> io::Result<T> {
    let tries = async {
        loop {
            if let Ok(answer) = read().await {
                return answer;
            }
            sleep(RETRY_AFTER).await;
        }
    };
    timeout(LIMIT, tries)
        .await
        .map_err(|_| io::Error::new(io::ErrorKind::TimedOut, "etcd does not answer on that data"))
}

/// Whether the recovery that made this identity has found a newer log than the one in a former member's folder.
pub async fn is_outdated(identity: &ClusterIdentity, home: &Path) -> bool {
    let nonce = nonce_of(home);
    let data = home.join("data");
    let log = tokio::task::spawn_blocking(move || Wal::read(&data)?.log()).await;
    let (Some(nonce), Ok(Ok(log))) = (nonce, log) else { return false };
    identity.knows_a_newer_log(nonce, log.position.last_term)
}

/// The nonce of the identity to which a member's folder belongs.
fn nonce_of(home: &Path) -> Option<u64> {
    u64::from_str_radix(home.file_name()?.to_str()?, 16).ok()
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
