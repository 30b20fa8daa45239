//! Where a job was stopped, if it was: the one thing about it on which two stores can disagree.
//!
//! Rounds are deterministic, so copies of a ledger merge. But one store may have cancelled a job in round 13, while
//! another took it to its end. At most one of the two was shown, and the witnesses of the other may turn up at any time.
//! So a leader puts its store's name to a job's ruling before it shows anything of the job, and the later store's
//! ruling wins. That is the one that may have been shown: its leader had [heard](crate::roster) of all shown before.

use seamline_model::Round;
use serde::{Deserialize, Serialize};

use crate::Generation;

/// Of two, the greater holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ruling {
    pub store: Generation,
    /// How many came before it.
    serial: u32,
    pub stop: Option<Stop>,
}

/// A job's end before its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stop {
    /// The rounds that it has. Any beyond them are void.
    pub rounds: Round,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    Cancelled,
    /// The ledger's fate says how.
    Failed,
}

impl Ruling {
    /// One that holds against this one.
    pub fn overruled(self, store: Generation, stop: Option<Stop>) -> Ruling {
        Ruling { store: store.max(self.store), serial: self.serial.saturating_add(1), stop }
    }

    /// Why a job with so many rounds has been stopped, if it has.
    pub fn cause_at(&self, rounds: Round) -> Option<Cause> {
        self.stop.filter(|stop| rounds >= stop.rounds).map(|stop| stop.cause)
    }
}
