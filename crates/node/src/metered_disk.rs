//! Counts what a node's files take, so that the rasters' scratch space gets only [what they leave](spare_disk).

use std::collections::HashMap;

use seamline_io::spare_disk;
use seamline_protocol::{DiskOp, DiskReply};

use crate::disk::Disk;

/// Scratch space and files together take at most one part in so many of `--disk`. The files can then grow into the rest
/// while scratch space is being given back.
const PART: u64 = 2;

pub(crate) struct MeteredDisk {
    disk: Disk,
    limit: u64,
    lengths: HashMap<String, u64>,
    /// Their sum.
    used: u64,
    spare: spare_disk::Share,
}

impl MeteredDisk {
    pub fn new(disk: Disk, disk_bytes: u64) -> MeteredDisk {
        let limit = disk_bytes / PART;
        MeteredDisk { disk, limit, lengths: HashMap::new(), used: 0, spare: spare_disk::Share::new(limit) }
    }

    /// See [`Disk::perform`].
    pub fn perform(&mut self, op: DiskOp) -> Result<DiskReply, String> {
        match &op {
            DiskOp::Append(name, pieces) => {
                let bytes: u64 = pieces.iter().map(|piece| piece.len() as u64).sum();
                *self.lengths.entry(name.to_string()).or_default() += bytes;
                self.used += bytes;
            }
            DiskOp::Delete(name) => self.used -= self.lengths.remove(&**name).unwrap_or(0),
            _ => {}
        }
        let reply = self.disk.perform(op);
        if let Ok(DiskReply::Files(files)) = &reply {
            self.lengths = files.iter().cloned().collect();
            self.used = self.lengths.values().sum();
        }
        self.spare.set(self.limit.saturating_sub(self.used));
        reply
    }
}
