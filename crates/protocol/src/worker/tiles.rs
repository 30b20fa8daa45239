//! A shard's tiles, in memory or spilled. They go to the disk and back a *page* at a time, each a file, so that a shard
//! which has outgrown its allowance is never held twice.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::codec::{decode, encode};
use crate::compute::loan::within;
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
    /// The memory that they would take if they were read back.
    bytes_when_back: u64,
}

struct Spill {
    pages: VecDeque<SpillFile>,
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
    /// The tiles stay in memory until the disk has them all. It has been given those before `next`.
    Writing {
        op: u64,
        next: usize,
        page_bytes: u64,
    },
    Away,
    /// The tiles of the pages that have been read are in memory.
    Reading(u64),
}

/// What follows from a disk operation.
pub enum Transfer {
    Over,
    /// With this operation.
    GoesOn(u64),
    Lost,
}

impl SpillableTiles {
    pub fn is_here(&self) -> bool {
        self.spill.as_ref().is_none_or(|spill| matches!(spill.stage, Stage::Writing { .. }))
    }

    pub fn is_only_in_memory(&self) -> bool {
        self.spill.is_none()
    }

    /// Whether they are on the disk alone, and no operation on them is out.
    pub fn is_away(&self) -> bool {
        self.spill.as_ref().is_some_and(|spill| spill.stage == Stage::Away)
    }

    pub fn is_being_read(&self) -> bool {
        self.spill.as_ref().is_some_and(|spill| matches!(spill.stage, Stage::Reading(_)))
    }

    pub fn bytes(&self) -> u64 {
        self.in_memory.iter().map(Tile::bytes_in_shard).sum()
    }

    pub fn spilled_bytes(&self) -> u64 {
        if self.spill.is_some() { self.bytes_when_back } else { 0 }
    }

    /// Starts to write the tiles out, and gives the disk operation.
    pub fn spill(&mut self, cx: &mut Context, page_bytes: u64) -> u64 {
        self.discard_file(cx);
        self.bytes_when_back = self.in_memory.iter().map(Tile::bytes).sum();
        self.write_page(cx, 0, page_bytes)
    }

    fn write_page(&mut self, cx: &mut Context, first: usize, page_bytes: u64) -> u64 {
        let next = first + within(self.in_memory[first..].iter().map(Tile::bytes), page_bytes);
        let (op, page) = SpillFile::write(cx, encode(&&self.in_memory[first..next]));
        let mut pages = self.spill.take().map(|spill| spill.pages).unwrap_or_default();
        pages.push_back(page);
        self.spill = Some(Spill { pages, stage: Stage::Writing { op, next, page_bytes } });
        op
    }

    /// Starts to read the tiles back, unless that is under way.
    pub fn recall(&mut self, cx: &mut Context) -> Option<u64> {
        let spill = self.spill.as_mut().filter(|spill| spill.stage == Stage::Away)?;
        let op = cx.disk(spill.pages.front()?.read());
        spill.stage = Stage::Reading(op);
        Some(op)
    }

    /// The tiles are about to change, or are no longer wanted.
    pub fn discard_file(&mut self, cx: &mut Context) {
        self.spill.take().into_iter().flat_map(|spill| spill.pages).for_each(|page| page.delete(cx));
    }

    /// Takes what the disk gave, or `None` for an error.
    pub fn disk_done(&mut self, cx: &mut Context, done: u64, reply: Option<&DiskReply>) -> Transfer {
        let Some(spill) = &mut self.spill else { return Transfer::Over };
        match spill.stage {
            Stage::Writing { op, .. } if op == done && reply.is_none() => self.discard_file(cx),
            Stage::Writing { op, next, page_bytes } if op == done => {
                if next < self.in_memory.len() {
                    return Transfer::GoesOn(self.write_page(cx, next, page_bytes));
                }
                self.in_memory = Vec::new();
                spill.stage = Stage::Away;
            }
            Stage::Reading(op) if op == done => {
                let page = spill.pages.pop_front().expect("it is being read");
                let tiles: Option<Vec<Tile>> = page.check(reply).and_then(|data| decode(data));
                page.delete(cx);
                let Some(tiles) = tiles else { return Transfer::Lost };
                self.in_memory.extend(tiles);
                spill.stage = Stage::Away;
                if let Some(op) = self.recall(cx) {
                    return Transfer::GoesOn(op);
                }
                self.spill = None;
            }
            _ => {}
        }
        Transfer::Over
    }
}
