//! A node's child writes a job's output as an ordinary client of its own cluster.

use super::Client;
use crate::api::{BestView, Error};
use crate::storage::{Fault, Note, Notes, Writing};

/// Serves the node that has started this process. `limit_memory` is told the node's memory, before any input is read.
pub fn serve_quarantine(limit_memory: fn(u64)) -> std::io::Result<()> {
    crate::quarantine::serve(limit_memory, write)
}

fn write(Writing { order, claims, job, report, nodes, token }: &Writing, notes: Notes) -> Result<String, Fault> {
    let token = token.parse().map_err(|_| Error::Invalid("the node's token makes no sense".into()))?;
    let complaints = notes.clone();
    let client = Client::connect(&nodes.join(","), Some(token))?.patient();
    let client = client.explaining(move |why| complaints(Note::Waits(why.into())));
    let writer = order.writer()?;
    let resume = |_: &BestView| Ok::<_, Fault>(order.to.resume(claims, &writer, &order.task, &order.model)?);
    let (_, draft) = client.write(*job, resume, |done| notes(Note::Written((done * 99.0) as u8)))?;
    Ok(draft.prepare(report)?.commit()?)
}
