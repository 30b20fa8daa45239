//! A node whose folder is from an earlier release uses etcd only once that has been [converted](seamline_upgrade::etcd).
//! Any other node converts it on finding that it needs that: all disks may be new, or an old backup may have been restored.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt, stream};
use reqwest::StatusCode;
use seamline_protocol::DISK_VERSION;
use seamline_upgrade::etcd::{Conversion, Keys, Pair, Renumbering};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::gateway::{CallError, Cause, Gateway};
use super::peers::Peers;
use super::{Etcd, prefix};
use crate::trust::Sealer;

/// The route at which a node tells its disk format. Those of formats 3 and 4 lack it.
pub const ROUTE: &str = "format";

const RETRY_AFTER: Duration = Duration::from_millis(250);
const CALL_LIMIT: Duration = Duration::from_secs(8);
const PEER_LIMIT: Duration = Duration::from_secs(3);
const OTHERS_ASKED: usize = 8;
const CALLS_AT_ONCE: usize = 64;

/// A cluster whose leader's key stands still for so long has stopped.
const STOPPED_AFTER: Duration = Duration::from_secs(5);

/// A conversion that has stood still for so long is taken over.
const TAKEOVER_AFTER: Duration = Duration::from_secs(2);

/// Why etcd may not be used yet.
#[derive(Debug, thiserror::Error)]
pub enum Obstacle {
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
    /// The leader's key has a value that this release cannot read.
    pub found_other_format: Notify,
    sealer: Sealer,
    obstacle: Mutex<Option<Obstacle>>,
}

impl Converter {
    pub fn new(data: &Path, sealer: Sealer) -> Converter {
        Converter {
            sealer,
            found_other_format: Notify::new(),
            obstacle: seamline_upgrade::folder::is_inherited(data).unwrap_or(true).then_some(Obstacle::Unasked).into(),
        }
    }

    pub fn check_done(&self) -> Result<(), String> {
        self.obstacle.lock().unwrap().as_ref().map_or(Ok(()), |obstacle| Err(obstacle.to_string()))
    }

    /// Fails while the conversion waits for such nodes.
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

/// Gives etcd today's format, at the start and whenever it is seen to have another.
pub async fn run(etcd: Arc<Etcd>) {
    let converter = &etcd.converter;
    loop {
        if converter.check_done().is_err() {
            let obstacle = attempt(&etcd).await.err();
            *converter.obstacle.lock().unwrap() = obstacle;
        } else {
            converter.found_other_format.notified().await;
            if let Err(obstacle) = attempt(&etcd).await {
                tracing::debug!("{obstacle}");
            }
        }
        sleep(RETRY_AFTER).await;
    }
}

async fn attempt(etcd: &Etcd) -> Result<(), Obstacle> {
    // They go on serving their clients for as long as etcd is left as it is. To miss one costs only its service, since
    // the conversion fences it off.
    let mut asked: BTreeSet<String> = etcd.peers.addresses().into_iter().take(OTHERS_ASKED).collect();
    asked.extend(etcd.peers.directory().voters().map(|voter| voter.address.clone()));
    if let Err(older) = check_releases(&etcd.peers, asked).await {
        return if is_converted(etcd).await.unwrap_or(false) { Ok(()) } else { Err(older) };
    }
    let keys = Members::answering(etcd).await?;
    // A node with a new disk may not know the old nodes. If one of them leads meanwhile, the first transaction fails.
    let stillness = if etcd.converter.check_done().is_ok() { STOPPED_AFTER } else { Duration::ZERO };
    if let Some(renumbering) = Renumbering::find(&keys).await? {
        if renumbering.is_needed() {
            sleep(stillness).await;
            renumbering.run(&keys).await?;
            tracing::info!("etcd has the disk format {DISK_VERSION} now");
        }
        return Ok(());
    }
    let Some(conversion) = Conversion::find(&keys).await? else { return Ok(()) };
    // It fails likewise if a node that has begun the conversion gets on.
    sleep(if conversion.is_begun() { TAKEOVER_AFTER } else { stillness }).await;
    let release = conversion.release();
    etcd.converter.finish(conversion).await?;
    tracing::info!("the records of Seamline {release} in etcd are converted");
    Ok(())
}

/// Whether etcd has shut out the nodes of earlier releases, so that none of them holds up the others.
async fn is_converted(etcd: &Etcd) -> Result<bool, Obstacle> {
    let keys = Members::answering(etcd).await?;
    Ok(match Renumbering::find(&keys).await? {
        Some(renumbering) => !renumbering.is_needed(),
        // A recovery has just started it. No earlier release can have made this node a member.
        None => etcd.peers.supervisor.state().has_leader() && Conversion::find(&keys).await?.is_none(),
    })
}

/// Fails if a node of this cluster at one of these addresses has an earlier release.
pub async fn check_releases(peers: &Peers, addresses: BTreeSet<String>) -> Result<(), Obstacle> {
    let answers = stream::iter(addresses).map(|address: String| async move {
        let is_older = match peers.call::<u8>(&address, ROUTE, &(), PEER_LIMIT).await {
            Ok(format) => format < DISK_VERSION,
            // A node with another --cluster-id lacks every route.
            Err(error) if error.is_status() || error.is_decode() => {
                let answer = peers.call::<()>(&address, "greet", &(), PEER_LIMIT).await;
                !answer.is_err_and(|it| it.status() == Some(StatusCode::NOT_FOUND))
            }
            Err(_) => false,
        };
        is_older.then_some(address)
    });
    let older: Vec<String> = answers.buffered(CALLS_AT_ONCE).filter_map(std::future::ready).collect().await;
    if older.is_empty() { Ok(()) } else { Err(Obstacle::OlderNodes(older)) }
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
