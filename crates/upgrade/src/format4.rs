//! The stored types of release 0.3.0. Their encoding names no field, so nothing here may ever change.

#![allow(dead_code, reason = "a field that is not converted has to be read all the same")]

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub type JobId = u64;
pub type Round = u32;

/// Only as much of each key as the conversion reads.
#[derive(Deserialize)]
pub enum Key {
    Entry { of: ShardId, round: Round, form: Form },
    Ledger { job: JobId, nonce: u32 },
    Users,
    Checked(u32, u64),
    Result(ShardId),
    Decision,
    Uploader([u8; 32]),
}

#[derive(Serialize, Deserialize)]
pub enum Form {
    Single,
    Base,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RunId {
    pub job: JobId,
    pub attempt: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ShardId {
    pub run: RunId,
    pub shard: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Head {
    pub since: Round,
    pub round: Round,
    pub kind: Kind,
    pub parent: u64,
    pub mark: Mark,
}

#[derive(Serialize, Deserialize)]
pub enum Kind {
    Quiet,
    Plain,
    Snapshot,
    Base,
    Results,
}

#[derive(Serialize, Deserialize)]
pub struct Mark {
    pub digest: u64,
    pub balance: u64,
    pub partial_sums: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct ShardResult {
    pub best_round: Round,
    pub outputs: BTreeMap<u32, Bytes>,
    pub reports: Vec<String>,
}

#[derive(Deserialize)]
pub enum Part {
    Header(Box<Header>),
    Round(Round, SavedRound),
    Fate(Round, Box<Fate>),
}

#[derive(Deserialize)]
pub struct Header {
    pub submission: Submission,
    pub plan: Plan,
    pub submitted: Duration,
    pub fingerprint: u64,
    pub former_id: Option<JobId>,
}

/// `Open` is the type of [`Needs::open_bytes`], which format 3 lacks.
#[derive(Serialize, Deserialize)]
pub struct Submission<Open = u64> {
    pub key: String,
    pub claim: Claim,
    pub title: String,
    pub description: Bytes,
    pub spec: Bytes,
    pub outline: Outline<Open>,
    pub blobs: Vec<[u8; 32]>,
    pub shards: Option<u32>,
    pub window: Option<Round>,
    pub output: Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub struct Claim {
    pub user: String,
    pub priority: Priority,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    Low,
    Normal,
    High,
}

#[derive(Serialize, Deserialize)]
pub struct Plan<Open = u64> {
    pub outline: Outline<Open>,
    pub shards: u32,
    pub window: Round,
    pub replicas: u32,
    pub replay_rounds: u32,
    pub resumable: bool,
    pub alone: bool,
    pub is_long: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Outline<Open> {
    pub tiles: u32,
    pub lag: Round,
    pub needs: Needs<Open>,
    pub sample: Option<Sample>,
}

#[derive(Serialize, Deserialize)]
pub struct Needs<Open> {
    pub workspace_bytes: u64,
    pub cache_bytes: u64,
    pub open_bytes: Open,
    pub state_bytes: u64,
    pub border_bytes: u64,
    pub output_bytes: u64,
    pub sums_bytes: u64,
    pub decision_bytes: u64,
    pub older_states: Round,
    pub usual_state_bytes: u64,
    pub usual_record_bytes: u64,
    pub tile_micros: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Sample {
    pub state_bytes: u64,
    pub log_bytes: u64,
    pub tile_micros: u64,
}

#[derive(Serialize, Deserialize)]
pub struct SavedRound {
    pub decision: Decision,
    pub digest: u64,
    pub elapsed: Duration,
    pub wire_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Decision {
    pub controller_state: Bytes,
    pub directive: Bytes,
    pub report: Option<String>,
    pub best_round: Round,
    pub ending: Option<String>,
}

#[derive(Default, Deserialize)]
pub struct Fate {
    pub cancelled: bool,
    pub failure: Option<InputError>,
    pub stop: Option<(u64, Round)>,
    pub recovered: Option<Recovered>,
    pub contested: bool,
    pub forgotten: bool,
    pub fingerprint: u64,
    pub marks: Vec<PackedMark>,
    pub rewinds: u32,
    pub caught_up: u32,
    pub given_up: u32,
    pub paused_until: Round,
    pub publication: Publication,
    pub ended_at: Option<Duration>,
    pub final_rounds: Round,
    pub recomputed: Vec<Recomputed>,
    pub summary: Option<Summary>,
}

#[derive(Serialize, Deserialize)]
pub enum InputError {
    Invalid(String),
    Changed(String),
    Unreadable(String),
    TooLarge(String),
    Deadly(String),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Recovered {
    pub recoveries: u32,
    pub round: Round,
}

#[derive(Deserialize)]
pub struct PackedMark {
    pub job: JobId,
    pub nonce: u32,
    pub fingerprint: u64,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Publication {
    Pending(u8),
    Abandoning(Option<String>),
    Abandoned(Option<String>),
    Published(String),
}

#[derive(Serialize, Deserialize)]
pub struct Recomputed {
    pub shards: u32,
    pub round: Round,
}

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub rounds: Round,
    pub last: Option<SavedRound>,
    pub best_report: Option<String>,
}

#[derive(Deserialize)]
pub struct Users {
    pub version: (u64, u64),
    pub rows: Vec<Bytes>,
    /// The files that each user has had published, by the hash of the name and the side of a recovery.
    pub owners: BTreeMap<String, BTreeMap<(u64, u16), Publishing>>,
}

#[derive(Deserialize)]
pub struct Publishing {
    pub serial: u64,
    pub stamp: Option<u64>,
    pub proof: Option<u64>,
    pub job: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ClusterIdentity {
    pub origin: u64,
    pub recoveries: u32,
    pub nonce: u64,
    pub survivors: Vec<String>,
    pub witness: Option<String>,
    pub newest_logs: Vec<(u64, u64)>,
}

#[derive(Default, Deserialize)]
pub struct Leadership {
    pub cluster: ClusterIdentity,
    pub serial: u64,
    pub clock: Duration,
    pub merged_at: Duration,
    pub term: u64,
    pub address: String,
    pub incarnation: u64,
    pub replicas: Option<u32>,
    pub nodes: u32,
    pub log_bytes: u64,
    pub weak: bool,
    pub heir: Option<String>,
    pub recovering: bool,
    pub latecomer: Option<String>,
    pub halted: Option<String>,
}

impl Default for Publication {
    fn default() -> Publication {
        Publication::Pending(0)
    }
}
