//! A node's child writes a job's output as an ordinary client of its own cluster.

use std::sync::Arc;

use seamline_io::OutputError;
use seamline_job::{Blobs, Spec};

use super::Client;
use crate::api::{BestView, Error};
use crate::storage::{Fault, Note, Notes, Writing};

/// Serves the node that has started this process. `limit_memory` is told the node's memory, before any input is read.
pub fn serve_quarantine(limit_memory: fn(u64)) -> std::io::Result<()> {
    seamline_publish::hedge_requests();
    crate::quarantine::serve(limit_memory, write)
}

fn write(
    Writing { order, claims, job, spec, report, nodes, token }: &Writing,
    notes: Notes,
    blobs: Arc<dyn Blobs>,
) -> Result<String, Fault> {
    let token = token.parse().map_err(|_| Error::Invalid("the node's token makes no sense".into()))?;
    let complaints = notes.clone();
    let client = Client::connect(&nodes.join(","), Some(token))?.patient();
    let client = client.explaining(move |why| complaints(Note::Waits(why.into())));
    let writer = order.writer()?;
    // A repeat on another cluster is a new job.
    let committed = order.to.committed(&client.step_of(&client.status(*job)?), (&order.task, &order.model, report));
    match committed {
        Ok(None) => {}
        Ok(Some(in_place)) => return Ok(in_place.files),
        Err(OutputError::Unusable(why)) if order.to.positions().is_ok() => return Err(Fault::Final(why)),
        Err(error) => return Err(error.into()),
    }
    let resume = |_: &BestView| {
        let mut draft = order.to.resume(claims, &writer, &order.task, &order.model)?;
        draft.read_input_from(Spec::decode(spec.as_bytes()).map_err(Error::from)?, blobs.clone());
        Ok::<_, Fault>(draft)
    };
    let (_, draft) = client.write(*job, resume, |done| notes(Note::painted(done)))?;
    Ok(draft.prepare(report)?.commit()?)
}
