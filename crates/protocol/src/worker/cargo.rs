//! A shard's tiles, in memory or spilled to a file.

use super::shard::Tile;
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::{DiskOp, DiskReply};

pub const SPILL_PREFIX: &str = "spill-";

#[derive(Default)]
pub struct Cargo {
    pub tiles: Vec<Tile>,
    spill: Option<Spill>,
}

struct Spill {
    file: String,
    length: u64,
    checksum: u32,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The tiles stay in memory until the disk has them.
    Writing(u64),
    Away,
    Reading(u64),
}

impl Cargo {
    pub fn is_here(&self) -> bool {
        self.spill.as_ref().is_none_or(|spill| matches!(spill.stage, Stage::Writing(_)))
    }

    pub fn bytes(&self) -> u64 {
        self.tiles.iter().map(Tile::bytes).sum()
    }

    /// Starts to write the tiles out, and gives the disk operation.
    pub fn spill(&mut self, cx: &mut Context) -> u64 {
        self.discard_file(cx);
        let (file, bytes) = (format!("{SPILL_PREFIX}{:016x}", cx.new_nonce()), encode(&self.tiles));
        let (length, checksum) = (bytes.len() as u64, crc32fast::hash(&bytes));
        let op = cx.disk(DiskOp::Append(file.clone(), vec![bytes]));
        self.spill = Some(Spill { file, length, checksum, stage: Stage::Writing(op) });
        op
    }

    /// Starts to read the tiles back, unless that is under way.
    pub fn recall(&mut self, cx: &mut Context) -> Option<u64> {
        let spill = self.spill.as_mut().filter(|spill| spill.stage == Stage::Away)?;
        let op = cx.disk(DiskOp::Read { file: spill.file.clone(), offset: 0, length: spill.length });
        spill.stage = Stage::Reading(op);
        Some(op)
    }

    /// The tiles are about to change, or are no longer wanted.
    pub fn discard_file(&mut self, cx: &mut Context) {
        if let Some(spill) = self.spill.take() {
            cx.disk(DiskOp::Delete(spill.file));
        }
    }

    /// Takes what the disk gave, or `None` for an error, and says whether the tiles still exist.
    pub fn disk_done(&mut self, cx: &mut Context, op: u64, reply: Option<&DiskReply>) -> bool {
        let Some(spill) = &mut self.spill else { return true };
        match (spill.stage, reply) {
            (Stage::Writing(write), Some(_)) if write == op => (self.tiles, spill.stage) = (Vec::new(), Stage::Away),
            (Stage::Writing(write), None) if write == op => self.discard_file(cx),
            (Stage::Reading(read), _) if read == op => {
                let tiles = match reply {
                    Some(DiskReply::Data(data)) if crc32fast::hash(data) == spill.checksum => decode(data),
                    _ => None,
                };
                self.discard_file(cx);
                let Some(tiles) = tiles else { return false };
                self.tiles = tiles;
            }
            _ => {}
        }
        true
    }
}
