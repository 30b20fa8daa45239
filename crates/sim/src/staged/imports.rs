//! Every pair of things that the two sides of a recovery can do with a job, and every way for one side to return.
//!
//! The job's input is gone before they meet, so whatever can be fetched afterwards has been imported.

use std::collections::BTreeSet;

use seamline_model::Round;
use seamline_protocol::{JobState, Request, SharingChange, audit_etcd};

use super::sources::under_way;
use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::disk::{Ailment, Disk};
use crate::referee::{Known, Violation, users};
use crate::scenario::EtcdKind;
use crate::store::pairs;
use crate::toy::Toy;
use crate::world::{Alarm, World};

const LAST_ROUND: Round = 6;

/// What one side has done with the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    Unknown,
    /// It is unknown, and its key has made another job, which is done or has been forgotten.
    Resubmitted {
        is_forgotten: bool,
    },
    Unfinished(Round),
    Cancelled(Round),
    Done,
    Forgotten,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Return {
    Together,
    OneByOne,
    WithPowerCuts,
    WithUnreadableFiles,
    OnFullDisks,
    OnlyToLeave,
    /// The same old disks come once more when all is over.
    Twice,
}

/// What the job must be once they have met, and its twin if it must have one.
fn expected(ours: Side, theirs: Side) -> (Side, Option<Side>) {
    use Side::*;
    match (ours, theirs) {
        (Forgotten, _) | (_, Forgotten) => (Forgotten, None),
        (Unknown | Resubmitted { .. }, _) | (Unfinished(_), Done) => (theirs, None),
        (Unfinished(here), Unfinished(there) | Cancelled(there)) if here <= there => (theirs, None),
        (Unfinished(here), Cancelled(_)) => (Cancelled(here), Some(theirs)),
        (Cancelled(here), Unfinished(there)) if here < there => (ours, Some(Cancelled(there))),
        (_, Unknown | Resubmitted { .. } | Unfinished(_)) => (ours, None),
        (Cancelled(_) | Done, _) => (ours, (ours != theirs).then_some(theirs)),
    }
}

impl World {
    fn order(&mut self, request: Request) {
        self.employ(0, Client { job: 0, request, role: Role::Owner });
    }

    fn share(&mut self, revision: u32, users: &[&str], withdrawn: &[&str]) {
        let [users, withdrawn] = [users, withdrawn].map(|names| names.iter().map(|&name| name.into()).collect());
        self.order(Request::Share(self.scenario.jobs[0].id(), SharingChange { revision, users, withdrawn }));
    }

    fn remove_the_input(&mut self, is_gone: bool) {
        self.cluster.hosts.iter().for_each(|host| host.mount.set_broken(is_gone));
    }

    /// Given time, an ended job is archived, and a forgotten one's tombstone is packed. Gives what has
    /// come of it, since a round that is under way may still be saved.
    fn play(&mut self, side: Side, has_time: bool) -> Result<Side, Violation> {
        let round = match side {
            Side::Unknown => return Ok(side),
            Side::Resubmitted { is_forgotten } => {
                return self.play(if is_forgotten { Side::Forgotten } else { Side::Done }, has_time).map(|_| side);
            }
            Side::Unfinished(round) | Side::Cancelled(round) => round,
            Side::Done | Side::Forgotten => LAST_ROUND,
        };
        self.employ(0, Client::owner(0, &self.scenario.jobs[0]));
        self.run_until(|world| world.known[0].round == round)?;
        match side {
            Side::Unfinished(_) => {
                self.remove_the_input(true);
                return self.run_for(200).map(|()| Side::Unfinished(self.known[0].round));
            }
            Side::Cancelled(_) => self.cancel_the_job()?,
            Side::Forgotten => self.order(Request::Forget(self.scenario.jobs[0].id())),
            Side::Unknown | Side::Resubmitted { .. } | Side::Done => {}
        }
        self.run_for(if has_time { 60 } else { 2 }).map(|()| side)
    }

    fn bring_back(&mut self, disks: &[Disk], how: Return) -> Result<(), Violation> {
        let first = self.cluster.hosts.len();
        for (host, disk) in (first..).zip(disks) {
            self.add_host();
            self.cluster.kill(host);
            let mut disk = disk.clone();
            if how == Return::WithUnreadableFiles {
                disk.unreadable =
                    disk.lengths().map(|(name, _)| name.into()).filter(|_| self.dice.percent(30)).collect();
            }
            disk.ailment = (how == Return::OnFullDisks).then_some(Ailment::Full);
            self.cluster.hosts[host].disk = disk;
            self.cluster.hosts[host].leaving = how == Return::OnlyToLeave;
            self.copies.touch(host);
        }
        self.remove_the_input(true);
        for host in first..self.cluster.hosts.len() {
            self.cluster.start(host);
            self.run_for(if how == Return::OneByOne { 40 } else { 0 })?;
        }
        self.storming = how == Return::WithPowerCuts;
        for _ in 0..8 {
            let host = self.dice.below(self.cluster.hosts.len());
            self.cluster.alarm(self.dice.scale(10 * MILLI..=3 * SECOND), Alarm::Ambush(host));
        }
        self.run_for(40)?;
        self.storming = false;
        for host in &mut self.cluster.hosts {
            host.disk.ailment = None;
            host.disk.unreadable.clear();
        }
        self.run_for(90)
    }
}

fn meet(ours: Side, theirs: Side, how: Return, has_time: [bool; 2]) -> Result<(), Violation> {
    let mut world = under_way(EtcdKind::Reliable, 3)?;
    for host in 0..5 {
        let config = &mut world.cluster.hosts[host].config;
        (config.segment_bytes, config.loose_marks_max) = (200, if has_time[1] { 1 } else { 32 });
        world.kill(host, SECOND)?;
    }
    let (id, early) = (world.scenario.jobs[0].id(), world.disks());
    world.order(Request::SetUsers(users(2)));
    let theirs = world.play(theirs, has_time[1])?;
    let their_disks = world.disks();
    world.dismiss_clients();
    world.remove_the_input(ours == Side::Unfinished(2));
    let is_lost = matches!(ours, Side::Unknown | Side::Resubmitted { .. });
    world.recover_with(if is_lost { vec![Disk::default(); 5] } else { early })?;
    let ours = world.play(ours, has_time[0])?;
    world.dismiss_clients();
    for _ in 0..if how == Return::Twice { 2 } else { 1 } {
        world.bring_back(&their_disks, how)?;
    }

    let (job, twin) = expected(ours, theirs);
    let mut wanted = BTreeSet::from_iter(twin.map(|twin| (Some(id), twin)));
    wanted.extend((job != Side::Forgotten).then_some((None, job)));
    let mut found = BTreeSet::new();
    let mut jobs = audit_etcd(&pairs(&world.cluster.store.content));
    let others = jobs.extract_if(.., |status| status.job != id && status.twin_of != Some(id));
    let copies: Vec<_> = others.map(|other| world.fewest_copies(other.job, LAST_ROUND).min(3)).collect();
    assert_eq!(copies, Vec::from_iter((ours == Side::Resubmitted { is_forgotten: false }).then_some(3)));
    for status in jobs {
        let side = match status.state {
            JobState::Done(_) => Side::Done,
            JobState::Cancelled => Side::Cancelled(status.saved_round),
            _ => Side::Unfinished(status.saved_round),
        };
        found.insert((status.twin_of, side));
        if wanted.contains(&(status.twin_of, side)) {
            world.scenario.jobs[0].id = status.job;
            world.known[0] = Known { cancelling: true, users_version: 2, ..Known::default() };
            world.order(Request::Fetch(status.job));
            world.order(Request::Users);
            world.run_until(|world| !world.has_clients())?;
            assert!(world.fewest_copies(status.job, status.saved_round) >= 3);
        }
    }
    // Half of a ledger is a job that is not so far yet. It may get a twin of its own.
    if how == Return::WithUnreadableFiles {
        found.retain(|it| it.0.is_none() || wanted.contains(it));
    }
    assert_eq!(found, wanted);
    for host in &world.cluster.hosts {
        assert!(!host.disk.lengths().any(|(name, _)| host.disk.is_former(name)) && host.retired == host.leaving);
    }
    if let Side::Unfinished(_) = job {
        world.order(Request::Cancel(id));
        world.run_until(|world| !world.has_clients())?;
    }
    world.clean_up()
}

fn meet_in_every_state(how: Return) {
    use Side::*;
    let mut case = how as usize;
    let [kept, gone] = [false, true].map(|is_forgotten| Resubmitted { is_forgotten });
    for ours in [Unknown, kept, gone, Unfinished(2), Unfinished(4), Cancelled(2), Cancelled(3), Done, Forgotten] {
        for theirs in [Unfinished(3), Cancelled(3), Done, Forgotten] {
            for they_have_time in [false, true] {
                case += 1;
                let has_time = [case.is_multiple_of(3), they_have_time];
                println!("ours {ours:?}, theirs {theirs:?}, with time: {has_time:?}");
                meet(ours, theirs, how, has_time).unwrap();
            }
        }
    }
}

#[test]
fn no_end_and_no_result_of_either_side_is_lost_when_they_meet() {
    meet_in_every_state(Return::Together);
}

#[test]
fn machines_that_return_one_by_one_make_a_whole_result() {
    meet_in_every_state(Return::OneByOne);
}

#[test]
fn power_cuts_during_an_import_lose_nothing() {
    meet_in_every_state(Return::WithPowerCuts);
}

#[test]
fn files_that_cannot_be_read_at_first_are_imported_later() {
    meet_in_every_state(Return::WithUnreadableFiles);
}

#[test]
fn an_import_waits_for_room_on_a_full_disk() {
    meet_in_every_state(Return::OnFullDisks);
}

#[test]
fn a_machine_that_returns_only_to_leave_hands_over_its_former_data() {
    meet_in_every_state(Return::OnlyToLeave);
}

#[test]
fn importing_the_same_disks_again_changes_nothing() {
    meet_in_every_state(Return::Twice);
}

/// Such a ledger takes many offers and many transactions, and reaches the nodes well after their copies are ready.
#[test]
fn a_long_ledger_is_imported_whole_and_gets_every_copy() -> Result<(), Violation> {
    for (case, how) in (0..12).zip([Return::Together, Return::WithPowerCuts, Return::WithPowerCuts].iter().cycle()) {
        let is_cancelled_here = case % 2 == 0;
        let mut world = World::staged(config(3), 5, vec![job("toy", Toy::in_a_row(5, 1000), 50 * MILLI)]);
        world.dice = crate::dice::Dice::new(case);
        world.run_until(|world| world.known[0].round >= 2)?;
        let (id, early) = (world.scenario.jobs[0].id(), world.disks());
        world.run_until(|world| world.known[0].round >= 600)?;
        world.remove_the_input(true);
        world.run_for(20)?;
        let (theirs, their_disks) = (world.known[0].round, world.disks());
        world.dismiss_clients();
        world.recover_with(early)?;
        if is_cancelled_here {
            world.cancel_the_job()?;
            world.run_for(60)?;
        }
        world.cluster.network.weather.latency = 100 * MILLI;
        world.bring_back(&their_disks, *how)?;

        let id = if is_cancelled_here { id.twin(theirs + 1) } else { id };
        let jobs = audit_etcd(&pairs(&world.cluster.store.content));
        assert_eq!(jobs.len(), 1 + usize::from(is_cancelled_here), "case {case}");
        assert!(jobs.iter().any(|status| (status.job, status.saved_round) == (id, theirs)), "case {case}");
        assert!(world.fewest_copies(id, theirs) >= 3, "case {case}");
    }
    Ok(())
}

#[test]
fn a_user_who_may_no_longer_see_a_job_may_not_see_its_twin() -> Result<(), Violation> {
    let mut world = under_way(EtcdKind::Reliable, 3)?;
    let early = world.disks();
    world.share(1, &["ada"], &[]);
    world.play(Side::Done, false)?;
    let readers = |world: &World| {
        Vec::from_iter(audit_etcd(&pairs(&world.cluster.store.content)).iter().map(|job| job.sharing.users.len()))
    };
    assert_eq!(readers(&world), [1]);
    let their_disks = world.disks();
    world.dismiss_clients();
    world.recover_with(early)?;
    world.share(1, &[], &["ada"]);
    world.play(Side::Cancelled(3), false)?;
    world.dismiss_clients();
    world.bring_back(&their_disks, Return::Together)?;
    assert_eq!(readers(&world), [0, 0]);
    Ok(())
}

#[test]
fn old_disks_undo_no_later_share_and_no_later_withdrawal() -> Result<(), Violation> {
    for how in [Return::Together, Return::OneByOne] {
        let mut world = under_way(EtcdKind::Reliable, 3)?;
        let sharing = |world: &World| audit_etcd(&pairs(&world.cluster.store.content)).remove(0).sharing;
        world.share(1, &["ada", "bob", "cy"], &[]);
        world.play(Side::Done, false)?;
        let early = world.disks();
        world.share(2, &["ada", "bob", "dee"], &["cy"]);
        world.run_for(5)?;
        let their_disks = world.disks();
        world.dismiss_clients();
        world.recover_with(early.clone())?;
        world.run_for(20)?;
        world.share(sharing(&world).revision + 1, &["ada", "cy", "eve"], &["bob"]);
        world.run_for(5)?;
        world.dismiss_clients();
        for (disks, readers) in [(&early, ["ada", "cy", "eve"]), (&their_disks, ["ada", "dee", "eve"])] {
            world.bring_back(disks, how)?;
            assert_eq!(Vec::from_iter(sharing(&world).users), readers);
        }
    }
    Ok(())
}
