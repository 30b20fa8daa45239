//! What can happen to a job besides rounds. Only the leader changes it, and each change makes a new revision.

use std::sync::Arc;
use std::time::Duration;

use seamline_model::{InputError, Round};
use serde::{Deserialize, Serialize};

use super::rounds::Summary;
use crate::api::{JobId, Publication, Recomputed, Sharing, Source};
use crate::codec::hash64;
use crate::job::spending::Spending;

/// Whether a job has ended, and how. See [`Outcome::may_become`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// It has not ended, though it may be queued or paused.
    #[default]
    Running,
    /// Its last round has an ending.
    Done,
    Cancelled,
    Failed(InputError),
    /// All else is dropped. This tombstone stays, or a repeated request or an old disk would bring the job back.
    Forgotten {
        key: KeyHash,
        /// If this is a [page](crate::job::marks), the forgotten jobs that it stands for, in order.
        packed: Arc<[Tombstone]>,
    },
    /// Its ledger is being copied from before a recovery. It neither runs nor is shown, and only such a job takes rounds
    /// from an importer. With the source that has last given all that it had.
    Importing(Option<Source>),
}

impl Outcome {
    /// A job's end never changes. It can only be forgotten.
    pub fn may_become(&self, next: &Outcome) -> bool {
        use Outcome::*;
        match (self, next) {
            (Importing(_) | Running, _) | (Done | Cancelled | Failed(_), Forgotten { .. }) => true,
            (Done | Cancelled | Failed(_) | Forgotten { .. }, _) => self == next,
        }
    }

    pub fn has_ended(&self) -> bool {
        !matches!(self, Outcome::Importing(_) | Outcome::Running)
    }

    /// Whether the job has ended before it was done.
    pub fn is_stopped(&self) -> bool {
        matches!(self, Outcome::Cancelled | Outcome::Failed(_))
    }
}

/// What is left of a forgotten job's [key](crate::Submission::key).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHash(pub u64);

impl KeyHash {
    pub fn of(key: &str) -> KeyHash {
        KeyHash(hash64(&[key.as_bytes()]))
    }
}

/// One forgotten job.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tombstone {
    pub job: JobId,
    pub key: KeyHash,
}

/// A job was unfinished when the cluster was recovered, or it was stopped and may yet have gone further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovered {
    /// Which of the cluster's recoveries it was.
    pub recoveries: u32,
    /// The last round that the survivors held.
    pub round: Round,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// Counts the changes. A copy of the ledger takes any state with a greater one, whole.
    pub revision: u32,
    pub outcome: Outcome,
    /// An upgrade has failed it, only because the records that it converted had no end. Newer records may have the true one.
    #[serde(default)]
    pub is_stranded: bool,
    /// Why lost results of a job that has ended cannot be made again.
    pub unrepeatable: Option<InputError>,
    pub recovered: Option<Recovered>,
    /// The number of its latest run, and of the latest that has caught up with the saved rounds. `caught_up <= rewinds`.
    pub rewinds: u32,
    pub caught_up: u32,
    /// The last run that was given up, since the copies of the run before it had come back. `given_up <= rewinds`.
    pub given_up: u32,
    /// The job has paused for its input, and is known to have got past that once it has saved so many rounds.
    pub paused_until: Round,
    pub publication: Publication,
    /// Whether the output's log has ended the publication. One that had not begun here is abandoned without that.
    #[serde(default)]
    pub is_withdrawn: bool,
    pub sharing: Sharing,
    /// The [cluster's clock](crate::control::leadership::Leadership::clock) when the job and its publication had ended.
    pub ended_at: Option<Duration>,
    pub recomputed: Vec<Recomputed>,
    /// The ledger's rounds are dropped once it has this.
    pub summary: Option<Arc<Summary>>,
    /// It was admitted before the cluster had a store, and the store with this id has all its results now. Every copy of
    /// the ledger then takes that for its [plan's store](crate::job::plan::Plan::store).
    #[serde(default)]
    pub moved_to: Option<u64>,
    /// The time from its submission until it and its publication had ended. A recovery keeps it, unlike `ended_at`.
    #[serde(default)]
    pub lasted: Option<Duration>,
    /// All that it had used at some moment within a round. A round may outlast many leaders.
    #[serde(default)]
    pub spent: Spending,
}

impl State {
    /// Takes a publisher's word on how far the publication has come.
    pub fn record_publication(&mut self, next: &Publication) {
        self.publication.move_on(next);
        self.is_withdrawn |= matches!(next, Publication::Abandoned(_));
    }

    /// Takes in how far the publication has come in another history of the cluster. Only the output's log may end one that
    /// has begun in either, since its outputs may be committed. So an end that the log knows nothing of is only a request.
    pub fn merge_publication(&mut self, other: &State) {
        let has_begun = |state: &State| state.publication != Publication::Pending(0) && !state.publication.has_ended();
        let has_either_begun = has_begun(self) || has_begun(other);
        self.publication.merge(&other.publication);
        self.is_withdrawn |= other.is_withdrawn;
        if let Publication::Abandoned(why) = &self.publication
            && has_either_begun
            && !self.is_withdrawn
        {
            self.publication = Publication::Abandoning(why.clone());
        }
    }
}
