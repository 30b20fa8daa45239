//! The cluster's object store, as the protocol asks for it.

use std::io;

use seamline_protocol::{BACKUPS, StoreOp, StoreReply};

use crate::reserve::{Reserve, is_full};

/// The protocol has no more operations out than this.
pub(crate) const THREADS: usize = 64;

/// Does an operation. It blocks.
pub(crate) fn perform(reserve: &Reserve, op: StoreOp) -> io::Result<StoreReply> {
    request(reserve, op).or_else(|error| if is_full(&error) { Ok(StoreReply::Full) } else { Err(error) })
}

fn request(reserve: &Reserve, op: StoreOp) -> io::Result<StoreReply> {
    let folder = &reserve.folder;
    let data = |found: Option<_>| found.map_or(StoreReply::Missing, StoreReply::Data);
    Ok(match op {
        StoreOp::Get(name, None) => data(folder.get(&name)?.map(|(content, _)| content)),
        StoreOp::Get(name, Some(range)) => data(folder.get_range(&name, range)?),
        StoreOp::Put(name, pieces) if name.starts_with(BACKUPS) => {
            reserve.spend(|| folder.put(&name, pieces.clone())).map(|()| StoreReply::Done)?
        }
        StoreOp::Put(name, pieces) => reserve.spare(|| folder.put(&name, pieces)).map(|()| StoreReply::Done)?,
        StoreOp::Create(name, content) => {
            reserve.spare(|| folder.put_if(&name, content, None))?.map_or(StoreReply::Exists, |_| StoreReply::Done)
        }
        StoreOp::List(name) => StoreReply::Names(folder.list(&name)?.into_iter().map(|(name, _)| name).collect()),
        StoreOp::Folders(name) => StoreReply::Names(folder.folders(&name)?),
        StoreOp::Delete(name, names) => folder.delete(&name, &names).map(|()| StoreReply::Done)?,
    })
}
