//! What an importer asks of its node.
//!
//! A recovery begins a new history, and every node joins it empty. What the node held before is *former* data. The
//! importer, which is a client of the node, offers the former records to the leader and then gives the former copies of
//! shards back to the node. Every request is safe to repeat.

use bytes::Bytes;
use seamline_model::Round;
use serde::{Deserialize, Serialize};

use crate::api::{Epoch, JobId, Users, UsersVersion, Version};

/// Where some former records come from. A recovery takes the greatest source first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Source {
    /// That of their history.
    pub epoch: Epoch,
    /// A mirror has only what was committed. A voter's log of etcd may have more, but its last change may never have been.
    pub(crate) is_mirror: bool,
    /// That of the last change of the records that the source has heard of.
    pub(crate) serial: u64,
}

impl Source {
    /// Stands for sources that have not been read yet, and so may be the greatest of all.
    pub(crate) const UNREAD: Source = Source { epoch: Epoch::MAX, serial: u64::MAX, is_mirror: true };
}

/// How far a node's importer has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportStage {
    /// It has yet to offer this source, and perhaps older ones. The node answers no client meanwhile.
    Records(Source),
    /// It is giving the copies back.
    Copies,
    /// A file cannot be read, and will be tried again.
    Unreadable,
    /// The disk does not take the copies, and will be tried again.
    Unwritable,
    /// All that is left are copies of rounds that no job of the cluster has. Another node may yet bring their records.
    Leftovers,
    /// There is no former data.
    #[default]
    Done,
}

impl ImportStage {
    pub(crate) fn is_at_records(self) -> bool {
        matches!(self, ImportStage::Records(_))
    }

    /// What the operator is told when the importer comes to rest.
    pub(crate) fn summary(self) -> Option<&'static str> {
        match self {
            ImportStage::Records(_) | ImportStage::Copies => None,
            ImportStage::Unreadable | ImportStage::Unwritable => {
                Some("data from before the recovery is kept until the disk works and has room")
            }
            ImportStage::Leftovers => Some("data from before the recovery is kept until a node brings its job"),
            ImportStage::Done => Some("nothing from before the recovery is left to import"),
        }
    }

    pub(crate) fn is_busy(self) -> bool {
        matches!(self, ImportStage::Records(_) | ImportStage::Copies)
    }
}

/// One step of an import.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportRequest {
    /// Take note of the importer's stage: [`ImportReply::Done`].
    Announce(ImportStage),
    /// Add these changes of the users to the cluster's: [`ImportReply::Users`], once that is committed.
    Users(Users),
    /// Take what the cluster lacks of these jobs: [`ImportReply::Receipts`], once that is committed.
    Jobs(Source, Vec<Offer>),
    /// The same for jobs of which a damaged mirror has only kept that they were cancelled.
    Cancels(Vec<JobId>),
    /// Wait until the node's own disk has these users and the jobs of these receipts, and say which of these copies
    /// belong to no job: [`ImportReply::Unclaimed`].
    Check(UsersVersion, Vec<Receipt>, Vec<Extent>),
    /// Keep these for the jobs that can use them: [`ImportReply::Done`], once they are on disk.
    Copies(Vec<FormerCopy>),
}

/// The answer to an [`ImportRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportReply {
    /// It has been done.
    Done,
    /// The cluster's users have this version.
    Users(UsersVersion),
    /// One for each offer, in their order, and then one for each twin that the cluster has.
    Receipts(Vec<Receipt>),
    /// The jobs whose former copies have to be kept.
    Unclaimed(Vec<JobId>),
    /// The node's disk is full, or fails.
    Unwritable,
    /// The node has another identity by now.
    Overtaken,
}

/// What a source says of one job, with some parts of its ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer(pub(crate) Bytes);

impl Offer {
    /// Its length.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

/// What the cluster has of a job that was offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub(crate) job: JobId,
    pub(crate) version: Version,
    /// Whether the job is to be offered again, with the parts that come next.
    pub wants_more: bool,
}

/// What former copies prove about the job that they were made for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Extent {
    /// It had saved at least so many rounds.
    AtLeast(JobId, Round),
    /// It had ended with so many.
    Exactly(JobId, Round),
}

/// An entry of a log, a result or a decision, from a former segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerCopy {
    /// The job that it was made for.
    pub job: JobId,
    /// The last round of that job in the same history, and its digest.
    pub(crate) digest: Option<(Round, u64)>,
    pub(crate) key: Bytes,
    pub(crate) value: Bytes,
}

impl FormerCopy {
    /// Its length.
    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.len()
    }
}
