//! A shard's tiles, in memory or spilled to a file.

use bytes::Bytes;

use crate::codec::{decode, encode};
use crate::compute::shard::Tile;
use crate::runtime::context::Context;
use crate::runtime::driver::{DiskOp, DiskReply};

pub const SPILL_PREFIX: &str = "spill-";

#[derive(Default)]
pub struct SpillableTiles {
    pub in_memory: Vec<Tile>,
    spill: Option<Spill>,
    /// Goes up whenever a tile has changed.
    pub changes: u64,
}

struct Spill {
    file: SpillFile,
    stage: Stage,
}

/// Bytes that have been moved to the disk. They are never synced, since they are of no use after a restart.
pub struct SpillFile {
    name: String,
    length: u64,
    checksum: u32,
}

impl SpillFile {
    /// Starts to write them, and gives the disk operation too.
    pub fn write(cx: &mut Context, bytes: Bytes) -> (u64, SpillFile) {
        let name = format!("{SPILL_PREFIX}{:016x}", cx.new_nonce());
        let file = SpillFile { name: name.clone(), length: bytes.len() as u64, checksum: crc32fast::hash(&bytes) };
        cx.spilled_bytes += file.length;
        (cx.disk(DiskOp::Append(name, vec![bytes])), file)
    }

    pub fn read(&self) -> DiskOp {
        DiskOp::Read { file: self.name.clone(), offset: 0, length: self.length }
    }

    /// What a read gave, if that is what was written.
    pub fn check<'a>(&self, reply: Option<&'a DiskReply>) -> Option<&'a Bytes> {
        match reply {
            Some(DiskReply::Data(data)) if crc32fast::hash(data) == self.checksum => Some(data),
            _ => None,
        }
    }

    pub fn delete(self, cx: &mut Context) {
        cx.spilled_bytes -= self.length;
        cx.disk(DiskOp::Delete(self.name));
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The tiles stay in memory until the disk has them.
    Writing(u64),
    Away,
    Reading(u64),
}

impl SpillableTiles {
    pub fn is_here(&self) -> bool {
        self.spill.as_ref().is_none_or(|spill| matches!(spill.stage, Stage::Writing(_)))
    }

    pub fn bytes(&self) -> u64 {
        self.in_memory.iter().map(Tile::bytes).sum()
    }

    /// Starts to write the tiles out, and gives the disk operation.
    pub fn spill(&mut self, cx: &mut Context) -> u64 {
        self.discard_file(cx);
        let (op, file) = SpillFile::write(cx, encode(&self.in_memory));
        self.spill = Some(Spill { file, stage: Stage::Writing(op) });
        op
    }

    /// Starts to read the tiles back, unless that is under way.
    pub fn recall(&mut self, cx: &mut Context) -> Option<u64> {
        let spill = self.spill.as_mut().filter(|spill| spill.stage == Stage::Away)?;
        let op = cx.disk(spill.file.read());
        spill.stage = Stage::Reading(op);
        Some(op)
    }

    /// The tiles are about to change, or are no longer wanted.
    pub fn discard_file(&mut self, cx: &mut Context) {
        if let Some(spill) = self.spill.take() {
            spill.file.delete(cx);
        }
    }

    /// Takes what the disk gave, or `None` for an error, and says whether the tiles still exist.
    pub fn disk_done(&mut self, cx: &mut Context, op: u64, reply: Option<&DiskReply>) -> bool {
        let Some(spill) = &mut self.spill else { return true };
        match (spill.stage, reply) {
            (Stage::Writing(write), Some(_)) if write == op => {
                self.in_memory = Vec::new();
                spill.stage = Stage::Away;
            }
            (Stage::Writing(write), None) if write == op => self.discard_file(cx),
            (Stage::Reading(read), _) if read == op => {
                let tiles = spill.file.check(reply).and_then(|data| decode(data));
                self.discard_file(cx);
                let Some(tiles) = tiles else { return false };
                self.in_memory = tiles;
            }
            _ => {}
        }
        true
    }
}
