//! From a client's request to the job that the protocol is given. On a cluster this runs in the node's child.

use std::sync::Arc;

use seamline_job::Blobs;
use seamline_protocol::{Claim, Outline, Submission};

use crate::api::{Description, Error, JobRequest};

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
    let output = request.output.as_ref().map(|to| serde_json::to_vec(to).expect("it came as JSON").into());
    let description = serde_json::to_vec(&Description::new(&request, &spec)?).expect("it is JSON").into();
    Ok(Submission {
        key: key_of(&claim, &request),
        claim,
        title,
        description,
        spec: spec.encode(),
        outline,
        blobs,
        shards,
        window,
        output,
    })
}

/// Hashed, so that nobody can work out a key of their own that would name another user's job.
pub(crate) fn key_of(claim: &Claim, request: &JobRequest) -> String {
    blake3::hash(format!("{}/{}", claim.user, request.key).as_bytes()).to_string()
}
