//! Notices that the user's own etcd was restored from a snapshot, even if no node that is up remembers better.
//!
//! Each revision of etcd's keys takes an entry of its Raft log, and some entries make no revision. So the log's lead
//! over the revision never falls. But `snapshot restore` keeps the revision and begins a new log. The lead is noted in
//! etcd when it is given an identity, and whoever finds a smaller one halts it. So does whoever finds the note at a
//! revision from before it was written, since the keys have then been copied into another etcd.

use std::time::Duration;

use bytes::Bytes;
use seamline_protocol::stored::{Leadership, tagged};
use seamline_protocol::{EtcdHealth, EtcdOp, EtcdReply, IDENTITY_KEY, LEADER_KEY};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::client::{CALL_LIMIT, Client};
use super::gateway::{CallError, Cause, Status};

/// It begins like [`LEADER_KEY`], so that whoever reads that gets this too.
const MARK_KEY: &str = "leader-log";

/// Each claim to lead writes it.
const TERM_KEY: &str = "term";

const EVIDENCE: &str = "it was restored from a snapshot, or from a copy of its keys";

const STATUS_LIMIT: Duration = Duration::from_secs(2);

/// The log's lead was at least this much, by the time of this revision.
#[derive(Serialize, Deserialize)]
struct Mark {
    lead: i64,
    revision: u64,
}

/// The key and the value that note the present lead.
pub async fn mark(client: &Client, urls: &[String]) -> Result<(String, Bytes), String> {
    // A status is no snapshot of one moment. The index is read first, so that the lead can only come out too small.
    let index = status(client, urls).await?.raft_applied_index;
    let revision = status(client, urls).await?.header.revision;
    let mark = Mark { lead: index as i64 - revision as i64, revision };
    Ok((MARK_KEY.into(), serde_json::to_vec(&mark).expect("a mark is plain data").into()))
}

/// Reads the keys that begin with [`LEADER_KEY`], having halted etcd first if it was restored.
pub async fn read_leader(client: &Client, urls: &[String]) -> Result<EtcdReply, String> {
    let apply = async |op: &EtcdOp| client.apply(urls, op).await.map_err(|error| error.to_string());
    let read = EtcdOp::Read(LEADER_KEY.into());
    loop {
        let reply = apply(&read).await?;
        let EtcdReply::Values(values) = &reply else { return Ok(reply) };
        let value_of = |wanted| values.iter().find(|(key, _)| key == wanted).map(|(_, value)| value);
        let mark = value_of(MARK_KEY).and_then(|value| Some((serde_json::from_slice::<Mark>(value).ok()?, value)));
        let halting = value_of(LEADER_KEY).and_then(|it| EtcdHealth::halting(it, EVIDENCE.into()));
        let (Some((mark, value)), Some(halting)) = (mark, halting) else { return Ok(reply) };
        let Status { header, raft_index, .. } = status(client, urls).await?;
        if header.revision <= mark.revision {
            if revision_with_mark(client, urls, value).await.is_none_or(|revision| revision > mark.revision) {
                return Err("a member of etcd lags behind the others".into());
            }
        } else if raft_index as i64 - header.revision as i64 >= mark.lead {
            return Ok(reply);
        }
        apply(&halting).await?;
    }
}

/// Halts an etcd with this value of [`LEADER_KEY`], if its keys are being put back from a backup, or have been. Nobody
/// could tell when the last is there.
///
/// The identity and the mark are only ever written together, and a restore key by key gives each its own revision. One
/// in batches may not, but the term's key sorts after all others.
pub async fn halt_if_pieced_together(client: &Client, urls: &[String], leader: &Bytes) -> Result<(), String> {
    let Some(halting) = EtcdHealth::halting(leader, EVIDENCE.into()) else { return Ok(()) };
    let member = &client.members(urls)[0];
    let read = member.revisions_of(&client.prefix, &[IDENTITY_KEY, MARK_KEY, TERM_KEY], (LEADER_KEY, leader));
    let revisions = client.wait_for(member, CALL_LIMIT, read).await.map_err(|error| error.to_string())?;
    // The claim fails on the same comparison.
    let Some(&[identity, mark, term]) = revisions.as_deref() else { return Ok(()) };
    let has_had_a_leader = tagged::decode::<Leadership>(leader).is_some_and(|it| it.term != 0);
    // A cluster that release 0.2.0 has created has no mark.
    if identity == 0 || (mark != 0 && mark != identity) || (term == 0 && has_had_a_leader) {
        client.apply(urls, &halting).await.map_err(|error| error.to_string())?;
    }
    Ok(())
}

/// The revision of a member that has this mark.
async fn revision_with_mark(client: &Client, urls: &[String], mark: &Bytes) -> Option<u64> {
    for member in client.members(urls) {
        if let Ok(Ok(Some(it))) = timeout(STATUS_LIMIT, member.revision_with(&client.prefix, MARK_KEY, mark)).await {
            return Some(it);
        }
    }
    None
}

/// The status of a member that has a leader.
async fn status(client: &Client, urls: &[String]) -> Result<Status, String> {
    for member in client.members(urls) {
        match timeout(STATUS_LIMIT, member.status()).await {
            Ok(Ok(status)) if status.leader != 0 => return Ok(status),
            Ok(Err(refusal @ CallError::Unknown(_, Cause::CallForbidden(_)))) => return Err(refusal.to_string()),
            _ => {}
        }
    }
    Err("no member of etcd answers that has a leader".into())
}
