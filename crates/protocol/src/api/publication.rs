//! How far the cluster has come with writing the output of a job that owns one.
//!
//! The writing is done under a [lease](crate::Lease), and can be repeated. So all that has to be agreed is
//! whether it is still wanted, and how it ended.

use serde::{Deserialize, Serialize};

use crate::api::shortened;

/// It only ever moves down this list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Publication {
    /// It is wanted, and so many percent have been written. Nothing is written or committed while that is 0.
    Pending(u8),
    /// It has failed for this reason, or without one was cancelled. What was written has yet to be removed.
    Abandoning(Option<String>),
    /// That has been done.
    Abandoned(Option<String>),
    /// These files are in place.
    Published(String),
}

impl Default for Publication {
    fn default() -> Publication {
        Publication::Pending(0)
    }
}

impl Publication {
    /// Whether nothing is left to do.
    pub fn has_ended(&self) -> bool {
        matches!(self, Publication::Abandoned(_) | Publication::Published(_))
    }

    /// Whether both have ended, and in the same way: published, cancelled or failed.
    pub(crate) fn ends_like(&self, other: &Publication) -> bool {
        match (self, other) {
            (Publication::Published(_), Publication::Published(_)) => true,
            (Publication::Abandoned(why), Publication::Abandoned(other_why)) => why.is_some() == other_why.is_some(),
            _ => false,
        }
    }

    /// The same, with a reason that is [short](shortened).
    pub(crate) fn shortened(&self) -> Publication {
        match self {
            Publication::Abandoning(why) => Publication::Abandoning(why.as_deref().map(shortened)),
            Publication::Abandoned(why) => Publication::Abandoned(why.as_deref().map(shortened)),
            Publication::Pending(_) | Publication::Published(_) => self.clone(),
        }
    }

    pub(crate) fn rank(&self) -> u8 {
        match self {
            Publication::Pending(percent) => *percent.min(&100),
            Publication::Abandoning(_) => 101,
            Publication::Abandoned(_) => 102,
            Publication::Published(_) => 103,
        }
    }

    /// Follows a request. One that has not begun has nothing to withdraw, so it ends whatever its storage does.
    pub(crate) fn move_on(&mut self, next: &Publication) {
        match (&*self, next) {
            (Publication::Pending(0), Publication::Abandoning(why)) => *self = Publication::Abandoned(why.clone()),
            _ => self.merge(next),
        }
    }

    /// Takes the other, if that is further on.
    pub(crate) fn merge(&mut self, other: &Publication) {
        if other.rank() > self.rank() {
            *self = other.clone();
        }
    }
}
