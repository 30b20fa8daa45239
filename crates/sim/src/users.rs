//! Users who label small models beside a [trial](crate::timing)'s job, and how long they wait.

use std::sync::Arc;

use seamline_grid_labeling::{LabelConfig, Labeling};
use seamline_model::{Program, TileId};
use seamline_protocol::{Claim, Cursor, JobState, Refusal, Reply, Request, Submission};

use crate::agenda::{MILLI, Micros, SECOND};
use crate::dice::Dice;
use crate::input::Source;
use crate::referee::{Promise, Violation};
use crate::toy::Toy;

/// A user's ticket is at least this, and a multiple of the number of users more than their own number.
pub const FIRST_TICKET: u64 = 1 << 40;

/// About what a tile of 256 x 256 pixels with 180 classes takes in round 1.
const TILE_MICROS: Micros = 75 * MILLI;

/// A stand-in for a model that ends in round 2.
pub fn source(side: u64) -> Arc<Source> {
    let mosaic = seamline_io::open(&format!("mosaic:{side}x{side},seed=1"));
    let real = mosaic.and_then(|grid| Labeling::new(grid, LabelConfig::default())).expect("the side is sensible");
    let toy = Toy::standing_in(real.tiling(), real.needs(), 2, 2);
    Source::new(Arc::new(toy), Box::new(|_, round| if round == 1 { TILE_MICROS } else { MILLI }))
}

#[derive(Clone)]
struct Waiting {
    since: Micros,
    request: Request,
}

pub struct Users {
    waiting: Vec<Option<Waiting>>,
    submission: Submission,
    dice: Dice,
    requests: u64,
    times: Vec<Micros>,
}

impl Users {
    pub fn new(count: usize, submission: Submission, seed: u64) -> Users {
        Users { waiting: vec![None; count], submission, dice: Dice::new(!seed), requests: 0, times: Vec::new() }
    }

    /// The pause before a user's next job.
    pub fn think(&mut self, user: usize) -> Micros {
        self.dice.among(0..=2 * (user as u64 + 1) * SECOND)
    }

    /// What a user asks now, and under which ticket.
    pub fn next_request(&mut self, now: Micros, user: usize) -> (u64, Request) {
        self.requests += 1;
        let ticket = FIRST_TICKET + self.requests * self.waiting.len() as u64 + user as u64;
        let waiting = self.waiting[user].get_or_insert_with(|| {
            let claim = Claim { user: format!("user{user}"), ..Claim::default() };
            let submission = Submission { key: ticket.to_string(), claim, ..self.submission.clone() };
            Waiting { since: now, request: Request::Submit(submission) }
        });
        (ticket, waiting.request.clone())
    }

    /// Says whose reply it was, and when that user asks again.
    pub fn take_reply(&mut self, now: Micros, ticket: u64, reply: Reply) -> Result<(usize, Micros), Violation> {
        let user = (ticket - FIRST_TICKET) as usize % self.waiting.len();
        let waiting = self.waiting[user].as_mut().expect("only those who wait ask");
        waiting.request = match reply {
            Reply::Refused(Refusal::Unavailable(_)) => return Ok((user, 20 * MILLI)),
            Reply::Status(status) => Request::Watch(status.job, Cursor::default()),
            Reply::Update(update) if matches!(update.status.state, JobState::Done(_)) => {
                Request::Fetch(update.status.job)
            }
            Reply::Update(update) => Request::Watch(update.status.job, update.cursor),
            Reply::Best(best) => {
                Request::Outputs(best.status.job, best.round, (0..self.submission.outline.tiles).map(TileId).collect())
            }
            Reply::Outputs(_) => {
                self.times.push(now - waiting.since);
                self.waiting[user] = None;
                return Ok((user, self.think(user)));
            }
            other => return Err(Violation { promise: Promise::Admission, how: format!("{other:?}") }),
        };
        Ok((user, MILLI))
    }

    /// In rising order. A job that has not ended counts if it has already taken longer than most.
    pub fn into_times(mut self, now: Micros) -> Vec<Micros> {
        self.times.sort_unstable();
        let median = self.times.get(self.times.len() / 2).copied().unwrap_or(0);
        self.times.extend(self.waiting.iter().flatten().map(|it| now - it.since).filter(|&time| time > median));
        self.times.sort_unstable();
        self.times
    }
}
