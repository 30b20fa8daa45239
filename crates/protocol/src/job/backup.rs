//! The copy of a cluster's jobs and users that it keeps in its store, and from which a recovery starts.
//!
//! A *backup* is a snapshot and the commits since, cut into *chunks*. The [arbiter](super::attestation) lists them, and
//! holds the latest ones itself. So the one write that lets a commit be confirmed also saves it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::ledger::Delta;
use crate::api::{ClusterIdentity, Epoch, Users};

/// Names a backup. Each one in a cluster's arbiter has a name no less than the last, so those with a lesser are garbage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackupName {
    pub epoch: Epoch,
    /// That of the watermark of its snapshot.
    pub serial: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backup {
    pub name: BackupName,
    /// That of the watermark of its last commit.
    pub serial: u64,
    pub chunks: Vec<ChunkRef>,
    /// It is from an unfinished recovery, and so stands for no earlier backup.
    #[serde(default)]
    pub is_partial: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChunkRef {
    /// An encoded [`Chunk`].
    Inline(Bytes),
    /// The hash of one that is an object of its own.
    Stored(u64),
}

/// Parts of ledgers, in the order in which they were committed, and the users if they have changed.
#[derive(Default, Serialize, Deserialize)]
pub struct Chunk {
    pub deltas: Vec<Delta>,
    pub users: Option<Users>,
}

/// The folder of the store that has all chunks.
pub const BACKUPS: &str = "backups";

/// Where a cluster's chunks are. Clusters may share a store.
pub fn backups_folder(cluster: &ClusterIdentity) -> String {
    format!("{BACKUPS}/{:016x}", cluster.origin)
}

impl BackupName {
    /// The name of its chunk with this hash.
    pub fn chunk(self, hash: u64) -> String {
        format!("{:x}-{:x}-{:x}-{hash:016x}", self.epoch.recoveries, self.epoch.nonce, self.serial)
    }

    pub fn of_chunk(name: &str) -> Option<BackupName> {
        let mut numbers = name.split('-').map(|digits| u64::from_str_radix(digits, 16).ok());
        let epoch = Epoch { recoveries: numbers.next()??.try_into().ok()?, nonce: numbers.next()?? };
        Some(BackupName { epoch, serial: numbers.next()?? })
    }
}
