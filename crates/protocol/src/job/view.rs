//! Who is up, and who runs and holds each shard. The leader decides it, and every node has a copy.
//!
//! A view is advice. No promise rests on it: any node may compute any shard, and only what replicas report from their
//! disks saves a round. So it is not in etcd, and a new leader simply starts from its own copy.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;

use seamline_model::Round;
use serde::{Deserialize, Serialize};

use crate::api::{Address, JobId, JobState, Lease, Member};
use crate::codec::mix;
use crate::job::plan::{RunId, SHARDS_MAX, Shard, ShardId};

/// A node's place in [`View::members`].
pub type Place = u32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub runner: Option<Place>,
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
    /// The millionths of the frontier round's [work](crate::job::ledger::Header::work_in) that are done.
    pub progress: u32,
    /// What it waits for, unless the leader has lately seen it get further. Each node decides when to tell its clients.
    pub waits_for: Option<String>,
}

/// The [progress](Standing::progress) of a round that is done.
pub const WHOLE_ROUND: u32 = 1_000_000;

/// The part of the way to the first report that round 0, which has none, is taken to be.
const OPENING_PART: u32 = 10;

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

    /// How near the next report is, from 0 to 1, in steps of a millionth.
    pub fn progress_to_report(&self) -> f32 {
        let millionths = match self.frontier {
            frontier if frontier < self.saved => 0,
            0 => self.progress / OPENING_PART,
            1 => (WHOLE_ROUND + (OPENING_PART - 1) * self.progress) / OPENING_PART,
            _ => self.progress,
        };
        millionths as f32 / WHOLE_ROUND as f32
    }
}

#[derive(Clone, Debug)]
pub struct JobView {
    pub standing: Standing,
    /// By shard; none until the job starts.
    pub slots: Vec<Slot>,
    /// By shard, who ran it last, as far as this copy of the view has seen. That node may still have its outputs.
    last_runners: Vec<Option<Place>>,
    /// By shard, each on distinct core machines. A job in the store has none.
    pub replicas: Vec<Vec<Place>>,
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
    /// The same for their replicas.
    Replicas {
        job: JobId,
        first: Shard,
        count: u32,
        replicas: Vec<Place>,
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
                    let job = JobView {
                        standing: standing.clone(),
                        slots: Vec::new(),
                        last_runners: Vec::new(),
                        replicas: Vec::new(),
                        reports: Vec::new(),
                    };
                    self.jobs.insert(standing.run.job, job);
                }
            },
            Change::Slots { job, first, count, slot } => {
                let Some(job) = self.jobs.get_mut(job) else { return };
                fill(&mut job.slots, *first, *count, slot);
                if slot.runner.is_some() {
                    fill(&mut job.last_runners, *first, *count, &slot.runner);
                }
            }
            Change::Replicas { job, first, count, replicas } => {
                self.jobs.entry(*job).and_modify(|job| fill(&mut job.replicas, *first, *count, replicas));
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
        for JobView { slots, replicas, last_runners, .. } in self.jobs.values_mut() {
            for last in last_runners {
                *last = last.filter(|&place| place != gone).map(|place| if place == moved { gone } else { place });
            }
            slots.iter_mut().for_each(|slot| _ = slot.runner.take_if(|runner| *runner == gone));
            replicas.iter_mut().for_each(|replicas| replicas.retain(|&replica| replica != gone));
            let places = slots.iter_mut().flat_map(|slot| &mut slot.runner).chain(replicas.iter_mut().flatten());
            places.filter(|place| **place == moved).for_each(|place| *place = gone);
        }
    }

    /// The changes that make this view from an empty one.
    pub fn changes(&self) -> Vec<Change> {
        let mut changes: Vec<_> =
            (0..).zip(&self.members).map(|(at, member)| Change::Member(at, member.clone())).collect();
        for (&job, view) in &self.jobs {
            changes.push(Change::Standing(view.standing.clone()));
            changes.extend(slot_changes(job, &[], &view.slots));
            changes.extend(replica_changes(job, &[], &view.replicas));
            let run = view.standing.run;
            changes.extend(view.reports.iter().map(|report| Change::Report(run, report.clone())));
        }
        changes.extend(self.leases.iter().map(|(&job, lease)| Change::Lease(job, Some(lease.clone()))));
        changes
    }

    pub fn place_of(&self, address: &Address) -> Option<Place> {
        self.members.iter().position(|member| member.profile.address == *address).map(|place| place as Place)
    }

    /// Draws a node to pass packets between two others. Both must hear the `leader`, so it is taken if it is given.
    pub fn relay(&self, ends: [&Address; 2], leader: Option<&Address>, lot: u64) -> Option<Address> {
        let up = self.members.iter().filter(|member| member.up).map(|member| &member.profile.address);
        let others: Vec<&Address> = up.filter(|address| !ends.contains(address)).collect();
        let drawn = others.get((lot as usize).checked_rem(others.len())?).copied();
        leader.filter(|leader| !ends.contains(leader)).or(drawn).cloned()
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

    /// The nodes that run any of a run's shards.
    pub fn runners(&self, run: RunId) -> BTreeSet<Place> {
        self.slots(run).chunk_by(|a, b| a.runner == b.runner).filter_map(|slots| slots[0].runner).collect()
    }

    /// A runner's part of so many cores. Each runner has one, and the rest are divided by the runners' further threads. The
    /// parts add up to the whole, since the leader gives a job no more runners than cores.
    pub fn share_of_cores(&self, run: RunId, runner: Place, cores: NonZero<u32>) -> u32 {
        let runners = self.runners(run);
        let further =
            |place: &Place| self.members.get(*place as usize).map_or(0, |it| u64::from(it.profile.threads.max(1)) - 1);
        let (all, before) =
            (runners.iter().map(further).sum::<u64>(), runners.range(..runner).map(further).sum::<u64>());
        let rest = u64::from(cores.get()).saturating_sub(runners.len() as u64).min(all);
        let part_of = |threads: u64| (u128::from(rest) * u128::from(threads) / u128::from(all.max(1))) as u32;
        1 + part_of(before + further(&runner)) - part_of(before)
    }

    pub fn replica_places(&self, id: ShardId) -> &[Place] {
        self.run(id.run).and_then(|view| view.replicas.get(id.shard as usize)).map_or(&[], Vec::as_slice)
    }

    pub fn replica_members(&self, id: ShardId) -> impl Iterator<Item = &Member> {
        self.replica_places(id).iter().filter_map(|&place| self.members.get(place as usize))
    }

    /// The node that runs a shard or was the last to, if it is still at hand.
    pub fn last_runner(&self, id: ShardId) -> Option<Place> {
        let place = (*self.run(id.run)?.last_runners.get(id.shard as usize)?)?;
        self.members.get(place as usize).is_some_and(|member| member.up && !member.is_leaving).then_some(place)
    }

    /// The node that reads a shard from the store for all others: its last runner, or else one that is drawn by lot.
    pub fn reader(&self, id: ShardId, passed_over: usize) -> Option<&Address> {
        let last_runner = self.last_runner(id).map(|place| &self.members[place as usize]);
        let first = (mix(id.run.job.0, id.shard.into()) as usize).checked_rem(self.members.len())?;
        let in_turn = self.members[first..].iter().chain(&self.members[..first]);
        let able = in_turn.filter(|member| member.up && !member.is_leaving).cycle();
        last_runner.into_iter().chain(able).nth(passed_over).map(|member| &member.profile.address)
    }

    /// A core node other than `me`, drawn by lot for a shard.
    pub fn core_reader(&self, id: ShardId, me: &Address) -> Option<&Address> {
        let core = self.members.iter().filter(|member| member.up && member.profile.role.is_core());
        let others: Vec<&Address> = core.map(|member| &member.profile.address).filter(|&other| other != me).collect();
        others.get((mix(id.run.job.0, id.shard.into()) as usize).checked_rem(others.len())?).copied()
    }

    /// A shard's replicas, `me` first if it is one, and those that stutter last.
    pub fn replicas(&self, id: ShardId, me: &Address) -> Vec<&Address> {
        let mut replicas: Vec<_> = self.replica_members(id).collect();
        replicas.sort_by_key(|member| (member.profile.address != *me, member.stutters));
        replicas.into_iter().map(|member| &member.profile.address).collect()
    }
}

/// Gives some consecutive shards a value.
fn fill<T: Clone + Default>(by_shard: &mut Vec<T>, first: Shard, count: u32, value: &T) {
    let end = first as usize + count as usize;
    if end <= SHARDS_MAX as usize {
        by_shard.resize(by_shard.len().max(end), T::default());
        by_shard[first as usize..end].fill(value.clone());
    }
}

/// Where one list differs from another: the first shard of each stretch of equal values, its length, and the value.
fn differences<T: Clone + PartialEq>(old: &[T], new: &[T]) -> Vec<(Shard, u32, T)> {
    let mut stretches: Vec<(Shard, u32, T)> = Vec::new();
    for (shard, new) in (0..).zip(new).filter(|&(shard, new)| old.get(shard as usize) != Some(new)) {
        match stretches.last_mut() {
            Some((first, count, value)) if *first + *count == shard && value == new => *count += 1,
            _ => stretches.push((shard, 1, new.clone())),
        }
    }
    stretches
}

/// The changes from one list of slots to another.
pub fn slot_changes(job: JobId, old: &[Slot], new: &[Slot]) -> Vec<Change> {
    differences(old, new).into_iter().map(|(first, count, slot)| Change::Slots { job, first, count, slot }).collect()
}

pub fn replica_changes(job: JobId, old: &[Vec<Place>], new: &[Vec<Place>]) -> Vec<Change> {
    let change = |(first, count, replicas)| Change::Replicas { job, first, count, replicas };
    differences(old, new).into_iter().map(change).collect()
}
