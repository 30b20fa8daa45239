//! Writing the cluster's [backup](crate::job::backup), and reading those of earlier identities after a recovery.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::import;
use super::jobs::Jobs;
use crate::api::{Source, Users};
use crate::codec::hash64;
use crate::codec::tagged::{decode, encode, encoded_len};
use crate::job::backup::{Backup, BackupName, Chunk, ChunkRef};
use crate::job::ledger::{Delta, assemble};
use crate::runtime::context::Context;
use crate::runtime::driver::{StoreOp, StoreReply};
use crate::runtime::store::StoreOutcome;

/// A chunk is closed between two commits once it has the first of these sizes, and in a snapshot at the second.
const CHUNK_BYTES_MIN: usize = 16 << 10;
const CHUNK_BYTES_MAX: usize = 2 << 20;
/// Commits wait while the arbiter would have to hold more of the closed chunks than this.
const INLINE_BYTES_MAX: usize = 512 << 10;
/// A backup is replaced once its commits outweigh its snapshot by so much.
const GROWTH_BYTES: usize = 256 << 10;
const REQUESTS_MAX: usize = 16;

const REMEDY: &str = "Put that back, or go on with what the survivors have, which may lack jobs and revocations: \
    `seamline cluster recover --skip-unreadable`";

/// Keeps one backup. Closed chunks are put in the store in the background, and stay in the arbiter until then.
#[derive(Default)]
pub struct BackupWriter {
    folder: String,
    name: BackupName,
    closed: Vec<ChunkRef>,
    open: Chunk,
    open_bytes: usize,
    /// The size of all that it has.
    pub bytes: usize,
    /// How many more bytes it may take before a new snapshot is better.
    room: usize,
    /// The place and the hash of each chunk that is being put, by request.
    requests: BTreeMap<u64, (usize, u64)>,
    retry_at: Duration,
}

impl BackupWriter {
    /// Begins with a snapshot.
    pub fn new(folder: String, name: BackupName, deltas: impl Iterator<Item = Delta>, users: &Users) -> BackupWriter {
        let mut writer = BackupWriter { folder, name, ..BackupWriter::default() };
        writer.room = writer.append(deltas, Some(users)) + GROWTH_BYTES;
        writer
    }

    /// Adds a commit, and gives its size.
    pub fn append(&mut self, deltas: impl Iterator<Item = Delta>, users: Option<&Users>) -> usize {
        let mut total = users.map_or(0, encoded_len);
        self.open_bytes += total;
        self.open.users = users.cloned().or(self.open.users.take());
        for Delta { job, parts } in deltas {
            for delta in parts.into_iter().map(|part| Delta { job, parts: vec![part] }) {
                let bytes = encoded_len(&delta);
                (total, self.open_bytes) = (total + bytes, self.open_bytes + bytes);
                self.open.deltas.push(delta);
                self.close_at(CHUNK_BYTES_MAX);
            }
        }
        self.close_at(CHUNK_BYTES_MIN);
        self.room = self.room.saturating_sub(total);
        self.bytes += total;
        total
    }

    fn close_at(&mut self, bytes: usize) {
        if self.open_bytes >= bytes {
            self.closed.push(ChunkRef::Inline(encode(&std::mem::take(&mut self.open))));
            self.open_bytes = 0;
        }
    }

    pub fn is_overgrown(&self) -> bool {
        self.room == 0
    }

    /// The backup, whose last commit has this serial, unless it is still too large for the arbiter.
    pub fn backup(&self, serial: u64, is_partial: bool) -> Option<Backup> {
        (inline(&self.closed).map(|(_, bytes)| bytes.len()).sum::<usize>() <= INLINE_BYTES_MAX).then(|| {
            let chunks = self.closed.iter().cloned().chain([ChunkRef::Inline(encode(&self.open))]).collect();
            Backup { name: self.name, serial, chunks, is_partial }
        })
    }

    pub fn put_chunks(&mut self, cx: &mut Context) {
        for (place, bytes) in inline(&self.closed) {
            let is_out = self.requests.values().any(|&(other, _)| other == place);
            if !is_out && self.requests.len() < REQUESTS_MAX && cx.now >= self.retry_at {
                let hash = hash64(&[bytes]);
                let path = format!("{}/{}", self.folder, self.name.chunk(hash));
                self.requests.insert(cx.store.ask(StoreOp::Put(path, vec![bytes.clone()])), (place, hash));
            }
        }
    }

    /// Takes the outcome of an operation on the store, and says whether it was one of ours.
    pub fn store_done(&mut self, cx: &mut Context, op: u64, outcome: &StoreOutcome) -> bool {
        let Some((place, hash)) = self.requests.remove(&op) else { return false };
        match outcome {
            Ok(_) => self.closed[place] = ChunkRef::Stored(hash),
            Err(_) => self.retry_at = cx.now + cx.config.heartbeat,
        }
        self.put_chunks(cx);
        true
    }
}

fn inline(chunks: &[ChunkRef]) -> impl Iterator<Item = (usize, &Bytes)> {
    chunks.iter().enumerate().filter_map(|(place, chunk)| match chunk {
        ChunkRef::Inline(bytes) => Some((place, bytes)),
        ChunkRef::Stored(_) => None,
    })
}

/// A chunk that is an object, and its place among the backups that are being read.
#[derive(Clone, Copy)]
struct Wanted {
    backup: usize,
    place: usize,
    hash: u64,
}

/// Reads all that earlier identities have confirmed.
pub struct BackupReader {
    folder: String,
    /// Oldest first.
    backups: Vec<Backup>,
    /// Whether any of them has all that was confirmed before it.
    pub has_whole: bool,
    unread: Vec<Wanted>,
    requests: BTreeMap<u64, Wanted>,
    retry_at: Duration,
    /// What has last kept it from going on.
    pub error: Option<String>,
}

fn needs_backup(cx: &Context) -> bool {
    cx.identity.as_ref().is_some_and(|identity| identity.needs_backup)
}

impl BackupReader {
    pub fn new(folder: String, backups: Vec<Backup>) -> BackupReader {
        let mut unread = Vec::new();
        for (backup, Backup { chunks, .. }) in backups.iter().enumerate() {
            unread.extend(chunks.iter().enumerate().filter_map(|(place, chunk)| match *chunk {
                ChunkRef::Stored(hash) => Some(Wanted { backup, place, hash }),
                ChunkRef::Inline(_) => None,
            }));
        }
        let has_whole = backups.iter().any(|backup| !backup.is_partial);
        BackupReader {
            folder,
            backups,
            has_whole,
            unread,
            requests: BTreeMap::new(),
            retry_at: Duration::ZERO,
            error: None,
        }
    }

    /// Reads on, and drafts the backups' jobs and users once it has them all. Says whether that has been done.
    pub fn restore(&mut self, cx: &mut Context, jobs: &mut Jobs) -> bool {
        if !self.has_whole && needs_backup(cx) {
            self.error = Some(format!("{} finds no arbiter with this cluster's backup there. {REMEDY}", cx.address()));
            return false;
        }
        while let Some(wanted) = self.unread.pop_if(|_| self.requests.len() < REQUESTS_MAX && cx.now >= self.retry_at) {
            let path = self.path(wanted);
            self.requests.insert(cx.store.ask(StoreOp::Get(path, None)), wanted);
        }
        if !self.unread.is_empty() || !self.requests.is_empty() {
            return false;
        }
        while let Some(Backup { name, serial, chunks, .. }) = self.backups.pop() {
            let ledgers = assemble(inline(&chunks).filter_map(|(_, bytes)| decode::<Chunk>(bytes)).flat_map(|chunk| {
                jobs.drafted_users.merge(&chunk.users.unwrap_or_default());
                chunk.deltas
            }));
            for ledger in ledgers {
                import::take_whole(cx, jobs, Source { epoch: name.epoch, is_mirror: true, serial }, &ledger);
            }
        }
        true
    }

    fn path(&self, wanted: Wanted) -> String {
        format!("{}/{}", self.folder, self.backups[wanted.backup].name.chunk(wanted.hash))
    }

    pub fn store_done(&mut self, cx: &mut Context, op: u64, outcome: &StoreOutcome) {
        let Some(wanted) = self.requests.remove(&op) else { return };
        match outcome {
            Ok(StoreReply::Data(bytes)) if hash64(&[bytes]) == wanted.hash => {
                self.backups[wanted.backup].chunks[wanted.place] = ChunkRef::Inline(bytes.clone());
            }
            Ok(_) if !needs_backup(cx) => {
                cx.log(format!("the store has lost {}; only the survivors may know its jobs", self.path(wanted)))
            }
            _ => {
                let damage = format!("its {} is damaged or missing. {REMEDY}", self.path(wanted));
                self.error = Some(outcome.as_ref().err().cloned().unwrap_or(damage));
                self.unread.push(wanted);
                self.retry_at = cx.now + cx.config.heartbeat;
            }
        }
    }
}
