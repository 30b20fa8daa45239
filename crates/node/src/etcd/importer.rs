//! Runs the node's [importer](seamline_import), with its real disk and the data of its former members of etcd.

use std::path::PathBuf;
use std::time::Duration;

use seamline_import::Host;
use seamline_protocol::{ClusterIdentity, DiskOp, DiskReply, FormerCopy, Node, Records, Reply, Request};
use tokio::sync::oneshot::Receiver;
use tokio::time::timeout;

use super::Etcd;
use super::former_logs::{self, FormerLog, FormerLogs};
use super::salvage::OldMember;
use crate::driver::Driver;

/// A disk that takes longer over one operation counts as failing until that ends.
const DISK_LIMIT: Duration = Duration::from_secs(20);

/// Returns once all is imported, or the node has another epoch.
pub async fn run(etcd: &Etcd, driver: &Driver, identity: &ClusterIdentity, logs: FormerLogs) {
    let FormerLogs { read: logs, unread } = logs;
    let mut records = driver.look(Node::former_records).await.unwrap_or_default();
    records.extend(logs.iter().map(|log| log.records.clone()));
    let host =
        ThisNode { etcd, driver, identity, logs, unread, member: None, imported_homes: Vec::new(), overdue: None };
    seamline_import::import(host, identity.epoch(), records).await;
}

struct ThisNode<'a> {
    etcd: &'a Etcd,
    driver: &'a Driver,
    identity: &'a ClusterIdentity,
    /// See [`FormerLogs::unread`].
    unread: Vec<PathBuf>,
    /// Those whose reports have yet to be read, and the member that runs on the last of them.
    logs: Vec<FormerLog>,
    member: Option<OldMember>,
    imported_homes: Vec<PathBuf>,
    /// An operation on the disk that has not ended in time.
    overdue: Option<Receiver<Result<DiskReply, String>>>,
}

impl ThisNode<'_> {
    fn put_off(&mut self, home: PathBuf, error: &std::io::Error) {
        former_logs::note_failure(self.etcd, &home, error);
        if !former_logs::is_damage(error) {
            self.unread.push(home);
        }
    }
}

impl Host for ThisNode<'_> {
    async fn ask(&mut self, request: Request) -> Reply {
        self.driver.ask(request).await
    }

    async fn disk(&mut self, op: DiskOp) -> Result<DiskReply, String> {
        self.overdue.take_if(|outcome| outcome.try_recv().is_ok());
        if self.overdue.is_none() {
            let mut outcome = self.driver.use_disk(op);
            match timeout(DISK_LIMIT, &mut outcome).await {
                Ok(Ok(outcome)) => return outcome,
                _ => self.overdue = Some(outcome),
            }
        }
        Err("the disk does not answer".into())
    }

    async fn sleep(&mut self, time: Duration) {
        tokio::time::sleep(time).await;
    }

    fn warn(&mut self, line: String) {
        tracing::warn!("{line}");
    }

    async fn may_go_on_without(&mut self, files: Option<&[String]>) -> bool {
        let has_files = files.is_none_or(|files| !files.is_empty());
        let waits = has_files
            && former_logs::awaits_unreadable(self.etcd, self.identity)
            && former_logs::is_awaited(self.etcd, self.identity).await;
        let mut unread = self.etcd.peers.unread.lock().unwrap();
        (unread.has_files, unread.holds_up) = (has_files, waits.then_some(self.identity.nonce));
        !waits
    }

    fn has_unread_logs(&self) -> bool {
        !self.unread.is_empty()
    }

    async fn read_more_logs(&mut self) -> Vec<Records> {
        let known = self.logs.len();
        for home in std::mem::take(&mut self.unread) {
            match former_logs::read(self.etcd, &home).await {
                Ok(log) => self.logs.extend(log),
                Err(error) => self.put_off(home, &error),
            }
        }
        self.member.take_if(|_| self.logs.len() > known);
        self.logs[known..].iter().map(|log| log.records.clone()).collect()
    }

    async fn next_reports(&mut self) -> Option<Vec<FormerCopy>> {
        loop {
            let FormerLog { home, records } = self.logs.last()?;
            let page = async {
                let member = match self.member.take() {
                    Some(member) => member,
                    None => self.etcd.open_old_member(&home.join("data")).await?,
                };
                self.member.insert(member).next_reports().await
            };
            match page.await {
                Ok(Some(values)) => return Some(records.reports_among(values)),
                Ok(None) => self.imported_homes.push(home.clone()),
                Err(error) => self.put_off(home.clone(), &error),
            }
            self.member = None;
            self.logs.pop();
        }
    }

    async fn remove_logs(&mut self) {
        for home in std::mem::take(&mut self.imported_homes) {
            let remove = move || {
                // A crash must not leave a part of a log that passes for the whole.
                let _ = std::fs::remove_dir_all(home.join("waste"));
                let _ = std::fs::rename(home.join("data"), home.join("waste"));
                std::fs::remove_dir_all(home)
            };
            let _ = tokio::task::spawn_blocking(remove).await;
        }
    }
}
