//! Reads what a survivor's member of the old etcd holds, for a recovery.
//!
//! Nodes save their own copies of jobs and users in their own time, so a voter's log may have more than any of those.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use bytes::Bytes;
use seamline_protocol::{EtcdReply, LEADER_KEY, RECORD_PREFIXES, REPORTS_PREFIX};
use tokio::process::Child;
use tokio::time::{sleep, timeout};

use super::conversion::Converter;
use super::directory::client_url;
use super::gateway::{CallError, Gateway};
use super::supervisor::Supervisor;
use super::wal::Wal;
use crate::machine::{free_disk_bytes, random};

const LIMIT: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_millis(50);
const COPY_PREFIX: &str = ".tmp";

/// etcd may reserve two files for its log at once.
const WORKING_BYTES: u64 = 130_000_000;

/// A member that runs alone on a copy of a former member's data, after every entry in its log, until this is dropped.
/// Damaged values are left out of what it gives: other survivors have the same.
pub struct OldMember {
    child: Child,
    gateway: Gateway,
    /// What all of the cluster's keys begin with.
    prefix: String,
    /// The reports that have been read and not given, and the key at which the next page begins.
    reports: Vec<(String, Bytes)>,
    next_page: Option<String>,
    has_read_all_reports: bool,
    copy: tempfile::TempDir,
}

impl OldMember {
    /// `data` stays untouched.
    pub async fn start(
        supervisor: &Supervisor,
        http: &reqwest::Client,
        prefix: String,
        data: &Path,
    ) -> io::Result<OldMember> {
        let original = data.to_owned();
        let copy = tokio::task::spawn_blocking(move || {
            let home = original.parent().ok_or(io::ErrorKind::InvalidInput)?;
            remove_copies(home)?;
            let copy = tempfile::TempDir::with_prefix_in(COPY_PREFIX, home)?;
            copy_folder(&original, &copy.path().join("data"))?;
            match Wal::read(&copy.path().join("data")).and_then(Wal::prepare_to_run_alone) {
                Err(error) if error.raw_os_error().is_none() => Err(io::Error::new(io::ErrorKind::InvalidData, error)),
                outcome => outcome.map(|()| copy),
            }
        });
        let copy = copy.await??;
        let address = unused_address()?;
        Ok(OldMember {
            child: supervisor.spawn_alone(&copy.path().join("data"), &address)?,
            gateway: Gateway::new(http, &client_url(&address)),
            prefix,
            reports: Vec::new(),
            next_page: None,
            has_read_all_reports: false,
            copy,
        })
    }

    /// Gives the copy today's format, if an earlier release has written it.
    pub async fn convert(&mut self, converter: &Converter) -> io::Result<()> {
        persist(&mut self.child, self.copy.path(), || self.gateway.read_sound(&self.prefix, LEADER_KEY)).await?;
        converter.convert_copy(&self.gateway, &self.prefix).await
    }

    /// The keys and values that make its [records](seamline_protocol::Records::of_etcd).
    pub async fn records(mut self) -> io::Result<Vec<(String, Bytes)>> {
        let mut values = Vec::new();
        for start in RECORD_PREFIXES.into_iter().chain([LEADER_KEY]) {
            let read = || self.gateway.read_sound(&self.prefix, start);
            if let EtcdReply::Values(records) = persist(&mut self.child, self.copy.path(), read).await? {
                values.extend(records);
            }
        }
        Ok(values)
    }

    /// All the reports of the next few jobs. Together they may be more than the node's memory holds.
    pub async fn next_reports(&mut self) -> io::Result<Option<Vec<(String, Bytes)>>> {
        if self.has_read_all_reports {
            return self.child.kill().await.map(|()| None);
        }
        let read = || self.gateway.read_sound_page(&self.prefix, REPORTS_PREFIX, self.next_page.as_deref());
        let (page, next) = persist(&mut self.child, self.copy.path(), read).await?;
        self.reports.extend(page);
        // The last job may have more reports on the next page.
        let last_job = self.reports.last().filter(|_| next.is_some()).map(|(key, _)| job_of(key));
        let whole = self.reports.partition_point(|(key, _)| Some(job_of(key)) != last_job);
        self.has_read_all_reports = next.is_none();
        self.next_page = next;
        Ok(Some(self.reports.drain(..whole).collect()))
    }
}

/// Repeats a salvage for some time after its first failure, however late that comes. A timeout has had its time.
pub async fn retry<T, Attempt: Future<Output = io::Result<T>>>(
    patience: Duration,
    attempt: impl Fn() -> Attempt,
) -> io::Result<T> {
    let mut first_failure: Option<Instant> = None;
    loop {
        let outcome = attempt().await;
        let Err(error) = outcome else { return outcome };
        if first_failure.is_some_and(|it| it.elapsed() >= patience) || error.kind() == io::ErrorKind::TimedOut {
            return Err(error);
        }
        first_failure.get_or_insert_with(Instant::now);
        sleep(patience / 4).await;
    }
}

/// What the keys of one job's reports have in common.
fn job_of(key: &str) -> &str {
    key.rsplit_once('/').map_or(key, |(job, _round)| job)
}

async fn persist<T, Read: Future<Output = Result<T, CallError>>>(
    member: &mut Child,
    folder: &Path,
    read: impl Fn() -> Read,
) -> io::Result<T> {
    let tries = async {
        loop {
            if let Ok(answer) = read().await {
                return answer;
            }
            sleep(RETRY_AFTER).await;
        }
    };
    tokio::select! {
        answer = timeout(LIMIT, tries) => {
            answer.map_err(|_| io::Error::new(io::ErrorKind::TimedOut, "etcd does not answer on that data"))
        }
        exit = member.wait() => Err(cause_of(exit?, folder)),
    }
}

/// The data is to blame only if etcd has ended by itself, and has had room.
fn cause_of(exit: ExitStatus, folder: &Path) -> io::Error {
    if lacks_room(folder, WORKING_BYTES) {
        return no_room();
    }
    let kind = if exit.code().is_some() { io::ErrorKind::InvalidData } else { io::ErrorKind::Other };
    io::Error::new(kind, format!("etcd cannot use that data, and ended with {exit}"))
}

fn lacks_room(folder: &Path, bytes: u64) -> bool {
    free_disk_bytes(folder).unwrap_or(u64::MAX) < bytes
}

fn no_room() -> io::Error {
    io::Error::new(io::ErrorKind::StorageFull, "the disk has no room to run etcd on a copy of it")
}

/// A node that is killed leaves its copy behind.
fn remove_copies(home: &Path) -> io::Result<()> {
    for entry in std::fs::read_dir(home)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(COPY_PREFIX) && entry.file_type()?.is_dir() {
            std::fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    std::fs::create_dir(to)?;
    for entry in std::fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()))?;
        } else if entry.path().extension().is_none_or(|extension| extension != "tmp") {
            if lacks_room(to, entry.metadata()?.len()) {
                return Err(no_room());
            }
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
