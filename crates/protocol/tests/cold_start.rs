//! Checks [`cold_start`] itself in every reachable state of a small model of Raft, as etcd runs it.
//!
//! Any member may stop at any time, and starts again only if the rule allows it, on the reports of any subset of the
//! others. One member's disk may be copied at any time, and later be put back or be emptied. The leader may write,
//! remove any voter, or promote a newcomer, and a member counts votes by the changes that it knows to be committed.
//!
//! The property is Raft's Leader Completeness: whoever is elected has every committed entry.
//!
//! The model leaves out what cannot break that. An election is one step, a follower takes the leader's whole log at
//! once, and a leader has one entry in flight. A partition is a step that is not taken.

use std::collections::BTreeSet;

use seamline_protocol::voters::{Log, Position, Report, Wait, cold_start};
use stateright::{Checker, Model, Property};

/// A set of members, with one bit for each.
type Set = u8;

type Rule = fn(&Log, &[Report]) -> bool;

struct Raft {
    rule: Rule,
    /// Members `0..voters` vote at first, and member 0 leads them.
    voters: usize,
    /// The number of members, with the newcomers.
    members: usize,
    entries_max: usize,
    changes_max: usize,
    elections_max: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    /// The voters once it is applied.
    voters: Set,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    log: Vec<Entry>,
    /// How many of the entries it knows to be committed.
    commit: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Stopped,
    /// It has been allowed to start, but others may still have a report that says that it is stopped.
    Starting,
    Follower,
    /// With the members that have acknowledged its whole log.
    Leader(Set),
    /// Its disk was emptied.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Damage {
    NotYet,
    Copied(usize, Disk),
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    disks: Vec<Disk>,
    roles: Vec<Role>,
    damage: Damage,
    committed: Vec<Entry>,
    elections: u8,
    has_lost_a_commit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// A leader appends an entry, after which these are the voters.
    Propose(usize, Set),
    Replicate {
        leader: usize,
        follower: usize,
    },
    Elect(usize, Set),
    Stop(usize),
    /// etcd does not sync its commit index until the next entry comes.
    StopAndForgetCommit(usize),
    ColdStart(usize),
    CopyDisk(usize),
    PutBack,
    Empty(usize),
}

fn members_of(set: Set) -> impl Iterator<Item = usize> {
    (0..8).filter(move |member| set >> member & 1 == 1)
}

fn subsets_of(set: Set) -> impl Iterator<Item = Set> {
    (0..=set).rev().filter(move |subset| subset & !set == 0)
}

fn majority_of(voters: Set) -> u32 {
    voters.count_ones() / 2 + 1
}

impl Disk {
    /// The voters among whom this member counts.
    fn voters(&self) -> Set {
        self.log[self.commit - 1].voters
    }

    /// etcd drops all messages from such a member.
    fn has_removed(&self, member: usize) -> bool {
        let votes = |entry: &Entry| entry.voters >> member & 1 == 1;
        self.log[..self.commit].iter().any(votes) && !votes(&self.log[self.commit - 1])
    }

    fn end(&self) -> (u8, usize) {
        (self.log[self.log.len() - 1].term, self.log.len())
    }

    fn changes(&self) -> usize {
        self.log.windows(2).filter(|pair| pair[0].voters != pair[1].voters).count()
    }

    fn ends_with_a_change(&self) -> bool {
        matches!(self.log[..], [.., before, last] if before.voters != last.voters)
    }

    /// What the node reads from this disk.
    fn read(&self, member: usize) -> Log {
        let as_ids = |entry: &Entry| members_of(entry.voters).map(|voter| voter as u64).collect::<BTreeSet<_>>();
        let settled = (self.commit - 1).max(1);
        let mut memberships: Vec<_> = self.log[settled - 1..].iter().map(as_ids).collect();
        memberships.dedup();
        let (last_term, last_index) = self.end();
        let position = Position { term: self.term.into(), last_term: last_term.into(), last_index: last_index as u64 };
        Log { member: member as u64, position, memberships }
    }
}

impl State {
    fn runs(&self, member: usize) -> bool {
        !matches!(self.roles[member], Role::Stopped | Role::Lost)
    }

    fn report(&self, member: usize) -> Report {
        match self.roles[member] {
            Role::Stopped | Role::Starting => Report::Stopped(self.disks[member].read(member)),
            Role::Follower | Role::Leader(_) => Report::Running(self.disks[member].read(member)),
            Role::Lost => Report::Lost(member as u64),
        }
    }

    /// Commits the leader's log, if a majority has acknowledged it.
    fn acknowledge(&mut self, leader: usize, acknowledged: Set) {
        let disk = &mut self.disks[leader];
        self.roles[leader] = Role::Leader(acknowledged);
        if disk.commit < disk.log.len() && (acknowledged & disk.voters()).count_ones() >= majority_of(disk.voters()) {
            disk.commit = disk.log.len();
            self.has_lost_a_commit |= !disk.log.starts_with(&self.committed) && !self.committed.starts_with(&disk.log);
            if disk.log.len() > self.committed.len() {
                self.committed = disk.log.clone();
            }
            for role in self.roles.iter_mut().filter(|role| **role == Role::Starting) {
                *role = Role::Follower;
            }
        }
        if disk.commit == disk.log.len() {
            self.roles[leader] = if disk.voters() >> leader & 1 == 1 { Role::Leader(0) } else { Role::Stopped };
        }
    }

    fn append(&mut self, leader: usize, voters: Set) {
        let disk = &mut self.disks[leader];
        disk.log.push(Entry { term: disk.term, voters });
        self.acknowledge(leader, 1 << leader);
    }
}

impl Raft {
    fn may_start(&self, state: &State, member: usize) -> bool {
        let own = state.disks[member].read(member);
        let reports: Vec<Report> = (0..self.members).map(|other| state.report(other)).collect();
        let others = ((1 << self.members) - 1) & !(1 << member);
        let heard = |subset: Set| members_of(subset).map(|other| reports[other].clone()).collect::<Vec<_>>();
        subsets_of(others).any(|subset| (self.rule)(&own, &heard(subset)))
    }

    fn lead(&self, state: &State, leader: usize, actions: &mut Vec<Action>) {
        let disk = &state.disks[leader];
        for follower in (0..self.members).filter(|&other| other != leader && state.runs(other)) {
            let theirs = &state.disks[follower];
            if theirs.term <= disk.term && theirs != disk && !theirs.has_removed(leader) {
                actions.push(Action::Replicate { leader, follower });
            }
        }
        if disk.commit < disk.log.len() || disk.log.len() > self.entries_max {
            return;
        }
        actions.push(Action::Propose(leader, disk.voters()));
        if disk.changes() < self.changes_max {
            for member in 0..self.members {
                let is_voter = disk.voters() >> member & 1 == 1;
                let is_newcomer = disk.log.iter().all(|entry| entry.voters >> member & 1 == 0);
                let has_caught_up = state.disks[member].log == disk.log;
                if (is_voter && disk.voters().count_ones() > 2) || (is_newcomer && has_caught_up) {
                    actions.push(Action::Propose(leader, disk.voters() ^ 1 << member));
                }
            }
        }
    }

    fn campaign(&self, state: &State, candidate: usize, actions: &mut Vec<Action>) {
        let disk = &state.disks[candidate];
        let grants = |&voter: &usize| {
            let theirs = &state.disks[voter];
            state.runs(voter) && theirs.end() <= disk.end() && !theirs.has_removed(candidate)
        };
        let willing = members_of(disk.voters()).filter(grants).fold(0, |set, voter| set | 1 << voter);
        for quorum in subsets_of(willing) {
            if quorum >> candidate & 1 == 1 && quorum.count_ones() == majority_of(disk.voters()) {
                actions.push(Action::Elect(candidate, quorum));
            }
        }
    }
}

impl Model for Raft {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let first = vec![Entry { term: 1, voters: (1 << self.voters) - 1 }];
        let mut roles = vec![Role::Follower; self.members];
        roles[0] = Role::Leader(0);
        vec![State {
            disks: vec![Disk { term: 1, log: first.clone(), commit: 1 }; self.members],
            roles,
            damage: Damage::NotYet,
            committed: first,
            elections: 0,
            has_lost_a_commit: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // After the last election nothing more could be found out.
        if state.elections == self.elections_max {
            return;
        }
        for member in 0..self.members {
            match state.roles[member] {
                Role::Leader(_) => self.lead(state, member, actions),
                Role::Follower | Role::Starting => self.campaign(state, member, actions),
                Role::Stopped if self.may_start(state, member) => actions.push(Action::ColdStart(member)),
                Role::Stopped | Role::Lost => {}
            }
            let disk = &state.disks[member];
            if state.runs(member) {
                actions.push(Action::Stop(member));
                if disk.commit == disk.log.len() && disk.ends_with_a_change() {
                    actions.push(Action::StopAndForgetCommit(member));
                }
            }
            if state.damage == Damage::NotYet {
                actions.extend([Action::CopyDisk(member), Action::Empty(member)]);
            }
        }
        if matches!(&state.damage, Damage::Copied(member, copy) if state.disks[*member] != *copy) {
            actions.push(Action::PutBack);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Propose(leader, voters) => state.append(leader, voters),
            Action::Replicate { leader, follower } => {
                let Role::Leader(acknowledged) = state.roles[leader] else { unreachable!() };
                state.disks[follower] = state.disks[leader].clone();
                state.roles[follower] = Role::Follower;
                state.acknowledge(leader, acknowledged | 1 << follower);
            }
            Action::Elect(leader, quorum) => {
                let term = 1 + members_of(quorum).map(|voter| state.disks[voter].term).max()?;
                for voter in members_of(quorum) {
                    state.disks[voter].term = term;
                    state.roles[voter] = Role::Follower;
                }
                state.elections += 1;
                state.has_lost_a_commit |= !state.disks[leader].log.starts_with(&state.committed);
                state.append(leader, state.disks[leader].log.last()?.voters);
            }
            Action::Stop(member) => state.roles[member] = Role::Stopped,
            Action::StopAndForgetCommit(member) => {
                state.roles[member] = Role::Stopped;
                state.disks[member].commit -= 1;
            }
            Action::ColdStart(member) => state.roles[member] = Role::Starting,
            Action::CopyDisk(member) => state.damage = Damage::Copied(member, state.disks[member].clone()),
            Action::PutBack => {
                let Damage::Copied(member, copy) = std::mem::replace(&mut state.damage, Damage::Done) else {
                    unreachable!()
                };
                state.disks[member] = copy;
                state.roles[member] = Role::Stopped;
            }
            Action::Empty(member) => {
                state.damage = Damage::Done;
                state.roles[member] = Role::Lost;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.has_lost_a_commit),
            Property::sometimes(PROGRESS, |_, state: &State| state.damage == Damage::Done && state.elections > 0),
        ]
    }
}

const SAFETY: &str = "every leader has every commit";
const PROGRESS: &str = "a leader is elected after the damage";

fn real_rule(own: &Log, others: &[Report]) -> bool {
    cold_start(own, others).is_ok()
}

#[test]
fn explore() {
    let v: Vec<usize> = std::env::var("M").unwrap().split(',').map(|x| x.parse().unwrap()).collect();
    let _ = Wait::SitsOut;
    let model = Raft {
        rule: real_rule,
        voters: v[0],
        members: v[1],
        entries_max: v[2],
        changes_max: v[3],
        elections_max: v[4] as u8,
    };
    let t = std::time::Instant::now();
    let checker = model.checker().threads(4).timeout(std::time::Duration::from_secs(40)).spawn_dfs().join();
    println!("{v:?} {} states {:?}", checker.unique_state_count(), t.elapsed());
    if let Some(path) = checker.discovery(SAFETY) {
        println!("{:?}\n{:?}", path.last_state().clone(), path.into_actions());
    }
}
