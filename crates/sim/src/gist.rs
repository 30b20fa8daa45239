//! Requests and replies in a few words, for the trace.

use std::fmt;

use seamline_protocol::{JobStatus, Reply, Request};

/// A request with its reply.
pub struct Exchange<'a>(pub &'a Request, pub &'a Reply);

impl fmt::Display for Exchange<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Request::Submit(submission) => write!(f, "submit {:?}", submission.spec),
            Request::DryRun(submission, _) => write!(f, "dry run {:?}", submission.spec),
            Request::Status(job) => write!(f, "status {job}"),
            Request::Jobs => write!(f, "jobs"),
            Request::Users => write!(f, "users"),
            Request::SetUsers(users) => write!(f, "set users {}", users.version().rows),
            Request::Authorized(rows, change) => write!(f, "{change:?}, by {rows} rows of the users"),
            Request::Lease(job, attempt, report) => write!(f, "lease {attempt} of {job}: {report:?}"),
            Request::Find(_) | Request::Import(..) | Request::Recovery => write!(f, "recovery"),
            Request::Usage => write!(f, "usage"),
            Request::Cancel(job) => write!(f, "cancel {job}"),
            Request::Share(job, sharing) => write!(f, "share {job}: {sharing:?}"),
            Request::Forget(job) => write!(f, "forget {job}"),
            Request::Watch(job, cursor) => write!(f, "watch {job} after round {}", cursor.round),
            Request::Fetch(job) => write!(f, "fetch {job}"),
            Request::Outputs(job, round, tiles) => write!(f, "{} outputs of {job} in round {round}", tiles.len()),
            Request::PutBlob(blob, _) => write!(f, "put {} bytes", blob.len()),
            Request::Publish(job, publication) => write!(f, "publish {job}: {publication:?}"),
            Request::RenewBlob(blob) => write!(f, "renew {blob:.8}"),
            Request::GetBlob(blob) => write!(f, "get {blob:.8}"),
        }?;
        let status = |f: &mut fmt::Formatter<'_>, status: &JobStatus| {
            let doubt = if status.confirmed { "" } else { ", unconfirmed" };
            write!(f, ": round {}{doubt}, {:?}", status.saved_round, status.state)
        };
        match self.1 {
            Reply::Status(one) => status(f, one),
            Reply::Jobs(all) => all.iter().try_for_each(|one| status(f, one)),
            Reply::Update(update) => status(f, &update.status),
            Reply::Best(best) => write!(f, ": best {}", best.round).and_then(|()| status(f, &best.status)),
            Reply::Outputs(_) | Reply::Blob(_) => write!(f, ": here"),
            Reply::Stored(blob) => write!(f, ": {blob:.8}"),
            other => write!(f, ": {other:?}"),
        }
    }
}
