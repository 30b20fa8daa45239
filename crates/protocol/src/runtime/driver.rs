//! What passes between a [`Node`](crate::Node) and the code that drives it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use seamline_model::{InputError, Program};

use crate::api::{Address, ClusterIdentity, JobId, Reply, Request};
use crate::compute::task::{Finished, Task};
use crate::job::attestation::{Attestation, Ruling};
use crate::transport::link::{Outgoing, Packet};
use crate::transport::message::Lane;

/// Something that happened.
pub enum Input {
    /// Time passed; see [`Node::wake_after`](crate::Node::wake_after).
    Tick,
    /// The driver woke so much later than it had asked to. Time that it spent on the node's own work does not count.
    Overslept(Duration),
    /// A peer's machine refused a connection, so the peer has probably died. Without this its silence would tell.
    Refused(Address),
    /// The node is to hand over its work and its copies; see [`Node::has_left`](crate::Node::has_left).
    Leave,
    /// A peer's packet arrived, on either lane.
    Packet(Packet),
    /// A client asks. The number is the driver's own and comes back with exactly one [`Output::Reply`].
    Request(u64, Request),
    /// The answer to [`Output::Open`].
    Opened(JobId, Result<Arc<dyn Program>, InputError>),
    /// The order of a job's tiles, as the driver has found it in a [spec](crate::Node::spec_with_the_order).
    Order(JobId, seamline_model::Order),
    /// What [`Task::run`] returned.
    Finished(Finished),
    /// The outcome of the [`Output::Disk`] with this number. An error is a message for people.
    Disk(u64, Result<DiskReply, String>),
    /// The outcome of the [`Output::Etcd`] with this number. After an error a transaction may still take effect.
    Etcd(u64, Result<EtcdReply, String>),
    /// The outcome of the [`Output::Attest`] with this number. After an error it may still take effect.
    Ruling(u64, Result<Ruling, String>),
    /// The outcome of the [`Output::Store`] with this number. After an error a write may still take effect.
    Store(u64, Result<StoreReply, String>),
    /// The store was too busy for a request of an [`Output::Store`] or an [`Output::Attest`], which the driver has repeated.
    StoreBusy,
    /// The node's disk has this identity now. Until it has one, a node of a cluster takes no part. If it stems from a
    /// recovery, the driver must now run an [importer](crate::ImportRequest), and the node waits for that.
    Identity(ClusterIdentity),
    /// The nodes that run the voters of the cluster's own etcd, as far as this node knows.
    Voters(Vec<Address>),
    /// Calls that have stalled, and are no longer tasks, still hold so much memory.
    StalledBytes(u64),
    /// The job of each task that has lately neither computed nor read anything, and so needs no processor.
    BlockedTasks(Vec<JobId>),
    /// What a job's tiles have taken since the last such input.
    Consumed(JobId, crate::api::Consumption),
    /// Jobs may now use more disk than the node's profile said: so many bytes.
    DiskBytes(u64),
    /// Etcd takes no writes once it holds so many bytes.
    EtcdQuota(u64),
    /// Etcd's members keep their log's recent entries in memory.
    EtcdLog {
        /// The size of those entries.
        bytes: u64,
        /// So many more bytes may be written before the members have to drop older entries.
        room: u64,
    },
}

/// Something for the driver to do. None of it may block the node.
#[allow(clippy::large_enum_variant, reason = "each is started as soon as it is made")]
pub enum Output {
    /// Send a packet, for the peer's [`Packet::decode`]. It may be lost, delayed, duplicated or overtaken, though
    /// that costs time. The node limits what is in flight, so the driver needs no more than a short queue.
    Send {
        /// The peer; never this node.
        to: Address,
        /// The connection to use.
        lane: Lane,
        /// At most [`Packet::BYTES_MAX`] bytes.
        packet: Bytes,
    },
    /// Answer the [`Input::Request`] with this number.
    Reply(u64, Reply),
    /// Make the program of a job from its [spec](crate::Submission::spec), and answer with [`Input::Opened`].
    Open {
        /// The job.
        job: JobId,
        /// Its spec.
        spec: Bytes,
        /// Its files are to be taken whatever their versions, since the job's digest will judge the run.
        is_unpinned: bool,
    },
    /// The job's program is no longer needed. Its tasks that are out may be cut short, and an opening needs no answer.
    Close(JobId),
    /// Call [`Task::run`] on another thread. No more tasks are out at once than the node has threads.
    Run(Task),
    /// Do this on the node's disk, after all earlier operations, and answer with [`Input::Disk`].
    Disk(u64, DiskOp),
    /// Do this in etcd, and answer with [`Input::Etcd`]. An answer that takes too long is not waited for.
    Etcd(u64, EtcdOp),
    /// Take [its steps](Attestation::step) in the cluster's store, and answer with [`Input::Ruling`].
    Attest(u64, Attestation),
    /// Do this in the cluster's [object store](crate::Config::store), in any order, and answer with [`Input::Store`].
    Store(u64, StoreOp),
    /// The store cannot be relied on. End the node at once, and give this reason.
    UnfitStore(String),
    /// Etcd has another identity than this node. [`ClusterIdentity::meet`] says what to do.
    Met(ClusterIdentity),
    /// The node has too little memory for the records of the cluster's jobs. End it at once, and give this reason.
    TooSmall(String),
    /// Something that an operator would want in the log.
    Log(String),
}

impl From<Outgoing> for Output {
    fn from(Outgoing { to, lane, packet }: Outgoing) -> Output {
        Output::Send { to, lane, packet }
    }
}

/// An operation on one flat folder. Names consist of letters, digits, `-` and `.`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DiskOp {
    /// Every file and its length, or 0 if that cannot be told: [`DiskReply::Files`]. The lengths only count the room that
    /// is used. A file is read to its end before anything is concluded about it.
    List,
    /// Adds these pieces to the end of a file, which is made if need be. A crash may keep any part of them.
    Append(String, Vec<Bytes>),
    /// Makes a file's content, and its name in the folder, survive a power cut.
    Sync(String),
    /// Reads part of a file, or less if the file ends first: [`DiskReply::Data`], or [`DiskReply::Missing`].
    Read {
        /// The file.
        file: String,
        /// The first byte.
        offset: u64,
        /// How many bytes.
        length: u64,
    },
    /// Removes a file, if it is there. This need not survive a power cut.
    Delete(String),
}

/// What a [`DiskOp`] gave.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DiskReply {
    /// It was done.
    Done,
    /// Names and lengths.
    Files(Vec<(String, u64)>),
    /// The bytes read.
    Data(Bytes),
    /// The folder is there, and has no such file.
    Missing,
}

/// An operation on the cluster's folder in an object store. A write is whole, durable and seen by all once it is confirmed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreOp {
    /// Reads an object, or a part of it: [`StoreReply::Data`], or [`StoreReply::Missing`] if it has no such part.
    Get(String, Option<Range<u64>>),
    /// Writes an object of these pieces, in place of any other.
    Put(String, Vec<Bytes>),
    /// Writes an object unless there is one, which gives [`StoreReply::Exists`]. That may be this very write, repeated.
    Create(String, Bytes),
    /// The paths of all objects under a folder, from there: [`StoreReply::Names`].
    List(String),
    /// The names of the folders in a folder: [`StoreReply::Names`].
    Folders(String),
    /// Deletes some objects under a folder, if they are there.
    Delete(String, Vec<String>),
}

/// What a [`StoreOp`] gave.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreReply {
    /// It was done.
    Done,
    /// The name is taken.
    Exists,
    /// The bytes read.
    Data(Bytes),
    /// The store has no such object, or no such bucket.
    Missing,
    /// What was listed.
    Names(Vec<String>),
    /// There is no room for the write.
    Full,
}

/// An operation on etcd, as a map whose swaps are linearizable. No leases, watches or revisions are needed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EtcdOp {
    /// Every key with this prefix, and its value: [`EtcdReply::Values`]. The answer may be stale.
    Read(String),
    /// One page of the same, but from a state in which `key` has the value `expect`, or else `Swapped(false)`.
    ReadIf {
        /// The key to compare.
        key: String,
        /// Its value.
        expect: Bytes,
        /// The prefix to read.
        prefix: String,
        /// The last key of the page before, if there was one.
        after: Option<String>,
        /// The most keys to give. Only the last page has fewer.
        limit: usize,
    },
    /// Makes all these changes at once if `key` has the value `expect`, and none otherwise. It stays within etcd's
    /// default limits, and names no key twice among its changes.
    Swap {
        /// The key to compare.
        key: String,
        /// Its value, or `None` for no such key.
        expect: Option<Bytes>,
        /// Keys to set.
        put: Vec<(String, Bytes)>,
        /// Prefixes whose keys are removed.
        delete: Vec<String>,
    },
}

impl EtcdOp {
    /// How much longer than a small one it may take to reach etcd over a thin link.
    pub fn transfer_time(&self) -> std::time::Duration {
        const SLOWEST_BYTES_PER_SECOND: usize = 8 << 10;
        let EtcdOp::Swap { put, .. } = self else { return Default::default() };
        let bytes: usize = put.iter().map(|(key, value)| key.len() + value.len()).sum();
        std::time::Duration::from_secs((bytes / SLOWEST_BYTES_PER_SECOND) as u64)
    }
}

/// What a [`EtcdOp`] gave.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EtcdReply {
    /// Keys and values, in the order of the keys.
    Values(Vec<(String, Bytes)>),
    /// Whether the comparison held.
    Swapped(bool),
}

/// Etcd as a plain map: the definition of what etcd must do.
#[derive(Clone, Debug, Default)]
pub struct MemoryEtcd(std::collections::BTreeMap<String, Bytes>);

impl MemoryEtcd {
    /// Does an operation.
    pub fn apply(&mut self, op: EtcdOp) -> EtcdReply {
        match op {
            EtcdOp::Read(_) | EtcdOp::ReadIf { .. } => self.read(op),
            EtcdOp::Swap { key, expect, .. } if self.0.get(&key) != expect.as_ref() => EtcdReply::Swapped(false),
            EtcdOp::Swap { put, delete, .. } => {
                for prefix in delete {
                    self.0.retain(|key, _| !key.starts_with(&prefix));
                }
                self.0.extend(put);
                EtcdReply::Swapped(true)
            }
        }
    }

    /// Does an operation that only reads. A swap fails.
    pub fn read(&self, op: EtcdOp) -> EtcdReply {
        let (prefix, after, limit) = match op {
            EtcdOp::Read(prefix) => (prefix, None, usize::MAX),
            EtcdOp::ReadIf { key, expect, prefix, after, limit } if self.0.get(&key) == Some(&expect) => {
                (prefix, after, limit)
            }
            EtcdOp::ReadIf { .. } | EtcdOp::Swap { .. } => return EtcdReply::Swapped(false),
        };
        let first = after.map_or_else(|| prefix.clone(), |last| last + "\0");
        let found = self.0.range(first..).take_while(|(key, _)| key.starts_with(&prefix)).take(limit);
        EtcdReply::Values(found.map(|(key, value)| (key.clone(), value.clone())).collect())
    }
}
