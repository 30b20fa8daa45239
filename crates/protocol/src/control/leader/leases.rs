//! Gives each output that is to be written to one node, and to another if that one dies or gives it back.

use std::collections::BTreeMap;
use std::time::Duration;

use super::jobs::Jobs;
use super::nodes::Board;
use crate::api::{Address, JobId, Lease, LeaseReport, Member, Publication, ReleaseCause, shortened};
use crate::job::view::{Change, View};
use crate::runtime::context::Context;

/// A node that has given a lease back is the last choice for a new task for this long.
const AVOIDED_FOR: Duration = Duration::from_secs(600);

/// The leases themselves are in the view, from which a new leader has them.
#[derive(Default)]
pub struct Lessor {
    last_releases: BTreeMap<Address, Duration>,
}

impl Lessor {
    pub fn tick(&mut self, cx: &Context, board: &mut Board, jobs: &Jobs) {
        self.last_releases.retain(|_, then| cx.since(*then) < AVOIDED_FOR);
        for id in board.view.leases.keys().copied().collect::<Vec<_>>() {
            self.review(cx, board, jobs, id);
        }
    }

    /// Sees to it that a job has a lease, on a node that is up, for just as long as it is publishing.
    pub fn review(&self, cx: &Context, board: &mut Board, jobs: &Jobs, id: JobId) {
        let ledger = jobs.get(id).map(|job| &job.committed).filter(|ledger| ledger.is_publishing());
        let lease = ledger.and_then(|ledger| {
            let publication = &ledger.state().publication;
            self.due(cx.address(), &board.view, id, matches!(publication, Publication::Abandoning(_)))
        });
        post(board, id, lease);
    }

    /// Says whether the report is about the lease that is in force.
    pub fn take_report(
        &mut self,
        cx: &Context,
        board: &mut Board,
        (id, holder, attempt): (JobId, &Address, u32),
        report: LeaseReport,
    ) -> bool {
        let is_meant = |lease: &&Lease| (&lease.holder, lease.attempt) == (holder, attempt);
        let Some(lease) = board.view.leases.get(&id).filter(is_meant).cloned() else { return false };
        let next = match report {
            LeaseReport::Waits(what) => Lease { waits_for: what.as_deref().map(shortened), ..lease },
            LeaseReport::Release { cause, successor } => {
                self.last_releases.insert(holder.clone(), cx.now);
                let counted = Lease {
                    silences: lease.silences + u32::from(cause == ReleaseCause::Silence),
                    failures: lease.failures + u32::from(cause == ReleaseCause::Failure),
                    ..lease
                };
                passed_on(&board.view, counted, successor)
            }
        };
        post(board, id, Some(next));
        true
    }

    fn due(&self, leader: &Address, view: &View, id: JobId, is_withdrawal: bool) -> Option<Lease> {
        let Some(mut lease) = view.leases.get(&id).cloned() else {
            return self.first_holder(leader, view).map(|holder| Lease { holder, is_withdrawal, ..Lease::default() });
        };
        if lease.is_withdrawal != is_withdrawal {
            lease = Lease { attempt: lease.attempt + 1, is_withdrawal, failures: 0, ..lease };
        }
        let is_up = view.members.iter().any(|member| member.up && member.profile.address == lease.holder);
        Some(if is_up { lease } else { passed_on(view, lease, None) })
    }

    /// The leader comes after the others, so that its death does not end the task too.
    fn first_holder(&self, leader: &Address, view: &View) -> Option<Address> {
        let mut counts = BTreeMap::<&Address, usize>::new();
        for lease in view.leases.values() {
            *counts.entry(&lease.holder).or_default() += 1;
        }
        let best = staying(view).min_by_key(|Member { profile, stutters, .. }| {
            let node = &profile.address;
            (self.last_releases.get(node), stutters, counts.get(node), node == leader, &profile.name)
        });
        best.map(|member| member.profile.address.clone())
    }
}

fn staying(view: &View) -> impl Iterator<Item = &Member> {
    view.members.iter().filter(|member| member.up && !member.is_leaving)
}

/// Without a successor it goes round the nodes, so that each is tried before any is tried again. If they are too
/// many for that, the core nodes come first after a failure, since workers may well have no right to write.
fn passed_on(view: &View, lease: Lease, successor: Option<Address>) -> Lease {
    let is_core = |member: &&Member| member.profile.role.is_core();
    let is_for_core = view.members.iter().filter(|member| member.up).count() > Lease::FAILURES_MAX
        && (1..=staying(view).filter(is_core).count()).contains(&(lease.failures as usize));
    let nodes = staying(view).filter(|member| !is_for_core || is_core(member)).map(|member| &member.profile.address);
    let next = nodes.min_by_key(|&node| (Some(node) != successor.as_ref(), *node <= lease.holder, node));
    Lease { holder: next.unwrap_or(&lease.holder).clone(), attempt: lease.attempt + 1, ..lease }
}

fn post(board: &mut Board, id: JobId, lease: Option<Lease>) {
    if board.view.leases.get(&id) != lease.as_ref() {
        board.post(Change::Lease(id, lease));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::Profile;

    const JOB: JobId = JobId(1);

    fn view_of(nodes: &str) -> View {
        let member = |node: char| {
            let name = node.to_string();
            let (machine, address, engine) = (name.clone(), name.as_str().into(), String::new());
            let profile =
                Profile { name, machine, address, engine, threads: 1, memory: 0, disk: 0, role: Default::default() };
            Member { profile, incarnation: 0, up: true, stutters: false, is_leaving: false, is_unfit: false }
        };
        View { members: nodes.chars().map(member).collect(), ..View::default() }
    }

    fn review_by(leader: &str, view: &mut View, is_withdrawal: bool) -> Lease {
        let lease = Lessor::default().due(&leader.into(), view, JOB, is_withdrawal);
        view.apply(&Change::Lease(JOB, lease));
        view.leases[&JOB].clone()
    }

    #[test]
    fn a_lease_outlasts_its_leader_but_not_its_holder() {
        let mut view = view_of("abc");
        let first = review_by("a", &mut view, false);
        assert_eq!(&*first.holder, "b");

        let mut copy = View::default();
        view.changes().iter().for_each(|change| copy.apply(change));
        copy.members[0].up = false;
        assert_eq!(review_by("c", &mut copy, false), first);
        copy.members[1].up = false;
        assert_eq!(review_by("c", &mut copy, false), Lease { holder: "c".into(), attempt: 1, ..first });
    }

    #[test]
    fn a_cancel_makes_a_new_attempt_of_the_holders() {
        let mut view = view_of("abc");
        let first = review_by("a", &mut view, false);
        assert_eq!(review_by("a", &mut view, true), Lease { attempt: 1, is_withdrawal: true, ..first });
    }

    #[test]
    fn every_core_node_is_tried_before_the_workers_have_used_up_the_failures() {
        let mut view = view_of("abcdefghijkl");
        view.members[..9].iter_mut().for_each(|member| member.profile.role = crate::api::Role::Worker);
        let mut lease = review_by("l", &mut view, false);
        let holders = [1, 2, 3, 4].map(|failures| {
            lease = passed_on(&view, Lease { failures, ..lease.clone() }, None);
            lease.holder.to_string()
        });
        assert_eq!(holders.concat(), "jkla");
    }

    #[test]
    fn a_lease_goes_to_its_successor_or_else_round_all_nodes() {
        let mut view = view_of("abcd");
        let mut lease = review_by("a", &mut view, false);
        let holders = [None, None, None, Some("d"), Some("gone")].map(|successor| {
            lease = passed_on(&view, lease.clone(), successor.map(Address::from));
            lease.holder.to_string()
        });
        assert_eq!(holders.concat(), "cdada");
    }
}
