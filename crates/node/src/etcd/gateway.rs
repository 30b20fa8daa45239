//! The few calls that we make to one etcd member, through the JSON gateway that it serves on its client port.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use seamline_protocol::{StoreOp, StoreReply};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

use super::seats::Member;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// It certainly had no effect.
    #[error("etcd at {0} cannot be reached")]
    NotSent(String),
    /// It may have had its effect, or may yet have it.
    #[error("etcd at {0}: {1}")]
    Unknown(String, String),
}

/// What a member says of itself, without asking the others.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Status {
    /// The leader that it follows, or 0.
    #[serde(deserialize_with = "number")]
    pub leader: u64,
    /// Its raft term.
    #[serde(deserialize_with = "number")]
    pub raft_term: u64,
}

/// One member's client URL.
#[derive(Clone, Debug)]
pub struct Gateway {
    http: reqwest::Client,
    url: String,
}

impl Gateway {
    /// The member at `url`. Calls have no time limit of their own.
    pub fn new(http: &reqwest::Client, url: &str) -> Gateway {
        Gateway { http: http.clone(), url: url.trim_end_matches('/').into() }
    }

    /// Does an operation on the keys under `prefix`, linearizably. Also gives the raft term in which it was answered.
    ///
    /// Values are compared, never revisions: a store that was rolled back or replaced issues its revisions again.
    pub async fn apply(&self, prefix: &str, op: &StoreOp) -> Result<(StoreReply, u64), CallError> {
        let encode = |bytes: &[u8]| BASE64_STANDARD.encode(bytes);
        let full = |key: &str| encode(format!("{prefix}{key}").as_bytes());
        // No byte of UTF-8 is 0xff, so this end lies beyond every key that starts so, and before all others.
        let end = |start: &str| encode(&[prefix.as_bytes(), start.as_bytes(), &[0xff]].concat());
        let range = |start: &str| json!({"key": full(start), "range_end": end(start)});
        match op {
            StoreOp::Read(start) => {
                let reply: Reply = self.call("kv/range", range(start)).await?;
                let short = |key: &[u8]| String::from_utf8_lossy(key.get(prefix.len()..).unwrap_or_default()).into();
                let values = reply.kvs.into_iter().map(|pair| (short(&pair.key), pair.value)).collect();
                Ok((StoreReply::Values(values), reply.header.raft_term))
            }
            StoreOp::Swap { key, expect, put, delete } => {
                let compare = match expect {
                    Some(value) => json!({"key": full(key), "target": "VALUE", "value": encode(value)}),
                    None => json!({"key": full(key), "target": "VERSION", "version": "0"}),
                };
                let deletes = delete.iter().map(|start| json!({"request_delete_range": range(start)}));
                let puts =
                    put.iter().map(|(key, value)| json!({"request_put": {"key": full(key), "value": encode(value)}}));
                let success: Value = deletes.chain(puts).collect();
                let reply: Reply = self.call("kv/txn", json!({"compare": [compare], "success": success})).await?;
                Ok((StoreReply::Swapped(reply.succeeded), reply.header.raft_term))
            }
        }
    }

    /// Asks the member about itself. Learners answer too.
    pub async fn status(&self) -> Result<Status, CallError> {
        self.call("maintenance/status", json!({})).await
    }

    /// The members, as far as this one has applied the log.
    pub async fn members(&self) -> Result<Vec<Member>, CallError> {
        let list: MemberList = self.call("cluster/member/list", json!({})).await?;
        let member = |it: Listed| Member { id: it.id, peer_url: it.peer_urls.concat(), voter: !it.is_learner };
        Ok(list.members.into_iter().map(member).collect())
    }

    /// Adds a member that has no vote.
    pub async fn add_learner(&self, peer_url: &str) -> Result<(), CallError> {
        self.call::<Value>("cluster/member/add", json!({"peerURLs": [peer_url], "isLearner": true})).await.map(drop)
    }

    /// Gives a learner its vote. etcd refuses while the learner lags.
    pub async fn promote(&self, id: u64) -> Result<(), CallError> {
        self.call::<Value>("cluster/member/promote", json!({"ID": id.to_string()})).await.map(drop)
    }

    /// Removes a member for good: its data will be refused.
    pub async fn remove(&self, id: u64) -> Result<(), CallError> {
        self.call::<Value>("cluster/member/remove", json!({"ID": id.to_string()})).await.map(drop)
    }

    /// The error of a call whose outcome is not known.
    pub fn unknown(&self, reason: impl ToString) -> CallError {
        CallError::Unknown(self.url.clone(), reason.to_string())
    }

    async fn call<T: DeserializeOwned>(&self, method: &str, body: Value) -> Result<T, CallError> {
        let response = match self.http.post(format!("{}/v3/{method}", self.url)).json(&body).send().await {
            Err(error) if error.is_connect() => return Err(CallError::NotSent(self.url.clone())),
            other => other.map_err(|error| self.unknown(error))?,
        };
        let status = response.status();
        if !status.is_success() {
            let refusal: Value = response.json().await.unwrap_or_default();
            return Err(self.unknown(refusal["message"].as_str().unwrap_or(status.as_str())));
        }
        response.json().await.map_err(|error| self.unknown(error))
    }
}

// The gateway leaves out every field that has its default value, and writes numbers as strings.

#[derive(Deserialize)]
struct Reply {
    header: Header,
    #[serde(default)]
    succeeded: bool,
    #[serde(default)]
    kvs: Vec<Pair>,
}

#[derive(Deserialize)]
struct Header {
    #[serde(default, deserialize_with = "number")]
    raft_term: u64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Pair {
    #[serde(deserialize_with = "base64_bytes")]
    key: Bytes,
    #[serde(deserialize_with = "base64_bytes")]
    value: Bytes,
}

#[derive(Deserialize)]
struct MemberList {
    members: Vec<Listed>,
}

#[derive(Deserialize)]
struct Listed {
    #[serde(rename = "ID", deserialize_with = "number")]
    id: u64,
    #[serde(rename = "peerURLs")]
    peer_urls: Vec<String>,
    #[serde(rename = "isLearner", default)]
    is_learner: bool,
}

fn number<'de, D: Deserializer<'de>>(text: D) -> Result<u64, D::Error> {
    String::deserialize(text)?.parse().map_err(serde::de::Error::custom)
}

fn base64_bytes<'de, D: Deserializer<'de>>(text: D) -> Result<Bytes, D::Error> {
    BASE64_STANDARD.decode(String::deserialize(text)?).map(Bytes::from).map_err(serde::de::Error::custom)
}
