//! Who may see a job, besides its owner and those who see every job.
//!
//! Within one epoch the changes are in order. Across a recovery they need not be, so each epoch's are counted apart, as
//! in a version vector, and withdrawals are remembered. A list that is merely old then takes nobody away.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::api::Epoch;

/// The name that stands for every user.
pub const EVERYBODY: &str = "*";

/// More withdrawals than this in one epoch are remembered as one of everybody.
const WITHDRAWALS_MAX: usize = 128;

/// The users that a job is shared with, and how that came about.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sharing {
    /// It rises with every change. A change that was made from an outdated one thus has no effect.
    pub revision: u32,
    /// Their names.
    pub users: BTreeSet<String>,
    #[serde(default)]
    history: Vec<Changes>,
}

/// What was done in one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Changes {
    epoch: Epoch,
    /// The revision that the last one made.
    last: u32,
    /// Each name that was withdrawn, and the last revision that did so.
    withdrawn: BTreeMap<String, u32>,
}

/// What an owner asks for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharingChange {
    /// The revision that it is to make.
    pub revision: u32,
    /// Who is to see the job.
    pub users: BTreeSet<String>,
    /// Who is not, whether or not they do now: a share that a recovery has lost may yet return.
    pub withdrawn: BTreeSet<String>,
}

impl Sharing {
    /// Whether it is as a change would have it.
    pub fn reflects(&self, change: &SharingChange) -> bool {
        let was_withdrawn = |name: &str| self.history.iter().any(|it| it.withdrawn.contains_key(name));
        self.users == change.users
            && change.withdrawn.iter().all(|name| was_withdrawn(name) || was_withdrawn(EVERYBODY))
    }

    /// Whether the job is shared with this name, or the name has been withdrawn.
    pub fn has_named(&self, name: &str) -> bool {
        self.users.contains(name) || self.history.iter().any(|it| it.withdrawn.contains_key(name))
    }

    /// Whether a share with this name might undo a withdrawal.
    pub fn may_have_withdrawn(&self, name: &str) -> bool {
        self.as_of(Epoch::default()).withdraws(name, &Sharing::default())
    }

    pub(crate) fn change(&mut self, epoch: Epoch, change: &SharingChange) {
        if Some(change.revision) != self.revision.checked_add(1) {
            return;
        }
        *self = self.as_of(epoch);
        let withdrawn = &(&self.users - &change.users) | &change.withdrawn;
        let mut changes = self.history.extract_if(.., |it| it.epoch == epoch).next().unwrap_or_default();
        changes.withdrawn.extend(withdrawn.into_iter().map(|name| (name, change.revision)));
        if changes.withdrawn.len() > WITHDRAWALS_MAX {
            changes.withdrawn = [(EVERYBODY.into(), change.revision)].into();
        }
        self.history.push(Changes { epoch, last: change.revision, ..changes });
        (self.revision, self.users) = (change.revision, change.users.clone());
    }

    /// The same, with a history. One that was stored without any may have withdrawn anybody, in the epoch that has it.
    pub(crate) fn as_of(&self, epoch: Epoch) -> Sharing {
        let mut sharing = self.clone();
        if self.history.is_empty() && self.revision > 0 {
            let withdrawn = [(EVERYBODY.into(), self.revision)].into();
            sharing.history.push(Changes { epoch, last: self.revision, withdrawn });
        }
        sharing
    }

    /// Adds the changes of another history. Where one side has shared and the other has withdrawn, and neither knew of
    /// the other, nothing says which was later. The withdrawal then stands.
    pub(crate) fn merge(&mut self, other: &Sharing) {
        if self.has_seen(other) {
            return;
        }
        if other.has_seen(self) {
            return *self = Sharing { revision: other.revision.max(self.revision + 1), ..other.clone() };
        }
        let ours = self.users.iter().filter(|name| other.users.contains(*name) || !other.withdraws(name, self));
        let theirs = other.users.iter().filter(|name| !self.withdraws(name, other));
        self.users = ours.chain(theirs).cloned().collect();
        self.revision = self.revision.max(other.revision) + 1;
        for changes in &other.history {
            if self.last_in(changes.epoch) < changes.last {
                self.history.retain(|it| it.epoch != changes.epoch);
                self.history.push(changes.clone());
            }
        }
    }

    fn last_in(&self, epoch: Epoch) -> u32 {
        self.history.iter().find(|it| it.epoch == epoch).map_or(0, |it| it.last)
    }

    fn has_seen(&self, other: &Sharing) -> bool {
        other.history.iter().all(|it| it.last <= self.last_in(it.epoch))
    }

    /// Whether it has a withdrawal that the other has not seen, and that a share with this name would undo.
    fn withdraws(&self, name: &str, other: &Sharing) -> bool {
        self.history.iter().any(|changes| {
            let mut unseen = changes.withdrawn.iter().filter(|(_, at)| **at > other.last_in(changes.epoch));
            let is_undone = |gone: &str| gone == name || gone == EVERYBODY || name == EVERYBODY;
            unseen.any(|(gone, _)| is_undone(gone) && !self.users.contains(gone))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes changes such as `+ada -bob` in an epoch.
    fn after(start: &Sharing, recoveries: u32, changes: &str) -> Sharing {
        let mut sharing = start.clone();
        for (sign, name) in changes.split_whitespace().map(|word| word.split_at(1)) {
            let mut change = SharingChange { revision: sharing.revision + 1, ..SharingChange::default() };
            change
                .users
                .extend(sharing.users.iter().filter(|it| sign == "+" || name != EVERYBODY && *it != name).cloned());
            if sign == "+" { &mut change.users } else { &mut change.withdrawn }.insert(name.into());
            sharing.change(Epoch { recoveries, nonce: 0 }, &change);
            assert!(sharing.reflects(&change));
        }
        sharing
    }

    #[test]
    fn two_histories_keep_every_share_that_neither_has_withdrawn() {
        for (common, old_side, new_side, expected) in [
            ("+ada", "", "+bob", "ada bob"),
            ("+ada -ada", "", "+ada", "ada"),
            ("+ada -*", "", "+*", "*"),
            ("+ada", "+cy", "+bob", "ada bob cy"),
            ("+ada", "-ada", "+bob", "bob"),
            ("+ada", "+cy", "-ada", "cy"),
            ("+ada", "-ada +ada", "-ada +ada", "ada"),
            ("", "+ada", "-ada", ""),
            ("", "+ada", "+ada -ada +bob", "bob"),
            ("", "+ada +cy", "-* +bob", "bob"),
            ("", "+ada", "-* +*", "* ada"),
            ("+ada +bob", "+*", "-ada", "bob"),
        ] {
            let common = after(&Sharing::default(), 0, common);
            let sides = [after(&common, 0, old_side), after(&common, 1, new_side)];
            for first in 0..2 {
                let mut merged = sides[first].clone();
                for other in [&sides[1 - first], &common, &sides[0], &sides[1]] {
                    merged.merge(other);
                    assert_eq!(Vec::from_iter(merged.users.clone()).join(" "), expected, "{old_side} | {new_side}");
                }
            }
        }
    }
}
