//! From a client's request to the job that the protocol is given. On a cluster this runs in the node's child.

use std::sync::Arc;

use seamline_io::OutputError;
use seamline_job::{Blobs, Destination, Spec, Turn};
use seamline_protocol::{Claim, Outline, Submission};
use serde::Serialize;

use crate::api::{Description, Error, JobRequest, Window};
use crate::occupants::Predecessors;

/// What the protocol carries as a job's description. Each part is read without the other.
#[derive(Serialize)]
struct Notes {
    #[serde(flatten)]
    description: Description,
    #[serde(flatten)]
    predecessors: Predecessors,
}

/// Opens the request's model, which finds bad input and tells what the job needs.
pub(crate) fn submission(request: JobRequest, claim: Claim, blobs: Arc<dyn Blobs>) -> Result<Submission, Error> {
    open(request, claim, blobs).map_err(Error::unless_busy)
}

fn open(request: JobRequest, claim: Claim, blobs: Arc<dyn Blobs>) -> Result<Submission, Error> {
    let spec = request.spec()?;
    let title = seamline_protocol::shortened(&spec.source.about().name);
    let outline = Outline::of(&*spec.program(blobs)?);
    let blobs = spec.source.blobs().into_iter().map(str::parse).collect::<Result<_, _>>().map_err(Error::Invalid)?;
    let (shards, window) = (request.shards.map(u32::from), request.rounds_ahead.map(u32::from));
    let mut output = None;
    let mut predecessors = Predecessors::default();
    if let Some(to) = &request.output {
        predecessors = Predecessors::find(to, check_output(to, &spec)?)?;
        output = Some(serde_json::to_vec(to).expect("it came as JSON").into());
    }
    let notes = Notes { description: Description::new(&request, &spec)?, predecessors };
    let description = serde_json::to_vec(&notes).expect("it is JSON").into();
    // Hashed, so that nobody can work out a key of their own that would name another user's job.
    let key = blake3::hash(format!("{}/{}", claim.user, request.key).as_bytes()).to_string();
    Ok(Submission { key, claim, title, description, spec: spec.encode(), outline, blobs, shards, window, output })
}

/// Makes sure that this node could publish a job's output, and gives the job its turn there.
fn check_output(to: &Destination, spec: &Spec) -> Result<Turn, Error> {
    if to.absolute() != *to {
        return Err(Error::Invalid("an output must be an absolute path or a URL".into()));
    }
    let about = spec.source.about();
    to.window.map(|window| Window(window).within(&about)).transpose()?;
    match to.claim(&spec.task, &about).and_then(|draft| draft.turn()) {
        Ok(turn) => Ok(turn),
        Err(full @ (OutputError::NoRoom { .. } | OutputError::NoMemory(_))) => Err(Error::Refused(full.to_string())),
        // Another node may well be able to tell, so this must not be final.
        Err(OutputError::MayBeInput(why)) => Err(Error::Unavailable(why)),
        Err(why) => Err(Error::Unreadable(why.to_string())),
    }
}
