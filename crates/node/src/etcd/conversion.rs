//! A node whose folder is from an earlier release uses etcd only once that has been [converted](seamline_upgrade::etcd).

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryFutureExt;
use futures_util::future::join_all;
use seamline_protocol::DISK_VERSION;
use seamline_upgrade::etcd::{Conversion, Keys, Pair};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::gateway::{CallError, Cause, Gateway};
use super::{Etcd, prefix};
use crate::trust::Sealer;

/// The route at which a node tells its disk format. Those whose etcd has to be converted lack it.
pub const ROUTE: &str = "format";

const RETRY_AFTER: Duration = Duration::from_millis(250);
const CALL_LIMIT: Duration = Duration::from_secs(8);
const PEER_LIMIT: Duration = Duration::from_secs(3);
const OTHERS_ASKED: usize = 8;

/// A conversion that has stood still for so long is taken over.
const TAKEOVER_AFTER: Duration = Duration::from_secs(2);

/// Why etcd may not be used yet.
#[derive(Debug, thiserror::Error)]
enum Obstacle {
    #[error("etcd has not answered yet")]
    Unasked,
    #[error("an earlier release of Seamline still runs on {}; stop or upgrade every node", .0.join(", "))]
    OlderNodes(Vec<String>),
    #[error("{0}")]
    NoEtcd(String),
    #[error("etcd has yet to be converted: {0}")]
    Failed(#[from] seamline_upgrade::Error),
}

pub struct Converter {
    sealer: Sealer,
    obstacle: Mutex<Option<Obstacle>>,
}

impl Converter {
    pub fn new(data: &Path, sealer: Sealer) -> Converter {
        Converter { sealer, obstacle: seamline_upgrade::folder::is_inherited(data).then_some(Obstacle::Unasked).into() }
    }

    pub fn check_done(&self) -> Result<(), String> {
        self.obstacle.lock().unwrap().as_ref().map_or(Ok(()), |obstacle| Err(obstacle.to_string()))
    }

    /// Such nodes seem to be down, and a recovery without them would split the cluster.
    pub fn check_no_older_nodes(&self) -> Result<(), String> {
        match &*self.obstacle.lock().unwrap() {
            Some(older @ Obstacle::OlderNodes(_)) => Err(older.to_string()),
            _ => Ok(()),
        }
    }

    /// Converts a member that runs alone on a copy of old data.
    pub async fn convert_copy(&self, member: &Gateway, prefix: &str) -> io::Result<()> {
        let keys = Members { members: vec![member.clone()], prefix: prefix.into(), found_full: &Notify::new() };
        let Some(conversion) = Conversion::find(&keys).await.map_err(io::Error::other)? else { return Ok(()) };
        self.finish(conversion).await.map_err(io::Error::other)
    }

    async fn finish(&self, conversion: Conversion<'_, Members<'_>>) -> Result<(), seamline_upgrade::Error> {
        conversion.run(&|purpose, text| self.sealer.seal(purpose, text)).await
    }
}

/// Returns once etcd has today's format.
pub async fn run(etcd: Arc<Etcd>) {
    while etcd.converter.check_done().is_err() {
        let obstacle = attempt(&etcd).await.err();
        *etcd.converter.obstacle.lock().unwrap() = obstacle;
        sleep(RETRY_AFTER).await;
    }
}

async fn attempt(etcd: &Etcd) -> Result<(), Obstacle> {
    // They go on serving their clients for as long as etcd is left as it is.
    let older = older_nodes(etcd).await;
    if !older.is_empty() {
        return Err(Obstacle::OlderNodes(older));
    }
    let keys = Members::answering(etcd).await?;
    let Some(conversion) = Conversion::find(&keys).await? else { return Ok(()) };
    if conversion.is_begun() {
        // If the other node gets on meanwhile, the first transaction of this one fails.
        sleep(TAKEOVER_AFTER).await;
    }
    let release = conversion.release();
    etcd.converter.finish(conversion).await?;
    tracing::info!("the records of Seamline {release} in etcd are converted");
    Ok(())
}

/// Asks the voters, and a few more nodes. To miss one costs only its service, since the conversion fences it off.
async fn older_nodes(etcd: &Etcd) -> Vec<String> {
    let mut asked: BTreeSet<String> = etcd.peers.addresses().into_iter().take(OTHERS_ASKED).collect();
    asked.extend(etcd.peers.directory().voters().map(|voter| voter.address.clone()));
    let answers = asked.into_iter().map(|address: String| async move {
        let answer = etcd.peers.call::<u8>(&address, ROUTE, &(), PEER_LIMIT).await;
        answer
            .map_or_else(|error| error.is_status() || error.is_decode(), |format| format < DISK_VERSION)
            .then_some(address)
    });
    join_all(answers).await.into_iter().flatten().collect()
}

/// There is at least one.
struct Members<'a> {
    members: Vec<Gateway>,
    prefix: String,
    found_full: &'a Notify,
}

impl Members<'_> {
    async fn answering(etcd: &Etcd) -> Result<Members<'_>, Obstacle> {
        let mut members = Vec::new();
        for member in etcd.members() {
            if let Ok(Ok(status)) = timeout(PEER_LIMIT, member.status()).await
                && status.leader != 0
            {
                members.push(member);
            }
        }
        match etcd.peers.trouble.borrow().clone() {
            None if !members.is_empty() => {
                Ok(Members { members, prefix: prefix(&etcd.cluster), found_full: &etcd.client.found_full })
            }
            trouble => Err(Obstacle::NoEtcd(trouble.unwrap_or("no member of etcd answers that has a leader".into()))),
        }
    }
}

impl Keys for Members<'_> {
    /// A value that one member has damaged is taken from another.
    async fn page(&self, start: &str, after: &str, limit: usize) -> io::Result<Vec<Pair>> {
        let mut page = Vec::new();
        for member in &self.members {
            page = limited(member.read_unchecked(&self.prefix, start, after, limit)).await?;
            if page.iter().all(|pair| pair.checked.is_some()) {
                break;
            }
        }
        Ok(page)
    }

    async fn swap(&self, expected: &Pair, put: Vec<(String, Bytes)>, delete: Vec<String>) -> io::Result<bool> {
        let swap = self.members[0].swap_unchecked(&self.prefix, expected, &put, &delete).inspect_err(|error| {
            if matches!(error, CallError::Unknown(_, Cause::NoSpace)) {
                self.found_full.notify_one();
            }
        });
        limited(swap).await
    }
}

async fn limited<T>(call: impl Future<Output = Result<T, CallError>>) -> io::Result<T> {
    timeout(CALL_LIMIT, call).await?.map_err(io::Error::other)
}
