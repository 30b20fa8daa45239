//! A node whose folder is from an earlier release uses etcd only once that has been [converted](seamline_upgrade::etcd).

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use seamline_upgrade::etcd::{Conversion, Keys, Pair};
use tokio::time::{sleep, timeout};

use super::gateway::{CallError, Gateway};
use super::{Etcd, prefix, space};
use crate::trust::Sealer;

/// The route at which a node tells its disk format. Those whose etcd has to be converted lack it.
pub const ROUTE: &str = "format";

const RETRY_AFTER: Duration = Duration::from_millis(250);
const CALL_LIMIT: Duration = Duration::from_secs(8);
const PEER_LIMIT: Duration = Duration::from_secs(3);
const CALLS_AT_ONCE: usize = 64;

/// A conversion that has stood still for so long is taken over.
const TAKEOVER_AFTER: Duration = Duration::from_secs(2);

pub struct Converter {
    sealer: Sealer,
    /// Why etcd may not be used yet.
    obstacle: Mutex<Option<String>>,
}

impl Converter {
    pub fn new(data: &Path, sealer: Sealer) -> Converter {
        let obstacle = seamline_upgrade::folder::is_inherited(data).then(|| "etcd has not answered yet".into());
        Converter { sealer, obstacle: Mutex::new(obstacle) }
    }

    pub fn check_done(&self) -> Result<(), String> {
        self.obstacle.lock().unwrap().clone().map_or(Ok(()), Err)
    }

    /// Converts a member that runs alone on a copy of old data.
    pub async fn convert_copy(&self, member: &Gateway, prefix: &str) -> io::Result<()> {
        let keys = Members { members: vec![member.clone()], prefix: prefix.into() };
        let Some(conversion) = Conversion::find(&keys).await.map_err(io::Error::other)? else { return Ok(()) };
        self.finish(conversion).await.map_err(io::Error::other)
    }

    async fn finish(&self, conversion: Conversion<'_, Members>) -> Result<(), seamline_upgrade::Error> {
        conversion.run(&|purpose, text| self.sealer.seal(purpose, text)).await
    }
}

/// Returns once etcd has today's format.
pub async fn run(etcd: Arc<Etcd>) {
    while etcd.converter.check_done().is_err() {
        let obstacle = attempt(&etcd).await.err().map(|why| why.to_string());
        if obstacle.as_deref().is_some_and(space::is_full) {
            etcd.found_full.notify_one();
        }
        *etcd.converter.obstacle.lock().unwrap() = obstacle;
        sleep(RETRY_AFTER).await;
    }
}

async fn attempt(etcd: &Etcd) -> Result<(), seamline_upgrade::Error> {
    let keys = Members::answering(etcd).await?;
    let Some(conversion) = Conversion::find(&keys).await? else { return Ok(()) };
    let release = conversion.release();
    if conversion.is_begun() {
        // If the other node gets on meanwhile, the first transaction of this one fails.
        sleep(TAKEOVER_AFTER).await;
    } else if let older @ [_, ..] = &older_nodes(etcd).await[..] {
        let why = format!(
            "Seamline {release} still runs on {}; this node waits until it has stopped everywhere",
            older.join(", ")
        );
        return Err(io::Error::other(why).into());
    }
    etcd.converter.finish(conversion).await?;
    tracing::info!("the records of Seamline {release} in etcd are converted");
    Ok(())
}

/// They go on serving their clients for as long as etcd is left as it is.
async fn older_nodes(etcd: &Etcd) -> Vec<String> {
    let answers = stream::iter(etcd.peers.addresses()).map(|address: String| async move {
        let answer = etcd.peers.call::<u8>(&address, ROUTE, &(), PEER_LIMIT).await;
        Vec::from_iter(answer.is_err_and(|error| error.is_status() || error.is_decode()).then_some(address))
    });
    answers.buffered(CALLS_AT_ONCE).concat().await
}

/// There is at least one.
struct Members {
    members: Vec<Gateway>,
    prefix: String,
}

impl Members {
    async fn answering(etcd: &Etcd) -> io::Result<Members> {
        let mut members = Vec::new();
        for member in etcd.members() {
            if let Ok(Ok(status)) = timeout(PEER_LIMIT, member.status()).await
                && status.leader != 0
            {
                members.push(member);
            }
        }
        match etcd.peers.trouble.borrow().clone() {
            None if !members.is_empty() => Ok(Members { members, prefix: prefix(&etcd.cluster) }),
            trouble => Err(io::Error::other(trouble.unwrap_or("no member of etcd answers that has a leader".into()))),
        }
    }
}

impl Keys for Members {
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
        limited(self.members[0].swap_unchecked(&self.prefix, expected, &put, &delete)).await
    }
}

async fn limited<T>(call: impl Future<Output = Result<T, CallError>>) -> io::Result<T> {
    timeout(CALL_LIMIT, call).await?.map_err(io::Error::other)
}
