//! The cluster's object store, as the protocol asks for it.

use std::io;

use seamline_protocol::{StoreOp, StoreReply};
use seamline_store::StateFolder;

/// The protocol has no more operations out than this.
pub(crate) const THREADS: usize = 64;

/// Does an operation. It blocks.
pub(crate) fn perform(folder: &StateFolder, op: StoreOp) -> io::Result<StoreReply> {
    let data = |found: Option<_>| found.map_or(StoreReply::Missing, StoreReply::Data);
    Ok(match op {
        StoreOp::Get(name, None) => data(folder.get(&name)?.map(|(content, _)| content)),
        StoreOp::Get(name, Some(range)) => data(folder.get_range(&name, range)?),
        StoreOp::Put(name, pieces) => folder.put(&name, pieces).map(|()| StoreReply::Done)?,
        StoreOp::Create(name, content) => {
            folder.put_if(&name, content, None)?.map_or(StoreReply::Exists, |_| StoreReply::Done)
        }
        StoreOp::List(name) => StoreReply::Names(folder.list(&name)?.into_iter().map(|(name, _)| name).collect()),
        StoreOp::Folders(name) => StoreReply::Names(folder.folders(&name)?),
        StoreOp::Delete(name, names) => folder.delete(&name, &names).map(|()| StoreReply::Done)?,
    })
}
