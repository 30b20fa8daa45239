//! Who is up, and who runs and holds each shard. The leader decides it, and every node has a copy.
//!
//! A view is advice. No promise rests on it: any node may compute any shard, and only what replicas report from their
//! disks saves a round. So it is not in etcd, and a new leader simply starts from its own copy.

use std::collections::BTreeMap;

use seamline_model::Round;
use serde::{Deserialize, Serialize};

use crate::api::{Address, JobId, JobState, Lease, Member};
use crate::job::plan::{RunId, SHARDS_MAX, Shard, ShardId};

/// A node's place in [`View::members`].
pub type Place = u32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub runner: Option<Place>,
    /// On distinct machines.
    pub replicas: Vec<Place>,
    /// No copy reaches the last saved round, so the runner must make the log again.
    pub lost: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub run: RunId,
    /// Queued, running or paused. An ended job runs only to make lost results again.
    pub state: JobState,
    /// It has paused for its input, and has not [got past that](crate::job::state::State::paused_until) yet.
    pub is_on_trial: bool,
    /// The first round of this run that is not saved.
    pub frontier: Round,
    /// The copies are known to hold what was committed.
    pub verified: bool,
    /// The number of saved rounds. Only in a rewound run is the frontier behind it.
    pub saved: Round,
    /// Logs may be folded up to the rounds before this one.
    pub foldable: Round,
    /// The job ended a while ago, and its logs are to be folded into results.
    pub retired: bool,
    /// The thousandths of the frontier round that are done.
    pub progress: u16,
    /// The second, by the leader's clock, in which clients last saw it get further. It has none in the queue.
    pub moved_at: Option<u64>,
    /// See [`JobStatus::waits_for`](crate::JobStatus::waits_for).
    pub waits_for: Option<String>,
}

/// The part of the way to the first report that round 0, which has none, is taken to be.
const OPENING_SHARE: f32 = 0.1;

impl Standing {
    pub fn is_running(&self) -> bool {
        self.state == JobState::Running
    }

    /// The state that clients are told. To be tried again is not to have resumed.
    pub fn shown_state(&self) -> JobState {
        if self.is_running() && self.is_on_trial {
            return JobState::Paused("its input could not be read, and it is being tried again".into());
        }
        self.state.clone()
    }

    /// How near the next report is, from 0 to 1.
    pub fn progress_to_report(&self) -> f32 {
        let done = f32::from(self.progress) / 1000.0;
        match self.frontier {
            frontier if frontier < self.saved => 0.0,
            0 => OPENING_SHARE * done,
            1 => OPENING_SHARE + (1.0 - OPENING_SHARE) * done,
            _ => done,
        }
    }
}

#[derive(Clone, Debug)]
pub struct JobView {
    pub standing: Standing,
    /// By shard; none until the job starts.
    pub slots: Vec<Slot>,
    /// In the rewound run of an archived job, the report of each round so far.
    pub reports: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Member(Place, Member),
    Standing(Standing),
    /// The slots of some consecutive shards. Slots are added in order.
    Slots {
        job: JobId,
        first: Shard,
        count: u32,
        slot: Slot,
    },
    /// The report of an archived job's next round that was decided again.
    Report(RunId, String),
    Remove(JobId),
    /// Who writes a job's output, if anybody is to.
    Lease(JobId, Option<Lease>),
    /// A member that has long been down is dropped, and the last member takes its place.
    Depart(Place),
}

#[derive(Clone, Debug, Default)]
pub struct View {
    pub members: Vec<Member>,
    pub jobs: BTreeMap<JobId, JobView>,
    /// A job may be archived, and so have left the others, before its output is written.
    pub leases: BTreeMap<JobId, Lease>,
}

impl View {
    pub fn apply(&mut self, change: &Change) {
        match change {
            Change::Member(place, member) => match self.members.get_mut(*place as usize) {
                Some(known) => known.clone_from(member),
                None => self.members.push(member.clone()),
            },
            Change::Standing(standing) => match self.jobs.get_mut(&standing.run.job) {
                Some(job) if job.standing.run == standing.run => {
                    job.standing.clone_from(standing);
                }
                _ => {
                    let job = JobView { standing: standing.clone(), slots: Vec::new(), reports: Vec::new() };
                    self.jobs.insert(standing.run.job, job);
                }
            },
            Change::Slots { job, first, count, slot } => {
                let end = *first as usize + *count as usize;
                let Some(job) = self.jobs.get_mut(job).filter(|_| end <= SHARDS_MAX as usize) else { return };
                job.slots.resize(job.slots.len().max(end), Slot::default());
                job.slots[*first as usize..end].fill(slot.clone());
            }
            Change::Report(run, report) => {
                let Some(job) = self.jobs.get_mut(&run.job).filter(|job| job.standing.run == *run) else { return };
                job.reports.push(report.clone());
            }
            Change::Remove(job) => _ = self.jobs.remove(job),
            Change::Lease(job, Some(lease)) => _ = self.leases.insert(*job, lease.clone()),
            Change::Lease(job, None) => _ = self.leases.remove(job),
            Change::Depart(place) if (*place as usize) < self.members.len() => self.drop_member(*place),
            Change::Depart(_) => {}
        }
    }

    fn drop_member(&mut self, gone: Place) {
        self.members.swap_remove(gone as usize);
        let moved = self.members.len() as Place;
        for slot in self.jobs.values_mut().flat_map(|job| &mut job.slots) {
            slot.runner.take_if(|runner| *runner == gone);
            slot.replicas.retain(|&replica| replica != gone);
            for place in slot.runner.iter_mut().chain(&mut slot.replicas).filter(|place| **place == moved) {
                *place = gone;
            }
        }
    }

    /// The changes that make this view from an empty one.
    pub fn changes(&self) -> Vec<Change> {
        let mut changes: Vec<_> =
            (0..).zip(&self.members).map(|(at, member)| Change::Member(at, member.clone())).collect();
        for (&job, view) in &self.jobs {
            changes.push(Change::Standing(view.standing.clone()));
            changes.extend(slot_changes(job, &[], &view.slots));
            let run = view.standing.run;
            changes.extend(view.reports.iter().map(|report| Change::Report(run, report.clone())));
        }
        changes.extend(self.leases.iter().map(|(&job, lease)| Change::Lease(job, Some(lease.clone()))));
        changes
    }

    pub fn place_of(&self, address: &Address) -> Option<Place> {
        self.members.iter().position(|member| member.profile.address == *address).map(|place| place as Place)
    }

    /// Draws a node to pass packets between two others. Both must hear the leader, so now and then it is tried.
    pub fn relay(&self, ends: [&Address; 2], leader: Option<&Address>, lot: u64) -> Option<Address> {
        let up = self.members.iter().filter(|member| member.up).map(|member| &member.profile.address);
        let others: Vec<&Address> = up.filter(|address| !ends.contains(address)).collect();
        let drawn = others.get(((lot / 4) as usize).checked_rem(others.len())?).copied();
        leader.filter(|leader| lot.is_multiple_of(4) && !ends.contains(leader)).or(drawn).cloned()
    }

    pub fn run(&self, run: RunId) -> Option<&JobView> {
        self.jobs.get(&run.job).filter(|job| job.standing.run == run)
    }

    pub fn standing(&self, run: RunId) -> Option<&Standing> {
        Some(&self.run(run)?.standing)
    }

    pub fn frontier(&self, run: RunId) -> Round {
        self.standing(run).map_or(0, |standing| standing.frontier)
    }

    /// None until the run starts.
    pub fn slots(&self, run: RunId) -> &[Slot] {
        self.run(run).map_or(&[], |view| &view.slots)
    }

    pub fn slot(&self, id: ShardId) -> Option<&Slot> {
        self.slots(id.run).get(id.shard as usize)
    }

    pub fn runner(&self, id: ShardId) -> Option<&Member> {
        self.members.get(self.slot(id)?.runner? as usize)
    }

    /// A shard's replicas, `me` first if it is one, and those that stutter last.
    pub fn replicas(&self, id: ShardId, me: &Address) -> Vec<&Address> {
        let places = self.slot(id).map_or(&[][..], |slot| &slot.replicas);
        let mut replicas: Vec<_> = places.iter().filter_map(|&place| self.members.get(place as usize)).collect();
        replicas.sort_by_key(|member| (member.profile.address != *me, member.stutters));
        replicas.into_iter().map(|member| &member.profile.address).collect()
    }
}

/// The changes from one list of slots to another, with equal neighbours sharing one.
pub fn slot_changes(job: JobId, old: &[Slot], new: &[Slot]) -> Vec<Change> {
    let mut changes = Vec::new();
    for (shard, new) in (0..).zip(new).filter(|&(shard, new)| old.get(shard as usize) != Some(new)) {
        match changes.last_mut() {
            Some(Change::Slots { first, count, slot, .. }) if *first + *count == shard && slot == new => *count += 1,
            _ => changes.push(Change::Slots { job, first: shard, count: 1, slot: new.clone() }),
        }
    }
    changes
}
