//! Runs the node's [importer](seamline_import), with its real disk and the data of its former members of etcd.

use std::path::PathBuf;
use std::time::Duration;

use seamline_import::Host;
use seamline_protocol::{DiskOp, DiskReply, Epoch, FormerCopy, Node, Records, Reply, Request};
use tokio::sync::oneshot::Receiver;
use tokio::time::timeout;

use super::Etcd;
use super::salvage::OldMember;
use crate::driver::Driver;

/// A disk that takes longer over one operation counts as failing until that ends.
const DISK_LIMIT: Duration = Duration::from_secs(20);

/// A former member's folder, and the records in its log.
pub struct FormerLog {
    pub home: PathBuf,
    pub records: Records,
}

/// Returns once all is imported, or the node has another epoch.
pub async fn run(etcd: &Etcd, driver: &Driver, epoch: Epoch, logs: Vec<FormerLog>) {
    let mut records = driver.look(Node::former_records).await.unwrap_or_default();
    records.extend(logs.iter().map(|log| log.records.clone()));
    let host = ThisNode { etcd, driver, logs, member: None, imported_homes: Vec::new(), overdue: None };
    seamline_import::import(host, epoch, records).await;
}

struct ThisNode<'a> {
    etcd: &'a Etcd,
    driver: &'a Driver,
    /// Those whose reports have yet to be read, and the member that runs on the last of them.
    logs: Vec<FormerLog>,
    member: Option<OldMember>,
    imported_homes: Vec<PathBuf>,
    /// An operation on the disk that has not ended in time.
    overdue: Option<Receiver<Result<DiskReply, String>>>,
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
                Err(error) => tracing::warn!(%error, "{} is kept, since its reports cannot be read", home.display()),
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
