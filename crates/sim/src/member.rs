//! One member of the simulated [etcd](crate::etcd): what it has on its disk, and in its memory.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use seamline_protocol::MemoryEtcd;
use seamline_protocol::voters::{Log, MemberId, Position};

use crate::agenda::Micros;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    pub voters: BTreeSet<MemberId>,
    pub learners: BTreeSet<MemberId>,
    /// The voters before the last change of them.
    pub former: BTreeSet<MemberId>,
    /// The term and the index of that change, and of the one before.
    pub changes: [(u64, u64); 2],
}

impl Membership {
    pub fn has(&self, member: MemberId) -> bool {
        self.voters.contains(&member) || self.learners.contains(&member)
    }
}

/// An entry of the log, with all that the entries up to it have made.
#[derive(Clone, Debug, Default)]
pub struct Entry {
    pub term: u64,
    pub index: u64,
    pub content: Rc<MemoryEtcd>,
    pub membership: Membership,
}

/// What a member keeps on its node's disk.
#[derive(Clone, Debug)]
pub struct Data {
    pub id: MemberId,
    /// The nonce of the identity whose etcd it belongs to.
    pub cluster: u64,
    pub term: u64,
    pub last: Entry,
    /// The last index that it knows to be committed.
    pub commit: u64,
    /// The membership by which it counts votes: the latest that it knows to be committed.
    pub applied: Membership,
    /// A fault has put it back from a copy. Only faults look at this, to stay within what is promised.
    pub is_old: bool,
}

impl Data {
    /// What its log would make, were all of it committed.
    pub fn content(&self) -> &MemoryEtcd {
        &self.last.content
    }

    /// What its node reports of it.
    pub fn log(&self) -> Log {
        let Membership { voters, former, changes: [changed, horizon], .. } = self.applied.clone();
        Log {
            member: self.id,
            position: Position { term: self.term, last_term: self.last.term, last_index: self.last.index },
            former: (changed.1 == self.commit && !former.is_empty()).then_some(former),
            pending: [self.last.membership.voters.clone()].into_iter().filter(|last| *last != voters).collect(),
            voters,
            horizon,
        }
    }

    /// The voters of each membership that it may count by.
    pub fn memberships(&self) -> Vec<BTreeSet<MemberId>> {
        self.log().memberships().cloned().collect()
    }
}

/// Etcd's members, as some member that had a leader once listed them.
#[derive(Clone, Debug, Default)]
pub struct Directory {
    pub index: u64,
    pub members: BTreeSet<MemberId>,
}

/// A member that runs.
#[derive(Clone, Debug, Default)]
pub struct Running {
    pub leads: bool,
    /// See [`Report::Steady`](seamline_protocol::voters::Report::Steady).
    pub is_steady: bool,
    /// When it last heard a leader.
    pub heard: Option<Micros>,
    /// While it leads, since when each member's node has not answered.
    pub silent_since: BTreeMap<MemberId, Micros>,
}
