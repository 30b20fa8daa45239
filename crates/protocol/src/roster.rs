//! The roster: the few nodes on whose majorities all that was ever shown rests.
//!
//! A store that the nodes run themselves can be lost, or cut off, and a majority of the roster then founds another.
//! Three rules keep that from taking back anything that a client has seen:
//!
//! 1. A version of a ledger is shown only when a majority of the roster has it on disk.
//! 2. A leader decides nothing until it has heard a majority of the roster. Majorities meet, so one of those is a
//!    witness, unless it has forgotten. So a node on an empty disk, or one known to be old, is *blank*, and
//!    [does not count](vouch) until it has caught up.
//! 3. When the roster changes, the former one counts as well, until a majority of the new one has caught up.
//!
//! None of them depends on time.

use serde::{Deserialize, Serialize};

use crate::Address;

/// Counts the rosters that a cluster has had.
pub type Epoch = u64;

/// Names a store. Of two, the greater is the cluster's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    /// One more than that of the store that it replaced.
    pub number: u64,
    /// A random number, which tells apart two stores founded at once.
    pub founder: u64,
}

/// The roster of a store, as its keeper last recorded it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    /// The store.
    pub store: Generation,
    /// Which of the cluster's rosters it is.
    pub epoch: Epoch,
    /// One node for each of its machines.
    pub members: Vec<Address>,
    /// Those of the epoch before, for as long as they count.
    pub former: Vec<Address>,
}

/// What has been heard of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Voice {
    /// Nothing.
    Silent,
    /// It has not caught up since it lost its disk or got an old one back, so it may have forgotten anything.
    Blank,
    /// It has all that it ever said that it had.
    Remembers,
}

impl Roster {
    /// The lists that each have to give their majority.
    pub fn lists(&self) -> impl Iterator<Item = &[Address]> {
        [&self.members[..], &self.former[..]].into_iter().filter(|list| !list.is_empty())
    }

    /// Whether the nodes that `agree` are a majority of both.
    pub fn is_carried(&self, agree: impl Fn(&Address) -> bool) -> bool {
        self.lists().all(|list| is_majority(list, &agree))
    }
}

/// More than half, or exactly half with the first among them. Any two such sets share a member.
pub fn is_majority<T>(members: &[T], agree: impl Fn(&T) -> bool) -> bool {
    let twice = 2 * members.iter().filter(|member| agree(member)).count();
    twice > members.len() || (twice == members.len() && members.first().is_some_and(agree))
}

/// Whether those heard know between them whatever a majority of the `members` once had on disk.
///
/// A majority that remembers does. With everybody heard, nobody is left who could know more. And a majority in which
/// nobody remembers anything is a cluster on its first day.
pub fn vouch<T>(members: &[T], voice: impl Fn(&T) -> Voice) -> bool {
    let none_is = |unwanted| members.iter().all(|member| voice(member) != unwanted);
    is_majority(members, |member| voice(member) == Voice::Remembers)
        || none_is(Voice::Silent)
        || (none_is(Voice::Remembers) && is_majority(members, |member| voice(member) == Voice::Blank))
}

#[cfg(test)]
mod tests {
    use super::Voice::{Blank, Remembers, Silent};
    use super::*;

    #[test]
    fn of_any_set_and_its_complement_exactly_one_is_a_majority() {
        for size in 1..=7 {
            let members: Vec<u32> = (0..size).collect();
            for set in 0..1u32 << size {
                let within = |member: &u32| set >> member & 1 == 1;
                assert_ne!(is_majority(&members, within), is_majority(&members, |member| !within(member)));
            }
        }
    }

    #[test]
    fn a_blank_node_completes_no_majority_while_somebody_may_know_more() {
        let vouches = |voices: &[Voice]| vouch(voices, |voice| *voice);
        assert!(vouches(&[Silent, Silent, Remembers, Remembers, Remembers]));
        assert!(!vouches(&[Silent, Silent, Blank, Remembers, Remembers]));
        assert!(vouches(&[Blank, Blank, Blank, Remembers, Remembers]));
        assert!(vouches(&[Silent, Blank, Blank]));
        assert!(!vouches(&[Silent, Silent, Blank]));
    }
}
