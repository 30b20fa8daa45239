//! What clients ask, and what they ask next. They take any node each time, and repeat whatever was not answered.

use seamline_model::{Round, TileId};
use seamline_protocol::{Cursor, JobState, Refusal, Reply, Request};

use crate::dice::Dice;
use crate::referee::Known;
use crate::scenario::Job;

/// One client of one job.
#[derive(Clone, Debug)]
pub struct Client {
    /// The job's place in the scenario.
    pub job: usize,
    /// What it wants now.
    pub request: Request,
    /// An owner sees its errand through. Anyone else leaves when the first request fails, or the last is met.
    pub owner: bool,
}

impl Client {
    /// Uploads a job's input, submits it, follows it to its end, and fetches all of its result.
    pub fn owner(number: usize, job: &Job) -> Client {
        Client { job: number, request: upload_or_submit(job, 0), owner: true }
    }

    /// Drops in with a request, given what clients know by now.
    pub fn visitor(number: usize, job: &Job, known: &Known, dice: &mut Dice) -> Client {
        let (id, uploaded) = (job.id(), known.blobs >= job.blobs.len());
        let request = match dice.below(10) {
            0 if uploaded => Request::Submit(job.submission.clone()),
            1 if dice.percent(50) => Request::Jobs,
            1 => Request::DryRun(job.submission.clone()),
            2 if job.doomed => Request::Cancel(id),
            3 if known.blobs > 0 => Request::GetBlob(job.submission.blobs[dice.below(known.blobs)]),
            4 | 5 => {
                Request::Watch(id, Cursor { round: dice.among(0..=known.round.into()) as Round, ..Cursor::default() })
            }
            6 | 7 => Request::Fetch(id),
            _ => Request::Status(id),
        };
        Client { job: number, request, owner: false }
    }

    /// What the client asks after this reply, or after none. `None` means that it has finished.
    pub fn next(&self, reply: Option<&Reply>, job: &Job, known: &Known, dice: &mut Dice) -> Option<Request> {
        let id = job.id();
        let again = self.owner.then(|| self.request.clone());
        match (&self.request, reply) {
            (Request::Fetch(_), Some(Reply::Best(best))) => {
                // Where an input has changed, outputs that were lost cannot be made again.
                let wanted = (0..job.submission.outline.tiles).filter(|_| self.owner || dice.percent(50));
                Some(Request::Outputs(id, best.round, wanted.map(TileId).collect()))
            }
            (_, _) if !self.owner => None,
            (Request::Outputs(..), Some(Reply::Refused(Refusal::Superseded(_)))) => Some(Request::Fetch(id)),
            (Request::Outputs(..), Some(Reply::Refused(_))) if job.source.has_changed() => None,
            (_, None | Some(Reply::Refused(Refusal::Unavailable(_)))) => again,
            (Request::PutBlob(_), _) => Some(upload_or_submit(job, known.blobs)),
            (Request::Submit(_), Some(Reply::Status(_))) => Some(Request::Watch(id, Cursor::default())),
            (_, Some(Reply::Update(update))) => match update.status.state {
                JobState::Done(_) | JobState::Cancelled => Some(Request::Fetch(id)),
                JobState::Failed(_) => None,
                _ => Some(Request::Watch(id, update.cursor)),
            },
            _ => None,
        }
    }
}

fn upload_or_submit(job: &Job, uploaded: usize) -> Request {
    job.blobs
        .get(uploaded)
        .map_or_else(|| Request::Submit(job.submission.clone()), |blob| Request::PutBlob(blob.clone()))
}
