//! Who is owed how much of a cluster. `worker::turns` shares out the threads, and `leader::line` the memory and disk.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// How much a job counts when there is not enough for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    /// Work that can wait.
    Low,
    /// Everybody's.
    #[default]
    Normal,
    /// Work with a deadline, such as the nightly run.
    High,
}

/// On whose behalf a job runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    /// The user who submitted it.
    pub user: String,
    /// Its priority.
    pub priority: Priority,
}

/// The user whose share of the room for uploads a blob counts against. The default is nobody that is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Uploader(u64);

impl Uploader {
    /// The user of this name.
    pub fn named(user: &str) -> Uploader {
        Uploader(crate::codec::hash64(&[user.as_bytes()]))
    }
}

impl fmt::Display for Priority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(["low", "normal", "high"][*self as usize])
    }
}

impl FromStr for Priority {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Priority, &'static str> {
        let all = [Priority::Low, Priority::Normal, Priority::High];
        all.into_iter().find(|it| it.to_string() == text).ok_or("write low, normal or high")
    }
}
